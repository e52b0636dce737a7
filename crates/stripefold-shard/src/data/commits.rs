//! Commits: the only way in which file data becomes visible (I3).

use std::ops::Range;

use stripefold_protocol::metadata::{
    AttributeChanges, FileChange, LeaseKey, MAX_BATCH_LENGTH, MAX_COMMIT_INLINE_BYTES,
};
use stripefold_protocol::{
    Errno, Error, Extent, ExtentData, FileKind, Inode, InodeId, MAX_FILE_SIZE, MAX_INLINE_LENGTH,
    Result, SecurityXattr, SessionId,
};

use crate::applier::Applier;
use crate::data::extent_generations::MAX_DELETED_EXTENT_COUNT;
use crate::data::extents::{VersionedExtent, count_inline_bytes};
use crate::data::stripes::ReferenceChanges;
use crate::data::{changed_ranges, extent_generations, extents, stripes};
use crate::namespace::inodes::InodeRecord;
use crate::namespace::leases::{read_leases, write_leases};
use crate::namespace::{copies, inodes};
use crate::records::garbage_queues::GarbageQueue;
use crate::records::store::define_tables;
use crate::sessions::replay_baselines;

define_tables! {
    pub struct VolatileInodes {
        /// Files that no lease covers, with the index of their last commit.
        commit_indexes: Table<InodeId, u64> = VolatileInodes,
    }
}

impl VolatileInodes {
    /// Each with the log index of its last commit.
    pub fn list_inodes(&self) -> impl Iterator<Item = (InodeId, u64)> {
        self.commit_indexes.iter().map(|(inode, index)| (*inode, *index))
    }
}

pub(crate) fn commit_file(
    applier: &mut Applier,
    session: SessionId,
    record: InodeRecord,
    changes: Vec<FileChange>,
    attributes: AttributeChanges,
) -> Result<()> {
    let references = match changes.is_empty() {
        true => ReferenceChanges::default(),
        false => validate_changes(applier, session, &record.inode, &changes)?,
    };
    check_unchanged_ranges(applier, &record, &changes)?;
    apply_commit(applier, record, changes, references, attributes)
}

/// Extents are coarser than commits, so for a write-back the recent commits decide where an extent is too new.
fn check_unchanged_ranges(
    applier: &Applier,
    record: &InodeRecord,
    changes: &[FileChange],
) -> Result<()> {
    let (mut conditions, mut min_version, mut start, mut end) = (Vec::new(), u64::MAX, u64::MAX, 0);
    for change in changes {
        let FileChange::RequireUnchanged { offset, length, data_version, can_merge } = *change
        else {
            continue;
        };
        let range = offset..offset.saturating_add(length);
        if record.inode.data_version > data_version
            && !is_range_unchanged(applier, record, range.clone(), data_version)?
        {
            if !can_merge {
                return Err(Errno::Io.into());
            }
            (min_version, start, end) =
                (min_version.min(data_version), start.min(range.start), end.max(range.end));
            conditions.push((range, data_version));
        }
    }
    if conditions.is_empty() {
        return Ok(());
    }
    let changed = applier.get_reader().list_ranges_since(record, min_version, start..end, None)?;
    for (range, data_version) in conditions {
        if changed.iter().any(|change| change.has_changed(data_version, &range)) {
            return Err(Errno::WouldBlock.into());
        }
    }
    Ok(())
}

fn is_range_unchanged(
    applier: &Applier,
    record: &InodeRecord,
    range: Range<u64>,
    data_version: u64,
) -> Result<bool> {
    let mut is_unchanged = record.hole_version <= data_version;
    applier.get_reader().scan_extents(record, range.start, range.end, |row| {
        is_unchanged &= row.version <= data_version;
        is_unchanged
    })?;
    Ok(is_unchanged)
}

