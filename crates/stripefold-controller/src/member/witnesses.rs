//! Tells the storage nodes how far the Raft groups have committed, and asks them at start (I8).
//!
//! No request waits for this. Each round goes to the next few storage nodes that lack the latest
//! commits, so its cost does not grow with the cluster or with the load.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::history::{ExchangeProgress, Progress, ReplicaCondition};
use stripefold_protocol::{Address, ClusterMap, Membership, Node, NodeId, NodeKind, Result};
use stripefold_raft::RaftHost;
use stripefold_rpc::ClusterClient;

use crate::recovery::Survey;

const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_ROUND_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const EVIDENCE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const ROLLBACK_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(2);
const TOLERATED_FAILURE_COUNT: usize = 2;
/// The time in which live mounts and storage nodes report what they have seen without being asked.
const REPORT_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long votes wait for further storage nodes once the first has answered.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Witnesses {
    node_id: NodeId,
    cluster: ClusterClient,
    host: RaftHost,
    /// The nodes that have reported their evidence to this process, and when they first did.
    answer_times: Mutex<BTreeMap<NodeId, Instant>>,
    verdict: Mutex<Verdict>,
    /// A majority of a group has answered, and none of its nodes has a committed entry.
    is_rollback_detected: AtomicBool,
    /// A cached map can predate all storage nodes. They report by themselves until this time.
    unlisted_report_deadline: Instant,
}

/// Whether the node votes in groups that have had no leader since it started.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Verdict {
    #[default]
    Pending,
    /// This node or a peer has lost committed entries, which can be so in any of their groups.
    RolledBack,
    Current,
}

#[derive(Default)]
struct Contact {
    /// The number of changes of the commits when the node last got them.
    change_count: Option<u64>,
    next_time: Instant,
}

#[derive(Default)]
struct Schedule {
    contacts: BTreeMap<NodeId, Contact>,
    change_count: u64,
    last_target: NodeId,
    /// Some node lacks the latest commits and was left out of the last round.
    has_backlog: bool,
}

fn is_witness(map: &ClusterMap, node: &Node) -> bool {
    match node.kind {
        NodeKind::Storage => matches!(node.membership, Membership::In | Membership::Draining),
        NodeKind::Metadata => map.raft_groups.iter().any(|replicas| replicas.contains(&node.id)),
    }
}

impl Schedule {
    /// Chooses all nodes that have never answered, and the next few that lack the latest commits.
    fn start_round(&mut self, witnesses: &[&Node], now: Instant) -> Vec<(NodeId, Address)> {
        let (mut targets, mut update_count) = (Vec::new(), 0);
        let (earlier, later) =
            witnesses.split_at(witnesses.partition_point(|node| node.id <= self.last_target));
        self.has_backlog = false;
        for node in later.iter().chain(earlier) {
            let contact = self.contacts.entry(node.id).or_default();
            let is_update = contact.change_count.is_some();
            if contact.change_count == Some(self.change_count)
                || (is_update && node.kind == NodeKind::Metadata)
            {
                continue;
            }
            if now < contact.next_time || (is_update && update_count > TOLERATED_FAILURE_COUNT) {
                self.has_backlog = true;
                continue;
            }
            if is_update {
                (self.last_target, update_count) = (node.id, update_count + 1);
            }
            contact.next_time = now + EXCHANGE_TIMEOUT;
            targets.push((node.id, node.address.clone()));
        }
        targets
    }

    /// `change_count` is `None` after a failure.
    fn finish_exchange(&mut self, id: NodeId, change_count: Option<u64>, now: Instant) {
        let contact = self.contacts.entry(id).or_default();
        contact.change_count = contact.change_count.max(change_count);
        contact.next_time = if change_count.is_some() { now } else { now + RETRY_DELAY };
        self.has_backlog |= change_count.is_none();
    }
}

impl Witnesses {
    /// Forbids votes until [`Self::run`] has collected the evidence.
    pub fn new(node_id: NodeId, cluster: ClusterClient, host: RaftHost) -> Self {
        host.set_votes_allowed(false);
        let (answer_times, verdict, is_rollback_detected) = Default::default();
        let timeout = if host.list_groups().is_empty() { Duration::ZERO } else { REPORT_TIMEOUT };
        let unlisted_report_deadline = cluster.get_runtime().now() + timeout;
        Self {
            node_id,
            cluster,
            host,
            answer_times,
            verdict,
            is_rollback_detected,
            unlisted_report_deadline,
        }
    }

    pub fn get_verdict(&self) -> Verdict {
        *self.verdict.lock()
    }

    /// False for replicas that merely lag, or that cannot reach a majority to find out.
    pub fn is_rollback_detected(&self) -> bool {
        self.is_rollback_detected.load(Ordering::Relaxed)
    }

    fn build_message(&self) -> ExchangeProgress {
        let founding_id = self.cluster.get_map().replica_plan.founding_id;
        let commits = self.host.list_known_commits().into_iter();
        let progress = Progress(commits.map(|(group, id)| ((founding_id, group), id)).collect());
        ExchangeProgress { sender: self.node_id, progress }
    }

