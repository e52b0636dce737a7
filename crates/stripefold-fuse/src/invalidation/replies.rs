//! Replies that the kernel may not have applied yet.
//!
//! The requesting thread applies a reply when it next runs, and the timeouts start only then. So a
//! reply can overwrite an invalidation that follows it, and a late one can outlast its lease (I7).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use stripefold_platform::Instant;
use stripefold_protocol::{Inode, InodeId, Name};
use tokio::sync::SetOnce;

use super::Invalidator;
use crate::dispatch::Caller;
use crate::procfs::{self, ThreadState};

/// A reply that is not known to be applied by this age is invalidated. The slack that the client
/// adds to each timeout covers the others.
const MAX_APPLY_DELAY: Duration = Duration::from_millis(80);
const CHECK_INTERVAL: Duration = Duration::from_millis(15);
/// A reply of this age counts as applied if its thread is invisible, or blocked on a lock: that is
/// rarely a page lock within the reply, and often a directory lock in its next call.
const UNOBSERVED_APPLY_DELAY: Duration = Duration::from_millis(200);
/// The CPU time within which a woken thread applies a reply, with a wide margin.
const APPLY_CPU_NANOSECONDS: u64 = 1_000_000;
const SHARD_COUNT: usize = 64;

/// What a reply can restore after an invalidation.
#[derive(Clone, Copy)]
pub enum Cached {
    /// The kernel orders the reply with invalidations.
    Nothing,
    Entry {
        directory: InodeId,
        inode: InodeId,
    },
    /// Entries of the directory, and the attributes of their inodes.
    Listing(InodeId),
}

#[derive(Clone, Copy)]
pub(super) struct SentReply {
    pub caller: Caller,
    pub time: Instant,
    pub cached: Cached,
}

/// What a reply gives a timeout: entries of `inode`, or else its attributes.
pub struct ReplyContent {
    inode: InodeId,
    /// Not later than the time from which the timeouts were computed.
    time: Instant,
    min_timeout: Option<Duration>,
    max_entry_timeout: Duration,
    /// Each name with the id and version of its inode, unless it is absent.
    pub entries: Vec<(Name, Option<(InodeId, u64)>)>,
}

impl ReplyContent {
    pub fn new(inode: InodeId, time: Instant) -> Self {
        Self { inode, time, min_timeout: None, max_entry_timeout: Duration::ZERO, entries: vec![] }
    }

    pub fn add_timeout(&mut self, timeout: Duration) {
        if !timeout.is_zero() {
            self.min_timeout = Some(self.min_timeout.map_or(timeout, |min| min.min(timeout)));
        }
    }

    pub fn add_entry(&mut self, name: &Name, inode: Option<&Inode>, timeouts: [Duration; 2]) {
        if timeouts != [Duration::ZERO; 2] {
            timeouts.into_iter().for_each(|timeout| self.add_timeout(timeout));
            self.max_entry_timeout = self.max_entry_timeout.max(timeouts[1]);
            self.entries.push((name.clone(), inode.map(|inode| (inode.id, inode.version))));
        }
    }
}

/// A late reply whose entries the kernel can hold beyond their lease.
pub struct OverdueReply {
    pub content: ReplyContent,
    /// Set once the kernel no longer holds them.
    pub invalidation: SetOnce<()>,
}

struct ReplyRecord {
    reply: SentReply,
    is_sent: bool,
    /// Set from the write of the reply until the reply is found late.
    content: Option<ReplyContent>,
    initial_cpu_time: Option<u64>,
}

pub(super) struct Replies {
    /// The last reply to each thread.
    records: [Mutex<FxHashMap<u32, ReplyRecord>>; SHARD_COUNT],
    is_watching: AtomicBool,
    overdue: RwLock<FxHashMap<InodeId, Vec<Arc<OverdueReply>>>>,
}

impl Default for Replies {
    fn default() -> Self {
        let (is_watching, overdue) = Default::default();
        Self { records: std::array::from_fn(|_| Mutex::default()), is_watching, overdue }
    }
}

impl Invalidator {
    fn get_reply_shard(&self, caller: Caller) -> &Mutex<FxHashMap<u32, ReplyRecord>> {
        &self.0.replies.records[caller.thread_id as usize % SHARD_COUNT]
    }

