//! Runs captures in a metadata node. Its sessions are short-lived and have no lease, so no change
//! waits for them if the node fails or loses its leadership.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use stripefold_capture::{CaptureContext, HeldStripes, OpenImage};
use stripefold_platform::Task;
use stripefold_protocol::clients::ClientIdentity;
use stripefold_protocol::image::{ImageChange, ImageId};
use stripefold_protocol::metadata::{
    CloseSession, Effects, Mutate, OpenSession, Operation, SessionHandle, SessionTerms, Versioned,
};
use stripefold_protocol::{
    CacheId, ClientId, Error, ExtentData, Request, Result, ShardId, StripeId, Timestamp,
};
use stripefold_rpc::ClusterClient;
use stripefold_stripes::{ImageReader, PackStore};

use crate::clock::NodeClock;
use crate::leader::Leader;
use crate::leader::RETRY_DELAY;
use crate::requests::RenewNodeSession;

const RENEWALS_PER_TERM: u32 = 4;
/// A shard that was restored from a copy can assign a session id again, so a session's first stripe
/// sequence has this many random bits (I1).
const FIRST_STRIPE_SEQUENCE_BITS: u32 = 55;

#[derive(Clone)]
pub struct NodeContext {
    cluster: ClusterClient,
    clock: Arc<NodeClock>,
    pack_store: Arc<PackStore>,
    image_reader: Arc<ImageReader>,
}

/// Is closed when it is dropped. After a mutation with an unknown outcome it must not be used again.
struct NodeSession {
    context: NodeContext,
    handle: SessionHandle,
    cache: CacheId,
    /// Held during a mutation.
    next_sequence: tokio::sync::Mutex<u64>,
    _renewals: Task,
}

pub struct NodeImage {
    session: NodeSession,
    id: ImageId,
    held_stripes: HeldStripes,
    next_stripe_sequence: AtomicU64,
}

impl NodeContext {
    pub fn new(leader: &Leader) -> Self {
        Self {
            cluster: leader.cluster.clone(),
            clock: leader.node.clock.clone(),
            pack_store: leader.node.pack_store.clone(),
            image_reader: leader.node.image_reader.clone(),
        }
    }

    async fn call_leader<R: Request>(&self, shard: ShardId, request: &R) -> Result<R::Response> {
        let deadline =
            self.cluster.get_runtime().now() + self.cluster.get_settings().get_mutation_timeout();
        self.cluster.call_leader(shard, request, deadline).await
    }

    async fn open_session(&self, shard: ShardId) -> Result<NodeSession> {
        let runtime = self.cluster.get_runtime();
        let id = runtime.generate_u64();
        let client = ClientIdentity {
            id: ClientId(id),
            host: "snapshot schedule".into(),
            ..Default::default()
        };
        let terms = self.call_leader(shard, &OpenSession { shard, client }).await?;
        Ok(NodeSession {
            context: self.clone(),
            handle: terms.session,
            cache: CacheId(id),
            next_sequence: Default::default(),
            _renewals: runtime.spawn_scoped(self.clone().renew_session(terms)),
        })
    }

    async fn renew_session(self, SessionTerms { session, lease_term, .. }: SessionTerms) {
        let mut request = RenewNodeSession { session, pin_request: 0 };
        loop {
            self.cluster.get_runtime().sleep(lease_term / RENEWALS_PER_TERM).await;
            // The next mutation reports an expiry. Without open files, each pin request is fulfilled.
            if let Ok(renewal) = self.call_leader(session.shard, &request).await {
                request.pin_request = renewal.pin_request;
            }
        }
    }
}

impl CaptureContext for NodeContext {
    type Image = NodeImage;
    const BUFFER_LENGTH: usize = 8 << 20;

    fn get_cluster(&self) -> &ClusterClient {
        &self.cluster
    }

    fn choose_time(&self) -> Timestamp {
        self.clock.choose_time_after(Timestamp::default())
    }

    async fn query_shard<T: Send, R: Request<Response = Versioned<T>>>(
        &self,
        shard: ShardId,
        request: R,
    ) -> Result<T> {
        Ok(self.call_leader(shard, &request).await?.value)
    }

    async fn mutate_shard(&self, shard: ShardId, operation: Operation) -> Result<Effects> {
        self.open_session(shard).await?.run_mutation(operation).await
    }

    async fn open_image(&self, shard: ShardId) -> Result<NodeImage> {
        let (session, runtime) = (self.open_session(shard).await?, self.cluster.get_runtime());
        let image = NodeImage {
            id: ImageId { shard, session: session.handle.id, number: runtime.generate_u64() },
            session,
            held_stripes: HeldStripes::default(),
            next_stripe_sequence: (runtime.generate_u64()
                >> (u64::BITS - FIRST_STRIPE_SEQUENCE_BITS))
                .into(),
        };
        image.change_image(ImageChange::Begin).await.map(|()| image)
    }

    fn get_image_reader(&self) -> &ImageReader {
        &self.image_reader
    }
}

impl NodeSession {
    async fn run_mutation(&self, operation: Operation) -> Result<Effects> {
        let (cluster, mut next_sequence) = (&self.context.cluster, self.next_sequence.lock().await);
        let runtime = cluster.get_runtime();
        let deadline = runtime.now() + cluster.get_settings().get_mutation_timeout();
        loop {
            let request = Mutate {
                session: self.handle,
                cache: self.cache,
                sequence: *next_sequence,
                completed_below: *next_sequence,
                stripe_watermark: 0,
                observed_time: Timestamp::default(),
                operation: operation.clone(),
                ticket: None,
            };
            *next_sequence += 1;
            match self.context.call_leader(self.handle.shard, &request).await {
                Err(Error::Conflict) if runtime.now() < deadline => {
                    runtime.sleep(RETRY_DELAY.get_value()).await
                }
                result => return result,
            }
        }
    }
}

impl Drop for NodeSession {
    fn drop(&mut self) {
        let (context, session) = (self.context.clone(), self.handle);
        // A session that cannot be closed expires.
        self.context.cluster.get_runtime().spawn(async move {
            drop(context.call_leader(session.shard, &CloseSession { session }).await);
        });
    }
}

impl OpenImage for NodeImage {
    fn get_image_id(&self) -> ImageId {
        self.id
    }

    fn get_held_stripes(&self) -> &HeldStripes {
        &self.held_stripes
    }

    async fn store_data(&self, mut data: Bytes) -> Result<Vec<ExtentData>> {
        let allocate_id = || StripeId {
            shard: self.id.shard,
            session: self.id.session,
            sequence: self.next_stripe_sequence.fetch_add(1, Ordering::Relaxed),
        };
        let (mut parts, mut stripes) = (Vec::new(), Vec::new());
        while !data.is_empty() {
            let chunk = data.split_to(data.len().min(PackStore::MAX_PACK_LENGTH));
            let stored =
                self.session.context.pack_store.write_pack(&chunk, allocate_id, false).await?;
            parts.extend(stored.slice(0, chunk.len()));
        }
        for part in &parts {
            if let ExtentData::Stripe { stripe, .. } = part {
                stripes.push(*stripe);
            }
        }
        if !stripes.is_empty() {
            self.change_image(ImageChange::CommitStripes(stripes)).await?;
        }
        Ok(parts)
    }

    async fn change_image(&self, change: ImageChange) -> Result<()> {
        self.session.run_mutation(Operation::ChangeImage { image: self.id, change }).await.map(drop)
    }
}
