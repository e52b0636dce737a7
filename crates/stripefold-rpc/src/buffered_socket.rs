//! Large socket reads below TLS, which itself reads 4 KiB per system call.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

const READ_BUFFER_LENGTH: usize = 128 << 10;

/// Unlike `tokio::io::BufReader`, it holds no buffer while it waits, so idle connections stay small.
pub(crate) struct BufferedSocket<S> {
    socket: S,
    /// `Some` from a read that filled the caller's buffer until the socket is drained.
    buffer: Option<BytesMut>,
}

impl<S> BufferedSocket<S> {
    pub fn new(socket: S) -> Self {
        Self { socket, buffer: None }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for BufferedSocket<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, buffer } = self.get_mut();
        let Some(bytes) = buffer else {
            ready!(Pin::new(socket).poll_read(context, output))?;
            *buffer = (output.remaining() == 0).then(BytesMut::new);
            return Poll::Ready(Ok(()));
        };
        if bytes.is_empty() {
            bytes.reserve(READ_BUFFER_LENGTH);
            if pin!(socket.read_buf(bytes)).poll(context)?.is_pending() {
                *buffer = None;
                return Poll::Pending;
            }
        }
        let length = bytes.len().min(output.remaining());
        output.put_slice(&bytes[..length]);
        bytes.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for BufferedSocket<S> {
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
        self.socket.is_write_vectored()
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
    use futures::FutureExt;
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[test]
    fn bytes_keep_their_order_and_a_waiting_socket_has_no_buffer() {
        let (mut sender, receiver) = tokio::io::duplex(1 << 20);
        let mut socket = BufferedSocket::new(receiver);
        for length in [1, 4096, 4097, 3 * READ_BUFFER_LENGTH + 5] {
            let expected: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
            sender.write_all(&expected).now_or_never().unwrap().unwrap();
            let (mut received, mut chunk) = (Vec::<u8>::new(), [0; 4096]);
            while let Some(result) = socket.read(&mut chunk).now_or_never() {
                received.extend(&chunk[..result.unwrap()]);
            }
            assert_eq!(received, expected);
            assert!(socket.buffer.is_none());
        }
    }
}
