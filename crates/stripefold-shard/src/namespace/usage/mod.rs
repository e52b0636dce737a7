//! Recursive usage: each inode adds its usage to every directory that has a name for it.
//!
//! Only this module reads or writes accounts. A change is queued in the log entry that causes it,
//! and reaches the ancestors later. See docs/design/trees.md.

pub(crate) mod backfill;
pub(crate) mod propagation;
pub(crate) mod queries;
pub(crate) mod retention;
pub(crate) mod snapshot_charges;
pub(crate) mod snapshot_extents;

#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};
use stripefold_protocol::usage::{TreeUsage, Usage};
use stripefold_protocol::{Errno, FileKind, InodeId, Result, ShardId, encode};

use self::propagation::UsageBatch;
use self::snapshot_charges::SnapshotCharge;
use crate::applier::Applier;
use crate::namespace::inodes::InodeRecord;
use crate::namespace::leases::write_leases;
use crate::namespace::{hard_links, inodes};
use crate::records::keys::{Prefix, build_key, parse_key};
use crate::records::reader::Reader;
use crate::records::store::define_tables;

/// The part of an inode record that belongs to this module.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Account {
    /// For a directory, the sum over its entries.
    contents: TreeUsage,
    /// What each name has added to its directory.
    reported: TreeUsage,
    directory: InodeId,
    /// The names in `directory`. Negative if the removal of a name has overtaken its creation.
    name_count: i64,
    /// The number of further directories with a name count, each of which has a key.
    other_directory_count: u32,
}

impl Account {
    pub fn new(contents: TreeUsage) -> Self {
        Self { contents, ..Self::default() }
    }

    pub(crate) fn get_contents(&self) -> TreeUsage {
        self.contents
    }

