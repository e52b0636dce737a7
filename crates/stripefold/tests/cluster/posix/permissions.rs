//! Changes of the mode of a file that is in use on another mount.

use std::cell::RefCell;
use std::fs::{self, File, Permissions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use rustix::fs::{FallocateFlags, Timespec, Timestamps, copy_file_range, fallocate};

use super::support::*;
use crate::harness::{TestCluster, create_directory, get_mount_isolation};

/// Changes the second file, and can read the first.
type FileChange = fn(&File, &File);

pub fn run_as_user(uid: u32, action: impl FnOnce() + Send) {
    std::thread::scope(|scope| {
        scope.spawn(|| {
            // SAFETY: the call takes no pointers. Unlike libc's wrapper, it changes only this thread.
            assert_eq!(unsafe { libc::syscall(libc::SYS_setresuid, uid, uid, uid) }, 0);
            action();
        });
    });
}

#[test]
fn first_check_uses_the_new_mode_of_a_file_that_is_being_written_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let file = File::create(a.join("file")).unwrap();
    let write = |_, _| file.write_all_at(b"data", 0).unwrap();
    repeat_during(1, write, || {
        for check in ["head -c 1 file", "test -r file"].repeat(3) {
            for (mode, expected) in [("600", "1"), ("644", "0")] {
                run_script(&b, &format!("chmod {mode} file"));
                let script = format!("set +e; setpriv --reuid 1001 {check} &> /dev/null; echo $?");
                assert_eq!(run_script(&a, &script), expected, "{check} with mode {mode}");
            }
        }
    });
}

#[test]
fn write_clears_the_setid_bits_that_another_mount_has_set_since_the_open_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    for (uid, expected) in [(0, "6755\n6755"), (1001, "755\n755")] {
        let script = format!(
            r#"exec 3> {uid}; chmod 6755 "$B/{uid}"; setpriv --reuid {uid} sh -c 'echo data' >&3
            exec 3>&-; stat -c %a {uid} "$B/{uid}""#
        );
        assert_eq!(capture_output(build_shell_command(&a, &script).env("B", &b)), expected);
    }
}

#[test]
fn each_change_removes_the_privileges_that_another_mount_has_set_since_the_open_needs_root() {
    require_root();
    const LENGTH: usize = 1 << 20;
    let changes: [(&str, FileChange); 6] = [
        ("write", |_, target| target.write_all_at(b"data", 0).unwrap()),
        ("copy_file_range", |source, target| {
            assert_eq!(copy_file_range(source, None, target, None, LENGTH), Ok(LENGTH));
        }),
        ("hole", |_, target| {
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            fallocate(target, flags, 0, 1).unwrap();
        }),
        ("fallocate", |_, target| fallocate(target, FallocateFlags::empty(), 0, 99).unwrap()),
        ("ftruncate", |_, target| target.set_len(1).unwrap()),
        ("fchown", |_, target| fchown(target, Some(1001), None).unwrap()),
    ];
    let (cluster, local) = (TestCluster::start(), create_directory());
    let [a, b] = cluster.get_mounts();
    for ((call, change), uid) in
        changes.into_iter().flat_map(|change| [(change, 0), (change, 1001)])
    {
        let name = format!("{call}-{uid}");
        let observe_change = |writer: &Path, administrator: &Path| {
            save_file(writer.join("source"), generate_content(1, LENGTH)).unwrap();
            let source = File::open(writer.join("source")).unwrap();
            let target = File::create(writer.join(&name)).unwrap();
            fchown(&target, Some(1001), None).unwrap();
            // The kernel then remembers that the file has no privileges.
            fallocate(&target, FallocateFlags::empty(), 0, 9).unwrap();
            let script = format!("chmod 6755 {name}; setcap cap_net_raw+ep {name}");
            run_script(administrator, &script);
            run_as_user(uid, || change(&source, &target));
            close_file(target).unwrap();
            let script = format!("stat -c %a {name}; getcap {name}");
            [administrator, writer].map(|directory| run_script(directory, &script))
        };
        assert_eq!(observe_change(&a, &b), observe_change(local.path(), local.path()), "{name}");
    }
}

