//! Cached names, absent names and complete listings.

use std::collections::{BTreeMap, hash_map};
use std::hash::Hash;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{EntryChange, LeaseKey};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Entry, FileKind, InodeId, Name, ShardId};

use super::{CacheRequest, Charge, ShardCache};

/// A longer partition is cached name by name.
pub(crate) const MAX_LISTING_LENGTH: u64 = 4096;
/// A listing costs about as much as one lookup per this many entries.
const ENTRIES_PER_MISS: u64 = 16;
/// A directory that was unchanged for this long may have left its shard's memory.
const OLD_DIRECTORY_AGE: Tunable = Tunable::from_secs(60);
/// The misses in such a directory that fetch no listing, unless it is very short.
const OLD_DIRECTORY_MISS_COUNT: u64 = 2;
/// Among many clients a longer directory counts as old, since all can need one name of it at once.
const MAX_EAGER_LISTING_LENGTH: u64 = 256;
/// About as many lookups cost as much as the lease of one name.
const SUBDIRECTORY_MISS_COUNT: u32 = 3;
/// A job uses each partition of a split directory about twice, and a lease costs more than that.
const PARTITION_LEASE_MISS_COUNT: u64 = 8;
const MAX_RECENT_SPLIT_COUNT: usize = 64;

/// The part of a directory in one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Partition {
    pub directory: InodeId,
    pub shard: ShardId,
    pub is_split: bool,
}

#[derive(Clone, Copy)]
struct CachedName {
    index: u64,
    entry: Option<Entry>,
}

#[derive(Clone, Copy)]
struct Listing {
    /// A name without an item was absent at this log index.
    index: u64,
    is_split: bool,
}

/// The names of one partition.
#[derive(Default)]
pub(super) struct Names {
    /// In readdir order.
    items: BTreeMap<(u64, Name), CachedName>,
    listing: Option<Listing>,
    /// Older states are not cached, because the items that superseded them may be dropped.
    pub min_index: u64,
    /// The partition of the last miss, and the misses since the last listing fetch.
    misses: Option<(Partition, u64)>,
    last_entry_count: u64,
    is_fetching: bool,
    /// The reads without a lease since the last own change or urgent request.
    pub unleased_read_count: u32,
    /// The time of the last own listing.
    pub listing_time: Option<Instant>,
}

fn get_name_bytes(name: &Name) -> usize {
    2 * size_of::<((u64, Name), CachedName)>() + name.as_bytes().len()
}

fn create_item_key(directory: InodeId, name: &Name) -> (u64, Name) {
    (name.compute_hash(directory), name.clone())
}

fn update_count<K: Eq + Hash>(counts: &mut FxHashMap<K, u32>, key: K, is_added: bool) {
    match counts.entry(key) {
        entry if is_added => *entry.or_default() += 1,
        hash_map::Entry::Occupied(mut count) if *count.get() > 1 => *count.get_mut() -= 1,
        hash_map::Entry::Occupied(count) => drop(count.remove()),
        hash_map::Entry::Vacant(_) => {}
    }
}

impl Names {
    pub fn new(min_index: u64) -> Self {
        Self { min_index, ..Self::default() }
    }

    pub fn clear(&mut self, min_index: u64) {
        if self.listing.take().is_some() {
            self.last_entry_count = self.items.len() as u64;
        }
        self.items.clear();
        self.min_index = self.min_index.max(min_index);
    }

    fn is_complete(&self, partition: Partition, unchanged_since: u64) -> bool {
        self.listing.is_some_and(|listing| {
            listing.index >= unchanged_since && listing.is_split == partition.is_split
        })
    }

    fn insert(&mut self, key: (u64, Name), item: CachedName, charge: &mut Charge) {
        if item.index < self.min_index {
            return;
        }
        let byte_count = get_name_bytes(&key.1);
        let existing = self.items.entry(key).or_insert_with(|| {
            charge.adjust(0, byte_count);
            item
        });
        if item.index >= existing.index {
            *existing = item;
        }
    }
}

