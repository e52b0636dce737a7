//! Requests to storage nodes, and this client's own failure detector.
//!
//! A node that leaves a request unanswered is probed. If it answers nothing at all it is suspected,
//! and requests avoid it until it answers again. Probes are sent only on behalf of requests, so an
//! idle client sends none.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use metrics::counter;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use stripefold_platform::{Instant, Runtime};
use stripefold_protocol::latency::{LatencyClass, NodeLatency};
use stripefold_protocol::storage::{LatencySample, ProbeStorage, RepairFragment};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, Node, NodeId, Request, Result, Stripe};
use stripefold_rpc::ClusterClient;
use tokio::sync::{Notify, Semaphore};

use crate::cache_group::CacheGroup;
use crate::compressed_reader::FrameIndexCache;
use crate::fragment_reader::Redirects;
use crate::hedge::{HedgePolicy, MAX_FAULTY_DOMAIN_COUNT, RequestClass, STRAGGLER_FACTOR};
use crate::node_latencies::NodeLatencies;
use crate::outage::StorageOutage;
use crate::placement::GroupAffinity;

const MIN_CHECK_INTERVAL: Tunable = Tunable::from_millis(10);
const MAX_CHECK_INTERVAL: Tunable = Tunable::from_millis(500);
const MAX_FIRST_CHECK_DELAY: Tunable = Tunable::from_millis(25);
/// Those of TCP, TLS, the greetings and the request.
const FIRST_REQUEST_ROUND_TRIP_COUNT: u32 = 4;
/// Silence is counted in timer expirations, so that a stall of this process counts only once.
const SILENT_CHECK_COUNT: u32 = 4;
/// A read on a connection that makes progress may take this multiple of `request_timeout`.
const QUEUED_READ_TIMEOUT_FACTOR: u32 = 8;
/// Exceeds the time for a full queue on the slowest disk that does not count as hung.
const MAX_QUEUED_WRITE_DURATION: Duration = Duration::from_secs(2 * 3600);
/// After this time, the disk of the holder that a cache node waits for can be stalled.
const MAX_CACHE_FILL_DELAY: Tunable = Tunable::from_millis(500);
const PROBE_TIMEOUT: Tunable = Tunable::from_secs(2);
const PROBE_INTERVAL: Tunable = Tunable::from_millis(100);
/// How long a response overrides the node's down state in the cluster map.
const RESPONSE_VALIDITY: Tunable = Tunable::from_secs(1);
/// How long a stalled, failing or full disk is avoided.
const DISK_PENALTY: Tunable = Tunable::from_secs(1);
/// A node that has delayed a stripe gets no writes for this multiple of that delay.
const STRAGGLER_PENALTY_FACTOR: u32 = 4;
/// Lets a write try every node of a full cluster before the first one counts as free again.
const FULL_PENALTY_PER_NODE: Tunable = Tunable::from_millis(25);
const MAX_CONCURRENT_REPAIR_REQUESTS: usize = 16;

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Healthy,
    /// The node answers, but it is slow, or its disk is stalled or failing.
    Impaired,
    Silent,
    Down,
}

#[derive(Default)]
struct NodeState {
    /// `Silent` or `Down`, until the next response.
    suspicion: Option<Health>,
    last_response: Option<Instant>,
    /// When a response last delivered data.
    last_read: Option<Instant>,
    /// The latest start time of a request or probe that has been answered.
    latest_answered_start: Instant,
    /// When the short requests sent so far should be complete. A probe queues behind them.
    busy_until: Instant,
    impaired_until: Instant,
    /// Like `impaired_until`, but only for writes.
    straggler_until: Instant,
    full_until: Instant,
    /// The start times of bulk requests, oldest first. Each running request owns its entry.
    bulk_starts: Vec<Weak<Instant>>,
    last_bulk_class: Option<RequestClass>,
    /// `Some` while a probe runs.
    silence: Option<Silence>,
    next_probe: Instant,
}

