//! Reads the user data of compressed stripes.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;
use stripefold_platform::{Instant, Task};
use stripefold_protocol::{Result, Stripe};

use crate::compression::{FrameIndex, compute_index_length, estimate_frames};
use crate::nodes::StorageNodes;
use crate::range_reader::concatenate;
use crate::stripe_reader::{Piece, read_stored_piece};

/// Each has up to 1 KiB.
const MAX_INDEX_COUNT: u64 = 8192;
/// A read of up to this length fetches its probable frames together with the index. A longer one is
/// part of a stream, whose readahead hides the round trip.
const MAX_ESTIMATED_LENGTH: u32 = 64 << 10;

/// Without its index, the read of a stripe can take a further round trip.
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
    let split_stored_range = |range: Range<u32>| {
        Piece::split_range(stripe.get_stored_stripe(), range.start, range.len() as u32)
    };
    let mut prefetches = Vec::new();
    let cached_index = nodes.frame_indexes.0.lock().get(&stripe).cloned();
    let index = match cached_index {
        Some(index) => index,
        None => {
            let index_pieces = split_stored_range(0..compute_index_length(stripe.length))?;
            if end - start <= MAX_ESTIMATED_LENGTH {
                for piece in split_stored_range(estimate_frames(&stripe, &(start..end)))? {
                    let owner = nodes.clone();
                    let read = async move { read_stored_piece(&owner, piece, deadline).await };
                    prefetches.push((piece, nodes.runtime.spawn_scoped(read)));
                }
            }
            let bytes = read_pieces(nodes, index_pieces, Vec::new(), deadline).await?;
            let index = Arc::new(FrameIndex::from_stripe(&stripe, &bytes)?);
            nodes.frame_indexes.0.lock().insert(stripe, index.clone());
            index
        }
    };
    let pieces = split_stored_range(index.locate_frames(&(start..end)))?;
    let frames = read_pieces(nodes, pieces, prefetches, deadline).await?;
    index.decompress_range(&frames, start..end).map(Bytes::from)
}

/// Takes each piece from the prefetch that contains it, if there is one.
async fn read_pieces(
    nodes: &Arc<StorageNodes>,
    pieces: Vec<Piece>,
    mut prefetches: Vec<(Piece, Task<Result<Bytes>>)>,
    deadline: Instant,
) -> Result<Bytes> {
    let reads = pieces.into_iter().map(|piece| {
        let position = prefetches
            .iter()
            .position(|(outer, _)| outer.start <= piece.start && piece.end <= outer.end);
        let prefetch = position.map(|position| prefetches.swap_remove(position));
        async move {
            // A prefetch can fail for a block that `piece` does not need.
            if let Some((outer, task)) = prefetch
                && let Ok(bytes) = task.await
            {
                return Ok(bytes
                    .slice((piece.start - outer.start) as usize..)
                    .slice(..piece.get_length()));
            }
            read_stored_piece(nodes, piece, deadline).await
        }
    });
    try_join_all(reads).await.map(concatenate)
}
