//! What a capture has read: the names in memory, and the inodes in a log.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;
use std::mem::{replace, take};
use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use stripefold_protocol::image::{
    FIRST_SYNTHETIC_KEY, ImageEntry, ImageInode, ImageNames, ImageRecord, ImageTarget,
    MAX_IMAGE_RECORD_LENGTH, is_image_id,
};
use stripefold_protocol::metadata::{
    CaptureRecord, CaptureRoot, CapturedInode, LazyTree, MAX_CAPTURE_INODE_COUNT,
    PartitionAttributes, is_private_mode, is_staging_name,
};
use stripefold_protocol::{
    Acl, EXECUTE_ACCESS, Errno, Error, Extent, ExtentData, FileKind, Inode, InodeId, Name,
    READ_ACCESS, Result, ShardId, Stripe, UserCredentials, decode, encode,
};

use crate::conversion::restrict_captured_inode;
use crate::predecessor::SharedContent;
use crate::record_log::RecordLog;
use crate::{CaptureContext, OpenImage};

/// The limit of [`CapturedTree::memory_bytes`].
const MAX_MEMORY_BYTES: u64 = 256 << 20;
/// The memory of an entry besides its name.
const ENTRY_BYTES: usize = 64;
/// The memory of an inode in the index and in the encoder.
const INODE_BYTES: usize = 250;
/// The log, a batch of decoded inodes, their staged bytes and their encoding.
const BUFFER_COUNT: usize = 4;
const MAX_RECORD_BYTES: u64 = 2 << 30;
const MAX_UNHELD_STRIPE_COUNT: usize = 65_536;

#[derive(Default)]
struct CapturedPartition {
    attributes: PartitionAttributes,
    entries: FxHashMap<Name, InodeId>,
}

struct InodeLocation {
    offset: u64,
    length: u32,
    is_directory: bool,
    is_private: bool,
}

/// Can also contain inodes that have left the tree. The key of an inode is at first its id.
pub(crate) struct CapturedTree<'a, C: CaptureContext> {
    pub context: &'a C,
    /// Holds the stripes of the tree.
    pub image: &'a C::Image,
    pub root: InodeId,
    root_inode: Option<ImageInode>,
    /// A directory below the root has had a quota.
    pub has_inner_quota: bool,
    pub log: RecordLog<'a, C>,
    inodes: FxHashMap<u64, InodeLocation>,
    /// The records with further extents of an inode.
    extent_ranges: FxHashMap<u64, Vec<Range<u64>>>,
    partitions: FxHashMap<(InodeId, ShardId), CapturedPartition>,
    split_directories: FxHashMap<InodeId, Inode>,
    pub lazy_trees: FxHashMap<InodeId, Box<LazyTree>>,
    pub shared: SharedContent,
    /// For the descendants of lazy directories that have no reserved ids.
    next_lazy_key: u64,
    /// An estimate for the names and the lazy directories.
    memory_bytes: usize,
    /// The length of the records that are not replaced.
    log_bytes: u64,
    pub unread_roots: BTreeMap<ShardId, Vec<CaptureRoot>>,
    unheld_stripes: Vec<Stripe>,
}

impl<'a, C: CaptureContext> CapturedTree<'a, C> {
    pub fn new(context: &'a C, image: &'a C::Image, root: InodeId) -> Self {
        Self {
            context,
            image,
            root,
            root_inode: None,
            has_inner_quota: false,
            log: RecordLog::new(context, image.get_image_id().shard),
            inodes: FxHashMap::default(),
            extent_ranges: FxHashMap::default(),
            partitions: FxHashMap::default(),
            split_directories: FxHashMap::default(),
            lazy_trees: FxHashMap::default(),
            shared: SharedContent::default(),
            next_lazy_key: FIRST_SYNTHETIC_KEY,
            memory_bytes: 0,
            log_bytes: 0,
            unread_roots: [(root.get_shard(), vec![CaptureRoot::Inode(root)])].into(),
            unheld_stripes: Vec::new(),
        }
    }

