//! `copy_file_range`, which shares stripes instead of copying their bytes.

use std::ops::Range;
use std::sync::Arc;

use scopeguard::ScopeGuard;
use stripefold_protocol::metadata::{MAX_PAGE_LENGTH, Operation, SharedExtents};
use stripefold_protocol::{Errno, Error, Extent, Result};

use super::batch::Change;
use super::file::File;
use super::handle::{OpenFile, compute_end};

/// Below this length, a commit of its own costs more than copying the bytes.
pub const MIN_SHARED_LENGTH: u64 = 256 << 10;

impl OpenFile {
    /// Copies `range` of `source` to `offset`, and commits. Returns the copied length, which is short
    /// at the end of `source` and after an error.
    pub async fn copy_range(&self, source: &Self, range: Range<u64>, offset: u64) -> Result<u64> {
        let (source, metadata) = (&source.file, &self.file.context.metadata);
        source.commit().await?;
        source.revalidate(&metadata.get_inode(source.id).await?);
        let end = range.end.min(source.state.lock().inode.size);
        compute_end(offset, end.saturating_sub(range.start))?;
        // The kernel drops the pages of the copied range only after a successful reply.
        let discard_pages =
            scopeguard::guard((), |()| metadata.page_cache.discard_version(self.file.id));
        let mut length = 0;
        // Such a client cannot prove that it may refer to a stripe.
        let mut can_share = !metadata.get_cluster().get_rpc().get_scope().is_restricted();
        while range.start + length < end {
            match self
                .copy_part(source, range.start + length..end, offset + length, &mut can_share)
                .await
            {
                Err(error) if length == 0 => return Err(error),
                Ok(0) | Err(_) => break,
                Ok(part_length) => length += part_length,
            }
        }
        self.flush().await?;
        ScopeGuard::into_inner(discard_pages);
        Ok(length)
    }

    async fn copy_part(
        &self,
        source: &Arc<File>,
        range: Range<u64>,
        offset: u64,
        can_share: &mut bool,
    ) -> Result<u64> {
        let min_length = MIN_SHARED_LENGTH.min(range.end - range.start);
        if *can_share {
            let (length, extents) = source.list_shareable_extents(range.clone(), offset).await?;
            if length >= min_length {
                match self.share_extents(offset..offset + length, extents).await {
                    Err(Error::Posix(Errno::Stale | Errno::NotSupported)) => *can_share = false,
                    result => return result.map(|()| length),
                }
            }
        }
        let data = source.read(range.start..range.start + min_length).await?;
        self.write(offset, &data).await.map(|()| data.len() as u64)
    }

    async fn share_extents(&self, range: Range<u64>, extents: Vec<Extent>) -> Result<()> {
        let (file, metadata) = (&self.file, &self.file.context.metadata);
        if extents.is_empty() {
            file.open_batch(&mut file.state.lock()).add_change(Change::RemoveCapability);
        }
        file.state.lock().change_count += 1;
        file.commit().await?;
        self.check_failure(&file.state.lock())?;
        let length = extents.iter().map(|extent| extent.data.get_length()).sum();
        let _quota_charge = file.charge_quotas(Some(range.start), length).await?;
        let attributes = metadata.context.clock.date_changes(file.get_write_attributes(), true);
        let request = SharedExtents { inode: file.id, range, extents, attributes };
        let operation = Operation::ShareExtents(Box::new(request));
        let effects = metadata.mutations.mutate(file.id.get_shard(), operation).await?;
        for inode in effects.inodes.into_iter().filter(|inode| inode.id == file.id) {
            // A shard of release 0.5.0 reports 0.
            if let previous_version @ 1.. = effects.previous_data_version {
                metadata.page_cache.record_commit(&inode, previous_version);
                file.state.lock().own_commits.record_commit(previous_version, inode.data_version);
            }
            file.revalidate(&Arc::new(inode));
        }
        metrics::counter!("stripefold_client_shared_bytes_total").increment(length);
        Ok(())
    }
}

impl File {
    /// Returns the length of a prefix of `range` that can be shared, and its extents moved to `offset`.
    async fn list_shareable_extents(
        &self,
        range: Range<u64>,
        offset: u64,
    ) -> Result<(u64, Vec<Extent>)> {
        let view = self.get_extent_view(range.start).await?;
        let mut end =
            range.end.min(view.get_range().end).min(view.get_inode().size).max(range.start);
        let mut extents = Vec::new();
        for extent in view.iterate(range.start..end) {
            let Some(extent) = extent.intersect(range.start, end) else { continue };
            if extents.len() == MAX_PAGE_LENGTH
                || SharedExtents::find_shareable_stripe(&extent).is_none()
            {
                end = extent.offset;
                break;
            }
            extents.push(Extent { offset: extent.offset - range.start + offset, ..extent });
        }
        Ok((end - range.start, extents))
    }
}
