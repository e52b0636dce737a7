//! Recomputes every reference count of a cluster, and checks the chain from an extent to its stripe:
//! inode batch, attachment, pin, image and hold. It needs an admin certificate.
//!
//! The scan is no snapshot. In a cluster that is in use, only an error that repeats is real.

use std::fmt::Debug;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{ImageId, InodeBatch, PinId, ReferenceRow, ScanReferences};
use stripefold_protocol::{Error, Extent, InodeId, Result, ShardId, Stripe, StripeId};
use stripefold_rpc::ClusterClient;
use stripefold_scratch::{Rows, Scratch, ScratchMap, ShardedMap};

use crate::{ImageReader, PackStore};

const MAX_CONCURRENT_SCAN_COUNT: usize = 32;

#[derive(Debug)]
pub struct ReferenceAudit {
    pub errors: ScratchMap<String>,
    /// The attached images whose content cannot be read, each with the error.
    pub unreadable_images: ScratchMap<ImageId, String>,
    /// A listing would materialize them.
    pub lazy_directories: ScratchMap<InodeId>,
    /// The names that files have in lazy directories.
    pub pending_link_counts: ShardedMap<InodeId, u32>,
    pub holds: ScratchMap<(ImageId, StripeId), Stripe>,
    pub images: ScratchMap<ImageId, Vec<Extent>>,
    pub attachments: ScratchMap<PinId, ImageId>,
    /// The attachment of each materialized inode. Only [`audit_references`] fills it.
    pub materialized_inodes: ScratchMap<InodeId, PinId>,
    attached_images: ScratchMap<ImageId>,
    pins: ScratchMap<(ImageId, PinId)>,
    copies: ScratchMap<ImageId, InodeId>,
    changing_images: ScratchMap<ImageId>,
}

#[derive(Serialize, Deserialize)]
enum Count {
    Stored(Option<u64>),
    Reference(u32),
}

type Counts<K> = ScratchMap<(K, u64), Count>;

type StripeCounts = ShardedMap<(StripeId, u64), Count>;

/// Of the files from images and copies.
struct FileReferences {
    batches: Counts<InodeBatch>,
    /// The attachment of each materialized inode.
    attachments: ScratchMap<InodeId, PinId>,
    /// Those whose stripes belong to another shard.
    remote_extents: ScratchMap<(InodeId, StripeId)>,
}

pub async fn audit_references(
    cluster: &ClusterClient,
    scratch: &Scratch,
) -> Result<ReferenceAudit> {
    let mut audit = ReferenceAudit::read_images(cluster, scratch).await?;
    let files = FileReferences {
        batches: scratch.create_map(),
        attachments: scratch.create_map(),
        remote_extents: scratch.create_map(),
    };
    let state = (scratch.create_sharded_map(cluster.get_map().shard_count), Mutex::new(files));
    let (stripes, files) = scan_shards(cluster, true, state, add_file_row).await?;
    let mut files = files.into_inner();
    audit.check_files(&mut files, &stripes, scratch)?;
    drop(stripes);
    audit.check_pins(&files.batches)?;
    audit.materialized_inodes = files.attachments;
    let reader = ImageReader::new(cluster.clone(), Arc::new(PackStore::new(cluster.clone())));
    for image in audit.attached_images.iterate_keys() {
        let image = image?;
        if let Err(error) = audit.check_content(&reader, image).await? {
            audit.errors.insert(&format!("image {image} is damaged: {error}"), &())?;
        }
    }
    audit.unreadable_images.flush()?;
    audit.errors.flush().map(|()| audit)
}

/// Each shard has a task of its own, so that a runtime can use all its threads.
async fn scan_shards<T: Send + Sync + 'static>(
    cluster: &ClusterClient,
    is_for_files: bool,
    state: T,
    add_row: fn(&T, ShardId, ReferenceRow) -> Result<()>,
) -> Result<T> {
    let state = Arc::new(state);
    let scan_shard = |shard| {
        let (runtime, cluster, state) = (cluster.get_runtime(), cluster.clone(), state.clone());
        runtime.spawn_scoped(async move {
            let mut next = Some(Default::default());
            while let Some(start) = next {
                let deadline = cluster.get_runtime().now() + cluster.get_settings().request_timeout;
                let request = ScanReferences { shard, is_for_files, start };
                let page = cluster.call_leader(shard, &request, deadline).await?.value;
                page.rows.into_iter().try_for_each(|row| add_row(&state, shard, row))?;
                next = page.next;
            }
            drop(state);
            Ok::<_, Error>(())
        })
    };
    let scans = stream::iter(0..cluster.get_map().shard_count).map(ShardId).map(scan_shard);
    scans.buffer_unordered(MAX_CONCURRENT_SCAN_COUNT).try_collect::<()>().await?;
    Ok(Arc::into_inner(state).expect("each task has dropped its reference"))
}

