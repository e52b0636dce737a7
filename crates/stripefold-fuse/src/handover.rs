//! Passes the kernel's connection to the next process of a mount. See docs/design/mount-restart.md.

use std::ffi::OsString;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stripefold_client::{Client, SavedClient, SuspensionCause};
use stripefold_coherence::SavedCoherence;
use stripefold_protocol::InodeId;

use crate::adapter::Adapter;
use crate::admission::Gate;
use crate::commands::{RestartRequest, SavedChannel};
use crate::connection::{Connection, KernelOffer};
use crate::filesystem::{CAPABILITIES, RequestHandler};
use crate::mount::{Mount, MountOptions, connect_handler, create_handler, serve_requests};
use crate::permissions::PermissionRecords;
use crate::readers::Readers;
use crate::root_binding::{BOUND_ROOT_NODE, RootBinding, read_device};
use crate::snapshot_server::SavedConnection;
use crate::syncfs::ReportedLoss;
use crate::wire::{INodeNo, InitFlags};

/// Limits the attempts to find a moment at which no request or command is running.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(60);
/// A running request can depend on a paused one. The gates then open, and the timeout doubles.
const MIN_DRAIN_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_DRAIN_TIMEOUT: Duration = Duration::from_millis(800);
/// The time between two drains doubles too, since each stops all calls while one waits for the cluster.
const MAX_DRAIN_INTERVAL: Duration = Duration::from_secs(8);

/// The result of INIT, which the kernel sends only once.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct KernelProtocol {
    version: (u32, u32),
    offered_flags: u64,
    requested_flags: u64,
}

impl KernelProtocol {
    fn from_offer(KernelOffer { version, flags }: KernelOffer) -> Self {
        Self {
            version,
            offered_flags: flags.bits(),
            requested_flags: (CAPABILITIES & flags).bits(),
        }
    }

