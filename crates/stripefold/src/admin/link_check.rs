//! The namespace rules of `fsck`: entries, parents and link counts must agree.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringTreemap;
use stripefold_protocol::{Entry, FileKind, Inode, InodeId};

/// Receives every entry that is reachable from the root, and then every inode.
#[derive(Default)]
pub struct LinkChecker {
    /// About one bit per inode, since a shard numbers its inodes consecutively.
    named_inodes: RoaringTreemap,
    /// For inodes with several names, the number of names after the first. It starts with their
    /// names in lazy directories.
    pub extra_name_counts: BTreeMap<InodeId, u32>,
    /// Each names the version of its inode, so it repeats only while that inode is unchanged.
    pub errors: BTreeSet<String>,
}

impl LinkChecker {
    /// Returns the inode if this is its first name.
    pub fn check_entry(
        &mut self,
        path: &str,
        directory: InodeId,
        entry: Entry,
        inode: Option<Inode>,
    ) -> Option<Inode> {
        let Some(inode) = inode else {
            self.errors.insert(format!("\"{path}\" refers to missing inode {}", entry.inode));
            return None;
        };
        if inode.kind != entry.kind {
            self.report(&inode, format!("is {:?}, but \"{path}\" is {:?}", inode.kind, entry.kind));
        }
        if inode.kind == FileKind::Directory && inode.parent != directory {
            self.report(
                &inode,
                format!("at \"{path}\" has parent {}, expected {directory}", inode.parent),
            );
        }
        if self.named_inodes.insert(inode.id.0) {
            return Some(inode);
        }
        *self.extra_name_counts.entry(inode.id).or_default() += 1;
        None
    }

    pub fn check_directory(&mut self, path: &str, inode: &Inode, subdirectory_count: u32) {
        // The link count of a split directory follows its partitions with a delay.
        if inode.partitions.is_empty() && inode.link_count != 2 + subdirectory_count {
            let counts =
                format!("link count {} and {subdirectory_count} subdirectories", inode.link_count);
            self.report(inode, format!("at \"{path}/\" has {counts}"));
        }
    }

    pub fn check_inode(&mut self, inode: &Inode) {
        let name_count = u32::from(self.named_inodes.contains(inode.id.0))
            + self.extra_name_counts.get(&inode.id).unwrap_or(&0);
        let expected_count = match inode.kind {
            _ if inode.id == InodeId::ROOT => 0,
            FileKind::Directory => inode.link_count.min(1),
            _ => inode.link_count,
        };
        if name_count != expected_count {
            self.report(
                inode,
                format!("has {name_count} reachable names, expected {expected_count}"),
            );
        }
    }

    fn report(&mut self, inode: &Inode, problem: String) {
        self.errors.insert(format!("inode {} (version {}) {problem}", inode.id, inode.version));
    }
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
            let mut checker = LinkChecker::default();
            for (directory, kind) in names {
                let entry = Entry { inode: InodeId(2), kind };
                let first = checker.check_entry("/a", directory, entry, inode.clone());
                if let Some(inode) = first.filter(|inode| inode.kind == Directory) {
                    checker.check_directory("/a", &inode, 0);
                }
            }
            inode.iter().for_each(|inode| checker.check_inode(inode));
            let errors = checker.errors;
            assert_eq!(errors.len(), expected_error.iter().count(), "{errors:?}");
            assert!(
                errors.iter().zip(expected_error).all(|(error, text)| error.contains(text)),
                "{errors:?}"
            );
        }
    }
}
