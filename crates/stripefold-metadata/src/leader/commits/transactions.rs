//! Answers mutations and delivers the outboxes of transactions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{OptionFuture, Shared, join, join_all, try_join};
use stripefold_platform::{Instant, Worker};
use stripefold_protocol::metadata::{Effects, Mutate};
use stripefold_protocol::{CacheId, Error, Feature, Result, SessionId, ShardId, Timestamp};
use stripefold_raft::Urgency;
use stripefold_shard::{
    Command, ExecuteStep, Outcome, Progress, Reply, Step, StepId, StepOutput, StepValue,
    Transaction, is_outcome_decided, merge_effects,
};

use super::split_conflicts::find_routing_name;
use crate::leader::reads::list_moved_directories;
use crate::leader::{Leader, SHARD_CALL_TIMEOUT};

/// New mutations are refused with `Busy` while a shard coordinates this many transactions.
const MAX_TRANSACTION_COUNT: usize = 16_384;
/// Behind a waiting transaction, other shards keep the results of at most about this many later ones.
const MAX_RETAINED_TRANSACTION_COUNT: u64 = 4096;

pub(super) const CANCELLATION_STEP: Step = Transaction::CANCELLATION_STEP;

/// Yields the effects if they are known before the last entry is logged. Otherwise it is cancelled
/// when the transaction's driver ends.
type EarlyReply = Shared<oneshot::Receiver<Effects>>;

/// By transaction number, with the number at which the other shards' results were last checked.
#[derive(Default)]
pub struct Drivers(BTreeMap<u64, EarlyReply>, u64);

impl Leader {
    pub async fn mutate(
        self: &Arc<Self>,
        owner: u64,
        is_disk_full: bool,
        request: Mutate,
    ) -> Result<Effects> {
        self.check_transaction_count()?;
        let origin = (request.session.id, request.sequence, request.cache);
        let (observed_time, ticket) = (request.observed_time, request.ticket);
        let routing_name = find_routing_name(&request.operation);
        let command = Command::Mutate { owner, is_disk_full, request };
        let output = self.propose_with_ticket(observed_time, command, ticket, (origin.0, origin.2));
        match (self.finish_mutation(output.await?.reply, origin).await?, routing_name) {
            (Err(Error::Conflict), Some((directory, name))) => {
                Err(Box::pin(self.wait_for_split(directory, name)).await)
            }
            (result, _) => result,
        }
    }

    pub fn create_change_deadline(&self) -> Instant {
        self.runtime.now() + self.cluster.get_settings().get_max_mutation_delay()
    }

    pub fn check_change_deadline(&self, deadline: Instant) -> Result<()> {
        if self.runtime.now() < deadline { Ok(()) } else { Err(Error::Busy) }
    }

    pub fn check_transaction_count(&self) -> Result<()> {
        if self.commits.drivers.lock().0.len() < MAX_TRANSACTION_COUNT {
            Ok(())
        } else {
            Err(Error::Busy)
        }
    }

    /// The inner result is the mutation's outcome.
    pub async fn finish_mutation(
        self: &Arc<Self>,
        mut reply: Reply,
        (session, sequence, cache): (SessionId, u64, CacheId),
    ) -> Result<Result<Effects>> {
        if let Reply::Progress(Progress::Running(number)) = reply {
            if let Ok(effects) = self.drive_transaction(number).await {
                return self.wait_for_session_revocations(session).await.map(|()| Ok(effects));
            }
            if !self.is_current() {
                return Err(self.create_not_leader_error());
            }
            let progress = self
                .stop_on_disk_error(self.read(|reader| reader.get_progress(session, sequence)))?;
            reply = progress.map_or(Reply::Done, Reply::Progress);
        }
        let own_revocations = self.wait_for_session_revocations(session);
        let (result, ()) = try_join(self.finish_reply(reply, cache), own_revocations).await?;
        if let Ok(output) = &result {
            for directory in list_moved_directories(&output.effects) {
                Box::pin(self.invalidate_scopes(directory)).await;
            }
        }
        let has_space = self.node.disks.get_available_bytes() > 0;
        Ok(result.map(|output| Effects { has_space, ..output.effects }))
    }

