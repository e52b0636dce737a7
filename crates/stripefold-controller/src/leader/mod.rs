//! The leader of the controller group, for the duration of one term.

mod admission;
mod certificates;
mod control_loop;
mod layout_warnings;
mod observations;
mod probes;
mod rebuild_failures;
mod rebuild_rate;
mod requests;
mod settings;
mod shard_loads;
mod slow_nodes;
mod slow_receivers;
mod space;
mod starved_nodes;
mod status;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::controller::ClusterStatus;
use stripefold_protocol::history::TIMELINE_LENGTH;
use stripefold_protocol::{Error, NodeId, RaftGroupId, Result};
use stripefold_raft::Group;
use stripefold_rpc::{ClusterClient, ClusterClock, Router};
use tokio::sync::{MutexGuard, Notify};

use self::admission::Refusals;
use self::observations::Observations;
use self::rebuild_failures::RebuildFailures;
use self::rebuild_rate::RebuildRate;
use self::slow_nodes::SlowNodes;
use self::starved_nodes::StarvedNodes;
use crate::planning::slots::move_epochs_to_timeline;
use crate::state::{ClusterState, ControllerMachine};

/// Bounds the number of requests that wait to change the state.
const EDIT_LOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// Gives request handlers access to the leader while this node is one.
#[derive(Clone)]
pub struct Controller {
    cluster: ClusterClient,
    pub clock: Arc<ClusterClock>,
    leader: Arc<Mutex<Option<Arc<Leader>>>>,
    resignation: Arc<Notify>,
    /// According to the local replica. Hints from a node without one could form a cycle.
    known_leader: Arc<Mutex<Option<NodeId>>>,
}

struct Leader {
    cluster: ClusterClient,
    clock: Arc<ClusterClock>,
    group: Group<ControllerMachine>,
    observations: Mutex<Observations>,
    refusals: Mutex<Refusals>,
    /// The last `ReportRefusedCommands` of each group.
    command_refusal_times: Mutex<BTreeMap<RaftGroupId, Instant>>,
    /// Locked after `observations`.
    rebuild_failures: Mutex<RebuildFailures>,
    slow_nodes: Mutex<SlowNodes>,
    starved_nodes: Mutex<StarvedNodes>,
    rebuild_rate: Mutex<RebuildRate>,
    /// When a node last joined or returned, or this term began.
    last_join_time: Mutex<Instant>,
    /// Held from reading the state until its changes are applied.
    edit_lock: tokio::sync::Mutex<()>,
    /// The start time of the last round of probes, and the nodes that failed it.
    last_probe: tokio::sync::Mutex<(Instant, BTreeSet<NodeId>)>,
    recent_status: Mutex<Option<(Instant, ClusterStatus)>>,
}

impl Controller {
    pub fn new(cluster: ClusterClient) -> Self {
        Self {
            clock: ClusterClock::new(cluster.clone()),
            cluster,
            leader: Arc::default(),
            resignation: Arc::default(),
            known_leader: Arc::default(),
        }
    }

    pub fn add_routes(&self, router: &mut Router) {
        requests::add_routes(self, router);
    }

    fn get_leader(&self) -> Result<Arc<Leader>> {
        self.leader.lock().clone().ok_or_else(|| self.describe_redirection())
    }

    fn describe_redirection(&self) -> Error {
        Error::NotLeader { leader: *self.known_leader.lock() }
    }

    fn resign(&self, known_leader: Option<NodeId>) {
        *self.leader.lock() = None;
        *self.known_leader.lock() = known_leader;
        self.resignation.notify_waiters();
        status::export_metrics(None);
    }

    /// Acts as the controller in each term in which the local replica leads.
    pub async fn run(self, group: Group<ControllerMachine>) {
        let _resignation = Resignation(self.clone());
        let mut receiver = group.watch_leadership();
        loop {
            let leadership = *receiver.borrow_and_update();
            self.resign(leadership.leader);
            let lead = async {
                if leadership.is_serving {
                    let leader = Arc::new(Leader::new(&self, group.clone()));
                    leader.publish_first_map().await;
                    *self.leader.lock() = Some(leader.clone());
                    let control_loop = control_loop::run(&leader);
                    futures::future::join3(
                        control_loop,
                        leader.verify_addresses(),
                        leader.balance_load(),
                    )
                    .await;
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                result = receiver.wait_for(|current| *current != leadership) => {
                    if result.is_err() {
                        return;
                    }
                }
                () = lead => {}
            }
        }
    }
}

/// Withdraws the leader when [`Controller::run`] ends or is cancelled.
struct Resignation(Controller);

impl Drop for Resignation {
    fn drop(&mut self) {
        self.0.resign(None);
    }
}

impl Leader {
    fn new(controller: &Controller, group: Group<ControllerMachine>) -> Self {
        let cluster = controller.cluster.clone();
        let now = cluster.get_runtime().now();
        let (slow_nodes, starved_nodes) = group.read(|machine, _, _| {
            let starved_nodes = StarvedNodes::new(&machine.state.map, now);
            let slow_ids = &machine.state.map.policy.slow_nodes - starved_nodes.get_selected_ids();
            (SlowNodes::new(&slow_ids, now), starved_nodes)
        });
        let observations = group.read(|machine, _, _| Observations::new(&machine.state));
        Self {
            last_join_time: Mutex::new(now),
            cluster,
            clock: controller.clock.clone(),
            group,
            observations: Mutex::new(observations),
            refusals: Mutex::default(),
            command_refusal_times: Mutex::default(),
            rebuild_failures: Mutex::default(),
            slow_nodes: Mutex::new(slow_nodes),
            starved_nodes: Mutex::new(starved_nodes),
            rebuild_rate: Mutex::default(),
            edit_lock: tokio::sync::Mutex::default(),
            last_probe: tokio::sync::Mutex::default(),
            recent_status: Mutex::default(),
        }
    }

