//! Saves the round trip of the LOOKUP that precedes an `O_EXCL` create in a shared directory.
//!
//! The kernel sends it under the directory lock. "Absent" is always a safe answer to it, because the
//! shard checks the name when it executes the CREATE. See journal/shared-directories.md.

use std::sync::Arc;

use stripefold_client::LookupReply;
use stripefold_protocol::{
    Errno, Error, Inode, InodeId, Name, Result, UserCredentials, WRITE_ACCESS,
};

use crate::adapter::{Adapter, CallerIds};

impl Adapter {
    /// Answers "absent" if the kernel would follow that with a CREATE that has `O_EXCL`.
    pub async fn lookup_unless_creating(
        &self,
        caller: CallerIds,
        directory: InodeId,
        name: &Name,
    ) -> Result<LookupReply> {
        if self.find_writable_parent(caller, directory, name).is_some()
            && self.processes.is_creating_exclusively(caller.0)
            // There the kernel would report `EROFS` instead of `EEXIST`.
            && self.mount_tables.has_read_only_mount(self.client.get_runtime(), caller.0) == Some(false)
        {
            return Ok(LookupReply::Absent(Default::default()));
        }
        self.client.lookup(directory, name).await
    }

    /// The inode of `directory`, if it has no lease, `name` is not known to exist, and the caller
    /// may write to it.
    pub fn find_writable_parent(
        &self,
        (_, ids): CallerIds,
        directory: InodeId,
        name: &Name,
    ) -> Option<Arc<Inode>> {
        let (parent, (uid, gid)) = self.client.find_unleasable_parent(directory, name).zip(ids)?;
        let user = UserCredentials { uid, gid, groups: None, capabilities: 0 };
        user.check_access(&parent.get_access_rules(), WRITE_ACCESS).is_ok().then_some(parent)
    }

    /// Gives `EEXIST` its precedence over other refusals. The lookup also records the entry, so that
    /// further attempts on a lock file cost no log entry.
    pub async fn resolve_create_error(
        &self,
        directory: InodeId,
        name: &Name,
        error: Error,
    ) -> Error {
        let is_present = matches!(error, Error::Posix(_))
            && matches!(self.client.lookup(directory, name).await, Ok(LookupReply::Found(_)));
        if is_present { Errno::Exists.into() } else { error }
    }
}
