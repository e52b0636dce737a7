//! The blocks of tables in memory. A read verifies the parts on which its result rests.
//!
//! The checksums of `lsm-tree` end where a block is read from the disk.

use std::io;
use std::sync::{Arc, LazyLock};

use crc_fast::crc32_iscsi;
use lsm_tree::table::block::BlockType;
use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::{Block, BlockHandle, BlockOffset, DataBlock, IndexBlock};
use lsm_tree::{InternalValue, SeqNo, Slice, TableId, TreeId};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::tree::{Item, StoreKey, describe_damage};
use crate::checked_key::assert_intact;

const CACHE_BYTES: u64 = 256 << 20;
const TYPICAL_BLOCK_BYTES: u64 = 4096;
/// The magic bytes, the filter type and the hash type of `lsm-tree`'s only kind of filter.
const FILTER_PREFIX: &[u8] = b"LSM\x03\0\0";
/// With its checksum, a line of a filter is as large as one of the CPU's cache.
const LINE_BYTES: usize = 56;

/// The last part is the offset in the table's file.
pub type BlockId = (TreeId, TableId, u64);
/// A block of any type, and its size in memory.
pub type CachedBlock = (Arc<dyn std::any::Any + Send + Sync>, u64);

#[derive(Clone)]
pub struct BlockWeighter;

impl Weighter<BlockId, CachedBlock> for BlockWeighter {
    fn weight(&self, _: &BlockId, (_, size): &CachedBlock) -> u64 {
        *size
    }
}

/// Shared by all stores of the process.
pub static BLOCK_CACHE: LazyLock<Cache<BlockId, CachedBlock, BlockWeighter>> =
    LazyLock::new(|| {
        let block_count = (CACHE_BYTES / TYPICAL_BLOCK_BYTES) as usize;
        Cache::with_weighter(block_count, CACHE_BYTES, BlockWeighter)
    });

pub trait CheckedBlock: Sized + Send + Sync + 'static {
    const TYPE: BlockType;

    /// `block` has just been verified against its checksum on the disk.
    fn decode_block(block: Block) -> io::Result<Self>;
    fn measure_memory(&self) -> usize;
}

/// The last key and the position of each block that it refers to, in ascending order.
pub struct Index(Box<[IndexEntry]>);

pub struct IndexEntry {
    pub last_key: StoreKey,
    offset: u64,
    size: u32,
    checksum: u32,
}

fn compute_handle_checksum(offset: u64, size: u32) -> u32 {
    !(offset as u32 ^ (offset >> 32) as u32 ^ size)
}

impl IndexEntry {
    pub fn get_handle(&self) -> BlockHandle {
        assert_intact(compute_handle_checksum(self.offset, self.size) == self.checksum);
        BlockHandle::new(BlockOffset(self.offset), self.size)
    }
}

impl Index {
    pub fn get_entries(&self) -> &[IndexEntry] {
        &self.0
    }

    /// The position of the first block that ends at or after `key`.
    pub fn find_position(&self, key: &StoreKey) -> usize {
        self.0.partition_point(|entry| entry.last_key < *key)
    }

    pub fn find_block(&self, key: &StoreKey) -> Option<BlockHandle> {
        self.0.get(self.find_position(key)).map(IndexEntry::get_handle)
    }
}

impl CheckedBlock for Index {
    const TYPE: BlockType = BlockType::Index;

    fn decode_block(block: Block) -> io::Result<Self> {
        let block = IndexBlock::new(block);
        let entries = block.iter().map(|item| {
            let (offset, size) = (*item.offset, item.size);
            let last_key = StoreKey::new(item.materialize(&block.inner.data).end_key());
            IndexEntry { last_key, offset, size, checksum: compute_handle_checksum(offset, size) }
        });
        Ok(Self(entries.collect()))
    }

    fn measure_memory(&self) -> usize {
        self.0.iter().map(|entry| size_of::<IndexEntry>() + entry.last_key.measure_tail()).sum()
    }
}

