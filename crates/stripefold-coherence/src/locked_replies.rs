//! Replies that the kernel applies under a directory lock, and that can add a dentry until then.
//!
//! A helper cannot invalidate a dentry that does not exist yet. It needs evidence that the reply is
//! applied: from the reply's thread, or because another thread has since held the lock exclusively.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use stripefold_platform::BoxFuture;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{InodeId, Name};

use crate::changes::UNCACHED_DURATION;
use crate::directory::{Hazard, HazardKind, Sequence};
use crate::state::{SentReply, State, Thread};
use crate::{Coherence, KernelId, Request, ThreadId};

/// The holder of the lock can be waiting for the revocation, and one call for several such delays in turn.
const MAX_REVOCATION_DELAY: Tunable = Tunable::from_millis(75);

/// The part of an own rename in one directory.
pub struct LastRename {
    pub thread: ThreadId,
    pub arrival: Sequence,
    /// The names that get a dentry with a timeout.
    pub targets: Vec<Name>,
}

impl Coherence {
    /// Confirms the replies in `id` whose threads are idle.
    pub(crate) fn poll_directory_threads(&self, id: KernelId) {
        let renamer = self.0.state.lock().find_unapplied_rename(id).map(|rename| rename.thread);
        self.poll_threads(|thread_id, thread| {
            Some(thread_id) == renamer
                || thread.reply.directory == Some(id)
                || thread.reply.hazards.iter().any(|(directory, _)| *directory == id)
        });
    }

    /// Gets the evidence for the replies that a lease on `inode` can cover. After its revocation, a lock's
    /// holder can be waiting for its GETATTR, and the reply's thread for the lock.
    pub(crate) fn wait_for_locked_replies(self, inode: InodeId) -> Option<BoxFuture<'static, ()>> {
        let list_directories =
            move |state: &State| state.list_directories_with_locked_replies(inode);
        let ids = list_directories(&self.0.state.lock());
        ids.iter().for_each(|id| self.poll_directory_threads(*id));
        let delay = MAX_REVOCATION_DELAY.get_value();
        let has_replies = self.update_state(|state| {
            // The revalidations of changed names fail, and their threads then wait for the lock unconfirmed.
            if state.has_recent_hidden_caller() {
                let end = self.0.kernel.read_clock() + UNCACHED_DURATION.get_value();
                let directory = state.directories.get_mut(&state.aliases.get_kernel_id(inode));
                directory.into_iter().for_each(|directory| directory.suspend_caching(end));
            }
            for id in ids {
                if state.has_locked_reply(id) {
                    state.ensure_directory(id).suspend_caching(self.0.kernel.read_clock() + delay);
                    state.actions.probes.push(id);
                }
            }
            !state.actions.probes.is_empty()
        });
        let wait = async move {
            self.wait_until(delay, |state| list_directories(state).is_empty()).await;
            let ids = list_directories(&self.0.state.lock());
            if !ids.is_empty() {
                self.mark_blocked_threads(ids);
            }
        };
        has_replies.then(|| wait.boxed())
    }

    /// True if the GETATTR of `thread` seems to hold the lock of `id`, and the threads of the unconfirmed
    /// replies to wait for it. Of the threads that were blocked at a revocation, the oldest request counts.
    pub(crate) fn is_likely_lock_holder(&self, thread: ThreadId, id: KernelId) -> bool {
        let state = self.0.state.lock();
        let block_time = state.directories.get(&id).and_then(|directory| directory.block_time);
        let candidates = state.threads.iter().filter(|(_, other)| {
            // A GETATTR that precedes the revocation does not wait for its hazards.
            let min_count = u32::from(other.has_delayed_getattr());
            other.getattr_count_since_block >= Some(min_count)
                // A later call is queued behind the probe.
                && block_time.is_none_or(|time| other.unlocked_time <= time)
                && other.pending_reply.strong_count() > 0
        });
        let oldest = candidates.min_by_key(|(_, other)| other.request).map(|(id, _)| *id);
        let unconfirmed = state
            .threads
            .iter()
            .filter(|(_, other)| other.reply.hazards.iter().any(|(directory, _)| *directory == id));
        let unconfirmed = Vec::from_iter(unconfirmed.map(|(id, _)| *id));
        drop(state);
        oldest == Some(thread)
            && unconfirmed.into_iter().all(|id| self.0.threads.is_uninterruptible(id))
    }

    /// A rename between directories holds one lock while it waits for the other, or for a GETATTR of the other.
    fn mark_blocked_threads(&self, directories: BTreeSet<KernelId>) {
        let mut ids = Vec::from_iter(self.0.state.lock().threads.keys().copied());
        ids.retain(|id| self.0.threads.is_uninterruptible(*id));
        let mut state = self.0.state.lock();
        for id in directories {
            state.ensure_directory(id).block_time.get_or_insert(self.0.kernel.read_clock());
        }
        for (id, thread) in state.threads.iter_mut().filter(|(id, _)| **id != 0) {
            if thread.has_delayed_getattr() {
                thread.getattr_count_since_block.get_or_insert(0);
            } else if ids.contains(id) || thread.pending_reply.strong_count() > 0 {
                thread.getattr_count_since_block = Some(0);
            }
        }
    }
}

