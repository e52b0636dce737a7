//! Reads of `lsm-tree`'s tables. A point read can return instead of waiting for the disk.
//!
//! They share its open files. See journal/key-value-store.md.

use std::fs::File;
use std::io::{self, ErrorKind, IoSliceMut};
use std::num::NonZeroU64;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use itertools::{Either, Itertools};
use lsm_tree::table::block::BlockType;
use lsm_tree::table::{Block, BlockHandle};
use lsm_tree::{
    AbstractTree, Checksum, CompressionType, DescriptorTable, Error, GlobalTableId, Result, Slice,
    Table,
};
use parking_lot::Mutex;
use rustix::fs::Advice;
use rustix::io::{Errno, ReadWriteFlags};
use xxhash_rust::xxh3::Xxh3;

use super::blocks::{BLOCK_CACHE, CheckedBlock, Data, Filter, Index, IndexEntry};
use super::tree::{Item, StoreKey};
use crate::checked_key::assert_intact;
use crate::uncached_file::UncachedFile;

/// The forms of the key that a point read needs.
pub struct SearchKey<'a> {
    pub bytes: &'a [u8],
    pub key: StoreKey,
    pub filter_hash: u64,
}

/// What a read does with a block that is in neither the block cache nor the page cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadMode {
    Blocking,
    /// Like `Blocking`, with the kernel's read-ahead.
    Sequential,
    /// Starts the disk read and fails with `WouldBlock`.
    NonBlocking,
    /// Fails with `WouldBlock` even for the page cache, because asking it can start a disk read.
    BlockCacheOnly,
}

pub(crate) struct TableReader {
    table: Table,
    id: GlobalTableId,
    open_files: Arc<DescriptorTable>,
    pub first_key: StoreKey,
    pub last_key: StoreKey,
    // In the block cache, all threads would contend for them.
    top_index: OnceLock<Arc<Index>>,
    filter_index: OnceLock<Arc<Index>>,
    /// In place of `filter_index`, for a table that release 0.4.0 has flushed.
    whole_filter: OnceLock<Arc<Filter>>,
    verification_time: Mutex<Option<Instant>>,
}

fn convert_key_range(table: &Table) -> [StoreKey; 2] {
    let keys = &table.metadata.key_range;
    [keys.min(), keys.max()].map(|key| StoreKey::new(key))
}

/// Yields the blocks of `index` from the first that ends at or after `start`.
fn iterate_handles(
    index: Arc<Index>,
    start: &StoreKey,
) -> impl Iterator<Item = BlockHandle> + use<> {
    let positions = index.find_position(start)..index.get_entries().len();
    positions.map(move |position| index.get_entries()[position].get_handle())
}

impl TableReader {
    pub fn new(tree: &impl AbstractTree, table: &Table) -> Self {
        let open_files = tree.tree_config().descriptor_table.clone();
        let [first_key, last_key] = convert_key_range(table);
        Self {
            table: table.clone(),
            id: (tree.id(), table.id()).into(),
            open_files: open_files.expect("the store is opened with a descriptor table"),
            first_key,
            last_key,
            top_index: OnceLock::new(),
            filter_index: OnceLock::new(),
            whole_filter: OnceLock::new(),
            verification_time: Mutex::default(),
        }
    }

    /// Verifies the copy of the key range by which `lsm-tree` chooses the tables of a compaction.
    pub fn verify_key_range(&self) {
        let [first_key, last_key] = convert_key_range(&self.table);
        assert_intact(first_key == self.first_key && last_key == self.last_key);
    }

    /// Without the index and the filter.
    pub fn get_disk_bytes(&self) -> u64 {
        self.table.metadata.file_size
    }

    /// Cancels the removal of an obsolete table. The next opening of the store removes it.
    pub fn keep_file(&self) {
        self.table.is_deleted.store(false, Ordering::Release);
    }

    pub fn is_verified_within(&self, period: Duration) -> bool {
        self.verification_time.lock().is_some_and(|time| time.elapsed() < period)
    }

    /// Compares the whole file with its checksum in the manifest.
    pub fn verify_file(&self) -> Result<()> {
        let mut hasher = Xxh3::new();
        UncachedFile::open(&self.table.path)?.copy_content(&mut hasher)?;
        let (got, expected) = (Checksum::from_raw(hasher.digest128()), self.table.checksum());
        if got != expected {
            return Err(Error::ChecksumMismatch { got, expected });
        }
        *self.verification_time.lock() = Some(Instant::now());
        Ok(())
    }

    /// Returns the last key of the data block at `offset`.
    pub fn sample_key(&self, offset: u64) -> Result<Vec<u8>> {
        let mode = ReadMode::Blocking;
        let starts_before = |entry: &IndexEntry| *entry.get_handle().offset() <= offset;
        let mut index = self.pin_top_index(mode)?.clone();
        if self.table.regions.index.is_some() {
            let load_partition =
                |entry: &IndexEntry| self.load_block::<Index>(entry.get_handle(), mode);
            let count = index.get_entries().partition_point(|entry| {
                load_partition(entry).is_ok_and(|blocks| starts_before(&blocks.get_entries()[0]))
            });
            index = load_partition(&index.get_entries()[count.saturating_sub(1)])?;
        }
        let (count, mut key) = (index.get_entries().partition_point(starts_before), Vec::new());
        index.get_entries()[count.saturating_sub(1)].last_key.write_to(&mut key);
        Ok(key)
    }

