//! Finds the leader of a Raft group and sends requests to it.
//!
//! While the leader is unknown or suspected, the waiting calls take turns to send their request to
//! the next replica. The rate of these probes is limited per group, so it does not grow with the
//! number of calls, and the first answer that names a leader releases all of them. The rate falls
//! during a search, because the probes of all clients can keep overloaded replicas from electing.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use stripefold_platform::{Backoff, Instant};
use stripefold_protocol::{Error, NodeId, RaftGroupId, Request, Result, ShardId};
use tokio::sync::Notify;

use crate::ClusterClient;
use crate::client_connection::PING_DELAY;
use crate::quorum::TicketBackoff;

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(10);
pub(crate) const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct LeaderRoute {
    leader: Mutex<Option<NodeId>>,
    /// Unlike a `watch` channel, it wakes its waiters in a deterministic order.
    leader_change: Notify,
    probes: Mutex<Probes>,
    pub ticket_backoff: TicketBackoff,
}

#[derive(Default)]
struct Probes {
    /// The first probe since the last answer of a leader.
    search_start: Option<Instant>,
    next_time: Instant,
    count: usize,
    last_answer_time: Instant,
}

impl LeaderRoute {
    pub fn has_leader(&self, node: NodeId) -> bool {
        *self.leader.lock() == Some(node)
    }

    pub fn set_leader(&self, leader: NodeId) {
        if self.leader.lock().replace(leader) != Some(leader) {
            self.leader_change.notify_waiters();
        }
    }

    fn record_answer(&self, leader: NodeId, now: Instant) {
        self.set_leader(leader);
        let probes = &mut *self.probes.lock();
        *probes = Probes { count: probes.count, last_answer_time: now, ..Probes::default() };
    }

    pub fn get_last_answer_time(&self) -> Instant {
        self.probes.lock().last_answer_time
    }

    fn forget_leader(&self, node: NodeId) {
        if self.leader.lock().take_if(|leader| *leader == node).is_some() {
            self.leader_change.notify_waiters();
        }
    }

    /// Returns the replica to probe, if it is time for a probe and a replica is eligible.
    fn claim_probe(
        &self,
        now: Instant,
        replicas: &[NodeId],
        is_eligible: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let Probes { search_start, next_time, count: probe_count, .. } = &mut *self.probes.lock();
        if now < *next_time {
            return None;
        }
        let mut candidates = (0..replicas.len()).map(|_| {
            *probe_count += 1;
            replicas[*probe_count % replicas.len()]
        });
        let replica = candidates.find(|replica| is_eligible(*replica))?;
        search_start.take_if(|_| now - *next_time > 2 * MAX_PROBE_INTERVAL);
        let interval = (now - *search_start.get_or_insert(now)) / 2;
        *next_time = now + interval.clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
        Some(replica)
    }
}

/// When one call may next be sent to each node. `None` while an attempt is outstanding.
#[derive(Default)]
struct RetryTimes(Vec<(NodeId, Option<Instant>)>);

impl RetryTimes {
    fn get(&self, node: NodeId) -> Option<Instant> {
        let entry = self.0.iter().find(|(candidate, _)| *candidate == node);
        entry.map_or(Some(Instant::default()), |(_, time)| *time)
    }

    fn is_due(&self, node: NodeId, now: Instant) -> bool {
        self.get(node).is_some_and(|time| time <= now)
    }

    fn set(&mut self, node: NodeId, time: Option<Instant>) {
        self.0.retain(|(candidate, _)| *candidate != node);
        self.0.push((node, time));
    }
}

impl ClusterClient {
    /// The last known leader; at first the map's preferred leader. `None` during a search.
    pub fn get_leader_hint(&self, group: RaftGroupId) -> Option<NodeId> {
        *self.get_route(group).leader.lock()
    }

    pub fn note_leader(&self, group: RaftGroupId, leader: NodeId) {
        self.get_route(group).set_leader(leader);
    }

    /// Repeats `request` on transient errors until `deadline`, then returns the last one. The
    /// request can be outstanding on several replicas at once.
    pub async fn call_leader<R: Request>(
        &self,
        group: impl Into<RaftGroupId>,
        request: &R,
        deadline: Instant,
    ) -> Result<R::Response> {
        let group = group.into();
        self.call_until(group, request, deadline, group.to_shard()).await
    }

