//! Lease holders and pending revocations (I7).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefold_protocol::image::is_image_id;
use stripefold_protocol::metadata::{Grant, LeaseKey, MAX_LEASES_PER_SESSION, Revocation};
use stripefold_protocol::{CacheId, Errno, InodeId, Result, SessionId, Timestamp, decode};
use stripefold_raft::GroupStore;

use crate::applier::Applier;
use crate::command::Contention;
use crate::namespace::leases::{ownership, tree_leases, write_leases};
use crate::records::keys::Prefix;
use crate::records::reader::Reader;
use crate::records::store::Table;

const MAX_RECENT_CHANGES: usize = 8192;
const FIRST_REVOCATION: Revocation = Revocation { index: 0, key: LeaseKey::Contents(InodeId(0)) };

/// The key under which a revocation is awaited, and its index, session and own key.
type RevocationRow = (LeaseKey, u64, SessionId, LeaseKey);

/// Whatever waits until no cache hides a directory's entries also waits for its subdirectories' names.
fn build_revocation_row(
    session: SessionId,
    Revocation { index, key }: Revocation,
) -> RevocationRow {
    match key {
        LeaseKey::Subdirectory(directory, _) => {
            (LeaseKey::Contents(directory), index, session, key)
        }
        _ => (key, index, session, key),
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Holder {
    cache: CacheId,
    grant_index: u64,
    /// The first of the grants that have overlapped since.
    #[serde(default)]
    start_index: u64,
}

#[derive(Clone)]
pub struct Leases {
    holders: Table<(LeaseKey, SessionId), Holder>,
    keys_by_session: BTreeMap<SessionId, BTreeSet<LeaseKey>>,
    /// A revocation stays until it is acknowledged or its session ends, even after it timed out.
    revocations: Table<(SessionId, Revocation), CacheId>,
    revocations_by_key: BTreeSet<RevocationRow>,
    revocations_by_cache: BTreeSet<(CacheId, (SessionId, Revocation))>,
    /// The index of each key's last change. Not replicated: it only shapes replies, and any larger
    /// value is correct too.
    recent_changes: FxHashMap<LeaseKey, u64>,
    /// No key that is absent from it has changed after this index.
    oldest_known_index: u64,
}

impl Leases {
    pub(crate) fn load(store: &GroupStore, applied_index: u64) -> Result<Self> {
        let holders: Table<(LeaseKey, SessionId), Holder> = Table::load(Prefix::Leases, store)?;
        let revocations: Table<(SessionId, Revocation), _> =
            Table::load(Prefix::Revocations, store)?;
        let mut keys_by_session = BTreeMap::<_, BTreeSet<_>>::new();
        for (key, session) in holders.keys() {
            keys_by_session.entry(*session).or_default().insert(*key);
        }
        let revocations_by_key = revocations
            .keys()
            .map(|(session, revocation)| build_revocation_row(*session, *revocation))
            .collect();
        let revocations_by_cache = revocations.iter().map(|(row, cache)| (*cache, *row)).collect();
        Ok(Self {
            holders,
            keys_by_session,
            revocations,
            revocations_by_key,
            revocations_by_cache,
            recent_changes: FxHashMap::default(),
            oldest_known_index: applied_index,
        })
    }

    pub(crate) fn observe_change(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        if let Some((key, session)) = self.holders.observe_change(key, value)? {
            let keys = self.keys_by_session.entry(session).or_default();
            update_set(keys, key, value.is_some());
            if keys.is_empty() {
                self.keys_by_session.remove(&session);
            }
        }
        if let Some(row) = key.strip_prefix(&[Prefix::Revocations as u8]) {
            self.update_cache_row(decode(row)?, false);
        }
        if let Some((session, revocation)) = self.revocations.observe_change(key, value)? {
            self.update_cache_row((session, revocation), true);
            let row = build_revocation_row(session, revocation);
            update_set(&mut self.revocations_by_key, row, value.is_some());
        }
        Ok(())
    }

    /// Has no effect unless `revocations` contains `row`.
    fn update_cache_row(&mut self, row: (SessionId, Revocation), is_present: bool) {
        if let Some(&cache) = self.revocations.get(&row) {
            update_set(&mut self.revocations_by_cache, (cache, row), is_present);
        }
    }

    /// Treats every key as changed at `index`.
    pub(crate) fn forget_recent_changes(&mut self, index: u64) {
        self.recent_changes.clear();
        self.oldest_known_index = index;
    }

    pub(crate) fn record_change(&mut self, key: LeaseKey, index: u64) {
        if self.recent_changes.len() >= MAX_RECENT_CHANGES {
            self.forget_recent_changes(index);
        }
        self.recent_changes.insert(key, index);
    }

    /// See [`Grant::unchanged_since`].
    fn get_last_change(&self, key: LeaseKey) -> u64 {
        *self.recent_changes.get(&key).unwrap_or(&self.oldest_known_index)
    }

    /// Up to `max_count` keys of read leases whose directory is in `ids`.
    pub(crate) fn list_held_keys(&self, ids: &Range<u64>, max_count: usize) -> Vec<LeaseKey> {
        let rows = [LeaseKey::Contents, LeaseKey::Attributes].into_iter().flat_map(|build_key| {
            let build_row = |id| (build_key(InodeId(id)), SessionId(0));
            self.holders.range(build_row(ids.start)..build_row(ids.end))
        });
        let mut previous_key = None;
        let keys = rows.map(|((key, _), _)| *key);
        keys.filter(|key| previous_key.replace(*key) != Some(*key)).take(max_count).collect()
    }

    pub fn count_leases(&self) -> usize {
        self.holders.len()
    }

    /// Returns the numbers of read leases and of write leases.
    pub fn count_session_leases(&self, session: SessionId) -> (u64, u64) {
        let Some(keys) = self.keys_by_session.get(&session) else { return (0, 0) };
        let write_count = keys
            .range(LeaseKey::Exclusive(InodeId(0))..LeaseKey::Subdirectory(InodeId(0), 0))
            .count();
        ((keys.len() - write_count) as u64, write_count as u64)
    }

    pub fn is_pending(&self, session: SessionId, revocation: Revocation) -> bool {
        self.revocations.contains_key(&(session, revocation))
    }

    pub fn list_session_revocations(&self, session: SessionId) -> impl Iterator<Item = Revocation> {
        self.list_revocations_from(session, 0)
    }

    /// The revocations of `session` in log order, from `index` on.
    pub fn list_revocations_from(
        &self,
        session: SessionId,
        index: u64,
    ) -> impl Iterator<Item = Revocation> {
        let rows = self.revocations.range((session, Revocation { index, ..FIRST_REVOCATION })..);
        rows.map_while(move |((holder, revocation), _)| (*holder == session).then_some(*revocation))
    }

    /// The newest session in which `cache` has a pending revocation.
    pub fn find_revoked_session(&self, cache: CacheId) -> Option<SessionId> {
        let build_row = |id| (cache, (SessionId(id), FIRST_REVOCATION));
        let mut rows = self.revocations_by_cache.range(build_row(0)..build_row(u64::MAX));
        rows.next_back().map(|(_, (session, _))| *session)
    }

    /// The revocations of `key` in the order of index and session, from `start` on.
    pub fn list_key_revocations(
        &self,
        key: LeaseKey,
        start: (u64, SessionId),
    ) -> impl Iterator<Item = (SessionId, Revocation)> {
        self.revocations_by_key
            .range((key, start.0, start.1, key)..=(key, u64::MAX, SessionId(u64::MAX), key))
            .map(|&(_, index, session, key)| (session, Revocation { index, key }))
    }

    pub fn has_revocations(&self, key: LeaseKey) -> bool {
        self.list_key_revocations(key, Default::default()).next().is_some()
    }

    /// True if a client holds `key`, or has not acknowledged its revocation.
    pub(crate) fn is_in_use(&self, key: LeaseKey) -> bool {
        self.list_holders(key).next().is_some() || self.has_revocations(key)
    }

    pub fn get_revoked_cache(&self, session: SessionId, revocation: Revocation) -> Option<CacheId> {
        self.revocations.get(&(session, revocation)).copied()
    }

    pub(crate) fn find_start_index(&self, key: LeaseKey, session: SessionId) -> Option<u64> {
        Some(self.holders.get(&(key, session))?.start_index)
    }

    /// The session and cache of each holder of `key`.
    pub(crate) fn list_holders(&self, key: LeaseKey) -> impl Iterator<Item = (SessionId, CacheId)> {
        let rows = self.holders.range((key, SessionId(0))..=(key, SessionId(u64::MAX)));
        rows.map(|((_, session), holder)| (*session, holder.cache))
    }

    /// The session and cache of each pending revocation of `key`.
    pub(crate) fn list_revoked_holders(
        &self,
        key: LeaseKey,
    ) -> impl Iterator<Item = (SessionId, CacheId)> {
        let rows = self.list_key_revocations(key, Default::default());
        rows.filter_map(|row| Some((row.0, *self.revocations.get(&row)?)))
    }

    /// Removes one lease or revocation of `session`. Returns false if it has none.
    pub(crate) fn remove_session_row(
        &mut self,
        store: &mut GroupStore,
        session: SessionId,
    ) -> bool {
        if let Some(&key) = self.keys_by_session.get(&session).and_then(BTreeSet::first) {
            self.remove_holder(store, key, session);
            return true;
        }
        self.keys_by_session.remove(&session);
        let revocation = self.list_session_revocations(session).next();
        revocation.map(|revocation| self.remove_revocation(store, session, revocation)).is_some()
    }

    fn insert_holder(
        &mut self,
        store: &mut GroupStore,
        (key, session): (LeaseKey, SessionId),
        cache: CacheId,
        index: u64,
    ) {
        self.keys_by_session.entry(session).or_default().insert(key);
        // A delayed request of a cache that the client has replaced must not exempt that cache's
        // mutations from revoking the present one.
        let previous = self.holders.get(&(key, session));
        let is_other_cache = previous.is_some_and(|holder| holder.cache != cache);
        let holder = Holder {
            cache: if is_other_cache { CacheId(index) } else { cache },
            grant_index: index,
            start_index: previous.map_or(index, |holder| holder.start_index),
        };
        self.holders.insert(store, (key, session), holder);
    }

    fn remove_holder(&mut self, store: &mut GroupStore, key: LeaseKey, session: SessionId) {
        self.holders.remove(store, (key, session));
        if let Some(keys) = self.keys_by_session.get_mut(&session) {
            keys.remove(&key);
        }
    }

    fn remove_revocation(
        &mut self,
        store: &mut GroupStore,
        session: SessionId,
        revocation: Revocation,
    ) {
        self.update_cache_row((session, revocation), false);
        self.revocations.remove(store, (session, revocation));
        self.revocations_by_key.remove(&build_revocation_row(session, revocation));
    }
}

fn update_set<T: Ord>(set: &mut BTreeSet<T>, item: T, is_present: bool) {
    if is_present {
        set.insert(item);
    } else {
        set.remove(&item);
    }
}

impl Reader<'_> {
    /// False for a split directory.
    pub fn is_empty_directory(&self, id: InodeId) -> Result<bool> {
        let partition = self.find_partition(id)?;
        Ok(partition.is_some_and(|part| part.entry_count == 0 && part.shards.is_empty()))
    }

    /// Returns [`Grant::entry_count`] and [`Grant::unchanged_duration`] at the time `now`.
    fn describe_contents(&self, key: LeaseKey, now: Timestamp) -> Result<(u64, Duration)> {
        let LeaseKey::Contents(directory) = key else {
            return Ok(Default::default());
        };
        let Some(partition) = self.find_partition(directory)? else {
            return Ok(Default::default());
        };
        let record = if partition.shards.is_empty() { self.find_inode(directory)? } else { None };
        let nanoseconds = record.map_or(0, |record| now.0 - record.inode.ctime.0);
        Ok((
            partition.entry_count,
            Duration::from_nanos(nanoseconds.try_into().unwrap_or_default()),
        ))
    }
}

pub(crate) fn grant_leases(
    applier: &mut Applier,
    session: SessionId,
    cache: CacheId,
    keys: Vec<LeaseKey>,
) -> Result<Vec<Option<Grant>>> {
    applier.state.get_session(session)?;
    let revocation_count = applier.state.leases.list_session_revocations(session).count();
    let grant_lease = |key: LeaseKey| {
        if key.is_write_lease() {
            tree_leases::mark_directory_changed(applier, LeaseKey::Contents(key.get_directory()))?;
        }
        let reader = applier.get_reader();
        // A split needs all leases of names to end before another shard can change the entries.
        let blocks_split = applier.is_format_1 || !matches!(key, LeaseKey::Attributes(_));
        if blocks_split && reader.is_splitting(key.get_directory())?
            || !write_leases::is_compatible_grant(applier, key, session, cache)?
        {
            return Ok(None);
        }
        let (entry_count, unchanged_duration) = reader.describe_contents(key, applier.time)?;
        let leases = &mut applier.state.leases;
        let session_keys = leases.keys_by_session.entry(session).or_default();
        if session_keys.len() + revocation_count >= MAX_LEASES_PER_SESSION {
            return Ok(None);
        }
        leases.insert_holder(applier.store, (key, session), cache, applier.index);
        let unchanged_since = leases.get_last_change(key);
        let mut owned_tree = None;
        write_leases::revoke_read_leases(applier, key, cache)?;
        if let LeaseKey::Exclusive(directory) = key {
            owned_tree = ownership::record_owned_lease(applier, directory, session, cache)?;
        }
        Ok(Some(Grant {
            index: applier.index,
            unchanged_since,
            entry_count,
            unchanged_duration,
            owned_tree,
        }))
    };
    keys.into_iter().map(grant_lease).collect()
}

/// Records the leases that the client uses since `grant_index`. It can exceed its limit by those
/// that it has not released yet, but not without bound.
pub(crate) fn insert_assumed_leases(
    applier: &mut Applier,
    session: SessionId,
    keys: &[LeaseKey],
    grant_index: u64,
) -> Result<()> {
    let leases = &mut applier.state.leases;
    let lease_count = leases.keys_by_session.get(&session).map_or(0, BTreeSet::len);
    if lease_count >= 2 * MAX_LEASES_PER_SESSION {
        return Err(Errno::NoSpace.into());
    }
    for &key in keys {
        // A later grant must outlast the release of this one.
        if !leases.holders.contains_key(&(key, session)) {
            leases.insert_holder(applier.store, (key, session), applier.cache, grant_index);
        }
    }
    Ok(())
}

pub(crate) fn release_leases(
    applier: &mut Applier,
    session: SessionId,
    released: Vec<(LeaseKey, u64)>,
) {
    for (key, index) in released {
        let leases = &mut applier.state.leases;
        if leases.holders.get(&(key, session)).is_some_and(|holder| holder.grant_index <= index) {
            leases.remove_holder(applier.store, key, session);
            end_lease(applier, key);
        }
    }
}

fn end_lease(applier: &mut Applier, key: LeaseKey) {
    if let LeaseKey::Exclusive(directory) = key {
        applier.state.ownership.remove_lease(applier.store, directory);
    }
}

pub(crate) fn forget_revocations(applier: &mut Applier, revocations: Vec<(SessionId, Revocation)>) {
    for (session, revocation) in revocations {
        if applier.state.leases.is_pending(session, revocation) {
            applier.state.leases.remove_revocation(applier.store, session, revocation);
            end_lease(applier, revocation.key);
        }
    }
}

/// Grants `key` to each cache that can be using `source_key`. No earlier release ends that grant.
pub(crate) fn copy_holders(applier: &mut Applier, source_key: LeaseKey, key: LeaseKey) {
    let leases = &mut applier.state.leases;
    let holders = leases.list_holders(source_key).chain(leases.list_revoked_holders(source_key));
    for (session, cache) in Vec::from_iter(holders) {
        leases.insert_holder(applier.store, (key, session), cache, applier.index);
    }
}

/// Revokes `key` from all other caches. Returns true if one held it.
pub(crate) fn revoke_lease(applier: &mut Applier, key: LeaseKey) -> bool {
    await_revocations(applier, key);
    applier.state.leases.record_change(key, applier.index);
    let has_revoked = revoke_holders(applier, key, Some(applier.cache));
    if has_revoked {
        applier.events.contention.push(Contention { key, cache: applier.cache, has_revoked });
    }
    has_revoked
}

/// Call it before the names of `directory` can change elsewhere, and await `Contents`.
pub(crate) fn revoke_subdirectory_leases(
    applier: &mut Applier,
    directory: InodeId,
    exempt_cache: Option<CacheId>,
) {
    let build_row = |number| (LeaseKey::Subdirectory(directory, number), SessionId(number));
    let rows = applier.state.leases.holders.range(build_row(0)..=build_row(u64::MAX));
    for key in rows.map(|((key, _), _)| *key).collect::<BTreeSet<_>>() {
        revoke_holders(applier, key, exempt_cache);
    }
}

pub(crate) fn revoke_holders(
    applier: &mut Applier,
    key: LeaseKey,
    exempt_cache: Option<CacheId>,
) -> bool {
    if is_image_id(key.get_directory())
        && !key.is_write_lease()
        && applier.revoked_image_keys.last() != Some(&(key, exempt_cache))
    {
        applier.revoked_image_keys.push((key, exempt_cache));
    }
    let leases = &mut applier.state.leases;
    let holders: Vec<_> =
        leases.list_holders(key).filter(|(_, cache)| Some(*cache) != exempt_cache).collect();
    for &(session, cache) in &holders {
        leases.remove_holder(applier.store, key, session);
        let revocation = Revocation { index: applier.index, key };
        leases.revocations.insert(applier.store, (session, revocation), cache);
        leases.update_cache_row((session, revocation), true);
        leases.revocations_by_key.insert(build_revocation_row(session, revocation));
        applier.events.notified_sessions.push(session);
    }
    !holders.is_empty()
}

/// Delays the reply until the pending revocations of `key` are complete. A cache that has not
/// processed an earlier revocation would hide this change too.
pub(crate) fn await_revocations(applier: &mut Applier, key: LeaseKey) {
    if !applier.lease_keys.contains(&key) {
        applier.lease_keys.push(key);
    }
}
