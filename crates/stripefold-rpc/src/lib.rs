//! Multiplexed RPC over mutual TLS, and request routing in a cluster.
#![allow(unused_variables, clippy::extra_unused_type_parameters)]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stripefold_platform::{Instant, Network, Runtime};
use stripefold_protocol::*;
use tokio::sync::watch;

/// The limit of one encoded message plus its payload.
pub const MAX_FRAME_LENGTH: usize = 16 << 20;

/// Connections open lazily. Calls are sent in the order of their first poll. Dropping a call is
/// safe. A closed connection fails its calls at once with `Unreachable`.
#[derive(Clone)]
pub struct RpcClient;

impl RpcClient {
    pub fn new(runtime: Runtime, network: Arc<dyn Network>, cluster_id: ClusterId) -> Self {
        todo!()
    }
    pub async fn call<R: Request>(
        &self,
        address: &Address,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response> {
        todo!()
    }
    pub async fn call_with_payload<R: Request>(
        &self,
        address: &Address,
        request: &R,
        payload: Vec<Bytes>,
        timeout: Duration,
    ) -> Result<(R::Response, Bytes)> {
        todo!()
    }
    /// True while `address` refuses connections or leaves a ping unanswered.
    pub fn is_suspected(&self, address: &Address) -> bool {
        todo!()
    }
}

/// A handler's first poll runs on the connection's task, in arrival order. A started handler runs
/// to completion even if the caller leaves.
#[derive(Default)]
pub struct Router;

impl Router {
    pub fn new() -> Self {
        Self
    }
    /// Call as `router.route(move |peer, request: Lookup| async move { .. })`.
    pub fn route<R: Request, F>(&mut self, handler: impl Fn(Peer, R) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<R::Response>> + Send + 'static,
    {
        todo!()
    }
    pub fn route_with_payload<R: Request, F>(
        &mut self,
        handler: impl Fn(Peer, R, Bytes) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<(R::Response, Vec<Bytes>)>> + Send + 'static,
    {
        todo!()
    }
}

/// Dropping it closes the listener and its connections.
pub struct Server;

impl Server {
    pub async fn start(
        runtime: Runtime,
        network: Arc<dyn Network>,
        cluster_id: ClusterId,
        listen_address: &str,
        router: Router,
    ) -> Result<Self> {
        todo!()
    }
    pub fn set_revoked_certificates(&self, certificate_ids: &[u64]) {
        todo!()
    }
}

#[derive(Clone)]
pub struct ClusterClient;

impl ClusterClient {
    pub fn new(runtime: Runtime, network: Arc<dyn Network>, config: ClusterConfig) -> Self {
        todo!()
    }
    pub fn get_runtime(&self) -> &Runtime {
        todo!()
    }
    pub fn get_rpc(&self) -> &RpcClient {
        todo!()
    }
    pub fn get_config(&self) -> &ClusterConfig {
        todo!()
    }
    pub fn get_settings(&self) -> &Settings {
        todo!()
    }
    pub fn get_map(&self) -> Arc<ClusterMap> {
        todo!()
    }
    pub fn watch_map(&self) -> watch::Receiver<Arc<ClusterMap>> {
        todo!()
    }
    /// Has no timeout.
    pub async fn wait_for_map_version(&self, version: u64) -> Arc<ClusterMap> {
        todo!()
    }
    /// Ignored unless `map` is newer.
    pub fn install_map(&self, map: impl Into<Arc<ClusterMap>>) {
        todo!()
    }
    /// Ignored unless `group` is newer.
    pub fn update_placement_group(&self, group: PlacementGroup) {
        todo!()
    }
    pub fn get_leader_hint(&self, group: RaftGroupId) -> Option<NodeId> {
        todo!()
    }
    pub fn note_leader(&self, group: RaftGroupId, leader: NodeId) {
        todo!()
    }
    /// Repeats `request` on transient errors until `deadline`, then returns the last one.
    pub async fn call_leader<R: Request>(
        &self,
        group: impl Into<RaftGroupId>,
        request: &R,
        deadline: Instant,
    ) -> Result<R::Response> {
        todo!()
    }
}
