//! Deletes the fragments of stripes that were never committed, or whose deletion this node missed.
//!
//! Every record behind the `confirmed` cursor is checked with its shard, until the shard calls it
//! committed or dead. That covers client writes and rebuilt fragments alike.

use std::sync::Arc;

use stripefold_disk::LogPosition;
use stripefold_platform::Worker;
use stripefold_protocol::Result;
use stripefold_protocol::metadata::StripeState;

use crate::node::Node;
use crate::store::IndexEntry;

const PAGE_LENGTH: usize = 16_384;
/// The sweep does not advance while this many stripes are undecided.
const MAX_UNDECIDED_COUNT: usize = 65_536;

struct Sweep {
    /// The records below this position are confirmed, deleted or in `undecided`.
    next_position: LogPosition,
    /// In log order.
    undecided: Vec<IndexEntry>,
}

pub async fn sweep_orphans(node: Arc<Node>) {
    node.wait_until_joined().await;
    let next_position = node.store.index.lock_summary().cursors.confirmed;
    let mut sweep = Sweep { next_position, undecided: Vec::new() };
    let mut worker = Worker::new(&node.runtime, "sweep orphaned fragments");
    loop {
        // After this delay most stripes are committed, and short-lived ones are already deleted.
        let mut end = node.store.index.lock_summary().cursors.applied;
        if node.wait_for_sweep().await {
            end = node.store.index.lock_summary().cursors.applied;
        }
        worker.record_result(sweep.advance(&node, end).await);
        let first_undecided = sweep.undecided.first().map(|entry| entry.position);
        let confirmed = first_undecided.unwrap_or(sweep.next_position);
        node.store.index.lock_summary().cursors.confirmed = confirmed;
    }
}

impl Sweep {
    async fn advance(&mut self, node: &Node, end: LogPosition) -> Result<()> {
        self.undecided = delete_dead_stripes(node, &self.undecided).await?;
        while self.next_position < end && self.undecided.len() < MAX_UNDECIDED_COUNT {
            let range = self.next_position..end;
            let entries = node
                .store
                .run_reader(|reader| reader.index.list_positions(range, PAGE_LENGTH, u64::MAX))
                .await?;
            self.undecided.extend(delete_dead_stripes(node, &entries).await?);
            self.next_position = entries.last().map_or(end, IndexEntry::get_next_position);
        }
        Ok(())
    }
}

/// Deletes the stripes that their shards call dead (I5). Returns the entries that are undecided.
pub async fn delete_dead_stripes(node: &Node, entries: &[IndexEntry]) -> Result<Vec<IndexEntry>> {
    let stripes: Vec<_> = entries.iter().map(|entry| entry.fragment.stripe.id).collect();
    let states = node.query_stripe_states(stripes).await;
    let (mut dead, mut undecided) = (Vec::new(), Vec::new());
    for entry in entries {
        let stripe = entry.fragment.stripe;
        match states.get(&stripe.id) {
            Some(StripeState::Committed) => {}
            Some(StripeState::Dead) => dead.push((stripe.group, stripe.id)),
            Some(StripeState::Pending | StripeState::Unreferenced) | None => undecided.push(*entry),
        }
    }
    node.store.delete_stripes(&dead).await?;
    metrics::counter!("stripefold_storage_swept_fragments_total").increment(dead.len() as u64);
    Ok(undecided)
}