    /// Returns `None` if the reply to `caller` is known to be applied.
    fn update_record<T>(
        &self,
        caller: Caller,
        update: impl FnOnce(&mut ReplyRecord) -> T,
    ) -> Option<T> {
        let mut records = self.get_reply_shard(caller).lock();
        let record = records.get_mut(&caller.thread_id)?;
        (record.reply.caller.request_id == caller.request_id).then(|| update(record))
    }

    /// Call before sending a reply, and [`Self::watch_reply`] after it.
    pub(super) fn record_reply(&self, reply: SentReply) {
        let record = ReplyRecord { reply, is_sent: false, content: None, initial_cpu_time: None };
        self.get_reply_shard(reply.caller).lock().insert(reply.caller.thread_id, record);
    }

    /// Calls `send_reply`, and invalidates `content` if the kernel applies the reply late.
    pub fn send_cacheable_reply(
        &self,
        caller: Caller,
        cached: Cached,
        content: ReplyContent,
        send_reply: impl FnOnce(),
    ) {
        let is_ordered = matches!(cached, Cached::Nothing);
        if content.min_timeout.is_none() || is_ordered && !caller.is_visible() {
            return send_reply();
        }
        let reply = SentReply { caller, time: content.time, cached };
        self.record_reply(reply);
        send_reply();
        if caller.is_visible() {
            self.watch_reply(caller, Some(content));
        }
    }

    pub(super) fn watch_reply(&self, caller: Caller, mut content: Option<ReplyContent>) {
        self.update_record(caller, |record| {
            record.is_sent = true;
            record.content = content.take().or(record.content.take());
        });
        let is_watching = &self.0.replies.is_watching;
        if let Some(content) = content {
            self.invalidate_if_late(caller, content);
        } else if !is_watching.load(SeqCst) && !is_watching.swap(true, SeqCst) {
            self.0.runtime.spawn(self.clone().check_replies_periodically());
        }
    }

    /// A later request of a thread proves that it has applied its last reply.
    pub fn record_request(&self, caller: Caller) {
        self.remove_record(caller, |request_id| request_id < caller.request_id);
    }

    fn remove_record(&self, caller: Caller, is_applied: impl Fn(u64) -> bool) {
        let mut records = self.get_reply_shard(caller).lock();
        let record = records.get(&caller.thread_id).filter(|_| caller.is_visible());
        if record.is_some_and(|record| is_applied(record.reply.caller.request_id))
            && let Some(ReplyRecord { reply, content: Some(content), .. }) =
                records.remove(&caller.thread_id)
        {
            drop(records);
            self.invalidate_if_late(reply.caller, content);
        }
    }

    fn list_replies(&self, is_selected: impl Fn(&ReplyRecord) -> bool) -> Vec<SentReply> {
        let mut replies = Vec::new();
        for shard in &self.0.replies.records {
            let records = shard.lock();
            replies.extend(records.values().filter(|r| is_selected(r)).map(|record| record.reply));
        }
        replies
    }

    async fn check_replies_periodically(self) {
        let (runtime, is_watching) = (&self.0.runtime, &self.0.replies.is_watching);
        let list_watched_replies = || self.list_replies(|record| record.reply.caller.is_visible());
        loop {
            runtime.sleep(CHECK_INTERVAL).await;
            let replies = list_watched_replies();
            if replies.is_empty() {
                is_watching.store(false, SeqCst);
                if list_watched_replies().is_empty() || is_watching.swap(true, SeqCst) {
                    return;
                }
            }
            let now = runtime.now();
            for reply in replies.iter().filter(|reply| now - reply.time >= CHECK_INTERVAL) {
                if !self.check_applied(reply)
                    && now - reply.time >= MAX_APPLY_DELAY
                    && let Some(Some(content)) =
                        self.update_record(reply.caller, |record| record.content.take())
                {
                    self.invalidate_if_late(reply.caller, content);
                }
            }
        }
    }

    fn invalidate_if_late(&self, caller: Caller, content: ReplyContent) {
        if let Some(min_timeout) = content.min_timeout
            && self.0.runtime.now() - content.time >= MAX_APPLY_DELAY
        {
            metrics::counter!("stripefold_fuse_late_replies_total").increment(1);
            let reply = SentReply { caller, time: content.time, cached: Cached::Nothing };
            let deadline = content.time + min_timeout;
            self.0.runtime.spawn(self.clone().invalidate_late_reply(reply, content, deadline));
        }
    }

