//! When write leases are requested and released, and the inode numbers for creates under them.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use stripefold_platform::Instant;
use stripefold_protocol::metadata::{Grant, LeaseKey, MAX_LEASES_PER_SESSION};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{FileKind, InodeId, SessionId};

use super::{CacheRequest, Partition, ShardCache};

/// Removals that follow each other within this time are a burst. After a recall, an unused write lease
/// is released after this time, so that other clients can cache again.
const BURST_INTERVAL: Tunable = Tunable::from_millis(200);
/// Any unused write lease is released after this time.
const MAX_IDLE_DURATION: Tunable = Tunable::from_secs(5);
/// A directory that was listed within this time can belong to a recursive command.
const TRAVERSAL_PERIOD: Tunable = Tunable::from_secs(2);
/// The limits of the directories that one request for a tree leases and visits.
const MAX_TREE_REQUEST_COUNT: usize = 256;
const MAX_TREE_VISIT_COUNT: usize = 1024;
/// Further inode numbers are reserved when fewer than this are left.
const MIN_INODE_NUMBER_COUNT: u64 = 1024;

#[derive(Default)]
pub(super) struct WriteLeases {
    /// The directories whose write lease is requested or has to be released.
    pub directories: BTreeSet<InodeId>,
    pub is_maintained: bool,
    /// The last removal or attribute change.
    removal_time: Option<Instant>,
    /// Another client has started to use what this one has written.
    pub is_recalled: bool,
    /// The last session that has requested one.
    session: Option<SessionId>,
    inode_numbers: VecDeque<Range<u64>>,
    is_reserving: bool,
}

/// The leases of a directory that this client changes.
pub(super) fn list_directory_keys(directory: InodeId) -> [LeaseKey; 3] {
    [LeaseKey::Attributes(directory), LeaseKey::Contents(directory), LeaseKey::Exclusive(directory)]
}

impl ShardCache {
    /// Call it before each removal or attribute change in `directory`. A burst of them in a listed
    /// directory is taken for a recursive command, which gets the leases of its tree.
    pub fn record_removal(&mut self, directory: InodeId) {
        let key = LeaseKey::Exclusive(directory);
        if self.is_removing()
            && self.seems_owned(directory)
            && !self.has_lease(key)
            && !self.is_lease_requested(key)
            && !self.is_backing_off(key)
            && self.is_traversed(directory)
        {
            let ancestors = std::iter::successors(Some(directory), |id| {
                self.find_parent(*id).filter(|parent| parent != id && self.is_traversed(*parent))
            });
            let top = ancestors.take(MAX_TREE_VISIT_COUNT).last().unwrap_or(directory);
            self.request_tree_leases(VecDeque::from([directory, top]));
        }
        self.write_leases.removal_time = Some(self.now);
    }

    /// Continues a recursive command in the subdirectories that a listing has found.
    pub fn record_listing(&mut self, directory: InodeId) {
        self.ensure_scope(LeaseKey::Contents(directory)).names.listing_time = Some(self.now);
        let is_leased = |id| self.write_leases.directories.contains(&id);
        if self.is_removing()
            && (is_leased(directory) || self.find_parent(directory).is_some_and(is_leased))
        {
            self.request_tree_leases(VecDeque::from([directory]));
        }
    }

    fn is_removing(&self) -> bool {
        self.write_leases
            .removal_time
            .is_some_and(|time| self.now - time < BURST_INTERVAL.get_value())
    }

    fn is_traversed(&self, directory: InodeId) -> bool {
        let scope = self.scopes.get(&LeaseKey::Contents(directory));
        let time = scope.and_then(|scope| scope.names.listing_time);
        time.is_some_and(|time| self.now - time < TRAVERSAL_PERIOD.get_value())
    }

    /// Requests the write leases of `queue` and of the cached directories below it in this shard. It
    /// does not descend below a leased subdirectory, whose own listing continues the request.
    fn request_tree_leases(&mut self, mut queue: VecDeque<InodeId>) {
        let (root_count, mut request_count) = (queue.len(), 0);
        for visit_count in 0..MAX_TREE_VISIT_COUNT {
            let Some(directory) = queue.pop_front() else { return };
            let is_new = !self.write_leases.directories.contains(&directory);
            request_count += usize::from(is_new);
            if request_count > MAX_TREE_REQUEST_COUNT {
                return;
            }
            if is_new || visit_count < root_count {
                self.request_write_lease(directory);
                let key = LeaseKey::Exclusive(directory);
                if self.is_lease_requested(key) {
                    self.request_urgent_lease(key);
                }
                let entries = self.list_cached_entries(directory);
                let subdirectories = entries.filter(|entry| {
                    entry.kind == FileKind::Directory && entry.inode.get_shard() == self.shard
                });
                queue.extend(subdirectories.map(|entry| entry.inode));
            }
        }
    }

    /// Stops using the write leases, and voids the grants in flight.
    pub(super) fn abandon_write_leases(&mut self) {
        self.generation += 1;
        for directory in self.write_leases.directories.clone() {
            self.abandon_lease(LeaseKey::Exclusive(directory));
        }
    }

