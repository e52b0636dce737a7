//! Checks of a node's data directory before the node opens it.

use std::path::Path;

use anyhow::{Result, ensure};
use stripefold_protocol::NodeKind;

use crate::status::format_lowercase;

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
