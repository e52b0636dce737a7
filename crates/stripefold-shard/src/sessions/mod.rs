//! Sessions and the results that make retries exactly-once (I6).

mod evictions;
mod replay;

use std::ops::Bound;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefold_protocol::clients::ClientIdentity;
use stripefold_protocol::metadata::{MAX_SEQUENCE_WINDOW, Mutate};
use stripefold_protocol::{ClientId, Errno, Error, Result, SessionId, SessionTimeouts, encode};
use stripefold_raft::GroupStore;

use crate::keys::build_result_key;
use crate::store::define_tables;
use crate::{Applier, Outcome, Progress, Reader, ShardState};

pub(crate) use self::replay::ExpiredLog;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Session {
    /// The certificate that opened the session.
    pub owner: u64,
    /// Set while the client is known to have no valid lease term, so a new leader does not wait.
    pub is_lapsed: bool,
    completed_below: u64,
    /// One more than the largest sequence with a result.
    next_sequence: u64,
    pub stripe_watermark: u64,
    /// What the client relies on. A session of format 1 gets the defaults.
    #[serde(default)]
    pub timeouts: SessionTimeouts,
    #[serde(default)]
    pub(crate) log: crate::log::LogState,
    /// The session accepts no request, and remains only until its lease term and its locks have ended.
    #[serde(default)]
    pub is_evicted: bool,
}

define_tables! {
    pub struct Sessions {
        records: Table<SessionId, Session> = Sessions,
        /// Separate from `records`, whose rows each mutation rewrites.
        clients: Table<SessionId, ClientIdentity> = SessionClients,
        /// A lower limit of the time since the last renewal, from which a new leader continues.
        silences: Table<SessionId, Duration> = SessionSilences,
        expired_logs: Table<SessionId, ExpiredLog> = ExpiredLogs,
        /// The log index of each eviction.
        evicted_clients: Table<ClientId, u64> = EvictedClients,
    }
}

impl Sessions {
    /// Unlike [`ShardState::get_session`], it includes an evicted session.
    pub fn find_record(&self, id: SessionId) -> Option<&Session> {
        self.records.get(&id)
    }

    pub fn contains(&self, id: SessionId) -> bool {
        self.records.contains_key(&id)
    }

    pub fn get_count(&self) -> usize {
        self.records.len()
    }

    /// In ascending order, which is that of their opening.
    pub fn list_records(&self) -> impl Iterator<Item = (SessionId, &Session)> {
        self.records.iter().map(|(id, session)| (*id, session))
    }

    pub fn list_ids_after(&self, id: SessionId) -> impl Iterator<Item = SessionId> {
        self.records.range((Bound::Excluded(id), Bound::Unbounded)).map(|(id, _)| *id)
    }

    /// The number of sessions up to `id`.
    pub fn get_rank(&self, id: SessionId) -> u64 {
        self.records.range(..=id).count() as u64
    }

    pub fn find_client(&self, id: SessionId) -> Option<&ClientIdentity> {
        self.clients.get(&id)
    }

    /// The client and the certificate of the session.
    pub(crate) fn find_credentials(&self, id: SessionId) -> Option<(ClientId, u64)> {
        Some((self.clients.get(&id)?.id, self.records.get(&id)?.owner))
    }

    pub fn get_silence(&self, id: SessionId) -> Duration {
        self.silences.get(&id).copied().unwrap_or_default()
    }

    pub(crate) fn update_record(&mut self, store: &mut GroupStore, id: SessionId, record: Session) {
        self.records.insert(store, id, record);
    }
}

impl ShardState {
    pub fn get_session(&self, id: SessionId) -> Result<Session> {
        self.sessions
            .records
            .get(&id)
            .copied()
            .filter(|session| !session.is_evicted)
            .ok_or(Error::SessionExpired)
    }

    pub fn authorize_session(&self, id: SessionId, certificate_id: u64) -> Result<Session> {
        // The client of an older timeline can hold inode numbers that now name other files.
        if id.0 < self.timeline_start {
            return Err(Error::SessionExpired);
        }
        let session = self.get_session(id)?;
        if session.owner != certificate_id {
            return Err(Error::Unauthorized(format!(
                "session {id} belongs to another certificate"
            )));
        }
        Ok(session)
    }
}

impl Reader<'_> {
    pub fn get_progress(&self, session: SessionId, sequence: u64) -> Result<Option<Progress>> {
        self.store.get_record(&build_result_key(session, sequence))
    }
}

