//! Removes and replaces names for a user. In a sticky directory, the permission depends on the inode
//! that has the name when the change commits.

use stripefold_protocol::metadata::{Operation, RenameMode};
use stripefold_protocol::{
    Entry, Errno, Error, FileKind, Inode, InodeId, Name, Result, STICKY_BIT,
};

use super::Client;
use crate::LookupReply;

/// Tells whether the user may remove another user's inode from a name of a directory.
type PrivilegeCheck<'a> = &'a (dyn Fn((InodeId, &Name), &Inode) -> bool + Sync);

/// A user who may write the directories of the names.
pub struct Remover<'a> {
    pub uid: Option<u32>,
    pub has_privilege: PrivilegeCheck<'a>,
    /// The change can fail with `Stale` if the name that it removes or replaces refers to another inode.
    pub expected_directory: Option<InodeId>,
}

impl Remover<'_> {
    fn check_target(&self, inode: InodeId) -> Result<()> {
        let is_expected = self.expected_directory.is_none_or(|expected| expected == inode);
        is_expected.then_some(()).ok_or(Errno::Stale.into())
    }
}

/// What a name may refer to when it is removed.
#[derive(Clone, Copy, PartialEq)]
enum Expectation {
    Anything,
    Absent,
    Entry(Entry),
}

impl Client {
    /// `unlink`, or `rmdir` if `is_directory` is set. Returns the changed inodes. Fails with
    /// `NotPermitted` by the sticky rule.
    pub async fn remove_name_as(
        &self,
        location @ (directory, name): (InodeId, &Name),
        is_directory: bool,
        remover: &Remover<'_>,
    ) -> Result<Vec<Inode>> {
        let (deadline, mut is_retry) = (self.0.metadata.context.create_mutation_deadline(), false);
        // Only after its own removal does the kernel forget an inode that nothing uses.
        let pin_inodes = |inodes: Vec<Inode>| {
            inodes.iter().for_each(|inode| self.0.metadata.kernel_pins.pin_removed_inode(inode));
            inodes
        };
        loop {
            let entry = match self.check_sticky_rule(location, remover, is_retry).await? {
                Expectation::Anything => {
                    let removal =
                        self.remove_name(location, is_directory, remover.expected_directory);
                    return removal.await.map(pin_inodes);
                }
                Expectation::Absent => return Err(Errno::NotFound.into()),
                Expectation::Entry(entry) => entry,
            };
            remover.check_target(entry.inode)?;
            if (entry.kind == FileKind::Directory) != is_directory {
                return Err(
                    if is_directory { Errno::NotDirectory } else { Errno::IsDirectory }.into()
                );
            }
            match Box::pin(self.remove_entry(directory, name, entry)).await {
                Err(Error::Posix(Errno::Stale)) if self.get_runtime().now() < deadline => {}
                result => return result.map(pin_inodes),
            }
            is_retry = true;
        }
    }

    /// Renames the first of `names` to the second. Returns the inode that it has replaced, unless a
    /// write lease covers that. Fails with `NotPermitted` by the sticky rule.
    pub async fn rename_as(
        &self,
        names: [(InodeId, &Name); 2],
        mode: RenameMode,
        remover: &Remover<'_>,
    ) -> Result<Option<Inode>> {
        let (deadline, mut is_retry) = (self.0.metadata.context.create_mutation_deadline(), false);
        let non_replacing_mode = match mode {
            RenameMode::Whiteout { uid, gid, .. } => {
                RenameMode::Whiteout { uid, gid, can_replace: false }
            }
            _ => RenameMode::NoReplace,
        };
        loop {
            let source = self.check_sticky_rule(names[0], remover, is_retry).await?;
            let target = match mode == non_replacing_mode {
                true => Expectation::Anything,
                false => self.check_sticky_rule(names[1], remover, is_retry).await?,
            };
            let is_target_absent = target == Expectation::Absent;
            if source == Expectation::Absent || is_target_absent && mode.needs_target() {
                return Err(Errno::NotFound.into());
            }
            let mut expected = [source, target].map(|expectation| match expectation {
                Expectation::Entry(entry) => Some(entry.inode),
                _ => None,
            });
            expected[1].map_or(Ok(()), |inode| remover.check_target(inode))?;
            let expected_directory =
                remover.expected_directory.filter(|_| target == Expectation::Anything);
            expected[1] = expected[1].or(expected_directory);
            let mode = if is_target_absent { non_replacing_mode } else { mode };
            match self.replace_name(names, mode, expected).await {
                Err(Error::Posix(Errno::Stale))
                    if expected != [None; 2] && expected_directory.is_none() => {}
                Err(Error::Posix(Errno::Exists)) if is_target_absent => {}
                result => return result,
            }
            if self.get_runtime().now() >= deadline {
                return Err(Errno::Stale.into());
            }
            is_retry = true;
        }
    }

    /// Fails with `Stale` if `name` refers to another inode than `entry`. Durable on return.
    pub(super) async fn remove_entry(
        &self,
        directory: InodeId,
        name: &Name,
        entry: Entry,
    ) -> Result<Vec<Inode>> {
        self.load_fallback_quotas((directory, name)).await;
        self.0.quotas.record_usage_release();
        let create_operation =
            || Operation::RemoveExpected { directory, name: name.clone(), entry };
        let is_last_name = !self.0.metadata.has_several_links(entry.inode);
        let inodes = self.mutate_name(directory, name, create_operation).await?.inodes;
        self.0.files.record_removed_name(directory, is_last_name.then_some(entry.inode));
        Ok(inodes)
    }

    /// With `is_retry`, the cache can be older than the shard's refusal.
    async fn check_sticky_rule(
        &self,
        location @ (directory, name): (InodeId, &Name),
        remover: &Remover<'_>,
        is_retry: bool,
    ) -> Result<Expectation> {
        let parent = match self.0.metadata.get_parent_inode(directory).await {
            Err(Error::Posix(Errno::Stale)) => return Ok(Expectation::Absent),
            result => result?,
        };
        if parent.mode & STICKY_BIT == 0 || remover.uid == Some(parent.uid) {
            return Ok(Expectation::Anything);
        }
        let reply = match is_retry {
            true => Box::pin(self.lookup_uncached(directory, name)).await?,
            false => Box::pin(self.lookup(directory, name)).await?,
        };
        let LookupReply::Found(entry) = reply else { return Ok(Expectation::Absent) };
        let inode = entry.attributes.inode;
        if remover.uid != Some(inode.uid) && !(remover.has_privilege)(location, &inode) {
            return Err(Errno::NotPermitted.into());
        }
        Ok(Expectation::Entry(Entry { inode: inode.id, kind: inode.kind }))
    }
}
