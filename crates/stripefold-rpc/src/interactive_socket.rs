//! Lets the next message of a connection carry the TCP acknowledgement of the previous one.
//!
//! Linux stops delaying acknowledgements once one has waited for 40 ms in vain. That happens after
//! each exchange on the sparse connections of many clients, and costs a packet in the next one.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Below the kernel's 40 ms, so a connection that writes more often needs no system call.
const MIN_IDLE_DURATION: Duration = Duration::from_millis(30);

pub(crate) struct InteractiveSocket {
    socket: TcpStream,
    last_write_time: Instant,
}

impl InteractiveSocket {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, last_write_time: Instant::now() }
    }
}

impl AsyncRead for InteractiveSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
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
