//! The handle of one local replica.

use std::any::Any;
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use stripefold_platform::Instant;
use stripefold_protocol::confirmation::LeadershipClaim;
use stripefold_protocol::{Error, NodeId, RaftGroupId, Result};
use tokio::sync::{oneshot, watch};

use crate::apply::AppliedState;
use crate::change_feed::ChangeFeeds;
use crate::comparison::CaptureSlot;
use crate::node::Node;
use crate::replica::Replica;
use crate::snapshot::IncomingSnapshot;
use crate::{CacheMisses, GroupMembers, GroupStore, MembershipChange, StateMachine};

/// The longest command that [`Group::propose`] accepts.
pub const MAX_COMMAND_LENGTH: usize = 12 << 20;
/// Longer than the pause of any caller that repeats a refused command.
const REFUSAL_WINDOW: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Leadership {
    pub leader: Option<NodeId>,
    pub term: u64,
    /// This node leads, has applied an entry of its own term, and a majority confirms its state.
    pub is_serving: bool,
}

#[derive(Clone, Debug)]
pub struct GroupStatus {
    pub leadership: Leadership,
    /// The committed membership. Empty while the replica waits for its first snapshot.
    pub members: GroupMembers,
    pub commit_index: u64,
    pub applied_index: u64,
    /// The reads that this node has begun as the leader of the current term.
    pub read_count: u64,
    /// Empty unless this node leads.
    pub followers: BTreeMap<NodeId, FollowerStatus>,
    /// The members whose state was recently found to differ from the majority's.
    pub divergent_nodes: Vec<NodeId>,
    /// This node leads, but does not serve because the replicas differ and no majority agrees.
    pub is_disputed: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct FollowerStatus {
    pub matched_index: u64,
    /// Answered within the election timeout.
    pub is_active: bool,
    /// Active, and near enough to the end of the log to be promoted or to take over.
    pub is_caught_up: bool,
    /// A majority has confirmed its whole state since its last start or snapshot.
    pub is_verified: bool,
}

/// The locks are taken in the order of the fields.
pub(crate) struct GroupCore {
    pub id: RaftGroupId,
    pub applier_index: usize,
    /// Held by the group's only executor.
    pub executor_lock: tokio::sync::Mutex<()>,
    /// Held while an entry is appended, and by the executor from when it assigns indexes.
    pub proposal_lock: Mutex<()>,
    /// Held while a chunk is written, and while the group is removed.
    pub incoming_snapshot: tokio::sync::Mutex<Option<IncomingSnapshot>>,
    /// Held while the group's checkpoint is written, so that checkpoints stay in order.
    pub checkpoint_lock: Mutex<ChangeFeeds>,
    pub applied: RwLock<AppliedState>,
    pub replica: Mutex<Replica>,
    pub capture: CaptureSlot,
    /// When the last two oversized commands were refused, latest first.
    refusal_times: Mutex<[Option<Instant>; 2]>,
}

impl GroupCore {
    pub fn new(node: &Node, id: RaftGroupId, applied: AppliedState, replica: Replica) -> Arc<Self> {
        Arc::new(Self {
            id,
            applier_index: node.apply_queues.assign_applier(),
            executor_lock: tokio::sync::Mutex::default(),
            proposal_lock: Mutex::default(),
            incoming_snapshot: tokio::sync::Mutex::default(),
            checkpoint_lock: Mutex::default(),
            capture: applied.capture.clone(),
            applied: RwLock::new(applied),
            replica: Mutex::new(replica),
            refusal_times: Mutex::default(),
        })
    }

    /// Returns `error`.
    pub fn record_refusal(&self, node: &Node, error: Error) -> Error {
        tracing::error!(group = %self.id, %error, "refused a command");
        let times = &mut *self.refusal_times.lock();
        *times = [Some(node.runtime.now()), times[0]];
        error
    }

