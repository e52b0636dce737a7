//! The local fragment store: a log, its index and the thread that writes both.

mod digests;
mod index;
mod reader;
mod record;
mod recovery;
mod scheduler;
mod space;
mod summary;
#[cfg(test)]
mod tests;
mod watchdog;
mod writer;

use std::sync::Arc;

use bytes::Bytes;
use stripefold_disk::{ReadSource, Segments};
use stripefold_platform::{NodePlatform, Runtime};
use stripefold_protocol::{Error, PlacementGroupId, Result, Settings, StripeId};
use tokio::sync::{mpsc, oneshot};

pub use digests::ShardDigests;
pub use index::Index;
pub use reader::{Reader, StoredPayload};
pub use record::{Fragment, FragmentKey, IndexEntry, Record, SlotId};
pub use recovery::{check_segment_files, replace_damage_marker};
pub use scheduler::{DiskScheduler, Priority};
pub use space::{MAX_LIVE_SHARE_WHEN_FULL, SpaceLimits};
pub use summary::SegmentUsage;
pub use watchdog::{TICK_INTERVAL, Watchdog};
pub use writer::{Batch, measure_parts};
use writer::{Submission, Writer};

/// The limits of one background plan, which client writes can have to wait for.
const MAX_PLAN_BYTES: u64 = 512 << 10;
/// The transfer of this length takes 1.6 times as long as a seek.
pub const ROTATING_PLAN_BYTES: u64 = 2 << 20;
pub const MAX_PLAN_LENGTH: usize = 256;

const CLIENT_QUEUE_LENGTH: usize = 1 << 16;
const BACKGROUND_QUEUE_LENGTH: usize = 16;

pub struct Store {
    pub index: Arc<Index>,
    pub segments: Segments,
    pub limits: SpaceLimits,
    pub watchdog: Arc<Watchdog>,
    pub scheduler: DiskScheduler,
    /// Acknowledged fragments can be missing, and the controller may not know that.
    pub has_damage: bool,
    /// The fragments of the last segment that the start has found corrupt.
    pub corrupt_keys: Vec<FragmentKey>,
    runtime: Runtime,
    client_queue: mpsc::Sender<Submission>,
    background_queue: mpsc::Sender<Submission>,
    restore_queue: mpsc::Sender<Submission>,
}

pub struct ClientWrite {
    pub fragment: Fragment,
    pub payload: Bytes,
    pub group_epoch: u64,
    pub storage_node_count: usize,
    pub may_use_reserve: bool,
}

impl Store {
    /// Blocks on the disk.
    pub async fn open(
        platform: &NodePlatform,
        settings: &Settings,
        is_index_corrupt: bool,
    ) -> Result<Self> {
        let limits = SpaceLimits::new(platform.disk.clone(), settings)?;
        let recovery::Recovered { log, index, has_damage } =
            recovery::recover_store(platform, limits.segment_size, is_index_corrupt).await?;
        let mut corrupt_keys = Vec::new();
        for range in log.get_corrupt_ranges() {
            // A failure of the index rebuilds it, which has all fragments verified.
            let entries = index.list_positions(range.clone(), usize::MAX, u64::MAX);
            corrupt_keys.extend(entries.iter().flatten().map(|entry| entry.fragment.get_key()));
        }
        let (client_sender, client_queue) = mpsc::channel(CLIENT_QUEUE_LENGTH);
        let (background_sender, background_queue) = mpsc::channel(BACKGROUND_QUEUE_LENGTH);
        let (restore_sender, restore_queue) = mpsc::channel(BACKGROUND_QUEUE_LENGTH);
        let is_rotating = settings.rotating_disks.unwrap_or_else(|| platform.disk.is_rotating());
        let store = Self {
            index: Arc::new(index),
            segments: log.get_segments().clone(),
            limits: limits.clone(),
            watchdog: Arc::default(),
            scheduler: DiskScheduler::new(platform.runtime.clone(), is_rotating),
            has_damage,
            corrupt_keys,
            runtime: platform.runtime.clone(),
            client_queue: client_sender,
            background_queue: background_sender,
            restore_queue: restore_sender,
        };
        let (runtime, index) = (store.runtime.clone(), store.index.clone());
        let (disk, watchdog) = (platform.disk.clone(), store.watchdog.clone());
        let writer = Writer {
            runtime,
            disk,
            watchdog,
            batch_limit_bytes: writer::MIN_BATCH_LIMIT_BYTES,
            log,
            index,
            limits,
            client_queue,
            background_queue,
            restore_queue,
        };
        platform.runtime.spawn_thread("storage-writer", writer.run());
        Ok(store)
    }

