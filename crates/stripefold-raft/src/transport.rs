//! Exchanges messages and heartbeats with the other nodes, batched over all groups.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use stripefold_platform::{Instant, Task};
use stripefold_protocol::acknowledgement::Acknowledgement;
use stripefold_protocol::confirmation::GetFollowedTerm;
use stripefold_protocol::{Address, Error, NodeId, RaftGroupId, Request, Result};
use stripefold_rpc::{Router, RpcClient};
use tokio::sync::Notify;

use crate::group::GroupCore;
use crate::log_writer::BatchNumber;
use crate::message::{Body, Envelope, Header, Heartbeat, HeartbeatAnswer, HeartbeatBatch, Message};
use crate::node::{Node, Timing};
use crate::replica::{Answers, HeartbeatOutcome};
use crate::round_trips::RoundTrips;
use crate::witness::Rollback;
use crate::{comparison, snapshot};

/// One request waits for the peer's sync while the next travels. More only cost CPU time.
const MIN_REQUESTS_IN_FLIGHT: usize = 2;
/// A long link gets one more request for each such time, so that no entry waits for a round trip.
const ROUND_TRIP_PER_REQUEST: Duration = Duration::from_micros(500);
/// With this many to all peers, a node is limited by throughput and sends fewer, longer requests.
const MAX_NODE_REQUESTS_IN_FLIGHT: usize = 16;
/// A request ends with the message that exceeds this length.
const TARGET_REQUEST_LENGTH: usize = 2 << 20;
const MAX_OUTBOX_LENGTH: usize = 64 << 20;
/// For requests that wait for the peer's disk.
pub(crate) const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_LONG_APPEND_LENGTH: usize = 16 << 10;
/// Long appends extend that timeout by their duration at this rate, in bytes per second and peer.
const MIN_APPEND_RATE: f64 = 32e3;

/// Each has its own outbox and connection, so that no heartbeat or vote waits behind an append.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Channel {
    Control,
    Bulk,
}

impl Channel {
    fn get_rpc(self, node: &Node) -> &RpcClient {
        match self {
            Self::Control => &node.rpc,
            Self::Bulk => &node.bulk_rpc,
        }
    }
}

#[derive(Default)]
struct Outbox {
    messages: VecDeque<(Message, BatchNumber)>,
    length: usize,
    /// Groups with new entries for the peer.
    groups: Vec<Arc<GroupCore>>,
}

pub(crate) struct Peer {
    pub id: NodeId,
    pub address: Address,
    /// By [`Channel`], each with the wake-up of its sender.
    outboxes: [(Mutex<Outbox>, Notify); 2],
    /// The bytes of each group's long appends that are queued or unanswered.
    long_append_lengths: Mutex<BTreeMap<RaftGroupId, usize>>,
    /// Since when an append has always been unanswered.
    append_wait_start: Mutex<Option<Instant>>,
    /// Groups whose reads wait for a heartbeat.
    reading_groups: Mutex<BTreeSet<RaftGroupId>>,
    heartbeat_wakeup: Notify,
    pub round_trips: Mutex<RoundTrips>,
    /// The congestion in the peer's last header.
    pub announced_delay: Mutex<Duration>,
}

impl Peer {
    /// The peer is served until the returned tasks are dropped.
    pub fn start(node: &Arc<Node>, id: NodeId, address: Address) -> (Arc<Self>, Vec<Task>) {
        let peer = Arc::new(Self {
            id,
            address,
            outboxes: Default::default(),
            long_append_lengths: Mutex::default(),
            append_wait_start: Mutex::default(),
            reading_groups: Mutex::default(),
            heartbeat_wakeup: Notify::new(),
            round_trips: Mutex::default(),
            announced_delay: Mutex::default(),
        });
        let Node { runtime, lifecycle, .. } = &**node;
        let spawn_sender = |channel| {
            let sender = peer.clone().send_messages(node.clone(), channel);
            runtime.spawn_scoped(lifecycle.supervise(sender))
        };
        let tasks = vec![
            runtime.spawn_scoped(
                lifecycle.supervise(peer.clone().query_witness_until_answered(node.clone())),
            ),
            spawn_sender(Channel::Control),
            spawn_sender(Channel::Bulk),
            runtime.spawn_scoped(lifecycle.supervise(peer.clone().send_heartbeats(node.clone()))),
        ];
        (peer, tasks)
    }

