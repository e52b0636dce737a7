//! Confirms that no holder of the inode lock is about to zero the bytes of a READ.
//!
//! An extending write zeroes the pages from the size that it has read, before it sends its WRITE. So a
//! helper takes the inode lock after the size has risen. If a WRITE precedes it, that gap is dropped.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use stripefold_coherence::HelperAction;
use stripefold_protocol::InodeId;

use crate::adapter::Adapter;
use crate::kernel_size::upgrade_or_create;

/// The holder of the inode lock can be waiting for the READ's page.
const BLOCKED_HELPER_TIMEOUT: Duration = Duration::from_millis(10);

impl Adapter {
    /// Call before the reply to a READ of pages that ends at `end`.
    pub async fn confirm_loaded_pages(self: &Arc<Self>, inode: InodeId, end: u64) {
        if self.client.is_mappable(inode) && self.client.find_gap_checkpoint(inode, end).is_some() {
            Box::pin(self.run_gap_helper(inode, end)).await;
        }
    }

    /// A helper that is blocked continues in the background.
    async fn run_gap_helper(self: &Arc<Self>, inode: InodeId, end: u64) {
        let state =
            self.access_size(inode, |kernel| upgrade_or_create(&mut kernel.is_gap_helper_blocked));
        let mut is_blocked = state.clone().lock_owned().await;
        let checkpoint = self.client.find_gap_checkpoint(inode, end).filter(|_| !*is_blocked);
        let Some(checkpoint) = checkpoint else { return };
        let Some(call) = self.coherence.try_lock_inode(inode.into()).await else {
            return self.client.confirm_gap_checkpoint(inode, checkpoint);
        };
        let (call, runtime) = (call.shared(), self.client.get_runtime());
        if runtime.run_with_timeout(BLOCKED_HELPER_TIMEOUT, call.clone()).await.is_ok() {
            return self.client.confirm_gap_checkpoint(inode, checkpoint);
        }
        *is_blocked = true;
        let adapter = self.clone();
        runtime.spawn(async move {
            call.await;
            adapter.client.confirm_gap_checkpoint(inode, checkpoint);
            // Later READs have started no helper.
            loop {
                let mut is_blocked = state.lock().await;
                let checkpoint = adapter.client.find_gap_checkpoint(inode, 0);
                *is_blocked = checkpoint.is_some();
                drop(is_blocked);
                let Some(checkpoint) = checkpoint else { return };
                let action = HelperAction::LockInode;
                drop(adapter.coherence.start_file_action(inode.into(), action).await);
                adapter.client.confirm_gap_checkpoint(inode, checkpoint);
            }
        });
    }
}
