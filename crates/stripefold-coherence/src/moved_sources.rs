//! Renames whose source another mount has just moved to their target.
//!
//! The kernel resolves the source and then the target. If it finds one inode under both, it takes
//! them for hard links, and reports success without a RENAME. So a LOOKUP that can be that of such a
//! target gets another kernel id. See journal/moved-sources.md.

use stripefold_client::LookupReply;
use stripefold_platform::Instant;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, FileKind, Inode, InodeId, Result};

use crate::directory::{Expiry, HazardKind, Sequence};
use crate::repetitions::request_repetition;
use crate::state::{State, Thread};
use crate::{Coherence, KernelId, Location, Request, SystemCall, ThreadId};

const POLL_INTERVAL: Tunable = Tunable::from_millis(1);
/// How long a call waits for the purge of a source that the kernel may not have.
const PURGE_TIMEOUT: Tunable = Tunable::from_millis(200);

#[derive(Clone)]
pub struct ResolvedName {
    location: Location,
    pub inode: Option<InodeId>,
    is_directory: bool,
    /// See [`State::create_removal_alias`].
    pub is_removal_alias: bool,
    pub arrival: Sequence,
}

/// The last LOOKUP of a thread.
#[derive(Clone)]
pub struct LookupHistory {
    pub last: ResolvedName,
    /// The LOOKUP of another name directly before those of `last.location`.
    preceding: Option<ResolvedName>,
}

impl LookupHistory {
    pub fn is_last_absent(&self) -> bool {
        self.last.inode.is_none()
    }
}

pub(crate) fn find_inode(reply: &LookupReply) -> Option<&Inode> {
    match reply {
        LookupReply::Found(entry) => Some(&entry.attributes.inode),
        LookupReply::Absent(_) => None,
    }
}

impl Coherence {
    /// Returns an alias of `inode` if its usual id at `target` could make the kernel skip a RENAME.
    pub(crate) async fn check_sources(
        &self,
        request: &Request,
        target: &Location,
        inode: &Inode,
        sources: Vec<Location>,
    ) -> Result<Option<KernelId>> {
        // The thread has sent its request, and is about to sleep.
        while self.0.threads.is_call_hidden(request.thread).is_none() {
            self.0.client.get_runtime().sleep(POLL_INTERVAL.get_value()).await;
        }
        let call = self.0.threads.read_system_call(request.thread);
        if call.is_some_and(|call| call != SystemCall::Rename)
            || self
                .confirm_links(inode, &[&sources[..], std::slice::from_ref(target)].concat())
                .await?
        {
            return Ok(None);
        }
        let is_last_component = call.is_some() && inode.kind == FileKind::Regular;
        // Before the purge, whose wait for the lock would block the helper.
        let is_walk = !is_last_component && self.confirm_path_walk(request, target.0).await;
        self.update_state(|state| {
            state.has_hidden_callers |= call.is_none();
            sources.iter().for_each(|source| state.invalidate_source(source, inode.id));
        });
        // The kernel opens other kinds without a request, and an alias of a FIFO would be another pipe.
        let can_have_alias =
            matches!(inode.kind, FileKind::Regular | FileKind::Symlink | FileKind::Directory);
        if is_walk {
            Ok(None)
        } else if !can_have_alias || call.is_some() && self.is_first_attempt(request.thread, call) {
            Err(request_repetition())
        } else {
            Ok(Some(self.update_state(|state| {
                // A removal can follow, and no thread id links it to this LOOKUP.
                if request.thread == 0 && inode.kind == FileKind::Directory {
                    state.record_source(target, inode.id);
                }
                state.create_alias(inode, target)
            })))
        }
    }

