//! Compares complete slots with their group peers. This finds fragments that were lost, as in a
//! rollback too short for the controller to notice (I8), and deletions that were missed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use stripefold_platform::Backoff;
use stripefold_protocol::metadata::StripeState;
use stripefold_protocol::{
    Error, PlacementGroup, Result, Role, SessionId, ShardId, Slot, StripeId, define_request,
};

use super::abandonment::select_abandoned;
use super::listing::{GroupListing, ListedFragment};
use super::source::{ListFragments, Source, call_node, list_sources, read_fenced_slot};
use crate::node::Node;
use crate::store::{ShardDigests, SlotId};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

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
pub async fn compare_inventories(node: &Node, should_list_all: bool) {
    let slots = node.list_held_slots(&node.cluster.get_map(), true);
    let slots = slots.into_iter().map(|(slot, _)| slot).collect();
    let compare = |slot, group: Arc<PlacementGroup>| async move {
        if should_list_all {
            return compare_slot(node, slot, group).await;
        }
        let (ranges, has_missed_holder) = find_differing_ranges(node, slot, &group).await;
        compare_ranges(node, slot, group, &ranges, has_missed_holder).await
    };
    check_until_done(node, slots, compare).await;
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
    let mut backoff = Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
    loop {
        let (map, mut failed_slots) = (node.cluster.get_map(), BTreeSet::new());
        for (slot, group) in node.list_held_slots(&map, true) {
            if !slots.contains(&slot) {
                continue;
            }
            // A repeated listing can find nothing new while a holder is down.
            let is_up = |slot: &Slot| map.nodes.get(&slot.holder).is_some_and(|node| node.is_up);
            let result = match !backoff.has_failed() || group.slots.iter().all(is_up) {
                true => check(slot, group).await,
                false => Err(create_missed_holder_error()),
            };
            if let Err(error) = result {
                tracing::debug!(?slot, %error, "cannot check the slot yet");
                failed_slots.insert(slot);
            }
        }
        if failed_slots.is_empty() {
            return;
        }
        slots = failed_slots;
        backoff.wait(&node.runtime).await;
    }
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
