//! Execution and interruption of requests.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::Request;
use futures::future::{Either, select};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{Errno, Error, InodeId, Name, Result};
use tokio::sync::watch;

use crate::adapter::Adapter;
use crate::procfs;
use crate::response::{ErrorReply, Response};

/// The kernel sends one INTERRUPT per request, so a later fatal signal is found by polling.
const SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(100);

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

/// Whether each pending request has been interrupted.
#[derive(Default)]
pub struct Interrupts(Mutex<FxHashMap<u64, watch::Sender<bool>>>);

impl Interrupts {
    /// Returns false if the request is not registered.
    pub fn interrupt(&self, request_id: u64) -> bool {
        self.0.lock().get(&request_id).map(|sender| sender.send_replace(true)).is_some()
    }

    /// Registers the request. `Call::run` does so for each request that has to wait.
    pub async fn wait_for_interrupt(&self, caller: Caller) {
        let mut receiver = self.0.lock().entry(caller.request_id).or_default().subscribe();
        let _ = receiver.wait_for(|is_interrupted| *is_interrupted).await;
    }
}

/// One request of the kernel.
pub struct Call {
    pub adapter: Arc<Adapter>,
    pub caller: Caller,
    /// The inode that the request addresses: the directory, if it carries a name.
    pub inode: InodeId,
    /// The entries that the request changes.
    pub entries: Vec<(InodeId, Name)>,
    /// The name that the reply resolves, if any.
    pub name: Option<Name>,
    /// Set for a rename, whose `entries` are the source and the target.
    pub rename_mode: Option<RenameMode>,
    /// The kernel repeats the system call after `ESTALE`.
    pub can_repeat: bool,
}

impl Call {
    pub fn new(adapter: &Arc<Adapter>, request: &Request, inode: InodeId) -> Self {
        let caller = Caller { request_id: request.request_id().0, thread_id: request.pid() };
        adapter.invalidator.record_request(caller);
        let (entries, name, rename_mode) = Default::default();
        Self {
            adapter: adapter.clone(),
            caller,
            inode,
            entries,
            name,
            rename_mode,
            can_repeat: true,
        }
    }

    /// Answers with the result of `operation`. A signal ends the wait only if it ends the process,
    /// so that no program sees `EINTR` for an operation that takes effect. The thread can be parked
    /// before this returns, so it is a handler's last step.
    pub fn run<R, T>(self, reply: R, operation: impl Future<Output = Result<T>> + Send + 'static)
    where
        R: ErrorReply,
        T: Response<R>,
    {
        let adapter = self.adapter.clone();
        adapter.request_count.increment(1);
        if let Some((source, target)) = self.entries.first().zip(self.entries.last()) {
            adapter.change_barrier.begin_change(self.caller, [source.0, target.0]);
        }
        let task = async move {
            let mut is_registered = false;
            let mut operation = pin!(operation);
            let result = {
                let termination = pin!(async {
                    is_registered = true;
                    self.wait_for_fatal_signal().await
                });
                match select(operation.as_mut(), termination).await {
                    Either::Left((result, _)) => Some(result),
                    Either::Right(_) => None,
                }
            };
            if !self.entries.is_empty() {
                self.adapter.end_change(self.caller);
            }
            match result {
                Some(Ok(response)) => self.release_gates(|| response.send(reply, &self)),
                Some(Err(error)) => self.release_gates(|| self.send_error(reply, &error)),
                None => {
                    reply.send_error(Errno::Interrupted);
                    if let Ok(response) = operation.await {
                        response.discard(&self.adapter);
                        self.invalidate_changes().await;
                    }
                    self.release_gates(|| {});
                }
            }
            if is_registered {
                self.adapter.interrupts.0.lock().remove(&self.caller.request_id);
            }
        };
        let runtime = adapter.client.get_runtime();
        let mut is_answered = false;
        runtime.run_woken_tasks(|| is_answered = runtime.poll_then_spawn(task));
        adapter.readers.leave_handler(is_answered);
    }

    /// Like [`Self::run`] for a change of `entries`, which can first make the kernel repeat the
    /// system call. The argument of `operation` is true if the kernel may not repeat it any more.
    pub fn run_change<R, T, F>(self, reply: R, operation: impl FnOnce(bool) -> F + Send + 'static)
    where
        R: ErrorReply,
        T: Response<R>,
        F: Future<Output = Result<T>> + Send,
    {
        let (adapter, caller, entries) = (self.adapter.clone(), self.caller, self.entries.clone());
        let retry =
            adapter.retries.take_retry(caller, &entries, adapter.client.get_runtime().now());
        let (rename_mode, can_repeat) = (self.rename_mode, self.can_repeat && retry.is_none());
        self.run(reply, async move {
            let (client, can_release) = (&adapter.client, can_repeat && caller.is_visible());
            let _guard = client.begin_change(&entries, can_release);
            let needs_lookup = match (rename_mode, &entries[..]) {
                (Some(mode), [(source, name), (target, new_name)]) if can_repeat => {
                    client.prepare_rename(*source, name, *target, new_name, mode).await
                }
                _ => false,
            };
            let result = if can_release && client.should_release_locks(&entries).await {
                Err(Error::Conflict)
            } else if needs_lookup {
                Err(Errno::Stale.into())
            } else {
                operation(retry.is_some()).await
            };
            match result {
                Err(Error::Conflict) if can_release => Err(adapter.release_locks(caller, &entries)),
                result => result,
            }
        });
    }

    fn release_gates(&self, send_reply: impl FnOnce()) {
        let invalidator = &self.adapter.invalidator;
        let gated_directories: Vec<_> = (self.entries.iter().map(|(directory, _)| *directory))
            .filter(|directory| invalidator.prepare_gate_release(*directory, self.caller))
            .collect();
        send_reply();
        for directory in gated_directories {
            invalidator.release_gate(directory, self.caller, self.rename_mode.is_some());
        }
    }

    pub fn send_error(&self, reply: impl ErrorReply, error: &Error) {
        if error.to_errno() == Errno::Stale {
            self.adapter.retries.record_retry(self.caller, self.adapter.client.get_runtime().now());
        }
        if error.to_errno() == Errno::Io {
            self.adapter.io_error_count.increment(1);
            tracing::warn!(inode = %self.inode, %error, "request failed with EIO");
        }
        reply.send_error(error.to_errno());
    }

    async fn wait_for_fatal_signal(&self) {
        self.adapter.interrupts.wait_for_interrupt(self.caller).await;
        loop {
            self.adapter.client.get_runtime().sleep(SIGNAL_POLL_INTERVAL).await;
            if procfs::has_fatal_signal(self.caller.thread_id) {
                return;
            }
        }
    }

    /// The kernel was told that the request failed, so its caches lack the request's effects.
    async fn invalidate_changes(&self) {
        let invalidator = &self.adapter.invalidator;
        let mut result = invalidator.drop_pages(self.inode).await;
        for (directory, name) in self.entries.clone() {
            result = result.and(invalidator.expire_entries(directory, vec![name]).await);
        }
        if let Err(error) = result {
            tracing::debug!(%error, "cannot invalidate after an interrupted request");
        }
    }
}
