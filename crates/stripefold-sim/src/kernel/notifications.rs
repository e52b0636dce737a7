//! The notifications that the mount sends, after fs/fuse/notify.c.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use stripefold_coherence::{HelperCall, KernelId, NameInvalidation};
use stripefold_fuse::{Device, ErrorNumber, INodeNo, Notification, NotificationCallback};
use stripefold_platform::BoxFuture;

use super::inodes::ALL_ATTRIBUTES;
use super::{Defect, Kernel, KernelInode, Path, Thread};

const NOTIFICATION_DELAY: Duration = Duration::from_micros(20);

pub struct ModelDevice(pub Arc<Kernel>);

impl Device for ModelDevice {
    fn invalidate_attributes(&self, node: INodeNo) -> io::Result<()> {
        self.0.find_inode(node).inspect(|inode| self.0.advance_version(inode, ALL_ATTRIBUTES));
        Ok(())
    }

    fn send_reply(&self, request_id: u64, reply: Result<&[u8], ErrorNumber>) {
        self.0.connection.deliver_reply(request_id, reply);
    }

    fn send_notifications(&self, notifications: Vec<Notification>, callback: NotificationCallback) {
        let kernel = self.0.clone();
        self.0.runtime.spawn(async move {
            let mut thread = None;
            for notification in notifications {
                kernel.world.sleep(NOTIFICATION_DELAY).await;
                tracing::debug!("{notification:x?}");
                // A pause of the process does not stop a thread that is in the kernel.
                if let Notification::RecordThread(path) = notification {
                    let sender = thread.insert(Thread::create_helper(&kernel));
                    let _ = path.set(format!("1/task/{}", sender.id));
                    continue;
                }
                let task = kernel.clone().apply_notification(notification, thread.take());
                if let Err(error) = kernel.world.get_runtime().spawn_scoped(task).await {
                    return callback(Err(error));
                }
            }
            callback(Ok(()));
        });
    }

    fn start_helper(&self, node: INodeNo, call: HelperCall, callback: NotificationCallback) {
        let task = self.0.world.get_runtime().spawn_scoped(self.0.clone().run_helper(node, call));
        self.0.runtime.spawn(async move { callback(task.await) });
    }

    fn wait_for_queued_requests(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.0.connection.wait_for_queued_requests())
    }
}

impl Kernel {
    pub(super) fn find_inode(&self, node: INodeNo) -> Option<Arc<KernelInode>> {
        self.caches.lock().inodes.get(&KernelId(node.0)).cloned()
    }

    /// `thread` is the sender, if the mount can look it up in `/proc`.
    async fn apply_notification(
        self: Arc<Self>,
        notification: Notification,
        thread: Option<Thread>,
    ) -> io::Result<()> {
        match notification {
            // `fuse_reverse_inval_inode`.
            Notification::InvalidatePages { node, offset, length } => {
                self.preempt_thread().await;
                let Some(inode) = self.find_inode(node) else { return Ok(()) };
                self.advance_version(&inode, ALL_ATTRIBUTES);
                let end = if length > 0 { (offset + length) as usize } else { usize::MAX };
                let invalidation = self.invalidate_pages(&inode, offset as usize..end);
                match thread {
                    Some(thread) => drop(
                        thread.run_system_call((libc::SYS_writev, 0), invalidation.map(Ok)).await,
                    ),
                    None => invalidation.await,
                }
            }
            Notification::RecordThread(_) => {}
            // `fuse_notify_store`.
            Notification::RaiseSize { node, size, last_byte } => {
                self.preempt_thread().await;
                let Some(inode) = self.find_inode(node) else { return Ok(()) };
                if size as usize > inode.get_size() {
                    self.raise_size(&inode, size as usize);
                }
                let (page, _lock) = inode.grab_page(size as usize - 1).await;
                page.write_bytes(size as usize - 1, last_byte.as_slice());
            }
            Notification::InvalidateName { directory, name, invalidation } => {
                let Some(directory) = self.find_inode(directory) else { return Ok(()) };
                return self.invalidate_name(Path(directory, name), invalidation).await;
            }
        }
        Ok(())
    }

    /// `fuse_reverse_inval_entry`.
    async fn invalidate_name(&self, path: Path, invalidation: NameInvalidation) -> io::Result<()> {
        let is_expiry = invalidation == NameInvalidation::Expire;
        if is_expiry && !self.options.can_expire {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let _lock = match self.options.defect {
            Some(Defect::InvalidationTakesNoLock) => None,
            _ => Some(path.0.lock.write().await),
        };
        if let Some(dentry) = self.find_dentry(&path) {
            path.0.invalidate_attributes(ALL_ATTRIBUTES);
            self.set_timeout(&dentry, Duration::ZERO);
            if !is_expiry && self.options.defect != Some(Defect::RemovalOnlyExpires) {
                self.unhash_dentry(&dentry);
            }
        }
        Ok(())
    }
}