#[test]
fn chown_by_another_user_keeps_the_setuid_bit_without_proc_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let mountpoint = create_directory();
    let script = r#"
        setpriv --bounding-set -sys_ptrace "$@" "$MOUNTPOINT" >&2 &
        trap 'cd /; umount -l "$MOUNTPOINT"; wait' EXIT
        until mountpoint -q "$MOUNTPOINT"; do kill -0 $!; sleep 0.05; done
        cd "$MOUNTPOINT"
        change_owner() { setpriv --reuid $1 chown : program 2> /dev/null && result=0 || result=1; stat -c "$result %a" program; }
        change_owner 1001; change_owner 1001 3>> program; change_owner 0"#;
    run_script(&cluster.get_mountpoint(0), "install -m 4755 /dev/null program");
    let mount = cluster.create_command(&["mount"]);
    let mut command = build_shell_command(mountpoint.path(), script);
    command.arg("bash").arg(mount.get_program()).args(mount.get_args());
    command.envs(mount.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let output = capture_output(command.env("MOUNTPOINT", mountpoint.path()));
    assert_eq!(output, "1 4755\n0 4755\n0 755");
}

#[test]
fn setid_bits_follow_the_groups_and_capabilities_of_the_caller_needs_root() {
    require_root();
    let steps = [
        "install -m 2767 -g 2000 /dev/null group
        setpriv --reuid 1001 --regid 1001 --groups 2000 sh -c 'echo data >> group'",
        "install -m 4777 /dev/null capable
        setpriv --reuid 1001 --inh-caps +fsetid --ambient-caps +fsetid fallocate -l 9 capable",
        "install -m 4777 /dev/null incapable; setpriv --bounding-set -fsetid fallocate -l 9 incapable",
        "install -m 4777 /dev/null open
        setpriv --reuid 1001 chown : open 3>> open 2> /dev/null || echo refused",
    ];
    compare_with_local_directory(&TestCluster::start(), &steps, "stat -c '%n %a' *");
}

#[test]
fn sticky_directory_protects_a_file_that_another_mount_has_just_created_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkdir -m 1777 sticky; chown 2000 sticky");
    let replace_name = |_, _| {
        run_as_user(2002, || {
            let [source, target] = ["own", "name"].map(|name| b.join("sticky").join(name));
            File::create(&source).unwrap();
            drop(std::fs::rename(source, &target).and_then(|()| std::fs::remove_file(target)));
        })
    };
    repeat_during(1, replace_name, || {
        run_as_user(2001, || {
            let path = a.join("sticky/name");
            for _ in 0..50 {
                let deadline = std::time::Instant::now() + crate::harness::WAIT_TIMEOUT;
                while let Err(error) = File::create_new(&path) {
                    assert_eq!(error.raw_os_error(), Some(libc::EEXIST));
                    assert!(std::time::Instant::now() < deadline, "{path:?} is never free");
                }
                std::thread::sleep(std::time::Duration::from_millis(10));
                std::fs::remove_file(&path).unwrap();
            }
        })
    });
    // Root keeps its privilege, also if `/proc` hides it.
    run_script(&a, "cd sticky; touch x y z; mkdir directory; chown 2001 x y z directory");
    run_script(&b, "cd sticky; mv x y; rm z; rmdir directory; test -e y");
}

type OwnerCall = fn(&File) -> std::io::Result<()>;

const OWNER_CALLS: [(&str, OwnerCall); 6] = [
    ("touch", |file| {
        let now = Timespec { tv_sec: 0, tv_nsec: rustix::fs::UTIME_NOW };
        Ok(rustix::fs::futimens(file, &Timestamps { last_access: now, last_modification: now })?)
    }),
    ("fchmod", |file| file.set_permissions(Permissions::from_mode(0o4777))),
    ("fchown", |file| fchown(file, Some(rustix::process::geteuid().as_raw()), None)),
    ("fchgrp", |file| fchown(file, None, Some(0))),
    ("futimens", |file| file.set_modified(std::time::UNIX_EPOCH)),
    ("fremovexattr", |file| Ok(rustix::fs::fremovexattr(file, "system.posix_acl_access")?)),
];

/// Opens the inode that `command` creates for user and group 1001, and runs `chown` on the other mount.
fn open_before_remote_chown(
    cluster: &TestCluster,
    command: &str,
    name: &str,
    owners: &str,
) -> File {
    let [a, b] = cluster.get_mounts();
    run_script(&a, &format!("{command} {name}; chown 1001:1001 {name}"));
    let file = File::open(a.join(name)).unwrap();
    run_script(&b, &format!("chown {owners} {name}"));
    file
}

/// A hidden caller's first call on a descriptor gets `ESTALE` if the kernel has checked the former owner.
fn repeat_if_hidden<T>(call: impl Fn() -> T, is_stale: impl Fn(&T) -> bool) -> T {
    let result = call();
    if get_mount_isolation().is_none() || !is_stale(&result) {
        return result;
    }
    // The expected failures in `isolation` set this.
    let is_strict = std::env::var_os("STRIPEFOLD_TEST_FIRST_CALL").is_some();
    assert!(!is_strict, "the first call has got ESTALE");
    call()
}

