//! Recursive usage.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use stripefold_protocol::usage::Usage;
use stripefold_protocol::{FileKind, InodeId};

use super::snapshot_charges::check_snapshot_charges;
use super::{call_concurrently, list_tree, scan_inodes};
use crate::{SimulatedCluster, SimulatedMount};

/// Compares each directory's usage with the names below it. Holds once background work has finished.
pub async fn check_usage(cluster: &SimulatedCluster, mount: &SimulatedMount) -> anyhow::Result<()> {
    let entries = list_tree(mount, InodeId::ROOT).await?;
    let mut totals = BTreeMap::new();
    for inode in scan_inodes(cluster).await? {
        totals.insert(inode.id, Usage { bytes: inode.allocated_bytes, inode_count: 1 });
    }
    let mut directories = vec![InodeId::ROOT];
    for ((directory, name), entry) in entries.into_iter().rev() {
        let usage = *totals.get(&entry.inode).with_context(|| format!("{name:?} has no inode"))?;
        *totals.entry(directory).or_default() += usage;
        directories.extend((entry.kind == FileKind::Directory).then_some(entry.inode));
    }
    let usages = call_concurrently(&directories, |id| mount.client.get_usage(*id)).await?;
    for (directory, actual) in directories.iter().zip(usages) {
        let expected = totals[directory];
        ensure!(actual == expected, "directory {directory} has {actual:?}, expected {expected:?}");
    }
    check_snapshot_charges(cluster, mount).await
}
