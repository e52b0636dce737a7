//! Seeded, verified workloads for mounted directories and for the client library.

// Proving `Send` for the client's futures can exceed the default.
#![recursion_limit = "256"]

mod arguments;
mod barrier;
mod build;
mod content;
mod costs;
mod farm;
mod file_system;
mod gateway;
mod job;
mod library;
mod measurements;
mod mounted;
mod namespace;
mod pacer;
mod report;
mod runner;
mod timed_steps;
mod worker;
mod workloads;

pub use arguments::{BuildArguments, MergeArguments, RunArguments, Workload};
pub use build::run_build;
pub use content::ContentKey;
pub use costs::{Costs, MeasuredProcess};
pub use farm::FarmCommand;
pub use file_system::{FileSystem, OpenMode};
pub use gateway::{GatewayArguments, sign_request};
pub use job::{JobArguments, run_job};
pub use library::connect_clients;
pub use mounted::MountedDirectory;
pub use namespace::{NamespaceArguments, run_namespace_workload};
pub use report::{PhaseReport, Report, merge_reports};
pub use runner::run_workloads;
