//! Lets a client read the files that it has staged without a request. The reply to a commit
//! contains neither their bytes nor their extents.

use std::ops::Range;

use bytes::Bytes;
use stripefold_protocol::{Inode, MAX_INLINE_LENGTH};

use super::batch::Change;
use super::file::File;
use super::written_stripes::ContentId;

fn identify_content(inode: &Inode) -> ContentId {
    ContentId::File { inode: inode.id, data_version: inode.data_version }
}

impl File {
    /// `inode` is the result of committing `changes` to an empty file.
    pub(super) fn keep_staged_content(&self, inode: &Inode, changes: &[Change], data: &[u8]) {
        if inode.extents.is_some() || inode.size > 2 * MAX_INLINE_LENGTH as u64 {
            return;
        }
        let (mut content, mut size) = (vec![0; inode.size as usize], 0);
        for change in changes {
            let (start, bytes) = match change {
                Change::Write { offset, bytes } => (*offset as usize, bytes),
                Change::Append { bytes, .. } => (size, bytes),
                _ => return,
            };
            let end = start + bytes.len();
            let Some(target) = content.get_mut(start..end) else { return };
            target.copy_from_slice(&data[bytes.clone()]);
            size = size.max(end);
        }
        self.context.written_stripes.insert(identify_content(inode), &content);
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
