//! Decides which names remain: each has a linked inode, and each linked inode is reachable.

use std::collections::{BTreeMap, BTreeSet};

use stripefold_protocol::image::is_image_id;
use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::{Entry, FileKind, InodeId, Name, Result, ShardId};

use super::{HEADER_KEY, Repair};
use crate::state::MAX_DIRECTORY_DEPTH;
use crate::state::directories::{EntryRecord, Partition};
use crate::state::inodes::InodeRecord;
use crate::state::keys::{Prefix, build_inode_key, build_partition_key, parse_key};

pub type Location = (InodeId, Name);

pub struct InodeLinks {
    pub kind: FileKind,
    pub parent: InodeId,
    /// Its own shard has recorded the removal of its last name.
    is_removed: bool,
    is_linked: bool,
    pub names: Vec<Location>,
    /// Its names in lazy directories.
    pub pending_count: u32,
}

#[derive(Default)]
pub struct Namespace {
    pub inodes: BTreeMap<InodeId, InodeLinks>,
    pub entries: BTreeMap<Location, Entry>,
    /// Each with its label and explanation. The paths are known only at the end.
    pub findings: Vec<(&'static str, Location, &'static str)>,
}

impl Namespace {
    pub fn format_path<'a>(&'a self, location: &'a Location) -> String {
        let find_parent = |(directory, _): &&Location| self.inodes.get(directory)?.names.first();
        let mut locations = Vec::from_iter(
            std::iter::successors(Some(location), find_parent).take(MAX_DIRECTORY_DEPTH),
        );
        locations.reverse();
        let start = Some(locations[0].0)
            .filter(|top| *top != InodeId::ROOT)
            .map(|top| format!("<removed directory {top}>"));
        let names =
            locations.iter().map(|(_, name)| format!("/{}", name.as_bytes().escape_ascii()));
        start.into_iter().chain(names).collect()
    }

    fn add_inode(&mut self, InodeRecord { inode, unnamed_index, .. }: &InodeRecord) {
        let is_linked = inode.link_count > 0;
        let is_removed = !is_linked && unnamed_index.is_none();
        let links = InodeLinks {
            kind: inode.kind,
            parent: inode.parent,
            is_removed,
            is_linked,
            names: Vec::with_capacity(1),
            pending_count: 0,
        };
        self.inodes.insert(inode.id, links);
    }

    fn add_name(&mut self, location: Location, inode: InodeId) {
        if let Some(links) = self.inodes.get_mut(&inode) {
            links.names.push(location.clone());
            self.entries.insert(location, Entry { inode, kind: links.kind });
        }
    }

    /// Leaves each directory at most one name, and cuts each cycle.
    fn remove_surplus_directory_names(&mut self) {
        let mut parents = BTreeMap::new();
        for (id, links) in
            self.inodes.iter_mut().filter(|(_, links)| links.kind == FileKind::Directory)
        {
            links.names.sort_by_key(|(directory, _)| *directory != links.parent);
            parents.extend(links.names.first().map(|(parent, _)| (*id, *parent)));
        }
        let mut cut_directories = BTreeSet::new();
        while let Some((mut directory, _)) =
            parents.first_key_value().map(|(id, parent)| (*id, *parent))
        {
            let mut path = BTreeSet::new();
            while let Some(parent) = parents.remove(&directory) {
                path.insert(std::mem::replace(&mut directory, parent));
            }
            cut_directories.extend(path.take(&directory));
        }
        for (id, links) in
            self.inodes.iter_mut().filter(|(_, links)| links.kind == FileKind::Directory)
        {
            let kept_count = links.names.len().min(usize::from(!cut_directories.contains(id)));
            for location in links.names.drain(kept_count..) {
                self.entries.remove(&location);
                self.findings.push(("removed", location, "the directory has another name"));
            }
        }
    }
}

