//! Starts and stops the processes of a local cluster. All state is in the state directory.

use std::ffi::OsString;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use stripefold_protocol::controller::Health;

use super::layout::{Layout, ProcessEntry};
use super::process::{Process, remove_mount};
use super::{LocalStatus, ProcessRole, ProcessStatus, UpOptions};
use crate::admin::certificates::issue_certificate;
use crate::config::{CLUSTER_FILE_NAME, ClusterFile, ClusterOptions, write_atomically};
use crate::init::create_cluster;
use crate::interrupt::check_interrupt;
use crate::status::{STATUS_ROLES, StatusReport, fetch_report};

const START_TIMEOUT: Duration = Duration::from_secs(120);
/// After this time a restarted cluster counts as started although it is degraded.
const DEGRADED_START_DELAY: Duration = Duration::from_secs(10);
/// The time between SIGTERM and SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const LOG_TAIL_LINE_COUNT: usize = 20;

#[derive(Clone)]
pub struct LaunchOptions {
    pub executable: PathBuf,
    /// Kills the processes when this process exits.
    pub is_attached: bool,
    /// Further arguments, each with the name of its process.
    pub arguments: Vec<(String, OsString)>,
}

impl LaunchOptions {
    /// Runs this executable, in processes that outlive this one.
    pub fn detach() -> Result<Self> {
        let executable = std::env::current_exe()?;
        Ok(Self { executable, is_attached: false, arguments: Vec::new() })
    }
}

pub struct LocalCluster {
    directory: PathBuf,
    launch: LaunchOptions,
}

/// A process that was started, and the receiver of its readiness.
type StartingProcess = (ProcessEntry, Receiver<()>);

impl LocalCluster {
    pub fn new(state_directory: &Path, launch: LaunchOptions) -> Result<Self> {
        Ok(Self { directory: std::path::absolute(state_directory)?, launch })
    }

    pub fn get_cluster_options(&self) -> ClusterOptions {
        ClusterOptions { config_directory: self.directory.join("config"), credentials: None }
    }

    pub fn get_mountpoint(&self, index: usize) -> PathBuf {
        self.directory.join(format!("mnt{index}"))
    }

    /// Creates the cluster if it is absent, and starts every stopped process. After a failure,
    /// those are stopped again.
    pub fn start_all(&self, options: &UpOptions) -> Result<()> {
        fs::create_dir_all(&self.directory)
            .with_context(|| format!("cannot create {}", self.directory.display()))?;
        let _lock = self.lock_directory()?;
        let is_new = !self.get_layout_path().exists();
        let mut entries = self.configure_cluster(options, is_new)?.processes;
        entries.retain(|entry| self.find_live_process(entry).is_none());
        let (mounts, nodes): (Vec<_>, Vec<_>) =
            entries.iter().cloned().partition(ProcessEntry::is_mount);
        let start = || {
            self.wait_until_ready(self.spawn_processes(&nodes)?)?;
            self.wait_until_healthy(if is_new { START_TIMEOUT } else { DEGRADED_START_DELAY })?;
            self.wait_until_ready(self.spawn_processes(&mounts)?)
        };
        start().inspect_err(|_| drop(self.kill_entries(&entries, true)))
    }

    pub fn start_process(&self, name: &str) -> Result<()> {
        let lock = self.lock_directory()?;
        let entry = self.read_layout()?.find_process(name)?;
        if let Some(process) = self.find_live_process(&entry) {
            bail!("{name} is already running, with pid {}", process.pid);
        }
        let starting = self.spawn_processes(&[entry])?;
        drop(lock);
        self.wait_until_ready(starting)
    }

    /// Returns the name of the new process.
    pub fn add_process(&self, role: ProcessRole) -> Result<String> {
        let lock = self.lock_directory()?;
        let mut layout = self.read_layout()?;
        let name = layout.add_process(role)?.get_name();
        self.write_layout(&layout)?;
        drop(lock);
        self.start_process(&name).map(|()| name)
    }

    /// Stops the mounts before the nodes, so that they can save their open files.
    pub fn stop_all(&self) -> Result<()> {
        let _lock = self.lock_directory()?;
        let entries = self.read_layout()?.processes;
        let processes = entries.iter().filter_map(|entry| Some((entry, self.find_process(entry)?)));
        let processes: Vec<_> = processes.collect();
        processes.iter().try_for_each(|(_, process)| process.send_signal(Signal::CONT))?;
        for is_mount in [true, false] {
            let mut group = processes.iter().filter(|(entry, _)| entry.is_mount() == is_mount);
            group.clone().try_for_each(|(_, process)| process.send_signal(Signal::TERM))?;
            let deadline = Instant::now() + STOP_TIMEOUT;
            group.all(|(_, process)| process.wait_for_exit(deadline - Instant::now()));
        }
        self.kill_entries(&entries, true)
    }

    /// Sends SIGKILL to every process and removes the mounts.
    pub fn kill_all(&self) -> Result<()> {
        self.kill_entries(&self.read_layout()?.processes, true)
    }

