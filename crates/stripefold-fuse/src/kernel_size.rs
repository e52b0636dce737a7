//! Lowers the kernel's size of a file that has shrunk.
//!
//! No notification does that, and the kernel ignores the size in a reply that a write, a notification or
//! another reply has overtaken. It then takes the padding of a short READ for data. So a request that
//! depends on the size is answered only after a helper has seen it in the kernel's inode.
//!
//! At a smaller size the kernel zeroes the rest of the last page, even if a write has just filled it and
//! its WRITE is still queued. Only a SETATTR holds the inode lock for that, so other replies may not
//! lower the size of a file with cached writes.

use std::io::ErrorKind;
use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, Shared, select};
use serde::{Deserialize, Serialize};
use stripefold_client::{AttributeReply, FileHandle};
use stripefold_coherence::HelperAction;
use stripefold_platform::{BoxFuture, Instant};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Inode, InodeId, Result};

use crate::adapter::Adapter;
use crate::admission::Gate;
use crate::dispatch::Caller;
use crate::file_data::WriteRequest;
use crate::lowering_replies::LoweringReply;
use crate::size_replies::SizeReply;

/// A helper can wait for an inode or page lock that the waiting request holds.
const REFRESH_TIMEOUT: Tunable = Tunable::from_millis(10);
const MAX_GETATTR_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_RETRY_DELAY: Tunable = Tunable::from_millis(1);
/// Each further attempt needs another change of the size.
pub const MAX_LOAD_ATTEMPTS: usize = 100;
/// The thread that is about to raise the size can wait for the page of a READ that waits for it.
const PENDING_SIZE_TIMEOUT: Duration = Duration::from_millis(500);
/// The same for an append that is not answered yet, which then drops the pages again.
const PENDING_REPLY_TIMEOUT: Tunable = Tunable::from_millis(5);
/// A SETATTR that waits this long for the inode lock is taken to wait for a hidden caller's `SEEK_END`.
const INODE_LOCK_TIMEOUT: Duration = Duration::from_millis(250);
/// Limits the delay of calls after a restart while a shard is unavailable.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(2);
/// A short READ that has waited this long is taken to block the holder of the inode lock.
const BLOCKED_LOAD_TIMEOUT: Duration = Duration::from_millis(100);
/// A short READ that has waited this long is taken to block a call during which no GETATTR lowers the size.
const STALLED_LOAD_TIMEOUT: Duration = Duration::from_millis(1500);

/// A size that the kernel will take whatever has overtaken it, and the end of the wait for that.
type PendingSize = Option<(u64, Instant)>;

/// What is known of the kernel's size of a regular file.
#[derive(Clone, Serialize, Deserialize)]
pub struct KernelSize {
    /// The kernel's size is at most this, even after it has applied all replies so far.
    max_size: u64,
    /// The largest size that it has been given since a helper began to read its size.
    #[serde(skip)]
    recent_size: u64,
    /// The size that a helper has read last, or that a GETATTR can have lowered it to since.
    #[serde(skip)]
    observed_size: u64,
    /// That of an append or a helper's SETATTR. Both hold the inode lock until it is applied.
    #[serde(skip)]
    pending_reply: PendingSize,
    #[serde(skip)]
    pending_notification: PendingSize,
    /// The helper whose SETATTR was answered last.
    #[serde(skip)]
    setattr_thread: Option<u32>,
    /// The range of the unanswered WRITE through the page cache, unless it is an append.
    #[serde(skip)]
    pub cached_write: Option<Range<u64>>,
    #[serde(skip)]
    pub size_reply: Option<Arc<SizeReply>>,
    #[serde(skip)]
    pub lowering_replies: Vec<LoweringReply>,
    /// Locked while a READ waits for the helper of [`Adapter::confirm_loaded_pages`].
    #[serde(skip)]
    pub is_gap_helper_blocked: Weak<tokio::sync::Mutex<bool>>,
    #[serde(skip)]
    lowering: Lowering,
    /// Exists while the size is being lowered.
    #[serde(skip)]
    lock: Weak<tokio::sync::Mutex<()>>,
}

