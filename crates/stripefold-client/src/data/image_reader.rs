//! Reads the content of images, with a cache that all clones of an image share.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;
use stripefold_platform::Backoff;
use stripefold_protocol::image::{GetImageExtents, ImageId};
use stripefold_protocol::{Error, Extent, ExtentData, Result};
use stripefold_rpc::ClusterClient;
use tokio::sync::OnceCell;

use super::PackStore;
use super::read::{REFUSAL_TIMEOUT, concatenate};

const CHUNK_LENGTH: u64 = 256 << 10;
/// 64 MiB, or about 400,000 entries of a source tree.
const CACHE_ITEM_COUNT: u64 = 256;

/// Concurrent misses of a key share one load.
struct SharedLoads<K, V>(Mutex<Cache<K, Arc<OnceCell<V>>, UnitWeighter, FxBuildHasher>>);

impl<K: Eq + std::hash::Hash, V: Clone> SharedLoads<K, V> {
    fn new() -> Self {
        let lifecycle = DefaultLifecycle::default();
        Self(Mutex::new(Cache::with(CACHE_ITEM_COUNT, UnitWeighter, FxBuildHasher, lifecycle)))
    }

    async fn get_or_load(&self, key: K, load: impl Future<Output = Result<V>>) -> Result<V> {
        let cell = {
            let mut cache = self.0.lock();
            let cached = cache.get(&key).cloned();
            cached.unwrap_or_else(|| {
                let cell = Arc::<OnceCell<V>>::default();
                cache.insert(key, cell.clone());
                cell
            })
        };
        cell.get_or_try_init(|| load).await.cloned()
    }
}

pub struct ImageReader {
    cluster: ClusterClient,
    store: Arc<PackStore>,
    extents: SharedLoads<ImageId, Arc<[Extent]>>,
    chunks: SharedLoads<(ImageId, u64), Bytes>,
}

impl ImageReader {
    pub fn new(cluster: ClusterClient, store: Arc<PackStore>) -> Self {
        Self { cluster, store, extents: SharedLoads::new(), chunks: SharedLoads::new() }
    }

    /// The image must be sealed and pinned. Retries like the read of a file.
    pub async fn read_range(&self, image: ImageId, range: Range<u64>) -> Result<Bytes> {
        let (mut parts, mut position) = (Vec::new(), range.start);
        while position < range.end {
            let start = position - position % CHUNK_LENGTH;
            let end = range.end.min(start.saturating_add(CHUNK_LENGTH));
            let chunk =
                self.chunks.get_or_load((image, start), self.load_chunk(image, start)).await?;
            if (chunk.len() as u64) < end - start {
                return Err(Error::Invalid(format!("image {image} ends before offset {end}")));
            }
            parts.push(chunk.slice((position - start) as usize..(end - start) as usize));
            position = end;
        }
        Ok(concatenate(parts))
    }

    async fn load_chunk(&self, image: ImageId, start: u64) -> Result<Bytes> {
        let (cluster, mut backoff) = (&self.cluster, Backoff::FOREGROUND);
        let deadline = cluster.get_runtime().now() + cluster.get_settings().request_timeout;
        let load_extents = async {
            let request = GetImageExtents { image };
            Ok(cluster.call_leader(image.shard, &request, deadline).await?.value.into())
        };
        let extents = self.extents.get_or_load(image, load_extents).await?;
        let end = start.saturating_add(CHUNK_LENGTH);
        let extents: Vec<_> =
            extents.iter().filter_map(|item| item.intersect(start, end)).collect();
        let mut refusal_deadline = None;
        let mut should_retry = |error: &Error| {
            let now = cluster.get_runtime().now();
            now < deadline
                && (error.is_transient()
                    || now < *refusal_deadline.get_or_insert(now + REFUSAL_TIMEOUT))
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
                self.store.read_range(stripe, offset, length).await
            }
        }
    }
}
