//! Staged data reaches packs, no pack stays mostly unreferenced, and cold data is repacked.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use stripefold_protocol::metadata::GetShardStatistics;
use stripefold_protocol::{InodeId, Stripe};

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
    let inodes = scan_inodes(cluster).await?;
    for inode in inodes.iter().filter(|inode| inode.link_count > 0 && inode.extents.is_none()) {
        let extents = list_extents(cluster, inode).await?;
        let is_packed = extents.iter().all(|extent| extent.find_stripe().is_some());
        ensure!(is_packed, "inode {} has a staged extent", inode.id);
    }
    for StripeUsage { stripe, byte_count, inodes, .. } in list_stripe_usage(cluster).await? {
        let (id, length) = (stripe.id, stripe.length);
        ensure!(
            !id.is_pack() || byte_count > u64::from(length) / 2,
            "pack {id} has {byte_count} of {length} bytes, in inodes {inodes:?}"
        );
    }
    Ok(())
}

/// For a cluster without load: no stripe that a move would free takes 10% more space than it needs.
pub async fn check_overhead(cluster: &SimulatedCluster) -> anyhow::Result<()> {
    let stripes = list_stripe_usage(cluster).await?;
    let map = cluster.get_admin().get_map();
    let group = map.placement_groups.iter().rfind(|group| group.is_writable);
    let code = group.context("no placement group is writable")?.code;
    for StripeUsage { stripe, byte_count, inodes, .. } in stripes {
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

struct StripeUsage {
    stripe: Stripe,
    /// Includes the bytes of removed files, which a mount can keep open.
    byte_count: u64,
    inodes: BTreeSet<InodeId>,
    has_linked_file: bool,
}

/// The stripes of linked files, except those of images, which are neither compacted nor repacked.
async fn list_stripe_usage(cluster: &SimulatedCluster) -> anyhow::Result<Vec<StripeUsage>> {
    let mut stripes = BTreeMap::new();
    for inode in scan_inodes(cluster).await? {
        for extent in list_extents(cluster, &inode).await? {
            let Some(stripe) = extent.find_stripe() else { continue };
            let usage = stripes.entry(stripe.id).or_insert(StripeUsage {
                stripe,
                byte_count: 0,
                inodes: BTreeSet::new(),
                has_linked_file: false,
            });
            usage.byte_count += extent.data.get_length();
            usage.inodes.insert(inode.id);
            usage.has_linked_file |= inode.link_count > 0;
        }
    }
    let audit =
        stripefold_stripes::audit_references(cluster.get_admin(), &Default::default()).await?;
    for key in audit.holds.iterate_keys() {
        stripes.remove(&key?.1);
    }
    Ok(stripes.into_values().filter(|usage| usage.has_linked_file).collect())
}
