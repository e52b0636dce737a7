//! The queues of the mutations that contend for a name. See docs/design/metadata.md.
//! The requests need [`crate::Feature::ContentionQueues`].

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Operation, ReservedRename, TemporaryTree};
use crate::{CacheId, InodeId, Name, Role, ShardId, Timestamp, define_request};

/// The longest time for which a leader holds a [`WaitForName`].
pub const NAME_POLL_DURATION: Duration = Duration::from_secs(1);
/// A mutation leaves a queue this long after its last [`WaitForName`] has arrived.
pub const NAME_QUEUE_TIMEOUT: Duration = NAME_POLL_DURATION.saturating_mul(3);

/// Identifies a mutation in the queue of one name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NameWaiter {
    pub shard: ShardId,
    pub directory: InodeId,
    pub name: Name,
    /// Random. It orders equal times.
    pub id: u64,
    /// Orders the queue. A mutation takes it from its first reply, and uses it for both of its names.
    pub ticket: Option<Timestamp>,
}

/// Adds `waiter` to its queue, and returns once it is the first. From then on only `cache` can lock the name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForName {
    pub waiter: NameWaiter,
    pub cache: CacheId,
}
define_request!(7900, WaitForName => NameQueueStatus, Role::ANY);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NameQueueStatus {
    pub ticket: Timestamp,
    pub is_first: bool,
    /// Another mutation of the queue has got its result since the previous reply.
    pub has_advanced: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaveNameQueue {
    pub waiter: NameWaiter,
    /// The mutation has succeeded, or was refused with an errno.
    pub has_result: bool,
}
define_request!(7901, LeaveNameQueue => (), Role::ANY);

/// The name that `operation` in `shard` removes and the name that it adds, each with its shard and
/// directory.
pub fn list_changed_names(
    shard: ShardId,
    operation: &Operation,
) -> [Option<(ShardId, InodeId, &Name)>; 2] {
    match operation {
        Operation::Create { directory, name, .. }
        | Operation::MakeDirectory { directory, name, .. }
        | Operation::CreateTemporaryTree(TemporaryTree { directory, name, .. }, _)
        | Operation::AttachImage { directory, name, .. }
        | Operation::Link { directory, name, .. } => [None, Some((shard, *directory, name))],
        Operation::CreateWholeFile(file) => [None, Some((shard, file.directory, &file.name))],
        Operation::Unlink { directory, name }
        | Operation::RemoveExpected { directory, name, .. }
        | Operation::RemoveDirectory { directory, name }
        | Operation::RemoveTree { directory, name, .. } => [Some((shard, *directory, name)), None],
        Operation::Rename(rename) | Operation::RenameExpected(rename, _) => [
            Some((shard, rename.source_directory, &rename.source_name)),
            Some((rename.target_shard, rename.target_directory, &rename.target_name)),
        ],
        Operation::CompleteRename(ReservedRename { source, target_name, .. }) => [
            Some((source.inode.get_shard(), source.directory, &source.name)),
            Some((shard, source.directory, target_name)),
        ],
        _ => [None, None],
    }
}
