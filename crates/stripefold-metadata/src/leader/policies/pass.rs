//! One pass of expiry over a tree.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, try_join_all};
use parking_lot::Mutex;
use stripefold_protocol::metadata::{
    ExpiryCutoffs, ExpiryReport, GetUseGap, MAX_REPORTED_PATH_COUNT, PinOpenFiles, Policy,
    PolicyRule,
};
use stripefold_protocol::timing::{FILE_LEASE_TERM, MAX_USAGE_DELAY, add_drift_margin};
use stripefold_protocol::{Errno, Error, Feature, InodeId, Result, ShardId, Timestamp};

use super::eviction::{Eviction, UseHistogram};
use super::rounds::Rounds;
use super::walk::{Walk, WalkedFile};
use crate::leader::Leader;

/// While a user waits, a pass pauses for this fraction of the time that it works. Otherwise equally long.
const REQUESTED_PAUSE_DIVISOR: u32 = 8;
/// A longer round of requests has waited for a failed node or mount, which is no load on the shards.
const MAX_ROUND_WORK_TIME: Duration = Duration::from_secs(1);
/// Keeps a report within the size of a message.
const MAX_REPORTED_PATH_LENGTH: usize = 1024;

pub type SharedReport = Arc<Mutex<ExpiryReport>>;

pub struct Pass<'a> {
    pub leader: &'a Arc<Leader>,
    pub root: InodeId,
    pub top_directory: InodeId,
    pub policy: &'a Policy,
    /// `None` in a dry run.
    pub policy_index: Option<u64>,
    /// A user waits for it.
    pub is_requested: bool,
    /// See [`stripefold_protocol::metadata::PolicyStatus::clock_lag`].
    pub clock_lag: Duration,
    pub report: &'a SharedReport,
    /// The sum over its rounds of requests, each up to `MAX_ROUND_WORK_TIME`.
    pub work_time: Mutex<Duration>,
}

