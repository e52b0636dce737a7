//! The state that the tasks and groups of one host share, and its timer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use metrics::{Counter, counter};
use parking_lot::{Mutex, RwLock};
use stripefold_disk::Segments;
use stripefold_platform::{Disk, Instant, Runtime};
use stripefold_protocol::{NodeId, RaftGroupId, Result, Settings};
use stripefold_rpc::RpcClient;
use tokio::sync::{Notify, Semaphore};

use crate::acknowledgements::TicketTable;
use crate::apply::ApplyQueues;
use crate::checkpoint::CheckpointSignals;
use crate::group::GroupCore;
use crate::lifecycle::Lifecycle;
use crate::log_window::LogWindow;
use crate::log_writer::LogQueue;
use crate::snapshot_admission::SnapshotAdmission;
use crate::space::LogLimits;
use crate::state_store::StateStore;
use crate::transport::Peer;
use crate::witness::{Rollback, WitnessTable};

/// Shared evenly by the groups, once for cached entries and once for unapplied proposals.
const ENTRY_MEMORY_LIMIT: usize = 128 << 20;
const MAX_GROUP_ENTRY_MEMORY: usize = 16 << 20;

pub(crate) struct Node {
    pub id: NodeId,
    pub runtime: Runtime,
    /// For heartbeats and votes.
    pub rpc: RpcClient,
    /// For appends, snapshots and comparisons, which can occupy a connection for seconds.
    pub bulk_rpc: RpcClient,
    pub timing: Timing,
    pub disk: Arc<dyn Disk>,
    pub log_limits: LogLimits,
    pub comparison_interval: Duration,
    pub lifecycle: Arc<Lifecycle>,
    pub store: Arc<StateStore>,
    pub segments: Segments,
    /// The last scrub of the stores has failed.
    pub has_damaged_store: AtomicBool,
    pub log_queue: LogQueue,
    pub log_window: LogWindow,
    pub apply_queues: ApplyQueues,
    pub checkpoints: CheckpointSignals,
    pub tickets: TicketTable,
    pub witnesses: Mutex<WitnessTable>,
    pub recorded_rollback: Option<Rollback>,
    /// Includes removed groups, which keep their term and vote.
    pub groups: RwLock<BTreeMap<RaftGroupId, Arc<GroupCore>>>,
    pub group_count: AtomicUsize,
    pub peers: RwLock<BTreeMap<NodeId, Arc<Peer>>>,
    /// Signals an election deadline that is earlier than the next tick.
    pub timer_wakeup: Notify,
    /// Signals a new commit index in a group that this node leads.
    pub commit_advanced: Notify,
    /// Each request with Raft messages holds a clone while it is in flight.
    pub request_token: Arc<()>,
    pub snapshot_permits: Semaphore,
    pub snapshot_admission: SnapshotAdmission,
    pub counters: Counters,
}

pub(crate) struct Counters {
    pub proposals: Counter,
    pub refused_proposals: Counter,
    pub lease_reads: Counter,
    pub quorum_reads: Counter,
}

impl Counters {
    pub fn register() -> Self {
        Self {
            proposals: counter!("stripefold_raft_proposals_total"),
            refused_proposals: counter!("stripefold_raft_refused_proposals_total"),
            lease_reads: counter!("stripefold_raft_reads_total", "confirmation" => "lease"),
            quorum_reads: counter!("stripefold_raft_reads_total", "confirmation" => "quorum"),
        }
    }
}

/// How long a restarted node grants no vote. No setting changes it, because the earlier process
/// that granted a lease can have had other settings.
pub(crate) const MAX_LEASE: Duration = Duration::from_millis(200);

/// All Raft durations, as fractions of the `election_timeout` setting.
#[derive(Clone, Copy)]
pub(crate) struct Timing {
    pub election_timeout: Duration,
    /// Lost contacts and congestion extend the timeout up to this.
    pub max_election_timeout: Duration,
    pub heartbeat_interval: Duration,
    /// How long a heartbeat can bind a follower.
    pub max_lease: Duration,
    /// Zero without `leader_lease_reads`.
    pub granted_lease: Duration,
    /// Separates the candidacies of a group's followers.
    pub campaign_spacing: Duration,
}

