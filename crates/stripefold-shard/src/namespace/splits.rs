//! Splitting a directory over all shards, and the link count in its inode.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{AttributeChanges, LeaseKey};
use stripefold_protocol::{
    CacheId, Entry, Error, InodeId, Name, Result, ShardId, Timestamp, encode, get_entry_shard,
};
use stripefold_raft::GroupStore;

use crate::ShardState;
use crate::applier::Applier;
use crate::command::Configuration;
use crate::namespace::directories::{EntryRecord, Partition, PartitionStatus, is_directory};
use crate::namespace::inodes::InodeRecord;
use crate::namespace::leases::{read_leases, write_leases};
use crate::namespace::usage::backfill;
use crate::namespace::{cycle_checks, directories, inodes};
use crate::records::keys::{Prefix, build_entry_key, build_key};
use crate::records::reader::Reader;
use crate::records::store::define_tables;

const ACTIVITY_WINDOW: Duration = Duration::from_secs(1);
/// So many clients can overload one shard, so their directory splits early. The inodes of moved entries
/// stay behind, which doubles the requests of their reads and unlinks. It takes about 18 clients to set
/// this many bits of [`Activity::client_bits`].
const MANY_CLIENT_BIT_COUNT: u32 = 16;
const FORMAT_1_CLIENT_BIT_COUNT: u32 = 32;
const MANY_CLIENT_SWITCH_COUNT: u32 = 256;
/// A partition is contended from this many client switches on, at this mean interval or less.
const CONTENDED_SWITCH_COUNT: u32 = 16;
const CONTENDED_SWITCH_INTERVAL: Duration = Duration::from_millis(10);
/// A split moves all entries in one write set, which holds this many of the longest names. A
/// directory gets larger only in an automatic tree or while the cluster has a single shard, and then stays whole.
pub(crate) const MAX_SPLIT_ENTRY_COUNT: u64 = 32_768;

impl Configuration {
    /// The `directory_split_entries` while a shard is unavailable. A split needs all shards, and blocks its
    /// directory until it has finished.
    pub const SPLITS_SUSPENDED: u64 = u64::MAX;
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Activity {
    window_end: Timestamp,
    last_cache: CacheId,
    /// The new entries that came from another client than the one before.
    client_switch_count: u32,
    /// One bit per client, selected by its random cache id.
    client_bits: u64,
}

impl Activity {
    fn record_entry(&mut self, cache: CacheId, time: Timestamp) {
        if time > self.window_end {
            let window_end = time.saturating_add(ACTIVITY_WINDOW);
            *self = Self { window_end, last_cache: self.last_cache, ..Self::default() };
        }
        self.client_switch_count += u32::from(self.last_cache != cache);
        self.client_bits |= 1 << (cache.0 % 64);
        self.last_cache = cache;
    }

    fn is_contended(&self, time: Timestamp) -> bool {
        let max_duration = CONTENDED_SWITCH_INTERVAL * self.client_switch_count;
        self.client_switch_count >= CONTENDED_SWITCH_COUNT
            && time.saturating_add(ACTIVITY_WINDOW) <= self.window_end.saturating_add(max_duration)
    }

    /// One client alone gains nothing from a split, since its kernel serializes its creates, and nor
    /// do a few that one shard can serve (journal/directory-lock.md).
    fn is_hot(&self, split_entry_count: u64, is_format_1: bool) -> bool {
        let bit_count = if is_format_1 { FORMAT_1_CLIENT_BIT_COUNT } else { MANY_CLIENT_BIT_COUNT };
        u64::from(self.client_switch_count) > split_entry_count / 2
            || (self.client_switch_count >= MANY_CLIENT_SWITCH_COUNT
                && self.client_bits.count_ones() >= bit_count)
    }
}

/// What the home shard needs to know about a partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PartitionSummary {
    shard: ShardId,
    /// Orders the summaries of one partition.
    pub change_count: u64,
    subdirectory_count: u32,
}

impl PartitionSummary {
    pub(crate) fn new(shard: ShardId, partition: &Partition) -> Self {
        let Partition { change_count, subdirectory_count, .. } = *partition;
        Self { shard, change_count, subdirectory_count }
    }
}

define_tables! {
    pub struct DirtyPartitions {
        /// Partitions whose latest change has not reached their home shard.
        summaries: Table<InodeId, PartitionSummary> = DirtyPartitions,
    }
}

impl DirtyPartitions {
    pub fn find_summary(&self, directory: InodeId) -> Option<PartitionSummary> {
        self.summaries.get(&directory).copied()
    }

    pub fn remove_summary(&mut self, store: &mut GroupStore, directory: InodeId) {
        self.summaries.remove(store, directory);
    }
}

