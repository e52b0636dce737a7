//! Raises the kernel's size before a READ gives a mapping the bytes beyond it.
//!
//! A page fault asks for no size, and a write-back omits the stores beyond the kernel's. The notification
//! sets the size and then waits for the READ's page, so a helper reads the size back.

use std::convert::Infallible;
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

impl Adapter {
    /// Call during a READ that ends at `pages_end` and includes the padded page. Load its bytes afterwards.
    pub async fn raise_size_during_load(
        self: &Arc<Self>,
        inode: InodeId,
        pages_end: u64,
        size: u64,
    ) {
        let (adapter, (sender, receiver)) = (self.clone(), oneshot::channel());
        let runtime = self.client.get_runtime();
        runtime.spawn(async move {
            drop(adapter.send_growth_during_load(inode, pages_end, size, &mut Some(sender)).await)
        });
        let timeout = self.client.get_cluster().get_settings().request_timeout;
        drop(runtime.run_with_timeout(timeout, receiver).await);
    }

    /// The READ continues when `sender` is dropped.
    async fn send_growth_during_load(
        self: &Arc<Self>,
        inode: InodeId,
        pages_end: u64,
        size: u64,
        sender: &mut Option<oneshot::Sender<Infallible>>,
    ) -> Result<bool> {
        let runtime = self.client.get_runtime();
        let wait_for_reply =
            || runtime.run_with_timeout(SIZE_REPLY_TIMEOUT, self.wait_for_size_reply(inode));
        if self.can_size_fall(inode) {
            wait_for_reply().await?;
            self.refresh_max_size(inode).await;
            if self.can_size_fall(inode) {
                return Ok(false);
            }
        }
        let load_count = self.drop_padding(inode, pages_end..u64::MAX).await?;
        wait_for_reply().await?;
        let raise = |size| async move {
            if self.can_size_fall(inode)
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
        self.client.raise_kernel_size(inode, (size, load_count), true, raise).await
    }

    /// Returns false if no helper can read the kernel's size, or if that can stay below `min_size`.
    async fn wait_for_kernel_size(&self, inode: InodeId, min_size: u64) -> bool {
        let runtime = self.client.get_runtime();
        let start = runtime.now();
        while !self.can_size_fall(inode) {
            let size = Arc::new(OnceLock::new());
            let action = HelperAction::ReadSize(size.clone());
            drop(self.coherence.start_file_action(inode.into(), action).await);
            if size.get().is_none_or(|size| *size >= min_size) {
                return size.get().is_some();
            }
            runtime.sleep(MIN_POLL_INTERVAL.get_value().max((runtime.now() - start) / 4)).await;
        }
        false
    }
}
