//! Inode records, attributes and link counts.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_protocol::history::get_timeline;
use stripefold_protocol::image::is_image_id;
use stripefold_protocol::metadata::{
    AttributeChanges, ExpectedState, FileTimes, LeaseKey, NewInode, WatchKey, XattrCondition,
};
use stripefold_protocol::{
    DirectoryFlag, Entry, Errno, FileKind, Inode, InodeId, MAX_LINK_COUNT, MAX_NAME_LENGTH,
    MAX_XATTR_BYTES, Result, SecurityXattr, Timestamp, encode,
};

use crate::applier::Applier;
use crate::namespace::copies::Copies;
use crate::namespace::leases::{ownership, read_leases, write_leases};
use crate::namespace::splits::PartitionSummary;
use crate::namespace::usage::Account;
use crate::namespace::{cycle_checks, directories, file_uses, hard_links, splits, usage};
use crate::records::extent_generations::ExtentGenerations;
use crate::records::garbage_queues;
use crate::records::keys::{build_inode_key, build_xattrs_key};
use crate::records::reader::Reader;
use crate::records::stored_inode::StoredInode;

#[derive(Clone, Serialize, Deserialize)]
pub struct InodeRecord {
    /// If `inode.extents` is `None`, the extents are separate keys.
    #[serde(with = "StoredInode")]
    pub inode: Inode,
    pub generations: ExtentGenerations,
    /// The log index of the last commit that removed bytes without replacing them.
    pub hole_version: u64,
    /// For a file that has never had a name, the log index of its creation.
    #[serde(default)]
    pub unnamed_index: Option<u64>,
    /// For a split directory, the last report of each partition.
    pub summaries: Vec<PartitionSummary>,
    /// For an inode from an image, what keeps the stripes of other shards in its extents.
    #[serde(default)]
    pub batch: Option<stripefold_protocol::image::InodeBatch>,
    #[serde(default)]
    pub account: Account,
    #[serde(default)]
    pub copies: Option<Copies>,
}

impl InodeRecord {
    pub fn new(inode: Inode) -> Self {
        Self {
            inode,
            generations: ExtentGenerations::default(),
            hole_version: 0,
            unnamed_index: None,
            summaries: Vec::new(),
            batch: None,
            account: Default::default(),
            copies: None,
        }
    }
}

impl Reader<'_> {
    pub(crate) fn find_inode(&self, id: InodeId) -> Result<Option<InodeRecord>> {
        self.store.get_record(&build_inode_key(id))
    }

    pub(crate) fn get_inode(&self, id: InodeId) -> Result<InodeRecord> {
        self.find_materialized_inode(id)?.ok_or(Errno::Stale.into())
    }

    /// For an id from a client, which can have read it from an image.
    pub(crate) fn find_materialized_inode(&self, id: InodeId) -> Result<Option<InodeRecord>> {
        match self.find_inode(id)? {
            None => self.check_inode_absent(id).map(|()| None),
            Some(record) => self.check_extents_stored(&record).map(|()| Some(record)),
        }
    }

    pub fn get_erasure_version(&self, id: InodeId) -> Result<u64> {
        Ok(self.get_inode(id)?.hole_version)
    }

    pub(crate) fn get_linkable_inode(&self, target: Entry) -> Result<InodeRecord> {
        let record = self.find_materialized_inode(target.inode)?;
        let record = record
            .filter(|record| record.inode.link_count > 0 || record.unnamed_index.is_some())
            .ok_or(Errno::NotFound)?;
        if record.inode.kind == FileKind::Directory {
            return Err(Errno::NotPermitted.into());
        }
        if record.inode.kind != target.kind {
            return Err(Errno::InvalidArgument.into());
        }
        if record.inode.link_count >= MAX_LINK_COUNT {
            return Err(Errno::TooManyLinks.into());
        }
        Ok(record)
    }

    pub fn get_xattrs(&self, id: InodeId) -> Result<Vec<(Bytes, Bytes)>> {
        if !self.get_inode(id)?.inode.has_xattrs {
            return Ok(Vec::new());
        }
        Ok(self.store.get_record(&build_xattrs_key(id))?.unwrap_or_default())
    }
}

/// Each timeline skips inode numbers, in case the clock was set back together with the state. The first
/// 64 skip those of 203 days, and later ones those of 19 hours, so that the numbers last.
fn compute_timeline_offset(timeline: u64) -> u64 {
    let early_count = timeline.min(64);
    (early_count << 40) + ((timeline - early_count) << 32)
}

