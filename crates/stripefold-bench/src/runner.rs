//! Runs the stages of a benchmark on all workers of one generator.

use std::io::{Write, stdout};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::barrier::Barrier;
use crate::costs::{Costs, SETTLE_DURATION, Sample};
use crate::measurements::Measurements;
use crate::pacer::{Pacer, Schedule};
use crate::report::{PhaseReport, Report};
use crate::worker::Worker;
use crate::workloads::{KeyDomain, Plan, Stage};
use crate::{FileSystem, RunArguments, Workload};

/// Lets all workers start before the measurement does.
const START_DELAY: Duration = Duration::from_millis(50);

/// Prints each phase's results as it ends. Fails after the first phase with an error or a wrong answer.
pub async fn run_workloads<F: FileSystem>(
    arguments: RunArguments,
    clients: Vec<F>,
) -> Result<Report> {
    arguments.validate()?;
    ensure!(!clients.is_empty(), "a benchmark needs at least one mount or client");
    let mut generator = Generator::new(Arc::new(Plan::new(arguments)), clients);
    let result = generator.run_phases().await;
    if result.is_err() && generator.plan.arguments.generator_count > 1 {
        // If this fails too, the other generators time out.
        drop(
            Barrier { plan: &generator.plan, client: &*generator.clients[0] }
                .announce_failure()
                .await,
        );
    }
    let shutdown = try_join_all(generator.clients.iter().map(|client| client.shut_down())).await;
    let report = result?;
    shutdown.context("cannot close the sessions")?;
    Ok(report)
}

struct Generator<F> {
    plan: Arc<Plan>,
    clients: Vec<Arc<F>>,
    workers: Vec<Worker<F>>,
    stage_count: u64,
}

/// What the workers did in one stage.
#[derive(Default)]
struct StageOutcome {
    measurements: Measurements,
    errors: Vec<String>,
}

impl<F: FileSystem> Generator<F> {
    fn new(plan: Arc<Plan>, clients: Vec<F>) -> Self {
        let clients: Vec<_> = clients.into_iter().map(Arc::new).collect();
        let pacers = create_pacers::<F>(&plan, clients.len(), 0, None, Instant::now());
        let create_worker = |(index, pacer): (usize, Pacer)| {
            let id = plan.get_first_worker_id() + index as u64;
            let key = plan.derive_key(KeyDomain::Choices, id, 0);
            Worker {
                plan: plan.clone(),
                id,
                own_client: clients[index % clients.len()].clone(),
                other_client: clients[(index + 1) % clients.len()].clone(),
                is_first_of_client: index < clients.len(),
                pacer,
                random: ChaCha8Rng::seed_from_u64(key.0),
                outputs: 0..0,
                block_versions: Vec::new(),
                stream_count: 0,
                log_count: 0,
                log_size: 0,
                buffer: Vec::new(),
            }
        };
        let workers = pacers.into_iter().enumerate().map(create_worker).collect();
        Self { plan, clients, workers, stage_count: 0 }
    }

    async fn run_phases(&mut self) -> Result<Report> {
        let (plan, client) = (self.plan.clone(), self.clients[0].clone());
        let arguments = &plan.arguments;
        let barrier = Barrier { plan: &plan, client: &*client };
        if plan.is_preparing_generator() {
            plan.create_directories(&*client).await?;
        } else if arguments.restart_count == 0 {
            barrier.wait_until_prepared().await?;
        }
        self.run_unmeasured_stage(Stage::Prepare).await?;
        if plan.is_preparing_generator() && arguments.generator_count > 1 {
            barrier.announce_prepared().await?;
        }
        let mut report =
            Report::new(plan.seed, arguments.generator_index, arguments.generator_count);
        report.print_heading()?;
        for (phase_index, &workload) in arguments.workloads.iter().enumerate() {
            self.run_unmeasured_stage(Stage::WarmUp(workload)).await?;
            let phase = self.run_phase(workload, phase_index, &barrier).await?;
            writeln!(stdout(), "{phase}")?;
            report.phases.push(phase);
            report.write_json(arguments.output.as_deref())?;
            report.check_errors()?;
        }
        // Other generators can still be using the shared files.
        if !arguments.keep && arguments.generator_count == 1 {
            self.run_unmeasured_stage(Stage::RemoveOutputs).await?;
            plan.remove_files(&*client)
                .await
                .with_context(|| format!("cannot remove {}", plan.root))?;
        }
        Ok(report)
    }

