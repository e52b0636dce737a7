//! Reads a local directory tree. It follows no symlink, even one that appears during the walk.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ffi::CStr;
use std::fs::{File, Metadata};
use std::os::unix::fs::MetadataExt;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use rustix::fs::{AtFlags, FileType, Mode, OFlags, major, minor};
use rustix::io::Errno;
use stripefold_client::{ImportRecord, MAX_IMPORT_PATH_LENGTH};
use stripefold_protocol::FileKind;
use stripefold_protocol::metadata::NewInode;

use super::{RecordSink, build_inode, encode_device, to_timestamp};
use crate::copy::is_state_file_name;
use crate::copy::reading::{FileVersion, has_entry, list_entries, read_data_blocks, read_xattrs};

/// For one recursion per component of the longest path.
pub const STACK_BYTES: usize = 32 << 20;

struct Walk<'a> {
    sink: &'a mut RecordSink,
    /// After an error, the path that caused it.
    path: Vec<u8>,
    /// The first path of each file with several links.
    linked_paths: HashMap<FileVersion, Bytes>,
}

pub fn read_directory_tree(root: File, sink: &mut RecordSink) -> Result<()> {
    let mut walk = Walk { sink, path: b".".into(), linked_paths: HashMap::new() };
    walk.read_inode(&root, &root.metadata()?)
        .with_context(|| format!("cannot read \"{}\"", walk.path.escape_ascii()))
}

impl Walk<'_> {
    fn read_entries(&mut self, directory: &File) -> Result<()> {
        let mut entries = list_entries(directory)?;
        // A directory's files then share packs, and are read in about their order on the disk.
        entries.sort_unstable_by_key(|(file_type, number, _)| (file_type.is_dir(), *number));
        let path_length = self.path.len();
        if self.path == b"." {
            entries.retain(|(_, _, name)| !is_state_file_name(name));
        }
        for (file_type, _, name) in entries {
            self.path.extend([b"/", name.to_bytes()].concat());
            ensure!(self.path.len() <= MAX_IMPORT_PATH_LENGTH, Errno::NAMETOOLONG);
            let file = open_entry(directory, &name, file_type)?;
            let metadata = file.metadata()?;
            self.read_inode(&file, &metadata)?;
            // A removed directory loses its name before its entries, without an error of `readdir`.
            let is_complete = !metadata.is_dir() || has_entry(directory, &name, &metadata)?;
            ensure!(is_complete, "it was moved, removed or replaced during the import");
            self.path.truncate(path_length);
        }
        Ok(())
    }

    fn read_inode(&mut self, file: &File, metadata: &Metadata) -> Result<()> {
        if !metadata.is_dir() && metadata.nlink() > 1 {
            let path = Bytes::copy_from_slice(&self.path);
            match self.linked_paths.entry(FileVersion::new(file, metadata)) {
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
        inode.xattrs = read_xattrs(file)?;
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

    fn read_data(&mut self, file: &File, size: u64) -> Result<()> {
        read_data_blocks(file, size, |offset, bytes| {
            self.sink.progress.inc(bytes.len() as u64);
            self.sink.send_record(ImportRecord::Data { offset, bytes: bytes.into() })
        })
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
