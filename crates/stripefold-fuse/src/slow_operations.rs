//! The latency of each kind of request, and the log of slow requests.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, join, pending, select};
use metrics::{Histogram, histogram};
use parking_lot::Mutex;
use stripefold_client::{Client, Inspector, describe_blocker, escape_text};
use stripefold_platform::Instant;
use stripefold_protocol::clients::{Blocker, BlockerKind};
use stripefold_protocol::{InodeId, Name, get_entry_shard};

use crate::dispatch::Call;

/// Each report costs the metadata nodes some requests, so there are few.
const MAX_REPORTS_PER_WINDOW: u32 = 10;
const REPORT_WINDOW: Duration = Duration::from_secs(60);
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// An operation that is still pending after this further time is reported as unfinished.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(10);

macro_rules! define_operations {
    ($($name:ident)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Opcode { $($name),* }
        const OPCODES: &[Opcode] = &[$(Opcode::$name),*];
    };
}

define_operations! {
    Lookup Getattr Setattr Readlink Mknod Mkdir Symlink Link Unlink Rmdir Rename Create Tmpfile Open
    Read Write Flush Fsync Release Fallocate Lseek Readdir Readdirplus Fsyncdir Syncfs Statfs
    Setxattr Removexattr Getxattr Listxattr Getlk Setlk Flock CopyFileRange Ioctl
}

impl Opcode {
    /// True if the operation can change a file or a name. Commands do not count.
    pub fn can_change(self) -> bool {
        use Opcode::*;
        matches!(self, Mknod | Mkdir | Symlink | Link | Unlink | Rmdir | Rename | Create | Open)
            || matches!(self, Setattr | Setxattr | Removexattr | Write | Fallocate | CopyFileRange)
    }

