//! A metadata node under one identity: its Raft host, its replicas and its heartbeats.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::{Disk, NodePlatform, Task, Worker};
use stripefold_protocol::controller::HeartbeatVerdict;
use stripefold_protocol::history::{ExchangeProgress, StartTimeline};
use stripefold_protocol::{
    ClusterMap, Error, Feature, Membership, Node, NodeId, NodeKind, RaftGroupId, Result,
};
use stripefold_raft::{Group, RaftHost, StateMachine};
use stripefold_rpc::Router;
use tokio::sync::Notify;

use super::discovery::Discovery;
use super::identity::{IdentityDisk, run_disk_job};
use super::map_cache::{follow_controller, wait_for_map_change, write_map};
use super::reachability::Reachability;
use super::replica::{AnyReplica, Replica};
use super::wakeup_delays::report_wakeup_delays;
use super::witnesses::Witnesses;
use super::{Member, MemberState};
use crate::messages::{
    AnnounceNode, ConfirmQuorum, ConfirmRemoval, GetLeaderWork, HeartbeatWithDamagedFiles,
    LeaderReport, MetadataHeartbeat, ProbeMetadata,
};
use crate::planning::replicas::iterate_group_ids;
use crate::state::ControllerMachine;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Limits the writes of a large map.
const MAP_WRITE_INTERVAL: Duration = Duration::from_secs(1);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);
const HANDOVER_INTERVAL: Duration = Duration::from_millis(5);

struct LocalReplica {
    replica: Arc<dyn AnyReplica>,
    _tasks: Vec<Task>,
}

pub struct Incarnation<S> {
    member: Arc<MemberState<S>>,
    node_id: NodeId,
    pub host: RaftHost,
    pub witnesses: Witnesses,
    discovery: Discovery,
    /// The controller accepted the last heartbeat.
    is_connected: AtomicBool,
    replicas: Mutex<BTreeMap<RaftGroupId, LocalReplica>>,
    report_changed: Arc<Notify>,
    reachability: Arc<Reachability>,
}

/// The routes that a node also answers while it has no incarnation.
pub(super) fn add_replica_routes<S: StateMachine>(
    member: &Arc<MemberState<S>>,
    router: &mut Router,
) {
    let state = member.clone();
    let find_replica = move |group| {
        let incarnation = state.incarnation.lock().upgrade();
        let replica =
            incarnation.and_then(|open| Some(open.replicas.lock().get(&group)?.replica.clone()));
        replica.ok_or(Error::NotLeader { leader: None })
    };
    let (find_confirming_replica, cluster) = (find_replica.clone(), member.cluster.clone());
    router.route(move |_, ConfirmQuorum { group }| {
        let (replica, cluster) = (find_confirming_replica(group), cluster.clone());
        async move { replica?.confirm_quorum().await.map(|()| cluster.get_map().version) }
    });
    router.route(move |_, ConfirmRemoval { group, node }| {
        let replica = find_replica(group);
        async move { replica?.confirm_removal(node).await }
    });
}

impl<S: StateMachine> Incarnation<S> {
    /// Opens the identity's replicas, which stay passive until [`Self::run`].
    pub async fn open(member: &Member<S>, disk: Arc<dyn Disk>) -> Result<Arc<Self>> {
        let (node_id, member) = (member.get_node_id(), member.0.clone());
        let platform = NodePlatform { disk, ..member.platform.clone() };
        let config = member.cluster.get_config();
        // Handlers share their connection's task, and a shard's can block. Heartbeats must not wait for them.
        let rpc = member.cluster.get_rpc().create_sibling();
        let select_upgrade = |group| match group {
            RaftGroupId::CONTROLLER => crate::version_1::UPGRADE,
            _ => S::UPGRADE,
        };
        RaftHost::migrate_version_1(&platform, &config.settings, select_upgrade).await?;
        let host = RaftHost::open(platform, rpc, node_id, &config.settings).await?;
        let discovery = Discovery::new(member.cluster.clone(), host.clone());
        let witnesses = Witnesses::new(node_id, member.cluster.clone(), host.clone());
        let (is_connected, replicas, report_changed, reachability) = Default::default();
        let incarnation = Arc::new(Self {
            member,
            node_id,
            host,
            witnesses,
            discovery,
            is_connected,
            replicas,
            report_changed,
            reachability,
        });
        for group in incarnation.host.list_groups() {
            incarnation.open_replica(group, &[]).await?;
        }
        incarnation.recover_map().await?;
        Ok(incarnation)
    }

