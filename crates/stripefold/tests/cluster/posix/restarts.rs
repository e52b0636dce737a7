//! `stripefold restart-mount`.

use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::Duration;

use rustix::fs::{FlockOperation, OFlags, fcntl_lock};
use rustix::process::{Pid, Signal, kill_process};

use super::conformance::run_fsx;
use super::shared_mapping::SharedMapping;
use super::support::*;
use crate::harness::*;
use crate::operations::{HelperMount, terminate_process};

fn build_restart_command(mount: &Path) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.arg("restart-mount").arg(mount);
    command
}

fn restart_mount(mount: &Path) {
    assert!(run_command(&mut build_restart_command(mount)).contains("restarted"));
}

fn read_bytes(file: &File, length: usize) -> Vec<u8> {
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    let mut bytes = vec![0; length];
    file.read_exact_at(&mut bytes, 0).unwrap();
    bytes
}

#[test]
fn signal_directly_after_a_restart_stops_the_mount_in_order() {
    let cluster = TestCluster::start();
    let process_id = cluster.get_process("mount-0").pid.and_then(Pid::from_raw).unwrap();
    restart_mount(&cluster.get_mountpoint(0));
    kill_process(process_id, Signal::TERM).unwrap();
    wait_until("the mount saves its files", || {
        cluster.read_log("mount-0").contains("saving the open files")
    });
}

#[test]
fn signal_during_a_restart_stops_the_mount_in_order() {
    // With the absent credentials, the new binary returns the mount to the previous one.
    for flags in ["", "--credentials /absent"] {
        let cluster = TestCluster::configure().with_mounts(0).start();
        let mut mount = HelperMount::configure(&cluster, "rw");
        run_command(&mut mount.command);
        let resume = format!("kill -TERM $$; exec {EXECUTABLE} \"$@\" {flags}");
        install_script(
            &mount,
            &format!("case \"$*\" in *--resume=*) {resume};; esac; exec {EXECUTABLE} \"$@\""),
        );
        // The shutdown can precede the command's reply.
        build_restart_command(&mount.mountpoint).output().unwrap();
        wait_until("the mount saves its files", || {
            fs::read_to_string(&mount.log_path).unwrap().contains("saving the open files")
        });
    }
}

/// A thread that does not block it would end the process without a shutdown.
#[test]
fn each_thread_of_a_mount_blocks_sigterm() {
    let cluster = TestCluster::configure().with_mounts(1).start();
    let process_id = cluster.get_process("mount-0").pid.unwrap();
    for _ in 0..2 {
        run_script(&cluster.get_mountpoint(0), "echo text > file; ls");
        for task in fs::read_dir(format!("/proc/{process_id}/task")).unwrap() {
            // A thread can exit, and then shows no mask.
            let status = fs::read_to_string(task.unwrap().path().join("status"));
            let Some(status) = status.ok().filter(|text| !text.contains("Threads:\t0\n")) else {
                continue;
            };
            let mask = status.lines().find_map(|line| line.strip_prefix("SigBlk:\t")).unwrap();
            assert_ne!(u64::from_str_radix(mask, 16).unwrap() & 1 << (libc::SIGTERM - 1), 0);
        }
        restart_mount(&cluster.get_mountpoint(0));
    }
}

/// Like release 0.5.0, the installed binary does not announce that it reads blocked signals.
#[test]
fn restart_unblocks_the_signals_for_a_binary_that_does_not_read_them() {
    let cluster = TestCluster::configure().with_mounts(0).start();
    let mut mount = HelperMount::configure(&cluster, "rw");
    run_command(&mut mount.command);
    let status_path = cluster.get_state_directory().join("status");
    let record_mask = format!(
        "while read -r name mask; do [ $name != SigBlk: ] || echo $mask > {status_path:?}; done < /proc/$$/status"
    );
    install_script(&mount, &format!("{record_mask}; exec {EXECUTABLE} \"$@\" 2> /dev/null"));
    restart_mount(&mount.mountpoint);
    let mask = u64::from_str_radix(fs::read_to_string(status_path).unwrap().trim(), 16).unwrap();
    assert_eq!(mask & (1 << (libc::SIGTERM - 1) | 1 << (libc::SIGINT - 1)), 0);
}

#[test]
fn store_after_a_restart_replaces_the_bytes_of_another_mount() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    save_file(a.join("file"), [0; 8]).unwrap();
    let mapping = SharedMapping::new(&open_read_write(a.join("file")), 8, true).unwrap();
    for _ in 0..3 {
        mapping.store_bytes(0, b"AAAAAAAA");
        mapping.sync_pages().unwrap();
        restart_mount(&a);
        super::mappings::check_store_after_remote_write(&mapping, &b.join("file"));
    }
}

