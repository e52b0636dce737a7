//! The [`Device`] and [`Host`] of a real mount.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use fuser::{INodeNo, Notifier};
use rustix::fs::Access;
use rustix::io::Errno;
use rustix::process::{Pid, getpriority_process};
use rustix::time::ClockId;
use stripefold_coherence::{NameInvalidation, ThreadId};
use stripefold_platform::{BoxFuture, Instant, Runtime};

use crate::adapter::Adapter;
use crate::inline_notifications::schedule_notification;
use crate::kernel::{Device, Host, Notification, NotificationCallback};
use crate::readers::Readers;
use crate::request_barrier::RequestBarrier;
use crate::suspend;

const BARRIER_POLL_INTERVAL: Duration = Duration::from_millis(1);

struct LinuxDevice {
    runtime: Runtime,
    notifier: Notifier,
    readers: Arc<Readers>,
}

impl Adapter {
    pub fn connect_notifier(&self, notifier: Notifier) {
        let (runtime, readers) = (self.client.get_runtime().clone(), self.readers.clone());
        self.invalidator.connect(Arc::new(LinuxDevice { runtime, notifier, readers }));
    }
}

fn write_notification(notifier: &Notifier, notification: Notification) -> io::Result<()> {
    match notification {
        Notification::InvalidatePages { node, offset, length } => {
            notifier.inval_inode(node, offset, length)
        }
        Notification::Store { node, offset, data } => notifier.store(node, offset, &data),
        Notification::InvalidateName { directory, name, invalidation } => {
            let name = OsStr::from_bytes(name.as_bytes());
            match invalidation {
                NameInvalidation::Expire => notifier.expire_entry(directory, name),
                NameInvalidation::Remove => notifier.inval_entry(directory, name),
            }
        }
    }
}

impl Device for LinuxDevice {
    fn invalidate_attributes(&self, node: INodeNo) -> io::Result<()> {
        self.notifier.inval_inode(node, -1, 0)
    }

    fn send_notifications(&self, notifications: Vec<Notification>, callback: NotificationCallback) {
        // These often wait for a directory lock.
        let has_names = matches!(notifications.first(), Some(Notification::InvalidateName { .. }));
        let (runtime, notifier) = (self.runtime.clone(), self.notifier.clone());
        let job = Box::new(move || {
            let result = (notifications.into_iter())
                .try_for_each(|notification| write_notification(&notifier, notification));
            runtime.run_woken_tasks(|| callback(result));
        });
        match has_names {
            true => self.runtime.spawn_blocking(job),
            false => schedule_notification(&self.runtime, job),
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

pub struct LinuxHost;

impl Host for LinuxHost {
    fn read_proc_file(&self, path: &str) -> Option<String> {
        // A file can contain a thread's name, which need not be UTF-8.
        let bytes = std::fs::read(format!("/proc/{path}")).ok()?;
        Some(String::from_utf8_lossy(&bytes).into_owned())
    }

    fn read_proc_link(&self, path: &str) -> Option<PathBuf> {
        std::fs::read_link(format!("/proc/{path}")).ok()
    }

    fn can_read_proc_file(&self, path: &str) -> bool {
        rustix::fs::access(format!("/proc/{path}"), Access::READ_OK).is_ok()
    }

    fn has_exited(&self, thread_id: ThreadId) -> bool {
        Pid::from_raw(thread_id as i32)
            .is_some_and(|id| getpriority_process(Some(id)) == Err(Errno::SRCH))
    }

    fn read_clock(&self) -> Instant {
        Instant(suspend::read_clock(ClockId::Monotonic))
    }
}
