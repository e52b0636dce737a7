//! File data: buffered writes, ordered commits, verified reads. See docs/design/data-path.md.

mod append_log;
mod batch;
mod budget;
mod changed_ranges;
mod commit;
mod compaction;
mod content_cache;
mod copy;
mod delayed_stores;
mod disk_cache;
mod extents;
mod file;
mod full_storage;
mod handle;
mod handover;
mod image_file;
mod image_memory;
mod image_writer;
mod known_changes;
mod overlay;
mod own_commits;
mod page_claim;
mod page_merge;
mod permissions;
mod quota;
mod read;
mod readahead;
mod sibling_files;
mod spill;
mod staged_files;
mod stored_data;
mod unreported_losses;
mod whole_files;
mod write_watches;

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock, Weak};

use futures::future::join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_platform::{Disk, Instant, Runtime};
use stripefold_protocol::{ClusterId, Error, Inode, InodeId, Result, Settings};
use stripefold_stripes::{BufferPool, ImageReader, PackStore, StorageNodes, StripeWriter};

use self::budget::WriteBudget;
use self::compaction::Compactor;
use self::content_cache::ContentCache;
pub use self::copy::MIN_SHARED_LENGTH;
use self::disk_cache::DiskCache;
pub use self::extents::FileVersion;
use self::file::File;
pub(crate) use self::handle::OpenFile;
pub(crate) use self::handover::SavedFile;
pub use self::image_file::ImageFile;
use self::image_memory::ImageMemory;
pub use self::image_memory::MemoryReservation;
pub use self::image_writer::ImageWriter;
pub(crate) use self::page_claim::Claim;
pub(crate) use self::page_merge::{BaseContent, PAGE_LENGTH, WriteBase, align_to_pages};
use self::readahead::Prefetches;
use self::sibling_files::SiblingFiles;
pub use self::spill::SpillStorage;
pub(crate) use self::unreported_losses::CompletingCall;
use self::unreported_losses::UnreportedLosses;
pub use self::write_watches::WriteWatch;
use self::write_watches::WriteWatches;
use crate::metadata::Metadata;
use crate::quota::Quotas;
use crate::space::Space;
use crate::striped::Striped;

/// The regular files that are open or have uncommitted changes.
#[derive(Clone)]
pub(crate) struct Files(Arc<Context>);

/// What all files of a client share.
struct Context {
    runtime: Runtime,
    metadata: Arc<Metadata>,
    quotas: Arc<Quotas>,
    nodes: Arc<StorageNodes>,
    files: Striped<FxHashMap<InodeId, Weak<File>>>,
    write_budget: WriteBudget,
    space: Space,
    batch_buffers: Arc<BufferPool>,
    writer: StripeWriter,
    prefetches: Prefetches,
    sibling_files: SiblingFiles,
    written_stripes: ContentCache,
    cloned_ranges: ContentCache,
    disk_cache: OnceLock<Arc<DiskCache>>,
    spill_storage: OnceLock<SpillStorage>,
    compactor: Compactor,
    image_reader: Arc<ImageReader>,
    image_memory: ImageMemory,
    /// Why acknowledged changes of any file were last lost.
    last_failure: Mutex<Option<Error>>,
    write_watches: WriteWatches,
    unreported_losses: UnreportedLosses,
    /// See [`Files::stop_delaying_stores`].
    is_shutting_down: AtomicBool,
    /// The first loss that no descriptor has to report: of stores to a closed mapping, or in the shutdown.
    shutdown_error: OnceLock<Error>,
    unnamed_files: quota::UnnamedFiles,
}

impl Files {
    pub fn new(metadata: Arc<Metadata>, quotas: Arc<Quotas>) -> Self {
        let cluster = metadata.get_cluster().clone();
        let write_buffer_size = cluster.get_settings().write_buffer_size.as_u64() as usize;
        let written_cache_size = cluster.get_settings().written_cache_size.as_u64() as usize;
        let clone_cache_size = cluster.get_settings().clone_cache_size.as_u64() as usize;
        let write_budget = WriteBudget::new(write_buffer_size);
        let batch_capacity = write_budget.batch_capacity;
        let nodes = StorageNodes::new(cluster);
        let store = Arc::new(PackStore::from_nodes(nodes.clone()));
        let image_reader = Arc::new(ImageReader::new(nodes.cluster.clone(), store));
        metadata.set_image_reader(&image_reader);
        Self(Arc::new(Context {
            runtime: nodes.runtime.clone(),
            space: Space::new(metadata.clone()),
            metadata,
            quotas,
            writer: StripeWriter::new(nodes.clone(), batch_capacity),
            nodes,
            files: Striped::default(),
            write_budget,
            batch_buffers: BufferPool::new(batch_capacity, write_buffer_size / batch_capacity),
            prefetches: Prefetches::default(),
            sibling_files: SiblingFiles::default(),
            // The batches of a stream are full.
            written_stripes: ContentCache::new(written_cache_size, batch_capacity - 1),
            cloned_ranges: ContentCache::new(clone_cache_size, 4 << 20),
            disk_cache: OnceLock::new(),
            spill_storage: OnceLock::new(),
            compactor: Compactor::default(),
            image_reader,
            image_memory: ImageMemory::default(),
            last_failure: Mutex::default(),
            write_watches: WriteWatches::default(),
            unreported_losses: UnreportedLosses::default(),
            is_shutting_down: false.into(),
            shutdown_error: OnceLock::new(),
            unnamed_files: Default::default(),
        }))
    }