    fn to_offer(self) -> KernelOffer {
        KernelOffer {
            version: self.version,
            flags: InitFlags::from_bits_retain(self.offered_flags),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct SavedMount {
    protocol: KernelProtocol,
    root: InodeId,
    is_root_bound: bool,
    binding: Option<(OsString, (u32, u32))>,
    client: SavedClient,
    coherence: SavedCoherence,
    channels: Vec<SavedChannel>,
    opening_files: FxHashMap<InodeId, u32>,
    /// Unused. Release 0.4.0 refuses a state without it.
    setid_filter: Vec<(u16, u64)>,
    acl_filter: Vec<(u16, u64)>,
    overlay_filter: Vec<(u16, u64)>,
    snapshot_connections: Vec<SavedConnection>,
    /// It outlasts an `execve` of the main thread.
    has_watchdog: bool,
    permissions: PermissionRecords,
    is_fenced: bool,
    /// See [`RestartRequest::should_end_fence`].
    #[serde(default)]
    should_end_fence: bool,
    reported_loss: Option<ReportedLoss>,
}

/// The steps of a restart in the running process.
#[derive(Clone)]
pub struct Handover {
    pub(crate) adapter: Arc<Adapter>,
    pub(crate) connection: Arc<Connection>,
    pub(crate) readers: Arc<Readers>,
    pub(crate) binding: Option<RootBinding>,
}

struct LeaseSuspension(Client);

impl Drop for LeaseSuspension {
    fn drop(&mut self) {
        self.0.suspend_leases(Duration::ZERO, SuspensionCause::Restart);
    }
}

impl Handover {
    pub fn get_device(&self) -> BorrowedFd<'_> {
        self.connection.as_fd()
    }

    /// Cancel-safe.
    pub async fn wait_for_restart_command(&self) -> RestartRequest {
        self.adapter.commands.restarts.receive_request().await
    }

    /// Ends all running work and commits all changes. Requests wait until the result is dropped.
    pub async fn pause_mount(&self) -> Result<impl Sized + use<>> {
        let Adapter { client, commands, .. } = &*self.adapter;
        let runtime = client.get_runtime();
        client.flush_accesses().await;
        let (deadline, mut drain_timeout) = (runtime.now() + PAUSE_TIMEOUT, MIN_DRAIN_TIMEOUT);
        let mut drain_interval = MIN_DRAIN_TIMEOUT;
        client.flush_disk_cache().await;
        loop {
            let mut obstacle = "another command on the mount is still running";
            let mut delay = drain_timeout;
            if commands.is_only_restarting() {
                client.commit_changes().await.context("cannot commit the open files")?;
                let suspension = LeaseSuspension(client.clone());
                client.suspend_leases(Duration::MAX, SuspensionCause::Restart);
                match runtime.run_with_timeout(drain_timeout, self.close_gates()).await {
                    Ok(gates) if commands.is_only_restarting() => {
                        client.commit_changes().await.context("cannot commit the open files")?;
                        return Ok((client.pause_mutations().await?, gates, suspension));
                    }
                    Ok(_) => {}
                    Err(_) => {
                        obstacle = "requests are still waiting for the cluster";
                        (delay, drain_interval) =
                            (drain_interval, MAX_DRAIN_INTERVAL.min(2 * drain_interval));
                    }
                }
            }
            ensure!(runtime.now() < deadline, "after {PAUSE_TIMEOUT:?}, {obstacle}");
            tracing::info!(obstacle, "delaying the restart");
            runtime.sleep_until(deadline.min(runtime.now() + delay)).await;
            drain_timeout = MAX_DRAIN_TIMEOUT.min(2 * drain_timeout);
        }
    }

    async fn close_gates(&self) -> impl Sized + use<> {
        let Adapter { client, commands, invalidator, .. } = &*self.adapter;
        let admission = invalidator.get_admission();
        let end_polls = async { commands.pause_started.notify_waiters() };
        (
            admission.close_gate(Gate::NameInvalidations).await,
            admission.close_gate(Gate::Helpers).await,
            futures::future::join(admission.close_gate(Gate::Calls), end_polls).await,
            client.pause_lock_returns().await,
            admission.close_gate(Gate::PageInvalidations).await,
            admission.close_gate(Gate::Transfers).await,
        )
    }

    /// The last step before `execve`. Take no lock until the result is dropped.
    pub fn suspend_readers(&self) -> Result<impl Sized + use<>> {
        let inheritance = self.adapter.snapshots.allow_inheritance()?;
        let thread_count = self.readers.get_handler_counts().len();
        Ok((crate::reader_suspension::suspend_readers(thread_count)?, inheritance))
    }

    /// Only the state of a paused mount can be resumed.
    pub fn save_state(&self, should_end_fence: bool) -> SavedMount {
        let adapter = &self.adapter;
        let mappable_files = adapter.client.get_open_files().list_mappable_files();
        mappable_files.into_iter().for_each(|inode| adapter.reject_unlocked_loads(inode));
        SavedMount {
            protocol: KernelProtocol::from_offer(*adapter.kernel_offer.wait()),
            root: InodeId(adapter.invalidator.to_kernel_id(INodeNo::ROOT).0),
            is_root_bound: adapter.invalidator.is_root_bound(),
            binding: self
                .binding
                .clone()
                .map(|binding| (binding.mountpoint.into(), binding.device)),
            client: adapter.client.save_state(should_end_fence),
            coherence: adapter.coherence.save_state(),
            channels: adapter.commands.save_state(),
            opening_files: adapter.opening_files.lock().clone(),
            setid_filter: Vec::new(),
            acl_filter: adapter.acls.filter.save_state(),
            overlay_filter: adapter.overlay_directories.save_state(),
            snapshot_connections: adapter.snapshots.save_state(),
            has_watchdog: true,
            reported_loss: adapter.reported_loss.lock().clone(),
            is_fenced: adapter.client.find_fence().is_some(),
            should_end_fence,
            permissions: adapter.kernel_permissions.0.lock().clone(),
        }
    }
}

/// The steps of a restart in the next process.
pub struct Resumption {
    saved: SavedMount,
    handler: RequestHandler,
    options: MountOptions,
}

impl Resumption {
    /// Has no effect on the kernel or the cluster. `client` must be unused.
    pub fn prepare_session(
        client: Client,
        saved: SavedMount,
        options: &MountOptions,
    ) -> Result<Self> {
        let options = MountOptions { root: saved.root, ..options.clone() };
        let root_node = if saved.is_root_bound { BOUND_ROOT_NODE } else { INodeNo::ROOT };
        let (handler, offer) =
            (create_handler(client, &options, root_node)?, saved.protocol.to_offer());
        handler.accept_offer(offer);
        let [required_flags, active_flags] = [KernelProtocol::from_offer(offer), saved.protocol]
            .map(|protocol| protocol.requested_flags);
        ensure!(
            required_flags == active_flags,
            "it needs the FUSE flags {required_flags:#x} instead of {active_flags:#x}; unmount and mount again"
        );
        let refusal = "a kernel before 6.9 cannot resend requests; unmount and mount again";
        ensure!(offer.flags.contains(InitFlags::FUSE_HAS_RESEND), refusal);
        Ok(Self { saved, handler, options })
    }

    /// Serves the connection `device`. The restart command gets `failure`.
    pub fn resume_mount(self, device: BorrowedFd, failure: Option<String>) -> io::Result<Mount> {
        let Self { saved, handler, options } = self;
        let handover =
            connect_handler(handler, Connection(device.try_clone_to_owned()?), &options)?;
        let adapter = handover.adapter.clone();
        // Before the client, whose pins ask which inodes the kernel has.
        *adapter.kernel_permissions.0.lock() = saved.permissions;
        adapter.client.restore_state(saved.client);
        // A script holds nothing between its commands, so only the operator knows that none is left.
        // A channel besides that of the restart, or a working directory, disproves the operator.
        let device = saved.binding.as_ref().map(|(_, device)| *device).filter(|_| saved.is_fenced);
        let process_ids = device.map(list_processes_on_device).unwrap_or_default();
        let has_jobs = saved.channels.len() > 1 || !process_ids.is_empty();
        if saved.is_fenced && (!saved.should_end_fence || has_jobs) {
            adapter.client.restore_fence();
        }
        let is_still_fenced = saved.is_fenced && adapter.client.find_fence().is_some();
        let failure = failure.or_else(|| {
            is_still_fenced.then(|| describe_remaining_fence(saved.should_end_fence, &process_ids))
        });
        adapter.coherence.restore_state(saved.coherence);
        adapter.commands.restore_state(&adapter, saved.channels, failure);
        *adapter.opening_files.lock() = saved.opening_files;
        *adapter.reported_loss.lock() = saved.reported_loss;
        adapter.acls.filter.restore_state(saved.acl_filter);
        adapter.overlay_directories.restore_state(saved.overlay_filter);
        adapter.snapshots.restore_state(saved.snapshot_connections)?;
        let binding = saved.binding.map(|(path, device)| {
            adapter.binding.get_or_init(|| RootBinding { mountpoint: path.into(), device }).clone()
        });
        // Before the first read, or a request of this process would arrive twice.
        handover.connection.resend_requests()?;
        let mut mount = serve_requests(handover)?;
        if let Some(binding) = binding {
            mount.set_binding(binding, saved.has_watchdog);
        }
        Ok(mount)
    }
}

/// The processes with a thread whose working directory is on the file system `device`. Sends no FUSE request.
fn list_processes_on_device(device: (u32, u32)) -> Vec<u32> {
    let find_process = |entry: std::fs::DirEntry| {
        let id = entry.file_name().to_str()?.parse().ok()?;
        // The process's own `cwd` is absent once its main thread has exited.
        let mut threads = std::fs::read_dir(entry.path().join("task")).ok()?.flatten();
        let is_on_device = |thread: std::fs::DirEntry| {
            read_device(&thread.path().join("cwd")).is_ok_and(|found| found == device)
        };
        threads.any(is_on_device).then_some(id)
    };
    std::fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(find_process).collect()
}

fn describe_remaining_fence(should_end_fence: bool, process_ids: &[u32]) -> String {
    let cause = match (should_end_fence, process_ids) {
        (false, _) => "a running job would continue without its lost changes".into(),
        (true, []) => "a process holds a lock or a `stripefold` command runs on the mount".into(),
        (true, ids) => format!("the processes {ids:?} have their working directory on the mount"),
    };
    format!(
        "the new process stays fenced, because {cause}; stop all jobs that use the mount and run \
         `stripefold restart-mount --end-fence`"
    )
}
