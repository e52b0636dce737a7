//! Spreads the reads of a hot fragment over other nodes, which cache it in memory.
//!
//! The holder assigns the readers in batches, each to the next node. So the fetches add a fixed
//! share of bytes at any number of readers (journal/storage-overload.md).

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use stripefold_erasure::BlockLayout;
use stripefold_platform::Instant;
use stripefold_protocol::storage::{ReadCachedFragment, ReadFragment};
use stripefold_protocol::{BLOCK_SIZE, Error, Membership, NodeId, NodeKind, Result, StripeId};
use tokio::sync::OnceCell;

use crate::node::Node;
use crate::store::Fragment;

/// A client reads a shorter fragment with one request, which costs about as much as a redirect.
const MIN_FRAGMENT_LENGTH: u32 = 64 << 10;
/// A redirect carries the data of a read of up to this many blocks, which saves a round trip.
pub const MAX_REDIRECT_BLOCK_COUNT: u32 = 8;
/// A batch of reads has this multiple of the fragment's length.
const COPIES_PER_BATCH: u32 = 16;
/// A redirected client keeps using the cache, so it counts as this fraction of a copy or more.
const REDIRECTS_PER_COPY: u32 = 4;
/// A fragment is hot while each batch takes less time than this.
const MAX_BATCH_DURATION: Duration = Duration::from_secs(2);
const MAX_CACHE_NODE_COUNT: usize = 32;
const MAX_COUNTED_FRAGMENT_COUNT: usize = 16_384;
const MAX_CACHED_FRAGMENT_COUNT: usize = 128;
const CACHE_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A fetch queues behind the holder's other responses. A silent connection ends it earlier.
const FETCH_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct HotFragments {
    /// Of the fragments that this node holds, by stripe and fragment index.
    batches: Mutex<FxHashMap<(StripeId, u8), Batch>>,
    /// The fragments of other nodes, the most recently used first.
    cache: Mutex<VecDeque<CachedFragment>>,
}

struct Batch {
    /// The holder serves batch 0.
    index: usize,
    start_time: Instant,
    length: u32,
}

struct CachedFragment {
    /// Includes the stripe's length, against which a reader's scope is checked.
    fragment: Fragment,
    payload: Arc<OnceCell<Result<Bytes>>>,
    last_use_time: Instant,
}

impl HotFragments {
    /// Returns the index of the batch that `read` belongs to.
    fn record_read(&self, read: &ReadFragment, now: Instant) -> usize {
        let fragment_length = read.stripe.get_fragment_length();
        if fragment_length < MIN_FRAGMENT_LENGTH {
            return 0;
        }
        let (mut batches, key) = (self.batches.lock(), (read.stripe.id, read.fragment_index));
        if batches.len() >= MAX_COUNTED_FRAGMENT_COUNT && !batches.contains_key(&key) {
            return 0;
        }
        let start_batch = |index| Batch { index, start_time: now, length: 0 };
        let batch = batches.entry(key).or_insert(start_batch(0));
        if batch.length >= COPIES_PER_BATCH * fragment_length {
            *batch = start_batch(batch.index + 1);
        }
        let min_length = if batch.index == 0 { 0 } else { fragment_length / REDIRECTS_PER_COPY };
        batch.length +=
            read.block_count.saturating_mul(BLOCK_SIZE).clamp(min_length, fragment_length);
        batch.index
    }

    fn ensure_payload(&self, fragment: Fragment, now: Instant) -> Arc<OnceCell<Result<Bytes>>> {
        let mut cache = self.cache.lock();
        let index = cache.iter().position(|entry| entry.fragment == fragment);
        let payload = (index.and_then(|index| cache.remove(index)).map(|entry| entry.payload))
            .filter(|payload| payload.get().is_none_or(Result::is_ok))
            .unwrap_or_default();
        cache.push_front(CachedFragment { fragment, payload: payload.clone(), last_use_time: now });
        cache.truncate(MAX_CACHED_FRAGMENT_COUNT);
        payload
    }
}

/// Counts `read`, whose stripe is valid. Returns `None` if this node should serve it.
pub fn choose_cache_node(node: &Node, read: &ReadFragment) -> Option<NodeId> {
    let batch_index = node.hot_fragments.record_read(read, node.runtime.now()).checked_sub(1)?;
    let map = node.cluster.get_map();
    let mut candidates: Vec<_> = (map.nodes.values())
        .filter(|peer| peer.kind == NodeKind::Storage && peer.membership == Membership::In)
        .filter(|peer| {
            peer.is_up && peer.id != node.id && !map.policy.slow_nodes.contains(&peer.id)
        })
        .collect();
    let data_count = usize::from(read.stripe.data_count);
    // The other data fragments are probably hot too, and their fetches must not queue behind batches.
    if candidates.len() >= 2 * data_count {
        let slots = &map.get_placement_group(read.stripe.group)?.slots;
        for slot in
            read.stripe.iterate_slots().take(data_count).filter_map(|index| slots.get(index))
        {
            candidates.retain(|peer| peer.id != slot.holder);
        }
    }
    // The fragments of a stripe start at equal distances, so that their first batches use distinct nodes.
    let first_index = FxBuildHasher.hash_one(read.stripe.id) as u32 as usize
        + usize::from(read.fragment_index) * candidates.len() / data_count;
    let index = (first_index + batch_index % MAX_CACHE_NODE_COUNT).checked_rem(candidates.len())?;
    Some(candidates[index].id)
}

pub async fn read_cached_fragment(node: &Node, request: &ReadCachedFragment) -> Result<Vec<Bytes>> {
    let ReadCachedFragment { read, holder } = request;
    let fragment = Fragment { stripe: read.stripe, index: read.fragment_index };
    fragment.validate()?;
    let layout = BlockLayout::locate(&read.stripe, read.first_block, read.block_count)?;
    let payload = node.hot_fragments.ensure_payload(fragment, node.runtime.now());
    let payload = payload.get_or_init(|| fetch_fragment(node, fragment, *holder)).await.clone()?;
    Ok(vec![payload.slice(layout.checksums), payload.slice(layout.data)])
}

/// The readers verify the payload, and ask the holder if it is corrupt.
async fn fetch_fragment(node: &Node, fragment: Fragment, holder: NodeId) -> Result<Bytes> {
    let holder = node.cluster.get_map().nodes.get(&holder).cloned().ok_or(Error::Busy)?;
    let Fragment { stripe, index } = fragment;
    let request = ReadFragment::new(stripe, index, 0..stripe.get_block_count());
    let rpc = node.cluster.get_rpc();
    let result = rpc.call_with_payload(&holder.address, &request, Vec::new(), FETCH_TIMEOUT).await;
    // A reader would attribute the holder's error to this node.
    let ((), payload) = result.map_err(|_| Error::Busy)?;
    fragment.parse_payload(payload.clone())?;
    Ok(payload)
}

pub async fn expire_entries(node: Arc<Node>) {
    let HotFragments { batches, cache } = &node.hot_fragments;
    loop {
        node.runtime.sleep(MAX_BATCH_DURATION / 2).await;
        let now = node.runtime.now();
        batches.lock().retain(|_, batch| now - batch.start_time < MAX_BATCH_DURATION);
        cache.lock().retain(|entry| now - entry.last_use_time < CACHE_IDLE_TIMEOUT);
    }
}