    /// Changes the replica on the caller's thread, and starts the work that results.
    pub fn update<T>(
        self: &Arc<Self>,
        node: &Arc<Node>,
        change: impl FnOnce(&mut Replica) -> T,
    ) -> T {
        let mut replica = self.replica.lock();
        let result = change(&mut replica);
        replica.dispatch_work(node, self, None);
        result
    }

    /// Like [`Self::update`], for a change that appends an entry.
    pub fn propose<T>(
        self: &Arc<Self>,
        node: &Arc<Node>,
        change: impl FnOnce(&mut Replica) -> T,
    ) -> T {
        let _guard = self.proposal_lock.lock();
        self.update(node, change)
    }

    pub async fn wait_until_applied(&self, node: &Node, index: u64) -> Result<()> {
        let mut applied_index = self.replica.lock().watch_applied_index();
        let wait = async move { applied_index.wait_for(|applied| *applied >= index).await.is_ok() };
        // A watch wakes the waiters within one task in random order, which a simulation excludes.
        let is_applied = node.runtime.spawn_scoped(wait).await;
        if is_applied { Ok(()) } else { Err(Error::NotLeader { leader: None }) }
    }
}

pub struct Group<M> {
    pub(crate) node: Arc<Node>,
    pub(crate) core: Arc<GroupCore>,
    machine_type: PhantomData<fn() -> M>,
}

impl<M> Clone for Group<M> {
    fn clone(&self) -> Self {
        Self { node: self.node.clone(), core: self.core.clone(), machine_type: PhantomData }
    }
}

impl<M: StateMachine> Group<M> {
    /// `core` must hold a machine of type `M`.
    pub(crate) fn new(node: Arc<Node>, core: Arc<GroupCore>) -> Self {
        Self { node, core, machine_type: PhantomData }
    }

    pub fn get_id(&self) -> RaftGroupId {
        self.core.id
    }

    /// Enqueued at the call, in call order. Resolves after the local apply. `NotLeader` leaves the
    /// outcome unknown; `Busy` means overload and has no effect.
    pub fn propose(
        &self,
        command: Bytes,
    ) -> impl Future<Output = Result<M::Output>> + Send + use<M> {
        let receiver = match command.len() {
            1..=MAX_COMMAND_LENGTH => self
                .core
                .propose(&self.node, |replica| replica.propose_command(&self.node, command)),
            length => {
                let text = format!(
                    "a command has 1 to {MAX_COMMAND_LENGTH} bytes, but this one has {length}"
                );
                Err(self.core.record_refusal(&self.node, Error::Invalid(text)))
            }
        };
        async move {
            let output = receive_result(receiver?).await?;
            Ok(*output.downcast().expect("the group holds a machine of type M"))
        }
    }

    /// Returns once this node, confirmed as leader after the call began, has applied everything
    /// that was committed before the call, even if only its client knew that.
    pub async fn confirm_leadership(&self) -> Result<()> {
        let receiver = self.core.replica.lock().start_read(&self.node)?;
        match receiver {
            Some(receiver) => receive_result(receiver).await,
            None => Ok(()),
        }
    }

    /// Like [`Self::confirm_leadership`], but leaves the confirmation of the result to the client.
    pub async fn claim_leadership(&self) -> Result<LeadershipClaim> {
        let (claim, receiver) = self.core.replica.lock().start_unconfirmed_read(&self.node)?;
        if let Some(receiver) = receiver {
            receive_result(receiver).await?;
        }
        Ok(claim)
    }

    /// Returns once this replica, leader or not, has applied the entry at `index`.
    pub async fn wait_until_applied(&self, index: u64) -> Result<()> {
        self.core.wait_until_applied(&self.node, index).await
    }

    /// Makes the leader compare the replicas' states without delay.
    pub fn request_comparison(&self) {
        self.core.replica.lock().trust.request_pass();
    }

