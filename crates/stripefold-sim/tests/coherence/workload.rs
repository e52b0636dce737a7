//! Threads on several mounts that read and change a few names in a few directories.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use stripefold_protocol::{Errno, Error, InodeId};
use stripefold_sim::kernel::{KernelInode, KernelOptions, Thread};
use stripefold_sim::{ClusterOptions, KernelNames, SimulatedCluster, SimulatedMount};
use stripefold_sim_platform::World;

pub const LEASE_TERM: Duration = Duration::from_secs(2);
const RUN_DURATION: Duration = Duration::from_secs(40);
/// All threads change names at the start of each period, and the leases return in between.
const BURST_PERIOD: Duration = Duration::from_millis(2300);
const BURST_DURATION: Duration = Duration::from_millis(40);
const MOUNT_COUNT: usize = 3;
const THREADS_PER_MOUNT: u32 = 6;

#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub kernel: KernelOptions,
    pub is_split: bool,
    /// The directories are in an automatic tree.
    pub is_owned: bool,
    /// Cuts mounts off for longer than a lease term.
    pub has_partitions: bool,
    /// Stops the mounts' processes for longer than a lease term, while their kernels keep running.
    pub has_pauses: bool,
}

#[derive(Default)]
pub struct Statistics {
    pub longest_call: Duration,
    pub stat_count: u64,
    /// Those that sent no request.
    pub cached_stat_count: u64,
}

struct Workload {
    world: World,
    end_time: Duration,
    names: KernelNames,
    statistics: RefCell<Statistics>,
}

impl Workload {
    async fn run_thread(&self, thread: Thread, directories: &[Arc<KernelInode>]) {
        let world = &self.world;
        while world.now() < self.end_time {
            let start = world.now();
            let phase = Duration::from_nanos_u128(start.as_nanos() % BURST_PERIOD.as_nanos());
            let is_burst = phase < BURST_DURATION;
            let result = self.names.run_operation(&thread, directories, is_burst).await;
            let duration = world.now() - start;
            // A call that cannot be answered for two lease terms fails rather than hangs.
            let is_bounded_wait =
                |error: &Error| error.to_errno() == Errno::Stale && duration >= 2 * LEASE_TERM;
            let is_cached = result.unwrap_or_else(|error| {
                assert!(is_bounded_wait(&error), "[wrong error] {error} after {duration:?}");
                None
            });
            self.statistics.replace_with(|old| Statistics {
                longest_call: old.longest_call.max(duration),
                stat_count: old.stat_count + u64::from(is_cached.is_some()),
                cached_stat_count: old.cached_stat_count + u64::from(is_cached == Some(true)),
            });
            // Threads return shortly before a burst, when the names of the last term have timed out.
            let max_pause = if is_burst || phase > BURST_PERIOD - BURST_DURATION { 8 } else { 200 };
            let pause = world.generate_duration(Duration::ZERO..=Duration::from_millis(max_pause));
            world.sleep(pause.min(BURST_PERIOD - phase)).await;
        }
    }

    async fn inject_faults(&self, mounts: &[SimulatedMount], plan: Plan) {
        let world = &self.world;
        while world.now() < self.end_time {
            world.sleep(world.generate_duration(Duration::ZERO..=2 * LEASE_TERM)).await;
            let machine = &world.choose_item(mounts).machine;
            if plan.has_pauses {
                machine.pause();
            } else if plan.has_partitions {
                world.get_network().isolate_machine(machine);
            }
            world.sleep(world.generate_duration(LEASE_TERM..=2 * LEASE_TERM)).await;
            machine.resume();
            world.get_network().reconnect_machine(machine);
        }
    }

    async fn reclaim_memory(&self, mounts: &[SimulatedMount]) {
        while self.world.now() < self.end_time {
            self.world
                .sleep(self.world.generate_duration(Duration::ZERO..=Duration::from_millis(50)))
                .await;
            mounts.iter().for_each(|mount| mount.get_kernel().reclaim_memory(0.01));
        }
    }
}

pub async fn run_workload(world: World, plan: Plan) -> Statistics {
    let mut options = ClusterOptions { storage_node_count: 6, ..ClusterOptions::default() };
    options.settings.lease_term = LEASE_TERM;
    if plan.is_split {
        options.settings.directory_split_entries = 2;
    }
    let cluster = SimulatedCluster::start(&world, options).await;
    let (setup, mut mounts) = (cluster.add_mount("setup").await, Vec::new());
    if plan.is_owned {
        setup.own_children(InodeId::ROOT).await.unwrap();
    }
    let root = setup.make_directory(InodeId::ROOT, KernelNames::PATH).await.unwrap();
    let names = KernelNames::new(root, &setup, false).await.unwrap();
    let cluster = cluster.with_kernel(Some(plan.kernel));
    for index in 0..MOUNT_COUNT {
        mounts.push(cluster.add_mount(&format!("mount-{index}")).await);
    }
    let (end_time, statistics) = (world.now() + RUN_DURATION, RefCell::default());
    let workload = &Workload { world, end_time, names, statistics };
    let run_mount = async |mount: &SimulatedMount| {
        let create_thread = || Thread::new(mount.get_kernel());
        let directories = KernelNames::open_directories(&create_thread()).await.unwrap();
        join_all(
            (0..THREADS_PER_MOUNT).map(|_| workload.run_thread(create_thread(), &directories)),
        )
        .await;
    };
    let background = join(workload.inject_faults(&mounts, plan), workload.reclaim_memory(&mounts));
    join(join_all(mounts.iter().map(run_mount)), background).await;
    workload.names.check_reads();
    workload.statistics.take()
}
