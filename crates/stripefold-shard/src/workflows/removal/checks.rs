//! The permission checks of `rm -rf`, on a frozen tree.

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::ImageDirectory;
use stripefold_protocol::{
    AccessRules, CacheId, Capability, EXECUTE_ACCESS, Errno, Error, FileKind, InodeId, READ_ACCESS,
    Result, STICKY_BIT, ShardId, UserCredentials, WRITE_ACCESS,
};

use crate::namespace::directories::PartitionStatus;
use crate::records::keys::{Prefix, build_key};
use crate::records::reader::Reader;
use crate::workflows::removal::MAX_FENCE_DEPTH;

const PAGE_LENGTH: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RemovalCheck {
    /// In the directory's home shard.
    Directory(InodeId),
    /// The entries of a partition from `start_hash` on.
    Entries { directory: InodeId, rules: AccessRules, start_hash: u64 },
    /// The inode has a name in another user's sticky directory.
    Owner(InodeId),
    /// Tells the coordinator that a file of the tree can have further names.
    HardLinks,
}

impl RemovalCheck {
    pub fn get_directory(&self) -> Option<InodeId> {
        match self {
            Self::Directory(directory) | Self::Entries { directory, .. } => Some(*directory),
            Self::Owner(_) | Self::HardLinks => None,
        }
    }
}

/// A check that a fence of this shard covers.
#[derive(Clone)]
pub struct WalkItem {
    pub check: RemovalCheck,
    /// The levels up to the fence.
    depth: u8,
    /// The directory whose entry has led here, unless `depth` is 0.
    parent: Option<InodeId>,
    /// Only finds further write leases, so that all of a tree end at once. It is below a leased
    /// directory, whose check will reach it again.
    pub is_below_lease: bool,
}

impl From<RemovalCheck> for WalkItem {
    fn from(check: RemovalCheck) -> Self {
        Self { check, depth: 0, parent: None, is_below_lease: false }
    }
}

/// The checks that remain after some have passed.
#[derive(Default)]
pub struct WalkPage {
    pub local_items: Vec<WalkItem>,
    /// Due once the write lease of their directory has ended.
    pub leased_items: Vec<WalkItem>,
    /// These need another step.
    pub unfenced_checks: Vec<(ShardId, RemovalCheck)>,
    pub has_hard_links: bool,
}

/// For a directory with entries. Returns true if `user` also has to own those.
fn check_directory(rules: &AccessRules, user: &UserCredentials) -> Result<bool> {
    user.check_access(rules, READ_ACCESS | WRITE_ACCESS | EXECUTE_ACCESS)?;
    Ok(rules.mode & STICKY_BIT != 0 && !user.is_owner(rules.uid))
}

/// False if the summary cannot prove that `user` may delete all descendants.
fn is_removable_by(summary: &ImageDirectory, user: &UserCredentials) -> bool {
    match &summary.access_rules {
        Some(list) => list
            .iter()
            .all(|rules| !rules.is_directory || check_directory(rules, user) == Ok(false)),
        None => {
            user.has_capability(Capability::DacOverride) && user.has_capability(Capability::Fowner)
        }
    }
}

