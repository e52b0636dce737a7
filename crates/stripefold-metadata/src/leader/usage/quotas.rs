//! Divides what is left of a quota among the clients that write below it.

use std::collections::BTreeMap;
use std::sync::Arc;

use stripefold_platform::Instant;
use stripefold_protocol::metadata::Versioned;
use stripefold_protocol::timing::CREDIT_RETENTION;
use stripefold_protocol::usage::{
    CheckQuotaQueue, OuterLink, QuotaCredit, RequestOuterCredit, RequestQuotaCredit, Usage,
};
use stripefold_protocol::{Error, InodeId, Result};

use super::credit_queue::CreditQueue;
use crate::leader::Leader;

const MAX_HOLDER_COUNT: usize = 65_536;

/// The credits of each quota with recent requests. They do not survive a failover.
#[derive(Default)]
pub struct QuotaLedgers(BTreeMap<InodeId, Ledger>);

#[derive(Default)]
struct Ledger {
    holders: BTreeMap<u64, Holder>,
    total_held: Usage,
    /// An upper bound of what has been granted and can still raise the usage.
    outstanding: Usage,
    last_usage: Usage,
    queue: CreditQueue,
}

struct Holder {
    sequence: u64,
    held: Usage,
    granted: Usage,
    total_spent: Usage,
    /// When all of `held` has reached the usage or expired.
    expiry_time: Instant,
}

impl Ledger {
    fn grant_credit(
        &mut self,
        request: &RequestQuotaCredit,
        (limit, usage): (Usage, Usage),
        now: Instant,
    ) -> QuotaCredit {
        let (sequence, available) = (request.sequence, limit - usage);
        if self.holders.get(&request.holder).is_some_and(|holder| holder.sequence > sequence) {
            return QuotaCredit { granted: Usage::ZERO, available };
        }
        self.outstanding -= usage - std::mem::replace(&mut self.last_usage, usage);
        match self.holders.remove(&request.holder) {
            Some(holder) => {
                self.total_held -= holder.held;
                self.outstanding =
                    self.outstanding + request.total_spent - holder.total_spent - holder.granted;
            }
            None => self.outstanding += request.held,
        }
        self.total_held += request.held;
        self.outstanding = self.outstanding.combine_fields(self.total_held, u64::min);

        let (free, share_count) = (available - self.outstanding, self.holders.len() as u64 + 2);
        let compute_grant = |unreserved| {
            let free = free.combine_fields(unreserved, u64::min);
            let share = request
                .desired
                .combine_fields(free, |desired, free| desired.min(free / 2 / share_count));
            request
                .required
                .is_within(free)
                .then(|| share.combine_fields(request.required, u64::max))
        };
        let granted =
            self.queue.serve_request(request, (available, now), compute_grant).unwrap_or_default();
        let (held, total_spent) = (request.held + granted, request.total_spent);
        let expiry_time = now + CREDIT_RETENTION;
        self.holders
            .insert(request.holder, Holder { sequence, held, granted, total_spent, expiry_time });
        self.total_held += granted;
        self.outstanding += granted;
        QuotaCredit { granted, available }
    }
}

impl QuotaLedgers {
    pub fn remove_expired_holders(&mut self, now: Instant) {
        self.0.retain(|_, ledger| {
            ledger.holders.retain(|_, holder| now < holder.expiry_time);
            ledger.queue.remove_expired_waiters(now);
            ledger.total_held =
                ledger.holders.values().fold(Usage::ZERO, |sum, holder| sum + holder.held);
            !ledger.holders.is_empty()
        });
    }
}

impl Leader {
    pub async fn grant_quota_credit(
        self: Arc<Self>,
        request: RequestQuotaCredit,
    ) -> Result<Versioned<QuotaCredit>> {
        let leader = self.clone();
        // Under the shard's lock, so that the ledger sees each usage in log order.
        let credit = self.query(move |reader| {
            let quota = reader.read_quota(request.directory)?;
            let mut ledgers = leader.usage.quota_ledgers.lock();
            let ledger = ledgers.0.entry(request.directory).or_default();
            if ledger.holders.len() >= MAX_HOLDER_COUNT {
                return Err(Error::Busy);
            }
            Ok(ledger.grant_credit(&request, quota, leader.runtime.now()))
        });
        credit.await
    }

    pub async fn list_outer_quotas(
        self: Arc<Self>,
        link: OuterLink,
    ) -> Result<Versioned<Vec<(InodeId, Usage)>>> {
        let value = self.node.guard.list_outer_quotas(link).await?;
        Ok(Versioned { index: self.query(|_| Ok(())).await?.index, value })
    }

    pub async fn grant_outer_credit(
        self: Arc<Self>,
        RequestOuterCredit(link, request): RequestOuterCredit,
    ) -> Result<Versioned<QuotaCredit>> {
        let quotas = self.node.guard.list_outer_quotas(link).await?;
        if quotas.iter().any(|(directory, _)| *directory == request.directory) {
            return self.grant_quota_credit(request).await;
        }
        let credit = QuotaCredit { granted: request.required, available: Usage::UNLIMITED };
        self.query(move |_| Ok(credit)).await
    }

    pub async fn check_quota_queue(
        self: Arc<Self>,
        CheckQuotaQueue { directory, required }: CheckQuotaQueue,
    ) -> Result<Versioned<bool>> {
        let leader = self.clone();
        let timeout = self.cluster.get_settings().request_timeout;
        self.query(move |reader| {
            let (limit, usage) = reader.read_quota(directory)?;
            Ok(leader.usage.quota_ledgers.lock().0.get(&directory).is_none_or(|ledger| {
                required.is_within(limit - usage - ledger.outstanding)
                    || ledger
                        .queue
                        .advance_time
                        .is_some_and(|time| leader.runtime.now() - time < timeout)
            }))
        })
        .await
    }
}

#[test]
fn only_the_latest_request_of_a_holder_has_credit() {
    let (limit, mut ledger) = (Usage::from_bytes(100), Ledger::default());
    let mut request_credit = |(holder, sequence)| {
        let (directory, held, total_spent) = (InodeId::ROOT, Usage::ZERO, Usage::ZERO);
        let request = RequestQuotaCredit {
            directory,
            holder,
            sequence,
            held,
            total_spent,
            required: limit,
            desired: limit,
        };
        ledger.grant_credit(&request, (limit, Usage::ZERO), Instant::default()).granted.bytes
    };
    assert_eq!([(1, 2), (1, 3), (1, 1), (2, 1)].map(&mut request_credit), [100, 100, 0, 0]);
}
