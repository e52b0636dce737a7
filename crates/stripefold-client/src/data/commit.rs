//! Commits a file's batches in order, so that other clients see a prefix of its changes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{
    AttributeChanges, Effects, FileChange, MAX_COMMIT_INLINE_BYTES, Operation,
};
use stripefold_protocol::timing::{MAX_BATCH_AGE, Tunable};
use stripefold_protocol::{Errno, Error, Result};
use stripefold_stripes::RewriteDeadline;

use super::batch::{Change, convert_changes};
use super::extents::OutdatedVersions;
use super::file::{File, FileState};
use super::page_claim::Claim;
use super::page_merge::MergeLease;
use super::permissions::PermissionChange;
use super::stored_data::{StoredData, is_committable};
use crate::sessions::Session;

const RETRY_DELAY: Tunable = Tunable::from_secs(1);
const MAX_COMMIT_CHANGE_COUNT: usize = 1024;

/// The part of a commit that comes from one batch.
pub(super) struct Part {
    pub changes: Vec<Change>,
    pub data: Bytes,
    /// `None` if the data is inline.
    pub stored: Option<StoredData>,
}

/// The first batches of a file, which stay in its queue for readers until they are committed.
#[derive(Default)]
struct Commit {
    parts: Vec<Part>,
    attributes: AttributeChanges,
    /// Of the last part.
    permissions: Option<PermissionChange>,
    /// Set for stores that hold no share of the session's grant.
    needs_grant: bool,
}

impl FileState {
    /// True if the first `batch_count` batches have appends, and their commit after `previous_version` has put
    /// each where the kernel has.
    fn are_appends_at_kernel_offsets(&self, batch_count: usize, previous_version: u64) -> bool {
        let batches = self.batches.iter().take(batch_count);
        let mut batches = batches.filter(|batch| batch.append_base_version.is_some()).peekable();
        let is_misplaced = |change: &Change| matches!(change, Change::Append { expected_end, kernel_end, .. } if expected_end != kernel_end);
        batches.peek().is_some()
            && batches.all(|batch| {
                batch.append_base_version == Some(previous_version)
                    && !batch.changes.iter().any(is_misplaced)
            })
    }
}

impl File {
    /// Wakes no thread before the first batch is ready. The caller can hold the state's lock.
    pub(super) fn start_commit_task(self: &Arc<Self>) {
        let (file, runtime) = (self.clone(), &self.context.runtime);
        let seal_time = runtime.now() + MAX_BATCH_AGE;
        runtime.poll_then_spawn(async move {
            file.wait_for_ready_batch(seal_time).await;
            file.context.runtime.spawn_inline(file.clone().commit_batches());
        });
    }

    async fn wait_for_ready_batch(&self, deadline: Instant) {
        let _ = self.context.runtime.run_until(deadline, self.batch_ready.notified()).await;
    }

    /// Runs until the queue is empty.
    async fn commit_batches(self: Arc<Self>) {
        let (mut has_failed, mut spill_task) = (false, None);
        loop {
            if has_failed {
                spill_task.get_or_insert_with(|| {
                    self.context.runtime.spawn_scoped(self.clone().spill_delayed_stores())
                });
                self.context.runtime.sleep(RETRY_DELAY.get_value()).await;
            }
            // One batch finds out whether the cause of the failure has ended.
            self.restart_delayed_uploads(if has_failed { 1 } else { usize::MAX });
            while let Some(seal_time) = self.seal_first_batch_if_due() {
                self.wait_for_ready_batch(seal_time).await;
            }
            let result = match std::future::poll_fn(|task| self.poll_commit(task)).await {
                Ok(mut commit) => self.send_commit(&mut commit).await.map(|ok| (commit, ok)),
                Err(error) => Err(error),
            };
            if let Err(error) = &result {
                Box::pin(self.check_for_removal(error)).await;
            }
            let mut state = self.state.lock();
            let (batches, result) = match result {
                Ok((commit, effects)) => {
                    if effects.has_space {
                        let batches = state.batches.iter_mut().take(commit.parts.len());
                        batches.for_each(|batch| batch.reservation.return_grant());
                    }
                    let previous_size = state.inode.size;
                    self.apply_effects(&mut state, &commit, effects);
                    self.check_last_pages(&mut state, commit.parts.len());
                    if state.inode.size > previous_size {
                        self.prefetch_last_extents(&state);
                    }
                    (Vec::from_iter(state.batches.drain(..commit.parts.len())), Ok(()))
                }
                Err(error) => {
                    let batches = self.take_failed_batches(&mut state, &error);
                    // Any other change is reported to the caller that still waits for it.
                    if batches.iter().any(|batch| batch.is_acknowledged) {
                        self.record_failure(&mut state, &error);
                    }
                    (batches, Err(error))
                }
            };
            has_failed = result.is_err();
            let is_done = state.batches.is_empty();
            drop(state);
            if batches.iter().any(|batch| !batch.quota_charge.is_empty()) {
                self.count_if_unnamed();
            }
            for waiter in batches.into_iter().flat_map(|batch| batch.waiters) {
                let _ = waiter.send(result.clone());
            }
            if is_done {
                return;
            }
        }
    }

