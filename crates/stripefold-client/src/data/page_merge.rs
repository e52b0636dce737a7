//! Keeps the write-back of a mapped page from undoing another client's change of that page.
//!
//! A write per stored run would fragment most files. So the page is committed whole if the shard finds
//! its range unchanged, and only otherwise reduced to the stored bytes.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stripefold_protocol::{Errno, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::batch::Change;
use super::commit::{MAX_COMMIT_CHANGE_COUNT, Part};
use super::file::{File, FileState};
use super::overlay::ChangePosition;

/// Divides the page size of every kernel.
pub(crate) const PAGE_LENGTH: usize = 4096;

/// What the bytes of a write-back were before the stores.
#[derive(Clone, Debug)]
pub(crate) struct WriteBase {
    /// They include the commits up to this one.
    pub data_version: u64,
    pub content: BaseContent,
}

#[derive(Clone, Debug)]
pub(crate) enum BaseContent {
    Bytes(Bytes),
    /// The index and hash of each page. They can show only that a conflict has left the pages alone.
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
        Self { data_version: self.data_version, content }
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

    /// Call it before the inode of that commit is adopted.
    pub fn record_own_commit(&mut self, previous_version: u64, data_version: u64) {
        if self.own_versions.is_empty() && self.inode.size == 0 {
            // No page is older, and a deferred create has no version yet.
            self.own_versions.start = 0;
        } else if self.own_versions.end != previous_version {
            self.own_versions.start = previous_version;
        }
        self.own_versions.end = data_version;
    }
}

/// The ranges in which `data` differs from `base`, unless there are more than `max_count`.
fn list_stored_runs(data: &[u8], base: &[u8], max_count: usize) -> Option<Vec<Range<usize>>> {
    let mut runs = Vec::<Range<usize>>::new();
    for index in (0..data.len()).filter(|&index| data[index] != base[index]) {
        if let Some(run) = runs.last_mut().filter(|run| run.end == index) {
            run.end += 1;
        } else if runs.len() < max_count {
            runs.push(index..index + 1);
        } else {
            return None;
        }
    }
    Some(runs)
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
                    match &base.content {
                        BaseContent::Bytes(base_bytes) => {
                            let data = &mut data[bytes.clone()];
                            if let Some(runs) = list_stored_runs(data, base_bytes, free_run_count) {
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
                        BaseContent::Hashes(hashes) => {
                            self.check_hashes((batch_index, change_index), range, hashes).await?;
                            base.data_version = inode.data_version;
                        }
                        BaseContent::Unknown => {}
                    }
                }
                part.changes.push(change);
            }
            part.data = data.into();
        }
        Ok(())
    }

    /// Fails unless the pages of `range` have `hashes` before the change at `position`.
    async fn check_hashes(
        &self,
        position: ChangePosition,
        range: Range<u64>,
        hashes: &[(u64, u64)],
    ) -> Result<()> {
        let page_length = PAGE_LENGTH as u64;
        let indexes = range.start / page_length..range.end.div_ceil(page_length);
        let pages = self
            .read_before(position, indexes.start * page_length..indexes.end * page_length)
            .await?;
        let mut found = indexes.zip(pages.chunks(PAGE_LENGTH).map(xxh3_64));
        if found.all(|hash| hashes.binary_search(&hash).is_ok()) {
            return Ok(());
        }
        tracing::error!(inode = %self.id, ?range, "another mount has changed a dirty page that cannot be merged");
        Err(Errno::Io.into())
    }

    /// The bytes of `range` without the changes from `position` on, padded with zeros.
    async fn read_before(&self, position: ChangePosition, range: Range<u64>) -> Result<Vec<u8>> {
        let overlay = self.state.lock().create_commit_overlay(&range, position);
        let mut bytes = Vec::from(overlay.apply(&range, self.read_committed(range.clone()).await?));
        bytes.resize((range.end - range.start) as usize, 0);
        Ok(bytes)
    }
}
