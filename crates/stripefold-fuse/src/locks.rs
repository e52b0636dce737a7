//! File locks.

use std::collections::hash_map::Entry;
use std::io::ErrorKind;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use stripefold_client::FileHandle;
use stripefold_platform::Task;
use stripefold_protocol::metadata::{FileLock, LockClass, LockMode};
use stripefold_protocol::{Errno, Error, InodeId, Result};
use tokio::sync::{OwnedMutexGuard, RwLock};

use crate::adapter::Adapter;
use crate::descriptors::ReadOnlyDescriptors;
use crate::dispatch::Caller;

const WOULD_BLOCK: Result<()> = Err(Error::Posix(Errno::WouldBlock));
/// Bounds the time to notice a `close` that causes no RELEASE, because the descriptor has a copy.
const DESCRIPTOR_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Owners {
    /// The descriptors that each owner of POSIX locks had when it took its first one.
    descriptors: FxHashMap<u64, ReadOnlyDescriptors>,
    poll_task: Option<Task>,
}

#[derive(Default)]
struct LockedInode {
    /// The open files through which a lock was taken.
    handles: FxHashSet<FileHandle>,
    owners: Arc<tokio::sync::Mutex<Owners>>,
}

#[derive(Default)]
pub struct LockingHandles {
    inodes: Mutex<FxHashMap<InodeId, LockedInode>>,
    /// Held for reading during the release of a locking handle.
    releases: RwLock<()>,
}

impl LockingHandles {
    pub fn contains_inode(&self, inode: InodeId) -> bool {
        self.inodes.lock().contains_key(&inode)
    }
}

impl Adapter {
    pub async fn set_lock(
        self: &Arc<Self>,
        caller: Caller,
        inode: InodeId,
        handle: FileHandle,
        lock: FileLock,
        should_wait: bool,
    ) -> Result<()> {
        if lock.mode == LockMode::Unlocked {
            return self.client.set_lock(handle, lock).await;
        }
        let has_local_holder = self.locking_handles.contains_inode(inode);
        let try_lock = || self.try_lock(caller, inode, handle, lock);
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
        Ok(self.invalidator.drop_pages(inode).await?)
    }

    async fn try_lock(
        self: &Arc<Self>,
        caller: Caller,
        inode: InodeId,
        handle: FileHandle,
        lock: FileLock,
    ) -> Result<()> {
        // A poll must not release the new lock for a `close` that precedes it.
        let poll_guard = self.release_closed_locks(inode).await.and_then(|mut owners| {
            // The kernel reuses the owner id of a process that has ended.
            owners.descriptors.retain(|owner, list| *owner != lock.owner || list.pid == lock.pid);
            let descriptors = owners.descriptors.get(&lock.owner)?;
            (!descriptors.is_empty()).then_some(owners)
        });
        self.client.set_lock(handle, lock).await?;
        let owners = {
            let mut inodes = self.locking_handles.inodes.lock();
            let locked_inode = inodes.entry(inode).or_default();
            locked_inode.handles.insert(handle);
            locked_inode.owners.clone()
        };
        if poll_guard.is_some()
            || lock.class != LockClass::Range
            || !self.client.has_read_only_handles(inode)
        {
            return Ok(());
        }
        let mut guard = owners.lock().await;
        if guard.descriptors.contains_key(&lock.owner) {
            return Ok(());
        }
        let runtime = self.client.get_runtime();
        let list = move || ReadOnlyDescriptors::list(lock.pid, caller.thread_id, inode);
        match runtime.run_blocking(list).await {
            Ok(descriptors) => {
                guard.descriptors.insert(lock.owner, descriptors);
                let poll = || runtime.spawn_scoped(poll_descriptors(Arc::downgrade(self), inode));
                guard.poll_task.get_or_insert_with(poll);
            }
            // A security module can refuse what the capabilities allow.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                if !self.use_strict_locks.swap(true, Relaxed) {
                    tracing::warn!(%error, lock.pid, "cannot read /proc: turning on strict locks");
                }
            }
            Err(error) => {
                tracing::debug!(%error, lock.pid, "cannot list a lock owner's descriptors")
            }
        }
        Ok(())
    }

    /// Releases the POSIX locks of each process that has closed a read-only descriptor of `inode`.
    /// Call it before an open, which can reuse that descriptor's number.
    pub async fn release_closed_locks(&self, inode: InodeId) -> Option<OwnedMutexGuard<Owners>> {
        let inodes = &self.locking_handles.inodes;
        let owners = inodes.lock().get(&inode)?.owners.clone();
        let mut owners = owners.lock_owned().await;
        let closed_owners =
            owners.descriptors.extract_if(|_, descriptors| descriptors.is_any_closed());
        for owner in closed_owners.map(|(owner, _)| owner).collect::<Vec<_>>() {
            let (class, mode, end) = (LockClass::Range, LockMode::Unlocked, u64::MAX);
            let unlock = FileLock { class, mode, owner, pid: 0, start: 0, end };
            let handles = inodes.lock().get(&inode).map(|locked| locked.handles.clone());
            for handle in handles.unwrap_or_default() {
                // Any handle serves that is not being released. A failed unlock continues.
                let result = Box::pin(self.client.set_lock(handle, unlock)).await;
                if result != Err(Errno::BadFileHandle.into()) {
                    break;
                }
            }
        }
        Some(owners)
    }

    pub async fn release(&self, inode: InodeId, handle: FileHandle) -> Result<()> {
        let LockingHandles { inodes, releases } = &self.locking_handles;
        let is_locking = inodes.lock().get(&inode).map(|locked| locked.handles.contains(&handle));
        let Some(is_locking) = is_locking else { return self.client.release(handle).await };
        let release = OptionFuture::from(is_locking.then(|| releases.read())).await;
        let result = self.client.release(handle).await;
        if let Entry::Occupied(mut locked) = inodes.lock().entry(inode) {
            locked.get_mut().handles.remove(&handle);
            if locked.get().handles.is_empty() {
                locked.remove();
            }
        }
        drop(release);
        self.release_closed_locks(inode).await;
        result
    }
}

async fn poll_descriptors(adapter: Weak<Adapter>, inode: InodeId) {
    while let Some(adapter) = adapter.upgrade() {
        if let Some(mut owners) = adapter.release_closed_locks(inode).await {
            // An empty list only saves the next locks a search.
            owners.descriptors.retain(|_, descriptors| !descriptors.is_empty());
        }
        let timer = adapter.client.get_runtime().sleep(DESCRIPTOR_POLL_INTERVAL);
        drop(adapter);
        timer.await;
    }
}
