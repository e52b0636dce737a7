//! The life cycle of leases: request, grant, renewal, revocation and release.

use stripefold_platform::Instant;
use stripefold_protocol::SessionId;
use stripefold_protocol::metadata::{
    Grant, LeaseKey, MAX_BATCH_LENGTH, MAX_LEASES_PER_SESSION, Revocation,
};

use super::{CacheRequest, LeaseScope, ShardCache};

/// After this many unleased reads of a partition without an own change, its lease is requested
/// despite the backoff.
const URGENT_READ_COUNT: u32 = 32;

pub(crate) struct LeaseBatch {
    pub keys_to_acquire: Vec<LeaseKey>,
    pub urgent_keys: Vec<LeaseKey>,
    /// Grants of `session`.
    pub leases_to_release: Vec<(LeaseKey, u64)>,
    pub session: Option<SessionId>,
}

impl ShardCache {
    /// Queues the acquisition of `key`, unless it is held, in flight or recently refused.
    /// `key` must be that of a directory, for which a tree lease can imply it.
    pub fn request_lease(&mut self, key: LeaseKey) {
        if !self.has_lease(key) && !self.is_lease_requested(key) {
            self.imply_leases(key.get_directory());
            self.request_grant(key);
        }
    }

    /// Like [`Self::request_lease`], but always asks the shard. A commit revokes the lease of its
    /// file's data only from recorded holders.
    pub fn request_grant(&mut self, key: LeaseKey) {
        if self.has_lease(key)
            || self.is_lease_requested(key)
            || self.grant_count + self.keys_to_acquire.len() >= MAX_LEASES_PER_SESSION
            || !self.record_unleased_read(key) && self.is_backing_off(key)
        {
            return;
        }
        self.ensure_scope(key).is_requested = true;
        self.keys_to_acquire.push(key);
        // Another refusal is likely, and a grant starts the term itself.
        if !self.context.refusals.has_refusal(key) {
            self.require_term();
        }
        self.start_sending_leases();
    }

    /// Requests a lease of a partition that is being listed, since a call for each entry is
    /// likely to follow.
    pub fn request_urgent_lease(&mut self, key: LeaseKey) {
        if !self.has_lease(key) {
            self.ensure_scope(key).names.unleased_read_count = URGENT_READ_COUNT;
            self.request_lease(key);
        }
    }

    /// The shard grants such a request for a file's data even while other clients are changing it.
    pub fn request_urgent_grant(&mut self, key: LeaseKey) {
        self.ensure_scope(key).names.unleased_read_count = URGENT_READ_COUNT;
        self.request_grant(key);
    }

    pub fn is_backing_off(&self, key: LeaseKey) -> bool {
        self.context.refusals.is_backing_off(key, self.now)
    }

    /// Returns true if the lease of `key` has become urgent.
    fn record_unleased_read(&mut self, key: LeaseKey) -> bool {
        let (LeaseKey::Contents(_), Some(scope)) = (key, self.scopes.get_mut(&key)) else {
            return false;
        };
        scope.names.unleased_read_count = scope.names.unleased_read_count.saturating_add(1);
        scope.names.unleased_read_count >= URGENT_READ_COUNT
    }

    /// Returns true if the lease of `key` is urgent, and restarts its count then.
    fn take_urgency(&mut self, key: LeaseKey) -> bool {
        let count = self.scopes.get_mut(&key).map(|scope| &mut scope.names.unleased_read_count);
        count.filter(|count| **count >= URGENT_READ_COUNT).map(std::mem::take).is_some()
    }

    pub fn is_lease_requested(&self, key: LeaseKey) -> bool {
        self.scopes.get(&key).is_some_and(|scope| scope.is_requested)
    }

    pub fn has_lease(&self, key: LeaseKey) -> bool {
        self.scopes.get(&key).is_some_and(|scope| scope.grant.is_some())
    }

    /// The log index of the grant of `key`, a file's data, if that lease is valid.
    pub fn find_grant_index(&mut self, key: LeaseKey) -> Option<u64> {
        let index = self.scopes.get(&key)?.grant?.index;
        (self.find_leased_scope(key).is_some() || self.now < self.interrupted_term_end)
            .then_some(index)
    }

    pub fn has_leases(&self) -> bool {
        self.has_grants() || self.is_sending_leases || !self.log.is_empty()
    }

    pub fn has_grants(&self) -> bool {
        self.grant_count > 0 || !self.owned_trees.is_empty()
    }

    pub(super) fn start_sending_leases(&mut self) {
        if !std::mem::replace(&mut self.is_sending_leases, true) {
            self.requests.push(CacheRequest::SendLeaseBatches);
        }
    }

    pub fn take_lease_batch(&mut self) -> Option<LeaseBatch> {
        fn take_batch<T>(queue: &mut Vec<T>) -> Vec<T> {
            queue.drain(..queue.len().min(MAX_BATCH_LENGTH)).collect()
        }
        // A repeated release must not tell the shard that the log of a later grant is empty.
        let mut releases = std::mem::take(&mut self.leases_to_release);
        releases.retain(|(key, _)| {
            !key.is_write_lease()
                || !self.has_lease(*key) && !self.log.overlay.has_directory(key.get_directory())
        });
        self.leases_to_release = releases;
        self.is_sending_leases =
            !self.keys_to_acquire.is_empty() || !self.leases_to_release.is_empty();
        let keys = take_batch(&mut self.keys_to_acquire);
        self.is_sending_leases.then(|| LeaseBatch {
            urgent_keys: keys.iter().copied().filter(|key| self.take_urgency(*key)).collect(),
            keys_to_acquire: keys,
            leases_to_release: take_batch(&mut self.leases_to_release),
            session: self.session,
        })
    }

