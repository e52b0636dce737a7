//! Reads that wait for the disk without the shard's lock, so that they delay no other request.

use std::sync::Arc;

use stripefold_platform::Runtime;
use stripefold_protocol::Result;
use stripefold_protocol::metadata::Versioned;
use stripefold_raft::CacheMisses;
use stripefold_shard::{Prefetch, Reader, RecordStore};
use tokio::sync::Semaphore;

use crate::leader::Leader;

/// Per node. More would only lengthen the disk's queue, in which applied entries wait too.
const MAX_COLD_READ_COUNT: usize = 32;
/// Per node. With the cold reads, it leaves threads of the pool to the Raft logs.
const MAX_LONG_READ_COUNT: usize = 16;

/// Shared by the leaders of a node.
pub struct ReadPermits {
    cold: Arc<Semaphore>,
    long: Arc<Semaphore>,
}

impl Default for ReadPermits {
    fn default() -> Self {
        let [cold, long] =
            [MAX_COLD_READ_COUNT, MAX_LONG_READ_COUNT].map(Semaphore::new).map(Arc::new);
        Self { cold, long }
    }
}

pub trait ReadState<T>: Fn(Reader<'_>) -> Result<T> + Send + Sync + 'static {}
impl<T, F: Fn(Reader<'_>) -> Result<T> + Send + Sync + 'static> ReadState<T> for F {}

/// The job keeps its permit even if the future is dropped. One that is still waiting never starts.
async fn run_with_permit<T: Send + 'static>(
    runtime: &Runtime,
    permits: &Arc<Semaphore>,
    job: impl FnOnce() -> T + Send + 'static,
) -> T {
    let permit = permits.clone().acquire_owned().await;
    let run_job = move || {
        let _permit = permit;
        job()
    };
    runtime.run_blocking(run_job).await
}

impl Leader {
    /// Call before proposing a command: while it waited for the disk, so would all later entries.
    pub async fn prefetch(self: &Arc<Self>, list_items: impl FnOnce() -> Vec<Prefetch>) {
        if self.group.is_store_cold() {
            let items = list_items();
            let read_items = move |reader: Reader<'_>| {
                items.iter().for_each(|item| reader.prefetch(item));
                Ok(())
            };
            drop(self.read_with_disk(Arc::new(read_items), false).await);
        }
    }

    /// Reads local state. With `is_long`, even a read from memory runs in the thread pool.
    pub async fn read_with_disk<T: Send + 'static>(
        self: &Arc<Self>,
        read_state: Arc<impl ReadState<T>>,
        is_long: bool,
    ) -> Result<Versioned<T>> {
        let misses = CacheMisses::new(self.node.read_permits.cold.available_permits() > 0);
        let (leader, first_read) = (self.clone(), read_state.clone());
        let attempt = move || (leader.read_versioned(Some(&misses), &*first_read), misses);
        let (result, mut misses) = match is_long {
            true => run_with_permit(&self.runtime, &self.node.read_permits.long, attempt).await,
            false => attempt(),
        };
        if misses.get_count() == 0 {
            return result;
        }
        let leader = self.clone();
        let load_and_read = move || {
            for _ in 0..CacheMisses::MAX_ROUND_COUNT {
                leader.group.load_misses(&mut misses);
                let result = leader.read_versioned(Some(&misses), &*read_state);
                if misses.get_count() == 0 {
                    return result;
                }
            }
            leader.read_versioned(None, &*read_state)
        };
        run_with_permit(&self.runtime, &self.node.read_permits.cold, load_and_read).await
    }

    /// The result is valid only if the read has added nothing to `misses`.
    fn read_versioned<T>(
        &self,
        misses: Option<&CacheMisses>,
        read_state: &impl ReadState<T>,
    ) -> Result<Versioned<T>> {
        self.read(|reader| {
            let reader = Reader { store: RecordStore { misses, ..reader.store }, ..reader };
            Ok(Versioned { index: reader.index, value: read_state(reader)? })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn abandoned_reads_occupy_at_most_one_thread_per_permit() {
        let tokio = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let (runtime, permits) = (Runtime::from_tokio(tokio.handle().clone()), Semaphore::new(2));
        let (permits, gate) = (Arc::new(permits), Arc::new(parking_lot::Mutex::new(())));
        let (closed_gate, job_count) = (gate.lock(), Arc::new(AtomicUsize::new(0)));
        for _ in 0..10 {
            let (gate, job_count) = (gate.clone(), job_count.clone());
            let job = move || {
                drop(gate.lock());
                job_count.fetch_add(1, Ordering::Relaxed);
            };
            assert!(run_with_permit(&runtime, &permits, job).now_or_never().is_none());
        }
        drop(closed_gate);
        drop(tokio.block_on(permits.acquire_many(2)));
        assert_eq!(job_count.load(Ordering::Relaxed), 2);
    }
}