impl State {
    fn list_directories_with_locked_replies(&self, inode: InodeId) -> BTreeSet<KernelId> {
        let has_attributes = |reply: &&SentReply| {
            let mut targets = reply.entries.iter().flat_map(|entry| &entry.target);
            targets.any(|(_, target)| [target.id, target.parent].contains(&inode))
        };
        let replies = self.threads.values().map(|thread| &thread.reply).filter(has_attributes);
        let mut ids = BTreeSet::from_iter(replies.filter_map(|reply| reply.directory));
        ids.insert(self.aliases.get_kernel_id(inode));
        ids.retain(|id| self.has_locked_reply(*id));
        ids
    }

    fn list_locked_replies(&self, id: KernelId) -> impl Iterator<Item = &SentReply> {
        let start = self.directories.get(&id).map(|directory| directory.locked_reply_start);
        start.into_iter().flat_map(move |start| {
            let replies = self.threads.values().map(|thread| &thread.reply);
            replies.filter(move |reply| reply.directory == Some(id) && reply.arrival >= start)
        })
    }

    pub fn count_getattr(&mut self, thread: ThreadId, id: KernelId) {
        // Under a directory lock, only a `link` of another user's file checks that file first.
        if id != self.kernel.get_root() && self.aliases.find_dentry(id).is_none() {
            return self.record_unlocked_thread(thread);
        }
        if let Some(Thread { getattr_count_since_block: count, .. }) = self.threads.get_mut(&thread)
        {
            // A rename checks each of its two directories once.
            *count = count.map(|count| count + 1).filter(|count| *count <= 2);
        }
    }

    /// No later GETATTR of `thread` is sent under a lock that it holds or waits for now.
    pub fn record_unlocked_thread(&mut self, thread: ThreadId) {
        if let Some(thread) = self.threads.get_mut(&thread) {
            (thread.getattr_count_since_block, thread.unlocked_time) =
                (None, self.kernel.read_clock());
        }
    }

    /// Call it for each LOOKUP. Under the lock, a change looks its names up before it checks the directory.
    pub fn record_unlocked_getattr(&mut self, thread: ThreadId) {
        if let Some(thread) = self.threads.get_mut(&thread) {
            thread.unlocked_time = thread.unlocked_time.max(thread.getattr_time);
        }
    }

    pub fn record_delayed_getattr(&mut self, request: &Request) {
        if let Some(thread) = self.threads.get_mut(&request.thread) {
            thread.delayed_getattr = Arc::downgrade(&request.pending_reply);
        }
    }

    pub fn has_locked_reply(&self, id: KernelId) -> bool {
        self.list_locked_replies(id).next().is_some() || self.find_unapplied_rename(id).is_some()
    }

    pub fn find_unapplied_rename(&self, id: KernelId) -> Option<&LastRename> {
        let directory = self.directories.get(&id)?;
        directory.last_rename.as_ref().filter(|rename| {
            let thread = self.threads.get(&rename.thread).filter(|_| rename.thread != 0);
            rename.arrival >= directory.locked_reply_start
                && thread.is_none_or(|thread| thread.applied_request < rename.arrival)
        })
    }

    /// True if the kernel may not yet have made the dentry of `hazard`, which has `key` in `id`.
    pub fn can_precede_dentry(&self, (id, key): (KernelId, Sequence), hazard: &Hazard) -> bool {
        hazard.kind != HazardKind::Replaced
            && (self.list_locked_replies(id).any(|reply| reply.hazards.contains(&(id, key)))
                || self
                    .find_unapplied_rename(id)
                    .is_some_and(|rename| rename.targets.contains(&hazard.name)))
    }
}