    pub fn get_reader(&self) -> Reader<'_> {
        Reader { index: &self.index, segments: &self.segments, watchdog: &self.watchdog }
    }

    /// Runs `job` in the thread pool, where it may block on the disk.
    pub async fn run_reader<T: Send + 'static>(
        &self,
        job: impl FnOnce(Reader<'_>) -> T + Send + 'static,
    ) -> T {
        let (index, segments) = (self.index.clone(), self.segments.clone());
        let watchdog = self.watchdog.clone();
        let job = move || job(Reader { index: &index, segments: &segments, watchdog: &watchdog });
        self.runtime.run_blocking(job).await
    }

    pub fn get_max_plan_bytes(&self) -> u64 {
        if self.scheduler.is_rotating { ROTATING_PLAN_BYTES } else { MAX_PLAN_BYTES }
    }

    /// Reads `entries`, which are in log order, in few transfers. Returns one result for each.
    pub async fn read_payloads(
        &self,
        entries: &[IndexEntry],
        priority: Priority,
    ) -> Vec<Result<StoredPayload>> {
        self.read_payloads_from(entries, priority, ReadSource::PageCache).await
    }

    pub async fn read_payloads_from(
        &self,
        entries: &[IndexEntry],
        priority: Priority,
        source: ReadSource,
    ) -> Vec<Result<StoredPayload>> {
        let spans = reader::split_spans(entries, self.scheduler.is_rotating);
        let spans_per_job = if self.scheduler.is_rotating { 1 } else { usize::MAX };
        let (guard, mut payloads) =
            (self.scheduler.begin_background_io(priority).await, Vec::new());
        for spans in spans.chunks(spans_per_job).map(<[_]>::to_vec) {
            guard.yield_to_clients().await;
            let read_spans = move |reader: Reader<'_>| {
                spans.iter().flat_map(|span| reader.read_span(span, source)).collect::<Vec<_>>()
            };
            payloads.extend(self.run_reader(read_spans).await);
        }
        guard.finish().await;
        payloads
    }

    /// Returns when the digests cover all entries, or when the index has failed.
    pub async fn complete_digests(&self) {
        loop {
            let guard = self.scheduler.begin_background_io(Priority::Compaction).await;
            if self.run_reader(|reader| reader.index.extend_digests()).await != Ok(false) {
                return;
            }
            guard.finish().await;
        }
    }

    /// Runs `write`, which commits one plan, between client requests.
    pub async fn schedule_write(
        &self,
        priority: Priority,
        write: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let guard = self.scheduler.begin_background_io(priority).await;
        guard.yield_to_clients().await;
        let result = write.await;
        guard.finish().await;
        result
    }

    /// Returns when the fragment is durable. Fails with `Busy` if the epoch is fenced.
    ///
    /// The server's request budget limits the queue. A refusal would waste the stripe's other fragments.
    pub async fn write_fragment(&self, write: ClientWrite) -> Result<()> {
        let _guard = self.scheduler.begin_client_io();
        submit_plan(&self.client_queue, |index, batch| write.plan_records(index, batch)).await
    }

    /// Returns when the records of a background plan are durable and applied.
    pub async fn commit_plan(
        &self,
        plan: impl FnOnce(&Index, &mut Batch) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        submit_plan(&self.background_queue, plan).await
    }

    /// Has the writer sync a file, so that an idle node notices a hung disk. A full queue gives the
    /// writer work anyway.
    pub fn request_probe(&self) {
        let plan = Box::new(|_: &Index, batch: &mut Batch| {
            batch.should_probe_disk = true;
            Ok(())
        });
        drop(self.background_queue.try_send(Submission { plan, reply: oneshot::channel().0 }));
    }

    /// On return, every write of an older epoch is either in the index or will be rejected.
    pub async fn fence_group(&self, group: PlacementGroupId, epoch: u64) -> Result<()> {
        self.commit_plan(move |index, batch| {
            plan_fence(index, batch, group, epoch);
            Ok(())
        })
        .await
    }

    /// Stores verified fragments from rebuild or repair, in place of any earlier copies.
    pub async fn restore_fragments(
        &self,
        mut fragments: Vec<(Fragment, Vec<Bytes>)>,
    ) -> Result<()> {
        while !fragments.is_empty() {
            let lengths = fragments.iter().map(|(_, parts)| measure_parts(parts));
            let (count, length) = measure_plan(lengths, ROTATING_PLAN_BYTES);
            let fragments: Vec<_> = fragments.drain(..count).collect();
            let write = submit_plan(&self.restore_queue, move |_, batch| {
                batch.require_space(length, batch.space.available_bytes)?;
                for (fragment, payload) in fragments {
                    batch.push_record(Record::Fragment(fragment), payload);
                }
                Ok(())
            });
            self.schedule_write(Priority::Rebuild, write).await?;
        }
        Ok(())
    }

    /// Deletes the stripes' fragments in all slots.
    pub async fn delete_stripes(&self, stripes: &[(PlacementGroupId, StripeId)]) -> Result<()> {
        for chunk in stripes.chunks(MAX_PLAN_LENGTH).map(<[_]>::to_vec) {
            self.commit_plan(|index, batch| {
                let mut keys = Vec::new();
                for (group, stripe) in chunk {
                    let summary = index.lock_summary();
                    keys.extend(summary.list_slots(group).map(|slot| FragmentKey { slot, stripe }));
                }
                plan_deletion(index, batch, keys)
            })
            .await?;
        }
        Ok(())
    }
}

