//! Grants the reservations of renames, and ends those whose client is silent.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use stripefold_protocol::metadata::{EndReservation, Reservation, ReserveRename, Versioned};
use stripefold_protocol::timing::RESERVATION_TIMEOUT;
use stripefold_protocol::{Error, InodeId, Result, ShardId, Timestamp};
use stripefold_raft::Urgency;
use stripefold_shard::{
    Command, ExecuteStep, Progress, Reply, StepId, StepOutput, StepValue, Transaction,
};

use super::transactions::CANCELLATION_STEP;
use crate::leader::{Leader, SHARD_CALL_TIMEOUT};

/// About this many results of ended reservations remain in a shard, for each other shard.
const MAX_RETAINED_RESULT_COUNT: usize = 32;

impl Leader {
    pub async fn reserve_rename(
        self: Arc<Self>,
        request: ReserveRename,
    ) -> Result<Versioned<Option<Reservation>>> {
        self.check_transaction_count()?;
        let refusal_end =
            self.commits.reservation_refusals.lock().get(&request.source.directory).copied();
        if Some(self.runtime.now()) < refusal_end {
            return Err(Error::Conflict);
        }
        let (inode, cache) = (request.source.inode, request.cache);
        let output = self.propose(Command::ReserveRename(request)).await?;
        let reservation = match output.reply {
            Reply::Progress(Progress::Running(number)) => {
                self.find_transaction(number).zip(Some(number))
            }
            _ => None,
        };
        let Some((Transaction { lease_keys, .. }, transaction)) = reservation else {
            return Ok(Versioned { index: output.index, value: None });
        };
        // A mount that finds the target must not find the source in its cache afterwards.
        self.wait_for_revocations(&lease_keys, cache).await?;
        self.wait_for_cache_revocations(cache).await?;
        let leased_inode = self.read(|reader| {
            let inode = reader.read_inode(inode).ok()??;
            let is_leased =
                self.admit_inode_read(reader, [&inode].into_iter(), cache, true).ok()?;
            is_leased.then_some(inode)
        });
        Ok(Versioned {
            index: output.index,
            value: Some(Reservation { transaction, leased_inode }),
        })
    }

    /// Call it when a listing of `directory` has to wait. It would otherwise meet one new lock after another.
    pub fn suspend_reservations(&self, directory: InodeId) {
        let (mut refusals, now) = (self.commits.reservation_refusals.lock(), self.runtime.now());
        refusals.retain(|_, end| now < *end);
        refusals.insert(directory, now + RESERVATION_TIMEOUT);
    }

    pub async fn end_reservation(self: Arc<Self>, request: EndReservation) -> Result<()> {
        let EndReservation { transaction: number, cache, is_renamed, .. } = request;
        let is_held = |item: &Transaction| item.is_rename_reservation() && item.cache == cache;
        let Some(transaction) = self.find_transaction(number).filter(is_held) else {
            return Ok(());
        };
        let (result, urgency) = match is_renamed {
            true => (Ok(build_empty_output()), Urgency::Deferred),
            false => (Err(Error::Conflict), Urgency::Immediate(None)),
        };
        let (round, results) = (transaction.get_round(), vec![result]);
        let command = Command::ResumeTransaction { number, round, results };
        self.propose_command(Timestamp::default(), command, urgency).await?;
        self.spawn(self.clone().collect_reservation_results());
        Ok(())
    }

    fn find_transaction(&self, number: u64) -> Option<Transaction> {
        self.read(|reader| reader.state.transactions.get_running().get(&number).cloned())
    }

    /// Returns false if the reservation `number` outlasts its timeout.
    pub(super) async fn wait_for_reservation_end(&self, number: u64) -> bool {
        self.runtime.sleep(RESERVATION_TIMEOUT).await;
        self.find_transaction(number).is_none()
    }

    /// Succeeds if one of `shards` has the new name. Otherwise none of them will accept it.
    pub(super) async fn cancel_reservation(
        &self,
        number: u64,
        shards: &[ShardId],
        transaction: &Transaction,
    ) -> Result<StepOutput> {
        metrics::counter!("stripefold_metadata_cancelled_reservations_total").increment(1);
        let id = StepId::for_reservation(self.shard, number);
        let mut results = FuturesUnordered::from_iter(
            shards
                .iter()
                .map(|shard| self.deliver_step(*shard, id, &CANCELLATION_STEP, transaction)),
        );
        while let Some(result) = results.next().await {
            if result.is_ok() {
                return Ok(build_empty_output());
            }
        }
        Err(Error::Conflict)
    }

    /// A shard forgets the results of finished transactions at the next step of their coordinator,
    /// and a reservation that its client ends sends none.
    async fn collect_reservation_results(self: Arc<Self>) {
        let (shard_count, finished_below) = self.read(|reader| {
            let state = reader.state;
            (state.get_configuration().shard_count, state.get_oldest_transaction_number())
        });
        let ended_count = self.commits.ended_reservation_count.fetch_add(1, Relaxed) + 1;
        if !ended_count.is_multiple_of(MAX_RETAINED_RESULT_COUNT * usize::from(shard_count)) {
            return;
        }
        let id = StepId { position: 1, ..StepId::for_reservation(self.shard, finished_below) };
        let deadline = self.runtime.now() + SHARD_CALL_TIMEOUT;
        let calls = (0..shard_count).map(ShardId).map(async |shard| {
            let (cache, observed_time, step) =
                (Default::default(), Default::default(), CANCELLATION_STEP);
            let request = ExecuteStep { shard, id, finished_below, cache, observed_time, step };
            // After a failure the next round collects these results too.
            drop(self.cluster.call_leader(shard, &request, deadline).await);
        });
        join_all(calls).await;
    }
}

fn build_empty_output() -> StepOutput {
    StepOutput { value: StepValue::None, effects: Default::default() }
}
