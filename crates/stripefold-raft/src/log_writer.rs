//! Writes the changes of all groups to the shared log, with one sync per batch.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use metrics::{counter, histogram};
use parking_lot::Mutex;
use stripefold_disk::{LogPosition, SegmentLog};
use stripefold_platform::Instant;
use stripefold_protocol::{Errno, Error, Result, encode};
use tokio::sync::Notify;

use crate::entry::EntryId;
use crate::group::GroupCore;
use crate::log_record::LogRecord;
use crate::node::Node;
use crate::witness::LogCounter;

const MAX_APPEND_LENGTH: usize = 8 << 20;
/// An idle log gets a record after this time, so that a hung disk is noticed before a quorum needs it.
const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(30);

/// Batches are numbered from 1 in each process.
pub(crate) type BatchNumber = u64;

struct QueueState {
    /// Each group is listed at most once. Its changes stay in its replica until the batch starts.
    groups: Vec<Arc<GroupCore>>,
    next_batch: BatchNumber,
    last_batch_start: Instant,
    is_writing: bool,
}

pub(crate) struct LogQueue {
    state: Mutex<QueueState>,
    wakeup: Notify,
    durable_batch: AtomicU64,
    batch_finished: Notify,
    initial_counter: LogCounter,
    durable_counter: AtomicU64,
    min_counter: AtomicU64,
    first_unindexed_segment: AtomicU64,
}

impl LogQueue {
    pub fn new(incarnation: u64, counter: u64) -> Self {
        Self {
            state: Mutex::new(QueueState {
                groups: Vec::new(),
                next_batch: 1,
                last_batch_start: Instant::default(),
                is_writing: false,
            }),
            wakeup: Notify::new(),
            durable_batch: AtomicU64::new(0),
            batch_finished: Notify::new(),
            initial_counter: LogCounter { incarnation, at_start: counter, current: counter },
            durable_counter: AtomicU64::new(counter),
            min_counter: AtomicU64::new(0),
            first_unindexed_segment: AtomicU64::new(0),
        }
    }

    pub fn get_counter(&self) -> LogCounter {
        LogCounter { current: self.durable_counter.load(Ordering::Acquire), ..self.initial_counter }
    }

    /// Returns the batch from which the counter is at least `min_counter`.
    pub fn raise_counter(&self, min_counter: u64) -> BatchNumber {
        self.min_counter.store(min_counter, Ordering::Release);
        self.request_batch()
    }

    /// Segments from this one on can have records that are in no group's entry log yet, because a
    /// batch of several appends seals segments before it ends.
    pub fn get_first_unindexed_segment(&self) -> u64 {
        self.first_unindexed_segment.load(Ordering::Acquire)
    }

    /// Returns the batch that will hold the group's changes.
    pub fn schedule_group(&self, group: &Arc<GroupCore>) -> BatchNumber {
        let mut state = self.state.lock();
        state.groups.push(group.clone());
        let batch = state.next_batch;
        drop(state);
        self.wakeup.notify_one();
        batch
    }

    /// Returns a batch that has not started yet.
    pub fn request_batch(&self) -> BatchNumber {
        let batch = self.state.lock().next_batch;
        self.wakeup.notify_one();
        batch
    }

    pub fn is_durable(&self, batch: BatchNumber) -> bool {
        self.durable_batch.load(Ordering::Acquire) >= batch
    }

    pub async fn wait_until_durable(&self, batch: BatchNumber) {
        loop {
            let batch_finished = self.batch_finished.notified();
            if self.is_durable(batch) {
                return;
            }
            batch_finished.await;
        }
    }

    /// The start of the batch that is being written.
    pub fn get_write_start(&self) -> Option<Instant> {
        let state = self.state.lock();
        state.is_writing.then_some(state.last_batch_start)
    }

    /// Witnessed counters are written with other batches. Only an idle log gets a batch for them, or to
    /// probe its disk.
    pub fn flush_idle_witnesses(&self, node: &Node, now: Instant) {
        let idle_duration = now - self.state.lock().last_batch_start;
        if idle_duration >= DISK_PROBE_INTERVAL
            || idle_duration > node.timing.heartbeat_interval
                && node.witnesses.lock().has_unwritten()
        {
            self.request_batch();
        }
    }

    fn start_batch(&self, now: Instant) -> (BatchNumber, Vec<Arc<GroupCore>>) {
        let mut state = self.state.lock();
        (state.last_batch_start, state.is_writing) = (now, true);
        state.next_batch += 1;
        (state.next_batch - 1, std::mem::take(&mut state.groups))
    }
}

/// Encoded records on their way into the log.
#[derive(Default)]
struct RecordBuffer {
    records: Vec<Vec<Bytes>>,
    length: usize,
    /// The positions of the records that are already appended.
    positions: Vec<LogPosition>,
}

