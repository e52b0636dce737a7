//! Calls that let a mount wait for a shard while the kernel does not hold the directory lock.

use stripefold_protocol::metadata::LeaseKey;
use stripefold_protocol::{FileKind, InodeId, Name};

use super::Client;
use crate::EntryReply;

impl Client {
    /// True if the kernel can have no valid timeout for the attributes of `directory`.
    pub fn is_directory_unleased(&self, directory: InodeId) -> bool {
        self.0.metadata.access_cache(directory.get_shard(), |cache| {
            cache.find_kind(directory) == Some(FileKind::Directory)
                && !cache.has_lease(LeaseKey::Contents(directory))
        })
    }

    /// Reads `name` and its inode from the shard, for a later [`Self::lookup_prefetched`].
    pub async fn prefetch_name(&self, directory: InodeId, name: &Name) -> Option<InodeId> {
        let partition = self.0.metadata.locate_name(directory, name);
        let (_, inode) = self.0.metadata.fetch_name(partition, name, true).await.ok()??;
        Some(inode?.id)
    }

    /// The result of a lookup that began before [`Self::prefetch_name`] was called and returned `id`.
    /// It includes the own changes since. `None` unless the name still refers to that regular file.
    pub fn lookup_prefetched(
        &self,
        directory: InodeId,
        name: &Name,
        id: InodeId,
    ) -> Option<EntryReply> {
        let partition = self.0.metadata.locate_name(directory, name);
        let inode = self.0.metadata.access_cache(partition.shard, |cache| {
            let entry = cache.get_last_known_entry(directory, name)?;
            let is_current = (entry.inode, entry.kind) == (id, FileKind::Regular)
                && cache.find_inode_mark(&[id]).is_none();
            is_current.then(|| cache.find_stale_inode(id))?
        })?;
        Some(self.create_entry_reply(partition, name, inode))
    }
}
