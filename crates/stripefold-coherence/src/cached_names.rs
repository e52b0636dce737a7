//! The GETATTR of a path walk through a directory with hazards, and the purge that it waits for.
//!
//! A change checks the directory's mode again once it has the lock. If that GETATTR waits, it blocks
//! the purge, and nothing in the request tells it from that of a path walk. Two answers are right for
//! both: `ESTALE` if the kernel will repeat the call, and the attributes once no cached name is wrong.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use rustc_hash::FxHashSet;
use stripefold_client::LookupReply;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, Name, Result};

use crate::changes::UNCACHED_DURATION;
use crate::directory::{CachedAnswer, Expiry, GetattrAction, Hazard, HazardKind, Sequence};
use crate::repetitions::request_repetition;
use crate::{Coherence, KernelId, NameInvalidation, Request, SystemCall};

const MIN_POLL_INTERVAL: Tunable = Tunable::from_micros(500);
const MAX_POLL_INTERVAL: Tunable = Tunable::from_millis(50);
/// A purge that takes longer than this to get the lock is assumed to wait for a GETATTR.
const DEADLOCK_TIMEOUT: Tunable = Tunable::from_millis(3);
/// A verification can cost a round trip per name, so it starts later.
const VERIFICATION_DELAY: Tunable = Tunable::from_millis(10);
/// For a call that holds a lock only through another file system, as in a copy-up of overlayfs.
const WALK_VERIFICATION_DELAY: Tunable = Tunable::from_millis(200);
/// A thread that seems to wait for the lock can be about to get it, and a guessed holder to release it.
const MIN_GUESS_DURATION: Tunable = Tunable::from_millis(10);
/// A repeated call looks up each component of its path again, which costs as much as this many names.
const MAX_CHEAP_VERIFICATION_COUNT: usize = 4;
/// Each takes a thread.
const REVALIDATION_BATCH_LENGTH: usize = 16;

impl Coherence {
    /// Call it before answering a GETATTR. Returns when a path walk may use the names in `id`.
    pub async fn verify_cached_names(&self, request: &Request, id: KernelId) -> Result<()> {
        if let Some(helper) = &request.helper {
            return helper.check_getattr(id);
        }
        // Without thread ids, this GETATTR does not show that the path walk of a move has continued.
        if request.thread == 0 {
            Box::pin(self.confirm_move(request, id)).await;
        }
        self.wait_for_stalled_shard(id).await;
        // The mount can have been stopped, and this thread be the first to run again.
        self.0.client.revoke_lapsed_leases();
        let has_hazards = self.update_state(|state| {
            state.record_directory_use(request, id);
            state.count_getattr(request.thread, id);
            state.record_getattr_time(request.thread, self.0.kernel.read_clock());
            state.has_hazards(id)
        });
        if has_hazards { Box::pin(self.wait_for_hazards(request, id)).await } else { Ok(()) }
    }

