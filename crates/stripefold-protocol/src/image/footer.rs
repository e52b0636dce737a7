//! The *footer* ends the content of a captured image, from release 0.5.0 on. With it, a later capture
//! can continue that content without reading it.
//!
//! Like a trailer, it consists of `Extents` records. The last one has the offset of the first.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{IMAGE_ID_FLAG, ImageRecord};
use crate::{Error, Extent, InodeId, Result, ShardId, Stripe, StripeId, decode, encode};

/// No other record ends in 0xff.
const MAGIC: &[u8; 8] = b"footer\0\xff";
const MAX_RECORD_BYTES: usize = 64 << 10;
pub const FOOTER_LOCATOR_LENGTH: u64 = 25;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ImageFooter {
    /// The number of earlier images with whose records the content begins.
    pub generation: u32,
    /// That of the captured directory.
    pub descendant_count: u64,
    /// The end of each range of records that no directory uses, by its start. The image need not hold
    /// their stripes.
    pub unused_ranges: BTreeMap<u64, u64>,
    /// Each with the number of its extents in the other records.
    pub stripes: BTreeMap<StripeId, (Stripe, i64)>,
    max_key_numbers: BTreeMap<ShardId, u64>,
}

fn split_key(key: u64) -> (ShardId, u64) {
    (InodeId(key).get_shard(), InodeId(key & !IMAGE_ID_FLAG).get_number())
}

impl ImageFooter {
    /// `change` is 1 or -1.
    pub fn count_extents(&mut self, extents: &[Extent], change: i64) {
        for stripe in extents.iter().filter_map(Extent::find_stripe) {
            let (_, count) = self.stripes.entry(stripe.id).or_insert((stripe, 0));
            *count += change;
            if *count == 0 {
                self.stripes.remove(&stripe.id);
            }
        }
    }

    pub fn record_key(&mut self, key: u64) {
        let (shard, number) = split_key(key);
        let max_number = self.max_key_numbers.entry(shard).or_default();
        *max_number = number.max(*max_number);
    }

    /// False for the id of each inode that is newer than the image.
    pub fn can_have_key(&self, key: u64) -> bool {
        let (shard, number) = split_key(key);
        Some(&number) <= self.max_key_numbers.get(&shard)
    }

    pub fn is_record_used(&self, position: u64) -> bool {
        self.unused_ranges.range(..=position).next_back().is_none_or(|(_, end)| *end <= position)
    }

    /// `offset` is where the result begins in the content.
    pub fn encode_records(&self, offset: u64) -> Result<Vec<u8>> {
        let (mut content, locator) = (Vec::new(), [&offset.to_le_bytes()[..], MAGIC].concat());
        for bytes in encode(self).chunks(MAX_RECORD_BYTES).chain([&locator[..]]) {
            ImageRecord::wrap_bytes(bytes.to_vec()).append_to(&mut content)?;
        }
        Ok(content)
    }

    /// `locator` is the last [`FOOTER_LOCATOR_LENGTH`] bytes of a content of `length` bytes.
    pub fn find_records(locator: &[u8], length: u64) -> Option<Range<u64>> {
        let offset = u64::from_le_bytes(*locator.strip_suffix(MAGIC)?.last_chunk()?);
        Some(offset..length.checked_sub(FOOTER_LOCATOR_LENGTH)?)
    }

    pub fn decode_records(mut records: &[u8]) -> Result<Self> {
        let mut bytes = Vec::new();
        while let Some(record) = ImageRecord::take_from(&mut records)? {
            let error = || Error::Invalid("an image's footer contains another record".into());
            bytes.extend_from_slice(record.unwrap_bytes().ok_or_else(error)?);
        }
        decode(&bytes)
    }
}
