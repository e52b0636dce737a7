//! Exactly-once mutations (I6).

mod contention;
mod effects;
mod exposure;
mod name_queues;
mod ownership;
mod rename_reservations;
mod running_changes;

use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use stripefold_platform::{Backoff, Instant};
use stripefold_protocol::metadata::OwnershipChange::{Own, Release, TakeOver};
use stripefold_protocol::metadata::{
    Effects, FileChange, Mutate, Operation, WaitForTransactions, list_changed_names,
};
use stripefold_protocol::{CacheId, Errno, Error, ExtentData, Feature, InodeId, Result, ShardId};

use self::contention::ContendedDirectories;
use self::effects::find_changed_inode;
use self::name_queues::QueuedMutation;
use self::rename_reservations::RenameReservations;
use self::running_changes::RunningChanges;
use crate::cache::MetadataCache;
use crate::context::ClientContext;
use crate::continuation::Continuation;
use crate::operation_log::OperationLog;
use crate::page_cache::PageCacheVersions;
use crate::pauses::retry_after_pauses;
use crate::reclamation::{can_space_return, compute_reclamation_deadline};
use crate::sessions::{Session, Sessions, StripeReservation};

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

pub(crate) struct Mutations {
    context: Arc<ClientContext>,
    cache: Arc<MetadataCache>,
    sessions: Arc<Sessions>,
    log: Arc<OperationLog>,
    page_cache: Arc<PageCacheVersions>,
    contended_directories: ContendedDirectories,
    reservations: RenameReservations,
    pub running_changes: RunningChanges,
    /// The start times of the running mutations that remove a name, in ascending order.
    removal_times: Mutex<Vec<Instant>>,
}