    /// Identifies the current set of leases, if `session` is the current session.
    pub fn get_generation(&self, session: SessionId) -> Option<u64> {
        (self.session == Some(session)).then_some(self.generation)
    }

    /// Ends the request for `key` that was sent in `generation`.
    pub fn install_grant(&mut self, key: LeaseKey, grant: Option<Grant>, generation: Option<u64>) {
        let is_current = generation == Some(self.generation)
            && !grant.is_some_and(|grant| self.is_grant_in_doubt(key, grant));
        let is_evicted = self.scopes.get(&key).is_some_and(LeaseScope::is_eviction_pending);
        let scope = self.ensure_scope(key);
        scope.is_requested = false;
        match grant {
            None => self.context.refusals.record_refusal(key, self.now),
            // The revocation has overtaken the grant.
            Some(grant) if grant.index < scope.revoked_index => {}
            Some(grant) if is_current => {
                scope.abandoned_grant_index = None;
                let is_new = scope.grant.replace(grant).is_none();
                self.grant_count += usize::from(is_new);
                self.require_term();
                self.consider_listing_fetch(key);
            }
            Some(grant) => scope.abandoned_grant_index = Some(grant.index),
        }
        if is_evicted {
            self.defer_eviction(key);
        }
    }

    /// Starts the term of a new session, or ends all leases if `session` is `None`.
    pub fn set_session(&mut self, session: Option<SessionId>, term_end: Instant) {
        self.start_replay(self.log.get_epoch());
        self.owned_trees.clear();
        self.abandon_all_leases();
        self.scopes.values_mut().for_each(|scope| scope.abandoned_grant_index = None);
        self.leases_to_release.clear();
        self.unacknowledged.clear();
        self.session = session;
        (self.term_end, self.interrupted_term_end) = (term_end, Instant::default());
    }

    /// Returns the revocations that are not being acknowledged yet.
    pub fn apply_revocations(
        &mut self,
        session: SessionId,
        revocations: &[Revocation],
    ) -> Vec<Revocation> {
        let mut acknowledgements = Vec::new();
        for &revocation in revocations {
            if self.session != Some(session) || !self.unacknowledged.insert(revocation) {
                continue;
            }
            let Revocation { index, key } = revocation;
            self.last_revocation_index = self.last_revocation_index.max(index);
            self.write_leases.is_recalled |= matches!(key, LeaseKey::Exclusive(_));
            self.end_implication(key, index);
            if let Some(scope) = self.scopes.get_mut(&key) {
                scope.revoked_index = scope.revoked_index.max(index);
                let is_evicted = scope.is_eviction_pending();
                if let Some(grant) = scope.grant.filter(|grant| grant.index < index) {
                    self.revoked_grants.push((revocation, grant.index, self.get_data_term_end()));
                    self.abandon_lease(key);
                    self.drop_items(key);
                }
                let scope = self.ensure_scope(key);
                scope.abandoned_grant_index.take_if(|grant_index| *grant_index <= index);
                if is_evicted {
                    self.defer_eviction(key);
                }
            }
            acknowledgements.push(revocation);
        }
        acknowledgements
    }

    /// The indexes of the grants of `key` after which no change of another client has returned: the valid
    /// one, and those whose revocation is not acknowledged.
    pub fn list_blocking_grants(&mut self, key: LeaseKey) -> Vec<u64> {
        let mut indexes = Vec::from_iter(self.find_grant_index(key));
        indexes.extend(self.revoked_grants.iter().filter_map(|(revocation, index, term_end)| {
            (revocation.key == key && self.now < *term_end).then_some(*index)
        }));
        indexes
    }

    pub fn begin_acknowledgement(&mut self, revocations: &[Revocation]) {
        self.revoked_grants.retain(|(revocation, ..)| !revocations.contains(revocation));
    }

    /// Lets a later report of these revocations be acknowledged again.
    pub fn end_acknowledgement(&mut self, revocations: &[Revocation]) {
        for revocation in revocations {
            self.unacknowledged.remove(revocation);
        }
    }

    /// Stops using the lease of `key` and invalidates the kernel. A later sweep releases it.
    pub fn abandon_lease(&mut self, key: LeaseKey) {
        let Some(scope) = self.scopes.get_mut(&key) else { return };
        let Some(grant) = scope.grant.take() else { return };
        let previous_index = scope.abandoned_grant_index.replace(grant.index);
        if self.remove_implied_key(key) {
            self.ensure_scope(key).abandoned_grant_index = previous_index;
            // No later grant would show that the directory was removed with a lazy ancestor.
            self.drop_items(key);
        }
        self.abandon_implied_leases(key);
        self.grant_count -= 1;
        self.next_sweep = Instant::default();
        self.revoke_kernel_lease(key);
    }

    pub fn abandon_all_leases(&mut self) {
        self.generation += 1;
        self.end_file_leases();
        for key in self.scopes.keys().copied().collect::<Vec<_>>() {
            self.abandon_lease(key);
        }
    }
}
