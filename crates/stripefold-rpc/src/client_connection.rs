//! One multiplexed connection to a server.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_platform::{Connection, Instant, Runtime};
use stripefold_protocol::{Address, Error, Result};

use crate::congestion::decode_delay;
use crate::dialer::Dialer;
use crate::frame::{
    FrameKind, Header, OutgoingFrame, Reader, SendQueue, Writer, create_protocol_error,
};
use crate::pacing::Pacing;

/// A caller writes to the socket itself, which saves a thread wake-up, if at most this many calls
/// are outstanding and its frame is short. Otherwise the connection's task writes in batches.
const MAX_INLINE_CALL_COUNT: usize = 4;
const MAX_INLINE_LENGTH: usize = 128 << 10;
/// The limit of the bytes behind the batch that is being written.
const MAX_QUEUED_LENGTH: usize = 128 << 20;

/// Silence after which a suspicion check sends a ping.
pub(crate) const PING_DELAY: Duration = Duration::from_millis(100);
/// The age of an unanswered ping at which the peer is suspected.
const SUSPICION_DELAY: Duration = Duration::from_millis(150);
/// The age of an unanswered ping at which the connection is closed.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// The period of the silence and idle checks. It is long because long polls are always outstanding.
const CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// Outlasts a long compile, after which each storage node would cost a handshake again.
const IDLE_TIMEOUT: Duration = Duration::from_secs(240);
/// For this long after a failed handshake, calls fail without a new connection attempt.
const RECONNECT_DELAY: Duration = Duration::from_millis(20);
const FAILURE_SUSPICION_DURATION: Duration = Duration::from_secs(1);

/// The message and the payload.
type Response = (Bytes, Bytes);

pub(crate) struct ClientConnection {
    runtime: Runtime,
    address: Address,
    state: Mutex<State>,
    /// Locked before `state`. `None` unless the connection is established.
    output: Mutex<Option<(Writer, SendQueue)>>,
    task_waker: AtomicWaker,
}

#[derive(Default)]
struct State {
    queue: SendQueue,
    /// Set if the connection's task has to write.
    needs_write: bool,
    /// Each call has its start time.
    calls: FxHashMap<u64, (Instant, oneshot::Sender<Response>)>,
    pacing: Pacing,
    min_round_trip: Option<Duration>,
    last_call_id: u64,
    last_call_time: Instant,
    last_receive_time: Instant,
    /// When the unanswered ping or the handshake started.
    ping_time: Option<Instant>,
    /// Inherited from the failed previous connection, until the peer answers.
    is_suspected: bool,
    closure: Option<Closure>,
}

struct Closure {
    reason: String,
    reconnect_time: Instant,
    suspicion_end: Instant,
}

pub(crate) struct PendingCall {
    connection: Arc<ClientConnection>,
    call_id: u64,
    receiver: oneshot::Receiver<Response>,
}

impl PendingCall {
    pub async fn receive(&mut self) -> Result<Response> {
        let response = (&mut self.receiver).await;
        response.map_err(|_| self.connection.describe_closure(&self.connection.state.lock()))
    }
}

impl Drop for PendingCall {
    fn drop(&mut self) {
        self.connection.state.lock().calls.remove(&self.call_id);
    }
}

impl ClientConnection {
    pub fn open(dialer: &Arc<Dialer>, address: &Address, is_suspected: bool) -> Arc<Self> {
        let ping_time = Some(dialer.runtime.now());
        let connection = Arc::new(Self {
            runtime: dialer.runtime.clone(),
            address: address.clone(),
            state: Mutex::new(State { ping_time, is_suspected, ..State::default() }),
            output: Mutex::new(None),
            task_waker: AtomicWaker::new(),
        });
        dialer.runtime.spawn(connection.clone().run(dialer.clone()));
        connection
    }

    pub fn get_reconnect_delay(&self) -> Duration {
        let reconnect_time =
            self.state.lock().closure.as_ref().map(|closure| closure.reconnect_time);
        reconnect_time.unwrap_or_default() - self.runtime.now()
    }

    pub fn is_connecting(&self) -> bool {
        self.output.lock().is_none() && self.state.lock().closure.is_none()
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().closure.is_some()
    }

    pub fn needs_replacement(&self) -> bool {
        let state = self.state.lock();
        state.closure.as_ref().is_some_and(|closure| self.runtime.now() >= closure.reconnect_time)
    }

    pub fn start_call(self: Arc<Self>, method: u16, frame: OutgoingFrame) -> Result<PendingCall> {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.state.lock();
        if state.closure.is_some() {
            return Err(self.describe_closure(&state));
        }
        if state.queue.get_length() > MAX_QUEUED_LENGTH {
            return Err(Error::Busy);
        }
        state.last_call_id += 1;
        state.last_call_time = self.runtime.now();
        let (call_id, start) = (state.last_call_id, state.last_call_time);
        state.calls.insert(call_id, (start, sender));
        state.queue.push(FrameKind::Request, method, call_id, frame);
        let should_write_inline = !state.needs_write
            && !state.pacing.is_congested()
            && state.calls.len() <= MAX_INLINE_CALL_COUNT
            && state.queue.get_length() <= MAX_INLINE_LENGTH;
        drop(state);
        if !(should_write_inline && self.try_write_inline()) {
            self.request_write(&mut self.state.lock());
        }
        Ok(PendingCall { connection: self, call_id, receiver })
    }

