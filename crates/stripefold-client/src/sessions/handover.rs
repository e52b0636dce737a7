//! Continues the sessions of a mount in its next process, and with them its locks, pins and trees.

use std::sync::Arc;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use stripefold_platform::Instant;
use stripefold_protocol::clients::FenceReason;
use stripefold_protocol::metadata::SessionTerms;
use stripefold_protocol::{CacheId, ClientId, InodeId, Result, ShardId, Timestamp};
use tokio::sync::OwnedRwLockWriteGuard;

use super::session::SavedSession;
use super::{Session, Sessions};
use crate::cache::SavedCache;
use crate::page_cache::{KernelFile, PageCacheVersions};

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedMetadata {
    client: ClientId,
    /// With a new id, the shards would take the own recent changes for contention. `None` if a
    /// mutation can still take effect, since it would not revoke the leases of this id.
    cache: Option<CacheId>,
    shards: Vec<SavedShard>,
    latest_time: Timestamp,
    losses: SavedLosses,
    kernel_files: Vec<(InodeId, KernelFile)>,
}

/// A fence that outlasts the restart. The lists are empty, but release 0.4.0 refuses a state without them.
#[derive(Default, Serialize, Deserialize)]
struct SavedLosses {
    records: LossRecords,
    create_ids: Vec<InodeId>,
}

#[derive(Default, Serialize, Deserialize)]
struct LossRecords {
    is_unreported: bool,
    ids: Vec<InodeId>,
}

#[derive(Serialize, Deserialize)]
struct SavedShard {
    id: ShardId,
    seen_index: u64,
    session: Option<SavedSession>,
    cache: SavedCache,
}

/// No mutation or session starts, and no lease is returned, until this is dropped.
pub(crate) struct MutationPause {
    sessions: Vec<Arc<Session>>,
    _opening_lock: OwnedRwLockWriteGuard<()>,
}

impl Drop for MutationPause {
    fn drop(&mut self) {
        self.sessions.iter().for_each(|session| session.set_paused(false));
    }
}

impl Sessions {
    pub async fn pause_mutations(&self) -> Result<MutationPause> {
        self.check_restartable()?;
        let _opening_lock = self.opening_lock.clone().write_owned().await;
        let sessions = self.iterate_sessions().inspect(|session| session.set_paused(true));
        Ok(MutationPause { sessions: sessions.collect(), _opening_lock })
    }

    /// Call it between giving up a lease and telling the shard. A saved state can still have that lease.
    pub async fn wait_while_paused(&self) {
        drop(self.opening_lock.read().await);
    }

    /// Even with `should_end_fence`, a fence lasts while a process relies on a lost lock.
    pub fn save_state(
        &self,
        page_cache: &PageCacheVersions,
        mappable_files: &FxHashSet<InodeId>,
        should_end_fence: bool,
    ) -> SavedMetadata {
        let shards = self.cache.iterate_shards().map(|shard| {
            self.cache.access_shard(shard, |cache| SavedShard {
                id: shard,
                seen_index: self.cache.get_seen_index(shard),
                session: self.find_shard_session(shard).map(|session| session.save_state()),
                cache: cache.save_state(mappable_files),
            })
        });
        let fence = self.find_fence();
        let is_unreported =
            fence.is_some() && (!should_end_fence || self.find_lock_session(|_| true).is_some());
        let records = LossRecords { is_unreported, ids: Vec::new() };
        // The shards refuse the id of an evicted client.
        let (client, cache) = match fence {
            Some(_) => (ClientId(self.context.get_runtime().generate_u64()), None),
            None => {
                let cache = self
                    .iterate_sessions()
                    .all(|session| session.is_quiescent())
                    .then(|| self.cache.get_cache_id());
                (self.identity.lock().id, cache)
            }
        };
        SavedMetadata {
            client,
            cache,
            shards: shards.collect(),
            latest_time: self.context.clock.get_latest_time(),
            losses: SavedLosses { records, ..SavedLosses::default() },
            kernel_files: page_cache.save_state(),
        }
    }

    pub fn restore_state(self: &Arc<Self>, saved: SavedMetadata, page_cache: &PageCacheVersions) {
        self.identity.lock().id = saved.client;
        saved.cache.inspect(|cache| self.cache.set_cache_id(*cache));
        self.context.clock.observe_time(saved.latest_time);
        page_cache.restore_state(saved.kernel_files);
        for SavedShard { id, seen_index, session, cache: saved_cache } in saved.shards {
            self.cache.observe_index(id, seen_index);
            let session = session
                .map(|saved| Session::restore_state(saved, self.context.get_runtime().now()));
            let handle = session.as_ref().map(|session| session.get_handle());
            self.cache.access_shard(id, |cache| {
                self.cache.set_polled(id, true);
                cache.set_session(handle.map(|handle| handle.id), Instant::default());
                cache.restore_state(saved_cache);
                cache.require_term();
                *self.get_slot(id).current.lock() = session;
            });
            handle.into_iter().for_each(|handle| self.start_renewing(handle));
        }
        if saved.losses.records.is_unreported {
            self.fence_client(FenceReason::LostChanges);
        }
    }

    /// The restored session with `terms`, or else an expired one.
    pub fn resolve_saved_session(&self, terms: SessionTerms) -> Arc<Session> {
        self.find_session(terms.session).unwrap_or_else(|| Session::create_expired(terms))
    }
}
