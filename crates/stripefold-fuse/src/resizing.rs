//! Gives the kernel the size of an open file, while no call can be using the previous one.
//!
//! A notification raises the size, after the padded last page has been dropped. Only a reply lowers it, so
//! a helper asks for one. Both happen under the [inode lock](crate::inode_lock) if the file has a writer.

use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, select};
use stripefold_coherence::HelperAction;
use stripefold_platform::Instant;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, InodeId, Result};

use crate::adapter::Adapter;
use crate::inode_lock::{LockHelper, LockSharing};
use crate::kernel_size::KernelSize;
use crate::slow_operations::Opcode;

const MIN_POLL_INTERVAL: Tunable = Tunable::from_millis(1);
/// The client's size changes without a signal.
const MAX_POLL_INTERVAL: Tunable = Tunable::from_millis(10);
/// A holder of the inode lock that has sent no request for this long can be waiting for the request that
/// needs the lock. That request then continues in a way that is right without it.
const BLOCKED_LOCK_TIMEOUT: Tunable = Tunable::from_millis(20);
/// How often an invalidation that has not ended is checked for a deadlock with a cached write.
const LOCKED_PAGE_POLL_INTERVAL: Tunable = Tunable::from_millis(50);
/// A request without such a way fails after a thread that it waits for has slept on a lock for this long.
pub const STALL_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_UNLOCKED_ATTEMPTS: usize = 4;

/// The conditions under which the size is being changed.
#[derive(Clone, Copy)]
pub struct Resize {
    pub inode: InodeId,
    /// The request whose inode lock it uses.
    pub request_id: Option<u64>,
    /// See [`LockSharing::Growth`].
    pub locked_page: Option<u64>,
}

/// What a caller needs of the kernel's size.
#[derive(Clone, Copy, PartialEq)]
pub enum SizeGoal {
    /// It is exact once the running write has returned.
    Read,
    /// It is not smaller than the file.
    Growth,
    /// Like `Growth`, and no running call is about to zero the new bytes or has yet to add them.
    Mapping,
}

#[derive(Clone, Copy, PartialEq)]
pub enum LockState {
    /// The size is being changed, or can be soon.
    Progressing,
    /// The holder of the inode lock can be waiting for the caller.
    Blocked,
    /// No helper can obtain the inode lock.
    Unavailable,
}

/// The state of a task that waits for the kernel's size.
pub struct SizeWait<'a> {
    adapter: &'a Arc<Adapter>,
    inode: InodeId,
    start: Instant,
    blocked_since: Option<Instant>,
    /// [`crate::kernel_size::SizeChanges::holder_count`] at the last step.
    holder_count: u64,
    step_count: usize,
    has_requested_lock: bool,
}

impl<'a> SizeWait<'a> {
    pub fn new(adapter: &'a Arc<Adapter>, inode: InodeId) -> Self {
        let start = adapter.client.get_runtime().now();
        Self {
            adapter,
            inode,
            start,
            blocked_since: None,
            holder_count: 0,
            step_count: 0,
            has_requested_lock: false,
        }
    }

    pub fn get_blocked_duration(&self) -> Duration {
        self.blocked_since
            .map_or(Duration::ZERO, |time| self.adapter.client.get_runtime().now() - time)
    }