    /// For a repair: `count` names in a further `directory` have each added `reported` to it. Returns
    /// true if `count` needs a key.
    pub(crate) fn add_directory(
        &mut self,
        directory: InodeId,
        count: i64,
        reported: TreeUsage,
    ) -> bool {
        let is_other_directory = self.name_count > 0;
        match is_other_directory {
            true => self.other_directory_count += 1,
            false => *self = Self { reported, directory, name_count: count, ..*self },
        }
        is_other_directory
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ChangeKind {
    Contents,
    /// The change's inode count is that of the inode's names in this directory.
    Names(InodeId),
    /// A file with names in several directories has to report its size.
    Size,
    /// The fields of [`stripefold_protocol::usage::QuotaUsage`]. Each ancestor gets its own change.
    RetainedBytes,
    HeldBytes,
}

define_tables! {
    pub struct UsageTables {
        changes: Table<(InodeId, ChangeKind), TreeUsage> = UsageChanges,
        /// The changes that each other shard has to confirm.
        outbox: Table<ShardId, UsageBatch> = UsageOutbox,
        /// The index of the last batch from each other shard.
        received_indexes: Table<ShardId, u64> = UsageReceivedIndexes,
        /// One row: the directory and name hash from which entries of format 1 are not counted yet.
        backfill_position: Table<(), [u64; 2]> = UsageBackfillPosition,
        /// In the root directory's shard, by the number of the snapshot.
        snapshot_charges: Table<u64, SnapshotCharge> = SnapshotCharges,
    }
}

impl UsageTables {
    fn get_queued_contents(&self, directory: InodeId) -> TreeUsage {
        self.changes.get(&(directory, ChangeKind::Contents)).copied().unwrap_or_default()
    }
}

impl InodeRecord {
    pub(crate) fn get_usage(&self) -> TreeUsage {
        TreeUsage::from_inode(&self.inode) + self.account.contents
    }
}

pub(crate) fn build_name_count_key(inode: InodeId, directory: InodeId) -> Vec<u8> {
    build_key(Prefix::NameCount, &[inode.0, directory.0], &[])
}

impl Reader<'_> {
    fn list_other_directories(
        &self,
        record: &InodeRecord,
        max_count: usize,
    ) -> Result<Vec<(InodeId, i64)>> {
        let (id, mut counts) = (record.inode.id, Vec::new());
        if record.account.other_directory_count > 0 {
            let [start, end] = [0, u64::MAX].map(|bound| build_name_count_key(id, InodeId(bound)));
            self.store.scan_records(&start, &end, |key, count| {
                let ([_, directory], _) = parse_key(key)?;
                counts.push((InodeId(directory), count));
                Ok(counts.len() < max_count)
            })?;
        }
        Ok(counts)
    }
}

pub(crate) fn queue_change(applier: &mut Applier, key: (InodeId, ChangeKind), change: TreeUsage) {
    if change == TreeUsage::ZERO {
        return;
    }
    let changes = &mut applier.state.usage.changes;
    match changes.get(&key).map_or(change, |queued| *queued + change) {
        TreeUsage::ZERO => drop(changes.remove(applier.store, key)),
        sum => changes.insert(applier.store, key, sum),
    }
}

/// Changes the usage of `directory`, which can be in any shard.
pub(crate) fn add_contents(applier: &mut Applier, directory: InodeId, change: TreeUsage) {
    queue_change(applier, (directory, ChangeKind::Contents), change);
}

pub(crate) fn get_queued_contents(applier: &Applier, directory: InodeId) -> TreeUsage {
    applier.state.usage.get_queued_contents(directory)
}

/// Call it before `record` is stored. Reports a change of its size, permissions or parent.
pub(crate) fn update_account(applier: &mut Applier, record: &mut InodeRecord) {
    let usage = record.get_usage();
    let (inode, account) = (&record.inode, &mut record.account);
    if account.other_directory_count > 0 {
        if usage != account.reported {
            queue_change(applier, (inode.id, ChangeKind::Size), TreeUsage::from_inode_count(1));
        }
    } else if account.name_count > 0 {
        let mut name_count = account.name_count;
        if inode.kind == FileKind::Directory {
            name_count = 1;
            if account.directory != inode.parent {
                let reported = std::mem::take(&mut account.reported);
                add_contents(applier, account.directory, reported * -1);
                account.directory = inode.parent;
            }
        }
        add_contents(applier, account.directory, (usage - account.reported) * name_count);
        account.reported = usage;
    }
}

pub(crate) fn report_size(
    applier: &mut Applier,
    record: &mut InodeRecord,
    usage: TreeUsage,
) -> Result<()> {
    for (directory, count) in applier.get_reader().list_name_counts(record, usize::MAX)? {
        add_contents(applier, directory, (usage - record.account.reported) * count);
    }
    record.account.reported = usage;
    Ok(())
}

/// Call it when `record` is deleted. The removal of its last name can still be queued.
pub(crate) fn close_account(applier: &mut Applier, record: &mut InodeRecord) -> Result<()> {
    report_size(applier, record, TreeUsage::ZERO)?;
    for (directory, _) in applier.get_reader().list_other_directories(record, usize::MAX)? {
        applier.store.delete(build_name_count_key(record.inode.id, directory));
    }
    Ok(())
}

/// Call it with a `change` of 1 or -1 when the entry with `key` starts or ceases to name `inode`.
/// It stores the inode's record, so a copy that the caller has read before is outdated.
pub(crate) fn count_entry(
    applier: &mut Applier,
    key: &[u8],
    inode: InodeId,
    change: i64,
) -> Result<()> {
    let (position @ [directory, _], _) = parse_key(key)?;
    if !applier.state.usage.is_counted(position) {
        return Ok(());
    }
    count_name(applier, InodeId(directory), inode, change)
}

pub(crate) fn count_name(
    applier: &mut Applier,
    directory: InodeId,
    inode: InodeId,
    change: i64,
) -> Result<()> {
    if inode.get_shard() != applier.state.id {
        queue_names(applier, inode, directory, change);
    } else if let Some(mut record) = applier.get_reader().find_inode(inode)? {
        add_names(applier, &mut record, directory, change)?;
        inodes::store_inode(applier, &mut record);
    }
    Ok(())
}

pub(crate) fn queue_names(applier: &mut Applier, inode: InodeId, directory: InodeId, change: i64) {
    let key = (inode, ChangeKind::Names(directory));
    queue_change(applier, key, TreeUsage::from_inode_count(change));
}

pub(crate) fn add_names(
    applier: &mut Applier,
    record: &mut InodeRecord,
    directory: InodeId,
    change: i64,
) -> Result<()> {
    // Format 1 has not recorded its renames and links.
    record.inode.is_relinked |= directory != record.inode.parent;
    let (inode, account) = (&record.inode, &mut record.account);
    if inode.kind == FileKind::Directory {
        // It counts once, in its parent. Unlike the delayed names, parents never form a cycle.
        if account.name_count <= 0 {
            account.reported = TreeUsage::ZERO;
        } else if account.name_count + change <= 0 {
            add_contents(applier, account.directory, account.reported * -1);
        }
        account.name_count += change;
        return Ok(());
    }
    if inode.link_count > 1 && change > 0 {
        hard_links::mark_hard_links(applier, directory)?;
    }
    let build_key = || build_name_count_key(inode.id, directory);
    let stored_count = match account.other_directory_count {
        0 => None,
        _ => applier.get_reader().store.get_record::<i64>(&build_key())?,
    };
    if stored_count.is_none() && account.name_count == 0 {
        account.directory = directory;
    }
    let count = if account.directory == directory {
        account.name_count += change;
        account.name_count
    } else {
        let count = stored_count.unwrap_or(0) + change;
        match (stored_count, count) {
            (None, _) => applier.store.put_new(build_key(), encode(&count)),
            (Some(_), 0) => applier.store.delete(build_key()),
            (Some(_), _) => applier.store.put(build_key(), encode(&count)),
        }
        account.other_directory_count += u32::from(stored_count.is_none());
        account.other_directory_count -= u32::from(count == 0);
        count
    };
    add_contents(applier, directory, account.reported * (count.max(0) - (count - change).max(0)));
    Ok(())
}

pub(crate) fn set_quota(applier: &mut Applier, directory: InodeId, limit: Usage) -> Result<()> {
    let mut record = applier.get_reader().get_inode(directory)?;
    if record.inode.kind != FileKind::Directory {
        return Err(Errno::NotDirectory.into());
    }
    write_leases::check_no_other_writer(applier, &record.inode)?;
    record.inode.quota = (limit != Usage::UNLIMITED).then(|| Box::new(limit));
    inodes::update_inode(applier, record);
    Ok(())
}
