//! The kernel lets root override every permission. If root is squashed, the mount therefore repeats
//! the checks of its calls for the user that replaces it.

use stripefold_protocol::metadata::{AttributeChanges, TimeChange};
use stripefold_protocol::usage::GetNameCounts;
use stripefold_protocol::{
    EXECUTE_ACCESS, Errno, Error, FileKind, Inode, InodeId, Name, Result, UserCredentials,
    WRITE_ACCESS,
};

use super::Client;
use crate::LookupReply;

/// Concurrent moves can make the parents look like a cycle.
const MAX_ANCESTOR_COUNT: usize = 4096;

/// What a call needs of one inode, besides the permission to search its ancestors.
#[derive(Clone, Debug)]
pub enum RootAccess {
    /// The `*_ACCESS` bits.
    Mode(u16),
    /// The removal of the name from this directory, or its creation if it is absent.
    Entry(Name),
    /// The move of the name to another directory, which changes the `..` of a subdirectory.
    Move(Name),
    Attributes(AttributeChanges),
    Owner,
}

impl Client {
    /// Checks a call of user 0 with the group `gid`.
    pub async fn check_squashed_root(
        &self,
        gid: u32,
        id: InodeId,
        access: &RootAccess,
    ) -> Result<()> {
        let user =
            self.get_scope().map_credentials(UserCredentials { gid, ..UserCredentials::ROOT });
        let (inode, _) = self.0.files.overlay(self.0.metadata.get_inode(id).await?);
        self.check_path(&user, &inode).await?;
        let rules = inode.get_access_rules();
        let require = |condition: bool| condition.then_some(()).ok_or(Errno::NotPermitted.into());
        match access {
            RootAccess::Mode(bits) => user.check_access(&rules, *bits),
            RootAccess::Entry(name) => match self.lookup(id, name).await? {
                LookupReply::Found(entry) => user.check_removal(&rules, entry.attributes.inode.uid),
                LookupReply::Absent(_) => user.check_removal(&rules, user.uid),
            },
            RootAccess::Move(name) => match self.lookup(id, name).await? {
                LookupReply::Found(entry) if entry.attributes.inode.kind == FileKind::Directory => {
                    user.check_access(&entry.attributes.inode.get_access_rules(), WRITE_ACCESS)
                }
                _ => Ok(()),
            },
            RootAccess::Owner => require(user.is_owner(inode.uid)),
            RootAccess::Attributes(changes) if user.is_owner(inode.uid) => require(
                changes.uid.is_none_or(|uid| uid == inode.uid)
                    && changes.gid.is_none_or(|gid| [inode.gid, user.gid].contains(&gid)),
            ),
            RootAccess::Attributes(AttributeChanges { mode, uid, gid, atime, mtime, .. }) => {
                require((mode, uid, gid) == (&None, &None, &None))?;
                atime.iter().chain(mtime).try_for_each(|time| {
                    require(*time == TimeChange::Now).and(user.check_access(&rules, WRITE_ACCESS))
                })
            }
        }
    }

    /// The kernel walks cached names without a request, so the path is checked with its last inode.
    async fn check_path(&self, user: &UserCredentials, inode: &Inode) -> Result<()> {
        if inode.id == self.get_scope().root {
            return Ok(());
        }
        if inode.kind == FileKind::Directory || !inode.is_relinked {
            return match self.check_search(user, inode.parent).await {
                // An open inode without a name outlasts its directory.
                Err(Error::Posix(Errno::Stale)) if inode.link_count == 0 => Ok(()),
                result => result,
            };
        }
        let (request, mut result) = (GetNameCounts { inode: inode.id }, Ok(()));
        if !user.is_owner(inode.uid) {
            self.drain_inode_log(inode.id).await?;
            for (directory, _) in
                self.0.metadata.sessions.query_shard(inode.id.get_shard(), &request).await?.value
            {
                result = self.check_search(user, directory).await;
                if result.is_ok() {
                    break;
                }
            }
        }
        result
    }

    async fn check_search(&self, user: &UserCredentials, mut id: InodeId) -> Result<()> {
        for _ in 0..MAX_ANCESTOR_COUNT {
            let directory = self.0.metadata.get_inode(id).await?;
            user.check_access(&directory.get_access_rules(), EXECUTE_ACCESS)?;
            if [InodeId::ROOT, self.get_scope().root].contains(&id) {
                return Ok(());
            }
            id = directory.parent;
        }
        Err(Errno::AccessDenied.into())
    }
}
