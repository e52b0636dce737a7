//! Eviction, and the release of unused leases.

use std::sync::Arc;

use stripefold_platform::Instant;
use stripefold_protocol::FileKind;
use stripefold_protocol::metadata::{LeaseKey, MAX_LEASES_PER_SESSION};
use stripefold_protocol::timing::Tunable;

use super::{LeaseScope, ShardCache, UNIT_BYTES};

/// How long an unused lease and its items are kept.
const LEASE_IDLE_TIMEOUT: Tunable = Tunable::from_secs(1800);
/// How long an unused scope without a lease keeps its hints.
const UNLEASED_IDLE_TIMEOUT: Tunable = Tunable::from_secs(30);
/// A scope without a lease keeps this much while it is in use, since a rename uses the last known entry.
const MAX_UNLEASED_BYTES: usize = 256 << 10;
const UNLEASED_ITEM_TIMEOUT: Tunable = Tunable::from_millis(200);
/// Above this count the least recently used leases are released.
const LEASE_COUNT_TARGET: usize = MAX_LEASES_PER_SESSION / 4 * 3;

pub(crate) struct EvictionCandidate {
    pub key: LeaseKey,
    pub last_used: Instant,
    pub byte_count: usize,
}

impl LeaseScope {
    pub(super) fn is_eviction_pending(&self) -> bool {
        self.last_used == Instant::default()
    }

    fn is_retained(&self) -> bool {
        self.retention.strong_count() > 0
    }
}

impl ShardCache {
    pub fn list_eviction_candidates(&self) -> Vec<EvictionCandidate> {
        let candidates = self.scopes.iter().map(|(&key, scope)| EvictionCandidate {
            key,
            last_used: scope.last_used,
            byte_count: scope.charge.byte_count,
        });
        candidates.collect()
    }

    /// Until the result is dropped, only a revocation ends the lease of `key`.
    pub fn retain_scope(&mut self, key: LeaseKey) -> Arc<()> {
        let scope = self.ensure_scope(key);
        let retention = scope.retention.upgrade().unwrap_or_default();
        scope.retention = Arc::downgrade(&retention);
        retention
    }

    /// Drops the items of `key` now, and its scope as soon as that is safe.
    pub fn evict_scope(&mut self, key: LeaseKey) {
        if self.scopes.get(&key).is_some_and(LeaseScope::is_retained) {
            return;
        }
        self.forget_tree(key);
        if self.is_lease_implied(key) {
            self.abandon_lease(key);
        }
        self.drop_items(key);
        self.revoke_kernel_lease(key);
        // The release of a data lease must not overtake its logged grant.
        let (overlay, id) = (&self.log.overlay, key.get_directory());
        let is_in_use = key.is_write_lease() && overlay.has_directory(id)
            || overlay.find_inode(id).is_some_and(|inode| inode.kind == FileKind::Regular);
        let Some(scope) = self.scopes.get_mut(&key) else { return };
        if scope.is_requested || is_in_use {
            return self.defer_eviction(key);
        }
        self.grant_count -= usize::from(scope.grant.is_some());
        let grant_index = scope.grant.map(|grant| grant.index).or(scope.abandoned_grant_index);
        self.scopes.remove(&key);
        if let Some(grant_index) = grant_index {
            self.record_image_change(key, grant_index);
            self.leases_to_release.push((key, grant_index));
            self.start_sending_leases();
        }
    }

    /// The next sweep evicts the scope of `key`, unless a call uses it first.
    pub fn defer_eviction(&mut self, key: LeaseKey) {
        self.ensure_scope(key).last_used = Instant::default();
    }

    /// Periodic clean-up. It does nothing while the cache is unused and nothing is due.
    pub fn sweep(&mut self) {
        let now = self.now;
        if now < self.next_sweep {
            return;
        }
        let mut next_sweep = now + LEASE_IDLE_TIMEOUT.get_value();
        let (mut unused_keys, mut unleased_keys) = (Vec::new(), Vec::new());
        for (&key, scope) in &self.scopes {
            let idle_timeout = if scope.grant.is_some() {
                LEASE_IDLE_TIMEOUT.get_value()
            } else {
                UNLEASED_IDLE_TIMEOUT.get_value()
            };
            let expiry_time = scope.last_used + idle_timeout;
            let is_in_use = now - scope.last_used < UNLEASED_ITEM_TIMEOUT.get_value();
            let has_useless_items = scope.grant.is_none()
                && !scope.is_requested
                && matches!(key, LeaseKey::Contents(_))
                && scope.charge.byte_count
                    > if is_in_use { MAX_UNLEASED_BYTES } else { UNIT_BYTES };
            if scope.is_eviction_pending() || expiry_time <= now {
                unused_keys.push(key);
            } else if has_useless_items {
                unleased_keys.push(key);
            }
            next_sweep = next_sweep.min(expiry_time);
        }
        self.next_sweep = next_sweep;
        unleased_keys.into_iter().for_each(|key| self.drop_items(key));
        unused_keys.into_iter().for_each(|key| self.evict_scope(key));

        if self.grant_count > LEASE_COUNT_TARGET {
            let leased_scopes = self
                .scopes
                .iter()
                .filter(|(_, scope)| scope.grant.is_some() && !scope.is_retained());
            let mut keys: Vec<_> =
                leased_scopes.map(|(key, scope)| (scope.last_used, *key)).collect();
            keys.sort_unstable();
            keys.truncate(self.grant_count - LEASE_COUNT_TARGET);
            keys.into_iter().for_each(|(_, key)| self.evict_scope(key));
        }
    }
}