/// Who waits for a smaller size, and how the kernel may get it.
#[derive(Clone, Default)]
struct Lowering {
    /// Exists during a request that holds the inode lock, and is no cached write.
    lock_holder: Weak<()>,
    /// Exists while a short READ waits. A cached write can then hold the inode lock and wait for its page.
    blocked_loads: Weak<()>,
    /// Exists while such a READ has no other way to end.
    stalled_loads: Weak<()>,
    /// Each size that a GETATTR has set for a stalled READ, until no write can have overlapped its reply.
    unlocked_sizes: Vec<u64>,
    /// That of the last READ that has failed because the size could not be lowered.
    refused_offset: Option<u64>,
    has_direct_appends: bool,
    /// A truncation since the last SETATTR of a helper can have outdated `observed_size`.
    has_truncation: bool,
    /// Exists during a SETATTR with a size.
    truncation: Weak<()>,
    can_use_getattr: bool,
    /// Only the reply to a helper is sent under the lease of the file's data.
    requires_helper: bool,
    /// The helpers whose GETATTR can still be lowering the size.
    getattr_threads: Vec<u32>,
}

/// Returns the value of `weak`, after creating it if it has none.
pub fn upgrade_or_create<T: Default>(weak: &mut Weak<T>) -> Arc<T> {
    let value = weak.upgrade().unwrap_or_default();
    *weak = Arc::downgrade(&value);
    value
}

impl KernelSize {
    pub fn new(max_size: u64) -> Self {
        let (recent_size, observed_size, pending_reply, pending_notification) = Default::default();
        let (setattr_thread, lowering, lock) = Default::default();
        Self {
            max_size,
            recent_size,
            observed_size,
            pending_reply,
            pending_notification,
            setattr_thread,
            cached_write: None,
            size_reply: None,
            lowering_replies: Vec::new(),
            is_gap_helper_blocked: Weak::new(),
            lowering,
            lock,
        }
    }

    fn record_observation(&mut self, size: u64, now: Instant) {
        (self.observed_size, self.max_size) = (size, size.max(self.recent_size));
        for pending in [&mut self.pending_reply, &mut self.pending_notification] {
            pending.take_if(|(pending_size, deadline)| *pending_size == size || *deadline <= now);
            self.max_size = self.max_size.max(pending.map_or(0, |(size, _)| size));
        }
    }
}

impl Default for KernelSize {
    fn default() -> Self {
        Self::new(u64::MAX)
    }
}

impl Adapter {
    /// Returns the default if the kernel does not hold `inode`.
    pub fn access_size<T: Default>(
        &self,
        inode: InodeId,
        access: impl FnOnce(&mut KernelSize) -> T,
    ) -> T {
        let mut records = self.kernel_permissions.0.lock();
        records.get_mut(&inode.into()).map(|record| access(&mut record.size)).unwrap_or_default()
    }

    /// The kernel keeps its pages during a restart, but their leases end. Calls, and with them the reply to
    /// `restart-mount`, wait for new ones. Call it before the first request.
    pub fn lease_adopted_pages(self: &Arc<Self>) {
        let (adapter, inodes) = (self.clone(), self.client.list_mappable_files());
        if inodes.is_empty() {
            return;
        }
        let gate = self.invalidator.get_admission().close_gate(Gate::Calls).now_or_never();
        self.client.get_runtime().spawn(async move {
            let runtime = adapter.client.get_runtime();
            // The periodic check continues after a timeout.
            drop(runtime.run_with_timeout(ADOPTION_TIMEOUT, adapter.poll_files(inodes)).await);
            drop(gate);
        });
    }

    /// Call before a reply or notification from which the kernel can take `size`.
    pub fn record_size(&self, inode: InodeId, size: u64) {
        self.access_size(inode, |kernel| {
            kernel.max_size = kernel.max_size.max(size);
            kernel.recent_size = kernel.recent_size.max(size);
        });
    }

    /// Call for a request that holds the inode lock.
    pub fn end_pending_reply(&self, inode: InodeId) {
        self.access_size(inode, |kernel| kernel.pending_reply = None);
    }

