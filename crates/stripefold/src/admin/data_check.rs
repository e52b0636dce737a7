//! The part of `fsck` that reads stripes, each once, and names the files that they make unreadable.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{
    FindLazyDirectory, ImageEntry, ImageId, ImageRecord, ImageTarget, LazyDirectory, PinId,
};
use stripefold_protocol::{
    Errno, Error, Extent, Inode, InodeId, Membership, Node, NodeKind, Result, Stripe, StripeId,
};
use stripefold_scratch::{Scratch, ScratchMap, ShardKey, ShardedMap};
use stripefold_stripes::{
    FragmentState, ImageReader, PackStore, ReferenceAudit, StripeHealth, visit_image_stripes,
};

use super::link_check::{LinkChecker, join_path};
use super::reader::{CONCURRENT_REQUEST_COUNT, ClusterReader};
use super::request_pool::RequestPool;
use super::restart_progress_bar;

/// Ordered from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum ExtentDamage {
    /// Readable, and its stripe is decodable once all nodes return.
    Degraded,
    /// Readable from its own fragments, which nothing can rebuild.
    Unprotected,
    Unavailable,
    Lost,
}

/// The bytes of a file by the damage of their extents.
type FileDamage = BTreeMap<ExtentDamage, u64>;
/// By stripe, inode and offset. Each extent is followed by the size of its file.
type Extents = ShardedMap<(StripeId, InodeId, u64), (Extent, u64)>;

pub struct DataCheck<'a> {
    reader: &'a ClusterReader<'a>,
    pool: &'a RequestPool,
    scratch: &'a Scratch,
    shard_count: u16,
    /// Otherwise it finds only the images whose records are unreadable.
    should_read_stripes: bool,
    image_reader: ImageReader,
    extents: Extents,
    healths: ShardedMap<StripeId, StripeHealth>,
    /// Those that were still referenced after they had been read.
    degraded_stripes: Mutex<ScratchMap<StripeId>>,
    unreadable_images: Mutex<ScratchMap<ImageId>>,
    /// Those whose records stay unreadable even if every node returns.
    lost_images: Mutex<ScratchMap<ImageId>>,
    /// Those that were reported as damaged.
    damaged_images: Mutex<ScratchMap<ImageId>>,
    pub has_finding: AtomicBool,
    progress: &'a ProgressBar,
    pub unreadable_file_count: AtomicU64,
}

impl<'a> DataCheck<'a> {
    pub fn new(
        reader: &'a ClusterReader<'a>,
        pool: &'a RequestPool,
        scratch: &'a Scratch,
        progress: &'a ProgressBar,
        should_read_stripes: bool,
    ) -> Self {
        let shard_count = reader.cluster.get_map().shard_count;
        let store = Arc::new(PackStore::new(reader.cluster.clone()));
        Self {
            reader,
            pool,
            scratch,
            shard_count,
            should_read_stripes,
            image_reader: ImageReader::new(reader.cluster.clone(), store),
            extents: scratch.create_sharded_map(shard_count),
            healths: scratch.create_sharded_map(shard_count),
            degraded_stripes: scratch.create_map().into(),
            unreadable_images: scratch.create_map().into(),
            lost_images: scratch.create_map().into(),
            damaged_images: scratch.create_map().into(),
            has_finding: false.into(),
            progress,
            unreadable_file_count: 0.into(),
        }
    }

    /// The numbers of all stripes and of the degraded ones.
    pub fn count_stripes(&self) -> Result<(u64, u64)> {
        let mut degraded_stripes = self.degraded_stripes.lock();
        degraded_stripes.flush()?;
        Ok((self.healths.count_rows(), degraded_stripes.count_rows()))
    }

    /// Finds the images whose lazy directories the walk has to read.
    pub async fn check_images(&self, audit: &ReferenceAudit) -> Result<()> {
        if self.should_read_stripes {
            self.check_held_stripes(&audit.holds).await?;
        }
        self.unreadable_images.lock().flush()?;
        if audit.unreadable_images.is_empty() {
            return Ok(());
        }
        // An image can have been deleted, and its nodes can have returned, since the audit.
        let images = ReferenceAudit::read_images(self.reader.cluster, self.scratch).await?.images;
        for image in audit.unreadable_images.iterate_keys() {
            let image = image?;
            let Some(extents) = images.get(&image)? else { continue };
            let stripes = extents.iter().filter_map(Extent::find_stripe);
            let healths: Vec<_> =
                stripes.map(|stripe| self.find_damage(stripe.id)).try_collect()?;
            let mut is_lost = healths.contains(&Some(StripeHealth::Lost));
            if !self.unreadable_images.lock().contains_key(&image)?
                && let Err(error) =
                    visit_image_stripes(&self.image_reader, image, &extents, |_| Ok(())).await?
            {
                is_lost |= matches!(error, Error::Corrupt(_) | Error::Invalid(_));
                self.report_unreadable_image(image, is_lost, &error.to_string())?;
                self.unreadable_images.lock().insert(&image, &())?;
            }
            if is_lost {
                self.lost_images.lock().insert(&image, &())?;
            }
        }
        self.lost_images.lock().flush()?;
        self.unreadable_images.lock().flush()
    }

