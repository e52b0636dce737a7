//! Execution and interruption of requests.

use std::pin::pin;
use std::sync::{Arc, OnceLock};

use futures::future::{BoxFuture, Either, join, select};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_client::{AbandonedChange, RootAccess};
use stripefold_coherence::{Change, ChangeOutcome, KernelId, Threads};
use stripefold_protocol::timing::Tunable;
use stripefold_protocol::{Errno, Error, InodeId, Name, Result};
use tokio::sync::watch;

use crate::adapter::Adapter;
use crate::admission::{Gate, Permit};
use crate::inode_lock::{InodeLock, LockHolder, LockSharing};
use crate::response::Response;
use crate::slow_operations::Opcode;
use crate::wire::InHeader;

const JOB_POLL_INTERVAL: Tunable = Tunable::from_millis(5);

#[derive(Clone, Copy)]
pub struct Caller {
    /// Increases with each request.
    pub request_id: u64,
    pub thread_id: u32,
}

impl Caller {
    /// False for a thread outside the mount's PID namespace.
    pub fn is_visible(self) -> bool {
        self.thread_id != 0
    }
}

#[derive(Default)]
struct PendingRequest {
    is_interrupted: watch::Sender<bool>,
    operation: Option<(Opcode, InodeId)>,
    /// The caller, if it still waits for an operation that can change anything.
    changing_thread_id: Option<u32>,
    abandoned_change: Option<AbandonedChange>,
}

/// The requests that have had to wait, until their replies are written.
#[derive(Default)]
pub struct PendingRequests(Mutex<FxHashMap<u64, PendingRequest>>);

impl PendingRequests {
    /// Returns false if the request is not registered.
    pub fn interrupt(&self, request_id: u64) -> bool {
        self.0
            .lock()
            .get(&request_id)
            .map(|request| request.is_interrupted.send_replace(true))
            .is_some()
    }

    pub async fn wait_for_interrupt(&self, caller: Caller) {
        let mut receiver =
            self.0.lock().entry(caller.request_id).or_default().is_interrupted.subscribe();
        let _ = receiver.wait_for(|is_interrupted| *is_interrupted).await;
    }

    /// The ids of the requests whose opcode and inode `is_selected` accepts.
    pub fn list_requests(&self, is_selected: impl Fn((Opcode, InodeId)) -> bool) -> Vec<u64> {
        let requests = self.0.lock();
        let selected =
            requests.iter().filter(|(_, request)| request.operation.is_some_and(&is_selected));
        selected.map(|(id, _)| *id).collect()
    }

    pub fn is_pending(&self, request_id: u64) -> bool {
        self.0.lock().contains_key(&request_id)
    }

    fn register_call(&self, call: &Call, has_inode_lock: bool) {
        let (Call { caller, opcode, inode, .. }, mut requests) = (call, self.0.lock());
        let request = requests.entry(caller.request_id).or_default();
        request.operation = Some((*opcode, *inode));
        // The write-back of a mapping has no caller.
        let has_caller = has_inode_lock || !matches!(opcode, Opcode::Write);
        request.changing_thread_id =
            (opcode.can_change() && has_caller).then_some(caller.thread_id);
    }

    /// A zombie keeps its fatal signal, so a later unlock would abandon its call again.
    fn clear_changing_thread(&self, caller: Caller) {
        if let Some(request) = self.0.lock().get_mut(&caller.request_id) {
            request.changing_thread_id = None;
        }
    }
}

impl Adapter {
    /// Does not rely on INTERRUPT, which a killed thread sends only when it next gets a CPU.
    pub fn abandon_killed_calls(&self, can_be_exit: bool) {
        self.abandon_killed_commands();
        let requests = &self.pending_requests.0;
        let callers = Vec::from_iter(requests.lock().iter().filter_map(|(id, request)| {
            request.abandoned_change.is_none().then_some((*id, request.changing_thread_id?))
        }));
        for (request_id, thread_id) in callers {
            let is_killed = self.processes.has_fatal_signal(thread_id)
                || can_be_exit && !self.processes.is_observable(thread_id);
            if is_killed && let Some(request) = requests.lock().get_mut(&request_id) {
                let begin_change = || self.client.begin_abandoned_change();
                request.abandoned_change.get_or_insert_with(begin_change);
            }
        }
    }
}

