//! Deletes the fragments of slots that are complete on another node (I5).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use stripefold_platform::Worker;
use stripefold_protocol::history::get_timeline_start;
use stripefold_protocol::{ClusterMap, NodeId, Result};

use crate::node::{Node, find_slot};
use crate::store::{Index, MAX_PLAN_LENGTH, SlotId, plan_deletion};

/// A slot is released at the second check, so that clients with the previous map can still read.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub async fn release_slots(node: Arc<Node>) {
    node.wait_until_joined().await;
    let mut worker = Worker::new(&node.runtime, "delete the fragments of a moved slot");
    let mut previous_slots = BTreeSet::new();
    loop {
        let (map, index) = (node.cluster.get_map(), &node.store.index);
        let mut slots: BTreeSet<_> = index.lock_summary().slots.keys().copied().collect();
        slots.retain(|slot| is_complete_elsewhere(&map, index, node.id, *slot));
        for &slot in slots.intersection(&previous_slots) {
            worker.record_result(release_slot(&node, slot).await);
        }
        previous_slots = slots;
        node.runtime.sleep(CHECK_INTERVAL).await;
    }
}

/// A map that is older than the group's fence can predate fragments that this node has accepted.
/// So can a map that was rolled back since the fence.
fn is_complete_elsewhere(map: &ClusterMap, index: &Index, node: NodeId, slot: SlotId) -> bool {
    find_slot(map, slot).is_some_and(|(group, assignment)| {
        assignment.is_complete
            && assignment.holder != node
            && map.nodes.get(&assignment.holder).is_some_and(|holder| holder.is_up)
            && (get_timeline_start(group.epoch)..=group.epoch)
                .contains(&index.lock_summary().get_fence_epoch(slot.group))
    })
}

async fn release_slot(node: &Node, slot: SlotId) -> Result<()> {
    let mut after = None;
    while is_complete_elsewhere(&node.cluster.get_map(), &node.store.index, node.id, slot) {
        let entries = node
            .store
            .run_reader(move |reader| reader.index.list_slot(slot, after, None, MAX_PLAN_LENGTH))
            .await?;
        let keys: Vec<_> = entries.iter().map(|entry| entry.fragment.get_key()).collect();
        let Some(last_key) = keys.last() else { break };
        after = Some(last_key.stripe);
        let (cluster, id) = (node.cluster.clone(), node.id);
        // Decided on the writer's thread, so it is ordered with the fence of a new assignment.
        let plan = move |index: &Index, batch: &mut _| {
            if !is_complete_elsewhere(&cluster.get_map(), index, id, slot) {
                return Ok(());
            }
            plan_deletion(index, batch, keys)
        };
        node.store.commit_plan(plan).await?;
    }
    Ok(())
}
