//! Metadata node: namespace, extent maps, sessions, leases and locks.
//!
//! `stripefold-shard` is the deterministic state machine that every replica of a shard runs. `leader` is the
//! part that needs clocks and the network, and runs only on the shard's leader.

mod clock;
mod guard;
mod inline_budget;
mod leader;
mod node;
pub mod recovery;
mod requests;
mod routes;
mod shard_metrics;
mod shards;
mod slew_file;
mod space;
mod stripe_states;

pub use node::{MetadataNode, start_metadata_node};
pub use requests::{PushUsage, RaiseChangeBarriers};
pub use stripefold_shard::UsageBatch;
