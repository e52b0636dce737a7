//! Every committed stripe has k + m valid fragments on distinct nodes (I1, I2, I5).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stripefold_erasure::FragmentBlocks;
use stripefold_protocol::storage::ReadFragment;
use stripefold_protocol::*;
use stripefold_stripes::{ReferenceAudit, audit_references};

use super::{list_extents, scan_inodes};
use crate::SimulatedCluster;

/// Per MiB of the stripe: on a slow link, a read can share the rate with an abandoned repair request.
const READ_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct FragmentAudit {
    /// Fragments that the holder of a complete slot lacks or has in a corrupt state.
    pub damaged_fragments: Vec<String>,
    /// Fragments whose slot is incomplete or whose holder did not answer.
    pub unverified_count: usize,
}

/// The stripes of linked files, and those that images hold for their records and files.
async fn list_stripes(cluster: &SimulatedCluster) -> Result<BTreeMap<StripeId, Stripe>> {
    let mut stripes = BTreeMap::new();
    let mut add_stripe = |stripe: Stripe| {
        let previous = stripes.insert(stripe.id, stripe).unwrap_or(stripe);
        assert!(previous == stripe, "[unique ids] {previous:?} and {stripe:?} share an id");
        stripe.validate().unwrap_or_else(|error| panic!("[redundancy] {error}"));
    };
    for inode in scan_inodes(cluster).await?.into_iter().filter(|inode| inode.link_count > 0) {
        let extents = list_extents(cluster, &inode).await?;
        extents.iter().filter_map(Extent::find_stripe).for_each(&mut add_stripe);
    }
    let images = ReferenceAudit::read_images(cluster.get_admin(), &Default::default()).await?;
    for row in images.holds.iterate_rows() {
        add_stripe(row?.1);
    }
    Ok(stripes)
}

/// The files with a stripe that has more fragments on `lost_nodes` than it has parity.
pub async fn list_lost_files(
    cluster: &SimulatedCluster,
    lost_nodes: &BTreeSet<NodeId>,
) -> Result<BTreeSet<InodeId>> {
    let mut stripes = Vec::new();
    for inode in scan_inodes(cluster).await? {
        let extents = list_extents(cluster, &inode).await?;
        stripes.extend(extents.iter().filter_map(|extent| Some((inode.id, extent.find_stripe()?))));
    }
    let map = cluster.get_admin().get_map();
    stripes.retain(|(_, stripe)| {
        let slots = &map.get_placement_group(stripe.group).expect("a placement group").slots;
        let is_lost = |index: &usize| {
            let mut holders =
                [&slots[*index].holder].into_iter().chain(&slots[*index].previous_holders);
            holders.any(|id| lost_nodes.contains(id))
        };
        stripe.iterate_slots().filter(is_lost).count() > usize::from(stripe.parity_count)
    });
    Ok(stripes.into_iter().map(|(inode, _)| inode).collect())
}

/// The check of `fsck`, for a cluster without load.
pub async fn check_references(cluster: &SimulatedCluster) -> anyhow::Result<()> {
    let audit = audit_references(cluster.get_admin(), &Default::default()).await?;
    anyhow::ensure!(audit.errors.is_empty(), "{:?}", audit.errors);
    anyhow::ensure!(audit.unreadable_images.is_empty(), "{:?}", audit.unreadable_images);
    Ok(())
}

async fn verify_fragment(
    cluster: &SimulatedCluster,
    address: &Address,
    stripe: &Stripe,
    fragment_index: u8,
) -> Result<()> {
    let stripe = &stripe.get_stored_stripe();
    let request = ReadFragment::new(*stripe, fragment_index, 0..stripe.get_block_count());
    let rpc = cluster.get_admin().get_rpc();
    let timeout = READ_TIMEOUT * stripe.length.div_ceil(1 << 20);
    let (_, payload) = rpc.call_with_payload(address, &request, Vec::new(), timeout).await?;
    FragmentBlocks::parse_whole(stripe, fragment_index, payload)?.verify()
}

/// Reads every fragment of every linked file and image from its holder. It is safe under load and faults,
/// and fails if the cluster map changed meanwhile.
pub async fn audit_fragments(cluster: &SimulatedCluster) -> anyhow::Result<FragmentAudit> {
    let stripes = list_stripes(cluster).await?;
    let map = cluster.get_admin().get_map();
    let (mut audit, mut failures, mut silent_nodes) =
        (FragmentAudit::default(), Vec::new(), BTreeSet::new());
    for stripe in stripes.values() {
        let group = map.get_placement_group(stripe.group).ok_or(Error::Busy)?;
        let slots: Vec<_> = stripe.iterate_slots().map(|slot| &group.slots[slot]).collect();
        let holders: BTreeSet<_> = slots.iter().map(|slot| slot.holder).collect();
        assert!(holders.len() == slots.len(), "[redundancy] a node holds two slots of {group:?}");
        let mut checks = Vec::new();
        for (index, slot) in slots.into_iter().enumerate() {
            let node = &map.nodes[&slot.holder];
            if !slot.is_complete || !node.is_up || silent_nodes.contains(&node.id) {
                audit.unverified_count += 1;
                continue;
            }
            let check = verify_fragment(cluster, &node.address, stripe, index as u8);
            checks.push(async move { (index, node, check.await) });
        }
        for (index, node, result) in futures::future::join_all(checks).await {
            match result {
                Ok(()) => {}
                Err(error @ (Error::FragmentNotFound | Error::Corrupt(_))) => {
                    let (id, group, name) = (stripe.id, stripe.group, &node.name);
                    let text =
                        format!("fragment {index} of {id} in group {group} on {name}: {error}");
                    failures.push((id, text));
                }
                Err(_) => {
                    silent_nodes.insert(node.id);
                    audit.unverified_count += 1;
                }
            }
        }
    }
    if !failures.is_empty() {
        // A stripe that became garbage during the audit, or a slot that moved, proves nothing.
        let remaining = list_stripes(cluster).await?;
        anyhow::ensure!(cluster.get_status().await?.map_version == map.version, "the map changed");
        let failures = failures.into_iter().filter(|(id, _)| remaining.contains_key(id));
        audit.damaged_fragments = failures.map(|(_, description)| description).collect();
    }
    Ok(audit)
}
