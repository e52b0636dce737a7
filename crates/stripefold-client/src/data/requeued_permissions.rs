//! The mode bits that a `chmod` has removed outlast the failure of the data that it had joined.
//! Otherwise later data would be saved with the previous permissions.

use stripefold_protocol::metadata::{AttributeChanges, Operation};
use stripefold_protocol::{Errno, Error, Result, SETGID_BIT, SETUID_BIT};

use super::batch::Batch;
use super::file::{File, FileState};

impl File {
    pub(super) fn requeue_permissions(
        &self,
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
            batch.is_requeued = true;
            batch.attributes = AttributeChanges { should_clear_setid: true, ..attributes };
            batch.is_acknowledged = true;
            batch.seal();
            // Delayed stores must not be saved with the previous permissions either.
            state.batches.push_front(batch);
        }
    }

    /// Another client can have set the permissions since, even to the values that they had, and no time
    /// shows that. So this saves only the mode bits that `attributes` removes, and fails if that is not
    /// all. The writes that were made under `attributes` then fail too.
    pub(super) async fn check_only_restricts(&self, attributes: AttributeChanges) -> Result<()> {
        let metadata = &self.context.metadata;
        let current = metadata.fetch_inode(self.id).await?;
        if current.link_count == 0 {
            return Ok(());
        }
        let mut requested = (*current).clone();
        attributes.apply_to(&mut requested);
        let mut restricted = (*current).clone();
        restricted.mode &= requested.mode;
        if restricted == requested {
            return Ok(());
        }
        tracing::error!(inode = %self.id, ?attributes, "cannot save the permissions of a failed commit");
        if restricted.mode != current.mode {
            let attributes = AttributeChanges { mode: Some(restricted.mode), ..Default::default() };
            let operation = Operation::Commit { inode: self.id, changes: Vec::new(), attributes };
            metadata.mutations.mutate(self.id.get_shard(), operation).await?;
        }
        Err(Errno::Io.into())
    }
}
