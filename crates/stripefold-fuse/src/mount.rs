//! Mounting and unmounting.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Fuse, FusedFuture};
use scopeguard::ScopeGuard;
use stripefold_client::Client;
use stripefold_protocol::InodeId;

use crate::adapter::Adapter;
use crate::block_mount::{hold_mount_namespace, mount_block_device};
use crate::connection::{Connection, FUSE_HELPER_NAMES, MAX_REQUEST_BYTES};
use crate::filesystem::RequestHandler;
use crate::handover::Handover;
use crate::helper_threads::check_helper_calls;
use crate::linux::LinuxHost;
use crate::readers::Readers;
use crate::root_binding::{
    BOUND_ROOT_NODE, RootBinding, TemporaryMountpoint, detach_path, read_device,
};
use crate::suspend::watch_for_resume;
use crate::watchdog::start_watchdog;
use crate::wire::INodeNo;

/// A running helper makes `umount` fail, so the mount waits for its first one unless the cluster is slow.
const FIRST_HELPER_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct MountOptions {
    /// The source column of the mount table.
    pub source: String,
    /// The directory that appears at the mountpoint.
    pub root: InodeId,
    /// Lets other users access the mount. The default is true for root.
    pub allow_other: bool,
    pub is_read_only: bool,
    /// Honors setuid and setgid bits on exec.
    pub allow_suid: bool,
    /// Lets device nodes be opened.
    pub allow_devices: bool,
    pub allow_exec: bool,
    pub should_update_atime: bool,
    /// Saves the request of a read-only `close`, for 1.4 times the warm reads/s. Off because that
    /// `close` then keeps the POSIX locks that the process took through other descriptors. Turn it
    /// on where no program unlocks in that way. See journal/fuse-requests.md.
    pub skip_read_only_flush: bool,
    /// The most threads that read requests from the kernel.
    pub thread_count: usize,
    /// How long a thread polls for the next request after a reply, while such polls succeed.
    pub poll_duration: Duration,
    /// A request that waits for longer is logged. Zero disables that.
    pub slow_operation_threshold: Duration,
}

impl Default for MountOptions {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            source: "stripefold".to_owned(),
            root: InodeId::ROOT,
            allow_other: rustix::process::geteuid().is_root(),
            is_read_only: false,
            allow_suid: false,
            allow_devices: false,
            allow_exec: true,
            should_update_atime: true,
            skip_read_only_flush: false,
            thread_count: core_count.clamp(2, 16),
            poll_duration: Duration::from_micros(100),
            slow_operation_threshold: Duration::from_secs(1),
        }
    }
}

/// A mounted file system. Dropping it unmounts.
pub struct Mount {
    pub(crate) handover: Handover,
    session_result: Fuse<oneshot::Receiver<io::Result<()>>>,
}

impl Mount {
    /// Detaches the mount. Files that are open keep working until they are closed.
    pub fn unmount(&mut self) -> io::Result<()> {
        self.handover.adapter.snapshots.detach_mounts();
        let binding = self.handover.binding.take().filter(|_| !self.session_result.is_terminated());
        // It can wait for a reply, and the watchdog needs a main thread that SIGKILL can end.
        let detach_mount = || binding.map_or(Ok(()), RootBinding::detach_mount);
        std::thread::spawn(detach_mount).join().expect("it does not panic")
    }

    pub(crate) fn set_binding(&mut self, binding: RootBinding, has_watchdog: bool) {
        // For a restarted mount. Without `/proc`, it has not got a block device either.
        drop(hold_mount_namespace());
        if !has_watchdog && let Err(error) = start_watchdog(binding.device) {
            tracing::warn!(%error, "cannot start the watchdog, so a killed mount can need `umount -f`");
        }
        self.handover.adapter.binding.get_or_init(|| binding.clone());
        self.handover.binding = Some(binding);
        let (sender, receiver) = std::sync::mpsc::channel();
        self.handover.adapter.cache_helper_directory(move || _ = sender.send(()));
        let _ = receiver.recv_timeout(FIRST_HELPER_TIMEOUT);
    }

    /// Passes the stores to all mappings to the client.
    pub async fn write_back_mappings(&self) -> stripefold_protocol::Result<()> {
        if self.session_result.is_terminated() {
            return Ok(());
        }
        let adapter = &self.handover.adapter;
        adapter.client.get_trees().write_back_files(adapter.begin_write_backs()).await
    }

    pub fn get_handover(&self) -> Handover {
        self.handover.clone()
    }

    /// Completes when the kernel has closed the connection. Cancel-safe.
    pub async fn wait_until_unmounted(&mut self) -> io::Result<()> {
        if self.session_result.is_terminated() {
            return Ok(());
        }
        (&mut self.session_result).await.map_err(|_| io::Error::other("FUSE thread panicked"))?
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if let Err(error) = self.unmount() {
            tracing::warn!(%error, "cannot unmount");
        }
    }
}

/// Checks that this process can mount. The error says what to do.
pub fn check_fuse_available() -> io::Result<()> {
    if let Err(error) = Connection::open_device() {
        let remedy = match error.kind() {
            io::ErrorKind::PermissionDenied => "run as root, or run `sudo chmod 666 /dev/fuse`",
            _ => "run `sudo modprobe fuse`, or start the container with `--device /dev/fuse`",
        };
        return Err(io::Error::new(
            error.kind(),
            format!("cannot open /dev/fuse: {error}; {remedy}"),
        ));
    }
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    let has_helper = std::env::split_paths(&search_path)
        .any(|directory| FUSE_HELPER_NAMES.iter().any(|n| directory.join(n).exists()));
    if !has_helper && !rustix::process::geteuid().is_root() {
        let message = "fusermount3 is not in PATH; run `sudo apt install fuse3`, or run as root";
        return Err(io::Error::new(io::ErrorKind::NotFound, message));
    }
    check_helper_calls()
}

