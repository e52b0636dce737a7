//! Runs workflows inside the state machine.
//!
//! A workflow is a plain function that calls steps. Steps of this shard execute at once, so an
//! operation that stays in one shard is a single log entry. At a step of another shard the function
//! is suspended and the step goes into the transaction's outbox. The leader delivers it and logs
//! the result, and the function runs again from its start with the recorded results.
//!
//! Steps never wait for each other: one that meets another transaction fails with `Conflict`, the
//! workflow undoes its locks and the client retries. There is therefore no deadlock.

use std::collections::BTreeMap;
use std::mem::take;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{Effects, LeaseKey, is_snapshot_directory};
use stripefold_protocol::{CacheId, Errno, Error, InodeId, Result, SessionId, ShardId, Timestamp};

use crate::ShardState;
use crate::applier::Applier;
use crate::command::{Events, Outcome, Progress};
use crate::records::reader::Reader;
use crate::records::store::define_tables;
use crate::workflows::steps::{
    ExecuteStep, FinishedTransactions, Step, StepId, StepOutput, StepValue,
};
use crate::workflows::{Workflow, steps, temporary_trees};

/// Fails with `Conflict` in every release, because no inode has this id.
pub(crate) const CANCELLATION_STEP: Step = Step::ReadParent(InodeId(0));

#[derive(Clone, Serialize, Deserialize)]
pub struct Transaction {
    /// The session and sequence of the mutation. A split has none.
    pub(crate) origin: Option<(SessionId, u64)>,
    pub cache: CacheId,
    pub time: Timestamp,
    workflow: Workflow,
    /// The results of each round of steps. The last round lacks those of `outbox`.
    rounds: Vec<Vec<Result<StepOutput>>>,
    pub outbox: Vec<(ShardId, Step)>,
    /// The local leases that the steps have changed.
    pub lease_keys: Vec<LeaseKey>,
    /// If set, a single outbox step that succeeds and leaves no link to drop decides the outcome.
    /// These are the effects of the earlier steps and of the remaining local ones.
    pub predicted_effects: Option<Effects>,
}

impl Transaction {
    pub const CANCELLATION_STEP: Step = CANCELLATION_STEP;

    pub(crate) fn get_workflow(&self) -> &Workflow {
        &self.workflow
    }

    pub fn is_split(&self) -> bool {
        matches!(self.workflow, Workflow::Split { .. })
    }

    pub fn is_rename_reservation(&self) -> bool {
        matches!(self.workflow, Workflow::ReserveRename(..))
    }

    pub fn is_link_drop(&self) -> bool {
        matches!(self.workflow, Workflow::DropLinks(_))
    }

    pub fn is_directory_discard(&self) -> bool {
        matches!(self.workflow, Workflow::DiscardDirectory(_))
    }

    /// True if the leader may log `Timeout` as the result of the outbox. The new directory then starts in
    /// the shard of its name.
    pub fn can_relocate_directory(&self) -> bool {
        matches!(&self.workflow, Workflow::MakeDirectory { directory, name, .. }
            if !is_snapshot_directory(*directory, name))
    }

    /// Returns the successor, which needs this transaction's number to repeat the id of its step.
    fn relocate_directory(&mut self, local_shard: ShardId) -> Option<Self> {
        let Workflow::MakeDirectory { home_shard, .. } = &mut self.workflow else { return None };
        let silent_shard = std::mem::replace(home_shard, local_shard);
        let rounds = vec![Vec::new(); self.rounds.len()];
        self.rounds.pop();
        Some(Self {
            origin: None,
            cache: CacheId::default(),
            time: self.time,
            workflow: Workflow::DiscardDirectory(silent_shard),
            rounds,
            outbox: vec![(silent_shard, CANCELLATION_STEP)],
            lease_keys: Vec::new(),
            predicted_effects: None,
        })
    }

    /// True if `step` is the first one of a rename that a reader of the target name can notice, or
    /// decides its outcome.
    pub fn is_rename_target_step(&self, step: &Step) -> bool {
        matches!(
            self.workflow,
            Workflow::Rename { .. } | Workflow::RenameOverInode { .. } | Workflow::MoveFile(_)
        ) && matches!(
            step,
            Step::LockEntry { .. }
                | Step::ReplaceEntry { .. }
                | Step::ReceiveEntry { .. }
                | Step::TransferEntry { .. }
                | Step::CheckState(..)
                | Step::CheckAccess(..)
        )
    }

    /// True if the outbox precedes the change of an inode that is not locked. Its steps may then count
    /// as failed although they have succeeded.
    pub fn is_preparing_commit(&self) -> bool {
        matches!(
            self.workflow,
            Workflow::ShareExtents(_) | Workflow::SetSplitDirectoryAttributes { .. }
        ) && self.get_round() == 1
    }

    /// Gives the changes that an earlier entry has dated the times with which they were `predicted`.
    fn copy_predicted_times(&mut self, predicted: &Effects) {
        let outputs = self.rounds.iter_mut().flatten().flatten();
        for change in outputs.flat_map(|output| &mut output.effects.entries) {
            for other in &predicted.entries {
                if (other.directory, &other.name) == (change.directory, &change.name) {
                    change.time = change.time.max(other.time);
                }
            }
        }
    }

