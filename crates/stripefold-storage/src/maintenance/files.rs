//! Checks the files whose loss a running node would otherwise notice only at its next start.

use std::sync::Arc;
use std::time::Duration;

use stripefold_platform::NodePlatform;
use stripefold_protocol::Error;

use crate::identity::restore_identity;
use crate::node::Node;

const MAX_INTERVAL: Duration = Duration::from_secs(60);

/// Blocks on the disk.
pub async fn check_files(node: Arc<Node>, platform: NodePlatform) {
    loop {
        node.runtime.sleep(node.cluster.get_settings().scrub_interval.min(MAX_INTERVAL)).await;
        restore_identity(&platform, node.cluster.get_config().cluster_id, node.id).await;
        // An open segment stays readable after its deletion, so the scrub does not notice that.
        if let Err(error @ Error::Corrupt(_)) = node.store.segments.check_presence() {
            node.store.index.fail(error);
        }
    }
}
