//! [`FileSystem`] through system calls, on any mounted directory.

use std::fs::{self, File};
use std::io::{Error, ErrorKind, Result};
use std::os::fd::IntoRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::fs::{AtFlags, Mode, OFlags};
use rustix::io::Errno;

use crate::{FileSystem, OpenMode};

/// Paths are resolved from an open descriptor, so the depth of the mount point costs nothing.
pub struct MountedDirectory {
    path: PathBuf,
    root: File,
}

impl MountedDirectory {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let root = rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())
            .with_context(|| format!("cannot open directory {path:?}"))?;
        Ok(Self { path: path.to_owned(), root: root.into() })
    }
}

impl FileSystem for MountedDirectory {
    type File = File;

    const IS_BLOCKING: bool = true;

    async fn create_directory(&self, path: &str) -> Result<()> {
        match rustix::fs::mkdirat(&self.root, path, Mode::from(0o755)) {
            Err(Errno::EXIST) => Ok(()),
            result => Ok(result?),
        }
    }

    async fn remove_directory(&self, path: &str) -> Result<()> {
        Ok(rustix::fs::unlinkat(&self.root, path, AtFlags::REMOVEDIR)?)
    }

    async fn list_directory(&self, path: &str) -> Result<Vec<(String, bool)>> {
        let describe_entry = |entry: Result<fs::DirEntry>| {
            let entry = entry?;
            let name =
                entry.file_name().into_string().map_err(|_| Error::from(ErrorKind::InvalidData))?;
            Ok((name, entry.file_type()?.is_dir()))
        };
        fs::read_dir(self.path.join(path))?.map(describe_entry).collect()
    }

    async fn get_size(&self, path: &str) -> Result<Option<u64>> {
        match rustix::fs::statat(&self.root, path, AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(None),
            result => Ok(Some(result?.st_size as u64)),
        }
    }

    async fn rename_file(&self, source: &str, target: &str) -> Result<()> {
        Ok(rustix::fs::renameat(&self.root, source, &self.root, target)?)
    }

    async fn remove_file(&self, path: &str) -> Result<()> {
        Ok(rustix::fs::unlinkat(&self.root, path, AtFlags::empty())?)
    }

    async fn open_file(&self, path: &str, mode: OpenMode) -> Result<File> {
        let create_flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL;
        let flags = match mode {
            OpenMode::Read => OFlags::RDONLY,
            OpenMode::Update => OFlags::RDWR,
            OpenMode::Create => create_flags,
            OpenMode::CreateForAppend => create_flags | OFlags::APPEND,
        };
        Ok(rustix::fs::openat(&self.root, path, flags | OFlags::CLOEXEC, Mode::from(0o644))?.into())
    }

    async fn read_at(&self, file: &File, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        file.read_at(buffer, offset)
    }

    /// On Linux, `pwrite` ignores the offset of an `O_APPEND` descriptor.
    async fn write_at(&self, file: &File, offset: u64, data: &[u8]) -> Result<()> {
        file.write_all_at(data, offset)
    }

    async fn sync_file(&self, file: &File) -> Result<()> {
        file.sync_all()
    }

    /// Dropping a `File` would hide the error of a failed commit.
    async fn close_file(&self, file: File) -> Result<()> {
        // SAFETY: `into_raw_fd` passes on the ownership of the descriptor, which is not used again.
        Ok(unsafe { rustix::io::try_close(file.into_raw_fd()) }?)
    }
}
