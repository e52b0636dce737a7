//! Encoding of replies and notifications.

use std::time::Duration;

use bytes::Bytes;
use stripefold_protocol::{Errno, FileKind, Inode, Result, Timestamp};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{FopenFlags, INodeNo};

/// `st_blksize`, from which stdio and coreutils size their buffers. Each write is one request.
const PREFERRED_IO_BYTES: u32 = 128 << 10;
const NANOSECONDS_PER_SECOND: i128 = 1_000_000_000;

pub const FUSE_EXPIRE_ONLY: u32 = 1 << 0;
pub const FUSE_NOTIFY_INVAL_INODE: i32 = 2;
pub const FUSE_NOTIFY_INVAL_ENTRY: i32 = 3;
pub const FUSE_NOTIFY_STORE: i32 = 4;
pub const FUSE_NOTIFY_RESEND: i32 = 7;

/// Each kind with its bits in a mode.
pub const FILE_TYPES: [(FileKind, u32); 7] = [
    (FileKind::Regular, libc::S_IFREG),
    (FileKind::Directory, libc::S_IFDIR),
    (FileKind::Symlink, libc::S_IFLNK),
    (FileKind::Fifo, libc::S_IFIFO),
    (FileKind::Socket, libc::S_IFSOCK),
    (FileKind::CharacterDevice, libc::S_IFCHR),
    (FileKind::BlockDevice, libc::S_IFBLK),
];

fn get_type_bits(kind: FileKind) -> u32 {
    FILE_TYPES.iter().find(|(other, _)| *other == kind).expect("the table has each kind").1
}

pub fn encode_struct(value: impl IntoBytes + Immutable) -> Bytes {
    Bytes::copy_from_slice(value.as_bytes())
}

/// The seconds, which saturate, and the nanoseconds after them.
pub(super) fn split_time(Timestamp(time): Timestamp) -> (i64, u32) {
    let seconds = time.div_euclid(NANOSECONDS_PER_SECOND).clamp(i64::MIN.into(), i64::MAX.into());
    (seconds as i64, time.rem_euclid(NANOSECONDS_PER_SECOND) as u32)
}

pub(super) fn join_time(seconds: i64, nanoseconds: u32) -> Timestamp {
    Timestamp(i128::from(seconds) * NANOSECONDS_PER_SECOND + i128::from(nanoseconds))
}

#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct OutHeader {
    len: u32,
    error: i32,
    unique: u64,
}

impl OutHeader {
    /// `code` is a negated errno. With a `request_id` of 0 it is the kind of a notification.
    pub fn new(request_id: u64, code: i32, body_length: usize) -> Self {
        Self { len: (size_of::<Self>() + body_length) as u32, error: code, unique: request_id }
    }
}

#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct InitOut {
    pub major: u32,
    pub minor: u32,
    pub max_readahead: u32,
    pub flags: u32,
    pub max_background: u16,
    pub congestion_threshold: u16,
    pub max_write: u32,
    pub time_gran: u32,
    pub max_pages: u16,
    pub map_alignment: u16,
    pub flags2: u32,
    pub unused: [u32; 7],
}

/// `fuse_attr`. The times are atime, mtime and ctime.
#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct FileAttr {
    pub ino: INodeNo,
    pub size: u64,
    pub blocks: u64,
    pub seconds: [i64; 3],
    pub nanoseconds: [u32; 3],
    pub mode: u32,
    pub nlink: u32,
    pub uid: u32,
    pub gid: u32,
    pub rdev: u32,
    pub blksize: u32,
    pub flags: u32,
}

impl FileAttr {
    pub fn from_inode(inode: &Inode) -> Self {
        let times = [inode.atime, inode.mtime, inode.ctime].map(split_time);
        Self {
            ino: INodeNo(inode.id.0),
            size: inode.size,
            blocks: inode.allocated_bytes.div_ceil(512),
            seconds: times.map(|(seconds, _)| seconds),
            nanoseconds: times.map(|(_, nanoseconds)| nanoseconds),
            mode: get_type_bits(inode.kind) | u32::from(inode.mode),
            nlink: inode.link_count,
            uid: inode.uid,
            gid: inode.gid,
            rdev: inode.get_device_number(),
            blksize: PREFERRED_IO_BYTES,
            flags: 0,
        }
    }

    /// For a directory that has no inode in the cluster.
    pub fn for_directory(node: INodeNo, permission_bits: u32) -> Self {
        let mode = libc::S_IFDIR | permission_bits;
        Self { ino: node, mode, nlink: 2, blksize: PREFERRED_IO_BYTES, ..Self::default() }
    }
}

#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct AttrOut {
    attr_valid: u64,
    attr_valid_nsec: u32,
    _padding: u32,
    attr: FileAttr,
}

