//! flock, POSIX and open file description locks.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use libc::{F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_RDLCK, F_SETLK, F_SETLKW, F_UNLCK, F_WRLCK};
use rustix::mount::UnmountFlags;

use super::shared_mapping::SharedMapping;
use super::support::*;
use crate::harness::{
    EXECUTABLE, TestCluster, create_directory, get_mount_isolation, run_command,
    run_failing_command, wait_until,
};

/// Returns the structure as `fcntl` left it.
pub fn control_lock(
    file: &File,
    command: i32,
    lock_type: i32,
    range: std::ops::Range<i64>,
) -> io::Result<libc::flock> {
    let mut lock = libc::flock {
        l_type: lock_type as i16,
        l_whence: libc::SEEK_SET as i16,
        l_start: range.start,
        l_len: range.end - range.start,
        l_pid: 0,
    };
    // SAFETY: the descriptor is open, and the lock commands take a pointer to `flock`.
    let result = unsafe { libc::fcntl(file.as_raw_fd(), command, &mut lock) };
    if result == 0 { Ok(lock) } else { Err(io::Error::last_os_error()) }
}

#[test]
fn counter_under_each_kind_of_lock_is_exact() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    let kinds: [fn(&File, i32) -> io::Result<()>; 3] = [
        |file, lock_type| if lock_type == F_UNLCK { file.unlock() } else { file.lock() },
        |file, lock_type| control_lock(file, F_SETLKW, lock_type, 0..8).map(drop),
        |file, lock_type| control_lock(file, F_OFD_SETLKW, lock_type, 0..8).map(drop),
    ];
    for (index, set_lock) in kinds.into_iter().enumerate() {
        let name = index.to_string();
        save_file(a.join(&name), 0u64.to_le_bytes()).unwrap();
        // The file stays open, so only the lock flushes and revalidates.
        let count = |mount: &Path| {
            let file = open_read_write(mount.join(&name));
            for _ in 0..100 {
                set_lock(&file, F_WRLCK).unwrap();
                let mut bytes = [0; 8];
                file.read_exact_at(&mut bytes, 0).unwrap();
                file.write_all_at(&(u64::from_le_bytes(bytes) + 1).to_le_bytes(), 0).unwrap();
                set_lock(&file, F_UNLCK).unwrap();
            }
        };
        run_concurrently(|| count(&a), || count(&b));
        assert_eq!(fs::read(b.join(&name)).unwrap(), 200u64.to_le_bytes(), "lock kind {index}");
    }
    let count = |mount: &Path| {
        run_script(mount, "seq 40 | xargs -P 4 -I % flock lock sh -c 'echo $(($(cat n) + 1)) > n'")
    };
    save_file(a.join("n"), "0").unwrap();
    run_concurrently(|| count(&a), || count(&b));
    assert_eq!(fs::read_to_string(a.join("n")).unwrap(), "80\n");
}

#[test]
fn range_locks_conflict_by_range_mode_and_class() {
    let cluster = TestCluster::start();
    let [first, second] = cluster.get_mounts().map(|mount| open_read_write(mount.join("file")));
    control_lock(&first, F_SETLK, F_WRLCK, 10..20).unwrap();
    control_lock(&first, F_SETLK, F_RDLCK, 30..40).unwrap();
    assert_errno(control_lock(&second, F_OFD_SETLK, F_RDLCK, 19..21).map(drop), libc::EAGAIN);
    assert_errno(control_lock(&second, F_SETLK, F_WRLCK, 35..36).map(drop), libc::EAGAIN);
    control_lock(&second, F_SETLK, F_RDLCK, 20..40).unwrap();
    second.try_lock().unwrap();

    control_lock(&first, F_SETLK, F_UNLCK, 10..15).unwrap();
    let conflict = control_lock(&second, F_OFD_GETLK, F_WRLCK, 0..20).unwrap();
    assert_eq!((i32::from(conflict.l_type), conflict.l_start, conflict.l_len), (F_WRLCK, 15, 5));
}

