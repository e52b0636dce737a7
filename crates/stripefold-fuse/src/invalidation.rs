//! Notifications to the kernel.

use std::ffi::OsStr;
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fuser::{INodeNo, Notifier};
use futures::channel::oneshot;
use rustix::time::ClockId;
use stripefold_coherence::{KernelId, NameInvalidation, Notifications};
use stripefold_platform::{BoxFuture, Instant, Runtime};
use stripefold_protocol::{InodeId, Name};

use crate::admission::{Admission, Gate};
use crate::inline_notifications::schedule_notification;
use crate::root_binding::BOUND_ROOT_NODE;
use crate::suspend;

/// The name timeout of a mount on which path walks have to wait for timeouts.
const SHORT_NAME_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Invalidator(Arc<State>);

struct State {
    runtime: Runtime,
    root: InodeId,
    /// The node at the mountpoint.
    root_node: INodeNo,
    notifier: OnceLock<Notifier>,
    has_short_timeouts: AtomicBool,
    admission: Admission,
}

impl State {
    /// `execve` would wait forever for a thread whose notification waits for a paused request.
    async fn run_notification(
        &self,
        gate: Gate,
        job: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let permit = self.admission.acquire_permit(gate).await;
        let (runtime, (sender, receiver)) = (self.runtime.clone(), oneshot::channel());
        let notification = Box::new(move || {
            let result = (job(), permit).0;
            runtime.run_woken_tasks(|| drop(sender.send(result)));
        });
        match gate {
            Gate::PageInvalidations => schedule_notification(&self.runtime, notification),
            // These often wait for a directory lock.
            _ => self.runtime.spawn_blocking(notification),
        }
        receiver.await.map_err(io::Error::other)?
    }
}

impl Invalidator {
    pub fn new(runtime: Runtime, root: InodeId, root_node: INodeNo) -> Self {
        Self(Arc::new(State {
            runtime,
            root,
            root_node,
            notifier: OnceLock::new(),
            has_short_timeouts: false.into(),
            admission: Admission::default(),
        }))
    }

    /// The kernel calls the mounted directory node 1, whatever its inode is.
    pub fn to_kernel_id(&self, node: INodeNo) -> KernelId {
        if node == INodeNo::ROOT || node == BOUND_ROOT_NODE {
            self.0.root.into()
        } else {
            KernelId(node.0)
        }
    }

    pub fn is_root_bound(&self) -> bool {
        self.0.root_node == BOUND_ROOT_NODE
    }

    fn to_node(&self, id: KernelId) -> INodeNo {
        if id == self.0.root.into() { self.0.root_node } else { INodeNo(id.0) }
    }

    pub fn get_admission(&self) -> &Admission {
        &self.0.admission
    }

    pub fn connect(&self, notifier: Notifier) {
        self.0.notifier.get_or_init(|| notifier);
    }

    /// Call it before the first reply if names cannot always be invalidated.
    pub fn shorten_name_timeouts(&self, reason: &str) {
        tracing::info!(reason, timeout = ?SHORT_NAME_TIMEOUT, "names are cached only briefly");
        self.0.has_short_timeouts.store(true, Relaxed);
    }

    /// Never blocks.
    pub fn drop_attributes(&self, inode: InodeId) -> io::Result<()> {
        self.0.notifier.wait().inval_inode(self.to_node(inode.into()), -1, 0)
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
        self.0.run_notification(Gate::PageInvalidations, job).await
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
        self.0.run_notification(Gate::PageInvalidations, job).await
    }
}

impl Notifications for Invalidator {
    fn invalidate_attributes(&self, inode: KernelId) {
        // This fails only after the unmount.
        if let Err(error) = self.drop_attributes(InodeId(inode.0)) {
            tracing::debug!(?inode, %error, "cannot invalidate attributes");
        }
    }

    fn invalidate_names(
        &self,
        directory: KernelId,
        names: Vec<(Name, NameInvalidation)>,
    ) -> BoxFuture<'static, io::Result<()>> {
        let (state, runner) = (self.0.clone(), self.0.clone());
        let directory = self.to_node(directory);
        let invalidate = move |(name, invalidation): (Name, NameInvalidation)| {
            let (notifier, name) = (state.notifier.wait(), OsStr::from_bytes(name.as_bytes()));
            match invalidation {
                NameInvalidation::Expire => notifier.expire_entry(directory, name),
                NameInvalidation::Remove => notifier.inval_entry(directory, name),
            }
        };
        Box::pin(async move {
            runner
                .run_notification(Gate::NameInvalidations, || {
                    names.into_iter().try_for_each(invalidate)
                })
                .await
        })
    }

    fn read_clock(&self) -> Instant {
        Instant(suspend::read_clock(ClockId::Monotonic))
    }

    fn get_max_name_timeout(&self) -> Duration {
        if self.0.has_short_timeouts.load(Relaxed) { SHORT_NAME_TIMEOUT } else { Duration::MAX }
    }
}