    /// Keep the result during a SETATTR with a size.
    pub fn record_truncation(&self, inode: InodeId) -> Arc<()> {
        self.access_size(inode, |kernel| {
            kernel.lowering.has_truncation = true;
            upgrade_or_create(&mut kernel.lowering.truncation)
        })
    }

    pub fn is_truncating(&self, inode: InodeId) -> bool {
        self.access_size(inode, |kernel| kernel.lowering.truncation.strong_count() > 0)
    }

    /// The reply to the SETATTR of the helper `caller`.
    pub async fn answer_helper_setattr(
        self: &Arc<Self>,
        caller: Caller,
        inode: InodeId,
    ) -> Result<AttributeReply> {
        self.end_pending_reply(inode);
        self.lease_reply_size(caller.thread_id, inode).await;
        let attributes = self.client.get_attributes(inode).await?;
        self.prepare_attribute_reply(caller, &attributes.inode).await;
        self.access_size(inode, |kernel| kernel.setattr_thread = Some(caller.thread_id));
        let attributes = self.client.get_open_attributes(inode).unwrap_or(attributes);
        // At a larger size the helper would zero the page from the old one, even after a notification.
        let has_truncation =
            self.access_size(inode, |kernel| std::mem::take(&mut kernel.lowering.has_truncation));
        if self.can_expose_padding(&attributes.inode)
            || has_truncation
                && self
                    .client
                    .find_padding(inode)
                    .is_some_and(|start| start < attributes.inode.size)
            || !self.record_lowering_reply(caller.thread_id, inode, attributes.inode.size)
        {
            return Err(Errno::WouldBlock.into());
        }
        let pending =
            (attributes.inode.size, self.client.get_runtime().now() + PENDING_SIZE_TIMEOUT);
        self.access_size(inode, |kernel| kernel.pending_reply = Some(pending));
        Ok(attributes)
    }

    /// True if a helper's reply with `inode` can raise the size, instead of lowering it, over padding.
    pub fn can_expose_padding(&self, inode: &Inode) -> bool {
        self.client.find_padding(inode.id).is_some_and(|start| start < inode.size)
            && (!self.is_lowering_size(inode.id)
                || self.access_size(inode.id, |kernel| kernel.observed_size < inode.size))
    }

    /// Raises the kernel's size to `size`.
    pub async fn notify_size(&self, inode: InodeId, size: u64) -> Result<()> {
        let deadline = self.client.get_runtime().now() + PENDING_SIZE_TIMEOUT;
        self.access_size(inode, |kernel| kernel.pending_notification = Some((size, deadline)));
        self.record_size(inode, size);
        let result = self.invalidator.raise_size(inode, size).await;
        // The size can have been read in between.
        self.record_size(inode, size);
        self.access_size(inode, |kernel| {
            kernel.pending_notification.take_if(|pending| *pending == (size, deadline))
        });
        Ok(result?)
    }

    /// True if a truncation to `size` changes no page of a file that can be mapped. A partial last page
    /// that the kernel has filled must be dropped, since it can have stores beyond the end.
    pub fn can_grow_in_place(&self, inode: InodeId, size: u64) -> bool {
        self.client.has_mapped_pages(inode)
            && self.client.find_open_size(inode).is_some_and(|old_size| {
                let partial_length = old_size % rustix::param::page_size() as u64;
                old_size < size
                    && (partial_length == 0
                        || !self.client.has_mapped_pages_from(inode, old_size - partial_length))
                    && self.client.find_padding(inode) == Some(old_size)
            })
    }

    /// At a new size in the reply to a truncation, the kernel would drop all pages, even those that a
    /// direct read is filling. The notification can queue behind others that wait for that reply.
    pub async fn grow_in_place(self: &Arc<Self>, inode: InodeId, size: u64) {
        let (adapter, (sender, receiver)) = (self.clone(), futures::channel::oneshot::channel());
        let runtime = self.client.get_runtime();
        runtime.spawn(async move { drop(sender.send(adapter.notify_size(inode, size).await)) });
        drop(runtime.run_with_timeout(PENDING_SIZE_TIMEOUT, receiver).await);
    }

