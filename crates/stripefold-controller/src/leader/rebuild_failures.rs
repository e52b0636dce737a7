//! The storage nodes that cannot complete their slots, according to their own reports.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::NodeId;
use stripefold_protocol::controller::{ReportRebuildFailure, StorageUsage};

use super::observations::Observations;
use crate::state::ClusterState;

/// Nodes repeat a report every second.
const REPORT_RETENTION: Duration = Duration::from_secs(3);
const MAX_DESCRIBED_NODE_COUNT: usize = 4;
/// How long a node counts as exhausted after its last report of a full disk. Between these limits
/// it does so while its usage shows no freed space.
const MIN_EXHAUSTION_DURATION: Duration = Duration::from_secs(15);
const MAX_EXHAUSTION_DURATION: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct RebuildFailures {
    reports: BTreeMap<NodeId, (Instant, ReportRebuildFailure)>,
    /// The time of each node's last report of a full disk, and its stored bytes then.
    exhaustions: BTreeMap<NodeId, (Instant, u64)>,
}

impl RebuildFailures {
    pub fn record_report(
        &mut self,
        report: ReportRebuildFailure,
        usage: &StorageUsage,
        now: Instant,
    ) {
        if report.is_disk_full {
            self.exhaustions.insert(report.node, (now, usage.stored_bytes));
        }
        self.reports.insert(report.node, (now, report));
    }

    /// The nodes that have used up their rebuild reserve.
    pub fn list_exhausted_nodes(
        &self,
        observations: &Observations,
        now: Instant,
    ) -> BTreeSet<NodeId> {
        let exhaustions = self.exhaustions.iter().filter(|(id, (time, stored_bytes))| {
            let is_unchanged = observations.get_heartbeat(**id).is_some_and(|heartbeat| {
                heartbeat.usage.available_bytes == 0
                    && heartbeat.usage.stored_bytes >= *stored_bytes
            });
            now - *time
                < if is_unchanged { MAX_EXHAUSTION_DURATION } else { MIN_EXHAUSTION_DURATION }
        });
        exhaustions.map(|(id, _)| *id).collect()
    }

    pub fn describe_failures(&self, state: &ClusterState, now: Instant) -> Vec<String> {
        let reports = self.reports.values().filter(|(time, _)| now - *time < REPORT_RETENTION);
        let texts = reports.filter_map(|(_, report)| {
            let ReportRebuildFailure { node, slot_count, is_disk_full, reason } = report;
            let name = &state.map.nodes.get(node)?.name;
            let cause = match is_disk_full {
                true => "its disk is full: add a node or free space",
                false => reason,
            };
            Some(format!("node {name:?} cannot complete {slot_count} slots: {cause}"))
        });
        texts.take(MAX_DESCRIBED_NODE_COUNT).collect()
    }
}
