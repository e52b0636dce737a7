//! Reads and verifies each fragment of a stripe, without a session or a cache.

use std::cell::RefCell;
use std::collections::BTreeSet;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stripefold_erasure::{Decoder, FragmentBlocks};
use stripefold_protocol::storage::ReadFragment;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Error, NodeId, Result, Stripe};
use stripefold_rpc::ClusterClient;
use tokio::sync::Semaphore;

const MAX_CONCURRENT_STRIPE_COUNT: usize = 32;
const FRAGMENT_TIMEOUT: Tunable = Tunable::from_secs(10);
const RETRY_DELAY: Tunable = Tunable::from_millis(100);
const MAX_ATTEMPT_COUNT: usize = 3;

/// Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FragmentState {
    Ok,
    Unreachable,
    Corrupt,
    Missing,
}

/// Ordered from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
    stripe_permits: Semaphore,
    /// Not asked again, so that a silent node costs its timeout only once.
    unreachable_nodes: RefCell<BTreeSet<NodeId>>,
}

impl<'a> StripeChecker<'a> {
    pub fn new(cluster: &'a ClusterClient, is_quick: bool) -> Self {
        let stripe_permits = Semaphore::new(MAX_CONCURRENT_STRIPE_COUNT);
        Self { cluster, is_quick, stripe_permits, unreachable_nodes: RefCell::default() }
    }

    pub async fn check_stripe(&self, stripe: &Stripe) -> Result<StripeReport> {
        stripe.validate()?;
        let _permit = self.stripe_permits.acquire().await;
        let map = self.cluster.get_map();
        let slots = map.get_placement_group(stripe.group).map_or(&[][..], |group| &group.slots);
        let block_count = if self.is_quick { 1 } else { stripe.get_block_count() };
        let decoder = RefCell::new(Decoder::new(stripe, 0..block_count));
        let reads = stripe.iterate_slots().zip(0..).map(async |(slot, fragment_index)| {
            let holders = slots.get(slot).ok_or_else(|| {
                Error::Corrupt(format!("placement group {} has no slot {slot}", stripe.group))
            })?;
            let request = ReadFragment::new(*stripe, fragment_index, 0..block_count);
            let mut best =
                FragmentReport { slot, node: holders.holder, state: FragmentState::Missing };
            for &node in [&holders.holder].into_iter().chain(&holders.previous_holders) {
                let state = self.check_fragment(node, &request, &decoder).await;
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
        let missing_source_count = decoder.into_inner().count_missing_sources();
        Ok(StripeReport { fragments, missing_source_count })
    }

    /// Adds the fragment to `decoder`, which can use the intact blocks of a corrupt one.
    async fn check_fragment(
        &self,
        node: NodeId,
        request: &ReadFragment,
        decoder: &RefCell<Decoder>,
    ) -> FragmentState {
        let verification = self.read_fragment(node, request).await.and_then(|fragment| {
            let verification = fragment.verify();
            decoder.borrow_mut().add_source(fragment).and(verification)
        });
        match verification {
            Ok(()) => FragmentState::Ok,
            Err(Error::FragmentNotFound) => FragmentState::Missing,
            Err(Error::Corrupt(_) | Error::Disk(_)) => FragmentState::Corrupt,
            Err(_) => FragmentState::Unreachable,
        }
    }

    async fn read_fragment(&self, node: NodeId, request: &ReadFragment) -> Result<FragmentBlocks> {
        let map = self.cluster.get_map();
        let address = &map.nodes.get(&node).ok_or(Error::WrongNode)?.address;
        for _ in 0..MAX_ATTEMPT_COUNT {
            if self.unreachable_nodes.borrow().contains(&node) {
                break;
            }
            let rpc = self.cluster.get_rpc();
            match rpc
                .call_with_payload(address, request, Vec::new(), FRAGMENT_TIMEOUT.get_value())
                .await
            {
                Err(Error::Timeout) => break,
                Err(error) if error.is_transient() => {
                    self.cluster.get_runtime().sleep(RETRY_DELAY.get_value()).await
                }
                result => {
                    let (stripe, blocks) = (&request.stripe, 0..request.block_count);
                    return FragmentBlocks::parse(
                        stripe,
                        request.fragment_index,
                        blocks,
                        result?.1,
                    );
                }
            }
        }
        self.unreachable_nodes.borrow_mut().insert(node);
        Err(Error::Timeout)
    }
}
