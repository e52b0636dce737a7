//! Changes that this mount makes, during which the kernel holds the locks of their directories.

use stripefold_client::Validity;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{InodeId, Name};

use crate::directory::{
    CachedAnswer, Expiry, Hazard, HazardKind, LastChange, LeasedName, Sequence,
};
use crate::locked_replies::LastRename;
use crate::state::State;
use crate::{Coherence, KernelId, Location, Request, ThreadId};

/// How long a directory keeps its names out of the kernel after they have delayed a change.
pub const UNCACHED_DURATION: Tunable = Tunable::from_secs(1);
/// How long a directory's names have short timeouts, or none, after a hidden caller has changed it.
pub const SHORT_TIMEOUTS_DURATION: Tunable = Tunable::from_secs(30);

#[derive(Clone, Debug)]
pub struct Change {
    /// The name that is made or removed, or the source of a rename.
    pub location: Location,
    pub rename_target: Option<(Location, RenameMode)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeOutcome {
    Applied,
    /// The kernel receives an error.
    Failed,
}

impl Change {
    fn list_locations(&self) -> impl Iterator<Item = &Location> {
        [&self.location].into_iter().chain(self.rename_target.iter().map(|(target, _)| target))
    }

    pub fn list_directories(&self) -> impl Iterator<Item = KernelId> {
        let target = self.rename_target.as_ref().map(|(target, _)| target.0);
        [self.location.0].into_iter().chain(target.filter(|target| *target != self.location.0))
    }

    fn count_mutex_holders(&self) -> u32 {
        self.list_directories().count() as u32 - 1
    }

    /// The source and target of each dentry that the kernel moves, together with its timeout.
    pub(crate) fn list_moves(&self) -> Vec<(&Location, &Location)> {
        match &self.rename_target {
            None => Vec::new(),
            Some((target, RenameMode::Exchange)) => {
                vec![(&self.location, target), (target, &self.location)]
            }
            Some((target, _)) => vec![(&self.location, target)],
        }
    }
}

impl Coherence {
    pub fn begin_change(&self, request: &Request, change: &Change) {
        let is_visibility_known = self.update_state(|state| {
            state.end_path_walk(request.thread);
            state.mutex_holder_count += change.count_mutex_holders();
            for directory in change.list_directories() {
                state.confirm_locked_replies(directory);
                state.actions.has_progress |= state.ensure_directory(directory).is_probing;
                state.name_count -= state.ensure_directory(directory).begin_change(request.arrival);
            }
            state.threads.entry(request.thread).or_default().is_call_hidden.is_some()
        });
        if !is_visibility_known {
            let is_hidden = self.0.threads.is_call_hidden(request.thread);
            self.0.state.lock().threads.entry(request.thread).or_default().is_call_hidden =
                is_hidden;
        }
    }

    /// Call it before the timeouts of the reply are granted.
    pub fn end_change(&self, request: &Request, change: &Change, outcome: ChangeOutcome) {
        let moves =
            if outcome == ChangeOutcome::Applied { change.list_moves() } else { Vec::new() };
        let find_validity = |(source, (directory, name)): &(&Location, &Location)| {
            let entry = self.0.state.lock().find_name(source)?.entry?;
            Some(self.0.client.find_name_validity(self.get_inode_id(*directory), name, entry))
        };
        let validities: Vec<_> =
            moves.iter().map(|names| find_validity(names).unwrap_or_default()).collect();
        let now = self.0.client.get_runtime().now();
        self.update_state(|state| {
            if outcome == ChangeOutcome::Applied {
                state.record_rename(request, change);
                state.apply_change(change, &validities, now);
            }
            state.record_unlocked_thread(request.thread);
            state.mutex_holder_count -= change.count_mutex_holders();
            change
                .list_directories()
                .for_each(|directory| state.end_change(request, change, directory));
        });
    }

