//! Block checksums.

use crc_fast::crc32_iscsi;
use stripefold_protocol::{Stripe, StripeId};

pub(crate) const CHECKSUM_LENGTH: usize = 4;

pub(crate) type Checksum = [u8; CHECKSUM_LENGTH];

/// The CRC-32C of `block` XOR the CRC-32C of its address, so that a block with its checksum is
/// invalid in any other stripe, fragment or offset.
pub(crate) fn compute_checksum(
    stripe: &Stripe,
    fragment_index: u8,
    block_index: u32,
    block: &[u8],
) -> Checksum {
    let mut address = [0; StripeId::ENCODED_LENGTH + 11];
    let (id, rest) = address.split_at_mut(StripeId::ENCODED_LENGTH);
    id.copy_from_slice(&stripe.id.to_bytes());
    rest[..3].copy_from_slice(&[stripe.data_count, stripe.parity_count, fragment_index]);
    rest[3..7].copy_from_slice(&stripe.length.to_be_bytes());
    rest[7..].copy_from_slice(&block_index.to_be_bytes());
    (crc32_iscsi(block) ^ crc32_iscsi(&address)).to_le_bytes()
}

pub(crate) fn get_row_length(stripe: &Stripe) -> usize {
    stripe.get_fragment_count() * CHECKSUM_LENGTH
}
