//! Reads the entries, extended attributes and data of open local files.

use std::collections::BTreeSet;
use std::ffi::{CStr, CString};
use std::fs::{File, Metadata};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::SystemTime;

use anyhow::{Context, Result};
use bytes::Bytes;
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, SeekFrom};
use rustix::io::Errno;

use super::MARKER_XATTR_NAME;

/// The data in one read, record or batch. Small enough to stay in the CPU's cache.
pub const BLOCK_LENGTH: usize = 256 << 10;
/// Linux's limit for a value, and for the list of names.
const XATTR_BUFFER_LENGTH: usize = 64 << 10;

/// The calls on descriptors refuse one with `O_PATH`. This path leads to the inode, even of a symlink.
pub fn get_descriptor_path(file: &File) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

/// An inode of any kind, and its attributes when it was opened.
pub struct OpenInode {
    pub file: File,
    pub metadata: Metadata,
}

impl OpenInode {
    pub fn new(file: File) -> Result<Self> {
        Ok(Self { metadata: file.metadata()?, file })
    }

    /// Does not follow a symlink. The result has `O_PATH`.
    pub fn find_entry(directory: &File, name: &CStr) -> Result<Option<Self>> {
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        match rustix::fs::openat(directory, name, flags, Mode::empty()) {
            Err(Errno::NOENT) => Ok(None),
            file => Self::new(file?.into()).map(Some),
        }
    }

    pub fn open_entry(directory: &File, name: &CStr) -> Result<Self> {
        Ok(Self::find_entry(directory, name)?.ok_or(Errno::NOENT)?)
    }

    /// Only for a regular file or a directory.
    pub fn open_for_reading(&self) -> std::io::Result<File> {
        File::open(get_descriptor_path(&self.file))
    }

    pub fn get_id(&self) -> (u64, u64) {
        (self.metadata.dev(), self.metadata.ino())
    }
}

/// The handles of local file systems and of NFS are shorter.
const MAX_HANDLE_LENGTH: usize = 64;

/// Tells a closed file from a later one that has reused its inode number.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum FileVersion {
    /// With the inode's generation, so it stays the same while the file changes.
    Handle { id: (u64, u64), handle: [u8; MAX_HANDLE_LENGTH] },
    /// For a file system without handles.
    Attributes {
        id: (u64, u64),
        size: u64,
        mtime: (i64, i64),
        /// The birth time, or the ctime on a file system without one.
        origin: Result<SystemTime, (i64, i64)>,
    },
}

impl FileVersion {
    pub fn new(file: &File, metadata: &Metadata) -> Self {
        let id = (metadata.dev(), metadata.ino());
        match read_file_handle(file) {
            Some(handle) => Self::Handle { id, handle },
            None => Self::Attributes {
                id,
                size: metadata.len(),
                mtime: (metadata.mtime(), metadata.mtime_nsec()),
                origin: metadata.created().map_err(|_| (metadata.ctime(), metadata.ctime_nsec())),
            },
        }
    }
}

fn read_file_handle(file: &File) -> Option<[u8; MAX_HANDLE_LENGTH]> {
    /// `struct file_handle`: the capacity, the type and the bytes.
    #[repr(C)]
    struct FileHandle(u32, i32, [u8; MAX_HANDLE_LENGTH]);

    let (mut handle, mut mount_id) = (FileHandle(MAX_HANDLE_LENGTH as u32, 0, [0; _]), 0);
    // SAFETY: The kernel writes at most the stated capacity. No safe library has this call.
    let result = unsafe {
        let handle = (&raw mut handle).cast();
        libc::name_to_handle_at(
            file.as_raw_fd(),
            c"".as_ptr(),
            handle,
            &mut mount_id,
            libc::AT_EMPTY_PATH,
        )
    };
    (result == 0).then_some(handle.2)
}

/// True if `name` in `directory` still leads to the open inode with `metadata`.
pub fn has_entry(directory: &File, name: &CStr, metadata: &Metadata) -> Result<bool> {
    match rustix::fs::statat(directory, name, AtFlags::SYMLINK_NOFOLLOW) {
        Ok(status) => Ok((status.st_dev, status.st_ino) == (metadata.dev(), metadata.ino())),
        Err(Errno::NOENT | Errno::STALE) => Ok(false),
        Err(errno) => Err(errno.into()),
    }
}

