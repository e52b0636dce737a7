//! Reads that are answered from the cache under a lease, and otherwise by the shard.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use futures::future::join_all;
use stripefold_platform::Instant;
use stripefold_protocol::image::is_image_id;
use stripefold_protocol::latency::LatencyClass;
use stripefold_protocol::metadata::{
    DirectoryPage, DirectoryPosition, ExtentPage, FoundEntry, GetExtents, GetInodes,
    GetInodesAndLease, GetStoredInodes, GetXattrs, LeaseKey, Lookup, LookupAndLease,
    MAX_PAGE_LENGTH, ReadDirectory, Versioned, WaitForRevocations,
};
use stripefold_protocol::{
    Entry, Errno, Error, Feature, FileKind, Inode, InodeId, Name, Request, Result, ShardId,
};

use super::Metadata;
use crate::cache::LEASE_WAIT_TIMEOUT;
use crate::cache::{MAX_LISTING_LENGTH, Partition, ShardCache, Xattrs};

impl Metadata {
    pub(super) fn insert_inode(
        &self,
        cache: &mut ShardCache,
        inode: Inode,
        index: u64,
    ) -> Arc<Inode> {
        self.context.clock.observe_time(inode.ctime);
        cache.insert_inode(inode, index)
    }

    /// Sends `request`, or `add_lease(request)` if `directory` is too busy for its own lease. Adds the
    /// start of the file leases to the reply.
    async fn query_files<R, L, T>(
        &self,
        shard: ShardId,
        directory: Option<InodeId>,
        request: R,
        add_lease: fn(R) -> L,
    ) -> Result<Versioned<(T, Option<Instant>)>>
    where
        R: Request<Response = Versioned<T>> + Clone,
        L: Request<Response = Versioned<(T, bool)>> + Clone,
    {
        let is_busy = |directory| {
            let (key, is_split) =
                (LeaseKey::Contents(directory), self.cache.get_partitions(directory).is_some());
            self.cache.access_shard(shard, |cache| {
                !cache.has_lease(key) && (is_split || cache.is_lease_refused(key))
            })
        };
        if !directory.is_some_and(is_busy) {
            return Ok(self
                .sessions
                .query_tree(shard, &request)
                .await?
                .map_value(|value| (value, None)));
        }
        let request_time = self.get_runtime().now();
        let start = self.cache.limit_term(request_time, request_time);
        let reply = self.sessions.query_tree(shard, &add_lease(request)).await?;
        Ok(reply.map_value(|(value, is_leased)| (value, is_leased.then_some(start))))
    }

    /// Returns the entry, and its inode if the same reply contains it.
    pub async fn fetch_name(
        &self,
        partition: Partition,
        name: &Name,
    ) -> Result<Option<(Entry, Option<Arc<Inode>>)>> {
        let Partition { directory, shard, .. } = partition;
        if is_image_id(directory)
            && let Some(entry) = Box::pin(self.read_unchanged_name(directory, name)).await?
        {
            return Ok(entry.map(|entry| (entry, None)));
        }
        self.cache.access_shard(shard, |cache| cache.record_miss(partition));
        self.log
            .drain_log(shard, |cache| {
                cache.find_end_mark().filter(|_| cache.has_logged_name(directory, name))
            })
            .await?;
        // The inode in the reply can lack a logged change.
        let is_inode_current =
            self.cache.access_shard(shard, |cache| cache.find_ordered_mark().is_none());
        let request = Lookup {
            shard,
            directory,
            name: name.clone(),
            cache: self.cache.get_cache_id(),
            is_prefetch: false,
        };
        let query = pin!(self.query_files(shard, Some(directory), request, LookupAndLease));
        let Versioned { index, value: (value, lease_start) } =
            self.context.cluster.measure_leader_call(shard, LatencyClass::Query, query).await?;
        if value.as_ref().is_some_and(|found| found.is_hidden) {
            self.expose_entries(partition, index).await;
        }
        let can_lease_name =
            value.as_ref().is_some_and(|found| found.entry.kind == FileKind::Directory);
        Ok(self.cache.access_shard(shard, |cache| {
            if can_lease_name {
                cache.record_subdirectory_miss(directory, name);
            }
            cache.insert_name(directory, name, value.as_ref().map(|found| found.entry), index);
            let found = value?;
            let inode = found.inode.map(|inode| {
                // `record_miss` has decided about the lease of this partition.
                if inode.get_lease_key() != Some(LeaseKey::Contents(directory)) {
                    cache.request_inode_leases(&inode);
                }
                self.insert_inode(cache, inode, index)
            });
            inode.iter().for_each(|inode| cache.install_file_lease(inode.id, lease_start));
            Some((found.entry, inode.filter(|_| is_inode_current)))
        }))
    }

