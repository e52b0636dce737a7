//! A metadata node: a cluster member that runs a [`Leader`] for each shard that it leads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use stripefold_controller::Member;
use stripefold_platform::{NodePlatform, Task};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{ClusterConfig, Error, InodeId, NodeConfig, Result, ShardId};
use stripefold_raft::{Group, Leadership};
use stripefold_rpc::ClusterClient;
use stripefold_stripes::{ImageReader, PackStore};
use tokio::sync::{Notify, Semaphore};

use crate::clock::NodeClock;
use crate::guard::Guard;
use crate::leader::{Leader, MAX_COLD_READ_COUNT, MAX_LONG_READ_COUNT, StagingBudget};
use crate::routes::add_routes;
use crate::scope_routes::add_scope_routes;
use crate::shard_metrics::{ShardMetrics, ShardSample};
use crate::space::DiskSpaces;
use stripefold_shard::ShardState;

const MONITOR_INTERVAL: Tunable = Tunable::from_secs(1);
const CLOCK_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Serves requests until the process ends.
pub struct MetadataNode {
    member: Member<ShardState>,
    _tasks: [Task; 4],
}

impl MetadataNode {
    pub fn get_cluster(&self) -> &ClusterClient {
        self.member.get_cluster()
    }

    /// Call before the process exits, so that its shards need no election timeout.
    pub async fn hand_over_leadership(&self) {
        self.member.hand_over_leadership().await;
    }
}

pub struct Shards {
    pub member: Member<ShardState>,
    pub guard: Arc<Guard>,
    pub clock: Arc<NodeClock>,
    leaders: RwLock<FxHashMap<ShardId, Arc<Leader>>>,
    /// Signals a change in any shard. Unlike a `watch` channel, it wakes its waiters in a deterministic order.
    pub leadership_changed: Notify,
    pub disks: Arc<DiskSpaces>,
    pub cold_read_permits: Arc<Semaphore>,
    pub long_read_permits: Arc<Semaphore>,
    pub pack_store: Arc<PackStore>,
    pub image_reader: Arc<ImageReader>,
    pub staging_budget: Arc<StagingBudget>,
}

pub async fn start_metadata_node(
    platform: NodePlatform,
    cluster: ClusterConfig,
    node: NodeConfig,
) -> Result<MetadataNode> {
    let mut shards = None;
    let member = Member::start(platform.clone(), cluster, node, |member, router| {
        let pack_store = Arc::new(PackStore::new(member.get_cluster().clone()));
        let created = Arc::new_cyclic(|shards| Shards {
            guard: Arc::new(Guard::new(shards.clone(), member.get_cluster().clone())),
            member: member.clone(),
            clock: NodeClock::new(platform.runtime.clone(), member.get_cluster_clock().clone()),
            leaders: RwLock::default(),
            leadership_changed: Notify::new(),
            disks: Arc::new(DiskSpaces::new(platform.runtime.clone())),
            cold_read_permits: Arc::new(Semaphore::new(MAX_COLD_READ_COUNT)),
            long_read_permits: Arc::new(Semaphore::new(MAX_LONG_READ_COUNT)),
            image_reader: Arc::new(ImageReader::new(
                member.get_cluster().clone(),
                pack_store.clone(),
            )),
            pack_store,
            staging_budget: Arc::default(),
        });
        add_scope_routes(&created, router);
        add_routes(shards.insert(created), router);
    })
    .await?;
    let shards = shards.expect("a started member has added its routes");
    let runtime = platform.runtime.clone();
    let tasks = [
        runtime.spawn_scoped(shards.clock.cluster_clock.clone().maintain_time()),
        runtime.spawn_scoped(shards.clone().supervise_shards()),
        runtime.spawn_scoped(shards.clone().monitor_space()),
        runtime.spawn_scoped(shards.monitor_node(platform)),
    ];
    Ok(MetadataNode { member, _tasks: tasks })
}

impl Shards {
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
        let leader = Leader::start(shard, leadership.term, group, self);
        leaders.insert(shard, leader.clone());
        drop(leaders);
        Ok(leader)
    }

    /// Without other nodes' clocks, this node's own could move the shard's time ahead for good.
    fn has_clock_quorum(&self, group: &Group<ShardState>) -> bool {
        self.clock.has_quorum(group.get_status().members.voters.len())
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
    async fn supervise_shards(self: Arc<Self>) {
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
        self.clock.record_shard_time(group.read(|state, _, _| state.get_time()));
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

    async fn monitor_node(self: Arc<Self>, platform: NodePlatform) {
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
