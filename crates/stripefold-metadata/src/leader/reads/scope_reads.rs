//! A directory leaves a client's subtree when its move returns, although the guards of all nodes
//! cache the parents of directories.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rustc_hash::FxHashSet;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::Effects;
use stripefold_protocol::timing::MAX_SCOPE_CHECK_AGE;
use stripefold_protocol::{FileKind, InodeId, NodeKind, Result};

use crate::leader::Leader;
use crate::requests::{InvalidateScopes, NamedInode};

/// The inodes that guards have read, for at least `MAX_SCOPE_CHECK_AGE`.
#[derive(Default)]
pub struct ScopeReads {
    generations: [FxHashSet<InodeId>; 2],
    generation_end: Instant,
    /// Until then a guard can have any directory from the previous leader.
    inheritance_end: Instant,
}

impl ScopeReads {
    pub fn new(now: Instant) -> Self {
        Self { inheritance_end: now + MAX_SCOPE_CHECK_AGE, ..Self::default() }
    }

    fn expire_reads(&mut self, now: Instant) {
        if now >= self.generation_end {
            self.generations = [Default::default(), std::mem::take(&mut self.generations[0])];
            self.generation_end = now + MAX_SCOPE_CHECK_AGE;
        }
    }

    /// How long a guard can still use `directory`.
    fn get_remaining_time(&mut self, directory: InodeId, now: Instant) -> Duration {
        self.expire_reads(now);
        let is_read = self.generations.iter().any(|ids| ids.contains(&directory));
        if is_read { MAX_SCOPE_CHECK_AGE } else { self.inheritance_end - now }
    }
}

/// The directories to which a mutation has given another parent.
pub fn list_moved_directories(effects: &Effects) -> Vec<InodeId> {
    let changes = &effects.entries;
    let is_move = changes.iter().any(|change| change.directory != changes[0].directory);
    let entries = changes.iter().filter_map(|change| change.entry);
    let directories = entries.filter(|entry| is_move && entry.kind == FileKind::Directory);
    directories.map(|entry| entry.inode).collect()
}

impl Leader {
    pub async fn read_named_inode(self: &Arc<Self>, id: InodeId) -> Result<Option<NamedInode>> {
        self.record_scope_read(id);
        let query = self.query(move |reader| {
            reader
                .read_inode(id)?
                .map(|inode| Ok((inode, reader.read_stored_name_counts(id)?)))
                .transpose()
        });
        Ok(query.await?.value)
    }

    /// Call it before a guard reads `inode`.
    pub fn record_scope_read(&self, inode: InodeId) {
        let mut reads = self.reads.scope_reads.lock();
        reads.expire_reads(self.runtime.now());
        reads.generations[0].insert(inode);
    }

    /// Returns once no guard uses the previous parent of `directory`, if that is in this shard.
    pub async fn invalidate_scopes(&self, directory: InodeId) {
        let now = self.runtime.now();
        let timeout = self.reads.scope_reads.lock().get_remaining_time(directory, now);
        if timeout.is_zero() || directory.get_shard() != self.shard {
            return;
        }
        let map = self.cluster.get_map();
        let mut calls = Vec::new();
        for (id, _) in map.nodes.iter().filter(|(_, node)| node.kind == NodeKind::Metadata) {
            calls.push(self.cluster.call_node(*id, &InvalidateScopes, timeout));
        }
        if join_all(calls).await.iter().any(Result::is_err) {
            self.runtime.sleep_until(now + timeout).await;
        }
    }
}
