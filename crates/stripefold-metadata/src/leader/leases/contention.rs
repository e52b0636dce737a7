//! Tracks which caches change what, and so decides which leases are worth granting.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use stripefold_platform::Instant;
use stripefold_protocol::metadata::LeaseKey;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{CacheId, InodeId};
use stripefold_shard::Contention;

/// After a change, other caches get no lease for this long. The period doubles with each revocation
/// of the key, up to `MAX_DOUBLING_COUNT` times, until the key has been idle for `RETENTION`.
const REFUSAL_PERIOD: Tunable = Tunable::from_millis(100);
const MAX_DOUBLING_COUNT: u32 = 4;
const RETENTION: Tunable = Tunable::from_secs(4);
/// An urgent request needs only this time without a change, unless the key was revoked within
/// `MIN_REVOCATION_INTERVAL`. That interval bounds the cost to a storm that has merely paused.
const SHORT_REFUSAL_PERIOD: Tunable = Tunable::from_millis(10);
const MIN_REVOCATION_INTERVAL: Tunable = Tunable::from_millis(500);
/// A directory with this many writers is busy until it has been unchanged for `BUSY_PERIOD`. Nobody
/// gets its lease then, because the next change would wait for every holder, even a dead one.
const MIN_BUSY_WRITER_COUNT: usize = 6;
const BUSY_PERIOD: Tunable = Tunable::from_secs(2);
/// If more clients than this ask for the names of an empty directory within `BURST_PERIOD`, they are
/// probably about to fill it, and the first change would revoke all their leases.
const MAX_BURST_GRANT_COUNT: usize = 8;
const BURST_PERIOD: Tunable = Tunable::from_secs(1);
/// Of the changes that make a directory hot.
const RECENT_PERIOD: Duration = Duration::from_millis(200);
const MAX_ENTRY_CHANGE_COUNT: usize = 32;
/// Keeps one batch of logged operations from displacing the changes of all other caches.
const MAX_CHANGES_PER_LOG_ENTRY: usize = 4;

#[derive(Default)]
struct History {
    /// Under a `Contents` key, the latest changes of entries, oldest first.
    entry_changes: VecDeque<(Instant, CacheId)>,
    last_cache: CacheId,
    last_change: Instant,
    /// The last change by any other cache than `last_cache`.
    other_change: Option<Instant>,
    revocation_count: u32,
    last_revocation: Option<Instant>,
}

impl History {
    fn is_busy(&self, now: Instant) -> bool {
        let writers = self.entry_changes.iter().map(|(_, cache)| cache);
        self.entry_changes.back().is_some_and(|(time, _)| now - *time < BUSY_PERIOD.get_value())
            && writers.collect::<FxHashSet<_>>().len() >= MIN_BUSY_WRITER_COUNT
    }

    /// The last change by any other cache than `cache`.
    fn find_other_change(&self, cache: CacheId) -> Option<Instant> {
        if self.last_cache == cache { self.other_change } else { Some(self.last_change) }
    }
}

/// For each empty directory, the time of the first request for its `Contents` lease, and the admitted caches.
#[derive(Default)]
pub struct RequestBursts(FxHashMap<InodeId, (Instant, Vec<CacheId>)>);

impl RequestBursts {
    /// Returns false if the lease should be refused. A directory that stays empty is leased afterwards.
    pub fn admit_request(&mut self, now: Instant, directory: InodeId, cache: CacheId) -> bool {
        let (start, caches) = self.0.entry(directory).or_insert((now, Vec::new()));
        if caches.len() < MAX_BURST_GRANT_COUNT && !caches.contains(&cache) {
            caches.push(cache);
        }
        caches.contains(&cache) || now - *start >= BURST_PERIOD.get_value()
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.0.retain(|_, (start, _)| now - *start < RETENTION.get_value());
    }
}

#[derive(Default)]
pub struct ContentionTracker(FxHashMap<LeaseKey, History>);

impl ContentionTracker {
    pub fn record(&mut self, now: Instant, changes: &[Contention]) {
        for change in changes {
            let history = self
                .0
                .entry(change.key)
                .or_insert_with(|| History { last_cache: change.cache, ..History::default() });
            if history.last_cache != change.cache {
                history.other_change = Some(history.last_change);
            }
            (history.last_cache, history.last_change) = (change.cache, now);
            if change.has_revoked {
                history.revocation_count = history.revocation_count.saturating_add(1);
                history.last_revocation = Some(now);
            }
        }
    }

    pub fn record_entry_changes(&mut self, now: Instant, changes: &[(InodeId, CacheId)]) {
        let runs = changes.chunk_by(PartialEq::eq);
        for &(directory, cache) in runs.flat_map(|run| run.iter().take(MAX_CHANGES_PER_LOG_ENTRY)) {
            let changes =
                &mut self.0.entry(LeaseKey::Contents(directory)).or_default().entry_changes;
            if changes.len() == MAX_ENTRY_CHANGE_COUNT {
                changes.pop_front();
            }
            changes.push_back((now, cache));
        }
    }

    pub fn list_recent_writers(&self, now: Instant, directory: InodeId) -> Vec<CacheId> {
        let history = self.0.get(&LeaseKey::Contents(directory));
        let changes = history.into_iter().flat_map(|history| &history.entry_changes);
        changes.filter(|(time, _)| now - *time < RECENT_PERIOD).map(|(_, cache)| *cache).collect()
    }

    pub fn should_grant(
        &self,
        now: Instant,
        key: LeaseKey,
        cache: CacheId,
        is_urgent: bool,
    ) -> bool {
        let is_contended = self.is_contended(now, key, cache);
        let LeaseKey::Exclusive(directory) = key else {
            return !is_contended || is_urgent && self.is_idle(now, key);
        };
        // A job can move to another mount, which then gets the lease once the first has paused.
        let history = self.0.get(&LeaseKey::Contents(directory));
        let change = history.and_then(|history| history.find_other_change(cache));
        !is_contended && change.is_none_or(|change| now - change >= REFUSAL_PERIOD.get_value())
    }

    pub fn is_contended(&self, now: Instant, key: LeaseKey, cache: CacheId) -> bool {
        let Some(history) = self.0.get(&key) else { return false };
        let change = history.find_other_change(cache);
        let period =
            REFUSAL_PERIOD.get_value() * (1 << history.revocation_count.min(MAX_DOUBLING_COUNT));
        change.is_some_and(|change| now - change < period) || history.is_busy(now)
    }

    /// True if `key` has been unchanged for long enough for an urgent request.
    fn is_idle(&self, now: Instant, key: LeaseKey) -> bool {
        self.0.get(&key).is_none_or(|history| {
            let was_revoked = history
                .last_revocation
                .is_some_and(|time| now - time < MIN_REVOCATION_INTERVAL.get_value());
            !history.is_busy(now)
                && now - history.last_change
                    >= if was_revoked {
                        REFUSAL_PERIOD.get_value()
                    } else {
                        SHORT_REFUSAL_PERIOD.get_value()
                    }
        })
    }

    pub fn remove_idle_keys(&mut self, now: Instant) {
        self.0.retain(|_, history| now - history.last_change < RETENTION.get_value());
    }
}