/// Like `/tmp`, the root of a new cluster is writable by every user.
pub(crate) fn create_root(applier: &mut Applier) {
    let root = NewInode::new(FileKind::Directory, 0o1777, 0, 0);
    create_inode(applier, InodeId::ROOT, root);
}

/// Moves on to the numbers that belong to the present time. A state that was restored from a
/// copy then reuses none that a mount can still hold.
pub(crate) fn skip_inode_numbers(applier: &mut Applier) {
    let (number, header) = (compute_present_number(applier), &mut applier.state.header);
    // The root directory, which the first configuration creates, has number 1.
    // A restore removes the configuration of a shard that its backup lacks.
    let can_be_cleared =
        get_timeline(applier.index) > 0 && applier.state.id != InodeId::ROOT.get_shard();
    if header.configuration.shard_count > 0 || can_be_cleared {
        header.last_inode_number = header.last_inode_number.max(number);
    }
}

pub(crate) fn compute_present_number(applier: &Applier) -> u64 {
    /// 2026-01-01, in nanoseconds since 1970.
    const START_TIME: i128 = 1_767_225_600_000_000_000;
    /// Allows a shard a mean of 62,500 numbers per second, and lasts for 35 years.
    const NANOSECONDS_PER_NUMBER: i128 = 16_000;
    /// Leaves half of the numbers if a clock is far ahead.
    const MAX_TIME_OFFSET: i128 = 1 << 46;
    const MAX_SKIPPED_NUMBER: u64 = 3 << 45;
    let time_offset =
        ((applier.time.0 - START_TIME) / NANOSECONDS_PER_NUMBER).clamp(0, MAX_TIME_OFFSET);
    (time_offset as u64 + compute_timeline_offset(get_timeline(applier.index)))
        .min(MAX_SKIPPED_NUMBER)
}

/// How far reservations can run ahead of the time. Half of what a rollback skips.
pub(crate) fn compute_max_number_lead(applier: &Applier) -> u64 {
    let timeline = get_timeline(applier.index);
    (compute_timeline_offset(timeline + 1) - compute_timeline_offset(timeline)) / 2
}

pub(crate) fn allocate_inode_id(applier: &mut Applier) -> InodeId {
    applier.state.header.last_inode_number += 1;
    InodeId::new(applier.state.id, applier.state.header.last_inode_number)
}

pub(crate) fn create_inode(applier: &mut Applier, parent: InodeId, new_inode: NewInode) -> Entry {
    let id = allocate_inode_id(applier);
    insert_inode(applier, new_inode.into_inode(id, parent, applier.index, applier.time))
}

pub(crate) fn insert_inode(applier: &mut Applier, inode: Inode) -> Entry {
    applier.state.header.inode_count += 1;
    let (id, kind) = (inode.id, inode.kind);
    let record = InodeRecord::new(inode);
    applier.store.put_new(build_inode_key(id), encode(&record));
    applier.effects.inodes.push(record.inode);
    if kind == FileKind::Directory {
        directories::create_partition(applier, id);
    }
    Entry { inode: id, kind }
}

/// Stores a change that the inode's own lease does not cover.
pub(crate) fn write_inode(applier: &mut Applier, mut record: InodeRecord) {
    let Inode { id, kind, parent, .. } = record.inode;
    match kind {
        FileKind::Directory => applier.events.watch_keys.push(WatchKey::Contents(id)),
        _ => applier.events.watch_keys.extend([WatchKey::File(id), WatchKey::Contents(parent)]),
    }
    record.inode.version = applier.index;
    store_inode(applier, &mut record);
    applier.effects.inodes.push(record.inode);
}

/// Stores `record` with its version unchanged. Returns its encoded length.
pub(crate) fn store_inode(applier: &mut Applier, record: &mut InodeRecord) -> usize {
    usage::update_account(applier, record);
    let value = encode(record);
    let length = value.len();
    applier.store.put(build_inode_key(record.inode.id), value);
    length
}

/// Returns true if another cache held the inode's lease.
pub(crate) fn revoke_inode_lease(applier: &mut Applier, inode: &Inode) -> bool {
    match inode.get_lease_key() {
        Some(key) => read_leases::revoke_lease(applier, key),
        None => {
            read_leases::await_revocations(applier, LeaseKey::Contents(inode.parent));
            false
        }
    }
}

