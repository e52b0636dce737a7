//! Calls on whole trees: snapshots, clones, imports, removal, policies and usage.

mod capture;
mod images;
mod import;
mod policies;
mod removal;
mod snapshots;
mod temporary_trees;
mod tree_writes;
mod usage;

pub use self::import::{ImportRecord, MAX_IMPORT_PATH_LENGTH, TreeImport};
pub use self::removal::wait_for_removals;
pub(crate) use self::removal::wait_for_shard_deletion;
pub use self::temporary_trees::TemporaryTreeHandle;
pub use self::usage::UsageReport;
use super::Client;

/// A client's calls on whole trees. They keep no state, and no call on a single file uses them.
#[derive(Clone, Copy)]
pub struct Trees<'a> {
    client: &'a Client,
}

impl Client {
    pub fn get_trees(&self) -> Trees<'_> {
        Trees { client: self }
    }
}
