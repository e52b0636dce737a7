//! Inodes and directories, with the leases and the usage that each change of them updates.

pub(crate) mod access_times;
pub(crate) mod copies;
pub(crate) mod cycle_checks;
pub(crate) mod directories;
pub(crate) mod file_uses;
pub(crate) mod hard_links;
pub(crate) mod inodes;
pub(crate) mod leases;
pub(crate) mod placement;
pub(crate) mod policies;
pub(crate) mod splits;
pub(crate) mod usage;
