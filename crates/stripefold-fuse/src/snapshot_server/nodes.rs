//! Reads the inodes and directories of views from their images.

use std::sync::Arc;

use stripefold_protocol::image::{AttachOptions, DirectoryTrailer, ImageInode, ImageTarget};
use stripefold_protocol::metadata::NewInode;
use stripefold_protocol::{Errno, FileKind, Inode, InodeId, Result, Timestamp, encode};
use stripefold_stripes::DirectoryIndex;

use super::connection::Connection;
use super::views::{Location, ROOT_NODE, View, find_node_uid};

/// overlayfs uses the highest bits for `xino`. No shard has them.
const INODE_NUMBER_MASK: u64 = u64::MAX >> 3;

pub struct Node {
    /// With all its extents. Its id is the inode number.
    pub inode: Inode,
    pub xattrs: Vec<(bytes::Bytes, bytes::Bytes)>,
    target: ImageTarget,
}

pub struct Directory {
    view: Arc<View>,
    node: u64,
    pub parent_node: u64,
    pub index: Arc<DirectoryIndex>,
    trailer: Option<Arc<DirectoryTrailer>>,
}

impl View {
    fn build_node(&self, mut source: ImageInode, target: ImageTarget, number: InodeId) -> Node {
        let link_count = match &target {
            ImageTarget::File => 1,
            ImageTarget::HardLink { link_count, .. } => *link_count,
            ImageTarget::Directory(directory) => directory.count_links(),
        };
        let options =
            AttachOptions { new_owner: self.key.new_owner.clone(), ..AttachOptions::SNAPSHOT };
        let mut inode =
            options.build_inode(&mut source, (number, InodeId::default()), link_count, 0);
        // The page cache is shared, so the client need not keep a copy.
        inode.is_from_image = false;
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

impl Connection {
    fn find_location(&self, node: u64) -> Result<(Arc<View>, Option<Location>)> {
        Ok(self.views.lock().find_node(node, &self.context.client).ok_or(Errno::Stale)?)
    }

    async fn read_location(&self, view: &View, location: Option<&Location>) -> Result<Node> {
        let Some(Location { records, inode_number, .. }) = location else {
            let target = ImageTarget::Directory(view.tree.directory.clone());
            return Ok(view.build_node(view.tree.root.clone(), target, InodeId::ROOT));
        };
        let reader = self.context.client.get_image_reader();
        let entry =
            reader.read_entries(view.tree.image, records.clone()).await?.pop().ok_or(Errno::Io)?;
        entry.inode.validate()?;
        Ok(view.build_node(entry.inode, entry.target, *inode_number))
    }

    pub async fn read_node(&self, node: u64) -> Result<Node> {
        if let Some(node) = find_outer_node(node) {
            return Ok(node);
        }
        let (view, location) = self.find_location(node)?;
        self.read_location(&view, location.as_ref()).await
    }

    pub async fn open_directory(&self, node: u64) -> Result<Directory> {
        let (view, location) = self.find_location(node)?;
        let ImageTarget::Directory(directory) =
            self.read_location(&view, location.as_ref()).await?.target
        else {
            return Err(Errno::NotDirectory.into());
        };
        let reader = self.context.client.get_image_reader();
        let index = reader.read_index(view.tree.image, directory.range).await?;
        let trailer = reader.read_trailer(&index).await?;
        let parent_node = location.map_or(node, |location| location.parent_node);
        Ok(Directory { view, node, parent_node, index, trailer })
    }

    /// Returns the node id and the inode of an entry that the kernel is about to receive.
    pub async fn export_entry(
        &self,
        directory: &Directory,
        entry_index: usize,
    ) -> Result<(u64, Inode)> {
        let Directory { view, index, trailer, .. } = directory;
        let records = index.get_record_range(entry_index);
        let mut location =
            Location { records, inode_number: InodeId::default(), parent_node: directory.node };
        let Node { mut inode, xattrs, target } = self.read_location(view, Some(&location)).await?;
        let number = match (trailer, target) {
            (Some(trailer), _) => trailer.keys[entry_index],
            (None, ImageTarget::HardLink { id, .. }) => id << 2 | 3,
            (None, _) => location.records.start << 2 | 2,
        };
        inode.id = InodeId(number & INODE_NUMBER_MASK);
        location.inode_number = inode.id;
        // Reading the source changes its atime, which must not cost the cached pages.
        let atime = std::mem::take(&mut inode.atime);
        // The kernel allows a directory only one name.
        let owner =
            (inode.kind == FileKind::Directory).then_some((view.number, location.records.start));
        let identity = encode(&(&inode, xattrs, owner));
        Ok((self.views.lock().insert_node(view, &identity, location), Inode { atime, ..inode }))
    }
}