impl ShardState {
    pub fn list_dirty_partitions(&self) -> impl Iterator<Item = (InodeId, PartitionSummary)> {
        self.dirty_partitions.summaries.iter().map(|(directory, summary)| (*directory, *summary))
    }
}

impl Reader<'_> {
    pub(crate) fn is_splitting(&self, directory: InodeId) -> Result<bool> {
        let status = self.find_partition(directory)?.map(|partition| partition.status);
        Ok(matches!(status, Some(PartitionStatus::Draining | PartitionStatus::Moving)))
    }

    /// True if the size of `partition` calls for a split. In an automatic tree it never does: the only
    /// writer gains nothing, and could no longer log the removal of a file whose name has moved.
    pub(crate) fn is_too_large(&self, directory: InodeId, partition: &Partition) -> Result<bool> {
        let configuration = self.state.header.configuration;
        Ok(partition.shards.is_empty()
            && configuration.shard_count > 1
            && partition.entry_count >= configuration.directory_split_entries
            && !self.is_in_automatic_tree(directory)?)
    }

    /// Fails with `Conflict` during a split, and with `DirectorySplit` if another shard holds `name`.
    pub fn check_name_shard(&self, directory: InodeId, name: Name) -> Result<()> {
        if self.is_splitting(directory)? {
            return Err(Error::Conflict);
        }
        self.read_name(directory, name).map(drop)
    }

    /// Returns the entries that each of `shards` gets in a split.
    pub(crate) fn distribute_entries(
        &self,
        directory: InodeId,
        shards: &[ShardId],
    ) -> Result<Vec<Vec<(Name, Entry)>>> {
        let mut entries = vec![Vec::new(); shards.len()];
        self.scan_entries(
            directory,
            &build_key(Prefix::Entry, &[directory.0], &[]),
            |name, record| {
                let shard = get_entry_shard(directory, shards, &name);
                entries[usize::from(shard.0)].extend(record.entry.map(|entry| (name, entry)));
                true
            },
        )?;
        Ok(entries)
    }
}

/// Advances `partition` towards a split if it is large or hot.
pub(crate) fn check_split(
    applier: &mut Applier,
    directory: InodeId,
    partition: &mut Partition,
    has_new_entry: bool,
) -> Result<()> {
    let configuration = applier.state.header.configuration;
    let can_split = partition.shards.is_empty() && partition.status == PartitionStatus::Open;
    if has_new_entry && (can_split || !applier.is_format_1) {
        partition.activity.record_entry(applier.cache, applier.time);
        applier.effects.is_directory_contended = partition.activity.is_contended(applier.time);
    }
    if has_new_entry
        && can_split
        && !applier.is_replay
        && (configuration.directory_split_entries != Configuration::SPLITS_SUSPENDED
            || applier.is_format_1)
        && !applier.get_reader().is_split_deferred(directory)
    {
        let is_hot =
            partition.activity.is_hot(configuration.directory_split_entries, applier.is_format_1);
        // After a recall, the next new entry starts the split.
        if (is_hot && configuration.shard_count > 1
            || applier.get_reader().is_too_large(directory, partition)?)
            && (partition.entry_count <= MAX_SPLIT_ENTRY_COUNT || applier.is_format_1)
            && write_leases::check_no_write_lease(applier, directory, None).is_ok()
        {
            partition.status = PartitionStatus::Draining;
        }
    }
    if partition.status == PartitionStatus::Draining && partition.locked_entry_count == 0 {
        partition.status = PartitionStatus::Moving;
        applier.split_directories.insert(directory);
    }
    Ok(())
}

pub(crate) fn install_partition(
    applier: &mut Applier,
    directory: InodeId,
    shard_count: u16,
    entries: &[(Name, Entry)],
) {
    for (name, entry) in entries {
        let record = EntryRecord { entry: Some(*entry), ..EntryRecord::default() };
        applier.store.put(build_entry_key(directory, name), encode(&record));
    }
    let partition = Partition {
        shards: list_shards(shard_count),
        entry_count: entries.len() as u64,
        subdirectory_count: count_subdirectories(entries),
        ..Partition::default()
    };
    directories::write_partition(applier, directory, &partition);
    // Only a client that guessed the partition can hold this lease.
    read_leases::revoke_lease(applier, LeaseKey::Contents(directory));
}

/// Only a command of format 1 revokes the lease of a directory's attributes for its split.
pub(crate) fn revoke_partition_list(applier: &mut Applier, directory: InodeId) {
    if applier.is_format_1 && read_leases::revoke_lease(applier, LeaseKey::Attributes(directory)) {
        applier.events.contention.pop();
    }
}

