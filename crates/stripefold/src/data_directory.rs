//! Whose a data directory is, and what it is stored on.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use rustix::fs::{major, makedev, minor, statfs};
use stripefold_disk::SystemDisk;
use stripefold_platform::Disk;
use stripefold_protocol::controller::Hardware;
use stripefold_protocol::{Feature, NodeKind};
use stripefold_rpc::ClusterClient;

use crate::status::format_lowercase;

/// tmpfs and ramfs.
const MEMORY_FILE_SYSTEM_TYPES: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// Refuses the directory of a node of the other role, and changes nothing in it.
pub fn check_role(directory: &Path, kind: NodeKind) -> Result<()> {
    let has_role = |kind| {
        let names = match kind {
            NodeKind::Metadata => ["metadata-identity", "cluster-map"],
            NodeKind::Storage => ["storage-identity", "storage-identity-copy"],
        };
        names.iter().any(|name| directory.join(name).exists())
    };
    let other_kind = if kind == NodeKind::Storage { NodeKind::Metadata } else { NodeKind::Storage };
    ensure!(
        has_role(kind) || !has_role(other_kind),
        "data directory {} belongs to a {} node, not to a {} node",
        directory.display(),
        format_lowercase(other_kind),
        format_lowercase(kind)
    );
    Ok(())
}

/// Keeps the previous release from opening `disk` once the cluster can store records that it lacks.
pub async fn record_activation(cluster: ClusterClient, disk: Arc<dyn Disk>) {
    cluster.wait_for_map(|map| map.supports(Feature::FormatMarkers)).await;
    let job = async move { Ok(SystemDisk::record_activation(&*disk).await?) };
    if let Err(error) = cluster.get_runtime().run_on_thread("format-marker", job).await {
        tracing::warn!(%error, "cannot rename the format marker of the data directory");
    }
}

/// Returns `None` without `/proc`.
pub fn describe_hardware(directory: &Path) -> Option<Hardware> {
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let device_id = directory.metadata().ok()?.dev();
    Some(Hardware {
        machine_id: u128::from_str_radix(&boot_id.trim().replace('-', ""), 16).ok()?,
        device_id: find_parent_device(device_id).unwrap_or(device_id),
        is_volatile: MEMORY_FILE_SYSTEM_TYPES.contains(&(statfs(directory).ok()?.f_type as u32)),
    })
}

/// The disk of a partition.
fn find_parent_device(device_id: u64) -> Option<u64> {
    let path = format!("/sys/dev/block/{}:{}", major(device_id), minor(device_id));
    fs::metadata(format!("{path}/partition")).ok()?;
    let number = fs::read_to_string(format!("{path}/../dev")).ok()?;
    let (major, minor) = number.trim().split_once(':')?;
    Some(makedev(major.parse().ok()?, minor.parse().ok()?))
}
