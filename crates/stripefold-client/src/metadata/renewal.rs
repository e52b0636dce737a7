//! One `KeepAlive` and one `PollRevocations` per metadata node, for all shards that it leads, and
//! one `PollLeadership` for the shards that it follows.
//!
//! A new leader hears from all clients at once, so a change of leader sends as little as possible:
//! renewals keep their schedule, and only sessions with leases poll (journal/tail-latency.md).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join3;
use parking_lot::Mutex;
use stripefold_platform::{Backoff, Instant};
use stripefold_protocol::metadata::{
    KeepAlive, LONG_POLL_DURATION, PollLeadership, PollRevocations, Renewal, SessionHandle,
};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, NodeId, Request, Result, ShardId};
use tokio::sync::Notify;

use super::{Metadata, Session};

/// How often a renewal that is unanswered checks whether its node is silent.
const SUSPICION_CHECK_INTERVAL: Tunable = Tunable::from_millis(50);
/// A session searches its leader after this fraction of a renewal interval, by when `PollLeadership`
/// has usually found it.
const REASSIGNMENT_DELAY_DIVISOR: u32 = 3;
/// Combines the changes of a burst of new sessions into one `PollLeadership`.
const LEADERSHIP_POLL_DELAY: Tunable = Tunable::from_millis(100);
/// Limits the connection attempts of all idle clients to a follower that is down.
const LEADERSHIP_RETRY_DELAY: Tunable = Tunable::from_secs(2);

#[derive(Default)]
pub(super) struct Renewals(Mutex<BTreeMap<NodeId, Arc<NodeSessions>>>);

/// The sessions whose shards one node replicates.
#[derive(Default)]
struct NodeSessions {
    /// The revocation cursor of each session whose shard has this node as last known leader.
    cursors: Mutex<BTreeMap<SessionHandle, u64>>,
    schedule_changed: Notify,
    poll_outdated: Notify,
    /// The other sessions.
    followed: Mutex<BTreeSet<SessionHandle>>,
    followed_grown: Notify,
}

impl Metadata {
    pub(super) fn start_renewing(self: &Arc<Self>, session: SessionHandle) {
        match self.cluster.get_leader_hint(session.shard.into()) {
            Some(node) => self.assign_session(node, session),
            None => self.reassign_session(session),
        }
    }

    fn get_node_sessions(self: &Arc<Self>, node: NodeId) -> Arc<NodeSessions> {
        let start_tasks = || {
            let (metadata, sessions) = (self.clone(), Arc::<NodeSessions>::default());
            let result = sessions.clone();
            self.spawn_background(async move {
                join3(
                    metadata.renew_sessions(node, &sessions),
                    metadata.poll_revocations(node, &sessions),
                    metadata.poll_leadership(node, &sessions),
                )
                .await;
            });
            result
        };
        self.renewals.0.lock().entry(node).or_insert_with(start_tasks).clone()
    }

    fn assign_session(self: &Arc<Self>, node: NodeId, session: SessionHandle) {
        let map = self.cluster.get_map();
        let replicas = map.get_replicas(session.shard.into()).iter();
        for follower in replicas.filter(|replica| **replica != node) {
            let sessions = self.get_node_sessions(*follower);
            sessions.cursors.lock().remove(&session);
            if sessions.followed.lock().insert(session) && self.is_polled(session) {
                sessions.followed_grown.notify_one();
            }
        }
        let sessions = self.get_node_sessions(node);
        sessions.followed.lock().remove(&session);
        sessions.cursors.lock().insert(session, 0);
        sessions.schedule_changed.notify_one();
        if self.is_polled(session) {
            sessions.poll_outdated.notify_one();
        }
    }

    fn is_polled(&self, session: SessionHandle) -> bool {
        self.get_shard(session.shard).session.is_polled.load(Ordering::SeqCst)
    }

    fn is_assigned(&self, session: SessionHandle) -> bool {
        let nodes = self.renewals.0.lock();
        nodes.values().any(|sessions| sessions.cursors.lock().contains_key(&session))
    }