impl Reader<'_> {
    /// Fails with `Conflict` while a transaction from before the fence is changing the directory.
    pub fn check_removal(
        &self,
        item: &WalkItem,
        (user, cache): (&UserCredentials, CacheId),
        page: &mut WalkPage,
    ) -> Result<()> {
        // Logged operations ignore fences, so the entries are final only once the write lease has ended.
        if let Some(directory) = item.check.get_directory() {
            let is_leased = self.find_exclusive_holder(directory).is_some();
            if is_leased || item.is_below_lease {
                if !item.is_below_lease {
                    self.check_no_silent_owner(directory, cache)?;
                }
                page.leased_items.extend(is_leased.then(|| item.clone()));
                return self.list_items_below_lease(directory, item.depth + 1, page);
            }
        }
        // A logged `rmdir` or `unlink` can have removed the inode.
        let (directory, rules, start_hash) = match item.check.clone() {
            RemovalCheck::Entries { directory, rules, start_hash } => {
                (directory, rules, start_hash)
            }
            RemovalCheck::Directory(id) => {
                let Some(inode) = self.read_inode(id)? else { return Ok(()) };
                if item.parent.is_some_and(|parent| parent != inode.parent) {
                    return Err(Error::Conflict);
                }
                (id, inode.get_access_rules(), 0)
            }
            RemovalCheck::HardLinks => return Ok(()),
            RemovalCheck::Owner(id) => {
                let is_owner = self.read_inode(id)?.is_none_or(|inode| user.is_owner(inode.uid));
                return is_owner.then_some(()).ok_or(Errno::NotPermitted.into());
            }
        };
        let Some(partition) = self.find_partition(directory)? else { return Ok(()) };
        self.check_no_silent_owner(directory, cache)?;
        if partition.is_read_only {
            return Err(Errno::ReadOnly.into());
        }
        if partition.locked_entry_count > 0 || partition.status != PartitionStatus::Open {
            return Err(Error::Conflict);
        }
        let source = self.find_lazy_directory(directory)?;
        page.has_hard_links |= self.can_have_hard_links(directory)?
            || source.as_ref().is_some_and(|source| source.directory.has_external_links);
        page.has_hard_links |= self.is_older_than_marks(directory)?;
        // Before version 4, only the shard of a file that has moved into a split directory marks it.
        page.has_hard_links |=
            !partition.shards.is_empty() && self.state.usage.has_unreported_name(directory);
        let build_check =
            |start_hash| RemovalCheck::Entries { directory, rules: rules.clone(), start_hash };
        if matches!(item.check, RemovalCheck::Directory(_)) {
            let shards = partition.shards.iter().filter(|shard| **shard != self.state.id);
            page.unfenced_checks.extend(shards.map(|shard| (*shard, build_check(0))));
        }
        let should_check_owners = partition.entry_count > 0 && check_directory(&rules, user)?;
        let mut subdirectory_count = partition.subdirectory_count;
        if subdirectory_count == 0 && !should_check_owners {
            return Ok(());
        }
        // The summary covers the entries that are not stored.
        if source
            .is_some_and(|source| should_check_owners || !is_removable_by(&source.directory, user))
        {
            return Err(Error::LazyDirectory(directory));
        }
        let start_key = build_key(Prefix::Entry, &[directory.0, start_hash], &[]);
        let (first_position, mut entry_count) = (page.local_items.len(), 0);
        self.scan_entries(directory, &start_key, |name, record| {
            entry_count += 1;
            if entry_count > PAGE_LENGTH && name.compute_hash(directory) > start_hash {
                // Below the subdirectories, which keeps the stack of the walk short.
                let check = build_check(name.compute_hash(directory));
                page.local_items.insert(first_position, WalkItem { check, ..item.clone() });
                return false;
            }
            let Some(entry) = record.entry else { return true };
            let mut add_check = |check, depth| match entry.inode.get_shard() {
                // A materialization that has begun can add one level.
                shard if shard == self.state.id && depth < MAX_FENCE_DEPTH => {
                    let parent = Some(directory);
                    page.local_items.push(WalkItem { check, depth, parent, is_below_lease: false });
                }
                shard => page.unfenced_checks.push((shard, check)),
            };
            if should_check_owners {
                add_check(RemovalCheck::Owner(entry.inode), 0);
            }
            if entry.kind == FileKind::Directory && subdirectory_count > 0 {
                subdirectory_count -= 1;
                add_check(RemovalCheck::Directory(entry.inode), item.depth + 1);
            }
            subdirectory_count > 0 || should_check_owners
        })
    }

    fn list_items_below_lease(
        &self,
        directory: InodeId,
        depth: u8,
        page: &mut WalkPage,
    ) -> Result<()> {
        let partition = self.find_partition(directory)?.filter(|_| depth < MAX_FENCE_DEPTH);
        if partition.is_none_or(|partition| partition.subdirectory_count == 0) {
            return Ok(());
        }
        let (start_key, mut entry_count) = (build_key(Prefix::Entry, &[directory.0], &[]), 0);
        self.scan_entries(directory, &start_key, |_, record| {
            if let Some(entry) = record.entry
                && entry.kind == FileKind::Directory
                && entry.inode.get_shard() == self.state.id
            {
                let check = RemovalCheck::Directory(entry.inode);
                page.local_items.push(WalkItem {
                    check,
                    depth,
                    parent: None,
                    is_below_lease: true,
                });
            }
            entry_count += 1;
            entry_count < PAGE_LENGTH
        })
    }
}
