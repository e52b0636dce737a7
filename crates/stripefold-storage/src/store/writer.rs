//! Group commit: the only thread that appends to the log and applies records to the index.

use std::sync::Arc;

use bytes::Bytes;
use stripefold_disk::SegmentLog;
use stripefold_platform::{Disk, Runtime, Worker};
use stripefold_protocol::{Errno, Error, Result};
use tokio::sync::{mpsc, oneshot};

use super::index::Index;
use super::record::Record;
use super::space::{Space, SpaceLimits};
use super::watchdog::{Watchdog, write_probe};

/// Limits the time that a write waits for the batch before it.
const MAX_BATCH_BYTES: u64 = 8 << 20;
/// A slow disk gets batches that it syncs in about a second, but of at least this length. A longer
/// sync would look like a hung disk (I12).
pub const MIN_BATCH_LIMIT_BYTES: u64 = 512 << 10;
const MAX_BATCH_LENGTH: usize = 1024;
/// Restored fragments that queue behind a slow sync share the next one, up to this length.
const MAX_RESTORE_BATCH_BYTES: u64 = 2 << 20;

/// Decides which records to write. It runs on the writer's thread and sees the index as of the
/// previous batch. A batch has at most one background plan, so those see each other's effects.
pub type Plan = Box<dyn FnOnce(&Index, &mut Batch) -> Result<()> + Send>;

pub struct Submission {
    pub plan: Plan,
    pub reply: oneshot::Sender<Result<()>>,
}

pub struct Batch {
    pub space: Space,
    /// Starts a new segment before the records are written.
    pub should_start_segment: bool,
    /// Syncs a file if there are no records.
    pub should_probe_disk: bool,
    records: Vec<Record>,
    buffers: Vec<Vec<Bytes>>,
    length: u64,
}

impl Batch {
    pub fn push_record(&mut self, record: Record, mut payload: Vec<Bytes>) {
        payload.insert(0, record.encode_head());
        self.length += measure_parts(&payload);
        self.records.push(record);
        self.buffers.push(payload);
    }

    /// Fails with `NoSpace` unless the batch and `length` more bytes are within `limit`.
    pub fn require_space(&self, length: u64, limit: u64) -> Result<()> {
        if self.length + length > limit {
            return Err(Errno::NoSpace.into());
        }
        Ok(())
    }
}

pub fn measure_parts(parts: &[Bytes]) -> u64 {
    parts.iter().map(|part| part.len() as u64).sum()
}

pub struct Writer {
    pub runtime: Runtime,
    pub disk: Arc<dyn Disk>,
    pub watchdog: Arc<Watchdog>,
    pub log: SegmentLog,
    pub index: Arc<Index>,
    pub limits: SpaceLimits,
    pub batch_limit_bytes: u64,
    pub client_queue: mpsc::Receiver<Submission>,
    pub background_queue: mpsc::Receiver<Submission>,
    /// Background plans that do not read the index, so that several can end one batch.
    pub restore_queue: mpsc::Receiver<Submission>,
}

impl Writer {
    /// Returns when the store is dropped.
    pub async fn run(mut self) {
        let sync_count = metrics::counter!("stripefold_storage_commits_total");
        let runtime = self.runtime.clone();
        let mut probe_worker = Worker::new(&runtime, "probe the disk");
        loop {
            let (client, background) = tokio::select! {
                biased;
                Some(submission) = self.client_queue.recv() => (Some(submission), None),
                Some(submission) = self.background_queue.recv() => (None, Some(submission)),
                Some(submission) = self.restore_queue.recv() => (None, Some(submission)),
                else => return,
            };
            let mut replies = Vec::new();
            let batch = self.plan_batch(client, background, &mut replies);
            let (has_records, should_probe_disk) = (batch.as_ref())
                .map_or((false, false), |batch| {
                    (!batch.records.is_empty(), batch.should_probe_disk)
                });
            let result = async { self.commit_batch(batch?).await }.await;
            if let Err(error) = self.log.check_failure() {
                self.runtime.exit_process(&error.to_string());
            }
            self.runtime.run_woken_tasks(|| {
                replies.into_iter().for_each(|reply| drop(reply.send(result.clone())));
            });
            if has_records || result.is_err() {
                self.watchdog.record_sync(&result);
                sync_count.increment(1);
            } else if should_probe_disk {
                let result = write_probe(&*self.disk).await;
                self.watchdog.record_sync(&result);
                probe_worker.record_result(result);
            }
        }
    }

    fn plan_batch(
        &mut self,
        mut client: Option<Submission>,
        background: Option<Submission>,
        replies: &mut Vec<oneshot::Sender<Result<()>>>,
    ) -> Result<Batch> {
        let space = self.index.limit_overlay().and(self.limits.measure_space(&self.index));
        let space = match space {
            Ok(space) => space,
            Err(error) => {
                replies.extend(client.or(background).map(|submission| submission.reply));
                return Err(error);
            }
        };
        let (records, buffers) = (Vec::new(), Vec::new());
        let mut batch = Batch {
            space,
            should_start_segment: false,
            should_probe_disk: false,
            records,
            buffers,
            length: 0,
        };
        let mut run_plan =
            |submission: Submission, batch: &mut Batch| match (submission.plan)(&self.index, batch)
            {
                Ok(()) => replies.push(submission.reply),
                Err(error) => drop(submission.reply.send(Err(error))),
            };
        let max_bytes = self.batch_limit_bytes.min(self.limits.segment_size / 2);
        for _ in 0..MAX_BATCH_LENGTH {
            let next = client.take().or_else(|| self.client_queue.try_recv().ok());
            let Some(submission) = next else { break };
            run_plan(submission, &mut batch);
            if batch.length >= max_bytes {
                break;
            }
        }
        if let Some(submission) = background.or_else(|| self.background_queue.try_recv().ok()) {
            run_plan(submission, &mut batch);
        }
        while let Ok(submission) = self.restore_queue.try_recv() {
            run_plan(submission, &mut batch);
            if batch.length >= max_bytes.min(MAX_RESTORE_BATCH_BYTES) {
                break;
            }
        }
        Ok(batch)
    }

    async fn commit_batch(&mut self, batch: Batch) -> Result<(), Error> {
        if batch.should_start_segment {
            self.log.start_segment().await?;
        }
        if !batch.records.is_empty() {
            let start = self.runtime.now();
            let positions = self.log.append(&batch.buffers).await?;
            self.log.sync().await?;
            let lengths = batch.buffers.iter().map(|parts| measure_parts(parts) as u32);
            for ((position, length), record) in positions.iter().zip(lengths).zip(&batch.records) {
                self.index.apply_record(*position, length, record)?;
            }
            let bytes_per_second = batch.length as f64 / (self.runtime.now() - start).as_secs_f64();
            self.batch_limit_bytes =
                (bytes_per_second as u64).clamp(MIN_BATCH_LIMIT_BYTES, MAX_BATCH_BYTES);
        }
        self.index.lock_summary().cursors.applied = self.log.get_end();
        Ok(())
    }
}
