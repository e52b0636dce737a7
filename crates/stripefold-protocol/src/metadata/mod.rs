//! Requests to the leader of a metadata shard.

mod mutation;
mod query;
mod session;

pub use mutation::*;
pub use query::*;
pub use session::*;
