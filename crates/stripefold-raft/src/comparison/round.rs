//! The leader's side of the comparison of one range.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use stripefold_protocol::{Error, NodeId, Result};

use super::digest::{choose_range_end, compute_digest};
use super::{Body, ComparisonStep, PREFER_LEADER_KEY, RangeDigest, Verdict, send_message};
use crate::entry::EntryId;
use crate::group::{GroupCore, receive_result};
use crate::node::Node;

struct Tally {
    leader: NodeId,
    voters: BTreeSet<NodeId>,
    is_leader_preferred: bool,
    digests: Vec<(NodeId, RangeDigest)>,
}

impl Tally {
    fn iterate_votes(&self) -> impl Iterator<Item = &RangeDigest> {
        self.digests.iter().filter(|(id, _)| self.voters.contains(id)).map(|(_, digest)| digest)
    }

    fn find_majority(&self) -> Option<&RangeDigest> {
        let count_votes =
            |digest: &RangeDigest| self.iterate_votes().filter(|vote| *vote == digest).count();
        self.iterate_votes().find(|digest| 2 * count_votes(digest) > self.voters.len())
    }

    fn find_leader_digest(&self) -> Option<&RangeDigest> {
        self.digests.iter().find(|(id, _)| *id == self.leader).map(|(_, digest)| digest)
    }

    /// Empty if too few voters have answered, and those agree.
    fn list_verdicts(&self) -> Vec<(NodeId, Verdict)> {
        let first_vote = self.iterate_votes().next();
        let (reference, verdict) = match (self.find_majority(), self.find_leader_digest()) {
            (Some(digest), _) => (Some(digest), Verdict::Confirmed),
            (None, Some(digest)) if self.is_leader_preferred => (Some(digest), Verdict::Preferred),
            _ if self.iterate_votes().all(|vote| Some(vote) == first_vote) => return Vec::new(),
            _ => (None, Verdict::Disputed),
        };
        let judge = |digest| match reference {
            Some(reference) if reference != digest => Verdict::Divergent,
            _ => verdict,
        };
        self.digests.iter().map(|(id, digest)| (*id, judge(digest))).collect()
    }
}

/// Returns once the leader has applied the entry.
pub(super) async fn log_step(
    node: &Arc<Node>,
    group: &Arc<GroupCore>,
    step: ComparisonStep,
) -> Result<EntryId> {
    let (id, receiver) = group.propose(node, |replica| replica.propose_step(node, step))?;
    let timeout = group.replica.lock().trust.get_answer_timeout();
    node.runtime.run_with_timeout(timeout, receive_result(receiver)).await??;
    Ok(id)
}

/// Fails unless a majority has confirmed the leader's digest.
pub(super) async fn compare_next_range(node: &Arc<Node>, group: &Arc<GroupCore>) -> Result<()> {
    let start = node.runtime.now();
    let result = run_round(node, group).await;
    group.replica.lock().trust.record_round(start, node.runtime.now(), result.is_ok());
    result
}

async fn run_round(node: &Arc<Node>, group: &Arc<GroupCore>) -> Result<()> {
    let start = group.replica.lock().trust.get_next_start();
    let (job_node, job_group) = (node.clone(), group.clone());
    let prepare_step = move || {
        let is_preferred = job_group.applied.read().store.get(PREFER_LEADER_KEY)?.is_some();
        let end = choose_range_end(&job_node, &job_group, &start)?;
        Ok::<_, Error>((ComparisonStep::Capture { start, end }, is_preferred))
    };
    let (step, is_leader_preferred) = node.runtime.run_blocking(prepare_step).await?;
    let id = log_step(node, group, step).await?;

    let status = group.replica.lock().get_status(node);
    let followers = status.followers.iter().filter(|(_, follower)| follower.is_caught_up);
    let fetch_digest = async |member| {
        let digest = match member == node.id {
            true => compute_digest(node, group, id).await.ok(),
            false => send_message(node, member, group, Body::GetDigest(id)).await.ok()?,
        };
        Some((member, digest?))
    };
    let mut answers: FuturesUnordered<_> =
        followers.map(|(id, _)| *id).chain([node.id]).map(fetch_digest).collect();
    let voters = status.members.voters;
    let mut tally = Tally { leader: node.id, voters, is_leader_preferred, digests: Vec::new() };
    let judge_leader = |verdicts: &[(NodeId, Verdict)]| {
        group.update(node, |replica| replica.receive_verdicts(node, id, verdicts));
    };
    while let Some(answer) = answers.next().await {
        tally.digests.extend(answer);
        // A slow follower must not delay the start or the end of the leader's service.
        if tally.find_majority().is_some() {
            judge_leader(&tally.list_verdicts());
        }
    }
    let verdicts = tally.list_verdicts();
    judge_leader(&verdicts);
    let receivers = verdicts.iter().map(|(id, _)| *id).filter(|id| *id != node.id);
    let body = Body::Verdicts(id, verdicts.clone());
    join_all(receivers.map(|id| send_message(node, id, group, body.clone()))).await;

    if !verdicts.contains(&(node.id, Verdict::Confirmed)) {
        return Err(Error::Unavailable(format!("the verdicts are {verdicts:?}")));
    }
    if is_leader_preferred && group.replica.lock().trust.is_verified() {
        log_step(node, group, ComparisonStep::PreferLeader(false)).await?;
    }
    Ok(())
}
