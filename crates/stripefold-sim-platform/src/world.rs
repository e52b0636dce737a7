//! The entry point of a simulation and its main loop.

use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand::distr::uniform::{SampleRange, SampleUniform};
use stripefold_platform::{BoxFuture, Runtime};
use stripefold_protocol::Role;

use crate::executor::Executor;
use crate::{Machine, SimulatedNetwork, diagnostics};

const MAIN_TASK_ID: u64 = 1;

pub struct Simulation {
    seed: u64,
    time_limit: Duration,
    poll_limit: u64,
}

impl Simulation {
    pub fn new(seed: u64) -> Self {
        Self { seed, time_limit: Duration::from_secs(365 * 24 * 3600), poll_limit: 50_000_000 }
    }

    /// The run fails when the virtual time exceeds `time_limit`.
    pub fn with_time_limit(self, time_limit: Duration) -> Self {
        Self { time_limit, ..self }
    }

    /// The run fails after `poll_limit` task polls, which detects livelocks.
    pub fn with_poll_limit(self, poll_limit: u64) -> Self {
        Self { poll_limit, ..self }
    }

    /// Runs until `main`, which need not be `Send`, completes. Then ends every process.
    /// `STRIPEFOLD_SEED_OFFSET` is added to the seed, which runs any test on other schedules.
    ///
    /// # Panics
    /// If any task panics, if `main` can never complete, or if a limit is exceeded.
    pub fn run<F: Future>(self, main: impl FnOnce(World) -> F) -> F::Output {
        let offset = std::env::var("STRIPEFOLD_SEED_OFFSET")
            .map_or(0, |text| text.parse().expect("STRIPEFOLD_SEED_OFFSET is an integer"));
        let seed = self.seed.wrapping_add(offset);
        let result = Self { seed, ..self }.try_run(main);
        result.unwrap_or_else(|failure| panic!("seed {seed}: {failure}"))
    }

    /// Like [`Self::run`], but returns the description of a failure.
    pub fn try_run<F: Future>(self, main: impl FnOnce(World) -> F) -> Result<F::Output, String> {
        let _log_guard = diagnostics::enable_logging_if_requested();
        diagnostics::start_recording_panics();
        let world = World::new(self.seed);
        let result = self.poll_tasks(&world, async { main(world.clone()).await });
        let time = world.now();
        for machine in std::mem::take(&mut *world.machines.lock()) {
            machine.kill();
            machine.get_disk().wipe();
        }
        result.map_err(|failure| format!("at {time:.6?} {failure}"))
    }

    fn poll_tasks<F: Future>(&self, world: &World, main: F) -> Result<F::Output, String> {
        // `main` stays on this stack. It is polled whenever this first, empty task is scheduled.
        let mut main = pin!(main);
        world.runtime.spawn(std::future::pending());
        let executor = &world.executor;
        for _ in 0..self.poll_limit {
            let mut task = executor.take_next_task().ok_or("deadlock: no task or timer is left")?;
            if executor.now() > self.time_limit {
                return Err(format!("exceeded the time limit of {:?}", self.time_limit));
            }
            diagnostics::set_log_context(executor.now(), &task.process.machine_name);
            let mut output = Poll::Pending;
            let outcome = catch_unwind(AssertUnwindSafe(|| {
                let mut context = Context::from_waker(&task.waker);
                let outcome = task.future.as_mut().poll(&mut context);
                if task.id == MAIN_TASK_ID {
                    output = main.as_mut().poll(&mut context);
                }
                outcome
            }));
            let panic = diagnostics::take_panic()
                .or_else(|| outcome.is_err().then(|| "awaited a task of a dead process".into()));
            if !task.process.is_alive() {
                // A real process would not have run the rest of this poll, including its panics.
                executor.drop_dead_tasks();
            } else if let Some(panic) = panic {
                return Err(format!("on {}: {panic}", task.process.machine_name));
            } else if let Poll::Ready(output) = output {
                return Ok(output);
            } else if let Ok(Poll::Pending) = outcome {
                executor.return_task(task);
            }
        }
        Err(format!("livelock: exceeded the limit of {} polls", self.poll_limit))
    }
}

/// A handle to a running simulation.
#[derive(Clone)]
pub struct World {
    executor: Arc<Executor>,
    network: SimulatedNetwork,
    machines: Arc<Mutex<Vec<Machine>>>,
    runtime: Runtime,
    seed: u64,
}

impl World {
    fn new(seed: u64) -> Self {
        let executor = Executor::new(seed);
        let network = SimulatedNetwork::new(executor.clone());
        let main_machine = Machine::new("main", 1, &executor, &network);
        let runtime = main_machine.start(Role::Admin).runtime;
        Self { executor, network, machines: Arc::new(vec![main_machine].into()), runtime, seed }
    }

    pub fn get_seed(&self) -> u64 {
        self.seed
    }

    /// Adds a machine with an empty disk and no process. Its addresses are `name:port`.
    pub fn add_machine(&self, name: &str) -> Machine {
        let mut machines = self.machines.lock();
        let machine = Machine::new(name, machines.len() as u64 + 1, &self.executor, &self.network);
        machines.push(machine.clone());
        machine
    }

    pub fn get_network(&self) -> &SimulatedNetwork {
        &self.network
    }

    /// The runtime of the main task, whose process never fails and whose clock is virtual time.
    pub fn get_runtime(&self) -> &Runtime {
        &self.runtime
    }

    /// The virtual time since the start.
    pub fn now(&self) -> Duration {
        self.executor.now()
    }

    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.runtime.sleep(duration)
    }

    /// Checks `condition` every 10 ms. Returns false if it does not hold within `timeout`.
    pub async fn wait_until(&self, timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
        let deadline = self.now() + timeout;
        while !condition() {
            if self.now() >= deadline {
                return false;
            }
            self.sleep(Duration::from_millis(10)).await;
        }
        true
    }

    pub fn generate_in_range<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.executor.lock_random().random_range(range)
    }

    pub fn generate_duration(&self, range: RangeInclusive<Duration>) -> Duration {
        self.executor.generate_duration(&range)
    }

    pub fn generate_bool(&self, probability: f64) -> bool {
        self.executor.lock_random().random_bool(probability)
    }

    /// # Panics
    /// If `items` is empty.
    pub fn choose_item<'a, T>(&self, items: &'a [T]) -> &'a T {
        &items[self.generate_in_range(0..items.len())]
    }

    /// A hash of the task and time of every poll and the length of every message so far.
    pub fn get_trace_hash(&self) -> u64 {
        self.executor.get_trace_hash()
    }
}
