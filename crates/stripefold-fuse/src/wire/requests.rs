//! Decoding of requests.

use stripefold_protocol::metadata::{AttributeChanges, TimeChange};
use stripefold_protocol::{MODE_MASK, Name};
use zerocopy::FromBytes;

use super::{ErrorNumber, INodeNo, OpenFlags, join_time};

const MALFORMED: ErrorNumber = ErrorNumber(libc::EIO);

pub const FUSE_GETATTR_FH: u32 = 1 << 0;
pub const FUSE_READ_LOCKOWNER: u32 = 1 << 1;
pub const FUSE_LK_FLOCK: u32 = 1 << 0;
pub const FUSE_IOCTL_DIR: u32 = 1 << 4;
pub const FUSE_SETXATTR_ACL_KILL_SGID: u32 = 1 << 0;

const FATTR_MODE: u32 = 1 << 0;
const FATTR_UID: u32 = 1 << 1;
const FATTR_GID: u32 = 1 << 2;
const FATTR_SIZE: u32 = 1 << 3;
const FATTR_ATIME: u32 = 1 << 4;
const FATTR_MTIME: u32 = 1 << 5;
const FATTR_FH: u32 = 1 << 6;
const FATTR_ATIME_NOW: u32 = 1 << 7;
const FATTR_MTIME_NOW: u32 = 1 << 8;
const FATTR_KILL_SUIDGID: u32 = 1 << 11;

/// A header, and the arguments that have not been taken yet.
#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub header: InHeader,
    pub payload: &'a [u8],
}

impl<'a> Request<'a> {
    pub fn parse(message: &'a [u8]) -> Result<Self, ErrorNumber> {
        let (header, payload) = InHeader::read_from_prefix(message).map_err(|_| MALFORMED)?;
        Ok(Self { header, payload })
    }

    pub fn take_arguments<T: FromBytes>(&mut self) -> Result<T, ErrorNumber> {
        let arguments;
        (arguments, self.payload) = T::read_from_prefix(self.payload).map_err(|_| MALFORMED)?;
        Ok(arguments)
    }

    /// Omits the terminating zero.
    pub fn take_string(&mut self) -> Result<&'a [u8], ErrorNumber> {
        let string = std::ffi::CStr::from_bytes_until_nul(self.payload).map_err(|_| MALFORMED)?;
        self.payload = &self.payload[string.count_bytes() + 1..];
        Ok(string.to_bytes())
    }

    pub fn take_name(&mut self) -> Result<Name, ErrorNumber> {
        Ok(Name::new(self.take_string()?)?)
    }
}

/// `pid` is the id of the calling thread, or 0 outside the mount's PID namespace.
#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
pub struct InHeader {
    _len: u32,
    pub opcode: u32,
    pub unique: u64,
    pub nodeid: INodeNo,
    pub uid: u32,
    pub gid: u32,
    pub pid: u32,
    _padding: u32,
}

impl InHeader {
    /// The caller's user and group, unless the kernel cannot map them.
    pub fn find_owners(&self) -> Option<(u32, u32)> {
        (self.uid != u32::MAX && self.gid != u32::MAX).then_some((self.uid, self.gid))
    }
}

/// With `FUSE_INIT_EXT`, the upper half of the flags follows.
#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
pub struct InitIn {
    pub major: u32,
    pub minor: u32,
    pub max_readahead: u32,
    pub flags: u32,
}

#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
pub struct ForgetOne {
    pub nodeid: INodeNo,
    pub nlookup: u64,
}

#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
pub struct GetattrIn {
    pub getattr_flags: u32,
    _padding: u32,
    pub fh: u64,
}

#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
pub struct SetattrIn {
    valid: u32,
    _padding: u32,
    pub fh: u64,
    size: u64,
    _lock_owner: u64,
    atime: i64,
    mtime: i64,
    _ctime: i64,
    atimensec: u32,
    mtimensec: u32,
    _ctimensec: u32,
    mode: u32,
    _unused4: u32,
    uid: u32,
    gid: u32,
    _unused5: u32,
}

impl SetattrIn {
    fn has_flag(&self, flag: u32) -> bool {
        self.valid & flag != 0
    }

    pub fn has_handle(&self) -> bool {
        self.has_flag(FATTR_FH)
    }

    pub fn should_clear_setid(&self) -> bool {
        self.has_flag(FATTR_KILL_SUIDGID)
    }

    pub fn find_size(&self) -> Option<u64> {
        self.has_flag(FATTR_SIZE).then_some(self.size)
    }

    /// The new mode, owners and times.
    pub fn to_changes(self) -> AttributeChanges {
        let get_time = |now_flag, seconds, nanoseconds| match self.has_flag(now_flag) {
            true => TimeChange::Now,
            false => TimeChange::At(join_time(seconds, nanoseconds)),
        };
        AttributeChanges {
            mode: self.has_flag(FATTR_MODE).then_some(self.mode as u16 & MODE_MASK),
            uid: self.has_flag(FATTR_UID).then_some(self.uid),
            gid: self.has_flag(FATTR_GID).then_some(self.gid),
            atime: self
                .has_flag(FATTR_ATIME)
                .then(|| get_time(FATTR_ATIME_NOW, self.atime, self.atimensec)),
            mtime: self
                .has_flag(FATTR_MTIME)
                .then(|| get_time(FATTR_MTIME_NOW, self.mtime, self.mtimensec)),
            ..AttributeChanges::default()
        }
    }
}

#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
pub struct MknodIn {
    pub mode: u32,
    pub rdev: u32,
    pub umask: u32,
    _padding: u32,
}

#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
pub struct MkdirIn {
    pub mode: u32,
    pub umask: u32,
}

#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
pub struct CreateIn {
    pub flags: OpenFlags,
    pub mode: u32,
    pub umask: u32,
    _open_flags: u32,
}

/// `fuse_read_in` and `fuse_write_in`.
#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
pub struct TransferIn {
    pub fh: u64,
    pub offset: u64,
    pub size: u32,
    pub transfer_flags: u32,
    _lock_owner: u64,
    pub flags: OpenFlags,
    _padding: u32,
}

#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
pub struct FlushIn {
    pub fh: u64,
    _padding: u64,
    pub lock_owner: u64,
}

#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
pub struct FallocateIn {
    pub fh: u64,
    pub offset: u64,
    pub length: u64,
    pub mode: i32,
    _padding: u32,
}

#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
pub struct LseekIn {
    pub fh: u64,
    pub offset: i64,
    pub whence: i32,
    _padding: u32,
}

/// `fuse_getxattr_in`, and the start of `fuse_setxattr_in`.
#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
pub struct XattrIn {
    pub size: u32,
    pub flags: i32,
}

#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
pub struct LockIn {
    pub fh: u64,
    pub owner: u64,
    pub lk: super::FuseFileLock,
    pub lk_flags: u32,
    _padding: u32,
}

#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
pub struct IoctlIn {
    pub fh: u64,
    pub flags: u32,
    pub cmd: u32,
    _arg: u64,
    _in_size: u32,
    _out_size: u32,
}

#[derive(Clone, Copy, FromBytes)]
#[repr(C)]
pub struct CopyFileRangeIn {
    pub fh_in: u64,
    pub off_in: u64,
    pub nodeid_out: INodeNo,
    pub fh_out: u64,
    pub off_out: u64,
    pub len: u64,
    _flags: u64,
}
