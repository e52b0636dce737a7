//! Reachability, link counts and reclamation.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use stripefold_protocol::metadata::{GetInodes, GetShardStatistics, MAX_PAGE_LENGTH};
use stripefold_protocol::{Entry, FileKind, InodeId, Result};

use super::{call_concurrently, list_shards, scan_inodes};
use crate::{Location, SimulatedCluster, SimulatedMount};

/// Lists everything below `root`, parents first.
///
/// # Panics
/// If a directory is reached twice.
pub async fn list_tree(mount: &SimulatedMount, root: InodeId) -> Result<Vec<(Location, Entry)>> {
    Ok(list_levels(mount, root).await?.concat())
}

/// The entries below `root`, by depth.
async fn list_levels(mount: &SimulatedMount, root: InodeId) -> Result<Vec<Vec<(Location, Entry)>>> {
    let (mut levels, mut pending, mut visited) = (Vec::new(), vec![root], BTreeSet::new());
    while !pending.is_empty() {
        let listings = call_concurrently(&pending, |id| mount.list_directory(*id)).await?;
        let mut entries = Vec::new();
        for (directory, listing) in std::mem::take(&mut pending).into_iter().zip(listings) {
            assert!(visited.insert(directory), "[namespace] directory {directory} has two names");
            for listed in listing {
                if listed.entry.kind == FileKind::Directory {
                    pending.push(listed.entry.inode);
                }
                entries.push(((directory, listed.name), listed.entry));
            }
        }
        levels.push(entries);
    }
    Ok(levels)
}

/// Removes everything below `root`.
pub async fn remove_tree(mount: &SimulatedMount, root: InodeId) -> Result<()> {
    for entries in list_levels(mount, root).await?.iter().rev() {
        call_concurrently(entries, |(location, entry)| async move {
            match entry.kind {
                FileKind::Directory => mount.remove_directory(location).await,
                _ => mount.unlink(location).await,
            }
        })
        .await?;
    }
    Ok(())
}

/// Compares the shards' inodes with the reachable names. Holds once background work has finished.
pub async fn check_namespace(
    cluster: &SimulatedCluster,
    mount: &SimulatedMount,
) -> anyhow::Result<()> {
    let mut link_counts = BTreeMap::from([(InodeId::ROOT, 2)]);
    let mut parents = BTreeMap::new();
    for ((directory, _), entry) in list_tree(mount, InodeId::ROOT).await? {
        *link_counts.entry(entry.inode).or_default() += 1;
        if entry.kind == FileKind::Directory {
            *link_counts.entry(entry.inode).or_default() += 1;
            *link_counts.entry(directory).or_default() += 1;
            parents.insert(entry.inode, directory);
        }
    }
    // A listing can return inodes from an image, which a shard stores when they are requested.
    let ids = Vec::from_iter(link_counts.keys().copied());
    let shard_ids = ids.chunk_by(|left, right| left.get_shard() == right.get_shard());
    for batch in shard_ids.flat_map(|ids| ids.chunks(MAX_PAGE_LENGTH)) {
        let (shard, inodes) = (batch[0].get_shard(), batch.to_vec());
        cluster.call_leader(shard, &GetInodes { shard, inodes, cache: Default::default() }).await?;
    }
    for inode in scan_inodes(cluster).await? {
        let expected = link_counts.remove(&inode.id).unwrap_or(0);
        ensure!(inode.link_count == expected, "expected link count {expected} in {inode:x?}");
        let parent = parents.get(&inode.id).unwrap_or(&inode.parent);
        ensure!(inode.parent == *parent, "expected parent {parent} in {inode:x?}");
    }
    ensure!(link_counts.is_empty(), "names refer to missing inodes: {link_counts:x?}");
    Ok(())
}

/// Checks that the shards have purged all unlinked inodes.
pub async fn check_purge(cluster: &SimulatedCluster) -> anyhow::Result<()> {
    let inodes = scan_inodes(cluster).await?;
    let unlinked_count = inodes.iter().filter(|inode| inode.link_count == 0).count();
    tracing::debug!(unlinked_count, "checking the purge");
    ensure!(unlinked_count == 0, "{unlinked_count} unlinked inodes remain");
    Ok(())
}

/// Checks that nothing but the root directory is left.
pub async fn check_reclamation(cluster: &SimulatedCluster) -> anyhow::Result<()> {
    for shard in list_shards(cluster) {
        let statistics = cluster.call_leader(shard, &GetShardStatistics { shard }).await?;
        let counts =
            (statistics.inode_count, statistics.stripe_count, statistics.transaction_count);
        let root_count = u64::from(shard == InodeId::ROOT.get_shard());
        ensure!(counts == (root_count, 0, 0), "shard {shard} has {statistics:?}");
    }
    let audit =
        stripefold_stripes::audit_references(cluster.get_admin(), &Default::default()).await?;
    ensure!(audit.errors.is_empty() && audit.images.is_empty(), "images remain: {audit:?}");
    ensure!(audit.lazy_directories.is_empty() && audit.pending_link_counts.is_empty(), "{audit:?}");
    for status in cluster.get_status().await?.nodes.iter().filter(|status| status.node.is_up) {
        let usage = status.usage;
        ensure!(
            usage.stored_bytes + usage.fragment_count == 0,
            "{} has {usage:?}",
            status.node.name
        );
    }
    Ok(())
}
