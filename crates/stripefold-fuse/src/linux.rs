//! The [`Device`] and [`Host`] of a real mount.

use std::fs::File;
use std::hash::BuildHasher;
use std::io;
use std::io::Read;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use rustix::fs::Access;
use rustix::io::Errno;
use rustix::process::{Pid, getpriority_process};
use rustix::time::ClockId;
use stripefold_coherence::{
    HelperAction, HelperCall, NameInvalidation, TEMPORARY_NAME_PREFIX, ThreadId,
};
use stripefold_platform::{BoxFuture, Instant, Runtime, start_thread_with_retries};
use zerocopy::IntoBytes;

use crate::adapter::Adapter;
use crate::connection::Connection;
use crate::helper_pool::{HelperJob, HelperPool};
use crate::helper_threads::{run_call, run_helper};
use crate::inline_notifications::{queue_notification, schedule_notification};
use crate::kernel::{Device, Host, Notification, NotificationCallback};
use crate::readers::Readers;
use crate::request_barrier::RequestBarrier;
use crate::root_binding::RootBinding;
use crate::wire::{ErrorNumber, FUSE_NOTIFY_STORE, INodeNo, InitFlags, NotifyStoreOut, OutHeader};
use crate::{helper_directory, suspend};

const BARRIER_POLL_INTERVAL: Duration = Duration::from_millis(1);
const OPEN_PROC_FILE_COUNT: usize = 64;

struct LinuxDevice {
    runtime: Runtime,
    connection: Arc<Connection>,
    can_expire: bool,
    readers: Arc<Readers>,
    binding: Arc<OnceLock<RootBinding>>,
    helper_pool: Arc<HelperPool>,
}

impl Adapter {
    pub fn connect_device(&self, connection: Arc<Connection>, readers: Arc<Readers>) {
        let (runtime, binding) = (self.client.get_runtime().clone(), self.binding.clone());
        let can_expire = self.kernel_offer.wait().flags.contains(InitFlags::FUSE_HAS_EXPIRE_ONLY);
        self.invalidator.connect(Arc::new(LinuxDevice {
            runtime,
            connection,
            can_expire,
            readers,
            binding,
            helper_pool: Arc::default(),
        }));
    }
}

/// Only a store of at least one byte sets the size. `fuse_notify_store` does that before it copies the data, so
/// without `last_byte` this passes an unreadable address.
fn raise_size(
    connection: &Connection,
    node: INodeNo,
    size: u64,
    last_byte: Option<u8>,
) -> io::Result<()> {
    let store = NotifyStoreOut { nodeid: node, offset: size - 1, size: 1, padding: 0 };
    let header = OutHeader::new(0, FUSE_NOTIFY_STORE, size_of_val(&store) + 1);
    let data = last_byte.as_ref().map_or(std::ptr::null(), std::ptr::from_ref);
    let [header, store] =
        [header.as_bytes(), store.as_bytes()].map(|part| (part.as_ptr(), part.len()));
    let parts = [header, store, (data, 1)]
        .map(|(start, iov_len)| libc::iovec { iov_base: start.cast_mut().cast(), iov_len });
    // SAFETY: the call only reads, and the kernel checks both addresses.
    let result = unsafe { libc::writev(connection.0.as_raw_fd(), parts.as_ptr(), 3) };
    let error = io::Error::last_os_error();
    // `ENOENT` means that the kernel has evicted the inode.
    let is_expected =
        result >= 0 || matches!(error.raw_os_error(), Some(libc::EFAULT | libc::ENOENT));
    if is_expected { Ok(()) } else { Err(error) }
}

fn write_notification(
    connection: &Connection,
    can_expire: bool,
    notification: Notification,
) -> io::Result<()> {
    match notification {
        Notification::InvalidatePages { node, offset, length } => {
            connection.invalidate_inode(node, offset, length)
        }
        Notification::RecordThread(path) => {
            let link = std::fs::read_link("/proc/thread-self").unwrap_or_default();
            path.get_or_init(|| link.display().to_string());
            Ok(())
        }
        Notification::RaiseSize { node, size, last_byte } => {
            raise_size(connection, node, size, last_byte)
        }
        Notification::InvalidateName { directory, name, invalidation } => {
            let name = name.as_bytes();
            if name.starts_with(TEMPORARY_NAME_PREFIX.as_bytes()) {
                drop(connection.invalidate_name(helper_directory::NODE, name, false));
            }
            match invalidation {
                // An older kernel would remove the name.
                NameInvalidation::Expire if !can_expire => Err(Errno::NOTSUP.into()),
                _ => connection.invalidate_name(
                    directory,
                    name,
                    invalidation == NameInvalidation::Expire,
                ),
            }
        }
    }
}

impl LinuxDevice {
    /// Blocked notifications can fill the runtime's pool. A failure drops `job`, whose callback then reports an error.
    fn start_launcher(&self, job: impl FnOnce() + Send + 'static) {
        let runtime = self.runtime.clone();
        self.runtime.poll_then_spawn(async move {
            let sleep = |duration| runtime.sleep(duration);
            drop(start_thread_with_retries("fuse-launcher", job, sleep).await);
        });
    }
}

