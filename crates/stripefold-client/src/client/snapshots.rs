//! Creates, lists and deletes snapshots. See docs/design/trees.md.

use stripefold_capture::{
    PreparedSnapshot, change_snapshots, prepare_snapshot, publish_snapshot, resolve_directory_path,
};
use stripefold_protocol::image::ImageTree;
use stripefold_protocol::metadata::{
    FindSnapshot, FindSnapshotTree, ListScheduleFailures, ListSnapshotSchedules, ListSnapshots,
    ScheduleFailure, SchedulePolicy, Snapshot, SnapshotChange, SnapshotKey, SnapshotQuery,
    SnapshotSchedule, Versioned, check_name_not_reserved, is_snapshot_directory,
};
use stripefold_protocol::{Errno, InodeId, Name, Request, Result, UserCredentials};

use super::Client;
use crate::{ImageWriter, LookupReply};

impl Client {
    /// See [`prepare_snapshot`].
    pub async fn prepare_snapshot(
        &self,
        key: SnapshotKey,
        content: Option<InodeId>,
        user: &UserCredentials,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<PreparedSnapshot<ImageWriter>> {
        self.0.metadata.log.sync_logs().await?;
        let prepared = prepare_snapshot(self, key, content, user, report_progress).await?;
        if let Some(content) = content {
            self.check_directory_linked(content).await?;
        }
        Ok(prepared)
    }

    /// See [`publish_snapshot`].
    pub async fn publish_snapshot(
        &self,
        prepared: PreparedSnapshot<ImageWriter>,
    ) -> Result<Snapshot> {
        publish_snapshot(self, prepared).await
    }

    /// Fails with `EPERM` for a rename from or to the snapshot directory.
    pub(super) async fn check_renamed_names(
        &self,
        [source, target]: [(InodeId, &Name); 2],
    ) -> Result<()> {
        if is_snapshot_directory(source.0, source.1)
            && let LookupReply::Found(entry) = Box::pin(self.lookup(source.0, source.1)).await?
            && entry.attributes.inode.can_be_snapshot_directory()
        {
            return Err(Errno::NotPermitted.into());
        }
        check_name_not_reserved(target.0, target.1)
    }

    /// Fails with `EPERM` unless `user` has created the snapshot or is root.
    pub async fn delete_snapshot(&self, key: SnapshotKey, user: &UserCredentials) -> Result<()> {
        change_snapshots(self, SnapshotChange::Delete(key, user.clone())).await
    }

    /// Without a `policy`, removes the schedule and keeps its snapshots.
    pub async fn set_snapshot_schedule(
        &self,
        key: SnapshotKey,
        user: &UserCredentials,
        policy: Option<SchedulePolicy>,
    ) -> Result<()> {
        if policy.is_some() {
            resolve_directory_path(self, &key.source, user).await?;
        }
        change_snapshots(self, SnapshotChange::SetSchedule(key, user.clone(), policy)).await
    }

    pub async fn find_snapshot(&self, query: SnapshotQuery) -> Result<Option<Snapshot>> {
        Ok(self
            .0
            .metadata
            .sessions
            .query_shard(InodeId::ROOT.get_shard(), &FindSnapshot(query))
            .await?
            .value)
    }

    /// See [`FindSnapshotTree`].
    pub async fn find_snapshot_tree(&self, query: SnapshotQuery) -> Result<Option<ImageTree>> {
        let request = FindSnapshotTree(query);
        Ok(self.0.metadata.sessions.query_shard(InodeId::ROOT.get_shard(), &request).await?.value)
    }

    /// Those of all users, oldest first.
    pub async fn list_snapshots(&self) -> Result<Vec<Snapshot>> {
        self.list_registry(|after| ListSnapshots { after }).await
    }

    pub async fn list_snapshot_schedules(&self) -> Result<Vec<SnapshotSchedule>> {
        self.list_registry(|after| ListSnapshotSchedules { after }).await
    }

    pub async fn list_schedule_failures(&self) -> Result<Vec<ScheduleFailure>> {
        self.list_registry(|after| ListScheduleFailures { after }).await
    }

    async fn list_registry<T, R>(&self, create_request: fn(Option<u64>) -> R) -> Result<Vec<T>>
    where
        R: Request<Response = Versioned<Vec<(u64, T)>>>,
    {
        let (metadata, mut rows) = (&self.0.metadata, Vec::<(u64, T)>::new());
        loop {
            let request = create_request(rows.last().map(|(number, _)| *number));
            let page =
                metadata.sessions.query_shard(InodeId::ROOT.get_shard(), &request).await?.value;
            if page.is_empty() {
                return Ok(rows.into_iter().map(|(_, row)| row).collect());
            }
            rows.extend(page);
        }
    }
}
