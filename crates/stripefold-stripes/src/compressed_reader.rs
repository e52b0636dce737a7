//! Reads the user data of compressed stripes.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;
use stripefold_platform::Instant;
use stripefold_protocol::{Result, Stripe};

use crate::compression::{FrameIndex, compute_index_length};
use crate::nodes::StorageNodes;
use crate::range_reader::concatenate;
use crate::stripe_reader::{Piece, read_stored_piece};

/// Each has up to 1 KiB.
const MAX_INDEX_COUNT: u64 = 8192;

/// Without its index, the read of a stripe takes a further round trip.
pub struct FrameIndexCache(Mutex<Cache<Stripe, Arc<FrameIndex>, UnitWeighter, FxBuildHasher>>);

impl Default for FrameIndexCache {
    fn default() -> Self {
        let (count, lifecycle) = (MAX_INDEX_COUNT, DefaultLifecycle::default());
        Self(Mutex::new(Cache::with(count, UnitWeighter, FxBuildHasher, lifecycle)))
    }
}

pub async fn read_compressed_piece(
    nodes: &Arc<StorageNodes>,
    Piece { stripe, start, end }: Piece,
    deadline: Instant,
) -> Result<Bytes> {
    let read_stored_range = async |range: Range<u32>| {
        let pieces =
            Piece::split_range(stripe.get_stored_stripe(), range.start, range.len() as u32)?;
        let reads = pieces.into_iter().map(|piece| read_stored_piece(nodes, piece, deadline));
        try_join_all(reads).await.map(concatenate)
    };
    let cached_index = nodes.frame_indexes.0.lock().get(&stripe).cloned();
    let index = match cached_index {
        Some(index) => index,
        None => {
            let bytes = read_stored_range(0..compute_index_length(stripe.length)).await?;
            let index = Arc::new(FrameIndex::from_stripe(&stripe, &bytes)?);
            nodes.frame_indexes.0.lock().insert(stripe, index.clone());
            index
        }
    };
    let frames = read_stored_range(index.locate_frames(&(start..end))).await?;
    index.decompress_range(&frames, start..end).map(Bytes::from)
}
