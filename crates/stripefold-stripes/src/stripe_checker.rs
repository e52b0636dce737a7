//! Reads and verifies each fragment of a stripe, without a session or a cache, and has the nodes repair
//! the damage that it finds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stripefold_erasure::{Decoder, FragmentBlocks};
use stripefold_platform::Instant;
use stripefold_protocol::storage::{
    ProbeStorage, ReadFragment, ReadStoredFragment, RepairFragment,
};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{
    BLOCK_SIZE, Error, Feature, Membership, Node, NodeId, NodeKind, Result, Stripe,
};
use stripefold_rpc::ClusterClient;
use tokio::sync::Semaphore;

use crate::compression::{FrameIndex, compute_index_length};
use crate::stripe_reader::Piece;

/// A larger cluster has one stripe in flight per storage node, which keeps the queues of its disks short.
const MIN_CONCURRENT_STRIPE_COUNT: usize = 32;
/// Limits the fragments in flight to 512 MiB.
const MAX_CONCURRENT_BLOCK_COUNT: u32 = (512 << 20) / BLOCK_SIZE;
const FRAGMENT_TIMEOUT: Tunable = Tunable::from_secs(10);
const RETRY_DELAY: Tunable = Tunable::from_millis(100);
const MAX_ATTEMPT_COUNT: usize = 3;
const SKIP_DURATION: Tunable = Tunable::from_secs(1);
const PROBE_TIMEOUT: Tunable = Tunable::from_millis(200);

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FragmentState {
    Ok,
    /// The node does not answer, or another identity answers at its address.
    Unreachable,
    Corrupt,
    /// The node says so itself, or is removed.
    Missing,
}

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StripeHealth {
    Intact,
    /// Readable, but with a fragment that is missing, corrupt or unreachable.
    Degraded,
    Unavailable,
    /// Unreadable even if every unreachable node returns.
    Lost,
}

pub struct FragmentReport {
    pub slot: usize,
    /// The slot's holder or, if only that has the fragment, a previous holder.
    pub node: NodeId,
    pub state: FragmentState,
}

pub struct StripeReport {
    /// In order of fragment index.
    pub fragments: Vec<FragmentReport>,
    /// The number of further valid fragments that the stripe needs to be readable.
    pub missing_source_count: usize,
}

impl StripeReport {
    pub fn get_health(&self) -> StripeHealth {
        match self.missing_source_count {
            0 if self.count_fragments(FragmentState::Ok) == self.fragments.len() => {
                StripeHealth::Intact
            }
            0 => StripeHealth::Degraded,
            count if count <= self.count_fragments(FragmentState::Unreachable) => {
                StripeHealth::Unavailable
            }
            _ => StripeHealth::Lost,
        }
    }

    pub fn count_fragments(&self, state: FragmentState) -> usize {
        self.fragments.iter().filter(|fragment| fragment.state == state).count()
    }
}

pub struct StripeChecker<'a> {
    cluster: &'a ClusterClient,
    /// Reads only the first block of each fragment.
    is_quick: bool,
    should_report_damage: bool,
    stripe_permits: Semaphore,
    block_permits: Semaphore,
    /// For each node that has failed, the time of the next request. Only that one waits for it.
    retry_times: Mutex<BTreeMap<NodeId, Instant>>,
    probe_backoffs: Mutex<BTreeMap<NodeId, ProbeBackoff>>,
}

/// Limits the share of timeouts in a run, because the page cache of a stalled disk can answer probes.
#[derive(Default)]
struct ProbeBackoff {
    delay: Duration,
    end_time: Instant,
}

impl ProbeBackoff {
    fn record_timeout(&mut self, now: Instant) {
        self.delay =
            (2 * self.delay).max(SKIP_DURATION.get_value()).min(FRAGMENT_TIMEOUT.get_value());
        self.end_time = now + self.delay;
    }
}

impl<'a> StripeChecker<'a> {
    pub fn new(cluster: &'a ClusterClient, is_quick: bool) -> Self {
        let map = cluster.get_map();
        let is_member =
            |node: &&Arc<Node>| (node.kind, node.membership) == (NodeKind::Storage, Membership::In);
        let node_count = map.nodes.values().filter(is_member).count();
        let stripe_permits = Semaphore::new(node_count.max(MIN_CONCURRENT_STRIPE_COUNT));
        let block_permits = Semaphore::new(MAX_CONCURRENT_BLOCK_COUNT as usize);
        let (retry_times, probe_backoffs) = Default::default();
        Self {
            cluster,
            is_quick,
            should_report_damage: true,
            stripe_permits,
            block_permits,
            retry_times,
            probe_backoffs,
        }
    }

    /// For stripes that can be deleted, whose missing fragments are no damage.
    pub fn without_damage_reports(self) -> Self {
        Self { should_report_damage: false, ..self }
    }

    /// Makes the next checks ask every node again.
    pub fn clear_failures(&self) {
        self.retry_times.lock().clear();
    }

