//! The registry of snapshots and schedules, and the directory that shows the snapshots. Both are in
//! the root directory's shard, so one entry changes them together.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefold_protocol::image::{AttachOptions, ImageTree};
use stripefold_protocol::metadata::{
    SchedulePolicy, Snapshot, SnapshotChange, SnapshotKey, SnapshotQuery, SnapshotSchedule,
};
use stripefold_protocol::timing::is_beyond_clock_skew;
use stripefold_protocol::{
    Errno, Error, InodeId, Name, Result, ShardId, Timestamp, UserCredentials, encode,
};

use crate::ShardState;
use crate::applier::Applier;
use crate::namespace::directories::PartitionStatus;
use crate::namespace::leases::write_leases;
use crate::namespace::usage::snapshot_charges;
use crate::namespace::{directories, inodes, placement};
use crate::records::keys::{Prefix, build_encoded_key};
use crate::records::reader::Reader;
use crate::records::store::define_tables;
use crate::trees::attachments;
use crate::trees::attachments::NewAttachment;
use crate::workflows::image_changes::ImageStep;
use crate::workflows::steps::Step;
use crate::workflows::transactions::{Execution, WorkflowResult};
use crate::workflows::{Workflow, image_changes};

/// Of snapshots, and of schedules.
const MAX_ROW_COUNT: usize = 16_384;
/// Does not apply to root.
const MAX_USER_ROW_COUNT: usize = 1024;
const MAX_ROW_LENGTH: usize = 8 << 10;
const MAX_PAGE_ROW_COUNT: usize = 256;
const MAX_KEEP_COUNT: u32 = 1000;
/// The resolution of the time in a scheduled snapshot's name.
const MIN_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
pub enum SnapshotWorkflow {
    /// The name is locked and the image is pinned.
    Attach {
        name: Name,
        attachment: Box<NewAttachment>,
        home_shard: ShardId,
    },
    Detach {
        directory: InodeId,
        name: Name,
        root: InodeId,
    },
}

define_tables! {
    /// Empty except in the shard of the root directory.
    pub struct Snapshots {
        /// By the log index of their creation.
        records: Table<u64, Snapshot> = Snapshots,
        schedules: Table<u64, SnapshotSchedule> = SnapshotSchedules,
    }
}

impl Snapshots {
    pub fn get_records(&self) -> &BTreeMap<u64, Snapshot> {
        &self.records
    }

    pub fn get_schedules(&self) -> &BTreeMap<u64, SnapshotSchedule> {
        &self.schedules
    }
}

impl Execution<'_, '_> {
    pub(crate) fn run_snapshot_workflow(&mut self, workflow: SnapshotWorkflow) -> WorkflowResult {
        let (shard, step) = match workflow {
            SnapshotWorkflow::Attach { name, attachment, home_shard } => {
                let directory = attachment.parent;
                let step = Step::Image(ImageStep::Attach(attachment));
                let entry = self.run_step(home_shard, step)?.to_entry();
                (self.get_local_shard(), Step::ResolveEntry { directory, name, entry })
            }
            SnapshotWorkflow::Detach { directory, name, root } => {
                let step = Step::ResolveEntry { directory, name, entry: None };
                self.run_step(self.get_local_shard(), step)?;
                (root.get_shard(), Step::DetachTree { root, directories: vec![root] })
            }
        };
        self.run_step(shard, step).map(drop)
    }
}

pub fn list_page<V: Clone>(rows: &BTreeMap<u64, V>, after: Option<u64>) -> Vec<(u64, V)> {
    let rows = rows.range(after.map_or(0, |number| number.saturating_add(1))..);
    rows.take(MAX_PAGE_ROW_COUNT).map(|(number, row)| (*number, row.clone())).collect()
}

