//! A network that records the bytes of its outgoing connections.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use stripefold_platform::{BoxFuture, Connection, Listener, Network, NodePlatform};
use stripefold_protocol::Role;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const MAX_STREAM_LENGTH: usize = 1 << 20;

type Stream = Arc<Mutex<Vec<u8>>>;

#[derive(Clone)]
pub struct Recording {
    pub role: Role,
    pub address: String,
    pub sent: Stream,
    pub received: Stream,
}

pub type Recordings = Arc<Mutex<Vec<Recording>>>;

struct RecordingNetwork {
    network: Arc<dyn Network>,
    role: Role,
    recordings: Recordings,
}

pub fn add_recorder(platform: NodePlatform, role: Role, recordings: &Recordings) -> NodePlatform {
    let (network, recordings) = (platform.network.clone(), recordings.clone());
    NodePlatform { network: Arc::new(RecordingNetwork { network, role, recordings }), ..platform }
}

impl Network for RecordingNetwork {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let (sent, received) = <(Stream, Stream)>::default();
        self.recordings.lock().push(Recording {
            role: self.role,
            address: address.to_owned(),
            sent: sent.clone(),
            received: received.clone(),
        });
        let connection = self.network.connect(address);
        Box::pin(async move {
            let Connection { reader, writer, peer } = connection.await?;
            let reader = Box::new(Recorded(reader, received));
            Ok(Connection { reader, writer: Box::new(Recorded(writer, sent)), peer })
        })
    }

    fn listen(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
        self.network.listen(address)
    }
}

struct Recorded<T>(T, Stream);

impl<T> Recorded<T> {
    fn record_bytes(&self, bytes: &[u8]) {
        let mut stream = self.1.lock();
        if stream.len() < MAX_STREAM_LENGTH {
            stream.extend(bytes);
        }
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for Recorded<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        ready!(Pin::new(&mut self.0).poll_read(context, buffer))?;
        self.record_bytes(&buffer.filled()[start..]);
        Poll::Ready(Ok(()))
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for Recorded<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let length = ready!(Pin::new(&mut self.0).poll_write(context, bytes))?;
        self.record_bytes(&bytes[..length]);
        Poll::Ready(Ok(length))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
