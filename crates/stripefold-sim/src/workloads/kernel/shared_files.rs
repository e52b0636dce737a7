//! All mounts append to one file, and store and write to the appended bytes through descriptors that are
//! older than those. A store may be refused, but no saved byte may be lost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use stripefold_protocol::{Errno, Error, Result};

use super::files::{ROOT_PATH, read_file};
use crate::kernel::{KernelFile, PAGE_SIZE, Path, Thread};

/// A file of this size is replaced by a new one.
const MAX_SIZE: usize = 3 * PAGE_SIZE;
const MAX_DELAY: Duration = Duration::from_millis(2);
const APPENDED_BYTE: u8 = 1;
const CHANGED_BYTE: u8 = 2;

#[derive(Clone, Default)]
struct Content {
    /// The total length of the saved appends.
    min_size: usize,
    /// Each byte is changed at most once. The value tells whether that is saved.
    changes: BTreeMap<usize, bool>,
}

#[derive(Default)]
pub(super) struct SharedFiles(Mutex<Vec<Arc<Mutex<Content>>>>);

async fn resolve_path(thread: &Thread, index: usize) -> Result<Path> {
    Ok(Path::new(&thread.resolve_directory(ROOT_PATH).await?, format!("shared-{index}")))
}

/// Changes one of the last saved bytes, and returns its offset.
async fn change_byte(
    thread: Thread,
    file: &KernelFile,
    content: &Mutex<Content>,
    is_store: bool,
) -> Result<Option<usize>> {
    let world = &thread.kernel.world;
    world.sleep(world.generate_duration(Duration::ZERO..=MAX_DELAY)).await;
    let offset = {
        let mut content = content.lock();
        let size = content.min_size;
        let offset = world.generate_in_range(size.saturating_sub(300)..=size);
        if offset == size || content.changes.contains_key(&offset) {
            return Ok(None);
        }
        content.changes.insert(offset, false);
        offset
    };
    match is_store {
        // A page beyond the kernel's size causes `SIGBUS`.
        true => Ok(thread.store_range(file, offset, &[CHANGED_BYTE]).await?.then_some(offset)),
        false => thread.write_range(file, offset, &[CHANGED_BYTE]).await.map(|()| Some(offset)),
    }
}

impl SharedFiles {
    fn get_last_file(&self) -> (usize, Arc<Mutex<Content>>) {
        let mut files = self.0.lock();
        if files.last().is_none_or(|content| content.lock().min_size >= MAX_SIZE) {
            files.push(Arc::default());
        }
        (files.len() - 1, files[files.len() - 1].clone())
    }

    pub async fn run_step(&self, thread: &Thread) -> Result<()> {
        let ((index, content), world) = (self.get_last_file(), &thread.kernel.world);
        let path = resolve_path(thread, index).await?;
        if world.generate_bool(0.6) {
            let file =
                thread.open_file(&path, libc::O_WRONLY | libc::O_APPEND | libc::O_CREAT).await?;
            let length = world.generate_in_range(1..=300);
            thread.write_range(&file, 0, &vec![APPENDED_BYTE; length]).await?;
            thread.close_file(file).await?;
            content.lock().min_size += length;
            return Ok(());
        }
        let file = thread.open_file(&path, libc::O_RDWR | libc::O_CREAT).await?;
        thread.map_file(&file).await;
        world.sleep(world.generate_duration(Duration::ZERO..=200 * MAX_DELAY)).await;
        let change = |is_store| change_byte(Thread::new(&thread.kernel), &file, &content, is_store);
        let (stored_offset, written_offset) = join(change(true), change(false)).await;
        match thread.close_file(file).await {
            Err(Error::Posix(Errno::Io)) => return Ok(()),
            result => result?,
        }
        let offsets = stored_offset?.into_iter().chain(written_offset?);
        content.lock().changes.extend(offsets.map(|offset| (offset, true)));
        Ok(())
    }

    pub async fn verify_state(&self, thread: &Thread) -> Result<()> {
        let files = self.0.lock().clone();
        for (index, content) in files.iter().enumerate() {
            let Content { min_size, changes } = content.lock().clone();
            let data = read_file(thread, &resolve_path(thread, index).await?).await?;
            let is_right = |offset: &usize| match (data.get(*offset), changes.get(offset)) {
                (Some(&CHANGED_BYTE), Some(_)) => true,
                (byte, is_saved) => byte == Some(&APPENDED_BYTE) && is_saved != Some(&true),
            };
            if let Some(offset) = (0..min_size.max(data.len())).find(|offset| !is_right(offset)) {
                panic!("[wrong data] shared file {index} has {:?} at {offset}", data.get(offset));
            }
        }
        Ok(())
    }
}
