//! Stores bytes as stripes whose k + m fragments are all durable (I2).

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::future::Fuse;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use metrics::counter;
use parking_lot::Mutex;
use stripefold_erasure::EncodedStripe;
use stripefold_platform::{Backoff, Instant};
use stripefold_protocol::storage::WriteFragment;
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{
    Errno, Error, ExtentData, MAX_FRAGMENT_LENGTH, NodeId, Result, Stripe, StripeId,
};
use tokio::sync::Semaphore;

use crate::buffer_pool::{BufferPool, PooledBuffer};
use crate::nodes::{Call, StorageNodes, StripeWrite};
use crate::placement::{Placement, SpaceClass, choose_other_placement, choose_placement};
use crate::standby_connections::connect_to_placement_group;

const PLACEMENT_RETRY_DELAY: Tunable = Tunable::from_millis(20);
const MAX_CONCURRENT_ATTEMPTS: usize = 4;
/// How often the loss of an attempt that has waited in the nodes' queues postpones the deadline.
const MAX_POSTPONEMENT_COUNT: usize = 8;
/// Bounds the rewrites of data whose holders or session keep failing before its commit.
const MAX_RENEWAL_COUNT: usize = 32;
/// More nodes that refuse a write point to overload, which a narrower stripe would increase.
const MAX_AVOIDED_FAILURE_COUNT: usize = 2;
/// Shorter uploads have their own window, so that they do not queue behind streams.
const MIN_THROTTLED_LENGTH: usize = 512 << 10;
/// Limits the queue in front of small requests, and the bytes to rewrite when a node fails.
const MAX_CONCURRENT_LARGE_UPLOADS: usize = 8;
/// More would time out together on a slow link, before the first shows its speed.
const INITIAL_LARGE_UPLOAD_COUNT: usize = 2;
/// The window of short uploads counts bytes. Metadata requests share the link's queue with them.
const INITIAL_SHORT_UPLOAD_BYTES: usize = 1 << 20;
const MAX_SHORT_UPLOAD_BYTES: usize = 256 << 20;

pub struct StripeWriter {
    pub nodes: Arc<StorageNodes>,
    parity_buffers: Arc<BufferPool>,
    short_uploads: UploadWindow,
    large_uploads: UploadWindow,
    /// `min_fragment_size` does not lower the k of its stripes.
    pub(crate) is_full_width: bool,
}

/// Limits the concurrent uploads to those that complete in a fraction of `request_timeout`.
struct UploadWindow {
    permits: Semaphore,
    permit_range: RangeInclusive<usize>,
    state: Mutex<WindowState>,
}

struct WindowState {
    permit_count: usize,
    last_success_time: Instant,
}

impl UploadWindow {
    fn new(permit_count: usize, permit_range: RangeInclusive<usize>) -> Self {
        let state = Mutex::new(WindowState { permit_count, last_success_time: Instant::default() });
        Self { permits: Semaphore::new(permit_count), permit_range, state }
    }
}

impl StripeWriter {
    /// `data_capacity` is the usual length of a long upload.
    pub fn new(nodes: Arc<StorageNodes>, data_capacity: usize) -> Self {
        Self {
            nodes,
            parity_buffers: BufferPool::new(data_capacity / 2, 2 * MAX_CONCURRENT_LARGE_UPLOADS),
            short_uploads: UploadWindow::new(
                INITIAL_SHORT_UPLOAD_BYTES,
                MIN_THROTTLED_LENGTH..=MAX_SHORT_UPLOAD_BYTES,
            ),
            large_uploads: UploadWindow::new(
                INITIAL_LARGE_UPLOAD_COUNT,
                1..=MAX_CONCURRENT_LARGE_UPLOADS,
            ),
            is_full_width: false,
        }
    }
}

/// Durable and uncommitted stripes that hold consecutive bytes.
pub struct StoredData<R> {
    pub stripes: Vec<Stripe>,
    pub reservations: Vec<R>,
    pub placement: Placement,
}

