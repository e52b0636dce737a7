//! The mount's end of the command channel.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::channel::oneshot;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefold_client::{
    AbandonedChange, DirectoryHandle, TemporaryTreeHandle, TreeWatcher, WriteWatch,
};
use stripefold_coherence::KernelId;
use stripefold_platform::{BoxFuture, Instant};
use stripefold_protocol::{
    Capability, Errno, Error, InodeId, Result, UserCredentials, decode, encode,
};
use tokio::sync::{Notify, Semaphore, mpsc, watch};

use super::messages::*;
use super::restart::{RestartRequests, is_restart_command};
use super::temporary_trees::TemporaryTrees;
use super::{CommandContext, ListArguments, MountCommand, Refusal};
use crate::adapter::{Adapter, CallerIds};
use crate::job_guards::{GuardRegistration, JobGuard};

const POLL_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_RUNNING_COMMANDS: usize = 256;
const MAX_WAITING_COMMANDS: usize = 16_384;
const MAX_QUEUED_INPUT_CHUNKS: usize = 64;

/// Returns the encoding of `Ok(reply)`.
type Handler = for<'a> fn(Bytes, &'a CommandContext) -> BoxFuture<'a, anyhow::Result<Vec<u8>>>;

pub struct CommandServer {
    /// With [`MountCommand::IS_MUTATING`] and [`MountCommand::IS_WAITING`].
    handlers: FxHashMap<&'static str, (Handler, bool, bool)>,
    /// By directory handle.
    channels: Mutex<FxHashMap<u64, Arc<Channel>>>,
    pub(super) command_permits: Arc<Semaphore>,
    waiter_permits: stripefold_client::UserShares,
    callers: Mutex<Vec<CommandCaller>>,
    pub(super) temporary_trees: TemporaryTrees,
    pub restarts: RestartRequests,
    /// Ends the pending polls, which would delay a restart.
    pub pause_started: Notify,
}

/// The thread that has started a mutating command.
struct CommandCaller {
    thread_id: u32,
    handle: u64,
    start_time: Instant,
    /// Cancelled at the end of the command.
    abandonment: oneshot::Sender<AbandonedChange>,
}

#[derive(Serialize, Deserialize)]
pub struct SavedChannel {
    handle: u64,
    directory: InodeId,
    token: DirectoryToken,
    is_writable: bool,
    command: Option<SavedCommand>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    temporary_tree: Option<(KernelId, TemporaryTreeHandle)>,
    /// Not in `temporary_tree`, so that no release can take it for a tree to remove.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    kept_tree: Option<TemporaryTreeHandle>,
    /// With whether the workspace is detached.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    job_guard: Option<(JobGuard, bool)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    write_watch: Option<SavedWatch>,
}

#[derive(Serialize, Deserialize)]
struct SavedWatch {
    first_loss: Option<Error>,
}

#[derive(Serialize, Deserialize)]
struct SavedCommand {
    /// Only a running restart has none.
    unsent_output: Option<Bytes>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_waiting: bool,
}

struct Channel {
    directory: InodeId,
    token: DirectoryToken,
    is_writable: AtomicBool,
    is_admin: AtomicBool,
    command: tokio::sync::Mutex<Option<RunningCommand>>,
    kept_tree: OnceLock<TemporaryTreeHandle>,
    job_guard: OnceLock<GuardRegistration>,
    write_watch: OnceLock<Arc<WriteWatch>>,
    watcher: Arc<Mutex<Option<TreeWatcher>>>,
}

impl Channel {
    fn new(directory: InodeId, token: DirectoryToken) -> Self {
        let (is_writable, is_admin, command, kept_tree, job_guard, write_watch, watcher) =
            Default::default();
        Self {
            directory,
            token,
            is_writable,
            is_admin,
            command,
            kept_tree,
            job_guard,
            write_watch,
            watcher,
        }
    }
}

struct RunningCommand {
    input: Option<mpsc::Sender<Option<Bytes>>>,
    progress: watch::Receiver<Progress>,
    completion: oneshot::Receiver<Bytes>,
    refusal: Arc<OnceLock<Refusal>>,
    unsent_output: Option<Bytes>,
    is_restart: bool,
    is_waiting: bool,
}

impl RunningCommand {
    fn can_be_replaced(&self) -> bool {
        self.is_waiting && self.unsent_output.as_ref().is_some_and(Bytes::is_empty)
    }

    /// `None` while the command runs.
    fn find_output(&mut self) -> Option<Bytes> {
        if self.unsent_output.is_none() {
            self.unsent_output = self.completion.try_recv().ok()?;
        }
        self.unsent_output.clone()
    }
}

