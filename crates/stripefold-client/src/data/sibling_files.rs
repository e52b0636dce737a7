//! Prefetches the small files of a directory, once several small files were read.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::{Extent, ExtentData, Inode, InodeId, ShardId};

use super::Context;
use super::stripe_reader::Piece;

const MAX_FILE_SIZE: u64 = 512 << 10;
/// The cost of a request, in bytes. It is the least weight of a file.
const MIN_FILE_WEIGHT: i64 = 8 << 10;
/// From this miss on, each prefetches its directory. A compiler reads few headers per directory at first.
const REQUIRED_MISS_COUNT: u32 = 3;
/// A prefetch spends credit. A miss earns its own weight, up to this, so readers of random files
/// fetch at most twice what they read.
const INITIAL_CREDIT: i64 = 4 << 20;
const MAX_CREDIT: i64 = 32 << 20;
/// A hit earns this multiple of its weight.
const HIT_CREDIT_FACTOR: i64 = 8;
const MAX_BATCH_WEIGHT: i64 = 4 << 20;
/// The unread files of one directory take at most this fraction of `read_ahead_size`.
const READ_AHEAD_SHARE_DIVISOR: u64 = 4;
const MAX_CANDIDATE_COUNT: usize = 4096;
const MAX_DIRECTORY_COUNT: usize = 256;
/// Reads before a pause of this length are forgotten. The kernel can have dropped their pages.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct SiblingFiles(Mutex<State>);

#[derive(Default)]
struct State {
    credit: i64,
    miss_count: u32,
    last_read_time: Instant,
    directories: FxHashMap<(ShardId, InodeId), Directory>,
}

#[derive(Default)]
struct Directory {
    last_read_time: Instant,
    /// The files that were read or prefetched, with their weight while they are unread.
    seen_files: FxHashMap<InodeId, i64>,
    unread_weight: i64,
    /// The files to prefetch, the next one last.
    candidates: Vec<InodeId>,
}

impl Default for SiblingFiles {
    fn default() -> Self {
        Self(Mutex::new(State { credit: INITIAL_CREDIT, ..State::default() }))
    }
}

fn get_weight(inode: &Inode) -> i64 {
    (inode.size as i64).max(MIN_FILE_WEIGHT)
}

impl Context {
    /// Call when the start of `inode` is read.
    pub(super) fn prefetch_siblings(self: &Arc<Self>, inode: &Inode) {
        let Some(pieces) = self.list_remote_pieces(inode) else { return };
        let is_absent = !self.prefetches.contains_all(&pieces);
        if is_absent && self.are_on_disk(&pieces) {
            return;
        }
        let files = self.choose_siblings(inode, is_absent);
        if files.is_empty() {
            return;
        }
        // In a pack this file lies between its siblings, so it shares their request.
        let mut pieces: Vec<_> = pieces.into_iter().map(|piece| (0, piece)).collect();
        for (rank, (file, file_pieces)) in (1..).zip(files) {
            metrics::counter!("stripefold_client_prefetched_files_total").increment(1);
            pieces.extend(file_pieces.into_iter().map(|piece| (rank, piece)));
            if file.extents.is_none() {
                self.metadata.spawn_background(self.clone().prefetch_extents(file.id));
            }
        }
        self.prefetch_pieces(pieces);
    }

    /// `None` unless `inode` is small and reading it needs a message. Empty if it lacks its extents.
    fn list_remote_pieces(&self, inode: &Inode) -> Option<Vec<Piece>> {
        match &inode.extents {
            _ if !(1..=MAX_FILE_SIZE).contains(&inode.size) => None,
            None => Some(Vec::new()),
            Some(extents) => Some(self.split_remote_extents(extents)).filter(|all| !all.is_empty()),
        }
    }

    fn are_on_disk(&self, pieces: &[Piece]) -> bool {
        !pieces.is_empty() && pieces.iter().all(|piece| self.is_on_disk(piece))
    }

    fn split_remote_extents(&self, extents: &[Extent]) -> Vec<Piece> {
        let mut pieces = Vec::new();
        for extent in extents {
            if let ExtentData::Stripe { stripe, offset, length } = extent.data
                && self.written_stripes.find(stripe.id, offset, length).is_none()
            {
                pieces.extend(Piece::split_range(stripe, offset, length).unwrap_or_default());
            }
        }
        pieces
    }

