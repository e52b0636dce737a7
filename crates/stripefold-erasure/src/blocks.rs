//! Block ranges of one fragment.

use std::ops::Range;

use bytes::Bytes;
use stripefold_protocol::{BLOCK_SIZE, Error, Result, Stripe};

use crate::checksum::{CHECKSUM_LENGTH, Checksum, compute_checksum, get_row_length};

/// The byte ranges of some blocks within a whole fragment's payload. A `ReadFragment` response is
/// `checksums` followed by `data`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockLayout {
    pub checksums: Range<usize>,
    pub data: Range<usize>,
}

impl BlockLayout {
    /// Fails with `Invalid` unless `stripe` is valid and the range is non-empty and within it.
    pub fn locate(stripe: &Stripe, first_block: u32, block_count: u32) -> Result<Self> {
        stripe.validate()?;
        let total_count = stripe.get_block_count();
        if block_count == 0 || first_block.saturating_add(block_count) > total_count {
            return Err(Error::Invalid(format!(
                "{block_count} blocks from block {first_block} are not a range of stripe {}, which \
                 has {total_count} blocks per fragment",
                stripe.id
            )));
        }
        let row_offset = |block: u32| block as usize * get_row_length(stripe);
        let data_offset = |block: u32| {
            row_offset(total_count) + stripe.get_fragment_length().min(block * BLOCK_SIZE) as usize
        };
        let end_block = first_block + block_count;
        Ok(Self {
            checksums: row_offset(first_block)..row_offset(end_block),
            data: data_offset(first_block)..data_offset(end_block),
        })
    }

    /// The layout of all blocks, which is that of a `WriteFragment` payload.
    pub fn locate_all(stripe: &Stripe) -> Result<Self> {
        stripe.validate()?;
        Self::locate(stripe, 0, stripe.get_block_count())
    }

    /// The ranges of these blocks within the response for `outer`, which contains them.
    pub fn locate_in_response(&self, outer: &Self) -> Self {
        let shift = |range: &Range<usize>, distance| range.start - distance..range.end - distance;
        Self {
            checksums: shift(&self.checksums, outer.checksums.start),
            data: shift(&self.data, outer.data.start - outer.checksums.len()),
        }
    }

    pub fn get_payload_length(&self) -> usize {
        self.checksums.len() + self.data.len()
    }
}

/// Consecutive blocks of one fragment with their checksum rows. Only the lengths are validated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FragmentBlocks {
    pub(crate) stripe: Stripe,
    pub(crate) fragment_index: u8,
    pub(crate) first_block: u32,
    pub(crate) checksums: Bytes,
    pub(crate) data: Bytes,
}

impl FragmentBlocks {
    /// Fails with `Invalid` for a bad address and with `Corrupt` for a part of the wrong length.
    pub fn from_parts(
        stripe: &Stripe,
        fragment_index: u8,
        blocks: Range<u32>,
        checksums: Bytes,
        data: Bytes,
    ) -> Result<Self> {
        let layout = BlockLayout::locate(stripe, blocks.start, blocks.len() as u32)?;
        check_fragment_index(stripe, fragment_index)?;
        if checksums.len() != layout.checksums.len() || data.len() != layout.data.len() {
            return Err(Error::Corrupt(format!(
                "blocks {blocks:?} of fragment {fragment_index} of stripe {} have {} bytes, \
                 expected {}",
                stripe.id,
                checksums.len() + data.len(),
                layout.get_payload_length()
            )));
        }
        Ok(Self { stripe: *stripe, fragment_index, first_block: blocks.start, checksums, data })
    }

    /// Parses the payload of a `ReadFragment` response.
    pub fn parse(
        stripe: &Stripe,
        fragment_index: u8,
        blocks: Range<u32>,
        mut payload: Bytes,
    ) -> Result<Self> {
        let checksums = payload.split_to(payload.len().min(blocks.len() * get_row_length(stripe)));
        Self::from_parts(stripe, fragment_index, blocks, checksums, payload)
    }

    /// Parses the payload of a `WriteFragment` request.
    pub fn parse_whole(stripe: &Stripe, fragment_index: u8, payload: Bytes) -> Result<Self> {
        stripe.validate()?;
        Self::parse(stripe, fragment_index, 0..stripe.get_block_count(), payload)
    }

    /// Fails with `Corrupt` unless every block matches its checksum.
    pub fn verify(&self) -> Result<()> {
        match self.get_blocks().find(|&block| !self.is_block_valid(block)) {
            None => Ok(()),
            Some(block) => Err(Error::Corrupt(format!(
                "checksum mismatch in block {block} of fragment {} of stripe {}",
                self.fragment_index, self.stripe.id
            ))),
        }
    }

    pub fn get_fragment_index(&self) -> u8 {
        self.fragment_index
    }

    pub fn get_blocks(&self) -> Range<u32> {
        self.first_block..self.first_block + (self.data.len() as u32).div_ceil(BLOCK_SIZE)
    }

    /// The bytes of the blocks, which [`Self::verify`] checks.
    pub fn get_data(&self) -> &Bytes {
        &self.data
    }

    /// The checksum rows, then the blocks.
    pub fn into_payload(self) -> Vec<Bytes> {
        vec![self.checksums, self.data]
    }

    /// The range of `blocks` in `data`.
    pub(crate) fn locate_data(&self, blocks: Range<u32>) -> Range<usize> {
        let get_offset = |block: u32| ((block - self.first_block) * BLOCK_SIZE) as usize;
        get_offset(blocks.start)..get_offset(blocks.end).min(self.data.len())
    }

    pub(crate) fn get_row(&self, block: u32) -> &[Checksum] {
        let row_length = get_row_length(&self.stripe);
        let start = (block - self.first_block) as usize * row_length;
        self.checksums[start..start + row_length].as_chunks::<CHECKSUM_LENGTH>().0
    }

    pub(crate) fn compute_block_checksum(&self, block: u32) -> Checksum {
        let bytes = &self.data[self.locate_data(block..block + 1)];
        compute_checksum(&self.stripe, self.fragment_index, block, bytes)
    }

    fn is_block_valid(&self, block: u32) -> bool {
        self.get_row(block)[usize::from(self.fragment_index)] == self.compute_block_checksum(block)
    }
}

pub(crate) fn check_fragment_index(stripe: &Stripe, fragment_index: u8) -> Result<()> {
    let count = stripe.get_fragment_count();
    if usize::from(fragment_index) < count {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "fragment_index is {fragment_index}, but stripe {} has {count} fragments",
        stripe.id
    )))
}