    async fn wait_for_hazards(&self, request: &Request, id: KernelId) -> Result<()> {
        metrics::counter!("stripefold_fuse_delayed_walks_total").increment(1);
        let (runtime, settings) =
            (self.0.client.get_runtime(), self.0.client.get_cluster().get_settings());
        let mut max_age = 2 * settings.get_effective_lease_term() + settings.request_timeout;
        let (mut age, mut verified, mut verification_guard) =
            (Duration::ZERO, FxHashSet::default(), None);
        let mut guess_start = None;
        self.0.state.lock().record_delayed_getattr(request);
        loop {
            let (progress, start) = (self.0.progress.notified(), runtime.now());
            self.poll_directory_threads(id);
            let (now, is_verifying) = (self.0.kernel.read_clock(), verification_guard.is_some());
            let (action, has_deadlocked, has_only_replaced) = {
                let mut state = self.0.state.lock();
                state.record_getattr_time(request.thread, now);
                let directory = state.ensure_directory(id);
                let action =
                    directory.choose_getattr_action(request.arrival, &verified, is_verifying, now);
                let mut kinds = directory.hazards.values().map(|hazard| hazard.kind);
                (action, directory.has_deadlocked, kinds.all(|kind| kind == HazardKind::Replaced))
            };
            verification_guard.take_if(|_| {
                !matches!(action, GetattrAction::Verify(_) | GetattrAction::Revalidate)
            });
            let is_behind_change = matches!(action, GetattrAction::WaitForChange);
            match action {
                GetattrAction::Reply => return Ok(()),
                GetattrAction::Verify(hazards) => {
                    self.start_purge(id);
                    let checks = hazards.into_iter().map(|hazard| self.verify_name(id, hazard));
                    verified.extend(try_join_all(checks).await?.into_iter().flatten());
                    continue;
                }
                _ if age >= max_age => return Err(Error::Timeout),
                GetattrAction::Revalidate => {
                    if !self.revalidate_wrong_names(request, id, &verified).await {
                        verification_guard = None;
                    }
                }
                GetattrAction::WaitForChange => {}
                // The thread of the change usually confirms it first.
                GetattrAction::WaitForPurge { .. }
                    if has_only_replaced && age < MIN_POLL_INTERVAL.get_value() => {}
                GetattrAction::WaitForPurge { can_hold_lock } => {
                    self.start_purge(id);
                    let should_verify = match can_hold_lock {
                        true => {
                            (has_deadlocked || age >= DEADLOCK_TIMEOUT.get_value())
                                && self.resolve_deadlock(request, id, age, &mut guess_start)?
                        }
                        // The purge can be queued behind any number of other holders.
                        false => age >= WALK_VERIFICATION_DELAY.get_value(),
                    };
                    if should_verify && !is_verifying {
                        let mut state = self.0.state.lock();
                        let directory = state.ensure_directory(id);
                        directory.suspend_caching(now + UNCACHED_DURATION.get_value());
                        verification_guard =
                            directory.verification_lock.clone().try_lock_owned().ok();
                    }
                }
            }
            if verification_guard.is_none() {
                let interval =
                    (age / 4).clamp(MIN_POLL_INTERVAL.get_value(), MAX_POLL_INTERVAL.get_value());
                drop(runtime.run_with_timeout(interval, progress).await);
                // The purge has had no chance while this process was stopped.
                let delay = (runtime.now() - start).min(2 * MAX_POLL_INTERVAL.get_value());
                age += delay;
                // A change has its own deadline, which is later if it waits for space or a silent owner.
                if is_behind_change {
                    max_age += delay;
                }
            }
        }
    }

    /// Returns `hazard` if its `answer` is still right.
    async fn verify_name(
        &self,
        directory: KernelId,
        (hazard, name, answer): (Sequence, Name, CachedAnswer),
    ) -> Result<Option<Sequence>> {
        let is_current = match self.0.client.lookup(self.get_inode_id(directory), &name).await {
            Ok(LookupReply::Found(entry)) => answer.is_current(Some(&entry.attributes.inode)),
            Ok(LookupReply::Absent(_)) => answer.is_current(None),
            Err(Error::Posix(_)) => false,
            Err(error) => return Err(error),
        };
        if !is_current {
            self.0.state.lock().ensure_directory(directory).mark_mismatched(hazard);
        }
        Ok(is_current.then_some(hazard))
    }

    /// Returns true if helpers have ended some of the hazards that hold `request`.
    async fn revalidate_wrong_names(
        &self,
        request: &Request,
        id: KernelId,
        verified: &FxHashSet<Sequence>,
    ) -> bool {
        let mut batch = BTreeMap::<_, Vec<_>>::new();
        self.update_state(|state| {
            let (now, mut inodes) = (state.kernel.read_clock(), Vec::new());
            let hazards = (state.directories.get(&id).into_iter())
                .flat_map(|directory| {
                    directory.list_blocking_hazards(request.arrival, verified, now)
                })
                .filter(|(key, hazard)| !state.can_precede_dentry((id, **key), hazard));
            for (key, hazard) in hazards.take(REVALIDATION_BATCH_LENGTH) {
                if let Some(invalidation) = hazard.find_invalidation() {
                    batch.entry((hazard.name.clone(), invalidation)).or_default().push(*key);
                }
                if let HazardKind::RevokedAttributes(inode) = hazard.kind {
                    inodes.push(inode);
                }
            }
            state.actions.invalid_attributes.extend(inodes);
        });
        let revalidations = batch.into_iter().map(|((name, invalidation), keys)| async move {
            self.force_revalidation((id, name), invalidation).await.then_some(keys)
        });
        let keys = Vec::from_iter(join_all(revalidations).await.into_iter().flatten().flatten());
        let mut state = self.0.state.lock();
        for key in &keys {
            let hazard = state.ensure_directory(id).hazards.entry(*key);
            hazard.and_modify(|hazard| hazard.is_revalidated = true);
        }
        !keys.is_empty()
    }

