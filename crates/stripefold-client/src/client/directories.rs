//! Directory listings, across partitions.
//!
//! The shards list by a name hash, which entries keep when they move in a split. So a listing returns
//! each entry that exists throughout exactly once. That hash depends on the directory's id, so the
//! client sorts all but huge directories again, and copies of a directory then have the same order.

use std::sync::OnceLock;

use futures::future::try_join_all;
use stripefold_protocol::metadata::{
    DirectoryPosition, LeaseKey, MAX_PAGE_LENGTH, OwnershipChange,
};
use stripefold_protocol::{
    Errno, FileKind, InodeId, Name, Result, get_partition_index, get_partition_start,
};

use super::Client;
use super::sorted_listings::{SortedListing, SortedPage, to_start_key};
use crate::cache::{Partition, ShardCache};
use crate::data::CompletingCall;
use crate::metadata::{PartitionPage, list_subdirectories};
use crate::open_files::DirectoryPin;
use crate::{DirectoryEntry, DirectoryHandle, FIRST_ENTRY_COOKIE};

const MAX_COOKIE: u64 = i64::MAX as u64;
/// A longer directory is listed in the shards' order, one page at a time.
const MAX_SORTED_LENGTH: usize = 65_536;
/// A sorted listing has smaller cookies, so that the next process of a mount can continue it.
const SORTED_COOKIE_END: u64 = 1 << 46;

fn sort_entries<T>(entries: &mut [T], get_name: fn(&T) -> &Name) {
    entries
        .sort_by_cached_key(|entry| (compute_sort_key(get_name(entry)), get_name(entry).clone()));
}

pub(super) fn compute_sort_key(name: &Name) -> u64 {
    name.compute_hash(InodeId::default()) % (SORTED_COOKIE_END / 2)
}

fn build_partition_position(index: usize, partition_count: usize) -> DirectoryPosition {
    DirectoryPosition::AtHash(get_partition_start(index, partition_count))
}

pub(super) struct OpenDirectory {
    pub id: InodeId,
    pub pin: OnceLock<DirectoryPin>,
    /// `None` before the first read.
    cursor: tokio::sync::Mutex<Option<DirectoryCursor>>,
}

/// At most one page of a listing.
enum DirectoryCursor {
    /// In the order of `sort_entries`. No page is from a read before `min_read_number`.
    Sorted {
        min_read_number: u64,
        page: SortedPage,
    },
    Unsorted(DirectoryStream),
}

impl OpenDirectory {
    pub fn new(id: InodeId) -> Self {
        Self { id, pin: OnceLock::new(), cursor: None.into() }
    }
}

struct DirectoryStream {
    directory: InodeId,
    /// The cookie that `entries` follow, or `None` before the first read.
    start_cookie: Option<u64>,
    entries: Vec<DirectoryEntry>,
    /// Where the next page starts, or `None` at the end of the directory.
    next_position: Option<DirectoryPosition>,
    /// False once a shard has refused a lease for a page. The later pages are then read without leases and
    /// inodes, which many clients that list a busy directory would each fetch during its next pause.
    should_lease: bool,
    /// Of the last page.
    is_leased: bool,
}

impl DirectoryStream {
    fn new(directory: InodeId) -> Self {
        Self {
            directory,
            start_cookie: None,
            entries: Vec::new(),
            next_position: None,
            should_lease: true,
            is_leased: false,
        }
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
        let handle = self.0.directory_handles.insert(OpenDirectory::new(directory));
        self.0.metadata.kernel_pins.pin_open_directory(handle, directory);
        DirectoryHandle(handle)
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
        let attempt = || self.read_page(stream.directory, position, stream.should_lease);
        let (page, next_partition) = self.0.metadata.context.follow_splits(attempt).await?;
        stream.is_leased = page.is_leased;
        stream.replace_page(page, next_partition);
        Ok(true)
    }

