//! Group commit of access times: many readers of a file cause one write.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use stripefold_platform::Runtime;
use stripefold_protocol::image::is_image_id;
use stripefold_protocol::metadata::{FileAccess, RecordUses};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, InodeId, Result, Timestamp};
use stripefold_shard::{Command, Prefetch, Reader, UseChange, collect_reads};
use tokio::sync::OnceCell;

use crate::leader::Leader;

const GROUP_DELAY: Tunable = Tunable::from_millis(500);
const MAX_GROUP_LENGTH: usize = 65_536;
/// Keeps a log entry short enough not to delay mutations.
const ACCESSES_PER_ENTRY: usize = 256;

/// The group that new accesses join.
#[derive(Default)]
pub struct AccessQueue(Mutex<Arc<AccessGroup>>);

#[derive(Default)]
struct AccessGroup {
    /// By inode and previous atime.
    accesses: Mutex<BTreeMap<(InodeId, Timestamp), FileAccess>>,
    result: OnceCell<Result<()>>,
}

impl AccessQueue {
    /// One request of the group calls `commit`. If that is cancelled, another one calls it again.
    pub async fn commit_in_group<F: Future<Output = Result<()>>>(
        &self,
        runtime: &Runtime,
        accesses: Vec<FileAccess>,
        commit: impl FnOnce(Vec<FileAccess>) -> F,
    ) -> Result<()> {
        let group = {
            let group = self.0.lock();
            let mut grouped_accesses = group.accesses.lock();
            if grouped_accesses.len() >= MAX_GROUP_LENGTH {
                return Err(Error::Busy);
            }
            grouped_accesses.extend(
                accesses.into_iter().map(|access| ((access.inode, access.previous_atime), access)),
            );
            Arc::clone(&group)
        };
        let commit_group = || async {
            runtime.sleep(GROUP_DELAY.get_value()).await;
            *self.0.lock() = Arc::default();
            let accesses = group.accesses.lock().values().copied().collect();
            commit(accesses).await
        };
        group.result.get_or_init(commit_group).await.clone()
    }
}

impl Leader {
    pub async fn record_accesses(self: &Arc<Self>, accesses: Vec<FileAccess>) -> Result<()> {
        let commit = |accesses| self.commit_accesses(accesses, true);
        self.reads.access_queue.commit_in_group(&self.runtime, accesses, commit).await
    }

    pub async fn record_uses(self: &Arc<Self>, request: RecordUses) -> Result<()> {
        let time = self.read_cluster_time();
        let accesses = request.inodes.iter().map(|id| FileAccess::from_use(*id, time)).collect();
        match request.should_store_files {
            true => self.record_accesses(accesses).await,
            false => self.commit_accesses(accesses, false).await,
        }
    }

    async fn materialize_accessed_files(self: &Arc<Self>, accesses: &[FileAccess]) -> Result<()> {
        let mut ids = Vec::from_iter(accesses.iter().map(|access| access.inode));
        ids.retain(|id| is_image_id(*id));
        if !ids.is_empty() {
            let list_items = move |reader: Reader<'_>| {
                let find_item = |id: &InodeId| {
                    let run = reader.find_run_by_id(*id)?;
                    let is_removed = run.map(|run| reader.is_removed(run.directory)).transpose()?;
                    Ok((is_removed == Some(false)).then_some(Prefetch::Inode(*id)))
                };
                collect_reads(ids.iter().map(find_item))
            };
            let items = self.query_in_pool(list_items).await?.value;
            self.materialize_items(items.into_iter().flatten().collect()).await;
        }
        Ok(())
    }

    /// Also on full disks, because expiry relies on the accesses. Each adds at most one short record.
    async fn commit_accesses(
        self: &Arc<Self>,
        accesses: Vec<FileAccess>,
        should_store_files: bool,
    ) -> Result<()> {
        // The client can have the cluster map with that feature first.
        if !accesses.iter().all(FileAccess::can_change_atime) {
            self.start_use_tracking().await?.ok_or(Error::Busy)?;
        }
        let mut attachments = BTreeSet::new();
        for chunk in accesses.chunks(ACCESSES_PER_ENTRY) {
            let chunk = chunk.to_vec();
            if should_store_files && !self.node.disks.is_full() {
                self.materialize_accessed_files(&chunk).await?;
            }
            let filter_accesses = move |reader: Reader<'_>| {
                collect_reads(chunk.iter().map(|access| {
                    let effective = reader.is_access_effective(access)?.then_some(*access);
                    Ok((effective, reader.find_unstored_attachment(access.inode)?))
                }))
            };
            let results = self.query_in_pool(filter_accesses).await?.value;
            attachments.extend(results.iter().filter_map(|(_, attachment)| *attachment));
            let effective = Vec::from_iter(results.iter().filter_map(|(access, _)| *access));
            if !effective.is_empty() {
                self.propose(Command::RecordAccesses(effective)).await?;
            }
        }
        if !attachments.is_empty() {
            let change = UseChange::RecordCloneUses(attachments.into_iter().collect());
            self.propose(Command::ChangeUses(change)).await?;
        }
        Ok(())
    }
}
