//! Spreads the reads of a hot fragment over other nodes, which cache it in memory.
//!
//! The holder assigns the readers in batches, each to the next node. So the fetches add a fixed
//! share of bytes at any number of readers (journal/storage-overload.md).

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_erasure::{BlockLayout, FragmentBlocks};
use stripefold_platform::{Instant, Task};
use stripefold_protocol::cache_nodes::CacheNodes;
use stripefold_protocol::storage::{ReadCachedFragment, ReadFragment};
use stripefold_protocol::{Error, NodeId, Result, StripeId};
use stripefold_rpc::ClusterClient;

use crate::node::Node;
use crate::store::Fragment;

/// Sending a shorter fragment costs about as much as a redirect.
const MIN_FRAGMENT_LENGTH: u32 = 20 << 10;
/// A batch of reads has this multiple of the fragment's length.
const COPIES_PER_BATCH: u32 = 16;
/// A few copies of a short fragment are too little load to justify a further round trip.
const MIN_BATCH_LENGTH: u32 = 2 << 20;
/// A fragment is hot while each batch takes less time than this.
const MAX_BATCH_DURATION: Duration = Duration::from_secs(2);
const MAX_CACHE_NODE_COUNT: usize = 32;
const MAX_COUNTED_FRAGMENT_COUNT: usize = 16_384;
/// A cache node fetches only the chunks that are read, so that a short read waits for few other bytes.
const BLOCKS_PER_CHUNK: u32 = 16;
const MAX_CACHED_FRAGMENT_COUNT: usize = 128;
/// Outlasts the pause between two waves of jobs, whose readers would wait for the fetches again.
const CACHE_IDLE_TIMEOUT: Duration = Duration::from_secs(600);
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
    cache_node: Option<NodeId>,
}

/// One request to the holder, for consecutive chunks.
#[derive(Clone)]
struct Fetch {
    blocks: Range<u32>,
    payload: Shared<Task<Result<Bytes>>>,
}

impl Fetch {
    fn has_failed(&self) -> bool {
        self.payload.clone().now_or_never().is_some_and(|result| result.is_err())
    }
}

struct CachedFragment {
    /// Includes the stripe's length, against which a reader's scope is checked.
    fragment: Fragment,
    /// They do not overlap.
    fetches: Vec<Fetch>,
    last_use_time: Instant,
}

/// Counts `read`, whose stripe is valid. Returns `None` if this node should serve it.
pub fn choose_cache_node(node: &Node, read: &ReadFragment) -> Option<NodeId> {
    let fragment_length = read.stripe.get_fragment_length();
    if fragment_length < MIN_FRAGMENT_LENGTH {
        return None;
    }
    let (mut batches, key) =
        (node.hot_fragments.batches.lock(), (read.stripe.id, read.fragment_index));
    if batches.len() >= MAX_COUNTED_FRAGMENT_COUNT && !batches.contains_key(&key) {
        return None;
    }
    let find_cache_node = |index: usize| {
        let nodes = CacheNodes::new(&node.cluster.get_map(), read.stripe);
        let id = nodes.find_node(read.fragment_index, index % MAX_CACHE_NODE_COUNT);
        id.filter(|id| *id != node.id)
    };
    let start_batch = |index: usize| {
        let cache_node = index.checked_sub(1).and_then(find_cache_node);
        Batch { index, start_time: node.runtime.now(), length: 0, cache_node }
    };
    let batch = batches.entry(key).or_insert_with(|| start_batch(0));
    if batch.length >= MIN_BATCH_LENGTH.max(COPIES_PER_BATCH * fragment_length) {
        *batch = start_batch(batch.index + 1);
    }
    batch.length += match (batch.cache_node, read.is_short()) {
        (None, false) => read.get_length(),
        // The other holders redirect as many readers to this fragment's cache node.
        (Some(_), true) => read.estimate_redirected_length() * u32::from(read.stripe.data_count),
        _ => read.estimate_redirected_length(),
    };
    batch.cache_node
}

