//! Renames by threads that `/proc` does not show.
//!
//! The kernel moves a dentry together with its timeout, and nothing shows when such a thread has done
//! that. No helper could then end the timeout at the target, so it is ended while the RENAME is pending.

use crate::changes::UNCACHED_DURATION;
use crate::directory::HazardKind;
use crate::{Change, Coherence, Location, NameInvalidation, Request};

impl Coherence {
    /// Call it before the rename `change` is sent to a shard.
    pub async fn prepare_rename(&self, request: &Request, change: &Change) {
        let sources = self.update_state(|state| {
            if state.threads.get(&request.thread).is_some_and(|thread| thread.is_observable) {
                return Vec::new();
            }
            let end = state.kernel.read_clock() + UNCACHED_DURATION.get_value();
            change
                .list_directories()
                .for_each(|id| state.ensure_directory(id).suspend_caching(end));
            let sources = change.list_moves().into_iter().map(|(source, _)| source);
            Vec::from_iter(sources.filter(|source| state.find_expiry_time(source).is_some()))
        });
        for source in sources {
            Box::pin(self.expire_source(source)).await;
        }
    }

    /// After a failure the hazards of `source` move to the rename's target.
    async fn expire_source(&self, source @ (id, name): &Location) {
        self.poll_directory_threads(*id);
        let keys = self.update_state(|state| {
            state.revoke_names(*id, |other, _| other == name);
            let mut keys = Vec::new();
            for (key, hazard) in state.directories.get(id).iter().flat_map(|other| &other.hazards) {
                if hazard.name == *name
                    && hazard.find_invalidation() == Some(NameInvalidation::Expire)
                {
                    keys.push(*key);
                    // The replies that held the lock have created their inodes by now.
                    if let HazardKind::RevokedAttributes(inode) = hazard.kind {
                        state.actions.invalid_attributes.push(inode);
                    }
                }
            }
            keys
        });
        // The rename holds the lock, so a hashed dentry is the one that it has resolved.
        if self.expire_hashed_dentry(source.clone()).await {
            self.update_state(|state| {
                let now = state.kernel.read_clock();
                let directory = state.ensure_directory(*id);
                keys.iter().for_each(|key| drop(directory.hazards.remove(key)));
                directory.record_expiry(name, now);
                state.actions.has_progress = true;
            });
        }
    }
}
