//! Stores to a mapping that is closed or small. No call has to follow them that could report a loss, so they
//! outlast an outage and a full cluster. Some can exceed a quota. See journal/stores-after-close.md.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use stripefold_protocol::{Errno, Error, InodeId, Result};

use super::batch::{Batch, Change};
use super::file::{File, FileState};
use super::{Context, Files, OpenFile, PAGE_LENGTH};
use crate::SeekTarget;

const NO_SPACE: Error = Error::Posix(Errno::NoSpace);
/// Covers SQLite's index of an 8 GiB log. A larger output that does not fit would keep the cluster full and
/// the locks of its mount after its program has seen the error.
const MAX_DELAYED_OPEN_FILE_SIZE: u64 = 16 << 20;

/// True if the same request can succeed once nodes or space have returned.
pub(super) fn is_temporary(error: &Error) -> bool {
    error.is_transient()
        || *error == NO_SPACE
        || matches!(error, Error::Unavailable(_) | Error::SessionExpired | Error::Conflict)
}

impl Batch {
    fn has_refused_claim(&self) -> bool {
        let mut claims = self.changes.iter().filter_map(Change::find_claim);
        claims.any(|claim| claim.is_refused())
    }

    /// Stores that were accepted beyond the window can wait, so they leave the reserve to other writes.
    pub(super) fn may_use_reserve(&self) -> bool {
        !self.outlasts_outage || self.reservation.covers_stripes()
    }
}

impl FileState {
    /// True from a failed commit until the stores that have outlasted it are saved.
    pub(super) fn is_delayed(&self) -> bool {
        self.batches.front().is_some_and(|batch| batch.delay_cause.is_some())
    }
}

impl File {
    pub(super) fn has_closed_mapping(&self) -> bool {
        Arc::strong_count(&self.closed_mappings) > 1
    }

    fn find_delay_cause(&self) -> Option<Error> {
        self.state.lock().batches.iter().find_map(|batch| batch.delay_cause.clone())
    }

    fn has_unsaved_stores(&self) -> bool {
        self.state.lock().batches.iter().any(|batch| batch.outlasts_outage)
    }

    /// Call after a commit has failed with `error`, and before [`Self::take_failed_batches`].
    pub(super) async fn check_for_removal(&self, error: &Error) {
        if *error == NO_SPACE
            && self.has_unsaved_stores()
            && let Ok(inode) = self.context.metadata.fetch_inode(self.id).await
        {
            self.revalidate(&inode);
        }
    }

    /// Removes and returns the batches that `error` fails. Fails the waiters of the others too.
    pub(super) fn take_failed_batches(&self, state: &mut FileState, error: &Error) -> Vec<Batch> {
        let metadata = &self.context.metadata;
        // The stores of a removed file would keep its space, for which they wait.
        let is_discarded = *error == NO_SPACE && state.inode.link_count == 0;
        // The error of a commit that starts with another change need not concern the stores.
        let can_delay = (is_temporary(error) || !state.batches[0].outlasts_outage)
            && !is_discarded
            && !self.context.is_shutting_down.load(Ordering::Relaxed)
            && !metadata.context.is_stopped()
            && metadata.sessions.find_fence().is_none();
        let mut failed_batches = Vec::new();
        for mut batch in std::mem::take(&mut state.batches) {
            if !(can_delay && batch.outlasts_outage && !batch.has_refused_claim()) {
                if batch.outlasts_outage && !is_discarded {
                    self.context.record_shutdown_error(error);
                }
                failed_batches.push(batch);
                continue;
            }
            if batch.delay_cause.replace(error.clone()).is_none() {
                tracing::warn!(inode = %self.id, %error, "delaying stores until the cluster accepts them");
            }
            batch.needs_upload |= batch.upload.take().is_some();
            // Other calls would take an exhausted grant for a full disk.
            batch.reservation.return_grant();
            batch.waiters.drain(..).for_each(|waiter| drop(waiter.send(Err(error.clone()))));
            state.batches.push_back(batch);
        }
        failed_batches
    }

    /// The kernel's size can include lost writes. A write-back beyond the file's size would save a part
    /// of them, or zeros in their place.
    pub(super) fn crop_write_backs(&self, state: &mut FileState) {
        if state.last_loss_number == 0 {
            return;
        }
        let (mut size, mut is_cropped) = (state.inode.size, false);
        for batch in state.batches.iter_mut().take_while(|batch| !batch.is_open()) {
            batch.changes.retain_mut(|change| {
                let new_size = change.apply_to_size(size);
                match change {
                    Change::Write { offset, bytes, base: Some(base) } if new_size > size => {
                        let length = size.saturating_sub(*offset) as usize;
                        (bytes.end, *base) = (bytes.start + length, base.split_to(length));
                        is_cropped = true;
                        length > 0
                    }
                    _ => {
                        size = new_size;
                        true
                    }
                }
            });
        }
        if is_cropped {
            self.record_doubtful_store(state, "its page extends into a lost write");
        }
    }