    /// Returns the sender.
    fn record_evidence(&self, message: ExchangeProgress) -> NodeId {
        let map = self.cluster.get_map();
        for ((founding_id, group), id) in message.progress.0 {
            if founding_id == map.replica_plan.founding_id {
                self.host.record_witnessed_entry(group, id);
            }
        }
        if map.nodes.contains_key(&message.sender) {
            let now = self.cluster.get_runtime().now();
            self.answer_times.lock().entry(message.sender).or_insert(now);
        }
        message.sender
    }

    pub fn handle_exchange(&self, request: ExchangeProgress) -> ExchangeProgress {
        let response = self.build_message();
        self.record_evidence(request);
        response
    }

    fn list_witnesses<'a>(&self, map: &'a ClusterMap) -> Vec<&'a Node> {
        let nodes = map.nodes.values().map(AsRef::as_ref);
        nodes.filter(|node| node.id != self.node_id && is_witness(map, node)).collect()
    }

    /// Without any storage node nothing can tell a restart from a restore, so that wait has no timeout.
    fn has_enough_evidence(&self) -> bool {
        let (map, answer_times) = (self.cluster.get_map(), self.answer_times.lock());
        let (storage_nodes, metadata_nodes): (Vec<_>, Vec<_>) =
            self.list_witnesses(&map).into_iter().partition(|node| node.kind == NodeKind::Storage);
        let times: BTreeSet<_> = (storage_nodes.iter())
            .filter_map(|node| Some((*answer_times.get(&node.id)?, node.id)))
            .collect();
        let now = self.cluster.get_runtime().now();
        let Some((first_time, _)) = times.first() else {
            return storage_nodes.is_empty() && now >= self.unlisted_report_deadline;
        };
        let timeout = if storage_nodes.len() - times.len() > TOLERATED_FAILURE_COUNT {
            WITNESS_TIMEOUT
        } else if metadata_nodes.iter().any(|node| !answer_times.contains_key(&node.id)) {
            REPORT_TIMEOUT
        } else {
            Duration::ZERO
        };
        now >= *first_time + timeout
    }

    /// Any majority of a group holds each committed entry, unless a disk has lost it. Returns true if
    /// the replicas of such a majority run, and could therefore elect a leader.
    async fn detect_rollback(&self) -> bool {
        let mut replicas = self.host.summarize_replicas();
        replicas.retain(|_, replica| replica.condition == ReplicaCondition::Outdated);
        let (mut is_detected, mut can_elect) = (false, false);
        if !replicas.is_empty() {
            let (survey, map) = (Survey::collect(&self.cluster).await, self.cluster.get_map());
            for (group, own) in replicas {
                let (running, ids) = (survey.iterate_replicas(group), map.get_replicas(group));
                if running.clone().all(|(_, replica)| replica.last.index < own.witnessed_index) {
                    can_elect |= 2 * running.count() > ids.len();
                    is_detected |= can_elect || 2 * survey.count_answers(ids) > ids.len();
                }
            }
        }
        self.is_rollback_detected.store(is_detected, Ordering::Relaxed);
        can_elect
    }

    async fn allow_votes_when_safe(&self) {
        let runtime = self.cluster.get_runtime();
        while !self.has_enough_evidence() {
            runtime.sleep(EVIDENCE_POLL_INTERVAL).await;
        }
        while self.detect_rollback().await {
            *self.verdict.lock() = Verdict::RolledBack;
            runtime.sleep(RETRY_DELAY).await;
        }
        *self.verdict.lock() = Verdict::Current;
        self.host.set_votes_allowed(true);
    }

    pub async fn run(&self) -> Result<Infallible> {
        let detect_rollbacks = async {
            self.allow_votes_when_safe().await;
            // A mount or a storage node can report a lost commit later.
            loop {
                self.cluster.get_runtime().sleep(ROLLBACK_CHECK_INTERVAL).await;
                self.detect_rollback().await;
            }
        };
        let ((), never) = join(detect_rollbacks, self.exchange_progress()).await;
        Ok(never)
    }

    async fn exchange_progress(&self) -> Infallible {
        let (runtime, rpc) = (self.cluster.get_runtime(), self.cluster.get_rpc());
        let (mut schedule, mut exchanges) = (Schedule::default(), FuturesUnordered::new());
        let (mut round_time, mut has_commits) = (Instant::default(), true);
        loop {
            let is_busy = has_commits || schedule.has_backlog;
            let interval = if is_busy { MIN_ROUND_INTERVAL } else { IDLE_ROUND_INTERVAL };
            tokio::select! {
                biased;
                Some((id, change_count, result)) = exchanges.next() => {
                    let sender = Result::ok(result).map(|response| self.record_evidence(response));
                    schedule.finish_exchange(id, (sender == Some(id)).then_some(change_count), runtime.now());
                }
                () = self.host.wait_for_commit(), if !has_commits => has_commits = true,
                () = runtime.sleep_until(round_time + interval) => {
                    round_time = runtime.now();
                    schedule.change_count += u64::from(std::mem::take(&mut has_commits));
                    let (map, is_starting) = (self.cluster.get_map(), self.get_verdict() != Verdict::Current);
                    let mut witnesses = self.list_witnesses(&map);
                    witnesses.retain(|node| node.is_up || is_starting);
                    for (id, address) in schedule.start_round(&witnesses, round_time) {
                        let (request, change_count) = (self.build_message(), schedule.change_count);
                        exchanges.push(async move {
                            (id, change_count, rpc.call(&address, &request, EXCHANGE_TIMEOUT).await)
                        });
                    }
                }
            }
        }
    }
}
