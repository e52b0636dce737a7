//! Reads directories and their descendants in this shard, level by level.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::try_join_all;
use stripefold_protocol::clients::DirectoryLoad;
use stripefold_protocol::metadata::{
    DIRECTORY_WEIGHT, LeaseKey, MAX_TREE_WEIGHT, ReadTree, TreeDirectory, TreeItem, Versioned,
};
use stripefold_protocol::{CacheId, InodeId, Permission, Result, Scope};

use crate::leader::Leader;

/// Each directory is a query of its own, so that the shard's lock is held for one page at most.
const MAX_CONCURRENT_QUERIES: usize = 16;

impl Leader {
    pub async fn read_tree(
        self: Arc<Self>,
        scope: Scope,
        request: ReadTree,
    ) -> Result<Versioned<Vec<TreeItem>>> {
        let ReadTree { directories, max_weight, should_materialize, cache, .. } = request;
        let (mut queue, mut items) = (VecDeque::from(directories), Vec::new());
        let mut remaining_weight = max_weight.clamp(1, MAX_TREE_WEIGHT);
        let should_materialize = should_materialize || scope.is_restricted();
        while remaining_weight > 0 && !queue.is_empty() {
            let batch: Vec<_> = queue.drain(..queue.len().min(MAX_CONCURRENT_QUERIES)).collect();
            batch.iter().for_each(|id| self.reads.record_load(*id, DirectoryLoad::ONE_READ));
            let queries = batch
                .into_iter()
                .map(|id| self.read_tree_item(scope, id, cache, should_materialize));
            for item in try_join_all(queries).await? {
                if remaining_weight == 0 {
                    break;
                }
                let weight =
                    item.content.as_ref().map_or(DIRECTORY_WEIGHT, TreeDirectory::get_weight);
                remaining_weight = remaining_weight.saturating_sub(weight);
                let subdirectories =
                    item.content.iter().flat_map(TreeDirectory::list_subdirectories);
                // A client that holds the lease probably has the listing, and otherwise asks for it.
                self.read(|reader| {
                    queue.extend(subdirectories.filter(|id| {
                        id.get_shard() == self.shard && !reader.has_contents_lease(*id, cache)
                    }))
                });
                items.push(item);
            }
        }
        let index = items.iter().map(|item| item.index).min();
        Ok(Versioned { index: index.unwrap_or_default(), value: items })
    }

    async fn read_tree_item(
        self: &Arc<Self>,
        scope: Scope,
        id: InodeId,
        cache: CacheId,
        should_materialize: bool,
    ) -> Result<TreeItem> {
        let is_permitted =
            self.node.guard.is_directory_permitted(scope, id, Permission::Read).await?;
        let is_contended =
            self.leases.is_contended(self.runtime.now(), LeaseKey::Contents(id), cache);
        let query = self.query_in_pool(move |reader| match is_contended || !is_permitted {
            true => Ok(None),
            false if !should_materialize && reader.is_in_attached_image(id)? => Ok(None),
            false => reader.read_idle_directory(id, cache),
        });
        let Versioned { index, value: content } =
            self.order_after_revocations(cache, query.await).await?;
        Ok(TreeItem { id, index, content })
    }
}
