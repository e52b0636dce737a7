//! `stripefold bench`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use stripefold_bench::{
    BuildArguments, FarmCommand, GatewayArguments, JobArguments, MeasuredProcess, MergeArguments,
    MountedDirectory, NamespaceArguments, RunArguments, connect_clients, merge_reports, run_build,
    run_job, run_namespace_workload, run_workloads,
};
use stripefold_protocol::Role;

use crate::config::ClusterOptions;
use crate::daemon::DaemonOptions;
use crate::local::{LaunchOptions, LocalCluster, ProcessRole};
use crate::status::format_lowercase;

#[derive(clap::Subcommand)]
pub enum BenchCommand {
    /// Run verified workloads on mounted directories, on the client library or on S3 gateways
    Run(Box<GeneratorArguments>),
    /// Run the same workloads on all mounts of a local cluster, and report the CPU time, context
    /// switches and packets per operation
    Cost(Box<CostArguments>),
    /// Load or use a namespace of many small files, through the client library
    Namespace(Box<NamespaceGeneratorArguments>),
    /// Extract and build a tarball on mounted directories and on a local disk
    Build(BuildArguments),
    /// Populate, build, publish, read and delete a workspace on mounted directories and on a local disk
    Job(JobArguments),
    /// Start one build job on each of many mounts at the same instant
    #[command(subcommand)]
    Farm(FarmCommand),
    /// Merge the JSON results of several generators
    Merge(MergeArguments),
}

#[derive(clap::Args)]
#[command(mut_arg("log_level", |argument| argument.default_value("warn")))]
pub struct GeneratorArguments {
    /// One directory of any file system, once per mount; repeat it or separate with commas
    #[arg(long = "mount", value_name = "DIR", value_delimiter = ',')]
    #[arg(required_unless_present_any = ["client_count", "gateway_urls"])]
    #[arg(conflicts_with_all = ["client_count", "gateway_urls"])]
    mounts: Vec<PathBuf>,
    /// Use this many independent library clients instead of mounts
    #[arg(long = "clients", value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    #[arg(conflicts_with = "gateway_urls")]
    client_count: Option<u16>,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    workloads: RunArguments,
    #[command(flatten)]
    gateways: GatewayArguments,
    #[command(flatten)]
    daemon: DaemonOptions,
}

#[derive(clap::Args)]
#[command(mut_arg("log_level", |argument| argument.default_value("warn")))]
pub struct CostArguments {
    /// The directory of a running cluster from `stripefold local up`
    #[arg(long = "state-dir", value_name = "DIR")]
    state_directory: PathBuf,
    #[command(flatten)]
    workloads: RunArguments,
    #[command(flatten)]
    daemon: DaemonOptions,
}

#[derive(clap::Args)]
pub struct NamespaceGeneratorArguments {
    /// Clients, each with its own cache, sessions and connections
    #[arg(long = "clients", value_name = "COUNT", default_value = "16", value_parser = 1..=4096)]
    client_count: i64,
    #[command(flatten)]
    workload: NamespaceArguments,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    daemon: DaemonOptions,
}

impl BenchCommand {
    pub fn run(self) -> Result<()> {
        crate::huge_pages::restore_huge_pages();
        match self {
            Self::Run(arguments) => arguments.run(),
            Self::Cost(arguments) => arguments.run(),
            Self::Namespace(arguments) => arguments.run(),
            Self::Build(arguments) => run_build(&arguments),
            Self::Job(arguments) => run_job(&arguments),
            Self::Farm(command) => command.run(),
            Self::Merge(arguments) => merge_reports(&arguments).map(drop),
        }
    }
}

impl GeneratorArguments {
    fn run(self) -> Result<()> {
        self.daemon.run_daemon("bench", async |_| {
            if let Some(gateways) = self.gateways.create_clients()? {
                return run_workloads(self.workloads, gateways).await.map(drop);
            }
            let Some(client_count) = self.client_count else {
                let mounts = self.mounts.iter().map(|path| MountedDirectory::open(path));
                return run_workloads(self.workloads, mounts.collect::<Result<_>>()?)
                    .await
                    .map(drop);
            };
            let network = self.cluster.create_network(&[Role::Client, Role::Admin])?;
            let clients =
                connect_clients(self.cluster.load_config()?, network, client_count.into()).await?;
            run_workloads(self.workloads, clients).await.map(drop)
        })
    }
}

impl CostArguments {
    fn run(mut self) -> Result<()> {
        let cluster = LocalCluster::new(&self.state_directory, LaunchOptions::detach()?)?;
        let mut mounts = Vec::new();
        for process in cluster.list_processes()? {
            let Some(pid) = process.pid else { continue };
            let tier = format_lowercase(process.role);
            self.workloads.measured_processes.push(MeasuredProcess { tier, pid });
            if process.role == ProcessRole::Mount {
                mounts.push(MountedDirectory::open(&process.data_directory)?);
            }
        }
        ensure!(!mounts.is_empty(), "{} has no running mount", self.state_directory.display());
        self.daemon
            .run_daemon("bench", async |_| run_workloads(self.workloads, mounts).await.map(drop))
    }
}

impl NamespaceGeneratorArguments {
    fn run(self) -> Result<()> {
        self.daemon.run_daemon("bench", async |_| {
            let network = self.cluster.create_network(&[Role::Client, Role::Admin])?;
            let config = self.cluster.load_config()?;
            let clients = connect_clients(config, network, self.client_count as usize).await?;
            run_namespace_workload(self.workload, clients).await
        })
    }
}