impl CommandServer {
    pub const OPCODE: u32 = COMMAND_OPCODE;
    pub const WRITE_PROOF_XATTR_NAME: &str = WRITE_PROOF_XATTR_NAME;

    pub fn new() -> Self {
        let (handlers, channels, callers, temporary_trees, restarts, pause_started) =
            Default::default();
        let command_permits = Arc::new(Semaphore::new(MAX_RUNNING_COMMANDS));
        let mut server = Self {
            handlers,
            channels,
            callers,
            temporary_trees,
            command_permits,
            waiter_permits: stripefold_client::UserShares::new(MAX_WAITING_COMMANDS),
            restarts,
            pause_started,
        };
        super::register_commands(&mut server);
        server
    }

    pub(super) fn register_command<C: MountCommand>(&mut self) {
        let handler: Handler = |arguments, context| {
            Box::pin(async move {
                // Commands read the shard, which can lack a new directory. Each reports a failure itself.
                drop(context.client.drain_inode_log(context.directory).await);
                let reply = decode::<C>(&arguments)?.execute(context).await?;
                Ok(encode(&Ok::<_, String>(reply)))
            })
        };
        self.handlers.insert(C::NAME, (handler, C::IS_MUTATING, C::IS_WAITING));
    }

    fn find_channel(&self, token: &[u8]) -> Option<Arc<Channel>> {
        self.channels.lock().values().find(|channel| channel.token.0 == token).cloned()
    }

    pub(super) fn find_directory(&self, token: DirectoryToken) -> Option<InodeId> {
        self.find_channel(&token.0).map(|channel| channel.directory)
    }

    pub(super) fn set_kept_tree(&self, token: DirectoryToken, tree: TemporaryTreeHandle) {
        self.find_channel(&token.0).inspect(|channel| drop(channel.kept_tree.set(tree)));
    }

    pub(super) fn set_job_guard(&self, token: DirectoryToken, guard: GuardRegistration) {
        self.find_channel(&token.0).inspect(|channel| drop(channel.job_guard.set(guard)));
    }

    pub(super) fn set_write_watch(&self, token: DirectoryToken, watch: Arc<WriteWatch>) {
        self.find_channel(&token.0).inspect(|channel| drop(channel.write_watch.set(watch)));
    }

    pub(super) fn find_write_watch(&self, token: DirectoryToken) -> Option<Arc<WriteWatch>> {
        self.find_channel(&token.0)?.write_watch.get().cloned()
    }

    pub(super) fn find_watcher_slot(
        &self,
        token: DirectoryToken,
    ) -> Option<Arc<Mutex<Option<TreeWatcher>>>> {
        Some(self.find_channel(&token.0)?.watcher.clone())
    }

    /// The kernel has let the holder of `token` set an attribute of `directory`.
    pub fn record_write_proof(&self, directory: InodeId, token: &[u8]) -> Result<()> {
        let channel = self.find_channel(token).filter(|channel| channel.directory == directory);
        channel.ok_or(Errno::InvalidArgument)?.is_writable.store(true, Relaxed);
        Ok(())
    }

    /// Returns false if a GETXATTR of `name` is no such proof.
    pub fn record_admin_proof(&self, name: &[u8]) -> bool {
        let find_channel = || {
            let digits =
                str::from_utf8(name.strip_prefix(ADMIN_PROOF_XATTR_PREFIX.as_bytes())?).ok()?;
            self.find_channel(&u128::from_str_radix(digits, 16).ok()?.to_le_bytes())
        };
        find_channel().inspect(|channel| channel.is_admin.store(true, Relaxed)).is_some()
    }

    /// True if no command but one restart is running. Exact only while no ioctl is.
    pub fn is_only_restarting(&self) -> bool {
        let is_running = |command: &mut RunningCommand| {
            !command.is_restart && !command.is_waiting && command.find_output().is_none()
        };
        let is_busy = |channel: &Arc<Channel>| {
            channel
                .command
                .try_lock()
                .is_ok_and(|mut command| command.as_mut().is_some_and(is_running))
        };
        !self.channels.lock().values().any(is_busy)
            && self.command_permits.available_permits() + 1 >= MAX_RUNNING_COMMANDS
    }

    pub fn save_state(&self) -> Vec<SavedChannel> {
        let save_channel = |(&handle, channel): (&u64, &Arc<Channel>)| SavedChannel {
            handle,
            directory: channel.directory,
            token: channel.token,
            is_writable: channel.is_writable.load(Relaxed),
            temporary_tree: self.temporary_trees.lock().get(&channel.token).cloned(),
            kept_tree: channel.kept_tree.get().cloned(),
            job_guard: channel.job_guard.get().and_then(GuardRegistration::save_state),
            write_watch: (channel.write_watch.get())
                .map(|watch| SavedWatch { first_loss: watch.find_possible_loss() }),
            command: channel.command.try_lock().ok().and_then(|mut command| {
                let command = command.as_mut()?;
                let interruption = encode(&Ok::<Option<()>, String>(None)).into();
                let interruption = command.is_waiting.then_some(interruption);
                let unsent_output = command.find_output().or(interruption);
                Some(SavedCommand { unsent_output, is_waiting: command.is_waiting })
            }),
        };
        self.channels.lock().iter().map(save_channel).collect()
    }

