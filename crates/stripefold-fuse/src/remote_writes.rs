//! Brings the commits of other mounts into the kernel's pages and size of an open file.

use std::sync::{Arc, Weak};

use futures::StreamExt;
use stripefold_client::{AttributeReply, FileHandle, RevalidationCause};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{InodeId, Result};

use crate::adapter::Adapter;

const POLL_INTERVAL: Tunable = Tunable::from_millis(500);
const MAX_CONCURRENT_POLLS: usize = 16;

impl Adapter {
    /// A GETATTR with a handle, which precedes each `read` unless a lease covers the attributes.
    pub async fn prepare_read(&self, inode: InodeId, handle: FileHandle) -> Result<AttributeReply> {
        self.client.confirm_open(handle)?;
        self.client.revalidate_data(inode, RevalidationCause::Read).await?;
        self.refresh_file(inode).await?;
        self.client.get_read_attributes(handle)
    }

    /// A mapping, `splice`, `sendfile` and `copy_file_range` use the pages and the size without a request.
    pub fn start_polling_files(self: &Arc<Self>) {
        let (adapter, runtime) = (Arc::downgrade(self), self.client.get_runtime().clone());
        self.client.get_runtime().spawn(async move {
            loop {
                runtime.sleep(POLL_INTERVAL.get_value()).await;
                let Some(adapter) = Weak::upgrade(&adapter) else { return };
                futures::stream::iter(
                    adapter.client.list_files_with_readers(POLL_INTERVAL.get_value()),
                )
                .for_each_concurrent(MAX_CONCURRENT_POLLS, |inode| adapter.poll_file(inode))
                .await;
            }
        });
    }

    async fn poll_file(&self, inode: InodeId) {
        let poll = async {
            self.client.revalidate_data(inode, RevalidationCause::Timer).await?;
            self.refresh_file(inode).await
        };
        if let Err(error) = poll.await {
            tracing::debug!(%inode, %error, "cannot revalidate an open file");
        }
    }

    /// Like [`Self::reload_file`], but keeps pages that are current.
    pub async fn refresh_file(&self, inode: InodeId) -> Result<()> {
        self.client.revalidate_kernel_file(inode, self.reload_file(inode)).await?;
        self.announce_growth(inode).await;
        Ok(())
    }

    /// Gives every kind of read the client's present view of `inode`.
    pub async fn reload_file(&self, inode: InodeId) -> Result<()> {
        self.raise_size(inode).await?;
        self.client.drop_kernel_pages(inode, self.invalidator.drop_pages(inode)).await
    }

    /// Call before a reply with the attributes of `inode`, so that no reader sees the zeros with
    /// which the kernel has padded the former last page.
    pub async fn announce_growth(&self, inode: InodeId) {
        if self.client.has_grown(inode) {
            // Boxed, since this is rare. It fails only after the unmount.
            drop(Box::pin(self.raise_size(inode)).await);
        }
    }

    /// Gives the kernel the size of the open file `inode`, once it has dropped the padding. A reply could
    /// not, because the kernel ignores one that a notification has overtaken.
    pub async fn raise_size(&self, inode: InodeId) -> Result<()> {
        let Some(growth) = self.client.find_growth(inode) else { return Ok(()) };
        self.invalidator.drop_page_range(inode, growth.start..u64::MAX).await?;
        let raise = |size| async move { Ok(self.invalidator.raise_size(inode, size).await?) };
        self.client.raise_kernel_size(inode, growth.end, raise).await
    }
}
