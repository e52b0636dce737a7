//! What the mount knows of the kernel's size of a regular file, and the replies that carry a size.
//!
//! The kernel zeroes pages from a size that it has read earlier, under the inode lock or from a reply. So
//! while a file is open, only [`crate::resizing`] and the holder of that lock change its size. The
//! kernel is made to ignore each other reply with a different size.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut, Range};
use std::sync::{Arc, LazyLock, Weak};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_client::FileHandle;
use stripefold_coherence::KernelId;
use stripefold_protocol::{FileKind, Inode, InodeId, Timestamp};
use tokio::sync::Notify;

use crate::adapter::Adapter;
use crate::dispatch::{Call, Caller};
use crate::inode_lock::{LockHelper, LockHolder};
use crate::slow_operations::Opcode;
use crate::waiting_loads::WaitingLoads;

const MAX_RESIZING_THREAD_COUNT: usize = 64;

/// All three sizes are equal unless a change is under way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KernelSize {
    /// The kernel's size is at least this.
    #[serde(default)]
    pub min_size: u64,
    /// Below this, no page is padded and no call zeroes a gap. The kernel's size is at least this once it
    /// has applied [`SizeChanges::reply`].
    #[serde(default)]
    pub padding_start: u64,
    /// The kernel's size is at most this, even after it has applied all replies so far.
    pub max_size: u64,
    /// The latest ctime that a reply can have given the kernel.
    #[serde(skip)]
    max_ctime: Option<Timestamp>,
    #[serde(skip)]
    pub changes: LazySizeChanges,
}

/// Allocated at the first mutable access, since most inodes of the kernel are only looked up.
#[derive(Clone, Debug, Default)]
pub struct LazySizeChanges(Option<Box<SizeChanges>>);

impl Deref for LazySizeChanges {
    type Target = SizeChanges;

    fn deref(&self) -> &SizeChanges {
        static DEFAULT: LazyLock<SizeChanges> = LazyLock::new(SizeChanges::default);
        self.0.as_deref().unwrap_or(&DEFAULT)
    }
}

impl DerefMut for LazySizeChanges {
    fn deref_mut(&mut self) -> &mut SizeChanges {
        self.0.get_or_insert_default()
    }
}

#[derive(Clone, Debug, Default)]
pub struct SizeChanges {
    /// Rises with each reply or notification that can change the size.
    pub version: u64,
    pub holder: Option<LockHolder>,
    /// The handle through which the last holder has truncated or allocated. Its call ends before the RELEASE.
    pub holder_handle: Option<FileHandle>,
    /// Counts the requests that have held the inode lock.
    pub holder_count: u64,
    pub lock_helper: LockHelper,
    /// See [`crate::unlocked_loads`]. Each offset has bytes up to the end of its page at most.
    pub unlocked_loads: BTreeMap<u64, Bytes>,
    /// The last reply to a holder of the inode lock, until that lock is known to have been released.
    pub reply: Option<SizeReply>,
    /// The range that the caller of `reply` zeroes, and the size before that call.
    pub hole: Option<(Range<u64>, u64)>,
    /// The sizes of the notifications that have not run yet.
    pub raised_sizes: Vec<u64>,
    /// Set while the size is being changed: whether no other call can hold the inode lock.
    pub is_resize_exclusive: Option<bool>,
    pub failed_resize_count: u64,
    /// The size that the last notification has given the kernel without the inode lock.
    pub unlocked_raise: u64,
    /// A task is lowering the size under the lease of the file's data.
    pub is_lowering: bool,
    /// The reply to a helper may lower the size.
    pub can_lower: bool,
    /// The helpers that have received such a reply, each with its size. It zeroes the pages from there on.
    pub lowering_threads: Vec<(u32, u64)>,
    /// The smallest size that a helper has set while a cached write can have held the inode lock.
    pub unlocked_size: Option<u64>,
    /// The end of the pending append, or write under whose lock the size can be lowered. Otherwise 0.
    pub write_end: u64,
    pub waiting_loads: WaitingLoads,
    /// The offset of the last READ that has failed to let the holder of the inode lock pass.
    pub refused_offset: Option<u64>,
    /// The size in the last reply while the file was not open, unless another change has followed.
    pub size_before_open: Option<u64>,
    /// The last threads that have received a new size while the file was not open. Each zeroes the pages from
    /// there on when it next runs.
    pub resizing_threads: Vec<u32>,
    /// The value of `holder_count` and the handle at the last failure of a direct write beyond the size.
    pub refused_write: Option<(u64, FileHandle)>,
    /// The writable handles whose OPEN waits for the size.
    pub opening_writer_count: usize,
    pub signal: Weak<Notify>,
}

