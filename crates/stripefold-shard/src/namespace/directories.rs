//! Directory partitions and their entries.

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::is_image_id;
use stripefold_protocol::metadata::{
    EntryChange, LeaseKey, NewInode, PartitionAttributes, WatchKey,
};
use stripefold_protocol::timing::is_beyond_clock_skew;
use stripefold_protocol::{
    Entry, Errno, Error, FileKind, InodeId, Name, Result, ShardId, Timestamp, encode,
    get_entry_shard,
};

use crate::applier::Applier;
use crate::command::Contention;
use crate::namespace::leases::tree_leases::build_tree_key;
use crate::namespace::leases::{ownership, read_leases, tree_leases, write_leases};
use crate::namespace::placement::{PRIVATE_TREE_INODE_COUNT, PrivateTree};
use crate::namespace::splits::Activity;
use crate::namespace::{hard_links, inodes, splits, usage};
use crate::records::keys::{Prefix, build_entry_key, build_key, build_partition_key, parse_key};
use crate::records::lazy_items::LazyItem;
use crate::records::reader::Reader;

/// A lazy directory cannot split. It is materialized after this many changes, and one more per
/// `ENTRIES_PER_LAZY_CHANGE` of its entries.
const MIN_LAZY_CHANGE_COUNT: u64 = 32;
const ENTRIES_PER_LAZY_CHANGE: u64 = 16;

/// The part of a directory that is in this shard.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Partition {
    pub status: PartitionStatus,
    /// Empty unless the directory is split.
    pub shards: Vec<ShardId>,
    pub entry_count: u64,
    pub subdirectory_count: u32,
    pub locked_entry_count: u32,
    pub change_count: u64,
    pub activity: Activity,
    /// See [`PartitionAttributes::change_time`].
    #[serde(default)]
    pub change_time: Timestamp,
    #[serde(default)]
    pub private_tree: Option<PrivateTree>,
    /// Some entries are only in an image. The counts include them.
    #[serde(default)]
    pub is_lazy: bool,
    #[serde(default)]
    pub is_read_only: bool,
}

/// Only an open partition accepts new changes. Reads work in every status.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartitionStatus {
    #[default]
    Open,
    /// Empty, and a transaction is about to remove the directory.
    Sealed,
    /// A split waits for the locked entries.
    Draining,
    /// A split is copying the entries to other shards.
    Moving,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct EntryRecord {
    pub entry: Option<Entry>,
    /// Set while a transaction decides the entry. Reads wait, and other changes conflict.
    pub is_locked: bool,
    /// The log index at which `entry` was set.
    pub index: u64,
}

/// A name with the records that a change of it reads and writes.
pub struct NameState {
    directory: InodeId,
    name: Name,
    partition: Partition,
    pub record: EntryRecord,
}

impl NameState {
    pub fn is_in_split_directory(&self) -> bool {
        !self.partition.shards.is_empty()
    }
}

impl Partition {
    pub fn create_split_error(&self, directory: InodeId) -> Error {
        Error::DirectorySplit { directory, partitions: self.shards.clone() }
    }
}

pub fn is_directory(entry: Option<Entry>) -> bool {
    entry.is_some_and(|entry| entry.kind == FileKind::Directory)
}

impl Reader<'_> {
    pub(crate) fn find_partition(&self, directory: InodeId) -> Result<Option<Partition>> {
        self.store.get_record(&build_partition_key(directory))
    }

    pub(crate) fn get_partition(&self, directory: InodeId) -> Result<Partition> {
        match self.find_partition(directory)? {
            Some(partition) => Ok(partition),
            None => self.check_inode_absent(directory).and(Err(Errno::NotFound.into())),
        }
    }

    /// Call it before reading entries. A query that fails with `LazyDirectory` is repeated.
    pub(crate) fn get_materialized_partition(&self, directory: InodeId) -> Result<Partition> {
        let partition = self.get_partition(directory)?;
        if partition.is_lazy {
            // Its descendants would be beyond the reach of the fence.
            self.check_no_fence(directory)?;
            return Err(Error::LazyDirectory(directory));
        }
        Ok(partition)
    }

    pub fn read_partition_attributes(&self, directory: InodeId) -> Result<PartitionAttributes> {
        let Partition { change_time, subdirectory_count, .. } =
            self.find_partition(directory)?.unwrap_or_default();
        Ok(PartitionAttributes { change_time, subdirectory_count })
    }

    pub(crate) fn read_name(&self, directory: InodeId, name: Name) -> Result<NameState> {
        let partition = match is_image_id(directory) {
            true => self.get_partition(directory)?,
            false => self.get_materialized_partition(directory)?,
        };
        if get_entry_shard(directory, &partition.shards, &name) != self.state.id {
            return Err(partition.create_split_error(directory));
        }
        let record = self.store.get_record(&build_entry_key(directory, &name))?;
        if record.is_none() && partition.is_lazy {
            self.check_name_absent(directory, &name)?;
        }
        Ok(NameState { directory, name, partition, record: record.unwrap_or_default() })
    }

    /// Fails with `Conflict` if a transaction is using the name or its partition.
    pub(crate) fn read_unlocked_name(&self, directory: InodeId, name: Name) -> Result<NameState> {
        let state = self.read_name(directory, name)?;
        if state.partition.is_read_only {
            return Err(Errno::ReadOnly.into());
        }
        if state.record.is_locked || state.partition.status != PartitionStatus::Open {
            return Err(Error::Conflict);
        }
        Ok(state)
    }

    /// Visits the entries from `start_key` on while `visitor` returns true.
    pub(crate) fn scan_entries(
        &self,
        directory: InodeId,
        start_key: &[u8],
        mut visitor: impl FnMut(Name, EntryRecord) -> bool,
    ) -> Result<()> {
        // Name hashes have 63 bits.
        let end_key = build_key(Prefix::Entry, &[directory.0, u64::MAX], &[1]);
        self.store.scan_records(start_key, &end_key, |key, record| {
            let (_, name) = parse_key::<2>(key)?;
            let name = Name::new(name).map_err(|error| {
                Error::Corrupt(format!(
                    "entry key {} has an invalid name: {error}",
                    key.escape_ascii()
                ))
            })?;
            Ok(visitor(name, record))
        })
    }
}

