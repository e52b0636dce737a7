//! Fails the calls to a shard at once after it has had no leader for `request_timeout`. Otherwise the
//! calls that queue behind one directory lock would each wait that long.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::GetInodes;
use stripefold_protocol::{Error, NodeId, Result, ShardId};

use crate::{ClusterClient, FailedNodes};

/// Tells an outage from a request that a working leader took too long for.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);
/// The search for a leader ends after this many request timeouts without a call.
const IDLE_LIMIT_IN_REQUEST_TIMEOUTS: u32 = 3;

#[derive(Default)]
pub(crate) struct Outages {
    is_enabled: AtomicBool,
    /// False until the first timeout, so that calls take no lock.
    has_timed_out: AtomicBool,
    failed_nodes: FailedNodes,
    shards: Mutex<BTreeMap<ShardId, ShardOutage>>,
}

#[derive(Default)]
struct ShardOutage {
    /// A task searches for the leader.
    is_searching: bool,
    is_established: bool,
    /// The shard has answered since the last timeout, whatever the state of its nodes.
    has_answered: bool,
    last_call_time: Instant,
}

impl ClusterClient {
    /// For a mount. The retry loops of servers rely on calls that wait.
    pub fn enable_outage_detection(&self) {
        self.state.outages.is_enabled.store(true, Relaxed);
    }

    fn update_outage<T>(&self, shard: ShardId, update: impl FnOnce(&mut ShardOutage) -> T) -> T {
        update(self.state.outages.shards.lock().entry(shard).or_default())
    }

    fn list_replicas(&self, shard: ShardId) -> BTreeSet<NodeId> {
        self.get_map().get_replicas(shard.into()).iter().copied().collect()
    }

    /// A call that began at `start` has reached its deadline. It is no evidence for the time before
    /// the shard's last answer to another call.
    pub(crate) fn record_timeout(&self, shard: ShardId, start: Instant) {
        let outages = &self.state.outages;
        let last_answer_time = self.get_route(shard.into()).get_last_answer_time();
        let duration = self.get_runtime().now() - start.max(last_answer_time);
        // The caller has computed its deadline a moment before `start`.
        if outages.is_enabled.load(Relaxed)
            && duration >= self.get_settings().request_timeout.mul_f64(0.9)
        {
            outages.has_timed_out.store(true, Relaxed);
            self.start_leader_search(shard);
        }
    }

    /// Fails if the shard's outage is established, and no node of it has returned.
    pub(crate) async fn check_outage(&self, shard: ShardId) -> Result<()> {
        let outages = &self.state.outages;
        if !outages.has_timed_out.load(Relaxed) {
            return Ok(());
        }
        let replicas = self.list_replicas(shard);
        let list_failed_nodes = || &outages.failed_nodes.list_nodes(self) & &replicas;
        let lacks_majority =
            || !replicas.is_empty() && 2 * list_failed_nodes().len() >= replicas.len();
        let is_down = || {
            let lacks_majority = lacks_majority();
            self.update_outage(shard, |outage| {
                outage.is_established || lacks_majority && !outage.has_answered
            })
        };
        if !is_down() {
            return Ok(());
        }
        if Box::pin(outages.failed_nodes.probe_nodes(self, &list_failed_nodes())).await {
            // The calls wait for an election again.
            outages.shards.lock().values_mut().for_each(|outage| outage.is_established = false);
        }
        if !is_down() {
            return Ok(());
        }
        self.start_leader_search(shard);
        Err(Error::Unreachable(format!(
            "shard {shard} has no leader, and {} of its {} nodes do not answer",
            list_failed_nodes().len(),
            replicas.len()
        )))
    }

    fn start_leader_search(&self, shard: ShardId) {
        let was_searching = self.update_outage(shard, |outage| {
            outage.last_call_time = self.get_runtime().now();
            std::mem::replace(&mut outage.is_searching, true)
        });
        if !was_searching {
            self.get_runtime().spawn(self.clone().search_for_leader(shard));
        }
    }

    /// Establishes the outage, and ends it if a leader appears without a node's return.
    async fn search_for_leader(self, shard: ShardId) {
        let (runtime, outages) = (self.get_runtime(), &self.state.outages);
        let request_timeout = self.get_settings().request_timeout;
        let request = GetInodes { shard, inodes: Vec::new(), cache: Default::default() };
        let mut timeout = CONFIRMATION_TIMEOUT;
        let has_answered = loop {
            let result =
                self.call_until(shard.into(), &request, runtime.now() + timeout, None).await;
            let idle_time =
                runtime.now() - self.update_outage(shard, |outage| outage.last_call_time);
            let has_answered = !result.is_err_and(|error| error.is_transient());
            if has_answered || idle_time > request_timeout * IDLE_LIMIT_IN_REQUEST_TIMEOUTS {
                break has_answered;
            }
            outages.failed_nodes.probe_nodes(&self, &self.list_replicas(shard)).await;
            outages.shards.lock().values_mut().for_each(|outage| outage.has_answered = false);
            if !self
                .update_outage(shard, |outage| std::mem::replace(&mut outage.is_established, true))
            {
                tracing::warn!(%shard, "shard has no leader; its requests fail until it returns");
            }
            timeout = request_timeout;
        };
        let mut shards = outages.shards.lock();
        shards.insert(shard, ShardOutage { has_answered, ..Default::default() });
        // Only a search notices a node's return. Without one, the next failure would count as old.
        let searches = shards.iter().filter(|(_, outage)| outage.is_searching);
        let nodes = searches.flat_map(|(shard, _)| self.list_replicas(*shard)).collect();
        outages.failed_nodes.retain_nodes(&nodes);
    }
}