#[test]
fn store_beside_a_remote_write_during_a_restart_is_saved() {
    let builder = TestCluster::configure().with_mounts(1).with_setting("lease_term=60s");
    let cluster =
        builder.with_setting("session_timeout=120s").with_setting("request_timeout=120s").start();
    let mut mount = HelperMount::configure(&cluster, "rw");
    run_command(&mut mount.command);
    let [started, resumed] =
        ["started", "resumed"].map(|name| cluster.get_state_directory().join(name));
    let wait = format!("touch {started:?}; until [ -e {resumed:?} ]; do sleep 0.01; done");
    install_script(
        &mount,
        &format!("case \"$*\" in *--resume=*) {wait};; esac; exec {EXECUTABLE} \"$@\""),
    );
    let remote_path = cluster.get_mountpoint(0).join("file");
    save_file(&remote_path, [0; 3]).unwrap();
    let file = open_read_write(mount.mountpoint.join("file"));
    let mapping = SharedMapping::new(&file, 3, true).unwrap();
    mapping.store_bytes(0, &[1]);
    let remote_file = File::options().write(true).open(&remote_path).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| restart_mount(&mount.mountpoint));
        wait_until("the previous process has ended", || started.exists());
        mapping.store_bytes(2, &[3]);
        remote_file.write_all_at(&[2], 1).unwrap();
        scope.spawn(|| remote_file.sync_all().unwrap());
        // The commit is logged meanwhile, and waits for the lease.
        thread::sleep(Duration::from_millis(300));
        fs::write(&resumed, "").unwrap();
    });
    mapping.sync_pages().unwrap();
    assert_eq!(fs::read(remote_path).unwrap(), [1, 2, 3]);
}

#[test]
fn open_files_directories_and_mappings_survive() {
    let cluster = TestCluster::configure().with_setting("garbage_retention=2s").start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "mkdir listed; touch listed/{1..600}");
    let content = generate_content(1, 300_000);
    let [unlinked, mapped] = ["unlinked", "mapped"].map(|name| {
        save_file(b.join(name), &content).unwrap();
        open_read_write(a.join(name))
    });
    fs::remove_file(b.join("unlinked")).unwrap();
    let mapping = SharedMapping::new(&mapped, content.len(), true).unwrap();
    drop(mapped);
    mapping.store_bytes(0, b"before");
    let mut entries = fs::read_dir(a.join("listed"))
        .unwrap()
        .map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let mut names = Vec::from_iter(entries.next());
    let pid = cluster.get_process("mount-0").pid;

    for _ in 0..2 {
        restart_mount(&a);
        // Only a pin keeps the unlinked file beyond `garbage_retention`.
        thread::sleep(Duration::from_secs(3));
    }
    assert_eq!(cluster.get_process("mount-0").pid, pid);
    names.extend(entries);
    names.sort();
    assert_eq!(names, list_names(b.join("listed")));
    assert!(read_bytes(&unlinked, content.len()) == content);
    unlinked.write_all_at(b"more", 0).unwrap();
    close_file(unlinked).unwrap();
    mapping.store_bytes(6, b" after");
    mapping.sync_pages().unwrap();
    drop(mapping);
    assert!(fs::read(b.join("mapped")).unwrap() == [b"before after", &content[12..]].concat());
    fs::remove_file(a.join("mapped")).unwrap();
    wait_until("all space returns", || cluster.get_status().stored_bytes == 0);
    terminate_process(&cluster, "mount-0");
    assert!(list_names(&a).is_empty(), "SIGTERM did not unmount");
}

#[test]
fn locks_stay_held_and_waiters_keep_waiting() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let open_both = |name| [&a, &b].map(|mount| open_read_write(mount.join(name)));
    let ([held, remote], [awaited, blocker]) = (open_both("held"), open_both("awaited"));
    let ([range, remote_range], local) = (open_both("range"), open_read_write(a.join("held")));
    [&held, &blocker].iter().for_each(|file| file.lock().unwrap());
    fcntl_lock(&range, FlockOperation::LockExclusive).unwrap();
    let waiters = [awaited, local, open_read_write(b.join("held"))]
        .map(|file| thread::spawn(move || file.lock().and_then(|()| file.unlock())));
    for _ in 0..2 {
        restart_mount(&a);
        assert!(matches!(remote.try_lock(), Err(TryLockError::WouldBlock)));
        assert_errno(
            fcntl_lock(&remote_range, FlockOperation::NonBlockingLockShared),
            libc::EAGAIN,
        );
        assert!(!waiters.iter().any(|waiter| waiter.is_finished()));
    }
    held.write_all_at(b"locked", 0).unwrap();
    [&held, &blocker].iter().for_each(|file| file.unlock().unwrap());
    waiters.into_iter().for_each(|waiter| waiter.join().unwrap().unwrap());
    remote.try_lock().unwrap();
    assert_eq!(read_bytes(&remote, 6), b"locked");
    drop(range);
    fcntl_lock(&remote_range, FlockOperation::NonBlockingLockExclusive).unwrap();
}