impl Mutations {
    pub fn new(
        context: Arc<ClientContext>,
        cache: Arc<MetadataCache>,
        sessions: Arc<Sessions>,
        log: Arc<OperationLog>,
        page_cache: Arc<PageCacheVersions>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context,
            cache,
            sessions,
            log,
            page_cache,
            contended_directories: ContendedDirectories::default(),
            reservations: RenameReservations::default(),
            running_changes: RunningChanges::default(),
            removal_times: Mutex::default(),
        })
    }

    /// Runs `operation` exactly once, in a new session if the old one has expired, and updates the
    /// cache. After its first poll it continues even if the future is dropped.
    pub async fn mutate(self: &Arc<Self>, shard: ShardId, operation: Operation) -> Result<Effects> {
        let (mutations, mut deadline) = (self.clone(), self.context.create_mutation_deadline());
        self.run_uninterrupted(async move {
            loop {
                let get_session = |_| mutations.sessions.get_session(shard);
                let session =
                    retry_after_pauses(mutations.context.get_runtime(), &mut deadline, get_session)
                        .await?;
                match mutations.run_mutation(&session, &operation, deadline).await {
                    Err(Error::SessionExpired)
                        if mutations.context.get_runtime().now() < deadline => {}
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
        let (mutations, session) = (self.clone(), session.clone());
        let deadline = self.context.create_mutation_deadline();
        self.run_uninterrupted(async move {
            let effects = mutations.run_mutation(&session, &operation, deadline).await?;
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
            backoff.wait(self.context.get_runtime()).await;
        }
        Ok(())
    }

    fn run_uninterrupted(
        self: &Arc<Self>,
        mutation: impl Future<Output = Result<Effects>> + Send + 'static,
    ) -> Continuation<Result<Effects>> {
        let mutations = self.clone();
        Continuation::new(self.context.get_runtime(), mutation, move |result| {
            if let Ok(effects) = result {
                mutations.invalidate_unreported_effects(&effects);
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
        names.iter().flatten().for_each(|(_, id, name)| self.reservations.forget_name(*id, name));
        let record_mutation = |is_in_flight| {
            let names = names.iter().flatten().map(|&(shard, id, name)| (shard, id, Some(name)));
            let inode = find_changed_inode(operation).map(|id| (id.get_shard(), id, None));
            for (shard, id, name) in names.chain(inode) {
                self.cache
                    .access_shard(shard, |cache| cache.record_mutation(id, name, is_in_flight));
            }
        };
        let _token =
            can_take_effect_late(shard, operation).then(|| self.sessions.begin_transaction());
        let _removal = names[0].map(|_| self.begin_removal());
        let _changes = names.map(|name| Some(self.running_changes.begin_change(name?.1)));
        // No change of these names and inodes is logged from here on.
        record_mutation(true);
        let drain_logs = |_| Box::pin(self.drain_other_logs(shard, operation));
        let result =
            retry_after_pauses(self.context.get_runtime(), &mut deadline, drain_logs).await;
        let mut result = result.map(|()| Effects::default());
        if result.is_ok() {
            self.hide_previous_names(shard, operation);
            let mut first_deadline = Some(deadline);
            let mut attempt = || {
                let deadline = first_deadline.take();
                let deadline = deadline.unwrap_or_else(|| self.context.create_mutation_deadline());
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
                _ => self.context.wait_for_silent_owner(attempt).await,
            };
        }
        record_mutation(false);
        result
    }

    /// Waits for the logged operations in other shards that have to precede `operation`.
    async fn drain_other_logs(&self, shard: ShardId, operation: &Operation) -> Result<()> {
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
        let mut marks = self.log.list_preceding_marks(shard);
        if other_shard != shard {
            marks
                .extend(self.cache.access_shard(other_shard, |cache| cache.find_inode_mark(&[id])));
        }
        // A node authorizes a removal before it applies the log that creates its directory.
        if let [Some(source), target] = list_changed_names(shard, operation)
            && self.context.cluster.get_rpc().get_scope().needs_capabilities()
        {
            for (shard, id, _) in target.into_iter().chain([source]) {
                marks.extend(self.cache.access_shard(shard, |cache| cache.find_inode_mark(&[id])));
            }
        }
        self.log.wait_for_marks(&marks).await
    }

    async fn retry_mutation(
        self: &Arc<Self>,
        session: &Arc<Session>,
        operation: &Operation,
        mut deadline: Instant,
    ) -> Result<Effects> {
        let (runtime, mut backoff) = (self.context.get_runtime(), Backoff::FOREGROUND);
        let reclamation_deadline = compute_reclamation_deadline(&self.context.cluster);
        let mut queued_mutation: Option<Box<QueuedMutation<'_>>> = None;
        loop {
            let verify_liveness = |deadline| self.sessions.verify_liveness(session, deadline);
            retry_after_pauses(runtime, &mut deadline, verify_liveness).await?;
            let start = runtime.now();
            let result = {
                let attempt = pin!(self.send_mutation(session, operation, &mut deadline));
                match &mut queued_mutation {
                    Some(mutation) => Box::pin(mutation.run_attempt(attempt)).await,
                    None => attempt.await,
                }
            };
            match result {
                Err(Error::Posix(Errno::NoSpace))
                    if can_space_return(runtime.now() - start)
                        && runtime.now() < reclamation_deadline =>
                {
                    deadline = self.context.create_mutation_deadline();
                }
                Err(Error::Conflict)
                    if !matches!(
                        operation,
                        Operation::Compact { .. } | Operation::CompleteRename(_)
                    ) && self.context.get_runtime().now() < deadline =>
                {
                    // Most conflicts, such as that with a write lease, end without a queue.
                    if backoff.has_failed() && queued_mutation.is_none() {
                        let names = list_changed_names(session.get_handle().shard, operation);
                        queued_mutation = QueuedMutation::new(self, names);
                    }
                    let retry_time = runtime.now() + backoff.take_delay(runtime);
                    let sleep = |_| runtime.sleep_until(retry_time).map(Ok);
                    retry_after_pauses(runtime, &mut deadline, sleep).await?;
                    if let Some(mutation) = &mut queued_mutation {
                        Box::pin(mutation.wait_for_names(&mut deadline)).await?;
                    }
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
        let (handle, request_time) = (session.get_handle(), self.context.get_runtime().now());
        // A full window is retried like a conflict.
        let numbers = session.begin_mutation(request_time).ok_or(Error::Conflict)?;
        // A mkdir returns leases, and renewals notice a silent leader before the next call does.
        let needs_term = matches!(operation, Operation::MakeDirectory { .. })
            || self.sessions.is_renewed_eagerly(session);
        // A new cache id is stored before the generation is raised, so it is read afterwards.
        let generation = self.cache.access_shard(handle.shard, |cache| {
            if needs_term {
                cache.require_term();
            }
            cache.get_generation(handle.id)
        });
        let build_request = |ticket| Mutate {
            session: handle,
            cache: self.cache.get_cache_id(),
            sequence: numbers.sequence,
            completed_below: numbers.completed_below,
            stripe_watermark: numbers.stripe_watermark,
            observed_time: self.context.clock.get_latest_time(),
            operation: operation.clone(),
            ticket,
        };
        let send = |deadline| Box::pin(self.log.send_after_log(handle, build_request, deadline));
        let result = retry_after_pauses(self.context.get_runtime(), deadline, send).await;
        let is_unknown = |error: &Error| error.is_transient() || *error == Error::SessionExpired;
        session.end_mutation(numbers, !result.as_ref().is_err_and(is_unknown));
        match result {
            Ok(effects) => {
                self.apply_effects(operation, &effects);
                if !effects.grants.is_empty() {
                    self.cache.access_shard(handle.shard, |cache| {
                        cache.install_directory_grants(&effects.grants, generation);
                    });
                }
                Ok(effects)
            }
            Err(error) if is_unknown(&error) => {
                if error == Error::SessionExpired {
                    self.sessions.record_session_expiry(handle);
                }
                Err(self.abandon_mutation(session, operation, &error))
            }
            Err(error) => {
                self.apply_refusal(handle.shard, operation, &error);
                Err(error)
            }
        }
    }

    fn abandon_mutation(
        self: &Arc<Self>,
        session: &Arc<Session>,
        operation: &Operation,
        error: &Error,
    ) -> Error {
        let shard = session.get_handle().shard;
        let is_cache_affected = !matches!(
            operation,
            Operation::ChangeOwnership { change: Own | Release | TakeOver, .. }
                | Operation::ChangeImage { .. }
                | Operation::SetPinned { .. }
                | Operation::AdvanceWatermarks
        );
        if is_cache_affected {
            tracing::warn!(%shard, %error, "abandoned a mutation whose outcome is unknown");
            // The mutation can still take effect, and would not revoke the leases of this cache id.
            self.cache.set_cache_id(CacheId(self.context.get_runtime().generate_u64()));
            for shard in self.cache.iterate_shards() {
                self.cache.access_shard(shard, |cache| cache.abandon_all_leases());
            }
        }
        if can_take_effect_late(shard, operation) {
            let change = self.sessions.begin_abandoned_change(None);
            let (mutations, session) = (self.clone(), session.clone());
            self.context.spawn_background(async move {
                mutations.wait_for_abandoned_transactions(&session).await;
                drop(change);
            });
        }
        Error::Unavailable(format!(
            "the outcome of a mutation in shard {shard} is unknown: {error}"
        ))
    }

    /// Returns on evidence that no abandoned mutation of `session` can still take effect, or at a fence,
    /// after which the locks pass on only behind barriers.
    async fn wait_for_abandoned_transactions(self: &Arc<Self>, session: &Arc<Session>) {
        let (context, mut backoff) = (&self.context, Backoff::FOREGROUND);
        if !context.cluster.get_map().supports(Feature::ChangeBarriers) {
            // It can wait in its leader, for the other shard, and in that shard's leader.
            let delay = 3 * context.cluster.get_settings().get_max_mutation_delay();
            return context.get_runtime().sleep(delay).await;
        }
        let request = WaitForTransactions { session: session.get_handle() };
        let attempt = || async {
            if !session.is_expired() {
                self.fence_abandoned_mutations(session).await?;
            }
            context
                .cluster
                .call_leader(request.session.shard, &request, context.create_deadline())
                .await
        };
        while self.sessions.find_fence().is_none() && attempt().await.is_err() {
            backoff.wait(context.get_runtime()).await;
        }
    }

    /// Fences abandoned mutations and stripes in the sessions that are idle since `idle_since`.
    pub fn advance_watermarks(self: &Arc<Self>, idle_since: Instant) {
        let sessions = self.sessions.iterate_sessions();
        for session in sessions.filter(|session| session.should_advance_watermarks(idle_since)) {
            let mutations = self.clone();
            self.context.spawn_background(async move {
                let operation = Operation::AdvanceWatermarks;
                // A later round repeats it after a failure.
                drop(mutations.mutate_in_session(&session, operation, Vec::new()).await);
            });
        }
    }

    /// Keep the result until the cache shows the removal of a name. The shard revokes no lease of
    /// this client for it.
    fn begin_removal(&self) -> impl Drop {
        let mut times = self.removal_times.lock();
        let start_time = self.context.get_runtime().now();
        times.push(start_time);
        scopeguard::guard((), move |()| {
            let mut times = self.removal_times.lock();
            let index = times.partition_point(|time| *time < start_time);
            times.remove(index);
        })
    }

    /// The `link_time` of an inode that a later read finds linked. See `Pin::verify_open`.
    pub fn get_link_time(&self) -> Instant {
        self.removal_times
            .lock()
            .first()
            .copied()
            .unwrap_or_else(|| self.context.get_runtime().now())
    }

    pub fn is_directory_contended(&self, directory: InodeId, now: Instant) -> bool {
        let is_split = self.cache.get_partitions(directory).is_some();
        self.contended_directories.is_contended(directory, is_split, now)
    }
}

fn mark_committed(operation: &Operation, reservations: &mut [StripeReservation]) {
    if let Operation::ChangeImage { .. } = operation {
        reservations.iter_mut().for_each(|reservation| reservation.is_committed = true);
    }
    let changes = match operation {
        Operation::Commit { changes, .. } | Operation::Compact { changes, .. } => changes,
        Operation::CreateWholeFile(file) => &file.changes,
        _ => return,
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
