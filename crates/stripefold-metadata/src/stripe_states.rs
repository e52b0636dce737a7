//! Confirms that stripes are garbage from the stores of a majority of a shard's replicas (I10).

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{StripeState, Versioned};
use stripefold_protocol::{Error, NodeId, Result, Role, ShardId, StripeId, define_request};
use stripefold_raft::Group;
use stripefold_rpc::ClusterClient;

use crate::node::Shards;
use crate::state::{Reader, RecordStore, ShardState};

const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(4);

/// To any replica. Returns the states in its own store, once it has applied `min_index`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadStripeStates {
    shard: ShardId,
    min_index: u64,
    stripes: Vec<StripeId>,
}
define_request!(160, ReadStripeStates => Vec<StripeState>, Role::NODE);

pub async fn read_stripe_states(
    shards: Arc<Shards>,
    request: ReadStripeStates,
) -> Result<Vec<StripeState>> {
    let group = shards.member.get_shard(request.shard)?;
    let runtime = shards.member.get_cluster().get_runtime();
    runtime
        .run_with_timeout(FOLLOWER_TIMEOUT, group.wait_until_applied(request.min_index))
        .await??;
    // Garbage stays garbage, so entries may be applied between two reads.
    let read_state = move |stripe| {
        group.read(|state, store, index| {
            Reader { state, store: RecordStore::new(store), index }.get_stripe_state(stripe)
        })
    };
    runtime.run_blocking(move || request.stripes.into_iter().map(read_state).collect()).await
}

/// Returns the leader's states of `stripes`, with `Pending` for each garbage state that no majority
/// has confirmed. Fails if too few replicas answer.
pub async fn confirm_stripe_states(
    cluster: &ClusterClient,
    shard: ShardId,
    group: &Group<ShardState>,
    stripes: &[StripeId],
    Versioned { index, value: mut states }: Versioned<Vec<StripeState>>,
) -> Result<Vec<StripeState>> {
    let positions: Vec<_> = (0..states.len()).filter(|index| states[*index].is_garbage()).collect();
    let stripes = positions.iter().map(|position| stripes[*position]).collect();
    let request = ReadStripeStates { shard, min_index: index, stripes };
    let status = group.get_status();
    let required_count = status.members.voters.len() / 2;
    let followers = status.followers.keys().filter(|id| status.members.voters.contains(id));
    let mut calls: FuturesUnordered<_> =
        followers.map(|id| call_follower(cluster, *id, &request)).collect();

    let (mut vote_counts, mut answer_count) = (vec![0; positions.len()], 0);
    while vote_counts.iter().any(|count| *count < required_count)
        && let Some(answer) = calls.next().await
    {
        let Ok(follower_states) = answer else { continue };
        answer_count += 1;
        for ((count, position), state) in
            vote_counts.iter_mut().zip(&positions).zip(follower_states)
        {
            *count += usize::from(state == StripeState::Dead || state == states[*position]);
        }
    }
    let mut unconfirmed =
        positions.iter().zip(vote_counts).filter(|(_, count)| *count < required_count).peekable();
    if unconfirmed.peek().is_some() {
        if answer_count < required_count {
            return Err(Error::Busy);
        }
        tracing::error!(%shard, "the followers deny that stripes are garbage");
        group.request_comparison();
    }
    for (position, _) in unconfirmed {
        metrics::counter!("stripefold_metadata_unconfirmed_deletions_total").increment(1);
        states[*position] = StripeState::Pending;
    }
    Ok(states)
}

async fn call_follower(
    cluster: &ClusterClient,
    follower: NodeId,
    request: &ReadStripeStates,
) -> Result<Vec<StripeState>> {
    let address = cluster.get_map().nodes.get(&follower).ok_or(Error::WrongNode)?.address.clone();
    cluster.get_rpc().call(&address, request, FOLLOWER_TIMEOUT).await
}
