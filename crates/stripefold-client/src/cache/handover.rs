//! What the next process of a mount needs from the cache of one shard.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::LeaseKey;
use stripefold_protocol::{InodeId, SessionId};

use super::ShardCache;
use super::log::LogQueue;

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedCache {
    log_epoch: u64,
    log_end: u64,
    owned_trees: BTreeMap<InodeId, SavedOwnership>,
    /// The grants that the shard records. The next process has none of their items, and releases them.
    leases: Vec<(LeaseKey, u64)>,
}

#[derive(Serialize, Deserialize)]
struct SavedOwnership {
    session: SessionId,
    /// Unused. Release 0.4.0 refuses a state without it.
    epoch: u64,
}

impl ShardCache {
    pub fn save_state(&self) -> SavedCache {
        let leases = self.scopes.iter().filter_map(|(key, scope)| {
            Some((*key, scope.grant.map(|grant| grant.index).or(scope.abandoned_grant_index)?))
        });
        let epoch = self.log.get_epoch();
        let save_tree =
            |root: &InodeId| Some((*root, SavedOwnership { session: self.session?, epoch }));
        SavedCache {
            log_epoch: epoch,
            log_end: self.log.get_end(),
            owned_trees: self.owned_trees.iter().filter_map(save_tree).collect(),
            leases: leases.chain(self.leases_to_release.iter().copied()).collect(),
        }
    }

    /// Call it after [`Self::set_session`].
    pub fn restore_state(&mut self, saved: SavedCache) {
        self.log = LogQueue::from_position(saved.log_epoch, saved.log_end);
        for (root, ownership) in saved.owned_trees {
            self.set_owner(root, Some(ownership.session));
        }
        self.leases_to_release = saved.leases;
        self.start_sending_leases();
    }
}