    /// Drops the pages in `range`, which include the padded one, and waits for their readers.
    pub async fn drop_padding(&self, inode: InodeId, range: Range<u64>) -> Result<u64> {
        let runtime = self.client.get_runtime();
        let wait_for_threads = |ids| self.processes.wait_for_progress(runtime, ids);
        let invalidation = self.invalidator.drop_page_range(inode, range);
        self.client.drop_padding(inode, invalidation, wait_for_threads).await
    }

    /// The kernel applies such a reply even after a notification has raised the size.
    pub async fn wait_for_helper_setattr(&self, inode: InodeId) {
        let thread_id = self.access_size(inode, |kernel| kernel.setattr_thread);
        while thread_id.is_some_and(|id| self.coherence.is_helper(id)) {
            self.client.get_runtime().sleep(MIN_RETRY_DELAY.get_value()).await;
        }
        self.access_size(inode, |kernel| {
            kernel.setattr_thread.take_if(|id| Some(*id) == thread_id)
        });
    }

    pub fn is_lowering_size(&self, inode: InodeId) -> bool {
        self.access_size(inode, |kernel| kernel.lock.strong_count() > 0)
    }

    fn get_max_size(&self, inode: InodeId) -> u64 {
        self.access_size(inode, |kernel| kernel.max_size)
    }

    pub fn has_shrunk(&self, inode: InodeId) -> bool {
        let max_size = self.get_max_size(inode);
        self.client.find_open_size(inode).is_some_and(|size| size < max_size)
    }

    /// Keep the result during a request that holds the lock of `inode`, and is no cached write.
    pub fn record_lock_holder(&self, inode: InodeId) -> Arc<()> {
        self.access_size(inode, |kernel| upgrade_or_create(&mut kernel.lowering.lock_holder))
    }

    /// True if a reply to `caller` with `inode` can make the kernel zero the bytes of a cached write. A
    /// helper then lowers the size.
    pub fn can_zero_write(self: &Arc<Self>, caller: Caller, inode: &Inode) -> bool {
        let id = inode.id;
        if inode.size >= self.get_max_size(id) || !self.client.is_mappable(id) {
            return false;
        }
        if !self.is_lowering_size(id) {
            self.start_lowering_size(id);
            return true;
        }
        let is_helper = self.coherence.is_refreshing_helper(caller.thread_id);
        let is_allowed = self.access_size(id, |kernel| {
            // At a page boundary the kernel only removes pages, which leaves a WRITE intact.
            kernel.lowering.can_use_getattr && (is_helper || !kernel.lowering.requires_helper)
                || is_helper
                    && kernel.lowering.blocked_loads.strong_count() > 0
                    && inode.size.is_multiple_of(rustix::param::page_size() as u64)
        }) || is_helper
            && self.begin_unlocked_lowering(caller.thread_id, id, inode.size);
        if is_allowed && is_helper {
            self.access_size(id, |kernel| kernel.lowering.getattr_threads.push(caller.thread_id));
        }
        if !is_allowed || !self.record_lowering_reply(caller.thread_id, id, inode.size) {
            return true;
        }
        // A SETATTR with a larger size would no longer lower it.
        self.access_size(id, |kernel| kernel.observed_size = kernel.observed_size.min(inode.size));
        false
    }

    /// Returns true if the helper `thread_id` may lower the size to end a stalled READ. Nothing shows whether
    /// the write that waits for its page is direct, so [`Self::check_cached_write`] covers the other case.
    fn begin_unlocked_lowering(
        self: &Arc<Self>,
        thread_id: u32,
        inode: InodeId,
        size: u64,
    ) -> bool {
        let stalled_loads = self.access_size(inode, |kernel| kernel.lowering.stalled_loads.clone());
        if stalled_loads.strong_count() == 0 {
            return false;
        }
        self.access_size(inode, |kernel| kernel.lowering.unlocked_sizes.push(size));
        let adapter = self.clone();
        self.client.get_runtime().spawn(async move {
            while adapter.coherence.is_helper(thread_id) {
                adapter.client.get_runtime().sleep(MIN_RETRY_DELAY.get_value()).await;
            }
            // A helper that has applied the size waits for the READ's page.
            if stalled_loads.strong_count() == 0 {
                drop(
                    adapter
                        .coherence
                        .start_file_action(inode.into(), HelperAction::LockInode)
                        .await,
                );
            }
            adapter.access_size(inode, |kernel| {
                kernel.lowering.unlocked_sizes.extract_if(.., |other| *other == size).next()
            });
        });
        true
    }

