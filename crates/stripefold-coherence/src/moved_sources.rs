//! Renames whose source another mount has just moved to their target.
//!
//! The kernel resolves the source and then the target. If it finds one inode under both, it takes
//! them for hard links, and reports success without a RENAME. See journal/moved-sources.md.

use stripefold_client::{EntryReply, LookupReply};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, FileKind, InodeId, Result};

use crate::directory::{Directory, Sequence};
use crate::state::State;
use crate::{Coherence, KernelId, Location, Request, SystemCall, ThreadId};

const POLL_INTERVAL: Tunable = Tunable::from_millis(1);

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
    /// `last` was answered with `ESTALE`.
    is_refused: bool,
}

fn has_single_name(entry: &EntryReply) -> bool {
    let inode = &entry.attributes.inode;
    inode.link_count <= 1 || inode.kind == FileKind::Directory
}

fn find_inode_id(reply: &LookupReply) -> Option<InodeId> {
    match reply {
        LookupReply::Found(entry) => Some(entry.attributes.inode.id),
        LookupReply::Absent(_) => None,
    }
}

impl Coherence {
    /// Call it with the `reply` to each LOOKUP. Returns one that does not make the kernel skip a
    /// RENAME.
    pub async fn hide_moved_source(
        &self,
        request: &Request,
        location: &Location,
        reply: LookupReply,
    ) -> Result<LookupReply> {
        let (inode, thread) = (find_inode_id(&reply), request.thread);
        let (source, is_same_call, has_cached_source) = {
            let mut state = self.0.state.lock();
            let source = state.record_lookup(request, location, inode)?;
            let is_same_call = (source.as_ref())
                .is_some_and(|source| state.is_unchanged_since(location.0, source.arrival));
            let is_cached =
                |id| state.is_delayed(request) || state.has_other_location(id, location);
            (source, is_same_call, inode.is_some_and(is_cached))
        };
        let LookupReply::Found(entry) = &reply else { return Ok(reply) };
        let is_renaming = || self.0.threads.read_system_call(thread) == Some(SystemCall::Rename);
        if source.is_none() && !has_cached_source || !is_renaming() {
            return Ok(reply);
        }
        // The move has ended the lease, so a later call would have begun with a GETATTR.
        let is_unleased = entry.validity.get_timeout(self.0.client.get_runtime().now()).is_zero();
        let is_target = is_unleased && (is_same_call || !self.can_repeat_call(thread));
        if let Some(source) = source.filter(|_| is_target) {
            return Box::pin(self.lookup_previous_target(&source, location)).await;
        }
        if has_single_name(entry) {
            self.0.state.lock().end_failed_repetition(thread);
            // `location` can be the source instead. The repeated call sends a LOOKUP for both names.
            self.release_lock(thread, location.0, false).inspect_err(|_| {
                let mut state = self.0.state.lock();
                let history = state.threads.entry(thread).or_default().lookups.as_mut();
                history.into_iter().for_each(|history| history.is_refused = true);
            })?;
        }
        Ok(reply)
    }

    /// Returns for `target` what the name of `source` refers to now: nothing after a rename, and the
    /// previous target after an exchange. The shard resolves both names again for the RENAME.
    async fn lookup_previous_target(
        &self,
        source: &ResolvedName,
        target: &Location,
    ) -> Result<LookupReply> {
        let (client, runtime) = (&self.0.client, self.0.client.get_runtime());
        let deadline = runtime.now() + client.get_cluster().get_longest_lease_term();
        let (directory, name) = &source.location;
        loop {
            let mut reply = client.lookup(self.get_inode_id(*directory), name).await?;
            if find_inode_id(&reply) != source.inode {
                match &mut reply {
                    LookupReply::Absent(validity) => *validity = Default::default(),
                    LookupReply::Found(entry) => {
                        (entry.validity, entry.attributes.validity) = Default::default()
                    }
                }
                return Ok(reply);
            }
            let reply = client.lookup(self.get_inode_id(target.0), &target.1).await?;
            let is_contradictory = find_inode_id(&reply) == source.inode
                && matches!(&reply, LookupReply::Found(entry) if has_single_name(entry));
            if !is_contradictory || runtime.now() >= deadline {
                return Ok(reply);
            }
            // The revocation of the source has not arrived, or the names were exchanged again.
            runtime.sleep(POLL_INTERVAL.get_value()).await;
        }
    }
}

impl State {
    /// Returns the directly preceding LOOKUP if it has found `inode` under another name. Fails with
    /// `Stale` if the kernel has ignored that error, as it does for a revalidation.
    fn record_lookup(
        &mut self,
        request: &Request,
        location: &Location,
        inode: Option<InodeId>,
    ) -> Result<Option<ResolvedName>> {
        let thread = self.threads.entry(request.thread).or_default();
        let history = thread.lookups.take();
        if let Some(LookupHistory { last, .. }) = &history
            && last.inode.is_none()
            && last.location != *location
        {
            thread.failed_lookup = last.arrival;
        }
        let is_adjacent =
            |history: &LookupHistory| history.last.arrival == request.previous_arrival;
        let preceding = match history.filter(is_adjacent) {
            Some(LookupHistory { last, preceding, is_refused }) if last.location == *location => {
                if is_refused && self.is_unchanged_since(location.0, last.arrival) {
                    return Err(Errno::Stale.into());
                }
                preceding
            }
            history => history.map(|history| history.last),
        };
        let source =
            preceding.as_ref().filter(|name| inode.is_some() && name.inode == inode).cloned();
        let last = ResolvedName { location: location.clone(), inode, arrival: request.arrival };
        self.threads.entry(request.thread).or_default().lookups =
            Some(LookupHistory { last, preceding, is_refused: false });
        Ok(source)
    }

    /// A rename looks up no other name after an absent one, so its repetition has ended.
    fn end_failed_repetition(&mut self, id: ThreadId) {
        let thread = self.threads.entry(id).or_default();
        if thread.failed_lookup > thread.repetition_start {
            thread.repeated_call = None;
        }
    }

    /// True if `id` has had no own change and no reply with an attribute timeout since `arrival`.
    fn is_unchanged_since(&self, id: KernelId, arrival: Sequence) -> bool {
        arrival > self.previous_period_start
            && self.directories.get(&id).is_none_or(|directory| {
                directory.change_count == 0
                    && arrival > directory.change_end.max(directory.attribute_grant)
            })
    }

    /// True if a sweep can have forgotten a name that the call of `request` found in the kernel's cache.
    fn is_delayed(&self, request: &Request) -> bool {
        request.arrival < self.previous_period_start || self.period < self.min_timely_period
    }

    /// True if the kernel can resolve another name than `location` to `inode` without a LOOKUP.
    fn has_other_location(&self, inode: InodeId, location: &Location) -> bool {
        let Some((other, period)) = self.leased_locations.get(&inode) else { return false };
        let can_hold_inode = |directory: &Directory| {
            let entry = directory.names.get(&other.1).and_then(|leased| leased.entry);
            entry.map_or(!directory.hazards.is_empty(), |entry| entry.inode == inode)
        };
        *period < self.min_exact_location_period
            || other != location && self.directories.get(&other.0).is_some_and(can_hold_inode)
    }

    pub(crate) fn record_leased_location(&mut self, inode: InodeId, location: &Location) {
        self.leased_locations.insert(inode, (location.clone(), self.period));
    }
}
