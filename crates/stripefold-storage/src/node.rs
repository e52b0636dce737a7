//! The state that request handlers and background tasks share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::{StreamExt, stream};
use stripefold_platform::Runtime;
use stripefold_protocol::metadata::{GetStripeStates, MAX_PAGE_LENGTH, StripeState};
use stripefold_protocol::{
    ClusterMap, Error, Membership, NodeConfig, NodeId, NodeKind, PlacementGroup, Result, Slot,
    StripeId,
};
use stripefold_rpc::ClusterClient;
use tokio::sync::{Notify, Semaphore, SetOnce, watch};

use crate::heartbeat::Reports;
use crate::hot_fragments::HotFragments;
use crate::maintenance::Reclamation;
use crate::repair::{BATCH_CONCURRENCY, DamageQueue, Decoders, Pacer, PullWindow, SourceLoads};
use crate::store::{SlotId, Store};

/// How long a request waits for the node to join, or for a newer cluster map.
pub const MAP_TIMEOUT: Duration = Duration::from_secs(2);
const STATE_QUERY_TIMEOUT: Duration = Duration::from_secs(5);
const STATE_QUERY_CONCURRENCY: usize = 16;
/// Separate limits, so that a client read never queues behind repair reads.
const CLIENT_READ_CONCURRENCY: usize = 64;
const REPAIR_READ_CONCURRENCY: usize = 4;

pub struct Node {
    pub id: NodeId,
    pub config: NodeConfig,
    pub cluster: ClusterClient,
    pub runtime: Runtime,
    pub store: Store,
    pub pacer: Pacer,
    pub reports: Reports,
    pub hot_fragments: HotFragments,
    pub damage: DamageQueue,
    pub reclamation: Reclamation,
    /// The last one that the controller has sent.
    pub timeline_sum: watch::Sender<u64>,
    pub disk_suspected: Notify,
    /// Set once the controller has accepted the node and the map reflects that. Until then the
    /// log must not grow, because that could hide a rollback (I8).
    has_joined: SetOnce<()>,
    pub client_reads: Semaphore,
    pub repair_reads: Semaphore,
    pub rebuild_batches: Semaphore,
    pub source_loads: SourceLoads,
    pub pull_window: PullWindow,
    pub decoders: Decoders,
    storage_node_count: AtomicUsize,
}

impl Node {
    pub fn new(
        id: NodeId,
        config: NodeConfig,
        cluster: ClusterClient,
        store: Store,
        damage: DamageQueue,
    ) -> Self {
        let runtime = cluster.get_runtime().clone();
        Self {
            id,
            config,
            pacer: Pacer::new(runtime.clone(), cluster.get_settings().min_rebuild_rate.0),
            cluster,
            runtime,
            store,
            reports: Reports::default(),
            hot_fragments: HotFragments::default(),
            damage,
            reclamation: Reclamation::default(),
            timeline_sum: watch::Sender::new(0),
            disk_suspected: Notify::new(),
            has_joined: SetOnce::new(),
            client_reads: Semaphore::new(CLIENT_READ_CONCURRENCY),
            repair_reads: Semaphore::new(REPAIR_READ_CONCURRENCY),
            rebuild_batches: Semaphore::new(BATCH_CONCURRENCY),
            source_loads: SourceLoads::default(),
            pull_window: PullWindow::new(),
            decoders: Decoders::new(),
            storage_node_count: AtomicUsize::new(0),
        }
    }

    pub async fn wait_until_joined(&self) {
        self.has_joined.wait().await;
    }

    pub fn mark_joined(&self) {
        if self.has_joined.set(()).is_ok() {
            tracing::info!("joined the cluster");
        }
    }

    /// Fails with `Busy` unless the node has joined or joins shortly.
    pub async fn require_membership(&self) -> Result<()> {
        if self.has_joined.initialized() {
            return Ok(());
        }
        let result = self.runtime.run_with_timeout(MAP_TIMEOUT, self.wait_until_joined()).await;
        result.map_err(|_| Error::Busy)
    }

    pub fn require_identity(&self, node: NodeId) -> Result<()> {
        if node == self.id { Ok(()) } else { Err(Error::WrongNode) }
    }

    pub fn count_storage_nodes(&self, map: &ClusterMap) {
        let nodes = map.nodes.values().filter(|node| node.kind == NodeKind::Storage);
        let count = nodes.filter(|node| node.membership == Membership::In).count();
        self.storage_node_count.store(count, Ordering::Relaxed);
    }

    pub fn get_storage_node_count(&self) -> usize {
        self.storage_node_count.load(Ordering::Relaxed)
    }

    /// The slots of which this node is the holder, with `is_complete` as given.
    pub fn list_held_slots(
        &self,
        map: &ClusterMap,
        is_complete: bool,
    ) -> Vec<(SlotId, Arc<PlacementGroup>)> {
        let mut held_slots = Vec::new();
        for group in &map.placement_groups {
            for (index, slot) in (0..).zip(&group.slots) {
                if slot.holder == self.id && slot.is_complete == is_complete {
                    held_slots.push((SlotId { group: group.id, index }, group.clone()));
                }
            }
        }
        held_slots
    }

    /// Asks the owning shards. The stripes of a shard that does not answer are left out.
    pub async fn query_stripe_states(
        &self,
        stripes: impl IntoIterator<Item = StripeId>,
    ) -> BTreeMap<StripeId, StripeState> {
        let stripes: Vec<_> = stripes.into_iter().collect::<BTreeSet<_>>().into_iter().collect();
        let requests: Vec<_> = stripes
            .chunk_by(|left, right| left.shard == right.shard)
            .flat_map(|stripes| stripes.chunks(MAX_PAGE_LENGTH))
            .map(|stripes| GetStripeStates { shard: stripes[0].shard, stripes: stripes.to_vec() })
            .collect();
        let query = |request: GetStripeStates| async move {
            let deadline = self.runtime.now() + STATE_QUERY_TIMEOUT;
            let states = self.cluster.call_leader(request.shard, &request, deadline).await;
            let states = states.ok().filter(|states| states.len() == request.stripes.len());
            stream::iter(request.stripes.into_iter().zip(states.unwrap_or_default()))
        };
        let responses = stream::iter(requests).map(query).buffer_unordered(STATE_QUERY_CONCURRENCY);
        responses.flatten().collect().await
    }
}

pub fn find_slot(map: &ClusterMap, slot: SlotId) -> Option<(&Arc<PlacementGroup>, &Slot)> {
    let group = map.get_placement_group(slot.group)?;
    Some((group, group.slots.get(usize::from(slot.index))?))
}
