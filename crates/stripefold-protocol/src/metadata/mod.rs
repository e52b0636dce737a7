//! Requests to the leader of a metadata shard.

mod attributes;
mod lock;
mod log;
mod mutation;
mod query;
mod session;
mod tree;

pub use attributes::*;
pub use lock::*;
pub use log::*;
pub use mutation::*;
pub use query::*;
pub use session::*;
pub use tree::*;
