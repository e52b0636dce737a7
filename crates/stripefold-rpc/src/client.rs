//! Calls to addresses, over one connection per address.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use stripefold_platform::{Instant, Network, Runtime};
use stripefold_protocol::{Address, ClusterId, Error, Request, Result, Scope, decode};

use crate::call_statistics::{CallStatistics, CallTimer};
use crate::client_connection::{ClientConnection, PING_DELAY, PendingCall};
use crate::dialer::Dialer;
use crate::frame::OutgoingFrame;
use crate::handshake::{Greeting, OwnCertificateRevoked};
use crate::method_metrics::MethodMetrics;
use crate::{CapabilityTable, Congestion};

/// Connections open lazily. Calls to one address are sent in the order of their first poll.
/// Dropping a call is safe. A closed connection fails its calls at once with `Unreachable`, and a
/// full send queue refuses a call with `Busy`.
#[derive(Clone)]
pub struct RpcClient(Arc<ClientState>);

struct ClientState {
    dialer: Arc<Dialer>,
    connections: RwLock<FxHashMap<Address, Arc<ClientConnection>>>,
    metrics: RwLock<FxHashMap<u16, Arc<MethodMetrics>>>,
    statistics: CallStatistics,
}

impl Drop for ClientState {
    fn drop(&mut self) {
        self.connections
            .get_mut()
            .values()
            .for_each(|connection| connection.retire("connection is unused"));
    }
}

impl RpcClient {
    pub fn new(runtime: Runtime, network: Arc<dyn Network>, cluster_id: ClusterId) -> Self {
        let (revoked_certificates, is_own_certificate_revoked, connections) = Default::default();
        Self::from_dialer(Arc::new(Dialer {
            runtime,
            capabilities: network.get_scope().needs_capabilities().then(Default::default),
            network,
            greeting: Greeting::new(cluster_id),
            congestion: Arc::default(),
            revoked_certificates,
            is_own_certificate_revoked,
            connections,
        }))
    }

    /// Returns a client with connections of its own, which shares this client's revocations.
    pub fn create_sibling(&self) -> Self {
        Self::from_dialer(self.0.dialer.clone())
    }

    fn from_dialer(dialer: Arc<Dialer>) -> Self {
        Self(Arc::new(ClientState {
            dialer,
            connections: RwLock::default(),
            metrics: RwLock::default(),
            statistics: CallStatistics::default(),
        }))
    }

