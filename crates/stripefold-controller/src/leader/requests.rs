//! The requests that only the controller's leader answers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use stripefold_protocol::controller::{
    Administer, ClusterStatus, GetClusterStatus, HeartbeatVerdict, StorageHeartbeat,
};
use stripefold_protocol::storage::ProbeStorage;
use stripefold_protocol::{Error, Node, NodeId, NodeKind, Peer, Request, Result, Role};
use stripefold_rpc::Router;

use super::status::build_status;
use super::{Controller, Leader};
use crate::member::wait_for_newer_map;
use crate::messages::{FollowClusterMap, MetadataHeartbeat, NodeDescription, ProbeMetadata};
use crate::planning::{administration, nodes};
use crate::state::ClusterState;

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_STATUS_AGE: Duration = Duration::from_millis(250);

pub(super) fn add_routes(controller: &Controller, router: &mut Router) {
    add_route(controller, router, |leader, _, request| leader.handle_storage_heartbeat(request));
    add_route(controller, router, |leader, _, request| leader.handle_metadata_heartbeat(request));
    add_route(controller, router, |leader, _, request| leader.administer(request));
    add_route(controller, router, |leader, peer, _: GetClusterStatus| leader.get_status(peer));

    let controller = controller.clone();
    router.route(move |_, request: FollowClusterMap| {
        let controller = controller.clone();
        async move {
            let resignation = controller.resignation.notified();
            controller.get_leader()?;
            tokio::select! {
                biased;
                () = resignation => Err(controller.describe_redirection()),
                map = wait_for_newer_map(&controller.cluster, request.known_version) => {
                    Ok(map.map(|map| map.create_update(request.known_version)))
                }
            }
        }
    });
}

fn add_route<R: Request, F: Future<Output = Result<R::Response>> + Send + 'static>(
    controller: &Controller,
    router: &mut Router,
    handler: impl Fn(Arc<Leader>, Peer, R) -> F + Send + Sync + 'static,
) {
    let controller = controller.clone();
    router.route(move |peer, request: R| {
        let response = controller.get_leader().map(|leader| handler(leader, peer, request));
        async move { response?.await }
    });
}

impl Leader {
    async fn handle_storage_heartbeat(
        self: Arc<Self>,
        heartbeat: StorageHeartbeat,
    ) -> Result<HeartbeatVerdict> {
        let description = nodes::describe_storage_node(&heartbeat);
        let admit = |draft: &mut ClusterState| {
            let observations = self.observations.lock();
            let previous = observations.get_heartbeat(heartbeat.node);
            nodes::admit_storage_node(
                draft,
                &heartbeat,
                previous.map_or(0, |seen| seen.log_counter),
            )
        };
        let record = || {
            let now = self.cluster.get_runtime().now();
            self.observations.lock().record_storage_heartbeat(heartbeat.clone(), now);
        };
        self.handle_heartbeat(&description, heartbeat.is_starting, admit, record).await
    }

    async fn handle_metadata_heartbeat(
        self: Arc<Self>,
        heartbeat: MetadataHeartbeat,
    ) -> Result<HeartbeatVerdict> {
        let MetadataHeartbeat { node, founding_id, is_starting, led_groups, proposal_totals } =
            heartbeat;
        if founding_id != self.get_state().map.replica_plan.founding_id {
            return Ok(HeartbeatVerdict::Foreign);
        }
        let admit = |draft: &mut ClusterState| nodes::admit_node(draft, &node, is_starting);
        let record = || {
            self.observations.lock().record_led_groups(node.id, led_groups);
            let now = self.cluster.get_runtime().now();
            self.slow_nodes.lock().record_totals(node.id, proposal_totals, now);
        };
        self.handle_heartbeat(&node, is_starting, admit, record).await
    }

