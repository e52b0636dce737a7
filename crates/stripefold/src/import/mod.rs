//! `stripefold tree import`: reads a source as the calling user, and streams its records to the mount.

mod accounts;
mod archive;
mod compression;
mod directory;

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::JoinHandle;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use indicatif::ProgressBar;
use rustix::fs::Mode;
use rustix::io::Errno;
use stripefold_client::ImportRecord;
use stripefold_fuse::commands::{CommandChannel, ImportTree};
use stripefold_protocol::image::ImageInode;
use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::{InodeId, Timestamp};

pub use self::directory::STACK_BYTES;
use crate::copy::reading::BLOCK_LENGTH;
use crate::tree::create_transfer_progress;

const QUEUED_BATCH_COUNT: usize = 16;

struct RecordSink {
    batch: Vec<u8>,
    batches: SyncSender<Vec<u8>>,
    /// Counts the bytes that were read from the source.
    progress: ProgressBar,
}

impl RecordSink {
    fn send_record(&mut self, record: ImportRecord) -> Result<()> {
        ImportTree::append_record(&mut self.batch, &record);
        if self.batch.len() >= BLOCK_LENGTH { self.send_batch() } else { Ok(()) }
    }

    fn send_batch(&mut self) -> Result<()> {
        let batch = std::mem::replace(&mut self.batch, Vec::with_capacity(2 * BLOCK_LENGTH));
        Ok(self.batches.send(batch)?)
    }

    fn send_inode(&mut self, path: &[u8], inode: ImageInode) -> Result<()> {
        self.send_record(ImportRecord::Inode {
            path: Bytes::copy_from_slice(path),
            inode: inode.into(),
        })
    }
}

fn build_inode(inode: NewInode, mtime: Timestamp) -> ImageInode {
    let inode = inode.into_inode(InodeId::ROOT, InodeId::ROOT, 0, mtime);
    ImageInode::new(&inode, Vec::new(), Vec::new())
}

pub fn to_timestamp(seconds: i64, nanoseconds: i64) -> Timestamp {
    Timestamp(i128::from(seconds) * 1_000_000_000 + i128::from(nanoseconds))
}

fn encode_device(major: u32, minor: u32) -> Result<u32> {
    let device = rustix::fs::makedev(major, minor).try_into();
    device.with_context(|| format!("device number {major}:{minor} is too large"))
}

/// `-` is standard input.
pub fn open_source(source: &Path) -> Result<File> {
    let file = match source.as_os_str() == "-" {
        true => std::io::stdin().as_fd().try_clone_to_owned().map(File::from),
        false => File::open(source),
    };
    file.with_context(|| format!("cannot open {source:?}"))
}

/// Returns the initial umask. Does not restore it, so the process must create no local file afterwards.
pub fn take_umask() -> u16 {
    static UMASK: OnceLock<Mode> = OnceLock::new();
    UMASK.get_or_init(|| rustix::process::umask(Mode::empty())).bits() as u16
}

/// A thread that turns a directory or an archive into batches of encoded records.
pub struct SourceReader {
    pub batches: Receiver<Vec<u8>>,
    progress: ProgressBar,
    thread: JoinHandle<Result<()>>,
}

impl SourceReader {
    pub fn spawn_thread(source: File) -> Result<Self> {
        let metadata = source.metadata()?;
        let progress = create_transfer_progress(metadata.is_file().then_some(metadata.len()));
        let (sender, batches) = sync_channel(QUEUED_BATCH_COUNT);
        let mut sink =
            RecordSink { batch: Vec::new(), batches: sender, progress: progress.clone() };
        let thread =
            std::thread::Builder::new().stack_size(directory::STACK_BYTES).spawn(move || {
                match metadata.is_dir() {
                    true => directory::read_directory_tree(source, &mut sink)?,
                    false => archive::read_archive(source, &mut sink)?,
                }
                sink.send_batch()
            })?;
        Ok(Self { batches, progress, thread })
    }

    /// Call it after the last batch. Fails if the batches are not the whole source.
    pub fn join_thread(self) -> Result<()> {
        self.thread.join().expect("the reader does not panic")
    }
}

pub fn import_tree(source: &Path, target: &Path) -> Result<()> {
    (stream_source(open_source(source)?, source, target))
        .with_context(|| format!("cannot import {source:?} as {target:?}"))
}

/// A removed tree or snapshot first loses its path and then its entries, without an error of `readdir`.
pub fn check_not_removed(source: &File, path: &Path) -> Result<()> {
    let expected = source.metadata()?;
    let is_gone = |path: PathBuf| match rustix::fs::stat(path) {
        Ok(status) => (status.st_dev, status.st_ino) != (expected.dev(), expected.ino()),
        Err(errno) => matches!(errno, Errno::NOENT | Errno::STALE),
    };
    // `rm -rf` can be emptying a source that was renamed. A relative path can outlast its directory,
    // or lack an absolute form.
    let is_removed = is_gone(path.into())
        || std::path::absolute(path).map_or(true, is_gone)
            && std::fs::read_link(format!("/proc/self/fd/{}", source.as_raw_fd()))
                .map_or(true, is_gone);
    ensure!(!is_removed, "it was removed or replaced, or another mount has changed its path");
    Ok(())
}

/// Returns `None` unless `source` needs `check_not_removed`.
pub fn duplicate_named_directory(source: &File, path: &Path) -> Result<Option<File>> {
    let is_named_directory = path != Path::new("-") && source.metadata()?.is_dir();
    Ok(is_named_directory.then(|| source.try_clone()).transpose()?)
}

fn stream_source(source: File, source_path: &Path, target: &Path) -> Result<()> {
    let directory = duplicate_named_directory(&source, source_path)?;
    let (channel, name) = CommandChannel::open_parent(target)?;
    channel.start_command(&ImportTree { name, umask: take_umask() })?;
    let reader = SourceReader::spawn_thread(source)?;
    let progress = reader.progress.clone();
    let refusal = (reader.batches.iter())
        .map(|batch| channel.send_input(&batch))
        .find(|result| !matches!(result, Ok(true)));
    let is_accepted = refusal.transpose()?.is_none();
    if is_accepted {
        // After an error the channel closes before the end of the input, which cancels the import.
        reader.join_thread()?;
        directory.iter().try_for_each(|directory| check_not_removed(directory, source_path))?;
    }
    channel.wait_for_reply::<ImportTree>(|_| progress.tick())?;
    ensure!(is_accepted, "the mount has ended the import early");
    Ok(())
}
