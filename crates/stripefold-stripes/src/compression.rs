//! The stored bytes of a compressed stripe. See docs/design/repacking.md.
//!
//! They are an index, one zstd frame with a content checksum for each 16 KiB of user data, and padding.
//! The index has the length of the user data and the end of each frame, as little-endian 32-bit values.

use std::ops::Range;

use stripefold_protocol::{Error, Result, Stripe, StripeId};
use zstd::bulk::{Compressor, Decompressor};

/// The user data in one frame, which is what a short read has to decompress.
const FRAME_LENGTH: u32 = 16 << 10;
/// The margin of [`estimate_frames`] is this fraction of the stored length.
const ESTIMATE_MARGIN_DIVISOR: u32 = 24;
const LEVEL: i32 = 3;
const VALUE_LENGTH: usize = size_of::<u32>();

pub fn compute_index_length(data_length: u32) -> u32 {
    (1 + data_length.div_ceil(FRAME_LENGTH)) * VALUE_LENGTH as u32
}

/// A stored range that probably contains the frames of `range`. In build outputs it does so in 3 of
/// 4 cases (journal/repacking.md).
pub fn estimate_frames(stripe: &Stripe, range: &Range<u32>) -> Range<u32> {
    let (stored_length, index_length) =
        (stripe.get_stored_stripe().length, compute_index_length(stripe.length));
    let interpolate = |offset: u32| {
        (u64::from(offset.min(stripe.length)) * u64::from(stored_length) / u64::from(stripe.length))
            as u32
    };
    let margin = stored_length / ESTIMATE_MARGIN_DIVISOR;
    let start = interpolate(range.start - range.start % FRAME_LENGTH).saturating_sub(margin);
    let end = interpolate(range.end.next_multiple_of(FRAME_LENGTH)) + index_length + margin;
    start..end.min(stored_length)
}

/// Returns `None` unless that saves an eighth of `data`. Fails unless the result decodes to `data`.
pub fn compress_data(data: &[u8]) -> Result<Option<Vec<u8>>> {
    let describe_error = |error| Error::Invalid(format!("cannot compress a stripe: {error}"));
    let data_length = data.len() as u32;
    let mut compressor = Compressor::new(LEVEL).map_err(describe_error)?;
    compressor.include_checksum(true).map_err(describe_error)?;
    let mut stored = vec![0; compute_index_length(data_length) as usize];
    stored[..VALUE_LENGTH].copy_from_slice(&data_length.to_le_bytes());
    for (position, chunk) in (1..).zip(data.chunks(FRAME_LENGTH as usize)) {
        stored.extend(compressor.compress(chunk).map_err(describe_error)?);
        let end = stored.len() as u32;
        stored.as_chunks_mut().0[position] = end.to_le_bytes();
    }
    stored.resize(stored.len().next_multiple_of(StripeId::STORED_LENGTH_UNIT as usize), 0);
    if 8 * stored.len() > 7 * data.len() {
        return Ok(None);
    }
    let index = FrameIndex::parse(&stored, data_length, stored.len() as u32)?;
    let frames = index.locate_frames(&(0..data_length));
    let frames = &stored[frames.start as usize..frames.end as usize];
    if index.decompress_range(frames, 0..data_length)? != data {
        return Err(Error::Corrupt(format!(
            "{data_length} compressed bytes decode to other bytes"
        )));
    }
    Ok(Some(stored))
}

pub struct FrameIndex {
    data_length: u32,
    /// The stored offset of each frame, and the end of the last one.
    offsets: Vec<u32>,
}

impl FrameIndex {
    /// `bytes` are the first stored bytes of the compressed `stripe`.
    pub fn from_stripe(stripe: &Stripe, bytes: &[u8]) -> Result<Self> {
        Self::parse(bytes, stripe.length, stripe.get_stored_stripe().length)
    }

