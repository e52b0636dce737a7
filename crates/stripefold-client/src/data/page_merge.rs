//! Keeps the write-back of a mapped page from undoing another client's change of that page.
//!
//! The shard commits a write-back only if its range is unchanged since the version that it was checked
//! against. After a refusal, the saved bytes are kept wherever another client has written them, and
//! wherever they differ from those that the page was loaded with. A store that can have been dropped for that reason fails `fsync` and `close`.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::OpenFile;
use super::batch::Change;
use super::changed_ranges::ChangedRanges;
use super::commit::Part;
use super::file::{File, FileState};
use super::overlay::ChangePosition;
use super::page_claim::Claim;

/// Divides the page size of every kernel.
pub(crate) const PAGE_LENGTH: usize = 4096;
/// Doubles with each refusal. During it, each busy writer makes the one commit that waits for the lease.
const MIN_MERGE_DELAY: Tunable = Tunable::from_millis(1);
/// Each run adds up to two extents and two changes to a commit.
const MAX_STORED_RUN_COUNT: usize = 512;
/// [`search_disjoint_base`] hashes about the square of this many pages.
const MAX_SEARCHED_RUN_COUNT: usize = 64;

/// What the bytes of a write-back were before the stores.
#[derive(Clone, Debug)]
pub(crate) struct WriteBase {
    /// They include the commits up to this one.
    pub data_version: u64,
    /// At the write-back, no later commit of another client had returned. Otherwise a store can have
    /// followed such a commit and restored these bytes, which no comparison shows.
    pub is_leased: bool,
    pub content: BaseContent,
    /// The commit waits for this claim of the pages, and fails with it.
    pub claim: Option<Claim>,
}

#[derive(Clone, Debug)]
pub(crate) enum BaseContent {
    Bytes(Bytes),
    /// The index and hash of each page, which identify its bytes in the current or an earlier version.
    Hashes(Arc<[(u64, u64)]>),
    Unknown,
}

impl WriteBase {
    /// Removes and returns the base of the first `length` bytes.
    pub fn split_to(&mut self, length: usize) -> Self {
        let content = match &mut self.content {
            BaseContent::Bytes(bytes) => BaseContent::Bytes(bytes.split_to(length)),
            content => content.clone(),
        };
        Self { content, claim: self.claim.clone(), ..*self }
    }
}

impl FileState {
    /// Skips the own commits that have followed `base`, whose changes the kernel's pages have.
    pub fn get_base_version(&self, base: &WriteBase) -> u64 {
        self.own_commits.skip_commits(base.data_version)
    }

    /// The oldest base of the write-backs in the first `batch_count` batches, and a range with all their pages.
    fn find_write_back_span(&self, batch_count: usize) -> (u64, Range<u64>) {
        let (mut version, mut start, mut end) = (u64::MAX, u64::MAX, 0);
        for change in self.batches.iter().take(batch_count).flat_map(|batch| &batch.changes) {
            if let Change::Write { base: Some(base), .. } = change {
                let pages = align_to_pages(&change.get_range());
                version = version.min(self.get_base_version(base));
                (start, end) = (start.min(pages.start), end.max(pages.end));
            }
        }
        (version, start..end)
    }
}

/// The pages that `range` touches.
pub(crate) fn align_to_pages(range: &Range<u64>) -> Range<u64> {
    let page_length = PAGE_LENGTH as u64;
    range.start - range.start % page_length..range.end.next_multiple_of(page_length)
}

struct WriteBack<'a> {
    position: ChangePosition,
    offset: u64,
    page: &'a [u8],
    base: &'a WriteBase,
}

/// How a page relates to the saved bytes that differ from its base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PageState {
    /// It has them.
    Current,
    /// It has its base in their place.
    Outdated,
    /// It has a third value in place of one.
    Conflicting,
}

