//! Runs the production metadata, storage and client logic in a seeded simulation.
//!
//! [`run_seed`] runs random workloads under random faults. [`SimulatedCluster`] is the base for
//! scenario tests.

mod availability;
pub mod checks;
mod clients;
mod cluster;
pub mod counters;
mod faults;
pub mod fuzzing;
mod history;
pub mod kernel;
mod lease_cache;
mod mount;
mod plan;
mod procedures;
mod recovery;
mod register;
mod run;
mod tree_model;
mod tuning;
mod workloads;

pub use cluster::{ClusterOptions, SimulatedCluster, SimulatedNode};
pub use faults::FaultKind;
pub use lease_cache::LocalChange;
pub use mount::{Location, OpenHandle, SimulatedMount, create_location, describe_new_inode};
pub use plan::Overrides;
pub use procedures::{Procedure, erase_metadata_disks, upgrade_nodes};
pub use recovery::Operator;
pub use run::{FIRST_RECOVERY_FAULT_SEED, Report, run_seed};
pub use tree_model::{FileModel, TreeModel, locate_path, resolve_path};
pub use workloads::{
    KernelJobs, KernelNames, WorkloadKind, generate_content, generate_random_bytes, read_snapshot,
};
