//! Undoes the changes of an operation or step that fails.

use stripefold_protocol::{Error, Result};

use crate::applier::{Applier, separate_fatal_error};
use crate::namespace::leases::write_leases;
use crate::records::lazy_items::LazyItem;

/// The outer error is fatal. After an inner one, all that remains of `change` is what lets a retry
/// succeed: recalls of write leases, and requests for records that are still in an image.
pub(crate) fn run_atomically<T>(
    applier: &mut Applier,
    change: impl FnOnce(&mut Applier) -> Result<T>,
) -> Result<Result<T>> {
    let (savepoint, header) = (applier.store.create_savepoint(), applier.state.header);
    let split_directories = applier.split_directories.clone();
    let revoked_key_count = applier.revoked_image_keys.len();
    let recall_count = applier.events.recalled_directories.len();
    let transaction_count = applier.events.started_transactions.len();
    let (error, savepoint) = match (separate_fatal_error(change(applier))?, savepoint) {
        (Err(error), Some(savepoint)) => (error, savepoint),
        (result, _) => return Ok(result),
    };
    applier.store.roll_back(savepoint, |key, value| applier.state.observe_change(key, value))?;
    (applier.state.header, applier.split_directories) = (header, split_directories);
    applier.revoked_image_keys.truncate(revoked_key_count);
    applier.events.started_transactions.truncate(transaction_count);
    for directory in applier.events.recalled_directories.split_off(recall_count) {
        write_leases::recall_write_lease(applier, directory);
    }
    Ok(LazyItem::from_error(error).and_then(|item| {
        applier.events.lazy_items.push(item);
        Err(Error::Conflict)
    }))
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::metadata::NewInode;
    use stripefold_protocol::{Errno, FileKind, InodeId, Name, SessionId, ShardId};
    use stripefold_raft::{GroupStore, StateMachine};

    use super::*;
    use crate::ShardState;
    use crate::command::Configuration;
    use crate::dispatch::apply_configuration;
    use crate::namespace::directories::create_local_inode;

    #[test]
    fn failure_after_changes_leaves_the_store_the_tables_and_the_write_set_unchanged() {
        let mut store = GroupStore::new_in_memory();
        let mut state = ShardState::load(ShardId(0).into(), 0, &store).unwrap();
        let configuration = Configuration { shard_count: 1, directory_split_entries: 100 };
        apply_configuration(&mut Applier::new(&mut state, &mut store, 1), configuration).unwrap();
        let sessions @ [old_session, new_session] = [1, 2].map(SessionId);
        state.pins.add_pin(&mut store, InodeId::ROOT, old_session);
        let create_file = |applier: &mut Applier| {
            let inode = NewInode::new(FileKind::Regular, 0o644, 0, 0);
            create_local_inode(applier, InodeId::ROOT, Name::new(b"file")?, inode)
        };
        let (result, write_set) = store.record_write_set(|store| {
            run_atomically(&mut Applier::new(&mut state, store, 2), |applier| {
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
