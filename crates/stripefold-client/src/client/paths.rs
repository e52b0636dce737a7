//! Paths from the root of the file system.

use std::sync::Arc;

use stripefold_protocol::{
    EXECUTE_ACCESS, Errno, FileKind, Inode, InodeId, Name, Result, UserCredentials,
};

use super::Client;
use crate::LookupReply;

/// A path of `PATH_MAX` bytes has at most this many components.
const MAX_DEPTH: usize = 2048;

impl Client {
    /// Lists each ancestor, since an inode does not record its name. Fails with `NotFound` if the
    /// directory is removed, or is moved meanwhile.
    pub async fn find_directory_path(&self, mut directory: InodeId) -> Result<Vec<Name>> {
        let mut names = Vec::new();
        while directory != InodeId::ROOT {
            if names.len() == MAX_DEPTH {
                return Err(Errno::NameTooLong.into());
            }
            let parent = self.0.metadata.get_inode(directory).await?.parent;
            names.push(self.find_entry_name(parent, directory).await?);
            directory = parent;
        }
        names.reverse();
        Ok(names)
    }

    /// Returns the root and each directory of `path`, if `user` may search them.
    pub(super) async fn resolve_directory_path(
        &self,
        path: &[Name],
        user: &UserCredentials,
    ) -> Result<Vec<Arc<Inode>>> {
        let mut directories = vec![self.get_attributes(InodeId::ROOT).await?.inode];
        for (index, name) in path.iter().enumerate() {
            user.check_access(&directories[index].get_access_rules(), EXECUTE_ACCESS)?;
            let LookupReply::Found(entry) = self.lookup(directories[index].id, name).await? else {
                return Err(Errno::NotFound.into());
            };
            if entry.attributes.inode.kind != FileKind::Directory {
                return Err(Errno::NotDirectory.into());
            }
            directories.push(entry.attributes.inode);
        }
        Ok(directories)
    }
}