impl<R> StoredData<R> {
    /// The extents of the bytes `start..end`.
    pub fn slice(&self, start: usize, end: usize) -> impl Iterator<Item = ExtentData> {
        let mut stripe_end = 0;
        self.stripes.iter().filter_map(move |&stripe| {
            let stripe_start = stripe_end;
            stripe_end += stripe.length as usize;
            let (start, end) = (start.max(stripe_start), end.min(stripe_end));
            (start < end).then(|| ExtentData::Stripe {
                stripe,
                offset: (start - stripe_start) as u32,
                length: (end - start) as u32,
            })
        })
    }
}

/// The deadline of data that is stored repeatedly, until no holder has failed before its commit.
pub struct RewriteDeadline<'a> {
    nodes: &'a StorageNodes,
    time: Instant,
    renewal_count: usize,
}

impl<'a> RewriteDeadline<'a> {
    pub fn new(nodes: &'a StorageNodes) -> Self {
        Self { nodes, time: nodes.compute_deadline(), renewal_count: 0 }
    }

    pub fn get_time(&self) -> Instant {
        self.time
    }

    /// Call after the data was stored. That shows that the time so far was backpressure, not an outage.
    pub fn renew_time(&mut self) {
        if self.renewal_count < MAX_RENEWAL_COUNT {
            self.time = self.nodes.compute_deadline();
            self.renewal_count += 1;
        }
    }
}

struct Attempt {
    id: u32,
    write: Arc<StripeWrite>,
    late_nodes: Vec<NodeId>,
}

/// Writes `data` again under new stripe ids whenever a fragment write fails or is late, and returns
/// the first attempt that completes. The other attempts become orphans.
pub async fn store_stripes<R>(
    writer: &StripeWriter,
    reserve_stripe: impl Fn() -> (StripeId, R) + Copy,
    data: &Bytes,
    mut deadline: Instant,
    class: SpaceClass,
) -> Result<StoredData<R>> {
    let (window, cost) = match data.len() {
        length @ ..MIN_THROTTLED_LENGTH => (&writer.short_uploads, length),
        _ => (&writer.large_uploads, 1),
    };
    let (runtime, timeout) =
        (&writer.nodes.runtime, writer.nodes.cluster.get_settings().request_timeout);
    let queue_time = runtime.now();
    let mut permit =
        window.permits.acquire_many(cost as u32).await.expect("the semaphore is never closed");
    let (start, last_success_time) = (runtime.now(), window.state.lock().last_success_time);
    // The wait in a queue that moves is backpressure, and does not count.
    deadline = deadline + (last_success_time - queue_time);
    // In an outage each upload waits for a round of probes, which only concurrent ones share.
    if writer.nodes.has_recorded_write_failure() {
        drop(permit);
        return attempt_until_stored(writer, reserve_stripe, data, deadline, class).await;
    }
    let result = attempt_until_stored(writer, reserve_stripe, data, deadline, class).await;
    let (duration, mut state) = (runtime.now() - start, window.state.lock());
    if result.is_ok() {
        state.last_success_time = runtime.now();
    }
    // An upload in a window with room says nothing about a larger one.
    let is_window_full = window.permits.available_permits() < cost;
    // A fragment write gets half of `timeout`.
    if duration > timeout / 4 {
        let decrease = cost.min(state.permit_count - window.permit_range.start());
        state.permit_count -= decrease;
        permit.split(decrease).expect("`decrease` is at most `cost`").forget();
    } else if result.is_ok() && duration < timeout / 8 && is_window_full {
        let increase = cost.min(window.permit_range.end() - state.permit_count);
        state.permit_count += increase;
        window.permits.add_permits(increase);
    }
    result
}

