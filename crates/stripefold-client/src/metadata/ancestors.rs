//! The directories above an inode, from their last known state while a shard is unavailable.

use std::collections::BTreeSet;
use std::sync::Arc;

use stripefold_protocol::timing::Tunable;
use stripefold_protocol::usage::GetNameCounts;
use stripefold_protocol::{Errno, Error, Inode, InodeId, Result};

use super::Metadata;

/// Parents that were read at different times can form a cycle. Shorter paths are not checked for one.
const MIN_CYCLE_CHECK_DEPTH: usize = 256;
/// After this time the read of an ancestor gives way to its last known state.
const ANCESTOR_TIMEOUT: Tunable = Tunable::from_secs(1);

impl Metadata {
    /// The directories above all names of a file, or above its last name.
    pub async fn list_file_ancestors(self: &Arc<Self>, id: InodeId) -> Result<Vec<InodeId>> {
        let (inode, mut ancestors) = match self.get_inode(id).await {
            Err(Error::Posix(Errno::Stale)) => return Ok(Vec::new()),
            result => (result?, Vec::new()),
        };
        let mut directories = vec![inode.parent];
        if inode.is_relinked {
            // The shard does not know the names in this client's log.
            self.log.sync_logs().await?;
            let reply =
                self.sessions.query_shard(id.get_shard(), &GetNameCounts { inode: id }).await?;
            directories.extend(reply.value.into_iter().map(|(directory, _)| directory));
        }
        for directory in directories {
            self.visit_ancestors(directory, |inode| ancestors.push(inode.id)).await?;
        }
        Ok(ancestors)
    }

    /// Starts with `directory` itself.
    pub async fn visit_ancestors(
        self: &Arc<Self>,
        mut directory: InodeId,
        mut visit_inode: impl FnMut(&Inode),
    ) -> Result<()> {
        let mut visited_ids = BTreeSet::new();
        for depth in 0.. {
            if depth >= MIN_CYCLE_CHECK_DEPTH && !visited_ids.insert(directory) {
                break;
            }
            let inode = match self.get_ancestor(directory).await {
                // A hard link can be outside the scope of the certificate.
                Err(Error::Posix(Errno::Stale | Errno::AccessDenied)) => break,
                result => result?,
            };
            visit_inode(&inode);
            if inode.parent == directory || inode.link_count == 0 {
                break;
            }
            directory = inode.parent;
        }
        Ok(())
    }

    /// Returns the last known state while the shard of `directory` is unavailable, so that its outage
    /// does not stop the changes in other shards below it. Without such a state, the read has to succeed.
    async fn get_ancestor(self: &Arc<Self>, directory: InodeId) -> Result<Arc<Inode>> {
        if let Some(inode) = self.cache.find_inode(directory) {
            return Ok(inode);
        }
        let (shard, now) = (directory.get_shard(), self.get_runtime().now());
        let read_inode = Box::pin(self.get_parent_inode(directory));
        let Some(stale_inode) =
            self.cache.access_shard(shard, |cache| cache.find_stale_inode(directory))
        else {
            return read_inode.await;
        };
        let start = self.unresponsive_shards.lock().get(&shard).copied().unwrap_or(now);
        let deadline = start + ANCESTOR_TIMEOUT.get_value();
        if now >= deadline {
            return Ok(stale_inode);
        }
        match self.get_runtime().run_until(deadline, read_inode).await {
            Ok(Err(error)) if error.to_errno() == Errno::Io => {}
            Ok(result) => return result,
            Err(_) if self.unresponsive_shards.lock().insert(shard, start).is_none() => {
                let metadata = self.clone();
                self.context.spawn_background(async move {
                    drop(metadata.fetch_inode(directory).await);
                    metadata.unresponsive_shards.lock().remove(&shard);
                });
            }
            Err(_) => {}
        }
        Ok(stale_inode)
    }

    /// The last known state of `id`, even without a valid lease, if its link count is 0.
    pub fn find_unnamed_inode(&self, id: InodeId) -> Option<Arc<Inode>> {
        self.find_last_known_inode(id).filter(|inode| inode.link_count == 0)
    }

    /// True if the last known link count of `id` is above 1.
    pub fn has_several_links(&self, id: InodeId) -> bool {
        self.find_last_known_inode(id).is_some_and(|inode| inode.link_count > 1)
    }

    fn find_last_known_inode(&self, id: InodeId) -> Option<Arc<Inode>> {
        self.cache.access_shard(id.get_shard(), |cache| {
            cache.find_inode(id).or_else(|| cache.find_stale_inode(id))
        })
    }

    /// The last known result of [`Self::list_file_ancestors`], if all of it is cached.
    pub fn find_cached_file_ancestors(&self, id: InodeId) -> Option<Vec<InodeId>> {
        let inode = self
            .find_last_known_inode(id)
            .filter(|inode| inode.link_count > 0 && !inode.is_relinked)?;
        Some(self.list_cached_ancestors(inode.parent))
            .filter(|ids| ids.last() == Some(&InodeId::ROOT))
    }

    /// `directory` and its last known ancestors, as far as they are cached.
    pub fn list_cached_ancestors(&self, directory: InodeId) -> Vec<InodeId> {
        let find_parent = |id: &InodeId| {
            self.find_last_known_inode(*id).map(|inode| inode.parent).filter(|parent| parent != id)
        };
        let mut visited_ids = BTreeSet::new();
        let ancestors = std::iter::successors(Some(directory), find_parent);
        ancestors.take_while(|id| visited_ids.insert(*id)).collect()
    }
}
