//! POSIX ACLs and file capabilities, compared with the local file system.

use std::path::Path;

use super::support::*;
use crate::harness::{TestCluster, wait_until};

/// Checks access first, since `stat` makes the kernel drop a cached ACL.
const SHOW_ACCESS: &str = r#"
    for user in "1001 1001" "1002 2000"; do
        run_as $user sh -c 'for path in f g d d/f d/d d/d/f; do
            for bit in r w x; do if test -$bit $path; then printf "$path:$bit "; fi; done
        done; echo'
    done
    find . -mindepth 1 ! -type l | sort | xargs -r getfacl -n
    find . -mindepth 1 -printf '%p %M %U %G\n' | sort"#;

fn compare_steps(steps: &[&str], observation: &str) {
    require_root();
    compare_with_local_directory(&TestCluster::start(), steps, observation);
}

#[test]
fn access_acls_are_enforced_and_follow_the_mode_needs_root() {
    let steps = [
        "echo secret > f; sleep 0.5",
        "setfacl -m g:2000:-,u:1001:rw f",
        "cp -a f g; run_as 1002 2000 cat g || true",
        "chmod g=r f; chmod 0 g",
        "setfacl -m m:rwx f; setfacl -x g:2000 g; chmod 4664 g",
        "setfacl -b g",
        "cp -p g f",
        "setfacl -m g:2000:- f; mv f g; sleep 1",
        "exec 3> f; echo a >&3; chmod 600 f; setfacl -m u:1001:r f; echo b >&3; chmod o+w f",
        "chown 1001:3000 f g; chmod 2775 f g; run_as 1001 1001 setfacl -m u:1002:w f
         run_as 1001 3000 setfacl -m u:1002:w g; run_as 1002 2000 setfacl -b g || true",
        "setfacl -m $(seq -s, -f u:%g:r 600 1090) f; tar --acls -c f | tar --acls -x --transform s/f/g/",
    ];
    compare_steps(&steps, SHOW_ACCESS);
}

#[test]
fn default_acls_are_inherited_instead_of_the_umask_needs_root() {
    let steps = [
        "mkdir d; setfacl -dm u:1001:rwx,g:2000:- d; umask 077; touch f d/f; mkdir d/d; echo a > d/d/f
         mkfifo d/fifo fifo; ln -s f d/symlink; install -m 640 f d/installed",
        "cp -a d g",
        "setfacl -k d/d; rm d/d/f; umask 027; touch d/d/f",
        "setfacl -d --set u::rwx,g::rwx,o::x d; chmod g+s d; chgrp 2000 d",
        "rm -r d/*; run_as 0 0 touch d/f; mkdir d/d; touch d/d/f",
        "mv f d/f; setfattr -n system.posix_acl_default -v 0x02000000ff d || true",
    ];
    compare_steps(&steps, SHOW_ACCESS);
}

#[test]
fn capabilities_are_removed_by_writes_and_changes_of_owner_needs_root() {
    let changes = [
        "cp -a f g; chmod 777 f; touch f; ln f link; mv link moved",
        "echo a >> f",
        "echo a 1<> f",
        "run_as 1001 1001 dd if=g of=f conv=notrunc status=none",
        "truncate -s 1 f",
        ": > f",
        "fallocate -l 99 f",
        "chown 1001 f",
        "chgrp 0 f",
        "chown : f",
        "setcap -r f; setcap -r f || true",
    ];
    let mut steps = vec!["echo content > f"];
    steps.extend(changes.into_iter().flat_map(|change| ["setcap cap_net_raw+ep f", change]));
    compare_steps(&steps, "getcap *; getfattr -m - *");
}

#[test]
fn setuid_survives_root_writes_and_a_chown_by_another_user_needs_root() {
    let changes = [
        "echo a 1<> f",
        "echo a >> f",
        "truncate -s 1 f",
        "fallocate -l 99 f",
        "chown : f",
        "setcap -r f; ! run_as 1001 1001 chown : f",
        "run_as 1001 1001 sh -c 'echo a 1<> f'",
        "run_as 1001 1001 fallocate -l 999 f",
    ];
    let (mut steps, reset) = (vec!["echo content > f"], "chmod 4777 f; setcap cap_net_raw+ep f");
    steps.extend(changes.into_iter().flat_map(|change| [reset, change]));
    compare_steps(&steps, "getcap f; stat -c %a f");
}

