//! Reads the content of images, with a cache that all clones of an image share.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;
use stripefold_platform::Backoff;
use stripefold_protocol::image::{
    DirectoryTrailer, FOOTER_LOCATOR_LENGTH, GetImageExtents, ImageDirectory, ImageEntry,
    ImageFooter, ImageId, ImageRecord, ImageTarget, MAX_IMAGE_RECORD_LENGTH,
    MAX_TRAILER_RECORD_LENGTH, decode_image_entries,
};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, Extent, ExtentData, InodeId, Name, Result};
use stripefold_rpc::ClusterClient;
use tokio::sync::OnceCell;

use crate::range_reader::concatenate;
use crate::{DirectoryIndex, PackStore};

/// How long a read retries when every source has answered or refused the connection.
pub const REFUSAL_TIMEOUT: Tunable = Tunable::from_secs(1);
const CHUNK_LENGTH: u64 = 256 << 10;
const CONCURRENT_CHUNK_COUNT: usize = 8;
/// Of each cache. The chunks of about 400,000 entries of a source tree.
const CACHE_BYTES: u64 = 64 << 20;
/// A larger item counts as this much, so that the index of a huge directory stays cached.
const MAX_ITEM_BYTES: u64 = CACHE_BYTES / 4;
const MIN_ITEM_BYTES: u64 = 256;
/// The trailers of sibling trees with fewer inodes are close enough to share chunks.
const MIN_UNCACHED_INODE_COUNT: u64 = 128;
/// More entries are sorted outside the async tasks.
const MAX_INLINE_SORT_LENGTH: usize = 4096;

#[derive(Clone)]
struct StoredWeight;

impl<K, V> Weighter<K, (u64, V)> for StoredWeight {
    fn weight(&self, _: &K, (weight, _): &(u64, V)) -> u64 {
        *weight
    }
}

type WeightedCache<K, V> = Cache<K, (u64, V), StoredWeight, FxBuildHasher>;

/// Concurrent misses of a key share one load.
struct SharedLoads<K, V>(Mutex<WeightedCache<K, Arc<OnceCell<V>>>>);

impl<K: Eq + std::hash::Hash, V: Clone> SharedLoads<K, V> {
    fn new() -> Self {
        let lifecycle = DefaultLifecycle::default();
        Self(Mutex::new(Cache::with(CACHE_BYTES, StoredWeight, FxBuildHasher, lifecycle)))
    }

    /// The load is boxed, because copying its large future would dominate the cost of a hit.
    async fn get_or_load<F: Future<Output = Result<V>> + Send>(
        &self,
        key: K,
        byte_count: u64,
        load: impl FnOnce() -> F,
    ) -> Result<V> {
        let cell = {
            let mut cache = self.0.lock();
            let cached = cache.get(&key).map(|(_, cell)| cell.clone());
            cached.unwrap_or_else(|| {
                let cell = Arc::<OnceCell<V>>::default();
                cache.insert(key, (byte_count.clamp(MIN_ITEM_BYTES, MAX_ITEM_BYTES), cell.clone()));
                cell
            })
        };
        cell.get_or_try_init(|| load().boxed()).await.cloned()
    }
}

/// A directory and an entry index.
pub type ImageLocation = (Arc<DirectoryIndex>, usize);

/// Every method needs a sealed and pinned image, and retries like the read of a file.
pub struct ImageReader {
    cluster: ClusterClient,
    store: Arc<PackStore>,
    extents: SharedLoads<ImageId, Arc<[Extent]>>,
    chunks: SharedLoads<(ImageId, u64), Bytes>,
    indexes: SharedLoads<(ImageId, Range<u64>), Arc<DirectoryIndex>>,
    hash_orders: SharedLoads<(ImageId, Range<u64>, InodeId), Arc<[u32]>>,
    trailers: SharedLoads<(ImageId, Range<u64>), Option<Arc<DirectoryTrailer>>>,
}

impl ImageReader {
    pub fn new(cluster: ClusterClient, store: Arc<PackStore>) -> Self {
        let (extents, chunks) = (SharedLoads::new(), SharedLoads::new());
        let (indexes, hash_orders) = (SharedLoads::new(), SharedLoads::new());
        Self { cluster, store, extents, chunks, indexes, hash_orders, trailers: SharedLoads::new() }
    }

