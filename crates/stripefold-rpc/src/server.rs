//! Accepts and authenticates connections.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use metrics::{counter, gauge};
use stripefold_platform::{IncomingConnection, Listener, Network, Runtime, Task, Worker};
use stripefold_protocol::{ClusterId, Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use crate::handshake::{Greeting, HANDSHAKE_TIMEOUT, create_timeout_error, exchange_greetings};
use crate::pause_detector::PauseDetector;
use crate::server_connection::{RequestBudget, serve_connection};
use crate::{ClusterClient, Congestion, Router};

const MAX_CONNECTION_COUNT: usize = 32_768;
const LISTEN_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Dropping it closes the listener and its connections.
pub struct Server {
    revoked_certificates: watch::Sender<Vec<u64>>,
    _accept_task: Task,
}

pub(crate) struct ServerState {
    pub runtime: Runtime,
    pub router: Router,
    pub budget: RequestBudget,
    pub congestion: Arc<Congestion>,
    pub pause_detector: PauseDetector,
    /// Closed when the [`Server`] is dropped.
    pub revoked_certificates: watch::Receiver<Vec<u64>>,
    greeting: Arc<Greeting>,
}

impl Server {
    /// Starts a server that no cluster map governs.
    pub async fn start(
        runtime: Runtime,
        network: Arc<dyn Network>,
        cluster_id: ClusterId,
        listen_address: &str,
        router: Router,
    ) -> Result<Self> {
        let listener = listen(&runtime, &*network, listen_address).await?;
        let (sender, state) =
            ServerState::create(&runtime, Greeting::new(cluster_id), router, Arc::default());
        let _accept_task = runtime.spawn_scoped(accept_connections(state, listener));
        Ok(Self { revoked_certificates: sender, _accept_task })
    }

    /// Starts a server that enforces the revocations in the map of `cluster`. It listens at once,
    /// but accepts connections only when that map has `min_map_version`.
    pub async fn start_in_cluster(
        cluster: &ClusterClient,
        network: &dyn Network,
        listen_address: &str,
        router: Router,
        min_map_version: u64,
    ) -> Result<Self> {
        let runtime = cluster.get_runtime();
        let listener = listen(runtime, network, listen_address).await?;
        let congestion = cluster.get_rpc().get_congestion().clone();
        let (sender, state) = ServerState::create(
            runtime,
            cluster.get_rpc().get_dialer().greeting.clone(),
            router,
            congestion,
        );
        let (cluster, revoked_certificates) = (cluster.clone(), sender.clone());
        let _accept_task = runtime.spawn_scoped(async move {
            cluster.wait_for_map(|map| map.version >= min_map_version).await;
            let mut revoked_ids = cluster.get_revoked_certificates().subscribe();
            let follow_map = async {
                loop {
                    publish_revocations(&sender, &revoked_ids.borrow_and_update());
                    revoked_ids.changed().await.expect("`cluster` owns the sender");
                }
            };
            tokio::select! {
                biased;
                () = follow_map => {}
                () = accept_connections(state, listener) => {}
            }
        });
        Ok(Self { revoked_certificates, _accept_task })
    }

    /// Closes the connections of these certificates and refuses new ones.
    pub fn set_revoked_certificates(&self, certificate_ids: &[u64]) {
        publish_revocations(&self.revoked_certificates, certificate_ids);
    }
}

impl ServerState {
    fn create(
        runtime: &Runtime,
        greeting: Arc<Greeting>,
        router: Router,
        congestion: Arc<Congestion>,
    ) -> (watch::Sender<Vec<u64>>, Arc<Self>) {
        let (sender, revoked_certificates) = watch::channel(Vec::new());
        let (runtime, budget) = (runtime.clone(), RequestBudget::create_for_server());
        (
            sender,
            Arc::new(Self {
                runtime,
                router,
                budget,
                congestion,
                pause_detector: PauseDetector::default(),
                revoked_certificates,
                greeting,
            }),
        )
    }
}

fn publish_revocations(sender: &watch::Sender<Vec<u64>>, certificate_ids: &[u64]) {
    if *sender.borrow() != certificate_ids {
        sender.send_replace(certificate_ids.to_vec());
    }
}

/// Waits briefly for the address, because a predecessor releases it asynchronously.
async fn listen(
    runtime: &Runtime,
    network: &dyn Network,
    address: &str,
) -> Result<Box<dyn Listener>> {
    let deadline = runtime.now() + LISTEN_TIMEOUT;
    loop {
        match network.listen(address).await {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && runtime.now() < deadline => {
                runtime.sleep(RETRY_DELAY).await;
            }
            result => {
                let describe = |error| format!("cannot listen on {address}: {error}");
                return result.map_err(|error| Error::Unavailable(describe(error)));
            }
        }
    }
}

async fn accept_connections(state: Arc<ServerState>, mut listener: Box<dyn Listener>) {
    let server = state.clone();
    let detect_pauses = async move { server.pause_detector.detect_pauses(&server.runtime).await };
    let _pause_task = state.runtime.spawn_scoped(detect_pauses);
    let connection_slots = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    let mut worker = Worker::new(&state.runtime, "accept a connection");
    while let Ok(permit) = connection_slots.clone().acquire_owned().await {
        let result = listener.accept().await.map_err(|error| Error::Unreachable(error.to_string()));
        if let Some(incoming) = worker.finish_attempt(result).await {
            state.runtime.spawn(run_connection(state.clone(), incoming, permit));
        }
    }
}

async fn run_connection(
    state: Arc<ServerState>,
    incoming: IncomingConnection,
    _permit: OwnedSemaphorePermit,
) {
    let IncomingConnection { remote_address, handshake } = incoming;
    let handshake = async {
        let mut connection = handshake.await?;
        let certificate_id = connection.peer.certificate_id;
        let is_revoked = state.revoked_certificates.borrow().contains(&certificate_id);
        let peer_version = exchange_greetings(&mut connection, &state.greeting, is_revoked).await?;
        Ok((connection, peer_version))
    };
    let result = state.runtime.run_with_timeout(HANDSHAKE_TIMEOUT, handshake).await;
    let error = match result.unwrap_or_else(|_| Err(create_timeout_error())) {
        Ok((connection, peer_version)) => {
            let open_connections = gauge!("stripefold_rpc_server_connections");
            open_connections.increment(1);
            let error = serve_connection(&state, connection, peer_version).await;
            open_connections.decrement(1);
            error
        }
        Err(error) => error,
    };
    if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::TimedOut) {
        counter!("stripefold_rpc_server_rejected_connections_total").increment(1);
        tracing::warn!(remote_address, reason = error.to_string(), "rejected a connection");
    } else {
        tracing::debug!(remote_address, reason = error.to_string(), "connection closed");
    }
}
