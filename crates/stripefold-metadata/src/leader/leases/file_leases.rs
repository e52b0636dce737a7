//! Short leases of single files (I7). They are neither logged nor revoked: the reply to a change of
//! the file waits for their end. See journal/file-leases.md.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::image::is_image_id;
use stripefold_protocol::timing::{FILE_LEASE_TERM, Tunable, add_drift_margin};
use stripefold_protocol::{CacheId, FileKind, Inode, InodeId, Result};
use stripefold_shard::Reader;
use tokio::sync::SetOnce;

use crate::leader::Leader;

/// After a lease has delayed a reply, the files of its directory get none for this long.
const REFUSAL_PERIOD: Tunable = Tunable::from_secs(5);
const MAX_LEASE_COUNT: usize = 65_536;

struct Lease {
    directory: InodeId,
    /// `None` if there are several.
    holder: Option<CacheId>,
    end: Instant,
}

#[derive(Default)]
struct State {
    leases: FxHashMap<InodeId, Lease>,
    refusal_ends: FxHashMap<InodeId, Instant>,
    /// The changed files of the entries whose clients can return before this node has applied them,
    /// each with the index of its entry and the author.
    early_changes: VecDeque<(u64, InodeId, CacheId)>,
    /// The next leader has the list of leases, so no further one is granted.
    is_handed_over: bool,
}

pub struct FileLeases {
    /// An earlier leader can have leased the files with ids up to this, until `inherited_end`.
    last_inherited_id: InodeId,
    inherited_end: Instant,
    /// Set once `state` has the leases of the previous leader, which replace that assumption.
    inheritance: SetOnce<()>,
    state: Mutex<State>,
}

impl FileLeases {
    pub fn new(last_inherited_id: InodeId, now: Instant) -> Self {
        let inherited_end = now + add_drift_margin(FILE_LEASE_TERM);
        let (inheritance, state) = Default::default();
        Self { last_inherited_id, inherited_end, inheritance, state }
    }

    /// Until then, an earlier leader can have leased files that `state` lacks.
    fn get_unknown_lease_end(&self) -> Instant {
        if self.inheritance.initialized() { Instant::default() } else { self.inherited_end }
    }

    /// Ends the grants. Returns each leased file with its directory, or `None` if they are not all known.
    pub(super) fn hand_over_leases(&self, now: Instant) -> Option<Vec<(InodeId, InodeId)>> {
        let mut state = self.state.lock();
        state.is_handed_over = true;
        let leases = state.leases.iter().filter(|(_, lease)| now < lease.end);
        let files = leases.map(|(file, lease)| (*file, lease.directory));
        (now >= self.get_unknown_lease_end()).then(|| files.collect())
    }

    /// `files` is the previous leader's result of [`Self::hand_over_leases`].
    pub(super) fn inherit_leases(&self, files: Vec<(InodeId, InodeId)>) {
        let mut state = self.state.lock();
        for (file, directory) in files {
            let own_end = state.leases.get(&file).map(|lease| lease.end);
            let end = self.inherited_end.max(own_end.unwrap_or_default());
            state.leases.insert(file, Lease { directory, holder: None, end });
        }
        let _ = self.inheritance.set(());
    }

    /// When no other cache than `cache` can use a lease of `inodes` any more.
    fn find_end(
        &self,
        state: &mut State,
        inodes: &[Inode],
        cache: CacheId,
        now: Instant,
    ) -> Instant {
        let files = inodes.iter().filter(|inode| inode.kind == FileKind::Regular);
        let ends = files.map(|inode| match inode.id <= self.last_inherited_id {
            true => state.record_change(inode.id, cache, now).max(self.get_unknown_lease_end()),
            false => state.record_change(inode.id, cache, now),
        });
        ends.fold(now, Instant::max)
    }

    /// Returns false if the reply to the entry at `index`, which has changed `inodes`, has to wait.
    pub fn admit_early_reply(
        &self,
        index: u64,
        inodes: &[Inode],
        cache: CacheId,
        now: Instant,
    ) -> bool {
        let mut state = self.state.lock();
        state.early_changes.extend(inodes.iter().map(|inode| (index, inode.id, cache)));
        self.find_end(&mut state, inodes, cache, now) == now
    }

