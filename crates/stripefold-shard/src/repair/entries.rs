//! Puts each entry, unlocked, into the shard that its directory's inode selects.

use itertools::Itertools;
use stripefold_protocol::image::is_image_id;
use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::{Entry, FileKind, InodeId, Name, Result, ShardId, get_entry_shard};
use stripefold_scratch::ShardedMap;

use crate::namespace::directories::{EntryRecord, Partition};
use crate::namespace::inodes::InodeRecord;
use crate::records::keys::{
    Prefix, build_entry_key, build_inode_key, build_key, build_partition_key, build_prefix_end,
    parse_key,
};
use crate::repair::Repair;
use crate::repair::names::{Location, NameRow, Names, is_removed};

/// The records of one name, in ascending order of their shards.
type EntryRecords = [(ShardId, EntryRecord)];

impl Repair {
    /// Returns the names of each inode.
    pub(super) fn merge_entries(&self) -> Result<Names> {
        let new_ids = self.recreate_directories()?;
        let names = self.copies.create_sharded_map();
        self.copies.visit_shards(|home| self.merge_shard_entries(home, &new_ids, &names))?;
        self.copies.flush_changes()?;
        names.flush().map(|()| names)
    }

    fn merge_shard_entries(
        &self,
        home: ShardId,
        new_ids: &ShardedMap<InodeId, InodeId>,
        names: &Names,
    ) -> Result<()> {
        // The previous id of the current directory, its new id and its record.
        let (mut previous_id, mut directory, mut record) = (None, InodeId::default(), None);
        self.visit_entries(home, |(id, name), records| {
            if previous_id.replace(id) != Some(id) {
                directory = new_ids.get(&id)?.unwrap_or(id);
                record = self.copies.find_inode(directory)?;
            }
            let mut kept_shard = None;
            if let (Some(mut entry), Some(record)) = (self.choose_entry(id, records)?, &record) {
                let new_id = new_ids.get(&entry.inode)?;
                entry.inode = new_id.unwrap_or(entry.inode);
                let shard = get_entry_shard(directory, &record.inode.partitions, &name);
                kept_shard = (directory == id).then_some(shard);
                let location = (directory, name.clone());
                if !records.iter().any(|(shard, record)| {
                    Some(*shard) == kept_shard && record.entry == Some(entry) && !record.is_locked
                }) {
                    self.set_entry(&location, Some(entry))?;
                }
                let row = NameRow {
                    kind: entry.kind,
                    is_directory_removed: is_removed(record),
                    is_inode_recreated: new_id.is_some(),
                };
                names.insert(&(entry.inode, id, location), &row)?;
            }
            let mut stale_records = records.iter().filter(|(shard, _)| Some(*shard) != kept_shard);
            stale_records.try_for_each(|(shard, _)| {
                self.copies.delete_key(*shard, build_entry_key(id, &name))
            })
        })
    }

    /// Recreates each missing directory that has entries. Returns the new id for each previous one.
    fn recreate_directories(&self) -> Result<ShardedMap<InodeId, InodeId>> {
        let new_ids = self.copies.create_sharded_map();
        let recreate_directory = |id| {
            if self.copies.find_inode(id)?.is_some() {
                return Ok(());
            }
            // An ancestor that is lazy again will materialize an inode with a reserved id.
            let new_id = if is_image_id(id) { self.get_next_id(id.get_shard())? } else { id };
            self.create_directory(new_id)?;
            new_ids.insert(&id, &new_id)
        };
        recreate_directory(InodeId::ROOT)?;
        self.copies.visit_shards(|home| {
            let mut previous_id = InodeId::ROOT;
            self.visit_entries(home, |(id, _), records| {
                if id != previous_id && self.choose_entry(id, records)?.is_some() {
                    previous_id = id;
                    recreate_directory(id)?;
                }
                Ok(())
            })
        })?;
        self.copies.flush_changes()?;
        new_ids.flush().map(|()| new_ids)
    }

