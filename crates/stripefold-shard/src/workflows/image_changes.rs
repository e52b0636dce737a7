//! The operations on images, whose pins and holds are in several shards.

use std::ops::Bound;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{ImageChange, ImageId, PinId, validate_extents};
use stripefold_protocol::{
    Errno, Error, MAX_FILE_SIZE, Result, SessionId, ShardId, Stripe, encode,
};

use crate::applier::Applier;
use crate::namespace::placement;
use crate::namespace::usage::snapshot_charges;
use crate::records::garbage_queues;
use crate::records::garbage_queues::{GarbageItem, GarbageQueue, ImageResource};
use crate::records::keys::{Prefix, build_encoded_key};
use crate::records::reader::Reader;
use crate::trees::attachments::NewAttachment;
use crate::trees::images::{ImageState, check_batch_length};
use crate::trees::{attachments, images};
use crate::workflows::steps::{Step, StepValue};
use crate::workflows::transactions::{Execution, WorkflowResult};
use crate::workflows::{Workflow, shared_extents, transactions};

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
    pub(crate) fn list_images(&self) -> Vec<ImageId> {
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

pub(crate) fn change_image(
    applier: &mut Applier,
    session: SessionId,
    image: ImageId,
    change: ImageChange,
) -> Result<Option<Workflow>> {
    if (image.shard, image.session) != (applier.state.id, session) {
        return Err(Error::Invalid(format!("image {image} belongs to another session")));
    }
    let key = build_encoded_key(Prefix::Images, image);
    let state: Option<ImageState> = applier.get_reader().store.get_record(&key)?;
    let is_open = applier.state.images.is_open(image);
    match (change, state) {
        (ImageChange::Release, _) => images::close_image(applier, image)?,
        (ImageChange::Begin, None) => {
            applier.state.images.open_image(applier.store, image)?;
            applier.store.put_new(key, encode(&ImageState::default()));
        }
        (ImageChange::CommitStripes(stripes), _) if is_open => {
            images::commit_image_stripes(applier, image, check_batch_length(stripes)?)?;
        }
        (ImageChange::HoldStripes(stripes), _) if is_open => {
            let (stripes, pin) = (check_batch_length(stripes)?, images::create_pin_id(applier));
            for stripe in &stripes {
                stripe.validate().and(placement::validate_shard(applier, stripe.id.shard))?;
            }
            return Ok(Some(Workflow::Image(ImageWorkflow::HoldStripes { image, pin, stripes })));
        }
        (ImageChange::Seal(extents), Some(ImageState { extents: None })) if is_open => {
            validate_extents(&extents, 0..MAX_FILE_SIZE)?;
            let extents = Some(check_batch_length(extents)?);
            applier.store.put(key, encode(&ImageState { extents }));
        }
        _ => return Err(Error::Invalid(format!("image {image} is sealed or not open"))),
    }
    Ok(None)
}

pub(crate) fn execute_image_step(applier: &mut Applier, step: ImageStep) -> Result<StepValue> {
    match step {
        ImageStep::Pin { image, pin, shard } => {
            if !applier.get_reader().is_in_use(ImageResource::Image(image))? {
                return Err(Errno::Stale.into());
            }
            applier
                .store
                .put_new(build_encoded_key(Prefix::ImagePins, (image, pin)), encode(&shard));
            snapshot_charges::update_snapshot_charge(applier, |_, other_image| {
                other_image == image
            })?;
        }
        ImageStep::Unpin { image, pin } => {
            applier.store.delete(build_encoded_key(Prefix::ImagePins, (image, pin)));
            snapshot_charges::update_snapshot_charge(applier, |_, other_image| {
                other_image == image
            })?;
            images::enqueue_if_unused(applier, ImageResource::Image(image))?;
        }
        ImageStep::HoldStripes { image, stripes } => {
            images::hold_stripes(applier, image, &stripes)?.then_some(()).ok_or(Errno::Stale)?;
        }
        ImageStep::ReleaseHolds(image) => {
            garbage_queues::enqueue_item(
                applier,
                GarbageQueue::ReleasedHolds,
                &encode(&image),
                &image,
            );
        }
        ImageStep::Attach(attachment) => {
            return attachments::create_attachment(applier, *attachment).map(StepValue::Entry);
        }
    }
    Ok(StepValue::None)
}

/// Each item is paired with whether a majority has confirmed that it is unused.
pub(crate) fn release_images(
    applier: &mut Applier,
    items: Vec<(GarbageItem<ImageResource>, bool)>,
) -> Result<()> {
    let mut steps = Vec::new();
    for (item, is_confirmed) in items {
        if !garbage_queues::dequeue_item(applier, &item, &encode(&item.value))? {
            continue;
        }
        match item.value {
            resource if !is_confirmed => images::enqueue_if_unused(applier, resource)?,
            ImageResource::Copies(inode, index) => {
                shared_extents::release_copies(applier, (inode, index), &mut steps)?
            }
            ImageResource::Attachment(pin) => {
                let image = attachments::remove_attachment(applier, pin)?;
                steps.extend(image.map(|image| (image.shard, ImageStep::Unpin { image, pin })));
            }
            ImageResource::Image(image) => {
                let key = build_encoded_key(Prefix::Images, image);
                if applier.store.get(&key)?.is_some() {
                    applier.store.delete(key);
                    let shards = (0..applier.state.get_configuration().shard_count).map(ShardId);
                    steps.extend(shards.map(|shard| (shard, ImageStep::ReleaseHolds(image))));
                }
            }
        }
    }
    transactions::start_transaction(applier, None, Workflow::Image(ImageWorkflow::Notify(steps)))
        .map(drop)
}

impl Reader<'_> {
    /// True while the deletion of a tree or the release of an image can add garbage to any shard.
    pub fn has_pending_releases(&self) -> Result<bool> {
        let has_items = |queue: GarbageQueue| {
            self.store.has_keys(&queue.build_key(0, &[]), &queue.build_key(u64::MAX, &[]))
        };
        let is_release = |workflow: &Workflow| {
            matches!(workflow, Workflow::DropLinks(_) | Workflow::Image(ImageWorkflow::Notify(_)))
        };
        let mut transactions = self.state.transactions.get_running().values();
        Ok(self.state.list_detached_directories(Bound::Unbounded).next().is_some()
            || transactions.any(|transaction| is_release(transaction.get_workflow()))
            || self.has_garbage()
                && !self.state.needs_repair()
                && (has_items(GarbageQueue::UnusedImages)?
                    || has_items(GarbageQueue::ReleasedHolds)?))
    }
}

impl Execution<'_, '_> {
    /// The pin is removed again if the workflow fails.
    pub(crate) fn pin_image(
        &mut self,
        image: ImageId,
        pin: PinId,
        shard: ShardId,
    ) -> WorkflowResult {
        self.run_step(image.shard, Step::Image(ImageStep::Pin { image, pin, shard }))?;
        self.undo_steps.push((image.shard, Step::Image(ImageStep::Unpin { image, pin })));
        Ok(())
    }

    pub(crate) fn run_image_workflow(&mut self, workflow: ImageWorkflow) -> WorkflowResult {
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
