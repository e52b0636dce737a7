//! Cluster membership, failure detection and placement.
//!
//! - `member` runs on every metadata node: identity, founding, the cached map and local replicas.
//! - `leader` runs on the leader of the controller group: heartbeats, operator requests, status.
//! - `planning` holds the decisions, as functions that edit a copy of the replicated `state`.

mod leader;
mod member;
mod messages;
mod planning;
pub mod recovery;
mod state;
mod version_1;

pub use member::{BusyShards, Member};
