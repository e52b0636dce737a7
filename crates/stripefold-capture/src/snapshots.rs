//! Creates snapshots.

use stripefold_protocol::image::{ImageInode, ImageTree};
use stripefold_protocol::metadata::{
    FoundEntry, GetInodes, Lookup, NewInode, Operation, SNAPSHOT_DIRECTORY_MODE,
    SNAPSHOT_DIRECTORY_NAME, Snapshot, SnapshotChange, SnapshotKey, WaitForRevocations,
};
use stripefold_protocol::usage::GetQuotaUsage;
use stripefold_protocol::{
    CacheId, EXECUTE_ACCESS, Errno, Error, Feature, FileKind, Inode, InodeId, Name, Result,
    UserCredentials, WRITE_ACCESS, get_entry_shard,
};

use crate::CaptureContext;
use crate::rounds::{read_tree, retry_stale_capture};

/// Another client can create the snapshot directory meanwhile, or remove it while it is empty.
const MAX_PUBLISH_ATTEMPT_COUNT: usize = 8;

/// A captured tree that nobody sees yet. Dropping it returns its space.
pub struct PreparedSnapshot<I> {
    pub snapshot: Snapshot,
    tree: ImageTree,
    path_ids: Vec<InodeId>,
    /// Of the source.
    owner_uid: u32,
    _image: I,
}

async fn fetch_inode(context: &impl CaptureContext, id: InodeId) -> Result<Inode> {
    let request = GetInodes { shard: id.get_shard(), inodes: vec![id], cache: CacheId::default() };
    Ok(context.query_shard(request.shard, request).await?.pop().flatten().ok_or(Errno::NotFound)?)
}

async fn look_up_name(
    context: &impl CaptureContext,
    parent: &Inode,
    name: &Name,
) -> Result<Option<FoundEntry>> {
    let build_request = |partitions: &[_]| {
        let (directory, name) = (parent.id, name.clone());
        let shard = get_entry_shard(directory, partitions, &name);
        Lookup { shard, directory, name, cache: CacheId::default(), is_prefetch: false }
    };
    let request = build_request(&parent.partitions);
    let request = match context.query_shard(request.shard, request).await {
        Err(Error::DirectorySplit { partitions, .. }) => build_request(&partitions),
        result => return result,
    };
    context.query_shard(request.shard, request).await
}

/// Appends the root and each directory of `path` to `directories`, until one is missing or `user` may
/// not search one.
pub async fn resolve_path_prefix(
    context: &impl CaptureContext,
    path: &[Name],
    user: &UserCredentials,
    directories: &mut Vec<Inode>,
) -> Result<()> {
    directories.push(fetch_inode(context, InodeId::ROOT).await?);
    for name in path {
        let parent = &directories[directories.len() - 1];
        user.check_access(&parent.get_access_rules(), EXECUTE_ACCESS)?;
        let found = look_up_name(context, parent, name).await?.ok_or(Errno::NotFound)?;
        directories.push(match found.inode {
            _ if found.entry.kind != FileKind::Directory => return Err(Errno::NotDirectory.into()),
            Some(inode) => inode,
            None => fetch_inode(context, found.entry.inode).await?,
        });
    }
    Ok(())
}

/// Returns the root and each directory of `path`, if `user` may search them.
pub async fn resolve_directory_path(
    context: &impl CaptureContext,
    path: &[Name],
    user: &UserCredentials,
) -> Result<Vec<Inode>> {
    let mut directories = Vec::new();
    resolve_path_prefix(context, path, user, &mut directories).await.map(|()| directories)
}

/// An overwrite is never refused, so only this check limits what snapshots retain.
async fn check_quotas(context: &impl CaptureContext, directories: &[Inode]) -> Result<()> {
    for directory in directories {
        if directory.quota.is_some() {
            let request = GetQuotaUsage { directory: directory.id };
            let usage = context.query_shard(directory.id.get_shard(), request).await?;
            // A removed file counts as retained only after its purge, but is held all the time.
            if usage.total.bytes.max(usage.held_bytes) > directory.get_quota().bytes {
                return Err(Errno::QuotaExceeded.into());
            }
        }
    }
    Ok(())
}

