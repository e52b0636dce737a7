//! Directories that another mount has moved to another parent.
//!
//! A directory inode has one dentry, which the kernel moves when a LOOKUP finds the inode elsewhere. It
//! only tries the locks for that, and fails with `ESTALE` if one is held, or with `ELOOP` if the dentry
//! is an ancestor. Where that error would reach the caller, the reply has an *alias*: a new kernel id
//! of the same directory, which gets a dentry of its own. Neither is cached while both exist.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{FileKind, Inode, InodeId};

use crate::directory::Sequence;
use crate::state::State;
use crate::{Coherence, KernelId, Location, ReplyKind, Request, SystemCall, ThreadId};

/// The upper 16 bits of an inode id are its shard, and no cluster has this one.
const FIRST_ALIAS: u64 = 0xffff << 48;
/// How long a LOOKUP waits for the pending changes whose locks a move needs.
const LOCK_TIMEOUT: Tunable = Tunable::from_millis(100);
/// After this time without a change, a move is unlikely to fail.
const IDLE_DURATION: Tunable = Tunable::from_millis(50);
const POLL_INTERVAL: Tunable = Tunable::from_millis(1);
/// Bounds the search for an ancestor, since an unconfirmed move can leave a cycle in the table.
const MAX_DEPTH: usize = 4096;

/// A directory inode of the kernel.
#[derive(Clone, Serialize, Deserialize)]
struct Dentry {
    id: KernelId,
    location: Location,
    /// The last attempt to move it to `location`, unless that is known to have succeeded.
    attempt: Option<Sequence>,
    /// The replies that the kernel has not forgotten.
    lookup_count: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Aliases {
    /// Every directory that the kernel holds, except the root.
    dentries: FxHashMap<InodeId, Vec<Dentry>>,
    /// The dentries that are hashed under their location.
    by_location: FxHashMap<Location, KernelId>,
    inodes_by_alias: FxHashMap<KernelId, InodeId>,
    alias_count: u64,
}

/// A LOOKUP whose reply makes the kernel move a dentry. Only the thread's next requests show the result.
#[derive(Clone, Serialize, Deserialize)]
pub struct MoveAttempt {
    id: KernelId,
    /// Where the dentry was hashed.
    source: Option<Location>,
    /// The arrival of the LOOKUP.
    request: Sequence,
}

impl Aliases {
    fn get_inode_id(&self, id: KernelId) -> InodeId {
        self.inodes_by_alias.get(&id).copied().unwrap_or(InodeId(id.0))
    }

    fn list_dentries(&self, inode: InodeId) -> &[Dentry] {
        self.dentries.get(&inode).map_or(&[], Vec::as_slice)
    }

    fn find_dentry(&mut self, id: KernelId) -> Option<&mut Dentry> {
        let inode = self.get_inode_id(id);
        self.dentries.get_mut(&inode)?.iter_mut().find(|dentry| dentry.id == id)
    }

    /// The newest id of `inode`.
    pub fn get_kernel_id(&self, inode: InodeId) -> KernelId {
        self.list_dentries(inode).last().map_or(inode.into(), |dentry| dentry.id)
    }

    /// True if the kernel has the directory `id` under another id too, and would apply an own change
    /// to only one of them.
    pub fn has_twin(&self, id: KernelId) -> bool {
        !self.inodes_by_alias.is_empty() && self.list_dentries(self.get_inode_id(id)).len() > 1
    }

    /// The dentry of `inode` for a LOOKUP in `parent`, and whether the kernel may have to move it there.
    fn select_dentry(&self, inode: InodeId, parent: KernelId) -> Option<(&Dentry, bool)> {
        let dentries = self.list_dentries(inode);
        let in_parent =
            dentries.iter().rfind(|dentry| dentry.location.0 == parent && dentry.attempt.is_none());
        Some((in_parent.or(dentries.last())?, in_parent.is_none()))
    }

