//! Exactly-once mutations (I6).

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::FutureExt;
use rustc_hash::FxHashSet;
use stripefold_platform::{Backoff, Instant};
use stripefold_protocol::metadata::{Effects, FileChange, Mutate, Operation};
use stripefold_protocol::{Errno, Error, ExtentData, InodeId, Result, ShardId};

use super::effects::{find_changed_inode, list_changed_names};
use super::{Metadata, Session, StripeReservation};
use crate::continuation::Continuation;
use crate::pauses::retry_after_pauses;
use crate::space::{can_space_return, compute_reclamation_deadline};

fn can_erase_data(change: &FileChange) -> bool {
    matches!(change, FileChange::SetSize { .. } | FileChange::PunchHole { .. })
}

/// True if a logged `operation` can still wait for another shard before readers notice it.
fn can_take_effect_late(shard: ShardId, operation: &Operation) -> bool {
    match operation {
        Operation::Rename(rename) | Operation::RenameExpected(rename, _) => {
            rename.target_shard != shard
        }
        Operation::ShareExtents(_) => true,
        _ => false,
    }
}

impl Metadata {
    /// Runs `operation` exactly once, in a new session if the old one has expired, and updates the
    /// cache. After its first poll it continues even if the future is dropped.
    pub async fn mutate(self: &Arc<Self>, shard: ShardId, operation: Operation) -> Result<Effects> {
        let (metadata, mut deadline) = (self.clone(), self.create_mutation_deadline());
        self.run_uninterrupted(async move {
            loop {
                let get_session = |_| metadata.get_session(shard);
                let session =
                    retry_after_pauses(metadata.get_runtime(), &mut deadline, get_session).await?;
                match metadata.run_mutation(&session, &operation, deadline).await {
                    Err(Error::SessionExpired) if metadata.get_runtime().now() < deadline => {}
                    result => return result,
                }
            }
        })
        .await
    }

    /// Like `mutate`, but fails with `SessionExpired` if `session` has ended without applying the
    /// operation, and with `Unavailable` if the outcome is unknown. `reservations` are dropped once
    /// the outcome is known or the mutation is abandoned.
    pub async fn mutate_in_session(
        self: &Arc<Self>,
        session: &Arc<Session>,
        operation: Operation,
        mut reservations: Vec<StripeReservation>,
    ) -> Result<Effects> {
        let (metadata, session) = (self.clone(), session.clone());
        let deadline = self.create_mutation_deadline();
        self.run_uninterrupted(async move {
            let effects = metadata.run_mutation(&session, &operation, deadline).await?;
            mark_committed(&operation, &mut reservations);
            Ok(effects)
        })
        .await
    }

    /// Returns once the shard refuses each mutation of `session` whose outcome is unknown.
    pub async fn fence_abandoned_mutations(self: &Arc<Self>, session: &Arc<Session>) -> Result<()> {
        let mut backoff = Backoff::FOREGROUND;
        while session.has_unfenced_mutation() {
            self.mutate_in_session(session, Operation::AdvanceWatermarks, Vec::new()).await?;
            // An older mutation that is still pending holds the watermark back.
            backoff.wait(self.get_runtime()).await;
        }
        Ok(())
    }

    pub fn create_mutation_deadline(&self) -> Instant {
        self.get_runtime().now() + self.cluster.get_settings().get_mutation_timeout()
    }

    fn run_uninterrupted(
        self: &Arc<Self>,
        mutation: impl Future<Output = Result<Effects>> + Send + 'static,
    ) -> Continuation<Result<Effects>> {
        let metadata = self.clone();
        Continuation::new(self.get_runtime(), mutation, move |result| {
            if let Ok(effects) = result {
                metadata.invalidate_unreported_effects(&effects);
            }
        })
    }

