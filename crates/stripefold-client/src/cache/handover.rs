//! What the next process of a mount needs from the cache of one shard.

use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::LeaseKey;

use super::ShardCache;
use super::log::OperationLog;
use super::ownership::OwnedTrees;

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedCache {
    log_epoch: u64,
    log_end: u64,
    owned_trees: OwnedTrees,
    /// The grants that the shard records. The next process has none of their items, and releases them.
    leases: Vec<(LeaseKey, u64)>,
}

impl ShardCache {
    pub fn save_state(&self) -> SavedCache {
        let leases = self.scopes.iter().filter_map(|(key, scope)| {
            Some((*key, scope.grant.map(|grant| grant.index).or(scope.abandoned_grant_index)?))
        });
        SavedCache {
            log_epoch: self.log.get_epoch(),
            log_end: self.log.get_end(),
            owned_trees: self.owned_trees.clone(),
            leases: leases.chain(self.leases_to_release.iter().copied()).collect(),
        }
    }

    /// Call it after [`Self::set_session`].
    pub fn restore_state(&mut self, saved: SavedCache) {
        self.log = OperationLog::from_position(saved.log_epoch, saved.log_end);
        (self.owned_trees, self.leases_to_release) = (saved.owned_trees, saved.leases);
        self.start_sending_leases();
    }
}
