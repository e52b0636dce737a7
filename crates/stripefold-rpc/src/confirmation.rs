//! Reads that ask the followers for their term beside the leader, which saves the leader's own round
//! trip to them. See journal/confirmed-reads.md.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use stripefold_platform::Instant;
use stripefold_protocol::confirmation::{GetFollowedTerm, Unconfirmed, UnconfirmedReply};
use stripefold_protocol::{Feature, NodeId, RaftGroupId, Request, Result, ShardId};

use crate::ClusterClient;

/// After the leader's reply, a call waits as long again for the followers, but at most this long.
const MAX_CONFIRMATION_DELAY: Duration = Duration::from_millis(50);

impl ClusterClient {
    /// Like [`Self::call_leader`], for a linearizable read.
    pub fn query_leader<'a, R: Request + Clone>(
        &'a self,
        shard: ShardId,
        request: &'a R,
        deadline: Instant,
    ) -> BoxFuture<'a, Result<R::Response>> {
        // The erased type keeps the futures of the callers within the compiler's recursion limit.
        Box::pin(self.run_query(shard, request, deadline))
    }

    async fn run_query<R: Request + Clone>(
        &self,
        shard: ShardId,
        request: &R,
        deadline: Instant,
    ) -> Result<R::Response> {
        let call = self.state.quorum_calls.count_call();
        if Unconfirmed::<R>::IS_SUPPORTED
            && !self.get_settings().leader_lease_reads
            && self.can_call_replicas(shard.into(), &call)
            && let Some(followers) = self.choose_followers(shard.into())
        {
            let request = Unconfirmed(request.clone());
            let result = self.confirm_read(shard.into(), &request, followers, deadline).await?;
            let outcome = if result.is_some() { "confirmed" } else { "repeated" };
            metrics::counter!("stripefold_rpc_quorum_reads_total", "outcome" => outcome)
                .increment(1);
            if let Some(result) = result {
                return result;
            }
        }
        self.call_leader(shard, request, deadline).await
    }

    /// One more than a majority needs, so that a slow follower delays no read.
    fn choose_followers(&self, group: RaftGroupId) -> Option<Vec<NodeId>> {
        let map = Some(self.get_map()).filter(|map| map.supports(Feature::Verifications))?;
        let (leader, replicas) = (self.get_leader_hint(group)?, map.get_replicas(group));
        let is_usable = |id: &NodeId| {
            *id != leader
                && map.nodes.get(id).is_some_and(|node| node.is_up)
                && !self.is_node_congested(*id)
                && !self.is_node_suspected(*id)
        };
        let mut followers = Vec::from_iter(replicas.iter().copied().filter(is_usable));
        let first_index = self.get_runtime().generate_index(followers.len());
        followers.rotate_left(first_index);
        followers.sort_by_key(|id| map.policy.slow_nodes.contains(id));
        let required_count = replicas.len() / 2;
        followers.truncate(required_count + 1);
        (followers.len() >= required_count).then_some(followers)
    }

    /// Returns `None` if `followers` do not confirm the leader's reply in time.
    async fn confirm_read<R: Request>(
        &self,
        group: RaftGroupId,
        request: &Unconfirmed<R>,
        followers: Vec<NodeId>,
        deadline: Instant,
    ) -> Result<Option<Result<R::Response>>> {
        let (runtime, term_request) = (self.get_runtime(), GetFollowedTerm(group));
        let (start, timeout) = (runtime.now(), self.get_settings().election_timeout);
        let mut calls = FuturesUnordered::from_iter(
            followers.into_iter().map(|node| self.call_node(node, &term_request, timeout)),
        );
        let (mut read, mut terms) = (pin!(self.call_leader(group, request, deadline)), Vec::new());
        let UnconfirmedReply { claim, result } = loop {
            tokio::select! {
                biased;
                reply = &mut read => break reply?,
                Some(term) = calls.next() => terms.extend(term),
            }
        };
        let wait_end = runtime.now() + (runtime.now() - start).min(MAX_CONFIRMATION_DELAY);
        while !claim.is_confirmed_by(&terms) {
            let Ok(Some(term)) = runtime.run_until(wait_end, calls.next()).await else {
                return Ok(None);
            };
            terms.extend(term);
        }
        Ok(Some(result))
    }
}
