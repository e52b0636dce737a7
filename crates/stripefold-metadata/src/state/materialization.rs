//! Turns the records of a lazy directory into entries and inodes.
//!
//! The inodes equal their previews, so this changes nothing that a lease covers.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{
    ImageDirectory, ImageEntry, ImageId, ImageInode, ImageRecord, ImageTarget, InodeBatch,
    MAX_IMAGE_ENTRY_COUNT, PinId, validate_extents,
};
use stripefold_protocol::usage::TreeUsage;
use stripefold_protocol::{Entry, Errno, Error, Extent, FileKind, InodeId, Result, encode};

use super::attachments::Attachment;
use super::directories::{EntryRecord, Partition};
use super::extents::VersionedExtent;
use super::images::build_encoded_key;
use super::inodes::InodeRecord;
use super::keys::{
    Prefix, build_entry_key, build_inode_key, build_key, build_partition_key, build_xattrs_key,
};
use super::placement::PrivateTree;
use super::previews::{build_image_inode, take_ids};
use super::stripes::ReferenceChanges;
use super::usage::Account;
use super::{Applier, GarbageQueue, Reader, separate_fatal_error};

/// The origin of a directory that is lazy or read-only.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImageSource {
    pub attachment: PinId,
    pub image: ImageId,
    /// Its access rules have the owners of the attachment.
    pub directory: ImageDirectory,
    /// The offset of the first record that is not materialized.
    pub position: u64,
    /// The file that the next record can continue, and the end of its last extent.
    last_file: Option<(InodeId, u64)>,
    /// The part of the directory's usage that no entry has replaced yet.
    pub(super) lazy_usage: TreeUsage,
    /// Reserved for the descendants from `position` on.
    pub(super) unused_ids: Range<u64>,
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
#[derive(Debug, Deserialize)]
pub struct DirectoryRecords {
    pub directory: InodeId,
    pub records: Vec<(Range<u64>, ImageRecord)>,
}

pub(super) fn build_source_key(directory: InodeId) -> Vec<u8> {
    build_key(Prefix::ImageSources, &[directory.0], &[])
}

impl Reader<'_> {
    pub(super) fn find_image_source(&self, directory: InodeId) -> Result<Option<ImageSource>> {
        self.store.get_record(&build_source_key(directory))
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

impl Applier<'_> {
    /// Keeps its progress when it fails. `LazyDirectory` names a directory that has to advance first.
    pub(super) fn materialize_records(&mut self, request: DirectoryRecords) -> Result<()> {
        let DirectoryRecords { directory, mut records } = request;
        let reader = self.get_reader();
        let Some(mut source) = reader.find_lazy_directory(directory)? else { return Ok(()) };
        let attachment = reader.find_attachment(source.attachment)?.ok_or(Errno::Io)?;
        let mut partition = reader.get_partition(directory)?;
        // Concurrent requests and earlier leaders send the same records.
        records.retain(|(range, _)| range.start >= source.position);
        if records.first().is_none_or(|(range, _)| range.start != source.position) {
            return Ok(());
        }
        let queued_usage = self.get_queued_contents(directory);
        let ids = source.unused_ids.clone();
        let mut materializer =
            Materializer::new(self, source.attachment, attachment, partition.private_tree, ids);
        let result = separate_fatal_error(records.into_iter().try_for_each(|(range, record)| {
            match record {
                ImageRecord::Entry(entry) => {
                    source.last_file = None;
                    source.last_file = materializer.create_entry(directory, *entry)?;
                }
                ImageRecord::Extents(extents) => {
                    if let Some(file) = &mut source.last_file {
                        materializer.append_extents(file, extents)?;
                    }
                }
            }
            source.position = range.end;
            Ok(())
        }))?;
        source.unused_ids = materializer.unused_ids.clone();
        materializer.finish()?;
        partition.is_lazy = source.position < source.directory.range.end;
        let replaced_usage = match partition.is_lazy {
            true => self.get_queued_contents(directory) - queued_usage,
            false => source.lazy_usage,
        };
        source.lazy_usage -= replaced_usage;
        self.add_contents(directory, replaced_usage * -1);
        self.write_partition(directory, &partition);
        match partition.is_lazy || partition.is_read_only {
            true => self.store.put(build_source_key(directory), encode(&source)),
            false => self.store.delete(build_source_key(directory)),
        }
        result
    }

    /// Empties a lazy directory without materializing it, once it has revoked the leases of the
    /// previews in it. Returns the number of their keys; at `max_key_count` it has to be repeated.
    /// Fails with `LazyDirectory` if it has entries already or shares hard links with another directory.
    pub(super) fn discard_lazy_entries(
        &mut self,
        directory: InodeId,
        max_key_count: usize,
    ) -> Result<usize> {
        let source = self.get_reader().find_lazy_directory(directory)?;
        let source = source.filter(|ImageSource { directory, position, .. }| {
            !directory.has_external_links && *position == directory.range.start
        });
        let ids = source.ok_or(Error::LazyDirectory(directory))?.unused_ids;
        let keys = self.state.leases.list_held_keys(&ids, max_key_count);
        keys.iter().for_each(|key| _ = self.revoke_holders(*key, None));
        if keys.len() == max_key_count {
            return Ok(max_key_count);
        }
        self.state.leases.record_discard(ids, self.index);
        let partition = self.get_reader().get_partition(directory)?;
        let partition =
            Partition { is_lazy: false, entry_count: 0, subdirectory_count: 0, ..partition };
        self.write_partition(directory, &partition);
        self.store.delete(build_source_key(directory));
        Ok(keys.len())
    }
}