async fn attempt_until_stored<R>(
    writer: &StripeWriter,
    reserve_stripe: impl Fn() -> (StripeId, R) + Copy,
    data: &Bytes,
    mut deadline: Instant,
    mut class: SpaceClass,
) -> Result<StoredData<R>> {
    let nodes = &writer.nodes;
    let length = if writer.is_full_width { usize::MAX } else { data.len() };
    let (late_sender, mut late_receiver) = mpsc::unbounded();
    let mut attempts: Vec<Attempt> = Vec::new();
    let mut results = FuturesUnordered::new();
    // A full node is excluded only from the next attempt, after which `choose_placement` decides.
    let (mut failed_nodes, mut full_nodes) = (Vec::new(), Vec::new());
    let (mut next_id, mut backoff) = (0, Backoff::FOREGROUND);
    let mut next_attempt_time = Instant::default();
    let mut last_error = Error::Timeout;
    let (timeout, mut postponement_count) = (nodes.cluster.get_settings().request_timeout, 0);
    // The wait in a queue is backpressure, so it leaves time for another attempt.
    let mut postpone_deadline = |deadline: &mut Instant, attempt: &Attempt| {
        let now = nodes.runtime.now();
        if attempt.write.has_queued.load(Relaxed)
            && now + timeout / 4 > *deadline
            && postponement_count < MAX_POSTPONEMENT_COUNT
        {
            (*deadline, postponement_count) = (now + timeout / 4, postponement_count + 1);
        }
    };
    loop {
        let now = nodes.runtime.now();
        // A running attempt ends by its own timeouts.
        if now >= deadline && attempts.is_empty() {
            // A write that was only too slow is no outage.
            if choose_placement(nodes, length, &[], &class).is_err() {
                Box::pin(nodes.record_write_failure()).await;
            }
            return Err(last_error);
        }
        let needs_attempt = |attempts: &[Attempt]| {
            now < deadline
                && attempts.len() < MAX_CONCURRENT_ATTEMPTS
                && attempts.iter().all(|attempt| !attempt.late_nodes.is_empty())
        };
        if needs_attempt(&attempts) && now >= next_attempt_time {
            let late_nodes = attempts.iter().flat_map(|attempt| &attempt.late_nodes);
            let excluded_nodes: Vec<_> =
                late_nodes.chain(&failed_nodes).copied().chain(full_nodes.drain(..)).collect();
            match choose_other_placement(nodes, length, &excluded_nodes, &class) {
                Ok(placement) => {
                    if next_id > 0 {
                        counter!("stripefold_client_stripe_rewrites_total").increment(1);
                    }
                    let (id, late_sender) = (next_id, &late_sender);
                    next_id += 1;
                    let write = Arc::new(StripeWrite { start: now, ..Default::default() });
                    attempts.push(Attempt { id, write: write.clone(), late_nodes: Vec::new() });
                    let report_late = move |node| drop(late_sender.unbounded_send((id, node)));
                    let result = write_stripes(
                        writer,
                        reserve_stripe,
                        data,
                        placement,
                        write,
                        deadline,
                        report_late,
                    );
                    results.push(result.map(move |result| (id, result)));
                }
                Err(error @ Error::Posix(Errno::NoSpace)) if excluded_nodes.is_empty() => {
                    return Err(error);
                }
                Err(error) => {
                    if attempts.is_empty()
                        && excluded_nodes.is_empty()
                        && nodes.has_write_outage().await
                    {
                        return Err(error);
                    }
                    failed_nodes.clear();
                    last_error = error;
                    next_attempt_time = now + PLACEMENT_RETRY_DELAY.get_value();
                }
            }
        }
        let (is_attempt_due, wake_time) =
            (needs_attempt(&attempts), next_attempt_time.min(deadline));
        tokio::select! {
            biased;
            Some((id, result)) = results.next() => {
                let (node, error) = match result {
                    Ok(stored) => return Ok(stored),
                    Err(failure) => failure,
                };
                tracing::debug!(%node, %error, "fragment write failed");
                for attempt in attempts.extract_if(.., |attempt| attempt.id == id) {
                    postpone_deadline(&mut deadline, &attempt);
                }
                match &error {
                    Error::Invalid(_) | Error::Unauthorized(_) | Error::Posix(Errno::ReadOnly) => return Err(error),
                    Error::StaleEpoch(group) => {
                        nodes.cluster.update_placement_group((**group).clone());
                    }
                    Error::Posix(Errno::NoSpace) => full_nodes.push(node),
                    _ => {
                        failed_nodes.retain(|other| *other != node);
                        failed_nodes.insert(0, node);
                        failed_nodes.truncate(MAX_AVOIDED_FAILURE_COUNT);
                    }
                }
                // Each `NoSpace` removes one node from the choice, so those retries need no delay.
                if error == Errno::NoSpace.into() {
                    class.record_refusal(node);
                } else {
                    next_attempt_time = nodes.runtime.now() + backoff.take_delay(&nodes.runtime);
                }
                last_error = error;
            }
            Some((id, node)) = late_receiver.next() => {
                if let Some(attempt) = attempts.iter_mut().find(|attempt| attempt.id == id) {
                    if attempt.late_nodes.is_empty() {
                        postpone_deadline(&mut deadline, attempt);
                    }
                    attempt.late_nodes.push(node);
                }
            }
            // The timer is created only if the other branches are pending.
            () = async { nodes.runtime.sleep_until(wake_time).await }, if is_attempt_due => {}
        }
    }
}

