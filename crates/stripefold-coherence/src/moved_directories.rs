//! Directories that another mount has moved to another parent.
//!
//! A directory inode has one dentry, which the kernel moves when a LOOKUP finds the inode elsewhere. It
//! only tries the locks for that, and fails with `ESTALE` if one is held, or with `ELOOP` if the dentry
//! is an ancestor. Where that error would reach the caller, the reply has an alias.

use serde::{Deserialize, Serialize};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{FileKind, Inode};

use crate::aliases::{Dentry, Usage};
use crate::directory::Sequence;
use crate::state::State;
use crate::{Coherence, KernelId, Location, ReplyKind, Request, SystemCall};

/// How long a LOOKUP waits for the pending changes whose locks a move needs.
const LOCK_TIMEOUT: Tunable = Tunable::from_millis(100);
const POLL_INTERVAL: Tunable = Tunable::from_millis(1);

/// A LOOKUP whose reply makes the kernel move a dentry. Only the thread's next requests show the result.
#[derive(Clone, Serialize, Deserialize)]
pub struct MoveAttempt {
    id: KernelId,
    /// Where the dentry was hashed.
    source: Option<Location>,
    /// The arrival of the LOOKUP.
    request: Sequence,
    /// The reply only fails the revalidation of an unused alias, and another LOOKUP follows.
    #[serde(skip)]
    replaces_alias: bool,
}

impl Coherence {
    /// Call it before a LOOKUP of `location` is answered with `inode`. A move keeps the working
    /// directories and mounts in a dentry valid, so it is tried if the kernel repeats a failed LOOKUP.
    pub(crate) async fn prepare_lookup_reply(
        &self,
        request: &Request,
        location: &Location,
        inode: &Inode,
    ) {
        if inode.kind != FileKind::Directory {
            return;
        }
        let dentry = match self.0.state.lock().aliases.select_dentry(inode.id, location.0) {
            Some((dentry, true)) if !dentry.is_dead => dentry.clone(),
            _ => return,
        };
        Box::pin(self.prepare_move(request, dentry, location)).await;
    }

    /// Returns true if a helper finds that the last attempt to move `id` has succeeded.
    pub(crate) async fn confirm_move(&self, request: &Request, id: KernelId) -> bool {
        let Some(attempt) = self.0.state.lock().find_move_attempt(id) else { return false };
        if !self.confirm_location(attempt.1.clone()).await {
            return false;
        }
        let mut state = self.0.state.lock();
        // The success of another thread's attempt does not return the repetition that an own one has used.
        let is_own = |own: &mut MoveAttempt| {
            own.id == id && (own.request == attempt.0 || request.thread == 0)
        };
        state.threads.entry(request.thread).or_default().move_attempt.take_if(is_own);
        let is_current = state.find_move_attempt(id) == Some(attempt);
        state
            .aliases
            .find_dentry(id)
            .and_then(|dentry| dentry.attempt.take_if(|_| is_current))
            .is_some()
    }

    async fn prepare_move(&self, request: &Request, dentry: Dentry, location: &Location) {
        if dentry.location == *location && self.confirm_move(request, dentry.id).await {
            return;
        }
        let (thread, id, parent) = (request.thread, dentry.id, location.0);
        let has_failed = self.update_state(|state| {
            match &mut state.threads.entry(thread).or_default().move_attempt {
                Some(attempt) if attempt.id == id => !attempt.replaces_alias,
                // Threads outside the PID namespace share one record.
                _ if thread == 0 => dentry.attempt.is_some(),
                // The repeated walk can meet another moved directory first.
                attempt => attempt.take().is_some_and(|attempt| !attempt.replaces_alias),
            }
        });
        if has_failed {
            return self.record_repetition(thread);
        }
        // The thread falls asleep meanwhile, so that its system call can be read.
        self.0.client.get_runtime().sleep(POLL_INTERVAL.get_value()).await;
        let system_call = self.0.threads.read_system_call(thread);
        // For its last components, a create is not repeated, and a rename can hold the locks itself.
        let is_repeatable = matches!(system_call, Some(SystemCall::Other | SystemCall::Change))
            || self.confirm_path_walk(request, parent).await;
        if !is_repeatable || !self.wait_for_move_locks(dentry.location.0).await {
            return;
        }
        self.poll_threads(|_, thread| thread.reply.can_displace(id, parent));
        let mut state = self.0.state.lock();
        if !state.aliases.can_be_ancestor(id, parent)
            && let Some(thread) = state.threads.get_mut(&thread)
            && !thread.is_repeating(system_call)
        {
            thread.move_attempt = Some(MoveAttempt {
                id,
                source: None,
                request: request.arrival,
                replaces_alias: false,
            });
        }
    }

