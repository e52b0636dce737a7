//! A metadata node: a cluster member that runs a [`Leader`] for each shard that it leads.

use stripefold_controller::Member;
use stripefold_platform::{NodePlatform, Task};
use stripefold_protocol::{ClusterConfig, NodeConfig, Result};
use stripefold_rpc::ClusterClient;
use stripefold_shard::ShardState;

use crate::routes::add_routes;
use crate::shards::Shards;
use crate::slew_file::{maintain_slew_file, read_slew_record};

/// Serves requests until the process ends.
pub struct MetadataNode {
    member: Member<ShardState>,
    _tasks: [Task; 5],
}

impl MetadataNode {
    pub fn get_cluster(&self) -> &ClusterClient {
        self.member.get_cluster()
    }

    /// Call before the process exits, so that its shards need no election timeout.
    pub async fn hand_over_leadership(&self) {
        self.member.hand_over_leadership().await;
    }
}

pub async fn start_metadata_node(
    platform: NodePlatform,
    cluster: ClusterConfig,
    node: NodeConfig,
) -> Result<MetadataNode> {
    let (mut shards, stored_slew) = (None, read_slew_record(&platform).await);
    let member = Member::start(platform.clone(), cluster, node, |member, router| {
        let shards = shards.insert(Shards::new(member));
        *shards.resources.clock.stored_slew.lock() = stored_slew;
        add_routes(shards, router);
    })
    .await?;
    let shards = shards.expect("a started member has added its routes");
    let runtime = platform.runtime.clone();
    let tasks = [
        runtime.spawn_scoped(shards.resources.clock.cluster_clock.clone().maintain_time()),
        runtime.spawn_scoped(maintain_slew_file(platform.clone(), shards.resources.clock.clone())),
        runtime.spawn_scoped(shards.clone().supervise_shards()),
        runtime.spawn_scoped(shards.clone().monitor_space()),
        runtime.spawn_scoped(shards.monitor_node(platform)),
    ];
    Ok(MetadataNode { member, _tasks: tasks })
}
