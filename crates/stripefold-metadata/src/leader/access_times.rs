//! Group commit of access times: many readers of a file cause one write.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use stripefold_protocol::metadata::FileAccess;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, InodeId, Result, Timestamp};
use tokio::sync::OnceCell;

use super::Leader;
use crate::state::{Command, Reader, collect_reads};

const GROUP_DELAY: Tunable = Tunable::from_millis(500);
const MAX_GROUP_LENGTH: usize = 65_536;
/// Keeps a log entry short enough not to delay mutations.
const ACCESSES_PER_ENTRY: usize = 256;

#[derive(Default)]
pub struct AccessGroup {
    /// By inode and previous atime.
    accesses: Mutex<BTreeMap<(InodeId, Timestamp), FileAccess>>,
    result: OnceCell<Result<()>>,
}

impl Leader {
    pub async fn record_accesses(self: &Arc<Self>, accesses: Vec<FileAccess>) -> Result<()> {
        if self.disks.is_full() {
            return Ok(());
        }
        let group = {
            let group = self.access_group.lock();
            let mut grouped_accesses = group.accesses.lock();
            if grouped_accesses.len() >= MAX_GROUP_LENGTH {
                return Err(Error::Busy);
            }
            grouped_accesses.extend(
                accesses.into_iter().map(|access| ((access.inode, access.previous_atime), access)),
            );
            Arc::clone(&group)
        };
        group.result.get_or_init(|| self.commit_access_group(&group)).await.clone()
    }

    /// If its request is cancelled, another request of `group` calls it again.
    async fn commit_access_group(self: &Arc<Self>, group: &Arc<AccessGroup>) -> Result<()> {
        self.runtime.sleep(GROUP_DELAY.get_value()).await;
        *self.access_group.lock() = Arc::default();
        let accesses: Vec<_> = group.accesses.lock().values().copied().collect();
        for chunk in accesses.chunks(ACCESSES_PER_ENTRY) {
            let chunk = chunk.to_vec();
            let filter_accesses = move |reader: Reader<'_>| {
                collect_reads(
                    chunk
                        .iter()
                        .map(|access| Ok(reader.is_access_effective(access)?.then_some(*access))),
                )
            };
            let effective: Vec<_> =
                self.query_in_pool(filter_accesses).await?.value.into_iter().flatten().collect();
            if !effective.is_empty() {
                self.propose(Command::RecordAccesses(effective)).await?;
            }
        }
        Ok(())
    }
}