impl Timing {
    pub fn new(settings: &Settings) -> Self {
        let election_timeout = settings.election_timeout;
        let max_lease = MAX_LEASE.min(election_timeout * 2 / 5);
        Self {
            election_timeout,
            max_election_timeout: election_timeout * 8,
            heartbeat_interval: election_timeout / 5,
            max_lease,
            granted_lease: if settings.leader_lease_reads { max_lease } else { Duration::ZERO },
            campaign_spacing: election_timeout / 12,
        }
    }

    /// All periodic work of a node falls on the same instants, so that an idle node wakes rarely.
    pub fn get_next_tick(&self, now: Instant) -> Instant {
        let interval = self.heartbeat_interval.as_nanos();
        Instant(Duration::from_nanos(((now.0.as_nanos() / interval + 1) * interval) as u64))
    }
}

impl Node {
    pub fn find_group(&self, id: RaftGroupId) -> Option<Arc<GroupCore>> {
        self.groups.read().get(&id).cloned()
    }

    pub fn list_groups(&self) -> Vec<Arc<GroupCore>> {
        self.groups.read().values().cloned().collect()
    }

    pub fn insert_group(&self, group: Arc<GroupCore>) {
        let mut groups = self.groups.write();
        groups.insert(group.id, group);
        self.group_count.store(groups.len(), Ordering::Relaxed);
    }

    pub fn find_peer(&self, id: NodeId) -> Option<Arc<Peer>> {
        self.peers.read().get(&id).cloned()
    }

    pub fn get_group_memory_limit(&self) -> usize {
        let group_count = self.group_count.load(Ordering::Relaxed).max(1);
        (ENTRY_MEMORY_LIMIT / group_count).min(MAX_GROUP_ENTRY_MEMORY)
    }

    pub fn spawn_task(&self, task: impl Future<Output = Result<()>> + Send + 'static) {
        self.runtime.spawn(self.lifecycle.supervise(task));
    }

    pub fn spawn_thread(
        &self,
        name: &str,
        task: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        self.runtime.spawn_thread(name, self.lifecycle.supervise(task));
    }

    /// Runs `job` where it may block on the disk. Its failure is fatal.
    pub async fn run_disk_job<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Node) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let node = self.clone();
        let result = self.runtime.run_blocking(move || job(&node)).await;
        result.inspect_err(|error| self.lifecycle.report_failure(error))
    }

    /// Also true while a peer is congested.
    pub fn is_congested(&self) -> bool {
        !self.rpc.get_congestion().get_max_delay().is_zero()
    }

    /// The lower median over the peers, since a slow or dead peer delays only its own answers.
    fn measure_queue_delay(&self, now: Instant) -> Duration {
        let measure_peer = |peer: &Arc<Peer>| {
            let round_trip = peer.round_trips.lock().estimate_round_trip(now)?;
            Some(round_trip.saturating_sub(self.rpc.get_min_round_trip(&peer.address)?))
        };
        let mut delays: Vec<_> = self.peers.read().values().filter_map(measure_peer).collect();
        delays.sort_unstable();
        delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    pub async fn run_timer(self: Arc<Self>) -> Result<()> {
        let mut deadline = self.runtime.now();
        let (mut was_late, mut period_end) = (false, deadline);
        loop {
            let _ = self.runtime.run_until(deadline, self.timer_wakeup.notified()).await;
            let now = self.runtime.now();
            // After a pause of this process, its peers' messages are still in the socket buffers.
            let is_late = !was_late && now - deadline > self.timing.heartbeat_interval;
            was_late = is_late;
            deadline = self.timing.get_next_tick(now);
            if std::mem::replace(&mut period_end, deadline) < deadline {
                self.rpc.get_congestion().end_period(self.measure_queue_delay(now));
                let write_start = self.log_queue.get_write_start();
                self.store.watchdog.advance_tick(self.timing.heartbeat_interval, write_start);
            }
            for group in self.list_groups() {
                let campaign_time =
                    group.update(&self, |replica| replica.tick(&self, now, is_late));
                deadline = campaign_time.map_or(deadline, |time| time.min(deadline));
            }
            self.tickets.remove_expired(now);
            self.log_queue.flush_idle_witnesses(&self, now);
        }
    }
}