fn is_stale(result: &std::io::Result<()>) -> bool {
    result.as_ref().is_err_and(|error| error.raw_os_error() == Some(libc::ESTALE))
}

#[test]
fn calls_by_path_follow_a_remote_chown_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    // This path walk reaches the inode without a request, as that of a cached directory does.
    let chmod = |file: &File| {
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        fs::set_permissions(path, Permissions::from_mode(0o777))
            .map_err(|error| error.raw_os_error())
    };
    let [first, second] =
        ["first", "second"].map(|name| open_before_remote_chown(&cluster, "touch", name, "1002"));
    run_as_user(1001, || assert_eq!(chmod(&first), Err(Some(libc::EPERM))));
    assert_eq!(chmod(&second), Ok(()));
    // These commands open the file, and then change it through the descriptor.
    for (name, command) in [("third", "touch -d @0"), ("fourth", "cp -p second")] {
        let _file = open_before_remote_chown(&cluster, "touch", name, "1002");
        run_script(&a, &format!("{command} {name}"));
    }
    assert_eq!(
        run_script(&b, "stat -c %a first second fourth; stat -c %Y third"),
        "644\n777\n777\n0"
    );
}

#[test]
fn former_owner_loses_its_rights_after_a_remote_chown_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    for (name, call) in OWNER_CALLS {
        let expected = if name == "touch" { libc::EACCES } else { libc::EPERM };
        for command in ["touch", "mkdir"] {
            let name = format!("{command}-{name}");
            let file = open_before_remote_chown(&cluster, command, &name, "1002");
            run_as_user(1001, || {
                let error = repeat_if_hidden(|| call(&file), is_stale)
                    .expect_err("the former owner was permitted");
                assert_eq!(error.raw_os_error(), Some(expected), "{name}");
            });
            assert_eq!(file.metadata().unwrap().uid(), 1002, "{name}");
            run_as_user(1002, || call(&file).unwrap());
            call(&file).unwrap();
        }
    }
}

#[test]
fn first_fchmod_of_root_succeeds_after_a_remote_chown_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let directory = open_before_remote_chown(&cluster, "mkdir", "directory", "1002");
    directory.set_permissions(Permissions::from_mode(0o700)).expect("the first fchmod has failed");
}

#[test]
fn chmod_after_a_remote_chgrp_sets_no_setgid_bit_of_another_group_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "touch file; chown 1001:0 file");
    let file = File::open(a.join("file")).unwrap();
    run_script(&b, "chgrp 1002 file; chmod 2755 file");
    run_as_user(1001, || rustix::fs::fremovexattr(&file, "system.posix_acl_access").unwrap());
    assert_eq!(run_script(&b, "stat -c %a file"), "2755");
    let chmod = || file.set_permissions(Permissions::from_mode(0o2755));
    run_as_user(1001, || repeat_if_hidden(chmod, is_stale).unwrap());
    assert_eq!(run_script(&b, "stat -c %a:%g file"), "755:1002");
}

#[test]
#[should_panic(expected = "the new owner was refused")]
fn known_issue_new_owner_has_its_rights_after_a_remote_chown_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let mut errors = Vec::new();
    for (name, call) in OWNER_CALLS {
        let directory = open_before_remote_chown(&cluster, "mkdir", name, "1002");
        run_as_user(1002, || errors.extend(call(&directory).err()));
    }
    assert!(errors.is_empty(), "the new owner was refused: {errors:?}");
}

#[test]
fn setuid_bit_of_uncommitted_data_does_not_outlast_a_remote_chown_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "install -o 1001 -g 1001 /dev/null file");
    let file = open_read_write(a.join("file"));
    run_as_user(1001, || {
        std::io::Write::write_all(&mut &file, b"data").unwrap();
        file.set_permissions(Permissions::from_mode(0o4755)).unwrap();
    });
    // A child process would commit the change when it closes its copy of the descriptor.
    std::os::unix::fs::chown(b.join("file"), Some(1002), None).unwrap();
    drop(file);
    assert_eq!(run_script(&b, "stat -c %a:%u file"), "755:1002");
}