    pub fn count_inodes(&self) -> usize {
        self.inodes.len()
    }

    pub async fn apply_page(&mut self, shard: ShardId, records: Vec<CaptureRecord>) -> Result<()> {
        records.into_iter().try_for_each(|record| self.apply_record(shard, record))?;
        self.enforce_limits().await
    }

    /// The next round reads the files that have dropped a stripe before it was held.
    pub async fn hold_new_stripes(&mut self) -> Result<()> {
        self.image.hold_stripes(take(&mut self.unheld_stripes)).await.map(drop)
    }

    async fn enforce_limits(&mut self) -> Result<()> {
        check_limit(self.inodes.len() as u64, MAX_CAPTURE_INODE_COUNT as u64, "inodes")?;
        check_limit(self.memory_bytes as u64, MAX_MEMORY_BYTES, "bytes of directory entries")?;
        self.charge_memory(self.log_bytes).await?;
        if self.unheld_stripes.len() >= MAX_UNHELD_STRIPE_COUNT {
            self.hold_new_stripes().await?;
        }
        self.log.spill_full_buffer().await
    }

    /// Charges the peak of the capture, which copies the names and a buffer of `record_bytes`.
    pub async fn charge_memory(&self, record_bytes: u64) -> Result<()> {
        check_limit(record_bytes, MAX_RECORD_BYTES, "bytes of attributes and extents")?;
        let buffer_length = C::BUFFER_LENGTH.min(record_bytes as usize);
        let index_bytes = self.inodes.len() * INODE_BYTES + 2 * self.memory_bytes;
        self.image.charge_memory(index_bytes + BUFFER_COUNT * buffer_length).await
    }

    fn add_root(&mut self, shard: ShardId, root: CaptureRoot) {
        self.unread_roots.entry(shard).or_default().push(root);
    }

    fn apply_record(&mut self, shard: ShardId, record: CaptureRecord) -> Result<()> {
        match record {
            CaptureRecord::Inode(id, captured) => {
                self.log_bytes -= self.get_encoded_length(id.0);
                self.inodes.remove(&id.0);
                self.extent_ranges.remove(&id.0);
                let captured = captured.filter(|item| id != self.root || item.inode.link_count > 0);
                let Some(CapturedInode { mut inode, xattrs }) = captured.map(|item| *item) else {
                    return Ok(());
                };
                let extents = inode.extents.take().unwrap_or_default();
                self.has_inner_quota |= id != self.root && inode.quota.is_some();
                let image_inode = ImageInode::new(&inode, xattrs, extents);
                self.insert_inode(id.0, &image_inode);
                if id == self.root {
                    self.root_inode = Some(image_inode);
                }
                for shard in &inode.partitions {
                    self.add_root(*shard, CaptureRoot::Partition(id));
                }
                if !inode.partitions.is_empty() {
                    self.split_directories.insert(id, inode);
                }
            }
            CaptureRecord::Extents(id, extents) => self.append_extents(id.0, &extents)?,
            CaptureRecord::LazyTree(directory, tree) => {
                self.memory_bytes += size_of::<LazyTree>() + encode(&tree).len();
                self.lazy_trees.insert(directory, tree);
            }
            CaptureRecord::Entries(directory, attributes, entries) => {
                self.lazy_trees.remove(&directory);
                let ids = entries.iter().filter_map(|(_, id)| *id);
                for id in ids.filter(|id| id.get_shard() != shard) {
                    self.add_root(id.get_shard(), CaptureRoot::Inode(id));
                }
                let partition = self.partitions.entry((directory, shard)).or_default();
                partition.attributes = attributes;
                partition.entries.reserve(entries.len());
                for (name, id) in entries {
                    let size = estimate_name_size(&name);
                    let previous = match id {
                        Some(id) => partition.entries.insert(name, id),
                        None => partition.entries.remove(&name),
                    };
                    self.memory_bytes += id.map_or(0, |_| size);
                    self.memory_bytes -= previous.map_or(0, |_| size);
                }
            }
        }
        Ok(())
    }

