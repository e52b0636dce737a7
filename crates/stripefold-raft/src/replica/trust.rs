//! What the comparison of digests has shown about this replica's state, and what follows from it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use metrics::{counter, gauge};
use stripefold_platform::{Instant, record_damage_time};
use stripefold_protocol::{Error, NodeId, Result};

use super::Replica;
use super::leader::OutputReceiver;
use crate::comparison::{ANSWER_TIMEOUT, ComparisonStep, MAX_ANSWER_TIMEOUT, RangeDigest, Verdict};
use crate::entry::{EntryId, Payload};
use crate::node::Node;

/// How long [`crate::GroupStatus`] lists a replica that was found divergent.
const DIVERGENCE_REPORT_DURATION: Duration = Duration::from_secs(24 * 3600);

#[derive(Debug, Default, PartialEq, Eq)]
enum Standing {
    /// After a start or a snapshot. The replica can lead, but does not serve.
    #[default]
    Unchecked,
    Trusted,
    /// Like `Unchecked`, until the range from this key is confirmed.
    Disputed(Bytes),
    /// The replica keeps its log and votes, but applies nothing until it has installed a snapshot.
    Divergent,
}

/// Consecutive confirmed ranges, which can continue from the last key to the first.
#[derive(Default)]
struct Coverage {
    first_start: Bytes,
    next_start: Bytes,
    has_wrapped: bool,
}

impl Coverage {
    /// Returns true if every key is covered.
    fn add_range(&mut self, RangeDigest { start, end, .. }: RangeDigest) -> bool {
        if start != self.next_start {
            (self.first_start, self.has_wrapped) = (start, false);
        }
        let is_complete = self.has_wrapped && end.is_none();
        self.has_wrapped |= end.is_none();
        self.next_start = end.unwrap_or_default();
        is_complete || (self.has_wrapped && self.next_start >= self.first_start)
    }
}

#[derive(Default)]
pub(crate) struct Trust {
    standing: Standing,
    coverage: Coverage,
    /// A majority has confirmed every key since the last start, snapshot or request for one.
    is_verified: bool,
    is_pass_requested: bool,
    /// The start and end of the rounds that this replica has led in a row without a confirmation.
    failed_rounds: Option<(Instant, Instant)>,
    /// Waits for its verdict.
    last_digest: Option<(EntryId, RangeDigest)>,
    divergence_times: BTreeMap<NodeId, Instant>,
}

impl Trust {
    /// For the empty state of a founder.
    pub fn new_verified() -> Self {
        Self { standing: Standing::Trusted, is_verified: true, ..Self::default() }
    }

    /// For the state of a snapshot.
    pub fn reset(&mut self) {
        let divergence_times = std::mem::take(&mut self.divergence_times);
        *self = Self { divergence_times, ..Self::default() };
    }

    pub fn may_serve(&self) -> bool {
        self.standing == Standing::Trusted
    }

    pub fn is_verified(&self) -> bool {
        self.is_verified
    }

    pub fn is_divergent(&self) -> bool {
        self.standing == Standing::Divergent
    }

    pub fn is_disputed(&self) -> bool {
        matches!(self.standing, Standing::Disputed(_))
    }

    /// A copy of a damaged state would outvote the intact one, so a snapshot waits for the
    /// verification, unless that needs the snapshot's receiver.
    pub fn may_send_snapshot(&self) -> bool {
        let is_stalled =
            self.failed_rounds.is_some_and(|(start, end)| end - start >= ANSWER_TIMEOUT);
        self.is_verified || (is_stalled && !self.is_disputed())
    }

    /// The state can have been damaged since its last pass, so a snapshot needs a new one. A
    /// running verification continues, or repeated requests would keep it from ending.
    pub fn restart_verification(&mut self) {
        if std::mem::take(&mut self.is_verified) {
            let coverage = &mut self.coverage;
            (coverage.first_start, coverage.has_wrapped) = (coverage.next_start.clone(), false);
        }
    }

    pub fn record_round(&mut self, start: Instant, end: Instant, is_confirmed: bool) {
        let start = self.failed_rounds.map_or(start, |(first_start, _)| first_start);
        self.failed_rounds = (!is_confirmed).then_some((start, end));
    }

    /// Doubles with each round that times out, so that one ends however slow the disks are.
    pub fn get_answer_timeout(&self) -> Duration {
        let failure_duration = self.failed_rounds.map(|(start, end)| end - start);
        MAX_ANSWER_TIMEOUT.min(ANSWER_TIMEOUT + failure_duration.unwrap_or_default())
    }

    pub fn request_pass(&mut self) {
        self.is_pass_requested = true;
    }

    /// Followers track it too, so a new leader continues the pass.
    pub fn get_next_start(&self) -> Bytes {
        match &self.standing {
            Standing::Disputed(start) => start.clone(),
            _ => self.coverage.next_start.clone(),
        }
    }

    pub fn record_digest(&mut self, id: EntryId, digest: RangeDigest) {
        self.last_digest = Some((id, digest));
    }

