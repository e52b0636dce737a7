//! Brings the commits of other mounts into the kernel's pages and size of an open file.

use std::future::ready;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{join, select};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use stripefold_client::{AttributeReply, FileHandle, RevalidationCause};
use stripefold_platform::Instant;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, FileKind, Inode, InodeId, Result};

use crate::adapter::Adapter;
use crate::admission::Gate;
use crate::dispatch::Caller;
use crate::inode_lock::{LockHolder, LockSharing};
use crate::kernel_size::KernelSize;
use crate::resizing::SizeGoal;

const POLL_INTERVAL: Tunable = Tunable::from_millis(500);
const MAX_CONCURRENT_POLLS: usize = 16;
/// A slower periodic poll continues outside [`MAX_CONCURRENT_POLLS`].
const MAX_POLL_WAIT: Tunable = Tunable::from_millis(50);
/// A further attempt follows if the file has changed during the previous one.
const MAX_READ_PREPARATIONS: usize = 4;
/// How often a revocation that waits for an own commit asks the shard whether that is a deadlock.
const DEADLOCK_POLL_INTERVAL: Tunable = Tunable::from_millis(10);
/// Limits the delay of calls after a restart while a shard is unavailable. No result depends on it: a
/// read revalidates its file, and a write-back checks its own lease.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(2);

/// Identifies a wait that keeps the kernel from dropping pages.
#[derive(Clone, Copy, PartialEq)]
enum Blocker {
    Commit(Instant),
    Request(u64),
}

/// Runs `visit` for each of the open files `inodes`. Fails unless each succeeds, or has ended for this mount.
pub async fn visit_files<F: Future<Output = Result<()>>>(
    inodes: &[InodeId],
    visit: impl Fn(InodeId) -> F,
) -> Result<()> {
    let check_result = |inode, result: Result<()>| {
        result.or_else(|error| {
            tracing::debug!(%inode, %error, "cannot revalidate an open file");
            match error.to_errno() {
                Errno::Stale | Errno::NotFound | Errno::AccessDenied => Ok(()),
                _ => Err(error),
            }
        })
    };
    futures::stream::iter(inodes.to_vec())
        .map(|inode| visit(inode).map(move |result| check_result(inode, result)))
        .buffer_unordered(MAX_CONCURRENT_POLLS)
        .fold(Ok(()), |first, next| async { first.and(next) })
        .await
}

impl Adapter {
    /// A GETATTR with a handle, which precedes each `read` unless a lease covers the attributes.
    pub async fn prepare_read(
        self: &Arc<Self>,
        caller: Caller,
        inode: InodeId,
        handle: FileHandle,
    ) -> Result<AttributeReply> {
        // `SEEK_END` also sends it for a write-only handle.
        if self.client.get_open_files().has_page_readers(inode) {
            self.client.get_open_files().record_reader_thread(inode, caller.thread_id);
        }
        self.revalidate_handle(inode, handle).await?;
        // A cached write can wait for a page of this read, and the file can shrink before its READ.
        if self.client.get_open_files().is_mappable(inode) {
            Box::pin(self.client.get_open_files().keep_current_version(inode)).await;
        }
        let open_files = self.client.get_open_files();
        let min_version = open_files.get_data_version(handle)?;
        let get_size =
            || self.access_size(inode, |kernel| kernel.max_size.max(kernel.changes.write_end));
        for attempt in 1..=MAX_READ_PREPARATIONS {
            self.refresh_read_size(caller, inode).await?;
            let can_retry = attempt < MAX_READ_PREPARATIONS;
            if open_files.prepare_outdated_pages((inode, min_version), get_size, can_retry).await {
                break;
            }
        }
        self.client.get_read_attributes(handle)
    }

    async fn refresh_read_size(self: &Arc<Self>, caller: Caller, inode: InodeId) -> Result<()> {
        // `SEEK_END` sends its GETATTR under the inode lock.
        let mut lock = None;
        let can_hold_lock = async {
            let call =
                self.processes.find_system_call(self.client.get_runtime(), caller.thread_id).await;
            if call.is_some_and(|call| call.number == libc::SYS_lseek) {
                let holder =
                    LockHolder { request_id: caller.request_id, sharing: LockSharing::AnyResize };
                lock = Some(self.record_lock_holder(inode, holder, false));
            }
            call.is_none_or(|call| !call.is_plain_read())
        };
        self.refresh_file(inode, can_hold_lock).await?;
        match lock {
            Some(lock) => lock.end_sharing().await,
            None => Ok(()),
        }
    }

    /// After a `read`, no other kind of read may return older data.
    pub async fn revalidate_read(
        self: &Arc<Self>,
        inode: InodeId,
        handle: FileHandle,
    ) -> Result<()> {
        self.revalidate_handle(inode, handle).await?;
        self.refresh_file(inode, ready(false)).await
    }

