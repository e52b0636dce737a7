//! The *trailer* follows the range of each directory that has entries, except in images of 0.2.0.
//!
//! It consists of `Extents` records, with which no directory begins and which 0.2.0 can scan.

use xxhash_rust::xxh3::xxh3_128;

use super::{ImageInode, ImageRecord};
use crate::{Name, Result, decode, encode};

/// Above all inode ids. From here on, keys are not inode numbers and differ only within their image.
pub const FIRST_SYNTHETIC_KEY: u64 = (u16::MAX as u64) << 48;
const MAX_RECORD_KEY_COUNT: usize = 256;
pub const MAX_TRAILER_RECORD_LENGTH: u64 = 4096;

#[derive(Debug, Default)]
pub struct DirectoryTrailer {
    /// For each entry, the inode number that it had in the captured tree. They are ascending.
    pub keys: Vec<u64>,
    /// A descendant has an ACL or another extended attribute.
    pub has_xattrs: bool,
    /// Covers the names, keys, attributes and extents of all descendants, except their atimes.
    pub digest: u128,
}

impl DirectoryTrailer {
    /// `descendants` is the entry's own trailer, and empty unless it is a directory.
    pub(super) fn add_entry(
        &mut self,
        (key, name): (u64, &Name),
        inode: &mut ImageInode,
        link_count: u32,
        descendants: &Self,
    ) {
        self.keys.push(key);
        self.has_xattrs |= inode.has_xattrs() || descendants.has_xattrs;
        let atime = std::mem::take(&mut inode.atime);
        self.digest =
            xxh3_128(&encode(&(self.digest, key, name, &*inode, link_count, descendants.digest)));
        inode.atime = atime;
    }

    pub(super) fn append_to(&self, content: &mut Vec<u8>) -> Result<()> {
        let mut previous = 0;
        for keys in self.keys.chunks(MAX_RECORD_KEY_COUNT) {
            let deltas = keys.iter().map(|key| key - std::mem::replace(&mut previous, *key));
            let bytes = encode(&(Vec::from_iter(deltas), self.has_xattrs, self.digest));
            ImageRecord::wrap_bytes(bytes).append_to(content)?;
        }
        Ok(())
    }

    /// Returns false if `record` is not part of a trailer.
    pub fn add_record(&mut self, record: &ImageRecord) -> Result<bool> {
        let Some(bytes) = record.unwrap_bytes() else { return Ok(false) };
        let deltas: Vec<u64>;
        (deltas, self.has_xattrs, self.digest) = decode(bytes)?;
        for delta in deltas {
            self.keys.push(delta.wrapping_add(self.keys.last().copied().unwrap_or(0)));
        }
        Ok(true)
    }
}
