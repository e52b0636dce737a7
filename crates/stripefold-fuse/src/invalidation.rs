//! Notifications to the kernel.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::channel::oneshot;
use stripefold_coherence::{
    HelperCall, KernelId, NameInvalidation, Notifications, SHORT_NAME_TIMEOUT,
};
use stripefold_platform::{BoxFuture, Instant};
use stripefold_protocol::{InodeId, Name};

use crate::admission::{Admission, Gate};
use crate::job_guards::JobGuards;
use crate::kernel::{Device, Host, Notification, NotificationCallback};
use crate::root_binding::BOUND_ROOT_NODE;
use crate::wire::INodeNo;

#[derive(Clone)]
pub struct Invalidator(Arc<State>);

struct State {
    host: Arc<dyn Host>,
    root: InodeId,
    /// The node at the mountpoint.
    root_node: INodeNo,
    device: OnceLock<Arc<dyn Device>>,
    has_short_timeouts: AtomicBool,
    admission: Admission,
    job_guards: JobGuards,
}

impl Invalidator {
    pub fn new(host: Arc<dyn Host>, root: InodeId, root_node: INodeNo) -> Self {
        Self(Arc::new(State {
            host,
            root,
            root_node,
            device: OnceLock::new(),
            has_short_timeouts: false.into(),
            admission: Admission::default(),
            job_guards: JobGuards::default(),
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

    pub fn to_node(&self, id: KernelId) -> INodeNo {
        if id == self.0.root.into() { self.0.root_node } else { INodeNo(id.0) }
    }

    pub fn get_admission(&self) -> &Admission {
        &self.0.admission
    }

    pub fn get_job_guards(&self) -> &JobGuards {
        &self.0.job_guards
    }

    pub fn connect(&self, device: Arc<dyn Device>) {
        self.0.device.get_or_init(|| device);
    }

    pub fn get_device(&self) -> &dyn Device {
        &**self.0.device.wait()
    }

    async fn send_notifications(
        &self,
        gate: Gate,
        notifications: Vec<Notification>,
    ) -> io::Result<()> {
        self.run_admitted(gate, |callback| {
            self.get_device().send_notifications(notifications, callback)
        })
        .await
    }

    /// `execve` would wait forever for a thread that waits in the kernel for a paused request.
    async fn run_admitted(
        &self,
        gate: Gate,
        start: impl FnOnce(NotificationCallback),
    ) -> io::Result<()> {
        let permit = self.0.admission.acquire_permit(gate).await;
        let (sender, receiver) = oneshot::channel();
        let callback = Box::new(move |result| {
            drop(permit);
            drop(sender.send(result));
        });
        start(callback);
        receiver.await.map_err(io::Error::other)?
    }

    /// Call it before the first reply if names cannot always be invalidated.
    pub fn shorten_name_timeouts(&self, reason: &str) {
        tracing::info!(reason, timeout = ?SHORT_NAME_TIMEOUT, "names are cached only briefly");
        self.0.has_short_timeouts.store(true, Relaxed);
    }

    /// Never blocks.
    pub fn drop_attributes(&self, inode: InodeId) -> io::Result<()> {
        self.get_device().invalidate_attributes(self.to_node(inode.into()))
    }

    /// Waits for reads and writes of the pages, and writes dirty mapped pages back first.
    pub async fn drop_pages(&self, inode: InodeId) -> io::Result<()> {
        self.drop_page_range(inode, 0..u64::MAX).await
    }

    /// `range` must not be empty.
    pub async fn drop_page_range(&self, inode: InodeId, range: Range<u64>) -> io::Result<()> {
        let (node, offset) = (INodeNo(inode.0), range.start as i64);
        // A length of 0 extends to the end of the file.
        let length = i64::try_from(range.end).map_or(0, |end| end - offset);
        let notification = Notification::InvalidatePages { node, offset, length };
        self.send_notifications(Gate::PageInvalidations, vec![notification]).await
    }

    /// Drops the page at `offset`, after setting `thread_path` to the sender's directory in `/proc`.
    pub async fn drop_observed_page(
        &self,
        inode: InodeId,
        offset: u64,
        thread_path: Arc<OnceLock<String>>,
    ) -> io::Result<()> {
        let invalidation = Notification::InvalidatePages {
            node: INodeNo(inode.0),
            offset: offset as i64,
            length: 1,
        };
        let notifications = vec![Notification::RecordThread(thread_path), invalidation];
        self.send_notifications(Gate::PageInvalidations, notifications).await
    }

    /// `size` must not be 0.
    pub async fn raise_size(&self, inode: InodeId, size: u64) -> io::Result<()> {
        // A byte would overwrite a concurrent write or store to that page.
        let last_byte = None;
        let notification = Notification::RaiseSize { node: INodeNo(inode.0), size, last_byte };
        self.send_notifications(Gate::PageInvalidations, vec![notification]).await
    }
}

impl Notifications for Invalidator {
    fn get_root(&self) -> KernelId {
        self.0.root.into()
    }

    fn run_helper(&self, inode: KernelId, call: HelperCall) -> BoxFuture<'static, io::Result<()>> {
        let (invalidator, node) = (self.clone(), self.to_node(inode));
        Box::pin(async move {
            let start = |callback| invalidator.get_device().start_helper(node, call, callback);
            let result = invalidator.run_admitted(Gate::Helpers, start).await;
            result
                .inspect_err(|error| tracing::debug!(?inode, %error, "a helper's call has failed"))
        })
    }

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
        for (name, _) in names.iter().filter(|(_, kind)| *kind == NameInvalidation::Remove) {
            self.0.job_guards.observe_name(InodeId(directory.0), name, None);
        }
        let (invalidator, directory) = (self.clone(), self.to_node(directory));
        let notifications = (names.into_iter())
            .map(|(name, invalidation)| Notification::InvalidateName {
                directory,
                name,
                invalidation,
            })
            .collect();
        Box::pin(async move {
            invalidator.send_notifications(Gate::NameInvalidations, notifications).await
        })
    }

    fn read_clock(&self) -> Instant {
        self.0.host.read_clock()
    }

    fn get_max_name_timeout(&self) -> Duration {
        if self.0.has_short_timeouts.load(Relaxed) { SHORT_NAME_TIMEOUT } else { Duration::MAX }
    }
}