/// Returns once the mount serves requests. Call `Client::shut_down` after it has ended.
/// Call it on the main thread, whose exit ends the mount.
pub fn mount(client: Client, mountpoint: &Path, options: &MountOptions) -> io::Result<Mount> {
    check_fuse_available()?;
    let can_bind = rustix::process::geteuid().is_root();
    let temporary_mountpoint = can_bind.then(TemporaryMountpoint::create_directory).and_then(|result| {
        result.inspect_err(|error| tracing::warn!(%error, "cannot create a temporary mountpoint, so path walks cost a request; set TMPDIR")).ok()
    });
    let (fuse_mountpoint, root_node) = match &temporary_mountpoint {
        Some(TemporaryMountpoint(path)) => (path.as_path(), BOUND_ROOT_NODE),
        None => (mountpoint, INodeNo::ROOT),
    };
    let canonical_path =
        mountpoint.canonicalize().map_err(|error| explain_mount_error(error, mountpoint))?;
    let handler = create_handler(client, options, root_node)?;
    let block_connection = temporary_mountpoint.is_some()
        .then(|| mount_block_device(fuse_mountpoint, options))
        .and_then(|result| {
            result.inspect_err(|error| tracing::warn!(%error, "cannot mount a loop device, so syncfs needs FUSE protocol 7.47")).ok()
        });
    let connection = block_connection
        .map_or_else(|| Connection::mount_file_system(fuse_mountpoint, "stripefold", options), Ok);
    let connection = connection.map_err(|error| explain_mount_error(error, mountpoint))?;
    let cleanup = scopeguard::guard((), |()| drop(detach_path(fuse_mountpoint)));
    connection.answer_init(|offer| Ok(handler.accept_offer(offer)))?;
    let mut mount = serve_requests(connect_handler(handler, connection, options)?)?;
    let binding = match &temporary_mountpoint {
        Some(temporary_mountpoint) => temporary_mountpoint.bind_root(mountpoint),
        None => read_device(&canonical_path)
            .map(|device| RootBinding { device, mountpoint: canonical_path }),
    };
    let binding = binding.map_err(|error| explain_mount_error(error, mountpoint))?;
    ScopeGuard::into_inner(cleanup);
    drop(temporary_mountpoint);
    mount.set_binding(binding, false);
    if let Err(error) = raise_readahead(mountpoint) {
        tracing::debug!(%error, "kernel readahead stays at its default");
    }
    Ok(mount)
}

pub(crate) fn create_handler(
    client: Client,
    options: &MountOptions,
    root_node: INodeNo,
) -> io::Result<RequestHandler> {
    client.set_spill_storage(crate::spill_files::create_spill_storage());
    let handler = RequestHandler(Adapter::start(client, Arc::new(LinuxHost), options, root_node));
    let adapter = Arc::downgrade(&handler.0);
    std::thread::Builder::new().name("resume-watcher".to_owned()).spawn(move || {
        if let Err(error) = watch_for_resume(&adapter) {
            tracing::warn!(%error, "a step of the wall clock will not end the leases");
        }
    })?;
    Ok(handler)
}

/// From now on the handler can send notifications.
pub(crate) fn connect_handler(
    RequestHandler(adapter): RequestHandler,
    connection: Connection,
    options: &MountOptions,
) -> io::Result<Handover> {
    let (runtime, connection) = (adapter.client.get_runtime().clone(), Arc::new(connection));
    let readers = Readers::new(
        runtime,
        connection.clone(),
        options.thread_count.max(1),
        options.poll_duration,
    )?;
    adapter.connect_device(connection.clone(), readers.clone());
    Ok(Handover { adapter, connection, readers, binding: None })
}

pub(crate) fn serve_requests(handover: Handover) -> io::Result<Mount> {
    handover.adapter.adopt_open_files();
    let (readers, handler) = (handover.readers.clone(), RequestHandler(handover.adapter.clone()));
    let (sender, receiver) = oneshot::channel();
    std::thread::Builder::new().name("fuse-monitor".to_owned()).spawn(move || {
        drop(sender.send(readers.serve_requests(&|request| handler.handle_request(request))));
    })?;
    Ok(Mount { handover, session_result: receiver.fuse() })
}

fn explain_mount_error(error: io::Error, mountpoint: &Path) -> io::Error {
    let remedy = match error.kind() {
        io::ErrorKind::NotFound => "; create the directory first",
        io::ErrorKind::NotConnected => "; remove the dead mount with `umount -f -l` first",
        io::ErrorKind::PermissionDenied => {
            "; mount on a directory that you own, or as root (a container needs `--cap-add SYS_ADMIN`)"
        }
        _ => "",
    };
    io::Error::new(error.kind(), format!("cannot mount on {mountpoint:?}: {error}{remedy}"))
}

/// INIT can only lower the readahead of 128 KiB. Raising it through sysfs needs root.
pub(crate) fn raise_readahead(mountpoint: &Path) -> io::Result<()> {
    let (major, minor) = read_device(mountpoint)?;
    let suffix = if major == 0 { "" } else { "-fuseblk" };
    let path = format!("/sys/class/bdi/{major}:{minor}{suffix}/read_ahead_kb");
    std::fs::write(path, (MAX_REQUEST_BYTES >> 10).to_string())
}
