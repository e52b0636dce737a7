//! Accepts a heartbeat only from the process that answers at the node's address.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::controller::{
    HeartbeatVerdict, ProcessDescription, ProcessIdentity, StorageHeartbeat, Verifications,
};
use stripefold_protocol::{Address, Error, Membership, NodeId, NodeKind, Result};

use super::Leader;
use super::versions::find_version_conflict;
use crate::messages::{MetadataHeartbeat, NodeDescription};
use crate::planning::nodes;
use crate::state::ClusterState;

/// How long the status shows a refusal after its last repetition.
const REFUSAL_RETENTION: Duration = Duration::from_secs(10);

/// The recent refusals, each with its time.
#[derive(Default)]
pub struct Refusals(BTreeMap<(NodeId, Address), (Instant, String)>);

impl Refusals {
    pub fn list_warnings(&mut self, now: Instant) -> Vec<String> {
        self.0.retain(|_, (time, _)| now - *time < REFUSAL_RETENTION);
        self.0.values().map(|(_, text)| text.clone()).collect()
    }

    fn record_result(
        &mut self,
        node: &NodeDescription,
        result: &Result<Option<HeartbeatVerdict>>,
        now: Instant,
    ) {
        let key = (node.id, node.address.clone());
        let reason = match result {
            Ok(None | Some(HeartbeatVerdict::Accepted { .. })) => return drop(self.0.remove(&key)),
            Ok(Some(HeartbeatVerdict::Removed)) => "it was removed from the cluster",
            Ok(Some(HeartbeatVerdict::Foreign)) => "it belongs to another founding of the cluster",
            Ok(Some(HeartbeatVerdict::Refused(reason)))
            | Err(Error::Unavailable(reason) | Error::Invalid(reason)) => reason,
            Err(_) => return,
        };
        let text = format!("node {:?} ({}) is refused: {reason}", node.name, node.id);
        if self.0.insert(key, (now, text.clone())).is_none() {
            tracing::warn!("{text}");
        }
    }
}

/// What the heartbeats of both kinds of nodes have in common.
struct Sender<'a> {
    node: &'a NodeDescription,
    process: ProcessDescription,
    founding_id: Option<u64>,
    is_starting: bool,
}

impl Leader {
    pub(super) async fn handle_storage_heartbeat(
        self: Arc<Self>,
        heartbeat: StorageHeartbeat,
        verifications: Option<Verifications>,
    ) -> Result<HeartbeatVerdict> {
        let StorageHeartbeat { process, founding_id, is_starting, .. } = heartbeat;
        let node = &nodes::describe_storage_node(&heartbeat);
        let admit = |draft: &mut ClusterState| {
            let observations = self.observations.lock();
            let previous = observations.get_heartbeat(heartbeat.node);
            nodes::admit_storage_node(
                draft,
                &heartbeat,
                previous.map_or(0, |seen| seen.log_counter),
            )
        };
        let record = || {
            let now = self.cluster.get_runtime().now();
            self.observations.lock().record_storage_heartbeat(
                heartbeat.clone(),
                verifications,
                now,
            );
        };
        let sender = Sender { node, process, founding_id, is_starting };
        self.handle_heartbeat(&sender, admit, record).await
    }

    pub(super) async fn handle_metadata_heartbeat(
        self: Arc<Self>,
        heartbeat: MetadataHeartbeat,
        has_damaged_files: bool,
    ) -> Result<HeartbeatVerdict> {
        let MetadataHeartbeat { process, founding_id, is_starting, .. } = heartbeat;
        let node = &heartbeat.node;
        let admit = |draft: &mut ClusterState| nodes::admit_node(draft, node);
        let record = || {
            self.observations.lock().record_settings(node.id, heartbeat.settings);
            self.observations.lock().record_damaged_files(node.id, has_damaged_files);
            self.observations.lock().record_led_groups(node.id, heartbeat.led_groups);
            self.observations.lock().record_metadata_space(node.id, heartbeat.space);
        };
        let sender = Sender { node, process, founding_id: Some(founding_id), is_starting };
        let verdict = self.handle_heartbeat(&sender, admit, record).await?;
        self.adopt_agreed_settings().await?;
        Ok(verdict)
    }

