//! Decides whether an inode is in a restricted certificate's scope. See docs/design/authorization.md.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use stripefold_platform::{Backoff, Instant};
use stripefold_protocol::metadata::{ApplyLog, LeaseKey, Lookup};
use stripefold_protocol::timing::{MAX_SCOPE_CHECK_AGE, MAX_USAGE_DELAY, Tunable};
use stripefold_protocol::usage::{MAX_NAME_DIRECTORY_COUNT, OuterLink, Usage};
use stripefold_protocol::{
    CacheId, Errno, Error, FileKind, Inode, InodeId, Name, Permission, Request, Result, Scope,
    ShardId, get_entry_shard,
};
use stripefold_rpc::{ClusterClient, NamespaceGuard};
use stripefold_shard::MAX_DIRECTORY_DEPTH;

use crate::requests::{NamedInode, ReadCommittedInode};
use crate::shards::Shards;

const MAX_DIRECTORY_COUNT: usize = 65_536;
const SHARD_TIMEOUT: Tunable = Tunable::from_secs(2);

pub struct Guard {
    shards: Weak<Shards>,
    cluster: ClusterClient,
    /// Each with the time before it was read.
    directories: Mutex<FxHashMap<InodeId, (Arc<Inode>, Instant)>>,
    invalidation_time: Mutex<Instant>,
    /// The last timeline in which this node has led each shard.
    timelines: Mutex<FxHashMap<ShardId, u64>>,
}

/// False for a file without a name, or with more directories than its shard records.
fn has_known_names<T>(names: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>) -> bool {
    (1..MAX_NAME_DIRECTORY_COUNT - 1).contains(&names.into_iter().len())
}

impl Guard {
    pub fn new(shards: Weak<Shards>, cluster: ClusterClient) -> Self {
        let (directories, invalidation_time, timelines) = Default::default();
        Self { shards, cluster, directories, invalidation_time, timelines }
    }

    /// A repair starts a timeline in every shard, so each leader fetches the capability key again.
    pub fn record_timeline(&self, shard: ShardId, timeline: u64) {
        self.timelines.lock().insert(shard, timeline);
    }

    pub fn invalidate_directories(&self) {
        let mut time = self.invalidation_time.lock();
        *time = self.cluster.get_runtime().now();
    }

    /// Fails only if the answer is unknown.
    pub async fn is_directory_permitted(
        &self,
        scope: Scope,
        directory: InodeId,
        permission: Permission,
    ) -> Result<bool> {
        if !scope.needs_capabilities() {
            return Ok(!(scope.is_read_only && permission.is_change()));
        }
        match Box::pin(self.check_directory(scope, directory, permission)).await {
            Err(Error::Posix(_)) => Ok(false),
            result => result.map(|_| true),
        }
    }

    pub async fn redact_ancestors(&self, scope: Scope, inodes: &mut [Option<Inode>]) -> Result<()> {
        for inode in inodes {
            if let Some(inode) = inode
                && inode.kind == FileKind::Directory
                && !self.is_directory_permitted(scope, inode.id, Permission::Inspect).await?
            {
                // A directory that has just left the subtree must not get wrong attributes.
                self.check_directory(scope, inode.id, Permission::FindQuota).await?;
                inode.redact_ancestor();
            }
        }
        Ok(())
    }

    /// `is_pinned` means that the client has pinned the inode of `key`, which was in its scope then.
    pub async fn is_lease_permitted(
        &self,
        scope: Scope,
        key: LeaseKey,
        is_pinned: bool,
    ) -> Result<bool> {
        let permission = match key {
            LeaseKey::Attributes(_) => Permission::FindQuota,
            LeaseKey::Contents(_) | LeaseKey::Subdirectory(..) => Permission::Search,
            LeaseKey::Exclusive(_) => Permission::Own,
            LeaseKey::Removal(..) => return Ok(false),
        };
        let id = key.get_directory();
        if key == LeaseKey::Contents(id)
            && scope.needs_capabilities()
            && let Ok(Some(file)) = self.find_inode(id, MAX_SCOPE_CHECK_AGE).await
            && file.kind == FileKind::Regular
        {
            if self.is_directory_permitted(scope, file.parent, permission).await? {
                return Ok(true);
            }
            // `parent` is only the directory in which the file was created.
            let names = self.read_inode(id).await?.map(|(_, names)| names).unwrap_or_default();
            if is_pinned && !has_known_names(&names) {
                return Ok(true);
            }
            return self.has_name_in_scope(scope, names.into_iter(), Duration::ZERO).await;
        }
        self.is_directory_permitted(scope, id, permission).await
    }

