//! A local cluster of real processes and mounts, which ends with its test.
//!
//! Processes are named `metadata-N`, `storage-N` and `mount-N`. The logs of a failed test are
//! printed, and kept on disk if `STRIPEFOLD_KEEP_STATE` is set.

use std::ffi::OsString;
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use rand::{RngCore, SeedableRng};
use rustix::process::{Pid, Signal};
use stripefold::local::{LaunchOptions, LocalCluster, ProcessRole, ProcessStatus, UpOptions};
use stripefold::status::StatusReport;
use stripefold_protocol::controller::Health;
use tempfile::TempDir;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_stripefold");
pub const ISOLATION_SCRIPT: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/isolate-mount");
/// The limit of every wait, chosen for a heavily loaded machine.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
const LOG_TAIL_LINE_COUNT: usize = 15;

pub struct ClusterBuilder {
    options: UpOptions,
    launch: LaunchOptions,
    lifetime: Duration,
}

impl ClusterBuilder {
    /// `setting` is `KEY=VALUE`.
    pub fn with_setting(mut self, setting: &str) -> Self {
        self.options.overrides.push(setting.parse().unwrap());
        self
    }

    pub fn with_storage_nodes(mut self, count: u16) -> Self {
        self.options.storage_node_count = Some(count);
        self
    }

    pub fn with_metadata_nodes(mut self, count: u16) -> Self {
        self.options.metadata_node_count = Some(count);
        self
    }

    pub fn with_mounts(mut self, count: u16) -> Self {
        self.options.mount_count = Some(count);
        self
    }

    pub fn with_argument(mut self, process: &str, argument: impl Into<OsString>) -> Self {
        self.launch.arguments.push((process.to_owned(), argument.into()));
        self
    }

    pub fn with_executable(mut self, path: &Path) -> Self {
        self.launch.executable = path.into();
        self
    }

    /// After `lifetime` the cluster is killed, which fails a test that is blocked on a mount.
    pub fn with_lifetime(self, lifetime: Duration) -> Self {
        Self { lifetime, ..self }
    }

    pub fn start(self) -> TestCluster {
        let directory = create_directory();
        let local = Arc::new(LocalCluster::new(directory.path(), self.launch).unwrap());
        let (_watchdog, receiver) = channel();
        let watched = local.clone();
        std::thread::spawn(move || {
            if receiver.recv_timeout(self.lifetime) == Err(RecvTimeoutError::Timeout) {
                eprintln!("killing the cluster after {:?}", self.lifetime);
                // The mounts stay, so that the test cannot continue in the directories below them.
                let processes = watched.list_processes().unwrap();
                let names: Vec<_> = processes.iter().map(|process| &*process.name).collect();
                watched.kill_processes(&names).unwrap();
            }
        });
        let cluster = TestCluster { local, directory, _watchdog };
        cluster.local.start_all(&self.options).unwrap();
        cluster
    }
}

pub struct TestCluster {
    pub local: Arc<LocalCluster>,
    directory: TempDir,
    _watchdog: Sender<()>,
}

impl TestCluster {
    /// 3 metadata nodes, 8 storage nodes and 2 mounts, with segments of 4 MiB.
    pub fn configure() -> ClusterBuilder {
        let launch = LaunchOptions {
            executable: if get_mount_isolation().is_some() { ISOLATION_SCRIPT } else { EXECUTABLE }
                .into(),
            is_attached: true,
            ..LaunchOptions::detach().unwrap()
        };
        let lifetime = Duration::from_secs(300);
        ClusterBuilder { options: UpOptions::default(), launch, lifetime }
            .with_setting("segment_size=4MiB")
            // A mount that verifies its own files has to read them from the storage nodes.
            .with_setting("written_cache_size=0")
            .with_setting("clone_cache_size=0")
    }

    pub fn start() -> Self {
        Self::configure().start()
    }

    /// Tests can keep local files here too.
    pub fn get_state_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_mountpoint(&self, index: usize) -> PathBuf {
        self.local.get_mountpoint(index)
    }

    pub fn get_process(&self, name: &str) -> ProcessStatus {
        let mut processes = self.local.list_processes().unwrap().into_iter();
        processes.find(|process| process.name == name).expect("unknown process name")
    }

    /// Returns after the exit. A killed mount fails with `ENOTCONN` until it is started again.
    pub fn kill_process(&self, name: &str) {
        self.local.kill_processes(&[name]).unwrap();
    }

    pub fn pause_process(&self, name: &str) {
        self.signal_process(name, Signal::STOP);
    }

    pub fn resume_process(&self, name: &str) {
        self.signal_process(name, Signal::CONT);
    }

    /// Each process leads its own group, which also has the child of `isolate-mount`.
    pub fn signal_process(&self, name: &str, signal: Signal) {
        let pid =
            self.get_process(name).pid.and_then(Pid::from_raw).expect("the process is running");
        rustix::process::kill_process_group(pid, signal).unwrap();
    }

    pub fn start_process(&self, name: &str) {
        self.local.start_process(name).unwrap();
    }

    pub fn start_stopped_processes(&self) {
        self.local.start_all(&UpOptions::default()).unwrap();
    }

