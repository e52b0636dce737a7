//! Stops the changes of a client whose lock is about to pass on, until it has verified its locks.

use std::collections::BTreeSet;

use stripefold_protocol::metadata::BarrierStatus;
use stripefold_protocol::{ClientId, Error, Result, SessionId};

use super::Sessions;
use crate::applier::Applier;
use crate::records::reader::Reader;

impl Sessions {
    /// A mount of release 0.5.0 answers this error with a new session, and verifies its locks too.
    pub(super) fn check_no_barrier(&self, id: SessionId) -> Result<()> {
        if self.barriers.contains_key(&id) { Err(Error::SessionExpired) } else { Ok(()) }
    }
}

impl Reader<'_> {
    pub fn get_barrier_status(&self, id: SessionId, owner: u64) -> Result<BarrierStatus> {
        self.get_replayable_log(id, owner)?;
        Ok(BarrierStatus {
            is_session_open: self.state.get_session(id).is_ok(),
            index: self.state.sessions.barriers.get(&id).copied(),
        })
    }

    pub fn list_session_transactions(&self, id: SessionId) -> Vec<u64> {
        let running = self.state.transactions.get_running().iter();
        running.filter_map(|(number, item)| (item.origin?.0 == id).then_some(*number)).collect()
    }

    /// The transactions of the sessions that have a barrier or have ended.
    pub fn list_stopped_transactions(&self) -> Vec<u64> {
        let mut numbers = self.state.list_orphaned_transactions();
        numbers.extend(self.state.transactions.get_running().iter().filter_map(
            |(number, item)| {
                self.state.sessions.barriers.contains_key(&item.origin?.0).then_some(number)
            },
        ));
        numbers
    }
}

pub(crate) fn raise_barriers(
    applier: &mut Applier,
    clients: Vec<ClientId>,
    exempt_sessions: &BTreeSet<SessionId>,
) {
    let (clients, sessions) = (BTreeSet::from_iter(clients), &mut applier.state.sessions);
    let open_ids = sessions.clients.find_keys(|_, identity| clients.contains(&identity.id));
    let expired_ids = sessions.expired_logs.find_keys(|_, log| clients.contains(&log.client));
    for id in open_ids.into_iter().chain(expired_ids).filter(|id| !exempt_sessions.contains(id)) {
        sessions.barriers.insert(applier.store, id, applier.index);
    }
}

pub(crate) fn lift_barrier(applier: &mut Applier, id: SessionId, index: u64) {
    let barriers = &mut applier.state.sessions.barriers;
    if barriers.get(&id).is_some_and(|barrier_index| *barrier_index <= index) {
        barriers.remove(applier.store, id);
    }
}

/// Call it after the removal of the session's record or of its expired log.
pub(super) fn remove_unused_barrier(applier: &mut Applier, id: SessionId) {
    let sessions = &mut applier.state.sessions;
    if !sessions.records.contains_key(&id) && !sessions.expired_logs.contains_key(&id) {
        sessions.barriers.remove(applier.store, id);
    }
}
