//! A Bloom filter of inode ids.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use stripefold_protocol::InodeId;

const WORD_COUNT: usize = 1 << 16;

pub struct InodeFilter(Box<[AtomicU64]>);

impl Default for InodeFilter {
    fn default() -> Self {
        Self((0..WORD_COUNT).map(|_| AtomicU64::new(0)).collect())
    }
}

impl InodeFilter {
    fn locate_bit(&self, inode: InodeId) -> (&AtomicU64, u64) {
        let hash = inode.0 ^ inode.0 >> 48 << 14;
        (&self.0[(hash / 64) as usize % WORD_COUNT], 1 << (hash % 64))
    }

    pub fn insert(&self, inode: InodeId) {
        let (word, bit) = self.locate_bit(inode);
        word.fetch_or(bit, Relaxed);
    }

    pub fn may_contain(&self, inode: InodeId) -> bool {
        let (word, bit) = self.locate_bit(inode);
        word.load(Relaxed) & bit != 0
    }
}