/// The type, the inode number and the name of each entry.
pub fn list_entries(directory: &File) -> Result<Vec<(FileType, u64, CString)>> {
    let entries = Dir::read_from(directory)?.map(|entry| {
        entry.map(|entry| (entry.file_type(), entry.ino(), CString::from(entry.file_name())))
    });
    let mut entries = entries.collect::<Result<Vec<_>, _>>()?;
    entries.retain(|(_, _, name)| !matches!(name.to_bytes(), b"." | b".."));
    Ok(entries)
}

pub fn list_names(directory: &OpenInode) -> Result<BTreeSet<CString>> {
    Ok(list_entries(&directory.open_for_reading()?)?.into_iter().map(|(_, _, name)| name).collect())
}

/// False for what describes only its own inode: the marker of an export, the properties of a file
/// system, and the second names under which XFS shows root its ACLs.
pub fn is_portable_xattr(name: &[u8]) -> bool {
    let excluded_names = [MARKER_XATTR_NAME, "trusted.SGI_ACL_FILE", "trusted.SGI_ACL_DEFAULT"];
    let prefixes = ["user.", "trusted.", "security.", "system.posix_acl_"];
    prefixes.iter().any(|prefix| name.starts_with(prefix.as_bytes()))
        && !excluded_names.map(str::as_bytes).contains(&name)
}

/// Returns only the portable ones.
pub fn read_xattrs(file: &File) -> Result<Vec<(Bytes, Bytes)>> {
    let message = "cannot read its extended attributes";
    let length = match rustix::fs::flistxattr_query(file) {
        Err(Errno::BADF) => rustix::fs::listxattr_query(get_descriptor_path(file)),
        length => length,
    };
    if let Ok(0) | Err(Errno::NOTSUP) = length {
        return Ok(Vec::new());
    }
    let (path, mut buffer) = (get_descriptor_path(file), vec![0; XATTR_BUFFER_LENGTH]);
    let length = rustix::fs::listxattr(&path, &mut buffer[..]).context(message)?;
    let names = Bytes::copy_from_slice(&buffer[..length]);
    let read_value = |name: &[u8]| {
        let length = rustix::fs::getxattr(&path, name, &mut buffer[..]).context(message)?;
        Ok((names.slice_ref(name), Bytes::copy_from_slice(&buffer[..length])))
    };
    names.split(|byte| *byte == 0).filter(|name| is_portable_xattr(name)).map(read_value).collect()
}

/// The ranges between the holes in the first `size` bytes.
pub fn list_data_ranges(file: &File, size: u64) -> Result<Vec<Range<u64>>> {
    let (mut ranges, mut end) = (Vec::new(), 0);
    while end < size {
        let start = match rustix::fs::seek(file, SeekFrom::Data(end)) {
            Err(Errno::NXIO) if file.metadata()?.len() >= size => break,
            start => start.context("cannot find its data")?,
        };
        end = rustix::fs::seek(file, SeekFrom::Hole(start))?.max(start + 1).min(size);
        ranges.push(start..end);
    }
    Ok(ranges)
}

pub fn split_into_blocks(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let end = range.end;
    range.step_by(BLOCK_LENGTH).map(move |start| start..end.min(start + BLOCK_LENGTH as u64))
}

pub fn read_block(file: &File, block: Range<u64>) -> Result<Vec<u8>> {
    let mut bytes = vec![0; (block.end - block.start) as usize];
    (file.read_exact_at(&mut bytes, block.start))
        .with_context(|| format!("cannot read its bytes {block:?}"))?;
    Ok(bytes)
}

/// Calls `consume` with the offset and the bytes of each block of data in the first `size` bytes.
pub fn read_data_blocks(
    file: &File,
    size: u64,
    mut consume: impl FnMut(u64, Vec<u8>) -> Result<()>,
) -> Result<()> {
    let mut blocks = list_data_ranges(file, size)?.into_iter().flat_map(split_into_blocks);
    blocks.try_for_each(|block| consume(block.start, read_block(file, block)?))
}