    async fn run_mutation(
        self: &Arc<Self>,
        session: &Arc<Session>,
        operation: &Operation,
        mut deadline: Instant,
    ) -> Result<Effects> {
        let shard = session.get_handle().shard;
        let names = list_changed_names(shard, operation);
        let record_mutation = |is_in_flight| {
            let names = names.iter().flatten().map(|&(shard, id, name)| (shard, id, Some(name)));
            let inode = find_changed_inode(operation).map(|id| (id.get_shard(), id, None));
            for (shard, id, name) in names.chain(inode) {
                self.access_cache(shard, |cache| cache.record_mutation(id, name, is_in_flight));
            }
        };
        let _token = can_take_effect_late(shard, operation)
            .then(|| self.lock_sessions.transaction_token.clone());
        let _removal = names[0].map(|_| self.begin_removal());
        // No change of these names and inodes is logged from here on.
        record_mutation(true);
        let drain_logs = |_| self.drain_other_logs(shard, operation);
        let result = retry_after_pauses(self.get_runtime(), &mut deadline, drain_logs).await;
        let mut result = result.map(|()| Effects::default());
        if result.is_ok() {
            self.hide_previous_names(shard, operation);
            let mut first_deadline = Some(deadline);
            let mut attempt = || {
                let deadline = first_deadline.take();
                let deadline = deadline.unwrap_or_else(|| self.create_mutation_deadline());
                self.retry_mutation(session, operation, deadline)
            };
            result = match operation {
                // For these `Busy` has other causes.
                Operation::ChangeOwnership { .. } | Operation::ChangeImage { .. } => {
                    attempt().await
                }
                // The call repeats these, because a file's commit task cannot tell whether it was killed.
                Operation::Commit { changes, .. } if changes.iter().any(can_erase_data) => {
                    attempt().await
                }
                _ => self.wait_for_silent_owner(attempt).await,
            };
        }
        record_mutation(false);
        result
    }

    /// Waits for the logged operations in other shards that have to precede `operation`.
    async fn drain_other_logs(
        self: &Arc<Self>,
        shard: ShardId,
        operation: &Operation,
    ) -> Result<()> {
        let (other_shard, id) = match operation {
            Operation::AdvanceWatermarks
            | Operation::ChangeImage { .. }
            | Operation::SetPinned { .. }
            | Operation::Compact { .. } => {
                return Ok(());
            }
            Operation::Link { target, .. } => (target.inode.get_shard(), target.inode),
            Operation::Rename(rename) | Operation::RenameExpected(rename, _) => {
                (rename.target_shard, rename.target_directory)
            }
            _ => (shard, InodeId::ROOT),
        };
        let mut marks = self.list_preceding_marks(shard);
        if other_shard != shard {
            marks.extend(self.access_cache(other_shard, |cache| cache.find_inode_mark(&[id])));
        }
        self.wait_for_marks(&marks).await
    }

    async fn retry_mutation(
        self: &Arc<Self>,
        session: &Arc<Session>,
        operation: &Operation,
        mut deadline: Instant,
    ) -> Result<Effects> {
        let (runtime, mut backoff) = (self.get_runtime(), Backoff::FOREGROUND);
        let reclamation_deadline = compute_reclamation_deadline(&self.cluster);
        loop {
            let verify_liveness = |deadline| self.verify_liveness(session, deadline);
            retry_after_pauses(runtime, &mut deadline, verify_liveness).await?;
            let start = runtime.now();
            match self.send_mutation(session, operation, &mut deadline).await {
                Err(Error::Posix(Errno::NoSpace))
                    if can_space_return(runtime.now() - start)
                        && runtime.now() < reclamation_deadline =>
                {
                    deadline = self.create_mutation_deadline();
                }
                Err(Error::Conflict)
                    if !matches!(operation, Operation::Compact { .. })
                        && self.get_runtime().now() < deadline =>
                {
                    let retry_time = runtime.now() + backoff.take_delay(runtime);
                    let sleep = |_| runtime.sleep_until(retry_time).map(Ok);
                    retry_after_pauses(runtime, &mut deadline, sleep).await?;
                }
                result => return result,
            }
        }
    }

