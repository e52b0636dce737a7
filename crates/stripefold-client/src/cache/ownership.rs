//! The trees that this client owns in one shard.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::Grant;
use stripefold_protocol::{InodeId, SessionId};

use super::ShardCache;

/// Cached parents can be outdated, and then form a cycle.
const MAX_ANCESTOR_COUNT: usize = 256;

/// Includes those whose request has had no answer. Only a grant proves the ownership.
pub(super) type OwnedTrees = BTreeMap<InodeId, Ownership>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Ownership {
    session: SessionId,
    /// The epoch of the log when the session got the tree.
    epoch: u64,
}

impl ShardCache {
    /// Records that `session` owns `root`, or with `None` that no session does.
    pub fn set_owner(&mut self, root: InodeId, session: Option<SessionId>) {
        match session {
            Some(session) => {
                self.owned_trees.insert(root, Ownership { session, epoch: self.log.get_epoch() })
            }
            None => self.owned_trees.remove(&root),
        };
        // Earlier grants can belong to an earlier ownership.
        self.abandon_write_leases();
    }

    pub fn has_owned_trees(&self) -> bool {
        !self.owned_trees.is_empty()
    }

    pub fn list_owned_trees(&self) -> Vec<InodeId> {
        self.owned_trees.keys().copied().collect()
    }

    /// The trees whose session has expired, each with that session. A tree that may have lost a
    /// change is given up instead, because a program can still believe that it has created a name.
    pub fn list_reclaimable_trees(&mut self) -> Vec<(InodeId, SessionId)> {
        let (session, epoch) = (self.session, self.log.get_epoch());
        self.owned_trees.retain(|_, tree| Some(tree.session) == session || tree.epoch == epoch);
        let expired = self.owned_trees.iter().filter(|(_, tree)| Some(tree.session) != session);
        expired.map(|(root, tree)| (*root, tree.session)).collect()
    }

    /// True if the lease of `grant` does not time out.
    pub(super) fn is_owned_grant(&self, grant: Grant) -> bool {
        grant.owned_tree.is_some_and(|root| self.owned_trees.contains_key(&root))
    }

    /// Requests the write lease of `directory` if it seems to be in an owned tree.
    pub fn request_owned_lease(&mut self, directory: InodeId) {
        let ancestors = std::iter::successors(Some(directory), |id| {
            self.find_parent(*id).filter(|parent| parent != id)
        });
        if self.has_owned_trees()
            && ancestors.take(MAX_ANCESTOR_COUNT).any(|id| self.owned_trees.contains_key(&id))
        {
            self.request_write_lease(directory);
        }
    }
}