    pub fn get_min_round_trip(&self) -> Option<Duration> {
        self.state.lock().min_round_trip
    }

    pub fn is_congested(&self) -> bool {
        self.state.lock().pacing.is_congested()
    }

    pub fn get_last_receive_time(&self) -> Instant {
        self.state.lock().last_receive_time
    }

    /// Sends a ping if the peer has been silent for `min_silence`.
    pub fn check_suspicion(&self, min_silence: Duration) -> bool {
        let (mut state, now) = (self.state.lock(), self.runtime.now());
        if let Some(closure) = &state.closure {
            return now < closure.suspicion_end;
        }
        let ping_age = self.ping_if_silent(&mut state, min_silence);
        state.is_suspected || ping_age >= SUSPICION_DELAY + state.pacing.get_tolerated_silence()
    }

    /// Closes the connection without suspecting the peer.
    pub fn retire(&self, reason: &str) {
        self.close(&mut self.state.lock(), reason, Duration::ZERO, Duration::ZERO);
    }

    fn close(&self, state: &mut State, reason: &str, delay: Duration, suspicion: Duration) {
        let now = self.runtime.now();
        state.closure.get_or_insert_with(|| Closure {
            reason: reason.to_owned(),
            reconnect_time: now + delay,
            suspicion_end: now + suspicion,
        });
        state.calls = FxHashMap::default();
        state.queue = SendQueue::default();
        self.task_waker.wake();
    }

    fn describe_closure(&self, state: &State) -> Error {
        let reason = state.closure.as_ref().map_or("closed", |closure| &closure.reason);
        Error::Unreachable(format!("{}: {reason}", self.address))
    }

    fn request_write(&self, state: &mut State) {
        if !std::mem::replace(&mut state.needs_write, true) {
            self.task_waker.wake();
        }
    }

    /// Returns the age of the unanswered ping.
    fn ping_if_silent(&self, state: &mut State, min_silence: Duration) -> Duration {
        let now = self.runtime.now();
        if state.ping_time.is_none()
            && now - state.last_receive_time >= min_silence
            && state.pacing.may_ping(state.needs_write, now)
        {
            state.ping_time = Some(now);
            state.queue.push(FrameKind::Ping, 0, 0, OutgoingFrame::create_empty());
            self.request_write(state);
        }
        state.ping_time.map_or(Duration::ZERO, |ping_time| now - ping_time)
    }

    fn record_receipt(&self, state: &mut State) {
        state.last_receive_time = self.runtime.now();
        state.ping_time = None;
        state.is_suspected = false;
    }

    /// Returns false if the connection's task has to continue the write or report its error.
    fn try_write_inline(&self) -> bool {
        let Some(mut output) = self.output.try_lock() else { return false };
        let Some((writer, batch)) = output.as_mut() else { return false };
        let mut state = self.state.lock();
        // The task can be waiting for the socket, and a poll here would replace its waker. While
        // `needs_write` is set, `request_write` would not wake it again.
        if batch.get_length() > 0 || state.needs_write {
            return false;
        }
        batch.append(&mut state.queue);
        drop(state);
        let write = batch.poll_write(writer, &mut Context::from_waker(Waker::noop()));
        matches!(write, Poll::Ready(Ok(())))
    }

    async fn run(self: Arc<Self>, dialer: Arc<Dialer>) {
        let (error, reconnect_delay) = match dialer.connect(&self.address).await {
            Ok(Connection { reader, writer, peer }) => {
                dialer.connections.lock().push((peer.certificate_id, Arc::downgrade(&self)));
                // A revocation can have arrived during the handshake.
                dialer.close_revoked_connections();
                *self.output.lock() = Some((writer, SendQueue::default()));
                self.record_receipt(&mut self.state.lock());
                let Err(error) = tokio::select! {
                    biased;
                    result = self.write_requests() => result,
                    result = self.read_responses(reader) => result,
                    result = self.check_activity() => result,
                };
                (error, Duration::ZERO)
            }
            Err(error) => (error, RECONNECT_DELAY),
        };
        let reason = match error.kind() {
            io::ErrorKind::UnexpectedEof => "connection closed by the peer".to_owned(),
            _ => error.to_string(),
        };
        let mut state = self.state.lock();
        // Only the first of consecutive failures is worth a warning.
        if error.kind() == io::ErrorKind::InvalidData && !state.is_suspected {
            tracing::warn!(address = &*self.address, reason, "connection failed");
        } else {
            tracing::debug!(address = &*self.address, reason, "connection closed");
        }
        self.close(&mut state, &reason, reconnect_delay, FAILURE_SUSPICION_DURATION);
        drop(state);
        *self.output.lock() = None;
    }

