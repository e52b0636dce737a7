//! Writes the entries, partitions and link counts that follow from the remaining names.

use std::collections::{BTreeMap, BTreeSet};

use stripefold_protocol::image::{PinId, is_image_id};
use stripefold_protocol::metadata::{LeaseKey, Snapshot};
use stripefold_protocol::{FileKind, InodeId, Result, ShardId, decode, get_entry_shard};

use super::Repair;
use super::names::Namespace;
use crate::state::attached_trees::build_change_key;
use crate::state::attachments::Attachment;
use crate::state::directories::{EntryRecord, Partition, PartitionStatus, is_directory};
use crate::state::inodes::InodeRecord;
use crate::state::keys::{Prefix, build_entry_key, build_partition_key, parse_key};
use crate::state::materialization::{PendingLinks, build_source_key};
use crate::state::usage::Account;
use crate::state::{GarbageQueue, ImageSource, PartitionSummary};

/// The numbers of entries and of subdirectories in each partition.
type EntryCounts = BTreeMap<(InodeId, ShardId), (u64, u32)>;

impl Repair {
    pub(super) fn repair_namespace(&mut self) -> Result<()> {
        let mut namespace = self.read_namespace()?;
        self.resolve_lazy_directories(&mut namespace)?;
        self.attach_orphans(&mut namespace)?;
        let lazy_counts = self.count_lazy_entries()?;
        let counts = self.write_entries(&namespace, lazy_counts)?;
        self.write_inodes(&mut namespace, &counts)?;
        for row in self.list_records::<Snapshot>(Prefix::Snapshots) {
            let (shard, key, snapshot) = row?;
            let location = (snapshot.directory, snapshot.get_entry_name()?);
            if !namespace.entries.contains_key(&location) {
                self.get_shard(shard)?
                    .delete_key([&[Prefix::SnapshotPathIds as u8], &key[1..]].concat());
                self.get_shard(shard)?.delete_key(key);
                namespace.findings.push(("lost", location, "the snapshot has no directory"));
            }
        }
        for (label, location, explanation) in &namespace.findings {
            self.findings
                .push(format!("{label}: \"{}\" ({explanation})", namespace.format_path(location)));
        }
        Ok(())
    }

    /// Counts the names in lazy directories. One whose image is gone keeps its materialized entries.
    fn resolve_lazy_directories(&mut self, namespace: &mut Namespace) -> Result<()> {
        let (images, mut intact_attachments) =
            (self.list_attached_images()?, BTreeSet::<PinId>::new());
        for row in self.list_records::<Attachment>(Prefix::Attachments) {
            let (_, key, attachment) = row?;
            if images.contains_key(&attachment.image) {
                intact_attachments.insert(decode(&key[1..])?);
            }
        }
        for row in self.list_records::<ImageSource>(Prefix::ImageSources) {
            let (shard, key, source) = row?;
            if !intact_attachments.contains(&source.attachment) {
                let links = namespace.inodes.get(&InodeId(parse_key::<1>(&key)?.0[0]));
                let location = links
                    .and_then(|links| links.names.first())
                    .filter(|_| source.position < source.directory.range.end);
                namespace.findings.extend(
                    location
                        .map(|location| ("incomplete", location.clone(), "its image is missing")),
                );
                self.get_shard(shard)?.delete_key(key);
            }
        }
        for row in self.list_records::<PendingLinks>(Prefix::PendingLinks) {
            let (shard, key, pending) = row?;
            let (attachment, _): (PinId, u64) = decode(&key[1..])?;
            match namespace.inodes.get_mut(&pending.entry.inode) {
                Some(links) if intact_attachments.contains(&attachment) => {
                    links.pending_count = pending.remaining_count
                }
                _ => self.get_shard(shard)?.delete_key(key),
            }
        }
        Ok(())
    }

    /// Only its registry can delete a snapshot, so those among `orphans` become writable.
    pub(super) fn convert_snapshots_to_clones(&mut self, orphans: &[InodeId]) -> Result<()> {
        let mut pins = BTreeSet::new();
        for id in orphans {
            let record = self.find_inode(*id)?.filter(|record| record.inode.is_read_only);
            pins.extend(record.and_then(|record| record.batch).map(|batch| batch.attachment));
        }
        for row in self.list_records::<Attachment>(Prefix::Attachments) {
            let (shard, key, mut attachment) = row?;
            attachment.options.is_read_only &= !pins.contains(&decode(&key[1..])?);
            self.get_shard(shard)?.put_record(key, &attachment);
        }
        for row in self.list_records::<InodeRecord>(Prefix::Inode) {
            let (shard, key, mut record) = row?;
            if record.batch.is_none_or(|batch| !pins.contains(&batch.attachment)) {
                continue;
            }
            record.inode.is_read_only = false;
            let (copy, id) = (self.get_shard(shard)?, record.inode.id);
            copy.put_record(key, &record);
            if let Some(partition) = copy.find_record::<Partition>(&build_partition_key(id))? {
                if !partition.is_lazy {
                    copy.delete_key(build_source_key(id));
                }
                copy.put_record(
                    build_partition_key(id),
                    &Partition { is_read_only: false, ..partition },
                );
            }
        }
        Ok(())
    }

