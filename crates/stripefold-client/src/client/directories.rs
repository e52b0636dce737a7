//! Directory listings in hash order, across partitions.
//!
//! A position is a name hash, and entries keep their hash when they move in a split. So a listing
//! returns each entry that exists throughout exactly once, and holds only one page.

use stripefold_protocol::metadata::{DirectoryPosition, LeaseKey, OwnershipChange};
use stripefold_protocol::{Errno, InodeId, Name, Result, get_partition_index, get_partition_start};

use super::Client;
use crate::cache::Partition;
use crate::metadata::{PartitionPage, list_subdirectories};
use crate::{DirectoryEntry, DirectoryHandle, FIRST_ENTRY_COOKIE};

const MAX_COOKIE: u64 = i64::MAX as u64;

pub(super) struct OpenDirectory {
    pub id: InodeId,
    stream: tokio::sync::Mutex<DirectoryStream>,
}

impl OpenDirectory {
    pub fn new(id: InodeId) -> Self {
        Self { id, stream: DirectoryStream::new(id).into() }
    }
}

struct DirectoryStream {
    directory: InodeId,
    /// The cookie that `entries` follow, or `None` before the first read.
    start_cookie: Option<u64>,
    entries: Vec<DirectoryEntry>,
    /// Where the next page starts, or `None` at the end of the directory.
    next_position: Option<DirectoryPosition>,
}

impl DirectoryStream {
    fn new(directory: InodeId) -> Self {
        Self { directory, start_cookie: None, entries: Vec::new(), next_position: None }
    }

    /// The index in `entries` of the entry after `cookie`. A cookie outside the page is a seek.
    fn seek_to_cookie(&mut self, cookie: u64) -> usize {
        if let Ok(index) = self.entries.binary_search_by_key(&cookie, |entry| entry.cookie) {
            return index + 1;
        }
        let is_rewind = cookie < FIRST_ENTRY_COOKIE;
        if is_rewind || self.start_cookie != Some(cookie) {
            self.start_cookie = Some(cookie.max(FIRST_ENTRY_COOKIE - 1));
            self.entries.clear();
            let hash = if is_rewind { 0 } else { cookie };
            self.next_position = (hash <= MAX_COOKIE).then_some(DirectoryPosition::AtHash(hash));
        }
        0
    }

    /// A cookie is the smallest hash that follows its entry. It is raised for a name with the hash
    /// of its predecessor, so that a sequential read tells the two apart.
    fn replace_page(&mut self, page: PartitionPage, next_partition: Option<DirectoryPosition>) {
        self.start_cookie = self.entries.last().map(|entry| entry.cookie).or(self.start_cookie);
        self.next_position = match page.entries.last() {
            Some((name, _)) if !page.is_last => Some(DirectoryPosition::After(name.clone())),
            _ => next_partition,
        };
        let mut cookie = self.start_cookie.unwrap_or_default();
        let entries = page.entries.into_iter().map(|(name, entry)| {
            cookie = (name.compute_hash(self.directory).max(cookie) + 1).min(MAX_COOKIE);
            DirectoryEntry { name, entry, cookie }
        });
        self.entries = entries.collect();
    }
}

impl Client {
    pub fn open_directory(&self, directory: InodeId) -> DirectoryHandle {
        DirectoryHandle(self.0.directory_handles.insert(OpenDirectory::new(directory)))
    }

    /// Fails with `NotFound` unless an entry of `directory` refers to `inode`.
    pub(super) async fn find_entry_name(&self, directory: InodeId, inode: InodeId) -> Result<Name> {
        let mut stream = DirectoryStream::new(directory);
        stream.seek_to_cookie(0);
        while self.read_next_page(&mut stream).await? {
            if let Some(found) = stream.entries.iter().find(|found| found.entry.inode == inode) {
                return Ok(found.name.clone());
            }
        }
        Err(Errno::NotFound.into())
    }

    /// Returns false at the end of the directory.
    async fn read_next_page(&self, stream: &mut DirectoryStream) -> Result<bool> {
        let Some(position) = &stream.next_position else { return Ok(false) };
        let attempt = || self.read_page(stream.directory, position);
        let (page, next_partition) = self.0.metadata.follow_splits(attempt).await?;
        stream.replace_page(page, next_partition);
        Ok(true)
    }

    /// Up to `max_count` entries after `cookie`, without `.` and `..`. Empty at the end. Under a
    /// lease it prefetches the attributes, so that [`Self::lookup_cached`] finds the entries.
    pub async fn read_directory(
        &self,
        handle: DirectoryHandle,
        cookie: u64,
        max_count: usize,
    ) -> Result<Vec<DirectoryEntry>> {
        let directory = self.0.directory_handles.get(handle.0)?;
        let mut stream = directory.stream.lock().await;
        let mut index = stream.seek_to_cookie(cookie);
        while index == stream.entries.len() && self.read_next_page(&mut stream).await? {
            index = 0;
        }
        Ok(stream.entries[index..].iter().take(max_count).cloned().collect())
    }

    /// `fsync`. Saves all changes that this client has made under write leases.
    pub async fn sync_directory(&self, _directory: InodeId) -> Result<()> {
        self.0.metadata.sync_logs().await
    }

    /// In a tree that this client owns, the calls that exclude others return before their commit too.
    pub async fn change_ownership(
        &self,
        directory: InodeId,
        change: OwnershipChange,
    ) -> Result<()> {
        self.0.metadata.change_ownership(directory, change).await
    }

    pub fn release_directory(&self, handle: DirectoryHandle) {
        drop(self.0.directory_handles.remove(handle.0));
    }

    /// Returns the page at `position`, and the start of the following partition.
    async fn read_page(
        &self,
        directory: InodeId,
        position: &DirectoryPosition,
    ) -> Result<(PartitionPage, Option<DirectoryPosition>)> {
        let metadata = &self.0.metadata;
        let is_walk = metadata.begin_listing(directory).await;
        let partitions = metadata.get_partitions(directory);
        let home_shard = [directory.get_shard()];
        let shards = partitions.as_deref().unwrap_or(&home_shard);
        let hash = match position {
            DirectoryPosition::AtHash(hash) => *hash,
            DirectoryPosition::After(name) => name.compute_hash(directory),
        };
        let index = get_partition_index(hash, shards.len());
        let get_start = |index| DirectoryPosition::AtHash(get_partition_start(index, shards.len()));
        let partition =
            Partition { directory, shard: shards[index], is_split: partitions.is_some() };
        let page = metadata
            .read_partition(partition, position.clone(), *position == get_start(index))
            .await?;
        metadata.end_listing(directory, is_walk, &page.entries).await;
        if is_walk {
            let subdirectories = list_subdirectories(&page.entries);
            self.0.files.prefetch_directories([directory].into_iter().chain(subdirectories));
        }
        if page.is_leased {
            metadata.access_cache(partition.shard, |cache| cache.record_listing(directory));
            if let Some(&shard) = shards.get(index + 1).filter(|_| page.is_last) {
                let key = LeaseKey::Contents(directory);
                metadata.access_cache(shard, |cache| cache.request_urgent_lease(key));
            }
            metadata
                .prefetch_inodes(page.entries.iter().map(|(_, entry)| entry.inode).collect())
                .await;
        }
        Ok((page, (index + 1 < shards.len()).then(|| get_start(index + 1))))
    }
}