    pub(super) async fn upload(&self, data: Bytes, may_use_reserve: bool) -> Result<StoredData> {
        let deadline = self.context.compute_deadline();
        let session = self.get_session().await?;
        self.context.store_in_any_space(&session, &data, deadline, may_use_reserve).await
    }

    pub(super) async fn get_session(&self) -> Result<Arc<Session>> {
        self.context.metadata.sessions.get_session(self.id.get_shard()).await
    }

    /// Returns the time at which the first batch is due if it is still open.
    fn seal_first_batch_if_due(self: &Arc<Self>) -> Option<Instant> {
        let mut state = self.state.lock();
        let batch = state.batches.front().filter(|batch| batch.is_open())?;
        let seal_time = batch.start_time + MAX_BATCH_AGE;
        if self.context.runtime.now() < seal_time {
            return Some(seal_time);
        }
        self.seal_batch(&mut state);
        None
    }

    /// Waits for the upload of the first batch, and adds the following batches that are ready.
    fn poll_commit(&self, task: &mut std::task::Context<'_>) -> Poll<Result<Commit>> {
        let mut state = self.state.lock();
        self.crop_write_backs(&mut state);
        let (mut size, data_version) = (state.inode.size, state.inode.data_version);
        let mut commit = Commit::default();
        let (mut change_count, mut inline_length) = (0, 0);
        for batch in state.batches.iter_mut().take_while(|batch| !batch.is_open()) {
            change_count += batch.changes.len();
            inline_length += if batch.upload.is_none() { batch.get_bytes().len() } else { 0 };
            if change_count > MAX_COMMIT_CHANGE_COUNT
                || inline_length as u64 > MAX_COMMIT_INLINE_BYTES
                || commit.permissions.is_some()
                || batch.needs_upload
            {
                break;
            }
            let stored = match batch.upload.as_mut().map(|upload| std::pin::pin!(upload).poll(task))
            {
                None => None,
                Some(Poll::Pending) => break,
                Some(Poll::Ready(result)) => Some(result?),
            };
            for change in &mut batch.changes {
                size = change.apply_to_size(size);
                if let Change::Append { expected_end, .. } = change {
                    *expected_end = Some(size);
                    batch.append_base_version = Some(data_version);
                }
            }
            commit.attributes.merge_later(batch.attributes);
            commit.permissions = batch.permissions.take();
            commit.needs_grant |= batch.outlasts_outage && !batch.reservation.has_grant();
            commit.parts.push(Part { changes: batch.changes.clone(), data: batch.seal(), stored });
        }
        if commit.parts.is_empty() { Poll::Pending } else { Poll::Ready(Ok(commit)) }
    }

    /// Merges the write-backs that the shard refuses. A busy neighbor can outdate each merge, so from the
    /// second refusal on, a lease delays its commits, and only the stored bytes are sent. Each refusal shows
    /// that another commit has succeeded, so there is no deadline at which the stores would be dropped.
    async fn send_commit(&self, commit: &mut Commit) -> Result<Effects> {
        if commit.needs_grant {
            Box::pin(self.context.metadata.sessions.check_grant(self.id.get_shard())).await?;
        }
        let changes = commit.parts.iter().flat_map(|part| &part.changes);
        let claims = changes.filter_map(Change::find_claim).map(Claim::wait_for_grant);
        try_join_all(Vec::from_iter(claims)).await?;
        let (mut refusal_count, mut lease) = (0, None);
        loop {
            match self.send_parts(commit, lease.take()).await {
                Err(Error::Posix(Errno::WouldBlock)) => refusal_count += 1,
                Err(Error::Posix(Errno::Stale | Errno::NotPermitted | Errno::AccessDenied))
                    if commit.permissions.take().is_some() =>
                {
                    continue;
                }
                result => return result,
            }
            if refusal_count > 1 {
                lease = Some(Box::pin(self.acquire_merge_lease(refusal_count)).await?);
            }
            // The refused stripes cannot be committed, so the next round stores the data again.
            Box::pin(self.merge_write_backs(&mut commit.parts, refusal_count > 1)).await.map_err(
                |error| match error {
                    // A read fails so during a known outage, which must only delay the stores.
                    Error::Posix(Errno::Io) => Error::Unavailable(format!(
                        "cannot read the pages of inode {} for a merge",
                        self.id
                    )),
                    error => error,
                },
            )?;
        }
    }

