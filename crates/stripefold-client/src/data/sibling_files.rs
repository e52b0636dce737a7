//! Prefetches the small files of a directory, once several small files were read.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Extent, ExtentData, Inode, InodeId, Result, SessionId, ShardId};
use stripefold_stripes::Piece;

use super::{Context, Files};
use crate::sessions::MAX_EARLY_RANK;

const MAX_FILE_SIZE: u64 = 512 << 10;
/// A storage node returns whole blocks.
const MIN_FILE_WEIGHT: i64 = 4 << 10;
/// From this miss on, each prefetches its directory. A compiler reads few headers per directory at first.
const REQUIRED_MISS_COUNT: u32 = 3;
/// A prefetch spends credit. A further miss in a directory earns half its weight, up to this. It is
/// small, because each of a thousand jobs that read random files wastes it.
const INITIAL_CREDIT: i64 = 1 << 20;
const MAX_CREDIT: i64 = 32 << 20;
/// A hit earns this multiple of its weight.
const HIT_CREDIT_FACTOR: i64 = 4;
/// While the storage tier is overloaded, a prefetch costs this multiple of its weight. It then
/// continues only if three files in four are hits.
const OVERLOAD_COST_FACTOR: i64 = 3;
const MAX_BATCH_WEIGHT: i64 = 4 << 20;
/// The unread files of one directory take at most this fraction of `read_ahead_size`.
const READ_AHEAD_SHARE_DIVISOR: u64 = 4;
/// A walk reads files if the last read was this recent.
const WALK_READ_TIMEOUT: Tunable = Tunable::from_secs(1);
/// What a walk prefetches at a listing: so many directories, and this much of each.
const MAX_WALK_DIRECTORY_COUNT: usize = 16;
const MAX_WALK_BATCH_WEIGHT: i64 = 512 << 10;
/// After misses of the files of so many writers, those of all writers are prefetched.
const MAX_WRITER_COUNT: usize = 3;
const MAX_CANDIDATE_COUNT: usize = 4096;
/// Each miss pays for listing this many candidates again.
const CANDIDATES_PER_MISS: usize = 64;
const MAX_DIRECTORY_COUNT: usize = 256;
/// Reads before a pause of this length are forgotten. The kernel can have dropped their pages.
const IDLE_TIMEOUT: Tunable = Tunable::from_secs(30);

#[derive(Default)]
pub(super) struct SiblingFiles(Mutex<State>);

#[derive(Default)]
struct State {
    credit: i64,
    miss_count: u32,
    last_read_time: Instant,
    directories: Directories,
}

#[derive(Default)]
struct Directories(FxHashMap<(ShardId, InodeId), Directory>);

#[derive(Default)]
struct Directory {
    last_use_time: Instant,
    /// The files that were read or prefetched, with their weight while they are unread.
    seen_files: FxHashMap<InodeId, i64>,
    unread_weight: i64,
    /// The files to prefetch, the next one last.
    candidates: Vec<InodeId>,
    /// The misses until `candidates` may be listed again.
    remaining_miss_count: usize,
    /// Those of the missed files. In a shared directory, a reader often needs one machine's outputs.
    writers: Vec<SessionId>,
    /// For a directory that is read without the metadata cache.
    image_files: Option<FxHashMap<InodeId, Arc<Inode>>>,
}

impl Directory {
    /// The session that has written `file`, unless its files are prefetched.
    fn find_other_writer(&self, file: &Inode) -> Option<SessionId> {
        let ExtentData::Stripe { stripe, .. } = file.extents.as_ref()?.first()?.data else {
            return None;
        };
        (self.writers.len() < MAX_WRITER_COUNT && !self.writers.contains(&stripe.id.session))
            .then_some(stripe.id.session)
    }
}

fn get_weight(inode: &Inode) -> i64 {
    (inode.size as i64).max(MIN_FILE_WEIGHT)
}

/// A file to prefetch, with its pieces.
type Selection = (Arc<Inode>, Vec<Piece>);

impl Directories {
    fn ensure_directory(&mut self, key: (ShardId, InodeId), now: Instant) -> &mut Directory {
        if self.0.len() >= MAX_DIRECTORY_COUNT
            && !self.0.contains_key(&key)
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|(_, other)| other.last_use_time)
        {
            self.0.remove(&oldest);
        }
        let directory = self.0.entry(key).or_default();
        if now - directory.last_use_time > IDLE_TIMEOUT.get_value()
            || directory.seen_files.len() > 4 * MAX_CANDIDATE_COUNT
        {
            *directory = Directory::default();
        }
        directory.last_use_time = now;
        directory
    }
}

