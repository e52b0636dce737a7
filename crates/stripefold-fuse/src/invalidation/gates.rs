//! Gates that hold path walks through a directory while this mount changes it.
//!
//! A cached name cannot be expired during its change, because the kernel holds the directory lock.
//! But each path walk first checks the directory's mode, and the invalidation of attributes takes
//! no lock. A thread that waits for that GETATTR cannot hold the lock that the change holds.

use std::time::Duration;

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::InodeId;
use tokio::sync::Notify;

use super::replies::SentReply;
use super::{Cached, Invalidator};
use crate::dispatch::Caller;

/// How often a held request checks whether the kernel has applied the change.
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A thread that is blocked this long after the reply has applied it. Before that it can block only
/// while it allocates the inode, and afterwards it often waits for a lock of a held request.
const BLOCKED_APPLY_DELAY: Duration = Duration::from_millis(5);

#[derive(Clone, Copy)]
struct Gate {
    /// Tells the gates of consecutive changes apart.
    closing_time: Instant,
    deadline: Instant,
    /// The reply to the change, once it is being sent.
    reply: Option<SentReply>,
    /// Set once the reply has woken its thread: how long that thread can block before it applies it.
    blocked_apply_delay: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Gates {
    directories: RwLock<FxHashMap<InodeId, Gate>>,
    changed: Notify,
}

impl Invalidator {
    /// Call while a request holds the lock of `directory`.
    pub fn close_gate(&self, directory: InodeId, deadline: Instant) {
        let now = self.0.runtime.now();
        {
            let mut gates = self.0.gates.directories.write();
            if gates.len() == gates.capacity() {
                gates.retain(|_, gate| now < gate.deadline);
            }
            let pending = gates.get(&directory).filter(|gate| gate.reply.is_none()).copied();
            let gate = pending.unwrap_or(Gate {
                closing_time: now,
                deadline,
                reply: None,
                blocked_apply_delay: None,
            });
            gates.insert(directory, Gate { deadline: deadline.max(gate.deadline), ..gate });
        }
        // The kernel also discards the attributes in replies to the requests that it has sent so far.
        if let Err(error) = self.drop_attributes(directory) {
            tracing::debug!(%directory, %error, "cannot hold path walks during a change");
        }
        self.0.gates.changed.notify_waiters();
    }

    /// Call before the reply to a change of `directory`. Returns false if it has no gate.
    pub fn prepare_gate_release(&self, directory: InodeId, caller: Caller) -> bool {
        if self.find_gate(directory).is_none_or(|gate| gate.reply.is_some()) {
            return false;
        }
        let reply = SentReply { caller, time: self.0.runtime.now(), cached: Cached::Nothing };
        self.record_reply(reply);
        if let Some(gate) = self.0.gates.directories.write().get_mut(&directory) {
            gate.reply = Some(reply);
        }
        true
    }

    /// Call after that reply. The gate opens when the kernel has applied it.
    pub fn release_gate(&self, directory: InodeId, caller: Caller, is_rename: bool) {
        self.watch_reply(caller, None);
        let is_own = |reply: SentReply| reply.caller.request_id == caller.request_id;
        // The next change can have closed the gate again.
        if let Some(gate) = self.0.gates.directories.write().get_mut(&directory)
            && gate.reply.is_some_and(is_own)
        {
            gate.blocked_apply_delay =
                Some(if is_rename { Duration::ZERO } else { BLOCKED_APPLY_DELAY });
        }
        self.0.gates.changed.notify_waiters();
    }

    /// While this is true, no reply may give the attributes of `inode` a timeout.
    pub fn is_gate_closed(&self, inode: InodeId) -> bool {
        self.find_gate(inode).is_some_and(|gate| self.0.runtime.now() < gate.deadline)
            || self.has_slow_expiry(inode)
            || !self.list_overdue_replies(inode).is_empty()
    }

    fn find_gate(&self, inode: InodeId) -> Option<Gate> {
        self.0.gates.directories.read().get(&inode).copied()
    }

    /// Returns when the change of `inode` that is in progress, if any, has been applied.
    pub async fn pass_gate(&self, inode: InodeId) {
        self.wait_for_slow_expiries(inode).await;
        let Some(Gate { closing_time, .. }) = self.find_gate(inode) else { return };
        let (runtime, gates) = (&self.0.runtime, &self.0.gates);
        let is_same = |gate: &Gate| gate.closing_time == closing_time;
        loop {
            let changed = gates.changed.notified();
            let Some(gate) = self.find_gate(inode).filter(is_same) else { return };
            let (now, reply) = (runtime.now(), gate.reply.zip(gate.blocked_apply_delay));
            let is_applied = |(reply, delay)| self.is_applied(&reply, delay);
            if now >= gate.deadline || reply.is_some_and(is_applied) {
                break;
            }
            let wake_time = if reply.is_some() { now + POLL_INTERVAL } else { gate.deadline };
            drop(runtime.run_until(wake_time, changed).await);
        }
        let mut directories = gates.directories.write();
        if directories.get(&inode).is_some_and(is_same) {
            directories.remove(&inode);
        }
        drop(directories);
        gates.changed.notify_waiters();
    }
}
