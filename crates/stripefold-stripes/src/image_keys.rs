//! Finds the entry of an image from which an inode of an attachment stems.

use std::sync::Arc;

use stripefold_protocol::image::{AttachedTree, DirectoryTrailer, FIRST_SYNTHETIC_KEY};
use stripefold_protocol::{Errno, InodeId, Result};

use crate::{DirectoryIndex, ImageReader};

/// Fastest for consecutive inodes of one directory.
pub struct KeyCursor<'a> {
    reader: &'a ImageReader,
    pub tree: Arc<AttachedTree>,
    /// The last directory, with the id of its first descendant.
    directory: Option<(u64, Arc<DirectoryIndex>, Option<Arc<DirectoryTrailer>>)>,
}

impl<'a> KeyCursor<'a> {
    pub fn new(reader: &'a ImageReader, tree: Arc<AttachedTree>) -> Self {
        Self { reader, tree, directory: None }
    }

    /// The key of `id` in the image. `None` unless it is a descendant of the root, and its key is an id.
    pub async fn find_key(&mut self, id: InodeId) -> Result<Option<u64>> {
        let AttachedTree { first_id, root, image, range, .. } = &*self.tree;
        let ids = first_id.0..root.0;
        if !ids.contains(&id.0) {
            return Ok(None);
        }
        loop {
            if let Some((first_id, index, trailer)) = &self.directory
                && let Some(entry_index) = index.find_offset(id.0.wrapping_sub(*first_id))
                && first_id + index.get_offset(entry_index) == id.0
            {
                let key = trailer.as_ref().map(|trailer| trailer.keys[entry_index]);
                return Ok(key.filter(|key| *key < FIRST_SYNTHETIC_KEY));
            }
            let mut path = self.reader.find_path(*image, range.clone(), id.0 - ids.start).await?;
            let (index, entry_index) = path.pop().ok_or(Errno::Io)?;
            let trailer = self.reader.read_trailer(&index).await?;
            self.directory = Some((id.0 - index.get_offset(entry_index), index, trailer));
        }
    }
}
