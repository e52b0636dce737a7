//! Writes the partitions and link counts that follow from the remaining names.

use itertools::Itertools;
use stripefold_protocol::image::{PinId, is_image_id};
use stripefold_protocol::metadata::{LeaseKey, Snapshot};
use stripefold_protocol::{FileKind, InodeId, Result, ShardId, decode};
use stripefold_scratch::ShardedMap;

use crate::namespace::directories::{EntryRecord, Partition, PartitionStatus, is_directory};
use crate::namespace::inodes::InodeRecord;
use crate::namespace::leases::tree_leases::{Attachment, build_change_key};
use crate::namespace::splits::PartitionSummary;
use crate::namespace::usage::Account;
use crate::records::garbage_queues::GarbageQueue;
use crate::records::keys::{Prefix, build_inode_key, build_key, build_partition_key, parse_key};
use crate::repair::Repair;
use crate::repair::accounts::SummandWriter;
use crate::repair::findings::Subject;
use crate::repair::names::{Names, is_removed};
use crate::trees::materialization::{ImageSource, PendingLinks, build_source_key};

impl Repair {
    pub(super) fn repair_namespace(&self) -> Result<()> {
        self.count_lazy_entries()?;
        let names = self.merge_entries()?;
        self.remove_invalid_names(&names)?;
        let pending_counts = self.resolve_lazy_directories()?;
        let (orphans, directories) =
            (self.copies.create_sharded_map(), self.copies.create_sharded_map());
        let summands = self.copies.create_sharded_map();
        let orphan_directory = self.get_next_id(InodeId::ROOT.get_shard())?;
        self.copies.visit_shards(|shard| {
            let mut writer = SummandWriter::new(&summands);
            for row in self.copies.iterate_table::<InodeRecord>(shard, Prefix::Inode) {
                let record = row?.2;
                let (id, kind) = (record.inode.id, record.inode.kind);
                let pending_count = pending_counts.get(&id)?.unwrap_or(0);
                let needs_name = record.inode.link_count > 0 && pending_count == 0;
                let has_name = if kind == FileKind::Directory {
                    directories.insert(&id, &record)?;
                    id == InodeId::ROOT || self.find_location(id)?.is_some()
                } else {
                    let orphan_directory = needs_name.then_some(orphan_directory);
                    self.repair_file(record, &names, pending_count, orphan_directory, &mut writer)?
                        > 0
                };
                if needs_name && !has_name {
                    orphans.insert(&id, &kind)?;
                }
            }
            writer.write_sums()
        })?;
        drop(names);
        orphans.flush()?;
        if !orphans.is_empty() {
            let record = self.attach_orphans(&orphans, orphan_directory)?;
            directories.insert(&record.inode.id, &record)?;
        }
        directories.flush()?;
        self.copies.flush_changes()?;
        self.copies.delete_prefix(Prefix::Partition)?;
        directories.visit_rows(|_, record| self.repair_directory(record))?;
        self.copies.flush_changes()?;
        self.convert_snapshots_to_clones(&orphans)?;
        self.remove_lost_snapshots()?;
        self.count_directories(&directories, summands)
    }

    /// Leaves in the counts of each lazy partition the entries that are only in its image.
    fn count_lazy_entries(&self) -> Result<()> {
        self.copies.visit_records(Prefix::Partition, |shard, key, mut partition: Partition| {
            if partition.is_lazy {
                let counts = self.count_entries(shard, InodeId(parse_key::<1>(&key)?.0[0]))?;
                partition.entry_count = partition.entry_count.saturating_sub(counts.0);
                partition.subdirectory_count =
                    partition.subdirectory_count.saturating_sub(counts.1);
                self.copies.put_record(shard, key, &partition)?;
            }
            Ok(())
        })
    }

    /// The numbers of stored entries and subdirectories.
    fn count_entries(&self, shard: ShardId, directory: InodeId) -> Result<(u64, u32)> {
        let [start, end] =
            [0, u64::MAX].map(|hash| build_key(Prefix::Entry, &[directory.0, hash], &[]));
        let mut rows = self.copies.iterate_range(shard, &start..&end);
        rows.fold_ok((0, 0), |counts, (_, _, EntryRecord { entry, .. })| {
            (counts.0 + u64::from(entry.is_some()), counts.1 + u32::from(is_directory(entry)))
        })
    }

