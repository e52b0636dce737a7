//! The usable space in the cluster status.

use stripefold_protocol::controller::{ClusterStatus, StorageUsage};
use stripefold_protocol::space::sum_usable_bytes;
use stripefold_protocol::{ClusterMap, Membership, NodeKind};

use super::observations::Observations;

/// The threshold of the alerts for almost full disks.
const MIN_AVAILABLE_PERCENT: u128 = 20;

/// Requires `status.nodes`.
pub fn add_space(status: &mut ClusterStatus, map: &ClusterMap, observations: &Observations) {
    let sum_bytes = |get_bytes: fn(&StorageUsage) -> u64| {
        let nodes = status.nodes.iter().map(|entry| (&entry.node, get_bytes(&entry.usage)));
        sum_usable_bytes(
            map.get_writable_code(),
            nodes.filter(|(node, _)| {
                node.kind == NodeKind::Storage && node.is_up && node.membership == Membership::In
            }),
        )
    };
    let capacity_bytes = sum_bytes(|usage| usage.capacity_bytes);
    let available_bytes = sum_bytes(|usage| usage.available_bytes);
    (status.usage.capacity_bytes, status.usage.available_bytes) = (capacity_bytes, available_bytes);
    status.warnings.extend(describe_shortage("storage", available_bytes, capacity_bytes));
    for node in status.nodes.iter().map(|entry| &entry.node).filter(|node| node.is_up) {
        if let Some(space) = observations.get(node.id).and_then(|seen| seen.metadata_space) {
            let subject = format!("the disk of metadata node {:?}", node.name);
            let warning = describe_shortage(&subject, space.available_bytes, space.capacity_bytes);
            status.warnings.extend(warning);
        }
    }
}

fn describe_shortage(subject: &str, available_bytes: u64, capacity_bytes: u64) -> Option<String> {
    let percent = (100 * u128::from(available_bytes)).checked_div(capacity_bytes.into())?;
    (percent < MIN_AVAILABLE_PERCENT)
        .then(|| format!("{subject} is almost full: {percent}% is available"))
}