pub(crate) fn apply_commit(
    applier: &mut Applier,
    mut record: InodeRecord,
    changes: Vec<FileChange>,
    references: ReferenceChanges,
    attributes: AttributeChanges,
) -> Result<()> {
    if record.inode.kind == FileKind::Directory
        && attributes.mtime.and(attributes.change_time).is_some()
    {
        // An earlier create that arrives later would replace the mtime.
        write_leases::check_no_write_lease(applier, record.inode.id, Some(applier.cache))?;
    }
    applier.effects.previous_data_version = record.inode.data_version;
    let is_removal = |change: &FileChange| *change == FileChange::RemoveCapability;
    let has_data_changes = !changes.iter().all(is_removal);
    if changes.iter().any(|change| is_removal(change) || get_change_data(change).is_some()) {
        record.inode.security.remove_value(SecurityXattr::Capability);
    }
    if has_data_changes {
        applier.get_reader().check_split_bytes(&record, &changes)?;
        changed_ranges::record_changed_ranges(applier, &record.inode, &changes);
        apply_changes(applier, &mut record, changes, references, applier.index)?;
        record.inode.data_version = applier.index;
        revoke_data_lease(applier, record.inode.id);
        if record.inode.size == 0 {
            copies::end_copies(applier, &mut record);
        }
    }
    let inode = &mut record.inode;
    inodes::apply_attributes(applier, inode, attributes, has_data_changes);
    let has_revoked = inodes::revoke_inode_lease(applier, inode);
    // A file that others watch while it is written leaves its directory's lease, so that its
    // next commits revoke nothing. The writer's own lease then no longer covers it either.
    if has_data_changes && (has_revoked || inode.is_volatile) {
        if !inode.is_volatile {
            read_leases::revoke_holders(applier, LeaseKey::Contents(inode.parent), None);
        }
        inode.is_volatile = true;
        applier.state.volatile_inodes.commit_indexes.insert(applier.store, inode.id, applier.index);
    }
    inodes::write_inode(applier, record);
    Ok(())
}

/// Its holder reads the inode after the grant, so a change without a holder needs no record.
fn revoke_data_lease(applier: &mut Applier, file: InodeId) {
    let key = LeaseKey::Contents(file);
    if applier.state.leases.is_in_use(key) {
        read_leases::revoke_lease(applier, key);
    }
}

/// Returns each file to its directory's lease, unless it had a commit after the paired index.
pub(crate) fn clear_volatile(applier: &mut Applier, inodes: Vec<(InodeId, u64)>) -> Result<()> {
    for (id, commit_index) in inodes {
        if applier.state.volatile_inodes.commit_indexes.get(&id) != Some(&commit_index)
            || applier.is_entry_full()
        {
            continue;
        }
        applier.state.volatile_inodes.commit_indexes.remove(applier.store, id);
        if let Some(mut record) = applier.get_reader().find_inode(id)? {
            record.inode.is_volatile = false;
            replay_baselines::preserve_baseline(applier, &record.inode)?;
            inodes::write_inode(applier, record);
        }
    }
    Ok(())
}

pub(crate) fn compact_extents(
    applier: &mut Applier,
    session: SessionId,
    id: InodeId,
    data_version: u64,
    changes: Vec<FileChange>,
) -> Result<()> {
    let mut record = applier.get_reader().get_inode(id)?;
    let references = validate_changes(applier, session, &record.inode, &changes)?;
    let mut is_unchanged = record.hole_version <= data_version;
    for change in &changes {
        let FileChange::Write { offset, data } = change else {
            return Err(Error::Invalid(format!(
                "the compaction of inode {id} contains {change:?}, which is not a write"
            )));
        };
        let end = offset + data.get_length();
        is_unchanged &= end <= record.inode.size;
        is_unchanged &= is_range_unchanged(applier, &record, *offset..end, data_version)?;
    }
    if !is_unchanged {
        return Err(Error::Conflict);
    }
    applier.effects.previous_data_version = record.inode.data_version;
    apply_changes(applier, &mut record, changes, references, data_version)?;
    inodes::revoke_inode_lease(applier, &record.inode);
    replay_baselines::preserve_baseline(applier, &record.inode)?;
    inodes::write_inode(applier, record);
    Ok(())
}

/// Returns the new stripes, still without references.
pub(crate) fn validate_changes(
    applier: &Applier,
    session: SessionId,
    inode: &Inode,
    changes: &[FileChange],
) -> Result<ReferenceChanges> {
    match inode.kind {
        FileKind::Regular => {}
        FileKind::Directory => return Err(Errno::IsDirectory.into()),
        _ => return Err(Errno::InvalidArgument.into()),
    }
    let inline_bytes = count_inline_bytes(changes.iter().filter_map(get_change_data));
    if changes.len() > MAX_BATCH_LENGTH || inline_bytes > MAX_COMMIT_INLINE_BYTES {
        return Err(Error::Invalid(format!(
            "commit with {} changes and {inline_bytes} inline bytes is too large",
            changes.len()
        )));
    }
    let mut references = ReferenceChanges::default();
    let mut size = inode.size;
    for change in changes {
        size = compute_new_size(size, change);
        if size > MAX_FILE_SIZE {
            return Err(Errno::FileTooLarge.into());
        }
        if let Some(data) = get_change_data(change) {
            validate_data(applier, session, data, &mut references)?;
        }
    }
    Ok(references)
}

