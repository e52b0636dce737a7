//! Undoes the write-back of a cached append that arrives before the append's own WRITE.
//!
//! The kernel copies an append into its page at the size that it had when the call began. If a
//! notification has raised the size since, a write-back includes those bytes, and they look like stores.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use stripefold_platform::Instant;

use crate::data::PAGE_LENGTH;

/// One WRITE has at most this many pages.
const MAX_PAGE_COUNT: usize = 256;
/// After a truncation, an older store can equal a later append by chance.
const MAX_AGE: Duration = Duration::from_secs(5);

/// At most a page of a write-back.
struct ChangedBytes {
    time: Instant,
    offset: u64,
    base: Vec<u8>,
    data: Vec<u8>,
}

#[derive(Default)]
pub(super) struct RecentWriteBacks {
    /// An append below the kernel's size starts here or later. `None` before the first notification.
    min_offset: Option<u64>,
    /// Those since the last cached write, oldest first.
    changes: VecDeque<ChangedBytes>,
}

impl RecentWriteBacks {
    /// A notification is about to raise the kernel's size, which is at least `old_size`.
    pub fn record_growth(&mut self, old_size: u64) {
        self.min_offset = Some(self.min_offset.unwrap_or(old_size).min(old_size));
    }

    pub fn record_write_back(&mut self, time: Instant, offset: u64, base: &[u8], data: &[u8]) {
        let Some(min_offset) = self.min_offset else { return };
        let start = min_offset.saturating_sub(offset).min(data.len() as u64) as usize;
        let pages = base[start..].chunks(PAGE_LENGTH).zip(data[start..].chunks(PAGE_LENGTH));
        for (index, (base, data)) in pages.enumerate().filter(|(_, (base, data))| base != data) {
            if self.changes.len() == MAX_PAGE_COUNT {
                self.changes.pop_front();
            }
            let offset = offset + (start + index * PAGE_LENGTH) as u64;
            self.changes.push_back(ChangedBytes {
                time,
                offset,
                base: base.into(),
                data: data.into(),
            });
        }
    }

    /// The offsets and previous bytes of the runs that write-backs have taken from the append of `data`
    /// at `offset`, newest first.
    pub fn list_replaced_runs(
        &self,
        now: Instant,
        offset: u64,
        data: &[u8],
    ) -> Vec<(u64, Vec<u8>)> {
        let mut runs = Vec::<(u64, Vec<u8>)>::new();
        for change in self.changes.iter().rev().filter(|change| now - change.time < MAX_AGE) {
            let end = (change.offset + change.data.len() as u64).min(offset + data.len() as u64);
            for position in change.offset.max(offset)..end {
                let index = (position - change.offset) as usize;
                let (previous, byte) = (change.base[index], change.data[index]);
                if byte == previous || byte != data[(position - offset) as usize] {
                    continue;
                }
                match runs.last_mut().filter(|run| run.0 + run.1.len() as u64 == position) {
                    Some((_, bytes)) => bytes.push(previous),
                    None => runs.push((position, vec![previous])),
                }
            }
        }
        runs
    }

    /// A cached write of `range` has held the inode lock, so later appends start after it.
    pub fn record_cached_write(&mut self, range: &Range<u64>) {
        self.min_offset = self.min_offset.map(|offset| offset.max(range.end));
        self.changes.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_bytes_of_the_append_are_restored() {
        let (mut recent, time) = (RecentWriteBacks::default(), Instant::default());
        recent.record_growth(2);
        recent.record_write_back(time, 0, b"0abcde", b"1aXcYZ");
        assert_eq!(recent.list_replaced_runs(time, 2, b"XcY"), [(2, vec![b'b']), (4, vec![b'd'])]);
        assert_eq!(recent.list_replaced_runs(time, 4, b"QQ"), []);
        assert_eq!(recent.list_replaced_runs(time + MAX_AGE, 2, b"X"), []);
        recent.record_cached_write(&(2..5));
        assert_eq!(recent.list_replaced_runs(time, 5, b"Z"), []);
    }
}