    fn get_state(&self) -> Arc<ClusterState> {
        self.group.read(|machine, _, _| machine.state.clone())
    }

    /// The first leader copies the founding map, which becomes version 1 again, into the state.
    async fn publish_first_map(&self) {
        while self.get_state().sequence == 0 {
            let founding_map = self.cluster.get_map();
            if !founding_map.placement_groups.is_empty() {
                let reason =
                    "the controller's state is empty, but the cached map has placement groups";
                self.cluster.get_runtime().exit_process(reason);
                return std::future::pending().await;
            }
            let copy_map = |draft: &mut ClusterState| {
                draft.map = (*founding_map).clone();
                Ok(())
            };
            if self.edit_state(copy_map).await.is_err() {
                self.cluster.get_runtime().sleep(control_loop::TICK_INTERVAL).await;
            }
        }
        let move_epochs = |draft: &mut ClusterState| {
            move_epochs_to_timeline(draft);
            Ok(())
        };
        while self.edit_state(move_epochs).await.is_err() {
            self.cluster.get_runtime().sleep(control_loop::TICK_INTERVAL).await;
        }
        self.publish_map();
    }

    fn publish_map(&self) {
        let state = self.get_state();
        if state.map.version > self.cluster.get_map().version {
            self.cluster.install_map(state.map.clone());
        }
    }

    async fn lock_state(&self) -> Result<MutexGuard<'_, ()>> {
        let runtime = self.cluster.get_runtime();
        let lock = runtime.run_with_timeout(EDIT_LOCK_TIMEOUT, self.edit_lock.lock());
        lock.await.map_err(|_| Error::Busy)
    }

    /// Runs `edit` on a copy of the state and commits the difference.
    async fn edit_state<T>(&self, edit: impl FnOnce(&mut ClusterState) -> Result<T>) -> Result<T> {
        let _guard = self.lock_state().await?;
        self.edit_locked_state(edit).await
    }

    async fn edit_locked_state<T>(
        &self,
        edit: impl FnOnce(&mut ClusterState) -> Result<T>,
    ) -> Result<T> {
        let state = self.get_state();
        let mut draft = ClusterState::clone(&state);
        let output = edit(&mut draft)?;
        self.commit_draft(&state, &draft).await?;
        Ok(output)
    }

    async fn commit_draft(&self, state: &ClusterState, draft: &ClusterState) -> Result<()> {
        for change in state.compute_changes(draft) {
            if !self.group.propose(change.encode_command()).await? {
                return Err(Error::Busy);
            }
        }
        self.publish_map();
        log_changes(state, draft);
        Ok(())
    }
}

fn log_changes(state: &ClusterState, draft: &ClusterState) {
    for node in draft.map.nodes.values() {
        let old_status = state.map.nodes.get(&node.id).map(|old| (old.membership, old.is_up));
        if old_status != Some((node.membership, node.is_up)) {
            let (name, membership) = (&node.name, node.membership);
            tracing::info!(node = %node.id, ?name, ?membership, node.is_up, "node changed");
        }
    }
    let (old_groups, groups) = (&state.map.placement_groups, &draft.map.placement_groups);
    if let Some(group) = groups.get(old_groups.len()) {
        let group_count = groups.len() - old_groups.len();
        tracing::info!(group_count, code = %group.code, "created placement groups");
    }
    let epoch_count: u64 = groups
        .iter()
        .zip(old_groups)
        .map(|(new, old)| (new.epoch - old.epoch) % TIMELINE_LENGTH)
        .sum();
    if epoch_count > 0 {
        tracing::info!(slot_count = epoch_count, "assigned slots");
        metrics::counter!("stripefold_controller_slot_assignments_total").increment(epoch_count);
    }
}
