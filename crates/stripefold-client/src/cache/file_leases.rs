//! Short leases of single files, for the directories whose own lease is not to be had.

use std::sync::Arc;
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::metadata::LeaseKey;
use stripefold_protocol::timing::FILE_LEASE_TERM;
use stripefold_protocol::{Inode, InodeId};

use super::ShardCache;

impl ShardCache {
    pub fn is_lease_refused(&self, key: LeaseKey) -> bool {
        self.context.refusals.has_refusal(key)
    }

    /// Call it after the inode of the same reply is inserted. The lease also covers a newer state.
    pub fn install_file_lease(&mut self, id: InodeId, start: Option<Instant>) {
        if let Some((cached, start)) = self.inodes.get_mut(&id).zip(start) {
            cached.file_lease_start = cached.file_lease_start.max(start);
        }
    }

    /// Includes those that are being requested.
    pub fn end_file_leases(&mut self) {
        self.file_lease_cutoff = self.now;
    }

    /// For a lease that is never revoked, and whose request was sent at `start`.
    pub fn is_short_lease_valid(&self, start: Instant, term: Duration) -> bool {
        start > self.file_lease_cutoff && self.now < start + term
    }

    /// The kernel must not cache the result, because it starts a timeout at an unknown time.
    pub fn find_leased_file(&self, id: InodeId) -> Option<Arc<Inode>> {
        let cached = self.inodes.get(&id)?;
        let is_valid = self.is_short_lease_valid(cached.file_lease_start, FILE_LEASE_TERM)
            && cached.inode.link_count > 0
            && self.log.overlay.find_inode(id).is_none();
        is_valid.then(|| cached.inode.clone())
    }
}
