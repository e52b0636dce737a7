//! The captures that a leader serves: what each has read, and what has changed since.
//!
//! None of this is replicated. A capture is correct because it observes every applied write set. A
//! freeze only makes it finish, so it may begin and end at any time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use stripefold_protocol::metadata::{
    CapturePage, CaptureRecord, CaptureRoot, CapturedInode, LazyTree, LeaseKey,
    MAX_CAPTURE_INODE_COUNT, MAX_PAGE_LENGTH, is_snapshot_directory,
};
use stripefold_protocol::{
    Errno, Error, FileKind, Inode, InodeId, Name, Result, SessionId, decode, encode,
};
use tokio::sync::Notify;
use xxhash_rust::xxh3::xxh3_64;

use crate::namespace::directories::EntryRecord;
use crate::namespace::inodes::InodeRecord;
use crate::namespace::leases::write_leases::find_covering_directory;
use crate::records::keys::{Prefix, build_entry_key, build_inode_key, build_key, parse_key};
use crate::records::reader::Reader;
use crate::trees::materialization::ImageSource;

/// Per shard. Each adds a hash lookup to every applied change.
const MAX_CAPTURE_COUNT: usize = 32;
const MAX_PAGE_SIZE: usize = 4 << 20;
/// Limits the time for which a capture holds the shard's read lock.
const MAX_BATCH_READ_COUNT: usize = 1024;
const MIN_SCANNED_INODE_COUNT: usize = 8;
const MAX_SCANNED_INODE_COUNT: usize = 256;
const MAX_SCANNED_GAP: u64 = 8;

/// Shared by a replica's state and its copy for execution.
#[derive(Clone, Default)]
pub struct Captures(Arc<RwLock<BTreeMap<u64, Arc<Capture>>>>);

#[derive(Default)]
pub struct Capture {
    pub is_frozen: AtomicBool,
    /// Its client can be dead, so it gives way to a new capture if necessary.
    pub is_idle: AtomicBool,
    /// Signals a request, and the end of the capture.
    pub requested: Arc<Notify>,
    /// Held while a page is read, so that no task blocks its thread on `progress`.
    pub page_lock: Arc<tokio::sync::Mutex<()>>,
    pub progress: Mutex<CaptureProgress>,
}

/// In the order of reading, so that inodes are read in the order of their keys.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Item {
    WriteLease(InodeId),
    /// The names of a partition after the given one.
    Listing(InodeId, Option<Name>),
    Entry(InodeId, Name),
    Extents(InodeId, u64),
    Inode(InodeId),
}

#[derive(Default)]
pub struct CaptureProgress {
    pub origin: (u64, u64),
    next_sequence: u64,
    /// The digest of each inode that has been read. To save time it is 0 until the second read.
    inodes: FxHashMap<InodeId, Option<u64>>,
    partitions: FxHashSet<InodeId>,
    /// The partitions that were returned as a [`LazyTree`].
    lazy_directories: FxHashSet<InodeId>,
    /// The directories whose write lease covers any of the above.
    covering_directories: FxHashSet<InodeId>,
    round: BTreeSet<Item>,
    next_round: BTreeSet<Item>,
    records: Vec<CaptureRecord>,
    page_size: usize,
}

/// Ignores the changes that a freeze cannot refuse, such as those of a hard link outside the tree.
fn compute_digest(inode: &Inode) -> u64 {
    xxh3_64(&encode(&Inode {
        version: 0,
        atime: Default::default(),
        ctime: Default::default(),
        link_count: inode.link_count.min(1),
        parent: InodeId::ROOT,
        is_volatile: false,
        ..inode.clone()
    }))
}

impl Captures {
    pub fn start_capture(&self, id: u64) -> Result<Arc<Capture>> {
        let mut captures = self.0.write();
        if captures.len() >= MAX_CAPTURE_COUNT {
            let idle = captures.iter().find(|(_, capture)| capture.is_idle.load(Ordering::Relaxed));
            let (&idle_id, _) = idle.ok_or(Error::Busy)?;
            captures.remove(&idle_id);
        }
        Ok(captures.entry(id).or_default().clone())
    }

    pub fn get_capture(&self, id: u64) -> Result<Arc<Capture>> {
        self.0.read().get(&id).cloned().ok_or(Errno::Stale.into())
    }

