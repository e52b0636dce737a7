//! The timeouts in replies.

use std::time::Duration;

use stripefold_client::{AttributeReply, EntryReply, Validity};
use stripefold_platform::Instant;
use stripefold_protocol::{Entry, FileKind, InodeId};

use crate::directory::LeasedName;
use crate::state::{SentEntry, State};
use crate::{Coherence, KernelId, Location, Request, SHORT_NAME_TIMEOUT};

/// About 100 MB. Further names get no timeout.
const MAX_NAME_COUNT: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplyKind {
    /// The kernel holds no lock if the LOOKUP revalidates a dentry.
    Lookup,
    Listing,
    Change,
}

#[derive(Clone, Copy, Debug)]
pub struct EntryTimeouts {
    pub id: KernelId,
    pub name_timeout: Duration,
    pub attribute_timeout: Duration,
}

impl Coherence {
    /// The timeout for the reply to a GETATTR of `id`.
    pub fn grant_attributes(
        &self,
        request: &Request,
        id: KernelId,
        attributes: &AttributeReply,
    ) -> Duration {
        let now = self.0.client.get_runtime().now();
        self.update_state(|state| state.grant_attributes(request, id, attributes, now))
    }

    /// The kernel caches an ACL without a timeout. Returns true if the end of `validity` will
    /// invalidate that of `id`.
    pub fn grant_acl(&self, id: KernelId, validity: &Validity) -> bool {
        let now = self.0.client.get_runtime().now();
        let mut state = self.0.state.lock();
        let is_covered = !validity.get_timeout(now).is_zero() && !state.aliases.has_several_ids(id);
        if is_covered {
            state.record_inode(id, validity);
        }
        is_covered
    }

    /// The timeout for the reply to a LOOKUP of an absent name.
    pub fn grant_absence(
        &self,
        request: &Request,
        location: Location,
        validity: &Validity,
    ) -> Duration {
        let now = self.0.client.get_runtime().now();
        self.update_state(|state| {
            state.aliases.clear_location(&location);
            if !state.begin_grant(request, ReplyKind::Lookup, location.0) {
                return Duration::ZERO;
            }
            let timeout = state.grant_name(request, &location, None, validity, now);
            let name_lease = validity.list_leases().next().filter(|_| !timeout.is_zero());
            let entry = SentEntry {
                name: location.1,
                target: None,
                name_lease,
                attribute_leases: Vec::new(),
            };
            state.record_sent_entry(request, location.0, entry);
            timeout
        })
    }

    /// Call it once for each entry with attributes that the kernel receives. Returns `None` if a
    /// listing has to omit the attributes.
    pub fn grant_entry(
        &self,
        request: &Request,
        kind: ReplyKind,
        location: Location,
        reply: &EntryReply,
    ) -> Option<EntryTimeouts> {
        let now = self.0.client.get_runtime().now();
        self.update_state(|state| state.grant_entry(request, kind, location, reply, now))
    }
}

impl State {
    /// Returns false if an entry of `directory` may have no timeout in the reply to `request`.
    pub fn begin_grant(&mut self, request: &Request, kind: ReplyKind, directory: KernelId) -> bool {
        let Some(thread) = self.threads.get(&request.thread) else { return false };
        // Without evidence that a reply is applied, its timeouts could not be taken back.
        thread.is_observable
            && thread.request == request.arrival
            && self.directories.get(&directory).is_none_or(|directory| {
                // The answer to a revalidation can predate an own change of the name.
                (kind == ReplyKind::Change || request.arrival > directory.change_end)
                    && self.kernel.read_clock() >= directory.uncached_until
            })
    }

    fn grant_entry(
        &mut self,
        request: &Request,
        kind: ReplyKind,
        location: Location,
        EntryReply { attributes, validity }: &EntryReply,
        now: Instant,
    ) -> Option<EntryTimeouts> {
        let inode = &attributes.inode;
        let (id, needs_getattr) = match inode.kind {
            FileKind::Directory => {
                let placement = self.record_directory_reply(request, kind, &location, inode)?;
                let reply = &mut self.threads.entry(request.thread).or_default().reply;
                reply.placements.push((placement.0, location.0));
                placement
            }
            _ => {
                self.aliases.clear_location(&location);
                (inode.id.into(), false)
            }
        };
        // No other request can be attributed to a thread outside the PID namespace.
        if request.thread == 0 && kind == ReplyKind::Lookup {
            self.record_source(&location, inode.id);
            // A probe would block the helper of the LOOKUP that follows the revalidation of an alias.
            self.actions.probes.extend((!needs_getattr).then_some(location.0));
        }
        let mut timeouts =
            EntryTimeouts { id, name_timeout: Duration::ZERO, attribute_timeout: Duration::ZERO };
        if !self.begin_grant(request, kind, location.0) {
            return Some(timeouts);
        }
        // The kernel applies the attributes in the reply to a change even after an invalidation, which
        // is safe only while the directory lock guards the one name of the inode.
        let has_other_names = kind == ReplyKind::Change && inode.link_count > 1;
        if !needs_getattr && !has_other_names {
            timeouts.attribute_timeout = self.grant_attributes(request, id, attributes, now);
        }
        let entry = Some(Entry { inode: inode.id, kind: inode.kind });
        timeouts.name_timeout = self.grant_name(request, &location, entry, validity, now);

        let name_lease = validity.list_leases().next().filter(|_| !timeouts.name_timeout.is_zero());
        let attribute_leases = attributes.validity.list_leases();
        let entry = SentEntry {
            name: location.1.clone(),
            target: Some((id, inode.clone())),
            name_lease,
            attribute_leases: attribute_leases
                .filter(|_| !timeouts.attribute_timeout.is_zero())
                .collect(),
        };
        self.record_sent_entry(request, location.0, entry);
        if kind == ReplyKind::Lookup && name_lease.is_some() {
            self.record_revalidation(request, location, inode.id);
        }
        Some(timeouts)
    }

