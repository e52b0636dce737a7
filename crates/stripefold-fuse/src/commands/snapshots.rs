//! `stripefold snapshot`.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{
    ScheduleFailure, SchedulePolicy, Snapshot, SnapshotKey, SnapshotQuery, SnapshotSchedule,
};
use stripefold_protocol::{Errno, Error, InodeId, Name};

use super::{CommandContext, DirectoryToken, MountCommand, Refusal};

const OTHER_CREATOR_MESSAGE: &str = "another user has created it";

/// The kernel's names save listings of the ancestors, which the certificate need not permit.
async fn find_directory_path(context: &CommandContext, directory: InodeId) -> Result<Vec<Name>> {
    let expected_names = context.adapter.coherence.list_last_names(directory);
    Ok(context.client.verify_directory_path(directory, &expected_names).await?)
}

/// The path from the root of the file system. `removed_names` follow the command's directory.
async fn build_path(context: &CommandContext, removed_names: Vec<Name>) -> Result<Vec<Name>> {
    Ok([find_directory_path(context, context.directory).await?, removed_names].concat())
}

#[derive(Serialize, Deserialize)]
pub struct CreateSnapshot(pub Name);

impl MountCommand for CreateSnapshot {
    type Reply = Snapshot;
    const NAME: &'static str = "create-snapshot";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<Snapshot> {
        create_snapshot(context, self.0, None).await
    }
}

/// Pins the command's directory, which is in a snapshot, until the channel is dropped.
#[derive(Serialize, Deserialize)]
pub struct OpenSnapshot {
    /// Shows the owners that the caller's clone would have. The caller must be able to read all files.
    pub should_assign_owner: bool,
}

impl MountCommand for OpenSnapshot {
    /// The directory's path on a snapshot connection, which only the caller's uid can search. `None`
    /// if only the ordinary path can serve it.
    type Reply = Option<PathBuf>;
    const NAME: &'static str = "open-snapshot";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<Option<PathBuf>> {
        let CommandContext { client, credentials, directory, adapter, handle, .. } = context;
        client.pin_directory(*handle).await?;
        Ok(adapter.snapshots.open_view(*directory, credentials, self.should_assign_owner).await?)
    }
}

/// Creates a snapshot of the command's directory that has the content of another one.
#[derive(Serialize, Deserialize)]
pub struct CreateSnapshotFrom(pub Name, pub DirectoryToken);

impl MountCommand for CreateSnapshotFrom {
    type Reply = Snapshot;
    const NAME: &'static str = "create-snapshot-from";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<Snapshot> {
        create_snapshot(context, self.0, Some(context.resolve_token(self.1).await?)).await
    }
}

async fn create_snapshot(
    context: &CommandContext,
    name: Name,
    content: Option<InodeId>,
) -> Result<Snapshot> {
    let (client, report_progress) = (&context.client, |count| context.report_progress(count, None));
    ensure!(
        !client.get_scope().is_restricted(),
        "a restricted certificate cannot create snapshots"
    );
    let key = SnapshotKey { source: build_path(context, Vec::new()).await?, name };
    context.commit_tree(content.unwrap_or(context.directory)).await?;
    let preparation =
        client.get_trees().prepare_snapshot(key, content, &context.credentials, &report_progress);
    let prepared = match context.run_until_cancelled(preparation).await? {
        Err(Error::Posix(Errno::NotPermitted)) if content.is_some() => {
            bail!("only root and the owner of the source can use --from")
        }
        result => describe_capture_error(context, result)?,
    };
    match client.get_trees().publish_snapshot(prepared).await {
        Err(Error::Posix(Errno::Exists)) => bail!("a snapshot with that name exists"),
        result => Ok(result?),
    }
}

/// Resolves `SOURCE@NAME`, and runs on `SOURCE`. Returns `None` for a certificate with a subtree, which
/// cannot reach the snapshot's path.
#[derive(Serialize, Deserialize)]
pub struct FindSnapshot(pub Name);

pub(super) const MISSING_SNAPSHOT_MESSAGE: &str =
    "the source has no snapshot of that name or series by root, by you or by its owner";

impl MountCommand for FindSnapshot {
    type Reply = Option<Snapshot>;
    const NAME: &'static str = "find-snapshot";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<Option<Snapshot>> {
        if context.client.get_scope().root != InodeId::ROOT {
            return Ok(None);
        }
        let query = build_snapshot_query(context, context.directory, self.0).await?;
        context
            .client
            .get_trees()
            .find_snapshot(query)
            .await?
            .context(MISSING_SNAPSHOT_MESSAGE)
            .map(Some)
    }
}

pub(super) async fn build_snapshot_query(
    context: &CommandContext,
    source: InodeId,
    name: Name,
) -> Result<SnapshotQuery> {
    let client = &context.client;
    Ok(SnapshotQuery {
        root: client.get_scope().root,
        key: SnapshotKey { source: find_directory_path(context, source).await?, name },
        owner_uid: client.get_attributes(source).await?.inode.uid,
        user: context.credentials.clone(),
    })
}

