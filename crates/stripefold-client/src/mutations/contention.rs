//! The directories in which the shards have recently reported contention.

use std::collections::VecDeque;

use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::InodeId;
use stripefold_protocol::timing::Tunable;

const CONTENTION_TIMEOUT: Tunable = Tunable::from_secs(2);
const MAX_CONTENDED_DIRECTORY_COUNT: usize = 64;
/// Own changes that follow each other this closely are likely to queue for the directory lock.
const MAX_QUEUED_CHANGE_GAP: Tunable = Tunable::from_millis(20);

struct Report {
    directory: InodeId,
    time: Instant,
    is_queued: bool,
}

/// Directories whose new files are not staged. Their creates wait for the shard's log under the
/// kernel's directory lock, whereas a stripe delays only its own `close`.
///
/// A stripe costs twice the CPU time, so contention on one shard alone is no reason for it. In a split
/// directory it shows that all shards are busy. See journal/mount-cpu.md.
#[derive(Default)]
pub(super) struct ContendedDirectories(Mutex<VecDeque<Report>>);

impl ContendedDirectories {
    /// The latest report counts, since a split ends the contention at once.
    pub fn record_report(&self, directory: InodeId, is_contended: bool, now: Instant) {
        let mut reports = self.0.lock();
        let index = reports.iter().position(|report| report.directory == directory);
        let previous = index.and_then(|index| reports.remove(index));
        if is_contended {
            let is_queued = previous
                .is_some_and(|report| now - report.time < MAX_QUEUED_CHANGE_GAP.get_value());
            reports.push_front(Report { directory, time: now, is_queued });
            reports.truncate(MAX_CONTENDED_DIRECTORY_COUNT);
        }
    }

    pub fn is_contended(&self, directory: InodeId, is_split: bool, now: Instant) -> bool {
        self.0.lock().iter().any(|report| {
            report.directory == directory
                && now < report.time + CONTENTION_TIMEOUT.get_value()
                && (is_split || report.is_queued)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn unsplit_directory_needs_queued_changes_and_the_latest_report_counts() {
        let (directories, id) = (ContendedDirectories::default(), InodeId::ROOT);
        let record_report = |ms, is_contended| {
            let now = Instant(Duration::from_millis(ms));
            directories.record_report(id, is_contended, now);
            [false, true].map(|is_split| directories.is_contended(id, is_split, now))
        };
        assert_eq!(record_report(0, true), [false, true]);
        assert_eq!(record_report(5, true), [true, true]);
        assert_eq!(record_report(100, true), [false, true]);
        assert_eq!(record_report(105, false), [false, false]);
    }
}
