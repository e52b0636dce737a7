//! The namespace rules of `fsck`: entries, parents and link counts must agree.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use parking_lot::Mutex;
use stripefold_protocol::{Entry, FileKind, Inode, InodeId, Name, Result};
use stripefold_scratch::{Scratch, ScratchMap, ShardedMap};

/// Receives every entry that is reachable from the root, then every inode, and then the entries of the
/// directories among the suspects.
pub struct LinkChecker {
    /// Maps each inode and each of its directories and names to its kind.
    names: ShardedMap<(InodeId, (InodeId, Name)), FileKind>,
    /// Escaped, and empty for the root.
    pub directory_paths: ShardedMap<InodeId, String>,
    checked_directories: ShardedMap<InodeId>,
    /// The numbers of names in lazy directories.
    pending_counts: ShardedMap<InodeId, u32>,
    /// The inodes whose link count differs from the number of their names so far.
    suspects: Mutex<ScratchMap<InodeId, Inode>>,
    /// Each names the version of its inode, so it repeats only while that inode is unchanged.
    errors: Mutex<ScratchMap<String>>,
}

impl LinkChecker {
    pub fn new(
        scratch: &Scratch,
        shard_count: u16,
        pending_counts: ShardedMap<InodeId, u32>,
        errors: ScratchMap<String>,
    ) -> Self {
        Self {
            names: scratch.create_sharded_map(shard_count),
            directory_paths: scratch.create_sharded_map(shard_count),
            checked_directories: scratch.create_sharded_map(shard_count),
            pending_counts,
            suspects: scratch.create_map().into(),
            errors: errors.into(),
        }
    }

    pub fn check_entry(
        &self,
        path: &str,
        (directory, name): (InodeId, Name),
        entry: Entry,
        inode: Option<&Inode>,
    ) -> Result<()> {
        let Some(inode) = inode else {
            let error = format!("\"{path}\" refers to missing inode {}", entry.inode);
            return self.add_error(&error);
        };
        if inode.kind != entry.kind {
            self.report_error(
                inode,
                format!("is {:?}, but \"{path}\" is {:?}", inode.kind, entry.kind),
            )?;
        }
        if inode.kind == FileKind::Directory && inode.parent != directory {
            self.report_error(
                inode,
                format!("at \"{path}\" has parent {}, expected {directory}", inode.parent),
            )?;
        }
        self.names.insert(&(inode.id, (directory, name)), &inode.kind)
    }

    pub fn check_directory(
        &self,
        path: &str,
        inode: &Inode,
        subdirectory_count: u32,
    ) -> Result<()> {
        // The link count of a split directory follows its partitions with a delay.
        if inode.partitions.is_empty() && inode.link_count != 2 + subdirectory_count {
            let counts =
                format!("link count {} and {subdirectory_count} subdirectories", inode.link_count);
            self.report_error(inode, format!("at \"{path}/\" has {counts}"))?;
        }
        self.checked_directories.insert(&inode.id, &())
    }

    pub fn flush_names(&self) -> Result<()> {
        self.names.flush()
    }

    /// Returns the numbers of directories and of other inodes.
    pub fn finish_entries(&self) -> Result<(u64, u64)> {
        self.names.flush()?;
        self.checked_directories.flush()?;
        let file_count = AtomicU64::new(0);
        self.names.visit_parts(|rows| {
            let files = rows.filter_ok(|(_, kind)| *kind != FileKind::Directory);
            let count =
                files.map_ok(|((id, _), _)| id).process_results(|ids| ids.dedup().count())?;
            file_count.fetch_add(count as u64, Relaxed);
            Ok(())
        })?;
        Ok((self.checked_directories.count_rows(), file_count.into_inner()))
    }

    pub fn check_inode(&self, inode: &Inode) -> Result<()> {
        self.find_count_error(inode)?
            .map_or(Ok(()), |_| self.suspects.lock().insert(&inode.id, inode))
    }

    pub fn take_suspects(&self, scratch: &Scratch) -> Result<ScratchMap<InodeId, Inode>> {
        let mut suspects = std::mem::replace(&mut *self.suspects.lock(), scratch.create_map());
        suspects.flush().map(|()| suspects)
    }

