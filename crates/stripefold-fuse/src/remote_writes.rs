//! Brings the commits of other mounts into the kernel's pages and size of an open file.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::channel::oneshot;
use stripefold_client::{AttributeReply, FileHandle, RevalidationCause};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, FileKind, Inode, InodeId, Result};

use crate::adapter::Adapter;
use crate::dispatch::Caller;
use crate::kernel_size::MAX_LOAD_ATTEMPTS;

const POLL_INTERVAL: Tunable = Tunable::from_millis(500);
const MAX_CONCURRENT_POLLS: usize = 16;
/// A commit that keeps the kernel from dropping pages can be waiting for another mount that
/// is in the same state. So a revocation does not wait for a longer one.
const BLOCKING_COMMIT_TIMEOUT: Duration = Duration::from_millis(50);

impl Adapter {
    /// A GETATTR with a handle, which precedes each `read` unless a lease covers the attributes.
    pub async fn prepare_read(
        &self,
        caller: Caller,
        inode: InodeId,
        handle: FileHandle,
    ) -> Result<AttributeReply> {
        self.client.record_reader_thread(inode, caller.thread_id);
        self.revalidate_handle(inode, handle).await?;
        // A cached write can wait for a page of this read, and the file can shrink before its READ.
        if self.client.is_mappable(inode) {
            Box::pin(self.client.keep_current_version(inode)).await;
        }
        // `SEEK_END` sends this request too, under the inode lock.
        let mut _lock_holder = None;
        if self.has_shrunk(inode)
            || self.find_size_reply(inode).is_some() && self.client.find_growth(inode).is_some()
        {
            let call = self.processes.find_system_call(self.client.get_runtime(), caller.thread_id);
            if call.await.is_some_and(|call| call.number == libc::SYS_lseek) {
                self.confirm_size_reply(inode);
                _lock_holder = Some(self.record_lock_holder(inode));
            }
        }
        self.refresh_file(inode).await?;
        self.wait_for_helper_getattrs(inode).await;
        self.client.get_read_attributes(handle)
    }

    /// After a `read`, no other kind of read may return older data.
    pub async fn revalidate_read(&self, inode: InodeId, handle: FileHandle) -> Result<()> {
        self.revalidate_handle(inode, handle).await?;
        self.refresh_file(inode).await
    }

    async fn revalidate_handle(&self, inode: InodeId, handle: FileHandle) -> Result<()> {
        self.client.confirm_open(handle)?;
        self.client.revalidate_data(inode, RevalidationCause::Read).await
    }

    /// See [`stripefold_client::Client::lease_mapped_pages`].
    pub fn register_page_invalidation(self: &Arc<Self>) {
        let adapter = Arc::downgrade(self);
        self.client.set_page_invalidation(move |inode| {
            let Some(adapter) = adapter.upgrade() else { return Box::pin(async {}) };
            let helper_ids = adapter.list_lowering_helpers(inode);
            if helper_ids.is_empty() && !adapter.client.has_mapped_pages(inode) {
                return Box::pin(async {});
            }
            let (client, (sender, mut receiver)) = (adapter.client.clone(), oneshot::channel());
            // It continues after the caller's timeout. The calls fail only after the unmount.
            client.get_runtime().spawn(async move {
                adapter.wait_for_helpers(&helper_ids).await;
                if !adapter.client.has_mapped_pages(inode) {
                    return;
                }
                // The notification would write one page at a time.
                drop(adapter.write_back_mappings(inode).await);
                drop(sender.send(adapter.reload_file(inode).await));
            });
            Box::pin(async move {
                let (runtime, interval) = (client.get_runtime(), BLOCKING_COMMIT_TIMEOUT / 5);
                let start = runtime.now();
                while runtime.run_with_timeout(interval, &mut receiver).await.is_err()
                    && (client.find_blocking_commit_start(inode)).is_none_or(|time| {
                        runtime.now() - time.max(start) < BLOCKING_COMMIT_TIMEOUT
                    })
                {}
            })
        });
    }

    /// A mapping, `splice`, `sendfile` and `copy_file_range` use the pages and the size without a request.
    pub fn start_polling_files(self: &Arc<Self>) {
        let (adapter, runtime) = (Arc::downgrade(self), self.client.get_runtime().clone());
        self.client.get_runtime().spawn(async move {
            loop {
                runtime.sleep(POLL_INTERVAL.get_value()).await;
                let Some(adapter) = Weak::upgrade(&adapter) else { return };
                let inodes = adapter.client.list_files_with_readers(POLL_INTERVAL.get_value());
                drop(adapter.poll_files(inodes).await);
            }
        });
    }

