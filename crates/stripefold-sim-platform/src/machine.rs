//! A machine: one disk, its clocks and at most one process.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use stripefold_platform::NodePlatform;
use stripefold_protocol::{Peer, Role, Scope};

use crate::executor::Executor;
use crate::process::{Clock, Process};
use crate::{SimulatedDisk, SimulatedNetwork};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashKind {
    /// Connections are reset. Files keep their unsynced writes until a later power loss.
    Kill,
    /// Connections become silent. Unsynced writes are lost, torn or reordered.
    PowerLoss,
}

#[derive(Clone)]
pub struct Machine(pub(crate) Arc<MachineState>);

pub(crate) struct MachineState {
    pub name: Arc<str>,
    certificate_id: u64,
    executor: Arc<Executor>,
    network: SimulatedNetwork,
    disk: SimulatedDisk,
    clock: Arc<Mutex<Clock>>,
    process: Mutex<Option<Arc<Process>>>,
    pub exit_reason: Mutex<Option<String>>,
}

impl Machine {
    pub(crate) fn new(
        name: &str,
        certificate_id: u64,
        executor: &Arc<Executor>,
        network: &SimulatedNetwork,
    ) -> Self {
        // Monotonic clocks of different machines are not comparable.
        let uptime = Duration::from_secs(1000 * (certificate_id - 1));
        Self(Arc::new(MachineState {
            name: name.into(),
            certificate_id,
            executor: executor.clone(),
            network: network.clone(),
            disk: SimulatedDisk::new(executor.clone()),
            clock: Arc::new(Mutex::new(Clock {
                origin: (executor.now(), uptime),
                ..Clock::default()
            })),
            process: Mutex::default(),
            exit_reason: Mutex::default(),
        }))
    }

    /// The host part of the machine's addresses.
    pub fn get_name(&self) -> &str {
        &self.0.name
    }

    pub fn get_certificate_id(&self) -> u64 {
        self.0.certificate_id
    }

    pub fn get_disk(&self) -> &SimulatedDisk {
        &self.0.disk
    }

    /// Starts a process with a certificate of `role`, after killing the running one.
    pub fn start(&self, role: Role) -> NodePlatform {
        self.start_with_scope(role, Scope::UNRESTRICTED)
    }

    pub fn start_with_scope(&self, role: Role, scope: Scope) -> NodePlatform {
        self.start_with_identity(Peer::new(role, self.0.certificate_id, scope))
    }

    pub fn start_with_identity(&self, identity: Peer) -> NodePlatform {
        self.kill();
        let state = &self.0;
        let process = Arc::new(Process {
            executor: state.executor.clone(),
            machine: Arc::downgrade(state),
            machine_name: state.name.clone(),
            clock: state.clock.clone(),
            identity,
            alive: true.into(),
            paused: false.into(),
        });
        *state.process.lock() = Some(process.clone());
        *state.exit_reason.lock() = None;
        NodePlatform {
            runtime: process.create_runtime(),
            network: state.network.attach_process(&process),
            disk: state.disk.attach_process(&process),
        }
    }

    /// Runs `task` in the machine's process, so that it pauses and ends with it. The result is
    /// `None` if the process ends first. Dropping the returned future does not cancel the task.
    pub fn spawn<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        task: F,
    ) -> impl Future<Output = Option<T>> + Send + use<T, F> {
        let (sender, receiver) = oneshot::channel();
        if let Some(process) = self.get_process() {
            process.create_runtime().spawn(async move { drop(sender.send(task.await)) });
        }
        async move { receiver.await.ok() }
    }

    fn get_process(&self) -> Option<Arc<Process>> {
        self.0.process.lock().clone()
    }

    /// True while a process exists, even a paused one.
    pub fn is_running(&self) -> bool {
        self.get_process().is_some()
    }

    /// The reason that the last process gave to `exit_process`, if it ended that way.
    pub fn get_exit_reason(&self) -> Option<String> {
        self.0.exit_reason.lock().clone()
    }

    /// See [`CrashKind::Kill`].
    pub fn kill(&self) {
        self.crash_with(CrashKind::Kill);
    }

    /// See [`CrashKind::PowerLoss`]. The machine stays silent until the next [`Self::start`].
    pub fn cut_power(&self) {
        self.crash_with(CrashKind::PowerLoss);
    }

    pub fn crash_with(&self, kind: CrashKind) {
        self.end_process(kind);
        self.0.executor.drop_dead_tasks();
    }

    pub(crate) fn end_process(&self, kind: CrashKind) {
        let process = self.0.process.lock().take();
        if let Some(process) = &process {
            process.alive.store(false, Relaxed);
        }
        if process.is_some() || kind == CrashKind::PowerLoss {
            self.0.network.detach_machine(&self.0.name, kind);
            self.0.disk.apply_crash(kind);
        }
    }

    /// Stops running the process's tasks. Its clocks continue and its connections stay open.
    pub fn pause(&self) {
        if let Some(process) = self.get_process() {
            process.paused.store(true, Relaxed);
        }
    }

    pub fn resume(&self) {
        if let Some(process) = self.get_process() {
            process.paused.store(false, Relaxed);
            self.0.executor.requeue_suspended_tasks();
        }
    }

    /// Pauses the process and its clocks until `future` completes, as a hypervisor does.
    pub async fn pause_with_stopped_clocks<T>(&self, future: impl Future<Output = T>) -> T {
        let start = self.0.executor.now();
        self.pause();
        let result = future.await;
        let (mut clock, duration) = (self.0.clock.lock(), self.0.executor.now() - start);
        clock.origin.0 += duration;
        clock.wall_offset_nanoseconds -= duration.as_nanos() as i128;
        self.resume();
        result
    }

    /// Makes consecutive reads of the monotonic clock differ by `cost`, as on a real machine.
    pub fn set_clock_read_cost(&self, cost: Duration) {
        self.0.clock.lock().read_cost = cost;
    }

    /// Moves the wall clock forwards or backwards.
    pub fn shift_wall_clock(&self, milliseconds: i64) {
        self.0.clock.lock().wall_offset_nanoseconds += i128::from(milliseconds) * 1_000_000;
    }

    /// Makes the monotonic clock fast or slow. Call it while no process runs: timers keep their rate.
    pub fn set_clock_drift(&self, parts_per_million: i32) {
        let mut clock = self.0.clock.lock();
        let now = self.0.executor.now();
        clock.origin = (now, clock.to_monotonic(now));
        clock.drift_ppm = parts_per_million;
    }
}
