//! `stripefold local`: a whole cluster on one machine, made of the production commands.

mod cluster;
mod faults;
mod layout;
mod process;

use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
pub use cluster::{LaunchOptions, LocalCluster};
pub use layout::{ProcessRole, UpOptions};
use serde::Serialize;

use crate::interrupt;
use crate::status::{StatusReport, write_table};

#[derive(clap::Args)]
pub struct StateOptions {
    /// Directory for the cluster's configuration, data, logs and mountpoints
    #[arg(long = "state-dir", value_name = "DIR")]
    state_directory: PathBuf,
}

#[derive(clap::Subcommand)]
pub enum LocalCommand {
    /// Create or restart a cluster; returns when DIR/mnt0, DIR/mnt1, ... serve requests
    Up {
        #[command(flatten)]
        state: StateOptions,
        #[command(flatten)]
        options: UpOptions,
    },
    /// Show the health and the processes
    Status {
        #[command(flatten)]
        state: StateOptions,
        #[arg(long)]
        json: bool,
    },
    /// Restart one stopped process
    Start {
        #[command(flatten)]
        state: StateOptions,
        /// Such as storage-0, metadata-1 or mount-0
        name: String,
    },
    /// Add a node or a mount to a running cluster and print its name
    Add {
        #[command(flatten)]
        state: StateOptions,
        #[arg(ignore_case = true)]
        role: ProcessRole,
    },
    /// Kill, pause and restore processes in seeded rounds, within the limits of the promises
    Faults {
        #[command(flatten)]
        state: StateOptions,
        #[command(flatten)]
        options: faults::FaultOptions,
    },
    /// Stop every process and remove the mounts; the data is kept
    Down {
        #[command(flatten)]
        state: StateOptions,
    },
}

impl LocalCommand {
    pub fn run(self) -> Result<()> {
        interrupt::install_handler()?;
        let (Self::Up { state, .. }
        | Self::Status { state, .. }
        | Self::Start { state, .. }
        | Self::Add { state, .. }
        | Self::Faults { state, .. }
        | Self::Down { state }) = &self;
        let cluster = LocalCluster::new(&state.state_directory, LaunchOptions::detach()?)?;
        match self {
            Self::Up { options, .. } => {
                cluster.start_all(&options)?;
                print_line!("{}", cluster.get_status()?);
            }
            Self::Status { json: true, .. } => {
                print_line!("{}", serde_json::to_string_pretty(&cluster.get_status()?)?);
            }
            Self::Status { .. } => print_line!("{}", cluster.get_status()?),
            Self::Start { name, .. } => cluster.start_process(&name)?,
            Self::Add { role, .. } => print_line!("{}", cluster.add_process(role)?),
            Self::Faults { options, .. } => options.run(&cluster)?,
            Self::Down { .. } => cluster.stop_all()?,
        }
        Ok(())
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct LocalStatus {
    #[serde(flatten)]
    pub cluster: StatusReport,
    #[serde(rename = "config_dir")]
    pub config_directory: PathBuf,
    pub processes: Vec<ProcessStatus>,
}

#[derive(Clone, Debug, Serialize)]
pub struct ProcessStatus {
    pub name: String,
    pub role: ProcessRole,
    /// `None` for a stopped process.
    pub pid: Option<i32>,
    /// For a mount, its mountpoint.
    #[serde(rename = "data_dir")]
    pub data_directory: PathBuf,
    pub log_file: PathBuf,
    pub metrics_address: SocketAddr,
}

impl fmt::Display for LocalStatus {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.cluster.write_summary(output)?;
        writeln!(output, "config:   {}", self.config_directory.display())?;
        let rows = self.processes.iter().map(|process| {
            [
                process.name.clone(),
                process.pid.map_or("stopped".to_owned(), |pid| pid.to_string()),
                format!("http://{}/metrics", process.metrics_address),
                process.data_directory.display().to_string(),
            ]
        });
        write_table(output, ["NAME", "PID", "METRICS", "DIRECTORY"], rows)
    }
}
