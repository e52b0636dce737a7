//! Backoff from leases that a shard has refused.

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use stripefold_platform::{Backoff, Instant};
use stripefold_protocol::metadata::LeaseKey;
use stripefold_protocol::timing::Tunable;

const MIN_DELAY: Tunable = Tunable::from_millis(200);
const MAX_DELAY: Tunable = Tunable::from_secs(8);
const MAX_KEY_COUNT: usize = 65_536;

struct Refusal {
    retry_time: Instant,
    backoff: Backoff,
}

/// Keyed without the shard, so that all partitions of a hot directory share one backoff.
#[derive(Default)]
pub(crate) struct Refusals(RwLock<FxHashMap<LeaseKey, Refusal>>);

impl Refusals {
    pub fn is_backing_off(&self, key: LeaseKey, now: Instant) -> bool {
        self.0.read().get(&key).is_some_and(|refusal| now < refusal.retry_time)
    }

    /// Stays true for a while after the backoff.
    pub fn has_refusal(&self, key: LeaseKey) -> bool {
        self.0.read().contains_key(&key)
    }

    pub fn record_refusal(&self, key: LeaseKey, now: Instant) {
        let mut refusals = self.0.write();
        let mut backoff = match refusals.get(&key) {
            Some(refusal) if now < refusal.retry_time => return,
            Some(refusal) => refusal.backoff,
            None if refusals.len() >= MAX_KEY_COUNT => return,
            None => Backoff::new(MIN_DELAY.get_value(), MAX_DELAY.get_value()),
        };
        refusals.insert(key, Refusal { retry_time: now + backoff.record_failure(), backoff });
    }

    pub fn remove_refusal(&self, key: LeaseKey) {
        self.0.write().remove(&key);
    }

    pub fn remove_expired(&self, now: Instant) {
        self.0.write().retain(|_, refusal| now < refusal.retry_time + MAX_DELAY.get_value());
    }
}
