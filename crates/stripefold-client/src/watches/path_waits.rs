//! Waits until a path exists. It reads committed state and takes no lease, so no writer waits for it.

use std::sync::Arc;

use bytes::Bytes;
use stripefold_platform::Backoff;
use stripefold_protocol::metadata::{FoundEntry, Lookup, LookupCommitted, WatchKey};
use stripefold_protocol::{
    EXECUTE_ACCESS, Errno, Error, FileKind, Inode, InodeId, Name, Result, UserCredentials,
    get_entry_shard,
};

use super::Watches;
use super::subscriptions::{ChangeQueue, OUTAGE_BACKOFF, Subscription};

/// As in Linux. It also ends a cycle of symlinks.
const MAX_SYMLINK_COUNT: usize = 40;

#[derive(Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum PathWaitResult {
    Exists,
    /// The path leads out of the start directory, to this absolute path or relative to that directory.
    Leaves(Bytes),
}

impl Watches {
    /// Follows symlinks. Also waits while `user` cannot search a directory on the path.
    pub async fn wait_for_path(
        &self,
        start: InodeId,
        path: &[u8],
        user: &UserCredentials,
    ) -> Result<PathWaitResult> {
        let (queue, mut backoff) = (Arc::default(), OUTAGE_BACKOFF);
        loop {
            let mut subscriptions = Vec::new();
            match self.resolve_committed_path(start, path, user, &queue, &mut subscriptions).await {
                Ok(Some(result)) => return Ok(result),
                Ok(None) => queue.wait_for_change().await,
                // A directory on the path was removed during the walk.
                Err(Error::Posix(Errno::Stale)) => backoff.wait(self.metadata.get_runtime()).await,
                Err(error) => self.wait_after_outage(error, &mut backoff).await?,
            }
        }
    }

    /// Returns `error` unless a later attempt can succeed.
    pub(super) async fn wait_after_outage(
        &self,
        error: Error,
        backoff: &mut Backoff,
    ) -> Result<()> {
        let is_outage = error.is_transient() || matches!(error, Error::Unavailable(_));
        if !is_outage || self.metadata.sessions.find_fence().is_some() {
            return Err(error);
        }
        backoff.wait(self.metadata.get_runtime()).await;
        Ok(())
    }

    /// Returns `None` if a name is absent or hidden. Then `queue` learns of each change of a name on the path.
    async fn resolve_committed_path(
        &self,
        start: InodeId,
        path: &[u8],
        user: &UserCredentials,
        queue: &Arc<ChangeQueue>,
        subscriptions: &mut Vec<Subscription>,
    ) -> Result<Option<PathWaitResult>> {
        let split_path =
            |path: &[u8]| Vec::from_iter(path.rsplit(|byte| *byte == b'/').map(<[u8]>::to_vec));
        let (mut components, mut symlink_count) = (split_path(path), 0);
        let mut inodes = vec![self.read_committed_inode(start).await?.ok_or(Errno::NotFound)?];
        let leave_tree = |prefix: &[u8], mut components: Vec<Vec<u8>>| {
            components.push(prefix.to_vec());
            components.reverse();
            Ok(Some(PathWaitResult::Leaves(components.join(&b'/').into())))
        };
        while let Some(component) = components.pop() {
            let directory = &inodes[inodes.len() - 1];
            // A directory can still replace it.
            if directory.kind != FileKind::Directory {
                return Ok(None);
            }
            let can_search = |directory: &Inode| {
                user.check_access(&directory.get_access_rules(), EXECUTE_ACCESS).is_ok()
            };
            // A copy gives a directory its mode last.
            if !can_search(directory) {
                let key = (directory.id.get_shard(), WatchKey::Contents(directory.id));
                subscriptions.push(self.subscriptions.subscribe_to_key(key, queue, 0, user.uid)?);
                let current = self.read_committed_inode(directory.id).await?;
                if !can_search(&current.ok_or(Errno::Stale)?) {
                    return Ok(None);
                }
            }
            let name = match &component[..] {
                b"" | b"." => continue,
                b".." if inodes.len() == 1 => return leave_tree(b"..", components),
                b".." => {
                    inodes.pop();
                    continue;
                }
                name => Name::new(name)?,
            };
            let lookup =
                self.look_up_committed_name(directory, name, user.uid, queue, subscriptions);
            let Some(found) = lookup.await? else { return Ok(None) };
            let inode = match found.inode {
                Some(inode) => inode,
                None => self.read_committed_inode(found.entry.inode).await?.ok_or(Errno::Stale)?,
            };
            if inode.kind != FileKind::Symlink {
                inodes.push(inode);
            } else if inode.symlink_target.starts_with(b"/") {
                return leave_tree(&inode.symlink_target, components);
            } else if symlink_count < MAX_SYMLINK_COUNT {
                symlink_count += 1;
                components.extend(split_path(&inode.symlink_target));
            } else {
                return Err(Error::Invalid(format!("path has over {MAX_SYMLINK_COUNT} symlinks")));
            }
        }
        Ok(Some(PathWaitResult::Exists))
    }

    async fn look_up_committed_name(
        &self,
        directory: &Inode,
        name: Name,
        uid: u32,
        queue: &Arc<ChangeQueue>,
        subscriptions: &mut Vec<Subscription>,
    ) -> Result<Option<FoundEntry>> {
        let (shard, directory) =
            (get_entry_shard(directory.id, &directory.partitions, &name), directory.id);
        for key in
            [WatchKey::Name(directory, name.compute_hash(directory)), WatchKey::Split(directory)]
        {
            subscriptions.push(self.subscriptions.subscribe_to_key((shard, key), queue, 0, uid)?);
        }
        let (metadata, is_prefetch) = (&self.metadata, true);
        let cache = metadata.cache.get_cache_id();
        let request = LookupCommitted(Lookup { shard, directory, name, cache, is_prefetch });
        match metadata.sessions.query_shard(shard, &request).await {
            Err(Error::DirectorySplit { .. } | Error::Posix(Errno::NotFound)) => {
                Err(Errno::Stale.into())
            }
            result => Ok(result?.value),
        }
    }

    pub(super) async fn read_committed_inode(&self, id: InodeId) -> Result<Option<Inode>> {
        Ok(self.read_committed_inodes([id]).await?.pop())
    }

    /// Omits removed inodes.
    pub(super) async fn read_committed_inodes(
        &self,
        ids: impl IntoIterator<Item = InodeId>,
    ) -> Result<Vec<Inode>> {
        let mut inodes = self.metadata.fetch_committed_inodes(ids).await?;
        inodes.retain(|inode| inode.link_count > 0);
        Ok(inodes)
    }
}
