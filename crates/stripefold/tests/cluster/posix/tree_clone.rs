//! `stripefold tree clone` of a snapshot.

use super::support::*;
use super::tree_import::{CREATE_SOURCE, DESCRIBE_DETAILS, DESCRIBE_TREE};
use crate::harness::{TestCluster, run_command};

#[test]
fn clone_equals_its_source_and_is_independent_of_it() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let build = r"printf 'output: a/9\n\tcat a/9 > output\n' > Makefile; make";
    run_script(&a, &format!("{CREATE_SOURCE}; {build}"));
    let describe_tree = [DESCRIBE_TREE, DESCRIBE_DETAILS, "; stat -c %b sparse hole"].concat();
    let expected = run_script(&a.join("source"), &describe_tree);
    warm_caches(|| assert!(!a.join("first").exists() && !b.join("first").exists()));
    let snapshot = run_cli_script(&a, "stripefold snapshot create source built");
    run_cli_script(
        &a,
        &format!("for name in first second; do stripefold tree clone {snapshot} $name; done"),
    );
    for mount in [&a, &b] {
        assert_eq!(run_script(&mount.join("first"), &describe_tree), expected);
    }
    let changes = "make --question; echo new >> a/9; make --silent; tail -c 4 output
        echo linked > link; cat a/1; echo x | dd of=large conv=notrunc status=none; rm sparse";
    for name in ["first", "source"] {
        assert_eq!(run_script(&b.join(name), changes), "new\nlinked");
    }
    assert_eq!(run_script(snapshot.as_ref(), &describe_tree), expected);
    run_cli_script(&a, &format!("stripefold snapshot delete {snapshot}; rm -r source first"));
    assert_eq!(run_script(&b.join("second"), &describe_tree), expected);
}

#[test]
fn user_gains_no_owner_privilege_or_access_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, _] = cluster.get_mounts();
    run_cli_script(
        &a,
        "umask 022; mkdir -p source/{programs,mode,acl,device}/inner closed; cd source
         echo > programs/inner/setuid; chmod 6755 programs/inner/setuid
         setfattr -n trusted.a programs/inner/setuid; setfattr -n user.a programs/inner/setuid
         setfattr -n security.capability -v 0x0100000200200000000000000000000000000000 programs/inner/*
         echo > mode/inner/secret; chmod 600 mode/inner/secret; mknod device/inner/disk b 8 0
         echo > acl/inner/secret; setfacl -m u:1000:- acl/inner/secret
         ln -s $(stripefold snapshot create . all) ../snapshot",
    );
    let clone = "setpriv --reuid 1000 --regid 1000 --clear-groups stripefold tree clone";
    let script = format!(
        "{clone} snapshot/programs user; stripefold tree clone snapshot/programs root
         stat -c '%u:%g %a' {{root,user}}/inner/setuid; cd user/inner; getfattr -m - setuid"
    );
    assert_eq!(run_cli_script(&a, &script), "0:0 6755\n1000:1000 755\n# file: setuid\nuser.a");
    for (arguments, expected) in [
        ("snapshot/mode other", "Permission denied"),
        ("snapshot/acl other", "Permission denied"),
        ("snapshot/device other", "device file"),
        ("snapshot/programs closed/other", "Permission denied"),
        ("snapshot/programs user", "File exists"),
    ] {
        let error = run_cli_script(&a, &format!("! {clone} {arguments} 2>&1"));
        assert!(error.contains(expected), "{arguments}: {error}");
    }
    assert_eq!(run_script(&a, "find . -name other"), "");
}

#[test]
fn fsck_checks_lazy_directories_without_materializing_them() {
    let cluster = TestCluster::configure().with_storage_nodes(6).start();
    let [a, b] = cluster.get_mounts();
    let clone = "cd ..; stripefold tree clone source clone; rm -r source";
    run_cli_script(&a, &format!("{CREATE_SOURCE}; mv large a; {clone}"));
    run_script(&b, "cat clone/link > /dev/null");
    let create_command = || cluster.create_command(&["admin", "fsck"]);
    let report = run_command(&mut create_command());
    assert!(report.contains("Checked 2 directories, 6 files"), "{report}");
    (0..3).for_each(|index| cluster.kill_process(&format!("storage-{index}")));
    let output = create_command().output().unwrap();
    let [report, error] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(!output.status.success() && error.contains("damaged"), "{error}");
    assert!(report.contains("\"/clone"), "{report}");
}

#[test]
fn clone_in_a_setgid_directory_has_the_groups_of_a_copy_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_cli_script(
        &a,
        "mkdir -p source/{foreign,kept}; touch source/{foreign,kept}/file; chgrp -R 3001 source/kept
        chmod 2755 source/{foreign/file,kept}; install -d -m 2770 -g 3000 team
        setpriv --reuid 1000 --regid 1000 --groups 3000,3001 sh -ec '
            cp -a source team/copy; stripefold tree clone source team/clone'
        stripefold tree clone team/clone captured",
    );
    let describe = |path| run_script(&b.join(path), "find . -printf '%p %m %U %G\\n' | sort");
    assert_eq!(describe("team/clone"), describe("team/copy"));
    assert_eq!(describe("captured"), describe("team/copy"));
}
