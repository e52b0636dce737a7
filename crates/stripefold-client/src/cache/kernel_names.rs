//! The names that the kernel may cache, and those that it holds.

use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::metadata::{EntryChange, LeaseKey};
use stripefold_protocol::{Entry, InodeId, Name};

use super::{Partition, ShardCache, Unit};
use crate::Validity;
use crate::kernel::{KERNEL_TIMEOUT_SLACK, KernelRecords, RECORD_RETENTION};

/// How long a directory keeps its names out of the kernel after a rename to an unleased name.
const KERNEL_EXCLUSION_DURATION: Duration = Duration::from_secs(10);

/// An entry invalidation can be blocked, and the revocation then waits for the names' timeouts. So a
/// timeout is the time since the directory last changed, but at least this.
const MIN_NAME_TIMEOUT: Duration = Duration::from_millis(200);
/// The minimum grows to this with the age of a lease that no other client has revoked.
const MAX_OWN_DIRECTORY_TIMEOUT: Duration = Duration::from_secs(1);
/// For this long after a grant, the kernel caches no absent name. Mounts that start to create files
/// in a directory together all get the lease, and each would have to repeat its first call.
const NEW_LEASE_DURATION: Duration = Duration::from_millis(100);

impl Unit {
    fn compute_name_timeout(&self, now: Instant) -> Duration {
        let (change_time, grant_time) = (self.names.change_time, self.names.grant_time);
        let grant = self.grant.filter(|_| change_time == grant_time).unwrap_or_default();
        let min_timeout = (now - grant_time).clamp(MIN_NAME_TIMEOUT, MAX_OWN_DIRECTORY_TIMEOUT);
        (now - change_time).saturating_add(grant.unchanged_duration).max(min_timeout)
    }
}

impl ShardCache {
    /// Lets the kernel cache that `name` has the target `entry`, if the cache agrees.
    pub fn allow_kernel_name(
        &mut self,
        partition: Partition,
        name: &Name,
        entry: Option<Entry>,
    ) -> Validity {
        let key = LeaseKey::Contents(partition.directory);
        let Some(unit) = self.units.get_mut(&key) else { return Validity::default() };
        if (entry.is_none() && self.now < unit.names.grant_time + NEW_LEASE_DURATION)
            || (entry.is_some() && self.now < unit.names.kernel_exclusion_end)
            || self.context.changes.excludes_names(
                partition.directory,
                unit.is_first_holder,
                self.now,
            )
        {
            unit.kernel.record_uncacheable_name(name);
            return Validity::default();
        }
        let timeout = unit.compute_name_timeout(self.now);
        if self.find_name(partition, name) != Some(entry) {
            return Validity::default();
        }
        let deadline = self.term_end.min(self.now + timeout);
        let records = self.find_kernel_records(key);
        records.map(|records| records.record_name(name, deadline)).unwrap_or_default()
    }

    fn find_invalidation_deadline(&self, directory: InodeId) -> Option<Instant> {
        Some(self.find_key_invalidation(LeaseKey::Contents(directory))?.names_deadline)
    }

    /// The time until which the kernel may hold `name`, if that is in the future.
    pub fn get_kernel_name_deadline(&self, directory: InodeId, name: &Name) -> Option<Instant> {
        let unit = self.units.get(&LeaseKey::Contents(directory));
        let recorded = unit.map(|unit| unit.kernel.get_name_deadline(name));
        recorded
            .max(self.find_invalidation_deadline(directory))
            .filter(|deadline| *deadline > self.now)
    }

    fn find_names_deadline(&self, directory: InodeId) -> Option<Instant> {
        let unit = self.units.get(&LeaseKey::Contents(directory));
        let recorded = unit.map(|unit| unit.kernel.get_names_deadline());
        recorded.max(self.find_invalidation_deadline(directory))
    }

    /// True if a blocked invalidation of this partition's names would last beyond `duration`.
    pub fn has_lasting_kernel_names(&self, directory: InodeId, duration: Duration) -> bool {
        self.find_names_deadline(directory) > Some(self.now + duration)
    }

    fn needs_invalidation(&self, names_deadline: Option<Instant>) -> bool {
        names_deadline
            .is_some_and(|time| time != Instant::default() && time + RECORD_RETENTION > self.now)
    }

    /// True if an invalidation of this partition needs the directory lock.
    pub fn has_kernel_names(&self, directory: InodeId) -> bool {
        self.needs_invalidation(self.find_names_deadline(directory))
    }

    pub fn is_invalidating_names(&self, directory: InodeId) -> bool {
        self.needs_invalidation(self.find_invalidation_deadline(directory))
    }

    pub fn is_first_holder(&self, key: LeaseKey) -> bool {
        self.units.get(&key).is_some_and(|unit| unit.is_first_holder)
    }

    pub fn find_grant_index(&self, key: LeaseKey) -> Option<u64> {
        Some(self.units.get(&key)?.grant?.index)
    }

    /// The shard has reported that the grant at `grant_index` is the only one of `key`.
    pub fn record_only_holder(&mut self, key: LeaseKey, grant_index: u64) {
        if self.find_grant_index(key) == Some(grant_index) {
            self.ensure_unit(key).is_first_holder = true;
        }
    }

    /// Records that a rename gives `name` the kernel timeout of another name. Returns false if no
    /// lease covers `name` until `deadline`.
    pub fn reserve_kernel_name(
        &mut self,
        directory: InodeId,
        name: &Name,
        deadline: Instant,
    ) -> bool {
        let key = LeaseKey::Contents(directory);
        deadline <= self.term_end + KERNEL_TIMEOUT_SLACK
            && self.find_leased_unit(key).is_some()
            && self
                .find_kernel_records(key)
                .map(|records| records.inherit_name(name, deadline))
                .is_some()
    }

    /// Adds the target of a rename to the invalidation of a lease that ended during that rename.
    /// Later changes of the name wait for it. Returns false if there is none that lasts until
    /// `deadline`.
    pub fn extend_invalidation(&mut self, change: &EntryChange, deadline: Instant) -> bool {
        let key = LeaseKey::Contents(change.directory);
        let Some(invalidation) = self.find_key_invalidation(key).filter(|invalidation| {
            invalidation.grant_index < change.index && invalidation.names_deadline >= deadline
        }) else {
            return false;
        };
        let mut records = KernelRecords::default();
        records.inherit_name(&change.name, deadline);
        self.start_invalidation(key, invalidation.grant_index, records);
        true
    }

    /// Returns true if the kernel has to revalidate `name` to lose its timeout. The present names of
    /// `directory` then get no timeout for a while, which also serves the renames that follow.
    pub fn demand_revalidation(&mut self, directory: InodeId, name: &Name) -> bool {
        let Some(unit) = self.units.get_mut(&LeaseKey::Contents(directory)) else { return false };
        let is_demanded = unit.kernel.demand_revalidation(name, self.now);
        if is_demanded {
            unit.names.kernel_exclusion_end = self.now + KERNEL_EXCLUSION_DURATION;
        }
        is_demanded
    }
}