pub(crate) fn validate_data(
    applier: &Applier,
    session: SessionId,
    data: &ExtentData,
    references: &mut ReferenceChanges,
) -> Result<()> {
    let (stripe, offset, length) = match *data {
        ExtentData::Inline(ref bytes) if (1..=MAX_INLINE_LENGTH).contains(&bytes.len()) => {
            return Ok(());
        }
        ExtentData::Inline(ref bytes) => {
            return Err(Error::Invalid(format!("inline extent has length {}", bytes.len())));
        }
        ExtentData::Stripe { stripe, offset, length } => (stripe, offset, length),
    };
    stripe.validate()?;
    let id = stripe.id;
    let problem = if length == 0 || offset.checked_add(length).is_none_or(|end| end > stripe.length)
    {
        "does not contain the extent's range"
    } else if (id.shard, id.session) != (applier.state.id, session) {
        "belongs to another session"
    } else if id.sequence < applier.state.get_session(session)?.stripe_watermark {
        "is below the session's watermark"
    } else if !references.declare_stripe(stripe) {
        "has two geometries"
    } else if applier.state.stripe_sequences.is_committed(session, id.sequence) {
        "is already committed"
    } else {
        return Ok(());
    };
    Err(Error::Invalid(format!("stripe {id} {problem}")))
}

pub(crate) fn apply_changes(
    applier: &mut Applier,
    record: &mut InodeRecord,
    changes: Vec<FileChange>,
    mut references: ReferenceChanges,
    version: u64,
) -> Result<()> {
    extent_generations::hide_overwritten_extents(applier, record, &changes, &mut references)?;
    for change in changes {
        let size = record.inode.size;
        let new_size = compute_new_size(size, &change);
        let (offset, end, data) = match change {
            FileChange::Write { offset, data } => (offset, offset + data.get_length(), Some(data)),
            FileChange::Append { data } => {
                applier.effects.append_offsets.push(size);
                (size, new_size, Some(data))
            }
            FileChange::SetSize { size } => (size, u64::MAX, None),
            FileChange::Extend { .. } => (u64::MAX, u64::MAX, None),
            FileChange::RemoveCapability
            | FileChange::RequireUnchanged { .. }
            | FileChange::RequireOwners(_) => continue,
            FileChange::PunchHole { offset, length } => {
                (offset, offset.saturating_add(length), None)
            }
        };
        if data.is_none() {
            extent_generations::hide_extents(
                applier,
                record,
                offset..end,
                MAX_DELETED_EXTENT_COUNT,
                &mut references,
            )?;
        }
        extents::remove_range(applier, record, offset, end, &mut references)?;
        if let Some(data) = data {
            let row = VersionedExtent { extent: Extent { offset, data }, version };
            extents::insert_extent(applier, record, row, &mut references);
        } else if offset < size {
            record.hole_version = applier.index;
        }
        record.inode.size = new_size;
    }
    stripes::apply_references(applier, references, GarbageQueue::RetainedStripes)
}

fn get_change_data(change: &FileChange) -> Option<&ExtentData> {
    match change {
        FileChange::Write { data, .. } | FileChange::Append { data } => Some(data),
        _ => None,
    }
}

pub(crate) fn compute_new_size(size: u64, change: &FileChange) -> u64 {
    match change {
        FileChange::Write { offset, data } => size.max(offset.saturating_add(data.get_length())),
        FileChange::Append { data } => size.saturating_add(data.get_length()),
        FileChange::SetSize { size } => *size,
        FileChange::Extend { size: min_size } => size.max(*min_size),
        FileChange::PunchHole { .. }
        | FileChange::RemoveCapability
        | FileChange::RequireUnchanged { .. }
        | FileChange::RequireOwners(_) => size,
    }
}