    /// The leases cover `content` until `deadline`. From then on until it is invalidated, each path
    /// walk through its directory sends a GETATTR, which checks the entries.
    async fn invalidate_late_reply(
        self,
        reply: SentReply,
        content: ReplyContent,
        deadline: Instant,
    ) {
        let overdue = Arc::new(OverdueReply { content, invalidation: SetOnce::new() });
        let ReplyContent { inode, entries, max_entry_timeout, .. } = &overdue.content;
        let drop_attributes = || {
            let inodes = entries.iter().filter_map(|(_, found)| Some((*found)?.0));
            let inodes = inodes.chain(entries.is_empty().then_some(*inode));
            inodes.for_each(|inode| drop(self.drop_attributes(inode)));
        };
        // The kernel then ignores the attributes in the reply, except those of a new inode.
        drop_attributes();
        let mut invalidation = std::pin::pin!(async {
            while !self.check_applied(&reply) {
                self.0.runtime.sleep(CHECK_INTERVAL).await;
            }
            drop_attributes();
            let names = entries.iter().map(|(name, _)| name.clone()).collect();
            let expiry = async {
                self.wait_until_invalidated(self.expire_entries(*inode, names).await).await
            };
            drop(
                self.0.runtime.run_with_timeout(*max_entry_timeout + CHECK_INTERVAL, expiry).await,
            );
        });
        if entries.is_empty() {
            return invalidation.await;
        }
        if self.0.runtime.run_until(deadline, &mut invalidation).await.is_ok() {
            return;
        }
        let directories = &self.0.replies.overdue;
        directories.write().entry(*inode).or_default().push(overdue.clone());
        drop(self.drop_attributes(*inode));
        invalidation.await;
        let _ = overdue.invalidation.set(());
        directories.write().retain(|_, replies| {
            replies.retain(|reply| !reply.invalidation.initialized());
            !replies.is_empty()
        });
    }

    pub fn list_overdue_replies(&self, directory: InodeId) -> Vec<Arc<OverdueReply>> {
        self.0.replies.overdue.read().get(&directory).cloned().unwrap_or_default()
    }

    pub(super) async fn wait_until_applied(&self, is_affected: impl Fn(Cached) -> bool) {
        // Invisible threads share one record, which stands for all their replies.
        let mut replies = self.list_replies(|ReplyRecord { reply, .. }| {
            is_affected(reply.cached) || !reply.caller.is_visible()
        });
        loop {
            replies.retain(|reply| !self.check_applied(reply));
            if replies.is_empty() {
                return;
            }
            self.0.runtime.sleep(Duration::from_millis(1)).await;
        }
    }

    /// Removes the record of an applied reply.
    fn check_applied(&self, reply: &SentReply) -> bool {
        let is_applied = self.is_applied(reply, UNOBSERVED_APPLY_DELAY);
        if is_applied {
            self.remove_record(reply.caller, |request_id| request_id == reply.caller.request_id);
        }
        is_applied
    }

    /// A blocked thread counts from `blocked_delay` on.
    pub(super) fn is_applied(&self, reply: &SentReply, blocked_delay: Duration) -> bool {
        let (caller, age) = (reply.caller, self.0.runtime.now() - reply.time);
        if !caller.is_visible() {
            return age >= UNOBSERVED_APPLY_DELAY;
        }
        match self.update_record(caller, |record| record.is_sent) {
            None => return true,
            Some(false) => return false,
            Some(true) => {}
        }
        match procfs::read_thread_state(caller.thread_id) {
            ThreadState::Runnable => procfs::read_cpu_nanoseconds(caller.thread_id).map_or(
                age >= UNOBSERVED_APPLY_DELAY,
                |cpu_time| {
                    self.update_record(caller, |record| {
                        *record.initial_cpu_time.get_or_insert(cpu_time)
                    })
                    .is_none_or(|initial| cpu_time >= initial + APPLY_CPU_NANOSECONDS)
                },
            ),
            ThreadState::Blocked => age >= blocked_delay,
            ThreadState::Inactive => true,
        }
    }
}
