//! The names under which a rename or removal in progress can have found an inode without telling the mount.
//!
//! A rename holds the lock of its source's directory. So a name stops being a possible source once the
//! kernel no longer caches it and that lock has been free, however long that takes.

use std::ops::RangeInclusive;

use rustc_hash::FxHashSet;
use stripefold_platform::Instant;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{InodeId, Name};

use crate::directory::{HazardKind, Sequence};
use crate::state::State;
use crate::{Coherence, KernelId, Location, NameInvalidation};

/// Invalidating a name without a dentry only takes the directory lock.
const PROBE_NAME: &[u8] = b"\x01stripefold lock probe";
/// Each probe interrupts the parallel lookups in its directory.
const PROBE_INTERVAL: Tunable = Tunable::from_millis(1);

pub struct Source {
    /// The event of its last reply.
    sequence: Sequence,
    /// The end of its timeouts that are no longer recorded as a name or a hazard.
    pub expiry_time: Instant,
    /// A LOOKUP has found its inode under a new name since that reply.
    pub is_moved: bool,
}

pub fn to_source_range(name: &Name) -> RangeInclusive<(Name, InodeId)> {
    (name.clone(), InodeId(0))..=(name.clone(), InodeId(u64::MAX))
}

impl Coherence {
    /// Takes the lock of each of `directories`, one at a time, and forgets their uncached sources.
    pub(crate) async fn probe_locks(self, directories: Vec<KernelId>) {
        for id in directories {
            let is_probing = self.update_state(|state| {
                state.ensure_directory(id).probe_request = state.create_sequence();
                std::mem::replace(&mut state.ensure_directory(id).is_probing, true)
            });
            while !is_probing && self.probe_lock(id).await {
                self.0.client.get_runtime().sleep(PROBE_INTERVAL.get_value()).await;
            }
        }
    }

    /// Returns true if `id` needs another probe.
    async fn probe_lock(&self, id: KernelId) -> bool {
        let (start, names) =
            self.update_state(|state| (state.create_sequence(), state.list_uncached_sources(id)));
        let probe = (Name::new(PROBE_NAME).expect("the name is valid"), NameInvalidation::Remove);
        // This fails only after the unmount.
        drop(self.0.kernel.invalidate_names(id, vec![probe]).await);
        self.update_state(|state| {
            state.actions.has_progress = !names.is_empty() || state.has_locked_reply(id);
            names.into_iter().for_each(|name| state.remove_sources(&(id, name), start));
            state.threads.values_mut().for_each(|thread| thread.forget_lookups(id, start));
            let has_sources = !state.list_uncached_sources(id).is_empty();
            let directory = state.ensure_directory(id);
            directory.record_lock(start);
            // A probe that was requested meanwhile has to take the lock again.
            directory.is_probing = has_sources || directory.probe_request > start;
            directory.is_probing
        })
    }
}

impl State {
    pub fn record_source(&mut self, location: &Location, inode: InodeId) {
        let (sequence, expiry_time) = (self.create_sequence(), self.kernel.read_clock());
        let sources = &mut self.ensure_directory(location.0).sources;
        if sources
            .insert((location.1.clone(), inode), Source { sequence, expiry_time, is_moved: false })
            .is_none()
        {
            self.sources.insert((inode, Some(location.clone())));
        }
    }

    pub fn list_source_locations(&self, inode: InodeId) -> impl Iterator<Item = &Location> {
        let sources =
            self.sources.range((inode, None)..).take_while(move |source| source.0 == inode);
        sources.flat_map(|(_, location)| location)
    }

    pub fn list_source_inodes(&self, location: &Location) -> Vec<InodeId> {
        self.list_sources_after(location, 0)
    }

    /// The inodes at `location` whose last reply followed `start`.
    pub fn list_sources_after(&self, (id, name): &Location, start: Sequence) -> Vec<InodeId> {
        let sources = self
            .directories
            .get(id)
            .map(|directory| directory.sources.range(to_source_range(name)));
        let sources = sources.into_iter().flatten().filter(|(_, source)| source.sequence > start);
        sources.map(|((_, inode), _)| *inode).collect()
    }

    /// Removes the sources at `location` whose last reply preceded `end`.
    pub fn remove_sources(&mut self, location: &Location, end: Sequence) {
        for inode in self.list_source_inodes(location) {
            let (directory, key) = (self.ensure_directory(location.0), (location.1.clone(), inode));
            if directory.sources[&key].sequence < end {
                directory.sources.remove(&key);
                self.sources.remove(&(inode, Some(location.clone())));
            }
        }
    }

    /// True if the kernel can have resolved `location` to `inode` from its cache after `time`.
    pub fn is_cached_after(&self, (id, name): &Location, inode: InodeId, time: Instant) -> bool {
        let Some(directory) = self.directories.get(id) else { return false };
        directory.sources.get(&(name.clone(), inode)).is_some_and(|source| {
            source.expiry_time > time
                || directory.names.get(name).is_some_and(|name| name.entry.is_some())
                || directory
                    .hazards
                    .values()
                    // A late revalidation restores only the dentry of its own inode.
                    .filter(
                        |hazard| !matches!(hazard.kind, HazardKind::Unleased(id) if id != inode),
                    )
                    .any(|hazard| hazard.name == *name && !hazard.is_expired(time))
        })
    }

    pub fn list_uncached_sources(&self, id: KernelId) -> Vec<Name> {
        let Some(directory) = self.directories.get(&id) else { return Vec::new() };
        let hazards: FxHashSet<_> = directory.hazards.values().map(|hazard| &hazard.name).collect();
        let is_leased = |name| directory.names.get(name).is_some_and(|name| name.entry.is_some());
        let names = directory.sources.keys().map(|(name, _)| name);
        names.filter(|name| !is_leased(*name) && !hazards.contains(name)).cloned().collect()
    }

    /// The locations that have no timeout after `invalidations`, unless a later reply sets one.
    pub fn list_purged_sources(
        &self,
        id: KernelId,
        invalidations: &[(Name, NameInvalidation)],
    ) -> Vec<Location> {
        let revalidations = self.threads.values().flat_map(|thread| &thread.reply.revalidation);
        let restorable: FxHashSet<_> = revalidations.flat_map(|(_, locations)| locations).collect();
        let select_location = |(name, invalidation): &(Name, NameInvalidation)| {
            let location = (id, name.clone());
            let is_final =
                *invalidation == NameInvalidation::Remove || !restorable.contains(&location);
            let is_leased = self.find_name(&location).is_some_and(|name| name.entry.is_some());
            (is_final && !is_leased).then_some(location)
        };
        invalidations.iter().filter_map(select_location).collect()
    }
}
