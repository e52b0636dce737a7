//! File locks.

use std::collections::hash_map::Entry;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use stripefold_client::FileHandle;
use stripefold_protocol::metadata::{FileLock, LockMode};
use stripefold_protocol::{Errno, Error, InodeId, Result};
use tokio::sync::RwLock;

use crate::adapter::Adapter;
use crate::dispatch::Caller;

const WOULD_BLOCK: Result<()> = Err(Error::Posix(Errno::WouldBlock));

#[derive(Default)]
pub struct LockingHandles {
    /// The open files through which a lock was taken.
    inodes: Mutex<FxHashMap<InodeId, FxHashSet<FileHandle>>>,
    /// Held for reading during the release of a locking handle.
    releases: RwLock<()>,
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
        if lock.mode == LockMode::Unlocked {
            self.write_back_mappings(inode).await?;
            return self.client.set_lock(handle, lock).await;
        }
        let has_local_holder = self.locking_handles.inodes.lock().contains_key(&inode);
        let try_lock = || self.try_lock(inode, handle, lock);
        // As on a local file system, a signal does not interrupt an uncontended lock.
        let mut result = try_lock().await;
        if result == WOULD_BLOCK && !should_wait && has_local_holder {
            // `close` returns before its RELEASE is answered, so the holder may have closed.
            drop(self.locking_handles.releases.write().await);
            result = try_lock().await;
        }
        while result == WOULD_BLOCK && should_wait {
            tokio::select! {
                biased;
                () = self.interrupts.wait_for_interrupt(caller) => return Err(Errno::Interrupted.into()),
                result = self.client.wait_until_lockable(handle, lock) => result?,
            };
            result = try_lock().await;
        }
        result?;
        self.reload_file(inode).await
    }

    async fn try_lock(&self, inode: InodeId, handle: FileHandle, lock: FileLock) -> Result<()> {
        self.client.set_lock(handle, lock).await?;
        self.locking_handles.inodes.lock().entry(inode).or_default().insert(handle);
        Ok(())
    }

    pub async fn release(&self, inode: InodeId, handle: FileHandle) -> Result<()> {
        let LockingHandles { inodes, releases } = &self.locking_handles;
        let is_locking = inodes.lock().get(&inode).map(|locked| locked.contains(&handle));
        let Some(is_locking) = is_locking else { return self.client.release(handle).await };
        let release = OptionFuture::from(is_locking.then(|| releases.read())).await;
        let result = self.client.release(handle).await;
        if let Entry::Occupied(mut locked) = inodes.lock().entry(inode) {
            locked.get_mut().remove(&handle);
            if locked.get().is_empty() {
                locked.remove();
            }
        }
        drop(release);
        result
    }
}
