//! Makes a permission check use the mode, owner and ACL that another mount has set.
//!
//! The kernel ignores a GETATTR reply that a write, a notification or an older reply has overtaken, and
//! checks against its old attributes. So the first check after a change gets `ESTALE`, and the file's
//! writes wait while the kernel repeats it. If `/proc` does not show that the call can be repeated, the
//! request that follows the check gets that error, provided that the new rules refuse it.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_client::AttributeReply;
use stripefold_coherence::ThreadId;
use stripefold_platform::Instant;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{AccessRules, Errno, FileKind, Inode, InodeId, Result};

use crate::adapter::{Adapter, CallerIds};
use crate::procfs::STAT_CALLS;

/// Per inode. The oldest is dropped.
const MAX_UNCHECKED_THREAD_COUNT: usize = 1024;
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

struct KnownRules {
    /// Those in the last reply.
    sent: AccessRules,
    /// The kernel is known to have `sent`.
    is_applied: bool,
    /// The threads that have got other rules in their last GETATTR reply.
    unchecked_threads: Vec<(ThreadId, AccessRules)>,
}

/// The permissions of each inode that the kernel holds.
#[derive(Default)]
pub struct KernelPermissions(Mutex<FxHashMap<InodeId, KnownRules>>);

impl KernelPermissions {
    /// Call it for each reply with `inode`. The kernel always applies the first, and any that `is_final`.
    pub fn record_reply(&self, inode: &Inode, is_final: bool) {
        let (mut inodes, rules) = (self.0.lock(), inode.get_access_rules());
        let record = inodes.entry(inode.id).or_insert_with(|| KnownRules {
            sent: rules.clone(),
            is_applied: true,
            unchecked_threads: Vec::new(),
        });
        record.is_applied = is_final || record.is_applied && record.sent == rules;
        record.sent = rules;
    }

    pub fn forget_inode(&self, inode: InodeId) {
        self.0.lock().remove(&inode);
    }

    /// Returns true if the kernel can check the call of `thread` against other rules than those of `inode`.
    fn record_getattr(&self, inode: &Inode, thread: ThreadId) -> bool {
        let (mut inodes, rules) = (self.0.lock(), inode.get_access_rules());
        let Some(KnownRules { sent, is_applied, unchecked_threads }) = inodes.get_mut(&inode.id)
        else {
            return false;
        };
        unchecked_threads.retain(|(other, _)| *other != thread);
        let is_outdated = !*is_applied || *sent != rules;
        unchecked_threads.extend(is_outdated.then_some((thread, rules)));
        unchecked_threads
            .drain(..unchecked_threads.len().saturating_sub(MAX_UNCHECKED_THREAD_COUNT));
        is_outdated
    }

    fn has_sent_rules(&self, inode: &Inode, thread: ThreadId) -> bool {
        let is_sent = |record: &KnownRules| {
            record.unchecked_threads.contains(&(thread, inode.get_access_rules()))
        };
        self.0.lock().get(&inode.id).is_some_and(is_sent)
    }

    fn take_unchecked_rules(&self, inode: InodeId, thread: ThreadId) -> Option<AccessRules> {
        let mut inodes = self.0.lock();
        let threads = &mut inodes.get_mut(&inode)?.unchecked_threads;
        Some(threads.remove(threads.iter().position(|(other, _)| *other == thread)?).1)
    }
}

#[derive(Default)]
pub struct RepeatedChecks(Mutex<Vec<RepeatedCheck>>);

impl RepeatedChecks {
    fn begin_check(&self, inode: InodeId, thread: ThreadId, now: Instant) {
        let (mut checks, deadline) = (self.0.lock(), now + REPETITION_TIMEOUT.get_value());
        checks.retain(|check| now < check.deadline);
        checks.push(RepeatedCheck { inode, thread, is_answered: false, deadline });
    }

    /// If true, the attributes in a LOOKUP reply get no timeout, so that the GETATTR follows.
    pub fn is_repeating(&self, inode: InodeId, thread: ThreadId) -> bool {
        self.0
            .lock()
            .iter()
            .any(|check| (check.inode, check.thread, check.is_answered) == (inode, thread, false))
    }

    /// Returns false unless `thread` is repeating a check of `inode`.
    fn answer_check(&self, inode: InodeId, thread: ThreadId, now: Instant) -> bool {
        let mut checks = self.0.lock();
        let check = (checks.iter_mut()).find(|check| {
            (check.inode, check.thread, check.is_answered) == (inode, thread, false)
                && now < check.deadline
        });
        check
            .map(|check| {
                (check.is_answered, check.deadline) = (true, now + APPLICATION_TIMEOUT.get_value())
            })
            .is_some()
    }

    /// Returns true if `thread` was repeating a check of `inode`.
    fn end_check(&self, inode: InodeId, thread: ThreadId) -> bool {
        let is_ended = |check: &mut RepeatedCheck| (check.inode, check.thread) == (inode, thread);
        self.0.lock().extract_if(.., is_ended).count() > 0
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
        let is_repeated = self.repeated_checks.answer_check(inode, thread, runtime.now());
        self.kernel_permissions.record_reply(&reply.inode, is_repeated);
        // Including the stores discards the reply, so the first with new rules goes without them.
        let has_earlier_reply = self.kernel_permissions.has_sent_rules(&reply.inode, thread);
        if !self.kernel_permissions.record_getattr(&reply.inode, thread) {
            if !is_repeated {
                return self.include_mapped_stores(reply).await;
            } else if reply.inode.kind != FileKind::Directory {
                self.coherence.end_path_walk(thread);
            }
        } else if let Some(call) = self.processes.find_system_call(runtime, thread).await {
            if call.is_repeatable_check(reply.inode.kind == FileKind::Directory)
                && self.coherence.can_repeat_call(thread)
            {
                self.repeated_checks.begin_check(inode, thread, runtime.now());
                return Err(Errno::Stale.into());
            } else if STAT_CALLS.contains(&call.number) {
                return self.include_mapped_stores(reply).await;
            }
        } else if has_earlier_reply {
            return self.include_mapped_stores(reply).await;
        }
        Ok(reply)
    }

    /// Call it for a request that the kernel sends after granting `access` to `inode`.
    pub fn confirm_access(
        &self,
        (thread, ids): CallerIds,
        inode: InodeId,
        access: u16,
    ) -> Result<()> {
        let rules = self.kernel_permissions.take_unchecked_rules(inode, thread);
        let is_repeated = self.repeated_checks.end_check(inode, thread);
        let Some(rules) = rules.filter(|_| !is_repeated) else { return Ok(()) };
        // Unknown groups and capabilities can grant more, so the kernel has to decide.
        let is_granted = |(uid, gid)| {
            uid == 0
                || self
                    .processes
                    .read_credentials(thread, uid, gid)
                    .check_access(&rules, access)
                    .is_ok()
        };
        if ids.is_some_and(is_granted) {
            return Ok(());
        }
        self.repeated_checks.begin_check(inode, thread, self.client.get_runtime().now());
        Err(Errno::Stale.into())
    }
}