    /// Fails if the kernel can have zeroed a part of `data`, a cached write at `offset`.
    pub async fn check_cached_write(&self, inode: InodeId, offset: u64, data: &[u8]) -> Result<()> {
        let find_size =
            |kernel: &mut KernelSize| kernel.lowering.unlocked_sizes.iter().copied().min();
        let Some(size) = self.access_size(inode, find_size) else { return Ok(()) };
        if data.get(size.saturating_sub(offset) as usize..).is_some_and(|tail| tail.contains(&0)) {
            return Err(Errno::Io.into());
        }
        // The helper must zero the page before the write raises the size, but can wait for the writer's page.
        let wait = self.wait_for_helper_getattrs(inode);
        drop(Box::pin(self.client.get_runtime().run_with_timeout(INODE_LOCK_TIMEOUT, wait)).await);
        Ok(())
    }

    /// The write that follows a `SEEK_END` must not meet a helper that is still zeroing the last page.
    pub async fn wait_for_helper_getattrs(&self, inode: InodeId) {
        let list_threads = |kernel: &mut KernelSize| kernel.lowering.getattr_threads.clone();
        for id in self.access_size(inode, list_threads) {
            while self.coherence.is_helper(id) {
                self.client.get_runtime().sleep(MIN_RETRY_DELAY.get_value()).await;
            }
            self.access_size(inode, |kernel| {
                kernel.lowering.getattr_threads.retain(|other| *other != id)
            });
        }
    }

    fn start_lowering_size(self: &Arc<Self>, inode: InodeId) {
        let adapter = self.clone();
        self.client.get_runtime().spawn(async move { drop(adapter.lower_size(inode).await) });
    }

    /// A READ of pages. It is short only if the kernel's size ends there too.
    pub async fn load_pages(
        self: &Arc<Self>,
        thread_id: u32,
        (inode, handle): (InodeId, FileHandle),
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        let mut can_raise_size = self.client.is_mappable(inode);
        for _ in 0..MAX_LOAD_ATTEMPTS {
            let data = self.client.load_pages(thread_id, handle, offset, length).await?;
            let pages = offset..offset + length as u64;
            if can_raise_size
                && let Some(growth) = self.client.find_growth(inode)
                && growth.start < pages.end
            {
                can_raise_size = false;
                // All hidden callers have the id 0.
                if thread_id != 0 {
                    self.confirm_lowering_replies(thread_id, inode);
                }
                Box::pin(self.raise_size_during_load(inode, pages, growth)).await;
                continue;
            }
            if data.len() == length || offset + data.len() as u64 >= self.get_max_size(inode) {
                return Ok(data);
            }
            let _blocked_load = self
                .access_size(inode, |kernel| upgrade_or_create(&mut kernel.lowering.blocked_loads));
            let resolution = Box::pin(self.resolve_blocked_load((inode, handle), offset, length));
            match select(pin!(self.lower_size(inode)), resolution).await {
                Either::Left((result, _)) => result?,
                Either::Right((result, _)) => return result,
            }
        }
        Err(Errno::Io.into())
    }