    /// See [`stripefold_protocol::usage::ListOuterQuotas`].
    pub async fn list_outer_quotas(&self, link: OuterLink) -> Result<Vec<(InodeId, Usage)>> {
        let names = self.read_inode(link.inode).await?.map(|(_, names)| names).unwrap_or_default();
        let has_link = names.iter().any(|(id, count)| *id == link.directory && *count > 0);
        let (mut next_id, mut quotas) = (has_link.then_some(link.directory), Vec::new());
        // Parents that were read at different times can form a cycle.
        let mut visited_ids = FxHashSet::default();
        while let Some(id) = next_id.filter(|id| visited_ids.insert(*id))
            && let Some(directory) = self.find_inode(id, MAX_SCOPE_CHECK_AGE).await?
        {
            quotas.extend(directory.quota.as_ref().map(|limit| (id, **limit)));
            next_id = (directory.link_count > 0).then_some(directory.parent);
        }
        Ok(quotas)
    }

    /// A refusal never rests on cached directories.
    async fn check_directory(
        &self,
        scope: Scope,
        id: InodeId,
        permission: Permission,
    ) -> Result<Arc<Inode>> {
        match self.check_ancestors(scope, id, permission, MAX_SCOPE_CHECK_AGE).await {
            Err(Error::Posix(_)) => {
                self.check_ancestors(scope, id, permission, Duration::ZERO).await
            }
            result => result,
        }
    }

    async fn check_ancestors(
        &self,
        scope: Scope,
        id: InodeId,
        permission: Permission,
        max_age: Duration,
    ) -> Result<Arc<Inode>> {
        // An absent inode is refused too, because it can be created before the handler runs.
        let directory = self.find_inode(id, max_age).await?.ok_or(Errno::Stale)?;
        let is_in_scope = self.is_reachable(scope, scope.root, directory.clone(), max_age).await?;
        // The directories above the subtree hold quotas that apply to it.
        let is_above_scope = async {
            let root = self.find_inode(scope.root, max_age).await?.ok_or(Errno::Stale)?;
            self.is_reachable(Scope::UNRESTRICTED, id, root, max_age).await
        };
        let is_for_quota = permission == Permission::FindQuota
            || permission == Permission::ReadUsage && directory.quota.is_some();
        if !is_in_scope && (!is_for_quota || !is_above_scope.await?) {
            return Err(Errno::AccessDenied.into());
        }
        scope.check_permission(&directory, permission).map(|()| directory)
    }

    /// True if `scope` can search the path from `top` down to `directory`.
    async fn is_reachable(
        &self,
        scope: Scope,
        top: InodeId,
        mut directory: Arc<Inode>,
        max_age: Duration,
    ) -> Result<bool> {
        for _ in 0..MAX_DIRECTORY_DEPTH {
            if [top, InodeId::ROOT].contains(&directory.id) || directory.kind != FileKind::Directory
            {
                break;
            }
            directory = self.find_inode(directory.parent, max_age).await?.ok_or(Errno::Stale)?;
            if scope.check_permission(&directory, Permission::Search).is_err() {
                return Ok(false);
            }
        }
        Ok(directory.id == top)
    }

    /// For a file that was in the scope once. Fails with `Stale` if all its names have left.
    async fn check_file(
        &self,
        scope: Scope,
        id: InodeId,
        permission: Permission,
        can_wait: bool,
    ) -> Result<()> {
        // The capability of reserved numbers also covers the directories that have got one of them.
        if self.directories.lock().contains_key(&id)
            && self.check_directory(scope, id, permission).await.is_ok()
        {
            return Ok(());
        }
        let (runtime, mut backoff) = (self.cluster.get_runtime(), Backoff::FOREGROUND);
        // A new name in another shard reaches the file's own shard with a delay.
        let deadline = runtime.now() + MAX_USAGE_DELAY;
        let mut max_age = MAX_SCOPE_CHECK_AGE;
        loop {
            let is_last_attempt = runtime.now() >= deadline || !can_wait && max_age.is_zero();
            // An absent file is deleted, or has a number that is reserved for this client.
            let Some((file, names)) = self.read_inode(id).await? else { return Ok(()) };
            let is_directory = file.kind == FileKind::Directory;
            if is_directory && file.link_count > 0 {
                return self.check_directory(scope, id, permission).await.map(drop);
            }
            // A log can repeat the operations in a removed directory whose parent is purged.
            if is_directory || !has_known_names(&names) {
                return scope.check_permission(&file, permission);
            }
            if self.has_name_in_scope(scope, names.into_iter(), max_age).await? {
                return scope.check_permission(&file, permission);
            }
            if is_last_attempt {
                return Err(Errno::Stale.into());
            }
            max_age = Duration::ZERO;
            if can_wait {
                backoff.wait(runtime).await;
            }
        }
    }

