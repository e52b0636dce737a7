//! A leader can keep its quorum without reaching the storage nodes that the controller hears. It
//! cannot read images then, and makes way for a follower.

use std::convert::Infallible;

use futures::future::join_all;
use stripefold_protocol::image::ImageId;
use stripefold_protocol::storage::ProbeStorage;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, NodeKind, Result};

use crate::leader::Leader;

/// The storage nodes are probed once a read has taken this long.
const SLOW_READ_DURATION: Tunable = Tunable::from_secs(1);
const PROBE_TIMEOUT: Tunable = Tunable::from_secs(1);
/// Every stripe is readable without this many nodes.
const MIN_PARITY_COUNT: usize = 2;

impl Leader {
    /// Runs `read`, which reads `image`.
    pub async fn read_image<T>(
        &self,
        image: ImageId,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let result = tokio::select! {
            biased;
            result = read => result,
            never = self.watch_storage_nodes() => match never {},
        };
        if let Err(error) = &result {
            tracing::warn!(%image, %error, "cannot read a directory of an image");
            self.probe_storage_nodes().await;
        }
        result.map_err(|error| Error::Unavailable(format!("cannot read image {image}: {error}")))
    }

    async fn watch_storage_nodes(&self) -> Infallible {
        loop {
            self.runtime.sleep(SLOW_READ_DURATION.get_value()).await;
            self.probe_storage_nodes().await;
        }
    }

    async fn probe_storage_nodes(&self) {
        let Ok(_probing) = self.garbage.storage_probe_lock.try_lock() else { return };
        let (map, rpc, start) =
            (self.cluster.get_map(), self.cluster.get_rpc(), self.runtime.now());
        let (mut probes, mut down_count) = (Vec::new(), 0);
        for node in map.nodes.values() {
            match (node.kind, node.is_up) {
                (NodeKind::Storage, true) => probes.push(async move {
                    rpc.call(&node.address, &ProbeStorage, PROBE_TIMEOUT.get_value()).await.is_err()
                        && !rpc.has_received_since(&node.address, start)
                }),
                (NodeKind::Storage, false) => down_count += 1,
                _ => {}
            }
        }
        let silent_count =
            join_all(probes).await.into_iter().filter(|is_silent| *is_silent).count();
        if silent_count > 0 && silent_count + down_count > MIN_PARITY_COUNT {
            let result = self.group.transfer_to_any_follower();
            tracing::warn!(shard = %self.shard, silent_count, ?result, "too few storage nodes answer; transferring leadership");
        }
        // Limits the probes of concurrent reads.
        self.runtime.sleep_until(start + PROBE_TIMEOUT.get_value()).await;
    }
}