impl ShardCache {
    /// Call it on the cache of the directory's home shard.
    pub fn get_partitions(&self, directory: InodeId) -> Option<Arc<[ShardId]>> {
        let scope = self.scopes.get(&LeaseKey::Attributes(directory));
        scope
            .and_then(|scope| scope.partitions.as_ref())
            .or_else(|| self.recent_splits.get(&directory))
            .cloned()
    }

    pub fn set_partitions(&mut self, directory: InodeId, partitions: &[ShardId]) {
        if !partitions.is_empty() {
            let scope = self.ensure_scope(LeaseKey::Attributes(directory));
            let partitions = scope.partitions.get_or_insert_with(|| partitions.into()).clone();
            if self.recent_splits.len() >= MAX_RECENT_SPLIT_COUNT {
                self.recent_splits.clear();
            }
            if self.recent_splits.insert(directory, partitions).is_none() {
                // A shard of release 0.5.0 refuses this lease until the split has ended.
                self.context.refusals.remove_refusal(LeaseKey::Attributes(directory));
            }
        }
    }

    /// The valid state of `name`, which is `Some(None)` if the name is absent.
    pub fn find_name(&mut self, partition: Partition, name: &Name) -> Option<Option<Entry>> {
        if self.changing_names.contains_key(&(partition.directory, name.clone())) {
            return None;
        }
        if let Some(entry) = self.log.overlay.find_name(partition.directory, name) {
            return self.is_overlay_valid(partition.directory).then_some(entry);
        }
        if let Some(entry) = self.find_leased_subdirectory(partition.directory, name) {
            return Some(Some(entry));
        }
        let key = LeaseKey::Contents(partition.directory);
        let (scope, unchanged_since) = self.find_leased_scope(key)?;
        match scope.names.items.get(&create_item_key(partition.directory, name)) {
            Some(item) => (item.index >= unchanged_since).then_some(item.entry),
            None => scope.names.is_complete(partition, unchanged_since).then_some(None),
        }
    }

    pub(super) fn find_leased_subdirectory(
        &mut self,
        directory: InodeId,
        name: &Name,
    ) -> Option<Entry> {
        let (scope, _) = self.find_leased_scope(LeaseKey::for_subdirectory(directory, name))?;
        let item = scope.names.items.get(&create_item_key(directory, name))?;
        // Only a read after the grant proves that the name has not moved to another shard.
        let is_valid = item.index >= scope.grant?.index;
        item.entry.filter(|entry| is_valid && entry.kind == FileKind::Directory)
    }

    /// Leases the name of a subdirectory that path walks keep missing, as in a busy directory.
    pub fn record_subdirectory_miss(&mut self, directory: InodeId, name: &Name) {
        if self.has_lease(LeaseKey::Contents(directory)) {
            return;
        }
        let key = LeaseKey::for_subdirectory(directory, name);
        let count = &mut self.ensure_scope(key).names.unleased_read_count;
        *count += 1;
        if *count == SUBDIRECTORY_MISS_COUNT {
            *count = 0;
            self.request_lease(key);
        }
    }

    /// The last known target of `name`, whether or not it is valid.
    pub fn get_last_known_entry(&self, directory: InodeId, name: &Name) -> Option<Entry> {
        if let Some(entry) = self.log.overlay.find_name(directory, name) {
            return entry;
        }
        let scope = self.scopes.get(&LeaseKey::Contents(directory))?;
        scope.names.items.get(&create_item_key(directory, name))?.entry
    }

    /// The newest cached name of `inode` in `directory`, whether or not it is valid.
    pub fn find_last_known_name(&self, directory: InodeId, inode: InodeId) -> Option<Name> {
        let items = self.scopes.get(&LeaseKey::Contents(directory))?.names.items.iter();
        let items = items.filter(|(_, item)| item.entry.is_some_and(|entry| entry.inode == inode));
        items.max_by_key(|(_, item)| item.index).map(|((_, name), _)| name.clone())
    }