    /// The index of the directory whose records are `range`.
    pub async fn read_index(
        &self,
        image: ImageId,
        range: Range<u64>,
    ) -> Result<Arc<DirectoryIndex>> {
        let build_index = || async {
            let (mut index, mut position) =
                (DirectoryIndex::new(image, range.clone()), range.start);
            while position < range.end {
                for (record_range, record) in
                    self.read_records(image, position..range.end, usize::MAX).await?
                {
                    if let ImageRecord::Entry(entry) = record {
                        index.append_entry(record_range.start, &entry)?;
                    }
                    position = record_range.end;
                }
            }
            Ok(Arc::new(self.run_sort(index.count_entries(), || index.sort_names()).await))
        };
        let byte_count = range.end.saturating_sub(range.start) / 2;
        self.indexes.get_or_load((image, range.clone()), byte_count, build_index).await
    }

    /// `None` for an image of release 0.2.0.
    pub async fn read_trailer(
        &self,
        index: &DirectoryIndex,
    ) -> Result<Option<Arc<DirectoryTrailer>>> {
        let (image, entry_count) = (index.image, index.count_entries());
        let load_trailer = || async {
            let length = self.read_extents(image).await?.last().map_or(0, Extent::get_end);
            let (mut trailer, mut position) = (DirectoryTrailer::default(), index.range.end);
            while trailer.keys.len() < entry_count {
                let end = length.min(position.saturating_add(MAX_TRAILER_RECORD_LENGTH));
                let mut bytes = &self.read_range(image, position..end).await?[..];
                // A longer record belongs to the next directory.
                match ImageRecord::take_from(&mut bytes)? {
                    Some(record) if trailer.add_record(&record)? => {
                        position = end - bytes.len() as u64
                    }
                    _ => return Ok(None),
                }
            }
            Ok(Some(Arc::new(trailer)))
        };
        let byte_count = (entry_count * size_of::<u64>()) as u64;
        self.trailers.get_or_load((image, index.range.clone()), byte_count, load_trailer).await
    }

    /// The digest in the trailer, without a read of the directory's entries. `None` for an empty
    /// directory, and for an image of release 0.2.0.
    pub async fn read_digest(
        &self,
        image: ImageId,
        directory: &ImageDirectory,
    ) -> Result<Option<u128>> {
        if directory.entry_count == 0 {
            return Ok(None);
        }
        let length = self.read_extents(image).await?.last().map_or(0, Extent::get_end);
        let start = directory.range.end;
        let range = start..length.min(start.saturating_add(MAX_TRAILER_RECORD_LENGTH));
        let bytes = match directory.inode_count {
            ..MIN_UNCACHED_INODE_COUNT => self.read_range(image, range).await?,
            _ => self.load_range(image, range).boxed().await?,
        };
        let mut trailer = DirectoryTrailer::default();
        let Some(record) = ImageRecord::take_from(&mut &bytes[..])? else { return Ok(None) };
        Ok(trailer.add_record(&record)?.then_some(trailer.digest))
    }

    /// The range of the footer's records. `None` for an import, and for an image of release 0.4.0.
    pub async fn find_footer(&self, image: ImageId) -> Result<Option<Range<u64>>> {
        let length = self.read_extents(image).await?.last().map_or(0, Extent::get_end);
        let locator = length.saturating_sub(FOOTER_LOCATOR_LENGTH)..length;
        Ok(ImageFooter::find_records(&self.read_range(image, locator).await?, length))
    }

    /// Also returns its offset.
    pub async fn read_footer(&self, image: ImageId) -> Result<Option<(u64, ImageFooter)>> {
        let Some(range) = self.find_footer(image).await? else { return Ok(None) };
        Ok(Some((range.start, ImageFooter::decode_records(&self.read_range(image, range).await?)?)))
    }

    /// The entries whose records are `range`, each with all its extents.
    pub async fn read_entries(&self, image: ImageId, range: Range<u64>) -> Result<Vec<ImageEntry>> {
        decode_image_entries(&self.read_range(image, range).await?)
    }

    /// The entries from the directory with the records `range` down to its descendant at `offset`.
    /// See [`DirectoryIndex::get_offset`].
    pub async fn find_path(
        &self,
        image: ImageId,
        mut range: Range<u64>,
        mut offset: u64,
    ) -> Result<Vec<ImageLocation>> {
        let mut path = Vec::new();
        loop {
            let index = self.read_index(image, range).await?;
            let Some(entry_index) = index.find_offset(offset) else { break };
            path.push((index.clone(), entry_index));
            if index.get_offset(entry_index) == offset {
                return Ok(path);
            }
            offset -= index.count_inodes_before(entry_index);
            range = match self.read_entry_start(&index, entry_index).await?.target {
                ImageTarget::Directory(child) => child.range,
                _ => break,
            };
        }
        Err(Error::Invalid(format!("a directory of image {image} has a wrong inode count")))
    }

