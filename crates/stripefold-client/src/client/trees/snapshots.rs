//! Creates, lists and deletes snapshots. See docs/design/trees.md.

use stripefold_capture::{
    PreparedSnapshot, change_snapshots, prepare_snapshot, publish_snapshot, resolve_directory_path,
};
use stripefold_platform::Backoff;
use stripefold_protocol::image::ImageTree;
use stripefold_protocol::metadata::{
    FindSnapshot, FindSnapshotTree, ListScheduleFailures, ListSnapshotSchedules, ListSnapshots,
    SNAPSHOT_DIRECTORY_NAME, ScheduleFailure, SchedulePolicy, Snapshot, SnapshotChange,
    SnapshotKey, SnapshotQuery, SnapshotSchedule, Versioned,
};
use stripefold_protocol::{Errno, Error, Feature, InodeId, Name, Request, Result, UserCredentials};

use super::Trees;
use crate::{ImageWriter, LookupReply};

impl Trees<'_> {
    /// See [`prepare_snapshot`].
    pub async fn prepare_snapshot(
        self,
        key: SnapshotKey,
        content: Option<InodeId>,
        user: &UserCredentials,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<PreparedSnapshot<ImageWriter>> {
        self.client.0.metadata.log.sync_logs().await?;
        let prepare = || prepare_snapshot(self.client, key.clone(), content, user, report_progress);
        let prepared = self.client.0.metadata.context.wait_for_silent_owner(prepare).await?;
        if let Some(content) = content {
            self.check_directory_linked(content).await?;
        }
        Ok(prepared)
    }

    /// See [`publish_snapshot`].
    pub async fn publish_snapshot(
        self,
        prepared: PreparedSnapshot<ImageWriter>,
    ) -> Result<Snapshot> {
        publish_snapshot(self.client, prepared).await
    }

    /// Fails with `EPERM` unless `user` has created the snapshot or is root. Root's own snapshot comes first.
    pub async fn delete_snapshot(self, key: SnapshotKey, user: &UserCredentials) -> Result<()> {
        let delete_as =
            |user| change_snapshots(self.client, SnapshotChange::Delete(key.clone(), user));
        match delete_as(UserCredentials { capabilities: 0, ..user.clone() }).await {
            Err(Error::Posix(Errno::NotPermitted)) if user.capabilities != 0 => {
                delete_as(user.clone()).await
            }
            result => result,
        }
    }

    /// Without a `policy`, removes the schedule and keeps its snapshots.
    pub async fn set_snapshot_schedule(
        self,
        key: SnapshotKey,
        user: &UserCredentials,
        policy: Option<SchedulePolicy>,
    ) -> Result<()> {
        let mut change = SnapshotChange::SetSchedule(key.clone(), user.clone(), policy);
        if let Some(policy) = policy {
            let directories = resolve_directory_path(self.client, &key.source, user).await?;
            if self.client.get_cluster().get_map().supports(Feature::SharedSnapshotNames) {
                let owner_uid = directories[key.source.len()].uid;
                change = SnapshotChange::SetScheduleWithOwner(key, user.clone(), policy, owner_uid);
            }
        }
        change_snapshots(self.client, change).await
    }

    /// Returns a snapshot only once this client finds its path. The cache can lack that until a revocation
    /// has arrived, or the reply to an own creation, which waits for silent mounts.
    pub async fn find_snapshot(self, query: SnapshotQuery) -> Result<Option<Snapshot>> {
        let (metadata, request) = (&self.client.0.metadata, FindSnapshot(query));
        let (deadline, mut backoff) = (metadata.context.create_deadline(), Backoff::FOREGROUND);
        loop {
            let reply = metadata.sessions.query_shard(InodeId::ROOT.get_shard(), &request).await?;
            let Some(snapshot) = reply.value else { return Ok(None) };
            if self.has_snapshot_entry(&snapshot).await? {
                return Ok(Some(snapshot));
            }
            if metadata.get_runtime().now() >= deadline {
                return Err(Error::Timeout);
            }
            backoff.wait(metadata.get_runtime()).await;
        }
    }

    async fn has_snapshot_entry(self, snapshot: &Snapshot) -> Result<bool> {
        for (directory, name) in [
            (InodeId::ROOT, Name::new(SNAPSHOT_DIRECTORY_NAME)?),
            (snapshot.directory, snapshot.get_entry_name()?),
        ] {
            if let LookupReply::Absent(_) = self.client.lookup(directory, &name).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// See [`FindSnapshotTree`].
    pub async fn find_snapshot_tree(self, query: SnapshotQuery) -> Result<Option<ImageTree>> {
        let request = FindSnapshotTree(query);
        Ok(self
            .client
            .0
            .metadata
            .sessions
            .query_shard(InodeId::ROOT.get_shard(), &request)
            .await?
            .value)
    }

    /// Those of all users, oldest first.
    pub async fn list_snapshots(self) -> Result<Vec<Snapshot>> {
        self.list_registry(|after| ListSnapshots { after }).await
    }

    pub async fn list_snapshot_schedules(self) -> Result<Vec<SnapshotSchedule>> {
        self.list_registry(|after| ListSnapshotSchedules { after }).await
    }

    pub async fn list_schedule_failures(self) -> Result<Vec<ScheduleFailure>> {
        self.list_registry(|after| ListScheduleFailures { after }).await
    }

    async fn list_registry<T, R>(self, create_request: fn(Option<u64>) -> R) -> Result<Vec<T>>
    where
        R: Request<Response = Versioned<Vec<(u64, T)>>> + Clone,
    {
        let (metadata, mut rows) = (&self.client.0.metadata, Vec::<(u64, T)>::new());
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