    /// Reads and sorts the whole directory, or else returns its first entries in the shards' order.
    async fn start_stream(&self, directory: InodeId, cookie: u64) -> Result<DirectoryCursor> {
        let read_number = self.0.sorted_listings.begin_read();
        let (mut stream, mut entries) = (DirectoryStream::new(directory), Vec::new());
        stream.seek_to_cookie(0);
        let start_cookie = stream.start_cookie;
        while self.read_next_page(&mut stream).await? {
            entries.extend_from_slice(&stream.entries);
            // The hashes are uniform, so a full page shows that a directory is far too long.
            let estimate_length = |last: &DirectoryEntry| {
                (entries.len() as u64).saturating_mul(MAX_COOKIE / last.cookie)
            };
            let estimate =
                entries.last().filter(|_| entries.len() >= MAX_PAGE_LENGTH).map(estimate_length);
            if entries.len() > MAX_SORTED_LENGTH || estimate > Some(2 * MAX_SORTED_LENGTH as u64) {
                if entries.len() > MAX_PAGE_LENGTH {
                    entries = entries[..MAX_PAGE_LENGTH].to_vec();
                    stream.next_position =
                        entries.last().map(|last| DirectoryPosition::After(last.name.clone()));
                }
                // Such a listing can outlast the changes.
                let stream =
                    DirectoryStream { start_cookie, entries, should_lease: true, ..stream };
                return Ok(DirectoryCursor::Unsorted(stream));
            }
            let is_refused =
                |cache: &mut ShardCache| cache.is_backing_off(LeaseKey::Contents(directory));
            stream.should_lease &= stream.is_leased
                || !self.0.metadata.cache.access_shard(directory.get_shard(), is_refused);
            let partition_count =
                self.0.metadata.cache.get_partitions(directory).map_or(1, |shards| shards.len());
            let is_at_second_partition = partition_count > 1
                && stream.next_position == Some(build_partition_position(1, partition_count));
            if is_at_second_partition
                && !stream.should_lease
                && entries.len() * partition_count <= MAX_SORTED_LENGTH / 2
            {
                let reads = (1..partition_count)
                    .map(|index| self.read_unleased_partition(directory, index, partition_count));
                entries.extend(try_join_all(reads).await?.into_iter().flatten());
                stream.next_position = None;
            }
        }
        sort_entries(&mut entries, |entry| &entry.name);
        let listing = SortedListing { read_number, start_key: 0, entries, is_last: true };
        let page = self.0.sorted_listings.add_listing(directory, listing, cookie);
        Ok(DirectoryCursor::Sorted { min_read_number: read_number, page })
    }

    /// Continues a sorted listing that is not cached. The directory can have grown to any length since its start.
    async fn read_sorted_page(&self, directory: InodeId, cookie: u64) -> Result<SortedPage> {
        let (read_number, start_key) = (self.0.sorted_listings.begin_read(), to_start_key(cookie));
        let mut listing =
            SortedListing { read_number, start_key, entries: Vec::new(), is_last: true };
        let limit_length = |listing: &mut SortedListing| {
            sort_entries(&mut listing.entries, |entry| &entry.name);
            listing.is_last &= listing.entries.len() <= MAX_SORTED_LENGTH;
            listing.entries.truncate(MAX_SORTED_LENGTH);
        };
        let mut stream = DirectoryStream::new(directory);
        stream.seek_to_cookie(0);
        while self.read_next_page(&mut stream).await? {
            let is_unread = |entry: &&DirectoryEntry| compute_sort_key(&entry.name) >= start_key;
            listing.entries.extend(stream.entries.iter().filter(is_unread).cloned());
            if listing.entries.len() >= 2 * MAX_SORTED_LENGTH {
                limit_length(&mut listing);
            }
        }
        limit_length(&mut listing);
        Ok(self.0.sorted_listings.add_listing(directory, listing, cookie))
    }

    async fn read_unleased_partition(
        &self,
        directory: InodeId,
        index: usize,
        partition_count: usize,
    ) -> Result<Vec<DirectoryEntry>> {
        let next_position = Some(build_partition_position(index, partition_count));
        let mut stream = DirectoryStream {
            next_position,
            should_lease: false,
            ..DirectoryStream::new(directory)
        };
        let mut entries = Vec::new();
        loop {
            self.read_next_page(&mut stream).await?;
            entries.append(&mut stream.entries);
            if !matches!(stream.next_position, Some(DirectoryPosition::After(_))) {
                return Ok(entries);
            }
        }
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
        let (mut cursor, cookie) =
            (directory.cursor.lock().await, cookie.max(FIRST_ENTRY_COOKIE - 1));
        let cursor = match &mut *cursor {
            cursor if cookie < FIRST_ENTRY_COOKIE => {
                cursor.insert(self.start_stream(directory.id, cookie).await?)
            }
            Some(cursor) => cursor,
            // The handle is from a previous process, or starts with a seek.
            cursor if cookie < SORTED_COOKIE_END => {
                cursor.insert(self.start_stream(directory.id, cookie).await?)
            }
            cursor => cursor.insert(DirectoryCursor::Unsorted(DirectoryStream::new(directory.id))),
        };
        let entries = match cursor {
            DirectoryCursor::Sorted { min_read_number, page } => {
                if page.find_entries(cookie).is_none() {
                    let listings = &self.0.sorted_listings;
                    *page = match listings.find_page((directory.id, *min_read_number), page, cookie)
                    {
                        Some(page) => page,
                        None => Box::pin(self.read_sorted_page(directory.id, cookie)).await?,
                    };
                }
                page.find_entries(cookie).expect("the page starts at the cookie")
            }
            DirectoryCursor::Unsorted(stream) => {
                let mut index =
                    if cookie < FIRST_ENTRY_COOKIE { 0 } else { stream.seek_to_cookie(cookie) };
                while index == stream.entries.len() && self.read_next_page(stream).await? {
                    index = 0;
                }
                &stream.entries[index..]
            }
        };
        self.0.metadata.sessions.verify_locks_after_barrier().await?;
        Ok(entries.iter().take(max_count).cloned().collect())
    }

