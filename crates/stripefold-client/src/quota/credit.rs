//! This client's part of one quota.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use stripefold_platform::{Backoff, Instant, Runtime};
use stripefold_protocol::timing::{CREDIT_LIFETIME, MAX_USAGE_DELAY, Tunable};
use stripefold_protocol::usage::{
    CheckQuotaQueue, CheckUsageDelivery, OuterLink, RequestOuterCredit, RequestQuotaCredit, Usage,
};
use stripefold_protocol::{Errno, Feature, InodeId, Result};

use super::{REMOVAL_DELAY, UnnamedData};
use crate::metadata::Metadata;

const MIN_CREDIT: Usage = Usage { bytes: 16 << 20, inode_count: 256 };
/// Commits within this time share an element of [`State::committed`].
const TIME_RESOLUTION: Tunable = Tunable::from_millis(100);

pub(super) struct Credit {
    runtime: Runtime,
    directory: InodeId,
    /// Entitles a restricted client to this credit, which then serves only that file.
    outer_link: Option<OuterLink>,
    holder: u64,
    state: Mutex<State>,
    renewal: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    limit: Usage,
    unspent: Usage,
    /// The limit minus the usage at the last renewal, and minus the own amounts that it lacked.
    free: Usage,
    total_spent: Usage,
    request_count: u64,
    expiry_time: Instant,
    uncommitted: Usage,
    /// Each amount with the time by which the usage includes it.
    committed: VecDeque<(Instant, Usage)>,
}

/// Credit for a change. Drop it after the commit.
pub(super) struct CreditShare {
    credit: Arc<Credit>,
    amount: Usage,
    /// See [`UnnamedData::is_charged`].
    is_unnamed: bool,
}

impl State {
    fn remove_expired_amounts(&mut self, now: Instant) {
        if now >= self.expiry_time {
            self.unspent = Usage::ZERO;
        }
        let expired_count = self.committed.partition_point(|(time, _)| *time <= now);
        self.committed.drain(..expired_count);
    }

    fn sum_held_amounts(&self) -> Usage {
        let amounts = self.committed.iter().map(|(_, amount)| *amount);
        amounts.fold(self.unspent + self.uncommitted, |sum, amount| sum + amount)
    }
}

impl Credit {
    pub fn new(runtime: &Runtime, directory: InodeId, outer_link: Option<OuterLink>) -> Arc<Self> {
        let (runtime, holder) = (runtime.clone(), runtime.generate_u64());
        let (state, renewal) = Default::default();
        Arc::new(Self { runtime, directory, outer_link, holder, state, renewal })
    }