    /// Drops the message if the outbox is full.
    pub fn queue_message(&self, message: Message, required_batch: BatchNumber) {
        let is_append = matches!(message.body, Body::Append { .. });
        let channel = if is_append { Channel::Bulk } else { Channel::Control };
        let (outbox, wakeup) = &self.outboxes[channel as usize];
        let (mut outbox, length) = (outbox.lock(), message.estimate_length());
        if outbox.length < MAX_OUTBOX_LENGTH {
            if length >= MIN_LONG_APPEND_LENGTH {
                *self.long_append_lengths.lock().entry(message.group).or_default() += length;
            }
            outbox.length += length;
            outbox.messages.push_back((message, required_batch));
        }
        drop(outbox);
        wakeup.notify_one();
    }

    pub fn queue_group(&self, group: &Arc<GroupCore>) {
        let (outbox, wakeup) = &self.outboxes[Channel::Bulk as usize];
        outbox.lock().groups.push(group.clone());
        wakeup.notify_one();
    }

    pub fn has_long_append(&self, group: RaftGroupId) -> bool {
        self.long_append_lengths.lock().get(&group).is_some_and(|length| *length > 0)
    }

    /// True if appends wait, and their connection shows no progress and answers no ping.
    fn is_bulk_channel_stalled(&self, node: &Node) -> bool {
        let (now, timeout) = (node.runtime.now(), get_heartbeat_timeout(node));
        let wait_start = *self.append_wait_start.lock();
        wait_start.is_some_and(|start| {
            now - start >= timeout / 2
                && node.bulk_rpc.is_suspected(&self.address)
                && now - start >= timeout
                && !node.bulk_rpc.has_received_since(&self.address, Instant(now.0 - timeout))
        })
    }

    pub fn request_heartbeat(&self, group: RaftGroupId) {
        self.reading_groups.lock().insert(group);
        self.heartbeat_wakeup.notify_one();
    }

    /// Sends `body` and checks the log counters of both sides.
    pub async fn exchange<T, U>(&self, node: &Node, body: T, timeout: Duration) -> Result<U>
    where
        Envelope<T>: Request<Response = Envelope<U>>,
    {
        self.exchange_on_channel(node, Channel::Bulk, body, timeout).await
    }

    async fn exchange_on_channel<T, U>(
        &self,
        node: &Node,
        channel: Channel,
        body: T,
        timeout: Duration,
    ) -> Result<U>
    where
        Envelope<T>: Request<Response = Envelope<U>>,
    {
        // A node whose appends do not arrive, as with a wrong MTU, must not stay or become the leader.
        if channel == Channel::Control && self.is_bulk_channel_stalled(node) {
            return Err(Error::Timeout);
        }
        let request = Envelope { header: create_header(node, self.id), body: Some(body) };
        let response = channel.get_rpc(node).call(&self.address, &request, timeout).await?;
        if response.header.sender != self.id {
            return Err(Error::WrongNode);
        }
        check_header(node, &response.header)?;
        if channel == Channel::Control {
            node.bulk_rpc.open_connection(&self.address);
        }
        response.body.ok_or(Error::Busy)
    }

    /// Exchanges the log counters and nothing else.
    pub async fn query_witness(&self, node: &Node) -> Result<()> {
        let (body, timeout) = (Vec::<Heartbeat>::new(), node.timing.election_timeout);
        self.exchange_on_channel(node, Channel::Control, body, timeout).await.map(drop)
    }

    /// Two followers exchange no other messages, but one can be the other's only witness.
    async fn query_witness_until_answered(self: Arc<Self>, node: Arc<Node>) -> Result<()> {
        while self.query_witness(&node).await.is_err() {
            node.runtime.sleep(node.timing.election_timeout * 2).await;
        }
        Ok(())
    }

    async fn send_messages(self: Arc<Self>, node: Arc<Node>, channel: Channel) -> Result<()> {
        let mut requests = FuturesUnordered::new();
        loop {
            if channel == Channel::Bulk {
                let mut start = self.append_wait_start.lock();
                *start =
                    (!requests.is_empty()).then(|| start.unwrap_or_else(|| node.runtime.now()));
            }
            let may_send = requests.len() < MIN_REQUESTS_IN_FLIGHT
                || Arc::strong_count(&node.request_token) <= MAX_NODE_REQUESTS_IN_FLIGHT
                    && requests.len() < self.get_request_limit(&node);
            tokio::select! {
                biased;
                Some(()) = requests.next() => {}
                () = self.outboxes[channel as usize].1.notified(), if may_send => {
                    let (messages, required_batch) = self.take_messages(&node, channel);
                    if !messages.is_empty() {
                        requests.push(self.deliver_messages(&node, channel, messages, required_batch));
                    }
                }
            }
        }
    }

