//! Checks the files whose loss a running node would otherwise notice only at its next start.

use std::sync::Arc;
use std::time::Duration;

use stripefold_platform::NodePlatform;
use stripefold_protocol::Error;

use crate::identity::restore_identity;
use crate::node::Node;
use crate::store::check_segment_files;

const MAX_INTERVAL: Duration = Duration::from_secs(60);
const MAX_INDEX_SCRUB_INTERVAL: Duration = Duration::from_secs(3600);

/// Blocks on the disk.
pub async fn check_files(node: Arc<Node>, platform: NodePlatform) {
    let store = &node.store;
    let interval = node.cluster.get_settings().scrub_interval;
    let mut index_scrub_time = node.runtime.now();
    loop {
        node.runtime.sleep(interval.min(MAX_INTERVAL)).await;
        restore_identity(&platform, node.cluster.get_config().cluster_id, node.id).await;
        let mut result = check_segment_files(&store.segments, &store.index);
        if node.runtime.now() >= index_scrub_time {
            index_scrub_time = node.runtime.now() + interval.min(MAX_INDEX_SCRUB_INTERVAL);
            result = result.and_then(|()| store.index.scrub_files());
        }
        if let Err(error @ Error::Corrupt(_)) = result {
            store.index.fail(error);
        }
    }
}