    /// Records a read of `inode`, and returns the files to prefetch with their pieces.
    fn choose_siblings(&self, inode: &Inode, is_absent: bool) -> Vec<(Arc<Inode>, Vec<Piece>)> {
        let (shard, now) = (inode.id.get_shard(), self.runtime.now());
        let mut state = self.sibling_files.0.lock();
        let State { credit, miss_count, last_read_time, directories } = &mut *state;
        if now - std::mem::replace(last_read_time, now) > IDLE_TIMEOUT {
            (*miss_count, *credit) = (0, INITIAL_CREDIT);
        }
        let key = (shard, inode.parent);
        if directories.len() >= MAX_DIRECTORY_COUNT && !directories.contains_key(&key) {
            let oldest = directories.iter().min_by_key(|(_, other)| other.last_read_time);
            oldest.map(|(key, _)| *key).map(|key| directories.remove(&key));
        }
        let directory = directories.entry(key).or_default();
        if now - directory.last_read_time > IDLE_TIMEOUT
            || directory.seen_files.len() > 4 * MAX_CANDIDATE_COUNT
        {
            *directory = Directory::default();
        }
        directory.last_read_time = now;
        let unread_weight = directory.seen_files.insert(inode.id, 0);
        directory.unread_weight -= unread_weight.unwrap_or(0);
        let mut max_unread_weight =
            (self.get_settings().read_ahead_size.as_u64() / READ_AHEAD_SHARE_DIVISOR) as i64;
        match unread_weight {
            Some(0) => return Vec::new(),
            Some(weight) if !is_absent => {
                *credit = (*credit + HIT_CREDIT_FACTOR * weight).min(MAX_CREDIT);
                // The files follow in batches, whose pieces can share requests.
                if directory.unread_weight + MAX_BATCH_WEIGHT.min(max_unread_weight / 2)
                    > max_unread_weight
                {
                    max_unread_weight = 0;
                }
            }
            _ => {
                *credit = (*credit + get_weight(inode)).min(INITIAL_CREDIT).max(*credit);
                *miss_count = miss_count.saturating_add(1);
                if *miss_count < REQUIRED_MISS_COUNT {
                    return Vec::new();
                }
                if directory.candidates.is_empty() && *credit > 0 {
                    let mut ids = self.metadata.access_cache(shard, |cache| {
                        cache.list_cached_files(inode.parent, MAX_CANDIDATE_COUNT)
                    });
                    // In order of creation, starting after this file.
                    ids.sort_unstable_by_key(|id| inode.id.0.wrapping_sub(id.0));
                    directory.candidates = ids;
                }
            }
        }
        let budget =
            (max_unread_weight - directory.unread_weight).min(*credit).min(MAX_BATCH_WEIGHT);
        let (mut files, mut batch_weight) = (Vec::new(), 0);
        while batch_weight < budget
            && let Some(id) = directory.candidates.pop()
        {
            if !directory.seen_files.contains_key(&id)
                && let Some(file) = self.metadata.find_inode(id)
                && let Some(pieces) = self.list_remote_pieces(&file)
                && !self.are_on_disk(&pieces)
                && self.disk_cache.get().is_none_or(|cache| !cache.contains_file(&file))
            {
                batch_weight += get_weight(&file);
                directory.seen_files.insert(id, get_weight(&file));
                files.push((file, pieces));
            }
        }
        directory.unread_weight += batch_weight;
        *credit -= batch_weight;
        files
    }

    async fn prefetch_extents(self: Arc<Self>, file: InodeId) {
        if let Ok(page) = self.metadata.get_extents(file, 0, MAX_FILE_SIZE, false).await
            && page.inode.size <= MAX_FILE_SIZE
        {
            let pieces = self.split_remote_extents(&page.extents);
            self.prefetch_pieces(pieces.into_iter().map(|piece| (0, piece)).collect());
        }
    }

    /// Takes pieces with their ranks, and stops when `read_ahead_size` is reached.
    fn prefetch_pieces(&self, pieces: Vec<(u64, Piece)>) {
        self.merge_absent(pieces).iter().all(|span| self.prefetch(span));
    }
}
