//! Recomputes every reference count of a cluster, and checks the chain from an extent to its stripe:
//! inode batch, attachment, pin, image and hold. It needs an admin certificate.
//!
//! The scan is no snapshot. In a cluster that is in use, only an error that repeats is real.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::sync::Arc;

use stripefold_protocol::image::{ImageId, InodeBatch, PinId, ReferenceRow, ScanReferences};
use stripefold_protocol::{Error, Extent, ExtentData, InodeId, Result, ShardId, Stripe, StripeId};
use stripefold_rpc::ClusterClient;

use crate::{ImageReader, PackStore};

#[derive(Debug, Default)]
pub struct ReferenceAudit {
    pub errors: BTreeSet<String>,
    /// A listing would materialize them.
    pub lazy_directories: BTreeSet<InodeId>,
    /// The names that files have in lazy directories.
    pub pending_link_counts: BTreeMap<InodeId, u32>,
    pub holds: BTreeMap<(StripeId, ImageId), Stripe>,
    pub images: BTreeMap<ImageId, Vec<Extent>>,
    pub attachments: BTreeMap<PinId, ImageId>,
    pins: BTreeSet<(ImageId, PinId)>,
    copies: BTreeMap<ImageId, InodeId>,
    changing_images: BTreeSet<ImageId>,
    used_attachments: BTreeSet<PinId>,
}

/// For each key, the stored count and the sum of its references.
struct Counts<K>(BTreeMap<K, (Option<u64>, u64)>);

impl<K: Ord + Debug> Counts<K> {
    fn get_count(&mut self, key: K) -> &mut (Option<u64>, u64) {
        self.0.entry(key).or_default()
    }

    fn list_errors(&self) -> impl Iterator<Item = String> {
        let wrong_counts = self.0.iter().filter(|(_, (stored, actual))| *stored != Some(*actual));
        wrong_counts.map(|(key, (stored, actual))| match stored {
            Some(stored) => format!("{key:?} has reference count {stored}, expected {actual}"),
            None => format!("{key:?} has no valid reference count, expected {actual}"),
        })
    }
}

pub async fn audit_references(cluster: &ClusterClient) -> Result<ReferenceAudit> {
    let mut audit = ReferenceAudit::default();
    let shards = (0..cluster.get_map().shard_count).map(ShardId);
    for shard in shards.clone() {
        scan_rows(cluster, shard, false, |row| audit.add_image_row(row)).await?;
    }
    for shard in shards {
        audit.check_files(cluster, shard).await?;
    }
    audit.check_pins();
    let reader = ImageReader::new(cluster.clone(), Arc::new(PackStore::new(cluster.clone())));
    for image in audit.attachments.values().copied().collect::<BTreeSet<_>>() {
        if let Err(error) = audit.check_content(&reader, image).await {
            audit.errors.insert(format!("image {image} is damaged: {error}"));
        }
    }
    Ok(audit)
}

async fn scan_rows(
    cluster: &ClusterClient,
    shard: ShardId,
    is_for_files: bool,
    mut visit_row: impl FnMut(ReferenceRow),
) -> Result<()> {
    let mut next = Some(Default::default());
    while let Some(start) = next {
        let deadline = cluster.get_runtime().now() + cluster.get_settings().request_timeout;
        let request = ScanReferences { shard, is_for_files, start };
        let page = cluster.call_leader(shard, &request, deadline).await?.value;
        page.rows.into_iter().for_each(&mut visit_row);
        next = page.next;
    }
    Ok(())
}

impl ReferenceAudit {
    fn add_image_row(&mut self, row: ReferenceRow) {
        match row {
            ReferenceRow::Image { image, extents } => _ = self.images.insert(image, extents),
            ReferenceRow::ChangingImage(image) => _ = self.changing_images.insert(image),
            ReferenceRow::Pin(image, pin) => _ = self.pins.insert((image, pin)),
            ReferenceRow::Attachment(image, pin) => _ = self.attachments.insert(pin, image),
            ReferenceRow::Hold(image, stripe) => _ = self.holds.insert((stripe.id, image), stripe),
            ReferenceRow::Copy(holder, inode) => _ = self.copies.insert(holder, inode),
            ReferenceRow::LazyDirectory(id) => _ = self.lazy_directories.insert(id),
            ReferenceRow::PendingLinks(id, count) => _ = self.pending_link_counts.insert(id, count),
            _ => {}
        }
    }

