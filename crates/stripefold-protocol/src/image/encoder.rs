//! Encodes the content of an image one inode at a time, so that only the names have to be in memory.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::mem::take;

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    DirectoryTrailer, ImageDirectory, ImageEntry, ImageInode, ImageNames, ImageRecord, ImageTarget,
};
use crate::{
    AccessRules, Errno, Error, Extent, ExtentData, FileKind, MAX_LINK_COUNT, Name, Result, Stripe,
    StripeId,
};

const MAX_ACCESS_RULE_COUNT: usize = 32;
/// Long ACLs must not fill the record of each ancestor.
const MAX_ACCESS_RULE_BYTES: usize = 16 << 10;
/// A record's extents end once they exceed this many bytes.
const MAX_RECORD_EXTENT_BYTES: usize = 16 << 10;
const ENCODED_EXTENT_BYTES: usize = 64;

/// Indexes refer to the depth-first order of the directories, in which a subtree is contiguous.
struct OrderedDirectory {
    key: u64,
    parent_index: u32,
    /// The index of the last descendant.
    last_index: u32,
    /// The first and last index of the directories that name a file of the subtree.
    link_indexes: (u32, u32),
}

pub struct ImageEncoder<N> {
    names: N,
    /// A record contains the summary of its subdirectory, so the last directory is encoded first.
    order: Vec<OrderedDirectory>,
    /// For a file with several names, their number, and the first and last index of their directories.
    links: FxHashMap<u64, (u32, (u32, u32))>,
    /// The rest of the last directory of `order`, and its summary so far.
    remaining_entries: std::vec::IntoIter<(u64, Name)>,
    directory: ImageDirectory,
    trailer: DirectoryTrailer,
    /// Of the finished directories that have no record yet.
    summaries: FxHashMap<u64, (ImageDirectory, DirectoryTrailer)>,
    taken_length: u64,
    content: Vec<u8>,
    stripes: BTreeMap<StripeId, Stripe>,
}

impl<N: Borrow<ImageNames>> ImageEncoder<N> {
    /// For what is reachable from the directory `root_key`.
    pub fn new(
        names: N,
        root_key: u64,
        is_directory: impl Fn(u64) -> Result<bool>,
    ) -> Result<Self> {
        if !is_directory(root_key)? {
            return Err(Errno::NotDirectory.into());
        }
        let (mut order, mut file_names) = (Vec::new(), Vec::new());
        let mut visited_keys = FxHashSet::default();
        let mut stack = vec![(root_key, 0)];
        while let Some((key, parent_index)) = stack.pop() {
            if !visited_keys.insert(key) {
                return Err(Error::Invalid(format!("directory {key:#x} has several names")));
            }
            let index = order.len() as u32;
            let link_indexes = (index, index);
            order.push(OrderedDirectory { key, parent_index, last_index: index, link_indexes });
            for (key, _) in names.borrow().iterate_entries(key) {
                if is_directory(key)? { &mut stack } else { &mut file_names }.push((key, index));
            }
        }
        file_names.sort_unstable();
        let mut links = FxHashMap::default();
        for group in file_names.chunk_by(|left, right| left.0 == right.0) {
            if group.len() > MAX_LINK_COUNT as usize {
                return Err(Errno::TooManyLinks.into());
            }
            if let [(key, first_index), .., (_, last_index)] = *group {
                links.insert(key, (group.len() as u32, (first_index, last_index)));
            }
        }
        let (remaining_entries, directory, summaries, taken_length, content, stripes) =
            Default::default();
        let mut encoder = Self {
            names,
            order,
            links,
            remaining_entries,
            directory,
            trailer: DirectoryTrailer::default(),
            summaries,
            taken_length,
            content,
            stripes,
        };
        encoder.begin_directory();
        Ok(encoder)
    }

    /// Makes a new encoder continue a content of `length` bytes, which has the descendants of the
    /// directories in `summaries`. Those must have no names.
    pub fn continue_content(
        &mut self,
        length: u64,
        summaries: FxHashMap<u64, (ImageDirectory, DirectoryTrailer)>,
    ) {
        (self.taken_length, self.summaries) = (length, summaries);
        self.begin_directory();
    }

    /// The inodes that a new encoder expects, in order.
    pub fn list_keys(&self) -> Vec<u64> {
        let directories = self.order.iter().rev();
        let entries = directories.flat_map(|ordered| self.names.borrow().list_entries(ordered.key));
        entries.map(|(key, _)| key).collect()
    }

    /// `inode` is that of the next key of [`Self::list_keys`].
    pub fn append_inode(&mut self, mut inode: ImageInode) -> Result<()> {
        self.finish_complete_directories();
        let (key, name) = self.remaining_entries.next().expect("each inode has a listed key");
        let (summary, descendants) = self.summaries.remove(&key).unwrap_or_default();
        let links = self.links.get(&key);
        self.trailer.add_entry(
            (key, &name),
            &mut inode,
            links.map_or(1, |links| links.0),
            &descendants,
        );
        let target = match links {
            None if inode.kind == FileKind::Directory => ImageTarget::Directory(summary),
            None => ImageTarget::File,
            Some(&(link_count, indexes)) => {
                let ordered = self.order.last_mut().expect("an entry has a directory");
                ordered.link_indexes = merge_bounds(ordered.link_indexes, indexes);
                ImageTarget::HardLink { id: key, link_count }
            }
        };
        let entry = ImageEntry { name, inode, target };
        self.directory.add_entry(&entry);
        self.append_entry(entry)?;
        self.directory.range.end = self.get_position();
        match self.remaining_entries.len() {
            0 => self.trailer.append_to(&mut self.content),
            _ => Ok(()),
        }
    }

    /// Returns the content since the previous call, and the stripes that it refers to.
    pub fn take_content(&mut self) -> (Bytes, Vec<Stripe>) {
        self.taken_length = self.get_position();
        (take(&mut self.content).into(), take(&mut self.stripes).into_values().collect())
    }

    /// Call it after the last inode. Returns the summary of the root.
    pub fn finish_tree(&mut self) -> ImageDirectory {
        self.finish_complete_directories();
        take(&mut self.summaries).into_values().next().expect("the root is finished").0
    }

    pub fn get_position(&self) -> u64 {
        self.taken_length + self.content.len() as u64
    }

    fn begin_directory(&mut self) {
        let Some(ordered) = self.order.last() else { return };
        let entries = self.names.borrow().list_entries(ordered.key).into_iter();
        self.remaining_entries =
            Vec::from_iter(entries.map(|(key, name)| (key, name.clone()))).into_iter();
        self.directory.range = self.get_position()..self.get_position();
        self.directory.access_rules = Some(Vec::new());
    }

    fn finish_complete_directories(&mut self) {
        while self.remaining_entries.len() == 0
            && let Some(ordered) = self.order.pop()
        {
            let (first_link_index, last_link_index) = ordered.link_indexes;
            let mut directory = take(&mut self.directory);
            directory.has_external_links =
                first_link_index < self.order.len() as u32 || last_link_index > ordered.last_index;
            self.summaries.entry(ordered.key).or_insert((directory, take(&mut self.trailer)));
            if let Some(parent) = self.order.get_mut(ordered.parent_index as usize) {
                parent.last_index = parent.last_index.max(ordered.last_index);
                parent.link_indexes = merge_bounds(parent.link_indexes, ordered.link_indexes);
            }
            self.begin_directory();
        }
    }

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

fn merge_bounds(left: (u32, u32), right: (u32, u32)) -> (u32, u32) {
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
