//! Turns a live tree into the content of an image.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use rustc_hash::FxHashMap;
use stripefold_protocol::image::{
    ImageBuilder, ImageDirectory, ImageEntry, ImageInode, ImageTarget,
};
use stripefold_protocol::metadata::{CapturedInode, LazyTree};
use stripefold_protocol::{
    EXECUTE_ACCESS, Errno, Error, Extent, ExtentData, FileKind, InodeId, MAX_EMBEDDED_INLINE_BYTES,
    READ_ACCESS, Result, SecurityXattr, UserCredentials,
};

use super::Client;
use crate::metadata::CapturedTree;
use crate::{ImageWriter, PackStore};

const MAX_CONCURRENT_PACK_COUNT: usize = 8;
const MAX_CONCURRENT_READ_COUNT: usize = 64;
/// Above all inode ids.
const FIRST_LAZY_KEY: u64 = (u16::MAX as u64) << 48;

/// The staged bytes of several files. In the image itself, each clone would stage them again.
#[derive(Default)]
struct StagedPack {
    keys: Vec<u64>,
    data: Vec<u8>,
}

struct Converter {
    user: UserCredentials,
    builder: ImageBuilder,
    packs: Vec<StagedPack>,
    /// For the descendants of lazy directories, which have no inode ids yet.
    next_key: u64,
}

impl Client {
    /// Returns a state that the tree had during the call, with inode ids as keys. `writer` holds its
    /// data. Fails with `EACCES` unless `user` may read all of it.
    pub async fn capture_tree(
        &self,
        root: InodeId,
        user: &UserCredentials,
        writer: &ImageWriter,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<ImageBuilder> {
        // The next round reads the files that have dropped a stripe before it was held.
        let hold_stripes = |stripes| async { writer.hold_stripes(stripes).await.map(drop) };
        let tree = self.0.metadata.capture_tree(root, hold_stripes, report_progress).await?;
        let mut converter = Converter {
            user: user.clone(),
            builder: ImageBuilder::default(),
            packs: Vec::new(),
            next_key: FIRST_LAZY_KEY,
        };
        let convert_tree =
            move || converter.add_live_tree(tree, root).map(|trees| (converter, trees));
        let (mut converter, lazy_trees) = self.get_runtime().run_blocking(convert_tree).await?;
        self.copy_lazy_trees(&mut converter, &lazy_trees).await?;
        let Converter { mut builder, packs, .. } = converter;
        let write_pack = |pack: StagedPack| async move {
            Ok::<_, Error>((pack.keys, writer.write_data(Bytes::from(pack.data)).await?))
        };
        let mut writes =
            futures::stream::iter(packs).map(write_pack).buffered(MAX_CONCURRENT_PACK_COUNT);
        while let Some((keys, parts)) = writes.try_next().await? {
            replace_inline_extents(&mut builder, &keys, parts);
        }
        Ok(builder)
    }

    /// An image stays pinned for `garbage_retention` after the removal of its lazy directory.
    async fn copy_lazy_trees(
        &self,
        converter: &mut Converter,
        trees: &[(InodeId, LazyTree)],
    ) -> Result<()> {
        let roots = trees.iter().enumerate();
        let mut level =
            Vec::from_iter(roots.map(|(index, (id, tree))| (index, id.0, tree.directory.clone())));
        let mut link_keys = FxHashMap::default();
        while !level.is_empty() {
            let read_entries = |(index, key, directory): (usize, u64, ImageDirectory)| async move {
                let entries = self.read_image_directory(trees[index].1.image, &directory).await;
                entries.map(|entries| (index, key, entries))
            };
            let reads = futures::stream::iter(std::mem::take(&mut level)).map(read_entries);
            let mut reads = reads.buffered(MAX_CONCURRENT_READ_COUNT);
            while let Some((index, parent_key, entries)) = reads.try_next().await? {
                for ImageEntry { name, mut inode, target } in entries {
                    let (mut key, new_key) = (converter.next_key, converter.next_key);
                    converter.next_key += 1;
                    match target {
                        ImageTarget::File => {}
                        ImageTarget::HardLink { id, .. } => {
                            key = *link_keys.entry((index, id)).or_insert(key)
                        }
                        ImageTarget::Directory(directory) => level.push((index, key, directory)),
                    }
                    converter.builder.insert_entry(parent_key, name, key)?;
                    if key == new_key {
                        trees[index].1.options.restrict_inode(&mut inode);
                        converter.add_inode(key, inode)?;
                    }
                }
            }
        }
        Ok(())
    }
}

impl Converter {
    /// Returns the lazy directories, which still lack their descendants.
    fn add_live_tree(
        &mut self,
        mut tree: CapturedTree,
        root: InodeId,
    ) -> Result<Vec<(InodeId, LazyTree)>> {
        let (mut stack, mut lazy_trees) = (vec![root], Vec::new());
        while let Some(id) = stack.pop() {
            // A further hard link finds its inode taken.
            let Some((CapturedInode { mut inode, xattrs }, mut entries)) = tree.take_inode(id)
            else {
                self.builder.find_inode(id.0).ok_or(Errno::NotFound)?;
                continue;
            };
            if id == root && inode.link_count == 0 {
                return Err(Errno::NotFound.into());
            }
            // They then leave the stack in the order of their memory.
            entries.sort_unstable_by_key(|(_, child)| std::cmp::Reverse(*child));
            for (name, child) in entries {
                self.builder.insert_entry(id.0, name, child.0)?;
                stack.push(child);
            }
            lazy_trees.extend(tree.lazy_trees.remove(&id).map(|tree| (id, *tree)));
            let extents = inode.extents.take().unwrap_or_default();
            self.add_inode(id.0, ImageInode::new(&inode, xattrs, extents))?;
        }
        Ok(lazy_trees)
    }

