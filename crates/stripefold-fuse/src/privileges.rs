//! Which requests clear the setuid and setgid bits and the capabilities of a file.
//!
//! A request only marks its change. The shard clears them in the commit of that change, because another
//! mount can have set them since the kernel last had the attributes.

use std::sync::Arc;

use stripefold_client::{AttributeReply, FileHandle};
use stripefold_protocol::metadata::{AttributeChanges, Owners, XattrCondition};
use stripefold_protocol::{
    Capability, Errno, Error, FileKind, InodeId, Result, SETGID_BIT, SETUID_BIT, UserCredentials,
};

use crate::adapter::{Adapter, CallerIds};

const SETID_BITS: u16 = SETUID_BIT | SETGID_BIT;
const GROUP_EXECUTE_BIT: u16 = 0o010;
const CAPABILITY_NAME: &[u8] = b"security.capability";

impl Adapter {
    /// Returns `None` on an id-mapped mount. A hidden caller has all capabilities if it is root.
    pub fn find_credentials(&self, (thread_id, ids): CallerIds) -> Option<UserCredentials> {
        let (uid, gid) = ids?;
        let user = self.processes.read_credentials(thread_id, uid, gid);
        let is_hidden_root = uid == 0 && user.groups.is_none();
        Some(if is_hidden_root { UserCredentials { gid, ..UserCredentials::ROOT } } else { user })
    }

    /// For the requests that do not say whether the caller has `CAP_FSETID`.
    pub fn can_keep_setid_bits(&self, caller: CallerIds) -> bool {
        self.find_credentials(caller).is_some_and(|user| user.has_capability(Capability::Fsetid))
    }

    /// True if the kernel can have a mode of `inode` with the setuid or setgid bit.
    pub fn has_known_setid_bits(&self, inode: InodeId) -> bool {
        self.client.find_file_permissions(inode).is_some_and(|(mode, ..)| mode & SETID_BITS != 0)
    }

    /// Runs `change`, which changes data through `handle` of `inode`.
    pub async fn change_data_as<T>(
        &self,
        caller: CallerIds,
        is_privileged: bool,
        (inode, handle): (InodeId, FileHandle),
        change: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let has_setid_bits = !is_privileged && self.has_known_setid_bits(inode);
        if has_setid_bits {
            Box::pin(self.clear_inactive_setgid_bit(caller, inode)).await?;
        }
        let _unprivileged_write =
            (!is_privileged).then(|| self.client.begin_unprivileged_write(handle)).transpose()?;
        let result = change.await;
        if has_setid_bits {
            self.invalidator.drop_attributes(inode)?;
        }
        result
    }

    /// Without group execute permission, the setgid bit grants nothing and the shard keeps it. Linux
    /// clears it for a caller outside the group.
    async fn clear_inactive_setgid_bit(&self, caller: CallerIds, inode: InodeId) -> Result<()> {
        let should_clear =
            self.client.find_file_permissions(inode).is_some_and(|(mode, _, gid)| {
                mode & (SETGID_BIT | GROUP_EXECUTE_BIT) == SETGID_BIT
                    && self.find_credentials(caller).is_none_or(|user| {
                        !user.has_capability(Capability::Fsetid)
                            && user.is_in_group(gid) != Some(true)
                    })
            });
        if should_clear { self.clear_setgid_bit(inode).await } else { Ok(()) }
    }

    /// `has_handle` is true for `ftruncate`. A change of permissions fails with `Stale` unless `inode` has
    /// the `owners`.
    pub async fn set_attributes(
        self: &Arc<Self>,
        caller: CallerIds,
        inode: InodeId,
        size: Option<u64>,
        mut changes: AttributeChanges,
        has_handle: bool,
        owners: Option<Owners>,
    ) -> Result<AttributeReply> {
        if size.is_none() && changes == AttributeChanges::default() {
            changes.should_clear_setid = self.check_empty_change(caller, inode).await?;
        }
        if changes.should_clear_setid {
            self.clear_inactive_setgid_bit(caller, inode).await?;
        }
        if let Some(size) = size {
            self.wait_for_unlocked_resize(inode).await?;
            self.wait_for_notifications(inode, size).await?;
        }
        if size.is_some() && has_handle {
            self.remove_known_capability(inode).await?;
        }
        if size.is_none() && changes.mtime.is_some() {
            // A later write-back would replace the mtime.
            self.write_back_mappings(inode).await?;
        }
        if size.is_none() && changes.has_permissions() {
            return self.client.set_permissions(inode, changes, owners).await;
        }
        let mut reply = self.client.set_attributes(inode, size, changes).await?;
        // After a truncation the kernel waits for READs, and takes no smaller size until they end.
        if size.is_some()
            && Box::pin(self.client.get_open_files().keep_current_version(inode)).await
        {
            reply = self.client.get_open_attributes(inode).unwrap_or(reply);
        }
        // Later appends would expose the bytes from before the truncation in the kernel's pages.
        if let Some(size) = size.filter(|size| *size < reply.inode.size) {
            Arc::make_mut(&mut reply.inode).size = size;
        }
        Ok(reply)
    }

    /// Returns whether a SETATTR without fields clears the setid bits. `chown(-1, -1)` sends one without
    /// a permission check. So does a change of data, to remove setid bits or after it has removed
    /// capabilities. That request must succeed, and the change then clears the bits itself.
    async fn check_empty_change(&self, caller: CallerIds, id: InodeId) -> Result<bool> {
        let inode = self.client.get_needed_attributes(id, std::future::ready(false)).await?.inode;
        if inode.kind == FileKind::Directory || inode.mode & SETID_BITS == 0 {
            return Ok(false);
        }
        let is_owner = self.find_credentials(caller).is_some_and(|user| user.is_owner(inode.uid));
        let call = self.processes.find_system_call(self.client.get_runtime(), caller.0).await;
        match self.client.get_open_files().is_open_for_writing(id)
            && !call.is_some_and(|call| call.is_chown())
        {
            true => Ok(is_owner && !self.client.is_last_change_capability_removal(&inode)),
            false if is_owner => Ok(true),
            false => Err(Errno::NotPermitted.into()),
        }
    }

    /// Until its next refresh of the attributes, the kernel relies on an earlier absence (`S_NOSEC`).
    async fn remove_known_capability(&self, inode: InodeId) -> Result<()> {
        let removal = async {
            self.client.get_xattr(inode, CAPABILITY_NAME).await?;
            self.client.set_xattr(inode, CAPABILITY_NAME, None, XattrCondition::MustExist).await
        };
        match removal.await {
            Err(Error::Posix(Errno::NoData)) => Ok(()),
            result => result,
        }
    }
}