#[test]
fn setuid_bit_does_not_outlast_a_concurrent_remote_chown_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    for index in 0..10 {
        let name = index.to_string();
        run_script(&b, &format!("install -o 1001 -g 1001 /dev/null {name}"));
        let file = File::open(a.join(&name)).unwrap();
        let chmod = || file.set_permissions(Permissions::from_mode(0o4755));
        run_as_user(1001, || chmod().unwrap());
        std::thread::scope(|scope| {
            scope.spawn(|| run_as_user(1001, || while chmod().is_ok() {}));
            std::thread::sleep(std::time::Duration::from_millis(20));
            std::os::unix::fs::chown(b.join(&name), Some(1002), None).unwrap();
        });
        assert_eq!(run_script(&b, &format!("stat -c %a:%u {name}")), "755:1002");
    }
}

#[test]
fn former_owner_does_not_replace_the_mode_that_follows_a_remote_chown_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "install -o 1001 -g 1001 /dev/null file");
    let file = open_read_write(a.join("file"));
    run_as_user(1001, || {
        file.write_all_at(b"data", 0).unwrap();
        file.set_permissions(Permissions::from_mode(0o666)).unwrap();
    });
    // A child process would commit the change when it closes its copy of the descriptor.
    std::os::unix::fs::chown(b.join("file"), Some(1002), None).unwrap();
    fs::set_permissions(b.join("file"), Permissions::from_mode(0o600)).unwrap();
    drop(file);
    assert_eq!(run_script(&b, "stat -c %a:%u file"), "600:1002");
}

#[test]
fn root_of_a_user_namespace_can_change_a_file_of_a_mapped_new_owner_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let file = open_before_remote_chown(&cluster, "touch", "file", "1002:1002");
    assert_eq!(chmod_in_user_namespace(&file), "permitted");
}

#[test]
fn former_owner_loses_its_rights_in_a_user_namespace_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let file = open_before_remote_chown(&cluster, "touch", "file", "1003:1003");
    assert_eq!(chmod_in_user_namespace(&file), "EPERM");
}

fn chmod_in_user_namespace(file: &File) -> String {
    let chmod = || run_in_user_namespace(file.try_clone().unwrap(), "os.fchmod(3, 0o600)");
    repeat_if_hidden(chmod, |result| result == "ESTALE")
}

#[test]
fn former_owner_loses_its_rights_as_user_0_without_capabilities_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    for prefix in ["setpriv --bounding-set -all --inh-caps -all", "unshare --map-root-user"] {
        let script = format!(
            "rm -f file; touch file; exec 3< file; chown 1002:1002 {b:?}/file
            change_mode() {{ {prefix} python3 -c 'import os; os.fchmod(3, 0o4777)' 2>&1 | tail -n 1 || :; }}
            change_mode; change_mode; test $(stat -c %a file) != 4777"
        );
        let output = run_script(&a, &script);
        let results = RefCell::new(output.lines());
        let read_result = || results.borrow_mut().next().unwrap_or_default();
        let result = repeat_if_hidden(read_result, |line| line.contains("[Errno 116]"));
        assert!(result.contains("[Errno 1]"), "the former owner was permitted: {prefix}: {output}");
    }
}

#[test]
fn overlayfs_keeps_the_capabilities_of_its_mounter_after_a_remote_chown_needs_root() {
    require_root();
    let (cluster, local) = (TestCluster::start(), create_directory());
    let [a, b] = cluster.get_mounts();
    // The copy-up restores the times of the upper directory, which needs `CAP_FOWNER`.
    let script = format!(
        r#"mkdir -p lower/directory merged {a:?}/upper/directory {a:?}/work; touch lower/directory/file
        exec 3< {a:?}/upper/directory
        chown 1002:1002 {b:?}/upper/directory; touch -d @1000 {b:?}/upper/directory
        unshare --mount sh -ec '
            mount -t overlay -o lowerdir=lower,upperdir="$0/upper",workdir="$0/work" overlay merged
            setpriv --bounding-set -all --inh-caps -all chmod 600 merged/directory/file' {a:?}
        stat -c %Y {a:?}/upper/directory; stat -c %a {a:?}/upper/directory/file"#
    );
    assert_eq!(run_script(local.path(), &script), "1000\n600");
}

#[test]
fn dac_override_in_a_user_namespace_permits_touch_after_a_remote_chown_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let file = open_before_remote_chown(&cluster, "touch", "file", "1002:1002");
    let statement = "import struct; VERSION_3, DAC_OVERRIDE_MASK = 0x20080522, 2
masks = struct.pack('6I', DAC_OVERRIDE_MASK, DAC_OVERRIDE_MASK, 0, 0, 0, 0)
assert ctypes.CDLL(None).capset(struct.pack('Ii', VERSION_3, 0), masks) == 0
os.utime(3)";
    let touch = || run_in_user_namespace(file.try_clone().unwrap(), statement);
    assert_eq!(repeat_if_hidden(touch, |result| result == "ESTALE"), "permitted");
}

