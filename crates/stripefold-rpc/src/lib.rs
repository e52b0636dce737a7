//! Multiplexed RPC over mutual TLS, and request routing in a cluster.

pub mod pki;

mod authorizer;
mod call_statistics;
mod capabilities;
mod capacity;
mod client;
mod client_connection;
mod clock;
mod cluster;
mod confirmation;
mod congestion;
mod dialer;
mod failed_nodes;
mod frame;
mod handshake;
mod interactive_socket;
mod latency_reports;
mod leader;
mod method_metrics;
mod outage;
mod pacing;
mod pause_detector;
mod peer_certificates;
mod preconnect;
mod quorum;
mod relay;
mod resolver;
mod restricted_request;
mod router;
mod server;
mod server_connection;
mod settings_history;
mod tls;

pub use authorizer::{Authorizer, NamespaceGuard};
pub use call_statistics::{CallStatistics, SlowCall};
pub use capabilities::{Capability, CapabilityTable, SavedCapabilities};
pub use client::RpcClient;
pub use clock::ClusterClock;
pub use cluster::ClusterClient;
pub use congestion::Congestion;
pub use failed_nodes::FailedNodes;
pub use frame::MAX_FRAME_LENGTH;
pub use router::Router;
pub use server::Server;
pub use tls::TlsNetwork;
