//! The limit of written but uncommitted bytes (I9).

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A longer stripe gains no throughput and delays the start of its upload.
const MAX_BATCH_LENGTH: usize = 4 << 20;
/// Covers the memory of a change, so that tiny writes are bounded too.
const MIN_CHARGE: usize = 64;
/// The share of one file, so that a stream leaves buffer space for other files.
const FILE_SHARE_DIVISOR: usize = 4;
const MAX_FILE_LIMIT: usize = 1 << 30;

pub(super) struct WriteBudget {
    permits: Arc<Semaphore>,
    pub file_limit: usize,
    /// An open batch and one further write always fit within `file_limit`.
    pub batch_capacity: usize,
}

/// Bytes taken from the client's budget and from the file's, until this is dropped.
#[derive(Default)]
pub(super) struct Charge(Option<[OwnedSemaphorePermit; 2]>);

impl WriteBudget {
    pub fn new(limit: usize) -> Self {
        let file_limit = (limit / FILE_SHARE_DIVISOR).min(MAX_FILE_LIMIT);
        Self {
            permits: Arc::new(Semaphore::new(limit)),
            file_limit,
            batch_capacity: MAX_BATCH_LENGTH.min(file_limit / 2),
        }
    }

    pub fn create_file_budget(&self) -> Arc<Semaphore> {
        Arc::new(Semaphore::new(self.file_limit))
    }

    /// Calls `seal_batches` before it waits for other files.
    pub async fn charge(
        &self,
        file_budget: &Arc<Semaphore>,
        length: usize,
        seal_batches: impl FnOnce(),
    ) -> Charge {
        let count = length.clamp(MIN_CHARGE, self.batch_capacity) as u32;
        let file_permit = file_budget.clone().acquire_many_owned(count).await;
        if self.permits.available_permits() < count as usize {
            seal_batches();
        }
        let permit = self.permits.clone().acquire_many_owned(count).await;
        Charge(Some([file_permit, permit].map(|permit| permit.expect("a budget is never closed"))))
    }
}

impl Charge {
    pub fn get_length(&self) -> usize {
        self.0.as_ref().map_or(0, |[permit, _]| permit.num_permits())
    }

    /// Returns the bytes above `max_length` to both budgets.
    pub fn limit_length(&mut self, max_length: usize) {
        let excess = self.get_length().saturating_sub(max_length);
        self.0.iter_mut().flatten().for_each(|permit| drop(permit.split(excess)));
    }

    pub fn merge(&mut self, other: Self) {
        match (&mut self.0, other.0) {
            (Some(permits), Some(others)) => {
                permits.iter_mut().zip(others).for_each(|(permit, other)| permit.merge(other));
            }
            (permits @ None, others) => *permits = others,
            (Some(_), None) => {}
        }
    }
}
