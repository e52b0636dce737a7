//! The changes in one shard whose calls have returned and that the shard has not confirmed yet.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{
    ApplyLog, LoggedChange, LoggedOperation, MAX_LOG_LENGTH, SessionHandle,
};
use stripefold_protocol::{Error, FileKind, InodeId, Result, ShardId, Timestamp};
use tokio::sync::{Notify, SetOnce};

use super::overlay::Overlay;
use super::{CacheRequest, ShardCache};

/// How long a create waits for a mutation that carries it, which is usually the file's first commit.
pub(crate) const DEFERRAL_PERIOD: Duration = Duration::from_millis(50);
/// A mutation's reply can wait for a dead lease holder, so its operations are then sent again alone.
const RESEND_DELAY: Duration = Duration::from_millis(200);
/// This many operations are sent without waiting for the previous batch.
const PIPELINED_BATCH_LENGTH: u64 = MAX_LOG_LENGTH as u64 / 4;

/// A position in the log. The operations before it are either all confirmed or reported as lost.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LogMark {
    pub shard: ShardId,
    epoch: u64,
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
        let [report_start, end] =
            ends.map(|end| LogMark { shard: request.session.shard, epoch: request.epoch, end });
        Self { report_start, end }
    }
}

pub(crate) struct DeferredCreate {
    pub mark: LogMark,
    pub outcome: SetOnce<Result<()>>,
}

struct LogEntry {
    operation: LoggedOperation,
    append_time: Instant,
    create: Option<Arc<DeferredCreate>>,
}

#[derive(Default)]
pub(super) struct OperationLog {
    entries: VecDeque<LogEntry>,
    loss_count: u64,
    /// The position of the first entry.
    start: u64,
    /// A request in flight reports the operations before this position.
    sent_end: u64,
    /// The end of the last operation that, unlike the create of a regular file, no `close` confirms.
    ordered_end: u64,
    /// The end of the last operation whose lease can time out.
    pub unowned_end: u64,
    /// The requests in flight without a mutation.
    batch_count: usize,
    /// When the last request was sent that reports all of its operations.
    resend_time: Instant,
    /// How many of them have had no answer. The operations stay, since the lease can outlast an outage.
    timeout_count: u64,
    pub overlay: Overlay,
    changed: Arc<Notify>,
}

impl OperationLog {
    /// An empty log that continues at `end`.
    pub fn from_position(epoch: u64, end: u64) -> Self {
        Self { loss_count: epoch - 1, start: end, sent_end: end, ..Self::default() }
    }

    pub fn get_epoch(&self) -> u64 {
        self.loss_count + 1
    }

