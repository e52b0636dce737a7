//! Cached inodes with their extended attributes and extent maps.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{ExtentPage, LeaseKey};
use stripefold_protocol::{Extent, ExtentData, FileKind, Inode, InodeId, Timestamp};

use super::split_directory::apply_entry_change;
use super::{CacheRequest, ShardCache};
use crate::Validity;

/// How long the times and link count of a directory are used without a `Contents` lease.
const DIRECTORY_TIMES_LIFETIME: Duration = Duration::from_millis(400);
/// The age from which a use of such a directory refreshes it in the background.
const DIRECTORY_REFRESH_AGE: Duration = Duration::from_millis(250);
const MAX_EXTENT_PAGES_PER_INODE: usize = 64;

pub(crate) type Xattrs = Arc<[(Bytes, Bytes)]>;

pub(super) struct CachedInode {
    inode: Arc<Inode>,
    index: u64,
    /// When the request that returned it was sent.
    request_time: Instant,
    is_refreshing: bool,
    xattrs: Option<Xattrs>,
    /// Each page with the offset from which it is complete.
    extent_pages: VecDeque<(u64, Arc<ExtentPage>)>,
    byte_count: usize,
}

/// The unit that stores `inode`. For a volatile inode that unit's lease does not cover it.
fn get_unit_key(inode: &Inode) -> LeaseKey {
    inode.get_lease_key().unwrap_or(LeaseKey::Contents(inode.parent))
}

fn get_extent_bytes(extents: &[Extent]) -> usize {
    let inline_lengths = extents.iter().map(|extent| match &extent.data {
        ExtentData::Inline(bytes) => bytes.len(),
        ExtentData::Stripe { .. } => 0,
    });
    size_of_val(extents) + inline_lengths.sum::<usize>()
}

fn get_inode_bytes(inode: &Inode) -> usize {
    size_of::<Inode>()
        + inode.symlink_target.len()
        + size_of_val(inode.partitions.as_slice())
        + inode.extents.as_deref().map_or(0, get_extent_bytes)
}

impl CachedInode {
    fn compute_byte_count(&self) -> usize {
        let xattrs = self.xattrs.iter().flat_map(|xattrs| xattrs.iter());
        let xattr_bytes = xattrs.map(|pair| size_of_val(pair) + pair.0.len() + pair.1.len());
        let page_bytes = (self.extent_pages.iter())
            .map(|(_, page)| get_inode_bytes(&page.inode) + get_extent_bytes(&page.extents));
        2 * size_of::<Self>()
            + get_inode_bytes(&self.inode)
            + xattr_bytes.chain(page_bytes).sum::<usize>()
    }
}

/// Why a cached inode is valid.
#[derive(Clone, Copy)]
enum Coverage {
    Lease(LeaseKey),
    /// A directory under both of its leases.
    DirectoryLeases,
    /// A directory under its `Attributes` lease, whose times were read at this time.
    RecentTimes(Instant),
}

impl ShardCache {
    fn find_coverage(&mut self, id: InodeId) -> Option<Coverage> {
        let cached = self.inodes.get(&id)?;
        // The end of an unlinked inode revokes no lease.
        let key = cached.inode.get_lease_key().filter(|_| cached.inode.link_count > 0)?;
        let (index, request_time) = (cached.index, cached.request_time);
        let is_split = !cached.inode.partitions.is_empty();
        let mut is_covered =
            |key| self.find_leased_unit(key).is_some_and(|(_, min_index)| index >= min_index);
        match key {
            _ if !is_covered(key) => None,
            LeaseKey::Contents(_) => Some(Coverage::Lease(key)),
            _ if !is_split && is_covered(LeaseKey::Contents(id)) => Some(Coverage::DirectoryLeases),
            _ => (self.now - request_time < DIRECTORY_TIMES_LIFETIME)
                .then_some(Coverage::RecentTimes(request_time)),
        }
    }

