//! Reads listings, attributes and leases ahead of a walk. The results are ordinary cache items.

use std::sync::Arc;

use parking_lot::Mutex;
use stripefold_protocol::metadata::{
    DIRECTORY_WEIGHT, LeaseKey, ReadTree, TreeDirectory, TreeItem,
};
use stripefold_protocol::{Entry, FileKind, Inode, InodeId, Name};
use tokio::sync::Notify;

use super::Metadata;
use super::walk_window::{TreeRequest, WalkWindow};
use crate::cache::LEASE_WAIT_TIMEOUT;
use crate::cache::Partition;

/// Unvisited directories take at most this fraction of `metadata_cache_size`.
const CACHE_SHARE_DIVISOR: usize = 4;
/// Keeps their two leases each well below the limit of a session.
const MAX_WINDOW: usize = 4096 * DIRECTORY_WEIGHT;

#[derive(Default)]
pub(super) struct Walks {
    window: Mutex<WalkWindow>,
    request_ended: Notify,
}

pub(super) fn list_lease_keys(directory: InodeId) -> [LeaseKey; 2] {
    [LeaseKey::Attributes(directory), LeaseKey::Contents(directory)]
}

pub(crate) fn list_subdirectories(entries: &[(Name, Entry)]) -> Vec<InodeId> {
    let entries = entries.iter().filter(|(_, entry)| entry.kind == FileKind::Directory);
    entries.map(|(_, entry)| entry.inode).collect()
}

pub(super) fn get_home_partition(directory: InodeId) -> Partition {
    Partition { directory, shard: directory.get_shard(), is_split: false }
}

impl Metadata {
    /// Call with an inode that was not cached.
    pub(super) fn record_inode_miss(self: &Arc<Self>, inode: &Inode) {
        if inode.kind != FileKind::Directory {
            return;
        }
        let list_siblings = || self.list_cached_subdirectories(inode.parent);
        let mut window = self.walks.window.lock();
        if window.record_miss(inode.parent, inode.id, self.get_runtime().now(), list_siblings) {
            self.start_tree_reads(&mut window, 0);
        }
    }

    fn list_cached_subdirectories(&self, directory: InodeId) -> Vec<InodeId> {
        let partition = get_home_partition(directory);
        let listing =
            self.cache.access_shard(partition.shard, |cache| cache.find_listing(partition));
        list_subdirectories(&listing.unwrap_or_default())
    }

    /// Call when a lookup in `parent` lacks the attributes of `directory`. In a walk, one round trip
    /// then fetches them, the listing and the leases, which would otherwise take four.
    pub async fn begin_directory_lookup(self: &Arc<Self>, parent: InodeId, directory: InodeId) {
        {
            let mut window = self.walks.window.lock();
            if window.is_walking(self.get_runtime().now())
                && window.is_in_flight(directory).is_none()
            {
                let siblings = self.list_local_subdirectories(parent);
                window.push_pending([directory].into_iter().chain(siblings));
                self.start_tree_reads(&mut window, 1);
            }
        }
        self.wait_for_tree_reads(&[directory]).await;
    }

    /// In a walk, reads ahead below the `directory` that a lookup has found.
    pub fn end_directory_lookup(self: &Arc<Self>, directory: InodeId) {
        let (mut window, now) = (self.walks.window.lock(), self.get_runtime().now());
        if window.is_walking(now) && window.record_lookup(directory, now) {
            window.push_pending(self.list_local_subdirectories(directory).into_iter());
            self.start_tree_reads(&mut window, 0);
        }
    }

    /// Those in other shards start other trees, such as the clones of other jobs.
    fn list_local_subdirectories(&self, directory: InodeId) -> Vec<InodeId> {
        let mut subdirectories = self.list_cached_subdirectories(directory);
        subdirectories.retain(|id| id.get_shard() == directory.get_shard());
        subdirectories
    }

    /// Call before a page of `directory` is read. Returns true if that is a step of a walk.
    pub async fn begin_listing(self: &Arc<Self>, directory: InodeId) -> bool {
        let is_walk = {
            let mut window = self.walks.window.lock();
            let urgent_count = window.begin_listing(directory, self.get_runtime().now());
            urgent_count.map(|count| self.start_tree_reads(&mut window, count)).is_some()
        };
        self.wait_for_tree_reads(&[directory]).await;
        is_walk
    }

