//! File locks.

use std::sync::{Arc, Weak};
use std::time::Duration;

use stripefold_client::{FileHandle, KernelFiles};
use stripefold_platform::BoxFuture;
use stripefold_protocol::metadata::{FileLock, LockMode};
use stripefold_protocol::{Errno, Error, InodeId, Result};

use crate::adapter::Adapter;
use crate::admission::Gate;
use crate::dispatch::Caller;
use crate::request_barrier::RequestBarrier;

/// How long an interrupted wait tries to take a lock that no owner holds.
const INTERRUPTED_LOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// Limits the wait for a RELEASE on a mount that always has requests pending.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);
const RELEASE_CHECK_INTERVAL: Duration = Duration::from_millis(1);

impl Adapter {
    pub async fn set_lock(
        &self,
        caller: Caller,
        inode: InodeId,
        handle: FileHandle,
        lock: FileLock,
        should_wait: bool,
    ) -> Result<()> {
        match should_wait {
            true => self.wait_for_lock(caller, handle, lock).await?,
            false => self.client.set_lock(handle, lock).await?,
        }
        if lock.mode == LockMode::Unlocked {
            return Ok(());
        }
        self.client.revalidate_kernel_file(handle, self.reload_file(inode)).await
    }

    async fn wait_for_lock(
        &self,
        caller: Caller,
        handle: FileHandle,
        lock: FileLock,
    ) -> Result<()> {
        tokio::select! {
            biased;
            result = self.client.wait_for_lock(handle, lock) => return result,
            () = self.interrupts.wait_for_interrupt(caller) => {}
        }
        // As on a local file system, a signal does not interrupt an uncontended lock.
        let attempt = self.client.set_lock(handle, lock);
        match self.client.get_runtime().run_with_timeout(INTERRUPTED_LOCK_TIMEOUT, attempt).await {
            Ok(Err(Error::Posix(Errno::WouldBlock))) | Err(_) => Err(Errno::Interrupted.into()),
            Ok(result) => result,
        }
    }

    /// `close` returns when its RELEASE is queued, or before that if readahead of the handle is pending.
    async fn wait_for_releases(&self, handles: &[FileHandle]) {
        let runtime = self.client.get_runtime();
        loop {
            let is_busy = || handles.iter().any(|handle| self.client.is_handle_busy(*handle));
            let was_busy = is_busy();
            let mut barrier = RequestBarrier::default();
            let is_paused = || self.invalidator.get_admission().has_waiters(Gate::Transfers);
            while !barrier.has_passed(&self.readers) || is_paused() {
                runtime.sleep(RELEASE_CHECK_INTERVAL).await;
            }
            if !was_busy && !is_busy() {
                return;
            }
            runtime.sleep(RELEASE_CHECK_INTERVAL).await;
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
    fn write_back_pages(&self, inode: InodeId) -> BoxFuture<'static, ()> {
        let adapter = self.0.upgrade();
        Box::pin(async move {
            let Some(adapter) = adapter else { return };
            if let Err(error) = adapter.write_back_mappings(inode).await {
                tracing::debug!(%inode, %error, "cannot write back mapped pages");
            }
        })
    }

    fn wait_for_releases(&self, handles: Vec<FileHandle>) -> BoxFuture<'static, ()> {
        let adapter = self.0.upgrade();
        Box::pin(async move {
            let Some(adapter) = adapter else { return };
            let releases = adapter.wait_for_releases(&handles);
            drop(adapter.client.get_runtime().run_with_timeout(RELEASE_TIMEOUT, releases).await);
        })
    }
}
