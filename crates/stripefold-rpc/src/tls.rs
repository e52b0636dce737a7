//! The network of real processes: TCP with mutual TLS 1.3.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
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
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::frame::create_protocol_error;
use crate::pki::{Credentials, get_role_dns_name, parse_identity};

/// The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 8192;
/// The bytes per read and per write system call.
const READ_BUFFER_LENGTH: usize = 128 << 10;
const WRITE_BUFFER_LENGTH: usize = 256 << 10;

pub struct TlsNetwork {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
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
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }
}

impl Network for TlsNetwork {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let (connector, address) = (self.connector.clone(), address.to_owned());
        Box::pin(async move {
            let socket = BufferedSocket::new(TcpStream::connect(address).await?)?;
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
                let mut stream = acceptor.accept(BufferedSocket::new(socket)?).await?;
                stream.get_mut().1.set_buffer_limit(Some(WRITE_BUFFER_LENGTH));
                split_stream(stream.into())
            });
            Ok(IncomingConnection { remote_address: remote_address.to_string(), handshake })
        })
    }
}

fn split_stream(stream: TlsStream<BufferedSocket>) -> io::Result<Connection> {
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let certificate = certificate.ok_or_else(|| create_protocol_error("no peer certificate"))?;
    let peer = parse_identity(certificate)?;
    let (reader, writer) = tokio::io::split(stream);
    Ok(Connection { reader: Box::new(reader), writer: Box::new(writer), peer })
}

/// rustls asks for about 4 KiB per read, which would be one system call each. Unlike `BufReader`,
/// this holds no buffer while the socket has no data, since a node has thousands of connections.
struct BufferedSocket {
    socket: TcpStream,
    buffer: BytesMut,
}

impl BufferedSocket {
    fn new(socket: TcpStream) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        Ok(Self { socket, buffer: BytesMut::new() })
    }

    fn poll_fill(&mut self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        ready!(self.socket.poll_read_ready(context))?;
        self.buffer.reserve(READ_BUFFER_LENGTH);
        pin!(self.socket.read_buf(&mut self.buffer)).poll(context)
    }
}

impl AsyncRead for BufferedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.buffer.is_empty() && self.poll_fill(context)?.is_pending() {
            self.buffer = BytesMut::new();
            return Poll::Pending;
        }
        let length = self.buffer.len().min(output.remaining());
        output.put_slice(&self.buffer[..length]);
        self.buffer.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for BufferedSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
