//! `stripefold tree import`: reads a source as the calling user, and streams its records to the mount.

mod accounts;
mod archive;
mod compression;
mod directory;

use std::fs::File;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use indicatif::{ProgressBar, ProgressStyle};
use rustix::fs::Mode;
use stripefold_client::ImportRecord;
use stripefold_fuse::commands::{CommandChannel, ImportTree};
use stripefold_protocol::image::ImageInode;
use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::{InodeId, Timestamp};

/// The data in one record and the input in one batch. Small enough to stay in the CPU's cache.
const BLOCK_LENGTH: usize = 256 << 10;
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

fn encode_device(major: u32, minor: u32) -> Result<u32> {
    let device = rustix::fs::makedev(major, minor).try_into();
    device.with_context(|| format!("device number {major}:{minor} is too large"))
}

pub fn import_tree(source: &Path, target: &Path) -> Result<()> {
    let file = match source.as_os_str() == "-" {
        true => std::io::stdin().as_fd().try_clone_to_owned().map(File::from),
        false => File::open(source),
    };
    let file = file.with_context(|| format!("cannot open {source:?}"))?;
    stream_source(file, target).with_context(|| format!("cannot import {source:?} as {target:?}"))
}

fn stream_source(source: File, target: &Path) -> Result<()> {
    let metadata = source.metadata()?;
    let template = match metadata.is_file() {
        true => "{wide_bar} {bytes}/{total_bytes}, {bytes_per_sec}, {eta} remaining",
        false => "{spinner} {bytes}, {bytes_per_sec}, {elapsed}",
    };
    let progress =
        ProgressBar::new(metadata.len()).with_style(ProgressStyle::with_template(template)?);
    let (channel, name) = CommandChannel::open_parent(target)?;
    // This process creates no file, so its umask need not be restored.
    let umask = rustix::process::umask(Mode::empty()).bits() as u16;
    channel.start_command(&ImportTree { name, umask })?;
    let (sender, batches) = sync_channel::<Vec<u8>>(QUEUED_BATCH_COUNT);
    let mut sink = RecordSink { batch: Vec::new(), batches: sender, progress: progress.clone() };
    let reader =
        std::thread::Builder::new().stack_size(directory::STACK_BYTES).spawn(move || {
            match metadata.is_dir() {
                true => directory::read_directory_tree(source, &mut sink)?,
                false => archive::read_archive(source, &mut sink)?,
            }
            sink.send_batch()
        })?;
    let refusal = batches
        .iter()
        .map(|batch| channel.send_input(&batch))
        .find(|result| !matches!(result, Ok(true)));
    let is_accepted = refusal.transpose()?.is_none();
    if is_accepted {
        // After an error the channel closes before the end of the input, which cancels the import.
        reader.join().expect("the reader does not panic")?;
    }
    channel.wait_for_reply::<ImportTree>(|_| progress.tick())?;
    ensure!(is_accepted, "the mount has ended the import early");
    Ok(())
}
