//! A `chmod` or `chown` that has returned outlasts the failure of the data that it had joined.
//! Otherwise later data would be saved with the previous permissions.

use std::sync::Arc;

use stripefold_protocol::metadata::{AttributeChanges, Operation};
use stripefold_protocol::{Errno, Error, Result, SETGID_BIT, SETUID_BIT, Timestamp};

use super::batch::Batch;
use super::file::{File, FileState};

impl File {
    pub(super) fn requeue_permissions(
        self: &Arc<Self>,
        state: &mut FileState,
        failed_batches: &[Batch],
        error: &Error,
    ) {
        let mut changes = AttributeChanges::default();
        let acknowledged = failed_batches.iter().filter(|batch| batch.is_acknowledged);
        acknowledged.for_each(|batch| changes.merge_later(batch.attributes));
        let AttributeChanges { mode, uid, gid, minimal_acl, .. } = changes;
        // The contents that were to be privileged are incomplete.
        let mode = mode.map(|mode| mode & !(SETUID_BIT | SETGID_BIT));
        let attributes = AttributeChanges { mode, uid, gid, minimal_acl, ..Default::default() };
        let metadata = &self.context.metadata;
        let is_final = metadata.context.is_stopped()
            || metadata.sessions.find_fence().is_some()
            || matches!(error, Error::Posix(_))
                && failed_batches.iter().all(|batch| batch.changes.is_empty());
        if attributes != AttributeChanges::default() && !is_final {
            let mut batch = Batch::new(self.context.runtime.now());
            batch.max_ctime =
                failed_batches[0].max_ctime.or(changes.change_time.max(Some(state.inode.ctime)));
            batch.attributes = AttributeChanges { should_clear_setid: true, ..attributes };
            batch.is_acknowledged = true;
            batch.seal();
            self.seal_batch(state);
            state.batches.push_back(batch);
        }
    }

    /// Any change after `max_ctime` can have set the permissions, even to the values that they had. If
    /// there is one, this saves only the mode bits that `attributes` removes, and fails if that is not
    /// all. The data that was written under `attributes` then fails too.
    pub(super) async fn check_no_later_change(
        &self,
        attributes: AttributeChanges,
        max_ctime: Timestamp,
    ) -> Result<()> {
        let metadata = &self.context.metadata;
        let current = metadata.fetch_inode(self.id).await?;
        if current.ctime <= max_ctime || current.link_count == 0 {
            return Ok(());
        }
        let mut requested = (*current).clone();
        attributes.apply_to(&mut requested);
        let mut restricted = (*current).clone();
        restricted.mode &= requested.mode;
        if restricted == requested {
            return Ok(());
        }
        tracing::error!(inode = %self.id, ?attributes, "cannot save permissions after a later change");
        if restricted.mode != current.mode {
            let attributes = AttributeChanges { mode: Some(restricted.mode), ..Default::default() };
            let operation = Operation::Commit { inode: self.id, changes: Vec::new(), attributes };
            metadata.mutations.mutate(self.id.get_shard(), operation).await?;
        }
        Err(Errno::Io.into())
    }
}
