//! The state that all handles of one inode share.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::AttributeChanges;
use stripefold_protocol::{Error, Inode, InodeId, Result};
use tokio::sync::{Notify, Semaphore};

use super::Context;
use super::append_log::AppendLog;
use super::batch::Batch;
use super::extents::{ExtentCache, OutdatedVersions};
use super::own_commits::OwnCommits;
use super::readahead::StreamDetector;

/// Encoding and sending this much on the caller's thread is faster than waking another thread.
const MAX_EAGER_UPLOAD_LENGTH: usize = 64 << 10;

pub(super) struct File {
    pub id: InodeId,
    pub context: Arc<Context>,
    pub budget: Arc<Semaphore>,
    /// Signals a batch that is sealed and whose upload has ended.
    pub batch_ready: Notify,
    /// Each running write of an unprivileged process holds a clone.
    pub unprivileged_writes: Arc<()>,
    /// Each handle that can be mapped writably holds a clone from its first `close` on.
    pub closed_mappings: Arc<()>,
    pub state: Mutex<FileState>,
    /// The start of each read that waits for the commit of appends, oldest first.
    pub blocked_read_starts: Mutex<Vec<Instant>>,
}

pub(super) struct FileState {
    /// The newest committed state that this client has seen.
    pub inode: Arc<Inode>,
    pub validation_time: Instant,
    /// No commit up to this data version was made under a lock that this client believes it holds.
    pub verified_version: u64,
    pub own_commits: OwnCommits,
    /// In commit order. Only the last can be open. A commit task runs while this is not empty.
    pub batches: VecDeque<Batch>,
    /// How often acknowledged changes were lost, and the latest cause.
    pub failure_count: u64,
    /// The `failure_count` after the last failure that was not merely a doubtful store.
    pub last_loss_number: u64,
    pub last_failure: Option<Error>,
    pub pages: ExtentCache,
    /// Kept if the file can be mapped writably, or has been truncated beside a reader.
    pub outdated_versions: Option<OutdatedVersions>,
    /// Counts the changes of data that this client has accepted.
    pub change_count: u64,
    /// One for each size that the kernel can have, newest last.
    pub append_logs: Vec<AppendLog>,
    pub streams: StreamDetector,
    pub should_cache_short_reads: bool,
    pub quotas: Option<super::quota::FileQuotas>,
    /// The directory from which this client has removed the file's last name, and its ancestors.
    pub former_ancestors: Vec<InodeId>,
    /// The quotas of the names that this client's last removal has left, while `quotas` was `None`.
    pub fallback_quotas: crate::quota::QuotaList,
    /// See [`crate::Client::discount_quotas`].
    pub discounted_quotas: Vec<InodeId>,
}

impl FileState {
    pub fn has_open_batch(&self, outlasts_outage: bool) -> bool {
        let last_batch = self.batches.back();
        last_batch.is_some_and(|batch| batch.is_open() && batch.outlasts_outage == outlasts_outage)
    }

    pub fn adopt_inode(&mut self, inode: &Arc<Inode>) {
        // A logged change raises only the ctime, and packing only the version.
        if inode.version >= self.inode.version || inode.ctime > self.inode.ctime {
            if inode.data_version > self.inode.data_version
                && let Some(versions) = &mut self.outdated_versions
            {
                versions.add_version(&self.inode, &mut self.pages);
            }
            self.inode = inode.clone();
        }
    }
}

impl File {
    pub fn new(context: Arc<Context>, inode: Arc<Inode>) -> Self {
        Self {
            id: inode.id,
            budget: context.write_budget.create_file_budget(),
            batch_ready: Notify::new(),
            unprivileged_writes: Arc::default(),
            closed_mappings: Arc::default(),
            blocked_read_starts: Mutex::default(),
            state: Mutex::new(FileState {
                inode,
                validation_time: context.runtime.now(),
                verified_version: 0,
                own_commits: OwnCommits::default(),
                batches: VecDeque::new(),
                failure_count: 0,
                last_loss_number: 0,
                last_failure: None,
                pages: ExtentCache::default(),
                outdated_versions: None,
                change_count: 0,
                append_logs: Vec::new(),
                streams: StreamDetector::default(),
                should_cache_short_reads: false,
                quotas: None,
                former_ancestors: Vec::new(),
                fallback_quotas: Default::default(),
                discounted_quotas: Vec::new(),
            }),
            context,
        }
    }

    /// `inode` is the current committed state.
    pub fn revalidate(&self, inode: &Arc<Inode>) {
        let mut state = self.state.lock();
        state.adopt_inode(inode);
        state.validation_time = self.context.runtime.now();
        self.record_verified_version(&mut state);
    }

    /// Raises [`FileState::verified_version`] if that needs no request.
    pub fn record_verified_version(&self, state: &mut FileState) {
        let data_version = state.inode.data_version;
        if state.verified_version < data_version
            && self.context.metadata.sessions.has_verified_locks()
        {
            state.verified_version = data_version;
        }
    }

