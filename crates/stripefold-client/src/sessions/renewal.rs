//! One `RenewSessions` per metadata node, for all shards that it leads.
//!
//! Only a session whose leases are in use has a term. The others are renewed at a total rate that
//! does not depend on the number of nodes (journal/idle-sessions.md). A new leader hears from all
//! clients at once, so renewals keep their schedule when it changes (journal/tail-latency.md).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join_all, join3};
use parking_lot::Mutex;
use stripefold_platform::{Backoff, Instant};
use stripefold_protocol::metadata::{
    ListAccessTimes, RenewSessions, Renewal, RenewalReply, RenewalRequest, SessionHandle,
    is_pin_request_urgent,
};
use stripefold_protocol::timing::{Tunable, compute_idle_renewal_interval};
use stripefold_protocol::{Error, NodeId, NodeKind, Result, ShardId};
use tokio::sync::Notify;

use super::{Session, Sessions};
use crate::cache::TermDemand;

/// How long an unused term is renewed. Longer than the default term, in which the kernel hides uses.
const TERM_IDLE_TIMEOUT: Tunable = Tunable::from_secs(6);
/// A call that waits this long for the renewal of its node searches the leader itself.
const TERM_WAIT_TIMEOUT: Tunable = Tunable::from_millis(250);
/// How often a renewal that is unanswered checks whether its node is silent.
const SUSPICION_CHECK_INTERVAL: Tunable = Tunable::from_millis(50);
/// A session searches its leader after this fraction of a renewal interval, by when `PollLeaders`
/// has usually found it.
const REASSIGNMENT_DELAY_DIVISOR: u32 = 3;
/// Later sessions of a shard skip every other renewal of a term that only reads use, and keep no
/// term for their mutations.
const MAX_EAGER_RENEWAL_RANK: u64 = 64;
/// A mount sends each renewal to every node, so with more nodes than this, fewer mounts are eager.
const FULL_EAGERNESS_NODE_COUNT: u64 = 5;

/// What renewals need from a version of the cluster map, whose nodes are too many to list in each call.
#[derive(Clone, Copy, Default)]
pub(super) struct RenewalPlan {
    map_version: u64,
    lease_term: Duration,
    idle_interval: Duration,
    max_eager_rank: u64,
}

#[derive(Default)]
pub(super) struct Renewals(pub Mutex<BTreeMap<NodeId, Arc<NodeSessions>>>);

/// The sessions whose shards one node replicates.
#[derive(Default)]
pub(super) struct NodeSessions {
    /// The revocation cursor of each session whose shard has this node as last known leader.
    pub cursors: Mutex<BTreeMap<SessionHandle, u64>>,
    schedule_changed: Notify,
    pub poll_outdated: Notify,
    /// The last known leader of each session for which this node reports a new one.
    pub followed: Mutex<BTreeMap<SessionHandle, NodeId>>,
    pub followed_changed: Notify,
}

impl Sessions {
    pub(super) fn start_renewing(self: &Arc<Self>, session: SessionHandle) {
        match self.context.cluster.get_leader_hint(session.shard.into()) {
            Some(node) => self.assign_session(node, session),
            None => self.reassign_session(session),
        }
    }

    pub(super) fn get_node_sessions(self: &Arc<Self>, node: NodeId) -> Arc<NodeSessions> {
        let start_tasks = || {
            let (owner, sessions) = (self.clone(), Arc::<NodeSessions>::default());
            let result = sessions.clone();
            self.context.spawn_background(async move {
                join3(
                    owner.renew_sessions(node, &sessions),
                    owner.poll_revocations(node, &sessions),
                    owner.poll_leaders(node, &sessions),
                )
                .await;
            });
            result
        };
        self.renewals.0.lock().entry(node).or_insert_with(start_tasks).clone()
    }

    pub(super) fn assign_session(self: &Arc<Self>, node: NodeId, session: SessionHandle) {
        let sessions = self.get_node_sessions(node);
        for (other_node, other_sessions) in self.renewals.0.lock().iter() {
            let mut cursors = other_sessions.cursors.lock();
            _ = if *other_node == node {
                cursors.insert(session, 0)
            } else {
                cursors.remove(&session)
            };
        }
        sessions.schedule_changed.notify_one();
        if self.cache.is_polled(session.shard) {
            self.start_polling(session.shard);
        }
    }