    async fn revalidate_handle(&self, inode: InodeId, handle: FileHandle) -> Result<()> {
        self.client.get_open_files().confirm_open(handle)?;
        self.client.get_open_files().revalidate_data(inode, RevalidationCause::Read).await
    }

    /// An asynchronous read of a direct handle ends at the kernel's size without a request. So while one is open,
    /// another mount's commit returns only after [`Self::renew_kernel_size`].
    pub async fn lease_kernel_size(&self, inode: InodeId) -> Result<()> {
        let open_files = self.client.get_open_files();
        match open_files.has_direct_reader(inode) {
            true => Box::pin(open_files.lease_file_data(inode)).await,
            false => Ok(()),
        }
    }

    /// Call before the acknowledgement of a revoked data lease. The new one delays the next commit.
    async fn renew_kernel_size(self: &Arc<Self>, inode: InodeId) -> Result<()> {
        if !self.client.get_open_files().has_direct_reader(inode) {
            return Ok(());
        }
        self.lease_kernel_size(inode).await?;
        self.refresh_size(inode, SizeGoal::Growth, ready(false)).await
    }

    /// See [`stripefold_client::OpenFiles::lease_mapped_pages`].
    pub fn register_page_invalidation(self: &Arc<Self>) {
        let adapter = Arc::downgrade(self);
        self.client.get_open_files().set_page_invalidation(move |inode| {
            let Some(adapter) = adapter.upgrade() else { return Box::pin(async {}) };
            if !adapter.client.get_open_files().is_mappable(inode) {
                return Box::pin(async {});
            }
            let (client, (sender, receiver)) = (adapter.client.clone(), oneshot::channel());
            let observer = adapter.clone();
            // It continues after the caller's timeout. The calls fail only after the unmount.
            client.get_runtime().spawn(async move {
                let has_lowered = |kernel: &mut KernelSize| !kernel.changes.is_lowering;
                drop(adapter.wait_until_size(inode, has_lowered).await);
                if adapter.client.get_open_files().has_mapped_pages(inode) {
                    // The notification would write one page at a time.
                    let renewal = adapter.client.get_open_files().renew_unchanged_lease(inode);
                    if !join(adapter.write_back_mappings(inode), Box::pin(renewal)).await.1 {
                        drop(adapter.drop_all_pages(inode).await);
                    }
                }
                drop(sender.send(adapter.renew_kernel_size(inode).await));
            });
            Box::pin(async move {
                select(receiver, pin!(observer.wait_for_commit_deadlock(inode))).await;
            })
        });
    }

    /// Returns when an own commit keeps the kernel from dropping the pages of `inode`, and another mount is in
    /// the same state. The write-back of a page that the other mount has changed then fails.
    async fn wait_for_commit_deadlock(&self, inode: InodeId) {
        // A READ can wait for a request that changes the size, and that for its commit.
        let find_blocking_request = |kernel: &mut KernelSize| {
            let changes = &kernel.changes;
            let has_load =
                !changes.waiting_loads.is_empty() && changes.is_resize_exclusive.is_none();
            let holder = changes.holder.filter(|holder| holder.sharing == LockSharing::None)?;
            has_load.then_some(holder.request_id)
        };
        let find_blocker = || match self.client.get_open_files().find_blocking_commit_start(inode) {
            Some(start) => Some(Blocker::Commit(start)),
            None => self.access_size(inode, find_blocking_request).map(Blocker::Request),
        };
        let mut reported_blocker = None;
        loop {
            self.client.get_runtime().sleep(DEADLOCK_POLL_INTERVAL.get_value()).await;
            let Some(blocker) = find_blocker() else { continue };
            let is_repeated = reported_blocker == Some(blocker);
            let result = Box::pin(
                self.client.get_open_files().report_blocked_revocation(inode, is_repeated),
            )
            .await;
            if result == Ok(true) && find_blocker() == Some(blocker) {
                return;
            }
            reported_blocker = result.is_ok().then_some(blocker);
        }
    }

    /// A mapping, `splice`, `sendfile` and `copy_file_range` use the pages and the size without a request.
    /// `RLIMIT_FSIZE` and a lock from `SEEK_END` use the size so, also that of a write-only descriptor.
    pub fn start_polling_files(self: &Arc<Self>) {
        let (adapter, runtime) = (Arc::downgrade(self), self.client.get_runtime().clone());
        self.client.get_runtime().spawn(async move {
            let polled_inodes = Arc::default();
            loop {
                runtime.sleep(POLL_INTERVAL.get_value()).await;
                let Some(adapter) = Weak::upgrade(&adapter) else { return };
                let inodes =
                    adapter.client.get_open_files().list_open_files(POLL_INTERVAL.get_value());
                drop(visit_files(&inodes, |inode| adapter.start_poll(inode, &polled_inodes)).await);
            }
        });
    }

