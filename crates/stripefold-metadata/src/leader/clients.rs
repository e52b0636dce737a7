//! Reports on sessions, on the blockers of an inode, and on the load of directories.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::clients::*;
use stripefold_protocol::metadata::LeaseKey;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{ClientId, Error, InodeId, Name, Result, SessionId};

use super::Leader;
use stripefold_shard::{Command, find_covering_directory};

const MAX_CONCURRENT_SAMPLE_COUNT: usize = 8;
const MAX_SAMPLED_DIRECTORY_COUNT: usize = 65_536;
const NAME_SEARCH_QUEUE_TIMEOUT: Tunable = Tunable::from_millis(500);

#[derive(Default)]
pub struct LoadSamples {
    /// Without a running sample, a request costs only the load of this flag.
    is_active: AtomicBool,
    samples: Mutex<BTreeMap<usize, FxHashMap<InodeId, DirectoryLoad>>>,
}

impl LoadSamples {
    pub fn record_load(&self, directory: InodeId, load: DirectoryLoad) {
        if !self.is_active.load(Relaxed) {
            return;
        }
        for loads in self.samples.lock().values_mut() {
            if loads.len() < MAX_SAMPLED_DIRECTORY_COUNT || loads.contains_key(&directory) {
                loads.entry(directory).or_default().add_load(load);
            }
        }
    }

    fn begin_sample(&self) -> Result<usize> {
        let mut samples = self.samples.lock();
        let index = (0..MAX_CONCURRENT_SAMPLE_COUNT).find(|index| !samples.contains_key(index));
        let index = index.ok_or(Error::Busy)?;
        samples.insert(index, FxHashMap::default());
        self.is_active.store(true, Relaxed);
        Ok(index)
    }

    fn end_sample(&self, index: usize) -> FxHashMap<InodeId, DirectoryLoad> {
        let mut samples = self.samples.lock();
        let loads = samples.remove(&index).unwrap_or_default();
        self.is_active.store(!samples.is_empty(), Relaxed);
        loads
    }
}

/// The latest report of each fenced client, with its expiry time.
pub type FenceReports = BTreeMap<ClientId, (Instant, ReportFence)>;

impl Leader {
    pub async fn prepare_eviction(self: Arc<Self>, client: ClientId) -> Result<()> {
        self.propose(Command::PrepareEviction(client)).await?;
        // An expired session has no record of its client.
        for number in self.read(|reader| reader.state.list_orphaned_transactions()) {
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
        let (mut reports, now) = (self.fence_reports.lock(), self.runtime.now());
        reports.retain(|id, (expiry_time, _)| *id != report.client.id && now < *expiry_time);
        if reports.len() < MAX_ROW_COUNT {
            reports.insert(report.client.id, (now + term, report));
        }
        Ok(())
    }

    pub fn list_fenced_clients(&self) -> Vec<ReportFence> {
        let (reports, now) = (self.fence_reports.lock(), self.runtime.now());
        let current = reports.values().filter(|(expiry_time, _)| now < *expiry_time);
        current.map(|(_, report)| report.clone()).collect()
    }

    pub async fn list_sessions(&self, after: SessionId) -> Result<Vec<SessionReport>> {
        self.confirm_leadership().await?;
        let mut timers = self.timers.lock();
        Ok(self.read(|reader| {
            let (state, now) = (reader.state, self.runtime.now());
            let locked_file_counts = state.count_locked_files();
            let reports =
                state.sessions.range((Excluded(after), Unbounded)).filter_map(|(&id, _)| {
                    let (read_lease_count, write_lease_count) =
                        state.leases.count_session_leases(id);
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

    pub async fn list_blockers(self: &Arc<Self>, inode: InodeId) -> Result<Vec<Blocker>> {
        // A moved file stays under the lease of its first directory, which need not be on its path.
        let file = self.query(move |reader| reader.read_inode(inode)).await?.value;
        let moved_file = file.as_ref().filter(|file| file.is_relinked);
        let directory = moved_file.and_then(find_covering_directory).unwrap_or(inode);
        let waiters = self.lock_queues.lock().list_waiters(inode);
        let mut timers = self.timers.lock();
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
            let rows = rows.into_iter().chain(waiters).take(MAX_ROW_COUNT);
            rows.map(|(id, kind)| Blocker {
                kind,
                session: timers.describe_session(state, id, now),
            })
            .collect()
        }))
    }

    /// One search at a time, since many mounts report slow operations when a shard is overloaded.
    pub async fn find_entry_name(self: Arc<Self>, request: FindEntryName) -> Result<Option<Name>> {
        let FindEntryName { directory, inode, .. } = request;
        let lock = self.name_search_lock.lock();
        let Ok(_guard) =
            self.runtime.run_with_timeout(NAME_SEARCH_QUEUE_TIMEOUT.get_value(), lock).await
        else {
            return Ok(None);
        };
        Ok(self.query_in_pool(move |reader| reader.find_entry_name(directory, inode)).await?.value)
    }

    pub async fn sample_directory_load(
        self: Arc<Self>,
        duration: Duration,
    ) -> Result<Vec<(InodeId, DirectoryLoad)>> {
        if duration > MAX_SAMPLE_DURATION {
            return Err(Error::Invalid(format!(
                "duration is {duration:?}, but the limit is {MAX_SAMPLE_DURATION:?}"
            )));
        }
        let index = self.load_samples.begin_sample()?;
        let result = self.run_while_leading(self.runtime.sleep(duration)).await;
        let loads = self.load_samples.end_sample(index);
        result.map(|()| select_busiest_directories(loads, MAX_ROW_COUNT))
    }
}