/// Returns the count and the sum of the first `lengths`, up to the one that reaches `limit`.
pub fn measure_plan(lengths: impl Iterator<Item = u64>, limit: u64) -> (usize, u64) {
    let (mut count, mut sum) = (0, 0);
    for length in lengths {
        (count, sum) = (count + 1, sum + length);
        if sum >= limit {
            break;
        }
    }
    (count, sum)
}

async fn submit_plan(
    queue: &mpsc::Sender<Submission>,
    plan: impl FnOnce(&Index, &mut Batch) -> Result<()> + Send + 'static,
) -> Result<()> {
    let (reply, result) = oneshot::channel();
    let submission = Submission { plan: Box::new(plan), reply };
    queue.send(submission).await.map_err(|_| Error::Busy)?;
    result.await.map_err(|_| Error::Busy)?
}

impl ClientWrite {
    fn plan_records(self, index: &Index, batch: &mut Batch) -> Result<()> {
        let stripe = self.fragment.stripe;
        if self.group_epoch < index.lock_summary().get_fence_epoch(stripe.group) {
            return Err(Error::Busy);
        }
        match index.get_entry(&self.fragment.get_key())? {
            // Fragments are immutable (I1), so this is a repeated request.
            Some(entry) if entry.fragment == self.fragment => return Ok(()),
            Some(_) => return Err(Error::Invalid(format!("stripe id {} is in use", stripe.id))),
            None => {}
        }
        let limit = match self.may_use_reserve {
            true => batch.space.available_bytes,
            false => batch.space.get_usable_bytes(self.storage_node_count),
        };
        batch.require_space(self.payload.len() as u64, limit)?;
        // The fence records that this node's fragments can be as new as this epoch.
        plan_fence(index, batch, stripe.group, self.group_epoch);
        batch.push_record(Record::Fragment(self.fragment), vec![self.payload]);
        Ok(())
    }
}

fn plan_fence(index: &Index, batch: &mut Batch, group: PlacementGroupId, epoch: u64) {
    if epoch > index.lock_summary().get_fence_epoch(group) {
        batch.push_record(Record::Fence { group, epoch }, Vec::new());
    }
}

pub fn plan_deletion(index: &Index, batch: &mut Batch, keys: Vec<FragmentKey>) -> Result<()> {
    let mut present_keys = Vec::new();
    for key in keys {
        present_keys.extend(index.get_entry(&key)?.map(|_| key));
    }
    if !present_keys.is_empty() {
        batch.push_record(Record::Deletion(present_keys), Vec::new());
    }
    Ok(())
}
