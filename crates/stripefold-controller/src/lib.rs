//! Cluster membership, failure detection and placement.
#![allow(unused_variables)]

use std::collections::BTreeMap;
use std::marker::PhantomData;

use stripefold_platform::NodePlatform;
use stripefold_protocol::{ClusterConfig, NodeConfig, NodeId, Result, ShardId};
use stripefold_raft::{Group, StateMachine};
use stripefold_rpc::{ClusterClient, Router};
use tokio::sync::watch;

/// Everything of a metadata node except the shard logic `S`.
pub struct Member<S>(PhantomData<fn() -> S>);

impl<S> Clone for Member<S> {
    fn clone(&self) -> Self {
        todo!()
    }
}

impl<S: StateMachine> Member<S> {
    /// Returns once the node listens. Founding or joining continues in the background.
    pub async fn start(
        platform: NodePlatform,
        cluster: ClusterConfig,
        node: NodeConfig,
        add_routes: impl FnOnce(&Self, &mut Router),
    ) -> Result<Self> {
        todo!()
    }
    pub fn get_cluster(&self) -> &ClusterClient {
        todo!()
    }
    /// Fails with `NotLeader` if the shard has no replica on this node.
    pub fn get_shard(&self, shard: ShardId) -> Result<Group<S>> {
        todo!()
    }
    pub fn watch_shards(&self) -> watch::Receiver<BTreeMap<ShardId, Group<S>>> {
        todo!()
    }
    /// Changes when the node sets aside a rolled-back or corrupt disk.
    pub fn get_node_id(&self) -> NodeId {
        todo!()
    }
}
