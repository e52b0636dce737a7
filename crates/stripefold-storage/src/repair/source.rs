//! The requests between storage nodes, and their handlers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefold_disk::LogPosition;
use stripefold_protocol::{
    Address, Error, NodeId, PlacementGroup, Request, Result, Role, Stripe, StripeId, define_request,
};

use super::pacer::Activity;
use crate::node::{Node, find_slot};
use crate::store::{Fragment, FragmentKey, IndexEntry, Priority, Reader, SlotId, measure_plan};

const LISTING_PAGE_LENGTH: usize = 2048;
/// What one listed entry costs in the rate limit.
const LISTING_ENTRY_BYTES: u64 = 64;
pub const MAX_PULL_LENGTH: usize = 256;
/// A response ends with the fragment that reaches this length.
pub const MAX_PULL_BYTES: u64 = 8 << 20;
/// Covers the source's rate limit. Pings detect a silent source sooner.
const PEER_TIMEOUT: Duration = Duration::from_secs(30);
const PEER_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A saturated peer answers pings late, and a failed pull is repeated from all sources (I12).
const MIN_SUSPICION_DELAY: Duration = Duration::from_secs(4);

/// Durably fences the group's older epochs, then lists one page of a slot in order of stripe id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListFragments {
    pub node: NodeId,
    pub group: PlacementGroup,
    pub slot: u8,
    /// Only stripes that have a fragment in this slot are returned.
    pub target_slot: u8,
    pub after: Option<StripeId>,
}
define_request!(210, ListFragments => FragmentPage, Role::NODE);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FragmentPage {
    pub stripes: Vec<Stripe>,
    /// The page is complete up to and including this id. `None` for the last page.
    pub end: Option<StripeId>,
    /// The size of the whole slot.
    pub slot_bytes: u64,
}

/// Like [`ListFragments`], but the response also has the log position of each stripe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListFragmentRange {
    pub listing: ListFragments,
    /// The last page ends at this id.
    pub last: Option<StripeId>,
}
define_request!(5401, ListFragmentRange => PositionedPage, Role::NODE, "ListFragments");

pub type PositionedPage = (FragmentPage, Vec<LogPosition>);

/// Returns the fragments that the node can read.
/// Response payload: their payloads, which can be corrupt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PullFragments {
    pub node: NodeId,
    pub slot: SlotId,
    pub stripes: Vec<StripeId>,
    /// The rate limit counts restored bytes, and a decode needs k fragments to restore one.
    pub is_copy: bool,
}
define_request!(211, PullFragments => Vec<Fragment>, Role::NODE);

/// A node that can have fragments of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Source {
    pub node: NodeId,
    pub slot: SlotId,
}

/// Every holder and previous holder of the group, this node included.
pub fn list_sources(group: &PlacementGroup) -> Vec<Source> {
    let mut sources = Vec::new();
    for (index, assignment) in (0..).zip(&group.slots) {
        let slot = SlotId { group: group.id, index };
        let nodes = [assignment.holder].into_iter().chain(assignment.previous_holders.clone());
        sources.extend(nodes.map(|node| Source { node, slot }));
    }
    sources
}

impl Source {
    pub async fn list_fragments(
        self,
        node: &Node,
        request: ListFragmentRange,
    ) -> Result<PositionedPage> {
        if self.node == node.id {
            serve_listing(node, request).await
        } else {
            Ok(call_node(node, self.node, &request).await?.0)
        }
    }

    pub async fn pull_fragments(
        self,
        node: &Node,
        target: SlotId,
        stripes: Vec<StripeId>,
    ) -> Result<Vec<(Fragment, Bytes)>> {
        let is_copy = self.slot == target;
        let request = PullFragments { node: self.node, slot: self.slot, stripes, is_copy };
        if self.node == node.id {
            let (fragments, payloads) = serve_fragments(node, request).await?;
            return Ok(fragments.into_iter().zip(payloads).collect());
        }
        call_for_fragments(node, self.node, &request).await
    }
}

/// Returns the fragments of the response, each with its part of the payload.
pub async fn call_for_fragments<R: Request<Response = Vec<Fragment>>>(
    node: &Node,
    peer: NodeId,
    request: &R,
) -> Result<Vec<(Fragment, Bytes)>> {
    let (fragments, mut payloads) = call_node(node, peer, request).await?;
    let split_payload = |fragment: Fragment| {
        let length = payloads.len().min(fragment.get_payload_length() as usize);
        (fragment, payloads.split_to(length))
    };
    Ok(fragments.into_iter().map(split_payload).collect())
}

pub async fn call_node<R: Request>(
    node: &Node,
    peer: NodeId,
    request: &R,
) -> Result<(R::Response, Bytes)> {
    let address = find_address(node, peer)?;
    let rpc = node.cluster.get_rpc();
    let call = rpc.call_with_payload(&address, request, Vec::new(), PEER_TIMEOUT);
    let (mut call, start) = (std::pin::pin!(call), node.runtime.now());
    loop {
        if let Ok(result) = node.runtime.run_with_timeout(PEER_CHECK_INTERVAL, &mut call).await {
            return result;
        }
        let address = find_address(node, peer)?;
        if node.runtime.now() - start >= MIN_SUSPICION_DELAY && rpc.is_suspected(&address) {
            return Err(Error::Timeout);
        }
    }
}

fn find_address(node: &Node, id: NodeId) -> Result<Address> {
    let map = node.cluster.get_map();
    let peer = map.nodes.get(&id).filter(|peer| peer.is_up);
    let describe = || Error::Unreachable(format!("node {id} is down"));
    peer.map(|peer| peer.address.clone()).ok_or_else(describe)
}

