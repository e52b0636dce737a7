//! Gauges of the shards that a node leads.

use std::collections::BTreeMap;

use metrics::gauge;
use stripefold_protocol::ShardId;
use stripefold_protocol::metadata::ShardStatistics;

/// A shard's statistics and its applied index.
pub type ShardSample = (ShardStatistics, u64);

#[derive(Default)]
pub struct ShardMetrics {
    previous_samples: BTreeMap<ShardId, ShardSample>,
}

impl ShardMetrics {
    /// Resets the gauges of shards that the node no longer leads, so that sums over nodes are right.
    pub fn export(&mut self, samples: BTreeMap<ShardId, ShardSample>) {
        gauge!("stripefold_metadata_led_shards").set(samples.len() as f64);
        for shard in self.previous_samples.keys().filter(|shard| !samples.contains_key(shard)) {
            export_shard(*shard, ShardStatistics::default(), 0);
        }
        for (shard, (statistics, index)) in &samples {
            let previous_index = self.previous_samples.get(shard).map_or(*index, |sample| sample.1);
            export_shard(*shard, *statistics, index.saturating_sub(previous_index));
        }
        self.previous_samples = samples;
    }
}

fn export_shard(shard: ShardId, statistics: ShardStatistics, new_entry_count: u64) {
    let labels = [("shard", shard.0.to_string())];
    for (name, value) in [
        ("stripefold_metadata_inodes", statistics.inode_count),
        ("stripefold_metadata_stripes", statistics.stripe_count),
        ("stripefold_metadata_miscounted_stripes", statistics.miscounted_stripe_count),
        ("stripefold_metadata_staged_windows", statistics.staged_window_count),
        ("stripefold_metadata_sessions", statistics.session_count),
        ("stripefold_metadata_needs_repair", statistics.needs_repair.into()),
        ("stripefold_metadata_leases", statistics.lease_count),
        ("stripefold_metadata_transactions", statistics.transaction_count),
    ] {
        gauge!(name, &labels).set(value as f64);
    }
    metrics::counter!("stripefold_metadata_entries_total", &labels).increment(new_entry_count);
}
