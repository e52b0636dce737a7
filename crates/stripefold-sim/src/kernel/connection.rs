//! `/dev/fuse`, as direct calls of the mount's handler with encoded requests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use parking_lot::Mutex;
use stripefold_coherence::ThreadId;
use stripefold_fuse::{ErrorNumber, Request, RequestHandler};
use stripefold_platform::Runtime;
use stripefold_protocol::{Errno, Result};
use stripefold_sim_platform::World;

use super::messages::{Message, Opcode};

/// A real mount has several reader threads, so its handlers start in any order.
const MAX_READER_DELAY: Duration = Duration::from_micros(20);

pub struct Connection {
    world: World,
    runtime: Runtime,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    request_count: u64,
    /// The requests that have not been through their handlers.
    queued_ids: BTreeSet<u64>,
    reply_senders: BTreeMap<u64, oneshot::Sender<Result<Bytes>>>,
    handler: Option<RequestHandler>,
    is_closed: bool,
}

/// Dropped with the mount's process.
struct SessionGuard(Arc<Connection>);

impl Drop for SessionGuard {
    fn drop(&mut self) {
        let closed_state = State { is_closed: true, ..State::default() };
        let _state = std::mem::replace(&mut *self.0.state.lock(), closed_state);
    }
}

fn decode_errno(number: i32) -> Errno {
    use Errno::*;
    let errors = [Io, NoSpace, Stale, NotFound, Exists, NotEmpty, IsDirectory, Busy, Interrupted];
    let errno = errors.into_iter().chain([WouldBlock]).find(|errno| *errno as i32 == number);
    errno.unwrap_or_else(|| panic!("[wrong error] a request failed with errno {number}"))
}

impl Connection {
    /// `runtime` is that of the mount's process.
    pub fn new(world: &World, runtime: &Runtime) -> Arc<Self> {
        Arc::new(Self { world: world.clone(), runtime: runtime.clone(), state: Mutex::default() })
    }

    pub fn start_session(self: &Arc<Self>, handler: RequestHandler) {
        self.state.lock().handler = Some(handler);
        let guard = SessionGuard(self.clone());
        self.runtime.spawn(async move {
            let _guard = guard;
            std::future::pending().await
        });
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    /// Queues `message`. Returns its request id and its reply, which need not be awaited.
    pub fn send_message(
        self: &Arc<Self>,
        thread_id: ThreadId,
        message: Message,
    ) -> (u64, impl Future<Output = Result<Bytes>> + use<>) {
        let ((sender, receiver), mut state) = (oneshot::channel(), self.state.lock());
        state.request_count += 1;
        let request_id = 2 * state.request_count;
        state.queued_ids.insert(request_id);
        if !state.is_closed && message.opcode != Opcode::Forget {
            state.reply_senders.insert(request_id, sender);
        }
        drop(state);
        let delay = self.world.generate_duration(Duration::ZERO..=MAX_READER_DELAY);
        let connection = self.clone();
        self.runtime.spawn(async move {
            connection.world.sleep(delay).await;
            connection.run_handler(&message, request_id, thread_id).await;
        });
        (request_id, async { receiver.await.unwrap_or(Err(Errno::Io.into())) })
    }

    pub fn is_pending(&self, request_id: u64) -> bool {
        self.state.lock().reply_senders.contains_key(&request_id)
    }

    pub async fn wait_for_queued_requests(&self) {
        let queued_ids = self.state.lock().queued_ids.clone();
        while !self.state.lock().queued_ids.is_disjoint(&queued_ids) {
            self.world.sleep(MAX_READER_DELAY).await;
        }
    }

    async fn run_handler(&self, message: &Message, request_id: u64, thread_id: ThreadId) {
        let Message { opcode, node, words, .. } = message;
        tracing::debug!(
            request_id,
            thread_id,
            "{opcode:?} {:x} {words:x?} {}",
            node.0,
            message.payload[..message.payload.len().min(32)].escape_ascii()
        );
        let Some(handler) = self.state.lock().handler.clone() else { return };
        let bytes = message.encode_request(request_id, thread_id);
        let task = handler.handle_request(Request::parse(&bytes).expect("it has a header"));
        self.state.lock().queued_ids.remove(&request_id);
        if let Some(task) = task {
            task.await;
        }
    }

    pub fn deliver_reply(&self, request_id: u64, reply: Result<&[u8], ErrorNumber>) {
        let Some(sender) = self.state.lock().reply_senders.remove(&request_id) else { return };
        tracing::debug!(request_id, length = ?reply.map(<[u8]>::len), "reply");
        let reply = reply.map_err(|ErrorNumber(number)| decode_errno(number).into());
        drop(sender.send(reply.map(Bytes::copy_from_slice)));
    }
}
