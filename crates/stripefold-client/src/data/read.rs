//! Reads of a file range.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use stripefold_platform::{Backoff, Instant};
use stripefold_protocol::clients::FenceReason;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, Extent, ExtentData, Result};
use stripefold_stripes::{Piece, REFUSAL_TIMEOUT, concatenate, read_piece};

use super::batch::Batch;
use super::extents::ExtentView;
use super::file::File;
use super::overlay::ReadOverlay;
use super::{Context, OpenFile};
use crate::pauses::retry_after_pauses;

/// How long a file that stays open is read without checking for other clients' commits.
const MAX_INODE_AGE: Tunable = Tunable::from_secs(1);
const MAX_CONCURRENT_PIECES: usize = 64;
/// Readahead serves longer reads well, and one stream would evict all other entries.
const MAX_SHORT_READ_LENGTH: u64 = 128 << 10;

impl OpenFile {
    /// The start of the oldest read that waits for the commit of appends.
    pub fn find_blocked_read_start(&self) -> Option<Instant> {
        self.file.blocked_read_starts.lock().first().copied()
    }

    pub fn cache_short_reads(&self) {
        self.file.state.lock().should_cache_short_reads = true;
    }
}

impl File {
    pub(super) async fn read(self: &Arc<Self>, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let (has_appends, needs_revalidation) = {
            let state = self.state.lock();
            let is_old =
                self.context.runtime.now() - state.validation_time > MAX_INODE_AGE.get_value();
            let is_at_end = range.start >= state.inode.size && state.batches.is_empty();
            (state.has_appends(), is_old || is_at_end)
        };
        if has_appends {
            // Only the commit determines the offsets of appended bytes.
            self.run_blocked_read(async { self.commit().await }).await?;
        } else if needs_revalidation {
            self.refresh_inode().await?;
        }
        // Taken first, so that a change that is committed in between is in both parts.
        let overlay = self.create_verified_overlay(&range).await?;
        let committed = match overlay.covers(&range) {
            true => Bytes::new(),
            false => self.read_committed(range.clone()).await?,
        };
        self.verify_read_version().await?;
        let changed = match overlay.find_base_version() {
            Some(version) => self.fetch_changed_ranges(version, range.clone()).await?,
            None => Default::default(),
        };
        Ok(overlay.apply(&range, committed, &changed))
    }

    /// Call after a read. If a lock of this client has passed on, a newer version can have half of the
    /// next holder's changes, and does not match the own uncommitted ones.
    async fn verify_read_version(&self) -> Result<()> {
        let data_version = match &*self.state.lock() {
            state if state.inode.data_version <= state.verified_version => return Ok(()),
            state => state.inode.data_version,
        };
        let metadata = &self.context.metadata;
        Box::pin(
            metadata.context.run_with_deadline(|deadline| metadata.sessions.verify_locks(deadline)),
        )
        .await?;
        let mut state = self.state.lock();
        state.verified_version = state.verified_version.max(data_version);
        Ok(())
    }

    async fn refresh_inode(&self) -> Result<()> {
        // A fenced client still loads pages, since a failure would be a SIGBUS.
        if self.context.metadata.sessions.find_fence() != Some(FenceReason::LostChanges) {
            self.revalidate(&self.context.metadata.get_inode(self.id).await?);
        }
        Ok(())
    }

    /// The gap between the committed size and an uncommitted change is a hole only if that size was
    /// current after the change. Another client can have appended before it.
    async fn create_verified_overlay(self: &Arc<Self>, range: &Range<u64>) -> Result<ReadOverlay> {
        let mut verified_end = range.start;
        loop {
            let (overlay, committed_size, needs_merge) = {
                let state = self.state.lock();
                let needs_merge = state.has_outdated_write_back_without_copy(range);
                (state.create_read_overlay(range), state.inode.size, needs_merge)
            };
            if needs_merge {
                self.run_blocked_read(async { self.commit().await }).await?;
                continue;
            }
            match overlay.find_gap_end(verified_end.max(committed_size)..range.end) {
                Some(end) => verified_end = end,
                None => return Ok(overlay),
            }
            self.refresh_inode().await?;
        }
    }

