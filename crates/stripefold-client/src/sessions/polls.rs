//! The long polls of the sessions whose leases can delay other clients: `PollRevocations` to their
//! leaders, and `PollLeaders` to one follower of each.

use std::sync::Arc;

use futures::FutureExt;
use stripefold_protocol::metadata::{
    LONG_POLL_DURATION, PollLeaders, PollRevocations, SessionHandle,
};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{NodeId, ShardId};

use super::Sessions;
use super::renewal::NodeSessions;

/// Combines the changes of a burst of new sessions into one `PollLeaders`.
const LEADER_POLL_DELAY: Tunable = Tunable::from_millis(100);
/// Limits the connection attempts of all clients to a follower that is down.
const LEADER_POLL_RETRY_DELAY: Tunable = Tunable::from_secs(2);

impl Sessions {
    /// Adds the session of `shard` to the running polls.
    pub fn start_polling(self: &Arc<Self>, shard: ShardId) {
        let Some(session) = self.find_shard_session(shard) else { return };
        if let Some(leader) = self.find_assigned_node(session.get_handle()) {
            self.get_node_sessions(leader).poll_outdated.notify_one();
            self.choose_follower(session.get_handle(), leader, None);
        }
    }

    /// Prefers a follower that is polled already.
    fn choose_follower(
        self: &Arc<Self>,
        session: SessionHandle,
        leader: NodeId,
        failed_node: Option<NodeId>,
    ) {
        let (map, nodes) = (self.context.cluster.get_map(), self.renewals.0.lock().clone());
        nodes.values().for_each(|sessions| _ = sessions.followed.lock().remove(&session));
        let followers = map.get_replicas(session.shard.into()).iter().filter(|id| **id != leader);
        let follower = followers.max_by_key(|id| {
            let is_usable =
                Some(**id) != failed_node && map.nodes.get(id).is_some_and(|node| node.is_up);
            let followed_count = nodes.get(id).map_or(0, |sessions| sessions.followed.lock().len());
            (is_usable, followed_count, self.context.get_runtime().generate_u64())
        });
        if let Some(sessions) = follower.map(|node| self.get_node_sessions(*node)) {
            sessions.followed.lock().insert(session, leader);
            sessions.followed_changed.notify_one();
        }
    }

    /// Moves sessions to their new leader as soon as `node` knows it.
    pub(super) async fn poll_leaders(self: &Arc<Self>, node: NodeId, sessions: &NodeSessions) {
        let runtime = self.context.get_runtime();
        loop {
            runtime.sleep(LEADER_POLL_DELAY.get_value()).await;
            // The request includes the changes so far.
            sessions.followed_changed.notified().now_or_never();
            sessions.followed.lock().retain(|handle, _| {
                self.find_session(*handle).is_some() && self.cache.is_polled(handle.shard)
            });
            let followed = sessions.followed.lock().clone();
            let leaders = followed.iter().map(|(handle, leader)| (handle.shard, *leader));
            let request = PollLeaders { leaders: leaders.collect() };
            let poll = self.context.cluster.call_node(node, &request, 2 * LONG_POLL_DURATION);
            let result = tokio::select! {
                biased;
                result = poll, if !followed.is_empty() => result,
                () = sessions.followed_changed.notified() => continue,
            };
            let Ok(leaders) = result else {
                let followed = sessions.followed.lock().clone();
                for (handle, leader) in followed {
                    self.choose_follower(handle, leader, Some(node));
                }
                runtime.sleep(runtime.add_jitter(LEADER_POLL_RETRY_DELAY.get_value())).await;
                continue;
            };
            for (shard, leader) in leaders {
                self.context.cluster.note_leader(shard.into(), leader);
                if let Some(session) = self.find_shard_session(shard) {
                    self.assign_session(leader, session.get_handle());
                }
            }
        }
    }

    pub(super) async fn poll_revocations(self: &Arc<Self>, node: NodeId, sessions: &NodeSessions) {
        loop {
            let mut cursors = Vec::from_iter(sessions.cursors.lock().clone());
            cursors.retain(|(handle, _)| self.cache.is_polled(handle.shard));
            let request = PollRevocations { cursors };
            let poll = self.context.cluster.call_node(node, &request, 2 * LONG_POLL_DURATION);
            let results = tokio::select! {
                biased;
                () = sessions.poll_outdated.notified() => continue,
                result = poll, if !request.cursors.is_empty() => {
                    result.unwrap_or_else(|error| vec![Err(error); request.cursors.len()])
                }
            };
            for ((handle, _), result) in request.cursors.iter().zip(results) {
                match result {
                    Ok(revocations) => {
                        self.deliver_revocations(*handle, &revocations).await;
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
}
