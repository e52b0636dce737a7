//! Sends the reads that change an atime, and fetches the new atimes of leased files.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{
    FileAccess, ForwardAccesses, MAX_BATCH_LENGTH, RecordAccesses, TimeChange,
};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Inode, InodeId};
use tokio::sync::watch;

use crate::context::ClientContext;
use crate::sessions::Sessions;

/// An access beyond this count is dropped. The next read of its file records it again.
const MAX_PENDING_ACCESS_COUNT: usize = 1 << 19;
/// More accesses are worth a request per shard.
const MAX_FORWARDED_ACCESS_COUNT: usize = 1024;
/// The shard has to store a file of an image for its atime. Most workspaces are removed sooner.
const UNSTORED_ACCESS_DELAY: Duration = Duration::from_secs(600);
/// Access times are not worth delaying an unmount for longer.
const FLUSH_TIMEOUT: Tunable = Tunable::from_secs(2);

#[derive(Default)]
struct PendingAccesses {
    by_inode: BTreeMap<InodeId, FileAccess>,
    /// The first access of each file that is only in an image, with the time at which it is due.
    unstored: BTreeMap<InodeId, (Instant, FileAccess)>,
    /// The accesses in flight, ordered by inode. The channel closes when they are answered.
    sent: Weak<(Vec<FileAccess>, watch::Sender<()>)>,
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
            let PendingAccesses { by_inode, unstored, .. } = &mut *self.pending_accesses.lock();
            let access = FileAccess { inode: inode.id, previous_atime: inode.atime, time };
            if inode.is_unstored() && unstored.len() < MAX_PENDING_ACCESS_COUNT {
                let due_time = self.context.get_runtime().now() + UNSTORED_ACCESS_DELAY;
                unstored.entry(inode.id).or_insert((due_time, access));
            } else if !inode.is_unstored() && by_inode.len() < MAX_PENDING_ACCESS_COUNT {
                by_inode.insert(inode.id, access);
            }
        }
    }

    /// Sends the accesses that would otherwise end with this process.
    pub async fn flush_accesses(&self) {
        self.queue_due_accesses(self.context.get_runtime().now() + UNSTORED_ACCESS_DELAY);
        let timeout = FLUSH_TIMEOUT.get_value();
        _ = self.context.get_runtime().run_with_timeout(timeout, self.send_accesses(false)).await;
    }

    fn queue_due_accesses(&self, time: Instant) {
        let PendingAccesses { by_inode, unstored, .. } = &mut *self.pending_accesses.lock();
        let free_count = MAX_PENDING_ACCESS_COUNT.saturating_sub(by_inode.len());
        let due = unstored.extract_if(.., |_, (due_time, _)| *due_time <= time).take(free_count);
        due.for_each(|(id, (_, access))| _ = by_inode.entry(id).or_insert(access));
    }

    /// Call it before a program sets the atime. If that restores the previous one, an access in flight
    /// would still replace it, so this waits for that access.
    pub async fn discard_access(&self, inode: InodeId, atime: TimeChange) {
        let completion = {
            let mut pending = self.pending_accesses.lock();
            pending.by_inode.remove(&inode);
            pending.unstored.remove(&inode);
            pending.sent.upgrade().and_then(|sent| {
                let (accesses, completion) = &*sent;
                let index = accesses.binary_search_by_key(&inode, |access| access.inode).ok()?;
                (atime == TimeChange::At(accesses[index].previous_atime))
                    .then(|| completion.subscribe())
            })
        };
        if let Some(mut completion) = completion {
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

    /// Keeps the accesses whose shard does not answer for the next call.
    async fn send_accesses(&self, may_forward: bool) {
        let sent = {
            let mut pending = self.pending_accesses.lock();
            let sent = Arc::new((
                Vec::from_iter(pending.by_inode.values().copied()),
                watch::Sender::default(),
            ));
            pending.sent = Arc::downgrade(&sent);
            sent
        };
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

    async fn send_access_batch(&self, batch: &[FileAccess]) {
        let shard = batch[0].inode.get_shard();
        let request = RecordAccesses { shard, accesses: batch.to_vec() };
        if let Err(error) =
            self.context.cluster.call_leader(shard, &request, self.context.create_deadline()).await
        {
            tracing::debug!(%shard, %error, "cannot record access times");
            if error.is_transient() {
                return;
            }
        }
        self.remove_sent_accesses(batch);
    }

    fn remove_sent_accesses(&self, batch: &[FileAccess]) {
        let pending = &mut self.pending_accesses.lock().by_inode;
        for access in batch {
            if pending.get(&access.inode).is_some_and(|last| last.time == access.time) {
                pending.remove(&access.inode);
            }
        }
    }
}
