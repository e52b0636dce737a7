//! `flock`, POSIX and open file description locks.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use stripefold_platform::Instant;
use stripefold_protocol::metadata::{FileLock, LockClass, LockMode, LockRequestKind};
use stripefold_protocol::{Errno, Error, InodeId, Result};

use super::Client;
use crate::{AbandonedChange, FileHandle, KernelFiles};

const WOULD_BLOCK: Result<()> = Err(Error::Posix(Errno::WouldBlock));

impl Client {
    /// Only the first call has an effect.
    pub fn set_kernel_files(&self, kernel: Arc<dyn KernelFiles>) {
        self.0.metadata.kernel_pins.set_kernel(kernel.clone());
        self.0.locks.kernel.get_or_init(|| kernel);
    }

    /// The files of which the kernel can have pages that it has not written back.
    pub fn list_mapped_files(&self) -> Vec<InodeId> {
        let ids = self.0.open_inodes.list_all().into_iter().map(|inode| inode.id);
        ids.filter(|id| self.find_mapped_size(*id).is_some()).collect()
    }

    /// Grows before a lock is taken that another client can have held since this one.
    pub fn get_lock_grant_count(&self) -> u64 {
        self.0.locks.grant_count.load(SeqCst)
    }

    /// Call before a killed caller is answered, because its exit releases its locks.
    pub fn begin_abandoned_change(&self) -> AbandonedChange {
        self.begin_abandoned_command(self.get_runtime().now())
    }

    /// Like [`Self::begin_abandoned_change`], for the locks that were held at `start_time`.
    pub fn begin_abandoned_command(&self, start_time: Instant) -> AbandonedChange {
        self.0.metadata.sessions.begin_abandoned_change(Some(start_time))
    }

    /// Fails with `WouldBlock` on a conflict.
    pub async fn set_lock(&self, id: FileHandle, lock: FileLock) -> Result<()> {
        let result = self.change_lock(id, lock, LockRequestKind::Try).await;
        // As in Linux, a failed conversion drops the old lock, so two upgrades cannot deadlock.
        if result == WOULD_BLOCK && lock.class == LockClass::Flock {
            self.change_lock(id, lock.with_mode(LockMode::Unlocked), LockRequestKind::Try).await?;
        }
        result
    }

    /// Waits in a queue, without a timeout. If the future is dropped, no lock is added.
    pub async fn wait_for_lock(&self, id: FileHandle, lock: FileLock) -> Result<()> {
        let inode = self.0.locks.find_inode(self.get_handle(id)?.inode.id);
        if lock.class == LockClass::Flock && inode.is_some_and(|inode| inode.has_owner(&lock)) {
            let result = self.set_lock(id, lock).await;
            if result != WOULD_BLOCK {
                return result;
            }
        }
        self.change_lock(id, lock, LockRequestKind::Wait).await
    }

    async fn change_lock(
        &self,
        id: FileHandle,
        lock: FileLock,
        kind: LockRequestKind,
    ) -> Result<()> {
        if lock.start > lock.end {
            return Err(Errno::InvalidArgument.into());
        }
        let (handle, locks) = (self.get_handle(id)?, &self.0.locks);
        let inode = handle.inode.id;
        if lock.mode != LockMode::Unlocked {
            let is_open = || self.0.file_handles.get(id.0).is_ok();
            return locks
                .get_inode(inode)
                .acquire_lock((id, &handle.file), lock, kind, is_open)
                .await;
        }
        match locks.find_inode(inode).map_or(Ok(false), |inode| inode.unlock_range(id, lock))? {
            true => self.0.files.commit(inode).await,
            false => Ok(()),
        }
    }

    pub async fn find_lock_conflict(
        &self,
        id: FileHandle,
        lock: FileLock,
    ) -> Result<Option<FileLock>> {
        self.0.locks.get_inode(self.get_handle(id)?.inode.id).test_lock(lock).await
    }

    /// Call before the write-back of `length` bytes of a shared mapping. Fails if another client
    /// has modified them through its own mapping, under a lock that did not exclude this one.
    pub async fn check_mapped_write(&self, inode: InodeId, offset: u64, length: u64) -> Result<()> {
        self.0.locks.write_back_count.fetch_add(1, SeqCst);
        let Some(locks) = self.0.locks.find_inode(inode) else { return Ok(()) };
        let result = locks.claim_mapped_range(offset, offset + length.saturating_sub(1)).await;
        result.inspect_err(|_| self.0.metadata.page_cache.discard_version(inode))
    }

    /// Releases the POSIX locks of the process that closes a descriptor of `id`.
    pub(super) fn flush_locks(&self, inode: InodeId, id: FileHandle, lock_owner: u64) {
        let Some(locks) = self.0.locks.find_inode(inode) else { return };
        locks.retain_locks(|held| {
            held.is_flushed |= held.handle == id;
            (held.lock.class, held.lock.owner) != (LockClass::Range, lock_owner)
        });
    }

    /// Releases the locks that were taken through `id`.
    pub(super) fn release_locks(&self, inode: InodeId, id: FileHandle) {
        let Some(locks) = self.0.locks.find_inode(inode) else { return };
        locks.retain_locks(|held| held.handle != id);
    }
}
