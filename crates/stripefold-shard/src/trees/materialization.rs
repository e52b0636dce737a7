//! Turns the records of a lazy directory into entries and inodes.
//!
//! The inodes equal those that clients read from the image, so this changes nothing that a lease covers.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{
    ImageDirectory, ImageEntry, ImageId, ImageInode, ImageRecord, ImageTarget, InodeBatch,
    LazyDirectory, MAX_IMAGE_ENTRY_COUNT, PinId, is_image_id, validate_extents,
};
use stripefold_protocol::usage::TreeUsage;
use stripefold_protocol::{Entry, Errno, Error, Extent, FileKind, InodeId, Result, encode};

use crate::applier::{Applier, separate_fatal_error};
use crate::data::extents::VersionedExtent;
use crate::data::stripes::ReferenceChanges;
use crate::data::{extents, stripes};
use crate::namespace::directories::{EntryRecord, Partition};
use crate::namespace::inodes::InodeRecord;
use crate::namespace::leases::tree_leases::Attachment;
use crate::namespace::leases::{read_leases, tree_leases};
use crate::namespace::placement::PrivateTree;
use crate::namespace::usage::{Account, snapshot_extents};
use crate::namespace::{directories, hard_links, inodes, usage};
use crate::records::garbage_queues;
use crate::records::garbage_queues::GarbageQueue;
use crate::records::keys::{
    Prefix, build_encoded_key, build_entry_key, build_inode_key, build_key, build_partition_key,
    build_xattrs_key,
};
use crate::records::reader::Reader;
use crate::trees::lazy_runs::LazyRun;
use crate::trees::{attachments, lazy_runs};

/// The origin of a directory that is lazy or read-only.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImageSource {
    pub attachment: PinId,
    pub image: ImageId,
    /// Its access rules have the owners of the attachment.
    pub directory: ImageDirectory,
    /// With `last_file` and `unused_ids`, the last [`LazyRun`].
    pub position: u64,
    last_file: Option<(InodeId, u64)>,
    /// The part of the directory's usage that no entry has replaced yet.
    pub(crate) lazy_usage: TreeUsage,
    unused_ids: Range<u64>,
}

impl ImageSource {
    pub fn describe_directory(&self) -> LazyDirectory {
        let (image, range) = (self.image, self.directory.range.clone());
        LazyDirectory { image, range, lazy_inode_count: self.lazy_usage.to_usage().inode_count }
    }

    pub(crate) fn get_last_run(&self, directory: InodeId) -> LazyRun {
        let (range, ids) = (self.position..self.directory.range.end, self.unused_ids.clone());
        LazyRun { directory, range, ids, last_file: self.last_file }
    }

    pub(crate) fn set_last_run(&mut self, run: LazyRun) {
        (self.position, self.unused_ids, self.last_file) =
            (run.range.start, run.ids, run.last_file);
    }
}

/// A file with names that are not materialized yet.
#[derive(Serialize, Deserialize)]
pub struct PendingLinks {
    pub entry: Entry,
    /// The directory of its first name.
    directory: InodeId,
    pub remaining_count: u32,
}

/// Valid and consecutive records of `directory`, each with its range in the image.
#[derive(Clone, Debug, Deserialize)]
pub struct DirectoryRecords {
    pub directory: InodeId,
    pub records: Vec<(Range<u64>, ImageRecord)>,
    /// The first of the ids that are reserved for them.
    pub first_id: u64,
    /// No further extents follow the last record.
    pub is_entry_complete: bool,
}

pub(crate) fn build_source_key(directory: InodeId) -> Vec<u8> {
    build_key(Prefix::ImageSources, &[directory.0], &[])
}

impl Reader<'_> {
    pub fn find_image_source(&self, directory: InodeId) -> Result<Option<ImageSource>> {
        self.store.get_record(&build_source_key(directory))
    }

    /// True if `directory` has no stored entry and has lost none, so that its tree equals `source`.
    pub(crate) fn is_wholly_lazy(&self, directory: InodeId, source: &ImageSource) -> Result<bool> {
        let partition = self.find_partition(directory)?.filter(|partition| partition.is_lazy);
        Ok(source.position == source.directory.range.start
            && partition.is_some_and(|partition| {
                (partition.change_count, partition.locked_entry_count) == (0, 0)
            }))
    }

    pub fn find_lazy_directory(&self, directory: InodeId) -> Result<Option<ImageSource>> {
        match self.find_partition(directory)? {
            Some(Partition { is_lazy: true, .. }) => {
                self.find_image_source(directory)?.ok_or(Errno::Io.into()).map(Some)
            }
            _ => Ok(None),
        }
    }
}

