//! The read path of a leader.

mod access_times;
mod cold_reads;
mod diagnostics;
mod gathered_reports;
mod partition_reports;
mod queries;
mod scope_reads;
mod tree_reads;
mod unconfirmed_reads;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::InodeId;
use stripefold_protocol::clients::DirectoryLoad;
use tokio::sync::Notify;

pub use self::access_times::AccessQueue;
pub use self::cold_reads::{ReadPermits, ReadState};
use self::diagnostics::LoadSamples;
use self::gathered_reports::GatherQueues;
use self::scope_reads::ScopeReads;
pub use self::scope_reads::list_moved_directories;

pub struct Reads {
    entry_unlocked: Notify,
    scope_reads: Mutex<ScopeReads>,
    /// The group that takes new accesses.
    access_queue: AccessQueue,
    load_samples: LoadSamples,
    gather_queues: GatherQueues,
    name_search_lock: tokio::sync::Mutex<()>,
}

impl Reads {
    pub fn new(now: Instant) -> Self {
        Self {
            entry_unlocked: Notify::new(),
            scope_reads: ScopeReads::new(now).into(),
            access_queue: AccessQueue::default(),
            load_samples: LoadSamples::default(),
            gather_queues: GatherQueues::default(),
            name_search_lock: Default::default(),
        }
    }

    /// Call it when an entry is unlocked or a write lease has ended.
    pub fn retry_blocked_reads(&self) {
        self.entry_unlocked.notify_waiters();
    }

    pub fn record_load(&self, directory: InodeId, load: DirectoryLoad) {
        self.load_samples.record_load(directory, load);
    }
}
