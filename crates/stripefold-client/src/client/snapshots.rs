//! Creates, lists and deletes snapshots. See docs/design/trees.md.

use stripefold_protocol::image::{ImageInode, ImageTree};
use stripefold_protocol::metadata::{
    ListSnapshotSchedules, ListSnapshots, NewInode, Operation, SNAPSHOT_DIRECTORY_MODE,
    SNAPSHOT_DIRECTORY_NAME, SchedulePolicy, Snapshot, SnapshotChange, SnapshotKey,
    SnapshotSchedule, Versioned, check_name_not_reserved, is_snapshot_directory,
};
use stripefold_protocol::{
    Errno, Error, FileKind, InodeId, Name, Request, Result, UserCredentials,
};

use super::Client;
use crate::{ImageWriter, LookupReply};

/// Another client can create the snapshot directory meanwhile, or remove it while it is empty.
const MAX_PUBLISH_ATTEMPT_COUNT: usize = 8;

/// A captured tree that nobody sees yet. Dropping it returns its space.
pub struct PreparedSnapshot {
    pub snapshot: Snapshot,
    tree: ImageTree,
    _writer: ImageWriter,
}

impl Client {
    /// `report_progress` gets the number of inodes so far.
    pub async fn prepare_snapshot(
        &self,
        key: SnapshotKey,
        user: &UserCredentials,
        report_progress: &(dyn Fn(u64) + Sync),
    ) -> Result<PreparedSnapshot> {
        key.validate()?;
        let depth = key.source.len();
        let source = self.resolve_directory_path(&key.source, user).await?[depth].id;
        let writer = self.begin_image(InodeId::ROOT.get_shard()).await?;
        let mut builder = self.capture_tree(source, user, &writer, report_progress).await?;
        let time = self.0.metadata.clock.choose_time();
        // `tree remove` empties a tree after it has lost its path.
        let directories = self.resolve_directory_path(&key.source, user).await?;
        if directories[depth].id != source {
            return Err(Errno::NotFound.into());
        }
        // Copies of the ancestors hide the snapshot from those who could not reach its source.
        let mut ancestor_rules = Vec::new();
        for (pair, name) in directories.windows(2).zip(&key.source) {
            builder.insert_inode(pair[0].id.0, ImageInode::new(&pair[0], Vec::new(), Vec::new()));
            builder.insert_entry(pair[0].id.0, name.clone(), pair[1].id.0)?;
            let rules = pair[0].get_access_rules();
            ancestor_rules.extend((!ancestor_rules.contains(&rules)).then_some(rules));
        }
        let tree = writer.seal(builder, InodeId::ROOT.0).await?;
        let snapshot = Snapshot {
            key,
            directory: InodeId::default(),
            number: self.get_runtime().generate_u64() as u32,
            creator_uid: user.uid,
            time,
            inode_count: tree.directory.inode_count + 1 - depth as u64,
            byte_count: tree.directory.byte_count,
            ancestor_rules,
            schedule: None,
        };
        Ok(PreparedSnapshot { snapshot, tree, _writer: writer })
    }

    /// Fails with `Exists` if a snapshot has the same key.
    pub async fn publish_snapshot(&self, mut prepared: PreparedSnapshot) -> Result<Snapshot> {
        for _ in 0..MAX_PUBLISH_ATTEMPT_COUNT {
            let Some(directory) = self.create_snapshot_directory().await? else { continue };
            prepared.snapshot.directory = directory;
            let (snapshot, tree) = (prepared.snapshot.clone(), Box::new(prepared.tree.clone()));
            match self.change_snapshots(SnapshotChange::Create(snapshot, tree)).await {
                Err(Error::Posix(Errno::NotFound)) => {}
                result => return result.map(|()| prepared.snapshot),
            }
        }
        Err(Error::Unavailable("other clients keep removing the snapshot directory".into()))
    }

    /// Returns the existing one, if any. Returns `None` if another client has just created it.
    async fn create_snapshot_directory(&self) -> Result<Option<InodeId>> {
        let (directory, name) = (InodeId::ROOT, Name::new(SNAPSHOT_DIRECTORY_NAME)?);
        if let LookupReply::Found(entry) = self.lookup(directory, &name).await? {
            return Ok(Some(entry.attributes.inode.id));
        }
        let create_operation = || {
            let inode = NewInode::new(FileKind::Directory, SNAPSHOT_DIRECTORY_MODE, 0, 0);
            Operation::Create { directory, name: name.clone(), inode }
        };
        let effects = match self.mutate_name(directory, &name, create_operation).await {
            Err(Error::Posix(Errno::Exists)) => return Ok(None),
            result => result?,
        };
        self.0.metadata.invalidate_unreported_effects(&effects);
        Ok(effects.entries.iter().find_map(|change| change.entry).map(|entry| entry.inode))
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
        self.change_snapshots(SnapshotChange::Delete(key, user.clone())).await
    }

    /// Without a `policy`, removes the schedule and keeps its snapshots.
    pub async fn set_snapshot_schedule(
        &self,
        key: SnapshotKey,
        user: &UserCredentials,
        policy: Option<SchedulePolicy>,
    ) -> Result<()> {
        if policy.is_some() {
            self.resolve_directory_path(&key.source, user).await?;
        }
        self.change_snapshots(SnapshotChange::SetSchedule(key, user.clone(), policy)).await
    }

    async fn change_snapshots(&self, change: SnapshotChange) -> Result<()> {
        let operation = Operation::ChangeSnapshots(Box::new(change));
        let effects = self.0.metadata.mutate(InodeId::ROOT.get_shard(), operation).await?;
        self.0.metadata.invalidate_unreported_effects(&effects);
        Ok(())
    }

    /// Those of all users, oldest first.
    pub async fn list_snapshots(&self) -> Result<Vec<Snapshot>> {
        self.list_registry(|after| ListSnapshots { after }).await
    }

    pub async fn list_snapshot_schedules(&self) -> Result<Vec<SnapshotSchedule>> {
        self.list_registry(|after| ListSnapshotSchedules { after }).await
    }

    async fn list_registry<T, R>(&self, create_request: fn(Option<u64>) -> R) -> Result<Vec<T>>
    where
        R: Request<Response = Versioned<Vec<(u64, T)>>>,
    {
        let (metadata, mut rows) = (&self.0.metadata, Vec::<(u64, T)>::new());
        loop {
            let request = create_request(rows.last().map(|(number, _)| *number));
            let page = metadata.query_shard(InodeId::ROOT.get_shard(), &request).await?.value;
            if page.is_empty() {
                return Ok(rows.into_iter().map(|(_, row)| row).collect());
            }
            rows.extend(page);
        }
    }
}