    /// Starts the uploads that a failed commit has ended or deferred, among the first `batch_count` batches. Spilled
    /// batches can exceed the write buffer, so it stops at the file's share of that.
    pub(super) fn restart_delayed_uploads(self: &Arc<Self>, batch_count: usize) {
        let mut length = 0;
        for batch in self.state.lock().batches.iter_mut().take(batch_count) {
            if length >= self.context.write_budget.file_limit {
                break;
            }
            length += batch.get_bytes().len();
            if std::mem::take(&mut batch.needs_upload) {
                self.start_upload(batch);
            }
        }
    }
}

impl OpenFile {
    /// Call at each `close` of a handle that allows a writable mapping. Any can be the last.
    pub fn record_closed_mapping(&self) {
        self.closed_mapping.get_or_init(|| self.file.closed_mappings.clone());
    }

    pub fn has_delayed_stores(&self) -> bool {
        self.file.find_delay_cause().is_some()
    }

    pub(super) fn can_delay_stores(&self) -> bool {
        self.file.has_closed_mapping()
            || self.get_overlaid_inode().0.size <= MAX_DELAYED_OPEN_FILE_SIZE
    }

    /// True if an exhausted quota must not drop the write-back of `length` bytes at `offset`. A page that has
    /// data is allocated as a whole on a local disk, and SQLite relies on that.
    pub(super) async fn may_exceed_quota(&self, offset: u64, length: u64) -> bool {
        if self.file.has_closed_mapping() {
            return true;
        }
        let page_length = PAGE_LENGTH as u64;
        for page_start in (offset - offset % page_length..offset + length).step_by(PAGE_LENGTH) {
            match self.seek(page_start, SeekTarget::Data).await {
                Ok(data_start) if data_start < page_start + page_length => {}
                Ok(_) | Err(Error::Posix(Errno::NoSuchOffset)) => return false,
                // In doubt, the stores are kept.
                Err(_) => return true,
            }
        }
        true
    }

    /// Call before the kernel loads the pages in `range`. That is the last request before a store, and so
    /// the only one through which an exhausted quota can refuse it.
    pub async fn check_quota_before_stores(&self, range: Range<u64>) -> Result<()> {
        if self.closed_mapping.get().is_none() {
            return Ok(());
        }
        let check = async {
            if self.file.has_holes_below_quota(range).await? {
                self.file.charge_quotas(None, PAGE_LENGTH as u64).await?.cancel_charge();
            }
            Ok(())
        };
        match Box::pin(check).await {
            refusal @ Err(Error::Posix(Errno::QuotaExceeded)) => refusal,
            // The read reports an outage that concerns it.
            _ => Ok(()),
        }
    }
}

impl Files {
    /// Lets the next failed commit drop them, so that an outage cannot block a shutdown.
    pub fn stop_delaying_stores(&self) {
        self.0.is_shutting_down.store(true, Ordering::Relaxed);
    }

    pub fn has_delayed_stores(&self) -> bool {
        self.0.find_delay_cause().is_some()
    }

    /// Why the stores of `inode` are delayed, if they are.
    pub fn find_delay_cause(&self, inode: InodeId) -> Option<Error> {
        self.find_file(inode)?.find_delay_cause()
    }

    /// Returns once all stores that can be delayed are saved or lost.
    pub async fn wait_for_stores(&self) {
        while let Some(file) = self.0.list_files().iter().find(|file| file.has_unsaved_stores()) {
            drop(file.commit().await);
        }
    }

    pub fn has_unsaved_stores(&self) -> bool {
        self.0.list_files().iter().any(|file| file.has_unsaved_stores())
    }

    /// Saves the stores to mappings of the files below `directory`, for which no `close` has waited.
    pub async fn save_stores_below(&self, directory: InodeId) -> Result<()> {
        let save_file = |file: Arc<File>| async move {
            match self.0.metadata.list_file_ancestors(file.id).await {
                Ok(ancestors) if !ancestors.contains(&directory) => Ok(()),
                _ => file.save_changes().await,
            }
        };
        let files = self.0.list_files().into_iter().filter(|file| file.has_unsaved_stores());
        let saves: Vec<_> = files.map(save_file).collect();
        join_all(saves).await.into_iter().collect()
    }

    /// See [`Context::shutdown_error`].
    pub fn get_shutdown_error(&self) -> Option<Error> {
        self.0.shutdown_error.get().cloned()
    }
}

impl Context {
    fn find_delay_cause(&self) -> Option<Error> {
        self.list_files().iter().find_map(|file| file.find_delay_cause())
    }

    pub(super) fn record_shutdown_error(&self, error: &Error) {
        self.shutdown_error.get_or_init(|| error.clone());
    }

    /// Awaits `wait` for the write buffer, which delayed stores can fill for as long as an outage lasts.
    pub(super) async fn wait_unless_delayed<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
        let mut wait = std::pin::pin!(wait);
        loop {
            let result = self.runtime.run_until(self.compute_deadline(), &mut wait).await;
            if result.is_ok() {
                return result;
            }
            match self.find_delay_cause() {
                Some(NO_SPACE) => return Err(NO_SPACE),
                Some(_) => return result,
                None => {}
            }
        }
    }
}
