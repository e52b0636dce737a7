//! The client's part of a restricted certificate. The nodes enforce the scope, but a call that is
//! written back has to fail here, or its error would come late.

use std::sync::Arc;

use stripefold_protocol::access::Access;
use stripefold_protocol::metadata::{AttributeChanges, NewInode};
use stripefold_protocol::{InodeId, Permission, Result, Scope};

use super::Client;
use super::files::OpenInodes;
use crate::metadata::Metadata;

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

/// Keeps the capabilities of open files, and fetches cached names again before theirs are dropped.
pub(super) async fn retain_capabilities(metadata: Arc<Metadata>, open_inodes: Arc<OpenInodes>) {
    let Some(table) = metadata.get_cluster().get_rpc().get_capabilities() else { return };
    loop {
        table.generation_ended.notified().await;
        let ids = open_inodes.list_all().into_iter().map(|inode| inode.id);
        for id in ids.chain(metadata.kernel_pins.list_inodes()) {
            table.find_capability(&Access::Inode(id, Permission::Inspect));
        }
        metadata.cache.evict_all_scopes();
    }
}
