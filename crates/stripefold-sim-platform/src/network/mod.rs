//! Ordered byte streams between machines, with latency, partitions and resets.

mod connection;
mod stream;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use parking_lot::Mutex;
use rand::Rng;
use rustc_hash::FxHashMap;
use stripefold_platform::{IncomingConnection, Network};
use stripefold_protocol::Peer;

use crate::executor::Executor;
use crate::process::Process;
use crate::{CrashKind, Machine};
use connection::ProcessNetwork;

type Host = Arc<str>;
/// The two ends of a connection have ids that differ in the lowest bit.
type SocketId = u64;

/// Controls the network of a simulation.
#[derive(Clone)]
pub struct SimulatedNetwork(Arc<Mutex<NetworkState>>);

struct NetworkState {
    executor: Arc<Executor>,
    latency: RangeInclusive<Duration>,
    stall: (f64, Duration),
    /// Pairs of sender and receiver.
    blocked_links: BTreeSet<(Host, Host)>,
    /// Hosts that exchange nothing with any other host.
    isolated_hosts: BTreeSet<Host>,
    unpowered_hosts: BTreeSet<Host>,
    /// For each host, the length from which writes do not arrive on the connections that it accepts.
    inbound_limits: BTreeMap<Host, usize>,
    /// For each host, the length from which writes are lost in both directions.
    packet_limits: BTreeMap<Host, usize>,
    /// No inbound limit applies among these.
    rack_hosts: BTreeSet<Host>,
    listeners: BTreeMap<String, (Host, Peer, mpsc::UnboundedSender<IncomingConnection>)>,
    sockets: FxHashMap<SocketId, Socket>,
    connection_count: u64,
    /// For each host, how many more of its writes succeed before one resets its connection.
    writes_until_reset: BTreeMap<Host, u32>,
    sent_bytes: FxHashMap<Host, u64>,
    /// The hosts with a limited rate.
    links: BTreeMap<Host, Link>,
    /// The hosts with a limited packet rate: the time per packet, and [`Link::busy_until`].
    packet_queues: BTreeMap<Host, (Duration, [Duration; 2])>,
    /// The probability and the duration of a delay of what a host sends.
    send_delays: BTreeMap<Host, (f64, Duration)>,
}

/// A queue in each direction, which all connections of a host share.
struct Link {
    bytes_per_second: u64,
    /// For sending and for receiving.
    busy_until: [Duration; 2],
}

enum Packet {
    Data(Bytes),
    Finish,
    Reset,
}

struct Socket {
    host: Host,
    remote_host: Host,
    /// Packets for this end, with their arrival times in ascending order.
    incoming: VecDeque<(Duration, Packet)>,
    incoming_length: usize,
    reader: Option<Waker>,
    writer: Option<Waker>,
    /// Bytes written since the other end disappeared.
    lost_length: usize,
    is_shut_down: bool,
    /// When the last bytes for this end have passed the links of both hosts.
    transfer_end: Duration,
}

impl NetworkState {
    fn is_blocked(&self, sender: &Host, receiver: &Host) -> bool {
        let is_isolated = |host| self.isolated_hosts.contains(host);
        sender != receiver
            && (is_isolated(sender)
                || is_isolated(receiver)
                || !self.blocked_links.is_empty()
                    && self.blocked_links.contains(&(sender.clone(), receiver.clone())))
    }

    /// The accepting end of a connection has the odd id.
    fn exceeds_inbound_limit(&self, id: SocketId, socket: &Socket) -> bool {
        let limit = self.inbound_limits.get(&socket.host);
        let hosts = [&socket.host, &socket.remote_host];
        let find_packet_limit = || hosts.iter().find_map(|host| self.packet_limits.get(*host));
        let limit = limit.filter(|_| id % 2 == 1).or_else(find_packet_limit);
        let limit = limit.filter(|_| socket.host != socket.remote_host);
        let limit = limit.filter(|_| !hosts.iter().all(|host| self.rack_hosts.contains(*host)));
        matches!((limit, socket.incoming.front()),
            (Some(limit), Some((_, Packet::Data(bytes)))) if bytes.len() >= *limit)
    }

    fn generate_arrival_time(&self) -> Duration {
        let mut delay = self.executor.generate_duration(&self.latency);
        if self.stall.0 > 0.0 && self.executor.lock_random().random_bool(self.stall.0) {
            delay += self.executor.generate_duration(&(Duration::ZERO..=self.stall.1));
        }
        self.executor.now() + delay
    }

