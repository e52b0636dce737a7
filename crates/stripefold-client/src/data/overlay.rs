//! Uncommitted changes applied to attributes and to read results.

use std::ops::Range;

use bytes::Bytes;
use stripefold_protocol::{Inode, SecurityXattr};

use super::BaseContent;
use super::batch::{Batch, Change};
use super::changed_ranges::ChangedRanges;
use super::file::FileState;

/// The index of a batch in the queue, and that of a change in the batch.
pub(super) type ChangePosition = (usize, usize);

enum Patch {
    Zeros,
    Data(Bytes),
    /// See [`ChangedRanges::apply_stores`].
    Stores {
        data: Bytes,
        base: Bytes,
        base_version: u64,
    },
}

/// The uncommitted changes that one read has to see.
#[derive(Default)]
pub(super) struct ReadOverlay {
    /// File ranges in order of change.
    patches: Vec<(Range<u64>, Patch)>,
    /// True if the size no longer depends on the committed size.
    is_size_set: bool,
    min_size: u64,
}

impl FileState {
    pub fn iterate_changes(&self) -> impl Iterator<Item = &Change> {
        self.batches.iter().flat_map(|batch| &batch.changes)
    }

    fn iterate_batch_changes(&self) -> impl Iterator<Item = (&Batch, &Change)> {
        self.batches
            .iter()
            .flat_map(|batch| batch.changes.iter().map(move |change| (batch, change)))
    }

    pub fn has_appends(&self) -> bool {
        self.iterate_changes().any(is_append)
    }

    /// The base of a write-back of which only the stored bytes will be committed. It adds nothing to the
    /// size, since another client can have truncated the file.
    fn find_outdated_base<'a>(&self, change: &'a Change) -> Option<(u64, &'a Bytes)> {
        let Change::Write { base: Some(base), .. } = change else { return None };
        let BaseContent::Bytes(bytes) = &base.content else { return None };
        let version = self.get_base_version(base);
        (version < self.inode.data_version).then_some((version, bytes))
    }

    /// True if a write-back in `range` can lack bytes of another client, and only its merge tells which.
    pub fn has_outdated_write_back_without_copy(&self, range: &Range<u64>) -> bool {
        self.iterate_changes().any(|change| {
            let Change::Write { base: Some(base), .. } = change else { return false };
            let written = change.get_range();
            !matches!(base.content, BaseContent::Bytes(_))
                && written.start < range.end
                && range.start < written.end
                && self.get_base_version(base) < self.inode.data_version
        })
    }

    pub fn overlay_inode(&self) -> Inode {
        let mut inode = Inode { extents: None, ..(*self.inode).clone() };
        for batch in &self.batches {
            for change in
                batch.changes.iter().filter(|change| self.find_outdated_base(change).is_none())
            {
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
        let changes = self.iterate_batch_changes();
        self.create_overlay(range, changes.take_while(|(_, change)| !is_append(change)))
    }

    /// The changes before a position, for a `range` that their appends do not touch.
    pub fn create_commit_overlay(
        &self,
        range: &Range<u64>,
        (batch_index, change_index): ChangePosition,
    ) -> ReadOverlay {
        let previous_count: usize =
            self.batches.iter().take(batch_index).map(|batch| batch.changes.len()).sum();
        let changes = self.iterate_batch_changes().take(previous_count + change_index);
        self.create_overlay(range, changes.filter(|(_, change)| !is_append(change)))
    }

    fn create_overlay<'a>(
        &self,
        range: &Range<u64>,
        changes: impl Iterator<Item = (&'a Batch, &'a Change)>,
    ) -> ReadOverlay {
        let mut overlay = ReadOverlay::default();
        for (batch, change) in changes {
            overlay.is_size_set |= matches!(change, Change::SetSize(_));
            let outdated_base = self.find_outdated_base(change);
            if outdated_base.is_none() {
                overlay.min_size = change.apply_to_size(overlay.min_size);
            }
            let changed = change.get_range();
            let (start, end) = (changed.start.max(range.start), changed.end.min(range.end));
            if start >= end {
                continue;
            }
            let patch = match change {
                Change::Write { offset, bytes, .. } => {
                    let part = (start - offset) as usize..(end - offset) as usize;
                    let data = batch.slice(bytes.start + part.start..bytes.start + part.end);
                    match outdated_base {
                        Some((base_version, base)) => {
                            Patch::Stores { data, base: base.slice(part), base_version }
                        }
                        None => Patch::Data(data),
                    }
                }
                _ => Patch::Zeros,
            };
            if (start..end) == *range && !matches!(patch, Patch::Stores { .. }) {
                overlay.patches.clear();
            }
            overlay.patches.push((start..end, patch));
        }
        overlay
    }
}

fn is_append(change: &Change) -> bool {
    matches!(change, Change::Append { .. })
}

impl ReadOverlay {
    /// True if `apply` needs no committed bytes for `range`.
    pub fn covers(&self, range: &Range<u64>) -> bool {
        matches!(self.patches.first(), Some((patched, Patch::Data(_))) if patched == range)
    }

    /// The version since which [`Self::apply`] needs the changed ranges, if it needs any.
    pub fn find_base_version(&self) -> Option<u64> {
        let versions = self.patches.iter().filter_map(|(_, patch)| match patch {
            Patch::Stores { data, base, base_version } if data != base => Some(*base_version),
            _ => None,
        });
        versions.min()
    }

    /// The ranges whose committed bytes have no effect.
    pub fn list_replaced_ranges(&self) -> Vec<Range<u64>> {
        let patches =
            self.patches.iter().filter(|(_, patch)| !matches!(patch, Patch::Stores { .. }));
        patches.map(|(patched, _)| patched.clone()).collect()
    }

    /// The end of the last byte in `range` that the changes add to the file without setting it.
    pub fn find_gap_end(&self, range: Range<u64>) -> Option<u64> {
        let mut end = range.end.min(self.min_size);
        if end > range.start {
            let mut patched_ranges = self.list_replaced_ranges();
            patched_ranges.sort_unstable_by_key(|patched| patched.end);
            while let Some(patched) = patched_ranges.pop_if(|patched| patched.end >= end) {
                end = end.min(patched.start);
            }
        }
        (end > range.start).then_some(end)
    }

    /// `committed` is the result of reading `range`, so it is short if the committed file ends.
    pub fn apply(self, range: &Range<u64>, committed: Bytes, changed: &ChangedRanges) -> Bytes {
        let committed_end = if self.is_size_set { 0 } else { range.start + committed.len() as u64 };
        let end = committed_end.max(self.min_size).clamp(range.start, range.end);
        let length = (end - range.start) as usize;
        if self.patches.is_empty() && length == committed.len() {
            return committed;
        }
        let mut output = Vec::from(committed);
        output.resize(length, 0);
        let mut own_ranges = Vec::new();
        for (patched, patch) in self.patches {
            let get_index = |offset: u64| ((offset - range.start) as usize).min(length);
            let target = &mut output[get_index(patched.start)..get_index(patched.end)];
            match patch {
                Patch::Zeros => target.fill(0),
                Patch::Data(data) => target.copy_from_slice(&data[..target.len()]),
                Patch::Stores { data, base, base_version } => {
                    changed.apply_stores(
                        target,
                        (patched, &data),
                        (base_version, &base),
                        &own_ranges,
                    );
                    continue;
                }
            }
            own_ranges.push(patched);
        }
        output.into()
    }
}
