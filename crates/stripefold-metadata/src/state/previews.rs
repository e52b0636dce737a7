//! The ids of inodes that are still in an image, and *previews* of those inodes.
//!
//! An attachment reserves an id for each entry of its image, in post-order. So a client can walk a
//! lazy tree, and hold leases in it, before any of it is stored. No stored record but a lease refers
//! to such an id: any other request that names one materializes its ancestors first.

use std::ops::Range;
use std::sync::Arc;

use stripefold_protocol::image::{
    AttachOptions, ImageEntry, ImageId, ImageInode, ImageRecord, ImageTarget, MAX_IMAGE_ENTRY_COUNT,
};
use stripefold_protocol::metadata::{FoundEntry, MAX_PAGE_LENGTH, TreeDirectory};
use stripefold_protocol::{CacheId, Entry, Errno, Error, FileKind, Inode, InodeId, Result};

use super::extents::{MAX_EMBEDDED_EXTENT_COUNT, is_inline};
use super::keys::parse_key;
use super::materialization::{ImageSource, build_source_key};
use super::{Applier, Prefetch, Reader};

/// Set in the ids that attachments reserve, so that no other absent id costs a scan.
const IMAGE_ID_FLAG: u64 = 1 << 47;
/// How far reservations can run ahead of the time. Half of what a rollback skips.
const MAX_NUMBER_LEAD: u64 = 1 << 39;

pub fn is_image_id(id: InodeId) -> bool {
    id.0 & IMAGE_ID_FLAG != 0
}

/// Takes the ids of an entry's descendants, which its own id follows, from the start of `ids`.
pub(super) fn take_ids(ids: &mut Range<u64>, descendant_count: u64) -> Option<Range<u64>> {
    let id = ids.start.checked_add(descendant_count).filter(|id| *id < ids.end)?;
    Some(std::mem::replace(&mut ids.start, id + 1)..id)
}

/// The inode without its extents. Applies `options` to `source` too.
pub(super) fn build_image_inode(
    source: &mut ImageInode,
    options: &AttachOptions,
    (id, parent): (InodeId, InodeId),
    link_count: u32,
    version: u64,
) -> Inode {
    options.restrict_inode(source);
    let mut inode = source.to_new_inode().into_inode(id, parent, version, source.ctime);
    (inode.atime, inode.mtime, inode.link_count) = (source.atime, source.mtime, link_count);
    (inode.is_from_image, inode.is_read_only) = (true, options.is_read_only);
    inode.has_xattrs = !source.xattrs.is_empty();
    if source.kind == FileKind::Regular {
        inode.size = source.size;
    }
    inode
}

/// A directory whose whole subtree equals its image at the log index `index`.
pub struct UnchangedDirectory {
    pub index: u64,
    pub inode: Inode,
    pub image: ImageId,
    /// Of its records in the image.
    pub range: Range<u64>,
    pub descendant_ids: Range<u64>,
    options: Arc<AttachOptions>,
}

impl UnchangedDirectory {
    /// Takes all its records, and returns its content and its subdirectories. `None` for hard links,
    /// whose ids depend on other directories, and where a materialization could stop halfway.
    pub fn build_preview(
        &self,
        records: impl Iterator<Item = ImageRecord>,
    ) -> Option<(TreeDirectory, Vec<Self>)> {
        let (parent, mut ids) = (self.inode.id, self.descendant_ids.clone());
        let (mut entries, mut subdirectories) = (Vec::new(), Vec::new());
        for record in records {
            let ImageRecord::Entry(entry) = record else { return None };
            let ImageEntry { name, inode: mut source, target } = *entry;
            let (link_count, descendant_count, range) = match target {
                ImageTarget::File => (1, 0, None),
                ImageTarget::HardLink { .. } => return None,
                ImageTarget::Directory(directory) => {
                    (directory.count_links(), directory.inode_count, Some(directory.range))
                }
            };
            let descendant_ids = take_ids(&mut ids, descendant_count)?;
            let (id, options) = (InodeId(descendant_ids.end), &self.options);
            let mut inode = build_image_inode(&mut source, options, (id, parent), link_count, 0);
            inode.extent_count = source.extents.len() as u64;
            inode.allocated_bytes = source.extents.iter().map(|item| item.data.get_length()).sum();
            inode.extents = Some(source.extents).filter(|extents| {
                extents.len() <= MAX_EMBEDDED_EXTENT_COUNT
                    && !extents.iter().any(|extent| is_inline(&extent.data))
            });
            if let Some(range) = range {
                let (inode, options) = (inode.clone(), options.clone());
                subdirectories.push(Self { inode, range, descendant_ids, options, ..*self });
            }
            let entry = Entry { inode: id, kind: inode.kind };
            entries.push((name, FoundEntry { entry, inode: Some(inode), is_hidden: false }));
        }
        entries.sort_by_cached_key(|(name, _)| (name.compute_hash(parent), name.clone()));
        (entries.len() <= MAX_PAGE_LENGTH)
            .then(|| (TreeDirectory { inode: self.inode.clone(), entries }, subdirectories))
    }
}

