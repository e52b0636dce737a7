//! Reads of a shard's state.

use std::ops::Bound::Unbounded;
use std::ops::Range;

use rustc_hash::FxHashSet;
use stripefold_protocol::metadata::{
    DirectoryPage, DirectoryPosition, ExtentPage, FoundEntry, MAX_PAGE_LENGTH, ReadDirectory,
    ShardStatistics,
};
use stripefold_protocol::{Entry, Error, Extent, FileKind, Inode, InodeId, Name, Result};
use stripefold_raft::CacheMisses;

use crate::data::extents::count_inline_bytes;
use crate::namespace::directories::Partition;
use crate::namespace::inodes::InodeRecord;
use crate::records::keys::{Prefix, build_entry_key, build_inode_key, build_key, build_prefix_end};
use crate::records::reader::Reader;
use crate::records::store::collect_reads;

/// A page ends once it holds this many bytes of inline data.
const MAX_PAGE_INLINE_BYTES: u64 = 1 << 20;
/// About this many consecutive inodes share a disk block.
const INODES_PER_BLOCK: u64 = 16;
/// A page whose inodes span more blocks includes only those that are in memory.
const MAX_PAGE_BLOCK_COUNT: usize = 16;
/// After this many misses such a page includes no further inodes.
const MAX_PAGE_MISS_COUNT: usize = 2;

/// Entries that may be used only after their directory's revocations up to `index` are complete.
///
/// Otherwise the reader could write and close a file through a new entry while another cache still
/// denies that the entry exists.
pub struct Exposure<T> {
    pub value: T,
    pub index: u64,
}

/// Consecutive entries of a directory's image in the order of a listing, each with its position there.
pub struct ImagePage {
    pub entries: Vec<(Name, Entry, u64)>,
    pub is_last: bool,
}

/// A commit to a file under the directory's own lease waits for those revocations itself.
fn get_exposed_index(directory: InodeId, found: &FoundEntry, entry_index: u64) -> u64 {
    let is_covered = found
        .inode
        .as_ref()
        .is_some_and(|inode| inode.kind == FileKind::Regular && inode.parent == directory);
    if is_covered { 0 } else { entry_index }
}