    /// Adds the session of `shard`, which has just received its first lease, to the running polls.
    pub(super) fn start_polling(&self, shard: ShardId) {
        let Some(session) = self.find_shard_session(shard) else { return };
        let nodes = self.renewals.0.lock().clone();
        for sessions in nodes.values() {
            if sessions.cursors.lock().contains_key(&session.get_handle()) {
                sessions.schedule_changed.notify_one();
                sessions.poll_outdated.notify_one();
            }
            if sessions.followed.lock().contains(&session.get_handle()) {
                sessions.followed_grown.notify_one();
            }
        }
    }

    /// Moves sessions to `node` as soon as it is elected.
    async fn poll_leadership(self: &Arc<Self>, node: NodeId, sessions: &NodeSessions) {
        let runtime = self.get_runtime();
        loop {
            runtime.sleep(LEADERSHIP_POLL_DELAY.get_value()).await;
            let map = self.cluster.get_map();
            let mut handles = Vec::new();
            sessions.followed.lock().retain(|handle| {
                let is_followed = self.find_session(*handle).is_some()
                    && map.get_replicas(handle.shard.into()).contains(&node);
                handles.extend((is_followed && self.is_polled(*handle)).then_some(*handle));
                is_followed
            });
            if handles.is_empty() {
                sessions.followed_grown.notified().await;
                continue;
            }
            let request =
                PollLeadership { shards: handles.iter().map(|handle| handle.shard).collect() };
            let poll = self.cluster.call_node(node, &request, 2 * LONG_POLL_DURATION);
            let result = tokio::select! {
                biased;
                result = poll => result,
                () = sessions.followed_grown.notified() => continue,
            };
            let Ok(led_shards) = result else {
                runtime.sleep(runtime.add_jitter(LEADERSHIP_RETRY_DELAY.get_value())).await;
                continue;
            };
            for handle in handles.into_iter().filter(|handle| led_shards.contains(&handle.shard)) {
                self.cluster.note_leader(handle.shard.into(), node);
                self.assign_session(node, handle);
            }
        }
    }

