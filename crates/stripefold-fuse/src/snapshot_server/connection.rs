//! One read-only connection, and the thread that reads its requests.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use futures::future::{Either, select};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::{FdFlags, fcntl_setfd};
use serde::{Deserialize, Serialize};
use stripefold_client::ImageFile;
use stripefold_protocol::Errno;
use stripefold_protocol::image::ImageId;

use super::ServerContext;
use super::mountpoint::{Mountpoint, SavedMountpoint, take_descriptor};
use super::views::{View, ViewKey, ViewState, Views};
use crate::admission::Gate;
use crate::connection::{Connection as Device, REQUEST_BUFFER_LENGTH};
use crate::linux::LinuxHost;
use crate::mount::raise_readahead;
use crate::procfs::ProcessTable;
use crate::wire::{INodeNo, InitFlags, Request, opcodes};

const SUBTYPE: &str = "stripefold-snapshots";
const CAPABILITIES: InitFlags = InitFlags::FUSE_DO_READDIRPLUS
    .union(InitFlags::FUSE_PARALLEL_DIROPS)
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    .union(InitFlags::FUSE_EXPORT_SUPPORT);
const MAX_STREAMED_FILE_COUNT: usize = 256;

pub enum Invalidation {
    /// The attributes, ACLs and listing of a node.
    Inode(u64),
    /// A name in a directory.
    Name(u64, Vec<u8>),
}

pub struct Connection {
    pub(super) context: ServerContext,
    /// Otherwise the first GETXATTR gets `ENOSYS`, and the kernel sends no other.
    pub has_xattrs: bool,
    device: Device,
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

impl Connection {
    /// Blocks.
    pub(super) fn start_connection(
        context: ServerContext,
        has_xattrs: bool,
    ) -> io::Result<Arc<Self>> {
        let mountpoint = Mountpoint::create_directory()?;
        let device = Device::mount_file_system(&mountpoint.path, SUBTYPE, &context.options)?;
        let mut flags = CAPABILITIES;
        flags.set(InitFlags::FUSE_POSIX_ACL, has_xattrs);
        device.answer_init(|offer| match flags - offer.flags {
            missing_flags if missing_flags.is_empty() => Ok(flags),
            missing_flags => Err(io::Error::other(format!("the kernel lacks {missing_flags:?}"))),
        })?;
        drop(raise_readahead(&mountpoint.path));
        Self::new(context, has_xattrs, device, mountpoint, Views::new()).start_thread()
    }

    pub(super) fn resume_connection(
        context: ServerContext,
        saved: SavedConnection,
    ) -> io::Result<Arc<Self>> {
        let SavedConnection { has_xattrs, device, mountpoint, mut views } = saved;
        views.list.iter_mut().for_each(ViewState::rebuild_locations);
        let (device, mountpoint) =
            (Device(take_descriptor(device)?), Mountpoint::restore_state(mountpoint)?);
        Self::new(context, has_xattrs, device, mountpoint, views).start_thread()
    }

    fn new(
        context: ServerContext,
        has_xattrs: bool,
        device: Device,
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

    fn start_thread(self) -> io::Result<Arc<Self>> {
        fcntl_setfl(&self.device, OFlags::NONBLOCK)?;
        let connection = Arc::new(self);
        let reader = connection.clone();
        std::thread::Builder::new().name("fuse-snapshots".to_owned()).spawn(move || {
            let result = reader.serve_requests();
            tracing::debug!(?result, "a snapshot connection has ended");
            reader.has_ended.store(true, SeqCst);
        })?;
        Ok(connection)
    }

    /// Each request has a permit from before its `read` until its reply. So a restart finds all
    /// unanswered ones in the kernel's queue.
    fn serve_requests(self: &Arc<Self>) -> io::Result<()> {
        let (admission, runtime) =
            (self.context.invalidator.get_admission(), self.context.client.get_runtime());
        let request_count = metrics::counter!("stripefold_fuse_snapshot_requests_total");
        let mut buffer = vec![0; REQUEST_BUFFER_LENGTH];
        loop {
            let permit = futures::executor::block_on(admission.acquire_permit(Gate::Transfers));
            let request = match self.device.read_request(&mut buffer) {
                Ok(Some(request)) => request,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    drop(permit);
                    let _ = poll(&mut [PollFd::new(&self.device, PollFlags::IN)], None);
                    continue;
                }
                result => return result.map(drop),
            };
            if !matches!(request.header.opcode, opcodes::FORGET | opcodes::BATCH_FORGET) {
                request_count.increment(1);
                let (connection, header, payload) =
                    (self.clone(), request.header, request.payload.to_vec());
                let answer = async move {
                    connection.serve_request(Request { header, payload: &payload }).await;
                    drop(permit);
                };
                runtime.run_woken_tasks(|| _ = runtime.poll_then_spawn(answer));
            }
        }
    }

    /// A fatal signal ends the caller's wait. The operation still runs to its end.
    async fn serve_request(&self, request: Request<'_>) {
        let runtime = self.context.client.get_runtime();
        let signal = self.processes.wait_for_fatal_signal(runtime, request.header.pid);
        match select(pin!(self.answer_request(request)), pin!(signal)).await {
            Either::Left((reply, _)) => self
                .device
                .send_reply(request.header.unique, reply.as_deref().map_err(|error| *error)),
            Either::Right(((), operation)) => {
                self.device.send_reply(request.header.unique, Err(Errno::Interrupted.into()));
                drop(operation.await);
            }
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
        let result = match invalidation {
            Invalidation::Inode(node) => self.device.invalidate_inode(INodeNo(*node), 0, 0),
            Invalidation::Name(parent, name) => {
                self.device.invalidate_name(INodeNo(*parent), name, false)
            }
        };
        if let Err(error) = result {
            tracing::debug!(%error, "the kernel has refused an invalidation");
        }
    }

    pub fn set_descriptor_flags(&self, flags: FdFlags) -> io::Result<()> {
        fcntl_setfd(&self.device, flags)?;
        self.mountpoint.set_descriptor_flags(flags)
    }

    pub fn save_state(&self) -> Option<SavedConnection> {
        Some(SavedConnection {
            has_xattrs: self.has_xattrs,
            device: self.device.0.as_raw_fd(),
            mountpoint: self.mountpoint.save_state()?,
            views: self.views.lock().clone(),
        })
    }
}