    pub async fn check_stripe(&self, stripe: &Stripe) -> Result<StripeReport> {
        let stripe = &stripe.get_stored_stripe();
        stripe.validate()?;
        let block_count = if self.is_quick { 1 } else { stripe.get_block_count() };
        Ok(self.check_blocks(stripe, 0..block_count, true).await?.0)
    }

    /// The health of `range` of the user data. It is readable without k fragments if its own are intact.
    /// A node that has failed must first answer a probe, because a stripe can have thousands of ranges.
    pub async fn check_range(&self, stripe: &Stripe, range: Range<u32>) -> Result<StripeHealth> {
        let stored_stripe = stripe.get_stored_stripe();
        if !stripe.is_compressed() {
            return Ok(self.check_stored_range(stripe, range).await?.0);
        }
        Piece::split_range(*stripe, range.start, range.len() as u32)?;
        let index_range = 0..compute_index_length(stripe.length);
        let (index_health, bytes) = self.check_stored_range(&stored_stripe, index_range).await?;
        if index_health > StripeHealth::Degraded {
            return Ok(index_health);
        }
        let frames = FrameIndex::from_stripe(stripe, &bytes)?.locate_frames(&range);
        Ok(self.check_stored_range(&stored_stripe, frames).await?.0.max(index_health))
    }

    /// Also returns the bytes of `range`, which are complete if it is intact or degraded.
    async fn check_stored_range(
        &self,
        stripe: &Stripe,
        mut range: Range<u32>,
    ) -> Result<(StripeHealth, Vec<u8>)> {
        stripe.validate()?;
        let mut bytes = Vec::new();
        let (fragment_length, mut worst) = (stripe.get_fragment_length(), StripeHealth::Intact);
        while !range.is_empty() && worst < StripeHealth::Lost {
            let length =
                (range.end - range.start).min(fragment_length - range.start % fragment_length);
            let (index, offset) = stripe.locate_range(&(range.start..range.start + length))?;
            let blocks = offset / BLOCK_SIZE..(offset + length).div_ceil(BLOCK_SIZE);
            let (report, decoder) = self.check_blocks(stripe, blocks, false).await?;
            let data = decoder.decode_data(index);
            if let Ok(data) = &data {
                bytes.extend(&data[(offset % BLOCK_SIZE) as usize..][..length as usize]);
            }
            worst = worst.max(
                match (report.get_health(), report.fragments[usize::from(index)].state) {
                    (health, _) if data.is_ok() => health.min(StripeHealth::Degraded),
                    (_, FragmentState::Unreachable) => StripeHealth::Unavailable,
                    (health, _) => health,
                },
            );
            range.start += length;
        }
        Ok((worst, bytes))
    }

    async fn check_blocks(
        &self,
        stripe: &Stripe,
        blocks: Range<u32>,
        should_retry_nodes: bool,
    ) -> Result<(StripeReport, Decoder)> {
        let _permit = self.stripe_permits.acquire().await;
        let block_count = (blocks.len() * stripe.get_fragment_count()) as u32;
        let _permits =
            self.block_permits.acquire_many(block_count.min(MAX_CONCURRENT_BLOCK_COUNT)).await;
        let map = self.cluster.get_map();
        let slots = map.get_placement_group(stripe.group).map_or(&[][..], |group| &group.slots);
        let decoder = Mutex::new(Decoder::new(stripe, blocks.clone()));
        let reads = stripe.iterate_slots().zip(0..).map(async |(slot, fragment_index)| {
            let holders = slots.get(slot).ok_or_else(|| {
                Error::Corrupt(format!("placement group {} has no slot {slot}", stripe.group))
            })?;
            let request = ReadFragment::new(*stripe, fragment_index, blocks.clone());
            let mut best =
                FragmentReport { slot, node: holders.holder, state: FragmentState::Missing };
            for &node in [&holders.holder].into_iter().chain(&holders.previous_holders) {
                let state = match should_retry_nodes || self.is_responsive(node, &request).await {
                    true => self.check_fragment(node, &request, &decoder).await,
                    false => FragmentState::Unreachable,
                };
                let is_lost = state == FragmentState::Missing && holders.is_complete;
                if self.should_report_damage && (is_lost || state == FragmentState::Corrupt) {
                    self.request_repair(node, &request).await;
                }
                if state < best.state {
                    best = FragmentReport { slot, node, state };
                }
                if state == FragmentState::Ok {
                    break;
                }
            }
            Ok(best)
        });
        let fragments = join_all(reads).await.into_iter().collect::<Result<_>>()?;
        let decoder = decoder.into_inner();
        let missing_source_count = decoder.count_missing_sources();
        Ok((StripeReport { fragments, missing_source_count }, decoder))
    }

