//! Attributes and symlink targets.

use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use stripefold_protocol::metadata::{
    AttributeChanges, Effects, FileChange, GetErasureVersion, Operation, Owners,
};
use stripefold_protocol::{
    Errno, Error, FileKind, Inode, InodeId, MAX_FILE_SIZE, Result, SecurityXattr,
};

use super::Client;
use crate::abandonment::is_call_abandoned;
use crate::{AttributeReply, FileHandle, Permissions, Validity, get_permissions};

impl Client {
    pub async fn get_attributes(&self, inode: InodeId) -> Result<AttributeReply> {
        self.get_needed_attributes(inode, std::future::ready(true)).await
    }

    /// For a permission check: the times and link count of a directory can be outdated.
    pub async fn get_walk_attributes(&self, inode: InodeId) -> Result<Arc<Inode>> {
        Ok(self.get_needed_attributes(inode, std::future::ready(false)).await?.inode)
    }

    /// Returns the committed state of `inode` from its shard, whatever is cached.
    pub async fn probe_inode(&self, inode: InodeId) -> Result<Arc<Inode>> {
        self.0.metadata.fetch_inode(inode).await
    }

    /// Like [`Self::get_attributes`], but the times and link count of a directory can be outdated
    /// if `needs_times` yields false. It is polled only if that saves a message.
    pub async fn get_needed_attributes(
        &self,
        inode: InodeId,
        needs_times: impl Future<Output = bool>,
    ) -> Result<AttributeReply> {
        let metadata = &self.0.metadata;
        if let Some(inode) = metadata.sessions.fetch_directory_if_fenced(inode).await? {
            return Ok(AttributeReply { inode, validity: Validity::default() });
        }
        if self.find_kind(inode) != Some(FileKind::Directory) {
            let inode = metadata.get_inode(inode).await?;
            if let Some(file) = self.0.files.reopen(inode.id) {
                file.revalidate(inode.clone());
                file.wait_for_exact_size().await;
            }
            if inode.kind != FileKind::Directory {
                metadata.sessions.verify_locks_after_barrier().await?;
                return Ok(self.create_attribute_reply(inode));
            }
        }
        metadata.get_directory(inode, needs_times).await
    }

    /// Returns `inode` with its current mode and owners. Its size and times can be outdated.
    pub async fn get_owners(&self, inode: InodeId) -> Result<Arc<Inode>> {
        let inode = self.0.metadata.get_inode(inode).await?;
        // The overlay updates an open file, and a `chown` keeps each capability that the file knows.
        Ok(if self.0.files.is_dirty(inode.id) { self.0.files.overlay(inode).0 } else { inode })
    }

    /// True if a truncation or a hole after `data_version` has removed bytes of `inode`.
    pub async fn has_erased_bytes(&self, inode: InodeId, data_version: u64) -> Result<bool> {
        let (sessions, request) = (&self.0.metadata.sessions, GetErasureVersion { inode });
        Ok(sessions.query_shard(inode.get_shard(), &request).await?.value > data_version)
    }

    /// The kind of `inode`, if it is cached.
    pub fn find_kind(&self, inode: InodeId) -> Option<FileKind> {
        self.0.metadata.cache.access_shard(inode.get_shard(), |cache| cache.find_kind(inode))
    }

    /// The last known permissions of the regular file `inode`. Sends no message.
    pub fn find_file_permissions(&self, inode: InodeId) -> Option<Permissions> {
        self.0.files.reopen(inode).map(|file| file.get_permissions()).or_else(|| {
            let cached = self
                .0
                .metadata
                .cache
                .access_shard(inode.get_shard(), |cache| cache.find_stale_inode(inode))?;
            (cached.kind == FileKind::Regular).then(|| get_permissions(&cached))
        })
    }

    /// The attributes of an open file without a message. They can lack the changes that other
    /// clients have made since the open.
    pub fn get_open_attributes(&self, inode: InodeId) -> Option<AttributeReply> {
        let (inode, is_dirty) = self.0.files.reopen(inode)?.get_overlaid_inode();
        Some(self.complete_attribute_reply(inode, is_dirty))
    }

    pub async fn set_attributes(
        &self,
        inode: InodeId,
        size: Option<u64>,
        changes: AttributeChanges,
    ) -> Result<AttributeReply> {
        let attempt = || self.try_set_attributes(inode, size, changes);
        let reply = match size {
            Some(_) => Box::pin(self.0.metadata.context.wait_for_silent_owner(attempt)).await,
            None if changes.has_permissions() => self.set_permissions(inode, changes, None).await,
            None => attempt().await,
        }?;
        // The change would have kept the file. The caller had its name from before the removal.
        if reply.inode.is_expired() && self.0.open_files.find_inode(inode).is_none() {
            return Err(Errno::NotFound.into());
        }
        Ok(reply)
    }

