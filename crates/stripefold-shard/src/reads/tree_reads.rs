//! Listings that a client reads ahead of a walk.

use stripefold_protocol::metadata::{
    DirectoryPosition, LeaseKey, MAX_PAGE_LENGTH, ReadDirectory, TreeDirectory,
};
use stripefold_protocol::{CacheId, Error, InodeId, Result};

use crate::records::reader::Reader;

impl Reader<'_> {
    pub fn has_contents_lease(&self, directory: InodeId, cache: CacheId) -> bool {
        let mut holders = self.state.leases.list_holders(LeaseKey::Contents(directory));
        holders.any(|(_, holder)| holder == cache)
    }

    /// Without a pending revocation no cache denies an entry, so none is hidden.
    fn is_directory_idle(&self, directory: InodeId, cache: CacheId) -> bool {
        !self.has_other_exclusive_holder(directory, cache)
            && !self.state.leases.has_revocations(LeaseKey::Contents(directory))
    }

    /// True if `directory` is not wholly stored, and a client can read it under a tree lease.
    pub fn is_in_attached_image(&self, directory: InodeId) -> Result<bool> {
        Ok(self.find_tree_record(directory)?.is_some()
            && self.find_partition(directory)?.is_none_or(|partition| partition.is_lazy))
    }

    /// `None` unless one page holds the whole directory and no other client has to be waited for.
    pub fn read_idle_directory(
        &self,
        directory: InodeId,
        cache: CacheId,
    ) -> Result<Option<TreeDirectory>> {
        let is_short = match self.get_partition(directory) {
            Err(Error::Conflict | Error::Posix(_)) => false,
            result => result?.entry_count <= MAX_PAGE_LENGTH as u64,
        };
        if !is_short || !self.is_directory_idle(directory, cache) {
            return Ok(None);
        }
        let request = ReadDirectory {
            shard: self.state.id,
            directory,
            is_split: false,
            start: DirectoryPosition::AtHash(0),
            should_include_inodes: true,
            cache,
        };
        let page = match self.read_directory(&request) {
            Err(Error::Conflict | Error::DirectorySplit { .. } | Error::Posix(_)) => {
                return Ok(None);
            }
            result => result?.value,
        };
        let inode = self.read_inode(directory)?.filter(|_| page.is_last);
        Ok(inode.map(|inode| TreeDirectory { inode, entries: page.entries }))
    }
}