    pub fn end_capture(&self, id: u64) {
        if let Some(capture) = self.0.write().remove(&id) {
            capture.requested.notify_waiters();
        }
    }

    /// Fails with `Conflict` if a frozen capture has read the inode or entries of `id`.
    pub(crate) fn check_not_frozen(&self, id: InodeId) -> Result<()> {
        let is_read =
            |read: &CaptureProgress| read.inodes.contains_key(&id) || read.partitions.contains(&id);
        if self.has_frozen_capture(is_read) { Err(Error::Conflict) } else { Ok(()) }
    }

    pub(crate) fn is_write_lease_frozen(&self, directory: InodeId) -> bool {
        self.has_frozen_capture(|read| read.covering_directories.contains(&directory))
    }

    /// A materialization is a change for a capture, so a reader could starve it too.
    pub fn is_materialization_frozen(&self, directory: InodeId) -> bool {
        self.has_frozen_capture(|read| read.lazy_directories.contains(&directory))
    }

    fn has_frozen_capture(&self, predicate: impl Fn(&CaptureProgress) -> bool) -> bool {
        self.0.read().values().any(|capture| {
            capture.is_frozen.load(Ordering::Relaxed) && predicate(&capture.progress.lock())
        })
    }

    pub(crate) fn observe_change(&self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        let captures = self.0.read();
        captures.values().try_for_each(|capture| capture.progress.lock().observe_change(key, value))
    }
}

impl CaptureProgress {
    fn observe_change(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        let has_prefix = |prefix: Prefix| key.first() == Some(&(prefix as u8));
        let item = if self.next_round.len() > MAX_CAPTURE_INODE_COUNT {
            // The next page fails.
            None
        } else if has_prefix(Prefix::Entry) {
            let ([directory, _], name) = parse_key(key)?;
            let directory = InodeId(directory);
            let name = self.partitions.contains(&directory).then(|| Name::new(name));
            name.transpose()?.map(|name| Item::Entry(directory, name))
        } else if [Prefix::Inode, Prefix::Extent, Prefix::Xattrs].into_iter().any(has_prefix) {
            let id = InodeId(parse_key::<1>(key)?.0[0]);
            let Some(&Some(digest)) = self.inodes.get(&id) else { return Ok(()) };
            let record = value.filter(|_| has_prefix(Prefix::Inode)).map(decode::<InodeRecord>);
            let new_digest = record.transpose()?.map(|record| compute_digest(&record.inode));
            (new_digest != Some(digest)).then_some(Item::Inode(id))
        } else if has_prefix(Prefix::Partition) {
            let directory = InodeId(parse_key::<1>(key)?.0[0]);
            self.lazy_directories.contains(&directory).then_some(Item::Listing(directory, None))
        } else if has_prefix(Prefix::Leases)
            && let (LeaseKey::Exclusive(directory), SessionId(_)) = decode(&key[1..])?
        {
            self.covering_directories.contains(&directory).then_some(Item::WriteLease(directory))
        } else {
            None
        };
        self.next_round.extend(item);
        Ok(())
    }

    pub fn begin_page(&mut self, sequence: u64, roots: &[CaptureRoot]) -> Result<()> {
        if sequence != self.next_sequence || self.next_round.len() > MAX_CAPTURE_INODE_COUNT {
            return Err(Errno::Stale.into());
        }
        self.next_sequence += 1;
        // Changes wait for the next round, so that writers cannot prolong this one.
        if self.round.is_empty() && self.records.is_empty() {
            self.round = take(&mut self.next_round);
        }
        for root in roots {
            match *root {
                CaptureRoot::Inode(id) => self.add_inode(id),
                CaptureRoot::Partition(directory) => self.add_partition(directory),
            }
        }
        Ok(())
    }

    pub fn is_page_complete(&self) -> bool {
        self.round.is_empty() || self.page_size >= MAX_PAGE_SIZE
    }

    pub fn take_page(&mut self) -> CapturePage {
        self.page_size = 0;
        let is_last = self.round.is_empty();
        let is_current = is_last && self.next_round.is_empty();
        CapturePage { origin: self.origin, records: take(&mut self.records), is_last, is_current }
    }

