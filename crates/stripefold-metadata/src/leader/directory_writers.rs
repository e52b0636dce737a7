//! Which caches are changing a directory at this moment.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{GetPartitionReport, PartitionReport, Versioned};
use stripefold_protocol::timing::SHARD_HOT_PERIOD;
use stripefold_protocol::{CacheId, InodeId, Result};

use super::Leader;

const MAX_CHANGE_COUNT: usize = 32;
/// Keeps one batch of logged operations from displacing the changes of all other caches.
const MAX_CHANGES_PER_ENTRY: usize = 4;

/// The latest changes of each directory, oldest first.
#[derive(Default)]
pub struct DirectoryWriters(FxHashMap<InodeId, VecDeque<(Instant, CacheId)>>);

impl DirectoryWriters {
    pub fn record_changes(&mut self, now: Instant, changes: &[(InodeId, CacheId)]) {
        let runs = changes.chunk_by(PartialEq::eq);
        for &(directory, cache) in runs.flat_map(|run| run.iter().take(MAX_CHANGES_PER_ENTRY)) {
            let history = self.0.entry(directory).or_default();
            if history.len() == MAX_CHANGE_COUNT {
                history.pop_front();
            }
            history.push_back((now, cache));
        }
    }

    fn list_recent_writers(&self, now: Instant, directory: InodeId) -> Vec<CacheId> {
        let changes = self.0.get(&directory).into_iter().flatten();
        changes
            .filter(|(time, _)| now - *time < SHARD_HOT_PERIOD)
            .map(|(_, cache)| *cache)
            .collect()
    }

    pub fn remove_idle_directories(&mut self, now: Instant) {
        self.0.retain(|_, history| {
            history.back().is_some_and(|(time, _)| now - *time < SHARD_HOT_PERIOD)
        });
    }
}

impl Leader {
    pub async fn report_partition(
        self: Arc<Self>,
        GetPartitionReport { directory, cache, .. }: GetPartitionReport,
    ) -> Result<Versioned<PartitionReport>> {
        let leader = self.clone();
        self.query(move |reader| {
            leader.check_no_logged_times(reader, directory, cache)?;
            let recent_writers = leader
                .directory_writers
                .lock()
                .list_recent_writers(leader.runtime.now(), directory);
            let is_home = directory.get_shard() == leader.shard;
            Ok(PartitionReport {
                inode: if is_home { reader.read_inode(directory)? } else { None },
                attributes: reader.read_partition_attributes(directory)?,
                recent_writers,
            })
        })
        .await
    }
}
