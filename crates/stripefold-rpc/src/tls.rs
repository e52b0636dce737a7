//! The network of real processes: TCP with mutual TLS 1.3.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::RwLock;
use rustls::crypto::ring::cipher_suite::{
    TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256,
};
use rustls::crypto::ring::kx_group::{SECP384R1, X25519};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use socket2::SockRef;
use stripefold_platform::{Connection, IncomingConnection, Listener, Network};
use stripefold_protocol::{CertificateStatus, Role, Scope};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::frame::create_protocol_error;
use crate::interactive_socket::InteractiveSocket;
use crate::peer_certificates::{PeerCertificate, PeerCertificates};
use crate::pki::{Credentials, get_role_dns_name, parse_identity};
use crate::resolver::Resolver;

/// The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 8192;
/// The bytes per write system call.
const WRITE_BUFFER_LENGTH: usize = 256 << 10;
/// The kernel discards a request that makes no progress for this long, even if its process has died. It
/// would otherwise deliver a change after a partition, when its lock has passed to another client.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(12);

#[derive(Clone)]
pub struct TlsNetwork {
    scope: Scope,
    configuration: Arc<RwLock<Arc<Configuration>>>,
    peers: Arc<PeerCertificates>,
    resolver: Arc<Resolver>,
}

struct Configuration {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    verifier: Arc<dyn ClientCertVerifier>,
    credentials: Credentials,
}

fn describe_unusable_credentials(error: impl std::fmt::Display) -> io::Error {
    create_protocol_error(format!("unusable credentials: {error}"))
}

impl TlsNetwork {
    /// Its futures need a Tokio runtime.
    pub fn new(credentials: &Credentials) -> io::Result<Self> {
        let configuration =
            Configuration::new(credentials).map_err(describe_unusable_credentials)?;
        Ok(Self {
            scope: credentials.get_identity().scope,
            configuration: Arc::new(RwLock::new(Arc::new(configuration))),
            peers: Arc::default(),
            resolver: Arc::default(),
        })
    }

    pub fn create(credentials: &Credentials) -> io::Result<Arc<dyn Network>> {
        Ok(Arc::new(Self::new(credentials)?))
    }

    /// Applies to new connections. `credentials` must have the same identity as the present ones.
    pub fn replace_credentials(&self, credentials: &Credentials) -> io::Result<()> {
        let configuration =
            Configuration::new(credentials).map_err(describe_unusable_credentials)?;
        (configuration.verifier)
            .verify_client_cert(&credentials.certificate, &[], UnixTime::now())
            .map_err(describe_unusable_credentials)?;
        *self.configuration.write() = Arc::new(configuration);
        Ok(())
    }

    /// Fails the next read of each connection whose peer would no longer pass a handshake.
    pub fn close_invalid_connections(&self) {
        self.peers.verify_certificates(&self.get_configuration().verifier);
    }

    fn get_configuration(&self) -> Arc<Configuration> {
        self.configuration.read().clone()
    }

    fn split_stream(
        &self,
        configuration: &Configuration,
        stream: TlsStream<InteractiveSocket>,
    ) -> io::Result<Connection> {
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first).cloned();
        let certificate =
            certificate.ok_or_else(|| create_protocol_error("no peer certificate"))?;
        let (peer, expiry_time) = parse_identity(&certificate)?;
        let verifier = configuration.verifier.clone();
        let (reader, writer) = tokio::io::split(stream);
        let reader = self
            .peers
            .register_reader(PeerCertificate { certificate, expiry_time, verifier }, reader);
        Ok(Connection { reader: Box::new(reader), writer: Box::new(writer), peer })
    }
}

impl Configuration {
    fn new(credentials: &Credentials) -> Result<Self, Box<dyn std::error::Error>> {
        #[allow(deprecated, reason = "ring lacks only post-quantum key exchange")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256],
            // X25519 has the strength of the certificates and of AES-128. P-384 would triple the CPU
            // time of a handshake (journal/handshakes.md), but release 0.4.0 offers it first.
            kx_groups: vec![X25519, SECP384R1],
            ..ring::default_provider()
        });
        let mut roots = RootCertStore::empty();
        credentials.authorities.iter().try_for_each(|authority| roots.add(authority.clone()))?;
        let roots = Arc::new(roots);
        let chain = vec![credentials.certificate.clone()];

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), credentials.key.clone_key())?;
        client.resumption = rustls::client::Resumption::disabled();

        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(chain, credentials.key.clone_key())?;
        server.send_tls13_tickets = 0;
        let (connector, acceptor) = (Arc::new(client).into(), Arc::new(server).into());
        let credentials = Credentials::from_pem(credentials.get_pem())?;
        Ok(Self { connector, acceptor, verifier, credentials })
    }
}

impl Network for TlsNetwork {
    fn get_scope(&self) -> Scope {
        self.scope
    }

    fn get_certificate_status(&self) -> Option<CertificateStatus> {
        Some(self.get_configuration().credentials.get_status())
    }

    fn resolve_address(&self, address: &str) -> BoxFuture<'static, io::Result<()>> {
        let (resolver, address) = (self.resolver.clone(), address.to_owned());
        Box::pin(async move { resolver.resolve_address(&address).await.map(drop) })
    }

    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let (network, address) = (self.clone(), address.to_owned());
        Box::pin(async move {
            let addresses = network.resolver.resolve_address(&address).await?;
            let socket = TcpStream::connect(&addresses[..]).await?;
            socket.set_nodelay(true)?;
            SockRef::from(&socket).set_tcp_user_timeout(Some(RETRANSMISSION_TIMEOUT))?;
            let socket = InteractiveSocket::new(socket);
            let name = ServerName::try_from(get_role_dns_name(Role::Node));
            let configuration = network.get_configuration();
            let mut stream =
                configuration.connector.connect(name.map_err(io::Error::other)?, socket).await?;
            stream.get_mut().1.set_buffer_limit(Some(WRITE_BUFFER_LENGTH));
            network.split_stream(&configuration, stream.into())
        })
    }

    fn listen(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
        let (network, address) = (self.clone(), address.to_owned());
        Box::pin(async move {
            let address = tokio::net::lookup_host(address).await?.next();
            let address = address.ok_or(io::ErrorKind::AddrNotAvailable)?;
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            let listener = socket.listen(LISTEN_BACKLOG)?;
            Ok(Box::new(TlsListener { listener, network }) as Box<dyn Listener>)
        })
    }
}

struct TlsListener {
    listener: TcpListener,
    network: TlsNetwork,
}

impl Listener for TlsListener {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<IncomingConnection>> {
        Box::pin(async {
            let (socket, remote_address) = self.listener.accept().await?;
            let network = self.network.clone();
            let handshake = Box::pin(async move {
                socket.set_nodelay(true)?;
                let configuration = network.get_configuration();
                let mut stream =
                    configuration.acceptor.accept(InteractiveSocket::new(socket)).await?;
                stream.get_mut().1.set_buffer_limit(Some(WRITE_BUFFER_LENGTH));
                network.split_stream(&configuration, stream.into())
            });
            Ok(IncomingConnection { remote_address: remote_address.to_string(), handshake })
        })
    }
}
