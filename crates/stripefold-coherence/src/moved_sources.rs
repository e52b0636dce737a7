//! Renames whose source another mount has just moved to their target.
//!
//! The kernel resolves the source and then the target. If it finds one inode under both, it takes
//! them for hard links, and reports success without a RENAME. So a LOOKUP that can be that of such a
//! target gets `ESTALE`. See journal/moved-sources.md.

use std::time::Duration;

use stripefold_client::LookupReply;
use stripefold_platform::Instant;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, FileKind, Inode, InodeId, Result};

use crate::directory::{Expiry, HazardKind, Sequence};
use crate::state::{State, Thread};
use crate::{Coherence, KernelId, Location, Request, SystemCall, ThreadId};

const POLL_INTERVAL: Tunable = Tunable::from_millis(1);
/// How long a LOOKUP waits for the lock of an uncached source's directory.
const LOCK_TIMEOUT: Tunable = Tunable::from_millis(200);
/// Each attempt fails only if another mount exchanges the names again.
const MAX_LOOKUP_ATTEMPTS: usize = 8;

#[derive(Clone)]
struct ResolvedName {
    location: Location,
    inode: Option<InodeId>,
    arrival: Sequence,
}

/// The last LOOKUP of a thread.
#[derive(Clone)]
pub struct LookupHistory {
    last: ResolvedName,
    /// The LOOKUP of another name directly before those of `last.location`.
    preceding: Option<ResolvedName>,
}

fn find_inode(reply: &LookupReply) -> Option<&Inode> {
    match reply {
        LookupReply::Found(entry) => Some(&entry.attributes.inode),
        LookupReply::Absent(_) => None,
    }
}

fn has_inode(reply: &LookupReply, id: InodeId) -> bool {
    find_inode(reply).is_some_and(|inode| inode.id == id)
}

fn remove_validity(mut reply: LookupReply) -> LookupReply {
    match &mut reply {
        LookupReply::Absent(validity) => *validity = Default::default(),
        LookupReply::Found(entry) => {
            (entry.validity, entry.attributes.validity) = Default::default()
        }
    }
    reply
}

impl Coherence {
    /// The answer to a LOOKUP. It never makes the kernel skip a RENAME.
    pub async fn lookup_name(&self, request: &Request, location: &Location) -> Result<LookupReply> {
        let mut reply = self.0.client.lookup(self.get_inode_id(location.0), &location.1).await?;
        for _ in 0..MAX_LOOKUP_ATTEMPTS {
            let sources = self.0.state.lock().record_lookup(request, location, find_inode(&reply));
            let Some(inode) = find_inode(&reply).filter(|_| !sources.is_empty()) else {
                return Ok(reply);
            };
            match Box::pin(self.check_sources(request, location, inode.id, sources)).await? {
                Some(other_reply) => reply = other_reply,
                None => return Ok(reply),
            }
        }
        Err(Errno::Stale.into())
    }

    /// Returns another reply unless `inode` is a safe answer for `target`.
    async fn check_sources(
        &self,
        request: &Request,
        target: &Location,
        inode: InodeId,
        sources: Vec<Location>,
    ) -> Result<Option<LookupReply>> {
        // The thread has sent its request, and is about to sleep.
        while self.0.threads.is_call_hidden(request.thread).is_none() {
            self.0.client.get_runtime().sleep(POLL_INTERVAL.get_value()).await;
        }
        let call = self.0.threads.read_system_call(request.thread);
        if call.is_some_and(|call| call != SystemCall::Rename) {
            return Ok(None);
        }
        for source in sources {
            let reply = self.fetch_name(&source).await?;
            if has_inode(&reply, inode) {
                continue;
            }
            // That is what the target was before the other mount's rename or exchange. The shard
            // resolves both names again for the RENAME.
            if self.0.state.lock().is_rename_target(request, target.0) {
                return Ok(Some(remove_validity(reply)));
            }
            self.update_state(|state| state.invalidate_source(&source));
            let timeout = self.choose_lock_timeout(request.thread, call, &source, inode);
            // A LOOKUP holds the lock of its own directory.
            if source.0 == target.0 || !self.wait_for_unlock(request, source.0, timeout).await {
                return Err(self.release_locks(request.thread, call, vec![source.0, target.0]));
            }
        }
        let reply = self.fetch_name(target).await?;
        Ok(Some(reply).filter(|reply| !has_inode(reply, inode)))
    }

    /// The revocation of a name can arrive after its new name has become visible.
    async fn fetch_name(&self, (directory, name): &Location) -> Result<LookupReply> {
        match self.0.client.lookup_uncached(self.get_inode_id(*directory), name).await {
            Err(Error::Posix(Errno::Stale | Errno::NotFound)) => {
                Ok(LookupReply::Absent(Default::default()))
            }
            result => result,
        }
    }

