//! The supervisor process, its children, and the signals that they get.

use std::cell::{Cell, OnceCell};
use std::collections::HashSet;
use std::ffi::CStr;
use std::fs::File;
use std::io::{PipeReader, Read, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result};
use nix::sys::prctl;
use nix::sys::signal::Signal::{self, *};
use nix::sys::signal::{SigHandler, SigSet, SigmaskHow, kill};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use nix::unistd::{ForkResult, Pid, getpgid, getpgrp, setpgid, setsid};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::process::{WaitId, WaitIdOptions, WaitOptions};

/// These three are as in `env` and `timeout`.
const INTERNAL_FAILURE_STATUS: i32 = 125;
const NOT_EXECUTABLE_STATUS: i32 = 126;
const NOT_FOUND_STATUS: i32 = 127;
const FORWARDED_SIGNALS: [Signal; 6] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2];
const SUPERVISOR_NAME: &CStr = c"job-supervisor";
const CHECK_INTERVAL: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// It has its own process group, so that it outlives a SIGKILL of the caller's.
pub struct Supervisor {
    caller: Pid,
    /// `None` for a group in an outer PID namespace, which has no id by which to return to it.
    caller_group: Option<Pid>,
    group_observer: OnceCell<GroupObserver>,
    has_signaled_child: Cell<bool>,
    caller_mask: SigSet,
    signals: SignalFd,
    /// The numbers of the signals that the caller's process has got.
    relayed_signals: PipeReader,
}

/// A process beside the job in the caller's process group. Only such a second receiver can tell a
/// signal for the group from one for the caller's process.
struct GroupObserver {
    job: Pid,
    process: Pid,
    socket: UnixStream,
}

impl GroupObserver {
    /// Answers each signal number with whether that signal is pending, and then discards it.
    fn answer_queries(mut socket: UnixStream) -> Result<i32> {
        let mut number = [0];
        while socket.read(&mut number)? > 0 {
            let mask = SigSet::from(Signal::try_from(i32::from(number[0]))?);
            let signal = SignalFd::with_flags(&mask, SfdFlags::SFD_NONBLOCK)?.read_signal()?;
            socket.write_all(&[signal.is_some().into()])?;
        }
        Ok(0)
    }

    /// Linux signals the newest member of a group first, so this process before the caller's.
    fn has_child_received(&self, child: Pid, signal: Signal) -> bool {
        let ask_process = || {
            let (mut socket, mut answer) = (&self.socket, [0]);
            socket.write_all(&[signal as u8])?;
            // It stops with its group.
            kill(self.process, SIGCONT)?;
            socket.read_exact(&mut answer)?;
            anyhow::Ok(answer == [1] && getpgid(Some(child))? == getpgid(Some(self.process))?)
        };
        child == self.job && ask_process().unwrap_or(false)
    }
}

/// Unlike `eprintln!`, it does not panic after the caller has closed standard error.
pub fn print_message(message: std::fmt::Arguments) {
    drop(writeln!(std::io::stderr(), "{message}"));
}

fn exit_with_status(result: Result<i32>) -> ! {
    std::process::exit(result.unwrap_or_else(|error| {
        print_message(format_args!("error: {error:#}"));
        INTERNAL_FAILURE_STATUS
    }))
}

fn fork_process(action: impl FnOnce() -> Result<i32>) -> Result<Pid> {
    // SAFETY: only the caller's process and the supervisor fork, and neither has another thread then.
    match unsafe { nix::unistd::fork() }.context("cannot create a process")? {
        ForkResult::Parent { child } => Ok(child),
        ForkResult::Child => exit_with_status(action()),
    }
}

/// Returns only after a failure, with the exit status for it.
pub fn execute_command(command: &mut Command) -> i32 {
    crate::huge_pages::restore_huge_pages();
    let error = command.exec();
    print_message(format_args!("error: cannot run {:?}: {error}", command.get_program()));
    match error.kind() {
        std::io::ErrorKind::NotFound => NOT_FOUND_STATUS,
        _ => NOT_EXECUTABLE_STATUS,
    }
}

/// Returns the status of `child`, as a shell reports it, if that has ended.
fn reap_children(child: Pid) -> Result<Option<i32>> {
    while let Some((process, status)) = rustix::process::wait(WaitOptions::NOHANG)? {
        if process.as_raw_pid() == child.as_raw() {
            return Ok(status.exit_status().or(status.terminating_signal().map(|id| 128 + id)));
        }
    }
    Ok(None)
}

