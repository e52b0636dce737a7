//! The state machine of one directory.
//!
//! A name that the kernel may cache without a lease is a [`Hazard`]. The attributes of a directory with
//! hazards have no timeout, so each path walk sends a GETATTR for its permission check, and that GETATTR
//! waits until the hazards are invalidated.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use stripefold_client::LeaseId;
use stripefold_platform::Instant;
use stripefold_protocol::{Entry, Inode, InodeId, Name};

use crate::locked_replies::LastRename;
use crate::sources::{Source, to_source_range};
use crate::{KernelId, NameInvalidation, ThreadId};

/// The lock is taken once per name, so a batch shows progress about every 100 us.
const PURGE_BATCH_LENGTH: usize = 128;

/// The concurrent lookups with which one GETATTR verifies revoked names.
const VERIFICATION_BATCH_LENGTH: usize = 64;

/// Orders the events of one mount.
pub type Sequence = u64;

/// A name that the kernel may hold under a lease.
#[derive(Clone, Copy)]
pub struct LeasedName {
    pub lease: LeaseId,
    /// `None` if the kernel has no positive dentry with a timeout.
    pub entry: Option<Entry>,
    /// The end of the lease term that the timeout was computed from.
    pub deadline: Instant,
    /// The kernel has applied its last reply by the end of this sweep period.
    pub period: u64,
    /// The longest timeout of those replies.
    pub timeout: Duration,
    /// An own change has ended the timeout, and no later reply has set one.
    pub is_replaced: bool,
}

/// What the kernel can answer for a name.
#[derive(Clone)]
pub enum CachedAnswer {
    /// `None` for an absent name.
    Target(Option<InodeId>),
    Attributes(Arc<Inode>),
}

impl CachedAnswer {
    pub fn get_target(&self) -> Option<InodeId> {
        match self {
            Self::Target(target) => *target,
            Self::Attributes(inode) => Some(inode.id),
        }
    }

    pub fn is_current(&self, current: Option<&Arc<Inode>>) -> bool {
        match self {
            Self::Target(target) => *target == current.map(|inode| inode.id),
            Self::Attributes(inode) => Some(inode) == current,
        }
    }
}

/// A change whose reply the kernel may not have applied yet.
pub struct LastChange {
    pub thread: ThreadId,
    pub arrival: Sequence,
    pub names: Vec<Name>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HazardKind {
    /// The lease of the name has ended.
    Revoked,
    /// A LOOKUP or listing can create this inode with attributes whose lease has ended.
    RevokedAttributes(KernelId),
    /// The previous state of a name that this mount is changing.
    Replaced,
    /// The name has this target and no lease. A path walk may use it after asking the shard.
    Unleased(InodeId),
    /// An `Unleased` name that has changed, and whose timeout a late reply can still restore.
    #[serde(rename = "Contradicted")]
    Mismatched,
}

/// When a hazard ends if the kernel accepts no invalidation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    /// A reply is not known to be applied, so its timeout may not have started.
    AfterReply,
    At(Instant),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Hazard {
    pub name: Name,
    pub kind: HazardKind,
    pub expiry: Expiry,
    /// A path walk that began earlier is concurrent with the change, and need not wait.
    pub start: Sequence,
    /// `None` if it is unknown, or known to be wrong.
    #[serde(skip)]
    pub answer: Option<CachedAnswer>,
    /// A helper has made the kernel revalidate the name, so only a rename can still use its dentry.
    #[serde(skip)]
    pub is_revalidated: bool,
}

impl Hazard {
    pub fn is_expired(&self, now: Instant) -> bool {
        matches!(self.expiry, Expiry::At(time) if time <= now)
    }

