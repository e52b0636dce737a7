//! Registration with the controller, and the periodic report.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use metrics::gauge;
use parking_lot::Mutex;
use stripefold_protocol::controller::{
    HeartbeatVerdict, HeartbeatWithLatencies, HeartbeatWithVerifications, SlotAssignment,
    StorageHeartbeat, StorageUsage, Verifications,
};
use stripefold_protocol::latency::RebuildBaseline;
use stripefold_protocol::{ClusterMap, Feature, RaftGroupId, Result};
use tokio::sync::Notify;

use crate::node::{Node, find_slot};
use crate::store::SlotId;
use crate::witness::Witness;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Also collects the slots that complete at nearly the same time in one heartbeat.
const MIN_HEARTBEAT_GAP: Duration = Duration::from_millis(50);
/// A heartbeat that takes this long suggests that the metadata nodes are starting.
const PROGRESS_REPORT_DELAY: Duration = Duration::from_millis(200);

/// What the background tasks have to tell the controller.
#[derive(Default)]
pub struct Reports {
    /// The group epoch and the new value of `is_complete` of each slot.
    slots: Mutex<BTreeMap<SlotId, (u64, bool)>>,
    verifications: Mutex<Verifications>,
    rebuild_baseline: Mutex<RebuildBaseline>,
    has_news: Notify,
    pub rebuilt_bytes: AtomicU64,
    /// For each slot under rebuild, an estimate of its bytes, or `None` before its first listing.
    pub expected_slot_bytes: Mutex<BTreeMap<SlotId, Option<u64>>>,
}

impl Reports {
    pub fn get_verifications(&self) -> Verifications {
        *self.verifications.lock()
    }

    pub fn update_verifications(&self, update: impl FnOnce(&mut Verifications)) {
        update(&mut self.verifications.lock());
        self.has_news.notify_one();
    }

    /// The report is repeated until the map reflects it, or until the group leaves `epoch`.
    pub fn report_slot(&self, slot: SlotId, epoch: u64, is_complete: bool) {
        // A comparison that began before a rebuild must not cancel the report of that rebuild.
        let mut slots = self.slots.lock();
        if slots.get(&slot).is_none_or(|(reported_epoch, _)| *reported_epoch <= epoch) {
            slots.insert(slot, (epoch, is_complete));
        }
        self.has_news.notify_one();
    }

    fn list_slots(&self, map: &ClusterMap, is_complete: bool) -> Vec<SlotAssignment> {
        let mut slots = self.slots.lock();
        slots.retain(|slot, (epoch, is_complete)| {
            find_slot(map, *slot).is_some_and(|(group, assignment)| {
                // Damage stays valid in a later epoch.
                if !*is_complete {
                    *epoch = group.epoch;
                }
                group.epoch == *epoch && assignment.is_complete != *is_complete
            })
        });
        let reports = slots.iter().filter(|(_, report)| report.1 == is_complete);
        reports
            .map(|(slot, report)| SlotAssignment {
                group: slot.group,
                slot: slot.index,
                group_epoch: report.0,
            })
            .collect()
    }
}

pub async fn send_heartbeats(node: Arc<Node>, witness: Arc<Witness>) {
    let mut is_starting = true;
    loop {
        while node.store.watchdog.is_disk_hung() {
            node.runtime.sleep(MIN_HEARTBEAT_GAP).await;
        }
        let next_time = node.runtime.now() + HEARTBEAT_INTERVAL;
        let report_progress = async {
            node.runtime.sleep(PROGRESS_REPORT_DELAY).await;
            witness.report_progress(&node.cluster, &node.config.advertised_address).await;
            std::future::pending().await
        };
        let result = tokio::select! {
            biased;
            result = send_heartbeat(&node, &witness, is_starting) => result,
            result = report_progress => result,
        };
        let fatal_reason = match result {
            Ok(HeartbeatVerdict::Accepted { map_version, .. }) => {
                is_starting = false;
                let map = node.cluster.wait_for_map_version(map_version);
                if node.runtime.run_until(next_time, map).await.is_ok() {
                    node.mark_joined();
                }
                let _ = node.runtime.run_until(next_time, node.reports.has_news.notified()).await;
                None
            }
            Ok(HeartbeatVerdict::Removed) => Some(
                "this node was removed from the cluster; empty its data directory to add it again",
            ),
            Ok(HeartbeatVerdict::Foreign) => Some(
                "the cluster does not know the node that wrote this data directory; mount or \
                 restore the disks of the metadata nodes, or empty the directory to join as a new node",
            ),
            Ok(HeartbeatVerdict::Refused(reason)) => return node.runtime.exit_process(&reason),
            Err(error) if !error.is_transient() => {
                tracing::warn!(%error, "the controller refused a heartbeat");
                node.runtime.sleep_until(next_time).await;
                None
            }
            Err(error) => {
                tracing::debug!(%error, "heartbeat failed");
                None
            }
        };
        if let Some(reason) = fatal_reason {
            return node.runtime.exit_process(reason);
        }
        node.runtime.sleep(MIN_HEARTBEAT_GAP).await;
    }
}

