//! The context in which a query is answered.

use stripefold_protocol::{InodeId, Name};

use crate::ShardState;
use crate::records::store::RecordStore;

pub enum Prefetch {
    /// The directory, the entry and the entry's inode.
    Name(InodeId, Name),
    Directory(InodeId),
    Inode(InodeId),
    /// The inode and the reference counts of its stripes.
    Stripes(InodeId),
    /// The inode and each name that it has in its image, which a change of its size needs.
    Links(InodeId),
}

/// A shard's state between two log entries. A read that meets a locked entry fails with `Conflict`.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub state: &'a ShardState,
    pub store: RecordStore<'a>,
    pub index: u64,
}