    /// Sends SIGKILL to all named processes and waits for their exit. Dead mounts stay mounted.
    pub fn kill_processes(&self, names: &[&str]) -> Result<()> {
        let layout = self.read_layout()?;
        let entries = names.iter().map(|name| layout.find_process(name));
        self.kill_entries(&entries.collect::<Result<Vec<_>>>()?, false)
    }

    pub fn send_signal(&self, name: &str, signal: Signal) -> Result<()> {
        let process = self.find_process(&self.read_layout()?.find_process(name)?);
        process.with_context(|| format!("{name} is not running"))?.send_signal(signal)
    }

    pub fn list_processes(&self) -> Result<Vec<ProcessStatus>> {
        let describe = |entry: &ProcessEntry| ProcessStatus {
            name: entry.get_name(),
            role: entry.role,
            pid: self.find_live_process(entry).map(|process| process.pid),
            data_directory: self.get_data_directory(entry),
            log_file: self.get_log_path(entry),
            metrics_address: entry.metrics_address,
        };
        Ok(self.read_layout()?.processes.iter().map(describe).collect())
    }

    pub fn get_status(&self) -> Result<LocalStatus> {
        let (options, processes) = (self.get_cluster_options(), self.list_processes()?);
        let is_running = |process: &ProcessStatus| {
            process.role == ProcessRole::Metadata && process.pid.is_some()
        };
        let cluster = if processes.iter().any(is_running) {
            options
                .run_with_client(STATUS_ROLES, async |cluster| Ok(fetch_report(&cluster).await))?
        } else {
            StatusReport::create_unavailable("no metadata node is running".to_owned())
        };
        Ok(LocalStatus { cluster, config_directory: options.config_directory, processes })
    }

    fn get_layout_path(&self) -> PathBuf {
        self.directory.join("local.json")
    }

    fn get_data_directory(&self, entry: &ProcessEntry) -> PathBuf {
        match entry.role {
            ProcessRole::Mount => self.get_mountpoint(entry.index),
            _ => self.directory.join(entry.get_name()),
        }
    }

    fn get_log_path(&self, entry: &ProcessEntry) -> PathBuf {
        self.directory.join(format!("logs/{}.log", entry.get_name()))
    }

    fn get_pid_path(&self, entry: &ProcessEntry) -> PathBuf {
        self.directory.join(format!("pids/{}.pid", entry.get_name()))
    }

    fn find_process(&self, entry: &ProcessEntry) -> Option<Process> {
        Process::find(&self.get_pid_path(entry))
    }

    fn find_live_process(&self, entry: &ProcessEntry) -> Option<Process> {
        self.find_process(entry).filter(|process| !process.is_exiting())
    }

    fn describe_missing_cluster(&self) -> String {
        format!(
            "{} holds no cluster; create one with `stripefold local up`",
            self.directory.display()
        )
    }