    /// Returns once the overlaid size is exact. An inode that has changed during the commit of an
    /// append may or may not include that append, which only the result of the commit tells.
    pub(super) async fn wait_for_exact_size(&self) {
        loop {
            let commit = {
                let mut state = self.state.lock();
                let version = state.inode.data_version;
                let is_outdated = |batch: &&mut Batch| {
                    batch.append_base_version.is_some_and(|base| base != version)
                };
                let Some(batch) = state.batches.iter_mut().find(is_outdated) else { return };
                batch.add_waiter()
            };
            // The writer receives the error of a failed commit.
            if self.run_blocked_read(commit).await.is_err() {
                return;
            }
        }
    }

    /// Awaits `commit` on behalf of a call that can keep the kernel from dropping pages.
    async fn run_blocked_read<T>(&self, commit: impl Future<Output = T>) -> T {
        let start = self.context.runtime.now();
        self.blocked_read_starts.lock().push(start);
        scopeguard::defer! {
            let mut starts = self.blocked_read_starts.lock();
            if let Some(index) = starts.iter().position(|time| *time == start) {
                starts.remove(index);
            }
        }
        commit.await
    }

    /// Each part takes its bytes and the file size from one view, so a concurrent truncation makes
    /// the read short and never fills it with zeros.
    pub(super) async fn read_committed(&self, range: Range<u64>) -> Result<Bytes> {
        let data_version = self.state.lock().inode.data_version;
        let cached = match self.find_staged_content(&range) {
            None => self.read_cached_content(&range).await,
            staged => staged,
        };
        if let Some(bytes) = cached {
            self.state.lock().record_cached_read(data_version, range.start, &bytes);
            return Ok(bytes);
        }
        if range.start == 0 {
            let inode = self.state.lock().inode.clone();
            self.context.prefetch_siblings(&inode);
        }
        self.read_stripes(range, true).await
    }

    pub(super) async fn read_stripes(
        &self,
        range: Range<u64>,
        can_extents_change: bool,
    ) -> Result<Bytes> {
        let read = |deadline| self.read_stripes_until(range.clone(), can_extents_change, deadline);
        retry_after_pauses(&self.context.runtime, &mut self.context.compute_deadline(), read).await
    }

    async fn read_stripes_until(
        &self,
        range: Range<u64>,
        can_extents_change: bool,
        deadline: Instant,
    ) -> Result<Bytes> {
        let runtime = &self.context.runtime;
        let mut refusal_deadline = None;
        let (mut parts, mut position, mut backoff) = (Vec::new(), range.start, Backoff::FOREGROUND);
        let mut view = self.get_extent_view(position).await?;
        self.cache_staged_view(&view).await;
        self.read_ahead(&view, &range);
        let should_cache = range.end - range.start < MAX_SHORT_READ_LENGTH
            && self.state.lock().should_cache_short_reads;
        loop {
            let size = view.get_inode().size;
            let end = range.end.min(size).min(view.get_range().end).max(position);
            match self.context.read_extents(&view, position..end, should_cache, deadline).await {
                Ok(new_parts) => {
                    parts.extend(new_parts);
                    position = end;
                    if position >= range.end.min(size) {
                        return Ok(concatenate(parts));
                    }
                    view = self.get_extent_view(position).await?;
                }
                Err(error @ Error::Posix(_)) => return Err(error),
                Err(error) => {
                    let now = runtime.now();
                    let is_refused = !error.is_transient()
                        && now
                            >= *refusal_deadline.get_or_insert(now + REFUSAL_TIMEOUT.get_value());
                    if is_refused || now >= deadline {
                        tracing::error!(inode = %self.id, offset = position, %error, "read failed");
                        Box::pin(self.context.nodes.record_read_failure()).await;
                        return Err(error);
                    }
                    // The map can lack the stripe's group or holders if its source is silent.
                    if error != Error::Busy {
                        let cluster = &self.context.nodes.cluster;
                        cluster.require_map_version(cluster.get_map().version + 1);
                    }
                    backoff.wait(runtime).await;
                    // The stripe can have been overwritten or compacted, and then deleted.
                    if can_extents_change && matches!(error, Error::Unavailable(_) | Error::Timeout)
                    {
                        let version = view.get_inode().version;
                        view = self.refetch_extent_view(position).await?;
                        refusal_deadline.take_if(|_| view.get_inode().version != version);
                    }
                }
            }
        }
    }
}

