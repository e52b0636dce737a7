//! Makes a capture of a clone continue the clone's image, its *predecessor*. The inodes keep their keys,
//! and the unchanged subtrees their records. See journal/snapshot-series.md.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};
use stripefold_protocol::Capability::*;
use stripefold_protocol::image::{
    AttachedTree, CloneOrigin, DirectoryTrailer, FIRST_SYNTHETIC_KEY, FindCloneOrigin,
    ImageDirectory, ImageFooter, ImageInode, ImageNames, ImageTarget, MAX_TRAILER_RECORD_LENGTH,
    compose_clone_number, hash_clone_prefix, is_image_id,
};
use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::{AccessRules, Extent, FileKind, InodeId, Result, UserCredentials};
use stripefold_stripes::KeyCursor;

use crate::CaptureContext;
use crate::conversion::restrict_captured_inode;
use crate::tree::CapturedTree;

/// Each generation adds a stripe that every reader of the image's root has to fetch.
const MAX_GENERATION: u32 = 16;
/// The unused records can take half of the content, or this many bytes.
const MIN_WASTE_LIMIT: u64 = 64 << 10;
const CONCURRENT_READ_COUNT: usize = 16;

/// What a new image takes over. The default is nothing.
#[derive(Default)]
pub(crate) struct SharedContent {
    /// The start of the content.
    pub extents: Vec<Extent>,
    /// Describes `extents`.
    pub footer: ImageFooter,
    /// The unchanged subtrees, by key.
    pub directories: FxHashMap<u64, (ImageDirectory, DirectoryTrailer)>,
}

/// True if neither the clone's options nor a capture by `user` change or refuse any descendant.
fn is_captured_unchanged(
    tree: &AttachedTree,
    user: &UserCredentials,
    (directory, trailer): &(ImageDirectory, DirectoryTrailer),
) -> bool {
    let is_privileged = |user: &UserCredentials| {
        let capabilities = [Chown, DacOverride, Fowner, Fsetid, SysAdmin, Setfcap];
        capabilities.into_iter().all(|capability| user.has_capability(capability))
    };
    let is_unchanged = |&AccessRules { is_directory, mode, uid, gid, .. }: &AccessRules| {
        let kind = if is_directory { FileKind::Directory } else { FileKind::Regular };
        let (id, time) = Default::default();
        let inode = NewInode::new(kind, mode, uid, gid).into_inode(id, id, 0, time);
        let original = ImageInode::new(&inode, Vec::new(), Vec::new());
        let mut copy = original.clone();
        tree.options.restrict_inode(&mut copy);
        restrict_captured_inode(&mut copy, user).is_ok() && copy == original
    };
    tree.options.new_owner.iter().chain([user]).all(is_privileged)
        || !trailer.has_xattrs
            && directory.access_rules.as_ref().is_some_and(|list| list.iter().all(is_unchanged))
}

