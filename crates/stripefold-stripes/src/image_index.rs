//! The index of one directory of an image. It does not depend on any attachment.

use std::hash::BuildHasher;
use std::ops::Range;

use rustc_hash::FxBuildHasher;
use stripefold_protocol::image::{ImageEntry, ImageId, ImageTarget, MAX_IMAGE_ENTRY_COUNT};
use stripefold_protocol::{Error, FileKind, Name, Result};

/// Identifies each entry by its *entry index*, which counts the entries in the order of their records.
pub struct DirectoryIndex {
    pub image: ImageId,
    pub range: Range<u64>,
    pub has_hard_links: bool,
    entries: Vec<IndexedEntry>,
    names: Vec<u8>,
    /// The hash of each name with its entry index, in the order of [`Self::get_sort_key`].
    indexes_by_name: Vec<(u32, u32)>,
}

struct IndexedEntry {
    position: u64,
    name_end: u32,
    /// The number of inodes up to this entry, with their descendants.
    inode_count: u32,
    kind: FileKind,
}

fn hash_name(name: &[u8]) -> u32 {
    FxBuildHasher.hash_one(name) as u32
}

impl DirectoryIndex {
    pub fn new(image: ImageId, range: Range<u64>) -> Self {
        let (entries, names, indexes_by_name) = Default::default();
        Self { image, range, has_hard_links: false, entries, names, indexes_by_name }
    }

    pub fn append_entry(&mut self, position: u64, entry: &ImageEntry) -> Result<()> {
        let descendant_count = match &entry.target {
            ImageTarget::Directory(directory) => directory.inode_count,
            _ => 0,
        };
        let inode_count =
            descendant_count.saturating_add(self.count_inodes_before(self.entries.len()) + 1);
        if inode_count > MAX_IMAGE_ENTRY_COUNT as u64 {
            return Err(Error::Invalid(format!("image {} has {inode_count} entries", self.image)));
        }
        self.has_hard_links |= matches!(entry.target, ImageTarget::HardLink { .. });
        self.names.extend_from_slice(entry.name.as_bytes());
        let (name_end, inode_count) = (self.names.len() as u32, inode_count as u32);
        self.entries.push(IndexedEntry { position, name_end, inode_count, kind: entry.inode.kind });
        Ok(())
    }

    pub fn sort_names(mut self) -> Self {
        let mut rows = Vec::from_iter(
            (0..self.entries.len())
                .map(|index| (hash_name(self.get_name_bytes(index)), index as u32)),
        );
        rows.sort_unstable_by_key(|(hash, _)| *hash);
        for collisions in rows.chunk_by_mut(|left, right| left.0 == right.0) {
            collisions.sort_unstable_by_key(|row| self.get_sort_key(row));
        }
        self.indexes_by_name = rows;
        self.entries.shrink_to_fit();
        self.names.shrink_to_fit();
        self
    }

    /// Hashes are contiguous in memory, so they sort much faster than names.
    fn get_sort_key(&self, &(hash, entry_index): &(u32, u32)) -> (u32, &[u8]) {
        (hash, self.get_name_bytes(entry_index as usize))
    }

    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }

    fn get_name_bytes(&self, entry_index: usize) -> &[u8] {
        let start = self.entries[..entry_index].last().map_or(0, |previous| previous.name_end);
        &self.names[start as usize..self.entries[entry_index].name_end as usize]
    }

    pub fn get_name(&self, entry_index: usize) -> Name {
        Name::new(self.get_name_bytes(entry_index)).expect("the bytes are those of a name")
    }

    pub fn get_kind(&self, entry_index: usize) -> FileKind {
        self.entries[entry_index].kind
    }

    /// The range of the entry's records in the image.
    pub fn get_record_range(&self, entry_index: usize) -> Range<u64> {
        let end = self.entries.get(entry_index + 1).map_or(self.range.end, |next| next.position);
        self.entries[entry_index].position..end
    }

    /// The *offset* of an entry is its index among all descendants of the directory, in post-order.
    pub fn get_offset(&self, entry_index: usize) -> u64 {
        self.count_inodes_before(entry_index + 1) - 1
    }

    /// The smallest offset in the entry's subtree. `entry_index` can be the number of entries.
    pub fn count_inodes_before(&self, entry_index: usize) -> u64 {
        self.entries[..entry_index].last().map_or(0, |previous| previous.inode_count.into())
    }

    pub fn count_entries_before(&self, position: u64) -> usize {
        self.entries.partition_point(|entry| entry.position < position)
    }

    pub fn find_name(&self, name: &Name) -> Option<usize> {
        let key = (hash_name(name.as_bytes()), name.as_bytes());
        let rank = self.indexes_by_name.binary_search_by_key(&key, |row| self.get_sort_key(row));
        Some(self.indexes_by_name[rank.ok()?].1 as usize)
    }

    /// The entry that has `offset`, or has a descendant with it.
    pub fn find_offset(&self, offset: u64) -> Option<usize> {
        let index = self.entries.partition_point(|entry| u64::from(entry.inode_count) <= offset);
        (index < self.entries.len()).then_some(index)
    }
}
