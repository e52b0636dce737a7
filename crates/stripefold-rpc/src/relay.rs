//! Reaches a metadata node through another one while only the direct link is broken.
//!
//! A leader that still has its quorum is not replaced, so without a relay the clients and nodes
//! behind that link would get no service.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_platform::Instant;
use stripefold_protocol::{
    Address, Error, NodeId, NodeKind, Peer, Request, Result, Role, define_request,
};

use crate::client_connection::PING_DELAY;
use crate::leader::MAX_PROBE_INTERVAL;
use crate::{ClusterClient, Router};

/// After this time the direct link is tried again.
const RELAY_DURATION: Duration = Duration::from_secs(10);
/// A long search asks the same follower only every few probes.
const MAX_REPORT_GAP: Duration = MAX_PROBE_INTERVAL.saturating_mul(5);
/// Longer than the silence of a node that is only congested.
const CONGESTED_RELAY_DELAY: Duration = Duration::from_secs(4);
/// Longer than any long poll.
const DELEGATION_TIMEOUT: Duration = Duration::from_secs(30);

/// Asks a metadata node to forward a request. Returns the encoded result.
#[derive(Serialize, Deserialize)]
pub(crate) struct Relay {
    target: NodeId,
    method: u16,
    message: Bytes,
}
define_request!(400, Relay => Bytes, Role::ANY);

/// A request of `peer`, whom the forwarding node has authenticated. It has only `peer`'s rights.
#[derive(Serialize, Deserialize)]
struct Delegate {
    peer: Peer,
    method: u16,
    message: Bytes,
}
define_request!(401, Delegate => Bytes, Role::NODE);

/// Consecutive reports that an unreachable node is a leader.
struct Reports {
    first_time: Instant,
    last_time: Instant,
    /// The relay and the end of its use.
    relay: Option<(NodeId, Instant)>,
}

#[derive(Default)]
pub(crate) struct Relays(BTreeMap<NodeId, Reports>);

impl ClusterClient {
    /// Calls a metadata node, through its relay if it has one.
    pub async fn call_node<R: Request>(
        &self,
        node: NodeId,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response> {
        let Some(relay) = self.find_relay(node) else {
            return self.get_rpc().call(&self.get_address(node)?, request, timeout).await;
        };
        let message = self.get_rpc().encode_request(request, Vec::new())?.into_message();
        let request = Relay { target: node, method: R::METHOD, message };
        let result = self.get_rpc().call(&self.get_address(relay)?, &request, timeout).await;
        // The next follower that names `node` takes over. A new wait could end at the same one again.
        if let Err(Error::Unreachable(_)) = result
            && let Some(reports) = self.state.relays.lock().0.get_mut(&node)
        {
            reports.relay.take_if(|(current_relay, _)| *current_relay == relay);
        }
        self.get_rpc().decode_response::<R>(&result?)
    }

    /// Like [`crate::RpcClient::is_suspected`], for the route that [`Self::call_node`] takes.
    pub fn is_node_suspected(&self, node: NodeId) -> bool {
        let first_hop = self.find_relay(node).unwrap_or(node);
        self.get_address(first_hop).is_ok_and(|address| self.get_rpc().is_suspected(&address))
    }

    /// True if the last response of `node` has announced a [delay](crate::Congestion).
    pub(crate) fn is_node_congested(&self, node: NodeId) -> bool {
        self.get_address(node).is_ok_and(|address| self.get_rpc().is_congested(&address))
    }

    pub(crate) fn find_relay(&self, node: NodeId) -> Option<NodeId> {
        let (relay, end_time) = self.state.relays.lock().0.get(&node)?.relay?;
        (self.get_runtime().now() < end_time).then_some(relay)
    }

    /// Makes `follower` the relay to `leader` once followers have named that suspected node for
    /// longer than they would name a dead one.
    pub(crate) fn report_unreachable_leader(&self, leader: NodeId, follower: NodeId) {
        let (now, min_duration) =
            (self.get_runtime().now(), 2 * self.get_settings().election_timeout);
        let mut relays = self.state.relays.lock();
        let first_report = || Reports { first_time: now, last_time: now, relay: None };
        let reports = relays.0.entry(leader).or_insert_with(first_report);
        // A link that is still broken when its relay ends gets a new one at once.
        let last_evidence = reports.relay.map_or(reports.last_time, |(_, end_time)| end_time);
        if now - last_evidence > min_duration.max(MAX_REPORT_GAP) {
            *reports = first_report();
        }
        reports.last_time = now;
        // A congested leader is slow on every route, and a relay would triple the packets.
        let is_congested = self.is_node_congested(leader) || self.is_node_congested(follower);
        let min_duration =
            if is_congested { min_duration.max(CONGESTED_RELAY_DELAY) } else { min_duration };
        if now - reports.first_time >= min_duration && follower != leader {
            reports.relay = Some((follower, now + RELAY_DURATION));
        }
    }

    /// Lets the routes that `router` has so far be called through other metadata nodes.
    pub fn add_relay_routes(&self, router: &mut Router) {
        let (routes, runtime) = (router.clone(), self.get_runtime().clone());
        // The target does not learn the version of the original sender.
        let rules = routes.clone();
        router.require_version(move |relay: Relay| {
            rules.get_min_version(relay.method, &relay.message)
        });
        router.route(move |_, Delegate { peer, method, message }| {
            let response =
                routes.start_request(&runtime, peer, u16::MAX, method, &message, Bytes::new());
            async move { Ok(response?.await.into_message()) }
        });
        let cluster = self.clone();
        router.route(move |peer, request| cluster.clone().forward_request(peer, request));
    }

    async fn forward_request(self, peer: Peer, request: Relay) -> Result<Bytes> {
        let Relay { target, method, message } = request;
        let (address, rpc) = (self.get_address(target)?, self.get_rpc());
        let request = Delegate { peer, method, message };
        let detect_silence = async {
            while !rpc.is_suspected(&address) {
                self.get_runtime().sleep(PING_DELAY).await;
            }
        };
        tokio::select! {
            biased;
            result = rpc.call(&address, &request, DELEGATION_TIMEOUT) => result,
            () = detect_silence => Err(Error::Unreachable(format!("node {target} is silent"))),
        }
    }

    pub(crate) fn get_address(&self, node: NodeId) -> Result<Address> {
        let map = self.get_map();
        match map.nodes.get(&node).filter(|node| node.kind == NodeKind::Metadata) {
            Some(node) => Ok(node.address.clone()),
            None => {
                self.require_map_version(map.version + 1);
                Err(Error::Unreachable(format!("metadata node {node} is not in the cluster map")))
            }
        }
    }
}
