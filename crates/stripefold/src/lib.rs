//! The commands of the `stripefold` binary, and the local cluster that its tests use.

/// Like `println!`, but returns an error from the caller if standard output is closed.
macro_rules! print_line {
    ($($argument:tt)*) => {{
        use std::io::Write;
        writeln!(std::io::stdout(), $($argument)*)?
    }};
}

pub mod config;
pub mod demo;
pub mod local;
pub mod monitoring;
pub mod snapshot;
pub mod status;
pub mod tree;

mod admin;
mod bench;
mod copy;
mod credential_reload;
mod daemon;
mod data_directory;
mod disk_cache;
mod files;
mod founding_marker;
mod gateway;
mod generate;
mod history;
mod huge_pages;
mod import;
mod init;
mod interrupt;
mod log_filter;
mod log_output;
mod mount;
mod mount_helper;
mod mount_restart;
mod node;
mod policy;
mod refusals;
mod stop_signals;
mod submounts;
mod usage;
mod wait;
mod watch;
mod workspace;

pub use crate::huge_pages::disable_huge_pages;
use anyhow::Result;
pub use mount_helper::{MOUNT_HELPER_NAME, MountHelper};
use stripefold_protocol::NodeKind;

/// A shared file system for build farms, with erasure-coded data and Raft metadata.
#[derive(clap::Parser)]
#[command(name = "stripefold", version)]
pub enum Command {
    /// Build a C project on a temporary local cluster while a storage node is killed
    Demo,
    /// Run a whole cluster on this machine
    #[command(subcommand)]
    Local(local::LocalCommand),
    /// Create the configuration and the certificates of a new cluster
    Init(init::InitArguments),
    /// Run a metadata node
    Metadata(node::NodeArguments),
    /// Run a storage node
    Storage(node::NodeArguments),
    /// Mount the file system and serve it until it is unmounted
    Mount(mount::MountArguments),
    /// Replace the process of a mount with the installed binary, while its files stay open
    RestartMount(mount_restart::RestartArguments),
    /// Run a job in its own writable copy of a snapshot
    #[command(subcommand)]
    Workspace(workspace::WorkspaceCommand),
    /// Clone, import, remove, own or measure a directory tree on a mount
    #[command(subcommand)]
    Tree(tree::TreeCommand),
    /// Create, list, compare, export, delete and schedule read-only snapshots of directories on a mount
    #[command(subcommand)]
    Snapshot(snapshot::SnapshotCommand),
    /// List, download or upload files without a mount
    Files(files::FilesArguments),
    /// Serve a directory over S3 and plain HTTP
    Gateway(gateway::GatewayArguments),
    /// Limit the bytes and inodes of a directory tree on a mount
    #[command(subcommand)]
    Quota(usage::QuotaCommand),
    /// Make the cluster remove old or unused files below a directory on a mount
    #[command(subcommand)]
    Policy(policy::PolicyCommand),
    /// Show health, capacity and rebuild progress
    Status(status::StatusArguments),
    /// Wait until the health is ok
    Wait(wait::WaitArguments),
    /// Wait until a path on a mount exists, whichever machine creates it
    WaitFor(watch::WaitForArguments),
    /// Print the changes that any machine makes below a directory on a mount
    Watch(watch::WatchArguments),
    /// Change, check or inspect a cluster
    Admin(admin::AdminArguments),
    /// Measure this or any other file system with verified workloads
    #[command(subcommand)]
    Bench(bench::BenchCommand),
    /// Record what mounts return under faults, and check it against the promises
    #[command(subcommand)]
    History(history::HistoryCommand),
    /// Generate shell completions or manual pages
    #[command(subcommand)]
    Generate(generate::GenerateCommand),
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Demo => demo::run_demo(),
            Self::Local(command) => command.run(),
            Self::Init(arguments) => arguments.run(),
            Self::Metadata(arguments) => arguments.run(NodeKind::Metadata),
            Self::Storage(arguments) => arguments.run(NodeKind::Storage),
            Self::Mount(arguments) => arguments.run(),
            Self::RestartMount(arguments) => arguments.run(),
            Self::Workspace(command) => command.run(),
            Self::Tree(command) => command.run(),
            Self::Snapshot(command) => command.run(),
            Self::Files(arguments) => arguments.run(),
            Self::Gateway(arguments) => arguments.run(),
            Self::Status(arguments) => arguments.run(),
            Self::Quota(command) => command.run(),
            Self::Policy(command) => command.run(),
            Self::Wait(arguments) => arguments.run(),
            Self::WaitFor(arguments) => arguments.run(),
            Self::Watch(arguments) => arguments.run(),
            Self::Generate(command) => command.run(),
            Self::Admin(arguments) => arguments.run(),
            Self::Bench(command) => command.run(),
            Self::History(command) => command.run(),
        }
    }
}

/// True if the reader of standard output has exited, as `head` does.
pub fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<std::io::Error>().map(std::io::Error::kind)
        == Some(std::io::ErrorKind::BrokenPipe)
}
