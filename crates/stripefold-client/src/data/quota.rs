//! Charges the growth of an open file to its quotas.

use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::timing::{MAX_USAGE_DELAY, Tunable};
use stripefold_protocol::usage::Usage;
use stripefold_protocol::{Errno, Error, Inode, InodeId, Result};

use super::Files;
use super::batch::Change;
use super::file::{File, FileState};
use super::handle::OpenFile;
use crate::quota::{QuotaCharge, QuotaList, UnnamedData};

/// An open file notices a new quota, or another client's move, after this time.
const REFRESH_INTERVAL: Tunable = Tunable::from_secs(1);
/// After this time a refresh gives way to the previous list, since an ancestor's shard can be down.
const REFRESH_TIMEOUT: Tunable = Tunable::from_millis(100);

pub(super) struct FileQuotas {
    list: QuotaList,
    refresh_time: Instant,
    move_count: u64,
}

/// The open files that this client has written below a quota while they had no name.
#[derive(Default)]
pub(super) struct UnnamedFiles(Mutex<FxHashMap<InodeId, Weak<File>>>);

impl UnnamedFiles {
    /// The committed bytes of those below the quota of `directory`. Forgets closed and linked files.
    fn sum_bytes(&self, directory: InodeId) -> u64 {
        let mut byte_count = 0;
        self.0.lock().retain(|_, file| {
            let Some(file) = file.upgrade() else { return false };
            let FileState { inode, quotas, .. } = &*file.state.lock();
            let is_below = quotas.as_ref().is_some_and(|own| own.list.contains_key(&directory));
            if is_below && inode.link_count == 0 {
                byte_count += inode.allocated_bytes;
            }
            inode.link_count == 0
        });
        byte_count
    }
}

impl Files {
    /// See [`UnnamedData::sum_bytes`].
    pub fn sum_unnamed_bytes(&self, directory: InodeId) -> u64 {
        self.0.unnamed_files.sum_bytes(directory)
    }

    pub fn set_discounted_quotas(&self, id: InodeId, quotas: Vec<InodeId>) {
        if let Some(file) = self.find_file(id) {
            file.state.lock().discounted_quotas = quotas;
        }
    }

    pub fn list_discounted_quotas(&self, id: InodeId) -> Vec<InodeId> {
        self.find_file(id)
            .map(|file| file.state.lock().discounted_quotas.clone())
            .unwrap_or_default()
    }

    /// No shard records where the last name of a file was. `ids` can include inodes that are not open.
    pub fn record_removed_name(&self, directory: InodeId, ids: impl IntoIterator<Item = InodeId>) {
        for file in ids.into_iter().filter_map(|id| self.find_file(id)) {
            let ancestors = self.0.metadata.list_cached_ancestors(directory);
            file.state.lock().former_ancestors = ancestors;
        }
    }

    /// Call before one of several names of `id` is removed from `directory`. The open of such a file
    /// reads no quotas, and nothing shows them once another client has removed its other names.
    pub async fn load_fallback_quotas(&self, directory: InodeId, id: InodeId) {
        let Some(file) = self.find_file(id).filter(|file| file.state.lock().quotas.is_none())
        else {
            return;
        };
        let inode = file.state.lock().inode.clone();
        let query = self.0.quotas.list_name_quotas(&inode, Some(directory));
        if let Ok(Ok(Some(list))) = self.0.runtime.run_with_timeout(MAX_USAGE_DELAY, query).await {
            file.state.lock().fallback_quotas = list;
        }
    }
}

impl OpenFile {
    /// Call at an open for writing. Nothing shows the quotas once another client has removed the file
    /// and either its directory is removed too or it was moved before.
    pub async fn load_quotas(&self) {
        let inode = self.file.state.lock().inode.clone();
        // No lease covers the names of such a file, and a warm open sends no request.
        if self.file.context.quotas.needs_name_counts(&inode) {
            return;
        }
        let (runtime, list) = (&self.file.context.runtime, Box::pin(self.file.list_quotas()));
        // The first write repeats a failed attempt.
        drop(runtime.run_with_timeout(REFRESH_TIMEOUT.get_value(), list).await);
    }
}

impl File {
    /// Charges what a write of `length` bytes can add. An `offset` of `None` is the end of the file.
    pub async fn charge_quotas(
        self: &Arc<Self>,
        offset: Option<u64>,
        length: u64,
    ) -> Result<QuotaCharge> {
        let mut quotas = self.list_quotas().await?;
        quotas.retain(|id, _| !self.state.lock().discounted_quotas.contains(id));
        if quotas.is_empty() {
            return Ok(QuotaCharge::default());
        }
        let metadata = &self.context.metadata;
        // The removal of the last name updates only the cache, and this can be the last write.
        let has_name = self.state.lock().inode.link_count > 0;
        if has_name && let Some(inode) = metadata.find_unnamed_inode(self.id) {
            self.state.lock().adopt_inode(&inode);
        }
        let inode = self.get_overlaid_inode().0;
        let start = offset.unwrap_or(inode.size);
        let overlap = inode.size.saturating_sub(start).min(length);
        let compute_growth = |hole_bytes| Usage::from_bytes(length - overlap + hole_bytes);
        let unnamed_files = &self.context.unnamed_files;
        if inode.link_count == 0 {
            unnamed_files.0.lock().insert(self.id, Arc::downgrade(self));
        }
        let unnamed = UnnamedData {
            is_charged: inode.link_count == 0,
            sum_bytes: &|directory| unnamed_files.sum_bytes(directory),
        };
        // The overlay counts each uncommitted overwrite as allocated again.
        let allocated_bytes = self.state.lock().inode.allocated_bytes;
        let mut hole_bytes = overlap.min(inode.size.saturating_sub(allocated_bytes));
        if hole_bytes > 0 {
            // The exact number can need a request, so this upper bound is charged while it fits.
            match self
                .context
                .quotas
                .charge_quotas(&quotas, compute_growth(hole_bytes), unnamed, None)
                .await
            {
                Err(Error::Posix(Errno::QuotaExceeded)) => {}
                result => return result,
            }
            hole_bytes = Box::pin(self.count_hole_bytes(start..start + overlap)).await?;
        }
        let start_commits = || self.context.seal_open_batches();
        self.context
            .quotas
            .charge_quotas(&quotas, compute_growth(hole_bytes), unnamed, Some(&start_commits))
            .await
    }