    async fn run_phase(
        &mut self,
        workload: Workload,
        phase_index: usize,
        barrier: &Barrier<'_, F>,
    ) -> Result<PhaseReport> {
        let start_sample = Sample::read(&self.plan.arguments.measured_processes)?;
        let planned_start = match (phase_index, self.plan.arguments.restart_count) {
            (0, 1..) => SystemTime::now(),
            _ => barrier.agree_on_start_time(&format!("phase{phase_index}")).await?,
        };
        let earliest_start = self.plan.arguments.start_time.as_deref().copied();
        let planned_start = earliest_start.unwrap_or(planned_start).max(planned_start);
        let start_time = planned_start.max(SystemTime::now() + START_DELAY);
        let delay = start_time.duration_since(planned_start)?;
        if delay > 2 * START_DELAY {
            eprintln!("warning: {} starts {delay:.1?} late", workload.get_name());
        }
        let start =
            Instant::now() + start_time.duration_since(SystemTime::now()).unwrap_or_default();
        let mut outcome = self.run_stage(Stage::Measure(workload), start).await?;
        let elapsed = start.elapsed();
        let costs = self.measure_costs(start_sample, outcome.measurements.operation_count).await?;
        if outcome.errors.is_empty() {
            if workload == Workload::Unlink {
                // The listings would slow down the generators that are still deleting.
                barrier.agree_on_start_time(&format!("verify{phase_index}")).await?;
            }
            outcome.errors = self.run_stage(Stage::Verify(workload), Instant::now()).await?.errors;
        }
        Ok(PhaseReport {
            workload,
            start_time,
            end_time: start_time + elapsed,
            client_count: self.clients.len().min(self.workers.len()),
            stall_threshold: *self.plan.arguments.stall_threshold,
            errors: outcome.errors,
            measurements: outcome.measurements,
            costs,
        })
    }

    async fn measure_costs(
        &self,
        start_sample: Option<Sample>,
        operation_count: u64,
    ) -> Result<Option<Costs>> {
        let Some(start_sample) = start_sample else { return Ok(None) };
        tokio::time::sleep(SETTLE_DURATION).await;
        let end_sample = Sample::read(&self.plan.arguments.measured_processes)?;
        Ok(end_sample.map(|sample| sample.compute_costs(&start_sample, operation_count)))
    }

    async fn run_unmeasured_stage(&mut self, stage: Stage) -> Result<()> {
        let errors = self.run_stage(stage, Instant::now()).await?.errors;
        ensure!(errors.is_empty(), "{}", errors[0]);
        Ok(())
    }

    async fn run_stage(&mut self, stage: Stage, start: Instant) -> Result<StageOutcome> {
        self.stage_count += 1;
        let RunArguments { rate, closed_loop_workloads, .. } = &self.plan.arguments;
        let rate = rate.filter(|_| matches!(stage, Stage::Measure(workload) if !closed_loop_workloads.contains(&workload)));
        let output_ranges: Arc<[_]> =
            self.workers.iter().map(|worker| worker.outputs.clone()).collect();
        let mut tasks = Vec::new();
        let pacers =
            create_pacers::<F>(&self.plan, self.clients.len(), self.stage_count, rate, start);
        for (mut worker, pacer) in self.workers.drain(..).zip(pacers) {
            worker.pacer = pacer;
            let output_ranges = output_ranges.clone();
            let task = async move {
                worker.pacer.sleep_until(start).await;
                let result = worker.run_stage(stage, &output_ranges).await;
                (worker, result)
            };
            let (task, handle) = task.remote_handle();
            spawn_worker(Box::pin(task), F::IS_BLOCKING)?;
            tasks.push(handle);
        }
        let mut outcome = StageOutcome::default();
        for task in tasks {
            let (worker, result) = task.await;
            outcome.measurements.add(&worker.pacer.measurements, 0)?;
            outcome.errors.extend(result.err().map(|error| format!("{error:#}")));
            self.workers.push(worker);
        }
        Ok(outcome)
    }
}

/// One per worker. Worker `index` uses client `index % client_count`.
fn create_pacers<F: FileSystem>(
    plan: &Plan,
    client_count: usize,
    stage_number: u64,
    rate: Option<f64>,
    start: Instant,
) -> Vec<Pacer> {
    let worker_count = plan.arguments.workers as usize;
    let create_schedule = |index: usize| {
        let client_id = plan.get_first_worker_id() + index as u64;
        let key = plan.derive_key(KeyDomain::Arrivals, client_id, stage_number);
        let own_worker_count = (worker_count - index).div_ceil(client_count);
        let rate = rate.map(|rate| rate * own_worker_count as f64 / worker_count as f64);
        let RunArguments { duration, stall_threshold, .. } = plan.arguments;
        Arc::new(Schedule::new(*duration, *stall_threshold, client_id, rate, key, start))
    };
    let schedules: Vec<_> = (0..client_count.min(worker_count)).map(create_schedule).collect();
    let schedules = schedules.iter().cycle().take(worker_count);
    schedules.map(|schedule| Pacer::new(schedule.clone(), F::IS_BLOCKING)).collect()
}

fn spawn_worker(task: BoxFuture<'static, ()>, is_blocking: bool) -> Result<()> {
    if is_blocking {
        let thread = std::thread::Builder::new().spawn(|| futures::executor::block_on(task));
        thread.context("cannot start a worker thread")?;
    } else {
        tokio::spawn(task);
    }
    Ok(())
}
