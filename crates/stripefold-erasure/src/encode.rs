//! Encoding of a stripe into fragments.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use stripefold_protocol::{BLOCK_SIZE, Codec, Error, MAX_FRAGMENT_COUNT, Result, Stripe};

use crate::blocks::{BlockLayout, FragmentBlocks, check_fragment_index};
use crate::checksum::{CHECKSUM_LENGTH, bind_to_content, compute_checksum, get_row_length};
use crate::coder::get_coder;

/// Parity and checksums are computed for this many bytes of each fragment at a time, so that the
/// checksum pass reads from the CPU cache.
const CHUNK_LENGTH: usize = 4 * BLOCK_SIZE as usize;

/// A stripe has fewer than k bytes of padding.
static PADDING: [u8; MAX_FRAGMENT_COUNT] = [0; MAX_FRAGMENT_COUNT];

/// All fragments of a stripe. Data fragments are slices of the user data.
#[derive(Clone, Debug)]
pub struct EncodedStripe {
    stripe: Stripe,
    checksums: Bytes,
    data: Bytes,
    parity: Bytes,
}

impl EncodedStripe {
    /// Fails if `stripe` is invalid or its length is not that of `data`.
    pub fn encode(stripe: &Stripe, data: Bytes) -> Result<Self> {
        Self::encode_with_buffer(stripe, data, Vec::new())
    }

    /// Like [`Self::encode`], but stores the parity in `parity_buffer`, which can be recycled.
    pub fn encode_with_buffer(
        stripe: &Stripe,
        data: Bytes,
        mut parity_buffer: impl AsMut<Vec<u8>> + AsRef<[u8]> + Send + 'static,
    ) -> Result<Self> {
        stripe.validate()?;
        if data.len() != stripe.length as usize {
            let length = data.len();
            return Err(Error::Invalid(format!("data of {length} bytes does not fit {stripe:?}")));
        }
        let (codec, stripe) =
            (stripe.codec, &Stripe { codec: Codec::CauchyReedSolomon, ..*stripe });
        let fragment_length = stripe.get_fragment_length() as usize;
        let row_length = get_row_length(stripe);
        let parity = parity_buffer.as_mut();
        parity.resize(fragment_length * usize::from(stripe.parity_count), 0);
        let mut checksums = vec![0; row_length * stripe.get_block_count() as usize];
        for start in (0..fragment_length).step_by(CHUNK_LENGTH) {
            let end = fragment_length.min(start + CHUNK_LENGTH);
            let padded_chunks: Vec<_> = (0..usize::from(stripe.data_count))
                .map(|index| index * fragment_length)
                .map(|base| get_padded_slice(&data, base + start..base + end))
                .collect();
            let data_chunks: Vec<&[u8]> = padded_chunks.iter().map(AsRef::as_ref).collect();
            let mut parity_chunks: Vec<_> =
                parity.chunks_mut(fragment_length).map(|bytes| &mut bytes[start..end]).collect();
            get_coder(stripe)
                .encode(&data_chunks, &mut parity_chunks)
                .expect("there are k + m chunks of equal length");

            let chunks = data_chunks.into_iter().chain(parity_chunks.iter().map(|chunk| &**chunk));
            for (fragment_index, chunk) in (0..).zip(chunks) {
                let first_block = start as u32 / BLOCK_SIZE;
                for (block_index, block) in (first_block..).zip(chunk.chunks(BLOCK_SIZE as usize)) {
                    let row = &mut checksums[block_index as usize * row_length..];
                    row.as_chunks_mut::<CHECKSUM_LENGTH>().0[usize::from(fragment_index)] =
                        compute_checksum(stripe, fragment_index, block_index, block);
                }
            }
        }
        let codec = match codec {
            Codec::CauchyReedSolomon => codec,
            Codec::ContentBound { .. } => {
                Codec::ContentBound { digest: bind_to_content(&mut checksums) }
            }
        };
        Ok(Self {
            stripe: Stripe { codec, ..*stripe },
            checksums: checksums.into(),
            data,
            parity: Bytes::from_owner(parity_buffer),
        })
    }

