//! Advances the clock of each policy, and runs the passes that are due, one at a time.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{ExpiryReport, Policy, PolicyRule, PolicyStatus};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, InodeId, Result, Timestamp};
use stripefold_shard::{Command, PolicyClock, PolicyRecord};

use super::pass::{Pass, SharedReport};
use crate::leader::Leader;

const CHECK_INTERVAL: Tunable = Tunable::from_millis(500);
const CLOCK_RECORD_INTERVAL: Duration = Duration::from_secs(60);
/// A policy's clock runs faster than the leader's monotonic clock by at most this fraction.
const CATCH_UP_DIVISOR: u32 = 8;
/// Ages count from up to this long after a policy's clock, so that a failover delays no expiry.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(600);
const PASSES_PER_AGE: u32 = 10;
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(2);
const MAX_PASS_INTERVAL: Duration = Duration::from_hours(1);
const SIZE_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// After a pass, the next one waits this many times its `work_time`, up to `MAX_PASS_INTERVAL`.
const IDLE_FACTOR: u32 = 8;

pub struct PolicyState {
    policy_index: u64,
    clock: PolicyClock,
    /// When `clock` was last advanced.
    update_time: Instant,
    earliest_pass_time: Instant,
    last_pass: Option<(Timestamp, Result<ExpiryReport>)>,
    /// Two concurrent passes would each remove the excess over `MaxBytes`.
    pass_lock: Arc<tokio::sync::Mutex<()>>,
}

fn compute_pass_interval(policy: &Policy) -> Option<Duration> {
    let intervals = policy.rules.iter().filter_map(|rule| match rule {
        PolicyRule::ExpireAfter(age) | PolicyRule::ExpireUnused(age) => Some(*age / PASSES_PER_AGE),
        PolicyRule::MaxBytes(_) => Some(SIZE_CHECK_INTERVAL),
        PolicyRule::OwnChildren => None,
    });
    Some(intervals.min()?.clamp(MIN_PASS_INTERVAL, MAX_PASS_INTERVAL))
}

impl Leader {
    pub(super) fn read_cluster_time(&self) -> Timestamp {
        self.node.clock.choose_time_after(Timestamp::default())
    }

    /// Advances the policy's clock first. Its second argument is the time from which ages count.
    fn update_policy_state<T>(
        &self,
        directory: InodeId,
        record: &PolicyRecord,
        update: impl FnOnce(&mut PolicyState, Timestamp) -> T,
    ) -> T {
        let (mut states, now) = (self.policies.states.lock(), self.runtime.now());
        let create_state = |pass_lock| PolicyState {
            policy_index: record.index,
            clock: record.clock,
            update_time: now,
            earliest_pass_time: now,
            last_pass: None,
            pass_lock,
        };
        let state = states.entry(directory).or_insert_with(|| create_state(Arc::default()));
        if state.policy_index < record.index {
            *state = create_state(state.pass_lock.clone());
        }
        let (elapsed, cluster_time) = (now - state.update_time, self.read_cluster_time());
        // It follows a jump back, because files that are written then would later look old.
        let max_time = state.clock.time.saturating_add(elapsed + elapsed / CATCH_UP_DIVISOR);
        (state.clock.time, state.update_time) = (cluster_time.min(max_time), now);
        state.clock.pass_time = state.clock.pass_time.min(Some(state.clock.time));
        let time = cluster_time.min(state.clock.time.saturating_add(CLOCK_TOLERANCE));
        update(state, time)
    }

    fn find_policy_record(&self, directory: InodeId) -> Option<PolicyRecord> {
        self.read(|reader| reader.state.policies.get_records().get(&directory).cloned())
    }

    pub(super) fn describe_policy(&self, directory: InodeId, record: PolicyRecord) -> PolicyStatus {
        let cluster_time = self.read_cluster_time();
        self.update_policy_state(directory, &record, |state, time| {
            let lag = (cluster_time.0 - time.0).clamp(0, u64::MAX.into()) as u64;
            let (policy, last_pass) = (record.policy.clone(), state.last_pass.clone());
            PolicyStatus { policy, clock_lag: Duration::from_nanos(lag), last_pass }
        })
    }

    pub async fn enforce_policies(self: Arc<Self>) {
        join(self.record_policy_clocks(), self.run_due_passes()).await;
    }

    async fn record_policy_clocks(self: &Arc<Self>) {
        let mut worker = self.create_worker("record the policies' clocks of shard");
        loop {
            self.runtime.sleep(CLOCK_RECORD_INTERVAL).await;
            let records = self.read(|reader| reader.state.policies.get_records().clone());
            let clocks = Vec::from_iter(records.iter().map(|(&id, record)| {
                self.update_policy_state(id, record, |state, _| {
                    (id, state.policy_index, state.clock)
                })
            }));
            if !clocks.is_empty() {
                worker.record_result(self.propose(Command::RecordPolicyClocks(clocks)).await);
            }
        }
    }

    async fn run_due_passes(self: &Arc<Self>) {
        loop {
            self.runtime.sleep(CHECK_INTERVAL.get_value()).await;
            let records = self.read(|reader| reader.state.policies.get_records().clone());
            self.policies.states.lock().retain(|id, state| {
                records.contains_key(id) || Arc::strong_count(&state.pass_lock) > 1
            });
            for (directory, record) in records {
                let is_due = |state: &mut PolicyState, _| {
                    let PolicyClock { time, pass_time } = state.clock;
                    compute_pass_interval(&record.policy).is_some_and(|interval| {
                        pass_time.is_none_or(|last| last.saturating_add(interval) <= time)
                    }) && state.earliest_pass_time <= self.runtime.now()
                        && state.pass_lock.try_lock().is_ok()
                };
                if self.update_policy_state(directory, &record, is_due)
                    && self.check_repaired().is_ok()
                    && let Err(error) = self.run_policy(directory, Arc::default(), false).await
                    // The policy or its directory is gone.
                    && !matches!(error.to_errno(), Errno::NoData | Errno::Stale | Errno::NotFound)
                {
                    tracing::warn!(%directory, %error, "cannot enforce a policy");
                    metrics::counter!("stripefold_metadata_expiry_failures_total").increment(1);
                }
            }
        }
    }

    /// Runs one pass. Fails with `NoData` without a policy, and with `Stale` if it changes meanwhile.
    pub(super) async fn run_policy(
        self: &Arc<Self>,
        directory: InodeId,
        report: SharedReport,
        is_requested: bool,
    ) -> Result<()> {
        self.confirm_leadership().await?;
        let record = self.find_policy_record(directory).ok_or(Errno::NoData)?;
        let lock = self.update_policy_state(directory, &record, |state, _| state.pass_lock.clone());
        let _guard = lock.lock().await;
        let record = self.find_policy_record(directory).ok_or(Errno::NoData)?;
        let time = self.update_policy_state(directory, &record, |_, time| time);
        let pass = Pass {
            leader: self,
            root: directory,
            top_directory: record.top_directory,
            policy: &record.policy,
            policy_index: Some(record.index),
            is_requested,
            report: &report,
            work_time: Default::default(),
        };
        let result = pass.run_pass(time).await;
        let idle_time = (*pass.work_time.lock() * IDLE_FACTOR).min(MAX_PASS_INTERVAL);
        self.update_policy_state(directory, &record, |state, _| {
            if state.policy_index == record.index {
                state.clock.pass_time = Some(state.clock.time);
                state.earliest_pass_time = self.runtime.now() + idle_time;
                let result = result.clone().map(|()| report.lock().clone());
                state.last_pass = Some((self.read_cluster_time(), result));
            }
        });
        result
    }
}
