//! The FUSE adapter under the kernel model, with longer starvation than in the seed search.
//! `STRIPEFOLD_COHERENCE_SEEDS=1000` searches longer.

mod concurrent_callers;
mod paused_jobs;
mod renames;
mod scenarios;
mod workload;

use std::ops::Range;
use std::time::Duration;

use stripefold_sim::counters::CounterTotals;
use stripefold_sim::kernel::{Defect, KernelOptions, Visibility};
use stripefold_sim_platform::Simulation;

use crate::workload::{LEASE_TERM, Plan, Statistics, run_workload};

const HEALTHY: Plan = Plan {
    kernel: KernelOptions::HEALTHY,
    is_split: false,
    is_owned: false,
    has_partitions: false,
    has_pauses: false,
};
const STARVED: KernelOptions =
    KernelOptions { max_starvation: Duration::from_secs(3), ..HEALTHY.kernel };

fn vary_plan(seed: u64, plan: Plan) -> Plan {
    // The tests without starvation or a fault limit the duration of calls.
    let can_stall = plan.kernel.max_starvation == STARVED.max_starvation || plan.has_pauses;
    let can_evict_used_directories = can_stall && seed % 2 == 1;
    let kernel = KernelOptions { can_evict_used_directories, ..plan.kernel };
    Plan { kernel, is_split: seed % 3 == 2, ..plan }
}

fn get_seed_count(default_count: u64) -> u64 {
    std::env::var("STRIPEFOLD_COHERENCE_SEEDS")
        .map_or(default_count, |count| count.parse().unwrap())
}

fn run_seeds(default_count: u64, plan: Plan) -> Vec<Statistics> {
    run_seed_range(0..get_seed_count(default_count), plan)
}

fn run_seed_range(seeds: Range<u64>, plan: Plan) -> Vec<Statistics> {
    let run = |seed| {
        let plan = vary_plan(seed, plan);
        eprintln!("seed {seed} of {plan:?}");
        Simulation::new(seed).run(|world| run_workload(world, plan))
    };
    seeds.map(run).collect()
}

#[test]
fn healthy_mounts_wait_for_no_timeout_and_answer_from_the_kernel() {
    let counters = CounterTotals::default();
    for statistics in metrics::with_local_recorder(&counters, || run_seeds(12, HEALTHY)) {
        let Statistics { longest_call, stat_count, cached_stat_count } = statistics;
        assert!(longest_call < LEASE_TERM / 4, "[stall] a call took {longest_call:?}");
        assert!(
            cached_stat_count > stat_count / 10,
            "{cached_stat_count} of {stat_count} were cached"
        );
    }
    for path in ["delayed_walks", "helper_calls", "directory_aliases"] {
        assert!(counters.get_total(&format!("stripefold_fuse_{path}_total")) > 0, "no {path}");
    }
}

#[test]
fn hidden_callers_wait_for_no_timeout() {
    check_hidden_callers(HEALTHY);
}

#[test]
fn hidden_callers_in_an_owned_tree_wait_for_no_timeout() {
    check_hidden_callers(Plan { is_owned: true, ..HEALTHY });
}

fn check_hidden_callers(plan: Plan) {
    use Visibility::*;
    for (visibility, seed_count) in [(UnknownSystemCalls, 6), (Mixed, 4)] {
        let kernel = KernelOptions { visibility, ..plan.kernel };
        for Statistics { longest_call, .. } in run_seeds(seed_count, Plan { kernel, ..plan }) {
            assert!(
                longest_call < LEASE_TERM / 4,
                "[stall] a call took {longest_call:?} with {visibility:?}"
            );
        }
    }
}

#[test]
fn starved_threads_restore_no_stale_name() {
    let counters = CounterTotals::default();
    metrics::with_local_recorder(&counters, || run_seeds(12, Plan { kernel: STARVED, ..HEALTHY }));
    assert!(counters.get_total("stripefold_fuse_repeated_changes_total") > 0, "no repetition");
}

#[test]
fn starved_threads_in_an_owned_tree_restore_no_stale_name() {
    run_seeds(6, Plan { kernel: STARVED, is_owned: true, ..HEALTHY });
}

#[test]
fn starved_threads_of_a_mount_that_is_cut_off_restore_no_stale_name() {
    run_seeds(12, Plan { kernel: STARVED, has_partitions: true, ..HEALTHY });
}

#[test]
fn starved_threads_of_an_owner_that_is_cut_off_restore_no_stale_name() {
    run_seeds(6, Plan { kernel: STARVED, is_owned: true, has_partitions: true, ..HEALTHY });
}

#[test]
fn starved_threads_restore_no_stale_name_in_seeds_12_to_23() {
    run_seed_range(12..24, Plan { kernel: STARVED, ..HEALTHY });
}

#[test]
fn starved_threads_of_a_mount_that_is_cut_off_restore_no_stale_name_in_seeds_12_to_23() {
    run_seed_range(12..24, Plan { kernel: STARVED, has_partitions: true, ..HEALTHY });
}

#[test]
fn kernel_of_a_stopped_mount_gives_no_stale_answer() {
    run_seeds(12, Plan { has_pauses: true, ..HEALTHY });
}

#[test]
fn kernel_of_a_stopped_owner_gives_no_stale_answer() {
    run_seeds(6, Plan { is_owned: true, has_pauses: true, ..HEALTHY });
}

fn run_starved_seeds(visibility: Visibility) {
    run_seeds(6, Plan { kernel: KernelOptions { visibility, ..STARVED }, ..HEALTHY });
}

#[test]
fn missing_knowledge_of_calls_gives_no_stale_answer() {
    [Visibility::NoSystemCalls, Visibility::Lost].into_iter().for_each(run_starved_seeds);
}

#[test]
fn missing_knowledge_of_threads_gives_no_stale_answer() {
    [Visibility::Hidden, Visibility::OtherNamespace].into_iter().for_each(run_starved_seeds);
}

#[test]
fn missing_knowledge_of_threads_in_an_owned_tree_gives_no_stale_answer() {
    let kernel = KernelOptions { visibility: Visibility::Hidden, ..STARVED };
    run_seeds(6, Plan { kernel, is_owned: true, ..HEALTHY });
}

#[test]
fn kernel_without_expiry_gives_no_stale_answer() {
    run_seeds(6, Plan { kernel: KernelOptions { can_expire: false, ..STARVED }, ..HEALTHY });
}

fn check_defect_is_caught(defect: Defect, visibility: Visibility) {
    let kernel = KernelOptions { defect: Some(defect), visibility, ..STARVED };
    let failure = (0..500).find_map(|seed| {
        let plan = vary_plan(seed, Plan { kernel, ..HEALTHY });
        Some((seed, Simulation::new(seed).try_run(|world| run_workload(world, plan)).err()?))
    });
    let (seed, failure) = failure.unwrap_or_else(|| panic!("{defect:?} is not caught"));
    eprintln!("{defect:?}: seed {seed}");
    assert!(failure.contains("[stale answer]") || failure.contains("[wrong error]"), "{failure}");
}

#[test]
fn model_catches_deliberate_bug_in_thread_states() {
    check_defect_is_caught(Defect::UnreadableThreadIsIdle, Visibility::Lost);
}

#[test]
fn model_catches_deliberate_bug_in_removals() {
    check_defect_is_caught(Defect::RemovalOnlyExpires, Visibility::Full);
}

#[test]
fn model_catches_deliberate_bug_in_locking() {
    check_defect_is_caught(Defect::InvalidationTakesNoLock, Visibility::Full);
}
