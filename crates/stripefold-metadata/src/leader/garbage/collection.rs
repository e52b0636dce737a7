//! Purges unlinked inodes and deletes unreferenced stripes from the storage nodes (I5).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use serde::de::DeserializeOwned;
use stripefold_platform::Instant;
use stripefold_protocol::metadata::{StripeState, Versioned};
use stripefold_protocol::storage::DeleteStripes;
use stripefold_protocol::timing::{MIN_UNLINKED_AGE, Tunable};
use stripefold_protocol::{
    Address, ClusterMap, Error, InodeId, NodeId, Result, Slot, Stripe, StripeId,
};
use stripefold_rpc::ClusterClient;
use stripefold_shard::{Command, GarbageItem, GarbageQueue, Prefetch};

use crate::leader::Leader;
use crate::leader::index_clock::IndexClock;
use crate::requests::RelayDeletion;
use crate::stripe_states::{ReadImageStates, confirm_unused};

const IDLE_INTERVAL: Tunable = Tunable::from_millis(250);
/// Each request can make a mount pin all its open files.
const PIN_REQUESTS_PER_RETENTION: u32 = 4;
const DELETE_TIMEOUT: Tunable = Tunable::from_secs(5);
const SUSPICION_POLL_INTERVAL: Tunable = Tunable::from_millis(200);
/// Small, because client requests wait while one batch is applied.
const ENTRY_ITEM_COUNT: usize = 256;
/// Large, because a batch costs one request and one sync on each storage node that it touches.
const BATCH_LENGTH: usize = 8192;

/// A position in a queue. Scanning from it skips the tombstones of the items before it.
pub struct Cursor {
    pub queue: GarbageQueue,
    pub index: u64,
}

struct Collector {
    leader: Arc<Leader>,
    retention_clock: IndexClock,
    unlink_clock: IndexClock,
    unlinked_inodes: Cursor,
    /// The first unlinked inode that no fulfilled pin request covers.
    unconfirmed_inodes: Cursor,
    next_pin_request_time: Instant,
    hidden_extents: Cursor,
    retained_stripes: Cursor,
    deletable_stripes: Cursor,
    sparse_packs: Cursor,
    unused_images: Cursor,
    released_holds: Cursor,
}

impl Leader {
    pub async fn collect_garbage(self: Arc<Self>) {
        let mut collector = Collector {
            leader: self.clone(),
            retention_clock: IndexClock::new(self.get_garbage_retention()),
            unlink_clock: IndexClock::new(MIN_UNLINKED_AGE),
            unlinked_inodes: Cursor { queue: GarbageQueue::UnlinkedInodes, index: 0 },
            unconfirmed_inodes: Cursor { queue: GarbageQueue::UnlinkedInodes, index: 0 },
            next_pin_request_time: Instant::default(),
            hidden_extents: Cursor { queue: GarbageQueue::HiddenExtents, index: 0 },
            retained_stripes: Cursor { queue: GarbageQueue::RetainedStripes, index: 0 },
            deletable_stripes: Cursor { queue: GarbageQueue::DeletableStripes, index: 0 },
            sparse_packs: Cursor { queue: GarbageQueue::SparsePacks, index: 0 },
            unused_images: Cursor { queue: GarbageQueue::UnusedImages, index: 0 },
            released_holds: Cursor { queue: GarbageQueue::ReleasedHolds, index: 0 },
        };
        let mut worker = self.create_worker("collect the garbage of shard");
        loop {
            collector.retention_clock.set_age(self.get_garbage_retention());
            if worker.record_result(collector.run_round().await) != Some(true) {
                let request = self.garbage.early_collection.requested.notified();
                drop(self.runtime.run_with_timeout(IDLE_INTERVAL.get_value(), request).await);
            }
        }
    }

    pub async fn read_queue<T>(
        self: &Arc<Self>,
        cursor: &mut Cursor,
        last_index: u64,
    ) -> Result<Vec<GarbageItem<T>>>
    where
        T: DeserializeOwned + Send + 'static,
    {
        let (leader, queue, start_index) = (self.clone(), cursor.queue, cursor.index);
        if start_index > last_index {
            return Ok(Vec::new());
        }
        let list_items = move || {
            leader.read(|reader| {
                reader.list_garbage(queue, start_index, last_index + 1, BATCH_LENGTH)
            })
        };
        let items = self.stop_on_disk_error(self.runtime.run_blocking(list_items).await)?;
        cursor.index = items.first().map_or(last_index + 1, |item| item.index);
        Ok(items)
    }

