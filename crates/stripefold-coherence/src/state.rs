//! What the kernel may hold, and the transitions that a revocation or a thread causes.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use stripefold_client::LeaseId;
use stripefold_platform::Instant;
use stripefold_protocol::timing::MAX_KERNEL_TIMEOUT_DELAY;
use stripefold_protocol::{Inode, InodeId, Name};

use crate::aliases::Aliases;
use crate::changes::SHORT_TIMEOUTS_DURATION;
use crate::directory::{CachedAnswer, Directory, Expiry, Hazard, HazardKind, Sequence};
use crate::moved_directories::MoveAttempt;
use crate::moved_sources::LookupHistory;
use crate::{KernelId, Location, Notifications, SystemCall, ThreadId};

/// What the kernel may hold under one lease.
#[derive(Default)]
pub struct Holdings {
    pub directory: Option<KernelId>,
    pub inodes: FxHashSet<KernelId>,
}

/// An entry with a timeout in a reply.
#[derive(Clone)]
pub struct SentEntry {
    pub name: Name,
    /// `None` for an absent name.
    pub target: Option<(KernelId, Arc<Inode>)>,
    /// `None` if the name has no timeout, or has become a hazard.
    pub name_lease: Option<LeaseId>,
    pub attribute_leases: Vec<LeaseId>,
}

/// The last reply to a thread, which that thread applies when it next runs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SentReply {
    pub directory: Option<KernelId>,
    /// That of its request, or 0 if a change held the lock of `directory`, so that it cannot have.
    #[serde(skip)]
    pub arrival: Sequence,
    #[serde(skip)]
    pub entries: Vec<SentEntry>,
    /// Set if the reply can revalidate a dentry: its inode, and each location that it has had since.
    pub revalidation: Option<(InodeId, Vec<Location>)>,
    /// The directories whose dentries the reply puts into a parent, with or without a timeout.
    pub placements: Vec<(KernelId, KernelId)>,
    /// The hazards that depend on the application of the reply.
    pub hazards: Vec<(KernelId, Sequence)>,
    /// The longest of `entries`.
    #[serde(skip)]
    pub name_timeout: Duration,
}

