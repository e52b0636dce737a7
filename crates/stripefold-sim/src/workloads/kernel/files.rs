//! The threads of one mount at a time use a file through all access paths at once: a shared mapping,
//! cached and direct writes, appends, truncation, holes, reads, `stat` and `fsync`. Each access has its
//! range to itself, so its result is exact. Other threads on all mounts read the whole file meanwhile.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stripefold_protocol::{Errno, Error, Result};

use super::KernelWorkload;
use super::shared_files::SharedFiles;
use crate::kernel::{KernelFile, PAGE_SIZE, Path, Thread};
use crate::register::Register;
use crate::workloads::ObjectPool;

pub(super) const ROOT_PATH: &str = "KernelFiles";
const MAX_SIZE: usize = 6 * PAGE_SIZE;
const THREAD_COUNT: usize = 3;
const ACCESSES_PER_THREAD: usize = 10;

type Content = Register<Vec<u8>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Access {
    Store,
    Load,
    CachedWrite,
    DirectWrite,
    Append,
    Read,
    PunchHole,
    Truncate,
    Allocate,
    Stat,
    Sync,
}

pub struct KernelFiles {
    pool: ObjectPool<Content>,
    shared_files: SharedFiles,
}

/// A file that one mount has open for writing.
struct Writer {
    path: Path,
    content: Arc<Mutex<Content>>,
    /// Has `O_RDWR`, and is mapped.
    file: Arc<KernelFile>,
    /// A change of the size reserves everything beyond the smaller size.
    reserved_ranges: Mutex<Vec<Range<usize>>>,
    /// An `fsync` has failed, which clears a loss of unsaved writes. Locked during each `fsync`.
    has_failed_sync: tokio::sync::Mutex<bool>,
}

impl Writer {
    /// Returns accesses to a range, which can end beyond the present size.
    fn choose_accesses(&self, thread: &Thread) -> (Vec<Access>, Range<usize>) {
        use Access::*;
        let (world, size) = (&thread.kernel.world, self.content.lock().get_latest().len());
        let length = world.generate_in_range(1..=*world.choose_item(&[200, 200, 2 * PAGE_SIZE]));
        let start = world
            .generate_in_range(size.saturating_sub(*world.choose_item(&[200, MAX_SIZE]))..=size);
        match world.generate_in_range(0..20) {
            0..5 => (vec![*world.choose_item(&[Stat, Stat, Stat, Sync])], 0..0),
            5..10 if size + length <= MAX_SIZE => {
                let growth = *world.choose_item(&[
                    Truncate,
                    Truncate,
                    Allocate,
                    CachedWrite,
                    DirectWrite,
                    Append,
                ]);
                let gap = if growth != Append && world.generate_bool(0.3) { length / 2 } else { 0 };
                (
                    vec![growth, *world.choose_item(&[Store, Store, Load, Read])],
                    size + gap..size + length,
                )
            }
            5..11 => (vec![Truncate], start..start),
            _ => {
                let accesses = [Store, Store, Load, Read, CachedWrite, DirectWrite, PunchHole];
                (
                    vec![*world.choose_item(&accesses); usize::from(start < size)],
                    start..size.min(start + length),
                )
            }
        }
    }

    async fn run_accesses(&self, thread: Thread) -> Result<()> {
        for _ in 0..ACCESSES_PER_THREAD {
            thread.kernel.preempt_thread().await;
            let ((accesses, range), size) =
                (self.choose_accesses(&thread), self.content.lock().get_latest().len());
            let is_resizing = range.end > size || accesses.contains(&Access::Truncate);
            let reserved =
                if is_resizing { size.min(range.start)..usize::MAX } else { range.clone() };
            let overlaps =
                |other: &Range<usize>| other.start < reserved.end && reserved.start < other.end;
            if self.reserved_ranges.lock().iter().any(overlaps) {
                continue;
            }
            self.reserved_ranges.lock().push(reserved.clone());
            for access in accesses {
                tracing::debug!(name = ?self.path.1, "{access:?} of {range:?} begins");
                let result = self.run_access(&thread, access, range.clone()).await;
                tracing::debug!(name = ?self.path.1, "{access:?} of {range:?} returns {result:?}");
                result.inspect_err(|_| self.reserved_ranges.lock().push(0..usize::MAX))?;
            }
            self.reserved_ranges.lock().retain(|other| *other != reserved);
        }
        Ok(())
    }

    /// Records the effect of `access`, and returns the resulting bytes of `range`.
    fn predict_bytes(&self, thread: &Thread, access: Access, range: Range<usize>) -> Vec<u8> {
        let mut content = self.content.lock();
        let mut bytes = content.get_latest().clone();
        bytes.resize(
            if access == Access::Truncate { range.end } else { range.end.max(bytes.len()) },
            0,
        );
        match access {
            Access::Store | Access::CachedWrite | Access::DirectWrite | Access::Append => {
                bytes[range.clone()].fill(thread.kernel.world.generate_in_range(1..=u8::MAX));
            }
            Access::PunchHole => bytes[range.clone()].fill(0),
            _ => {}
        }
        if bytes != *content.get_latest() {
            content.begin_write(bytes.clone());
        }
        bytes[range].to_vec()
    }

