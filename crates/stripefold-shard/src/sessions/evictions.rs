//! Evicts clients.

use stripefold_protocol::{ClientId, SessionId};

use crate::{Applier, ShardState};

/// The oldest eviction is forgotten beyond this count.
const MAX_EVICTED_CLIENT_COUNT: usize = 16_384;
impl ShardState {
    pub fn is_client_evicted(&self, session: SessionId) -> bool {
        let client = self.sessions.clients.get(&session);
        client.is_some_and(|client| self.sessions.evicted_clients.contains_key(&client.id))
    }

    pub fn has_client_locks(&self, client: ClientId) -> bool {
        let lock_counts = self.locks.count_locked_files();
        self.list_client_sessions(client).iter().any(|id| lock_counts.get(id) > Some(&0))
    }

    fn list_client_sessions(&self, client: ClientId) -> Vec<SessionId> {
        self.sessions.clients.find_keys(|_, identity| identity.id == client)
    }
}

impl Applier<'_> {
    pub(crate) fn evict_client(&mut self, client: ClientId) {
        self.fence_client(client);
        for id in self.state.list_client_sessions(client) {
            self.release_session_locks(id, false);
        }
    }

    /// The sessions keep their leases, because the client can use them until its term ends (I7).
    pub(crate) fn fence_client(&mut self, client: ClientId) {
        let evicted_clients = &mut self.state.sessions.evicted_clients;
        evicted_clients.insert(self.store, client, self.index);
        if evicted_clients.len() > MAX_EVICTED_CLIENT_COUNT
            && let Some((&oldest, _)) = evicted_clients.iter().min_by_key(|(_, index)| **index)
        {
            evicted_clients.remove(self.store, oldest);
        }
        for id in self.state.list_client_sessions(client) {
            if let Ok(mut session) = self.state.get_session(id) {
                session.is_evicted = true;
                self.state.sessions.records.insert(self.store, id, session);
                self.events.notified_sessions.push(id);
            }
        }
    }
}
