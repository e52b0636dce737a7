//! What snapshots add to the usage of a quota.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use stripefold_protocol::InodeId;
use stripefold_protocol::image::{ReferenceRow, ScanReferences};
use stripefold_protocol::usage::{QuotaUsage, Usage};

use super::{list_shards, scan_inodes};
use crate::{SimulatedCluster, SimulatedMount, create_location};

async fn scan_references(cluster: &SimulatedCluster) -> anyhow::Result<Vec<ReferenceRow>> {
    let mut rows = Vec::new();
    for (shard, is_for_files) in
        list_shards(cluster).flat_map(|shard| [(shard, false), (shard, true)])
    {
        let mut next = Some(Default::default());
        while let Some(start) = next {
            let page = cluster
                .call_leader(shard, &ScanReferences { shard, is_for_files, start })
                .await?
                .value;
            rows.extend(page.rows);
            next = page.next;
        }
    }
    Ok(rows)
}

/// Recomputes the root directory's [`QuotaUsage`] from the holds, pins and extents.
pub async fn check_snapshot_charges(
    cluster: &SimulatedCluster,
    mount: &SimulatedMount,
) -> anyhow::Result<()> {
    let mut snapshot_images = BTreeSet::new();
    for snapshot in mount.client.get_trees().list_snapshots().await? {
        let root = mount.lookup(&(snapshot.directory, snapshot.get_entry_name()?)).await?;
        let tree = mount
            .client
            .get_trees()
            .find_image_tree(root.context("a snapshot has no entry")?)
            .await?;
        snapshot_images.insert(tree.context("a snapshot has no image")?.image);
    }
    let inodes = scan_inodes(cluster).await?.into_iter();
    let snapshot_inodes =
        BTreeSet::from_iter(inodes.filter(|inode| inode.is_read_only).map(|inode| inode.id));
    let (mut pin_counts, mut holders, mut live_stripes) =
        (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
    for row in scan_references(cluster).await? {
        match row {
            ReferenceRow::Pin(image, _) => *pin_counts.entry(image).or_insert(0) += 1,
            ReferenceRow::Hold(image, stripe) if snapshot_images.contains(&image) => holders
                .entry((stripe.id, u64::from(stripe.length)))
                .or_insert(Vec::new())
                .push(image),
            ReferenceRow::Hold(_, stripe) => _ = live_stripes.insert(stripe.id),
            ReferenceRow::Extent { inode, stripe, .. } if !snapshot_inodes.contains(&inode) => {
                _ = live_stripes.insert(stripe)
            }
            _ => {}
        }
    }
    let mut expected =
        QuotaUsage { total: mount.client.get_usage(InodeId::ROOT).await?, ..Default::default() };
    if let Some(directory) = mount.lookup(&create_location(InodeId::ROOT, ".snapshots")).await? {
        expected.total -= mount.client.get_usage(directory).await? - Usage::ONE_INODE;
    }
    for ((id, length), images) in holders {
        let is_retained = images.iter().all(|image| pin_counts.get(image) == Some(&1))
            && !live_stripes.contains(&id);
        expected.retained_bytes += if is_retained { length } else { 0 };
        expected.held_bytes += if id.is_pack() { 0 } else { length };
    }
    expected.total += Usage::from_bytes(expected.retained_bytes);
    let actual = mount.client.get_quota_usage(InodeId::ROOT).await?;
    ensure!(actual == expected, "the root directory has {actual:?}, expected {expected:?}");
    Ok(())
}
