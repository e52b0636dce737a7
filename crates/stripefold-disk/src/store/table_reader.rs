//! Point reads of `lsm-tree`'s tables that can return instead of waiting for the disk.
//!
//! They share its block cache and open files. See journal/key-value-store.md.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, IoSliceMut};
use std::num::NonZeroU64;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use lsm_tree::table::block::BlockType;
use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::filter::block::FilterBlock;
use lsm_tree::table::{Block, BlockHandle, DataBlock, IndexBlock, KeyedBlockHandle};
use lsm_tree::{
    AbstractTree, Checksum, CompressionType, DescriptorTable, Error, GlobalTableId, InternalValue,
    KeyRange, Result, SeqNo, Table, UserKey,
};
use parking_lot::Mutex;
use rustix::fs::Advice;
use rustix::io::{Errno, ReadWriteFlags};
use xxhash_rust::xxh3::Xxh3;

/// What a read does with a block that is in neither the block cache nor the page cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadMode {
    Blocking,
    /// Starts the disk read and fails with `WouldBlock`.
    NonBlocking,
    /// Fails with `WouldBlock` even for the page cache, because asking it can start a disk read.
    BlockCacheOnly,
}

pub(crate) struct TableReader {
    table: Table,
    id: GlobalTableId,
    open_files: Arc<DescriptorTable>,
    // `lsm-tree` does not expose its own copies. In the block cache, all threads would contend for them.
    top_index: OnceLock<IndexBlock>,
    filter_index: OnceLock<IndexBlock>,
    verification_time: Mutex<Option<Instant>>,
}

/// Returns the first block that ends at or after `key`.
fn search_index(index: &IndexBlock, key: &[u8]) -> Option<BlockHandle> {
    let mut items = index.iter();
    let item = items.seek(key, SeqNo::MAX).then(|| items.next())??;
    Some(BlockHandle::new(item.offset, item.size))
}

fn list_handles(index: &IndexBlock) -> Vec<KeyedBlockHandle> {
    index.iter().map(|item| item.materialize(&index.inner.data)).collect()
}

impl TableReader {
    pub fn new(tree: &impl AbstractTree, table: &Table) -> Self {
        let open_files = tree.tree_config().descriptor_table.clone();
        Self {
            table: table.clone(),
            id: (tree.id(), table.id()).into(),
            open_files: open_files.expect("the store is opened with a descriptor table"),
            top_index: OnceLock::new(),
            filter_index: OnceLock::new(),
            verification_time: Mutex::default(),
        }
    }

    pub fn get_keys(&self) -> &KeyRange {
        &self.table.metadata.key_range
    }

    /// Without the index and the filter.
    pub fn get_disk_bytes(&self) -> u64 {
        self.table.metadata.file_size
    }

    pub fn get_last_sequence_number(&self) -> SeqNo {
        self.table.get_highest_seqno()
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
        let (file, mut hasher) = (File::open(&*self.table.path)?, Xxh3::new());
        io::copy(&mut BufReader::with_capacity(1 << 20, file), &mut hasher)?;
        let (got, expected) = (Checksum::from_raw(hasher.digest128()), self.table.checksum());
        if got != expected {
            return Err(Error::ChecksumMismatch { got, expected });
        }
        *self.verification_time.lock() = Some(Instant::now());
        Ok(())
    }

    /// Returns the last key of the data block at `offset`, and its sequence number.
    pub fn sample_key(&self, offset: u64) -> Result<(UserKey, SeqNo)> {
        let (regions, mode) = (&self.table.regions, ReadMode::Blocking);
        let mut handles = list_handles(self.pin_index(&self.top_index, regions.tli, mode)?);
        if regions.index.is_some() {
            let list_partition = |handle: &KeyedBlockHandle| -> Result<_> {
                let block = self.load_block(handle.clone().into_inner(), BlockType::Index, mode)?;
                Ok(list_handles(&IndexBlock::new(block)))
            };
            let count = handles.partition_point(|handle| {
                list_partition(handle).is_ok_and(|blocks| *blocks[0].offset() <= offset)
            });
            handles = list_partition(&handles[count.saturating_sub(1)])?;
        }
        let count = handles.partition_point(|handle| *handle.offset() <= offset);
        let handle = &handles[count.saturating_sub(1)];
        Ok((handle.end_key().clone(), handle.seqno()))
    }