    pub fn get_round(&self) -> usize {
        self.rounds.len()
    }
}

define_tables! {
    /// The transactions that this shard coordinates.
    pub struct Transactions {
        running: Table<u64, Transaction> = Transactions,
    }
}

impl Transactions {
    /// By number.
    pub fn get_running(&self) -> &BTreeMap<u64, Transaction> {
        &self.running
    }
}

impl ShardState {
    /// The numbers of the transactions whose session has ended or is evicted.
    pub fn list_orphaned_transactions(&self) -> Vec<u64> {
        self.transactions.running.find_keys(|_, transaction| {
            transaction.origin.is_some_and(|(session, _)| self.get_session(session).is_err())
        })
    }

    /// Returns the request that makes `shard` forget the results of all finished transactions.
    pub fn build_forget_request(&self, shard: ShardId) -> ExecuteStep {
        let end = self.header.next_transaction_number;
        let running_numbers = self.transactions.running.keys().copied().collect();
        ExecuteStep {
            shard,
            id: StepId { coordinator: self.id, transaction: end, ..StepId::default() },
            finished_below: self.get_oldest_transaction_number(),
            cache: CacheId::default(),
            observed_time: Timestamp::default(),
            step: Step::ForgetResults(FinishedTransactions { end, running_numbers }),
        }
    }

    pub fn get_oldest_transaction_number(&self) -> u64 {
        self.transactions
            .running
            .keys()
            .next()
            .copied()
            .unwrap_or(self.header.next_transaction_number)
    }
}

/// Why a workflow did not reach its end.
pub enum Stop {
    Suspended,
    Failed(Error),
    /// This replica's disk failed.
    Fatal(Error),
}

pub type WorkflowResult<T = ()> = std::result::Result<T, Stop>;

impl From<Errno> for Stop {
    fn from(errno: Errno) -> Self {
        Self::Failed(errno.into())
    }
}

/// One run of a workflow.
pub struct Execution<'a, 'b> {
    applier: &'a mut Applier<'b>,
    transaction: &'a mut Transaction,
    next_round: usize,
    /// The steps that release what the workflow holds if it fails now.
    pub undo_steps: Vec<(ShardId, Step)>,
}

impl Execution<'_, '_> {
    pub fn get_local_shard(&self) -> ShardId {
        self.applier.state.id
    }

    pub fn get_events(&mut self) -> &mut Events {
        &mut self.applier.events
    }

    pub fn is_format_1(&self) -> bool {
        self.applier.is_format_1
    }

    pub fn run_step(&mut self, shard: ShardId, step: Step) -> WorkflowResult<StepValue> {
        Ok(self.run_steps(vec![(shard, step)])?.pop().unwrap_or(StepValue::None))
    }

    pub fn run_steps(&mut self, steps: Vec<(ShardId, Step)>) -> WorkflowResult<Vec<StepValue>> {
        self.run_round(|_| Ok(steps))
    }