/// Overwrites the arguments that `ps` shows, so `std::env::args` must not be used afterwards.
fn replace_command_line(name: &CStr) -> Result<()> {
    let status = procfs::process::Process::myself()?.stat()?;
    let (start, end) = status.arg_start.zip(status.arg_end).context("/proc has no arg_start")?;
    let mut bytes = name.to_bytes().to_vec();
    bytes.resize(end.saturating_sub(start) as usize, 0);
    Ok(File::options().write(true).open("/proc/self/mem")?.write_all_at(&bytes, start)?)
}

/// Runs `action` in the supervisor, and exits with the status that it returns.
pub fn run_supervisor(action: impl FnOnce(&Supervisor) -> Result<i32>) -> ! {
    exit_with_status(forward_signals(action))
}

fn forward_signals(action: impl FnOnce(&Supervisor) -> Result<i32>) -> Result<i32> {
    // SAFETY: it installs no handler. An inherited `SIG_IGN` would discard the exit statuses.
    unsafe { nix::sys::signal::signal(SIGCHLD, SigHandler::SigDfl) }?;
    let mask = SigSet::from_iter(FORWARDED_SIGNALS) | SIGCHLD;
    let caller_mask = (mask | SIGTTOU).thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    let (caller, caller_group) = (Pid::this(), Some(getpgrp()).filter(|id| id.as_raw() != 0));
    // The job's processes must not outlive a killed supervisor. Inherited children are not the job's.
    let is_subreaper = !has_children();
    prctl::set_child_subreaper(is_subreaper)?;
    let (relayed_signals, mut relay) = std::io::pipe()?;
    rustix::io::ioctl_fionbio(&relayed_signals, true)?;
    let supervisor = fork_process(|| {
        if caller_group.is_some() {
            setpgid(Pid::this(), Pid::this())?;
        }
        // A kill by the program's name or arguments must spare one of the two processes that can end the job.
        prctl::set_name(SUPERVISOR_NAME)?;
        // The job must also run where `/proc` refuses that.
        drop(replace_command_line(SUPERVISOR_NAME));
        prctl::set_child_subreaper(true)?;
        prctl::set_pdeathsig(SIGCHLD)?;
        let signals = SignalFd::with_flags(&mask, SfdFlags::SFD_CLOEXEC | SfdFlags::SFD_NONBLOCK)?;
        action(&Supervisor {
            caller,
            has_signaled_child: Cell::default(),
            caller_group,
            group_observer: OnceCell::new(),
            caller_mask,
            signals,
            relayed_signals: relayed_signals.try_clone()?,
        })
    })?;
    let signals = SignalFd::new(&mask)?;
    loop {
        if let Some(status) = reap_children(supervisor)? {
            if is_subreaper {
                kill_descendants().context("cannot end the job's remaining processes")?;
            }
            return Ok(status);
        }
        let Some(info) = signals.read_signal()? else { continue };
        if info.ssi_signo != SIGCHLD as u32 {
            relay.write_all(&[info.ssi_signo as u8])?;
        }
    }
}

impl Supervisor {
    /// Starts the job in the caller's process group, and then leaves the caller's session. Call it once.
    ///
    /// If that group is orphaned and has a stopped member, the exit of a member whose parent is in
    /// another group of the same session would send SIGHUP to all of it.
    pub fn start_job(&self, action: impl FnOnce() -> Result<i32>) -> Result<Pid> {
        if let Some(group) = self.caller_group {
            setpgid(Pid::this(), group).context("the caller has exited")?;
        }
        let job = self.start_child(self.caller_mask, action)?;
        let (socket, observer_socket) = UnixStream::pair()?;
        let process = fork_process(|| {
            prctl::set_pdeathsig(SIGKILL)?;
            GroupObserver::answer_queries(observer_socket)
        })?;
        self.group_observer.get_or_init(|| GroupObserver { job, process, socket });
        setsid().context("cannot leave the caller's session")?;
        Ok(job)
    }

    /// The child also gets the signals that have arrived while the supervisor had none.
    fn start_child(&self, mask: SigSet, action: impl FnOnce() -> Result<i32>) -> Result<Pid> {
        let child = fork_process(|| {
            prctl::set_pdeathsig(SIGKILL)?;
            mask.thread_set_mask()?;
            action()
        })?;
        self.forward_pending_signals(child).map(|()| child)
    }