#[test]
fn setgid_without_group_execute_survives_only_changes_by_the_group_or_root_needs_root() {
    let changes = [
        "echo a >> f",
        "run_as 1001 1002 sh -c 'echo a >> f'",
        "run_as 1001 1001 sh -c 'echo a >> f'",
        "run_as 1001 1001 sh -c 'echo a 1<> f'",
        "run_as 1001 1001 truncate -s 1 f",
    ];
    let mut steps = vec!["echo content > f; chgrp 1002 f"];
    steps.extend(changes.into_iter().flat_map(|change| ["chmod 2666 f", change]));
    compare_steps(&steps, "stat -c %a f");
}

#[test]
fn default_acl_keeps_the_setgid_bit_of_a_directory_needs_root() {
    let steps = [
        "mkdir d; chown 1001:1002 d; chmod 2775 d",
        "run_as 1001 1001 setfacl -d -m u:1003:rx d",
        "run_as 1001 1001 setfacl -m u:1003:rx d",
    ];
    compare_steps(&steps, "stat -c %a d");
}

fn read_access_acl(path: &Path) -> rustix::io::Result<Vec<u8>> {
    let mut buffer = [0; 256];
    rustix::fs::getxattr(path, "system.posix_acl_access", &mut buffer)
        .map(|length| buffer[..length].to_vec())
}

#[test]
fn getxattr_and_permission_checks_follow_repeated_changes_of_another_mount_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    // The names that `b` uses keep their lease, so no LOOKUP drops the kernel's ACL.
    run_script(
        &a,
        "mkdir -m 755 directory origin; install -m 644 /dev/null origin/f; ln origin/f file",
    );
    for name in ["directory", "file"] {
        warm_caches(|| assert!(b.join(name).exists()));
        for round in 0..12 {
            let options = ["-m u:1001:-", "-m u:1001:r", "-b"][round % 3];
            run_script(&a, &format!("setfacl {options} {name}"));
            let context = format!("round {round}: setfacl {options} {name}");
            assert_eq!(read_access_acl(&b.join(name)), read_access_acl(&a.join(name)), "{context}");
            if round >= 6 {
                let script = format!("setpriv --reuid 1001 test -r {name} || echo denied");
                assert_eq!(run_script(&b, &script) == "denied", round % 3 == 0, "{context}");
            }
        }
    }
}

#[test]
fn getxattr_without_a_stat_shows_the_acl_of_another_mount() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkdir -p {1..3} 4/inode; touch {1..3}/inode; setfacl -m u:1001:r {2,3}/inode");
    let count_requests = || cluster.read_metric("mount-1", "stripefold_fuse_requests_total");
    for (index, options) in (1..).zip(["-m u:1001:r", "-m u:1002:w", "-b", "-m u:1003:x"]) {
        let path = format!("{index}/inode");
        let read_acl = |mount: &Path| read_access_acl(&mount.join(&path));
        wait_until("the kernel has cached the attributes and the ACL", || {
            let previous_count = count_requests();
            drop((b.join(&path).metadata(), read_acl(&b)));
            count_requests() == previous_count
        });
        run_script(&a, &format!("setfacl {options} {path}"));
        assert_eq!(read_acl(&b), read_acl(&a), "setfacl {options} {path}");
    }
}

#[test]
fn warm_path_walks_of_another_user_send_no_request_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let mount = cluster.get_mountpoint(0);
    run_script(&mount, "mkdir d; touch d/f; setfacl -m u:1001:x d");
    let count_requests = || cluster.read_metric("mount-0", "stripefold_fuse_requests_total");
    wait_until("the kernel has cached the names and ACLs", || {
        let previous_count = count_requests();
        run_script(&mount, "setpriv --reuid 1001 stat d/f d/f");
        count_requests() == previous_count
    });
}

#[test]
fn overlayfs_removes_the_absent_acl_of_a_file_without_a_lease_needs_root() {
    require_root();
    let (cluster, local) = (TestCluster::start(), crate::harness::create_directory());
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkdir lower; touch lower/{1..10}");
    let script = r#"mkdir upper work merged; unshare -m bash -euc '
        mount -t overlay -o "lowerdir=$A/lower,upperdir=upper,workdir=work" none merged
        for name in {1..10}; do
            test -e merged/$name; touch "$B/lower/other-$name"
            setfattr -x system.posix_acl_access merged/$name 2>&1 | grep -v "No such attribute" || true
        done'"#;
    let mut command = build_shell_command(local.path(), script);
    assert_eq!(capture_output(command.env("A", a).env("B", b)), "");
}
