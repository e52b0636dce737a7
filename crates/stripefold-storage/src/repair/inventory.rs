//! Compares complete slots with their group peers. This finds fragments that were lost, as in a
//! rollback too short for the controller to notice (I8), and deletions that were missed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stripefold_platform::Backoff;
use stripefold_protocol::metadata::StripeState;
use stripefold_protocol::storage::ProbeStorage;
use stripefold_protocol::{
    Error, NodeId, PlacementGroup, Result, Role, SessionId, ShardId, StripeId, define_request,
};

use super::abandonment::select_abandoned;
use super::listing::{GroupListing, ListedFragment};
use super::source::{ListFragments, Source, call_node, list_sources, read_fenced_slot};
use crate::node::{Node, find_slot};
use crate::store::{ShardDigests, SlotId};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
const MAX_DELAY_WITH_SILENT_HOLDER: Duration = Duration::from_secs(3600);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the digests of the stripes that all pages of the listing would have, or `None` while the
/// node computes them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSlotDigests(ListFragments);
define_request!(5402, GetSlotDigests => Option<ShardDigests>, Role::NODE);

/// The ids behind the first one, up to and including the second. `None` is no limit.
type IdRange = (Option<StripeId>, Option<StripeId>);
const ALL_IDS: IdRange = (None, None);

pub async fn serve_digests(node: &Node, request: GetSlotDigests) -> Result<Option<ShardDigests>> {
    let target_slot = request.0.target_slot;
    read_fenced_slot(node, request.0, move |reader, slot| {
        Ok(reader.index.list_digests(slot, target_slot))
    })
    .await
}

/// Returns when every slot that is complete now was compared, or is no longer complete here.
pub async fn compare_digests(node: &Node) {
    let compare = |slot, group: Arc<PlacementGroup>| async move {
        let (ranges, has_missed_holder) = find_differing_ranges(node, slot, &group).await;
        compare_ranges(node, slot, group, &ranges, has_missed_holder).await
    };
    check_until_done(node, list_complete_slots(node), compare).await;
}

pub fn list_complete_slots(node: &Node) -> BTreeSet<SlotId> {
    node.list_held_slots(&node.cluster.get_map(), true).into_iter().map(|(slot, _)| slot).collect()
}

/// Also returns true if a holder has not answered.
async fn find_differing_ranges(
    node: &Node,
    slot: SlotId,
    group: &PlacementGroup,
) -> (Vec<IdRange>, bool) {
    let request_digests = |source: Source| async move {
        let request = GetSlotDigests(ListFragments {
            node: source.node,
            group: group.clone(),
            slot: source.slot.index,
            target_slot: slot.index,
            after: None,
        });
        match source.node == node.id {
            true => (source, serve_digests(node, request).await),
            false => {
                (source, call_node(node, source.node, &request).await.map(|(digests, _)| digests))
            }
        }
    };
    let (mut shards, mut has_missed_holder) = (BTreeSet::new(), false);
    for (source, response) in join_all(list_sources(group).into_iter().map(request_digests)).await {
        match (response, node.store.index.list_digests(slot, source.slot.index)) {
            (Ok(Some(other)), Some(own)) => {
                let is_different = |shard: &&ShardId| own.get(shard) != other.get(shard);
                shards.extend(own.keys().chain(other.keys()).filter(is_different));
            }
            (Ok(_), _) => return (vec![ALL_IDS], false),
            (Err(_), _) => {
                has_missed_holder |=
                    group.slots[usize::from(source.slot.index)].holder == source.node;
            }
        }
    }
    let get_last_id = |shard| StripeId {
        shard: ShardId(shard),
        session: SessionId(u64::MAX),
        sequence: u64::MAX,
    };
    let shards: Vec<u16> = shards.into_iter().map(|shard: ShardId| shard.0).collect();
    let ranges = shards.chunk_by(|left, right| left + 1 == *right).map(|shards| {
        (shards[0].checked_sub(1).map(get_last_id), shards.last().copied().map(get_last_id))
    });
    (ranges.collect(), has_missed_holder)
}

/// Repeats `check` for each of `slots` until it succeeds or the slot is no longer complete here.
pub async fn check_until_done<F: Future<Output = Result<()>>>(
    node: &Node,
    mut slots: BTreeSet<SlotId>,
    check: impl Fn(SlotId, Arc<PlacementGroup>) -> F,
) {
    let mut backoff = Backoff::new(MIN_RETRY_DELAY, MAX_DELAY_WITH_SILENT_HOLDER);
    let mut silent_ids = BTreeSet::new();
    loop {
        slots = check_slots(node, slots, &check).await;
        if slots.is_empty() {
            return;
        }
        // A repeated listing finds little while the same holders are silent.
        let delay = backoff.take_delay(&node.runtime);
        let delay = if silent_ids.is_empty() { delay.min(MAX_RETRY_DELAY) } else { delay };
        let wait_for_holder = async {
            loop {
                node.runtime.sleep(PROBE_INTERVAL).await;
                let holder_ids = &list_holders(node, &slots) & &silent_ids;
                if select_silent_nodes(node, holder_ids).await != silent_ids {
                    break;
                }
            }
        };
        if node.runtime.run_with_timeout(delay, wait_for_holder).await.is_ok() {
            backoff.record_success();
        }
        silent_ids = select_silent_nodes(node, list_holders(node, &slots)).await;
    }
}

