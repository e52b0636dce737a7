//! Reads the inodes and directories of views from their images.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxBuildHasher;
use stripefold_protocol::image::{AttachOptions, DirectoryTrailer, ImageInode, ImageTarget};
use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::{
    Capability, Errno, FileKind, Inode, InodeId, Name, Result, Timestamp, encode,
};
use stripefold_stripes::DirectoryIndex;

use super::connection::Connection;
use super::views::{InodeHash, Location, ROOT_NODE, View, find_node_uid};

/// overlayfs uses the highest bits for `xino`. No shard has them.
const INODE_NUMBER_MASK: u64 = u64::MAX >> 3;

pub struct Node {
    /// With all its extents. Its id is the inode number, and its parent is a prefetch group.
    pub inode: Inode,
    pub xattrs: Vec<(Bytes, Bytes)>,
    pub target: ImageTarget,
}

pub struct Directory {
    view: Arc<View>,
    node: u64,
    pub index: Arc<DirectoryIndex>,
    trailer: Option<Arc<DirectoryTrailer>>,
}

impl Directory {
    pub fn get_digest(&self) -> Option<u128> {
        self.trailer.as_ref().map(|trailer| trailer.digest)
    }
}

impl View {
    fn build_node(
        &self,
        mut source: ImageInode,
        target: ImageTarget,
        ids: (InodeId, InodeId),
    ) -> Node {
        let link_count = match &target {
            ImageTarget::File => 1,
            ImageTarget::HardLink { link_count, .. } => *link_count,
            ImageTarget::Directory(directory) => directory.count_links(),
        };
        let options =
            AttachOptions { new_owner: self.key.new_owner.clone(), ..AttachOptions::SNAPSHOT };
        let mut inode = options.build_inode(&mut source, ids, link_count, 0);
        inode.allocated_bytes = source.extents.iter().map(|item| item.data.get_length()).sum();
        inode.extents = Some(source.extents);
        Node { inode, xattrs: source.xattrs, target }
    }
}

/// The root, which anyone can search, or a directory that only its uid can.
fn find_outer_node(node: u64) -> Option<Node> {
    let (mode, uid) = if node == ROOT_NODE { (0o555, 0) } else { (0o500, find_node_uid(node)?) };
    let (id, inode) = (InodeId(node), NewInode::new(FileKind::Directory, mode, uid, 0));
    let inode = inode.into_inode(id, id, 0, Timestamp(0));
    Some(Node { inode, xattrs: Vec::new(), target: ImageTarget::File })
}

/// A build reads most objects or headers of a directory, but few of its sources.
fn compute_prefetch_group(parent_node: u64, name: &Name) -> InodeId {
    let extension = name.as_bytes().split(|byte| *byte == b'.').skip(1).last();
    InodeId(FxBuildHasher.hash_one((parent_node, extension)))
}

impl Connection {
    pub fn find_location(&self, node: u64) -> Result<(Arc<View>, Option<Location>)> {
        Ok(self.views.lock().find_node(node, &self.context.client).ok_or(Errno::Stale)?)
    }

    pub async fn read_entry(&self, directory: &Directory, entry_index: usize) -> Result<Node> {
        let Directory { view, node, index, trailer } = directory;
        let (reader, records) =
            (self.context.client.get_image_reader(), index.get_record_range(entry_index));
        let entry =
            reader.read_entries(index.image, records.clone()).await?.pop().ok_or(Errno::Io)?;
        entry.inode.validate()?;
        // Its new owner could open the device through an overlay, also after an update of the view.
        let is_device =
            matches!(entry.inode.kind, FileKind::CharacterDevice | FileKind::BlockDevice);
        let new_owner = view.key.new_owner.as_ref();
        if is_device && new_owner.is_some_and(|user| !user.has_capability(Capability::Mknod)) {
            return Err(Errno::NotPermitted.into());
        }
        let number = match (trailer, &entry.target) {
            (Some(trailer), _) => trailer.keys[entry_index],
            (None, ImageTarget::HardLink { id, .. }) => id << 2 | 3,
            (None, _) => records.start << 2 | 2,
        };
        Ok(view.build_node(
            entry.inode,
            entry.target,
            (InodeId(number & INODE_NUMBER_MASK), compute_prefetch_group(*node, &entry.name)),
        ))
    }

