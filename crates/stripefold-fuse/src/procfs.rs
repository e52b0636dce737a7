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

#[cfg(test)]
mod tests {
    use super::*;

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
        // SAFETY: gettid has no preconditions.
        let thread_id = unsafe { libc::gettid() } as u32;
        assert_eq!(read_thread_state(thread_id), ThreadState::Runnable);
        assert!(!has_fatal_signal(thread_id));
        assert_eq!(read_thread_state(u32::MAX), ThreadState::Inactive);
    }
}
