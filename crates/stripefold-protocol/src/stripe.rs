//! Stripe geometry.

use serde::{Deserialize, Serialize};

use crate::{Error, PlacementGroupId, Result, StripeId};

/// The unit of checksums and range reads within a fragment.
pub const BLOCK_SIZE: u32 = 4096;
pub const MAX_FRAGMENT_LENGTH: u32 = 1 << 20;
/// The limit of k + m.
pub const MAX_FRAGMENT_COUNT: usize = 32;
pub const MIN_PARITY_COUNT: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Codec {
    /// Reed-Solomon over GF(2^8) with a Cauchy matrix, and CRC-32C block checksums. Format 1.
    CauchyReedSolomon,
    /// The same, with a digest of the content in every checksum. The fragments of a stripe with
    /// the same id and other content are therefore invalid (I4). The encoder sets the digest.
    ContentBound { digest: [u8; 4] },
}

/// Describes an immutable stripe. Stored in extents and in each fragment's header.
///
/// Data fragment `i` holds bytes `i * fragment_length..` of the stripe. All fragments have the same
/// length; the data is padded with zeros.
///
/// For a compressed stripe, extents describe the user data and fragments [`Self::get_stored_stripe`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stripe {
    pub id: StripeId,
    pub group: PlacementGroupId,
    pub codec: Codec,
    /// k.
    pub data_count: u8,
    /// m.
    pub parity_count: u8,
    /// Bit `s` is set if slot `s` of the group holds a fragment.
    pub slot_mask: u32,
    /// Fragment `i` is in the set slot of rank `(i + rotation) % (k + m)`, which spreads reads.
    pub rotation: u8,
    /// Length of the user data.
    pub length: u32,
}

impl Stripe {
    /// The other methods require a valid stripe.
    pub fn validate(&self) -> Result<()> {
        let is_valid = self.data_count >= 1
            && self.parity_count >= MIN_PARITY_COUNT
            && self.slot_mask.count_ones() as usize == self.get_fragment_count()
            && self.length >= 1
            && self.length <= u32::from(self.data_count) * MAX_FRAGMENT_LENGTH;
        if is_valid { Ok(()) } else { Err(Error::Invalid(format!("invalid geometry in {self:?}"))) }
    }

    /// True if the fragments do not contain the described bytes, but their compressed form.
    pub fn is_compressed(&self) -> bool {
        self.get_stored_stripe().length != self.length
    }

    /// Describes the bytes in the fragments.
    pub fn get_stored_stripe(&self) -> Self {
        Self { length: self.id.find_compressed_length().unwrap_or(self.length), ..*self }
    }

    pub fn get_fragment_count(&self) -> usize {
        usize::from(self.data_count) + usize::from(self.parity_count)
    }

    pub fn get_fragment_length(&self) -> u32 {
        self.length.div_ceil(u32::from(self.data_count))
    }

    /// Blocks per fragment. The last block can be short.
    pub fn get_block_count(&self) -> u32 {
        self.get_fragment_length().div_ceil(BLOCK_SIZE)
    }

    /// The data fragment that holds all of `range` of the user data, and the range's offset in it.
    pub fn locate_range(&self, range: &std::ops::Range<u32>) -> Result<(u8, u32)> {
        self.validate()?;
        let fragment_length = self.get_fragment_length();
        let index = range.start / fragment_length;
        if range.is_empty() || range.end > self.length.min((index + 1) * fragment_length) {
            return Err(Error::Invalid(format!(
                "range {range:?} is not in one fragment of {self:?}"
            )));
        }
        Ok((index as u8, range.start % fragment_length))
    }

    /// The slots of the fragments, in order of fragment index.
    pub fn iterate_slots(&self) -> impl Iterator<Item = usize> + use<> {
        let slot_mask = self.slot_mask;
        let slots = (0..MAX_FRAGMENT_COUNT).filter(move |slot| slot_mask >> slot & 1 == 1);
        slots.cycle().skip(usize::from(self.rotation)).take(self.get_fragment_count())
    }

    pub fn find_fragment_index(&self, slot: usize) -> Option<usize> {
        self.iterate_slots().position(|candidate| candidate == slot)
    }
}
