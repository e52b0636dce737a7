//! Reads that wait for the disk without the shard's lock, so that they delay no other request.

use std::sync::Arc;

use stripefold_protocol::Result;
use stripefold_protocol::metadata::Versioned;
use stripefold_raft::CacheMisses;

use super::Leader;
use crate::state::{Prefetch, Reader, RecordStore};

/// Per node. More would only lengthen the disk's queue, in which applied entries wait too.
pub const MAX_COLD_READ_COUNT: usize = 32;

pub trait ReadState<T>: Fn(Reader<'_>) -> Result<T> + Send + Sync + 'static {}
impl<T, F: Fn(Reader<'_>) -> Result<T> + Send + Sync + 'static> ReadState<T> for F {}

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
    pub(super) async fn read_with_disk<T: Send + 'static>(
        self: &Arc<Self>,
        read_state: Arc<impl ReadState<T>>,
        is_long: bool,
    ) -> Result<Versioned<T>> {
        let misses = CacheMisses::new(self.cold_read_permits.available_permits() > 0);
        let (leader, first_read) = (self.clone(), read_state.clone());
        let attempt = move || (leader.read_versioned(Some(&misses), &*first_read), misses);
        let (result, mut misses) =
            if is_long { self.runtime.run_blocking(attempt).await } else { attempt() };
        if misses.get_count() == 0 {
            return result;
        }
        let (leader, permit) = (self.clone(), self.cold_read_permits.clone().acquire_owned().await);
        let load_and_read = move || {
            let _permit = permit;
            for _ in 0..CacheMisses::MAX_ROUND_COUNT {
                leader.group.load_misses(&mut misses);
                let result = leader.read_versioned(Some(&misses), &*read_state);
                if misses.get_count() == 0 {
                    return result;
                }
            }
            leader.read_versioned(None, &*read_state)
        };
        self.runtime.run_blocking(load_and_read).await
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