    /// Sends `operation` under one sequence number.
    async fn send_mutation(
        self: &Arc<Self>,
        session: &Arc<Session>,
        operation: &Operation,
        deadline: &mut Instant,
    ) -> Result<Effects> {
        let (handle, request_time) = (session.get_handle(), self.get_runtime().now());
        // A full window is retried like a conflict.
        let numbers = session.begin_mutation(request_time).ok_or(Error::Conflict)?;
        // A new cache id is stored before the generation is raised, so it is read afterwards.
        let generation = self.access_cache(handle.shard, |cache| {
            // A mkdir returns leases, and renewals notice a silent leader before the next call does.
            if matches!(operation, Operation::MakeDirectory { .. }) || session.is_renewed_eagerly()
            {
                cache.require_term();
            }
            cache.get_generation(handle.id)
        });
        let build_request = |ticket| Mutate {
            session: handle,
            cache: self.get_cache_id(),
            sequence: numbers.sequence,
            completed_below: numbers.completed_below,
            stripe_watermark: numbers.stripe_watermark,
            observed_time: self.clock.get_latest_time(),
            operation: operation.clone(),
            ticket,
        };
        let send = |deadline| self.send_after_log(handle, build_request, deadline);
        let result = retry_after_pauses(self.get_runtime(), deadline, send).await;
        let is_unknown = |error: &Error| error.is_transient() || *error == Error::SessionExpired;
        session.end_mutation(numbers, !result.as_ref().is_err_and(is_unknown));
        match result {
            Ok(effects) => {
                self.apply_effects(operation, &effects);
                if !effects.grants.is_empty() {
                    self.access_cache(handle.shard, |cache| {
                        cache.install_directory_grants(&effects.grants, generation);
                    });
                }
                Ok(effects)
            }
            Err(error) if is_unknown(&error) => {
                if error == Error::SessionExpired {
                    self.record_session_expiry(handle);
                }
                Err(self.abandon_mutation(handle.shard, operation, &error))
            }
            Err(error) => {
                self.apply_refusal(handle.shard, operation, &error);
                Err(error)
            }
        }
    }

    fn abandon_mutation(
        self: &Arc<Self>,
        shard: ShardId,
        operation: &Operation,
        error: &Error,
    ) -> Error {
        let is_cache_affected = !matches!(
            operation,
            Operation::ChangeOwnership { .. }
                | Operation::ChangeImage { .. }
                | Operation::SetPinned { .. }
                | Operation::AdvanceWatermarks
        );
        if is_cache_affected {
            tracing::warn!(%shard, %error, "abandoned a mutation whose outcome is unknown");
            // The mutation can still take effect, and would not revoke the leases of this cache id.
            self.cache_id.store(self.get_runtime().generate_u64(), Ordering::SeqCst);
            for shard in self.iterate_shards() {
                self.access_cache(shard.id, |cache| cache.abandon_all_leases());
            }
        }
        if can_take_effect_late(shard, operation) {
            // It can wait in its leader, for the other shard, and in that shard's leader.
            let delay = 3 * self.cluster.get_settings().get_max_mutation_delay();
            let (change, runtime) = (self.begin_abandoned_change(None), self.get_runtime().clone());
            self.spawn_background(async move {
                runtime.sleep(delay).await;
                drop(change);
            });
        }
        Error::Unavailable(format!(
            "the outcome of a mutation in shard {shard} is unknown: {error}"
        ))
    }
}

fn mark_committed(operation: &Operation, reservations: &mut [StripeReservation]) {
    if let Operation::ChangeImage { .. } = operation {
        reservations.iter_mut().for_each(|reservation| reservation.is_committed = true);
    }
    let (Operation::Commit { changes, .. } | Operation::Compact { changes, .. }) = operation else {
        return;
    };
    let get_stripe_id = |change: &FileChange| match change {
        FileChange::Write { data: ExtentData::Stripe { stripe, .. }, .. }
        | FileChange::Append { data: ExtentData::Stripe { stripe, .. } } => Some(stripe.id),
        _ => None,
    };
    let stripe_ids: FxHashSet<_> = changes.iter().filter_map(get_stripe_id).collect();
    for reservation in reservations {
        reservation.is_committed = stripe_ids.contains(&reservation.get_id());
    }
}
