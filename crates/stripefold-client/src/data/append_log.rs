//! Keeps the last appends at the offsets that the kernel has given them.
//!
//! If another client truncates the file, the kernel still raises its size by each append, and the appender
//! can wait for the page of a READ before it does. That READ can be neither short nor delayed. It gets the
//! file as the kernel knows it: a version from before the truncation, followed by these bytes.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;

use super::batch::Change;
use super::extents::ExtentView;
use super::file::FileState;
use super::{OpenFile, PAGE_LENGTH};

/// A log keeps its last append, and at least this many bytes before it.
const MIN_LOG_LENGTH: usize = 64 << 10;
const MAX_LOG_COUNT: usize = 4;

pub(super) struct AppendLog {
    start: u64,
    bytes: Vec<u8>,
    /// The data versions that lack only own appends.
    versions: RangeInclusive<u64>,
    /// See [`FileState::change_count`]. Any other change ends the log.
    change_count: u64,
}

impl AppendLog {
    fn get_end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }

    fn add_bytes(&mut self, data: &[u8]) {
        if self.bytes.len() > 2 * MIN_LOG_LENGTH {
            let length = self.bytes.len() - MIN_LOG_LENGTH;
            self.bytes.drain(..length);
            self.start += length as u64;
        }
        self.bytes.extend_from_slice(data);
    }

    /// True if the log continues `view`.
    fn follows_view(&self, view: &ExtentView) -> bool {
        let inode = view.get_inode();
        self.versions.contains(&inode.data_version)
            && (self.start..=self.get_end()).contains(&inode.size)
    }
}

impl FileState {
    fn has_only_appends(&self) -> bool {
        self.iterate_changes().all(|change| matches!(change, Change::Append { .. }))
    }

    /// A log of the uncommitted changes, if those are appends.
    fn create_append_log(&self) -> Option<AppendLog> {
        let (mut parts, mut length, mut start) = (Vec::new(), 0, self.inode.size);
        for batch in self.batches.iter().rev() {
            for change in batch.changes.iter().rev() {
                let Change::Append { bytes, .. } = change else { return None };
                let kept_length = bytes.len().min(2 * MIN_LOG_LENGTH - length);
                parts.push(&batch.get_bytes()[bytes.end - kept_length..bytes.end]);
                (length, start) =
                    (length + kept_length, start + (bytes.len() - kept_length) as u64);
            }
        }
        parts.reverse();
        let (version, change_count) = (self.inode.data_version, self.change_count);
        Some(AppendLog { start, bytes: parts.concat(), versions: version..=version, change_count })
    }

    /// Starts a log that ends at `size`, or brings it up to date. Returns false unless that is the file's size,
    /// and all uncommitted changes are appends.
    fn confirm_append_log(&mut self, size: u64) -> bool {
        if self.overlay_inode().size != size {
            return false;
        }
        let (version, own_versions) = (self.inode.data_version, self.own_commits.get_last_run());
        let first_version = if own_versions.end == version { own_versions.start } else { version };
        let is_current = |log: &mut AppendLog| {
            (log.change_count, log.get_end()) == (self.change_count, size)
                && first_version <= *log.versions.end()
        };
        let log = self.append_logs.extract_if(.., is_current).last();
        let log = log.or_else(|| self.create_append_log().filter(|log| log.get_end() == size));
        let Some(mut log) = log else { return false };
        log.versions = *log.versions.start()..=version;
        self.outdated_versions.get_or_insert_default();
        // Only the append that is being accepted can bring a log up to date. The first can be that of a `read`.
        let change_count = self.change_count;
        self.append_logs.retain(|log| log.change_count + 1 >= change_count);
        if self.append_logs.len() == MAX_LOG_COUNT {
            self.append_logs.remove(1);
        }
        self.append_logs.push(log);
        true
    }

    /// The known views that cover the start of `range`, of the current version and of earlier ones.
    fn list_known_views(&self, range: &Range<u64>) -> Vec<ExtentView> {
        let mut views = self.pages.list_views(range);
        views.extend(self.inode.extents.as_ref().map(|_| ExtentView::Complete(self.inode.clone())));
        views.extend(self.outdated_versions.iter().flat_map(|old| old.views.list_views(range)));
        views
    }
}

impl OpenFile {
    /// Call after an append of `data` that the kernel takes to be at `offset`.
    pub fn log_append(&self, offset: u64, data: &[u8]) {
        let mut guard = self.file.state.lock();
        let state = &mut *guard;
        state.append_logs.retain_mut(|log| {
            if (log.change_count + 1, log.get_end()) == (state.change_count, offset) {
                log.add_bytes(data);
                log.change_count = state.change_count;
            }
            log.change_count == state.change_count
        });
        state.confirm_append_log(offset + data.len() as u64);
    }

    /// Call when the kernel is about to get `size`.
    pub fn record_kernel_size(&self, size: u64) {
        self.file.state.lock().confirm_append_log(size);
    }

    pub fn has_uncommitted_appends(&self) -> bool {
        self.file.state.lock().has_appends()
    }

    /// Call before the kernel reads the file, which it takes to have `size` bytes. Returns false if a further
    /// attempt can succeed in providing a log of at least `min_version` for that size.
    pub fn prepare_append_log(&self, size: u64, min_version: u64) -> bool {
        let mut state = self.file.state.lock();
        if !state.confirm_append_log(size) && !state.has_only_appends() {
            return true;
        }
        let page_start = size - size % PAGE_LENGTH as u64;
        let has_view = |log: &AppendLog| {
            state.list_known_views(&(page_start..size)).iter().any(|view| log.follows_view(view))
        };
        state.append_logs.iter().any(|log| {
            (log.change_count, log.get_end()) == (state.change_count, size)
                && state.own_commits.skip_commits(*log.versions.end()) >= min_version
                && (log.start <= page_start || has_view(log))
        })
    }

    /// No READ gets a version before `min_version` from now on.
    pub fn discard_append_logs(&self, min_version: u64) {
        let state = &mut *self.file.state.lock();
        let own_commits = &state.own_commits;
        state
            .append_logs
            .retain(|log| own_commits.skip_commits(*log.versions.end()) >= min_version);
    }

    /// Reads `range` as it was when the logged appends ended at `size`. Also returns the version before them.
    pub async fn read_with_appends(&self, range: &Range<u64>, size: u64) -> Option<(u64, Bytes)> {
        let (version, view, appended) = {
            let state = self.file.state.lock();
            let views = state.list_known_views(range);
            let logs = state.append_logs.iter().rev();
            let mut logs =
                logs.filter(|log| (log.change_count, log.get_end()) == (state.change_count, size));
            let found = logs.find_map(|log| {
                let is_usable = |view: &&ExtentView| {
                    log.follows_view(view) && view.get_range().end >= range.end
                };
                let view = if range.start < log.start {
                    Some(views.iter().find(is_usable)?)
                } else {
                    None
                };
                Some((log, view.cloned()))
            });
            let (log, view) = found?;
            let inode = view.as_ref().map(ExtentView::get_inode);
            let saved_size = inode.map_or(log.start, |inode| inode.size);
            let get_index = |offset: u64| (offset.clamp(saved_size, size) - log.start) as usize;
            let appended = log.bytes[get_index(range.start)..get_index(range.end)].to_vec();
            (inode.map_or(*log.versions.start(), |inode| inode.data_version), view, appended)
        };
        let saved = match view {
            Some(view) => self.file.read_view(&view, range).await?,
            None => Bytes::new(),
        };
        Some((version, [&saved[..], &appended].concat().into()))
    }
}
