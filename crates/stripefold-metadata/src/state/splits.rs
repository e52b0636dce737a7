//! Splitting a directory over all shards, and the times of a split directory.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{AttributeChanges, LeaseKey};
use stripefold_protocol::{
    CacheId, Entry, InodeId, Name, Result, ShardId, Timestamp, encode, get_entry_shard,
};

use super::directories::{EntryRecord, Partition, PartitionStatus, is_directory};
use super::inodes::InodeRecord;
use super::keys::{Prefix, build_entry_key, build_key};
use super::workflows::Workflow;
use super::{Applier, Reader, ShardState};

/// A directory is hot if, within one window, half of `directory_split_entries` new entries came from
/// another client than the one before. One client alone gains nothing from a split, since its kernel
/// serializes its creates, and nor do several that one shard can serve (journal/directory-lock.md).
const ACTIVITY_WINDOW: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Activity {
    window_end: Timestamp,
    last_cache: CacheId,
    client_switch_count: u32,
}

/// What the home shard needs to know about a partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PartitionSummary {
    shard: ShardId,
    /// Orders the summaries of one partition.
    pub change_count: u64,
    time: Timestamp,
    subdirectory_count: u32,
}

impl ShardState {
    pub fn list_dirty_partitions(&self) -> impl Iterator<Item = (InodeId, PartitionSummary)> {
        self.dirty_partitions.iter().map(|(directory, summary)| (*directory, *summary))
    }
}

impl Reader<'_> {
    pub(super) fn is_splitting(&self, directory: InodeId) -> Result<bool> {
        let status = self.find_partition(directory)?.map(|partition| partition.status);
        Ok(matches!(status, Some(PartitionStatus::Draining | PartitionStatus::Moving)))
    }

    /// Returns the entries that each of `shards` gets in a split.
    pub(super) fn distribute_entries(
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

impl Applier<'_> {
    /// Advances `partition` towards a split if it is large or hot.
    pub(super) fn check_split(
        &mut self,
        directory: InodeId,
        partition: &mut Partition,
        has_new_entry: bool,
    ) {
        let configuration = self.state.header.configuration;
        if has_new_entry && partition.shards.is_empty() && partition.status == PartitionStatus::Open
        {
            let activity = &mut partition.activity;
            if self.time > activity.window_end {
                activity.window_end = self.time.saturating_add(ACTIVITY_WINDOW);
                activity.client_switch_count = 0;
            }
            activity.client_switch_count += u32::from(activity.last_cache != self.cache);
            activity.last_cache = self.cache;
            let is_hot =
                u64::from(activity.client_switch_count) > configuration.directory_split_entries / 2;
            // After a recall, the next new entry starts the split.
            if (is_hot && configuration.shard_count > 1 || partition.is_too_large(configuration))
                && self.check_no_exclusive_lease(directory, None).is_ok()
            {
                partition.status = PartitionStatus::Draining;
            }
        }
        if partition.status == PartitionStatus::Draining && partition.locked_entry_count == 0 {
            partition.status = PartitionStatus::Moving;
            self.split_directories.insert(directory);
        }
    }

    /// Runs after the command, so that the command's reply does not wait for the split.
    pub(super) fn start_splits(&mut self) -> Result<()> {
        while let Some(directory) = self.split_directories.pop_first() {
            self.cache = CacheId::default();
            self.lease_keys.clear();
            self.revoke_lease(LeaseKey::Contents(directory));
            self.revoke_lease(LeaseKey::Attributes(directory));
            let shard_count = self.state.header.configuration.shard_count;
            self.start_transaction(None, Workflow::Split { directory, shard_count })?;
        }
        Ok(())
    }

    pub(super) fn install_partition(
        &mut self,
        directory: InodeId,
        shard_count: u16,
        entries: &[(Name, Entry)],
    ) {
        for (name, entry) in entries {
            let record = EntryRecord { entry: Some(*entry), ..EntryRecord::default() };
            self.store.put(build_entry_key(directory, name), encode(&record));
        }
        let partition = Partition {
            shards: list_shards(shard_count),
            entry_count: entries.len() as u64,
            subdirectory_count: count_subdirectories(entries),
            ..Partition::default()
        };
        self.write_partition(directory, &partition);
        // Only a client that guessed the partition can hold this lease.
        self.revoke_lease(LeaseKey::Contents(directory));
    }

    /// Switches the home shard to the new partitions, which makes them reachable.
    pub(super) fn finish_split(&mut self, directory: InodeId, shard_count: u16) -> Result<()> {
        let mut record = self.get_reader().get_inode(directory)?;
        let shards = list_shards(shard_count);
        for (&shard, entries) in
            shards.iter().zip(self.get_reader().distribute_entries(directory, &shards)?)
        {
            let subdirectory_count = count_subdirectories(&entries);
            record.summaries.push(PartitionSummary {
                shard,
                change_count: 0,
                time: self.time,
                subdirectory_count,
            });
            if shard == self.state.id {
                self.install_partition(directory, shard_count, &entries);
            } else {
                entries
                    .iter()
                    .for_each(|(name, _)| self.store.delete(build_entry_key(directory, name)));
            }
        }
        record.inode.partitions = shards;
        record.entry_time = record.inode.ctime;
        self.revoke_lease(LeaseKey::Attributes(directory));
        self.write_inode(record);
        Ok(())
    }

    pub(super) fn mark_partition_dirty(&mut self, directory: InodeId, partition: &Partition) {
        let summary = PartitionSummary {
            shard: self.state.id,
            change_count: partition.change_count,
            time: self.time,
            subdirectory_count: partition.subdirectory_count,
        };
        self.state.dirty_partitions.insert(self.store, directory, summary);
    }

    pub(super) fn mark_partitions_clean(&mut self, partitions: Vec<(InodeId, u64)>) {
        for (directory, change_count) in partitions {
            let summary = self.state.dirty_partitions.get(&directory);
            if summary.is_some_and(|summary| summary.change_count == change_count) {
                self.state.dirty_partitions.remove(self.store, directory);
            }
        }
    }

    pub(super) fn merge_summaries(
        &mut self,
        summaries: Vec<(InodeId, PartitionSummary)>,
    ) -> Result<()> {
        for (directory, summary) in summaries {
            if let Some(mut record) = self.get_reader().find_inode(directory)?
                && merge_summary(&mut record, summary)
            {
                self.write_inode(record);
            }
        }
        Ok(())
    }

    /// Merges the outstanding summaries first, so that none of them overrides the new mtime later.
    pub(super) fn set_directory_attributes(
        &mut self,
        directory: InodeId,
        summaries: &[PartitionSummary],
        attributes: AttributeChanges,
    ) -> Result<()> {
        let mut record = self.get_reader().get_inode(directory)?;
        for summary in summaries {
            merge_summary(&mut record, *summary);
        }
        self.apply_attributes(&mut record.inode, attributes);
        self.update_inode(record);
        Ok(())
    }
}

/// Returns false if the summary is not newer than the known one.
fn merge_summary(record: &mut InodeRecord, summary: PartitionSummary) -> bool {
    let Some(known) = record.summaries.get_mut(usize::from(summary.shard.0)) else { return false };
    if summary.change_count <= known.change_count || record.inode.link_count == 0 {
        return false;
    }
    *known = summary;
    // Every change advances mtime, even if it comes from a shard whose clock is behind.
    record.entry_time = summary.time.max(Timestamp(record.entry_time.0 + 1));
    let inode = &mut record.inode;
    inode.mtime = record.entry_time;
    inode.ctime = record.entry_time.max(Timestamp(inode.ctime.0 + 1));
    inode.link_count = record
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
