//! Lists the files below a directory from their shards. It remembers one id per directory.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use stripefold_protocol::metadata::{
    DescribeInodes, DirectoryPosition, FileTimes, FindTemporaryTrees, InodeDescription,
    ReadCommittedDirectory, ReadDirectory,
};
use stripefold_protocol::{
    AccessRules, EXECUTE_ACCESS, Errno, Error, FileKind, InodeId, Name, READ_ACCESS, Result,
    ShardId, Timestamp, UserCredentials,
};
use stripefold_shard::MAX_DIRECTORY_DEPTH;

use crate::leader::Leader;

const CONCURRENT_PAGE_COUNT: usize = 8;
/// From a longer stack the walk takes only the top, so that the tree's depth bounds its growth.
const MAX_BALANCED_STACK_LENGTH: usize = 8192;

pub struct WalkedDirectory {
    pub id: InodeId,
    pub rules: AccessRules,
    /// With the name in it. `None` for the root of the walk.
    pub parent: Option<(Arc<WalkedDirectory>, Name)>,
    depth: usize,
    /// The last move of this directory or of an ancestor below the root of the walk.
    arrival_time: Timestamp,
}

pub struct WalkedFile {
    pub directory: Arc<WalkedDirectory>,
    /// The shard of the name.
    pub shard: ShardId,
    pub name: Name,
    pub inode: InodeId,
    pub uid: u32,
    pub bytes: u64,
    pub times: FileTimes,
    pub is_open: bool,
}

impl WalkedFile {
    pub fn build_path(&self) -> Vec<u8> {
        let (mut names, mut directory) = (vec![self.name.as_bytes()], &self.directory);
        while let Some((parent, name)) = &directory.parent {
            names.push(name.as_bytes());
            directory = parent;
        }
        names.reverse();
        names.join(&b'/')
    }
}

#[derive(Clone)]
struct PagePosition {
    directory: Arc<WalkedDirectory>,
    shard: ShardId,
    is_split: bool,
    start: DirectoryPosition,
}

impl From<WalkedDirectory> for PagePosition {
    fn from(directory: WalkedDirectory) -> Self {
        let (shard, start) = (directory.id.get_shard(), DirectoryPosition::AtHash(0));
        Self { directory: directory.into(), shard, is_split: false, start }
    }
}

#[derive(Default)]
struct Page {
    files: Vec<WalkedFile>,
    positions: Vec<PagePosition>,
    subdirectories: Vec<WalkedDirectory>,
    denied_count: u64,
}

/// Takes the top item of each shard in turn, so that all shards remove the next files in parallel.
fn take_next_items<T>(stack: &mut Vec<T>, get_shard: impl Fn(&T) -> ShardId) -> Vec<T> {
    if stack.len() > MAX_BALANCED_STACK_LENGTH {
        return stack.split_off(stack.len() - CONCURRENT_PAGE_COUNT);
    }
    let mut counts = BTreeMap::<ShardId, usize>::new();
    let mut ranks = Vec::from_iter(stack.iter().enumerate().rev().map(|(index, item)| {
        let count = counts.entry(get_shard(item)).or_default();
        *count += 1;
        (*count, Reverse(index))
    }));
    ranks.sort_unstable();
    ranks.truncate(CONCURRENT_PAGE_COUNT);
    ranks.sort_unstable_by_key(|(_, index)| *index);
    ranks.into_iter().map(|(_, Reverse(index))| stack.remove(index)).collect()
}

/// Skips snapshots, temporary trees and the directories that `user` cannot list.
pub struct Walk<'a> {
    leader: &'a Leader,
    user: &'a UserCredentials,
    stack: Vec<PagePosition>,
    /// A directory that moves during the walk can be in two listings.
    visited_ids: BTreeSet<InodeId>,
    /// The directories that `user` cannot list.
    pub denied_count: u64,
}

impl<'a> Walk<'a> {
    pub async fn start_walk(
        leader: &'a Leader,
        root: InodeId,
        user: &'a UserCredentials,
    ) -> Result<Self> {
        let (_, rules) = leader.describe_directory(root).await?;
        user.check_access(&rules, READ_ACCESS | EXECUTE_ACCESS)?;
        let (parent, depth, arrival_time) = Default::default();
        let stack = vec![WalkedDirectory { id: root, rules, parent, depth, arrival_time }.into()];
        Ok(Self { leader, user, stack, visited_ids: [root].into(), denied_count: 0 })
    }

    /// Returns `None` at the end.
    pub async fn read_next_files(&mut self) -> Result<Option<Vec<WalkedFile>>> {
        if self.stack.is_empty() {
            return Ok(None);
        }
        let positions = take_next_items(&mut self.stack, |position| position.shard);
        let reads = positions.into_iter().map(|position| self.read_page(position));
        let mut files = Vec::new();
        for page in try_join_all(reads).await? {
            files.extend(page.files);
            self.stack.extend(page.positions);
            let is_new = |directory: &WalkedDirectory| self.visited_ids.insert(directory.id);
            self.stack.extend(page.subdirectories.into_iter().filter(is_new).map(Into::into));
            self.denied_count += page.denied_count;
        }
        Ok(Some(files))
    }

