//! Reads blocks of a fragment from one holder, or from the cache node that the holder redirects to.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use parking_lot::Mutex;
use stripefold_erasure::FragmentBlocks;
use stripefold_platform::Instant;
use stripefold_protocol::cache_nodes::CacheNodes;
use stripefold_protocol::storage::{ReadCachedFragment, ReadFragment, ReadOrRedirect};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{ClusterMap, NodeId, Result, Stripe, StripeId};

use crate::nodes::{Call, Health, StorageNodes};
use crate::standby_connections::connect_to_placement_group;

const MAX_REDIRECT_COUNT: usize = 256;
/// Shorter than the time for which a node caches an unused fragment.
const REDIRECT_VALIDITY: Tunable = Tunable::from_secs(5);
/// A client returns to the holder after this multiple of the bytes that the holder has expected, so
/// that the number of cache nodes follows the load.
const MAX_LENGTH_FACTOR: u32 = 4;

/// A stripe and the holder of one of its fragments.
type Key = (StripeId, NodeId);

struct Redirect {
    key: Key,
    cache_node: NodeId,
    expiry_time: Instant,
    remaining_length: u32,
}

/// The cache nodes of hot fragments, oldest first.
#[derive(Default)]
pub struct Redirects(Mutex<VecDeque<Redirect>>);

impl Redirects {
    /// Charges `read` to the redirect of `key`, and returns its cache node.
    fn use_redirect(&self, key: Key, read: &ReadFragment, now: Instant) -> Option<NodeId> {
        let mut entries = self.0.lock();
        while entries.pop_front_if(|entry| entry.expiry_time <= now).is_some() {}
        let entry = entries.iter_mut().find(|entry| entry.key == key)?;
        entry.remaining_length = entry.remaining_length.checked_sub(read.get_length())?;
        Some(entry.cache_node)
    }

    fn insert_redirect(&self, key: Key, cache_node: NodeId, read: &ReadFragment, now: Instant) {
        let mut entries = self.0.lock();
        entries.retain(|entry| entry.key != key);
        if entries.len() == MAX_REDIRECT_COUNT {
            entries.pop_front();
        }
        let expiry_time = now + REDIRECT_VALIDITY.get_value();
        let remaining_length = MAX_LENGTH_FACTOR * read.estimate_redirected_length();
        entries.push_back(Redirect { key, cache_node, expiry_time, remaining_length });
    }
}

/// The cache nodes of the stripe's other data fragments for the batch that `cache_node` serves.
fn list_sibling_redirects(
    map: &ClusterMap,
    read: &ReadFragment,
    cache_node: NodeId,
) -> Option<Vec<(Key, NodeId)>> {
    let (stripe, nodes) = (read.stripe, CacheNodes::new(map, read.stripe));
    let batch_index = nodes.find_batch_index(read.fragment_index, cache_node)?;
    let slots = &map.get_placement_group(stripe.group)?.slots;
    let siblings = (0..stripe.data_count).zip(stripe.iterate_slots());
    let redirects =
        siblings.filter(|(index, _)| *index != read.fragment_index).filter_map(|(index, slot)| {
            let (holder, node) = (slots.get(slot)?.holder, nodes.find_node(index, batch_index)?);
            (node != holder).then_some(((stripe.id, holder), node))
        });
    Some(redirects.collect())
}

/// The caller verifies the result.
pub async fn read_blocks(
    nodes: &Arc<StorageNodes>,
    call: Call<'_>,
    stripe: Stripe,
    fragment_index: u8,
    blocks: Range<u32>,
    report_late: impl Fn() + Copy,
) -> Result<FragmentBlocks> {
    let mut read = ReadFragment::new(stripe, fragment_index, blocks.clone());
    read.latency_sample = nodes.take_latency_sample(call.class);
    let parse_payload =
        |payload| FragmentBlocks::parse(&stripe, fragment_index, blocks.clone(), payload);
    let read_from_holder = || {
        Box::pin(nodes.call(call, &read, Vec::new(), report_late))
            .map(|result| parse_payload(result?.1))
    };
    let (map, key) = (nodes.cluster.get_map(), (stripe.id, call.node.id));
    let choose_member = || Some(nodes.cache_group.choose_member(nodes, &read, call.node)?.id);
    let use_redirect = || nodes.redirects.use_redirect(key, &read, nodes.runtime.now());
    let cache_id = match choose_member().or_else(use_redirect) {
        Some(id) => id,
        None => {
            connect_to_placement_group(&nodes.cluster, &stripe, call.node);
            let request = ReadOrRedirect(read.clone());
            let (id, payload) = nodes.call(call, &request, Vec::new(), report_late).await?;
            if let Some(id) = id {
                nodes.cache_group.record_hot_stripe(stripe.id, nodes.runtime.now());
                let siblings = read.is_short().then(|| list_sibling_redirects(&map, &read, id));
                for (key, id) in siblings.flatten().into_iter().flatten().chain([(key, id)]) {
                    nodes.redirects.insert_redirect(key, id, &read, nodes.runtime.now());
                }
            }
            let Some(id) = id.filter(|_| payload.is_empty()) else { return parse_payload(payload) };
            choose_member().unwrap_or(id)
        }
    };
    let (late_sender, late_receiver) = oneshot::channel::<()>();
    let read_from_cache = async {
        let report_late = move || drop(late_sender);
        let node = (map.nodes.get(&cache_id))
            .filter(|node| nodes.check_health(node, nodes.runtime.now()) == Health::Healthy)?;
        let request = ReadCachedFragment { read: read.clone(), holder: call.node.id };
        let call = Call { node, upstream: Some(call.node), ..call };
        let ((), payload) =
            Box::pin(nodes.call(call, &request, Vec::new(), report_late)).await.ok()?;
        // Only the holder's own response can show that its fragment is damaged.
        parse_payload(payload).ok().filter(|blocks| blocks.verify().is_ok())
    };
    tokio::select! {
        biased;
        Some(blocks) = read_from_cache => Ok(blocks),
        result = late_receiver.then(|_| read_from_holder()) => result,
    }
}
