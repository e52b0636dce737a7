//! Restores the chain from each extent to its stripe: attachment, pin, image, hold and count.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{ImageId, PinId};
use stripefold_protocol::{
    Extent, ExtentData, InodeId, Result, ShardId, Stripe, StripeId, decode, encode,
};
use stripefold_scratch::{Rows, ScratchMap, ShardedMap};

use crate::data::extents::VersionedExtent;
use crate::data::stripes::{decode_stripe_count, encode_count};
use crate::namespace::copies::parse_copy_key;
use crate::namespace::inodes::InodeRecord;
use crate::namespace::leases::tree_leases::Attachment;
use crate::records::garbage_queues::{GarbageQueue, ImageResource};
use crate::records::keys::{Prefix, build_encoded_key, build_stripe_key, parse_key};
use crate::repair::Repair;
use crate::trees::images::ImageState;

/// A record that names a stripe. Holds are collected first, and garbage last.
#[derive(Serialize, Deserialize)]
enum Reference {
    Hold(ImageId, u32),
    /// The length of an extent in the stripe's shard.
    Extent(u32),
    /// An extent in another shard needs a hold of one of these holders, which are oldest first.
    RemoteExtent(Stripe, Vec<ImageId>),
    /// The key of a record for a stripe without references.
    Garbage(ShardId, Bytes),
}

/// The second field of a key is from [`ReferenceWriter::append_reference`].
type References = ShardedMap<(StripeId, u64), Reference>;

/// The holders of the copies into each file from each shard.
type CopyHolders = ShardedMap<(InodeId, ShardId, ImageId)>;

/// Adds the references of one table of one shard.
struct ReferenceWriter<'a> {
    references: &'a References,
    position: u64,
}

impl<'a> ReferenceWriter<'a> {
    fn new(references: &'a References, table_index: usize, shard: ShardId) -> Self {
        Self { references, position: (table_index as u64) << 60 | u64::from(shard.0) << 44 }
    }

    /// The references to a stripe are ordered by table, shard and key, whichever thread is first.
    fn append_reference(&mut self, stripe: StripeId, reference: &Reference) -> Result<()> {
        self.position += 1;
        self.references.insert(&(stripe, self.position), reference)
    }
}

impl Repair {
    /// The images that have an attachment and content, with the extents of that content.
    pub fn list_attached_images(&self) -> Result<ScratchMap<ImageId, Vec<Extent>>> {
        let mut images = self.scratch.create_map();
        for row in self.copies.list_records::<Attachment>(Prefix::Attachments) {
            let image = row?.2.image;
            let key = build_encoded_key(Prefix::Images, image);
            if let Some(ImageState { extents: Some(extents), .. }) =
                self.copies.find_record(image.shard, key)?
                && !extents.is_empty()
            {
                images.insert(&image, &extents)?;
            }
        }
        images.flush().map(|()| images)
    }

    pub fn add_hold(&self, holder: ImageId, stripe: Stripe) -> Result<()> {
        let key = build_encoded_key(Prefix::StripeHolds, (holder, stripe.id));
        self.copies.put_record(stripe.id.shard, key, &stripe)
    }

    pub(super) fn repair_references(&self) -> Result<()> {
        let repair_stripes =
            |rows: Rows<_, _>| rows.visit_groups(|id, rows| self.repair_stripe(id, rows));
        self.collect_references()?.visit_parts(repair_stripes)
    }

    fn collect_references(&self) -> Result<References> {
        let mut holders = self.write_pins()?;
        let copy_holders = self.copies.create_sharded_map();
        for row in self.copies.list_records::<()>(Prefix::Copies) {
            let (inode, _, holder, shard) = parse_copy_key(&row?.1)?;
            copy_holders.insert(&(inode, shard, holder), &())?;
            holders.insert(&holder, &())?;
        }
        copy_holders.flush()?;
        holders.flush()?;
        let references = self.copies.create_sharded_map();
        self.copies.visit_shards(|shard| {
            self.collect_shard_references(shard, &holders, &copy_holders, &references)
        })?;
        references.flush().map(|()| references)
    }

    fn collect_shard_references(
        &self,
        shard: ShardId,
        holders: &ScratchMap<ImageId>,
        copy_holders: &CopyHolders,
        references: &References,
    ) -> Result<()> {
        let [mut holds, mut inodes, mut extents, mut garbage] =
            std::array::from_fn(|table_index| ReferenceWriter::new(references, table_index, shard));
        let mut previous_holder = None;
        for row in self.copies.iterate_table::<Stripe>(shard, Prefix::StripeHolds) {
            let (_, key, stripe) = row?;
            let (holder, _): (ImageId, StripeId) = decode(&key[1..])?;
            holds.append_reference(stripe.id, &Reference::Hold(holder, stripe.length))?;
            if previous_holder.replace(holder) != Some(holder) && !holders.contains_key(&holder)? {
                let queue = GarbageQueue::ReleasedHolds;
                self.copies.enqueue_item(shard, queue, &encode(&holder), &holder)?;
            }
        }
        for row in self.copies.iterate_table::<InodeRecord>(shard, Prefix::Inode) {
            let inode = row?.2.inode;
            for extent in inode.extents.iter().flatten() {
                self.add_extent(inode.id, extent, copy_holders, &mut inodes)?;
            }
        }
        for row in self.copies.iterate_table::<VersionedExtent>(shard, Prefix::Extent) {
            let (_, key, row) = row?;
            let inode = InodeId(parse_key::<1>(&key)?.0[0]);
            self.add_extent(inode, &row.extent, copy_holders, &mut extents)?;
        }
        for row in self.copies.iterate_table::<Stripe>(shard, Prefix::MoveRecords) {
            let record = row?.2;
            extents.append_reference(record.id, &Reference::Extent(record.length))?;
        }
        for prefix in [Prefix::RetainedStripes, Prefix::DeletableStripes, Prefix::BackupStripes] {
            for row in self.copies.iterate_table::<Stripe>(shard, prefix) {
                let (_, key, stripe) = row?;
                garbage.append_reference(stripe.id, &Reference::Garbage(shard, key))?;
            }
        }
        Ok(())
    }