/// One attempt. It needs several stripes if k is too small for fragments of a valid length.
async fn write_stripes<R>(
    writer: &StripeWriter,
    reserve_stripe: impl Fn() -> (StripeId, R),
    data: &Bytes,
    placement: Placement,
    stripe_write: Arc<StripeWrite>,
    deadline: Instant,
    report_late: impl Fn(NodeId) + Copy,
) -> Result<StoredData<R>, (NodeId, Error)> {
    let (nodes, start) = (&writer.nodes, stripe_write.start);
    let mut pending_nodes = Vec::new();
    let max_length = usize::from(placement.get_data_count()) * MAX_FRAGMENT_LENGTH as usize;
    let (mut stripes, mut reservations, mut writes) = (Vec::new(), Vec::new(), Vec::new());
    for chunk in data.chunks(max_length) {
        let (id, reservation) = reserve_stripe();
        let stripe = placement.describe_stripe(id, chunk.len() as u32);
        let fragment_length = stripe.get_fragment_length() as usize;
        let mut parity = PooledBuffer::default();
        writer
            .parity_buffers
            .prepare(&mut parity, fragment_length * usize::from(stripe.parity_count));
        let encoded = EncodedStripe::encode_with_buffer(&stripe, data.slice_ref(chunk), parity)
            .map_err(|error| (NodeId::default(), error))?;
        let stripe = encoded.get_stripe();
        for (fragment_index, slot) in (0..).zip(stripe.iterate_slots()) {
            let node = placement.get_holder(slot);
            connect_to_placement_group(&nodes.cluster, &stripe, node);
            let group_epoch = placement.group.epoch;
            let call = Call::for_write(node, &stripe, &stripe_write, deadline);
            let latency_sample = nodes.take_latency_sample(call.class);
            let request = WriteFragment {
                node: node.id,
                stripe,
                fragment_index,
                group_epoch,
                may_use_reserve: placement.may_use_reserve,
                latency_sample,
            };
            let payload = encoded.get_payload(fragment_index);
            pending_nodes.push(node.id);
            writes.push(async move {
                let result = nodes.call(call, &request, payload, || report_late(node.id)).await;
                result.map(|_| node.id).map_err(|error| (node.id, error))
            });
        }
        stripes.push(stripe);
        reservations.push(reservation);
    }
    let (mut writes, mut straggler_timer) =
        (FuturesUnordered::from_iter(writes), pin!(Fuse::terminated()));
    while !pending_nodes.is_empty() {
        tokio::select! {
            biased;
            result = writes.try_next() => {
                let node = result?;
                let index = pending_nodes.iter().position(|other| Some(*other) == node);
                pending_nodes.swap_remove(index.expect("each write has an entry"));
            }
            // Such a node keeps answering, so neither silence nor a stall reveals it.
            () = &mut straggler_timer => for &node in &pending_nodes {
                nodes.record_straggler(node, start);
                report_late(node);
            },
        }
        let parity_count = usize::from(placement.group.code.parity_count);
        if pending_nodes.iter().collect::<BTreeSet<_>>().len() <= parity_count
            && stripe_write.common_latency.set(nodes.runtime.now() - start).is_ok()
        {
            straggler_timer.set(nodes.wait_for_stragglers(start).fuse());
        }
    }
    drop(writes);
    Ok(StoredData { stripes, reservations, placement })
}