    /// False also if an uncommitted change overlaps `range`, so that a page load waits for no commit.
    pub(super) async fn has_holes_below_quota(self: &Arc<Self>, range: Range<u64>) -> Result<bool> {
        let inode = self.state.lock().inode.clone();
        let range = range.start..range.end.min(inode.size);
        Ok(inode.allocated_bytes < inode.size
            && !range.is_empty()
            && !self.list_quotas().await?.is_empty()
            && !self.has_changes_in(&range)
            && self.count_hole_bytes(range).await? > 0)
    }

    fn has_changes_in(&self, range: &Range<u64>) -> bool {
        let has_overlap = |change: &Change| {
            let changed = change.get_range();
            changed.start < range.end && range.start < changed.end
        };
        self.state.lock().iterate_changes().any(has_overlap)
    }

    async fn count_hole_bytes(self: &Arc<Self>, range: Range<u64>) -> Result<u64> {
        if self.has_changes_in(&range) {
            self.commit().await?;
        }
        let (mut position, mut hole_bytes) = (range.start, range.end - range.start);
        while position < range.end {
            let view = self.get_extent_view(position).await?;
            let end = view.get_range().end.min(range.end);
            for extent in view.iterate(position..end) {
                hole_bytes -= extent.get_end().min(end) - extent.offset.max(position);
            }
            position = end;
        }
        Ok(hole_bytes)
    }

    /// A file without a name has the quotas of its last directory, or of the nearest ancestor of that
    /// which still exists. Returns `None` if that is unknown.
    async fn fetch_quotas(&self, inode: Arc<Inode>) -> Result<Option<QuotaList>> {
        let metadata = &self.context.metadata;
        // The cached state of an `O_TMPFILE` can precede its link.
        let inode = metadata
            .find_unnamed_inode(self.id)
            .filter(|cached| cached.is_relinked || !inode.is_relinked)
            .unwrap_or(inode);
        let mut directories = self.state.lock().former_ancestors.clone();
        let is_removed = inode.link_count == 0 && !directories.is_empty();
        if self.context.quotas.needs_name_counts(&inode) {
            if !is_removed && let Some(list) = self.context.quotas.list_inode_quotas(&inode).await?
            {
                return Ok(Some(list));
            }
        } else if directories.is_empty() {
            if inode.link_count > 0 {
                return self.context.quotas.list_inode_quotas(&inode).await;
            }
            directories.push(inode.parent);
        }
        self.context.quotas.find_remaining_quotas(&directories).await
    }

    /// Call after a commit below a quota. Its reply can be the first sign of another client's removal.
    pub fn count_if_unnamed(self: &Arc<Self>) {
        if self.state.lock().inode.link_count == 0 {
            self.context.unnamed_files.0.lock().insert(self.id, Arc::downgrade(self));
        }
    }

    async fn list_quotas(&self) -> Result<QuotaList> {
        let (runtime, now) = (&self.context.runtime, self.context.runtime.now());
        let move_count = self.context.quotas.get_move_count();
        let (inode, previous_list) = {
            let state = self.state.lock();
            match &state.quotas {
                Some(quotas) if now < quotas.refresh_time && quotas.move_count == move_count => {
                    return Ok(quotas.list.clone());
                }
                quotas => (state.inode.clone(), quotas.as_ref().map(|quotas| quotas.list.clone())),
            }
        };
        let refresh = Box::pin(self.fetch_quotas(inode));
        let list = match previous_list {
            Some(list) => {
                let is_moved = !self.context.quotas.list_new_directories(self.id).is_empty()
                    || !self.state.lock().former_ancestors.is_empty();
                let timeout = if is_moved { MAX_USAGE_DELAY } else { REFRESH_TIMEOUT.get_value() };
                let result = runtime.run_until(now + timeout, refresh).await;
                result.ok().and_then(Result::ok).flatten().unwrap_or(list)
            }
            None => refresh.await?.unwrap_or_else(|| self.state.lock().fallback_quotas.clone()),
        };
        let refresh_time = runtime.now() + REFRESH_INTERVAL.get_value();
        self.state.lock().quotas =
            Some(FileQuotas { list: list.clone(), refresh_time, move_count });
        Ok(list)
    }
}