    /// Has no effect unless `directory` seems to be in an owned tree.
    pub fn request_write_lease(&mut self, directory: InodeId) {
        let key = LeaseKey::Exclusive(directory);
        // The operations of a lease that has ended must not pass as those of a new one.
        if self.log.overlay.has_directory(directory)
            || self.is_backing_off(key)
            || !self.seems_owned(directory)
        {
            return;
        }
        if directory.get_shard() == self.shard {
            self.request_lease(LeaseKey::Attributes(directory));
        }
        self.request_lease(LeaseKey::Contents(directory));
        self.request_lease(key);
        if self.is_lease_requested(key) {
            self.track_write_lease(directory);
        }
    }

    fn track_write_lease(&mut self, directory: InodeId) {
        self.request_inode_numbers();
        self.write_leases.directories.insert(directory);
        self.write_leases.session = self.session;
        if !std::mem::replace(&mut self.write_leases.is_maintained, true) {
            self.requests.push(CacheRequest::MaintainWriteLeases);
        }
    }

    /// After a takeover, the shard defers the split of a directory until it hears of the end of its write lease.
    pub fn repeat_write_lease_releases(
        &mut self,
        session: SessionId,
        mut leases: Vec<(LeaseKey, u64)>,
    ) {
        leases.retain(|(key, _)| key.is_write_lease() && self.session == Some(session));
        if !leases.is_empty() {
            self.leases_to_release.extend(leases);
            self.start_sending_leases();
        }
    }

    /// True if the shard can be deferring splits for a replay that the expired `session` does not need.
    pub fn has_empty_expired_log(&self, session: SessionId) -> bool {
        self.write_leases.session == Some(session) && self.log.is_empty()
    }

    /// Installs the grants in the reply to a mkdir that was sent in `generation`.
    pub fn install_directory_grants(
        &mut self,
        grants: &[(LeaseKey, Grant)],
        generation: Option<u64>,
    ) {
        for &(key, grant) in grants {
            if !self.has_lease(key) && !self.is_lease_requested(key) {
                // No scope has recorded a revocation that has overtaken the reply.
                let generation = generation.filter(|_| self.last_revocation_index < grant.index);
                self.install_grant(key, Some(grant), generation);
            }
            if let LeaseKey::Exclusive(directory) = key {
                self.track_write_lease(directory);
            }
        }
    }

    pub(super) fn has_room_for_leases(&self, count: usize) -> bool {
        self.grant_count + self.keys_to_acquire.len() + count <= MAX_LEASES_PER_SESSION
    }

    /// Installs the leases that the shard grants when it creates the logged, empty `directory` under `parent_grant`.
    pub(super) fn assume_directory_leases(&mut self, directory: InodeId, parent_grant: Grant) {
        for key in list_directory_keys(directory) {
            let owned_tree = parent_grant.owned_tree.filter(|_| key.is_write_lease());
            let grant = Grant { index: parent_grant.index, owned_tree, ..Grant::default() };
            self.install_grant(key, Some(grant), Some(self.generation));
        }
        self.track_write_lease(directory);
        let partition = Partition { directory, shard: self.shard, is_split: false };
        self.insert_listing(partition, &[], self.own_index);
    }

    fn request_inode_numbers(&mut self) {
        let leases = &mut self.write_leases;
        let count: u64 = leases.inode_numbers.iter().map(|range| range.end - range.start).sum();
        if count < MIN_INODE_NUMBER_COUNT && !std::mem::replace(&mut leases.is_reserving, true) {
            self.requests.push(CacheRequest::ReserveInodeNumbers);
        }
    }

    pub fn end_inode_reservation(&mut self, numbers: Option<Range<u64>>) {
        self.write_leases.is_reserving = false;
        self.write_leases.inode_numbers.extend(numbers.filter(|numbers| !numbers.is_empty()));
    }

    pub(super) fn find_inode_number(&mut self) -> Option<u64> {
        self.request_inode_numbers();
        Some(self.write_leases.inode_numbers.front()?.start)
    }

    pub(super) fn use_inode_number(&mut self) {
        let numbers = &mut self.write_leases.inode_numbers;
        numbers.front_mut().and_then(Iterator::next);
        numbers.retain(|numbers| !numbers.is_empty());
    }

    /// Sends the operations that are due and releases unused write leases. Returns false if nothing
    /// is left to maintain.
    pub fn maintain_write_leases(&mut self) -> bool {
        self.send_due_operations();
        let is_recalled = std::mem::take(&mut self.write_leases.is_recalled);
        let mut directories = std::mem::take(&mut self.write_leases.directories);
        directories.retain(|directory| {
            let key = LeaseKey::Exclusive(*directory);
            if self.scopes.get(&key).is_some_and(|scope| {
                let is_owned = scope.grant.is_some_and(|grant| grant.owned_tree.is_some());
                let idle_timeout = if is_owned && !is_recalled {
                    MAX_IDLE_DURATION.get_value()
                } else {
                    BURST_INTERVAL.get_value()
                };
                !scope.is_requested
                    && (scope.grant.is_none() || self.now - scope.last_used >= idle_timeout)
            }) {
                self.evict_scope(key);
            }
            self.scopes.contains_key(&key)
        });
        self.write_leases.is_maintained = !directories.is_empty() || !self.log.is_empty();
        self.write_leases.directories = directories;
        self.write_leases.is_maintained
    }
}