    fn get_request_limit(&self, node: &Node) -> usize {
        let round_trip = node.rpc.get_min_round_trip(&self.address).unwrap_or_default();
        let added_count = round_trip.div_duration_f64(ROUND_TRIP_PER_REQUEST) as usize;
        MIN_REQUESTS_IN_FLIGHT + added_count
    }

    fn take_messages(&self, node: &Arc<Node>, channel: Channel) -> (Vec<Message>, BatchNumber) {
        let (outbox, wakeup) = &self.outboxes[channel as usize];
        let groups = std::mem::take(&mut outbox.lock().groups);
        for group in groups {
            group.update(node, |replica| replica.send_appends(self.id));
        }
        let mut outbox = outbox.lock();
        let (mut messages, mut length, mut required_batch) = (Vec::new(), 0, 0);
        while length < TARGET_REQUEST_LENGTH
            && let Some((message, batch)) = outbox.messages.pop_front()
        {
            length += message.estimate_length();
            required_batch = required_batch.max(batch);
            messages.push(message);
        }
        outbox.length -= length;
        if !outbox.messages.is_empty() {
            wakeup.notify_one();
        }
        (messages, required_batch)
    }

    async fn deliver_messages(
        &self,
        node: &Arc<Node>,
        channel: Channel,
        messages: Vec<Message>,
        required_batch: BatchNumber,
    ) {
        let _token = node.request_token.clone();
        node.log_queue.wait_until_durable(required_batch).await;
        let lengths = messages.iter().map(|message| (message.group, message.estimate_length()));
        let long_appends =
            Vec::from_iter(lengths.filter(|(_, length)| *length >= MIN_LONG_APPEND_LENGTH));
        let pending_length: usize = self.long_append_lengths.lock().values().sum();
        let timeout =
            WRITE_TIMEOUT + Duration::from_secs_f64(pending_length as f64 / MIN_APPEND_RATE);
        let result = self.exchange_on_channel(node, channel, messages, timeout).await;
        for (group, length) in long_appends {
            *self.long_append_lengths.lock().entry(group).or_default() -= length;
        }
        match result {
            Ok(answers) => {
                for answer in answers {
                    if let Some(group) = node.find_group(answer.group) {
                        group
                            .update(node, |replica| replica.receive_message(node, self.id, answer));
                    }
                }
            }
            Err(error) => {
                tracing::debug!(peer = %self.id, %error, "cannot deliver Raft messages");
                for group in node.list_groups().iter().filter(|_| channel == Channel::Bulk) {
                    group.update(node, |replica| replica.stop_streaming(node, self.id));
                }
            }
        }
    }

    /// A follower also sends heartbeats to its leader, empty ones, to notice a failed connection.
    /// During congestion they do not wait for answers, which queue behind the requests of clients.
    async fn send_heartbeats(self: Arc<Self>, node: Arc<Node>) -> Result<()> {
        let mut next_tick = node.runtime.now();
        let mut exchanges = FuturesUnordered::new();
        loop {
            let may_send = exchanges.is_empty() || node.is_congested();
            tokio::select! {
                biased;
                Some(()) = exchanges.next() => continue,
                () = self.heartbeat_wakeup.notified(), if exchanges.is_empty() => {}
                () = node.runtime.sleep_until(next_tick), if may_send => {}
                () = node.runtime.sleep(node.timing.heartbeat_interval), if !may_send => continue,
            }
            let now = node.runtime.now();
            let is_periodic = now >= next_tick;
            let reading_groups = std::mem::take(&mut *self.reading_groups.lock());
            let groups = if is_periodic {
                next_tick = node.timing.get_next_tick(now);
                node.list_groups()
            } else {
                reading_groups.into_iter().filter_map(|id| node.find_group(id)).collect()
            };
            exchanges.push(self.exchange_heartbeats(&node, groups, is_periodic));
        }
    }

