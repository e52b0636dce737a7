//! The state of a thread that made a request, which the FUSE protocol does not report.

/// Signals whose default action does not end the process.
const NONFATAL_SIGNALS: [i32; 8] = [
    libc::SIGCHLD,
    libc::SIGCONT,
    libc::SIGURG,
    libc::SIGWINCH,
    libc::SIGSTOP,
    libc::SIGTSTP,
    libc::SIGTTIN,
    libc::SIGTTOU,
];

/// The kernel functions in which a thread sleeps for a directory lock, which depend on its version. None of
/// them runs between a reply and its application.
const DIRECTORY_LOCK_FUNCTIONS: [&str; 17] = [
    "do_renameat2",
    "do_rmdir",
    "do_unlinkat",
    "filename_create",
    "filename_rmdir",
    "filename_unlinkat",
    "iterate_dir",
    "lock_rename",
    "lock_two_directories",
    "lookup_open",
    "lookup_slow",
    "open_last_lookups",
    "path_openat",
    "rwsem_down_write_slowpath",
    "start_dirop",
    "start_renaming",
    "walk_component",
];

fn read_thread_file(thread_id: u32, name: &str) -> Option<String> {
    // The file contains the thread's name, which need not be UTF-8.
    let bytes = std::fs::read(format!("/proc/{thread_id}/task/{thread_id}/{name}")).ok()?;
    Some(String::from_utf8_lossy(&bytes).into_owned())
}

/// True if the thread will not return to user space, so that nothing observes its call's result.
pub fn has_fatal_signal(thread_id: u32) -> bool {
    read_thread_file(thread_id, "status").and_then(|status| parse_fatal_signals(&status)) > Some(0)
}

fn parse_fatal_signals(status: &str) -> Option<u64> {
    let get_mask = |key: &str| {
        let value = status.lines().find_map(|line| line.strip_prefix(key))?;
        u64::from_str_radix(value.trim(), 16).ok()
    };
    let pending = get_mask("SigPnd:")? | get_mask("ShdPnd:")?;
    let handled = get_mask("SigBlk:")? | get_mask("SigIgn:")? | get_mask("SigCgt:")?;
    let nonfatal: u64 = NONFATAL_SIGNALS.iter().map(|signal| 1 << (signal - 1)).sum();
    Some(pending & !handled & !nonfatal)
}

/// The supplementary groups.
pub fn read_groups(thread_id: u32) -> Vec<u32> {
    let status = read_thread_file(thread_id, "status").unwrap_or_default();
    let groups = status.lines().find_map(|line| line.strip_prefix("Groups:")).unwrap_or_default();
    groups.split_whitespace().filter_map(|group| group.parse().ok()).collect()
}

#[derive(Debug, PartialEq, Eq)]
pub enum ThreadState {
    Runnable,
    /// In an uninterruptible sleep.
    Blocked,
    /// In an interruptible sleep, waiting for a directory lock, stopped or gone.
    Inactive,
}

pub fn read_thread_state(thread_id: u32) -> ThreadState {
    // Not `stat`: reading it waits for an `execve`, which can be waiting for a FLUSH.
    let status = read_thread_file(thread_id, "status").unwrap_or_default();
    match status.lines().find_map(|line| line.strip_prefix("State:")?.trim_start().chars().next()) {
        Some('R') => ThreadState::Runnable,
        Some('D') if !is_waiting_for_directory_lock(thread_id) => ThreadState::Blocked,
        _ => ThreadState::Inactive,
    }
}

fn is_waiting_for_directory_lock(thread_id: u32) -> bool {
    let symbol = read_thread_file(thread_id, "wchan").unwrap_or_default();
    // The compiler appends suffixes such as `.isra.0`.
    let function = symbol.trim_start_matches('_').split('.').next().unwrap_or_default();
    DIRECTORY_LOCK_FUNCTIONS.contains(&function)
}

pub fn read_cpu_nanoseconds(thread_id: u32) -> Option<u64> {
    read_thread_file(thread_id, "schedstat")?.split(' ').next()?.parse().ok()
}

