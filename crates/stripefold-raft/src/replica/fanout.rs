//! Which followers get a leader's entries at once.
//!
//! Now and then an entry is *broadcast* to all followers. Those whose acknowledgements commit it get
//! the next entries at once too. The others are *deferred*: they get those entries in one append
//! with the next broadcast, which saves their messages and syncs. Only the time of an append depends
//! on this, never its content or the quorum. On a slow network no follower is deferred. See
//! journal/thrifty-replication.md.

use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use raft::{Progress, ProgressState};
use stripefold_platform::{Instant, Task};
use stripefold_protocol::NodeId;
use tokio::sync::Notify;

use super::Replica;
use super::replication::Follower;
use crate::group::GroupCore;
use crate::node::Node;

/// An entry that reaches one of these since the last broadcast is broadcast. They keep the append
/// short, since the follower's other groups wait for the same sync.
const MAX_DEFERRED_COUNT: u64 = 128;
const MAX_DEFERRED_SIZE: usize = 256 << 10;
/// Each entry goes at once to this many replicas, so that one of them has it after the loss of two.
const MIN_PROMPT_REPLICA_COUNT: usize = 3;
/// A commit is late after twice the duration of the last broadcast and this.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(2);
/// The delays of longer links vary by more than the CPU time that deferral saves, and the two fastest
/// of four followers differ from entry to entry.
const MAX_THRIFTY_ROUND_TRIP: Duration = Duration::from_micros(300);

#[derive(Default)]
pub(super) struct Fanout {
    /// No follower is deferred until this entry is committed.
    broadcast_index: u64,
    broadcast_time: Instant,
    is_broadcasting: bool,
    /// Of the entries after `broadcast_index`.
    deferred_size: usize,
    hedge_delay: Duration,
    /// An uncommitted entry that some followers lack, and the time at which it is late.
    watched_entry: Option<(u64, Instant)>,
    /// Runs from the first deferred entry until the end of the term.
    hedge_timer: Option<(Task, Arc<Notify>)>,
}

impl Fanout {
    /// True if `follower` has been sent all that it should have for now.
    pub fn defers_append(&self, follower: &Follower, progress: &Progress) -> bool {
        follower.is_deferred
            && progress.state == ProgressState::Replicate
            && progress.next_idx > self.broadcast_index
    }
}

impl Replica {
    /// Sends the whole log to all followers.
    pub(super) fn start_broadcast(&mut self, node: &Node) {
        let Some(leader) = &mut self.leader else { return };
        leader.followers.values_mut().for_each(|follower| follower.is_deferred = false);
        let (fanout, log) = (&mut leader.fanout, &self.raft.raft_log);
        (fanout.broadcast_index, fanout.broadcast_time) = (log.last_index(), node.runtime.now());
        fanout.is_broadcasting = true;
        // Only an uncommitted entry shows which followers are fast, so the next one is broadcast too.
        fanout.deferred_size = if log.committed < log.last_index() { 0 } else { MAX_DEFERRED_SIZE };
    }

    /// Accounts for the last entry, a command of `size` bytes.
    pub(super) fn defer_command(&mut self, node: &Node, size: usize) {
        let Some(leader) = &mut self.leader else { return };
        let fanout = &mut leader.fanout;
        fanout.deferred_size += size;
        let is_due = fanout.deferred_size >= MAX_DEFERRED_SIZE
            || self.raft.raft_log.last_index() - fanout.broadcast_index >= MAX_DEFERRED_COUNT
            || node.runtime.now() - fanout.broadcast_time >= node.timing.heartbeat_interval;
        if is_due && !fanout.is_broadcasting {
            self.start_broadcast(node);
        }
    }

    pub(super) fn is_append_deferred(&self, id: NodeId) -> bool {
        let (Some(leader), Some(progress)) = (&self.leader, self.raft.prs().get(id.0)) else {
            return false;
        };
        leader
            .followers
            .get(&id)
            .is_some_and(|follower| leader.fanout.defers_append(follower, progress))
    }

