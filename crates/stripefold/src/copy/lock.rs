//! Excludes the copies of other mounts from a target. FUSE and NFS do not share a directory's lock.

use std::ffi::CStr;
use std::fs::File;

use anyhow::{Context, Result, bail};
use rustix::fs::{AtFlags, FlockOperation, Mode, OFlags};
use rustix::io::Errno;

use super::attributes::Caller;
use super::reading::{OpenInode, has_entry};

pub const LOCK_FILE_NAME: &CStr = c".stripefold-copy-lock";
pub const LOCKED_MESSAGE: &str = "another command is copying to it";

/// Dropping it removes the file, and so changes the mtime of the root.
pub struct TargetLock<'a> {
    root: &'a File,
    _file: File,
}

impl<'a> TargetLock<'a> {
    /// Returns `None` if `root` cannot get an entry. The copy may be what frees the space.
    pub fn acquire_lock(root: &'a File) -> Result<Option<Self>> {
        Caller::read_credentials()?.grant_owner_access(root)?;
        let flags =
            OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        loop {
            let file = match rustix::fs::openat(root, LOCK_FILE_NAME, flags, Mode::from(0o666)) {
                Err(Errno::NOSPC | Errno::DQUOT | Errno::ACCESS | Errno::ROFS)
                    if OpenInode::find_entry(root, LOCK_FILE_NAME)?.is_none() =>
                {
                    return Ok(None);
                }
                result => File::from(result.with_context(|| {
                    format!("cannot open {LOCK_FILE_NAME:?}; remove it if no copy is running")
                })?),
            };
            // Unlike `flock`, this lock has ended when the exit of its process is reported.
            match rustix::fs::fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
                Err(Errno::AGAIN | Errno::ACCESS) => bail!(LOCKED_MESSAGE),
                result => result.with_context(|| format!("cannot lock {LOCK_FILE_NAME:?}"))?,
            }
            // The previous holder can have removed it.
            if has_entry(root, LOCK_FILE_NAME, &file.metadata()?)? {
                return Ok(Some(Self { root, _file: file }));
            }
        }
    }
}

impl Drop for TargetLock<'_> {
    fn drop(&mut self) {
        // After a failure, the next run removes it.
        _ = rustix::fs::unlinkat(self.root, LOCK_FILE_NAME, AtFlags::empty());
    }
}
