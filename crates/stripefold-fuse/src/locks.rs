//! File locks.

use std::future::ready;
use std::sync::{Arc, Weak};

use stripefold_client::{FileHandle, KernelFiles};
use stripefold_platform::BoxFuture;
use stripefold_protocol::metadata::{FileLock, LockMode};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, InodeId, Result};

use crate::adapter::Adapter;
use crate::admission::Gate;
use crate::connection::MAX_BACKGROUND_REQUESTS;
use crate::dispatch::Caller;
use crate::remote_writes::visit_files;
use crate::slow_operations::Opcode;

/// A lock counts as contended if its shard answers so many probes, but no test of the lock. That test then waits
/// for a silent mount that has the lock's grant.
const SHARD_PROBE_COUNT: u32 = 10;
const SHARD_PROBE_INTERVAL: Tunable = Tunable::from_millis(100);
const RELEASE_CHECK_INTERVAL: Tunable = Tunable::from_millis(1);
/// A slower revalidation can be waiting for a silent owner. A query of the saved state then runs beside it.
const MAX_RECALL_WAIT: Tunable = Tunable::from_millis(100);

impl Adapter {
    pub async fn set_lock(
        self: &Arc<Self>,
        caller: Caller,
        inode: InodeId,
        handle: FileHandle,
        lock: FileLock,
        should_wait: bool,
    ) -> Result<()> {
        let previous_locks = self.client.list_own_locks(inode, &lock);
        match should_wait {
            true => self.wait_for_lock(caller, handle, lock).await?,
            false => self.client.set_lock(handle, lock).await?,
        }
        if lock.mode == LockMode::Unlocked {
            return Ok(());
        }
        let refresh = async {
            self.client.get_open_files().confirm_open(handle)?;
            self.refresh_file(inode, ready(false)).await?;
            self.refresh_other_files(inode).await
        };
        refresh.await.inspect_err(|_| self.client.undo_lock(inode, lock, previous_locks))
    }

    /// Other mounts can have saved any file, even while this one has kept the grant of the lock. A mapping reads
    /// without a request.
    async fn refresh_other_files(self: &Arc<Self>, locked_inode: InodeId) -> Result<()> {
        let open_files = self.client.get_open_files();
        let mut inodes = open_files.list_unverified_files(|id| self.is_size_outdated(id));
        // The lock has revalidated its own file, which can only lack a lease.
        inodes.retain(|id| {
            *id != locked_inode
                || open_files.has_mapped_pages(*id)
                || open_files.has_direct_reader(*id)
        });
        let revalidations = visit_files(&inodes, |inode| self.revalidate_file(inode));
        let fallback = async {
            self.client.get_runtime().sleep(MAX_RECALL_WAIT.get_value()).await;
            open_files.revalidate_saved_data(&inodes).await
        };
        tokio::select! {
            biased;
            result = Box::pin(revalidations) => result?,
            Ok(()) = Box::pin(fallback) => {}
        }
        Box::pin(visit_files(&inodes, |inode| self.refresh_file(inode, ready(false)))).await
    }

    async fn wait_for_lock(
        &self,
        caller: Caller,
        handle: FileHandle,
        lock: FileLock,
    ) -> Result<()> {
        let interruption = async {
            self.pending_requests.wait_for_interrupt(caller).await;
            self.client.is_lock_contended(handle, &lock)
        };
        tokio::select! {
            biased;
            result = self.client.wait_for_lock(handle, lock) => return result,
            is_contended = interruption => if is_contended {
                return Err(Errno::Interrupted.into());
            },
        }
        // As on a local file system, a signal does not interrupt an uncontended lock.
        let probes = async {
            for _ in 0..SHARD_PROBE_COUNT {
                self.client.get_runtime().sleep(SHARD_PROBE_INTERVAL.get_value()).await;
                drop(self.client.probe_lock_shard(handle).await);
            }
        };
        let is_free = tokio::select! {
            biased;
            conflict = Box::pin(self.client.find_lock_conflict(handle, lock)) => conflict == Ok(None),
            () = Box::pin(probes) => false,
        };
        if !is_free {
            return Err(Errno::Interrupted.into());
        }
        match self.client.set_lock(handle, lock).await {
            Err(Error::Posix(Errno::WouldBlock)) => Err(Errno::Interrupted.into()),
            result => result,
        }
    }

    /// `close` returns when its RELEASE is queued. If readahead of the handle is pending, only the
    /// reply to the last READ queues it.
    async fn wait_for_releases(&self, inode: InodeId) {
        self.wait_for_queued_requests().await;
        let reads = self
            .pending_requests
            .list_requests(|request| matches!(request, (Opcode::Read, id) if id == inode));
        while reads.iter().any(|id| self.pending_requests.is_pending(*id)) {
            self.client.get_runtime().sleep(RELEASE_CHECK_INTERVAL.get_value()).await;
        }
        self.wait_for_queued_requests().await;
    }

    async fn wait_for_queued_requests(&self) {
        let is_background =
            |(opcode, _)| matches!(opcode, Opcode::Read | Opcode::Write | Opcode::Release);
        loop {
            self.invalidator.get_device().wait_for_queued_requests().await;
            // At this limit the kernel keeps further background requests in a second queue.
            let is_delayed = self.pending_requests.list_requests(is_background).len()
                >= MAX_BACKGROUND_REQUESTS.into()
                || self.invalidator.get_admission().has_waiters(Gate::Transfers);
            if !is_delayed {
                return;
            }
            self.client.get_runtime().sleep(RELEASE_CHECK_INTERVAL.get_value()).await;
        }
    }
}

pub struct MountFiles(Weak<Adapter>);

impl MountFiles {
    pub fn register(adapter: &Arc<Adapter>) {
        adapter.client.set_kernel_files(Arc::new(Self(Arc::downgrade(adapter))));
    }
}

impl KernelFiles for MountFiles {
    fn write_back_pages(&self) -> BoxFuture<'static, Result<()>> {
        let adapter = self.0.upgrade();
        Box::pin(async move {
            let Some(adapter) = adapter else { return Ok(()) };
            adapter.client.get_trees().write_back_files(adapter.begin_write_backs()).await
        })
    }

    fn abandon_killed_calls(&self, can_be_exit: bool) {
        self.0.upgrade().inspect(|adapter| adapter.abandon_killed_calls(can_be_exit));
    }

    fn has_inode(&self, inode: InodeId) -> bool {
        self.0.upgrade().is_some_and(|adapter| {
            let id = adapter.coherence.get_kernel_id(inode);
            adapter.kernel_permissions.0.lock().has_record(id)
        })
    }

    fn wait_for_releases(&self, inode: InodeId) -> BoxFuture<'static, ()> {
        let adapter = self.0.upgrade();
        Box::pin(async move {
            let Some(adapter) = adapter else { return };
            let timeout = adapter.client.get_cluster().get_settings().request_timeout;
            let releases = adapter.wait_for_releases(inode);
            drop(adapter.client.get_runtime().run_with_timeout(timeout, releases).await);
        })
    }
}
