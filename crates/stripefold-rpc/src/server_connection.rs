//! Serves one connection. A single task reads requests, polls their handlers and writes the
//! responses, so a request needs no hand-off and responses that are ready together share a write.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Fuse, FusedFuture, Join, Ready, join, ready};
use futures::stream::{FuturesUnordered, unfold};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use stripefold_platform::{Connection, Instant, Runtime};
use stripefold_protocol::{Error, Role};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::unconstrained;

use crate::frame::{FrameKind, Header, OutgoingFrame, Reader, SendQueue, create_protocol_error};
use crate::server::ServerState;

/// Longer than the client's idle timeout, so that the client normally closes first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// Limits how long a client that stops within a frame holds its share of the server's budget.
const BODY_TIMEOUT: Duration = Duration::from_secs(15);
/// No request is read while the peer leaves this many response bytes unread.
const MAX_UNSENT_LENGTH: usize = 16 << 20;
/// Beyond this many, `Busy` replaces the long responses to requests that were admitted before.
/// Suspending their handlers instead would let one peer hold resources that others wait for.
const MAX_QUEUED_LENGTH: usize = 64 << 20;
/// Responses are written when no request is readable, or after this many requests or bytes.
const FLUSH_REQUEST_COUNT: usize = 64;
const FLUSH_LENGTH: usize = 64 << 10;
/// Added to each request's length, which makes a byte limit a limit of the count too.
const REQUEST_OVERHEAD: usize = 2048;
const MAX_SMALL_REQUEST_LENGTH: usize = 64 << 10;
/// While long requests arrive, a pong at this interval lets the peer tell a slow link from silence.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(10);
/// While a request waits for the budget, the interval grows with the wait up to this.
const MAX_PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// During congestion, a response waits this long for others to share its packet.
const COALESCING_DURATION: Duration = Duration::from_millis(2);

/// Limits the bytes of unanswered requests.
///
/// A bulk request waits for its share before it is read, which slows the sender down through TCP.
/// A small one is refused with `Busy` instead, because it can be a long poll: waiting for those to
/// end would block the very request that ends them.
pub(crate) struct RequestBudget {
    small: Arc<Semaphore>,
    bulk: Arc<Semaphore>,
}

impl RequestBudget {
    fn new(small_bytes: usize, bulk_bytes: usize) -> Self {
        let [small, bulk] = [small_bytes, bulk_bytes].map(Semaphore::new).map(Arc::new);
        Self { small, bulk }
    }

    pub fn create_for_server() -> Self {
        Self::new(512 << 20, 512 << 20)
    }

    fn create_for_connection() -> Self {
        Self::new(32 << 20, 64 << 20)
    }

    async fn acquire(&self, header: &Header) -> Option<OwnedSemaphorePermit> {
        let cost = (header.get_body_length() + REQUEST_OVERHEAD) as u32;
        if header.payload_length == 0 && header.message_length <= MAX_SMALL_REQUEST_LENGTH {
            self.small.clone().try_acquire_many_owned(cost).ok()
        } else {
            self.bulk.clone().acquire_many_owned(cost).await.ok()
        }
    }
}

/// A request's share of the connection's budget and of the server's.
type Admission = (OwnedSemaphorePermit, Option<OwnedSemaphorePermit>);
type RunningRequest = Join<BoxFuture<'static, OutgoingFrame>, Ready<(Header, Admission)>>;

struct IncomingFrame {
    header: Header,
    message: Bytes,
    payload: Bytes,
    admission: Option<Admission>,
}

async fn read_frame(
    runtime: &Runtime,
    reader: &mut Reader,
    connection_budget: &RequestBudget,
    server_budget: Option<&RequestBudget>,
    mut on_bulk_progress: impl FnMut(),
) -> io::Result<IncomingFrame> {
    let header = Header::read(reader).await?;
    let admission = async {
        let connection_permit = connection_budget.acquire(&header).await?;
        match server_budget {
            Some(budget) => Some((connection_permit, Some(budget.acquire(&header).await?))),
            None => Some((connection_permit, None)),
        }
    };
    // Pings queue behind this request, so the peer would take the wait for silence.
    let report_wait = async {
        let mut interval = PROGRESS_INTERVAL;
        loop {
            runtime.sleep(interval).await;
            on_bulk_progress();
            interval = (interval * 9 / 8).min(MAX_PROGRESS_INTERVAL);
        }
    };
    let admission = tokio::select! {
        biased;
        admission = admission => admission,
        never = report_wait => never,
    };
    let timeout = if server_budget.is_some() { BODY_TIMEOUT } else { IDLE_TIMEOUT };
    let start = runtime.now();
    let progress_time = Mutex::new(start);
    let on_progress = || {
        *progress_time.lock() = runtime.now();
        if header.get_body_length() > MAX_SMALL_REQUEST_LENGTH {
            on_bulk_progress();
        }
    };
    // A frame on a slow link can take longer than `timeout`.
    let get_expiry_time = || (start + IDLE_TIMEOUT).min(*progress_time.lock() + timeout);
    let mut body = pin!(header.read_body(reader, on_progress));
    while runtime.now() < get_expiry_time() {
        if let Ok(result) = runtime.run_until(get_expiry_time(), &mut body).await {
            let (message, payload) = result?;
            return Ok(IncomingFrame { header, message, payload, admission });
        }
    }
    let reason = format!("frame is incomplete after {:?}", runtime.now() - start);
    Err(io::Error::new(io::ErrorKind::TimedOut, reason))
}