    /// Appends `record`, which contains `extents`, to the log.
    fn log_record(&mut self, record: &[u8], extents: &[Extent]) -> Range<u64> {
        for extent in extents {
            if let ExtentData::Stripe { stripe, .. } = extent.data
                && self.unheld_stripes.last() != Some(&stripe)
            {
                self.unheld_stripes.push(stripe);
            }
        }
        self.log_bytes += record.len() as u64;
        let offset = self.log.append_record(record);
        offset..offset + record.len() as u64
    }

    pub fn insert_inode(&mut self, key: u64, inode: &ImageInode) {
        let Range { start: offset, end } = self.log_record(&encode(inode), &inode.extents);
        let (length, is_directory) = ((end - offset) as u32, inode.kind == FileKind::Directory);
        let is_private = is_private_mode(inode.mode);
        self.inodes.insert(key, InodeLocation { offset, length, is_directory, is_private });
    }

    /// Makes the root admit only its owner and the users that both it and `directory` admit.
    pub fn restrict_root(&mut self, directory: &Inode, user: &UserCredentials) -> Result<()> {
        let mut root = self.root_inode.take().ok_or(Errno::NotFound)?;
        restrict_captured_inode(&mut root, user)?;
        let limit = ImageInode::new(directory, Vec::new(), Vec::new());
        let get_acl = |inode: &ImageInode, mode| {
            inode.security.find_access_acl(mode).unwrap_or_else(|| Acl::from_mode(mode))
        };
        let is_public = |inode: &ImageInode| {
            get_acl(inode, inode.mode).permits_everyone(READ_ACCESS | EXECUTE_ACCESS)
        };
        let describe_classes = |inode: &ImageInode| (inode.gid, get_acl(inode, 0).to_bytes());
        if is_public(&limit) || root.mode & 0o077 == 0 {
            return Ok(());
        } else if is_public(&root) {
            let ImageInode { mode, uid, gid, security, .. } = limit;
            root = ImageInode { mode, uid, gid, security, ..root };
        } else if describe_classes(&root) == describe_classes(&limit) {
            root.mode &= limit.mode | !0o077;
        } else {
            return Err(Error::Invalid(
                "the source and the directory of --from restrict access with different groups or ACLs; \
                 give them the same ones"
                    .into(),
            ));
        }
        self.insert_inode(self.root.0, &root);
        Ok(())
    }

    fn append_extents(&mut self, key: u64, extents: &[Extent]) -> Result<()> {
        self.inodes.get(&key).ok_or(Errno::Stale)?;
        let range = self.log_record(&encode(extents), extents);
        self.extent_ranges.entry(key).or_insert_with(|| Vec::with_capacity(1)).push(range);
        Ok(())
    }

    /// Call it after the last round. Other users can read neither these directories nor a copy of them.
    pub fn omit_staging_directories(&mut self) {
        let is_private_directory = |id: &InodeId| {
            self.inodes.get(&id.0).is_some_and(|inode| inode.is_directory && inode.is_private)
        };
        for partition in self.partitions.values_mut() {
            partition
                .entries
                .retain(|name, id| !(is_staging_name(name) && is_private_directory(id)));
        }
    }