    /// All entries in readdir order, if the listing is valid.
    pub fn find_listing(&mut self, partition: Partition) -> Option<Vec<(Name, Entry)>> {
        let key = LeaseKey::Contents(partition.directory);
        let (scope, unchanged_since) = self.find_leased_scope(key)?;
        let names = &scope.names;
        let is_usable = names.is_complete(partition, unchanged_since)
            && names.items.len() as u64 <= 4 * MAX_LISTING_LENGTH;
        let directory = partition.directory;
        if !is_usable || !self.is_overlay_valid(directory) {
            return None;
        }
        let overlay = &self.log.overlay;
        let committed =
            self.scopes.get(&key)?.names.items.iter().filter_map(|((_, name), item)| {
                let entry = item.entry.filter(|_| overlay.find_name(directory, name).is_none())?;
                Some((name.clone(), entry))
            });
        let mut entries: Vec<_> = committed.collect();
        let committed_count = entries.len();
        entries.extend(
            overlay.list_names(directory).filter_map(|(name, entry)| Some((name.clone(), entry?))),
        );
        if entries.len() > committed_count {
            entries.sort_by_cached_key(|(name, _)| create_item_key(directory, name));
        }
        Some(entries)
    }

    /// The last known entries of `directory`, whether or not they are valid.
    pub(super) fn list_cached_entries(&self, directory: InodeId) -> impl Iterator<Item = Entry> {
        let scope = self.scopes.get(&LeaseKey::Contents(directory));
        scope.into_iter().flat_map(|scope| scope.names.items.values()).filter_map(|item| item.entry)
    }

    /// Call it on the cache of the directory's home shard.
    pub fn is_worth_reading_ahead(&mut self, directory: InodeId) -> bool {
        let key = LeaseKey::Contents(directory);
        let is_listed = self.find_leased_scope(key).is_some_and(|(scope, unchanged_since)| {
            scope.names.listing.is_some_and(|listing| listing.index >= unchanged_since)
        });
        !is_listed
            && self.is_directory_unchanged(directory) != Some(true)
            && !self.is_backing_off(key)
            && self.get_partitions(directory).is_none()
    }

    /// Requests the lease and, when it is worth its cost, the listing.
    pub fn record_miss(&mut self, partition: Partition) {
        self.record_misses(partition, 1);
    }

    /// For the first page of a listing that is short enough to be cached.
    pub fn record_page_miss(&mut self, partition: Partition, entry_count: u64) {
        self.record_misses(partition, entry_count / ENTRIES_PER_MISS + 1);
    }

    fn record_misses(&mut self, partition: Partition, new_count: u64) {
        let key = LeaseKey::Contents(partition.directory);
        let names = &mut self.ensure_scope(key).names;
        let miss_count = names.misses.map_or(0, |(_, count)| count) + new_count;
        names.misses = Some((partition, miss_count));
        if !partition.is_split || miss_count >= PARTITION_LEASE_MISS_COUNT {
            self.request_lease(key);
        }
        self.consider_listing_fetch(key);
    }