    /// Replaces a lost map file, which can be lost on every node, with the controller replica's map.
    async fn recover_map(&self) -> Result<()> {
        let MemberState { platform, cluster, founding, .. } = &*self.member;
        if founding.has_map() || !self.replicas.lock().contains_key(&RaftGroupId::CONTROLLER) {
            return Ok(());
        }
        let group = self.host.open_group::<ControllerMachine>(RaftGroupId::CONTROLLER, &[]).await?;
        let map = group.read(|machine, _, _| machine.state.map.clone());
        if map.version > 0 {
            founding.adopt_map(platform, cluster, map).await?;
        }
        Ok(())
    }

    pub fn add_routes(self: &Arc<Self>, router: &mut Router) {
        self.host.add_routes(router);
        let incarnation = self.clone();
        router.route(move |_, announcement: AnnounceNode| {
            let incarnation = incarnation.clone();
            async move {
                let is_connected = incarnation.is_connected.load(Ordering::Relaxed);
                incarnation.discovery.handle_announcement(announcement, is_connected).await
            }
        });
        let incarnation = self.clone();
        router.route(move |_, GetLeaderWork { busy_shards }| {
            let member = &incarnation.member;
            member.busy_shards.set_shards(busy_shards, member.platform.runtime.now());
            let replicas = incarnation.replicas.lock();
            let rows = replicas.values().filter_map(|local| local.replica.count_leader_work());
            std::future::ready(Ok(rows.collect()))
        });
        let incarnation = self.clone();
        router.route(move |_, _: ProbeMetadata| {
            std::future::ready(match incarnation.host.is_disk_hung() {
                // An answer would count as a heartbeat.
                true => Err(Error::Busy),
                false => Ok((incarnation.node_id, incarnation.build_reports())),
            })
        });
        let incarnation = self.clone();
        router.route(move |_, request: ExchangeProgress| {
            std::future::ready(Ok(incarnation.witnesses.handle_exchange(request)))
        });
    }

    /// `map` is that of `RecreateGroup`.
    pub async fn start_timeline(
        self: Arc<Self>,
        StartTimeline { node, group, timeline }: StartTimeline,
        map: Option<ClusterMap>,
    ) -> Result<()> {
        if node != self.node_id {
            return Err(Error::WrongNode);
        }
        if map.is_some() && !self.replicas.lock().contains_key(&group) {
            self.open_replica(group, &[]).await?;
        }
        let initial_pairs = match map.clone() {
            Some(map) if group == RaftGroupId::CONTROLLER => {
                let replica = self.host.open_group::<ControllerMachine>(group, &[]).await?;
                let state = replica.read(|machine, _, _| machine.state.clone());
                state.encode_with_newer_map(map, &self.member.describe_node())?
            }
            Some(_) if self.host.summarize_replicas().contains_key(&group) => {
                return Err(Error::Invalid(format!("node {node} has a replica of group {group}")));
            }
            map => map.map(|_| Vec::new()),
        };
        self.host.start_timeline(group, timeline, initial_pairs).await?;
        // A node whose own map has retired it would not run the controller that admits it.
        if let Some(map) = map.filter(|_| group == RaftGroupId::CONTROLLER) {
            self.member.cluster.install_map(map);
        }
        Ok(())
    }

    /// Ends with damage of the disk, or with an error that ends the process.
    pub async fn run(&self) -> Result<Infallible> {
        let MemberState { platform, cluster, founding, .. } = &*self.member;
        founding
            .obtain_map(platform, cluster, self.node_id, self.member.config.versions.newest)
            .await?;
        let address = &self.member.config.advertised_address;
        self.discovery.check_uniqueness(self.node_id, address).await?;
        self.discovery.update_peers();
        self.host.activate().await?;
        tokio::select! {
            biased;
            error = self.host.wait_for_damage() => Err(error),
            result = self.follow_map() => result,
            result = self.send_heartbeats() => result,
            result = self.discovery.send_announcements(self.node_id, address, &self.is_connected) => result,
            result = self.witnesses.run() => result,
            result = self.member.log_refusals() => result,
            result = self.persist_maps() => result,
            result = self.remove_obsolete_data() => result,
            never = self.reachability.run_checks(cluster, self.node_id, address) => match never {},
            never = report_wakeup_delays(cluster, self.node_id) => match never {},
            never = follow_controller(cluster) => match never {},
        }
    }

    /// Opens each replica that the map assigns to this node.
    async fn follow_map(&self) -> Result<Infallible> {
        let mut version = 0;
        loop {
            let map = wait_for_map_change(&self.member.cluster, version).await;
            version = map.version;
            self.discovery.update_peers();
            for group in iterate_group_ids(&map) {
                let replicas = map.get_replicas(group);
                if replicas.contains(&self.node_id) && !self.replicas.lock().contains_key(&group) {
                    let is_founded = group.0 < map.replica_plan.founded_group_count;
                    self.open_replica(group, if is_founded { &[] } else { replicas }).await?;
                }
            }
        }
    }

