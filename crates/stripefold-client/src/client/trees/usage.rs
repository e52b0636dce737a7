//! Reads the recursive usage of a directory.

use std::sync::Arc;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use stripefold_protocol::usage::{
    EntryUsage, GetUsage, ListUsage, TreeUsage, Usage, keep_largest_entries,
};
use stripefold_protocol::{
    EXECUTE_ACCESS, Entry, Errno, Error, FileKind, Inode, InodeId, Name, READ_ACCESS, Result,
    UserCredentials, get_partition_start,
};

use super::Trees;

const CONCURRENT_READ_COUNT: usize = 32;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct UsageReport {
    pub total: Usage,
    pub largest_entries: Vec<EntryUsage>,
    /// The directories that the caller cannot list. Their contents are left out.
    pub unlisted_count: u64,
}

/// The entries of one directory or partition.
#[derive(Default)]
struct Listing {
    report: UsageReport,
    /// Not part of `report`, since their permissions have to be checked first.
    restricted_trees: Vec<(Name, InodeId, TreeUsage)>,
}

impl Trees<'_> {
    /// The usage of what `credentials` can list below `directory`.
    pub async fn report_usage(
        self,
        directory: InodeId,
        credentials: &UserCredentials,
        max_entry_count: usize,
    ) -> Result<UsageReport> {
        let inode = self.get_listable_directory(directory, credentials).await?;
        let Listing { mut report, restricted_trees } =
            self.list_usage(&inode, max_entry_count).await?;
        report.total += Usage::ONE_INODE;
        // Each tree with the index of the entry to which it adds.
        let (mut pending, mut running) = (Vec::new(), FuturesUnordered::new());
        for (name, id, usage) in restricted_trees {
            pending.push((report.largest_entries.len(), id, usage));
            let entry = EntryUsage { name, kind: FileKind::Directory, usage: Usage::ZERO };
            report.largest_entries.push(entry);
        }
        loop {
            while running.len() < CONCURRENT_READ_COUNT
                && let Some((index, id, usage)) = pending.pop()
            {
                running.push(async move {
                    (index, self.list_restricted_tree(id, usage, credentials).await)
                });
            }
            let Some((index, result)) = running.next().await else { break };
            let listing = match result {
                Err(Error::Posix(Errno::Stale | Errno::NotFound)) => continue,
                Err(Error::Posix(Errno::AccessDenied)) => {
                    report.unlisted_count += 1;
                    Listing::default()
                }
                result => result?,
            };
            let usage = listing.report.total + Usage::ONE_INODE;
            report.total += usage;
            report.largest_entries[index].usage += usage;
            let trees = listing.restricted_trees.into_iter();
            pending.extend(trees.map(|(_, id, usage)| (index, id, usage)));
        }
        keep_largest_entries(&mut report.largest_entries, max_entry_count);
        Ok(report)
    }

    async fn get_listable_directory(
        self,
        directory: InodeId,
        credentials: &UserCredentials,
    ) -> Result<Arc<Inode>> {
        let inode = self.client.0.metadata.get_inode(directory).await?;
        credentials.check_access(&inode.get_access_rules(), READ_ACCESS | EXECUTE_ACCESS)?;
        Ok(inode)
    }

    async fn list_restricted_tree(
        self,
        directory: InodeId,
        usage: TreeUsage,
        credentials: &UserCredentials,
    ) -> Result<Listing> {
        let inode = self.get_listable_directory(directory, credentials).await?;
        if !usage.is_listable_with(&inode) && !credentials.can_list_every_directory() {
            return self.list_usage(&inode, 0).await;
        }
        let mut listing = Listing::default();
        listing.report.total = usage.to_usage() - Usage::ONE_INODE;
        Ok(listing)
    }

    async fn list_usage(self, directory: &Inode, max_entry_count: usize) -> Result<Listing> {
        let metadata = &self.client.0.metadata;
        let attempt = || async {
            let partitions = metadata.cache.get_partitions(directory.id);
            let is_split = partitions.is_some();
            let shards =
                partitions.map_or(vec![directory.id.get_shard()], |shards| shards.to_vec());
            // Few partitions are read as several hash ranges each, which uses more cores.
            let factor = if is_split { (CONCURRENT_READ_COUNT / shards.len()).max(1) } else { 1 };
            let range_count = shards.len() * factor;
            let parts = stream::iter(0..range_count).map(|index| {
                let [start, end] =
                    [index, index + 1].map(|index| get_partition_start(index, range_count));
                self.list_range_usage(ListUsage {
                    shard: shards[index / factor],
                    directory: directory.clone(),
                    is_split,
                    hashes: start..end,
                    max_entry_count,
                })
            });
            let (mut parts, mut listing) =
                (parts.buffer_unordered(CONCURRENT_READ_COUNT), Listing::default());
            while let Some(part) = parts.try_next().await? {
                listing.report.total += part.report.total;
                listing.report.largest_entries.extend(part.report.largest_entries);
                listing.restricted_trees.extend(part.restricted_trees);
            }
            Ok(listing)
        };
        metadata.context.follow_splits(attempt).await
    }

    async fn list_range_usage(self, mut request: ListUsage) -> Result<Listing> {
        let (mut listing, mut next_hash) = (Listing::default(), Some(request.hashes.start));
        while let Some(start_hash) = next_hash {
            request.hashes.start = start_hash;
            let page =
                self.client.0.metadata.sessions.query_shard(request.shard, &request).await?.value;
            let report = &mut listing.report;
            next_hash = page.next_hash;
            report.total += page.total;
            report.largest_entries.extend(page.largest_entries);
            for ((name, entry), usage) in self.fetch_usages(page.other_entries).await? {
                if usage.is_listable_with(&request.directory) {
                    let usage = usage.to_usage();
                    report.total += usage;
                    report.largest_entries.push(EntryUsage { name, kind: entry.kind, usage });
                } else {
                    listing.restricted_trees.push((name, entry.inode, usage));
                }
            }
            keep_largest_entries(&mut report.largest_entries, request.max_entry_count);
        }
        Ok(listing)
    }

    /// Leaves out the entries whose inode is gone.
    async fn fetch_usages(
        self,
        mut entries: Vec<(Name, Entry)>,
    ) -> Result<Vec<((Name, Entry), TreeUsage)>> {
        entries.sort_unstable_by_key(|(_, entry)| entry.inode);
        let inodes: Vec<_> = entries.iter().map(|(_, entry)| entry.inode).collect();
        let fetches = GetUsage::build_requests(inodes).into_iter().map(|request| async move {
            self.client.0.metadata.sessions.query_shard(request.shard, &request).await
        });
        let usages = try_join_all(fetches).await?.into_iter().flat_map(|reply| reply.value);
        Ok(entries
            .into_iter()
            .zip(usages)
            .filter_map(|(entry, usage)| Some((entry, usage?)))
            .collect())
    }
}
