//! The lookups with which the kernel resolves a handle of `open_by_handle_at` or overlayfs whose inode it
//! does not have. Inode ids are never reused, so a handle is valid on every mount.

use std::sync::Arc;

use stripefold_coherence::KernelId;
use stripefold_protocol::{Errno, Inode, InodeId, Result};

use crate::adapter::Adapter;
use crate::wire::INodeNo;

/// An inode that the kernel receives without a name and without a timeout.
pub struct UnnamedEntry {
    pub node: INodeNo,
    pub inode: Arc<Inode>,
}

impl Adapter {
    /// The LOOKUP of `.`.
    pub async fn lookup_node(&self, id: KernelId) -> Result<UnnamedEntry> {
        let inode_id = self.coherence.find_inode_id(id).ok_or(Errno::Stale)?;
        let inode = self.client.get_attributes(inode_id).await?.inode;
        let node = self.invalidator.to_node(id);
        // A mount of a subdirectory has no node for the root of the file system.
        if inode.link_count == 0 || self.invalidator.to_kernel_id(node) != id {
            return Err(Errno::Stale.into());
        }
        self.coherence.record_handle_lookup(id, &inode);
        Ok(UnnamedEntry { node, inode })
    }

    /// The LOOKUP of `..`.
    pub async fn lookup_parent(&self, directory: InodeId) -> Result<UnnamedEntry> {
        let parent = self.client.get_attributes(directory).await?.inode.parent;
        self.lookup_node(self.coherence.get_kernel_id(parent)).await
    }
}
