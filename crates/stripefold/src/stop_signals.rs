//! SIGTERM and SIGINT of a mount. They are blocked in all threads and read from a descriptor, because a
//! pending signal survives the `execve` of a restart, and a handler does not.

use std::pin::pin;

use anyhow::{Context, Result};
use nix::sys::signal::Signal::{self, SIGINT, SIGTERM};
use nix::sys::signal::{SigSet, kill, raise};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use nix::unistd::Pid;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// The mount must block them before its first thread starts.
pub fn build_stop_mask() -> SigSet {
    SIGTERM | SIGINT
}

pub struct StopSignals(AsyncFd<SignalFd>);

impl StopSignals {
    pub fn open_descriptor() -> Result<Self> {
        let flags = SfdFlags::SFD_NONBLOCK | SfdFlags::SFD_CLOEXEC;
        let descriptor = SignalFd::with_flags(&build_stop_mask(), flags)?;
        // SAFETY: `SignalFd` owns its descriptor and never replaces it.
        let descriptor = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) };
        Ok(Self(descriptor?))
    }

    /// Cancel-safe.
    pub async fn receive_signal(&self) -> Result<Signal> {
        let read_signal = |descriptor: &SignalFd| {
            descriptor.read_signal()?.ok_or(std::io::ErrorKind::WouldBlock.into())
        };
        let result = self.0.async_io(Interest::READABLE, read_signal).await;
        Ok(Signal::try_from(result.context("cannot read the signals")?.ssi_signo as i32)?)
    }

    /// A signal during `task` ends the process, as if it were not blocked.
    pub async fn run_killable<T>(&self, task: impl Future<Output = T>) -> Result<T> {
        let signal = tokio::select! {
            biased;
            result = task => return Ok(result),
            signal = self.receive_signal() => signal?,
        };
        build_stop_mask().thread_unblock()?;
        raise(signal)?;
        // The signal is ignored, as in the first process of a PID namespace.
        std::process::exit(128 + signal as i32)
    }

    /// The first signal during `task` is pending afterwards. A second one ends the process.
    pub async fn run_deferring_signal<T>(&self, task: impl Future<Output = T>) -> Result<T> {
        let mut task = pin!(task);
        let signal = tokio::select! {
            biased;
            result = &mut task => return Ok(result),
            signal = self.receive_signal() => signal?,
        };
        tracing::info!("stopping once the cluster answers; a second signal ends the mount at once");
        let result = self.run_killable(task).await?;
        kill(Pid::this(), signal)?;
        Ok(result)
    }
}
