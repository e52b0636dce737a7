//! Counts the entries of format 1 while the shard is in use. Changes of an entry are ignored until
//! the scan has passed it.

use stripefold_protocol::{Entry, InodeId, Name, Result};

use crate::applier::Applier;
use crate::namespace::directories::EntryRecord;
use crate::namespace::usage;
use crate::namespace::usage::UsageTables;
use crate::records::keys::{Prefix, build_key, build_prefix_end, parse_key};

pub(crate) const END_POSITION: [u64; 2] = [u64::MAX; 2];
const PAGE_LENGTH: usize = 1024;
/// The scan pauses while this many changes are queued.
const MAX_QUEUED_CHANGE_COUNT: usize = 16_384;

impl UsageTables {
    fn get_backfill_position(&self) -> [u64; 2] {
        self.backfill_position.get(&()).copied().unwrap_or_default()
    }

    /// `position` is the directory and the name hash of an entry.
    pub(super) fn is_counted(&self, position: [u64; 2]) -> bool {
        position < self.get_backfill_position()
    }

    pub fn is_backfill_complete(&self) -> bool {
        self.get_backfill_position() == END_POSITION
    }

    pub fn can_advance_backfill(&self) -> bool {
        !self.is_backfill_complete() && self.count_changes() < MAX_QUEUED_CHANGE_COUNT
    }
}

pub(crate) fn advance_backfill(applier: &mut Applier) -> Result<()> {
    // Replicas replay different parts of a log of format 1, and have to reach the same state.
    if applier.is_format_1 || !applier.state.usage.can_advance_backfill() {
        return Ok(());
    }
    let mut position = applier.state.usage.get_backfill_position();
    let (start, end) = (build_key(Prefix::Entry, &position, &[]), build_prefix_end(Prefix::Entry));
    let (mut names, mut next_position) = (Vec::new(), END_POSITION);
    applier.get_reader().store.scan_records(&start, &end, |key, record: EntryRecord| {
        let previous_position = std::mem::replace(&mut position, parse_key(key)?.0);
        if names.len() >= PAGE_LENGTH && position != previous_position {
            next_position = position;
            return Ok(false);
        }
        names.extend(record.entry.map(|entry| (entry.inode, InodeId(position[0]))));
        Ok(true)
    })?;
    for (inode, directory) in names {
        usage::queue_names(applier, inode, directory, 1);
    }
    applier.state.usage.backfill_position.insert(applier.store, (), next_position);
    Ok(())
}

/// Call it when a split adds `entries` to this shard (`sign` 1) or takes them away (-1). They
/// travel as counted if `is_counted`, so nothing changes unless a backfill is running.
pub(crate) fn count_moved_entries(
    applier: &mut Applier,
    directory: InodeId,
    entries: &[(Name, Entry)],
    is_counted: bool,
    sign: i64,
) {
    for (name, entry) in entries {
        let position = [directory.0, name.compute_hash(directory)];
        let change = i64::from(applier.state.usage.is_counted(position)) - i64::from(is_counted);
        usage::queue_names(applier, entry.inode, directory, sign * change);
    }
}
