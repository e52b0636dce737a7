//! The part of each reference count that belongs to materialized files of snapshots. Without it,
//! reading a snapshot would end its charge.
//!
//! Each counted extent has a key, because its inode can be purged first, and version 2 counted none.

use stripefold_protocol::{Extent, ExtentData, InodeId, Result, StripeId, encode};

use crate::state::images::{build_encoded_end, build_encoded_key};
use crate::state::keys::Prefix;
use crate::state::{Applier, Reader};

impl Reader<'_> {
    pub(super) fn read_snapshot_extent_bytes(&self, stripe: StripeId) -> Result<i64> {
        Ok(self
            .store
            .get_record(&build_encoded_key(Prefix::SnapshotExtentBytes, stripe))?
            .unwrap_or(0))
    }
}

impl Applier<'_> {
    /// Call it for a file of a snapshot, before the reference count rises.
    pub(in crate::state) fn add_snapshot_extent(
        &mut self,
        inode: InodeId,
        extent: &Extent,
    ) -> Result<()> {
        match extent.data {
            ExtentData::Stripe { stripe, length, .. }
                if stripe.id.shard == self.state.id && self.is_version_3_active =>
            {
                let key = build_encoded_key(Prefix::SnapshotExtents, (inode, extent.offset));
                self.store.put_new(key, encode(&(stripe.id, length)));
                self.change_snapshot_extent_bytes(stripe.id, length.into())
            }
            _ => Ok(()),
        }
    }

    /// Call it for a file that can be from an image, before the reference counts fall.
    pub(in crate::state) fn remove_snapshot_extents<'a>(
        &mut self,
        inode: InodeId,
        extents: impl IntoIterator<Item = &'a Extent>,
    ) -> Result<()> {
        let start = build_encoded_key(Prefix::SnapshotExtents, inode);
        let shard = self.state.id;
        let is_local = |extent: &&Extent| matches!(extent.data, ExtentData::Stripe { stripe, .. } if stripe.id.shard == shard);
        let mut extents = extents.into_iter().filter(is_local).peekable();
        if extents.peek().is_none()
            || !self.get_reader().store.has_keys(&start, &build_encoded_end(&start))?
        {
            return Ok(());
        }
        for extent in extents {
            let key = build_encoded_key(Prefix::SnapshotExtents, (inode, extent.offset));
            if let Some((stripe, length)) =
                self.get_reader().store.get_record::<(StripeId, u32)>(&key)?
            {
                self.store.delete(key);
                self.change_snapshot_extent_bytes(stripe, -i64::from(length))?;
            }
        }
        Ok(())
    }

    fn change_snapshot_extent_bytes(&mut self, stripe: StripeId, change: i64) -> Result<()> {
        let key = build_encoded_key(Prefix::SnapshotExtentBytes, stripe);
        match self.get_reader().read_snapshot_extent_bytes(stripe)? + change {
            0 => self.store.delete(key),
            byte_count => self.store.put(key, encode(&byte_count)),
        }
        Ok(())
    }
}