/// A size that the caller applies when it next runs, whatever has overtaken it.
#[derive(Clone, Copy, Debug)]
pub struct SizeReply {
    pub thread_id: u32,
    pub size: u64,
    /// It replaces the size. Otherwise it only raises it.
    pub is_exact: bool,
    /// Nothing else gives the kernel this size, so reading it there shows that the reply is applied.
    pub is_unique: bool,
    /// Set while the kernel has this ctime if and only if it has applied the reply.
    pub unique_ctime: Option<Timestamp>,
    /// The size equals the kernel's, so the caller touches no page.
    pub is_unchanged: bool,
    pub is_applied: bool,
    /// The size can have changed since, without the inode lock.
    pub is_overtaken: bool,
}

/// The changes that the kernel can still apply.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct PendingSizes {
    version: u64,
    /// No such change lowers the size below this.
    min_size: u64,
    /// No such change raises the size above this.
    max_size: u64,
}

impl KernelSize {
    pub fn new(size: u64) -> Self {
        Self {
            min_size: size,
            padding_start: size,
            max_size: size,
            max_ctime: None,
            changes: LazySizeChanges::default(),
        }
    }

    pub fn with_max_ctime(self, max_ctime: Option<Timestamp>) -> Self {
        Self { max_ctime, ..self }
    }

    /// The arguments from which [`Self::new`] and [`Self::with_max_ctime`] create an equal value.
    pub fn find_unchanged_state(&self) -> Option<(u64, Option<Timestamp>)> {
        let Self { min_size, padding_start, max_size, max_ctime, ref changes } = *self;
        ([padding_start, max_size] == [min_size; 2] && changes.0.is_none())
            .then_some((min_size, max_ctime))
    }

    pub fn has_size(&self, size: u64) -> bool {
        (self.padding_start, self.max_size) == (size, size)
    }

    /// The kernel can take `size` from now on.
    pub fn include_size(&mut self, size: u64) {
        self.min_size = self.min_size.min(size);
        self.padding_start = self.padding_start.min(size);
        self.max_size = self.max_size.max(size);
        self.changes.unlocked_raise = 0;
        self.record_change();
    }

    /// Call before a notification or a reply that can change the size.
    pub fn record_change(&mut self) {
        self.changes.version += 1;
        self.changes.size_before_open = None;
        self.changes.reply.iter_mut().for_each(|reply| reply.is_overtaken = true);
    }

    fn create_reply(&self, thread_id: u32, size: u64, is_exact: bool) -> SizeReply {
        let is_unique = size > self.max_size || is_exact && size < self.min_size;
        SizeReply {
            thread_id,
            size,
            is_exact,
            is_unique,
            unique_ctime: None,
            is_unchanged: self.min_size == size && self.has_size(size),
            is_applied: false,
            is_overtaken: false,
        }
    }

    /// Call before a reply with `ctime` that the kernel can apply. Returns true if no earlier one had it.
    fn record_ctime(&mut self, ctime: Timestamp) -> bool {
        if let Some(reply) = self.changes.reply {
            self.changes.reply = Some(SizeReply { unique_ctime: None, ..reply });
        }
        let previous = self.max_ctime;
        self.max_ctime = previous.max(Some(ctime));
        previous.is_some_and(|previous| previous < ctime)
    }

    /// True if the caller of the last reply has not been seen to apply it, would be seen, and waits for no page
    /// until then. An extending truncation zeroes first.
    pub fn has_late_reply(&self) -> bool {
        self.changes.reply.is_some_and(|reply| {
            reply.unique_ctime.is_some() && !reply.is_applied && self.changes.hole.is_none()
        })
    }