    pub async fn open_disk_cache(&self, disk: Arc<dyn Disk>, cluster_id: ClusterId) -> Result<()> {
        let capacity = self.0.get_settings().disk_cache_size.as_u64();
        let cache = DiskCache::open(self.0.runtime.clone(), disk, capacity, cluster_id).await?;
        let result = self.0.disk_cache.set(Arc::new(cache));
        result.map_err(|_| Error::Invalid("the client already has a disk cache".to_owned()))
    }

    pub fn get_image_reader(&self) -> &ImageReader {
        &self.0.image_reader
    }

    pub async fn flush_disk_cache(&self) {
        if let Some(cache) = self.0.disk_cache.get() {
            cache.flush().await;
        }
    }

    /// `inode` is the current committed state.
    pub fn open(&self, inode: Arc<Inode>) -> OpenFile {
        let file = {
            let mut files = self.0.files.lock(inode.id.0);
            let entry = files.entry(inode.id).or_default();
            entry.upgrade().unwrap_or_else(|| {
                let file = Arc::new(File::new(self.0.clone(), inode.clone()));
                *entry = Arc::downgrade(&file);
                file
            })
        };
        file.revalidate(&inode);
        OpenFile::new(file)
    }

    /// A further handle of `inode`, if it is open or has uncommitted changes.
    pub fn reopen(&self, inode: InodeId) -> Option<OpenFile> {
        self.find_file(inode).map(OpenFile::new)
    }

    /// Applies uncommitted changes to the committed state `inode`, and returns whether there are
    /// any. Later reads see at least `inode`.
    pub fn overlay(&self, inode: Arc<Inode>) -> (Arc<Inode>, bool) {
        let Some(file) = self.find_file(inode.id) else { return (inode, false) };
        file.revalidate(&inode);
        file.get_overlaid_inode()
    }

    pub fn is_dirty(&self, inode: InodeId) -> bool {
        self.find_file(inode).is_some_and(|file| !file.state.lock().batches.is_empty())
    }

    /// Commits the changes of `inode`, if it has any.
    pub async fn commit(&self, inode: InodeId) -> Result<()> {
        match self.find_file(inode) {
            Some(file) => file.commit().await,
            None => Ok(()),
        }
    }

    pub fn start_commits(&self) {
        self.0.seal_open_batches();
    }

    pub async fn flush_all(&self) -> Result<()> {
        let commits: Vec<_> = self.0.list_files().iter().map(File::commit).collect();
        join_all(commits).await.into_iter().collect()
    }

    pub fn take_failure(&self) -> Option<Error> {
        self.0.last_failure.lock().take()
    }

    fn find_file(&self, inode: InodeId) -> Option<Arc<File>> {
        self.0.files.lock(inode.0).get(&inode).and_then(Weak::upgrade)
    }
}

impl Context {
    fn get_settings(&self) -> &Settings {
        self.nodes.cluster.get_settings()
    }

    fn compute_deadline(&self) -> Instant {
        self.runtime.now() + self.get_settings().request_timeout
    }

    fn list_files(&self) -> Vec<Arc<File>> {
        let mut files = Vec::new();
        self.files
            .lock_each()
            .for_each(|part| files.extend(part.values().filter_map(Weak::upgrade)));
        files
    }

    /// Seals the open batches if they hold so much of the write budget that no upload starts.
    fn seal_batches_if_over_budget(&self) {
        let files = self.list_files();
        let get_open_length = |file: &Arc<File>| {
            let state = file.state.lock();
            let batch = state.batches.back().filter(|batch| batch.is_open());
            batch.map_or(0, |batch| batch.charge.get_length() as u64)
        };
        let open_length: u64 = files.iter().map(get_open_length).sum();
        if open_length >= self.get_settings().write_buffer_size.as_u64() / 2 {
            self.seal_open_batches();
        }
    }

    fn seal_open_batches(&self) {
        self.list_files().iter().for_each(|file| file.seal_batch(&mut file.state.lock()));
    }
}
