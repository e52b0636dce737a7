//! Measures the load of each shard, and takes load from busy nodes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use stripefold_platform::{Instant, Worker};
use stripefold_protocol::controller::Administer;
use stripefold_protocol::{ClusterMap, NodeId, NodeKind, RaftGroupId, Result, ShardId};

use super::Leader;
use crate::member::BusyShards;
use crate::messages::{GetLeaderWork, LeaderWork, PROBE_TIMEOUT};
use crate::planning::administration::administer;
use crate::planning::load_balance::{
    ShardLoads, apply_swap, choose_shard_count, choose_swap, list_busy_shards,
};
use crate::planning::replicas::iterate_group_ids;
use crate::state::ClusterState;

/// Each decision needs two such periods with the same leaders.
const LOAD_PERIOD: Duration = Duration::from_secs(5);
/// The leader's CPU time for a log entry is about that of this many reads.
const READS_PER_ENTRY: u64 = 4;

/// The counters of all shards, each from its preferred leader.
struct Sample {
    time: Instant,
    shards: BTreeMap<RaftGroupId, (NodeId, LeaderWork)>,
}

impl Sample {
    fn has_preferred_leaders(&self, map: &ClusterMap) -> bool {
        let list_leader = |group| (group, map.get_replicas(group).first().copied());
        let leaders = self.shards.iter().map(|(group, (node, _))| (*group, Some(*node)));
        leaders.eq(iterate_group_ids(map).skip(1).map(list_leader))
    }

    /// Returns `None` if a shard has been added or has had an election since `earlier`.
    fn compute_loads(&self, earlier: &Self) -> Option<ShardLoads> {
        let seconds = (self.time - earlier.time).as_secs_f64();
        let compute_load = |(group, (_, end)): (&RaftGroupId, &(NodeId, LeaderWork))| {
            let (_, start) =
                earlier.shards.get(group).filter(|(_, start)| start.term == end.term)?;
            let entry_count = end.commit_index.checked_sub(start.commit_index)?;
            let read_count = end.read_count.checked_sub(start.read_count)?;
            let work = entry_count.saturating_add(read_count / READS_PER_ENTRY);
            Some((*group, (work as f64 / seconds) as u64))
        };
        self.shards.iter().map(compute_load).collect()
    }
}

impl Leader {
    pub(super) async fn balance_load(&self) -> Infallible {
        let runtime = self.cluster.get_runtime();
        let mut worker = Worker::new(runtime, "balance the load of the metadata nodes");
        let (mut last_sample, mut last_loads, mut busy_shards) = (None, None, Vec::new());
        loop {
            runtime.sleep(LOAD_PERIOD).await;
            let sample = self.sample_work(std::mem::take(&mut busy_shards)).await;
            let loads = (sample.as_ref().zip(last_sample.as_ref()))
                .and_then(|(sample, earlier)| sample.compute_loads(earlier));
            if let (Some(sample), Some(loads), Some(last_loads)) = (&sample, &loads, &last_loads) {
                let periods = [loads, last_loads];
                worker.record_result(self.move_load(sample, periods).await);
                let state = self.get_state();
                if sample.has_preferred_leaders(&state.map) {
                    busy_shards = list_busy_shards(&state.map, periods);
                }
            }
            metrics::gauge!("stripefold_controller_busy_shards").set(busy_shards.len() as f64);
            (last_sample, last_loads) = (sample, loads);
        }
    }

    /// Returns `None` during a failover or a transfer.
    async fn sample_work(&self, mut busy_shards: Vec<ShardId>) -> Option<Sample> {
        let state = self.get_state();
        // A tree that started there would lock its name until the shard returns.
        busy_shards.extend(BusyShards::iterate_unavailable_shards(&state.map));
        let time = self.cluster.get_runtime().now();
        let request = &GetLeaderWork { busy_shards };
        let query_node = |node| async move {
            let rows = self.cluster.call_node(node, request, PROBE_TIMEOUT).await;
            rows.into_iter().flatten().map(move |work| (work.group, (node, work)))
        };
        let nodes = state.iterate_nodes(NodeKind::Metadata).filter(|node| node.is_up);
        let rows = join_all(nodes.map(|node| query_node(node.id))).await.into_iter().flatten();
        let shards = rows.filter(|(group, _)| group.to_shard().is_some()).collect();
        Some(Sample { time, shards }).filter(|sample| sample.has_preferred_leaders(&state.map))
    }

    /// Adds shards for added nodes, or else swaps two leaders.
    async fn move_load(&self, sample: &Sample, periods: [&ShardLoads; 2]) -> Result<()> {
        let (settings, now) = (self.cluster.get_settings(), self.clock.read_time());
        let edit_draft = |draft: &mut ClusterState| {
            if !sample.has_preferred_leaders(&draft.map) {
                return Ok(());
            }
            if let Some(shard_count) = choose_shard_count(&draft.map, settings, periods) {
                let request = Administer::SetShardCount(shard_count);
                administer(draft, settings, &request, now, ClusterState::is_up)?;
                tracing::info!(shard_count, "adding shards to spread the load");
            } else if let Some(swap @ [busy_group, other_group]) = choose_swap(&draft.map, periods)
            {
                apply_swap(&mut draft.map, swap);
                tracing::info!(%busy_group, %other_group, "swapping two leaders to spread the load");
            }
            Ok(())
        };
        self.edit_state(edit_draft).await
    }
}
