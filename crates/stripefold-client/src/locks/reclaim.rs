//! Moves the locks of an expired session to its successor, or fences the client if one of them has
//! passed to another client.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use futures::{FutureExt, StreamExt, stream};
use stripefold_platform::Backoff;
use stripefold_protocol::clients::FenceReason;
use stripefold_protocol::metadata::{LockGrant, ReclaimLocks};
use stripefold_protocol::{Error, Result};
use tokio::sync::OnceCell;

use super::{InodeLocks, Locks};
use crate::sessions::Session;

const MAX_CONCURRENT_RECLAIM_COUNT: usize = 64;

impl Locks {
    pub(super) async fn reclaim_expired_locks(self: Arc<Self>) {
        let mut backoff = Backoff::FOREGROUND;
        while let Ok(expired) = self.metadata.sessions.wait_for_expired_lock_session().await {
            let has_unsaved_changes = Arc::<OnceCell<bool>>::default();
            let reclaims = stream::iter(self.list_inodes())
                .map(|inode| inode.reclaim_grant(expired.clone(), has_unsaved_changes.clone()))
                .buffer_unordered(MAX_CONCURRENT_RECLAIM_COUNT);
            if !reclaims.collect::<Vec<_>>().await.iter().all(Result::is_ok) {
                backoff.wait(self.metadata.get_runtime()).await;
            }
        }
        // In a fenced client only the held locks keep their dependencies.
        self.list_inodes().iter().for_each(|inode| inode.update(|_| {}));
    }

    async fn can_have_unsaved_changes(&self) -> bool {
        let write_back_count = self.write_back_count.load(SeqCst);
        let has_buffered_changes = || {
            self.metadata.sessions.wait_for_abandoned_changes(..).now_or_never().is_none()
                || self.files.flush_all().now_or_never().is_none()
                || !self.metadata.log.list_end_marks().is_empty()
        };
        if has_buffered_changes() {
            return true;
        }
        // Only a write-back shows whether the kernel has a dirty page.
        let Some(kernel) = self.kernel.get() else { return false };
        let (runtime, deadline) =
            (self.metadata.get_runtime(), self.metadata.context.create_deadline());
        !matches!(runtime.run_until(deadline, kernel.write_back_pages()).await, Ok(Ok(())))
            || self.write_back_count.load(SeqCst) > write_back_count
            || has_buffered_changes()
    }
}

impl InodeLocks {
    /// Fails if the outcome is unknown. The inodes of a session share `has_unsaved_changes`.
    async fn reclaim_grant(
        self: Arc<Self>,
        expired: Arc<Session>,
        has_unsaved_changes: Arc<OnceCell<bool>>,
    ) -> Result<()> {
        let (locks, metadata) = (&self.locks, &self.locks.metadata);
        let dependency =
            self.state.lock().dependency.as_ref().map(|item| item.session.get_handle());
        if dependency != Some(expired.get_handle()) {
            return Ok(());
        }
        let session = metadata.sessions.get_session(self.id.get_shard()).await?;
        let grant = self.request_previous_grant(&session).await?;
        let needs_check = grant.is_none() && self.update(|state| state.is_unlocked_before_expiry());
        let is_saved = needs_check
            && !*has_unsaved_changes.get_or_init(|| locks.can_have_unsaved_changes()).await;
        locks.start_polling(session.get_handle());
        let is_lost = self.update(|state| {
            let used_locks = state.list_kept_locks();
            let is_complete =
                |grant: &LockGrant| used_locks.iter().all(|lock| lock.is_covered_by(&grant.locks));
            match grant.filter(is_complete) {
                // A return has saved the changes meanwhile.
                _ if state.dependency.is_none() || !state.has_session(&expired) => {}
                Some(grant) => {
                    state.dependency = Some(metadata.sessions.add_lock_dependency(session.clone()));
                    (state.session, state.grant) = (Some(session), grant);
                }
                None if is_saved && state.is_unlocked_before_expiry() => state.dependency = None,
                None => return true,
            }
            false
        });
        if is_lost {
            tracing::error!(inode = %self.id, "lost a lock together with the expired session");
            metadata.sessions.fence_client(FenceReason::LostChanges);
        }
        Ok(())
    }

    /// `None` if another client can have had a conflicting lock.
    async fn request_previous_grant(&self, session: &Session) -> Result<Option<LockGrant>> {
        let request = ReclaimLocks { session: session.get_handle(), inode: self.id };
        match self.locks.call_shard(request.session, &request, Default::default()).await {
            Err(Error::Posix(_)) => Ok(None),
            result => result.map(Some),
        }
    }
}