    pub fn get_end(&self) -> u64 {
        self.start + self.entries.len() as u64
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// True if a recall can make the shard refuse the next operation, as part of a lost suffix.
    pub fn has_unowned_operations(&self) -> bool {
        self.unowned_end > self.start
    }

    pub fn is_full(&self) -> bool {
        self.entries.len() >= MAX_LOG_LENGTH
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

    pub fn get_timeout_count(&self) -> u64 {
        self.log.timeout_count
    }

    fn create_mark(&self, end: u64) -> Option<LogMark> {
        (end > self.log.start).then(|| LogMark {
            shard: self.shard,
            epoch: self.log.get_epoch(),
            end,
        })
    }

    /// The end of all unconfirmed operations.
    pub fn find_end_mark(&self) -> Option<LogMark> {
        self.create_mark(self.log.get_end())
    }

    /// The end of the unconfirmed removals and attribute changes.
    pub fn find_ordered_mark(&self) -> Option<LogMark> {
        self.create_mark(self.log.ordered_end)
    }

    /// The position whose confirmation makes room in a full log.
    pub fn find_room_mark(&self) -> Option<LogMark> {
        self.create_mark(self.log.start + 1).filter(|_| self.log.is_full())
    }

    /// The end of the unconfirmed operations on the inodes `ids`, and in those that are directories.
    pub fn find_inode_mark(&self, ids: &[InodeId]) -> Option<LogMark> {
        self.create_mark(ids.iter().map(|id| self.log.overlay.get_end(*id)).max()?)
    }

    /// Whether the operations before `mark` are confirmed, or `None` while that is open.
    pub fn is_confirmed(&self, mark: LogMark) -> Option<bool> {
        let is_current = mark.epoch == self.log.get_epoch();
        (!is_current || mark.end <= self.log.start).then_some(is_current)
    }

    /// Returns the state of the operation if it creates a regular file.
    pub(super) fn append_operation(
        &mut self,
        operation: LoggedOperation,
    ) -> Option<Arc<DeferredCreate>> {
        let end = self.log.get_end() + 1;
        let mark = LogMark { shard: self.shard, epoch: self.log.get_epoch(), end };
        let create = matches!(&operation.change, LoggedChange::Create { inode, .. } if inode.kind == FileKind::Regular)
            .then(|| Arc::new(DeferredCreate { mark, outcome: SetOnce::new() }));
        self.log.entries.push_back(LogEntry {
            operation,
            append_time: self.now,
            create: create.clone(),
        });
        if create.is_none() {
            self.log.ordered_end = end;
        }
        self.record_own_change();
        self.send_due_operations();
        create
    }

    /// Starts to send the operations before `mark`, unless they are in flight.
    pub fn send_operations(&mut self, mark: LogMark) {
        if mark.end > self.log.sent_end && self.is_confirmed(mark).is_none() {
            self.send_batch();
        }
    }

    pub(super) fn send_due_operations(&mut self) {
        let log = &mut self.log;
        let Some(first) = log.entries.front() else { return };
        if log.batch_count == 0 && self.now - first.append_time.max(log.resend_time) >= RESEND_DELAY
        {
            log.sent_end = log.start;
        }
        let Some(unsent) = log.entries.get((log.sent_end - log.start) as usize) else { return };
        let is_due =
            log.ordered_end > log.sent_end || self.now - unsent.append_time >= DEFERRAL_PERIOD;
        if is_due && log.batch_count == 0 || log.get_end() - log.sent_end >= PIPELINED_BATCH_LENGTH
        {
            self.send_batch();
        }
    }

    fn send_batch(&mut self) {
        let session = self.session.map(|id| SessionHandle { shard: self.shard, id });
        if let Some(request) = session.and_then(|session| self.take_log_request(session)) {
            self.log.batch_count += 1;
            self.requests.push(CacheRequest::SendLog(Box::new(request)));
        }
    }

    pub fn end_batch(&mut self, is_timeout: bool) {
        self.log.batch_count -= 1;
        if is_timeout {
            self.log.timeout_count += 1;
            self.log.changed.notify_waiters();
        }
        self.send_due_operations();
    }

    /// Returns a request with all unconfirmed operations, if they belong to `session`.
    pub fn take_log_request(&mut self, session: SessionHandle) -> Option<ApplyLog> {
        let log = &mut self.log;
        let end = log.get_end();
        if log.sent_end == log.start {
            log.resend_time = self.now;
        }
        (!log.is_empty() && self.session == Some(session.id)).then(|| ApplyLog {
            session,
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
        while self.is_confirmed(mark).is_none()
            && let Some(LogEntry { operation, create, .. }) = self.log.entries.pop_front()
        {
            self.log.start += 1;
            self.log.overlay.remove_operation(&operation, self.log.start);
            create.inspect(|create| drop(create.outcome.set(Ok(()))));
        }
        self.log.overlay.remove_directories(self.log.start);
        self.log.sent_end = self.log.sent_end.max(self.log.start);
        self.log.changed.notify_waiters();
    }

    /// Gives all unconfirmed operations up. The shard can have applied a prefix of them.
    pub fn discard_log(&mut self, cause: &Error) {
        if self.log.is_empty() {
            return;
        }
        let (shard, count) = (self.shard, self.log.entries.len());
        tracing::error!(%shard, count, %cause, "changes that have returned could not be committed");
        metrics::counter!("stripefold_client_lost_operations_total").increment(count as u64);
        let log = &mut self.log;
        (log.start, log.sent_end) = (log.get_end(), log.get_end());
        log.loss_count += 1;
        let ids = std::mem::take(&mut log.overlay).list_ids();
        let mut has_ordered_operations = false;
        for LogEntry { operation, create, .. } in std::mem::take(&mut log.entries) {
            has_ordered_operations |= create.is_none();
            let message = format!("the create of inode {} failed: {cause}", operation.inode);
            create.inspect(|create| drop(create.outcome.set(Err(Error::Unavailable(message)))));
        }
        if has_ordered_operations {
            // A name in any ancestor can announce that the changes are done.
            let mut affected_ids = FxHashSet::default();
            for id in ids {
                let mut next = Some(id);
                while let Some(id) = next.filter(|id| affected_ids.insert(*id)) {
                    next = self.find_parent(id);
                }
            }
            self.context.losses.record_loss(affected_ids);
        } else {
            self.context.losses.record_lost_creates(ids);
        }
        // The kernel has cached the changes.
        self.abandon_all_leases();
        self.log.changed.notify_waiters();
    }
}
