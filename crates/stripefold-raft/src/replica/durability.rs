//! A replica's side of the log writer, the appliers, checkpoints and snapshot installation.

use std::sync::Arc;

use raft::eraftpb::Entry;
use raft::{GetEntriesContext, ProgressState, Raft};
use stripefold_disk::{LogPosition, MAX_RECORD_LENGTH};
use stripefold_protocol::{Error, NodeId, Result};

use super::leader::Completion;
use super::{Phase, Replica, create_raft};
use crate::apply::AnyOutput;
use crate::entry::{EntryId, EntryRun, get_entry_size};
use crate::entry_log::{EntryLog, StoredRange};
use crate::group::GroupCore;
use crate::log_record::{GroupRecord, ReplayedGroup};
use crate::log_writer::BatchNumber;
use crate::message::SnapshotChunk;
use crate::node::Node;
use crate::state_store::Checkpoint;

/// Bounds how long an applier blocks readers.
const MAX_APPLY_BATCH_LENGTH: usize = 128;
const TARGET_RECORD_SIZE: usize = 1 << 20;

pub(crate) enum CommittedEntries {
    Cached(Vec<Entry>),
    Stored(Vec<StoredRange>),
}

#[derive(Default)]
pub(super) struct WriteState {
    is_queued: bool,
    /// The last batch with changes of this group.
    batch: BatchNumber,
    /// The term and vote, and the batch that holds them.
    vote: (u64, u64),
    vote_batch: BatchNumber,
    needs_rewrite: bool,
    /// The next record repeats the uncommitted entries.
    needs_relocation: bool,
    synced_checkpoint_index: u64,
}

impl WriteState {
    pub fn new(raft: &Raft<EntryLog>, checkpoint_index: u64) -> Self {
        let vote = (raft.term, raft.vote);
        Self { vote, synced_checkpoint_index: checkpoint_index, ..Default::default() }
    }
}

impl Replica {
    pub(super) fn is_write_queue_full(&self, node: &Node) -> bool {
        self.raft.raft_log.unstable.entries_size >= node.get_group_memory_limit()
    }

    pub(super) fn schedule_write(&mut self, node: &Node, core: &Arc<GroupCore>) {
        let has_new_vote = self.write.vote != self.get_vote();
        let has_entries = !self.raft.raft_log.unstable_entries().is_empty();
        if !self.write.is_queued && (has_new_vote || has_entries || self.write.needs_rewrite) {
            self.write.is_queued = true;
            self.write.batch = node.log_queue.schedule_group(core);
        }
        if has_new_vote {
            (self.write.vote, self.write.vote_batch) = (self.get_vote(), self.write.batch);
        }
    }

    /// The batch that must be durable before a message leaves. A leader replicates its entries
    /// while it writes them.
    pub(super) fn get_required_batch(&self) -> BatchNumber {
        if self.leader.is_some() { self.write.vote_batch } else { self.write.batch }
    }

    /// Writes the term and the vote again.
    pub fn request_rewrite(&mut self) {
        self.write.needs_rewrite = true;
    }

    /// Moves the new entries from raft-rs into the entry log, and returns their records.
    pub fn take_records(&mut self) -> Vec<GroupRecord> {
        (self.write.is_queued, self.write.needs_rewrite) = (false, false);
        let needs_relocation = std::mem::take(&mut self.write.needs_relocation);
        let log = &mut self.raft.raft_log;
        let mut entries = log.unstable_entries().to_vec();
        let mut record_size = TARGET_RECORD_SIZE;
        if let Some(last) = entries.last() {
            log.stable_entries(last.index, last.term);
        } else if needs_relocation {
            entries = log.store.get_cached_entries(log.committed + 1).cloned().collect();
            // One record, because a crash between two would cut off acknowledged entries.
            record_size = usize::MAX;
            if entries.iter().map(get_entry_size).sum::<usize>() > MAX_RECORD_LENGTH {
                entries.clear();
            }
        }
        let previous_index =
            entries.first().map_or(log.store.get_last_index(), |entry| entry.index - 1);
        let previous = log.store.get_id(previous_index).expect("new entries continue the log");
        let runs = EntryRun::split_entries(previous, &entries, record_size);
        log.store.append(previous_index, entries);
        let create_record = |run: EntryRun| GroupRecord {
            group: self.group,
            term: self.raft.term,
            vote: NodeId(self.raft.vote),
            commit_index: self.raft.raft_log.committed.min(run.get_last_id().index),
            run,
        };
        runs.into_iter().map(create_record).collect()
    }

    pub fn finish_write(&mut self, position: LogPosition, previous_index: u64, last: EntryId) {
        self.raft.mut_store().add_record(position, previous_index, last);
        self.raft.on_persist_entries(last.index, last.term);
    }

    pub fn is_stored_at(&self, index: u64, position: LogPosition) -> bool {
        self.raft.store().locate(index, 1).first().is_some_and(|range| range.0 == position)
    }

    /// No request waits for a shard's follower, so it applies a whole batch at a time, or what it
    /// has at a heartbeat. That saves a wake-up per entry, and most cache misses.
    pub(super) fn is_apply_due(&self) -> bool {
        let log = &self.raft.raft_log;
        let is_follower = self.leader.is_none() && self.get_leader().is_some();
        let may_wait = is_follower
            && self.group.to_shard().is_some()
            && self.applied_index >= self.heartbeat_commit_index
            && log.store.get_cache_size() < TARGET_RECORD_SIZE;
        let min_count = if may_wait { MAX_APPLY_BATCH_LENGTH as u64 } else { 1 };
        self.applied_index + min_count <= log.committed
    }

