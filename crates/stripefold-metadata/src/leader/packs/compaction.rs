//! Copies what is left of sparse packs into new ones, so that their space returns.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, ExtentData, Result, Stripe};
use stripefold_shard::{FileRanges, GarbageItem, GarbageQueue, Reader};
use tokio::sync::RwLock;

use super::packing::{MAX_PACK_EXTENT_COUNT, PACKING_INTERVAL, PackContent, Packer};
use crate::leader::Leader;
use crate::leader::garbage::Cursor;
use crate::leader::index_clock::IndexClock;

/// Lets the deletion of a tree reach the other files of a pack first.
const MIN_SPARSE_AGE: Tunable = Tunable::from_secs(2);
const MAX_BATCH_PACK_COUNT: usize = 64;

impl Leader {
    /// True if the compaction of a pack that was queued up to `index` will still return space.
    pub async fn is_compacting(self: &Arc<Self>, cursor: &mut Cursor, index: u64) -> Result<bool> {
        if self.packs.has_compaction_failed.load(Ordering::Relaxed) {
            return Ok(false);
        }
        let items = self.read_queue::<Stripe>(cursor, index).await?;
        let leased_files = self.packs.leased_files.lock().clone();
        Ok(self.read(|reader| {
            let mut files = items.iter().map(|item| leased_files.get(&item.value.id));
            files.any(|file| file.is_none_or(|id| !reader.has_data_lease(*id)))
        }))
    }

    /// Returns the ranges that refer to `pack`, with their bytes inline, and whether a data lease excludes some.
    /// Appends their present extents to `sources`.
    async fn read_sparse_pack(
        self: &Arc<Self>,
        pack: Stripe,
        sources: &mut Vec<FileRanges>,
    ) -> Result<(Vec<FileRanges>, bool)> {
        let list_extents = move |reader: Reader<'_>| reader.list_pack_extents(pack.id);
        let mut files = self.read_for_packing(list_extents).await?;
        // Most of these are closed soon. Repacking moves the others.
        files.retain(|file| !file.is_unlinked);
        let leased_file = self
            .read(|reader| files.extract_if(.., |file| reader.has_data_lease(file.inode)).last());
        match &leased_file {
            Some(file) => self.packs.leased_files.lock().insert(pack.id, file.inode),
            None => self.packs.leased_files.lock().remove(&pack.id),
        };
        sources.extend_from_slice(&files);
        let extents = Vec::from_iter(files.iter().flat_map(|file| &file.extents));
        let contents = self.load_extents(&extents).await;
        for (extent, content) in files.iter_mut().flat_map(|file| &mut file.extents).zip(contents) {
            extent.data = ExtentData::Inline(content?.into());
        }
        Ok((files, leased_file.is_some()))
    }
}

/// Each part fits into one log entry.
fn split_files(files: Vec<FileRanges>) -> Vec<Vec<FileRanges>> {
    if files.iter().map(|file| file.extents.len()).sum::<usize>() <= MAX_PACK_EXTENT_COUNT {
        return vec![files];
    }
    let mut parts = Vec::new();
    for file in files {
        let chunks = file.extents.chunks(MAX_PACK_EXTENT_COUNT);
        parts.extend(chunks.map(|extents| vec![FileRanges { extents: extents.to_vec(), ..file }]));
    }
    parts
}

impl Packer {
    pub async fn run_compaction(self) {
        let (leader, packer) = (self.leader.clone(), Arc::new(RwLock::new(self)));
        *leader.packs.compaction_packer.lock() = Arc::downgrade(&packer);
        let mut clock = IndexClock::new(MIN_SPARSE_AGE.get_value());
        let mut cursor = Cursor { queue: GarbageQueue::SparsePacks, index: 0 };
        let mut worker = leader.create_worker("compact a pack of shard");
        let mut max_count = MAX_BATCH_PACK_COUNT;
        loop {
            let (index, has_garbage) = leader.read(|reader| (reader.index, reader.has_garbage()));
            let old_index = clock.advance(leader.runtime.now(), index);
            let last_index = if leader.garbage.is_urgent() { index } else { old_index };
            let result = match has_garbage {
                true => packer.read().await.compact_batch(&mut cursor, last_index, max_count).await,
                false => Ok(0),
            };
            Self::fence_shared_stripes(&packer).await;
            // Nearly full nodes can have room for a shorter pack, which then frees more.
            if result == Err(Errno::NoSpace.into()) && max_count > 1 {
                max_count /= 2;
                continue;
            }
            leader.packs.has_compaction_failed.store(result.is_err(), Ordering::Relaxed);
            match worker.record_result(result) {
                Some(count) if count == max_count => continue,
                Some(_) => max_count = MAX_BATCH_PACK_COUNT,
                None => {
                    metrics::counter!("stripefold_metadata_pack_failures_total").increment(1);
                }
            }
            leader.runtime.sleep(PACKING_INTERVAL.get_value()).await;
        }
    }

    /// Compacts the first packs that were queued up to `last_index`, and returns their number. That is 0 if
    /// each waits for a lease, so that the next attempt is delayed.
    async fn compact_batch(
        &self,
        cursor: &mut Cursor,
        last_index: u64,
        max_count: usize,
    ) -> Result<usize> {
        let mut items: Vec<GarbageItem<Stripe>> =
            self.leader.read_queue(cursor, last_index).await?;
        items.truncate(max_count);
        let (mut open_packs, mut requeued_packs) =
            ([false, true].map(PackContent::new), PackContent::default());
        requeued_packs.commit.is_incomplete = true;
        let mut read_error: Option<Error> = None;
        let (mut leased_count, mut sources) = (0, Vec::new());
        for item in &items {
            match self.leader.read_sparse_pack(item.value, &mut sources).await {
                Ok((files, has_leased_file)) => {
                    let open_pack = &mut open_packs[usize::from(item.value.is_compressed())];
                    let parts = split_files(files);
                    // The last entry cannot tell whether an earlier one has met a conflict.
                    let is_split = parts.len() > 1;
                    for part in parts {
                        self.commit_packs(Vec::from_iter(open_pack.add_files(part)), &sources)
                            .await?;
                    }
                    leased_count += usize::from(has_leased_file);
                    let is_incomplete = is_split || has_leased_file;
                    let pack = if is_incomplete { &mut requeued_packs } else { open_pack };
                    pack.commit.sparse_packs.push(*item);
                }
                Err(error) => {
                    requeued_packs.commit.sparse_packs.push(*item);
                    read_error = Some(error);
                }
            }
        }
        self.commit_packs(open_packs.into_iter().chain([requeued_packs]).collect(), &sources)
            .await?;
        read_error.map_or(Ok(if leased_count == items.len() { 0 } else { items.len() }), Err)
    }
}