    /// Adds to the page. `check_write_lease` fails with `Conflict` while a directory has one.
    /// Returns the directories to materialize before the next call.
    pub fn read_batch(
        &mut self,
        reader: Reader<'_>,
        check_write_lease: impl Fn(InodeId) -> Result<()>,
    ) -> Result<Vec<InodeId>> {
        let (mut read_count, mut cold_items, mut lazy_directories) = (0, Vec::new(), Vec::new());
        let mut scanned_inodes = VecDeque::new();
        while read_count < MAX_BATCH_READ_COUNT
            && !self.is_page_complete()
            && let Some(item) = self.round.pop_first()
        {
            let previous_length = self.round.len();
            let result = match &item {
                Item::WriteLease(directory) => check_write_lease(*directory),
                Item::Listing(directory, name) => self.read_listing(reader, *directory, name),
                Item::Entry(directory, name) => self.read_entry(reader, *directory, name),
                Item::Extents(id, offset) => self.read_extents(reader, *id, *offset),
                Item::Inode(id) => self
                    .find_inode(reader, *id, &mut scanned_inodes)
                    .and_then(|inode| self.add_inode_record(reader, *id, inode)),
            };
            match result {
                Err(Error::Conflict) => drop(self.next_round.insert(item)),
                Err(Error::Busy) => cold_items.push(item),
                Err(Error::LazyDirectory(directory)) => {
                    lazy_directories.push(directory);
                    cold_items.push(item);
                }
                // The caller repeats a read that has missed the cache, whatever its result.
                Err(error) => {
                    self.round.extend(cold_items.into_iter().chain([item]));
                    return Err(error);
                }
                Ok(()) => {}
            }
            read_count += 1 + self.round.len() - previous_length;
        }
        self.round.extend(cold_items);
        if self.inodes.len() + self.partitions.len() > 2 * MAX_CAPTURE_INODE_COUNT {
            return Err(Error::Invalid(format!(
                "the tree has more than {MAX_CAPTURE_INODE_COUNT} inodes"
            )));
        }
        Ok(lazy_directories)
    }

    fn add_inode(&mut self, id: InodeId) {
        self.inodes.entry(id).or_insert_with(|| {
            self.round.insert(Item::Inode(id));
            None
        });
    }

    fn add_partition(&mut self, directory: InodeId) {
        if self.partitions.insert(directory) {
            self.round.insert(Item::Listing(directory, None));
            self.add_covering_directory(directory);
        }
    }

    fn add_covering_directory(&mut self, directory: InodeId) {
        if self.covering_directories.insert(directory) {
            self.round.insert(Item::WriteLease(directory));
        }
    }

    fn add_record(&mut self, record: CaptureRecord) {
        self.page_size += record.estimate_size();
        self.records.push(record);
    }

    /// Adds the next inodes of the round to `scanned`, if one scan is faster than their lookups.
    fn find_inode(
        &self,
        reader: Reader<'_>,
        id: InodeId,
        scanned: &mut VecDeque<Inode>,
    ) -> Result<Option<Inode>> {
        let mut ids = vec![id.0];
        let max_count = if scanned.is_empty() { MAX_SCANNED_INODE_COUNT - 1 } else { 0 };
        for item in self.round.iter().take(max_count) {
            match item {
                Item::Inode(next) if next.0 - ids[ids.len() - 1] <= MAX_SCANNED_GAP => {
                    ids.push(next.0)
                }
                _ => break,
            }
        }
        if ids.len() >= MIN_SCANNED_INODE_COUNT {
            let end_key = build_inode_key(InodeId(ids[ids.len() - 1] + 1));
            reader.store.scan_values(&build_inode_key(id), &end_key, |key, value| {
                if ids.binary_search(&parse_key::<1>(key)?.0[0]).is_ok() {
                    scanned.push_back(decode::<InodeRecord>(value)?.inode);
                }
                Ok(true)
            })?;
        }
        match scanned.pop_front_if(|inode| inode.id == id) {
            Some(inode) => Ok(Some(inode)),
            None => reader.read_inode(id),
        }
    }