/// A Bloom filter in the format of `lsm-tree`.
pub struct Filter {
    bit_count: u64,
    probe_count: u64,
    /// Each with a checksum that also covers its position and the two counts.
    lines: Box<[([u8; LINE_BYTES], u64)]>,
}

impl Filter {
    fn compute_checksum(&self, line_index: usize, line: &[u8; LINE_BYTES]) -> u64 {
        xxh3_64_with_seed(
            line,
            self.bit_count ^ self.probe_count.rotate_left(56) ^ (line_index as u64) << 32,
        )
    }

    pub fn may_contain(&self, mut key_hash: u64) -> bool {
        let mut step = (key_hash >> 32).wrapping_mul(0x517c_c1b7_2722_0a95);
        for probe in 1..=self.probe_count {
            let bit_index = (key_hash % self.bit_count) as usize;
            let (line_index, byte_index) = (bit_index / 8 / LINE_BYTES, bit_index / 8 % LINE_BYTES);
            let (line, checksum) = &self.lines[line_index];
            if line[byte_index] & 0x80 >> (bit_index % 8) == 0 {
                // Only this answer is final.
                assert_intact(self.compute_checksum(line_index, line) == *checksum);
                return false;
            }
            (key_hash, step) = (key_hash.wrapping_add(step), step.wrapping_mul(probe));
        }
        true
    }
}

impl CheckedBlock for Filter {
    const TYPE: BlockType = BlockType::Filter;

    fn decode_block(block: Block) -> io::Result<Self> {
        let split_header = || {
            let (bit_count, rest) = block.data.strip_prefix(FILTER_PREFIX)?.split_first_chunk()?;
            let (probe_count, bits) = rest.split_first_chunk()?;
            Some((u64::from_le_bytes(*bit_count), u64::from_le_bytes(*probe_count), bits))
        };
        let (bit_count, probe_count, bits) =
            split_header().ok_or_else(|| describe_damage("a filter has an unknown format"))?;
        let filter = Self { bit_count, probe_count, lines: Box::default() };
        let lines = bits.chunks(LINE_BYTES).enumerate().map(|(line_index, bytes)| {
            let mut line = [0; LINE_BYTES];
            line[..bytes.len()].copy_from_slice(bytes);
            (line, filter.compute_checksum(line_index, &line))
        });
        Ok(Self { lines: lines.collect(), ..filter })
    }

    fn measure_memory(&self) -> usize {
        size_of_val(&*self.lines)
    }
}

pub struct Data {
    block: DataBlock,
    checksum: u32,
}

type BoxedItems<'a> = Box<dyn Iterator<Item = Item> + 'a>;

self_cell::self_cell!(
    struct DataItems {
        owner: Arc<Data>,
        #[covariant]
        dependent: BoxedItems,
    }
);

fn convert_item(item: InternalValue) -> Item {
    let is_tombstone = item.is_tombstone();
    (item.key.user_key, (!is_tombstone).then_some(item.value))
}

impl Data {
    fn get_block(&self) -> &DataBlock {
        assert_intact(crc32_iscsi(self.block.as_slice()) == self.checksum);
        &self.block
    }

    /// Returns the newest version of `key`, which is `None` for a tombstone.
    pub fn find_value(&self, key: &[u8]) -> Option<Option<Slice>> {
        self.get_block().point_read(key, SeqNo::MAX).map(|item| convert_item(item).1)
    }

    pub fn iterate_items(self: Arc<Self>, start: &[u8]) -> impl Iterator<Item = Item> + use<> {
        let mut items = DataItems::new(self, |data| {
            let block = data.get_block();
            let mut items = block.iter();
            items.seek(start);
            Box::new(items.map(|item| convert_item(item.materialize(block.as_slice()))))
        });
        std::iter::from_fn(move || items.with_dependent_mut(|_, items| items.next()))
    }
}

impl CheckedBlock for Data {
    const TYPE: BlockType = BlockType::Data;

    fn decode_block(block: Block) -> io::Result<Self> {
        Ok(Self { checksum: crc32_iscsi(&block.data), block: DataBlock::new(block) })
    }