pub(crate) fn materialize_path(applier: &mut Applier, path: Vec<DirectoryRecords>) -> Result<()> {
    // The new directories could be beyond the reach of a fence.
    path.first().map(|top| applier.get_reader().check_no_fence(top.directory)).transpose()?;
    materialize_batches(applier, path)
}

pub(crate) fn materialize_batches(
    applier: &mut Applier,
    batches: Vec<DirectoryRecords>,
) -> Result<()> {
    batches.into_iter().try_for_each(|records| materialize_records(applier, records))
}

/// Stores a file whose name is removed with the tree of `ancestor`, for a client that has it open.
pub(crate) fn materialize_unlinked(
    applier: &mut Applier,
    ancestor: InodeId,
    file: DirectoryRecords,
) -> Result<()> {
    let (reader, id) = (applier.get_reader(), InodeId(file.first_id));
    let mut records = file.records.into_iter().map(|(_, record)| record);
    let (Some(source), Some(_), None, Some(ImageRecord::Entry(mut entry))) = (
        reader.find_image_source(ancestor)?,
        reader.find_run_by_id(id)?,
        reader.find_inode(id)?,
        records.next(),
    ) else {
        return Ok(());
    };
    let attachment = reader.find_attachment(source.attachment)?.ok_or(Errno::Io)?;
    records.for_each(|record| entry.inode.extents.extend_from_slice(record.get_extents()));
    entry.inode.validate()?;
    let mut materializer =
        Materializer::new(applier, source.attachment, attachment, None, id.0..id.0 + 1);
    materializer.create_file(file.directory, entry.inode, 0);
    materializer.finish()?;
    garbage_queues::enqueue_unlinked_inode(applier, id);
    Ok(())
}

/// Keeps its progress when it fails. `LazyDirectory` names a directory that has to advance first.
fn materialize_records(applier: &mut Applier, request: DirectoryRecords) -> Result<()> {
    let DirectoryRecords { directory, mut records, first_id, is_entry_complete } = request;
    let (reader, position) = (applier.get_reader(), records.first().map_or(0, |row| row.0.start));
    let Some(mut source) = reader.find_lazy_directory(directory)? else { return Ok(()) };
    let attachment = reader.find_attachment(source.attachment)?.ok_or(Errno::Io)?;
    let mut partition = reader.get_partition(directory)?;
    // Concurrent requests send the same records.
    let run = reader.find_run(directory, position)?;
    let Some(mut run) = run.filter(|run| run.range.contains(&position)) else { return Ok(()) };
    records.retain(|(range, _)| range.end <= run.range.end);
    if position > run.range.start {
        if !run.ids.contains(&first_id) {
            return Err(Error::Invalid(format!("image {} has a wrong inode count", source.image)));
        }
        let range = std::mem::replace(&mut run.range.start, position)..position;
        let ids = std::mem::replace(&mut run.ids.start, first_id)..first_id;
        lazy_runs::write_run(
            applier,
            &mut source,
            LazyRun { directory, range, ids, last_file: run.last_file.take() },
        );
    }
    let queued_usage = usage::get_queued_contents(applier, directory);
    let mut materializer = Materializer::new(
        applier,
        source.attachment,
        attachment,
        partition.private_tree,
        run.ids.clone(),
    );
    let result = separate_fatal_error(records.into_iter().try_for_each(|(range, record)| {
        match record {
            ImageRecord::Entry(entry) => {
                run.last_file = None;
                run.last_file = materializer.create_entry(directory, *entry)?;
            }
            ImageRecord::Extents(extents) => {
                if let Some(file) = &mut run.last_file {
                    materializer.append_extents(file, extents)?;
                }
            }
        }
        run.range.start = range.end;
        Ok(())
    }))?;
    run.ids = materializer.unused_ids.clone();
    run.last_file.take_if(|_| is_entry_complete && result.is_ok());
    materializer.finish()?;
    lazy_runs::write_run(applier, &mut source, run);
    applier.state.removals.restart_deletion(applier.store, directory);
    partition.is_lazy = source.position < source.directory.range.end
        || !applier.get_reader().list_stored_runs(directory, 0, 1)?.is_empty();
    let lazy_usage = match partition.is_lazy {
        // The summary counts equal rules once, so any lazy entry can still have each of them.
        true => (source.lazy_usage
            - (usage::get_queued_contents(applier, directory) - queued_usage))
            .with_restrictions_of(TreeUsage::from_image(&source.directory)),
        false => TreeUsage::ZERO,
    };
    usage::add_contents(applier, directory, lazy_usage - source.lazy_usage);
    source.lazy_usage = lazy_usage;
    directories::write_partition(applier, directory, &partition);
    match partition.is_lazy || partition.is_read_only {
        true => applier.store.put(build_source_key(directory), encode(&source)),
        false => applier.store.delete(build_source_key(directory)),
    }
    result
}