    /// Polls `inode` in its own task, unless it is in `polled_inodes`. Waits for at most [`MAX_POLL_WAIT`], since
    /// a silent owner or an unavailable shard must delay no other file.
    async fn start_poll(
        self: &Arc<Self>,
        inode: InodeId,
        polled_inodes: &Arc<Mutex<FxHashSet<InodeId>>>,
    ) -> Result<()> {
        if !polled_inodes.lock().insert(inode) {
            return Ok(());
        }
        let (adapter, polled_inodes) = (self.clone(), polled_inodes.clone());
        let (runtime, (sender, receiver)) = (self.client.get_runtime(), oneshot::channel());
        runtime.poll_then_spawn(async move {
            let result = adapter.poll_file(inode).await;
            polled_inodes.lock().remove(&inode);
            drop(sender.send(result));
        });
        match runtime.run_with_timeout(MAX_POLL_WAIT.get_value(), receiver).await {
            Ok(Ok(result)) => result,
            _ => Ok(()),
        }
    }

    async fn poll_file(self: &Arc<Self>, inode: InodeId) -> Result<()> {
        self.revalidate_file(inode).await?;
        self.refresh_file(inode, ready(false)).await
    }

    /// Brings the client's view of the open file `inode` up to date, and renews its leases.
    pub async fn revalidate_file(&self, inode: InodeId) -> Result<()> {
        self.client.get_open_files().lease_mapped_pages(inode).await?;
        self.lease_kernel_size(inode).await?;
        self.client.get_open_files().revalidate_data(inode, RevalidationCause::Timer).await
    }

    /// Gives every kind of read the client's present view of `inode`. See [`Self::refresh_size`].
    pub async fn refresh_file(
        self: &Arc<Self>,
        inode: InodeId,
        can_hold_lock: impl Future<Output = bool>,
    ) -> Result<()> {
        self.client
            .get_open_files()
            .revalidate_kernel_file(inode, self.drop_all_pages(inode))
            .await?;
        self.refresh_size(inode, SizeGoal::Read, can_hold_lock).await
    }

    async fn drop_all_pages(&self, inode: InodeId) -> Result<()> {
        self.client
            .get_open_files()
            .drop_kernel_pages(inode, self.invalidator.drop_pages(inode))
            .await
    }

    /// Call before the first request. The kernel keeps its pages during a restart, but their leases can
    /// have ended. Calls, and with them the reply to `restart-mount`, wait for new ones.
    pub fn adopt_open_files(self: &Arc<Self>) {
        for (inode, size) in self.client.get_open_files().list_restored_sizes() {
            self.access_size(inode, |kernel| {
                let size = size.min(kernel.max_size);
                kernel.min_size = kernel.min_size.max(size);
                kernel.padding_start = kernel.padding_start.max(size);
            });
        }
        let (adapter, inodes) = (self.clone(), self.client.get_open_files().list_mappable_files());
        if inodes.is_empty() {
            return;
        }
        let gate = self.invalidator.get_admission().close_gate(Gate::Calls).now_or_never();
        self.client.get_runtime().spawn(async move {
            let runtime = adapter.client.get_runtime();
            // The periodic check continues after a timeout.
            let polls = visit_files(&inodes, |inode| adapter.poll_file(inode));
            drop(runtime.run_with_timeout(ADOPTION_TIMEOUT, polls).await);
            drop(gate);
        });
    }

    /// Makes the kernel ignore attributes at which it could drop pages of `inode`. It would wait for their
    /// READs while it holds the directory lock, which a helper of such a READ can need.
    pub fn prepare_lookup_reply(&self, inode: InodeId, has_lease: bool) {
        if !has_lease && self.client.get_open_files().has_page_readers(inode) {
            drop(self.invalidator.drop_attributes(inode));
        }
    }

    /// Call before the reply to a GETATTR without a handle. A program can map the file up to its size.
    pub async fn prepare_status_reply(
        self: &Arc<Self>,
        caller: Caller,
        inode: InodeId,
    ) -> Result<()> {
        if !self.client.get_open_files().is_pinned(inode)
            || self.coherence.is_helper(caller.thread_id)
        {
            return Ok(());
        }
        let goal = if self.client.get_open_files().is_mappable(inode) {
            SizeGoal::Mapping
        } else {
            SizeGoal::Growth
        };
        let can_hold_lock = async {
            let call = self.processes.find_system_call(self.client.get_runtime(), caller.thread_id);
            call.await.is_none_or(|call| !call.is_plain_read())
        };
        self.refresh_size(inode, goal, can_hold_lock).await
    }

    /// Call before a reply to the GETATTR of `caller` with the attributes `inode`.
    pub fn prepare_attribute_reply(&self, caller: Caller, inode: &Inode) {
        // At a new mtime the kernel would drop all pages, even those that a direct read is filling. It
        // passes a reply that an invalidation has overtaken only to `stat`.
        if inode.kind == FileKind::Regular
            && self.client.get_open_files().has_mapped_pages(inode.id)
            && !self.coherence.is_refreshing_helper(caller.thread_id)
        {
            drop(self.invalidator.drop_attributes(inode.id));
        }
    }
}