    /// Starts what can bring the size up to date, and waits for `change` or a short time. `is_blocked`
    /// tells whether a task of the mount can be waiting for the caller.
    pub async fn advance_wait(
        &mut self,
        change: impl Future<Output = ()>,
        is_blocked: impl Fn() -> bool,
    ) -> Result<LockState> {
        let (adapter, inode, runtime) =
            (self.adapter, self.inode, self.adapter.client.get_runtime());
        if runtime.now() - self.start >= adapter.get_request_timeout() {
            return Err(adapter.report_stall(inode));
        }
        if !adapter.start_resize(inode, false) {
            let (has_holder, is_resizing, helper) = adapter.access_size(inode, |kernel| {
                let changes = &kernel.changes;
                (
                    changes.holder.is_some(),
                    changes.is_resize_exclusive.is_some(),
                    changes.lock_helper,
                )
            });
            if self.has_requested_lock
                && helper == LockHelper::Failed
                && !has_holder
                && !is_resizing
            {
                self.has_requested_lock = false;
                return Ok(LockState::Unavailable);
            }
            // A pending request usually brings the size up to date itself.
            if !is_resizing && (!has_holder || self.step_count > 0) {
                adapter.request_inode_lock(inode);
                self.has_requested_lock = true;
            }
        }
        self.step_count += 1;
        drop(runtime.run_with_timeout(adapter.get_poll_interval(self.start), change).await);
        if !self.has_stayed_blocked(&is_blocked) {
            return Ok(LockState::Progressing);
        }
        // The holder can be waiting for a CPU, or for a reader thread to take its request.
        let has_late_reply = || adapter.access_size(inode, |kernel| kernel.has_late_reply());
        if has_late_reply() && adapter.observe_size(inode).await.is_some() && has_late_reply() {
            self.blocked_since = None;
            return Ok(LockState::Progressing);
        }
        adapter.wait_for_unread_requests().await;
        let is_blocked = self.has_stayed_blocked(is_blocked);
        Ok(if is_blocked { LockState::Blocked } else { LockState::Progressing })
    }

    /// Takes a sample. True if each has been blocked by one holder for [`BLOCKED_LOCK_TIMEOUT`].
    fn has_stayed_blocked(&mut self, is_blocked: impl FnOnce() -> bool) -> bool {
        let (adapter, inode) = (self.adapter, self.inode);
        let (holder_count, is_lock_busy) = adapter.access_size(inode, |kernel| {
            let changes = &kernel.changes;
            let is_busy = changes.lock_helper == LockHelper::Blocked && changes.holder.is_none();
            (changes.holder_count, is_busy)
        });
        let is_blocked = is_lock_busy
            && adapter.is_any_helper_blocked(adapter.coherence.list_lock_helpers(inode.into()))
            || is_blocked();
        let has_same_holder =
            std::mem::replace(&mut self.holder_count, holder_count) == holder_count;
        let start = self.blocked_since.filter(|_| has_same_holder);
        self.blocked_since =
            is_blocked.then(|| start.unwrap_or(adapter.client.get_runtime().now()));
        is_blocked && self.get_blocked_duration() >= BLOCKED_LOCK_TIMEOUT.get_value()
    }
}

fn remove_size(sizes: &mut Vec<u64>, size: u64) {
    sizes.extract_if(.., |other| *other == size).next();
}

impl Adapter {
    pub fn get_request_timeout(&self) -> Duration {
        self.client.get_cluster().get_settings().request_timeout
    }

    /// Returns the error for a call that has waited too long for the kernel's size of `inode`.
    pub fn report_stall(&self, inode: InodeId) -> Error {
        let (size, kernel) = (
            self.client.get_open_files().find_open_size(inode),
            self.access_size(inode, |kernel| kernel.clone()),
        );
        tracing::warn!(%inode, size, ?kernel, "a call cannot wait longer for the kernel's size");
        Errno::Io.into()
    }

    /// False if `/proc` shows that none of these helpers sleeps on a lock, or if they have ended.
    fn is_any_helper_blocked(&self, thread_ids: Vec<u32>) -> bool {
        let mut paths = thread_ids.into_iter().filter_map(|id| self.coherence.find_helper_path(id));
        paths.any(|path| !self.processes.is_unblocked(&path))
    }

    /// True if a helper that has lowered the size of `inode` can be waiting for a page or its write-back.
    pub fn is_lowering_blocked(&self, inode: InodeId) -> bool {
        self.is_any_helper_blocked(self.access_size(inode, |kernel| {
            kernel.changes.lowering_threads.iter().map(|(id, _)| *id).collect()
        }))
    }

    /// The queue of a busy mount need not become empty.
    async fn wait_for_unread_requests(&self) {
        let requests = self.invalidator.get_device().wait_for_queued_requests();
        drop(self.client.get_runtime().run_with_timeout(STALL_TIMEOUT / 3, requests).await);
    }

    fn get_poll_interval(&self, start: Instant) -> Duration {
        let interval = (self.client.get_runtime().now() - start) / 4;
        interval.max(MIN_POLL_INTERVAL.get_value()).min(MAX_POLL_INTERVAL.get_value())
    }