#[test]
fn close_releases_locks() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    let (first, second) = (open_read_write(&a), open_read_write(&b));
    control_lock(&first, F_SETLK, F_WRLCK, 0..1).unwrap();
    close_file(File::open(&a).unwrap()).unwrap();
    control_lock(&second, F_SETLK, F_WRLCK, 0..1).unwrap();

    // In its own process, because the children of parallel tests inherit this one's descriptors.
    let script = "for i in {1..50}; do exec 9< file; flock --nonblock 9; exec 9<&-; done";
    run_script(&cluster.get_mountpoint(0), script);
    second.try_lock().unwrap();
}

#[test]
fn lock_wait_has_no_timeout_and_can_be_interrupted() {
    let cluster = TestCluster::configure().with_setting("request_timeout=2s").start();
    let [a, b] = cluster.get_mounts();
    let holder = open_read_write(a.join("file"));
    holder.lock().unwrap();
    // `flock --timeout` interrupts its own wait with a signal that it handles.
    run_script(&b, "status=0; flock --timeout 0.3 -E 42 file true || status=$?; test $status = 42");
    let waiter = open_read_write(b.join("file"));
    thread::scope(|scope| {
        let wait = scope.spawn(|| waiter.lock());
        thread::sleep(Duration::from_secs(5));
        assert!(!wait.is_finished());
        holder.unlock().unwrap();
        wait.join().unwrap().unwrap();
    });
    waiter.unlock().unwrap();
    holder.try_lock().expect("the interrupted wait left a lock behind");
}

#[test]
fn close_of_a_new_copy_of_an_older_descriptor_releases_a_posix_lock() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    let (first, second) = (open_read_write(&a), open_read_write(&b));
    let reader = File::open(&a).unwrap();
    control_lock(&first, F_SETLK, F_WRLCK, 0..1).unwrap();
    close_file(reader.try_clone().unwrap()).unwrap();
    control_lock(&second, F_SETLK, F_WRLCK, 0..1).unwrap();
}

#[test]
fn close_without_flush_releases_only_the_locks_that_were_taken_through_it() {
    let builder = TestCluster::configure().with_argument("mount-0", "--skip-read-only-flush");
    let cluster = builder.start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    let (writer, other) = (open_read_write(&a), open_read_write(&b));
    let reader = File::open(&a).unwrap();
    control_lock(&reader, F_SETLK, F_RDLCK, 0..1).unwrap();
    close_file(reader).unwrap();
    wait_until("the lock is released", || control_lock(&other, F_SETLK, F_WRLCK, 0..1).is_ok());

    control_lock(&writer, F_SETLK, F_WRLCK, 1..2).unwrap();
    close_file(File::open(&a).unwrap()).unwrap();
    assert_errno(control_lock(&other, F_SETLK, F_WRLCK, 1..2).map(drop), libc::EAGAIN);
    close_file(writer).unwrap();
    control_lock(&other, F_SETLK, F_WRLCK, 1..2).unwrap();
}

#[test]
fn descriptor_of_a_bind_mount_releases_a_posix_lock_but_one_of_another_mount_does_not_needs_root() {
    require_root();
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    let (holder, other) = (open_read_write(&a), open_read_write(&b));
    let bind_mount = create_directory();
    rustix::mount::mount_bind(cluster.get_mountpoint(0), bind_mount.path()).unwrap();
    let bound_reader = File::open(bind_mount.path().join("file"));
    rustix::mount::unmount(bind_mount.path(), UnmountFlags::DETACH).unwrap();
    let other_reader = File::open(&b).unwrap();
    let get_lock_type =
        || i32::from(control_lock(&holder, F_OFD_GETLK, F_WRLCK, 0..1).unwrap().l_type);
    control_lock(&holder, F_SETLK, F_WRLCK, 0..1).unwrap();
    close_file(other_reader).unwrap();
    assert_eq!(get_lock_type(), F_WRLCK);
    close_file(bound_reader.unwrap()).unwrap();
    assert_eq!(get_lock_type(), F_UNLCK);
    control_lock(&other, F_SETLK, F_WRLCK, 0..1).unwrap();
}