    /// `request` has waited for `age`, and can hold the lock of `id`. Fails with `Stale` to release
    /// that. Otherwise returns true if it is time to verify the names. `guess_start` is the age since
    /// which a hidden caller has seemed to be the holder.
    fn resolve_deadlock(
        &self,
        request: &Request,
        id: KernelId,
        age: Duration,
        guess_start: &mut Option<Duration>,
    ) -> Result<bool> {
        let call = self.0.threads.read_system_call(request.thread);
        let is_overdue = age >= WALK_VERIFICATION_DELAY.get_value();
        if call == Some(SystemCall::Other) {
            return Ok(is_overdue);
        }
        let is_first_attempt = self.is_first_attempt(request.thread, call);
        let is_repeatable = is_first_attempt && call.is_some_and(|call| call != SystemCall::Bind);
        // A wrong guess fails an `fstat`, which a real deadlock fails after two lease terms.
        let is_likely_holder = call.is_none()
            && is_first_attempt
            && !is_overdue
            && self.is_likely_lock_holder(request.thread, id);
        let lease_term = self.0.client.get_cluster().get_settings().get_effective_lease_term();
        let mut state = self.0.state.lock();
        let directory = state.ensure_directory(id);
        // Its timeout has not started, and the thread of its reply can be waiting for the lock too.
        let is_unbounded = |hazard: &Hazard| {
            hazard.answer.is_none() && hazard.expiry == Expiry::AfterReply && !hazard.is_revalidated
        };
        let is_deadlocked = is_likely_holder
            && (directory.hazards.values())
                .any(|hazard| hazard.start <= request.arrival && is_unbounded(hazard));
        *guess_start = is_deadlocked.then(|| guess_start.unwrap_or(age));
        let should_release = match is_repeatable {
            true => is_overdue || directory.hazards.len() > MAX_CHEAP_VERIFICATION_COUNT,
            false => {
                guess_start.is_some_and(|start| age - start >= MIN_GUESS_DURATION.get_value())
                    || age >= 2 * lease_term && directory.hazards.values().any(is_unbounded)
            }
        };
        directory.has_deadlocked |= should_release;
        if should_release {
            Err(request_repetition())
        } else {
            Ok(age >= VERIFICATION_DELAY.get_value())
        }
    }

    pub(crate) fn start_purge(&self, id: KernelId) {
        if !std::mem::replace(&mut self.0.state.lock().ensure_directory(id).is_purging, true) {
            self.0.client.get_runtime().spawn(self.clone().purge_hazards(id));
        }
    }

    async fn purge_hazards(self, id: KernelId) {
        loop {
            let (mut hazards, mut names, mut inodes) = (Vec::new(), Vec::new(), Vec::new());
            let (start, sources) = self.update_state(|state| {
                let directory = state.ensure_directory(id);
                for (hazard_id, hazard, invalidation) in directory.list_purge_batch() {
                    hazards.push(hazard_id);
                    names.push((hazard.name.clone(), invalidation));
                    if let HazardKind::RevokedAttributes(inode) = hazard.kind {
                        inodes.push(inode);
                    }
                }
                directory.is_purging = !hazards.is_empty();
                // A helper's LOOKUP would hash a removed directory again, and a late reply give it a timeout.
                for (name, _) in names.iter().filter(|(_, kind)| *kind == NameInvalidation::Remove)
                {
                    state.aliases.clear_location(&(id, name.clone()));
                }
                (state.create_sequence(), state.list_purged_sources(id, &names))
            });
            if hazards.is_empty() {
                return;
            }
            if self.0.kernel.invalidate_names(id, names).await.is_err() {
                // The hazards end with their timeouts.
                self.0.state.lock().ensure_directory(id).is_purging = false;
                return self.probe_locks(vec![id]).await;
            }
            // The replies that held the lock have created their inodes by now.
            inodes.into_iter().for_each(|inode| self.0.kernel.invalidate_attributes(inode));
            self.update_state(|state| {
                state.ensure_directory(id).end_purge_batch(&hazards, start);
                sources.iter().for_each(|location| state.remove_sources(location, start));
                state.actions.has_progress = true;
            });
        }
    }
}