    /// Fails after `request_timeout`. Succeeds if the kernel does not hold `inode`.
    pub async fn wait_until_size(
        &self,
        inode: InodeId,
        mut is_done: impl FnMut(&mut KernelSize) -> bool,
    ) -> Result<()> {
        if !self.access_size(inode, |kernel| !is_done(kernel)) {
            return Ok(());
        }
        let signal = self.get_size_signal(inode);
        let wait = Box::pin(async {
            loop {
                let change = signal.notified();
                if !self.access_size(inode, |kernel| !is_done(kernel)) {
                    return;
                }
                change.await;
            }
        });
        let result =
            self.client.get_runtime().run_with_timeout(self.get_request_timeout(), wait).await;
        result.map_err(|_| self.report_stall(inode))
    }

    /// Returns when the kernel has the present size of the open file `inode`, or a later one. `can_hold_lock`
    /// yields whether the caller can hold the inode lock unknown to the mount.
    pub async fn refresh_size(
        self: &Arc<Self>,
        inode: InodeId,
        goal: SizeGoal,
        can_hold_lock: impl Future<Output = bool>,
    ) -> Result<()> {
        let Some(size) = self.client.get_open_files().find_open_size(inode) else { return Ok(()) };
        let is_pending = |present_size: u64, has_skipped_lock: bool| {
            self.access_size(inode, |kernel| {
                let min_size = match goal {
                    _ if has_skipped_lock => {
                        kernel.padding_start.max(kernel.changes.unlocked_raise)
                    }
                    SizeGoal::Mapping => kernel.get_mappable_size().min(kernel.padding_start),
                    _ => kernel.padding_start,
                };
                min_size < size.min(present_size)
                    || goal == SizeGoal::Read
                        && kernel.max_size.max(kernel.changes.write_end) > present_size
            })
        };
        if !is_pending(size, false) {
            return Ok(());
        }
        Box::pin(async {
            let (can_hold_lock, signal) = (can_hold_lock.await, self.get_size_signal(inode));
            let count_failures =
                || self.access_size(inode, |kernel| kernel.changes.failed_resize_count);
            let (mut wait, failure_count) = (SizeWait::new(self, inode), count_failures());
            let (mut should_skip_lock, mut has_skipped_lock) = (false, false);
            loop {
                let change = signal.notified();
                if !self
                    .client
                    .get_open_files()
                    .find_open_size(inode)
                    .is_some_and(|size| is_pending(size, has_skipped_lock))
                {
                    return Ok(());
                }
                if count_failures() != failure_count {
                    return Err(Errno::Io.into());
                }
                if should_skip_lock {
                    self.start_resize(inode, true);
                    has_skipped_lock = true;
                }
                let state = wait.advance_wait(change, || false).await?;
                should_skip_lock =
                    state == LockState::Unavailable || state == LockState::Blocked && can_hold_lock;
            }
        })
        .await
    }

