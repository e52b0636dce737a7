//! The client's part of a restricted certificate. The nodes enforce the scope, but a call that is
//! written back has to fail here, or its error would come late.

use stripefold_protocol::metadata::{AttributeChanges, NewInode};
use stripefold_protocol::{InodeId, Permission, Result, Scope};

use super::Client;

impl Client {
    pub fn get_scope(&self) -> Scope {
        self.get_cluster().get_rpc().get_scope()
    }

    pub(super) fn restrict_new_inode(&self, inode: NewInode) -> Result<NewInode> {
        let scope = self.get_scope();
        let inode =
            NewInode { uid: scope.map_id(inode.uid), gid: scope.map_id(inode.gid), ..inode };
        if inode.needs_superuser() {
            scope.check_superuser()?;
        }
        Ok(inode)
    }

    pub(super) async fn check_attribute_scope(
        &self,
        inode: InodeId,
        is_resized: bool,
        changes: &AttributeChanges,
    ) -> Result<()> {
        let scope = self.get_scope();
        scope.check_writable()?;
        if !scope.is_root_squashed {
            return Ok(());
        }
        if changes.needs_superuser() {
            scope.check_superuser()?;
        }
        let (inode, _) = self.0.files.overlay(self.0.metadata.get_inode(inode).await?);
        if is_resized {
            scope.check_permission(&inode, Permission::Write)?;
        }
        scope.check_permission(&inode, changes.get_permission())
    }
}
