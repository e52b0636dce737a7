//! A client whose programs have seen a state that the cluster does not have refuses all further
//! calls, so that none of them saves or publishes a result.

use std::sync::Arc;

use stripefold_protocol::clients::{FenceReason, ReportFence};
use stripefold_protocol::metadata::GetInodes;
use stripefold_protocol::{Errno, Error, FileKind, Inode, InodeId, Result};

use super::Sessions;
use crate::cache::ShardCache;

const REPORTS_PER_TERM: u32 = 4;

impl Sessions {
    pub fn find_fence(&self) -> Option<FenceReason> {
        self.fence.get().copied()
    }

    pub fn check_not_fenced(&self) -> Result<()> {
        match self.find_fence() {
            None => Ok(()),
            Some(FenceReason::Eviction) => Err(Error::Evicted),
            Some(reason) => Err(Error::Unavailable(format!("the mount is fenced: {reason}"))),
        }
    }

    /// Fails if the inode numbers that the kernel holds can name other files.
    pub(super) fn check_restartable(&self) -> Result<()> {
        match self.find_fence() {
            Some(FenceReason::Rollback { .. }) => self.check_not_fenced(),
            _ => Ok(()),
        }
    }

    pub fn fence_client(self: &Arc<Self>, reason: FenceReason) {
        // A fenced client drops its dependencies.
        let lock_shards = self.list_lock_shards();
        if self.fence.set(reason).is_err() {
            return;
        }
        tracing::error!("the mount is fenced: {reason}");
        self.lock_sessions.changed.notify_waiters();
        for shard in self.cache.iterate_shards() {
            self.cache.access_shard(shard, ShardCache::discard_log);
            // After a rollback, the id can belong to a session of another client.
            if let Some(session) = self.end_session(shard, |_, _| true)
                && self.check_restartable().is_ok()
            {
                self.start_closing_session(session, lock_shards.contains(&shard));
            }
        }
        self.context.spawn_background(self.clone().report_fence(reason));
    }

    async fn report_fence(self: Arc<Self>, reason: FenceReason) {
        let report = ReportFence { client: self.identity.lock().clone(), reason };
        loop {
            let shard = InodeId::ROOT.get_shard();
            drop(
                self.context
                    .cluster
                    .call_leader(shard, &report, self.context.create_deadline())
                    .await,
            );

            let term = self.context.cluster.get_settings().get_effective_lease_term();
            self.context.get_runtime().sleep(term / REPORTS_PER_TERM).await;
        }
    }

    /// Returns `None` unless the client is fenced. It then still shows the attributes of directories,
    /// because `restart-mount` has to open one.
    pub async fn fetch_directory_if_fenced(&self, id: InodeId) -> Result<Option<Arc<Inode>>> {
        let Err(error) = self.check_not_fenced() else { return Ok(None) };
        self.check_restartable()?;
        let (shard, deadline) = (id.get_shard(), self.context.create_deadline());
        let request = GetInodes { shard, inodes: vec![id], cache: self.cache.get_cache_id() };
        let mut inodes =
            match Box::pin(self.context.cluster.call_leader(shard, &request, deadline)).await {
                // A fenced client does not wait for a silent owner.
                Err(Error::Posix(Errno::Busy)) => return Err(error),
                reply => reply?.value,
            };
        let inode = inodes.pop().flatten().filter(|inode| inode.kind == FileKind::Directory);
        inode.map(|inode| Some(Arc::new(inode))).ok_or(error)
    }
}