    /// Returns the number of each file's names in lazy directories. A directory whose image is gone
    /// keeps its materialized entries.
    fn resolve_lazy_directories(&self) -> Result<ShardedMap<InodeId, u32>> {
        let images = self.list_attached_images()?;
        let mut intact_attachments = self.scratch.create_map::<PinId, ()>();
        for row in self.copies.list_records::<Attachment>(Prefix::Attachments) {
            let (_, key, attachment) = row?;
            if images.contains_key(&attachment.image)? {
                intact_attachments.insert(&decode(&key[1..])?, &())?;
            }
        }
        intact_attachments.flush()?;
        self.copies.visit_records(Prefix::ImageSources, |shard, key, source: ImageSource| {
            if !intact_attachments.contains_key(&source.attachment)? {
                let id = InodeId(parse_key::<1>(&key)?.0[0]);
                if source.position < source.directory.range.end
                    && let Some(location) = self.find_location(id)?
                {
                    let subject = Subject::LazyDirectory(id);
                    self.add_finding(subject, "incomplete", location, "its image is missing")?;
                }
                self.copies.delete_key(shard, key)?;
            }
            Ok(())
        })?;
        let pending_counts = self.copies.create_sharded_map();
        for row in self.copies.list_records::<PendingLinks>(Prefix::PendingLinks) {
            let (shard, key, pending) = row?;
            let (attachment, _): (PinId, u64) = decode(&key[1..])?;
            if intact_attachments.contains_key(&attachment)?
                && self.copies.find_inode(pending.entry.inode)?.is_some()
            {
                pending_counts.insert(&pending.entry.inode, &pending.remaining_count)?;
            } else {
                self.copies.delete_key(shard, key)?;
            }
        }
        pending_counts.flush().map(|()| pending_counts)
    }

    /// Returns the number of its stored names. Without one, it gets a name in `orphan_directory`.
    fn repair_file(
        &self,
        mut record: InodeRecord,
        names: &Names,
        pending_count: u32,
        orphan_directory: Option<InodeId>,
        writer: &mut SummandWriter<'_>,
    ) -> Result<u32> {
        let (id, is_removed) = (record.inode.id, is_removed(&record));
        let list_locations = || {
            names.iterate_prefix(&id).filter_map_ok(move |((_, _, location), row)| {
                (!is_removed && !row.is_directory_removed).then_some(location)
            })
        };
        let name_count = list_locations().process_results(|locations| locations.count())? as u32;
        let previous_links @ (previous_count, _) = (record.inode.link_count, record.inode.parent);
        let link_count = (name_count + pending_count).max(previous_count.min(1));
        if link_count > previous_count.max(1) {
            for location in list_locations() {
                let explanation = "a rename or unlink of the file is lost";
                self.add_finding(Subject::File(id), "linked", location?, explanation)?;
            }
        }
        let previous_accounting = (record.account, record.inode.is_relinked);
        record.inode.link_count = link_count;
        list_locations().process_results(|locations| {
            let directories = locations.map(|(directory, _)| directory);
            let directories = directories.chain(orphan_directory.filter(|_| name_count == 0));
            self.count_file(&mut record, directories, writer)
        })??;
        if link_count != previous_count
            || link_count == 0
            || record.unnamed_index.is_some()
            || previous_accounting != (record.account, record.inode.is_relinked)
        {
            record.unnamed_index.take_if(|_| link_count > 0);
            self.write_inode(record, previous_links)?;
        }
        Ok(name_count)
    }

    fn repair_directory(&self, mut record: InodeRecord) -> Result<()> {
        let previous_links = (record.inode.link_count, record.inode.parent);
        record.account = Account::default();
        if record.inode.link_count > 0 {
            if let Some((parent, _)) = self.find_location(record.inode.id)? {
                record.inode.parent = parent;
            }
            self.write_partitions(&mut record)?;
        }
        self.write_inode(record, previous_links)
    }