    /// Call before a reply to the holder of the inode lock that raises the size to `size`.
    pub fn record_raising_reply(&mut self, thread_id: u32, size: u64) {
        self.changes.reply = Some(self.create_reply(thread_id, size, false));
        self.max_size = self.max_size.max(size);
        self.changes.version += 1;
        self.changes.size_before_open = None;
    }

    fn record_exact_reply(&mut self, thread_id: u32, size: u64, ctime: Timestamp) {
        let unique_ctime = self.record_ctime(ctime).then_some(ctime);
        let reply = SizeReply { unique_ctime, ..self.create_reply(thread_id, size, true) };
        if self.padding_start < size {
            // The caller zeroes the new bytes after it has set the size.
            self.changes.hole = Some((self.padding_start..size, self.min_size));
        }
        self.include_size(size);
        (self.padding_start, self.changes.reply) = (size, Some(reply));
    }

    /// Returns false if the reply to the helper `thread_id` cannot lower the size to `size` for good.
    fn record_lowering_reply(&mut self, thread_id: u32, size: u64) -> bool {
        let can_rise = !self.changes.raised_sizes.is_empty()
            || self.changes.reply.is_some_and(|reply| !reply.is_applied && reply.size > size);
        let has_other_holder =
            self.changes.is_resize_exclusive == Some(false) && self.changes.holder.is_some();
        if !self.changes.can_lower || size >= self.min_size || can_rise || has_other_holder {
            return false;
        }
        self.include_size(size);
        let changes = &mut *self.changes;
        changes.lowering_threads.push((thread_id, size));
        if changes.is_resize_exclusive == Some(false) {
            changes.unlocked_size = Some(size.min(changes.unlocked_size.unwrap_or(size)));
        }
        true
    }

    /// The caller of the last reply has released the inode lock, or `is_write` and it sends its next part.
    pub fn confirm_reply(&mut self, is_write: bool) {
        let changes = &mut *self.changes;
        if let Some(reply) =
            changes.reply.take().filter(|reply| reply.is_exact && !reply.is_overtaken)
        {
            (self.min_size, self.max_size) = (reply.size, reply.size);
        }
        if !is_write {
            self.min_size = self.min_size.max(self.padding_start);
        }
        (changes.hole, changes.refused_offset, changes.unlocked_raise) = (None, None, 0);
    }

    pub fn get_pending_sizes(&self) -> PendingSizes {
        let changes = &self.changes;
        let reply = changes.reply.filter(|reply| !reply.is_applied);
        let exact_size = reply.filter(|reply| reply.is_exact).map(|reply| reply.size);
        let lowered_sizes = changes.lowering_threads.iter().map(|(_, size)| *size);
        let raised_sizes = changes.raised_sizes.iter().copied();
        PendingSizes {
            version: changes.version,
            min_size: lowered_sizes.chain(exact_size).fold(u64::MAX, u64::min),
            max_size: raised_sizes.chain(reply.map(|reply| reply.size)).fold(0, u64::max),
        }
    }

    /// A helper has read `size` and `ctime` from the kernel's inode. `start` is from before it ran.
    pub fn record_observation(&mut self, start: PendingSizes, size: u64, ctime: Timestamp) {
        // A change that has begun or ended since can have followed the helper's call.
        if start != self.get_pending_sizes() {
            return;
        }
        // The kernel sets the ctime first, under a spinlock that each later change of the size needs.
        let has_ended = |reply: SizeReply| {
            reply.is_unchanged && !reply.is_overtaken && reply.unique_ctime == Some(ctime)
        };
        if self.changes.reply.is_some_and(has_ended) {
            self.confirm_reply(false);
        }
        if let Some(reply) = &mut self.changes.reply {
            reply.is_applied |= reply.is_unique && reply.size == size;
            if reply.unique_ctime == Some(ctime) {
                reply.is_applied |= reply.size == size;
                reply.unique_ctime = None;
            }
        }
        let pending = self.get_pending_sizes();
        self.max_size = self.max_size.min(size.max(pending.max_size));
        self.min_size = self.min_size.max(size.min(pending.min_size));
    }

