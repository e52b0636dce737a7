//! The changes in one shard whose calls have returned and that the shard has not confirmed yet.

use std::collections::VecDeque;
use std::sync::Arc;

use stripefold_platform::Instant;
use stripefold_protocol::metadata::{
    ApplyLog, LeaseKey, LoggedChange, LoggedOperation, MAX_LOG_LENGTH, Preconditions, SessionHandle,
};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{FileKind, InodeId, SessionId, ShardId, Timestamp};
use tokio::sync::Notify;

use super::overlay::Overlay;
use super::write_leases::list_directory_keys;
use super::{CacheRequest, ShardCache};

/// How long a create waits for a mutation that carries it, which is usually the file's first commit.
pub(crate) const DEFERRAL_PERIOD: Tunable = Tunable::from_millis(50);
/// How long any other operation waits for one, such as that of the next file in `tar` or `rsync`.
const BATCH_DELAY: Tunable = Tunable::from_millis(5);
/// A mutation's reply can wait for a dead lease holder, so its operations are then sent again alone.
const RESEND_DELAY: Tunable = Tunable::from_millis(200);
/// This many operations are sent without waiting for the previous batch.
const PIPELINED_BATCH_LENGTH: u64 = MAX_LOG_LENGTH as u64 / 4;

/// A position in the log.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LogMark {
    pub shard: ShardId,
    end: u64,
}

/// The bounds of the operations that a request reports.
#[derive(Clone, Copy)]
pub(crate) struct RequestMarks {
    pub report_start: LogMark,
    pub end: LogMark,
}

impl RequestMarks {
    pub fn new(request: &ApplyLog) -> Self {
        let ends = [request.report_start, request.start + request.operations.len() as u64];
        let [report_start, end] = ends.map(|end| LogMark { shard: request.session.shard, end });
        Self { report_start, end }
    }
}

/// The leases that the client uses before the shard has applied `operation`.
fn list_assumed_keys(operation: &LoggedOperation) -> Vec<LeaseKey> {
    match &operation.change {
        LoggedChange::Create { inode, .. } if inode.kind == FileKind::Directory => {
            list_directory_keys(operation.inode).into()
        }
        LoggedChange::LeaseData => vec![LeaseKey::Contents(operation.inode)],
        _ => Vec::new(),
    }
}

struct LogEntry {
    operation: LoggedOperation,
    append_time: Instant,
    preconditions: Preconditions,
}

#[derive(Default)]
pub(super) struct LogQueue {
    entries: VecDeque<LogEntry>,
    /// The session of the entries, which can have ended.
    session: Option<SessionId>,
    /// A lease of the entries has ended. The log takes no operation until they are confirmed.
    is_replaying: bool,
    /// The number of completed replays.
    replay_count: u64,
    /// The position of the first entry.
    start: u64,
    /// A request in flight reports the operations before this position.
    sent_end: u64,
    /// The end of the last operation that, unlike the create of a regular file, no `close` confirms.
    ordered_end: u64,
    /// Like `ordered_end`, and includes the creates that exclude other clients.
    barrier_end: u64,
    /// The end of the last operation that excludes other clients.
    claim_end: u64,
    /// A [`CacheRequest::SendLogAt`] is pending.
    has_timer: bool,
    /// The requests in flight without a mutation.
    batch_count: usize,
    /// When the last request was sent that reports all of its operations.
    resend_time: Instant,
    /// When the last batch without an answer was sent. Its operations stay in the log.
    failed_send_time: Option<Instant>,
    pub overlay: Overlay,
    changed: Arc<Notify>,
}

impl LogQueue {
    /// An empty log that continues at `end`.
    pub fn from_position(epoch: u64, end: u64) -> Self {
        Self { replay_count: epoch - 1, start: end, sent_end: end, ..Self::default() }
    }

    pub fn get_epoch(&self) -> u64 {
        self.replay_count + 1
    }