pub async fn read_cached_fragment(node: &Node, request: &ReadCachedFragment) -> Result<Vec<Bytes>> {
    let ReadCachedFragment { read, holder } = request;
    let fragment = Fragment { stripe: read.stripe, index: read.fragment_index };
    fragment.validate()?;
    BlockLayout::locate(&read.stripe, read.first_block, read.block_count)?;
    let blocks = read.first_block..read.first_block + read.block_count;
    let (mut checksum_parts, mut data_parts) = (Vec::new(), Vec::new());
    for fetch in ensure_fetches(node, fragment, *holder, &blocks) {
        let common = blocks.start.max(fetch.blocks.start)..blocks.end.min(fetch.blocks.end);
        let layout = locate_blocks(fragment, &common)?
            .locate_in_response(&locate_blocks(fragment, &fetch.blocks)?);
        let payload = fetch.payload.await?;
        checksum_parts.push(payload.slice(layout.checksums));
        data_parts.push(payload.slice(layout.data));
    }
    checksum_parts.append(&mut data_parts);
    Ok(checksum_parts)
}

fn locate_blocks(fragment: Fragment, blocks: &Range<u32>) -> Result<BlockLayout> {
    BlockLayout::locate(&fragment.stripe, blocks.start, blocks.len() as u32)
}

/// Returns the consecutive fetches that cover `blocks`, and starts the missing ones.
fn ensure_fetches(
    node: &Node,
    fragment: Fragment,
    holder: NodeId,
    blocks: &Range<u32>,
) -> Vec<Fetch> {
    let mut cache = node.hot_fragments.cache.lock();
    let index = cache.iter().position(|entry| entry.fragment == fragment);
    let entry = index.and_then(|index| cache.remove(index));
    let mut fetches = entry.map(|entry| entry.fetches).unwrap_or_default();
    fetches.retain(|fetch| !fetch.has_failed());
    let end = blocks.end.next_multiple_of(BLOCKS_PER_CHUNK).min(fragment.stripe.get_block_count());
    let mut position = blocks.start - blocks.start % BLOCKS_PER_CHUNK;
    let mut covering_fetches = Vec::new();
    while position < end {
        let existing = fetches.iter().find(|fetch| fetch.blocks.contains(&position)).cloned();
        let fetch = existing.unwrap_or_else(|| {
            let starts = fetches.iter().map(|fetch| fetch.blocks.start);
            let blocks = position..starts.filter(|start| *start > position).fold(end, u32::min);
            let request = fetch_blocks(node.cluster.clone(), fragment, holder, blocks.clone());
            let fetch = Fetch { blocks, payload: node.runtime.spawn_scoped(request).shared() };
            fetches.push(fetch.clone());
            fetch
        });
        position = fetch.blocks.end;
        covering_fetches.push(fetch);
    }
    cache.push_front(CachedFragment { fragment, fetches, last_use_time: node.runtime.now() });
    cache.truncate(MAX_CACHED_FRAGMENT_COUNT);
    covering_fetches
}

/// The readers verify the payload, and ask the holder if it is corrupt.
async fn fetch_blocks(
    cluster: ClusterClient,
    Fragment { stripe, index }: Fragment,
    holder: NodeId,
    blocks: Range<u32>,
) -> Result<Bytes> {
    let holder = cluster.get_map().nodes.get(&holder).cloned().ok_or(Error::Busy)?;
    let (rpc, request) = (cluster.get_rpc(), ReadFragment::new(stripe, index, blocks.clone()));
    let result = rpc.call_with_payload(&holder.address, &request, Vec::new(), FETCH_TIMEOUT).await;
    // A reader would attribute the holder's error to this node.
    let ((), payload) = result.map_err(|_| Error::Busy)?;
    FragmentBlocks::parse(&stripe, index, blocks, payload.clone())?;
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
