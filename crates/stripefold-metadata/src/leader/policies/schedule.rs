//! Advances the clock of each policy, and runs the passes that are due.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join3;
use stripefold_platform::{Instant, Task};
use stripefold_protocol::metadata::{
    ExpiryCutoffs, ExpiryReport, FileTimes, LOST_READ_EVICTION_DELAY, Policy, PolicyRule,
    PolicyStatus,
};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, InodeId, Result, Timestamp, UserCredentials};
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
/// The limits of the scheduled passes that run at once in a shard, in all and for one setter.
const MAX_PASS_COUNT: usize = 32;
const MAX_USER_PASS_COUNT: usize = 4;
const MAX_LISTED_POLICY_COUNT: usize = 10;

pub struct PolicyState {
    policy_index: u64,
    clock: PolicyClock,
    /// When `clock` was last advanced.
    update_time: Instant,
    earliest_pass_time: Instant,
    last_pass: Option<(Timestamp, Result<ExpiryReport>)>,
    /// When a pass last kept a file because of lost reads, for `ExpireUnused` and for `MaxBytes`.
    delay_time: Option<Instant>,
    eviction_delay_time: Option<Instant>,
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

/// Returns the reason for the suspension of the rules with an age, unless `lag` is zero.
pub(super) fn describe_clock_lag(lag: Duration) -> Option<String> {
    (!lag.is_zero()).then(|| {
        format!(
            "--expire-after and --expire-unused are suspended, because the policy's clock is {} s \
             late after an outage or a jump of the cluster's clocks; if those are right, remove the \
             policy and set it again",
            lag.as_secs()
        )
    })
}

/// How far `time` is behind `cluster_time`.
fn compute_clock_lag(cluster_time: Timestamp, time: Timestamp) -> Duration {
    Duration::from_nanos((cluster_time.0 - time.0).clamp(0, u64::MAX.into()) as u64)
}

impl Leader {
    pub fn read_cluster_time(&self) -> Timestamp {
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
            delay_time: None,
            eviction_delay_time: None,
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

    /// Without the groups of the setters, which can take hundreds of KiB each.
    fn list_policy_records(&self) -> BTreeMap<InodeId, PolicyRecord> {
        let copy_record = |(id, record): (&InodeId, &PolicyRecord)| {
            let setter = UserCredentials { groups: None, ..record.policy.setter };
            let policy = Policy { setter, rules: record.policy.rules.clone() };
            (*id, PolicyRecord { policy, ..*record })
        };
        self.read(|reader| reader.state.policies.get_records().iter().map(copy_record).collect())
    }

    /// Call it for a file with `times` that is due, and stays because of lost reads.
    pub(super) fn record_expiry_delay(
        &self,
        directory: InodeId,
        cutoffs: &ExpiryCutoffs,
        times: &FileTimes,
    ) {
        if let Some(state) = self.policies.states.lock().get_mut(&directory) {
            if Some(times.max_use_time) < cutoffs.max_use_time {
                state.delay_time = Some(self.runtime.now());
            }
            if Some(times.use_time) < cutoffs.use_time {
                state.eviction_delay_time = Some(self.runtime.now());
            }
        }
    }

    fn describe_expiry_delay(&self, directory: InodeId, policy: &Policy) -> Option<String> {
        let (states, now) = (self.policies.states.lock(), self.runtime.now());
        let PolicyState { delay_time, eviction_delay_time, .. } = *states.get(&directory)?;
        let describe_rule = |rule: &_| match *rule {
            PolicyRule::ExpireUnused(age) if now - delay_time? < age => {
                Some("--expire-unused keeps some files for up to twice its age".to_owned())
            }
            PolicyRule::MaxBytes(_) => eviction_delay_time.map(|_| {
                let minutes = LOST_READ_EVICTION_DELAY.as_secs() / 60;
                format!("--max-bytes keeps some files for {minutes} minutes")
            }),
            _ => None,
        };
        let delays = Vec::from_iter(policy.rules.iter().filter_map(describe_rule)).join(" and ");
        (!delays.is_empty()).then(|| {
            format!(
                "{delays}, because a mount or gateway has ended without reporting its last reads"
            )
        })
    }

    pub fn list_suspended_policies(&self) -> Vec<(InodeId, String)> {
        let find_reason = |(directory, record): (InodeId, PolicyRecord)| {
            let PolicyStatus { policy, clock_lag, last_pass } =
                self.describe_policy(directory, record);
            let has_age = policy.rules.iter().any(|rule| {
                matches!(rule, PolicyRule::ExpireAfter(_) | PolicyRule::ExpireUnused(_))
            });
            let reason = match last_pass {
                Some((_, Err(Error::Unavailable(reason)))) => reason,
                _ => (describe_clock_lag(clock_lag).filter(|_| has_age))
                    .or_else(|| self.describe_expiry_delay(directory, &policy))?,
            };
            Some((directory, reason))
        };
        let policies = self.list_policy_records().into_iter().filter_map(find_reason);
        policies.take(MAX_LISTED_POLICY_COUNT).collect()
    }

    pub(super) fn find_policy_record(&self, directory: InodeId) -> Option<PolicyRecord> {
        self.read(|reader| reader.state.policies.get_records().get(&directory).cloned())
    }

    pub(super) fn describe_policy(&self, directory: InodeId, record: PolicyRecord) -> PolicyStatus {
        let cluster_time = self.read_cluster_time();
        self.update_policy_state(directory, &record, |state, time| {
            let (policy, last_pass) = (record.policy.clone(), state.last_pass.clone());
            PolicyStatus { policy, clock_lag: compute_clock_lag(cluster_time, time), last_pass }
        })
    }

    pub async fn enforce_policies(self: Arc<Self>) {
        join3(self.record_policy_clocks(), self.maintain_use_gap(), self.run_due_passes()).await;
    }

    async fn maintain_use_gap(self: &Arc<Self>) {
        loop {
            // A pass repeats it, and reports its error.
            drop(self.update_use_gap().await);
            self.runtime.sleep(CHECK_INTERVAL.get_value()).await;
        }
    }

    async fn record_policy_clocks(self: &Arc<Self>) {
        let mut worker = self.create_worker("record the policies' clocks of shard");
        loop {
            self.runtime.sleep(CLOCK_RECORD_INTERVAL).await;
            let records = self.list_policy_records().into_iter().collect();
            worker.record_result(self.log_policy_clocks(records).await);
        }
    }

    pub(super) async fn log_policy_clocks(
        self: &Arc<Self>,
        records: Vec<(InodeId, PolicyRecord)>,
    ) -> Result<()> {
        let mut clocks = Vec::from_iter(records.iter().map(|(id, record)| {
            self.update_policy_state(*id, record, |state, _| (*id, state.policy_index, state.clock))
        }));
        // Each entry takes at least one clock.
        for _ in 0..clocks.len() {
            self.propose(Command::RecordPolicyClocks(clocks.clone())).await?;
            self.read(|reader| {
                clocks.retain(|(id, index, clock)| {
                    let record = reader.state.policies.find_record(*id, *index);
                    record.is_some_and(|record| record.clock != *clock)
                })
            });
            if clocks.is_empty() {
                break;
            }
        }
        Ok(())
    }

    async fn run_due_passes(self: &Arc<Self>) {
        // Each with its setter's uid.
        let mut passes = BTreeMap::<InodeId, (u32, Task<()>)>::new();
        loop {
            self.runtime.sleep(CHECK_INTERVAL.get_value()).await;
            passes.retain(|_, (_, task)| task.now_or_never().is_none());
            let mut due_policies = self.list_due_policies();
            due_policies.retain(|(_, id, _)| !passes.contains_key(id));
            while passes.len() < MAX_PASS_COUNT && self.check_repaired().is_ok() {
                let count_passes = |uid| passes.values().filter(|(other, _)| *other == uid).count();
                // The setter with the fewest running passes goes first, and then the longest wait.
                let ranks = due_policies
                    .iter()
                    .enumerate()
                    .map(|(index, (pass_time, _, uid))| (count_passes(*uid), *pass_time, index));
                let Some((..MAX_USER_PASS_COUNT, _, index)) = ranks.min() else { break };
                let (_, directory, uid) = due_policies.remove(index);
                let task = self.runtime.spawn_scoped(self.clone().run_scheduled_pass(directory));
                passes.insert(directory, (uid, task));
            }
        }
    }

    /// Each with the time of its last pass before it, and its setter's uid after it.
    fn list_due_policies(&self) -> Vec<(Option<Timestamp>, InodeId, u32)> {
        let records = self.list_policy_records();
        self.policies.states.lock().retain(|id, state| {
            records.contains_key(id) || Arc::strong_count(&state.pass_lock) > 1
        });
        let find_due_policy = |(&directory, record): (&InodeId, &PolicyRecord)| {
            self.update_policy_state(directory, record, |state, _| {
                let PolicyClock { time, pass_time } = state.clock;
                let interval = compute_pass_interval(&record.policy)?;
                let is_due = pass_time.is_none_or(|last| last.saturating_add(interval) <= time)
                    && state.earliest_pass_time <= self.runtime.now()
                    && state.pass_lock.try_lock().is_ok();
                is_due.then_some((pass_time, directory, record.policy.setter.uid))
            })
        };
        records.iter().filter_map(find_due_policy).collect()
    }

    async fn run_scheduled_pass(self: Arc<Self>, directory: InodeId) {
        if let Err(error) = self.run_policy(directory, Arc::default(), false).await
            // The policy or its directory is gone.
            && !matches!(error.to_errno(), Errno::NoData | Errno::Stale | Errno::NotFound)
        {
            tracing::warn!(%directory, %error, "cannot enforce a policy");
            metrics::counter!("stripefold_metadata_expiry_failures_total").increment(1);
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
        let cluster_time = self.read_cluster_time();
        let time = self.update_policy_state(directory, &record, |_, time| time);
        let pass = Pass {
            leader: self,
            root: directory,
            top_directory: record.top_directory,
            policy: &record.policy,
            policy_index: Some(record.index),
            is_requested,
            clock_lag: compute_clock_lag(cluster_time, time),
            report: &report,
            work_time: Default::default(),
        };
        let start_time = self.runtime.now();
        let result = pass.run_pass(time).await;
        let idle_time = (*pass.work_time.lock() * IDLE_FACTOR).min(MAX_PASS_INTERVAL);
        self.update_policy_state(directory, &record, |state, _| {
            if state.policy_index == record.index {
                state.clock.pass_time = Some(state.clock.time);
                state.eviction_delay_time.take_if(|time| *time < start_time);
                state.earliest_pass_time = self.runtime.now() + idle_time;
                let result = result.clone().map(|()| report.lock().clone());
                state.last_pass = Some((self.read_cluster_time(), result));
            }
        });
        result
    }
}
