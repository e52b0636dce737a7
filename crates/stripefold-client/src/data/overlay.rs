//! Uncommitted changes applied to attributes and to read results.

use std::ops::Range;

use bytes::Bytes;
use stripefold_protocol::{Inode, SecurityXattr};

use super::batch::Change;
use super::file::FileState;

/// The uncommitted changes that one read has to see.
#[derive(Default)]
pub(super) struct ReadOverlay {
    /// File ranges in order of change, with their bytes, or `None` for zeros.
    patches: Vec<(Range<u64>, Option<Bytes>)>,
    /// True if the size no longer depends on the committed size.
    is_size_set: bool,
    min_size: u64,
}

impl FileState {
    pub fn iterate_changes(&self) -> impl Iterator<Item = &Change> {
        self.batches.iter().flat_map(|batch| &batch.changes)
    }

    pub fn has_appends(&self) -> bool {
        self.iterate_changes().any(|change| matches!(change, Change::Append { .. }))
    }

    pub fn overlay_inode(&self) -> Inode {
        let mut inode = Inode { extents: None, ..(*self.inode).clone() };
        for batch in &self.batches {
            for change in &batch.changes {
                inode.size = change.apply_to_size(inode.size);
            }
            inode.allocated_bytes += batch.get_bytes().len() as u64;
            if !batch.get_bytes().is_empty() {
                inode.security.remove_value(SecurityXattr::Capability);
            }
            batch.attributes.apply_to(&mut inode);
        }
        inode.allocated_bytes = inode.allocated_bytes.min(inode.size);
        inode
    }

    /// Stops at the first append, whose offset is unknown. The caller has committed the appends
    /// that preceded the read. The result is right whether or not the committed state already
    /// includes the changes, because applying them twice has the same effect as once.
    pub fn create_read_overlay(&self, range: &Range<u64>) -> ReadOverlay {
        let mut overlay = ReadOverlay::default();
        for batch in &self.batches {
            for change in &batch.changes {
                if matches!(change, Change::Append { .. }) {
                    return overlay;
                }
                overlay.is_size_set |= matches!(change, Change::SetSize(_));
                overlay.min_size = change.apply_to_size(overlay.min_size);
                let changed = change.get_range();
                let (start, end) = (changed.start.max(range.start), changed.end.min(range.end));
                if start >= end {
                    continue;
                }
                if (start..end) == *range {
                    overlay.patches.clear();
                }
                let bytes = match change {
                    Change::Write { offset, bytes } => {
                        let index = bytes.start + (start - offset) as usize;
                        Some(batch.slice(index..index + (end - start) as usize))
                    }
                    _ => None,
                };
                overlay.patches.push((start..end, bytes));
            }
        }
        overlay
    }
}

impl ReadOverlay {
    /// True if `apply` needs no committed bytes for `range`.
    pub fn covers(&self, range: &Range<u64>) -> bool {
        self.patches.first().is_some_and(|(patched, bytes)| patched == range && bytes.is_some())
    }

    /// `committed` is the result of reading `range`, so it is short if the committed file ends.
    pub fn apply(self, range: &Range<u64>, committed: Bytes) -> Bytes {
        let committed_end = if self.is_size_set { 0 } else { range.start + committed.len() as u64 };
        let end = committed_end.max(self.min_size).clamp(range.start, range.end);
        let length = (end - range.start) as usize;
        if self.patches.is_empty() && length == committed.len() {
            return committed;
        }
        let mut output = Vec::from(committed);
        output.resize(length, 0);
        for (patched, bytes) in self.patches {
            let get_index = |offset: u64| ((offset - range.start) as usize).min(length);
            let target = &mut output[get_index(patched.start)..get_index(patched.end)];
            match bytes {
                Some(bytes) => target.copy_from_slice(&bytes[..target.len()]),
                None => target.fill(0),
            }
        }
        output.into()
    }
}
