//! A FUSE file system that passes a data directory through, and fails chosen system calls.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirEntryExt, FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use fuser::*;
use rustix::fs::CWD;

/// Small, so that the nodes choose small memtables and segments. The disk always looks empty.
const CAPACITY_BYTES: u64 = 64 << 20;
pub const BLOCK_LENGTH: u64 = 4096;
/// The test changes the files behind the mount, so the kernel caches nothing.
const TIMEOUT: &Duration = &Duration::ZERO;
const OPEN_FLAGS: FopenFlags = FopenFlags::FOPEN_DIRECT_IO;

#[derive(Default)]
pub struct Faults {
    /// An inode number and an offset. Reads of that block fail until it is overwritten or freed.
    pub bad_block: Option<(u64, u64)>,
    /// Writes and syncs of the selected paths fail with this error.
    pub write_error: Option<(Errno, PathFilter)>,
    pub is_full: bool,
}

pub type PathFilter = Box<dyn Fn(&Path) -> bool + Send>;

pub struct FaultyDisk {
    /// The real files.
    pub path: PathBuf,
    pub faults: Arc<Mutex<Faults>>,
    _session: BackgroundSession,
}

impl FaultyDisk {
    /// Moves the files of `data_directory`, and mounts them in its place.
    pub fn mount(data_directory: &Path) -> Self {
        let (path, faults) = (data_directory.with_extension("files"), Arc::default());
        fs::rename(data_directory, &path).unwrap();
        fs::create_dir(data_directory).unwrap();
        let inodes = HashMap::from([(INodeNo::ROOT, (File::open(&path).unwrap(), 1))]);
        let passthrough = Passthrough {
            inodes: Mutex::new(inodes),
            listings: Mutex::default(),
            faults: Arc::clone(&faults),
        };
        let _session = spawn_mount(passthrough, data_directory, &Config::default()).unwrap();
        Self { path, faults, _session }
    }
}

struct Passthrough {
    /// The open file and the lookup count of each inode that the kernel knows.
    inodes: Mutex<HashMap<INodeNo, (File, u64)>>,
    /// The entries of each open directory.
    listings: Mutex<HashMap<FileHandle, Vec<fs::DirEntry>>>,
    faults: Arc<Mutex<Faults>>,
}

fn convert_type(kind: fs::FileType) -> FileType {
    if kind.is_dir() { FileType::Directory } else { FileType::RegularFile }
}

fn get_attributes(file: &File) -> io::Result<FileAttr> {
    let metadata = file.metadata()?;
    Ok(FileAttr {
        ino: INodeNo(metadata.ino()),
        size: metadata.len(),
        blocks: metadata.blocks(),
        atime: UNIX_EPOCH,
        mtime: metadata.modified()?,
        ctime: UNIX_EPOCH,
        crtime: UNIX_EPOCH,
        kind: convert_type(metadata.file_type()),
        perm: metadata.mode() as u16 & 0o7777,
        nlink: metadata.nlink() as u32,
        uid: metadata.uid(),
        gid: metadata.gid(),
        rdev: 0,
        blksize: BLOCK_LENGTH as u32,
        flags: 0,
    })
}

impl Passthrough {
    fn use_file<T>(&self, inode: INodeNo, action: impl FnOnce(&File) -> T) -> T {
        action(&self.inodes.lock().unwrap()[&inode].0)
    }

    fn get_path(&self, inode: INodeNo) -> PathBuf {
        self.use_file(inode, |file| format!("/proc/self/fd/{}", file.as_raw_fd())).into()
    }

    fn open_inode(&self, path: &Path) -> io::Result<FileAttr> {
        let file = File::options().read(true).write(!path.is_dir()).open(path)?;
        let attributes = get_attributes(&file)?;
        self.inodes.lock().unwrap().entry(attributes.ino).or_insert((file, 0)).1 += 1;
        Ok(attributes)
    }

    /// `end` is the end of the written range, or `None` for a sync.
    fn check_write(&self, inode: INodeNo, end: Option<u64>) -> io::Result<()> {
        let path = fs::read_link(self.get_path(inode))?;
        let length = self.use_file(inode, File::metadata)?.len();
        let is_growing = end > Some(length.next_multiple_of(BLOCK_LENGTH));
        match &self.faults.lock().unwrap().write_error {
            Some((error, filter)) if (*error != Errno::ENOSPC || is_growing) && filter(&path) => {
                Err(io::Error::from_raw_os_error(error.code()))
            }
            _ => Ok(()),
        }
    }

    fn replace_blocks(&self, inode: INodeNo, start: u64, end: u64) {
        let is_replaced = |&mut (bad_inode, offset): &mut (u64, u64)| {
            bad_inode == inode.0 && start < offset + BLOCK_LENGTH && offset < end
        };
        self.faults.lock().unwrap().bad_block.take_if(is_replaced);
    }
}

/// Sends the error of `$result`, or calls `$reply.$method` with the arguments.
macro_rules! reply {
    ($result:expr, $value:pat => $reply:ident.$method:ident($($argument:expr),*)) => {
        match $result {
            Ok($value) => $reply.$method($($argument),*),
            Err(error) => $reply.error(Errno::from(error)),
        }
    };
}

