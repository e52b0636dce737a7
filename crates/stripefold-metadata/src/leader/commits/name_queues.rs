//! Lets the mutations that contend for a name lock it in the order of their tickets.
//!
//! No result depends on a queue. After a failover the clients rebuild it from their tickets.
//! A client of release 0.5.0 only repeats its mutation, so the leader queues it.

use std::collections::BTreeMap;
use std::sync::Arc;

use stripefold_platform::Instant;
use stripefold_protocol::metadata::{
    ApplyLog, LeaveNameQueue, NAME_POLL_DURATION, NAME_QUEUE_TIMEOUT, NameQueueStatus, NameWaiter,
    WaitForName, list_changed_names,
};
use stripefold_protocol::{CacheId, Error, InodeId, Name, Result, Timestamp};
use stripefold_shard::{Command, ExecuteStep, Outcome, Progress, Reply, Step};
use tokio::sync::Notify;

use crate::leader::Leader;

/// A client that can queue does so after two conflicts.
const MIN_POLLER_CONFLICT_COUNT: u32 = 3;

/// No queue is empty.
#[derive(Default)]
pub struct NameQueues(BTreeMap<(InodeId, Name), Queue>);

#[derive(Default)]
struct Queue {
    /// By ticket and id.
    waiters: BTreeMap<(Timestamp, u64), Waiter>,
    /// The number of mutations that have left with a result.
    result_count: u64,
    /// The clients with conflicts that have sent no [`WaitForName`].
    pollers: BTreeMap<CacheId, Poller>,
}

struct Poller {
    conflict_count: u32,
    ticket: Timestamp,
    expiry_time: Instant,
}

/// A command for names that have a queue.
pub struct NameAttempt {
    names: Vec<(InodeId, Name)>,
    cache: CacheId,
    /// See [`stripefold_shard::TimedCommand::is_name_reserved`].
    pub is_reserved: bool,
}

struct Waiter {
    cache: CacheId,
    expiry_time: Instant,
    /// The queue's `result_count` at the last reply.
    reported_count: u64,
    became_first: Arc<Notify>,
}

impl Queue {
    /// Call it after a removal. Returns false if the queue is empty.
    fn notify_first_waiter(&self) -> bool {
        self.waiters
            .values()
            .next()
            .inspect(|waiter| waiter.became_first.notify_waiters())
            .is_some()
    }

    /// A queued poller is never refused, because its positions for two names need not coincide.
    fn is_reserved_against(&self, cache: CacheId) -> bool {
        self.waiters.values().next().is_some_and(|first| first.cache != cache)
            && self
                .pollers
                .get(&cache)
                .is_none_or(|poller| poller.conflict_count < MIN_POLLER_CONFLICT_COUNT)
    }

    /// Adds or renews the waiter at `position`.
    fn insert_waiter(
        &mut self,
        position: (Timestamp, u64),
        cache: CacheId,
        now: Instant,
    ) -> &Waiter {
        let (expiry_time, reported_count) = (now + NAME_QUEUE_TIMEOUT, self.result_count);
        let waiter = self.waiters.entry(position).or_insert_with(|| Waiter {
            cache,
            expiry_time,
            reported_count,
            became_first: Arc::default(),
        });
        (waiter.cache, waiter.expiry_time) = (cache, expiry_time);
        waiter
    }

    fn record_conflict(&mut self, cache: CacheId, ticket: Timestamp, now: Instant) {
        if !self.pollers.contains_key(&cache)
            && self.waiters.values().any(|waiter| waiter.cache == cache)
        {
            return;
        }
        let poller = self.pollers.entry(cache).or_insert(Poller {
            conflict_count: 0,
            ticket,
            expiry_time: now,
        });
        poller.conflict_count += 1;
        poller.expiry_time = now + NAME_QUEUE_TIMEOUT;
        if poller.conflict_count >= MIN_POLLER_CONFLICT_COUNT {
            let position = (poller.ticket, cache.0);
            self.insert_waiter(position, cache, now);
        }
    }

    /// Returns true if `cache` had a position as a poller.
    fn remove_poller(&mut self, cache: CacheId) -> bool {
        let poller = self.pollers.remove(&cache);
        poller.and_then(|poller| self.waiters.remove(&(poller.ticket, cache.0))).is_some()
    }

    fn is_first(&self, position: (Timestamp, u64)) -> bool {
        self.waiters.keys().next() == Some(&position)
    }
}