/// Sets ctime, revokes the inode's lease and stores the record.
pub(crate) fn update_inode(applier: &mut Applier, mut record: InodeRecord) {
    let Timestamp(previous) = record.inode.ctime;
    // A ctime from a jump of the clocks still rises, because mounts order a file's states by it.
    let is_ahead = previous > applier.state.get_time().0;
    record.inode.ctime = if is_ahead { Timestamp(previous + 1) } else { applier.time };
    revoke_inode_lease(applier, &record.inode);
    write_inode(applier, record);
}

/// Keeps the times that the client has chosen and may have shown, unless another client has
/// made a later change meanwhile. Then the inode must still look changed.
pub(crate) fn apply_attributes(
    applier: &Applier,
    inode: &mut Inode,
    changes: AttributeChanges,
    has_data_changes: bool,
) {
    let is_in_order = |change_time| match (has_data_changes, changes.write_time) {
        (true, Some(time)) => time <= change_time && !inode.is_modified_since(time),
        (false, None) => change_time > inode.ctime,
        _ => false,
    };
    let previous_ctime = inode.ctime;
    match changes.change_time {
        Some(time) if time <= applier.time && is_in_order(time) => changes,
        _ => changes.with_time(applier.time, has_data_changes),
    }
    .apply_to(inode);
    // A replay detects the changes of other clients by the ctime alone.
    if inode.ctime <= previous_ctime {
        inode.ctime = applier.time.max(Timestamp(previous_ctime.0 + 1));
    }
    if changes.mtime.is_some() && !inode.partitions.is_empty() {
        inode.mtime_set_time = Some(applier.time);
    }
}

pub(crate) fn create_unlinked_inode(
    applier: &mut Applier,
    directory: InodeId,
    inode: NewInode,
) -> Result<()> {
    inode.validate()?;
    if inode.kind != FileKind::Regular {
        return Err(Errno::InvalidArgument.into());
    }
    let mut partition = applier.get_reader().get_partition(directory)?;
    if partition.is_read_only {
        return Err(Errno::ReadOnly.into());
    }
    if is_image_id(directory) {
        applier.get_reader().find_materialized_inode(directory)?;
    }
    let id = create_inode(applier, directory, inode).inode;
    let mut record = applier.get_reader().get_inode(id)?;
    (record.inode.link_count, record.unnamed_index) = (0, Some(applier.index));
    applier.effects.inodes.clear();
    // No name routes this request, so nothing else tells the client of a split.
    if !partition.shards.is_empty() && directory.get_shard() == applier.state.id {
        applier.effects.inodes.push(applier.get_reader().get_inode(directory)?.inode);
    }
    write_inode(applier, record);
    garbage_queues::enqueue_unlinked_inode(applier, id);
    // A job writes all its outputs before it names one, so they would all be in this shard.
    if partition.shards.is_empty() && !partition.is_lazy && !applier.is_format_1 {
        splits::check_split(applier, directory, &mut partition, true)?;
        directories::write_partition(applier, directory, &partition);
    }
    Ok(())
}

pub(crate) fn add_link(applier: &mut Applier, target: Entry) -> Result<()> {
    let record = applier.get_reader().get_linkable_inode(target)?;
    write_leases::check_no_other_writer(applier, &record.inode)?;
    raise_link_count(applier, record)
}

pub(crate) fn raise_link_count(applier: &mut Applier, mut record: InodeRecord) -> Result<()> {
    if let Some(index) = record.unnamed_index.take() {
        // That item would shorten the retention after a later unlink.
        garbage_queues::dequeue_unlinked_inode(applier, record.inode.id, index)?;
    }
    // The count of a name that is added later marks its directory.
    if record.inode.link_count == 1 {
        for (directory, _) in applier.get_reader().read_name_counts(record.inode.id)? {
            hard_links::mark_hard_links(applier, directory)?;
        }
    }
    record.inode.link_count += 1;
    record.inode.is_relinked = !applier.is_format_1;
    update_inode(applier, record);
    Ok(())
}

pub(crate) fn drop_link(applier: &mut Applier, id: InodeId) -> Result<()> {
    let mut record = applier.get_reader().get_inode(id)?;
    // A marked file without a name tells its users that a pass has removed it.
    if record.inode.is_expiring() && record.inode.link_count <= 1 {
        record.inode.device = 0;
    }
    drop_record_link(applier, record);
    Ok(())
}

