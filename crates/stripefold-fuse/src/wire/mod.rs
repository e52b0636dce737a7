//! The messages of the FUSE protocol. Structures and their fields are those of `linux/fuse.h`.

pub mod opcodes;
mod replies;
mod requests;

use bitflags::bitflags;
use stripefold_protocol::{Errno, Error};
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub use self::replies::*;
pub use self::requests::*;

/// The kernel's id of an inode, or an inode number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
pub struct INodeNo(pub u64);

impl INodeNo {
    pub const ROOT: Self = Self(1);
}

/// The error in a reply. Some, such as `ENOSYS`, concern only the kernel and have no [`Errno`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ErrorNumber(pub i32);

impl From<Errno> for ErrorNumber {
    fn from(errno: Errno) -> Self {
        Self(errno as i32)
    }
}

impl From<Error> for ErrorNumber {
    fn from(error: Error) -> Self {
        error.to_errno().into()
    }
}

/// The flags of `open`.
#[derive(Clone, Copy, Debug, FromBytes)]
#[repr(transparent)]
pub struct OpenFlags(pub i32);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AccessMode {
    ReadOnly,
    WriteOnly,
    ReadWrite,
}

impl OpenFlags {
    pub fn get_access_mode(self) -> AccessMode {
        match self.0 & libc::O_ACCMODE {
            libc::O_WRONLY => AccessMode::WriteOnly,
            libc::O_RDWR => AccessMode::ReadWrite,
            _ => AccessMode::ReadOnly,
        }
    }
}

bitflags! {
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct InitFlags: u64 {
        const FUSE_ASYNC_READ = 1 << 0;
        const FUSE_POSIX_LOCKS = 1 << 1;
        const FUSE_ATOMIC_O_TRUNC = 1 << 3;
        const FUSE_EXPORT_SUPPORT = 1 << 4;
        const FUSE_BIG_WRITES = 1 << 5;
        const FUSE_DONT_MASK = 1 << 6;
        const FUSE_FLOCK_LOCKS = 1 << 10;
        const FUSE_AUTO_INVAL_DATA = 1 << 12;
        const FUSE_DO_READDIRPLUS = 1 << 13;
        const FUSE_ASYNC_DIO = 1 << 15;
        const FUSE_WRITEBACK_CACHE = 1 << 16;
        const FUSE_PARALLEL_DIROPS = 1 << 18;
        const FUSE_POSIX_ACL = 1 << 20;
        const FUSE_MAX_PAGES = 1 << 22;
        const FUSE_CACHE_SYMLINKS = 1 << 23;
        const FUSE_EXPLICIT_INVAL_DATA = 1 << 25;
        const FUSE_HANDLE_KILLPRIV_V2 = 1 << 28;
        const FUSE_SETXATTR_EXT = 1 << 29;
        const FUSE_INIT_EXT = 1 << 30;
        const FUSE_HAS_EXPIRE_ONLY = 1 << 35;
        const FUSE_DIRECT_IO_ALLOW_MMAP = 1 << 36;
        const FUSE_HAS_RESEND = 1 << 39;
        const FUSE_HAS_SYNCFS = 1 << 44;
    }

    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct FopenFlags: u32 {
        const FOPEN_DIRECT_IO = 1 << 0;
        const FOPEN_KEEP_CACHE = 1 << 1;
        const FOPEN_NOFLUSH = 1 << 5;
    }

    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct WriteFlags: u32 {
        const FUSE_WRITE_CACHE = 1 << 0;
        const FUSE_WRITE_LOCKOWNER = 1 << 1;
        const FUSE_WRITE_KILL_SUIDGID = 1 << 2;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use stripefold_protocol::{FileKind, Timestamp};

    use super::*;

    #[test]
    fn structures_have_the_lengths_of_the_kernel() {
        let lengths = [
            (size_of::<InHeader>(), 40),
            (size_of::<SetattrIn>(), 88),
            (size_of::<TransferIn>(), 40),
            (size_of::<LockIn>(), 48),
            (size_of::<IoctlIn>(), 32),
            (size_of::<CopyFileRangeIn>(), 56),
            (size_of::<AttrOut>(), 104),
            (size_of::<EntryOut>(), 128),
            (size_of::<StatfsOut>(), 80),
            (size_of::<InitOut>(), 64),
        ];
        lengths.into_iter().for_each(|(length, expected)| assert_eq!(length, expected));
    }

    #[test]
    fn truncated_request_fails_without_a_panic() {
        let message = [&[0; 40][..], &7_u64.to_ne_bytes(), b"name\0"].concat();
        let decode = |length| {
            let mut request = Request::parse(&message[..length])?;
            Ok::<_, ErrorNumber>((request.take_arguments::<u64>()?, request.take_string()?))
        };
        assert_eq!(decode(message.len()), Ok((7, &b"name"[..])));
        (0..message.len())
            .for_each(|length| assert_eq!(decode(length), Err(ErrorNumber(libc::EIO))));
    }

    #[test]
    fn times_round_trip_and_saturate() {
        for nanoseconds in [0, 1, -1, 1_700_000_000_123_456_789, -4_000_000_000_000_000_001] {
            let (seconds, fraction) = split_time(Timestamp(nanoseconds));
            assert!(fraction < 1_000_000_000);
            assert_eq!(join_time(seconds, fraction), Timestamp(nanoseconds));
        }
        assert_eq!(
            [i128::MIN, i128::MAX].map(|time| split_time(Timestamp(time)).0),
            [i64::MIN, i64::MAX]
        );
    }

    #[test]
    fn listing_pads_names_and_refuses_an_entry_beyond_its_limit() {
        let mut listing =
            ListingEncoder::new(ListingFormat { max_length: 2 * 160 - 1, has_attributes: true });
        let entry = EntryOut::new(INodeNo(5), FileAttr::default(), [Duration::ZERO; 2]);
        assert!(listing.has_room(b"a"));
        listing.append_entry((INodeNo(6), FileKind::Regular), b"a", 9, entry);
        assert!(!listing.has_room(b"b"));
        let bytes = listing.into_bytes();
        assert_eq!((bytes.len(), &bytes[..8]), (160, &5_u64.to_ne_bytes()[..]));
        assert_eq!(
            (&bytes[128..136], &bytes[152..]),
            (&6_u64.to_ne_bytes()[..], &b"a\0\0\0\0\0\0\0"[..])
        );
    }
}