/// Copies the bytes of `page` to `saved` wherever that still equals `base`, unless `is_written` marks the
/// byte. `saved` can be shorter.
pub(super) fn apply_stores(
    saved: &mut [u8],
    page: &[u8],
    base: &[u8],
    is_written: &[bool],
) -> PageState {
    let is_truncated_store = page[saved.len()..] != base[saved.len()..];
    let mut state = if is_truncated_store { PageState::Conflicting } else { PageState::Current };
    let bytes = saved.iter_mut().zip(page).zip(base).zip(is_written);
    for (((saved_byte, byte), base_byte), is_written) in bytes {
        if saved_byte == base_byte && !is_written {
            *saved_byte = *byte;
        } else if saved_byte != byte {
            state = state.max(if byte == base_byte {
                PageState::Outdated
            } else {
                PageState::Conflicting
            });
        }
    }
    state
}

/// The ranges in which `left` and `right` differ, unless there are more than `max_count`.
fn list_differing_runs(left: &[u8], right: &[u8], max_count: usize) -> Option<Vec<Range<usize>>> {
    let mut runs = Vec::<Range<usize>>::new();
    for index in (0..left.len()).filter(|index| left[*index] != right[*index]) {
        match runs.last_mut() {
            Some(run) if run.end == index => run.end += 1,
            _ => runs.push(index..index + 1),
        }
        (runs.len() <= max_count).then_some(())?;
    }
    Some(runs)
}

/// The page from before the disjoint changes that led to `left` and to `right`, if the changes of one are not
/// interrupted by any of the other. It has the bytes of either wherever the other has changed.
fn search_disjoint_base(
    left: &[u8],
    right: &[u8],
    is_base: impl Fn(&[u8]) -> bool,
) -> Option<Vec<u8>> {
    let mut runs = list_differing_runs(left, right, MAX_SEARCHED_RUN_COUNT)?;
    // Adjacent changes form one run.
    if runs.iter().map(Range::len).sum::<usize>() <= MAX_SEARCHED_RUN_COUNT {
        runs = runs.into_iter().flatten().map(|index| index..index + 1).collect();
    }
    for (outer, inner) in [(left, right), (right, left)] {
        for first_index in 0..runs.len() {
            let mut candidate = outer.to_vec();
            for run in &runs[first_index..] {
                candidate[run.clone()].copy_from_slice(&inner[run.clone()]);
                if is_base(&candidate) {
                    return Some(candidate);
                }
            }
        }
    }
    None
}

/// Until this is dropped, the next commit of each other client to the file does not return.
pub(super) struct MergeLease<'a>(&'a File);

impl Drop for MergeLease<'_> {
    fn drop(&mut self) {
        self.0.context.metadata.page_cache.merging_files.lock().remove(&self.0.id);
    }
}

impl Change {
    pub fn find_claim(&self) -> Option<Claim> {
        let Self::Write { base: Some(base), .. } = self else { return None };
        base.claim.clone()
    }
}

impl OpenFile {
    pub fn get_failure_count(&self) -> u64 {
        self.file.state.lock().failure_count
    }

    /// Reports `error` like a failed commit, to each descriptor that is open.
    pub fn record_lost_stores(&self, error: &Error) {
        self.file.record_failure(&mut self.file.state.lock(), error);
        if self.file.has_closed_mapping() {
            self.file.context.record_shutdown_error(error);
        }
    }

    /// True if the bytes of `base` include the commits of other clients up to `data_version`.
    pub fn includes_version(&self, base: &WriteBase, data_version: u64) -> bool {
        self.file.state.lock().get_base_version(base) >= data_version
    }

    /// The page `index` of the current or an earlier version, if its bytes have `hash`.
    pub async fn read_page_with_hash(&self, index: u64, hash: u64) -> Option<Vec<u8>> {
        let check_hash = |page: Vec<u8>| (xxh3_64(&page) == hash).then_some(page);
        let mut page = Vec::from(self.read(index * PAGE_LENGTH as u64, PAGE_LENGTH).await.ok()?);
        page.resize(PAGE_LENGTH, 0);
        if let Some(page) = check_hash(page) {
            return Some(page);
        }
        let end_position = (self.file.state.lock().batches.len(), 0);
        self.file
            .search_outdated_pages(end_position, index, &ChangedRanges::default(), check_hash)
            .await
    }

