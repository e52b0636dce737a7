//! Tests of whole commands, on shards without Raft.

pub mod cluster;
mod extent_moves;
mod files;
mod golden;
mod limits;
pub mod namespace;
mod stripes;
mod transactions;
mod write_leases;
