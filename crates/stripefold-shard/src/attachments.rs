//! Attachments: an image's tree at a name. One pins its image until the last inode that came from it
//! is purged, wherever that inode's names have moved.

use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{
    AttachOptions, ImageId, ImageInode, ImageTree, InodeBatch, MAX_IMAGE_RECORD_LENGTH, PinId,
};
use stripefold_protocol::{Entry, Error, FileKind, InodeId, Name, Result, encode};

use super::attached_trees::{TreeRecord, build_tree_key};
use super::images::{ImageResource, build_encoded_key};
use super::inodes::InodeRecord;
use super::keys::Prefix;
use super::materialization::{Materializer, build_source_key};
use super::placement::{PRIVATE_TREE_INODE_COUNT, PrivateTree};
use super::stripes::{decode_count, encode_count};
use super::workflows::Workflow;
use super::{Applier, Reader};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attachment {
    pub image: ImageId,
    pub options: AttachOptions,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewAttachment {
    pub pin: PinId,
    pub parent: InodeId,
    pub tree: ImageTree,
    pub options: AttachOptions,
}

impl Reader<'_> {
    pub(super) fn find_attachment(&self, pin: PinId) -> Result<Option<Attachment>> {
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

impl Applier<'_> {
    /// Like a new tree, an attachment goes to the shard that its name selects.
    pub(super) fn start_attachment(
        &self,
        (parent, name): (InodeId, Name),
        tree: ImageTree,
        options: AttachOptions,
    ) -> Result<Workflow> {
        let attachment = self.prepare_attachment(parent, tree, options)?;
        let home_shard = self.choose_home_shard(parent, &name);
        Ok(Workflow::AttachImage { name, attachment, home_shard })
    }

    pub(super) fn prepare_attachment(
        &self,
        parent: InodeId,
        tree: ImageTree,
        options: AttachOptions,
    ) -> Result<Box<NewAttachment>> {
        tree.root.validate()?;
        let attachment = NewAttachment { pin: self.create_pin_id(), parent, tree, options };
        let ImageTree { image, root, directory } = &attachment.tree;
        if root.kind != FileKind::Directory
            || directory.has_external_links
            || encode(&attachment).len() > MAX_IMAGE_RECORD_LENGTH
        {
            return Err(Error::Invalid(format!(
                "the root in image {image} is no directory, is too large or has external links"
            )));
        }
        self.validate_shard(image.shard)?;
        Ok(Box::new(attachment))
    }

    /// Creates the root directory, still without a name. The image must have the pin.
    pub(super) fn create_attachment(&mut self, new_attachment: NewAttachment) -> Result<Entry> {
        let NewAttachment { pin, parent, tree, options } = new_attachment;
        let attachment = Attachment { image: tree.image, options };
        self.store.put_new(build_encoded_key(Prefix::Attachments, pin), encode(&attachment));
        let inode_limit = (self.state.header.inode_count + PRIVATE_TREE_INODE_COUNT)
            .saturating_add(tree.directory.inode_count);
        let private_tree = Some(PrivateTree { creator: self.cache, inode_limit });
        let ids = self.reserve_image_ids(tree.directory.inode_count);
        if !self.is_format_1 && !ids.is_empty() {
            let range = tree.directory.range.clone();
            let record = TreeRecord { attachment: pin, first_id: ids.start, range };
            self.store.put_new(build_tree_key(ids.end - 1), encode(&record));
        }
        let mut materializer = Materializer::new(self, pin, attachment, private_tree, ids);
        let entry = materializer.create_directory(parent, tree.root, tree.directory);
        materializer.finish()?;
        let root = self.get_reader().get_inode(entry.inode)?;
        self.effects.inodes.push(root.inode);
        Ok(entry)
    }

    /// Adds to the count of `batch`, because one entry can materialize several directories.
    pub(super) fn insert_inode_batch(&mut self, batch: InodeBatch, inode_count: u64) -> Result<()> {
        let key = build_encoded_key(Prefix::InodeBatches, batch);
        match self.get_reader().store.get_record(&key)?.and_then(|value| decode_count(&key, value))
        {
            Some(count) => self.store.put(key.clone(), encode_count(&key, count + inode_count)),
            None => self.store.put_new(key.clone(), encode_count(&key, inode_count)),
        }
        Ok(())
    }

    /// Drops the reference of an inode that is being purged.
    pub(super) fn release_attachment(&mut self, record: &InodeRecord) -> Result<()> {
        let Some(batch) = record.batch else { return Ok(()) };
        if record.inode.kind == FileKind::Directory {
            self.store.delete(build_source_key(record.inode.id));
        }
        let key = build_encoded_key(Prefix::InodeBatches, batch);
        let value = self.get_reader().store.get_record(&key)?;
        match value.and_then(|value| decode_count(&key, value)) {
            Some(1) => {
                self.store.delete(key);
                self.enqueue_if_unused(ImageResource::Attachment(batch.attachment))?;
            }
            Some(count @ 2..) => self.store.put(key.clone(), encode_count(&key, count - 1)),
            _ => tracing::error!(?batch, value, "keeping an attachment whose inode count is wrong"),
        }
        Ok(())
    }

    /// Returns the image to unpin.
    pub(super) fn remove_attachment(&mut self, pin: PinId) -> Result<Option<ImageId>> {
        let attachment = self.get_reader().find_attachment(pin)?;
        self.store.delete(build_encoded_key(Prefix::Attachments, pin));
        self.unmark_attachment(pin)?;
        Ok(attachment.map(|attachment| attachment.image))
    }
}
