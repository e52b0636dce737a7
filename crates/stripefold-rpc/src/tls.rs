//! The network of real processes: TCP with mutual TLS 1.3.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use rustls::crypto::ring::cipher_suite::{
    TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256,
};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::ServerName;
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use stripefold_platform::{Connection, IncomingConnection, Listener, Network};
use stripefold_protocol::Role;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::buffered_socket::BufferedSocket;
use crate::frame::create_protocol_error;
use crate::pki::{Credentials, get_role_dns_name, parse_identity};
use crate::resolver::Resolver;

/// The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 8192;
/// The bytes per write system call.
const WRITE_BUFFER_LENGTH: usize = 256 << 10;

pub struct TlsNetwork {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    resolver: Arc<Resolver>,
}

impl TlsNetwork {
    /// Its futures need a Tokio runtime.
    pub fn create(credentials: &Credentials) -> io::Result<Arc<dyn Network>> {
        let network = Self::configure(credentials)
            .map_err(|error| create_protocol_error(format!("unusable credentials: {error}")))?;
        Ok(Arc::new(network))
    }

    fn configure(credentials: &Credentials) -> Result<Self, Box<dyn std::error::Error>> {
        #[allow(deprecated, reason = "ring lacks only post-quantum key exchange")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256],
            ..ring::default_provider()
        });
        let mut roots = RootCertStore::empty();
        roots.add(credentials.authority.clone())?;
        let roots = Arc::new(roots);
        let chain = vec![credentials.certificate.clone()];

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), credentials.key.clone_key())?;
        client.resumption = rustls::client::Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(chain, credentials.key.clone_key())?;
        server.send_tls13_tickets = 0;
        let (connector, acceptor) = (Arc::new(client).into(), Arc::new(server).into());
        Ok(Self { connector, acceptor, resolver: Arc::default() })
    }
}

impl Network for TlsNetwork {
    fn resolve_address(&self, address: &str) -> BoxFuture<'static, io::Result<()>> {
        let (resolver, address) = (self.resolver.clone(), address.to_owned());
        Box::pin(async move { resolver.resolve_address(&address).await.map(drop) })
    }

    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let (connector, address) = (self.connector.clone(), address.to_owned());
        let resolver = self.resolver.clone();
        Box::pin(async move {
            let socket = TcpStream::connect(&resolver.resolve_address(&address).await?[..]).await?;
            socket.set_nodelay(true)?;
            let socket = BufferedSocket::new(socket);
            let name = ServerName::try_from(get_role_dns_name(Role::Node));
            let mut stream = connector.connect(name.map_err(io::Error::other)?, socket).await?;
            stream.get_mut().1.set_buffer_limit(Some(WRITE_BUFFER_LENGTH));
            split_stream(stream.into())
        })
    }

    fn listen(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
        let (acceptor, address) = (self.acceptor.clone(), address.to_owned());
        Box::pin(async move {
            let address = tokio::net::lookup_host(address).await?.next();
            let address = address.ok_or(io::ErrorKind::AddrNotAvailable)?;
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            let listener = socket.listen(LISTEN_BACKLOG)?;
            Ok(Box::new(TlsListener { listener, acceptor }) as Box<dyn Listener>)
        })
    }
}

struct TlsListener {
    listener: TcpListener,
    acceptor: TlsAcceptor,
}

impl Listener for TlsListener {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<IncomingConnection>> {
        Box::pin(async {
            let (socket, remote_address) = self.listener.accept().await?;
            let acceptor = self.acceptor.clone();
            let handshake = Box::pin(async move {
                socket.set_nodelay(true)?;
                let mut stream = acceptor.accept(BufferedSocket::new(socket)).await?;
                stream.get_mut().1.set_buffer_limit(Some(WRITE_BUFFER_LENGTH));
                split_stream(stream.into())
            });
            Ok(IncomingConnection { remote_address: remote_address.to_string(), handshake })
        })
    }
}

fn split_stream(stream: TlsStream<BufferedSocket<TcpStream>>) -> io::Result<Connection> {
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let certificate = certificate.ok_or_else(|| create_protocol_error("no peer certificate"))?;
    let peer = parse_identity(certificate)?;
    let (reader, writer) = tokio::io::split(stream);
    Ok(Connection { reader: Box::new(reader), writer: Box::new(writer), peer })
}