    /// Refreshes the open files `inodes`. Fails if the cluster does not answer.
    pub async fn poll_files(&self, inodes: Vec<InodeId>) -> Result<()> {
        let poll_file = |inode| async move {
            let result = self.poll_file(inode).await;
            result.or_else(|error| {
                tracing::debug!(%inode, %error, "cannot revalidate an open file");
                if matches!(error, Error::Timeout | Error::Unavailable(_)) {
                    Err(error)
                } else {
                    Ok(())
                }
            })
        };
        futures::stream::iter(inodes)
            .map(poll_file)
            .buffer_unordered(MAX_CONCURRENT_POLLS)
            .fold(Ok(()), |first, next| async { first.and(next) })
            .await
    }

    async fn poll_file(&self, inode: InodeId) -> Result<()> {
        self.client.lease_mapped_pages(inode).await?;
        self.client.revalidate_data(inode, RevalidationCause::Timer).await?;
        self.refresh_file(inode).await
    }

    /// Like [`Self::reload_file`], but keeps pages that are current.
    pub async fn refresh_file(&self, inode: InodeId) -> Result<()> {
        self.client.revalidate_kernel_file(inode, self.reload_file(inode)).await?;
        self.raise_size(inode).await?;
        self.lower_size(inode).await
    }

    /// Gives every kind of read the client's present view of `inode`.
    pub async fn reload_file(&self, inode: InodeId) -> Result<()> {
        self.raise_size(inode).await?;
        self.client.drop_kernel_pages(inode, self.invalidator.drop_pages(inode)).await
    }

    /// Makes the kernel ignore attributes at which it could drop pages of `inode`. It would wait for their
    /// READs while it holds the directory lock, which a helper of such a READ can need.
    pub fn prepare_lookup_reply(&self, inode: InodeId, has_lease: bool) {
        if self.client.find_padding(inode).is_some()
            && (!has_lease || self.client.has_grown(inode) || self.has_shrunk(inode))
        {
            drop(self.invalidator.drop_attributes(inode));
        }
    }

    /// Call before a reply to `caller` with the attributes `inode`.
    pub async fn prepare_attribute_reply(self: &Arc<Self>, caller: Caller, inode: &Inode) {
        if inode.kind != FileKind::Regular {
            return;
        }
        let is_lowering = self.is_lowering_size(inode.id);
        // A READ that waits for this helper can hold the pages that the announcement drops.
        let is_awaited = is_lowering && self.coherence.is_helper(caller.thread_id)
            || self.is_blocking_growth(caller, inode.id).await;
        if !is_awaited {
            self.announce_growth(inode.id).await;
        }
        // At a new mtime the kernel would drop all pages, even those that a direct read is filling. It
        // passes a reply that an invalidation has overtaken only to `stat`.
        let should_be_ignored = match self.coherence.is_refreshing_helper(caller.thread_id) {
            true => self.can_expose_padding(inode),
            false => is_awaited || !is_lowering && self.client.has_mapped_pages(inode.id),
        };
        if self.can_zero_write(caller, inode) || should_be_ignored {
            drop(self.invalidator.drop_attributes(inode.id));
        }
    }

    /// True if [`Self::announce_growth`] can wait for the inode lock that `caller` holds.
    async fn is_blocking_growth(&self, caller: Caller, inode: InodeId) -> bool {
        let find_call =
            || self.processes.find_system_call(self.client.get_runtime(), caller.thread_id);
        self.find_size_reply(inode).is_some()
            && self.client.has_grown(inode)
            && find_call().await.is_some_and(|call| call.is_xattr_change())
    }

    /// Keeps readers from seeing the zeros with which the kernel has padded the former last page.
    pub async fn announce_growth(&self, inode: InodeId) {
        if self.client.has_grown(inode) {
            // Boxed, since this is rare. It fails only after the unmount.
            drop(Box::pin(self.raise_size(inode)).await);
        }
    }

    /// Gives the kernel the size of the open file `inode`, once it has dropped the padding. A reply could
    /// not, because the kernel ignores one that a notification has overtaken.
    pub async fn raise_size(&self, inode: InodeId) -> Result<()> {
        self.send_growth(inode).await?;
        let invalidate = |range| self.invalidator.drop_page_range(inode, range);
        self.client.drop_exposed_ranges(inode, invalidate).await
    }

    async fn send_growth(&self, inode: InodeId) -> Result<()> {
        for _ in 0..MAX_LOAD_ATTEMPTS {
            let Some(growth) = self.client.find_growth(inode) else { return Ok(()) };
            let load_count = self.drop_padding(inode, growth.start..u64::MAX).await?;
            self.wait_for_helper_setattr(inode).await;
            let has_timed_out = !self.wait_for_size_reply(inode).await;
            let raise = |size| async move {
                let min_size = match self.find_size_reply(inode) {
                    None => size,
                    Some(reply) if has_timed_out => reply.min_size,
                    Some(_) => return Ok(None),
                };
                self.notify_size(inode, size).await.map(|()| Some(min_size))
            };
            if self.client.raise_kernel_size(inode, (growth.end, load_count), false, raise).await? {
                return Ok(());
            }
        }
        Err(Errno::Io.into())
    }
}
