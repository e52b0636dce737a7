//! Verifies and decodes a range of a stripe for a client that may not read all of it.
//!
//! A node can keep its shards without reaching the storage nodes. It then asks other metadata nodes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::storage::DecodeStripeRange;
use stripefold_protocol::{Error, NodeId, NodeKind, Peer, Result, Role};
use stripefold_rpc::Router;
use tokio::sync::Semaphore;

use crate::shards::Shards;

/// Bounds the memory of the ranges that are being decoded.
const MAX_CONCURRENT_DECODING_COUNT: usize = 32;
/// The next node is asked after this time without a result.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
const MAX_HEDGE_COUNT: usize = 4;
/// For this long, a node that has answered sooner than this one is asked first.
const SUBSTITUTE_DURATION: Duration = Duration::from_secs(30);

struct RangeDecoder {
    shards: Arc<Shards>,
    client_permits: Semaphore,
    /// Separate, so that the reads of an unavailable stripe through another node block no client here.
    node_permits: Semaphore,
    /// With the end of its use.
    substitute: Mutex<Option<(NodeId, Instant)>>,
}

pub fn add_decoding_route(shards: &Arc<Shards>, router: &mut Router) {
    let decoder = Arc::new(RangeDecoder {
        shards: shards.clone(),
        client_permits: Semaphore::new(MAX_CONCURRENT_DECODING_COUNT),
        node_permits: Semaphore::new(MAX_CONCURRENT_DECODING_COUNT),
        substitute: Mutex::default(),
    });
    router.route(move |peer, request| decoder.clone().decode_range(peer, request));
}

impl RangeDecoder {
    async fn decode_range(
        self: Arc<Self>,
        peer: Peer,
        request: DecodeStripeRange,
    ) -> Result<Bytes> {
        request.stripe.locate_range(&request.range)?;
        // A node's request is not forwarded again.
        if peer.role == Role::Node {
            let _permit = self.node_permits.acquire().await;
            return self.decode_on_node(self.shards.member.get_node_id(), &request).await;
        }
        let _permit = self.client_permits.acquire().await;
        self.decode_on_any_node(&request).await
    }

    /// Returns the first bytes, or else this node's error.
    async fn decode_on_any_node(&self, request: &DecodeStripeRange) -> Result<Bytes> {
        let (member, mut attempts) = (&self.shards.member, FuturesUnordered::new());
        let (runtime, own_id) = (member.get_cluster().get_runtime(), member.get_node_id());
        let substitute = self.substitute.lock().filter(|(_, end)| runtime.now() < *end);
        let substitute_id = substitute.map(|(id, _)| id);
        let other_ids = std::iter::once_with(|| self.list_other_nodes()).flatten();
        let other_ids = other_ids.filter(|id| Some(*id) != substitute_id).take(MAX_HEDGE_COUNT);
        let mut node_ids = substitute_id.into_iter().chain([own_id]).chain(other_ids);
        let mut own_error = Error::Timeout;
        loop {
            match node_ids.next() {
                Some(id) => {
                    attempts.push(async move { (id, self.decode_on_node(id, request).await) })
                }
                None if attempts.is_empty() => return Err(own_error),
                None => {}
            }
            match runtime.run_with_timeout(HEDGE_DELAY, attempts.next()).await {
                Ok(Some((id, Ok(bytes)))) => {
                    if Some(id) != substitute_id {
                        let end = runtime.now() + SUBSTITUTE_DURATION;
                        *self.substitute.lock() = (id != own_id).then_some((id, end));
                    }
                    return Ok(bytes);
                }
                Ok(Some((id, Err(error)))) if id == own_id => match error {
                    Error::Corrupt(_) | Error::Invalid(_) => return Err(error),
                    _ => own_error = error,
                },
                _ => {}
            }
        }
    }

    /// In random order, with those of this node's failure domain last.
    fn list_other_nodes(&self) -> Vec<NodeId> {
        let (cluster, own_id) =
            (self.shards.member.get_cluster(), self.shards.member.get_node_id());
        let map = cluster.get_map();
        let own_domain = map.nodes.get(&own_id).map(|node| &node.failure_domain);
        let nodes = map.nodes.values().filter(|node| node.kind == NodeKind::Metadata);
        let mut nodes = Vec::from_iter(nodes.filter(|node| node.is_up && node.id != own_id));
        nodes.sort_by_cached_key(|node| {
            (Some(&node.failure_domain) == own_domain, cluster.get_runtime().generate_u64())
        });
        nodes.into_iter().map(|node| node.id).collect()
    }

    async fn decode_on_node(&self, id: NodeId, request: &DecodeStripeRange) -> Result<Bytes> {
        let (member, DecodeStripeRange { stripe, range }) = (&self.shards.member, request);
        if id == member.get_node_id() {
            let store = &self.shards.resources.pack_store;
            return store.read_range(*stripe, range.start, range.len() as u32).await;
        }
        let cluster = member.get_cluster();
        cluster.call_node(id, request, cluster.get_settings().request_timeout).await
    }
}
