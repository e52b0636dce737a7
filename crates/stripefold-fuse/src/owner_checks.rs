//! Repeats the kernel's owner checks after another mount's `chown`.
//!
//! `chmod`, `chown`, `utimensat` and changes of ACLs use the kernel's cached owner, even if that is invalidated.

use stripefold_coherence::KernelId;
use stripefold_protocol::metadata::{AttributeChanges, TimeChange};
use stripefold_protocol::{Capability, Errno, Inode, Result, UserCredentials, WRITE_ACCESS};

use crate::adapter::{Adapter, CallerIds};

/// True if `changes` only set both times to the current time, for which write permission suffices.
fn is_touch(changes: &AttributeChanges) -> bool {
    [changes.atime, changes.mtime] == [Some(TimeChange::Now); 2]
}

fn find_missing_capability(
    user: &UserCredentials,
    inode: &Inode,
    changes: &AttributeChanges,
) -> Option<Capability> {
    if is_touch(changes) && user.check_access(&inode.get_access_rules(), WRITE_ACCESS).is_ok() {
        return None;
    }
    let is_permitted = user.uid == inode.uid
        && changes.uid.is_none_or(|uid| uid == inode.uid)
        && changes.gid.is_none_or(|gid| gid == inode.gid || user.is_in_group(gid) == Some(true));
    let is_chown = changes.uid.or(changes.gid).is_some();
    let capability = if is_chown { Capability::Chown } else { Capability::Fowner };
    (!is_permitted && !user.has_capability(capability)).then_some(capability)
}

impl Adapter {
    /// Fails unless `caller` may make `changes`, or change an ACL if they are empty. Returns true if the
    /// change must clear the setgid bit, which the kernel can have kept for the former group.
    pub async fn check_owner(
        &self,
        caller @ (thread_id, ids): CallerIds,
        id: KernelId,
        changes: &AttributeChanges,
    ) -> Result<bool> {
        let inode = self.client.get_owners(self.coherence.get_inode_id(id)).await?;
        if !self.kernel_permissions.has_remote_chown(id, &inode) {
            return Ok(false);
        }
        let lacks_capability = |capability| {
            ids.and_then(|ids| self.processes.find_capability(thread_id, ids, capability))
                == Some(false)
        };
        if let Some(user) = self.find_credentials(caller) {
            let Some(capability) = find_missing_capability(&user, &inode, changes) else {
                let is_outside_group = user.is_in_group(inode.gid) == Some(false);
                return Ok(is_outside_group && lacks_capability(Capability::Fsetid));
            };
            if lacks_capability(capability) {
                let errno =
                    if is_touch(changes) { Errno::AccessDenied } else { Errno::NotPermitted };
                return Err(errno.into());
            }
        }
        // Only the kernel knows the caller's capabilities for this inode, so it has to repeat its check.
        match self.apply_new_permissions(thread_id, id, &inode).await? {
            Some(true) => Err(Errno::Stale.into()),
            _ => Ok(false),
        }
    }
}