    pub fn find_inode(&mut self, id: InodeId) -> Option<Arc<Inode>> {
        if let Some(create) = self.find_deferred_by_inode(id) {
            return self.find_deferred_entry(&create).map(|_| create.inode.clone());
        }
        let coverage = self.find_coverage(id)?;
        let cached = self.inodes.get_mut(&id)?;
        if let Coverage::RecentTimes(request_time) = coverage
            && self.now - request_time >= DIRECTORY_REFRESH_AGE
            && !std::mem::replace(&mut cached.is_refreshing, true)
        {
            self.requests.push(CacheRequest::RefreshDirectory(id));
        }
        Some(cached.inode.clone())
    }

    /// The directory whose lease covers `id` in its last known state, whether or not that is valid.
    pub fn guess_parent(&self, id: InodeId) -> Option<InodeId> {
        Some(self.inodes.get(&id)?.inode.parent)
    }

    /// A directory whose mode and owner are valid.
    pub fn find_directory_owner(&mut self, id: InodeId) -> Option<Arc<Inode>> {
        let (_, unchanged_since) = self.find_leased_unit(LeaseKey::Attributes(id))?;
        let cached = self.inodes.get(&id).filter(|cached| cached.index >= unchanged_since)?;
        Some(cached.inode.clone())
    }

    /// Requests the leases that cover `inode`, and returns their keys.
    pub fn request_inode_leases(&mut self, inode: &Inode) -> [Option<LeaseKey>; 2] {
        let has_leased_times = inode.kind == FileKind::Directory && inode.partitions.is_empty();
        let keys =
            [inode.get_lease_key(), has_leased_times.then_some(LeaseKey::Contents(inode.id))]
                .map(|key| key.filter(|_| inode.link_count > 0));
        keys.into_iter().flatten().for_each(|key| self.request_lease(key));
        keys
    }

    /// Caches a state that was current at `index`. Returns it, or a newer cached state.
    pub fn insert_inode(
        &mut self,
        mut inode: Inode,
        index: u64,
        request_time: Instant,
    ) -> Arc<Inode> {
        let (id, key) = (inode.id, get_unit_key(&inode));
        let is_outdated =
            self.inodes.get(&id).is_some_and(|cached| cached.inode.version > inode.version);
        let is_split = !inode.partitions.is_empty();
        if is_split && !is_outdated {
            self.set_partitions(id, &inode.partitions);
            self.ensure_unit(key).own_entry_changes.apply_to(&mut inode, request_time);
        }
        match self.inodes.get_mut(&id) {
            Some(cached) if cached.inode.version >= inode.version => {
                // A newer state was current at some time after this request was sent, too.
                cached.index = cached.index.max(index);
                cached.request_time = cached.request_time.max(request_time);
                cached.is_refreshing = false;
                if is_split && !is_outdated {
                    cached.inode = Arc::new(inode);
                }
                return cached.inode.clone();
            }
            Some(_) => self.remove_inode(id),
            None if index < self.min_index => return Arc::new(inode),
            None => {}
        }
        let inode = Arc::new(inode);
        let cached = CachedInode {
            inode: inode.clone(),
            index,
            request_time,
            is_refreshing: false,
            xattrs: None,
            extent_pages: VecDeque::new(),
            byte_count: 0,
        };
        self.ensure_unit(key).inodes.insert(id);
        self.inodes.insert(id, cached);
        self.update_inode(id, |_| {});
        inode
    }

    fn remove_inode(&mut self, id: InodeId) {
        if let Some(cached) = self.inodes.remove(&id) {
            let unit = self.ensure_unit(get_unit_key(&cached.inode));
            unit.inodes.remove(&id);
            unit.charge.adjust(cached.byte_count, 0);
        }
    }

    fn update_inode(&mut self, id: InodeId, update: impl FnOnce(&mut CachedInode)) {
        let Some(cached) = self.inodes.get_mut(&id) else { return };
        update(cached);
        let (key, byte_count) = (get_unit_key(&cached.inode), cached.compute_byte_count());
        let previous_byte_count = std::mem::replace(&mut cached.byte_count, byte_count);
        self.ensure_unit(key).charge.adjust(previous_byte_count, byte_count);
    }

