//! What remains of the evicted copies of pages. A page without it cannot be merged, so it lasts for as long as
//! its file can be mapped.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use stripefold_protocol::InodeId;

/// For 8 GiB of pages, in about 100 MiB.
const MAX_HASH_COUNT: usize = 1 << 21;
/// Spreads the search for the largest file over many insertions.
const EVICTION_COUNT: usize = 1 << 12;

/// An inode and the index of a page.
pub(super) type PageId = (InodeId, u64);
/// The data version of a page, and the hash of its bytes.
pub(super) type PageHash = (u64, u64);

#[derive(Default)]
pub(super) struct PageHashes {
    files: FxHashMap<InodeId, BTreeMap<u64, PageHash>>,
    hash_count: usize,
}

impl PageHashes {
    pub fn add_file(&mut self, inode: InodeId) {
        self.files.entry(inode).or_default();
    }

    pub fn remove_file(&mut self, inode: InodeId) {
        self.hash_count -= self.files.remove(&inode).map_or(0, |hashes| hashes.len());
    }

    pub fn find_hash(&self, (inode, index): PageId) -> Option<PageHash> {
        self.files.get(&inode)?.get(&index).copied()
    }

    pub fn iterate_hashes(&self) -> impl Iterator<Item = (PageId, PageHash)> {
        self.files.iter().flat_map(|(inode, hashes)| {
            hashes.iter().map(|(index, hash)| ((*inode, *index), *hash))
        })
    }

    /// Does nothing unless the file was added. At the limit, the file with the most hashes loses its last ones.
    pub fn insert_hash(&mut self, (inode, index): PageId, compute_hash: impl FnOnce() -> PageHash) {
        let Some(hashes) = self.files.get_mut(&inode) else { return };
        self.hash_count += usize::from(hashes.insert(index, compute_hash()).is_none());
        if self.hash_count > MAX_HASH_COUNT
            && let Some(hashes) = self.files.values_mut().max_by_key(|hashes| hashes.len())
        {
            self.hash_count -= (0..EVICTION_COUNT).map_while(|_| hashes.pop_last()).count();
        }
    }

    pub fn remove_hash(&mut self, (inode, index): PageId) {
        let removed = self.files.get_mut(&inode).and_then(|hashes| hashes.remove(&index));
        self.hash_count -= usize::from(removed.is_some());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_file_evicts_only_its_own_hashes_and_frees_them_at_its_removal() {
        let (mut hashes, small_file, large_file) = (PageHashes::default(), InodeId(1), InodeId(2));
        [small_file, large_file].into_iter().for_each(|inode| hashes.add_file(inode));
        hashes.insert_hash((small_file, 0), || (1, 2));
        (0..=MAX_HASH_COUNT as u64)
            .for_each(|index| hashes.insert_hash((large_file, index), || (3, 4)));
        assert!(hashes.iterate_hashes().count() <= MAX_HASH_COUNT);
        hashes.remove_file(large_file);
        hashes.insert_hash((large_file, 0), || (3, 4));
        assert_eq!(Vec::from_iter(hashes.iterate_hashes()), [((small_file, 0), (1, 2))]);
        assert_eq!(hashes.hash_count, 1);
    }
}
