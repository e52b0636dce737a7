//! Keeps the directories of an expired owner whole. A replay applies a log in one shard, so a split would
//! refuse it and fence the mount. See docs/design/write-leases.md.

use stripefold_protocol::{InodeId, SessionId};

use crate::applier::Applier;
use crate::records::reader::Reader;

/// Beyond this count the directories of the oldest session can split again.
const MAX_DEFERRED_SPLIT_COUNT: usize = 65_536;

impl Reader<'_> {
    pub(crate) fn is_split_deferred(&self, directory: InodeId) -> bool {
        let sessions = &self.state.sessions;
        let log =
            sessions.deferred_splits.get(&directory).and_then(|id| sessions.expired_logs.get(id));
        log.is_some_and(|log| !sessions.evicted_clients.contains_key(&log.client))
    }
}

/// Call it before the expiry of `session` removes its leases. Returns false if the log entry is full first.
pub(super) fn defer_splits(applier: &mut Applier, session: SessionId) -> bool {
    let mut directories = applier.state.ownership.list_owned_leases(session);
    directories.truncate(MAX_DEFERRED_SPLIT_COUNT);
    directories.retain(|id| applier.state.sessions.deferred_splits.get(id) != Some(&session));
    for directory in directories {
        let splits = &applier.state.sessions.deferred_splits;
        if splits.len() >= MAX_DEFERRED_SPLIT_COUNT {
            let Some(&oldest) = splits.values().filter(|other| **other != session).min() else {
                break;
            };
            resume_splits(applier, oldest);
        }
        if applier.is_entry_full() {
            return false;
        }
        applier.state.sessions.deferred_splits.insert(applier.store, directory, session);
    }
    true
}

/// The log of `session` needs no further replay, or can get none.
pub(super) fn resume_splits(applier: &mut Applier, session: SessionId) {
    let directories = applier.state.sessions.deferred_splits.find_keys(|_, id| *id == session);
    directories.into_iter().for_each(|directory| forget_directory(applier, directory));
}

pub(crate) fn forget_directory(applier: &mut Applier, directory: InodeId) {
    applier.state.sessions.deferred_splits.remove(applier.store, directory);
}
