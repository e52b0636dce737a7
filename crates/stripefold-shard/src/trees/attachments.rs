//! Attachments: an image's tree at a name. One pins its image until the last inode that came from it
//! is purged, wherever that inode's names have moved.

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{
    AttachOptions, ImageId, ImageInode, ImageTree, InodeBatch, MAX_IMAGE_RECORD_LENGTH, PinId,
};
use stripefold_protocol::{Entry, Error, FileKind, InodeId, Result, encode};

use crate::applier::Applier;
use crate::data::stripes::{decode_count, encode_count};
use crate::namespace::inodes::InodeRecord;
use crate::namespace::leases::tree_leases::{Attachment, TreeRecord, build_tree_key};
use crate::namespace::placement::{PRIVATE_TREE_INODE_COUNT, PrivateTree};
use crate::namespace::{placement, policies};
use crate::records::garbage_queues::ImageResource;
use crate::records::keys::{Prefix, build_encoded_key};
use crate::records::reader::Reader;
use crate::trees::materialization::{Materializer, build_source_key};
use crate::trees::{images, lazy_runs, unreadable_images};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewAttachment {
    pub pin: PinId,
    pub parent: InodeId,
    pub tree: ImageTree,
    pub options: AttachOptions,
}

impl Reader<'_> {
    pub(crate) fn find_attachment(&self, pin: PinId) -> Result<Option<Attachment>> {
        self.store.get_record(&build_encoded_key(Prefix::Attachments, pin))
    }

    /// `None` unless `directory` equals a directory of an image for good.
    pub fn find_image_tree(&self, directory: InodeId) -> Result<Option<ImageTree>> {
        let inode = self.get_inode(directory)?.inode;
        let Some(source) = self.find_image_source(directory)? else { return Ok(None) };
        let attachment = self.find_attachment(source.attachment)?;
        if attachment.is_none_or(|attachment| attachment.options != AttachOptions::SNAPSHOT)
            || source.directory.has_external_links
        {
            return Ok(None);
        }
        let root = ImageInode::new(&inode, self.get_xattrs(directory)?, Vec::new());
        Ok(Some(ImageTree { image: source.image, root, directory: source.directory }))
    }
}

pub(crate) fn prepare_attachment(
    applier: &Applier,
    parent: InodeId,
    tree: ImageTree,
    options: AttachOptions,
) -> Result<Box<NewAttachment>> {
    tree.root.validate()?;
    let attachment = NewAttachment { pin: images::create_pin_id(applier), parent, tree, options };
    let ImageTree { image, root, directory } = &attachment.tree;
    if root.kind != FileKind::Directory
        || directory.has_external_links
        || encode(&attachment).len() > MAX_IMAGE_RECORD_LENGTH
    {
        return Err(Error::Invalid(format!(
            "the root in image {image} is no directory, is too large or has external links"
        )));
    }
    placement::validate_shard(applier, image.shard)?;
    Ok(Box::new(attachment))
}

/// Creates the root directory, still without a name. The image must have the pin.
pub(crate) fn create_attachment(
    applier: &mut Applier,
    new_attachment: NewAttachment,
) -> Result<Entry> {
    let NewAttachment { pin, parent, tree, options } = new_attachment;
    let attachment = Attachment { image: tree.image, options };
    applier.store.put_new(build_encoded_key(Prefix::Attachments, pin), encode(&attachment));
    let inode_limit = (applier.state.header.inode_count + PRIVATE_TREE_INODE_COUNT)
        .saturating_add(tree.directory.inode_count);
    let private_tree = Some(PrivateTree { creator: applier.cache, inode_limit });
    let ids = lazy_runs::reserve_image_ids(applier, tree.directory.inode_count);
    if !applier.is_format_1 && !ids.is_empty() {
        let range = tree.directory.range.clone();
        let record = TreeRecord { attachment: pin, first_id: ids.start, range };
        applier.store.put_new(build_tree_key(ids.end - 1), encode(&record));
    }
    policies::write_clone_time(applier, pin);
    let mut materializer = Materializer::new(applier, pin, attachment, private_tree, ids);
    let entry = materializer.create_directory(parent, tree.root, tree.directory);
    materializer.finish()?;
    let root = applier.get_reader().get_inode(entry.inode)?;
    applier.effects.inodes.push(root.inode);
    Ok(entry)
}

/// Adds to the count of `batch`, because one entry can materialize several directories.
pub(crate) fn insert_inode_batch(
    applier: &mut Applier,
    batch: InodeBatch,
    inode_count: u64,
) -> Result<()> {
    let key = build_encoded_key(Prefix::InodeBatches, batch);
    match applier.get_reader().store.get_record(&key)?.and_then(|value| decode_count(&key, value)) {
        Some(count) => applier.store.put(key.clone(), encode_count(&key, count + inode_count)),
        None => applier.store.put_new(key.clone(), encode_count(&key, inode_count)),
    }
    Ok(())
}

/// Drops the reference of an inode that is being purged.
pub(crate) fn release_attachment(applier: &mut Applier, record: &InodeRecord) -> Result<()> {
    let Some(batch) = record.batch else { return Ok(()) };
    if record.inode.kind == FileKind::Directory {
        applier.store.delete(build_source_key(record.inode.id));
    }
    let key = build_encoded_key(Prefix::InodeBatches, batch);
    let value = applier.get_reader().store.get_record(&key)?;
    match value.and_then(|value| decode_count(&key, value)) {
        Some(1) => {
            applier.store.delete(key);
            images::enqueue_if_unused(applier, ImageResource::Attachment(batch.attachment))?;
        }
        Some(count @ 2..) => applier.store.put(key.clone(), encode_count(&key, count - 1)),
        _ => tracing::error!(?batch, value, "keeping an attachment whose inode count is wrong"),
    }
    Ok(())
}

/// Returns the image to unpin.
pub(crate) fn remove_attachment(applier: &mut Applier, pin: PinId) -> Result<Option<ImageId>> {
    let attachment = applier.get_reader().find_attachment(pin)?;
    applier.store.delete(build_encoded_key(Prefix::Attachments, pin));
    unreadable_images::unmark_attachment(applier, pin)?;
    policies::delete_clone_time(applier, pin)?;
    Ok(attachment.map(|attachment| attachment.image))
}