    async fn write_requests(&self) -> io::Result<Infallible> {
        let (mut is_writing, mut has_yielded) = (false, false);
        let mut pacing_timer = None;
        poll_fn(|context| {
            self.task_waker.register(context.waker());
            let state = self.state.lock();
            if let Some(closure) = &state.closure {
                return Poll::Ready(Err(io::Error::other(closure.reason.clone())));
            }
            if !is_writing && !state.needs_write {
                return Poll::Pending;
            }
            let write_time = state.pacing.get_next_write_time().filter(|_| !is_writing);
            pacing_timer = write_time
                .filter(|time| *time > self.runtime.now())
                .map(|time| self.runtime.sleep_until(time));
            if pacing_timer.as_mut().is_some_and(|timer| timer.poll_unpin(context).is_pending()) {
                return Poll::Pending;
            }
            // Callers that are ready to run get one turn to add their frames to the batch.
            let is_batch_small = state.queue.get_length() <= MAX_INLINE_LENGTH;
            has_yielded = !has_yielded && !is_writing && is_batch_small;
            drop(state);
            if has_yielded {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            match self.poll_write_queue(context) {
                Poll::Ready(Err(error)) => return Poll::Ready(Err(error)),
                write => is_writing = write.is_pending(),
            }
            Poll::Pending
        })
        .await
    }

    fn poll_write_queue(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut output = self.output.lock();
        let Some((writer, batch)) = output.as_mut() else { return Poll::Pending };
        if batch.get_length() > 0 {
            std::task::ready!(batch.poll_write(writer, context))?;
        }
        let mut state = self.state.lock();
        state.needs_write = false;
        state.pacing.record_write(self.runtime.now());
        batch.append(&mut state.queue);
        drop(state);
        batch.poll_write(writer, context)
    }

    async fn read_responses(&self, mut reader: Reader) -> io::Result<Infallible> {
        loop {
            let header = Header::read(&mut reader).await?;
            if !matches!(header.kind, FrameKind::Response | FrameKind::Pong) {
                return Err(create_protocol_error(format!("unexpected {:?}", header.kind)));
            }
            let on_progress = || self.record_receipt(&mut self.state.lock());
            let response = header.read_body(&mut reader, on_progress).await?;
            let mut state = self.state.lock();
            self.record_receipt(&mut state);
            let now = state.last_receive_time;
            state.pacing.record_receipt(decode_delay(header.method), now);
            if let Some((start, sender)) = state.calls.remove(&header.call_id) {
                let duration = now - start;
                state.min_round_trip = Some(duration.min(state.min_round_trip.unwrap_or(duration)));
                drop(state);
                drop(sender.send(response));
            }
        }
    }

    async fn check_activity(&self) -> io::Result<Infallible> {
        loop {
            // All connections of a process share one wake-up.
            let check_count = self.runtime.now().0.as_nanos() / CHECK_INTERVAL.as_nanos() + 1;
            self.runtime.sleep_until(Instant(CHECK_INTERVAL * check_count as u32)).await;
            let mut state = self.state.lock();
            // A call that timed out is no longer in `calls`, but its peer is still checked.
            let expects_response = !state.calls.is_empty()
                || state.ping_time.is_some()
                || state.last_call_time > state.last_receive_time;
            if expects_response {
                if self.ping_if_silent(&mut state, CHECK_INTERVAL) >= SILENCE_TIMEOUT {
                    let reason = format!("peer is silent for {SILENCE_TIMEOUT:?}");
                    return Err(io::Error::new(io::ErrorKind::TimedOut, reason));
                }
            } else if self.runtime.now() - state.last_call_time >= IDLE_TIMEOUT {
                self.close(&mut state, "connection is idle", Duration::ZERO, Duration::ZERO);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use stripefold_sim_platform::Simulation;
    use tokio::io::{AsyncReadExt, BufWriter, duplex};

    use super::*;

    #[test]
    fn late_inline_write_keeps_the_waker_of_a_pending_flush() {
        Simulation::new(0).run(async |world| {
            let (socket, mut peer) = duplex(1);
            let [mut batch, mut queue] = [(); 2].map(|()| SendQueue::default());
            batch.push(FrameKind::Ping, 0, 0, OutgoingFrame::create_empty());
            queue.push(FrameKind::Ping, 0, 0, OutgoingFrame::create_empty());
            let mut received = vec![0; batch.get_length() + queue.get_length()];
            let runtime = world.get_runtime();
            let connection = Arc::new(ClientConnection {
                runtime: runtime.clone(),
                address: "server:1".into(),
                state: Mutex::new(State { queue, needs_write: true, ..State::default() }),
                output: Mutex::new(Some((Box::new(BufWriter::new(socket)), batch))),
                task_waker: AtomicWaker::new(),
            });
            let writer = connection.clone();
            let _task = runtime.spawn_scoped(async move { writer.write_requests().await });
            world.sleep(Duration::from_millis(1)).await;

            // The rest of `start_call`, for a caller that was preempted until now.
            if !connection.try_write_inline() {
                connection.request_write(&mut connection.state.lock());
            }
            let read = peer.read_exact(&mut received);
            runtime.run_with_timeout(Duration::from_secs(1), read).await.unwrap().unwrap();
        });
    }
}