    /// `previous_links` is its previous link count and parent.
    fn write_inode(&self, mut record: InodeRecord, previous_links: (u32, InodeId)) -> Result<()> {
        let (id, shard) = (record.inode.id, record.inode.id.get_shard());
        // Clients must not read it from its image any more.
        if is_image_id(id)
            && previous_links != (record.inode.link_count, record.inode.parent)
            && let Some(directory) = record.inode.get_lease_key().map(LeaseKey::get_directory)
        {
            self.copies.put_record(shard, build_change_key(directory.0), &directory.0)?;
        }
        if record.inode.link_count == 0 {
            let index = self.copies.get_shard(shard)?.index;
            record.unnamed_index = record.unnamed_index.map(|_| index);
            let queue = GarbageQueue::UnlinkedInodes;
            self.copies.enqueue_item(shard, queue, &id.0.to_be_bytes(), &id)?;
        }
        self.copies.put_record(shard, build_inode_key(id), &record)
    }

    fn write_partitions(&self, record: &mut InodeRecord) -> Result<()> {
        let InodeRecord { inode, summaries, account, .. } = record;
        let (is_split, key) = (!inode.partitions.is_empty(), build_partition_key(inode.id));
        (inode.link_count, *summaries) = (2, Vec::new());
        for shard in if is_split { inode.partitions.clone() } else { vec![inode.id.get_shard()] } {
            let previous: Partition =
                self.copies.find_record(shard, key.clone())?.unwrap_or_default();
            let (entry_count, subdirectory_count) = self.count_entries(shard, inode.id)?;
            let mut partition = Partition {
                status: PartitionStatus::Open,
                shards: inode.partitions.clone(),
                entry_count,
                subdirectory_count,
                locked_entry_count: 0,
                is_lazy: false,
                ..previous
            };
            if previous.is_lazy
                && let Some(ImageSource { lazy_usage, .. }) =
                    self.copies.find_record(shard, build_source_key(inode.id))?
            {
                *account = Account::new(lazy_usage);
                partition.is_lazy = true;
                partition.entry_count += previous.entry_count;
                partition.subdirectory_count += previous.subdirectory_count;
            }
            inode.link_count += partition.subdirectory_count;
            summaries.extend(is_split.then(|| PartitionSummary::new(shard, &partition)));
            self.copies.put_record(shard, key.clone(), &partition)?;
        }
        Ok(())
    }

    /// Only its registry can delete a snapshot, so those among `orphans` become writable.
    fn convert_snapshots_to_clones(&self, orphans: &ShardedMap<InodeId, FileKind>) -> Result<()> {
        let mut pins = self.scratch.create_map();
        for row in orphans.iterate_rows() {
            let record = self.copies.find_inode(row?.0)?.filter(|record| record.inode.is_read_only);
            if let Some(batch) = record.and_then(|record| record.batch) {
                pins.insert(&batch.attachment, &())?;
            }
        }
        pins.flush()?;
        if pins.is_empty() {
            return Ok(());
        }
        for row in self.copies.list_records::<Attachment>(Prefix::Attachments) {
            let (shard, key, mut attachment) = row?;
            attachment.options.is_read_only &= !pins.contains_key(&decode(&key[1..])?)?;
            self.copies.put_record(shard, key, &attachment)?;
        }
        for row in self.copies.list_records::<InodeRecord>(Prefix::Inode) {
            let (shard, key, mut record) = row?;
            if !record.batch.map_or(Ok(false), |batch| pins.contains_key(&batch.attachment))? {
                continue;
            }
            record.inode.is_read_only = false;
            self.copies.put_record(shard, key, &record)?;
            let key = build_partition_key(record.inode.id);
            if let Some(partition) = self.copies.find_record::<Partition>(shard, key.clone())? {
                if !partition.is_lazy {
                    self.copies.delete_key(shard, build_source_key(record.inode.id))?;
                }
                let partition = Partition { is_read_only: false, ..partition };
                self.copies.put_record(shard, key, &partition)?;
            }
        }
        Ok(())
    }

    fn remove_lost_snapshots(&self) -> Result<()> {
        for row in self.copies.list_records::<Snapshot>(Prefix::Snapshots) {
            let (shard, key, snapshot) = row?;
            let location = (snapshot.directory, snapshot.get_entry_name()?);
            if !self.has_entry(&location)? {
                let path_key = [&[Prefix::SnapshotPathIds as u8], &key[1..]].concat();
                self.copies.delete_key(shard, path_key)?;
                self.copies.delete_key(shard, key)?;
                let explanation = "the snapshot has no directory";
                self.add_finding(Subject::Snapshot, "lost", location, explanation)?;
            }
        }
        Ok(())
    }
}
