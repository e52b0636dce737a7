//! What other clients have changed since a mapped page was loaded. Values cannot tell that, since a write
//! can repeat them.

use std::ops::Range;

use stripefold_protocol::Result;
use stripefold_protocol::metadata::{ChangedRange, ListChangedRanges, RangeChange};

use super::file::File;
use super::page_merge::{PAGE_LENGTH, PageState, apply_stores};

#[derive(Default)]
pub(super) struct ChangedRanges {
    ranges: Vec<ChangedRange>,
    /// For an earlier base, `ranges` can include own commits and bytes that no commit has changed.
    min_version: u64,
}

impl ChangedRanges {
    fn iterate_changes(
        &self,
        base_version: u64,
        range: Range<u64>,
    ) -> impl Iterator<Item = &ChangedRange> {
        self.ranges.iter().filter(move |change| change.has_changed(base_version, &range))
    }

    pub fn can_have_changed(&self, base_version: u64, range: Range<u64>) -> bool {
        base_version < self.min_version
            || self
                .iterate_changes(base_version, range)
                .any(|change| change.kind != RangeChange::OwnWrite)
    }

    /// For each byte of `range`, whether its last write is of another client and after `base_version`.
    /// Uncommitted writes of this client have replaced `own_ranges`.
    pub fn mark_written_bytes(
        &self,
        base_version: u64,
        range: Range<u64>,
        own_ranges: &[Range<u64>],
    ) -> Vec<bool> {
        let mut is_written = vec![false; (range.end - range.start) as usize];
        let get_index = |offset: u64| (offset.clamp(range.start, range.end) - range.start) as usize;
        let writes = self
            .iterate_changes(base_version, range.clone())
            .filter(|change| change.kind != RangeChange::WriteBack)
            .map(|change| (&change.range, change.kind == RangeChange::Write));
        for (written, is_remote) in writes.chain(own_ranges.iter().map(|range| (range, false))) {
            is_written[get_index(written.start)..get_index(written.end)].fill(is_remote);
        }
        is_written
    }

    /// [`apply_stores`] for the write-back of `page` to `range`, whose base has `base_version`.
    pub fn apply_stores(
        &self,
        saved: &mut [u8],
        (range, page): (Range<u64>, &[u8]),
        (base_version, base): (u64, &[u8]),
        own_ranges: &[Range<u64>],
    ) -> PageState {
        let mut is_written = self.mark_written_bytes(base_version, range.clone(), own_ranges);
        if base_version < self.min_version {
            // A write that has changed no byte of a page can precede all stores to that page.
            let mut start = 0;
            while start < saved.len() {
                let page_offset = (range.start as usize + start) % PAGE_LENGTH;
                let end = saved.len().min(start + PAGE_LENGTH - page_offset);
                if saved[start..end] == base[start..end] {
                    is_written[start..end].fill(false);
                }
                start = end;
            }
        }
        apply_stores(saved, page, base, &is_written)
    }
}

impl File {
    /// The result includes each commit that the client has seen before the call.
    pub(super) async fn fetch_changed_ranges(
        &self,
        data_version: u64,
        range: Range<u64>,
    ) -> Result<ChangedRanges> {
        let metadata = &self.context.metadata;
        let cache = metadata.cache.get_cache_id();
        let request = ListChangedRanges { inode: self.id, cache, data_version, range };
        let reply = Box::pin(metadata.sessions.query_shard(self.id.get_shard(), &request)).await?;
        let min_version = self.state.lock().own_commits.min_known_version;
        Ok(ChangedRanges { ranges: reply.value, min_version })
    }
}
