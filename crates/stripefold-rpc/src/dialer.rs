//! Opens connections to servers, and enforces revocations on them.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};
use stripefold_platform::{Connection, Network, Runtime};
use stripefold_protocol::Role;

use crate::client_connection::ClientConnection;
use crate::frame::create_protocol_error;
use crate::handshake::{
    Greeting, HANDSHAKE_TIMEOUT, OwnCertificateRevoked, create_timeout_error, exchange_greetings,
};

pub(crate) struct Dialer {
    pub runtime: Runtime,
    pub network: Arc<dyn Network>,
    /// Present if the scope of the process needs capabilities.
    pub capabilities: Option<crate::CapabilityTable>,
    pub greeting: Arc<Greeting>,
    pub congestion: Arc<crate::Congestion>,
    pub revoked_certificates: RwLock<Vec<u64>>,
    pub is_own_certificate_revoked: AtomicBool,
    /// The established connections, each with the certificate id of its server.
    pub connections: Mutex<Vec<(u64, Weak<ClientConnection>)>>,
}

impl Dialer {
    /// Closes the connections to servers with a revoked certificate.
    pub fn close_revoked_connections(&self) {
        let revoked_certificates = self.revoked_certificates.read();
        self.connections.lock().retain(|(certificate_id, connection)| {
            let Some(connection) = connection.upgrade() else { return false };
            if revoked_certificates.contains(certificate_id) {
                connection.retire(&format!("peer certificate {certificate_id:016x} is revoked"));
            }
            true
        });
    }

    /// Makes each server greet again if `is_obsolete` has become true.
    pub fn set_obsolete_map(&self, is_obsolete: bool) {
        if !self.greeting.has_obsolete_map.swap(is_obsolete, Ordering::Relaxed) && is_obsolete {
            let connections = std::mem::take(&mut *self.connections.lock());
            for connection in connections.iter().filter_map(|(_, connection)| connection.upgrade())
            {
                connection.retire("the cluster map has an obsolete protocol version");
            }
        }
    }

    pub async fn connect(&self, address: &str) -> io::Result<Connection> {
        self.network.resolve_address(address).await?;
        let handshake = async {
            let mut connection = self.network.connect(address).await?;
            let peer = connection.peer;
            if peer.role != Role::Node {
                return Err(create_protocol_error(format!("server has role {:?}", peer.role)));
            }
            let is_revoked = self.revoked_certificates.read().contains(&peer.certificate_id);
            exchange_greetings(&mut connection, &self.greeting, is_revoked).await?;
            Ok(connection)
        };
        let result = self.runtime.run_with_timeout(HANDSHAKE_TIMEOUT, handshake).await;
        result.unwrap_or_else(|_| Err(create_timeout_error())).inspect_err(|error| {
            if error.get_ref().is_some_and(|cause| cause.is::<OwnCertificateRevoked>())
                && !self.is_own_certificate_revoked.swap(true, Ordering::Relaxed)
            {
                tracing::error!(
                    address,
                    "{error}: all requests fail until it is restarted with a new one"
                );
            }
        })
    }
}
