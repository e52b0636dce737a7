//! The parts of lazy directories that are still only in their images.
//!
//! A directory starts as one *run* of records. Materializing an entry splits its run. The last run is
//! in the directory's [`ImageSource`], and each other one is stored by position and by id.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{
    AttachOptions, IMAGE_ID_FLAG, ImageId, MAX_IMAGE_ENTRY_COUNT, is_image_id,
};
use stripefold_protocol::{Errno, Error, FileKind, Inode, InodeId, Name, Result, encode};

use crate::applier::Applier;
use crate::namespace::inodes;
use crate::namespace::inodes::InodeRecord;
use crate::namespace::leases::tree_leases::TreeRecord;
use crate::records::keys::{Prefix, build_key, parse_key};
use crate::records::lazy_items::LazyItem;
use crate::records::reader::{Prefetch, Reader};
use crate::trees::materialization::ImageSource;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LazyRun {
    pub directory: InodeId,
    pub range: Range<u64>,
    /// Reserved for its entries and their descendants.
    pub ids: Range<u64>,
    /// The file that the first record can continue, and the end of its last extent.
    pub(crate) last_file: Option<(InodeId, u64)>,
}

impl LazyRun {
    fn build_keys(&self) -> [Vec<u8>; 2] {
        [
            build_key(Prefix::LazyRunsByPosition, &[self.directory.0, self.range.end], &[]),
            build_key(Prefix::LazyRunsById, &[self.ids.end], &[]),
        ]
    }
}

impl Reader<'_> {
    /// The first record of `prefix` whose key is an id from `first_id` on, within one attachment's reach.
    pub(crate) fn find_next_record<T: serde::de::DeserializeOwned>(
        &self,
        prefix: Prefix,
        first_id: u64,
    ) -> Result<Option<(InodeId, T)>> {
        let end_id = first_id.saturating_add(MAX_IMAGE_ENTRY_COUNT as u64 + 1);
        let ([start, end], mut row) =
            ([first_id, end_id].map(|id| build_key(prefix, &[id], &[])), None);
        self.store.scan_records(&start, &end, |key, record| {
            row = Some((InodeId(parse_key::<1>(key)?.0[0]), record));
            Ok(false)
        })?;
        Ok(row)
    }

    /// Tests the runs that can contain or directly follow `id`. No id within a run is materialized.
    fn find_next_run(
        &self,
        id: InodeId,
        predicate: impl Fn(&LazyRun) -> bool,
    ) -> Result<Option<LazyRun>> {
        if !is_image_id(id) || id.get_shard() != self.state.id {
            return Ok(None);
        }
        let next_id = id.0.saturating_add(1);
        let source = self.find_next_record::<ImageSource>(Prefix::ImageSources, next_id);
        let run = self.find_next_record(Prefix::LazyRunsById, next_id)?.map(|(_, run)| run);
        let last_run = source?.map(|(directory, source)| source.get_last_run(directory));
        Ok(run.into_iter().chain(last_run).find(|run| !run.range.is_empty() && predicate(run)))
    }

    /// A removed directory keeps its runs until it is purged, because their files can be open.
    pub fn find_run_by_id(&self, id: InodeId) -> Result<Option<LazyRun>> {
        self.find_next_run(id, |run| run.ids.contains(&id.0))
    }

    /// The first run of `directory` that ends after `position`.
    pub fn find_run(&self, directory: InodeId, position: u64) -> Result<Option<LazyRun>> {
        Ok(self.list_runs(directory, position, 1)?.pop())
    }

    /// The first runs of `directory` that end after `position`.
    pub fn list_runs(
        &self,
        directory: InodeId,
        position: u64,
        max_count: usize,
    ) -> Result<Vec<LazyRun>> {
        let Some(source) = self.find_image_source(directory)? else { return Ok(Vec::new()) };
        let last_run = Some(source.get_last_run(directory))
            .filter(|run| run.range.end > position.max(run.range.start));
        let runs = self.list_stored_runs(directory, position, max_count)?;
        Ok(runs.into_iter().chain(last_run).take(max_count).collect())
    }

    pub(crate) fn list_stored_runs(
        &self,
        directory: InodeId,
        position: u64,
        max_count: usize,
    ) -> Result<Vec<LazyRun>> {
        let [start, end] = [position + 1, u64::MAX]
            .map(|end| build_key(Prefix::LazyRunsByPosition, &[directory.0, end], &[]));
        let mut runs = Vec::new();
        self.store.scan_records(&start, &end, |_, run| {
            runs.push(run);
            Ok(runs.len() < max_count)
        })?;
        Ok(runs)
    }

    /// True if the tree of the lazy `directory` is removed. Fails with `Conflict` while that is open.
    pub fn is_removed(&self, directory: InodeId) -> Result<bool> {
        if self.find_partition(directory)?.is_none() {
            return Ok(true);
        }
        match self.check_no_fence(directory) {
            Err(Error::Posix(Errno::NotFound)) => Ok(true),
            result => result.map(|()| false),
        }
    }

    /// Call it for an `id` without a record. Fails with `LazyInode` if an image has the inode.
    pub(crate) fn check_inode_absent(&self, id: InodeId) -> Result<()> {
        match self.find_run_by_id(id)? {
            Some(run) if !self.state.absent_items.contains_item(&LazyItem::Inode(id)) => {
                self.is_removed(run.directory).and(Err(Error::LazyInode(id)))
            }
            _ => Ok(()),
        }
    }

    /// Call it for a `name` without a record in a lazy `directory`.
    pub(crate) fn check_name_absent(&self, directory: InodeId, name: &Name) -> Result<()> {
        if self.state.absent_items.contains_item(&LazyItem::Name(directory, name.clone())) {
            return Ok(());
        }
        self.check_no_fence(directory).and(Err(Error::LazyName((directory, name.clone()).into())))
    }

    /// Fails with `LazyDirectory` if further extents of the file can be only in the image.
    pub(crate) fn check_extents_stored(&self, record: &InodeRecord) -> Result<()> {
        if record.inode.extents.is_some() || record.inode.extent_count == 0 {
            return Ok(());
        }
        let id = record.inode.id;
        let run = self.find_next_run(id, |run| run.last_file.is_some_and(|file| file.0 == id))?;
        run.map_or(Ok(()), |run| Err(Error::LazyDirectory(run.directory)))
    }

    /// Call it before the size of a file changes, because a lazy name counts the size in the image.
    /// Fails with `LazyInode` if the link count can include such a name.
    pub(crate) fn check_links_stored(&self, record: &InodeRecord) -> Result<()> {
        let Inode { id, kind, link_count, .. } = record.inode;
        if kind != FileKind::Regular || link_count < 2 || self.find_attached_image(id)?.is_none() {
            return Ok(());
        }
        let name_counts = self.list_name_counts(record, usize::MAX)?;
        let is_complete = name_counts.iter().map(|(_, count)| count).sum::<i64>()
            >= link_count.into()
            || self.state.absent_items.contains_item(&LazyItem::Inode(id));
        is_complete.then_some(()).ok_or(Error::LazyInode(id))
    }

    /// The image and the tree record of the file `id`, if [`Self::check_links_stored`] fails for it.
    pub fn find_image_with_lazy_links(&self, id: InodeId) -> Result<Option<(ImageId, TreeRecord)>> {
        match self.find_inode(id)?.map(|record| self.check_links_stored(&record)) {
            Some(Err(Error::LazyInode(_))) => self.find_attached_image(id),
            result => result.transpose().map(|_| None),
        }
    }

    /// `None` unless the image has the current state of the inode `id`. The flag is true if its name is
    /// removed with its tree.
    pub fn find_options_of_lazy_inode(&self, id: InodeId) -> Result<Option<(AttachOptions, bool)>> {
        let Some(run) = self.find_run_by_id(id)? else { return Ok(None) };
        let is_removed = self.is_removed(run.directory)?;
        let attachment = match is_removed {
            // The purge of the root has deleted the tree record.
            true => self.find_unstored_attachment(id)?,
            false => self.find_tree_record(id)?.map(|(_, tree)| tree.attachment),
        };
        let attachment = attachment.map(|pin| self.find_attachment(pin)).transpose()?.flatten();
        Ok(attachment.map(|attachment| (attachment.options, is_removed)))
    }

    /// False for an attachment of release 0.2.0, and once the root of the attachment is purged.
    pub fn has_tree_record(&self, id: InodeId) -> Result<bool> {
        Ok(self.find_tree_record(id)?.is_some())
    }

    fn find_attached_image(&self, id: InodeId) -> Result<Option<(ImageId, TreeRecord)>> {
        let Some((_, tree)) = self.find_tree_record(id)? else { return Ok(None) };
        Ok(self.find_attachment(tree.attachment)?.map(|attachment| (attachment.image, tree)))
    }

    /// Fails with an error for [`LazyItem::from_error`] until the records of `item` are stored.
    pub fn check_materialized(&self, item: &Prefetch) -> Result<()> {
        let result = match item {
            _ if !is_image_id(item.get_inode()) => Ok(()),
            Prefetch::Directory(id) => self.get_materialized_partition(*id).map(drop),
            Prefetch::Name(id, name) => self.read_name(*id, name.clone()).and_then(|state| {
                state.record.entry.map(|entry| self.read_inode(entry.inode)).transpose().map(drop)
            }),
            Prefetch::Inode(id) | Prefetch::Stripes(id) => self.read_inode(*id).map(drop),
            Prefetch::Links(id) => {
                self.get_inode(*id).and_then(|record| self.check_links_stored(&record))
            }
        };
        match result {
            // The request meets such an error itself.
            Err(Error::Posix(_) | Error::DirectorySplit { .. }) => Ok(()),
            result => result,
        }
    }
}

