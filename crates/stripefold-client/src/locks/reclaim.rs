//! Moves the locks of an expired session to its successor, or fences the client if one of them has
//! passed to another client.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, stream};
use stripefold_platform::Backoff;
use stripefold_protocol::clients::FenceReason;
use stripefold_protocol::metadata::{LockGrant, ReclaimLocks};
use stripefold_protocol::{Error, Result};

use super::{InodeLocks, Locks};
use crate::metadata::Session;

const MAX_CONCURRENT_RECLAIM_COUNT: usize = 64;

impl Locks {
    pub(super) async fn reclaim_expired_locks(self: Arc<Self>) {
        let mut backoff = Backoff::FOREGROUND;
        while let Ok(expired) = self.metadata.wait_for_expired_lock_session().await {
            let reclaims = stream::iter(self.list_inodes())
                .map(|inode| inode.reclaim_grant(expired.clone()))
                .buffer_unordered(MAX_CONCURRENT_RECLAIM_COUNT);
            if !reclaims.collect::<Vec<_>>().await.iter().all(Result::is_ok) {
                backoff.wait(self.metadata.get_runtime()).await;
            }
        }
        // In a fenced client only the held locks keep their dependencies.
        self.list_inodes().iter().for_each(|inode| inode.update(|_| {}));
    }

    fn can_have_unsaved_changes(&self) -> bool {
        self.kernel.get().is_some_and(|kernel| kernel.can_have_dirty_pages())
            || self.files.flush_all().now_or_never().is_none()
            || !self.metadata.list_end_marks().is_empty()
    }
}

impl InodeLocks {
    /// Fails if the outcome is unknown.
    async fn reclaim_grant(self: Arc<Self>, expired: Arc<Session>) -> Result<()> {
        let (locks, metadata) = (&self.locks, &self.locks.metadata);
        let dependency =
            self.state.lock().dependency.as_ref().map(|item| item.session.get_handle());
        if dependency != Some(expired.get_handle()) {
            return Ok(());
        }
        let session = metadata.get_session(self.id.get_shard()).await?;
        let grant = self.request_previous_grant(&session).await?;
        let has_unsaved_changes = grant.is_none() && locks.can_have_unsaved_changes();
        locks.start_polling(session.get_handle());
        let is_lost = self.update(|state| {
            let used_locks = state.list_kept_locks();
            let is_complete =
                |grant: &LockGrant| used_locks.iter().all(|lock| lock.is_covered_by(&grant.locks));
            match grant.filter(is_complete) {
                // A return has saved the changes meanwhile.
                _ if state.dependency.is_none() || !state.has_session(&expired) => {}
                Some(grant) => {
                    state.dependency = Some(metadata.add_lock_dependency(session.clone()));
                    (state.session, state.grant) = (Some(session), grant);
                }
                None if has_unsaved_changes || !state.is_unlocked_before_expiry() => return true,
                None => state.dependency = None,
            }
            false
        });
        if is_lost {
            tracing::error!(inode = %self.id, "lost a lock together with the expired session");
            metadata.fence_client(FenceReason::LostChanges);
        }
        Ok(())
    }

    /// `None` if another client can have had a conflicting lock.
    async fn request_previous_grant(&self, session: &Session) -> Result<Option<LockGrant>> {
        if !self.locks.metadata.get_cluster().get_map().is_version_active(4) {
            return Ok(None);
        }
        let request = ReclaimLocks { session: session.get_handle(), inode: self.id };
        match self.locks.call_shard(request.session, &request, Default::default()).await {
            Err(Error::Posix(_)) => Ok(None),
            result => result.map(Some),
        }
    }
}
