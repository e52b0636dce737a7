//! The operations on an open file.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use stripefold_protocol::metadata::AttributeChanges;
use stripefold_protocol::{Errno, Error, Inode, MAX_FILE_SIZE, Result, SecurityXattr};

use super::WriteBase;
use super::batch::{Change, Position};
use super::delayed_stores::is_temporary;
use super::file::{File, FileState};
use crate::space::Demand;
use crate::{AllocateMode, Permissions, SeekTarget, get_permissions};

/// One handle of a regular file.
///
/// After buffered writes are lost, every write and close of the handles that were open fails, so
/// that no data is stored behind the gap. An `fsync` reports the loss and clears it for its handle.
/// Stores that can be delayed are still accepted, since no call could report their refusal.
pub(crate) struct OpenFile {
    pub(super) file: Arc<File>,
    /// The file's `failure_count` at the open or the last `fsync`.
    pub(super) seen_failure_count: AtomicU64,
    /// See [`File::closed_mappings`].
    pub(super) closed_mapping: OnceLock<Arc<()>>,
    /// Its `close` and `fsync` also report doubtful stores, which leave no gap and fail no write.
    is_mappable: AtomicBool,
}

impl OpenFile {
    pub(super) fn new(file: Arc<File>) -> Self {
        let seen_failure_count = AtomicU64::new(file.state.lock().failure_count);
        Self {
            file,
            seen_failure_count,
            closed_mapping: OnceLock::new(),
            is_mappable: false.into(),
        }
    }

    pub fn allow_mapping(&self) {
        self.is_mappable.store(true, Ordering::Relaxed);
        self.keep_outdated_versions();
    }

    pub fn begin_unprivileged_write(&self) -> Arc<()> {
        self.file.unprivileged_writes.clone()
    }

    /// Later reads see at least the committed state `inode`.
    pub fn revalidate(&self, inode: Arc<Inode>) {
        self.file.revalidate(&inode);
    }

    pub fn get_data_version(&self) -> u64 {
        self.file.state.lock().inode.data_version
    }

    pub fn get_change_count(&self) -> u64 {
        self.file.state.lock().change_count
    }

    /// True if a page cache can hold bytes that were never stored.
    pub fn has_lost_writes(&self) -> bool {
        self.file.state.lock().failure_count > 0
    }

    /// The inode with the uncommitted changes, and whether there are any.
    pub fn get_overlaid_inode(&self) -> (Arc<Inode>, bool) {
        self.file.get_overlaid_inode()
    }

    /// Call before [`Self::get_overlaid_inode`] if its size must include every completed append.
    pub async fn wait_for_exact_size(&self) {
        self.file.wait_for_exact_size().await;
    }

    /// Like those of [`Self::get_overlaid_inode`], but the mode keeps bits that a change is clearing.
    pub fn get_permissions(&self) -> Permissions {
        let state = self.file.state.lock();
        state.batches.iter().fold(get_permissions(&state.inode), |(mode, uid, gid), batch| {
            let changes = &batch.attributes;
            (changes.mode.unwrap_or(mode), changes.uid.unwrap_or(uid), changes.gid.unwrap_or(gid))
        })
    }

    /// Short only at the end of the file.
    pub async fn read(&self, offset: u64, length: usize) -> Result<Bytes> {
        self.file.read(offset..offset.saturating_add(length as u64)).await
    }

    pub async fn seek(&self, offset: u64, target: SeekTarget) -> Result<u64> {
        self.file.seek(offset, target).await
    }

    pub async fn write(&self, offset: u64, data: &[u8]) -> Result<()> {
        self.write_with_base(offset, data, None).await
    }

    pub async fn write_with_base(
        &self,
        mut offset: u64,
        data: &[u8],
        mut base: Option<WriteBase>,
    ) -> Result<()> {
        compute_end(offset, data.len() as u64)?;
        for chunk in data.chunks(self.file.context.write_budget.batch_capacity) {
            let base = base.as_mut().map(|base| base.split_to(chunk.len()));
            self.buffer_data(Position::Offset(offset), chunk, base, None).await?;
            offset += chunk.len() as u64;
        }
        Ok(())
    }