    /// A change has taken effect after the kernel was told that it failed.
    pub fn invalidate_change(&self, change: &Change) {
        change.list_directories().for_each(|directory| self.invalidate_directory(directory));
    }

    /// This mount has changed `directory` without the kernel's knowledge.
    pub fn invalidate_directory(&self, directory: KernelId) {
        self.update_state(|state| {
            state.ensure_directory(directory).change_end = state.create_sequence();
            state.revoke_directory(directory);
        });
    }
}

impl State {
    pub fn find_name(&self, (directory, name): &Location) -> Option<LeasedName> {
        self.directories.get(directory)?.names.get(name).copied()
    }

    pub fn end_path_walk(&mut self, thread: ThreadId) {
        // Threads outside the PID namespace share one record.
        if let Some(record) = self.threads.get_mut(&thread).filter(|_| thread != 0) {
            (record.repeated_call, record.move_attempt, record.lookups) = (None, None, None);
            record.repeated_removal = None;
        }
    }

    /// A change holds the lock of `id`, so the kernel has applied each earlier reply that needed it.
    fn confirm_locked_replies(&mut self, id: KernelId) {
        let threads = self.threads.iter().filter(|(_, thread)| {
            thread.reply.directory == Some(id)
                && thread.reply.revalidation.is_none()
                && thread.pending_reply.strong_count() == 0
        });
        for thread in Vec::from_iter(threads.map(|(thread, _)| *thread)) {
            self.confirm_reply(thread);
        }
    }

    /// Another client can build on a new name before the kernel has applied the reply that makes it.
    pub fn hide_previous_name(&mut self, directory: InodeId, name: &Name) {
        let location = (self.aliases.get_kernel_id(directory), name.clone());
        if self.directories.get(&location.0).is_none_or(|directory| directory.change_count == 0) {
            self.add_replaced_name(location, 0);
        } else if self.find_expiry_time(&location).is_some() {
            self.add_hazard(location, HazardKind::Replaced, Expiry::AfterReply);
        }
    }

    fn end_change(&mut self, request: &Request, change: &Change, id: KernelId) {
        let (sequence, Request { thread, arrival, .. }) = (self.create_sequence(), request);
        let directory = self.ensure_directory(id);
        directory.change_count -= 1;
        (directory.change_end, directory.lock_event) = (sequence, sequence);
        let names = change.list_locations().filter(|location| location.0 == id);
        let names = names.map(|(_, name)| name.clone()).collect();
        directory.last_change = Some(LastChange { thread: *thread, arrival: *arrival, names });
        let replaced =
            directory.hazards.iter().filter(|(_, hazard)| hazard.kind == HazardKind::Replaced);
        let replaced: Vec<_> = replaced.map(|(key, hazard)| (*key, hazard.clone())).collect();
        for (key, Hazard { name, start, .. }) in replaced {
            let hazard = self.add_replaced_name((id, name), *thread);
            hazard.into_iter().for_each(|hazard| hazard.start = start);
            self.ensure_directory(id).hazards.remove(&key);
        }
        if self.threads.get(thread).is_some_and(|thread| thread.is_call_hidden == Some(true)) {
            // It cannot be made to release the lock, so it would have to verify each revoked name.
            self.ensure_directory(id).short_timeouts_until =
                self.kernel.read_clock() + SHORT_TIMEOUTS_DURATION.get_value();
            self.record_hidden_caller();
        }
        self.actions.has_progress |= self.has_hazards(id);
    }

    fn record_rename(&mut self, &Request { thread, arrival, .. }: &Request, change: &Change) {
        let moves = change.list_moves();
        for id in change.list_directories().filter(|_| !moves.is_empty()) {
            let timed_moves = moves.iter().filter(|(source, target)| {
                target.0 == id && self.find_expiry_time(source).is_some()
            });
            let targets = Vec::from_iter(timed_moves.map(|(_, target)| target.1.clone()));
            self.ensure_directory(id).last_rename =
                (!targets.is_empty()).then_some(LastRename { thread, arrival, targets });
            // Nothing shows when such a thread has moved the dentry, so no helper could end its timeout.
            if !self.threads.get(&thread).is_some_and(|thread| thread.is_observable) {
                let end = self.kernel.read_clock() + SHORT_TIMEOUTS_DURATION.get_value();
                self.ensure_directory(id).suspend_caching(end);
            }
        }
    }