    /// Call it after the last round. Also reads the descendants of lazy directories.
    pub async fn take_names(&mut self) -> Result<ImageNames> {
        if !self.is_directory(self.root.0)? {
            return Err(Errno::NotDirectory.into());
        }
        let (mut names, mut directories) = (ImageNames::default(), Vec::new());
        for id in self.list_reachable_directories()? {
            if let Some(tree) = self.lazy_trees.remove(&id) {
                self.copy_lazy_tree(id, &tree, &mut names).await?;
            }
            let shards = self.list_partition_shards(id);
            let take_partition = |shard| self.partitions.remove(&(id, shard)).unwrap_or_default();
            let partitions = Vec::from_iter(shards.into_iter().map(take_partition));
            if let Some(inode) = self.split_directories.get_mut(&id) {
                inode.merge_partitions(&Vec::from_iter(
                    partitions.iter().map(|part| part.attributes),
                ));
            }
            directories.extend(partitions.into_iter().map(|partition| (id, partition.entries)));
        }
        let insert_entries = move || {
            for (id, entries) in directories {
                entries
                    .into_iter()
                    .try_for_each(|(name, child)| names.insert_entry(id.0, name, child.0))?;
            }
            Ok(names)
        };
        self.context.get_cluster().get_runtime().run_blocking(insert_entries).await
    }

    /// In ascending order.
    pub fn list_keys(&self) -> Vec<u64> {
        let mut keys = Vec::from_iter(self.inodes.keys().copied());
        keys.sort_unstable();
        keys
    }

    fn list_partition_shards(&self, directory: InodeId) -> Vec<ShardId> {
        let inode = self.split_directories.get(&directory);
        inode.map_or(vec![directory.get_shard()], |inode| inode.partitions.clone())
    }

    /// Without the descendants of lazy directories.
    pub fn list_reachable_directories(&self) -> Result<BTreeSet<InodeId>> {
        let (mut directories, mut stack) = (BTreeSet::new(), vec![self.root]);
        while let Some(id) = stack.pop() {
            if self.is_directory(id.0)? && directories.insert(id) {
                let shards = self.list_partition_shards(id).into_iter();
                let partitions = shards.filter_map(|shard| self.partitions.get(&(id, shard)));
                stack.extend(partitions.flat_map(|partition| partition.entries.values()));
            }
        }
        Ok(directories)
    }

    /// Call it after the last inode is inserted.
    pub fn replace_keys(&mut self, names: &mut ImageNames, keys: &FxHashMap<u64, u64>) {
        let map_key = |id| *keys.get(&id).unwrap_or(&id);
        names.replace_keys(map_key);
        replace_keys(&mut self.inodes, map_key);
        replace_keys(&mut self.extent_ranges, map_key);
        replace_keys(&mut self.split_directories, |id| InodeId(map_key(id.0)));
        replace_keys(&mut self.shared.directories, map_key);
    }

    /// The first of `count` keys for the descendants of the lazy directory `root`, in post-order.
    fn choose_lazy_keys(&mut self, root: InodeId, count: u64) -> u64 {
        if is_image_id(root) {
            return root.0.wrapping_sub(count);
        }
        let end = self.next_lazy_key.wrapping_add(count);
        replace(&mut self.next_lazy_key, end)
    }

