//! The *trailer* follows the range of each directory that has entries, except in images of 0.2.0.
//!
//! It consists of `Extents` records, with which no directory begins and which 0.2.0 can scan.

use super::ImageRecord;
use crate::{Extent, ExtentData, Result, decode, encode};

/// The offset of a trailer's extent has these flags.
const HAS_XATTRS_FLAG: u64 = 1;
const MAX_RECORD_KEY_COUNT: usize = 4096;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct DirectoryTrailer {
    /// For each entry, the inode number that it had in the captured tree. They are ascending.
    pub keys: Vec<u64>,
    /// A descendant has an ACL or another extended attribute.
    pub has_xattrs: bool,
}

impl DirectoryTrailer {
    pub(super) fn append_to(&self, content: &mut Vec<u8>) -> Result<()> {
        let mut previous = 0;
        for keys in self.keys.chunks(MAX_RECORD_KEY_COUNT) {
            let deltas = keys.iter().map(|key| key - std::mem::replace(&mut previous, *key));
            let data = ExtentData::Inline(encode(&Vec::from_iter(deltas)).into());
            let offset = if self.has_xattrs { HAS_XATTRS_FLAG } else { 0 };
            ImageRecord::Extents(vec![Extent { offset, data }]).append_to(content)?;
        }
        Ok(())
    }

    /// Returns false if `record` is not part of a trailer.
    pub fn add_record(&mut self, record: &ImageRecord) -> Result<bool> {
        let (ImageRecord::Extents(_), [Extent { offset, data: ExtentData::Inline(bytes) }]) =
            (record, record.get_extents())
        else {
            return Ok(false);
        };
        self.has_xattrs |= offset & HAS_XATTRS_FLAG != 0;
        for delta in decode::<Vec<u64>>(bytes)? {
            self.keys.push(delta.wrapping_add(self.keys.last().copied().unwrap_or(0)));
        }
        Ok(true)
    }
}