    /// The heartbeat of a known, running process only updates the leader's memory.
    async fn handle_heartbeat(
        &self,
        sender: &Sender<'_>,
        admit: impl FnOnce(&mut ClusterState) -> Result<Option<HeartbeatVerdict>>,
        record: impl FnOnce(),
    ) -> Result<HeartbeatVerdict> {
        let Sender { node, process, founding_id, is_starting } = *sender;
        let state = self.get_state();
        let is_admitted = nodes::is_admitted(&state, node);
        let is_foreign = founding_id.is_some_and(|id| id != state.map.replica_plan.founding_id);
        let is_verified = self.observations.lock().is_process_verified(node.id, process.id);
        // The lock covers `record`: the control loop must not persist a counter from before a rollback.
        let mut guard = None;
        if is_starting || is_foreign || !is_admitted || !is_verified {
            // A deposed leader could lack the node or its latest log counter.
            self.group.confirm_leadership().await?;
            let result = async {
                if !is_foreign && let Some(reason) = self.find_conflict(sender).await? {
                    return Ok(Some(HeartbeatVerdict::Refused(reason)));
                }
                guard = Some(self.lock_state().await?);
                if let Some(reason) = find_version_conflict(&self.get_state(), process.versions) {
                    return Ok(Some(HeartbeatVerdict::Refused(reason)));
                }
                let admit = |draft: &mut ClusterState| {
                    let refusal =
                        if is_foreign { Some(HeartbeatVerdict::Foreign) } else { admit(draft)? };
                    if refusal == Some(HeartbeatVerdict::Foreign) {
                        nodes::record_foreign_node(draft, node);
                    }
                    Ok(refusal)
                };
                self.edit_locked_state(admit).await
            };
            let result = result.await;
            self.refusals.lock().record_result(node, &result, self.cluster.get_runtime().now());
            if let Some(refusal) = result? {
                return Ok(refusal);
            }
            self.observations.lock().record_probe(node.id, true);
        }
        if !is_admitted && node.kind == NodeKind::Storage {
            *self.last_join_time.lock() = self.cluster.get_runtime().now();
        }
        self.observations.lock().record_process(node.id, process);
        record();
        drop(guard);
        let mean_remaining_bytes = self.observations.lock().compute_mean_remaining_bytes();
        Ok(HeartbeatVerdict::Accepted {
            map_version: self.get_state().map.version,
            mean_remaining_bytes,
        })
    }

    /// Returns why the sender must exit, or an error for a condition that can end by itself.
    async fn find_conflict(&self, sender: &Sender<'_>) -> Result<Option<String>> {
        let NodeDescription { id, address, .. } = sender.node;
        let identity = ProcessIdentity { node: *id, process_id: sender.process.id };
        let state = self.get_state();
        if let Some(node) = state.map.nodes.get(id).filter(|node| node.address != *address) {
            match self.identify_process(&node.address).await {
                Ok(other) if other == identity => {}
                Ok(other) if other.node == *id => {
                    return Ok(identity.describe_conflict(other, &node.address));
                }
                // The original can be running without answering in time.
                Err(Error::Timeout)
                    if self.observations.lock().has_other_process(node, identity.process_id) =>
                {
                    return Err(Error::Busy);
                }
                _ => {}
            }
        }
        if state.has_membership(*id, Membership::Removed) {
            return Ok(None);
        }
        let other = self.identify_process(address).await.map_err(|error| {
            Error::Unavailable(format!(
                "no metadata node can connect to its advertised address {address} ({error})"
            ))
        })?;
        match identity.describe_conflict(other, address) {
            // A wrong DNS record must not end running processes.
            Some(reason) if !sender.is_starting && other.node != *id => {
                Err(Error::Unavailable(reason))
            }
            reason => Ok(reason),
        }
    }
}