    /// Returns the newest version of the key, which is `None` for a tombstone.
    pub fn find_value(&self, search: &SearchKey, mode: ReadMode) -> Result<Option<Option<Slice>>> {
        if !self.may_contain(search, mode)? {
            return Ok(None);
        }
        let mut handle = self.pin_top_index(mode)?.find_block(&search.key);
        // With partitions, the top-level index points to further index blocks.
        if let Some(partition) = handle.filter(|_| self.table.regions.index.is_some()) {
            handle = self.load_block::<Index>(partition, mode)?.find_block(&search.key);
        }
        let Some(handle) = handle else { return Ok(None) };
        Ok(self.load_block::<Data>(handle, mode)?.find_value(search.bytes))
    }

    /// Yields all versions of the keys from `start`, the newest of each first.
    pub fn iterate_items<'a>(&'a self, start: &'a SearchKey) -> impl Iterator<Item = Result<Item>> {
        let mode = ReadMode::Sequential;
        let list_handles = |index| iterate_handles(index, &start.key);
        let top_handles = std::iter::once(self.pin_top_index(mode).cloned().map(list_handles));
        let list_blocks = move |handle: Result<_>| match self.table.regions.index {
            Some(_) => Ok(Either::Left(list_handles(self.load_block(handle?, mode)?))),
            None => Ok(Either::Right(std::iter::once(handle?))),
        };
        let handles = top_handles.flatten_ok().map(list_blocks).flatten_ok();
        let list_items = move |handle: Result<_>| {
            Ok(self.load_block::<Data>(handle?, mode)?.iterate_items(start.bytes))
        };
        handles.map(list_items).flatten_ok()
    }

    fn may_contain(&self, search: &SearchKey, mode: ReadMode) -> Result<bool> {
        match (self.table.regions.filter_tli, self.table.regions.filter) {
            (Some(handle), _) => {
                let index = self.pin_block(&self.filter_index, handle, mode)?;
                let Some(handle) = index.find_block(&search.key) else { return Ok(true) };
                Ok(self.load_block::<Filter>(handle, mode)?.may_contain(search.filter_hash))
            }
            (None, Some(handle)) => Ok(self
                .pin_block(&self.whole_filter, handle, mode)?
                .may_contain(search.filter_hash)),
            (None, None) => Ok(true),
        }
    }

    fn pin_top_index(&self, mode: ReadMode) -> Result<&Arc<Index>> {
        self.pin_block(&self.top_index, self.table.regions.tli, mode)
    }

    fn pin_block<'a, B: CheckedBlock>(
        &self,
        pinned: &'a OnceLock<Arc<B>>,
        handle: BlockHandle,
        mode: ReadMode,
    ) -> Result<&'a Arc<B>> {
        if let Some(block) = pinned.get() {
            return Ok(block);
        }
        let block = self.read_block(handle, mode)?;
        Ok(pinned.get_or_init(|| block))
    }

    fn load_block<B: CheckedBlock>(&self, handle: BlockHandle, mode: ReadMode) -> Result<Arc<B>> {
        let id = (self.id.tree_id(), self.id.table_id(), *handle.offset());
        if let Some(block) = BLOCK_CACHE.get(&id).and_then(|(block, _)| block.downcast().ok()) {
            return Ok(block);
        }
        let block = self.read_block::<B>(handle, mode)?;
        BLOCK_CACHE.insert(id, (block.clone(), block.measure_memory() as u64));
        Ok(block)
    }

    fn read_block<B: CheckedBlock>(&self, handle: BlockHandle, mode: ReadMode) -> Result<Arc<B>> {
        if mode == ReadMode::BlockCacheOnly {
            return Err(io::Error::from(ErrorKind::WouldBlock).into());
        }
        let compression = match B::TYPE {
            BlockType::Data => self.table.metadata.data_block_compression,
            BlockType::Index => self.table.metadata.index_block_compression,
            _ => CompressionType::None,
        };
        let (file, offset) = (self.open_file()?, *handle.offset());
        if mode != ReadMode::Sequential {
            // Requests exactly these pages. A plain read next to cached pages starts a read-ahead.
            let length = NonZeroU64::new(handle.size().into());
            let _ = rustix::fs::fadvise(&*file, offset, length, Advice::WillNeed);
        }
        let block = match mode {
            ReadMode::NonBlocking => read_cached_block(&file, handle, compression)?,
            _ => Block::from_file(&file, handle, compression)?,
        };
        if block.header.block_type != B::TYPE {
            return Err(Error::InvalidTag(("BlockType", block.header.block_type.into())));
        }
        Ok(Arc::new(B::decode_block(block)?))
    }

    fn open_file(&self) -> Result<Arc<File>> {
        if let Some(file) = self.open_files.access_for_table(&self.id) {
            return Ok(file);
        }
        let file = Arc::new(File::open(&*self.table.path)?);
        self.open_files.insert_for_table(self.id, file.clone());
        Ok(file)
    }
}

fn read_cached_block(
    file: &File,
    handle: BlockHandle,
    compression: CompressionType,
) -> Result<Block> {
    let mut buffer = vec![0; handle.size() as usize];
    let slices = &mut [IoSliceMut::new(&mut buffer)];
    match rustix::io::preadv2(file, slices, *handle.offset(), ReadWriteFlags::NOWAIT) {
        Ok(length) if length == buffer.len() => Block::from_reader(&mut &buffer[..], compression),
        Ok(_) | Err(Errno::AGAIN) => Err(io::Error::from(ErrorKind::WouldBlock).into()),
        // Some file systems do not support the flag. A plain read repeats any other error.
        Err(_) => Block::from_file(file, handle, compression),
    }
}
