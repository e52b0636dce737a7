//! Verified decoding.

use std::ops::Range;

use bytes::Bytes;
use stripefold_protocol::{BLOCK_SIZE, Error, Result, Stripe};

use crate::blocks::{FragmentBlocks, check_fragment_index};
use crate::checksum::{Checksum, compute_checksum};
use crate::coder::get_coder;

/// Collects one block range from several fragments and decodes that range of any fragment.
///
/// Sources are chosen per block, and a block is valid if it matches the checksum row of *any*
/// source. A corrupt block or row therefore costs only that block of that source.
#[derive(Debug)]
pub struct Decoder {
    stripe: Stripe,
    blocks: Range<u32>,
    sources: Vec<Source>,
}

#[derive(Debug)]
struct Source {
    fragment: FragmentBlocks,
    /// The checksums of the bytes as received.
    actual_checksums: Vec<Checksum>,
}

impl Decoder {
    pub fn new(stripe: &Stripe, blocks: Range<u32>) -> Self {
        Self { stripe: *stripe, blocks, sources: Vec::new() }
    }

    /// Adds a source, which may be corrupt or another copy of a fragment that was added before.
    /// Fails with `Invalid` if it belongs to another stripe or block range.
    pub fn add_source(&mut self, fragment: FragmentBlocks) -> Result<()> {
        if fragment.stripe != self.stripe || fragment.get_blocks() != self.blocks {
            return Err(Error::Invalid(format!(
                "source has blocks {:?} of {:?}, expected blocks {:?} of {:?}",
                fragment.get_blocks(),
                fragment.stripe,
                self.blocks,
                self.stripe
            )));
        }
        let actual_checksums =
            self.blocks.clone().map(|block| fragment.compute_block_checksum(block)).collect();
        self.sources.push(Source { fragment, actual_checksums });
        Ok(())
    }

    /// The number of further valid fragments with which every fragment can be decoded.
    pub fn count_missing_sources(&self) -> usize {
        let valid_counts = self.blocks.clone().map(|block| self.select_sources(block).len());
        usize::from(self.stripe.data_count) - valid_counts.min().unwrap_or(0)
    }

    /// Returns the verified bytes of one fragment's blocks, without a copy if it is an intact
    /// source. Fails with `Unavailable` if too few sources are valid.
    pub fn decode_data(&self, fragment_index: u8) -> Result<Bytes> {
        check_fragment_index(&self.stripe, fragment_index)?;
        let intact_source = self.sources.iter().find(|source| {
            source.fragment.fragment_index == fragment_index
                && self.blocks.clone().all(|block| self.is_valid(source, block))
        });
        if let Some(source) = intact_source {
            return Ok(source.fragment.data.clone());
        }
        let data = self.recover(fragment_index, self.blocks.clone())?;
        for (block, bytes) in self.blocks.clone().zip(data.chunks(BLOCK_SIZE as usize)) {
            let checksum = compute_checksum(&self.stripe, fragment_index, block, bytes);
            if !self.is_in_any_row(fragment_index, block, checksum) {
                return Err(Error::Corrupt(format!(
                    "checksum mismatch in decoded block {block} of fragment {fragment_index} of \
                     stripe {}",
                    self.stripe.id
                )));
            }
        }
        Ok(data.into())
    }

    /// Like [`Self::decode_data`], but also restores the checksum rows, for a fragment that will be
    /// stored. A row is copied only if at least two sources have it and none differs.
    pub fn decode_fragment(&self, fragment_index: u8) -> Result<FragmentBlocks> {
        let data = self.decode_data(fragment_index)?;
        let mut checksums = Vec::new();
        for block in self.blocks.clone() {
            let rows: Vec<_> =
                self.sources.iter().map(|source| source.fragment.get_row(block)).collect();
            if rows.len() >= 2 && rows.iter().all(|row| *row == rows[0]) {
                checksums.extend_from_slice(rows[0].as_flattened());
                continue;
            }
            for index in 0..self.stripe.get_fragment_count() as u8 {
                let bytes = self.recover(index, block..block + 1)?;
                checksums.extend(compute_checksum(&self.stripe, index, block, &bytes));
            }
        }
        let blocks = self.blocks.clone();
        FragmentBlocks::from_parts(&self.stripe, fragment_index, blocks, checksums.into(), data)
    }

    fn is_in_any_row(&self, fragment_index: u8, block: u32, checksum: Checksum) -> bool {
        let mut rows = self.sources.iter().map(|source| source.fragment.get_row(block));
        rows.any(|row| row[usize::from(fragment_index)] == checksum)
    }

    fn is_valid(&self, source: &Source, block: u32) -> bool {
        let checksum = source.actual_checksums[(block - self.blocks.start) as usize];
        self.is_in_any_row(source.fragment.fragment_index, block, checksum)
    }

    /// The indexes of up to k sources of distinct fragments in which `block` is valid.
    fn select_sources(&self, block: u32) -> Vec<usize> {
        let mut fragment_mask = 0u32;
        let is_usable = |&index: &usize| {
            let source = &self.sources[index];
            let bit = 1 << source.fragment.fragment_index;
            let is_usable = fragment_mask & bit == 0 && self.is_valid(source, block);
            if is_usable {
                fragment_mask |= bit;
            }
            is_usable
        };
        (0..self.sources.len()).filter(is_usable).take(self.stripe.data_count.into()).collect()
    }

    /// Computes `blocks` of a fragment, one run of blocks with the same valid sources at a time.
    fn recover(&self, fragment_index: u8, blocks: Range<u32>) -> Result<Vec<u8>> {
        let is_target =
            |index: &usize| self.sources[*index].fragment.fragment_index == fragment_index;
        // A block that is valid in the fragment itself needs no other source.
        let select_inputs = |block| {
            let mut copies = (0..self.sources.len()).filter(is_target);
            let copy = copies.find(|index| self.is_valid(&self.sources[*index], block));
            copy.map_or_else(|| self.select_sources(block), |index| vec![index])
        };
        let selections: Vec<_> = blocks.clone().map(select_inputs).collect();
        let mut output = Vec::with_capacity(blocks.len() * BLOCK_SIZE as usize);
        let mut first_block = blocks.start;
        for run in selections.chunk_by(|left, right| left == right) {
            if run[0].len() < self.stripe.data_count.into() && !run[0].iter().any(is_target) {
                return Err(Error::Unavailable(format!(
                    "block {first_block} of stripe {} is valid in {} fragments, but {} are required",
                    self.stripe.id,
                    run[0].len(),
                    self.stripe.data_count
                )));
            }
            let end_block = first_block + run.len() as u32;
            let range = self.sources[0].fragment.locate_data(first_block..end_block);
            let mut inputs = vec![None; self.stripe.get_fragment_count()];
            for fragment in run[0].iter().map(|&index| &self.sources[index].fragment) {
                inputs[usize::from(fragment.fragment_index)] = Some(&fragment.data[range.clone()]);
            }
            if let Some(bytes) = inputs[usize::from(fragment_index)] {
                output.extend_from_slice(bytes);
            } else {
                let start = output.len();
                output.resize(start + range.len(), 0);
                get_coder(&self.stripe)
                    .recover(&inputs, &[fragment_index.into()], &mut [&mut output[start..]])
                    .expect("any k rows of a Cauchy matrix are independent");
            }
            first_block = end_block;
        }
        Ok(output)
    }
}
