//! Storage node: fragment store, rebuild, scrub and garbage sweep.

use stripefold_platform::NodePlatform;
use stripefold_protocol::{ClusterConfig, NodeConfig, Result};

/// A running storage node. Dropping it stops the node.
pub struct StorageNode {}

/// Recovers the node's disk and starts serving. The node joins the cluster in the background.
pub async fn start_storage_node(
    _platform: NodePlatform,
    _cluster: ClusterConfig,
    _node: NodeConfig,
) -> Result<StorageNode> {
    todo!()
}