    /// See [`crate::Client::write_without_replacing`].
    pub async fn write_without_replacing(&self, offset: u64, data: &[u8]) -> Result<()> {
        let (end, data_version) =
            (compute_end(offset, data.len() as u64)?, self.get_data_version());
        if offset < self.get_overlaid_inode().0.size {
            match Box::pin(self.seek(offset, SeekTarget::Data)).await {
                Ok(data_start) if data_start < end => return Err(Errno::Io.into()),
                Ok(_) | Err(Error::Posix(Errno::NoSuchOffset)) => {}
                Err(error) => return Err(error),
            }
        }
        self.buffer_data(Position::Offset(offset), data, None, Some(data_version)).await
    }

    /// `data` goes into one commit, so no other client's append comes between its bytes.
    pub async fn append(&self, kernel_offset: Option<u64>, data: &[u8]) -> Result<()> {
        compute_end(self.file.state.lock().inode.size, data.len() as u64)?;
        if data.is_empty() {
            Ok(())
        } else {
            self.buffer_data(Position::End { kernel_offset }, data, None, None).await
        }
    }

    /// Commits at once, unless `attributes` alone can join data that no close has flushed yet.
    pub async fn set_attributes(
        &self,
        size: Option<u64>,
        attributes: AttributeChanges,
    ) -> Result<()> {
        let size = size.map(|size| compute_end(0, size)).transpose()?;
        let commit = {
            let mut state = self.file.state.lock();
            let is_deferred = size.is_none() && state.has_open_batch(false);
            if size.is_some_and(|size| size < state.inode.size) {
                self.file.context.quotas.record_usage_release();
            }
            // The kernel has decided about the capabilities that this client knows. Another client can
            // have set others.
            let should_remove_capability =
                size.is_some() && !state.inode.security.has_value(SecurityXattr::Capability);
            let batch = self.file.add_attributes(&mut state, attributes, size.is_some());
            if should_remove_capability {
                batch.add_change(Change::RemoveCapability);
            }
            batch.is_acknowledged |= is_deferred;
            size.into_iter().for_each(|size| batch.add_change(Change::SetSize(size)));
            (!is_deferred).then(|| self.file.start_commit(&mut state))
        };
        if let Some(commit) = commit {
            commit.await?;
        }
        Ok(())
    }

    /// Checks that the range fits, but keeps no space for it: every write goes to a new stripe.
    pub async fn allocate(&self, offset: u64, length: u64, mode: AllocateMode) -> Result<()> {
        if length == 0 {
            return Err(Errno::InvalidArgument.into());
        }
        let end = compute_end(offset, length)?;
        if !matches!(mode, AllocateMode::PunchHole) {
            self.file.charge_quotas(Some(offset), length).await?.cancel_charge();
            // At least this much of the range has no data yet.
            let inode = self.file.state.lock().inode.clone();
            let present_bytes = inode.allocated_bytes.min(inode.size.saturating_sub(offset));
            self.file.context.space.check_allocation(length.saturating_sub(present_bytes)).await?;
        } else {
            self.file.context.quotas.record_usage_release();
        }
        let changes = match mode {
            AllocateMode::KeepSize => {
                // Only the times change, so it commits with the data that follows.
                let mut state = self.file.state.lock();
                let batch = self.file.open_batch(&mut state);
                if batch.changes.is_empty() {
                    batch.add_change(Change::RemoveCapability);
                    batch.add_change(Change::Extend(0));
                }
                return Ok(());
            }
            AllocateMode::Extend => vec![Change::Extend(end)],
            AllocateMode::PunchHole => vec![Change::PunchHole(offset..end)],
            AllocateMode::ZeroRange => vec![Change::PunchHole(offset..end), Change::Extend(end)],
        };
        let commit = {
            let mut state = self.file.state.lock();
            let batch = self.file.open_batch(&mut state);
            batch.add_change(Change::RemoveCapability);
            changes.into_iter().for_each(|change| batch.add_change(change));
            self.file.start_commit(&mut state)
        };
        commit.await
    }

    /// The `close` of one descriptor. An error stays, because a duplicate can be closed first.
    pub async fn flush(&self) -> Result<()> {
        self.file.save_changes().await?;
        self.check_stores(&self.file.state.lock())
    }

    /// `fsync`.
    pub async fn sync(&self) -> Result<()> {
        let result = self.file.save_changes().await;
        let state = self.file.state.lock();
        let result = result.and(self.check_stores(&state));
        self.seen_failure_count.store(state.failure_count, Ordering::Relaxed);
        result
    }