    fn find_hashed_location(&self, dentry: &Dentry) -> Option<Location> {
        let is_hashed =
            dentry.attempt.is_none() && self.by_location.get(&dentry.location) == Some(&dentry.id);
        is_hashed.then(|| dentry.location.clone())
    }

    /// True also if an unconfirmed move hides the answer.
    fn can_be_ancestor(&self, ancestor: KernelId, directory: KernelId) -> bool {
        let find_parent = |id: &KernelId| {
            let dentry = self
                .list_dentries(self.get_inode_id(*id))
                .iter()
                .find(|dentry| dentry.id == *id)?;
            Some(if dentry.attempt.is_none() { dentry.location.0 } else { ancestor })
        };
        std::iter::successors(Some(directory), find_parent).take(MAX_DEPTH).any(|id| id == ancestor)
    }

    /// A reply makes the kernel unhash any directory at `location`.
    pub fn clear_location(&mut self, location: &Location) {
        self.by_location.remove(location);
    }

    fn set_location(&mut self, id: KernelId, location: Location) {
        let Some(dentry) = self.find_dentry(id) else { return };
        let previous = std::mem::replace(&mut dentry.location, location.clone());
        self.remove_location(&previous, id);
        self.by_location.insert(location, id);
    }

    fn remove_location(&mut self, location: &Location, id: KernelId) {
        if self.by_location.get(location) == Some(&id) {
            self.by_location.remove(location);
        }
    }

    /// Follows an own rename.
    pub fn move_dentries(&mut self, moves: &[(&Location, &Location)]) {
        let ids: Vec<_> =
            moves.iter().map(|(source, _)| self.by_location.get(source).copied()).collect();
        moves.iter().for_each(|(_, target)| self.clear_location(target));
        for (id, (_, target)) in ids.into_iter().zip(moves) {
            let Some(id) = id else { continue };
            self.set_location(id, Location::clone(target));
            // The kernel can apply a pending attempt before or after the rename.
            let attempt = self.find_dentry(id).and_then(|dentry| dentry.attempt.as_mut());
            attempt.into_iter().for_each(|attempt| *attempt = Sequence::MAX);
        }
    }

    fn add_dentry(&mut self, inode: InodeId, id: KernelId, location: &Location) {
        let dentries = self.dentries.entry(inode).or_insert_with(|| Vec::with_capacity(1));
        dentries.push(Dentry { id, location: location.clone(), attempt: None, lookup_count: 1 });
        self.by_location.insert(location.clone(), id);
    }

    fn forget(&mut self, id: KernelId, lookup_count: u64) {
        let inode = self.get_inode_id(id);
        let Some(dentry) = self.find_dentry(id) else { return };
        dentry.lookup_count = dentry.lookup_count.saturating_sub(lookup_count);
        if dentry.lookup_count == 0 {
            let location = dentry.location.clone();
            self.remove_location(&location, id);
            self.inodes_by_alias.remove(&id);
            let dentries = self.dentries.entry(inode).or_default();
            dentries.retain(|dentry| dentry.id != id);
            if dentries.is_empty() {
                self.dentries.remove(&inode);
            }
        }
    }
}

impl Coherence {
    pub fn get_inode_id(&self, id: KernelId) -> InodeId {
        if id.0 < FIRST_ALIAS {
            InodeId(id.0)
        } else {
            self.0.state.lock().aliases.get_inode_id(id)
        }
    }

    /// Call it for each FORGET.
    pub fn forget_inode(&self, id: KernelId, lookup_count: u64) {
        self.0.state.lock().aliases.forget(id, lookup_count);
    }

    /// Call it before a LOOKUP of `location` is answered with `inode`. A move keeps the working
    /// directories and mounts in a dentry valid, so it is tried if the kernel repeats a failed LOOKUP.
    pub async fn prepare_lookup_reply(
        &self,
        request: &Request,
        location: &Location,
        inode: &Inode,
    ) {
        if inode.kind != FileKind::Directory {
            return;
        }
        let is_moved = matches!(
            self.0.state.lock().aliases.select_dentry(inode.id, location.0),
            Some((_, true))
        );
        if is_moved {
            Box::pin(self.prepare_move(request, inode.id, location.0)).await;
        }
    }