/// One request of the kernel.
pub struct Call {
    pub adapter: Arc<Adapter>,
    pub caller: Caller,
    pub opcode: Opcode,
    /// The inode that the request addresses: the directory, if it carries a name.
    pub inode: InodeId,
    /// The kernel's id of `inode`.
    pub kernel_id: KernelId,
    /// Set if the request uses or changes names or attributes that the kernel caches.
    pub tracking: Option<stripefold_coherence::Request>,
    /// The name that the reply resolves, if any.
    pub name: Option<Name>,
    pub change: Option<Change>,
    /// See [`crate::job_guards::JobGuards::should_refuse`].
    pub is_refused: bool,
    /// The caller's user, if [`crate::job_guards::JobGuards::can_be_from_hidden_job`].
    pub hidden_job_uid: Option<u32>,
    /// For a call of root with a certificate that squashes it, its group and what it needs.
    pub root_accesses: Option<(u32, Vec<(InodeId, RootAccess)>)>,
    /// `None` if the next process can repeat the request, so that a restart need not wait for it.
    pub gate: Option<Gate>,
    /// Set by a handler that has passed `gate` itself.
    pub permit: Option<Permit>,
    /// Set if the caller holds the lock of a regular file.
    pub inode_lock: Option<InodeLock>,
    pub is_truncation: bool,
    /// Those in the reply that differ from the ids.
    pub inode_numbers: OnceLock<FxHashMap<InodeId, u64>>,
}

impl Call {
    pub fn new(
        adapter: &Arc<Adapter>,
        opcode: Opcode,
        header: &InHeader,
        kernel_id: KernelId,
    ) -> Self {
        let caller = Caller { request_id: header.unique, thread_id: header.pid };
        let inode = adapter.coherence.get_inode_id(kernel_id);
        let (tracking, name, change) = Default::default();
        let (gate, permit) = (Some(Gate::Calls), None);
        let is_squashed = header.uid == 0 && adapter.client.get_scope().is_root_squashed;
        let job_guards = adapter.invalidator.get_job_guards();
        Self {
            adapter: adapter.clone(),
            is_refused: job_guards.should_refuse(opcode, header.pid, &adapter.processes),
            hidden_job_uid: Some(header.uid)
                .filter(|uid| job_guards.can_be_from_hidden_job(opcode, header.pid, *uid)),
            root_accesses: is_squashed.then(|| (header.gid, Vec::new())),
            caller,
            opcode,
            inode,
            kernel_id,
            tracking,
            name,
            change,
            gate,
            permit,
            inode_lock: None,
            is_truncation: false,
            inode_numbers: OnceLock::new(),
        }
    }

    pub fn with_gate(self, gate: Option<Gate>) -> Self {
        Self { gate, ..self }
    }

    /// For a request whose caller holds the lock of `inode`.
    pub fn with_inode_lock(mut self, inode: InodeId, sharing: LockSharing) -> Self {
        let holder = LockHolder { request_id: self.caller.request_id, sharing };
        let is_write = matches!(self.opcode, Opcode::Write);
        self.inode_lock = Some(self.adapter.record_lock_holder(inode, holder, is_write));
        self
    }

    /// `list_accesses` gets the inode of the call, and is called only for a squashed root.
    pub fn with_accesses<I: IntoIterator<Item = (InodeId, RootAccess)>>(
        mut self,
        list_accesses: impl FnOnce(InodeId) -> I,
    ) -> Self {
        if let Some((_, accesses)) = &mut self.root_accesses {
            accesses.extend(list_accesses(self.inode));
        }
        self
    }

    pub fn with_access(self, access: RootAccess) -> Self {
        self.with_accesses(|inode| [(inode, access)])
    }

    async fn check_root_accesses(&self) -> Result<()> {
        let Some((gid, accesses)) = &self.root_accesses else { return Ok(()) };
        for (inode, access) in accesses {
            Box::pin(self.adapter.client.check_squashed_root(*gid, *inode, access)).await?;
        }
        Ok(())
    }

