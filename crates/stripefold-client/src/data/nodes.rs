//! Requests to storage nodes, and this client's own failure detector.
//!
//! A node that leaves a request unanswered is probed. If it answers nothing at all it is suspected,
//! and requests avoid it until it answers again. Probes are sent only on behalf of requests, so an
//! idle client sends none.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use metrics::counter;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::storage::{ProbeStorage, RepairFragment};
use stripefold_protocol::{Errno, Error, Node, NodeId, Request, Result};
use stripefold_rpc::ClusterClient;
use tokio::sync::{Notify, Semaphore};

use super::hedge::{HedgePolicy, RequestClass};
use super::placement::GroupAffinity;

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const MAX_FIRST_CHECK_DELAY: Duration = Duration::from_millis(25);
/// Silence is counted in timer expirations, so that a stall of this process counts only once.
const SILENT_CHECK_COUNT: u32 = 4;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// How long a response overrides the node's down state in the cluster map.
const RESPONSE_VALIDITY: Duration = Duration::from_secs(1);
/// How long a stalled, failing or full disk is avoided.
const DISK_PENALTY: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_REPAIR_REQUESTS: usize = 16;

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Healthy,
    /// The node answers, but its disk is stalled or failing.
    Impaired,
    Silent,
    Down,
}

#[derive(Default)]
struct NodeState {
    /// `Silent` or `Down`, until the next response.
    suspicion: Option<Health>,
    last_response: Option<Instant>,
    /// When the requests sent so far should be complete. A probe queues behind them.
    busy_until: Instant,
    impaired_until: Instant,
    full_until: Instant,
    is_probing: bool,
    next_probe: Instant,
}

#[derive(Default)]
struct State {
    nodes: FxHashMap<NodeId, NodeState>,
    policy: HedgePolicy,
}

pub(super) struct StorageNodes {
    pub cluster: ClusterClient,
    pub runtime: Runtime,
    pub affinity: Mutex<GroupAffinity>,
    state: Mutex<State>,
    suspicion_raised: Notify,
    repair_permits: Arc<Semaphore>,
}

/// The parameters of a request that do not depend on its type.
pub(super) struct Call<'a> {
    pub node: &'a Arc<Node>,
    pub class: RequestClass,
    pub deadline: Instant,
}

