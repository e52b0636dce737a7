//! Shares one long poll per shard among all watchers of a client. See docs/design/watches.md.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use stripefold_platform::{Backoff, Instant};
use stripefold_protocol::metadata::{
    MAX_WATCH_KEY_COUNT, PollChanges, WATCH_POLL_DURATION, WatchCursor, WatchKey,
};
use stripefold_protocol::{Errno, Result, ShardId};
use tokio::sync::Notify;

use crate::context::ClientContext;
use crate::{UserPermit, UserShares};

pub(crate) const OUTAGE_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(5), Duration::from_secs(1));

/// A poll has all keys, so the next one waits this long per key. That bounds the leader's work for a
/// client, whatever the rate of its subscriptions. Their cursors cover the wait.
const POLL_SPACING_PER_KEY: Duration = Duration::from_micros(10);

/// Receives the tags of the subscriptions whose keys can have changed.
#[derive(Default)]
pub(crate) struct ChangeQueue {
    tags: Mutex<BTreeSet<u64>>,
    changed: Notify,
    /// Those of the ended subscriptions, which other users must not take before the watcher subscribes again.
    spare_permits: Mutex<Vec<UserPermit>>,
}

impl ChangeQueue {
    pub fn take_tags(&self) -> BTreeSet<u64> {
        take(&mut self.tags.lock())
    }

    /// Can return without a change.
    pub async fn wait_for_change(&self) {
        self.spare_permits.lock().clear();
        self.changed.notified().await;
    }
}

pub(crate) struct Subscriptions {
    context: Arc<ClientContext>,
    state: Mutex<State>,
    shares: UserShares,
}

#[derive(Default)]
struct State {
    last_id: u64,
    shards: BTreeMap<ShardId, ShardSubscriptions>,
}

#[derive(Default)]
struct ShardSubscriptions {
    /// By id.
    records: BTreeMap<u64, Record>,
    /// From the last reply. Any read from now on includes the changes up to it.
    cursor: WatchCursor,
    is_polling: bool,
    next_poll_time: Instant,
    added: Arc<Notify>,
}

struct Record {
    key: WatchKey,
    cursor: WatchCursor,
    queue: Arc<ChangeQueue>,
    tag: u64,
}

/// Ends when it is dropped, or with its first notification.
pub(crate) struct Subscription(
    Arc<Subscriptions>,
    ShardId,
    u64,
    Arc<ChangeQueue>,
    Option<UserPermit>,
);

impl Drop for Subscription {
    fn drop(&mut self) {
        let _record = self.0.access_shard(self.1, |shard| shard.records.remove(&self.2));
        self.3.spare_permits.lock().extend(self.4.take());
    }
}

impl Subscriptions {
    pub fn new(context: Arc<ClientContext>) -> Arc<Self> {
        Arc::new(Self {
            context,
            state: Mutex::default(),
            shares: UserShares::new(MAX_WATCH_KEY_COUNT),
        })
    }

    fn access_shard<T>(&self, id: ShardId, access: impl FnOnce(&mut ShardSubscriptions) -> T) -> T {
        access(self.state.lock().shards.entry(id).or_default())
    }

    /// Call it before a read. Adds `tag` to `queue` after any change of `key` that the read lacks.
    /// Fails with `NoSpace` once `uid` has its share of the subscriptions.
    pub fn subscribe_to_key(
        self: &Arc<Self>,
        (shard, key): (ShardId, WatchKey),
        queue: &Arc<ChangeQueue>,
        tag: u64,
        uid: u32,
    ) -> Result<Subscription> {
        let spare_permit = queue.spare_permits.lock().pop();
        let permit =
            spare_permit.or_else(|| self.shares.try_acquire_permit(uid)).ok_or(Errno::NoSpace)?;
        let State { last_id, shards } = &mut *self.state.lock();
        *last_id += 1;
        let ShardSubscriptions { records, cursor, is_polling, added, .. } =
            shards.entry(shard).or_default();
        records.insert(*last_id, Record { key, cursor: *cursor, queue: queue.clone(), tag });
        added.notify_one();
        if !std::mem::replace(is_polling, true) {
            self.context.spawn_background(self.clone().poll_shard(shard, added.clone()));
        }
        Ok(Subscription(self.clone(), shard, *last_id, queue.clone(), Some(permit)))
    }

    /// A new subscription needs a new poll. That ends the previous one, whose reply still counts.
    async fn poll_shard(self: Arc<Self>, shard: ShardId, added: Arc<Notify>) {
        let (runtime, mut polls) = (self.context.get_runtime(), FuturesUnordered::new());
        let (poller, mut backoff) = (runtime.generate_u64(), OUTAGE_BACKOFF);
        loop {
            if polls.is_empty() {
                let is_polling = self.access_shard(shard, |state| {
                    state.is_polling = !state.records.is_empty();
                    state.is_polling
                });
                if !is_polling {
                    return;
                }
                added.notified().now_or_never();
                polls.push(self.send_poll(shard, poller));
            }
            let can_add_poll = polls.len() < 2;
            tokio::select! {
                biased;
                Some(is_answered) = polls.next() => match is_answered {
                    true => backoff = OUTAGE_BACKOFF,
                    false => backoff.wait(runtime).await,
                },
                () = added.notified(), if can_add_poll => polls.push(self.send_poll(shard, poller)),
            }
        }
    }

    /// Returns false after an error, which counts as a change of all keys.
    async fn send_poll(&self, shard: ShardId, poller: u64) -> bool {
        let runtime = self.context.get_runtime();
        runtime.sleep_until(self.access_shard(shard, |state| state.next_poll_time)).await;
        let (keys, last_id) = self.access_shard(shard, |state| {
            state.next_poll_time =
                runtime.now() + POLL_SPACING_PER_KEY * state.records.len() as u32;
            let keys = state.records.values().map(|record| (record.key, record.cursor));
            (BTreeSet::from_iter(keys), state.records.keys().next_back().copied())
        });
        let request = PollChanges { shard, poller, keys: keys.into_iter().collect() };
        let deadline = self.context.create_deadline() + WATCH_POLL_DURATION;
        let reply = self.context.cluster.call_leader(shard, &request, deadline).await.ok();
        let is_answered = reply.is_some();
        let (changed_keys, cursor) = reply.unwrap_or_default();
        let changed_keys = BTreeSet::from_iter(changed_keys);
        self.access_shard(shard, |state| {
            state.cursor = cursor;
            state.records.retain(|id, record| {
                let is_polled = Some(*id) <= last_id;
                if is_polled && (!is_answered || changed_keys.contains(&record.key)) {
                    record.queue.tags.lock().insert(record.tag);
                    record.queue.changed.notify_one();
                    return false;
                }
                if is_polled {
                    record.cursor = cursor;
                }
                true
            });
        });
        is_answered
    }
}
