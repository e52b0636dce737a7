//! Notifications of committed changes, for which no writer waits. See docs/design/watches.md.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{FoundEntry, GetInodes, Lookup, Versioned};
use crate::{Inode, InodeId, Role, ShardId, define_request};

/// The limit for one client.
pub const MAX_WATCH_KEY_COUNT: usize = 65_536;
/// A poll without a change returns after this time.
pub const WATCH_POLL_DURATION: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum WatchKey {
    /// A directory's inode, its names, and the files that were created in it.
    Contents(InodeId),
    /// The name with this hash in a directory.
    Name(InodeId, u64),
    /// The move of a directory's names to other shards.
    Split(InodeId),
    File(InodeId),
}

impl WatchKey {
    pub fn get_inode(self) -> InodeId {
        let (Self::Contents(id) | Self::Name(id, _) | Self::Split(id) | Self::File(id)) = self;
        id
    }
}

/// A point in the changes that one leader has seen. The default precedes all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WatchCursor {
    pub term: u64,
    pub sequence: u64,
}

/// Waits until one of `keys` can have changed since its cursor. Returns those that can, and a cursor up
/// to which the others are unchanged. It ends an earlier poll with the same `poller`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollChanges {
    pub shard: ShardId,
    pub poller: u64,
    pub keys: Vec<(WatchKey, WatchCursor)>,
}
define_request!(5810, PollChanges => (Vec<WatchKey>, WatchCursor), Role::ANY);

/// Like [`Lookup`], but recalls no write lease. Returns once the sender's cache cannot deny the entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LookupCommitted(pub Lookup);
define_request!(5811, LookupCommitted => Versioned<Option<FoundEntry>>, Role::ANY);

/// Like [`GetInodes`], but recalls no write lease. Returns once the sender's cache has no older state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCommittedInodes(pub GetInodes);
define_request!(5812, GetCommittedInodes => Versioned<Vec<Option<Inode>>>, Role::ANY);
