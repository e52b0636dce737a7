//! Tracks which request holds the kernel's inode lock of a regular file, and obtains that lock.
//!
//! A caller keeps the lock until it has the reply. While the mount delays that reply, no call can be
//! between reading the file's size and using it. If no such request is pending, a helper makes one.

use std::sync::Arc;

use stripefold_protocol::{InodeId, Result};

use crate::adapter::Adapter;
use crate::kernel_size::KernelSize;

/// What other tasks may do under the lock of a pending request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LockSharing {
    /// The request is about to change the size itself.
    None,
    /// Its caller keeps the size from falling. A cached write can keep the page at this offset locked.
    Growth(Option<u64>),
    AnyResize,
}

#[derive(Clone, Copy, Debug)]
pub struct LockHolder {
    pub request_id: u64,
    pub sharing: LockSharing,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum LockHelper {
    #[default]
    Absent,
    Running,
    /// It waits for a lock, or has not reached one in time.
    Blocked,
    /// It has ended without a request, as on a mount that has left its mountpoint.
    Failed,
}

/// Drop it once the request is answered.
pub struct InodeLock {
    adapter: Arc<Adapter>,
    inode: InodeId,
    request_id: u64,
}

impl KernelSize {
    pub fn is_lock_holder(&self, request_id: u64) -> bool {
        self.changes.holder.is_some_and(|holder| holder.request_id == request_id)
    }

    pub fn set_sharing(&mut self, request_id: u64, sharing: LockSharing) {
        if self.is_lock_holder(request_id) {
            self.changes.holder = Some(LockHolder { request_id, sharing });
        }
    }
}

impl InodeLock {
    /// Call before the reply. Returns once no other task relies on the lock.
    pub async fn end_sharing(&self) -> Result<()> {
        self.adapter.end_lock_sharing(self.inode, self.request_id).await
    }

    /// The reply is an error, so the kernel does not raise the size.
    pub fn record_failure(&self) {
        self.adapter.update_size(self.inode, |kernel| {
            kernel.padding_start = kernel.padding_start.min(kernel.min_size)
        });
    }
}

impl Drop for InodeLock {
    fn drop(&mut self) {
        self.adapter.update_size(self.inode, |kernel| {
            if kernel.is_lock_holder(self.request_id) {
                (kernel.changes.holder, kernel.changes.write_end) = (None, 0);
            }
        });
    }
}

impl Adapter {
    /// Call at the start of the request `holder`, whose caller holds the lock of `inode`.
    pub fn record_lock_holder(
        self: &Arc<Self>,
        inode: InodeId,
        holder: LockHolder,
        is_write: bool,
    ) -> InodeLock {
        // A truncation or a `fallocate` can zero pages before its request.
        if !is_write && holder.sharing == LockSharing::None {
            self.reject_unlocked_loads(inode);
        }
        self.update_size(inode, |kernel| {
            kernel.confirm_reply(is_write);
            kernel.changes.holder_count += 1;
            kernel.changes.holder_handle = None;
            kernel.changes.unlocked_loads.clear();
            (kernel.changes.holder, kernel.changes.write_end) = (Some(holder), 0);
            if !is_write && !kernel.changes.can_lower {
                kernel.changes.unlocked_size = None;
            }
        });
        InodeLock { adapter: self.clone(), inode, request_id: holder.request_id }
    }

    pub async fn end_lock_sharing(&self, inode: InodeId, request_id: u64) -> Result<()> {
        self.wait_until_size(inode, |kernel| {
            kernel.set_sharing(request_id, LockSharing::None);
            kernel.changes.is_resize_exclusive != Some(true)
        })
        .await
    }

    /// Starts a helper whose REMOVEXATTR holds the lock of `inode`, unless one is running.
    pub fn request_inode_lock(self: &Arc<Self>, inode: InodeId) {
        let is_started = self.access_size(inode, |kernel| {
            let helper = &mut kernel.changes.lock_helper;
            let is_absent = matches!(helper, LockHelper::Absent | LockHelper::Failed);
            *helper = if is_absent { LockHelper::Running } else { *helper };
            is_absent
        });
        if !is_started {
            return;
        }
        let adapter = self.clone();
        self.client.get_runtime().spawn(async move {
            let set_state =
                |state| adapter.update_size(inode, |kernel| kernel.changes.lock_helper = state);
            let has_locked = (adapter.coherence)
                .lock_inode(inode.into(), || set_state(LockHelper::Blocked))
                .await;
            set_state(if has_locked { LockHelper::Absent } else { LockHelper::Failed });
        });
    }
}