    /// Ends early during an outage of `monitored_shard`.
    pub(crate) async fn call_until<R: Request>(
        &self,
        group: RaftGroupId,
        request: &R,
        deadline: Instant,
        monitored_shard: Option<ShardId>,
    ) -> Result<R::Response> {
        let runtime = self.get_runtime();
        let (route, start) = (self.get_route(group), runtime.now());
        let mut attempts = FuturesUnordered::new();
        let mut retry_times = RetryTimes::default();
        let mut backoff = Backoff::new(MIN_RETRY_DELAY, MAX_PROBE_INTERVAL);
        let mut last_error = None;
        let mut used_relay = None;
        loop {
            self.get_rpc().check_own_certificate()?;
            if let Some(shard) = monitored_shard {
                self.check_outage(shard).await?;
            }
            let now = runtime.now();
            if now >= deadline {
                monitored_shard.inspect(|shard| self.record_timeout(*shard, start));
                // If nothing was sent, the cause is that the map is missing.
                let map_error = || self.get_last_map_error().filter(|_| attempts.is_empty());
                return Err(last_error.or_else(map_error).unwrap_or(Error::Timeout));
            }
            let leader_change = route.leader_change.notified();
            let leader = *route.leader.lock();
            let address = leader.and_then(|node| self.get_address(node).ok());
            let leader = leader.filter(|_| address.is_some());
            let is_searching = leader.is_none_or(|node| {
                now - start >= MIN_PROBE_INTERVAL && self.is_node_suspected(node)
            });
            // An attempt that is outstanding on a broken link must not block one through a relay.
            let relay = leader.and_then(|node| Some((node, self.find_relay(node)?)));
            if let Some((node, _)) = relay.filter(|_| relay != used_relay) {
                retry_times.set(node, Some(now));
                used_relay = relay;
            }
            let check_interval = ((now - start) / 8).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
            let target = leader.filter(|node| retry_times.is_due(*node, now)).or_else(|| {
                let map = is_searching.then(|| self.get_map())?;
                let is_eligible = |node| retry_times.is_due(node, now);
                route.claim_probe(now, map.get_replicas(group), is_eligible)
            });
            if let Some(node) = target {
                retry_times.set(node, None);
                attempts.push(async move {
                    (node, now, self.call_node(node, request, deadline - runtime.now()).await)
                });
            }

            let will_search = is_searching
                || address.is_some_and(|address| self.get_rpc().is_already_suspected(&address));
            let check_time = now + if will_search { check_interval } else { PING_DELAY };
            let retry_time = leader.and_then(|node| retry_times.get(node)).unwrap_or(check_time);
            let wake_time = check_time.min(retry_time).min(deadline);
            let (node, attempt_start, result) = tokio::select! {
                biased;
                Some(attempt) = attempts.next() => attempt,
                () = leader_change => continue,
                () = runtime.sleep_until(wake_time) => continue,
            };
            match result {
                Err(error) if error.is_transient() => {
                    self.update_route(&route, node, &error);
                    // The delay of a search stays short, so that a new leader is used at once.
                    let max_delay =
                        if error == Error::Busy { MAX_RETRY_DELAY } else { check_interval };
                    let delay = runtime.add_jitter(backoff.record_failure().min(max_delay));
                    retry_times.set(node, Some(runtime.now() + delay));
                    // The deadline cuts a late attempt short, which must not hide why connections fail.
                    let is_cut_short =
                        error == Error::Timeout && attempt_start - start > deadline - attempt_start;
                    if !is_cut_short || !matches!(last_error, Some(Error::Unreachable(_))) {
                        last_error = Some(error);
                    }
                }
                result => {
                    route.record_answer(node, runtime.now());
                    return result;
                }
            }
        }
    }

    fn update_route(&self, route: &LeaderRoute, node: NodeId, error: &Error) {
        match *error {
            Error::Busy | Error::Timeout => {}
            Error::NotLeader { leader: Some(leader) } if self.get_address(leader).is_ok() => {
                if self.is_node_suspected(leader) {
                    self.report_unreachable_leader(leader, node);
                }
                // Followers name a dead leader until their election starts.
                if self.is_node_suspected(leader) {
                    route.forget_leader(node);
                } else {
                    route.set_leader(leader);
                }
            }
            _ => route.forget_leader(node),
        }
    }

    pub(crate) fn get_route(&self, group: RaftGroupId) -> Arc<LeaderRoute> {
        if let Some(route) = self.state.routes.read().get(&group) {
            return route.clone();
        }
        let preferred_leader = self.get_map().get_replicas(group).first().copied();
        let leader = Mutex::new(preferred_leader);
        let route = Arc::new(LeaderRoute {
            leader,
            leader_change: Notify::new(),
            probes: Mutex::default(),
            ticket_backoff: TicketBackoff::default(),
        });
        self.state.routes.write().entry(group).or_insert(route).clone()
    }
}
