//! Explains why a node or its replicas do not serve.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use stripefold_protocol::history::{ReplicaCondition, ReplicaReport, ReplicaSummary};
use stripefold_protocol::{RaftGroupId, Result};
use stripefold_raft::StateMachine;

use super::MemberState;
use super::witnesses::Verdict;

/// Longer than the refusals of an ordinary start or election.
const LOG_INTERVAL: Duration = Duration::from_secs(2);

fn describe_replica(group: RaftGroupId, replica: &ReplicaSummary) -> Option<String> {
    let (last_index, witnessed_index) = (replica.last.index, replica.witnessed_index);
    match replica.condition {
        ReplicaCondition::Current => None,
        ReplicaCondition::Outdated => Some(format!(
            "group {group} ends at log index {last_index}, but index {witnessed_index} was committed"
        )),
        ReplicaCondition::Diverged => Some(format!(
            "group {group} has committed entries that differ from those of other nodes"
        )),
    }
}

impl<S: StateMachine> MemberState<S> {
    pub(super) fn describe_replicas(&self) -> ReplicaReport {
        let incarnation = self.incarnation.lock().upgrade();
        let replicas = incarnation.as_ref().map(|open| open.host.summarize_replicas());
        let replicas = replicas.unwrap_or_default();
        let is_rolled_back =
            incarnation.as_ref().is_some_and(|open| open.witnesses.is_rollback_detected())
                || replicas.values().any(|replica| replica.condition == ReplicaCondition::Diverged);
        let is_waiting_for_witnesses =
            incarnation.is_some_and(|open| open.witnesses.get_verdict() == Verdict::Pending);
        let mut problems = Vec::new();
        if let Some(error) = &*self.damage.lock() {
            problems.push(format!(
                "cannot use its data directory, and keeps it until every group has a majority \
                 without it: {error}"
            ));
        }
        if is_waiting_for_witnesses && !replicas.is_empty() {
            problems.push("waits for storage nodes to confirm that its data is current".into());
        }
        let mut refusals =
            replicas.iter().filter_map(|(group, replica)| describe_replica(*group, replica));
        if let Some(first) = refusals.next() {
            let groups = format!("{} of {} groups ({first})", refusals.count() + 1, replicas.len());
            problems.push(match is_rolled_back {
                true => format!(
                    "refuses to serve outdated or rolled-back data in {groups}; start the metadata \
                     nodes with the current data, or run `stripefold admin accept-rollback`"
                ),
                false => format!(
                    "is behind and reaches no leader in {groups}; start the other metadata nodes, \
                     or check the network to them"
                ),
            });
        }
        let (node, name) = (*self.node_id.lock(), self.config.name.clone());
        ReplicaReport { node, name, problems, is_waiting_for_witnesses, replicas }
    }

    /// Logs each refusal once, when it has lasted for an interval.
    pub(super) async fn log_refusals(&self) -> Result<Infallible> {
        let (mut previous_problems, mut logged_problems) = (BTreeSet::new(), BTreeSet::new());
        loop {
            self.platform.runtime.sleep(LOG_INTERVAL).await;
            let problems = BTreeSet::from_iter(self.describe_replicas().problems);
            let lasting_problems = &problems & &previous_problems;
            for problem in lasting_problems.difference(&logged_problems) {
                tracing::error!("this node {problem}");
            }
            (previous_problems, logged_problems) = (problems, lasting_problems);
        }
    }
}