    pub async fn call<R: Request>(
        &self,
        address: &Address,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response> {
        Ok(self.call_with_payload(address, request, Vec::new(), timeout).await?.0)
    }

    pub async fn call_with_payload<R: Request>(
        &self,
        address: &Address,
        request: &R,
        payload: Vec<Bytes>,
        timeout: Duration,
    ) -> Result<(R::Response, Bytes)> {
        let runtime = &self.0.dialer.runtime;
        let (metrics, start) = (self.get_metrics::<R>(), runtime.now());
        metrics.record_start();
        let statistics = &self.0.statistics;
        let mut timer =
            CallTimer { statistics, runtime, method: R::NAME, address, start, is_finished: false };
        let call = async {
            let frame = self.encode_request(request, payload)?;
            statistics.record_request(frame.get_length());
            let mut call = self.start_call(address, R::METHOD, frame)?;
            let (message, payload) = runtime.run_until(start + timeout, call.receive()).await??;
            statistics.record_response(message.len() + payload.len());
            Ok((self.decode_response::<R>(&message)?, payload))
        };
        let result = call.await;
        let end = runtime.now();
        metrics.record_end(&result, end - start);
        timer.record_end(end, result.as_ref().err());
        result
    }

    pub(crate) fn get_network(&self) -> &dyn Network {
        &*self.0.dialer.network
    }

    /// Shared with the siblings and with the server of this process.
    pub fn get_congestion(&self) -> &Arc<Congestion> {
        &self.0.dialer.congestion
    }

    pub fn get_statistics(&self) -> &CallStatistics {
        &self.0.statistics
    }

    pub fn get_scope(&self) -> Scope {
        self.get_network().get_scope()
    }

    pub fn get_capabilities(&self) -> Option<&CapabilityTable> {
        self.0.dialer.capabilities.as_ref()
    }

    pub(crate) fn encode_request(
        &self,
        request: &impl Request,
        payload: Vec<Bytes>,
    ) -> Result<OutgoingFrame> {
        match self.get_capabilities() {
            Some(table) => {
                OutgoingFrame::encode(&(request, table.select_capabilities(request)), payload)
            }
            None => OutgoingFrame::encode(request, payload),
        }
    }

    pub(crate) fn decode_response<R: Request>(&self, message: &[u8]) -> Result<R::Response> {
        match self.get_capabilities() {
            Some(table) => table.decode_response::<R>(message),
            None => decode(message)?,
        }
    }

    /// True if a connection to `address` failed within the last second, or if `address` leaves a
    /// ping unanswered. Sends that ping, so a caller that polls this while it waits for a response
    /// notices a silent peer within about 300 ms.
    pub fn is_suspected(&self, address: &Address) -> bool {
        self.find_connection(address)
            .is_some_and(|connection| connection.check_suspicion(PING_DELAY))
    }

    /// Like [`Self::is_suspected`], but sends no ping.
    pub(crate) fn is_already_suspected(&self, address: &Address) -> bool {
        self.find_connection(address)
            .is_some_and(|connection| connection.check_suspicion(Duration::MAX))
    }

    /// True if `address` has sent a part of a response, or has acknowledged a part of a long request.
    pub fn has_received_since(&self, address: &Address, time: Instant) -> bool {
        let connection = self.find_connection(address);
        connection.is_some_and(|connection| connection.get_last_receive_time() > time)
    }

    /// True if a connection to `address` is open or opening.
    pub fn has_connection(&self, address: &Address) -> bool {
        self.find_connection(address).is_some_and(|connection| !connection.is_closed())
    }

    /// Closes the connections to servers with these certificates and refuses new ones.
    pub fn set_revoked_certificates(&self, certificate_ids: &[u64]) {
        let dialer = &self.0.dialer;
        if *dialer.revoked_certificates.read() != certificate_ids {
            certificate_ids.clone_into(&mut dialer.revoked_certificates.write());
            dialer.close_revoked_connections();
        }
    }

    pub(crate) fn get_dialer(&self) -> &Dialer {
        &self.0.dialer
    }

    /// Fails once a server has reported that the certificate of this process is revoked.
    pub fn check_own_certificate(&self) -> Result<()> {
        match self.0.dialer.is_own_certificate_revoked.load(Ordering::Relaxed) {
            true => Err(Error::Unauthorized(OwnCertificateRevoked.to_string())),
            false => Ok(()),
        }
    }

    /// Until this has passed, a call to `address` fails without a new connection attempt.
    pub(crate) fn get_reconnect_delay(&self, address: &Address) -> Duration {
        self.find_connection(address)
            .map(|connection| connection.get_reconnect_delay())
            .unwrap_or_default()
    }

    /// Returns only if a connection attempt to `address` is pending, and a second one succeeds. After a
    /// partition, the first waits for its next retransmission.
    pub(crate) async fn wait_for_second_connection(&self, address: &Address) {
        let is_pending = self.find_connection(address).is_some_and(|first| first.is_connecting());
        if !is_pending || self.0.dialer.connect(address).await.is_err() {
            std::future::pending().await
        }
    }

    /// The shortest call on the present connection to `address`.
    pub fn get_min_round_trip(&self, address: &Address) -> Option<Duration> {
        self.find_connection(address)?.get_min_round_trip()
    }

    pub(crate) fn is_congested(&self, address: &Address) -> bool {
        self.find_connection(address).is_some_and(|connection| connection.is_congested())
    }

    fn find_connection(&self, address: &Address) -> Option<Arc<ClientConnection>> {
        self.0.connections.read().get(address).cloned()
    }

    fn start_call(
        &self,
        address: &Address,
        method: u16,
        frame: OutgoingFrame,
    ) -> Result<PendingCall> {
        self.check_own_certificate()?;
        self.ensure_connection(address).start_call(method, frame)
    }

    /// Saves the next call to `address` the handshake.
    pub fn open_connection(&self, address: &Address) {
        self.ensure_connection(address);
    }

    /// Starts a handshake unless a connection is open, opening or in its reconnect delay.
    pub(crate) fn ensure_connection(&self, address: &Address) -> Arc<ClientConnection> {
        let is_usable = |connection: &Arc<ClientConnection>| !connection.needs_replacement();
        self.find_connection(address).filter(is_usable).unwrap_or_else(|| {
            let mut connections = self.0.connections.write();
            let previous = connections.get(address);
            previous.cloned().filter(is_usable).unwrap_or_else(|| {
                let is_suspected =
                    connections.get(address).is_some_and(|old| old.check_suspicion(PING_DELAY));
                let connection = ClientConnection::open(&self.0.dialer, address, is_suspected);
                connections.insert(address.clone(), connection.clone());
                connection
            })
        })
    }

    fn get_metrics<R: Request>(&self) -> Arc<MethodMetrics> {
        if let Some(metrics) = self.0.metrics.read().get(&R::METHOD) {
            return metrics.clone();
        }
        let metrics = Arc::new(MethodMetrics::register("client", R::NAME));
        self.0.metrics.write().insert(R::METHOD, metrics.clone());
        metrics
    }
}
