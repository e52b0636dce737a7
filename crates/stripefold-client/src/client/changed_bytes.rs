//! Tells a reader whether its bytes are still those of one version.

use std::ops::Range;

use stripefold_protocol::metadata::ListChangedRanges;
use stripefold_protocol::{InodeId, Result};

use super::Client;
use crate::AttributeReply;

impl Client {
    /// For an open file. True if a read of `range` before this call can have returned other bytes than
    /// those of `data_version`, because of another client's commit.
    pub async fn has_changed_bytes(
        &self,
        inode: InodeId,
        data_version: u64,
        range: Range<u64>,
    ) -> Result<bool> {
        let is_unchanged = |reply: AttributeReply| reply.inode.data_version == data_version;
        if range.is_empty() || self.get_open_attributes(inode).is_some_and(is_unchanged) {
            return Ok(false);
        }
        let metadata = &self.0.metadata;
        let cache = metadata.cache.get_cache_id();
        let request = ListChangedRanges { inode, cache, data_version, range };
        Ok(!metadata.sessions.query_shard(inode.get_shard(), &request).await?.value.is_empty())
    }
}
