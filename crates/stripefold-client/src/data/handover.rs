//! An open file whose changes are committed, as it passes to the next process of a mount.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use stripefold_platform::Instant;
use stripefold_protocol::metadata::SessionTerms;
use stripefold_protocol::{Error, Inode};
use tokio::sync::SetOnce;

use super::{Files, OpenFile};
use crate::cache::{DeferredCreate, LogMark};

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedFile {
    inode: Arc<Inode>,
    validation_time: Instant,
    fence: Option<SessionTerms>,
    failure_count: u64,
    seen_failure_count: u64,
    last_failure: Option<Error>,
    create_failure: Option<(LogMark, Error)>,
}

impl OpenFile {
    pub fn save_state(&self) -> SavedFile {
        let state = self.file.state.lock();
        let create_mark = self.file.deferred_create.get().map(|create| create.mark);
        SavedFile {
            inode: state.inode.clone(),
            validation_time: state.validation_time,
            fence: state.fence.as_ref().map(|session| *session.get_terms()),
            failure_count: state.failure_count,
            seen_failure_count: self.seen_failure_count.load(Ordering::Relaxed),
            last_failure: state.last_failure.clone(),
            create_failure: create_mark.zip(self.file.find_create_failure()),
        }
    }
}

impl Files {
    pub fn restore_file(&self, saved: SavedFile) -> OpenFile {
        let handle = self.open(saved.inode);
        handle.seen_failure_count.store(saved.seen_failure_count, Ordering::Relaxed);
        handle.bind_session(saved.fence.map(|terms| self.0.metadata.resolve_saved_session(terms)));
        if let Some((mark, error)) = saved.create_failure {
            let outcome = SetOnce::new_with(Some(Err(error)));
            handle.set_deferred_create(Arc::new(DeferredCreate { mark, outcome }));
        }
        let mut state = handle.file.state.lock();
        state.validation_time = saved.validation_time;
        (state.failure_count, state.last_failure) = (saved.failure_count, saved.last_failure);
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
