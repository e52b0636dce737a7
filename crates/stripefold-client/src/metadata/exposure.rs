//! New entries that another client's cache still denies. A file that this client closes below such
//! an entry would be missing there.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Shared, join_all};
use parking_lot::Mutex;
use stripefold_platform::BoxFuture;
use stripefold_protocol::metadata::WaitForRevocations;
use stripefold_protocol::{InodeId, ShardId};

use super::Metadata;
use crate::cache::{Partition, ShardCache};

/// How long a read may block an invalidation of its directory.
const MAX_BLOCKING_DURATION: Duration = Duration::from_millis(300);

type Exposure = Shared<BoxFuture<'static, ()>>;

/// The waits that mutations perform in place of reads, by partition and log index.
#[derive(Default)]
pub(super) struct Exposures(Mutex<BTreeMap<(InodeId, ShardId, u64), Exposure>>);

impl Exposures {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    pub async fn wait_for_all(&self) {
        let exposures: Vec<_> = self.0.lock().values().cloned().collect();
        join_all(exposures).await;
    }
}

impl Metadata {
    /// Makes it safe to use the hidden entries that were read from `partition` at `index`.
    pub(super) async fn expose_entries(self: &Arc<Self>, partition: Partition, index: u64) {
        let Partition { directory, shard, .. } = partition;
        let (metadata, key) = (self.clone(), (directory, shard, index));
        let lease_term = self
            .get_shard(shard)
            .session
            .get_session()
            .map_or(self.cluster.get_settings().get_effective_lease_term(), |session| {
                session.get_terms().lease_term
            });
        let deadline = self.get_runtime().now() + lease_term;
        let exposure = async move {
            let request = WaitForRevocations { shard, directory, index };
            if metadata.cluster.call_leader(shard, &request, deadline).await.is_err() {
                metadata.get_runtime().sleep_until(deadline).await;
            }
        };
        // The kernel holds the directory lock during this read. If that blocks an invalidation for
        // long, the wait moves to this client's mutations.
        let is_blocking =
            |cache: &ShardCache| cache.has_lasting_kernel_names(directory, MAX_BLOCKING_DURATION);
        if self.list_shards(directory, is_blocking).is_empty() {
            return exposure.await;
        }
        let exposure = exposure.boxed().shared();
        if self.exposures.0.lock().insert(key, exposure.clone()).is_none() {
            let metadata = self.clone();
            self.spawn_background(async move {
                exposure.await;
                metadata.exposures.0.lock().remove(&key);
            });
        }
    }
}