    /// Starts to change the kernel's size of `inode` to the client's. Returns false if that needs the inode
    /// lock, if another change is running, or if there is nothing to do.
    pub fn start_resize(self: &Arc<Self>, inode: InodeId, can_skip_lock: bool) -> bool {
        let Some(size) = self.client.get_open_files().find_open_size(inode) else { return false };
        let writer_count = self.client.get_open_files().count_writable_handles(inode);
        let start = self.access_size(inode, |kernel| {
            let changes = &mut kernel.changes;
            let (is_exclusive, can_lower, locked_page) =
                match changes.holder.map(|holder| holder.sharing) {
                    Some(LockSharing::None) => return None,
                    Some(LockSharing::Growth(locked_page)) => (true, false, locked_page),
                    Some(LockSharing::AnyResize) => (true, true, None),
                    None => {
                        let has_writer = writer_count > changes.opening_writer_count;
                        (!has_writer && changes.reply.is_none(), true, None)
                    }
                };
            let is_needed = kernel.padding_start < size || can_lower && size < kernel.max_size;
            if changes.is_resize_exclusive.is_some()
                || !is_needed
                || !is_exclusive && !can_skip_lock
            {
                return None;
            }
            changes.is_resize_exclusive = Some(is_exclusive);
            // Such a reply can have undone the last notification.
            if changes.reply.is_some_and(|reply| reply.is_exact) {
                changes.unlocked_raise = 0;
            }
            let request_id = changes.holder.map(|holder| holder.request_id);
            Some((Resize { inode, request_id, locked_page }, can_lower))
        });
        let Some((resize, can_lower)) = start else { return false };
        // An OPEN adds its handle before it looks for a resize, so one of them sees the other.
        if resize.request_id.is_none()
            && self.client.get_open_files().count_writable_handles(inode) > writer_count
        {
            self.update_size(inode, |kernel| kernel.changes.is_resize_exclusive = None);
            return false;
        }
        let adapter = self.clone();
        self.client.get_runtime().spawn(async move {
            let result = async {
                if can_lower {
                    adapter.lower_size(inode).await?;
                }
                let size = adapter.client.get_open_files().find_open_size(inode);
                adapter.raise_size(resize, size.unwrap_or(0)).await
            };
            let result = result.await;
            if let Err(error) = &result {
                tracing::warn!(%inode, %error, "cannot give the kernel the size of a file");
                adapter.client.get_runtime().sleep(MAX_POLL_INTERVAL.get_value()).await;
            }
            adapter.update_size(inode, |kernel| {
                kernel.changes.is_resize_exclusive = None;
                kernel.changes.failed_resize_count += u64::from(result.is_err());
            });
        });
        true
    }

    /// Call in a request that holds the inode lock. A helper that lowers the size without it can wait for
    /// the caller's page, or for a write-back that a truncation suspends.
    pub async fn wait_for_unlocked_resize(&self, inode: InodeId) -> Result<()> {
        let has_ended = |kernel: &mut KernelSize| kernel.changes.is_resize_exclusive != Some(false);
        if !self.access_size(inode, |kernel| !has_ended(kernel)) {
            return Ok(());
        }
        let (runtime, mut wait) =
            (self.client.get_runtime(), Box::pin(self.wait_until_size(inode, has_ended)));
        let mut unblocked_time = runtime.now();
        while runtime.now() - unblocked_time < STALL_TIMEOUT {
            match runtime.run_with_timeout(MAX_POLL_INTERVAL.get_value(), &mut wait).await {
                Ok(result) => return result,
                Err(_) if self.is_lowering_blocked(inode) => {}
                Err(_) => unblocked_time = runtime.now(),
            }
        }
        Err(Error::Timeout)
    }

    /// Runs `change` as `resize`, whose request changes the size itself. Does nothing if that has been answered.
    pub async fn run_own_resize(
        &self,
        resize: Resize,
        change: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (inode, request_id) = (resize.inode, resize.request_id.unwrap_or_default());
        self.wait_for_unlocked_resize(inode).await?;
        let mut has_lock = false;
        self.wait_until_size(inode, |kernel| {
            kernel.set_sharing(request_id, LockSharing::None);
            has_lock = kernel.is_lock_holder(request_id);
            !has_lock
                || kernel.changes.is_resize_exclusive.is_none() && {
                    kernel.changes.is_resize_exclusive = Some(true);
                    true
                }
        })
        .await?;
        if !has_lock {
            return Ok(());
        }
        scopeguard::defer!(
            self.update_size(inode, |kernel| kernel.changes.is_resize_exclusive = None)
        );
        change.await
    }

