//! Many Raft groups on one shared log.
#![allow(unused_variables, dead_code)]

use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_platform::{Disk, NodePlatform, ScanVisitor};
use stripefold_protocol::{Address, Error, NodeId, RaftGroupId, Result, Settings};
use stripefold_rpc::{Router, RpcClient};
use tokio::sync::watch;

/// The longest command that [`Group::propose`] accepts.
pub const MAX_COMMAND_LENGTH: usize = 2 << 20;

pub trait StateMachine: Send + Sync + Sized + 'static {
    type Output: Send + 'static;
    /// Builds the in-memory state at start and after a snapshot. The store is empty for a new group.
    fn load(group: RaftGroupId, applied_index: u64, store: &GroupStore) -> Result<Self>;
    /// Deterministic. An error is fatal for the process.
    fn apply(&mut self, index: u64, command: &[u8], store: &mut GroupStore)
    -> Result<Self::Output>;
}

pub struct GroupStore;

impl GroupStore {
    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        todo!()
    }
    /// Visits the keys in `start..end`.
    pub fn scan(&self, start: &[u8], end: &[u8], visitor: ScanVisitor<'_>) -> Result<()> {
        todo!()
    }
    pub fn put(&mut self, key: impl Into<Bytes>, value: impl Into<Bytes>) {
        todo!()
    }
    /// For a key that is absent: a delete before the next checkpoint cancels both.
    pub fn put_new(&mut self, key: impl Into<Bytes>, value: impl Into<Bytes>) {
        todo!()
    }
    pub fn delete(&mut self, key: impl Into<Bytes>) {
        todo!()
    }
    /// A store that is never checkpointed, for running a state machine without Raft.
    pub fn new_in_memory() -> Self {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Leadership {
    pub leader: Option<NodeId>,
    pub term: u64,
    /// This node leads and has applied an entry of its own term.
    pub is_serving: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupMembers {
    pub voters: BTreeSet<NodeId>,
    pub learners: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipChange {
    AddLearner(NodeId),
    /// Fails with `Busy` until the learner has caught up.
    Promote(NodeId),
    /// Refused for the leader: transfer leadership first.
    Remove(NodeId),
}

#[derive(Clone, Debug)]
pub struct GroupStatus {
    pub leadership: Leadership,
    /// The committed membership. Empty while the replica waits for its first snapshot.
    pub members: GroupMembers,
    pub commit_index: u64,
    pub applied_index: u64,
    /// Empty unless this node leads.
    pub followers: BTreeMap<NodeId, FollowerStatus>,
}

#[derive(Clone, Copy, Debug)]
pub struct FollowerStatus {
    pub matched_index: u64,
    /// Answered within the election timeout.
    pub is_active: bool,
    /// Active, and near enough to the end of the log to be promoted or to take over.
    pub is_caught_up: bool,
}

pub struct Group<M>(PhantomData<fn() -> M>);

impl<M> Clone for Group<M> {
    fn clone(&self) -> Self {
        todo!()
    }
}

impl<M: StateMachine> Group<M> {
    pub fn get_id(&self) -> RaftGroupId {
        todo!()
    }
    /// Enqueued at the call, in call order. Resolves after the local apply.
    pub fn propose(
        &self,
        command: Bytes,
    ) -> impl Future<Output = Result<M::Output>> + Send + use<M> {
        async { todo!() }
    }
    pub async fn confirm_leadership(&self) -> Result<()> {
        todo!()
    }
    /// Consistent local state between two entries, with the applied index.
    pub fn read<T>(&self, reader: impl FnOnce(&M, &GroupStore, u64) -> T) -> T {
        todo!()
    }
    /// Closed when the group is removed.
    pub fn watch_leadership(&self) -> watch::Receiver<Leadership> {
        todo!()
    }
    /// Changes after each batch of applied entries, on followers too. Closed when the group is removed.
    pub fn watch_applied_index(&self) -> watch::Receiver<u64> {
        todo!()
    }
    pub fn get_status(&self) -> GroupStatus {
        todo!()
    }
    /// Leader only. Idempotent. `Busy` while another change is in progress.
    pub async fn change_membership(&self, change: MembershipChange) -> Result<()> {
        todo!()
    }
    /// Starts a transfer to a voter that has caught up.
    pub fn transfer_leadership(&self, target: NodeId) -> Result<()> {
        todo!()
    }
}

#[derive(Clone)]
pub struct RaftHost;

impl RaftHost {
    /// Replays the log. `Error::Corrupt` means that the node needs a new identity.
    pub async fn open(
        platform: NodePlatform,
        rpc: RpcClient,
        node: NodeId,
        settings: &Settings,
    ) -> Result<Self> {
        todo!()
    }
    /// Deletes the log and the store. No host may be open on `disk`.
    pub async fn erase(disk: &dyn Disk) -> Result<()> {
        todo!()
    }
    pub fn add_routes(&self, router: &mut Router) {
        todo!()
    }
    /// Replaces the addresses of the metadata nodes. May include this node.
    pub fn set_peers(&self, peers: BTreeMap<NodeId, Address>) {
        todo!()
    }
    /// Asks all peers for the log counter that they witnessed, then starts to take part in the
    /// groups. Call once, after `set_peers` and with the server running. `Error::Corrupt` means a rollback.
    pub async fn activate(&self) -> Result<()> {
        todo!()
    }
    /// Resolves when a rollback or corruption is found later. The host has stopped taking part by then.
    pub async fn wait_for_damage(&self) -> Error {
        todo!()
    }
    /// The groups that exist on this disk and are not removed, open or not.
    pub fn list_groups(&self) -> Vec<RaftGroupId> {
        todo!()
    }
    /// Opens the stored replica, or creates one. `founding_voters` matters only if this disk has
    /// never held the group; all founders pass the same set. If it is empty, the replica waits for a snapshot.
    pub async fn open_group<M: StateMachine>(
        &self,
        id: RaftGroupId,
        founding_voters: &[NodeId],
    ) -> Result<Group<M>> {
        todo!()
    }
    /// Deletes the replica. Call only after its removal from the membership is committed.
    pub async fn remove_group(&self, id: RaftGroupId) -> Result<()> {
        todo!()
    }
}
