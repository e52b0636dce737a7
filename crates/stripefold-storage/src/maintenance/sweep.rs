//! Deletes the fragments of stripes that were never committed, or whose deletion this node missed.
//!
//! Every record behind the `confirmed` cursor is checked with its shard, until the shard calls it
//! committed or dead. That covers client writes and rebuilt fragments alike.

use std::sync::Arc;

use stripefold_disk::{LogPosition, read_record_file, write_record_file};
use stripefold_platform::{Disk, Worker};
use stripefold_protocol::Result;
use stripefold_protocol::metadata::StripeState;

use crate::node::Node;
use crate::store::IndexEntry;
use crate::witness::Witness;

const PAGE_LENGTH: usize = 16_384;
/// The sweep does not advance while this many stripes are undecided.
const MAX_UNDECIDED_COUNT: usize = 65_536;
/// Holds the value of `Witness::sum_timelines` for which the `confirmed` cursor is valid.
const TIMELINES_FILE_NAME: &str = "swept-timelines";

#[derive(Default)]
struct Sweep {
    /// The records below this position are confirmed, deleted or in `undecided`.
    next_position: LogPosition,
    /// In log order.
    undecided: Vec<IndexEntry>,
}

pub async fn sweep_orphans(node: Arc<Node>, witness: Arc<Witness>, disk: Arc<dyn Disk>) {
    node.wait_until_joined().await;
    node.wait_for_sweep_offset().await;
    let reader = disk.clone();
    let stored_sum =
        node.runtime.run_blocking(move || read_record_file(&*reader, TIMELINES_FILE_NAME));
    let mut stored_sum = stored_sum.await.ok().flatten().unwrap_or(0);
    let mut timeline_sum = stored_sum;
    let next_position = node.store.index.lock_summary().cursors.confirmed;
    let mut sweep = Sweep { next_position, undecided: Vec::new() };
    let mut worker = Worker::new(&node.runtime, "sweep orphaned fragments");
    loop {
        // After this delay most stripes are committed, and short-lived ones are already deleted.
        let mut end = node.store.index.lock_summary().cursors.applied;
        if node.wait_for_sweep().await {
            end = node.store.index.lock_summary().cursors.applied;
        }
        // A rollback discards stripes that were committed.
        if std::mem::replace(&mut timeline_sum, witness.sum_timelines()) != timeline_sum {
            sweep = Sweep::default();
            node.store.index.lock_summary().cursors.confirmed = sweep.next_position;
        }
        if stored_sum != timeline_sum {
            let (index, disk) = (node.store.index.clone(), disk.clone());
            let store_sum = node.runtime.run_on_thread("storage-sweep", async move {
                index.write_checkpoint().await?;
                write_record_file(&*disk, TIMELINES_FILE_NAME, &timeline_sum).await
            });
            if worker.record_result(store_sum.await).is_some() {
                stored_sum = timeline_sum;
            }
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
