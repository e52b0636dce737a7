//! Authenticated byte streams.

use std::io;

use futures::future::BoxFuture;
use stripefold_protocol::{CertificateStatus, Peer, Scope};
use tokio::io::{AsyncRead, AsyncWrite};

pub struct Connection {
    pub reader: Box<dyn AsyncRead + Send + Unpin>,
    pub writer: Box<dyn AsyncWrite + Send + Unpin>,
    pub peer: Peer,
}

/// A connection that is accepted but not authenticated yet.
pub struct IncomingConnection {
    pub remote_address: String,
    pub handshake: BoxFuture<'static, io::Result<Connection>>,
}

/// A process's network, with its own identity. Addresses are `host:port`.
pub trait Network: Send + Sync + 'static {
    /// Returns once `connect` would not wait for a lookup of the host name in `address`.
    fn resolve_address(&self, _address: &str) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(std::future::ready(Ok(())))
    }

    /// The scope of the process's own certificate.
    fn get_scope(&self) -> Scope {
        Scope::UNRESTRICTED
    }

    fn get_certificate_status(&self) -> Option<CertificateStatus> {
        None
    }

    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>>;
    fn listen(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>>;
}

pub trait Listener: Send + 'static {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<IncomingConnection>>;
}