    fn add_inode_record(
        &mut self,
        reader: Reader<'_>,
        id: InodeId,
        inode: Option<Inode>,
    ) -> Result<()> {
        let Some(inode) = inode else {
            self.add_record(CaptureRecord::Inode(id, None));
            return Ok(());
        };
        let xattrs = if inode.has_xattrs { reader.get_xattrs(id)? } else { Vec::new() };
        // A volatile file can return to its directory's lease without a change of its digest.
        let inode = Inode { is_volatile: false, ..inode };
        let digest = self.inodes.entry(id).or_default();
        *digest = Some(digest.map_or(0, |_| compute_digest(&inode)));
        if let Some(directory) = find_covering_directory(&inode) {
            self.add_covering_directory(directory);
        }
        if inode.kind == FileKind::Directory {
            self.add_partition(id);
        } else if inode.extents.is_none() {
            self.round.insert(Item::Extents(id, 0));
        }
        self.add_record(CaptureRecord::Inode(id, Some(Box::new(CapturedInode { inode, xattrs }))));
        Ok(())
    }

    fn read_extents(&mut self, reader: Reader<'_>, id: InodeId, offset: u64) -> Result<()> {
        let page = match reader.read_extents(id, offset, u64::MAX) {
            // The purge is a change for the next round.
            Err(Error::Posix(Errno::Stale)) => return Ok(()),
            result => result?,
        };
        if page.covered_end < u64::MAX {
            self.round.insert(Item::Extents(id, page.covered_end));
        }
        self.add_record(CaptureRecord::Extents(id, page.extents));
        Ok(())
    }

    fn read_entry(&mut self, reader: Reader<'_>, directory: InodeId, name: &Name) -> Result<()> {
        let record = reader.store.get_record(&build_entry_key(directory, name))?;
        self.add_entries(reader, directory, vec![(name.clone(), record.unwrap_or_default())])
    }

    fn read_listing(
        &mut self,
        reader: Reader<'_>,
        directory: InodeId,
        previous_name: &Option<Name>,
    ) -> Result<()> {
        self.lazy_directories.remove(&directory);
        if let Some(source) = reader.find_lazy_directory(directory)? {
            return self.add_lazy_tree(reader, directory, source);
        }
        let start_key = match previous_name {
            Some(name) => [build_entry_key(directory, name), vec![0]].concat(),
            None => build_key(Prefix::Entry, &[directory.0], &[]),
        };
        let mut entries = Vec::new();
        reader.scan_entries(directory, &start_key, |name, record| {
            entries.push((name, record));
            entries.len() < MAX_PAGE_LENGTH
        })?;
        let last_name = entries.get(MAX_PAGE_LENGTH - 1).map(|(name, _)| name.clone());
        self.add_entries(reader, directory, entries)?;
        self.round.extend(last_name.map(|name| Item::Listing(directory, Some(name))));
        Ok(())
    }

    fn add_lazy_tree(
        &mut self,
        reader: Reader<'_>,
        id: InodeId,
        source: ImageSource,
    ) -> Result<()> {
        if source.directory.has_external_links || !reader.is_wholly_lazy(id, &source)? {
            return Err(Error::LazyDirectory(id));
        }
        let ImageSource { attachment, image, directory, .. } = source;
        let options = reader.find_attachment(attachment)?.ok_or(Errno::Io)?.options;
        self.lazy_directories.insert(id);
        self.add_record(CaptureRecord::LazyTree(
            id,
            Box::new(LazyTree { image, directory, options }),
        ));
        Ok(())
    }

    fn add_entries(
        &mut self,
        reader: Reader<'_>,
        directory: InodeId,
        records: Vec<(Name, EntryRecord)>,
    ) -> Result<()> {
        let attributes = reader.read_partition_attributes(directory)?;
        let mut entries = Vec::with_capacity(records.len());
        for (name, record) in records {
            if record.is_locked {
                self.next_round.insert(Item::Entry(directory, name));
            } else if !is_snapshot_directory(directory, &name) {
                let id = record.entry.map(|entry| entry.inode);
                if let Some(id) = id.filter(|id| id.get_shard() == reader.state.id) {
                    self.add_inode(id);
                }
                entries.push((name, id));
            }
        }
        self.add_record(CaptureRecord::Entries(directory, attributes, entries));
        Ok(())
    }
}
