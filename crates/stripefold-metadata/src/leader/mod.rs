//! The leader of one shard for one Raft term: everything that needs a clock or the network.
//!
//! Each subdirectory has one job, and its `mod.rs` declares the state of that job with private fields.

mod commits;
mod garbage;
mod index_clock;
mod leases;
mod locks;
mod maintenance;
mod packs;
mod policies;
mod proposals;
mod reads;
mod recovery;
mod resources;
mod sessions;
mod trees;
mod usage;
mod watches;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use stripefold_platform::{Runtime, Worker};
use stripefold_protocol::metadata::{StripeState, Versioned};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, Feature, InodeId, Result, ShardId, StripeId};
use stripefold_raft::{Executor, Group, Leadership, MAX_COMMAND_LENGTH};
use stripefold_rpc::ClusterClient;
use stripefold_shard::{Command, Reader, RecordStore, ShardState};
use tokio::sync::{SetOnce, watch};

use self::commits::Commits;
use self::garbage::Garbage;
pub use self::garbage::send_deletion;
pub use self::leases::HandOverFileLeases;
use self::leases::Leases;
use self::locks::Locks;
use self::packs::Packs;
use self::policies::Policies;
pub use self::reads::AccessQueue;
use self::reads::Reads;
pub use self::recovery::{hash_page, read_page};
pub use self::resources::NodeResources;
use self::sessions::Sessions;
pub use self::trees::fall_back_to_image;
use self::trees::{NodeContext, Trees};
use self::usage::Usage;
use self::watches::Watches;

use crate::stripe_states::confirm_stripe_states;

/// How long a read waits for a locked entry before the client has to ask again.
const LOCKED_ENTRY_TIMEOUT: Tunable = Tunable::from_secs(1);
/// Between the checks of a condition that nothing signals.
const RETRY_DELAY: Tunable = Tunable::from_millis(50);
const MAINTENANCE_INTERVAL: Tunable = Tunable::from_millis(200);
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
    pub node: Arc<NodeResources>,
    sessions: Sessions,
    leases: Leases,
    locks: Locks,
    commits: Commits,
    pub reads: Reads,
    garbage: Garbage,
    packs: Packs,
    usage: Usage,
    trees: Trees,
    policies: Policies,
    watches: Watches,
}

impl Leader {
    pub fn start(
        shard: ShardId,
        term: u64,
        group: Group<ShardState>,
        cluster: ClusterClient,
        resources: &Arc<NodeResources>,
    ) -> Arc<Self> {
        let term_ended = Arc::new(SetOnce::new());
        let stop_signal = term_ended.clone();
        let stop_executor = async move { *stop_signal.wait().await };
        let executor_cluster = cluster.clone();
        let split_length = Box::new(move || {
            let length = executor_cluster.get_settings().write_set_split_length;
            let is_supported = executor_cluster.get_map().supports(Feature::SplitWriteSets);
            is_supported.then(|| length.unwrap_or(MAX_COMMAND_LENGTH))
        });
        let last_inode_id = group.read(|state, _, _| state.get_last_inode_id());
        let now = cluster.get_runtime().now();
        resources.clock.record_shard_time(group.read(|state, _, _| state.get_time()));
        resources.clock.resume_slew();
        let leader = Arc::new(Self {
            shard,
            term,
            leadership: group.watch_leadership(),
            executor: Executor::start(group.clone(), term, split_length, Box::pin(stop_executor)),
            term_ended,
            group,
            runtime: cluster.get_runtime().clone(),
            cluster,
            node: resources.clone(),
            sessions: Sessions::default(),
            leases: Leases::new(last_inode_id, now),
            locks: Locks::default(),
            commits: Commits::default(),
            reads: Reads::new(now),
            garbage: Garbage::default(),
            packs: Packs::new(resources.pack_store.clone(), resources.staging_budget.clone(), now),
            usage: Usage::new(now),
            trees: Trees::default(),
            policies: Policies::default(),
            watches: Watches::default(),
        });
        leader.runtime.spawn(leader.clone().detect_term_end());
        leader.start_file_lease_handover();
        leader.spawn(leader.propose(Command::SkipInodeNumbers).map(drop));
        leader.spawn(leader.clone().record_term_token());
        leader.spawn(leader.clone().observe_timeline());
        leader.spawn(leader.clone().run_maintenance());
        leader.spawn(leader.clone().push_summaries());
        leader.spawn(leader.clone().propagate_usage());
        leader.spawn(leader.clone().collect_garbage());
        leader.spawn(leader.clone().delete_detached_trees());
        leader.spawn(leader.clone().remove_expired_trees(NodeContext::new(&leader)));
        leader.spawn(leader.clone().enforce_policies());
        leader.spawn(leader.clone().monitor_followers());
        leader.start_packers();
        leader.spawn(leader.clone().run_repacking());
        if shard == InodeId::ROOT.get_shard() {
            let context = NodeContext::new(&leader);
            leader.spawn(leader.clone().charge_snapshots(context.clone()));
            leader.start_snapshot_schedules(context);
        }
        leader
    }

    async fn record_term_token(self: Arc<Self>) {
        self.cluster.wait_for_map(|map| map.supports(Feature::TermTokens)).await;
        // A repair discards all tokens, and refuses this command until it has finished.
        let propose = || self.propose(Command::RecordTermToken(self.runtime.generate_u64()));
        self.create_worker("log the term token of shard").retry_until_success(propose).await;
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
        if !self.is_term_confirmed_by_client() {
            self.group.confirm_leadership().await?;
        }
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
}