impl Device for LinuxDevice {
    fn invalidate_attributes(&self, node: INodeNo) -> io::Result<()> {
        self.connection.invalidate_inode(node, -1, 0)
    }

    fn send_reply(&self, request_id: u64, reply: Result<&[u8], ErrorNumber>) {
        self.connection.send_reply(request_id, reply);
    }

    fn send_notifications(&self, notifications: Vec<Notification>, callback: NotificationCallback) {
        // These often wait for a directory lock.
        let has_names = matches!(notifications.first(), Some(Notification::InvalidateName { .. }));
        let (runtime, connection) = (self.runtime.clone(), self.connection.clone());
        let can_expire = self.can_expire;
        let job = Box::new(move || {
            let result = (notifications.into_iter()).try_for_each(|notification| {
                write_notification(&connection, can_expire, notification)
            });
            runtime.run_woken_tasks(|| callback(result));
        });
        match has_names {
            true => queue_notification(&self.runtime, job),
            false => schedule_notification(&self.runtime, job),
        }
    }

    fn start_helper(&self, node: INodeNo, call: HelperCall, callback: NotificationCallback) {
        let (runtime, binding) = (self.runtime.clone(), self.binding.get().cloned());
        let callback: NotificationCallback =
            Box::new(move |result| runtime.run_woken_tasks(|| callback(result)));
        let binding = binding.ok_or_else(|| io::Error::other("the mount is not attached"));
        if !matches!(&call.action, HelperAction::WriteBack(call) if call.descriptors.file_count > 1)
        {
            let run = move || binding.and_then(|binding| run_helper(binding, node, call));
            return self.start_launcher(move || callback(run()));
        }
        let call = Box::new(move || run_call(&binding?, node, call));
        if let Some(job) = self.helper_pool.offer_job(HelperJob { call, callback }) {
            let pool = self.helper_pool.clone();
            self.start_launcher(move || pool.serve_jobs(job));
        }
    }

    fn wait_for_queued_requests(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            let mut barrier = RequestBarrier::default();
            while !barrier.has_passed(&self.readers) {
                self.runtime.sleep(BARRIER_POLL_INTERVAL).await;
            }
        })
    }
}

/// Keeps the files of recent callers open, because each WRITE needs that of its thread, and an `open` in
/// `/proc` takes longer than the read.
fn read_system_call(path: &str) -> Option<String> {
    type Slot = Mutex<Option<(String, File)>>;
    static FILES: [Slot; OPEN_PROC_FILE_COUNT] = [const { Mutex::new(None) }; _];
    let slot = &FILES[FxBuildHasher.hash_one(path) as usize % FILES.len()];
    let read_line = |(path, file): (String, File)| {
        let mut bytes = [0; 256];
        let length = file.read_at(&mut bytes, 0).ok()?;
        *slot.lock() = Some((path, file));
        Some(String::from_utf8_lossy(&bytes[..length]).into_owned())
    };
    // The read can block, so it holds no lock. It fails if a new thread has the same id.
    let cached = slot.lock().take_if(|(cached_path, _)| cached_path == path);
    (cached.and_then(read_line))
        .or_else(|| read_line((path.to_owned(), File::open(format!("/proc/{path}")).ok()?)))
}

pub struct LinuxHost;

impl Host for LinuxHost {
    fn read_proc_file(&self, path: &str) -> Option<String> {
        if path.ends_with("/syscall") {
            return read_system_call(path);
        }
        let (file, mut bytes) =
            (File::open(format!("/proc/{path}")).ok()?, Vec::with_capacity(2048));
        // Unlike `fs::read`, it does not ask for the size, which is 0 in `/proc`.
        file.take(u64::MAX).read_to_end(&mut bytes).ok()?;
        // A file can contain a thread's name, which need not be UTF-8.
        Some(String::from_utf8_lossy(&bytes).into_owned())
    }

    fn read_proc_link(&self, path: &str) -> Option<PathBuf> {
        std::fs::read_link(format!("/proc/{path}")).ok()
    }

    fn can_read_proc_file(&self, path: &str) -> bool {
        rustix::fs::access(format!("/proc/{path}"), Access::READ_OK).is_ok()
    }

    fn read_memory(&self, thread_id: ThreadId, address: u64, length: usize) -> Option<Vec<u8>> {
        let (memory, mut bytes) = (File::open(format!("/proc/{thread_id}/mem")), vec![0; length]);
        memory.ok()?.read_exact_at(&mut bytes, address).ok().map(|()| bytes)
    }

    fn has_exited(&self, thread_id: ThreadId) -> bool {
        Pid::from_raw(thread_id as i32)
            .is_some_and(|id| getpriority_process(Some(id)) == Err(Errno::SRCH))
    }

    fn read_clock(&self) -> Instant {
        Instant(suspend::read_clock(ClockId::Monotonic))
    }
}
