//! Detects a walk of a tree and chooses the directories to read ahead of it. It sends no message.
//!
//! Weights are those of [`stripefold_protocol::metadata::ReadTree`].

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{DIRECTORY_WEIGHT, MAX_TREE_WEIGHT};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{InodeId, ShardId};

/// A listing continues a walk if its parent was listed this recently.
const DESCENT_TIMEOUT: Tunable = Tunable::from_secs(2);
const MAX_RECENT_COUNT: usize = 32;
/// Lookups of so many uncached subdirectories of one directory within that time are a walk too.
const REQUIRED_MISS_COUNT: usize = 4;
/// A walk ends after this time without a step, and a directory unvisited for so long is skipped.
const WALK_TIMEOUT: Tunable = Tunable::from_secs(10);
const INITIAL_WINDOW: usize = 1024;
/// The window grows by this multiple of each visited directory, which bounds the wasted reads.
const WINDOW_GROWTH_FACTOR: usize = 8;
/// Smaller for lookups, since paths lead into only some of the descendants.
const PATH_GROWTH_FACTOR: usize = 2;
/// The weight of a directory that is being read.
const ESTIMATED_WEIGHT: usize = 32;
/// Free weight accumulates up to this, so that each step does not send a request.
const MIN_REQUEST_WEIGHT: usize = 512;
const MAX_BATCH_LENGTH: usize = 256;
const MAX_REQUEST_COUNT: usize = 32;
const MAX_PENDING_COUNT: usize = 65_536;

#[derive(Default)]
pub(super) struct WalkWindow {
    /// The subdirectories of the latest listings.
    recent_listings: VecDeque<(Instant, Vec<InodeId>)>,
    /// The latest uncached directories that were looked up, each after its parent.
    recent_misses: VecDeque<(Instant, InodeId, InodeId)>,
    last_step_time: Instant,
    /// `unvisited_weight` at the last listing, plus the growth by lookups since. It overrides the
    /// maximum window, because lookups skip directories for good.
    path_window: usize,
    /// The limit of `unvisited_weight`.
    window: usize,
    /// A stack, so that the order is close to that of a depth-first walk.
    pending: Vec<InodeId>,
    /// The directories that are requested or read, and not listed yet.
    unvisited: FxHashMap<InodeId, Unvisited>,
    unvisited_weight: usize,
    next_expiry_time: Instant,
    request_count: usize,
}

struct Unvisited {
    weight: usize,
    request_time: Instant,
    is_in_flight: bool,
}

pub(super) struct TreeRequest {
    pub shard: ShardId,
    pub directories: Vec<InodeId>,
    pub max_weight: usize,
}

impl WalkWindow {
    fn remove_expired(&mut self, now: Instant) {
        if now - self.last_step_time > WALK_TIMEOUT.get_value() {
            (self.window, self.pending) = (0, Vec::new());
        }
        if now >= self.next_expiry_time {
            self.next_expiry_time = now + WALK_TIMEOUT.get_value() / 10;
            self.unvisited.retain(|_, item| now - item.request_time < WALK_TIMEOUT.get_value());
            self.unvisited_weight = self.unvisited.values().map(|item| item.weight).sum();
        }
        self.recent_listings.retain(|(time, _)| now - *time < DESCENT_TIMEOUT.get_value());
        self.recent_misses.retain(|(time, ..)| now - *time < DESCENT_TIMEOUT.get_value());
    }

    fn record_step(&mut self, now: Instant) {
        self.last_step_time = now;
        self.window = self.window.max(INITIAL_WINDOW);
    }

    /// Call when the attributes of `directory` were not cached, as for each include path of a
    /// compiler. Returns true if that is a step of a walk.
    pub fn record_miss(
        &mut self,
        parent: InodeId,
        directory: InodeId,
        now: Instant,
        list_siblings: impl FnOnce() -> Vec<InodeId>,
    ) -> bool {
        self.remove_expired(now);
        self.recent_misses.retain(|(.., other)| *other != directory);
        self.recent_misses.truncate(MAX_RECENT_COUNT - 1);
        self.recent_misses.push_front((now, parent, directory));
        let miss_count = self.recent_misses.iter().filter(|miss| miss.1 == parent).count();
        let siblings = if miss_count < REQUIRED_MISS_COUNT { Vec::new() } else { list_siblings() };
        if siblings.is_empty() {
            return false;
        }
        self.recent_misses.retain(|miss| miss.1 != parent);
        self.push_pending(siblings.into_iter());
        self.window = self.window.saturating_add(INITIAL_WINDOW);
        self.record_step(now);
        true
    }

    pub fn is_walking(&self, now: Instant) -> bool {
        self.window > 0 && now - self.last_step_time < DESCENT_TIMEOUT.get_value()
    }

    /// Returns true for the first lookup that finds a `directory` that was read ahead.
    pub fn record_lookup(&mut self, directory: InodeId, now: Instant) -> bool {
        let item = self.unvisited.get_mut(&directory).filter(|item| !item.is_in_flight);
        let weight = item.map_or(0, |item| std::mem::take(&mut item.weight));
        if weight > 0 {
            self.unvisited_weight -= weight;
            self.window = self.window.saturating_add(PATH_GROWTH_FACTOR * weight);
            self.path_window = self.path_window.saturating_add(PATH_GROWTH_FACTOR * weight);
            self.record_step(now);
            self.remove_expired(now);
        }
        weight > 0
    }