fn add_file_row(
    (stripes, files): &(StripeCounts, Mutex<FileReferences>),
    shard: ShardId,
    row: ReferenceRow,
) -> Result<()> {
    match row {
        ReferenceRow::InodeBatch(id, count) => {
            files.lock().batches.append(id, &Count::Stored(count))
        }
        ReferenceRow::StripeCount(id, count) => stripes.append(id, &Count::Stored(count)),
        ReferenceRow::MaterializedInode { inode, batch, .. } => {
            let mut files = files.lock();
            files.attachments.insert(&inode, &batch.attachment)?;
            files.batches.append(batch, &Count::Reference(1))
        }
        ReferenceRow::Extent { stripe, length, .. } if stripe.shard == shard => {
            stripes.append(stripe, &Count::Reference(length))
        }
        ReferenceRow::Extent { inode, stripe, .. } => {
            files.lock().remote_extents.insert(&(inode, stripe), &())
        }
        _ => Ok(()),
    }
}

fn check_counts<K>(
    rows: Rows<(K, u64), Count>,
    errors: &Mutex<&mut ScratchMap<String>>,
) -> Result<()>
where
    K: Copy + Debug + PartialEq + DeserializeOwned,
{
    rows.visit_groups(|key, counts| {
        let (mut stored, mut actual) = (None, 0);
        for count in counts {
            match count {
                Count::Stored(count) => stored = count,
                Count::Reference(count) => actual += u64::from(count),
            }
        }
        let description = match stored {
            Some(stored) if stored == actual => return Ok(()),
            Some(stored) => format!("reference count {stored}"),
            None => "no valid reference count".into(),
        };
        errors.lock().insert(&format!("{key:?} has {description}, expected {actual}"), &())
    })
}

impl ReferenceAudit {
    /// Checks nothing.
    pub async fn read_images(cluster: &ClusterClient, scratch: &Scratch) -> Result<Self> {
        let audit = Self {
            errors: scratch.create_map(),
            unreadable_images: scratch.create_map(),
            lazy_directories: scratch.create_map(),
            pending_link_counts: scratch.create_sharded_map(cluster.get_map().shard_count),
            holds: scratch.create_map(),
            images: scratch.create_map(),
            attachments: scratch.create_map(),
            materialized_inodes: scratch.create_map(),
            attached_images: scratch.create_map(),
            pins: scratch.create_map(),
            copies: scratch.create_map(),
            changing_images: scratch.create_map(),
        };
        let add_row = |audit: &Mutex<Self>, _, row| audit.lock().add_image_row(row);
        let mut audit = scan_shards(cluster, false, Mutex::new(audit), add_row).await?.into_inner();
        audit.lazy_directories.flush()?;
        audit.pending_link_counts.flush()?;
        audit.holds.flush()?;
        audit.images.flush()?;
        audit.attachments.flush()?;
        audit.attached_images.flush()?;
        audit.pins.flush()?;
        audit.copies.flush()?;
        audit.changing_images.flush().map(|()| audit)
    }

    fn add_image_row(&mut self, row: ReferenceRow) -> Result<()> {
        match row {
            ReferenceRow::Image { image, extents } => self.images.insert(&image, &extents),
            ReferenceRow::ChangingImage(image) => self.changing_images.insert(&image, &()),
            ReferenceRow::Pin(image, pin) => self.pins.insert(&(image, pin), &()),
            ReferenceRow::Attachment(image, pin) => {
                self.attached_images.insert(&image, &())?;
                self.attachments.insert(&pin, &image)
            }
            ReferenceRow::Hold(image, stripe) => self.holds.insert(&(image, stripe.id), &stripe),
            ReferenceRow::Copy(holder, inode) => self.copies.insert(&holder, &inode),
            ReferenceRow::LazyDirectory(id) => self.lazy_directories.insert(&id, &()),
            ReferenceRow::PendingLinks(id, count) => self.pending_link_counts.insert(&id, &count),
            _ => Ok(()),
        }
    }