impl Pass<'_> {
    /// Ages count from `time`.
    pub async fn run_pass(&self, time: Timestamp) -> Result<()> {
        let (mut cutoffs, mut max_bytes) = (ExpiryCutoffs::default(), None);
        for rule in &self.policy.rules {
            match *rule {
                PolicyRule::ExpireAfter(age) => cutoffs.mtime = Some(time.saturating_sub(age)),
                PolicyRule::ExpireUnused(age) => {
                    cutoffs.max_use_time = Some(time.saturating_sub(age))
                }
                PolicyRule::MaxBytes(bytes) => max_bytes = Some(bytes),
                PolicyRule::OwnChildren => {}
            }
        }
        self.check_root_reachable().await?;
        if self.is_requested && (max_bytes.is_some() || self.policy_index.is_none()) {
            // So that other files are evicted in place of the open ones.
            let pins = self.pin_open_files(self.list_shards());
            // The usage has to include what the user has written before the request.
            let usage_delay = max_bytes.map_or(Duration::ZERO, |_| MAX_USAGE_DELAY);
            join(pins, self.leader.runtime.sleep(usage_delay)).await.0?;
        }
        let mut eviction = match max_bytes {
            Some(max_bytes) => self.plan_eviction(&cutoffs, max_bytes).await?,
            None => None,
        };
        if eviction.is_none() && cutoffs.mtime.is_none() && cutoffs.max_use_time.is_none() {
            return Ok(());
        }
        self.report.lock().file_count = 0;
        let use_time = eviction.as_ref().map(Eviction::get_cutoff);
        let mut rounds = Rounds::new(self, ExpiryCutoffs { use_time, ..cutoffs }, max_bytes);
        let mut walk = Walk::start_walk(self.leader, self.root, &self.policy.setter).await?;
        let mut next_files = self.read_next_files(&mut walk).await?;
        while let Some(files) = next_files {
            let removal = self.remove_due_files(files, &cutoffs, &mut eviction, &mut rounds);
            // A failure of the walk must not end the pass while its batch is running.
            let (removal_result, walk_result) =
                join(removal, self.read_next_files(&mut walk)).await;
            next_files = removal_result.and(walk_result)?;
        }
        let result = rounds.finish_rounds().await;
        self.report.lock().denied_count += walk.denied_count;
        if self.is_requested {
            // The batches wait for no lease of a single file.
            self.leader.runtime.sleep(add_drift_margin(FILE_LEASE_TERM)).await;
        }
        result
    }

    pub async fn pin_open_files(&self, shards: Vec<ShardId>) -> Result<()> {
        let (cluster, deadline) = (&self.leader.cluster, self.leader.compute_pin_deadline());
        let pin_files = |shard| async move {
            cluster.call_leader(shard, &PinOpenFiles { shard }, deadline).await
        };
        try_join_all(Vec::from_iter(shards.into_iter().map(pin_files))).await.map(drop)
    }

    fn list_shards(&self) -> Vec<ShardId> {
        (0..self.leader.cluster.get_map().shard_count).map(ShardId).collect()
    }

    /// The times up to which `shards` can lack uses of any file, and of files without a mark.
    pub async fn fetch_use_gap(&self, shards: Vec<ShardId>) -> Result<[Option<Timestamp>; 2]> {
        if !self.leader.cluster.get_map().supports(Feature::FileUses) {
            return Ok([Some(Timestamp(i128::MAX)); 2]);
        }
        let get_gap = |shard| self.leader.call_policy_shard(shard, GetUseGap { shard });
        let gaps = try_join_all(Vec::from_iter(shards.into_iter().map(get_gap))).await?;
        Ok([gaps.iter().map(|gap| gap.0).max(), gaps.iter().map(|gap| gap.1).max()])
    }

    /// The result lags by up to `MAX_USAGE_DELAY`.
    pub async fn read_usage_bytes(&self) -> Result<u64> {
        let root = self.root;
        let usage = self.leader.query_in_background(move |reader| reader.read_usage(root)).await?;
        Ok(usage.value.ok_or(Errno::NotFound)?.to_usage().bytes)
    }

    /// The last of them can remain in `rounds`.
    async fn remove_due_files(
        &self,
        files: Vec<WalkedFile>,
        cutoffs: &ExpiryCutoffs,
        eviction: &mut Option<Eviction>,
        rounds: &mut Rounds<'_>,
    ) -> Result<()> {
        for file in files {
            let is_evicted = |eviction: &mut Eviction| {
                self.is_evictable(&file) && eviction.select_file(file.times.use_time, file.bytes)
            };
            if !cutoffs.is_due(&file.times) && !eviction.as_mut().is_some_and(is_evicted) {
                continue;
            }
            match self.check_removable(&file) {
                Ok(()) if self.policy_index.is_some() => rounds.add_file(file).await?,
                result => self.record_outcome(&file, &result),
            }
        }
        Ok(())
    }

    /// The files that `cutoffs` select go first, so they do not count, unless their rule is suspended.
    async fn plan_eviction(
        &self,
        cutoffs: &ExpiryCutoffs,
        max_bytes: u64,
    ) -> Result<Option<Eviction>> {
        if self.read_usage_bytes().await? <= max_bytes {
            return Ok(None);
        }
        let mut cutoffs = if self.clock_lag.is_zero() { *cutoffs } else { Default::default() };
        if cutoffs.max_use_time.is_some() {
            let [gap_time, loss_time] = self.fetch_use_gap(self.list_shards()).await?;
            cutoffs.max_use_time.take_if(|cutoff| gap_time.max(loss_time) >= Some(*cutoff));
        }
        let (mut histogram, mut total_bytes, mut due_bytes) = (UseHistogram::default(), 0u64, 0u64);
        let mut walk = Walk::start_walk(self.leader, self.root, &self.policy.setter).await?;
        while let Some(files) = self.read_next_files(&mut walk).await? {
            for file in files {
                let is_evictable = self.is_evictable(&file);
                total_bytes = total_bytes.saturating_add(file.bytes);
                if is_evictable && cutoffs.is_due(&file.times) {
                    due_bytes = due_bytes.saturating_add(file.bytes);
                } else if is_evictable {
                    histogram.add_file(file.times.use_time, file.bytes);
                }
            }
        }
        // The walk can count a file that moves twice. The usage also has what the walk skips.
        let bytes = total_bytes.min(self.read_usage_bytes().await?);
        Ok(histogram.plan_eviction(bytes.saturating_sub(due_bytes).saturating_sub(max_bytes)))
    }

    async fn read_next_files(&self, walk: &mut Walk<'_>) -> Result<Option<Vec<WalkedFile>>> {
        let is_replaced = |index| {
            self.leader.read(|reader| reader.state.policies.find_record(self.root, index).is_none())
        };
        if self.policy_index.is_some_and(is_replaced) {
            return Err(Errno::Stale.into());
        }
        let files = self.run_with_pause(walk.read_next_files()).await?;
        self.report.lock().file_count += files.as_ref().map_or(0, Vec::len) as u64;
        Ok(files)
    }

    /// The pause grows with the latency of `work`, and so with the load of the shards.
    pub async fn run_with_pause<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let (runtime, start) = (&self.leader.runtime, self.leader.runtime.now());
        let value = work.await?;
        let is_awaited = self.leader.has_requested_pass(self.root);
        let divisor = if is_awaited { REQUESTED_PAUSE_DIVISOR } else { 1 };
        let work_time = (runtime.now() - start).min(MAX_ROUND_WORK_TIME);
        *self.work_time.lock() += work_time;
        runtime.sleep(work_time / divisor).await;
        Ok(value)
    }

    /// Returns the parent of the policy's directory.
    pub async fn check_root_reachable(&self) -> Result<InodeId> {
        let (leader, root) = (self.leader, self.root);
        let certificate_id = leader.read(|reader| reader.state.policies.find_certificate_id(root));
        if let Some(id) = self.policy_index.and(certificate_id)
            && leader.cluster.get_map().revoked_certificates.contains(&id)
        {
            return Err(Error::Unavailable(format!(
                "expiry is suspended, because the policy was set with the revoked certificate \
                 {id:016x}; set it again"
            )));
        }
        leader.check_path(root, self.top_directory, &self.policy.setter).await
    }

    /// The batch repeats these checks.
    fn check_removable(&self, file: &WalkedFile) -> Result<()> {
        self.policy.setter.check_removal(&file.directory.rules, file.uid)?;
        if file.is_open { Err(Errno::Busy.into()) } else { Ok(()) }
    }

    fn is_evictable(&self, file: &WalkedFile) -> bool {
        self.check_removable(file).is_ok()
    }

    pub fn record_outcome(&self, file: &WalkedFile, outcome: &Result<()>) {
        let mut report = self.report.lock();
        match outcome.as_ref().map_err(|error| error.to_errno()) {
            Ok(()) => {
                report.removed_count += 1;
                report.removed_bytes = report.removed_bytes.saturating_add(file.bytes);
                if self.policy_index.is_none() && report.paths.len() < MAX_REPORTED_PATH_COUNT {
                    let mut path = file.build_path();
                    path.truncate(MAX_REPORTED_PATH_LENGTH);
                    report.paths.push(path.into());
                }
            }
            Err(Errno::NotFound | Errno::Stale) => {}
            Err(Errno::AccessDenied | Errno::NotPermitted | Errno::ReadOnly) => {
                report.denied_count += 1
            }
            Err(_) => report.busy_count += 1,
        }
    }
}
