//! Pulls, decodes and stores fragments.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use stripefold_erasure::Decoder;
use stripefold_protocol::{NodeId, Result, StripeId};
use tokio::sync::SemaphorePermit;

use super::decoder::decode_remotely;
use super::listing::ListedFragment;
use super::pacer::Activity;
use super::source::{MAX_PULL_BYTES, MAX_PULL_LENGTH, Source, get_full_source_count};
use crate::node::{Node, find_slot};
use crate::store::{Fragment, SlotId, measure_parts};

/// Overlaps the pulls of one batch with the decoding and the sync of others. The limit is per node,
/// so that the last slot is rebuilt as fast as several. With 8, a receiver of four times the mean
/// bytes could not use its share of the rate (journal/rebuild.md).
pub const BATCH_CONCURRENCY: usize = 16;
/// Limits the disk time of a batch whose fragments are scattered.
const MAX_BATCH_SEEK_COUNT: usize = 32;
/// A batch that needs more source bytes per restored byte is decoded by one of its sources.
const MAX_LOCAL_AMPLIFICATION: u64 = 2;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(20);

/// The fragments of one stripe that have not arrived yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pull {
    stripe: StripeId,
    /// The sources that have not been asked.
    pub sources: Vec<Source>,
    missing_count: usize,
    /// What one source adds to the restored bytes, or 0 if that is unknown.
    cost_bytes: u32,
}

impl Pull {
    pub fn from_all_sources(stripe: StripeId, sources: Vec<Source>) -> Self {
        Self { stripe, missing_count: sources.len(), sources, cost_bytes: 0 }
    }

    /// Needs one previous holder of `slot` if there is one, otherwise k sources of distinct slots.
    fn from_fewest_sources(
        listed: &ListedFragment,
        slot: SlotId,
        source_count: u32,
        former_receivers: &[NodeId],
    ) -> Self {
        let (stripe, mut sources) = (listed.fragment.stripe, listed.sources.to_vec());
        sources.retain(|source| !former_receivers.contains(&source.node));
        if let Some(copy) = sources.iter().find(|source| source.slot == slot) {
            return Self::from_all_sources(stripe.id, vec![*copy]);
        }
        sources.retain(|source| stripe.find_fragment_index(source.slot.index.into()).is_some());
        sources.sort_by_key(|source| source.slot);
        sources.dedup_by_key(|source| source.slot);
        let cost_bytes = listed.fragment.get_payload_length() / source_count;
        Self { stripe: stripe.id, sources, missing_count: stripe.data_count.into(), cost_bytes }
    }
}

/// Restores the fragments in `slot` and returns those for which that was impossible.
pub async fn restore_fragments(
    node: &Node,
    slot: SlotId,
    fragments: Vec<ListedFragment>,
) -> Result<Vec<ListedFragment>> {
    let mut batches: Vec<Vec<ListedFragment>> = Vec::new();
    // A batch costs each source a seek.
    let is_batch_long = node.store.scheduler.is_rotating;
    let max_bytes = if is_batch_long { MAX_PULL_BYTES } else { node.store.get_max_plan_bytes() };
    let (mut batch_bytes, mut seek_count) = (0, 0);
    for listed in fragments {
        let length = u64::from(listed.fragment.get_payload_length());
        (batch_bytes, seek_count) =
            (batch_bytes + length, seek_count + usize::from(listed.needs_seek));
        let has_room = batch_bytes <= max_bytes && seek_count < MAX_BATCH_SEEK_COUNT;
        match batches.last_mut() {
            Some(batch) if batch.len() < MAX_PULL_LENGTH && has_room => batch.push(listed),
            _ => {
                batches.push(vec![listed]);
                (batch_bytes, seek_count) = (length, 0);
            }
        }
    }
    let results = stream::iter(batches).map(|batch| restore_batch(node, slot, batch));
    results.buffer_unordered(BATCH_CONCURRENCY).try_concat().await
}