    pub(super) fn find_assigned_node(&self, session: SessionHandle) -> Option<NodeId> {
        let nodes = self.renewals.0.lock();
        let row = nodes.iter().find(|(_, sessions)| sessions.cursors.lock().contains_key(&session));
        row.map(|(node, _)| *node)
    }

    pub fn reschedule_renewal(self: &Arc<Self>, shard: ShardId) {
        let Some(session) = self.find_shard_session(shard) else { return };
        let node = self.find_assigned_node(session.get_handle());
        // Another call can have found a new leader since the last renewal.
        match (node, self.context.cluster.get_leader_hint(shard.into())) {
            (_, Some(leader)) if Some(leader) != node => {
                self.assign_session(leader, session.get_handle())
            }
            (Some(node), _) => self.get_node_sessions(node).schedule_changed.notify_one(),
            _ => {}
        }
    }

    /// Assigns `session` to the leader of its shard, once there is one.
    fn reassign_session(self: &Arc<Self>, session: SessionHandle) {
        let sessions = self.clone();
        self.context.spawn_background(async move {
            let runtime = sessions.context.get_runtime();
            let get_interval = |session: Arc<Session>| session.get_renewal_interval();
            while let Some(interval) = sessions.find_session(session).map(get_interval) {
                runtime.sleep(runtime.add_jitter(interval / REASSIGNMENT_DELAY_DIVISOR)).await;
                if sessions.find_assigned_node(session).is_some() {
                    return;
                }
                match sessions.find_leader(session, sessions.context.create_deadline()).await {
                    Ok(node) => return sessions.assign_session(node, session),
                    Err(_) => runtime.sleep(Backoff::FOREGROUND.get_max_delay()).await,
                }
            }
        });
    }

    /// Can fail before `deadline`, because a concurrent call can clear the leader hint.
    async fn find_leader(
        self: &Arc<Self>,
        session: SessionHandle,
        deadline: Instant,
    ) -> Result<NodeId> {
        self.wait_for_leader(session.shard, deadline).await?;
        self.context
            .cluster
            .get_leader_hint(session.shard.into())
            .ok_or(Error::NotLeader { leader: None })
    }

    /// Notices a silent node early. Its successor's revocations wait until the sessions have moved.
    async fn wait_for_other_leader(
        self: &Arc<Self>,
        node: NodeId,
        session: SessionHandle,
    ) -> NodeId {
        loop {
            self.context.get_runtime().sleep(SUSPICION_CHECK_INTERVAL.get_value()).await;
            if self.context.cluster.is_node_suspected(node)
                && let Ok(leader) = self.find_leader(session, self.context.create_deadline()).await
                && leader != node
            {
                return leader;
            }
        }
    }

    pub(super) fn get_idle_interval(&self, session: &Session) -> Duration {
        self.get_renewal_plan(session).idle_interval
    }

    pub fn is_renewed_eagerly(&self, session: &Session) -> bool {
        session.get_terms().rank <= self.get_renewal_plan(session).max_eager_rank
    }

    fn get_renewal_plan(&self, session: &Session) -> RenewalPlan {
        let (cluster, mut plan) = (&self.context.cluster, self.renewal_plan.lock());
        let term = cluster.get_settings().get_effective_lease_term();
        let (map, lease_term) = (cluster.get_map(), term.min(session.get_terms().lease_term));
        if (plan.map_version, plan.lease_term) != (map.version, lease_term) {
            let nodes = map.nodes.values();
            let node_count =
                nodes.filter(|node| node.kind == NodeKind::Metadata && node.is_up).count();
            *plan = RenewalPlan {
                map_version: map.version,
                lease_term,
                idle_interval: compute_idle_renewal_interval(&map, lease_term),
                max_eager_rank: MAX_EAGER_RENEWAL_RANK * FULL_EAGERNESS_NODE_COUNT
                    / FULL_EAGERNESS_NODE_COUNT.max(node_count as u64),
            };
        }
        *plan
    }

    /// `SessionExpired` in reply to a mutation leaves the outcome unknown, so a session that may have
    /// expired is tested before it is used.
    pub async fn verify_liveness(
        self: &Arc<Self>,
        session: &Session,
        deadline: Instant,
    ) -> Result<()> {
        if self.is_session_live(session) {
            return Ok(());
        }
        // The start of a term can need a commit, for which the caller's own change would then wait.
        self.cache.require_term(session.get_handle().shard);
        Box::pin(self.renew_until(session, false, deadline, || self.is_session_live(session))).await
    }

