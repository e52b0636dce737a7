//! Collects a tree in memory and encodes it as the content of an image.

use std::collections::BTreeMap;

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{ImageDirectory, ImageEntry, ImageInode, ImageRecord, ImageTarget};
use crate::{
    AccessRules, Errno, Error, Extent, ExtentData, FileKind, MAX_LINK_COUNT, Name, Result, Stripe,
    StripeId,
};

/// A builder takes about 500 bytes per entry.
pub const MAX_IMAGE_ENTRY_COUNT: usize = 10_000_000;
const MAX_ACCESS_RULE_COUNT: usize = 32;
/// Long ACLs must not fill the record of each ancestor.
const MAX_ACCESS_RULE_BYTES: usize = 16 << 10;
/// A record's extents end once they exceed this many bytes.
const MAX_RECORD_EXTENT_BYTES: usize = 16 << 10;
const ENCODED_EXTENT_BYTES: usize = 64;

/// The caller identifies inodes by keys of its choice. The entries of a directory get their inode
/// numbers in order of key, which should be the order of their data.
#[derive(Clone, Default)]
pub struct ImageBuilder {
    inodes: FxHashMap<u64, Box<ImageInode>>,
    directories: FxHashMap<u64, BTreeMap<Name, u64>>,
    entry_count: usize,
}

pub struct EncodedImage {
    pub content: Bytes,
    pub root: ImageInode,
    pub directory: ImageDirectory,
    /// The stripes that the extents refer to, in order of id.
    pub stripes: Vec<Stripe>,
}

/// Indexes refer to the depth-first order of the directories, in which a subtree is contiguous.
struct OrderedDirectory {
    key: u64,
    parent_index: usize,
    /// The index of the last descendant.
    last_index: usize,
    /// The first and last index of the directories that name a file of the subtree.
    link_indexes: (usize, usize),
}

/// The number of a file's names, and the first and last index of their directories.
type Links = FxHashMap<u64, (u32, (usize, usize))>;

impl ImageBuilder {
    /// Replaces any inode with this `key`.
    pub fn insert_inode(&mut self, key: u64, inode: ImageInode) {
        self.inodes.insert(key, Box::new(inode));
    }

    pub fn find_inode(&mut self, key: u64) -> Option<&mut ImageInode> {
        self.inodes.get_mut(&key).map(Box::as_mut)
    }

    /// Replaces any entry with this `name`. Entries with the same `key` are hard links.
    pub fn insert_entry(&mut self, parent_key: u64, name: Name, key: u64) -> Result<()> {
        if self.entry_count == MAX_IMAGE_ENTRY_COUNT {
            return Err(Error::Invalid(format!(
                "the tree exceeds the limit of {MAX_IMAGE_ENTRY_COUNT} entries"
            )));
        }
        let previous = self.directories.entry(parent_key).or_default().insert(name, key);
        self.entry_count += usize::from(previous.is_none());
        Ok(())
    }

    pub fn find_entry(&self, parent_key: u64, name: &Name) -> Option<u64> {
        self.directories.get(&parent_key)?.get(name).copied()
    }

    fn get_inode(&self, key: u64) -> Result<&ImageInode> {
        self.inodes
            .get(&key)
            .map(Box::as_ref)
            .ok_or_else(|| Error::Invalid(format!("image lacks inode {key:#x}")))
    }

    fn list_entries(&self, key: u64) -> Vec<(u64, &Name)> {
        let entries = self.directories.get(&key).into_iter().flatten();
        let mut entries: Vec<_> = entries.map(|(name, key)| (*key, name)).collect();
        entries.sort_unstable();
        entries
    }

    /// Encodes what is reachable from the directory `root_key`.
    pub fn encode(&self, root_key: u64) -> Result<EncodedImage> {
        let root = self.get_inode(root_key)?.clone();
        if root.kind != FileKind::Directory {
            return Err(Errno::NotDirectory.into());
        }
        root.validate()?;
        let (mut order, links) = self.order_directories(root_key)?;
        let mut encoder = Encoder::default();
        let mut summaries = FxHashMap::default();
        // A record contains the summary of its subdirectory, so descendants come first.
        while let Some(mut ordered) = order.pop() {
            let start = encoder.content.len() as u64;
            let mut directory =
                ImageDirectory { access_rules: Some(Vec::new()), ..ImageDirectory::default() };
            for (key, name) in self.list_entries(ordered.key) {
                let target = match links.get(&key) {
                    None => ImageTarget::Directory(summaries.remove(&key).unwrap_or_default()),
                    Some((1, _)) => ImageTarget::File,
                    Some(&(link_count, indexes)) => {
                        ordered.link_indexes = merge_bounds(ordered.link_indexes, indexes);
                        ImageTarget::HardLink { id: key, link_count }
                    }
                };
                let inode = self.get_inode(key)?.clone();
                let entry = ImageEntry { name: name.clone(), inode, target };
                directory.add_entry(&entry);
                encoder.append_entry(entry)?;
            }
            let (first_link_index, last_link_index) = ordered.link_indexes;
            directory.range = start..encoder.content.len() as u64;
            directory.has_external_links =
                first_link_index < order.len() || last_link_index > ordered.last_index;
            summaries.insert(ordered.key, directory);
            if let Some(parent) = order.get_mut(ordered.parent_index) {
                parent.last_index = parent.last_index.max(ordered.last_index);
                parent.link_indexes = merge_bounds(parent.link_indexes, ordered.link_indexes);
            }
        }
        Ok(EncodedImage {
            content: encoder.content.into(),
            root,
            directory: summaries.remove(&root_key).unwrap_or_default(),
            stripes: encoder.stripes.into_values().collect(),
        })
    }

