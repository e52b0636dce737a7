//! The table of placement groups, which successive versions of the cluster map share.

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::PlacementGroup;

/// Copied on write. It is nearly all of a large map, and most map versions leave it unchanged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct PlacementGroups(Arc<Table>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
struct Table {
    groups: Vec<Arc<PlacementGroup>>,
    #[serde(skip)]
    newest_version: OnceLock<u64>,
}

impl PlacementGroups {
    /// The groups that have changed after the map `version`. Takes constant time if there are none.
    pub fn iterate_newer_groups(&self, version: u64) -> impl Iterator<Item = &Arc<PlacementGroup>> {
        let find_newest_version = || self.iter().map(|group| group.version).max().unwrap_or(0);
        let has_newer_group = *self.0.newest_version.get_or_init(find_newest_version) > version;
        let candidates = if has_newer_group { &self[..] } else { &[] };
        candidates.iter().filter(move |group| group.version > version)
    }
}

impl PartialEq for PlacementGroups {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0.groups == other.0.groups
    }
}

impl Eq for PlacementGroups {}

impl Deref for PlacementGroups {
    type Target = Vec<Arc<PlacementGroup>>;

    fn deref(&self) -> &Self::Target {
        &self.0.groups
    }
}

impl DerefMut for PlacementGroups {
    fn deref_mut(&mut self) -> &mut Self::Target {
        let table = Arc::make_mut(&mut self.0);
        table.newest_version.take();
        &mut table.groups
    }
}

impl FromIterator<Arc<PlacementGroup>> for PlacementGroups {
    fn from_iter<T: IntoIterator<Item = Arc<PlacementGroup>>>(groups: T) -> Self {
        Self(Arc::new(Table { groups: Vec::from_iter(groups), newest_version: OnceLock::new() }))
    }
}

impl<'a> IntoIterator for &'a PlacementGroups {
    type Item = &'a Arc<PlacementGroup>;
    type IntoIter = std::slice::Iter<'a, Arc<PlacementGroup>>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterMap, NodeId, PlacementGroupId};

    fn create_group(index: u32, version: u64) -> Arc<PlacementGroup> {
        let (id, code, slots) = (PlacementGroupId(index), "4+2".parse().unwrap(), Vec::new());
        Arc::new(PlacementGroup { id, epoch: 1, version, code, is_writable: true, slots })
    }

    #[test]
    fn update_copies_the_table_only_if_a_group_has_changed() {
        let placement_groups = (0..3).map(|index| create_group(index, 1)).collect();
        let first_map = ClusterMap { version: 1, placement_groups, ..ClusterMap::default() };
        let (mut source, mut map) = (first_map.clone(), first_map.clone());
        source.version = 2;
        source.policy.slow_nodes.insert(NodeId(7));
        map.apply_update(source.create_update(1));
        assert!(map == source && map.is_equivalent_on_disk(&first_map));
        assert!(Arc::ptr_eq(&map.placement_groups.0, &first_map.placement_groups.0));

        source.placement_groups[1] = create_group(1, 3);
        source.version = 3;
        assert_eq!(source.create_update(2).changes.placement_groups[..], [create_group(1, 3)]);
        source.placement_groups[2] = create_group(2, 4);
        source.version = 4;
        assert_eq!(source.create_update(3).changes.placement_groups[..], [create_group(2, 4)]);
        map.apply_update(source.create_update(2));
        assert!(map == source && !map.is_equivalent_on_disk(&first_map));
        assert_eq!(first_map.placement_groups.iterate_newer_groups(1).count(), 0);
    }
}
