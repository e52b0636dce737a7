//! The shards that a node hosts, with a [`Leader`] for each one that it leads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use stripefold_controller::Member;
use stripefold_platform::NodePlatform;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, InodeId, Result, ShardId};
use stripefold_raft::{Group, Leadership};
use stripefold_shard::ShardState;
use tokio::sync::Notify;

use crate::clock::NodeClock;
use crate::guard::Guard;
use crate::leader::{Leader, NodeResources};
use crate::shard_metrics::{ShardMetrics, ShardSample};
use crate::space::DiskSpaces;

const MONITOR_INTERVAL: Tunable = Tunable::from_secs(1);
const CLOCK_RETRY_DELAY: Duration = Duration::from_millis(50);

pub struct Shards {
    pub member: Member<ShardState>,
    pub resources: Arc<NodeResources>,
    leaders: RwLock<FxHashMap<ShardId, Arc<Leader>>>,
    /// Signals a change in any shard. Unlike a `watch` channel, it wakes its waiters in a deterministic order.
    pub leadership_changed: Notify,
}

impl Shards {
    pub fn new(member: &Member<ShardState>) -> Arc<Self> {
        let runtime = member.get_cluster().get_runtime();
        Arc::new_cyclic(|shards| Self {
            resources: Arc::new(NodeResources::new(
                member.get_cluster(),
                Guard::new(shards.clone(), member.get_cluster().clone()),
                NodeClock::new(runtime.clone(), member.get_cluster_clock().clone()),
                DiskSpaces::new(runtime.clone()),
                member.get_busy_shards().clone(),
            )),
            member: member.clone(),
            leaders: RwLock::default(),
            leadership_changed: Notify::new(),
        })
    }

    /// Starts the leader if this node has just been elected.
    pub fn get_leader(&self, shard: ShardId) -> Result<Arc<Leader>> {
        let find_leader = |leaders: &FxHashMap<_, Arc<Leader>>| {
            leaders.get(&shard).filter(|leader| leader.is_current()).cloned()
        };
        if let Some(leader) = find_leader(&self.leaders.read()) {
            return Ok(leader);
        }
        let mut leaders = self.leaders.write();
        if let Some(leader) = find_leader(&leaders) {
            return Ok(leader);
        }
        leaders.remove(&shard);
        let group = self.member.get_shard(shard)?;
        let receiver = group.watch_leadership();
        let leadership = *receiver.borrow();
        if !leadership.is_serving || receiver.has_changed().is_err() {
            return Err(Error::NotLeader { leader: leadership.leader });
        }
        if !self.has_clock_quorum(&group) {
            return Err(Error::NotLeader { leader: None });
        }
        let cluster = self.member.get_cluster().clone();
        let leader = Leader::start(shard, leadership.term, group, cluster, &self.resources);
        leaders.insert(shard, leader.clone());
        drop(leaders);
        Ok(leader)
    }

    /// Without other nodes' clocks, this node's own could move the shard's time ahead for good.
    fn has_clock_quorum(&self, group: &Group<ShardState>) -> bool {
        self.resources.clock.has_quorum(group.get_status().members.voters.len())
    }

    /// Like [`Self::get_leader`], but first waits for a running election. Callers that were refused
    /// at once would keep asking the very nodes that have to vote (journal/scale.md).
    pub async fn wait_for_election(&self, shard: ShardId) -> Result<Arc<Leader>> {
        if let Ok(leader) = self.get_leader(shard) {
            return Ok(leader);
        }
        let cluster = self.member.get_cluster();
        let is_settled = |leadership: Leadership| match leadership.leader {
            Some(leader) if leader == self.member.get_node_id() => leadership.is_serving,
            leader => leader.is_some_and(|leader| !cluster.is_node_suspected(leader)),
        };
        let leadership = self.member.get_shard(shard)?.watch_leadership();
        let runtime = cluster.get_runtime();
        let deadline = runtime.now() + cluster.get_settings().election_timeout / 2;
        loop {
            let changed = self.leadership_changed.notified();
            let current = *leadership.borrow();
            if is_settled(current) || runtime.run_until(deadline, changed).await.is_err() {
                return self.get_leader(shard);
            }
        }
    }

    /// Returns the running leaders among `shards`.
    pub fn find_leaders(&self, shards: &[ShardId]) -> Vec<(ShardId, Arc<Leader>)> {
        let leaders = self.leaders.read();
        let leaders = shards.iter().filter_map(|shard| Some((*shard, leaders.get(shard)?.clone())));
        leaders.filter(|(_, leader)| leader.is_current()).collect()
    }

    /// A leader has work to do, such as finishing transactions, before any request reaches it.
    pub async fn supervise_shards(self: Arc<Self>) {
        let mut hosted_shards = self.member.watch_shards();
        let runtime = self.member.get_cluster().get_runtime();
        loop {
            let groups: BTreeMap<_, _> = hosted_shards.borrow_and_update().clone();
            // A leader keeps its Raft host open, and a stopped host reports the end of a term later.
            self.leaders
                .write()
                .retain(|shard, leader| groups.contains_key(shard) && leader.is_current());
            let watch_group =
                |(shard, group)| runtime.spawn_scoped(self.clone().follow_leadership(shard, group));
            let _watchers: Vec<_> = groups.into_iter().map(watch_group).collect();
            if hosted_shards.changed().await.is_err() {
                return;
            }
        }
    }

    async fn follow_leadership(self: Arc<Self>, shard: ShardId, group: Group<ShardState>) {
        let mut leadership = group.watch_leadership();
        let cluster = self.member.get_cluster();
        self.resources.clock.record_shard_time(group.read(|state, _, _| state.get_time()));
        loop {
            let mut timeout = cluster.get_settings().election_timeout;
            while leadership.borrow().is_serving && !self.has_clock_quorum(&group) {
                let voters = group.get_status().members.voters.into_iter().collect();
                self.query_peers(voters, timeout).await;
                if !self.has_clock_quorum(&group) {
                    cluster.get_runtime().sleep(CLOCK_RETRY_DELAY).await;
                    timeout = (2 * timeout).min(cluster.get_settings().request_timeout);
                }
            }
            drop(self.get_leader(shard));
            self.leadership_changed.notify_waiters();
            if leadership.changed().await.is_err() {
                return;
            }
        }
    }

    fn sample_shards(&self) -> BTreeMap<ShardId, ShardSample> {
        let mut leaders = self.leaders.read().clone();
        leaders.retain(|_, leader| leader.is_current());
        let read_sample =
            |leader: &Leader| leader.read(|reader| (reader.get_statistics(), reader.index));
        leaders.iter().map(|(shard, leader)| (*shard, read_sample(leader))).collect()
    }

    pub async fn monitor_node(self: Arc<Self>, platform: NodePlatform) {
        let mut shard_metrics = ShardMetrics::default();
        loop {
            shard_metrics.export(self.sample_shards());
            let root_leader = self.find_leaders(&[InodeId::ROOT.get_shard()]).pop();
            let failure_count =
                root_leader.map_or(0, |(_, leader)| leader.count_schedule_failures());
            metrics::gauge!("stripefold_metadata_failing_snapshot_schedules")
                .set(failure_count as f64);
            platform.runtime.sleep(MONITOR_INTERVAL.get_value()).await;
        }
    }
}