/// Like [`drop_link`], but keeps the mark of an expiring file.
pub(crate) fn drop_record_link(applier: &mut Applier, mut record: InodeRecord) {
    let (id, inode) = (record.inode.id, &mut record.inode);
    inode.link_count =
        if inode.kind == FileKind::Directory { 0 } else { inode.link_count.saturating_sub(1) };
    if inode.link_count == 0 {
        garbage_queues::enqueue_unlinked_inode(applier, id);
    }
    update_inode(applier, record);
}

pub(crate) fn check_inode_state(
    applier: &mut Applier,
    id: InodeId,
    expected: ExpectedState,
    access_hash: Option<u64>,
) -> Result<()> {
    let inode = applier.get_reader().get_inode(id)?.inode;
    // The holder of a write lease can have logged a `chmod`.
    write_leases::check_no_other_writer(applier, &inode)?;
    let is_expected = inode.mode == expected.mode
        && access_hash.is_none_or(|hash| hash == inode.compute_access_hash())
        && expected.data_version.is_none_or(|version| version == inode.data_version);
    if is_expected { Ok(()) } else { Err(Errno::WouldBlock.into()) }
}

/// Records a rename. The inode can be gone, because its new name is already visible.
pub(crate) fn touch_inode(
    applier: &mut Applier,
    id: InodeId,
    new_parent: Option<InodeId>,
) -> Result<()> {
    if new_parent.is_some() {
        cycle_checks::unlock_parent(applier, id);
    }
    if let Some(mut record) = applier.get_reader().find_materialized_inode(id)? {
        let mut previous_root = None;
        if let Some(parent) = new_parent {
            previous_root = applier.get_reader().find_tree_root(id)?;
            record.inode.parent = parent;
            file_uses::record_use(applier, id, FileTimes::with_use)?;
            record.inode.set_flag(DirectoryFlag::AutomaticTree, false);
        }
        record.inode.is_relinked = !applier.is_format_1;
        update_inode(applier, record);
        previous_root.map(|root| ownership::recall_moved_leases(applier, id, root)).transpose()?;
    }
    Ok(())
}

pub(crate) fn set_xattr(
    applier: &mut Applier,
    id: InodeId,
    name: Bytes,
    value: Option<Bytes>,
    condition: XattrCondition,
) -> Result<()> {
    if !(1..=MAX_NAME_LENGTH).contains(&name.len()) {
        return Err(Errno::OutOfRange.into());
    }
    let mut record = applier.get_reader().get_inode(id)?;
    write_leases::check_no_other_writer(applier, &record.inode)?;
    if let XattrCondition::OwnedBy(owners) = condition {
        owners.check_inode(&record.inode)?;
    }
    if let Some(xattr) = SecurityXattr::from_name(&name) {
        cycle_checks::check_permissions_unlocked(applier, &record.inode)?;
        let Inode { security, kind, mode, .. } = &mut record.inode;
        // Linux ignores the condition for ACLs.
        if xattr == SecurityXattr::Capability {
            check_xattr_condition(condition, security.has_value(xattr))?;
        }
        security.set_value(xattr, value.as_deref(), *kind, mode)?;
        update_inode(applier, record);
        return Ok(());
    }
    let mut xattrs = applier.get_reader().get_xattrs(id)?;
    let position = xattrs.iter().position(|(existing_name, _)| *existing_name == name);
    check_xattr_condition(condition, position.is_some())?;
    match (position, value) {
        (None, None) => return Err(Errno::NoData.into()),
        (Some(position), Some(value)) => xattrs[position].1 = value,
        (Some(position), None) => drop(xattrs.remove(position)),
        (None, Some(value)) => xattrs.push((name, value)),
    }
    if xattrs.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>() > MAX_XATTR_BYTES
    {
        return Err(Errno::NoSpace.into());
    }
    record.inode.has_xattrs = !xattrs.is_empty();
    if xattrs.is_empty() {
        applier.store.delete(build_xattrs_key(id));
    } else {
        applier.store.put(build_xattrs_key(id), encode(&xattrs));
    }
    update_inode(applier, record);
    Ok(())
}

fn check_xattr_condition(condition: XattrCondition, is_present: bool) -> Result<()> {
    match (condition, is_present) {
        (XattrCondition::MustBeAbsent, true) => Err(Errno::Exists.into()),
        (XattrCondition::MustExist, false) => Err(Errno::NoData.into()),
        _ => Ok(()),
    }
}
