//! `/dev/fuse`, as a socket from which fuser reads.
//!
//! fuser calls each handler on a thread of its own. The simulator's thread blocks until that handler has
//! returned, and then runs the handler's task itself, so the two never run at once.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::{Buf, Bytes};
use fuser::{Config, InitFlags, Session, SessionACL};
use futures::channel::oneshot;
use parking_lot::Mutex;
use stripefold_coherence::{KernelId, ThreadId};
use stripefold_fuse::{RequestHandler, TaskSpawner};
use stripefold_platform::{BoxFuture, Runtime};
use stripefold_protocol::{Errno, Result};
use stripefold_sim_platform::World;

use super::messages::{Message, Opcode, pack_fields};

const MAX_REPLY_BYTES: usize = 64 << 10;
/// The id of INIT, and of the request that follows each other one. Its reply shows that the previous
/// handler has returned.
const BARRIER_REQUEST_ID: u64 = 1;
/// A real mount has several reader threads, so its handlers start in any order.
const MAX_READER_DELAY: Duration = Duration::from_micros(20);

pub struct Connection {
    world: World,
    runtime: Runtime,
    socket: UnixDatagram,
    /// The other end of `socket`.
    pub device: UnixDatagram,
    reply_buffer: Mutex<Vec<u8>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    request_count: u64,
    /// The requests that have not been through their handlers.
    queued_ids: BTreeSet<u64>,
    reply_senders: BTreeMap<u64, oneshot::Sender<Result<Bytes>>>,
    handler_task: Option<BoxFuture<'static, ()>>,
    is_closed: bool,
}

/// Dropped with the mount's process.
struct SessionGuard(Arc<Connection>, Option<JoinHandle<()>>);

impl Drop for SessionGuard {
    fn drop(&mut self) {
        self.0.shut_down_socket();
        drop(self.1.take().map(JoinHandle::join));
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
        let (socket, device) = UnixDatagram::pair().expect("a socket pair can be created");
        let reply_buffer = vec![0; MAX_REPLY_BYTES].into();
        let (world, runtime) = (world.clone(), runtime.clone());
        Arc::new(Self { world, runtime, socket, device, reply_buffer, state: Mutex::default() })
    }

    pub fn create_task_spawner(self: &Arc<Self>) -> TaskSpawner {
        let connection = self.clone();
        Box::new(move |task| connection.state.lock().handler_task = Some(task))
    }

    /// Returns the flags in the reply to INIT.
    pub fn start_session(
        self: &Arc<Self>,
        handler: RequestHandler,
        minor_version: u32,
        offered_flags: InitFlags,
    ) -> InitFlags {
        let (flags, readahead) = (offered_flags.bits(), MAX_REPLY_BYTES as u32);
        let words =
            [pack_fields(7, minor_version), pack_fields(readahead, flags as u32), flags >> 32];
        let request = Message::new(Opcode::Init, KernelId(0), &words).add_bytes(&[0; 40]);
        self.write_request(&request, BARRIER_REQUEST_ID, 0);
        let device = self.device.try_clone().expect("the socket can be duplicated");
        let session = Session::from_fd(handler, device.into(), SessionACL::All, Config::default());
        let (session, connection) = (session.expect("INIT succeeds"), self.clone());
        let thread = std::thread::spawn(move || {
            drop(session.run());
            connection.shut_down_socket();
        });
        let guard = SessionGuard(self.clone(), Some(thread));
        self.runtime.spawn(async move {
            let _guard = guard;
            std::future::pending().await
        });
        let mut reply = self.read_reply().expect("INIT has a reply").2;
        let [_, _, _, low_flags, .., high_flags] = [(); 9].map(|()| reply.get_u32_le());
        InitFlags::from_bits_retain(pack_fields(low_flags, high_flags))
    }

    fn shut_down_socket(&self) {
        drop([&self.socket, &self.device].map(|end| end.shutdown(std::net::Shutdown::Both)));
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
        self.write_request(message, request_id, thread_id);
        self.write_request(
            &Message::new(Opcode::Bmap, KernelId(0), &[0; 2]),
            BARRIER_REQUEST_ID,
            0,
        );
        let failure = "a handler has panicked on the thread of fuser";
        while self.deliver_reply().expect(failure) != BARRIER_REQUEST_ID {}
        self.state.lock().queued_ids.remove(&request_id);
        let Some(mut task) = self.state.lock().handler_task.take() else { return };
        std::future::poll_fn(|context| {
            let poll = task.as_mut().poll(context);
            while self.has_reply() && self.deliver_reply().is_some() {}
            poll
        })
        .await;
    }

    fn write_request(&self, message: &Message, request_id: u64, thread_id: ThreadId) {
        let result = self.socket.send(&message.encode_request(request_id, thread_id));
        result.expect("the session is running");
    }

    fn has_reply(&self) -> bool {
        rustix::io::ioctl_fionread(&self.socket).is_ok_and(|length| length > 0)
    }

    /// Returns the request id, the error number and the body.
    fn read_reply(&self) -> Option<(u64, i32, Bytes)> {
        let mut buffer = self.reply_buffer.lock();
        let length = self.socket.recv(&mut buffer).ok()?;
        let mut reply = buffer.get(size_of::<u32>()..length)?;
        let (error, request_id) = (reply.get_i32_le(), reply.get_u64_le());
        Some((request_id, -error, Bytes::copy_from_slice(reply)))
    }

    /// Wakes the sender of the next reply's request, and returns its id.
    fn deliver_reply(&self) -> Option<u64> {
        let (request_id, errno, body) = self.read_reply()?;
        if let Some(sender) = self.state.lock().reply_senders.remove(&request_id) {
            tracing::debug!(request_id, errno, length = body.len(), "reply");
            drop(sender.send(if errno == 0 { Ok(body) } else { Err(decode_errno(errno).into()) }));
        }
        Some(request_id)
    }
}
