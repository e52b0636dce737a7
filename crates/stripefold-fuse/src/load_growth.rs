//! Raises the kernel's size before a READ gives a mapping the bytes beyond it.
//!
//! A page fault asks for no size, and a write-back omits the stores beyond the kernel's. The notification
//! sets the size and then waits for the READ's page, so a helper reads the size back.

use std::convert::Infallible;
use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{Either, select};
use stripefold_coherence::HelperAction;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{InodeId, Result};

use crate::adapter::Adapter;

const MIN_POLL_INTERVAL: Tunable = Tunable::from_millis(1);
/// A caller whose reply changes the size waits for the READ's page.
const SIZE_REPLY_TIMEOUT: Duration = Duration::from_millis(250);
/// A cached write can keep a later page locked while its WRITE waits for the READ's page.
const INVALIDATION_TIMEOUT: Duration = Duration::from_secs(1);
/// If that write is the only growth, a smaller size splits no append of another mount.
const OWN_WRITE_TIMEOUT: Duration = Duration::from_millis(10);

impl Adapter {
    /// Call during a READ of `pages` that ends beyond the start of `growth`. Load its bytes afterwards.
    pub async fn raise_size_during_load(
        self: &Arc<Self>,
        inode: InodeId,
        pages: Range<u64>,
        growth: Range<u64>,
    ) {
        let (adapter, (sender, receiver)) = (self.clone(), oneshot::channel());
        let runtime = self.client.get_runtime();
        runtime.spawn(async move {
            drop(adapter.send_growth_during_load(inode, pages, growth, &mut Some(sender)).await)
        });
        let timeout = self.client.get_cluster().get_settings().request_timeout;
        drop(runtime.run_with_timeout(timeout, receiver).await);
    }

    /// The READ continues when `sender` is dropped.
    async fn send_growth_during_load(
        self: &Arc<Self>,
        inode: InodeId,
        pages: Range<u64>,
        growth: Range<u64>,
        sender: &mut Option<oneshot::Sender<Infallible>>,
    ) -> Result<bool> {
        let runtime = self.client.get_runtime();
        let size = growth.end.min(self.get_min_pending_size(inode));
        if size <= growth.start.max(pages.start) {
            return Ok(false);
        }
        let is_own_write = (self.access_size(inode, |kernel| kernel.cached_write.clone()))
            .is_some_and(|write| write.start <= growth.start && write.end == growth.end);
        let timeout = if is_own_write { OWN_WRITE_TIMEOUT } else { INVALIDATION_TIMEOUT };
        let (max_size, load_count) = self.drop_later_pages(inode, pages.end, timeout).await?;
        let size = size.min(max_size);
        // A helper zeroes no byte below the size in its reply, and can be waiting for the READ's page.
        if self
            .find_size_reply(inode)
            .is_some_and(|reply| !self.coherence.is_helper(reply.thread_id))
        {
            runtime.run_with_timeout(SIZE_REPLY_TIMEOUT, self.wait_for_size_reply(inode)).await?;
        }
        // The READ of an earlier page can be waiting for this one, so those pages are dropped only afterwards.
        // A larger size exposes no padding in them if the kernel's size is already beyond them.
        let earlier_range = growth.start..pages.start;
        if !earlier_range.is_empty()
            && (self.read_kernel_size(inode).await <= Some(pages.start)
                || self.is_truncating(inode))
        {
            return Ok(false);
        }
        let raise = |size| async move {
            if self.get_min_pending_size(inode) < size
                || self.find_size_reply(inode).is_some_and(|reply| reply.min_size < size)
            {
                return Ok(None);
            }
            let notification = pin!(self.notify_size(inode, size));
            match select(notification, pin!(self.wait_for_kernel_size(inode, size))).await {
                Either::Left((result, _)) => result.map(|()| Some(size)),
                Either::Right((is_raised, notification)) => {
                    // After its timeout, the READ has loaded the page.
                    let sender = sender.take().filter(|sender| !sender.is_canceled());
                    if is_raised && sender.is_some() {
                        self.client.confirm_growth(inode, size);
                    }
                    drop(sender);
                    // The size can fall again before the notification returns.
                    notification.await.map(|()| Some(0))
                }
            }
        };
        let result = self.client.raise_kernel_size(inode, (size, load_count), true, raise).await;
        if !earlier_range.is_empty() {
            let invalidator = self.invalidator.clone();
            runtime.spawn(
                async move { drop(invalidator.drop_page_range(inode, earlier_range).await) },
            );
        }
        result
    }

    async fn read_kernel_size(&self, inode: InodeId) -> Option<u64> {
        let size = Arc::new(OnceLock::new());
        let action = HelperAction::ReadSize(size.clone());
        drop(self.coherence.start_file_action(inode.into(), action).await);
        size.get().copied()
    }

    /// Like [`Self::drop_padding`] from `offset` on. Also returns the largest size that exposes no padding.
    async fn drop_later_pages(
        &self,
        inode: InodeId,
        offset: u64,
        timeout: Duration,
    ) -> Result<(u64, u64)> {
        let (runtime, mut max_size) = (self.client.get_runtime(), u64::MAX);
        let invalidation = async {
            let invalidation = self.invalidator.drop_page_range(inode, offset..u64::MAX);
            runtime.run_with_timeout(timeout, invalidation).await.unwrap_or_else(|_| {
                self.client.record_kept_padding(inode);
                max_size = offset;
                Ok(())
            })
        };
        let wait_for_threads = |ids| self.processes.wait_for_progress(runtime, ids);
        let load_count = self.client.drop_padding(inode, invalidation, wait_for_threads).await?;
        Ok((max_size, load_count))
    }

    /// Returns false if no helper can read the kernel's size, or if that can stay below `min_size`.
    async fn wait_for_kernel_size(&self, inode: InodeId, min_size: u64) -> bool {
        let runtime = self.client.get_runtime();
        let start = runtime.now();
        while self.get_min_pending_size(inode) >= min_size {
            let size = self.read_kernel_size(inode).await;
            if size.is_none_or(|size| size >= min_size) {
                return size.is_some();
            }
            runtime.sleep(MIN_POLL_INTERVAL.get_value().max((runtime.now() - start) / 4)).await;
        }
        false
    }
}
