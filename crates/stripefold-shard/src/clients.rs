//! The eviction of clients, and the queries that describe them.

use stripefold_protocol::clients::BlockerKind;
use stripefold_protocol::{ClientId, InodeId, Name, Result, SessionId};

use super::keys::{Prefix, build_key};
use super::{Applier, Reader, ShardState};

/// The oldest eviction is forgotten beyond this count.
const MAX_EVICTED_CLIENT_COUNT: usize = 16_384;
const MAX_SEARCHED_ENTRY_COUNT: usize = 16_384;

impl ShardState {
    pub fn is_client_evicted(&self, session: SessionId) -> bool {
        let client = self.session_clients.get(&session);
        client.is_some_and(|client| self.evicted_clients.contains_key(&client.id))
    }

    pub fn has_client_locks(&self, client: ClientId) -> bool {
        let lock_counts = self.count_locked_files();
        self.list_client_sessions(client).iter().any(|id| lock_counts.get(id) > Some(&0))
    }

    fn list_client_sessions(&self, client: ClientId) -> Vec<SessionId> {
        self.session_clients.find_keys(|_, identity| identity.id == client)
    }
}

impl Applier<'_> {
    pub(super) fn evict_client(&mut self, client: ClientId) {
        self.fence_client(client);
        for id in self.state.list_client_sessions(client) {
            self.release_session_locks(id, false);
        }
    }

    /// The sessions keep their leases, because the client can use them until its term ends (I7).
    pub(super) fn fence_client(&mut self, client: ClientId) {
        let evicted_clients = &mut self.state.evicted_clients;
        evicted_clients.insert(self.store, client, self.index);
        if evicted_clients.len() > MAX_EVICTED_CLIENT_COUNT
            && let Some((&oldest, _)) = evicted_clients.iter().min_by_key(|(_, index)| **index)
        {
            evicted_clients.remove(self.store, oldest);
        }
        for id in self.state.list_client_sessions(client) {
            if let Ok(mut session) = self.state.get_session(id) {
                session.is_evicted = true;
                self.state.sessions.insert(self.store, id, session);
                self.events.notified_sessions.push(id);
            }
        }
    }
}

impl Reader<'_> {
    /// The blockers of `inode` that are replicated. The write lease of `directory` covers it.
    pub fn list_blockers(
        &self,
        inode: InodeId,
        directory: InodeId,
    ) -> Vec<(SessionId, BlockerKind)> {
        let owner =
            self.find_tree_owner(directory).map(|owner| (owner.session, BlockerKind::OwnedTree));
        let writer =
            self.find_exclusive_holder(directory).map(|(id, _)| (id, BlockerKind::WriteLease));
        owner.into_iter().chain(writer).chain(self.state.list_lock_blockers(inode)).collect()
    }

    pub fn peek_entry(&self, directory: InodeId, name: Name) -> Result<Option<InodeId>> {
        Ok(self.read_name(directory, name)?.record.entry.map(|entry| entry.inode))
    }

    pub fn find_entry_name(&self, directory: InodeId, inode: InodeId) -> Result<Option<Name>> {
        let (mut found_name, mut entry_count) = (None, 0);
        let start_key = build_key(Prefix::Entry, &[directory.0], &[]);
        self.scan_entries(directory, &start_key, |name, record| {
            entry_count += 1;
            found_name = record.entry.filter(|entry| entry.inode == inode).map(|_| name);
            found_name.is_none() && entry_count < MAX_SEARCHED_ENTRY_COUNT
        })?;
        Ok(found_name)
    }
}