    /// The hazards of a positive dentry at `location`.
    fn list_dentry_hazards(&self, (directory, name): &Location) -> Vec<Hazard> {
        let is_positive = |hazard: &&Hazard| {
            hazard.name == *name
                && hazard.kind != HazardKind::Replaced
                && hazard.answer.as_ref().is_none_or(|answer| answer.get_target().is_some())
        };
        let hazards = self.directories.get(directory).map(|directory| directory.hazards.values());
        hazards.into_iter().flatten().filter(is_positive).cloned().collect()
    }

    /// The records stay, because the kernel has the previous state until it applies the reply.
    fn replace_name(&mut self, (directory, name): &Location) {
        // Only a revalidation can still be applied after this change has got the lock.
        for reply in self.threads.values_mut().map(|thread| &mut thread.reply) {
            if reply.directory == Some(*directory) && reply.revalidation.is_none() {
                let entries = reply.entries.iter_mut().filter(|entry| entry.name == *name);
                entries.for_each(|entry| entry.name_lease = None);
            }
        }
        let directory = self.ensure_directory(*directory);
        if let Some(record) = directory.names.get_mut(name) {
            (record.entry, record.is_replaced) = (None, true);
        }
        for hazard in directory.hazards.values_mut().filter(|hazard| hazard.name == *name) {
            if let (HazardKind::Revoked, _) | (HazardKind::Unleased(_), Expiry::At(_)) =
                (hazard.kind, hazard.expiry)
            {
                (hazard.kind, hazard.answer) = (HazardKind::Replaced, None);
            }
        }
    }

    /// `validities` are those of the targets of [`Change::list_moves`].
    fn apply_change(&mut self, change: &Change, validities: &[Validity], now: Instant) {
        let moves = change.list_moves();
        let describe_source = |(source, _): &(&Location, &Location)| {
            let expiry = Expiry::At(self.find_expiry_time(source)?);
            let hazards = self.list_dentry_hazards(source);
            Some((self.find_name(source), hazards, expiry, self.list_source_inodes(source)))
        };
        let sources: Vec<_> = moves.iter().map(describe_source).collect();
        for location in change.list_locations() {
            self.replace_name(location);
            self.remove_sources(location, Sequence::MAX);
        }
        for (((source, target), description), validity) in moves.iter().zip(sources).zip(validities)
        {
            // The dentry keeps its timeout.
            let Some((record, hazards, expiry, inodes)) = description else { continue };
            inodes.into_iter().for_each(|inode| self.record_source(target, inode));
            for Hazard { start, answer, .. } in hazards {
                let (_, hazard) =
                    self.add_hazard(Location::clone(target), HazardKind::Revoked, expiry);
                hazard.start = start;
                hazard.answer = answer.map(|answer| CachedAnswer::Target(answer.get_target()));
            }
            if let Some(LeasedName { entry: Some(entry), timeout, deadline, .. }) = record
                && !self.record_name(target, Some(entry), validity, (timeout, deadline), now)
            {
                let kind = HazardKind::Unleased(entry.inode);
                self.add_hazard(Location::clone(target), kind, expiry).1.answer =
                    Some(CachedAnswer::Target(Some(entry.inode)));
                if validity.get_timeout(now).is_zero() {
                    let end = self.kernel.read_clock() + UNCACHED_DURATION.get_value();
                    self.ensure_directory(source.0).suspend_caching(end);
                }
            }
        }
        if !moves.is_empty() {
            self.follow_revalidations(&moves);
            self.aliases.move_dentries(&moves);
        }
    }
}
