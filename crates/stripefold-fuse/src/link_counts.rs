//! Keeps the kernel's link count of a file above 0 while the file has a name.
//!
//! After an `unlink`, or a `rename` over a name, the kernel decrements its own count. That can already be
//! the new one, or lack the links of another mount. At 0 it refuses `link` and ends `inotify` watches.

use std::io::ErrorKind;
use std::sync::{Arc, Weak};
use std::time::Duration;

use stripefold_coherence::{HelperAction, KernelId, ReplyWatch, Request};
use stripefold_platform::Instant;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{FileKind, Inode, InodeId};
use tokio::sync::RwLock;

use crate::adapter::Adapter;
use crate::dispatch::{Call, Caller};
use crate::slow_operations::Opcode;
use crate::wire::FileAttr;

/// The helper can wait for a lock that the removal holds.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Tunable = Tunable::from_millis(1);
/// After this, a hidden or running thread is taken to have applied the reply to its removal.
const DECREMENT_TIMEOUT: Duration = Duration::from_secs(1);

/// What is known of the kernel's link count of an inode that is no directory.
#[derive(Clone, Default)]
pub struct KernelLinkCount {
    /// The count is at least this, whichever of the replies so far the kernel applies.
    min_count: u32,
    /// The removal whose decrement can be pending, with the end of the wait for that.
    removal: Option<Box<(ReplyWatch, Instant)>>,
    /// Locked while a helper raises the count.
    refresh_lock: Weak<RwLock<()>>,
}

impl KernelLinkCount {
    pub fn new(min_count: u32) -> Self {
        Self { min_count, ..Self::default() }
    }

    /// The argument from which [`Self::new`] creates an equal value.
    pub fn find_idle_count(&self) -> Option<u32> {
        let Self { min_count, removal, refresh_lock } = self;
        (removal.is_none() && refresh_lock.strong_count() == 0).then_some(*min_count)
    }
}

impl Adapter {
    /// Returns the default if the kernel does not hold `inode`.
    fn access_link_count<T: Default>(
        &self,
        inode: InodeId,
        access: impl FnOnce(&mut KernelLinkCount) -> T,
    ) -> T {
        self.kernel_permissions.access_record(inode.into(), |record| access(&mut record.link_count))
    }

    /// Call before the reply to `request`, which has removed a name and left `inode`.
    pub async fn prepare_link_decrement(&self, request: &Request, inode: &Inode) {
        if inode.kind == FileKind::Directory || inode.link_count == 0 {
            return;
        }
        let (id, runtime) = (inode.id, self.client.get_runtime());
        let create_removal =
            |timeout| Some(Box::new((request.watch_reply(), runtime.now() + timeout)));
        let can_reach_zero = self.access_link_count(id, |kernel| {
            kernel.removal = create_removal(DECREMENT_TIMEOUT);
            kernel.min_count = kernel.min_count.saturating_sub(1);
            kernel.min_count == 0
        });
        // The kernel now ignores the replies to its earlier requests. It fails only after the unmount.
        drop(self.invalidator.drop_attributes(id));
        if can_reach_zero {
            let refresh = Box::pin(self.refresh_link_count(id));
            drop(runtime.run_with_timeout(REFRESH_TIMEOUT, refresh).await);
            self.access_link_count(id, |kernel| kernel.removal = create_removal(DECREMENT_TIMEOUT));
        }
    }

    /// Lets the kernel apply replies with `inode` again, even if it has yet to decrement the count.
    pub fn clear_pending_decrement(&self, inode: InodeId) {
        self.access_link_count(inode, |kernel| kernel.removal = None);
    }

    async fn refresh_link_count(&self, inode: InodeId) {
        let lock = Arc::new(RwLock::new(()));
        let _guard = lock.write().await;
        self.access_link_count(inode, |kernel| kernel.refresh_lock = Arc::downgrade(&lock));
        let refresh =
            || self.coherence.start_file_action(inode.into(), HelperAction::RefreshLinkCount);
        while refresh().await.is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
            self.client.get_runtime().sleep(RETRY_DELAY.get_value()).await;
        }
    }

    /// True if `caller` is a helper whose reply raises the count of `inode`. It must fetch no newer size,
    /// whose notification would overtake that reply.
    pub fn is_refreshing_link_count(&self, caller: Caller, inode: InodeId) -> bool {
        self.coherence.is_refreshing_helper(caller.thread_id)
            && self.access_link_count(inode, |kernel| kernel.refresh_lock.strong_count() > 0)
    }

    /// Keeps replies with the attributes of `inode` from overtaking each of the helper's.
    pub async fn wait_for_link_count(&self, caller: Caller, inode: InodeId) {
        if let Some(lock) = self.access_link_count(inode, |kernel| kernel.refresh_lock.upgrade())
            && !self.coherence.is_helper(caller.thread_id)
        {
            drop(lock.read().await);
        }
    }
}

impl Call {
    /// See [`Adapter::export_attributes`]. A result with another link count than `inode` may have no
    /// timeout.
    pub fn export_attributes(&self, id: KernelId, inode: &Inode, lookup_count: u64) -> FileAttr {
        let (adapter, thread_id) = (&self.adapter, self.caller.thread_id);
        let mut attributes = adapter.export_attributes(id, inode, lookup_count);
        attributes.ino = self.get_inode_number(inode.id);
        attributes.size = self.export_size(id, inode);
        if inode.kind != FileKind::Directory && self.record_link_count(inode) {
            // The kernel applies the reply to a CREATE even after an invalidation.
            if matches!(self.opcode, Opcode::Create)
                || matches!(self.opcode, Opcode::Getattr)
                    && adapter.coherence.is_refreshing_helper(thread_id)
            {
                attributes.nlink += 1;
            } else {
                // The kernel then passes the reply only to `stat`.
                drop(adapter.invalidator.drop_attributes(inode.id));
            }
        }
        attributes
    }

    /// Returns true if the kernel can decrement the link count in the reply with `inode`.
    fn record_link_count(&self, inode: &Inode) -> bool {
        let adapter = &self.adapter;
        let removal = adapter.access_link_count(inode.id, |kernel| {
            // These hold the inode lock, like a removal, and the kernel always applies their replies.
            if matches!(self.opcode, Opcode::Link | Opcode::Setattr) {
                (kernel.min_count, kernel.removal) = (inode.link_count, None);
            }
            kernel.min_count = kernel.min_count.min(inode.link_count);
            kernel.removal.as_deref().cloned()
        });
        let Some((reply, deadline)) = removal else { return false };
        let is_pending = adapter.client.get_runtime().now() < deadline
            && !adapter.coherence.is_reply_applied(&reply);
        if !is_pending {
            adapter.access_link_count(inode.id, |kernel| {
                kernel.removal.take_if(|removal| removal.1 == deadline)
            });
        }
        is_pending
    }
}