    /// Passes consistent local state between two entries, and the applied index, to `reader`.
    pub fn read<T>(&self, reader: impl FnOnce(&M, &GroupStore, u64) -> T) -> T {
        let state = self.core.applied.read();
        let machine =
            state.machine.as_deref().and_then(|machine| (machine as &dyn Any).downcast_ref());
        let machine = machine.expect("the group holds a machine of type M");
        reader(machine, &state.store, state.checkpoint.applied.index)
    }

    /// True if a recent read on this node needed the disk. It takes no lock.
    pub fn is_store_cold(&self) -> bool {
        self.node.store.recent_misses.is_cold()
    }

    /// Blocks until the reads in `misses` are in memory. It holds no lock.
    pub fn load_misses(&self, misses: &mut CacheMisses) {
        misses.load(&self.node.store);
    }

    /// Closed when the group is removed.
    pub fn watch_leadership(&self) -> watch::Receiver<Leadership> {
        self.core.replica.lock().watch_leadership()
    }

    /// Changes after each batch of applied entries, on followers too. Closed when the group is removed.
    pub fn watch_applied_index(&self) -> watch::Receiver<u64> {
        self.core.replica.lock().watch_applied_index()
    }

    /// The space of the host, which all its groups share.
    pub async fn measure_space(&self) -> Result<crate::HostSpace> {
        self.node.measure_space().await
    }

    pub fn get_status(&self) -> GroupStatus {
        self.core.replica.lock().get_status(&self.node)
    }

    /// True if this replica has recently refused more than one oversized command.
    pub fn has_repeated_refusals(&self) -> bool {
        let [_, time] = *self.core.refusal_times.lock();
        time.is_some_and(|time| self.node.runtime.now() - time < REFUSAL_WINDOW)
    }

    /// Leader only. Idempotent. `Busy` while another change is in progress.
    pub async fn change_membership(&self, change: MembershipChange) -> Result<()> {
        let (node, core) = (&self.node, &self.core);
        if let Some(receiver) =
            core.propose(node, |replica| replica.propose_change(node, change))?
        {
            receive_result(receiver).await?;
        }
        // The next entry stores the commit index on a quorum. Without it, replicas that restart
        // could wait forever for a node that has deleted its replica.
        self.confirm_quorum().await
    }

    /// Leader only. Returns once a quorum has stored an entry that was appended after the call began.
    pub async fn confirm_quorum(&self) -> Result<()> {
        let (node, core) = (&self.node, &self.core);
        let receiver = core.propose(node, |replica| replica.propose_command(node, Bytes::new()))?;
        receive_result(receiver).await.map(drop)
    }

    /// Takes a client's word that `index` is committed, until the replica has had a leader.
    pub fn record_client_index(&self, index: u64) {
        self.core.replica.lock().record_client_index(index);
    }

    /// Stops the host, or the process unless [`crate::is_damage`] holds for `error`.
    pub fn report_failure(&self, error: &Error) {
        self.node.lifecycle.report_failure(error);
    }

    /// True once the host has stopped, as it does for a damaged store.
    pub fn has_stopped(&self) -> bool {
        self.node.lifecycle.check_running().is_err()
    }

    /// Starts a transfer. `Busy` unless `target` is a voter that has caught up.
    pub fn transfer_leadership(&self, target: NodeId) -> Result<()> {
        self.core.update(&self.node, |replica| replica.transfer_leadership(&self.node, target))
    }

    /// Starts a transfer to a random follower that has caught up, if there is one.
    pub fn transfer_to_any_follower(&self) -> Result<()> {
        let followers = self.get_status().followers;
        let candidates: Vec<_> =
            followers.iter().filter(|(_, status)| status.is_caught_up).collect();
        let index = self.node.runtime.generate_index(candidates.len());
        candidates.get(index).map_or(Ok(()), |(id, _)| self.transfer_leadership(**id))
    }
}

pub(crate) async fn receive_result<T>(receiver: oneshot::Receiver<Result<T>>) -> Result<T> {
    receiver.await.unwrap_or(Err(Error::NotLeader { leader: None }))
}