    /// The items must have been in their queues at `index`.
    async fn select_confirmed_garbage(
        &self,
        items: &[GarbageItem<Stripe>],
        index: u64,
    ) -> Result<BTreeMap<StripeId, Stripe>> {
        let ids: Vec<_> = items.iter().map(|item| item.value.id).collect();
        let states = Versioned { index, value: vec![StripeState::Unreferenced; ids.len()] };
        let states = self.confirm_stripe_states(&ids, states).await?;
        let confirmed = items.iter().zip(states).filter(|(_, state)| state.is_garbage());
        Ok(confirmed.map(|(item, _)| (item.value.id, item.value)).collect())
    }

    /// Returns the nodes that have confirmed the deletion of their fragments.
    async fn delete_fragments(
        &self,
        map: &ClusterMap,
        stripes: impl Iterator<Item = &Stripe>,
    ) -> BTreeSet<NodeId> {
        let mut batches = BTreeMap::<NodeId, Vec<_>>::new();
        for stripe in stripes {
            for slot in iterate_slots(map, stripe) {
                for node in [slot.holder].iter().chain(&slot.previous_holders) {
                    batches.entry(*node).or_default().push((stripe.group, stripe.id));
                }
            }
        }
        let deletions = batches.into_iter().map(|(id, stripes)| async move {
            let node = map.nodes.get(&id).filter(|node| node.is_up)?;
            let request = RelayDeletion { node: id, deletion: DeleteStripes { stripes } };
            self.deliver_deletion(map, &node.address, &request).await.then_some(id)
        });
        join_all(deletions).await.into_iter().flatten().collect()
    }

    /// Returns true if the storage node at `address` has confirmed `request`. A broken link to it
    /// ends no leadership, so the followers relay the request in that case.
    async fn deliver_deletion(
        &self,
        map: &ClusterMap,
        address: &Address,
        request: &RelayDeletion,
    ) -> bool {
        let rpc = self.cluster.get_rpc();
        let relay_after_suspicion = async {
            self.runtime.sleep(SUSPICION_POLL_INTERVAL.get_value()).await;
            while !rpc.is_suspected(address) {
                self.runtime.sleep(SUSPICION_POLL_INTERVAL.get_value()).await;
            }
            self.relay_deletion(map, request).await
        };
        tokio::select! {
            biased;
            result = send_deletion(&self.cluster, request) => match result {
                Err(Error::Unreachable(_))  => self.relay_deletion(map, request).await,
                result => result.is_ok(),
            },
            true = relay_after_suspicion => true,
        }
    }

    async fn relay_deletion(&self, map: &ClusterMap, request: &RelayDeletion) -> bool {
        let (leader, calls) = (self.leadership.borrow().leader, FuturesUnordered::new());
        for id in map.get_replicas(self.shard.into()).iter() {
            if Some(*id) != leader && map.nodes.get(id).is_some_and(|node| node.is_up) {
                calls.push(self.cluster.call_node(*id, request, DELETE_TIMEOUT.get_value()));
            }
        }
        calls.any(|result| ready(result.is_ok())).await
    }
}

pub async fn send_deletion(cluster: &ClusterClient, request: &RelayDeletion) -> Result<()> {
    let (map, id) = (cluster.get_map(), request.node);
    let node = map.nodes.get(&id).ok_or_else(|| {
        Error::Unreachable(format!("storage node {id} is not in the cluster map"))
    })?;
    cluster.get_rpc().call(&node.address, &request.deletion, DELETE_TIMEOUT.get_value()).await
}

impl Collector {
    /// Returns false if there was nothing to do.
    async fn run_round(&mut self) -> Result<bool> {
        let leader = self.leader.clone();
        let collection = &leader.garbage.early_collection;
        let request = collection.find_request();
        let (applied_index, has_garbage) = leader
            .read(|reader| (reader.index, reader.has_garbage() && !reader.state.needs_repair()));
        // The creator of an unlinked file cannot pin it before the reply to its create.
        let replied_index = leader.find_delayed_reply_index().unwrap_or(applied_index);
        let old_index = self.retention_clock.advance(leader.runtime.now(), replied_index);
        let settled_index = self.unlink_clock.advance(leader.runtime.now(), applied_index);
        let pinned_index = leader.update_pinned_index();
        if has_garbage {
            self.request_pins_in_advance(pinned_index, settled_index).await?;
        }
        // A reader that misses an overwritten stripe fetches the extents again.
        let stripe_index = old_index.max(request.unwrap_or(0));
        let inode_index = stripe_index.min(pinned_index);
        if has_garbage
            && self.collect_images(settled_index, applied_index).await?
                | self.collect_batch(inode_index, stripe_index, applied_index).await?
        {
            return Ok(true);
        }
        if let Some(index) = request {
            match leader.read_queue::<InodeId>(&mut self.unlinked_inodes, index).await?.first() {
                None if leader.is_compacting(&mut self.sparse_packs, applied_index).await? => {}
                None => collection.complete_request(index),
                Some(item) if item.index <= settled_index => {
                    leader.request_pins(settled_index, true)
                }
                Some(_) => {}
            }
        }
        Ok(false)
    }