    fn check_stores(&self, state: &FileState) -> Result<()> {
        self.check_failure(state)?;
        let is_unseen = state.failure_count != self.seen_failure_count.load(Ordering::Relaxed);
        if is_unseen && self.is_mappable.load(Ordering::Relaxed) {
            Err(Errno::Io.into())
        } else {
            Ok(())
        }
    }

    pub(super) fn check_failure(&self, state: &FileState) -> Result<()> {
        let is_unseen = state.last_loss_number > self.seen_failure_count.load(Ordering::Relaxed);
        let failure = state.last_failure.as_ref().filter(|_| is_unseen).cloned();
        failure.map_or_else(|| self.file.context.metadata.sessions.check_not_fenced(), Err)
    }

    async fn buffer_data(
        &self,
        position: Position,
        data: &[u8],
        base: Option<WriteBase>,
        required_version: Option<u64>,
    ) -> Result<()> {
        let file = &self.file;
        let outlasts_outage = base.is_some() && self.can_delay_stores();
        let can_ignore = |error: &Error| outlasts_outage && is_temporary(error);
        let (offset, length) = (position.find_offset(), data.len() as u64);
        let quota_charge = match file.charge_quotas(offset, length).await {
            Err(Error::Posix(Errno::QuotaExceeded))
                if outlasts_outage
                    && Box::pin(self.may_exceed_quota(offset.unwrap_or(0), length)).await =>
            {
                Default::default()
            }
            Err(error) if can_ignore(&error) => Default::default(),
            result => result?,
        };
        let budget = &file.context.write_budget;
        let seal_batches = || file.context.seal_batches_if_over_budget();
        let charge = budget.charge(&file.budget, data.len(), seal_batches);
        let charge = match outlasts_outage {
            true => charge.await,
            false => file.context.wait_unless_delayed(charge).await?,
        };
        let (space, settings) = (&file.context.space, file.context.get_settings());
        let demand = Demand::for_data(data.len(), 1, settings);
        let needs_window =
            !space.can_skip_window(data.len()) || !file.state.lock().batches.is_empty();
        let start_commits = || file.context.seal_open_batches();
        // Each request for space would fail, after up to `request_timeout`.
        let is_delayed = outlasts_outage && file.state.lock().is_delayed();
        let reserve = || space.reserve(file.id.get_shard(), demand, needs_window, start_commits);
        let reservation = match is_delayed {
            true => Default::default(),
            false => match reserve().await {
                Err(error) if can_ignore(&error) => Default::default(),
                result => result?,
            },
        };
        let stored = match reservation.covers_stripes() || !needs_window || is_delayed {
            true => None,
            false => match Box::pin(file.store_before_acknowledging(data)).await {
                Err(error) if can_ignore(&error) => None,
                result => Some(result?),
            },
        };
        let mut state = file.state.lock();
        match outlasts_outage {
            true => file.context.metadata.sessions.check_not_fenced()?,
            false => self.check_failure(&state)?,
        }
        let open_batch = state.batches.back().filter(|batch| batch.is_open());
        if open_batch.is_some_and(|batch| {
            let has_no_space =
                !batch.reservation.covers_stripes() && !batch.reservation.has_grant();
            let can_join = reservation.covers_stripes() || is_delayed && has_no_space;
            !batch.get_bytes().is_empty()
                && (!can_join || batch.get_bytes().len() + data.len() > budget.batch_capacity)
        }) {
            file.seal_batch(&mut state);
        }
        state.change_count += u64::from(outlasts_outage);
        let batch = match outlasts_outage {
            true => file.open_store_batch(&mut state),
            false => file.open_batch(&mut state),
        };
        batch.is_acknowledged = true;
        batch.charge.merge(charge);
        batch.quota_charge.merge_charge(quota_charge);
        if let Some((offset, data_version)) = position.find_offset().zip(required_version) {
            batch.require_unchanged(offset..offset + data.len() as u64, data_version);
        }
        batch.add_data(position, data, base, &file.context.batch_buffers);
        let total = Demand::for_data(batch.get_bytes().len(), batch.changes.len(), settings);
        batch.reservation.grow(reservation, total);
        if let Some(stored) = stored {
            file.seal_stored_batch(&mut state, stored);
        } else if batch.is_full(budget.batch_capacity) {
            file.seal_batch(&mut state);
        }
        Ok(())
    }
}

pub(super) fn compute_end(offset: u64, length: u64) -> Result<u64> {
    let end = offset.checked_add(length).filter(|&end| end <= MAX_FILE_SIZE);
    end.ok_or(Errno::FileTooLarge.into())
}
