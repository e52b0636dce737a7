//! Conversions between the types of fuser and of the protocol.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use fuser::{
    FallocateFlags, FileAttr, FileType, INodeNo, LockType, Mode, Owner, RenameFlags, SetAttr,
    TimeOrNow, XattrFlags,
};
use stripefold_client::AllocateMode;
use stripefold_protocol::metadata::{
    AttributeChanges, LockMode, NewInode, RenameMode, TimeChange, XattrCondition,
};
use stripefold_protocol::{Errno, FileKind, Inode, Name, Result, Timestamp};

/// `st_blksize`, from which stdio and coreutils size their buffers. Each write is one request.
pub const PREFERRED_IO_BYTES: u32 = 128 << 10;
pub const NANOSECONDS_PER_SECOND: i128 = 1_000_000_000;

pub fn parse_name(name: &OsStr) -> Result<Name> {
    Name::new(name.as_bytes())
}

/// The reply to LISTXATTR.
pub fn encode_xattr_names(names: impl IntoIterator<Item = Bytes>, is_root: bool) -> Bytes {
    let visible = names.into_iter().filter(|name| is_root || !name.starts_with(b"trusted."));
    visible.flat_map(|name| name.into_iter().chain([0])).collect()
}

pub fn to_file_type(kind: FileKind) -> FileType {
    match kind {
        FileKind::Regular => FileType::RegularFile,
        FileKind::Directory => FileType::Directory,
        FileKind::Symlink => FileType::Symlink,
        FileKind::Fifo => FileType::NamedPipe,
        FileKind::Socket => FileType::Socket,
        FileKind::CharacterDevice => FileType::CharDevice,
        FileKind::BlockDevice => FileType::BlockDevice,
    }
}

pub fn to_new_inode(file_type: FileType, mode: Mode, umask: Mode, owner: Owner) -> NewInode {
    let kind = match file_type {
        FileType::RegularFile => FileKind::Regular,
        FileType::Directory => FileKind::Directory,
        FileType::Symlink => FileKind::Symlink,
        FileType::NamedPipe => FileKind::Fifo,
        FileType::Socket => FileKind::Socket,
        FileType::CharDevice => FileKind::CharacterDevice,
        FileType::BlockDevice => FileKind::BlockDevice,
    };
    NewInode { umask: umask.bits(), ..NewInode::new(kind, mode.bits(), owner.uid, owner.gid) }
}

/// For replies of which the kernel reads only the inode number. 0 makes a negative entry.
pub fn build_empty_attributes(inode: INodeNo) -> FileAttr {
    FileAttr {
        ino: inode,
        size: 0,
        blocks: 0,
        atime: UNIX_EPOCH,
        mtime: UNIX_EPOCH,
        ctime: UNIX_EPOCH,
        crtime: UNIX_EPOCH,
        kind: FileType::Directory,
        perm: 0,
        nlink: 0,
        uid: 0,
        gid: 0,
        rdev: 0,
        blksize: PREFERRED_IO_BYTES,
        flags: 0,
    }
}

pub fn to_attributes(inode: &Inode) -> FileAttr {
    FileAttr {
        size: inode.size,
        blocks: inode.allocated_bytes.div_ceil(512),
        atime: to_system_time(inode.atime),
        mtime: to_system_time(inode.mtime),
        ctime: to_system_time(inode.ctime),
        kind: to_file_type(inode.kind),
        perm: inode.mode,
        nlink: inode.link_count,
        uid: inode.uid,
        gid: inode.gid,
        rdev: inode.get_device_number(),
        ..build_empty_attributes(INodeNo(inode.id.0))
    }
}

fn to_system_time(time: Timestamp) -> SystemTime {
    let limit = i128::from(i64::MAX) * NANOSECONDS_PER_SECOND;
    let distance = Duration::from_nanos_u128(time.0.clamp(-limit, limit).unsigned_abs());
    if time.0 < 0 { UNIX_EPOCH - distance } else { UNIX_EPOCH + distance }
}

pub fn to_timestamp(time: SystemTime) -> Timestamp {
    Timestamp(match time.duration_since(UNIX_EPOCH) {
        Ok(distance) => distance.as_nanos() as i128,
        Err(error) => -(error.duration().as_nanos() as i128),
    })
}

fn to_time_change(time: TimeOrNow) -> TimeChange {
    let TimeOrNow::SpecificTime(time) = time else { return TimeChange::Now };
    TimeChange::At(to_timestamp(time))
}

pub fn to_attribute_changes(changes: &SetAttr) -> AttributeChanges {
    AttributeChanges {
        mode: changes.mode.map(|mode| mode.bits()),
        uid: changes.uid,
        gid: changes.gid,
        atime: changes.atime.map(to_time_change),
        mtime: changes.mtime.map(to_time_change),
        ..AttributeChanges::default()
    }
}

pub fn to_rename_mode(flags: RenameFlags, owner: Option<Owner>) -> Result<RenameMode> {
    if flags - RenameFlags::RENAME_NOREPLACE == RenameFlags::RENAME_WHITEOUT {
        let Owner { uid, gid, .. } = owner.ok_or(Errno::InvalidArgument)?;
        let can_replace = !flags.contains(RenameFlags::RENAME_NOREPLACE);
        return Ok(RenameMode::Whiteout { can_replace, uid, gid });
    }
    match flags {
        RenameFlags::RENAME_NOREPLACE => Ok(RenameMode::NoReplace),
        RenameFlags::RENAME_EXCHANGE => Ok(RenameMode::Exchange),
        _ if flags.is_empty() => Ok(RenameMode::Replace),
        _ => Err(Errno::InvalidArgument.into()),
    }
}

pub fn to_allocate_mode(flags: FallocateFlags) -> Result<AllocateMode> {
    let keeps_size = flags.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE);
    match (flags - FallocateFlags::FALLOC_FL_KEEP_SIZE, keeps_size) {
        (FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE, true) => {
            Ok(AllocateMode::PunchHole)
        }
        (FallocateFlags::FALLOC_FL_ZERO_RANGE, false) => Ok(AllocateMode::ZeroRange),
        (flags, true) if flags.is_empty() => Ok(AllocateMode::KeepSize),
        (flags, false) if flags.is_empty() => Ok(AllocateMode::Extend),
        _ => Err(Errno::NotSupported.into()),
    }
}

pub fn to_xattr_condition(flags: XattrFlags) -> Result<XattrCondition> {
    match flags {
        XattrFlags::XATTR_CREATE => Ok(XattrCondition::MustBeAbsent),
        XattrFlags::XATTR_REPLACE => Ok(XattrCondition::MustExist),
        _ if flags.is_empty() => Ok(XattrCondition::None),
        _ => Err(Errno::InvalidArgument.into()),
    }
}

pub fn to_lock_mode(lock_type: LockType) -> LockMode {
    match lock_type {
        LockType::Read => LockMode::Shared,
        LockType::Write => LockMode::Exclusive,
        LockType::Unlock => LockMode::Unlocked,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timestamps_round_trip_and_saturate() {
        for nanoseconds in [0, 1, -1, 1_700_000_000_123_456_789, -4_000_000_000_000_000_001] {
            let time = TimeOrNow::SpecificTime(to_system_time(Timestamp(nanoseconds)));
            assert_eq!(to_time_change(time), TimeChange::At(Timestamp(nanoseconds)));
        }
        assert!(to_system_time(Timestamp(i128::MIN)) < to_system_time(Timestamp(i128::MAX)));
    }
}