    /// The committed state, from the cache under a lease or else from the shard. Fails with `Stale`
    /// if the inode no longer exists. The times and link count of a directory can be outdated.
    pub async fn get_inode(self: &Arc<Self>, inode: InodeId) -> Result<Arc<Inode>> {
        self.read_inode(inode, None).await
    }

    /// Like `get_inode`, for an `entry` of `directory`.
    pub async fn get_named_inode(
        self: &Arc<Self>,
        directory: InodeId,
        entry: Entry,
    ) -> Result<Arc<Inode>> {
        self.read_inode(entry.inode, (entry.kind == FileKind::Regular).then_some(directory)).await
    }

    /// `directory` is given only for a regular file.
    async fn read_inode(
        self: &Arc<Self>,
        inode: InodeId,
        directory: Option<InodeId>,
    ) -> Result<Arc<Inode>> {
        let shard = inode.get_shard();
        let find_inode = |cache: &mut ShardCache| {
            cache.find_inode(inode).or_else(|| cache.find_leased_file(inode))
        };
        if let Some(inode) = self.cache.access_shard(shard, find_inode) {
            return Ok(inode);
        }
        if let Some(inode) = self.read_unchanged_inode(inode).await? {
            return Ok(inode);
        }
        let stale_inode = self.cache.access_shard(shard, |cache| cache.find_stale_inode(inode));
        // All idle mounts can wake at once, and each of them requests a term anyway.
        let lacks_only_term = |key| {
            self.cache.access_shard(shard, |cache| {
                cache.has_many_clients && cache.has_lease(key) && !cache.has_term()
            })
        };
        if stale_inode.as_ref().and_then(|inode| inode.get_lease_key()).is_some_and(lacks_only_term)
        {
            Box::pin(self.sessions.wait_for_resumed_term(shard)).await;
            if let Some(inode) = self.cache.access_shard(shard, find_inode) {
                return Ok(inode);
            }
        }
        let stale_file = stale_inode.filter(|inode| inode.kind == FileKind::Regular);
        let fetch =
            self.fetch_and_lease_inode(inode, stale_file.map(|file| file.parent).or(directory));
        Box::pin(fetch).await.inspect(|inode| self.record_inode_miss(inode))
    }

    /// Like `get_inode`, but always asks the shard.
    pub async fn fetch_inode(&self, inode: InodeId) -> Result<Arc<Inode>> {
        self.fetch_and_lease_inode(inode, None).await
    }

    /// Like `fetch_inode`, and makes the shard materialize the inode with all its names.
    pub async fn fetch_stored_inode(&self, id: InodeId) -> Result<Arc<Inode>> {
        if !self.context.cluster.get_map().supports(Feature::UnstoredInodes) {
            // The leader's map can be newer.
            let inode = self.fetch_inode(id).await?;
            return if inode.is_unstored() { Err(Errno::NoSpace.into()) } else { Ok(inode) };
        }
        let (shard, inodes) = (id.get_shard(), vec![id]);
        self.log.drain_inode_log(shard, &inodes).await?;
        let request =
            GetStoredInodes(GetInodes { shard, inodes, cache: self.cache.get_cache_id() });
        let Versioned { index, mut value } = self.sessions.query_tree(shard, &request).await?;
        let inode = value.pop().flatten().ok_or(Errno::Stale)?;
        Ok(self.cache.access_shard(shard, |cache| {
            cache.request_inode_leases(&inode);
            self.insert_inode(cache, inode, index)
        }))
    }

    async fn fetch_and_lease_inode(
        &self,
        inode: InodeId,
        directory: Option<InodeId>,
    ) -> Result<Arc<Inode>> {
        if let Some(directory) = self.sessions.fetch_directory_if_fenced(inode).await? {
            return Ok(directory);
        }
        let (mut inodes, _) = self.fetch_inodes(inode.get_shard(), vec![inode], directory).await?;
        inodes.pop().ok_or(Errno::Stale.into())
    }

    /// Returns those of `inodes` that exist, and the keys of their leases, which it requests.
    async fn fetch_inodes(
        &self,
        shard: ShardId,
        inodes: Vec<InodeId>,
        directory: Option<InodeId>,
    ) -> Result<(Vec<Arc<Inode>>, Vec<LeaseKey>)> {
        self.log.drain_inode_log(shard, &inodes).await?;
        let request = GetInodes { shard, inodes, cache: self.cache.get_cache_id() };
        let Versioned { index, value: (inodes, lease_start) } =
            self.query_files(shard, directory, request, GetInodesAndLease).await?;
        let mut keys = Vec::new();
        let inodes = self.cache.access_shard(shard, |cache| {
            let inodes = inodes.into_iter().flatten().map(|inode| {
                keys.extend(cache.request_inode_leases(&inode).into_iter().flatten());
                let inode = self.insert_inode(cache, inode, index);
                cache.install_file_lease(inode.id, lease_start);
                inode
            });
            inodes.collect()
        });
        Ok((inodes, keys))
    }