    fn send_packet(&mut self, receiver: SocketId, packet: Packet) {
        let (now, mut arrival) = (self.executor.now(), self.generate_arrival_time());
        let Some(socket) = self.sockets.get_mut(&receiver) else { return };
        for (direction, host) in [&socket.remote_host, &socket.host].into_iter().enumerate() {
            if let Some((packet_duration, busy_until)) = self.packet_queues.get_mut(host) {
                busy_until[direction] = now.max(busy_until[direction]) + *packet_duration;
                arrival += busy_until[direction] - now;
            }
            if let (Some(link), Packet::Data(bytes)) = (self.links.get_mut(host), &packet) {
                let seconds = bytes.len() as f64 / link.bytes_per_second as f64;
                let busy_until = &mut link.busy_until[direction];
                *busy_until = now.max(*busy_until) + Duration::from_secs_f64(seconds);
                socket.transfer_end = socket.transfer_end.max(*busy_until);
            }
        }
        if let Some((probability, delay)) = self.send_delays.get(&socket.remote_host)
            && self.executor.lock_random().random_bool(*probability)
        {
            arrival += *delay;
        }
        arrival += socket.transfer_end.saturating_sub(now);
        let arrival = socket.incoming.back().map_or(arrival, |(last, _)| arrival.max(*last));
        let writer = match &packet {
            Packet::Data(bytes) => {
                socket.incoming_length += bytes.len();
                None
            }
            Packet::Finish | Packet::Reset => socket.writer.take(),
        };
        socket.incoming.push_back((arrival, packet));
        for waker in socket.reader.take().into_iter().chain(writer) {
            self.executor.add_timer(arrival, waker);
        }
    }

    /// Both ends receive a reset, and the packets in flight are lost.
    fn reset_connection(&mut self, id: SocketId) {
        for id in [id, id ^ 1] {
            if let Some(socket) = self.sockets.get_mut(&id) {
                socket.incoming.retain(|(arrival, _)| *arrival <= self.executor.now());
            }
            self.send_packet(id, Packet::Reset);
        }
    }

    fn find_sockets(&self, filter: impl Fn(&Socket) -> bool) -> Vec<SocketId> {
        self.sockets.iter().filter(|(_, socket)| filter(socket)).map(|(id, _)| *id).collect()
    }

    fn wake_sockets(&mut self) {
        let sockets = self.sockets.values_mut();
        sockets
            .flat_map(|end| [end.reader.take(), end.writer.take()])
            .flatten()
            .for_each(Waker::wake);
    }
}

impl SimulatedNetwork {
    pub(crate) fn new(executor: Arc<Executor>) -> Self {
        Self(Arc::new(Mutex::new(NetworkState {
            executor,
            latency: Duration::from_micros(50)..=Duration::from_micros(250),
            stall: (0.0, Duration::ZERO),
            blocked_links: BTreeSet::new(),
            isolated_hosts: BTreeSet::new(),
            unpowered_hosts: BTreeSet::new(),
            packet_limits: BTreeMap::new(),
            inbound_limits: BTreeMap::new(),
            rack_hosts: BTreeSet::new(),
            listeners: BTreeMap::new(),
            sockets: FxHashMap::default(),
            connection_count: 0,
            writes_until_reset: BTreeMap::new(),
            sent_bytes: FxHashMap::default(),
            links: BTreeMap::new(),
            packet_queues: BTreeMap::new(),
            send_delays: BTreeMap::new(),
        })))
    }

    /// Sets the one-way latency. The default is 50 to 250 microseconds.
    pub fn set_latency(&self, latency: RangeInclusive<Duration>) {
        self.0.lock().latency = latency;
    }

    /// Limits what `machine` sends, and what it receives. Its connections get equal shares.
    pub fn set_link_rate(&self, machine: &Machine, bytes_per_second: u64) {
        let link = Link { bytes_per_second, busy_until: Default::default() };
        self.0.lock().links.insert(machine.0.name.clone(), link);
    }

    /// Limits the writes from `machine`, and those to it. Each direction is one unbounded queue.
    pub fn set_packet_rate(&self, machine: &Machine, packets_per_second: u32) {
        let queue = (Duration::from_secs(1) / packets_per_second, Default::default());
        self.0.lock().packet_queues.insert(machine.0.name.clone(), queue);
    }

    /// Delays each write, and all that follow it on its connection, with `probability`.
    pub fn set_stalls(&self, probability: f64, max_duration: Duration) {
        self.0.lock().stall = (probability, max_duration);
    }

    /// Like [`Self::set_stalls`], for the writes of one machine. Models a lost packet's retransmission.
    pub fn set_send_delay(&self, machine: &Machine, probability: f64, delay: Duration) {
        self.0.lock().send_delays.insert(machine.0.name.clone(), (probability, delay));
    }

    /// A one-way partition. As with TCP, the bytes arrive after it ends.
    pub fn block_link(&self, sender: &Machine, receiver: &Machine) {
        self.0.lock().blocked_links.insert((sender.0.name.clone(), receiver.0.name.clone()));
    }