    fn measure_memory(&self) -> usize {
        size_of::<Self>() + self.block.as_slice().len()
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use lsm_tree::table::KeyedBlockHandle;
    use lsm_tree::table::filter::standard_bloom::Builder as FilterBuilder;
    use lsm_tree::{CompressionType, ValueType};

    use super::*;

    const KEYS: [&[u8]; 4] = [b"a", b"bb", b"a key that is too long for the head of a key", b"c"];

    fn decode_bytes<B: CheckedBlock>(bytes: &[u8]) -> B {
        let header = Block::write_into(&mut Vec::new(), bytes, B::TYPE, CompressionType::None);
        B::decode_block(Block { header: header.unwrap(), data: bytes.into() }).unwrap()
    }

    fn list_sorted_keys() -> Vec<&'static [u8]> {
        let mut keys = KEYS.to_vec();
        keys.sort();
        keys
    }

    /// Asserts that `is_right` returns true or panics. Returns true if it has panicked.
    fn is_damage_detected(is_right: impl FnOnce() -> bool) -> bool {
        catch_unwind(AssertUnwindSafe(is_right)).map(|is_right| assert!(is_right)).is_err()
    }

    #[test]
    fn no_flipped_bit_of_a_filter_hides_a_key() {
        let hashes = KEYS.map(FilterBuilder::get_hash);
        let mut builder = FilterBuilder::with_bpk(60, 10.0);
        hashes.iter().for_each(|hash| builder.set_with_hash(*hash));
        let (bytes, mut detected_count) = (builder.build(), 0);
        for bit in 0..600 + 2 * 64 {
            let mut filter: Filter = decode_bytes(&bytes);
            assert!(!filter.may_contain(FilterBuilder::get_hash(b"absent")));
            match bit {
                ..64 => filter.bit_count ^= 1 << bit,
                64..128 => filter.probe_count ^= 1 << (bit - 64),
                _ => {
                    let byte_index = (bit - 128) / 8;
                    filter.lines[byte_index / LINE_BYTES].0[byte_index % LINE_BYTES] ^=
                        1 << (bit % 8)
                }
            }
            let has_all_keys = || hashes.iter().all(|hash| filter.may_contain(*hash));
            detected_count += usize::from(is_damage_detected(has_all_keys) && bit >= 128);
        }
        assert!(detected_count >= KEYS.len());
    }

    #[test]
    fn no_flipped_bit_of_an_index_yields_another_block() {
        let keys = list_sorted_keys();
        let handles = keys.iter().zip(0..).map(|(key, offset)| {
            KeyedBlockHandle::new((*key).into(), 0, BlockHandle::new(BlockOffset(offset), 1))
        });
        let bytes = IndexBlock::encode_into_vec(&Vec::from_iter(handles)).unwrap();
        for (position, bit) in itertools::iproduct!(0..keys.len(), 0..600) {
            let mut index: Index = decode_bytes(&bytes);
            let entry = &mut index.0[position];
            if !entry.last_key.flip_bit(bit) {
                entry.offset ^= 1 << (bit % 64);
            }
            let find_offset =
                |key| index.find_block(&StoreKey::new(key)).map(|block| *block.offset());
            let is_right =
                || keys.iter().zip(0..).all(|(key, offset)| find_offset(key) == Some(offset));
            assert!(is_damage_detected(is_right));
        }
    }

    #[test]
    fn data_block_with_a_flipped_bit_is_not_read() {
        let build_item = |key| InternalValue::from_components(key, "value", 0, ValueType::Value);
        let items = Vec::from_iter(list_sorted_keys().into_iter().map(build_item));
        let bytes = DataBlock::encode_into_vec(&items, 16, 0.0).unwrap();
        for bit in 0..8 * bytes.len() {
            let mut damaged_bytes = bytes.clone();
            damaged_bytes[bit / 8] ^= 1 << (bit % 8);
            let Data { block, .. } = decode_bytes(&damaged_bytes);
            let data = Arc::new(Data { block, ..decode_bytes(&bytes) });
            assert!(is_damage_detected(|| data.find_value(KEYS[0]).is_some()));
            assert!(is_damage_detected(|| data.iterate_items(b"").count() == KEYS.len()));
        }
    }
}
