//! The open files that keep their inodes from being purged after an unlink.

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