impl Leader {
    pub async fn wait_for_name(self: Arc<Self>, request: WaitForName) -> Result<NameQueueStatus> {
        let WaitForName { waiter: NameWaiter { directory, name, id, ticket, .. }, cache } = request;
        let ticket = ticket.unwrap_or_else(|| self.node.clock.choose_time_after(Timestamp(0)));
        let (key, position, now) = ((directory, name), (ticket, id), self.runtime.now());
        let notification = {
            let mut queues = self.commits.name_queues.lock();
            let queue = queues.0.entry(key.clone()).or_default();
            queue.remove_poller(cache);
            let became_first = queue.insert_waiter(position, cache, now).became_first.clone();
            (!queue.is_first(position)).then(|| became_first.notified_owned())
        };
        if let Some(notification) = notification {
            let poll = self.runtime.run_until(now + NAME_POLL_DURATION, notification);
            drop(self.run_while_leading(poll).await?);
        }
        let mut status = NameQueueStatus { ticket, is_first: false, has_advanced: false };
        if let Some(queue) = self.commits.name_queues.lock().0.get_mut(&key) {
            status.is_first = queue.is_first(position);
            status.has_advanced = queue.waiters.get_mut(&position).is_some_and(|waiter| {
                std::mem::replace(&mut waiter.reported_count, queue.result_count)
                    < queue.result_count
            });
        }
        Ok(status)
    }

    pub fn leave_name_queue(&self, LeaveNameQueue { waiter, has_result }: LeaveNameQueue) {
        let (mut queues, key) = (self.commits.name_queues.lock(), (waiter.directory, waiter.name));
        let Some((queue, ticket)) = queues.0.get_mut(&key).zip(waiter.ticket) else { return };
        if queue.waiters.remove(&(ticket, waiter.id)).is_some() {
            queue.result_count += u64::from(has_result);
        }
        if !queue.notify_first_waiter() {
            queues.0.remove(&key);
        }
    }

    pub fn remove_expired_name_waiters(&self) {
        let now = self.runtime.now();
        self.commits.name_queues.lock().0.retain(|_, queue| {
            queue.waiters.retain(|_, waiter| now < waiter.expiry_time);
            queue.pollers.retain(|_, poller| now < poller.expiry_time);
            queue.notify_first_waiter()
        });
    }

    /// Returns `None` unless a name of `command` has a queue.
    pub fn begin_name_attempt(&self, command: &Command) -> Option<NameAttempt> {
        let (names, cache) = match command {
            Command::Mutate { request, .. }
            | Command::ApplyLog { request: ApplyLog { mutation: Some(request), .. }, .. } => {
                (list_changed_names(self.shard, &request.operation), request.cache)
            }
            Command::ExecuteStep(ExecuteStep {
                step: Step::LockEntry { directory, name, .. },
                cache,
                ..
            }) => ([Some((self.shard, *directory, name)), None], *cache),
            _ => return None,
        };
        let queues = self.commits.name_queues.lock();
        let mut attempt = NameAttempt { names: Vec::new(), cache, is_reserved: false };
        for (_, directory, name) in names.into_iter().flatten().filter(|_| !queues.0.is_empty()) {
            let key = (directory, name.clone());
            if let Some(queue) = queues.0.get(&key) {
                attempt.is_reserved |= queue.is_reserved_against(cache);
                attempt.names.push(key);
            }
        }
        (!attempt.names.is_empty()).then_some(attempt)
    }

    pub fn end_name_attempt(&self, attempt: NameAttempt, reply: &Reply) {
        let (Reply::Progress(progress) | Reply::Log(_, Some(Ok(progress)))) = reply else { return };
        let has_conflict =
            matches!(progress, Progress::Finished(Outcome { result: Err(Error::Conflict), .. }));
        let (ticket, now) = (self.node.clock.choose_time_after(Timestamp(0)), self.runtime.now());
        let mut queues = self.commits.name_queues.lock();
        for key in attempt.names {
            let Some(queue) = queues.0.get_mut(&key) else { continue };
            if has_conflict {
                queue.record_conflict(attempt.cache, ticket, now);
            } else if queue.remove_poller(attempt.cache) {
                queue.result_count += 1;
                if !queue.notify_first_waiter() {
                    queues.0.remove(&key);
                }
            }
        }
    }
}
