//! The part of each reference count that belongs to materialized files of snapshots. Without it,
//! reading a snapshot would end its charge.
//!
//! Each counted extent has a key, because its inode can be purged first, and version 2 counted none.

use stripefold_protocol::{Extent, ExtentData, InodeId, Result, ShardId, StripeId, encode};

use crate::applier::Applier;
use crate::namespace::inodes::InodeRecord;
use crate::records::keys::{Prefix, build_encoded_end, build_encoded_key, build_inode_key};
use crate::records::reader::Reader;

/// The inodes and extents that one page reads.
const PAGE_LENGTH: usize = 1024;

#[derive(Default)]
pub struct SnapshotExtentPage {
    pub extents: Vec<(InodeId, Extent)>,
    pub next_start: Option<(InodeId, u64)>,
}

fn is_in_shard(extent: &Extent, shard: ShardId) -> bool {
    matches!(extent.data, ExtentData::Stripe { stripe, .. } if stripe.id.shard == shard)
}

impl Reader<'_> {
    /// The extents with stripes of this shard, from the inode and offset `start` up to the inode `end`.
    pub fn list_local_extents(
        &self,
        start: (InodeId, u64),
        end: InodeId,
    ) -> Result<SnapshotExtentPage> {
        let (mut page, mut read_count) = (SnapshotExtentPage::default(), 0);
        let [start_key, end_key] = [start.0.min(end), end].map(build_inode_key);
        self.store.scan_records(&start_key, &end_key, |_, record: InodeRecord| {
            let id = record.inode.id;
            let mut offset = if id == start.0 { start.1 } else { 0 };
            read_count += 1;
            self.scan_extents(&record, offset, u64::MAX, |row| {
                (offset, read_count) = (row.extent.get_end(), read_count + 1);
                page.extents
                    .extend(is_in_shard(&row.extent, self.state.id).then_some((id, row.extent)));
                read_count < PAGE_LENGTH
            })?;
            page.next_start = (read_count >= PAGE_LENGTH).then_some((id, offset));
            Ok(page.next_start.is_none())
        })?;
        Ok(page)
    }

    pub(super) fn read_snapshot_extent_bytes(&self, stripe: StripeId) -> Result<i64> {
        Ok(self
            .store
            .get_record(&build_encoded_key(Prefix::SnapshotExtentBytes, stripe))?
            .unwrap_or(0))
    }
}

/// Skips the `extents` that are counted already, or whose file is purged.
pub(crate) fn count_snapshot_extents(
    applier: &mut Applier,
    extents: Vec<(InodeId, Extent)>,
) -> Result<()> {
    for (inode, extent) in extents {
        let (reader, key) = (
            applier.get_reader(),
            build_encoded_key(Prefix::SnapshotExtents, (inode, extent.offset)),
        );
        if reader.find_inode(inode)?.is_some_and(|record| record.inode.is_read_only)
            && applier.store.get(&key)?.is_none()
        {
            add_snapshot_extent(applier, inode, &extent)?;
        }
    }
    Ok(())
}

/// Call it for a file of a snapshot, before the reference count rises.
pub(crate) fn add_snapshot_extent(
    applier: &mut Applier,
    inode: InodeId,
    extent: &Extent,
) -> Result<()> {
    match extent.data {
        ExtentData::Stripe { stripe, length, .. }
            if stripe.id.shard == applier.state.id && !applier.is_format_1 =>
        {
            let key = build_encoded_key(Prefix::SnapshotExtents, (inode, extent.offset));
            applier.store.put_new(key, encode(&(stripe.id, length)));
            change_snapshot_extent_bytes(applier, stripe.id, length.into())
        }
        _ => Ok(()),
    }
}

/// Call it for a file that can be from an image, before the reference counts fall.
pub(crate) fn remove_snapshot_extents<'a>(
    applier: &mut Applier,
    inode: InodeId,
    extents: impl IntoIterator<Item = &'a Extent>,
) -> Result<()> {
    let start = build_encoded_key(Prefix::SnapshotExtents, inode);
    let shard = applier.state.id;
    let mut extents = extents.into_iter().filter(|extent| is_in_shard(extent, shard)).peekable();
    if extents.peek().is_none()
        || !applier.get_reader().store.has_keys(&start, &build_encoded_end(&start))?
    {
        return Ok(());
    }
    for extent in extents {
        let key = build_encoded_key(Prefix::SnapshotExtents, (inode, extent.offset));
        if let Some((stripe, length)) =
            applier.get_reader().store.get_record::<(StripeId, u32)>(&key)?
        {
            applier.store.delete(key);
            change_snapshot_extent_bytes(applier, stripe, -i64::from(length))?;
        }
    }
    Ok(())
}

fn change_snapshot_extent_bytes(
    applier: &mut Applier,
    stripe: StripeId,
    change: i64,
) -> Result<()> {
    let key = build_encoded_key(Prefix::SnapshotExtentBytes, stripe);
    match applier.get_reader().read_snapshot_extent_bytes(stripe)? + change {
        0 => applier.store.delete(key),
        byte_count => applier.store.put(key, encode(&byte_count)),
    }
    Ok(())
}
