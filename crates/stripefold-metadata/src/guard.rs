//! Decides whether an inode is in a restricted certificate's scope. See docs/design/authorization.md.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{LeaseKey, Lookup};
use stripefold_protocol::{
    CacheId, Errno, Error, FileKind, Inode, InodeId, Name, Permission, Request, Result, Scope,
    ShardId, get_entry_shard,
};
use stripefold_rpc::{ClusterClient, NamespaceGuard};

use crate::node::Shards;
use crate::requests::ReadCommittedInode;
use crate::state::MAX_DIRECTORY_DEPTH;

/// For this long a directory stays accessible after it has left a scope.
const MAX_DIRECTORY_AGE: Duration = Duration::from_secs(1);
const MAX_DIRECTORY_COUNT: usize = 65_536;
const SHARD_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Guard {
    shards: Weak<Shards>,
    cluster: ClusterClient,
    /// Each with the time before it was read.
    directories: Mutex<FxHashMap<InodeId, (Arc<Inode>, Instant)>>,
}

impl Guard {
    pub fn new(shards: Weak<Shards>, cluster: ClusterClient) -> Self {
        Self { shards, cluster, directories: Mutex::default() }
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

    pub async fn is_lease_permitted(&self, scope: Scope, key: LeaseKey) -> Result<bool> {
        let permission = match key {
            LeaseKey::Attributes(_) => Permission::Inspect,
            LeaseKey::Contents(_) => Permission::Search,
            LeaseKey::Exclusive(_) => Permission::Own,
        };
        self.is_directory_permitted(scope, key.get_directory(), permission).await
    }

    /// A refusal never rests on cached directories.
    async fn check_directory(
        &self,
        scope: Scope,
        id: InodeId,
        permission: Permission,
    ) -> Result<Arc<Inode>> {
        match self.check_ancestors(scope, id, permission, MAX_DIRECTORY_AGE).await {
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
        let mut ancestor = directory.clone();
        for _ in 0..MAX_DIRECTORY_DEPTH {
            if ancestor.id == scope.root {
                return scope.check_permission(&directory, permission).map(|()| directory);
            }
            if ancestor.id == InodeId::ROOT || ancestor.kind != FileKind::Directory {
                break;
            }
            ancestor = self.find_inode(ancestor.parent, max_age).await?.ok_or(Errno::Stale)?;
            scope.check_permission(&ancestor, Permission::Search)?;
        }
        Err(Errno::AccessDenied.into())
    }

    async fn find_inode(&self, id: InodeId, max_age: Duration) -> Result<Option<Arc<Inode>>> {
        let cached = self.directories.lock().get(&id).cloned();
        let now = self.cluster.get_runtime().now();
        if let Some((directory, _)) = cached.filter(|(_, time)| now - *time < max_age) {
            return Ok(Some(directory));
        }
        let shard = id.get_shard();
        let inode = match self.shards.upgrade().ok_or(Error::Busy)?.get_leader(shard) {
            Ok(leader) => {
                leader
                    .query(move |reader| reader.read_inode(id))
                    .await
                    .map_err(|_| Error::Busy)?
                    .value
            }
            Err(_) if self.cluster.get_map().get_replicas(shard.into()).is_empty() => None,
            Err(_) => self.call_shard(shard, &ReadCommittedInode { inode: id }).await?,
        };
        let inode = inode.map(Arc::new);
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
        let deadline = self.cluster.get_runtime().now() + SHARD_TIMEOUT;
        self.cluster.call_leader(shard, request, deadline).await.map_err(|error| match error {
            Error::Posix(_) => error,
            _ => Error::Busy,
        })
    }
}

impl NamespaceGuard for Guard {
    fn check_inode(
        &self,
        scope: Scope,
        id: InodeId,
        permission: Permission,
        has_capability: bool,
    ) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            if !has_capability {
                return self.check_directory(scope, id, permission).await.map(drop);
            }
            if !scope.is_root_squashed || permission == Permission::Inspect {
                return Ok(());
            }
            // An absent file is deleted, or has a number that is reserved for this client.
            let file = self.find_inode(id, Duration::ZERO).await?;
            file.map_or(Ok(()), |file| scope.check_permission(&file, permission))
        })
    }

    fn check_removal(
        &self,
        scope: Scope,
        directory: InodeId,
        name: Name,
    ) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let inode = self.check_directory(scope, directory, Permission::Write).await?;
            if !scope.is_removal_restricted(&inode) {
                return Ok(());
            }
            let shard = get_entry_shard(directory, &inode.partitions, &name);
            let request = Lookup { shard, directory, name, cache: CacheId::default() };
            match self.call_shard(shard, &request).await?.value {
                Some(found) => {
                    self.check_inode(scope, found.entry.inode, Permission::Own, true).await
                }
                None => Ok(()),
            }
        })
    }
}
