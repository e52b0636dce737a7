//! Lets the next read of an open file see every commit that another client has completed.
//!
//! The lease of a file's directory proves that there is no such commit. A busy directory has no lease, so
//! a file that keeps being found unchanged gets one of its own data. So does a file with mapped pages.
//! A data lease keeps its file from being repacked, so a reader releases it when the directory's lease returns.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::{BoxFuture, Instant};
use stripefold_protocol::metadata::{LeaseKey, ReportBlockedRevocation};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Inode, InodeId, Result, Timestamp};

use super::{OpenFiles, OpenInode};
use crate::data::OpenFile;
use crate::{FileHandle, Validity};

/// About as many queries take as long as the two log entries that grant and release a lease.
const MIN_UNCHANGED_QUERY_COUNT: u32 = 8;
/// A query also requests the lease of the directory, under which the kernel reads without a request.
const DIRECTORY_LEASE_INTERVAL: Tunable = Tunable::from_secs(1);
const MAX_GRANT_VERSION_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RevalidationCause {
    Read,
    /// The periodic check for the reads of which the kernel tells nothing.
    Timer,
}

/// The last confirmed grants, each with a data version that includes the commits before it.
pub(super) type GrantVersions = VecDeque<(u64, u64)>;

#[derive(Default)]
struct DataLease {
    /// The index of the grant that was valid before the last query.
    confirmed_grant: Option<u64>,
    grant_versions: GrantVersions,
    /// The time of the first query under `confirmed_grant`.
    grant_time: Instant,
    query_time: Instant,
    unchanged_query_count: u32,
    /// A query has found a commit of another client.
    has_changed: bool,
    is_requested: bool,
    /// Set once stores to mapped pages can depend on the lease. It then lasts until the last close, since the
    /// cache does not evict it.
    retention: Option<Arc<()>>,
    /// The file was opened before its create was confirmed, so no release of an earlier grant is in flight.
    is_first_open: bool,
}

impl DataLease {
    /// Whether to query the file despite its data lease, which also requests the lease of its directory.
    fn is_query_due(&self, cause: RevalidationCause, now: Instant) -> bool {
        let min_interval = DIRECTORY_LEASE_INTERVAL.get_value();
        match cause {
            RevalidationCause::Read => now - self.query_time >= min_interval,
            // The intervals double, since the directory of an unused file can stay busy for good.
            RevalidationCause::Timer => {
                self.retention.is_none()
                    && now - self.query_time >= min_interval.max(self.query_time - self.grant_time)
            }
        }
    }

    /// `data_version` is from a query that began after `grant`.
    fn confirm_grant(&mut self, grant: Option<u64>, data_version: u64) {
        self.confirmed_grant = grant;
        let is_new = |index: &u64| self.grant_versions.iter().all(|(other, _)| other != index);
        if let Some(index) = grant.filter(is_new) {
            self.grant_versions.push_front((index, data_version));
            self.grant_versions.truncate(MAX_GRANT_VERSION_COUNT);
        }
    }
}

pub(crate) struct Revalidation {
    lease: Mutex<DataLease>,
    /// Held while the kernel's pages are being dropped. Has the file's failure count at the last drop.
    reload_lock: tokio::sync::Mutex<u64>,
    /// The mtime in the last reply.
    pub kernel_mtime: Mutex<Timestamp>,
    /// While it lasts, the kernel's pages and size lack no commit of another client.
    verification: Mutex<Validity>,
}

impl Revalidation {
    pub fn new(inode: &Inode) -> Self {
        let lease = DataLease { is_first_open: inode.version == 0, ..DataLease::default() };
        Self {
            lease: lease.into(),
            reload_lock: Default::default(),
            kernel_mtime: inode.mtime.into(),
            verification: Mutex::default(),
        }
    }

    pub fn save_state(&self) -> GrantVersions {
        self.lease.lock().grant_versions.clone()
    }

    pub fn restore_state(&self, grant_versions: GrantVersions, retention: Arc<()>) {
        *self.lease.lock() = DataLease {
            retention: Some(retention),
            grant_versions,
            is_requested: true,
            ..Default::default()
        };
    }
}

impl OpenFiles {
    /// Later reads of the open file `id` see the commits that were complete at the call.
    pub async fn revalidate_data(&self, id: InodeId, cause: RevalidationCause) -> Result<()> {
        self.revalidate_open_inode(id, cause).await?;
        // The kernel ends a read at the size.
        if cause == RevalidationCause::Read
            && let Some(file) = self.0.files.reopen(id)
        {
            file.wait_for_exact_size().await;
        }
        Ok(())
    }

