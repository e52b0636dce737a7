//! Reads of usage.

use stripefold_protocol::metadata::SNAPSHOT_DIRECTORY_NAME;
use stripefold_protocol::usage::{
    EntryUsage, ListUsage, MAX_NAME_DIRECTORY_COUNT, QuotaUsage, TreeUsage, Usage, UsagePage,
    keep_largest_entries,
};
use stripefold_protocol::{FileKind, InodeId, Name, Result};

use crate::namespace::directories::EntryRecord;
use crate::namespace::inodes::InodeRecord;
use crate::namespace::usage::ChangeKind;
use crate::records::keys::{Prefix, build_entry_key, build_key};
use crate::records::reader::Reader;
use crate::records::store::collect_reads;

/// Bounds the time for which a page holds the shard's lock.
const PAGE_LENGTH: usize = 2048;

impl Reader<'_> {
    pub fn read_usage(&self, inode: InodeId) -> Result<Option<TreeUsage>> {
        Ok(self.find_materialized_inode(inode)?.map(|record| record.get_usage()))
    }

    /// Returns the limit and the usage.
    pub fn read_quota(&self, directory: InodeId) -> Result<(Usage, Usage)> {
        let record = self.find_inode(directory)?;
        let Some(record) = record.filter(|record| record.inode.quota.is_some()) else {
            return Ok((Usage::UNLIMITED, Usage::ZERO));
        };
        Ok((record.inode.get_quota(), self.compute_quota_usage(&record)?.total))
    }

    pub fn read_quota_usage(&self, directory: InodeId) -> Result<QuotaUsage> {
        self.compute_quota_usage(&self.get_inode(directory)?)
    }

    fn compute_quota_usage(&self, record: &InodeRecord) -> Result<QuotaUsage> {
        let (id, mut usage) = (record.inode.id, record.get_usage());
        if id == InodeId::ROOT {
            // The snapshot directory's latest report can still be queued.
            usage +=
                self.state.usage.get_queued_contents(id) - self.read_snapshot_directory_usage()?;
        }
        let retained = self.read_snapshot_total((id, ChangeKind::RetainedBytes))?.to_usage();
        let held_bytes = self.read_snapshot_total((id, ChangeKind::HeldBytes))?.to_usage().bytes;
        Ok(QuotaUsage {
            total: usage.to_usage() + retained,
            retained_bytes: retained.bytes,
            held_bytes,
        })
    }

    /// What the snapshot directory has reported to the root for its contents.
    fn read_snapshot_directory_usage(&self) -> Result<TreeUsage> {
        let key = build_entry_key(InodeId::ROOT, &Name::new(SNAPSHOT_DIRECTORY_NAME)?);
        let entry = self.store.get_record::<EntryRecord>(&key)?.and_then(|record| record.entry);
        // The entry of a split root can be in another shard.
        let registered_id = self
            .state
            .snapshots
            .get_records()
            .values()
            .next_back()
            .map(|snapshot| snapshot.directory);
        let Some(id) = registered_id.or(entry.map(|entry| entry.inode)) else {
            return Ok(TreeUsage::ZERO);
        };
        let record = self.find_inode(id)?.filter(|record| record.inode.is_read_only);
        Ok(record.map_or(TreeUsage::ZERO, |record| {
            record.account.reported - TreeUsage::from_inode(&record.inode)
        }))
    }

    /// Includes the names that were only in an image.
    pub fn read_name_counts(&self, inode: InodeId) -> Result<Vec<(InodeId, i64)>> {
        self.check_links_stored(&self.get_inode(inode)?)?;
        self.read_stored_name_counts(inode)
    }

    pub fn read_stored_name_counts(&self, inode: InodeId) -> Result<Vec<(InodeId, i64)>> {
        self.list_name_counts(&self.get_inode(inode)?, MAX_NAME_DIRECTORY_COUNT)
    }

    /// The directories to which the inode adds its usage, and how many times it does.
    pub(crate) fn list_name_counts(
        &self,
        record: &InodeRecord,
        max_count: usize,
    ) -> Result<Vec<(InodeId, i64)>> {
        let max_name_count = if record.inode.kind == FileKind::Directory { 1 } else { i64::MAX };
        let mut counts = self.list_other_directories(record, max_count - 1)?;
        counts.push((record.account.directory, record.account.name_count.min(max_name_count)));
        counts.retain(|(_, count)| *count > 0);
        Ok(counts)
    }

    pub fn list_usage(&self, request: &ListUsage) -> Result<UsagePage> {
        let directory = request.directory.id;
        let partition = self.get_materialized_partition(directory)?;
        if request.is_split == partition.shards.is_empty() {
            return Err(partition.create_split_error(directory));
        }
        let (mut page, mut entries) = (UsagePage::default(), Vec::new());
        let start_key = build_key(Prefix::Entry, &[directory.0, request.hashes.start], &[]);
        self.scan_entries(directory, &start_key, |name, record| {
            let hash = name.compute_hash(directory);
            if hash >= request.hashes.end
                || entries.len() >= PAGE_LENGTH && *page.next_hash.get_or_insert(hash + 1) <= hash
            {
                return false;
            }
            entries.extend(record.entry.map(|entry| (name, entry)));
            true
        })?;
        // Neighboring inodes share a disk block.
        entries.sort_unstable_by_key(|(_, entry)| entry.inode);
        let usages = collect_reads(entries.iter().map(|(_, entry)| {
            let is_local = entry.inode.get_shard() == self.state.id;
            if is_local { self.read_usage(entry.inode) } else { Ok(None) }
        }))?;
        for ((name, entry), usage) in entries.into_iter().zip(usages) {
            match usage.filter(|usage| usage.is_listable_with(&request.directory)) {
                Some(usage) => {
                    let usage = usage.to_usage();
                    page.total += usage;
                    page.largest_entries.push(EntryUsage { name, kind: entry.kind, usage });
                }
                None => page.other_entries.push((name, entry)),
            }
        }
        keep_largest_entries(&mut page.largest_entries, request.max_entry_count);
        Ok(page)
    }
}
