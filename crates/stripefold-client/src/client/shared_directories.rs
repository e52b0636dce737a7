//! Calls that let a mount wait for a shard while the kernel does not hold the directory lock.

use std::sync::Arc;

use stripefold_protocol::metadata::{LeaseKey, NewInode, Operation};
use stripefold_protocol::usage::Usage;
use stripefold_protocol::{Errno, Error, FileKind, Inode, InodeId, Name, Result};

use super::Client;
use super::attributes::take_changed_inode;
use crate::{AttributeReply, EntryReply, FileHandle, OpenReply, Validity};

/// The ids that a regular file will have if its create succeeds.
#[derive(Clone, Copy)]
pub struct FileReservation {
    pub inode: InodeId,
    pub handle: FileHandle,
}

impl Client {
    /// True if the kernel can have no valid timeout for the attributes of `directory`.
    pub fn is_directory_unleased(&self, directory: InodeId) -> bool {
        self.0.metadata.access_cache(directory.get_shard(), |cache| {
            cache.find_kind(directory) == Some(FileKind::Directory)
                && !cache.has_lease(LeaseKey::Contents(directory))
        })
    }

    /// Returns the ids and provisional attributes of a new file, unless a lease covers `name` or
    /// inode numbers have yet to be reserved. Waits for no message.
    pub fn reserve_file(
        &self,
        directory: InodeId,
        name: &Name,
        inode: &NewInode,
    ) -> Option<(FileReservation, EntryReply)> {
        let metadata = &self.0.metadata;
        let parent = metadata.find_inode(directory)?;
        let shard = metadata.locate_name(directory, name).shard;
        let number = metadata.access_cache(shard, |cache| {
            (!cache.has_lease(LeaseKey::Contents(directory))).then(|| cache.take_inode_number())?
        })?;
        let (id, time) = (InodeId::new(shard, number), metadata.clock.get_latest_time());
        let inode =
            Arc::new(inode.clone().inherit_from(&parent).into_inode(id, directory, 0, time));
        let attributes = AttributeReply { inode, validity: Validity::default() };
        Some((
            FileReservation { inode: id, handle: FileHandle(self.0.file_handles.allocate_id()) },
            EntryReply { attributes, validity: Validity::default() },
        ))
    }

    /// Like [`Self::create_exclusively`]. Fails with `Stale`, and has no effect, if a split has
    /// moved `name` out of the reserved inode's shard.
    pub async fn create_reserved(
        &self,
        reservation: FileReservation,
        directory: InodeId,
        name: &Name,
        inode: NewInode,
    ) -> Result<(EntryReply, OpenReply)> {
        self.create_and_open(directory, name, inode, true, Some(reservation)).await
    }

    pub(super) async fn create_reserved_inode(
        &self,
        id: InodeId,
        directory: InodeId,
        name: &Name,
        inode: NewInode,
    ) -> Result<Arc<Inode>> {
        let inode = self.restrict_new_inode(inode)?;
        let _quota_charge = self.reserve_name_quota(directory, name, Usage::ONE_INODE).await?;
        let operation = Operation::CreateReserved { directory, name: name.clone(), inode, id };
        match self.0.metadata.mutate(id.get_shard(), operation).await {
            Err(Error::DirectorySplit { .. }) => Err(Errno::Stale.into()),
            result => take_changed_inode(result?, id),
        }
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
