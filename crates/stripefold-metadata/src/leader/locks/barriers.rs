//! Stops the changes of a lock's former holders in all shards before the lock passes on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use stripefold_platform::Worker;
use stripefold_protocol::metadata::BarrierStatus;
use stripefold_protocol::{ClientId, InodeId, Peer, Result, SessionId, ShardId};
use stripefold_shard::Command;

use crate::leader::{Leader, SHARD_CALL_TIMEOUT};
use crate::requests::RaiseChangeBarriers;

/// The limit of clients in one request, and of those that a leader without waiters remembers.
const MAX_BARRIER_COUNT: usize = 1024;

/// A client, and the log index at which its session has expired.
type FormerHolder = (ClientId, u64);

#[derive(Default)]
pub struct Barriers {
    /// True once all shards have confirmed the barrier.
    confirmations: BTreeMap<FormerHolder, bool>,
    unsent_holders: Vec<FormerHolder>,
    /// Their mounts are of release 0.5.0. Those cannot lift a barrier, and would be fenced by one for a
    /// lock that they have released long ago.
    exempt_sessions: BTreeSet<SessionId>,
}

impl Barriers {
    /// Returns true if all `holders` have their barriers.
    pub fn request_barriers(&mut self, holders: Vec<FormerHolder>) -> bool {
        let mut is_confirmed = true;
        for holder in holders {
            is_confirmed &= *self.confirmations.entry(holder).or_insert_with(|| {
                self.unsent_holders.push(holder);
                false
            });
        }
        is_confirmed
    }

    /// Call it while no request waits.
    pub fn limit_confirmations(&mut self) {
        if self.confirmations.len() > MAX_BARRIER_COUNT {
            self.confirmations.retain(|_, is_confirmed| !*is_confirmed);
        }
    }
}

impl Leader {
    /// Wakes the queue of `inode` after each confirmation.
    pub(super) fn start_raising_barriers(
        self: &Arc<Self>,
        barriers: &mut Barriers,
        inode: InodeId,
    ) {
        for holders in std::mem::take(&mut barriers.unsent_holders).chunks(MAX_BARRIER_COUNT) {
            let (leader, holders) = (self.clone(), holders.to_vec());
            self.spawn(async move {
                leader.raise_all_barriers(holders.iter().map(|holder| holder.0).collect()).await;
                let mut queues = leader.locks.queues.lock();
                queues.barriers.confirmations.extend(holders.into_iter().map(|key| (key, true)));
                queues.notify_queue(inode);
            });
        }
    }

    /// Retries indefinitely, since a shard that does not answer this node can still answer `clients`.
    async fn raise_all_barriers(&self, clients: Vec<ClientId>) {
        let logged_count = self.read(|reader| reader.state.get_configuration().shard_count);
        let shards = (0..logged_count.max(self.cluster.get_map().shard_count)).map(ShardId);
        let calls = shards.map(async |shard| {
            let request = RaiseChangeBarriers { shard, clients: clients.clone() };
            let deliver = || {
                self.cluster.call_leader(shard, &request, self.runtime.now() + SHARD_CALL_TIMEOUT)
            };
            let worker = Worker::new(&self.runtime, "stop the former holder of a lock in shard");
            worker.with_subject(shard).retry_until_success(deliver).await;
        });
        join_all(calls).await;
    }

    /// Call it for a request with which `peer` has opened or renewed the session `id`.
    pub fn record_session_release(self: &Arc<Self>, id: SessionId, peer: Peer) {
        let owner = peer.certificate_id;
        // A leader that did not know the release has raised it.
        if peer.is_previous_release
            && let Ok(BarrierStatus { index: index @ Some(_), .. }) =
                self.read(|reader| reader.get_barrier_status(id, owner))
        {
            let leader = self.clone();
            // The next renewal repeats it after a failure.
            self.spawn(async move { drop(leader.lift_barrier(id, owner, index).await) });
        }
        let live_count = self.read(|reader| reader.state.sessions.get_count());
        let sessions = &mut self.locks.queues.lock().barriers.exempt_sessions;
        if !peer.is_previous_release {
            sessions.remove(&id);
        } else if sessions.insert(id) && sessions.len() > 2 * live_count + MAX_BARRIER_COUNT {
            // The live ones return with their next renewal.
            sessions.clear();
        }
    }

    pub async fn raise_barriers(self: Arc<Self>, clients: Vec<ClientId>) -> Result<()> {
        let exempt_sessions = self.locks.queues.lock().barriers.exempt_sessions.clone();
        self.propose(Command::RaiseChangeBarriers(clients, exempt_sessions)).await?;
        self.wait_for_transactions(self.read(|reader| reader.list_stopped_transactions())).await
    }

    pub async fn lift_barrier(
        self: Arc<Self>,
        id: SessionId,
        owner: u64,
        index: Option<u64>,
    ) -> Result<BarrierStatus> {
        self.confirm_leadership().await?;
        let get_status = || self.read(|reader| reader.get_barrier_status(id, owner));
        if let Some(index) = get_status()?.index.and(index) {
            self.propose(Command::LiftChangeBarrier(id, index)).await?;
        }
        get_status()
    }
}