    async fn prepare_move(&self, request: &Request, inode: InodeId, parent: KernelId) {
        let thread = request.thread;
        let Some((id, old_parent, has_failed)) = self.update_state(|state| {
            let (dentry, _) = state.aliases.select_dentry(inode, parent)?;
            let attempt = state.threads.get(&thread)?.move_attempt.as_ref();
            // Threads outside the PID namespace share one record.
            let has_failed = attempt.is_some_and(|attempt| attempt.id == dentry.id)
                || (thread == 0 && dentry.attempt.is_some());
            Some((dentry.id, dentry.location.0, has_failed))
        }) else {
            return;
        };
        if has_failed {
            return self.record_repetition(thread);
        }
        let runtime = self.0.client.get_runtime();
        let deadline = runtime.now() + LOCK_TIMEOUT.get_value();
        let is_locked = || {
            let state = self.0.state.lock();
            let parent = state.directories.get(&old_parent);
            state.mutex_holder_count > 0
                || parent.is_some_and(|parent| {
                    parent.change_count > 0 || parent.is_purging || parent.is_probing
                })
        };
        // The first pause lets the thread fall asleep, so that its system call can be read.
        runtime.sleep(POLL_INTERVAL.get_value()).await;
        while is_locked() {
            if runtime.now() >= deadline {
                return;
            }
            runtime.sleep(POLL_INTERVAL.get_value()).await;
        }
        self.poll_threads(|thread| thread.reply.can_displace(id, parent));
        let system_call = self.0.threads.read_system_call(thread);
        let is_safe = match system_call {
            Some(SystemCall::Other) => true,
            // It can hold the rename mutex itself, and nothing shows whether the move has failed.
            Some(SystemCall::Rename) => false,
            // These are not repeated, so no thread may be about to take a lock.
            Some(SystemCall::Create | SystemCall::Bind) => {
                self.wait_for_idle_mount().await && self.are_threads_idle()
            }
            // A change needs its one repetition for the gate, too.
            // Waiting for an idle mount would hold its locks while hazards arise.
            Some(_) => (self.0.state.lock().last_change_time)
                .is_none_or(|time| runtime.now() - time >= IDLE_DURATION.get_value()),
            None => self.wait_for_silence(request).await && !is_locked(),
        };
        let mut state = self.0.state.lock();
        if is_safe
            && !state.aliases.can_be_ancestor(id, parent)
            && let Some(thread) = state.threads.get_mut(&thread)
            && !thread.is_repeating(system_call)
        {
            thread.move_attempt = Some(MoveAttempt { id, source: None, request: request.arrival });
        }
    }

    /// Returns false unless the last change stays the last one for [`IDLE_DURATION`].
    async fn wait_for_idle_mount(&self) -> bool {
        let (runtime, get_change_time) =
            (self.0.client.get_runtime(), || self.0.state.lock().last_change_time);
        let Some(time) = get_change_time() else { return true };
        while runtime.now() - time < IDLE_DURATION.get_value() && get_change_time() == Some(time) {
            runtime.sleep(POLL_INTERVAL.get_value()).await;
        }
        get_change_time() == Some(time)
    }

    /// Returns false if a change has just preceded `request`, or another request follows it soon.
    async fn wait_for_silence(&self, request: &Request) -> bool {
        let (runtime, duration) = (self.0.client.get_runtime(), IDLE_DURATION.get_value());
        runtime.sleep(duration).await;
        let (is_silent, is_observable) = self.update_state(|state| {
            let is_silent =
                state.last_change_time.is_none_or(|time| runtime.now() - time >= 3 * duration)
                    && state.threads.values().all(|thread| thread.request <= request.arrival);
            (
                is_silent,
                state.threads.get(&request.thread).is_some_and(|thread| thread.is_observable),
            )
        });
        // A rename is silent while it holds the mutex and waits for the lock that this LOOKUP holds.
        is_silent && (!is_observable || self.are_threads_idle())
    }

