//! The messages of `linux/fuse.h` that do not pass through fuser.

use std::time::Duration;

use bytes::BufMut;
use fuser::{FileAttr, FileType};
use stripefold_protocol::{Inode, MAX_NAME_LENGTH};

use crate::convert::{NANOSECONDS_PER_SECOND, to_attributes, to_file_type, to_timestamp};

pub const LOOKUP: u32 = 1;
const FORGET: u32 = 2;
pub const GETATTR: u32 = 3;
pub const READLINK: u32 = 5;
pub const READ: u32 = 15;
pub const STATFS: u32 = 17;
pub const GETXATTR: u32 = 22;
pub const LISTXATTR: u32 = 23;
const BATCH_FORGET: u32 = 42;
pub const READDIRPLUS: u32 = 44;
pub const LSEEK: u32 = 46;
const NOTIFY_INVAL_INODE: i32 = 2;
const NOTIFY_INVAL_ENTRY: i32 = 3;

const IN_HEADER_LENGTH: usize = 40;
const OUT_HEADER_LENGTH: usize = 16;
const ATTRIBUTES_LENGTH: usize = 88;
/// 68 years.
const MAX_TIMEOUT: Duration = Duration::from_secs(i32::MAX as u64);

/// `fuse_in_header` and the arguments.
pub struct Request(Vec<u8>);

impl Request {
    pub fn new(bytes: &[u8]) -> Self {
        Self(bytes.to_vec())
    }

    fn read_field<const N: usize>(&self, offset: usize) -> [u8; N] {
        self.0.get(offset..).and_then(<[u8]>::first_chunk).map_or([0; N], |field| *field)
    }

    pub fn get_opcode(&self) -> u32 {
        u32::from_ne_bytes(self.read_field(4))
    }

    pub fn get_id(&self) -> u64 {
        u64::from_ne_bytes(self.read_field(8))
    }

    pub fn get_node(&self) -> u64 {
        u64::from_ne_bytes(self.read_field(16))
    }

    pub fn get_uid(&self) -> u32 {
        u32::from_ne_bytes(self.read_field(24))
    }

    pub fn get_thread_id(&self) -> u32 {
        u32::from_ne_bytes(self.read_field(32))
    }

    pub fn needs_reply(&self) -> bool {
        !matches!(self.get_opcode(), FORGET | BATCH_FORGET)
    }

    /// The offset and size of `fuse_read_in`, or the offset and whence of `fuse_lseek_in`.
    pub fn get_position(&self) -> (u64, u32) {
        let offset = u64::from_ne_bytes(self.read_field(IN_HEADER_LENGTH + 8));
        (offset, u32::from_ne_bytes(self.read_field(IN_HEADER_LENGTH + 16)))
    }

    /// The buffer length of `fuse_getxattr_in`, and the name after it.
    pub fn get_xattr_arguments(&self) -> (usize, &[u8]) {
        (u32::from_ne_bytes(self.read_field(IN_HEADER_LENGTH)) as usize, self.get_name(8))
    }

    /// The string that begins at `offset` of the arguments and ends them.
    pub fn get_name(&self, offset: usize) -> &[u8] {
        let name = self.0.get(IN_HEADER_LENGTH + offset..);
        name.and_then(|name| name.strip_suffix(&[0])).unwrap_or_default()
    }
}

/// `fuse_out_header`. `code` is a negated errno, or the kind of a notification.
pub fn encode_header(request_id: u64, code: i32, body_length: usize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(OUT_HEADER_LENGTH);
    bytes.put_u32_ne((OUT_HEADER_LENGTH + body_length) as u32);
    bytes.put_i32_ne(code);
    bytes.put_u64_ne(request_id);
    bytes
}

/// Most structures have their 64-bit fields before their 32-bit fields.
fn append_fields(bytes: &mut Vec<u8>, long_fields: &[u64], short_fields: &[u32]) {
    long_fields.iter().for_each(|field| bytes.put_u64_ne(*field));
    short_fields.iter().for_each(|field| bytes.put_u32_ne(*field));
}

pub fn encode_fields(long_fields: &[u64], short_fields: &[u32]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    append_fields(&mut bytes, long_fields, short_fields);
    bytes
}