    fn record_sent_entry(&mut self, request: &Request, directory: KernelId, entry: SentEntry) {
        if entry.name_lease.is_some() || !entry.attribute_leases.is_empty() {
            let is_unlocked = self.ensure_directory(directory).change_count > 0;
            let reply = &mut self.threads.entry(request.thread).or_default().reply;
            (reply.directory, reply.arrival) =
                (Some(directory), if is_unlocked { 0 } else { request.arrival });
            reply.entries.push(entry);
        }
    }

    fn record_revalidation(&mut self, request: &Request, location: Location, inode: InodeId) {
        let reply = &mut self.threads.entry(request.thread).or_default().reply;
        reply.revalidation = Some((inode, vec![location]));
    }

    fn grant_attributes(
        &mut self,
        request: &Request,
        id: KernelId,
        AttributeReply { inode, validity }: &AttributeReply,
        now: Instant,
    ) -> Duration {
        let timeout = validity.get_timeout(now);
        if timeout.is_zero() {
            return timeout;
        }
        if inode.kind == FileKind::Directory {
            let is_outdated = request.arrival < self.ensure_directory(id).times_change;
            if is_outdated || self.has_hazards(id) || self.aliases.has_several_ids(id) {
                return Duration::ZERO;
            }
            let thread = if self.has_unapplied_attributes(id) { 0 } else { request.thread };
            self.ensure_directory(id).attribute_request = Some((thread, request.arrival));
            self.ensure_directory(id).attribute_grant = self.create_sequence();
        } else if id != inode.id.into() {
            return Duration::ZERO;
        }
        self.record_inode(id, validity);
        timeout
    }

    fn record_inode(&mut self, id: KernelId, validity: &Validity) {
        for lease in validity.list_leases() {
            self.leases.entry(lease).or_default().inodes.insert(id);
        }
    }

    fn grant_name(
        &mut self,
        request: &Request,
        location: &Location,
        entry: Option<Entry>,
        validity: &Validity,
        now: Instant,
    ) -> Duration {
        let mut timeout = validity.get_timeout(now).min(self.kernel.get_max_name_timeout());
        if self.kernel.read_clock() < self.ensure_directory(location.0).short_timeouts_until {
            timeout = timeout.min(SHORT_NAME_TIMEOUT);
        }
        if !self.record_name(location, entry, validity, (timeout, now + timeout), now) {
            return Duration::ZERO;
        }
        self.longest_name_timeout = self.longest_name_timeout.max(timeout);
        let reply = &mut self.threads.entry(request.thread).or_default().reply;
        reply.name_timeout = reply.name_timeout.max(timeout);
        timeout
    }

    /// Returns false if `validity` does not let the kernel hold the name until `deadline`.
    pub fn record_name(
        &mut self,
        location @ (directory, name): &Location,
        entry: Option<Entry>,
        validity: &Validity,
        (timeout, deadline): (Duration, Instant),
        now: Instant,
    ) -> bool {
        let remaining_term = validity.get_timeout(now);
        let is_covered = !remaining_term.is_zero()
            && deadline <= now + remaining_term
            && self.name_count < MAX_NAME_COUNT
            && !self.aliases.has_several_ids(*directory);
        let Some(lease) = validity.list_leases().next().filter(|_| is_covered) else {
            return false;
        };
        self.leases.entry(lease).or_default().directory = Some(*directory);
        entry.into_iter().for_each(|entry| self.record_source(location, entry.inode));
        let previous = self.find_name(location);
        let timeout = previous.map_or(timeout, |previous| previous.timeout.max(timeout));
        let record =
            LeasedName { lease, entry, deadline, period: self.period, timeout, is_replaced: false };
        self.ensure_directory(*directory).names.insert(name.clone(), record);
        self.name_count += usize::from(previous.is_none());
        true
    }
}