    /// Stalls each connection that `machine` has accepted at its first write of `min_length` bytes or
    /// more, as a wrong MTU does. With 0 it models a firewall rule for the machine's port.
    pub fn block_inbound_writes(&self, machine: &Machine, min_length: usize) {
        self.0.lock().inbound_limits.insert(machine.0.name.clone(), min_length);
    }

    /// Like [`Self::block_inbound_writes`] for each of `machines`, which still reach each other.
    pub fn block_inbound_rack_writes(&self, machines: &[&Machine], min_length: usize) {
        machines.iter().for_each(|machine| self.block_inbound_writes(machine, min_length));
        self.0.lock().rack_hosts = machines.iter().map(|machine| machine.0.name.clone()).collect();
    }

    /// Stalls either direction of each connection of `machine` at its first write of `min_length` bytes
    /// or more.
    pub fn block_long_writes(&self, machine: &Machine, min_length: usize) {
        self.0.lock().packet_limits.insert(machine.0.name.clone(), min_length);
    }

    pub fn unblock_link(&self, sender: &Machine, receiver: &Machine) {
        let mut state = self.0.lock();
        state.blocked_links.remove(&(sender.0.name.clone(), receiver.0.name.clone()));
        state.wake_sockets();
    }

    /// Blocks both directions between each machine of `left` and each machine of `right`.
    pub fn partition_machines(&self, left: &[Machine], right: &[Machine]) {
        for (first, second) in left.iter().flat_map(|a| right.iter().map(move |b| (a, b))) {
            self.block_link(first, second);
            self.block_link(second, first);
        }
    }

    /// Blocks both directions between `machine` and all other machines, including future ones.
    pub fn isolate_machine(&self, machine: &Machine) {
        self.0.lock().isolated_hosts.insert(machine.0.name.clone());
    }

    /// Ends the isolation of `machine` and unblocks all its links.
    pub fn reconnect_machine(&self, machine: &Machine) {
        let (mut state, host) = (self.0.lock(), &machine.0.name);
        state.isolated_hosts.remove(host);
        state.blocked_links.retain(|(sender, receiver)| sender != host && receiver != host);
        state.wake_sockets();
    }

    pub fn heal_partitions(&self) {
        let mut state = self.0.lock();
        state.isolated_hosts.clear();
        state.blocked_links.clear();
        state.inbound_limits.clear();
        state.packet_limits.clear();
        state.wake_sockets();
    }

    /// Resets every connection of `machine`. Requests and replies in flight are lost.
    pub fn reset_connections(&self, machine: &Machine) {
        let mut state = self.0.lock();
        for id in state.find_sockets(|socket| socket.host == machine.0.name) {
            state.reset_connection(id);
        }
    }

    /// After `write_count` more writes of `machine`, drops the next one and resets its connection.
    /// On a server this loses the reply to a request that was executed.
    pub fn reset_connection_after_writes(&self, machine: &Machine, write_count: u32) {
        self.0.lock().writes_until_reset.insert(machine.0.name.clone(), write_count);
    }

    /// The bytes that all processes of `machine` have written to connections.
    pub fn get_sent_bytes(&self, machine: &Machine) -> u64 {
        self.0.lock().sent_bytes.get(&machine.0.name).copied().unwrap_or(0)
    }

    pub(crate) fn attach_process(&self, process: &Arc<Process>) -> Arc<dyn Network> {
        let (mut state, host) = (self.0.lock(), &process.machine_name);
        state.unpowered_hosts.remove(host);
        // A rebooted machine answers retransmissions with a reset.
        for id in state.find_sockets(|end| end.remote_host == *host && end.lost_length > 0) {
            state.send_packet(id, Packet::Reset);
        }
        Arc::new(ProcessNetwork { network: self.clone(), process: process.clone() })
    }

    pub(crate) fn detach_machine(&self, host: &Host, kind: CrashKind) {
        let mut state = self.0.lock();
        state.listeners.retain(|_, (owner, ..)| owner != host);
        if kind == CrashKind::PowerLoss {
            state.unpowered_hosts.insert(host.clone());
        }
        let now = state.executor.now();
        for id in state.find_sockets(|socket| socket.host == *host) {
            let unread_length = state.sockets.remove(&id).map_or(0, |end| end.incoming_length);
            if kind == CrashKind::Kill {
                state.send_packet(id ^ 1, Packet::Reset);
            } else if let Some(remote) = state.sockets.get_mut(&(id ^ 1)) {
                remote.incoming.retain(|(arrival, _)| *arrival <= now);
                remote.lost_length = unread_length;
            }
        }
    }
}

impl Socket {
    fn new(host: &Host, remote_host: &Host) -> Self {
        Self {
            host: host.clone(),
            remote_host: remote_host.clone(),
            incoming: VecDeque::new(),
            incoming_length: 0,
            reader: None,
            writer: None,
            lost_length: 0,
            is_shut_down: false,
            transfer_end: Duration::ZERO,
        }
    }
}
