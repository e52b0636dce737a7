//! Keeps the write-back of a mapped page from undoing another client's change of that page.
//!
//! A write per stored run would fragment most files. So the page is committed whole if the shard finds
//! its range unchanged, and only otherwise reduced to the stored bytes.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::Shared;
use stripefold_platform::BoxFuture;
use stripefold_protocol::{Errno, Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::OpenFile;
use super::batch::{Batch, Change};
use super::commit::{MAX_COMMIT_CHANGE_COUNT, Part};
use super::file::{File, FileState};
use super::overlay::ChangePosition;

/// Divides the page size of every kernel.
pub(crate) const PAGE_LENGTH: usize = 4096;

/// The request with which a mapping's pages are claimed as shared memory.
type Claim = Shared<BoxFuture<'static, Result<()>>>;

/// What the bytes of a write-back were before the stores.
#[derive(Clone, Debug)]
pub(crate) struct WriteBase {
    /// They include the commits up to this one.
    pub data_version: u64,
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
        Self { data_version: self.data_version, content, claim: self.claim.clone() }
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

/// The first `max_count` ranges in which `data` differs from `base`, and the index of the next such byte.
fn list_stored_runs(
    data: &[u8],
    base: &[u8],
    max_count: usize,
) -> (Vec<Range<usize>>, Option<usize>) {
    let mut runs = Vec::<Range<usize>>::new();
    for index in (0..data.len()).filter(|&index| data[index] != base[index]) {
        if let Some(run) = runs.last_mut().filter(|run| run.end == index) {
            run.end += 1;
        } else if runs.len() < max_count {
            runs.push(index..index + 1);
        } else {
            return (runs, Some(index));
        }
    }
    (runs, None)
}

impl Change {
    pub fn find_claim(&self) -> Option<Claim> {
        let Self::Write { base: Some(base), .. } = self else { return None };
        base.claim.clone()
    }
}

impl Batch {
    /// Returns the first changes in a form that the shard cannot refuse, and the remaining ones.
    pub fn split_unconditional_prefix(&self) -> (Part, Vec<Change>) {
        let (mut changes, mut data) = (Vec::new(), Vec::new());
        let mut copy_bytes = |range: Range<usize>| {
            data.extend_from_slice(&self.get_bytes()[range.clone()]);
            data.len() - range.len()..data.len()
        };
        let mut remainder = VecDeque::from(self.changes.clone());
        while changes.len() < MAX_COMMIT_CHANGE_COUNT
            && let Some(change) = remainder.front_mut()
        {
            match change {
                Change::Write { offset, bytes, base: Some(base) } => {
                    let BaseContent::Bytes(base_bytes) = &base.content else { break };
                    let max_count = MAX_COMMIT_CHANGE_COUNT - changes.len();
                    let (runs, next_index) =
                        list_stored_runs(&self.get_bytes()[bytes.clone()], base_bytes, max_count);
                    changes.extend(runs.into_iter().map(|run| Change::Write {
                        offset: *offset + run.start as u64,
                        bytes: copy_bytes(bytes.start + run.start..bytes.start + run.end),
                        base: None,
                    }));
                    if let Some(index) = next_index {
                        base.split_to(index);
                        (*offset, bytes.start) = (*offset + index as u64, bytes.start + index);
                        break;
                    }
                }
                Change::Write { bytes, .. } | Change::Append { bytes, .. } => {
                    *bytes = copy_bytes(bytes.clone());
                    changes.push(change.clone());
                }
                _ => changes.push(change.clone()),
            }
            remainder.pop_front();
        }
        (Part { changes, data: data.into(), stored: None }, remainder.into())
    }
}

impl OpenFile {
    pub fn get_failure_count(&self) -> u64 {
        self.file.state.lock().failure_count
    }

    /// Reports `error` like a failed commit, to each descriptor that is open.
    pub fn record_lost_stores(&self, error: &Error) {
        self.file.record_failure(&mut self.file.state.lock(), error);
    }
}

impl File {
    /// Rewrites the write-backs in `parts`, which are the first batches, after the shard has refused them.
    /// A few runs become plain writes, which cannot conflict again. Others join the current bytes.
    pub(super) async fn merge_write_backs(&self, parts: &mut [Part]) -> Result<()> {
        let inode = self.context.metadata.fetch_inode(self.id).await?;
        self.revalidate(&inode);
        let mut free_run_count = MAX_COMMIT_CHANGE_COUNT;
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
                        let data = &mut data[bytes.clone()];
                        if let (runs, None) = list_stored_runs(data, base_bytes, free_run_count) {
                            free_run_count -= runs.len();
                            part.changes.extend(runs.into_iter().map(|run| Change::Write {
                                offset: range.start + run.start as u64,
                                bytes: bytes.start + run.start..bytes.start + run.end,
                                base: None,
                            }));
                            continue;
                        }
                        data.copy_from_slice(
                            &self.read_before((batch_index, change_index + 1), range).await?,
                        );
                        base.data_version = inode.data_version;
                    }
                }
                part.changes.push(change);
            }
            part.data = data.into();
        }
        Ok(())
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

    /// The bytes of `range` without the changes from `position` on, padded with zeros.
    async fn read_before(&self, position: ChangePosition, range: Range<u64>) -> Result<Vec<u8>> {
        let overlay = self.state.lock().create_commit_overlay(&range, position);
        let mut bytes = Vec::from(overlay.apply(&range, self.read_committed(range.clone()).await?));
        bytes.resize((range.end - range.start) as usize, 0);
        Ok(bytes)
    }
}
