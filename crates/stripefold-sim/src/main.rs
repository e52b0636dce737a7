//! Searches seeds in parallel, or replays one.

use std::num::NonZero;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use clap::Parser;
use parking_lot::Mutex;
use stripefold_sim::{Overrides, Report, run_seed};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs simulated clusters under faults and checks their promises.
///
/// To replay a seed with logs: STRIPEFOLD_SIM_LOG=debug stripefold-sim --seed SEED
#[derive(Parser)]
#[command(args_override_self = true)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The default is the number of cores.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Starts no further seed after this many have failed.
    #[arg(long, default_value_t = 20)]
    max_failures: u64,
    /// Runs each seed twice and compares the traces.
    #[arg(long)]
    check_replay: bool,
    /// Prints the totals of the nodes' and clients' counters.
    #[arg(long)]
    counters: bool,
    /// Prints each seed with a longer step within the limits. Starvation shows here before it fails a call.
    #[arg(long, default_value_t = f64::INFINITY, hide_default_value = true)]
    slow_step_seconds: f64,
    #[command(flatten)]
    overrides: Overrides,
}

fn check_seed(seed: u64, arguments: &Arguments) -> Result<Report, String> {
    let result = run_seed(seed, &arguments.overrides);
    if arguments.check_replay && run_seed(seed, &arguments.overrides) != result {
        return Err("[replay] the second run differs from the first".to_owned());
    }
    if let Ok(Report { slowest_step: (duration, step), .. }) = &result
        && duration.as_secs_f64() > arguments.slow_step_seconds
    {
        println!("seed {seed} took {duration:.1?} for a step of {step}");
    }
    result
}

#[derive(Default)]
struct Totals {
    passed_count: u64,
    failed_count: u64,
    reports: Report,
}

impl Totals {
    fn add_report(&mut self, report: &Report) {
        self.passed_count += 1;
        self.reports.virtual_time += report.virtual_time;
        self.reports.step_count += report.step_count;
        self.reports.failed_step_count += report.failed_step_count;
        self.reports.fault_count += report.fault_count;
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if arguments.count > 1 {
        // A failure is printed with its seed instead.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let counters = stripefold_sim::counters::CounterTotals::default();
    if arguments.counters {
        metrics::set_global_recorder(counters.clone()).expect("no other recorder is set");
    }
    let thread_count = arguments.threads.or(std::thread::available_parallelism().ok());
    let (start, next_index, totals) =
        (Instant::now(), AtomicU64::new(0), Mutex::new(Totals::default()));
    let run_seeds = || loop {
        let index = next_index.fetch_add(1, Relaxed);
        if index >= arguments.count || totals.lock().failed_count >= arguments.max_failures {
            return;
        }
        let seed = arguments.seed.wrapping_add(index);
        match check_seed(seed, &arguments) {
            Ok(report) => totals.lock().add_report(&report),
            Err(failure) => {
                println!("seed {seed} failed {:.600}", failure.replace('\n', " "));
                totals.lock().failed_count += 1;
            }
        }
        if (index + 1) % 1000 == 0 {
            eprintln!("{} seeds started after {:.0?}", index + 1, start.elapsed());
        }
    };
    std::thread::scope(|scope| {
        (0..thread_count.map_or(1, NonZero::get)).for_each(|_| _ = scope.spawn(run_seeds));
    });
    counters.print_totals();
    let Totals { passed_count, failed_count, reports } = totals.into_inner();
    println!(
        "{passed_count} seeds passed and {failed_count} failed in {:.1?}: {:.0?} of virtual time, \
         {} faults, {} steps ({} failed during an outage)",
        start.elapsed(),
        reports.virtual_time,
        reports.fault_count,
        reports.step_count,
        reports.failed_step_count,
    );
    if failed_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
