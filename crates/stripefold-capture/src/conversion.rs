//! Turns a captured tree into the content of an image, one batch of inodes at a time.

use bytes::Bytes;
use stripefold_protocol::image::{ImageEncoder, ImageInode, ImageNames, ImageTree};
use stripefold_protocol::{
    EXECUTE_ACCESS, Extent, ExtentData, FileKind, InodeId, MAX_EMBEDDED_INLINE_BYTES, READ_ACCESS,
    Result, SecurityXattr, UserCredentials,
};

use crate::context::concatenate_parts;
use crate::predecessor::SharedContent;
use crate::rounds::{read_tree, retry_stale_capture};
use crate::tree::CapturedTree;
use crate::{CaptureContext, OpenImage};

/// Seals `image` with a state that the tree had during the call. Fails with `EACCES` unless `user`
/// may read all of it. `report_progress` gets the number of inodes so far.
pub async fn capture_tree<C: CaptureContext>(
    context: &C,
    root: InodeId,
    user: &UserCredentials,
    image: &C::Image,
    report_progress: &(dyn Fn(u64) + Sync),
) -> Result<ImageTree> {
    retry_stale_capture(|| async move {
        let mut tree = read_tree(context, image, root, report_progress).await?;
        let names = tree.take_names_with_inherited_keys(&[root.0], user).await?;
        tree.seal_image(names, &[root.0], user).await
    })
    .await
}

impl<C: CaptureContext> CapturedTree<'_, C> {
    /// `path_keys` lead from the root of the image to that of the capture, whose ancestors `user`
    /// need not be able to read.
    pub async fn seal_image(
        mut self,
        names: ImageNames,
        path_keys: &[u64],
        user: &UserCredentials,
    ) -> Result<ImageTree> {
        let (runtime, image) = (self.context.get_cluster().get_runtime(), self.image);
        self.log.seal_log().await?;
        let ancestor_keys = &path_keys[..path_keys.len() - 1];
        let root =
            self.read_permitted_inodes(&path_keys[..1], ancestor_keys, user).await?.remove(0);
        let (root_key, directory_keys) = (path_keys[0], self.list_directory_keys());
        let create_encoder = move || {
            let encoder =
                ImageEncoder::new(names, root_key, |key| Ok(directory_keys.contains(&key)));
            encoder.map(|encoder| (encoder.list_keys(), encoder))
        };
        let (keys, mut encoder) = runtime.run_blocking(create_encoder).await?;
        let SharedContent { extents, mut footer, directories } = std::mem::take(&mut self.shared);
        encoder.continue_content(extents.last().map_or(0, Extent::get_end), directories);
        let mut stripes = Vec::from_iter(extents.iter().filter_map(Extent::find_stripe));
        stripes.extend(footer.stripes.values().map(|(stripe, _)| stripe));
        let mut parts = Vec::from_iter(extents.into_iter().map(|extent| extent.data));
        keys.iter().for_each(|key| footer.record_key(*key));
        // Each hard link repeats its inode.
        self.charge_memory(keys.iter().map(|key| self.get_encoded_length(*key)).sum()).await?;
        let mut remaining_keys = &keys[..];
        while let Some(batch @ [_, ..]) =
            remaining_keys.split_off(..self.count_batch_keys(remaining_keys))
        {
            let mut inodes = self.read_permitted_inodes(batch, ancestor_keys, user).await?;
            pack_staged_bytes(image, &mut inodes).await?;
            inodes.iter().for_each(|inode| footer.count_extents(&inode.extents, 1));
            let encode_batch = move || {
                inodes
                    .into_iter()
                    .try_for_each(|inode| encoder.append_inode(inode))
                    .map(|()| encoder)
            };
            encoder = runtime.run_blocking(encode_batch).await?;
            if !remaining_keys.is_empty() {
                let (content, stripes) = encoder.take_content();
                parts.extend(image.store_content(content, stripes).await?);
            }
        }
        let (directory, (content, last_stripes)) = (encoder.finish_tree(), encoder.take_content());
        footer.descendant_count = directory.inode_count - ancestor_keys.len() as u64;
        let mut content = Vec::from(content);
        content.extend(footer.encode_records(encoder.get_position())?);
        stripes.extend(last_stripes);
        parts.extend(image.store_content(content.into(), stripes).await?);
        runtime.spawn_blocking(Box::new(move || drop(encoder)));
        image.seal_content(parts).await?;
        Ok(ImageTree { image: image.get_image_id(), root, directory })
    }

    /// The number of leading `keys` whose inodes fill the buffer.
    fn count_batch_keys(&self, keys: &[u64]) -> usize {
        let mut byte_count = 0;
        let has_room = |key: &&u64| {
            let has_room = byte_count < C::BUFFER_LENGTH;
            byte_count += size_of::<ImageInode>() + self.get_encoded_length(**key) as usize;
            has_room
        };
        keys.iter().take_while(has_room).count()
    }

    async fn read_permitted_inodes(
        &self,
        keys: &[u64],
        ancestor_keys: &[u64],
        user: &UserCredentials,
    ) -> Result<Vec<ImageInode>> {
        let mut inodes = self.read_inodes(keys).await?;
        for (key, inode) in keys.iter().zip(&mut inodes) {
            if !ancestor_keys.contains(key) {
                restrict_captured_inode(inode, user)?;
            }
        }
        Ok(inodes)
    }
}

/// Fails unless `user` may read `inode`.
pub(crate) fn restrict_captured_inode(
    inode: &mut ImageInode,
    user: &UserCredentials,
) -> Result<()> {
    let access = match inode.kind {
        FileKind::Directory => READ_ACCESS | EXECUTE_ACCESS,
        FileKind::Regular => READ_ACCESS,
        _ => 0,
    };
    user.check_access(&inode.get_access_rules(), access)?;
    // A user must not preserve a privileged program after its owner has replaced it.
    if inode.kind == FileKind::Regular && !user.is_owner(inode.uid) {
        inode.mode &= 0o1777;
        inode.security.remove_value(SecurityXattr::Capability);
    }
    Ok(())
}

fn iterate_inline_bytes(inode: &ImageInode) -> impl Iterator<Item = &Bytes> {
    inode.extents.iter().filter_map(|extent| match &extent.data {
        ExtentData::Inline(bytes) => Some(bytes),
        ExtentData::Stripe { .. } => None,
    })
}

/// Moves the staged bytes of `inodes` to stripes. In the content, each clone would stage them again.
async fn pack_staged_bytes(image: &impl OpenImage, inodes: &mut [ImageInode]) -> Result<()> {
    let (mut staged_inodes, mut data) = (Vec::new(), Vec::new());
    for inode in inodes {
        if iterate_inline_bytes(inode).map(Bytes::len).sum::<usize>() as u64
            > MAX_EMBEDDED_INLINE_BYTES
        {
            iterate_inline_bytes(inode).for_each(|bytes| data.extend_from_slice(bytes));
            staged_inodes.push(inode);
        }
    }
    let (pack_extents, mut start) = (concatenate_parts(image.store_data(data.into()).await?), 0);
    for ImageInode { extents, .. } in staged_inodes {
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
    Ok(())
}
