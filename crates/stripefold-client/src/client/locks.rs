//! `flock`, POSIX and open file description locks.

use std::pin::pin;
use std::sync::Arc;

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
        let inode = self.0.locks.find_inode(self.0.open_files.get_handle(id)?.inode.id);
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
        let (handle, locks) = (self.0.open_files.get_handle(id)?, &self.0.locks);
        let inode = handle.inode.id;
        if lock.mode != LockMode::Unlocked {
            let is_open = || self.0.open_files.get_unconfirmed_handle(id).is_ok();
            let (locks, data_version) = (locks.get_inode(inode), handle.file.get_data_version());
            let mut acquisition = pin!(locks.acquire_lock((id, &handle.file), lock, kind, is_open));
            tokio::select! {
                biased;
                result = &mut acquisition => return result,
                () = locks.offer_received.notified() => {}
            }
            // The earlier holders have changed the file, so this one probably reads it too. That read needs
            // the lease, whose round trips thus overlap those of the grant.
            let open_files = self.0.open_files.clone();
            if handle.file.get_data_version() != data_version && open_files.is_mappable(inode) {
                let lease = async move { drop(open_files.lease_file_data(inode).await) };
                self.0.metadata.context.spawn_background(lease);
            }
            return acquisition.await;
        }
        match locks.find_inode(inode).map_or(Ok(false), |inode| inode.unlock_range(id, lock))? {
            true => self.0.files.commit(inode).await,
            false => Ok(()),
        }
    }

    /// The locks on `inode` that the owner of `lock` holds, for [`Self::undo_lock`].
    pub fn list_own_locks(&self, inode: InodeId, lock: &FileLock) -> Vec<(FileHandle, FileLock)> {
        self.0.locks.find_inode(inode).map_or(Vec::new(), |locks| locks.list_own_locks(lock))
    }

    /// Takes back what the call for `lock` has added to `previous_locks`.
    pub fn undo_lock(
        &self,
        inode: InodeId,
        lock: FileLock,
        previous_locks: Vec<(FileHandle, FileLock)>,
    ) {
        self.0.locks.find_inode(inode).inspect(|locks| locks.undo_lock(lock, &previous_locks));
    }

    pub async fn find_lock_conflict(
        &self,
        id: FileHandle,
        lock: FileLock,
    ) -> Result<Option<FileLock>> {
        self.0.locks.get_inode(self.0.open_files.get_handle(id)?.inode.id).test_lock(lock).await
    }

    /// True if a running [`Self::wait_for_lock`] has learnt that another client blocks `lock`.
    pub fn is_lock_contended(&self, id: FileHandle, lock: &FileLock) -> bool {
        let handle = self.0.open_files.get_unconfirmed_handle(id).ok();
        let locks = handle.and_then(|handle| self.0.locks.find_inode(handle.inode.id));
        locks.is_some_and(|locks| locks.is_contended(lock))
    }

    /// Returns after one round trip to the shard that has the locks of `id`.
    pub async fn probe_lock_shard(&self, id: FileHandle) -> Result<()> {
        let inode = self.0.open_files.get_handle(id)?.inode.id;
        self.drain_inode_log(inode).await?;
        self.0.metadata.fetch_inode(inode).await.map(drop)
    }

    /// Releases the POSIX locks of the process that closes a descriptor of `id`.
    pub(super) fn flush_locks(&self, inode: InodeId, id: FileHandle, lock_owner: u64) {
        let Some(locks) = self.0.locks.find_inode(inode) else { return };
        locks.retain_locks(|held| {
            held.is_flushed |= held.handle == id;
            (held.lock.class, held.lock.owner) != (LockClass::Range, lock_owner)
        });
    }
}