impl RecordBuffer {
    /// Returns the record's index in `positions`.
    fn push_record(&mut self, record: &LogRecord) -> usize {
        let bytes = Bytes::from(encode(record));
        self.length += bytes.len();
        self.records.push(vec![bytes]);
        self.positions.len() + self.records.len() - 1
    }

    /// Waits for space on a full disk, while the other replicas continue.
    async fn append_to(&mut self, node: &Node, log: &mut SegmentLog) -> Result<()> {
        loop {
            match log.append(&self.records).await {
                Err(Error::Posix(Errno::NoSpace)) => {
                    tracing::warn!("the disk of the Raft log is full");
                    node.runtime.sleep(node.timing.election_timeout).await;
                }
                result => break self.positions.extend(result?),
            }
        }
        self.records.clear();
        self.length = 0;
        Ok(())
    }
}

/// Entries of one group in one record.
struct WrittenRun {
    group: Arc<GroupCore>,
    record_index: usize,
    previous_index: u64,
    last: EntryId,
}

/// The first batch of the new segment has every group, because the old one can be gone.
async fn leave_damaged_segment(node: &Arc<Node>, log: &mut SegmentLog) -> Result<()> {
    node.request_rewrites();
    match log.start_segment().await {
        Err(Error::Posix(Errno::NoSpace)) => Ok(()),
        result => result,
    }
}

pub(crate) async fn run_log_writer(node: Arc<Node>, mut log: SegmentLog) -> Result<()> {
    let queue = &node.log_queue;
    let batch_duration = histogram!("stripefold_raft_log_batch_seconds");
    let record_count = counter!("stripefold_raft_log_records_total");
    let mut previous_group = None;
    loop {
        node.runtime.wait_for_next_batch(queue.wakeup.notified()).await;
        let start = node.runtime.now();
        if node.segments.needs_removal(log.get_end().segment) {
            leave_damaged_segment(&node, &mut log).await?;
        }
        let is_probe = start - queue.state.lock().last_batch_start >= DISK_PROBE_INTERVAL;
        let (batch, groups) = queue.start_batch(start);
        let mut buffer = RecordBuffer::default();
        let (mut runs, mut is_pipelined) = (Vec::new(), false);
        for group in &groups {
            let records = group.replica.lock().take_records();
            for record in records {
                let (previous_index, last) = (record.run.previous.index, record.run.get_last_id());
                is_pipelined |= record.commit_index < previous_index;
                let record_index = buffer.push_record(&LogRecord::Group(record));
                if last.index > previous_index {
                    runs.push(WrittenRun {
                        group: group.clone(),
                        record_index,
                        previous_index,
                        last,
                    });
                }
            }
            if buffer.length >= MAX_APPEND_LENGTH {
                buffer.append_to(&node, &mut log).await?;
            }
        }
        // A batch of witnessed counters alone is not counted, or idle nodes would write forever.
        // Nor is one of a rolled-back log, which must not reach the witnessed counter by itself.
        let is_counted = !groups.is_empty() && node.recorded_rollback.is_none();
        let previous_counter = queue.get_counter().current;
        let own_counter =
            queue.min_counter.load(Ordering::Acquire).max(previous_counter + u64::from(is_counted));
        let witnessed = node.witnesses.lock().take_unwritten();
        if !groups.is_empty()
            || !witnessed.is_empty()
            || batch == 1
            || is_probe
            || own_counter > previous_counter
        {
            buffer.push_record(&LogRecord::Counters { own_counter, witnessed });
            buffer.append_to(&node, &mut log).await?;
            log.sync().await?;
            batch_duration.record(node.runtime.now() - start);
            record_count.increment(buffer.positions.len() as u64);
        }
        queue.durable_counter.store(own_counter, Ordering::Release);
        queue.durable_batch.store(batch, Ordering::Release);
        queue.state.lock().is_writing = false;
        let entry_count: u64 = runs.iter().map(|run| run.last.index - run.previous_index).sum();
        let group = runs.first().map(|run| run.group.id);
        node.runtime.run_woken_tasks(|| {
            queue.batch_finished.notify_waiters();
            for WrittenRun { group, record_index, previous_index, last } in runs {
                let position = buffer.positions[record_index];
                group.update(&node, |replica| replica.finish_write(position, previous_index, last));
            }
            queue.first_unindexed_segment.store(log.get_end().segment, Ordering::Release);
        });
        if group.is_some() {
            // One job stays in a shard for many commits, whereas those of many jobs alternate.
            node.runtime.record_commit(is_pipelined || entry_count > 1 || group != previous_group);
            previous_group = group;
        }
    }
}