#[test]
fn descriptor_that_was_opened_before_a_posix_lock_releases_it() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    let (holder, other) = (open_read_write(&a), open_read_write(&b));
    let [last_copy, duplicated, reopened] = [(); 3].map(|()| File::open(&a).unwrap());
    let _duplicate = duplicated.try_clone().unwrap();
    let is_free = |file: &File, range| {
        i32::from(control_lock(file, F_OFD_GETLK, F_WRLCK, range).unwrap().l_type) == F_UNLCK
    };
    control_lock(&holder, F_OFD_SETLK, F_WRLCK, 9..10).unwrap();
    for reader in [last_copy, duplicated] {
        control_lock(&holder, F_SETLK, F_WRLCK, 0..1).unwrap();
        assert!(!is_free(&other, 0..1));
        close_file(reader).unwrap();
        assert!(is_free(&other, 0..1));
    }

    // The same mount sees the release at once, and the `close` does not affect the next lock.
    control_lock(&holder, F_SETLK, F_WRLCK, 0..1).unwrap();
    close_file(reopened).unwrap();
    let _reader = File::open(&a).unwrap();
    control_lock(&holder, F_SETLK, F_WRLCK, 1..2).unwrap();
    assert!(is_free(&holder, 0..1));
    assert!(!is_free(&other, 1..2));
    assert!(!is_free(&other, 9..10), "an open file description lock was released");
}

#[test]
fn close_in_another_process_keeps_a_posix_lock() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    let (holder, other) = (open_read_write(&a), open_read_write(&b));
    let _reader = File::open(&a).unwrap();
    let mut command = Command::new("sleep");
    let mut child = command.arg("60").stdin(File::open(&a).unwrap()).spawn().unwrap();
    drop(command);
    // The locking thread ends, but its process does not.
    let lock = || control_lock(&holder, F_SETLK, F_WRLCK, 0..1).unwrap();
    run_concurrently(lock, || ());
    child.kill().unwrap();
    child.wait().unwrap();
    assert_errno(control_lock(&other, F_SETLK, F_WRLCK, 0..1).map(drop), libc::EAGAIN);
}

#[test]
fn conflict_with_the_whole_file_grant_of_a_silent_mount_is_reported() {
    let cluster = TestCluster::configure().with_setting("lease_term=2s").start();
    let [first, second] = cluster.get_mounts().map(|mount| open_read_write(mount.join("file")));
    // The second range widens the grant, until the mount finds the rest unused.
    for start in [0, 10] {
        control_lock(&first, F_SETLK, F_WRLCK, start..start + 1).unwrap();
    }
    cluster.pause_process("mount-0");
    let conflict = control_lock(&second, F_OFD_GETLK, F_WRLCK, 0..1);
    cluster.resume_process("mount-0");
    assert_eq!(i32::from(conflict.unwrap().l_type), F_WRLCK);
}

#[test]
fn process_that_is_killed_during_its_request_gets_no_lock() {
    let cluster = TestCluster::start();
    let [first, second] = cluster.get_mounts().map(|mount| open_read_write(mount.join("file")));
    let nodes = ["metadata-0", "metadata-1", "metadata-2"];
    nodes.iter().for_each(|node| cluster.pause_process(node));
    // SAFETY: the child makes only system calls, which are async-signal-safe.
    let process_id = unsafe { libc::fork() };
    if process_id == 0 {
        drop(control_lock(&first, F_SETLK, F_WRLCK, 0..1));
        // SAFETY: as above.
        unsafe { libc::_exit(0) };
    }
    wait_until("the child waits in `fcntl`", || {
        let call = fs::read_to_string(format!("/proc/{process_id}/syscall")).unwrap();
        call.starts_with(&format!("{} ", libc::SYS_fcntl))
    });
    // The kernel itself withdraws a request that the mount has not read.
    thread::sleep(Duration::from_millis(200));
    let child = rustix::process::Pid::from_raw(process_id).unwrap();
    rustix::process::kill_process(child, rustix::process::Signal::KILL).unwrap();
    rustix::process::waitpid(Some(child), rustix::process::WaitOptions::empty()).unwrap();
    nodes.iter().for_each(|node| cluster.resume_process(node));
    // A request that had continued would precede this one.
    control_lock(&first, F_OFD_SETLKW, F_WRLCK, 1..2).unwrap();
    control_lock(&second, F_OFD_SETLK, F_WRLCK, 0..1).unwrap();
}

