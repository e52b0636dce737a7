//! The recent latency of one class of requests, by storage node and by host.
//!
//! The nodes of a host share its CPU and its link, and a client meets few of 400 nodes twice
//! (journal/slow-hosts.md).

use std::time::Duration;

use rustc_hash::FxHashMap;
use stripefold_platform::{DecayingLatency, Instant};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Node, NodeId};

/// A slow node's latency decays, so that the node is tried again.
const HALF_LIFE: Tunable = Tunable::from_secs(10);

#[derive(Default)]
pub struct NodeLatencies {
    nodes: FxHashMap<NodeId, DecayingLatency>,
    hosts: FxHashMap<String, DecayingLatency>,
}

fn get_host(node: &Node) -> &str {
    node.address.rsplit_once(':').map_or(&node.address, |(host, _)| host)
}

impl NodeLatencies {
    pub fn add_sample(&mut self, node: &Node, sample: Duration, now: Instant) {
        let host = match self.hosts.get_mut(get_host(node)) {
            Some(host) => host,
            None => self.hosts.entry(get_host(node).to_owned()).or_default(),
        };
        for latency in [host, self.nodes.entry(node.id).or_default()] {
            latency.update_estimate(HALF_LIFE.get_value(), now, |previous| (previous + sample) / 2);
        }
    }

    /// Zero for a node on a host without samples.
    pub fn get_estimate(&self, node: &Node, now: Instant) -> Duration {
        let latencies = self.nodes.get(&node.id).into_iter().chain(self.hosts.get(get_host(node)));
        let estimates = latencies.map(|latency| latency.get_estimate(HALF_LIFE.get_value(), now));
        estimates.max().unwrap_or_default()
    }
}