    /// Gives each attachment a pin and an image, which is empty if it was lost. Returns all images.
    fn write_pins(&self) -> Result<ScratchMap<ImageId>> {
        let (copies, mut images) = (&self.copies, self.scratch.create_map());
        copies.delete_prefix(Prefix::ImagePins)?;
        for row in copies.list_records(Prefix::UnusedImages) {
            if let (shard, key, ImageResource::Image(_)) = row? {
                copies.delete_key(shard, key)?;
            }
        }
        for row in copies.list_records(Prefix::Attachments) {
            let (shard, key, Attachment { image, .. }) = row?;
            let pin_key =
                build_encoded_key(Prefix::ImagePins, (image, decode::<PinId>(&key[1..])?));
            copies.put_record(image.shard, pin_key, &shard)?;
            let image_key = build_encoded_key(Prefix::Images, image);
            let mut state: ImageState =
                copies.find_record(image.shard, image_key.clone())?.unwrap_or_default();
            state.extents.get_or_insert_default();
            copies.put_record(image.shard, image_key, &state)?;
            images.insert(&image, &())?;
        }
        images.flush()?;
        for row in copies.list_records::<ImageState>(Prefix::Images) {
            let (shard, key, _) = row?;
            let image = decode(&key[1..])?;
            if !images.contains_key(&image)? {
                let resource = ImageResource::Image(image);
                let queue = GarbageQueue::UnusedImages;
                copies.enqueue_item(shard, queue, &encode(&resource), &resource)?;
                images.insert(&image, &())?;
            }
        }
        Ok(images)
    }

    fn add_extent(
        &self,
        inode: InodeId,
        extent: &Extent,
        copy_holders: &CopyHolders,
        writer: &mut ReferenceWriter<'_>,
    ) -> Result<()> {
        let ExtentData::Stripe { stripe, length, .. } = extent.data else { return Ok(()) };
        if stripe.id.shard == inode.get_shard() {
            return writer.append_reference(stripe.id, &Reference::Extent(length));
        }
        self.copies.get_shard(stripe.id.shard)?;
        let mut holders = Vec::new();
        if let Some(batch) = self.copies.find_inode(inode)?.and_then(|record| record.batch) {
            let key = build_encoded_key(Prefix::Attachments, batch.attachment);
            let attachment: Option<Attachment> = self.copies.find_record(inode.get_shard(), key)?;
            holders.extend(attachment.map(|attachment| attachment.image));
        }
        for row in copy_holders.iterate_prefix(&(inode, stripe.id.shard)) {
            let ((_, _, holder), ()) = row?;
            holders.push(holder);
        }
        writer.append_reference(stripe.id, &Reference::RemoteExtent(stripe, holders))
    }

    /// No count falls to 0 here, so only the ordinary, confirmed path deletes a stripe (I5).
    fn repair_stripe(
        &self,
        id: StripeId,
        references: impl Iterator<Item = Reference>,
    ) -> Result<()> {
        let (mut count, mut holders) = (None, BTreeSet::new());
        for reference in references {
            let length = match reference {
                Reference::Hold(holder, length) => {
                    holders.insert(holder);
                    length
                }
                Reference::Extent(length) => length,
                Reference::RemoteExtent(stripe, candidates) => {
                    let has_hold = candidates.iter().any(|holder| holders.contains(holder));
                    let Some(holder) = candidates.last().filter(|_| !has_hold) else { continue };
                    self.add_hold(*holder, stripe)?;
                    holders.insert(*holder);
                    stripe.length
                }
                Reference::Garbage(shard, key) => {
                    if count.is_some() {
                        self.copies.delete_key(shard, key)?;
                    }
                    continue;
                }
            };
            *count.get_or_insert(0) += u64::from(length);
        }
        count.map_or(Ok(()), |count| self.write_count(id, count))
    }

    fn write_count(&self, stripe: StripeId, count: u64) -> Result<()> {
        let key = build_stripe_key(stripe);
        let stored = self.copies.find_value(stripe.shard, key.clone())?;
        let stored = stored.map(|value| decode_stripe_count(&key, &value));
        let (stored_count, marker_index) = stored.transpose()?.unwrap_or_default();
        if stored_count == Some(count) {
            return Ok(());
        }
        let mut value = encode_count(&key, count);
        value.extend(marker_index.iter().flat_map(encode));
        self.copies.set_value(stripe.shard, key.into(), Some(value.into()))
    }
}
