//! Drives the propagation of usage, and answers reads of it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use stripefold_protocol::metadata::MAX_PAGE_LENGTH;
use stripefold_protocol::{Error, Result, ShardId};

use super::{Leader, SHARD_CALL_TIMEOUT};
use crate::requests::PushUsage;
use crate::state::{Command, Prefetch, Reader};

/// How long this shard's own changes are collected.
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// Received changes are forwarded sooner: after this time per log entry of the previous round.
const DELAY_PER_ENTRY: Duration = Duration::from_millis(20);
/// Bounds the wait of a read in a shard that receives changes all the time.
const MAX_FLUSH_ENTRY_COUNT: usize = 4;

impl Leader {
    pub(super) async fn propagate_usage(self: Arc<Self>) {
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
                && self.propose(Command::PropagateUsage(confirmed_batches.clone())).await.is_ok()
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
                self.usage_round_due.notify_one();
            }
            let min_delay = DELAY_PER_ENTRY * (1 + pushes.len() - previous_count) as u32;
            let next_round = self.runtime.run_until(self.runtime.now() + ROUND_INTERVAL, async {
                self.runtime.sleep(min_delay).await;
                self.usage_round_due.notified().await;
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
        self.create_worker("push the usage of shard").retry_until_success(push).await;
        (request.shard, request.batch.index)
    }

    pub async fn receive_usage(self: Arc<Self>, request: PushUsage) -> Result<()> {
        self.propose(Command::ReceiveUsage(request.sender, request.batch)).await?;
        if self.read(|reader| !reader.state.usage.is_idle()) {
            self.usage_round_due.notify_one();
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