    pub fn is_session_live(&self, session: &Session) -> bool {
        let now = self.context.get_runtime().now();
        !session.is_expired()
            && (now < session.get_term_end()
                || now < session.get_liveness_end(self.get_idle_interval(session)))
    }

    /// Requires a term for `session`. If it has none, waits briefly for the renewal of its node.
    async fn wait_for_scheduled_renewal(&self, session: &Session) {
        let (runtime, term_extended) =
            (self.context.get_runtime(), session.term_extended.notified());
        self.cache.require_term(session.get_handle().shard);
        if session.get_term_end() <= runtime.now() && self.is_session_live(session) {
            drop(runtime.run_with_timeout(TERM_WAIT_TIMEOUT.get_value(), term_extended).await);
        }
    }

    /// Like [`Self::verify_session`], but can return without a term, and sends no request of its own.
    pub async fn wait_for_resumed_term(&self, shard: ShardId) {
        if let Some(session) = self.find_shard_session(shard) {
            self.wait_for_scheduled_renewal(&session).await;
        }
    }

    /// Returns once `session` has a term.
    pub async fn verify_session(
        self: &Arc<Self>,
        session: &Session,
        deadline: Instant,
    ) -> Result<()> {
        let time = self.context.get_runtime().now();
        self.wait_for_scheduled_renewal(session).await;
        self.renew_until(session, true, deadline, || session.has_verified_term(time)).await
    }

    /// Returns after one successful renewal, or once another has made `is_renewed` true.
    async fn renew_until(
        self: &Arc<Self>,
        session: &Session,
        needs_term: bool,
        deadline: Instant,
        is_renewed: impl Fn() -> bool,
    ) -> Result<()> {
        let (runtime, handle) = (self.context.get_runtime(), session.get_handle());
        let mut backoff = Backoff::FOREGROUND;
        while !session.is_expired() && !is_renewed() {
            self.wait_for_leader(handle.shard, deadline).await?;
            // A concurrent call can clear the leader hint, so all replicas are candidates.
            let nodes = match self.context.cluster.get_leader_hint(handle.shard.into()) {
                Some(leader) => vec![leader],
                None => self.context.cluster.get_map().get_replicas(handle.shard.into()).to_vec(),
            };
            for node in nodes {
                let requests = vec![session.describe_renewal(needs_term)];
                let mut errors = self.send_renewals(node, requests, deadline - runtime.now()).await;
                match errors.pop().map(|(_, error)| error) {
                    None => return Ok(()),
                    Some(Error::SessionExpired) => self.record_session_expiry(handle),
                    Some(error) if error.is_transient() => backoff.wait(runtime).await,
                    Some(error) => return Err(error),
                }
            }
        }
        if session.is_expired() { Err(Error::SessionExpired) } else { Ok(()) }
    }

    async fn renew_sessions(self: &Arc<Self>, node: NodeId, sessions: &NodeSessions) {
        loop {
            let handles = Vec::from_iter(sessions.cursors.lock().keys().copied());
            let (mut schedule, mut requests) = (None, Vec::new());
            for handle in handles {
                let Some(session) = self.find_session(handle) else {
                    sessions.cursors.lock().remove(&handle);
                    continue;
                };
                let (idle_interval, is_eager) =
                    (self.get_idle_interval(&session), self.is_renewed_eagerly(&session));
                let demand = self.cache.access_shard(handle.shard, |cache| {
                    cache.has_many_clients = !is_eager;
                    cache.update_term_demand(TERM_IDLE_TIMEOUT.get_value())
                });
                let due_time = session.get_next_renewal_time(demand, idle_interval, is_eager);
                let next = (due_time, session.get_renewal_interval());
                schedule = Some(next.min(schedule.unwrap_or(next)));
                requests.push(session.describe_renewal(demand != TermDemand::None));
            }
            let changed = sessions.schedule_changed.notified();
            match schedule {
                None => changed.await,
                Some((due_time, _)) if self.context.get_runtime().now() < due_time => {
                    drop(self.context.get_runtime().run_until(due_time, changed).await);
                }
                Some((_, timeout)) => {
                    for (handle, error) in self.send_renewals(node, requests, timeout).await {
                        self.handle_session_error(sessions, handle, &error);
                    }
                }
            }
        }
    }