    /// Of an unreachable tree, it reports only the top, or each directory of a cycle.
    pub fn check_suspects(&self, suspects: &ScratchMap<InodeId, Inode>) -> Result<()> {
        for row in suspects.iterate_rows() {
            let (_, inode) = row?;
            if let Some(problem) = self.find_count_error(&inode)? {
                self.report_error(&inode, problem)?;
            } else if inode.kind == FileKind::Directory && is_own_ancestor(&inode, suspects)? {
                self.report_error(&inode, "is its own ancestor".into())?;
            }
        }
        Ok(())
    }

    fn find_count_error(&self, inode: &Inode) -> Result<Option<String>> {
        let pending_count = self.pending_counts.get(&inode.id)?.unwrap_or(0);
        let name_count =
            self.names.iterate_prefix(&inode.id).fold_ok(pending_count, |count, _| count + 1)?;
        let expected_count = match inode.kind {
            _ if inode.id == InodeId::ROOT => 0,
            FileKind::Directory => inode.link_count.min(1),
            _ => inode.link_count,
        };
        Ok((name_count != expected_count)
            .then(|| format!("has {name_count} reachable names, expected {expected_count}")))
    }

    pub fn find_path(&self, inode: InodeId) -> Result<Option<String>> {
        let Some(row) = self.names.iterate_prefix(&inode).next() else { return Ok(None) };
        let ((_, (directory, name)), _) = row?;
        Ok(self.directory_paths.get(&directory)?.map(|path| join_path(&path, &name)))
    }

    /// The directory of the path that [`Self::find_path`] returns.
    pub fn find_parent(&self, inode: InodeId) -> Result<Option<InodeId>> {
        let row = self.names.iterate_prefix(&inode).next().transpose()?;
        Ok(row.map(|((_, (directory, _)), _)| directory))
    }

    pub fn add_error(&self, error: &String) -> Result<()> {
        self.errors.lock().insert(error, &())
    }

    pub fn into_errors(self) -> Result<ScratchMap<String>> {
        let mut errors = self.errors.into_inner();
        errors.flush().map(|()| errors)
    }

    fn report_error(&self, inode: &Inode, problem: String) -> Result<()> {
        let error = format!("inode {} (version {}) {problem}", inode.id, inode.version);
        self.add_error(&error)
    }
}

fn is_own_ancestor(directory: &Inode, inodes: &ScratchMap<InodeId, Inode>) -> Result<bool> {
    let (mut ancestor, mut visited_ids) = (directory.parent, BTreeSet::new());
    while ancestor != directory.id
        && visited_ids.insert(ancestor)
        && let Some(inode) = inodes.get(&ancestor)?
    {
        ancestor = inode.parent;
    }
    Ok(ancestor == directory.id)
}