    /// Ends the restart command, with `failure` if there is one.
    pub fn restore_state(
        &self,
        adapter: &Arc<Adapter>,
        channels: Vec<SavedChannel>,
        failure: Option<String>,
    ) {
        let restart_output =
            Bytes::from(encode(&failure.map_or(Ok(env!("CARGO_PKG_VERSION")), Err)));
        for saved in channels {
            let SavedChannel { handle, directory, token, is_writable, command, .. } = saved;
            let command = command.map(|command| RunningCommand {
                input: Some(mpsc::channel(1).0),
                progress: watch::channel(Progress::default()).1,
                completion: oneshot::channel().1,
                refusal: Arc::default(),
                unsent_output: command.unsent_output.or(Some(restart_output.clone())),
                is_restart: false,
                is_waiting: command.is_waiting,
            });
            let (is_writable, command) = (is_writable.into(), command.into());
            let channel = Channel { is_writable, command, ..Channel::new(directory, token) };
            self.channels.lock().insert(handle, channel.into());
            if let Some((kernel_id, tree)) = saved.temporary_tree {
                adapter.keep_temporary_tree((token, kernel_id), tree);
            }
            if let Some(tree) = saved.kept_tree {
                adapter.renew_kept_tree(token, tree);
            }
            if let Some((guard, is_detached)) = saved.job_guard {
                let guards = adapter.invalidator.get_job_guards();
                self.set_job_guard(token, guards.insert_guard(token, guard, is_detached));
            }
            if let Some(SavedWatch { first_loss }) = saved.write_watch {
                self.set_write_watch(
                    token,
                    adapter.client.get_trees().watch_writes(directory, first_loss),
                );
            }
        }
    }

    pub fn close_channel(&self, handle: u64) {
        let _channel = self.channels.lock().remove(&handle);
    }
}

impl Adapter {
    /// An exit releases POSIX locks before it closes the channel.
    pub(crate) fn abandon_killed_commands(&self) {
        let mut callers = self.commands.callers.lock();
        callers.retain(|caller| !caller.abandonment.is_canceled());
        let is_gone = |caller: &mut CommandCaller| {
            let is_closed = !self.commands.channels.lock().contains_key(&caller.handle);
            is_closed || self.processes.is_terminated(caller.thread_id)
        };
        for caller in callers.extract_if(.., is_gone) {
            drop(caller.abandonment.send(self.client.begin_abandoned_command(caller.start_time)));
        }
    }

    /// Answers one ioctl on the open directory `handle`. The calling thread is blocked in it, so
    /// `/proc` shows the credentials with which it was sent.
    pub async fn handle_command_frame(
        self: &Arc<Self>,
        kernel_id: KernelId,
        handle: u64,
        frame: &[u8],
        (thread_id, ids): CallerIds,
    ) -> Result<Bytes> {
        let (uid, gid) = ids.ok_or(Errno::AccessDenied)?;
        let message = decode_frame(frame)?;
        let directory = self.coherence.get_inode_id(kernel_id);
        let create_channel = || Arc::new(Channel::new(directory, DirectoryToken(rand::random())));
        let channel =
            self.commands.channels.lock().entry(handle).or_insert_with(create_channel).clone();
        let mut command = channel.command.lock().await;
        let status = match (message, &mut *command) {
            (Message::Open, _) => Status::Opened(channel.token),
            (Message::GetRefusal, Some(command)) => Status::Refused(command.refusal.get().copied()),
            (Message::Start { name, arguments }, previous)
                if previous.as_ref().is_none_or(RunningCommand::can_be_replaced) =>
            {
                let credentials = self.processes.read_credentials(thread_id, uid, gid);
                *command = Some(self.start_command(
                    &channel,
                    (kernel_id, handle),
                    (thread_id, credentials),
                    name,
                    arguments,
                ));
                Status::Running(Progress::default())
            }
            (Message::Input(chunk), Some(RunningCommand { input: Some(input), progress, .. })) => {
                input.send(Some(chunk)).await.map_err(|_| Errno::BadFileHandle)?;
                Status::Running(*progress.borrow())
            }
            (Message::Poll, Some(command)) => self.poll_command(command).await?,
            _ => return Err(Errno::InvalidArgument.into()),
        };
        encode_frame(&status).map(Bytes::from)
    }

