//! Handlers of the requests from clients and metadata nodes.

use std::sync::Arc;

use bytes::Bytes;
use metrics::{Counter, Histogram, counter, histogram};
use stripefold_disk::LogPosition;
use stripefold_erasure::{BlockLayout, FragmentBlocks};
use stripefold_platform::Instant;
use stripefold_protocol::controller::ProbeNode;
use stripefold_protocol::storage::{
    DeleteStripes, LatencySample, ListMoveRecords, ProbeStorage, ReadCachedFragment, ReadFragment,
    ReadOrRedirect, ReadStoredFragment, ReadStripeRange, RepairFragment, WriteFragment,
};
use stripefold_protocol::{
    BLOCK_SIZE, ClusterMap, Error, NodeId, PlacementGroup, PlacementGroupId, Request, Result,
};
use stripefold_rpc::{Authorizer, Router};

use crate::decompressed_reads::read_decompressed_blocks;
use crate::node::{MAP_TIMEOUT, Node, find_slot};
use crate::store::{ClientWrite, Fragment, measure_parts};
use crate::{hot_fragments, maintenance, repair};

/// A longer copy from the page cache would delay the other requests of the connection.
const MAX_INLINE_READ_LENGTH: usize = 256 << 10;

struct Service {
    node: Arc<Node>,
    write_metrics: RequestMetrics,
    read_metrics: RequestMetrics,
}

struct RequestMetrics {
    bytes: Counter,
    seconds: Histogram,
}

impl RequestMetrics {
    fn new(operation: &'static str) -> Self {
        Self {
            bytes: counter!("stripefold_storage_client_bytes_total", "operation" => operation),
            seconds: histogram!("stripefold_storage_request_seconds", "operation" => operation),
        }
    }
}

pub fn create_router(node: &Arc<Node>) -> Router {
    let service = Arc::new(Service {
        node: node.clone(),
        write_metrics: RequestMetrics::new("write"),
        read_metrics: RequestMetrics::new("read"),
    });
    let mut router = Router::new();
    router.set_authorizer(Authorizer::new(node.cluster.clone(), None));
    add_route(&mut router, &service, |service, request, _| service.read_stripe_range(request));
    add_route(&mut router, &service, Service::write_fragment);
    add_route(&mut router, &service, |service, request, _| service.read_fragment(request));
    add_route(&mut router, &service, |service, request, _| service.read_or_redirect(request));
    add_route(&mut router, &service, |service, request, _| service.read_cached_fragment(request));
    add_route(&mut router, node, |node, request, _| read_stored_fragment(node, request));
    add_route(&mut router, node, |node, request, _| async move {
        Ok((list_move_records(&node, request).await?, Vec::new()))
    });
    add_route(&mut router, node, |node, request: DeleteStripes, _| async move {
        node.require_membership().await?;
        Ok((node.store.delete_stripes(&request.stripes).await?, Vec::new()))
    });
    add_route(&mut router, node, |node, request: RepairFragment, _| async move {
        let fragment = Fragment { stripe: request.stripe, index: request.fragment_index };
        fragment.validate()?;
        node.damage.add_suspect(fragment.get_key());
        Ok(((), Vec::new()))
    });
    add_route(
        &mut router,
        node,
        |node, _: ProbeStorage, _| async move { Ok((node.id, Vec::new())) },
    );
    add_route(&mut router, node, |node, _: ProbeNode, _| async move {
        Ok((node.cluster.identify_process(node.id), Vec::new()))
    });
    add_route(&mut router, node, |node, request, _| async move {
        Ok((repair::serve_digests(&node, request).await?, Vec::new()))
    });
    add_route(&mut router, node, |node, listing, _| async move {
        let request = repair::ListFragmentRange { listing, last: None };
        Ok((repair::serve_listing(&node, request).await?.0, Vec::new()))
    });
    add_route(&mut router, node, |node, request, _| async move {
        Ok((repair::serve_listing(&node, request).await?, Vec::new()))
    });
    add_route(&mut router, node, |node, request, _| async move {
        repair::serve_fragments(&node, request).await
    });
    add_route(&mut router, node, |node, request, _| async move {
        repair::serve_decoding(&node, request).await
    });
    add_route(&mut router, node, |node, request, _| async move {
        Ok((maintenance::serve_space_request(&node, request).await?, Vec::new()))
    });
    router
}