/// Tries the fewest sources first, and all of them for the fragments for which that fails.
async fn restore_batch(
    node: &Node,
    slot: SlotId,
    mut batch: Vec<ListedFragment>,
) -> Result<Vec<ListedFragment>> {
    let _permit = node.rebuild_batches.acquire().await;
    let sum_lengths = |batch: &[ListedFragment]| -> u64 {
        batch.iter().map(|listed| u64::from(listed.fragment.get_payload_length())).sum()
    };
    node.pacer.wait_for_budget(Activity::Restoring, sum_lengths(&batch)).await;
    let former_receivers = list_former_receivers(node, slot);
    let restored = copy_from_former_receivers(node, slot, &batch, &former_receivers).await?;
    batch.retain(|listed| restored.binary_search(&listed.fragment.stripe.id).is_err());

    let (mut pulls, restored_bytes, mut source_bytes) = (Vec::new(), sum_lengths(&batch), 0);
    let source_count = get_full_source_count(node, slot);
    for listed in &batch {
        let pull = Pull::from_fewest_sources(listed, slot, source_count, &former_receivers);
        source_bytes += u64::from(listed.fragment.get_payload_length()) * pull.missing_count as u64;
        pulls.push(pull);
    }
    let responses = match source_bytes > MAX_LOCAL_AMPLIFICATION * restored_bytes {
        true => decode_remotely(node, slot, pulls).await?,
        false => pull_fragments(node, slot, pulls).await,
    };
    let restored = store_responses(node, slot, responses).await?;
    batch.retain(|listed| restored.binary_search(&listed.fragment.stripe.id).is_err());

    let pulls = (batch.iter())
        .map(|listed| Pull::from_all_sources(listed.fragment.stripe.id, listed.sources.to_vec()));
    let restored = pull_and_store(node, slot, pulls.collect()).await?;
    batch.retain(|listed| restored.binary_search(&listed.fragment.stripe.id).is_err());
    Ok(batch)
}

/// The previous holders that have lost `slot` before it was complete, usually for being slow or full.
fn list_former_receivers(node: &Node, slot: SlotId) -> Vec<NodeId> {
    let map = node.cluster.get_map();
    let holders = find_slot(&map, slot).and_then(|(_, slot)| slot.previous_holders.split_last());
    holders.map_or_else(Vec::new, |(_, former_receivers)| former_receivers.to_vec())
}

/// Gives up when a decode would be late, and skips the nodes that have recently taken that long.
async fn copy_from_former_receivers(
    node: &Node,
    slot: SlotId,
    batch: &[ListedFragment],
    former_receivers: &[NodeId],
) -> Result<Vec<StripeId>> {
    let timeout = node.decoders.get_max_latency();
    let mut fast_ids = former_receivers.to_vec();
    fast_ids.retain(|id| node.source_loads.estimate_delay(&node.runtime, *id) < timeout);
    let pulls = Vec::from_iter(batch.iter().filter_map(|listed| {
        let source = listed.sources.iter().find(|source| fast_ids.contains(&source.node))?;
        Some(Pull::from_all_sources(listed.fragment.stripe.id, vec![*source]))
    }));
    if pulls.is_empty() {
        return Ok(Vec::new());
    }
    let responses = node.runtime.run_with_timeout(timeout, pull_fragments(node, slot, pulls)).await;
    store_responses(node, slot, responses.unwrap_or_default()).await
}

/// Assigns each missing fragment to the fastest source that has not been asked for its stripe.
fn plan_requests(node: &Node, pulls: &mut [Pull]) -> BTreeMap<Source, (Vec<StripeId>, u64)> {
    let mut delays = BTreeMap::from([(node.id, Duration::ZERO)]);
    let mut requests: BTreeMap<Source, (Vec<StripeId>, u64)> = BTreeMap::new();
    for pull in pulls {
        pull.sources.sort_by_key(|source| {
            let estimate = || node.source_loads.estimate_delay(&node.runtime, source.node);
            *delays.entry(source.node).or_insert_with(estimate)
        });
        for source in pull.sources.drain(..pull.missing_count.min(pull.sources.len())) {
            let (stripes, cost_bytes) = requests.entry(source).or_default();
            stripes.push(pull.stripe);
            *cost_bytes += u64::from(pull.cost_bytes);
        }
    }
    requests
}