    /// Any signal ends the wait, since the mount cannot see the supervisor's `SIGKILL`.
    async fn wait_for_hidden_jobs(&self, uid: u32) -> Result<()> {
        let Adapter { client, coherence, invalidator, pending_requests, .. } = &*self.adapter;
        let target = self.change.as_ref().and_then(|change| change.rename_target.as_ref());
        let target =
            target.map(|((directory, name), _)| (coherence.get_inode_id(*directory), name));
        let (runtime, guards) = (client.get_runtime(), invalidator.get_job_guards());
        let timeout = client.get_cluster().get_settings().get_effective_lease_term();
        while guards.should_wait(uid, (self.inode, target), runtime.now(), timeout) {
            let interrupt = pending_requests.wait_for_interrupt(self.caller);
            if runtime.run_with_timeout(JOB_POLL_INTERVAL.get_value(), interrupt).await.is_ok() {
                return Err(Errno::Interrupted.into());
            }
        }
        Ok(())
    }

    /// Keep the permit until the reply is sent.
    async fn run_admitted<T: Response>(
        &self,
        has_inode_lock: bool,
        operation: impl Future<Output = Result<T>>,
    ) -> (Result<T>, Option<Permit>) {
        let job_result = match self.hidden_job_uid {
            Some(uid) => Box::pin(self.wait_for_hidden_jobs(uid)).await,
            None => Ok(()),
        };
        let admission = self.adapter.invalidator.get_admission();
        let mut permit = match self.gate.filter(|_| self.permit.is_none()) {
            Some(gate) => Some(admission.acquire_permit(gate).await),
            None => None,
        };
        let result = async {
            job_result?;
            if self.is_refused {
                return Err(Errno::NotPermitted.into());
            }
            if matches!(
                self.opcode,
                Opcode::Open | Opcode::Setattr | Opcode::Setxattr | Opcode::Removexattr
            ) {
                self.adapter.coherence.refuse_file_alias(self.kernel_id).await?;
            }
            self.check_root_accesses().await?;
            // The writer can wait for the page of the others.
            if !matches!(self.opcode, Opcode::Read | Opcode::Write) {
                self.adapter.wait_for_split_append(self.caller, self.inode, has_inode_lock).await;
            }
            self.load_inode_numbers(operation.await?).await
        }
        .await;
        if self.gate.is_none() {
            permit = Some(admission.acquire_permit(Gate::Transfers).await);
        }
        (result, permit)
    }

    /// Required before a reply with a timeout.
    pub fn track_request(&mut self) -> stripefold_coherence::Request {
        self.tracking.insert(self.adapter.coherence.begin_request(self.caller.thread_id)).clone()
    }

