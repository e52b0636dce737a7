//! What this crate needs from the kernel.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefold_platform::{BoxFuture, Instant};
use stripefold_protocol::{InodeId, Name, Timestamp};

/// The kernel's id of an inode. It equals the [`InodeId`], except for the alias of a moved directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KernelId(pub u64);

impl From<InodeId> for KernelId {
    fn from(inode: InodeId) -> Self {
        Self(inode.0)
    }
}

/// The timeout of a name that a path walk may have to wait for.
pub const SHORT_NAME_TIMEOUT: Duration = Duration::from_millis(500);

/// Starts the names under which helpers find regular files.
pub const TEMPORARY_NAME_PREFIX: &str = "\x01stripefold ";

/// A directory and a name in it.
pub type Location = (KernelId, Name);

/// 0 stands for all threads outside the mount's PID namespace.
pub type ThreadId = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NameInvalidation {
    /// Clears the timeout. A LOOKUP reply that is applied later can set it again.
    Expire,
    /// Unhashes the dentry, which detaches the mounts below it and fails `getcwd` in it.
    Remove,
}

/// What a helper thread does with the inode that it has opened with `O_PATH`. It must wake no task,
/// because it lacks the runtime's descriptors.
#[derive(Debug)]
pub enum HelperAction {
    /// Opens this name in it, without following a symlink or a mount.
    OpenName(Name),
    /// Sends a GETATTR. Fails with `WouldBlock` unless the kernel then has the reply's mode and owner.
    RefreshPermissions,
    /// The same for the link count.
    RefreshLinkCount,
    /// Sends a SETATTR, which must change nothing.
    SetTimes,
    /// Takes and releases the inode lock.
    LockInode,
    /// Stores the kernel's size and ctime of the file, without a request.
    ReadSize(Arc<OnceLock<(u64, Timestamp)>>),
    /// Writes the dirty pages back.
    WriteBack(Arc<WriteBack>),
}

/// What the helpers of one series of write-backs have read in `/proc`, so that they read each descriptor once.
#[derive(Debug, Default)]
pub struct DescriptorIndex {
    /// The number of files in the series.
    pub file_count: usize,
    /// By process id.
    pub processes: Mutex<FxHashMap<i32, ProcessDescriptors>>,
}

#[derive(Debug, Default)]
pub struct ProcessDescriptors {
    pub unread_numbers: VecDeque<i32>,
    /// The numbers of the writable descriptors among the others, by inode number.
    pub writable_numbers: FxHashMap<u64, Vec<i32>>,
}

#[derive(Debug, Default)]
pub struct WriteBack {
    /// The helper duplicates a descriptor of one of these threads, or else opens the file for reading.
    pub thread_ids: Vec<ThreadId>,
    pub descriptors: Arc<DescriptorIndex>,
    pub is_open: OnceLock<()>,
    /// The `close` of a duplicate then waits for the inode lock.
    pub is_written: OnceLock<()>,
    /// A helper with a duplicate then serves these.
    pub queue: Option<Arc<crate::CallQueue>>,
}

pub struct HelperThread {
    pub id: ThreadId,
    /// Its directory in `/proc`, which can belong to another PID namespace.
    pub proc_path: String,
}

pub struct HelperCall {
    /// From the root to the inode, for a mount that may not open file handles.
    pub path: Option<Vec<Name>>,
    /// The path is one name that no directory has, and any other directory can stand for the root.
    pub is_temporary: bool,
    pub action: HelperAction,
    /// The thread calls it before its first request, and drops the result after its last.
    pub register_thread: Box<dyn FnOnce(HelperThread) -> Box<dyn Send> + Send>,
}

pub trait Notifications: Send + Sync + 'static {
    /// The mounted directory.
    fn get_root(&self) -> KernelId;

    /// Runs `call` on `inode` in a new thread of the mount. Must be polled to its end.
    fn run_helper(&self, inode: KernelId, call: HelperCall) -> BoxFuture<'static, io::Result<()>>;

    /// Takes no lock. The kernel also discards the attributes in the replies to its earlier GETATTR
    /// and LOOKUP requests, unless such a reply creates the inode.
    fn invalidate_attributes(&self, inode: KernelId);

    /// Takes the lock of `directory` once per name.
    fn invalidate_names(
        &self,
        directory: KernelId,
        names: Vec<(Name, NameInvalidation)>,
    ) -> BoxFuture<'static, io::Result<()>>;

    /// The clock of the kernel's timeouts, which stands still during a suspend.
    fn read_clock(&self) -> Instant;

    /// Bounds the wait for a name that cannot be invalidated.
    fn get_max_name_timeout(&self) -> Duration;
}

/// What the kernel does when a system call fails with `ESTALE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SystemCall {
    /// Can hold a directory lock during a GETATTR, and is repeated once.
    Change,
    /// A `Change` that can hold the locks of two directories.
    Rename,
    /// Like `Change`, but is not repeated if the LOOKUP of its last component fails.
    Create,
    /// Can hold a directory lock, and is not repeated.
    Bind,
    Other,
}

/// Knowledge of the threads that send requests. Each method must give its negative answer when in
/// doubt, which makes the mount slower.
pub trait Threads: Send + Sync + 'static {
    /// True if the other methods are likely to have answers for `thread`.
    fn is_observable(&self, thread: ThreadId) -> bool;

    /// True only if `thread` is not between receiving a reply and applying it.
    fn is_idle(&self, thread: ThreadId) -> bool;

    /// True if `thread` is in an uninterruptible sleep, as in a wait for a directory lock.
    fn is_uninterruptible(&self, thread: ThreadId) -> bool;

    /// True only if `thread` waits for a directory lock, or for another thread's LOOKUP of its name.
    fn is_blocked(&self, thread: &HelperThread) -> bool;

    /// Whether [`Self::read_system_call`] has no answer for `thread`, or `None` while it is running.
    fn is_call_hidden(&self, thread: ThreadId) -> Option<bool>;

    /// The call in which `thread` waits for a reply.
    fn read_system_call(&self, thread: ThreadId) -> Option<SystemCall>;
}