    /// In a walk, returns once the attributes of the subdirectories in `entries` are probably cached.
    pub async fn end_listing(
        self: &Arc<Self>,
        directory: InodeId,
        is_walk: bool,
        entry_count: usize,
        subdirectories: &[InodeId],
    ) {
        {
            let (mut window, now) = (self.walks.window.lock(), self.get_runtime().now());
            window.end_listing(directory, is_walk, entry_count, subdirectories, now);
            if is_walk {
                self.start_tree_reads(&mut window, subdirectories.len());
            }
        }
        if is_walk {
            Box::pin(self.read_unchanged_listings(subdirectories)).await;
        }
        self.wait_for_tree_reads(subdirectories).await;
    }

    /// Waits briefly for those of `directories` that are read ahead, and for their leases.
    async fn wait_for_tree_reads(&self, directories: &[InodeId]) {
        let waiting = async {
            for &id in directories {
                let is_read_ahead = loop {
                    let request_ended = self.walks.request_ended.notified();
                    let is_in_flight = self.walks.window.lock().is_in_flight(id);
                    match is_in_flight {
                        Some(true) => request_ended.await,
                        state => break state.is_some(),
                    }
                };
                if is_read_ahead {
                    self.cache.wait_for_lease_answers(id.get_shard(), &list_lease_keys(id)).await;
                }
            }
        };
        drop(self.get_runtime().run_with_timeout(LEASE_WAIT_TIMEOUT.get_value(), waiting).await);
    }

    fn start_tree_reads(self: &Arc<Self>, window: &mut WalkWindow, urgent_count: usize) {
        for request in self.take_tree_requests(window, urgent_count) {
            self.context.spawn_background(self.clone().read_tree(request));
        }
    }

    fn take_tree_requests(&self, window: &mut WalkWindow, urgent_count: usize) -> Vec<TreeRequest> {
        let cache_size = self.context.cluster.get_settings().metadata_cache_size.as_u64() as usize;
        let max_window = (cache_size / 1024 / CACHE_SHARE_DIVISOR).min(MAX_WINDOW);
        let is_cached = |id: InodeId| {
            self.cache.access_shard(id.get_shard(), |cache| !cache.is_worth_reading_ahead(id))
        };
        window.take_requests(max_window, urgent_count, self.get_runtime().now(), is_cached)
    }

    async fn read_tree(self: Arc<Self>, request: TreeRequest) {
        let message = ReadTree {
            shard: request.shard,
            directories: request.directories.clone(),
            max_weight: request.max_weight,
            should_materialize: !self.can_read_images(),
            cache: self.cache.get_cache_id(),
        };
        // A grant takes longer than the read. The shard refuses it where others are making changes.
        self.cache.access_shard(request.shard, |cache| {
            let keys = request.directories.iter().flat_map(|id| list_lease_keys(*id));
            keys.for_each(|key| cache.request_lease(key));
        });
        // After a failure the walk reads these directories itself.
        let reply = self.sessions.query_shard(request.shard, &message).await;
        let items = reply.map(|reply| reply.value).unwrap_or_default();
        // In one access, so that one log entry grants all leases.
        self.cache.access_shard(request.shard, |cache| {
            let contents = items.iter().filter_map(|item| item.content.as_ref());
            contents.for_each(|content| _ = cache.request_inode_leases(&content.inode));
        });
        let (mut results, mut subdirectories) = (Vec::new(), Vec::new());
        for TreeItem { id, index, content } in items {
            results
                .push((id, content.as_ref().map_or(DIRECTORY_WEIGHT, TreeDirectory::get_weight)));
            let Some(mut content) = content else { continue };
            metrics::counter!("stripefold_client_prefetched_directories_total").increment(1);
            subdirectories.extend(content.list_subdirectories());
            let partition = get_home_partition(id);
            self.insert_entries(partition, &mut content.entries, index);
            let entries: Vec<_> =
                content.entries.into_iter().map(|(name, found)| (name, found.entry)).collect();
            self.cache.access_shard(request.shard, |cache| {
                self.insert_inode(cache, content.inode, index);
                cache.insert_listing(partition, &entries, index);
            });
        }
        let mut window = self.walks.window.lock();
        window.end_request(&request, &results, subdirectories, self.get_runtime().now());
        self.start_tree_reads(&mut window, 0);
        drop(window);
        self.walks.request_ended.notify_waiters();
    }
}