    /// True if one thread waits for a reply, and all others that have used the mount recently sleep.
    fn are_threads_idle(&self) -> bool {
        let (ids, waiting_count) = self.update_state(|state| {
            let waiting =
                state.threads.values().filter(|thread| thread.pending_reply.strong_count() > 0);
            (Vec::from_iter(state.threads.keys().copied()), waiting.count())
        });
        waiting_count == 1 && ids.into_iter().all(|id| self.0.threads.is_idle(id))
    }
}

impl State {
    /// Counts a reply with the directory `inode`. Returns its id, and whether its attributes must come
    /// from a GETATTR. Returns `None` if a listing must not carry it.
    pub fn place_directory(
        &mut self,
        request: &Request,
        kind: ReplyKind,
        location: &Location,
        inode: InodeId,
    ) -> Option<(KernelId, bool)> {
        let Some((dentry, is_moved)) = self.aliases.select_dentry(inode, location.0) else {
            self.aliases.add_dentry(inode, inode.into(), location);
            return Some((inode.into(), false));
        };
        let (id, source) = (dentry.id, dentry.location.clone());
        // A reply has one field for the kernel id and the inode number, which only GETATTR corrects.
        let needs_getattr = is_moved || id != inode.into();
        if needs_getattr && kind == ReplyKind::Listing {
            return None;
        }
        if is_moved {
            let hashed_location = self.aliases.find_hashed_location(dentry);
            let is_contested =
                self.threads.values().any(|thread| thread.reply.can_displace(id, location.0));
            let thread = self.threads.entry(request.thread).or_default();
            match thread.move_attempt.take_if(|attempt| attempt.id == id) {
                Some(attempt) if attempt.request == request.arrival && !is_contested => {
                    thread.move_attempt = Some(MoveAttempt { source: hashed_location, ..attempt });
                    self.aliases.find_dentry(id)?.attempt = Some(request.arrival);
                }
                attempt => {
                    let failed_source = attempt.and_then(|attempt| attempt.source);
                    self.actions.removals.extend(hashed_location.or(failed_source));
                    return Some((self.create_alias(inode, id, location), true));
                }
            }
        }
        if source != *location {
            self.follow_revalidations(&[(&source, location)]);
        }
        self.aliases.set_location(id, location.clone());
        self.aliases.find_dentry(id)?.lookup_count += 1;
        Some((id, needs_getattr))
    }

    fn create_alias(&mut self, inode: InodeId, old_id: KernelId, target: &Location) -> KernelId {
        metrics::counter!("stripefold_fuse_directory_aliases_total").increment(1);
        self.revoke_directory(old_id);
        self.aliases.alias_count += 1;
        let id = KernelId(FIRST_ALIAS + self.aliases.alias_count);
        self.aliases.inodes_by_alias.insert(id, inode);
        self.aliases.add_dentry(inode, id, target);
        id
    }

    /// Such a move can have failed, and used up the one repetition of the call of `thread`.
    pub fn has_unconfirmed_move(&self, thread: ThreadId) -> bool {
        self.threads.get(&thread).is_some_and(|thread| thread.move_attempt.is_some())
    }

    /// `request` is a GETATTR of `id`. Directly after a move, it shows that the path walk has continued.
    pub fn confirm_move(&mut self, request: &Request, id: KernelId) {
        let is_confirmed = |attempt: &mut MoveAttempt| {
            (attempt.id, attempt.request) == (id, request.previous_arrival)
        };
        if let Some(thread) = self.threads.get_mut(&request.thread)
            && let Some(attempt) = thread.move_attempt.take_if(is_confirmed)
            && let Some(dentry) = self.aliases.find_dentry(id)
        {
            dentry.attempt.take_if(|request| *request == attempt.request);
        }
    }
}
