//! The term in which the leases are valid. It is renewed only while calls use it.

use std::time::Duration;

use stripefold_platform::Instant;
use stripefold_protocol::SessionId;
use stripefold_protocol::metadata::{Grant, LeaseKey};

use super::{CacheRequest, ShardCache};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TermDemand {
    None,
    /// A lapse would only cost cache misses.
    Reads,
    /// A lapse would make other clients go on without this one's changes.
    Writes,
}

impl ShardCache {
    pub fn require_term(&mut self) {
        if self.term_use_time.replace(self.now).is_none() {
            self.requests.push(CacheRequest::RenewTerm);
        }
    }

    pub fn is_term_required(&self) -> bool {
        self.term_use_time.is_some()
    }

    pub fn has_term(&self) -> bool {
        self.now < self.term_end
    }

    /// Until this time, another client's commit waits for the leases of file data.
    pub(super) fn get_data_term_end(&self) -> Instant {
        self.term_end.max(self.interrupted_term_end)
    }

    /// Ends the demand for a term that has been unused for `idle_timeout`.
    pub fn update_term_demand(&mut self, idle_timeout: Duration) -> TermDemand {
        if self.write_leases.is_maintained || !self.log.is_empty() || self.has_owned_trees() {
            self.require_term();
            return TermDemand::Writes;
        }
        self.term_use_time.take_if(|time| self.now - *time > idle_timeout);
        if self.is_term_required() { TermDemand::Reads } else { TermDemand::None }
    }

    pub(super) fn is_grant_in_doubt(&self, key: LeaseKey, grant: Grant) -> bool {
        key.is_write_lease() && grant.index < self.min_write_grant_index
    }

    /// Call it after the revocations of the same reply are applied. Read leases survive a lapse
    /// only with the `index` of that reply.
    pub fn extend_term(&mut self, session: SessionId, term_end: Instant, index: Option<u64>) {
        if self.session != Some(session) {
            return;
        }
        match index.filter(|_| self.log.is_empty()) {
            _ if self.has_term() => {}
            None => self.abandon_all_leases(),
            Some(index) => {
                self.min_write_grant_index = self.min_write_grant_index.max(index + 1);
                let keys = self.write_leases.directories.iter().copied().map(LeaseKey::Exclusive);
                for key in Vec::from_iter(keys) {
                    let grant = self.scopes.get(&key).and_then(|scope| scope.grant);
                    if grant.is_some_and(|grant| self.is_grant_in_doubt(key, grant)) {
                        self.abandon_lease(key);
                    }
                }
            }
        }
        self.term_end = self.term_end.max(term_end);
    }
}
