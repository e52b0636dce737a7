//! A host's side of the detection of rollbacks, and of the recovery from one (I8).

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use stripefold_protocol::history::{MAX_NUMBER, ReplicaSummary, TIMELINE_LENGTH, get_timeline};
use stripefold_protocol::{Error, RaftGroupId, Result};

use crate::checkpoint::write_checkpoint;
use crate::entry::EntryId;
use crate::node::Node;
use crate::packed_pairs::{PackedPairs, append_pair};
use crate::snapshot::install_snapshot;
use crate::{GroupMembers, RaftHost};

impl RaftHost {
    /// While votes are not allowed, a replica takes part in elections only once it has had a leader.
    pub fn set_votes_allowed(&self, are_allowed: bool) {
        self.get_node().lifecycle.set_votes_allowed(are_allowed);
    }

    /// Fails if a peer has proven that the disk is rolled back. Such a host cannot be activated.
    pub fn check_not_rolled_back(&self) -> Result<()> {
        let node = self.get_node();
        let rollback = node.recorded_rollback.or(node.witnesses.lock().own_rollback);
        rollback.map_or(Ok(()), |rollback| Err(rollback.to_error()))
    }

    /// Raises the log counter above the witnessed ones, so that the next host on this disk can be
    /// activated. Each group must have left the timeline whose votes and entries the disk has lost.
    pub async fn accept_recorded_rollback(&self) -> Result<()> {
        let Node { recorded_rollback, log_queue, lifecycle, .. } = &**self.get_node();
        let Some(rollback) = recorded_rollback else { return Ok(()) };
        let counter = compute_timeline_start(get_timeline(rollback.witnessed_counter) + 1)?;
        let write = log_queue.wait_until_durable(log_queue.raise_counter(counter));
        lifecycle.run_until_stopped(write.map(Ok)).await
    }

    /// Resolves when a group that this node leads has committed since the last call.
    pub async fn wait_for_commit(&self) {
        self.get_node().commit_advanced.notified().await;
    }

    /// The last entry of each group that this node knows to be committed.
    pub fn list_known_commits(&self) -> Vec<(RaftGroupId, EntryId)> {
        let groups = self.get_node().list_groups().into_iter();
        groups.map(|group| (group.id, group.replica.lock().get_known_commit())).collect()
    }

    /// No replica that lacks `id` gets a vote of this node from now on.
    pub fn record_witnessed_entry(&self, group: RaftGroupId, id: EntryId) {
        let node = self.get_node();
        if let Some(group) = node.find_group(group).filter(|_| id.is_valid(MAX_NUMBER)) {
            group.update(node, |replica| replica.record_witnessed_entry(node, id));
        }
    }

    pub fn summarize_replicas(&self) -> BTreeMap<RaftGroupId, ReplicaSummary> {
        let groups = self.get_node().list_groups().into_iter();
        groups.filter_map(|group| Some((group.id, group.replica.lock().summarize()?))).collect()
    }

    /// Makes the local replica the only member of the group. Entries that only other replicas hold
    /// are lost, and those replicas need a snapshot. A replica without state needs `initial_pairs`,
    /// in ascending order. They replace the state of any other.
    pub async fn start_timeline(
        &self,
        group: RaftGroupId,
        timeline: u64,
        initial_pairs: Option<Vec<(Bytes, Bytes)>>,
    ) -> Result<()> {
        compute_timeline_start(timeline)?;
        self.change_group(group, move |node| restart_log(node, group, timeline, initial_pairs))
            .await
    }
}

fn compute_timeline_start(timeline: u64) -> Result<u64> {
    if timeline >= get_timeline(MAX_NUMBER) {
        return Err(Error::Invalid(format!("timeline {timeline} is too large")));
    }
    Ok(timeline * TIMELINE_LENGTH)
}

/// Installs the replica's own state as a snapshot at the start of `timeline`.
async fn restart_log(
    node: Arc<Node>,
    id: RaftGroupId,
    timeline: u64,
    initial_pairs: Option<Vec<(Bytes, Bytes)>>,
) -> Result<()> {
    let group = node.find_group(id).ok_or(Error::WrongNode)?;
    let _incoming = group.incoming_snapshot.lock().await;
    let last_index =
        group.update(&node, |replica| replica.end_timeline(timeline, initial_pairs.is_none()))?;
    let mut applied_index = group.replica.lock().watch_applied_index();
    applied_index.wait_for(|index| *index >= last_index).await.map_err(|_| Error::WrongNode)?;
    let job_group = group.clone();
    node.run_disk_job(move |node| write_checkpoint(node, &job_group)).await?;

    let start = timeline * TIMELINE_LENGTH;
    let members = GroupMembers { voters: [node.id].into(), ..GroupMembers::default() };
    let mut key_space = group.applied.read().checkpoint.key_space;
    if let Some(pairs) = initial_pairs {
        let write_pairs = move |node: &Node| {
            let key_space = node.store.allocate_key_space(id)?;
            let mut buffer = Vec::new();
            pairs.into_iter().for_each(|(key, value)| append_pair(&mut buffer, &key, &value));
            node.store.write_bulk(key_space, &[PackedPairs(buffer.into())]).map(|()| key_space)
        };
        key_space = node.run_disk_job(write_pairs).await?;
    }
    let applied = EntryId { term: start, index: start };
    let replaced_key_space = install_snapshot(&node, &group, key_space, applied, members).await?;
    if replaced_key_space != key_space {
        node.store.delete_key_space(replaced_key_space);
    }
    tracing::warn!(group = %id, timeline, last_index, "started a new timeline");
    Ok(())
}
