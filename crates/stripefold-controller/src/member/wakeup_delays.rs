//! Tells the controller how late the machine wakes this node's threads.

use std::convert::Infallible;

use stripefold_platform::watch_wakeup_delays;
use stripefold_protocol::{Feature, NodeId, RaftGroupId};
use stripefold_rpc::ClusterClient;

use crate::messages::{PROBE_TIMEOUT, ReportWakeupDelay};

pub async fn report_wakeup_delays(cluster: &ClusterClient, node: NodeId) -> Infallible {
    let runtime = cluster.get_runtime();
    let mut receiver = watch_wakeup_delays(runtime);
    while receiver.changed().await.is_ok() {
        let delay = *receiver.borrow_and_update();
        metrics::gauge!("stripefold_metadata_wakeup_delay_seconds").set(delay);
        if cluster.get_map().supports(Feature::WakeupDelays) {
            let (report, deadline) =
                (ReportWakeupDelay { node, delay }, runtime.now() + PROBE_TIMEOUT);
            cluster.call_leader(RaftGroupId::CONTROLLER, &report, deadline).await.ok();
        }
    }
    std::future::pending().await
}