impl Files {
    /// Call when a walk lists a directory, with it and its subdirectories.
    pub fn prefetch_directories(&self, ids: impl Iterator<Item = InodeId>) {
        self.0.prefetch_directories(ids);
    }
}

impl Context {
    /// If files are being read, this spends the credit that their hits have earned.
    fn prefetch_directories(self: &Arc<Self>, ids: impl Iterator<Item = InodeId>) {
        let (now, mut files) = (self.runtime.now(), Vec::new());
        let mut state = self.sibling_files.0.lock();
        let State { credit, last_read_time, directories, .. } = &mut *state;
        for id in ids.take(MAX_WALK_DIRECTORY_COUNT) {
            if *credit <= INITIAL_CREDIT || now - *last_read_time > WALK_READ_TIMEOUT.get_value() {
                break;
            }
            let directory = directories.ensure_directory((id.get_shard(), id), now);
            if directory.seen_files.is_empty() {
                directory.candidates =
                    self.list_candidates(directory, (id.get_shard(), id), InodeId::default());
                let budget = MAX_WALK_BATCH_WEIGHT.min(self.get_max_unread_weight());
                *credit -= self.select_files(directory, budget, &mut files);
            }
        }
        drop(state);
        self.prefetch_files(Vec::new(), files);
    }

    /// Call when the start of `inode` is read.
    pub(super) fn prefetch_siblings(self: &Arc<Self>, inode: &Inode) {
        let Some(pieces) = self.list_remote_pieces(inode) else { return };
        // With few clients, most reads through the cache group would wait for its fetch.
        let rank = self.metadata.sessions.find_shard_rank(inode.id.get_shard());
        for piece in pieces.iter().filter(|_| inode.is_from_image && rank > Some(MAX_EARLY_RANK)) {
            self.nodes.cache_group.record_shared_stripe(piece.stripe.id);
        }
        let is_absent = !self.prefetches.contains_all(&pieces);
        if !(is_absent && self.are_on_disk(&pieces)) {
            // In a pack this file lies between its siblings, so it shares their request.
            self.prefetch_files(pieces, self.record_file_read(inode, is_absent));
        }
    }

    pub(super) async fn prefetch_image_siblings(
        self: &Arc<Self>,
        inode: &Inode,
        read_siblings: impl Future<Output = Result<Vec<Inode>>>,
    ) {
        // Returns whether the files are still needed.
        let update_files = |files| {
            let (mut state, key) =
                (self.sibling_files.0.lock(), (inode.id.get_shard(), inode.parent));
            let directory = state.directories.ensure_directory(key, self.runtime.now());
            directory.image_files = directory.image_files.take().or(files);
            // The first read in a directory predicts no other.
            directory.image_files.is_none() && !directory.seen_files.is_empty()
        };
        let is_remote = |file: &Inode| self.list_remote_pieces(file).is_some();
        if is_remote(inode) && update_files(None) {
            let files = read_siblings.await.unwrap_or_default().into_iter();
            let files = files.filter(|file| file.parent == inode.parent && is_remote(file));
            update_files(Some(
                files.take(MAX_CANDIDATE_COUNT).map(|file| (file.id, Arc::new(file))).collect(),
            ));
        }
        self.prefetch_siblings(inode);
    }