    /// Fetches and leases those of `inodes` that are not cached, with one request per shard.
    pub async fn prefetch_inodes(&self, inodes: Vec<InodeId>) {
        let mut missing_inodes = BTreeMap::<_, Vec<_>>::new();
        for inode in inodes.into_iter().filter(|inode| self.cache.find_inode(*inode).is_none()) {
            missing_inodes.entry(inode.get_shard()).or_default().push(inode);
        }
        let mut fetches = Vec::new();
        for (&shard, inodes) in &missing_inodes {
            for batch in inodes.chunks(MAX_PAGE_LENGTH) {
                fetches.push(async move {
                    if let Ok((_, keys)) = self.fetch_inodes(shard, batch.to_vec(), None).await {
                        self.cache.wait_for_lease_answers(shard, &keys).await;
                    }
                });
            }
        }
        // A failure leaves the inode to a later call.
        drop(
            self.get_runtime()
                .run_with_timeout(LEASE_WAIT_TIMEOUT.get_value(), join_all(fetches))
                .await,
        );
    }

    /// Extents that overlap `start..end`, from the cache under a lease or else from the shard. The
    /// page can hold further extents and can end early. `should_refetch` bypasses the cache.
    pub async fn get_extents(
        &self,
        inode: InodeId,
        start: u64,
        end: u64,
        should_refetch: bool,
    ) -> Result<Arc<ExtentPage>> {
        let shard = inode.get_shard();
        if !should_refetch
            && let Some(page) =
                self.cache.access_shard(shard, |cache| cache.find_extent_page(inode, start))
        {
            return Ok(page);
        }
        self.log.drain_inode_log(shard, &[inode]).await?;
        let reply = self.sessions.query_tree(shard, &GetExtents { inode, start, end }).await?;
        let page = Arc::new(reply.value);
        self.cache.access_shard(shard, |cache| {
            self.insert_inode(cache, page.inode.clone(), reply.index);
            cache.insert_extent_page(start, &page);
        });
        Ok(page)
    }

    pub async fn get_xattrs(&self, inode: &Inode) -> Result<Xattrs> {
        let (id, shard) = (inode.id, inode.id.get_shard());
        if !inode.has_xattrs {
            return Ok(Xattrs::default());
        }
        if let Some(xattrs) = self.cache.access_shard(shard, |cache| cache.find_xattrs(inode)) {
            return Ok(xattrs);
        }
        let reply = self.sessions.query_tree(shard, &GetXattrs { inode: id }).await?;
        let xattrs = Xattrs::from(reply.value);
        self.cache
            .access_shard(shard, |cache| cache.insert_xattrs(id, xattrs.clone(), reply.index));
        Ok(xattrs)
    }

    /// Reads one page. If `should_cache` is set, it caches the entries and their inodes.
    async fn fetch_page(
        &self,
        partition: Partition,
        start: DirectoryPosition,
        should_cache: bool,
    ) -> Result<Versioned<DirectoryPage>> {
        let Partition { directory, shard, is_split } = partition;
        let request = ReadDirectory {
            shard,
            directory,
            is_split,
            start,
            should_include_inodes: should_cache,
            cache: self.cache.get_cache_id(),
        };
        let mut lazy_inode_count = u64::MAX;
        let mut reply = loop {
            match self.sessions.query_tree(shard, &request).await {
                Err(error)
                    if error.is_transient()
                        && self
                            .has_materialization_advanced(directory, &mut lazy_inode_count)
                            .await => {}
                result => break result?,
            }
        };
        if reply.value.entries.iter().any(|(_, found)| found.is_hidden) {
            self.expose_entries(partition, reply.index).await;
        }
        if should_cache {
            self.insert_entries(partition, &mut reply.value.entries, reply.index);
        }
        Ok(reply)
    }

    /// Caches `entries`, and moves their inodes to the cache.
    pub(super) fn insert_entries(
        &self,
        partition: Partition,
        entries: &mut [(Name, FoundEntry)],
        index: u64,
    ) {
        // Short batches keep the cache available to other threads.
        for batch in entries.chunks_mut(64) {
            self.cache.access_shard(partition.shard, |cache| {
                for (name, found) in batch {
                    cache.insert_name(partition.directory, name, Some(found.entry), index);
                    if let Some(inode) = found.inode.take() {
                        self.insert_inode(cache, inode, index);
                    }
                }
            });
        }
    }

