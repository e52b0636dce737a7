//! The locks that pass to the next process of a mount. The kernel sends waiting requests again.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stripefold_protocol::InodeId;
use stripefold_protocol::metadata::{FileLock, LockGrant, SessionTerms};

use super::{HeldLock, Locks};

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedLocks {
    inode: InodeId,
    session: Option<SessionTerms>,
    grant: LockGrant,
    held: Vec<HeldLock>,
    claims: Vec<FileLock>,
    /// Changes depend on the locks.
    is_fenced: bool,
    /// Their recalls are acknowledged, so the shard repeats them only with its waiters' next long polls.
    #[serde(default)]
    demands: Vec<FileLock>,
}

impl Locks {
    pub fn save_state(&self) -> Vec<SavedLocks> {
        let inodes = self.list_inodes();
        let saved = inodes.iter().map(|inode| {
            let state = inode.state.lock();
            SavedLocks {
                inode: inode.id,
                session: state.session.as_ref().map(|session| *session.get_terms()),
                grant: state.grant.clone(),
                held: state.held.clone(),
                claims: state.claims.clone(),
                is_fenced: state.dependency.is_some(),
                demands: state.list_demands(),
            }
        });
        saved.collect()
    }

    pub fn restore_state(self: &Arc<Self>, inodes: Vec<SavedLocks>) {
        for saved in inodes {
            let session =
                saved.session.map(|terms| self.metadata.sessions.resolve_saved_session(terms));
            self.get_inode(saved.inode).update(|state| {
                state.dependency = (session.clone().filter(|_| saved.is_fenced))
                    .map(|session| self.metadata.sessions.add_lock_dependency(session));
                (state.session, state.grant, state.held) = (session, saved.grant, saved.held);
                state.claims = saved.claims;
                let now = self.metadata.get_runtime().now();
                saved.demands.into_iter().for_each(|lock| state.add_demand(lock, now));
            });
        }
        // A waiter of the previous process can have received a grant in any session.
        self.metadata
            .sessions
            .iterate_sessions()
            .for_each(|session| self.start_polling(session.get_handle()));
    }
}