/// Returns the reason for which the connection ended.
pub(crate) async fn serve_connection(
    state: &ServerState,
    connection: Connection,
    peer_version: u16,
) -> io::Error {
    let certificate_id = connection.peer.certificate_id;
    let mut revoked_certificates = state.revoked_certificates.clone();
    let revocation = async {
        revoked_certificates.wait_for(|revoked| revoked.contains(&certificate_id)).await.is_ok()
    };
    let mut running = FuturesUnordered::new();
    let mut pauses = state.pause_detector.watch_pauses();
    let error = tokio::select! {
        biased;
        _ = pauses.changed() => create_pause_error(),
        is_revoked = revocation => match is_revoked {
            true => create_protocol_error(format!("certificate {certificate_id:016x} is revoked")),
            false => io::Error::other("server stopped"),
        },
        Err(error) = serve_requests(state, connection, peer_version, &mut running) => error,
    };
    if !running.is_empty() {
        state.runtime.spawn(running.for_each(|_| ready(())));
    }
    error
}

fn create_pause_error() -> io::Error {
    io::Error::other("server was paused")
}

async fn serve_requests(
    state: &ServerState,
    connection: Connection,
    peer_version: u16,
    running: &mut FuturesUnordered<RunningRequest>,
) -> io::Result<Infallible> {
    let Connection { reader, mut writer, peer } = connection;
    let connection_budget = &RequestBudget::create_for_connection();
    // Clients' requests wait for Raft and repair traffic, so they must not be able to block it.
    let is_client = peer.role != Role::Node;
    let server_budget = is_client.then_some(&state.budget);
    let get_delay = || if is_client { state.congestion.encode_own_delay() } else { 0 };
    let _client_token = is_client.then(|| state.congestion.client_token.clone());
    let is_pong_due = &AtomicBool::new(false);
    let mut frames =
        pin!(unfold((reader, Instant::default()), |(mut reader, mut pong_time)| async move {
            let report_progress = || {
                let now = state.runtime.now();
                if now >= pong_time {
                    pong_time = now + PROGRESS_INTERVAL;
                    is_pong_due.store(true, Relaxed);
                }
            };
            let frame = read_frame(
                &state.runtime,
                &mut reader,
                connection_budget,
                server_budget,
                report_progress,
            )
            .await;
            Some((frame, (reader, pong_time)))
        }));
    let pauses = state.pause_detector.watch_pauses();
    let mut queue = SendQueue::default();
    let (mut needs_flush, mut unflushed_request_count) = (false, 0);
    let mut coalescing_timer = Fuse::terminated();
    let (mut idle_timer, mut is_idle) = (state.runtime.sleep(IDLE_TIMEOUT), true);
    loop {
        if !needs_flush && queue.get_length() > 0 && !running.is_empty() && get_delay() > 0 {
            coalescing_timer = state.runtime.sleep(COALESCING_DURATION).fuse();
        }
        needs_flush |= queue.get_length() > 0;
        if needs_flush
            && (unflushed_request_count >= FLUSH_REQUEST_COUNT
                || queue.get_length() >= FLUSH_LENGTH)
        {
            let write = poll_fn(|context| queue.poll_write(&mut writer, context));
            needs_flush = futures::poll!(write)?.is_pending();
            unflushed_request_count = 0;
        }
        let can_flush = needs_flush && coalescing_timer.is_terminated();
        let can_read = queue.get_length() < MAX_UNSENT_LENGTH;
        tokio::select! {
            biased;
            // Tokio's cooperative budget could suspend a first poll and so reorder requests.
            Some((mut response, (header, _))) = unconstrained(running.next()) => {
                if queue.get_length() >= MAX_QUEUED_LENGTH && response.get_length() > REQUEST_OVERHEAD {
                    response = OutgoingFrame::encode_error(Error::Busy);
                }
                queue.push(FrameKind::Response, get_delay(), header.call_id, response);
            }
            Some(frame) = frames.next(), if can_read => {
                // The sender's locks can have passed to another client during the pause.
                if state.pause_detector.has_paused(&state.runtime, &pauses) {
                    return Err(create_pause_error());
                }
                let IncomingFrame { header, message, payload, admission } = frame?;
                (is_idle, unflushed_request_count) = (false, unflushed_request_count + 1);
                match (header.kind, admission) {
                    (FrameKind::Request, Some(admission)) => {
                        let response = state
                            .router
                            .start_request(&state.runtime, peer, peer_version, header.method, &message, payload)
                            .map_err(|error| create_protocol_error(error.to_string()))?;
                        running.push(join(response, ready((header, admission))));
                    }
                    (FrameKind::Request, None) => {
                        let response = OutgoingFrame::encode_error(Error::Busy);
                        queue.push(FrameKind::Response, get_delay(), header.call_id, response);
                    }
                    (FrameKind::Ping, _) => {
                        queue.push(FrameKind::Pong, get_delay(), 0, OutgoingFrame::create_empty());
                    }
                    (kind, _) => return Err(create_protocol_error(format!("unexpected {kind:?}"))),
                }
            }
            // Needs no waker, because only the previous branch sets the flag.
            () = poll_fn(|_| if is_pong_due.load(Relaxed) { Poll::Ready(()) } else { Poll::Pending }) => {
                is_pong_due.store(false, Relaxed);
                queue.push(FrameKind::Pong, get_delay(), 0, OutgoingFrame::create_empty());
            }
            () = &mut coalescing_timer => {}
            result = poll_fn(|context| queue.poll_write(&mut writer, context)), if can_flush => {
                result?;
                (needs_flush, unflushed_request_count) = (false, 0);
            }
            () = &mut idle_timer => {
                if is_idle {
                    return Err(io::Error::other(format!("idle for {IDLE_TIMEOUT:?}")));
                }
                (idle_timer, is_idle) = (state.runtime.sleep(IDLE_TIMEOUT), true);
            }
        }
    }
}