/// The id of the newest thread of this PID namespace. Ids increase until they wrap around.
pub fn read_last_thread_id() -> Option<u32> {
    std::fs::read_to_string("/proc/loadavg").ok()?.split_whitespace().last()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::ffi::OsStr;
    use std::fs::{self, File};
    use std::path::Path;
    use std::sync::mpsc::{Sender, channel};
    use std::time::{Duration, Instant};
    use std::{io, thread};

    use fuser::*;
    use rustix::fs::RawDir;

    use super::*;
    use crate::convert::build_empty_attributes;

    const TIMEOUT: Duration = Duration::from_secs(20);

    /// Has the directory `child`, and hands the reply to each `mkdir` to the test.
    struct PendingMkdirFileSystem(Sender<ReplyEntry>);

    #[rustfmt::skip]
    impl Filesystem for PendingMkdirFileSystem {
        fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
            let attributes = FileAttr { kind: FileType::Directory, ..build_empty_attributes(INodeNo(2)) };
            match name == "child" {
                true => reply.entry(&TIMEOUT, &attributes, Generation(0)),
                false => reply.error(Errno::ENOENT),
            }
        }

        fn mkdir(
            &self, _: &Request, _: INodeNo, _: &OsStr, _: Mode, _: Mode, _: Owner,
            _: &[SecurityContext<'_>], reply: ReplyEntry,
        ) {
            drop(self.0.send(reply));
        }
    }

    fn get_thread_id() -> u32 {
        // SAFETY: gettid has no preconditions.
        unsafe { libc::gettid() as u32 }
    }

    fn list_directory(path: &Path) -> io::Result<()> {
        let mut buffer = [std::mem::MaybeUninit::uninit(); 1024];
        Ok(RawDir::new(File::open(path)?, &mut buffer).next().transpose().map(drop)?)
    }

    #[test]
    fn waits_for_a_directory_lock_are_recognized_on_the_running_kernel() {
        type Operation = fn(&Path) -> io::Result<()>;
        let operations: [(&str, Operation); 10] = [
            ("stat", |root| fs::metadata(root.join("a")).map(drop)),
            ("open", |root| File::open(root.join("b")).map(drop)),
            ("create", |root| File::create(root.join("c")).map(drop)),
            ("symlink", |root| std::os::unix::fs::symlink("target", root.join("d"))),
            ("unlink", |root| fs::remove_file(root.join("e"))),
            ("rmdir", |root| fs::remove_dir(root.join("f"))),
            ("getdents", list_directory),
            ("rename", |root| fs::rename(root.join("g"), root.join("h"))),
            ("rename between directories", |root| fs::rename(root.join("i"), root.join("child/i"))),
            ("rename behind the mutex", |root| fs::rename(root.join("j"), root.join("child/j"))),
        ];
        let mountpoint = tempfile::tempdir().unwrap();
        let (root, (sender, replies)) = (mountpoint.path(), channel());
        let _session =
            spawn_mount(PendingMkdirFileSystem(sender), root, &Config::default()).unwrap();
        fs::read_link(root.join("child")).expect_err("caches the name of a directory");
        thread::scope(|scope| {
            scope.spawn(|| fs::create_dir(root.join("pending")));
            // The kernel holds the lock of `root` until this is dropped.
            let _reply = replies.recv_timeout(TIMEOUT).unwrap();
            for (name, operation) in operations {
                let (sender, thread_ids) = channel();
                scope.spawn(move || {
                    sender.send(get_thread_id()).unwrap();
                    operation(root)
                });
                let (thread_id, deadline) = (thread_ids.recv().unwrap(), Instant::now() + TIMEOUT);
                // The thread can first block elsewhere, as in a page fault.
                while !is_waiting_for_directory_lock(thread_id) {
                    let symbol = read_thread_file(thread_id, "wchan");
                    assert!(Instant::now() < deadline, "{name} waits in the unknown {symbol:?}");
                    thread::sleep(Duration::from_millis(1));
                }
                assert_eq!(read_thread_state(thread_id), ThreadState::Inactive, "{name}");
            }
        });
    }

    #[test]
    fn only_unhandled_terminating_signals_are_fatal() {
        let is_fatal = |signal: i32, caught: u64| {
            let pending = 1u64 << (signal - 1);
            let status = format!(
                "SigPnd:\t0\nShdPnd:\t{pending:x}\nSigBlk:\t0\nSigIgn:\t0\nSigCgt:\t{caught:x}\n"
            );
            parse_fatal_signals(&status).unwrap() != 0
        };
        assert!(is_fatal(libc::SIGKILL, 0));
        assert!(is_fatal(libc::SIGALRM, 0));
        assert!(!is_fatal(libc::SIGALRM, 1 << (libc::SIGALRM - 1)));
        assert!(!is_fatal(libc::SIGCHLD, 0));
    }

    #[test]
    fn current_thread_is_running() {
        let thread_id = get_thread_id();
        assert_eq!(read_thread_state(thread_id), ThreadState::Runnable);
        assert!(!has_fatal_signal(thread_id));
        assert_eq!(read_thread_state(u32::MAX), ThreadState::Inactive);
    }
}
