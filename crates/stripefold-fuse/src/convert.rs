//! Conversions from the arguments of system calls to the types of the protocol.

use bytes::Bytes;
use stripefold_client::AllocateMode;
use stripefold_protocol::metadata::{LockMode, NewInode, RenameMode, XattrCondition};
use stripefold_protocol::{Errno, FileKind, MODE_MASK, Result};

use crate::wire::{FILE_TYPES, InHeader};

/// The reply to LISTXATTR.
pub fn encode_xattr_names(names: impl IntoIterator<Item = Bytes>, is_root: bool) -> Bytes {
    let visible = names.into_iter().filter(|name| is_root || !name.starts_with(b"trusted."));
    visible.flat_map(|name| name.into_iter().chain([0])).collect()
}

pub fn to_file_kind(mode: u32) -> Result<FileKind> {
    let file_type = FILE_TYPES.iter().find(|(_, bits)| *bits == mode & libc::S_IFMT);
    Ok(file_type.ok_or(Errno::InvalidArgument)?.0)
}

pub fn to_new_inode(header: &InHeader, kind: FileKind, mode: u32, umask: u32) -> NewInode {
    let [mode, umask] = [mode, umask].map(|bits| bits as u16 & MODE_MASK);
    NewInode { umask, ..NewInode::new(kind, mode, header.uid, header.gid) }
}

pub fn to_rename_mode(header: &InHeader, flags: u32) -> Result<RenameMode> {
    match flags {
        0 => Ok(RenameMode::Replace),
        libc::RENAME_NOREPLACE => Ok(RenameMode::NoReplace),
        libc::RENAME_EXCHANGE => Ok(RenameMode::Exchange),
        _ if flags & !libc::RENAME_NOREPLACE == libc::RENAME_WHITEOUT => {
            let (uid, gid) = header.find_owners().ok_or(Errno::InvalidArgument)?;
            Ok(RenameMode::Whiteout { can_replace: flags & libc::RENAME_NOREPLACE == 0, uid, gid })
        }
        _ => Err(Errno::InvalidArgument.into()),
    }
}

pub fn to_allocate_mode(flags: i32) -> Result<AllocateMode> {
    match (flags & !libc::FALLOC_FL_KEEP_SIZE, flags & libc::FALLOC_FL_KEEP_SIZE != 0) {
        (libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_ZERO_RANGE, true) => {
            Ok(AllocateMode::PunchHole)
        }
        (libc::FALLOC_FL_ZERO_RANGE, false) => Ok(AllocateMode::ZeroRange),
        (0, true) => Ok(AllocateMode::KeepSize),
        (0, false) => Ok(AllocateMode::Extend),
        _ => Err(Errno::NotSupported.into()),
    }
}

pub fn to_xattr_condition(flags: i32) -> Result<XattrCondition> {
    match flags {
        0 => Ok(XattrCondition::None),
        libc::XATTR_CREATE => Ok(XattrCondition::MustBeAbsent),
        libc::XATTR_REPLACE => Ok(XattrCondition::MustExist),
        _ => Err(Errno::InvalidArgument.into()),
    }
}

pub fn to_lock_mode(lock_type: i32) -> Result<LockMode> {
    match lock_type {
        libc::F_RDLCK => Ok(LockMode::Shared),
        libc::F_WRLCK => Ok(LockMode::Exclusive),
        libc::F_UNLCK => Ok(LockMode::Unlocked),
        _ => Err(Errno::InvalidArgument.into()),
    }
}
