//! [`Disk`] on a directory of the local file system.

use std::fs::{self, File, TryLockError};
use std::io::{self, IoSlice, IoSliceMut};
use std::num::NonZero;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use rustix::buffer::spare_capacity;
use rustix::fs::{Advice, FallocateFlags};
use rustix::io::{ReadWriteFlags, retry_on_intr};
use stripefold_platform::{Disk, DiskFile, DiskSpace, KeyValueStore};
use stripefold_protocol::{Feature, ProtocolVersions};

use crate::permissions::{PRIVATE_UMASK, create_private_directory, restrict_permissions};
use crate::record_file::check_format_version;
use crate::rotation::{get_sysfs_path, is_device_rotating};
use crate::store::{LsmStore, choose_memtable_bytes, remove_store};
use crate::uncached_file::UncachedFile;

/// An empty file with this prefix marks the directory's format. The suffix is the protocol version
/// whose records the directory can have. An older program would take them for damage.
const FORMAT_MARKER_PREFIX: &str = "stripefold-format-";

/// A longer write starts the write-back of each part while it copies the next (journal/streams.md).
const WRITE_BEHIND_LENGTH: usize = 512 << 10;
/// The kernel shortens one prefetch to the device's longest request, which is usually 1,280 KiB.
const PREFETCH_LENGTH: usize = 512 << 10;

pub struct SystemDisk {
    path: PathBuf,
    /// Holds the exclusive lock.
    directory: File,
}

struct SystemFile(File);

impl SystemDisk {
    /// Creates the directory if it is absent. Fails if another process uses it, or if it has
    /// a newer format version.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Arc<dyn Disk>> {
        let path = path.as_ref();
        match Self::lock_directory(path) {
            Ok(disk) => Ok(Arc::new(disk)),
            Err(error) => Err(io::Error::new(
                error.kind(),
                format!("cannot open data directory {}: {error}", path.display()),
            )),
        }
    }

    /// Makes the previous release refuse the directory of `disk`.
    pub async fn record_activation(disk: &dyn Disk) -> io::Result<()> {
        let [source, target] = [ProtocolVersions::OLDEST, Feature::VERSION]
            .map(|version| format!("{FORMAT_MARKER_PREFIX}{version}"));
        match disk.rename_file(&source, &target) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => disk.sync_directory().await,
        }
    }

    pub(crate) fn lock(path: &Path) -> io::Result<Self> {
        let disk = Self { path: path.canonicalize()?, directory: File::open(path)? };
        disk.directory.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                io::Error::new(io::ErrorKind::ResourceBusy, "another process is using it")
            }
            TryLockError::Error(error) => error,
        })?;
        Ok(disk)
    }

    fn lock_directory(path: &Path) -> io::Result<Self> {
        create_private_directory(path)?;
        let disk = Self::lock(path)?;
        restrict_permissions(&disk.path)?;
        let names = disk.list_names()?;
        let marker_path =
            disk.path.join(format!("{FORMAT_MARKER_PREFIX}{}", ProtocolVersions::OLDEST));
        match names.iter().find_map(|name| Some((name, name.strip_prefix(FORMAT_MARKER_PREFIX)?))) {
            Some((name, version)) => {
                let version = version.parse().unwrap_or(0);
                check_format_version(name, version, 1..=Feature::VERSION.into())
                    .map_err(io::Error::other)?;
                // The older program must refuse the directory before any file is changed.
                if version < ProtocolVersions::OLDEST.into() {
                    fs::rename(disk.path.join(name), marker_path)?;
                    disk.directory.sync_all()?;
                }
            }
            None => {
                File::create(marker_path)?;
                disk.directory.sync_all()?;
                File::open(disk.path.join(".."))?.sync_all()?;
            }
        }
        Ok(disk)
    }

    fn list_names(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if !entry.file_type()?.is_dir() {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort();
        Ok(names)
    }
}