    /// Misses pay for each fetch in advance, so a lease that keeps being revoked, or a partition
    /// that is too long, costs a constant factor at most.
    pub(super) fn consider_listing_fetch(&mut self, key: LeaseKey) {
        let has_many_clients = self.has_many_clients;
        let Some((scope, unchanged_since)) = self.find_leased_scope(key) else { return };
        let names = &mut scope.names;
        let Some((partition, miss_count)) = names.misses else { return };
        // A split directory is large or has many clients, most of which use few of its names.
        // Listing it at their first miss would cost clients times entries (journal/scale.md).
        let granted_count = scope.grant.map_or(0, |grant| grant.entry_count);
        let is_prepaid = partition.is_split || granted_count > MAX_LISTING_LENGTH;
        let required_miss_count =
            match names.last_entry_count.max(if is_prepaid { granted_count } else { 0 }) {
                count @ ..=MAX_LISTING_LENGTH => count / ENTRIES_PER_MISS,
                count => count,
            };
        // A single lookup must not read a whole directory from the disk (journal/key-value-store.md).
        let is_old = scope
            .grant
            .is_some_and(|grant| grant.unchanged_duration >= OLD_DIRECTORY_AGE.get_value());
        let is_long = has_many_clients && granted_count > MAX_EAGER_LISTING_LENGTH;
        let old_miss_count = if is_old || is_long { OLD_DIRECTORY_MISS_COUNT } else { 0 };
        let required_miss_count =
            required_miss_count.max(old_miss_count.min(granted_count / ENTRIES_PER_MISS));
        if names.is_complete(partition, unchanged_since) {
            names.misses = None;
        } else if !names.is_fetching && miss_count > required_miss_count {
            names.is_fetching = true;
            self.requests.push(CacheRequest::FetchListing(partition));
        }
    }

    pub fn end_listing_fetch(&mut self, directory: InodeId, entry_count: Option<u64>) {
        let names = &mut self.ensure_scope(LeaseKey::Contents(directory)).names;
        names.is_fetching = false;
        names.misses = None;
        names.last_entry_count = entry_count.unwrap_or(names.last_entry_count);
    }

    pub fn insert_name(
        &mut self,
        directory: InodeId,
        name: &Name,
        entry: Option<Entry>,
        index: u64,
    ) {
        let scope = self.ensure_scope(LeaseKey::Contents(directory));
        let item = CachedName { index, entry };
        scope.names.insert(create_item_key(directory, name), item, &mut scope.charge);
        if let Some(scope) = self.scopes.get_mut(&LeaseKey::for_subdirectory(directory, name)) {
            scope.names.insert(create_item_key(directory, name), item, &mut scope.charge);
        }
    }

    /// Counts an own mutation of the inode `id`, or of its entry `name`, while `is_in_flight`.
    pub fn record_mutation(&mut self, id: InodeId, name: Option<&Name>, is_in_flight: bool) {
        update_count(&mut self.changing_inodes, id, is_in_flight);
        if let Some(name) = name {
            update_count(&mut self.changing_names, (id, name.clone()), is_in_flight);
            // The write lease counts as used.
            self.find_leased_scope(LeaseKey::Exclusive(id));
        }
    }

    pub fn apply_entry_change(&mut self, change: &EntryChange) {
        self.own_index = self.own_index.max(change.index);
        self.end_implication(LeaseKey::Contents(change.directory), change.index);
        let key = LeaseKey::Contents(change.directory);
        let is_refused = !self.has_lease(key) && self.is_backing_off(key);
        let names = &mut self.ensure_scope(key).names;
        names.unleased_read_count = 0;
        // Otherwise all writers would lease and list every partition in the next pause of a storm.
        names.misses.take_if(|(partition, _)| partition.is_split && is_refused);
        self.insert_name(change.directory, &change.name, change.entry, change.index);
    }

    /// Caches a whole partition, none of whose pages was read before `index`.
    pub fn insert_listing(&mut self, partition: Partition, entries: &[(Name, Entry)], index: u64) {
        let scope = self.ensure_scope(LeaseKey::Contents(partition.directory));
        if index < scope.names.min_index {
            return;
        }
        scope.names.min_index = index;
        scope.names.listing = Some(Listing { index, is_split: partition.is_split });
        for ((_, name), _) in scope.names.items.extract_if(.., |_, item| item.index < index) {
            scope.charge.adjust(get_name_bytes(&name), 0);
        }
        for (name, entry) in entries {
            let item = CachedName { index, entry: Some(*entry) };
            scope.names.insert(create_item_key(partition.directory, name), item, &mut scope.charge);
        }
    }
}
