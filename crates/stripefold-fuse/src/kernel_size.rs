//! Lowers the kernel's size of a file that has shrunk.
//!
//! No notification does that, and the kernel ignores the size in a reply that a write, a notification or
//! another reply has overtaken. It then takes the padding of a short READ for data. So a request that
//! depends on the size is answered only after a helper has seen it in the kernel's inode.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use serde::{Deserialize, Serialize};
use stripefold_client::FileHandle;
use stripefold_coherence::HelperAction;
use stripefold_platform::BoxFuture;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, InodeId, Result};

use crate::adapter::Adapter;

/// A helper can wait for an inode or page lock that the waiting request holds.
const REFRESH_TIMEOUT: Tunable = Tunable::from_millis(10);
const MIN_RETRY_DELAY: Tunable = Tunable::from_millis(1);
/// Each further attempt needs another change of the size.
const MAX_LOAD_ATTEMPTS: usize = 100;

/// What is known of the kernel's size of a regular file.
#[derive(Clone, Serialize, Deserialize)]
pub struct KernelSize {
    /// The kernel's size is at most this, even after it has applied all replies so far.
    max_size: u64,
    /// The largest size that it has been given since a helper began to read its size.
    #[serde(skip)]
    recent_size: u64,
    /// The helper whose SETATTR was answered last.
    #[serde(skip)]
    setattr_thread: Option<u32>,
    /// Exists while the size is being lowered.
    #[serde(skip)]
    lock: Weak<tokio::sync::Mutex<()>>,
}

impl KernelSize {
    pub fn new(max_size: u64) -> Self {
        Self { max_size, recent_size: 0, setattr_thread: None, lock: Weak::new() }
    }
}

impl Default for KernelSize {
    fn default() -> Self {
        Self::new(u64::MAX)
    }
}

impl Adapter {
    /// Returns the default if the kernel does not hold `inode`.
    fn access_size<T: Default>(
        &self,
        inode: InodeId,
        access: impl FnOnce(&mut KernelSize) -> T,
    ) -> T {
        let mut records = self.kernel_permissions.0.lock();
        records.get_mut(&inode.into()).map(|record| access(&mut record.size)).unwrap_or_default()
    }

    /// Call before a reply or notification from which the kernel can take `size`.
    pub fn record_size(&self, inode: InodeId, size: u64) {
        self.access_size(inode, |kernel| {
            kernel.max_size = kernel.max_size.max(size);
            kernel.recent_size = kernel.recent_size.max(size);
        });
    }

    /// Call before the size for the reply to the SETATTR of the helper `thread_id` is read.
    pub fn record_helper_setattr(&self, inode: InodeId, thread_id: u32) {
        self.access_size(inode, |kernel| kernel.setattr_thread = Some(thread_id));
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

    /// A READ of pages. It is short only if the kernel's size ends there too.
    pub async fn load_pages(
        &self,
        thread_id: u32,
        (inode, handle): (InodeId, FileHandle),
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        for _ in 0..MAX_LOAD_ATTEMPTS {
            let data = self.client.load_pages(thread_id, handle, offset, length).await?;
            if data.len() == length || offset + data.len() as u64 >= self.get_max_size(inode) {
                return Ok(data);
            }
            self.lower_size(inode).await?;
        }
        Err(Errno::Io.into())
    }

    /// The kernel derives the `end` of an append from its own size, and then takes it as the new one.
    pub fn record_append(self: &Arc<Self>, inode: InodeId, end: u64) {
        if self.client.find_open_size(inode) < Some(end) && !self.is_lowering_size(inode) {
            let adapter = self.clone();
            self.client.get_runtime().spawn(async move { drop(adapter.lower_size(inode).await) });
        }
    }

    /// Returns when the kernel's size of the open file `inode` does not exceed the client's.
    pub async fn lower_size(&self, inode: InodeId) -> Result<()> {
        if !self.has_shrunk(inode) {
            return Ok(());
        }
        let lock = self.access_size(inode, |kernel| {
            let lock: Arc<_> = kernel.lock.upgrade().unwrap_or_default();
            kernel.lock = Arc::downgrade(&lock);
            lock
        });
        let timeout = self.client.get_cluster().get_settings().request_timeout;
        let refresh = Box::pin(async {
            let _guard = lock.lock().await;
            self.refresh_size(inode).await;
        });
        self.client.get_runtime().run_with_timeout(timeout, refresh).await
    }

    async fn refresh_size(&self, inode: InodeId) {
        let (runtime, mut total_delay) = (self.client.get_runtime(), Duration::ZERO);
        let start_action =
            |action| self.coherence.start_file_action(inode.into(), action).map(|end| end.is_ok());
        let mut setattr_call = None::<Shared<BoxFuture<'static, bool>>>;
        while self.is_kernel_size_larger(inode).await {
            // Writes can overtake each GETATTR, but no SETATTR, which takes the inode lock. While that
            // waits for the lock, the writes do too.
            let should_set_times = self.client.is_open_for_writing(inode)
                && setattr_call.clone().is_none_or(|call| call.now_or_never() == Some(true));
            let call = match should_set_times {
                true => {
                    let call = start_action(HelperAction::SetTimes).boxed().shared();
                    setattr_call.insert(call).clone().boxed()
                }
                false => start_action(HelperAction::RefreshPermissions).boxed(),
            };
            drop(runtime.run_with_timeout(REFRESH_TIMEOUT.get_value(), call).await);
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
        self.access_size(inode, |kernel| kernel.recent_size = 0);
        // The kernel now ignores the replies to its earlier requests.
        drop(self.invalidator.drop_attributes(inode));
        let size = Arc::new(OnceLock::<u64>::new());
        let action = HelperAction::ReadSize(size.clone());
        // A mount that has left its mountpoint has no helpers, and relies on its replies.
        drop(self.coherence.start_file_action(inode.into(), action).await);
        self.access_size(inode, |kernel| {
            kernel.max_size = size.get().map_or(0, |size| kernel.recent_size.max(*size));
        });
        self.has_shrunk(inode)
    }
}