    async fn open_replica(&self, id: RaftGroupId, founding_voters: &[NodeId]) -> Result<()> {
        let replica = if let Some(shard) = id.to_shard() {
            let group = self.host.open_group::<S>(id, founding_voters).await?;
            self.member.shards.send_modify(|shards| drop(shards.insert(shard, group.clone())));
            self.start_replica(group, Vec::new())
        } else {
            let group = self.host.open_group(id, founding_voters).await?;
            let controller = self.member.controller.clone().run(group.clone());
            self.start_replica(group, vec![self.member.platform.runtime.spawn_scoped(controller)])
        };
        self.replicas.lock().insert(id, replica);
        Ok(())
    }

    fn start_replica<M: StateMachine>(
        &self,
        group: Group<M>,
        mut tasks: Vec<Task>,
    ) -> LocalReplica {
        let replica = Arc::new(Replica::new(group));
        let (running_replica, cluster) = (replica.clone(), self.member.cluster.clone());
        let (node_id, report_changed) = (self.node_id, self.report_changed.clone());
        let reachability = self.reachability.clone();
        tasks.push(self.member.platform.runtime.spawn_scoped(async move {
            running_replica
                .run(&cluster, node_id, &reachability, || report_changed.notify_one())
                .await;
        }));
        LocalReplica { replica, _tasks: tasks }
    }

    pub fn build_reports(&self) -> Vec<LeaderReport> {
        let now = self.member.platform.runtime.now();
        self.replicas.lock().values().filter_map(|local| local.replica.build_report(now)).collect()
    }

    async fn send_heartbeats(&self) -> Result<Infallible> {
        let cluster = &self.member.cluster;
        let runtime = cluster.get_runtime();
        let mut heartbeat = MetadataHeartbeat {
            node: self.member.describe_node(),
            process: cluster.describe_process(&self.member.config),
            settings: cluster.get_config().settings.get_shared(),
            founding_id: cluster.get_map().replica_plan.founding_id,
            is_starting: true,
            led_groups: Vec::new(),
            space: None,
        };
        loop {
            self.wait_for_working_disk().await;
            heartbeat.process = cluster.describe_process(&self.member.config);
            heartbeat.led_groups = self.build_reports();
            heartbeat.space = self.host.measure_space().await.ok();
            let deadline = runtime.now() + HEARTBEAT_INTERVAL;
            let result = if self.host.has_damaged_files()
                && cluster.get_map().supports(Feature::Verifications)
            {
                let request = HeartbeatWithDamagedFiles(heartbeat.clone());
                cluster.call_leader(RaftGroupId::CONTROLLER, &request, deadline).await
            } else {
                cluster.call_leader(RaftGroupId::CONTROLLER, &heartbeat, deadline).await
            };
            self.is_connected.store(result.is_ok(), Ordering::Relaxed);
            match result {
                Ok(HeartbeatVerdict::Accepted { .. }) => heartbeat.is_starting = false,
                Ok(HeartbeatVerdict::Removed) => return Err(self.explain_removal().await),
                Ok(HeartbeatVerdict::Foreign) => {
                    return Err(Error::Invalid(
                        "the cluster was founded again on empty disks, and this data directory belongs to its predecessor".into(),
                    ));
                }
                Ok(HeartbeatVerdict::Refused(reason)) => return Err(Error::Invalid(reason)),
                Err(error) if error.is_transient() => {}
                Err(error) => tracing::warn!(%error, "the controller refused a heartbeat"),
            }
            runtime.sleep(MIN_HEARTBEAT_INTERVAL).await;
            let wait_for_change = async {
                while self.build_reports() == heartbeat.led_groups {
                    self.report_changed.notified().await;
                }
            };
            runtime.run_until(deadline, wait_for_change).await.ok();
        }
    }

    /// Without heartbeats, the controller treats this node like a dead one, and moves its replicas.
    async fn wait_for_working_disk(&self) {
        if self.host.is_disk_hung() {
            tracing::error!("the disk hangs or is full; the node is down until it works again");
            while self.host.is_disk_hung() {
                self.member.platform.runtime.sleep(MIN_HEARTBEAT_INTERVAL).await;
            }
            tracing::info!("the disk works again");
        }
    }

    /// Fails if the replicas are intact, but must take part in no group.
    pub fn check_current(&self) -> Result<()> {
        self.host.check_not_rolled_back().and_then(|()| self.check_not_replaced())
    }