    /// Assigns `session` to the leader of its shard, once there is one.
    fn reassign_session(self: &Arc<Self>, session: SessionHandle) {
        let metadata = self.clone();
        self.spawn_background(async move {
            let runtime = metadata.get_runtime();
            let get_interval = |session: Arc<Session>| session.get_renewal_interval();
            while let Some(interval) = metadata.find_session(session).map(get_interval) {
                runtime.sleep(runtime.add_jitter(interval / REASSIGNMENT_DELAY_DIVISOR)).await;
                if metadata.is_assigned(session) {
                    return;
                }
                match metadata.find_leader(session, metadata.create_deadline()).await {
                    Ok(node) => return metadata.assign_session(node, session),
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
        self.cluster.get_leader_hint(session.shard.into()).ok_or(Error::NotLeader { leader: None })
    }

    /// Notices a silent node early. Its successor's revocations wait until the sessions have moved.
    async fn wait_for_other_leader(
        self: &Arc<Self>,
        node: NodeId,
        session: SessionHandle,
    ) -> NodeId {
        loop {
            self.get_runtime().sleep(SUSPICION_CHECK_INTERVAL.get_value()).await;
            if self.cluster.is_node_suspected(node)
                && let Ok(leader) = self.find_leader(session, self.create_deadline()).await
                && leader != node
            {
                return leader;
            }
        }
    }

    /// Renews `session` if its term has lapsed. `SessionExpired` in reply to a mutation leaves the
    /// outcome unknown, so a session that may have expired is tested before it is used.
    pub async fn verify_session(
        self: &Arc<Self>,
        session: &Session,
        deadline: Instant,
    ) -> Result<()> {
        let time = self.get_runtime().now();
        let (handle, mut backoff) = (session.get_handle(), Backoff::FOREGROUND);
        while !session.is_expired() && session.get_term_end() <= time {
            self.wait_for_leader(handle.shard, deadline).await?;
            let (request, request_time) = (
                self.create_keep_alive(vec![session.describe_renewal()]),
                self.get_runtime().now(),
            );
            let mut results = self.cluster.call_leader(handle.shard, &request, deadline).await?;
            match results.pop().unwrap_or(Err(Error::Busy)) {
                Ok(renewal) => {
                    self.apply_renewal(handle, &renewal, request_time);
                    break;
                }
                Err(Error::SessionExpired) => self.record_session_expiry(handle),
                Err(error) if error.is_transient() => backoff.wait(self.get_runtime()).await,
                Err(error) => return Err(error),
            }
        }
        if session.is_expired() { Err(Error::SessionExpired) } else { Ok(()) }
    }

    fn create_keep_alive(&self, sessions: Vec<(SessionHandle, u64)>) -> KeepAlive {
        let statistics = self.cluster.get_rpc().get_statistics();
        KeepAlive { sessions, traffic: statistics.measure_traffic(self.get_runtime().now()) }
    }

    fn apply_renewal(
        self: &Arc<Self>,
        handle: SessionHandle,
        renewal: &Renewal,
        request_time: Instant,
    ) {
        self.apply_revocations(handle, &renewal.revocations);
        if let Some(session) = self.find_session(handle) {
            session.access_index.fetch_max(renewal.access_index, Ordering::Relaxed);
            self.record_pin_request(&session, renewal.pin_request);
            let term_end = session.record_renewal(request_time);
            self.access_cache(handle.shard, |cache| {
                cache.extend_term(handle.id, self.limit_term(term_end, request_time))
            });
        }
    }

    async fn renew_sessions(self: &Arc<Self>, node: NodeId, sessions: &NodeSessions) {
        loop {
            let mut schedule = None;
            let mut renewals = Vec::new();
            sessions.cursors.lock().retain(|handle, _| {
                let Some(session) = self.find_session(*handle) else { return false };
                let due_time = session.get_next_renewal_time(self.is_polled(*handle));
                let next = (due_time, session.get_renewal_interval());
                schedule = Some(next.min(schedule.unwrap_or(next)));
                renewals.push(session.describe_renewal());
                true
            });
            let Some((due_time, interval)) = schedule else {
                sessions.schedule_changed.notified().await;
                continue;
            };
            let request_time = self.get_runtime().now();
            if request_time < due_time {
                let changed = sessions.schedule_changed.notified();
                drop(self.get_runtime().run_until(due_time, changed).await);
                continue;
            }
            let request = self.create_keep_alive(renewals);
            let session_count = request.sessions.len();
            let results = tokio::select! {
                biased;
                results = self.call_node(node, &request, session_count, interval) => results,
                leader = self.wait_for_other_leader(node, request.sessions[0].0) => {
                    vec![Err(Error::NotLeader { leader: Some(leader) }); session_count]
                }
            };
            for ((handle, _), result) in request.sessions.into_iter().zip(results) {
                match result {
                    Ok(renewal) => self.apply_renewal(handle, &renewal, request_time),
                    Err(error) => self.handle_session_error(sessions, handle, &error),
                }
            }
        }
    }

    async fn poll_revocations(self: &Arc<Self>, node: NodeId, sessions: &NodeSessions) {
        loop {
            let mut cursors = Vec::from_iter(sessions.cursors.lock().clone());
            cursors.retain(|(handle, _)| self.is_polled(*handle));
            let request = PollRevocations { cursors };
            let poll =
                self.call_node(node, &request, request.cursors.len(), 2 * LONG_POLL_DURATION);
            let results = tokio::select! {
                biased;
                () = sessions.poll_outdated.notified() => continue,
                results = poll, if !request.cursors.is_empty() => results,
            };
            for ((handle, _), result) in request.cursors.iter().zip(results) {
                match result {
                    Ok(revocations) => {
                        self.apply_revocations(*handle, &revocations);
                        if let Some(cursor) = sessions.cursors.lock().get_mut(handle) {
                            let indexes = revocations.iter().map(|revocation| revocation.index);
                            *cursor = indexes.fold(*cursor, u64::max);
                        }
                    }
                    Err(error) => self.handle_session_error(sessions, *handle, &error),
                }
            }
        }
    }

    /// Returns one result per session.
    async fn call_node<T: Clone, R: Request<Response = Vec<Result<T>>>>(
        &self,
        node: NodeId,
        request: &R,
        session_count: usize,
        timeout: Duration,
    ) -> Vec<Result<T>> {
        let result = self.cluster.call_node(node, request, timeout).await;
        result.unwrap_or_else(|error| vec![Err(error); session_count])
    }

    fn handle_session_error(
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
}
