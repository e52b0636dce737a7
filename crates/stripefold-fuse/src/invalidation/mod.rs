//! Invalidation of the kernel's caches.

mod expiry;
mod gates;
mod replies;

use std::ffi::OsStr;
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fuser::{INodeNo, Notifier};
use futures::future::pending;
use rustc_hash::FxHashSet;
use stripefold_client::KernelCache;
use stripefold_platform::{BoxFuture, Instant, Runtime};
use stripefold_protocol::{InodeId, Name};
use tokio::sync::SetOnce;

use self::expiry::SlowExpiries;
use self::gates::Gates;
use self::replies::Replies;
pub use self::replies::{Cached, ReplyContent};
use crate::suspend;

/// How long entry invalidation waits for the directory lock before it increments the epoch.
const EPOCH_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Invalidator(Arc<State>);

struct State {
    runtime: Runtime,
    notifier: OnceLock<Notifier>,
    disconnection: SetOnce<()>,
    use_epoch: bool,
    replies: Replies,
    gates: Gates,
    slow_expiries: SlowExpiries,
    initial_suspended_duration: Duration,
}

impl Invalidator {
    pub fn new(runtime: Runtime, use_epoch: bool) -> Self {
        Self(Arc::new(State {
            runtime,
            notifier: OnceLock::new(),
            disconnection: SetOnce::new(),
            use_epoch,
            replies: Replies::default(),
            gates: Gates::default(),
            slow_expiries: SlowExpiries::default(),
            initial_suspended_duration: suspend::read_suspended_duration(),
        }))
    }

    pub fn connect(&self, notifier: Notifier) {
        self.0.notifier.get_or_init(|| notifier);
    }

    pub fn disconnect(&self) {
        let _ = self.0.disconnection.set(());
    }

    /// Never blocks.
    pub fn drop_attributes(&self, inode: InodeId) -> io::Result<()> {
        self.0.notifier.wait().inval_inode(INodeNo(inode.0), -1, 0)
    }

    /// Waits for reads and writes of the pages, and writes dirty mapped pages back first.
    pub async fn drop_pages(&self, inode: InodeId) -> io::Result<()> {
        self.drop_page_range(inode, 0..u64::MAX).await
    }

    /// `range` must not be empty.
    pub async fn drop_page_range(&self, inode: InodeId, range: Range<u64>) -> io::Result<()> {
        let (state, offset) = (self.0.clone(), range.start as i64);
        // A length of 0 extends to the end of the file.
        let length = i64::try_from(range.end).map_or(0, |end| end - offset);
        let job = move || state.notifier.wait().inval_inode(INodeNo(inode.0), offset, length);
        self.0.runtime.run_blocking(job).await
    }

    /// Waits for the lock of `parent`. Unlike an expiry, it frees the dentry and the unused ones below it.
    pub async fn drop_entry(&self, parent: InodeId, name: Name) -> io::Result<()> {
        let state = self.0.clone();
        let job = move || {
            state.notifier.wait().inval_entry(INodeNo(parent.0), OsStr::from_bytes(name.as_bytes()))
        };
        self.0.runtime.run_blocking(job).await
    }

    /// Drops the pages from `old_size` on, and only then raises the kernel's size. Any notification
    /// makes the kernel ignore the attributes in a pending reply, so the size is set by storing the
    /// last byte, which is dropped again in case a local write has replaced it.
    pub async fn extend_file(
        &self,
        inode: InodeId,
        old_size: u64,
        new_size: u64,
        last_byte: u8,
    ) -> io::Result<()> {
        let (state, inode) = (self.0.clone(), INodeNo(inode.0));
        let job = move || {
            let notifier = state.notifier.wait();
            notifier.inval_inode(inode, old_size as i64, 0)?;
            notifier.store(inode, new_size - 1, &[last_byte])?;
            notifier.inval_inode(inode, new_size as i64 - 1, 1)
        };
        self.0.runtime.run_blocking(job).await
    }

    async fn increment_epoch_after_delay(&self) -> io::Result<()> {
        if self.0.use_epoch {
            self.0.runtime.sleep(EPOCH_DELAY).await;
            if self.0.notifier.wait().inc_epoch().is_ok() {
                metrics::counter!("stripefold_fuse_epoch_invalidations_total").increment(1);
                return Ok(());
            }
        }
        pending().await
    }

    /// After a failed invalidation only an unmount or the kernel's timeout ends the caching. The
    /// client waits for the latter.
    async fn wait_until_invalidated(&self, result: io::Result<()>) {
        if let Err(error) = result {
            tracing::debug!(%error, "kernel refused an invalidation");
            self.0.disconnection.wait().await;
        }
    }
}

impl KernelCache for Invalidator {
    fn block_path_walks(&self, directory: InodeId, deadline: Instant) {
        self.close_gate(directory, deadline);
    }

    fn refresh_times(&self, directory: InodeId) {
        if let Err(error) = self.drop_attributes(directory) {
            tracing::debug!(%directory, %error, "cannot invalidate the times of a directory");
        }
    }

    fn read_suspended_duration(&self) -> Duration {
        suspend::read_suspended_duration().saturating_sub(self.0.initial_suspended_duration)
    }

    fn invalidate_attributes(&self, inodes: Vec<InodeId>) -> BoxFuture<'static, ()> {
        let this = self.clone();
        Box::pin(async move {
            let inodes = FxHashSet::from_iter(inodes);
            this.wait_until_applied(|cached| match cached {
                Cached::Entry { inode, .. } => inodes.contains(&inode),
                Cached::Listing(_) => true,
                Cached::Nothing => false,
            })
            .await;
            let result = inodes.iter().try_for_each(|inode| this.drop_attributes(*inode));
            this.wait_until_invalidated(result).await;
        })
    }

    fn invalidate_entries(&self, parent: InodeId, names: Vec<Name>) -> BoxFuture<'static, ()> {
        let this = self.clone();
        Box::pin(async move {
            let expiry = async {
                this.wait_until_applied(|cached| match cached {
                    Cached::Nothing => false,
                    Cached::Entry { directory, .. } | Cached::Listing(directory) => {
                        directory == parent
                    }
                })
                .await;
                this.expire_entries(parent, names).await
            };
            let result = tokio::select! {
                biased;
                result = expiry => result,
                result = this.increment_epoch_after_delay() => result,
            };
            this.wait_until_invalidated(result).await;
        })
    }
}