    /// The largest size below which a mapping can be used at once.
    pub fn get_mappable_size(&self) -> u64 {
        self.changes.hole.as_ref().map_or(self.min_size, |(_, size)| self.min_size.min(*size))
    }
}

impl Default for KernelSize {
    fn default() -> Self {
        Self { max_size: u64::MAX, ..Self::new(0) }
    }
}

impl Adapter {
    /// Returns the default if the kernel does not hold `inode`.
    pub fn access_size<T: Default>(
        &self,
        inode: InodeId,
        access: impl FnOnce(&mut KernelSize) -> T,
    ) -> T {
        self.kernel_permissions.access_record(inode.into(), |record| access(&mut record.size))
    }

    /// Like [`Self::access_size`], and wakes the tasks that wait for a change.
    pub fn update_size<T: Default>(
        &self,
        inode: InodeId,
        update: impl FnOnce(&mut KernelSize) -> T,
    ) -> T {
        let (result, signal) =
            self.access_size(inode, |kernel| (update(kernel), kernel.changes.signal.upgrade()));
        signal.inspect(|signal| signal.notify_waiters());
        result
    }

    /// Is notified after each [`Self::update_size`] of `inode`.
    pub fn get_size_signal(&self, inode: InodeId) -> Arc<Notify> {
        self.access_size(inode, |kernel| {
            let signal = kernel.changes.signal.upgrade().unwrap_or_default();
            kernel.changes.signal = Arc::downgrade(&signal);
            signal
        })
    }

    /// Call for a request of `thread_id` that no write sends.
    pub fn confirm_own_reply(&self, inode: InodeId, thread_id: u32) {
        self.update_size(inode, |kernel| {
            if thread_id != 0
                && kernel.changes.reply.is_some_and(|reply| reply.thread_id == thread_id)
            {
                kernel.confirm_reply(false);
            }
        })
    }

    /// Call during `request_id`, which holds the inode lock and keeps `handle` open until it has zeroed its range.
    pub fn record_holder_handle(&self, inode: InodeId, request_id: u64, handle: FileHandle) {
        self.access_size(inode, |kernel| {
            if kernel.is_lock_holder(request_id) {
                kernel.changes.holder_handle = Some(handle);
            }
        })
    }

    /// Call for the RELEASE of `handle`. Otherwise a much later page load could still wait for that zeroing.
    pub fn confirm_handle_reply(&self, inode: InodeId, handle: FileHandle) {
        self.update_size(inode, |kernel| {
            if kernel.changes.holder_handle == Some(handle) {
                kernel.changes.holder_handle = None;
                kernel.confirm_reply(false);
            }
        })
    }

    /// Its GETATTR needs no request, so that few other replies overtake it.
    pub fn is_lowering_helper(&self, caller: Caller, inode: InodeId) -> bool {
        self.coherence.is_refreshing_helper(caller.thread_id)
            && self.access_size(inode, |kernel| kernel.changes.can_lower)
    }

    /// True unless the kernel has the size of the open file `inode`.
    pub fn is_size_outdated(&self, inode: InodeId) -> bool {
        let size = self.client.get_open_files().find_open_size(inode);
        size.is_some_and(|size| self.access_size(inode, |kernel| !kernel.has_size(size)))
    }
}

impl Call {
    /// Returns the size with which the reply passes `inode` to the kernel as `id`.
    pub fn export_size(&self, id: KernelId, inode: &Inode) -> u64 {
        let (adapter, thread_id, size) = (&self.adapter, self.caller.thread_id, inode.size);
        if inode.kind != FileKind::Regular || id != inode.id.into() {
            return size;
        }
        if matches!(self.opcode, Opcode::Setattr | Opcode::Link) {
            let should_keep_size =
                !self.is_truncation && adapter.client.get_open_files().is_pinned(inode.id);
            return adapter.update_size(inode.id, |kernel| {
                let is_known = kernel.has_size(kernel.padding_start);
                let size = if should_keep_size && is_known { kernel.max_size } else { size };
                kernel.record_exact_reply(thread_id, size, inode.ctime);
                size
            });
        }
        let accepted_size = self.choose_accepted_size(inode);
        match accepted_size {
            Some(_) => _ = adapter.access_size(inode.id, |kernel| kernel.record_ctime(inode.ctime)),
            // The kernel then passes the reply only to `stat`.
            None => drop(adapter.invalidator.drop_attributes(inode.id)),
        }
        accepted_size.unwrap_or(size)
    }

