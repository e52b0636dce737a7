//! Files that were created under an exclusive lease and that the shard has not confirmed yet.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{LeaseKey, NewInode, ReservedFile};
use stripefold_protocol::{Entry, FileKind, Inode, InodeId, Name, Result, Timestamp};
use tokio::sync::SetOnce;

use super::{CacheRequest, Partition, ShardCache};

/// How long a create waits for the file's first commit, and how often that is checked.
pub(crate) const DEFERRAL_PERIOD: Duration = Duration::from_millis(50);
/// An unused exclusive lease is released after this time, so that other clients can cache again.
const EXCLUSIVE_IDLE_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_DEFERRED_CREATE_COUNT: usize = 1024;
/// Further inode numbers are reserved when fewer than this are left.
const MIN_INODE_NUMBER_COUNT: u64 = 1024;

pub(crate) struct DeferredCreate {
    pub file: ReservedFile,
    /// Has version 0.
    pub inode: Arc<Inode>,
    pub outcome: SetOnce<Result<()>>,
    is_claimed: AtomicBool,
    start_time: Instant,
    /// The `Contents` grant under which the name was absent. Only that grant covers the file.
    grant_index: u64,
}

impl DeferredCreate {
    /// Returns true to the one caller that has to send the create.
    pub fn claim_sending(&self) -> bool {
        !self.is_claimed.swap(true, Ordering::AcqRel)
    }
}

#[derive(Default)]
pub(super) struct DeferredCreates {
    by_inode: FxHashMap<InodeId, Arc<DeferredCreate>>,
    by_directory: FxHashMap<InodeId, BTreeMap<Name, Arc<DeferredCreate>>>,
    /// The directories whose exclusive lease is requested or has to be released.
    leased_directories: BTreeSet<InodeId>,
    is_maintained: bool,
    inode_numbers: VecDeque<Range<u64>>,
    is_reserving: bool,
}

impl ShardCache {
    /// Call it after a create in `directory` that was not deferred.
    pub fn request_exclusive_lease(&mut self, directory: InodeId) {
        let (key, contents_key) = (LeaseKey::Exclusive(directory), LeaseKey::Contents(directory));
        if !self.has_lease(contents_key) && !self.is_lease_requested(contents_key) {
            return;
        }
        // A grant and its release are log entries too, which only frequent creates repay.
        let now = self.now;
        let previous_time = self.ensure_unit(contents_key).names.create_time.replace(now);
        if previous_time.is_none_or(|time| now - time >= EXCLUSIVE_IDLE_TIMEOUT) {
            return;
        }
        self.request_inode_numbers();
        // The creates of a lease that has ended must not pass as those of a new one.
        if !self.has_deferred_creates(directory) {
            self.request_lease(key);
        }
        if self.is_lease_requested(key) {
            self.deferred.leased_directories.insert(directory);
            if !std::mem::replace(&mut self.deferred.is_maintained, true) {
                self.requests.push(CacheRequest::MaintainExclusiveLeases);
            }
        }
    }

    fn request_inode_numbers(&mut self) {
        let count: u64 = self.deferred.inode_numbers.iter().map(|r| r.end - r.start).sum();
        if count < MIN_INODE_NUMBER_COUNT
            && !std::mem::replace(&mut self.deferred.is_reserving, true)
        {
            self.requests.push(CacheRequest::ReserveInodeNumbers);
        }
    }

    pub fn end_inode_reservation(&mut self, numbers: Option<Range<u64>>) {
        self.deferred.is_reserving = false;
        self.deferred.inode_numbers.extend(numbers.filter(|numbers| !numbers.is_empty()));
    }