/// A snapshot is charged to the quotas of `directories`, which lead from the root to its source. So
/// `user` must neither fill those of others, nor keep data whose own quota is not among them.
fn check_chargeable(
    directories: &[Inode],
    has_inner_quota: bool,
    user: &UserCredentials,
) -> Result<()> {
    let source = &directories[directories.len() - 1];
    let problem = if source.is_read_only && user.uid != 0 {
        "only root can take a snapshot of a snapshot; use it with --from"
    } else if user.is_owner(source.uid) {
        return Ok(());
    } else if has_inner_quota {
        "only root and the owner can take a snapshot of a tree that contains a quota"
    } else if directories.iter().any(|directory| directory.quota.is_some())
        && user.check_access(&source.get_access_rules(), WRITE_ACCESS).is_err()
    {
        "a snapshot counts towards the quota of its source, and so needs write access to it"
    } else {
        return Ok(());
    };
    Err(Error::Invalid(problem.into()))
}

/// `report_progress` gets the number of inodes so far. `content` is a directory to capture in place
/// of the source, which only the source's owner may do.
pub async fn prepare_snapshot<C: CaptureContext>(
    context: &C,
    key: SnapshotKey,
    content: Option<InodeId>,
    user: &UserCredentials,
    report_progress: &(dyn Fn(u64) + Sync),
) -> Result<PreparedSnapshot<C::Image>> {
    key.validate()?;
    let directories = resolve_directory_path(context, &key.source, user).await?;
    check_quotas(context, &directories).await?;
    retry_stale_capture(|| {
        capture_snapshot(context, key.clone(), &directories, content, user, report_progress)
    })
    .await
}

/// One attempt, with its own image. `directories` lead from the root to the source.
async fn capture_snapshot<C: CaptureContext>(
    context: &C,
    key: SnapshotKey,
    directories: &[Inode],
    content: Option<InodeId>,
    user: &UserCredentials,
    report_progress: &(dyn Fn(u64) + Sync),
) -> Result<PreparedSnapshot<C::Image>> {
    let (depth, image) = (key.source.len(), context.open_image(InodeId::ROOT.get_shard()).await?);
    let source = directories[depth].id;
    let content = content.unwrap_or(source);
    if content != source && !user.is_owner(directories[depth].uid) {
        return Err(Errno::NotPermitted.into());
    }
    let mut tree = read_tree(context, &image, content, report_progress).await?;
    let time = context.choose_time();
    // `tree remove` empties a tree after it has lost its path.
    let mut directories = resolve_directory_path(context, &key.source, user).await?;
    if directories[depth].id != source {
        return Err(Errno::NotFound.into());
    }
    check_chargeable(&directories, tree.has_inner_quota, user)?;
    let path_ids = Vec::from_iter(directories.iter().map(|directory| directory.id));
    if path_ids[..depth].contains(&content) {
        return Err(Error::Invalid("the content is an ancestor of the source".into()));
    }
    if content != source {
        tree.restrict_root(&directories[depth], user)?;
    }
    directories[depth].id = content;
    let path_keys = Vec::from_iter(directories.iter().map(|directory| directory.id.0));
    let mut names = tree.take_names_with_inherited_keys(&path_keys, user).await?;
    // Copies of the ancestors hide the snapshot from those who could not reach its source.
    let mut ancestor_rules = Vec::new();
    for (pair, name) in directories.windows(2).zip(&key.source) {
        tree.insert_inode(pair[0].id.0, &ImageInode::new(&pair[0], Vec::new(), Vec::new()));
        names.insert_entry(pair[0].id.0, name.clone(), pair[1].id.0)?;
        let rules = pair[0].get_access_rules();
        ancestor_rules.extend((!ancestor_rules.contains(&rules)).then_some(rules));
    }
    let tree = tree.seal_image(names, &path_keys, user).await?;
    if content != source {
        // The usage does not include the content, so it must fit by itself, as the source has to.
        let byte_count = tree.directory.byte_count;
        if directories.iter().any(|directory| byte_count > directory.get_quota().bytes) {
            return Err(Errno::QuotaExceeded.into());
        }
        directories[depth].id = source;
        check_quotas(context, &directories).await?;
    }
    let snapshot = Snapshot {
        key,
        directory: InodeId::default(),
        number: context.get_cluster().get_runtime().generate_u64() as u32,
        creator_uid: user.uid,
        time,
        inode_count: tree.directory.inode_count + 1 - depth as u64,
        byte_count: tree.directory.byte_count,
        ancestor_rules,
        schedule: None,
    };
    Ok(PreparedSnapshot {
        snapshot,
        tree,
        path_ids,
        owner_uid: directories[depth].uid,
        _image: image,
    })
}

