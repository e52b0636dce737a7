//! Starts processes and finds them again, without ever mistaking a reused pid for them.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::{
    Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal, set_parent_process_death_signal, setsid,
};

use crate::daemon::READY_MESSAGE;

/// The pid, the start time and the boot id together are never reused. The directory's inode keeps
/// a copy of a state directory from claiming the processes of the original.
fn read_identity(pid: i32, pid_file: &Path) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let start_time = status.rsplit_once(')')?.1.split_whitespace().nth(19)?;
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let inode = pid_file.parent()?.metadata().ok()?.ino();
    Some(format!("{pid}\n{start_time}\n{inode}\n{boot_id}"))
}

pub struct Process {
    pub pid: i32,
    pidfd: OwnedFd,
}

impl Process {
    /// Starts `command` in its own session. The receiver gets a message when the process is ready,
    /// and is closed if it exits first. With `is_attached` it is killed when this process exits.
    pub fn spawn(mut command: Command, pid_file: &Path, is_attached: bool) -> Result<Receiver<()>> {
        let death_signal = is_attached.then_some(Signal::KILL);
        // SAFETY: the closure only makes system calls, which are async-signal-safe.
        unsafe {
            command.pre_exec(move || {
                setsid()?;
                Ok(set_parent_process_death_signal(death_signal)?)
            });
        }
        let (result_sender, result_receiver) = channel();
        let (ready_sender, ready_receiver) = channel();
        let pid_file = pid_file.to_owned();
        // The death signal is tied to the parent thread, so that thread lives as long as the child.
        std::thread::spawn(move || {
            let mut child = match command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn() {
                Ok(child) => child,
                Err(error) => return drop(result_sender.send(Err(error))),
            };
            let result = fs::write(
                &pid_file,
                read_identity(child.id() as i32, &pid_file).unwrap_or_default(),
            );
            if result.is_err() {
                drop(child.kill());
            }
            drop(result_sender.send(result));
            let output = child.stdout.take().map(BufReader::new);
            let mut lines = output.into_iter().flat_map(BufRead::lines).map_while(Result::ok);
            if lines.any(|line| line == READY_MESSAGE) {
                ready_sender.send(()).ok();
            }
            drop(child.wait());
        });
        result_receiver.recv()?.context("cannot start a process")?;
        Ok(ready_receiver)
    }

    /// `None` if the process has exited.
    pub fn find(pid_file: &Path) -> Option<Self> {
        let identity = fs::read_to_string(pid_file).ok()?;
        let pid = identity.lines().next()?.parse().ok().filter(|pid| *pid > 0)?;
        // Opened before the comparison, so it refers to the process that is compared.
        let pidfd = pidfd_open(Pid::from_raw(pid)?, PidfdFlags::empty()).ok()?;
        let process = Self { pid, pidfd };
        (read_identity(pid, pid_file)? == identity && !process.wait_for_exit(Duration::ZERO))
            .then_some(process)
    }

    /// True from the moment of a fatal signal, while the kernel is still releasing its resources.
    pub fn is_exiting(&self) -> bool {
        let Ok(status) = fs::read_to_string(format!("/proc/{}/status", self.pid)) else {
            return true;
        };
        status.lines().filter_map(|line| line.split_once(":\t")).any(|field| match field {
            ("State", state) => state.starts_with(['Z', 'X']),
            ("SigPnd" | "ShdPnd", mask) => u64::from_str_radix(mask, 16)
                .is_ok_and(|mask| mask >> (Signal::KILL.as_raw() - 1) & 1 == 1),
            _ => false,
        })
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        match pidfd_send_signal(&self.pidfd, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot signal process {}", self.pid)),
        }
    }

    /// Returns false on a timeout.
    pub fn wait_for_exit(&self, timeout: Duration) -> bool {
        let mut descriptors = [PollFd::new(&self.pidfd, PollFlags::IN)];
        let timeout = timeout.try_into().ok();
        rustix::io::retry_on_intr(|| poll(&mut descriptors, timeout.as_ref())) == Ok(1)
    }
}

/// Aborts and detaches whatever is mounted on `mountpoint`, even if its process is dead.
pub fn remove_mount(mountpoint: &Path) -> Result<()> {
    loop {
        match unmount(
            mountpoint,
            UnmountFlags::FORCE | UnmountFlags::DETACH | UnmountFlags::NOFOLLOW,
        ) {
            Ok(()) => {}
            Err(Errno::INVAL | Errno::NOENT) => return Ok(()),
            Err(Errno::PERM | Errno::ACCESS) => {
                // It fails if nothing is mounted, and it is absent if nothing can have been.
                drop(Command::new("fusermount3").arg("-uzq").arg(mountpoint).output());
                return Ok(());
            }
            Err(error) => {
                return Err(error)
                    .with_context(|| format!("cannot unmount {}", mountpoint.display()));
            }
        }
    }
}
