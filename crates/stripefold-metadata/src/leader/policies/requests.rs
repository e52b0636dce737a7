//! Answers the requests about policies.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{
    ChangePolicy, ExpiryReport, InodeDescription, LeaseKey, Policy, PolicyStatus, RunPolicy,
    Versioned,
};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{CacheId, Error, InodeId, Peer, Result, Scope};
use stripefold_shard::{Command, Reader};

use super::pass::{Pass, SharedReport};
use crate::leader::{Leader, RETRY_DELAY};

const MAX_REQUESTED_PASS_COUNT: usize = 16;
/// How long a request waits before its sender has to repeat it.
const POLL_TIMEOUT: Tunable = Tunable::from_secs(1);
/// A requested pass that is not polled for this long is dropped.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct RequestedPass {
    directory: InodeId,
    report: SharedReport,
    /// Dropping it cancels the pass.
    result: Shared<BoxFuture<'static, Result<()>>>,
    poll_time: Instant,
}

impl Leader {
    pub async fn get_policy(
        self: &Arc<Self>,
        directory: InodeId,
    ) -> Result<Versioned<Option<PolicyStatus>>> {
        let Versioned { index, value } = self
            .query(move |reader| Ok(reader.state.policies.get_records().get(&directory).cloned()))
            .await?;
        Ok(Versioned { index, value: value.map(|record| self.describe_policy(directory, record)) })
    }

    pub async fn change_policy(
        self: &Arc<Self>,
        peer: Peer,
        request: ChangePolicy,
    ) -> Result<Versioned<()>> {
        let ChangePolicy { directory, ref policy, .. } = request;
        if policy.has_expiry_rules() {
            self.check_path(directory, peer.scope.root, &policy.setter).await?;
        }
        if let Some(record) = self.find_policy_record(directory) {
            // That release adds the previous rules to those of the command without a check.
            if peer.is_previous_release {
                let is_inherited = |rule: &_| policy.rules.contains(rule);
                record.policy.check_setter_change(policy.setter.uid, is_inherited)?;
            }
            // The new record continues this clock.
            self.log_policy_clocks(vec![(directory, record)]).await?;
        }
        self.start_use_tracking().await?;
        let command = Command::ChangePolicy(request.into(), peer.scope.root, peer.certificate_id);
        let index = self.propose(command).await?.index;
        self.wait_for_revocations(&[LeaseKey::Attributes(directory)], CacheId::default()).await?;
        while self.read(|reader| reader.state.has_expiry_batch(directory, index)) {
            self.run_while_leading(self.runtime.sleep(RETRY_DELAY.get_value())).await?;
        }
        self.query(|_| Ok(())).await
    }

    pub async fn poll_requested_pass(
        self: &Arc<Self>,
        scope: Scope,
        request: RunPolicy,
    ) -> Result<Versioned<(ExpiryReport, bool)>> {
        let (id, index) = (request.id, self.query(|_| Ok(())).await?.index);
        let pass = {
            let mut passes = self.policies.requested_passes.lock();
            let running_count = passes.values().filter(|pass| pass.result.peek().is_none()).count();
            if running_count >= MAX_REQUESTED_PASS_COUNT && !passes.contains_key(&id) {
                return Err(Error::Busy);
            }
            let pass = passes.entry(id).or_insert_with(|| self.start_pass(scope, request));
            pass.poll_time = self.runtime.now();
            pass.clone()
        };
        let waiting = self.runtime.run_with_timeout(POLL_TIMEOUT.get_value(), pass.result);
        let result = self.run_while_leading(waiting).await?.ok();
        if !self.is_current() {
            return Err(self.create_not_leader_error());
        }
        // The sender would repeat its request after a transient error, and get the same one.
        let has_ended = result.transpose().map_err(|error| match error.is_transient() {
            true => Error::Unavailable(error.to_string()),
            false => error,
        })?;
        Ok(Versioned { index, value: (pass.report.lock().clone(), has_ended.is_some()) })
    }

    fn start_pass(
        self: &Arc<Self>,
        scope: Scope,
        RunPolicy { directory, id, dry_run }: RunPolicy,
    ) -> RequestedPass {
        let (leader, report) = (self.clone(), SharedReport::default());
        let task_report = report.clone();
        let task = self.runtime.spawn_scoped(async move {
            let pass = async {
                match dry_run {
                    Some(policy) => {
                        leader.simulate_pass(directory, scope, policy, task_report).await
                    }
                    None => leader.run_policy(directory, task_report, true).await,
                }
            };
            leader.run_while_leading(pass).await?
        });
        let leader = self.clone();
        self.runtime.spawn(async move {
            drop(leader.run_while_leading(leader.wait_until_abandoned(id)).await);
            leader.policies.requested_passes.lock().remove(&id);
        });
        let (result, poll_time) = (task.boxed().shared(), self.runtime.now());
        RequestedPass { directory, report, result, poll_time }
    }

    /// True while a user waits for a pass over `directory`, which can itself wait for a scheduled one.
    pub(super) fn has_requested_pass(&self, directory: InodeId) -> bool {
        let passes = self.policies.requested_passes.lock();
        passes.values().any(|pass| pass.directory == directory && pass.result.peek().is_none())
    }

    async fn wait_until_abandoned(&self, id: u64) {
        let find_deadline = || {
            let poll_time = self.policies.requested_passes.lock().get(&id)?.poll_time;
            Some(poll_time + ABANDONMENT_TIMEOUT).filter(|time| *time > self.runtime.now())
        };
        while let Some(deadline) = find_deadline() {
            self.runtime.sleep_until(deadline).await;
        }
    }

    async fn simulate_pass(
        self: &Arc<Self>,
        root: InodeId,
        scope: Scope,
        policy: Policy,
        report: SharedReport,
    ) -> Result<()> {
        policy.validate_rules()?;
        let pass = Pass {
            leader: self,
            root,
            top_directory: scope.root,
            policy: &policy,
            policy_index: None,
            is_requested: true,
            clock_lag: Duration::ZERO,
            report: &report,
            work_time: Default::default(),
        };
        pass.run_pass(self.read_cluster_time()).await
    }

    /// Also records the time of each clone that a pass meets for the first time.
    pub async fn describe_inodes(
        self: &Arc<Self>,
        inodes: Vec<InodeId>,
    ) -> Result<Vec<InodeDescription>> {
        self.check_repaired()?;
        // Both walks of an eviction must see the same time for the files of a clone.
        loop {
            let inodes = inodes.clone();
            let describe_inodes = move |reader: Reader<'_>| reader.describe_inodes(&inodes);
            let (descriptions, attachments) = self.query_in_pool(describe_inodes).await?.value;
            if attachments.is_empty() {
                return Ok(descriptions);
            }
            self.propose(Command::RecordCloneTimes(attachments)).await?;
        }
    }
}
