//! Extended attributes, including ACLs and file capabilities.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use stripefold_protocol::metadata::{AttributeChanges, ListXattrNames, Operation, XattrCondition};
use stripefold_protocol::{
    Acl, Errno, FileKind, Inode, InodeId, MAX_XATTR_BYTES, Permission, Result, SecurityXattr,
};

use super::Client;
use super::attributes::take_changed_inode;
use crate::{AttributeReply, Validity};

impl Client {
    /// Fails with `NoData` for an absent attribute.
    pub async fn get_xattr(&self, id: InodeId, name: &[u8]) -> Result<Bytes> {
        let Some(xattr) = SecurityXattr::from_name(name) else {
            let inode = self.0.metadata.get_inode(id).await?;
            if let Some(names) = self.list_unreadable_xattrs(&inode).await?
                && !names.iter().any(|candidate| candidate == name)
            {
                return Err(Errno::NoData.into());
            }
            let xattrs = self.0.metadata.get_xattrs(&inode).await?;
            let xattr = xattrs.iter().find(|(candidate, _)| candidate == name);
            return xattr.map(|(_, value)| value.clone()).ok_or(Errno::NoData.into());
        };
        // The kernel asks for capabilities before each write. Close-to-open lets an open file answer,
        // and the commit removes those that the kernel has missed.
        let can_use_open_file =
            xattr == SecurityXattr::Capability && self.0.metadata.cache.find_inode(id).is_none();
        let inode = match can_use_open_file.then(|| self.0.files.reopen(id)).flatten() {
            Some(file) => file.get_overlaid_inode().0,
            None => self.get_overlaid_inode(id).await?,
        };
        inode.security.get_value(xattr, inode.mode)
    }

    /// The current ACL of `id`, if a lease covers it. Sends no message.
    pub fn find_leased_acl(
        &self,
        id: InodeId,
        xattr: SecurityXattr,
    ) -> Option<(Result<Bytes>, Validity)> {
        let AttributeReply { inode, validity } = self
            .0
            .metadata
            .cache
            .access_shard(id.get_shard(), |cache| cache.find_leased_permissions(id))?;
        let inode = self.overlay_inode(inode);
        Some((inode.security.get_value(xattr, inode.mode), validity))
    }

    pub async fn list_xattrs(&self, id: InodeId) -> Result<Vec<Bytes>> {
        let inode = self.get_overlaid_inode(id).await?;
        if let Some(names) = self.list_unreadable_xattrs(&inode).await? {
            return Ok(inode.security.list_names().chain(names).collect());
        }
        let xattrs = self.0.metadata.get_xattrs(&inode).await?;
        Ok(inode.security.list_names().chain(xattrs.iter().map(|(name, _)| name.clone())).collect())
    }

    /// Returns the names if the certificate permits only those, and not the values.
    async fn list_unreadable_xattrs(&self, inode: &Inode) -> Result<Option<Vec<Bytes>>> {
        if !inode.has_xattrs || self.get_scope().check_permission(inode, Permission::Read).is_ok() {
            return Ok(None);
        }
        let request = ListXattrNames { inode: inode.id };
        Ok(Some(self.0.metadata.sessions.query_shard(inode.id.get_shard(), &request).await?.value))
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
        let owners = match condition {
            XattrCondition::OwnedBy(owners) => Some(owners),
            _ => None,
        };
        // `cp -p` and `install` make the first two calls instead of `chmod`.
        match (SecurityXattr::from_name(name), value.map(Acl::parse)) {
            (Some(SecurityXattr::AccessAcl), Some(Ok(acl))) if acl.is_minimal() => {
                let minimal_acl = Some(acl.get_permission_bits());
                let changes = AttributeChanges { minimal_acl, ..Default::default() };
                return self.set_permissions(inode, changes, owners).await.map(drop);
            }
            (Some(SecurityXattr::AccessAcl | SecurityXattr::DefaultAcl), None)
                if !self.0.metadata.get_inode(inode).await?.security.has_acl() =>
            {
                return Ok(());
            }
            // A later commit of earlier changes would replace the mode or ctime, or remove the capabilities.
            _ => self.0.files.commit(inode).await?,
        }
        let is_capability_removal =
            value.is_none() && SecurityXattr::from_name(name) == Some(SecurityXattr::Capability);
        let (name, value) = (Bytes::copy_from_slice(name), value.map(Bytes::copy_from_slice));
        let operation = Operation::SetXattr { inode, name, value, condition };
        let effects = self.0.metadata.mutations.mutate(inode.get_shard(), operation).await?;
        let inode = self.overlay_inode(take_changed_inode(effects, inode)?);
        if let Some(open) = self.0.open_files.find_inode(inode.id).filter(|_| is_capability_removal)
        {
            open.capability_removal_version.store(inode.version, SeqCst);
        }
        Ok(())
    }

    /// True if `inode` is open, and is the result of this client's removal of its capabilities.
    pub fn is_last_change_capability_removal(&self, inode: &Inode) -> bool {
        let open = self.0.open_files.find_inode(inode.id);
        open.is_some_and(|open| open.capability_removal_version.load(SeqCst) == inode.version)
    }

    async fn get_overlaid_inode(&self, id: InodeId) -> Result<Arc<Inode>> {
        Ok(self.overlay_inode(self.0.metadata.get_inode(id).await?))
    }

    /// Adds this client's uncommitted changes to `inode`.
    fn overlay_inode(&self, inode: Arc<Inode>) -> Arc<Inode> {
        if inode.kind == FileKind::Regular { self.0.files.overlay(inode).0 } else { inode }
    }
}
