//! Stores data when the storage nodes are nearly full: in their reserve if a call has acknowledged
//! it, and otherwise before that call returns.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future};
use stripefold_platform::{Backoff, Instant};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, Result};
use stripefold_stripes::{SpaceClass, choose_placement};

use super::Context;
use super::file::{File, FileState};
use super::stored_data::{StoredData, store_data};
use crate::reclamation::compute_reclamation_deadline;
use crate::sessions::Session;
use crate::space::{list_sample_nodes, query_nodes};

/// The groups whose nodes a waiting write asks to reclaim space. Garbage is deleted on all nodes.
const RECLAIMING_GROUP_COUNT: usize = 4;
/// How long a write that fits into a narrow stripe waits for the room for a wide one.
const MAX_WIDTH_WAIT: Tunable = Tunable::from_secs(5);
const NARROW_STRIPE_PERIOD: Tunable = Tunable::from_secs(30);

impl Context {
    /// Like `store_data`, but waits while garbage collection can still make room.
    pub(super) async fn store_in_any_space(
        &self,
        session: &Arc<Session>,
        data: &Bytes,
        mut deadline: Instant,
        may_use_reserve: bool,
    ) -> Result<StoredData> {
        let is_refused = |result: &Result<_>| matches!(result, Err(Error::Posix(Errno::NoSpace)));
        let mut reclamation_deadline = None;
        loop {
            let mut result =
                store_data(self, session, data, deadline, SpaceClass::Unreserved).await;
            if !is_refused(&result) {
                return result;
            }
            self.space.record_full_storage();
            if may_use_reserve {
                metrics::counter!("stripefold_client_reserve_writes_total").increment(1);
                let class = SpaceClass::Reserved { full_nodes: Vec::new() };
                result = store_data(self, session, data, self.compute_deadline(), class).await;
            }
            let reclamation_deadline = *reclamation_deadline
                .get_or_insert_with(|| compute_reclamation_deadline(&self.nodes.cluster));
            if !is_refused(&result)
                || !self.wait_for_space(data.len(), reclamation_deadline).await?
            {
                return result;
            }
            deadline = self.compute_deadline();
        }
    }

    /// Returns false once no garbage is left and `length` bytes still do not fit.
    async fn wait_for_space(&self, length: usize, deadline: Instant) -> Result<bool> {
        let cluster = &self.nodes.cluster;
        // With k = 1 a node stores all bytes, and their checksums.
        let required_bytes = (length + length / 64 + 1024) as u64;
        let (start, mut backoff) = (self.runtime.now(), Backoff::FOREGROUND);
        let (mut reply_deadline, mut silent_ids) = (self.compute_deadline(), BTreeSet::new());
        while self.runtime.now() < deadline {
            // The nodes can sweep the fragments of refused stripes only once those are fenced.
            self.metadata.mutations.advance_watermarks(self.runtime.now());
            let (mut nodes, parity_count) =
                list_sample_nodes(cluster, &cluster.get_map(), RECLAIMING_GROUP_COUNT);
            // Each round would wait for such a node.
            let node_count = nodes.len();
            nodes.retain(|node| !silent_ids.contains(&node.id));
            let has_skipped_nodes = nodes.len() < node_count;
            silent_ids.extend(nodes.iter().filter(|node| node.is_up).map(|node| node.id));
            let mut replies = std::pin::pin!(query_nodes(cluster, nodes, required_bytes));
            let (mut has_garbage, mut marks) = (false, Vec::new());
            while let Some((node, space)) = replies.next().await {
                silent_ids.remove(&node.id);
                marks.push((node.id, space.available_bytes < required_bytes));
                // Other mounts can have taken the space that was reclaimed.
                has_garbage |= space.is_reclaiming || space.reclaimed_bytes >= required_bytes;
            }
            // An earlier mark could end during the wait for a silent node.
            marks.iter().for_each(|(id, is_full)| self.nodes.set_full(*id, *is_full));
            let reply_count = marks.len();
            // The write itself waits for nodes that are unavailable, but reclaims no space meanwhile.
            let can_place =
                || match choose_placement(&self.nodes, length, &[], &SpaceClass::Unreserved) {
                    Ok(_) => true,
                    Err(Error::Posix(Errno::NoSpace)) => false,
                    Err(_) => !(has_garbage && has_skipped_nodes),
                };
            // Too few nodes for any stripe tell nothing about the space.
            if reply_count <= parity_count {
                if self.runtime.now() >= reply_deadline.min(deadline) {
                    return Err(Error::Unavailable(format!(
                        "only {reply_count} storage nodes report their space"
                    )));
                }
                silent_ids.clear();
                backoff.wait(&self.runtime).await;
                continue;
            }
            reply_deadline = self.compute_deadline();
            if !can_place()
                && (!has_garbage || self.runtime.now() >= start + MAX_WIDTH_WAIT.get_value())
            {
                *self.nodes.narrow_stripes_end.lock() =
                    self.runtime.now() + NARROW_STRIPE_PERIOD.get_value();
            }
            if can_place() {
                return Ok(true);
            }
            if !has_garbage {
                break;
            }
        }
        Ok(false)
    }
}

impl File {
    /// Stores the bytes of a write that the mount's window does not cover.
    pub(super) async fn store_before_acknowledging(&self, data: &[u8]) -> Result<StoredData> {
        // A mount polls each write once and repeats it if it has to wait, which would send the bytes twice.
        let mut has_yielded = false;
        future::poll_fn(|context| match std::mem::replace(&mut has_yielded, true) {
            true => Poll::Ready(()),
            false => {
                context.waker().wake_by_ref();
                Poll::Pending
            }
        })
        .await;
        metrics::counter!("stripefold_client_unbuffered_writes_total").increment(1);
        let deadline = self.context.compute_deadline();
        let (session, data) = (self.get_session().await?, Bytes::copy_from_slice(data));
        self.context.store_in_any_space(&session, &data, deadline, false).await
    }

    /// Closes the open batch, whose bytes are those of `stored`.
    pub(super) fn seal_stored_batch(&self, state: &mut FileState, stored: StoredData) {
        let batch = state.batches.back_mut().expect("an open batch exists");
        let (upload, handle) = future::ready(Ok(stored)).remote_handle();
        upload.now_or_never();
        batch.seal();
        batch.upload = Some(handle);
        self.batch_ready.notify_one();
    }
}
