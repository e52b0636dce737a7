//! The registry of snapshots and their schedules, in the root directory's shard.

use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use super::Versioned;
use crate::image::ImageTree;
use crate::{
    AccessRules, EXECUTE_ACCESS, Errno, Error, FileKind, Inode, InodeId, Name, READ_ACCESS, Result,
    Role, Timestamp, UserCredentials, define_request,
};

/// In the root directory. Only a [`SnapshotChange`] changes its entries.
pub const SNAPSHOT_DIRECTORY_NAME: &[u8] = b".snapshots";
pub const SNAPSHOT_DIRECTORY_MODE: u16 = 0o555;
/// Leaves room for a schedule's time and the snapshot's number.
const MAX_SNAPSHOT_NAME_LENGTH: usize = 200;
const MAX_SOURCE_PATH_LENGTH: usize = 2048;

pub fn is_snapshot_directory(parent: InodeId, name: &Name) -> bool {
    parent == InodeId::ROOT && name.as_bytes() == SNAPSHOT_DIRECTORY_NAME
}

/// Only `snapshot create` may add the snapshot directory's name. Any other entry there would block it.
pub fn check_name_not_reserved(parent: InodeId, name: &Name) -> Result<()> {
    if is_snapshot_directory(parent, name) { Err(Errno::NotPermitted.into()) } else { Ok(()) }
}

impl Inode {
    /// False for a user's entry that had the name before it was reserved.
    pub fn can_be_snapshot_directory(&self) -> bool {
        (self.kind, self.mode, self.uid) == (FileKind::Directory, SNAPSHOT_DIRECTORY_MODE, 0)
    }
}

/// Identifies a snapshot or a schedule, whether or not its source still exists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotKey {
    /// The path from the root of the file system.
    pub source: Vec<Name>,
    pub name: Name,
}

/// In UTC, like `2027-01-08T01:30:00Z`.
pub fn format_snapshot_time(time: Timestamp) -> String {
    let time = UNIX_EPOCH + Duration::from_nanos(time.0.try_into().unwrap_or_default());
    humantime_serde::re::humantime::format_rfc3339_seconds(time).to_string()
}

impl SnapshotKey {
    /// The key of this schedule's snapshot at `time`. A colon would break `make` and `PATH`.
    pub fn append_time(&self, time: Timestamp) -> Result<Self> {
        let suffix = format_snapshot_time(time).replace(['-', ':'], "");
        let name = Name::new(&[self.name.as_bytes(), b"-", suffix.as_bytes()].concat())?;
        Ok(Self { name, source: self.source.clone() })
    }

    /// The name up to its last `-`, which the snapshots of a schedule or a branch have in common.
    pub fn find_series(&self) -> Option<&[u8]> {
        let name = self.name.as_bytes();
        Some(&name[..name.iter().rposition(|byte| *byte == b'-')?])
    }

    pub fn validate(&self) -> Result<()> {
        let name_length = self.name.as_bytes().len();
        let path_length: usize = self.source.iter().map(|name| name.as_bytes().len() + 1).sum();
        if name_length > MAX_SNAPSHOT_NAME_LENGTH || path_length > MAX_SOURCE_PATH_LENGTH {
            return Err(Error::Invalid(format!(
                "the name has {name_length} bytes and the source path {path_length}, but the \
                 limits are {MAX_SNAPSHOT_NAME_LENGTH} and {MAX_SOURCE_PATH_LENGTH}"
            )));
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub key: SnapshotKey,
    /// The snapshot directory.
    pub directory: InodeId,
    /// Random. Keeps the directories of snapshots with one name apart.
    pub number: u32,
    pub creator_uid: u32,
    pub time: Timestamp,
    pub inode_count: u64,
    pub byte_count: u64,
    /// The distinct rules of the source's ancestors.
    pub ancestor_rules: Vec<AccessRules>,
    /// The name of the schedule that has created it and will delete it.
    pub schedule: Option<Name>,
}

impl Snapshot {
    /// The entry of the snapshot directory that holds the copy of the source's path.
    pub fn get_entry_name(&self) -> Result<Name> {
        Name::new(&[self.key.name.as_bytes(), format!(".{:08x}", self.number).as_bytes()].concat())
    }

    /// The path of the captured tree from the root of the file system.
    pub fn get_path(&self) -> Result<Vec<Name>> {
        let names = [Name::new(SNAPSHOT_DIRECTORY_NAME)?, self.get_entry_name()?];
        Ok([&names[..], &self.key.source].concat())
    }

    /// True if `user` has created it or could list each name of its source's path.
    pub fn is_visible_to(&self, user: &UserCredentials) -> bool {
        let is_listable = |rules| user.check_access(rules, READ_ACCESS | EXECUTE_ACCESS).is_ok();
        user.is_owner(self.creator_uid) || self.ancestor_rules.iter().all(is_listable)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchedulePolicy {
    pub interval: Duration,
    pub keep_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotSchedule {
    pub key: SnapshotKey,
    /// Each snapshot is created with these permissions.
    pub creator: UserCredentials,
    pub policy: SchedulePolicy,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotChange {
    Create(Snapshot, Box<ImageTree>),
    /// Fails if the user may delete several snapshots with that key.
    Delete(SnapshotKey, UserCredentials),
    /// `None` removes the schedule and keeps its snapshots.
    SetSchedule(SnapshotKey, UserCredentials, Option<SchedulePolicy>),
    /// Like `Create`, and records the ids of the root and of each directory of the source's path.
    CreateWithPathIds(Snapshot, Box<ImageTree>, Vec<InodeId>),
    /// Like `CreateWithPathIds`. Only a snapshot of root, of the creator or of the source's owner, whose uid this
    /// is, takes the key.
    CreateWithOwner(Snapshot, Box<ImageTree>, Vec<InodeId>, u32),
    /// Like `SetSchedule`, with the same rule for the key.
    SetScheduleWithOwner(SnapshotKey, UserCredentials, SchedulePolicy, u32),
}

/// Selects the newest snapshot of a source that has a given name or series.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotQuery {
    /// The directory at which `key.source` started when the snapshot was created.
    pub root: InodeId,
    pub key: SnapshotKey,
    /// Any reader can create a snapshot, so only those of root, of `user` and of this uid count.
    pub owner_uid: u32,
    pub user: UserCredentials,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindSnapshot(pub SnapshotQuery);
define_request!(1300, FindSnapshot => Versioned<Option<Snapshot>>, Role::ANY);

/// Returns the captured source, for a client that cannot reach the snapshot directory. Fails with
/// `NotFound` without such a snapshot, and returns `None` if the certificate cannot read all of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindSnapshotTree(pub SnapshotQuery);
define_request!(1301, FindSnapshotTree => Versioned<Option<ImageTree>>, Role::ANY);

/// Returns the rows whose numbers follow `after`. An empty result is the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSnapshots {
    pub after: Option<u64>,
}
define_request!(522, ListSnapshots => Versioned<Vec<(u64, Snapshot)>>, Role::ANY);

/// Like [`ListSnapshots`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSnapshotSchedules {
    pub after: Option<u64>,
}
define_request!(523, ListSnapshotSchedules => Versioned<Vec<(u64, SnapshotSchedule)>>, Role::ANY);

/// Like [`ListSnapshots`], for the schedules whose latest run has failed. A new leader repeats them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListScheduleFailures {
    pub after: Option<u64>,
}
define_request!(1042, ListScheduleFailures => Versioned<Vec<(u64, ScheduleFailure)>>, Role::ANY);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleFailure {
    pub key: SnapshotKey,
    pub time: Timestamp,
    pub error: Error,
}
