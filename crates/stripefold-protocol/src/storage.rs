//! Requests to storage nodes.
//!
//! A checksum table is block-major: for each block, the little-endian 32-bit checksums of that
//! block in all k + m fragments. The checksums of a block range are therefore contiguous.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{BLOCK_SIZE, NodeId, PlacementGroupId, Role, Stripe, StripeId, define_request};

/// Returns when the fragment is durable. Request payload: the checksum table, then the fragment.
///
/// All fragments of a stripe use one `group_epoch`. After `StaleEpoch` the client writes a new
/// stripe, because a rebuild's listing can have missed this one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteFragment {
    pub node: NodeId,
    pub stripe: Stripe,
    pub fragment_index: u8,
    pub group_epoch: u64,
    /// The client has acknowledged the bytes under a grant, and found no other space.
    pub may_use_reserve: bool,
    pub latency_sample: Option<LatencySample>,
}
define_request!(200, WriteFragment => (), Role::ANY);

/// Response payload: the checksum table rows of the blocks, then the blocks. Never fenced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadFragment {
    pub stripe: Stripe,
    pub fragment_index: u8,
    pub first_block: u32,
    pub block_count: u32,
    pub latency_sample: Option<LatencySample>,
}
define_request!(201, ReadFragment => (), Role::ANY);

impl ReadFragment {
    pub fn new(stripe: Stripe, fragment_index: u8, blocks: Range<u32>) -> Self {
        let (first_block, block_count) = (blocks.start, blocks.len() as u32);
        Self { stripe, fragment_index, first_block, block_count, latency_sample: None }
    }

    pub fn get_length(&self) -> u32 {
        self.block_count.saturating_mul(BLOCK_SIZE).min(self.stripe.get_fragment_length())
    }

    /// The holder answers a short read itself, which saves a round trip. Its redirect applies to all
    /// data fragments, since the reader probably needs other small files of the stripe.
    pub fn is_short(&self) -> bool {
        self.block_count <= (self.stripe.get_block_count() / 2).clamp(4, 16)
    }

    /// The bytes per fragment that a client is expected to read after this read was redirected.
    pub fn estimate_redirected_length(&self) -> u32 {
        let divisor = if self.is_short() { 16 } else { 4 };
        self.get_length().max(self.stripe.get_fragment_length() / divisor)
    }
}

/// Like [`ReadFragment`], but for a hot fragment the holder names the node to send a
/// [`ReadCachedFragment`] to, and returns a payload only for a short read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadOrRedirect(pub ReadFragment);
define_request!(1200, ReadOrRedirect => Option<NodeId>, Role::ANY, ReadFragment::NAME);

/// Like [`ReadFragment`], but to any storage node. It fetches each block from `holder` once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadCachedFragment {
    pub read: ReadFragment,
    pub holder: NodeId,
}
define_request!(1201, ReadCachedFragment => (), Role::ANY);

/// Response payload: exactly `range` of the stripe's user data, which the node has verified. The
/// range lies within one fragment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadStripeRange {
    pub stripe: Stripe,
    pub range: Range<u32>,
}
define_request!(621, ReadStripeRange => (), Role::ANY);

/// Like [`ReadStripeRange`], but to a metadata node, which decodes the range if necessary.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DecodeStripeRange {
    pub stripe: Stripe,
    pub range: Range<u32>,
}
define_request!(622, DecodeStripeRange => bytes::Bytes, Role::ANY);

/// The latency of a client's last request to any storage node. It controls the rate of rebuilds,
/// because a node cannot see the queues in the network.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LatencySample {
    /// Identifies requests with comparable latency. Below [`Self::CLASS_COUNT`].
    pub class: u8,
    pub microseconds: u32,
}

impl LatencySample {
    pub const CLASS_COUNT: usize = 4;
    /// The lower classes are reads.
    pub const FIRST_WRITE_CLASS: u8 = 2;
}

/// Like [`ReadFragment`], but reads the whole fragment from the device and not from the page cache.
/// Needs [`crate::Feature::Verifications`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadStoredFragment(pub ReadFragment);
define_request!(7401, ReadStoredFragment => (), Role::ADMIN);

/// Asks a slot's holder to verify its fragment, and to repair it if it is corrupt or missing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RepairFragment {
    pub stripe: Stripe,
    pub fragment_index: u8,
}
define_request!(202, RepairFragment => (), Role::ANY);

/// Deletes the node's fragments of stripes that their shard has logged as garbage (I5).
/// Idempotent. Returns when the deletion is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteStripes {
    pub stripes: Vec<(PlacementGroupId, StripeId)>,
}
define_request!(203, DeleteStripes => (), Role::NODE);

/// Probes a node that the caller suspects. Returns the node's identity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeStorage;
define_request!(204, ProbeStorage => NodeId, Role::ANY);

/// Scans a page of the node's log from a segment and offset. Returns the move records in it, and the
/// start of the next page. Needs [`crate::Feature::MoveRecords`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListMoveRecords {
    pub node: NodeId,
    pub start: (u64, u32),
}
define_request!(8101, ListMoveRecords => (Vec<Stripe>, Option<(u64, u32)>), Role::ADMIN);