    async fn read_page(&self, position: PagePosition) -> Result<Page> {
        let PagePosition { directory, shard, is_split, start } = position.clone();
        let request = ReadCommittedDirectory(ReadDirectory {
            shard,
            directory: directory.id,
            is_split,
            start,
            should_include_inodes: false,
            cache: Default::default(),
        });
        let mut page = Page::default();
        let listing = match self.leader.call_policy_shard(shard, request).await {
            // All partitions have the same order, so the position is valid in each.
            Err(Error::DirectorySplit { partitions, .. }) if !is_split => {
                let locate = |shard| PagePosition { shard, is_split: true, ..position.clone() };
                page.positions.extend(partitions.into_iter().map(locate));
                return Ok(page);
            }
            Err(Error::Posix(Errno::NotFound | Errno::Stale)) => return Ok(page),
            result => result?.value,
        };
        let entries =
            Vec::from_iter(listing.entries.into_iter().map(|(name, found)| (name, found.entry)));
        if let Some((name, _)) = entries.last().filter(|_| !listing.is_last) {
            let start = DirectoryPosition::After(name.clone());
            page.positions.push(PagePosition { start, ..position });
        }
        let subdirectories = entries.iter().filter(|(_, entry)| entry.kind == FileKind::Directory);
        let roots = subdirectories.map(|(_, entry)| entry.inode).collect();
        let temporary_roots = self.find_temporary_trees(shard, directory.id, roots).await?;
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (name, entry) in entries {
            if !temporary_roots.contains(&entry.inode) {
                groups.entry(entry.inode.get_shard()).or_default().push((name, entry.inode));
            }
        }
        let reads = groups.iter().map(|(&shard, entries)| {
            let inodes = entries.iter().map(|(_, inode)| *inode).collect();
            self.leader.call_policy_shard(shard, DescribeInodes { shard, inodes })
        });
        let descriptions = try_join_all(reads).await?.into_iter().flatten();
        for ((name, inode), description) in groups.into_values().flatten().zip(descriptions) {
            let directory = directory.clone();
            let (parent, rules, arrival_time) = match description {
                InodeDescription::File { uid, bytes, times, is_open } => {
                    let times = times.with_use(directory.arrival_time);
                    let file =
                        WalkedFile { directory, shard, name, inode, uid, bytes, times, is_open };
                    page.files.push(file);
                    continue;
                }
                InodeDescription::Directory { parent, rules, is_read_only: false } => {
                    (parent, rules, directory.arrival_time)
                }
                InodeDescription::MovedDirectory { parent, rules, arrival_time } => {
                    (parent, rules, arrival_time.max(directory.arrival_time))
                }
                InodeDescription::Directory { .. } | InodeDescription::Ignored => continue,
            };
            // It is being moved, and the time of its arrival can be unrecorded yet.
            if parent != directory.id {
                continue;
            }
            let depth = directory.depth + 1;
            if depth < MAX_DIRECTORY_DEPTH
                && self.user.check_access(&rules, READ_ACCESS | EXECUTE_ACCESS).is_ok()
            {
                let (id, parent) = (inode, Some((directory, name)));
                page.subdirectories.push(WalkedDirectory {
                    id,
                    rules,
                    parent,
                    depth,
                    arrival_time,
                });
            } else {
                page.denied_count += 1;
            }
        }
        Ok(page)
    }

    /// The record of a tree is in the shard that created its name, before or after a split of `parent`.
    async fn find_temporary_trees(
        &self,
        shard: ShardId,
        parent: InodeId,
        roots: Vec<InodeId>,
    ) -> Result<Vec<InodeId>> {
        let mut shards =
            if roots.is_empty() { Vec::new() } else { vec![shard, parent.get_shard()] };
        shards.dedup();
        let calls = shards.into_iter().map(|shard| {
            self.leader.call_policy_shard(shard, FindTemporaryTrees { shard, roots: roots.clone() })
        });
        Ok(try_join_all(calls).await?.concat())
    }
}

impl Leader {
    /// Returns the parent and the rules. Fails in a snapshot.
    async fn describe_directory(&self, id: InodeId) -> Result<(InodeId, AccessRules)> {
        let request = DescribeInodes { shard: id.get_shard(), inodes: vec![id] };
        match self.call_policy_shard(id.get_shard(), request).await?.pop() {
            Some(InodeDescription::Directory { is_read_only: true, .. }) => {
                Err(Errno::ReadOnly.into())
            }
            Some(
                InodeDescription::Directory { parent, rules, .. }
                | InodeDescription::MovedDirectory { parent, rules, .. },
            ) => Ok((parent, rules)),
            _ => Err(Errno::NotFound.into()),
        }
    }

    /// Fails unless `user` can search the path from `top` to `directory`. Returns the parent of `directory`.
    pub(super) async fn check_path(
        &self,
        directory: InodeId,
        top: InodeId,
        user: &UserCredentials,
    ) -> Result<InodeId> {
        let (first_parent, _) = self.describe_directory(directory).await?;
        let (mut ancestor, mut parent) = (directory, first_parent);
        for _ in 0..MAX_DIRECTORY_DEPTH {
            if ancestor == top || ancestor == InodeId::ROOT {
                break;
            }
            let (grandparent, rules) = self.describe_directory(parent).await?;
            user.check_access(&rules, EXECUTE_ACCESS)?;
            (ancestor, parent) = (parent, grandparent);
        }
        if ancestor == top { Ok(first_parent) } else { Err(Errno::AccessDenied.into()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn walk_takes_pages_of_all_shards_unless_its_stack_is_long() {
        let get_shard = |item: &usize| ShardId((*item / 10).min(2) as u16);
        let mut stack = Vec::from_iter(0..100);
        assert_eq!(take_next_items(&mut stack, get_shard), [99, 98, 97, 19, 18, 17, 9, 8]);
        assert_eq!(stack, Vec::from_iter((0..8).chain(10..17).chain(20..97)));
        let mut stack = Vec::from_iter(0..10_000);
        assert_eq!(take_next_items(&mut stack, get_shard), Vec::from_iter(9992..10_000));
    }
}
