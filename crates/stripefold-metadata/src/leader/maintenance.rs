//! Periodic work of a leader.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use futures::future::join_all;
use stripefold_protocol::metadata::MAX_BATCH_LENGTH;
use stripefold_protocol::timing::{SUMMARY_INTERVAL, Tunable};
use stripefold_protocol::{Result, ShardId};
use stripefold_shard::{Command, Configuration};

use super::index_clock::IndexClock;
use super::{Leader, MAINTENANCE_INTERVAL};
use crate::requests::PushSummaries;

/// A volatile file returns to its directory's lease after this time without a commit.
const VOLATILE_PERIOD: Tunable = Tunable::from_secs(2);
/// Short, so that one unavailable home shard does not delay the reports to the others.
const SUMMARY_TIMEOUT: Tunable = Tunable::from_secs(1);
/// An inode with two ACLs and 256 partitions has about 20 KiB, and a log entry at most 12 MiB.
const ENTRY_INODE_COUNT: usize = 512;

impl Leader {
    pub(super) async fn run_maintenance(self: Arc<Self>) {
        for number in self.read(|reader| {
            reader.state.transactions.get_running().keys().copied().collect::<Vec<_>>()
        }) {
            drop(self.drive_transaction(number));
        }
        let mut volatile_clock = IndexClock::new(VOLATILE_PERIOD.get_value());
        let mut map = self.cluster.watch_map();
        loop {
            // A failed proposal is repeated in the next round.
            let shard_count = map.borrow_and_update().count_writable_shards();
            self.run_with_ticks(async {
                drop(self.update_configuration(shard_count).await);
                self.maintain_sessions().await;
                drop(self.clear_volatile_inodes(&mut volatile_clock).await);
                self.end_abandoned_backups().await;
            })
            .await;
            self.leases.remove_expired(self.runtime.now());
            self.locks.remove_idle_polls();
            self.remove_expired_name_waiters();
            self.usage.remove_expired_credits(self.runtime.now());

            let deadline = self.runtime.now() + MAINTENANCE_INTERVAL.get_value();
            let has_new_shards = async {
                map.wait_for(|map| map.count_writable_shards() > shard_count).await.is_ok()
            };
            if self.runtime.run_until(deadline, has_new_shards).await == Ok(false) {
                return;
            }
        }
    }

    /// The ticks tell a pause during `round` from a slow commit, in which clients can renew.
    async fn run_with_ticks(&self, round: impl Future<Output = ()>) {
        let record_tick =
            || self.sessions.record_tick(&self.runtime) + MAINTENANCE_INTERVAL.get_value();
        let mut round = pin!(round);
        while self.runtime.run_until(record_tick(), round.as_mut()).await.is_err() {}
        record_tick();
    }

    async fn update_configuration(self: &Arc<Self>, shard_count: u16) -> Result<()> {
        let logged = self.read(|reader| reader.state.get_configuration());
        let configuration = Configuration {
            // This node's map can be older than that of an earlier leader.
            shard_count: shard_count.max(logged.shard_count),
            directory_split_entries: match self
                .node
                .busy_shards
                .has_unavailable_shard(&self.cluster.get_map())
            {
                true => Configuration::SPLITS_SUSPENDED,
                false => self.cluster.get_settings().directory_split_entries,
            },
        };
        if configuration != logged && configuration.shard_count > 0 {
            self.propose(Command::Configure(configuration)).await?;
        }
        Ok(())
    }

    async fn clear_volatile_inodes(self: &Arc<Self>, clock: &mut IndexClock) -> Result<()> {
        let inodes: Vec<_> = self.read(|reader| {
            let old_index = clock.advance(self.runtime.now(), reader.index);
            let inodes = reader.state.volatile_inodes.list_inodes();
            inodes.filter(|(_, index)| *index <= old_index).take(MAX_BATCH_LENGTH).collect()
        });
        let commands =
            inodes.chunks(ENTRY_INODE_COUNT).map(|list| Command::ClearVolatile(list.into()));
        self.propose_all(commands.collect()).await
    }

    pub async fn merge_summaries(self: &Arc<Self>, request: PushSummaries) -> Result<()> {
        let batches = request.summaries.chunks(ENTRY_INODE_COUNT);
        self.propose_all(batches.map(|list| Command::MergeSummaries(list.into())).collect()).await
    }

    async fn propose_all(self: &Arc<Self>, commands: Vec<Command>) -> Result<()> {
        let proposals =
            Vec::from_iter(commands.into_iter().map(|command| self.propose_deferred(command)));
        join_all(proposals).await.into_iter().try_for_each(|result| result.map(drop))
    }

    /// Reports changed partitions of split directories to their home shards.
    pub(super) async fn push_summaries(self: Arc<Self>) {
        let mut worker = self.create_worker("push the partition summaries of shard");
        loop {
            let next_round = self.runtime.sleep(SUMMARY_INTERVAL);
            let mut batches = BTreeMap::<ShardId, Vec<_>>::new();
            self.read(|reader| {
                for (directory, summary) in
                    reader.state.list_dirty_partitions().take(MAX_BATCH_LENGTH)
                {
                    batches.entry(directory.get_shard()).or_default().push((directory, summary));
                }
            });
            let leader = &self;
            let pushes = batches.into_iter().map(|(shard, summaries)| async move {
                let request = PushSummaries { shard, summaries };
                leader
                    .cluster
                    .call_leader(
                        shard,
                        &request,
                        leader.runtime.now() + SUMMARY_TIMEOUT.get_value(),
                    )
                    .await?;
                let partitions = request
                    .summaries
                    .iter()
                    .map(|(directory, summary)| (*directory, summary.change_count));
                leader.propose_deferred(Command::MarkPartitionsClean(partitions.collect())).await
            });
            worker.record_result(
                join_all(pushes).await.into_iter().try_for_each(|result| result.map(drop)),
            );
            next_round.await;
        }
    }
}