#[test]
fn lost_lock_and_unreported_error_stay() {
    let cluster = TestCluster::configure()
        .with_setting("session_timeout=3s")
        .with_setting("lease_term=1s")
        .start();
    let [a, b] = cluster.get_mounts();
    let names = ["fenced", "failed", "resumed", "unused"];
    let files = names.map(|name| open_read_write(a.join(name)));
    let [fenced, failed, resumed, unused] = &files;
    files.iter().for_each(|file| file.lock().unwrap());
    failed.write_all_at(b"lost", 0).unwrap();
    cluster.pause_process("mount-0");
    names.iter().for_each(|name| open_read_write(b.join(name)).lock().unwrap());
    cluster.resume_process("mount-0");
    let write_and_close =
        |mut file: &File| file.write_all(b"stale").and_then(|()| close_file(file.try_clone()?));
    assert_errno(write_and_close(resumed), libc::EIO);
    assert_errno(close_file(failed.try_clone().unwrap()), libc::EIO);

    let mut restart = build_restart_command(&a);
    assert!(run_failing_command(restart.arg("--end-fence")).contains("stays fenced"));
    assert_errno(write_and_close(fenced), libc::EIO);
    assert_errno(save_file(a.join("journal"), "stale"), libc::EIO);

    files.iter().for_each(|file| file.unlock().unwrap());
    run_command(&mut restart);
    assert_errno(failed.sync_all(), libc::EIO);
    assert_errno(write_and_close(fenced), libc::EIO);
    // No earlier write has left an error on this descriptor.
    assert_errno(write_and_close(unused), libc::EIO);
    assert_eq!(run_script(&b, "cat fenced failed resumed unused"), "");
}

#[test]
fn kernel_caches_give_no_stale_answer_and_trees_stay_owned() {
    let cluster = TestCluster::configure().with_setting("lease_term=20s").start();
    let [a, b] = cluster.get_mounts();
    run_cli_script(&a, "mkdir shared owned; stripefold tree own owned");
    run_script(&b, "cd shared; touch removed; echo old > changed");
    let observe = || {
        let [removed, created, changed] =
            ["removed", "created", "changed"].map(|name| a.join("shared").join(name));
        (
            removed.exists(),
            created.exists(),
            changed.metadata().unwrap().len(),
            fs::read(changed).unwrap(),
        )
    };
    let count_requests = || cluster.read_metric("mount-0", "stripefold_fuse_requests_total");
    wait_until("the kernel caches the absent name", || {
        assert_eq!(observe(), (true, false, 4, b"old\n".into()));
        let request_count = count_requests();
        !a.join("shared/created").exists() && count_requests() == request_count
            || get_mount_isolation().is_some()
    });

    restart_mount(&a);
    run_script(&b, "cd shared; mv removed created; echo newer > changed");
    assert_eq!(observe(), (false, true, 6, b"newer\n".into()));
    let mut file_count = 0;
    for _ in 0..2 {
        wait_until("an O_EXCL create is written back", || {
            file_count += 1;
            close_file(File::create_new(a.join(format!("owned/{file_count}"))).unwrap()).unwrap();
            cluster.read_metric("mount-0", "stripefold_client_deferred_creates") > 0.0
        });
        restart_mount(&a);
    }
    assert_eq!(list_names(b.join("owned")).len(), file_count);
}

#[test]
fn directory_alias_stays_valid() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    fs::create_dir_all(a.join("outer/inner")).unwrap();
    let inner = File::open(a.join("outer/inner")).unwrap();
    run_script(&b, "mv outer/inner .; mv outer inner");
    let alias = rustix::fs::openat(&inner, "outer", OFlags::CLOEXEC, 0.into()).unwrap();
    assert_eq!(cluster.read_metric("mount-0", "stripefold_fuse_directory_aliases_total"), 1.0);

    restart_mount(&a);
    rustix::fs::mkdirat(&alias, "new", 0o777.into()).unwrap();
    for mount in [a, b] {
        assert_eq!(list_names(mount.join("inner/outer")), ["new"]);
    }
}