pub(crate) fn create_partition(applier: &mut Applier, directory: InodeId) {
    let inode_limit = applier.state.header.inode_count + PRIVATE_TREE_INODE_COUNT;
    let private_tree = Some(PrivateTree { creator: applier.cache, inode_limit });
    let partition = Partition { private_tree, ..Partition::default() };
    applier.store.put_new(build_partition_key(directory), encode(&partition));
}

pub(crate) fn write_partition(applier: &mut Applier, directory: InodeId, partition: &Partition) {
    applier.store.put(build_partition_key(directory), encode(partition));
}

/// Fails with `Conflict` if a transaction or another cache's write lease covers the name.
pub(crate) fn read_changeable_name(
    applier: &mut Applier,
    directory: InodeId,
    name: Name,
) -> Result<NameState> {
    applier.state.captures.check_not_frozen(directory)?;
    applier.get_reader().check_no_fence(directory)?;
    write_leases::check_no_write_lease(applier, directory, Some(applier.cache))?;
    let reader = applier.get_reader();
    let state = reader.read_unlocked_name(directory, name)?;
    // The last steps of a workflow change the entry's inode, and cannot fail.
    if let Some(entry) = state.record.entry.filter(|_| is_image_id(directory)) {
        reader.find_materialized_inode(entry.inode)?;
    }
    Ok(state)
}

/// Creates an inode in the shard of its entry.
pub(crate) fn create_local_inode(
    applier: &mut Applier,
    directory: InodeId,
    name: Name,
    new_inode: NewInode,
) -> Result<InodeId> {
    new_inode.validate()?;
    let state = read_changeable_name(applier, directory, name)?;
    if state.record.entry.is_some() {
        return Err(Errno::Exists.into());
    }
    let entry = inodes::create_inode(applier, directory, new_inode);
    write_name(applier, state, Some(entry), false).map(|()| entry.inode)
}

/// Stores a name and everything that follows from it: counts, times, revocations and splits.
pub(crate) fn write_name(
    applier: &mut Applier,
    state: NameState,
    entry: Option<Entry>,
    is_locked: bool,
) -> Result<()> {
    let NameState { directory, name, mut partition, record: previous } = state;
    let index = if entry == previous.entry { previous.index } else { applier.index };
    let record = EntryRecord { entry, is_locked, index };
    let key = build_entry_key(directory, &name);
    if entry != previous.entry {
        previous
            .entry
            .map(|entry| usage::count_entry(applier, &key, entry.inode, -1))
            .transpose()?;
        entry.map(|entry| usage::count_entry(applier, &key, entry.inode, 1)).transpose()?;
        // Another shard cannot mark this directory unless it is split, and learns late of a link.
        let is_remote_file = |entry: Entry| {
            entry.kind != FileKind::Directory && entry.inode.get_shard() != applier.state.id
        };
        if entry.is_some_and(is_remote_file) && (partition.shards.is_empty() || previous.is_locked)
        {
            hard_links::mark_hard_links(applier, directory)?;
        }
    }
    let is_stored = |record: EntryRecord| record.entry.is_some() || record.is_locked;
    match (is_stored(previous), is_stored(record)) {
        (_, false) => applier.store.delete(key),
        (false, true) => applier.store.put_new(key, encode(&record)),
        (true, true) => applier.store.put(key, encode(&record)),
    }
    partition.locked_entry_count += u32::from(record.is_locked);
    partition.locked_entry_count -= u32::from(previous.is_locked);
    applier.events.has_unlocked_entry |= previous.is_locked;

    let lease_key = LeaseKey::Contents(directory);
    let is_changed = record.is_locked || record.entry != previous.entry;
    if is_changed && is_directory(previous.entry) {
        read_leases::revoke_holders(
            applier,
            LeaseKey::for_subdirectory(directory, &name),
            Some(applier.cache),
        );
    }
    if is_changed && !read_leases::revoke_lease(applier, lease_key) {
        applier.events.contention.push(Contention {
            key: lease_key,
            cache: applier.cache,
            has_revoked: false,
        });
    }
    if record.entry != previous.entry {
        // The counts can be too low in a divergent replica, which runs until it is replaced.
        partition.entry_count = (partition.entry_count + u64::from(record.entry.is_some()))
            .saturating_sub(previous.entry.is_some().into());
        partition.subdirectory_count = (partition.subdirectory_count
            + u32::from(is_directory(record.entry)))
        .saturating_sub(is_directory(previous.entry).into());
        partition.change_count = partition.change_count.wrapping_add(1);
        partition.private_tree.take_if(|tree| tree.creator != applier.cache);
        update_directory_attributes(applier, directory, &mut partition)?;
        applier.events.entry_changes.push((directory, applier.cache));
        let name_key = WatchKey::Name(directory, name.compute_hash(directory));
        applier.events.watch_keys.extend([name_key, WatchKey::Contents(directory)]);
        let (shard, time) = (applier.state.id, applier.entry_time);
        let was_directory = is_directory(previous.entry);
        let change = EntryChange { shard, index, time, directory, name, entry, was_directory };
        applier.effects.entries.push(change);
    }
    if partition.is_lazy {
        let max_count = MIN_LAZY_CHANGE_COUNT + partition.entry_count / ENTRIES_PER_LAZY_CHANGE;
        let item = LazyItem::Directory(directory);
        let is_due = partition.change_count > max_count
            && applier.get_reader().find_fence(directory)?.is_none();
        applier.events.lazy_items.extend(is_due.then_some(item));
    } else if !partition.is_read_only {
        // The snapshot directory has to stay in the shard of the registry.
        splits::check_split(
            applier,
            directory,
            &mut partition,
            previous.entry.is_none() && record.entry.is_some(),
        )?;
    }
    write_partition(applier, directory, &partition);
    Ok(())
}

