//! The requests that fit a quota, and wait for the credits of others to end.
//!
//! Others get credit only from what the first waiter leaves. The earlier credits expire, so it is served.

use std::collections::BTreeMap;

use stripefold_platform::Instant;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::usage::{RequestQuotaCredit, Usage};

/// A waiter repeats its request several times per second.
const WAITER_TIMEOUT: Tunable = Tunable::from_secs(2);

/// The holder and the fields of `required`. The calls of one mount share a holder.
type WaiterKey = (u64, u64, u64);

fn build_waiter_key(request: &RequestQuotaCredit) -> WaiterKey {
    (request.holder, request.required.bytes, request.required.inode_count)
}

#[derive(Default)]
pub struct CreditQueue {
    tickets: BTreeMap<WaiterKey, u64>,
    waiters: BTreeMap<u64, Waiter>,
    last_ticket: u64,
    /// When the first waiter has last got its credit.
    pub advance_time: Option<Instant>,
}

struct Waiter {
    required: Usage,
    /// What others have got while it was the first.
    bypassed: Usage,
    /// A client that can do without the credit asks only once.
    is_repeated: bool,
    expiry_time: Instant,
}

impl CreditQueue {
    /// Calls `compute_grant` with the part of `available` that is not reserved for another request.
    /// Returns its result, which is `None` for a refusal.
    pub fn serve_request(
        &mut self,
        request: &RequestQuotaCredit,
        (available, now): (Usage, Instant),
        compute_grant: impl FnOnce(Usage) -> Option<Usage>,
    ) -> Option<Usage> {
        let (key, required) = (build_waiter_key(request), request.required);
        let own_ticket = self.tickets.get(&key);
        let first = (self.waiters.iter_mut())
            .find(|(_, waiter)| waiter.is_repeated && waiter.required.is_within(available));
        let granted = match first {
            Some((ticket, first)) if own_ticket.is_none_or(|own_ticket| ticket < own_ticket) => {
                compute_grant(available - first.required - first.bypassed)
                    .inspect(|granted| first.bypassed += *granted)
            }
            Some(_) => compute_grant(available).inspect(|_| self.advance_time = Some(now)),
            None => compute_grant(available),
        };
        if granted.is_some() || !required.is_within(available) {
            self.tickets.remove(&key).and_then(|ticket| self.waiters.remove(&ticket));
            return granted;
        }
        self.last_ticket += 1;
        let ticket = *self.tickets.entry(key).or_insert(self.last_ticket);
        let expiry_time = now + WAITER_TIMEOUT.get_value();
        (self.waiters.entry(ticket))
            .and_modify(|waiter| (waiter.is_repeated, waiter.expiry_time) = (true, expiry_time))
            .or_insert(Waiter { required, bypassed: Usage::ZERO, is_repeated: false, expiry_time });
        None
    }

    pub fn remove_expired_waiters(&mut self, now: Instant) {
        self.waiters.retain(|_, waiter| now < waiter.expiry_time);
        self.tickets.retain(|_, ticket| self.waiters.contains_key(ticket));
    }
}