    pub fn record_doubtful_store(&self, reason: &str) {
        self.file.record_doubtful_store(&mut self.file.state.lock(), reason);
    }
}

impl File {
    /// Fails the `fsync` and `close` of each descriptor that allows a writable mapping.
    pub(super) fn record_doubtful_store(&self, state: &mut FileState, reason: &str) {
        tracing::error!(inode = %self.id, reason, "a store to a mapping may not be saved");
        metrics::counter!("stripefold_client_doubtful_stores_total").increment(1);
        self.count_failure(state, &Errno::Io.into());
    }

    /// Call after the commit of the first `batch_count` batches. A write-back ends at the kernel's size,
    /// so it omits the stores to the bytes that another client has added to its last page.
    pub(super) fn check_last_pages(&self, state: &mut FileState, batch_count: usize) {
        let is_cropped = |change: &Change| {
            let Change::Write { base: Some(base), .. } = change else { return false };
            let end = change.get_range().end;
            !end.is_multiple_of(PAGE_LENGTH as u64)
                && end < state.inode.size
                && base.data_version < state.own_commits.get_last_run().start
                && !base.is_leased
        };
        if state.batches.iter().take(batch_count).flat_map(|batch| &batch.changes).any(is_cropped) {
            self.record_doubtful_store(state, "another mount can have extended its page");
        }
    }