    /// Asks the shards, because the revocation of a name can arrive after its new name is visible.
    async fn confirm_links(&self, inode: &Inode, locations: &[Location]) -> Result<bool> {
        if inode.kind == FileKind::Directory {
            return Ok(false);
        }
        for (directory, name) in locations {
            // A source outlasts the kernel's inode of its directory.
            let Some(directory) = self.find_inode_id(*directory) else { return Ok(false) };
            match self.0.client.lookup_uncached(directory, name).await {
                Ok(reply)
                    if find_inode(&reply)
                        .is_some_and(|found| found.id == inode.id && found.link_count > 1) => {}
                Ok(_) | Err(Error::Posix(Errno::Stale | Errno::NotFound)) => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    /// Call it before `id` is opened or changed. The alias of a file would have its own pages and
    /// attributes, so this fails with `Stale`, once the repeated call will get the usual id.
    pub async fn refuse_file_alias(&self, id: KernelId) -> Result<()> {
        let inode = self.get_inode_id(id);
        if id == inode.into() || self.0.state.lock().aliases.is_directory(inode) {
            return Ok(());
        }
        let is_purged = |state: &State| {
            let mut sources = state.list_source_locations(inode);
            !sources.any(|(id, name)| {
                let sources = state.directories.get(id).map(|directory| &directory.sources);
                sources
                    .and_then(|sources| sources.get(&(name.clone(), inode)))
                    .is_some_and(|source| source.is_moved)
            })
        };
        Box::pin(self.wait_until(self.0.client.get_cluster().get_longest_lease_term(), is_purged))
            .await;
        Err(Errno::Stale.into())
    }
}

impl Thread {
    /// The directory of its last LOOKUP, if that can have resolved the source of a rename, or a
    /// directory that its call removes.
    pub fn find_source_directory(&self) -> Option<KernelId> {
        let last = &self.lookups.as_ref()?.last;
        (last.is_directory || last.inode.is_some() && self.request <= last.arrival)
            .then_some(last.location.0)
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

    /// The last LOOKUP of `thread`, if that was of `location`.
    pub(crate) fn find_last_lookup(
        &self,
        thread: ThreadId,
        location: &Location,
    ) -> Option<&ResolvedName> {
        let last = &self.threads.get(&thread)?.lookups.as_ref()?.last;
        (last.location == *location).then_some(last)
    }

    /// Returns the other names under which the call of `request` can have found `inode`.
    pub(crate) fn record_lookup(
        &mut self,
        request: &Request,
        location: &Location,
        reply: &LookupReply,
    ) -> Vec<Location> {
        let (thread, inode) = (self.threads.entry(request.thread).or_default(), find_inode(reply));
        // A rename that fails with `ENOENT` sends no further request.
        if thread
            .lookups
            .as_ref()
            .is_some_and(|history| history.is_last_absent() && history.last.location != *location)
        {
            thread.repeated_call.take_if(|call| *call == Some(SystemCall::Rename));
        }
        let is_adjacent =
            |history: &LookupHistory| history.last.arrival >= request.previous_arrival;
        // The kernel follows a failed revalidation with another LOOKUP.
        let preceding = match thread.lookups.take().filter(is_adjacent) {
            Some(history) if history.last.location == *location => history.preceding,
            history => history.map(|history| history.last),
        };
        if request.thread != 0 {
            let is_directory = inode.is_some_and(|inode| inode.kind == FileKind::Directory);
            let (inode, arrival) = (inode.map(|inode| inode.id), request.arrival);
            let last = ResolvedName {
                location: location.clone(),
                inode,
                is_directory,
                is_removal_alias: false,
                arrival,
            };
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
        let cached = self.list_source_locations(inode.id).filter(|source| {
            is_possible(source) && self.is_cached_after(source, inode.id, getattr_time)
        });
        preceding.iter().filter(is_possible).chain(cached).cloned().collect()
    }

    /// Starts the purge of `source`, for which a repeated call then waits in its path walk.
    pub(crate) fn invalidate_source(&mut self, source: &Location, inode: InodeId) {
        let record = self.ensure_directory(source.0).sources.entry((source.1.clone(), inode));
        record.and_modify(|record| record.is_moved = true);
        self.revoke_directory(source.0);
        let expiry = Expiry::At(self.compute_expiry_time(PURGE_TIMEOUT.get_value()));
        self.add_hazard(source.clone(), HazardKind::Revoked, expiry);
        self.actions.purges.push(source.0);
    }
}
