//! A map update that has each distinct slot once. Nearly all slots of a node are equal.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::controller::ClusterMapUpdate;
use crate::{ClusterMap, Error, PlacementGroup, Result, Slot};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompactMapUpdate {
    /// Without placement groups.
    changes: ClusterMap,
    slots: Vec<Slot>,
    /// Each group without its slots, and their indexes in `slots`.
    groups: Vec<(PlacementGroup, Vec<u32>)>,
}

impl CompactMapUpdate {
    pub fn from_update(ClusterMapUpdate { mut changes }: ClusterMapUpdate) -> Self {
        let full_groups = std::mem::take(&mut changes.placement_groups);
        let (mut slots, mut slot_indexes, mut groups) = (Vec::new(), BTreeMap::new(), Vec::new());
        for group in &full_groups {
            let indexes = group.slots.iter().map(|slot| {
                *slot_indexes.entry(slot).or_insert_with(|| {
                    slots.push(slot.clone());
                    slots.len() as u32 - 1
                })
            });
            groups.push((PlacementGroup { slots: Vec::new(), ..**group }, indexes.collect()));
        }
        Self { changes, slots, groups }
    }

    pub fn into_update(self) -> Result<ClusterMapUpdate> {
        let Self { mut changes, slots, groups } = self;
        let get_slot = |index: u32| {
            slots.get(index as usize).cloned().ok_or_else(|| {
                Error::Corrupt(format!("slot index {index} exceeds the {} slots", slots.len()))
            })
        };
        for (group, indexes) in groups {
            let slots = indexes.into_iter().map(get_slot).collect::<Result<_>>()?;
            changes.placement_groups.push(Arc::new(PlacementGroup { slots, ..group }));
        }
        Ok(ClusterMapUpdate { changes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeId, PlacementGroupId, encode};

    #[test]
    fn map_of_400_nodes_shrinks_to_under_a_quarter() {
        let create_slot = |index: u64| Slot {
            holder: NodeId((index % 400 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15)),
            is_complete: index > 0,
            previous_holders: Vec::from_iter((index == 0).then_some(NodeId(7))),
            has_lost_fragments: false,
        };
        let groups = (0..15_000).map(|id| PlacementGroup {
            id: PlacementGroupId(id),
            epoch: 1,
            version: 1000,
            code: "8+3".parse().unwrap(),
            is_writable: true,
            slots: (0..11).map(|index| create_slot(u64::from(id) * 11 + index)).collect(),
        });
        let map =
            ClusterMap { placement_groups: groups.map(Arc::new).collect(), ..Default::default() };
        let mut compact = CompactMapUpdate::from_update(map.create_update(0));
        let (length, compact_length) = (encode(&map).len(), encode(&compact).len());
        assert!(4 * compact_length < length, "{length} bytes become {compact_length}");
        assert_eq!(compact.clone().into_update().unwrap().changes, map);
        compact.slots.pop();
        assert!(matches!(compact.into_update(), Err(Error::Corrupt(_))));
    }
}