    /// Changes the mode, the owners or the ACL. Fails with `Stale` if `inode` has other `owners` then.
    pub async fn set_permissions(
        &self,
        inode: InodeId,
        changes: AttributeChanges,
        owners: Option<Owners>,
    ) -> Result<AttributeReply> {
        self.prepare_attribute_change(inode, false, &changes).await?;
        let (metadata, file) = (&self.0.metadata, self.0.files.reopen(inode));
        if let Some(file) = &file {
            file.get_overlaid_inode().0.check_writable()?;
            if self.0.files.can_permissions_precede_data(inode, &changes)
                && let Some(inode) = metadata.log.log_attributes(inode, changes, owners).await
            {
                self.0.files.renew_change_time(inode.id);
                return Ok(self.create_attribute_reply(inode));
            }
            if self.0.files.defer_redundant_chown(inode, changes, owners)
                || self.0.files.commit_with_permissions(inode, changes, owners).await?
            {
                let (inode, is_dirty) = file.get_overlaid_inode();
                return Ok(self.complete_attribute_reply(inode, is_dirty));
            }
        }
        if !self.0.files.is_dirty(inode)
            && let Some(inode) = metadata.log.log_attributes(inode, changes, owners).await
        {
            return Ok(self.create_attribute_reply(inode));
        }
        // The kernel has decided about the capabilities that an open file knows: a copy-up of overlayfs
        // keeps them. Another client can have set others.
        let should_remove_capability = changes.uid.or(changes.gid).is_some()
            && file.is_some_and(|file| {
                !file.get_overlaid_inode().0.security.has_value(SecurityXattr::Capability)
            });
        let removal = should_remove_capability.then_some(FileChange::RemoveCapability);
        let file_changes = removal.into_iter().chain(owners.map(FileChange::RequireOwners));
        let attributes = metadata.context.clock.date_changes(changes, false);
        self.commit_attributes(inode, file_changes.collect(), attributes).await
    }

    async fn prepare_attribute_change(
        &self,
        inode: InodeId,
        is_resized: bool,
        changes: &AttributeChanges,
    ) -> Result<()> {
        self.check_attribute_scope(inode, is_resized, changes).await?;
        if let Some(atime) = changes.atime {
            self.0.metadata.access_times.discard_access(inode, atime).await;
        }
        Ok(())
    }

    async fn commit_attributes(
        &self,
        inode: InodeId,
        changes: Vec<FileChange>,
        attributes: AttributeChanges,
    ) -> Result<AttributeReply> {
        let operation = Operation::Commit { inode, changes, attributes };
        let effects = self.0.metadata.mutations.mutate(inode.get_shard(), operation).await?;
        Ok(self.create_attribute_reply(take_changed_inode(effects, inode)?))
    }

    async fn try_set_attributes(
        &self,
        inode: InodeId,
        size: Option<u64>,
        changes: AttributeChanges,
    ) -> Result<AttributeReply> {
        if size > Some(MAX_FILE_SIZE) {
            return Err(Errno::FileTooLarge.into());
        }
        self.prepare_attribute_change(inode, size.is_some(), &changes).await?;
        if size.is_none()
            && !self.0.files.is_dirty(inode)
            && let Some(inode) = self.0.metadata.log.log_attributes(inode, changes, None).await
        {
            return Ok(self.create_attribute_reply(inode));
        }
        if let Some(file) = self.0.files.reopen(inode) {
            file.get_overlaid_inode().0.check_writable()?;
            let change = async {
                if size.is_some() {
                    self.commit_before_erasure(inode).await?;
                }
                file.set_attributes(size, changes).await
            };
            match size.zip(self.0.open_files.find_inode(inode)) {
                Some((_, open)) => {
                    open.mappings.run_blocking_wait(self.get_runtime(), change).await?
                }
                None => change.await?,
            }
            let (inode, is_dirty) = file.get_overlaid_inode();
            return Ok(self.complete_attribute_reply(inode, is_dirty));
        }
        size.inspect(|_| self.0.quotas.record_usage_release());
        let size_changes = size.map(|size| FileChange::SetSize { size }).into_iter().collect();
        let attributes = self.0.metadata.context.clock.date_changes(changes, size.is_some());
        let reply = self.commit_attributes(inode, size_changes, attributes).await?;
        if size == Some(0) {
            self.0.files.remove_loss(inode);
        }
        Ok(reply)
    }

