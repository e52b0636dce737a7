//! Makes a permission check use the mode and owner that another mount has given to an open file.
//!
//! The kernel ignores a GETATTR reply that a write or a notification has overtaken, and checks against
//! its old attributes. So the check gets `ESTALE`, and the file's writes wait while the kernel repeats it.

use parking_lot::Mutex;
use stripefold_client::{AttributeReply, get_permissions};
use stripefold_coherence::ThreadId;
use stripefold_platform::Instant;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, InodeId, Result};

use crate::adapter::Adapter;
use crate::procfs::STAT_CALLS;

/// Limits the wait for the repeated GETATTR, whose thread can have been killed.
const REPETITION_TIMEOUT: Tunable = Tunable::from_secs(5);
/// The time that the thread gets to apply the reply. Only a successful `open` confirms that.
const APPLICATION_TIMEOUT: Tunable = Tunable::from_millis(100);
const POLL_INTERVAL: Tunable = Tunable::from_millis(1);

struct RepeatedCheck {
    inode: InodeId,
    thread: ThreadId,
    is_answered: bool,
    deadline: Instant,
}

#[derive(Default)]
pub struct RepeatedChecks(Mutex<Vec<RepeatedCheck>>);

impl RepeatedChecks {
    fn begin_check(&self, inode: InodeId, thread: ThreadId, now: Instant) {
        let (mut checks, deadline) = (self.0.lock(), now + REPETITION_TIMEOUT.get_value());
        checks.retain(|check| now < check.deadline);
        checks.push(RepeatedCheck { inode, thread, is_answered: false, deadline });
    }

    /// Returns false unless `thread` is repeating a check of `inode`.
    fn answer_check(&self, inode: InodeId, thread: ThreadId, now: Instant) -> bool {
        let mut checks = self.0.lock();
        let check = (checks.iter_mut())
            .find(|check| (check.inode, check.thread, check.is_answered) == (inode, thread, false));
        check
            .map(|check| {
                (check.is_answered, check.deadline) = (true, now + APPLICATION_TIMEOUT.get_value())
            })
            .is_some()
    }

    /// Call it for each OPEN.
    pub fn end_check(&self, thread: ThreadId) {
        self.0.lock().retain(|check| check.thread != thread);
    }
}

impl Adapter {
    /// Call it before a reply or notification that would overtake a GETATTR of `inode`.
    pub async fn wait_for_repeated_checks(&self, inode: InodeId) {
        let runtime = self.client.get_runtime();
        let is_running =
            |check: &RepeatedCheck| check.inode == inode && runtime.now() < check.deadline;
        while self.repeated_checks.0.lock().iter().any(is_running) {
            runtime.sleep(POLL_INTERVAL.get_value()).await;
        }
    }

    /// Completes the `reply` to a GETATTR without a handle, which is a `stat` or a permission check.
    pub async fn complete_getattr(
        &self,
        thread: ThreadId,
        reply: AttributeReply,
    ) -> Result<AttributeReply> {
        let (inode, runtime) = (reply.inode.id, self.client.get_runtime());
        let Some(kernel_permissions) = self.client.find_kernel_permissions(inode) else {
            return Ok(reply);
        };
        if self.repeated_checks.answer_check(inode, thread, runtime.now()) {
            self.coherence.end_path_walk(thread);
        } else if kernel_permissions == get_permissions(&reply.inode) {
            return self.include_mapped_stores(reply).await;
        } else if let Some(call) = self.processes.find_system_call(runtime, thread).await {
            if STAT_CALLS.contains(&call.number) {
                return self.include_mapped_stores(reply).await;
            } else if !call.is_repeatable_check() || !self.coherence.can_repeat_call(thread) {
                return Ok(reply);
            }
            self.repeated_checks.begin_check(inode, thread, runtime.now());
            return Err(Errno::Stale.into());
        }
        self.client.record_kernel_permissions(&reply.inode);
        Ok(reply)
    }
}