    async fn run_access(&self, thread: &Thread, access: Access, range: Range<usize>) -> Result<()> {
        let (file, name, offset) = (&self.file, &self.path.1, range.start);
        let expected = self.predict_bytes(thread, access, range.clone());
        let actual = match access {
            Access::Store if thread.store_range(file, offset, &expected).await? => return Ok(()),
            Access::Store => Vec::new(),
            Access::Load => thread.load_range(file, range.clone()).await?,
            Access::Read => thread.read_range(file, range.clone()).await?,
            Access::CachedWrite => return thread.write_range(file, offset, &expected).await,
            Access::DirectWrite | Access::Append => {
                let append_flag = if access == Access::Append { libc::O_APPEND } else { 0 };
                let file = thread.open_file(&self.path, libc::O_WRONLY | append_flag).await?;
                return thread.write_range(&file, offset, &expected).await;
            }
            Access::PunchHole | Access::Allocate => {
                return thread.allocate_range(file, range, access == Access::PunchHole).await;
            }
            Access::Truncate => return thread.truncate_file(file, range.end).await,
            Access::Stat => return thread.stat_path(&self.path).await.map(drop),
            Access::Sync => {
                let mut has_failed_sync = self.has_failed_sync.lock().await;
                return thread.sync_file(file).await.inspect_err(|_| *has_failed_sync = true);
            }
        };
        let Some(index) =
            (0..expected.len()).find(|index| actual.get(*index) != expected.get(*index))
        else {
            return Ok(());
        };
        let (actual, expected, offset) = (actual.get(index), expected[index], offset + index);
        // A fault can lose unsaved writes. The `close` of a duplicate then fails, and clears nothing.
        thread.close_file(file.clone()).await?;
        assert!(
            *self.has_failed_sync.lock().await,
            "[wrong data] {access:?} in {name:?} found {actual:?} instead of {expected} at {offset}"
        );
        Err(Errno::Io.into())
    }
}

impl KernelFiles {
    pub fn new() -> Self {
        Self { pool: ObjectPool::new(), shared_files: SharedFiles::default() }
    }

    async fn modify_file(&self, thread: &Thread) -> Result<()> {
        let (world, root) = (&thread.kernel.world, thread.resolve_directory(ROOT_PATH).await?);
        let (index, content) = self.pool.acquire_object(world);
        let path = Path::new(&root, index);
        let file = thread.open_file(&path, libc::O_RDWR | libc::O_CREAT).await?;
        thread.map_file(&file).await;
        let (reserved_ranges, has_failed_sync) = Default::default();
        let writer = Writer { path, content, file, reserved_ranges, has_failed_sync };
        let threads = (0..THREAD_COUNT).map(|_| writer.run_accesses(Thread::new(&thread.kernel)));
        let result: Result<()> = join_all(threads).await.into_iter().collect();
        result.and(thread.close_file(writer.file).await)?;
        writer.content.lock().acknowledge_write(world.now());
        self.pool.release_object(index);
        Ok(())
    }
}

pub(super) async fn read_file(thread: &Thread, path: &Path) -> Result<Vec<u8>> {
    let file = match thread.open_file(path, libc::O_RDONLY).await {
        Err(Error::Posix(Errno::NotFound)) => return Ok(Vec::new()),
        result => result?,
    };
    if thread.kernel.world.generate_bool(0.5) {
        return thread.read_range(&file, 0..MAX_SIZE).await;
    }
    let size = thread.stat_inode(&file.inode).await?.size;
    thread.map_file(&file).await;
    thread.load_range(&file, 0..size).await
}

/// Each byte is from the last version that was closed before the `open`, or from a later one.
async fn check_file(thread: &Thread, index: usize, content: &Mutex<Content>) -> Result<()> {
    let (start, root) = (thread.kernel.world.now(), thread.resolve_directory(ROOT_PATH).await?);
    let actual = read_file(thread, &Path::new(&root, index)).await?;
    check_bytes(index, start, &actual, &content.lock().list_permitted_values(start));
    Ok(())
}

fn check_bytes(index: usize, start: Duration, actual: &[u8], versions: &[&Vec<u8>]) {
    let (size, sizes) =
        (actual.len(), Vec::from_iter(versions.iter().map(|version| version.len())));
    assert!(
        sizes.iter().min() <= Some(&size) && Some(&size) <= sizes.iter().max(),
        "[wrong data] a read of file {index} from {start:?} has {size} bytes instead of {sizes:?}"
    );
    // The kernel reads zeros where a truncation has removed bytes.
    let has_shrunk = !sizes.is_sorted();
    for (offset, byte) in actual.iter().enumerate() {
        let permitted_bytes = versions.iter().filter_map(|version| version.get(offset));
        assert!(
            *byte == 0 && has_shrunk || permitted_bytes.clone().any(|permitted| permitted == byte),
            "[wrong data] a read of file {index} from {start:?} has {byte} at {offset} instead of {:?}",
            Vec::from_iter(permitted_bytes)
        );
    }
}

impl KernelWorkload for KernelFiles {
    async fn run_step(&self, thread: &Thread) -> Result<()> {
        if thread.kernel.world.generate_bool(0.5) {
            return self.shared_files.run_step(thread).await;
        }
        match self.pool.choose_object(&thread.kernel.world, 0.3) {
            Some((index, content)) => check_file(thread, index, &content).await,
            None => self.modify_file(thread).await,
        }
    }

    async fn verify_state(&self, thread: &Thread) -> Result<()> {
        for (index, content) in self.pool.list_objects() {
            check_file(thread, index, &content).await?;
        }
        self.shared_files.verify_state(thread).await
    }
}