async fn send_heartbeat(
    node: &Node,
    witness: &Witness,
    is_starting: bool,
) -> Result<HeartbeatVerdict> {
    // Read first, so that the heartbeat has all damage that a finished verification has found.
    let (verifications, map) = (node.reports.get_verifications(), node.cluster.get_map());
    let end = node.store.index.lock_summary().cursors.applied;
    // After damage the node presents itself as rolled back, so that all its slots are rebuilt.
    let is_rolled_back = is_starting && node.store.has_damage;
    let heartbeat = StorageHeartbeat {
        node: node.id,
        name: node.config.name.clone(),
        address: node.config.advertised_address.clone(),
        failure_domain: node.config.failure_domain.clone(),
        process: node.cluster.describe_process(&node.config),
        founding_id: (map.version > 0).then_some(map.replica_plan.founding_id),
        witnessed_founding_ids: witness.list_founding_ids(),
        log_counter: if is_rolled_back { 0 } else { end.segment << 32 | u64::from(end.offset) },
        is_starting,
        usage: measure_usage(node)?,
        completed_slots: node.reports.list_slots(&map, true),
        damaged_slots: node.reports.list_slots(&map, false),
    };
    export_usage(&heartbeat.usage);
    let deadline = node.runtime.now() + HEARTBEAT_INTERVAL;
    let remaining_bytes = heartbeat.usage.rebuild_remaining_bytes;
    let client_latencies = node.pacer.take_client_latencies();
    let request = HeartbeatWithLatencies { heartbeat, client_latencies };
    let (verdict, rate_percent) = if map.supports(Feature::Verifications) {
        let baseline = node.reports.rebuild_baseline.lock().clone();
        let request = HeartbeatWithVerifications(request, verifications, baseline);
        let (verdict, rate_percent, timeline_sum, baseline) =
            node.cluster.call_leader(RaftGroupId::CONTROLLER, &request, deadline).await?;
        *node.reports.rebuild_baseline.lock() = baseline;
        if let Some(sum) = timeline_sum {
            node.timeline_sum.send_if_modified(|known| std::mem::replace(known, sum) != sum);
        }
        (verdict, rate_percent)
    } else {
        node.cluster.call_leader(RaftGroupId::CONTROLLER, &request, deadline).await?
    };
    if let HeartbeatVerdict::Accepted { mean_remaining_bytes, .. } = verdict {
        node.pacer.set_rebuild_rate(rate_percent, remaining_bytes, mean_remaining_bytes);
    }
    Ok(verdict)
}

fn measure_usage(node: &Node) -> Result<StorageUsage> {
    let space = node.store.limits.predict_compacted_space(&node.store.index)?;
    let capacity_bytes = space.get_usable_capacity(node.get_storage_node_count());
    let expected_slot_bytes = node.reports.expected_slot_bytes.lock().clone();
    let estimates: Vec<u64> = expected_slot_bytes.values().flatten().copied().collect();
    let mean_estimate = estimates.iter().sum::<u64>() / estimates.len().max(1) as u64;
    let damaged_fragment_count = node.damage.count_confirmed();
    let summary = node.store.index.lock_summary();
    let remaining_bytes = expected_slot_bytes.iter().map(|(slot, estimate)| {
        estimate.unwrap_or(mean_estimate).saturating_sub(summary.get_stored_bytes(*slot))
    });
    Ok(StorageUsage {
        disk_bytes: space.disk_bytes,
        capacity_bytes,
        available_bytes: space.get_usable_bytes(node.get_storage_node_count()).min(capacity_bytes),
        stored_bytes: summary.total.stored_bytes,
        fragment_count: summary.total.fragment_count,
        damaged_fragment_count,
        rebuilt_bytes: node.reports.rebuilt_bytes.load(Ordering::Relaxed),
        rebuild_remaining_bytes: remaining_bytes.fold(0, u64::saturating_add),
    })
}

fn export_usage(usage: &StorageUsage) {
    for (name, value) in [
        ("stripefold_storage_capacity_bytes", usage.capacity_bytes),
        ("stripefold_storage_available_bytes", usage.available_bytes),
        ("stripefold_storage_stored_bytes", usage.stored_bytes),
        ("stripefold_storage_fragments", usage.fragment_count),
        ("stripefold_storage_damaged_fragments", usage.damaged_fragment_count),
        ("stripefold_storage_rebuild_remaining_bytes", usage.rebuild_remaining_bytes),
    ] {
        gauge!(name).set(value as f64);
    }
    metrics::counter!("stripefold_storage_rebuilt_bytes_total").absolute(usage.rebuilt_bytes);
}