    pub async fn read_node(&self, node: u64) -> Result<Node> {
        if let Some(node) = find_outer_node(node) {
            return Ok(node);
        }
        let (view, location) = self.find_location(node)?;
        let Some(Location { parent_node, entry_index }) = location else {
            let target = ImageTarget::Directory(view.tree.directory.clone());
            return Ok(view.build_node(
                view.tree.root.clone(),
                target,
                (InodeId::ROOT, InodeId(node)),
            ));
        };
        self.read_entry(&self.open_directory(parent_node).await?, entry_index).await
    }

    pub async fn read_directory(
        &self,
        view: Arc<View>,
        node: u64,
        records: Range<u64>,
    ) -> Result<Directory> {
        let reader = self.context.client.get_image_reader();
        let index = reader.read_index(view.tree.image, records).await?;
        let trailer = reader.read_trailer(&index).await?;
        Ok(Directory { view, node, index, trailer })
    }

    /// Descends from the nearest ancestor whose range is cached, and marks the directory as reported.
    pub async fn open_directory(&self, mut node: u64) -> Result<Directory> {
        let mut path = Vec::new();
        let (view, mut records) = loop {
            let (view, location) = self.find_location(node)?;
            let mut views = self.views.lock();
            let reported = views.get_state(&view)?.directories.get(&node);
            match (reported.and_then(|reported| reported.records.clone()), location) {
                (Some(records), _) => break (view, records),
                (None, None) => break (view.clone(), view.tree.directory.range.clone()),
                (None, Some(Location { parent_node, entry_index })) => {
                    path.push((std::mem::replace(&mut node, parent_node), entry_index))
                }
            }
        };
        loop {
            let directory = self.read_directory(view.clone(), node, records.clone()).await?;
            {
                let mut views = self.views.lock();
                let reported = views.get_state(&view)?.directories.entry(node).or_default();
                (reported.records, reported.digest) = (Some(records), directory.get_digest());
            }
            let Some((child, entry_index)) = path.pop() else { return Ok(directory) };
            match self.read_entry(&directory, entry_index).await?.target {
                ImageTarget::Directory(subdirectory) => {
                    (node, records) = (child, subdirectory.range)
                }
                _ => return Err(Errno::NotDirectory.into()),
            }
        }
    }

    /// Omits the atime, which reading the source changes.
    pub fn compute_hash(&self, directory: &Directory, node: &Node) -> InodeHash {
        let (atime, parent) = Default::default();
        let mut inode = Inode { atime, parent, ..node.inode.clone() };
        let is_link = matches!(node.target, ImageTarget::HardLink { .. });
        let mut bytes = Vec::new();
        if is_link && self.views.lock().has_current_hashes {
            // Each name can have its own copy of the bytes, so the inode number and the ctime identify
            // them. Without a trailer, that number is unique only within the image.
            inode.extents = None;
            bytes = encode(&directory.trailer.is_none().then_some(directory.index.image));
        }
        bytes.extend(encode(&(&inode, &node.xattrs)));
        let views = self.views.lock();
        let mut hash = views.compute_hash(&bytes);
        if inode.kind == FileKind::Directory {
            hash.1 = views.compute_hash(&encode(&inode.get_access_rules())).0;
        }
        hash
    }

    /// Returns the node id and the inode of an entry that the kernel is about to receive.
    pub async fn export_entry(
        &self,
        directory: &Directory,
        entry_index: usize,
    ) -> Result<(u64, Inode)> {
        let child = self.read_entry(directory, entry_index).await?;
        let (hash, is_directory) =
            (self.compute_hash(directory, &child), child.inode.kind == FileKind::Directory);
        let entry = (
            Location { parent_node: directory.node, entry_index },
            directory.index.get_name(entry_index),
        );
        Ok((
            self.views.lock().record_entry(&directory.view, entry, hash, is_directory)?,
            child.inode,
        ))
    }
}
