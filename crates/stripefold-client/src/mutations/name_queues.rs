//! Queues a mutation for its names after conflicts. See docs/design/metadata.md.

use std::convert::Infallible;

use futures::future::join_all;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{
    Effects, LeaveNameQueue, NAME_POLL_DURATION, NAME_QUEUE_TIMEOUT, NameQueueStatus, NameWaiter,
    WaitForName,
};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, Feature, InodeId, Name, Result, ShardId};

use super::Mutations;
use crate::abandonment::is_call_abandoned;
use crate::pauses::retry_after_pauses;

/// The conflicts of a mutation that has been the first for this long have another cause than its names.
const MAX_RESERVATION_DURATION: Tunable = Tunable::from_secs(2);

/// Leaves its queues when it is dropped.
pub(super) struct QueuedMutation<'a> {
    mutations: &'a Mutations,
    waiters: Vec<NameWaiter>,
    /// When it has joined the queues, or last found another mutation ahead.
    reservation_time: Instant,
    has_result: bool,
}

impl<'a> QueuedMutation<'a> {
    /// Returns `None` without a name, or if the cluster has no queues.
    pub fn new(
        mutations: &'a Mutations,
        names: [Option<(ShardId, InodeId, &Name)>; 2],
    ) -> Option<Box<Self>> {
        let runtime = mutations.context.get_runtime();
        let id = runtime.generate_u64();
        let waiters =
            Vec::from_iter(names.into_iter().flatten().map(|(shard, directory, name)| {
                NameWaiter { shard, directory, name: name.clone(), id, ticket: None }
            }));
        let is_supported = mutations.context.cluster.get_map().supports(Feature::ContentionQueues);
        let reservation_time = runtime.now();
        (is_supported && !waiters.is_empty())
            .then(|| Box::new(Self { mutations, waiters, reservation_time, has_result: false }))
    }

    /// Returns when the next attempt is due. A wait in a queue that advances postpones `deadline`.
    pub async fn wait_for_names(&mut self, deadline: &mut Instant) -> Result<()> {
        let runtime = self.mutations.context.get_runtime();
        if runtime.now() - self.reservation_time > MAX_RESERVATION_DURATION.get_value() {
            self.leave_queues();
            self.reservation_time = runtime.now();
        }
        let mut advance_time = runtime.now();
        for index in 0..self.waiters.len() {
            // After an error the attempt goes without this name's queue, and finds the cause.
            while let Ok(status) =
                retry_after_pauses(runtime, deadline, |_| self.poll_queue(&self.waiters[index]))
                    .await
            {
                let now = runtime.now();
                self.waiters.iter_mut().for_each(|waiter| waiter.ticket = Some(status.ticket));
                if status.has_advanced || !status.is_first {
                    self.reservation_time = now;
                }
                // The call of a killed process holds its locks back until it ends.
                if status.has_advanced && !is_call_abandoned() {
                    *deadline = *deadline + (now - std::mem::replace(&mut advance_time, now));
                }
                if status.is_first || now >= *deadline {
                    break;
                }
            }
        }
        if runtime.now() < *deadline { Ok(()) } else { Err(Error::Conflict) }
    }

    /// Keeps the mutation in its queues for as long as `attempt` takes.
    pub async fn run_attempt(
        &mut self,
        attempt: impl Future<Output = Result<Effects>>,
    ) -> Result<Effects> {
        let result = tokio::select! {
            biased;
            result = attempt => result,
            never = self.renew_positions() => match never {},
        };
        self.has_result = matches!(result, Ok(_) | Err(Error::Posix(_)));
        result
    }

    async fn renew_positions(&self) -> Infallible {
        loop {
            self.mutations.context.get_runtime().sleep(NAME_POLL_DURATION).await;
            join_all(self.iterate_queued_waiters().map(|waiter| self.poll_queue(waiter))).await;
        }
    }

    fn iterate_queued_waiters(&self) -> impl Iterator<Item = &NameWaiter> {
        self.waiters.iter().filter(|waiter| waiter.ticket.is_some())
    }

    async fn poll_queue(&self, waiter: &NameWaiter) -> Result<NameQueueStatus> {
        let Mutations { context, cache, .. } = self.mutations;
        let request = WaitForName { waiter: waiter.clone(), cache: cache.get_cache_id() };
        let call = context.cluster.call_leader(waiter.shard, &request, context.create_deadline());
        // The call's own deadline would report an outage.
        context.get_runtime().run_with_timeout(NAME_QUEUE_TIMEOUT, call).await?
    }

    fn leave_queues(&mut self) {
        for waiter in self.iterate_queued_waiters() {
            let request = LeaveNameQueue { waiter: waiter.clone(), has_result: self.has_result };
            let context = self.mutations.context.clone();
            self.mutations.context.spawn_background(async move {
                let (shard, deadline) = (request.waiter.shard, context.create_deadline());
                // After a failure the position expires.
                drop(context.cluster.call_leader(shard, &request, deadline).await);
            });
        }
        self.waiters.iter_mut().for_each(|waiter| waiter.ticket = None);
    }
}

impl Drop for QueuedMutation<'_> {
    fn drop(&mut self) {
        self.leave_queues();
    }
}