impl StorageNodes {
    pub fn new(cluster: ClusterClient) -> Arc<Self> {
        Arc::new(Self {
            runtime: cluster.get_runtime().clone(),
            cluster,
            affinity: Mutex::default(),
            state: Mutex::default(),
            suspicion_raised: Notify::new(),
            repair_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REPAIR_REQUESTS)),
        })
    }

    /// Also probes a node that is silent or down.
    pub fn check_health(self: &Arc<Self>, node: &Arc<Node>, now: Instant) -> Health {
        let (health, is_probe_due) = self.update_node(node.id, |state| {
            let has_answered =
                state.last_response.is_some_and(|time| now - time < RESPONSE_VALIDITY);
            let health = match state.suspicion {
                _ if !node.is_up && !has_answered => Health::Down,
                Some(health) => health,
                None if now < state.impaired_until => Health::Impaired,
                None => Health::Healthy,
            };
            (health, now >= state.next_probe)
        });
        if health >= Health::Silent && is_probe_due {
            self.start_probe(node);
        }
        health
    }

    pub fn is_full(&self, node: NodeId, now: Instant) -> bool {
        self.update_node(node, |state| now < state.full_until)
    }

    /// Sends a request. Calls `report_late` and keeps waiting if the caller should hedge it.
    pub async fn call<R: Request>(
        self: &Arc<Self>,
        call: Call<'_>,
        request: &R,
        payload: Vec<Bytes>,
        report_late: impl FnOnce(),
    ) -> Result<Bytes> {
        let start = self.runtime.now();
        let hedge_delay = {
            let State { nodes, policy } = &mut *self.state.lock();
            let busy_until = &mut nodes.entry(call.node.id).or_default().busy_until;
            *busy_until = (*busy_until).max(start + policy.get_expected_latency(call.class));
            policy.get_hedge_delay(call.class)
        };
        // Half of the time is left for another attempt.
        let timeout = (call.deadline - start).min(self.cluster.get_settings().request_timeout / 2);
        let rpc = self.cluster.get_rpc();
        let response = pin!(rpc.call_with_payload(&call.node.address, request, payload, timeout));
        let lateness = pin!(self.wait_until_late(&call, start, hedge_delay));
        let result = match select(response, lateness).await {
            Either::Left((result, _)) => result,
            Either::Right((reason, response)) => {
                counter!("stripefold_client_late_requests_total", "reason" => reason).increment(1);
                report_late();
                response.await
            }
        };
        self.record_outcome(call.node, result.as_ref().err());
        if result.is_ok() {
            self.state.lock().policy.record_response(call.class, start, self.runtime.now());
        }
        result.map(|(_, payload)| payload)
    }

    /// Best effort: scrub finds the damage if the request is dropped.
    pub fn request_repair(&self, node: &Node, request: RepairFragment) {
        let Ok(permit) = self.repair_permits.clone().try_acquire_owned() else { return };
        let (cluster, address) = (self.cluster.clone(), node.address.clone());
        self.runtime.spawn(async move {
            let timeout = cluster.get_settings().request_timeout;
            if let Err(error) = cluster.get_rpc().call(&address, &request, timeout).await {
                tracing::debug!(%address, %error, "repair request failed");
            }
            drop(permit);
        });
    }

    /// Returns the reason for a hedge. Only mere slowness is charged to the budget.
    async fn wait_until_late(
        self: &Arc<Self>,
        call: &Call<'_>,
        start: Instant,
        hedge_delay: Duration,
    ) -> &'static str {
        self.runtime.sleep_until(start + hedge_delay.min(MAX_FIRST_CHECK_DELAY)).await;
        let mut previous_check = start;
        loop {
            let suspicion_raised = pin!(self.suspicion_raised.notified());
            let now = self.runtime.now();
            if self.check_health(call.node, now) >= Health::Silent {
                return "suspected";
            }
            if !self.has_answered_since(call.node.id, previous_check) {
                self.start_probe(call.node);
            }
            if self.state.lock().policy.is_stalled(call.class, start, now) {
                self.update_node(call.node.id, |state| state.impaired_until = now + DISK_PENALTY);
                self.state.lock().policy.record_stall(call.node.id, now - start, now);
                return "stalled";
            }
            if call.class.is_hedged_when_slow()
                && now - start >= hedge_delay
                && self.state.lock().policy.try_spend_hedge()
            {
                return "slow";
            }
            previous_check = now;
            let interval = MIN_CHECK_INTERVAL.max((now - start) / 8);
            select(suspicion_raised, self.runtime.sleep(interval)).await;
        }
    }

    fn start_probe(self: &Arc<Self>, node: &Arc<Node>) {
        if self.update_node(node.id, |state| std::mem::replace(&mut state.is_probing, true)) {
            return;
        }
        let (nodes, node) = (self.clone(), node.clone());
        self.runtime.spawn(async move {
            let (rpc, start) = (nodes.cluster.get_rpc(), nodes.runtime.now());
            let response = pin!(rpc.call(&node.address, &ProbeStorage, PROBE_TIMEOUT));
            let result = match select(response, pin!(nodes.detect_silence(&node))).await {
                Either::Left((result, _)) => result,
                Either::Right(((), response)) => response.await.inspect(|_| {
                    let now = nodes.runtime.now();
                    nodes.state.lock().policy.record_false_alarm(now - start, now);
                }),
            };
            let error = result.map_or_else(Some, |id| (id != node.id).then_some(Error::WrongNode));
            nodes.record_outcome(&node, error.as_ref());
            let next_probe = nodes.runtime.now() + PROBE_INTERVAL;
            nodes.update_node(node.id, |state| {
                state.is_probing = false;
                state.next_probe = next_probe;
            });
        });
    }

    /// Suspects `node` as soon as it has answered nothing during consecutive checks.
    async fn detect_silence(&self, node: &Node) {
        loop {
            let start = self.runtime.now();
            let busy_until = self.update_node(node.id, |state| state.busy_until);
            for _ in 0..SILENT_CHECK_COUNT {
                self.runtime.sleep(MIN_CHECK_INTERVAL).await;
            }
            self.runtime.sleep_until(busy_until + MIN_CHECK_INTERVAL).await;
            // False alarms of other probes can raise the margin during the wait.
            let silence_end = self.runtime.now();
            loop {
                let now = self.runtime.now();
                let margin_end = silence_end + self.state.lock().policy.get_margin(now);
                if margin_end <= now + MIN_CHECK_INTERVAL {
                    break;
                }
                self.runtime.sleep_until(margin_end).await;
            }
            if !self.has_answered_since(node.id, start) {
                return self.suspect(node, Health::Silent);
            }
        }
    }

    fn record_outcome(&self, node: &Node, error: Option<&Error>) {
        let now = self.runtime.now();
        match error {
            // The probe decides whether the node is silent.
            Some(Error::Timeout) => {}
            Some(Error::Unreachable(_) | Error::WrongNode) => self.suspect(node, Health::Down),
            _ => self.update_node(node.id, |state| {
                state.suspicion = None;
                state.last_response = Some(now);
                match error {
                    Some(Error::Posix(Errno::NoSpace)) => state.full_until = now + DISK_PENALTY,
                    Some(Error::Disk(_)) => state.impaired_until = now + DISK_PENALTY,
                    _ => {}
                }
            }),
        }
    }

    fn suspect(&self, node: &Node, health: Health) {
        let previous = self.update_node(node.id, |state| {
            let previous = state.suspicion;
            state.suspicion = previous.max(Some(health));
            previous
        });
        if previous.is_none() {
            tracing::info!(node = ?node.name, ?health, "avoiding a storage node");
            counter!("stripefold_client_suspicions_total").increment(1);
            self.suspicion_raised.notify_waiters();
        }
    }

    fn has_answered_since(&self, node: NodeId, time: Instant) -> bool {
        self.update_node(node, |state| state.last_response > Some(time))
    }

    fn update_node<T>(&self, node: NodeId, update: impl FnOnce(&mut NodeState) -> T) -> T {
        update(self.state.lock().nodes.entry(node).or_default())
    }
}
