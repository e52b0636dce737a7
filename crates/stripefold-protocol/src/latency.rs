//! The latencies that clients see, from which the controller finds slow nodes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{NodeId, Role, define_request};

pub const MAX_REPORTED_LATENCY_COUNT: usize = 128;

/// Requests that take about equally long on all healthy nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LatencyClass {
    Mutation,
    Query,
    ShortRead,
    ShortWrite,
    /// Bytes from a storage node with a long queue. They show only that the node serves clients.
    Queued,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NodeLatency {
    pub node: NodeId,
    pub class: LatencyClass,
    pub latency: Duration,
    /// The node has asked its clients to send fewer packets, or the client finds the storage tier overloaded.
    pub is_congested: bool,
}

/// The requests that have just completed. Returns the pause before the client collects more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportLatencies(pub Vec<NodeLatency>);
define_request!(580, ReportLatencies => Duration, Role::ANY);
