//! The encoding of FUSE requests and replies on a little-endian machine, after `linux/fuse.h`.

use std::time::Duration;

use bytes::{Buf, Bytes};
use stripefold_coherence::{KernelId, ThreadId};
use stripefold_protocol::{FileKind, InodeId, Name, Timestamp};

const REQUEST_HEADER_BYTES: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opcode {
    Lookup = 1,
    Forget = 2,
    Getattr = 3,
    Setattr = 4,
    Mknod = 8,
    Mkdir = 9,
    Unlink = 10,
    Rmdir = 11,
    Open = 14,
    Read = 15,
    Write = 16,
    Release = 18,
    Fsync = 20,
    Removexattr = 24,
    Flush = 25,
    Opendir = 27,
    Releasedir = 29,
    Fsyncdir = 30,
    Setlk = 32,
    Create = 35,
    Fallocate = 43,
    Readdirplus = 44,
    Rename2 = 45,
}

pub struct Message {
    pub opcode: Opcode,
    pub node: KernelId,
    /// The argument structure, in which [`pack_fields`] combines two fields of 32 bits.
    pub words: Vec<u64>,
    pub payload: Vec<u8>,
}

pub fn pack_fields(first: u32, second: u32) -> u64 {
    u64::from(first) | u64::from(second) << 32
}

impl Message {
    pub fn new(opcode: Opcode, node: KernelId, words: &[u64]) -> Self {
        Self { opcode, node, words: words.to_vec(), payload: Vec::new() }
    }

    pub fn add_bytes(mut self, bytes: &[u8]) -> Self {
        self.payload.extend(bytes);
        self
    }

    pub fn add_name(self, name: &Name) -> Self {
        self.add_bytes(name.as_bytes()).add_bytes(&[0])
    }

    /// The caller is root.
    pub fn encode_request(&self, request_id: u64, thread_id: ThreadId) -> Vec<u8> {
        let length = REQUEST_HEADER_BYTES + size_of_val(&*self.words) + self.payload.len();
        let first_word = pack_fields(length as u32, self.opcode as u32);
        let header = [first_word, request_id, self.node.0, 0, thread_id.into()];
        let words = header.iter().chain(&self.words).flat_map(|word| word.to_le_bytes());
        [&Vec::from_iter(words)[..], &self.payload].concat()
    }
}

/// The modeled fields of `fuse_attr`.
#[derive(Clone, Copy, Debug)]
pub struct Attributes {
    pub inode: InodeId,
    pub kind: FileKind,
    pub mode: u16,
    pub size: usize,
    pub mtime: (u64, u32),
    pub ctime: Timestamp,
}

impl Attributes {
    fn decode_fields(reply: &mut Bytes) -> Self {
        let [inode, size, _, _, seconds, ctime_seconds] = [(); 6].map(|()| reply.get_u64_le());
        let [_, nanoseconds, ctime_nanoseconds, mode, ..] = [(); 10].map(|()| reply.get_u32_le());
        let is_directory = mode & libc::S_IFMT == libc::S_IFDIR;
        Self {
            inode: InodeId(inode),
            kind: if is_directory { FileKind::Directory } else { FileKind::Regular },
            mode: (mode & !libc::S_IFMT) as u16,
            size: size as usize,
            mtime: (seconds, nanoseconds),
            ctime: Timestamp::default()
                .saturating_add(Duration::new(ctime_seconds, ctime_nanoseconds)),
        }
    }

    /// `fuse_attr_out`. Also returns the timeout.
    pub(super) fn decode_reply(mut reply: Bytes) -> (Self, Duration) {
        let timeout = Duration::new(reply.get_u64_le(), reply.get_u64_le() as u32);
        (Self::decode_fields(&mut reply), timeout)
    }
}

/// `fuse_entry_out`.
pub struct Entry {
    /// `None` for an absent name, and for an entry of a listing that has no attributes.
    pub node: Option<KernelId>,
    pub name_timeout: Duration,
    pub attribute_timeout: Duration,
    pub attributes: Attributes,
}

impl Entry {
    pub fn decode_reply(reply: &mut Bytes) -> Self {
        let [node, _, name_seconds, attribute_seconds] = [(); 4].map(|()| reply.get_u64_le());
        Self {
            node: (node != 0).then_some(KernelId(node)),
            name_timeout: Duration::new(name_seconds, reply.get_u32_le()),
            attribute_timeout: Duration::new(attribute_seconds, reply.get_u32_le()),
            attributes: Attributes::decode_fields(reply),
        }
    }

    /// `fuse_direntplus`. Also returns the name, unless that is `.` or `..`, and the cookie.
    pub fn decode_listed_entry(reply: &mut Bytes) -> (Self, Option<Name>, u64) {
        let entry = Self::decode_reply(reply);
        let [_, cookie, length_and_type] = [(); 3].map(|()| reply.get_u64_le());
        let length = length_and_type as u32 as usize;
        let name = Name::new(&reply.split_to(length.next_multiple_of(8))[..length]);
        (entry, name.ok(), cookie)
    }
}
