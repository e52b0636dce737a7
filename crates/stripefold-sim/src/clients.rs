//! Client machines that run workload steps, and the check of their errors and latency (promise 4).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stripefold_protocol::clients::FenceReason;
use stripefold_protocol::{Errno, Error};
use stripefold_sim_platform::Machine;

use crate::availability::{Outages, is_unavailability};
use crate::plan::wait_for_burst;
use crate::workloads::{Workload, WorkloadKind};
use crate::{SimulatedCluster, SimulatedMount};

/// A step ends at its first error, but the calls before that can be slow as well.
const STEP_TIMEOUT_IN_REQUEST_TIMEOUTS: u32 = 5;

/// The state that all client machines share.
pub(crate) struct Load {
    pub cluster: SimulatedCluster,
    pub workloads: Vec<(WorkloadKind, Arc<dyn Workload>)>,
    pub worker_count: usize,
    pub interruption_probability: f64,
    pub cluster_outages: Outages,
    pub is_stopping: AtomicBool,
    pub step_count: AtomicU64,
    pub failed_step_count: AtomicU64,
    pub slowest_step: Mutex<(Duration, String)>,
}

#[derive(Clone)]
pub(crate) struct ClientMachine {
    pub machine: Machine,
    pub outages: Outages,
    /// The running mount.
    pub mount: Arc<Mutex<Option<SimulatedMount>>>,
}

impl ClientMachine {
    pub fn new(machine: Machine) -> Self {
        Self { machine, outages: Outages::default(), mount: Arc::default() }
    }

    /// Runs the workers until the load stops, and mounts again after a crash or a fence.
    pub async fn run_workers(self, load: Arc<Load>) {
        let world = load.cluster.get_world();
        while !load.is_stopping.load(Relaxed) {
            let start = world.now();
            match load.cluster.start_mount(&self.machine).await {
                Ok(mount) => {
                    *self.mount.lock() = Some(mount.clone());
                    let workers = (0..load.workloads.len() * load.worker_count).map(|index| {
                        self.machine.spawn(self.clone().run_worker(
                            load.clone(),
                            mount.clone(),
                            index,
                        ))
                    });
                    if join_all(workers).await.iter().all(Option::is_some) {
                        if !has_lost_changes(&mount) || load.is_stopping.load(Relaxed) {
                            return;
                        }
                        self.machine.kill();
                    }
                    *self.mount.lock() = None;
                }
                Err(error) => self.check_error(&load, "mount", &error, start),
            }
            world.sleep(world.generate_duration(Duration::ZERO..=Duration::from_secs(3))).await;
        }
    }

    async fn run_worker(self, load: Arc<Load>, mount: SimulatedMount, index: usize) {
        let (world, (kind, workload)) = (&mount.world, &load.workloads[index / load.worker_count]);
        let timeout =
            load.cluster.get_settings().request_timeout * STEP_TIMEOUT_IN_REQUEST_TIMEOUTS;
        while !load.is_stopping.load(Relaxed) {
            let start = world.now();
            if world.generate_bool(load.interruption_probability) {
                let delay = world.generate_duration(Duration::ZERO..=Duration::from_millis(5));
                drop(world.get_runtime().run_with_timeout(delay, workload.run_step(&mount)).await);
                continue;
            }
            let step = world.get_runtime().run_with_timeout(timeout, workload.run_step(&mount));
            let Ok(result) = step.await else {
                panic!("[bounded time] a step of {kind:?} from {start:?} took over {timeout:?}");
            };
            load.step_count.fetch_add(1, Relaxed);
            let duration = world.now() - start;
            if duration > load.slowest_step.lock().0 && !self.has_outage_since(&load, start) {
                *load.slowest_step.lock() = (duration, format!("{kind:?} from {start:.3?}"));
            }
            if let Err(error) = result {
                load.failed_step_count.fetch_add(1, Relaxed);
                // A fence outlasts the outage that has caused it.
                let start = if has_lost_changes(&mount) { Duration::ZERO } else { start };
                self.check_error(&load, &format!("{kind:?}"), &error, start);
                if has_lost_changes(&mount) {
                    return;
                }
            }
            if world.generate_bool(0.7) {
                wait_for_burst(world, world.generate_in_range(1..=3), Duration::from_millis(3))
                    .await;
            }
        }
    }

    fn has_outage_since(&self, load: &Load, start: Duration) -> bool {
        self.outages.has_outage_since(start) || load.cluster_outages.has_outage_since(start)
    }

    fn check_error(&self, load: &Load, step: &str, error: &Error, start: Duration) {
        tracing::info!(step, %error, ?start, "step failed");
        // An open file becomes stale if its session expires.
        assert!(
            is_unavailability(error) || error.to_errno() == Errno::Stale,
            "[wrong error] a step of {step} from {start:?} failed: {error}"
        );
        assert!(
            self.has_outage_since(load, start),
            "[availability] a step of {step} from {start:?} failed within the limits: {error}"
        );
    }
}

pub(crate) fn has_lost_changes(mount: &SimulatedMount) -> bool {
    mount.client.find_fence() == Some(FenceReason::LostChanges)
}
