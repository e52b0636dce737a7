//! The part of a metadata node that does not depend on the shard logic.

mod busy_shards;
mod discovery;
pub(crate) mod founding;
mod identity;
mod incarnation;
mod map_cache;
mod reachability;
mod recovery_routes;
mod refusals;
mod replica;
mod supervisor;
mod wakeup_delays;
mod witnesses;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::NodePlatform;
use stripefold_protocol::controller::ProbeNode;
use stripefold_protocol::{ClusterConfig, Error, NodeConfig, NodeId, NodeKind, Result, ShardId};
use stripefold_raft::{Group, StateMachine};
use stripefold_rpc::{ClusterClient, ClusterClock, Router};
use tokio::sync::{mpsc, watch};

pub use self::busy_shards::BusyShards;
use self::founding::Founding;
use self::incarnation::Incarnation;
pub(crate) use self::map_cache::wait_for_newer_map;
use self::supervisor::Supervisor;
use crate::leader::Controller;
use crate::messages::{
    DamageResolution, GetFoundingState, NodeDescription, PROBE_TIMEOUT, ProbeAddress,
};

/// After 2 s the new leaders would hand their groups back to a preferred leader.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);

/// A metadata node that hosts shards with the state machine `S`. It runs until the process exits.
pub struct Member<S>(Arc<MemberState<S>>);

struct MemberState<S> {
    platform: NodePlatform,
    config: NodeConfig,
    cluster: ClusterClient,
    controller: Controller,
    founding: Founding,
    node_id: Mutex<NodeId>,
    incarnation: Mutex<Weak<Incarnation<S>>>,
    /// The outdated replicas. They take part in no group, but an operator can continue from them.
    passive_incarnation: Mutex<Weak<Incarnation<S>>>,
    /// Outdated replicas were closed, and the disk has not been opened again yet.
    has_closed_replicas: AtomicBool,
    resolutions: mpsc::Sender<DamageResolution>,
    /// Why the node has no incarnation.
    damage: Mutex<Option<Error>>,
    shards: watch::Sender<BTreeMap<ShardId, Group<S>>>,
    busy_shards: Arc<BusyShards>,
}

impl<S> Clone for Member<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S> MemberState<S> {
    fn describe_node(&self) -> NodeDescription {
        NodeDescription {
            id: *self.node_id.lock(),
            kind: NodeKind::Metadata,
            name: self.config.name.clone(),
            address: self.config.advertised_address.clone(),
            failure_domain: self.config.failure_domain.clone(),
        }
    }
}

impl<S: StateMachine> Member<S> {
    /// Returns once the node listens. Founding or joining continues in the background.
    pub async fn start(
        platform: NodePlatform,
        cluster: ClusterConfig,
        node: NodeConfig,
        add_routes: impl FnOnce(&Self, &mut Router),
    ) -> Result<Self> {
        let node_id = identity::load_identity(&platform, cluster.cluster_id).await?;
        let cluster =
            ClusterClient::new(platform.runtime.clone(), platform.network.clone(), cluster);
        let (resolutions, resolution_receiver) = mpsc::channel(1);
        let member = Self(Arc::new(MemberState {
            founding: Founding::load(&platform, &cluster, &node).await?,
            controller: Controller::new(cluster.clone()),
            node_id: Mutex::new(node_id),
            incarnation: Mutex::default(),
            passive_incarnation: Mutex::default(),
            has_closed_replicas: AtomicBool::new(false),
            resolutions,
            damage: Mutex::default(),
            shards: watch::Sender::default(),
            busy_shards: Arc::default(),
            config: node,
            platform,
            cluster,
        }));
        let mut router = member.build_router();
        add_routes(&member, &mut router);
        Supervisor::start(member.clone(), router, resolution_receiver).await?;
        Ok(member)
    }

    pub fn get_cluster(&self) -> &ClusterClient {
        &self.0.cluster
    }

    /// Follows this node's wall clock unless the caller runs `maintain_time`.
    pub fn get_cluster_clock(&self) -> &Arc<ClusterClock> {
        &self.0.controller.clock
    }

    /// Fails with `NotLeader` if the shard has no replica on this node.
    pub fn get_shard(&self, shard: ShardId) -> Result<Group<S>> {
        self.0.shards.borrow().get(&shard).cloned().ok_or(Error::NotLeader { leader: None })
    }

    pub fn watch_shards(&self) -> watch::Receiver<BTreeMap<ShardId, Group<S>>> {
        self.0.shards.subscribe()
    }

    pub fn get_busy_shards(&self) -> &Arc<BusyShards> {
        &self.0.busy_shards
    }

    /// Changes when the node sets aside a rolled-back or corrupt disk.
    pub fn get_node_id(&self) -> NodeId {
        *self.0.node_id.lock()
    }

    /// Call before the process exits, so that its groups need no election timeout.
    pub async fn hand_over_leadership(&self) {
        let Some(incarnation) = self.0.incarnation.lock().upgrade() else { return };
        let handover = incarnation.hand_over_leadership();
        match self.0.platform.runtime.run_with_timeout(HANDOVER_TIMEOUT, handover).await {
            Ok(()) => tracing::info!("finished the leadership handover"),
            Err(_) => tracing::warn!(timeout = ?HANDOVER_TIMEOUT, "a Raft group has no new leader"),
        }
    }

    /// The routes that outlast an identity.
    fn build_router(&self) -> Router {
        let mut router = Router::new();
        self.0.controller.add_routes(&mut router);
        incarnation::add_replica_routes(&self.0, &mut router);
        recovery_routes::add_recovery_routes(&self.0, &mut router);
        reachability::add_reachability_routes(&self.0.cluster, &mut router);
        let state = self.0.clone();
        map_cache::add_map_route(&self.0.cluster, &mut router, move || state.founding.check_map());
        let state = self.0.clone();
        router.route(move |_, _: ProbeNode| {
            std::future::ready(Ok(state.cluster.identify_process(*state.node_id.lock())))
        });
        let rpc = self.0.cluster.get_rpc().clone();
        router.route(move |_, ProbeAddress(address)| {
            let rpc = rpc.clone();
            async move { rpc.call(&address, &ProbeNode, PROBE_TIMEOUT).await }
        });
        let state = self.0.clone();
        router.route(move |_, request: GetFoundingState| {
            std::future::ready(state.founding.describe(
                &request,
                &state.cluster,
                state.describe_node(),
            ))
        });
        router
    }
}