    /// How long to wait for the lock of the directory of `source`, which the call itself can hold.
    fn choose_lock_timeout(
        &self,
        thread: ThreadId,
        call: Option<SystemCall>,
        source: &Location,
        inode: InodeId,
    ) -> Duration {
        if call.is_some() && !self.is_repeating(thread, call) {
            return 3 * POLL_INTERVAL.get_value();
        }
        let (mut state, now) = (self.0.state.lock(), self.0.kernel.read_clock());
        let record = state.ensure_directory(source.0).sources.get_mut(&(source.1.clone(), inode));
        // Without thread ids this is probably a repeated `stat`: a rename would have found `source` again.
        if thread == 0
            && record.is_some_and(|record| std::mem::replace(&mut record.has_delayed_lookup, true))
        {
            return 2 * self.0.client.get_cluster().get_longest_lease_term();
        }
        // A call that is repeated after the expiry cannot find `source` in the cache.
        state.find_expiry_time(source).map_or(LOCK_TIMEOUT.get_value(), |time| time.max(now) - now)
    }

    /// Returns true on evidence that the thread of `request` does not hold the lock of `id`.
    async fn wait_for_unlock(&self, request: &Request, id: KernelId, timeout: Duration) -> bool {
        let is_unlocked = || {
            let mut state = self.0.state.lock();
            let directory = state.ensure_directory(id);
            directory.change_count > 0 || directory.lock_event > request.arrival
        };
        let deadline = self.0.kernel.read_clock() + timeout;
        while !is_unlocked() && self.0.kernel.read_clock() < deadline {
            self.0.client.get_runtime().sleep(POLL_INTERVAL.get_value()).await;
        }
        is_unlocked()
    }
}

impl Thread {
    /// The directory of its last request, if that can have resolved the source of a rename.
    pub fn find_source_directory(&self) -> Option<KernelId> {
        let last = &self.lookups.as_ref()?.last;
        (last.inode.is_some() && self.request <= last.arrival).then_some(last.location.0)
    }

    /// The lock of `id` has been free after `end`.
    pub fn forget_lookups(&mut self, id: KernelId, end: Sequence) {
        self.lookups
            .take_if(|LookupHistory { last, .. }| last.location.0 == id && last.arrival < end);
    }
}

impl State {
    pub(crate) fn record_getattr_time(&mut self, id: ThreadId, now: Instant) {
        if let Some(thread) = self.threads.get_mut(&id).filter(|_| id != 0) {
            thread.getattr_time = now;
        }
    }

    /// Returns the other names under which the call of `request` can have found `inode`.
    fn record_lookup(
        &mut self,
        request: &Request,
        location: &Location,
        inode: Option<&Inode>,
    ) -> Vec<Location> {
        let thread = self.threads.entry(request.thread).or_default();
        let is_adjacent =
            |history: &LookupHistory| history.last.arrival >= request.previous_arrival;
        // The kernel follows a failed revalidation with another LOOKUP.
        let preceding = match thread.lookups.take().filter(is_adjacent) {
            Some(history) if history.last.location == *location => history.preceding,
            history => history.map(|history| history.last),
        };
        if request.thread != 0 {
            let (inode, arrival) = (inode.map(|inode| inode.id), request.arrival);
            let last = ResolvedName { location: location.clone(), inode, arrival };
            thread.lookups = Some(LookupHistory { last, preceding: preceding.clone() });
        }
        // A rename sends no GETATTR between resolving its source and its target.
        let getattr_time = thread.getattr_time;
        let Some(inode) = inode else { return Vec::new() };
        let preceding =
            preceding.filter(|name| name.inode == Some(inode.id)).map(|name| name.location);
        // The kernel never has one directory in two parents.
        let is_possible = |source: &&Location| {
            *source != location && (inode.kind != FileKind::Directory || source.0 == location.0)
        };
        let can_be_cached = !self.is_rename_target(request, location.0);
        let cached = self.list_source_locations(inode.id).filter(|source| {
            can_be_cached
                && is_possible(source)
                && self.is_cached_after(source, inode.id, getattr_time)
        });
        preceding.iter().filter(is_possible).chain(cached).cloned().collect()
    }

    /// True if `request` directly follows another LOOKUP, although any other call than a rename
    /// would have sent a GETATTR of its directory `id` in between.
    fn is_rename_target(&self, request: &Request, id: KernelId) -> bool {
        let find_proof = || {
            let preceding =
                self.threads.get(&request.thread)?.lookups.as_ref()?.preceding.as_ref()?;
            let directory = self.directories.get(&id)?;
            let start = directory.repeating_threads.get(&request.thread)?.start;
            Some(directory.attribute_grant < start && start < preceding.arrival)
        };
        find_proof() == Some(true)
    }

    /// Starts the purge of `source`, for which a repeated call then waits in its path walk.
    fn invalidate_source(&mut self, source: &Location) {
        self.revoke_directory(source.0);
        let expiry = Expiry::At(self.compute_expiry_time(LOCK_TIMEOUT.get_value()));
        self.add_hazard(source.clone(), HazardKind::Revoked, expiry);
        self.actions.purges.push(source.0);
    }
}
