//! Changes that this mount makes, during which the kernel holds the locks of their directories.

use stripefold_client::Validity;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{InodeId, Name};

use crate::directory::{Expiry, HazardKind, LeasedName};
use crate::state::State;
use crate::{Coherence, KernelId, Location, Request, ThreadId};

/// How long a directory keeps its names out of the kernel after they have delayed a change.
pub const UNCACHED_DURATION: Tunable = Tunable::from_secs(1);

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

    fn list_directories(&self) -> impl Iterator<Item = KernelId> {
        let target = self.rename_target.as_ref().map(|(target, _)| target.0);
        [self.location.0].into_iter().chain(target.filter(|target| *target != self.location.0))
    }

    fn count_mutex_holders(&self) -> u32 {
        self.list_directories().count() as u32 - 1
    }

    /// The source and target of each dentry that the kernel moves, together with its timeout.
    fn list_moves(&self) -> Vec<(&Location, &Location)> {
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
        self.update_state(|state| {
            state.end_path_walk(request.thread);
            state.mutex_holder_count += change.count_mutex_holders();
            for directory in change.list_directories() {
                state.ensure_directory(directory).begin_change();
            }
        });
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
                state.apply_change(change, &validities, now);
            }
            state.last_change_time = Some(now);
            state.mutex_holder_count -= change.count_mutex_holders();
            change.list_directories().for_each(|directory| state.end_change(request, directory));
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
    fn find_name(&self, (directory, name): &Location) -> Option<LeasedName> {
        self.directories.get(directory)?.names.get(name).copied()
    }

    pub fn end_path_walk(&mut self, thread: ThreadId) {
        if let Some(record) = self.threads.get_mut(&thread) {
            (record.repeated_call, record.move_attempt) = (None, None);
        }
    }

    /// Another client can build on a new name before the kernel has applied the reply that makes it.
    pub fn hide_previous_name(&mut self, directory: InodeId, name: &Name) {
        let location = (self.aliases.get_kernel_id(directory), name.clone());
        let Some(directory) = self.directories.get(&location.0) else { return };
        if directory.names.contains_key(name)
            || directory.hazards.values().any(|hazard| hazard.name == *name)
        {
            let expiry = match directory.change_count {
                0 => Expiry::At(self.compute_expiry_time()),
                _ => Expiry::AfterReply,
            };
            self.add_hazard(location, HazardKind::Replaced, expiry);
        }
    }

    fn end_change(&mut self, request: &Request, id: KernelId) {
        let (sequence, expiry_time) = (self.create_sequence(), self.compute_expiry_time());
        let directory = self.ensure_directory(id);
        let hazards = directory.end_change(sequence, expiry_time);
        let is_open = directory.is_open();
        self.actions.has_progress |= !is_open;
        // Threads outside the PID namespace share one record.
        if let Some(thread) = self.threads.get_mut(&request.thread).filter(|_| request.thread != 0)
        {
            thread.reply.hazards.extend(hazards.into_iter().map(|hazard| (id, hazard)));
        }
    }

    /// `validities` are those of the targets of [`Change::list_moves`].
    fn apply_change(&mut self, change: &Change, validities: &[Validity], now: Instant) {
        let moves = change.list_moves();
        let describe_source = |(source, _): &(&Location, &Location)| {
            let hazards = self
                .directories
                .get(&source.0)
                .into_iter()
                .flat_map(|directory| directory.hazards.values());
            let hazards = hazards
                .filter(|hazard| hazard.name == source.1 && hazard.kind != HazardKind::Replaced);
            (self.find_name(source), hazards.map(|hazard| hazard.start).min())
        };
        let sources: Vec<_> = moves.iter().map(describe_source).collect();
        // The records stay, because the kernel has the previous state until it applies the reply.
        for (directory, name) in change.list_locations() {
            let record = self.ensure_directory(*directory).names.get_mut(name);
            record.into_iter().for_each(|record| record.entry = None);
        }
        for (((source, target), (record, hazard_start)), validity) in
            moves.iter().zip(sources).zip(validities)
        {
            let expiry = Expiry::At(self.compute_expiry_time());
            if let Some(start) = hazard_start {
                if moves.len() > 1 {
                    self.min_exact_location_period = self.period + 1;
                }
                self.add_hazard(Location::clone(target), HazardKind::Revoked, expiry).1.start =
                    start;
            }
            if let Some(LeasedName { entry: Some(entry), deadline, .. }) = record
                && !self.record_name(target, Some(entry), validity, deadline, now)
            {
                // The dentry keeps its timeout.
                self.record_leased_location(entry.inode, target);
                self.add_hazard(Location::clone(target), HazardKind::Unleased(entry.inode), expiry);
                if validity.get_timeout(now).is_zero() {
                    self.ensure_directory(source.0).uncached_until =
                        self.kernel.read_clock() + UNCACHED_DURATION.get_value();
                }
            }
        }
        if !moves.is_empty() {
            self.follow_revalidations(&moves);
            self.aliases.move_dentries(&moves);
        }
    }
}
