//! Stripes that are lost with removed nodes. A backup or an image keeps them committed after their
//! files were deleted, so their shards record that no slot has to wait for them.

use std::collections::BTreeSet;
use std::time::Duration;

use stripefold_protocol::metadata::{
    AbandonmentScope, FindAbandonedStripes, MAX_PAGE_LENGTH, StripeState,
};
use stripefold_protocol::{Result, StripeId};

use super::listing::ListedFragment;
use crate::node::Node;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Abandons the stripes of `unrestored` that only removed nodes could complete.
pub async fn abandon_lost_stripes(node: &Node, unrestored: &[ListedFragment]) -> Result<()> {
    let lost = (unrestored.iter()).filter(|listed| {
        listed.is_partial && listed.abandonment_scope == AbandonmentScope::Committed
    });
    let mut fragments = Vec::from_iter(lost.map(|listed| listed.fragment));
    if fragments.is_empty() {
        return Ok(());
    }
    // A write that was in flight during the listing has arrived if its stripe is committed.
    let states = node.query_stripe_states(fragments.iter().map(|item| item.stripe.id)).await;
    fragments.retain(|item| states.get(&item.stripe.id) == Some(&StripeState::Committed));
    let absent = node.store.run_reader(|reader| reader.select_absent(fragments)).await?;
    let ids = absent.iter().map(|fragment| fragment.stripe.id).collect();
    let stripe_count = call_shards(node, &ids, AbandonmentScope::Committed).await.len();
    tracing::warn!(
        stripe_count,
        "the stripes are lost with removed nodes; `fsck` names their files"
    );
    Ok(())
}

/// Leaves out the stripes of a shard that does not answer, and those whose fragments have returned.
/// A listing by all sources also completes the checks that silent nodes prevented during a restore.
pub async fn select_abandoned(node: &Node, listing: &[ListedFragment]) -> BTreeSet<StripeId> {
    let partial = listing.iter().filter(|listed| listed.is_partial);
    let scope =
        match listing.iter().all(|listed| listed.abandonment_scope != AbandonmentScope::None) {
            true => AbandonmentScope::Unverified,
            false => AbandonmentScope::None,
        };
    call_shards(node, &partial.map(|listed| listed.fragment.stripe.id).collect(), scope).await
}

async fn call_shards(
    node: &Node,
    ids: &BTreeSet<StripeId>,
    scope: AbandonmentScope,
) -> BTreeSet<StripeId> {
    let mut abandoned_ids = BTreeSet::new();

    let ids = Vec::from_iter(ids.iter().copied());
    let shards = ids.chunk_by(|left, right| left.shard == right.shard);
    for stripes in Vec::from_iter(shards.flat_map(|stripes| stripes.chunks(MAX_PAGE_LENGTH))) {
        let (shard, deadline) = (stripes[0].shard, node.runtime.now() + REQUEST_TIMEOUT);
        let request = FindAbandonedStripes { shard, stripes: stripes.to_vec(), scope };
        abandoned_ids
            .extend(node.cluster.call_leader(shard, &request, deadline).await.unwrap_or_default());
    }
    abandoned_ids
}
