//! Orders the replies that lower the size of a mappable file with its later growth.
//!
//! The caller applies such a reply when it next runs. It then waits for the page of a READ, and zeroes it
//! with the stores that have followed. That READ can neither wait nor fail, so a helper holds the lease of
//! the file's data, and the commit of another mount waits for the helper.

use stripefold_coherence::Threads;
use stripefold_protocol::InodeId;
use stripefold_protocol::timing::Tunable;

use crate::adapter::Adapter;

const POLL_INTERVAL: Tunable = Tunable::from_millis(1);

/// A reply whose caller can still lower the kernel's size, or zero a page after that.
#[derive(Clone, Copy)]
pub struct LoweringReply {
    thread_id: u32,
    /// The reply to any other thread is tracked only while the size is being lowered.
    pub is_helper: bool,
    /// `u64::MAX` until the reply's attributes have been read.
    size: u64,
}

impl Adapter {
    fn add_lowering_reply(&self, thread_id: u32, inode: InodeId, size: u64) {
        let is_helper = self.coherence.is_helper(thread_id);
        let replies = self.list_lowering_replies(inode);
        if !replies.iter().any(|reply| reply.thread_id == thread_id && reply.size <= size) {
            let reply = LoweringReply { thread_id, is_helper, size };
            self.access_size(inode, |kernel| kernel.lowering_replies.push(reply));
        }
    }

    /// Call when the thread `thread_id` has applied all its replies.
    pub fn confirm_lowering_replies(&self, thread_id: u32, inode: InodeId) {
        self.access_size(inode, |kernel| {
            kernel.lowering_replies.retain(|reply| reply.thread_id != thread_id)
        });
    }

    fn list_lowering_replies(&self, inode: InodeId) -> Vec<LoweringReply> {
        let mut replies = self.access_size(inode, |kernel| kernel.lowering_replies.clone());
        let has_ended = |reply: &mut LoweringReply| {
            reply.is_helper && !self.coherence.is_helper(reply.thread_id)
        };
        for reply in replies.extract_if(.., has_ended) {
            self.confirm_lowering_replies(reply.thread_id, inode);
        }
        replies
    }

    /// Call before the attributes for a reply to the helper `thread_id` are read.
    pub async fn lease_reply_size(&self, thread_id: u32, inode: InodeId) {
        if self.client.is_mappable(inode) {
            self.add_lowering_reply(thread_id, inode, u64::MAX);
            // The size must fall even without the lease.
            drop(Box::pin(self.client.lease_file_data(inode)).await);
        }
    }

    /// Call before a reply with `size`. Returns false if the kernel must not apply it.
    pub fn record_lowering_reply(&self, thread_id: u32, inode: InodeId, size: u64) -> bool {
        self.add_lowering_reply(thread_id, inode, size);
        // A READ finds the growth before it looks for replies, so one of them sees the other.
        !self.client.is_mappable(inode) || self.client.find_open_size(inode) <= Some(size)
    }

    /// No reply lowers the kernel's size below the result, unless the file shrinks again.
    pub fn get_min_pending_size(&self, inode: InodeId) -> u64 {
        if self.is_truncating(inode) && self.has_shrunk(inode) {
            return 0;
        }
        (self.list_lowering_replies(inode).into_iter())
            .filter(|reply| reply.is_helper || !self.processes.is_idle(reply.thread_id))
            .map(|reply| reply.size)
            .fold(self.client.find_open_size(inode).unwrap_or(0), u64::min)
    }

    /// The helpers that a revocation of the data lease of `inode` must wait for.
    pub fn list_lowering_helpers(&self, inode: InodeId) -> Vec<u32> {
        let replies = self.list_lowering_replies(inode).into_iter();
        replies.filter(|reply| reply.is_helper).map(|reply| reply.thread_id).collect()
    }

    pub async fn wait_for_helpers(&self, thread_ids: &[u32]) {
        while thread_ids.iter().any(|id| self.coherence.is_helper(*id)) {
            self.client.get_runtime().sleep(POLL_INTERVAL.get_value()).await;
        }
    }
}
