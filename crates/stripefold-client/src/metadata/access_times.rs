//! Sends the reads that change an atime or count as a use for expiry, and fetches the new atimes of
//! leased files. No read is dropped while its shard can still accept it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeBounds};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use scopeguard::ScopeGuard;
use serde::{Deserialize, Serialize};
use stripefold_platform::Instant;
use stripefold_protocol::image::is_image_id;
use stripefold_protocol::metadata::{
    FileAccess, ForwardAccesses, MAX_BATCH_LENGTH, MIN_USE_AGE, RecordAccesses, RecordUses,
    TimeChange, USE_REPORT_INTERVAL,
};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, Feature, Inode, InodeId, Result, ShardId, Timestamp};
use tokio::sync::watch;

use crate::context::ClientContext;
use crate::sessions::{Session, Sessions};

/// With this many accesses to send, an open waits.
const MAX_PENDING_ACCESS_COUNT: usize = 1 << 19;
const CAPACITY_CHECK_INTERVAL: Tunable = Tunable::from_millis(100);
/// Forgetting a committed use only costs another request.
const MAX_REPORTED_USE_COUNT: usize = 1 << 17;
/// More accesses are worth a request per shard.
const MAX_FORWARDED_ACCESS_COUNT: usize = 1024;
/// The shard has to store a file of an image for its atime. Most workspaces are removed sooner.
const UNSTORED_ACCESS_DELAY: Duration = Duration::from_secs(600);
/// Access times are not worth delaying an unmount for longer. The shards learn that the rest is lost.
const FLUSH_TIMEOUT: Tunable = Tunable::from_secs(2);

#[derive(Default)]
struct PendingAccesses {
    by_inode: BTreeMap<InodeId, FileAccess>,
    /// The first access of each file that is only in an image, with the time at which it is due.
    unstored: BTreeMap<InodeId, (Instant, FileAccess)>,
    /// Those of `unstored` that were read since their shard last asked for pins.
    unannounced_ids: BTreeSet<InodeId>,
    /// The sessions of the shards of these accesses stay open, because only they are asked for pins.
    sessions: BTreeMap<ShardId, Arc<Session>>,
    sent: Vec<Weak<SentAccesses>>,
    /// Until when the last committed use of each file covers its reads.
    reported_uses: BTreeMap<InodeId, Timestamp>,
}

/// The accesses that the next process of a mount has to send.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SavedAccesses {
    stored: Vec<FileAccess>,
    unstored: Vec<FileAccess>,
}

impl PendingAccesses {
    fn has_unreported_access(&self, shard: ShardId) -> bool {
        self.by_inode.range(build_id_range(shard)).next().is_some()
            || self.unannounced_ids.range(build_id_range(shard)).next().is_some()
    }
}

/// Accesses in flight, ordered by inode. The channel closes when they are answered.
type SentAccesses = (Vec<FileAccess>, watch::Sender<()>);

fn build_id_range(shard: ShardId) -> Range<InodeId> {
    InodeId::new(shard, 0)..InodeId::new(ShardId(shard.0 + 1), 0)
}

pub(crate) struct AccessTimes {
    context: Arc<ClientContext>,
    sessions: Arc<Sessions>,
    pending_accesses: Mutex<PendingAccesses>,
}

impl AccessTimes {
    pub fn new(context: Arc<ClientContext>, sessions: Arc<Sessions>) -> Arc<Self> {
        Arc::new(Self { context, sessions, pending_accesses: Mutex::default() })
    }

    pub fn record_access(&self, inode: &Inode) {
        let time = self.context.clock.choose_time();
        if inode.is_atime_outdated(time) && !self.context.cluster.get_rpc().get_scope().is_read_only
        {
            self.queue_access(
                inode,
                FileAccess { inode: inode.id, previous_atime: inode.atime, time },
            );
        }
    }

    /// Records a read that keeps the atime. The atime of `inode` counts only if it `is_current`.
    pub fn record_use(&self, inode: &Inode, is_current: bool) {
        let time = self.context.clock.choose_time();
        if !inode.is_read_only
            && inode.link_count > 0
            && inode.ctime.saturating_add(MIN_USE_AGE) < time
            && (!is_current || inode.is_atime_outdated(time))
        {
            self.queue_access(inode, FileAccess::from_use(inode.id, time));
        }
    }

    fn can_send_uses(&self) -> bool {
        self.context.cluster.get_map().supports(Feature::FileUses)
    }

    fn queue_access(&self, inode: &Inode, access: FileAccess) {
        let (id, pending) = (inode.id, &mut *self.pending_accesses.lock());
        if !access.can_change_atime()
            && (pending.reported_uses.get(&id) > Some(&access.time)
                // The shards distrust the uses from before that feature.
                || pending.by_inode.len() >= MAX_PENDING_ACCESS_COUNT / 2 && !self.can_send_uses())
        {
            return;
        }
        self.insert_access(pending, access, inode.is_unstored());
    }

