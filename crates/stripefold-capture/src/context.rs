//! What a capture needs from the process that runs it.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use stripefold_protocol::image::{ImageChange, ImageId};
use stripefold_protocol::metadata::{Effects, Operation, Versioned};
use stripefold_protocol::{
    Errno, Error, Extent, ExtentData, Request, Result, ShardId, Stripe, StripeId, Timestamp,
};
use stripefold_rpc::ClusterClient;
use stripefold_stripes::ImageReader;

/// Limits the time for which one entry occupies a shard's state machine.
const MAX_HOLD_COUNT: usize = 1024;
const MAX_CACHED_HOLD_COUNT: usize = 400_000;

pub trait CaptureContext: Sync {
    type Image: OpenImage;
    /// The bytes of inodes that are kept in memory. More go to a temporary image.
    const BUFFER_LENGTH: usize;

    fn get_cluster(&self) -> &ClusterClient;

    fn choose_time(&self) -> Timestamp;

    fn query_shard<T: Send, R: Request<Response = Versioned<T>> + Clone>(
        &self,
        shard: ShardId,
        request: R,
    ) -> impl Future<Output = Result<T>> + Send;

    /// Runs `operation` exactly once.
    fn mutate_shard(
        &self,
        shard: ShardId,
        operation: Operation,
    ) -> impl Future<Output = Result<Effects>> + Send;

    /// `shard` becomes the image's home, and owns the stripes that it stores.
    fn open_image(&self, shard: ShardId) -> impl Future<Output = Result<Self::Image>> + Send;

    fn get_image_reader(&self) -> &ImageReader;

    /// `image` must be sealed and pinned.
    fn read_image(
        &self,
        image: ImageId,
        range: Range<u64>,
    ) -> impl Future<Output = Result<Bytes>> + Send {
        self.get_image_reader().read_range(image, range)
    }
}

/// A cache of an image's holds. Repeating a hold has no effect.
#[derive(Default)]
pub struct HeldStripes(Mutex<FxHashSet<StripeId>>);

impl HeldStripes {
    pub fn record_holds(&self, stripes: &[Stripe]) {
        let mut ids = self.0.lock();
        if ids.len() < MAX_CACHED_HOLD_COUNT {
            ids.extend(stripes.iter().map(|stripe| stripe.id));
        }
    }
}

/// An image that its session pins while it is written.
pub trait OpenImage: Send + Sync + Sized {
    fn get_image_id(&self) -> ImageId;

    fn get_held_stripes(&self) -> &HeldStripes;

    /// Waits until the builder of this image may hold `byte_count` bytes of memory in total. A process
    /// that builds one image at a time needs no budget.
    fn charge_memory(&self, _byte_count: usize) -> impl Future<Output = Result<()>> + Send {
        async { Ok(()) }
    }

    /// Stores `data` in new stripes that the image holds, and returns its consecutive parts.
    fn store_data(&self, data: Bytes) -> impl Future<Output = Result<Vec<ExtentData>>> + Send;

    fn change_image(&self, change: ImageChange) -> impl Future<Output = Result<()>> + Send;

    /// Holds committed `stripes` of any shards. Returns false if some have lost their last reference.
    fn hold_stripes(&self, mut stripes: Vec<Stripe>) -> impl Future<Output = Result<bool>> + Send {
        stripes.sort_unstable_by_key(|stripe| stripe.id);
        stripes.dedup();
        stripes.retain(|stripe| !self.get_held_stripes().0.lock().contains(&stripe.id));
        async move {
            let holds: Vec<_> =
                stripes.chunks(MAX_HOLD_COUNT).map(|list| hold_batch(self, list)).collect();
            Ok(try_join_all(holds).await?.into_iter().all(|has_held_all| has_held_all))
        }
    }

    /// Stores a part of the content, and holds the `stripes` that it refers to. Fails with `Stale` if
    /// one has lost its last reference.
    fn store_content(
        &self,
        content: Bytes,
        stripes: Vec<Stripe>,
    ) -> impl Future<Output = Result<Vec<ExtentData>>> + Send {
        async move {
            let (has_held_all, parts) =
                futures::try_join!(self.hold_stripes(stripes), self.store_data(content))?;
            has_held_all.then_some(parts).ok_or(Errno::Stale.into())
        }
    }

    /// Makes `parts` the content of the image.
    fn seal_content(&self, parts: Vec<ExtentData>) -> impl Future<Output = Result<()>> + Send {
        self.change_image(ImageChange::Seal(concatenate_parts(parts)))
    }
}

async fn hold_batch(image: &impl OpenImage, stripes: &[Stripe]) -> Result<bool> {
    match image.change_image(ImageChange::HoldStripes(stripes.to_vec())).await {
        Err(Error::Posix(Errno::Stale)) => return Ok(false),
        result => result?,
    }
    image.get_held_stripes().record_holds(stripes);
    Ok(true)
}

pub(crate) fn concatenate_parts(parts: Vec<ExtentData>) -> Vec<Extent> {
    let mut extents = Vec::<Extent>::new();
    for data in parts {
        extents.push(Extent { offset: extents.last().map_or(0, Extent::get_end), data });
    }
    extents
}
