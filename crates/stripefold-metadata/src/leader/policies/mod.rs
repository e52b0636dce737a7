//! Policies of directories: their changes, their clocks and their expiry passes.
//! See docs/design/expiry.md.

mod batches;
mod eviction;
mod evidence;
mod pass;
mod requests;
mod rounds;
mod schedule;
mod walk;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;

use futures::channel::oneshot;
use parking_lot::Mutex;
use stripefold_protocol::{InodeId, Request, Result, ShardId};
use stripefold_shard::Events;

use self::requests::RequestedPass;
use self::schedule::PolicyState;
use super::Leader;

#[derive(Default)]
pub struct Policies {
    states: Mutex<BTreeMap<InodeId, PolicyState>>,
    /// By the id in the request.
    requested_passes: Mutex<BTreeMap<u64, RequestedPass>>,
    /// By the id of the batch.
    outcome_senders: Mutex<BTreeMap<u64, oneshot::Sender<Vec<Result<()>>>>>,
    /// A client of the previous release has used a session since the last gap was recorded.
    has_previous_client: AtomicBool,
}

impl Policies {
    pub fn handle_events(&self, events: &mut Events) {
        if let Some((id, outcomes)) = events.expiry_outcomes.take()
            && let Some(sender) = self.outcome_senders.lock().remove(&id)
        {
            drop(sender.send(outcomes));
        }
    }
}

impl Leader {
    async fn call_policy_shard<R: Request>(
        &self,
        shard: ShardId,
        request: R,
    ) -> Result<R::Response> {
        let deadline = self.runtime.now() + self.cluster.get_settings().get_mutation_timeout();
        self.cluster.call_leader(shard, &request, deadline).await
    }
}