impl AttrOut {
    pub fn new(attr: FileAttr, timeout: Duration) -> Self {
        Self {
            attr_valid: timeout.as_secs(),
            attr_valid_nsec: timeout.subsec_nanos(),
            _padding: 0,
            attr,
        }
    }
}

/// In a listing, the default makes the kernel cache nothing.
#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct EntryOut {
    nodeid: INodeNo,
    generation: u64,
    timeout_seconds: [u64; 2],
    timeout_nanoseconds: [u32; 2],
    attr: FileAttr,
}

impl EntryOut {
    /// `timeouts` are those of the name and of the attributes.
    pub fn new(node: INodeNo, attr: FileAttr, timeouts: [Duration; 2]) -> Self {
        Self {
            nodeid: node,
            // Node ids are never reused.
            generation: 0,
            timeout_seconds: timeouts.map(|timeout| timeout.as_secs()),
            timeout_nanoseconds: timeouts.map(|timeout| timeout.subsec_nanos()),
            attr,
        }
    }

    pub fn for_absent_name(timeout: Duration) -> Self {
        Self::new(INodeNo(0), FileAttr::default(), [timeout; 2])
    }
}

#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct OpenOut {
    fh: u64,
    open_flags: u32,
    _backing_id: u32,
}

impl OpenOut {
    pub fn new(handle: u64, flags: FopenFlags) -> Self {
        Self { fh: handle, open_flags: flags.bits(), _backing_id: 0 }
    }
}

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct FuseFileLock {
    pub start: u64,
    pub end: u64,
    pub lock_type: i32,
    pub pid: u32,
}

#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct StatfsOut {
    pub blocks: u64,
    pub bfree: u64,
    pub bavail: u64,
    pub files: u64,
    pub ffree: u64,
    pub bsize: u32,
    pub namelen: u32,
    pub frsize: u32,
    pub padding: [u32; 7],
}

/// The reply to GETXATTR or LISTXATTR. A `buffer_length` of 0 asks for the length of `value`.
pub fn encode_xattr(value: Bytes, buffer_length: u32) -> Result<Bytes> {
    match buffer_length as usize {
        0 => Ok(encode_struct([value.len() as u32, 0])),
        length if length < value.len() => Err(Errno::OutOfRange.into()),
        _ => Ok(value),
    }
}

#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
struct Dirent {
    ino: INodeNo,
    off: u64,
    namelen: u32,
    file_type: u32,
}

/// What a READDIR or READDIRPLUS asks for.
#[derive(Clone, Copy)]
pub struct ListingFormat {
    pub max_length: usize,
    pub has_attributes: bool,
}

impl ListingFormat {
    fn compute_entry_length(self, name_length: usize) -> usize {
        let prefix_length = if self.has_attributes { size_of::<EntryOut>() } else { 0 };
        (prefix_length + size_of::<Dirent>() + name_length).next_multiple_of(8)
    }

    /// No more entries fit into the reply.
    pub fn compute_max_count(self) -> usize {
        self.max_length.div_ceil(self.compute_entry_length(1))
    }
}

pub struct ListingEncoder {
    bytes: Vec<u8>,
    format: ListingFormat,
}

impl ListingEncoder {
    pub fn new(format: ListingFormat) -> Self {
        Self { bytes: Vec::new(), format }
    }

    pub fn has_room(&self, name: &[u8]) -> bool {
        self.count_fitting_names([name]) == 1
    }

    /// How many of `names` can be appended in this order.
    pub fn count_fitting_names<'a>(&self, names: impl IntoIterator<Item = &'a [u8]>) -> usize {
        let mut length = self.bytes.len();
        let is_fitting = |name: &&[u8]| {
            length += self.format.compute_entry_length(name.len());
            length <= self.format.max_length
        };
        names.into_iter().take_while(is_fitting).count()
    }

    /// Requires [`Self::has_room`]. `cookie` continues the listing after this entry. READDIR omits `entry`.
    pub fn append_entry(
        &mut self,
        (number, kind): (INodeNo, FileKind),
        name: &[u8],
        cookie: u64,
        entry: EntryOut,
    ) {
        if self.format.has_attributes {
            self.bytes.extend_from_slice(entry.as_bytes());
        }
        let (namelen, file_type) = (name.len() as u32, get_type_bits(kind) >> 12);
        self.bytes
            .extend_from_slice(Dirent { ino: number, off: cookie, namelen, file_type }.as_bytes());
        self.bytes.extend_from_slice(name);
        self.bytes.resize(self.bytes.len().next_multiple_of(8), 0);
    }

    pub fn into_bytes(self) -> Bytes {
        self.bytes.into()
    }
}

#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub struct NotifyStoreOut {
    pub nodeid: INodeNo,
    pub offset: u64,
    pub size: u32,
    pub padding: u32,
}

/// A `fuse_ioctl_out` that reports success, and `data`.
pub fn encode_ioctl(data: &[u8]) -> Bytes {
    [&[0; 16], data].concat().into()
}