pub(crate) fn touch_partition(applier: &mut Applier, directory: InodeId) -> Result<()> {
    let mut partition = applier.get_reader().get_partition(directory)?;
    update_directory_attributes(applier, directory, &mut partition)?;
    write_partition(applier, directory, &partition);
    Ok(())
}

fn update_directory_attributes(
    applier: &mut Applier,
    directory: InodeId,
    partition: &mut Partition,
) -> Result<()> {
    let shard_time = applier.state.get_time();
    if !partition.shards.is_empty() {
        if is_beyond_clock_skew(partition.change_time, shard_time) {
            partition.change_time = applier.time;
        }
        partition.change_time = partition.change_time.max(applier.entry_time);
        splits::mark_partition_dirty(applier, directory, partition);
        return Ok(());
    }
    let mut record = applier.get_reader().get_inode(directory)?;
    record.inode.link_count = partition.subdirectory_count.saturating_add(2);
    if is_beyond_clock_skew(record.inode.ctime, shard_time) {
        (record.inode.mtime, record.inode.ctime) = (applier.time, applier.time);
    }
    record.inode.record_entry_change(applier.entry_time);
    inodes::write_inode(applier, record);
    Ok(())
}

/// Keeps an empty partition empty. Returns the shards of a split directory.
pub(crate) fn seal_partition(applier: &mut Applier, directory: InodeId) -> Result<Vec<ShardId>> {
    let mut partition = applier.get_reader().get_partition(directory)?;
    if !applier.is_format_1 {
        // Another client can have removed the entries.
        write_leases::check_no_write_lease(applier, directory, Some(applier.cache))?;
    }
    // A locked entry can be one that has moved away already.
    if partition.entry_count > u64::from(partition.locked_entry_count) {
        return Err(Errno::NotEmpty.into());
    }
    if partition.locked_entry_count > 0 || partition.status != PartitionStatus::Open {
        return Err(Error::Conflict);
    }
    write_leases::check_no_write_lease(applier, directory, None)?;
    partition.status = PartitionStatus::Sealed;
    write_partition(applier, directory, &partition);
    Ok(partition.shards)
}

pub(crate) fn unseal_partition(applier: &mut Applier, directory: InodeId) -> Result<()> {
    let partition = applier.get_reader().get_partition(directory)?;
    if partition.status == PartitionStatus::Sealed {
        write_partition(
            applier,
            directory,
            &Partition { status: PartitionStatus::Open, ..partition },
        );
    }
    Ok(())
}

pub(crate) fn remove_partition(applier: &mut Applier, directory: InodeId) -> Result<()> {
    applier.store.delete(build_partition_key(directory));
    applier.state.dirty_partitions.remove_summary(applier.store, directory);
    hard_links::unmark_hard_links(applier, directory)?;
    if is_image_id(directory) && applier.store.get(&build_tree_key(directory.0))?.is_some() {
        tree_leases::revoke_tree_lease(applier, directory.0, directory)?;
    }
    ownership::end_ownership(applier, directory);
    crate::sessions::deferred_splits::forget_directory(applier, directory);
    read_leases::revoke_lease(applier, LeaseKey::Contents(directory));
    if directory.get_shard() == applier.state.id {
        inodes::drop_link(applier, directory)?;
    }
    Ok(())
}