    /// Nothing lowers the size while a truncation or an extending write waits for a page of a short READ.
    /// That READ then gets the bytes from before the file shrank. Without those, readahead fails, which
    /// the kernel repeats for single pages.
    async fn resolve_blocked_load(
        &self,
        (inode, handle): (InodeId, FileHandle),
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        let (start, mut stalled_load) = (self.client.get_runtime().now(), None);
        let has_cached_writes = self.client.can_have_cached_writes(inode);
        let has_direct_writes = self.client.can_have_direct_writes(inode);
        loop {
            self.client.get_runtime().sleep(BLOCKED_LOAD_TIMEOUT).await;
            let (range, size) = (offset..offset + length as u64, self.get_max_size(inode));
            let has_timed_out = self.client.get_runtime().now() - start >= STALLED_LOAD_TIMEOUT;
            let needs_outdated_pages = has_cached_writes && !has_direct_writes
                || self.find_size_reply(inode).is_some()
                || has_timed_out;
            // A direct append raises the size again, so even a read after the truncation would get its old bytes.
            let has_appends = self.access_size(inode, |kernel| kernel.lowering.has_direct_appends);
            if (needs_outdated_pages || has_cached_writes && !has_appends)
                && let Some(data) =
                    self.client.load_outdated_pages(handle, range, size, needs_outdated_pages).await
            {
                return Ok(data);
            }
            // A kernel with large folios repeats the same range, and reports the second failure.
            let is_new = |kernel: &mut KernelSize| {
                kernel.lowering.refused_offset.replace(offset) != Some(offset)
            };
            if length > rustix::param::page_size() && self.access_size(inode, is_new) {
                return Err(Errno::WouldBlock.into());
            }
            if has_direct_writes || has_timed_out {
                stalled_load.get_or_insert_with(|| {
                    self.access_size(inode, |kernel| {
                        upgrade_or_create(&mut kernel.lowering.stalled_loads)
                    })
                });
            }
        }
    }

    /// The kernel derives the `end` of an append from its own size, and takes it as the new one after the
    /// reply, even if the file ends earlier. So from `drop_pages` until then, no READ may pad a page.
    pub async fn prepare_append_reply<F: Future<Output = Result<()>>>(
        self: &Arc<Self>,
        request: WriteRequest,
        end: u64,
        drop_pages: impl Fn() -> F,
    ) -> Result<()> {
        let (inode, runtime) = (request.inode, self.client.get_runtime());
        if request.is_direct() {
            self.access_size(inode, |kernel| kernel.lowering.has_direct_appends = true);
            // `fcntl` can clear `O_DIRECT`.
            if request.open_flags.0 & (libc::O_ACCMODE | libc::O_DIRECT) == libc::O_RDWR {
                self.client.record_direct_handle(request.handle)?;
            }
        }
        let replace_pending_reply = |timeout| {
            let pending = (end, runtime.now() + timeout);
            self.access_size(inode, |kernel| kernel.pending_reply.replace(pending))
        };
        for _ in 0..MAX_LOAD_ATTEMPTS {
            replace_pending_reply(PENDING_REPLY_TIMEOUT.get_value());
            self.record_size(inode, end);
            drop_pages().await?;
            // Otherwise a READ has stopped waiting. During a cached write it cannot lower the size.
            if replace_pending_reply(PENDING_SIZE_TIMEOUT).is_some()
                || !request.is_direct()
                || self.get_max_size(inode) == 0
            {
                break;
            }
            self.end_pending_reply(inode);
            runtime.sleep(MIN_RETRY_DELAY.get_value()).await;
        }
        self.record_size(inode, end);
        if self.client.find_open_size(inode) < Some(end) && !self.is_lowering_size(inode) {
            self.start_lowering_size(inode);
        }
        Ok(())
    }

    /// Returns when the kernel's size of the open file `inode` does not exceed the client's.
    pub async fn lower_size(&self, inode: InodeId) -> Result<()> {
        if !self.has_shrunk(inode) {
            return Ok(());
        }
        let lock = self.access_size(inode, |kernel| upgrade_or_create(&mut kernel.lock));
        let timeout = self.client.get_cluster().get_settings().request_timeout;
        let refresh = Box::pin(async {
            let _guard = lock.lock().await;
            self.refresh_size(inode).await;
            self.access_size(inode, |kernel| kernel.lowering.refused_offset = None);
        });
        self.client.get_runtime().run_with_timeout(timeout, refresh).await
    }