/// A period in which no byte has arrived from a node.
#[derive(Clone, Copy)]
struct Silence {
    start: Instant,
    /// `Some` during bulk requests, which report their progress but can saturate a link.
    bulk_class: Option<RequestClass>,
    suspicion_time: Option<Instant>,
}

impl NodeState {
    fn count_bulk_requests(&self) -> usize {
        self.bulk_starts.iter().filter(|start| start.strong_count() > 0).count()
    }

    fn start_silence(&mut self, start: Instant) {
        // A probe that outlasts its bulk request still waits in the same queue.
        let is_bulk = self.count_bulk_requests() > 0
            || self.silence.is_some_and(|previous| previous.bulk_class.is_some());
        let bulk_class = self.last_bulk_class.filter(|_| is_bulk && self.suspicion.is_none());
        self.silence = Some(Silence { start, bulk_class, suspicion_time: None });
    }
}

#[derive(Default)]
struct State {
    nodes: FxHashMap<NodeId, NodeState>,
    policy: HedgePolicy,
    bulk_latencies: NodeLatencies,
    short_write_latencies: NodeLatencies,
}

pub struct StorageNodes {
    pub cluster: ClusterClient,
    pub runtime: Runtime,
    pub affinity: Mutex<GroupAffinity>,
    pub redirects: Redirects,
    pub cache_group: CacheGroup,
    pub(crate) frame_indexes: FrameIndexCache,
    pub outage: StorageOutage,
    /// Until then, full nodes count as having no garbage, and stripes may leave them out.
    pub narrow_stripes_end: Mutex<Instant>,
    state: Mutex<State>,
    suspicion_raised: Notify,
    repair_permits: Arc<Semaphore>,
}

/// The parameters of a request that do not depend on its type.
#[derive(Clone, Copy)]
pub struct Call<'a> {
    pub node: &'a Arc<Node>,
    /// The node that `node` waits for in place of its disk.
    pub upstream: Option<&'a Arc<Node>>,
    pub class: RequestClass,
    pub length: usize,
    /// A hedge consists of this many requests of the same length.
    pub hedge_request_count: usize,
    /// `None` for a read.
    pub stripe_write: Option<&'a StripeWrite>,
    pub deadline: Instant,
}

/// What the fragment writes of one attempt share.
#[derive(Default)]
pub struct StripeWrite {
    pub start: Instant,
    /// The time after which at most m nodes were still pending.
    pub common_latency: OnceLock<Duration>,
    /// A node with a pending write still answered after an eighth of `request_timeout`.
    pub has_queued: AtomicBool,
}

impl StripeWrite {
    /// False if the queues of the stripe's other nodes explain a write's `delay`.
    fn is_outlier(&self, delay: Duration) -> bool {
        self.common_latency.get().is_some_and(|latency| delay >= *latency * STRAGGLER_FACTOR)
    }
}

impl<'a> Call<'a> {
    pub fn for_read(
        node: &'a Arc<Node>,
        stripe: &Stripe,
        length: usize,
        deadline: Instant,
    ) -> Self {
        let (class, hedge_request_count) =
            (RequestClass::for_read(length), stripe.data_count.into());
        Self {
            node,
            upstream: None,
            class,
            length,
            hedge_request_count,
            stripe_write: None,
            deadline,
        }
    }

    pub fn for_write(
        node: &'a Arc<Node>,
        stripe: &Stripe,
        stripe_write: &'a StripeWrite,
        deadline: Instant,
    ) -> Self {
        let length = stripe.get_fragment_length() as usize;
        let (class, hedge_request_count) =
            (RequestClass::for_write(length), stripe.get_fragment_count());
        let stripe_write = Some(stripe_write);
        Self { node, upstream: None, class, length, hedge_request_count, stripe_write, deadline }
    }
}

