//! Frames: a fixed header, an encoded message and an opaque payload.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, Bytes};
use stripefold_protocol::{Error, Result};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

/// The limit of one encoded message plus its payload.
pub const MAX_FRAME_LENGTH: usize = 16 << 20;
const HEADER_LENGTH: usize = 19;
const MAX_BUFFERS_PER_WRITE: usize = 128;

pub(crate) type Reader = Box<dyn AsyncRead + Send + Unpin>;
pub(crate) type Writer = Box<dyn AsyncWrite + Send + Unpin>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FrameKind {
    Request = 1,
    Response = 2,
    Ping = 3,
    Pong = 4,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Header {
    pub kind: FrameKind,
    /// In a frame from a server, its [delay](crate::Congestion) instead.
    pub method: u16,
    pub call_id: u64,
    pub message_length: usize,
    pub payload_length: usize,
}

pub(crate) fn create_protocol_error(reason: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.into())
}

impl Header {
    pub async fn read(reader: &mut Reader) -> io::Result<Self> {
        let mut bytes = [0; HEADER_LENGTH];
        reader.read_exact(&mut bytes).await?;
        let mut fields = &bytes[..];
        let kind = match fields.get_u8() {
            1 => FrameKind::Request,
            2 => FrameKind::Response,
            3 => FrameKind::Ping,
            4 => FrameKind::Pong,
            kind => return Err(create_protocol_error(format!("unknown frame kind {kind}"))),
        };
        let header = Self {
            kind,
            method: fields.get_u16_le(),
            call_id: fields.get_u64_le(),
            message_length: fields.get_u32_le() as usize,
            payload_length: fields.get_u32_le() as usize,
        };
        check_frame_length(header.get_body_length()).map_err(create_protocol_error)?;
        Ok(header)
    }

    pub fn get_body_length(&self) -> usize {
        self.message_length.saturating_add(self.payload_length)
    }

    /// Returns the message and the payload. Calls `on_progress` whenever bytes arrive.
    pub async fn read_body(
        &self,
        reader: &mut Reader,
        mut on_progress: impl FnMut(),
    ) -> io::Result<(Bytes, Bytes)> {
        let mut body = Vec::with_capacity(self.get_body_length()).limit(self.get_body_length());
        while body.has_remaining_mut() {
            if reader.read_buf(&mut body).await? == 0 {
                return Err(create_protocol_error("connection ended within a frame"));
            }
            on_progress();
        }
        let mut message = Bytes::from(body.into_inner());
        let payload = message.split_off(self.message_length);
        Ok((message, payload))
    }
}

fn check_frame_length(length: usize) -> Result<(), String> {
    if length > MAX_FRAME_LENGTH {
        return Err(format!("frame of {length} bytes exceeds the limit of {MAX_FRAME_LENGTH}"));
    }
    Ok(())
}

/// An encoded message behind space for the header, and a payload that is never copied.
pub(crate) struct OutgoingFrame {
    head: Vec<u8>,
    payload: Vec<Bytes>,
    payload_length: usize,
}

impl OutgoingFrame {
    pub fn encode(message: &impl serde::Serialize, payload: Vec<Bytes>) -> Result<Self> {
        let mut head = Vec::with_capacity(256);
        head.resize(HEADER_LENGTH, 0);
        let head = postcard::to_io(message, head)
            .map_err(|error| Error::Invalid(format!("cannot encode message: {error}")))?;
        let payload_length = payload.iter().map(Bytes::len).sum();
        check_frame_length(head.len() - HEADER_LENGTH + payload_length).map_err(Error::Invalid)?;
        Ok(Self { head, payload, payload_length })
    }

    /// The encoding of `Err` does not depend on the response type.
    pub fn encode_error(error: Error) -> Self {
        Self::encode(&Err::<(), _>(error), Vec::new()).unwrap_or_else(Self::encode_error)
    }

    /// The encoded message, without the payload.
    pub fn into_message(self) -> Bytes {
        Bytes::from(self.head).slice(HEADER_LENGTH..)
    }

    pub fn create_empty() -> Self {
        Self { head: vec![0; HEADER_LENGTH], payload: Vec::new(), payload_length: 0 }
    }

    pub fn get_length(&self) -> usize {
        self.head.len() + self.payload_length
    }
}

/// The bytes of whole frames that are not written yet.
#[derive(Default)]
pub(crate) struct SendQueue {
    buffers: VecDeque<Bytes>,
    length: usize,
}

impl SendQueue {
    pub fn get_length(&self) -> usize {
        self.length
    }

    pub fn push(&mut self, kind: FrameKind, method: u16, call_id: u64, mut frame: OutgoingFrame) {
        self.length += frame.get_length();
        let message_length = frame.head.len() - HEADER_LENGTH;
        let mut header = &mut frame.head[..HEADER_LENGTH];
        header.put_u8(kind as u8);
        header.put_u16_le(method);
        header.put_u64_le(call_id);
        header.put_u32_le(message_length as u32);
        header.put_u32_le(frame.payload_length as u32);
        self.buffers.push_back(frame.head.into());
        self.buffers.extend(frame.payload.into_iter().filter(|buffer| !buffer.is_empty()));
    }

    /// Moves all frames of `other` to the end of this queue.
    pub fn append(&mut self, other: &mut Self) {
        self.length += std::mem::take(&mut other.length);
        self.buffers.append(&mut other.buffers);
    }

    /// Writes and flushes all frames, many per system call.
    pub fn poll_write(
        &mut self,
        writer: &mut Writer,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        while !self.buffers.is_empty() {
            let mut slices = [IoSlice::new(&[]); MAX_BUFFERS_PER_WRITE];
            let slice_count = self.buffers.len().min(MAX_BUFFERS_PER_WRITE);
            for (slice, buffer) in slices.iter_mut().zip(&self.buffers) {
                *slice = IoSlice::new(buffer);
            }
            let write = Pin::new(&mut *writer).poll_write_vectored(context, &slices[..slice_count]);
            match ready!(write)? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written_length => self.consume(written_length),
            }
        }
        self.buffers.shrink_to(MAX_BUFFERS_PER_WRITE);
        Pin::new(writer).poll_flush(context)
    }

    fn consume(&mut self, mut length: usize) {
        self.length -= length;
        while let Some(buffer) = self.buffers.front_mut() {
            if buffer.len() > length {
                return buffer.advance(length);
            }
            length -= buffer.len();
            self.buffers.pop_front();
        }
    }
}