/// Switches the home shard to the new partitions, which makes them reachable.
pub(crate) fn finish_split(
    applier: &mut Applier,
    directory: InodeId,
    shard_count: u16,
    is_counted: bool,
) -> Result<()> {
    let mut record = applier.get_reader().get_inode(directory)?;
    let shards = list_shards(shard_count);
    for (&shard, entries) in
        shards.iter().zip(applier.get_reader().distribute_entries(directory, &shards)?)
    {
        let subdirectory_count = count_subdirectories(&entries);
        record.summaries.push(PartitionSummary { shard, change_count: 0, subdirectory_count });
        if shard == applier.state.id {
            install_partition(applier, directory, shard_count, &entries);
        } else {
            backfill::count_moved_entries(applier, directory, &entries, is_counted, -1);
            entries
                .iter()
                .for_each(|(name, _)| applier.store.delete(build_entry_key(directory, name)));
        }
    }
    record.inode.partitions = shards;
    applier.events.has_unlocked_entry = true;
    revoke_partition_list(applier, directory);
    // The holders keep this lease. `DirectorySplit` corrects their requests, and no later `Contents`
    // lease validates their times.
    applier.state.leases.record_change(LeaseKey::Attributes(directory), applier.index);
    inodes::write_inode(applier, record);
    Ok(())
}

pub(crate) fn mark_partition_dirty(
    applier: &mut Applier,
    directory: InodeId,
    partition: &Partition,
) {
    let summary = PartitionSummary::new(applier.state.id, partition);
    applier.state.dirty_partitions.summaries.insert(applier.store, directory, summary);
}

pub(crate) fn mark_partitions_clean(applier: &mut Applier, partitions: Vec<(InodeId, u64)>) {
    for (directory, change_count) in partitions {
        let summary = applier.state.dirty_partitions.summaries.get(&directory);
        if summary.is_some_and(|summary| summary.change_count == change_count) {
            applier.state.dirty_partitions.summaries.remove(applier.store, directory);
        }
    }
}

pub(crate) fn merge_summaries(
    applier: &mut Applier,
    summaries: Vec<(InodeId, PartitionSummary)>,
) -> Result<()> {
    for (directory, summary) in summaries {
        // The sender repeats the batch, whose merged part then changes nothing.
        if applier.is_entry_full() {
            return Err(Error::Busy);
        }
        if let Some(mut record) = applier.get_reader().find_inode(directory)?
            && merge_summary(&mut record, summary)
        {
            inodes::write_inode(applier, record);
        }
    }
    Ok(())
}

pub(crate) fn set_directory_attributes(
    applier: &mut Applier,
    directory: InodeId,
    summaries: &[PartitionSummary],
    attributes: AttributeChanges,
) -> Result<()> {
    let mut record = applier.get_reader().get_inode(directory)?;
    if attributes.has_permissions() {
        cycle_checks::check_permissions_unlocked(applier, &record.inode)?;
    }
    for summary in summaries {
        merge_summary(&mut record, *summary);
    }
    inodes::apply_attributes(applier, &mut record.inode, attributes, false);
    inodes::update_inode(applier, record);
    Ok(())
}

/// Returns false if the summary is not newer than the known one.
pub(crate) fn merge_summary(record: &mut InodeRecord, summary: PartitionSummary) -> bool {
    let Some(known) = record.summaries.get_mut(usize::from(summary.shard.0)) else { return false };
    if summary.change_count <= known.change_count || record.inode.link_count == 0 {
        return false;
    }
    *known = summary;
    record.inode.link_count = record
        .summaries
        .iter()
        .fold(2, |sum: u32, known| sum.saturating_add(known.subdirectory_count));
    true
}

pub fn list_shards(shard_count: u16) -> Vec<ShardId> {
    (0..shard_count).map(ShardId).collect()
}

fn count_subdirectories(entries: &[(Name, Entry)]) -> u32 {
    entries.iter().filter(|(_, entry)| is_directory(Some(*entry))).count() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_clients_make_a_directory_hot_sooner_than_a_few() {
        let count_entries_until_hot = |client_count: u64, interval: Duration| {
            let mut activity = Activity::default();
            (1..10_000).find(|index| {
                let time = Timestamp::default().saturating_add(interval * *index);
                activity.record_entry(CacheId(u64::from(*index) % client_count), time);
                activity.is_hot(8192, false)
            })
        };
        let interval = Duration::from_micros(100);
        assert_eq!(count_entries_until_hot(1, interval), None);
        assert_eq!(count_entries_until_hot(4, interval), Some(4097));
        assert_eq!(count_entries_until_hot(16, interval), Some(256));
        assert_eq!(count_entries_until_hot(100, interval), Some(256));
        assert_eq!(count_entries_until_hot(100, Duration::from_millis(10)), None);
    }
}
