//! Drives the propagation of usage, and answers reads of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::MAX_PAGE_LENGTH;
use stripefold_protocol::timing::{Tunable, USAGE_ROUND_INTERVAL};
use stripefold_protocol::{Error, Result, ShardId};
use stripefold_shard::{Command, Prefetch, Reader};

use crate::leader::{Leader, SHARD_CALL_TIMEOUT};
use crate::requests::{GetUsageIdleTime, PushUsage};

/// Received changes are forwarded sooner: after this time per log entry of the previous round.
const DELAY_PER_ENTRY: Tunable = Tunable::from_millis(20);
/// Bounds the wait of a read in a shard that receives changes all the time.
const MAX_FLUSH_ENTRY_COUNT: usize = 4;
/// Limits the rate of a leader's [`GetUsageIdleTime`] requests.
const POLL_DELAY_PER_SHARD: Tunable = Tunable::from_micros(500);
const POLL_TIMEOUT: Tunable = Tunable::from_millis(500);

/// Tells whether decreases of usage are still on their way.
pub struct Propagation {
    /// When this shard has last delivered a decrease, as far as this leader can know.
    delivery_time: Mutex<Instant>,
    /// The start and the result of the latest poll of all shards. Held during a poll.
    latest_poll: tokio::sync::Mutex<(Instant, Option<bool>)>,
    /// For each receiver of a decrease that is being pushed, the start of that push.
    push_times: Mutex<BTreeMap<ShardId, Instant>>,
}

impl Propagation {
    pub fn new(now: Instant) -> Self {
        Self {
            delivery_time: now.into(),
            latest_poll: Default::default(),
            push_times: Default::default(),
        }
    }
}

impl Leader {
    pub async fn propagate_usage(self: Arc<Self>) {
        // Pushes outlast rounds, so that an unavailable shard does not delay the others.
        let (mut pushes, mut receivers) = (FuturesUnordered::new(), BTreeSet::new());
        let mut confirmed_batches = Vec::new();
        loop {
            let has_work = self.read(|reader| {
                let usage = &reader.state.usage;
                usage.can_advance_backfill() || !usage.list_ready_shards().is_empty()
            });
            self.prefetch_changed_inodes().await;
            if (has_work || !confirmed_batches.is_empty())
                && self
                    .propose_deferred(Command::PropagateUsage(confirmed_batches.clone()))
                    .await
                    .is_ok()
            {
                for (shard, _) in confirmed_batches.drain(..) {
                    receivers.remove(&shard);
                }
            }
            let previous_count = pushes.len();
            self.read(|reader| {
                for (&shard, batch) in reader.state.usage.list_batches() {
                    if receivers.insert(shard) {
                        let request = PushUsage { shard, sender: self.shard, batch: batch.clone() };
                        pushes.push(self.push_usage(request));
                    }
                }
            });
            if self.has_local_usage_changes()
                || self.read(|reader| reader.state.usage.can_advance_backfill())
            {
                self.usage.round_due.notify_one();
            }
            let min_delay =
                DELAY_PER_ENTRY.get_value() * (1 + pushes.len() - previous_count) as u32;
            let next_round =
                self.runtime.run_until(self.runtime.now() + USAGE_ROUND_INTERVAL, async {
                    self.runtime.sleep(min_delay).await;
                    self.usage.round_due.notified().await;
                });
            let mut next_round = std::pin::pin!(next_round);
            loop {
                tokio::select! {
                    biased;
                    Some(batch) = pushes.next() => confirmed_batches.push(batch),
                    _ = &mut next_round => break,
                }
            }
        }
    }