pub fn check_pull_length(count: usize) -> Result<()> {
    if count > MAX_PULL_LENGTH {
        return Err(Error::Invalid(format!(
            "{count} stripes exceed the limit of {MAX_PULL_LENGTH}"
        )));
    }
    Ok(())
}

/// Runs `read` on the slot of `request`, behind the fence of its epoch.
pub async fn read_fenced_slot<T: Send + 'static>(
    node: &Node,
    request: ListFragments,
    read: impl FnOnce(Reader<'_>, SlotId) -> Result<T> + Send + 'static,
) -> Result<T> {
    node.require_identity(request.node)?;
    node.require_membership().await?;
    let slot = SlotId { group: request.group.id, index: request.slot };
    let epoch = request.group.epoch;
    node.cluster.update_placement_group(request.group);
    node.store.fence_group(slot.group, epoch).await?;
    let output = {
        let _permit = node.repair_reads.acquire().await;
        node.store.run_reader(move |reader| read(reader, slot)).await?
    };
    // Checked after the scan: a node that has left the slot can have deleted fragments during it.
    let map = node.cluster.get_map();
    let is_source = |group: &Arc<_>| list_sources(group).contains(&Source { node: node.id, slot });
    if !find_slot(&map, slot).is_some_and(|(group, _)| is_source(group)) {
        return Err(Error::Unavailable(format!("node is no source of {slot:?}")));
    }
    Ok(output)
}

pub async fn serve_listing(node: &Node, request: ListFragmentRange) -> Result<PositionedPage> {
    let ListFragmentRange { listing, last } = request;
    let (after, target_slot) = (listing.after, usize::from(listing.target_slot));
    let list_page = move |reader: Reader<'_>, slot| {
        let entries = reader.index.list_slot(slot, after, last, LISTING_PAGE_LENGTH)?;
        Ok((entries, reader.index.lock_summary().get_stored_bytes(slot)))
    };
    let (entries, slot_bytes) = read_fenced_slot(node, listing, list_page).await?;
    if !entries.is_empty() {
        let length = entries.len() as u64 * LISTING_ENTRY_BYTES;
        node.pacer.wait_for_budget(Activity::Serving, length).await;
    }
    let end = entries.get(LISTING_PAGE_LENGTH - 1).map(|entry| entry.fragment.stripe.id);
    let listed = entries.iter().map(|entry| (entry.fragment.stripe, entry.position));
    let (stripes, positions) =
        listed.filter(|(stripe, _)| stripe.find_fragment_index(target_slot).is_some()).unzip();
    Ok((FragmentPage { stripes, end, slot_bytes }, positions))
}

/// The transferred bytes that count as one restored byte in the rate limits. It is the group's k and
/// not the stripe's, so that the few sources of narrow stripes may send as much as any others.
pub fn get_full_source_count(node: &Node, slot: SlotId) -> u32 {
    let map = node.cluster.get_map();
    map.get_placement_group(slot.group).map_or(1, |group| group.code.data_count.max(1).into())
}

pub async fn serve_fragments(
    node: &Node,
    request: PullFragments,
) -> Result<(Vec<Fragment>, Vec<Bytes>)> {
    node.require_identity(request.node)?;
    let PullFragments { slot, stripes, is_copy, .. } = request;
    check_pull_length(stripes.len())?;
    // The permit is held during the wait, which bounds the memory of responses that are not due.
    let _permit = node.repair_reads.acquire().await;
    let keys = stripes.into_iter().map(move |stripe| FragmentKey { slot, stripe });
    let entries = node.store.run_reader(|reader| find_in_log_order(reader, keys)).await?;
    let reads = read_entries(node, &entries).await;
    let length: u64 = reads.iter().map(|(_, payload)| payload.len() as u64).sum();
    let source_count = if is_copy { 1 } else { get_full_source_count(node, slot) };
    node.pacer.wait_for_budget(Activity::Serving, length / u64::from(source_count)).await;
    metrics::counter!("stripefold_storage_rebuild_read_bytes_total").increment(length);
    Ok(reads.into_iter().unzip())
}

fn find_in_log_order(
    reader: Reader<'_>,
    keys: impl Iterator<Item = FragmentKey>,
) -> Result<Vec<IndexEntry>> {
    let mut entries = Vec::new();
    for key in keys {
        entries.extend(reader.index.get_entry(&key)?);
    }
    entries.sort_unstable_by_key(|entry| entry.position);
    let lengths = entries.iter().map(|entry| entry.fragment.get_payload_length().into());
    entries.truncate(measure_plan(lengths, MAX_PULL_BYTES).0);
    Ok(entries)
}

/// Includes corrupt fragments, because their other blocks can be needed.
async fn read_entries(node: &Node, entries: &[IndexEntry]) -> Vec<(Fragment, Bytes)> {
    let (payloads, mut reads) =
        (node.store.read_payloads(entries, Priority::Rebuild).await, Vec::new());
    for (entry, payload) in entries.iter().zip(payloads) {
        let key = entry.fragment.get_key();
        if !payload.as_ref().is_ok_and(|payload| payload.is_valid) {
            node.damage.add_suspect(key);
        }
        match payload {
            Ok(payload) => reads.push((entry.fragment, payload.bytes)),
            // Compaction can have moved the record.
            Err(_) => {
                reads.extend(node.store.run_reader(move |reader| reader.read_fragment(&key)).await)
            }
        }
    }
    reads
}
