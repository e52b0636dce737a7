//! Undoes the write-back of a cached append that arrives before the append's own WRITE.
//!
//! The kernel copies an append into its page at the size that it had when the call began. If a
//! notification has raised the size since, a write-back includes those bytes, and they look like stores.
//!
//! A write-back ends within the kernel's size, and an append starts at it. So unless that size has fallen
//! in between, a write-back of bytes at the append's offset has happened during the append.

use std::collections::VecDeque;
use std::ops::Range;

use crate::data::PAGE_LENGTH;

/// One WRITE has at most this many pages.
const MAX_PAGE_COUNT: usize = 256;

/// At most a page of a write-back.
struct ChangedBytes {
    offset: u64,
    base: Vec<u8>,
    data: Vec<u8>,
}

#[derive(Default)]
pub(super) struct RecentWriteBacks {
    /// The offsets that notifications can have brought within the kernel's size during an append. `None`
    /// before the first notification.
    exposed_range: Option<Range<u64>>,
    /// Those in `exposed_range` since the last cached write, oldest first.
    changes: VecDeque<ChangedBytes>,
}

impl RecentWriteBacks {
    /// A notification is about to raise the kernel's size from at least `growth.start` to `growth.end`.
    pub fn record_growth(&mut self, growth: &Range<u64>) {
        let range = self.exposed_range.get_or_insert(growth.clone());
        *range = range.start.min(growth.start)..range.end.max(growth.end);
    }

    /// The kernel's size can fall to `size`, so a later append can start below earlier stores.
    pub fn record_max_size(&mut self, size: u64) {
        let Some(range) = self.exposed_range.as_mut().filter(|range| size < range.end) else {
            return;
        };
        range.end = size;
        self.changes.retain_mut(|change| {
            change.data.truncate(size.saturating_sub(change.offset) as usize);
            !change.data.is_empty()
        });
    }

    pub fn record_write_back(&mut self, offset: u64, base: &[u8], data: &[u8]) {
        let Some(range) = &self.exposed_range else { return };
        let end = range.end.saturating_sub(offset).min(data.len() as u64) as usize;
        let start = range.start.saturating_sub(offset).min(end as u64) as usize;
        let pages = base[start..end].chunks(PAGE_LENGTH).zip(data[start..end].chunks(PAGE_LENGTH));
        for (index, (base, data)) in pages.enumerate().filter(|(_, (base, data))| base != data) {
            if self.changes.len() == MAX_PAGE_COUNT {
                self.changes.pop_front();
            }
            let offset = offset + (start + index * PAGE_LENGTH) as u64;
            self.changes.push_back(ChangedBytes { offset, base: base.into(), data: data.into() });
        }
    }

    /// The offsets and previous bytes of the runs that write-backs have taken from the append of `data`
    /// at `offset`, newest first.
    pub fn list_replaced_runs(&self, offset: u64, data: &[u8]) -> Vec<(u64, Vec<u8>)> {
        let mut runs = Vec::<(u64, Vec<u8>)>::new();
        for change in self.changes.iter().rev() {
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
        if let Some(exposed) = &mut self.exposed_range {
            exposed.start = exposed.start.max(range.end);
        }
        self.changes.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_bytes_of_the_append_are_restored() {
        let mut recent = RecentWriteBacks::default();
        recent.record_growth(&(2..6));
        recent.record_write_back(0, b"0abcde", b"1aXcYZ");
        assert_eq!(recent.list_replaced_runs(2, b"XcY"), [(2, vec![b'b']), (4, vec![b'd'])]);
        assert_eq!(recent.list_replaced_runs(4, b"QQ"), []);
        recent.record_cached_write(&(2..5));
        assert_eq!(recent.list_replaced_runs(5, b"Z"), []);
    }

    #[test]
    fn stores_beyond_a_smaller_size_are_not_restored() {
        let mut recent = RecentWriteBacks::default();
        recent.record_growth(&(0..4));
        recent.record_write_back(0, b"abcd", b"aXYd");
        recent.record_max_size(2);
        // The kernel has not applied the smaller size yet.
        recent.record_write_back(0, b"aXYd", b"aXYZ");
        recent.record_growth(&(2..4));
        assert_eq!(recent.list_replaced_runs(1, b"XYZ"), [(1, vec![b'b'])]);
    }
}
