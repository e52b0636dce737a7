//! The controller on real Raft and RPC in the simulator, with stand-ins for shards and storage nodes.

mod domain_outages;
mod founding;
mod harness;
mod metadata_tier;
mod mistakes;
mod settings;
mod storage_tier;
mod versions;
