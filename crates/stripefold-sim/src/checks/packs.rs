//! Staged data reaches packs, and no pack stays mostly unreferenced.

use std::collections::BTreeMap;

use anyhow::ensure;
use stripefold_protocol::ExtentData;
use stripefold_protocol::metadata::GetShardStatistics;

use super::{list_extents, list_shards, scan_inodes};
use crate::SimulatedCluster;

/// Checks that no shard waits to pack anything.
pub async fn check_staging(cluster: &SimulatedCluster) -> anyhow::Result<()> {
    for shard in list_shards(cluster) {
        let statistics = cluster.call_leader(shard, &GetShardStatistics { shard }).await?;
        ensure!(statistics.staged_window_count == 0, "shard {shard} has {statistics:?}");
    }
    Ok(())
}

/// For a cluster without load.
pub async fn check_packs(cluster: &SimulatedCluster) -> anyhow::Result<()> {
    check_staging(cluster).await?;
    let mut packs = BTreeMap::new();
    for inode in scan_inodes(cluster).await?.into_iter().filter(|inode| inode.link_count > 0) {
        for extent in list_extents(cluster, &inode).await? {
            match extent.data {
                ExtentData::Stripe { stripe, length, .. } if stripe.id.is_pack() => {
                    packs.entry(stripe.id).or_insert((stripe.length, 0)).1 += length;
                }
                ExtentData::Stripe { .. } => {}
                ExtentData::Inline(_) => {
                    ensure!(inode.extents.is_some(), "inode {} has a staged extent", inode.id);
                }
            }
        }
    }
    // An image's packs are not compacted.
    let audit =
        stripefold_stripes::audit_references(cluster.get_admin(), &Default::default()).await?;
    for key in audit.holds.iterate_keys() {
        packs.remove(&key?.1);
    }
    for (id, (length, referenced_bytes)) in packs {
        ensure!(
            referenced_bytes > length / 2,
            "pack {id} has {referenced_bytes} of {length} bytes"
        );
    }
    Ok(())
}