    /// An image stays pinned for `garbage_retention` after the removal of its lazy directory.
    async fn copy_lazy_tree(
        &mut self,
        root: InodeId,
        tree: &LazyTree,
        names: &mut ImageNames,
    ) -> Result<()> {
        let first_key = self.choose_lazy_keys(root, tree.directory.inode_count);
        let (mut stack, mut link_keys) =
            (vec![(root.0, first_key, tree.directory.range.clone())], FxHashMap::default());
        while let Some((parent_key, mut next_key, mut range)) = stack.pop() {
            // The inode of the latest entry, unless an earlier hard link has added it.
            let mut new_key = None;
            while !range.is_empty() {
                let end =
                    range.end.min(range.start.saturating_add(2 * MAX_IMAGE_RECORD_LENGTH as u64));
                let bytes = self.context.read_image(tree.image, range.start..end).await?;
                let mut rest = &bytes[..];
                while let Some(record) = ImageRecord::take_from(&mut rest)? {
                    let ImageEntry { name, mut inode, target } = match record {
                        ImageRecord::Entry(entry) => *entry,
                        ImageRecord::Extents(extents) => {
                            new_key.map_or(Ok(()), |key| self.append_extents(key, &extents))?;
                            continue;
                        }
                    };
                    let key = match target {
                        ImageTarget::File => next_key,
                        ImageTarget::HardLink { id, .. } => {
                            *link_keys.entry(id).or_insert(next_key)
                        }
                        ImageTarget::Directory(directory) => {
                            let key = next_key.wrapping_add(directory.inode_count);
                            stack.push((key, replace(&mut next_key, key), directory.range));
                            key
                        }
                    };
                    self.memory_bytes += estimate_name_size(&name);
                    names.insert_entry(parent_key, name, key)?;
                    new_key = Some(key).filter(|key| *key == next_key);
                    next_key = next_key.wrapping_add(1);
                    if new_key.is_some() {
                        tree.options.restrict_inode(&mut inode);
                        self.insert_inode(key, &inode);
                    }
                }
                if rest.len() == bytes.len() {
                    let (image, offset) = (tree.image, range.start);
                    return Err(Error::Invalid(format!(
                        "the record at offset {offset} of image {image} is incomplete"
                    )));
                }
                range.start = end - rest.len() as u64;
                self.enforce_limits().await?;
            }
        }
        Ok(())
    }

    pub fn list_directory_keys(&self) -> FxHashSet<u64> {
        self.inodes
            .iter()
            .filter(|(_, location)| location.is_directory)
            .map(|(key, _)| *key)
            .collect()
    }

    pub fn is_directory(&self, key: u64) -> Result<bool> {
        Ok(self.inodes.get(&key).ok_or(Errno::NotFound)?.is_directory)
    }

    /// 0 for an unknown `key`.
    pub fn get_encoded_length(&self, key: u64) -> u64 {
        let Some(location) = self.inodes.get(&key) else { return 0 };
        let ranges = self.extent_ranges.get(&key).into_iter().flatten();
        u64::from(location.length) + ranges.map(|range| range.end - range.start).sum::<u64>()
    }

    /// Reads the log in order of offset, and returns the inodes in the order of `keys`.
    pub async fn read_inodes(&self, keys: &[u64]) -> Result<Vec<ImageInode>> {
        let mut locations = Vec::with_capacity(keys.len());
        for (index, key) in keys.iter().enumerate() {
            let location = self.inodes.get(key).ok_or(Errno::NotFound)?;
            locations.push((location.offset, location.length, index));
        }
        locations.sort_unstable();
        let mut inodes = vec![None; keys.len()];
        for (offset, length, index) in locations {
            let record = self.log.read_record(offset..offset + u64::from(length)).await?;
            let inode: &mut ImageInode = inodes[index].insert(decode(&record)?);
            for range in self.extent_ranges.get(&keys[index]).map_or(&[][..], Vec::as_slice) {
                inode
                    .extents
                    .extend(decode::<Vec<Extent>>(&self.log.read_record(range.clone()).await?)?);
            }
            if let Some(merged) = self.split_directories.get(&InodeId(keys[index])) {
                (inode.mtime, inode.ctime) = (merged.mtime, merged.ctime);
            }
        }
        Ok(inodes.into_iter().flatten().collect())
    }
}

fn replace_keys<K: Eq + Hash, V>(map: &mut FxHashMap<K, V>, map_key: impl Fn(K) -> K) {
    *map = take(map).into_iter().map(|(key, value)| (map_key(key), value)).collect();
}

fn estimate_name_size(name: &Name) -> usize {
    ENTRY_BYTES + name.as_bytes().len()
}

fn check_limit(amount: u64, limit: u64, unit: &str) -> Result<()> {
    if amount > limit {
        return Err(Error::Invalid(format!("the tree exceeds the limit of {limit} {unit}")));
    }
    Ok(())
}