impl ShardState {
    /// The schedules without a snapshot in their interval that contains `now`.
    pub fn list_due_schedules(&self, now: Timestamp) -> Vec<u64> {
        let latest_times: FxHashMap<_, _> = (self.snapshots.records.values())
            .filter_map(|row| {
                Some(((&row.key.source, row.schedule.as_ref()?, row.creator_uid), row.time))
            })
            .collect();
        self.snapshots.schedules.find_keys(|_, SnapshotSchedule { key, policy, creator }| {
            let get_period = |time: &Timestamp| time.0 / policy.interval.as_nanos() as i128;
            let latest_time = latest_times.get(&(&key.source, &key.name, creator.uid));
            latest_time.filter(|time| !is_beyond_clock_skew(**time, now)).map(get_period)
                < Some(get_period(&now))
        })
    }
}

impl Reader<'_> {
    /// `None` for a snapshot from before version 3.
    pub fn find_path_ids(&self, number: u64) -> Result<Option<Vec<InodeId>>> {
        self.store.get_record(&build_encoded_key(Prefix::SnapshotPathIds, number))
    }

    pub fn find_snapshot(&self, query: &SnapshotQuery) -> Result<Option<Snapshot>> {
        let SnapshotQuery { root, key: SnapshotKey { source, name }, owner_uid, user } = query;
        for (&number, row) in self.state.snapshots.records.iter().rev() {
            if (row.key.name == *name || row.key.find_series() == Some(name.as_bytes()))
                && [0, user.uid, *owner_uid].contains(&row.creator_uid)
                && let Some(root_path) = row.key.source.strip_suffix(&source[..])
                && match root_path.len() {
                    0 => *root == InodeId::ROOT,
                    depth => self.find_path_ids(number)?.unwrap_or_default().get(depth) == Some(root),
                }
                // The row precedes the entry.
                && self.read_name(row.directory, row.get_entry_name()?)?.record.entry.is_some()
            {
                return Ok(Some(row.clone()));
            }
        }
        Ok(None)
    }
}

/// `uids` are those of the existing rows of a `kind`.
fn check_room(
    kind: &str,
    uids: impl ExactSizeIterator<Item = u32>,
    uid: u32,
    row: &impl Serialize,
) -> Result<()> {
    let problem = if uids.len() >= MAX_ROW_COUNT {
        format!("the file system has the limit of {MAX_ROW_COUNT} {kind}s")
    } else if uid != 0 && uids.filter(|other| *other == uid).count() >= MAX_USER_ROW_COUNT {
        format!("uid {uid} has the limit of {MAX_USER_ROW_COUNT} {kind}s")
    } else if encode(row).len() > MAX_ROW_LENGTH {
        format!("the path and permissions of the {kind} exceed {MAX_ROW_LENGTH} bytes")
    } else {
        return Ok(());
    };
    Err(Error::Invalid(problem))
}

pub(crate) fn change_snapshots(
    applier: &mut Applier,
    change: SnapshotChange,
) -> Result<Option<Workflow>> {
    let workflow = match change {
        SnapshotChange::Create(snapshot, tree) => {
            Some(create_snapshot(applier, snapshot, *tree, None)?)
        }
        SnapshotChange::CreateWithPathIds(snapshot, tree, path_ids) => {
            Some(create_with_path_ids(applier, (snapshot, *tree), path_ids, None)?)
        }
        SnapshotChange::CreateWithOwner(snapshot, tree, path_ids, owner_uid) => {
            Some(create_with_path_ids(applier, (snapshot, *tree), path_ids, Some(owner_uid))?)
        }
        SnapshotChange::Delete(key, user) => delete_snapshot(applier, &key, &user)?,
        SnapshotChange::SetSchedule(key, user, policy) => {
            set_schedule(applier, key, user, policy, None).map(|()| None)?
        }
        SnapshotChange::SetScheduleWithOwner(key, user, policy, owner_uid) => {
            set_schedule(applier, key, user, Some(policy), Some(owner_uid)).map(|()| None)?
        }
    };
    Ok(workflow.map(Workflow::Snapshot))
}