    pub(super) async fn acquire_merge_lease(&self, refusal_count: u32) -> Result<MergeLease<'_>> {
        let context = &self.context;
        context.metadata.page_cache.merging_files.lock().insert(self.id);
        let lease = MergeLease(self);
        context.metadata.acquire_data_lease(self.id, || std::future::ready(Ok(()))).await?;
        let delay = MIN_MERGE_DELAY.get_value().saturating_mul(2_u32.saturating_pow(refusal_count));
        context.runtime.sleep(delay.min(context.get_settings().lease_term / 8)).await;
        Ok(lease)
    }

    /// Rewrites the write-backs in `parts`, which are the first batches, after the shard has refused them.
    /// If `is_contended`, they omit the bytes that the file already has, and so conflict with no commit of those.
    pub(super) async fn merge_write_backs(
        &self,
        parts: &mut [Part],
        is_contended: bool,
    ) -> Result<()> {
        let mut max_run_count = if is_contended { MAX_STORED_RUN_COUNT } else { 0 };
        let inode = self.context.metadata.fetch_inode(self.id).await?;
        self.revalidate(&inode);
        let (min_version, range) = self.state.lock().find_write_back_span(parts.len());
        let mut changed = self.fetch_changed_ranges(min_version, range.clone()).await?;
        for (batch_index, part) in parts.iter_mut().enumerate() {
            // `part` can be the result of an earlier merge.
            let (changes, mut data) = {
                let batch = &self.state.lock().batches[batch_index];
                (batch.changes.clone(), batch.get_bytes().to_vec())
            };
            part.changes.clear();
            for (change_index, mut change) in changes.into_iter().enumerate() {
                let (position, written) = ((batch_index, change_index), change.get_range());
                if let Change::Write { offset, bytes, base: Some(base) } = &mut change {
                    let page = &mut data[bytes.clone()];
                    let base_version = self.state.lock().get_base_version(base);
                    let base_bytes = match &base.content {
                        BaseContent::Bytes(base_bytes) => base_bytes.clone(),
                        _ => {
                            let pages = align_to_pages(&written);
                            let saved = self.read_before(position, pages, &changed).await?;
                            // An unlisted commit in `saved` would be taken for a part of the base.
                            changed = self.fetch_changed_ranges(min_version, range.clone()).await?;
                            let write_back = WriteBack { position, offset: *offset, page, base };
                            let base_bytes = self.recover_base(write_back, saved, &changed).await;
                            base.content = BaseContent::Bytes(base_bytes.clone());
                            self.state.lock().batches[batch_index].changes[change_index] =
                                Change::Write {
                                    offset: *offset,
                                    bytes: bytes.clone(),
                                    base: Some(base.clone()),
                                };
                            base_bytes
                        }
                    };
                    if *page == base_bytes && base.is_leased {
                        continue;
                    }
                    let mut saved = self.read_before(position, written.clone(), &changed).await?;
                    let own_ranges = self.list_own_ranges(position, &written);
                    let unmerged = (max_run_count > 0).then(|| saved.clone());
                    let page_state = changed.apply_stores(
                        &mut saved,
                        (written, page),
                        (base_version, &base_bytes),
                        &own_ranges,
                    );
                    self.check_page_state(page_state, base);
                    if *page == base_bytes || saved.is_empty() {
                        continue;
                    }
                    page[..saved.len()].copy_from_slice(&saved);
                    bytes.end = bytes.start + saved.len();
                    base.data_version = inode.data_version;
                    if let Some(runs) = unmerged
                        .and_then(|unmerged| list_differing_runs(&unmerged, &saved, max_run_count))
                    {
                        max_run_count -= runs.len();
                        part.changes.extend(runs.into_iter().map(|run| Change::Write {
                            offset: *offset + run.start as u64,
                            bytes: bytes.start + run.start..bytes.start + run.end,
                            base: Some(WriteBase { content: BaseContent::Unknown, ..base.clone() }),
                        }));
                        continue;
                    }
                }
                part.changes.push(change);
            }
            part.data = data.into();
        }
        Ok(())
    }

    /// The parts of `range` that the uncommitted changes before `position` replace.
    fn list_own_ranges(&self, position: ChangePosition, range: &Range<u64>) -> Vec<Range<u64>> {
        self.state.lock().create_commit_overlay(range, position).list_replaced_ranges()
    }

    fn check_page_state(&self, page_state: PageState, base: &WriteBase) {
        let reason = match page_state {
            PageState::Conflicting => "another mount has changed the same bytes",
            PageState::Outdated if !base.is_leased => "its page was outdated and had no lease",
            _ => return,
        };
        self.record_doubtful_store(&mut self.state.lock(), reason);
    }

    /// The base of a write-back without a copy. `saved` has its whole pages before it. A page whose base is
    /// not found gets its own bytes, which drops its stores.
    async fn recover_base(
        &self,
        WriteBack { position, offset, page: data, base }: WriteBack<'_>,
        mut saved: Vec<u8>,
        changed: &ChangedRanges,
    ) -> Bytes {
        let base_version = self.state.lock().get_base_version(base);
        let pages = align_to_pages(&(offset..offset + data.len() as u64));
        saved.resize((pages.end - pages.start) as usize, 0);
        let (mut written_back, start) = (saved.clone(), (offset - pages.start) as usize);
        written_back[start..start + data.len()].copy_from_slice(data);
        let pairs = saved.chunks_mut(PAGE_LENGTH).zip(written_back.chunks(PAGE_LENGTH));
        for (index, (page, written_page)) in (pages.start / PAGE_LENGTH as u64..).zip(pairs) {
            let range = index * PAGE_LENGTH as u64..(index + 1) * PAGE_LENGTH as u64;
            let is_base = |page: &[u8]| match &base.content {
                BaseContent::Hashes(hashes) => {
                    hashes.binary_search(&(index, xxh3_64(page))).is_ok()
                }
                _ => false,
            };
            if !changed.can_have_changed(base_version, range.clone()) || is_base(page) {
                continue;
            }
            // The page still has the former value of each written byte, unless a store has replaced it.
            let own_ranges = self.list_own_ranges(position, &range);
            let is_written = changed.mark_written_bytes(base_version, range, &own_ranges);
            let bytes = page.iter_mut().zip(written_page).zip(is_written);
            bytes
                .filter(|(_, is_written)| *is_written)
                .for_each(|((byte, former), _)| *byte = *former);
            if is_base(page) {
                continue;
            }
            let derive_base = |outdated: Vec<u8>| {
                // The version after an own commit can be unknown. `page` has the bytes of that commit.
                let bytes = outdated.iter().zip(written_page).zip(&*page);
                let with_own_commits = Vec::from_iter(
                    bytes.map(|((old, written), saved)| if old == written { *old } else { *saved }),
                );
                [outdated, with_own_commits].into_iter().find(|candidate| is_base(candidate))
            };
            let found = self.search_outdated_pages(position, index, changed, derive_base).await;
            let found = found.or_else(|| search_disjoint_base(page, written_page, is_base));
            if found.is_none() {
                let reason = "another mount has changed its page, of which no copy is left";
                self.record_doubtful_store(&mut self.state.lock(), reason);
            }
            page.copy_from_slice(found.as_deref().unwrap_or(written_page));
        }
        Bytes::from(saved).slice(start..start + data.len())
    }

    /// The first result of `derive_base` for the earlier contents of the page `index`, newest first.
    async fn search_outdated_pages(
        &self,
        position: ChangePosition,
        index: u64,
        changed: &ChangedRanges,
        derive_base: impl Fn(Vec<u8>) -> Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let range = index * PAGE_LENGTH as u64..(index + 1) * PAGE_LENGTH as u64;
        let views = self.state.lock().list_outdated_views(&range);
        for view in views {
            let Some(committed) = self.read_view(&view, &range).await else { continue };
            let overlay = self.state.lock().create_commit_overlay(&range, position);
            let mut page = Vec::from(overlay.apply(&range, committed, changed));
            page.resize(PAGE_LENGTH, 0);
            if let Some(base) = derive_base(page) {
                return Some(base);
            }
        }
        None
    }

    /// The bytes of `range` without the changes from `position` on. Short at the end of the file.
    async fn read_before(
        &self,
        position: ChangePosition,
        range: Range<u64>,
        changed: &ChangedRanges,
    ) -> Result<Vec<u8>> {
        let overlay = self.state.lock().create_commit_overlay(&range, position);
        Ok(overlay.apply(&range, self.read_committed(range.clone()).await?, changed).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stores_replace_only_the_bytes_of_their_base() {
        for (saved, page, expected, expected_state) in [
            ("aaaa", "aSSa", "aSSa", PageState::Current),
            ("Raaa", "RSaa", "RSaa", PageState::Current),
            ("Raaa", "aaaS", "RaaS", PageState::Outdated),
            ("RRaa", "aSSa", "RRSa", PageState::Conflicting),
            ("aa", "Saaa", "Sa", PageState::Current),
            ("aa", "SaaS", "Sa", PageState::Conflicting),
        ] {
            let mut saved = Vec::from(saved);
            let state = apply_stores(&mut saved, page.as_bytes(), b"aaaa", &[false; 4]);
            assert_eq!((&saved[..], state), (expected.as_bytes(), expected_state), "{page}");
        }
    }

    #[test]
    fn base_is_found_only_for_disjoint_changes_of_which_one_side_is_contiguous() {
        for (left, right, is_found) in [
            ("Lbcdef", "abcdRf", true),
            ("LLLdef", "abcRRR", true),
            ("LbcdeL", "aRcRef", true),
            ("abcdef", "aRcRef", true),
            ("LbLdef", "aRcRef", false),
            ("LLcdef", "aRRdef", false),
        ] {
            for (left, right) in [(left, right), (right, left)] {
                let is_base = |page: &[u8]| page == b"abcdef";
                let base = search_disjoint_base(left.as_bytes(), right.as_bytes(), is_base);
                assert_eq!(base, is_found.then(|| b"abcdef".to_vec()), "{left} {right}");
            }
        }
    }
}
