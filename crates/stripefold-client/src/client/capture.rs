//! Turns a live tree into the content of an image.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use stripefold_protocol::image::{ImageBuilder, ImageInode};
use stripefold_protocol::metadata::CapturedInode;
use stripefold_protocol::{
    EXECUTE_ACCESS, Errno, Error, Extent, ExtentData, FileKind, InodeId, MAX_EMBEDDED_INLINE_BYTES,
    READ_ACCESS, Result, UserCredentials,
};

use super::Client;
use crate::metadata::CapturedTree;
use crate::{ImageWriter, PackStore};

const MAX_CONCURRENT_PACK_COUNT: usize = 8;

/// The staged bytes of several files. In the image itself, each clone would stage them again.
#[derive(Default)]
struct StagedPack {
    keys: Vec<u64>,
    data: Vec<u8>,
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
        let user = user.clone();
        let convert_tree = move || convert_tree(tree, root, &user);
        let (mut builder, packs) = self.get_runtime().run_blocking(convert_tree).await?;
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
}

fn convert_tree(
    mut tree: CapturedTree,
    root: InodeId,
    user: &UserCredentials,
) -> Result<(ImageBuilder, Vec<StagedPack>)> {
    let (mut builder, mut packs) = (ImageBuilder::default(), Vec::<StagedPack>::new());
    let mut stack = vec![root];
    while let Some(id) = stack.pop() {
        // A further hard link finds its inode taken.
        let Some((CapturedInode { mut inode, xattrs }, entries)) = tree.take_inode(id) else {
            builder.find_inode(id.0).ok_or(Errno::NotFound)?;
            continue;
        };
        let access = match inode.kind {
            FileKind::Directory if inode.link_count == 0 => return Err(Errno::NotFound.into()),
            FileKind::Directory => READ_ACCESS | EXECUTE_ACCESS,
            FileKind::Regular => READ_ACCESS,
            _ => 0,
        };
        user.check_access(&inode.get_access_rules(), access)?;
        for (name, child) in entries {
            builder.insert_entry(id.0, name, child.0)?;
            stack.push(child);
        }
        let extents = inode.extents.take().unwrap_or_default();
        let inline_parts = extents.iter().filter_map(|extent| match &extent.data {
            ExtentData::Inline(bytes) => Some(bytes),
            ExtentData::Stripe { .. } => None,
        });
        let inline_length: usize = inline_parts.clone().map(Bytes::len).sum();
        if inline_length as u64 > MAX_EMBEDDED_INLINE_BYTES {
            let has_room = |pack: &mut StagedPack| {
                pack.data.len() + inline_length <= PackStore::MAX_PACK_LENGTH
            };
            let mut pack = packs.pop_if(has_room).unwrap_or_default();
            pack.keys.push(id.0);
            inline_parts.for_each(|bytes| pack.data.extend_from_slice(bytes));
            packs.push(pack);
        }
        builder.insert_inode(id.0, ImageInode::new(&inode, xattrs, extents));
    }
    Ok((builder, packs))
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
