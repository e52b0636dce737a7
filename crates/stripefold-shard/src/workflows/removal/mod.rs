//! `tree remove`: freezes a tree, checks it, detaches it and deletes it in the background.
//!
//! A *fence* on a directory stops changes of names in it and in its descendants in the same shard,
//! so the log entries before the reply do not grow with the tree. See docs/design/trees.md.

pub(crate) mod checks;
pub(crate) mod deletion;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stripefold_protocol::{Errno, Error, InodeId, Result, ShardId, UserCredentials};
use stripefold_raft::GroupStore;

use self::checks::RemovalCheck;
use crate::applier::Applier;
use crate::namespace::hard_links;
use crate::records::keys::{Prefix, build_key};
use crate::records::reader::Reader;
use crate::records::store::define_tables;
use crate::workflows::steps::{Step, StepValue};
use crate::workflows::transactions::{Execution, WorkflowResult};

/// How many levels below its directory a fence reaches. Deeper directories get their own.
pub(crate) const MAX_FENCE_DEPTH: u8 = 32;
/// Bounds the record of one transaction.
pub const MAX_FENCE_COUNT: usize = 131_072;
/// Bounds the search for the entry of a subdirectory.
const MAX_SEARCHED_ENTRY_COUNT: usize = 16_384;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fence {
    /// The outcome of the removal is open.
    Frozen,
    /// The entries before `next_hash` are deleted.
    Detached { next_hash: u64 },
    /// Like `Detached`, in the tree of `root`.
    DetachedInTree { next_hash: u64, root: InodeId },
}

impl Fence {
    fn from_position(next_hash: u64, root: Option<InodeId>) -> Self {
        root.map_or(Self::Detached { next_hash }, |root| Self::DetachedInTree { next_hash, root })
    }

    fn get_root(&self) -> Option<InodeId> {
        if let Self::DetachedInTree { root, .. } = self { Some(*root) } else { None }
    }
}

define_tables! {
    pub struct Removals {
        fences: Table<InodeId, Fence> = Fences,
    }
}

impl Removals {
    /// Call it when `directory` gets entries, which can precede those that are deleted already.
    pub(crate) fn restart_deletion(&mut self, store: &mut GroupStore, directory: InodeId) {
        if let Some(
            fence @ (Fence::Detached { next_hash: 1.. }
            | Fence::DetachedInTree { next_hash: 1.., .. }),
        ) = self.fences.get(&directory)
        {
            self.fences.insert(store, directory, Fence::from_position(0, fence.get_root()));
        }
    }
}

impl Execution<'_, '_> {
    /// Freezes and checks the tree of `root`, whose entry is locked. Returns the steps that detach it.
    /// They change the inode of `root` if the tree can have hard links, which tells the client.
    pub(crate) fn freeze_tree(
        &mut self,
        root: InodeId,
        user: &UserCredentials,
    ) -> WorkflowResult<Vec<(ShardId, Step)>> {
        let mut checks = vec![(root.get_shard(), RemovalCheck::Directory(root))];
        let (mut fences, mut fence_count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        let (lock_step_count, mut has_hard_links) = (self.undo_steps.len(), false);
        let build_steps = |fences: &BTreeMap<ShardId, Vec<_>>, build_step: &dyn Fn(_) -> Step| {
            Vec::from_iter(fences.iter().map(|(shard, ids)| (*shard, build_step(ids.clone()))))
        };
        while !checks.is_empty() {
            fence_count += checks.len();
            if fence_count > MAX_FENCE_COUNT {
                return Err(Errno::ArgumentTooLong.into());
            }
            let mut batches = BTreeMap::<_, Vec<_>>::new();
            for (shard, check) in checks.drain(..) {
                fences.entry(shard).or_default().extend(check.get_directory());
                batches.entry(shard).or_default().push(check);
            }
            self.undo_steps.splice(lock_step_count.., build_steps(&fences, &Step::UnfreezeTrees));
            let steps = (batches.into_iter())
                .map(|(shard, checks)| (shard, Step::FreezeTrees { checks, user: user.clone() }));
            for value in self.run_steps(steps.collect())? {
                if let StepValue::RemovalChecks(remaining) = value {
                    checks.extend(remaining);
                }
            }
            let is_finding = |(_, check): &mut (_, _)| matches!(check, RemovalCheck::HardLinks);
            has_hard_links |= checks.extract_if(.., is_finding).count() > 0;
        }
        let mut steps = build_steps(&fences, &|directories| Step::DetachTree { root, directories });
        let touch_step = Step::TouchInode { inode: root, new_parent: None };
        steps.extend(has_hard_links.then_some((root.get_shard(), touch_step)));
        Ok(steps)
    }
}

impl Reader<'_> {
    /// The nearest fence at or above `directory`, and the directories from `directory` up to it.
    pub(crate) fn find_fence(
        &self,
        mut directory: InodeId,
    ) -> Result<Option<(Fence, Vec<InodeId>)>> {
        let mut path = Vec::new();
        while !self.state.removals.fences.is_empty() && path.len() <= MAX_FENCE_DEPTH.into() {
            path.push(directory);
            if let Some(fence) = self.state.removals.fences.get(&directory) {
                return Ok(Some((*fence, path)));
            }
            if directory == InodeId::ROOT || directory.get_shard() != self.state.id {
                break;
            }
            let Some(record) = self.find_inode(directory)? else { break };
            directory = record.inode.parent;
        }
        Ok(None)
    }

    /// Fails with `NotFound` in a detached tree, and with `Conflict` if that is not decided.
    pub(crate) fn check_no_fence(&self, directory: InodeId) -> Result<()> {
        let Some((fence, path)) = self.find_fence(directory)? else { return Ok(()) };
        if fence == Fence::Frozen {
            return Err(Error::Conflict);
        }
        // A directory that has just moved out of the tree can still have its previous parent.
        for pair in path.windows(2) {
            let (start_key, mut count) = (build_key(Prefix::Entry, &[pair[1].0], &[]), 0);
            let mut is_found = false;
            self.scan_entries(pair[1], &start_key, |_, record| {
                is_found = record.entry.is_some_and(|entry| entry.inode == pair[0]);
                count += 1;
                !is_found && count < MAX_SEARCHED_ENTRY_COUNT
            })?;
            if !is_found {
                return Err(Error::Conflict);
            }
        }
        Err(Errno::NotFound.into())
    }
}

/// The leader runs the checks after this entry, in `Leader::execute_step`.
pub(crate) fn freeze_trees(applier: &mut Applier, checks: &[RemovalCheck]) -> Result<()> {
    for directory in checks.iter().filter_map(RemovalCheck::get_directory) {
        applier.state.removals.fences.insert(applier.store, directory, Fence::Frozen);
    }
    hard_links::record_mark_start(applier)
}

pub(crate) fn unfreeze_trees(applier: &mut Applier, directories: Vec<InodeId>) {
    for directory in directories {
        applier.state.removals.fences.remove(applier.store, directory);
    }
}

pub(crate) fn detach_trees(
    applier: &mut Applier,
    directories: impl IntoIterator<Item = InodeId>,
    root: Option<InodeId>,
) {
    for directory in directories {
        applier.state.removals.fences.insert(
            applier.store,
            directory,
            Fence::from_position(0, root),
        );
    }
}