impl Repair {
    pub(super) fn read_namespace(&mut self) -> Result<Namespace> {
        let (mut namespace, mut entries) = (Namespace::default(), BTreeMap::new());
        for row in self.list_records(Prefix::Inode) {
            namespace.add_inode(&row?.2);
        }
        for row in self.list_records::<EntryRecord>(Prefix::Entry) {
            let (shard, key, record) = row?;
            let ([directory, _], name) = parse_key(&key)?;
            let location = (InodeId(directory), Name::new(name)?);
            // The home shard has lost a materialization and a split, and will list the image again.
            // The entry's inode becomes an orphan.
            if shard != location.0.get_shard() && self.is_lazy_directory(location.0)? {
                continue;
            }
            // A home shard that has lost a split has an older entry than the partition.
            if shard != location.0.get_shard() || !entries.contains_key(&location) {
                entries.extend(record.entry.map(|entry| (location, entry.inode)));
            }
        }
        // The previous and the new id of each.
        let mut recreated_directories = BTreeMap::new();
        for id in entries.keys().map(|(directory, _)| *directory).chain([InodeId::ROOT]) {
            if !namespace.inodes.contains_key(&id) && !recreated_directories.contains_key(&id) {
                // An ancestor that is lazy again will materialize an inode with a reserved id.
                let new_id = if is_image_id(id) { self.get_next_id(id.get_shard())? } else { id };
                self.create_directory(&mut namespace, new_id)?;
                recreated_directories.insert(id, new_id);
            }
        }
        let get_new_id = |id| recreated_directories.get(&id).copied().unwrap_or(id);
        for ((directory, name), previous_id) in entries {
            let (location, inode) = ((get_new_id(directory), name), get_new_id(previous_id));
            let finding = match namespace.inodes.get(&inode) {
                None => ("lost", location, "its inode is missing"),
                Some(links) if links.is_removed => ("removed", location, "it was deleted"),
                Some(_) if namespace.inodes[&location.0].is_removed => {
                    ("removed", location, "its directory was deleted")
                }
                Some(_) => {
                    namespace.add_name(location.clone(), inode);
                    if !recreated_directories.contains_key(&previous_id) {
                        continue;
                    }
                    ("recreated", location, "its attributes and some entries are lost")
                }
            };
            namespace.findings.push(finding);
        }
        namespace.remove_surplus_directory_names();
        Ok(namespace)
    }

    fn is_lazy_directory(&mut self, directory: InodeId) -> Result<bool> {
        let copy = self.get_shard(directory.get_shard())?;
        let partition = copy.find_record::<Partition>(&build_partition_key(directory))?;
        Ok(partition.is_some_and(|partition| partition.is_lazy))
    }

    /// Names them in a new directory that only root can enter.
    pub(super) fn attach_orphans(&mut self, namespace: &mut Namespace) -> Result<()> {
        let is_orphan = |links: &InodeLinks| {
            links.is_linked && links.names.is_empty() && links.pending_count == 0
        };
        let orphans =
            namespace.inodes.iter().filter(|(id, links)| **id != InodeId::ROOT && is_orphan(links));
        let orphans = Vec::from_iter(orphans.map(|(id, _)| *id));
        if orphans.is_empty() {
            return Ok(());
        }
        self.convert_snapshots_to_clones(&orphans)?;
        let directory = self.get_next_id(InodeId::ROOT.get_shard())?;
        self.create_directory(namespace, directory)?;
        let (mut location, mut number) = ((InodeId::ROOT, Name::new(b"lost+found")?), 1);
        while namespace.entries.contains_key(&location) {
            number += 1;
            location.1 = Name::new(format!("lost+found.{number}").as_bytes())?;
        }
        namespace.add_name(location, directory);
        for inode in orphans {
            let location = (directory, Name::new(inode.to_string().as_bytes())?);
            namespace.add_name(location.clone(), inode);
            namespace.findings.push(("found", location, "its name is lost"));
        }
        Ok(())
    }

    fn get_next_id(&mut self, shard: ShardId) -> Result<InodeId> {
        Ok(InodeId::new(shard, self.get_shard(shard)?.get_header()?.last_inode_number + 1))
    }

    fn create_directory(&mut self, namespace: &mut Namespace, id: InodeId) -> Result<()> {
        let copy = self.get_shard(id.get_shard())?;
        let mut header = copy.get_header()?;
        header.last_inode_number = header.last_inode_number.max(id.get_number());
        copy.put_record(HEADER_KEY, &header);
        let inode = NewInode::new(FileKind::Directory, 0o700, 0, 0);
        let record =
            InodeRecord::new(inode.into_inode(id, InodeId::ROOT, copy.index, header.clock));
        copy.put_record(build_inode_key(id), &record);
        namespace.add_inode(&record);
        Ok(())
    }
}
