//! What every long-running process sets up: logs, metrics, limits and threads.

use std::io::{IsTerminal, Write};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use stripefold_platform::{FATAL_LOG_TARGET, Runtime, ThreadingOptions};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::MakeWriterExt;

use crate::log_filter::parse_log_filter;
use crate::log_output::{LogOutput, enlarge_full_pipe, wait_until_writable};
use crate::monitoring::serve_metrics;

/// Printed on standard output when the process serves requests.
pub const READY_MESSAGE: &str = "ready";
const MAX_DEFAULT_THREAD_COUNT: usize = 8;
const MAX_BLOCKING_THREAD_COUNT: usize = 64;
/// Covers the interval between the commits of `tar` or `rsync`, including the longer ones of a node that has slept.
const METADATA_POLL_DURATION: Duration = Duration::from_millis(4);
/// Covers one commit on a fast network. On a slower one it would gain little.
const MOUNT_POLL_DURATION: Duration = Duration::from_millis(2);
const MAX_BUSY_POLL_DURATION: Duration = Duration::from_millis(10);
const FATAL_ERROR_TIMEOUT: Duration = Duration::from_secs(10);
const PANIC_MESSAGE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Process options")]
pub struct DaemonOptions {
    /// Serve Prometheus metrics over HTTP, without authentication
    #[arg(long = "metrics-listen", value_name = "IP:PORT")]
    pub metrics_address: Option<SocketAddr>,
    /// Continue without metrics if their address cannot be bound.
    #[arg(skip)]
    pub are_metrics_optional: bool,
    /// Log level, or a filter such as info,stripefold_raft=debug
    #[arg(long, value_name = "FILTER", env = "STRIPEFOLD_LOG", default_value = "info")]
    #[arg(value_parser = parse_log_filter)]
    log_level: String,
    /// Format of the log on standard error
    #[arg(long, value_name = "FORMAT", default_value = "text", ignore_case = true)]
    #[arg(env = "STRIPEFOLD_LOG_FORMAT")]
    log_format: LogFormat,
    /// Threads for network and request handling [default: one per core, at most 8]
    #[arg(long = "threads", value_name = "COUNT", env = "STRIPEFOLD_THREADS")]
    thread_count: Option<NonZeroUsize>,
    /// Hand every woken task to another thread, instead of running short ones where they are woken
    #[arg(long = "always-hand-off", env = "STRIPEFOLD_ALWAYS_HAND_OFF")]
    always_hands_off: bool,
    /// Poll for this long for the messages of serial commits while half of the cores are idle; 0s
    /// disables it [default: 4ms on metadata nodes, 2ms on mounts]
    #[arg(long = "busy-poll", value_name = "DURATION", env = "STRIPEFOLD_BUSY_POLL")]
    #[arg(value_parser = parse_busy_poll_duration)]
    busy_poll_duration: Option<Duration>,
}

pub fn parse_busy_poll_duration(text: &str) -> Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    anyhow::ensure!(duration <= MAX_BUSY_POLL_DURATION, "the limit is {MAX_BUSY_POLL_DURATION:?}");
    Ok(duration)
}

impl DaemonOptions {
    /// Sets the process up and runs `task` on the main thread.
    pub fn run_daemon(
        &self,
        role: &'static str,
        task: impl AsyncFnOnce(Runtime) -> Result<()>,
    ) -> Result<()> {
        self.install_logger();
        // With huge pages every thread's heap grows in steps of 2 MiB. Only a metadata node
        // gains CPU time from them (journal/allocator.md).
        rustix::thread::disable_transparent_huge_pages(role != "metadata")
            .context("cannot configure huge pages")?;
        raise_open_file_limit()?;
        let default_thread_count =
            std::thread::available_parallelism()?.get().clamp(2, MAX_DEFAULT_THREAD_COUNT);
        let tokio = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(self.thread_count.map_or(default_thread_count, NonZeroUsize::get))
            .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
            // At the limit of processes, a job needs a thread that the pool already has.
            .thread_keep_alive(Duration::from_secs(u32::MAX.into()))
            .enable_all()
            .build()?;
        tokio.spawn_blocking(|| ());
        let result = tokio.block_on(async {
            match self.metrics_address.map(|address| serve_metrics(address, role)) {
                Some(Err(error)) if self.are_metrics_optional => tracing::warn!("{error:#}"),
                result => _ = result.transpose()?,
            }
            let is_metadata = role == "metadata";
            let default_duration = match role {
                "metadata" => METADATA_POLL_DURATION,
                "mount" => MOUNT_POLL_DURATION,
                _ => Duration::ZERO,
            };
            let options = ThreadingOptions {
                always_hands_off: self.always_hands_off,
                busy_poll_duration: self.busy_poll_duration.unwrap_or(default_duration),
                tolerates_long_polls: is_metadata,
            };
            task(Runtime::from_tokio_with_options(tokio.handle().clone(), options)).await
        });
        // Other threads use the runtime's timers until the process exits.
        std::mem::forget(tokio);
        if let (Err(error), LogFormat::Json) = (&result, self.log_format) {
            // The logger would drop the only line that explains the exit.
            wait_until_writable(std::io::stderr(), FATAL_ERROR_TIMEOUT);
            tracing::error!(target: FATAL_LOG_TARGET, error = format!("{error:#}"), "exiting");
            std::process::exit(1);
        }
        result
    }

    fn install_logger(&self) {
        let filter = EnvFilter::new(&self.log_level);
        let output = std::sync::Mutex::new(LogOutput::new(std::io::stderr()));
        let output = output.with_filter(|event| {
            if event.target() == FATAL_LOG_TARGET {
                enlarge_full_pipe(std::io::stderr());
            }
            true
        });
        let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(output);
        // The report of a failed write would go to the same descriptor, and panic.
        let logger = logger.log_internal_errors(false);
        match self.log_format {
            LogFormat::Text => logger.with_ansi(std::io::stderr().is_terminal()).init(),
            LogFormat::Json => logger.json().flatten_event(true).init(),
        }
        // Also where panics unwind, a process must not continue without one of its tasks.
        let print_panic = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            if wait_until_writable(std::io::stderr(), PANIC_MESSAGE_TIMEOUT) {
                print_panic(panic);
            }
            std::process::abort();
        }));
    }
}

/// The result completes at the first SIGTERM or SIGINT after this call.
fn listen_for_signal() -> Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Announces that the process serves requests, and returns on SIGTERM or SIGINT.
pub async fn serve_until_signal() -> Result<()> {
    serve_until(listen_for_signal()?).await
}

/// Like [`serve_until_signal`], for a process that reads its signals itself.
pub async fn serve_until(signal: impl Future<Output = ()>) -> Result<()> {
    tracing::info!(version = env!("CARGO_PKG_VERSION"), "serving");
    sd_notify::notify(false, &[sd_notify::NotifyState::Ready]).context("cannot notify systemd")?;
    // The parent process may have closed standard output.
    drop(writeln!(std::io::stdout(), "{READY_MESSAGE}"));
    signal.await;
    tracing::info!("stopping after a signal");
    Ok(())
}

pub fn raise_open_file_limit() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the limit of open files")
}
