//! One read-only connection, and the thread that reads its requests.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use fuser::{Filesystem, InitFlags, KernelConfig, MountOption, Session};
use futures::future::{Either, select};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{Errno, FdFlags, fcntl_setfd};
use serde::{Deserialize, Serialize};
use stripefold_client::ImageFile;
use stripefold_protocol::image::ImageId;

use super::ServerContext;
use super::mountpoint::{Mountpoint, SavedMountpoint, take_descriptor};
use super::views::{View, ViewKey, ViewState, Views};
use crate::admission::Gate;
use crate::filesystem::{MAX_BACKGROUND_REQUESTS, MAX_REQUEST_BYTES};
use crate::linux::LinuxHost;
use crate::mount::raise_readahead;
use crate::procfs::ProcessTable;
use crate::wire::{self, Invalidation, Request};

const SUBTYPE: &str = "stripefold-snapshots";
const CAPABILITIES: InitFlags = InitFlags::FUSE_DO_READDIRPLUS
    .union(InitFlags::FUSE_PARALLEL_DIROPS)
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    .union(InitFlags::FUSE_EXPORT_SUPPORT);
/// The kernel demands room for the longest WRITE.
const BUFFER_LENGTH: usize = MAX_REQUEST_BYTES as usize + 4096;
const MAX_STREAMED_FILE_COUNT: usize = 256;

pub struct Connection {
    pub(super) context: ServerContext,
    /// Otherwise the first GETXATTR gets `ENOSYS`, and the kernel sends no other.
    pub has_xattrs: bool,
    device: OwnedFd,
    pub mountpoint: Mountpoint,
    pub views: Mutex<Views>,
    /// Held while a view is added.
    pub update_lock: tokio::sync::Mutex<()>,
    /// By node id, the files that take several requests to read.
    pub streamed_files: Cache<(u64, ImageId), ImageFile>,
    processes: ProcessTable,
    has_ended: AtomicBool,
}

#[derive(Serialize, Deserialize)]
pub struct SavedConnection {
    has_xattrs: bool,
    device: RawFd,
    mountpoint: SavedMountpoint,
    views: Views,
}

/// fuser only mounts and answers INIT, because its replies cannot have an inode number that differs
/// from the node id.
struct Initializer(InitFlags);

impl Filesystem for Initializer {
    fn init(&mut self, _: &fuser::Request, config: &mut KernelConfig) -> io::Result<()> {
        let describe = |flags| io::Error::other(format!("the kernel lacks {flags:?}"));
        let _ = config.set_max_write(MAX_REQUEST_BYTES);
        let _ = config.set_max_background(MAX_BACKGROUND_REQUESTS);
        config.add_capabilities(self.0).map_err(describe)
    }
}

impl Connection {
    /// Blocks.
    pub(super) fn start_connection(
        context: ServerContext,
        has_xattrs: bool,
    ) -> io::Result<Arc<Self>> {
        let (mountpoint, mut config) =
            (Mountpoint::create_directory()?, context.options.to_config());
        config.mount_options.retain(|option| !matches!(option, MountOption::Subtype(_)));
        config.mount_options.push(MountOption::Subtype(SUBTYPE.to_owned()));
        let mut flags = CAPABILITIES;
        flags.set(InitFlags::FUSE_POSIX_ACL, has_xattrs);
        let session = Session::new(Initializer(flags), &mountpoint.path, &config)?;
        drop(raise_readahead(&mountpoint.path));
        let device = session.as_fd().try_clone_to_owned()?;
        Self::new(context, has_xattrs, device, mountpoint, Views::new()).start_thread(session)
    }

    pub(super) fn resume_connection(
        context: ServerContext,
        saved: SavedConnection,
    ) -> io::Result<Arc<Self>> {
        let SavedConnection { has_xattrs, device, mountpoint, mut views } = saved;
        views.list.iter_mut().for_each(ViewState::rebuild_locations);
        let (device, mountpoint) =
            (take_descriptor(device)?, Mountpoint::restore_state(mountpoint)?);
        Self::new(context, has_xattrs, device, mountpoint, views).start_thread(())
    }