#[test]
fn restricted_mount_keeps_its_capabilities_and_refuses_other_users_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let (root, path) = (cluster.get_mountpoint(0), cluster.get_state_directory().join("job.pem"));
    run_script(&root, "umask 0; mkdir -p job/work; seq 100000 > job/work/input");
    let arguments =
        ["admin", "issue-certificate", "job", "--subtree", "/job", "--squash-root", "--output"];
    run_command(cluster.create_command(&arguments).arg(&path));
    let mut mount = HelperMount::configure(&cluster, &format!("credentials={}", path.display()));
    run_command(&mut mount.command);
    let script = "cd work; exec 3< input 4> output; rm input; echo 0 >&4
        stripefold restart-mount . > /dev/null
        cat <&3 >&4; exec 4>&-
        setpriv --reuid 1000 --regid 1000 --clear-groups env stripefold restart-mount . 2>&1 || true";
    let output = run_cli_script(&mount.mountpoint, script);
    assert!(output.contains("only root and the user who has mounted"), "{output}");
    run_script(&root, "seq 0 100000 | cmp - job/work/output");
}

#[test]
fn installed_binary_takes_over_or_else_the_previous_one_keeps_serving() {
    let cluster = TestCluster::start();
    let directory = tempfile::tempdir_in(Path::new(EXECUTABLE).parent().unwrap()).unwrap();
    let (installed, mountpoint) =
        (directory.path().join("stripefold"), cluster.get_state_directory().join("job"));
    fs::hard_link(EXECUTABLE, &installed).unwrap();
    fs::create_dir(&mountpoint).unwrap();
    let log_path = mountpoint.with_extension("log");
    let mut mount = HelperMount { mountpoint, log_path, command: Command::new(&installed) };
    std::os::unix::process::CommandExt::arg0(&mut mount.command, "mount.stripefold");
    mount.command.arg(cluster.local.get_cluster_options().config_directory).arg(&mount.mountpoint);
    run_command(mount.command.arg(format!("-olog_file={}", mount.log_path.display())));
    let mut file = open_read_write(mount.mountpoint.join("file"));
    file.lock().unwrap();
    let run_binary = format!("exec {EXECUTABLE} \"$@\"");
    for (script, expected) in [
        ("exit 0".to_owned(), "did not accept the mount's state"),
        (format!("chmod -x $0; {run_binary}"), "Permission denied"),
        (
            format!("[ $2 = --check-restart ] && {run_binary}; {run_binary} --credentials /absent"),
            "/absent",
        ),
    ] {
        fs::remove_file(&installed).unwrap();
        fs::write(&installed, format!("#!/bin/sh\n{script}\n")).unwrap();
        fs::set_permissions(&installed, fs::Permissions::from_mode(0o755)).unwrap();
        let output = run_failing_command(&mut build_restart_command(&mount.mountpoint));
        assert!(
            output.contains("previous binary keeps serving") && output.contains(expected),
            "{output}"
        );
        file.write_all(b"old ").unwrap();
    }
    fs::remove_file(&installed).unwrap();
    fs::hard_link(EXECUTABLE, &installed).unwrap();
    restart_mount(&mount.mountpoint);
    file.write_all(b"new").unwrap();
    let remote_path = cluster.get_mountpoint(0).join("file");
    assert!(matches!(open_read_write(&remote_path).try_lock(), Err(TryLockError::WouldBlock)));
    close_file(file).unwrap();
    assert_eq!(fs::read(remote_path).unwrap(), b"old old old new");
}

#[test]
fn restart_follows_a_changed_symlink_and_is_refused_if_the_binary_needs_the_mount() {
    let cluster = TestCluster::configure().with_mounts(0).start();
    let mut mount = HelperMount::configure(&cluster, "rw");
    run_command(&mut mount.command);
    let install_script = |name: &str, variables: &str| {
        let (link, path) = (mount.command.get_program(), cluster.get_state_directory().join(name));
        let log_path = path.with_extension("log");
        let script =
            format!("#!/bin/sh\necho $2 >> {log_path:?}\n{variables} exec {EXECUTABLE} \"$@\"");
        fs::write(&path, script).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
        fs::remove_file(link).and_then(|()| std::os::unix::fs::symlink(path, link)).unwrap();
        log_path
    };
    install_script("blocked", &format!("LD_LIBRARY_PATH={:?}", mount.mountpoint.join("lib")));
    let output = run_failing_command(&mut build_restart_command(&mount.mountpoint));
    assert!(output.contains("LD_LIBRARY_PATH must be outside the mount"), "{output}");
    save_file(mount.mountpoint.join("file"), "text").unwrap();

    let log_path = install_script("next", "");
    restart_mount(&mount.mountpoint);
    assert!(fs::read_to_string(log_path).unwrap().contains("--resume="));
    assert_eq!(fs::read(mount.mountpoint.join("file")).unwrap(), b"text");
}