    /// Raises the kernel's size to `size`, unless it is larger.
    pub async fn raise_size(self: &Arc<Self>, resize: Resize, size: u64) -> Result<()> {
        let inode = resize.inode;
        self.client.get_open_files().record_kernel_size(inode, size);
        let Some((padded_range, is_unique)) = self.update_size(inode, |kernel| {
            (kernel.padding_start < size).then(|| {
                let previous = (kernel.padding_start..kernel.max_size, kernel.max_size < size);
                kernel.max_size = kernel.max_size.max(size);
                kernel.changes.raised_sizes.push(size);
                kernel.record_change();
                previous
            })
        }) else {
            return Ok(());
        };
        // Without the inode lock, the request of its holder can keep the page from being dropped.
        let has_holder = |kernel: &mut KernelSize| {
            kernel.changes.is_resize_exclusive == Some(false) && kernel.changes.holder.is_some()
        };
        let holder_request = pin!(self.wait_until_size(inode, has_holder));
        match select(pin!(self.drop_padding(resize, padded_range)), holder_request).await {
            Either::Left((Ok(()), _)) => {}
            Either::Left((result, _)) | Either::Right((result, _)) => {
                self.update_size(inode, |kernel| {
                    remove_size(&mut kernel.changes.raised_sizes, size)
                });
                return result;
            }
        }
        let has_size = self.update_size(inode, |kernel| {
            let has_size = size <= kernel.min_size;
            if has_size {
                remove_size(&mut kernel.changes.raised_sizes, size);
            }
            has_size
        });
        if !has_size {
            self.notify_size(inode, size, is_unique).await?;
        }
        self.update_size(inode, |kernel| {
            // Otherwise a call that has read the previous size can still zero the new bytes.
            if kernel.changes.is_resize_exclusive == Some(true)
                && resize.request_id.is_none_or(|id| kernel.is_lock_holder(id))
            {
                kernel.padding_start = size;
            } else {
                kernel.changes.unlocked_raise = size;
            }
        });
        Ok(())
    }

    /// Returns when the kernel has at least `size`, which the caller has added to `raised_sizes`. The
    /// notification sets it, and then waits for the last page. `is_unique` means that nothing else sets it.
    pub async fn notify_size(
        self: &Arc<Self>,
        inode: InodeId,
        size: u64,
        is_unique: bool,
    ) -> Result<()> {
        let (adapter, runtime) = (self.clone(), self.client.get_runtime());
        let record_end = {
            let (adapter, once) = (self.clone(), Arc::new(OnceLock::new()));
            move || {
                if once.set(()).is_ok() {
                    adapter.update_size(inode, |kernel| {
                        remove_size(&mut kernel.changes.raised_sizes, size);
                        kernel.changes.version += 1;
                        if kernel.changes.reply.is_none_or(|reply| !reply.is_exact) {
                            kernel.min_size = kernel.min_size.max(size);
                        }
                    })
                }
            }
        };
        let end_notification = record_end.clone();
        let notification = async move {
            let result = adapter.invalidator.raise_size(inode, size).await;
            end_notification();
            result
        };
        let (notification, result) = notification.remote_handle();
        let mut result = scopeguard::guard(result, futures::future::RemoteHandle::forget);
        runtime.poll_then_spawn(notification);
        let start = runtime.now();
        while runtime.now() - start < self.get_request_timeout() {
            if let Ok(result) =
                runtime.run_with_timeout(self.get_poll_interval(start), &mut *result).await
            {
                return Ok(result?);
            }
            if self.observe_size(inode).await >= Some(size) {
                // Otherwise only its end shows that it cannot raise the size again.
                if is_unique {
                    record_end();
                }
                return Ok(());
            }
        }
        Err(Error::Timeout)
    }

    /// Returns when no notification can raise the kernel's size beyond `size`. One can wait for the page of a
    /// READ, so a truncation calls this before the file shrinks.
    pub async fn wait_for_notifications(&self, inode: InodeId, size: u64) -> Result<()> {
        let have_ended = |kernel: &mut KernelSize| {
            kernel.changes.raised_sizes.iter().all(|other| *other <= size)
        };
        self.wait_until_size(inode, have_ended).await
    }

    /// Returns when no page is padded from an offset in `range`, which includes its end, and when no
    /// reader holds such a page any more.
    pub async fn drop_padding(&self, resize: Resize, range: Range<u64>) -> Result<()> {
        let (inode, page_size) = (resize.inode, rustix::param::page_size() as u64);
        let pages = range.start - range.start % page_size
            ..range.end.min(i64::MAX as u64).next_multiple_of(page_size);
        let invalidation = async {
            let offset =
                resize.locked_page.filter(|offset| pages.contains(offset)).unwrap_or(pages.end);
            for part in [pages.start..offset, offset.saturating_add(page_size)..pages.end] {
                self.drop_loaded_pages(inode, part).await?;
            }
            if offset < pages.end
                && (!range.is_empty() || self.client.get_open_files().can_have_padded_page(inode))
            {
                let invalidation =
                    self.drop_locked_page(inode, offset.max(range.start)..offset + page_size);
                let skip = self.skip_waiting_load(inode, offset..offset + page_size);
                let skip = skip.map(|result| result.map(drop));
                select(pin!(skip), pin!(invalidation)).await.factor_first().0?;
            }
            Ok(())
        };
        let (runtime, timeout) = (self.client.get_runtime(), self.get_request_timeout());
        let wait_for_threads =
            |ids| runtime.run_with_timeout(timeout, self.processes.wait_for_progress(runtime, ids));
        self.client.get_open_files().drop_padded_page(inode, invalidation, wait_for_threads).await
    }