impl<C: CaptureContext> CapturedTree<'_, C> {
    /// Like [`Self::take_names`], but the key of a clone's inode has the lower half of its inode number.
    /// `path_keys` are reserved for the root and its ancestors.
    pub async fn take_names_with_inherited_keys(
        &mut self,
        path_keys: &[u64],
        user: &UserCredentials,
    ) -> Result<ImageNames> {
        let predecessor = self.find_origin(self.root).await?.ok();
        if let Some(tree) = &predecessor {
            self.share_records(tree, user).await?;
        }
        let mut names = self.take_names().await?;
        let keys = self.find_inherited_keys(predecessor.map(|tree| tree.root), path_keys).await?;
        self.replace_keys(&mut names, &keys);
        Ok(names)
    }

    /// The clone that has reserved `inode`, or else a range of inodes that show their ids.
    async fn find_origin(&self, inode: InodeId) -> Result<Result<AttachedTree, Range<u64>>> {
        let context = self.context;
        if !is_image_id(inode) {
            return Ok(Err(0..0));
        }
        Ok(match context.query_shard(inode.get_shard(), FindCloneOrigin { inode }).await? {
            // The stored inodes of an unreadable image can still be captured.
            CloneOrigin::Present(tree, _) => {
                match context.get_image_reader().find_footer(tree.image).await {
                    Ok(Some(_)) => Ok(tree),
                    _ => Err(tree.get_ids()),
                }
            }
            CloneOrigin::Absent(ids) => Err(ids),
        })
    }

    /// Sets [`Self::shared`] unless a full copy is due.
    async fn share_records(&mut self, tree: &AttachedTree, user: &UserCredentials) -> Result<()> {
        let (reader, image) = (self.context.get_image_reader(), tree.image);
        let Some((length, mut footer)) = reader.read_footer(image).await? else { return Ok(()) };
        let ids = tree.first_id.0..=tree.root.0;
        // The original of an unchanged file can have been moved into the clone.
        let other_keys = self.list_keys().into_iter().filter(|key| !ids.contains(key));
        if footer.generation >= MAX_GENERATION
            || footer.descendant_count != ids.end() - ids.start()
            || other_keys.chain([FIRST_SYNTHETIC_KEY]).any(|key| footer.can_have_key(key))
        {
            return Ok(());
        }
        let lazy_trees = self.lazy_trees.iter().filter(|(id, _)| ids.contains(&id.0));
        let reachable_keys = self.list_reachable_directories()?;
        let lazy_keys: FxHashMap<Range<u64>, u64> = lazy_trees
            .filter(|(id, _)| reachable_keys.contains(id))
            .map(|(id, lazy)| (lazy.directory.range.clone(), id.0))
            .collect();
        let read_summary = |directory: ImageDirectory| async move {
            let (mut trailer, start) = (DirectoryTrailer::default(), directory.range.end);
            let range = start..length.min(start + MAX_TRAILER_RECORD_LENGTH);
            for (_, record) in reader.read_records(image, range, 1).await? {
                trailer.add_record(&record)?;
            }
            Result::<_>::Ok((directory, trailer))
        };
        let root = self.lazy_trees.get(&tree.root).map(|lazy| lazy.directory.clone());
        let mut root = ImageDirectory { range: tree.range.clone(), ..root.unwrap_or_default() };
        // The rules of a lazy tree have the clone's owners. Without rules, the root is not shared.
        if tree.options.new_owner.as_ref().is_some_and(|owner| !owner.has_capability(Chown)) {
            root.access_rules = None;
        }
        let (mut directories, mut level) = (FxHashMap::default(), vec![root]);
        while !level.is_empty() {
            level.retain(|directory| !directory.range.is_empty());
            let reads = Vec::from_iter(level.drain(..).map(read_summary));
            let summaries = stream::iter(reads).buffered(CONCURRENT_READ_COUNT);
            for summary in summaries.try_collect::<Vec<_>>().await? {
                let range = summary.0.range.clone();
                if let Some(key) = lazy_keys.get(&range)
                    && is_captured_unchanged(tree, user, &summary)
                {
                    directories.insert(*key, summary);
                    continue;
                }
                footer.unused_ranges.insert(range.start, range.end);
                for entry in reader.read_entries(image, range).await? {
                    footer.count_extents(&entry.inode.extents, -1);
                    if let ImageTarget::Directory(directory) = entry.target {
                        level.push(directory);
                    }
                }
            }
        }
        let unused_length: u64 = footer.unused_ranges.iter().map(|(start, end)| end - start).sum();
        if !directories.is_empty() && unused_length <= MIN_WASTE_LIMIT.max(length / 2) {
            self.lazy_trees.retain(|id, _| !directories.contains_key(&id.0));
            footer.generation += 1;
            let extents = reader.read_extents(image).await?;
            let extents = extents.iter().filter_map(|item| item.intersect(0, length)).collect();
            self.shared = SharedContent { extents, footer, directories };
        }
        Ok(())
    }

    /// Maps the ids of the predecessor's inodes to their keys in its image, and those of other clones'
    /// files to their inode numbers. An inode keeps its id if that key is taken.
    async fn find_inherited_keys(
        &self,
        predecessor_root: Option<InodeId>,
        fixed_keys: &[u64],
    ) -> Result<FxHashMap<u64, u64>> {
        let (ids, mut keys) = (self.list_keys(), FxHashMap::default());
        let mut used_keys = FxHashSet::from_iter(ids.iter().chain(fixed_keys).copied());
        let (mut checked_ids, mut cursor) = (0..0, None);
        for id in ids.into_iter().filter(|id| is_image_id(InodeId(*id)) && !fixed_keys.contains(id))
        {
            if !checked_ids.contains(&id) {
                let reader = self.context.get_image_reader();
                (checked_ids, cursor) = match self.find_origin(InodeId(id)).await? {
                    Ok(tree) => (tree.get_ids(), Some(KeyCursor::new(reader, Arc::new(tree)))),
                    Err(ids) => (ids, None),
                };
            }
            let Some(clone) = &mut cursor else { continue };
            let root = clone.tree.root;
            let key = match clone.find_key(InodeId(id)).await {
                Ok(key) if Some(root) == predecessor_root => key,
                Ok(_) if self.is_directory(id)? => None,
                Ok(key) => (key.map(|key| compose_clone_number(hash_clone_prefix(root, key), key)))
                    .filter(|number| !self.shared.footer.can_have_key(*number)),
                Err(_) => cursor.take().and(None),
            };
            keys.extend(key.filter(|key| used_keys.insert(*key)).map(|key| (id, key)));
        }
        Ok(keys)
    }
}