    fn parse(bytes: &[u8], data_length: u32, stored_length: u32) -> Result<Self> {
        let index_length = compute_index_length(data_length);
        let values = bytes.get(..index_length as usize).unwrap_or_default().as_chunks().0;
        let mut offsets = Vec::from_iter(values.iter().copied().map(u32::from_le_bytes));
        let first_value = offsets.first_mut().map(|value| std::mem::replace(value, index_length));
        if first_value != Some(data_length)
            || !offsets.is_sorted_by(|left, right| left < right)
            || offsets.last() > Some(&stored_length)
        {
            return Err(Error::Corrupt(format!(
                "invalid frame index for {data_length} bytes that are compressed to {stored_length}"
            )));
        }
        Ok(Self { data_length, offsets })
    }

    fn get_frame_numbers(range: &Range<u32>) -> Range<usize> {
        (range.start / FRAME_LENGTH) as usize..range.end.div_ceil(FRAME_LENGTH) as usize
    }

    /// The stored range of the frames that contain `range`, which lies within the user data.
    pub fn locate_frames(&self, range: &Range<u32>) -> Range<u32> {
        let numbers = Self::get_frame_numbers(range);
        self.offsets[numbers.start]..self.offsets[numbers.end]
    }

    /// `frames` are the stored bytes of [`Self::locate_frames`].
    pub fn decompress_range(&self, frames: &[u8], range: Range<u32>) -> Result<Vec<u8>> {
        let start = range.start - range.start % FRAME_LENGTH;
        let length =
            (range.end.next_multiple_of(FRAME_LENGTH).min(self.data_length) - start) as usize;
        let result = Decompressor::new().and_then(|mut context| context.decompress(frames, length));
        match result {
            Ok(mut data) if data.len() == length => {
                data.truncate((range.end - start) as usize);
                data.drain(..(range.start - start) as usize);
                // The caches of a client count only the length.
                data.shrink_to_fit();
                Ok(data)
            }
            result => Err(Error::Corrupt(format!(
                "the frames of range {range:?} decode to {:?} bytes, expected {length}",
                result.map(|data| data.len())
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_text(length: usize) -> Vec<u8> {
        (0u32..)
            .flat_map(|line| format!("line {line} passed\n").into_bytes())
            .take(length)
            .collect()
    }

    fn read_range(stored: &[u8], data_length: u32, range: Range<u32>) -> Result<Vec<u8>> {
        let index = FrameIndex::parse(stored, data_length, stored.len() as u32)?;
        let frames = index.locate_frames(&range);
        index.decompress_range(&stored[frames.start as usize..frames.end as usize], range)
    }

    #[test]
    fn each_range_decodes_from_its_own_frames() {
        let data = generate_text(3 * FRAME_LENGTH as usize + 5);
        let (stored, length) = (compress_data(&data).unwrap().unwrap(), data.len() as u32);
        let offsets = [0, 1, FRAME_LENGTH - 1, FRAME_LENGTH, 3 * FRAME_LENGTH, length - 1, length];
        for (position, start) in offsets.into_iter().enumerate() {
            for end in offsets[position + 1..].iter().copied() {
                let expected = &data[start as usize..end as usize];
                assert!(read_range(&stored, length, start..end).unwrap() == expected);
            }
        }
    }

    #[test]
    fn flipped_bit_never_decodes_to_other_bytes() {
        let data = generate_text(FRAME_LENGTH as usize + 2000);
        let (mut stored, length) = (compress_data(&data).unwrap().unwrap(), data.len() as u32);
        for position in (0..32).chain((32..stored.len()).step_by(41)) {
            stored[position] ^= 1 << (position % 8);
            let result = read_range(&stored, length, 0..length);
            assert!(result.ok().is_none_or(|bytes| bytes == data), "offset {position}");
            stored[position] ^= 1 << (position % 8);
        }
        assert!(read_range(&stored, length - 1, 0..1).is_err());
    }

    /// The format on disk: a later release must still decode these bytes.
    #[test]
    fn stored_sample_decodes() {
        let sample = include_bytes!("../golden/compressed-stripe.bin");
        let length = FRAME_LENGTH + 100;
        let expected = Vec::from_iter((0..length).map(|offset| (offset % 7) as u8));
        assert!(read_range(sample, length, 0..length).unwrap() == expected);
    }
}