    /// Drops `pages`, except those of the READs that wait for the size. Such a page has no bytes yet.
    pub async fn drop_loaded_pages(&self, inode: InodeId, pages: Range<u64>) -> Result<()> {
        let mut parts = vec![pages];
        while let Some(part) = parts.pop() {
            if part.is_empty() {
                continue;
            }
            let skip = self.skip_waiting_load(inode, part.clone());
            let invalidation = self.invalidator.drop_page_range(inode, part.clone());
            let load = match select(pin!(skip), pin!(invalidation)).await {
                Either::Left((result, _)) => result?,
                Either::Right((result, _)) => result.map(|()| None)?,
            };
            parts.extend(
                load.into_iter().flat_map(|load| [part.start..load.start, load.end..part.end]),
            );
        }
        Ok(())
    }

    /// Waits for a READ in `range` that waits for the size, and returns its pages.
    async fn skip_waiting_load(
        &self,
        inode: InodeId,
        range: Range<u64>,
    ) -> Result<Option<Range<u64>>> {
        let (change_count, mut pages) =
            (self.client.get_open_files().get_change_count(inode), None);
        let has_skipped = |kernel: &mut KernelSize| {
            pages = kernel.changes.waiting_loads.skip_load(&range, change_count);
            pages.is_some()
        };
        self.wait_until_size(inode, has_skipped).await?;
        Ok(pages)
    }

    /// Drops the page of `range`, in which a pending cached write ends. The writer keeps that page locked if it
    /// is not loaded. Once the invalidation is seen to sleep for no write-back, the bytes count as doubtful
    /// instead. Fails if neither happens within `request_timeout`.
    pub async fn drop_locked_page(&self, inode: InodeId, range: Range<u64>) -> Result<()> {
        let (runtime, thread_path) =
            (self.client.get_runtime(), Arc::<OnceLock<String>>::default());
        let invalidation =
            self.invalidator.drop_observed_page(inode, range.start, thread_path.clone());
        let wait_for_deadlock = async {
            let mut was_blocked = false;
            loop {
                runtime.sleep(LOCKED_PAGE_POLL_INTERVAL.get_value()).await;
                self.invalidator.get_device().wait_for_queued_requests().await;
                let writes = self
                    .pending_requests
                    .list_requests(|request| matches!(request, (Opcode::Write, id) if id == inode));
                let is_blocked = writes.len() <= 1
                    && thread_path.get().is_some_and(|path| self.processes.is_blocked(path));
                if std::mem::replace(&mut was_blocked, is_blocked) && is_blocked {
                    self.client.get_open_files().record_doubtful_range(inode, range);
                    return Ok(());
                }
            }
        };
        let (invalidation, wait_for_deadlock) = (pin!(invalidation), pin!(wait_for_deadlock));
        let first = select(invalidation, wait_for_deadlock);
        let result = runtime.run_with_timeout(self.get_request_timeout(), first).await;
        Ok(result.map_err(|_| self.report_stall(inode))?.factor_first().0?)
    }

    /// Reads the size in the kernel's inode. `None` if the mount has no helpers.
    pub async fn observe_size(&self, inode: InodeId) -> Option<u64> {
        let start = self.access_size(inode, |kernel| kernel.get_pending_sizes());
        let size = Arc::new(OnceLock::new());
        let action = HelperAction::ReadSize(size.clone());
        drop(self.coherence.start_file_action(inode.into(), action).await);
        let (size, ctime) = *size.get()?;
        self.update_size(inode, |kernel| kernel.record_observation(start, size, ctime));
        Some(size)
    }

