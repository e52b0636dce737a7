//! The encoding of the command channel.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stripefold_protocol::{Errno, Result, decode, encode};

/// The largest size that an ioctl number can state. The kernel copies that much in each direction.
pub const FRAME_BYTES: usize = (1 << 14) - 1;
pub const MAX_CHUNK_BYTES: usize = FRAME_BYTES - 64;
pub type Frame = [u8; FRAME_BYTES];
/// Carries a [`Message`] to the mount, and a [`Status`] back.
pub const COMMAND_OPCODE: u32 = rustix::ioctl::opcode::read_write::<Frame>(0xf5, 1);
/// An ioctl passes through a read-only bind mount, but setting this attribute to the channel's
/// [`DirectoryToken`] does not. The kernel checks nothing else for a name in this namespace.
pub const WRITE_PROOF_XATTR_NAME: &str = "system.stripefold.writable";
/// The kernel sends a read of a `trusted` attribute only for a caller with `CAP_SYS_ADMIN` in the initial
/// user namespace. A hexadecimal [`DirectoryToken`] completes this name.
pub const ADMIN_PROOF_XATTR_PREFIX: &str = "trusted.stripefold.admin.";

/// A random name of an open directory, by which a command on another directory can refer to it.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DirectoryToken(pub(super) [u8; 16]);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub completed_count: u64,
    pub total_count: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub enum Message {
    Open,
    Start {
        name: String,
        arguments: Bytes,
    },
    Input(Bytes),
    /// Ends the input, and waits briefly for the command.
    Poll,
    /// After the output of a failed command.
    GetRefusal,
}

#[derive(Serialize, Deserialize)]
pub enum Status {
    Opened(DirectoryToken),
    Running(Progress),
    /// A part of the encoded `Result<Reply, String>`.
    Output {
        chunk: Bytes,
        is_last: bool,
    },
    Refused(Option<super::Refusal>),
}

pub fn encode_frame(value: &impl Serialize) -> Result<Vec<u8>> {
    let body = encode(value);
    let frame = [&(body.len() as u16).to_le_bytes()[..], &body].concat();
    (frame.len() <= FRAME_BYTES).then_some(frame).ok_or(Errno::ArgumentTooLong.into())
}

pub fn decode_frame<T: DeserializeOwned>(frame: &[u8]) -> Result<T> {
    let body = (frame.split_first_chunk())
        .and_then(|(length, rest)| rest.get(..u16::from_le_bytes(*length).into()));
    body.and_then(|body| decode(body).ok()).ok_or(Errno::InvalidArgument.into())
}
