//! Copies of the kernel's pages of the files that can be mapped writably. The kernel writes a page back
//! whole, so only a comparison shows which bytes were stored.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::LazyLock;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefold_protocol::InodeId;
use xxhash_rust::xxh3::xxh3_64;

use super::page_hashes::{PageHash, PageHashes, PageId};
use crate::data::{BaseContent, OpenFile, PAGE_LENGTH, WriteBase};

/// 64 MiB.
const MAX_COPY_COUNT: usize = 1 << 14;

static ZERO_PAGE_HASH: LazyLock<u64> = LazyLock::new(|| xxh3_64(&[0; PAGE_LENGTH]));

/// Each page is paired with a data version, and includes the commits up to it.
#[derive(Default)]
struct Tables {
    copies: FxHashMap<PageId, (u64, Box<[u8; PAGE_LENGTH]>)>,
    /// The keys of `copies`, oldest first.
    queue: VecDeque<PageId>,
    hashes: PageHashes,
}

#[derive(Clone, Copy)]
pub(super) enum PageWrite<'a> {
    /// The pages that it replaces whole get `data_version`. See [`PageBases::read_partial_pages`].
    Call { data_version: u64, partial_pages: &'a [Vec<u8>] },
    /// It keeps the versions. At the end of the file, the rest of its last page has zeros.
    WriteBack { is_at_end: bool },
}

#[derive(Default)]
pub(super) struct PageBases(Mutex<Tables>);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SavedPageBases {
    copies: Vec<(PageId, u64, Bytes)>,
    hashes: Vec<(PageId, PageHash)>,
}

impl Tables {
    fn insert_copy(&mut self, id: PageId, data_version: u64, data: &[u8]) {
        let mut bytes = Box::new([0; PAGE_LENGTH]);
        bytes[..data.len()].copy_from_slice(data);
        if self.copies.insert(id, (data_version, bytes)).is_none() {
            self.queue.push_back(id);
        }
        if self.queue.len() > MAX_COPY_COUNT
            && let Some(id) = self.queue.pop_front()
            && let Some((data_version, bytes)) = self.copies.remove(&id)
        {
            self.hashes.insert_hash(id, || (data_version, xxh3_64(&*bytes)));
        }
    }

    fn find_version(&self, id: PageId) -> Option<u64> {
        self.copies.get(&id).map(|copy| copy.0).or_else(|| Some(self.hashes.find_hash(id)?.0))
    }
}

/// For each page that `length` bytes at `offset` touch: its index, the range in it and that of the bytes.
fn split_into_pages(
    offset: u64,
    length: usize,
) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let (page_length, end) = (PAGE_LENGTH as u64, offset.saturating_add(length as u64));
    (offset / page_length..end.div_ceil(page_length)).map(move |index| {
        let page_start = index * page_length;
        let (start, end) =
            (offset.max(page_start), end.min(page_start.saturating_add(page_length)));
        let get_range = |origin| (start - origin) as usize..(end - origin) as usize;
        (index, get_range(page_start), get_range(offset))
    })
}

impl PageBases {
    pub fn save_state(&self, is_mappable: impl Fn(InodeId) -> bool) -> SavedPageBases {
        let tables = self.0.lock();
        let copies = tables.queue.iter().filter(|id| is_mappable(id.0)).map(|id| {
            let (data_version, bytes) = &tables.copies[id];
            (*id, *data_version, Bytes::copy_from_slice(&**bytes))
        });
        let hashes = tables.hashes.iterate_hashes().filter(|(id, _)| is_mappable(id.0));
        SavedPageBases { copies: copies.collect(), hashes: hashes.collect() }
    }

    pub fn restore_state(&self, saved: SavedPageBases) {
        let mut tables = self.0.lock();
        saved.hashes.into_iter().for_each(|(id, hash)| tables.hashes.insert_hash(id, || hash));
        for (id, data_version, bytes) in saved.copies {
            tables.insert_copy(id, data_version, &bytes);
        }
    }

    /// The kernel fills its pages from `offset` with `data` and then zeros.
    pub fn record_load(&self, inode: InodeId, data_version: u64, offset: u64, data: &[u8]) {
        for (index, _, data_range) in split_into_pages(offset, data.len()) {
            self.0.lock().insert_copy((inode, index), data_version, &data[data_range]);
        }
    }

    /// Call when `inode` can be mapped writably, and [`Self::remove_file`] when that ends.
    pub fn add_file(&self, inode: InodeId) {
        self.0.lock().hashes.add_file(inode);
    }