impl Reader<'_> {
    /// Call it for an `id` without a record. Fails with `LazyDirectory` if an image has the inode.
    pub(super) fn check_no_lazy_ancestor(&self, id: InodeId) -> Result<()> {
        if !is_image_id(id) || id.get_shard() != self.state.id {
            return Ok(());
        }
        // No id between it and its lazy ancestor is materialized.
        let last_id = InodeId(id.0.saturating_add(MAX_IMAGE_ENTRY_COUNT as u64 + 1));
        let (start, end, mut ancestor) = (build_source_key(id), build_source_key(last_id), None);
        self.store.scan_records(&start, &end, |key, source: ImageSource| {
            let directory = InodeId(parse_key::<1>(key)?.0[0]);
            ancestor = source.unused_ids.contains(&id.0).then_some(directory);
            Ok(false)
        })?;
        match ancestor.map(|directory| self.get_materialized_partition(directory)) {
            None | Some(Ok(_) | Err(Error::Posix(Errno::NotFound))) => Ok(()),
            Some(Err(error)) => Err(error),
        }
    }

    /// Fails with `LazyDirectory` until the records of `item` are stored.
    pub fn check_materialized(&self, item: &Prefetch) -> Result<()> {
        let result = match item {
            _ if !is_image_id(item.get_inode()) => Ok(()),
            Prefetch::Name(id, _) | Prefetch::Directory(id) => {
                self.get_materialized_partition(*id).map(drop)
            }
            Prefetch::Inode(id) | Prefetch::Stripes(id) => self.read_inode(*id).map(drop),
        };
        // The request meets such an error itself.
        if matches!(result, Err(Error::Posix(_))) { Ok(()) } else { result }
    }

    /// The lazy directory that is or contains `id`, if `cache` can use it without a wait.
    pub fn find_unchanged_directory(
        &self,
        id: InodeId,
        cache: CacheId,
    ) -> Result<Option<UnchangedDirectory>> {
        let id = match self.get_materialized_partition(id) {
            Err(Error::LazyDirectory(id)) => id,
            Ok(_) | Err(Error::Conflict | Error::Posix(_)) => return Ok(None),
            Err(error) => return Err(error),
        };
        let ImageSource { attachment, image, directory, position, unused_ids, .. } =
            self.find_image_source(id)?.ok_or(Errno::Io)?;
        if position > directory.range.start || !self.is_directory_idle(id, cache) {
            return Ok(None);
        }
        Ok(Some(UnchangedDirectory {
            index: self.index,
            inode: self.get_inode(id)?.inode,
            image,
            range: directory.range,
            descendant_ids: unused_ids,
            options: self.find_attachment(attachment)?.ok_or(Errno::Io)?.options.into(),
        }))
    }
}

impl Applier<'_> {
    /// For a root and its descendants. If it is empty, the attachment has no previews.
    pub(super) fn reserve_image_ids(&mut self, descendant_count: u64) -> Range<u64> {
        let last_number = self.state.header.last_inode_number;
        if descendant_count > MAX_IMAGE_ENTRY_COUNT as u64
            || last_number > self.compute_present_number() + MAX_NUMBER_LEAD
        {
            return 0..0;
        }
        let start = self.allocate_inode_id().0 | IMAGE_ID_FLAG;
        self.state.header.last_inode_number += descendant_count;
        start..start + descendant_count + 1
    }

    /// Has the leader materialize the records of `items`, and fails with `Conflict` until then.
    pub(super) fn require_materialized(&mut self, items: Vec<Prefetch>) -> Result<()> {
        match items.iter().try_for_each(|item| self.get_reader().check_materialized(item)) {
            Err(Error::LazyDirectory(directory)) => {
                self.events.lazy_directories.push(directory);
                Err(Error::Conflict)
            }
            result => result,
        }
    }
}