    pub fn find_invalidation(&self) -> Option<NameInvalidation> {
        match (self.kind, self.expiry) {
            // The kernel applies a revalidation without the directory lock.
            (HazardKind::Unleased(_), Expiry::AfterReply) => None,
            (HazardKind::Mismatched, _) => Some(NameInvalidation::Remove),
            _ => Some(NameInvalidation::Expire),
        }
    }
}

/// What a GETATTR of the directory has to do next.
pub enum GetattrAction {
    Reply,
    /// Compare the answer of each hazard with the shard's.
    Verify(Vec<(Sequence, Name, CachedAnswer)>),
    /// Only hazards with a wrong or unknown answer remain, which helpers can end.
    Revalidate,
    /// A pending change holds the directory lock, so no invalidation can run.
    WaitForChange,
    /// `can_hold_lock` is true if the waiting thread itself can be what blocks the purge.
    WaitForPurge {
        can_hold_lock: bool,
    },
}

#[derive(Default)]
pub struct Directory {
    pub names: FxHashMap<Name, LeasedName>,
    pub hazards: BTreeMap<Sequence, Hazard>,
    /// The requests that hold the directory lock for a change. The kernel sends one at a time.
    pub change_count: u32,
    /// The requests that can hold the directory lock and have waited long for the cluster.
    pub stalled_count: u32,
    /// The end of the last change.
    pub change_end: Sequence,
    /// A change or an invalidation has held the lock at this event or later.
    pub lock_event: Sequence,
    /// The kernel has applied the reply to each earlier request that held the lock.
    pub locked_reply_start: Sequence,
    /// When a revocation has first given up waiting for the lock, if nothing has got that since.
    pub block_time: Option<Instant>,
    pub last_change: Option<LastChange>,
    pub last_rename: Option<LastRename>,
    pub is_purging: bool,
    pub is_probing: bool,
    /// The last event that needs a later probe of the lock.
    pub probe_request: Sequence,
    /// Held by the GETATTR that is verifying the revoked names.
    pub verification_lock: Arc<tokio::sync::Mutex<()>>,
    /// What a rename can have resolved as its source.
    pub sources: BTreeMap<(Name, InodeId), Source>,
    /// A GETATTR of a lock holder has blocked the purge of the present hazards.
    pub has_deadlocked: bool,
    /// The last own change of the directory's times. Earlier requests get no attribute timeout.
    pub times_change: Sequence,
    /// The thread and arrival of the last request that got an attribute timeout since then. The
    /// thread is 0 if the reply to an earlier one can be unapplied too.
    pub attribute_request: Option<(ThreadId, Sequence)>,
    /// The last reply with an attribute timeout.
    pub attribute_grant: Sequence,
    /// No name gets a timeout before this time.
    pub uncached_until: Instant,
    /// Names get only short timeouts before this time.
    pub short_timeouts_until: Instant,
}

impl Directory {
    /// Also frees their slots, since the hazards and sources of the names keep the directory for longer.
    pub fn take_names(
        &mut self,
        is_selected: impl Fn(&Name, &LeasedName) -> bool,
    ) -> Vec<(Name, LeasedName)> {
        let names = self.names.extract_if(|name, record| is_selected(name, record)).collect();
        self.names.shrink_to(2 * self.names.len());
        names
    }

    /// Insertions leave the nodes of a B-tree half empty, and a walk revokes most names that it caches.
    /// The work is linear in `revoked_count`.
    pub fn compact_trees(&mut self, revoked_count: usize) {
        if self.hazards.len().max(self.sources.len()) < 2 * revoked_count {
            self.hazards = std::mem::take(&mut self.hazards).into_iter().collect();
            self.sources = std::mem::take(&mut self.sources).into_iter().collect();
        }
    }

    pub fn has_hazards(&self) -> bool {
        !self.hazards.is_empty()
    }

    pub fn suspend_caching(&mut self, end: Instant) {
        self.uncached_until = self.uncached_until.max(end);
    }

    /// The hazards that hold a GETATTR that arrived at `arrival` and has verified those in `verified`.
    pub fn list_blocking_hazards(
        &self,
        arrival: Sequence,
        verified: &FxHashSet<Sequence>,
        now: Instant,
    ) -> impl Iterator<Item = (&Sequence, &Hazard)> {
        self.hazards.iter().filter(move |(id, hazard)| {
            hazard.start <= arrival
                && !hazard.is_expired(now)
                && !hazard.is_revalidated
                && !verified.contains(id)
        })
    }