#[rustfmt::skip]
impl Filesystem for Passthrough {
    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let result = self.open_inode(&self.get_path(parent).join(name));
        reply!(result, attributes => reply.entry(TIMEOUT, &attributes, Generation(0)));
    }

    fn forget(&self, _: &Request, inode: INodeNo, count: u64) {
        let mut inodes = self.inodes.lock().unwrap();
        inodes.entry(inode).and_modify(|(_, lookup_count)| *lookup_count -= count);
        inodes.retain(|_, (_, lookup_count)| *lookup_count > 0);
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply!(self.use_file(inode, get_attributes), attributes => reply.attr(TIMEOUT, &attributes));
    }

    fn setattr(
        &self, _: &Request, inode: INodeNo, changes: SetAttr, _: Option<FileHandle>, _: bool,
        reply: ReplyAttr,
    ) {
        let result = self.use_file(inode, |file| {
            if let Some(size) = changes.size {
                self.replace_blocks(inode, size + BLOCK_LENGTH - 1, u64::MAX);
                file.set_len(size)?;
            }
            if let Some(mode) = changes.mode {
                file.set_permissions(PermissionsExt::from_mode(mode.bits() as _))?;
            }
            get_attributes(file)
        });
        reply!(result, attributes => reply.attr(TIMEOUT, &attributes));
    }

    fn mkdir(
        &self, _: &Request, parent: INodeNo, name: &OsStr, _: Mode, _: Mode, _: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let path = self.get_path(parent).join(name);
        let result = fs::create_dir(&path).and_then(|()| self.open_inode(&path));
        reply!(result, attributes => reply.entry(TIMEOUT, &attributes, Generation(0)));
    }

    fn create(
        &self, _: &Request, parent: INodeNo, name: &OsStr, _: Mode, _: Mode, _: OpenFlags, _: bool,
        _: Owner, _: &[SecurityContext<'_>], reply: ReplyCreate,
    ) {
        let path = self.get_path(parent).join(name);
        let result = File::create_new(&path).and_then(|_| self.open_inode(&path));
        reply!(result, attributes => reply.created(TIMEOUT, &attributes, Generation(0), FileHandle(0), OPEN_FLAGS));
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        reply!(fs::remove_file(self.get_path(parent).join(name)), () => reply.ok());
    }

    fn rmdir(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        reply!(fs::remove_dir(self.get_path(parent).join(name)), () => reply.ok());
    }

    fn rename(
        &self, _: &Request, parent: INodeNo, name: &OsStr, new_parent: INodeNo, new_name: &OsStr,
        flags: RenameFlags, _: Option<Owner>, reply: ReplyEmpty,
    ) {
        let (source, target) = (self.get_path(parent).join(name), self.get_path(new_parent).join(new_name));
        let flags = rustix::fs::RenameFlags::from_bits_retain(flags.bits());
        let result = rustix::fs::renameat_with(CWD, source, CWD, target, flags);
        reply!(result.map_err(io::Error::from), () => reply.ok());
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), OPEN_FLAGS);
    }

    fn read(
        &self, _: &Request, inode: INodeNo, _: FileHandle, offset: u64, length: u32, _: OpenFlags,
        _: Option<LockOwner>, reply: ReplyData,
    ) {
        let mut buffer = vec![0; length as usize];
        let result = self.use_file(inode, |file| file.read_at(&mut buffer, offset));
        let end = offset + *result.as_ref().unwrap_or(&0) as u64;
        let is_bad = |(bad_inode, start)| bad_inode == inode.0 && offset < end.min(start + BLOCK_LENGTH) && start < end;
        if self.faults.lock().unwrap().bad_block.is_some_and(is_bad) {
            return reply.error(Errno::EIO);
        }
        reply!(result, length => reply.data(&buffer[..length]));
    }

    fn write(
        &self, _: &Request, inode: INodeNo, _: FileHandle, offset: u64, data: &[u8], _: WriteFlags,
        _: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let end = offset + data.len() as u64;
        let result = self.check_write(inode, Some(end)).and_then(|()| {
            self.replace_blocks(inode, offset, end);
            self.use_file(inode, |file| file.write_all_at(data, offset))
        });
        reply!(result, () => reply.written(data.len() as u32));
    }

    fn fallocate(
        &self, _: &Request, inode: INodeNo, _: FileHandle, offset: u64, length: u64,
        _: FallocateFlags, reply: ReplyEmpty,
    ) {
        let result = self.check_write(inode, Some(offset + length)).and_then(|()| {
            self.use_file(inode, |file| file.set_len(file.metadata()?.len().max(offset + length)))
        });
        reply!(result, () => reply.ok());
    }

    /// No test of this file system cuts the power, so a sync has nothing to do.
    fn fsync(&self, _: &Request, inode: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply!(self.check_write(inode, None), () => reply.ok());
    }

    fn opendir(&self, request: &Request, inode: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let handle = FileHandle(request.request_id().0);
        let result = fs::read_dir(self.get_path(inode)).and_then(Iterator::collect);
        let result = result.map(|entries| self.listings.lock().unwrap().insert(handle, entries));
        reply!(result, _ => reply.opened(handle, FopenFlags::empty()));
    }

    fn readdir(&self, _: &Request, _: INodeNo, handle: FileHandle, offset: u64, mut reply: ReplyDirectory) {
        for (next_offset, entry) in (1..).zip(&self.listings.lock().unwrap()[&handle]).skip(offset as usize) {
            let kind = convert_type(entry.file_type().unwrap());
            if reply.add(INodeNo(entry.ino()), next_offset, kind, entry.file_name()) {
                break;
            }
        }
        reply.ok();
    }

    fn releasedir(&self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.listings.lock().unwrap().remove(&handle);
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let (block_count, length) = (CAPACITY_BYTES / BLOCK_LENGTH, BLOCK_LENGTH as u32);
        let free_count = if self.faults.lock().unwrap().is_full { 0 } else { block_count };
        reply.statfs(block_count, free_count, free_count, 0, 0, length, 255, length);
    }
}
