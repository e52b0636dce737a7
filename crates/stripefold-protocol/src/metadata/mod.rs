//! Requests to the leader of a metadata shard.

mod access_times;
mod attributes;
mod barrier_check;
mod capture;
mod clock;
mod lock;
mod log;
mod mutation;
mod name_queue;
mod policy;
mod query;
mod rename_reservation;
mod session;
mod snapshot;
mod temporary_tree;
mod tree;
mod watch;

pub use access_times::*;
pub use attributes::*;
pub use barrier_check::*;
pub use capture::*;
pub use clock::*;
pub use lock::*;
pub use log::*;
pub use mutation::*;
pub use name_queue::*;
pub use policy::*;
pub use query::*;
pub use rename_reservation::*;
pub use session::*;
pub use snapshot::*;
pub use temporary_tree::*;
pub use tree::*;
pub use watch::*;