    /// Call it once the entry at `index` is applied.
    pub fn forget_early_changes(&self, index: u64) {
        let changes = &mut self.state.lock().early_changes;
        while changes.pop_front_if(|change| change.0 <= index).is_some() {}
    }

    pub fn remove_expired(&self, now: Instant) {
        let mut state = self.state.lock();
        state.leases.retain(|_, lease| now < lease.end);
        state.refusal_ends.retain(|_, end| now < *end);
    }
}

impl State {
    /// Returns the earliest time for the reply to a change of `file` by `cache`.
    fn record_change(&mut self, file: InodeId, cache: CacheId, now: Instant) -> Instant {
        match self.leases.get(&file) {
            Some(lease) if now < lease.end && lease.holder != Some(cache) => {
                self.refusal_ends.insert(lease.directory, now + REFUSAL_PERIOD.get_value());
                lease.end
            }
            _ => now,
        }
    }
}

impl Leader {
    /// Fails like [`Self::check_no_logged_attributes`]. Returns true if `cache` has leased all `inodes`.
    pub fn admit_inode_read<'a>(
        self: &Arc<Self>,
        reader: Reader<'_>,
        mut inodes: impl Iterator<Item = &'a Inode> + Clone,
        cache: CacheId,
        should_lease: bool,
    ) -> Result<bool> {
        self.check_no_logged_attributes(reader, inodes.clone(), cache)?;
        Ok(should_lease && inodes.all(|inode| self.grant_file_lease(reader, inode, cache)))
    }

    /// No entry is applied while `reader` exists, so each later change finds the lease.
    fn grant_file_lease(&self, reader: Reader<'_>, inode: &Inode, cache: CacheId) -> bool {
        let (mut state, now) = (self.leases.file_leases.state.lock(), self.runtime.now());
        let is_granted = inode.kind == FileKind::Regular
            && inode.link_count > 0
            && !inode.is_volatile
            && !is_image_id(inode.id)
            && !state.is_handed_over
            && (state.early_changes.iter()).all(|&(index, id, author)| {
                index <= reader.index || id != inode.id || author == cache
            })
            && !state.refusal_ends.contains_key(&inode.parent)
            && state.leases.len() < MAX_LEASE_COUNT;
        if is_granted {
            let lease = Lease { directory: inode.parent, holder: None, end: now };
            let lease = state.leases.entry(inode.id).or_insert(lease);
            lease.holder = (lease.end <= now || lease.holder == Some(cache)).then_some(cache);
            lease.end = now + add_drift_margin(FILE_LEASE_TERM);
        }
        is_granted
    }

    /// Call it before the reply to a change of `inodes` by `cache`.
    pub async fn wait_for_file_leases(&self, inodes: &[Inode], cache: CacheId) {
        let leases = &self.leases.file_leases;
        self.delay_reply(|state| leases.find_end(state, inodes, cache, self.runtime.now())).await;
    }

    /// Call it before the reply that grants `cache` the write lease of `directory`.
    pub async fn wait_for_directory_files(&self, directory: InodeId, cache: CacheId) {
        let leases = &self.leases.file_leases;
        let is_affected =
            |lease: &&Lease| lease.directory == directory && lease.holder != Some(cache);
        let find_end = |state: &mut State| {
            let ends = state.leases.values().filter(is_affected).map(|lease| lease.end);
            ends.fold(leases.get_unknown_lease_end(), Instant::max)
        };
        self.delay_reply(find_end).await;
    }

    async fn delay_reply(&self, find_end: impl Fn(&mut State) -> Instant) {
        let leases = &self.leases.file_leases;
        let is_inherited = leases.inheritance.initialized();
        let mut end = find_end(&mut leases.state.lock());
        if self.runtime.now() < end {
            metrics::counter!("stripefold_metadata_file_lease_waits_total").increment(1);
            if !is_inherited && self.runtime.run_until(end, leases.inheritance.wait()).await.is_ok()
            {
                end = end.min(find_end(&mut leases.state.lock()));
            }
            self.runtime.sleep_until(end).await;
        }
    }
}