    /// If `is_verifying`, the GETATTR verifies revoked names instead of waiting for their purge.
    pub fn choose_getattr_action(
        &mut self,
        arrival: Sequence,
        verified: &FxHashSet<Sequence>,
        is_verifying: bool,
        now: Instant,
    ) -> GetattrAction {
        let (mut checks, can_hold_lock) = (Vec::new(), arrival > self.lock_event);
        let mut action = GetattrAction::Reply;
        for (&id, hazard) in self.list_blocking_hazards(arrival, verified, now) {
            let answer = match (hazard.kind, &hazard.answer) {
                (HazardKind::Unleased(inode), _) => &CachedAnswer::Target(Some(inode)),
                _ if self.change_count > 0 => return GetattrAction::WaitForChange,
                _ if !is_verifying => return GetattrAction::WaitForPurge { can_hold_lock },
                (_, Some(answer)) => answer,
                (_, None) => {
                    action = GetattrAction::Revalidate;
                    continue;
                }
            };
            if checks.len() < VERIFICATION_BATCH_LENGTH {
                checks.push((id, hazard.name.clone(), answer.clone()));
            }
        }
        self.remove_expired_hazards(now);
        if checks.is_empty() { action } else { GetattrAction::Verify(checks) }
    }

    /// The shard has shown that the answer of the hazard `id` is wrong.
    pub fn mark_mismatched(&mut self, id: Sequence) {
        if let Some(hazard) = self.hazards.get_mut(&id) {
            hazard.answer = None;
            hazard.kind = match (hazard.kind, hazard.expiry) {
                (HazardKind::Unleased(_), Expiry::AfterReply) => HazardKind::Mismatched,
                (HazardKind::Unleased(_), Expiry::At(_)) => HazardKind::Revoked,
                (kind, _) => kind,
            };
        }
    }

    /// The reply that `id` waits for is applied, so its timeout ends by `expiry_time`. Returns an
    /// inode whose attributes have to be invalidated.
    pub fn confirm_reply(&mut self, id: Sequence, expiry_time: Instant) -> Option<KernelId> {
        let hazard = self.hazards.get_mut(&id)?;
        hazard.expiry = Expiry::At(expiry_time);
        match hazard.kind {
            HazardKind::RevokedAttributes(inode) => return Some(inode),
            HazardKind::Replaced => drop(self.hazards.remove(&id)),
            HazardKind::Mismatched => hazard.kind = HazardKind::Revoked,
            HazardKind::Revoked | HazardKind::Unleased(_) => {}
        }
        None
    }

    /// A change or a notification has held the lock at `event` or later.
    pub fn record_lock(&mut self, event: Sequence) {
        self.lock_event = self.lock_event.max(event);
        self.locked_reply_start = self.locked_reply_start.max(event);
        self.block_time = None;
    }

    /// Returns the number of names that it has dropped.
    pub fn begin_change(&mut self, arrival: Sequence) -> usize {
        self.change_count += 1;
        self.record_lock(arrival);
        // The new lock holder proves that the previous change is applied.
        self.hazards.retain(|_, hazard| hazard.kind != HazardKind::Replaced);
        let name_count = self.names.len();
        for name in self.last_change.take().into_iter().flat_map(|change| change.names) {
            if self.names.get(&name).is_some_and(|record| record.is_replaced) {
                self.names.remove(&name);
            }
        }
        name_count - self.names.len()
    }

    pub fn list_purge_batch(&self) -> Vec<(Sequence, &Hazard, NameInvalidation)> {
        let hazards = self.hazards.iter();
        let batch =
            hazards.filter_map(|(id, hazard)| Some((*id, hazard, hazard.find_invalidation()?)));
        batch.take(PURGE_BATCH_LENGTH).collect()
    }

    /// The kernel has invalidated `ids`, in a batch that began at `start`.
    pub fn end_purge_batch(&mut self, ids: &[Sequence], start: Sequence) {
        self.record_lock(start);
        ids.iter().for_each(|id| drop(self.hazards.remove(id)));
    }

    pub fn remove_expired_hazards(&mut self, now: Instant) {
        let expired: Vec<_> =
            self.hazards.extract_if(.., |_, hazard| hazard.is_expired(now)).collect();
        for (_, Hazard { name, expiry, .. }) in expired {
            if let Expiry::At(time) = expiry {
                self.record_expiry(&name, time);
            }
        }
    }

    /// A timeout of `name` has ended by `time`.
    pub fn record_expiry(&mut self, name: &Name, time: Instant) {
        for (_, source) in self.sources.range_mut(to_source_range(name)) {
            source.expiry_time = source.expiry_time.max(time);
        }
    }
}