    /// For a file that no response has disclosed to the client, such as that of a file handle.
    async fn check_undisclosed_file(
        &self,
        scope: Scope,
        id: InodeId,
        permission: Permission,
    ) -> Result<()> {
        let (file, names) = self.read_inode(id).await?.ok_or(Errno::AccessDenied)?;
        if file.kind == FileKind::Directory
            || !self.has_name_in_scope(scope, names.into_iter(), Duration::ZERO).await?
        {
            return Err(Errno::AccessDenied.into());
        }
        scope.check_permission(&file, permission)
    }

    async fn has_name_in_scope<T>(
        &self,
        scope: Scope,
        names: impl Iterator<Item = (InodeId, T)>,
        max_age: Duration,
    ) -> Result<bool> {
        for (directory, _) in names {
            match self.check_ancestors(scope, directory, Permission::Search, max_age).await {
                Err(Error::Posix(_)) => {}
                result => return result.map(|_| true),
            }
        }
        Ok(false)
    }

    async fn read_inode(&self, inode: InodeId) -> Result<Option<NamedInode>> {
        let shard = inode.get_shard();
        match self.shards.upgrade().ok_or(Error::Busy)?.get_leader(shard) {
            Ok(leader) => leader.read_named_inode(inode).await.map_err(|_| Error::Busy),
            Err(_) if self.cluster.get_map().get_replicas(shard.into()).is_empty() => Ok(None),
            Err(_) => self.call_shard(shard, &ReadCommittedInode { inode }).await,
        }
    }

    async fn find_inode(&self, id: InodeId, max_age: Duration) -> Result<Option<Arc<Inode>>> {
        let cached = self.directories.lock().get(&id).cloned();
        let now = self.cluster.get_runtime().now();
        let is_valid =
            |time: Instant| now - time < max_age && time > *self.invalidation_time.lock();
        if let Some((directory, _)) = cached.filter(|(_, time)| is_valid(*time)) {
            return Ok(Some(directory));
        }
        let inode = self.read_inode(id).await?.map(|(inode, _)| Arc::new(inode));
        if let Some(directory) = inode.clone().filter(|inode| inode.kind == FileKind::Directory) {
            let mut directories = self.directories.lock();
            if directories.len() >= MAX_DIRECTORY_COUNT {
                directories.clear();
            }
            directories.insert(id, (directory, now));
        }
        Ok(inode)
    }

    /// The client would take another shard's `NotLeader` for that of its own request.
    async fn call_shard<R: Request>(&self, shard: ShardId, request: &R) -> Result<R::Response> {
        let deadline = self.cluster.get_runtime().now() + SHARD_TIMEOUT.get_value();
        self.cluster.call_leader(shard, request, deadline).await.map_err(|error| match error {
            Error::Posix(_) => error,
            _ => Error::Busy,
        })
    }
}

impl NamespaceGuard for Guard {
    fn get_key_generation(&self) -> u64 {
        self.timelines.lock().values().sum()
    }

    fn check_inode(
        &self,
        scope: Scope,
        id: InodeId,
        permission: Permission,
        has_capability: bool,
        can_wait: bool,
    ) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            if !has_capability {
                return match self.check_directory(scope, id, permission).await {
                    Err(Error::Posix(Errno::AccessDenied)) => {
                        self.check_undisclosed_file(scope, id, permission).await
                    }
                    result => result.map(drop),
                };
            }
            if permission == Permission::Hold {
                return Ok(());
            }
            self.check_file(scope, id, permission, can_wait).await
        })
    }

    fn get_applied_end<'a>(&'a self, log: &'a ApplyLog) -> BoxFuture<'a, Result<u64>> {
        Box::pin(async move {
            let shards = self.shards.upgrade().ok_or(Error::Busy)?;
            let leader = shards.wait_for_election(log.session.shard).await?;
            Ok(leader.read(|reader| reader.get_applied_end(log)))
        })
    }

    fn check_removal(
        &self,
        scope: Scope,
        directory: InodeId,
        name: Name,
        is_move: bool,
    ) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let inode = self.check_directory(scope, directory, Permission::Write).await?;
            let needs_ownership = scope.is_removal_restricted(&inode);
            let is_squashed_move = is_move && scope.is_root_squashed;
            if !needs_ownership && !is_squashed_move {
                return Ok(());
            }
            let shard = get_entry_shard(directory, &inode.partitions, &name);
            let request =
                Lookup { shard, directory, name, cache: CacheId::default(), is_prefetch: false };
            let Some(found) = self.call_shard(shard, &request).await?.value else { return Ok(()) };
            // A move changes the `..` of a directory.
            let needs_write = is_squashed_move && found.entry.kind == FileKind::Directory;
            let permissions =
                [(needs_ownership, Permission::Own), (needs_write, Permission::Write)];
            for (_, permission) in permissions.into_iter().filter(|(is_needed, _)| *is_needed) {
                let inode = self.find_inode(found.entry.inode, Duration::ZERO).await?;
                inode.map_or(Ok(()), |inode| scope.check_permission(&inode, permission))?;
            }
            Ok(())
        })
    }
}
