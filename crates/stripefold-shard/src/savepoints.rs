//! Undoes the changes of an operation or step that fails.

use stripefold_protocol::{Error, Result};

use super::{Applier, LazyItem, separate_fatal_error};

impl Applier<'_> {
    /// The outer error is fatal. After an inner one, all that remains of `change` is what lets a retry
    /// succeed: recalls of write leases, and requests for records that are still in an image.
    pub(super) fn run_atomically<T>(
        &mut self,
        change: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Result<T>> {
        let (savepoint, header) = (self.store.create_savepoint(), self.state.header);
        let split_directories = self.split_directories.clone();
        let revoked_key_count = self.revoked_image_keys.len();
        let recall_count = self.events.recalled_directories.len();
        let transaction_count = self.events.started_transactions.len();
        let (error, savepoint) = match (separate_fatal_error(change(self))?, savepoint) {
            (Err(error), Some(savepoint)) => (error, savepoint),
            (result, _) => return Ok(result),
        };
        self.store.roll_back(savepoint, |key, value| self.state.observe_change(key, value))?;
        (self.state.header, self.split_directories) = (header, split_directories);
        self.revoked_image_keys.truncate(revoked_key_count);
        self.events.started_transactions.truncate(transaction_count);
        for directory in self.events.recalled_directories.split_off(recall_count) {
            self.recall_exclusive_lease(directory);
        }
        Ok(LazyItem::from_error(error).and_then(|item| {
            self.events.lazy_items.push(item);
            Err(Error::Conflict)
        }))
    }
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::metadata::NewInode;
    use stripefold_protocol::{Errno, FileKind, InodeId, Name, SessionId, ShardId};
    use stripefold_raft::{GroupStore, StateMachine};

    use super::*;
    use crate::{Configuration, ShardState};

    #[test]
    fn failure_after_changes_leaves_the_store_the_tables_and_the_write_set_unchanged() {
        let mut store = GroupStore::new_in_memory();
        let mut state = ShardState::load(ShardId(0).into(), 0, &store).unwrap();
        let configuration = Configuration { shard_count: 1, directory_split_entries: 100 };
        Applier::new(&mut state, &mut store, 1).configure(configuration).unwrap();
        let sessions @ [old_session, new_session] = [1, 2].map(SessionId);
        state.pins.add_pin(&mut store, InodeId::ROOT, old_session);
        let create_file = |applier: &mut Applier| {
            let inode = NewInode::new(FileKind::Regular, 0o644, 0, 0);
            applier.create_local_inode(InodeId::ROOT, Name::new(b"file")?, inode)
        };
        let (result, write_set) = store.record_write_set(|store| {
            Applier::new(&mut state, store, 2).run_atomically(|applier| {
                applier.state.pins.remove_pin(applier.store, InodeId::ROOT, old_session);
                applier.state.pins.add_pin(applier.store, InodeId::ROOT, new_session);
                create_file(applier).and_then(|_| create_file(applier))
            })
        });
        assert_eq!(result, Ok(Err(Errno::Exists.into())));
        assert_eq!(write_set, store.record_write_set(|_| ()).1);
        assert_eq!(
            (sessions.map(|id| state.pins.list_inodes(id)), state.header.inode_count),
            ([vec![InodeId::ROOT], Vec::new()], 1)
        );
        create_file(&mut Applier::new(&mut state, &mut store, 3)).unwrap();
    }
}
