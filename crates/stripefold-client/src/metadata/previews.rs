//! Replaces previews by stored inodes before their files are opened. Only a stored inode outlives the
//! removal of its tree, and can have locks and an atime.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use stripefold_platform::Instant;
use stripefold_protocol::{Inode, InodeId, Result};
use tokio::sync::OnceCell;

use super::Metadata;
use super::walks::get_home_partition;

const MAX_DIRECTORY_COUNT: usize = 1024;
/// A reader that leaves at most this fraction of a directory unopened probably reads the next ones.
const UNOPENED_SHARE_DIVISOR: usize = 4;
/// The directories that are then materialized ahead.
const MAX_AHEAD_COUNT: usize = 16;
const MAX_CREDIT: u32 = 8;
const CREDIT_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Materializations(Mutex<State>);

#[derive(Default)]
struct State {
    /// Those that were materialized recently.
    directories: FxHashMap<InodeId, Materialization>,
    /// High while most directories are read whole.
    credit: u32,
    last_open_time: Instant,
}

struct Materialization {
    completion: Arc<OnceCell<()>>,
    file_count: usize,
    unopened_files: FxHashSet<InodeId>,
}

impl Metadata {
    /// Like `get_inode`, but returns no preview.
    pub async fn get_inode_for_open(self: &Arc<Self>, id: InodeId) -> Result<Arc<Inode>> {
        let mut inode = self.get_inode(id).await?;
        if inode.is_preview() {
            Box::pin(self.materialize_files(inode.parent)).await;
            inode = match self.find_inode(id).filter(|inode| !inode.is_preview()) {
                Some(inode) => inode,
                None => Box::pin(self.fetch_inode(id)).await?,
            };
        }
        if inode.is_from_image && self.record_open(&inode) {
            self.materialize_neighbors(inode.parent);
        }
        Ok(inode)
    }

    /// True while previews would only add a wait per directory.
    pub(super) fn is_opening_most_files(&self) -> bool {
        let state = self.materializations.0.lock();
        state.credit >= MAX_CREDIT * 3 / 4
            && self.get_runtime().now() - state.last_open_time <= CREDIT_TIMEOUT
    }

    /// Returns true if the neighbors of the file's directory are due.
    fn record_open(&self, file: &Inode) -> bool {
        let State { directories, credit, last_open_time } = &mut *self.materializations.0.lock();
        let now = self.get_runtime().now();
        if now - std::mem::replace(last_open_time, now) > CREDIT_TIMEOUT {
            *credit = 0;
        }
        let Some(directory) = directories.get_mut(&file.parent) else { return false };
        let is_first = directory.unopened_files.len() == directory.file_count;
        if !directory.unopened_files.remove(&file.id) {
            return false;
        }
        let is_used_up =
            directory.unopened_files.len() == directory.file_count / UNOPENED_SHARE_DIVISOR;
        *credit =
            (*credit + 2 * u32::from(is_used_up)).saturating_sub(is_first.into()).min(MAX_CREDIT);
        is_used_up
    }

    fn materialize_neighbors(self: &Arc<Self>, directory: InodeId) {
        let has_previews = |id: &InodeId| {
            let files = self.access_cache(id.get_shard(), |cache| cache.list_cached_files(*id, 1));
            files.into_iter().filter_map(|id| self.find_inode(id)).any(|file| file.is_preview())
                && !self.materializations.0.lock().directories.contains_key(id)
        };
        for id in self.list_neighbors(directory).filter(has_previews).take(MAX_AHEAD_COUNT) {
            self.spawn_background(self.materialize_files(id));
        }
    }

    /// A listing stores all inodes of `directory` and returns them. Concurrent calls share one.
    fn materialize_files(self: &Arc<Self>, directory: InodeId) -> impl Future<Output = ()> + use<> {
        let files = self.access_cache(directory.get_shard(), |cache| {
            cache.list_cached_files(directory, stripefold_protocol::metadata::MAX_PAGE_LENGTH)
        });
        let directories = &mut self.materializations.0.lock().directories;
        if directories.len() >= MAX_DIRECTORY_COUNT {
            directories.clear();
        }
        let materialization = directories.entry(directory).or_insert_with(|| Materialization {
            completion: Arc::default(),
            file_count: files.len(),
            unopened_files: files.into_iter().collect(),
        });
        let (metadata, completion) = (self.clone(), materialization.completion.clone());
        async move {
            completion.get_or_init(|| metadata.fetch_listing(get_home_partition(directory))).await;
        }
    }
}