/// Fails with `Exists` if a snapshot of root, of the creator or of the source's owner has the same key.
pub async fn publish_snapshot<C: CaptureContext>(
    context: &C,
    mut prepared: PreparedSnapshot<C::Image>,
) -> Result<Snapshot> {
    for _ in 0..MAX_PUBLISH_ATTEMPT_COUNT {
        let Some(directory) = create_snapshot_directory(context).await? else { continue };
        prepared.snapshot.directory = directory;
        let (snapshot, tree) = (prepared.snapshot.clone(), Box::new(prepared.tree.clone()));
        let path_ids = prepared.path_ids.clone();
        let change = match context.get_cluster().get_map().supports(Feature::SharedSnapshotNames) {
            true => SnapshotChange::CreateWithOwner(snapshot, tree, path_ids, prepared.owner_uid),
            false => SnapshotChange::CreateWithPathIds(snapshot, tree, path_ids),
        };
        match change_snapshots(context, change).await {
            Err(Error::Posix(Errno::NotFound)) => {}
            result => return result.map(|()| prepared.snapshot),
        }
    }
    Err(Error::Unavailable("other clients keep removing the snapshot directory".into()))
}

/// Returns the existing one, if any. Returns `None` if another client has just created it.
async fn create_snapshot_directory(context: &impl CaptureContext) -> Result<Option<InodeId>> {
    let (root, name) =
        (fetch_inode(context, InodeId::ROOT).await?, Name::new(SNAPSHOT_DIRECTORY_NAME)?);
    let shard = get_entry_shard(root.id, &root.partitions, &name);
    if let Some(found) = look_up_name(context, &root, &name).await? {
        // No cache may deny the directory once the snapshot's path is returned.
        if found.is_hidden {
            let cluster = context.get_cluster();
            let deadline =
                cluster.get_runtime().now() + cluster.get_settings().get_mutation_timeout();
            let request = WaitForRevocations { shard, directory: root.id, index: u64::MAX };
            cluster.call_leader(shard, &request, deadline).await?;
        }
        return Ok(Some(found.entry.inode));
    }
    let inode = NewInode::new(FileKind::Directory, SNAPSHOT_DIRECTORY_MODE, 0, 0);
    let effects = match context
        .mutate_shard(shard, Operation::Create { directory: root.id, name, inode })
        .await
    {
        Err(Error::Posix(Errno::Exists) | Error::DirectorySplit { .. }) => return Ok(None),
        result => result?,
    };
    Ok(effects.entries.iter().find_map(|change| change.entry).map(|entry| entry.inode))
}

pub async fn change_snapshots(context: &impl CaptureContext, change: SnapshotChange) -> Result<()> {
    let operation = Operation::ChangeSnapshots(Box::new(change));
    context.mutate_shard(InodeId::ROOT.get_shard(), operation).await.map(drop)
}