/// Runs `check` once for each of `slots` that is complete here. Returns those for which it has failed.
pub async fn check_slots<F: Future<Output = Result<()>>>(
    node: &Node,
    slots: BTreeSet<SlotId>,
    check: &impl Fn(SlotId, Arc<PlacementGroup>) -> F,
) -> BTreeSet<SlotId> {
    let mut failed_slots = BTreeSet::new();
    for slot in slots {
        let map = node.cluster.get_map();
        if let Some((group, assignment)) = find_slot(&map, slot)
            && assignment.holder == node.id
            && assignment.is_complete
            && let Err(error) = check(slot, group.clone()).await
        {
            tracing::debug!(?slot, %error, "cannot check the slot yet");
            failed_slots.insert(slot);
        }
    }
    failed_slots
}

/// The other holders in the groups of `slots`.
fn list_holders(node: &Node, slots: &BTreeSet<SlotId>) -> BTreeSet<NodeId> {
    let map = node.cluster.get_map();
    let groups = slots.iter().filter_map(|slot| map.get_placement_group(slot.group));
    let ids = groups.flat_map(|group| &group.slots).map(|slot| slot.holder);
    ids.filter(|id| *id != node.id).collect()
}

/// The map has no node as down while most nodes are silent, so it does not show their return.
async fn select_silent_nodes(node: &Node, ids: BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let probe_node = async |id| {
        let response = call_node(node, id, &ProbeStorage).await;
        (!response.is_ok_and(|(other_id, _)| other_id == id)).then_some(id)
    };
    join_all(ids.into_iter().map(probe_node)).await.into_iter().flatten().collect()
}

pub fn create_missed_holder_error() -> Error {
    Error::Unavailable("a holder has not listed its slot".into())
}

/// Succeeds once every holder was listed, or once the slot is reported as damaged.
pub async fn compare_slot(node: &Node, slot: SlotId, group: Arc<PlacementGroup>) -> Result<()> {
    compare_ranges(node, slot, group, &[ALL_IDS], false).await
}

async fn compare_ranges(
    node: &Node,
    slot: SlotId,
    group: Arc<PlacementGroup>,
    ranges: &[IdRange],
    mut has_missed_holder: bool,
) -> Result<()> {
    for range in ranges {
        let mut listing = GroupListing::new(node, group.clone(), slot);
        (listing.after, listing.last) = *range;
        if find_missing_fragment(node, &mut listing, &group).await? {
            node.reports.report_slot(slot, group.epoch, false);
            return Ok(());
        }
        has_missed_holder |= listing.has_missed_holder;
    }
    if has_missed_holder { Err(create_missed_holder_error()) } else { Ok(()) }
}

/// Returns true if the target lacks a committed fragment. Deletes those of dead stripes.
async fn find_missing_fragment(
    node: &Node,
    listing: &mut GroupListing<'_>,
    group: &PlacementGroup,
) -> Result<bool> {
    let slot = listing.target.slot;
    while let Some(mut page) = listing.read_page().await? {
        page.retain(|listed| has_disagreement(listing, group, listed));
        let states =
            node.query_stripe_states(page.iter().map(|item| item.fragment.stripe.id)).await;
        if states.len() < page.len() {
            return Err(Error::Unavailable("a shard has not answered".into()));
        }
        let select_fragments = |state| {
            let fragments = page.iter().map(|listed| listed.fragment);
            fragments.filter(|fragment| states[&fragment.stripe.id] == state).collect::<Vec<_>>()
        };
        let dead = select_fragments(StripeState::Dead);
        let dead: Vec<_> = dead.iter().map(|fragment| (slot.group, fragment.stripe.id)).collect();
        node.store.delete_stripes(&dead).await?;

        // A write that was in flight during the listing has arrived if its stripe is committed.
        let committed = select_fragments(StripeState::Committed);
        let mut missing = node.store.run_reader(|reader| reader.select_absent(committed)).await?;
        let ids = BTreeSet::from_iter(missing.iter().map(|fragment| fragment.stripe.id));
        page.retain(|listed| ids.contains(&listed.fragment.stripe.id));
        let abandoned_ids = select_abandoned(node, &page).await;
        missing.retain(|fragment| !abandoned_ids.contains(&fragment.stripe.id));
        // The second query excludes stripes that were deleted since the first one.
        let states = node.query_stripe_states(missing.iter().map(|item| item.stripe.id)).await;
        let dead_count = states.values().filter(|state| state.is_garbage()).count();
        if missing.len() > dead_count {
            tracing::warn!(?slot, stripe = %missing[0].stripe.id, "committed fragments are missing");
            return Ok(true);
        }
    }
    Ok(false)
}

/// True if a listed holder of a complete slot lacks its fragment of the stripe.
fn has_disagreement(
    listing: &GroupListing,
    group: &PlacementGroup,
    listed: &ListedFragment,
) -> bool {
    listing.sources.iter().any(|source| {
        let index = usize::from(source.slot.index);
        group.slots[index].is_complete
            && listed.fragment.stripe.find_fragment_index(index).is_some()
            && !listed.sources.contains(source)
    })
}
