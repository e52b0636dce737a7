//! Data directories hold users' files without their permissions, so only the node may read them.

use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use walkdir::WalkDir;

/// The permissions of the group and of others.
pub const PRIVATE_UMASK: u32 = 0o077;

/// Also creates missing parents, with the usual mode.
pub(crate) fn create_private_directory(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    DirBuilder::new().recursive(true).mode(0o777 & !PRIVATE_UMASK).create(path)
}

/// Fails only for `path` itself, which guards the rest. That can hold a foreign `lost+found`.
pub(crate) fn restrict_permissions(path: &Path) -> io::Result<()> {
    let entries = WalkDir::new(path).same_file_system(true).into_iter().filter_map(Result::ok);
    for entry in entries.filter(|entry| !entry.path_is_symlink()) {
        let restrict_entry = || match entry.metadata()?.permissions().mode() {
            mode if mode & PRIVATE_UMASK == 0 => Ok(()),
            mode => {
                fs::set_permissions(entry.path(), Permissions::from_mode(mode & !PRIVATE_UMASK))
            }
        };
        if let Err(error) = restrict_entry()
            && entry.depth() == 0
        {
            let message = format!("cannot make it private; its owner must be this user: {error}");
            return Err(io::Error::new(error.kind(), message));
        }
    }
    Ok(())
}