    pub async fn execute_step(
        self: &Arc<Self>,
        request: ExecuteStep,
    ) -> Result<Result<StepOutput>> {
        let cache = request.cache;
        let moved_directory = match request.step {
            Step::TouchInode { inode, new_parent: Some(_) } => Some(inode),
            _ => None,
        };
        let walk = match &request.step {
            Step::FreezeTrees { checks, user } => Some((checks.clone(), user.clone().into())),
            _ => None,
        };
        let output =
            self.propose_after(request.observed_time, Command::ExecuteStep(request)).await?;
        if let Some(directory) = moved_directory {
            Box::pin(self.invalidate_scopes(directory)).await;
        }
        let Some((checks, user)) = walk else {
            return self.finish_reply(output.reply, cache).await;
        };
        match Box::pin(self.walk_frozen_trees(checks, user, cache))
            .await
            .map(StepValue::RemovalChecks)
        {
            Ok(value) => Ok(Ok(StepOutput { value, effects: Effects::default() })),
            Err(refusal @ Error::Posix(_)) => Ok(Err(refusal)),
            Err(error) => Err(error),
        }
    }

    async fn finish_reply(&self, reply: Reply, cache: CacheId) -> Result<Result<StepOutput>> {
        // The result is gone if the session ended meanwhile. The client's next attempt learns that.
        let Reply::Progress(Progress::Finished(Outcome { result, lease_keys })) = reply else {
            return Err(Error::Busy);
        };
        if result.is_ok() {
            self.wait_for_revocations(&lease_keys, cache).await?;
        }
        if let Ok(output) = &result {
            self.wait_for_file_leases(&output.effects.inodes, cache).await;
        }
        Ok(result)
    }

    /// Starts the transaction's driver unless it is running.
    pub fn drive_transaction(self: &Arc<Self>, number: u64) -> EarlyReply {
        let mut drivers = self.commits.drivers.lock();
        if number >= drivers.1 + MAX_RETAINED_TRANSACTION_COUNT {
            let previous_number = std::mem::replace(&mut drivers.1, number);
            if drivers.0.keys().next().is_some_and(|oldest| *oldest <= previous_number) {
                self.spawn(self.clone().forget_step_results());
            }
        }
        let start_driver = || {
            let (sender, receiver) = oneshot::channel();
            let leader = self.clone();
            self.spawn(async move {
                let mut sender = Some(sender);
                let mut worker = leader.create_worker("continue a transaction of shard");
                while let Some(transaction) = leader
                    .read(|reader| reader.state.transactions.get_running().get(&number).cloned())
                {
                    // The mutation has its outcome.
                    sender.take_if(|_| transaction.is_directory_discard());
                    let result = leader.run_round(number, transaction, &mut sender).await;
                    worker.finish_attempt(result).await;
                }
                leader.commits.drivers.lock().0.remove(&number);
            });
            receiver.shared()
        };
        drivers.0.entry(number).or_insert_with(start_driver).clone()
    }

    /// A transaction that waits for an unavailable shard keeps `finished_below` from advancing.
    async fn forget_step_results(self: Arc<Self>) {
        let (map, deadline) = (self.cluster.get_map(), self.runtime.now() + SHARD_CALL_TIMEOUT);
        if !map.supports(Feature::FinishedTransactions) {
            return;
        }
        let request = self.read(|reader| reader.state.build_forget_request(self.shard));
        let calls = (0..map.shard_count).map(ShardId).map(async |shard| {
            let request = ExecuteStep { shard, ..request.clone() };
            // After a failure the next request covers these results too.
            if let Ok(Ok(_)) = self.cluster.call_leader(shard, &request, deadline).await {
                metrics::counter!("stripefold_metadata_step_result_collections_total").increment(1);
            }
        });
        join_all(calls).await;
    }

