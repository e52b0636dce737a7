//! Reads of inodes that recall no write lease.

use std::collections::BTreeMap;

use stripefold_protocol::metadata::{GetCommittedInodes, GetInodes, MAX_PAGE_LENGTH};
use stripefold_protocol::{Inode, InodeId, Result};

use super::Metadata;

impl Metadata {
    /// Returns those of `ids` that exist, without their extents.
    pub async fn fetch_committed_inodes(
        &self,
        ids: impl IntoIterator<Item = InodeId>,
    ) -> Result<Vec<Inode>> {
        let (mut groups, mut inodes) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        ids.into_iter().for_each(|id| groups.entry(id.get_shard()).or_default().push(id));
        for (shard, ids) in groups {
            for chunk in ids.chunks(MAX_PAGE_LENGTH) {
                let cache = self.cache.get_cache_id();
                let request =
                    GetCommittedInodes(GetInodes { shard, inodes: chunk.to_vec(), cache });
                let reply = self.sessions.query_shard(shard, &request).await?;
                inodes.extend(reply.value.into_iter().flatten());
            }
        }
        Ok(inodes)
    }
}
