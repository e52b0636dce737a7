//! `stripefold policy`.

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{ExpiryReport, Policy, PolicyRule, PolicyStatus};
use stripefold_protocol::{Errno, Error, READ_ACCESS};

use super::{CommandContext, MountCommand};

const NO_POLICY_MESSAGE: &str = "it has no policy";

#[derive(Serialize, Deserialize)]
pub struct ShowPolicy;

impl MountCommand for ShowPolicy {
    type Reply = Option<PolicyStatus>;
    const NAME: &'static str = "show-policy";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<Self::Reply> {
        context.check_access(context.directory, READ_ACCESS).await?;
        Ok(context.client.get_trees().get_policy(context.directory).await?)
    }
}

/// Replaces the rules of the same kinds. An empty list removes the policy.
#[derive(Serialize, Deserialize)]
pub struct SetPolicy(pub Vec<PolicyRule>);

impl MountCommand for SetPolicy {
    type Reply = Policy;
    const NAME: &'static str = "set-policy";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<Policy> {
        let CommandContext { client, directory, credentials, .. } = context;
        // The shard checks the directory's committed owner and mode.
        context.commit_tree(*directory).await?;
        client.get_trees().change_policy(*directory, credentials, &self.0).await.map_err(|error| {
            match error {
                Error::Posix(Errno::NotPermitted) => anyhow!(
                    "Operation not permitted: only the directory's owner and root can change its \
                 policy, and only root one that root has set"
                ),
                Error::Posix(Errno::QuotaExceeded) => anyhow!("its shard has too many policies"),
                error => error.into(),
            }
        })
    }
}

/// Counts what a pass would remove after [`SetPolicy`] with the same rules.
#[derive(Serialize, Deserialize)]
pub struct SimulatePolicy(pub Vec<PolicyRule>);

impl MountCommand for SimulatePolicy {
    type Reply = ExpiryReport;
    const NAME: &'static str = "simulate-policy";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<ExpiryReport> {
        let CommandContext { client, directory, credentials, .. } = context;
        let policy = client.get_trees().merge_policy(*directory, credentials, &self.0).await?.value;
        ensure!(!policy.rules.is_empty(), NO_POLICY_MESSAGE);
        run_pass(context, Some(policy)).await
    }
}

#[derive(Serialize, Deserialize)]
pub struct RunPolicy;

impl MountCommand for RunPolicy {
    type Reply = ExpiryReport;
    const NAME: &'static str = "run-policy";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<ExpiryReport> {
        context
            .client
            .get_trees()
            .get_policy(context.directory)
            .await?
            .context(NO_POLICY_MESSAGE)?;
        run_pass(context, None).await
    }
}

async fn run_pass(context: &CommandContext, dry_run: Option<Policy>) -> Result<ExpiryReport> {
    let owner = context.check_access(context.directory, READ_ACCESS).await?.uid;
    ensure!(
        context.credentials.is_owner(owner),
        "Operation not permitted: only the directory's owner and root can start a pass"
    );
    context.commit_tree(context.directory).await?;
    let report_progress = |report: &ExpiryReport| context.report_progress(report.file_count, None);
    let pass = context.client.get_trees().run_policy(context.directory, dry_run, report_progress);
    context.run_until_cancelled(pass).await?.map_err(|error| match error {
        Error::Posix(Errno::Stale | Errno::NoData) => anyhow!("its policy changed during the pass"),
        error => error.into(),
    })
}
