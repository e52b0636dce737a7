//! The shards in which no new tree should start.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::{ClusterMap, NodeId, ShardId};

/// The controller repeats its list every 5 s.
const LIST_LIFETIME: Duration = Duration::from_secs(30);

/// The shards that are unavailable, or whose leaders' nodes have far more load than the others. Not
/// replicated.
#[derive(Default)]
pub struct BusyShards(Mutex<Lists>);

#[derive(Default)]
struct Lists {
    /// The controller's, with its expiry.
    advice: Option<(Arc<[ShardId]>, Instant)>,
    /// The number of [`AvoidedShard`]s of each shard.
    avoidance_counts: BTreeMap<ShardId, usize>,
}

/// Counts a shard as busy until it is dropped.
pub struct AvoidedShard<'a>(&'a BusyShards, ShardId);

impl Drop for AvoidedShard<'_> {
    fn drop(&mut self) {
        let counts = &mut self.0.0.lock().avoidance_counts;
        counts.entry(self.1).and_modify(|count| *count -= 1);
        counts.retain(|_, count| *count > 0);
    }
}

impl BusyShards {
    pub(crate) fn set_shards(&self, shards: Vec<ShardId>, now: Instant) {
        self.0.lock().advice = (!shards.is_empty()).then(|| (shards.into(), now + LIST_LIFETIME));
    }

    pub(crate) fn iterate_unavailable_shards(map: &ClusterMap) -> impl Iterator<Item = ShardId> {
        let is_up = |id: &&NodeId| map.nodes.get(id).is_some_and(|node| node.is_up);
        (0..map.shard_count).map(ShardId).filter(move |shard| {
            let replicas = map.get_replicas((*shard).into());
            2 * replicas.iter().filter(is_up).count() < replicas.len()
        })
    }

    pub fn has_unavailable_shard(&self, map: &ClusterMap) -> bool {
        !self.0.lock().avoidance_counts.is_empty()
            || Self::iterate_unavailable_shards(map).next().is_some()
    }

    pub fn avoid_shard(&self, shard: ShardId) -> AvoidedShard<'_> {
        *self.0.lock().avoidance_counts.entry(shard).or_default() += 1;
        AvoidedShard(self, shard)
    }

    /// Returns `None` if no shard is busy. Ignores a controller that has been silent for too long.
    pub fn find_shards(&self, now: Instant) -> Option<Arc<[ShardId]>> {
        let Lists { advice, avoidance_counts } = &*self.0.lock();
        let advice = advice.as_ref().filter(|(_, expiry)| now < *expiry).map(|(shards, _)| shards);
        if avoidance_counts.is_empty() {
            return advice.cloned();
        }
        let advised_shards = advice.into_iter().flat_map(|shards| shards.iter());
        Some(advised_shards.chain(avoidance_counts.keys()).copied().collect())
    }
}
