//! Ordered byte streams between machines, with latency, partitions and resets.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind, IoSlice};
use std::ops::RangeInclusive;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::StreamExt;
use futures::channel::{mpsc, oneshot};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::Rng;
use stripefold_platform::{Connection, IncomingConnection, Listener, Network};
use stripefold_protocol::Peer;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::executor::Executor;
use crate::process::{Process, Sleep};
use crate::{CrashKind, Machine};

/// A writer blocks when this many of its bytes are unread.
const SOCKET_BUFFER_LENGTH: usize = 2 << 20;
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(200);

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
    listeners: BTreeMap<String, (Host, Peer, mpsc::UnboundedSender<IncomingConnection>)>,
    sockets: BTreeMap<SocketId, Socket>,
    connection_count: u64,
    /// For each host, how many more of its writes succeed before one resets its connection.
    writes_until_reset: BTreeMap<Host, u32>,
    sent_bytes: BTreeMap<Host, u64>,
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

    fn generate_arrival_time(&self) -> Duration {
        let mut delay = self.executor.generate_duration(&self.latency);
        if self.stall.0 > 0.0 && self.executor.lock_random().random_bool(self.stall.0) {
            delay += self.executor.generate_duration(&(Duration::ZERO..=self.stall.1));
        }
        self.executor.now() + delay
    }

    fn send_packet(&mut self, receiver: SocketId, packet: Packet) {
        let arrival = self.generate_arrival_time();
        let Some(socket) = self.sockets.get_mut(&receiver) else { return };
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
            listeners: BTreeMap::new(),
            sockets: BTreeMap::new(),
            connection_count: 0,
            writes_until_reset: BTreeMap::new(),
            sent_bytes: BTreeMap::new(),
        })))
    }

    /// Sets the one-way latency. The default is 50 to 250 microseconds.
    pub fn set_latency(&self, latency: RangeInclusive<Duration>) {
        self.0.lock().latency = latency;
    }

    /// Delays each write, and all that follow it on its connection, with `probability`.
    pub fn set_stalls(&self, probability: f64, max_duration: Duration) {
        self.0.lock().stall = (probability, max_duration);
    }

    /// A one-way partition. As with TCP, the bytes arrive after it ends.
    pub fn block_link(&self, sender: &Machine, receiver: &Machine) {
        self.0.lock().blocked_links.insert((sender.0.name.clone(), receiver.0.name.clone()));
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

#[derive(Clone)]
struct ProcessNetwork {
    network: SimulatedNetwork,
    process: Arc<Process>,
}

impl ProcessNetwork {
    fn check_alive(&self) -> io::Result<()> {
        if self.process.is_alive() { Ok(()) } else { Err(ErrorKind::NetworkDown.into()) }
    }

    async fn wait_for_round_trip(&self, remote_host: &Host) {
        let (executor, host) = (&self.process.executor, &self.process.machine_name);
        loop {
            let arrival = self.network.0.lock().generate_arrival_time();
            Sleep::until(executor, arrival).await;
            {
                let state = self.network.0.lock();
                if !state.is_blocked(host, remote_host)
                    && !state.is_blocked(remote_host, host)
                    && !state.unpowered_hosts.contains(remote_host)
                {
                    return;
                }
            }
            Sleep::until(executor, executor.now() + CONNECT_RETRY_INTERVAL).await;
        }
    }

    async fn open_connection(self, address: String) -> io::Result<Connection> {
        let host = self.process.machine_name.clone();
        let listener_host = self.network.0.lock().listeners.get(&address).map(|l| l.0.clone());
        let address_host = || address.rsplit_once(':').map_or("", |(host, _)| host).into();
        self.wait_for_round_trip(&listener_host.unwrap_or_else(address_host)).await;
        self.check_alive()?;
        let (remote_host, server_identity, backlog, id) = {
            let mut state = self.network.0.lock();
            let listener = state.listeners.get(&address).cloned();
            let (remote_host, identity, backlog) = listener.ok_or(ErrorKind::ConnectionRefused)?;
            let id = state.connection_count * 2;
            state.connection_count += 1;
            state.sockets.insert(id, Socket::new(&host, &remote_host));
            state.sockets.insert(id + 1, Socket::new(&remote_host, &host));
            (remote_host, identity, backlog, id)
        };
        let client_end = self.create_connection(id, server_identity);
        let server_end = self.create_connection(id + 1, self.process.identity);
        // As with TLS, the handshake needs the server's process to run.
        let (sender, receiver) = oneshot::channel();
        let handshake = Box::pin(async move {
            sender.send(()).map_err(|()| ErrorKind::ConnectionReset)?;
            Ok(server_end)
        });
        let incoming = IncomingConnection { remote_address: format!("{host}:{id}"), handshake };
        backlog.unbounded_send(incoming).map_err(|_| ErrorKind::ConnectionRefused)?;
        drop(backlog);
        let handshake_result = receiver.await;
        self.wait_for_round_trip(&remote_host).await;
        handshake_result.map_err(|_| ErrorKind::ConnectionReset)?;
        Ok(client_end)
    }

    fn create_connection(&self, id: SocketId, peer: Peer) -> Connection {
        let (reader, writer) = tokio::io::split(Stream { network: self.network.clone(), id });
        Connection { reader: Box::new(reader), writer: Box::new(writer), peer }
    }

    fn bind_listener(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.check_alive()?;
        let mut state = self.network.0.lock();
        if state.listeners.get(address).is_some_and(|(.., backlog)| !backlog.is_closed()) {
            return Err(ErrorKind::AddrInUse.into());
        }
        let (sender, receiver) = mpsc::unbounded();
        let listener = (self.process.machine_name.clone(), self.process.identity, sender);
        state.listeners.insert(address.to_owned(), listener);
        Ok(Box::new(Backlog(receiver)))
    }
}

impl Network for ProcessNetwork {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
        Box::pin(self.clone().open_connection(address.to_owned()))
    }

    fn listen(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
        Box::pin(std::future::ready(self.bind_listener(address)))
    }
}