    async fn deliver_heartbeats(
        &self,
        node: &Node,
        heartbeats: Vec<Heartbeat>,
        timeout: Duration,
    ) -> Result<Vec<HeartbeatAnswer>> {
        let heartbeat_count = heartbeats.len();
        let batch = HeartbeatBatch(heartbeats);
        let runs: Vec<_> = self.exchange_on_channel(node, Channel::Control, batch, timeout).await?;
        let answers =
            runs.into_iter().flat_map(|(answer, count)| std::iter::repeat_n(answer, count));
        Ok(answers.take(heartbeat_count).collect())
    }

    async fn exchange_heartbeats(
        self: &Arc<Self>,
        node: &Arc<Node>,
        groups: Vec<Arc<GroupCore>>,
        is_periodic: bool,
    ) {
        let now = node.runtime.now();
        let (mut sent, mut followed_groups) = (Vec::new(), Vec::new());
        for group in &groups {
            let mut replica = group.replica.lock();
            if let Some(heartbeat) = replica.build_heartbeat(self.id, now, is_periodic) {
                sent.push((group, heartbeat));
            } else if replica.get_leader() == Some(self.id) {
                followed_groups.push(group);
            }
        }
        if sent.is_empty() && followed_groups.is_empty() {
            return;
        }
        let heartbeats: Vec<Heartbeat> = sent.iter().map(|(_, sent)| sent.heartbeat).collect();
        self.round_trips.lock().record_start(now);
        let result = self.deliver_heartbeats(node, heartbeats, get_heartbeat_timeout(node)).await;
        self.round_trips.lock().record_end(now, result.is_ok().then(|| node.runtime.now()));
        match result {
            Ok(answers) => {
                for ((group, sent), answer) in sent.into_iter().zip(answers) {
                    let outcome = group.update(node, |replica| {
                        replica.receive_heartbeat_answer(node, self.id, sent, answer)
                    });
                    if outcome == HeartbeatOutcome::SendSnapshot {
                        let term = sent.heartbeat.term;
                        node.spawn_task(snapshot::send_snapshot(
                            node.clone(),
                            group.clone(),
                            self.clone(),
                            term,
                        ));
                    }
                }
            }
            // Silence is left to the election timeout: a loaded leader is silent too.
            Err(Error::Unreachable(_) | Error::WrongNode) => {
                for group in followed_groups {
                    group.update(node, |replica| replica.suspect_leader(node, self.id));
                }
            }
            Err(error) => tracing::debug!(peer = %self.id, %error, "Raft heartbeat failed"),
        }
    }
}

fn get_heartbeat_timeout(node: &Node) -> Duration {
    let Timing { election_timeout, max_election_timeout, .. } = node.timing;
    if node.is_congested() { max_election_timeout } else { election_timeout }
}

fn create_header(node: &Node, receiver: NodeId) -> Header {
    Header {
        sender: node.id,
        receiver,
        sender_counter: node.log_queue.get_counter(),
        receiver_counter: node.witnesses.lock().get_counter(receiver),
        sender_delay: node.rpc.get_congestion().get_own_delay(),
    }
}

/// Fails if either side has been rolled back.
fn check_header(node: &Node, header: &Header) -> Result<()> {
    let sender = header.sender;
    if header.receiver != node.id || sender == node.id || sender.0 == raft::INVALID_ID {
        return Err(Error::WrongNode);
    }
    node.rpc.get_congestion().record_peer_delay(header.sender_delay);
    if let Some(peer) = node.find_peer(sender) {
        *peer.announced_delay.lock() = header.sender_delay;
    }
    let own_counter = node.log_queue.get_counter();
    if let Some(witnessed) = header.receiver_counter
        && own_counter.is_rolled_back(witnessed)
    {
        let (witnessed_counter, own_counter) = (witnessed.current, own_counter.at_start);
        let rollback = Rollback { witness: sender, witnessed_counter, own_counter };
        node.witnesses.lock().own_rollback = Some(rollback);
        node.lifecycle.stop(rollback.to_error());
        return Err(rollback.to_error());
    }
    if !node.witnesses.lock().record_counter(sender, header.sender_counter) {
        return Err(Error::Unavailable(format!("the disk of node {sender} is rolled back")));
    }
    Ok(())
}

