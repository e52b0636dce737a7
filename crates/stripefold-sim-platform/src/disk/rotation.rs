//! The timing of a rotating disk without a page cache. Key-value stores cost only their syncs.

use std::time::Duration;

use futures::future::BoxFuture;

use super::SimulatedDisk;
use crate::process::Sleep;

const SEEK_DURATION: Duration = Duration::from_nanos(1_000_000_000 / 150);
const BYTES_PER_SECOND: f64 = 200e6;

/// Totals since the creation of a disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskCounters {
    pub read_count: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// Only of a rotating disk.
    pub busy_duration: Duration,
}

/// A file id and an offset.
type DiskPosition = (u64, u64);

#[derive(Default)]
pub(super) struct Rotation {
    /// The start and length of each read whose time has not passed yet.
    pub pending_reads: Vec<(DiskPosition, u64)>,
    /// The end of the last queued transfer, if that was a read.
    head: Option<DiskPosition>,
    queue_end: Duration,
}

fn compute_transfer_duration(length: u64) -> Duration {
    Duration::from_secs_f64(length as f64 / BYTES_PER_SECOND)
}

impl SimulatedDisk {
    /// The disk then serves reads and syncs in the order of their arrival, each with a seek of 1/150 s
    /// and at 200 MB/s. A read skips a short gap behind the previous one without a seek.
    pub fn enable_rotation(&self) {
        let mut state = self.state.lock();
        (state.rotation, state.unsynced_bytes) = (Some(Rotation::default()), 0);
    }

    pub fn get_counters(&self) -> DiskCounters {
        self.state.lock().counters
    }

    /// Queues the pending reads one after the other, as a thread would.
    pub(crate) fn take_read_delay(&self) -> Option<BoxFuture<'static, ()>> {
        let reads = std::mem::take(&mut self.state.lock().rotation.as_mut()?.pending_reads);
        let disk = self.clone();
        Some(Box::pin(async move {
            for (start, length) in reads {
                disk.run_transfer(Some(start), length).await;
            }
        }))
    }

    /// A sync has no `start`.
    pub(super) async fn run_transfer(&self, start: Option<DiskPosition>, length: u64) {
        let end_time = {
            let state = &mut *self.state.lock();
            let Some(rotation) = &mut state.rotation else { return };
            let gap = rotation.head.zip(start).and_then(|(head, start)| {
                start.1.checked_sub(head.1).filter(|_| start.0 == head.0)
            });
            let duration = gap.map_or(SEEK_DURATION, compute_transfer_duration).min(SEEK_DURATION)
                + compute_transfer_duration(length);
            rotation.head = start.map(|(id, offset)| (id, offset + length));
            rotation.queue_end = rotation.queue_end.max(self.executor.now()) + duration;
            state.counters.busy_duration += duration;
            rotation.queue_end
        };
        Sleep::until(&self.executor, end_time).await;
    }
}