    /// `fsync`. Saves all changes that this client has made under write leases, and its stores to closed
    /// mappings below `directory`. Reports the losses below it.
    pub async fn sync_directory(&self, directory: InodeId) -> Result<()> {
        self.0.files.save_stores_below(directory).await?;
        self.0.metadata.log.sync_logs().await?;
        self.0.files.report_losses(CompletingCall::Sync, directory).await
    }

    /// Returns once the shard has the logged changes of and in `inode`, for a request that reads it there.
    pub async fn drain_inode_log(&self, inode: InodeId) -> Result<()> {
        self.0.metadata.log.drain_inode_log(inode.get_shard(), &[inode]).await
    }

    /// In a tree that this client owns, the calls that exclude others return before their commit too.
    pub async fn change_ownership(
        &self,
        directory: InodeId,
        change: OwnershipChange,
    ) -> Result<()> {
        if matches!(change, OwnershipChange::Release) {
            self.0.files.save_stores_below(directory).await?;
            self.0.files.report_losses(CompletingCall::Release, directory).await?;
        }
        self.0.metadata.mutations.change_ownership(directory, change).await
    }

    /// True if the calls in `directory` wait for an owner whose term has ended.
    pub async fn has_silent_owner(&self, directory: InodeId) -> bool {
        self.0.metadata.has_silent_owner(directory).await
    }

    pub fn release_directory(&self, handle: DirectoryHandle) {
        self.0.metadata.kernel_pins.remove_directory(handle.0);
        drop(self.0.directory_handles.remove(handle.0));
    }

    /// Returns the page at `position`, and the start of the following partition.
    async fn read_page(
        &self,
        directory: InodeId,
        position: &DirectoryPosition,
        should_lease: bool,
    ) -> Result<(PartitionPage, Option<DirectoryPosition>)> {
        let metadata = &self.0.metadata;
        let is_walk = metadata.begin_listing(directory).await;
        let partitions = metadata.cache.get_partitions(directory);
        let home_shard = [directory.get_shard()];
        let shards = partitions.as_deref().unwrap_or(&home_shard);
        let hash = match position {
            DirectoryPosition::AtHash(hash) => *hash,
            DirectoryPosition::After(name) => name.compute_hash(directory),
        };
        let index = get_partition_index(hash, shards.len());
        let get_start = |index| build_partition_position(index, shards.len());
        let partition =
            Partition { directory, shard: shards[index], is_split: partitions.is_some() };
        let page = metadata
            .read_partition(
                partition,
                position.clone(),
                *position == get_start(index),
                should_lease,
            )
            .await?;
        // A walk visits the subdirectories in this order.
        let mut subdirectories = page.entries.clone();
        subdirectories.retain(|(_, entry)| entry.kind == FileKind::Directory);
        sort_entries(&mut subdirectories, |(name, _)| name);
        let subdirectories = list_subdirectories(&subdirectories);
        metadata.end_listing(directory, is_walk, page.entries.len(), &subdirectories).await;
        if is_walk {
            self.0.files.prefetch_directories([directory].into_iter().chain(subdirectories));
        }
        if page.is_leased {
            metadata.cache.access_shard(partition.shard, |cache| cache.record_listing(directory));
            if let Some(&shard) = shards.get(index + 1).filter(|_| page.is_last && should_lease) {
                let key = LeaseKey::Contents(directory);
                metadata.cache.access_shard(shard, |cache| cache.request_urgent_lease(key));
            }
            metadata
                .prefetch_inodes(page.entries.iter().map(|(_, entry)| entry.inode).collect())
                .await;
        }
        Ok((page, (index + 1 < shards.len()).then(|| get_start(index + 1))))
    }

    /// Keeps the directory's inode until `handle` is released, and so the image that it is from.
    pub async fn pin_directory(&self, handle: DirectoryHandle) -> Result<()> {
        let (directory, metadata) = (self.0.directory_handles.get(handle.0)?, &self.0.metadata);
        let _session = metadata.sessions.get_session(directory.id.get_shard()).await?;
        let link_time = metadata.mutations.get_link_time();
        let is_linked = metadata.get_inode(directory.id).await?.link_count > 0;
        let inode =
            &directory.pin.get_or_init(|| self.0.open_files.create_directory_pin(directory.id)).1;
        inode.pin.verify_open(inode.id, is_linked.then_some(link_time)).await
    }
}
