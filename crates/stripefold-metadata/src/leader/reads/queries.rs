//! Linearizable reads, which wait for locked entries and for records that are still in an image.

use std::sync::Arc;

use stripefold_protocol::image::is_image_id;
use stripefold_protocol::metadata::Versioned;
use stripefold_protocol::{Error, InodeId, Result};
use stripefold_shard::{LazyItem, Reader};

use super::cold_reads::ReadState;
use crate::leader::{LOCKED_ENTRY_TIMEOUT, Leader};

impl Leader {
    /// A linearizable read of a few keys.
    pub async fn query<T: Send + 'static>(
        self: &Arc<Self>,
        read_state: impl Fn(Reader<'_>) -> Result<T> + Send + Sync + 'static,
    ) -> Result<Versioned<T>> {
        self.commits.record_query();
        self.query_in_background(read_state).await
    }

    /// Like [`Self::query`], for a read that early replies may delay.
    pub async fn query_in_background<T: Send + 'static>(
        self: &Arc<Self>,
        read_state: impl Fn(Reader<'_>) -> Result<T> + Send + Sync + 'static,
    ) -> Result<Versioned<T>> {
        self.retry_query(Arc::new(read_state), false).await
    }

    /// A linearizable read of many keys, which takes too long for an async task.
    pub async fn query_in_pool<T: Send + 'static>(
        self: &Arc<Self>,
        read_state: impl Fn(Reader<'_>) -> Result<T> + Send + Sync + 'static,
    ) -> Result<Versioned<T>> {
        self.commits.record_query();
        self.retry_query(Arc::new(read_state), true).await
    }

    pub async fn retry_query<T: Send + 'static>(
        self: &Arc<Self>,
        read_state: Arc<impl ReadState<T>>,
        is_long: bool,
    ) -> Result<Versioned<T>> {
        self.confirm_leadership().await?;
        let deadline = self.runtime.now() + LOCKED_ENTRY_TIMEOUT.get_value();
        loop {
            let unlocked = self.reads.entry_unlocked.notified();
            match self.read_with_disk(read_state.clone(), is_long).await {
                Err(Error::Conflict) => {
                    let _suspension = self.executor.suspend_deferral();
                    let waiting = self.runtime.run_until(deadline, unlocked);
                    self.run_while_leading(waiting).await?.map_err(|_| Error::Busy)?;
                }
                Err(error) => {
                    let item = self.stop_on_disk_error(LazyItem::from_error(error))?;
                    let waiting = self.materialize_item(item);
                    self.runtime.run_until(deadline, waiting).await.map_err(|_| Error::Busy)??;
                }
                result => return result,
            }
        }
    }

    pub async fn materialize_inodes(self: &Arc<Self>, mut inodes: Vec<InodeId>) -> Result<()> {
        inodes.retain(|id| is_image_id(*id));
        for id in inodes {
            self.query(move |reader| reader.read_inode(id)).await?;
        }
        Ok(())
    }
}
