//! Decides which names remain: each has a linked inode, and each linked inode is reachable.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stripefold_protocol::{Entry, FileKind, InodeId, Name, Result};
use stripefold_scratch::{Rows, ShardedMap};
use xxhash_rust::xxh3::xxh3_64;

use crate::namespace::inodes::InodeRecord;
use crate::repair::Repair;
use crate::repair::contested_names::ContestedNames;
use crate::repair::findings::Subject;

pub type Location = (InodeId, Name);

/// By inode and by the directory's id before its recreation. It includes the removed entries.
type NameKey = (InodeId, InodeId, Location);

pub type Names = ShardedMap<NameKey, NameRow>;

#[derive(Serialize, Deserialize)]
pub struct NameRow {
    pub kind: FileKind,
    pub is_directory_removed: bool,
    pub is_inode_recreated: bool,
}

/// True if the inode's own shard has recorded the removal of its last name.
pub fn is_removed(record: &InodeRecord) -> bool {
    record.inode.link_count == 0 && record.unnamed_index.is_none()
}

impl Repair {
    pub(super) fn find_location(&self, directory: InodeId) -> Result<Option<Location>> {
        self.directory_locations.get(&directory).map(Option::flatten)
    }

    /// Also leaves each directory at most one name, and cuts each cycle.
    pub(super) fn remove_invalid_names(&self, names: &Names) -> Result<()> {
        let contested_names = self.copies.create_sharded_map();
        names.visit_parts(|rows| self.check_names(rows, &contested_names))?;
        contested_names.flush()?;
        self.directory_locations.flush()?;
        self.resolve_contested_names(&contested_names)?;
        self.cut_cycles()
    }

    fn check_names(
        &self,
        rows: Rows<NameKey, NameRow>,
        contested_names: &ContestedNames,
    ) -> Result<()> {
        // A name in the directory's recorded parent is first.
        let mut directory_names = self.scratch.create_map();
        for row in rows {
            let ((id, directory, location), row) = row?;
            let record = match self.copies.get_shard(id.get_shard()) {
                Ok(_) => self.copies.find_inode(id)?,
                Err(_) => None,
            };
            let (label, explanation) = match record {
                None => ("lost", "its inode is missing"),
                Some(record) if is_removed(&record) => ("removed", "it was deleted"),
                Some(_) if row.is_directory_removed => ("removed", "its directory was deleted"),
                Some(InodeRecord { inode, .. }) => {
                    if inode.kind != row.kind {
                        self.set_entry(&location, Some(Entry { inode: id, kind: inode.kind }))?;
                    }
                    if row.is_inode_recreated {
                        let explanation = "its attributes and some entries are lost";
                        self.add_finding(
                            Subject::Entry,
                            "recreated",
                            location.clone(),
                            explanation,
                        )?;
                    }
                    if inode.kind == FileKind::Directory {
                        let rank = (location.0 != inode.parent, directory);
                        directory_names.insert(&(id, rank, location), &())?;
                    }
                    continue;
                }
            };
            self.set_entry(&location, None)?;
            self.add_finding(Subject::Entry, label, location, explanation)?;
        }
        directory_names.flush()?;
        let mut rows = directory_names.iterate_keys().peekable();
        let mut previous_id = None;
        while let Some(row) = rows.next() {
            let (id, rank, location) = row?;
            let has_next_name = matches!(rows.peek(), Some(Ok((next_id, ..))) if *next_id == id);
            match previous_id.replace(id) == Some(id) || has_next_name {
                true => contested_names.insert(&(id, rank, location), &())?,
                false => self.directory_locations.insert(&id, &Some(location))?,
            }
        }
        Ok(())
    }

    pub(super) fn remove_directory_name(&self, id: InodeId, location: Location) -> Result<()> {
        self.set_entry(&location, None)?;
        let explanation = "the directory has another name";
        self.add_finding(Subject::Directory(id), "removed", location, explanation)
    }

    /// Removes the name at which the smallest id in or below a cycle reaches it.
    fn cut_cycles(&self) -> Result<()> {
        // With hashes as ranks, a walk takes log(depth) steps on average in any tree.
        if self.find_cycles(|id| xxh3_64(&id.0.to_le_bytes()))?.is_empty() {
            return Ok(());
        }
        let mut previous_cycle = None;
        for row in self.find_cycles(|id| id.0)?.iterate_rows() {
            let ((cycle, _), id) = row?;
            if previous_cycle.replace(cycle) != Some(cycle)
                && let Some(location) = self.find_location(id)?
            {
                self.remove_directory_name(id, location)?;
                self.directory_locations.insert(&id, &None)?;
            }
        }
        self.directory_locations.flush()
    }

    /// Walks up from each directory until an ancestor has a lower rank. Maps the smallest id of a
    /// cycle and the start of a walk around it to the directory at which that walk has entered it.
    fn find_cycles(
        &self,
        get_rank: impl Fn(InodeId) -> u64 + Sync,
    ) -> Result<ShardedMap<(InodeId, InodeId), InodeId>> {
        let cycles = self.copies.create_sharded_map();
        self.directory_locations.visit_rows(|start, mut location| {
            let (mut path, mut visited_ids) = (vec![start], BTreeSet::from([start]));
            while let Some((parent, _)) =
                location.filter(|(id, _)| get_rank(*id) >= get_rank(start))
            {
                if !visited_ids.insert(parent) {
                    let members = path.into_iter().skip_while(|id| *id != parent);
                    cycles.insert(&(members.fold(parent, InodeId::min), start), &parent)?;
                    break;
                }
                path.push(parent);
                location = self.find_location(parent)?;
            }
            Ok(())
        })?;
        cycles.flush().map(|()| cycles)
    }

    /// Names them in `directory`, which it creates and returns.
    pub(super) fn attach_orphans(
        &self,
        orphans: &ShardedMap<InodeId, FileKind>,
        directory: InodeId,
    ) -> Result<InodeRecord> {
        let record = self.create_directory(directory)?;
        self.copies.flush_changes()?;
        let (mut location, mut number) = ((InodeId::ROOT, Name::new(b"lost+found")?), 1);
        while self.has_entry(&location)? {
            number += 1;
            location.1 = Name::new(format!("lost+found.{number}").as_bytes())?;
        }
        self.add_name(location, Entry { inode: directory, kind: FileKind::Directory })?;
        for row in orphans.iterate_rows() {
            let (inode, kind) = row?;
            let location = (directory, Name::new(inode.to_string().as_bytes())?);
            self.add_name(location.clone(), Entry { inode, kind })?;
            self.add_finding(Subject::Orphan(inode), "found", location, "its name is lost")?;
        }
        self.directory_locations.flush().map(|()| record)
    }

    fn add_name(&self, location: Location, entry: Entry) -> Result<()> {
        self.set_entry(&location, Some(entry))?;
        match entry.kind {
            FileKind::Directory => self.directory_locations.insert(&entry.inode, &Some(location)),
            _ => Ok(()),
        }
    }
}