    pub fn remove_file(&self, inode: InodeId) {
        self.0.lock().hashes.remove_file(inode);
    }

    /// The bases of the pages that a write of `length` bytes at `offset` will replace in part. The hash of such a
    /// page cannot be updated, so one without a copy is read from `file`.
    pub async fn read_partial_pages(
        &self,
        (inode, file): (InodeId, &OpenFile),
        offset: u64,
        length: usize,
    ) -> Vec<Vec<u8>> {
        let mut pages = Vec::new();
        for (index, ..) in
            split_into_pages(offset, length).filter(|(_, range, _)| range.len() < PAGE_LENGTH)
        {
            let (copy, hash) = {
                let (id, tables) = ((inode, index), self.0.lock());
                (
                    tables.copies.get(&id).map(|(_, bytes)| bytes.to_vec()),
                    tables.hashes.find_hash(id),
                )
            };
            pages.extend(match (copy, hash) {
                (None, Some((_, hash))) if hash != *ZERO_PAGE_HASH => {
                    Box::pin(file.read_page_with_hash(index, hash)).await
                }
                (copy, _) => copy,
            });
        }
        pages
    }

    /// The client has accepted `data` from the kernel's pages.
    pub fn record_write(&self, inode: InodeId, write: PageWrite<'_>, offset: u64, data: &[u8]) {
        let (data_version, partial_pages, is_at_end) = match write {
            PageWrite::Call { data_version, partial_pages } => {
                (Some(data_version), partial_pages, false)
            }
            PageWrite::WriteBack { is_at_end } => (None, &[][..], is_at_end),
        };
        for (index, page_range, data_range) in split_into_pages(offset, data.len()) {
            let (id, data, mut tables) = ((inode, index), &data[data_range], self.0.lock());
            let is_whole_page =
                page_range.start == 0 && (is_at_end || page_range.end == PAGE_LENGTH);
            if !is_whole_page
                && !tables.copies.contains_key(&id)
                && let Some((version, hash)) = tables.hashes.find_hash(id)
                && let Some(page) = (partial_pages.iter().map(Vec::as_slice))
                    .chain([&[0; PAGE_LENGTH][..]])
                    .find(|page| xxh3_64(page) == hash)
            {
                tables.insert_copy(id, version, page);
            }
            if let Some((version, bytes)) = tables.copies.get_mut(&id) {
                *version = data_version.filter(|_| is_whole_page).unwrap_or(*version);
                bytes[page_range].copy_from_slice(data);
            } else if is_whole_page
                && let Some(version) = data_version.or_else(|| tables.find_version(id))
            {
                tables.insert_copy(id, version, data);
            } else {
                tables.hashes.remove_hash(id);
            }
        }
    }

    /// Splits `length` bytes at `offset` into parts, each with its range in those bytes and its base.
    /// Every page includes the commits up to `min_version`.
    pub fn list_bases(
        &self,
        inode: InodeId,
        min_version: u64,
        offset: u64,
        length: usize,
    ) -> Vec<(Range<usize>, WriteBase)> {
        let tables = self.0.lock();
        let find_hash =
            |index| tables.hashes.find_hash((inode, index)).map(|(_, hash)| (index, hash));
        let find_copy = |index| match tables.copies.get(&(inode, index)) {
            Some((_, bytes)) => Some(&**bytes),
            None => (find_hash(index)?.1 == *ZERO_PAGE_HASH).then_some(&[0; PAGE_LENGTH]),
        };
        let classify_page =
            |index| find_copy(index).map(|_| true).or_else(|| find_hash(index).map(|_| false));
        let pages: Vec<_> = split_into_pages(offset, length).collect();
        let runs = pages.chunk_by(|left, right| classify_page(left.0) == classify_page(right.0));
        runs.map(|run| {
            let versions = run.iter().map(|(index, ..)| tables.find_version((inode, *index)));
            let data_version = versions.min().flatten().unwrap_or(min_version);
            let copies: Option<Vec<_>> = run
                .iter()
                .map(|(index, range, _)| Some(&find_copy(*index)?[range.clone()]))
                .collect();
            let content = match copies {
                Some(copies) => BaseContent::Bytes(copies.concat().into()),
                None => {
                    let hashes: Option<_> =
                        run.iter().map(|(index, ..)| find_hash(*index)).collect();
                    hashes.map_or(BaseContent::Unknown, BaseContent::Hashes)
                }
            };
            (
                run[0].2.start..run[run.len() - 1].2.end,
                WriteBase { data_version, is_leased: false, content, claim: None },
            )
        })
        .collect()
    }
}