impl StorageNodes {
    pub fn new(cluster: ClusterClient) -> Arc<Self> {
        Arc::new(Self {
            runtime: cluster.get_runtime().clone(),
            cluster,
            affinity: Mutex::default(),
            narrow_stripes_end: Mutex::default(),
            redirects: Redirects::default(),
            cache_group: CacheGroup::default(),
            frame_indexes: FrameIndexCache::default(),
            outage: StorageOutage::default(),
            state: Mutex::default(),
            suspicion_raised: Notify::new(),
            repair_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REPAIR_REQUESTS)),
        })
    }

    pub fn compute_deadline(&self) -> Instant {
        self.runtime.now() + self.cluster.get_settings().request_timeout
    }

    /// Also probes a node that is silent or down.
    pub fn check_health(self: &Arc<Self>, node: &Arc<Node>, now: Instant) -> Health {
        let is_slow = self.cluster.get_map().policy.slow_nodes.contains(&node.id);
        let (health, is_probe_due) = self.update_node(node.id, |state| {
            let has_answered =
                state.last_response.is_some_and(|time| now - time < RESPONSE_VALIDITY.get_value());
            let health = match state.suspicion {
                _ if !node.is_up && !has_answered => Health::Down,
                Some(health) => health,
                None if is_slow || now < state.impaired_until => Health::Impaired,
                None => Health::Healthy,
            };
            (health, now >= state.next_probe)
        });
        if health >= Health::Silent && is_probe_due {
            self.start_probe(node);
        }
        health
    }

    /// False if only the controller's exclusion makes `node` impaired.
    pub fn has_own_evidence_against(&self, node: NodeId, now: Instant) -> bool {
        self.update_node(node, |state| now < state.impaired_until)
    }

    pub fn check_write_health(self: &Arc<Self>, node: &Arc<Node>, now: Instant) -> Health {
        let is_straggler = self.update_node(node.id, |state| now < state.straggler_until);
        self.check_health(node, now).max(if is_straggler {
            Health::Impaired
        } else {
            Health::Healthy
        })
    }

    /// Returns when the last writes of a stripe from `start` count as stragglers. All others have
    /// just completed.
    pub async fn wait_for_stragglers(&self, start: Instant) {
        let now = self.runtime.now();
        let delay = self.state.lock().policy.get_straggler_delay(now - start, now);
        self.runtime.sleep(delay).await;
    }

    pub fn record_straggler(&self, node: NodeId, start: Instant) {
        counter!("stripefold_client_late_requests_total", "reason" => "straggler").increment(1);
        let now = self.runtime.now();
        let end = now + (now - start) * STRAGGLER_PENALTY_FACTOR;
        self.update_node(node, |state| state.straggler_until = end);
    }

    /// True if `node` has delivered data within half of `request_timeout`, and has not failed since.
    /// Its delays are then those of a queue that moves.
    pub fn is_serving_reads(&self, node: NodeId) -> bool {
        let (now, max_age) = (self.runtime.now(), self.cluster.get_settings().request_timeout / 2);
        self.update_node(node, |state| {
            state.suspicion.is_none() && state.last_read.is_some_and(|time| now - time < max_age)
        })
    }

    /// True while more nodes answer late than can be faulty.
    pub fn is_overloaded(&self) -> bool {
        !self.state.lock().policy.get_overload_margin(self.runtime.now()).is_zero()
    }

    pub fn is_full(&self, node: NodeId, now: Instant) -> bool {
        self.update_node(node, |state| now < state.full_until)
    }

    pub fn set_full(&self, node: NodeId, is_full: bool) {
        let penalty = FULL_PENALTY_PER_NODE.get_value() * self.cluster.get_map().nodes.len() as u32;
        let until = self.runtime.now()
            + if is_full { penalty.max(DISK_PENALTY.get_value()) } else { Duration::ZERO };
        self.update_node(node, |state| state.full_until = until);
    }

    /// Grows with the recent latency and with the number of this client's bulk requests to `node`.
    pub fn estimate_load(&self, node: &Node, now: Instant) -> Duration {
        let State { nodes, bulk_latencies, .. } = &*self.state.lock();
        let request_count = nodes.get(&node.id).map_or(0, NodeState::count_bulk_requests) as u32;
        (bulk_latencies.get_estimate(node, now) + MIN_CHECK_INTERVAL.get_value())
            * (request_count + 1)
    }

    pub fn estimate_short_write_latency(&self, node: &Node, now: Instant) -> Duration {
        self.state.lock().short_write_latencies.get_estimate(node, now)
    }

    pub fn take_latency_sample(&self, class: RequestClass) -> Option<LatencySample> {
        self.state.lock().policy.take_sample(class)
    }

    /// Sends a request. Calls `report_late` and keeps waiting if the caller should hedge it.
    pub async fn call<R: Request>(
        self: &Arc<Self>,
        call: Call<'_>,
        request: &R,
        payload: Vec<Bytes>,
        report_late: impl FnOnce(),
    ) -> Result<(R::Response, Bytes)> {
        let start = self.runtime.now();
        let (mut probe_time, mut _bulk_start) = (start, None);
        let hedge_delay = {
            let State { nodes, policy, .. } = &mut *self.state.lock();
            let node = nodes.entry(call.node.id).or_default();
            if call.class.is_bulk() {
                node.last_bulk_class = Some(call.class);
                node.bulk_starts.retain(|start| start.strong_count() > 0);
                node.bulk_starts.push(Arc::downgrade(_bulk_start.insert(Arc::new(start))));
            } else {
                // Under load, an earlier probe would accompany most requests.
                probe_time = start + policy.get_expected_latency(call.class);
                node.busy_until = node.busy_until.max(probe_time);
            }
            probe_time = probe_time + policy.get_overload_margin(start) / 16;
            policy.get_hedge_delay(call.class)
        };
        // The first request of a connection says nothing about its node.
        let is_first = self.cluster.get_rpc().get_min_round_trip(&call.node.address).is_none();
        let hedge_delay = hedge_delay * if is_first { FIRST_REQUEST_ROUND_TRIP_COUNT } else { 1 };
        let response = pin!(self.send_request(&call, request, payload, start));
        let lateness = pin!(self.wait_until_late(&call, start, probe_time, hedge_delay));
        let result = match select(response, lateness).await {
            Either::Left((result, _)) if is_first => result,
            Either::Left((result, _)) => {
                result.inspect(|_| self.record_latency(&call, self.runtime.now() - start))
            }
            Either::Right((reason, response)) => {
                counter!("stripefold_client_late_requests_total", "reason" => reason).increment(1);
                // A hedge usually cancels this request, so its latency has to be estimated.
                self.record_latency(&call, 2 * (self.runtime.now() - start));
                report_late();
                response.await
            }
        };
        self.record_outcome(call.node, start, result.as_ref().err());
        if let Ok((_, payload)) = &result {
            let (now, State { nodes, policy, bulk_latencies, .. }) =
                (self.runtime.now(), &mut *self.state.lock());
            if call.class.is_read() && payload.is_empty() {
                // A redirect, which has waited behind the other readers of a hot fragment.
                policy.record_queue_delay(now - start, now);
                return result;
            }
            if call.class.is_read() {
                nodes.entry(call.node.id).or_default().last_read = Some(now);
            }
            policy.record_response(call.class, start, now);
            policy.earn_budget(call.length);
            if call.class.is_bulk() {
                bulk_latencies.add_sample(call.node, now - start, now);
            }
        }
        result
    }

    /// A read outlasts its timeout while the responses in front of it arrive, and a write while its
    /// node answers, because another attempt would only queue the same bytes again.
    async fn send_request<R: Request>(
        self: &Arc<Self>,
        call: &Call<'_>,
        request: &R,
        payload: Vec<Bytes>,
        start: Instant,
    ) -> Result<(R::Response, Bytes)> {
        let request_timeout = self.cluster.get_settings().request_timeout;
        // Half of the time is left for another attempt.
        let timeout = (call.deadline - start).min(request_timeout / 2);
        let is_read = call.class.is_read();
        let expiry = async {
            // A node that answers also completes writes, because it closes its server if its disk hangs.
            let interval = request_timeout / 32;
            let max_reordering = interval.max(timeout / 2);
            self.runtime.sleep_until(start + max_reordering).await;
            loop {
                // An answer shows that the response is not queued in the network.
                self.start_probe(call.node);
                let check_time = (start + timeout).max(self.runtime.now() + interval);
                self.runtime.sleep_until(check_time).await;
                let recent_time = Instant(self.runtime.now().0.saturating_sub(request_timeout / 4));
                if !self.has_received_since(call.node, recent_time)
                    || (is_read
                        && call.upstream.is_none()
                        && self.measure_reordering(call.node, start) >= max_reordering
                        // A node with a full send queue takes many requests at once, in any order.
                        && !self.is_serving_reads(call.node.id))
                {
                    return;
                }
            }
        };
        let max_duration = match is_read {
            true => request_timeout * QUEUED_READ_TIMEOUT_FACTOR,
            false => MAX_QUEUED_WRITE_DURATION,
        };
        let rpc = self.cluster.get_rpc();
        tokio::select! {
            biased;
            result = rpc.call_with_payload(&call.node.address, request, payload, max_duration) => result,
            () = expiry => Err(Error::Timeout),
        }
    }

    /// How long after `start` the latest request began that `node` has answered. A connection keeps
    /// the order of responses, so a queue in the network adds nothing to this.
    fn measure_reordering(&self, node: &Node, start: Instant) -> Duration {
        self.update_node(node.id, |state| state.latest_answered_start - start)
    }

    fn record_latency(&self, call: &Call<'_>, latency: Duration) {
        if call.class.to_latency_class() == Some(LatencyClass::ShortWrite) {
            let now = self.runtime.now();
            self.state.lock().short_write_latencies.add_sample(call.node, latency, now);
        }
        if let Some(class) = call.class.to_latency_class().filter(|_| !self.is_overloaded()) {
            let node = call.node.id;
            self.cluster.record_latency(NodeLatency { node, class, latency, is_congested: false });
        }
    }

    /// Tells the controller that bytes arrive from `node`, if they take long enough to matter.
    fn report_traffic(&self, node: NodeId, latency: Duration) {
        let is_congested = self.is_overloaded();
        if is_congested || latency >= MAX_CHECK_INTERVAL.get_value() {
            let class = LatencyClass::Queued;
            self.cluster.record_latency(NodeLatency { node, class, latency, is_congested });
        }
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

    /// Returns the reason for a hedge. Only mere slowness of a node that is not excluded is charged
    /// to the budget.
    async fn wait_until_late(
        self: &Arc<Self>,
        call: &Call<'_>,
        start: Instant,
        mut probe_time: Instant,
        hedge_delay: Duration,
    ) -> &'static str {
        self.runtime.sleep_until(start + hedge_delay.min(MAX_FIRST_CHECK_DELAY.get_value())).await;
        let mut previous_check = start;
        loop {
            let suspicion_raised = pin!(self.suspicion_raised.notified());
            let now = self.runtime.now();
            if self.check_health(call.node, now) >= Health::Silent {
                return "suspected";
            }
            let overload_margin = self.state.lock().policy.get_overload_margin(now);
            if self.has_received_since(call.node, previous_check) {
                self.report_traffic(call.node.id, now - start);
                if let Some(write) = call.stripe_write
                    && previous_check - start >= self.cluster.get_settings().request_timeout / 8
                {
                    write.has_queued.store(true, Relaxed);
                }
            } else if now >= probe_time {
                self.start_probe(call.node);
                probe_time = now + overload_margin / 2;
            }
            let reordering = self.measure_reordering(call.node, start);
            if let Some(upstream) = call.upstream {
                if reordering > overload_margin {
                    if self.check_health(upstream, now) >= Health::Silent {
                        return "suspected";
                    }
                    // The handshakes of all waiting readers would delay the fetch further.
                    if self.cluster.get_rpc().has_connection(&upstream.address) {
                        self.start_probe(upstream);
                    }
                }
                if reordering
                    >= MAX_CACHE_FILL_DELAY.get_value()
                        + 4 * self.state.lock().policy.get_margin(start)
                {
                    return "stalled";
                }
            } else if call.stripe_write.is_none_or(|write| write.is_outlier(reordering))
                && self.state.lock().policy.is_stalled(
                    call.class,
                    call.stripe_write.map_or(start, |write| write.start),
                    reordering,
                    now,
                )
            {
                self.update_node(call.node.id, |state| {
                    state.impaired_until = now + DISK_PENALTY.get_value()
                });
                self.state.lock().policy.record_stall(call.node.id, now - start, now);
                return "stalled";
            }
            if call.class.is_hedged_when_slow()
                && now - start >= hedge_delay
                && !self.is_overloaded()
            {
                if call.class.is_short_read()
                    && self.cluster.get_map().policy.slow_nodes.contains(&call.node.id)
                {
                    self.update_node(call.node.id, |state| {
                        state.impaired_until = now + DISK_PENALTY.get_value()
                    });
                    return "slow";
                }
                if self.state.lock().policy.try_spend_hedge(call.hedge_request_count, call.length) {
                    return "slow";
                }
            }
            previous_check = now;
            let interval = MIN_CHECK_INTERVAL
                .get_value()
                .max((now - start + overload_margin) / 8)
                .max(probe_time - now)
                .min(MAX_CHECK_INTERVAL.get_value());
            select(suspicion_raised, self.runtime.sleep(interval)).await;
        }
    }

    fn start_probe(self: &Arc<Self>, node: &Arc<Node>) {
        let start = self.runtime.now();
        let start_silence =
            |state: &mut NodeState| state.silence.is_none().then(|| state.start_silence(start));
        if self.update_node(node.id, start_silence).is_none() {
            return;
        }
        let (nodes, node) = (self.clone(), node.clone());
        self.runtime.spawn(async move {
            let result = tokio::select! {
                biased;
                result = nodes.cluster.get_rpc().call(&node.address, &ProbeStorage, PROBE_TIMEOUT.get_value()) => result,
                never = nodes.watch_silence(&node) => match never {},
            };
            let error = result.map_or_else(Some, |id| (id != node.id).then_some(Error::WrongNode));
            if error.is_none() {
                nodes.end_silence(&node);
            }
            nodes.record_outcome(&node, start, error.as_ref());
            let next_probe = nodes.runtime.now() + PROBE_INTERVAL.get_value();
            nodes.update_node(node.id, |state| {
                state.silence = None;
                state.next_probe = next_probe;
            });
        });
    }

    /// Suspects `node` whenever nothing has arrived from it for too long.
    async fn watch_silence(&self, node: &Node) -> Infallible {
        loop {
            let (silence, busy_until) =
                self.update_node(node.id, |state| (state.silence, state.busy_until));
            let mut silence = silence.expect("a probe is running");
            for check_count in 1.. {
                let interval =
                    MIN_CHECK_INTERVAL.get_value().max((self.runtime.now() - silence.start) / 16);
                self.runtime.sleep(interval).await;
                if self.has_received_since(node, silence.start) {
                    break;
                }
                if check_count >= SILENT_CHECK_COUNT
                    && silence.suspicion_time.is_none()
                    && self.is_suspicious(silence, busy_until)
                {
                    silence.suspicion_time = Some(self.runtime.now());
                    self.update_node(node.id, |state| state.silence = Some(silence));
                    self.suspect(node, Health::Silent);
                }
            }
            self.end_silence(node);
        }
    }

    fn is_suspicious(&self, silence: Silence, busy_until: Instant) -> bool {
        let (map, now) = (self.cluster.get_map(), self.runtime.now());
        let State { nodes, policy, .. } = &*self.state.lock();
        let min_end = silence.start + MIN_CHECK_INTERVAL.get_value() * (SILENT_CHECK_COUNT - 1);
        if now
            < min_end.max(busy_until + MIN_CHECK_INTERVAL.get_value())
                + policy.get_margin(silence.start)
        {
            return false;
        }
        // This reveals a saturated link before the estimates do.
        let overdue_nodes = nodes.iter().filter(|(_, node)| {
            let is_overdue = match silence.bulk_class {
                Some(_) => (node.bulk_starts.iter().find_map(Weak::upgrade))
                    .is_some_and(|start| *start <= silence.start),
                // A short request also waits for a slow disk, which delays no probe.
                None => node
                    .silence
                    .is_some_and(|other| now - other.start >= MIN_CHECK_INTERVAL.get_value()),
            };
            node.suspicion.is_none() && is_overdue
        });
        let domains = overdue_nodes.filter_map(|(id, _)| Some(&map.nodes.get(id)?.failure_domain));
        silence
            .bulk_class
            .is_none_or(|class| now - silence.start >= policy.get_gap_limit(class, now))
            && domains.collect::<FxHashSet<_>>().len() <= MAX_FAULTY_DOMAIN_COUNT
    }

    /// Bytes have arrived from `node` during a probe.
    fn end_silence(&self, node: &Node) {
        let (now, domain) = (self.runtime.now(), &node.failure_domain);
        let Some(Silence { start, bulk_class, suspicion_time }) =
            self.update_node(node.id, |state| state.silence)
        else {
            return;
        };
        // The queue can consist of the responses to abandoned requests, which nothing else reports.
        self.report_traffic(node.id, now - start);
        let State { nodes, policy, .. } = &mut *self.state.lock();
        let node = nodes.entry(node.id).or_default();
        policy.record_silence(domain, now - start, now);
        if suspicion_time.is_some() {
            policy.record_false_alarm(now - start, now);
        }
        if bulk_class.is_some() {
            // The gap ends at the suspicion, so that a node that was paused adds no outlier.
            policy.record_gap(suspicion_time.unwrap_or(now) - start, now);
        }
        node.suspicion.take_if(|health| *health == Health::Silent);
        node.start_silence(now);
    }

    fn record_outcome(&self, node: &Node, start: Instant, error: Option<&Error>) {
        let now = self.runtime.now();
        match error {
            // The probe decides whether the node is silent.
            Some(Error::Timeout) => {}
            Some(Error::Unreachable(_) | Error::WrongNode) => self.suspect(node, Health::Down),
            _ => self.update_node(node.id, |state| {
                self.outage.record_response(node.id);
                state.suspicion = None;
                state.last_response = Some(now);
                state.latest_answered_start = state.latest_answered_start.max(start);
                if let Some(Error::Disk(_)) = error {
                    state.impaired_until = now + DISK_PENALTY.get_value();
                }
            }),
        }
        match error {
            None => self.report_traffic(node.id, now - start),
            Some(Error::Posix(Errno::NoSpace)) => self.set_full(node.id, true),
            Some(_) => {}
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

    fn has_received_since(&self, node: &Node, time: Instant) -> bool {
        self.cluster.get_rpc().has_received_since(&node.address, time)
    }

    fn update_node<T>(&self, node: NodeId, update: impl FnOnce(&mut NodeState) -> T) -> T {
        update(self.state.lock().nodes.entry(node).or_default())
    }
}
