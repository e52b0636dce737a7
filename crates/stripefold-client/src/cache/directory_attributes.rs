//! The times and link count of a directory, which the `Contents` leases of its partitions cover.

use std::sync::Arc;

use stripefold_platform::Instant;
use stripefold_protocol::metadata::{EntryChange, LeaseKey, PartitionAttributes};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Inode, InodeId, Timestamp};

use super::{CacheRequest, ShardCache};
use crate::{AttributeReply, Validity};

/// From this age on, a path walk can repeat the request for times in the background.
const HOT_REFRESH_AGE: Tunable = Tunable::from_millis(250);
/// Path walks need no times, so they pay in advance for each partition's report, lease and term.
/// Those take about six requests, each of which costs as much as five walks.
const WALKS_PER_REPORT: usize = 32;
/// After a few changes, the times are refreshed almost as soon as those of a directory that is not split.
const EARLY_REPORT_COUNT: usize = 2;
const WALKS_PER_EARLY_REPORT: usize = 4;

#[derive(Default)]
pub(super) struct DirectoryState {
    /// Under the `Contents` key of a split directory, with the index at which they were current.
    attributes: Option<(u64, PartitionAttributes)>,
    own_change_time: Timestamp,
    /// The index of the last own change of the subdirectory count.
    min_index: u64,
    /// Under the `Attributes` key, the earliest time at which a call that needs no times causes a request for them.
    next_refresh_time: Instant,
    /// Those calls since the last such request or own change.
    walk_count: usize,
}

impl ShardCache {
    /// Adds the logged changes of entries to the state of a directory that is not split.
    pub fn overlay_directory(&self, mut inode: Arc<Inode>) -> Arc<Inode> {
        if let Some(time) =
            self.log.overlay.find_entry_time(inode.id).filter(|_| inode.partitions.is_empty())
        {
            Arc::make_mut(&mut inode).record_entry_change(time);
        }
        inode
    }

    /// A directory whose times are valid if it is not split, and whose other attributes are valid.
    pub fn find_directory(&mut self, id: InodeId) -> Option<AttributeReply> {
        let inode = self.find_inode(id)?;
        let is_split = !inode.partitions.is_empty();
        if !is_split && !self.is_inode_covered(id, LeaseKey::Contents(id)) {
            return None;
        }
        let mut validity = self.create_validity(LeaseKey::Attributes(id));
        if !is_split {
            validity = validity.intersect(self.create_validity(LeaseKey::Contents(id)));
        }
        Some(AttributeReply { inode: self.overlay_directory(inode), validity })
    }

    /// The valid attributes of this shard's partition of a split directory.
    pub fn find_partition_attributes(
        &mut self,
        id: InodeId,
    ) -> Option<(PartitionAttributes, Validity)> {
        let (scope, unchanged_since) = self.find_leased_scope(LeaseKey::Contents(id))?;
        let (_, attributes) =
            scope.directory.attributes.filter(|(index, _)| *index >= unchanged_since)?;
        let validity = self.create_validity(LeaseKey::Contents(id));
        Some((self.overlay_partition(id, attributes), validity))
    }

    /// Caches `attributes`, which were current at `index`, and returns them with the own changes.
    pub fn insert_partition_attributes(
        &mut self,
        id: InodeId,
        attributes: PartitionAttributes,
        index: u64,
    ) -> PartitionAttributes {
        let min_index = self.min_index;
        let state = &mut self.ensure_scope(LeaseKey::Contents(id)).directory;
        let cached_index = state.attributes.map_or(0, |(index, _)| index);
        if index >= min_index.max(state.min_index).max(cached_index) {
            state.attributes = Some((index, attributes));
        }
        self.overlay_partition(id, attributes)
    }

    fn overlay_partition(
        &self,
        id: InodeId,
        mut attributes: PartitionAttributes,
    ) -> PartitionAttributes {
        let scope = self.scopes.get(&LeaseKey::Contents(id));
        let own_times = [
            scope.map(|scope| scope.directory.own_change_time),
            self.log.overlay.find_entry_time(id),
        ];
        attributes.change_time =
            own_times.into_iter().flatten().fold(attributes.change_time, Ord::max);
        attributes
    }

    /// Applies an own change of an entry in this shard's partition of a split directory.
    pub fn apply_partition_change(&mut self, change: &EntryChange, has_subdirectory_changes: bool) {
        let state = &mut self.ensure_scope(LeaseKey::Contents(change.directory)).directory;
        state.own_change_time = state.own_change_time.max(change.time);
        if has_subdirectory_changes {
            state.min_index = state.min_index.max(change.index);
            state.attributes.take_if(|(index, _)| *index < change.index);
        }
    }

    /// Asks for the times and their leases in the background once enough path walks have missed them,
    /// so that the kernel can cache the directory again. That takes `report_count` requests.
    pub fn record_walk(&mut self, inode: &Inode, report_count: usize) {
        let (now, key) = (self.now, LeaseKey::Contents(inode.id));
        // A grant or a new term can make the times valid without a report, and a refusal makes one useless.
        let is_report_needless = match self.has_lease(key) {
            true => !self.has_term(),
            false => self.is_backing_off(key) || self.is_lease_requested(key),
        };
        if is_report_needless {
            return;
        }
        let is_busy = !self.has_lease(key) && self.was_directory_hot(inode.id);
        let early_count = report_count.min(EARLY_REPORT_COUNT);
        let required_count = match inode.partitions.is_empty() {
            true if is_busy && self.has_many_clients => WALKS_PER_REPORT,
            true => 0,
            false => {
                WALKS_PER_EARLY_REPORT * early_count
                    + WALKS_PER_REPORT * (report_count - early_count)
            }
        };
        let state = &mut self.ensure_scope(LeaseKey::Attributes(inode.id)).directory;
        state.walk_count += 1;
        if state.walk_count >= required_count && now >= state.next_refresh_time {
            (state.next_refresh_time, state.walk_count) = (now + HOT_REFRESH_AGE.get_value(), 0);
            self.requests.push(CacheRequest::RefreshDirectory(inode.id));
        }
    }

    /// The times of a directory that this client keeps changing would not stay valid.
    pub fn reset_walk_count(&mut self, id: InodeId) {
        if let Some(scope) = self.scopes.get_mut(&LeaseKey::Attributes(id)) {
            scope.directory.walk_count = 0;
        }
    }

    /// True for a while after a report or a refused lease has shown that other clients change `id`.
    pub fn was_directory_hot(&self, id: InodeId) -> bool {
        self.context.refusals.has_refusal(LeaseKey::Contents(id))
    }

    /// Delays the next background request for the times of `id`, whose leases the shards would refuse.
    pub fn record_hot_directory(&mut self, id: InodeId) {
        self.context.refusals.record_refusal(LeaseKey::Contents(id), self.now);
    }
}