    fn start_command(
        self: &Arc<Self>,
        channel: &Channel,
        (kernel_id, handle): (KernelId, u64),
        (thread_id, credentials): (u32, UserCredentials),
        name: String,
        arguments: Bytes,
    ) -> RunningCommand {
        let (input, input_receiver) = mpsc::channel(MAX_QUEUED_INPUT_CHUNKS);
        let (progress_sender, progress) = watch::channel(Progress::default());
        let (completion_sender, completion) = oneshot::channel();
        let (is_restart, owner) = (is_restart_command(&name), rustix::process::geteuid());
        // `/proc` does not show the capabilities of a hidden caller.
        let is_hidden_admin =
            credentials.groups.is_none() && credentials.uid == 0 && channel.is_admin.load(Relaxed);
        let credentials = if is_hidden_admin {
            UserCredentials { gid: credentials.gid, ..UserCredentials::ROOT }
        } else {
            credentials
        };
        let context = CommandContext {
            is_operator: credentials.has_capability(Capability::SysAdmin)
                || !owner.is_root() && credentials.uid == owner.as_raw(),
            client: self.client.clone(),
            caller_ids: (thread_id, credentials.uid),
            credentials: self.client.get_scope().map_credentials(credentials),
            directory: channel.directory,
            handle: DirectoryHandle(handle),
            adapter: self.clone(),
            kernel_id,
            token: channel.token,
            progress: progress_sender,
            input: input_receiver.into(),
            permit: Mutex::default(),
        };
        let is_writable = channel.is_writable.load(Relaxed);
        let ((sender, abandonment), start_time) =
            (oneshot::channel(), self.client.get_runtime().now());
        let is_waiting = matches!(self.commands.handlers.get(&*name), Some((_, _, true)));
        if let Some((_, true, _)) = self.commands.handlers.get(&*name) {
            let mut callers = self.commands.callers.lock();
            callers.retain(|caller| !caller.abandonment.is_canceled());
            callers.push(CommandCaller { thread_id, handle, start_time, abandonment: sender });
        }
        let execution = async move {
            let Self { commands, coherence, .. } = &*context.adapter;
            let (handler, is_mutating, _) = *(commands.handlers.get(&*name))
                .ok_or(Refusal::UnknownCommand)
                .with_context(|| format!("the mount has no command {name:?}"))?;
            ensure!(is_writable || !is_mutating, "command {name:?} needs a writable mount");
            let _waiter_permit = (is_waiting.then(|| commands.waiter_permits.try_acquire_permit(context.credentials.uid)))
                .map(|permit| {
                    permit.with_context(|| format!("your waiters exceed their share of the mount's limit of {MAX_WAITING_COMMANDS}"))
                })
                .transpose()?;
            if !is_waiting {
                context.acquire_permit().await?;
            }
            // These two concern the process, and not the directory.
            if !is_restart && name != ListArguments::NAME {
                context.check_openable(context.directory).await?;
            }
            if !is_mutating {
                return handler(arguments, &context).await;
            }
            let result =
                context.finish_command(handler(arguments, &context), start_time, abandonment).await;
            coherence.invalidate_directory(kernel_id);
            result
        };
        let refusal = Arc::new(OnceLock::new());
        let shared_refusal = refusal.clone();
        self.client.get_runtime().spawn(async move {
            let encode_error = |error| {
                Refusal::find_in_error(&error).map(|refusal| shared_refusal.set(refusal));
                encode(&Err::<(), _>(format!("{error:#}")))
            };
            drop(completion_sender.send(execution.await.unwrap_or_else(encode_error).into()));
        });
        RunningCommand {
            input: Some(input),
            progress,
            completion,
            refusal,
            unsent_output: None,
            is_restart,
            is_waiting,
        }
    }

    async fn poll_command(&self, command: &mut RunningCommand) -> Result<Status> {
        if let Some(input) = command.input.take() {
            // This fails if the command has ended.
            drop(input.send(None).await);
        }
        let output = match &mut command.unsent_output {
            Some(output) => output,
            output => {
                let runtime = self.client.get_runtime();
                let pause = self.commands.pause_started.notified();
                tokio::select! {
                    result = &mut command.completion => output.insert(result.map_err(|_| Errno::Io)?),
                    _ = runtime.run_with_timeout(POLL_TIMEOUT, pause) => {
                        return Ok(Status::Running(*command.progress.borrow()));
                    }
                }
            }
        };
        let chunk = output.split_to(output.len().min(MAX_CHUNK_BYTES));
        Ok(Status::Output { chunk, is_last: output.is_empty() })
    }
}
