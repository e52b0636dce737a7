//! Block checksums.

use crc_fast::crc32_iscsi;
use stripefold_protocol::{Codec, Stripe, StripeId};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) const CHECKSUM_LENGTH: usize = 4;

pub(crate) type Checksum = [u8; CHECKSUM_LENGTH];

/// The CRC-32C of `block` XOR the CRC-32C of its address XOR the stripe's content digest, so that
/// a block with its checksum is invalid in any other stripe, fragment or offset.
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
    let digest = match stripe.codec {
        Codec::CauchyReedSolomon => 0,
        Codec::ContentBound { digest } => u32::from_le_bytes(digest),
    };
    (crc32_iscsi(block) ^ crc32_iscsi(&address) ^ digest).to_le_bytes()
}

/// Adds the content digest to a `table` that was computed without one, and returns the digest.
/// Hashing the table instead of the data saves a pass over the data.
pub(crate) fn bind_to_content(table: &mut [u8]) -> Checksum {
    let digest = xxh3_64(table) as u32;
    for checksum in table.as_chunks_mut().0 {
        *checksum = (u32::from_le_bytes(*checksum) ^ digest).to_le_bytes();
    }
    digest.to_le_bytes()
}

pub(crate) fn get_row_length(stripe: &Stripe) -> usize {
    stripe.get_fragment_count() * CHECKSUM_LENGTH
}