    /// The entry with the extents of its first record.
    async fn read_entry_start(
        &self,
        index: &DirectoryIndex,
        entry_index: usize,
    ) -> Result<Box<ImageEntry>> {
        let (image, range) = (index.image, index.get_record_range(entry_index));
        // Descendants come first, so a malformed image cannot cause a cycle.
        let has_cycle = |entry: &ImageEntry| matches!(&entry.target, ImageTarget::Directory(child) if child.range.end > index.range.start);
        match self.read_records(image, range.clone(), 1).await?.pop() {
            Some((_, ImageRecord::Entry(entry))) if !has_cycle(&entry) => Ok(entry),
            _ => Err(Error::Invalid(format!("image {image} has no valid entry at {range:?}"))),
        }
    }

    /// Visits the entries of the directory with the records `range`, each with its offset. If `visit`
    /// returns true for a subdirectory, its entries follow.
    pub async fn walk_entries(
        &self,
        image: ImageId,
        range: Range<u64>,
        mut visit: impl FnMut(u64, &ImageEntry) -> bool,
    ) -> Result<()> {
        let mut directories = vec![(0, range)];
        while let Some((first_offset, range)) = directories.pop() {
            let index = self.read_index(image, range).await?;
            for entry_index in 0..index.count_entries() {
                let entry = self.read_entry_start(&index, entry_index).await?;
                if visit(first_offset + index.get_offset(entry_index), &entry)
                    && let ImageTarget::Directory(child) = entry.target
                {
                    directories
                        .push((first_offset + index.count_inodes_before(entry_index), child.range));
                }
            }
        }
        Ok(())
    }

    /// The offsets of all names of the hard link at `offset`, like those of [`Self::find_path`].
    pub async fn list_link_offsets(
        &self,
        image: ImageId,
        range: Range<u64>,
        offset: u64,
    ) -> Result<Vec<u64>> {
        // The lowest directory that no link leaves, with the offset of its first descendant.
        let (mut ancestor, mut first_offset, mut offsets) = ((0, range.clone()), 0, Vec::new());
        for (index, entry_index) in self.find_path(image, range, offset).await? {
            first_offset += index.count_inodes_before(entry_index);
            match self.read_entry_start(&index, entry_index).await?.target {
                ImageTarget::Directory(child) if !child.has_external_links => {
                    ancestor = (first_offset, child.range)
                }
                link @ ImageTarget::HardLink { .. } => {
                    let visit = |offset, entry: &ImageEntry| {
                        offsets.extend((entry.target == link).then_some(ancestor.0 + offset));
                        matches!(&entry.target, ImageTarget::Directory(child) if child.has_external_links)
                    };
                    self.walk_entries(image, ancestor.1.clone(), visit).await?;
                }
                _ => {}
            }
        }
        Ok(offsets)
    }

    /// The entry indexes in order of `compute_hash`, which must be the same for each `directory`.
    pub async fn sort_by_hash(
        &self,
        index: &Arc<DirectoryIndex>,
        directory: InodeId,
        compute_hash: fn(&Name, InodeId) -> u64,
    ) -> Result<Arc<[u32]>> {
        let (key, entry_count, index) =
            ((index.image, index.range.clone(), directory), index.count_entries(), index.clone());
        let sort = move || {
            let get_name = |entry_index: u32| index.get_name(entry_index as usize);
            let rows =
                (0..entry_count as u32).map(|row| (compute_hash(&get_name(row), directory), row));
            let mut rows = Vec::from_iter(rows);
            rows.sort_unstable_by(|left, right| {
                left.0.cmp(&right.0).then_with(|| get_name(left.1).cmp(&get_name(right.1)))
            });
            Ok(rows.into_iter().map(|(_, entry_index)| entry_index).collect())
        };
        let byte_count = (entry_count * size_of::<u32>()) as u64;
        self.hash_orders.get_or_load(key, byte_count, || self.run_sort(entry_count, sort)).await
    }

