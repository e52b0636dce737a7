//! Calls that return as soon as a majority of the replicas has acknowledged their log entry, half a
//! round trip before the leader's reply.

use std::pin::pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use metrics::{Counter, counter};
use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::acknowledgement::{Acknowledgement, Ticket, WaitForAcknowledgement};
use stripefold_protocol::latency::LatencyClass;
use stripefold_protocol::{RaftGroupId, Request, Result, ShardId, decode};

use crate::ClusterClient;
use crate::confirmation::FollowerLatencies;

/// A process with more concurrent calls is limited by throughput, which the extra messages lower.
const MAX_CONCURRENT_CALL_COUNT: usize = 8;
const MAX_SKIPPED_CALL_COUNT: u32 = 64;
/// Later sessions of a shard use tickets only within a series of calls, where the gains add up. The
/// single calls of 2,000 clients otherwise more than double the requests (journal/tail-latency.md).
const MAX_UNRESTRICTED_SESSION_RANK: u64 = 32;
const MIN_SERIES_LENGTH: u32 = 4;
const MAX_SERIES_GAP: Duration = Duration::from_millis(10);

pub(crate) struct QuorumCalls {
    outstanding_count: AtomicUsize,
    early_replies: Counter,
    ordinary_replies: Counter,
    pub follower_latencies: FollowerLatencies,
}

impl Default for QuorumCalls {
    fn default() -> Self {
        let register = |reply| counter!("stripefold_rpc_quorum_calls_total", "reply" => reply);
        Self {
            outstanding_count: AtomicUsize::new(0),
            early_replies: register("early"),
            ordinary_replies: register("ordinary"),
            follower_latencies: FollowerLatencies::default(),
        }
    }
}

pub(crate) struct CallGuard<'a> {
    calls: &'a QuorumCalls,
    /// The calls that were outstanding when this one began.
    earlier_count: usize,
}

impl QuorumCalls {
    pub fn count_call(&self) -> CallGuard<'_> {
        CallGuard { calls: self, earlier_count: self.outstanding_count.fetch_add(1, Relaxed) }
    }
}

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        self.calls.outstanding_count.fetch_sub(1, Relaxed);
    }
}

/// Skips exponentially more calls while a group's acknowledgements gain nothing.
#[derive(Default)]
pub(crate) struct TicketBackoff(Mutex<BackoffCounts>);

#[derive(Default)]
struct BackoffCounts {
    remaining_count: u32,
    next_count: u32,
    /// The number of consecutive calls that have started soon after the end of their predecessor.
    series_length: u32,
    last_end_time: Instant,
}

impl TicketBackoff {
    fn admit_call(&self, session_rank: u64, now: Instant) -> bool {
        let mut counts = self.0.lock();
        let is_in_series = now - counts.last_end_time <= MAX_SERIES_GAP;
        counts.series_length =
            if is_in_series { counts.series_length.saturating_add(1) } else { 0 };
        if session_rank > MAX_UNRESTRICTED_SESSION_RANK && counts.series_length < MIN_SERIES_LENGTH
        {
            return false;
        }
        let is_admitted = counts.remaining_count == 0;
        counts.remaining_count = counts.remaining_count.saturating_sub(1);
        is_admitted
    }

    fn record_outcome(&self, has_returned_early: bool) {
        let mut counts = self.0.lock();
        (counts.remaining_count, counts.next_count) = match has_returned_early {
            true => (0, 0),
            // Concurrent calls fail for one reason.
            false if counts.remaining_count > 0 => return,
            false => (counts.next_count, (2 * counts.next_count + 1).min(MAX_SKIPPED_CALL_COUNT)),
        };
    }
}

impl ClusterClient {
    /// Like [`Self::call_leader`], for a request that becomes one log entry. `build_request` gets
    /// a ticket if the acknowledgements are worth their messages.
    pub async fn call_quorum<R: Request>(
        &self,
        shard: ShardId,
        session_rank: u64,
        build_request: impl FnOnce(Option<Ticket>) -> R,
        deadline: Instant,
    ) -> Result<R::Response> {
        let (group, calls) = (RaftGroupId::from(shard), &self.state.quorum_calls);
        let (route, guard) = (self.get_route(group), calls.count_call());
        let is_worthwhile = self.can_call_replicas(group, &guard)
            && route.ticket_backoff.admit_call(session_rank, self.get_runtime().now());
        let ticket = is_worthwhile.then(|| Ticket(self.get_runtime().generate_u64()));
        let request = build_request(ticket);
        let early_reply = async { self.collect_acknowledgements(group, ticket?).await };
        let mut is_early = false;
        let call = async {
            tokio::select! {
                biased;
                result = self.call_leader(shard, &request, deadline) => result,
                Some(response) = early_reply => {
                    is_early = true;
                    decode(&response)
                }
            }
        };
        let result = self.measure_leader_call(shard, LatencyClass::Mutation, pin!(call)).await;
        route.ticket_backoff.0.lock().last_end_time = self.get_runtime().now();
        if ticket.is_some() {
            route.ticket_backoff.record_outcome(is_early);
            if is_early { &calls.early_replies } else { &calls.ordinary_replies }.increment(1);
        }
        result
    }