    /// A removed identity with a successor at its address means that an old disk was restored.
    fn check_not_replaced(&self) -> Result<()> {
        let map = self.member.cluster.get_map();
        let is_removed = |node: &Arc<Node>| node.membership == Membership::Removed;
        let has_successor = (map.nodes.values())
            .any(|node| node.address == self.member.config.advertised_address && !is_removed(node));
        if has_successor && map.nodes.get(&self.node_id).is_some_and(is_removed) {
            return Err(Error::Corrupt(format!("identity {} has been replaced", self.node_id)));
        }
        Ok(())
    }

    async fn explain_removal(&self) -> Error {
        let cluster = &self.member.cluster;
        let mut maps = cluster.watch_map();
        let has_removal = |map: &Arc<ClusterMap>| {
            map.nodes.get(&self.node_id).is_some_and(|node| node.membership == Membership::Removed)
        };
        let removal = async { drop(maps.wait_for(has_removal).await) };
        cluster.get_runtime().run_with_timeout(REQUEST_TIMEOUT, removal).await.ok();
        if let Err(error) = self.check_not_replaced() {
            return error;
        }
        Error::Invalid(format!(
            "node {} was removed from the cluster: empty its data directory to add it again",
            self.node_id
        ))
    }

    async fn persist_maps(&self) -> Result<Infallible> {
        let MemberState { platform, cluster, .. } = &*self.member;
        let mut version = 0;
        let mut worker = Worker::new(&platform.runtime, "write the cluster map");
        loop {
            let map = wait_for_map_change(cluster, version).await;
            if worker.record_result(write_map(platform, map.clone()).await).is_some() {
                version = map.version;
            }
            platform.runtime.sleep(MAP_WRITE_INTERVAL).await;
        }
    }

    async fn remove_obsolete_data(&self) -> Result<Infallible> {
        let mut erased_ids = BTreeSet::new();
        loop {
            self.member.platform.runtime.sleep(CLEANUP_INTERVAL).await;
            let map = self.member.cluster.get_map();
            let groups: Vec<_> = self.replicas.lock().keys().copied().collect();
            for group in groups {
                self.remove_replica_if_obsolete(group).await?;
            }
            for node in map.nodes.values() {
                if node.kind == NodeKind::Metadata
                    && node.membership == Membership::Removed
                    && node.id != self.node_id
                    && !map.raft_groups.iter().any(|replicas| replicas.contains(&node.id))
                    && erased_ids.insert(node.id)
                {
                    self.erase_identity(node.id).await;
                }
            }
        }
    }

    /// The map can be stale, so the group's leader must confirm that this node is no member.
    async fn remove_replica_if_obsolete(&self, group: RaftGroupId) -> Result<()> {
        let cluster = &self.member.cluster;
        let is_assigned = || {
            let map = cluster.get_map();
            map.get_replicas(group).is_empty() || map.get_replicas(group).contains(&self.node_id)
        };
        if is_assigned() {
            return Ok(());
        }
        let deadline = cluster.get_runtime().now() + REQUEST_TIMEOUT;
        let request = ConfirmRemoval { group, node: self.node_id };
        if cluster.call_leader(group, &request, deadline).await == Ok(true) && !is_assigned() {
            if let Some(shard) = group.to_shard() {
                self.member.shards.send_modify(|shards| drop(shards.remove(&shard)));
            }
            self.host.remove_group(group).await?;
            self.replicas.lock().remove(&group);
            tracing::info!(%group, "removed the local replica");
            // The map may have assigned the group again while `follow_map` saw the old replica.
            if is_assigned() {
                self.open_replica(group, &[]).await?;
            }
        }
        Ok(())
    }

    /// Deletes the files of a retired identity, if this disk has any.
    async fn erase_identity(&self, id: NodeId) {
        let erase = |disk| async move {
            let disk = IdentityDisk::new(disk, id);
            if disk.list_files()?.is_empty() { Ok(()) } else { RaftHost::erase(&disk) }
        };
        if let Err(error) = run_disk_job(&self.member.platform, erase).await {
            tracing::warn!(node = %id, %error, "cannot delete the files of a retired identity");
        }
    }

    /// Returns once every group has another leader, or has no follower that could take over.
    pub async fn hand_over_leadership(&self) {
        let continue_handovers = || {
            let replicas = self.replicas.lock();
            replicas.values().filter(|local| local.replica.continue_handover()).count()
        };
        while continue_handovers() > 0 {
            self.member.platform.runtime.sleep(HANDOVER_INTERVAL).await;
        }
    }

    /// A listed shard would keep the disk open, and so keep the next incarnation from opening it.
    pub fn close(&self) {
        self.member.shards.send_modify(|shards| shards.clear());
        self.replicas.lock().clear();
    }
}