    /// Visits the entries, in any shard, of the directories of `home`. The names of a directory are
    /// consecutive.
    fn visit_entries(
        &self,
        home: ShardId,
        mut visit: impl FnMut(Location, &EntryRecords) -> Result<()>,
    ) -> Result<()> {
        // The last range includes the directories of unknown shards, which are errors.
        let [start, end] =
            [home.0, home.0 + 1].map(|index| match index < self.copies.count_shards() {
                true => build_key(Prefix::Entry, &[InodeId::new(ShardId(index), 0).0], &[]),
                false => build_prefix_end(Prefix::Entry).into(),
            });
        let iterate_entries = |shard| self.copies.iterate_range::<EntryRecord>(shard, &start..&end);
        let tables = self.copies.list_shards().map(iterate_entries);
        let rows = tables.kmerge_by(|left, right| match (left, right) {
            (Ok(left), Ok(right)) => (&left.1, left.0) < (&right.1, right.0),
            _ => left.is_err(),
        });
        rows.process_results(|rows| {
            rows.chunk_by(|(_, key, _)| key.clone()).into_iter().try_for_each(|(key, rows)| {
                let ([directory, _], name) = parse_key(&key)?;
                let records = Vec::from_iter(rows.map(|(shard, _, record)| (shard, record)));
                visit((InodeId(directory), Name::new(name)?), &records)
            })
        })?
    }

    fn choose_entry(&self, directory: InodeId, records: &EntryRecords) -> Result<Option<Entry>> {
        let (home, mut chosen_entry) = (directory.get_shard(), None);
        let is_lazy = || {
            let partition = self.copies.find_record(home, build_partition_key(directory));
            partition.map(|partition| matches!(partition, Some(Partition { is_lazy: true, .. })))
        };
        for (shard, record) in records {
            chosen_entry = match record.entry {
                // A home shard that has lost a split has an older entry than the partition.
                entry if *shard == home => chosen_entry.or(entry),
                // The home shard has lost a materialization and a split, and will list the image
                // again. The entry's inode becomes an orphan.
                _ if is_lazy()? => chosen_entry,
                entry => entry.or(chosen_entry),
            };
        }
        Ok(chosen_entry)
    }

    fn locate_entry(&self, (directory, name): &Location) -> Result<(ShardId, Vec<u8>)> {
        let partitions = self.copies.find_inode(*directory)?.map(|record| record.inode.partitions);
        let shard = get_entry_shard(*directory, &partitions.unwrap_or_default(), name);
        Ok((shard, build_entry_key(*directory, name)))
    }

    pub(super) fn has_entry(&self, location: &Location) -> Result<bool> {
        let (shard, key) = self.locate_entry(location)?;
        Ok(self.copies.find_value(shard, key)?.is_some())
    }

    pub(super) fn set_entry(&self, location: &Location, entry: Option<Entry>) -> Result<()> {
        let (shard, key) = self.locate_entry(location)?;
        if entry.is_none() {
            return self.copies.delete_key(shard, key);
        }
        let EntryRecord { index, .. } =
            self.copies.find_record(shard, key.clone())?.unwrap_or_default();
        self.copies.put_record(shard, key, &EntryRecord { entry, is_locked: false, index })
    }

    pub(super) fn get_next_id(&self, shard: ShardId) -> Result<InodeId> {
        Ok(InodeId::new(shard, self.copies.get_header(shard)?.last_inode_number + 1))
    }

    /// Only root can enter it.
    pub(super) fn create_directory(&self, id: InodeId) -> Result<InodeRecord> {
        let index = self.copies.get_shard(id.get_shard())?.index;
        let mut header = self.copies.get_header(id.get_shard())?;
        header.last_inode_number = header.last_inode_number.max(id.get_number());
        let inode = NewInode::new(FileKind::Directory, 0o700, 0, 0);
        let record = InodeRecord::new(inode.into_inode(id, InodeId::ROOT, index, header.clock));
        self.copies.put_record(id.get_shard(), build_inode_key(id), &record).map(|()| record)
    }
}
