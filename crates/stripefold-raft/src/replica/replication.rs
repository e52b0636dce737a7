//! How a leader keeps its followers up to date: appends, heartbeats and snapshots.

use std::sync::Arc;
use std::time::Duration;

use raft::eraftpb::{Entry, MessageType};
use raft::{Progress, ProgressState};
use stripefold_platform::Instant;
use stripefold_protocol::NodeId;

use super::Replica;
use crate::FollowerStatus;
use crate::entry_log::StoredRange;
use crate::group::GroupCore;
use crate::lifecycle::is_damage;
use crate::log_record::read_entries;
use crate::message::{Heartbeat, HeartbeatAnswer, is_valid_term};
use crate::node::Node;

const MAX_FETCHED_RECORD_COUNT: usize = 2048;
/// The most committed entries that a follower can lack or leave unapplied and still count as caught up.
const MAX_CAUGHT_UP_LAG: u64 = 4096;
/// The leader uses this share of a lease, which tolerates clock rates that differ by 20%.
const USABLE_LEASE_SHARE: f64 = 0.8;

#[derive(Default)]
pub(super) struct Follower {
    pub answered_round: u64,
    pub answer_time: Option<Instant>,
    pub lease_end: Instant,
    unapplied_count: u64,
    is_verified: bool,
    /// Its acknowledgement was not among those that committed the last broadcast.
    pub is_deferred: bool,
    is_append_queued: bool,
    is_fetching: bool,
    /// Stays set while a failed or postponed transfer is repeated.
    needs_snapshot: bool,
    /// In this term.
    has_received_snapshot: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct SentHeartbeat {
    pub heartbeat: Heartbeat,
    round: u64,
    time: Instant,
    is_periodic: bool,
}

#[derive(PartialEq, Eq)]
pub(crate) enum HeartbeatOutcome {
    Done,
    /// The caller sends a snapshot and then calls [`Replica::finish_snapshot`].
    SendSnapshot,
}

impl Replica {
    pub(super) fn find_follower(
        &mut self,
        term: u64,
        id: NodeId,
    ) -> Option<(&mut Follower, &mut Progress)> {
        let leader = self.leader.as_mut().filter(|leader| leader.term == term)?;
        Some((leader.followers.get_mut(&id)?, self.raft.mut_prs().get_mut(id.0)?))
    }

    pub(super) fn get_follower_status(&self, node: &Node, id: NodeId) -> Option<FollowerStatus> {
        let follower = self.leader.as_ref()?.followers.get(&id)?;
        let progress = self.raft.prs().get(id.0)?;
        let is_recent = |time| node.runtime.now() - time < node.timing.election_timeout;
        let is_active = follower.answer_time.is_some_and(is_recent);
        // In an idle group, a follower that has the whole log stays in the probe state.
        let has_whole_log = progress.matched == self.raft.raft_log.last_index();
        let applied_index = progress.matched.saturating_sub(follower.unapplied_count);
        let is_caught_up = is_active
            && progress.state != ProgressState::Snapshot
            && (progress.state == ProgressState::Replicate || has_whole_log)
            && applied_index + MAX_CAUGHT_UP_LAG >= self.raft.raft_log.committed;
        Some(FollowerStatus {
            matched_index: progress.matched,
            is_active,
            is_caught_up,
            is_verified: follower.is_verified,
        })
    }

    pub(super) fn is_caught_up(&self, node: &Node, id: NodeId) -> bool {
        self.get_follower_status(node, id).is_some_and(|status| status.is_caught_up)
    }

    /// The lowest matched index of the followers that `is_included` selects.
    pub(super) fn get_lowest_match(&self, is_included: impl Fn(NodeId, &Progress) -> bool) -> u64 {
        let followers = self.leader.iter().flat_map(|leader| leader.followers.keys());
        followers
            .filter_map(|id| {
                self.raft.prs().get(id.0).filter(|progress| is_included(*id, progress))
            })
            .map(|progress| progress.matched)
            .min()
            .unwrap_or(u64::MAX)
    }

    /// Queues the group at each follower's sender, or reads the entries that the follower lacks.
    pub(super) fn schedule_replication(&mut self, node: &Arc<Node>, core: &Arc<GroupCore>) {
        let Some(leader) = &mut self.leader else { return };
        let log = &self.raft.raft_log;
        for (&id, follower) in &mut leader.followers {
            let Some(progress) = self.raft.prs().get(id.0) else { continue };
            if progress.is_paused()
                || progress.next_idx > log.last_index()
                || leader.fanout.defers_append(follower, progress)
            {
                continue;
            }
            if progress.next_idx >= log.store.get_first_cached_index().min(log.unstable.offset) {
                if !follower.is_append_queued
                    && let Some(peer) = node.find_peer(id)
                {
                    follower.is_append_queued = true;
                    peer.queue_group(core);
                }
            } else if !follower.is_fetching && progress.next_idx > log.store.get_base_index() {
                follower.is_fetching = true;
                let ranges = log.store.locate(progress.next_idx, MAX_FETCHED_RECORD_COUNT);
                spawn_fetch(node.clone(), core.clone(), leader.term, id, ranges);
            }
        }
    }

    /// Called by the follower's sender, so that one append holds all entries proposed until then.
    pub fn send_appends(&mut self, id: NodeId) {
        let last_index = self.raft.raft_log.last_index();
        while let Some((follower, progress)) = self.find_follower(self.raft.term, id) {
            follower.is_append_queued = false;
            if progress.is_paused() || progress.next_idx > last_index {
                break;
            }
            let message_count = self.raft.msgs.len();
            self.raft.send_append(id.0);
            if self.raft.msgs.len() == message_count {
                break;
            }
        }
    }