/// For a root and its descendants. If it is empty, directories are materialized only as a whole.
pub(crate) fn reserve_image_ids(applier: &mut Applier, descendant_count: u64) -> Range<u64> {
    let last_number = applier.state.header.last_inode_number;
    if descendant_count > MAX_IMAGE_ENTRY_COUNT as u64
        || last_number
            > inodes::compute_present_number(applier) + inodes::compute_max_number_lead(applier)
    {
        return 0..0;
    }
    let start = inodes::allocate_inode_id(applier).0 | IMAGE_ID_FLAG;
    // The id after the root's is that of the tree lease.
    applier.state.header.last_inode_number += descendant_count + 1;
    start..start + descendant_count + 1
}

/// Stores `run`, whose directory has `source`. The caller stores that.
pub(crate) fn write_run(applier: &mut Applier, source: &mut ImageSource, run: LazyRun) {
    if run.range.end == source.directory.range.end {
        return source.set_last_run(run);
    }
    for key in run.build_keys() {
        match run.range.is_empty() {
            true => applier.store.delete(key),
            false => applier.store.put(key, encode(&run)),
        }
    }
}

/// Returns their number.
pub(crate) fn delete_runs(
    applier: &mut Applier,
    directory: InodeId,
    max_count: usize,
) -> Result<usize> {
    let runs = applier.get_reader().list_stored_runs(directory, 0, max_count)?;
    runs.iter().flat_map(LazyRun::build_keys).for_each(|key| applier.store.delete(key));
    Ok(runs.len())
}