    /// The heartbeat of a known, running node only updates the leader's memory.
    async fn handle_heartbeat(
        &self,
        description: &NodeDescription,
        is_starting: bool,
        admit: impl FnOnce(&mut ClusterState) -> Result<Option<HeartbeatVerdict>>,
        record: impl FnOnce(),
    ) -> Result<HeartbeatVerdict> {
        let is_admitted = nodes::is_admitted(&self.get_state(), description);
        // The lock covers `record`: the control loop must not persist a counter from before a rollback.
        let mut guard = None;
        if is_starting || !is_admitted {
            // A deposed leader could lack the node or its latest log counter.
            self.group.confirm_leadership().await?;
            guard = Some(self.lock_state().await?);
            if let Some(refusal) = self.edit_locked_state(admit).await? {
                tracing::warn!(node = %description.id, name = ?description.name, ?refusal, "refused node");
                return Ok(refusal);
            }
        }
        if !is_admitted && description.kind == NodeKind::Storage {
            *self.last_join_time.lock() = self.cluster.get_runtime().now();
        }
        if is_starting {
            self.observations.lock().clear_probe_failure(description.id);
        }
        record();
        drop(guard);
        let mean_remaining_bytes = self.observations.lock().compute_mean_remaining_bytes();
        Ok(HeartbeatVerdict::Accepted {
            map_version: self.get_state().map.version,
            mean_remaining_bytes,
        })
    }

    async fn administer(self: Arc<Self>, request: Administer) -> Result<()> {
        self.group.confirm_leadership().await?;
        let settings = self.cluster.get_settings();
        let administer = |draft: &mut ClusterState| {
            let observations = self.observations.lock();
            let is_live = |node: &Arc<Node>| observations.is_live_or_awaited(node);
            administration::administer(draft, settings, &request, |state, id| {
                state.map.nodes.get(&id).is_some_and(is_live)
            })
        };
        self.edit_state(administer).await?;
        tracing::info!(?request, "applied an operator's request");
        Ok(())
    }

    /// Mounts ask only for the usage, and there are thousands of them, so they share a status.
    async fn get_status(self: Arc<Self>, peer: Peer) -> Result<ClusterStatus> {
        if peer.role == Role::Client {
            return self.get_recent_status();
        }
        self.group.confirm_leadership().await?;
        self.compute_status(&self.probe_nodes().await)
    }

    pub(super) fn get_recent_status(&self) -> Result<ClusterStatus> {
        let now = self.cluster.get_runtime().now();
        let mut recent_status = self.recent_status.lock();
        match &*recent_status {
            Some((time, status)) if now - *time < MAX_STATUS_AGE => Ok(status.clone()),
            _ => Ok(recent_status.insert((now, self.compute_status(&BTreeSet::new())?)).1.clone()),
        }
    }

    /// Fails with `Busy` while a new leader lacks the first heartbeat of some node.
    fn compute_status(&self, unanswered_ids: &BTreeSet<NodeId>) -> Result<ClusterStatus> {
        let state = self.get_state();
        let observations = self.observations.lock();
        let mut nodes = state.map.nodes.values();
        if nodes.any(|node| observations.is_awaited(node) && !unanswered_ids.contains(&node.id)) {
            return Err(Error::Busy);
        }
        let slow_ids = self.slow_nodes.lock().list_excluded(self.cluster.get_runtime().now());
        Ok(build_status(
            &state,
            self.cluster.get_settings(),
            &observations,
            unanswered_ids,
            &slow_ids,
        ))
    }

    /// Returns the nodes that fail a probe sent after this call. Concurrent calls share one round.
    async fn probe_nodes(&self) -> BTreeSet<NodeId> {
        let runtime = self.cluster.get_runtime();
        let call_time = runtime.now();
        let mut last_probe = self.last_probe.lock().await;
        if last_probe.0 <= call_time {
            let (start_time, state) = (runtime.now(), self.get_state());
            let nodes: Vec<_> = {
                let observations = self.observations.lock();
                state
                    .map
                    .nodes
                    .values()
                    .filter(|node| observations.is_live_or_awaited(node))
                    .collect()
            };
            let answers = join_all(nodes.iter().map(|node| self.probe_node(node))).await;
            let mut observations = self.observations.lock();
            *last_probe = (start_time, BTreeSet::new());
            for (node, answer) in nodes.iter().zip(answers) {
                if answer == Ok(node.id) {
                    observations.clear_probe_failure(node.id);
                } else if observations.record_probe_failure(node.id) {
                    last_probe.1.insert(node.id);
                }
            }
        }
        last_probe.1.clone()
    }

    /// Returns the identity at the node's address.
    async fn probe_node(&self, node: &Node) -> Result<NodeId> {
        let rpc = self.cluster.get_rpc();
        if node.kind == NodeKind::Storage {
            return rpc.call(&node.address, &ProbeStorage, PROBE_TIMEOUT).await;
        }
        let (id, led_groups) = rpc.call(&node.address, &ProbeMetadata, PROBE_TIMEOUT).await?;
        if id == node.id {
            self.observations.lock().record_led_groups(id, led_groups);
        }
        Ok(id)
    }
}