/// Ends the leases below a lazy directory that is being deleted. Returns the number of their keys;
/// at `max_key_count` it has to be repeated. Fails with `LazyDirectory` if its hard links have to
/// be counted first.
pub(crate) fn discard_lazy_entries(
    applier: &mut Applier,
    directory: InodeId,
    max_key_count: usize,
) -> Result<usize> {
    let reader = applier.get_reader();
    let Some(source) = reader.find_lazy_directory(directory)? else { return Ok(0) };
    // Without a tree record, its hard links can predate the marks.
    let can_have_stored_links = source.position > source.directory.range.start
        && (reader.can_have_hard_links(directory)?
            || reader.find_tree_record(directory)?.is_none());
    if (source.directory.has_external_links || can_have_stored_links)
        && !reader.has_dropped_lazy_links(source.attachment)?
    {
        return Err(Error::LazyDirectory(directory));
    }
    let id_count = if is_image_id(directory) { source.directory.inode_count } else { 0 };
    let ids = directory.0.saturating_sub(id_count)..directory.0;
    tree_leases::revoke_tree_lease(applier, ids.start, directory)?;
    let keys = applier.state.leases.list_held_keys(&ids, max_key_count);
    keys.iter().for_each(|key| _ = read_leases::revoke_holders(applier, *key, None));
    Ok(keys.len())
}

/// Creates the inodes of one batch.
pub(crate) struct Materializer<'a, 'b> {
    applier: &'a mut Applier<'b>,
    batch: InodeBatch,
    attachment: Attachment,
    private_tree: Option<PrivateTree>,
    unused_ids: Range<u64>,
    inode_count: u64,
    references: ReferenceChanges,
    snapshot_extents: Vec<(InodeId, Extent)>,
}

impl<'a, 'b> Materializer<'a, 'b> {
    pub fn new(
        applier: &'a mut Applier<'b>,
        pin: PinId,
        attachment: Attachment,
        private_tree: Option<PrivateTree>,
        unused_ids: Range<u64>,
    ) -> Self {
        let batch = InodeBatch { attachment: pin, index: applier.index };
        let references = ReferenceChanges::default();
        Self {
            applier,
            batch,
            attachment,
            private_tree,
            unused_ids,
            inode_count: 0,
            references,
            snapshot_extents: Vec::new(),
        }
    }

    pub fn finish(self) -> Result<()> {
        if self.inode_count > 0 {
            self.applier.state.header.inode_count += self.inode_count;
            attachments::insert_inode_batch(self.applier, self.batch, self.inode_count)?;
        }
        for (inode, extent) in &self.snapshot_extents {
            snapshot_extents::add_snapshot_extent(self.applier, *inode, extent)?;
        }
        stripes::apply_references(self.applier, self.references, GarbageQueue::RetainedStripes)
    }

    /// Returns the next [`LazyRun::last_file`].
    fn create_entry(
        &mut self,
        directory: InodeId,
        ImageEntry { name, inode, target }: ImageEntry,
    ) -> Result<Option<(InodeId, u64)>> {
        let data_end = inode.extents.last().map_or(0, Extent::get_end);
        let previous_inode_count = self.inode_count;
        let entry = match target {
            ImageTarget::Directory(content) => {
                if content.has_external_links {
                    hard_links::mark_hard_links(self.applier, directory)?;
                }
                self.create_directory(directory, inode, content)
            }
            ImageTarget::File if self.is_next_file_unlinked()? => {
                self.allocate_ids(0);
                return Ok(None);
            }
            ImageTarget::File => self.create_file(directory, inode, 1),
            ImageTarget::HardLink { id, link_count } => {
                self.link_inode(directory, inode, id, link_count)?
            }
        };
        let record = EntryRecord { entry: Some(entry), is_locked: false, index: self.batch.index };
        let key = build_entry_key(directory, &name);
        usage::count_entry(self.applier, &key, entry.inode, 1)?;
        self.applier.store.put_new(key, encode(&record));
        let is_new_file =
            entry.kind == FileKind::Regular && self.inode_count > previous_inode_count;
        Ok(is_new_file.then_some((entry.inode, data_end)))
    }

    /// See [`materialize_unlinked`].
    fn is_next_file_unlinked(&self) -> Result<bool> {
        Ok(self.applier.get_reader().find_inode(InodeId(self.unused_ids.start))?.is_some())
    }

