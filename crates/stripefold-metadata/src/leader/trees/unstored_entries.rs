//! Answers reads of lazy entries from their images while the disks are too full to materialize them.

use std::sync::Arc;

use bytes::Bytes;
use stripefold_protocol::image::{
    ImageRecord, ImageTarget, MAX_UNSTORED_ENTRY_LENGTH, is_image_id,
};
use stripefold_protocol::metadata::Versioned;
use stripefold_protocol::{Error, Inode, InodeId, Peer, Result};
use stripefold_shard::{DirectoryRecords, LazyItem, Prefetch, Reader};

use super::materialization::count_bytes;
use crate::leader::Leader;

/// What the materialization of an entry would store.
pub struct UnstoredEntry {
    pub inode: Inode,
    xattrs: Vec<(Bytes, Bytes)>,
}

/// Answers from `entry` if `result` asks for its materialization, and it is still lazy in `reader`.
pub fn fall_back_to_image<T>(
    reader: Reader<'_>,
    result: Result<T>,
    entry: Option<&UnstoredEntry>,
    build_reply: impl FnOnce(&UnstoredEntry) -> T,
) -> Result<T> {
    match (&result, entry) {
        (Err(Error::LazyName(_) | Error::LazyInode(_)), Some(entry))
            if reader.find_options_of_lazy_inode(entry.inode.id)?.is_some() =>
        {
            Ok(build_reply(entry))
        }
        _ => result,
    }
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

    pub async fn query_xattrs(
        self: &Arc<Self>,
        peer: Peer,
        id: InodeId,
    ) -> Result<Versioned<Vec<(Bytes, Bytes)>>> {
        let entry = self.find_unstored_entry(peer, || Prefetch::Inode(id)).await?;
        self.query(move |reader| {
            let result = reader.get_xattrs(id);
            fall_back_to_image(reader, result, entry.as_deref(), |entry| entry.xattrs.clone())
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
        Ok(options.map(|options| {
            let mut inode = options.build_inode(&mut source, (id, batch.directory), link_count, 0);
            inode.extent_count = source.extents.len() as u64;
            inode.allocated_bytes = source.extents.iter().map(|item| item.data.get_length()).sum();
            inode.extents = Some(source.extents);
            UnstoredEntry { inode, xattrs: source.xattrs }
        }))
    }
}
