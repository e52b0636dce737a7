//! Reads a file of an image without its shard.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stripefold_protocol::{Inode, Result};

use super::Files;
use super::file::File;
use crate::SeekTarget;

/// Readable while any image with its extents is pinned.
#[derive(Clone)]
pub struct ImageFile(Arc<File>);

impl Files {
    pub fn open_image_file(&self, inode: Inode) -> ImageFile {
        ImageFile(Arc::new(File::new(self.0.clone(), inode.into())))
    }
}

impl ImageFile {
    /// Call it before the start of the file is read. Files with the same `parent` are siblings.
    pub async fn prefetch_siblings(&self, read_siblings: impl Future<Output = Result<Vec<Inode>>>) {
        let inode = self.0.state.lock().inode.clone();
        self.0.context.prefetch_image_siblings(&inode, read_siblings).await;
    }

    pub async fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        self.0.read_stripes(range, false).await
    }

    pub async fn find_offset(&self, start: u64, target: SeekTarget) -> Result<u64> {
        self.0.find_offset(start, target).await
    }
}
