//! The namespace rules of `fsck`: entries, parents and link counts must agree.

use itertools::Itertools;
use stripefold_protocol::{Entry, FileKind, Inode, InodeId, Name, Result};
use stripefold_scratch::{Scratch, ScratchMap};

/// Receives every entry that is reachable from the root, and then every inode.
pub struct LinkChecker {
    /// Maps each inode and each of its directories and names to its kind.
    names: ScratchMap<(InodeId, (InodeId, Name)), FileKind>,
    /// Escaped, and empty for the root.
    pub directory_paths: ScratchMap<InodeId, String>,
    checked_directories: ScratchMap<InodeId>,
    /// The numbers of names in lazy directories.
    pending_counts: ScratchMap<InodeId, u32>,
    /// Each names the version of its inode, so it repeats only while that inode is unchanged.
    pub errors: ScratchMap<String>,
}

impl LinkChecker {
    pub fn new(
        scratch: &Scratch,
        pending_counts: ScratchMap<InodeId, u32>,
        errors: ScratchMap<String>,
    ) -> Self {
        Self {
            names: scratch.create_map(),
            directory_paths: scratch.create_map(),
            checked_directories: scratch.create_map(),
            pending_counts,
            errors,
        }
    }

    pub fn check_entry(
        &mut self,
        path: &str,
        (directory, name): (InodeId, Name),
        entry: Entry,
        inode: Option<&Inode>,
    ) -> Result<()> {
        let Some(inode) = inode else {
            let error = format!("\"{path}\" refers to missing inode {}", entry.inode);
            return self.errors.insert(&error, &());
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
        &mut self,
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

    /// Returns the numbers of directories and of other inodes.
    pub fn finish_entries(&mut self) -> Result<(u64, u64)> {
        self.names.flush()?;
        self.checked_directories.flush()?;
        let files = self.names.iterate_rows().filter_ok(|(_, kind)| *kind != FileKind::Directory);
        let file_count =
            files.map_ok(|((id, _), _)| id).process_results(|ids| ids.dedup().count())?;
        Ok((self.checked_directories.count_rows(), file_count as u64))
    }

    pub fn check_inode(&mut self, inode: &Inode) -> Result<()> {
        let pending_count = self.pending_counts.get(&inode.id)?.unwrap_or(0);
        let name_count =
            self.names.iterate_prefix(&inode.id).fold_ok(pending_count, |count, _| count + 1)?;
        let expected_count = match inode.kind {
            _ if inode.id == InodeId::ROOT => 0,
            FileKind::Directory => inode.link_count.min(1),
            _ => inode.link_count,
        };
        if name_count == expected_count {
            return Ok(());
        }
        let problem = format!("has {name_count} reachable names, expected {expected_count}");
        self.report_error(inode, problem)
    }

    pub fn find_path(&self, inode: InodeId) -> Result<Option<String>> {
        let Some(row) = self.names.iterate_prefix(&inode).next() else { return Ok(None) };
        let ((_, (directory, name)), _) = row?;
        Ok(self.directory_paths.get(&directory)?.map(|path| join_path(&path, &name)))
    }

    fn report_error(&mut self, inode: &Inode, problem: String) -> Result<()> {
        let error = format!("inode {} (version {}) {problem}", inode.id, inode.version);
        self.errors.insert(&error, &())
    }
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
            let mut checker =
                LinkChecker::new(&scratch, scratch.create_map(), scratch.create_map());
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
            checker.errors.flush().unwrap();
            let errors = Vec::from_iter(checker.errors.iterate_keys().map(Result::unwrap));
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
                let mut checker =
                    LinkChecker::new(&scratch, scratch.create_map(), scratch.create_map());
                for inode in inodes.clone() {
                    let name = Name::new(inode.id.to_string().as_bytes()).unwrap();
                    let entry = Entry { inode: inode.id, kind: inode.kind };
                    checker.check_entry("/a", (InodeId::ROOT, name), entry, Some(&inode)).unwrap();
                }
                assert_eq!(checker.finish_entries(), Ok((0, file_count)));
                inodes.for_each(|inode| checker.check_inode(&inode).unwrap());
                checker.errors.flush().unwrap();
                assert_eq!(checker.errors.count_rows(), file_count);
            };
            allocation_counter::measure(check_files).bytes_max
        });
        assert!(large < small + (200 << 10), "the peak rose from {small} to {large} bytes");
    }
}