    /// For a reply that the kernel can be made to ignore. `None` if it must.
    fn choose_accepted_size(&self, inode: &Inode) -> Option<u64> {
        let (adapter, thread_id, size) = (&self.adapter, self.caller.thread_id, inode.size);
        let is_open = || adapter.client.get_open_files().is_pinned(inode.id);
        let is_helper = matches!(self.opcode, Opcode::Getattr)
            && adapter.coherence.is_refreshing_helper(thread_id);
        let (has_size, can_lower) = adapter
            .access_size(inode.id, |kernel| (kernel.has_size(size), kernel.changes.can_lower));
        if is_helper && can_lower {
            adapter.client.get_open_files().record_kernel_size(inode.id, size);
            // At a new mtime it would wait for the pages of READs, even without a smaller size.
            return adapter
                .update_size(inode.id, |kernel| kernel.record_lowering_reply(thread_id, size))
                .then_some(size);
        }
        if has_size {
            return Some(size);
        }
        if matches!(self.opcode, Opcode::Create) {
            // No other call can use the inode before the kernel has applied this reply.
            adapter.update_size(inode.id, |kernel| {
                (kernel.min_size, kernel.padding_start, kernel.max_size) = (size, size, size)
            });
            return Some(size);
        }
        // A helper that cannot open handles looks the file up, which would outdate the size that it then reads.
        if matches!(self.opcode, Opcode::Lookup)
            && adapter.coherence.is_helper(thread_id)
            && adapter.access_size(inode.id, |kernel| kernel.changes.is_resize_exclusive.is_some())
        {
            return None;
        }
        if !is_open() {
            adapter.update_size(inode.id, |kernel| {
                kernel.include_size(size);
                kernel.changes.size_before_open = Some(size);
                let threads = &mut kernel.changes.resizing_threads;
                threads.retain(|id| *id != thread_id);
                threads.drain(..threads.len().saturating_sub(MAX_RESIZING_THREAD_COUNT - 1));
                threads.push(thread_id);
            });
        }
        // In this order, either an open finds the new size, or this finds its handle.
        if !is_open() {
            return Some(size);
        }
        // The kernel must apply the permissions in the reply to a helper.
        let get_exact_size = |kernel: &mut KernelSize| {
            (kernel.min_size == kernel.max_size).then_some(kernel.max_size)
        };
        is_helper.then(|| adapter.access_size(inode.id, get_exact_size)).flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_with_an_unchanged_size_allocate_nothing() {
        let mut kernel = KernelSize::new(5000);
        assert_eq!(
            [1, 2, 2].map(|time| kernel.record_ctime(Timestamp(time))),
            [false, true, false]
        );
        assert!(kernel.has_size(5000) && !kernel.changes.can_lower);
        assert!(kernel.changes.0.is_none());
    }

    #[test]
    fn size_from_before_a_reply_is_ignored_after_the_confirmation_of_that_reply() {
        for new_size in [100, 9000] {
            let mut kernel = KernelSize::new(5000);
            kernel.record_exact_reply(1, new_size, Timestamp(2));
            let start = kernel.get_pending_sizes();
            kernel.confirm_reply(false);
            kernel.record_observation(start, 5000, Timestamp(1));
            assert_eq!((kernel.min_size, kernel.max_size), (new_size, new_size));
        }
    }

    #[test]
    fn size_from_before_a_reply_is_ignored_after_a_later_observation() {
        let mut kernel = KernelSize::new(5000);
        kernel.record_raising_reply(1, 9000);
        let start = kernel.get_pending_sizes();
        kernel.record_observation(start, 9000, Timestamp(1));
        kernel.record_observation(start, 5000, Timestamp(1));
        assert_eq!((kernel.min_size, kernel.max_size), (9000, 9000));
    }
}