pub fn join_path(directory_path: &str, name: &Name) -> String {
    format!("{directory_path}/{}", name.as_bytes().escape_ascii())
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::Timestamp;

    use super::*;

    fn create_inode(kind: FileKind, link_count: u32) -> Inode {
        let time = Timestamp::default();
        Inode {
            id: InodeId(2),
            kind,
            version: 1,
            data_version: 1,
            mode: 0,
            uid: 0,
            gid: 0,
            link_count,
            size: 0,
            allocated_bytes: 0,
            extent_count: 0,
            device: 0,
            atime: time,
            mtime: time,
            ctime: time,
            mtime_set_time: None,
            has_xattrs: false,
            security: Default::default(),
            parent: InodeId::ROOT,
            is_volatile: false,
            is_read_only: false,
            is_from_image: false,
            is_relinked: false,
            quota: None,
            partitions: Vec::new(),
            symlink_target: Default::default(),
            extents: None,
        }
    }

    fn create_checker(scratch: &Scratch) -> LinkChecker {
        LinkChecker::new(scratch, 1, scratch.create_sharded_map(1), scratch.create_map())
    }

    fn finish_check(
        checker: LinkChecker,
        scratch: &Scratch,
    ) -> impl Iterator<Item = String> + use<> {
        let suspects = checker.take_suspects(scratch).unwrap();
        checker.finish_entries().unwrap();
        checker.check_suspects(&suspects).unwrap();
        checker.into_errors().unwrap().iterate_keys().map(Result::unwrap)
    }

    #[test]
    fn only_the_top_of_a_missed_tree_and_the_members_of_a_cycle_are_reported() {
        let scratch = Scratch::default();
        let checker = create_checker(&scratch);
        let directories = [(2, 1), (3, 2), (4, 5), (5, 4), (6, 5)].map(|(id, parent)| Inode {
            id: InodeId(id),
            parent: InodeId(parent),
            ..create_inode(FileKind::Directory, 2)
        });
        directories.iter().for_each(|inode| checker.check_inode(inode).unwrap());
        for inode in &directories[1..] {
            let location = (inode.parent, Name::new(inode.id.to_string().as_bytes()).unwrap());
            let entry = Entry { inode: inode.id, kind: inode.kind };
            checker.check_entry("/a", location, entry, Some(inode)).unwrap();
        }
        let expected = [
            "inode 0x2 (version 1) has 0 reachable names, expected 1",
            "inode 0x4 (version 1) is its own ancestor",
            "inode 0x5 (version 1) is its own ancestor",
        ];
        assert_eq!(Vec::from_iter(finish_check(checker, &scratch)), expected);
    }

    #[test]
    fn every_disagreement_is_reported() {
        use FileKind::{Directory, Regular};
        let root = InodeId::ROOT;
        for (inode, names, expected_error) in [
            (Some(create_inode(Regular, 2)), vec![(root, Regular); 2], None),
            (Some(create_inode(Regular, 0)), vec![], None),
            (Some(create_inode(Directory, 2)), vec![(root, Directory)], None),
            (None, vec![(root, Regular)], Some("missing inode 0x2")),
            (Some(create_inode(Regular, 1)), vec![], Some("0 reachable names, expected 1")),
            (Some(create_inode(Regular, 1)), vec![(root, Regular); 2], Some("2 reachable names")),
            (Some(create_inode(Regular, 1)), vec![(root, Directory)], Some("is Regular, but")),
            (Some(create_inode(Directory, 2)), vec![(root, Directory); 2], Some("2 reachable")),
            (Some(create_inode(Directory, 2)), vec![(InodeId(9), Directory)], Some("has parent")),
            (Some(create_inode(Directory, 3)), vec![(root, Directory)], Some("0 subdirectories")),
        ] {
            let scratch = Scratch::default();
            let checker = create_checker(&scratch);
            for ((directory, kind), name) in names.into_iter().zip([b"a", b"b"]) {
                let (location, entry) =
                    ((directory, Name::new(name).unwrap()), Entry { inode: InodeId(2), kind });
                checker.check_entry("/a", location, entry, inode.as_ref()).unwrap();
                if let Some(inode) = inode.as_ref().filter(|inode| inode.kind == Directory) {
                    checker.check_directory("/a", inode, 0).unwrap();
                }
            }
            checker.finish_entries().unwrap();
            inode.iter().for_each(|inode| checker.check_inode(inode).unwrap());
            let errors = Vec::from_iter(finish_check(checker, &scratch));
            assert_eq!(errors.len(), expected_error.iter().count(), "{errors:?}");
            assert!(
                errors.iter().zip(expected_error).all(|(error, text)| error.contains(text)),
                "{errors:?}"
            );
        }
    }

    #[test]
    fn memory_does_not_grow_with_the_file_count() {
        let [small, large] = [20_000, 100_000].map(|file_count| {
            let scratch = Scratch::default().with_buffer_bytes(100 << 10);
            // The ids are sparse, and each file lacks one of its names.
            let inodes = (1..=file_count).map(|index| Inode {
                id: InodeId(index << 16),
                ..create_inode(FileKind::Regular, 2)
            });
            let check_files = || {
                let checker = create_checker(&scratch);
                for inode in inodes.clone() {
                    let name = Name::new(inode.id.to_string().as_bytes()).unwrap();
                    let entry = Entry { inode: inode.id, kind: inode.kind };
                    checker.check_entry("/a", (InodeId::ROOT, name), entry, Some(&inode)).unwrap();
                }
                assert_eq!(checker.finish_entries(), Ok((0, file_count)));
                inodes.for_each(|inode| checker.check_inode(&inode).unwrap());
                assert_eq!(finish_check(checker, &scratch).count() as u64, file_count);
            };
            allocation_counter::measure(check_files).bytes_max
        });
        assert!(large < small + (200 << 10), "the peak rose from {small} to {large} bytes");
    }
}