    /// The sessions then confirm the unlinks during their retention, at no cost.
    async fn request_pins_in_advance(&mut self, pinned_index: u64, index: u64) -> Result<()> {
        let (leader, cursor) = (&self.leader, &mut self.unconfirmed_inodes);
        cursor.index = cursor.index.max(pinned_index + 1);
        if leader.runtime.now() >= self.next_pin_request_time
            && !leader.read_queue::<InodeId>(cursor, index).await?.is_empty()
        {
            leader.request_pins(index, false);
            self.next_pin_request_time =
                leader.runtime.now() + leader.get_garbage_retention() / PIN_REQUESTS_PER_RETENTION;
        }
        Ok(())
    }

    /// The age of `unused_index` spaces the retries of what the followers have denied.
    async fn collect_images(&mut self, unused_index: u64, applied_index: u64) -> Result<bool> {
        let leader = &self.leader;
        let unused = leader.read_queue(&mut self.unused_images, unused_index).await?;
        for chunk in unused.chunks(ENTRY_ITEM_COUNT) {
            let resources = chunk.iter().map(|item| item.value).collect();
            let request =
                ReadImageStates { shard: leader.shard, min_index: applied_index, resources };
            let confirmations = confirm_unused(&leader.cluster, &leader.group, &request).await?;
            let items = chunk.iter().copied().zip(confirmations).collect();
            leader.propose(Command::ReleaseImages(items)).await?;
        }
        let released = leader.read_queue(&mut self.released_holds, applied_index).await?;
        for chunk in released.chunks(ENTRY_ITEM_COUNT) {
            leader.propose(Command::PurgeHolds(chunk.to_vec())).await?;
        }
        Ok(!unused.is_empty() || !released.is_empty())
    }

    /// Returns false if the queues have no item up to the indexes.
    async fn collect_batch(
        &mut self,
        inode_index: u64,
        stripe_index: u64,
        applied_index: u64,
    ) -> Result<bool> {
        let leader = &self.leader;
        let inodes = leader.read_queue(&mut self.unlinked_inodes, inode_index).await?;
        let mut stripes = leader.read_queue(&mut self.deletable_stripes, applied_index).await?;
        stripes.extend(leader.read_queue(&mut self.retained_stripes, stripe_index).await?);
        let extents = leader.read_queue(&mut self.hidden_extents, applied_index).await?;
        let has_work = !inodes.is_empty() || !extents.is_empty() || !stripes.is_empty();
        for chunk in inodes.chunks(ENTRY_ITEM_COUNT) {
            leader.prefetch(|| Prefetch::list_for_purge(chunk)).await;
            leader.propose(Command::PurgeInodes(chunk.to_vec())).await?;
        }
        for chunk in extents.chunks(ENTRY_ITEM_COUNT) {
            let output = leader.propose(Command::PurgeExtents(chunk.to_vec())).await?;
            // The stripes of these extents belong to the garbage that a request waits for.
            leader.garbage.extend_urgent_request(output.index);
        }
        if !stripes.is_empty() {
            let map = leader.cluster.get_map();
            let garbage = leader.select_confirmed_garbage(&stripes, applied_index).await?;
            let confirmed_nodes = leader.delete_fragments(&map, garbage.values()).await;
            // A previous holder drops the whole slot once it is complete, so it need not confirm.
            let is_deleted = |stripe: &Stripe| {
                garbage.contains_key(&stripe.id)
                    && iterate_slots(&map, stripe)
                        .all(|slot| confirmed_nodes.contains(&slot.holder))
            };
            for chunk in stripes.chunks(ENTRY_ITEM_COUNT) {
                let items = chunk.iter().map(|item| (*item, is_deleted(&item.value))).collect();
                leader.propose(Command::FinishDeletions(items)).await?;
            }
        }
        Ok(has_work)
    }
}

fn iterate_slots<'a>(
    map: &'a ClusterMap,
    stripe: &Stripe,
) -> impl Iterator<Item = &'a Slot> + use<'a> {
    let group = map.get_placement_group(stripe.group);
    stripe.iterate_slots().filter_map(move |index| group?.slots.get(index))
}
