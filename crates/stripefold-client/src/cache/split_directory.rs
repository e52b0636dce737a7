//! Own changes to a split directory, which reach its inode with a delay but must show at once.

use std::collections::VecDeque;
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::{Inode, Timestamp};

/// The time within which a partition reports a change to the directory's home shard.
const REPORT_DELAY: Duration = Duration::from_secs(1);
const MAX_LINK_CHANGE_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct OwnEntryChanges {
    time: Timestamp,
    /// The last link count that was shown, plus the own changes since then.
    link_count: Option<u32>,
    /// The changes that the home shard may or may not have counted.
    recent_link_changes: VecDeque<(Instant, i32)>,
}

impl OwnEntryChanges {
    pub fn record_change(&mut self, time: Timestamp, link_change: i32, now: Instant) {
        self.time = self.time.max(time);
        self.link_count = self.link_count.map(|count| count.saturating_add_signed(link_change));
        if link_change != 0 {
            if self.recent_link_changes.len() == MAX_LINK_CHANGE_COUNT {
                self.recent_link_changes.pop_front();
            }
            self.recent_link_changes.push_back((now, link_change));
        }
    }

    /// Adjusts a state that was requested at `request_time`. Of the link counts that the recent
    /// changes allow, it takes the one closest to the last, which is exact for a single client.
    pub fn apply_to(&mut self, directory: &mut Inode, request_time: Instant) {
        self.recent_link_changes.retain(|(time, _)| request_time < *time + REPORT_DELAY);
        let changes = self.recent_link_changes.iter().map(|(_, change)| *change);
        let min_change = changes.clone().filter(|change| *change < 0).sum();
        let max_change = changes.clone().filter(|change| *change > 0).sum();
        let expected_change = match self.link_count {
            Some(count) => count.wrapping_sub(directory.link_count).cast_signed(),
            None => changes.sum(),
        };
        apply_entry_change(directory, self.time, expected_change.clamp(min_change, max_change));
        self.link_count = Some(directory.link_count);
    }
}

pub(super) fn apply_entry_change(directory: &mut Inode, time: Timestamp, link_change: i32) {
    if directory.link_count > 0 {
        directory.link_count = directory.link_count.saturating_add_signed(link_change).max(2);
    }
    if time > directory.ctime {
        (directory.mtime, directory.ctime) = (time, time);
    }
}
