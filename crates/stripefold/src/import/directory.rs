//! Reads a local directory tree. It follows no symlink, even one that appears during the walk.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ffi::{CStr, CString};
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, SeekFrom, major, minor};
use rustix::io::Errno;
use stripefold_client::{ImportRecord, MAX_IMPORT_PATH_LENGTH};
use stripefold_protocol::FileKind;
use stripefold_protocol::metadata::NewInode;

use super::{BLOCK_LENGTH, RecordSink, build_inode, encode_device, to_timestamp};

/// For one recursion per component of the longest path.
pub const STACK_BYTES: usize = 32 << 20;
/// Linux's limit for a value, and for the list of names.
const XATTR_BUFFER_LENGTH: usize = 64 << 10;

struct Walk<'a> {
    sink: &'a mut RecordSink,
    /// After an error, the path that caused it.
    path: Vec<u8>,
    /// The first path of each device and inode number with several links.
    linked_paths: HashMap<(u64, u64), Bytes>,
    xattr_buffer: Vec<u8>,
}

pub fn read_directory_tree(root: File, sink: &mut RecordSink) -> Result<()> {
    let xattr_buffer = vec![0; XATTR_BUFFER_LENGTH];
    let mut walk = Walk { sink, path: b".".into(), linked_paths: HashMap::new(), xattr_buffer };
    walk.read_inode(&root).with_context(|| format!("cannot read \"{}\"", walk.path.escape_ascii()))
}

impl Walk<'_> {
    fn read_entries(&mut self, directory: &File) -> Result<()> {
        let entries = Dir::read_from(directory)?.map(|entry| {
            entry.map(|entry| (entry.file_type(), entry.ino(), CString::from(entry.file_name())))
        });
        let mut entries = entries.collect::<Result<Vec<_>, _>>()?;
        entries.retain(|(_, _, name)| !matches!(name.to_bytes(), b"." | b".."));
        // A directory's files then share packs, and are read in about their order on the disk.
        entries.sort_unstable_by_key(|(file_type, number, _)| (file_type.is_dir(), *number));
        let path_length = self.path.len();
        for (file_type, _, name) in entries {
            self.path.extend([b"/", name.to_bytes()].concat());
            ensure!(self.path.len() <= MAX_IMPORT_PATH_LENGTH, Errno::NAMETOOLONG);
            self.read_inode(&open_entry(directory, &name, file_type)?)?;
            self.path.truncate(path_length);
        }
        Ok(())
    }

    fn read_inode(&mut self, file: &File) -> Result<()> {
        let metadata = file.metadata()?;
        if !metadata.is_dir() && metadata.nlink() > 1 {
            let path = Bytes::copy_from_slice(&self.path);
            match self.linked_paths.entry((metadata.dev(), metadata.ino())) {
                Entry::Vacant(entry) => drop(entry.insert_entry(path)),
                Entry::Occupied(entry) => {
                    return self
                        .sink
                        .send_record(ImportRecord::HardLink { path, target: entry.get().clone() });
                }
            }
        }
        let kind = match FileType::from_raw_mode(metadata.mode()) {
            FileType::RegularFile => FileKind::Regular,
            FileType::Directory => FileKind::Directory,
            FileType::Symlink => FileKind::Symlink,
            FileType::Fifo => FileKind::Fifo,
            FileType::Socket => FileKind::Socket,
            FileType::CharacterDevice => FileKind::CharacterDevice,
            FileType::BlockDevice => FileKind::BlockDevice,
            FileType::Unknown => bail!("mode {:o} has an unknown file type", metadata.mode()),
        };
        let inode = NewInode::new(kind, metadata.mode() as u16, metadata.uid(), metadata.gid());
        let mut inode = build_inode(inode, to_timestamp(metadata.mtime(), metadata.mtime_nsec()));
        inode.atime = to_timestamp(metadata.atime(), metadata.atime_nsec());
        inode.size = metadata.len();
        inode.device = encode_device(major(metadata.rdev()), minor(metadata.rdev()))?;
        inode.xattrs = self.read_xattrs(file).context("cannot read its extended attributes")?;
        if kind == FileKind::Symlink {
            inode.symlink_target =
                rustix::fs::readlinkat(file, c"", Vec::new())?.into_bytes().into();
        }
        self.sink.send_inode(&self.path, inode)?;
        match kind {
            FileKind::Directory => self.read_entries(file),
            FileKind::Regular => self.read_data(file, metadata.len()),
            _ => Ok(()),
        }
    }

    fn read_xattrs(&mut self, file: &File) -> Result<Vec<(Bytes, Bytes)>> {
        // The calls on descriptors refuse one with `O_PATH`.
        let build_path = || format!("/proc/self/fd/{}", file.as_raw_fd());
        let buffer = &mut self.xattr_buffer[..];
        if let Ok(0) | Err(Errno::NOTSUP) = rustix::fs::flistxattr_query(file) {
            return Ok(Vec::new());
        }
        let names = match rustix::fs::listxattr(build_path(), &mut *buffer) {
            Err(Errno::NOTSUP) => return Ok(Vec::new()),
            length => Bytes::copy_from_slice(&buffer[..length?]),
        };
        let read_value = |name: &[u8]| {
            let length = rustix::fs::getxattr(build_path(), name, &mut *buffer)?;
            Ok((names.slice_ref(name), Bytes::copy_from_slice(&buffer[..length])))
        };
        names.split(|byte| *byte == 0).filter(|name| !name.is_empty()).map(read_value).collect()
    }

    fn read_data(&mut self, file: &File, size: u64) -> Result<()> {
        let mut end = 0;
        while end < size {
            let start = match rustix::fs::seek(file, SeekFrom::Data(end)) {
                Err(Errno::NXIO) if file.metadata()?.len() >= size => break,
                start => start.context("cannot find its data")?,
            };
            end = rustix::fs::seek(file, SeekFrom::Hole(start))?.max(start + 1).min(size);
            for offset in (start..end).step_by(BLOCK_LENGTH) {
                let mut bytes = vec![0; (end - offset).min(BLOCK_LENGTH as u64) as usize];
                (file.read_exact_at(&mut bytes, offset)).with_context(|| {
                    format!("cannot read at offset {offset} of its {size} bytes")
                })?;
                self.sink.progress.inc(bytes.len() as u64);
                self.sink.send_record(ImportRecord::Data { offset, bytes: bytes.into() })?;
            }
        }
        Ok(())
    }
}

fn open_entry(directory: &File, name: &CStr, mut file_type: FileType) -> Result<File> {
    if file_type == FileType::Unknown {
        let status = rustix::fs::statat(directory, name, AtFlags::SYMLINK_NOFOLLOW)?;
        file_type = FileType::from_raw_mode(status.st_mode);
    }
    let flags = match file_type {
        FileType::Directory => OFlags::DIRECTORY,
        FileType::RegularFile => OFlags::NONBLOCK | OFlags::NOCTTY,
        _ => OFlags::PATH,
    };
    let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(rustix::fs::openat(directory, name, flags, Mode::empty())?.into())
}