    fn lock_state(&self) -> parking_lot::MutexGuard<'_, State> {
        let mut state = self.state.lock();
        state.remove_expired_amounts(self.runtime.now());
        state
    }

    pub fn is_unused(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) == 1 && self.lock_state().sum_held_amounts() == Usage::ZERO
    }

    fn get_unnamed_usage(&self, unnamed: UnnamedData<'_>) -> Usage {
        Usage::from_bytes((unnamed.sum_bytes)(self.directory))
    }

    fn try_take_share(
        self: &Arc<Self>,
        amount: Usage,
        unnamed: UnnamedData<'_>,
    ) -> Option<CreditShare> {
        let unnamed_usage = self.get_unnamed_usage(unnamed);
        let mut state = self.lock_state();
        let has_room = unnamed_usage == Usage::ZERO || amount.is_within(state.free - unnamed_usage);
        (has_room && amount.is_within(state.unspent)).then(|| {
            state.unspent -= amount;
            state.free -= amount;
            state.uncommitted += amount;
            state.total_spent += amount;
            CreditShare { credit: self.clone(), amount, is_unnamed: unnamed.is_charged }
        })
    }

    /// Renews the credit at most once. Without a share, returns the limit minus the usage
    /// and the unnamed data.
    pub async fn request_share(
        self: &Arc<Self>,
        metadata: &Arc<Metadata>,
        amount: Usage,
        unnamed: UnnamedData<'_>,
    ) -> Result<Result<CreditShare, Usage>> {
        if let Some(share) = self.try_take_share(amount, unnamed) {
            return Ok(Ok(share));
        }
        let lock_renewal = |deadline| self.runtime.run_until(deadline, self.renewal.lock());
        let _guard = metadata.context.run_with_deadline(lock_renewal).await?;
        if let Some(share) = self.try_take_share(amount, unnamed) {
            return Ok(Ok(share));
        }
        let available = self.renew_credit(metadata, amount).await?;
        Ok(self
            .try_take_share(amount, unnamed)
            .ok_or_else(|| available - self.get_unnamed_usage(unnamed)))
    }

    /// Fails with `QuotaExceeded` if the usage leaves no room at `min_refusal_time` or later, although
    /// it includes all removals before the call. Calls `start_commits` before it waits.
    pub async fn take_share(
        self: &Arc<Self>,
        metadata: &Arc<Metadata>,
        amount: Usage,
        unnamed: UnnamedData<'_>,
        mut min_refusal_time: Instant,
        start_commits: &(dyn Fn() + Sync),
    ) -> Result<CreditShare> {
        let (mut deadline, mut backoff) = (metadata.context.create_deadline(), Backoff::FOREGROUND);
        let mut propagation_time = self.runtime.now() + MAX_USAGE_DELAY;
        if self.get_unnamed_usage(unnamed) != Usage::ZERO {
            // The kernel reports the last `close` of a file after that call has returned.
            min_refusal_time = self.runtime.now() + REMOVAL_DELAY.get_value();
        }
        loop {
            let request_time = self.runtime.now();
            let is_exceeded = match self.request_share(metadata, amount, unnamed).await? {
                Ok(share) => return Ok(share),
                Err(available) => !amount.is_within(available),
            };
            // No decrease arrives while the quota's own shard is unavailable.
            if request_time < propagation_time && self.runtime.now() > propagation_time {
                propagation_time =
                    deadline.min(self.runtime.now() + (propagation_time - request_time));
            }
            if !is_exceeded && request_time >= deadline && self.is_queued(metadata, amount).await? {
                deadline = metadata.context.create_deadline();
            }
            if request_time
                >= if is_exceeded { min_refusal_time.max(propagation_time) } else { deadline }
            {
                return Err(Errno::QuotaExceeded.into());
            }
            start_commits();
            if is_exceeded && request_time < propagation_time {
                match metadata
                    .context
                    .run_with_deadline(|_| self.check_propagation(metadata))
                    .await?
                {
                    Some(true) => {
                        propagation_time = request_time;
                        continue;
                    }
                    Some(false) => {}
                    None => propagation_time = deadline.min(self.runtime.now() + MAX_USAGE_DELAY),
                }
            }
            backoff.wait(&self.runtime).await;
        }
    }

    /// See [`CheckQuotaQueue`].
    async fn is_queued(&self, metadata: &Metadata, required: Usage) -> Result<bool> {
        let request = CheckQuotaQueue { directory: self.directory, required };
        Ok(self.outer_link.is_none()
            && metadata.get_cluster().get_map().supports(Feature::ContentionQueues)
            && metadata.sessions.query_shard(self.directory.get_shard(), &request).await?.value)
    }

    /// See [`CheckUsageDelivery`].
    async fn check_propagation(&self, metadata: &Metadata) -> Result<Option<bool>> {
        let cluster = metadata.get_cluster();
        // Any leader can ask the shards.
        let directory =
            self.outer_link.map_or(self.directory, |_| cluster.get_rpc().get_scope().root);
        let (shard, deadline) = (directory.get_shard(), metadata.context.create_deadline());
        cluster.call_leader(shard, &CheckUsageDelivery { directory }, deadline).await
    }

    /// Returns the limit minus the usage.
    async fn renew_credit(&self, metadata: &Arc<Metadata>, amount: Usage) -> Result<Usage> {
        let request_time = self.runtime.now();
        let request = {
            let mut state = self.lock_state();
            state.unspent = Usage::ZERO;
            state.request_count += 1;
            let held = state.sum_held_amounts();
            RequestQuotaCredit {
                directory: self.directory,
                holder: self.holder,
                sequence: state.request_count,
                held,
                total_spent: state.total_spent,
                required: amount,
                // The credits of many linked files would exhaust the quota with the minimum.
                desired: self
                    .outer_link
                    .map_or(held.combine_fields(MIN_CREDIT, u64::max), |_| held),
            }
        };
        let (sessions, shard) = (&metadata.sessions, self.directory.get_shard());
        let credit = match self.outer_link {
            Some(link) => {
                sessions.query_shard(shard, &RequestOuterCredit(link, request.clone())).await
            }
            None => sessions.query_shard(shard, &request).await,
        }?
        .value;
        let mut state = self.lock_state();
        state.free = credit.available - request.held;
        state.unspent += credit.granted;
        state.expiry_time = request_time + CREDIT_LIFETIME;
        Ok(credit.available)
    }

    /// Discards credit that was granted under another limit.
    pub fn update_limit(&self, limit: Usage) {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.limit, limit) != limit {
            state.unspent = Usage::ZERO;
        }
    }
}

impl CreditShare {
    pub fn cancel_share(mut self) {
        let (amount, mut state) = (std::mem::take(&mut self.amount), self.credit.state.lock());
        state.uncommitted -= amount;
        state.total_spent -= amount;
        state.unspent += amount;
        state.free += amount;
    }

    /// Takes the amount of `other` and returns true if both belong to one quota and are of one kind.
    pub fn try_merge(&mut self, other: &mut Self) -> bool {
        let can_merge =
            Arc::ptr_eq(&self.credit, &other.credit) && self.is_unnamed == other.is_unnamed;
        if can_merge {
            self.amount += std::mem::take(&mut other.amount);
        }
        can_merge
    }
}

impl Drop for CreditShare {
    fn drop(&mut self) {
        if self.amount == Usage::ZERO {
            return;
        }
        let mut state = self.credit.lock_state();
        let time = self.credit.runtime.now() + MAX_USAGE_DELAY;
        state.uncommitted -= self.amount;
        if self.is_unnamed {
            // The file's size now includes the amount, and the usage never will.
            state.free += self.amount;
            return;
        }
        match state.committed.back_mut() {
            Some((last_time, amount)) if time <= *last_time => *amount += self.amount,
            _ => state.committed.push_back((time + TIME_RESOLUTION.get_value(), self.amount)),
        }
    }
}
