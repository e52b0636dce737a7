//! Evicts clients.

use stripefold_protocol::{ClientId, SessionId};

use crate::applier::Applier;
use crate::{ShardState, locks};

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

pub(crate) fn evict_client(applier: &mut Applier, client: ClientId) {
    fence_client(applier, client);
    for id in applier.state.list_client_sessions(client) {
        locks::release_session_locks(applier, id, false);
    }
}

/// The sessions keep their leases, because the client can use them until its term ends (I7).
pub(crate) fn fence_client(applier: &mut Applier, client: ClientId) {
    let evicted_clients = &mut applier.state.sessions.evicted_clients;
    evicted_clients.insert(applier.store, client, applier.index);
    if evicted_clients.len() > MAX_EVICTED_CLIENT_COUNT
        && let Some((&oldest, _)) = evicted_clients.iter().min_by_key(|(_, index)| **index)
    {
        evicted_clients.remove(applier.store, oldest);
    }
    for id in applier.state.list_client_sessions(client) {
        if let Ok(mut session) = applier.state.get_session(id) {
            session.is_evicted = true;
            applier.state.sessions.records.insert(applier.store, id, session);
            applier.events.notified_sessions.push(id);
        }
    }
}
