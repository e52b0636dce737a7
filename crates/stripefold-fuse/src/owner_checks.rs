//! The owner checks of `chmod`, `chown`, `utimensat` and changes of ACLs after another mount's `chown`.
//!
//! The kernel makes them under the inode lock, against its cached owners, even if those are invalidated.
//! Its result counts only if that lock has been free since the kernel got the current owners. Otherwise
//! the mount repeats the check. If that needs credentials that `/proc` does not show, the kernel gets the
//! current owners, and the call fails with `ESTALE`.

use stripefold_coherence::KernelId;
use stripefold_protocol::metadata::{AttributeChanges, Owners, TimeChange};
use stripefold_protocol::{
    Capability, Errno, Error, FileKind, Inode, InodeId, READ_ACCESS, Result, SETGID_BIT,
    SETUID_BIT, UserCredentials, WRITE_ACCESS,
};

use crate::adapter::{Adapter, CallerIds};

/// Each repetition follows a further `chown` of another mount.
const MAX_CHECK_COUNT: usize = 64;

/// A change for which the kernel checks the owner.
#[derive(Clone, Copy)]
pub enum OwnerChange {
    Attributes(AttributeChanges),
    /// `sets_mode` is true for a new access ACL.
    Acl {
        sets_mode: bool,
    },
}

impl OwnerChange {
    /// The capabilities of which `user` needs one, if any, and the error without them.
    fn list_required_capabilities(
        self,
        user: &UserCredentials,
        inode: &Inode,
    ) -> (&'static [Capability], Errno) {
        let changes =
            if let Self::Attributes(changes) = self { changes } else { Default::default() };
        let is_touch = [changes.atime, changes.mtime] == [Some(TimeChange::Now); 2];
        let is_owner_change = user.uid == inode.uid
            && changes.uid.is_none_or(|uid| uid == inode.uid)
            && changes
                .gid
                .is_none_or(|gid| gid == inode.gid || user.is_in_group(gid) == Some(true));
        if is_owner_change
            || is_touch && user.check_access(&inode.get_access_rules(), WRITE_ACCESS).is_ok()
        {
            (&[], Errno::NotPermitted)
        } else if is_touch {
            (&[Capability::Fowner, Capability::DacOverride], Errno::AccessDenied)
        } else if changes.uid.or(changes.gid).is_some() {
            (&[Capability::Chown], Errno::NotPermitted)
        } else {
            (&[Capability::Fowner], Errno::NotPermitted)
        }
    }

    /// True if the change sets a mode with the setgid bit, which needs a member of the group.
    fn has_setgid_bit(self, inode: &Inode) -> bool {
        let mode = match self {
            Self::Attributes(changes) => changes.mode,
            Self::Acl { sets_mode } => sets_mode.then_some(inode.mode),
        };
        mode.is_some_and(|mode| mode & SETGID_BIT != 0)
    }
}

impl Adapter {
    /// Runs `apply` if `caller` may make `change`. It gets the owners that were checked, and true if it must
    /// clear the setgid bit, which the kernel can have kept for the former group. If it fails with `Stale`
    /// because a `chown` has committed first, the check is repeated.
    pub async fn change_as_owner<T, F: Future<Output = Result<T>>>(
        &self,
        caller: CallerIds,
        id: KernelId,
        change: OwnerChange,
        apply: impl Fn(Owners, bool) -> F,
    ) -> Result<T> {
        let mut inode = self.client.get_owners(self.coherence.get_inode_id(id)).await?;
        for _ in 0..MAX_CHECK_COUNT {
            let is_outside_group = self.check_owner(caller, id, &inode, change).await?;
            match apply(Owners::from_inode(&inode), is_outside_group).await {
                Err(Error::Posix(Errno::Stale)) => {}
                result => return result,
            }
            inode = Box::pin(self.client.probe_inode(inode.id)).await?;
        }
        Err(Errno::Stale.into())
    }

    /// Repeats the check of `fs.protected_hardlinks`, for which the kernel uses its cached mode and owner too.
    pub async fn check_link_source(&self, (thread_id, ids): CallerIds, id: InodeId) -> Result<()> {
        let Some((uid, gid)) = ids.filter(|(uid, _)| *uid != 0) else { return Ok(()) };
        let (inode, processes) = (self.client.get_owners(id).await?, &self.processes);
        if inode.uid == uid || !processes.are_hard_links_protected() {
            return Ok(());
        }
        let user = processes.read_credentials(thread_id, uid, gid);
        let is_safe = inode.kind == FileKind::Regular
            && inode.mode & SETUID_BIT == 0
            && inode.mode & (SETGID_BIT | 0o010) != SETGID_BIT | 0o010
            && user.check_access(&inode.get_access_rules(), READ_ACCESS | WRITE_ACCESS).is_ok();
        let runtime = self.client.get_runtime();
        match !is_safe
            && processes
                .lacks_capability(runtime, thread_id, &user, Capability::Fowner, &inode)
                .await
        {
            true => Err(Errno::NotPermitted.into()),
            false => Ok(()),
        }
    }

    /// Fails unless `caller` may make `change`. Returns true if that must clear the setgid bit.
    async fn check_owner(
        &self,
        caller: CallerIds,
        id: KernelId,
        inode: &Inode,
        change: OwnerChange,
    ) -> Result<bool> {
        let Some(version) = self.kernel_permissions.find_unconfirmed_owners(id, inode) else {
            return Ok(false);
        };
        if let Some(result) = Box::pin(self.repeat_owner_check(caller, inode, change)).await {
            return result;
        }
        // This request holds the inode lock, so every later check follows the refresh.
        if Box::pin(self.coherence.refresh_permissions(id, inode.kind)).await? {
            self.kernel_permissions.confirm_owners(id, version);
        }
        Err(Errno::Stale.into())
    }

    /// The result of [`Self::check_owner`], or `None` if it depends on unknown credentials.
    async fn repeat_owner_check(
        &self,
        (thread_id, ids): CallerIds,
        inode: &Inode,
        change: OwnerChange,
    ) -> Option<Result<bool>> {
        let (ids, processes) = (ids?, &self.processes);
        let user = &processes.read_credentials(thread_id, ids.0, ids.1);
        let has_any_capability = async |capabilities: &[Capability]| {
            let is_shown = |capability: &Capability| {
                processes.find_inode_capability(thread_id, ids, *capability, inode) == Some(true)
            };
            if capabilities.iter().any(is_shown) {
                return Some(true);
            }
            for &capability in capabilities {
                let runtime = self.client.get_runtime();
                processes
                    .lacks_capability(runtime, thread_id, user, capability, inode)
                    .await
                    .then_some(())?;
            }
            Some(false)
        };
        let (capabilities, errno) = change.list_required_capabilities(user, inode);
        if !capabilities.is_empty() && !has_any_capability(capabilities).await? {
            return Some(Err(errno.into()));
        }
        let can_keep_setgid_bit = !change.has_setgid_bit(inode)
            || user.is_in_group(inode.gid)?
            || has_any_capability(&[Capability::Fsetid]).await?;
        Some(Ok(!can_keep_setgid_bit))
    }
}