    /// Returns the receiver and the index of the batch once it has arrived.
    async fn push_usage(&self, request: PushUsage) -> (ShardId, u64) {
        let create_deadline = || self.runtime.now() + SHARD_CALL_TIMEOUT;
        let push = || self.cluster.call_leader(request.shard, &request, create_deadline());
        let push_times = &self.usage.propagation.push_times;
        if request.batch.has_decrease() {
            push_times.lock().insert(request.shard, self.runtime.now());
        }
        self.create_worker("push the usage of shard").retry_until_success(push).await;
        if push_times.lock().remove(&request.shard).is_some() {
            self.record_delivered_decrease();
        }
        (request.shard, request.batch.index)
    }

    pub fn record_delivered_decrease(&self) {
        *self.usage.propagation.delivery_time.lock() = self.runtime.now();
    }

    /// See [`GetUsageIdleTime`].
    pub async fn get_usage_idle_time(&self) -> Result<Duration> {
        self.confirm_leadership().await?;
        let push_time = self.usage.propagation.push_times.lock().values().min().copied();
        if push_time.is_some_and(|time| self.runtime.now() - time > USAGE_ROUND_INTERVAL) {
            return Err(Error::Busy);
        }
        if self.read(|reader| reader.state.usage.has_decrease()) {
            self.usage.round_due.notify_one();
            return Ok(Duration::ZERO);
        }
        let delivery_time = *self.usage.propagation.delivery_time.lock();
        Ok(self.runtime.now() - delivery_time)
    }

    /// True if no shard has had a decrease since the start of a poll. One that has delivered its last
    /// during the poll does not count, because the receiver can have answered before. `None` if a
    /// shard does not answer, or cannot deliver a decrease.
    pub async fn check_usage_propagation(&self) -> Option<bool> {
        let (call_time, mut latest_poll) =
            (self.runtime.now(), self.usage.propagation.latest_poll.lock().await);
        if latest_poll.0 <= call_time {
            let shard_count = self.cluster.get_map().shard_count;
            self.runtime
                .sleep_until(latest_poll.0 + POLL_DELAY_PER_SHARD.get_value() * shard_count.into())
                .await;
            let start = self.runtime.now();
            let polls = FuturesUnordered::from_iter((0..shard_count).map(ShardId).map(
                |shard| async move {
                    let request = GetUsageIdleTime { shard };
                    let result = self
                        .cluster
                        .call_leader(shard, &request, start + POLL_TIMEOUT.get_value())
                        .await;
                    result.map(|idle_time| idle_time > self.runtime.now() - start)
                },
            ));
            let results = polls.try_collect::<Vec<_>>().await;
            *latest_poll = (start, results.ok().map(|results| !results.contains(&false)));
        }
        latest_poll.1
    }

    pub async fn receive_usage(self: Arc<Self>, request: PushUsage) -> Result<()> {
        self.propose_deferred(Command::ReceiveUsage(request.sender, request.batch)).await?;
        if self.read(|reader| !reader.state.usage.is_idle()) {
            self.usage.round_due.notify_one();
        }
        Ok(())
    }

    fn has_local_usage_changes(&self) -> bool {
        self.read(|reader| reader.state.usage.list_changed_inodes(self.shard).next().is_some())
    }

    async fn prefetch_changed_inodes(self: &Arc<Self>) {
        let list_inodes = |reader: Reader<'_>| {
            let inodes = reader.state.usage.list_changed_inodes(self.shard);
            inodes.take(MAX_PAGE_LENGTH).map(Prefetch::Inode).collect()
        };
        self.prefetch(|| self.read(list_inodes)).await;
    }

    /// Applies the queued changes of this shard's inodes.
    pub async fn flush_usage(self: &Arc<Self>) -> Result<()> {
        self.confirm_leadership().await?;
        if !self.read(|reader| reader.state.usage.is_backfill_complete()) {
            let message = format!("shard {} is still counting the usage of format 1", self.shard);
            return Err(Error::Unavailable(message));
        }
        for _ in 0..MAX_FLUSH_ENTRY_COUNT {
            if self.has_local_usage_changes() {
                self.propose(Command::ApplyUsageChanges).await?;
            }
        }
        Ok(())
    }
}
