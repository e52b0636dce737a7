//! Keeps the last appends at the offsets that the kernel has given them.
//!
//! If another client truncates the file, the kernel still raises its size by each append, and the appender
//! can wait for the page of a READ before it does. That READ can be neither short nor delayed. It gets the
//! file as the kernel knows it: a version from before the truncation, followed by these bytes.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;

use super::OpenFile;
use super::batch::Change;
use super::file::FileState;

const MAX_LOG_LENGTH: usize = 256 << 10;

pub(super) struct AppendLog {
    start: u64,
    bytes: Vec<u8>,
    /// The data versions that lack only these appends.
    versions: RangeInclusive<u64>,
    /// See [`FileState::change_count`]. Any other change ends the log.
    change_count: u64,
}

impl AppendLog {
    fn get_end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }
}

impl FileState {
    /// A log of the uncommitted changes, if those are a few appends.
    fn create_append_log(&self) -> Option<AppendLog> {
        let (version, mut appended) = (self.inode.data_version, Vec::new());
        if self.batches.iter().map(|batch| batch.get_bytes().len()).sum::<usize>()
            > MAX_LOG_LENGTH / 2
        {
            return None;
        }
        for batch in &self.batches {
            for change in &batch.changes {
                let Change::Append { bytes, .. } = change else { return None };
                appended.extend_from_slice(&batch.get_bytes()[bytes.clone()]);
            }
        }
        let (start, change_count) = (self.inode.size, self.change_count);
        Some(AppendLog { start, bytes: appended, versions: version..=version, change_count })
    }

    /// Brings the log up to date if the kernel's size, `size`, is the file's.
    fn confirm_append_log(&mut self, size: u64) {
        if self.overlay_inode().size != size {
            return;
        }
        let (version, own_versions) = (self.inode.data_version, self.own_commits.get_last_run());
        let first_version = if own_versions.end == version { own_versions.start } else { version };
        let is_valid = |log: &AppendLog| {
            (log.change_count, log.get_end()) == (self.change_count, size)
                && first_version <= *log.versions.end()
        };
        let log = self.append_log.take().filter(is_valid);
        self.append_log =
            log.or_else(|| self.create_append_log().filter(|log| log.get_end() == size));
        if let Some(log) = &mut self.append_log {
            log.versions = *log.versions.start()..=version;
            self.outdated_versions.get_or_insert_default();
        }
    }
}

impl OpenFile {
    /// Call after an append of `data` that the kernel takes to be at `offset`.
    pub fn log_append(&self, offset: u64, data: &[u8]) {
        let mut guard = self.file.state.lock();
        let (state, end) = (&mut *guard, offset + data.len() as u64);
        let is_continued = |log: &&mut AppendLog| {
            (log.change_count + 1, log.get_end()) == (state.change_count, offset)
                && log.bytes.len() + data.len() <= MAX_LOG_LENGTH
        };
        if let Some(log) = state.append_log.as_mut().filter(is_continued) {
            log.bytes.extend_from_slice(data);
            log.change_count = state.change_count;
        }
        state.confirm_append_log(end);
    }

    /// Call before the kernel reads the file, which it takes to have `size` bytes.
    pub fn confirm_append_log(&self, size: u64) {
        self.file.state.lock().confirm_append_log(size);
    }

    /// Reads `range` as it was when the logged appends ended at `size`. Also returns the version before them.
    pub async fn read_with_appends(&self, range: &Range<u64>, size: u64) -> Option<(u64, Bytes)> {
        let (view, appended) = {
            let state = self.file.state.lock();
            let log = state
                .append_log
                .as_ref()
                .filter(|log| log.change_count == state.change_count && log.get_end() == size)?;
            let views = state.outdated_versions.as_ref()?.views.list_views(range.start);
            let view = views.into_iter().find(|view| {
                let inode = view.get_inode();
                log.versions.contains(&inode.data_version)
                    && (log.start..=size).contains(&inode.size)
                    && view.get_range().end >= range.end
            })?;
            let get_index =
                |offset: u64| (offset.clamp(view.get_inode().size, size) - log.start) as usize;
            let appended = log.bytes[get_index(range.start)..get_index(range.end)].to_vec();
            (view, appended)
        };
        let saved = self.file.read_view(&view, range).await?;
        Some((view.get_inode().data_version, [&saved[..], &appended].concat().into()))
    }
}