    /// Like a step of raft-rs for an `AppendAccepted`, which would also send the deferred entries.
    pub(super) fn record_deferred_match(&mut self, term: u64, id: NodeId, index: u64) {
        if let Some((_, progress)) = self.find_follower(term, id)
            && progress.maybe_update(index)
        {
            progress.ins.free_to(index);
            self.raft.maybe_commit();
        }
    }

    /// True if the follower `id` is sent appends without a heartbeat's answer. It rejects the next
    /// one if it has missed any.
    pub(super) fn is_receiving_broadcasts(&self, node: &Node, id: NodeId) -> bool {
        let (Some(leader), Some(progress)) = (&self.leader, self.raft.prs().get(id.0)) else {
            return false;
        };
        progress.state == ProgressState::Replicate
            && !progress.is_paused()
            && node.runtime.now() - leader.fanout.broadcast_time < node.timing.heartbeat_interval
    }

    /// Follows a change of the last index or of the commit index.
    pub(super) fn update_fanout(&mut self, node: &Arc<Node>, core: &Arc<GroupCore>) {
        let Some(leader) = &mut self.leader else { return };
        let (fanout, log) = (&mut leader.fanout, &self.raft.raft_log);
        let is_transferring = self.raft.lead_transferee.is_some();
        if fanout.is_broadcasting && log.committed >= fanout.broadcast_index && !is_transferring {
            fanout.is_broadcasting = false;
            let duration = node.runtime.now() - fanout.broadcast_time;
            fanout.hedge_delay =
                (2 * duration + MIN_HEDGE_DELAY).min(node.timing.heartbeat_interval);
            let is_behind = |id: &NodeId| {
                let progress = self.raft.prs().get(id.0);
                progress.is_some_and(|progress| progress.matched < fanout.broadcast_index)
            };
            let may_defer = self.members.voters.len() / 2 + 1 >= MIN_PROMPT_REPLICA_COUNT
                && leader.followers.keys().all(|id| is_behind(id) || !is_peer_distant(node, *id));
            for (id, follower) in &mut leader.followers {
                follower.is_deferred = may_defer && is_behind(id);
            }
        }
        let previous_entry = fanout.watched_entry;
        fanout
            .watched_entry
            .take_if(|(index, _)| *index <= log.committed || fanout.is_broadcasting);
        if fanout.watched_entry.is_none()
            && log.committed < log.last_index()
            && leader.followers.values().any(|follower| follower.is_deferred)
        {
            fanout.watched_entry =
                Some((log.last_index(), node.runtime.now() + fanout.hedge_delay));
        }
        if fanout.watched_entry != previous_entry {
            let (_, wakeup) = fanout.hedge_timer.get_or_insert_with(|| {
                let wakeup = Arc::<Notify>::default();
                let timer = run_hedge_timer(node.clone(), core.clone(), wakeup.clone());
                (node.runtime.spawn_scoped(timer), wakeup)
            });
            wakeup.notify_one();
        }
    }

    fn get_hedge_time(&self) -> Option<Instant> {
        Some(self.leader.as_ref()?.fanout.watched_entry?.1)
    }

    fn hedge_late_entry(&mut self, node: &Node) {
        if self.get_hedge_time().is_some_and(|time| node.runtime.now() >= time) {
            counter!("stripefold_raft_late_commits_total").increment(1);
            self.start_broadcast(node);
        }
    }
}

fn is_peer_distant(node: &Node, id: NodeId) -> bool {
    let round_trip = node.find_peer(id).and_then(|peer| node.rpc.get_min_round_trip(&peer.address));
    round_trip.is_some_and(|time| time > MAX_THRIFTY_ROUND_TRIP)
}

/// Broadcasts the entries whose commit is late. Each commit cancels the timer, so it wakes no thread.
async fn run_hedge_timer(node: Arc<Node>, core: Arc<GroupCore>, wakeup: Arc<Notify>) {
    loop {
        let hedge_time = core.replica.lock().get_hedge_time();
        match hedge_time {
            Some(time) => {
                if node.runtime.run_until(time, wakeup.notified()).await.is_err() {
                    core.update(&node, |replica| replica.hedge_late_entry(&node));
                }
            }
            None => wakeup.notified().await,
        }
    }
}
