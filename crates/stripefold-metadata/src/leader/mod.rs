//! The leader of one shard for one Raft term: everything that needs a clock or the network.

mod access_times;
mod capture_context;
mod captures;
mod clients;
mod cold_reads;
mod contention;
mod early_collection;
mod early_replies;
mod exclusive;
mod file_leases;
mod garbage;
mod index_clock;
mod lock_queues;
mod lock_recalls;
mod log;
mod maintenance;
mod materialization;
mod pack_compaction;
mod packing;
mod partition_reports;
mod pin_requests;
mod quotas;
mod recovery;
mod removal;
mod scope_reads;
mod sessions;
mod snapshot_charges;
mod snapshot_schedules;
mod snapshot_trees;
mod split_conflicts;
mod staging_credits;
mod storage_isolation;
mod temporary_trees;
mod transactions;
mod tree_reads;
pub mod unstored_entries;
mod usage;

use std::collections::BTreeSet;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use stripefold_platform::{Runtime, Worker};
use stripefold_protocol::clients::DirectoryLoad;
use stripefold_protocol::metadata::{StripeState, Versioned};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, InodeId, Result, ShardId, StripeId, Timestamp};
use stripefold_raft::{Executor, Group, Leadership, TicketRequest};
use stripefold_rpc::ClusterClient;
use stripefold_stripes::ImageReader;
use tokio::sync::{Notify, Semaphore, SetOnce, watch};

pub use self::access_times::AccessQueue;
use self::cold_reads::ReadState;
pub use self::cold_reads::{MAX_COLD_READ_COUNT, MAX_LONG_READ_COUNT};
use self::contention::ContentionTracker;
use self::early_collection::EarlyCollection;
use self::early_replies::EarlyReplies;
use self::file_leases::FileLeases;
pub use self::garbage::send_deletion;
use self::lock_queues::LockQueues;
use self::materialization::Materializations;
use self::packing::Packing;
use self::sessions::SessionTimers;
pub use self::staging_credits::StagingBudget;
use self::transactions::Drivers;
use crate::clock::NodeClock;
use crate::node::Shards;
use crate::space::DiskSpaces;
use crate::stripe_states::confirm_stripe_states;
use stripefold_shard::{
    Command, LazyItem, Output, Reader, RecordStore, Reply, ShardState, TimedCommand,
};

/// How long a read waits for a locked entry before the client has to ask again.
const LOCKED_ENTRY_TIMEOUT: Tunable = Tunable::from_secs(1);
/// Between the checks of a condition that nothing signals.
const RETRY_DELAY: Tunable = Tunable::from_millis(50);
/// The deadline of one attempt to reach another shard.
const SHARD_CALL_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Leader {
    shard: ShardId,
    term: u64,
    group: Group<ShardState>,
    executor: Executor<ShardState>,
    leadership: watch::Receiver<Leadership>,
    /// Unlike `leadership`, it wakes the handlers of one connection in a deterministic order.
    term_ended: Arc<SetOnce<()>>,
    cluster: ClusterClient,
    runtime: Runtime,
    clock: Arc<NodeClock>,
    cold_read_permits: Arc<Semaphore>,
    long_read_permits: Arc<Semaphore>,
    pub guard: Arc<crate::guard::Guard>,
    scope_reads: Mutex<scope_reads::ScopeReads>,
    pub disks: Arc<DiskSpaces>,
    timers: Mutex<SessionTimers>,
    /// The group that takes new accesses.
    access_queue: AccessQueue,
    contention: Mutex<ContentionTracker>,
    drivers: Mutex<Drivers>,
    quota_ledgers: Mutex<quotas::QuotaLedgers>,
    usage_round_due: Notify,
    usage_propagation: usage::Propagation,
    unrenewed_counts: temporary_trees::UnrenewedCounts,
    schedule_failures: snapshot_schedules::ScheduleFailures,
    early_collection: EarlyCollection,
    pin_requests: pin_requests::PinRequests,
    /// The log index of each reply that waits for a revocation.
    delayed_replies: Mutex<Vec<Weak<u64>>>,
    early_replies: EarlyReplies,
    file_leases: FileLeases,
    packing: Packing,
    image_reader: Arc<ImageReader>,
    materializations: Mutex<Materializations>,
    storage_probe_lock: tokio::sync::Mutex<()>,
    staging_budget: Arc<StagingBudget>,
    /// The directories whose write lease is being recalled.
    recalls: Mutex<BTreeSet<InodeId>>,
    /// Also signals the end of a recall.
    entry_unlocked: Notify,
    lock_queues: Mutex<LockQueues>,
    fence_reports: Mutex<clients::FenceReports>,
    pub load_samples: clients::LoadSamples,
    name_search_lock: tokio::sync::Mutex<()>,
}