    /// Like [`Self::revalidate_data`], but recalls no write lease, and so waits for no silent owner. It misses only
    /// the changes in another client's operation log, which no `close`, `fsync` or lock return has saved.
    pub async fn revalidate_saved_data(&self, ids: &[InodeId]) -> Result<()> {
        for inode in self.0.metadata.fetch_committed_inodes(ids.iter().copied()).await? {
            // The reply omits the extents, which the file has for its present version.
            let is_outdated = |file: &OpenFile| file.get_data_version() < inode.data_version;
            if let Some(file) = self.0.files.reopen(inode.id).filter(is_outdated) {
                file.revalidate(Arc::new(inode));
            }
        }
        Ok(())
    }

    async fn revalidate_open_inode(&self, id: InodeId, cause: RevalidationCause) -> Result<()> {
        let Some((open, file)) = self.0.open_inodes.find(id).zip(self.0.files.reopen(id)) else {
            return Ok(());
        };
        let (metadata, key) = (&self.0.metadata, LeaseKey::Contents(id));
        if let Some(inode) = metadata.cache.find_inode(id) {
            file.revalidate(inode);
            self.release_reader_lease(&open);
            return Ok(());
        }
        let grant =
            metadata.cache.access_shard(id.get_shard(), |cache| cache.find_grant_index(key));
        // The lease can be left from an earlier open, and its use has cancelled its release.
        grant.inspect(|_| self.schedule_lease_release(id));
        let now = self.get_runtime().now();
        let is_covered = |lease: &DataLease| {
            grant.is_some() && grant == lease.confirmed_grant && !lease.is_query_due(cause, now)
        };
        if is_covered(&open.revalidation.lease.lock()) {
            return Ok(());
        }
        let previous_version = file.get_data_version();
        // A file lease can hide a commit that precedes the grant.
        file.revalidate(match grant {
            Some(_) => Box::pin(metadata.fetch_inode(id)).await?,
            None => metadata.get_inode(id).await?,
        });
        let is_unchanged = file.get_data_version() == previous_version;
        let mut lease = open.revalidation.lease.lock();
        if grant != lease.confirmed_grant {
            lease.grant_time = now;
        }
        lease.confirm_grant(grant, file.get_data_version());
        lease.query_time = now;
        lease.has_changed |= !is_unchanged;
        lease.unchanged_query_count = match cause {
            _ if !is_unchanged => 0,
            // Otherwise all waiters for a lock would lease its file during each turn of half a second.
            RevalidationCause::Timer if !lease.has_changed => MIN_UNCHANGED_QUERY_COUNT,
            _ => lease.unchanged_query_count.saturating_add(1),
        };
        if lease.unchanged_query_count >= MIN_UNCHANGED_QUERY_COUNT {
            drop(lease);
            metadata.cache.access_shard(id.get_shard(), |cache| cache.request_grant(key));
            self.schedule_lease_release(id);
        }
        Ok(())
    }

    /// Only the first call has an effect.
    pub fn set_page_invalidation(
        &self,
        invalidate_pages: impl Fn(InodeId) -> BoxFuture<'static, ()> + Send + Sync + 'static,
    ) {
        self.0.metadata.page_cache.invalidation.get_or_init(|| Box::new(invalidate_pages));
    }

    /// Sends [`ReportBlockedRevocation`].
    pub async fn report_blocked_revocation(
        &self,
        inode: InodeId,
        is_repeated: bool,
    ) -> Result<bool> {
        let (metadata, cluster) = (&self.0.metadata, self.get_cluster());
        let session = metadata.sessions.get_session(inode.get_shard()).await?.get_handle();
        let request = ReportBlockedRevocation { session, inode, is_repeated };
        cluster.call_leader(session.shard, &request, metadata.context.create_deadline()).await
    }

    /// Makes another client's commit to `id` wait until the kernel has dropped the pages that it loads
    /// from now on. A later store to a stale page would be invisible if it restored the old bytes.
    pub async fn lease_mapped_pages(&self, id: InodeId) -> Result<()> {
        if self.has_mapped_pages(id) { self.lease_file_data(id).await } else { Ok(()) }
    }

