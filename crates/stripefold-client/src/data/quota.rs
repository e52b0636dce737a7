//! Charges the growth of an open file to its quotas.

use std::sync::Arc;
use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::Result;
use stripefold_protocol::usage::Usage;

use super::file::File;
use crate::quota::{QuotaCharge, QuotaList};

/// An open file notices a new quota or a move after this time.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// After this time a refresh gives way to the previous list, since an ancestor's shard can be down.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);
const FIRST_READ_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct FileQuotas {
    list: QuotaList,
    refresh_time: Instant,
}

impl File {
    /// Charges what a write of `length` bytes can add. An `offset` of `None` is the end of the file.
    pub async fn charge_quotas(
        self: &Arc<Self>,
        offset: Option<u64>,
        length: u64,
    ) -> Result<QuotaCharge> {
        let quotas = self.list_quotas().await?;
        if quotas.is_empty() {
            return Ok(QuotaCharge::default());
        }
        let inode = self.get_overlaid_inode().0;
        let overlap = inode.size.saturating_sub(offset.unwrap_or(u64::MAX)).min(length);
        let overwritten_bytes =
            overlap.saturating_sub(inode.size.saturating_sub(inode.allocated_bytes));
        let (context, growth) = (&self.context, Usage::from_bytes(length - overwritten_bytes));
        context.metadata.charge_quotas(&quotas, growth, || context.seal_open_batches()).await
    }

    async fn list_quotas(&self) -> Result<QuotaList> {
        let (runtime, now) = (&self.context.runtime, self.context.runtime.now());
        let (inode, previous_list) = {
            let state = self.state.lock();
            match &state.quotas {
                Some(quotas) if now < quotas.refresh_time => return Ok(quotas.list.clone()),
                quotas => (state.inode.clone(), quotas.as_ref().map(|quotas| quotas.list.clone())),
            }
        };
        let refresh = Box::pin(self.context.metadata.list_inode_quotas(&inode));
        let timeout = if previous_list.is_some() { REFRESH_TIMEOUT } else { FIRST_READ_TIMEOUT };
        let list = runtime.run_until(now + timeout, refresh).await.ok().and_then(Result::ok);
        let list = list.or(previous_list).unwrap_or_default();
        let refresh_time = runtime.now() + REFRESH_INTERVAL;
        self.state.lock().quotas = Some(FileQuotas { list: list.clone(), refresh_time });
        Ok(list)
    }
}
