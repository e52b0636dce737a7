//! Collects a tree in memory and encodes it as the content of an image.

use std::collections::BTreeMap;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{ImageDirectory, ImageEncoder, ImageInode};
use crate::{Error, FileKind, Name, Result, Stripe};

/// A builder takes about 500 bytes per entry.
pub const MAX_IMAGE_ENTRY_COUNT: usize = 10_000_000;

/// The entries of all directories. The caller identifies inodes by keys of its choice. The entries of
/// a directory get their inode numbers in order of key, which should be the order of their data.
#[derive(Clone, Default)]
pub struct ImageNames {
    directories: FxHashMap<u64, BTreeMap<Name, u64>>,
    entry_count: usize,
}

#[derive(Clone, Default)]
pub struct ImageBuilder {
    inodes: FxHashMap<u64, Box<ImageInode>>,
    names: ImageNames,
}

pub struct EncodedImage {
    pub content: Bytes,
    pub root: ImageInode,
    pub directory: ImageDirectory,
    /// The stripes that the extents refer to, in order of id.
    pub stripes: Vec<Stripe>,
}

impl ImageNames {
    /// Replaces any entry with this `name`. Entries with the same `key` are hard links.
    pub fn insert_entry(&mut self, parent_key: u64, name: Name, key: u64) -> Result<()> {
        if self.entry_count == MAX_IMAGE_ENTRY_COUNT {
            return Err(Error::Invalid(format!(
                "the tree exceeds the limit of {MAX_IMAGE_ENTRY_COUNT} entries"
            )));
        }
        let previous = self.directories.entry(parent_key).or_default().insert(name, key);
        self.entry_count += usize::from(previous.is_none());
        Ok(())
    }

    /// `map_key` must be injective.
    pub fn replace_keys(&mut self, map_key: impl Fn(u64) -> u64) {
        let directories = std::mem::take(&mut self.directories).into_iter();
        self.directories = directories.map(|(key, entries)| (map_key(key), entries)).collect();
        for key in self.directories.values_mut().flat_map(BTreeMap::values_mut) {
            *key = map_key(*key);
        }
    }

    pub(super) fn iterate_entries(&self, key: u64) -> impl Iterator<Item = (u64, &Name)> {
        self.directories.get(&key).into_iter().flatten().map(|(name, key)| (*key, name))
    }

    /// In order of key.
    pub(super) fn list_entries(&self, key: u64) -> Vec<(u64, &Name)> {
        let mut entries = Vec::from_iter(self.iterate_entries(key));
        entries.sort_unstable();
        entries
    }
}

impl ImageBuilder {
    /// Replaces any inode with this `key`.
    pub fn insert_inode(&mut self, key: u64, inode: ImageInode) {
        self.inodes.insert(key, Box::new(inode));
    }

    pub fn find_inode(&mut self, key: u64) -> Option<&mut ImageInode> {
        self.inodes.get_mut(&key).map(Box::as_mut)
    }

    /// See [`ImageNames::insert_entry`].
    pub fn insert_entry(&mut self, parent_key: u64, name: Name, key: u64) -> Result<()> {
        self.names.insert_entry(parent_key, name, key)
    }

    pub fn find_entry(&self, parent_key: u64, name: &Name) -> Option<u64> {
        self.names.directories.get(&parent_key)?.get(name).copied()
    }

    pub fn has_entries(&self, key: u64) -> bool {
        self.names.directories.contains_key(&key)
    }

    fn get_inode(&self, key: u64) -> Result<&ImageInode> {
        self.inodes
            .get(&key)
            .map(Box::as_ref)
            .ok_or_else(|| Error::Invalid(format!("image lacks inode {key:#x}")))
    }

    /// Encodes what is reachable from the directory `root_key`.
    pub fn encode(&self, root_key: u64) -> Result<EncodedImage> {
        let is_directory = |key| Ok(self.get_inode(key)?.kind == FileKind::Directory);
        let mut encoder = ImageEncoder::new(&self.names, root_key, is_directory)?;
        let root = self.get_inode(root_key)?.clone();
        root.validate()?;
        for key in encoder.list_keys() {
            encoder.append_inode(self.get_inode(key)?.clone())?;
        }
        let (content, stripes) = encoder.take_content();
        Ok(EncodedImage { content, root, directory: encoder.finish_tree(), stripes })
    }
}
