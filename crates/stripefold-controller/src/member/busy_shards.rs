//! The controller's advice on where not to start new trees.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::ShardId;

/// The controller repeats its list every 5 s.
const LIST_LIFETIME: Duration = Duration::from_secs(30);

/// The shards whose leaders' nodes have far more load than the others. Not replicated.
#[derive(Default)]
pub struct BusyShards(Mutex<Option<(Arc<[ShardId]>, Instant)>>);

impl BusyShards {
    pub(crate) fn set_shards(&self, shards: Vec<ShardId>, now: Instant) {
        *self.0.lock() = (!shards.is_empty()).then(|| (shards.into(), now + LIST_LIFETIME));
    }

    /// Returns `None` if no shard is busy, or if the controller has been silent for too long.
    pub fn find_shards(&self, now: Instant) -> Option<Arc<[ShardId]>> {
        let list = self.0.lock();
        list.as_ref().filter(|(_, expiry)| now < *expiry).map(|(shards, _)| shards.clone())
    }
}
