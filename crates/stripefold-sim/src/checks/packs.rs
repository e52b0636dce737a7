//! Staged data reaches packs, no pack stays mostly unreferenced, and cold data is repacked.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use stripefold_protocol::metadata::GetShardStatistics;
use stripefold_protocol::{ExtentData, StripeId};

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
    remove_held_stripes(cluster, &mut packs).await?;
    for (id, (length, referenced_bytes)) in packs {
        ensure!(
            referenced_bytes > length / 2,
            "pack {id} has {referenced_bytes} of {length} bytes"
        );
    }
    Ok(())
}

/// For a cluster without load: no stripe that a move would free takes 10% more space than it needs.
pub async fn check_overhead(cluster: &SimulatedCluster) -> anyhow::Result<()> {
    let mut stripes = BTreeMap::new();
    for inode in scan_inodes(cluster).await?.into_iter().filter(|inode| inode.link_count > 0) {
        for extent in list_extents(cluster, &inode).await? {
            let Some(stripe) = extent.find_stripe() else { continue };
            let (_, byte_count, inodes) =
                stripes.entry(stripe.id).or_insert((stripe, 0, BTreeSet::new()));
            *byte_count += extent.data.get_length();
            inodes.insert(inode.id);
        }
    }
    remove_held_stripes(cluster, &mut stripes).await?;
    let map = cluster.get_admin().get_map();
    let group = map.placement_groups.iter().rfind(|group| group.is_writable);
    let code = group.context("no placement group is writable")?.code;
    for (stripe, byte_count, inodes) in stripes.into_values() {
        let stored_bytes = f64::from(stripe.length) * stripe.get_fragment_count() as f64
            / f64::from(stripe.data_count);
        let needed_bytes = byte_count as f64 * code.get_width() as f64 / f64::from(code.data_count);
        ensure!(
            stored_bytes <= 1.1 * needed_bytes || inodes.len() > 1 && !stripe.id.is_pack(),
            "inodes {inodes:?} use {byte_count} bytes of {stripe:?}"
        );
    }
    Ok(())
}

/// The stripes of an image are neither compacted nor repacked.
async fn remove_held_stripes<V>(
    cluster: &SimulatedCluster,
    stripes: &mut BTreeMap<StripeId, V>,
) -> anyhow::Result<()> {
    let audit =
        stripefold_stripes::audit_references(cluster.get_admin(), &Default::default()).await?;
    for key in audit.holds.iterate_keys() {
        stripes.remove(&key?.1);
    }
    Ok(())
}
