//! Restores the chain from each extent to its stripe: attachment, pin, image, hold and count.

use std::collections::{BTreeMap, BTreeSet};

use stripefold_protocol::image::{ImageId, PinId};
use stripefold_protocol::{
    Extent, ExtentData, InodeId, Result, ShardId, Stripe, StripeId, decode, encode,
};

use super::{Repair, ShardCopy};
use crate::state::attachments::Attachment;
use crate::state::extents::VersionedExtent;
use crate::state::images::{ImageState, build_encoded_key};
use crate::state::inodes::InodeRecord;
use crate::state::keys::{Prefix, build_stripe_key, parse_key};
use crate::state::shared_extents::parse_copy_key;
use crate::state::stripes::{decode_stripe_count, encode_count};
use crate::state::{GarbageQueue, ImageResource};

#[derive(Default)]
struct References {
    byte_counts: BTreeMap<StripeId, u64>,
    /// The holders of the copies into each file from each shard, oldest first.
    copy_holders: BTreeMap<(InodeId, ShardId), BTreeSet<ImageId>>,
}

impl Repair {
    /// The images that have an attachment and content, with the extents of that content.
    pub fn list_attached_images(&mut self) -> Result<BTreeMap<ImageId, Vec<Extent>>> {
        let mut images = BTreeMap::new();
        for row in self.list_records::<Attachment>(Prefix::Attachments) {
            let image = row?.2.image;
            let state: Option<ImageState> = self
                .get_shard(image.shard)?
                .find_record(&build_encoded_key(Prefix::Images, image))?;
            let extents =
                state.and_then(|state| state.extents).filter(|extents| !extents.is_empty());
            images.extend(extents.map(|extents| (image, extents)));
        }
        Ok(images)
    }

    pub fn add_hold(&mut self, holder: ImageId, stripe: Stripe) -> Result<()> {
        let key = build_encoded_key(Prefix::StripeHolds, (holder, stripe.id));
        self.get_shard(stripe.id.shard).map(|copy| copy.put_record(key, &stripe))
    }

    pub(super) fn repair_references(&mut self) -> Result<()> {
        let (mut holders, mut references) = (self.write_pins()?, References::default());
        for row in self.list_records::<()>(Prefix::Copies) {
            let (inode, _, holder, shard) = parse_copy_key(&row?.1)?;
            references.copy_holders.entry((inode, shard)).or_default().insert(holder);
            holders.insert(holder);
        }
        for row in self.list_records::<InodeRecord>(Prefix::Inode) {
            let inode = row?.2.inode;
            inode
                .extents
                .iter()
                .flatten()
                .try_for_each(|extent| self.count_extent(inode.id, extent, &mut references))?;
        }
        for row in self.list_records::<VersionedExtent>(Prefix::Extent) {
            let (_, key, row) = row?;
            self.count_extent(InodeId(parse_key::<1>(&key)?.0[0]), &row.extent, &mut references)?;
        }
        let mut counts = references.byte_counts;
        for row in self.list_records::<Stripe>(Prefix::StripeHolds) {
            let (shard, key, stripe) = row?;
            let (holder, _): (ImageId, StripeId) = decode(&key[1..])?;
            *counts.entry(stripe.id).or_default() += u64::from(stripe.length);
            if !holders.contains(&holder) {
                self.get_shard(shard)?.enqueue_item(
                    GarbageQueue::ReleasedHolds,
                    &encode(&holder),
                    &holder,
                );
            }
        }
        for prefix in [Prefix::RetainedStripes, Prefix::DeletableStripes, Prefix::BackupStripes] {
            for row in self.list_records::<Stripe>(prefix) {
                let (shard, key, stripe) = row?;
                if counts.contains_key(&stripe.id) {
                    self.get_shard(shard)?.delete_key(key);
                }
            }
        }
        // No count falls to 0 here, so only the ordinary, confirmed path deletes a stripe (I5).
        counts.into_iter().try_for_each(|(stripe, count)| {
            self.get_shard(stripe.shard)?.write_count(stripe, count)
        })
    }

    /// Gives each attachment a pin and an image, which is empty if it was lost. Returns all images.
    fn write_pins(&mut self) -> Result<BTreeSet<ImageId>> {
        for row in self.list_records::<ShardId>(Prefix::ImagePins) {
            let (shard, key, _) = row?;
            self.get_shard(shard)?.delete_key(key);
        }
        for row in self.list_records(Prefix::UnusedImages) {
            if let (shard, key, ImageResource::Image(_)) = row? {
                self.get_shard(shard)?.delete_key(key);
            }
        }
        let mut images = BTreeSet::new();
        for row in self.list_records(Prefix::Attachments) {
            let (shard, key, Attachment { image, .. }) = row?;
            let (home, pin) = (self.get_shard(image.shard)?, decode::<PinId>(&key[1..])?);
            home.put_record(build_encoded_key(Prefix::ImagePins, (image, pin)), &shard);
            let image_key = build_encoded_key(Prefix::Images, image);
            let mut state: ImageState = home.find_record(&image_key)?.unwrap_or_default();
            state.extents.get_or_insert_default();
            home.put_record(image_key, &state);
            images.insert(image);
        }
        for row in self.list_records::<ImageState>(Prefix::Images) {
            let (shard, key, _) = row?;
            let image = decode(&key[1..])?;
            if images.insert(image) {
                let resource = ImageResource::Image(image);
                self.get_shard(shard)?.enqueue_item(
                    GarbageQueue::UnusedImages,
                    &encode(&resource),
                    &resource,
                );
            }
        }
        Ok(images)
    }

    /// A stripe of another shard needs a hold instead of a count.
    fn count_extent(
        &mut self,
        inode: InodeId,
        extent: &Extent,
        references: &mut References,
    ) -> Result<()> {
        let ExtentData::Stripe { stripe, length, .. } = extent.data else { return Ok(()) };
        if stripe.id.shard == inode.get_shard() {
            *references.byte_counts.entry(stripe.id).or_default() += u64::from(length);
            return Ok(());
        }
        let mut holders = Vec::new();
        if let Some(batch) = self.find_inode(inode)?.and_then(|record| record.batch) {
            let key = build_encoded_key(Prefix::Attachments, batch.attachment);
            let attachment: Option<Attachment> =
                self.get_shard(inode.get_shard())?.find_record(&key)?;
            holders.extend(attachment.map(|attachment| attachment.image));
        }
        holders
            .extend(references.copy_holders.get(&(inode, stripe.id.shard)).into_iter().flatten());
        let pairs = &self.get_shard(stripe.id.shard)?.pairs;
        let has_hold = |holder: &ImageId| {
            pairs.contains_key(&build_encoded_key(Prefix::StripeHolds, (holder, stripe.id))[..])
        };
        match holders.last() {
            Some(holder) if !holders.iter().any(has_hold) => self.add_hold(*holder, stripe),
            _ => Ok(()),
        }
    }
}

impl ShardCopy {
    fn write_count(&mut self, stripe: StripeId, count: u64) -> Result<()> {
        let key = build_stripe_key(stripe);
        let stored = self.pairs.get(&key[..]).map(|value| decode_stripe_count(&key, value));
        let (stored_count, marker_index) = stored.transpose()?.unwrap_or_default();
        if stored_count != Some(count) {
            let mut value = encode_count(&key, count);
            value.extend(marker_index.iter().flat_map(encode));
            self.set_value(key.into(), Some(value.into()));
        }
        Ok(())
    }
}
