//! Saves the round trip of the LOOKUP that precedes an `O_EXCL` create in a shared directory.
//!
//! The kernel sends it under the directory lock. "Absent" is always a safe answer to it, because the
//! shard checks the name when it executes the CREATE. See journal/shared-directories.md.

use stripefold_client::LookupReply;
use stripefold_protocol::{Errno, Error, InodeId, Name, UserCredentials, WRITE_ACCESS};

use crate::adapter::Adapter;

impl Adapter {
    /// True only if the kernel would follow an absent `name` with a CREATE that has `O_EXCL`.
    pub fn can_skip_lookup(
        &self,
        request: &fuser::Request,
        directory: InodeId,
        name: &Name,
    ) -> bool {
        let Some(parent) = self.client.find_unleasable_parent(directory, name) else {
            return false;
        };
        let Some((uid, gid)) = request.uid().zip(request.gid()) else { return false };
        let user = UserCredentials { uid, gid, groups: None, capabilities: 0 };
        user.check_access(&parent.get_access_rules(), WRITE_ACCESS).is_ok()
            && self.processes.is_creating_exclusively(request.pid())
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