    /// Returns the inode with the uncommitted changes, and whether there are any.
    pub fn get_overlaid_inode(&self) -> (Arc<Inode>, bool) {
        let state = self.state.lock();
        match state.batches.is_empty() {
            true => (state.inode.clone(), false),
            false => (Arc::new(state.overlay_inode()), true),
        }
    }

    /// Returns the batch that takes a change of data, which it dates.
    pub fn open_batch<'a>(self: &Arc<Self>, state: &'a mut FileState) -> &'a mut Batch {
        self.add_attributes(state, self.get_write_attributes(), true)
    }

    /// The changes of attributes that accompany a change of data.
    pub fn get_write_attributes(&self) -> AttributeChanges {
        let should_clear_setid = Arc::strong_count(&self.unprivileged_writes) > 1;
        AttributeChanges { should_clear_setid, ..Default::default() }
    }

    /// Dates `attributes`, adds them to the open batch and returns it.
    pub fn add_attributes<'a>(
        self: &Arc<Self>,
        state: &'a mut FileState,
        attributes: AttributeChanges,
        has_data_changes: bool,
    ) -> &'a mut Batch {
        state.change_count += u64::from(has_data_changes);
        let batch = self.open_batch_of_kind(state, false);
        let attributes =
            self.context.metadata.context.clock.date_changes(attributes, has_data_changes);
        batch.attributes.merge_later(attributes);
        batch
    }

    /// Like [`Self::open_batch`], for a change with [`Batch::outlasts_outage`].
    pub fn open_store_batch<'a>(self: &Arc<Self>, state: &'a mut FileState) -> &'a mut Batch {
        let batch = self.open_batch_of_kind(state, true);
        let attributes =
            self.context.metadata.context.clock.date_changes(self.get_write_attributes(), true);
        batch.attributes.merge_later(attributes);
        batch
    }

    fn open_batch_of_kind<'a>(
        self: &Arc<Self>,
        state: &'a mut FileState,
        outlasts_outage: bool,
    ) -> &'a mut Batch {
        if state.batches.is_empty() {
            self.start_commit_task();
        }
        if !state.has_open_batch(outlasts_outage) {
            self.seal_batch(state);
            let batch = Batch::new(self.context.runtime.now());
            state.batches.push_back(Batch { outlasts_outage, ..batch });
        }
        state.batches.back_mut().expect("an open batch exists")
    }

    /// Closes the open batch, if there is one, and starts its upload.
    pub fn seal_batch(self: &Arc<Self>, state: &mut FileState) {
        let is_behind_delay = state.batches.len() > 1 && state.is_delayed();
        let Some(batch) = state.batches.back_mut().filter(|batch| batch.is_open()) else { return };
        let length = batch.seal().len();
        if self.context.space.try_reserve_inline(&state.inode, length, &mut batch.reservation) {
            return self.batch_ready.notify_one();
        }
        match is_behind_delay && batch.outlasts_outage {
            // An upload would keep the bytes in memory until it fails.
            true => batch.needs_upload = true,
            false => self.start_upload(batch),
        }
    }

    pub fn start_upload(self: &Arc<Self>, batch: &mut Batch) {
        let (data, may_use_reserve) = (batch.seal(), batch.may_use_reserve());
        let (file, length) = (self.clone(), data.len());
        let upload = async move {
            let result = file.upload(data, may_use_reserve).await;
            file.batch_ready.notify_one();
            result
        };
        let (upload, handle) = upload.remote_handle();
        batch.upload = Some(handle);
        match length {
            ..=MAX_EAGER_UPLOAD_LENGTH => _ = self.context.runtime.poll_then_spawn(upload),
            _ => self.context.runtime.spawn(upload),
        }
    }

    /// Starts to commit all changes so far, and returns the outcome. Sends nothing if there are none.
    pub fn start_commit(
        self: &Arc<Self>,
        state: &mut FileState,
    ) -> impl Future<Output = Result<()>> + Send + use<> {
        self.seal_batch(state);
        let receiver = state.batches.back_mut().map(Batch::add_waiter);
        async move {
            let Some(receiver) = receiver else { return Ok(()) };
            receiver.await.unwrap_or_else(|_| Err(Error::Unavailable("client stopped".to_owned())))
        }
    }

    pub fn commit(self: &Arc<Self>) -> impl Future<Output = Result<()>> + Send + use<> {
        self.start_commit(&mut self.state.lock())
    }

    /// Like `commit`, and also saves a deferred create that no commit has included.
    pub async fn save_changes(self: &Arc<Self>) -> Result<()> {
        self.commit().await?;
        self.context.metadata.log.drain_inode_log(self.id.get_shard(), &[self.id]).await
    }
}

impl Drop for File {
    fn drop(&mut self) {
        let mut files = self.context.files.lock(self.id.0);
        // The entry can already belong to a newer `File`.
        if files.get(&self.id).is_some_and(|file| file.strong_count() == 0) {
            files.remove(&self.id);
        }
    }
}
