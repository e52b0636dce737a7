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

use super::{Cached, Invalidator, SentReply};
use crate::dispatch::Caller;

/// How often a held request checks whether the kernel has applied the change.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
struct Gate {
    /// Tells the gates of consecutive changes apart.
    closing_time: Instant,
    deadline: Instant,
    /// The reply to the change, once it is being sent.
    reply: Option<SentReply>,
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
            let gate = pending.unwrap_or(Gate { closing_time: now, deadline, reply: None });
            gates.insert(directory, Gate { deadline: deadline.max(gate.deadline), ..gate });
        }
        // The kernel also discards the attributes in replies to the requests that it has sent so far.
        if let Err(error) = self.drop_attributes(directory) {
            tracing::debug!(%directory, %error, "cannot hold path walks during a change");
        }
        self.0.gates.changed.notify_waiters();
    }

    /// Call before the reply to a change of `directory`. Its gate opens when that is applied.
    pub fn release_gate(&self, directory: InodeId, caller: Caller) {
        if self.find_gate(directory).is_none_or(|gate| gate.reply.is_some()) {
            return;
        }
        let cached = Cached::Attributes(directory);
        self.record_reply(caller, cached);
        if let Some(gate) = self.0.gates.directories.write().get_mut(&directory) {
            gate.reply = Some(SentReply { caller, time: self.0.runtime.now(), cached });
        }
        self.0.gates.changed.notify_waiters();
    }

    /// While this is true, no reply may give the attributes of `inode` a timeout.
    pub fn is_gate_closed(&self, inode: InodeId) -> bool {
        self.find_gate(inode).is_some_and(|gate| self.0.runtime.now() < gate.deadline)
    }

    fn find_gate(&self, inode: InodeId) -> Option<Gate> {
        self.0.gates.directories.read().get(&inode).copied()
    }

    /// Returns when the change of `inode` that is in progress, if any, has been applied.
    pub async fn pass_gate(&self, inode: InodeId) {
        let Some(Gate { closing_time, .. }) = self.find_gate(inode) else { return };
        let (runtime, gates) = (&self.0.runtime, &self.0.gates);
        let is_same = |gate: &Gate| gate.closing_time == closing_time;
        let mut initial_cpu_time = None;
        loop {
            let changed = gates.changed.notified();
            let Some(Gate { deadline, reply, .. }) = self.find_gate(inode).filter(is_same) else {
                return;
            };
            let now = runtime.now();
            if now >= deadline
                || reply.is_some_and(|reply| self.is_applied(&reply, &mut initial_cpu_time))
            {
                break;
            }
            let wake_time = if reply.is_some() { now + POLL_INTERVAL } else { deadline };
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