    pub fn list_divergent_nodes(&self, now: Instant) -> Vec<NodeId> {
        let times = self.divergence_times.iter();
        times
            .filter(|(_, time)| now - **time < DIVERGENCE_REPORT_DURATION)
            .map(|(id, _)| *id)
            .collect()
    }

    fn confirm_range(&mut self, digest: RangeDigest) {
        let was_disputed =
            matches!(&self.standing, Standing::Disputed(key) if *key == digest.start);
        self.failed_rounds = None;
        self.is_pass_requested &= digest.end.is_some();
        self.is_verified |= self.coverage.add_range(digest);
        if !self.is_disputed() || was_disputed || self.is_verified {
            self.standing = Standing::Trusted;
        }
    }
}

impl Replica {
    /// Fails if this replica leads with a state that no majority has confirmed.
    pub fn check_trusted(&self) -> Result<()> {
        match self.leader.is_some() && !self.trust.may_serve() {
            true => Err(Error::NotLeader { leader: None }),
            false => Ok(()),
        }
    }

    pub fn propose_step(
        &mut self,
        node: &Node,
        step: ComparisonStep,
    ) -> Result<(EntryId, OutputReceiver)> {
        let receiver = self.append_proposal(node, Payload::Comparison(step))?;
        Ok((self.get_last_id(), receiver))
    }

    /// Saves the wait for the next heartbeat.
    pub fn learn_commit(&mut self, node: &Node, id: EntryId) {
        if self.is_participating(node) && self.leader.is_none() && id.term > 0 {
            self.raft.raft_log.maybe_commit(id.index, id.term);
        }
    }

    pub fn is_pass_urgent(&self, node: &Node) -> bool {
        let mut followers = self.get_status(node).followers.into_values();
        !self.trust.is_verified
            || self.trust.is_pass_requested
            || followers.any(|follower| follower.is_caught_up && !follower.is_verified)
    }

    /// A repeated call has no further effect.
    pub fn receive_verdicts(&mut self, node: &Node, id: EntryId, verdicts: &[(NodeId, Verdict)]) {
        let (now, trust) = (node.runtime.now(), &mut self.trust);
        let divergent = verdicts.iter().filter(|(_, verdict)| *verdict == Verdict::Divergent);
        trust.divergence_times.extend(divergent.map(|(member, _)| (*member, now)));
        trust.divergence_times.retain(|member, _| self.members.contains(*member));
        let Some((_, verdict)) = verdicts.iter().find(|(member, _)| *member == node.id) else {
            return;
        };
        let Some((_, digest)) = trust.last_digest.take_if(|(digest_id, _)| *digest_id == id) else {
            return;
        };
        let start = digest.start.escape_ascii().to_string();
        match verdict {
            _ if trust.is_divergent() => {}
            Verdict::Confirmed => trust.confirm_range(digest),
            Verdict::Preferred => (trust.standing, trust.is_verified) = (Standing::Trusted, false),
            Verdict::Divergent => {
                tracing::error!(group = %self.group, start, "replacing a state that differs from the majority's");
                counter!("stripefold_raft_divergent_replicas_total").increment(1);
                record_damage_time(&node.runtime);
                self.withdraw_trust(node, Standing::Divergent);
            }
            Verdict::Disputed => {
                if !trust.is_disputed() {
                    tracing::error!(group = %self.group, start, "replicas differ, and no majority agrees");
                }
                self.withdraw_trust(node, Standing::Disputed(digest.start));
            }
        }
        gauge!("stripefold_raft_disputed", "group" => self.group.to_string())
            .set(u8::from(self.trust.is_disputed()));
    }

    fn withdraw_trust(&mut self, node: &Node, standing: Standing) {
        // Callers assume that a leader serves once per term.
        if self.leader.is_some() && (self.trust.may_serve() || standing == Standing::Divergent) {
            self.step_down(node, self.raft.term, "its state is not confirmed");
        }
        let trust = &mut self.trust;
        (trust.standing, trust.coverage, trust.is_verified) =
            (standing, Coverage::default(), false);
    }

    /// Succeeds if this replica is `trusted` and leads a disputed group.
    pub fn prepare_trust(&mut self, node: &Node, trusted: NodeId) -> Result<()> {
        let group = self.group;
        if self.leader.is_some() && !self.members.voters.contains(&trusted) {
            return Err(Error::Invalid(format!("node {trusted} is no voter of group {group}")));
        }
        if self.get_leadership().is_serving {
            return Err(Error::Invalid(format!("a majority of group {group} agrees on its state")));
        }
        self.transfer_leadership(node, trusted)?;
        if trusted == node.id && self.trust.is_disputed() { Ok(()) } else { Err(Error::Busy) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_snapshot_requests_do_not_prolong_the_verification() {
        let mut trust = Trust::new_verified();
        for (start, end) in [("", Some("a")), ("a", Some("b")), ("b", None)] {
            trust.restart_verification();
            assert!(!trust.may_send_snapshot());
            let (start, end) = (start.into(), end.map(Bytes::from));
            trust.confirm_range(RangeDigest { start, end, hash: 0 });
        }
        assert!(trust.may_send_snapshot());
    }
}