    async fn refresh_size(&self, inode: InodeId) {
        let (runtime, mut total_delay) = (self.client.get_runtime(), Duration::ZERO);
        let can_repeat = |end: std::io::Result<()>| {
            end.err().is_none_or(|error| error.kind() == ErrorKind::WouldBlock)
        };
        let start_action =
            |action| self.coherence.start_file_action(inode.into(), action).map(can_repeat);
        let mut setattr_call = None::<Shared<BoxFuture<'static, bool>>>;
        let (start, mut getattr_timeout) = (runtime.now(), REFRESH_TIMEOUT.get_value());
        scopeguard::defer!(self.access_size(inode, |kernel| {
            kernel.lowering.can_use_getattr = false;
            kernel.lowering_replies.retain(|reply| reply.is_helper);
        }));
        while self.is_kernel_size_larger(inode).await {
            // Writes can overtake each GETATTR, but no SETATTR, which takes the inode lock. While that
            // waits for the lock, the writes do too.
            let previous_result = setattr_call.clone().map(|call| call.now_or_never());
            let should_set_times = self.client.is_open_for_writing(inode)
                && matches!(previous_result, None | Some(Some(true)));
            let is_required =
                !self.client.can_have_cached_writes(inode) || previous_result == Some(Some(false));
            let should_send_getattr = self.access_size(inode, |kernel| {
                let lowering = &mut kernel.lowering;
                lowering.requires_helper = is_required
                    && lowering.lock_holder.strong_count() == 0
                    && runtime.now() - start < INODE_LOCK_TIMEOUT;
                lowering.can_use_getattr = is_required
                    || lowering.lock_holder.strong_count() > 0
                    || !should_set_times
                        && runtime.now() - start >= INODE_LOCK_TIMEOUT
                        && lowering.blocked_loads.strong_count() == 0;
                lowering.can_use_getattr || lowering.blocked_loads.strong_count() > 0
            });
            let call = match setattr_call.clone() {
                _ if should_set_times => {
                    let call = start_action(HelperAction::SetTimes).boxed().shared();
                    setattr_call.insert(call).clone().boxed()
                }
                Some(call) if !should_send_getattr => call.boxed(),
                _ => start_action(HelperAction::RefreshPermissions).boxed(),
            };
            // The next check makes the kernel ignore a pending GETATTR, which can take several round trips.
            let can_use_getattr = self.access_size(inode, |kernel| kernel.lowering.can_use_getattr);
            let timeout = match can_use_getattr && !should_set_times {
                true => getattr_timeout,
                false => REFRESH_TIMEOUT.get_value(),
            };
            if runtime.run_with_timeout(timeout, call).await.is_err() {
                getattr_timeout = getattr_timeout.max((timeout * 2).min(MAX_GETATTR_TIMEOUT));
            }
            if !self.is_kernel_size_larger(inode).await {
                return;
            }
            let delay = MIN_RETRY_DELAY.get_value().max(total_delay / 4);
            runtime.sleep(delay).await;
            total_delay += delay;
        }
    }

    async fn is_kernel_size_larger(&self, inode: InodeId) -> bool {
        if !self.has_shrunk(inode) {
            return false;
        }
        // Such a reply would raise the size again.
        if self.find_size_reply(inode).map(|reply| reply.min_size)
            > self.client.find_open_size(inode)
        {
            self.wait_for_size_reply(inode).await;
        }
        let setattr_thread = self.access_size(inode, |kernel| kernel.setattr_thread);
        let has_helper = setattr_thread.is_some_and(|id| self.coherence.is_helper(id));
        let has_writer = self.client.is_open_for_writing(inode);
        self.access_size(inode, |kernel| {
            kernel.recent_size = 0;
            kernel.pending_reply.take_if(|_| !has_writer && !has_helper);
        });
        let now = self.client.get_runtime().now();
        // The kernel now ignores the replies to its earlier requests.
        drop(self.invalidator.drop_attributes(inode));
        let size = Arc::new(OnceLock::<u64>::new());
        let action = HelperAction::ReadSize(size.clone());
        // A mount that has left its mountpoint has no helpers, and relies on its replies.
        drop(self.coherence.start_file_action(inode.into(), action).await);
        self.access_size(inode, |kernel| match size.get() {
            Some(size) => kernel.record_observation(*size, now),
            None => kernel.max_size = 0,
        });
        self.has_shrunk(inode)
    }
}
