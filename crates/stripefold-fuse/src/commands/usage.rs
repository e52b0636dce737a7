//! `tree usage` and `quota`.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use stripefold_client::UsageReport;
use stripefold_protocol::usage::{QuotaUsage, Usage};
use stripefold_protocol::{Capability, READ_ACCESS};

use super::{CommandContext, MountCommand};

const MAX_ENTRY_COUNT: usize = 10_000;

/// Replies with the usage and the quota of the directory.
#[derive(Serialize, Deserialize)]
pub struct ReportUsage {
    pub max_entry_count: usize,
}

impl MountCommand for ReportUsage {
    type Reply = (UsageReport, Usage);
    const NAME: &'static str = "report-usage";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<Self::Reply> {
        let (directory, count) = (context.directory, self.max_entry_count);
        ensure!(count <= MAX_ENTRY_COUNT, "{count} children exceed the limit of {MAX_ENTRY_COUNT}");
        let quota = context.check_access(directory, READ_ACCESS).await?.get_quota();
        let report =
            context.client.get_trees().report_usage(directory, &context.credentials, count);
        Ok((context.run_until_cancelled(report).await??, quota))
    }
}

/// The total includes directories that the caller cannot list, so it is 0 unless `df` shows it too.
#[derive(Serialize, Deserialize)]
pub struct ReportQuotaUsage;

impl MountCommand for ReportQuotaUsage {
    type Reply = QuotaUsage;
    const NAME: &'static str = "report-quota-usage";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<QuotaUsage> {
        let quota = context.check_access(context.directory, READ_ACCESS).await?.get_quota();
        let usage = context.client.get_quota_usage(context.directory).await?;
        let total = usage
            .total
            .combine_fields(quota, |amount, limit| if limit == u64::MAX { 0 } else { amount });
        Ok(QuotaUsage { total, ..usage })
    }
}

/// `None` keeps a limit, and `u64::MAX` removes it.
#[derive(Serialize, Deserialize)]
pub struct SetQuota {
    pub bytes: Option<u64>,
    pub inode_count: Option<u64>,
}

impl MountCommand for SetQuota {
    type Reply = ();
    const NAME: &'static str = "set-quota";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        ensure!(
            context.credentials.has_capability(Capability::SysAdmin),
            "only root (CAP_SYS_ADMIN) can change a quota"
        );
        let previous = context.check_access(context.directory, READ_ACCESS).await?.get_quota();
        let limit = Usage {
            bytes: self.bytes.unwrap_or(previous.bytes),
            inode_count: self.inode_count.unwrap_or(previous.inode_count),
        };
        Ok(context.client.set_quota(context.directory, limit).await?)
    }
}