    /// Returns false if requests or notifications keep the rename mutex or `old_parent` locked.
    async fn wait_for_move_locks(&self, old_parent: KernelId) -> bool {
        let runtime = self.0.client.get_runtime();
        let deadline = runtime.now() + LOCK_TIMEOUT.get_value();
        let is_locked = || {
            let state = self.0.state.lock();
            state.mutex_holder_count > 0
                || state.directories.get(&old_parent).is_some_and(|parent| {
                    parent.change_count > 0 || parent.is_purging || parent.is_probing
                })
        };
        while is_locked() {
            if runtime.now() >= deadline {
                return false;
            }
            runtime.sleep(POLL_INTERVAL.get_value()).await;
        }
        true
    }
}

impl State {
    fn find_move_attempt(&mut self, id: KernelId) -> Option<(Sequence, Location)> {
        let Dentry { attempt, location, .. } = self.aliases.find_dentry(id)?.clone();
        let attempt = attempt.filter(|attempt| *attempt != Sequence::MAX)?;
        (self.aliases.find_directory(&location) == Some(id)).then_some((attempt, location))
    }

    /// Counts a reply with the directory `inode`. Returns its id, and whether its attributes must come
    /// from a GETATTR. Returns `None` if a listing must not carry it.
    pub fn record_directory_reply(
        &mut self,
        request: &Request,
        kind: ReplyKind,
        location: &Location,
        inode: &Inode,
    ) -> Option<(KernelId, bool)> {
        let Some((dentry, is_moved)) = self.aliases.select_dentry(inode.id, location.0) else {
            self.aliases.add_dentry(inode.id, inode.id.into(), location);
            return Some((inode.id.into(), false));
        };
        if dentry.is_dead {
            return (kind != ReplyKind::Listing)
                .then(|| (self.create_alias(inode, location), true));
        }
        let (id, source) = (dentry.id, dentry.location.clone());
        // A reply has one field for the kernel id and the inode number, which only GETATTR corrects.
        let needs_getattr = is_moved || id != inode.id.into();
        if needs_getattr && kind == ReplyKind::Listing {
            return None;
        }
        if is_moved {
            let hashed_location = self.aliases.find_hashed_location(dentry);
            let is_contested =
                self.threads.values().any(|thread| thread.reply.can_displace(id, location.0));
            let replaced =
                self.aliases.find_directory(location).and_then(|id| self.aliases.find_dentry(id));
            let replaces_alias =
                replaced.is_some_and(|other| other.id != id && other.usage == Usage::Unused);
            let thread = self.threads.entry(request.thread).or_default();
            match thread.move_attempt.take_if(|attempt| attempt.id == id) {
                Some(attempt) if attempt.request == request.arrival && !is_contested => {
                    thread.move_attempt =
                        Some(MoveAttempt { source: hashed_location, replaces_alias, ..attempt });
                    self.aliases.find_dentry(id)?.attempt = Some(request.arrival);
                }
                attempt => {
                    self.actions.removals.extend(attempt.and_then(|attempt| attempt.source));
                    return Some((self.create_alias(inode, location), true));
                }
            }
        }
        if source != *location {
            self.follow_revalidations(&[(&source, location)]);
        }
        // The kernel cannot rename or hash the dentry while an own rename has the lock. If that one uses
        // `location`, its reply would move the record to a parent that the dentry never gets.
        if !is_moved
            && self.aliases.find_directory(location) != Some(id)
            && self.mutex_holder_count > 0
            && self.directories.get(&location.0).is_some_and(|parent| parent.change_count > 0)
        {
            self.aliases.find_dentry(id)?.attempt = Some(Sequence::MAX);
        }
        self.aliases.set_location(id, location.clone());
        self.aliases.count_lookup(id);
        Some((id, needs_getattr))
    }

    /// `request` is a GETATTR of `id`. Directly after a move, it shows that the path walk has continued.
    pub fn record_directory_use(&mut self, request: &Request, id: KernelId) {
        self.actions.removals.extend(self.aliases.record_use(id));
        let is_confirmed = |attempt: &mut MoveAttempt| {
            (attempt.id, attempt.request) == (id, request.previous_arrival) && request.thread != 0
        };
        if let Some(thread) = self.threads.get_mut(&request.thread)
            && let Some(attempt) = thread.move_attempt.take_if(is_confirmed)
            && let Some(dentry) = self.aliases.find_dentry(id)
        {
            dentry.attempt.take_if(|request| *request == attempt.request);
        }
    }
}