    /// Sends nothing more to an unreachable follower until it answers a heartbeat.
    pub fn stop_streaming(&mut self, node: &Node, id: NodeId) {
        if let Some((follower, progress)) = self.find_follower(self.raft.term, id)
            && progress.state == ProgressState::Replicate
        {
            progress.become_probe();
            progress.pause();
            if !follower.is_deferred {
                self.start_broadcast(node);
            }
        }
    }

    fn send_fetched_entries(&mut self, term: u64, id: NodeId, entries: Vec<Entry>) {
        let Some((follower, _)) = self.find_follower(term, id) else { return };
        follower.is_fetching = false;
        self.raft.mut_store().prefetched = entries;
        self.send_appends(id);
        self.raft.mut_store().prefetched = Vec::new();
    }

    /// Returns `None` unless this replica leads `follower`.
    pub fn build_heartbeat(
        &mut self,
        follower: NodeId,
        time: Instant,
        is_periodic: bool,
    ) -> Option<SentHeartbeat> {
        let (term, committed) = (self.raft.term, self.raft.raft_log.committed);
        let commit_index = self.find_follower(term, follower)?.1.matched.min(committed);
        let leader = self.leader.as_mut()?;
        leader.last_round += 1;
        let heartbeat = Heartbeat { group: self.group, term, commit_index };
        Some(SentHeartbeat { heartbeat, round: leader.last_round, time, is_periodic })
    }

    pub fn receive_heartbeat_answer(
        &mut self,
        node: &Node,
        id: NodeId,
        sent: SentHeartbeat,
        answer: HeartbeatAnswer,
    ) -> HeartbeatOutcome {
        let (term, base_index) = (sent.heartbeat.term, self.raft.store().get_base_index());
        let mut outcome = HeartbeatOutcome::Done;
        // Heartbeats overtake a long append, so their answers do not show that it is lost.
        let is_receiving_appends = self.is_receiving_broadcasts(node, id)
            || node.find_peer(id).is_some_and(|peer| peer.has_long_append(self.group));
        let Some((follower, progress)) = self.find_follower(term, id) else { return outcome };
        let needs_snapshot = match answer {
            HeartbeatAnswer::Following { lease_milliseconds, unapplied_count, is_verified } => {
                (follower.unapplied_count, follower.is_verified) = (unapplied_count, is_verified);
                let lease = Duration::from_millis(lease_milliseconds.into());
                follower.lease_end = sent.time + lease.mul_f64(USABLE_LEASE_SHARE);
                follower.answered_round = sent.round;
                progress.next_idx <= base_index
            }
            HeartbeatAnswer::NeedsSnapshot => true,
            HeartbeatAnswer::HigherTerm(higher) if higher > term && is_valid_term(higher) => {
                self.step_down(node, higher, "a follower has a higher term");
                return outcome;
            }
            HeartbeatAnswer::HigherTerm(_) | HeartbeatAnswer::Ignored => return outcome,
        };
        follower.answer_time = Some(node.runtime.now());
        let is_new_request =
            !std::mem::replace(&mut follower.needs_snapshot, needs_snapshot) && needs_snapshot;
        if needs_snapshot && progress.state != ProgressState::Snapshot {
            progress.become_snapshot(u64::MAX);
            outcome = HeartbeatOutcome::SendSnapshot;
        } else if sent.is_periodic {
            // Sends the deferred entries, and repeats an append that may have been lost.
            follower.is_append_queued = false;
            if !is_receiving_appends {
                self.step_local_message(MessageType::MsgHeartbeatResponse, id);
            }
        }
        if is_new_request {
            self.trust.restart_verification();
        }
        self.update_confirmation();
        outcome
    }

    /// `snapshot_index` is `None` after a failure, which the next heartbeat retries.
    pub fn finish_snapshot(&mut self, term: u64, id: NodeId, snapshot_index: Option<u64>) {
        let Some((follower, progress)) = self.find_follower(term, id) else { return };
        follower.has_received_snapshot |= snapshot_index.is_some();
        progress.snapshot_failure();
        progress.become_probe();
        match snapshot_index {
            Some(index) => {
                progress.next_idx = index.max(progress.matched) + 1;
                self.raft.send_append(id.0);
            }
            None => progress.pause(),
        }
    }

    pub fn has_received_snapshot(&mut self, term: u64, id: NodeId) -> bool {
        self.find_follower(term, id).is_some_and(|(follower, _)| follower.has_received_snapshot)
    }

    pub fn is_snapshot_delayed(&mut self, term: u64, id: NodeId) -> bool {
        self.is_sending_snapshot(term, id) && !self.trust.may_send_snapshot()
    }

    pub fn is_sending_snapshot(&mut self, term: u64, id: NodeId) -> bool {
        self.find_follower(term, id)
            .is_some_and(|(_, progress)| progress.state == ProgressState::Snapshot)
    }
}

fn spawn_fetch(
    node: Arc<Node>,
    core: Arc<GroupCore>,
    term: u64,
    id: NodeId,
    ranges: Vec<StoredRange>,
) {
    node.clone().spawn_task(async move {
        let (job_node, job_core) = (node.clone(), core.clone());
        let read = move || read_entries(&job_node, &job_core, &ranges);
        let entries = match node.runtime.run_blocking(read).await {
            // A checkpoint replaces the damaged segment, and the follower then gets a snapshot.
            Err(error) if is_damage(&error) => {
                node.runtime.sleep(node.timing.heartbeat_interval).await;
                Vec::new()
            }
            result => result?,
        };
        core.update(&node, |replica| replica.send_fetched_entries(term, id, entries));
        Ok(())
    });
}
