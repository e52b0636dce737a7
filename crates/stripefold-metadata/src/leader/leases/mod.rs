//! Decides which leases to grant, and recalls write leases.

mod contention;
mod deadlocks;
mod file_leases;
mod grants;
mod handover;
mod write_leases;

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::metadata::LeaseKey;
use stripefold_protocol::{CacheId, InodeId};
use stripefold_shard::Events;

use self::contention::{ContentionTracker, RequestBursts};
use self::deadlocks::BlockedRevocations;
use self::file_leases::FileLeases;
pub use self::handover::{HandOverFileLeases, RecentFileLeases};

pub struct Leases {
    contention: Mutex<ContentionTracker>,
    bursts: Mutex<RequestBursts>,
    /// The directories whose write lease is being recalled.
    recalls: Mutex<BTreeSet<InodeId>>,
    file_leases: Arc<FileLeases>,
    blocked_revocations: BlockedRevocations,
}

impl Leases {
    pub fn new(last_inode_id: InodeId, now: Instant) -> Self {
        let file_leases = Arc::new(FileLeases::new(last_inode_id, now));
        let (contention, bursts, recalls, blocked_revocations) = Default::default();
        Self { contention, bursts, recalls, file_leases, blocked_revocations }
    }

    pub fn handle_events(&self, events: &Events, runtime: &Runtime) {
        if !events.contention.is_empty() {
            self.contention.lock().record(runtime.now(), &events.contention);
        }
        if !events.entry_changes.is_empty() {
            self.contention.lock().record_entry_changes(runtime.now(), &events.entry_changes);
        }
    }

    pub fn get_file_leases(&self) -> &FileLeases {
        &self.file_leases
    }

    pub fn is_contended(&self, now: Instant, key: LeaseKey, cache: CacheId) -> bool {
        self.contention.lock().is_contended(now, key, cache)
    }

    pub fn list_recent_writers(&self, now: Instant, directory: InodeId) -> Vec<CacheId> {
        self.contention.lock().list_recent_writers(now, directory)
    }

    pub fn remove_expired(&self, now: Instant) {
        self.contention.lock().remove_idle_keys(now);
        self.bursts.lock().remove_expired(now);
        self.file_leases.remove_expired(now);
        self.blocked_revocations.remove_expired(now);
    }
}