impl SentReply {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.hazards.is_empty()
    }

    /// True if the reply would move the dentry of `id` out of `parent`.
    pub fn can_displace(&self, id: KernelId, parent: KernelId) -> bool {
        self.placements.iter().any(|placement| placement.0 == id && placement.1 != parent)
    }

    pub fn depends_on(&self, lease: LeaseId) -> bool {
        (self.entries.iter())
            .any(|entry| entry.name_lease == Some(lease) || entry.attribute_leases.contains(&lease))
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Thread {
    pub is_observable: bool,
    /// The arrival of its last request, or 0 if the reply to that request may have no timeout.
    pub request: Sequence,
    /// The arrival of the last request whose reply it is known to have applied.
    #[serde(skip)]
    pub applied_request: Sequence,
    /// Alive until the reply to that request is written.
    #[serde(skip)]
    pub pending_reply: Weak<()>,
    pub reply: SentReply,
    /// Set after `ESTALE`, until the call is known to have ended: its kind, if that was readable.
    pub repeated_call: Option<Option<SystemCall>>,
    /// The sweep period of that `ESTALE`.
    #[serde(skip)]
    pub repetition_period: u64,
    pub move_attempt: Option<MoveAttempt>,
    /// The name of a directory whose removal or replacement has caused that `ESTALE`.
    #[serde(skip)]
    pub repeated_removal: Option<Location>,
    #[serde(skip)]
    pub lookups: Option<LookupHistory>,
    /// Whether `/proc` hides its system call. `None` until its first change in this sweep period.
    #[serde(skip)]
    pub is_call_hidden: Option<bool>,
    /// Its GETATTRs since a revocation could not get a directory lock, if it was blocked then.
    #[serde(skip)]
    pub getattr_count_since_block: Option<u32>,
    /// Its present call has asked for no directory lock before this time.
    #[serde(skip)]
    pub unlocked_time: Instant,
    /// Alive until the reply to its GETATTR that has met hazards is written.
    #[serde(skip)]
    pub delayed_getattr: Weak<()>,
    /// The last time at which it was waiting for a GETATTR, on the kernel's clock.
    #[serde(skip)]
    pub getattr_time: Instant,
}

impl Thread {
    pub fn has_delayed_getattr(&self) -> bool {
        self.delayed_getattr.strong_count() > 0
    }

    /// True if the call `current` can be the kernel's one repetition after `ESTALE`.
    pub fn is_repeating(&self, current: Option<SystemCall>) -> bool {
        self.repeated_call
            .is_some_and(|call| call.zip(current).is_none_or(|(call, current)| call == current))
    }
}

/// What has to be done once the state is unlocked, and before the caller continues.
#[derive(Default)]
pub struct Actions {
    pub invalid_attributes: Vec<KernelId>,
    /// The hazards that end with those invalidations.
    pub ended_hazards: Vec<(KernelId, Sequence)>,
    pub purges: Vec<KernelId>,
    pub probes: Vec<KernelId>,
    /// The former dentries of directories that have an alias now.
    pub removals: Vec<Location>,
    pub has_progress: bool,
}

pub struct State {
    pub kernel: Arc<dyn Notifications>,
    pub sequence: Sequence,
    pub directories: FxHashMap<KernelId, Directory>,
    pub leases: FxHashMap<LeaseId, Holdings>,
    pub threads: FxHashMap<ThreadId, Thread>,
    pub aliases: Aliases,
    /// The pending renames between directories, which hold the kernel's rename mutex.
    pub mutex_holder_count: u32,
    /// The leased names of all directories.
    pub name_count: usize,
    /// The `sources` of all directories by inode. `None` only bounds a range.
    pub sources: BTreeSet<(InodeId, Option<Location>)>,
    /// `/proc` has hidden the system call of some thread.
    pub has_hidden_callers: bool,
    /// Before this time, a GETATTR is likely to come from a lock holder that cannot be given `ESTALE`.
    hidden_callers_until: Instant,
    pub longest_name_timeout: Duration,
    pub period: u64,
    /// The end of each recent period, the latest last.
    period_ends: VecDeque<Instant>,
    period_start: Sequence,
    /// No request that arrived earlier gets a timeout.
    pub previous_period_start: Sequence,
    pub actions: Actions,
}

impl State {
    pub fn new(kernel: Arc<dyn Notifications>) -> Self {
        Self {
            kernel,
            sequence: 0,
            directories: FxHashMap::default(),
            leases: FxHashMap::default(),
            threads: FxHashMap::default(),
            aliases: Aliases::default(),
            mutex_holder_count: 0,
            name_count: 0,
            sources: BTreeSet::new(),
            has_hidden_callers: false,
            hidden_callers_until: Instant::default(),
            longest_name_timeout: Duration::ZERO,
            period: 0,
            period_ends: VecDeque::new(),
            period_start: 0,
            previous_period_start: 0,
            actions: Actions::default(),
        }
    }

    pub fn create_sequence(&mut self) -> Sequence {
        self.sequence += 1;
        self.sequence
    }

    pub fn ensure_directory(&mut self, id: KernelId) -> &mut Directory {
        self.directories.entry(id).or_default()
    }

    pub fn has_hazards(&self, id: KernelId) -> bool {
        self.directories.get(&id).is_some_and(Directory::has_hazards)
    }

    pub fn record_hidden_caller(&mut self) {
        self.hidden_callers_until = self.kernel.read_clock() + SHORT_TIMEOUTS_DURATION.get_value();
    }

    pub fn has_recent_hidden_caller(&self) -> bool {
        self.kernel.read_clock() < self.hidden_callers_until
    }

    /// The time by which a `timeout` that has started has ended.
    pub fn compute_expiry_time(&self, timeout: Duration) -> Instant {
        self.kernel.read_clock() + timeout + MAX_KERNEL_TIMEOUT_DELAY
    }

    /// The time by which each timeout that has started at `location` has ended.
    pub fn find_expiry_time(&self, (id, name): &Location) -> Option<Instant> {
        let directory = self.directories.get(id)?;
        let hazards = directory.hazards.iter().filter(|(_, hazard)| hazard.name == *name);
        let times = hazards.filter_map(|(key, hazard)| match hazard.expiry {
            Expiry::At(time) => Some(time),
            Expiry::AfterReply => {
                let mut replies = self.threads.values().map(|thread| &thread.reply);
                let reply = replies.find(|reply| reply.hazards.contains(&(*id, *key)))?;
                Some(self.compute_expiry_time(reply.name_timeout))
            }
        });
        let record = directory.names.get(name);
        times.chain(record.map(|record| self.compute_expiry_time(record.timeout))).max()
    }

    pub fn require_getattr(&mut self, directory: KernelId) {
        if self.actions.invalid_attributes.last() != Some(&directory) {
            self.actions.invalid_attributes.push(directory);
        }
    }

    /// True if the kernel can still apply an earlier reply with the attributes of `directory`.
    pub fn has_unapplied_attributes(&self, directory: KernelId) -> bool {
        let request = self.directories.get(&directory).and_then(|state| state.attribute_request);
        request.is_some_and(|(thread, arrival)| {
            thread == 0 || self.threads.get(&thread).is_some_and(|thread| thread.request <= arrival)
        })
    }

    /// After an own change the kernel drops the times of `directory` itself, but a late reply would
    /// restore them. An invalidation prevents that, and costs the next path walk a GETATTR.
    pub fn refresh_times(&mut self, directory: KernelId) {
        if self.has_unapplied_attributes(directory) {
            self.require_getattr(directory);
        }
        let sequence = self.create_sequence();
        let directory = self.ensure_directory(directory);
        (directory.times_change, directory.attribute_request) = (sequence, None);
    }

    pub fn add_hazard(
        &mut self,
        (directory, name): Location,
        kind: HazardKind,
        expiry: Expiry,
    ) -> (Sequence, &mut Hazard) {
        self.require_getattr(directory);
        let id = self.create_sequence();
        let directory = self.ensure_directory(directory);
        directory.has_deadlocked &= directory.has_hazards();
        (
            id,
            directory.hazards.entry(id).or_insert(Hazard {
                name,
                kind,
                expiry,
                start: id,
                answer: None,
                is_revalidated: false,
            }),
        )
    }

    /// Adds hazards that depend on the last reply to a thread.
    fn add_reply_hazards(&mut self, hazards: Vec<(ThreadId, Location, HazardKind, CachedAnswer)>) {
        for (thread, location, kind, answer) in hazards {
            let (directory, (id, hazard)) =
                (location.0, self.add_hazard(location, kind, Expiry::AfterReply));
            hazard.answer = Some(answer);
            self.threads.entry(thread).or_default().reply.hazards.push((directory, id));
        }
    }

    /// The records describe the names after the last change, and the kernel can have those before it.
    fn revoke_previous_names(&mut self, directory: KernelId) {
        let Some(change) = self.ensure_directory(directory).last_change.take() else { return };
        let is_applied = change.thread != 0
            && self
                .threads
                .get(&change.thread)
                .is_some_and(|thread| thread.request > change.arrival);
        for name in change.names.iter().filter(|_| !is_applied) {
            self.add_replaced_name((directory, name.clone()), change.thread);
        }
    }

    /// Hides what the kernel holds at `location` until `thread` has applied the reply to its change.
    pub fn add_replaced_name(
        &mut self,
        location: Location,
        thread: ThreadId,
    ) -> Option<&mut Hazard> {
        let (directory, expiry) = (location.0, Expiry::At(self.find_expiry_time(&location)?));
        let (id, _) = self.add_hazard(location, HazardKind::Replaced, expiry);
        // Threads outside the PID namespace share one record.
        if thread != 0 {
            self.threads.entry(thread).or_default().reply.hazards.push((directory, id));
        }
        self.ensure_directory(directory).hazards.get_mut(&id)
    }

    /// Turns the names of `directory` that `is_revoked` accepts with their lease into hazards.
    pub fn revoke_names(
        &mut self,
        directory: KernelId,
        is_revoked: impl Fn(&Name, LeaseId) -> bool,
    ) {
        self.require_getattr(directory);
        self.revoke_previous_names(directory);
        let min_expiry_time = self.compute_expiry_time(Duration::ZERO);
        let names = self
            .ensure_directory(directory)
            .take_names(|name, record| is_revoked(name, record.lease));
        let revoked_count = names.len();
        self.name_count -= revoked_count;
        for (name, record) in names.into_iter().filter(|(_, record)| !record.is_replaced) {
            let expiry = Expiry::At(min_expiry_time + record.timeout);
            self.add_hazard((directory, name), HazardKind::Revoked, expiry).1.answer =
                Some(CachedAnswer::Target(record.entry.map(|entry| entry.inode)));
        }
        self.ensure_directory(directory).compact_trees(revoked_count);
        // A hidden caller's LOOKUP is slow while the kernel has an old name of its inode.
        if self.has_hidden_callers && !self.ensure_directory(directory).sources.is_empty() {
            self.actions.purges.push(directory);
        }

        let mut hazards = Vec::new();
        for (&id, Thread { reply, .. }) in &mut self.threads {
            for entry in reply.entries.iter_mut().filter(|_| reply.directory == Some(directory)) {
                if entry.name_lease.take_if(|lease| is_revoked(&entry.name, *lease)).is_some() {
                    let location = (directory, entry.name.clone());
                    let answer =
                        CachedAnswer::Target(entry.target.as_ref().map(|target| target.1.id));
                    hazards.push((id, location.clone(), HazardKind::Revoked, answer.clone()));
                    if let Some((inode, _)) = reply.revalidation {
                        hazards.push((id, location, HazardKind::Unleased(inode), answer));
                    }
                }
            }
        }
        self.add_reply_hazards(hazards);
        if self.has_locked_reply(directory) {
            self.actions.probes.push(directory);
        }
    }

    /// Adds a hazard for each inode in an unconfirmed reply whose directory and attribute leases
    /// `is_revoked` accepts.
    fn revoke_sent_attributes(&mut self, is_revoked: impl Fn(KernelId, &[LeaseId]) -> bool) {
        let mut hazards = Vec::new();
        for (&id, Thread { reply, .. }) in &mut self.threads {
            for entry in &mut reply.entries {
                if let Some((directory, (inode, attributes))) =
                    reply.directory.zip(entry.target.as_ref())
                    && is_revoked(directory, &entry.attribute_leases)
                {
                    entry.attribute_leases.clear();
                    hazards.push((
                        id,
                        (directory, entry.name.clone()),
                        HazardKind::RevokedAttributes(*inode),
                        CachedAnswer::Attributes(attributes.clone()),
                    ));
                    // A descriptor can reach the inode without a path walk.
                    self.actions.purges.push(directory);
                }
            }
        }
        self.add_reply_hazards(hazards);
    }

    pub fn revoke_lease(&mut self, lease: LeaseId) {
        let Some(holdings) = self.leases.remove(&lease) else { return };
        if let Some(directory) = holdings.directory {
            self.revoke_names(directory, |_, other| other == lease);
        }
        self.revoke_sent_attributes(|_, leases| leases.contains(&lease));
        self.actions.invalid_attributes.extend(holdings.inodes);
    }

    /// Leaves nothing in `directory` that a later revocation could turn into a hazard.
    pub fn revoke_directory(&mut self, directory: KernelId) {
        self.revoke_names(directory, |_, _| true);
        self.revoke_sent_attributes(|other, leases| other == directory && !leases.is_empty());
    }

    /// The dentry at `source` moves to `target`, where a late revalidation would give it a timeout.
    pub fn follow_revalidations(&mut self, moves: &[(&Location, &Location)]) {
        let mut hazards = Vec::new();
        for (&id, thread) in &mut self.threads {
            if let Some((inode, locations)) = &mut thread.reply.revalidation
                && let Some((_, target)) =
                    moves.iter().find(|(source, _)| locations.contains(source))
            {
                locations.push(Location::clone(target));
                let answer = CachedAnswer::Target(Some(*inode));
                hazards.push((id, Location::clone(target), HazardKind::Unleased(*inode), answer));
            }
        }
        self.add_reply_hazards(hazards);
    }

    /// `thread` has applied its last reply.
    pub fn confirm_reply(&mut self, thread: ThreadId) {
        let Some(thread) = self.threads.get_mut(&thread) else { return };
        thread.applied_request = thread.request;
        let SentReply { hazards, name_timeout, .. } = std::mem::take(&mut thread.reply);
        for (directory, id) in hazards {
            let expiry_time = self.compute_expiry_time(name_timeout);
            if let Some(inode) = self.ensure_directory(directory).confirm_reply(id, expiry_time) {
                self.actions.invalid_attributes.push(inode);
                self.actions.ended_hazards.push((directory, id));
            }
            self.actions.has_progress = true;
        }
    }

    /// `id` was idle while the reply to its request `request` was not pending.
    pub fn record_idle_thread(&mut self, id: ThreadId, request: Sequence) {
        if let Some(thread) = self.threads.get_mut(&id).filter(|thread| thread.request == request) {
            // A thread that has just been active can be waiting for its next request to be read.
            thread.repeated_call.take_if(|_| request < self.period_start);
            thread.getattr_count_since_block = None;
            self.confirm_reply(id);
        }
    }

    /// Starts a sweep period. Returns the first period whose names can still have a timeout.
    pub fn begin_period(&mut self) -> u64 {
        let (now, sequence) = (self.kernel.read_clock(), self.create_sequence());
        let old_request_end = std::mem::replace(&mut self.period_start, sequence);
        self.previous_period_start = old_request_end;
        self.period += 1;
        self.threads.retain(|id, thread| {
            thread
                .repeated_call
                .take_if(|_| *id == 0 && thread.repetition_period + 1 < self.period);
            let SentReply { directory, entries, .. } = &thread.reply;
            if let Some(directory) = directory.and_then(|id| self.directories.get_mut(&id)) {
                for entry in entries {
                    let name = directory.names.get_mut(&entry.name);
                    name.into_iter().for_each(|name| name.period = self.period);
                }
            }
            if thread.request < old_request_end && thread.pending_reply.strong_count() > 0 {
                thread.request = 0;
            }
            // `execve` can replace a program with a 32-bit one.
            thread.is_call_hidden = None;
            thread.request >= old_request_end
                || thread.find_source_directory().is_some()
                || thread.pending_reply.strong_count() > 0
                || !thread.reply.is_empty()
                || (thread.repeated_call.is_some() && thread.is_observable)
        });
        self.period_ends.push_back(now);
        let timeout = self.longest_name_timeout + MAX_KERNEL_TIMEOUT_DELAY;
        while self.period_ends.pop_front_if(|end| *end + timeout <= now).is_some() {}
        self.period - self.period_ends.len() as u64
    }

    /// Forgets what has timed out. `first_period` is the result of [`Self::begin_period`].
    pub fn sweep_directory(&mut self, id: KernelId, first_period: u64) {
        let now = self.kernel.read_clock();
        let Some(directory) = self.directories.get_mut(&id) else { return };
        let names = directory.take_names(|_, name| name.period < first_period);
        self.name_count -= names.len();
        names.iter().for_each(|(name, _)| directory.record_expiry(name, now));
        directory.remove_expired_hazards(now);
        let is_in_use = !directory.names.is_empty()
            || directory.has_hazards()
            || directory.is_purging
            || directory.is_probing
            || !directory.sources.is_empty()
            || directory.change_count + directory.stalled_count > 0
            || directory.change_end >= self.previous_period_start
            || directory.attribute_grant >= self.previous_period_start
            || now < directory.uncached_until.max(directory.short_timeouts_until);
        if !is_in_use {
            self.directories.remove(&id);
        }
    }
}