    /// The description to store, which includes the digest of the content.
    pub fn get_stripe(&self) -> Stripe {
        self.stripe
    }

    /// The payload of `WriteFragment`, without a copy. Requires `fragment_index < k + m`.
    pub fn get_payload(&self, fragment_index: u8) -> Vec<Bytes> {
        let fragment_length = self.stripe.get_fragment_length() as usize;
        let (bytes, index) = match fragment_index.checked_sub(self.stripe.data_count) {
            None => (&self.data, fragment_index),
            Some(parity_index) => (&self.parity, parity_index),
        };
        let start = bytes.len().min(usize::from(index) * fragment_length);
        let fragment = bytes.slice(start..bytes.len().min(start + fragment_length));
        let padding = Bytes::from_static(&PADDING[..fragment_length - fragment.len()]);
        let mut payload = vec![self.checksums.clone(), fragment, padding];
        payload.retain(|part| !part.is_empty());
        payload
    }
}

fn get_padded_slice(data: &[u8], range: Range<usize>) -> Cow<'_, [u8]> {
    if let Some(slice) = data.get(range.clone()) {
        return Cow::Borrowed(slice);
    }
    let mut padded = Vec::with_capacity(range.len());
    padded.extend_from_slice(data.get(range.start..).unwrap_or_default());
    padded.resize(range.len(), 0);
    Cow::Owned(padded)
}

impl FragmentBlocks {
    /// Computes `blocks` of one fragment from the same blocks of `sources`, which can lack the padding.
    /// A data fragment needs only itself, and gets only its own checksums. A parity fragment needs all
    /// data fragments and gets their checksums too, so every decoded block can be verified.
    pub fn encode(
        stripe: &Stripe,
        fragment_index: u8,
        blocks: Range<u32>,
        sources: &[Bytes],
    ) -> Result<Self> {
        let layout = BlockLayout::locate(stripe, blocks.start, blocks.len() as u32)?;
        check_fragment_index(stripe, fragment_index)?;
        let length = layout.data.len();
        let pad_source = |source: &Bytes| get_padded_slice(source, 0..length).into_owned();
        let (mut parts, mut first_index) =
            (Vec::from_iter(sources.iter().map(pad_source)), fragment_index);
        let is_parity = fragment_index >= stripe.data_count;
        if parts.len() != if is_parity { stripe.data_count.into() } else { 1 } {
            let count = parts.len();
            return Err(Error::Invalid(format!(
                "{count} sources do not fit fragment {fragment_index}"
            )));
        }
        if is_parity {
            let mut parity = vec![vec![0; length]; stripe.parity_count.into()];
            let data_chunks = Vec::from_iter(parts.iter().map(Vec::as_slice));
            let mut parity_chunks = Vec::from_iter(parity.iter_mut().map(Vec::as_mut_slice));
            get_coder(stripe)
                .encode(&data_chunks, &mut parity_chunks)
                .expect("there are k + m chunks of equal length");
            parts.extend(parity);
            first_index = 0;
        }
        let mut checksums = vec![0; layout.checksums.len()];
        for (index, part) in (first_index..).zip(&parts) {
            let rows = checksums.chunks_mut(get_row_length(stripe));
            for ((row, block), bytes) in
                rows.zip(blocks.clone()).zip(part.chunks(BLOCK_SIZE as usize))
            {
                row.as_chunks_mut::<CHECKSUM_LENGTH>().0[usize::from(index)] =
                    compute_checksum(stripe, index, block, bytes);
            }
        }
        let data = parts.swap_remove((fragment_index - first_index).into());
        Self::from_parts(stripe, fragment_index, blocks, checksums.into(), data.into())
    }
}
