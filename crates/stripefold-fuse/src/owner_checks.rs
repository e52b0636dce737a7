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

fn find_required_capability(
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
    (!is_permitted).then_some(capability)
}

impl Adapter {
    /// Fails unless `caller` may make `changes`, or change an ACL if they are empty. Returns true if the
    /// change must clear the setgid bit, which the kernel can have kept for the former group.
    pub async fn check_owner(
        &self,
        caller: CallerIds,
        id: KernelId,
        changes: &AttributeChanges,
    ) -> Result<bool> {
        let inode = self.client.get_owners(self.coherence.get_inode_id(id)).await?;
        if !self.kernel_permissions.has_remote_chown(id, &inode) {
            return Ok(false);
        }
        let Some(user) = self.find_credentials(caller) else { return Ok(false) };
        let runtime = self.client.get_runtime();
        let lacks_capability = |capability| {
            self.processes.lacks_capability(runtime, caller.0, &user, capability, &inode)
        };
        if let Some(capability) = find_required_capability(&user, &inode, changes)
            && lacks_capability(capability).await
            && (!is_touch(changes) || lacks_capability(Capability::DacOverride).await)
        {
            return Err(
                if is_touch(changes) { Errno::AccessDenied } else { Errno::NotPermitted }.into()
            );
        }
        Ok(user.is_in_group(inode.gid) == Some(false) && lacks_capability(Capability::Fsetid).await)
    }
}
