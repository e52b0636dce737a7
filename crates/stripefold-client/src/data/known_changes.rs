//! Committed changes whose version the client has no extents of, since the reply to a commit lacks a long or
//! staged map. A page without a copy is merged with them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use stripefold_protocol::metadata::FileChange;
use stripefold_protocol::{Extent, ExtentData, Inode};

use super::batch::convert_changes;
use super::commit::Part;
use super::extents::ExtentView;

const MAX_CHANGE_COUNT: usize = 1024;
const MAX_INLINE_LENGTH: u64 = 1 << 20;

struct KnownChange {
    data_version: u64,
    range: Range<u64>,
    /// `None` for a hole.
    data: Option<ExtentData>,
}

impl KnownChange {
    fn get_inline_length(&self) -> u64 {
        if let Some(ExtentData::Inline(bytes)) = &self.data { bytes.len() as u64 } else { 0 }
    }
}

#[derive(Default)]
pub(super) struct KnownChanges {
    /// Oldest first.
    changes: VecDeque<KnownChange>,
    inline_length: u64,
    /// `changes` has all changes from each of these data versions to the end of the range.
    complete_versions: Range<u64>,
}

impl KnownChanges {
    /// The commit of `parts` has replaced `previous_version` with `data_version`.
    pub fn record_commit(
        &mut self,
        (previous_version, data_version): (u64, u64),
        parts: &[Part],
        append_offsets: &[u64],
    ) {
        if self.complete_versions.end != previous_version {
            self.complete_versions.start = previous_version;
        }
        self.complete_versions.end = data_version;
        let (mut changes, mut append_offsets) = (Vec::new(), append_offsets.iter().copied());
        for part in parts {
            convert_changes(&part.changes, &part.data, part.stored.as_ref(), &mut changes);
        }
        for change in changes {
            match change {
                FileChange::Write { offset, data } => self.record_data(data_version, offset, data),
                FileChange::Append { data } => match append_offsets.next() {
                    Some(offset) => self.record_data(data_version, offset, data),
                    None => self.record_missing_change(data_version),
                },
                FileChange::SetSize { size } => self.push_change(KnownChange {
                    data_version,
                    range: size..u64::MAX,
                    data: None,
                }),
                FileChange::PunchHole { offset, length } => {
                    let range = offset..offset.saturating_add(length);
                    self.push_change(KnownChange { data_version, range, data: None })
                }
                _ => {}
            }
        }
    }

    /// The file has `data` at `offset` in `data_version`.
    pub fn record_data(&mut self, data_version: u64, offset: u64, mut data: ExtentData) {
        if let ExtentData::Inline(bytes) = &mut data {
            // A slice would keep the whole buffer of a batch.
            *bytes = Bytes::copy_from_slice(bytes);
        }
        let range = offset..offset + data.get_length();
        self.push_change(KnownChange { data_version, range, data: Some(data) });
    }

    fn push_change(&mut self, change: KnownChange) {
        let Range { start, end } = change.range;
        self.changes.retain(|older| {
            let is_replaced = start <= older.range.start && older.range.end <= end;
            self.inline_length -= if is_replaced { older.get_inline_length() } else { 0 };
            !is_replaced
        });
        self.inline_length += change.get_inline_length();
        self.changes.push_back(change);
        while (self.changes.len() > MAX_CHANGE_COUNT || self.inline_length > MAX_INLINE_LENGTH)
            && let Some(oldest) = self.changes.pop_front()
        {
            self.inline_length -= oldest.get_inline_length();
            self.record_missing_change(oldest.data_version);
        }
    }

    fn record_missing_change(&mut self, data_version: u64) {
        self.complete_versions.start = self.complete_versions.start.max(data_version);
    }

    /// True if [`Self::apply_to_view`] turns a view of `view_version` into exactly `data_version`.
    pub fn can_derive_version(&self, view_version: u64, data_version: u64) -> bool {
        self.complete_versions.contains(&view_version)
            && self.complete_versions.end == data_version
            && self.changes.iter().all(|change| change.data_version <= data_version)
    }

    /// `range` of `view`, or of an empty file, with the changes that follow it. `None` without such a change.
    /// It lacks the commits of other clients, so the caller has to verify its bytes.
    pub fn apply_to_view(
        &self,
        inode: &Inode,
        view: Option<&ExtentView>,
        range: &Range<u64>,
    ) -> Option<ExtentView> {
        let view_version = view.map_or(0, |view| view.get_inode().data_version);
        let is_relevant = |change: &&KnownChange| {
            change.data_version > view_version
                && change.range.start < range.end
                && range.start < change.range.end
        };
        let mut changes = self.changes.iter().filter(is_relevant).peekable();
        changes.peek()?;
        let mut extents =
            Vec::from_iter(view.into_iter().flat_map(|view| view.iterate(range.clone())).cloned());
        for KnownChange { range: Range { start, end }, data, .. } in changes {
            let remainders = (extents.iter())
                .flat_map(|extent| [extent.intersect(0, *start), extent.intersect(*end, u64::MAX)]);
            let written = data.clone().map(|data| Extent { offset: *start, data });
            extents = remainders.chain([written]).flatten().collect();
        }
        extents.sort_unstable_by_key(|extent| extent.offset);
        let size = extents.last().map_or(0, Extent::get_end);
        Some(ExtentView::Complete(Arc::new(Inode {
            size,
            extents: Some(extents),
            ..inode.clone()
        })))
    }
}
