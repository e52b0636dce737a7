//! Continues the sessions of a mount in its next process, and with them its locks, pins and trees.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use stripefold_platform::Instant;
use stripefold_protocol::clients::FenceReason;
use stripefold_protocol::metadata::SessionTerms;
use stripefold_protocol::{CacheId, ClientId, InodeId, Result, ShardId, Timestamp};
use tokio::sync::OwnedRwLockWriteGuard;

use super::{Sequences, Session, SessionState};
use crate::cache::SavedCache;
use crate::metadata::Metadata;
use crate::page_cache::KernelFile;

/// More mutation numbers and stripe ids than background tasks can take before their process ends (I1).
const SKIPPED_NUMBER_COUNT: u64 = 1 << 20;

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

#[derive(Serialize, Deserialize)]
struct SavedSession {
    terms: SessionTerms,
    next_mutation: u64,
    next_stripe: u64,
    pinned_inodes: Vec<InodeId>,
}

/// No mutation or session starts until this is dropped.
pub(crate) struct MutationPause {
    sessions: Vec<Arc<Session>>,
    _session_gate: OwnedRwLockWriteGuard<()>,
}

impl Drop for MutationPause {
    fn drop(&mut self) {
        self.sessions.iter().for_each(|session| session.state.lock().is_paused = false);
    }
}

impl Session {
    fn save_state(&self) -> SavedSession {
        let granted_bytes = self.grant.get_remaining_bytes();
        let pinned_inodes = self.pinned_inodes.lock().keys().copied().collect();
        let state = self.state.lock();
        SavedSession {
            terms: SessionTerms { granted_bytes, staging_credit_bytes: 0, ..self.terms },
            next_mutation: state.mutations.next + SKIPPED_NUMBER_COUNT,
            next_stripe: state.stripes.next + SKIPPED_NUMBER_COUNT,
            pinned_inodes,
        }
    }

    /// All earlier numbers count as abandoned, so the next mutation fences those still in flight.
    fn restore_state(saved: SavedSession) -> Arc<Self> {
        let [mutations, stripes] = [saved.next_mutation, saved.next_stripe].map(|next| Sequences {
            next,
            abandoned_end: next,
            ..Sequences::default()
        });
        let session =
            Self::new(saved.terms, SessionState { mutations, stripes, ..Default::default() });
        let pins = saved.pinned_inodes.into_iter().map(|inode| (inode, false));
        *session.pinned_inodes.lock() = BTreeMap::from_iter(pins);
        session
    }
}

impl Metadata {
    pub async fn pause_mutations(&self) -> Result<MutationPause> {
        self.check_restartable()?;
        let _session_gate = self.session_gate.clone().write_owned().await;
        let sessions =
            self.iterate_sessions().inspect(|session| session.state.lock().is_paused = true);
        Ok(MutationPause { sessions: sessions.collect(), _session_gate })
    }

    /// Even with `should_end_fence`, a fence lasts while a process relies on a lost lock.
    pub fn save_state(self: &Arc<Self>, should_end_fence: bool) -> SavedMetadata {
        let shards = self.iterate_shards().map(|shard| {
            self.access_cache(shard.id, |cache| SavedShard {
                id: shard.id,
                seen_index: self.get_seen_index(shard.id),
                session: shard.session.get_session().map(|session| session.save_state()),
                cache: cache.save_state(),
            })
        });
        let is_settled = |session: Arc<Session>| {
            let SessionState { mutations, is_paused, .. } = &*session.state.lock();
            *is_paused
                && mutations.pending.is_empty()
                && mutations.logged_watermark >= mutations.abandoned_end
        };
        let fence = self.find_fence();
        let is_unreported =
            fence.is_some() && (!should_end_fence || self.find_lock_session(|_| true).is_some());
        let records = LossRecords { is_unreported, ids: Vec::new() };
        // The shards refuse the id of an evicted client.
        let (client, cache) = match fence {
            Some(_) => (ClientId(self.get_runtime().generate_u64()), None),
            None => {
                let cache = self.iterate_sessions().all(is_settled).then(|| self.get_cache_id());
                (self.identity.lock().id, cache)
            }
        };
        SavedMetadata {
            client,
            cache,
            shards: shards.collect(),
            latest_time: self.clock.get_latest_time(),
            losses: SavedLosses { records, ..SavedLosses::default() },
            kernel_files: self.page_cache.save_state(),
        }
    }

    pub fn restore_state(self: &Arc<Self>, saved: SavedMetadata) {
        self.identity.lock().id = saved.client;
        saved.cache.inspect(|cache| self.cache_id.store(cache.0, Ordering::SeqCst));
        self.clock.observe_time(saved.latest_time);
        self.page_cache.restore_state(saved.kernel_files);
        for SavedShard { id, seen_index, session, cache: saved_cache } in saved.shards {
            self.observe_index(id, seen_index);
            let (slot, session) =
                (&self.get_shard(id).session, session.map(Session::restore_state));
            let handle = session.as_ref().map(|session| {
                session.state.lock().last_mutation_time = self.get_runtime().now();
                session.get_handle()
            });
            self.access_cache(id, |cache| {
                slot.is_polled.store(true, Ordering::SeqCst);
                cache.set_session(handle.map(|handle| handle.id), Instant::default());
                cache.restore_state(saved_cache);
                cache.require_term();
                *slot.current.lock() = session;
            });
            handle.into_iter().for_each(|handle| self.start_renewing(handle));
        }
        if saved.losses.records.is_unreported {
            self.fence_client(FenceReason::LostChanges);
        }
    }

    /// The restored session with `terms`, or else an expired one.
    pub fn resolve_saved_session(&self, terms: SessionTerms) -> Arc<Session> {
        self.find_session(terms.session).unwrap_or_else(|| {
            let session = Session::new(terms, SessionState::default());
            session.is_expired.store(true, Ordering::Release);
            session
        })
    }
}
