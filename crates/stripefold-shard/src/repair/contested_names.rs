//! Chooses among the names of a directory whose rename a rollback has partly undone.
//!
//! Nothing shows which name is newer. An old one can be in a temporary tree or below an expiry policy,
//! so the directory keeps a name only if each such *remover* would also reach it under the others.

use std::collections::BTreeSet;

use itertools::Itertools;
use stripefold_protocol::metadata::TemporaryTree;
use stripefold_protocol::{InodeId, Result, decode};
use stripefold_scratch::{ScratchMap, ShardedMap};

use crate::namespace::policies::PolicyRecord;
use crate::records::keys::{Prefix, build_encoded_key};
use crate::repair::Repair;
use crate::repair::findings::Subject;
use crate::repair::names::Location;

/// The names of the directories that have several, with the preferred one first.
pub type ContestedNames = ShardedMap<(InodeId, (bool, InodeId), Location)>;

/// Each root with the name under which it is removed.
type TemporaryRoots = ScratchMap<(InodeId, Location)>;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Remover {
    Policy(InodeId),
    TemporaryTree(InodeId),
}

impl Repair {
    pub(super) fn resolve_contested_names(&self, names: &ContestedNames) -> Result<()> {
        if names.is_empty() {
            return Ok(());
        }
        let mut roots: TemporaryRoots = self.scratch.create_map();
        for row in self.copies.list_records::<TemporaryTree>(Prefix::TemporaryTrees) {
            let (_, key, tree) = row?;
            roots.insert(&(decode(&key[1..])?, (tree.directory, tree.name)), &())?;
        }
        roots.flush()?;
        for id in names.iterate_rows().map_ok(|((id, ..), ())| id).dedup() {
            let id = id?;
            let locations = list_locations(names, id)?;
            let list_removers =
                |location: &Location| self.list_removers(id, location.clone(), names, &roots);
            let removers: Vec<_> = locations.iter().map(list_removers).try_collect()?;
            let kept_index =
                removers.iter().position(|own| removers.iter().all(|other| own.is_subset(other)));
            // Without a name, the directory becomes an orphan.
            self.directory_locations
                .insert(&id, &kept_index.map(|index| locations[index].clone()))?;
            for (index, location) in locations.into_iter().enumerate() {
                if Some(index) == kept_index {
                    self.add_finding(
                        Subject::Directory(id),
                        "kept",
                        location,
                        "the directory had several names",
                    )?;
                } else {
                    self.remove_directory_name(id, location)?;
                }
            }
        }
        self.directory_locations.flush()
    }

    /// Follows every name of an ancestor that has several.
    fn list_removers(
        &self,
        id: InodeId,
        location: Location,
        names: &ContestedNames,
        roots: &TemporaryRoots,
    ) -> Result<BTreeSet<Remover>> {
        let (mut removers, mut visited_ids) = (BTreeSet::new(), BTreeSet::from([id]));
        let mut pending_names = vec![(id, location)];
        while let Some(name) = pending_names.pop() {
            let (id, (parent, _)) = name;
            removers.extend(roots.contains_key(&name)?.then_some(Remover::TemporaryTree(id)));
            if !visited_ids.insert(parent) {
                continue;
            }
            let key = build_encoded_key(Prefix::Policies, parent);
            let record = self.copies.find_record::<PolicyRecord>(parent.get_shard(), key)?;
            if record.is_some_and(|record| record.policy.has_expiry_rules()) {
                removers.insert(Remover::Policy(parent));
            }
            let locations =
                list_locations(names, parent)?.into_iter().chain(self.find_location(parent)?);
            pending_names.extend(locations.map(|location| (parent, location)));
        }
        Ok(removers)
    }
}

fn list_locations(names: &ContestedNames, id: InodeId) -> Result<Vec<Location>> {
    names.iterate_prefix(&id).map_ok(|((_, _, location), ())| location).collect()
}