    /// The entries that are only in images. Call it while the stored entries are unchanged.
    fn count_lazy_entries(&mut self) -> Result<EntryCounts> {
        let mut counts = EntryCounts::new();
        for row in self.list_records::<ImageSource>(Prefix::ImageSources) {
            let (shard, key, _) = row?;
            let directory = InodeId(parse_key::<1>(&key)?.0[0]);
            let partition = self.get_shard(shard)?.find_record(&build_partition_key(directory))?;
            if let Some(Partition { is_lazy: true, entry_count, subdirectory_count, .. }) =
                partition
            {
                counts.insert((directory, shard), (entry_count, subdirectory_count));
            }
        }
        for row in self.list_records::<EntryRecord>(Prefix::Entry) {
            let (shard, key, EntryRecord { entry, .. }) = row?;
            let directory = InodeId(parse_key::<1>(&key)?.0[0]);
            if let Some((entry_count, subdirectory_count)) = counts.get_mut(&(directory, shard)) {
                *entry_count = entry_count.saturating_sub(entry.is_some().into());
                *subdirectory_count = subdirectory_count.saturating_sub(is_directory(entry).into());
            }
        }
        Ok(counts)
    }

    /// Puts each entry, unlocked, into the shard that its directory's inode selects, and counts it.
    fn write_entries(
        &mut self,
        namespace: &Namespace,
        mut counts: EntryCounts,
    ) -> Result<EntryCounts> {
        let mut stale_keys = Vec::from_iter(
            self.shards.iter().map(|copy| BTreeSet::from_iter(copy.list_keys(Prefix::Entry))),
        );
        let mut partitions = (InodeId::default(), Vec::new());
        for ((directory, name), entry) in &namespace.entries {
            if partitions.0 != *directory {
                partitions = (
                    *directory,
                    self.find_inode(*directory)?
                        .map(|record| record.inode.partitions)
                        .unwrap_or_default(),
                );
            }
            let (shard, key) = (
                get_entry_shard(*directory, &partitions.1, name),
                build_entry_key(*directory, name),
            );
            let copy = self.get_shard(shard)?;
            stale_keys[usize::from(shard.0)].remove(&key[..]);
            let index = copy.find_record::<EntryRecord>(&key)?.unwrap_or_default().index;
            copy.put_record(key, &EntryRecord { entry: Some(*entry), is_locked: false, index });
            let (entry_count, subdirectory_count) = counts.entry((*directory, shard)).or_default();
            *entry_count += 1;
            *subdirectory_count += u32::from(entry.kind == FileKind::Directory);
        }
        for (copy, keys) in self.shards.iter_mut().zip(stale_keys) {
            keys.into_iter().for_each(|key| copy.delete_key(key));
        }
        Ok(counts)
    }

    fn write_inodes(&mut self, namespace: &mut Namespace, counts: &EntryCounts) -> Result<()> {
        let mut partitions = BTreeMap::new();
        for row in self.list_records::<Partition>(Prefix::Partition) {
            let (shard, key, partition) = row?;
            partitions.insert((InodeId(parse_key::<1>(&key)?.0[0]), shard), partition);
            self.get_shard(shard)?.delete_key(key);
        }
        for row in self.list_records::<InodeRecord>(Prefix::Inode) {
            let (shard, key, mut record) = row?;
            let id = record.inode.id;
            let links = &namespace.inodes[&id];
            let previous_links = (record.inode.link_count, record.inode.parent);
            record.account = Account::default();
            if links.kind != FileKind::Directory {
                let link_count = links.names.len() as u32 + links.pending_count;
                if link_count > record.inode.link_count.max(1) {
                    namespace.findings.extend(links.names.iter().map(|location| {
                        ("linked", location.clone(), "a rename or unlink of the file is lost")
                    }));
                }
                record.inode.link_count = link_count;
                record.unnamed_index.take_if(|_| link_count > 0);
            } else if record.inode.link_count > 0 {
                record.inode.parent =
                    links.names.first().map_or(links.parent, |(parent, _)| *parent);
                self.write_partitions(&mut record, &mut partitions, counts)?;
            }
            let copy = self.get_shard(shard)?;
            // Clients must not read it from its image any more.
            if is_image_id(id)
                && previous_links != (record.inode.link_count, record.inode.parent)
                && let Some(directory) = record.inode.get_lease_key().map(LeaseKey::get_directory)
            {
                copy.put_record(build_change_key(directory.0), &directory.0);
            }
            if record.inode.link_count == 0 {
                record.unnamed_index = record.unnamed_index.map(|_| copy.index);
                copy.enqueue_item(GarbageQueue::UnlinkedInodes, &id.0.to_be_bytes(), &id);
            }
            copy.put_record(key, &record);
        }
        Ok(())
    }

    fn write_partitions(
        &mut self,
        record: &mut InodeRecord,
        previous_partitions: &mut BTreeMap<(InodeId, ShardId), Partition>,
        counts: &EntryCounts,
    ) -> Result<()> {
        let InodeRecord { inode, summaries, account, .. } = record;
        let is_split = !inode.partitions.is_empty();
        (inode.link_count, *summaries) = (2, Vec::new());
        for shard in if is_split { inode.partitions.clone() } else { vec![inode.id.get_shard()] } {
            let mut partition = Partition {
                status: PartitionStatus::Open,
                shards: inode.partitions.clone(),
                locked_entry_count: 0,
                ..previous_partitions.remove(&(inode.id, shard)).unwrap_or_default()
            };
            let copy = self.get_shard(shard)?;
            match copy.find_record::<ImageSource>(&build_source_key(inode.id))? {
                Some(source) if partition.is_lazy => *account = Account::new(source.lazy_usage),
                _ => partition.is_lazy = false,
            }
            (partition.entry_count, partition.subdirectory_count) =
                counts.get(&(inode.id, shard)).copied().unwrap_or_default();
            inode.link_count += partition.subdirectory_count;
            summaries.extend(is_split.then(|| PartitionSummary::new(shard, &partition)));
            copy.put_record(build_partition_key(inode.id), &partition);
        }
        Ok(())
    }
}
