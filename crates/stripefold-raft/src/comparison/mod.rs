//! Finds a replica whose state differs from the majority's, one key range at a time (I10).
//!
//! The leader logs a range. Each replica captures it when it applies that entry and hashes it in
//! the background. The leader collects the digests and sends each replica a [`Verdict`].

mod digest;
mod round;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_protocol::controller::TrustReplica;
use stripefold_protocol::{Error, NodeId, RaftGroupId, Result, Role, define_request};

use self::digest::compute_digest;
pub(crate) use self::digest::{CaptureSlot, RangeDigest};
use self::round::{compare_next_range, log_step};
use crate::entry::EntryId;
use crate::group::GroupCore;
use crate::message::Envelope;
use crate::node::Node;

/// While a group's store has this key, with any value, the leader's state replaces the others
/// wherever no majority agrees. The leader deletes it after a complete pass.
pub const PREFER_LEADER_KEY: &[u8] = b"";

/// Limits each wait for another replica.
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// Failed rounds raise that limit up to this, which is two syncs of the slowest disk that is not hung.
pub(crate) const MAX_ANSWER_TIMEOUT: Duration = Duration::from_secs(20);
/// The time between two passes over a group's keys, unless `scrub_interval` is shorter.
pub(crate) const MAX_PASS_INTERVAL: Duration = Duration::from_secs(3600);
/// The cores that all groups of a node use while a replica is unverified, and otherwise.
const URGENT_CORE_COUNT: f64 = 2.0;
const BACKGROUND_CORE_COUNT: f64 = 0.05;
/// A restart under overload must not take half of a small machine (I12).
const CONGESTED_URGENT_CORE_COUNT: f64 = 0.25;
const MAX_RANGE_DELAY: Duration = Duration::from_secs(10);

/// A log entry of the comparison.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ComparisonStep {
    /// Without `end`, the range includes the last key.
    Capture { start: Bytes, end: Option<Bytes> },
    /// Puts or deletes [`PREFER_LEADER_KEY`].
    PreferLeader(bool),
}

/// The result of one range for one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Verdict {
    /// A majority of the voters has the replica's digest.
    Confirmed,
    /// No majority has one digest, and the replica has that of the preferred leader.
    Preferred,
    /// The replica's state has to be replaced.
    Divergent,
    /// The digests differ, and it is unknown which one is right.
    Disputed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ComparisonMessage {
    group: RaftGroupId,
    body: Body,
}
type DeliverComparisonMessage = Envelope<ComparisonMessage>;
define_request!(310, DeliverComparisonMessage => Envelope<Option<RangeDigest>>, Role::NODE);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Body {
    /// Names a committed `Capture` entry.
    GetDigest(EntryId),
    Verdicts(EntryId, Vec<(NodeId, Verdict)>),
}

async fn send_message(
    node: &Node,
    receiver: NodeId,
    group: &GroupCore,
    body: Body,
) -> Result<Option<RangeDigest>> {
    let peer = node.find_peer(receiver).ok_or(Error::WrongNode)?;
    let timeout = group.replica.lock().trust.get_answer_timeout();
    peer.exchange(node, ComparisonMessage { group: group.id, body }, timeout).await
}

pub(crate) async fn receive_message(
    node: Arc<Node>,
    _sender: NodeId,
    message: ComparisonMessage,
) -> Result<Option<RangeDigest>> {
    let group = node.find_group(message.group).ok_or(Error::Busy)?;
    match message.body {
        Body::GetDigest(id) => return compute_digest(&node, &group, id).await.map(Some),
        Body::Verdicts(id, verdicts) => {
            group.update(&node, |replica| replica.receive_verdicts(&node, id, &verdicts));
        }
    }
    Ok(None)
}

/// Makes the named replica the leader, and then the preferred one.
pub(crate) async fn trust_replica(node: Arc<Node>, request: TrustReplica) -> Result<()> {
    let group = node.find_group(request.group).ok_or(Error::NotLeader { leader: None })?;
    group.update(&node, |replica| replica.prepare_trust(&node, request.node))?;
    tracing::warn!(group = %group.id, "an operator has chosen this replica's state");
    log_step(&node, &group, ComparisonStep::PreferLeader(true)).await.map(drop)
}

/// Runs until the group is removed.
pub(crate) async fn run_comparisons(node: Arc<Node>, group: Arc<GroupCore>) -> Result<()> {
    let mut leadership = group.replica.lock().watch_leadership();
    let mut next_pass_time = node.runtime.now() + node.comparison_interval;
    loop {
        let (start, leader) = (node.runtime.now(), leadership.borrow_and_update().leader);
        let mut deadline = node.timing.get_next_tick(start + node.timing.election_timeout * 2);
        let is_in_pass = || !group.replica.lock().trust.get_next_start().is_empty();
        let is_leading = leader == Some(node.id);
        let is_urgent = is_leading && group.replica.lock().is_pass_urgent(&node);
        if is_urgent || (is_leading && (is_in_pass() || start >= next_pass_time)) {
            let result = compare_next_range(&node, &group).await;
            let now = node.runtime.now();
            match result {
                Ok(()) if is_in_pass() => {
                    deadline = now + get_range_delay(&node, now - start, is_urgent)
                }
                // The followers report the result of the pass with their next heartbeat.
                Ok(()) => next_pass_time = now + node.comparison_interval,
                Err(error) => {
                    tracing::debug!(group = %group.id, %error, "cannot compare the replicas");
                    deadline = node.timing.get_next_tick(now);
                }
            }
        }
        group.capture.drop_expired(start);
        if let Ok(Err(_)) = node.runtime.run_until(deadline, leadership.changed()).await {
            return Ok(());
        }
    }
}

/// Proportional to the time that the range took, so that a loaded node is compared more slowly.
pub(crate) fn get_range_delay(node: &Node, range_duration: Duration, is_urgent: bool) -> Duration {
    let core_count = match is_urgent {
        true if node.is_congested() => CONGESTED_URGENT_CORE_COUNT,
        true => URGENT_CORE_COUNT,
        false => BACKGROUND_CORE_COUNT,
    };
    let factor = node.groups.read().len() as f64 / core_count - 1.0;
    range_duration.mul_f64(factor.max(0.0)).min(MAX_RANGE_DELAY)
}
