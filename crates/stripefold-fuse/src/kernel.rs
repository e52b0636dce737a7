//! What the adapter needs from the kernel besides requests. `linux` implements it for a real mount, and
//! the simulator for its kernel model.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use stripefold_coherence::{HelperCall, NameInvalidation, ThreadId};
use stripefold_platform::{BoxFuture, Instant};
use stripefold_protocol::Name;

use crate::wire::{ErrorNumber, INodeNo};

/// A notification that can wait for a lock in the kernel.
#[derive(Debug)]
pub enum Notification {
    /// Also invalidates the attributes. A `length` of 0 extends to the end of the file.
    InvalidatePages {
        node: INodeNo,
        offset: i64,
        length: i64,
    },
    /// Sets the directory in `/proc` of the thread that sends the following notifications.
    RecordThread(Arc<OnceLock<String>>),
    /// Raises the size of a file to `size` if it is less, and then stores `last_byte` to its page.
    RaiseSize {
        node: INodeNo,
        size: u64,
        last_byte: Option<u8>,
    },
    InvalidateName {
        directory: INodeNo,
        name: Name,
        invalidation: NameInvalidation,
    },
}

pub type NotificationCallback = Box<dyn FnOnce(io::Result<()>) + Send>;

/// The connection through `/dev/fuse`.
pub trait Device: Send + Sync + 'static {
    /// Never blocks.
    fn invalidate_attributes(&self, node: INodeNo) -> io::Result<()>;

    fn send_reply(&self, request_id: u64, reply: Result<&[u8], ErrorNumber>);

    /// Sends `notifications` in order until one fails, in the background, and then calls `callback`.
    fn send_notifications(&self, notifications: Vec<Notification>, callback: NotificationCallback);

    /// Runs `call` on `node` in a new thread, and then calls `callback`.
    fn start_helper(&self, node: INodeNo, call: HelperCall, callback: NotificationCallback);

    /// Completes when each request that the kernel has queued so far has been through its handler.
    fn wait_for_queued_requests(&self) -> BoxFuture<'_, ()>;
}

/// The machine of the mount. Each `path` is relative to `/proc`.
pub trait Host: Send + Sync + 'static {
    fn read_proc_file(&self, path: &str) -> Option<String>;

    fn read_proc_link(&self, path: &str) -> Option<PathBuf>;

    fn can_read_proc_file(&self, path: &str) -> bool;

    /// Can block.
    fn read_memory(&self, _thread_id: ThreadId, _address: u64, _length: usize) -> Option<Vec<u8>> {
        None
    }

    /// Does not depend on `/proc`, in which `hidepid` makes a running thread absent.
    fn has_exited(&self, thread_id: ThreadId) -> bool;

    /// The clock of the kernel's timeouts, which stands still during a suspend.
    fn read_clock(&self) -> Instant;
}