    async fn run_round(
        self: &Arc<Self>,
        number: u64,
        transaction: Transaction,
        early_reply: &mut Option<oneshot::Sender<Effects>>,
    ) -> Result<()> {
        if transaction.is_rename_reservation() && self.wait_for_reservation_end(number).await {
            return Ok(());
        }
        let round = transaction.get_round();
        let deliveries = transaction.outbox.iter().zip(0..).map(|((shard, step), position)| {
            let id = StepId {
                coordinator: self.shard,
                transaction: number,
                round: round as u32,
                position,
            };
            match step {
                Step::WaitForRename(shards) => {
                    Box::pin(self.cancel_reservation(number, shards, &transaction)).left_future()
                }
                _ => self.deliver_step(*shard, id, step, &transaction).right_future(),
            }
        });
        let wait_for_revocations =
            || self.wait_for_revocations(&transaction.lease_keys, transaction.cache);
        // After a split, other shards change what the revoked leases cover.
        let revocations = OptionFuture::from(transaction.is_split().then(wait_for_revocations));
        let (results, revocation_result) = join(join_all(deliveries), revocations).await;
        revocation_result.transpose()?;
        let early_effects =
            match (transaction.predicted_effects.clone(), &transaction.outbox[..], &results[..]) {
                (Some(predicted), [(shard, step)], [Ok(output)])
                    if is_outcome_decided(*shard, step, &output.value) =>
                {
                    Some(merge_effects([predicted, output.effects.clone()]))
                }
                _ => None,
            };
        // Proposed before the reply, so that the client's next mutation finds the source unlocked.
        let command = Command::ResumeTransaction { number, round, results };
        let urgency =
            if early_effects.is_some() { Urgency::Deferred } else { Urgency::Immediate(None) };
        let proposal = self.propose_command(Timestamp::default(), command, urgency);
        let reply_early = async {
            if let Some(effects) = early_effects
                && wait_for_revocations().await.is_ok()
                && let Some(sender) = early_reply.take()
            {
                drop(sender.send(effects));
            }
        };
        join(reply_early, proposal).await.1.map(drop)
    }

    /// Retries indefinitely, except for a mkdir: only the step's shard can tell whether the step has taken effect. From its
    /// deadline on, a transaction that readers cannot notice yet fails with `Conflict`, because it could
    /// overwrite the changes of a lock's next holder.
    pub(super) async fn deliver_step(
        &self,
        shard: ShardId,
        id: StepId,
        step: &Step,
        transaction: &Transaction,
    ) -> Result<StepOutput> {
        let deadline = self.compute_transaction_deadline(transaction);
        let mut request = ExecuteStep {
            shard,
            id,
            finished_below: self.read(|reader| reader.state.get_oldest_transaction_number()),
            cache: transaction.cache,
            observed_time: transaction.time,
            step: step.clone(),
        };
        if transaction.is_rename_target_step(step) {
            // A mount that finds the target must not find the source in its cache afterwards.
            self.wait_for_revocations(&transaction.lease_keys, transaction.cache).await?;
            if let Some(effects) = &transaction.predicted_effects {
                self.wait_for_file_leases(&effects.inodes, transaction.cache).await;
            }
            match self.cluster.call_leader(shard, &request, deadline).await {
                Ok(result) => return result,
                // The shard answers a known `id` with its recorded result.
                Err(_) => request.step = CANCELLATION_STEP,
            }
        }
        let deliver =
            || self.cluster.call_leader(shard, &request, self.runtime.now() + SHARD_CALL_TIMEOUT);
        let subject = std::fmt::from_fn(|text| write!(text, "{id:?} to shard {shard}"));
        let mut worker = Worker::new(&self.runtime, "deliver step").with_subject(subject);
        let _avoided_shard =
            transaction.is_directory_discard().then(|| self.node.busy_shards.avoid_shard(shard));
        let delivery = worker.retry_until_success(deliver);
        if transaction.can_relocate_directory()
            && self.cluster.get_map().supports(Feature::DirectoryRelocation)
        {
            // Longer than an election, and short enough for the calls that wait for the locked name.
            let timeout = self.cluster.get_settings().request_timeout / 4;
            return self.runtime.run_with_timeout(timeout, delivery).await?;
        }
        let result = delivery.await;
        let is_late = transaction.is_preparing_commit() && self.runtime.now() >= deadline;
        if is_late { Err(Error::Conflict) } else { result }
    }

    /// Counts from the transaction's log entry, which an earlier leader can have written.
    fn compute_transaction_deadline(&self, transaction: &Transaction) -> Instant {
        let age = self.node.clock.choose_time_after(Default::default()).0 - transaction.time.0;
        let age = Duration::from_nanos(age.clamp(0, u64::MAX.into()) as u64);
        self.runtime.now()
            + self.cluster.get_settings().get_max_mutation_delay().saturating_sub(age)
    }
}