impl Applier<'_> {
    pub(crate) fn open_session(
        &mut self,
        owner: u64,
        timeouts: SessionTimeouts,
        client: ClientIdentity,
    ) -> Result<()> {
        if self.state.sessions.evicted_clients.contains_key(&client.id) {
            return Err(Error::Evicted);
        }
        let session = Session { owner, timeouts, ..Session::default() };
        self.state.sessions.records.insert(self.store, SessionId(self.index), session);
        self.state.sessions.clients.insert(self.store, SessionId(self.index), client);
        Ok(())
    }

    /// If one entry cannot remove all rows of the session, it stays as an evicted one, whose expiry
    /// the leader repeats.
    pub(crate) fn close_session(&mut self, id: SessionId, should_keep_locks: bool) -> Result<()> {
        self.events.notified_sessions.push(id);
        self.release_session_locks(id, should_keep_locks);
        self.release_session_rows(id)?;
        if self.is_entry_full() {
            if let Ok(session) = self.state.get_session(id) {
                self.state.sessions.records.insert(
                    self.store,
                    id,
                    Session { is_evicted: true, ..session },
                );
            }
            return Ok(());
        }
        let Some(session) = self.state.sessions.records.remove(self.store, id) else {
            return Ok(());
        };
        self.state.sessions.clients.remove(self.store, id);
        self.state.sessions.silences.remove(self.store, id);
        self.delete_results(id, session, u64::MAX);
        self.state.stripe_sequences.forget_commits(self.store, id, u64::MAX);
        self.close_session_images(id)
    }

    /// Stops when the entry is full.
    fn release_session_rows(&mut self, id: SessionId) -> Result<()> {
        for root in self.state.ownership.list_session_trees(id) {
            if self.is_entry_full() {
                return Ok(());
            }
            self.end_ownership(root);
        }
        for directory in self.state.ownership.list_automatic_leases(id) {
            if self.is_entry_full() {
                return Ok(());
            }
            self.state.ownership.remove_lease(self.store, directory);
        }
        for inode in self.state.pins.list_inodes(id) {
            if self.is_entry_full() {
                return Ok(());
            }
            self.unpin_inode(inode, id)?;
        }
        while !self.is_entry_full() && self.state.leases.remove_session_row(self.store, id) {}
        Ok(())
    }

    pub(crate) fn record_silences(&mut self, silences: Vec<(SessionId, Duration)>) {
        for (id, silence) in silences {
            if silence.is_zero() {
                self.state.sessions.silences.remove(self.store, id);
            } else if self.state.sessions.records.contains_key(&id) {
                self.state.sessions.silences.insert(self.store, id, silence);
            }
        }
    }

    pub(crate) fn set_lapsed(&mut self, id: SessionId, is_lapsed: bool) -> Result<()> {
        // An evicted session with locks outlasts its term.
        let session =
            self.state.sessions.records.get(&id).filter(|session| is_lapsed || !session.is_evicted);
        let session = Session { is_lapsed, ..*session.ok_or(Error::SessionExpired)? };
        self.state.sessions.records.insert(self.store, id, session);
        Ok(())
    }

    pub(crate) fn mutate(
        &mut self,
        owner: u64,
        is_disk_full: bool,
        request: Mutate,
    ) -> Result<Progress> {
        let (id, sequence) = (request.session.id, request.sequence);
        let mut session = self.state.authorize_session(id, owner)?;
        let completed_below = session.completed_below.max(request.completed_below);
        if sequence
            .checked_sub(completed_below)
            .is_none_or(|distance| distance >= MAX_SEQUENCE_WINDOW)
            || sequence == u64::MAX
        {
            return Err(Error::Invalid(format!(
                "sequence {sequence} is outside the window that starts at {completed_below}"
            )));
        }
        if sequence < session.next_sequence
            && let Some(progress) = self.get_reader().get_progress(id, sequence)?
        {
            return Ok(progress);
        }
        self.delete_results(id, session, completed_below);
        session.completed_below = completed_below;
        session.next_sequence = session.next_sequence.max(sequence + 1);
        session.stripe_watermark = session.stripe_watermark.max(request.stripe_watermark);
        self.state.stripe_sequences.forget_commits(self.store, id, session.stripe_watermark);
        self.state.sessions.records.insert(self.store, id, session);

        self.cache = request.cache;
        // Since format 1, the leader also refuses operations whose materialization needs space.
        let needs_space = !self.is_format_1 || crate::mutations::needs_space(&request.operation);
        let progress = if is_disk_full && needs_space {
            Progress::Finished(Outcome::from_effects(Err(Errno::NoSpace.into()), Vec::new()))
        } else {
            self.execute_operation(id, sequence, request.operation)?
        };
        self.store.put_new(build_result_key(id, sequence), encode(&progress));
        Ok(progress)
    }

    /// Replaces the `Running` result of a transaction, unless its client no longer asks for it.
    pub(crate) fn record_outcome(&mut self, id: SessionId, sequence: u64, outcome: Outcome) {
        if self
            .state
            .sessions
            .records
            .get(&id)
            .is_some_and(|session| sequence >= session.completed_below)
        {
            self.store.put(build_result_key(id, sequence), encode(&Progress::Finished(outcome)));
        }
    }

    fn delete_results(&mut self, id: SessionId, session: Session, end_sequence: u64) {
        for sequence in session.completed_below..end_sequence.min(session.next_sequence) {
            self.store.delete(build_result_key(id, sequence));
        }
    }
}
