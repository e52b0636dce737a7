//! Cached inodes with their extended attributes and extent maps.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{AccessTime, ExtentPage, LeaseKey};
use stripefold_protocol::{Extent, ExtentData, FileKind, Inode, InodeId};

use super::ShardCache;
use crate::{AttributeReply, Validity};

const MAX_EXTENT_PAGES_PER_INODE: usize = 64;

pub(crate) type Xattrs = Arc<[(Bytes, Bytes)]>;

pub(super) struct CachedInode {
    pub inode: Arc<Inode>,
    index: u64,
    pub file_lease_start: Instant,
    xattrs: Option<Xattrs>,
    /// Each page with the offset from which it is complete.
    extent_pages: VecDeque<(u64, Arc<ExtentPage>)>,
    byte_count: usize,
}

/// The scope that stores `inode`. For a volatile inode that scope's lease does not cover it.
fn get_scope_key(inode: &Inode) -> LeaseKey {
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
        + inode.security.count_bytes()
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

impl ShardCache {
    pub(super) fn is_inode_covered(&mut self, id: InodeId, key: LeaseKey) -> bool {
        // A logged state is exact for as long as the overlay is valid.
        let logged_index = self.log.overlay.find_inode(id).map(|_| u64::MAX);
        let Some(index) = logged_index.or_else(|| Some(self.inodes.get(&id)?.index)) else {
            return false;
        };
        self.find_leased_scope(key).is_some_and(|(_, min_index)| index >= min_index)
    }

    /// The lease under which the cached inode is valid, except for the times and links of a directory.
    fn find_coverage(&mut self, id: InodeId) -> Option<LeaseKey> {
        let inode = &self.inodes.get(&id)?.inode;
        // The end of an unlinked inode revokes no lease.
        let key = inode.get_lease_key().filter(|_| inode.link_count > 0)?;
        self.is_inode_covered(id, key).then_some(key)
    }

    pub fn find_inode(&mut self, id: InodeId) -> Option<Arc<Inode>> {
        if let Some(inode) = self.log.overlay.find_inode(id).cloned() {
            return self.is_overlay_valid(get_scope_key(&inode).get_directory()).then_some(inode);
        }
        self.find_coverage(id)?;
        Some(self.inodes.get(&id)?.inode.clone())
    }

    /// The last known state of `id`, even without a valid lease. The call postpones its eviction.
    pub fn find_stale_inode(&mut self, id: InodeId) -> Option<Arc<Inode>> {
        let inode = self.inodes.get(&id)?.inode.clone();
        self.ensure_scope(get_scope_key(&inode)).last_used = self.now;
        Some(inode)
    }

    /// The kind of `id`, if any state of it is cached.
    pub fn find_kind(&self, id: InodeId) -> Option<FileKind> {
        Some(self.find_known_inode(id)?.kind)
    }

    /// The last known state of `id`, with the logged changes.
    pub(super) fn find_known_inode(&self, id: InodeId) -> Option<&Arc<Inode>> {
        self.log.overlay.find_inode(id).or_else(|| Some(&self.inodes.get(&id)?.inode))
    }

    /// Up to `max_count` of the regular files under the valid lease of `directory`.
    pub fn list_cached_files(&mut self, directory: InodeId, max_count: usize) -> Vec<InodeId> {
        let scope = self.find_leased_scope(LeaseKey::Contents(directory));
        let ids = scope.iter().flat_map(|(scope, _)| &scope.inodes);
        let mut ids: Vec<_> = ids.copied().take(max_count).collect();
        ids.retain(|id| self.find_kind(*id) == Some(FileKind::Regular));
        ids
    }

    /// The last known parent of `id`.
    pub(super) fn find_parent(&self, id: InodeId) -> Option<InodeId> {
        Some(self.find_known_inode(id)?.parent)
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
    pub fn insert_inode(&mut self, inode: Inode, index: u64) -> Arc<Inode> {
        let (id, key) = (inode.id, get_scope_key(&inode));
        self.set_partitions(id, &inode.partitions);
        match self.inodes.get_mut(&id) {
            Some(cached) if !inode.is_newer_than(&cached.inode) => {
                // A newer state was current at some time after this request was sent, too.
                cached.index = cached.index.max(index);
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
            file_lease_start: Instant::default(),
            xattrs: None,
            extent_pages: VecDeque::new(),
            byte_count: 0,
        };
        self.ensure_scope(key).inodes.insert(id);
        self.inodes.insert(id, cached);
        self.update_inode(id, |_| {});
        inode
    }

    fn remove_inode(&mut self, id: InodeId) {
        if let Some(cached) = self.inodes.remove(&id) {
            let scope = self.ensure_scope(get_scope_key(&cached.inode));
            scope.inodes.remove(&id);
            scope.charge.adjust(cached.byte_count, 0);
        }
    }

    fn update_inode(&mut self, id: InodeId, update: impl FnOnce(&mut CachedInode)) {
        let Some(cached) = self.inodes.get_mut(&id) else { return };
        update(cached);
        let (key, byte_count) = (get_scope_key(&cached.inode), cached.compute_byte_count());
        let previous_byte_count = std::mem::replace(&mut cached.byte_count, byte_count);
        self.ensure_scope(key).charge.adjust(previous_byte_count, byte_count);
    }

    pub fn apply_access_time(&mut self, time: &AccessTime) {
        if let Some(CachedInode { inode, .. }) = self.inodes.get_mut(&time.inode)
            && inode.ctime == time.ctime
            && inode.atime < time.atime
        {
            Arc::make_mut(inode).atime = time.atime;
        }
    }

    pub fn apply_inode_change(&mut self, inode: &Inode) {
        self.own_index = self.own_index.max(inode.version);
        self.end_implication(get_scope_key(inode), inode.version);
        if inode.link_count == 0 {
            self.owned_trees.remove(&inode.id);
        }
        self.insert_inode(inode.clone(), inode.version);
    }

    /// Lets the kernel cache the attributes of `inode`, if they are the valid cached ones. It must
    /// not be a directory.
    pub fn allow_kernel_inode(&mut self, inode: &Inode) -> Validity {
        // A logged change keeps the version.
        let is_current = self.find_inode(inode.id).is_some_and(|current| {
            (current.version, current.ctime) == (inode.version, inode.ctime)
        });
        let key = inode.get_lease_key().filter(|_| is_current && inode.link_count > 0);
        key.map(|key| self.create_validity(key)).unwrap_or_default()
    }

    /// Like [`Self::find_inode`], with the lease that covers its mode, owner and ACLs.
    pub fn find_leased_permissions(&mut self, id: InodeId) -> Option<AttributeReply> {
        let inode = self.find_inode(id)?;
        let validity = self.create_validity(inode.get_lease_key()?);
        Some(AttributeReply { inode, validity })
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
        self.find_coverage(id).filter(|_| self.log.overlay.find_inode(id).is_none())?;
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