#[test]
fn fsx_a_build_locks_and_a_history_run_through_restarts() {
    const BUILD_SCRIPT: &str = r#"mkdir build; stripefold tree own build; cd build
        for i in {1..24}; do echo "int f$i(void) { return $i; }" > $i.c; done
        echo 'int f24(void); int main(void) { return f24() != 24; }' > main.c
        for round in 1 2 3; do rm -f *.o; make -sj4 {1..24}.o main.o; cc *.o; ./a.out; done"#;
    const COUNTER_SCRIPT: &str =
        "for i in {1..60}; do flock lock bash -c 'echo $(($(< count) + 1)) > count'; done";
    let cluster = TestCluster::start();
    let mounts = cluster.get_mounts();
    let run_history = |arguments| {
        run_cli_script(cluster.get_state_directory(), &format!("stripefold history {arguments}"))
    };
    save_file(mounts[0].join("count"), "0").unwrap();
    let restart_periodically = |index: usize, _| {
        thread::sleep(Duration::from_millis(300));
        restart_mount(&mounts[index]);
    };
    repeat_during(2, restart_periodically, || {
        thread::scope(|scope| {
            scope.spawn(|| run_fsx(&cluster, 2, 3000));
            scope.spawn(|| run_cli_script(&mounts[0], BUILD_SCRIPT));
            for mount in mounts.iter().chain(&mounts) {
                scope.spawn(|| run_script(mount, COUNTER_SCRIPT));
            }
            run_history(
                "record --mount mnt0,mnt1 --seed 1 --duration 8s --interval 10ms --output clients",
            );
        })
    });
    assert_eq!(run_script(&mounts[1], "cat count"), "240");
    cluster.add_process(stripefold::local::ProcessRole::Mount);
    run_history("read-back --mount mnt2 --seed 1 --output final");
    eprintln!("{}", run_history("check clients final"));
    run_command(&mut cluster.create_command(&["admin", "fsck"]));
    for log in ["mount-0", "mount-1"].map(|name| cluster.read_log(name)) {
        assert!(!log.contains("EIO") && !log.contains("session expired"), "{log}");
        eprintln!(
            "{} restarts, {} delays",
            log.matches("restarting").count(),
            log.matches("delaying").count()
        );
    }
}

#[test]
fn restart_continues_without_metrics_if_their_address_cannot_be_bound() {
    let cluster = TestCluster::configure().with_mounts(0).start();
    let mut mount = HelperMount::configure(&cluster, "rw");
    run_command(&mut mount.command);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    install_script(&mount, &format!("exec {EXECUTABLE} \"$@\" --metrics-listen {address}"));
    let mut file = open_read_write(mount.mountpoint.join("file"));
    restart_mount(&mount.mountpoint);
    file.write_all(b"text").unwrap();
    close_file(file).unwrap();
}

#[test]
#[should_panic(expected = "the mount has ended")]
fn known_issue_previous_binary_keeps_serving_if_the_installed_one_crashes_after_its_check() {
    let cluster = TestCluster::configure().with_mounts(0).start();
    let mut mount = HelperMount::configure(&cluster, "rw");
    run_command(&mut mount.command);
    let crash = "case \"$*\" in *--resume=*) kill -KILL $$;; esac";
    install_script(&mount, &format!("{crash}; exec {EXECUTABLE} \"$@\""));
    let mut file = open_read_write(mount.mountpoint.join("file"));
    let output = run_failing_command(&mut build_restart_command(&mount.mountpoint));
    assert!(output.contains("previous binary keeps serving"), "the mount has ended: {output}");
    file.write_all(b"text").unwrap();
    install_script(&mount, &format!("exec {EXECUTABLE} \"$@\""));
    restart_mount(&mount.mountpoint);
    close_file(file).unwrap();
    assert_eq!(fs::read(mount.mountpoint.join("file")).unwrap(), b"text");
}

/// Replaces the binary of `mount`.
fn install_script(mount: &HelperMount, script: &str) {
    let path = mount.command.get_program();
    fs::remove_file(path).unwrap();
    fs::write(path, format!("#!/bin/sh\n{script}\n")).unwrap();
    fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
}
