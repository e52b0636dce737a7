//! Seeded in-memory implementation of the platform interfaces.
//!
//! A simulation runs on the calling thread in virtual time, and its seed determines every choice.
//!
//! ```
//! use std::time::Duration;
//! use stripefold_protocol::Role;
//! use stripefold_sim_platform::Simulation;
//!
//! Simulation::new(7).run(|world| async move {
//!     let machine = world.add_machine("a"); // Listens on addresses such as "a:7000".
//!     let platform = machine.start(Role::Node);
//!     platform.disk.open_file("log").unwrap();
//!     platform.disk.sync_directory().await.unwrap();
//!     world.sleep(Duration::from_secs(3600)).await;
//!     machine.cut_power();
//!     assert_eq!(machine.start(Role::Node).disk.list_files().unwrap(), ["log"]);
//! });
//! ```
//!
//! `STRIPEFOLD_SIM_LOG=debug` (a `tracing` filter) prints log lines with virtual time and machine.

mod diagnostics;
mod disk;
mod executor;
mod machine;
mod network;
mod process;
mod world;

pub use disk::{DiskCounters, DiskSnapshot, SimulatedDisk};
pub use machine::{CrashKind, Machine};
pub use network::SimulatedNetwork;
pub use world::{Simulation, World};