    /// Fetches `first_pieces` too, unless `files` is empty.
    fn prefetch_files(self: &Arc<Self>, first_pieces: Vec<Piece>, files: Vec<Selection>) {
        if files.is_empty() {
            return;
        }
        metrics::counter!("stripefold_client_prefetched_files_total").increment(files.len() as u64);
        let mut pieces: Vec<_> = first_pieces.into_iter().map(|piece| (0, piece)).collect();
        for (rank, (file, file_pieces)) in (1..).zip(files) {
            pieces.extend(file_pieces.into_iter().map(|piece| (rank, piece)));
            if file.extents.is_none() {
                self.metadata.context.spawn_background(self.clone().prefetch_extents(file.id));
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
                && self.find_cached_range(stripe.id, offset, length).is_none()
            {
                pieces.extend(Piece::split_range(stripe, offset, length).unwrap_or_default());
            }
        }
        pieces
    }

    fn get_max_unread_weight(&self) -> i64 {
        (self.get_settings().read_ahead_size.as_u64() / READ_AHEAD_SHARE_DIVISOR) as i64
    }

    /// Shrinks with the number of sessions in `shard`, to an eighth.
    fn compute_initial_credit(&self, shard: ShardId) -> i64 {
        let rank = self.metadata.sessions.find_shard_rank(shard).unwrap_or(0);
        INITIAL_CREDIT * MAX_EARLY_RANK as i64
            / rank.clamp(MAX_EARLY_RANK, 8 * MAX_EARLY_RANK) as i64
    }

    /// Returns the files to prefetch.
    fn record_file_read(&self, inode: &Inode, is_absent: bool) -> Vec<Selection> {
        let (shard, now, mut files) = (inode.id.get_shard(), self.runtime.now(), Vec::new());
        let initial_credit = self.compute_initial_credit(shard);
        let mut state = self.sibling_files.0.lock();
        let State { credit, miss_count, last_read_time, directories } = &mut *state;
        let idle_duration = now - std::mem::replace(last_read_time, now);
        if *miss_count == 0 || idle_duration > IDLE_TIMEOUT.get_value() {
            (*miss_count, *credit) = (0, initial_credit);
        }
        let directory = directories.ensure_directory((shard, inode.parent), now);
        let is_first_read = directory.seen_files.is_empty();
        let unread_weight = directory.seen_files.insert(inode.id, 0);
        directory.unread_weight -= unread_weight.unwrap_or(0);
        let free_weight = self.get_max_unread_weight() - directory.unread_weight;
        let should_prefetch = match unread_weight {
            Some(0) => false,
            Some(weight) if !is_absent => {
                *credit = (*credit + HIT_CREDIT_FACTOR * weight).min(MAX_CREDIT);
                // The files follow in batches, whose pieces can share requests.
                free_weight >= MAX_BATCH_WEIGHT.min(self.get_max_unread_weight() / 2)
                    && *credit >= MAX_BATCH_WEIGHT.min(directory.unread_weight)
            }
            _ => {
                if !is_first_read {
                    *credit = (*credit + get_weight(inode) / 2).min(INITIAL_CREDIT).max(*credit);
                }
                *miss_count = miss_count.saturating_add(1);
                let should_prefetch = *miss_count >= REQUIRED_MISS_COUNT && *credit > 0;
                if let Some(writer) = directory.find_other_writer(inode) {
                    directory.writers.push(writer);
                    directory.candidates.clear();
                    directory.remaining_miss_count = 0;
                }
                directory.remaining_miss_count = directory.remaining_miss_count.saturating_sub(1);
                if should_prefetch
                    && directory.candidates.is_empty()
                    && directory.remaining_miss_count == 0
                {
                    directory.candidates =
                        self.list_candidates(directory, (shard, inode.parent), inode.id);
                    directory.remaining_miss_count =
                        directory.candidates.len() / CANDIDATES_PER_MISS;
                }
                should_prefetch
            }
        };
        if should_prefetch {
            let budget = free_weight.min(*credit).min(MAX_BATCH_WEIGHT);
            *credit -= self.select_files(directory, budget, &mut files);
        }
        files
    }

    /// In reverse order of creation, so that the last is the one after `start`.
    fn list_candidates(
        &self,
        directory: &Directory,
        (shard, id): (ShardId, InodeId),
        start: InodeId,
    ) -> Vec<InodeId> {
        let mut ids = match &directory.image_files {
            Some(files) => files.keys().copied().collect(),
            None => (self.metadata)
                .cache
                .access_shard(shard, |cache| cache.list_cached_files(id, MAX_CANDIDATE_COUNT)),
        };
        ids.sort_unstable_by_key(|id| start.0.wrapping_sub(id.0));
        ids
    }

    /// Moves candidates to `files` until their cost, which it returns, reaches `budget`.
    fn select_files(
        &self,
        directory: &mut Directory,
        budget: i64,
        files: &mut Vec<Selection>,
    ) -> i64 {
        let cost_factor = if self.nodes.is_overloaded() { OVERLOAD_COST_FACTOR } else { 1 };
        let mut batch_weight = 0;
        while batch_weight * cost_factor < budget
            && let Some(id) = directory.candidates.pop()
        {
            if !directory.seen_files.contains_key(&id)
                && let Some(file) = match &directory.image_files {
                    Some(files) => files.get(&id).cloned(),
                    None => self.metadata.cache.find_inode(id),
                }
                && (directory.writers.is_empty() || directory.find_other_writer(&file).is_none())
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
        batch_weight * cost_factor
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