    /// Returns the name of the new process.
    pub fn add_process(&self, role: ProcessRole) -> String {
        self.local.add_process(role).unwrap()
    }

    /// Kills a node and deletes its data directory.
    pub fn destroy_disk(&self, name: &str) {
        self.kill_process(name);
        fs::remove_dir_all(self.get_process(name).data_directory).unwrap();
    }

    pub fn get_status(&self) -> StatusReport {
        self.local.get_status().unwrap().cluster
    }

    #[track_caller]
    pub fn wait_for_health(&self, health: Health) {
        wait_until(&format!("health is {health:?}"), || self.get_status().health == health);
    }

    /// A `stripefold` command that uses this cluster's configuration directory.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(EXECUTABLE);
        let config_directory = self.local.get_cluster_options().config_directory;
        command.env("STRIPEFOLD_CONFIG_DIR", config_directory).args(arguments);
        command
    }

    pub fn scrape_metrics(&self, name: &str) -> String {
        let mut stream = TcpStream::connect(self.get_process(name).metrics_address).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        std::io::read_to_string(stream).unwrap()
    }

    /// The sum of a process's samples whose line starts with `prefix`, such as
    /// `stripefold_rpc_client_requests_total{method="Lookup"}`.
    pub fn read_metric(&self, name: &str, prefix: &str) -> f64 {
        let response = self.scrape_metrics(name);
        let samples = response.lines().filter(|line| line.starts_with(prefix));
        samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    }

    pub fn read_log(&self, name: &str) -> String {
        String::from_utf8_lossy(&fs::read(self.get_process(name).log_file).unwrap_or_default())
            .into()
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        let processes = self.local.list_processes().unwrap_or_default();
        let result = self.local.kill_all();
        let logs: Vec<_> = processes.iter().map(|process| self.read_log(&process.name)).collect();
        let has_crashed = logs.iter().any(|log| log.contains("panicked at"));
        if std::thread::panicking() || has_crashed {
            for (process, log) in processes.iter().zip(&logs) {
                eprintln!("--- {} (pid {:?})", process.name, process.pid);
                let skipped_count = log.lines().count().saturating_sub(LOG_TAIL_LINE_COUNT);
                log.lines().skip(skipped_count).for_each(|line| eprintln!("{line}"));
            }
            if std::env::var_os("STRIPEFOLD_KEEP_STATE").is_some() {
                self.directory.disable_cleanup(true);
                eprintln!("kept {}", self.directory.path().display());
            }
        }
        if !std::thread::panicking() {
            result.unwrap();
            assert!(!has_crashed, "a cluster process panicked");
        }
    }
}

/// How `isolate-mount` hides the callers from each mount, if at all.
pub fn get_mount_isolation() -> Option<String> {
    std::env::var("STRIPEFOLD_TEST_ISOLATION").ok()
}

/// A temporary directory that other users can traverse.
pub fn create_directory() -> TempDir {
    let permissions = std::os::unix::fs::PermissionsExt::from_mode(0o755);
    tempfile::Builder::new().prefix("stripefold-test-").permissions(permissions).tempdir().unwrap()
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Asserts that `command` succeeds and returns its standard output.
#[track_caller]
pub fn run_command(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    assert!(output.status.success(), "{command:?} failed:\n{}", join_output(&output));
    String::from_utf8_lossy(&output.stdout).into()
}

/// Asserts that `command` exits with an error and returns all its output.
#[track_caller]
pub fn run_failing_command(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let has_failed = matches!(output.status.code(), Some(1 | 2));
    assert!(has_failed, "{command:?} ended with {}:\n{}", output.status, join_output(&output));
    join_output(&output)
}

fn join_output(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into()
}

pub fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::rngs::SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// The mounts and the command lines of the processes that refer to `directory`.
pub fn list_leftovers(directory: &Path) -> Vec<String> {
    let read_text =
        |path: PathBuf| String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned();
    let mounts = read_text("/proc/self/mounts".into()).replace("\\040", " ");
    let processes = fs::read_dir("/proc").unwrap().flatten();
    let commands = processes.map(|entry| {
        let command = read_text(entry.path().join("cmdline"));
        if !command.starts_with("job-supervisor") {
            return command;
        }
        // It has replaced its arguments, so its working directory and its environment identify it.
        let environment = read_text(entry.path().join("environ"));
        let variable =
            environment.split('\0').find(|item| item.contains(directory.to_str().unwrap()));
        let working_directory = entry.path().join("cwd").read_link().unwrap_or_default();
        format!("job-supervisor {} {}", working_directory.display(), variable.unwrap_or_default())
    });
    let lines = mounts.lines().map(String::from).chain(commands);
    lines.filter(|line| line.contains(directory.to_str().unwrap())).collect()
}

/// Repeats the trigger of an open bug that needs a race, for a test with `#[should_panic]`.
pub fn repeat_until_panic(mut trigger: impl FnMut()) {
    let start = Instant::now();
    for attempt_count in (1..).take_while(|_| start.elapsed() < 2 * WAIT_TIMEOUT) {
        println!("attempt {attempt_count} starts after {:.1?}", start.elapsed());
        trigger();
    }
}
