//! Stores a new image. See docs/design/trees.md.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use stripefold_capture::{HeldStripes, OpenImage};
use stripefold_platform::Backoff;
use stripefold_protocol::image::{EncodedImage, ImageBuilder, ImageChange, ImageId, ImageTree};
use stripefold_protocol::metadata::Operation;
use stripefold_protocol::{Error, ExtentData, Result, ShardId};
use stripefold_stripes::RewriteDeadline;
use tokio::sync::OwnedSemaphorePermit;

use super::image_memory::MemoryReservation;
use super::stored_data::is_committable;
use super::{Context, Files};
use crate::sessions::{Session, StripeReservation};

/// Pins its image until it is dropped or its session ends.
pub struct ImageWriter {
    context: Arc<Context>,
    session: Arc<Session>,
    image: ImageId,
    held_stripes: HeldStripes,
    memory: MemoryReservation,
}

impl Files {
    pub async fn begin_image(&self, shard: ShardId) -> Result<ImageWriter> {
        let context = self.0.clone();
        let session = context.metadata.sessions.get_session(shard).await?;
        let number = context.runtime.generate_u64();
        let image = ImageId { shard, session: session.get_handle().id, number };
        let (held_stripes, memory) = (HeldStripes::default(), self.create_memory_reservation());
        let writer = ImageWriter { context, session, image, held_stripes, memory };
        writer.send_change(ImageChange::Begin, Vec::new()).await.map(|()| writer)
    }
}

impl ImageWriter {
    /// The length for which [`Self::write_data`] writes one full stripe.
    pub fn get_stripe_length(&self) -> usize {
        self.context.write_budget.batch_capacity
    }

    /// Hold the permit only during a [`Self::write_data`] that runs in the background.
    pub async fn reserve_write_memory(&self) -> OwnedSemaphorePermit {
        self.context.image_memory.reserve_write_memory(self.get_stripe_length()).await
    }

    /// Stores `data` in new stripes that the image holds, and returns its consecutive parts.
    pub async fn write_data(&self, data: Bytes) -> Result<Vec<ExtentData>> {
        let chunks = data.chunks(self.get_stripe_length());
        let writes: Vec<_> = chunks.map(|chunk| self.write_chunk(data.slice_ref(chunk))).collect();
        let mut writes = writes.into_iter();
        let mut parts = Vec::new();
        // Each write has its own deadline, so it must not wait for many others.
        while writes.len() > 0 {
            parts.extend(try_join_all(writes.by_ref().take(8)).await?.concat());
        }
        Ok(parts)
    }

    async fn write_chunk(&self, data: Bytes) -> Result<Vec<ExtentData>> {
        let (context, mut deadline) = (&self.context, RewriteDeadline::new(&self.context.nodes));
        let stored = loop {
            let stored = context
                .store_in_any_space(&self.session, &data, deadline.get_time(), false)
                .await?;
            if is_committable(&stored, &context.nodes, &self.session) {
                break stored;
            }
            deadline.renew_time();
        };
        let parts = stored.slice(0, data.len()).collect();
        let change = ImageChange::CommitStripes(stored.stripes.clone());
        self.send_change(change, stored.reservations).await?;
        self.held_stripes.record_holds(&stored.stripes);
        Ok(parts)
    }

    /// Stores the tree below `root_key`. Keep the writer until that tree is attached. Fails with
    /// `Stale` if an extent refers to a stripe that has lost its last reference.
    pub async fn seal(&self, builder: ImageBuilder, root_key: u64) -> Result<ImageTree> {
        let runtime = self.context.runtime.clone();
        let (encoded, builder) =
            runtime.run_blocking(move || (builder.encode(root_key), builder)).await;
        // Freeing a large builder would delay the writes.
        self.context
            .runtime
            .spawn(async move { runtime.run_blocking(move || drop(builder)).await });
        let EncodedImage { content, root, directory, stripes } = encoded?;
        self.seal_content(self.store_content(content, stripes).await?).await?;
        Ok(ImageTree { image: self.image, root, directory })
    }

    async fn send_change(
        &self,
        change: ImageChange,
        reservations: Vec<StripeReservation>,
    ) -> Result<()> {
        let operation = Operation::ChangeImage { image: self.image, change };
        let metadata = &self.context.metadata;
        metadata.mutations.mutate_in_session(&self.session, operation, reservations).await.map(drop)
    }
}

impl OpenImage for ImageWriter {
    fn get_image_id(&self) -> ImageId {
        self.image
    }

    fn get_held_stripes(&self) -> &HeldStripes {
        &self.held_stripes
    }

    async fn charge_memory(&self, byte_count: usize) -> Result<()> {
        self.memory.raise_to(byte_count).await
    }

    async fn store_data(&self, data: Bytes) -> Result<Vec<ExtentData>> {
        self.write_data(data).await
    }

    async fn change_image(&self, change: ImageChange) -> Result<()> {
        self.send_change(change, Vec::new()).await
    }
}

impl Drop for ImageWriter {
    fn drop(&mut self) {
        let (metadata, session) = (self.context.metadata.clone(), self.session.clone());
        let operation = Operation::ChangeImage { image: self.image, change: ImageChange::Release };
        self.context.metadata.context.spawn_background(async move {
            let mut backoff = Backoff::FOREGROUND;
            let release_image = || async {
                // An abandoned `Begin` must not follow the release.
                metadata.mutations.fence_abandoned_mutations(&session).await?;
                metadata.mutations.mutate_in_session(&session, operation.clone(), Vec::new()).await
            };
            // After a final error, the end of the session releases the image.
            while !session.is_expired()
                && release_image().await.is_err_and(|error| {
                    !matches!(error, Error::Unauthorized(_) | Error::Invalid(_) | Error::Evicted)
                })
            {
                backoff.wait(metadata.get_runtime()).await;
            }
        });
    }
}
