//! Checks the files whose loss a running node would otherwise notice only at its next start.

use std::sync::Arc;
use std::time::Duration;

use stripefold_platform::{NodePlatform, Worker};
use stripefold_protocol::Error;

use crate::identity::restore_identity;
use crate::node::Node;
use crate::store::{check_segment_lengths, clear_damage_marker};

const MAX_INTERVAL: Duration = Duration::from_secs(60);

/// Blocks on the disk.
pub async fn check_files(node: Arc<Node>, platform: NodePlatform) {
    let store = &node.store;
    if store.has_damage {
        node.wait_until_joined().await;
        let mut worker = Worker::new(&node.runtime, "remove the marker of reported damage");
        worker.retry_until_success(|| clear_damage_marker(&*platform.disk)).await;
    }
    loop {
        node.runtime.sleep(node.cluster.get_settings().scrub_interval.min(MAX_INTERVAL)).await;
        restore_identity(&platform, node.cluster.get_config().cluster_id, node.id).await;
        // An open segment stays readable after its deletion, so the scrub does not notice that.
        let result = (store.segments.check_presence())
            .and_then(|()| check_segment_lengths(&store.segments, &store.index));
        if let Err(error @ Error::Corrupt(_)) = result {
            store.index.fail(error);
        }
    }
}