    fn report_unreadable_image(&self, image: ImageId, is_lost: bool, cause: &str) -> Result<()> {
        if is_lost {
            self.damaged_images.lock().insert(&image, &())?;
        }
        let label = if is_lost { "damaged" } else { "unavailable" };
        self.print_finding(format!("{label}: image {image} ({cause})"))
    }

    /// Names what keeps each damaged image: the roots of its trees, and the inodes that have left them.
    pub fn report_damaged_trees(
        &self,
        attachments: &ScratchMap<PinId, ImageId>,
        materialized_inodes: &ScratchMap<InodeId, PinId>,
        links: &LinkChecker,
    ) -> Result<()> {
        let mut damaged_images = self.damaged_images.lock();
        damaged_images.flush()?;
        for row in materialized_inodes.iterate_rows().take_while(|_| !damaged_images.is_empty()) {
            let (inode, attachment) = row?;
            if let Some(image) = attachments.get(&attachment)?
                && damaged_images.contains_key(&image)?
                && let Some(parent) = links.find_parent(inode)?
                && materialized_inodes.get(&parent)? != Some(attachment)
                && let Some(path) = links.find_path(inode)?
            {
                self.print_finding(format!("damaged: image {image} is behind \"{path}\""))?;
            }
        }
        Ok(())
    }

    /// An image keeps the stripes of deleted files too, so their loss with removed nodes is permanent.
    async fn is_loss_accepted(&self, stripe: &Stripe) -> Result<bool> {
        let is_removed = |node: &Arc<Node>| {
            node.kind == NodeKind::Storage && node.membership == Membership::Removed
        };
        if !self.reader.cluster.get_map().nodes.values().any(is_removed) {
            return Ok(false);
        }
        let report = self.reader.check_stripe(stripe).await?;
        Ok(report.count_fragments(FragmentState::Missing) > usize::from(stripe.parity_count))
    }

    async fn check_held_stripes(
        &self,
        holds: &ScratchMap<(ImageId, StripeId), Stripe>,
    ) -> Result<()> {
        let by_stripe = self.scratch.create_sharded_map(self.shard_count);
        for row in holds.iterate_rows() {
            let ((image, id), stripe) = row?;
            by_stripe.insert(&(id, image), &stripe)?;
        }
        by_stripe.flush()?;
        if self.read_stripes(&by_stripe, Some).await? == StripeHealth::Intact {
            return Ok(());
        }
        // An image can have been deleted meanwhile.
        let holds = ReferenceAudit::read_images(self.reader.cluster, self.scratch).await?.holds;
        for row in by_stripe.iterate_rows() {
            let ((id, image), stripe) = row?;
            match self.find_damage(id)? {
                None => {}
                Some(_) if !holds.contains_key(&(image, id))? => {}
                Some(StripeHealth::Degraded) => self.degraded_stripes.lock().insert(&id, &())?,
                Some(health) => {
                    if !self.is_loss_accepted(&stripe).await? {
                        let is_lost = health == StripeHealth::Lost;
                        self.report_unreadable_image(image, is_lost, &format!("stripe {id}"))?;
                    }
                    self.unreadable_images.lock().insert(&image, &())?
                }
            }
        }
        Ok(())
    }