    pub fn get_end(&self) -> u64 {
        self.start + self.entries.len() as u64
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    fn is_full(&self) -> bool {
        self.entries.len() >= MAX_LOG_LENGTH
    }

    /// Returns the end position of the next operation, which the caller has to append. `is_excluding`
    /// if that excludes other clients.
    pub fn reserve_position(&mut self, is_excluding: bool) -> Option<u64> {
        if self.is_full() || self.is_replaying {
            return None;
        }
        let end = self.get_end() + 1;
        if is_excluding {
            (self.barrier_end, self.claim_end) = (end, end);
        }
        Some(end)
    }
}

impl ShardCache {
    pub fn has_logged_operations(&self) -> bool {
        !self.log.is_empty()
    }

    /// Signals confirmations, losses and timeouts.
    pub fn watch_log(&self) -> Arc<Notify> {
        self.log.changed.clone()
    }

    /// True if a batch that was sent at `time` or later has had no answer.
    pub fn has_failed_batch_since(&self, time: Instant) -> bool {
        self.log.failed_send_time >= Some(time)
    }

    /// Includes a running one.
    pub fn count_replays(&self) -> u64 {
        self.log.replay_count + u64::from(self.log.is_replaying)
    }

    fn create_mark(&self, end: u64) -> Option<LogMark> {
        (end > self.log.start).then_some(LogMark { shard: self.shard, end })
    }

    /// The end of all unconfirmed operations.
    pub fn find_end_mark(&self) -> Option<LogMark> {
        self.create_mark(self.log.get_end())
    }

    /// The end of the unconfirmed removals and attribute changes.
    pub fn find_ordered_mark(&self) -> Option<LogMark> {
        self.create_mark(self.log.ordered_end)
    }

    /// The end of the operations that must be confirmed before a change in another shard. Once a
    /// lease has ended these are all, since any of them can be lost already.
    pub fn find_barrier_mark(&self) -> Option<LogMark> {
        let is_leased = self.now < self.term_end
            && !self.log.is_replaying
            && self
                .log
                .overlay
                .list_directories()
                .all(|id| self.has_lease(LeaseKey::Exclusive(id)));
        self.create_mark(if is_leased { self.log.barrier_end } else { self.log.get_end() })
    }

    /// The end of the unconfirmed operations that exclude other clients.
    pub fn find_claim_mark(&self) -> Option<LogMark> {
        self.create_mark(self.log.claim_end)
    }

    /// The end of the operations that are being replayed.
    pub fn find_replay_mark(&self) -> Option<LogMark> {
        self.find_end_mark().filter(|_| self.log.is_replaying)
    }

    /// The position whose confirmation makes room in a full log.
    pub fn find_room_mark(&self) -> Option<LogMark> {
        self.create_mark(self.log.start + 1).filter(|_| self.log.is_full())
    }

    /// The end of the unconfirmed operations on the inodes `ids`, and in those that are directories.
    pub fn find_inode_mark(&self, ids: &[InodeId]) -> Option<LogMark> {
        self.create_mark(ids.iter().map(|id| self.log.overlay.get_end(*id)).max()?)
    }

    /// True if the operations before `mark` are confirmed.
    pub fn is_confirmed(&self, mark: LogMark) -> bool {
        mark.end <= self.log.start
    }

    pub(super) fn append_operation(
        &mut self,
        operation: LoggedOperation,
        preconditions: Preconditions,
    ) {
        let (end, log) = (self.log.get_end() + 1, &mut self.log);
        let is_ordered = match &operation.change {
            LoggedChange::Create { inode, .. } => inode.kind != FileKind::Regular,
            change => !matches!(change, LoggedChange::LeaseData),
        };
        if is_ordered {
            (log.ordered_end, log.barrier_end) = (end, end);
        }
        log.session = self.session;
        log.entries.push_back(LogEntry { operation, append_time: self.now, preconditions });
        self.send_due_operations();
    }

    /// Starts to send the operations before `mark`, unless they are in flight.
    pub fn send_operations(&mut self, mark: LogMark) {
        if mark.end > self.log.sent_end && !self.is_confirmed(mark) {
            self.send_batch();
        }
    }