    /// The node verifies the report itself.
    async fn request_repair(&self, id: NodeId, read: &ReadFragment) {
        let request = RepairFragment { stripe: read.stripe, fragment_index: read.fragment_index };
        let (map, rpc) = (self.cluster.get_map(), self.cluster.get_rpc());
        if let Some(node) = map.nodes.get(&id).filter(|node| node.membership != Membership::Removed)
            && let Err(error) =
                rpc.call(&node.address, &request, FRAGMENT_TIMEOUT.get_value()).await
        {
            tracing::warn!(node = ?node.name, %error, "cannot report a damaged fragment");
        }
    }

    /// Probes a node that has failed at most once per `SKIP_DURATION`. The probe reads the first block
    /// of `request`, because a stalled disk delays no other answer.
    async fn is_responsive(&self, id: NodeId, request: &ReadFragment) -> bool {
        let (map, now) = (self.cluster.get_map(), self.cluster.get_runtime().now());
        let backoff_end = self.probe_backoffs.lock().get(&id).map(|backoff| backoff.end_time);
        match self.retry_times.lock().get_mut(&id) {
            None => return true,
            Some(_) if backoff_end.is_some_and(|end_time| now < end_time) => return false,
            Some(retry_time) if now < *retry_time => return false,
            Some(retry_time) => *retry_time = now + SKIP_DURATION.get_value(),
        }
        let Some(node) = map.nodes.get(&id) else { return false };
        let blocks = request.first_block..request.first_block + 1;
        let probe = ReadFragment::new(request.stripe, request.fragment_index, blocks);
        let is_responsive = matches!(
            self.call_node(node, &probe, PROBE_TIMEOUT.get_value()).await,
            Ok(_) | Err(Error::FragmentNotFound | Error::Corrupt(_) | Error::Disk(_))
        );
        if is_responsive {
            self.retry_times.lock().remove(&id);
        }
        is_responsive
    }

    /// Adds the fragment to `decoder`, which can use the intact blocks of a corrupt one.
    async fn check_fragment(
        &self,
        node: NodeId,
        request: &ReadFragment,
        decoder: &Mutex<Decoder>,
    ) -> FragmentState {
        let verification = self.read_fragment(node, request).await.and_then(|fragment| {
            let verification = fragment.verify();
            decoder.lock().add_source(fragment).and(verification)
        });
        match verification {
            Ok(()) => FragmentState::Ok,
            Err(Error::FragmentNotFound) => FragmentState::Missing,
            Err(Error::Corrupt(_) | Error::Disk(_)) => FragmentState::Corrupt,
            Err(_) => FragmentState::Unreachable,
        }
    }

    async fn read_fragment(&self, id: NodeId, request: &ReadFragment) -> Result<FragmentBlocks> {
        let (map, runtime) = (self.cluster.get_map(), self.cluster.get_runtime());
        let node = map.nodes.get(&id).ok_or(Error::WrongNode)?;
        if node.membership == Membership::Removed {
            return Err(Error::FragmentNotFound);
        }
        if let Some(retry_time) = self.retry_times.lock().get_mut(&id) {
            if runtime.now() < *retry_time {
                return Err(Error::Timeout);
            }
            *retry_time = runtime.now() + FRAGMENT_TIMEOUT.get_value();
        }
        for _ in 0..MAX_ATTEMPT_COUNT {
            match self.call_node(node, request, FRAGMENT_TIMEOUT.get_value()).await {
                Err(Error::Timeout) => {
                    // All timeouts until the node answers again count as one.
                    if !self.retry_times.lock().contains_key(&id) {
                        let mut backoffs = self.probe_backoffs.lock();
                        backoffs.entry(id).or_default().record_timeout(runtime.now());
                    }
                    break;
                }
                Err(Error::WrongNode) => break,
                Err(error) if error.is_transient() => runtime.sleep(RETRY_DELAY.get_value()).await,
                result => {
                    self.retry_times.lock().remove(&id);
                    return result;
                }
            }
        }
        self.retry_times.lock().insert(id, runtime.now() + SKIP_DURATION.get_value());
        Err(Error::Timeout)
    }

    async fn call_node(
        &self,
        node: &Node,
        request: &ReadFragment,
        timeout: Duration,
    ) -> Result<FragmentBlocks> {
        let rpc = self.cluster.get_rpc();
        let is_whole = !self.is_quick && request.block_count == request.stripe.get_block_count();
        let result = if is_whole && self.cluster.get_map().supports(Feature::Verifications) {
            let request = ReadStoredFragment(request.clone());
            rpc.call_with_payload(&node.address, &request, Vec::new(), timeout).await
        } else {
            rpc.call_with_payload(&node.address, request, Vec::new(), timeout).await
        };
        // A process on an empty mount point has the address, and none of the fragments.
        if matches!(result, Err(Error::FragmentNotFound))
            && rpc.call(&node.address, &ProbeStorage, timeout).await? != node.id
        {
            return Err(Error::WrongNode);
        }
        let blocks = request.first_block..request.first_block + request.block_count;
        FragmentBlocks::parse(&request.stripe, request.fragment_index, blocks, result?.1)
    }
}
