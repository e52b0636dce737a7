//! Keeps the write-back of a mapped page from undoing another client's change of that page.
//!
//! The shard commits a write-back only if its range is unchanged since the version that it was checked
//! against. After a refusal, the saved bytes are kept wherever they differ from those that the page was
//! loaded with. A store that can have been dropped for that reason fails `fsync` and `close`.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::Shared;
use stripefold_platform::BoxFuture;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::OpenFile;
use super::batch::Change;
use super::commit::Part;
use super::file::{File, FileState};
use super::overlay::ChangePosition;

/// Divides the page size of every kernel.
pub(crate) const PAGE_LENGTH: usize = 4096;
/// Doubles with each refusal. During it, each busy writer makes the one commit that waits for the lease.
const MIN_MERGE_DELAY: Tunable = Tunable::from_millis(1);

/// The request with which a mapping's pages are claimed as shared memory.
type Claim = Shared<BoxFuture<'static, Result<()>>>;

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
        match self.own_versions.contains(&base.data_version) {
            true => self.own_versions.end,
            false => base.data_version,
        }
    }

    pub fn record_own_commit(&mut self, previous_version: u64, data_version: u64) {
        if self.own_versions.end != previous_version {
            self.own_versions.start = previous_version;
        }
        self.own_versions.end = data_version;
    }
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

/// Copies the bytes of `page` to `saved` wherever that still equals `base`. `saved` can be shorter.
pub(super) fn apply_stores(saved: &mut [u8], page: &[u8], base: &[u8]) -> PageState {
    let is_truncated_store = page[saved.len()..] != base[saved.len()..];
    let mut state = if is_truncated_store { PageState::Conflicting } else { PageState::Current };
    for ((saved_byte, byte), base_byte) in saved.iter_mut().zip(page).zip(base) {
        if saved_byte == base_byte {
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
                && base.data_version < state.own_versions.start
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
    pub(super) async fn merge_write_backs(&self, parts: &mut [Part]) -> Result<()> {
        let inode = self.context.metadata.fetch_inode(self.id).await?;
        self.revalidate(&inode);
        for (batch_index, part) in parts.iter_mut().enumerate() {
            // `part` can be the result of an earlier merge.
            let (changes, mut data) = {
                let batch = &self.state.lock().batches[batch_index];
                (batch.changes.clone(), batch.get_bytes().to_vec())
            };
            part.changes.clear();
            for (change_index, mut change) in changes.into_iter().enumerate() {
                let range = change.get_range();
                if let Change::Write { bytes, base: Some(base), .. } = &mut change {
                    if let BaseContent::Hashes(hashes) = &base.content {
                        let position = (batch_index, change_index);
                        base.content =
                            BaseContent::Bytes(self.read_base(position, &range, hashes).await?);
                        self.state.lock().batches[batch_index].changes[change_index] =
                            Change::Write {
                                offset: range.start,
                                bytes: bytes.clone(),
                                base: Some(base.clone()),
                            };
                    }
                    if let BaseContent::Bytes(base_bytes) = &base.content {
                        let page = &mut data[bytes.clone()];
                        if page == &base_bytes[..] && base.is_leased {
                            continue;
                        }
                        let mut saved =
                            self.read_before((batch_index, change_index), range).await?;
                        let page_state = apply_stores(&mut saved, page, base_bytes);
                        self.check_page_state(page_state, base);
                        if page == &base_bytes[..] || saved.is_empty() {
                            continue;
                        }
                        page[..saved.len()].copy_from_slice(&saved);
                        bytes.end = bytes.start + saved.len();
                        base.data_version = inode.data_version;
                    }
                }
                part.changes.push(change);
            }
            part.data = data.into();
        }
        Ok(())
    }

    fn check_page_state(&self, page_state: PageState, base: &WriteBase) {
        let reason = match page_state {
            PageState::Conflicting => "another mount has changed the same bytes",
            PageState::Outdated if !base.is_leased => "its page was outdated and had no lease",
            _ => return,
        };
        self.record_doubtful_store(&mut self.state.lock(), reason);
    }

    /// The bytes of `range` before the change at `position`, from versions whose pages have `hashes`.
    async fn read_base(
        &self,
        position: ChangePosition,
        range: &Range<u64>,
        hashes: &[(u64, u64)],
    ) -> Result<Bytes> {
        let page_length = PAGE_LENGTH as u64;
        let indexes = range.start / page_length..range.end.div_ceil(page_length);
        let mut pages = self
            .read_before(position, indexes.start * page_length..indexes.end * page_length)
            .await?;
        pages.resize((indexes.end - indexes.start) as usize * PAGE_LENGTH, 0);
        for (index, page) in indexes.zip(pages.chunks_mut(PAGE_LENGTH)) {
            let is_base = |page: &[u8]| hashes.binary_search(&(index, xxh3_64(page))).is_ok();
            if is_base(page) {
                continue;
            }
            let Some(base) = self.find_outdated_page(position, index, is_base).await else {
                tracing::error!(inode = %self.id, ?range, "another mount has changed a dirty page that cannot be merged");
                return Err(Errno::Io.into());
            };
            page.copy_from_slice(&base);
        }
        let start = (range.start % page_length) as usize;
        Ok(Bytes::from(pages).slice(start..start + (range.end - range.start) as usize))
    }

    /// The newest earlier content of the page `index` that satisfies `is_base`.
    async fn find_outdated_page(
        &self,
        position: ChangePosition,
        index: u64,
        is_base: impl Fn(&[u8]) -> bool,
    ) -> Option<Vec<u8>> {
        let range = index * PAGE_LENGTH as u64..(index + 1) * PAGE_LENGTH as u64;
        let mut views = self.state.lock().outdated_versions.as_ref()?.views.list_views(range.start);
        views.dedup_by(|left, right| left.iterate(range.clone()).eq(right.iterate(range.clone())));
        for view in views {
            let Some(committed) = self.read_view(&view, &range).await else { continue };
            let overlay = self.state.lock().create_commit_overlay(&range, position);
            let mut page = Vec::from(overlay.apply(&range, committed));
            page.resize(PAGE_LENGTH, 0);
            if is_base(&page) {
                return Some(page);
            }
        }
        None
    }

    /// The bytes of `range` without the changes from `position` on. Short at the end of the file.
    async fn read_before(&self, position: ChangePosition, range: Range<u64>) -> Result<Vec<u8>> {
        let overlay = self.state.lock().create_commit_overlay(&range, position);
        Ok(overlay.apply(&range, self.read_committed(range.clone()).await?).into())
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
            let state = apply_stores(&mut saved, page.as_bytes(), b"aaaa");
            assert_eq!((&saved[..], state), (expected.as_bytes(), expected_state), "{page}");
        }
    }
}
