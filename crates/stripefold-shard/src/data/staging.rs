//! Finds staged data: the inline extents that have keys of their own.
//!
//! A row per window of a file, instead of one per file, keeps the search short in a long extent map.

use std::collections::BTreeMap;

use stripefold_protocol::metadata::FileChange;
use stripefold_protocol::{
    Error, Extent, Inode, InodeId, MAX_EMBEDDED_INLINE_BYTES, MAX_INLINE_LENGTH, Result, encode,
};

use crate::ShardState;
use crate::applier::Applier;
use crate::data::extents::is_inline;
use crate::data::packs::FileRanges;
use crate::namespace::inodes::InodeRecord;
use crate::records::keys::{Prefix, build_key, build_prefix_end, parse_key};
use crate::records::reader::Reader;
use crate::records::store::define_tables;

const WINDOW_LENGTH: u64 = 1 << 20;
/// The other extents of a window wait for the next pack.
const MAX_WINDOW_EXTENT_COUNT: usize = 1024;
/// Short appends need no credit, so a storage outage could add any number of rows (I9). Beyond this
/// count they are only in the store, until packs make room.
pub(crate) const MAX_WINDOW_COUNT: usize = if cfg!(test) { 1 << 10 } else { 1 << 18 };
/// More than one pack releases.
const MAX_LOADED_WINDOW_COUNT: usize = 1024;
/// Keeps the write set of a commit within its limit.
const MAX_SPLIT_BYTES: u64 = 8 << 20;
const FORMAT_1_EMBEDDED_INLINE_BYTES: u64 = 8192;

fn build_overflow_key(inode: InodeId, window: u64) -> Vec<u8> {
    build_key(Prefix::OverflowWindows, &[inode.0, window], &[])
}

define_tables! {
    pub struct Staging {
        /// The file and number of each window that can have staged extents, with the file's directory.
        windows: Table<(InodeId, u64), InodeId> = StagedWindows,
    }
}

impl Staging {
    pub fn get_window_count(&self) -> usize {
        self.windows.len()
    }
}

impl ShardState {
    /// False while the replicas execute the commands of format 1, which must stage nothing.
    fn has_packer(&self) -> bool {
        self.stripe_sequences.has_packers()
    }

    pub(crate) fn get_embedded_inline_limit(&self) -> u64 {
        if self.has_packer() { MAX_EMBEDDED_INLINE_BYTES } else { FORMAT_1_EMBEDDED_INLINE_BYTES }
    }

    /// The directory, file and number of each window.
    pub fn list_staged_windows(&self) -> Vec<(InodeId, InodeId, u64)> {
        let rows = self.staging.windows.iter();
        rows.map(|((inode, window), directory)| (*directory, *inode, *window)).collect()
    }
}

impl Reader<'_> {
    pub fn read_staged_window(&self, inode: InodeId, window: u64) -> Result<FileRanges> {
        let mut file = FileRanges { window: Some(window), ..FileRanges::new(inode, self.index) };
        if let Some(record) = self.find_inode(inode)? {
            file.is_unlinked = record.inode.link_count == 0;
            file.extents = self.list_staged_extents(&record, window, MAX_WINDOW_EXTENT_COUNT)?;
        }
        Ok(file)
    }

    /// A change that splits a staged extent logs the rest of it again. Fails with `Conflict` if that
    /// is too much for one entry, so that the client retries until the extents are packed.
    pub(crate) fn check_split_bytes(
        &self,
        record: &InodeRecord,
        changes: &[FileChange],
    ) -> Result<()> {
        let id = record.inode.id;
        if (2 * changes.len() * MAX_INLINE_LENGTH) as u64 <= MAX_SPLIT_BYTES
            || self.state.staging.windows.range((id, 0)..(id, u64::MAX)).next().is_none()
                && !self
                    .store
                    .has_keys(&build_overflow_key(id, 0), &build_overflow_key(id, u64::MAX))?
        {
            return Ok(());
        }
        let mut lengths = BTreeMap::new();
        for change in changes {
            let boundaries = match *change {
                FileChange::Write { offset, ref data } => [offset, offset + data.get_length()],
                FileChange::PunchHole { offset, length } => [offset, offset.saturating_add(length)],
                FileChange::SetSize { size } => [size, u64::MAX],
                FileChange::Append { .. }
                | FileChange::Extend { .. }
                | FileChange::RemoveCapability
                | FileChange::RequireOwners(_)
                | FileChange::RequireUnchanged { .. } => continue,
            };
            for offset in boundaries {
                self.scan_extents(record, offset, offset.saturating_add(1), |row| {
                    if is_inline(&row.extent.data) && row.extent.offset < offset {
                        lengths.insert(row.extent.offset, row.extent.data.get_length());
                    }
                    false
                })?;
            }
        }
        if lengths.values().sum::<u64>() > MAX_SPLIT_BYTES { Err(Error::Conflict) } else { Ok(()) }
    }

    fn list_staged_extents(
        &self,
        record: &InodeRecord,
        window: u64,
        max_count: usize,
    ) -> Result<Vec<Extent>> {
        let (start, end) = (window * WINDOW_LENGTH, (window + 1) * WINDOW_LENGTH);
        let mut extents = Vec::new();
        if record.inode.extents.is_none() {
            self.scan_extents(record, start, end, |row| {
                extents
                    .extend(row.extent.intersect(start, end).filter(|part| is_inline(&part.data)));
                extents.len() < max_count
            })?;
        }
        Ok(extents)
    }
}

pub(crate) fn stage_extent(applier: &mut Applier, inode: &Inode, extent: &Extent) {
    if !applier.state.has_packer() {
        return;
    }
    for window in extent.offset / WINDOW_LENGTH..extent.get_end().div_ceil(WINDOW_LENGTH) {
        let windows = &mut applier.state.staging.windows;
        match windows.contains_key(&(inode.id, window)) {
            true => {}
            false if windows.len() < MAX_WINDOW_COUNT => {
                windows.insert(applier.store, (inode.id, window), inode.parent)
            }
            false => applier.store.put(build_overflow_key(inode.id, window), encode(&inode.parent)),
        }
    }
}

/// Call it after the release of windows.
pub(crate) fn load_overflow_windows(applier: &mut Applier) -> Result<()> {
    let free_count = MAX_WINDOW_COUNT.saturating_sub(applier.state.staging.windows.len());
    let (prefix, mut rows) = (Prefix::OverflowWindows, Vec::new());
    if free_count > 0 {
        let store = applier.get_reader().store;
        store.scan_records(&[prefix as u8], &build_prefix_end(prefix), |key, directory| {
            let ([inode, window], _) = parse_key(key)?;
            rows.push((InodeId(inode), window, directory));
            Ok(rows.len() < free_count.min(MAX_LOADED_WINDOW_COUNT))
        })?;
    }
    for (inode, window, directory) in rows {
        applier.store.delete(build_overflow_key(inode, window));
        applier.state.staging.windows.insert(applier.store, (inode, window), directory);
    }
    Ok(())
}

/// Removes the window's row unless it still has a staged extent. `record` is `None` for an
/// inode that is purged.
pub(crate) fn release_window(
    applier: &mut Applier,
    inode: InodeId,
    record: Option<&InodeRecord>,
    window: u64,
) -> Result<()> {
    let extents = record.map(|record| applier.get_reader().list_staged_extents(record, window, 1));
    if extents.transpose()?.is_none_or(|extents| extents.is_empty()) {
        applier.state.staging.windows.remove(applier.store, (inode, window));
    }
    Ok(())
}
