//! Many Raft groups on one shared log and one shared store.
//!
//! raft-rs decides elections, replication and commitment. Timers, heartbeats, reads, snapshots and
//! storage are implemented here, per node instead of per group. See `docs/design/raft.md`.

mod acknowledgements;
mod apply;
mod cache_misses;
mod change_feed;
mod checkpoint;
mod checksum_backfill;
mod comparison;
mod deferral;
mod disk_watchdog;
#[cfg(test)]
mod election_tests;
mod empty_ranges;
mod entry;
mod entry_log;
mod executor;
mod group;
mod group_store;
mod host;
#[cfg(test)]
mod invalid_input_tests;
mod lifecycle;
mod log_record;
mod log_window;
mod log_writer;
mod members;
mod message;
mod migration;
mod node;
mod packed_pairs;
mod replica;
mod rollback;
mod round_trips;
mod scrub;
mod separate_stores;
mod snapshot;
mod snapshot_admission;
mod snapshot_source;
mod space;
mod state_store;
#[cfg(test)]
mod transfer_tests;
mod transport;
mod value_checksum;
mod witness;
mod write_set;
mod write_set_parts;

pub use apply::StateMachine;
pub use cache_misses::CacheMisses;
pub use comparison::PREFER_LEADER_KEY;
pub use executor::{Executable, Executor, Preview, TicketRequest, Urgency};
pub use group::{FollowerStatus, Group, GroupStatus, Leadership, MAX_COMMAND_LENGTH};
pub use group_store::{CapturedRange, GroupStore};
pub use host::RaftHost;
pub use lifecycle::is_damage;
pub use members::{GroupMembers, MembershipChange};
pub use migration::Upgrade;
pub use space::HostSpace;