enum Part {
    Ready(Bytes),
    Stored(Piece),
}

impl Context {
    /// Returns the consecutive parts of `range`, which `view` covers.
    pub(super) async fn read_extents(
        &self,
        view: &ExtentView,
        range: Range<u64>,
        should_cache: bool,
        deadline: Instant,
    ) -> Result<Vec<Bytes>> {
        let create_hole = |length: u64| Part::Ready(vec![0; length as usize].into());
        let (mut parts, mut position) = (Vec::new(), range.start);
        for extent in view.iterate(range.clone()) {
            let Some(extent) = extent.intersect(position, range.end) else { continue };
            if extent.offset > position {
                parts.push(create_hole(extent.offset - position));
            }
            position = extent.get_end();
            match extent {
                Extent { data: ExtentData::Inline(bytes), .. } => parts.push(Part::Ready(bytes)),
                Extent { data: ExtentData::Stripe { stripe, offset, length }, .. } => {
                    if let Some(bytes) = self.find_cached_range(stripe.id, offset, length) {
                        parts.push(Part::Ready(bytes));
                        continue;
                    }
                    let pieces = Piece::split_range(stripe, offset, length)?;
                    parts.extend(pieces.into_iter().map(Part::Stored));
                }
            }
        }
        if range.end > position {
            parts.push(create_hole(range.end - position));
        }
        if parts.len() > 1 {
            self.prefetch_shared_spans(&parts);
        }
        let inode = view.get_inode();
        let should_cache = should_cache
            || inode.is_from_image && inode.size <= self.cloned_ranges.max_length as u64;
        let reads = stream::iter(parts).map(|part| self.read_part(part, should_cache, deadline));
        reads.buffered(MAX_CONCURRENT_PIECES).try_collect().await
    }

    /// A file that was written with seeks, such as an object file, has many pieces per fragment.
    fn prefetch_shared_spans(&self, parts: &[Part]) {
        let pieces = parts.iter().filter_map(|part| match part {
            Part::Stored(piece) => Some((0, *piece)),
            Part::Ready(_) => None,
        });
        let spans = self.merge_absent(pieces.collect());
        for span in spans.iter().filter(|span| span.used_ranges.len() > 1) {
            self.prefetch(span);
        }
    }

    async fn read_part(&self, part: Part, should_cache: bool, deadline: Instant) -> Result<Bytes> {
        let piece = match part {
            Part::Ready(bytes) => return Ok(bytes),
            Part::Stored(piece) => piece,
        };
        let bytes = match self.prefetches.read(&piece).await {
            Some(bytes) => bytes,
            None => self.fetch_piece(piece, deadline).await?,
        };
        if should_cache {
            self.cloned_ranges.insert(piece.stripe.id, piece.start, &bytes);
        }
        Ok(bytes)
    }

    pub(super) fn fetch_piece(
        &self,
        piece: Piece,
        deadline: Instant,
    ) -> impl Future<Output = Result<Bytes>> + use<> {
        let (nodes, disk_cache) = (self.nodes.clone(), self.disk_cache.get().cloned());
        async move {
            // The cache holds whole blocks.
            match disk_cache.filter(|_| nodes.find_partial_access(&piece.stripe).is_none()) {
                Some(cache) => Box::pin(cache.read_piece(&nodes, piece, deadline)).await,
                None => read_piece(&nodes, piece, deadline).await,
            }
        }
    }

    pub(super) fn is_on_disk(&self, piece: &Piece) -> bool {
        self.disk_cache.get().is_some_and(|cache| cache.contains(piece))
    }
}
