//! Answers reads of lazy entries from their images while the disks are too full to materialize them.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use stripefold_protocol::image::{
    ImageRecord, ImageTarget, MAX_UNSTORED_ENTRY_LENGTH, is_image_id,
};
use stripefold_protocol::metadata::{MAX_PAGE_LENGTH, ReadDirectory, Versioned};
use stripefold_protocol::{
    CacheId, Entry, Error, Feature, FileKind, Inode, InodeId, Name, Peer, Result,
};
use stripefold_shard::{DirectoryRecords, ImagePage, LazyItem, Prefetch, Reader};

use super::materialization::count_bytes;
use crate::leader::Leader;

/// What the materialization of an entry would store.
pub struct UnstoredEntry {
    inode: Inode,
    xattrs: Vec<(Bytes, Bytes)>,
}

/// Answers from `entry` if `result` asks for its materialization, and it is still lazy in `reader`.
pub fn fall_back_to_image<T>(
    reader: Reader<'_>,
    result: Result<T>,
    entry: Option<&UnstoredEntry>,
    build_reply: impl FnOnce(Inode, &[(Bytes, Bytes)]) -> T,
) -> Result<T> {
    let (Err(Error::LazyName(_) | Error::LazyInode(_)), Some(entry)) = (&result, entry) else {
        return result;
    };
    let link_count = match reader.find_options_of_lazy_inode(entry.inode.id)? {
        Some((_, false)) => entry.inode.link_count,
        Some((_, true)) if entry.inode.kind != FileKind::Directory => 0,
        _ => return result,
    };
    Ok(build_reply(Inode { link_count, ..entry.inode.clone() }, &entry.xattrs))
}

impl Leader {
    /// `None` unless the disks are full, and `peer` could read the entry from the image itself if its
    /// directory were unchanged.
    pub async fn find_unstored_entry(
        self: &Arc<Self>,
        peer: Peer,
        create_item: impl FnOnce() -> Prefetch,
    ) -> Result<Option<Box<UnstoredEntry>>> {
        if !self.node.disks.is_full() || peer.scope.is_restricted() {
            return Ok(None);
        }
        match Box::pin(self.read_unstored_entry(create_item())).await {
            Err(error @ Error::Unavailable(_)) => Err(error),
            // The query meets any other failure itself.
            result => Ok(result.ok().flatten().map(Box::new)),
        }
    }

    /// Like [`Self::find_unstored_entry`] for each of `ids`. The result is empty for the previous release,
    /// whose writable `open` relies on a stored inode.
    pub async fn find_unstored_inodes(
        self: &Arc<Self>,
        peer: Peer,
        ids: &[InodeId],
    ) -> Result<Vec<Option<Box<UnstoredEntry>>>> {
        if !self.can_leave_inodes_unstored() || peer.is_previous_release {
            return Ok(Vec::new());
        }
        try_join_all(ids.iter().map(|id| self.find_unstored_entry(peer, || Prefetch::Inode(*id))))
            .await
    }

