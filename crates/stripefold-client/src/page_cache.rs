//! Which version of each file the kernel's page cache and size belong to.

use std::sync::OnceLock;

use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::{FxBuildHasher, FxHashSet};
use serde::{Deserialize, Serialize};
use stripefold_platform::BoxFuture;
use stripefold_protocol::{Inode, InodeId};

use crate::striped::{LOCK_COUNT, Striped};

/// The kernel drops the pages of a file that is evicted from the table at its next open.
const MAX_FILE_COUNT: usize = 1 << 18;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct KernelFile {
    /// The size in the last reply.
    size: Option<u64>,
    /// The `data_version` at the last open.
    data_version: Option<u64>,
    /// Only own commits lead from this version to `data_version`.
    #[serde(default)]
    first_version: Option<u64>,
    /// The kernel drops old pages only after the reply to an open, so this is set by a later call.
    is_confirmed: bool,
    /// Only release 0.5.0 sets it: stores were lost after the last `close`.
    #[serde(default)]
    has_unreported_loss: bool,
}

/// How the kernel's view of a file relates to the file.
pub(crate) struct KernelState {
    pub is_page_cache_current: bool,
    /// The last reply had the file's size.
    pub is_size_current: bool,
}

type Table = Cache<InodeId, KernelFile, UnitWeighter, FxBuildHasher>;

/// Makes the kernel write back and drop its pages of an inode, if a mapping can store to them.
type PageInvalidation = Box<dyn Fn(InodeId) -> BoxFuture<'static, ()> + Send + Sync>;

pub(crate) struct PageCacheVersions {
    tables: Striped<Table>,
    /// Gets the id in each revoked `Contents` lease. The acknowledgement waits for the result.
    pub invalidation: OnceLock<PageInvalidation>,
    /// The files whose write-backs are being merged. The acknowledgement waits for that too.
    pub merging_files: Mutex<FxHashSet<InodeId>>,
}

impl Default for PageCacheVersions {
    fn default() -> Self {
        let capacity = MAX_FILE_COUNT / LOCK_COUNT;
        let tables = Striped::new(|| {
            let lifecycle = DefaultLifecycle::default();
            Cache::with(capacity as u64, UnitWeighter, FxBuildHasher, lifecycle)
        });
        Self { tables, invalidation: OnceLock::new(), merging_files: Mutex::default() }
    }
}

impl PageCacheVersions {
    fn update_file<T>(&self, id: InodeId, update: impl FnOnce(&mut KernelFile) -> T) -> T {
        let mut table = self.tables.lock(id.0);
        if let Some(mut file) = table.get_mut(&id) {
            return update(&mut file);
        }
        let mut file = KernelFile::default();
        let result = update(&mut file);
        table.insert(id, file);
        result
    }

    pub fn save_state(&self) -> Vec<(InodeId, KernelFile)> {
        let mut files = Vec::new();
        for table in self.tables.lock_each() {
            files.extend(table.iter().map(|(id, file)| (*id, *file)));
        }
        files
    }

    pub fn restore_state(&self, files: Vec<(InodeId, KernelFile)>) {
        files.into_iter().for_each(|(id, saved)| self.update_file(id, |file| *file = saved));
    }

    pub fn record_size(&self, inode: &Inode) {
        self.update_file(inode.id, |file| file.size = Some(inode.size));
    }

    pub fn record_open(&self, inode: &Inode) -> KernelState {
        self.update_file(inode.id, |file| {
            if file.data_version.replace(inode.data_version) != Some(inode.data_version) {
                (file.is_confirmed, file.first_version) = (false, Some(inode.data_version));
            }
            KernelState {
                is_page_cache_current: file.is_confirmed,
                is_size_current: file.size == Some(inode.size),
            }
        })
    }

    /// No page of the kernel is older than the returned data version.
    pub fn find_confirmed_version(&self, id: InodeId) -> Option<u64> {
        self.update_file(id, |file| file.data_version.filter(|_| file.is_confirmed))
    }

    pub fn has_current_pages(&self, id: InodeId, data_version: u64) -> bool {
        self.find_confirmed_version(id) >= Some(data_version)
    }

    /// The kernel has completed an open at `data_version`.
    pub fn confirm_open(&self, id: InodeId, data_version: u64) {
        self.update_file(id, |file| {
            let versions = file.first_version.or(file.data_version)..=file.data_version;
            file.is_confirmed |= versions.contains(&Some(data_version));
        });
    }

    /// The kernel's pages contain the writes of an own commit already.
    pub fn record_commit(&self, inode: &Inode, previous_data_version: u64) {
        self.update_file(inode.id, |file| {
            if file.data_version == Some(previous_data_version) {
                file.data_version = Some(inode.data_version);
                file.size = Some(inode.size);
            }
        });
    }

    /// The losses that release 0.5.0 has passed to this process.
    pub fn take_unreported_losses(&self) -> Vec<InodeId> {
        let files = self.save_state().into_iter().filter(|(_, file)| file.has_unreported_loss);
        let ids = Vec::from_iter(files.map(|(id, _)| id));
        ids.iter().for_each(|id| self.discard_version(*id));
        ids
    }

    /// The kernel's pages may contain writes that were lost.
    pub fn discard_version(&self, id: InodeId) {
        self.update_file(id, |file| *file = KernelFile::default());
    }
}