    pub fn apply_inode_change(&mut self, inode: &Inode, request_time: Instant) {
        self.own_index = self.own_index.max(inode.version);
        self.insert_inode(inode.clone(), inode.version, request_time);
    }

    /// Shows an own change to an entry of a split directory in its inode at once.
    pub fn apply_split_directory_change(&mut self, id: InodeId, time: Timestamp, link_change: i32) {
        let now = self.now;
        self.ensure_unit(LeaseKey::Attributes(id)).own_entry_changes.record_change(
            time,
            link_change,
            now,
        );
        if let Some(cached) = self.inodes.get_mut(&id) {
            apply_entry_change(Arc::make_mut(&mut cached.inode), time, link_change);
        }
    }

    /// Lets the kernel cache the attributes of `inode`, if they are the valid cached ones.
    pub fn allow_kernel_inode(&mut self, inode: &Inode) -> Validity {
        let id = inode.id;
        let is_cached = self.inodes.get(&id).is_some_and(|cached| {
            (cached.inode.version, cached.inode.ctime) == (inode.version, inode.ctime)
        });
        let (now, term_end) = (self.now, self.term_end);
        let coverage = self.find_coverage(id).filter(|_| is_cached);
        let mut record = |key, deadline: Instant| {
            let records = self.find_kernel_records(key);
            records.map(|records| records.record_inode(id, deadline)).unwrap_or_default()
        };
        match coverage {
            None => Validity::default(),
            Some(Coverage::Lease(key)) => record(key, term_end),
            Some(Coverage::DirectoryLeases) => record(LeaseKey::Attributes(id), term_end)
                .intersect(record(LeaseKey::Contents(id), term_end)),
            Some(Coverage::RecentTimes(request_time)) => {
                // The kernel returns early enough to start the refresh before the times expire.
                let refresh_time = request_time + DIRECTORY_REFRESH_AGE;
                let expiry_time = request_time + DIRECTORY_TIMES_LIFETIME;
                let deadline = if now < refresh_time { refresh_time } else { expiry_time };
                record(LeaseKey::Attributes(id), deadline.min(term_end))
            }
        }
    }

    /// The extended attributes of this version of the inode.
    pub fn find_xattrs(&self, inode: &Inode) -> Option<Xattrs> {
        let cached = self.inodes.get(&inode.id)?;
        cached.xattrs.clone().filter(|_| cached.inode.version == inode.version)
    }

    pub fn insert_xattrs(&mut self, id: InodeId, xattrs: Xattrs, index: u64) {
        self.update_inode(id, |cached| {
            if index >= cached.inode.version {
                cached.xattrs = Some(xattrs);
            }
        });
    }

    /// A valid page that is complete from `offset`.
    pub fn find_extent_page(&mut self, id: InodeId, offset: u64) -> Option<Arc<ExtentPage>> {
        self.find_coverage(id)?;
        let cached = self.inodes.get(&id)?;
        if let Some(extents) = cached.inode.extents.clone() {
            let inode = Inode::clone(&cached.inode);
            return Some(Arc::new(ExtentPage { inode, extents, covered_end: u64::MAX }));
        }
        let mut pages = cached.extent_pages.iter().rev();
        let (_, page) = pages.find(|(start, page)| (*start..page.covered_end).contains(&offset))?;
        Some(page.clone())
    }

    pub fn insert_extent_page(&mut self, start: u64, page: &Arc<ExtentPage>) {
        self.update_inode(page.inode.id, |cached| {
            let is_useful = cached.inode.extents.is_none() && !cached.inode.is_volatile;
            if is_useful && cached.inode.version == page.inode.version {
                if cached.extent_pages.len() == MAX_EXTENT_PAGES_PER_INODE {
                    cached.extent_pages.pop_front();
                }
                cached.extent_pages.push_back((start, page.clone()));
            }
        });
    }
}
