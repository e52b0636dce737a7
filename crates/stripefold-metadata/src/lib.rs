//! Metadata node: namespace, extent maps, sessions, leases and locks.
//!
//! `stripefold-shard` is the deterministic state machine that every replica of a shard runs. `leader` is the
//! part that needs clocks and the network, and runs only on the shard's leader.

mod client_routes;
mod clock;
mod combining_routes;
mod guard;
mod leader;
mod node;
pub mod recovery;
mod renewal_routes;
mod requests;
mod routes;
mod scope_routes;
mod shard_metrics;
mod space;
mod stripe_states;

pub use node::{MetadataNode, start_metadata_node};
pub use requests::PushUsage;
pub use stripefold_shard::UsageBatch;