/// True if a row of `creator_uid` keeps `uid` from using its key. Any reader of a source can create one, so
/// only those count that [`Reader::find_snapshot`] would select. Without `owner_uid` all do.
fn is_key_taken(creator_uid: u32, uid: u32, owner_uid: Option<u32>) -> bool {
    owner_uid.is_none_or(|owner_uid| [0, uid, owner_uid].contains(&creator_uid))
}

/// The number of the only row that `user` may change. Each of `rows` is a number and a creator's uid.
fn select_row(rows: &[(u64, u32)], user: &UserCredentials) -> Result<Option<u64>> {
    match Vec::from_iter(rows.iter().filter(|(_, uid)| user.is_owner(*uid)))[..] {
        [] if rows.is_empty() => Ok(None),
        [] => Err(Errno::NotPermitted.into()),
        [(number, _)] => Ok(Some(*number)),
        _ => Err(Error::Invalid(
            "several users have used that name; run the command as the creator, or pass a snapshot's path".into(),
        )),
    }
}

fn create_with_path_ids(
    applier: &mut Applier,
    (snapshot, tree): (Snapshot, ImageTree),
    mut path_ids: Vec<InodeId>,
    owner_uid: Option<u32>,
) -> Result<SnapshotWorkflow> {
    path_ids.truncate(snapshot.key.source.len() + 1);
    let workflow = create_snapshot(applier, snapshot, tree, owner_uid)?;
    let key = build_encoded_key(Prefix::SnapshotPathIds, applier.index);
    applier.store.put_new(key, encode(&path_ids));
    Ok(workflow)
}

fn create_snapshot(
    applier: &mut Applier,
    snapshot: Snapshot,
    tree: ImageTree,
    owner_uid: Option<u32>,
) -> Result<SnapshotWorkflow> {
    snapshot.key.validate()?;
    let (directory, name) = (snapshot.directory, snapshot.get_entry_name()?);
    let snapshots = applier.state.snapshots.records.values();
    if snapshots.clone().any(|other| {
        other.key == snapshot.key
            && is_key_taken(other.creator_uid, snapshot.creator_uid, owner_uid)
    }) {
        return Err(Errno::Exists.into());
    }
    check_room("snapshot", snapshots.map(|row| row.creator_uid), snapshot.creator_uid, &snapshot)?;
    let options = AttachOptions::SNAPSHOT;
    let attachment = attachments::prepare_attachment(applier, directory, tree, options)?;
    claim_snapshot_directory(applier, directory)?;
    let state = applier.get_reader().read_name(directory, name.clone())?;
    if state.record.is_locked || state.record.entry.is_some() {
        return Err(Errno::Exists.into());
    }
    let (image, home_shard) =
        (attachment.tree.image, placement::choose_home_shard(applier, directory, &name));
    image_changes::execute_image_step(
        applier,
        ImageStep::Pin { image, pin: attachment.pin, shard: home_shard },
    )?;
    directories::write_name(applier, state, None, true)?;
    applier.state.snapshots.records.insert(applier.store, applier.index, snapshot);
    Ok(SnapshotWorkflow::Attach { name, attachment, home_shard })
}