struct Backlog(mpsc::UnboundedReceiver<IncomingConnection>);

impl Listener for Backlog {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<IncomingConnection>> {
        Box::pin(async { Ok(self.0.next().await.ok_or(ErrorKind::NetworkDown)?) })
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
        }
    }
}

struct Stream {
    network: SimulatedNetwork,
    id: SocketId,
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let state = &mut *self.network.0.lock();
        let socket = state.sockets.get(&self.id).ok_or(ErrorKind::NetworkDown)?;
        let is_blocked = state.is_blocked(&socket.remote_host, &socket.host);
        let socket = state.sockets.get_mut(&self.id).ok_or(ErrorKind::NetworkDown)?;
        match socket.incoming.front_mut().filter(|_| !is_blocked) {
            None => socket.reader = Some(context.waker().clone()),
            Some((arrival, _)) if *arrival > state.executor.now() => {
                state.executor.add_timer(*arrival, context.waker().clone());
            }
            Some((_, Packet::Finish)) => return Poll::Ready(Ok(())),
            Some((_, Packet::Reset)) => return Poll::Ready(Err(ErrorKind::ConnectionReset.into())),
            Some((_, Packet::Data(bytes))) => {
                let length = bytes.len().min(buffer.remaining());
                buffer.put_slice(&bytes[..length]);
                bytes.advance(length);
                if bytes.is_empty() {
                    socket.incoming.pop_front();
                }
                socket.incoming_length -= length;
                let remote = state.sockets.get_mut(&(self.id ^ 1));
                remote.and_then(|remote| remote.writer.take()).into_iter().for_each(Waker::wake);
                return Poll::Ready(Ok(()));
            }
        }
        Poll::Pending
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let state = &mut *self.network.0.lock();
        let remote_length = state.sockets.get(&(self.id ^ 1)).map(|end| end.incoming_length);
        let socket = state.sockets.get_mut(&self.id).ok_or(ErrorKind::NetworkDown)?;
        let reset_time = socket
            .incoming
            .iter()
            .find_map(|(arrival, packet)| matches!(packet, Packet::Reset).then_some(*arrival));
        if socket.is_shut_down || reset_time.is_some_and(|time| time <= state.executor.now()) {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        let room = SOCKET_BUFFER_LENGTH.saturating_sub(remote_length.unwrap_or(socket.lost_length));
        if room == 0 {
            socket.writer = Some(context.waker().clone());
            if let Some(time) = reset_time {
                state.executor.add_timer(time, context.waker().clone());
            }
            return Poll::Pending;
        }
        let length = room.min(slices.iter().map(|slice| slice.len()).sum());
        let host = socket.host.clone();
        state.executor.record_in_trace(length as u64);
        *state.sent_bytes.entry(host.clone()).or_default() += length as u64;
        if length == 0 || reset_time.is_some() {
            return Poll::Ready(Ok(length));
        }
        if remote_length.is_none() {
            socket.lost_length += length;
            if !state.unpowered_hosts.contains(&socket.remote_host) {
                state.send_packet(self.id, Packet::Reset);
            }
        } else if state.writes_until_reset.get(&host) == Some(&0) {
            state.writes_until_reset.remove(&host);
            state.reset_connection(self.id);
        } else {
            state.writes_until_reset.entry(host).and_modify(|count| *count -= 1);
            let mut bytes = Vec::with_capacity(length);
            for slice in slices {
                bytes.extend_from_slice(&slice[..slice.len().min(length - bytes.len())]);
            }
            state.send_packet(self.id ^ 1, Packet::Data(bytes.into()));
        }
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.network.0.lock();
        state.sockets.get_mut(&self.id).ok_or(ErrorKind::NetworkDown)?.is_shut_down = true;
        state.send_packet(self.id ^ 1, Packet::Finish);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        let mut state = self.network.0.lock();
        if state.sockets.remove(&self.id).is_some() {
            state.send_packet(self.id ^ 1, Packet::Finish);
        }
    }
}
