//! Point reads of fjall's tables that can return instead of waiting for the disk.
//!
//! They share fjall's block cache and open files. See journal/key-value-store.md.

use std::fs::File;
use std::io::{self, ErrorKind, IoSliceMut};
use std::num::NonZeroU64;
use std::sync::{Arc, OnceLock};

use lsm_tree::table::block::BlockType;
use lsm_tree::table::filter::block::FilterBlock;
use lsm_tree::table::{Block, BlockHandle, DataBlock, IndexBlock};
use lsm_tree::{
    AbstractTree, CompressionType, DescriptorTable, Error, GlobalTableId, InternalValue, Result,
    SeqNo, Table,
};
use rustix::fs::Advice;
use rustix::io::{Errno, ReadWriteFlags};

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
    // fjall does not expose its own copies. In the block cache, all threads would contend for them.
    top_index: OnceLock<IndexBlock>,
    filter_index: OnceLock<IndexBlock>,
}

/// Returns the first block that ends at or after `key`.
fn search_index(index: &IndexBlock, key: &[u8]) -> Option<BlockHandle> {
    let mut items = index.iter();
    let item = items.seek(key, SeqNo::MAX).then(|| items.next())??;
    Some(BlockHandle::new(item.offset, item.size))
}

impl TableReader {
    pub fn new(tree: &impl AbstractTree, table: &Table) -> Self {
        let open_files = tree.tree_config().descriptor_table.clone();
        Self {
            table: table.clone(),
            id: (tree.id(), table.id()).into(),
            open_files: open_files.expect("the store is opened with max_cached_files"),
            top_index: OnceLock::new(),
            filter_index: OnceLock::new(),
        }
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
