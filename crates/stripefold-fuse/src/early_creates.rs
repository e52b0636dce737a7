//! Creates that wait for their commit after the kernel has released the directory lock.
//!
//! The CREATE is answered at once, with reserved ids and without timeouts. Before `open` returns, the
//! kernel therefore sends a GETATTR for its permission check, which waits for the commit and carries
//! its error. So the call stays durable and exact. See journal/shared-directories.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use fuser::OpenFlags;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_client::{EntryReply, FileHandle, FileReservation};
use stripefold_coherence::{SystemCall, ThreadId, Threads};
use stripefold_platform::Instant;
use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::{Errno, Error, InodeId, Name, Result};
use tokio::sync::SetOnce;

use crate::adapter::Adapter;
use crate::admission::{Gate, Permit};
use crate::dispatch::Call;
use crate::response::OpenedFile;

const MAX_PENDING_COUNT: usize = 256;
const MAX_DIRECTORY_COUNT: usize = 1024;
/// Two threads that create files in a directory within this period can compete for its lock.
const CONTENTION_PERIOD: Duration = Duration::from_secs(1);

struct PendingCreate {
    directory: InodeId,
    name: Name,
    reservation: FileReservation,
    outcome: SetOnce<Result<()>>,
    /// A restart of the mount would lose the outcome.
    _permit: Permit,
}

struct LastCreate {
    thread: ThreadId,
    time: Instant,
    /// The last create of any other thread.
    other_time: Option<Instant>,
}

#[derive(Default)]
pub struct EarlyCreates {
    /// A failed create stays until its RELEASE.
    pending: Mutex<Vec<Arc<PendingCreate>>>,
    last_creates: Mutex<FxHashMap<InodeId, LastCreate>>,
    /// This kernel has been seen to send the GETATTR within `open`.
    is_supported: AtomicBool,
}

impl EarlyCreates {
    async fn wait_for_outcome(&self, is_selected: impl Fn(&PendingCreate) -> bool) -> Result<()> {
        let create = self.pending.lock().iter().find(|create| is_selected(create)).cloned();
        match create {
            Some(create) => create.outcome.wait().await.clone(),
            None => Ok(()),
        }
    }

    /// Fails if the create of `inode` has failed.
    pub async fn wait_for_inode(&self, inode: InodeId) -> Result<()> {
        self.wait_for_outcome(|create| create.reservation.inode == inode).await
    }

    /// The kernel would unhash the new file's dentry if a LOOKUP did not find it.
    pub async fn wait_for_name(&self, directory: InodeId, name: &Name) {
        let is_selected = |create: &PendingCreate| {
            (create.directory, &create.name) == (directory, name) && !create.outcome.initialized()
        };
        drop(self.wait_for_outcome(is_selected).await);
    }

    /// Call it for each RELEASE. Returns false if the create of `handle` has failed.
    pub async fn release_handle(&self, handle: FileHandle) -> bool {
        let outcome = self.wait_for_outcome(|create| create.reservation.handle == handle).await;
        outcome.inspect_err(|_| self.remove_create(handle)).is_ok()
    }

    fn remove_create(&self, handle: FileHandle) {
        self.pending.lock().retain(|create| create.reservation.handle != handle);
    }

    /// Returns true if another thread has just created a file in `directory`. A single thread would
    /// gain nothing, and reserving inode numbers costs a log entry per shard.
    fn record_create(&self, directory: InodeId, thread: ThreadId, now: Instant) -> bool {
        let mut creates = self.last_creates.lock();
        if creates.len() >= MAX_DIRECTORY_COUNT {
            creates.clear();
        }
        let last =
            creates.entry(directory).or_insert(LastCreate { thread, time: now, other_time: None });
        let other_time = if last.thread == thread { last.other_time } else { Some(last.time) };
        *last = LastCreate { thread, time: now, other_time };
        other_time.is_some_and(|time| now - time < CONTENTION_PERIOD)
    }
}

impl Adapter {
    /// Call it for the first GETATTR of a new file from the thread that has created it.
    pub fn detect_early_create_support(&self, thread: ThreadId) {
        let is_supported = &self.early_creates.is_supported;
        if !is_supported.load(Relaxed)
            && self.processes.read_system_call(thread) == Some(SystemCall::Change)
        {
            is_supported.store(true, Relaxed);
        }
    }
}

impl Call {
    /// Returns the reply to this CREATE and the task that commits it, unless it has to wait itself.
    pub fn begin_early_create(
        &mut self,
        inode: &NewInode,
        flags: OpenFlags,
    ) -> Option<((EntryReply, OpenedFile), impl Future<Output = ()> + use<>)> {
        let Self { inode: directory, kernel_id, caller, .. } = *self;
        let (adapter, creates) = (self.adapter.clone(), &self.adapter.early_creates);
        let (name, request) = self.name.clone().zip(self.tracking.as_ref())?;
        let now = adapter.client.get_runtime().now();
        let is_useful = creates.record_create(directory, caller.thread_id, now);
        if !is_useful || !creates.is_supported.load(Relaxed) {
            return None;
        }
        let (reservation, entry) = adapter.client.reserve_file(directory, &name, inode)?;
        adapter.coherence.can_repeat_change(caller.thread_id).then_some(())?;
        let acquire_permit = || adapter.invalidator.get_admission().try_acquire_permit(Gate::Calls);
        self.permit = Some(acquire_permit()?);
        let _permit = acquire_permit()?;
        let outcome = SetOnce::new();
        let create = Arc::new(PendingCreate { directory, name, reservation, outcome, _permit });
        Some(creates.pending.lock())
            .filter(|pending| pending.len() < MAX_PENDING_COUNT)?
            .push(create.clone());
        metrics::counter!("stripefold_fuse_early_creates_total").increment(1);

        let file = OpenedFile {
            handle: reservation.handle,
            flags: adapter.choose_open_flags(flags, false),
        };
        let (inode, arrival) = (inode.clone(), request.get_arrival());
        let commit = async move {
            let result =
                adapter.client.create_reserved(reservation, directory, &create.name, inode).await;
            adapter.coherence.end_early_change(arrival, kernel_id);
            let outcome = match result {
                Ok((_, file)) => adapter.describe_open_file(file, flags).map(drop),
                // The kernel repeats the call, and then opens the existing file.
                Err(Error::Posix(Errno::Exists)) if flags.0 & libc::O_EXCL == 0 => {
                    Err(Errno::Stale.into())
                }
                Err(error) if flags.0 & libc::O_EXCL == 0 => Err(error),
                Err(error) => {
                    Err(adapter.resolve_create_error(directory, &create.name, error).await)
                }
            };
            if outcome.is_ok() {
                adapter.early_creates.remove_create(reservation.handle);
            } else if outcome == Err(Errno::Stale.into()) {
                adapter.coherence.prepare_repetition(caller.thread_id, kernel_id);
            }
            drop(create.outcome.set(outcome));
        };
        Some(((entry, file), commit))
    }
}