    /// Returns when the kernel's size does not exceed the client's. It keeps trying only under the inode lock.
    async fn lower_size(self: &Arc<Self>, inode: InodeId) -> Result<()> {
        let has_shrunk = || {
            let size = self.client.get_open_files().find_open_size(inode).unwrap_or(u64::MAX);
            self.access_size(inode, |kernel| size < kernel.max_size)
        };
        let (runtime, is_mappable) =
            (self.client.get_runtime(), self.client.get_open_files().is_mappable(inode));
        if !has_shrunk() {
            return Ok(());
        }
        // The kernel now ignores the replies from before the file was open.
        self.invalidator.drop_attributes(inode)?;
        if is_mappable {
            // A page that is loaded meanwhile cannot take a store to another mount's append. The lease delays that.
            drop(Box::pin(self.client.get_open_files().lease_file_data(inode)).await);
        }
        self.access_size(inode, |kernel| kernel.changes.is_lowering = true);
        scopeguard::defer!(self.update_size(inode, |kernel| kernel.changes.is_lowering = false));
        let (start, mut attempt_count) = (runtime.now(), 0);
        loop {
            let mut helpers =
                self.access_size(inode, |kernel| kernel.changes.lowering_threads.clone());
            helpers.retain(|(id, _)| self.coherence.is_helper(*id));
            let has_zeroing_helper = !helpers.is_empty();
            self.update_size(inode, |kernel| kernel.changes.lowering_threads = helpers);
            // Also if the file has grown again, so that the next notification starts from a known size.
            if self.observe_size(inode).await.is_none() && has_shrunk() && !has_zeroing_helper {
                return self.lower_size_without_helper(inode, is_mappable);
            }
            // A holder of the inode lock can raise the size again, or make the kernel ignore the reply.
            let can_retry = runtime.now() - start < self.get_request_timeout()
                && self.access_size(inode, |kernel| {
                    kernel.changes.is_resize_exclusive == Some(true)
                        || kernel.changes.holder.is_none() && attempt_count < MAX_UNLOCKED_ATTEMPTS
                });
            let should_lower = can_retry && has_shrunk();
            if !should_lower && !has_zeroing_helper {
                return Ok(());
            }
            if attempt_count > 0 || !should_lower {
                runtime.sleep(self.get_poll_interval(start)).await;
            }
            if should_lower {
                attempt_count += 1;
                self.send_lowering_helper(inode).await;
            }
        }
    }

    /// Returns when the helper has ended, or has had a short time for that since its reply. It can wait for
    /// the page of a READ, which needs another helper if the file has shrunk again.
    async fn send_lowering_helper(&self, inode: InodeId) {
        let thread_count = self.update_size(inode, |kernel| {
            kernel.changes.can_lower = true;
            kernel.changes.lowering_threads.len()
        });
        scopeguard::defer!(self.access_size(inode, |kernel| kernel.changes.can_lower = false));
        let call = self.coherence.start_file_action(inode.into(), HelperAction::RefreshPermissions);
        let reply = async {
            let has_reply =
                |kernel: &mut KernelSize| kernel.changes.lowering_threads.len() > thread_count;
            drop(self.wait_until_size(inode, has_reply).await);
            self.client.get_runtime().sleep(MIN_POLL_INTERVAL.get_value()).await;
        };
        select(call, pin!(reply)).await;
    }

    /// Nothing shows a mount that has left its mountpoint whether the kernel has taken a size. It relies only
    /// on a reply from before the open, unless that can zero a write or a store.
    fn lower_size_without_helper(&self, inode: InodeId, is_mappable: bool) -> Result<()> {
        let size = self.client.get_open_files().find_open_size(inode);
        let is_lowered = self.update_size(inode, |kernel| {
            let size = size.filter(|_| !is_mappable && size == kernel.changes.size_before_open);
            let Some(size) = size else { return false };
            kernel.include_size(size);
            kernel.max_size = size;
            true
        });
        if is_lowered {
            return Ok(());
        }
        Err(Error::Unavailable(format!(
            "inode {inode} has shrunk, and no helper thread reaches it through the mountpoint"
        )))
    }
}
