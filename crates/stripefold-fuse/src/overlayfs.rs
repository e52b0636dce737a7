//! Directories in the layers of an overlayfs get no negative dentries.
//!
//! A copy-up locks its directory within any system call, such as `chmod`. If it met the hazard of a
//! negative dentry that the previous copy-up has replaced, it would block the purge until the timeout.
//! overlayfs caches absent names itself.

use stripefold_protocol::{FileKind, InodeId};

use crate::adapter::Adapter;

impl Adapter {
    /// overlayfs reads or sets one of its attributes before it uses the names in a merged directory.
    pub fn detect_overlay_directory(&self, inode: InodeId, xattr_name: &[u8]) {
        if (xattr_name.starts_with(b"trusted.overlay.") || xattr_name.starts_with(b"user.overlay."))
            && self.client.find_kind(inode).is_none_or(|kind| kind == FileKind::Directory)
        {
            self.overlay_directories.insert(inode);
        }
    }
}