    async fn check_files(&mut self, cluster: &ClusterClient, shard: ShardId) -> Result<()> {
        let mut stripes = Counts::<StripeId>(BTreeMap::new());
        let mut batches = Counts::<InodeBatch>(BTreeMap::new());
        for stripe in self.holds.values().filter(|stripe| stripe.id.shard == shard) {
            stripes.get_count(stripe.id).1 += u64::from(stripe.length);
        }
        let copied_stripes: BTreeSet<_> = (self.holds.keys())
            .filter_map(|(stripe, holder)| Some((*self.copies.get(holder)?, *stripe)))
            .collect();
        // The attachments of the last inode, and of those whose extents follow later.
        let (mut last_inode, mut long_inodes) = (None, BTreeMap::new());
        let visit_row = |row| match row {
            ReferenceRow::InodeBatch(batch, count) => batches.get_count(batch).0 = count,
            ReferenceRow::StripeCount(stripe, count) => stripes.get_count(stripe).0 = count,
            ReferenceRow::MaterializedInode { inode, batch, has_extent_keys } => {
                batches.get_count(batch).1 += 1;
                last_inode = Some((inode, batch.attachment));
                long_inodes.extend(last_inode.filter(|_| has_extent_keys));
            }
            ReferenceRow::Extent { stripe, length, .. } if stripe.shard == shard => {
                stripes.get_count(stripe).1 += u64::from(length);
            }
            ReferenceRow::Extent { inode, stripe, .. }
                if copied_stripes.contains(&(inode, stripe)) => {}
            ReferenceRow::Extent { inode, stripe, .. } => {
                let last_pin = last_inode.filter(|(id, _)| *id == inode).map(|(_, pin)| pin);
                let pin = last_pin.or_else(|| long_inodes.get(&inode).copied());
                let image = pin.and_then(|pin| self.attachments.get(&pin));
                if image.is_none_or(|image| !self.holds.contains_key(&(stripe, *image))) {
                    self.errors.insert(format!("nothing holds stripe {stripe} for inode {inode}"));
                }
            }
            _ => {}
        };
        scan_rows(cluster, shard, true, visit_row).await?;
        self.used_attachments.extend(batches.0.keys().map(|batch| batch.attachment));
        self.errors.extend(stripes.list_errors().chain(batches.list_errors()));
        Ok(())
    }

    fn check_pins(&mut self) {
        let mut check = |is_valid: bool, describe_error: &dyn Fn() -> String| {
            self.errors.extend((!is_valid).then(describe_error));
        };
        let is_changing = |image| self.changing_images.contains(image);
        for pin in &self.used_attachments {
            check(self.attachments.contains_key(pin), &|| format!("{pin:?} has no attachment"));
        }
        for (pin, image) in &self.attachments {
            let is_pinned = self.pins.contains(&(*image, *pin));
            check(is_pinned, &|| format!("image {image} lacks the pin of attachment {pin:?}"));
            let is_used = self.used_attachments.contains(pin) || is_changing(image);
            check(is_used, &|| format!("attachment {pin:?} of image {image} has no inodes"));
        }
        for (image, pin) in &self.pins {
            let is_used = self.attachments.get(pin) == Some(image) || is_changing(image);
            check(is_used, &|| format!("image {image} has {pin:?} without an attachment"));
        }
        let pinned_images: BTreeSet<_> = self.pins.iter().map(|(image, _)| image).collect();
        for image in self.images.keys() {
            let is_used = pinned_images.contains(image) || is_changing(image);
            check(is_used, &|| format!("image {image} has no pin and is not being deleted"));
        }
        for (_, image) in self.holds.keys() {
            let is_used = self.images.contains_key(image)
                || self.copies.contains_key(image)
                || is_changing(image);
            check(is_used, &|| format!("deleted image {image} still holds stripes"));
        }
    }

    /// Fails unless the image is readable and holds every stripe that it refers to.
    async fn check_content(&self, reader: &ImageReader, image: ImageId) -> Result<()> {
        let check_extent = |extent: &Extent| match extent.data {
            ExtentData::Stripe { stripe, .. } if !self.holds.contains_key(&(stripe.id, image)) => {
                Err(Error::Corrupt(format!("it does not hold stripe {}", stripe.id)))
            }
            _ => Ok(()),
        };
        let extents = self.images.get(&image).ok_or(Error::Corrupt("it is deleted".into()))?;
        visit_image_extents(reader, image, extents, check_extent).await
    }
}

/// Visits `extents`, which are the content of `image`, and then the extents of its files.
pub async fn visit_image_extents(
    reader: &ImageReader,
    image: ImageId,
    extents: &[Extent],
    mut visit_extent: impl FnMut(&Extent) -> Result<()>,
) -> Result<()> {
    extents.iter().try_for_each(&mut visit_extent)?;
    let (mut position, length) = (0, extents.last().map_or(0, Extent::get_end));
    while position < length {
        for (range, record) in reader.read_records(image, position..length, usize::MAX).await? {
            record.get_extents().iter().try_for_each(&mut visit_extent)?;
            position = range.end;
        }
    }
    Ok(())
}
