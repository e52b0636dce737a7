//! Reads the unchanged directories of clones, snapshots and imports from their images, so that the
//! shard keeps one lease per attachment and stores nothing for a reader.
//!
//! A method returns `None` if the shard has to be asked instead.

use std::sync::Arc;

use stripefold_protocol::image::{
    AttachedTree, FindAttachedTree, FindLazyDirectory, ImageEntry, ImageTarget,
    MAX_UNSTORED_ENTRY_LENGTH, is_image_id,
};
use stripefold_protocol::metadata::{DirectoryPosition, MAX_PAGE_LENGTH};
use stripefold_protocol::{Entry, Errno, Error, FileKind, Inode, InodeId, Name, Result};
use stripefold_stripes::{DirectoryIndex, ImageReader};

use super::walks::{get_home_partition, list_lease_keys};
use super::{Metadata, PartitionPage};
use crate::cache::{MAX_LISTING_LENGTH, ShardCache, TreeState};

/// The lock, the reply, the grant, the reply again if the grant does not validate it, and the result.
const MAX_LEASE_STEP_COUNT: usize = 5;
/// A listing of a directory with longer records caches no inodes, which are scattered over them.
const MAX_LISTED_RECORD_BYTES: u64 = 16 << 20;
/// A walk reads so many subdirectories ahead, if their records are this short.
const MAX_READ_AHEAD_COUNT: usize = 16;
const MAX_READ_AHEAD_BYTES: u64 = 64 << 10;

/// A directory of an attachment, as its image has it.
struct UnchangedDirectory {
    tree: Arc<AttachedTree>,
    reader: Arc<ImageReader>,
    id: InodeId,
    /// That of its first descendant.
    first_id: u64,
    index: Arc<DirectoryIndex>,
}

impl UnchangedDirectory {
    /// The parent of `id`, which must not be the root, and the entry index of `id`.
    async fn find_parent(
        tree: Arc<AttachedTree>,
        reader: Arc<ImageReader>,
        id: InodeId,
    ) -> Result<(Self, usize)> {
        let offset = id.0 - tree.first_id.0;
        let mut path = reader.find_path(tree.image, tree.range.clone(), offset).await?;
        let (index, entry_index) = path.pop().ok_or(Errno::Stale)?;
        let first_id = id.0 - index.get_offset(entry_index);
        let id = InodeId(first_id + index.count_inodes_before(index.count_entries()));
        Ok((Self { tree, reader, id, first_id, index }, entry_index))
    }

    async fn open(
        tree: Arc<AttachedTree>,
        reader: Arc<ImageReader>,
        id: InodeId,
        max_record_bytes: u64,
    ) -> Result<Self> {
        let (mut range, mut first_id) = (tree.range.clone(), tree.first_id.0);
        if id != tree.root {
            let (parent, entry_index) = Self::find_parent(tree.clone(), reader.clone(), id).await?;
            let target = parent.read_entry(entry_index).await?.map(|entry| entry.target);
            let Some(ImageTarget::Directory(directory)) = target else {
                return Err(Errno::NotDirectory.into());
            };
            range = directory.range;
            first_id = parent.first_id + parent.index.count_inodes_before(entry_index);
        }
        if range.end.saturating_sub(range.start) > max_record_bytes {
            return Err(Errno::FileTooLarge.into());
        }
        let index = reader.read_index(tree.image, range).await?;
        // Otherwise the ids of its entries could be those of other inodes.
        if first_id + index.count_inodes_before(index.count_entries()) != id.0 {
            return Err(Errno::Io.into());
        }
        Ok(Self { tree, reader, id, first_id, index })
    }

    async fn read_entry(&self, entry_index: usize) -> Result<Option<ImageEntry>> {
        let range = self.index.get_record_range(entry_index);
        if range.end - range.start > MAX_UNSTORED_ENTRY_LENGTH
            && self.index.get_kind(entry_index) != FileKind::Directory
        {
            return Ok(None);
        }
        Ok(self.reader.read_entries(self.tree.image, range).await?.pop())
    }

    /// Not for a hard link, which has the id of the name that is materialized first.
    fn get_entry(&self, entry_index: usize) -> Entry {
        let inode = InodeId(self.first_id + self.index.get_offset(entry_index));
        Entry { inode, kind: self.index.get_kind(entry_index) }
    }

    /// `None` for a hard link, and for a file with a long extent map.
    async fn read_inode(&self, entry_index: usize) -> Result<Option<Inode>> {
        let Some(ImageEntry { inode: mut source, target, .. }) =
            self.read_entry(entry_index).await?
        else {
            return Ok(None);
        };
        source.validate()?;
        let link_count = match target {
            ImageTarget::File => 1,
            ImageTarget::HardLink { .. } => return Ok(None),
            ImageTarget::Directory(directory) => directory.count_links(),
        };
        let ids = (self.get_entry(entry_index).inode, self.id);
        let mut inode = self.tree.options.build_inode(&mut source, ids, link_count, 0);
        inode.extent_count = source.extents.len() as u64;
        inode.allocated_bytes = source.extents.iter().map(|item| item.data.get_length()).sum();
        inode.extents = Some(source.extents);
        Ok(Some(inode))
    }