    async fn run_sort<T: Send + 'static>(
        &self,
        length: usize,
        sort: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match length {
            ..=MAX_INLINE_SORT_LENGTH => sort(),
            _ => self.cluster.get_runtime().run_blocking(sort).await,
        }
    }

    /// The first records of `range`, each valid and with its own range. It has at least one unless
    /// `range` is empty, and ends once records and extents number `max_weight`.
    pub async fn read_records(
        &self,
        image: ImageId,
        range: Range<u64>,
        max_weight: usize,
    ) -> Result<Vec<(Range<u64>, ImageRecord)>> {
        let end = range.end.min(range.start.saturating_add(MAX_IMAGE_RECORD_LENGTH as u64));
        let mut bytes = &self.read_range(image, range.start..end).await?[..];
        let (mut records, mut weight, mut position) = (Vec::new(), 0, range.start);
        while weight < max_weight
            && let Some(record) = ImageRecord::take_from(&mut bytes)?
        {
            record.validate()?;
            weight += 1 + record.get_extents().len();
            let start = std::mem::replace(&mut position, end - bytes.len() as u64);
            records.push((start..position, record));
        }
        if records.is_empty() && !bytes.is_empty() {
            return Err(Error::Invalid(format!("the record at offset {position} is incomplete")));
        }
        Ok(records)
    }

    pub async fn read_range(&self, image: ImageId, range: Range<u64>) -> Result<Bytes> {
        let (first_index, end_index) =
            (range.start / CHUNK_LENGTH, range.end.div_ceil(CHUNK_LENGTH));
        let read_part = |index: u64| self.read_chunk_part(image, index * CHUNK_LENGTH, &range);
        if range.is_empty() {
            Ok(Bytes::new())
        } else if first_index + 1 == end_index {
            read_part(first_index).await
        } else {
            let reads = stream::iter(first_index..end_index).map(read_part);
            reads.buffered(CONCURRENT_CHUNK_COUNT).try_collect().boxed().await.map(concatenate)
        }
    }

    /// The bytes of `range` that are in the chunk at the offset `start`.
    async fn read_chunk_part(
        &self,
        image: ImageId,
        start: u64,
        range: &Range<u64>,
    ) -> Result<Bytes> {
        let end = range.end.min(start.saturating_add(CHUNK_LENGTH));
        let load_chunk = || self.load_range(image, start..start.saturating_add(CHUNK_LENGTH));
        let chunk = self.chunks.get_or_load((image, start), CHUNK_LENGTH, load_chunk).await?;
        if (chunk.len() as u64) < end - start {
            return Err(Error::Invalid(format!("image {image} ends before offset {end}")));
        }
        Ok(chunk.slice(range.start.saturating_sub(start) as usize..(end - start) as usize))
    }

    pub async fn read_extents(&self, image: ImageId) -> Result<Arc<[Extent]>> {
        let load_extents = || async {
            let (cluster, request) = (&self.cluster, GetImageExtents { image });
            let deadline = cluster.get_runtime().now() + cluster.get_settings().request_timeout;
            Ok(cluster.call_leader(image.shard, &request, deadline).await?.value.into())
        };
        self.extents.get_or_load(image, CHUNK_LENGTH, load_extents).await
    }

    async fn load_range(&self, image: ImageId, range: Range<u64>) -> Result<Bytes> {
        let (cluster, mut backoff) = (&self.cluster, Backoff::FOREGROUND);
        let deadline = cluster.get_runtime().now() + cluster.get_settings().request_timeout;
        let extents = self.read_extents(image).await?;
        let extents: Vec<_> =
            extents.iter().filter_map(|item| item.intersect(range.start, range.end)).collect();
        let mut refusal_deadline = None;
        let mut should_retry = |error: &Error| {
            let now = cluster.get_runtime().now();
            now < deadline
                && (error.is_transient()
                    || now < *refusal_deadline.get_or_insert(now + REFUSAL_TIMEOUT.get_value()))
        };
        loop {
            let reads: Vec<_> = extents.iter().map(|item| self.read_data(&item.data)).collect();
            match try_join_all(reads).await {
                Err(error) if should_retry(&error) => {
                    // The map can lack the stripe's group or holders.
                    cluster.require_map_version(cluster.get_map().version + 1);
                    backoff.wait(cluster.get_runtime()).await;
                }
                result => return result.map(concatenate),
            }
        }
    }

    async fn read_data(&self, data: &ExtentData) -> Result<Bytes> {
        match *data {
            ExtentData::Inline(ref bytes) => Ok(bytes.clone()),
            ExtentData::Stripe { stripe, offset, length } => {
                self.store.read_shared_range(stripe, offset, length).await
            }
        }
    }
}