    fn order_directories(&self, root_key: u64) -> Result<(Vec<OrderedDirectory>, Links)> {
        let (mut order, mut links) = (Vec::new(), Links::default());
        let mut visited_keys = FxHashSet::default();
        let mut stack = vec![(root_key, 0)];
        while let Some((key, parent_index)) = stack.pop() {
            if !visited_keys.insert(key) {
                return Err(Error::Invalid(format!("directory {key:#x} has several names")));
            }
            let index = order.len();
            let link_indexes = (index, index);
            order.push(OrderedDirectory { key, parent_index, last_index: index, link_indexes });
            for &key in self.directories.get(&key).into_iter().flat_map(BTreeMap::values) {
                if self.get_inode(key)?.kind == FileKind::Directory {
                    stack.push((key, index));
                    continue;
                }
                let (link_count, (_, last_index)) = links.entry(key).or_insert((0, link_indexes));
                (*link_count, *last_index) = (*link_count + 1, index);
                if *link_count > MAX_LINK_COUNT {
                    return Err(Errno::TooManyLinks.into());
                }
            }
        }
        Ok((order, links))
    }
}

fn merge_bounds(left: (usize, usize), right: (usize, usize)) -> (usize, usize) {
    (left.0.min(right.0), left.1.max(right.1))
}

impl ImageDirectory {
    fn add_entry(&mut self, ImageEntry { inode, target, .. }: &ImageEntry) {
        self.entry_count += 1;
        self.inode_count += 1;
        self.byte_count += inode.extents.iter().map(|extent| extent.data.get_length()).sum::<u64>();
        // Any user can create a whiteout, the character device 0.
        self.has_devices |= inode.kind == FileKind::BlockDevice
            || inode.kind == FileKind::CharacterDevice && inode.device != 0;
        self.add_access_rules(&inode.get_access_rules());
        if let ImageTarget::Directory(subdirectory) = target {
            self.subdirectory_count += 1;
            self.inode_count += subdirectory.inode_count;
            self.byte_count += subdirectory.byte_count;
            self.has_devices |= subdirectory.has_devices;
            match &subdirectory.access_rules {
                Some(list) => list.iter().for_each(|rules| self.add_access_rules(rules)),
                None => self.access_rules = None,
            }
        }
    }

    fn add_access_rules(&mut self, rules: &AccessRules) {
        if let Some(list) = self.access_rules.as_mut().filter(|list| !list.contains(rules)) {
            list.push(rules.clone());
            self.access_rules.take_if(|list| {
                list.len() > MAX_ACCESS_RULE_COUNT
                    || crate::encode(list).len() > MAX_ACCESS_RULE_BYTES
            });
        }
    }
}

#[derive(Default)]
struct Encoder {
    content: Vec<u8>,
    stripes: BTreeMap<StripeId, Stripe>,
}

impl Encoder {
    fn append_entry(&mut self, mut entry: ImageEntry) -> Result<()> {
        entry.inode.validate()?;
        for extent in &entry.inode.extents {
            if let ExtentData::Stripe { stripe, .. } = extent.data {
                self.stripes.insert(stripe.id, stripe);
            }
        }
        let further_extents =
            entry.inode.extents.split_off(count_record_extents(&entry.inode.extents));
        ImageRecord::Entry(Box::new(entry)).append_to(&mut self.content)?;
        let mut rest = &further_extents[..];
        while let Some(extents @ [_, ..]) = rest.split_off(..count_record_extents(rest)) {
            ImageRecord::Extents(extents.to_vec()).append_to(&mut self.content)?;
        }
        Ok(())
    }
}

/// The number of leading `extents` that one record holds.
fn count_record_extents(extents: &[Extent]) -> usize {
    let mut byte_count = 0;
    let has_room = |extent: &&Extent| {
        let has_room = byte_count <= MAX_RECORD_EXTENT_BYTES;
        byte_count += ENCODED_EXTENT_BYTES;
        if let ExtentData::Inline(bytes) = &extent.data {
            byte_count += bytes.len();
        }
        has_room
    };
    extents.iter().take_while(has_room).count()
}