    fn add_inode(&mut self, key: u64, mut inode: ImageInode) -> Result<()> {
        let access = match inode.kind {
            FileKind::Directory => READ_ACCESS | EXECUTE_ACCESS,
            FileKind::Regular => READ_ACCESS,
            _ => 0,
        };
        self.user.check_access(&inode.get_access_rules(), access)?;
        // A user must not preserve a privileged program after its owner has replaced it.
        if inode.kind == FileKind::Regular && !self.user.is_owner(inode.uid) {
            inode.mode &= 0o1777;
            inode.security.remove_value(SecurityXattr::Capability);
        }
        let inline_parts = inode.extents.iter().filter_map(|extent| match &extent.data {
            ExtentData::Inline(bytes) => Some(bytes),
            ExtentData::Stripe { .. } => None,
        });
        let inline_length: usize = inline_parts.clone().map(Bytes::len).sum();
        if inline_length as u64 > MAX_EMBEDDED_INLINE_BYTES {
            let has_room = |pack: &mut StagedPack| {
                pack.data.len() + inline_length <= PackStore::MAX_PACK_LENGTH
            };
            let mut pack = self.packs.pop_if(has_room).unwrap_or_default();
            pack.keys.push(key);
            inline_parts.for_each(|bytes| pack.data.extend_from_slice(bytes));
            self.packs.push(pack);
        }
        self.builder.insert_inode(key, inode);
        Ok(())
    }
}

/// `parts` contain the inline bytes of the inodes `keys`, in order.
fn replace_inline_extents(builder: &mut ImageBuilder, keys: &[u64], parts: Vec<ExtentData>) {
    let mut pack_extents = Vec::<Extent>::new();
    for data in parts {
        pack_extents.push(Extent { offset: pack_extents.last().map_or(0, Extent::get_end), data });
    }
    let mut start = 0;
    for key in keys {
        let extents = &mut builder.find_inode(*key).expect("a pack lists captured inodes").extents;
        for extent in std::mem::take(extents) {
            let ExtentData::Inline(bytes) = &extent.data else {
                extents.push(extent);
                continue;
            };
            let end = start + bytes.len() as u64;
            for part in pack_extents.iter().filter_map(|part| part.intersect(start, end)) {
                extents.push(Extent { offset: part.offset - start + extent.offset, ..part });
            }
            start = end;
        }
    }
}