    /// True if a shorter latency of `call` is worth messages to the followers.
    pub(crate) fn can_call_replicas(&self, group: RaftGroupId, call: &CallGuard<'_>) -> bool {
        call.earlier_count < MAX_CONCURRENT_CALL_COUNT && self.is_latency_critical(group)
    }

    /// True if this client may spend requests to save round trips to the leader of `group`.
    pub fn is_latency_critical(&self, group: RaftGroupId) -> bool {
        self.is_leader_distant(group)
            && !self.get_leader_hint(group).is_some_and(|leader| self.is_node_congested(leader))
            // Those requests would bypass the authorizer.
            && !self.get_rpc().get_scope().is_restricted()
    }

    fn is_leader_distant(&self, group: RaftGroupId) -> bool {
        let address = self.get_leader_hint(group).and_then(|leader| self.get_address(leader).ok());
        let round_trip = address.and_then(|address| self.get_rpc().get_min_round_trip(&address));
        round_trip.is_some_and(|time| time >= self.get_settings().early_reply_round_trip)
    }

    /// Returns the encoded response once the entry of `ticket` is committed.
    async fn collect_acknowledgements(&self, group: RaftGroupId, ticket: Ticket) -> Option<Bytes> {
        let (request, map) = (WaitForAcknowledgement { group, ticket }, self.get_map());
        let timeout = self.get_settings().election_timeout;
        let replicas = map.get_replicas(group).iter();
        let mut calls: FuturesUnordered<_> =
            replicas.map(|node| self.call_node(*node, &request, timeout)).collect();
        let mut acknowledgements = Vec::new();
        while let Some(result) = calls.next().await {
            acknowledgements.extend(result);
            if let Some(response) = find_committed_response(&acknowledgements) {
                return Some(response.clone());
            }
        }
        None
    }
}

/// Raft's commit condition. A repeated request gives one ticket several entries, whose
/// acknowledgements must not add up.
fn find_committed_response(acknowledgements: &[Acknowledgement]) -> Option<&Bytes> {
    acknowledgements.iter().find_map(|leader| {
        let reply = leader.early_reply.as_ref()?;
        let voters = reply.voters.iter().filter(|voter| {
            acknowledgements
                .iter()
                .any(|other| (other.node, other.entry) == (**voter, leader.entry))
        });
        (2 * voters.count() > reply.voters.len()).then_some(&reply.response)
    })
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::NodeId;
    use stripefold_protocol::acknowledgement::EarlyReply;
    use stripefold_protocol::history::EntryId;

    use super::*;

    /// Each follower is a node id, a term and an index. Node 1 leads 5 voters, with entry (7, 9).
    fn is_committed(followers: &[(u64, u64, u64)]) -> bool {
        let create_acknowledgement = |&(node, term, index): &(u64, u64, u64)| Acknowledgement {
            node: NodeId(node),
            entry: EntryId { term, index },
            early_reply: (node == 1).then(|| EarlyReply {
                response: Bytes::new(),
                voters: (1..=5).map(NodeId).collect(),
            }),
        };
        let replicas = followers.iter().chain(&[(1, 7, 9)]);
        find_committed_response(&Vec::from_iter(replicas.map(create_acknowledgement))).is_some()
    }

    #[test]
    fn only_distinct_voters_with_the_same_entry_form_a_majority() {
        assert!(is_committed(&[(2, 7, 9), (5, 7, 9)]));
        assert!(!is_committed(&[(2, 7, 9)]));
        for other in [(2, 7, 9), (6, 7, 9), (3, 8, 9), (3, 7, 10)] {
            assert!(!is_committed(&[(2, 7, 9), other]), "{other:?} was counted");
        }
    }
}