    fn new(
        context: ServerContext,
        has_xattrs: bool,
        device: OwnedFd,
        mountpoint: Mountpoint,
        views: Views,
    ) -> Self {
        let (views, streamed_files) = (views.into(), Cache::new(MAX_STREAMED_FILE_COUNT));
        Self {
            context,
            has_xattrs,
            device,
            mountpoint,
            views,
            streamed_files,
            update_lock: ().into(),
            processes: ProcessTable::open(Arc::new(LinuxHost)),
            has_ended: false.into(),
        }
    }

    /// Dropping `session` would unmount.
    fn start_thread(self, session: impl Send + 'static) -> io::Result<Arc<Self>> {
        fcntl_setfl(&self.device, OFlags::NONBLOCK)?;
        let connection = Arc::new(self);
        let reader = connection.clone();
        std::thread::Builder::new().name("fuse-snapshots".to_owned()).spawn(move || {
            let error = reader.serve_requests();
            tracing::debug!(%error, "a snapshot connection has ended");
            reader.has_ended.store(true, SeqCst);
            drop(session);
        })?;
        Ok(connection)
    }

    /// Each request has a permit from before its `read` until its reply. So a restart finds all
    /// unanswered ones in the kernel's queue.
    fn serve_requests(self: &Arc<Self>) -> Errno {
        let (admission, runtime) =
            (self.context.invalidator.get_admission(), self.context.client.get_runtime());
        let request_count = metrics::counter!("stripefold_fuse_snapshot_requests_total");
        let mut buffer = vec![0; BUFFER_LENGTH];
        loop {
            let permit = futures::executor::block_on(admission.acquire_permit(Gate::Transfers));
            let request = match rustix::io::read(&self.device, &mut buffer[..]) {
                Ok(length) => Request::new(&buffer[..length]),
                Err(Errno::AGAIN | Errno::INTR | Errno::NOENT) => {
                    drop(permit);
                    let _ = poll(&mut [PollFd::new(&self.device, PollFlags::IN)], None);
                    continue;
                }
                Err(error) => return error,
            };
            if request.needs_reply() {
                request_count.increment(1);
                let connection = self.clone();
                let answer = async move {
                    connection.serve_request(&request).await;
                    drop(permit);
                };
                runtime.run_woken_tasks(|| _ = runtime.poll_then_spawn(answer));
            }
        }
    }

    /// A fatal signal ends the caller's wait. The operation still runs to its end.
    async fn serve_request(&self, request: &Request) {
        let runtime = self.context.client.get_runtime();
        let signal = self.processes.wait_for_fatal_signal(runtime, request.get_thread_id());
        match select(pin!(self.answer_request(request)), pin!(signal)).await {
            Either::Left((Ok(body), _)) => self.send_message(request.get_id(), 0, &body),
            Either::Left((Err(errno), _)) => self.send_message(request.get_id(), -errno, &[]),
            Either::Right(((), operation)) => {
                self.send_message(request.get_id(), -libc::EINTR, &[]);
                drop(operation.await);
            }
        }
    }

    fn send_message(&self, request_id: u64, code: i32, body: &[u8]) {
        let header = wire::encode_header(request_id, code, body.len());
        if let Err(error) = rustix::io::writev(&self.device, &[&header, body].map(IoSlice::new)) {
            tracing::debug!(%error, request_id, code, "the kernel has refused a message");
        }
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.load(SeqCst)
    }

    pub fn get_path(&self, view: &View) -> PathBuf {
        self.mountpoint.path.join(format!("{}/{}", view.key.uid, view.root_node))
    }

    pub fn reuse_view(&self, key: &ViewKey) -> Option<PathBuf> {
        self.views.lock().reuse_view(key).map(|view| self.get_path(&view))
    }

    /// Blocks.
    pub fn send_invalidation(&self, invalidation: &Invalidation) {
        let (code, body) = invalidation.encode_notification();
        self.send_message(0, code, &body);
    }

    pub fn set_descriptor_flags(&self, flags: FdFlags) -> io::Result<()> {
        fcntl_setfd(&self.device, flags)?;
        self.mountpoint.set_descriptor_flags(flags)
    }

    pub fn save_state(&self) -> Option<SavedConnection> {
        Some(SavedConnection {
            has_xattrs: self.has_xattrs,
            device: self.device.as_raw_fd(),
            mountpoint: self.mountpoint.save_state()?,
            views: self.views.lock().clone(),
        })
    }
}