    /// Like [`Self::lease_mapped_pages`], even if the kernel has no page of `id` yet.
    pub async fn lease_file_data(&self, id: InodeId) -> Result<()> {
        let Some((open, file)) = self.0.open_inodes.find(id).zip(self.0.files.reopen(id)) else {
            return Ok(());
        };
        if !self.can_lease_pages() {
            return Ok(());
        }
        scopeguard::defer!(self.schedule_lease_release(id));
        {
            let mut lease = open.revalidation.lease.lock();
            lease.retention.get_or_insert_with(|| self.retain_data_lease(id));
            if !std::mem::replace(&mut lease.is_requested, true)
                && lease.is_first_open
                && let Some((grant, inode)) = self.0.metadata.log.log_data_lease(id)
            {
                file.revalidate(inode);
                lease.confirm_grant(Some(grant), file.get_data_version());
                return Ok(());
            }
        }
        // Only a pin shows the shard that a file without a name was in the scope. Its check also waits for
        // a new name in the scope to reach that shard.
        let pin_file = || async {
            if !self.get_scope().needs_capabilities() {
                return Ok(());
            }
            Box::pin(self.0.metadata.context.run_with_deadline(|_| open.pin.pin_immediately(id)))
                .await
        };
        let grant = self.0.metadata.acquire_data_lease(id, pin_file).await?;
        if grant.is_none() || grant != open.revalidation.lease.lock().confirmed_grant {
            file.revalidate(self.0.metadata.fetch_inode(id).await?);
            open.revalidation.lease.lock().confirm_grant(grant, file.get_data_version());
        }
        Ok(())
    }

    /// Call for a revoked data lease of `id`. Returns true if no commit has caused that, and a new lease protects
    /// the kernel's pages. Dropping them would lose the bytes of a direct read that is filling one.
    pub async fn renew_unchanged_lease(&self, id: InodeId) -> bool {
        let (metadata, files) = (&self.0.metadata, &self.0.files);
        let is_current = |data_version| metadata.page_cache.has_current_pages(id, data_version);
        let is_file_current =
            || files.reopen(id).is_some_and(|file| is_current(file.get_data_version()));
        let renewal = async {
            is_file_current()
                && metadata.fetch_inode(id).await.is_ok_and(|inode| is_current(inode.data_version))
                && self.lease_file_data(id).await.is_ok()
                && !self.lacks_page_lease(id)
                && is_file_current()
        };
        // The pages must still be dropped before the revocation times out.
        let timeout = self.get_cluster().get_settings().lease_term / 8;
        self.get_runtime().run_with_timeout(timeout, renewal).await.unwrap_or(false)
    }

    /// A data version of `inode` that includes each commit of another client that has returned. It is
    /// `u64::MAX` without a lease that proves this.
    pub(super) fn get_leased_version(&self, inode: &OpenInode) -> u64 {
        // Without a kernel, the caller orders its stores itself.
        if !self.can_lease_pages() {
            return 0;
        }
        let (metadata, key) = (&self.0.metadata, LeaseKey::Contents(inode.id));
        let grants = metadata
            .cache
            .access_shard(inode.id.get_shard(), |cache| cache.list_blocking_grants(key));
        let lease = inode.revalidation.lease.lock();
        let versions = lease.grant_versions.iter().filter(|(index, _)| grants.contains(index));
        versions.map(|(_, version)| *version).min().unwrap_or(u64::MAX)
    }

    fn can_lease_pages(&self) -> bool {
        self.0.metadata.page_cache.invalidation.get().is_some()
    }

    /// True if the kernel must not keep a page of `id`. See [`Self::lease_mapped_pages`].
    pub fn lacks_page_lease(&self, id: InodeId) -> bool {
        let (metadata, key) = (&self.0.metadata, LeaseKey::Contents(id));
        self.has_mapped_pages(id)
            && self.can_lease_pages()
            && metadata
                .cache
                .access_shard(id.get_shard(), |cache| cache.find_grant_index(key))
                .is_none()
    }

    /// Call it for each request of the data lease of `id`, which can follow the file's last close.
    pub(super) fn schedule_lease_release(&self, id: InodeId) {
        while let Some(open) = self.0.open_inodes.find(id) {
            open.revalidation.lease.lock().is_requested = true;
            if self.0.open_inodes.find(id).is_some_and(|found| Arc::ptr_eq(&found, &open)) {
                return;
            }
        }
        self.evict_data_lease(id);
    }

    /// Call it when the last handle of `inode` is freed.
    pub(super) fn release_data_lease(&self, inode: &OpenInode) {
        let mut lease = inode.revalidation.lease.lock();
        lease.retention = None;
        if lease.is_requested {
            self.evict_data_lease(inode.id);
        }
    }

