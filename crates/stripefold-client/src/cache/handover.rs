//! What the next process of a mount needs from the cache of one shard.

use std::collections::BTreeMap;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{Grant, LeaseKey, Revocation};
use stripefold_protocol::{InodeId, SessionId};

use super::ShardCache;
use super::log::LogQueue;

#[derive(Serialize, Deserialize)]
pub(crate) struct SavedCache {
    log_epoch: u64,
    log_end: u64,
    owned_trees: BTreeMap<InodeId, SavedOwnership>,
    /// The grants that the shard records. The next process has none of their items, and releases
    /// all but the `data_leases`.
    leases: Vec<(LeaseKey, u64)>,
    #[serde(default)]
    data_leases: SavedDataLeases,
}

/// The leases of the files whose pages a mapping can store to. The kernel keeps those pages.
#[derive(Default, Serialize, Deserialize)]
struct SavedDataLeases {
    grants: Vec<(LeaseKey, Grant)>,
    revoked_grants: Vec<(Revocation, u64, Instant)>,
    term_end: Instant,
}

#[derive(Serialize, Deserialize)]
struct SavedOwnership {
    session: SessionId,
    /// Unused. Release 0.4.0 refuses a state without it.
    epoch: u64,
}

impl ShardCache {
    fn save_data_leases(&self, files: &FxHashSet<InodeId>) -> SavedDataLeases {
        let keys = files.iter().copied().map(LeaseKey::Contents);
        let mut revoked_grants = self.revoked_grants.clone();
        revoked_grants.retain(|(revocation, ..)| files.contains(&revocation.key.get_directory()));
        SavedDataLeases {
            grants: keys.filter_map(|key| Some((key, self.scopes.get(&key)?.grant?))).collect(),
            revoked_grants,
            term_end: self.get_data_term_end(),
        }
    }

    pub fn save_state(&self, mappable_files: &FxHashSet<InodeId>) -> SavedCache {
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
            data_leases: self.save_data_leases(mappable_files),
        }
    }

    /// Call it after [`Self::set_session`].
    pub fn restore_state(&mut self, mut saved: SavedCache) {
        self.log = LogQueue::from_position(saved.log_epoch, saved.log_end);
        for (root, ownership) in saved.owned_trees {
            self.set_owner(root, Some(ownership.session));
        }
        let SavedDataLeases { grants, revoked_grants, term_end } = saved.data_leases;
        (self.revoked_grants, self.interrupted_term_end) = (revoked_grants, term_end);
        for (key, grant) in grants {
            self.install_grant(key, Some(grant), Some(self.generation));
        }
        saved.leases.retain(|(key, _)| !self.has_lease(*key));
        self.leases_to_release = saved.leases;
        self.start_sending_leases();
    }
}
