//! Limits the bytes that clients send in commits. See docs/design/data-path.md.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::SessionId;
use stripefold_protocol::space::compute_share;
use stripefold_protocol::timing::Tunable;

use crate::leader::Leader;

/// Shared among the sessions of a shard. The first one gets 4 MiB at a time.
const TOTAL_CREDIT_BYTES: u64 = 48 << 20;
const MIN_CREDIT_BYTES: u64 = 256 << 10;
/// Staged data must not take the last space from inodes and entries.
const MIN_AVAILABLE_BYTES: u64 = 128 << 20;
/// With fewer replicas, staged data would not survive the loss of a node.
const MIN_REPLICA_COUNT: usize = 3;
/// How far credits can run ahead of `staging_rate`.
const MAX_BURST: Tunable = Tunable::from_millis(500);
const FOLLOWER_CHECK_INTERVAL: Tunable = Tunable::from_millis(500);

/// Shared by the leaders of one node: the time until which its `staging_rate` is spent.
#[derive(Default)]
pub struct StagingBudget(Mutex<Instant>);

impl Leader {
    pub fn compute_staging_credit(&self, rank: u64) -> u64 {
        let now = self.runtime.now();
        let is_admitted = self.cluster.get_settings().staging_rate.as_u64() > 0
            && now < *self.packs.credit_end.lock()
            && *self.packs.staging_budget.0.lock() <= now + MAX_BURST.get_value()
            && self.node.disks.get_available_bytes() >= MIN_AVAILABLE_BYTES
            && self.cluster.get_map().get_replicas(self.shard.into()).len() >= MIN_REPLICA_COUNT;
        if is_admitted { compute_share(TOTAL_CREDIT_BYTES, rank).max(MIN_CREDIT_BYTES) } else { 0 }
    }

    pub(super) fn are_followers_caught_up(&self) -> bool {
        self.group.get_status().followers.values().all(|follower| follower.is_caught_up)
    }

    /// Pauses the credits of this node while a follower is behind. The groups share one log, and
    /// staged bytes would push the entries that the follower needs out of it.
    pub async fn monitor_followers(self: Arc<Self>) {
        let mut was_behind = false;
        loop {
            self.runtime.sleep(FOLLOWER_CHECK_INTERVAL.get_value()).await;
            let is_behind = !self.are_followers_caught_up();
            if std::mem::replace(&mut was_behind, is_behind) && is_behind {
                let pause_end = self.runtime.now() + 2 * FOLLOWER_CHECK_INTERVAL.get_value();
                let mut spent_until = self.packs.staging_budget.0.lock();
                *spent_until = (*spent_until).max(pause_end + MAX_BURST.get_value());
            }
        }
    }

    /// A session's first credit is free, since most sessions only read. It asks for more once it has
    /// used that much.
    pub fn grant_staging_credit(&self, session: SessionId) -> u64 {
        let bytes = self.compute_staging_credit(self.get_session_rank(session));
        let rate = self.cluster.get_settings().staging_rate.as_u64().max(1);
        let mut spent_until = self.packs.staging_budget.0.lock();
        *spent_until = (*spent_until).max(self.runtime.now())
            + Duration::from_secs_f64(bytes as f64 / rate as f64);
        bytes
    }
}
