//! The lifetime of images. See docs/design/trees.md.
//!
//! An image *holds* each of its stripes in the stripe's shard. Its home shard has its *pins*: the
//! session that builds it, and a key per attachment. An image without pins never gets one again.

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{ImageId, PinId};
use stripefold_protocol::metadata::MAX_BATCH_LENGTH;
use stripefold_protocol::{Errno, Error, Extent, ExtentData, Result, SessionId, Stripe, encode};
use stripefold_raft::GroupStore;

use crate::applier::Applier;
use crate::data::stripes::ReferenceChanges;
use crate::data::{commits, stripes};
use crate::namespace::usage::retention;
use crate::records::garbage_queues;
use crate::records::garbage_queues::{GarbageItem, GarbageQueue, ImageResource};
use crate::records::keys::{Prefix, build_encoded_end, build_encoded_key};
use crate::records::reader::Reader;
use crate::records::store::define_tables;

/// Images that are being built, per shard.
const MAX_OPEN_IMAGE_COUNT: usize = 65_536;
/// Limits the time for which one entry occupies the state machine.
const MAX_PURGED_HOLD_COUNT: usize = 1024;

#[derive(Default, Serialize, Deserialize)]
pub struct ImageState {
    /// The content, once the image is sealed.
    pub extents: Option<Vec<Extent>>,
}

define_tables! {
    pub struct Images {
        /// The images that their sessions still pin.
        open_images: Table<ImageId, ()> = OpenImages,
    }
}

impl Images {
    pub(crate) fn is_open(&self, image: ImageId) -> bool {
        self.open_images.contains_key(&image)
    }

    pub(crate) fn open_image(&mut self, store: &mut GroupStore, image: ImageId) -> Result<()> {
        if self.open_images.len() >= MAX_OPEN_IMAGE_COUNT {
            return Err(Errno::Busy.into());
        }
        self.open_images.insert(store, image, ());
        Ok(())
    }
}

impl Reader<'_> {
    pub fn get_image_extents(&self, image: ImageId) -> Result<Vec<Extent>> {
        let state: Option<ImageState> =
            self.store.get_record(&build_encoded_key(Prefix::Images, image))?;
        state.and_then(|state| state.extents).ok_or(Errno::Stale.into())
    }

    /// This replica's view. Only a majority proves that `resource` is unused (I10).
    pub fn is_in_use(&self, resource: ImageResource) -> Result<bool> {
        let start = match resource {
            ImageResource::Image(image) if self.state.images.open_images.contains_key(&image) => {
                return Ok(true);
            }
            ImageResource::Image(image) => build_encoded_key(Prefix::ImagePins, image),
            ImageResource::Copies(inode, index) => return self.has_copies(inode, index),
            ImageResource::Attachment(pin) => build_encoded_key(Prefix::InodeBatches, pin),
        };
        self.store.has_keys(&start, &build_encoded_end(&start))
    }
}

/// An entry creates at most one pin.
pub(crate) fn create_pin_id(applier: &Applier) -> PinId {
    PinId { shard: applier.state.id, index: applier.index }
}

pub(crate) fn commit_image_stripes(
    applier: &mut Applier,
    image: ImageId,
    stripes: Vec<Stripe>,
) -> Result<()> {
    let mut references = ReferenceChanges::default();
    for &stripe in &stripes {
        let data = ExtentData::Stripe { stripe, offset: 0, length: stripe.length };
        commits::validate_data(applier, image.session, &data, &mut references)?;
    }
    stripes.into_iter().try_for_each(|stripe| add_hold(applier, image, stripe, &mut references))?;
    stripes::apply_references(applier, references, GarbageQueue::RetainedStripes)
}

/// Holds those of this shard's `stripes` that are referenced. Returns false if there are others.
pub(crate) fn hold_stripes(
    applier: &mut Applier,
    image: ImageId,
    stripes: &[Stripe],
) -> Result<bool> {
    let (mut references, mut has_held_all) = (ReferenceChanges::default(), true);
    for &stripe in stripes {
        match applier.get_reader().check_stripe_referenced(stripe.id) {
            Err(Error::Posix(Errno::Stale)) => has_held_all = false,
            result => result.and_then(|()| add_hold(applier, image, stripe, &mut references))?,
        }
    }
    stripes::apply_references(applier, references, GarbageQueue::RetainedStripes)
        .map(|()| has_held_all)
}

/// A hold counts as a reference to every byte, so a held pack is not compacted.
fn add_hold(
    applier: &mut Applier,
    image: ImageId,
    stripe: Stripe,
    references: &mut ReferenceChanges,
) -> Result<()> {
    let key = build_encoded_key(Prefix::StripeHolds, (image, stripe.id));
    if applier.store.get(&key)?.is_none() {
        applier.store.put_new(key, encode(&stripe));
        references.add_bytes(stripe, stripe.length.into());
    }
    Ok(())
}

/// Removes the pins of a session that has ended.
pub(crate) fn close_session_images(applier: &mut Applier, session: SessionId) -> Result<()> {
    let images = applier.state.images.open_images.find_keys(|image, ()| image.session == session);
    images.into_iter().try_for_each(|image| close_image(applier, image))
}

pub(crate) fn close_image(applier: &mut Applier, image: ImageId) -> Result<()> {
    match applier.state.images.open_images.remove(applier.store, image) {
        Some(()) => enqueue_if_unused(applier, ImageResource::Image(image)),
        None => Ok(()),
    }
}

pub(crate) fn enqueue_if_unused(applier: &mut Applier, resource: ImageResource) -> Result<()> {
    if !applier.get_reader().is_in_use(resource)? {
        garbage_queues::enqueue_item(
            applier,
            GarbageQueue::UnusedImages,
            &encode(&resource),
            &resource,
        );
    }
    Ok(())
}

/// Drops the holds of the images in order. Those that exceed the budget stay in the queue.
pub(crate) fn purge_holds(applier: &mut Applier, items: Vec<GarbageItem<ImageId>>) -> Result<()> {
    let (mut references, mut budget) = (ReferenceChanges::default(), MAX_PURGED_HOLD_COUNT);
    for item in items {
        let start = build_encoded_key(Prefix::StripeHolds, item.value);
        let mut holds = Vec::new();
        let add_hold = |key: &[u8], stripe: Stripe| {
            holds.push((key.to_vec(), stripe));
            Ok(holds.len() < budget)
        };
        applier.get_reader().store.scan_records(&start, &build_encoded_end(&start), add_hold)?;
        budget -= holds.len();
        retention::remove_hold_charges(applier, item.value, &holds, budget > 0)?;
        for (key, stripe) in holds {
            applier.store.delete(key);
            references.add_bytes(stripe, -i64::from(stripe.length));
        }
        if budget == 0 {
            break;
        }
        garbage_queues::dequeue_item(applier, &item, &encode(&item.value))?;
    }
    stripes::apply_references(applier, references, GarbageQueue::RetainedStripes)
}

pub(crate) fn check_batch_length<T>(items: Vec<T>) -> Result<Vec<T>> {
    match items.len() {
        ..=MAX_BATCH_LENGTH => Ok(items),
        length => Err(Error::Invalid(format!(
            "image change has {length} items, but the limit is {MAX_BATCH_LENGTH}"
        ))),
    }
}