    /// Returns the newest version of `key`, which can be a tombstone.
    pub fn find_item(
        &self,
        key: &[u8],
        key_hash: u64,
        mode: ReadMode,
    ) -> Result<Option<InternalValue>> {
        if !self.may_contain(key, key_hash, mode)? {
            return Ok(None);
        }
        let regions = &self.table.regions;
        let mut handle = search_index(self.pin_index(&self.top_index, regions.tli, mode)?, key);
        // With partitions, the top-level index points to further index blocks.
        if let Some(partition) = handle.filter(|_| regions.index.is_some()) {
            let index = IndexBlock::new(self.load_block(partition, BlockType::Index, mode)?);
            handle = search_index(&index, key);
        }
        let Some(handle) = handle else { return Ok(None) };
        let block = self.load_block(handle, BlockType::Data, mode)?;
        Ok(DataBlock::new(block).point_read(key, SeqNo::MAX))
    }

    fn may_contain(&self, key: &[u8], key_hash: u64, mode: ReadMode) -> Result<bool> {
        if let Some(filter) = &self.table.pinned_filter_block {
            return filter.maybe_contains_hash(key_hash);
        }
        let handle = match self.table.regions.filter_tli {
            Some(handle) => search_index(self.pin_index(&self.filter_index, handle, mode)?, key),
            None => self.table.regions.filter,
        };
        let Some(handle) = handle else { return Ok(true) };
        let filter = FilterBlock::new(self.load_block(handle, BlockType::Filter, mode)?);
        filter.maybe_contains_hash(key_hash)
    }

    fn pin_index<'a>(
        &self,
        pinned: &'a OnceLock<IndexBlock>,
        handle: BlockHandle,
        mode: ReadMode,
    ) -> Result<&'a IndexBlock> {
        if let Some(index) = pinned.get() {
            return Ok(index);
        }
        let block = self.read_block(handle, BlockType::Index, mode)?;
        Ok(pinned.get_or_init(|| IndexBlock::new(block)))
    }

    fn load_block(&self, handle: BlockHandle, kind: BlockType, mode: ReadMode) -> Result<Block> {
        if let Some(block) = self.table.cache.get_block(self.id, handle.offset()) {
            return Ok(block);
        }
        let block = self.read_block(handle, kind, mode)?;
        self.table.cache.insert_block(self.id, handle.offset(), block.clone());
        Ok(block)
    }

    fn read_block(&self, handle: BlockHandle, kind: BlockType, mode: ReadMode) -> Result<Block> {
        if mode == ReadMode::BlockCacheOnly {
            return Err(io::Error::from(ErrorKind::WouldBlock).into());
        }
        let compression = match kind {
            BlockType::Data => self.table.metadata.data_block_compression,
            BlockType::Index => self.table.metadata.index_block_compression,
            _ => CompressionType::None,
        };
        let (file, offset) = (self.open_file()?, *handle.offset());
        // Requests exactly these pages. A plain read next to cached pages starts a read-ahead.
        let length = NonZeroU64::new(handle.size().into());
        let _ = rustix::fs::fadvise(&*file, offset, length, Advice::WillNeed);
        let block = match mode {
            ReadMode::Blocking => Block::from_file(&file, handle, compression)?,
            _ => read_cached_block(&file, handle, compression)?,
        };
        if block.header.block_type != kind {
            return Err(Error::InvalidTag(("BlockType", block.header.block_type.into())));
        }
        Ok(block)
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
