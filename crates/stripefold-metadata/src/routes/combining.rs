//! Requests that concern many shards. Any node sends them on, once for all its clients.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::controller::{Capacity, GetCapacity};
use stripefold_protocol::metadata::{
    FileAccess, ForwardAccesses, MAX_BATCH_LENGTH, RecordAccesses,
};
use stripefold_protocol::{Error, Result, ShardId};
use stripefold_rpc::{ClusterClient, Router};

use super::registry::check_length;
use crate::leader::AccessQueue;

const CAPACITY_LIFETIME: Duration = Duration::from_millis(200);
const CAPACITY_TIMEOUT: Duration = Duration::from_millis(500);

struct Combiner {
    cluster: ClusterClient,
    /// With the start of its measurement.
    capacity: tokio::sync::Mutex<Option<(Instant, Capacity)>>,
    access_queues: Mutex<BTreeMap<ShardId, Arc<AccessQueue>>>,
}

pub fn add_combining_routes(cluster: ClusterClient, router: &mut Router) {
    let (capacity, access_queues) = Default::default();
    let combiner = Arc::new(Combiner { cluster, capacity, access_queues });
    let capacity_combiner = combiner.clone();
    router.route(move |_, _: GetCapacity| capacity_combiner.clone().get_capacity());
    router
        .route(move |_, ForwardAccesses { accesses }| combiner.clone().forward_accesses(accesses));
}

impl Combiner {
    async fn get_capacity(self: Arc<Self>) -> Result<Capacity> {
        let runtime = self.cluster.get_runtime();
        let (start, deadline) = (runtime.now(), runtime.now() + CAPACITY_TIMEOUT);
        let mut recent = runtime.run_until(deadline, self.capacity.lock()).await?;
        match *recent {
            Some((time, capacity)) if start < time + CAPACITY_LIFETIME => Ok(capacity),
            _ => {
                Ok(recent.insert((runtime.now(), self.cluster.measure_capacity(deadline).await?)).1)
            }
        }
    }

    async fn forward_accesses(self: Arc<Self>, accesses: Vec<FileAccess>) -> Result<()> {
        check_length("accesses", accesses.len(), MAX_BATCH_LENGTH)?;
        let (mut batches, shard_count) =
            (BTreeMap::<_, Vec<_>>::new(), self.cluster.get_map().shard_count);
        for access in accesses {
            let shard = access.inode.get_shard();
            if shard.0 >= shard_count {
                return Err(Error::Invalid(format!(
                    "shard {shard} of inode {} does not exist",
                    access.inode
                )));
            }
            batches.entry(shard).or_default().push(access);
        }
        let calls = batches.into_iter().map(|(shard, batch)| self.forward_batch(shard, batch));
        join_all(Vec::from_iter(calls)).await.into_iter().collect()
    }

    async fn forward_batch(&self, shard: ShardId, batch: Vec<FileAccess>) -> Result<()> {
        let (queue, runtime) = (
            self.access_queues.lock().entry(shard).or_default().clone(),
            self.cluster.get_runtime(),
        );
        let deadline = runtime.now() + self.cluster.get_settings().request_timeout;
        let send_group = |accesses: Vec<FileAccess>| async move {
            for chunk in accesses.chunks(MAX_BATCH_LENGTH) {
                let request = RecordAccesses { shard, accesses: chunk.to_vec() };
                self.cluster.call_leader(shard, &request, deadline).await?;
            }
            Ok(())
        };
        queue.commit_in_group(runtime, batch, send_group).await
    }
}
