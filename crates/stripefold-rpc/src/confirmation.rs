//! Reads that ask the followers for their term beside the leader, which saves the leader's own round
//! trip to them. See journal/confirmed-reads.md.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::confirmation::{GetFollowedTerm, Unconfirmed, UnconfirmedReply};
use stripefold_protocol::{Feature, NodeId, RaftGroupId, Request, Result, ShardId};

use crate::ClusterClient;

/// If the followers are this late after the leader, the read is also sent in the ordinary way.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(50);
/// An older estimate counts as 0, so that its node is tried again.
const ESTIMATE_LIFETIME: Duration = Duration::from_secs(60);

/// The moving average of each node's latency for `GetFollowedTerm`, with the time of its last sample.
#[derive(Default)]
pub(crate) struct FollowerLatencies(Mutex<FxHashMap<NodeId, (Duration, Instant)>>);

impl FollowerLatencies {
    fn get_estimate(&self, node: NodeId, now: Instant) -> Duration {
        let estimate = self.0.lock().get(&node).copied();
        estimate.filter(|(_, time)| now - *time < ESTIMATE_LIFETIME).unwrap_or_default().0
    }

    fn record_latency(&self, node: NodeId, latency: Duration, now: Instant) {
        let previous = self.get_estimate(node, now);
        let estimate = if previous.is_zero() { latency } else { (3 * previous + latency) / 4 };
        self.0.lock().insert(node, (estimate, now));
    }
}

impl ClusterClient {
    /// Like [`Self::call_leader`], for a linearizable read.
    pub fn query_leader<'a, R: Request + Clone>(
        &'a self,
        shard: ShardId,
        request: &'a R,
        deadline: Instant,
    ) -> BoxFuture<'a, Result<R::Response>> {
        // The erased type keeps the futures of the callers within the compiler's recursion limit.
        Box::pin(async move {
            let (group, call) = (RaftGroupId::from(shard), self.state.quorum_calls.count_call());
            if Unconfirmed::<R>::IS_SUPPORTED
                && !self.get_settings().leader_lease_reads
                && self.can_call_replicas(group, &call)
                && let Some(followers) = self.choose_followers(group)
            {
                return Box::pin(self.confirm_read(group, request, followers, deadline)).await;
            }
            self.call_leader(group, request, deadline).await
        })
    }

    /// The fastest ones, and one more than a majority needs, so that a pause of one delays no read.
    fn choose_followers(&self, group: RaftGroupId) -> Option<Vec<NodeId>> {
        let map = Some(self.get_map()).filter(|map| map.supports(Feature::UnconfirmedReads))?;
        let (leader, replicas) = (self.get_leader_hint(group)?, map.get_replicas(group));
        let is_usable = |id: &NodeId| {
            *id != leader
                && map.nodes.get(id).is_some_and(|node| node.is_up)
                && !self.is_node_congested(*id)
                && !self.is_node_suspected(*id)
        };
        let mut followers = Vec::from_iter(replicas.iter().copied().filter(is_usable));
        let (latencies, now) =
            (&self.state.quorum_calls.follower_latencies, self.get_runtime().now());
        followers.sort_by_cached_key(|id| {
            (map.policy.slow_nodes.contains(id), latencies.get_estimate(*id, now))
        });
        let required_count = replicas.len() / 2;
        followers.truncate(required_count + 1);
        (followers.len() >= required_count).then_some(followers)
    }

    async fn confirm_read<R: Request + Clone>(
        &self,
        group: RaftGroupId,
        request: &R,
        followers: Vec<NodeId>,
        deadline: Instant,
    ) -> Result<R::Response> {
        let (runtime, unconfirmed) = (self.get_runtime(), Unconfirmed(request.clone()));
        let mut read = pin!(self.call_leader(group, &unconfirmed, deadline));
        let calls = followers.into_iter().map(|node| self.fetch_followed_term(node, group));
        let (mut calls, mut terms) = (FuturesUnordered::from_iter(calls), Vec::new());
        let UnconfirmedReply { claim, result } = loop {
            tokio::select! {
                biased;
                reply = &mut read => break reply?,
                Some(term) = calls.next() => terms.extend(term),
            }
        };
        let mut confirmation = pin!(async {
            while !claim.is_confirmed_by(&terms) {
                terms.extend(calls.next().await?);
            }
            Some(())
        });
        let is_pending =
            match runtime.run_with_timeout(CONFIRMATION_TIMEOUT, &mut confirmation).await {
                Ok(Some(())) => return result,
                outcome => outcome.is_err(),
            };
        metrics::counter!("stripefold_rpc_repeated_reads_total").increment(1);
        tokio::select! {
            biased;
            Some(()) = confirmation, if is_pending => result,
            result = self.call_leader(group, request, deadline) => result,
        }
    }

    async fn fetch_followed_term(&self, node: NodeId, group: RaftGroupId) -> Result<(NodeId, u64)> {
        let (runtime, start) = (self.get_runtime(), self.get_runtime().now());
        // A call that is dropped would have taken longer, by an unknown time.
        let mut latency_factor = scopeguard::guard(2, |factor: u32| {
            let now = runtime.now();
            self.state.quorum_calls.follower_latencies.record_latency(
                node,
                factor * (now - start),
                now,
            );
        });
        let timeout = self.get_settings().election_timeout;
        let result = self.call_node(node, &GetFollowedTerm(group), timeout).await;
        *latency_factor = 1;
        result
    }
}
