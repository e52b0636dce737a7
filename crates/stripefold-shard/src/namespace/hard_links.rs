//! Marks the directories that can name a file with several links, so that a removal finds them
//! without reading any file. Its caller then waits until the other names show the new link count.

use stripefold_protocol::image::IMAGE_ID_FLAG;
use stripefold_protocol::{InodeId, Result, encode};

use crate::applier::Applier;
use crate::records::keys::{Prefix, build_key};
use crate::records::reader::Reader;

pub(crate) fn build_mark_key(directory: InodeId) -> Vec<u8> {
    build_key(Prefix::LinkedDirectories, &[directory.0], &[])
}

/// Its value is the last inode number that the shard can have allocated before version 3.
fn build_start_key() -> Vec<u8> {
    build_key(Prefix::LinkedDirectories, &[], &[])
}

impl Reader<'_> {
    /// True in the home shard of a directory that can have links from before version 3, which have no mark.
    pub(crate) fn is_older_than_marks(&self, directory: InodeId) -> Result<bool> {
        let number = directory.get_number() & !IMAGE_ID_FLAG;
        Ok(directory.get_shard() == self.state.id
            && self.store.get_record::<u64>(&build_start_key())?.is_none_or(|last| number <= last))
    }

    pub(crate) fn can_have_hard_links(&self, directory: InodeId) -> Result<bool> {
        Ok(self.store.get_record::<()>(&build_mark_key(directory))?.is_some())
    }
}

/// Only the first call after format 1 has an effect.
pub(crate) fn record_mark_start(applier: &mut Applier) -> Result<()> {
    if !applier.is_format_1 && applier.store.get(&build_start_key())?.is_none() {
        applier.store.put_new(build_start_key(), encode(&applier.state.header.last_inode_number));
    }
    Ok(())
}

/// Ignores a directory without a partition in this shard.
pub(crate) fn mark_hard_links(applier: &mut Applier, directory: InodeId) -> Result<()> {
    let reader = applier.get_reader();
    if !applier.is_format_1
        && !reader.can_have_hard_links(directory)?
        && reader.find_partition(directory)?.is_some()
    {
        applier.store.put_new(build_mark_key(directory), Vec::new());
    }
    Ok(())
}

pub(crate) fn unmark_hard_links(applier: &mut Applier, directory: InodeId) -> Result<()> {
    if applier.get_reader().can_have_hard_links(directory)? {
        applier.store.delete(build_mark_key(directory));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::metadata::{NewInode, Operation};
    use stripefold_protocol::{CacheId, FileKind, InodeId, Name, ShardId, UserCredentials};

    use crate::command::Command;
    use crate::tests::cluster::TestCluster;
    use crate::workflows::removal::checks::RemovalCheck;
    use crate::workflows::removal::checks::WalkPage;

    #[test]
    fn directory_from_before_the_marks_counts_as_linked() {
        let (mut cluster, shard) = (TestCluster::new(1, 100), ShardId(0));
        let make_directory = |cluster: &mut TestCluster, directory| {
            let (name, inode) =
                (Name::new(b"child").unwrap(), NewInode::new(FileKind::Directory, 0o755, 0, 0));
            let operation = Operation::MakeDirectory {
                directory,
                name,
                inode,
                is_write_lease_requested: false,
            };
            let inodes = cluster.mutate(shard, 0, operation).unwrap().inodes;
            inodes.iter().map(|inode| inode.id).max().unwrap()
        };
        let old_directory = make_directory(&mut cluster, InodeId::ROOT);
        cluster.apply(shard, Command::SkipInodeNumbers);
        let new_directory = make_directory(&mut cluster, old_directory);
        for (directory, expected) in [(old_directory, true), (new_directory, false)] {
            let (item, mut page) = (RemovalCheck::Directory(directory).into(), WalkPage::default());
            let caller = (&UserCredentials::ROOT, CacheId(1));
            cluster.get_reader(shard).check_removal(&item, caller, &mut page).unwrap();
            assert_eq!(page.has_hard_links, expected);
        }
    }
}