    fn lock_directory(&self) -> Result<File> {
        let directory =
            File::open(&self.directory).with_context(|| self.describe_missing_cluster())?;
        while let Err(error) = directory.try_lock() {
            ensure!(matches!(error, fs::TryLockError::WouldBlock), error);
            check_interrupt()?;
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(directory)
    }

    fn read_layout(&self) -> Result<Layout> {
        let path = self.get_layout_path();
        let bytes = fs::read(&path).with_context(|| self.describe_missing_cluster())?;
        serde_json::from_slice(&bytes).with_context(|| path.display().to_string())
    }

    fn write_layout(&self, layout: &Layout) -> Result<()> {
        write_atomically(&self.get_layout_path(), &serde_json::to_vec_pretty(layout)?)
    }

    fn configure_cluster(&self, options: &UpOptions, is_new: bool) -> Result<Layout> {
        let mut layout = if is_new { Layout::create(options) } else { self.read_layout() }?;
        layout.grow(options)?;
        if layout.processes.iter().any(ProcessEntry::is_mount) {
            stripefold_fuse::check_fuse_available()?;
        }
        let config_directory = self.get_cluster_options().config_directory;
        if is_new {
            let founders = layout.iterate_processes(ProcessRole::Metadata);
            let addresses = founders.map(|entry| entry.address.to_string()).collect();
            create_cluster(&config_directory, addresses, &options.overrides)?;
        } else {
            let path = config_directory.join(CLUSTER_FILE_NAME);
            let mut file = ClusterFile::read(&path)?;
            let previous_settings = file.to_config()?.settings;
            file.apply_overrides(&options.overrides);
            if file.to_config()?.settings != previous_settings {
                let is_running =
                    layout.processes.iter().any(|entry| self.find_live_process(entry).is_some());
                ensure!(!is_running, "run `stripefold local down` before you change a setting");
                file.write(&path)?;
            }
        }
        self.write_layout(&layout)?;
        Ok(layout)
    }

    fn ensure_node_credentials(&self, name: &str) -> Result<PathBuf> {
        let config_directory = self.get_cluster_options().config_directory;
        let path = config_directory.join(format!("{name}.pem"));
        if !path.exists() {
            issue_certificate(&config_directory, name, stripefold_protocol::Role::Node, &path)?;
        }
        Ok(path)
    }

    fn create_command(&self, entry: &ProcessEntry) -> Result<Command> {
        let (name, data_directory) = (entry.get_name(), self.get_data_directory(entry));
        let mut command = Command::new(&self.launch.executable);
        command.current_dir("/").arg(crate::status::format_lowercase(entry.role));
        command.arg("--config-dir").arg(self.get_cluster_options().config_directory);
        command.args(["--metrics-listen", &entry.metrics_address.to_string()]);
        if !entry.is_mount() {
            command.arg("--credentials").arg(self.ensure_node_credentials(&name)?);
            command.args(["--name", &name, "--failure-domain", &name]);
            command.args(["--listen", &entry.address.to_string(), "--data-dir"]);
        }
        command.arg(&data_directory);
        let arguments = self.launch.arguments.iter().filter(|(process, _)| *process == name);
        command.args(arguments.map(|(_, argument)| argument));
        for directory in [data_directory, self.directory.join("logs"), self.directory.join("pids")]
        {
            fs::create_dir_all(&directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
        }
        command.stderr(File::options().create(true).append(true).open(self.get_log_path(entry))?);
        Ok(command)
    }

    fn spawn_processes(&self, entries: &[ProcessEntry]) -> Result<Vec<StartingProcess>> {
        // A predecessor can still be exiting, or have left a dead mount.
        self.kill_entries(entries, true)?;
        let spawn = |entry: &ProcessEntry| {
            let (command, pid_path) = (self.create_command(entry)?, self.get_pid_path(entry));
            Ok((entry.clone(), Process::spawn(command, &pid_path, self.launch.is_attached)?))
        };
        entries.iter().map(spawn).collect()
    }

    fn wait_until_ready(&self, mut starting: Vec<StartingProcess>) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        // In rotation, since one process can be waiting for another that has failed.
        while let Some((entry, readiness)) = starting.pop() {
            check_interrupt()?;
            let failure = match readiness.recv_timeout(POLL_INTERVAL) {
                Ok(()) => continue,
                Err(RecvTimeoutError::Disconnected) => "exited",
                Err(RecvTimeoutError::Timeout) if Instant::now() > deadline => "is not ready",
                Err(RecvTimeoutError::Timeout) => {
                    starting.insert(0, (entry, readiness));
                    continue;
                }
            };
            return Err(self.describe_failure(&entry, failure));
        }
        Ok(())
    }

    fn describe_failure(&self, entry: &ProcessEntry, failure: &str) -> anyhow::Error {
        let path = self.get_log_path(entry);
        let log = fs::read(&path).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
        anyhow::anyhow!("{} {failure}; {} ends with:\n{tail}", entry.get_name(), path.display())
    }

    fn wait_until_healthy(&self, degraded_delay: Duration) -> Result<()> {
        let (start, layout) = (Instant::now(), self.read_layout()?);
        self.get_cluster_options().run_with_client(STATUS_ROLES, async |cluster| {
            loop {
                let report = fetch_report(&cluster).await;
                let has_joined = |entry: &ProcessEntry| {
                    report.nodes.iter().any(|node| node.is_up && node.name == entry.get_name())
                };
                let mut nodes = layout.processes.iter().filter(|entry| !entry.is_mount());
                let absent_node = nodes.find(|entry| !has_joined(entry));
                if (report.health == Health::Ok && absent_node.is_none())
                    || (report.health != Health::Unavailable && start.elapsed() > degraded_delay)
                {
                    return Ok(());
                }
                if let Some(entry) = absent_node
                    && degraded_delay == START_TIMEOUT
                    && self.find_process(entry).is_none()
                {
                    return Err(self.describe_failure(entry, "exited"));
                }
                check_interrupt()?;
                let problems = report.problems.join("; ");
                ensure!(start.elapsed() < START_TIMEOUT, "the cluster is unavailable: {problems}");
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        })
    }

    fn kill_entries(&self, entries: &[ProcessEntry], should_unmount: bool) -> Result<()> {
        let processes: Vec<_> = entries.iter().map(|entry| self.find_process(entry)).collect();
        processes.iter().flatten().try_for_each(|process| process.send_signal(Signal::KILL))?;
        for (entry, process) in entries.iter().zip(processes) {
            let has_exited = |timeout| process.iter().all(|process| process.wait_for_exit(timeout));
            // A killed mount can be blocked in the kernel until its connection is aborted.
            if entry.is_mount() && (should_unmount || !has_exited(STOP_TIMEOUT)) {
                remove_mount(&self.get_data_directory(entry))?;
            }
            ensure!(has_exited(KILL_TIMEOUT), "{} does not exit after SIGKILL", entry.get_name());
        }
        Ok(())
    }
}