impl Reader<'_> {
    pub fn look_up(&self, directory: InodeId, name: Name) -> Result<Exposure<Option<FoundEntry>>> {
        let record = self.read_name(directory, name)?.record;
        if record.is_locked {
            return Err(Error::Conflict);
        }
        let value = record.entry.map(|entry| self.attach_inode(entry)).transpose()?;
        let index =
            value.as_ref().map_or(0, |found| get_exposed_index(directory, found, record.index));
        Ok(Exposure { value, index })
    }

    fn attach_inode(&self, entry: Entry) -> Result<FoundEntry> {
        let is_local = entry.inode.get_shard() == self.state.id;
        let inode = if is_local { self.read_inode(entry.inode)? } else { None };
        Ok(FoundEntry { entry, inode, is_hidden: false })
    }

    pub fn read_inode(&self, id: InodeId) -> Result<Option<Inode>> {
        Ok(self.find_materialized_inode(id)?.map(|record| record.inode))
    }

    pub fn read_extents(&self, id: InodeId, start: u64, end: u64) -> Result<ExtentPage> {
        self.read_extent_page(id, start..end, MAX_PAGE_INLINE_BYTES)
    }

    /// The page ends once it holds `max_inline_bytes` of inline data.
    pub fn read_extent_page(
        &self,
        id: InodeId,
        Range { start, end }: Range<u64>,
        max_inline_bytes: u64,
    ) -> Result<ExtentPage> {
        let record = self.get_inode(id)?;
        let mut extents = Vec::<Extent>::new();
        let (mut covered_end, mut inline_bytes) = (end, 0);
        self.scan_extents(&record, start, end, |row| {
            if extents.len() == MAX_PAGE_LENGTH || inline_bytes >= max_inline_bytes {
                covered_end = row.extent.offset;
                return false;
            }
            inline_bytes += count_inline_bytes([&row.extent.data].into_iter());
            extents.push(row.extent);
            true
        })?;
        Ok(ExtentPage { inode: record.inode, extents, covered_end })
    }

    pub fn read_directory(&self, request: &ReadDirectory) -> Result<Exposure<DirectoryPage>> {
        let partition = self.get_materialized_partition(request.directory)?;
        self.read_stored_entries(request, partition)
    }

    /// Like [`Self::read_directory`], and merges those of `image_page` that are still lazy.
    pub fn read_lazy_directory(
        &self,
        request: &ReadDirectory,
        image_page: &ImagePage,
    ) -> Result<Exposure<DirectoryPage>> {
        let directory = request.directory;
        if self.find_lazy_directory(directory)?.is_none() || self.is_removed(directory)? {
            return self.read_directory(request);
        }
        let mut exposure = self.read_stored_entries(request, self.get_partition(directory)?)?;
        let page = &mut exposure.value;
        let get_rank = |name: &Name| (name.compute_hash(directory), name.clone());
        let stored_end = page.entries.last().filter(|_| !page.is_last).map(|row| get_rank(&row.0));
        let image_end = image_page.entries.last().filter(|_| !image_page.is_last);
        let end = stored_end.into_iter().chain(image_end.map(|row| get_rank(&row.0))).min();
        let find_lazy_entry = |(name, entry, position): &(Name, Entry, u64)| {
            let run = self.find_run(directory, *position)?;
            let found = FoundEntry { entry: *entry, inode: None, is_hidden: false };
            Ok(run.filter(|run| run.range.contains(position)).map(|_| (name.clone(), found)))
        };
        let lazy_entries = collect_reads(image_page.entries.iter().map(find_lazy_entry))?;
        page.entries.extend(lazy_entries.into_iter().flatten());
        page.entries.sort_by_cached_key(|(name, _)| get_rank(name));
        page.entries.retain(|(name, _)| end.as_ref().is_none_or(|end| get_rank(name) <= *end));
        page.is_last = end.is_none() && page.entries.len() <= MAX_PAGE_LENGTH;
        page.entries.truncate(MAX_PAGE_LENGTH);
        // A client continues after the last name of a page.
        if page.entries.is_empty() && !page.is_last {
            return self.read_directory(request);
        }
        Ok(exposure)
    }

    fn read_stored_entries(
        &self,
        request: &ReadDirectory,
        partition: Partition,
    ) -> Result<Exposure<DirectoryPage>> {
        let directory = request.directory;
        if request.is_split == partition.shards.is_empty() {
            return Err(partition.create_split_error(directory));
        }
        let start_key = match &request.start {
            DirectoryPosition::AtHash(hash) => build_key(Prefix::Entry, &[directory.0, *hash], &[]),
            DirectoryPosition::After(name) => [build_entry_key(directory, name), vec![0]].concat(),
        };
        let mut page = DirectoryPage {
            entries: Vec::new(),
            is_last: true,
            entry_count: partition.entry_count,
        };
        let mut indexes = Vec::new();
        self.scan_entries(directory, &start_key, |name, record| {
            page.is_last = !record.is_locked && page.entries.len() < MAX_PAGE_LENGTH;
            if page.is_last {
                indexes.extend(record.entry.map(|_| record.index));
                let found = |entry| FoundEntry { entry, inode: None, is_hidden: false };
                page.entries.extend(record.entry.map(|entry| (name, found(entry))));
            }
            page.is_last
        })?;
        if page.entries.is_empty() && !page.is_last {
            return Err(Error::Conflict);
        }
        if request.should_include_inodes {
            self.attach_inodes(&mut page)?;
        }
        let entries = page.entries.iter().zip(indexes);
        let index =
            entries.map(|((_, found), index)| get_exposed_index(directory, found, index)).max();
        Ok(Exposure { value: page, index: index.unwrap_or(0) })
    }

    /// A client lists a directory at its first lookup there, and may need none of these inodes.
    fn attach_inodes(&self, page: &mut DirectoryPage) -> Result<()> {
        let get_block = |(_, found): &(Name, FoundEntry)| found.entry.inode.0 / INODES_PER_BLOCK;
        let block_count = page.entries.iter().map(get_block).collect::<FxHashSet<_>>().len();
        let (mut reader, ignored_misses) = (*self, CacheMisses::new(true));
        if block_count > MAX_PAGE_BLOCK_COUNT {
            reader.store.misses = Some(&ignored_misses);
        }
        let mut inline_bytes = 0;
        for position in 0..page.entries.len() {
            if inline_bytes >= MAX_PAGE_INLINE_BYTES {
                page.entries.truncate(position);
                page.is_last = false;
                break;
            }
            let found = &mut page.entries[position].1;
            match reader.attach_inode(found.entry) {
                Err(Error::Busy) if ignored_misses.get_count() >= MAX_PAGE_MISS_COUNT => break,
                Err(Error::Busy) => continue,
                result => *found = result?,
            }
            let extents = found.inode.iter().flat_map(|inode| inode.extents.iter().flatten());
            inline_bytes += count_inline_bytes(extents.map(|extent| &extent.data));
        }
        Ok(())
    }

    pub fn scan_inodes(&self, after: Option<InodeId>) -> Result<Vec<Inode>> {
        let start = [build_inode_key(after.unwrap_or_default()), vec![0]].concat();
        let mut inodes = Vec::new();
        self.store.scan_records(
            &start,
            &build_prefix_end(Prefix::Inode),
            |_, record: InodeRecord| {
                inodes.push(record.inode);
                Ok(inodes.len() < MAX_PAGE_LENGTH)
            },
        )?;
        Ok(inodes)
    }

    pub fn get_statistics(&self) -> ShardStatistics {
        let state = self.state;
        ShardStatistics {
            is_disk_full: false,
            needs_repair: state.needs_repair(),
            inode_count: state.header.inode_count,
            stripe_count: state.header.stripe_count,
            miscounted_stripe_count: self.count_miscounted_stripes(),
            staged_window_count: state.staging.get_window_count() as u64,
            session_count: state.sessions.get_count() as u64,
            lease_count: state.leases.count_leases() as u64,
            pending_removal_count: (state.list_detached_directories(Unbounded).count()
                + state.count_link_drops()) as u64,
            transaction_count: state.transactions.get_running().len() as u64,
        }
    }
}
