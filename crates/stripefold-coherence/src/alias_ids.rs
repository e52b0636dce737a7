//! The kernel ids of aliases. A file handle contains one, so it must not name another inode on any mount.
//!
//! From the top, an id has 16 bits that are set, an index of 3 bits, and the inode's shard, image flag
//! and number. With the index 0, the other bits are a hash that only its own mount can resolve.

use std::hash::BuildHasher;

use stripefold_protocol::image::{IMAGE_ID_FLAG, is_image_id};
use stripefold_protocol::{InodeId, ShardId};

use crate::KernelId;

/// The upper 16 bits of an inode id are its shard, and no cluster has this one.
pub const FIRST_ALIAS: u64 = 0xffff << 48;
const NUMBER_BITS: u32 = 34;
const SHARD_SHIFT: u32 = NUMBER_BITS + 1;
const SHARD_BITS: u32 = 10;
const INDEX_SHIFT: u32 = SHARD_SHIFT + SHARD_BITS;
const INDEX_COUNT: u64 = 8;

/// The aliases from which any mount can decode `inode`. Empty if its number is too large.
pub fn list_encoded_aliases(inode: InodeId) -> impl Iterator<Item = KernelId> {
    let shard_and_flag = u64::from(inode.get_shard().0) << 1 | u64::from(is_image_id(inode));
    let payload = shard_and_flag << NUMBER_BITS | inode.get_number() & !IMAGE_ID_FLAG;
    (1..INDEX_COUNT)
        .map(move |index| KernelId(FIRST_ALIAS | index << INDEX_SHIFT | payload))
        .filter(move |id| decode_inode_id(*id) == Some(inode))
}

pub fn compute_hashed_alias(inode: InodeId, sequence: u64) -> KernelId {
    let hash = rustc_hash::FxBuildHasher.hash_one((inode, sequence));
    KernelId(FIRST_ALIAS + hash % (1 << INDEX_SHIFT))
}

/// Returns `None` for a hashed alias.
pub fn decode_inode_id(KernelId(id): KernelId) -> Option<InodeId> {
    let Some(bits) = id.checked_sub(FIRST_ALIAS) else { return Some(InodeId(id)) };
    let shard = ShardId((bits >> SHARD_SHIFT) as u16 % (1 << SHARD_BITS));
    let number = bits % (1 << NUMBER_BITS) + (bits >> NUMBER_BITS & 1) * IMAGE_ID_FLAG;
    (bits >> INDEX_SHIFT != 0).then(|| InodeId::new(shard, number))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn alias_decodes_to_its_own_inode_or_to_none() {
        let max_number = (1 << NUMBER_BITS) - 1;
        for (shard, number, expected_count) in
            [(0, 2, 7), (1023, max_number | IMAGE_ID_FLAG, 7), (1, max_number + 1, 0), (1024, 2, 0)]
        {
            let inode = InodeId::new(ShardId(shard), number);
            assert_eq!(list_encoded_aliases(inode).count(), expected_count, "{inode}");
            assert_eq!(decode_inode_id(compute_hashed_alias(inode, 1)), None);
            assert_eq!(decode_inode_id(inode.into()), Some(inode));
        }
    }
}