/// Creates the inodes of one batch.
pub(super) struct Materializer<'a, 'b> {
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
            self.applier.insert_inode_batch(self.batch, self.inode_count);
        }
        for (inode, extent) in &self.snapshot_extents {
            self.applier.add_snapshot_extent(*inode, extent)?;
        }
        self.applier.apply_references(self.references, GarbageQueue::RetainedStripes)
    }

    /// Returns the next [`ImageSource::last_file`].
    fn create_entry(
        &mut self,
        directory: InodeId,
        ImageEntry { name, inode, target }: ImageEntry,
    ) -> Result<Option<(InodeId, u64)>> {
        let data_end = inode.extents.last().map_or(0, Extent::get_end);
        let previous_inode_count = self.inode_count;
        let entry = match target {
            ImageTarget::Directory(content) => self.create_directory(directory, inode, content),
            ImageTarget::File => self.create_file(directory, inode, 1),
            ImageTarget::HardLink { id, link_count } => {
                self.link_inode(directory, inode, id, link_count)?
            }
        };
        let record = EntryRecord { entry: Some(entry), is_locked: false, index: self.batch.index };
        let key = build_entry_key(directory, &name);
        self.applier.count_entry(&key, entry.inode, 1)?;
        self.applier.store.put_new(key, encode(&record));
        let is_new_file =
            entry.kind == FileKind::Regular && self.inode_count > previous_inode_count;
        Ok(is_new_file.then_some((entry.inode, data_end)))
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
        match take_ids(&mut self.unused_ids, descendant_count) {
            Some(ids) => (InodeId(ids.end), ids),
            None => (self.applier.allocate_inode_id(), 0..0),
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
        let inode = build_image_inode(&mut source, options, (id, parent), link_count, index);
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
        let mut record = self.applier.get_reader().get_inode(*id)?;
        validate_extents(&extents, *data_end..record.inode.size)?;
        *data_end = extents.last().map_or(*data_end, Extent::get_end);
        self.insert_extents(&mut record, extents);
        self.applier.write_inode(record);
        Ok(())
    }

    fn insert_extents(&mut self, record: &mut InodeRecord, extents: Vec<Extent>) {
        for extent in extents {
            self.snapshot_extents
                .extend(record.inode.is_read_only.then(|| (record.inode.id, extent.clone())));
            let row = VersionedExtent { extent, version: self.batch.index };
            self.applier.insert_extent(record, row, &mut self.references);
        }
    }
}