impl Disk for SystemDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false).mode(0o666 & !PRIVATE_UMASK);
        Ok(Arc::new(SystemFile(options.open(self.path.join(name))?)))
    }

    fn open_uncached_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(UncachedFile::open(&self.path.join(name))?))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = self.list_names()?;
        names.retain(|name| !name.starts_with(FORMAT_MARKER_PREFIX));
        Ok(names)
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        fs::rename(self.path.join(source), self.path.join(target))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_directory(&self) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async { self.directory.sync_all() })
    }

    fn open_store(&self, name: &str) -> io::Result<Arc<dyn KeyValueStore>> {
        let memtable_bytes = choose_memtable_bytes(self.get_space()?);
        Ok(Arc::new(LsmStore::open(&self.path.join(name), memtable_bytes)?))
    }

    fn list_stores(&self) -> io::Result<Vec<String>> {
        crate::store::list_stores(&self.path)
    }

    fn remove_store(&self, name: &str) -> io::Result<()> {
        remove_store(&self.path.join(name))
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        measure_space(&self.path)
    }

    fn is_rotating(&self) -> bool {
        let metadata = self.directory.metadata();
        metadata.is_ok_and(|metadata| is_device_rotating(&get_sysfs_path(metadata.dev())))
    }
}

pub(crate) fn measure_space(path: &Path) -> io::Result<DiskSpace> {
    let statistics = rustix::fs::statvfs(path)?;
    Ok(DiskSpace {
        capacity_bytes: statistics.f_blocks * statistics.f_frsize,
        available_bytes: statistics.f_bavail * statistics.f_frsize,
    })
}

impl SystemFile {
    fn write_slices(&self, mut offset: u64, mut slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        while !slices.is_empty() {
            // rustix passes at most IOV_MAX slices.
            let length = retry_on_intr(|| rustix::io::pwritev(&self.0, slices, offset))?;
            if length == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            offset += length as u64;
            IoSlice::advance_slices(&mut slices, length);
        }
        Ok(())
    }

    /// Does not wait, so the next sync still reports a failed write.
    fn start_write_back(&self, offset: u64, length: usize) {
        let (descriptor, flags) = (self.0.as_raw_fd(), libc::SYNC_FILE_RANGE_WRITE);
        // SAFETY: the call takes no pointers, and `self.0` keeps the descriptor open.
        unsafe { libc::sync_file_range(descriptor, offset as _, length as _, flags) };
    }
}

impl DiskFile for SystemFile {
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        // Reading into spare capacity avoids a pass that fills the buffer with zeros.
        let mut buffer = Vec::with_capacity(length);
        while buffer.len() < length {
            let position = offset + buffer.len() as u64;
            let read = || rustix::io::pread(&self.0, spare_capacity(&mut buffer), position);
            if retry_on_intr(read)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        buffer.truncate(length);
        Ok(buffer.into())
    }

    fn read_cached_at(&self, offset: u64, length: usize) -> Option<Bytes> {
        let mut buffer = vec![0; length];
        let slices = &mut [IoSliceMut::new(&mut buffer)];
        let result = rustix::io::preadv2(&self.0, slices, offset, ReadWriteFlags::NOWAIT);
        (result == Ok(length)).then(|| buffer.into())
    }

    fn prefetch_range(&self, offset: u64, length: usize) {
        for start in (0..length).step_by(PREFETCH_LENGTH) {
            let part_length = NonZero::new(PREFETCH_LENGTH.min(length - start) as u64);
            // The read reports any error.
            let _ =
                rustix::fs::fadvise(&self.0, offset + start as u64, part_length, Advice::WillNeed);
        }
    }

    fn write_at(&self, mut offset: u64, buffers: &[Bytes]) -> io::Result<()> {
        let (mut slices, mut length) = (Vec::with_capacity(buffers.len()), 0);
        for buffer in buffers.iter().filter(|buffer| !buffer.is_empty()) {
            if length >= WRITE_BEHIND_LENGTH {
                self.write_slices(offset, &mut slices)?;
                self.start_write_back(offset, length);
                offset += std::mem::take(&mut length) as u64;
                slices.clear();
            }
            length += buffer.len();
            slices.push(IoSlice::new(buffer));
        }
        self.write_slices(offset, &mut slices)
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        Ok(retry_on_intr(|| rustix::fs::fallocate(&self.0, FallocateFlags::empty(), 0, length))?)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.0.set_len(length)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn sync(&self) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async { self.0.sync_data() })
    }
}
