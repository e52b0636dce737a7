//! Evicts clients, and reports on sessions and on the blockers of an inode.

use std::collections::BTreeMap;
use std::sync::Arc;

use stripefold_platform::Instant;
use stripefold_protocol::clients::*;
use stripefold_protocol::metadata::LeaseKey;
use stripefold_protocol::{ClientId, InodeId, Result, Role, SessionId};
use stripefold_shard::{Command, find_covering_directory};

use crate::leader::Leader;

/// Each mount that waits for a lock asks once, for the report of its slow operation.
const MAX_CLIENT_BLOCKER_COUNT: usize = 32;

/// The latest report of each fenced client, with its expiry time.
pub type FenceReports = BTreeMap<ClientId, (Instant, ReportFence)>;

impl Leader {
    pub async fn prepare_eviction(self: Arc<Self>, client: ClientId) -> Result<()> {
        self.propose(Command::PrepareEviction(client)).await?;
        // An expired session has no record of its client.
        let numbers = self.read(|reader| reader.state.list_orphaned_transactions());
        self.wait_for_transactions(numbers).await
    }

    /// Returns once readers see the outcome of each.
    pub async fn wait_for_transactions(self: &Arc<Self>, numbers: Vec<u64>) -> Result<()> {
        for number in numbers {
            drop(self.drive_transaction(number).await);
        }
        if self.is_current() { Ok(()) } else { Err(self.create_not_leader_error()) }
    }

    pub async fn evict_client(self: Arc<Self>, client: ClientId) -> Result<()> {
        // One log entry releases a limited number of locks.
        loop {
            self.propose(Command::EvictClient(client)).await?;
            if !self.read(|reader| reader.state.has_client_locks(client)) {
                return Ok(());
            }
        }
    }

    pub fn record_fence(&self, report: ReportFence) -> Result<()> {
        report.client.check_lengths()?;
        let term = self.cluster.get_settings().get_effective_lease_term();
        let (mut reports, now) = (self.sessions.fence_reports.lock(), self.runtime.now());
        reports.retain(|id, (expiry_time, _)| *id != report.client.id && now < *expiry_time);
        if reports.len() < MAX_ROW_COUNT {
            reports.insert(report.client.id, (now + term, report));
        }
        Ok(())
    }

    pub fn list_fenced_clients(&self) -> Vec<ReportFence> {
        let (reports, now) = (self.sessions.fence_reports.lock(), self.runtime.now());
        let current = reports.values().filter(|(expiry_time, _)| now < *expiry_time);
        current.map(|(_, report)| report.clone()).collect()
    }

    pub async fn list_sessions(&self, after: SessionId) -> Result<Vec<SessionReport>> {
        self.confirm_leadership().await?;
        let mut timers = self.sessions.timers.lock();
        Ok(self.read(|reader| {
            let (state, now) = (reader.state, self.runtime.now());
            let locked_file_counts = state.locks.count_locked_files();
            let reports = state.sessions.list_ids_after(after).filter_map(|id| {
                let (read_lease_count, write_lease_count) = state.leases.count_session_leases(id);
                Some(SessionReport {
                    id,
                    status: timers.describe_session(state, id, now)?,
                    locked_file_count: locked_file_counts.get(&id).copied().unwrap_or(0),
                    read_lease_count,
                    write_lease_count,
                })
            });
            reports.take(MAX_ROW_COUNT).collect()
        }))
    }

    pub async fn list_blockers(
        self: &Arc<Self>,
        inode: InodeId,
        role: Role,
    ) -> Result<Vec<Blocker>> {
        let max_count = if role == Role::Client { MAX_CLIENT_BLOCKER_COUNT } else { MAX_ROW_COUNT };
        // A moved file stays under the lease of its first directory, which need not be on its path.
        let file = self.query(move |reader| reader.read_inode(inode)).await?.value;
        let moved_file = file.as_ref().filter(|file| file.is_relinked);
        let directory = moved_file.and_then(find_covering_directory).unwrap_or(inode);
        let waiters = self.locks.list_waiters(inode);
        let mut timers = self.sessions.timers.lock();
        Ok(self.read(|reader| {
            let (state, now) = (reader.state, self.runtime.now());
            let mut rows = reader.list_blockers(inode, directory);
            for key in [LeaseKey::Contents(inode), LeaseKey::Attributes(inode)] {
                for (id, revocation) in state.leases.list_key_revocations(key, Default::default()) {
                    if timers.is_revocation_incomplete(state, id, revocation, now) {
                        rows.push((id, BlockerKind::Revocation));
                    }
                }
            }
            let rows = rows.into_iter().chain(waiters).take(max_count);
            rows.map(|(id, kind)| Blocker {
                kind,
                session: timers.describe_session(state, id, now),
            })
            .collect()
        }))
    }
}
