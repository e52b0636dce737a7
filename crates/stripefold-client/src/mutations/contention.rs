//! The directories in which the shards have recently reported contention.

use std::collections::VecDeque;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::InodeId;
use stripefold_protocol::timing::Tunable;

const CONTENTION_TIMEOUT: Tunable = Tunable::from_secs(2);
const MAX_CONTENDED_DIRECTORY_COUNT: usize = 64;

/// Directories whose new files are not staged. Their creates wait for the shard's log under the
/// kernel's directory lock, whereas a stripe delays only its own `close`.
#[derive(Default)]
pub(super) struct ContendedDirectories(Mutex<VecDeque<(InodeId, Instant)>>);

impl ContendedDirectories {
    pub fn record_contention(&self, directory: InodeId, now: Instant) {
        let mut reports = self.0.lock();
        reports.retain(|(id, _)| *id != directory);
        reports.push_front((directory, now));
        reports.truncate(MAX_CONTENDED_DIRECTORY_COUNT);
    }

    pub fn is_contended(&self, directory: InodeId, now: Instant) -> bool {
        self.0
            .lock()
            .iter()
            .any(|(id, time)| *id == directory && now < *time + CONTENTION_TIMEOUT.get_value())
    }
}
