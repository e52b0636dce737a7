//! Backoff from leases that a shard has refused.

use std::time::Duration;

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::LeaseKey;

const MIN_DELAY: Duration = Duration::from_millis(200);
const MAX_DELAY: Duration = Duration::from_secs(8);
const MAX_KEY_COUNT: usize = 65_536;

struct Backoff {
    retry_time: Instant,
    delay: Duration,
}

/// Keyed without the shard, so that all partitions of a hot directory share one backoff.
#[derive(Default)]
pub(crate) struct Refusals(RwLock<FxHashMap<LeaseKey, Backoff>>);

impl Refusals {
    pub fn is_backing_off(&self, key: LeaseKey, now: Instant) -> bool {
        self.0.read().get(&key).is_some_and(|backoff| now < backoff.retry_time)
    }

    pub fn record_refusal(&self, key: LeaseKey, now: Instant) {
        let mut backoffs = self.0.write();
        let delay = match backoffs.get(&key) {
            Some(backoff) if now < backoff.retry_time => return,
            Some(backoff) => (backoff.delay * 2).min(MAX_DELAY),
            None if backoffs.len() >= MAX_KEY_COUNT => return,
            None => MIN_DELAY,
        };
        backoffs.insert(key, Backoff { retry_time: now + delay, delay });
    }

    pub fn remove_expired(&self, now: Instant) {
        self.0.write().retain(|_, backoff| now < backoff.retry_time + MAX_DELAY);
    }
}
