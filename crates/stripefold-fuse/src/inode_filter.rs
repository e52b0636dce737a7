//! A Bloom filter of inode ids.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use stripefold_protocol::InodeId;

const WORD_COUNT: usize = 1 << u16::BITS;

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

    /// The words that are not 0, each with its index.
    pub fn save_state(&self) -> Vec<(u16, u64)> {
        let words = (0..=u16::MAX).zip(self.0.iter().map(|word| word.load(Relaxed)));
        words.filter(|(_, word)| *word != 0).collect()
    }

    pub fn restore_state(&self, words: Vec<(u16, u64)>) {
        words.into_iter().for_each(|(index, word)| self.0[usize::from(index)].store(word, Relaxed));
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
