//! Paths from the root of the file system, or of the certificate's subtree.

use stripefold_protocol::{Errno, InodeId, Name, Result};

use super::Client;

/// A path of `PATH_MAX` bytes has at most this many components.
const MAX_DEPTH: usize = 2048;

impl Client {
    /// Lists each ancestor, since an inode does not record its name. Fails with `NotFound` if the
    /// directory is removed, or is moved meanwhile.
    pub async fn find_directory_path(&self, mut directory: InodeId) -> Result<Vec<Name>> {
        let mut names = Vec::new();
        while directory != self.get_scope().root {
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
}