/// Adds a route whose handler runs only if both log counters are in order.
fn add_route<T: Send + 'static, U: Send + 'static, F: Future<Output = Result<U>> + Send + 'static>(
    node: &Arc<Node>,
    router: &mut Router,
    handler: fn(Arc<Node>, NodeId, T) -> F,
) where
    Envelope<T>: Request<Response = Envelope<U>>,
{
    // A stopped host must not be kept alive by its server.
    let node = Arc::downgrade(node);
    router.route(move |_, request: Envelope<T>| {
        let node = node.upgrade();
        async move {
            let node = node.ok_or(Error::WrongNode)?;
            node.lifecycle.check_running().map_err(|_| Error::WrongNode)?;
            let sender = request.header.sender;
            let body = match (check_header(&node, &request.header), request.body) {
                (Ok(()), Some(body)) => Some(handler(node.clone(), sender, body).await?),
                // The header of the response tells the sender about its rollback.
                (Ok(()) | Err(Error::Unavailable(_)), _) => None,
                (Err(_), _) => return Err(Error::WrongNode),
            };
            Ok(Envelope { header: create_header(&node, sender), body })
        }
    });
}

pub(crate) fn add_routes(node: &Arc<Node>, router: &mut Router) {
    add_route(node, router, receive_messages);
    add_route(node, router, receive_heartbeats);
    add_route(node, router, receive_heartbeat_batch);
    add_route(node, router, snapshot::receive_chunk);
    add_route(node, router, snapshot::receive_chunk_with_changes);
    add_route(node, router, comparison::receive_message);
    let node = Arc::downgrade(node);
    let (ticket_node, term_node) = (node.clone(), node.clone());
    router.route(move |_, GetFollowedTerm(group)| {
        let term = term_node.upgrade().and_then(|node| {
            Some((node.id, node.find_group(group)?.replica.lock().find_followed_term(&node)?))
        });
        std::future::ready(term.ok_or(Error::NotLeader { leader: None }))
    });
    router.route(move |_, request| {
        let node = ticket_node.upgrade().ok_or(Error::WrongNode);
        let acknowledgement = node.and_then(|node| node.wait_for_acknowledgement(request));
        async move { acknowledgement?.await }
    });
    router.route(move |_, request| {
        let node = node.upgrade().ok_or(Error::WrongNode);
        async move { comparison::trust_replica(node?, request).await }
    });
}

async fn receive_messages(
    node: Arc<Node>,
    sender: NodeId,
    messages: Vec<Message>,
) -> Result<Vec<Message>> {
    let mut answers = Answers { receiver: sender, messages: Vec::new(), required_batch: 0 };
    let mut tickets = Vec::new();
    for message in messages {
        if let Some(group) = node.find_group(message.group) {
            tickets.extend(message.list_tickets());
            let mut replica = group.replica.lock();
            replica.receive_message(&node, sender, message);
            replica.dispatch_work(&node, &group, Some(&mut answers));
        }
    }
    tokio::select! {
        biased;
        () = node.log_queue.wait_until_durable(answers.required_batch) => {}
        _ = node.lifecycle.wait_until_stopped() => return Err(Error::WrongNode),
    }
    // A client hears exactly what the leader hears.
    for (group, entry, ticket) in tickets {
        if answers.messages.iter().any(|answer| answer.accepts_entry(group, entry)) {
            let acknowledgement = Acknowledgement { node: node.id, entry, early_reply: None };
            node.publish_acknowledgement(group, ticket, acknowledgement);
        }
    }
    Ok(answers.messages)
}

async fn receive_heartbeats(
    node: Arc<Node>,
    sender: NodeId,
    heartbeats: Vec<Heartbeat>,
) -> Result<Vec<HeartbeatAnswer>> {
    let answer_heartbeat = |heartbeat: Heartbeat| match node.find_group(heartbeat.group) {
        Some(group) => {
            group.update(&node, |replica| replica.receive_heartbeat(&node, sender, heartbeat))
        }
        None => HeartbeatAnswer::Ignored,
    };
    Ok(heartbeats.into_iter().map(answer_heartbeat).collect())
}

async fn receive_heartbeat_batch(
    node: Arc<Node>,
    sender: NodeId,
    batch: HeartbeatBatch,
) -> Result<Vec<(HeartbeatAnswer, usize)>> {
    let answers = receive_heartbeats(node, sender, batch.0).await?;
    Ok(answers.chunk_by(PartialEq::eq).map(|run| (run[0], run.len())).collect())
}