async fn list_move_records(
    node: &Node,
    ListMoveRecords { node: id, start: (segment, offset) }: ListMoveRecords,
) -> Result<<ListMoveRecords as Request>::Response> {
    const PAGE_LENGTH: usize = 16_384;
    if id != node.id {
        return Err(Error::WrongNode);
    }
    let range = LogPosition { segment, offset }..LogPosition { segment: u64::MAX, offset: 0 };
    let listing =
        node.store.run_reader(|reader| reader.index.list_positions(range, PAGE_LENGTH, u64::MAX));
    let entries = listing.await?;
    let next = entries.get(PAGE_LENGTH - 1).map(|entry| entry.get_next_position());
    let stripes = entries.iter().map(|entry| entry.fragment.stripe);
    let records = stripes.filter(|stripe| stripe.id.is_move_record()).collect();
    Ok((records, next.map(|position| (position.segment, position.offset))))
}

fn add_route<S: Send + Sync + 'static, R: Request, F>(
    router: &mut Router,
    state: &Arc<S>,
    handler: impl Fn(Arc<S>, R, Bytes) -> F + Send + Sync + 'static,
) where
    F: Future<Output = Result<(R::Response, Vec<Bytes>)>> + Send + 'static,
{
    let state = state.clone();
    router
        .route_with_payload(move |_, request: R, payload| handler(state.clone(), request, payload));
}

async fn read_stored_fragment(
    node: Arc<Node>,
    ReadStoredFragment(request): ReadStoredFragment,
) -> Result<((), Vec<Bytes>)> {
    let fragment = Fragment { stripe: request.stripe, index: request.fragment_index };
    fragment.validate()?;
    let layout = BlockLayout::locate(&request.stripe, request.first_block, request.block_count)?;
    let _permit = node.client_reads.acquire().await;
    let _guard = node.store.scheduler.begin_client_io();
    let read = node.store.run_reader(move |reader| reader.read_stored_blocks(&fragment, &layout));
    let (parts, is_valid) = read.await?;
    if !is_valid {
        node.damage.add_suspect(fragment.get_key());
    }
    Ok(((), parts))
}

impl Service {
    async fn write_fragment(
        self: Arc<Self>,
        request: WriteFragment,
        payload: Bytes,
    ) -> Result<((), Vec<Bytes>)> {
        let node = &self.node;
        node.require_identity(request.node)?;
        let fragment = Fragment { stripe: request.stripe, index: request.fragment_index };
        fragment.verify_payload(&payload)?;
        node.require_membership().await?;
        self.check_assignment(&fragment, request.group_epoch).await?;

        let (start, length) = (node.runtime.now(), payload.len() as u64);
        let (group_epoch, storage_node_count) =
            (request.group_epoch, node.get_storage_node_count());
        let may_use_reserve = request.may_use_reserve;
        let write =
            ClientWrite { fragment, payload, group_epoch, storage_node_count, may_use_reserve };
        if let Err(error) = node.store.write_fragment(write).await {
            // A fence that was raised in the meantime is reported with its placement group.
            self.check_assignment(&fragment, group_epoch).await?;
            return Err(error);
        }
        self.record_request(&self.write_metrics, start, length, request.latency_sample);
        Ok(((), Vec::new()))
    }

    /// Succeeds if `epoch` is the group's current epoch and this node holds the fragment's slot.
    async fn check_assignment(&self, fragment: &Fragment, epoch: u64) -> Result<()> {
        let slot = fragment.get_key().slot;
        let map = self.wait_for_epoch(slot.group, epoch).await?;
        match find_slot(&map, slot) {
            Some((group, _)) if group.epoch > epoch => {
                Err(Error::StaleEpoch(Box::new(PlacementGroup::clone(group))))
            }
            Some((_, assignment)) if assignment.holder == self.node.id => Ok(()),
            _ => Err(Error::Invalid(format!("node does not hold {slot:?} in epoch {epoch}"))),
        }
    }

