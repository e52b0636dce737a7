//! Renames whose source is locked before their target is known. See docs/design/metadata.md.
//! All of it needs [`crate::Feature::RenameReservations`].

use serde::{Deserialize, Serialize};

use super::Versioned;
use crate::{CacheId, Inode, InodeId, Name, Role, ShardId, define_request};

/// A regular file whose inode and name are in the same shard of a split directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenameSource {
    pub directory: InodeId,
    pub name: Name,
    pub inode: InodeId,
}

/// Locks the name of `source`, or returns `None`. Without an [`EndReservation`] the lock lasts for
/// [`RESERVATION_TERM`](crate::timing::RESERVATION_TERM) at least.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReserveRename {
    pub source: RenameSource,
    pub cache: CacheId,
}
define_request!(7800, ReserveRename => Versioned<Option<Reservation>>, Role::ANY);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reservation {
    pub transaction: u64,
    /// The file, if it is leased as by [`super::LookupAndLease`].
    pub leased_inode: Option<Inode>,
}

/// Gives the source of a reservation a new name in its directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReservedRename {
    pub source: RenameSource,
    pub transaction: u64,
    /// The index in the reply to [`ReserveRename`].
    pub index: u64,
    pub target_name: Name,
}

/// Unlocks or removes the source. `is_renamed` is false only if no [`ReservedRename`] of `transaction`
/// has taken effect or ever will. A client that cannot tell sends nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndReservation {
    pub shard: ShardId,
    pub transaction: u64,
    pub cache: CacheId,
    pub is_renamed: bool,
}
define_request!(7801, EndReservation => (), Role::ANY);
