//! The leases under which clients cache and change directories.

pub(crate) mod ownership;
pub(crate) mod read_leases;
pub(crate) mod tree_leases;
pub(crate) mod write_leases;