    /// Call before a page of `directory` is read. If that is a step of a walk, it returns the
    /// number of urgent pending directories.
    pub fn begin_listing(&mut self, directory: InodeId, now: Instant) -> Option<usize> {
        self.remove_expired(now);
        let mut urgent_count = 0;
        if !self.unvisited.contains_key(&directory) {
            if let Some(index) = self.pending.iter().rposition(|id| *id == directory) {
                // The walk has another order than the reads ahead.
                self.pending[index..].rotate_left(1);
                urgent_count = 1;
            } else {
                let mut listings = self.recent_listings.iter();
                let index = listings.position(|(_, ids)| ids.contains(&directory))?;
                let (_, siblings) = self.recent_listings.remove(index)?;
                self.push_pending(siblings.into_iter().filter(|id| *id != directory));
            }
        }
        self.path_window = self.unvisited_weight;
        self.record_step(now);
        Some(urgent_count)
    }

    /// Call with a page of `entry_count` entries, of which `subdirectories` are directories.
    pub fn end_listing(
        &mut self,
        directory: InodeId,
        is_walk: bool,
        entry_count: usize,
        subdirectories: &[InodeId],
        now: Instant,
    ) {
        self.remove_unvisited(directory);
        if is_walk {
            let growth = WINDOW_GROWTH_FACTOR * (DIRECTORY_WEIGHT + entry_count);
            self.window = self.window.saturating_add(growth);
            self.push_pending(subdirectories.iter().copied());
        }
        // In a walk, a subdirectory that was cached already must continue it too.
        if !subdirectories.is_empty() {
            self.recent_listings.truncate(MAX_RECENT_COUNT - 1);
            self.recent_listings.push_front((now, subdirectories.to_vec()));
        }
    }

    /// The first of `directories` is read first.
    pub fn push_pending(&mut self, directories: impl DoubleEndedIterator<Item = InodeId>) {
        self.pending.extend(directories.rev());
        if self.pending.len() > MAX_PENDING_COUNT {
            self.pending.drain(..self.pending.len() - MAX_PENDING_COUNT / 2);
        }
    }

    fn remove_unvisited(&mut self, id: InodeId) {
        self.unvisited_weight -= self.unvisited.remove(&id).map_or(0, |item| item.weight);
    }

    fn insert_unvisited(&mut self, id: InodeId, item: Unvisited) {
        self.remove_unvisited(id);
        self.unvisited_weight += item.weight;
        self.unvisited.insert(id, item);
    }

    /// `None` unless `directory` is read ahead.
    pub fn is_in_flight(&self, directory: InodeId) -> Option<bool> {
        self.unvisited.get(&directory).map(|item| item.is_in_flight)
    }

    /// Each request needs a call of [`Self::end_request`]. The walk is waiting for the attributes of
    /// the first `urgent_count` pending directories, so those can exceed the window.
    pub fn take_requests(
        &mut self,
        max_window: usize,
        urgent_count: usize,
        now: Instant,
        mut is_cached: impl FnMut(InodeId) -> bool,
    ) -> Vec<TreeRequest> {
        self.window = self.window.min(max_window + self.unvisited_weight);
        let window = self.window.min(max_window.max(self.path_window));
        let free_weight = window.saturating_sub(self.unvisited_weight);
        let urgent_count = urgent_count.min(max_window / ESTIMATED_WEIGHT + 1);
        let urgent_start = self.pending.len().saturating_sub(urgent_count);
        let is_due = urgent_count > 0 || free_weight >= MIN_REQUEST_WEIGHT.min(window / 2);
        let max_count = match self.request_count < MAX_REQUEST_COUNT && is_due {
            true => free_weight / ESTIMATED_WEIGHT,
            false => 0,
        };
        let (mut batches, mut count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        while count < MAX_BATCH_LENGTH
            && (count < max_count || self.pending.len() > urgent_start)
            && let Some(id) = self.pending.pop()
        {
            if !self.unvisited.contains_key(&id) && !is_cached(id) {
                let item =
                    Unvisited { weight: ESTIMATED_WEIGHT, request_time: now, is_in_flight: true };
                self.insert_unvisited(id, item);
                batches.entry(id.get_shard()).or_default().push(id);
                count += 1;
            }
        }
        self.request_count += batches.len();
        let weight_share = free_weight / batches.len().max(1);
        let requests = batches.into_iter().map(|(shard, directories)| {
            let max_weight =
                weight_share.max(directories.len() * ESTIMATED_WEIGHT).min(MAX_TREE_WEIGHT);
            TreeRequest { shard, directories, max_weight }
        });
        requests.collect()
    }

    /// `results` has the weight of each directory that the shard has examined, and is empty after a
    /// failure. `subdirectories` are their entries.
    pub fn end_request(
        &mut self,
        request: &TreeRequest,
        results: &[(InodeId, usize)],
        subdirectories: Vec<InodeId>,
        now: Instant,
    ) {
        self.request_count -= 1;
        request.directories.iter().for_each(|id| self.remove_unvisited(*id));
        for &(id, weight) in results {
            self.insert_unvisited(id, Unvisited { weight, request_time: now, is_in_flight: false });
        }
        if !results.is_empty() {
            let mut remaining = [&request.directories[..], &subdirectories].concat();
            remaining.retain(|id| !self.unvisited.contains_key(id));
            self.push_pending(remaining.into_iter());
        }
    }
}