    fn format_label(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

pub struct OperationMonitor {
    /// Indexed by opcode.
    durations: Vec<Histogram>,
    /// Zero disables the log.
    threshold: Duration,
    window: Mutex<ReportWindow>,
    /// A slow node makes many operations of all mounts slow at once, and their reports ask that node.
    inspection_lock: Arc<futures::lock::Mutex<()>>,
}

#[derive(Default)]
struct ReportWindow {
    end: Instant,
    report_count: u32,
    /// Since the last report.
    suppressed_count: u64,
}

impl OperationMonitor {
    pub fn new(threshold: Duration) -> Self {
        let durations = OPCODES.iter().map(|opcode| {
            histogram!("stripefold_fuse_request_seconds", "operation" => opcode.format_label())
        });
        let (window, inspection_lock) = Default::default();
        Self { durations: durations.collect(), threshold, window, inspection_lock }
    }

    pub fn record_duration(&self, opcode: Opcode, duration: Duration) {
        self.durations[opcode as usize].record(duration);
    }

    /// Returns the number of reports that were suppressed before this one, or `None` to suppress it.
    fn admit_report(&self, now: Instant) -> Option<u64> {
        let mut window = self.window.lock();
        if now >= window.end {
            (window.end, window.report_count) = (now + REPORT_WINDOW, 0);
        }
        if window.report_count == MAX_REPORTS_PER_WINDOW {
            window.suppressed_count += 1;
            return None;
        }
        window.report_count += 1;
        Some(std::mem::take(&mut window.suppressed_count))
    }
}

impl Call {
    /// Never completes. Poll it while the request waits, and drop it at the reply.
    pub async fn report_if_slow(&self, start: Instant) {
        let (monitor, client) = (&self.adapter.operations, &self.adapter.client);
        let runtime = client.get_runtime();
        if monitor.threshold.is_zero() {
            return pending().await;
        }
        runtime.sleep_until(start + monitor.threshold).await;
        metrics::counter!("stripefold_fuse_slow_operations_total").increment(1);
        let (_completion_sender, completion) = oneshot::channel();
        if let Some(suppressed_count) = monitor.admit_report(runtime.now()) {
            let operation = SlowOperation {
                client: client.clone(),
                opcode: self.opcode,
                inode: self.inode,
                name: self.name.clone(),
                thread_id: self.caller.thread_id,
                start,
                inspection_lock: monitor.inspection_lock.clone(),
            };
            runtime.spawn(operation.write_report(completion, suppressed_count));
        }
        pending().await
    }
}

struct SlowOperation {
    client: Client,
    opcode: Opcode,
    inode: InodeId,
    name: Option<Name>,
    thread_id: u32,
    start: Instant,
    inspection_lock: Arc<futures::lock::Mutex<()>>,
}

impl SlowOperation {
    async fn write_report(self, completion: oneshot::Receiver<()>, suppressed_count: u64) {
        let runtime = self.client.get_runtime();
        let completion = async {
            let result = runtime.run_with_timeout(COMPLETION_TIMEOUT, completion).await;
            (result.is_ok(), runtime.now())
        }
        .shared();
        // A blocker is visible only while the operation waits.
        let blocker = async {
            match select(pin!(self.inspection_lock.lock()), completion.clone()).await {
                Either::Left((_guard, _)) => self.find_blocker().await,
                Either::Right(_) => None,
            }
        };
        let ((is_finished, end), blocker) = join(completion.clone(), blocker).await;
        let cause =
            blocker.as_ref().map(describe_blocker).or_else(|| self.describe_slow_calls(end));
        let cause =
            cause.as_deref().unwrap_or("no blocker and no completed slow request was found");
        let guard = self.inspection_lock.lock().await;
        let mut path = self.client.describe_path(&self.create_inspector(), self.inode).await;
        drop(guard);
        if let Some(name) = &self.name {
            path = format!("{}/{}", path.trim_end_matches('/'), escape_text(name.as_bytes()));
        }
        tracing::warn!(
            operation = %self.opcode.format_label(),
            duration_ms = (end - self.start).as_millis() as u64,
            is_finished,
            thread_id = self.thread_id,
            suppressed_count,
            %cause,
            "slow operation on \"{path}\""
        );
    }

    fn create_inspector(&self) -> Inspector<'_> {
        Inspector::new(self.client.get_cluster(), INSPECTION_TIMEOUT)
    }

    /// Searches the inode, and then its directory, whose leases cover it. Omits the other partitions
    /// of a split directory, since an overload makes operations of all mounts slow at once.
    async fn find_blocker(&self) -> Option<Blocker> {
        let (inspector, mut id) = (self.create_inspector(), self.inode);
        for _ in 0..2 {
            let inode = inspector.peek_inode(id).await.ok()?;
            let name = self.name.iter().filter(|_| id == self.inode);
            let name_shard = name.map(|name| get_entry_shard(id, &inode.partitions, name));
            let shards =
                BTreeSet::from_iter(name_shard.chain([id.get_shard(), self.inode.get_shard()]));
            let mut blockers = inspector.list_shard_blockers(id, shards).await.ok()?;
            blockers.retain(|blocker| match blocker.kind {
                BlockerKind::Lock(_) | BlockerKind::MappedRange(_) => {
                    matches!(self.opcode, Opcode::Getlk | Opcode::Setlk | Opcode::Flock)
                }
                BlockerKind::WriteLease | BlockerKind::Revocation => !self.is_own_blocker(blocker),
                BlockerKind::OwnedTree | BlockerKind::LockWaiter(_) => false,
            });
            if !blockers.is_empty() {
                return blockers.into_iter().min_by_key(|blocker| self.is_own_blocker(blocker));
            }
            id = inode.parent;
        }
        None
    }

    fn is_own_blocker(&self, blocker: &Blocker) -> bool {
        blocker.session.as_ref().is_some_and(|session| session.client.id == self.client.get_id())
    }

    /// The method and node whose calls overlapped the operation for the longest total time.
    fn describe_slow_calls(&self, end: Instant) -> Option<String> {
        let calls = self.client.get_cluster().get_rpc().get_statistics().list_slow_calls();
        let mut totals = BTreeMap::new();
        for call in calls.iter().filter(|call| call.end > self.start && call.start < end) {
            if !is_background_method(call.method) {
                let key = (call.method, call.address.to_string());
                let (duration, call_count, error) =
                    totals.entry(key).or_insert((Duration::ZERO, 0, None));
                *duration += call.end.min(end) - call.start.max(self.start);
                *call_count += 1;
                *error = error.or(call.error.as_ref());
            }
        }
        let ((method, address), (duration, call_count, error)) =
            totals.into_iter().max_by_key(|(_, (duration, ..))| *duration)?;
        let error = error.map(|error| format!(": {error}")).unwrap_or_default();
        Some(format!("{call_count} {method} requests to {address} took {duration:.1?}{error}"))
    }
}

/// Long polls, periodic requests and those of the reports. No operation waits for them.
fn is_background_method(method: &str) -> bool {
    method.starts_with("Poll")
        || matches!(
            method,
            "GetClusterMap"
                | "RenewSessions"
                | "RecordAccesses"
                | "ForwardAccesses"
                | "ReportLatencies"
                | "PeekInode"
                | "ListBlockers"
                | "FindEntryName"
        )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_beyond_the_limit_are_counted_in_the_next_window() {
        let (monitor, start) = (OperationMonitor::new(Duration::from_secs(1)), Instant::default());
        let admitted_count = (0..25).filter_map(|_| monitor.admit_report(start)).count();
        assert_eq!(admitted_count, 10);
        assert_eq!(monitor.admit_report(start + REPORT_WINDOW), Some(15));
    }
}
