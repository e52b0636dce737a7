//! Lets the mutations that contend for a name lock it in the order of their tickets.
//!
//! No result depends on a queue. After a failover the clients rebuild it from their tickets.

use std::collections::BTreeMap;
use std::sync::Arc;

use stripefold_platform::Instant;
use stripefold_protocol::metadata::{
    ApplyLog, LeaveNameQueue, NAME_POLL_DURATION, NAME_QUEUE_TIMEOUT, NameQueueStatus, NameWaiter,
    WaitForName, list_changed_names,
};
use stripefold_protocol::{CacheId, InodeId, Name, Result, Timestamp};
use stripefold_shard::{Command, ExecuteStep, Step};
use tokio::sync::Notify;

use crate::leader::Leader;

/// No queue is empty.
#[derive(Default)]
pub struct NameQueues(BTreeMap<(InodeId, Name), Queue>);

#[derive(Default)]
struct Queue {
    /// By ticket and id.
    waiters: BTreeMap<(Timestamp, u64), Waiter>,
    /// The number of mutations that have left with a result.
    result_count: u64,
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
            let (expiry_time, reported_count) = (now + NAME_QUEUE_TIMEOUT, queue.result_count);
            let waiter = queue.waiters.entry(position).or_insert_with(|| Waiter {
                cache,
                expiry_time,
                reported_count,
                became_first: Arc::default(),
            });
            (waiter.cache, waiter.expiry_time) = (cache, expiry_time);
            Some(waiter.became_first.clone().notified_owned()).filter(|_| !queue.is_first(position))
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
            queue.notify_first_waiter()
        });
    }

    /// See [`stripefold_shard::TimedCommand::is_name_reserved`].
    pub fn is_name_reserved(&self, command: &Command) -> bool {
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
            _ => return false,
        };
        let queues = self.commits.name_queues.lock();
        !queues.0.is_empty()
            && names.into_iter().flatten().any(|(_, directory, name)| {
                let queue = queues.0.get(&(directory, name.clone()));
                let first = queue.and_then(|queue| queue.waiters.values().next());
                first.is_some_and(|waiter| waiter.cache != cache)
            })
    }
}