    /// Call it while the lease of the directory covers `inode`.
    fn release_reader_lease(&self, inode: &OpenInode) {
        // The lock orders the eviction before the use of the lease for a mapping, which cancels it.
        let lease = inode.revalidation.lease.lock();
        if lease.is_requested && lease.retention.is_none() {
            let key = LeaseKey::Contents(inode.id);
            self.0.metadata.cache.access_shard(inode.id.get_shard(), |cache| {
                if cache.has_lease(key) {
                    cache.defer_eviction(key);
                }
            });
        }
    }

    pub(super) fn retain_data_lease(&self, id: InodeId) -> Arc<()> {
        let key = LeaseKey::Contents(id);
        self.0.metadata.cache.access_shard(id.get_shard(), |cache| cache.retain_scope(key))
    }

    /// The next sweep releases all such leases in one log entry.
    fn evict_data_lease(&self, id: InodeId) {
        let key = LeaseKey::Contents(id);
        self.0.metadata.cache.access_shard(id.get_shard(), |cache| cache.defer_eviction(key));
    }

    /// The regular files that have been open for `min_duration`, with any access mode.
    pub fn list_open_files(&self, min_duration: Duration) -> Vec<InodeId> {
        let (inodes, now) = (self.0.open_inodes.list_all(), self.get_runtime().now());
        let is_selected = |open: &&Arc<OpenInode>| {
            now - open.pin.open_time >= min_duration && self.0.files.reopen(open.id).is_some()
        };
        inodes.iter().filter(is_selected).map(|open| open.id).collect()
    }

    /// The open regular files of which no lease proves that the kernel has the pages and the size. A file is examined
    /// again only after the end of that lease or its term, since each lock calls this.
    pub fn list_unverified_files(
        &self,
        is_size_outdated: impl Fn(InodeId) -> bool,
    ) -> Vec<InodeId> {
        let now = self.get_runtime().now();
        let is_verified =
            |open: &OpenInode| !open.revalidation.verification.lock().get_timeout(now).is_zero();
        let mut inodes = self.0.open_inodes.list_selected(|open| !is_verified(open));
        inodes.retain(|open| {
            let Some(file) = self.0.files.reopen(open.id) else { return false };
            let proof = self.find_leased_version(open, &file).filter(|(data_version, _)| {
                self.0.metadata.page_cache.has_current_pages(open.id, *data_version)
                    && !is_size_outdated(open.id)
            });
            proof.map(|(_, validity)| *open.revalidation.verification.lock() = validity).is_none()
        });
        inodes.iter().map(|open| open.id).collect()
    }

    /// A data version that no commit of another client exceeds, if a lease proves that, and how long it does.
    fn find_leased_version(&self, open: &OpenInode, file: &OpenFile) -> Option<(u64, Validity)> {
        let confirmed_grant = open.revalidation.lease.lock().confirmed_grant;
        let file_version = file.get_data_version();
        self.0.metadata.cache.access_shard(open.id.get_shard(), |cache| {
            match cache.find_inode(open.id) {
                Some(inode) => Some((inode.data_version, cache.allow_kernel_inode(&inode))),
                None => Some((file_version, cache.allow_kernel_data(open.id, confirmed_grant?)?)),
            }
        })
    }

    /// A request through `handle` proves that the kernel has dropped the pages that its open outdated.
    pub fn confirm_open(&self, handle: FileHandle) -> Result<()> {
        self.get_handle(handle).map(drop)
    }

    /// Runs `reload`, which drops the kernel's pages of the open file `id`, unless they are current.
    pub async fn revalidate_kernel_file(
        &self,
        id: InodeId,
        reload: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let Some((open, file)) = self.0.open_inodes.find(id).zip(self.0.files.reopen(id)) else {
            return Ok(());
        };
        let page_cache = &self.0.metadata.page_cache;
        let mut seen_failure_count = open.revalidation.reload_lock.lock().await;
        let failure_count = file.get_failure_count();
        if std::mem::replace(&mut *seen_failure_count, failure_count) != failure_count {
            page_cache.discard_version(id);
        }
        let data_version = file.get_data_version();
        if !page_cache.has_current_pages(id, data_version) {
            let (inode, _) = file.get_overlaid_inode();
            page_cache.record_open(&inode);
            reload.await?;
            page_cache.confirm_open(id, inode.data_version);
        }
        open.mappings.min_page_version.fetch_max(data_version, SeqCst);
        Ok(())
    }
}