    pub fn run_child(&self, action: impl FnOnce() -> Result<i32>) -> Result<i32> {
        // It writes its errors to the terminal from a background process group.
        let child = self.start_child(self.caller_mask | SIGTTOU, action)?;
        self.wait_for_child(child, Vec::new(), || Ok(()))
    }

    /// True once a signal or the caller's death has been passed on to a child.
    pub fn has_signaled_child(&self) -> bool {
        self.has_signaled_child.get()
    }

    /// Calls `check_child` regularly and after each of `events`. Kills all descendants when
    /// that fails or `child` has ended.
    pub fn wait_for_child<'a>(
        &'a self,
        child: Pid,
        mut events: Vec<PollFd<'a>>,
        check_child: impl Fn() -> Result<()>,
    ) -> Result<i32> {
        events.push(PollFd::new(&self.signals, PollFlags::IN));
        events.push(PollFd::new(&self.relayed_signals, PollFlags::IN));
        let mut wait_for_status = || loop {
            self.forward_pending_signals(child)?;
            if let Some(status) = reap_children(child)? {
                return Ok(status);
            }
            check_child()?;
            rustix::io::retry_on_intr(|| rustix::event::poll(&mut events, Some(&CHECK_INTERVAL)))?;
        };
        let result = wait_for_status();
        if result.is_err() {
            drop(kill_process_tree());
        }
        kill_descendants().context("cannot end the job's remaining processes").and(result)
    }

    /// `kill` fails if the child has become another user's, and then there is nothing to do but wait.
    fn forward_pending_signals(&self, child: Pid) -> Result<()> {
        let mut signals = SigSet::empty();
        while let Some(info) = self.signals.read_signal()? {
            signals.add(Signal::try_from(info.ssi_signo as i32)?);
        }
        let mut number = [0];
        while matches!((&self.relayed_signals).read(&mut number), Ok(1)) {
            let (signal, observer) =
                (Signal::try_from(i32::from(number[0]))?, &self.group_observer);
            if !observer.get().is_some_and(|observer| observer.has_child_received(child, signal)) {
                signals.add(signal);
            }
        }
        for signal in signals.iter().filter(|signal| *signal != SIGCHLD) {
            self.has_signaled_child.set(true);
            kill(child, signal).ok();
        }
        if Pid::parent() != self.caller {
            self.has_signaled_child.set(true);
            kill(child, SIGKILL).ok();
        }
        Ok(())
    }
}

fn has_children() -> bool {
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    rustix::process::waitid(WaitId::All, options).is_ok()
}

/// A subreaper adopts each orphan, so all descendants become its children in turn.
fn kill_descendants() -> Result<()> {
    loop {
        match rustix::process::wait(WaitOptions::NOHANG) {
            Err(rustix::io::Errno::CHILD) => return Ok(()),
            Ok(Some(_)) => continue,
            result => result?,
        };
        let children = list_children()?;
        anyhow::ensure!(!children.is_empty(), "/proc does not show them");
        children.iter().try_for_each(|child| kill(*child, SIGKILL))?;
        children.iter().try_for_each(|_| rustix::process::wait(WaitOptions::empty()).map(drop))?;
    }
}

/// Kills all generations without waiting for one. After a detachment the mount can delay the call of a later
/// one, for whose directory lock a killed process waits uninterruptibly.
fn kill_process_tree() -> Result<()> {
    let (mut tree, mut previous_count) = (HashSet::from([Pid::this()]), 0);
    while std::mem::replace(&mut previous_count, tree.len()) < tree.len() {
        for (process, parent) in list_processes()? {
            if tree.contains(&parent) && !tree.contains(&process) && kill(process, SIGKILL).is_ok()
            {
                tree.insert(process);
            }
        }
    }
    Ok(())
}

fn list_children() -> Result<Vec<Pid>> {
    let children = list_processes()?.filter(|(_, parent)| *parent == Pid::this());
    Ok(children.map(|(process, _)| process).collect())
}

/// Each process with its parent.
fn list_processes() -> Result<impl Iterator<Item = (Pid, Pid)>> {
    let read_ids = |entry: std::fs::DirEntry| {
        let process = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?);
        let status = std::fs::read(entry.path().join("stat")).ok()?;
        let status = String::from_utf8_lossy(&status);
        Some((process, Pid::from_raw(status.rsplit_once(") ")?.1.split(' ').nth(1)?.parse().ok()?)))
    };
    Ok(std::fs::read_dir("/proc")?.flatten().filter_map(read_ids))
}