    /// The first name creates the inode with all its links.
    fn link_inode(
        &mut self,
        directory: InodeId,
        inode: ImageInode,
        link_id: u64,
        link_count: u32,
    ) -> Result<Entry> {
        let key = build_encoded_key(Prefix::PendingLinks, (self.batch.attachment, link_id));
        let reader = self.applier.get_reader();
        let Some(mut links) = reader.store.get_record::<PendingLinks>(&key)? else {
            if reader.has_dropped_lazy_links(self.batch.attachment)? {
                return Err(Errno::NotFound.into());
            }
            let entry = self.create_file(directory, inode, link_count);
            let links = PendingLinks { entry, directory, remaining_count: link_count - 1 };
            self.applier.store.put_new(key, encode(&links));
            return Ok(entry);
        };
        // This name must not expose a file that lacks extents.
        if links.directory != directory
            && let Some(source) = reader.find_lazy_directory(links.directory)?
            && source.last_file.is_some_and(|(id, _)| id == links.entry.inode)
        {
            return Err(Error::LazyDirectory(links.directory));
        }
        // The ids of the other entries must not depend on which name comes first.
        self.allocate_ids(0);
        links.remaining_count = links.remaining_count.saturating_sub(1);
        match links.remaining_count {
            0 => self.applier.store.delete(key),
            _ => self.applier.store.put(key, encode(&links)),
        }
        Ok(links.entry)
    }

    pub fn create_directory(
        &mut self,
        parent: InodeId,
        inode: ImageInode,
        mut directory: ImageDirectory,
    ) -> Entry {
        let (id, unused_ids) = self.allocate_ids(directory.inode_count);
        let Attachment { image, options } = &self.attachment;
        options
            .new_owner
            .iter()
            .for_each(|user| directory.restrict_to(user, options.inherited_gid));
        let partition = Partition {
            entry_count: directory.entry_count.min(MAX_IMAGE_ENTRY_COUNT as u64),
            subdirectory_count: directory.count_links() - 2,
            private_tree: self.private_tree,
            is_lazy: !directory.range.is_empty(),
            is_read_only: options.is_read_only,
            ..Partition::default()
        };
        let (attachment, position) = (self.batch.attachment, directory.range.start);
        let lazy_usage = TreeUsage::from_image(&directory) * partition.is_lazy.into();
        let source = ImageSource {
            attachment,
            image: *image,
            directory,
            position,
            last_file: None,
            lazy_usage,
            unused_ids,
        };
        let entry =
            self.create_inode((id, parent), inode, source.directory.count_links(), lazy_usage);
        let store = &mut *self.applier.store;
        store.put_new(build_partition_key(entry.inode), encode(&partition));
        if partition.is_lazy || partition.is_read_only {
            store.put_new(build_source_key(entry.inode), encode(&source));
        }
        entry
    }

    /// Returns the id of the next entry, and those of its descendants.
    fn allocate_ids(&mut self, descendant_count: u64) -> (InodeId, Range<u64>) {
        let ids = &mut self.unused_ids;
        match ids.start.checked_add(descendant_count).filter(|id| *id < ids.end) {
            Some(id) => (InodeId(id), std::mem::replace(&mut ids.start, id + 1)..id),
            None => (inodes::allocate_inode_id(self.applier), 0..0),
        }
    }

    fn create_file(&mut self, parent: InodeId, source: ImageInode, link_count: u32) -> Entry {
        let (id, _) = self.allocate_ids(0);
        self.create_inode((id, parent), source, link_count, TreeUsage::ZERO)
    }

    fn create_inode(
        &mut self,
        (id, parent): (InodeId, InodeId),
        mut source: ImageInode,
        link_count: u32,
        contents: TreeUsage,
    ) -> Entry {
        let (options, index, kind) = (&self.attachment.options, self.batch.index, source.kind);
        let inode = options.build_inode(&mut source, (id, parent), link_count, index);
        if inode.has_xattrs {
            self.applier.store.put_new(build_xattrs_key(id), encode(&source.xattrs));
        }
        let (batch, account) = (Some(self.batch), Account::new(contents));
        let mut record = InodeRecord { batch, account, ..InodeRecord::new(inode) };
        self.insert_extents(&mut record, source.extents);
        self.applier.store.put_new(build_inode_key(id), encode(&record));
        self.inode_count += 1;
        Entry { inode: id, kind }
    }

    fn append_extents(
        &mut self,
        (id, data_end): &mut (InodeId, u64),
        extents: Vec<Extent>,
    ) -> Result<()> {
        let mut record = self.applier.get_reader().find_inode(*id)?.ok_or(Errno::Stale)?;
        validate_extents(&extents, *data_end..record.inode.size)?;
        *data_end = extents.last().map_or(*data_end, Extent::get_end);
        self.insert_extents(&mut record, extents);
        inodes::write_inode(self.applier, record);
        Ok(())
    }

    fn insert_extents(&mut self, record: &mut InodeRecord, extents: Vec<Extent>) {
        for extent in extents {
            self.snapshot_extents
                .extend(record.inode.is_read_only.then(|| (record.inode.id, extent.clone())));
            let row = VersionedExtent { extent, version: self.batch.index };
            extents::insert_extent(self.applier, record, row, &mut self.references);
        }
    }
}