    /// Returns entries of `partition` from `start`. Requests its lease if `should_lease` is set.
    pub async fn read_partition(
        &self,
        partition: Partition,
        start: DirectoryPosition,
        is_partition_start: bool,
        should_lease: bool,
    ) -> Result<PartitionPage> {
        let (shard, key) = (partition.shard, LeaseKey::Contents(partition.directory));
        self.mutations.release_reservations(partition.directory);
        if is_image_id(partition.directory)
            && self.cache.access_shard(shard, |cache| cache.find_listing(partition)).is_none()
            && let Some(page) =
                Box::pin(self.read_unchanged_page(partition.directory, &start)).await?
        {
            return Ok(page);
        }
        let may_be_refused = self.cache.access_shard(shard, |cache| {
            if should_lease {
                cache.request_urgent_lease(key);
            }
            cache.is_backing_off(key)
        });
        // A page is fetched with its inodes only if a lease is likely to cover them.
        if may_be_refused {
            self.cache.wait_for_lease(shard, key).await;
        }
        let (listing, may_be_leased) = self.cache.access_shard(shard, |cache| {
            (cache.find_listing(partition), cache.has_lease(key) || cache.is_lease_requested(key))
        });
        if let Some(mut entries) = listing {
            let skipped_count =
                entries.partition_point(|(name, _)| start.is_after_name(partition.directory, name));
            entries.drain(..skipped_count);
            return Ok(PartitionPage { entries, is_last: true, is_leased: true });
        }
        self.log.drain_inode_log(shard, &[partition.directory]).await?;
        let Versioned { index, value: page } =
            self.fetch_page(partition, start, may_be_leased).await?;
        let entries: Vec<_> =
            page.entries.into_iter().map(|(name, found)| (name, found.entry)).collect();
        if may_be_leased && is_partition_start {
            self.cache.access_shard(shard, |cache| match page.is_last {
                true => cache.insert_listing(partition, &entries, index),
                false if page.entry_count <= MAX_LISTING_LENGTH => {
                    cache.record_page_miss(partition, page.entry_count)
                }
                false => {}
            });
        }
        let is_leased = self.cache.wait_for_lease(shard, key).await;
        Ok(PartitionPage { entries, is_last: page.is_last, is_leased })
    }

    /// Caches all entries of `partition`, unless there are too many.
    pub(super) async fn fetch_listing(&self, partition: Partition) {
        let mut entries: Vec<(Name, Entry)> = Vec::new();
        let (mut first_index, mut entry_count) = (None, None);
        loop {
            let last_name = entries.last().map(|(name, _)| name.clone());
            let start = last_name.map_or(DirectoryPosition::AtHash(0), DirectoryPosition::After);
            let Ok(reply) = self.fetch_page(partition, start, true).await else { break };
            let (index, page) = (*first_index.get_or_insert(reply.index), reply.value);
            entries.extend(page.entries.into_iter().map(|(name, found)| (name, found.entry)));
            entry_count = Some(page.entry_count.max(entries.len() as u64));
            if page.is_last {
                self.cache.access_shard(partition.shard, |cache| {
                    cache.insert_listing(partition, &entries, index)
                });
            }
            let key = LeaseKey::Contents(partition.directory);
            let is_revoked =
                !self.cache.access_shard(partition.shard, |cache| cache.has_lease(key));
            if page.is_last || is_revoked || entry_count > Some(MAX_LISTING_LENGTH) {
                break;
            }
        }
        self.cache.access_shard(partition.shard, |cache| {
            cache.end_listing_fetch(partition.directory, entry_count)
        });
    }

    /// Returns when no other client denies the hidden entries that were read from `partition` at `index`.
    async fn expose_entries(&self, partition: Partition, index: u64) {
        let Partition { directory, shard, .. } = partition;
        let deadline = self.get_runtime().now() + self.context.cluster.get_longest_lease_term();
        let request = WaitForRevocations { shard, directory, index };
        if self.context.cluster.call_leader(shard, &request, deadline).await.is_err() {
            self.get_runtime().sleep_until(deadline).await;
        }
    }

    pub async fn has_silent_owner(&self, directory: InodeId) -> bool {
        let (shard, cache) = (directory.get_shard(), self.cache.get_cache_id());
        let name = Name::new(b"any").expect("the name is valid");
        let request = Lookup { shard, directory, name, cache, is_prefetch: false };
        matches!(self.sessions.query_shard(shard, &request).await, Err(Error::Posix(Errno::Busy)))
    }
}

pub(crate) struct PartitionPage {
    pub entries: Vec<(Name, Entry)>,
    /// The partition has no further entries.
    pub is_last: bool,
    pub is_leased: bool,
}