    /// Applies the replies, and returns the sessions that are not renewed.
    async fn send_renewals(
        self: &Arc<Self>,
        node: NodeId,
        sessions: Vec<RenewalRequest>,
        timeout: Duration,
    ) -> Vec<(SessionHandle, Error)> {
        let request_time = self.context.get_runtime().now();
        let traffic = self.context.cluster.get_rpc().get_statistics().measure_traffic(request_time);
        let request = RenewSessions { sessions, traffic };
        let result = tokio::select! {
            biased;
            result = self.context.cluster.call_node(node, &request, timeout) => result,
            leader = self.wait_for_other_leader(node, request.sessions[0].session) => {
                Err(Error::NotLeader { leader: Some(leader) })
            }
        };
        let results = result.unwrap_or_else(|error| vec![Err(error); request.sessions.len()]);
        let (mut renewals, mut errors) = (Vec::new(), Vec::new());
        for (request, result) in request.sessions.into_iter().zip(results) {
            match result {
                Ok(reply) => renewals.push(self.apply_renewal(request, reply, request_time)),
                Err(error) => errors.push((request.session, error)),
            }
        }
        join_all(renewals).await;
        errors
    }

    async fn apply_renewal(
        self: &Arc<Self>,
        RenewalRequest { session: handle, needs_term, .. }: RenewalRequest,
        reply: RenewalReply,
        request_time: Instant,
    ) {
        let Renewal { revocations, pin_request, access_index } = reply.renewal;
        self.deliver_revocations(handle, &revocations).await;
        let Some(session) = self.find_session(handle) else { return };
        session.access_index.fetch_max(access_index, Ordering::Relaxed);
        self.record_pin_request(&session, pin_request);
        let is_awaited = pin_request > 0 && is_pin_request_urgent(pin_request);
        let is_resumed = self.cache.access_shard(handle.shard, |cache| {
            if reply.has_locks || is_awaited {
                cache.require_term();
            }
            if reply.is_lapsed && !cache.is_term_required() {
                self.cache.set_polled(handle.shard, false);
            }
            needs_term && !cache.has_term() && cache.has_grants()
        });
        let mut index = Some(reply.index).filter(|index| *index > 0);
        if is_resumed {
            let (timeout, fetch) =
                (session.get_renewal_interval(), self.fetch_access_times(session.clone()));
            let result =
                self.context.get_runtime().run_with_timeout(timeout, Box::pin(fetch)).await;
            index = index.filter(|_| result == Ok(true));
        }
        self.cache.access_shard(handle.shard, |cache| {
            let term_end = session.record_renewal(request_time, needs_term);
            if needs_term {
                cache.extend_term(handle.id, self.cache.limit_term(term_end, request_time), index);
            }
        });
        if needs_term {
            session.term_extended.notify_waiters();
        }
    }

    pub(super) fn handle_session_error(
        self: &Arc<Self>,
        sessions: &NodeSessions,
        handle: SessionHandle,
        error: &Error,
    ) {
        if *error == Error::SessionExpired {
            self.record_session_expiry(handle);
        }
        if sessions.cursors.lock().remove(&handle).is_some() {
            self.reassign_session(handle);
        }
    }

    pub fn record_pin_request(&self, session: &Session, request: u64) {
        if request > session.pin_requests.lock().latest_request {
            // They can hide an unlink that the request covers.
            self.cache.access_shard(session.get_handle().shard, |cache| cache.end_file_leases());
        }
        let mut requests = session.pin_requests.lock();
        if request > requests.latest_request {
            (requests.latest_request, requests.arrival_time) =
                (request, self.context.get_runtime().now());
        }
        if request > requests.fulfilled_request && is_pin_request_urgent(request) {
            self.pins_outdated.notify_one();
        }
    }

    /// Returns false if the cache can still lack an access time.
    pub async fn fetch_access_times(self: &Arc<Self>, session: Arc<Session>) -> bool {
        let handle = session.get_handle();
        // A session's id is the log index at which it was opened.
        let after_index = session.fetched_access_index.load(Ordering::Relaxed).max(handle.id.0);
        let request = ListAccessTimes { session: handle, after_index };
        if session.access_index.load(Ordering::Relaxed) <= after_index {
            return true;
        }
        let Ok(reply) = self.query_shard(handle.shard, &request).await else { return false };
        // Short batches keep the cache available to other threads.
        for batch in reply.value.chunks(64) {
            self.cache.access_shard(handle.shard, |cache| {
                batch.iter().for_each(|time| cache.apply_access_time(time))
            });
        }
        session.fetched_access_index.fetch_max(reply.index, Ordering::Relaxed);
        true
    }
}
