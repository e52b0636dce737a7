//! One end of a connection.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use bytes::Buf;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{Packet, SimulatedNetwork, SocketId};

/// A writer blocks when this many of its bytes are unread.
const SOCKET_BUFFER_LENGTH: usize = 2 << 20;
/// The bytes that one connection has in the queue of a link with a limited rate.
const WINDOW_LENGTH: usize = 32 << 10;

pub(super) struct Stream {
    pub network: SimulatedNetwork,
    pub id: SocketId,
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let state = &mut *self.network.0.lock();
        let socket = state.sockets.get(&self.id).ok_or(ErrorKind::NetworkDown)?;
        let is_blocked = state.is_blocked(&socket.remote_host, &socket.host)
            || state.exceeds_inbound_limit(self.id, socket);
        let socket = state.sockets.get_mut(&self.id).ok_or(ErrorKind::NetworkDown)?;
        match socket.incoming.front_mut().filter(|_| !is_blocked) {
            None => socket.reader = Some(context.waker().clone()),
            Some((arrival, _)) if *arrival > state.executor.now() => {
                state.executor.add_timer(*arrival, context.waker().clone());
            }
            Some((_, Packet::Finish)) => return Poll::Ready(Ok(())),
            Some((_, Packet::Reset)) => return Poll::Ready(Err(ErrorKind::ConnectionReset.into())),
            Some((_, Packet::Data(bytes))) => {
                let length = bytes.len().min(buffer.remaining());
                buffer.put_slice(&bytes[..length]);
                bytes.advance(length);
                if bytes.is_empty() {
                    socket.incoming.pop_front();
                }
                socket.incoming_length -= length;
                let remote = state.sockets.get_mut(&(self.id ^ 1));
                remote.and_then(|remote| remote.writer.take()).into_iter().for_each(Waker::wake);
                return Poll::Ready(Ok(()));
            }
        }
        Poll::Pending
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let state = &mut *self.network.0.lock();
        let remote = state.sockets.get(&(self.id ^ 1));
        if let Some(remote) = remote.filter(|end| end.transfer_end > state.executor.now()) {
            state.executor.add_timer(remote.transfer_end, context.waker().clone());
            return Poll::Pending;
        }
        let remote_length = remote.map(|end| end.incoming_length);
        let socket = state.sockets.get_mut(&self.id).ok_or(ErrorKind::NetworkDown)?;
        let reset_time = socket
            .incoming
            .iter()
            .find_map(|(arrival, packet)| matches!(packet, Packet::Reset).then_some(*arrival));
        if socket.is_shut_down || reset_time.is_some_and(|time| time <= state.executor.now()) {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        let room = SOCKET_BUFFER_LENGTH.saturating_sub(remote_length.unwrap_or(socket.lost_length));
        if room == 0 {
            socket.writer = Some(context.waker().clone());
            if let Some(time) = reset_time {
                state.executor.add_timer(time, context.waker().clone());
            }
            return Poll::Pending;
        }
        let is_limited = [&socket.host, &socket.remote_host].map(|h| state.links.contains_key(h));
        let room = if is_limited.contains(&true) { room.min(WINDOW_LENGTH) } else { room };
        let length = room.min(slices.iter().map(|slice| slice.len()).sum());
        let host = socket.host.clone();
        state.executor.record_in_trace(length as u64);
        *state.sent_bytes.entry(host.clone()).or_default() += length as u64;
        if length == 0 || reset_time.is_some() {
            return Poll::Ready(Ok(length));
        }
        if remote_length.is_none() {
            socket.lost_length += length;
            if !state.unpowered_hosts.contains(&socket.remote_host) {
                state.send_packet(self.id, Packet::Reset);
            }
        } else if state.writes_until_reset.get(&host) == Some(&0) {
            state.writes_until_reset.remove(&host);
            state.reset_connection(self.id);
        } else {
            state.writes_until_reset.entry(host).and_modify(|count| *count -= 1);
            let mut bytes = Vec::with_capacity(length);
            for slice in slices {
                bytes.extend_from_slice(&slice[..slice.len().min(length - bytes.len())]);
            }
            state.send_packet(self.id ^ 1, Packet::Data(bytes.into()));
        }
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.network.0.lock();
        state.sockets.get_mut(&self.id).ok_or(ErrorKind::NetworkDown)?.is_shut_down = true;
        state.send_packet(self.id ^ 1, Packet::Finish);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        let mut state = self.network.0.lock();
        if state.sockets.remove(&self.id).is_some() {
            state.send_packet(self.id ^ 1, Packet::Finish);
        }
    }
}