    /// Committed entries are durable on a quorum, so applying does not wait for the local sync.
    pub fn get_committed_entries(&self) -> CommittedEntries {
        let log = &self.raft.raft_log;
        let start = self.applied_index + 1;
        let end = (log.committed + 1).min(start + MAX_APPLY_BATCH_LENGTH as u64);
        match log.slice(start, end, TARGET_RECORD_SIZE as u64, GetEntriesContext::empty(true)) {
            Ok(entries) => CommittedEntries::Cached(entries),
            Err(_) => CommittedEntries::Stored(log.store.locate(start, MAX_APPLY_BATCH_LENGTH)),
        }
    }

    /// Returns the waiting proposers with their outputs, to be woken outside the lock.
    pub fn finish_apply(
        &mut self,
        entries: &[Entry],
        outputs: Vec<AnyOutput>,
    ) -> Vec<(Completion, AnyOutput)> {
        self.is_apply_scheduled = false;
        self.applied_index = self.applied_index.max(entries.last().map_or(0, |entry| entry.index));
        let Some(leader) = &mut self.leader else { return Vec::new() };
        let pairs = entries.iter().zip(outputs);
        pairs
            .filter_map(|(entry, output)| Some((leader.take_proposal(entry.index)?, output)))
            .collect()
    }

    pub(super) fn evict_entries(&mut self, node: &Node) {
        let lowest_match =
            self.get_lowest_match(|_, progress| progress.state == ProgressState::Replicate);
        let log = &mut self.raft.raft_log;
        let commit_index = log.committed.min(log.unstable.offset - 1);
        let unneeded_index = self.applied_index.min(lowest_match).min(commit_index);
        log.store.evict(unneeded_index, commit_index, node.get_group_memory_limit());
    }

    pub fn get_synced_checkpoint_index(&self) -> u64 {
        self.write.synced_checkpoint_index
    }

    pub fn record_synced_checkpoint(&mut self, index: u64) {
        self.write.synced_checkpoint_index = self.write.synced_checkpoint_index.max(index);
    }

    /// Forgets the entries in `segment`, the oldest one. Returns false if they are still needed.
    pub fn release_segment(
        &mut self,
        node: &Node,
        segment: u64,
        keeps_for_followers: bool,
    ) -> bool {
        let log = &self.raft.raft_log;
        let last_index = log.store.get_last_index_in_segment(segment);
        let covered_index = self.write.synced_checkpoint_index.min(log.applied);
        if last_index <= log.store.get_base_index() {
            return true;
        }
        let is_active =
            |id| self.get_follower_status(node, id).is_some_and(|status| status.is_active);
        if keeps_for_followers
            && self.get_lowest_match(|id, _| is_active(id)) < last_index.min(covered_index)
        {
            return false;
        }
        if last_index <= covered_index {
            self.raft.mut_store().compact(last_index);
            return true;
        }
        // A group without a quorum must not pin the log of the others.
        if covered_index == log.committed && self.phase == Phase::Open {
            (self.write.needs_relocation, self.write.needs_rewrite) = (true, true);
        }
        false
    }

    /// Returns false if the log makes the snapshot unnecessary.
    pub fn needs_snapshot(
        &mut self,
        node: &Node,
        leader: NodeId,
        chunk: &SnapshotChunk,
    ) -> Result<bool> {
        if !self.is_participating(node) || !self.accept_leader(node, leader, chunk.term) {
            return Err(Error::NotLeader { leader: self.get_leader() });
        }
        // The log before the applied index can be gone, so the state must not move backwards.
        let is_divergent = self.trust.is_divergent();
        let is_ahead = self.is_apply_scheduled || self.applied_index > chunk.applied.index;
        if chunk.applied < self.min_snapshot || (is_divergent && is_ahead) {
            return Err(Error::Busy);
        }
        let log = &mut self.raft.raft_log;
        log.maybe_commit(chunk.applied.index, chunk.applied.term);
        Ok(is_divergent || log.committed < chunk.applied.index)
    }

    pub fn start_installation(&mut self) {
        self.phase = Phase::Installing;
    }

    /// Continues from `checkpoint`, which is durable.
    pub fn finish_installation(&mut self, node: &Node, checkpoint: &Checkpoint) -> Result<()> {
        // A divergent replica can have acknowledged entries after the snapshot, and keeps them.
        if self.raft.raft_log.committed < checkpoint.applied.index {
            self.restart_log(node, checkpoint)?;
        }
        self.applied_index = checkpoint.applied.index;
        self.record_synced_checkpoint(self.applied_index);
        self.trust.reset();
        if self.phase != Phase::Closed {
            self.phase = Phase::Open;
        }
        Ok(())
    }

    fn restart_log(&mut self, node: &Node, checkpoint: &Checkpoint) -> Result<()> {
        let index = checkpoint.applied.index;
        let log = ReplayedGroup::from_hard_state(self.raft.hard_state())
            .into_log(self.group, checkpoint)?;
        let leader = self.get_leader();
        self.raft = create_raft(node, log, index)?;
        self.members = checkpoint.members.clone();
        self.members_index = index;
        if let Some(leader) = leader {
            self.accept_leader(node, leader, self.raft.term);
        }
        Ok(())
    }
}