    fn insert_access(&self, pending: &mut PendingAccesses, access: FileAccess, is_unstored: bool) {
        let id = access.inode;
        if !pending.sessions.contains_key(&id.get_shard()) {
            let session = self.sessions.find_shard_session(id.get_shard());
            pending.sessions.extend(session.map(|session| (id.get_shard(), session)));
        }
        let queued = if is_unstored && pending.unstored.len() < MAX_PENDING_ACCESS_COUNT {
            let due_time = self.context.get_runtime().now() + UNSTORED_ACCESS_DELAY;
            pending.unannounced_ids.insert(id);
            &mut pending.unstored.entry(id).or_insert((due_time, access)).1
        } else {
            pending
                .by_inode
                .entry(id)
                .and_modify(|queued| queued.time = access.time)
                .or_insert(access)
        };
        if access.can_change_atime() {
            queued.previous_atime = access.previous_atime;
        }
    }

    pub fn save_state(&self) -> SavedAccesses {
        let pending = self.pending_accesses.lock();
        SavedAccesses {
            stored: pending.by_inode.values().copied().collect(),
            unstored: pending.unstored.values().map(|(_, access)| *access).collect(),
        }
    }

    /// Call it after the sessions are restored, and before they can fulfil a pin request.
    pub fn restore_state(&self, SavedAccesses { stored, unstored }: SavedAccesses) {
        let pending = &mut *self.pending_accesses.lock();
        stored.into_iter().for_each(|access| self.insert_access(pending, access, false));
        unstored.into_iter().for_each(|access| self.insert_access(pending, access, true));
    }

    pub fn has_unreported_access(&self, shard: ShardId) -> bool {
        self.pending_accesses.lock().has_unreported_access(shard)
    }

    /// Call it before an open.
    pub async fn wait_for_capacity(&self) -> Result<()> {
        let is_full = || self.pending_accesses.lock().by_inode.len() >= MAX_PENDING_ACCESS_COUNT;
        if is_full() {
            let runtime = self.context.get_runtime();
            let wait_for_sends = async {
                while is_full() {
                    runtime.sleep(CAPACITY_CHECK_INTERVAL.get_value()).await;
                }
            };
            Box::pin(runtime.run_until(self.context.create_deadline(), wait_for_sends)).await?;
        }
        Ok(())
    }

    /// Returns once `shard` knows of all accesses so far. It need not store a file of an image for that.
    pub async fn commit_shard_accesses(&self, shard: ShardId) -> Result<()> {
        let range = build_id_range(shard);
        let (sent, ids) = (self.start_sending(range.clone()), {
            let unannounced_ids = &mut self.pending_accesses.lock().unannounced_ids;
            Vec::from_iter(unannounced_ids.extract_if(range, |_| self.can_send_uses()))
        });
        let ids =
            scopeguard::guard(ids, |ids| self.pending_accesses.lock().unannounced_ids.extend(ids));
        for batch in sent.0.chunks(MAX_BATCH_LENGTH) {
            self.send_access_batch(batch).await?;
        }
        for batch in ids.chunks(MAX_BATCH_LENGTH) {
            let accesses = batch.iter().map(|id| FileAccess::from_use(*id, Timestamp::default()));
            self.call_shard(&Vec::from_iter(accesses), false).await?;
        }
        ScopeGuard::into_inner(ids);
        Ok(())
    }

    /// Sends the accesses that would otherwise end with this process.
    pub async fn flush_accesses(&self) {
        self.queue_due_accesses(self.context.get_runtime().now() + UNSTORED_ACCESS_DELAY);
        let timeout = FLUSH_TIMEOUT.get_value();
        _ = self.context.get_runtime().run_with_timeout(timeout, self.send_accesses(false)).await;
    }

    fn queue_due_accesses(&self, time: Instant) {
        let pending = &mut *self.pending_accesses.lock();
        let PendingAccesses { by_inode, unstored, unannounced_ids, .. } = pending;
        // These are slow to commit, and must not make opens wait.
        let free_count = (MAX_PENDING_ACCESS_COUNT / 2).saturating_sub(by_inode.len());
        let due = unstored.extract_if(.., |_, (due_time, _)| *due_time <= time).take(free_count);
        for (id, (_, access)) in due {
            unannounced_ids.remove(&id);
            if access.can_change_atime() || self.can_send_uses() {
                by_inode.entry(id).or_insert(access);
            }
        }
        let mut sessions = std::mem::take(&mut pending.sessions);
        sessions.retain(|shard, session| {
            !session.is_expired() && pending.has_unreported_access(*shard)
        });
        pending.sessions = sessions;
    }

    /// Call it before a program sets the atime. If that restores the previous one, an access in flight
    /// would still replace it, so this waits for that access.
    pub async fn discard_access(&self, inode: InodeId, atime: TimeChange) {
        let completions = {
            let mut pending = self.pending_accesses.lock();
            pending.by_inode.remove(&inode);
            pending.unstored.remove(&inode);
            pending.unannounced_ids.remove(&inode);
            Vec::from_iter(pending.sent.iter().filter_map(|sent| {
                let (accesses, completion) = &*sent.upgrade()?;
                let index = accesses.binary_search_by_key(&inode, |access| access.inode).ok()?;
                (atime == TimeChange::At(accesses[index].previous_atime))
                    .then(|| completion.subscribe())
            }))
        };
        for mut completion in completions {
            _ = completion.changed().await;
        }
    }