    pub(super) fn send_due_operations(&mut self) {
        let log = &mut self.log;
        let Some(first) = log.entries.front() else { return };
        if log.batch_count == 0
            && self.now - first.append_time.max(log.resend_time) >= RESEND_DELAY.get_value()
        {
            log.sent_end = log.start;
        }
        let Some(unsent) = log.entries.get((log.sent_end - log.start) as usize) else { return };
        let is_ordered = log.ordered_end > log.sent_end;
        let delay = if is_ordered { BATCH_DELAY } else { DEFERRAL_PERIOD };
        let is_due = self.now - unsent.append_time >= delay.get_value();
        if is_due && log.batch_count == 0 || log.get_end() - log.sent_end >= PIPELINED_BATCH_LENGTH
        {
            self.send_batch();
        } else if is_ordered && !is_due && !std::mem::replace(&mut log.has_timer, true) {
            let time = unsent.append_time + delay.get_value();
            self.requests.push(CacheRequest::SendLogAt(time));
        }
    }

    pub fn end_log_timer(&mut self) {
        self.log.has_timer = false;
        self.send_due_operations();
    }

    fn send_batch(&mut self) {
        let Some(request) = self.take_log_request() else { return };
        let preconditions = self.log.entries.iter().map(|entry| entry.preconditions);
        let preconditions = self.log.is_replaying.then(|| preconditions.collect());
        self.log.batch_count += 1;
        self.requests.push(CacheRequest::SendLog(Box::new(request), preconditions));
    }

    /// `failed_send_time` is when the batch was sent, if it has had no answer.
    pub fn end_batch(&mut self, failed_send_time: Option<Instant>) {
        self.log.batch_count -= 1;
        if failed_send_time > self.log.failed_send_time {
            self.log.failed_send_time = failed_send_time;
            self.log.changed.notify_waiters();
        }
        self.send_due_operations();
    }

    /// Returns a request with all unconfirmed operations, if a mutation of `session` can carry them.
    pub fn take_carried_log(&mut self, session: SessionId) -> Option<ApplyLog> {
        (self.log.session == Some(session)).then(|| self.take_log_request())?
    }

    fn take_log_request(&mut self) -> Option<ApplyLog> {
        let log = &mut self.log;
        let (id, end) = (log.session.filter(|_| !log.is_empty())?, log.get_end());
        if log.sent_end == log.start {
            log.resend_time = self.now;
        }
        Some(ApplyLog {
            session: SessionHandle { shard: self.shard, id },
            epoch: log.get_epoch(),
            start: log.start,
            operations: log.entries.iter().map(|entry| entry.operation.clone()).collect(),
            report_start: std::mem::replace(&mut log.sent_end, end),
            observed_time: Timestamp::default(),
            mutation: None,
            ticket: None,
        })
    }

    /// Call it once the cache has the committed state of all operations before `mark`.
    pub fn confirm_operations(&mut self, mark: LogMark) {
        let log = &mut self.log;
        while log.start < mark.end
            && let Some(LogEntry { operation, .. }) = log.entries.pop_front()
        {
            log.start += 1;
            log.overlay.remove_operation(&operation, log.start);
        }
        if log.is_empty() && std::mem::take(&mut log.is_replaying) {
            log.replay_count += 1;
        }
        log.overlay.remove_directories(log.start);
        log.sent_end = log.sent_end.max(log.start);
        log.changed.notify_waiters();
    }

    /// Call it when the shard accepts no further `ApplyLog` of `epoch`.
    pub fn start_replay(&mut self, epoch: u64) {
        let (shard, count, log) = (self.shard, self.log.entries.len(), &mut self.log);
        if epoch == log.get_epoch() && count > 0 && !log.is_replaying {
            tracing::warn!(%shard, count, "replaying changes whose write lease has ended");
            metrics::counter!("stripefold_client_log_replays_total").increment(1);
            (log.is_replaying, log.sent_end) = (true, log.start);
            // A replay grants no lease, so no other client's change would revoke these.
            let keys = log.entries.iter().flat_map(|entry| list_assumed_keys(&entry.operation));
            for key in Vec::from_iter(keys) {
                self.abandon_lease(key);
            }
            self.send_batch();
        }
    }

    /// Gives all unconfirmed operations up, in a fenced client. The shard can have applied a prefix.
    pub fn discard_log(&mut self) {
        let (start, log) = (self.log.start, &mut self.log);
        let count = std::mem::take(&mut log.entries).len();
        metrics::counter!("stripefold_client_lost_operations_total").increment(count as u64);
        (log.overlay, log.sent_end) = (Overlay::default(), start);
        log.changed.notify_waiters();
        self.abandon_all_leases();
    }
}