/// Makes an empty directory of root read-only.
fn claim_snapshot_directory(applier: &mut Applier, directory: InodeId) -> Result<()> {
    let create_error = || {
        Error::Invalid(
            ".snapshots in the file system's root is not the snapshot directory; rename it".into(),
        )
    };
    if directory.get_shard() != applier.state.id {
        return Err(create_error());
    }
    let record = applier.get_reader().find_inode(directory)?;
    let mut record = record.filter(|record| record.inode.link_count > 0).ok_or(Errno::NotFound)?;
    let mut partition = applier.get_reader().find_partition(directory)?.ok_or_else(create_error)?;
    applier.get_reader().check_no_fence(directory)?;
    if partition.status != PartitionStatus::Open {
        return Err(Error::Conflict);
    }
    if partition.is_read_only {
        return Ok(());
    }
    write_leases::check_no_write_lease(applier, directory, None)?;
    let name_count = partition.entry_count + u64::from(partition.locked_entry_count);
    if !record.inode.can_be_snapshot_directory() || name_count > 0 || !partition.shards.is_empty() {
        return Err(create_error());
    }
    (partition.is_read_only, record.inode.is_read_only) = (true, true);
    directories::write_partition(applier, directory, &partition);
    inodes::update_inode(applier, record);
    Ok(())
}

fn delete_snapshot(
    applier: &mut Applier,
    key: &SnapshotKey,
    user: &UserCredentials,
) -> Result<Option<SnapshotWorkflow>> {
    let records = &applier.state.snapshots.records;
    let rows = records.iter().filter(|(_, snapshot)| snapshot.key == *key);
    let rows = Vec::from_iter(rows.map(|(number, snapshot)| (*number, snapshot.creator_uid)));
    let number = select_row(&rows, user)?.ok_or(Errno::NotFound)?;
    let snapshot = &records[&number];
    let (directory, name) = (snapshot.directory, snapshot.get_entry_name()?);
    let entry = match applier.get_reader().read_name(directory, name.clone()) {
        // Root has moved the snapshot directory into a tree, and removed that.
        Err(Error::Posix(Errno::NotFound)) => None,
        Ok(state) if state.record.is_locked => return Err(Error::Conflict),
        result => result?.record.entry,
    };
    applier.state.snapshots.records.remove(applier.store, number);
    if applier.get_reader().find_path_ids(number)?.is_some() {
        applier.store.delete(build_encoded_key(Prefix::SnapshotPathIds, number));
    }
    snapshot_charges::update_snapshot_charge(applier, |other_number, _| other_number == number)?;
    Ok(entry.map(|entry| SnapshotWorkflow::Detach { directory, name, root: entry.inode }))
}

fn set_schedule(
    applier: &mut Applier,
    key: SnapshotKey,
    creator: UserCredentials,
    policy: Option<SchedulePolicy>,
    owner_uid: Option<u32>,
) -> Result<()> {
    key.validate()?;
    let schedules = &mut applier.state.snapshots.schedules;
    let rows = schedules.iter().filter(|(_, schedule)| schedule.key == key);
    let mut rows = Vec::from_iter(rows.map(|(number, schedule)| (*number, schedule.creator.uid)));
    let has_own_row = rows.iter().any(|(_, uid)| *uid == creator.uid);
    rows.retain(|(_, uid)| match has_own_row {
        true => *uid == creator.uid,
        false => is_key_taken(*uid, creator.uid, owner_uid),
    });
    let number = select_row(&rows, &creator)?.unwrap_or(applier.index);
    let Some(policy) = policy else {
        return schedules.remove(applier.store, number).map(drop).ok_or(Errno::NotFound.into());
    };
    if policy.interval < MIN_INTERVAL || !(1..=MAX_KEEP_COUNT).contains(&policy.keep_count) {
        return Err(Error::Invalid(format!(
            "a schedule needs an interval of at least {MIN_INTERVAL:?} and keeps 1 to \
             {MAX_KEEP_COUNT} snapshots, but has {:?} and {}",
            policy.interval, policy.keep_count
        )));
    }
    key.append_time(applier.time)?.validate()?;
    let others = schedules.iter().filter(|(other_number, _)| **other_number != number);
    let uids: Vec<_> = others.map(|(_, schedule)| schedule.creator.uid).collect();
    let schedule = SnapshotSchedule { key, creator, policy };
    check_room("schedule", uids.into_iter(), schedule.creator.uid, &schedule)?;
    schedules.insert(applier.store, number, schedule);
    Ok(())
}
