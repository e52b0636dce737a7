//! Interfaces to tasks, clocks, randomness, disks and the network.
//!
//! Node and client logic reaches the outside world only through these interfaces, so the same code
//! runs in the seeded simulator. To keep a simulation repeatable, that logic also uses
//! `tokio::select!` only with `biased;` and never iterates a map with a randomly seeded hasher.

mod awaited_socket;
mod backoff;
mod blocking_task;
mod damage_time;
mod deferred;
mod disk;
mod executor;
mod latency;
mod network;
mod polling;
mod runtime;
mod system;
mod thread_start;
mod timers;
mod wakeup_delay;
mod worker;

use std::sync::Arc;

pub use awaited_socket::AwaitedSocket;
pub use backoff::Backoff;
pub use damage_time::{record_damage_time, register_damage_time};
pub use disk::*;
pub use executor::ThreadingOptions;
pub use futures::future::BoxFuture;
pub use latency::DecayingLatency;
pub use network::*;
pub use polling::is_readable;
pub use runtime::*;
pub use system::FATAL_LOG_TARGET;
pub use thread_start::start_thread_with_retries;
pub use wakeup_delay::watch_wakeup_delays;
pub use worker::Worker;

/// The platform of one metadata or storage node.
#[derive(Clone)]
pub struct NodePlatform {
    pub runtime: Runtime,
    pub network: Arc<dyn Network>,
    pub disk: Arc<dyn Disk>,
}
