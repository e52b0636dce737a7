//! Reads blocks of a fragment from one holder, or from the cache node that the holder redirects to.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use parking_lot::Mutex;
use stripefold_erasure::FragmentBlocks;
use stripefold_platform::Instant;
use stripefold_protocol::storage::{ReadCachedFragment, ReadFragment, ReadOrRedirect};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{NodeId, Result, Stripe, StripeId};

use crate::nodes::{Call, Health, StorageNodes};

const MAX_REDIRECT_COUNT: usize = 128;
/// Shorter than the time for which a node caches an unused fragment.
const REDIRECT_VALIDITY: Tunable = Tunable::from_secs(5);

/// A stripe and the holder of one of its fragments.
type Key = (StripeId, NodeId);

/// The cache nodes of hot fragments, with their expiry times, oldest first.
#[derive(Default)]
pub struct Redirects(Mutex<VecDeque<(Key, NodeId, Instant)>>);

impl Redirects {
    fn find_node(&self, key: Key, now: Instant) -> Option<NodeId> {
        let mut entries = self.0.lock();
        while entries.pop_front_if(|(_, _, expiry_time)| *expiry_time <= now).is_some() {}
        entries.iter().find_map(|(other_key, node, _)| (*other_key == key).then_some(*node))
    }

    fn insert_node(&self, key: Key, node: NodeId, now: Instant) {
        let mut entries = self.0.lock();
        if entries.len() == MAX_REDIRECT_COUNT {
            entries.pop_front();
        }
        entries.push_back((key, node, now + REDIRECT_VALIDITY.get_value()));
    }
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
    let cache_id = match nodes.redirects.find_node(key, nodes.runtime.now()) {
        Some(id) => id,
        None => {
            let request = ReadOrRedirect(read.clone());
            let (id, payload) = nodes.call(call, &request, Vec::new(), report_late).await?;
            id.inspect(|id| nodes.redirects.insert_node(key, *id, nodes.runtime.now()));
            let Some(id) = id.filter(|_| payload.is_empty()) else { return parse_payload(payload) };
            id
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