    /// Omits the entries that can be hard links.
    async fn read_page(
        &self,
        entry_indexes: Vec<usize>,
        should_read_inodes: bool,
    ) -> Result<ImagePage> {
        let mut page = ImagePage { directory: self.id, ..ImagePage::default() };
        for entry_index in entry_indexes {
            let inode = if should_read_inodes { self.read_inode(entry_index).await? } else { None };
            if inode.is_some() || !self.index.has_hard_links {
                page.entries.push((self.index.get_name(entry_index), self.get_entry(entry_index)));
                page.inodes.extend(inode);
            }
        }
        page.is_complete = page.entries.len() == self.index.count_entries();
        Ok(page)
    }

    fn list_entry_indexes(&self) -> Vec<usize> {
        Vec::from_iter(0..self.index.count_entries())
    }

    fn is_short(&self) -> bool {
        self.index.count_entries() as u64 <= MAX_LISTING_LENGTH && self.has_short_records()
    }

    fn has_short_records(&self) -> bool {
        self.index.range.end.saturating_sub(self.index.range.start) <= MAX_LISTED_RECORD_BYTES
    }
}

#[derive(Default)]
struct ImagePage {
    directory: InodeId,
    entries: Vec<(Name, Entry)>,
    inodes: Vec<Inode>,
    is_complete: bool,
}

impl ImagePage {
    /// Returns false if the directory has changed meanwhile.
    fn insert_items(&mut self, cache: &mut ShardCache, absent_name: Option<&Name>) -> bool {
        self.inodes.drain(..).for_each(|inode| _ = cache.insert_unchanged_inode(inode));
        let partition = get_home_partition(self.directory);
        cache.insert_unchanged_names(partition, &self.entries, absent_name, self.is_complete)
    }
}

/// The shard knows whether the image is deleted, and can reach other storage nodes.
fn ignore_read_error<T>(id: InodeId, result: Result<T>) -> Option<T> {
    result
        .inspect_err(|error| tracing::debug!(%id, %error, "cannot read an inode from its image"))
        .ok()
}

impl Metadata {
    /// An image can have files outside a restricted client's scope.
    pub fn can_read_images(&self) -> bool {
        !self.context.cluster.get_rpc().get_scope().is_restricted()
    }

    /// The attachment of `id`, once its tree lease is valid.
    async fn lease_tree(
        &self,
        id: InodeId,
    ) -> Result<Option<(Arc<AttachedTree>, Arc<ImageReader>)>> {
        self.context.run_with_deadline(|deadline| self.lease_tree_once(id, deadline)).await
    }

    async fn lease_tree_once(
        &self,
        id: InodeId,
        deadline: stripefold_platform::Instant,
    ) -> Result<Option<(Arc<AttachedTree>, Arc<ImageReader>)>> {
        let shard = id.get_shard();
        let reader = self.image_reader.get().and_then(std::sync::Weak::upgrade);
        let Some(reader) = reader.filter(|_| self.can_read_images()) else { return Ok(None) };
        let lease_tree = async {
            let mut request_guard = None;
            for _ in 0..MAX_LEASE_STEP_COUNT {
                let state = self.cache.access_shard(shard, |cache| {
                    match cache.is_directory_unchanged(id) {
                        Some(false) => TreeState::Absent,
                        _ => cache.get_tree_state(id),
                    }
                });
                match state {
                    TreeState::Absent => break,
                    TreeState::Leased(tree) => {
                        self.cache.wait_for_lease_answers(shard, &list_lease_keys(id)).await;
                        return Ok(Some((tree, reader)));
                    }
                    _ if request_guard.is_none() => {
                        request_guard = Some(
                            self.tree_request_locks
                                .get_or_create(shard, Default::default)
                                .lock()
                                .await,
                        )
                    }
                    TreeState::Unleased(key) => {
                        let session = self.sessions.get_session(shard).await?;
                        match self.sessions.verify_session(&session, deadline).await {
                            Ok(()) | Err(Error::SessionExpired) => {}
                            Err(error) => return Err(error),
                        }
                        self.cache.access_shard(shard, |cache| cache.request_lease(key));
                        self.cache.wait_for_lease_answers(shard, &[key]).await;
                    }
                    TreeState::Unknown | TreeState::Outdated => {
                        let reply = self
                            .sessions
                            .query_shard(shard, &FindAttachedTree { inode: id })
                            .await?;
                        self.cache.access_shard(shard, |cache| {
                            cache.insert_tree(id, reply.value, reply.index)
                        });
                    }
                }
            }
            Ok(None)
        };
        self.get_runtime().run_until(deadline, lease_tree).await?
    }

    async fn open_unchanged_directory(
        &self,
        id: InodeId,
        max_record_bytes: u64,
    ) -> Result<Option<UnchangedDirectory>> {
        let Some((tree, reader)) = self.lease_tree(id).await? else { return Ok(None) };
        Ok(ignore_read_error(
            id,
            UnchangedDirectory::open(tree, reader, id, max_record_bytes).await,
        ))
    }