/// Those of a path and of the paths below it.
#[derive(Serialize, Deserialize)]
pub struct ListSnapshots {
    pub removed_names: Vec<Name>,
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotListing {
    pub path: Vec<Name>,
    pub snapshots: Vec<Snapshot>,
    pub schedules: Vec<SnapshotSchedule>,
}

impl MountCommand for ListSnapshots {
    type Reply = SnapshotListing;
    const NAME: &'static str = "list-snapshots";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<SnapshotListing> {
        let (path, user) = (build_path(context, self.removed_names).await?, &context.credentials);
        let mut snapshots = context.client.get_trees().list_snapshots().await?;
        snapshots.retain(|row| row.key.source.starts_with(&path) && row.is_visible_to(user));
        let mut schedules = context.client.get_trees().list_snapshot_schedules().await?;
        schedules.retain(|row| row.key.source.starts_with(&path) && user.is_owner(row.creator.uid));
        Ok(SnapshotListing { path, snapshots, schedules })
    }
}

/// Those of the schedules that the caller may list.
#[derive(Serialize, Deserialize)]
pub struct ListScheduleFailures;

impl MountCommand for ListScheduleFailures {
    type Reply = Vec<ScheduleFailure>;
    const NAME: &'static str = "list-schedule-failures";
    const IS_MUTATING: bool = false;

    async fn execute(self, context: &CommandContext) -> Result<Vec<ScheduleFailure>> {
        let mut schedules = context.client.get_trees().list_snapshot_schedules().await?;
        schedules.retain(|schedule| context.credentials.is_owner(schedule.creator.uid));
        let mut failures = context.client.get_trees().list_schedule_failures().await?;
        failures.retain(|failure| schedules.iter().any(|schedule| schedule.key == failure.key));
        Ok(failures)
    }
}

#[derive(Serialize, Deserialize)]
pub struct DeleteSnapshot {
    pub removed_names: Vec<Name>,
    /// Without it the path is that of the snapshot, instead of its source.
    pub name: Option<Name>,
}

impl MountCommand for DeleteSnapshot {
    type Reply = ();
    const NAME: &'static str = "delete-snapshot";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        let path = build_path(context, self.removed_names).await?;
        let mut user = context.credentials.clone();
        let key = match self.name {
            Some(name) => SnapshotKey { source: path, name },
            None => {
                let mut snapshots = context.client.get_trees().list_snapshots().await?.into_iter();
                match snapshots.find(|snapshot| snapshot.get_path().as_ref() == Ok(&path)) {
                    Some(Snapshot { key, creator_uid, .. }) => {
                        if !user.is_owner(creator_uid) {
                            bail!(OTHER_CREATOR_MESSAGE);
                        }
                        // Other users can have snapshots with that key.
                        (user.uid, user.capabilities) = (creator_uid, 0);
                        key
                    }
                    None => bail!("that is not the path of a snapshot; a source needs a NAME"),
                }
            }
        };
        describe_refusal(
            context.client.get_trees().delete_snapshot(key, &user).await,
            Refusal::NoSuchSnapshot.into(),
        )
    }
}

#[derive(Serialize, Deserialize)]
pub struct SetSnapshotSchedule {
    pub removed_names: Vec<Name>,
    pub name: Name,
    pub policy: Option<SchedulePolicy>,
}

impl MountCommand for SetSnapshotSchedule {
    type Reply = ();
    const NAME: &'static str = "set-snapshot-schedule";
    const IS_MUTATING: bool = true;

    async fn execute(self, context: &CommandContext) -> Result<()> {
        let source = build_path(context, self.removed_names).await?;
        let (key, user) = (SnapshotKey { source, name: self.name }, &context.credentials);
        let result = context.client.get_trees().set_snapshot_schedule(key, user, self.policy).await;
        let missing_kind = if self.policy.is_some() { "directory" } else { "schedule" };
        describe_refusal(result, anyhow!("there is no such {missing_kind}"))
    }
}

fn describe_refusal(result: Result<(), Error>, not_found_error: anyhow::Error) -> Result<()> {
    match result {
        Err(Error::Posix(Errno::NotFound)) => Err(not_found_error),
        Err(Error::Posix(Errno::NotPermitted)) => bail!(OTHER_CREATOR_MESSAGE),
        result => Ok(result?),
    }
}

pub(super) fn describe_capture_error<T>(
    context: &CommandContext,
    result: Result<T, Error>,
) -> Result<T> {
    match result {
        Err(Error::Posix(Errno::QuotaExceeded)) => {
            bail!("Disk quota exceeded: delete files or snapshots of the tree with the quota")
        }
        Err(Error::Posix(Errno::AccessDenied)) => {
            bail!(Refusal::UnreadableSource { uid: context.credentials.uid })
        }
        Err(Error::Posix(Errno::Busy)) => {
            bail!("a silent mount owns a part of it; see `stripefold tree take-over`")
        }
        result => Ok(result?),
    }
}
