//! Purges unlinked inodes and deletes unreferenced stripes.

mod collection;
mod early_collection;
mod storage_isolation;

pub use self::collection::{Cursor, send_deletion};
use self::early_collection::EarlyCollection;

#[derive(Default)]
pub struct Garbage {
    early_collection: EarlyCollection,
    storage_probe_lock: tokio::sync::Mutex<()>,
}

impl Garbage {
    /// Whether a request to collect garbage before its retention has ended is pending.
    pub fn is_urgent(&self) -> bool {
        self.early_collection.find_request().is_some()
    }

    /// Extends a pending request to the garbage of the log entry at `index`.
    pub fn extend_urgent_request(&self, index: u64) {
        if self.is_urgent() {
            self.early_collection.add_request(index);
        }
    }
}