    /// The task that answers with the result of `operation`. A signal ends the wait only if it ends the process,
    /// so that no program sees `EINTR` for an operation that takes effect.
    pub fn create_task<T: Response>(
        mut self,
        operation: BoxFuture<'static, Result<T>>,
    ) -> BoxFuture<'static, ()> {
        let adapter = &self.adapter;
        adapter.request_count.increment(1);
        let runtime = adapter.client.get_runtime();
        let start = runtime.now();
        if let Some((request, change)) = self.tracking.as_ref().zip(self.change.as_ref()) {
            adapter.coherence.begin_change(request, change);
        }
        // Boxed at once, since each move would copy the whole future.
        Box::pin(async move {
            let (mut is_registered, inode_lock) = (false, self.inode_lock.take());
            let mut operation = pin!(self.run_admitted(inode_lock.is_some(), operation));
            let (result, _permit) = {
                let termination = pin!(async {
                    is_registered = true;
                    self.adapter.pending_requests.register_call(&self, inode_lock.is_some());
                    let monitors = join(self.report_if_slow(start), self.monitor_locks());
                    select(pin!(self.wait_for_fatal_signal()), pin!(monitors)).await;
                });
                match select(operation.as_mut(), termination).await {
                    Either::Left(((result, permit), _)) => (Some(result), permit),
                    Either::Right(_) => (None, None),
                }
            };
            if let Some((request, change)) = self.tracking.as_ref().zip(self.change.as_ref()) {
                let is_applied = matches!(result, Some(Ok(_)));
                let outcome =
                    if is_applied { ChangeOutcome::Applied } else { ChangeOutcome::Failed };
                self.adapter.coherence.end_change(request, change, outcome);
            }
            self.observe_lost_names(match &result {
                Some(result) => result.as_ref().err().map(Error::to_errno),
                None => Some(Errno::Interrupted),
            });
            if let Some(lock) = &inode_lock {
                // A change that outlasts the lock notices that.
                if result.is_some() {
                    drop(lock.end_sharing().await);
                }
                if !matches!(result, Some(Ok(_))) {
                    lock.record_failure();
                }
            }
            // The reply to a change of attributes records its size first.
            let inode_lock = inode_lock.filter(|_| matches!(result, Some(Ok(_))));
            match result {
                Some(Ok(response)) => self.send_reply(Ok(&response.encode_reply(&self))),
                Some(Err(error)) => self.send_error(&error),
                // A lock that is taken after the exit of its process would never be released.
                None if matches!(self.opcode, Opcode::Setlk | Opcode::Flock) => {
                    self.send_reply(Err(Errno::Interrupted))
                }
                None => {
                    let client = &self.adapter.client;
                    let _change = self.opcode.can_change().then(|| client.begin_abandoned_change());
                    self.adapter.pending_requests.clear_changing_thread(self.caller);
                    self.send_reply(Err(Errno::Interrupted));
                    if let (Ok(response), _permit) =
                        stripefold_client::finish_abandoned_call(operation).await
                    {
                        response.discard(&self.adapter);
                        Box::pin(self.invalidate_changes()).await;
                    }
                }
            }
            drop(inode_lock);
            let duration = self.adapter.client.get_runtime().now() - start;
            self.adapter.operations.record_duration(self.opcode, duration);
            if is_registered {
                self.adapter.pending_requests.0.lock().remove(&self.caller.request_id);
            }
        })
    }

    /// Tells the job guards which dentries the reply makes the kernel drop or move.
    fn observe_lost_names(&self, errno: Option<Errno>) {
        let is_lost = match (self.opcode, errno) {
            (Opcode::Lookup, Some(errno)) => errno != Errno::Interrupted,
            (Opcode::Rmdir | Opcode::Rename, None | Some(Errno::NotFound | Errno::Interrupted)) => {
                true
            }
            _ => false,
        };
        let Some(name) = self.name.as_ref().filter(|_| is_lost) else { return };
        let job_guards = self.adapter.invalidator.get_job_guards();
        job_guards.observe_name(self.inode, name, None);
        if let Some(Change { rename_target: Some(((directory, name), _)), .. }) = &self.change {
            job_guards.observe_name(self.adapter.coherence.get_inode_id(*directory), name, None);
        }
    }

    fn send_reply(&self, reply: Result<&[u8], Errno>) {
        let device = self.adapter.invalidator.get_device();
        device.send_reply(self.caller.request_id, reply.map_err(Into::into));
    }

    fn send_error(&self, error: &Error) {
        if error.to_errno() == Errno::Stale {
            self.adapter.coherence.record_repetition(self.caller.thread_id);
        }
        if error.to_errno() == Errno::Io {
            self.adapter.io_error_count.increment(1);
            tracing::warn!(inode = %self.inode, %error, "request failed with EIO");
        }
        self.send_reply(Err(error.to_errno()));
    }

    async fn monitor_locks(&self) {
        let directories = match (&self.change, self.opcode) {
            (Some(change), _) => change.list_directories().collect(),
            (None, Opcode::Lookup | Opcode::Readdir | Opcode::Readdirplus | Opcode::Fsyncdir) => {
                vec![self.kernel_id]
            }
            _ => return,
        };
        self.adapter.coherence.monitor_lock_holder(directories).await
    }

    async fn wait_for_fatal_signal(&self) {
        // A process that closes its files as it dies has already taken its signal.
        if !matches!(self.opcode, Opcode::Flush) {
            self.adapter.pending_requests.wait_for_interrupt(self.caller).await;
        }
        let runtime = self.adapter.client.get_runtime();
        self.adapter.processes.wait_for_fatal_signal(runtime, self.caller.thread_id).await
    }

    /// The kernel was told that the request failed, so its caches lack the request's effects.
    async fn invalidate_changes(&self) {
        self.change.iter().for_each(|change| self.adapter.coherence.invalidate_change(change));
        if let Err(error) = self.adapter.invalidator.drop_pages(InodeId(self.kernel_id.0)).await {
            tracing::debug!(%error, "cannot invalidate after an interrupted request");
        }
    }
}