#[test]
fn store_to_a_mapping_does_not_bypass_a_lost_lock() {
    let cluster = TestCluster::configure()
        .with_setting("session_timeout=3s")
        .with_setting("lease_term=1s")
        .start();
    let [a, b] = cluster.get_mounts().map(|mount| mount.join("file"));
    save_file(&a, [b'.'; 4096]).unwrap();
    let stale = open_read_write(&a);
    let mapping = SharedMapping::new(&stale, 6, true).unwrap();
    stale.lock().unwrap();
    mapping.store_bytes(0, b"former");
    cluster.pause_process("mount-0");
    let successor = open_read_write(&b);
    successor.lock().unwrap();
    successor.write_all_at(b"second", 0).unwrap();
    successor.sync_all().unwrap();
    cluster.resume_process("mount-0");
    assert_errno(fs::create_dir(a.with_file_name("done")), libc::EIO);
    // The page has to be loaded again.
    rustix::fs::fadvise(&stale, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    mapping.store_bytes(0, b"latest");
    stale.unlock().unwrap();
    assert_errno(stale.sync_all(), libc::EIO);
    assert_eq!(&fs::read(b).unwrap()[..7], b"second.");
}

#[test]
fn lock_that_passes_after_its_unlock_fences_only_a_mount_with_dirty_pages() {
    for has_dirty_page in [false, true] {
        let cluster = TestCluster::configure()
            .with_setting("session_timeout=3s")
            .with_setting("lease_term=1s")
            .start();
        let [a, b] = cluster.get_mounts();
        run_script(&a, "touch lock; echo -n old > data");
        let (lock, data) = (open_read_write(a.join("lock")), open_read_write(a.join("data")));
        let mapping = SharedMapping::new(&data, 3, true).unwrap();
        data.read_exact_at(&mut [0; 3], 0).unwrap();
        lock.lock().unwrap();
        if has_dirty_page {
            mapping.store_bytes(0, b"new");
        }
        lock.unlock().unwrap();
        cluster.pause_process("mount-0");
        open_read_write(b.join("lock")).lock().unwrap();
        // An idle return can have saved the store before the pause.
        let contents = fs::read(b.join("data")).unwrap();
        cluster.resume_process("mount-0");
        let is_fenced = fs::create_dir(a.join("done")).is_err();
        assert_eq!(is_fenced, has_dirty_page && contents == b"old");
        assert_eq!(data.sync_all().is_err(), is_fenced);
        assert_eq!(fs::read(b.join("data")).unwrap(), contents);
    }
}

#[test]
fn restart_during_a_lock_return_saves_all_mappings_needs_linux_6_9() {
    let cluster = TestCluster::start();
    let [a, b] = cluster.get_mounts();
    run_script(&a, "touch lock; for i in {0..399}; do echo -n 0 > $i; done");
    let files = Vec::from_iter((0..400).map(|index| open_read_write(a.join(index.to_string()))));
    let mappings =
        Vec::from_iter(files.iter().map(|file| SharedMapping::new(file, 1, true).unwrap()));
    let [holder, successor] = [&a, &b].map(|mount| open_read_write(mount.join("lock")));
    for contents in [b"1", b"2", b"3"] {
        holder.lock().unwrap();
        mappings.iter().for_each(|mapping| mapping.store_bytes(0, contents));
        holder.unlock().unwrap();
        thread::scope(|scope| {
            scope.spawn(|| successor.lock().unwrap());
            run_command(Command::new(EXECUTABLE).arg("restart-mount").arg(&a));
        });
        for index in 0..files.len() {
            assert_eq!(fs::read(b.join(index.to_string())).unwrap(), contents, "file {index}");
        }
        successor.unlock().unwrap();
    }
}

#[test]
fn read_after_a_pause_shows_no_write_of_the_next_holder() {
    let cluster = TestCluster::configure()
        .with_setting("session_timeout=3s")
        .with_setting("lease_term=1s")
        .start();
    let [a, b] = cluster.get_mounts();
    save_file(a.join("file"), "old").unwrap();
    // Its reads are direct, and the first one waits in the kernel for the paused mount.
    let file = fs::OpenOptions::new().read(true).append(true).open(a.join("file")).unwrap();
    file.lock_shared().unwrap();
    cluster.pause_process("mount-0");
    let successor = open_read_write(b.join("file"));
    successor.lock().unwrap();
    save_file(b.join("file"), "new").unwrap();
    let mut bytes = [0; 3];
    let (_, result) = run_concurrently(
        || {
            thread::sleep(Duration::from_millis(100));
            cluster.resume_process("mount-0");
        },
        || file.read_exact_at(&mut bytes, 0),
    );
    match result {
        Ok(()) => assert_eq!(&bytes, b"old"),
        result => assert_errno(result, libc::EIO),
    }
    assert_errno(save_file(a.join("done"), ""), libc::EIO);
}

#[test]
fn restart_ends_no_fence_under_a_running_job_needs_linux_6_9() {
    let cluster = TestCluster::configure()
        .with_setting("session_timeout=3s")
        .with_setting("lease_term=1s")
        .start();
    let [a, b] = cluster.get_mounts();
    let script =
        format!("mkdir base; echo old > base/output; {EXECUTABLE} snapshot create base main");
    run_script(&a, &script);
    let mut job = Command::new(EXECUTABLE);
    job.args([
        "workspace",
        "run",
        "base@main",
        "job",
        "--publish",
        "output=result",
        "--",
        "sh",
        "-c",
        "echo; cat",
    ]);
    let mut job = job.current_dir(&a).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    job.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let lock = open_read_write(a.join("lock"));
    lock.lock().unwrap();
    cluster.pause_process("mount-0");
    open_read_write(b.join("lock")).lock().unwrap();
    cluster.resume_process("mount-0");
    assert_errno(save_file(a.join("done"), ""), libc::EIO);
    drop(lock);

    let mut restart = Command::new(EXECUTABLE);
    restart.args(["restart-mount", "--end-fence"]).arg(&a);
    assert!(run_failing_command(&mut restart).contains("stays fenced"));
    assert_eq!(job.wait().unwrap().code(), Some(125));
    assert!(!b.join("result").exists());
    run_command(&mut restart);
    save_file(a.join("done"), "").unwrap();
}

#[test]
#[should_panic(expected = "the script has continued after its fence")]
fn known_issue_script_stays_fenced_after_a_restart_needs_linux_6_9() {
    let cluster = TestCluster::configure()
        .with_setting("session_timeout=3s")
        .with_setting("lease_term=1s")
        .start();
    let [a, b] = cluster.get_mounts();
    let script =
        r#"exec 3> "$0/lock"; flock 3; echo; read; exec 3>&-; echo; read; : > "$0/result""#;
    let mut command = Command::new("bash");
    command.args(["-c", script]).arg(&a).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut job = command.spawn().unwrap();
    job.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    cluster.pause_process("mount-0");
    open_read_write(b.join("lock")).lock().unwrap();
    cluster.resume_process("mount-0");
    assert_errno(save_file(a.join("done"), ""), libc::EIO);
    job.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
    job.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let mut restart = Command::new(EXECUTABLE);
    restart.args(["restart-mount", "--end-fence"]).arg(&a);
    wait_until("the fence ends", || restart.output().unwrap().status.success());
    job.wait().unwrap();
    assert!(!b.join("result").exists(), "the script has continued after its fence");
}

/// Returns the paused storage nodes once the mount has buffered 1 MiB of `file`. It buffers nothing before
/// those nodes have reported their space, so an attempt that precedes their reports is repeated.
fn buffer_write_and_pause_storage(cluster: &TestCluster, file: &File) -> Vec<String> {
    let storage_nodes = Vec::from_iter((0..8).map(|index| format!("storage-{index}")));
    let is_write_buffered = || {
        storage_nodes.iter().for_each(|name| cluster.pause_process(name));
        let (sender, receiver) = std::sync::mpsc::channel();
        thread::scope(|scope| {
            scope.spawn(|| sender.send(file.write_all_at(&generate_content(0, 1 << 20), 0)));
            let result = receiver.recv_timeout(Duration::from_secs(10));
            if result.is_err() {
                storage_nodes.iter().for_each(|name| cluster.resume_process(name));
                receiver.recv().unwrap().and_then(|()| file.sync_all()).unwrap();
            }
            result.map(Result::unwrap).is_ok()
        })
    };
    wait_until("the mount buffers a write", is_write_buffered);
    storage_nodes
}

#[test]
fn next_holder_sees_the_rename_of_a_child_that_is_killed_with_the_holder() {
    let cluster = TestCluster::configure().with_setting("request_timeout=10min").start();
    let mountpoint = cluster.get_mountpoint(0);
    run_script(&mountpoint, "touch lock; mkdir job; echo -n old > job/result");
    let source = File::create(mountpoint.join("job/source")).unwrap();
    let lock = open_read_write(mountpoint.join("lock"));
    let script = "exec flock --close lock bash -c 'echo; read; exec mv job/source job/result'";
    let mut command = build_shell_command(&mountpoint, script);
    command.process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut holder = command.spawn().unwrap();
    holder.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    // A rename first commits its file, which has to wait for the storage nodes.
    let storage_nodes = buffer_write_and_pause_storage(&cluster, &source);
    drop(holder.stdin.take());
    let read_length = || mountpoint.join("job/result").metadata().unwrap().len();
    thread::scope(|scope| {
        let length = scope.spawn(|| lock.lock().map(|()| read_length()).unwrap());
        thread::sleep(Duration::from_secs(1));
        assert!(holder.try_wait().unwrap().is_none(), "the rename has not blocked");
        // SAFETY: killpg has no memory effects, and the group's leader has not been reaped.
        assert_eq!(unsafe { libc::killpg(holder.id() as i32, libc::SIGKILL) }, 0);
        holder.wait().unwrap();
        thread::sleep(Duration::from_secs(1));
        storage_nodes.iter().for_each(|name| cluster.resume_process(name));
        let length = length.join().unwrap();
        source.sync_all().unwrap();
        thread::sleep(Duration::from_secs(1));
        assert_eq!(read_length(), length);
    });
}

#[test]
fn rename_of_an_unreaped_killed_process_blocks_no_later_lock() {
    let cluster = TestCluster::configure().with_setting("request_timeout=10min").start();
    let mountpoint = cluster.get_mountpoint(0);
    run_script(&mountpoint, "touch lock; mkdir job; echo -n old > job/result");
    let source = File::create(mountpoint.join("job/source")).unwrap();
    let lock = open_read_write(mountpoint.join("lock"));
    let mut command = build_shell_command(&mountpoint, "echo; read; exec mv job/source job/result");
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    // A rename first commits its file, which has to wait for the storage nodes.
    let storage_nodes = buffer_write_and_pause_storage(&cluster, &source);
    child.stdin.take().unwrap().write_all(b"\n").unwrap();
    thread::sleep(Duration::from_secs(1));
    assert!(child.try_wait().unwrap().is_none(), "the rename has not blocked");
    child.kill().unwrap();
    while !fs::read_to_string(format!("/proc/{}/status", child.id())).unwrap().contains("zombie") {
        thread::sleep(Duration::from_millis(10));
    }
    let (sender, receiver) = std::sync::mpsc::channel();
    let result = thread::scope(|scope| {
        scope.spawn(|| {
            sender.send((0..3).try_for_each(|_| lock.lock().and_then(|()| lock.unlock())))
        });
        let result = receiver.recv_timeout(Duration::from_secs(20));
        storage_nodes.iter().for_each(|name| cluster.resume_process(name));
        result
    });
    child.wait().unwrap();
    result.expect("the lock has waited for the rename").unwrap();
}

#[test]
fn lock_after_a_close_waits_for_no_unrelated_rename() {
    let cluster = TestCluster::configure().with_mounts(1).with_setting("request_timeout=10min");
    let cluster = cluster.start();
    let mountpoint = cluster.get_mountpoint(0);
    run_script(&mountpoint, "touch lock; mkdir job; echo -n old > job/result");
    let source = File::create(mountpoint.join("job/source")).unwrap();
    let lock = open_read_write(mountpoint.join("lock"));
    // A rename first commits its file, which has to wait for the storage nodes.
    let storage_nodes = buffer_write_and_pause_storage(&cluster, &source);
    let count_slow_operations =
        || cluster.read_metric("mount-0", "stripefold_fuse_slow_operations_total");
    let initial_count = count_slow_operations();
    let is_hidden = get_mount_isolation().as_deref() == Some("pid-namespace");
    let timeout = Duration::from_secs(if is_hidden { 5 } else { 120 });
    let (sender, receiver) = std::sync::mpsc::channel();
    let (is_rename_blocked, has_locked) = thread::scope(|scope| {
        let rename = scope
            .spawn(|| fs::rename(mountpoint.join("job/source"), mountpoint.join("job/result")));
        wait_until("the mount reports the rename as slow", || {
            count_slow_operations() > initial_count
        });
        scope.spawn(|| {
            for _ in 0..2 {
                control_lock(&lock, F_SETLK, F_WRLCK, 0..1).unwrap();
                // Closing any descriptor of the file releases the lock.
                close_file(lock.try_clone().unwrap()).unwrap();
            }
            sender.send(()).unwrap();
        });
        let has_locked = receiver.recv_timeout(timeout).is_ok();
        let is_rename_blocked = !rename.is_finished();
        storage_nodes.iter().for_each(|name| cluster.resume_process(name));
        rename.join().unwrap().unwrap();
        (is_rename_blocked, has_locked)
    });
    assert!(is_rename_blocked, "the rename has not blocked");
    assert!(has_locked, "the non-blocking lock has waited for the rename");
}

#[test]
fn next_holder_sees_the_rename_of_a_killed_holder() {
    for successor_index in [0, 1] {
        let cluster = TestCluster::configure().with_setting("request_timeout=10min").start();
        let mounts: [_; 2] = cluster.get_mounts();
        run_script(&mounts[0], "touch lock; echo -n old > result");
        let script = "exec 3< lock; flock 3; read || true; exec mv source result";
        let mut holder =
            build_shell_command(&mounts[0], script).stdin(Stdio::piped()).spawn().unwrap();
        // A rename first commits its file, which has to wait for the storage nodes.
        let source = File::create(mounts[0].join("source")).unwrap();
        let storage_nodes = buffer_write_and_pause_storage(&cluster, &source);
        drop(holder.stdin.take());
        super::signals::kill_blocked_process(&mut holder);
        let successor = &mounts[successor_index];
        thread::scope(|scope| {
            let length = scope.spawn(|| {
                let lock = open_read_write(successor.join("lock"));
                lock.lock().unwrap();
                successor.join("result").metadata().unwrap().len()
            });
            thread::sleep(Duration::from_secs(1));
            storage_nodes.iter().for_each(|name| cluster.resume_process(name));
            let length = length.join().unwrap();
            source.sync_all().unwrap();
            thread::sleep(Duration::from_secs(1));
            assert_eq!(successor.join("result").metadata().unwrap().len(), length);
        });
    }
}

/// Starts `stripefold tree` in `mountpoint`, with a POSIX lock on the file `lock`.
fn spawn_locked_tree_command(mountpoint: &Path, arguments: &[&str]) -> Child {
    let script = "import fcntl, os, sys
descriptor = os.open('lock', os.O_RDWR | os.O_CREAT)
os.set_inheritable(descriptor, True)
fcntl.lockf(descriptor, fcntl.LOCK_EX)
print(flush=True)
os.execv(sys.argv[1], sys.argv[1:])";
    let mut command = Command::new("python3");
    command.args(["-c", script, EXECUTABLE, "tree"]).args(arguments).current_dir(mountpoint);
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    child
}

#[test]
fn posix_lock_of_a_killed_tree_removal_lasts_until_the_tree_is_removed() {
    let cluster = TestCluster::configure()
        .with_setting("request_timeout=10min")
        .with_setting("lease_term=60s")
        .start();
    let [a, b] = cluster.get_mounts();
    save_file(a.join("lock"), "").unwrap();
    for name in ["first", "second", "third"] {
        // The removal waits for the write lease of the paused mount.
        let script = format!("mkdir -p {name}/owned; cd {name}; stripefold tree own owned");
        run_cli_script(&b, &script);
        warm_caches(|| assert!(a.join(name).is_dir()));
        run_script(&b.join(name), "touch owned/{1..20}");
        cluster.pause_process("mount-1");
        let mut removal = spawn_locked_tree_command(&a, &["remove", name]);
        let lock = open_read_write(a.join("lock"));
        let successor = thread::spawn(move || control_lock(&lock, F_SETLKW, F_WRLCK, 0..1));
        super::signals::kill_blocked_process(&mut removal);
        thread::sleep(Duration::from_secs(1));
        let has_lock_passed = successor.is_finished();
        cluster.resume_process("mount-1");
        successor.join().unwrap().unwrap();
        thread::sleep(Duration::from_secs(1));
        // On a slow machine the kill can precede the start of the command.
        assert!(!has_lock_passed || a.join(name).exists(), "the removal has outlasted its lock");
    }
}

/// The exit releases the lock, and then waits for a paused mount before it closes the command's channel.
#[test]
fn posix_lock_of_a_killed_tree_removal_outlasts_a_slow_exit() {
    const SCRIPT: &str = "import fcntl, os, sys
descriptors = [os.open(path, os.O_RDWR | os.O_CREAT) for path in ('lock', sys.argv[1])]
for descriptor in descriptors: os.set_inheritable(descriptor, True)
fcntl.lockf(descriptors[0], fcntl.LOCK_EX)
print(flush=True)
sys.stdin.read()
os.execv(sys.argv[2], sys.argv[2:])";
    let builder = TestCluster::configure().with_mounts(3).with_setting("request_timeout=10min");
    let cluster =
        builder.with_setting("lease_term=5min").with_setting("session_timeout=10min").start();
    let [a, b, c] = [0, 1, 2].map(|index| cluster.get_mountpoint(index));
    run_cli_script(&b, "mkdir -p tree/owned other; cd tree; stripefold tree own owned");
    let mut command = Command::new("python3");
    command.args(["-c", SCRIPT]).arg(c.join("other/file"));
    command.args([EXECUTABLE, "tree", "remove", "tree"]).current_dir(&a);
    let mut removal = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    removal.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let lock = open_read_write(a.join("lock"));
    warm_caches(|| assert!(a.join("tree").is_dir()));
    run_script(&b.join("tree"), "touch owned/{1..20}");
    ["mount-1", "mount-2"].iter().for_each(|name| cluster.pause_process(name));
    drop(removal.stdin.take());
    wait_until("the command polls for its result", || {
        let metric = r#"stripefold_fuse_request_seconds_count{operation="ioctl""#;
        cluster.read_metric("mount-0", metric) >= 10.0
    });
    removal.kill().unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    thread::spawn(move || sender.send(control_lock(&lock, F_SETLKW, F_WRLCK, 0..1).map(drop)));
    let timeout = Duration::from_secs(if get_mount_isolation().is_some() { 120 } else { 2 });
    let has_lock_passed = receiver.recv_timeout(timeout).is_ok();
    ["mount-1", "mount-2"].iter().for_each(|name| cluster.resume_process(name));
    removal.wait().unwrap();
    assert!(!has_lock_passed, "the lock has passed on during the removal");
    receiver.recv().unwrap().unwrap();
}

#[test]
fn killed_clone_stops_before_its_lock_passes_on() {
    let cluster = TestCluster::start();
    let ([a, b], source) = (cluster.get_mounts(), create_directory());
    run_script(source.path(), "seq 20000 | xargs touch");
    run_cli_script(&a, &format!("stripefold tree import {:?} source; mkdir target", source.path()));
    let mut clone = spawn_locked_tree_command(&a, &["clone", "source", "target"]);
    wait_until("the clone moves entries", || {
        fs::read_dir(b.join("target")).unwrap().nth(1).is_some()
    });
    clone.kill().unwrap();
    clone.wait().unwrap();
    let lock = open_read_write(b.join("lock"));
    control_lock(&lock, F_SETLKW, F_WRLCK, 0..1).unwrap();
    let entry_count = list_names(b.join("target")).len();
    thread::sleep(Duration::from_secs(1));
    assert_eq!(list_names(b.join("target")).len(), entry_count);
    assert!(b.join("target/.stripefold-clone").exists(), "the clone has run to its end");
}
