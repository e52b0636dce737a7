//! A signal that does not end its process fails no call with `EINTR`.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::thread::JoinHandleExt;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use rustix::fs::FlockOperation;
use rustix::io::Errno;

use super::support::*;
use crate::harness::TestCluster;

/// Returns once `has_returned` holds, or after 15 s, which is far beyond the delay of an `EINTR`.
fn wait_for_early_return(mut has_returned: impl FnMut() -> bool) {
    for _ in (0..150).take_while(|_| !has_returned()) {
        thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn fatal_signal_that_a_debugger_suppresses_fails_no_call() {
    let builder = TestCluster::configure().with_metadata_nodes(1);
    let cluster = builder.with_setting("request_timeout=10min").start();
    let paths = ["source", "target"].map(|name| cluster.get_mountpoint(0).join(name));
    save_file(&paths[0], "").unwrap();
    cluster.pause_process("metadata-0");
    let mut command = Command::new("python3");
    command.args(["-c", include_str!("fixtures/traced_rename.py")]).args(paths);
    let mut tracer = command.stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(tracer.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    wait_for_early_return(|| tracer.try_wait().unwrap().is_some());
    cluster.resume_process("metadata-0");
    let errno = tracer.wait().unwrap().code().unwrap();
    assert_ne!(errno, libc::EINTR, "the rename has failed with EINTR");
    assert_eq!(errno, 0);
}

fn install_handler_without_restart(signal: i32) {
    extern "C" fn ignore_signal(_: i32) {}
    // SAFETY: zeros are a valid `sigaction`, and the handler does nothing.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = ignore_signal as *const () as usize;
        assert_eq!(libc::sigaction(signal, &action, std::ptr::null_mut()), 0);
    }
}

#[test]
fn handled_signal_fails_no_request_for_a_free_lock() {
    install_handler_without_restart(libc::SIGUSR1);
    let builder = TestCluster::configure().with_setting("request_timeout=10min");
    let cluster = builder.with_setting("lease_term=60s").start();
    let [a, b] = cluster.get_mounts();
    // An attempt needs the other mount to have received its lease.
    (0..2).for_each(|index| {
        let name = index.to_string();
        fs::create_dir(a.join(&name)).unwrap();
        let mut file = File::create(a.join(&name).join("file")).unwrap();
        (0..10).for_each(|_| warm_caches(|| assert!(b.join(&name).join("file").exists())));
        cluster.pause_process("mount-1");
        // The request first commits the write, which waits for the lease of the paused mount.
        let locker = thread::spawn(move || {
            file.write_all(b"data").unwrap();
            (rustix::fs::flock(&file, FlockOperation::LockExclusive), file)
        });
        wait_for_early_return(|| {
            // SAFETY: the thread has not been joined, so its id is valid.
            unsafe { libc::pthread_kill(locker.as_pthread_t(), libc::SIGUSR1) };
            locker.is_finished()
        });
        cluster.resume_process("mount-1");
        let (result, _file) = locker.join().unwrap();
        assert_ne!(result, Err(Errno::INTR), "the request for a free lock has failed with EINTR");
        result.unwrap();
    });
}
