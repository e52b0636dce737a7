//! Pulls, decodes and stores fragments.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use stripefold_erasure::Decoder;
use stripefold_protocol::{Result, StripeId};

use super::listing::ListedFragment;
use super::pacer::Activity;
use super::source::{MAX_PULL_LENGTH, Source};
use crate::node::Node;
use crate::store::{Fragment, MAX_PLAN_BYTES, SlotId, measure_parts};

/// Overlaps the pulls of one batch with the decoding and the sync of others.
const BATCH_CONCURRENCY: usize = 3;

/// A stripe and the sources from which it is pulled.
pub type Pull = (StripeId, Vec<Source>);

/// Restores the fragments in `slot` and returns those for which that was impossible.
pub async fn restore_fragments(
    node: &Node,
    slot: SlotId,
    fragments: Vec<ListedFragment>,
) -> Result<Vec<ListedFragment>> {
    let mut batches: Vec<Vec<ListedFragment>> = Vec::new();
    let mut batch_bytes = 0;
    for listed in fragments {
        let length = u64::from(listed.fragment.get_payload_length());
        batch_bytes += length;
        match batches.last_mut() {
            Some(batch) if batch.len() < MAX_PULL_LENGTH && batch_bytes <= MAX_PLAN_BYTES => {
                batch.push(listed);
            }
            _ => {
                batches.push(vec![listed]);
                batch_bytes = length;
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
    let rotation = node.runtime.generate_u64() as u32 as usize;
    for uses_all_sources in [false, true] {
        let plan_pull = |listed: &ListedFragment| {
            let sources = match uses_all_sources {
                false => select_sources(listed, slot, rotation),
                true => listed.sources.clone(),
            };
            (listed.fragment.stripe.id, sources)
        };
        let restored = pull_and_store(node, slot, batch.iter().map(plan_pull).collect()).await?;
        batch.retain(|listed| restored.binary_search(&listed.fragment.stripe.id).is_err());
    }
    Ok(batch)
}

/// One previous holder of `slot` if there is one, otherwise k sources of distinct slots.
fn select_sources(listed: &ListedFragment, slot: SlotId, rotation: usize) -> Vec<Source> {
    if let Some(copy) = listed.sources.iter().find(|source| source.slot == slot) {
        return vec![*copy];
    }
    let mut sources = listed.sources.clone();
    sources.dedup_by_key(|source| source.slot);
    let rotation = rotation % sources.len().max(1);
    sources.rotate_left(rotation);
    sources.truncate(listed.fragment.stripe.data_count.into());
    sources
}

/// Returns the restored stripes in ascending order. Fails only if the local store fails.
pub async fn pull_and_store(node: &Node, slot: SlotId, pulls: Vec<Pull>) -> Result<Vec<StripeId>> {
    if pulls.is_empty() {
        return Ok(Vec::new());
    }
    let source_count: usize = pulls.iter().map(|(_, sources)| sources.len()).sum();
    let amplification = (source_count / pulls.len()) as u8;
    let mut requests: BTreeMap<Source, Vec<StripeId>> = BTreeMap::new();
    for (stripe, sources) in pulls {
        sources.into_iter().for_each(|source| requests.entry(source).or_default().push(stripe));
    }
    let calls = requests.into_iter();
    let calls = calls.map(|(source, stripes)| source.pull_fragments(node, stripes, amplification));
    let responses = join_all(calls).await.into_iter().flatten().flatten().collect();
    let fragments = node.runtime.run_blocking(move || decode_fragments(slot, responses)).await;

    let stripes: Vec<_> = fragments.iter().map(|(fragment, _)| fragment.stripe.id).collect();
    if !stripes.is_empty() {
        let length = fragments.iter().map(|(_, parts)| measure_parts(parts)).sum();
        node.pacer.wait_for_budget(Activity::Restoring, length).await;
        node.store.restore_fragments(fragments).await?;
        node.reports.rebuilt_bytes.fetch_add(length, Ordering::Relaxed);
    }
    Ok(stripes)
}

/// Returns the verified fragment in `slot` of each stripe that has enough valid sources.
fn decode_fragments(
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
