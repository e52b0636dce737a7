//! One pass of expiry over a tree.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use stripefold_protocol::metadata::{
    ExpiryCutoffs, ExpiryReport, MAX_REPORTED_PATH_COUNT, Policy, PolicyRule,
};
use stripefold_protocol::timing::{FILE_LEASE_TERM, add_drift_margin};
use stripefold_protocol::{Errno, InodeId, Result, Timestamp};

use super::batches::Batcher;
use super::eviction::{Eviction, UseHistogram};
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
        let mut batcher = Batcher::new(self);
        if self.is_requested {
            // So that other files are evicted in place of the open ones.
            batcher.pin_open_files().await?;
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
        batcher.cutoffs = ExpiryCutoffs { use_time, ..cutoffs };
        let mut walk = Walk::start_walk(self.leader, self.root, &self.policy.setter).await?;
        let mut next_files = self.read_next_files(&mut walk).await?;
        while let Some(files) = next_files {
            let removal = self.remove_due_files(files, &cutoffs, &mut eviction, &mut batcher);
            // A failure of the walk must not end the pass while its batch is running.
            let (removal_result, walk_result) =
                join(removal, self.read_next_files(&mut walk)).await;
            next_files = removal_result.and(walk_result)?;
        }
        batcher.remove_files().await?;
        self.report.lock().denied_count += walk.denied_count;
        if self.is_requested {
            // The batches wait for no lease of a single file.
            self.leader.runtime.sleep(add_drift_margin(FILE_LEASE_TERM)).await;
        }
        Ok(())
    }

    /// The last of them can remain in `batcher`.
    async fn remove_due_files(
        &self,
        files: Vec<WalkedFile>,
        cutoffs: &ExpiryCutoffs,
        eviction: &mut Option<Eviction>,
        batcher: &mut Batcher<'_>,
    ) -> Result<()> {
        for file in files {
            let is_evicted = |eviction: &mut Eviction| {
                self.is_evictable(&file) && eviction.select_file(file.times.use_time, file.bytes)
            };
            if !cutoffs.is_due(&file.times) && !eviction.as_mut().is_some_and(is_evicted) {
                continue;
            }
            match self.check_removable(&file) {
                Ok(()) if self.policy_index.is_some() => batcher.add_file(file).await?,
                result => self.record_outcome(&file, &result),
            }
        }
        Ok(())
    }

    /// The files that `cutoffs` select go first, so they do not count.
    async fn plan_eviction(
        &self,
        cutoffs: &ExpiryCutoffs,
        max_bytes: u64,
    ) -> Result<Option<Eviction>> {
        let root = self.root;
        let usage = self.leader.query_in_background(move |reader| reader.read_usage(root)).await?;
        // The usage lags, but saves the walk of most passes.
        if !self.is_requested
            && usage.value.is_some_and(|usage| usage.to_usage().bytes <= max_bytes)
        {
            return Ok(None);
        }
        let (mut histogram, mut total_bytes) = (UseHistogram::default(), 0u64);
        let mut walk = Walk::start_walk(self.leader, root, &self.policy.setter).await?;
        while let Some(files) = self.read_next_files(&mut walk).await? {
            for file in files {
                let is_evictable = self.is_evictable(&file);
                if !is_evictable || !cutoffs.is_due(&file.times) {
                    total_bytes = total_bytes.saturating_add(file.bytes);
                    is_evictable.then(|| histogram.add_file(file.times.use_time, file.bytes));
                }
            }
        }
        Ok(histogram.plan_eviction(total_bytes.saturating_sub(max_bytes)))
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

    pub async fn check_root_reachable(&self) -> Result<()> {
        let (top, user) = (self.top_directory, &self.policy.setter);
        let is_reachable = self.leader.find_top_directory(self.root, top, user).await? == top;
        is_reachable.then_some(()).ok_or(Errno::AccessDenied.into())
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
