//! Orders notifications of a file's size with the replies to SETATTR, LINK and CREATE.
//!
//! The caller applies the size in such a reply when it next runs, whatever has overtaken it, and zeroes the
//! last page from there. So the reply includes each earlier notification, and a later one waits for the caller.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::Shared;
use stripefold_coherence::{HelperAction, Threads};
use stripefold_platform::{BoxFuture, Instant};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{FileKind, Inode, InodeId};

use crate::adapter::Adapter;
use crate::dispatch::Call;
use crate::slow_operations::Opcode;

const POLL_INTERVAL: Tunable = Tunable::from_millis(1);
/// The caller can be starved, and a hidden caller's `SEEK_END` holds the inode lock while it waits.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

/// A reply that the kernel may not have applied yet.
pub struct SizeReply {
    pub thread_id: u32,
    has_inode_lock: bool,
    /// The reply has at least this size.
    pub min_size: u64,
    is_sent: AtomicBool,
    /// The call of a helper that takes the inode lock, and the end of the wait for it.
    confirmation: OnceLock<(Shared<BoxFuture<'static, ()>>, Instant)>,
}

impl Call {
    /// Passes `inode` to `send`, with a size that undoes no notification.
    pub fn send_size_reply(&self, inode: &Arc<Inode>, send: impl FnOnce(Arc<Inode>)) {
        let mut inode = inode.clone();
        if inode.kind != FileKind::Regular {
            return send(inode);
        }
        let reply = Arc::new(SizeReply {
            thread_id: self.caller.thread_id,
            has_inode_lock: !matches!(self.opcode, Opcode::Create),
            min_size: inode.size,
            is_sent: false.into(),
            confirmation: OnceLock::new(),
        });
        // A notification announces its size before it looks for a reply, so one of them sees the other.
        self.adapter.access_size(inode.id, |kernel| kernel.size_reply = Some(reply.clone()));
        let announced_size = self.adapter.client.get_announced_size(inode.id);
        if announced_size > inode.size {
            Arc::make_mut(&mut inode).size = announced_size;
        }
        send(inode);
        reply.is_sent.store(true, SeqCst);
    }
}

impl Adapter {
    pub fn find_size_reply(&self, inode: InodeId) -> Option<Arc<SizeReply>> {
        self.access_size(inode, |kernel| kernel.size_reply.clone())
    }

    /// Call at the start of a request that holds the lock of `inode`.
    pub fn confirm_size_reply(&self, inode: InodeId) {
        self.access_size(inode, |kernel| kernel.size_reply = None);
    }

    /// Waits until the kernel has applied the last [`SizeReply`] of `inode`. Returns false after a timeout.
    pub async fn wait_for_size_reply(&self, inode: InodeId) -> bool {
        let Some(reply) = self.find_size_reply(inode) else { return true };
        let runtime = self.client.get_runtime();
        let start_helper = || {
            let call = self.coherence.start_file_action(inode.into(), HelperAction::LockInode);
            // A mount that has left its mountpoint has no helpers, and does not wait.
            (call.map(drop).boxed().shared(), runtime.now() + CONFIRMATION_TIMEOUT)
        };
        while !reply.is_sent.load(SeqCst) {
            runtime.sleep(POLL_INTERVAL.get_value()).await;
        }
        if !reply.has_inode_lock {
            self.processes.wait_for_progress(runtime, vec![reply.thread_id]).await;
        }
        while self.find_size_reply(inode).is_some_and(|last| Arc::ptr_eq(&last, &reply))
            && !self.processes.is_idle(reply.thread_id)
        {
            let (call, deadline) = reply.confirmation.get_or_init(start_helper).clone();
            if runtime.run_with_timeout(POLL_INTERVAL.get_value(), call).await.is_ok() {
                break;
            }
            if runtime.now() >= deadline {
                return false;
            }
        }
        self.access_size(inode, |kernel| {
            kernel.size_reply.take_if(|last| Arc::ptr_eq(last, &reply))
        });
        true
    }
}
