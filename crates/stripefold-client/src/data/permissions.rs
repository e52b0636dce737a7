//! A change of permissions is saved before its call returns. It joins the commit of unsaved data, so
//! `cp -p` and `tar` need no further one. See journal/conditional-changes.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use stripefold_protocol::metadata::{AttributeChanges, Owners};
use stripefold_protocol::{InodeId, Result};

use super::Files;

/// Follows the changes of its batch in their commit. If the shard refuses it, they are sent without it.
#[derive(Clone)]
pub(super) struct PermissionChange {
    pub attributes: AttributeChanges,
    pub owners: Option<Owners>,
    pub is_saved: Arc<AtomicBool>,
}

impl Files {
    /// Commits the changes of `inode`. Returns true if that has also saved `attributes`.
    pub async fn commit_with_permissions(
        &self,
        inode: InodeId,
        attributes: AttributeChanges,
        owners: Option<Owners>,
    ) -> Result<bool> {
        let Some(file) = self.find_file(inode) else { return Ok(false) };
        let is_saved = Arc::new(AtomicBool::new(false));
        let commit = {
            let mut state = file.state.lock();
            // Its bytes remove the capabilities, as a `chown` has to.
            if state.has_open_batch(false)
                && let Some(batch) = state.batches.back_mut()
                && !batch.get_bytes().is_empty()
            {
                let attributes = self.0.metadata.context.clock.date_changes(attributes, false);
                let is_saved = is_saved.clone();
                batch.permissions = Some(PermissionChange { attributes, owners, is_saved });
            }
            file.start_commit(&mut state)
        };
        commit.await?;
        Ok(is_saved.load(Ordering::Acquire))
    }
}
