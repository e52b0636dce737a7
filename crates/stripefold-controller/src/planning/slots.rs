//! The transitions of one slot.

use stripefold_protocol::NodeId;
use stripefold_protocol::controller::SlotAssignment;
use stripefold_protocol::history::{TIMELINE_LENGTH, get_timeline_start};

use crate::state::ClusterState;

/// Gives the slot to `node`. The old holder remains a source until the slot is complete.
pub fn assign_slot(state: &mut ClusterState, group_index: usize, slot_index: usize, node: NodeId) {
    let group = state.edit_group(group_index);
    group.epoch += 1;
    let slot = &mut group.slots[slot_index];
    slot.previous_holders.retain(|previous_holder| *previous_holder != node);
    slot.previous_holders.insert(0, slot.holder);
    slot.holder = node;
    slot.is_complete = false;
}

/// The new epoch invalidates any completion that was based on the lost fragments.
fn mark_damaged(state: &mut ClusterState, group_index: usize, slot_index: usize) {
    let group = state.edit_group(group_index);
    group.epoch += 1;
    let slot = &mut group.slots[slot_index];
    (slot.is_complete, slot.has_lost_fragments) = (false, true);
}

/// Marks every slot for which `node` counts as a source.
pub fn mark_rolled_back(state: &mut ClusterState, node: NodeId) {
    for group_index in 0..state.map.placement_groups.len() {
        let slots = &state.map.placement_groups[group_index].slots;
        let slot_index = slots.iter().position(|slot| slot.has_source(node));
        if let Some(slot_index) = slot_index {
            mark_damaged(state, group_index, slot_index);
        }
    }
}

/// After an accepted rollback, raises each epoch above the fences of the abandoned timeline.
pub fn move_epochs_to_timeline(state: &mut ClusterState) {
    let start = get_timeline_start(state.map.version);
    for group_index in 0..state.map.placement_groups.len() {
        let epoch = state.map.placement_groups[group_index].epoch;
        if epoch < start {
            state.edit_group(group_index).epoch = start + epoch % TIMELINE_LENGTH;
        }
    }
}

/// Returns whether the slot is complete, or `None` if `assignment` is not the node's current one.
pub fn check_assignment(
    state: &ClusterState,
    node: NodeId,
    assignment: &SlotAssignment,
) -> Option<bool> {
    let group = state.map.get_placement_group(assignment.group)?;
    let slot = group.slots.get(usize::from(assignment.slot))?;
    (group.epoch == assignment.group_epoch && slot.holder == node).then_some(slot.is_complete)
}

pub fn complete_slot(state: &mut ClusterState, node: NodeId, assignment: &SlotAssignment) {
    if check_assignment(state, node, assignment) == Some(false) {
        let group_index = assignment.group.0 as usize;

        let slot = &mut state.edit_group(group_index).slots[usize::from(assignment.slot)];
        (slot.is_complete, slot.has_lost_fragments) = (true, false);
        slot.previous_holders.clear();
    }
}

/// With more than m incomplete slots none could complete, so a report waits until there are fewer.
pub fn record_damage(state: &mut ClusterState, node: NodeId, assignment: &SlotAssignment) {
    if check_assignment(state, node, assignment) == Some(true) {
        let group_index = assignment.group.0 as usize;
        let group = &state.map.placement_groups[group_index];
        let incomplete_count = group.slots.iter().filter(|slot| !slot.is_complete).count();
        if incomplete_count < group.code.parity_count.into() {
            mark_damaged(state, group_index, assignment.slot.into());
        }
    }
}