/// Continues in a task if it is dropped early. The entry is applied anyway, and without its events a
/// transaction would get no driver and a session no notification.
struct Proposal {
    leader: Arc<Leader>,
    completion: Option<BoxFuture<'static, Result<Output>>>,
}

impl Future for Proposal {
    type Output = Result<Output>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let completion = self.completion.as_mut().expect("the proposal has not completed");
        let result = ready!(completion.poll_unpin(context));
        self.completion = None;
        Poll::Ready(result)
    }
}

impl Drop for Proposal {
    fn drop(&mut self) {
        if let Some(completion) = self.completion.take() {
            self.leader.spawn(completion.map(drop));
        }
    }
}

impl Leader {
    pub fn start(shard: ShardId, term: u64, group: Group<ShardState>, node: &Shards) -> Arc<Self> {
        let cluster = node.member.get_cluster().clone();
        let term_ended = Arc::new(SetOnce::new());
        let stop_signal = term_ended.clone();
        let stop_executor = async move { *stop_signal.wait().await };
        let last_inode_id = group.read(|state, _, _| state.get_last_inode_id());
        node.clock.record_shard_time(group.read(|state, _, _| state.get_time()));
        let leader = Arc::new(Self {
            shard,
            term,
            leadership: group.watch_leadership(),
            executor: Executor::start(group.clone(), term, Box::pin(stop_executor)),
            term_ended,
            group,
            runtime: cluster.get_runtime().clone(),
            file_leases: FileLeases::new(last_inode_id, cluster.get_runtime().now()),
            packing: Packing::new(node.pack_store.clone(), cluster.get_runtime().now()),
            usage_propagation: usage::Propagation::new(cluster.get_runtime().now()),
            scope_reads: scope_reads::ScopeReads::new(cluster.get_runtime().now()).into(),
            image_reader: node.image_reader.clone(),
            materializations: Mutex::default(),
            storage_probe_lock: Default::default(),
            staging_budget: node.staging_budget.clone(),
            cluster,
            clock: node.clock.clone(),
            cold_read_permits: node.cold_read_permits.clone(),
            long_read_permits: node.long_read_permits.clone(),
            guard: node.guard.clone(),
            disks: node.disks.clone(),
            timers: Mutex::default(),
            access_queue: AccessQueue::default(),
            contention: Mutex::default(),
            drivers: Mutex::default(),
            quota_ledgers: Mutex::default(),
            usage_round_due: Notify::new(),
            unrenewed_counts: Default::default(),
            schedule_failures: Default::default(),
            early_collection: EarlyCollection::default(),
            pin_requests: Default::default(),
            delayed_replies: Mutex::default(),
            early_replies: EarlyReplies::default(),
            recalls: Mutex::default(),
            entry_unlocked: Notify::new(),
            lock_queues: Mutex::default(),
            fence_reports: Mutex::default(),
            load_samples: Default::default(),
            name_search_lock: Default::default(),
        });
        leader.runtime.spawn(leader.clone().detect_term_end());
        leader.spawn(leader.propose(Command::SkipInodeNumbers).map(drop));
        leader.spawn(leader.clone().observe_timeline());
        leader.spawn(leader.clone().run_maintenance());
        leader.spawn(leader.clone().push_summaries());
        leader.spawn(leader.clone().propagate_usage());
        leader.spawn(leader.clone().collect_garbage());
        leader.spawn(leader.clone().delete_detached_trees());
        leader.spawn(leader.clone().remove_expired_trees(capture_context::NodeContext::new(node)));
        leader.spawn(leader.clone().monitor_followers());
        leader.start_packers();
        if shard == InodeId::ROOT.get_shard() {
            let context = capture_context::NodeContext::new(node);
            leader.spawn(leader.clone().charge_snapshots(context.clone()));
            leader.start_snapshot_schedules(context);
        }
        leader
    }

