//! Attributes lost writes to directory trees. No descriptor reports the loss of a store after `close`,
//! and the kernel discards the error of a `close` at a process's exit.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use stripefold_protocol::{Error, InodeId, Result};
use tokio::sync::watch;

use super::{Context, Files};
use crate::metadata::Metadata;

/// Records whether this client loses acknowledged writes below a directory, until it is dropped.
pub struct WriteWatch {
    pub(crate) root: InodeId,
    metadata: Arc<Metadata>,
    state: watch::Sender<WatchState>,
}

struct WatchState {
    first_loss: Option<Error>,
    /// The causes of the losses whose files are still being located.
    pending_losses: Vec<Error>,
}

#[derive(Default)]
pub(super) struct WriteWatches(Mutex<Vec<Weak<WriteWatch>>>);

impl WriteWatch {
    /// Also returns a loss that may turn out to be outside the tree, and a fence, which a restart ends.
    pub fn find_possible_loss(&self) -> Option<Error> {
        let state = self.state.borrow();
        let loss = state.first_loss.as_ref().or(state.pending_losses.first());
        loss.cloned().or(self.metadata.sessions.check_not_fenced().err())
    }

    pub(crate) async fn check_no_loss(&self) -> Result<()> {
        drop(self.state.subscribe().wait_for(|state| state.pending_losses.is_empty()).await);
        self.state.borrow().first_loss.clone().map_or(Ok(()), Err)
    }
}

impl Files {
    pub fn watch_writes(&self, root: InodeId, first_loss: Option<Error>) -> Arc<WriteWatch> {
        let state = watch::Sender::new(WatchState { first_loss, pending_losses: Vec::new() });
        let (watch, mut watches) = (
            Arc::new(WriteWatch { root, metadata: self.0.metadata.clone(), state }),
            self.0.write_watches.0.lock(),
        );
        watches.retain(|watch| watch.strong_count() > 0);
        watches.push(Arc::downgrade(&watch));
        watch
    }

    pub fn list_dirty_inodes(&self) -> Vec<InodeId> {
        let files = self.0.list_files();
        let dirty_files = files.iter().filter(|file| !file.state.lock().batches.is_empty());
        dirty_files.map(|file| file.id).collect()
    }
}

impl Context {
    /// Locates the file at once, because its directory can be removed before the watch is checked.
    pub(super) fn record_lost_write(&self, inode: InodeId, error: &Error) {
        let watches = Vec::from_iter(self.write_watches.0.lock().iter().filter_map(Weak::upgrade));
        if watches.is_empty() {
            return;
        }
        for watch in &watches {
            watch.state.send_modify(|state| state.pending_losses.push(error.clone()));
        }
        let (metadata, error) = (self.metadata.clone(), error.clone());
        self.runtime.spawn(async move {
            let ancestors = metadata.list_file_ancestors(inode).await;
            for watch in watches {
                let can_be_inside =
                    ancestors.as_ref().map_or(true, |ids| ids.contains(&watch.root));
                watch.state.send_modify(|state| {
                    state.pending_losses.pop();
                    if can_be_inside {
                        state.first_loss.get_or_insert_with(|| error.clone());
                    }
                });
            }
        });
    }
}
