//! Decoding for another node's rebuild.
//!
//! A decode needs k times the restored bytes. If a source does it, the receiver gets each byte
//! once, and the work goes to the nodes that have capacity (journal/rebuild.md).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use stripefold_protocol::{Error, NodeId, Result, Role, define_request};
use tokio::sync::Semaphore;

use super::fetch::{Pull, decode_fragments, pull_fragments};
use super::quantile::QuantileEstimate;
use super::source::{call_for_fragments, check_pull_length};
use super::source_load::SourceLoads;
use crate::node::Node;
use crate::store::{Fragment, SlotId};

/// Bounds the data that queues on a node's link ahead of client writes.
const DECODE_CONCURRENCY: usize = 2;
/// After a part of `max_latency` without a permit, the receiver asks another node. That time grows with
/// the attempts, so that slow disks do not use them up.
const PERMIT_TIMEOUT_DIVISOR: u32 = 10;
const MIN_PERMIT_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_PERMIT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_ATTEMPT_COUNT: u32 = 64;
/// The first refusals only mean that decoders are busy, and must not send their work to a slow node.
const ATTEMPTS_PER_DOUBLING: f64 = 8.0;
/// A decode is late after this multiple of the median latency.
const LATE_FACTOR: u32 = 2;
const MAX_INITIAL_MEDIAN: Duration = Duration::from_millis(500);
/// If a receiver's own link makes all its batches late, each hedge only adds its bytes to that link.
const HEDGE_CONCURRENCY: usize = 2;
const HEDGE_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// Pulls the stripes and returns the fragments in `target` that could be decoded.
/// Response payload: their payloads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DecodeFragments {
    pub node: NodeId,
    pub target: SlotId,
    pub pulls: Vec<Pull>,
    /// A node that expects to take longer answers `Busy`.
    pub max_latency: Duration,
}
define_request!(212, DecodeFragments => Vec<Fragment>, Role::NODE);

pub struct Decoders {
    /// Includes the decodes of this node.
    loads: SourceLoads,
    /// An estimate over the answers of all decoders.
    median_latency: QuantileEstimate,
    permits: Semaphore,
    hedge_permits: Semaphore,
}

impl Decoders {
    pub fn new() -> Self {
        Self {
            loads: SourceLoads::default(),
            median_latency: QuantileEstimate::new(0.5, MAX_INITIAL_MEDIAN),
            permits: Semaphore::new(DECODE_CONCURRENCY),
            hedge_permits: Semaphore::new(HEDGE_CONCURRENCY),
        }
    }

    pub fn get_max_latency(&self) -> Duration {
        self.median_latency.get_value() * LATE_FACTOR
    }
}

/// Asks the source that has decoded fastest, and a second one if that is late.
pub async fn decode_remotely(
    node: &Node,
    target: SlotId,
    pulls: Vec<Pull>,
) -> Result<Vec<(Fragment, Bytes)>> {
    let Node { runtime, decoders, .. } = node;
    let sources = pulls.iter().flat_map(|pull| &pull.sources);
    let mut candidates: BTreeSet<_> =
        sources.map(|source| source.node).filter(|id| *id != node.id).collect();
    let (mut calls, mut refusal_counts) = (FuturesUnordered::new(), BTreeMap::<_, u32>::new());
    let mut hedge_permit = None;
    for attempt_count in 1..=MAX_ATTEMPT_COUNT {
        // A slow node refuses at once, so by its latency it would get most attempts and use up the limit.
        let estimate = |id: &&NodeId| {
            (refusal_counts.get(*id).copied(), decoders.loads.estimate_delay(runtime, **id))
        };
        let Some(&decoder) = candidates.iter().min_by_key(estimate) else { break };
        // Two calls to one slow node would both be late.
        candidates.remove(&decoder);
        // The limit grows, because all nodes can have become slower.
        let growth = (f64::from(attempt_count - 1) / ATTEMPTS_PER_DOUBLING).exp2();
        let max_latency = decoders.get_max_latency().mul_f64(growth);
        let request = DecodeFragments { node: decoder, target, pulls: pulls.clone(), max_latency };
        let (start, running_pull) = (runtime.now(), decoders.loads.start_pull(runtime, decoder));
        calls.push(async move {
            let response = call_for_fragments(node, decoder, &request).await;
            let fragments = response.map_err(|error| (decoder, error))?;
            running_pull.mark_answered();
            decoders.median_latency.add_sample(runtime.now() - start);
            Ok(fragments)
        });
        // While other batches wait, a late one delays nothing.
        let should_hedge = || {
            node.rebuild_batches.available_permits() > 0
                && runtime.now() - start > decoders.get_max_latency()
        };
        loop {
            match runtime.run_with_timeout(HEDGE_CHECK_INTERVAL, calls.next()).await {
                Ok(Some(Ok(fragments))) => return Ok(fragments),
                Ok(Some(Err((busy_decoder, Error::Busy)))) => {
                    candidates.insert(busy_decoder);
                    *refusal_counts.entry(busy_decoder).or_default() += 1;
                    break;
                }
                Ok(None) => break,
                Ok(Some(Err(_))) if !candidates.is_empty() => break,
                Err(_) if calls.len() == 1 && !candidates.is_empty() && should_hedge() => {
                    hedge_permit =
                        hedge_permit.or_else(|| decoders.hedge_permits.try_acquire().ok());
                    if hedge_permit.is_some() {
                        break;
                    }
                }
                _ => {}
            }
        }
    }
    Err(Error::Unavailable(format!("no source decodes for {target:?}")))
}

pub async fn serve_decoding(
    node: &Node,
    request: DecodeFragments,
) -> Result<(Vec<Fragment>, Vec<Bytes>)> {
    node.require_identity(request.node)?;
    check_pull_length(request.pulls.len())?;
    let Node { runtime, decoders, .. } = node;
    let timeout = (request.max_latency / PERMIT_TIMEOUT_DIVISOR)
        .clamp(MIN_PERMIT_TIMEOUT, MAX_PERMIT_TIMEOUT);
    let permit = runtime.run_with_timeout(timeout, decoders.permits.acquire());
    let _permit = permit.await.map_err(|_| Error::Busy)?;
    // A node that has more left to restore than the others needs its link for that.
    let backlog_factor = node.pacer.get_restore_share().max(1.0);
    let delay = decoders.loads.estimate_delay(runtime, node.id).mul_f64(backlog_factor);
    if delay > request.max_latency {
        return Err(Error::Busy);
    }
    let running_pull = decoders.loads.start_pull(runtime, node.id);
    let responses = pull_fragments(node, request.target, request.pulls).await;
    let decode = move || decode_fragments(request.target, responses);
    let (fragments, payloads): (_, Vec<_>) = runtime.run_blocking(decode).await.into_iter().unzip();
    running_pull.mark_answered();
    Ok((fragments, payloads.concat()))
}