    /// The entries of the image that a page for `request` can need. `None` unless the disks are full and
    /// the directory is lazy and has no hard links. `fsck` compares a listing with the stored inodes.
    pub async fn find_image_page(
        self: &Arc<Self>,
        peer: Peer,
        request: &ReadDirectory,
    ) -> Result<Option<ImagePage>> {
        let directory = request.directory;
        if !self.can_leave_inodes_unstored()
            || !is_image_id(directory)
            || peer.is_previous_release
            || peer.scope.is_restricted()
            || request.cache == CacheId::default()
        {
            return Ok(None);
        }
        let read_source = move |reader: Reader<'_>| {
            let has_tree = reader.has_tree_record(directory)?;
            Ok(reader.find_lazy_directory(directory)?.filter(|_| has_tree))
        };
        let Some(source) = self.read_store(read_source).await? else { return Ok(None) };
        let (image, images) = (source.image, &self.node.image_reader);
        let index =
            self.read_image(image, images.read_index(image, source.directory.range)).await?;
        let inode_count = index.count_inodes_before(index.count_entries());
        if index.has_hard_links || inode_count != source.directory.inode_count {
            return Ok(None);
        }
        let order = images.sort_by_hash(&index, directory, Name::compute_hash).await?;
        let is_skipped =
            |row: &u32| request.start.is_after_name(directory, &index.get_name(*row as usize));
        let rest = &order[order.partition_point(is_skipped)..];
        let entries = rest.iter().take(MAX_PAGE_LENGTH).map(|row| {
            let row = *row as usize;
            let inode = InodeId(directory.0 - inode_count + index.get_offset(row));
            let entry = Entry { inode, kind: index.get_kind(row) };
            (index.get_name(row), entry, index.get_record_range(row).start)
        });
        Ok(Some(ImagePage { entries: entries.collect(), is_last: rest.len() <= MAX_PAGE_LENGTH }))
    }

    /// True if pins and reads of inodes materialize nothing.
    pub fn can_leave_inodes_unstored(&self) -> bool {
        self.node.disks.is_full() && self.cluster.get_map().supports(Feature::UnstoredInodes)
    }

    pub async fn query_xattrs(
        self: &Arc<Self>,
        peer: Peer,
        id: InodeId,
    ) -> Result<Versioned<Vec<(Bytes, Bytes)>>> {
        let entry = self.find_unstored_entry(peer, || Prefetch::Inode(id)).await?;
        self.query(move |reader| {
            let result = reader.get_xattrs(id);
            fall_back_to_image(reader, result, entry.as_deref(), |_, xattrs| xattrs.to_vec())
        })
        .await
    }

    async fn read_unstored_entry(
        self: &Arc<Self>,
        item: Prefetch,
    ) -> Result<Option<UnstoredEntry>> {
        let id = item.get_inode();
        if !is_image_id(id) {
            return Ok(None);
        }
        let (directory, item) = if let Prefetch::Name(_, name) = item {
            self.materialize_items(vec![Prefetch::Inode(id)]).await;
            let lookup = self.read_store(move |reader| reader.look_up(id, name.clone())).await;
            let Err(Error::LazyName(location)) = lookup else { return Ok(None) };
            (id, LazyItem::Name(id, location.1))
        } else {
            let run = self.read_store(move |reader| reader.find_run_by_id(id)).await?;
            let Some(run) = run else { return Ok(None) };
            (run.directory, LazyItem::Inode(id))
        };
        match self.read_lazy_path(directory, &item).await?.and_then(|(mut path, _)| path.pop()) {
            Some(records) => self.build_unstored_entry(records).await,
            None => Ok(None),
        }
    }

    /// `None` for a hard link, and for a file with long records.
    async fn build_unstored_entry(
        self: &Arc<Self>,
        batch: DirectoryRecords,
    ) -> Result<Option<UnstoredEntry>> {
        if !batch.is_entry_complete || count_bytes(&batch) > MAX_UNSTORED_ENTRY_LENGTH {
            return Ok(None);
        }
        let mut records = batch.records.into_iter().map(|(_, record)| record);
        let Some(ImageRecord::Entry(mut entry)) = records.next() else { return Ok(None) };
        records.for_each(|record| entry.inode.extents.extend_from_slice(record.get_extents()));
        let (descendant_count, link_count) = match &entry.target {
            ImageTarget::File => (0, 1),
            ImageTarget::Directory(directory) => (directory.inode_count, directory.count_links()),
            ImageTarget::HardLink { .. } => return Ok(None),
        };
        let (id, mut source) =
            (InodeId(batch.first_id.saturating_add(descendant_count)), entry.inode);
        source.validate()?;
        let options = self.read_store(move |reader| reader.find_options_of_lazy_inode(id)).await?;
        Ok(options.map(|(options, _)| {
            let mut inode = options.build_inode(&mut source, (id, batch.directory), link_count, 0);
            inode.extent_count = source.extents.len() as u64;
            inode.allocated_bytes = source.extents.iter().map(|item| item.data.get_length()).sum();
            inode.extents = Some(source.extents);
            UnstoredEntry { inode, xattrs: source.xattrs }
        }))
    }
}