    /// Names the damaged files and directories below the lazy `directory`, and materializes nothing.
    pub async fn check_lazy_tree(&self, path: &str, directory: InodeId) -> Result<()> {
        if self.unreadable_images.lock().is_empty() {
            return Ok(());
        }
        let lazy = match self.find_lazy_directory(directory).await? {
            Some(lazy) if self.unreadable_images.lock().contains_key(&lazy.image)? => lazy,
            _ => return Ok(()),
        };
        // The path of each directory, the start of its unread records, and all its records.
        let mut pending = vec![(path.to_owned(), lazy.range.start, lazy.range)];
        while let Some((path, start, range)) = pending.pop() {
            let Ok((entries, end)) = self.read_image_page(lazy.image, start..range.end).await
            else {
                self.report_unreadable_directory(&path, Some(lazy.image))?;
                continue;
            };
            pending.extend((end < range.end).then(|| (path.clone(), end, range.clone())));
            for entry in entries {
                let (path, mut damage) = (join_path(&path, &entry.name), FileDamage::new());
                for extent in &entry.inode.extents {
                    if let Some(kind) = self.check_extent(extent).await? {
                        *damage.entry(kind).or_default() += extent.data.get_length();
                    }
                }
                self.report_damage(&path, entry.inode.size, &damage)?;
                match entry.target {
                    ImageTarget::Directory(child) if child.range.end <= range.start => {
                        pending.push((path, child.range.start, child.range))
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Returns the first entries in `range`, and the end of their records.
    async fn read_image_page(
        &self,
        image: ImageId,
        mut range: Range<u64>,
    ) -> Result<(Vec<ImageEntry>, u64)> {
        let mut position = range.start;
        while position < range.end {
            let records =
                self.image_reader.read_records(image, position..range.end, usize::MAX).await?;
            position = records.last().map_or(range.end, |(last, _)| last.end);
            // Further extents of the last entry can follow.
            let last_entry = records.iter().rfind(|(_, row)| matches!(row, ImageRecord::Entry(_)));
            if let Some((last, _)) = last_entry
                && last.start > range.start
                && position < range.end
            {
                range.end = last.start;
            }
        }
        Ok((self.image_reader.read_entries(image, range.clone()).await?, range.end))
    }

    /// Its stripes are read by [`Self::check_files`].
    pub async fn add_file(&self, inode: &Inode) -> Result<()> {
        if !self.should_read_stripes {
            return Ok(());
        }
        let add_extent = |extent: &Extent| {
            let Some(stripe) = extent.find_stripe() else { return Ok(()) };
            let key = (stripe.id, inode.id, extent.offset);
            self.extents.insert(&key, &(extent.clone(), inode.size))
        };
        let add_page = async |extents: &[Extent]| extents.iter().try_for_each(add_extent);
        match self.reader.visit_extents(inode, add_page).await {
            Err(Error::Posix(Errno::Stale)) => Ok(()),
            result => result,
        }
    }

    pub async fn check_files(&self, links: &LinkChecker) -> Result<()> {
        let extents = &self.extents;
        extents.flush()?;
        if self.read_stripes(extents, |(extent, _)| extent.find_stripe()).await?
            != StripeHealth::Intact
        {
            self.report_damaged_files(extents, links).await?;
        }
        Ok(())
    }

    async fn report_damaged_files(&self, extents: &Extents, links: &LinkChecker) -> Result<()> {
        let checks = stream::iter(extents.iterate_rows()).map(async |row| {
            let ((stripe, inode, _), (extent, size)) = row?;
            let Some(kind) = self.check_extent(&extent).await? else { return Ok(None) };
            // The stripe can have become garbage since the extent map was read.
            let is_referenced = match self.reader.is_stripe_referenced(inode, &extent).await {
                Err(Error::Posix(Errno::Stale)) => false,
                result => result?,
            };
            let part = (kind, extent.data.get_length(), size);
            Ok::<_, Error>(is_referenced.then_some((stripe, inode, part)))
        });
        let mut checks = checks.buffer_unordered(CONCURRENT_REQUEST_COUNT);
        let mut unreadable_parts = self.scratch.create_map();
        while let Some(finding) = checks.try_next().await? {
            match finding {
                None => {}
                Some((stripe, _, (ExtentDamage::Degraded, ..))) => {
                    self.degraded_stripes.lock().insert(&stripe, &())?
                }
                Some((_, inode, part)) => unreadable_parts.append(inode, &part)?,
            }
        }
        unreadable_parts.flush()?;
        unreadable_parts.visit_groups(|inode, parts| {
            let (mut damage, mut file_size) = (FileDamage::new(), 0);
            for (kind, length, size) in parts {
                *damage.entry(kind).or_default() += length;
                file_size = size;
            }
            let path = links.find_path(inode)?.unwrap_or_else(|| format!("<moved file {inode}>"));
            self.report_damage(&path, file_size, &damage)
        })
    }

    /// The keys of `rows` start with the ids of their stripes. Returns the worst health that it met.
    async fn read_stripes<K: ShardKey, V: Serialize + DeserializeOwned>(
        &self,
        rows: &ShardedMap<K, V>,
        find_stripe: fn(V) -> Option<Stripe>,
    ) -> Result<StripeHealth> {
        restart_progress_bar(self.progress, "references to stripes", rows.count_rows());
        let unreadable_stripes = self.scratch.create_sharded_map(self.shard_count);
        let worst_health = Mutex::new(StripeHealth::Intact);
        let read_once = async |stripe: Stripe| {
            let previous_health = self.healths.get(&stripe.id)?;
            let health = match previous_health {
                Some(health) => health,
                None => self.read_stripe(&stripe).await?,
            };
            if previous_health.is_none() && health >= StripeHealth::Unavailable {
                unreadable_stripes.insert(&stripe.id, &stripe)?;
            }
            if health != StripeHealth::Intact {
                let mut worst_health = worst_health.lock();
                *worst_health = health.max(*worst_health);
            }
            Ok(())
        };
        self.pool.visit_shards(self.shard_count, async |shard| {
            let rows = self.progress.wrap_iter(rows.iterate_part(shard));
            let stripes = stream::iter(rows.filter_map_ok(|(_, row)| find_stripe(row)).dedup());
            stripes.try_for_each_concurrent(CONCURRENT_REQUEST_COUNT, &read_once).await
        })?;
        // Nodes can have restarted, and fragments can have moved, during the reads.
        unreadable_stripes.flush()?;
        if !unreadable_stripes.is_empty() {
            self.reader.refresh_nodes().await;
            let read_again = async |(_, stripe)| self.read_stripe(&stripe).await.map(drop);
            self.pool.visit_shards(self.shard_count, async |shard| {
                let rows = stream::iter(unreadable_stripes.iterate_part(shard));
                rows.try_for_each_concurrent(CONCURRENT_REQUEST_COUNT, &read_again).await
            })?;
        }
        self.healths.flush().map(|()| worst_health.into_inner())
    }

    async fn read_stripe(&self, stripe: &Stripe) -> Result<StripeHealth> {
        let health = self.reader.check_stripe(stripe).await?.get_health();
        self.healths.insert(&stripe.id, &health).map(|()| health)
    }

    fn find_damage(&self, stripe: StripeId) -> Result<Option<StripeHealth>> {
        Ok(self.healths.get(&stripe)?.filter(|health| *health != StripeHealth::Intact))
    }

    /// An extent can use only a part of its stripe, such as one file of a pack.
    async fn check_extent(&self, extent: &Extent) -> Result<Option<ExtentDamage>> {
        let Some(stripe) = extent.find_stripe() else { return Ok(None) };
        let Some(stripe_health) = self.find_damage(stripe.id)? else { return Ok(None) };
        if stripe_health == StripeHealth::Degraded {
            return Ok(Some(ExtentDamage::Degraded));
        }
        Ok(Some(match (self.reader.check_extent(extent).await?, stripe_health) {
            (StripeHealth::Lost, _) => ExtentDamage::Lost,
            (StripeHealth::Unavailable, _) => ExtentDamage::Unavailable,
            (_, StripeHealth::Lost) => ExtentDamage::Unprotected,
            _ => ExtentDamage::Degraded,
        }))
    }

    /// For a directory from an image that its shard cannot list.
    pub async fn report_failed_listing(&self, path: &str, directory: InodeId) -> Result<()> {
        let image = self.find_lazy_directory(directory).await?.map(|lazy| lazy.image);
        self.report_unreadable_directory(path, image)
    }

    async fn find_lazy_directory(&self, directory: InodeId) -> Result<Option<LazyDirectory>> {
        let (cluster, request) = (self.reader.cluster, FindLazyDirectory { directory });
        Ok(super::call_leader(cluster, directory.get_shard(), &request).await?.value)
    }

    /// Without `image`, any lost image counts as that of the directory.
    fn report_unreadable_directory(&self, path: &str, image: Option<ImageId>) -> Result<()> {
        self.unreadable_file_count.fetch_add(1, Relaxed);
        let lost_images = self.lost_images.lock();
        let is_lost =
            image.map_or(Ok(!lost_images.is_empty()), |id| lost_images.contains_key(&id))?;
        self.print_finding(match is_lost {
            true => format!("unreadable: directory \"{path}\", whose image is damaged"),
            false => format!("unavailable: directory \"{path}\", whose image cannot be read now"),
        })
    }

    fn report_damage(&self, path: &str, size: u64, damage: &FileDamage) -> Result<()> {
        let is_unreadable = damage.range(ExtentDamage::Unavailable..).next().is_some();
        self.unreadable_file_count.fetch_add(is_unreadable.into(), Relaxed);
        for (kind, length) in damage.iter().rev() {
            let label = match kind {
                ExtentDamage::Degraded => continue,
                ExtentDamage::Unprotected => "unprotected",
                ExtentDamage::Unavailable => "unavailable",
                ExtentDamage::Lost => "lost",
            };
            self.print_finding(format!("{label}: {length} of {size} bytes of \"{path}\""))?;
        }
        Ok(())
    }

    fn print_finding(&self, finding: String) -> Result<()> {
        self.has_finding.store(true, Relaxed);
        Ok(self.progress.suspend(|| writeln!(std::io::stdout(), "{finding}"))?)
    }
}
