//! Attributes, symlink targets and extended attributes.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use stripefold_protocol::metadata::{
    AttributeChanges, Effects, FileChange, Operation, XattrCondition,
};
use stripefold_protocol::{
    Errno, Error, FileKind, Inode, InodeId, MAX_FILE_SIZE, MAX_XATTR_BYTES, Result,
};

use super::{Client, get_permissions};
use crate::{AttributeReply, Validity};

/// The kernel reads this attribute before each write.
const CAPABILITY_XATTR: &[u8] = b"security.capability";

impl Client {
    pub async fn get_attributes(&self, inode: InodeId) -> Result<AttributeReply> {
        self.get_needed_attributes(inode, || true).await
    }

    /// Like [`Self::get_attributes`], but the times and link count of a directory can be outdated
    /// if `needs_times` returns false. It is called only if that saves a message.
    pub async fn get_needed_attributes(
        &self,
        inode: InodeId,
        needs_times: impl FnOnce() -> bool,
    ) -> Result<AttributeReply> {
        let metadata = &self.0.metadata;
        let kind = metadata.access_cache(inode.get_shard(), |cache| cache.find_kind(inode));
        if kind != Some(FileKind::Directory) {
            let inode = metadata.get_inode(inode).await?;
            if inode.kind != FileKind::Directory {
                return Ok(self.create_attribute_reply(inode));
            }
        }
        metadata.get_directory(inode, needs_times).await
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
        if size > Some(MAX_FILE_SIZE) {
            return Err(Errno::FileTooLarge.into());
        }
        if size.is_none()
            && !self.0.files.is_dirty(inode)
            && let Some(inode) = self.0.metadata.log_attributes(inode, changes).await
        {
            return Ok(self.create_attribute_reply(inode));
        }
        if let Some(file) = self.0.files.reopen(inode) {
            file.set_attributes(size, changes).await?;
            if let Some((size, open)) = size.zip(self.0.open_inodes.find(inode)) {
                open.padding.record_truncation(size);
            }
            let (inode, is_dirty) = file.get_overlaid_inode();
            return Ok(self.complete_attribute_reply(inode, is_dirty));
        }
        let size_changes = size.map(|size| FileChange::SetSize { size }).into_iter().collect();
        let attributes = self.0.metadata.clock.date_changes(changes, size.is_some());
        let operation = Operation::Commit { inode, changes: size_changes, attributes };
        let effects = self.0.metadata.mutate(inode.get_shard(), operation).await?;
        size.inspect(|size| self.0.metadata.page_cache.record_min_size(inode, *size));
        Ok(self.create_attribute_reply(take_changed_inode(effects, inode)?))
    }

    pub async fn read_link(&self, inode: InodeId) -> Result<Bytes> {
        let inode = self.0.metadata.get_inode(inode).await?;
        match inode.kind {
            FileKind::Symlink => Ok(inode.symlink_target.clone()),
            _ => Err(Errno::InvalidArgument.into()),
        }
    }

    /// Fails with `NoData` for an absent attribute.
    pub async fn get_xattr(&self, inode: InodeId, name: &[u8]) -> Result<Bytes> {
        // Close-to-open lets an open file answer, which saves a round trip per write without a lease.
        let is_known_absent = name == CAPABILITY_XATTR
            && (self.0.open_inodes.find(inode))
                .is_some_and(|open| !open.has_xattrs.load(Ordering::Relaxed));
        if is_known_absent {
            return Err(Errno::NoData.into());
        }
        let xattrs = self.0.metadata.get_xattrs(inode).await?;
        let xattr = xattrs.iter().find(|(candidate, _)| candidate == name);
        xattr.map(|(_, value)| value.clone()).ok_or(Errno::NoData.into())
    }

    pub async fn list_xattrs(&self, inode: InodeId) -> Result<Vec<Bytes>> {
        let xattrs = self.0.metadata.get_xattrs(inode).await?;
        Ok(xattrs.iter().map(|(name, _)| name.clone()).collect())
    }

    /// A `value` of `None` removes the attribute.
    pub async fn set_xattr(
        &self,
        inode: InodeId,
        name: &[u8],
        value: Option<&[u8]>,
        condition: XattrCondition,
    ) -> Result<()> {
        if name.len() + value.map_or(0, <[u8]>::len) > MAX_XATTR_BYTES {
            return Err(Errno::ArgumentTooLong.into());
        }
        if let Some(open) = self.0.open_inodes.find(inode) {
            open.has_xattrs.fetch_or(value.is_some(), Ordering::Relaxed);
        }
        let (name, value) = (Bytes::copy_from_slice(name), value.map(Bytes::copy_from_slice));
        let operation = Operation::SetXattr { inode, name, value, condition };
        self.0.metadata.mutate(inode.get_shard(), operation).await.map(drop)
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

    fn complete_attribute_reply(&self, inode: Arc<Inode>, mut is_dirty: bool) -> AttributeReply {
        let metadata = &self.0.metadata;
        let mut validity = Validity::default();
        if metadata.get_kernel_cache().is_some() {
            if inode.kind == FileKind::Regular {
                metadata.page_cache.record_size(&inode);
                if let Some(open) = self.0.open_inodes.find(inode.id) {
                    open.padding.record_max_size(inode.size);
                    *open.mappings.permissions.lock() = get_permissions(&inode);
                    is_dirty |= open.mappings.can_have_dirty_pages(inode.size);
                }
            }
            // A commit or a store to a mapping changes attributes without the kernel's knowledge.
            if !is_dirty {
                validity = metadata
                    .access_cache(inode.id.get_shard(), |cache| cache.allow_kernel_inode(&inode));
            }
        }
        AttributeReply { inode, validity }
    }
}

/// The newest state of `id` among the inodes that a mutation changed.
pub(super) fn take_changed_inode(effects: Effects, id: InodeId) -> Result<Arc<Inode>> {
    let inodes = effects.inodes.into_iter().filter(|inode| inode.id == id);
    let inode = inodes.max_by_key(|inode| inode.version).map(Arc::new);
    inode.ok_or_else(|| Error::Corrupt(format!("the result of a mutation lacks inode {id}")))
}