    async fn send_parts(
        &self,
        commit: &mut Commit,
        mut lease: Option<MergeLease<'_>>,
    ) -> Result<Effects> {
        let context = &self.context;
        let mut rewrite_deadline = RewriteDeadline::new(&context.nodes);
        loop {
            let (session, deadline) = (self.get_session().await?, rewrite_deadline.get_time());
            let rewrites = commit.parts.iter_mut().filter_map(|part| {
                let stored = part.stored.as_mut()?;
                let (session, data) = (&session, &part.data);
                (!is_committable(stored, &context.nodes, session)).then_some(async move {
                    let result = context.store_in_any_space(session, data, deadline, true).await;
                    result.map(|new| *stored = new)
                })
            });
            let results = join_all(rewrites.collect::<Vec<_>>()).await;
            if !results.is_empty() {
                // Another holder can have failed in the meantime.
                results.into_iter().collect::<Result<()>>()?;
                rewrite_deadline.renew_time();
                continue;
            }

            let (mut changes, mut reservations) = (Vec::new(), Vec::new());
            for part in &mut commit.parts {
                let state = self.state.lock();
                for change in &mut part.changes {
                    if let Change::Write { base: Some(base), .. } = change {
                        base.data_version = state.get_base_version(base);
                    }
                }
                convert_changes(&part.changes, &part.data, part.stored.as_ref(), &mut changes);
                part.stored
                    .iter_mut()
                    .for_each(|stored| reservations.append(&mut stored.reservations));
            }
            let mut attributes = commit.attributes;
            if let Some(permissions) = &commit.permissions {
                attributes.merge_later(permissions.attributes);
                changes.extend(permissions.owners.map(FileChange::RequireOwners));
            }
            let operation = Operation::Commit { inode: self.id, changes, attributes };
            // The reply waits until this client has acknowledged its revocations.
            drop(lease.take());
            match context
                .metadata
                .mutations
                .mutate_in_session(&session, operation, reservations)
                .await
            {
                Err(Error::SessionExpired) if context.runtime.now() < deadline => {}
                Err(error) if !matches!(error, Error::Posix(_)) => {
                    let state = &mut *self.state.lock();
                    state.own_commits.record_unknown_commits(state.inode.data_version);
                    return Err(error);
                }
                result => return result,
            }
        }
    }

    fn apply_effects(&self, state: &mut FileState, commit: &Commit, effects: Effects) {
        commit.permissions.iter().for_each(|change| change.is_saved.store(true, Ordering::Release));
        let previous_extent_count = state.inode.extent_count;
        let committed = effects.inodes.iter().rfind(|inode| inode.id == self.id);
        if let Some(inode) = committed {
            state.own_commits.record_commit(effects.previous_data_version, inode.data_version);
            if inode.extents.is_none()
                && let Some(OutdatedVersions { known_changes, .. }) = &mut state.outdated_versions
            {
                let versions = (effects.previous_data_version, inode.data_version);
                known_changes.record_commit(versions, &commit.parts, &effects.append_offsets);
            }
            if state
                .are_appends_at_kernel_offsets(commit.parts.len(), effects.previous_data_version)
            {
                self.context
                    .metadata
                    .page_cache
                    .record_commit(inode, effects.previous_data_version);
            }
        }
        // Before a deferred create the version is 0.
        if state.inode.size == 0
            && [0, state.inode.data_version].contains(&effects.previous_data_version)
            && let (Some(inode), [part @ Part { stored: None, .. }]) =
                (committed, &commit.parts[..])
        {
            self.keep_staged_content(inode, &part.changes, &part.data);
        }
        for inode in effects.inodes.into_iter().filter(|inode| inode.id == self.id) {
            let inode = Arc::new(inode);
            // The kernel has the size of this version, even if a later one has arrived first.
            if inode.data_version < state.inode.data_version
                && let Some(versions) = &mut state.outdated_versions
            {
                versions.add_version(&inode, &mut Default::default());
            }
            state.adopt_inode(&inode);
        }
        self.record_verified_version(state);
        let changes = commit.parts.iter().flat_map(|part| &part.changes);
        if changes.clone().any(|change| matches!(change, Change::SetSize(0))) {
            self.context.unreported_losses.remove_loss(self.id);
        }
        self.context.record_commit(&state.inode, previous_extent_count, changes);
    }

    pub(super) fn record_failure(&self, state: &mut FileState, error: &Error) {
        tracing::error!(inode = %self.id, %error, "buffered writes could not be committed");
        metrics::counter!("stripefold_client_write_failures_total").increment(1);
        self.count_failure(state, error);
        (state.last_loss_number, state.last_failure) = (state.failure_count, Some(error.clone()));
    }

    pub(super) fn count_failure(&self, state: &mut FileState, error: &Error) {
        state.failure_count += 1;
        *self.context.last_failure.lock() = Some(error.clone());
        self.context.unreported_losses.record_loss(self.id);
        self.context.record_lost_write(self.id, error);
        if self.context.is_shutting_down.load(Ordering::Relaxed) {
            self.context.record_shutdown_error(error);
        }
    }
}
