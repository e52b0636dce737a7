//! The usable space in the cluster status.

use stripefold_protocol::controller::{ClusterStatus, StorageUsage};
use stripefold_protocol::space::sum_usable_bytes;
use stripefold_protocol::{Membership, NodeKind};

/// The threshold of the alert `StripefoldStorageAlmostFull`.
const MIN_AVAILABLE_PERCENT: u128 = 20;

/// Requires `status.nodes`.
pub fn add_space(status: &mut ClusterStatus) {
    let sum_bytes = |get_bytes: fn(&StorageUsage) -> u64| {
        let nodes = status.nodes.iter().map(|entry| (&entry.node, get_bytes(&entry.usage)));
        sum_usable_bytes(nodes.filter(|(node, _)| {
            node.kind == NodeKind::Storage && node.is_up && node.membership == Membership::In
        }))
    };
    let capacity_bytes = sum_bytes(|usage| usage.capacity_bytes);
    let available_bytes = sum_bytes(|usage| usage.available_bytes);
    (status.usage.capacity_bytes, status.usage.available_bytes) = (capacity_bytes, available_bytes);
    let percent = (100 * u128::from(available_bytes)).checked_div(capacity_bytes.into());
    if let Some(percent @ ..MIN_AVAILABLE_PERCENT) = percent {
        status.warnings.push(format!("storage is almost full: {percent}% is available"));
    }
}