    /// Runs steps concurrently, and fails after all have ended if one failed. `build_steps` is
    /// called only once per transaction, so it may read state that changes later.
    pub fn run_round(
        &mut self,
        build_steps: impl FnOnce(Reader<'_>) -> Result<Vec<(ShardId, Step)>>,
    ) -> WorkflowResult<Vec<StepValue>> {
        if self.next_round == self.transaction.rounds.len() {
            let mut results = Vec::new();
            for (shard, step) in build_steps(self.applier.get_reader()).map_err(Stop::Fatal)? {
                // The leader walks a frozen tree, and waits for the revocations of a dropped link.
                // Each step of an expiry batch gets its own log entry.
                let needs_leader = matches!(step, Step::FreezeTrees { .. } | Step::Expiry(_))
                    || matches!(step, Step::WaitForRename(_))
                    || self.transaction.is_link_drop();
                if shard == self.get_local_shard() && !needs_leader {
                    results.push(steps::execute_step(self.applier, step).map_err(Stop::Fatal)?);
                } else {
                    self.transaction.outbox.push((shard, step));
                }
            }
            self.transaction.rounds.push(results);
            if !self.transaction.outbox.is_empty() {
                return Err(Stop::Suspended);
            }
        }
        self.next_round += 1;
        let get_value = |result: &Result<StepOutput>| match result {
            Ok(output) => Ok(output.value.clone()),
            Err(error) => Err(Stop::Failed(error.clone())),
        };
        self.transaction.rounds[self.next_round - 1].iter().map(get_value).collect()
    }

    /// Sets [`Transaction::predicted_effects`] for the next round.
    pub fn predict_effects(&mut self, build_effects: impl FnOnce(u64, Timestamp) -> Effects) {
        if self.next_round == self.transaction.rounds.len() {
            let outputs = self.transaction.rounds.iter().flatten().flatten();
            let remaining_effects = build_effects(self.applier.index, self.applier.entry_time);
            let effects = outputs.map(|output| output.effects.clone()).chain([remaining_effects]);
            self.transaction.predicted_effects = Some(merge_effects(effects));
        }
    }

    fn run_workflow(&mut self) -> WorkflowResult {
        match self.transaction.workflow.clone().run(self) {
            Err(Stop::Failed(error)) => {
                let (unfreeze_steps, undo_steps): (Vec<_>, _) = take(&mut self.undo_steps)
                    .into_iter()
                    .partition(|(_, step)| matches!(step, Step::UnfreezeTrees(_)));
                // After the unlock of the tree's entry, they could lift the next removal's fences.
                if !unfreeze_steps.is_empty() {
                    self.run_steps(unfreeze_steps)?;
                }
                match self.run_steps(undo_steps) {
                    Ok(_) | Err(Stop::Failed(_)) => Err(Stop::Failed(error)),
                    Err(stop) => Err(stop),
                }
            }
            result => result,
        }
    }
}

pub(crate) fn start_transaction(
    applier: &mut Applier,
    origin: Option<(SessionId, u64)>,
    workflow: Workflow,
) -> Result<Progress> {
    // Other shards have recorded results under the numbers of an abandoned timeline.
    let number = applier.state.header.next_transaction_number.max(applier.state.timeline_start);
    applier.state.header.next_transaction_number = number + 1;
    let transaction = Transaction {
        origin,
        cache: applier.cache,
        time: applier.time,
        workflow,
        rounds: Vec::new(),
        outbox: Vec::new(),
        lease_keys: Vec::new(),
        predicted_effects: None,
    };
    let progress = advance_transaction(applier, number, transaction, None)?;
    if let Progress::Running(_) = progress {
        applier.events.started_transactions.push(number);
    }
    Ok(progress)
}

pub(crate) fn resume_transaction(
    applier: &mut Applier,
    number: u64,
    round: usize,
    results: Vec<Result<StepOutput>>,
) -> Result<()> {
    let is_abandoned = matches!(results[..], [Err(Error::Timeout)]);
    // Two leaders can log the results of one round.
    if applier.state.transactions.running.get(&number).is_none_or(|transaction| {
        transaction.get_round() != round || is_abandoned && transaction.is_directory_discard()
    }) {
        return Ok(());
    }
    let Some(mut transaction) = applier.state.transactions.running.remove(applier.store, number)
    else {
        return Ok(());
    };
    transaction.rounds[round - 1].extend(results);
    transaction.outbox.clear();
    let successor =
        is_abandoned.then(|| transaction.relocate_directory(applier.state.id)).flatten();
    let predicted_effects = transaction.predicted_effects.take();
    if predicted_effects.is_some() {
        // The rename may have returned, and the new name has dated the directory already.
        applier.entry_time = Timestamp::default();
    }
    applier.cache = transaction.cache;
    applier.lease_keys = take(&mut transaction.lease_keys);
    let origin = transaction.origin;
    if let Progress::Finished(outcome) =
        advance_transaction(applier, number, transaction, predicted_effects)?
        && let Some((session, sequence)) = origin
    {
        applier.state.sessions.record_outcome(applier.store, session, sequence, outcome);
    }
    if let Some(successor) = successor {
        applier.state.transactions.running.insert(applier.store, number, successor);
    }
    Ok(())
}

fn advance_transaction(
    applier: &mut Applier,
    number: u64,
    mut transaction: Transaction,
    predicted_effects: Option<Effects>,
) -> Result<Progress> {
    let mut execution =
        Execution { applier, transaction: &mut transaction, next_round: 0, undo_steps: Vec::new() };
    let result = execution.run_workflow();
    predicted_effects.inspect(|effects| transaction.copy_predicted_times(effects));
    let result = match result {
        Ok(()) => Ok(merge_effects(
            transaction.rounds.into_iter().flatten().flatten().map(|output| output.effects),
        )),
        Err(Stop::Failed(error)) => Err(error),
        Err(Stop::Fatal(error)) => return Err(error),
        Err(Stop::Suspended) => {
            transaction.lease_keys = take(&mut applier.lease_keys);
            applier.state.transactions.running.insert(applier.store, number, transaction);
            return Ok(Progress::Running(number));
        }
    };
    if let Ok(effects) = &result {
        temporary_trees::update_temporary_trees(applier, transaction.workflow, effects);
    }
    Ok(Progress::Finished(Outcome::from_effects(result, take(&mut applier.lease_keys))))
}

/// Keeps only the last state of each inode, since two steps of one log entry have the same version.
pub fn merge_effects(step_effects: impl IntoIterator<Item = Effects>) -> Effects {
    let mut merged = Effects::default();
    for effects in step_effects {
        merged.inodes.retain(|old| effects.inodes.iter().all(|new| new.id != old.id));
        merged.inodes.extend(effects.inodes);
        merged.entries.extend(effects.entries);
        merged.previous_data_version =
            merged.previous_data_version.max(effects.previous_data_version);
    }
    merged
}
