//! File locks.

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use stripefold_client::FileHandle;
use stripefold_protocol::metadata::{FileLock, LockMode};
use stripefold_protocol::{Errno, Error, InodeId, Result};
use tokio::sync::RwLock;

use crate::adapter::Adapter;
use crate::dispatch::Caller;

const WOULD_BLOCK: Result<()> = Err(Error::Posix(Errno::WouldBlock));

/// The open files through which a lock was taken.
#[derive(Default)]
pub struct LockingHandles {
    handles: Mutex<FxHashMap<InodeId, FxHashSet<FileHandle>>>,
    /// Held for reading during the release of one of `handles`.
    releases: RwLock<()>,
}

impl LockingHandles {
    pub fn contains_inode(&self, inode: InodeId) -> bool {
        self.handles.lock().contains_key(&inode)
    }
}

impl Adapter {
    pub async fn set_lock(
        &self,
        caller: Caller,
        inode: InodeId,
        handle: FileHandle,
        lock: FileLock,
        should_wait: bool,
    ) -> Result<()> {
        let has_local_holder = self.locking_handles.contains_inode(inode);
        // As on a local file system, a signal does not interrupt an uncontended lock.
        let mut result = self.client.set_lock(handle, lock, false).await;
        if result == WOULD_BLOCK && should_wait {
            result = tokio::select! {
                biased;
                result = self.client.set_lock(handle, lock, true) => result,
                () = self.interrupts.wait_for_interrupt(caller) => Err(Errno::Interrupted.into()),
            };
        } else if result == WOULD_BLOCK && has_local_holder {
            // `close` returns before its RELEASE is answered, so the holder may have closed.
            drop(self.locking_handles.releases.write().await);
            result = self.client.set_lock(handle, lock, false).await;
        }
        result?;
        if lock.mode != LockMode::Unlocked {
            self.locking_handles.handles.lock().entry(inode).or_default().insert(handle);
            self.invalidator.drop_pages(inode).await?;
        }
        Ok(())
    }

    pub async fn release(&self, inode: InodeId, handle: FileHandle) -> Result<()> {
        let LockingHandles { handles, releases } = &self.locking_handles;
        if !handles.lock().get(&inode).is_some_and(|handles| handles.contains(&handle)) {
            return self.client.release(handle).await;
        }
        let _release = releases.read().await;
        let result = self.client.release(handle).await;
        let mut handles = handles.lock();
        let inode_handles = handles.entry(inode).or_default();
        inode_handles.remove(&handle);
        if inode_handles.is_empty() {
            handles.remove(&inode);
        }
        result
    }
}
