//! Tells a reader whether its bytes are still those of one version.

use std::ops::Range;

use stripefold_protocol::metadata::ListChangedRanges;
use stripefold_protocol::{InodeId, Result};

use super::Client;
use crate::{AttributeReply, FileHandle, FileVersion};

impl Client {
    /// Keeps the bytes from `offset` on for [`Self::has_bytes`].
    pub async fn get_file_version(&self, handle: FileHandle, offset: u64) -> Result<FileVersion> {
        self.0.open_files.get_handle(handle)?.file.get_file_version(offset).await
    }

    /// True if `version` of the file of `handle` is known to have `data` at `offset`.
    pub async fn has_bytes(
        &self,
        (handle, version): (FileHandle, &FileVersion),
        offset: u64,
        data: &[u8],
    ) -> Result<bool> {
        Ok(self.0.open_files.get_handle(handle)?.file.has_bytes(version, offset, data).await)
    }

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