    /// Call before a truncation or a hole. A silent owner makes the shard refuse that commit, and each
    /// buffered write in it would be lost.
    pub(super) async fn commit_before_erasure(&self, inode: InodeId) -> Result<()> {
        if !self.0.files.is_dirty(inode) {
            return Ok(());
        }
        self.0.files.commit(inode).await?;
        // The commit can have waited for that owner, and the next one can have saved the file since.
        if is_call_abandoned() { Err(Errno::Interrupted.into()) } else { Ok(()) }
    }

    pub async fn read_link(&self, inode: InodeId) -> Result<Bytes> {
        let inode = self.0.metadata.get_inode(inode).await?;
        match inode.kind {
            FileKind::Symlink => Ok(inode.symlink_target.clone()),
            _ => Err(Errno::InvalidArgument.into()),
        }
    }

    /// `inode` is the current committed state. A directory's times and link count can be outdated if
    /// the reply has no validity. The kernel then asks for them before a `stat` returns.
    pub(super) fn create_attribute_reply(&self, inode: Arc<Inode>) -> AttributeReply {
        let (inode, is_dirty) = match inode.kind {
            FileKind::Regular => self.0.files.overlay(inode),
            FileKind::Directory => {
                let reply = self.0.metadata.find_directory(inode.id);
                return reply.unwrap_or(AttributeReply { inode, validity: Validity::default() });
            }
            _ => (inode, false),
        };
        self.complete_attribute_reply(inode, is_dirty)
    }

    pub(super) fn complete_attribute_reply(
        &self,
        inode: Arc<Inode>,
        mut is_dirty: bool,
    ) -> AttributeReply {
        let metadata = &self.0.metadata;
        let mut validity = Validity::default();
        if metadata.cache.get_kernel_cache().is_some() {
            let mut has_outdated_pages = false;
            if inode.kind == FileKind::Regular {
                metadata.page_cache.record_size(&inode);
                if let Some(open) = self.0.open_files.find_inode(inode.id) {
                    is_dirty |= open.mappings.can_have_dirty_pages(inode.size);
                    *open.revalidation.kernel_mtime.lock() = inode.mtime;
                    has_outdated_pages = open.readers.has_readers()
                        && !metadata.page_cache.has_current_pages(inode.id, inode.data_version);
                }
            }
            // A commit or a store to a mapping changes attributes without the kernel's knowledge. With
            // a timeout, the next read would use the pages without a request.
            if !is_dirty && !has_outdated_pages {
                validity = metadata
                    .cache
                    .access_shard(inode.id.get_shard(), |cache| cache.allow_kernel_inode(&inode));
            }
        }
        AttributeReply { inode, validity }
    }

    /// The attributes for a read through `handle`. The kernel drops all pages at a new mtime, even one
    /// of its own writes. It uses a reply without a timeout only for the size, so that keeps the old one.
    pub fn get_read_attributes(&self, handle: FileHandle) -> Result<AttributeReply> {
        let handle = self.0.open_files.get_handle(handle)?;
        let kernel_mtime = &handle.inode.revalidation.kernel_mtime;
        let mtime = *kernel_mtime.lock();
        let (inode, is_dirty) = handle.file.get_overlaid_inode();
        let mut reply = self.complete_attribute_reply(inode, is_dirty);
        if reply.inode.mtime != mtime && reply.validity.list_leases().next().is_none() {
            Arc::make_mut(&mut reply.inode).mtime = mtime;
            *kernel_mtime.lock() = mtime;
        }
        Ok(reply)
    }

    /// The inode number of `id`, unless [`Self::find_inode_numbers`] has another.
    pub fn encode_inode_id(&self, id: InodeId) -> u64 {
        self.0.inode_numbers.encode_id(id)
    }

    /// The numbers of those `files` that do not show their ids. None may be a directory.
    pub async fn find_inode_numbers(&self, files: &[InodeId]) -> Result<FxHashMap<InodeId, u64>> {
        self.0.inode_numbers.find_numbers(files).await
    }
}

/// The newest state of `id` among the inodes that a mutation changed.
pub(super) fn take_changed_inode(effects: Effects, id: InodeId) -> Result<Arc<Inode>> {
    let inodes = effects.inodes.into_iter().filter(|inode| inode.id == id);
    let inode = inodes.max_by_key(|inode| inode.version).map(Arc::new);
    inode.ok_or_else(|| Error::Corrupt(format!("the result of a mutation lacks inode {id}")))
}