    pub fn is_current(&self) -> bool {
        self.leadership.has_changed().is_ok() && self.is_own_term(&self.leadership.borrow())
    }

    fn is_own_term(&self, leadership: &Leadership) -> bool {
        leadership.is_serving && leadership.term == self.term
    }

    async fn detect_term_end(self: Arc<Self>) {
        drop(self.leadership.clone().wait_for(|state| !self.is_own_term(state)).await);
        let _ = self.term_ended.set(());
    }

    fn create_not_leader_error(&self) -> Error {
        Error::NotLeader { leader: self.leadership.borrow().leader }
    }

    /// Runs `future` until it completes or this node's term as leader ends.
    pub async fn run_while_leading<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            value = future => Ok(value),
            () = self.term_ended.wait() => Err(self.create_not_leader_error()),
        }
    }

    fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        let leader = self.clone();
        self.runtime.spawn(async move { drop(leader.run_while_leading(task).await) });
    }

    /// The shard's id follows `task` in log messages.
    fn create_worker(&self, task: &'static str) -> Worker<'_, ShardId> {
        Worker::new(&self.runtime, task).with_subject(self.shard)
    }

    /// Reads local state, which can be stale unless leadership was confirmed before.
    pub fn read<T>(&self, read_state: impl FnOnce(Reader<'_>) -> T) -> T {
        self.group.read(|state, store, index| {
            read_state(Reader { state, store: RecordStore::new(store), index })
        })
    }

    /// Returns once every mutation that was acknowledged before the call is visible to `read`.
    pub async fn confirm_leadership(&self) -> Result<()> {
        self.group.confirm_leadership().await?;
        self.check_configured()
    }

    /// A new shard has no root directory and knows no other shards until it is configured. One that
    /// is being restored is incomplete too.
    fn check_configured(&self) -> Result<()> {
        let is_configured = self.read(|Reader { state, .. }| {
            state.get_configuration().shard_count > 0
                && state.get_rewrite().is_none_or(|rewrite| !rewrite.is_restore)
        });
        if is_configured { Ok(()) } else { Err(Error::Busy) }
    }

    /// A linearizable read of a few keys.
    pub async fn query<T: Send + 'static>(
        self: &Arc<Self>,
        read_state: impl Fn(Reader<'_>) -> Result<T> + Send + Sync + 'static,
    ) -> Result<Versioned<T>> {
        self.early_replies.record_query();
        self.query_in_background(read_state).await
    }

    /// Like [`Self::query`], for a read that early replies may delay.
    pub async fn query_in_background<T: Send + 'static>(
        self: &Arc<Self>,
        read_state: impl Fn(Reader<'_>) -> Result<T> + Send + Sync + 'static,
    ) -> Result<Versioned<T>> {
        self.retry_query(Arc::new(read_state), false).await
    }

    /// A linearizable read of many keys, which takes too long for an async task.
    pub async fn query_in_pool<T: Send + 'static>(
        self: &Arc<Self>,
        read_state: impl Fn(Reader<'_>) -> Result<T> + Send + Sync + 'static,
    ) -> Result<Versioned<T>> {
        self.early_replies.record_query();
        self.retry_query(Arc::new(read_state), true).await
    }

    async fn retry_query<T: Send + 'static>(
        self: &Arc<Self>,
        read_state: Arc<impl ReadState<T>>,
        is_long: bool,
    ) -> Result<Versioned<T>> {
        self.confirm_leadership().await?;
        let deadline = self.runtime.now() + LOCKED_ENTRY_TIMEOUT.get_value();
        loop {
            let unlocked = self.entry_unlocked.notified();
            match self.read_with_disk(read_state.clone(), is_long).await {
                Err(Error::Conflict) => {
                    let waiting = self.runtime.run_until(deadline, unlocked);
                    self.run_while_leading(waiting).await?.map_err(|_| Error::Busy)?;
                }
                Err(error) => {
                    let item = self.stop_on_disk_error(LazyItem::from_error(error))?;
                    let waiting = self.materialize_item(item);
                    self.runtime.run_until(deadline, waiting).await.map_err(|_| Error::Busy)??;
                }
                result => return result,
            }
        }
    }

    /// A replica that cannot read its store has to make way for one that can.
    fn stop_on_disk_error<T>(&self, result: Result<T>) -> Result<T> {
        if let Err(error @ (Error::Disk(_) | Error::Corrupt(_))) = &result {
            self.group.report_failure(error);
            return Err(Error::NotLeader { leader: None });
        }
        result
    }

    /// See [`confirm_stripe_states`].
    pub async fn confirm_stripe_states(
        &self,
        stripes: &[StripeId],
        states: Versioned<Vec<StripeState>>,
    ) -> Result<Vec<StripeState>> {
        confirm_stripe_states(&self.cluster, self.shard, &self.group, stripes, states).await
    }

    /// Appends `command` to the log in call order. The events of the entry are handled even if the
    /// future is dropped.
    pub fn propose(
        self: &Arc<Self>,
        command: Command,
    ) -> impl Future<Output = Result<Output>> + Send + use<> {
        self.propose_after(Timestamp::default(), command)
    }

    /// Like [`Self::propose`], and gives the entry a time after `observed_time`.
    fn propose_after(
        self: &Arc<Self>,
        observed_time: Timestamp,
        command: Command,
    ) -> impl Future<Output = Result<Output>> + Send + use<> {
        self.propose_command(observed_time, command, None)
    }

    fn propose_command(
        self: &Arc<Self>,
        observed_time: Timestamp,
        command: Command,
        ticket: Option<TicketRequest<ShardState>>,
    ) -> impl Future<Output = Result<Output>> + Send + use<> {
        let time = self.clock.choose_time_after(observed_time);
        let command = TimedCommand { time, command };
        let proposal = self.is_current().then(|| self.executor.execute(command, ticket));
        let leader = self.clone();
        let completion = async move {
            let mut output = proposal.ok_or_else(|| leader.create_not_leader_error())?.await?;
            // The timers of this term say nothing about leases that another leader has renewed.
            if !leader.is_current() {
                return Err(leader.create_not_leader_error());
            }
            leader.handle_events(&mut output);
            match output.reply {
                Reply::Refused(error) => Err(error),
                _ => Ok(output),
            }
        };
        Proposal { leader: self.clone(), completion: Some(completion.boxed()) }
    }

    fn handle_events(self: &Arc<Self>, output: &mut Output) {
        let events = std::mem::take(&mut output.events);
        if !events.notified_sessions.is_empty() {
            self.timers.lock().notify_sessions(&events.notified_sessions);
        }
        if !events.access_time_holders.is_empty() {
            self.timers.lock().announce_access_times(&events.access_time_holders, output.index);
        }
        if !events.contention.is_empty() {
            self.contention.lock().record(self.runtime.now(), &events.contention);
        }
        if !events.entry_changes.is_empty() {
            self.contention.lock().record_entry_changes(self.runtime.now(), &events.entry_changes);
        }
        for (directory, _) in events.entry_changes {
            self.load_samples.record_load(directory, DirectoryLoad::ONE_CHANGE);
        }
        if events.has_unlocked_entry {
            self.entry_unlocked.notify_waiters();
        }
        for directory in events.recalled_directories {
            self.start_recall(directory);
        }
        for item in events.lazy_items {
            drop(self.materialize_item(item));
        }
        for number in events.started_transactions {
            drop(self.drive_transaction(number));
        }
    }
}
