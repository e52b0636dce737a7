//! `stripefold tree clone` of a snapshot.

use super::support::*;
use super::tree_import::{CREATE_SOURCE, DESCRIBE_DETAILS, DESCRIBE_TREE};
use crate::harness::{TestCluster, run_command, wait_until};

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
    run_script(&a, "mkdir -m 750 existing");
    warm_caches(|| [&a, &b].iter().for_each(|mount| assert!(!mount.join("existing/a").exists())));
    let script = "stripefold tree clone ../source@built .; test -d a; touch -r ../source .";
    run_cli_script(&a.join("existing"), script);
    for mount in [&a, &b] {
        assert_eq!(run_script(&mount.join("existing"), &describe_tree), expected);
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
        ("snapshot/mode other", "mode/inner/secret\": Permission denied"),
        ("snapshot/acl other", "acl/inner/secret\": Permission denied"),
        ("snapshot/device other", "inner/disk\": the source contains a device file"),
        ("snapshot/programs other --owner root", "only root"),
        ("snapshot/programs closed/other", "Permission denied"),
        ("snapshot/programs user", "File exists"),
    ] {
        let error = run_cli_script(&a, &format!("! {clone} {arguments} 2>&1"));
        assert!(error.contains(expected), "{arguments}: {error}");
    }
    assert_eq!(run_script(&a, "find . -name other"), "");

    let script = "as_user() { setpriv --reuid $1 --regid 9 --clear-groups stripefold ${@:2} 2>&1; }
        mkdir existing; for name in chosen existing; do
            stripefold tree clone source@all/programs $name --owner 7:8
            stat -c '%u:%g %a' $name $name/inner/setuid
        done
        stripefold snapshot create root main-1 > path; as_user 1000 snapshot create root main-2 > /dev/null
        as_user 1001 snapshot resolve root@main | cmp - path
        (! as_user 1000 snapshot create root main-3 --from user) | grep -o 'owner of the source'
        (! as_user 1000 snapshot create source/mode new) | grep -o inner/secret
        chmod 555 user/inner; (! as_user 1000 tree remove user) | grep -o user/inner/setuid";
    let expected = "7:8 755\n".repeat(4) + "owner of the source\ninner/secret\nuser/inner/setuid";
    assert_eq!(run_cli_script(&a, script), expected);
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

#[test]
fn each_job_becomes_the_next_base_and_old_bases_return_their_space() {
    let cluster = TestCluster::configure().with_setting("garbage_retention=1s").start();
    let [a, b] = cluster.get_mounts();
    let script = format!(
        "mkdir base; stripefold snapshot create base main-0; mounts=({a:?} {b:?})
        for version in 1 2 3 4 5 6; do
            cd ${{mounts[version % 2]}}
            stripefold workspace run base@main job --keep -- \\
                sh -c \"echo $version \\${{PWD##*/}} >> log; head -c 4M /dev/urandom > program\"
            stripefold snapshot create base main-$version --from job --keep 2
            stripefold snapshot create base main-other-$version --keep 1
            stripefold tree remove job
        done"
    );
    run_cli_script(&a, &script);
    let script = "xargs < $(stripefold snapshot resolve base@main/log); ls base
        stripefold snapshot delete base@main; stripefold tree usage base@main > /dev/null
        stripefold tree clone base@main clone; tail -1 clone/log; stripefold snapshot list | cut -d ' ' -f 1";
    let expected = "1 base 2 base 3 base 4 base 5 base 6 base\n5 base\nmain-5\nmain-other-6";
    assert_eq!(run_cli_script(&b, script), expected);
    let error = run_cli_script(&a, "! stripefold tree clone base@mai other 2>&1");
    assert!(error.contains("no snapshot of that name"), "{error}");
    wait_until("one program is stored", || {
        (4 << 20..8 << 20).contains(&cluster.get_status().stored_bytes)
    });
    run_command(&mut cluster.create_command(&["admin", "fsck"]));
}