    /// Creates a regular file, if the partition is leased exclusively and `name` is known to be absent.
    pub fn defer_create(
        &mut self,
        partition: Partition,
        name: &Name,
        inode: &NewInode,
        time: Timestamp,
    ) -> Option<Arc<DeferredCreate>> {
        let directory = partition.directory;
        if self.deferred.by_inode.len() >= MAX_DEFERRED_CREATE_COUNT
            || !self.has_lease(LeaseKey::Exclusive(directory))
            || self.find_name(partition, name) != Some(None)
        {
            return None;
        }
        self.find_leased_unit(LeaseKey::Exclusive(directory))?;
        let grant_index = self.find_contents_grant_index(directory)?;
        let id = InodeId::new(partition.shard, self.deferred.inode_numbers.front_mut()?.next()?);
        self.deferred.inode_numbers.retain(|numbers| !numbers.is_empty());
        self.request_inode_numbers();
        let create = Arc::new(DeferredCreate {
            file: ReservedFile {
                directory,
                name: name.clone(),
                id,
                inode: inode.clone(),
                time: Some(time),
            },
            inode: Arc::new(inode.clone().into_inode(id, directory, 0, time)),
            outcome: SetOnce::new(),
            is_claimed: AtomicBool::new(false),
            start_time: self.now,
            grant_index,
        });
        self.deferred.by_inode.insert(id, create.clone());
        self.deferred
            .by_directory
            .entry(directory)
            .or_default()
            .insert(name.clone(), create.clone());
        Some(create)
    }

    /// Call it after the effects of a successful create are applied.
    pub fn remove_deferred_create(&mut self, file: &ReservedFile) {
        self.deferred.by_inode.remove(&file.id);
        if let Some(creates) = self.deferred.by_directory.get_mut(&file.directory) {
            creates.remove(&file.name);
            if creates.is_empty() {
                self.deferred.by_directory.remove(&file.directory);
            }
        }
    }

    /// The time of the latest deferred create in `directory`.
    pub(super) fn find_deferred_time(&self, directory: InodeId) -> Option<Timestamp> {
        self.deferred
            .by_directory
            .get(&directory)?
            .values()
            .filter_map(|create| create.file.time)
            .max()
    }

    pub fn has_deferred_creates(&self, directory: InodeId) -> bool {
        self.deferred.by_directory.contains_key(&directory)
    }

    pub fn find_deferred_by_inode(&self, id: InodeId) -> Option<Arc<DeferredCreate>> {
        self.deferred.by_inode.get(&id).cloned()
    }

    pub fn find_deferred_by_name(
        &self,
        directory: InodeId,
        name: &Name,
    ) -> Option<Arc<DeferredCreate>> {
        self.deferred.by_directory.get(&directory)?.get(name).cloned()
    }

    /// The deferred create of the file `id`, or those in the directory `id`.
    pub fn list_deferred_creates(&self, id: InodeId) -> Vec<Arc<DeferredCreate>> {
        let in_directory =
            self.deferred.by_directory.get(&id).into_iter().flat_map(BTreeMap::values);
        in_directory.chain(self.deferred.by_inode.get(&id)).cloned().collect()
    }

    pub fn list_all_deferred_creates(&self) -> Vec<Arc<DeferredCreate>> {
        self.deferred.by_inode.values().cloned().collect()
    }

    /// The entry of `create`, unless another client can have changed the file since it was sent.
    pub(super) fn find_deferred_entry(&mut self, create: &DeferredCreate) -> Option<Entry> {
        (self.find_contents_grant_index(create.file.directory)? == create.grant_index)
            .then_some(Entry { inode: create.file.id, kind: FileKind::Regular })
    }

    fn find_contents_grant_index(&mut self, directory: InodeId) -> Option<u64> {
        Some(self.find_leased_unit(LeaseKey::Contents(directory))?.0.grant?.index)
    }

    /// Releases unused exclusive leases and returns the creates that have waited long enough.
    /// Returns `None` if nothing is left to maintain.
    pub fn maintain_exclusive_leases(&mut self) -> Option<Vec<Arc<DeferredCreate>>> {
        let mut directories = std::mem::take(&mut self.deferred.leased_directories);
        directories.retain(|directory| {
            let key = LeaseKey::Exclusive(*directory);
            if self.units.get(&key).is_some_and(|unit| {
                unit.grant.is_none() || self.now - unit.last_used >= EXCLUSIVE_IDLE_TIMEOUT
            }) {
                self.evict_unit(key);
            }
            self.units.contains_key(&key)
        });
        self.deferred.is_maintained = !directories.is_empty();
        self.deferred.leased_directories = directories;
        let mut creates = self.list_all_deferred_creates();
        creates.retain(|create| self.now - create.start_time >= DEFERRAL_PERIOD);
        self.deferred.is_maintained.then_some(creates)
    }
}
