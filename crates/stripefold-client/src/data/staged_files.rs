//! Lets a client read the files that it has staged without a request. The reply to a commit
//! contains neither their bytes nor their extents.

use std::ops::Range;

use bytes::Bytes;
use stripefold_protocol::{Extent, ExtentData, Inode, MAX_INLINE_LENGTH};
use stripefold_stripes::concatenate;

use super::batch::Change;
use super::content_cache::ContentId;
use super::extents::ExtentView;
use super::file::File;

pub(super) const MAX_STAGED_SIZE: u64 = 2 * MAX_INLINE_LENGTH as u64;

fn identify_content(inode: &Inode) -> ContentId {
    ContentId::File { inode: inode.id, data_version: inode.data_version }
}

impl File {
    /// `inode` is the result of committing `changes` to an empty file.
    pub(super) fn keep_staged_content(&self, inode: &Inode, changes: &[Change], data: &[u8]) {
        if inode.extents.is_some() || inode.size > MAX_STAGED_SIZE {
            return;
        }
        let (mut content, mut size) = (vec![0; inode.size as usize], 0);
        for change in changes {
            let (start, bytes) = match change {
                Change::Write { offset, bytes, .. } => (*offset as usize, bytes),
                Change::Append { bytes, .. } => (size, bytes),
                _ => return,
            };
            let end = start + bytes.len();
            let Some(target) = content.get_mut(start..end) else { return };
            target.copy_from_slice(&data[bytes.clone()]);
            size = size.max(end);
        }
        let content = Bytes::from(content);
        self.context.written_stripes.insert_owned(identify_content(inode), 0, content.clone());
        if let Some(cache) = self.context.disk_cache.get() {
            cache.insert_file(inode, content);
        }
    }

    /// Puts a file that was read before its packing into the disk cache.
    pub(super) async fn cache_staged_view(&self, view: &ExtentView) {
        let (inode, context) = (view.get_inode(), &self.context);
        let is_inline = |extent: &Extent| matches!(extent.data, ExtentData::Inline(_));
        if let Some(cache) = context.disk_cache.get()
            && inode.extents.is_none()
            && inode.size <= MAX_STAGED_SIZE
            && view.get_range() == (0..u64::MAX)
            && view.iterate(0..inode.size).all(is_inline)
            && let Ok(parts) =
                context.read_extents(view, 0..inode.size, false, context.compute_deadline()).await
        {
            cache.insert_file(inode, concatenate(parts));
        }
    }

    /// Like `find_staged_content`, from the disk cache. The file can have been packed since.
    pub(super) async fn read_cached_content(&self, range: &Range<u64>) -> Option<Bytes> {
        let cache = self.context.disk_cache.get()?;
        let inode = self.state.lock().inode.clone();
        let [start, end] = [range.start, range.end].map(|offset| offset.min(inode.size) as usize);
        Some(Box::pin(cache.read_file(&inode)).await?.slice(start..end))
    }

    /// The committed bytes of `range`, up to the end of the file.
    pub(super) fn find_staged_content(&self, range: &Range<u64>) -> Option<Bytes> {
        let (id, size) = {
            let inode = &self.state.lock().inode;
            (identify_content(inode), u32::try_from(inode.size).ok()?)
        };
        let [start, end] = [range.start, range.end].map(|offset| offset.min(size.into()) as u32);
        self.context.written_stripes.find(id, start, end - start)
    }
}
