//! The lifetime of images. See docs/design/trees.md.
//!
//! An image *holds* each of its stripes in the stripe's shard. Its home shard has its *pins*: the
//! session that builds it, and a key per attachment. An image without pins never gets one again.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{ImageChange, ImageId, PinId, validate_extents};
use stripefold_protocol::metadata::MAX_BATCH_LENGTH;
use stripefold_protocol::{
    Errno, Error, Extent, ExtentData, MAX_FILE_SIZE, Result, SessionId, ShardId, Stripe, encode,
};

use super::attachments::NewAttachment;
use super::keys::{Prefix, build_key};
use super::stripes::ReferenceChanges;
use super::transactions::{Execution, WorkflowResult};
use super::workflows::Workflow;
use super::{Applier, GarbageItem, GarbageQueue, Reader, Step, StepValue};
use crate::store::define_tables;

/// Images that are being built, per shard.
const MAX_OPEN_IMAGE_COUNT: usize = 65_536;
/// Limits the time for which one entry occupies the state machine.
const MAX_PURGED_HOLD_COUNT: usize = 1024;

#[derive(Default, Serialize, Deserialize)]
pub struct ImageState {
    /// The content, once the image is sealed.
    pub extents: Option<Vec<Extent>>,
}

/// Something that is in use as long as it has a reference key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ImageResource {
    Image(ImageId),
    Attachment(PinId),
    /// The copies into a file since this log index. They are in use while its inode names them.
    Copies(stripefold_protocol::InodeId, u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ImageStep {
    /// `shard` is where the pin's attachment will be.
    Pin {
        image: ImageId,
        pin: PinId,
        shard: ShardId,
    },
    Unpin {
        image: ImageId,
        pin: PinId,
    },
    HoldStripes {
        image: ImageId,
        stripes: Vec<Stripe>,
    },
    ReleaseHolds(ImageId),
    /// Returns the entry of the root.
    Attach(Box<NewAttachment>),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum ImageWorkflow {
    /// `pin` keeps a release of the holds from overtaking them.
    HoldStripes { image: ImageId, pin: PinId, stripes: Vec<Stripe> },
    /// Steps that cannot fail.
    Notify(Vec<(ShardId, ImageStep)>),
}

impl Workflow {
    /// The images whose pins or holds are incomplete while the workflow runs.
    pub(super) fn list_images(&self) -> Vec<ImageId> {
        let find_image = |(_, step): &(ShardId, ImageStep)| match step {
            ImageStep::Unpin { image, .. } | ImageStep::ReleaseHolds(image) => Some(*image),
            _ => None,
        };
        match self {
            Self::ShareExtents(copy) => vec![copy.holder],
            Self::AttachImage { attachment, .. } => vec![attachment.tree.image],
            Self::CreateTemporaryTree(creation) => creation.to_workflow().list_images(),
            Self::Image(ImageWorkflow::HoldStripes { image, .. }) => vec![*image],
            Self::Image(ImageWorkflow::Notify(steps)) => {
                steps.iter().filter_map(find_image).collect()
            }
            _ => Vec::new(),
        }
    }
}

/// No encoding is a prefix of another one, so keys with the same leading `fields` are contiguous.
pub(super) fn build_encoded_key(prefix: Prefix, fields: impl Serialize) -> Vec<u8> {
    build_key(prefix, &[], &encode(&fields))
}

/// Greater than any key that continues `key` with an encoded integer.
pub(super) fn build_encoded_end(key: &[u8]) -> Vec<u8> {
    [key, &[u8::MAX; 10]].concat()
}

define_tables! {
    pub struct Images {
        /// The images that their sessions still pin.
        open_images: Table<ImageId, ()> = OpenImages,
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

impl Applier<'_> {
    /// An entry creates at most one pin.
    pub(super) fn create_pin_id(&self) -> PinId {
        PinId { shard: self.state.id, index: self.index }
    }

    pub(super) fn change_image(
        &mut self,
        session: SessionId,
        image: ImageId,
        change: ImageChange,
    ) -> Result<Option<Workflow>> {
        if (image.shard, image.session) != (self.state.id, session) {
            return Err(Error::Invalid(format!("image {image} belongs to another session")));
        }
        let key = build_encoded_key(Prefix::Images, image);
        let state: Option<ImageState> = self.get_reader().store.get_record(&key)?;
        let is_open = self.state.images.open_images.contains_key(&image);
        match (change, state) {
            (ImageChange::Release, _) => self.close_image(image)?,
            (ImageChange::Begin, None)
                if self.state.images.open_images.len() < MAX_OPEN_IMAGE_COUNT =>
            {
                self.state.images.open_images.insert(self.store, image, ());
                self.store.put_new(key, encode(&ImageState::default()));
            }
            (ImageChange::Begin, None) => return Err(Errno::Busy.into()),
            (ImageChange::CommitStripes(stripes), _) if is_open => {
                self.commit_image_stripes(image, check_batch_length(stripes)?)?;
            }
            (ImageChange::HoldStripes(stripes), _) if is_open => {
                let (stripes, pin) = (check_batch_length(stripes)?, self.create_pin_id());
                for stripe in &stripes {
                    stripe.validate().and(self.validate_shard(stripe.id.shard))?;
                }
                return Ok(Some(Workflow::Image(ImageWorkflow::HoldStripes {
                    image,
                    pin,
                    stripes,
                })));
            }
            (ImageChange::Seal(extents), Some(ImageState { extents: None })) if is_open => {
                validate_extents(&extents, 0..MAX_FILE_SIZE)?;
                let extents = Some(check_batch_length(extents)?);
                self.store.put(key, encode(&ImageState { extents }));
            }
            _ => return Err(Error::Invalid(format!("image {image} is sealed or not open"))),
        }
        Ok(None)
    }

    fn commit_image_stripes(&mut self, image: ImageId, stripes: Vec<Stripe>) -> Result<()> {
        let mut references = ReferenceChanges::default();
        for &stripe in &stripes {
            let data = ExtentData::Stripe { stripe, offset: 0, length: stripe.length };
            self.validate_data(image.session, &data, &mut references)?;
        }
        stripes.into_iter().try_for_each(|stripe| self.add_hold(image, stripe, &mut references))?;
        self.apply_references(references, GarbageQueue::RetainedStripes)
    }

    /// Holds those of this shard's `stripes` that are referenced. Returns false if there are others.
    pub(super) fn hold_stripes(&mut self, image: ImageId, stripes: &[Stripe]) -> Result<bool> {
        let (mut references, mut has_held_all) = (ReferenceChanges::default(), true);
        for &stripe in stripes {
            match self.get_reader().check_stripe_referenced(stripe.id) {
                Err(Error::Posix(Errno::Stale)) => has_held_all = false,
                result => result.and_then(|()| self.add_hold(image, stripe, &mut references))?,
            }
        }
        self.apply_references(references, GarbageQueue::RetainedStripes).map(|()| has_held_all)
    }

    /// A hold counts as a reference to every byte, so a held pack is not compacted.
    fn add_hold(
        &mut self,
        image: ImageId,
        stripe: Stripe,
        references: &mut ReferenceChanges,
    ) -> Result<()> {
        let key = build_encoded_key(Prefix::StripeHolds, (image, stripe.id));
        if self.store.get(&key)?.is_none() {
            self.store.put_new(key, encode(&stripe));
            references.add_bytes(stripe, stripe.length.into());
        }
        Ok(())
    }

    /// Removes the pins of a session that has ended.
    pub(super) fn close_session_images(&mut self, session: SessionId) -> Result<()> {
        let images = self.state.images.open_images.find_keys(|image, ()| image.session == session);
        images.into_iter().try_for_each(|image| self.close_image(image))
    }

    fn close_image(&mut self, image: ImageId) -> Result<()> {
        match self.state.images.open_images.remove(self.store, image) {
            Some(()) => self.enqueue_if_unused(ImageResource::Image(image)),
            None => Ok(()),
        }
    }

    pub(super) fn enqueue_if_unused(&mut self, resource: ImageResource) -> Result<()> {
        if !self.get_reader().is_in_use(resource)? {
            self.enqueue(GarbageQueue::UnusedImages, &encode(&resource), &resource);
        }
        Ok(())
    }

    pub(super) fn execute_image_step(&mut self, step: ImageStep) -> Result<StepValue> {
        match step {
            ImageStep::Pin { image, pin, shard } => {
                if !self.get_reader().is_in_use(ImageResource::Image(image))? {
                    return Err(Errno::Stale.into());
                }
                self.store
                    .put_new(build_encoded_key(Prefix::ImagePins, (image, pin)), encode(&shard));
                self.update_snapshot_charge(|_, other_image| other_image == image)?;
            }
            ImageStep::Unpin { image, pin } => {
                self.store.delete(build_encoded_key(Prefix::ImagePins, (image, pin)));
                self.update_snapshot_charge(|_, other_image| other_image == image)?;
                self.enqueue_if_unused(ImageResource::Image(image))?;
            }
            ImageStep::HoldStripes { image, stripes } => {
                self.hold_stripes(image, &stripes)?.then_some(()).ok_or(Errno::Stale)?;
            }
            ImageStep::ReleaseHolds(image) => {
                self.enqueue(GarbageQueue::ReleasedHolds, &encode(&image), &image);
            }
            ImageStep::Attach(attachment) => {
                return self.create_attachment(*attachment).map(StepValue::Entry);
            }
        }
        Ok(StepValue::None)
    }

    /// Each item is paired with whether a majority has confirmed that it is unused.
    pub(super) fn release_images(
        &mut self,
        items: Vec<(GarbageItem<ImageResource>, bool)>,
    ) -> Result<()> {
        let mut steps = Vec::new();
        for (item, is_confirmed) in items {
            if !self.dequeue(&item, &encode(&item.value))? {
                continue;
            }
            match item.value {
                resource if !is_confirmed => self.enqueue_if_unused(resource)?,
                ImageResource::Copies(inode, index) => {
                    self.release_copies((inode, index), &mut steps)?
                }
                ImageResource::Attachment(pin) => {
                    let image = self.remove_attachment(pin)?;
                    steps.extend(image.map(|image| (image.shard, ImageStep::Unpin { image, pin })));
                }
                ImageResource::Image(image) => {
                    let key = build_encoded_key(Prefix::Images, image);
                    if self.store.get(&key)?.is_some() {
                        self.store.delete(key);
                        let shards = (0..self.state.get_configuration().shard_count).map(ShardId);
                        steps.extend(shards.map(|shard| (shard, ImageStep::ReleaseHolds(image))));
                    }
                }
            }
        }
        self.start_transaction(None, Workflow::Image(ImageWorkflow::Notify(steps))).map(drop)
    }

    /// Drops the holds of the images in order. Those that exceed the budget stay in the queue.
    pub(super) fn purge_holds(&mut self, items: Vec<GarbageItem<ImageId>>) -> Result<()> {
        let (mut references, mut budget) = (ReferenceChanges::default(), MAX_PURGED_HOLD_COUNT);
        for item in items {
            let start = build_encoded_key(Prefix::StripeHolds, item.value);
            let mut holds = Vec::new();
            let add_hold = |key: &[u8], stripe: Stripe| {
                holds.push((key.to_vec(), stripe));
                Ok(holds.len() < budget)
            };
            self.get_reader().store.scan_records(&start, &build_encoded_end(&start), add_hold)?;
            budget -= holds.len();
            self.remove_hold_charges(item.value, &holds, budget > 0)?;
            for (key, stripe) in holds {
                self.store.delete(key);
                references.add_bytes(stripe, -i64::from(stripe.length));
            }
            if budget == 0 {
                break;
            }
            self.dequeue(&item, &encode(&item.value))?;
        }
        self.apply_references(references, GarbageQueue::RetainedStripes)
    }
}

impl Execution<'_, '_> {
    /// The pin is removed again if the workflow fails.
    pub(super) fn pin_image(
        &mut self,
        image: ImageId,
        pin: PinId,
        shard: ShardId,
    ) -> WorkflowResult {
        self.run_step(image.shard, Step::Image(ImageStep::Pin { image, pin, shard }))?;
        self.undo_steps.push((image.shard, Step::Image(ImageStep::Unpin { image, pin })));
        Ok(())
    }

    pub(super) fn run_image_workflow(&mut self, workflow: ImageWorkflow) -> WorkflowResult {
        let steps = match workflow {
            ImageWorkflow::Notify(steps) => steps,
            ImageWorkflow::HoldStripes { image, pin, stripes } => {
                self.pin_image(image, pin, image.shard)?;
                let mut batches = BTreeMap::<_, Vec<_>>::new();
                for stripe in stripes {
                    batches.entry(stripe.id.shard).or_default().push(stripe);
                }
                let create_step =
                    |(shard, stripes)| (shard, ImageStep::HoldStripes { image, stripes });
                batches.into_iter().map(create_step).collect()
            }
        };
        self.run_steps(
            steps.into_iter().map(|(shard, step)| (shard, Step::Image(step))).collect(),
        )?;
        self.release_locks()
    }
}

fn check_batch_length<T>(items: Vec<T>) -> Result<Vec<T>> {
    match items.len() {
        ..=MAX_BATCH_LENGTH => Ok(items),
        length => Err(Error::Invalid(format!(
            "image change has {length} items, but the limit is {MAX_BATCH_LENGTH}"
        ))),
    }
}
