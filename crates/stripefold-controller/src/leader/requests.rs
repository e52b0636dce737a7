//! The requests that only the controller's leader answers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use stripefold_protocol::controller::{
    Administer, ClusterStatus, GetClusterStatus, Health, HeartbeatVerdict, HeartbeatWithLatencies,
    HeartbeatWithVerifications, ReportRebuildFailure, Verifications,
};
use stripefold_protocol::latency::ReportLatencies;
use stripefold_protocol::{Node, NodeId, Peer, Request, Result, Role};
use stripefold_rpc::Router;

use super::status::build_status;
use super::{Controller, Leader};
use crate::member::wait_for_newer_map;
use crate::messages::{
    FollowClusterMap, HeartbeatWithDamagedFiles, ReportRefusedCommands, ReportWakeupDelay,
};
use crate::planning::{administration, obstacles};
use crate::state::ClusterState;

const MAX_STATUS_AGE: Duration = Duration::from_millis(250);
/// A leader repeats its `ReportRefusedCommands` twice per second.
const REFUSAL_REPORT_LIFETIME: Duration = Duration::from_secs(5);

pub(super) fn add_routes(controller: &Controller, router: &mut Router) {
    add_route(controller, router, |leader, _, request| {
        leader.handle_storage_heartbeat(request, None)
    });
    add_route(controller, router, |leader, _, request| leader.handle_latencies(request, None));
    add_route(
        controller,
        router,
        |leader, _, HeartbeatWithVerifications(request, verifications, baseline)| async move {
            let now = leader.cluster.get_runtime().now();
            leader.rebuild_rate.lock().adopt_baseline(baseline, now);
            let (verdict, rate) =
                leader.clone().handle_latencies(request, Some(verifications)).await?;
            let (state, baseline) = (leader.get_state(), leader.rebuild_rate.lock().get_baseline());
            Ok((verdict, rate, leader.observations.lock().sum_timelines(&state), baseline))
        },
    );
    add_route(controller, router, |leader, _, request| {
        leader.handle_metadata_heartbeat(request, false)
    });
    add_route(controller, router, |leader, _, HeartbeatWithDamagedFiles(request)| {
        leader.handle_metadata_heartbeat(request, true)
    });
    add_route(controller, router, |leader, _, request| leader.administer(request));
    add_route(controller, router, |leader, peer, _: GetClusterStatus| leader.get_status(peer));
    add_route(controller, router, |leader, _, report: ReportRebuildFailure| async move {
        if let Some(heartbeat) = leader.observations.lock().get_heartbeat(report.node) {
            let now = leader.cluster.get_runtime().now();
            leader.rebuild_failures.lock().record_report(report, &heartbeat.usage, now);
        }
        Ok(())
    });
    add_route(controller, router, |leader, _, ReportLatencies(samples)| async move {
        leader.observations.lock().record_client_traffic(&samples);
        Ok(leader.slow_nodes.lock().record_report(samples, leader.cluster.get_runtime().now()))
    });
    add_route(controller, router, |leader, _, ReportRefusedCommands(group)| async move {
        leader.command_refusal_times.lock().insert(group, leader.cluster.get_runtime().now());
        Ok(())
    });
    add_route(controller, router, |leader, _, report: ReportWakeupDelay| async move {
        let (state, now) = (leader.get_state(), leader.cluster.get_runtime().now());
        let process = leader.observations.lock().get(report.node).and_then(|node| node.process);
        let machine_id = process.and_then(|process| Some(process.hardware?.machine_id));
        leader.starved_nodes.lock().record_report(&state.map, report, machine_id, now);
        Ok(())
    });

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
    async fn handle_latencies(
        self: Arc<Self>,
        request: HeartbeatWithLatencies,
        verifications: Option<Verifications>,
    ) -> Result<(HeartbeatVerdict, Option<u32>)> {
        let is_rebuilding = request.heartbeat.usage.rebuild_remaining_bytes > 0;
        let verdict =
            self.clone().handle_storage_heartbeat(request.heartbeat, verifications).await?;
        let (now, mut rate) = (self.cluster.get_runtime().now(), self.rebuild_rate.lock());
        Ok((verdict, rate.record_heartbeat(&request.client_latencies, is_rebuilding, now)))
    }

    async fn administer(self: Arc<Self>, request: Administer) -> Result<()> {
        self.group.confirm_leadership().await?;
        let (settings, now) = (self.cluster.get_settings(), self.clock.read_time());
        let removed_id = match request {
            Administer::RemoveNode(id) | Administer::AbandonNode(id) => Some(id),
            _ => None,
        };
        // A removal is irreversible, so it counts only the other nodes that answer now (I10).
        let mut unanswered_ids = BTreeSet::new();
        if let Some(removed_id) = removed_id {
            unanswered_ids = self.probe_nodes().await;
            unanswered_ids.remove(&removed_id);
        } else if matches!(request, Administer::SetShardCount(_)) {
            unanswered_ids = self.probe_nodes().await;
        }
        let administer = |draft: &mut ClusterState| {
            let observations = self.observations.lock();
            if removed_id.is_some() {
                observations.check_awaited_nodes(draft, &unanswered_ids)?;
            }
            if let Administer::RemoveNode(id) = request {
                administration::check_peer_damage(draft, id, |peer| observations.has_damage(peer))?;
            }
            let is_live = |node: &Arc<Node>| {
                observations.is_live_or_awaited(node) && !unanswered_ids.contains(&node.id)
            };
            if let Some(id) = removed_id {
                let is_live = |id| draft.map.nodes.get(&id).is_some_and(is_live);
                let reports = observations.collect_leader_reports(is_live);
                administration::check_voter_quorum(draft, id, &reports, is_live)?;
            }
            administration::administer(draft, settings, &request, now, |state, id| {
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

    fn compute_status(&self, unanswered_ids: &BTreeSet<NodeId>) -> Result<ClusterStatus> {
        let state = self.get_state();
        let observations = self.observations.lock();
        observations.check_awaited_nodes(&state, unanswered_ids)?;
        let now = self.cluster.get_runtime().now();
        let settings = self.cluster.get_settings();
        let mut status = build_status(&state, settings, &observations, unanswered_ids);
        let mut refusal_times = self.command_refusal_times.lock();
        refusal_times.retain(|_, time| now - *time < REFUSAL_REPORT_LIFETIME);
        for group in refusal_times.keys() {
            if status.health == Health::Ok {
                status.health = Health::Degraded;
            }
            status.problems.push(format!(
                "Raft group {group} keeps refusing a change that is too large: see its leader's log, \
                 and finish any upgrade"
            ));
        }
        let failures = self.rebuild_failures.lock();
        let exhausted_ids = failures.list_exhausted_nodes(&observations, now);
        status.warnings.extend(obstacles::describe_stalled_drains(&state, &exhausted_ids));
        // A failing move leaves the data redundant.
        let causes = match status.health {
            Health::Ok => &mut status.warnings,
            _ => &mut status.problems,
        };
        causes.extend(obstacles::describe_unassignable_slots(&state));
        causes.extend(failures.describe_failures(&state, now));
        let wall_time = self.clock.read_time();
        status.warnings.extend(administration::describe_maintenance(&state, wall_time));
        status.warnings.extend(self.refusals.lock().list_warnings(now));
        Ok(status)
    }
}