    async fn wait_for_epoch(&self, group: PlacementGroupId, epoch: u64) -> Result<Arc<ClusterMap>> {
        let has_epoch = move |map: &Arc<ClusterMap>| {
            map.get_placement_group(group).is_some_and(|group| group.epoch >= epoch)
        };
        let map = self.node.cluster.get_map();
        if has_epoch(&map) {
            return Ok(map);
        }
        let mut maps = self.node.cluster.watch_map();
        let newer_map = async move { maps.wait_for(has_epoch).await.ok().map(|map| map.clone()) };
        // A watch wakes the waiters within one task in random order, which a simulation excludes.
        let newer_map = self.node.runtime.spawn_scoped(newer_map);
        let newer_map = self.node.runtime.run_with_timeout(MAP_TIMEOUT, newer_map).await;
        newer_map.ok().flatten().ok_or(Error::Busy)
    }

    async fn read_fragment(self: Arc<Self>, request: ReadFragment) -> Result<((), Vec<Bytes>)> {
        let node = &self.node;
        let fragment = Fragment { stripe: request.stripe, index: request.fragment_index };
        fragment.validate()?;
        if request.stripe.is_compressed() {
            return Ok(((), Box::pin(read_decompressed_blocks(&node.cluster, request)).await?));
        }
        let layout =
            BlockLayout::locate(&request.stripe, request.first_block, request.block_count)?;
        let start = node.runtime.now();
        let cached_parts = (layout.get_payload_length() <= MAX_INLINE_READ_LENGTH)
            .then(|| node.store.get_reader().read_cached_blocks(&fragment, &layout));
        let parts = match cached_parts.flatten() {
            Some(parts) => parts,
            None => {
                let _permit = node.client_reads.acquire().await;
                let _guard = node.store.scheduler.begin_client_io();
                let read =
                    node.store.run_reader(move |reader| reader.read_blocks(&fragment, &layout));
                read.await.inspect_err(|error| {
                    if *error != Error::FragmentNotFound {
                        node.damage.add_suspect(fragment.get_key());
                    }
                })?
            }
        };
        self.record_request(
            &self.read_metrics,
            start,
            measure_parts(&parts),
            request.latency_sample,
        );
        Ok(((), parts))
    }

    async fn read_or_redirect(
        self: Arc<Self>,
        ReadOrRedirect(read): ReadOrRedirect,
    ) -> Result<(Option<NodeId>, Vec<Bytes>)> {
        read.stripe.validate()?;
        if read.stripe.is_compressed() {
            return Ok((None, self.read_fragment(read).await?.1));
        }
        match hot_fragments::choose_cache_node(&self.node, &read) {
            Some(id) if !read.is_short() => Ok((Some(id), Vec::new())),
            cache_id => Ok((cache_id, self.read_fragment(read).await?.1)),
        }
    }

    async fn read_cached_fragment(
        self: Arc<Self>,
        request: ReadCachedFragment,
    ) -> Result<((), Vec<Bytes>)> {
        let (start, sample) = (self.node.runtime.now(), request.read.latency_sample);
        let parts = hot_fragments::read_cached_fragment(&self.node, &request).await?;
        self.record_request(&self.read_metrics, start, measure_parts(&parts), sample);
        Ok(((), parts))
    }

    async fn read_stripe_range(
        self: Arc<Self>,
        ReadStripeRange { stripe, range }: ReadStripeRange,
    ) -> Result<((), Vec<Bytes>)> {
        let (index, offset) = stripe.locate_range(&range)?;
        let blocks = offset / BLOCK_SIZE..(offset + range.len() as u32).div_ceil(BLOCK_SIZE);
        let request = ReadFragment::new(stripe, index, blocks.clone());
        let ((), parts) = self.clone().read_fragment(request).await?;
        let blocks = FragmentBlocks::parse(&stripe, index, blocks, parts.concat().into())?;
        let key = Fragment { stripe, index }.get_key();
        blocks.verify().inspect_err(|_| self.node.damage.add_suspect(key))?;
        let start = (offset % BLOCK_SIZE) as usize;
        Ok(((), vec![blocks.get_data().slice(start..start + range.len())]))
    }

    fn record_request(
        &self,
        metrics: &RequestMetrics,
        start: Instant,
        length: u64,
        sample: Option<LatencySample>,
    ) {
        let now = self.node.runtime.now();
        self.node.pacer.record_client_request(now, sample);
        metrics.bytes.increment(length);
        metrics.seconds.record(now - start);
    }
}