    fn check_files(
        &mut self,
        files: &mut FileReferences,
        stripes: &StripeCounts,
        scratch: &Scratch,
    ) -> Result<()> {
        let mut copied_stripes = scratch.create_map();
        for row in self.holds.iterate_rows() {
            let ((holder, id), stripe) = row?;
            stripes.append(id, &Count::Reference(stripe.length))?;
            if let Some(inode) = self.copies.get(&holder)? {
                copied_stripes.insert(&(inode, id), &())?;
            } else if !self.images.contains_key(&holder)? {
                self.report_unused(holder, format!("deleted image {holder} still holds stripes"))?;
            }
        }
        copied_stripes.flush()?;
        files.attachments.flush()?;
        files.remote_extents.flush()?;
        for key in files.remote_extents.iterate_keys() {
            let key @ (inode, stripe) = key?;
            if let Some(pin) = files.attachments.get(&inode)?
                && let Some(image) = self.attachments.get(&pin)?
                && self.holds.contains_key(&(image, stripe))?
            {
                continue;
            }
            if !copied_stripes.contains_key(&key)? {
                self.report_error(format!("nothing holds stripe {stripe} for inode {inode}"))?;
            }
        }
        stripes.flush()?;
        files.batches.flush()?;
        let errors = Mutex::new(&mut self.errors);
        stripes.visit_parts(|rows| check_counts(rows, &errors))?;
        check_counts(files.batches.iterate_rows(), &errors)
    }

    fn check_pins(&mut self, batches: &Counts<InodeBatch>) -> Result<()> {
        for key in batches.iterate_keys() {
            let pin = key?.0.attachment;
            if !self.attachments.contains_key(&pin)? {
                self.report_error(format!("{pin:?} has no attachment"))?;
            }
        }
        for row in self.attachments.iterate_rows() {
            let (pin, image) = row?;
            if !self.pins.contains_key(&(image, pin))? {
                self.report_error(format!("image {image} lacks the pin of attachment {pin:?}"))?;
            }
            if !batches.contains_prefix(&pin)? {
                let error = format!("attachment {pin:?} of image {image} has no inodes");
                self.report_unused(image, error)?;
            }
        }
        for key in self.pins.iterate_keys() {
            let (image, pin) = key?;
            if self.attachments.get(&pin)? != Some(image) {
                let error = format!("image {image} has {pin:?} without an attachment");
                self.report_unused(image, error)?;
            }
        }
        for image in self.images.iterate_keys() {
            let image = image?;
            if !self.pins.contains_prefix(&image)? {
                let error = format!("image {image} has no pin and is not being deleted");
                self.report_unused(image, error)?;
            }
        }
        Ok(())
    }

    fn report_error(&mut self, error: String) -> Result<()> {
        self.errors.insert(&error, &())
    }

    /// A record without a user is no error while its image is changing.
    fn report_unused(&mut self, image: ImageId, error: String) -> Result<()> {
        if self.changing_images.contains_key(&image)? { Ok(()) } else { self.report_error(error) }
    }

    /// The inner result is an error unless the image holds every stripe that it refers to.
    async fn check_content(&mut self, reader: &ImageReader, image: ImageId) -> Result<Result<()>> {
        let Some(extents) = self.images.get(&image)? else {
            return Ok(Err(Error::Corrupt("it is deleted".into())));
        };
        let mut hold_result = Ok(());
        let check_stripe = |Stripe { id, .. }| {
            if hold_result.is_ok() && !self.holds.contains_key(&(image, id))? {
                hold_result = Err(Error::Corrupt(format!("it does not hold stripe {id}")));
            }
            Ok(())
        };
        if let Err(error) = visit_image_stripes(reader, image, &extents, check_stripe).await? {
            self.unreadable_images.insert(&image, &error.to_string())?;
        }
        Ok(hold_result)
    }
}

/// Visits the stripes of `extents`, which are the content of `image`, and then those of its files.
/// The outer error is that of `visit_stripe`, and the inner one that of reading the image.
pub async fn visit_image_stripes(
    reader: &ImageReader,
    image: ImageId,
    extents: &[Extent],
    mut visit_stripe: impl FnMut(Stripe) -> Result<()>,
) -> Result<Result<()>> {
    let mut visit_extent = |extent: &Extent| extent.find_stripe().map_or(Ok(()), &mut visit_stripe);
    extents.iter().try_for_each(&mut visit_extent)?;
    let (mut position, length) = (0, extents.last().map_or(0, Extent::get_end));
    let footer = match reader.read_footer(image).await {
        Ok(footer) => footer.unwrap_or_default().1,
        Err(error) => return Ok(Err(error)),
    };
    while position < length {
        let records = match reader.read_records(image, position..length, usize::MAX).await {
            Ok(records) => records,
            Err(error) => return Ok(Err(error)),
        };
        for (range, record) in records {
            if footer.is_record_used(range.start) {
                record.get_extents().iter().try_for_each(&mut visit_extent)?;
            }
            position = range.end;
        }
    }
    Ok(Ok(()))
}
