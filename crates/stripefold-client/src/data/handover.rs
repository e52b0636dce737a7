//! An open file whose changes are committed, as it passes to the next process of a mount.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use stripefold_platform::Instant;
use stripefold_protocol::{Error, Inode};

use super::own_commits::OwnCommits;
use super::{Files, OpenFile};

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedFile {
    inode: Arc<Inode>,
    validation_time: Instant,
    #[serde(default)]
    verified_version: u64,
    failure_count: u64,
    seen_failure_count: u64,
    /// Release 0.4.0 does not know it, and no further `close` has to follow.
    #[serde(default)]
    is_closed_mapping: Option<bool>,
    last_failure: Option<Error>,
    /// Release 0.4.0 does not save them.
    #[serde(default)]
    own_commits: Option<OwnCommits>,
}

impl OpenFile {
    pub fn save_state(&self) -> SavedFile {
        let state = self.file.state.lock();
        // The file can have lost changes that only the operation log had.
        let fence_error = self.file.context.metadata.sessions.check_not_fenced().err();
        SavedFile {
            inode: state.inode.clone(),
            validation_time: state.validation_time,
            verified_version: state.verified_version,
            failure_count: state.failure_count + u64::from(fence_error.is_some()),
            seen_failure_count: self.seen_failure_count.load(Ordering::Relaxed),
            is_closed_mapping: Some(self.closed_mapping.get().is_some()),
            own_commits: Some(state.own_commits.clone()),
            last_failure: fence_error.or_else(|| state.last_failure.clone()),
        }
    }
}

impl Files {
    pub fn restore_file(&self, saved: SavedFile, is_mappable: bool) -> OpenFile {
        let handle = self.open(saved.inode);
        handle.seen_failure_count.store(saved.seen_failure_count, Ordering::Relaxed);
        if saved.is_closed_mapping.unwrap_or(is_mappable) {
            handle.record_closed_mapping();
        }
        let mut state = handle.file.state.lock();
        state.validation_time = saved.validation_time;
        state.verified_version = saved.verified_version;
        (state.failure_count, state.last_loss_number) = (saved.failure_count, saved.failure_count);
        state.last_failure = saved.last_failure;
        match (saved.own_commits, state.inode.data_version.checked_sub(1)) {
            (Some(own_commits), _) => state.own_commits = own_commits,
            (None, Some(version)) => state.own_commits.record_unknown_commits(version),
            (None, None) => {}
        }
        drop(state);
        handle
    }

    pub fn get_failure(&self) -> Option<Error> {
        self.0.last_failure.lock().clone()
    }

    pub fn set_failure(&self, failure: Option<Error>) {
        *self.0.last_failure.lock() = failure;
    }
}