    pub async fn exchange_access_times(self: Arc<Self>) {
        loop {
            let lease_term = self.context.cluster.get_settings().get_effective_lease_term();
            self.context
                .get_runtime()
                .sleep(self.context.get_runtime().add_jitter(lease_term))
                .await;
            self.queue_due_accesses(self.context.get_runtime().now());
            let fetches: Vec<_> = self
                .sessions
                .iterate_sessions()
                .map(|session| self.sessions.fetch_access_times(session))
                .collect();
            // Forwarding adds a delay, and saves requests only among many clients.
            let may_forward = self
                .sessions
                .iterate_sessions()
                .any(|session| !self.sessions.is_renewed_eagerly(&session))
                && !self.context.cluster.get_rpc().get_scope().is_restricted();
            join(self.send_accesses(may_forward), join_all(fetches)).await;
        }
    }

    fn start_sending(&self, ids: impl RangeBounds<InodeId>) -> Arc<SentAccesses> {
        let (can_send_uses, mut pending) = (self.can_send_uses(), self.pending_accesses.lock());
        let accesses = pending.by_inode.range(ids).map(|(_, access)| *access);
        let accesses = accesses.filter(|access| can_send_uses || access.can_change_atime());
        let sent = Arc::new((accesses.collect(), watch::Sender::default()));
        pending.sent.retain(|other| other.strong_count() > 0);
        pending.sent.push(Arc::downgrade(&sent));
        sent
    }

    /// Keeps the accesses whose shard does not answer for the next call.
    async fn send_accesses(&self, may_forward: bool) {
        let sent = self.start_sending(..);
        let mut requests = Vec::new();
        for shard_accesses in
            sent.0.chunk_by(|left, right| left.inode.get_shard() == right.inode.get_shard())
        {
            for batch in shard_accesses.chunks(MAX_BATCH_LENGTH) {
                requests.push(self.send_access_batch(batch));
            }
        }
        if requests.len() > 1 && sent.0.len() <= MAX_FORWARDED_ACCESS_COUNT && may_forward {
            let request = ForwardAccesses { accesses: sent.0.clone() };
            if self
                .context
                .call_any_node(&request, self.context.cluster.get_settings().request_timeout)
                .await
                .is_some()
            {
                return self.remove_sent_accesses(&sent.0);
            }
        }
        join_all(requests).await;
    }

    async fn send_access_batch(&self, batch: &[FileAccess]) -> Result<()> {
        let result = self.call_shard(batch, true).await;
        result.inspect_err(|error| tracing::debug!(%error, "cannot record access times"))?;
        self.remove_sent_accesses(batch);
        Ok(())
    }

    /// Succeeds if each of `accesses` is committed, or refused to this client's certificate.
    async fn call_shard(&self, accesses: &[FileAccess], should_store_files: bool) -> Result<()> {
        let (cluster, shard) = (&self.context.cluster, accesses[0].inode.get_shard());
        let (scope, mut batches) = (cluster.get_rpc().get_scope(), vec![accesses]);
        while let Some(batch) = batches.pop() {
            let deadline = self.context.create_deadline();
            let result = if should_store_files && !scope.is_read_only {
                let request = RecordAccesses { shard, accesses: batch.to_vec() };
                cluster.call_leader(shard, &request, deadline).await
            } else {
                let inodes = batch.iter().map(|access| access.inode).collect();
                let request = RecordUses { shard, inodes, should_store_files };
                cluster.call_leader(shard, &request, deadline).await
            };
            match result {
                // One file that the certificate can no longer read fails the whole request.
                Err(Error::Posix(_) | Error::Unauthorized(_)) if scope.is_restricted() => {
                    if batch.len() > 1 {
                        batches.extend(<[_; 2]>::from(batch.split_at(batch.len() / 2)));
                    }
                }
                result => result?,
            }
        }
        Ok(())
    }

    fn remove_sent_accesses(&self, batch: &[FileAccess]) {
        let PendingAccesses { by_inode, reported_uses, .. } = &mut *self.pending_accesses.lock();
        for access in batch {
            let is_last = |last: &FileAccess| {
                (last.time, last.previous_atime) == (access.time, access.previous_atime)
            };
            if by_inode.get(&access.inode).is_some_and(is_last) {
                by_inode.remove(&access.inode);
            }
            // For a file of an image, the shard can have recorded only the use of its clone.
            if !access.can_change_atime() && !is_image_id(access.inode) {
                if reported_uses.len() >= MAX_REPORTED_USE_COUNT {
                    reported_uses.clear();
                }
                reported_uses.insert(access.inode, access.time.saturating_add(USE_REPORT_INTERVAL));
            }
        }
    }
}