fn get_type_bits(kind: FileType) -> u32 {
    match kind {
        FileType::RegularFile => libc::S_IFREG,
        FileType::Directory => libc::S_IFDIR,
        FileType::Symlink => libc::S_IFLNK,
        FileType::NamedPipe => libc::S_IFIFO,
        FileType::Socket => libc::S_IFSOCK,
        FileType::CharDevice => libc::S_IFCHR,
        FileType::BlockDevice => libc::S_IFBLK,
    }
}

/// `fuse_attr`.
fn append_attributes(bytes: &mut Vec<u8>, attributes: &FileAttr) {
    let &FileAttr { ino, size, blocks, atime, mtime, ctime, kind, perm, .. } = attributes;
    let times = [atime, mtime, ctime].map(|time| to_timestamp(time).0);
    let seconds = times.map(|time| time.div_euclid(NANOSECONDS_PER_SECOND) as u64);
    let nanoseconds = times.map(|time| time.rem_euclid(NANOSECONDS_PER_SECOND) as u32);
    append_fields(bytes, &[ino.0, size, blocks], &[]);
    append_fields(bytes, &seconds, &nanoseconds);
    let &FileAttr { nlink, uid, gid, rdev, blksize, .. } = attributes;
    let mode = get_type_bits(kind) | u32::from(perm);
    append_fields(bytes, &[], &[mode, nlink, uid, gid, rdev, blksize, 0]);
}

/// `fuse_attr_out`.
pub fn encode_attributes(inode: &Inode) -> Vec<u8> {
    let mut bytes = encode_fields(&[MAX_TIMEOUT.as_secs()], &[0, 0]);
    append_attributes(&mut bytes, &to_attributes(inode));
    bytes
}

/// `fuse_entry_out` for a node id and its attributes, or for an absent name. `timeouts` are those of the
/// name and of the attributes.
pub fn encode_expiring_entry(entry: Option<(u64, &FileAttr)>, timeouts: [Duration; 2]) -> Vec<u8> {
    let mut bytes = encode_fields(&[entry.map_or(0, |(node, _)| node), 0], &[]);
    let seconds = timeouts.map(|timeout| timeout.as_secs());
    append_fields(&mut bytes, &seconds, &timeouts.map(|timeout| timeout.subsec_nanos()));
    match entry {
        Some((_, attributes)) => append_attributes(&mut bytes, attributes),
        None => bytes.put_bytes(0, ATTRIBUTES_LENGTH),
    }
    bytes
}

pub fn encode_entry(entry: Option<(u64, &Inode)>) -> Vec<u8> {
    let entry = entry.map(|(node, inode)| (node, to_attributes(inode)));
    let entry = entry.as_ref().map(|(node, attributes)| (*node, attributes));
    encode_expiring_entry(entry, [MAX_TIMEOUT; 2])
}

/// The `fuse_dirent` that follows an entry in `fuse_direntplus`. `cookie` continues the listing after it.
pub fn append_name(bytes: &mut Vec<u8>, (number, kind): (u64, FileType), name: &[u8], cookie: u64) {
    append_fields(bytes, &[number, cookie], &[name.len() as u32, get_type_bits(kind) >> 12]);
    bytes.put_slice(name);
    bytes.resize(bytes.len().next_multiple_of(8), 0);
}

/// `fuse_direntplus`.
pub fn encode_listed_entry(node: u64, inode: &Inode, name: &[u8], cookie: u64) -> Vec<u8> {
    let mut bytes = encode_entry(Some((node, inode)));
    append_name(&mut bytes, (inode.id.0, to_file_type(inode.kind)), name, cookie);
    bytes
}

/// `fuse_statfs_out` without blocks, so that `df` omits the mount.
pub fn encode_statistics() -> Vec<u8> {
    encode_fields(&[0; 5], &[4096, MAX_NAME_LENGTH as u32, 4096, 0, 0, 0, 0, 0, 0, 0])
}

pub enum Invalidation {
    /// The attributes, ACLs and listing of a node.
    Inode(u64),
    /// A name in a directory.
    Name(u64, Vec<u8>),
}

impl Invalidation {
    /// Returns the code and the body.
    pub fn encode_notification(&self) -> (i32, Vec<u8>) {
        match self {
            Self::Inode(node) => (NOTIFY_INVAL_INODE, encode_fields(&[*node, 0, 0], &[])),
            Self::Name(parent, name) => {
                let fields = encode_fields(&[*parent], &[name.len() as u32, 0]);
                (NOTIFY_INVAL_ENTRY, [&fields[..], name, &[0]].concat())
            }
        }
    }
}
