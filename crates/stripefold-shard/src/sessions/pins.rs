//! The open files that keep their inodes from being purged after an unlink.

use std::ops::Range;

use stripefold_protocol::{InodeId, SessionId};
use stripefold_raft::GroupStore;

use crate::records::store::define_tables;

define_tables! {
    pub struct Pins {
        rows: Table<(InodeId, SessionId), ()> = Pins,
    }
}

impl Pins {
    pub fn is_pinned(&self, inode: InodeId) -> bool {
        self.rows.range((inode, SessionId(0))..=(inode, SessionId(u64::MAX))).next().is_some()
    }

    pub fn has_pin(&self, inode: InodeId, session: SessionId) -> bool {
        self.rows.contains_key(&(inode, session))
    }

    pub fn list_inodes(&self, session: SessionId) -> Vec<InodeId> {
        self.rows.keys().filter(|(_, holder)| *holder == session).map(|(inode, _)| *inode).collect()
    }

    /// An inode appears once for each session that pins it.
    pub fn iterate_inodes(&self, ids: Range<u64>) -> impl Iterator<Item = InodeId> {
        let [start, end] = [ids.start, ids.end].map(|id| (InodeId(id), SessionId(0)));
        self.rows.range(start..end).map(|((inode, _), _)| *inode)
    }

    pub fn add_pin(&mut self, store: &mut GroupStore, inode: InodeId, session: SessionId) {
        self.rows.insert(store, (inode, session), ());
    }

    /// Returns false if the pin was absent.
    pub fn remove_pin(
        &mut self,
        store: &mut GroupStore,
        inode: InodeId,
        session: SessionId,
    ) -> bool {
        self.rows.remove(store, (inode, session)).is_some()
    }
}
