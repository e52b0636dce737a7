//! Sessions and the results that make retries exactly-once (I6).

pub(crate) mod barriers;
pub(crate) mod deferred_splits;
pub(crate) mod evictions;
pub(crate) mod pins;
pub(crate) mod replay;
pub(crate) mod replay_baselines;
pub(crate) mod term_tokens;

use std::ops::Bound;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefold_protocol::clients::ClientIdentity;
use stripefold_protocol::metadata::{
    ApplyLog, LeaseKey, LoggedChange, MAX_SEQUENCE_WINDOW, Mutate, Operation,
};
use stripefold_protocol::{
    ClientId, Errno, Error, FileKind, InodeId, Result, SessionId, SessionTimeouts, encode,
};
use stripefold_raft::GroupStore;

use self::replay::ExpiredLog;
use crate::applier::{Applier, separate_fatal_error};
use crate::command::{Outcome, Progress, Reply};
use crate::namespace::leases::{ownership, read_leases, write_leases};
use crate::operations::mutations::needs_space;
use crate::operations::operation_logs::LogState;
use crate::operations::{mutations, operation_logs};
use crate::records::keys::build_result_key;
use crate::records::reader::Reader;
use crate::records::store::define_tables;
use crate::trees::images;
use crate::{ShardState, garbage, locks};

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
    pub(crate) log: LogState,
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
        /// The write lease of each directory that has ended without its owner's log.
        deferred_splits: Table<InodeId, deferred_splits::EndedLease> = DeferredSplits,
        /// The log index of each eviction.
        evicted_clients: Table<ClientId, u64> = EvictedClients,
        /// The log index at which each was raised.
        barriers: Table<SessionId, u64> = ChangeBarriers,
        /// By the log index at which each was recorded.
        term_tokens: Table<u64, u64> = TermTokens,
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

    /// Replaces the `Running` result of a transaction, unless its client no longer asks for it.
    pub(crate) fn record_outcome(
        &self,
        store: &mut GroupStore,
        id: SessionId,
        sequence: u64,
        outcome: Outcome,
    ) {
        if self.records.get(&id).is_some_and(|session| sequence >= session.completed_below) {
            store.put(build_result_key(id, sequence), encode(&Progress::Finished(outcome)));
        }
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

pub(crate) fn open_session(
    applier: &mut Applier,
    owner: u64,
    timeouts: SessionTimeouts,
    client: ClientIdentity,
) -> Result<()> {
    if applier.state.sessions.evicted_clients.contains_key(&client.id) {
        return Err(Error::Evicted);
    }
    let session = Session { owner, timeouts, ..Session::default() };
    applier.state.sessions.records.insert(applier.store, SessionId(applier.index), session);
    applier.state.sessions.clients.insert(applier.store, SessionId(applier.index), client);
    Ok(())
}

/// If one entry cannot remove all rows of the session, it stays as an evicted one, whose expiry
/// the leader repeats.
pub(crate) fn close_session(
    applier: &mut Applier,
    id: SessionId,
    should_keep_locks: bool,
) -> Result<()> {
    applier.events.notified_sessions.push(id);
    locks::release_session_locks(applier, id, should_keep_locks);
    release_session_rows(applier, id)?;
    if applier.is_entry_full() {
        if let Ok(session) = applier.state.get_session(id) {
            applier.state.sessions.records.insert(
                applier.store,
                id,
                Session { is_evicted: true, ..session },
            );
        }
        return Ok(());
    }
    let Some(session) = applier.state.sessions.records.remove(applier.store, id) else {
        return Ok(());
    };
    applier.state.sessions.clients.remove(applier.store, id);
    applier.state.sessions.silences.remove(applier.store, id);
    barriers::remove_unused_barrier(applier, id);
    delete_results(applier, id, session, u64::MAX);
    applier.state.stripe_sequences.forget_commits(applier.store, id, u64::MAX);
    images::close_session_images(applier, id)
}

/// Stops when the entry is full.
fn release_session_rows(applier: &mut Applier, id: SessionId) -> Result<()> {
    for root in applier.state.ownership.list_session_trees(id) {
        if applier.is_entry_full() {
            return Ok(());
        }
        ownership::end_ownership(applier, root);
    }
    for directory in applier.state.ownership.list_automatic_leases(id) {
        if applier.is_entry_full() {
            return Ok(());
        }
        applier.state.ownership.remove_lease(applier.store, directory);
    }
    for inode in applier.state.pins.list_inodes(id) {
        if applier.is_entry_full() {
            return Ok(());
        }
        garbage::unpin_inode(applier, inode, id)?;
    }
    while !applier.is_entry_full() && applier.state.leases.remove_session_row(applier.store, id) {}
    Ok(())
}

pub(crate) fn record_silences(applier: &mut Applier, silences: Vec<(SessionId, Duration)>) {
    for (id, silence) in silences {
        if silence.is_zero() {
            applier.state.sessions.silences.remove(applier.store, id);
        } else if applier.state.sessions.records.contains_key(&id) {
            applier.state.sessions.silences.insert(applier.store, id, silence);
        }
    }
}

pub(crate) fn set_lapsed(applier: &mut Applier, id: SessionId, is_lapsed: bool) -> Result<()> {
    // An evicted session with locks outlasts its term.
    let session =
        applier.state.sessions.records.get(&id).filter(|session| is_lapsed || !session.is_evicted);
    let session = Session { is_lapsed, ..*session.ok_or(Error::SessionExpired)? };
    applier.state.sessions.records.insert(applier.store, id, session);
    Ok(())
}

pub(crate) fn apply_mutation(
    applier: &mut Applier,
    owner: u64,
    is_disk_full: bool,
    request: Mutate,
) -> Result<Progress> {
    let (id, sequence) = (request.session.id, request.sequence);
    let mut session = applier.state.authorize_session(id, owner)?;
    applier.state.sessions.check_no_barrier(id)?;
    let completed_below = session.completed_below.max(request.completed_below);
    if sequence.checked_sub(completed_below).is_none_or(|distance| distance >= MAX_SEQUENCE_WINDOW)
        || sequence == u64::MAX
    {
        return Err(Error::Invalid(format!(
            "sequence {sequence} is outside the window that starts at {completed_below}"
        )));
    }
    if sequence < session.next_sequence
        && let Some(progress) = applier.get_reader().get_progress(id, sequence)?
    {
        return Ok(progress);
    }
    delete_results(applier, id, session, completed_below);
    session.completed_below = completed_below;
    session.next_sequence = session.next_sequence.max(sequence + 1);
    session.stripe_watermark = session.stripe_watermark.max(request.stripe_watermark);
    applier.state.stripe_sequences.forget_commits(applier.store, id, session.stripe_watermark);
    applier.state.sessions.records.insert(applier.store, id, session);

    applier.cache = request.cache;
    // Since format 1, the leader also refuses operations whose materialization needs space.
    let needs_space = !applier.is_format_1 || needs_space(&request.operation);
    // A pin must not fail, because the purges wait for it.
    let is_pin = matches!(request.operation, Operation::SetPinned { .. });
    let progress = if is_disk_full && needs_space && !is_pin {
        Progress::Finished(Outcome::from_effects(Err(Errno::NoSpace.into()), Vec::new()))
    } else {
        mutations::execute_operation(applier, id, sequence, request.operation, is_disk_full)?
    };
    applier.store.put_new(build_result_key(id, sequence), encode(&progress));
    Ok(progress)
}

fn delete_results(applier: &mut Applier, id: SessionId, session: Session, end_sequence: u64) {
    for sequence in session.completed_below..end_sequence.min(session.next_sequence) {
        applier.store.delete(build_result_key(id, sequence));
    }
}

pub(crate) fn apply_log(
    applier: &mut Applier,
    owner: u64,
    is_disk_full: bool,
    request: ApplyLog,
) -> Result<Reply> {
    let id = request.session.id;
    let mut session = applier.state.authorize_session(id, owner)?;
    applier.state.sessions.check_no_barrier(id)?;
    session.log.admit_request(&request)?;
    if session.log.is_refused {
        return Err(Errno::Stale.into());
    }
    let result = operation_logs::apply_new_operations(
        applier,
        &mut session.log,
        &request,
        |applier, index| {
            let operation = &request.operations[index];
            let mut is_taken_over = false;
            for directory in applier.get_reader().list_logged_directories(operation)? {
                applier.cache = applier.get_reader().find_writer(directory, id, operation)?;
                is_taken_over |= applier.state.sessions.is_lease_ended(directory, id);
            }
            operation_logs::apply_logged_operation(applier, operation, operation.time)?;
            if is_taken_over {
                let ids = replay_baselines::list_changed_inodes(operation);
                replay_baselines::record_own_changes(applier, id, ids)?;
            }
            match &operation.change {
                LoggedChange::Create { directory, inode, .. }
                    if inode.kind == FileKind::Directory =>
                {
                    let directories = [*directory, operation.inode];
                    write_leases::grant_logged_directory(
                        applier,
                        id,
                        directories,
                        operation.grant_index,
                    )
                }
                LoggedChange::LeaseData => read_leases::insert_assumed_leases(
                    applier,
                    id,
                    &[LeaseKey::Contents(operation.inode)],
                    operation.grant_index,
                ),
                _ => Ok(()),
            }
        },
    )?;
    session.log.is_refused = result == Err(Errno::Stale.into());
    applier.state.sessions.update_record(applier.store, id, session);
    result?;
    let ApplyLog { start, operations, report_start, mutation, .. } = request;
    let mutation = mutation.map(|request| apply_mutation(applier, owner, is_disk_full, request));
    let progress = mutation.map(separate_fatal_error).transpose()?;
    let reported = operations.get(report_start.saturating_sub(start) as usize..);
    Ok(Reply::Log(applier.get_reader().report_operations(reported.unwrap_or_default())?, progress))
}
