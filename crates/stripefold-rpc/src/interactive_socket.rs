//! A TCP socket for requests and replies, which is also an [`AwaitedSocket`].
//!
//! Its next message carries the TCP acknowledgement of the previous one. Linux stops delaying acknowledgements
//! once one has waited for 40 ms in vain. That happens after each exchange on the sparse connections of many
//! clients, and costs a packet in the next one.

use std::io::{self, IoSlice, Read};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use socket2::SockRef;
use stripefold_platform::AwaitedSocket;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Below the kernel's 40 ms, so a connection that writes more often needs no system call.
const MIN_IDLE_DURATION: Duration = Duration::from_millis(30);

pub(crate) struct InteractiveSocket {
    socket: TcpStream,
    last_write_time: Instant,
    awaited: Arc<AwaitedSocket>,
}

impl InteractiveSocket {
    pub fn new(socket: TcpStream) -> Self {
        // SAFETY: `drop` calls `forget_descriptor` before the socket is dropped.
        let awaited = unsafe { AwaitedSocket::new(socket.as_raw_fd()) };
        Self { socket, last_write_time: Instant::now(), awaited }
    }
}

impl Drop for InteractiveSocket {
    fn drop(&mut self) {
        self.awaited.forget_descriptor();
    }
}

impl AsyncRead for InteractiveSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.awaited.register_reader(context.waker()) {
            // Tokio would read only after the reactor has seen the input.
            match (&*SockRef::from(&self.socket)).read(output.initialize_unfilled()) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result.map(|length| output.advance(length))),
            }
        }
        Pin::new(&mut self.socket).poll_read(context, output)
    }
}

impl AsyncWrite for InteractiveSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.awaited.record_write();
        let now = Instant::now();
        if now - std::mem::replace(&mut self.last_write_time, now) >= MIN_IDLE_DURATION {
            self.socket.set_quickack(false)?;
        }
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
    use std::task::{Wake, Waker};

    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[derive(Default)]
    struct WakeCounter(AtomicU32);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, SeqCst);
        }
    }

    /// Returns the socket, its peer, and what the first write has collected.
    async fn connect_socket() -> (InteractiveSocket, std::net::TcpStream, Arc<AwaitedSocket>) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut socket, mut sockets) = (InteractiveSocket::new(stream), Vec::new());
        AwaitedSocket::collect_written(&mut sockets, || {
            (0..2).for_each(|_| socket.write_all(b"request").now_or_never().unwrap().unwrap());
        });
        assert_eq!(sockets.len(), 1);
        (socket, listener.accept().unwrap().0, sockets.remove(0))
    }

    /// The reactor of this runtime runs only at an `await`.
    #[tokio::test]
    async fn sender_receives_its_reply_without_the_reactor_and_the_rest_with_it() {
        let (mut socket, mut peer, awaited) = connect_socket().await;
        let counter = Arc::<WakeCounter>::default();
        let (waker, mut bytes) = (Waker::from(counter.clone()), [0; 5]);
        let mut output = ReadBuf::new(&mut bytes);
        let mut poll_read =
            || Pin::new(&mut socket).poll_read(&mut Context::from_waker(&waker), &mut output);
        // The reactor's thread can have taken the input first.
        awaited.wake_reader();
        assert!(poll_read().is_pending());
        assert!(!awaited.has_new_input());

        peer.write_all(b"replyextra").unwrap();
        while !awaited.has_new_input() {
            std::thread::yield_now();
        }
        awaited.wake_reader();
        assert_eq!((counter.0.load(SeqCst), awaited.has_new_input()), (1, false));
        assert!(matches!(poll_read(), Poll::Ready(Ok(()))));
        assert_eq!(&bytes, b"reply");
        socket.read_exact(&mut bytes).await.unwrap();
        assert_eq!(&bytes, b"extra");
    }

    #[tokio::test]
    async fn descriptor_of_a_dropped_socket_is_not_polled() {
        let (socket, _peer, awaited) = connect_socket().await;
        drop(socket);
        assert!(!awaited.has_new_input());
    }
}
