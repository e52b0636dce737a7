//! Confirms that stripes and images are garbage from the stores of a majority of a shard's replicas (I10).

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stripefold_protocol::metadata::{StripeState, Versioned};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{
    Error, NodeId, Request, Result, Role, ShardId, StripeId, define_request,
};
use stripefold_raft::Group;
use stripefold_rpc::ClusterClient;
use stripefold_shard::{FileDigest, FileRecords, ImageResource, Reader, RecordStore, ShardState};

use crate::shards::Shards;

const FOLLOWER_TIMEOUT: Tunable = Tunable::from_secs(4);

/// To any replica. Returns the states in its own store, once it has applied `min_index`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadStripeStates {
    shard: ShardId,
    min_index: u64,
    stripes: Vec<StripeId>,
}
define_request!(160, ReadStripeStates => Vec<StripeState>, Role::NODE);

/// Like [`ReadStripeStates`]. Returns whether each resource is in use.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadImageStates {
    pub shard: ShardId,
    pub min_index: u64,
    pub resources: Vec<ImageResource>,
}
define_request!(502, ReadImageStates => Vec<bool>, Role::NODE);

/// Like [`ReadStripeStates`], for the files that the leader is about to repack.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadFileDigests {
    pub shard: ShardId,
    pub min_index: u64,
    pub files: Vec<FileRecords>,
}
define_request!(5600, ReadFileDigests => Vec<Option<FileDigest>>, Role::NODE);

pub async fn read_file_digests(
    shards: Arc<Shards>,
    ReadFileDigests { shard, min_index, files }: ReadFileDigests,
) -> Result<Vec<Option<FileDigest>>> {
    read_states(&shards, shard, min_index, files, |reader, file| reader.compute_file_digest(file))
        .await
}

pub async fn read_stripe_states(
    shards: Arc<Shards>,
    ReadStripeStates { shard, min_index, stripes }: ReadStripeStates,
) -> Result<Vec<StripeState>> {
    read_states(&shards, shard, min_index, stripes, |reader, id| reader.get_stripe_state(id)).await
}

pub async fn read_image_states(
    shards: Arc<Shards>,
    ReadImageStates { shard, min_index, resources }: ReadImageStates,
) -> Result<Vec<bool>> {
    read_states(&shards, shard, min_index, resources, |reader, item| reader.is_in_use(item)).await
}

pub async fn read_states<T: Send + 'static, S: Send + 'static>(
    shards: &Shards,
    shard: ShardId,
    min_index: u64,
    items: Vec<T>,
    read_state: fn(Reader<'_>, T) -> Result<S>,
) -> Result<Vec<S>> {
    let group = shards.member.get_shard(shard)?;
    let runtime = shards.member.get_cluster().get_runtime();
    runtime
        .run_with_timeout(FOLLOWER_TIMEOUT.get_value(), group.wait_until_applied(min_index))
        .await??;
    // Garbage stays garbage, so entries may be applied between two reads.
    let read_item = move |item| {
        group.read(|state, store, index| {
            read_state(Reader { state, store: RecordStore::new(store), index }, item)
        })
    };
    runtime.run_blocking(move || items.into_iter().map(read_item).collect()).await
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
    // A follower that has applied the end of the deletion since `index` has no count, like for a stripe
    // that its session can still commit. That confirms nothing, but is no sign of damage.
    let undecided_indexes = Mutex::new(BTreeSet::new());
    let is_vote = |index: usize, state| match (states[positions[index]], state) {
        (StripeState::Unreferenced, StripeState::Pending) => {
            undecided_indexes.lock().insert(index);
            true
        }
        (own_state, state) => state == StripeState::Dead || state == own_state,
    };
    let votes = count_votes(cluster, group, &request, positions.len(), is_vote).await?;
    let undecided_indexes = undecided_indexes.into_inner();
    for (index, (position, has_majority)) in positions.into_iter().zip(votes).enumerate() {
        if !has_majority || undecided_indexes.contains(&index) {
            states[position] = StripeState::Pending;
        }
    }
    Ok(states)
}

/// Returns whether a majority has confirmed each resource as unused. The leader has found them so.
pub async fn confirm_unused(
    cluster: &ClusterClient,
    group: &Group<ShardState>,
    request: &ReadImageStates,
) -> Result<Vec<bool>> {
    count_votes(cluster, group, request, request.resources.len(), |_, is_in_use| !is_in_use).await
}

/// Returns for each item of `request` whether enough followers agree with the leader.
pub async fn count_votes<S, R: Request<Response = Vec<S>>>(
    cluster: &ClusterClient,
    group: &Group<ShardState>,
    request: &R,
    item_count: usize,
    is_vote: impl Fn(usize, S) -> bool,
) -> Result<Vec<bool>> {
    let status = group.get_status();
    let required_count = status.members.voters.len() / 2;
    let followers = status.followers.keys().filter(|id| status.members.voters.contains(id));
    let mut calls: FuturesUnordered<_> =
        followers.map(|id| call_follower(cluster, *id, request)).collect();

    let (mut vote_counts, mut answer_count) = (vec![0; item_count], 0);
    while vote_counts.iter().any(|count| *count < required_count)
        && let Some(answer) = calls.next().await
    {
        let Ok(follower_states) = answer else { continue };
        answer_count += 1;
        for ((index, count), state) in vote_counts.iter_mut().enumerate().zip(follower_states) {
            *count += usize::from(is_vote(index, state));
        }
    }
    let denied_count = vote_counts.iter().filter(|count| **count < required_count).count() as u64;
    if denied_count > 0 {
        if answer_count < required_count {
            return Err(Error::Busy);
        }
        tracing::error!(
            request = R::NAME,
            denied_count,
            "the followers' records differ from the leader's"
        );
        metrics::counter!("stripefold_metadata_unconfirmed_deletions_total")
            .increment(denied_count);
        group.request_comparison();
    }
    Ok(vote_counts.into_iter().map(|count| count >= required_count).collect())
}

async fn call_follower<R: Request>(
    cluster: &ClusterClient,
    follower: NodeId,
    request: &R,
) -> Result<R::Response> {
    let address = cluster.get_map().nodes.get(&follower).ok_or(Error::WrongNode)?.address.clone();
    cluster.get_rpc().call(&address, request, FOLLOWER_TIMEOUT.get_value()).await
}