    /// Like `fetch_name`. It caches all of a short directory.
    pub(super) async fn read_unchanged_name(
        &self,
        id: InodeId,
        name: &Name,
    ) -> Result<Option<Option<Entry>>> {
        let Some(directory) = self.open_unchanged_directory(id, u64::MAX).await? else {
            return Ok(None);
        };
        let entry_index = directory.index.find_name(name);
        let entry_indexes = match directory.is_short() && !directory.index.has_hard_links {
            true => directory.list_entry_indexes(),
            false => Vec::from_iter(entry_index),
        };
        let page = ignore_read_error(id, directory.read_page(entry_indexes, true).await);
        Ok(self.cache.access_shard(id.get_shard(), |cache| {
            page?.insert_items(cache, entry_index.is_none().then_some(name));
            cache.find_name(get_home_partition(id), name)
        }))
    }

    /// Reads an inode below the root of an attachment that a lookup has entered before.
    pub(super) async fn read_unchanged_inode(&self, id: InodeId) -> Result<Option<Arc<Inode>>> {
        let is_unchanged = |cache: &mut ShardCache| cache.is_directory_unchanged(id) == Some(true);
        if !is_image_id(id) || !self.cache.access_shard(id.get_shard(), is_unchanged) {
            return Ok(None);
        }
        let tree = Box::pin(self.lease_tree(id)).await?;
        let Some((tree, reader)) = tree.filter(|(tree, _)| tree.root != id) else {
            return Ok(None);
        };
        let read_inode = async {
            let (parent, entry_index) = UnchangedDirectory::find_parent(tree, reader, id).await?;
            parent.read_inode(entry_index).await
        };
        let inode = ignore_read_error(id, Box::pin(read_inode).await).flatten();
        Ok(self.cache.access_shard(id.get_shard(), |cache| cache.insert_unchanged_inode(inode?)))
    }

    /// Like `read_partition`, and in the same order, so that a listing can continue there.
    pub(super) async fn read_unchanged_page(
        &self,
        id: InodeId,
        start: &DirectoryPosition,
    ) -> Result<Option<PartitionPage>> {
        let directory = self.open_unchanged_directory(id, u64::MAX).await?;
        let Some(directory) = directory.filter(|found| !found.index.has_hard_links) else {
            return Ok(None);
        };
        let order = directory.reader.sort_by_hash(&directory.index, id, Name::compute_hash).await?;
        let is_skipped =
            |row: &u32| start.is_after_name(id, &directory.index.get_name(*row as usize));
        let rest = &order[order.partition_point(is_skipped)..];
        let length =
            if directory.is_short() { rest.len() } else { rest.len().min(MAX_PAGE_LENGTH) };
        let entry_indexes = rest[..length].iter().map(|row| *row as usize).collect();
        let (is_leased, is_last) = (directory.has_short_records(), length == rest.len());
        let page = ignore_read_error(id, directory.read_page(entry_indexes, is_leased).await);
        Ok(self.cache.access_shard(id.get_shard(), |cache| {
            let mut page = page.filter(|_| cache.find_inode_mark(&[id]).is_none())?;
            let is_valid = match is_leased {
                true => page.insert_items(cache, None),
                false => cache.insert_unchanged_names(get_home_partition(id), &[], None, false),
            };
            is_valid.then_some(PartitionPage { entries: page.entries, is_last, is_leased })
        }))
    }

    /// Caches the first of `directories` that are unchanged, so that a walk can prefetch their files.
    pub(super) async fn read_unchanged_listings(&self, directories: &[InodeId]) {
        for &id in directories.iter().take(MAX_READ_AHEAD_COUNT).filter(|id| is_image_id(**id)) {
            let is_due = |cache: &mut ShardCache| {
                cache.is_directory_unchanged(id) == Some(true)
                    && cache.find_listing(get_home_partition(id)).is_none()
            };
            if self.cache.access_shard(id.get_shard(), is_due)
                && let Ok(Some(directory)) =
                    self.open_unchanged_directory(id, MAX_READ_AHEAD_BYTES).await
                && let Ok(mut page) =
                    directory.read_page(directory.list_entry_indexes(), true).await
            {
                self.cache.access_shard(id.get_shard(), |cache| page.insert_items(cache, None));
            }
        }
    }

    /// True if the shard has materialized entries of `directory` since the call that has set
    /// `lazy_inode_count`. A listing waits for all of them, however long that takes.
    pub(super) async fn has_materialization_advanced(
        &self,
        directory: InodeId,
        lazy_inode_count: &mut u64,
    ) -> bool {
        if !is_image_id(directory) {
            return false;
        }
        let deadline = self.get_runtime().now()
            + self.context.cluster.get_settings().get_effective_lease_term();
        let request = FindLazyDirectory { directory };
        let Ok(reply) =
            self.context.cluster.call_leader(directory.get_shard(), &request, deadline).await
        else {
            return false;
        };
        let count = reply.value.map_or(0, |lazy| lazy.lazy_inode_count);
        count < std::mem::replace(lazy_inode_count, count)
    }
}