#[test]
fn root_of_a_user_namespace_removes_a_changing_sticky_entry_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let recreate_directory = |_, _| {
        run_as_user(1002, || {
            _ = fs::create_dir(b.join("sticky/target"));
            _ = fs::remove_dir(b.join("sticky/target"));
        })
    };
    run_script(&b, "mkdir -m 3777 sticky; chgrp 1002 sticky");
    let target = a.join("sticky/target");
    let statement = format!(
        "for _ in range(500):\n try: os.rmdir({target:?})\n except FileNotFoundError: time.sleep(0.002)"
    );
    repeat_during(2, recreate_directory, || {
        let result = run_in_user_namespace(File::open("/dev/null").unwrap(), &statement);
        assert_eq!(result, "permitted", "the removal failed");
    });
}

#[test]
fn root_of_a_user_namespace_removes_no_sticky_entry_with_an_unmapped_id_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_script(&b, "mkdir -m 1777 sticky");
    for owners in ["1002:1003", "1003:1002"] {
        run_script(&b, &format!("touch sticky/{owners}; chown {owners} sticky/{owners}"));
        let statement = format!("os.unlink({:?})", a.join("sticky").join(owners));
        assert_eq!(run_in_user_namespace(File::open("/dev/null").unwrap(), &statement), "EPERM");
    }
}

/// Runs the Python `statement` with `file` as descriptor 3, as root of a namespace that maps 1001 and 1002.
fn run_in_user_namespace(file: File, statement: &str) -> String {
    let script = r#"
import ctypes, errno, os, signal, sys, time
if pid := os.fork():
    os.waitpid(pid, os.WUNTRACED)
    for name in "uid_map", "gid_map":
        os.write(os.open(f"/proc/{pid}/{name}", os.O_WRONLY), b"0 1001 2")
    os.kill(pid, signal.SIGCONT)
    os.wait()
else:
    CLONE_NEWUSER = 0x10000000
    assert ctypes.CDLL(None).unshare(CLONE_NEWUSER) == 0
    os.kill(os.getpid(), signal.SIGSTOP)
    os.setgid(0)
    os.setuid(0)
    try:
        exec(sys.argv[1])
        print("permitted")
    except OSError as error:
        print(errno.errorcode[error.errno])"#;
    // Python calls `fstat` on its standard input, which would give the kernel the new owner.
    let arguments = ["-c", r#"exec python3 -c "$0" "$1" 3<&0 </dev/null"#, script, statement];
    capture_output(std::process::Command::new("sh").args(arguments).stdin(file))
}

/// Returns the path on the first mount of a file of user 1002 that was moved into a sticky directory there.
/// The second mount has then run `script` on it.
fn change_moved_file(cluster: &TestCluster, name: &str, script: &str) -> std::path::PathBuf {
    let [a, b] = cluster.get_mounts().map(|mount| mount.join(name));
    fs::create_dir(&a).unwrap();
    run_script(
        &a,
        "mkdir -m 1777 shared staging; install -o 1002 -m 666 /dev/null staging/file; mv staging/file shared",
    );
    warm_caches(|| drop(fs::metadata(a.join("shared/file"))));
    run_script(&b.join("shared"), script);
    a.join("shared/file")
}

#[test]
fn link_is_protected_after_a_remote_chmod_of_a_moved_file_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let is_protected =
        fs::read_to_string("/proc/sys/fs/protected_hardlinks").unwrap().trim() == "1";
    for (name, mode) in (0..12).zip(["4666", "2676", "644", "2666"].iter().cycle()) {
        let path = change_moved_file(&cluster, &name.to_string(), &format!("chmod {mode} file"));
        run_as_user(1001, || {
            let is_linked = fs::hard_link(&path, path.with_extension("link")).is_ok();
            assert_eq!(is_linked, !is_protected || *mode == "2666", "mode {mode}");
        });
    }
}

#[test]
#[should_panic(expected = "the new owner was refused")]
fn known_issue_new_owner_removes_a_moved_file_from_a_sticky_directory_needs_root() {
    require_root();
    let (cluster, mut errors) = (TestCluster::start(), Vec::new());
    for name in 0..20 {
        let path = change_moved_file(&cluster, &name.to_string(), "chown 1001 file");
        run_as_user(1001, || errors.extend(fs::remove_file(&path).err()));
    }
    assert!(errors.is_empty(), "the new owner was refused: {errors:?}");
}
