//! Applies committed entries. An applier has a thread for the times when it blocks on the disk.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use raft::eraftpb::Entry;
use stripefold_protocol::{RaftGroupId, Result};
use tokio::sync::mpsc;

use crate::comparison::CaptureSlot;
use crate::entry::{EntryId, get_comparison_step, get_membership_change};
use crate::group::GroupCore;
use crate::log_record::read_entries;
use crate::node::Node;
use crate::replica::CommittedEntries;
use crate::state_store::{Checkpoint, StateStore};
use crate::{GroupStore, Upgrade};

/// By default a node has up to 11 groups: 5 replicas of 2 shards per node, and the controller.
const APPLY_THREAD_COUNT: usize = 12;

pub trait StateMachine: Send + Sync + Sized + 'static {
    type Output: Send + 'static;
    const UPGRADE: Upgrade = Upgrade::NONE;

    /// Builds the in-memory state at start and after a snapshot. The store is empty for a new group.
    fn load(group: RaftGroupId, applied_index: u64, store: &GroupStore) -> Result<Self>;

    /// Deterministic. An error is fatal for the process.
    fn apply(
        &mut self,
        index: u64,
        command: &Bytes,
        store: &mut GroupStore,
    ) -> Result<Self::Output>;

    /// True while the group serves no client, because an operator has yet to repair its state.
    fn needs_repair(&self) -> bool {
        false
    }
}

pub(crate) type AnyOutput = Box<dyn Any + Send>;

/// Lets groups with different state machines share a host.
pub(crate) trait AnyMachine: Any + Send + Sync {
    fn reload(&mut self, group: RaftGroupId, applied_index: u64, store: &GroupStore) -> Result<()>;
    fn apply(&mut self, index: u64, command: &Bytes, store: &mut GroupStore) -> Result<AnyOutput>;
}

impl<M: StateMachine> AnyMachine for M {
    fn reload(&mut self, group: RaftGroupId, applied_index: u64, store: &GroupStore) -> Result<()> {
        *self = M::load(group, applied_index, store)?;
        Ok(())
    }

    fn apply(&mut self, index: u64, command: &Bytes, store: &mut GroupStore) -> Result<AnyOutput> {
        Ok(Box::new(StateMachine::apply(self, index, command, store)?))
    }
}

pub(crate) struct AppliedState {
    /// `None` until the group is opened.
    pub machine: Option<Box<dyn AnyMachine>>,
    pub store: GroupStore,
    /// What the next checkpoint writes.
    pub checkpoint: Checkpoint,
    /// The applied index of the last written checkpoint.
    pub written_index: u64,
    pub capture: CaptureSlot,
}

impl AppliedState {
    pub fn new(store: &Arc<StateStore>, checkpoint: Checkpoint) -> Self {
        Self {
            machine: None,
            store: GroupStore::new(store.clone(), checkpoint.key_space),
            written_index: checkpoint.applied.index,
            checkpoint,
            capture: CaptureSlot::default(),
        }
    }

    /// Returns one output per applied entry. Entries that a snapshot has overtaken are skipped.
    fn apply_entries(&mut self, entries: &[Entry]) -> Result<Vec<AnyOutput>> {
        let mut outputs = Vec::with_capacity(entries.len());
        let checkpoint = &mut self.checkpoint;
        let Some(machine) = &mut self.machine else { return Ok(outputs) };
        for entry in entries {
            if entry.index != checkpoint.applied.index + 1 || checkpoint.is_removed {
                break;
            }
            outputs.push(match get_membership_change(entry) {
                Some(change) => Box::new(checkpoint.members.apply_change(change)),
                None if entry.data.is_empty() => Box::new(()),
                None => machine.apply(entry.index, &entry.data, &mut self.store)?,
            });
            checkpoint.applied = EntryId { term: entry.term, index: entry.index };
            if let Some(step) = get_comparison_step(entry) {
                self.capture.apply_step(checkpoint.applied, step, &mut self.store);
            }
        }
        Ok(outputs)
    }
}

type ApplyReceiver = mpsc::UnboundedReceiver<Arc<GroupCore>>;

/// A group is in its queue at most once, which bounds the queues.
pub(crate) struct ApplyQueues {
    senders: Vec<mpsc::UnboundedSender<Arc<GroupCore>>>,
    assigned_count: AtomicUsize,
}

impl ApplyQueues {
    pub fn new() -> (Self, Vec<ApplyReceiver>) {
        let (senders, receivers) =
            (0..APPLY_THREAD_COUNT).map(|_| mpsc::unbounded_channel()).unzip();
        (Self { senders, assigned_count: AtomicUsize::new(0) }, receivers)
    }

    /// Round-robin, because the ids of one node's groups are often congruent (journal/scale.md).
    pub fn assign_applier(&self) -> usize {
        self.assigned_count.fetch_add(1, Ordering::Relaxed) % APPLY_THREAD_COUNT
    }

    pub fn schedule_group(&self, group: &Arc<GroupCore>) {
        // Fails only after the host has stopped.
        let _ = self.senders[group.applier_index].send(group.clone());
    }
}

pub(crate) async fn run_applier(node: Arc<Node>, mut queue: ApplyReceiver) -> Result<()> {
    while let Some(group) = queue.recv().await {
        node.checkpoints.wait_for_overlay_memory().await;
        apply_batch(&node, &group)?;
    }
    Ok(())
}

fn apply_batch(node: &Arc<Node>, group: &Arc<GroupCore>) -> Result<()> {
    let committed = group.replica.lock().get_committed_entries();
    let entries = match committed {
        CommittedEntries::Cached(entries) => entries,
        CommittedEntries::Stored(ranges) => read_entries(node, group, &ranges)?,
    };
    node.store.recent_misses.count_batch();
    let mut state = group.applied.write();
    let size_before = state.store.get_active_size();
    let outputs = state.apply_entries(&entries)?;
    node.checkpoints.record_change(size_before, state.store.get_active_size());
    drop(state);
    let completions =
        group.update(node, |replica| replica.finish_apply(&entries[..outputs.len()], outputs));
    for (complete, output) in completions {
        complete(Ok(output));
    }
    Ok(())
}
