//! Saves the changes below one directory, for the operations that read only committed state.

use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, stream};
use stripefold_protocol::{Error, InodeId, Result};
use tokio::sync::Semaphore;

use super::Trees;
use crate::WriteWatch;

/// Each write-back of a file needs a thread.
const MAX_CONCURRENT_WRITE_BACKS: usize = 32;

impl Trees<'_> {
    /// Runs `write_back_mappings` for each file that can have dirty pages, also after a failure.
    pub async fn write_back_files<F: Future<Output = Result<()>>>(
        self,
        write_back_mappings: impl Fn(InodeId) -> F,
    ) -> Result<()> {
        let write_backs =
            stream::iter(self.client.0.open_files.list_mapped_files()).map(write_back_mappings);
        let results = write_backs.buffer_unordered(MAX_CONCURRENT_WRITE_BACKS);
        results.fold(Ok(()), |first, next| async { first.and(next) }).await
    }

    /// `first_loss` continues the watch of a previous process.
    pub fn watch_writes(self, root: InodeId, first_loss: Option<Error>) -> Arc<WriteWatch> {
        self.client.0.files.watch_writes(root, first_loss)
    }

    /// Commits this client's changes in the tree of `watch`, and fails if any is delayed or has been
    /// lost since its start. `write_back_mappings` makes the kernel send a file's dirty pages.
    pub async fn commit_tree<F: Future<Output = Result<()>>>(
        self,
        watch: &WriteWatch,
        write_back_mappings: impl Fn(InodeId) -> F,
    ) -> Result<()> {
        let mut inodes = self.client.0.files.list_dirty_inodes();
        inodes.extend(self.client.0.open_files.list_mapped_files());
        inodes.sort_unstable();
        inodes.dedup();
        let write_back_mappings = &write_back_mappings;
        let permits = &Semaphore::new(MAX_CONCURRENT_WRITE_BACKS);
        let commit_file = |inode| async move {
            let ancestors = self.client.0.metadata.list_file_ancestors(inode).await;
            if ancestors.map_or(true, |ids| ids.contains(&watch.root)) {
                let permit = permits.acquire().await;
                write_back_mappings(inode).await?;
                drop(permit);
                // The watch reports a failure unless the change's caller still waits for it.
                drop(self.client.0.files.commit(inode).await);
                return self.client.0.files.find_delay_cause(inode).map_or(Ok(()), Err);
            }
            Ok(())
        };
        join_all(inodes.into_iter().map(commit_file)).await.into_iter().collect::<Result<()>>()?;
        self.client.0.metadata.log.sync_logs().await?;
        self.client.0.metadata.sessions.check_not_fenced()?;
        watch.check_no_loss().await
    }
}