/// Asks the spare sources once, for the fragments that are absent from a response or that take
/// twice as long as the median request.
pub async fn pull_fragments(
    node: &Node,
    target: SlotId,
    mut pulls: Vec<Pull>,
) -> Vec<(Fragment, Bytes)> {
    pulls.sort_by_key(|pull| pull.stripe);
    let (mut calls, mut responses) = (FuturesUnordered::new(), Vec::new());
    let (start, mut unsent_calls) = (node.runtime.now(), FuturesUnordered::new());
    for has_spare_round in [true, false] {
        for (source, (stripes, cost_bytes)) in plan_requests(node, &mut pulls) {
            unsent_calls.push(async move {
                if source.node == node.id {
                    return (source, stripes, None);
                }
                // Simultaneous responses would queue on this node's link, ahead of client requests.
                node.pacer.wait_for_budget(Activity::Pulling, cost_bytes).await;
                let permit = node.pull_window.acquire_permit(node.pacer.get_rate_factor()).await;
                (source, stripes, permit)
            });
        }
        let (call_count, mut last_send_time, mut hedge_delay) = (unsent_calls.len(), start, None);
        while pulls.iter().any(|pull| pull.missing_count > 0) {
            let can_hedge = hedge_delay.is_some() && unsent_calls.is_empty() && !calls.is_empty();
            let hedge_time = last_send_time + hedge_delay.unwrap_or_default();
            let response = tokio::select! {
                biased;
                Some((source, stripes, permit)) = unsent_calls.next() => {
                    calls.push(call_source(node, source, target, stripes, permit));
                    last_send_time = node.runtime.now();
                    continue;
                }
                Some(response) = calls.next() => response,
                () = node.runtime.sleep_until(hedge_time), if can_hedge => break,
                else => break,
            };
            for (fragment, _) in &response {
                if let Ok(index) = pulls.binary_search_by_key(&fragment.stripe.id, |p| p.stripe) {
                    pulls[index].missing_count = pulls[index].missing_count.saturating_sub(1);
                }
            }
            responses.extend(response);
            if has_spare_round && unsent_calls.len() + calls.len() <= call_count / 2 {
                let elapsed = node.runtime.now() - start;
                hedge_delay.get_or_insert(elapsed + MIN_HEDGE_DELAY.max(elapsed));
            }
        }
    }
    responses
}

async fn call_source(
    node: &Node,
    source: Source,
    target: SlotId,
    stripes: Vec<StripeId>,
    permit: Option<SemaphorePermit<'_>>,
) -> Vec<(Fragment, Bytes)> {
    let running_pull = node.source_loads.start_pull(&node.runtime, source.node);
    let call = source.pull_fragments(node, target, stripes);
    let response = match permit {
        Some(permit) => node.pull_window.run_pull(&node.runtime, permit, call).await,
        None => call.await,
    };
    response.inspect(|_| running_pull.mark_answered()).unwrap_or_default()
}

/// Returns the restored stripes in ascending order. Fails only if the local store fails.
pub async fn pull_and_store(node: &Node, slot: SlotId, pulls: Vec<Pull>) -> Result<Vec<StripeId>> {
    store_responses(node, slot, pull_fragments(node, slot, pulls).await).await
}

async fn store_responses(
    node: &Node,
    slot: SlotId,
    responses: Vec<(Fragment, Bytes)>,
) -> Result<Vec<StripeId>> {
    if responses.is_empty() {
        return Ok(Vec::new());
    }
    let fragments = node.runtime.run_blocking(move || decode_fragments(slot, responses)).await;

    let stripes: Vec<_> = fragments.iter().map(|(fragment, _)| fragment.stripe.id).collect();
    if !stripes.is_empty() {
        let length = fragments.iter().map(|(_, parts)| measure_parts(parts)).sum();
        node.store.restore_fragments(fragments).await?;
        node.reports.rebuilt_bytes.fetch_add(length, Ordering::Relaxed);
    }
    Ok(stripes)
}

/// Returns the verified fragment in `slot` of each stripe that has enough valid sources.
pub fn decode_fragments(
    slot: SlotId,
    mut responses: Vec<(Fragment, Bytes)>,
) -> Vec<(Fragment, Vec<Bytes>)> {
    responses.sort_by_key(|(fragment, _)| fragment.stripe.id);
    let decode_stripe = |sources: &[(Fragment, Bytes)]| {
        let target = Fragment::find_in_slot(sources[0].0.stripe, slot)?;
        if let [(fragment, payload)] = sources
            && *fragment == target
        {
            fragment.verify_payload(payload).ok()?;
            return Some((target, vec![payload.clone()]));
        }
        let mut decoder = Decoder::new(&target.stripe, 0..target.stripe.get_block_count());
        for (fragment, payload) in sources {
            // The decoder works without a source that is malformed.
            let _ = fragment
                .parse_payload(payload.clone())
                .and_then(|blocks| decoder.add_source(blocks));
        }
        Some((target, decoder.decode_fragment(target.index).ok()?.into_payload()))
    };
    let stripes = responses.chunk_by(|left, right| left.0.stripe.id == right.0.stripe.id);
    stripes.filter_map(decode_stripe).collect()
}
