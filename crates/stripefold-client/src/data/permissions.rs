//! A change of permissions is saved before its call returns, unless it is logged. It joins the commit of unsaved data, so
//! `cp -p` and `tar` need no further one. See journal/conditional-changes.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use stripefold_protocol::metadata::{AttributeChanges, Owners};
use stripefold_protocol::{Error, Inode, InodeId, Result, SETGID_BIT, SETUID_BIT, SecurityXattr};

use super::Files;
use super::file::FileState;

/// Follows the changes of its batch in their commit. If the shard refuses it, they are sent without it.
#[derive(Clone)]
pub(super) struct PermissionChange {
    pub attributes: AttributeChanges,
    pub owners: Option<Owners>,
    pub is_saved: Arc<AtomicBool>,
}

/// True if `changes` are safe on the `saved` file, which lacks the writes that precede them: they give no
/// privilege to incomplete contents, and disclose no bytes that those writes would have replaced.
fn can_outlast_writes(changes: &AttributeChanges, saved: &Inode) -> bool {
    let mode = changes.mode.unwrap_or(saved.mode);
    let is_restriction = mode & !saved.mode == 0 && changes.uid.or(changes.gid).is_none();
    mode & (SETUID_BIT | SETGID_BIT) == 0 && (saved.size == 0 || is_restriction)
}

impl Files {
    /// True if `changes` have the same result before the unsaved data of `inode` as after it. The file has
    /// no saved bytes that they could disclose, and neither it nor they have a bit that a write clears.
    pub fn can_permissions_precede_data(&self, inode: InodeId, changes: &AttributeChanges) -> bool {
        let is_plain = |mode| mode & (SETUID_BIT | SETGID_BIT) == 0;
        let is_new = |state: &FileState| {
            state.inode.size == 0
                && is_plain(state.inode.mode)
                && state.batches.len() == 1
                && state.has_open_batch(false)
        };
        changes.mode.is_none_or(is_plain)
            && (changes.atime, changes.mtime) == (None, None)
            && self.find_file(inode).is_some_and(|file| is_new(&file.state.lock()))
    }

    /// Call it after a logged change of `inode`. The shard keeps only a ctime that is later than the file's.
    pub fn renew_change_time(&self, inode: InodeId) {
        let Some(file) = self.find_file(inode) else { return };
        let mut state = file.state.lock();
        if state.has_open_batch(false) {
            file.add_attributes(&mut state, AttributeChanges::default(), false);
        }
    }

    /// Returns true if `attributes` is a `chown` that changes only the ctime, which then joins the unsaved
    /// data. `tar` as root makes one per file. The lease orders it before other clients' changes.
    pub fn defer_redundant_chown(
        &self,
        inode: InodeId,
        attributes: AttributeChanges,
        owners: Option<Owners>,
    ) -> bool {
        let AttributeChanges { uid, gid, should_clear_setid, .. } = attributes;
        let chown = AttributeChanges { uid, gid, should_clear_setid, ..Default::default() };
        let Some(file) = self.find_file(inode).filter(|_| attributes == chown) else {
            return false;
        };
        let cache = &self.0.metadata.cache;
        let leased =
            cache.access_shard(inode.get_shard(), |cache| cache.find_changeable_inode(inode));
        let is_redundant = leased.is_some_and(|(current, _)| {
            uid.is_none_or(|uid| uid == current.uid)
                && gid.is_none_or(|gid| gid == current.gid)
                && owners.is_none_or(|owners| owners == Owners::from_inode(&current))
                && current.mode & (SETUID_BIT | SETGID_BIT) == 0
                && !current.security.has_value(SecurityXattr::Capability)
        });
        let mut state = file.state.lock();
        // An earlier batch can have the change of permissions of a killed caller.
        let can_defer = is_redundant && state.batches.len() == 1 && state.has_open_batch(false);
        if can_defer {
            file.add_attributes(&mut state, AttributeChanges::default(), false).is_acknowledged =
                true;
        }
        can_defer
    }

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
        let sessions = &self.0.metadata.sessions;
        // Otherwise a second request would only prolong the wait.
        let is_shard_reachable = || {
            let session = sessions.find_shard_session(inode.get_shard());
            session.is_some_and(|session| sessions.is_session_live(&session))
        };
        match commit.await {
            // `close` reports the failure.
            Err(Error::Posix(_) | Error::Unavailable(_))
                if is_shard_reachable()
                    && can_outlast_writes(&attributes, &file.state.lock().inode) => {}
            result => result?,
        }
        Ok(is_saved.load(Ordering::Acquire))
    }
}
