//! Eviction and periodic work.

use std::sync::Arc;
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::metadata::Operation;
use stripefold_protocol::timing::{Tunable, compute_lapse_check_interval};

use super::Metadata;
use crate::cache::{EvictionCandidate, ShardCache};

const MAINTENANCE_INTERVAL: Tunable = Tunable::from_secs(1);

impl Metadata {
    fn get_lapse_check_interval(&self) -> Duration {
        compute_lapse_check_interval(self.cluster.get_settings().get_effective_lease_term())
    }

    pub(super) async fn watch_terms(self: Arc<Self>) {
        loop {
            self.get_runtime().sleep(self.get_lapse_check_interval()).await;
            self.revoke_lapsed_leases();
        }
    }

    /// Does nothing within one interval of the last check.
    pub fn revoke_lapsed_leases(self: &Arc<Self>) {
        let now = self.get_runtime().now();
        if now >= *self.next_lapse_check.read() {
            for shard in self.iterate_shards() {
                self.access_cache(shard.id, ShardCache::revoke_lapsed_kernel_leases);
            }
            *self.next_lapse_check.write() = now + self.get_lapse_check_interval();
        }
    }

    /// Fences abandoned mutations and stripes in the sessions that are idle since `idle_since`.
    pub fn advance_watermarks(self: &Arc<Self>, idle_since: Instant) {
        let sessions = self.iterate_shards().filter_map(|shard| shard.session.get_session());
        for session in sessions.filter(|session| session.should_advance_watermarks(idle_since)) {
            let metadata = self.clone();
            self.spawn_background(async move {
                let operation = Operation::AdvanceWatermarks;
                // A later round repeats it after a failure.
                drop(metadata.mutate_in_session(&session, operation, Vec::new()).await);
            });
        }
    }

    pub(super) async fn run_maintenance(self: Arc<Self>) {
        let is_fenced = metrics::gauge!("stripefold_client_fenced");
        let cache_bytes = metrics::gauge!("stripefold_client_metadata_cache_bytes");
        loop {
            let previous_time = self.get_runtime().now();
            self.get_runtime().sleep(MAINTENANCE_INTERVAL.get_value()).await;
            self.cache_context.refusals.remove_expired(previous_time);
            for shard in self.iterate_shards() {
                self.access_cache(shard.id, ShardCache::sweep);
                self.close_idle_session(shard.id);
            }
            self.advance_watermarks(previous_time);
            self.enforce_cache_size();
            is_fenced.set(u8::from(self.find_fence().is_some()));
            cache_bytes.set(self.get_cache_bytes() as f64);
        }
    }

    pub fn evict_all_scopes(self: &Arc<Self>) {
        for shard in self.iterate_shards() {
            self.access_cache(shard.id, |cache| {
                cache
                    .list_eviction_candidates()
                    .iter()
                    .for_each(|scope| cache.evict_scope(scope.key))
            });
        }
    }

    /// Evicts the least recently used lease units until a quarter of the cache is free.
    pub(super) fn enforce_cache_size(self: &Arc<Self>) {
        let capacity = self.cluster.get_settings().metadata_cache_size.as_u64() as usize;
        if self.get_cache_bytes() <= capacity {
            return;
        }
        let Some(_evicting) = self.eviction_lock.try_lock() else { return };
        let mut candidates = Vec::new();
        for shard in self.iterate_shards() {
            let units = self.access_cache(shard.id, |cache| cache.list_eviction_candidates());
            candidates.extend(units.into_iter().map(|unit| (shard.id, unit)));
        }
        // A scan of one huge directory must not displace everything else.
        candidates.sort_by_key(|(_, unit)| (unit.byte_count <= capacity / 8, unit.last_used));
        for (shard, EvictionCandidate { key, .. }) in candidates {
            if self.get_cache_bytes() <= capacity / 4 * 3 {
                break;
            }
            self.access_cache(shard, |cache| cache.evict_scope(key));
        }
    }
}
