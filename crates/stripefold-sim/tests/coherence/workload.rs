//! Threads on several mounts that read and change a few names in a few directories.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::{join, join_all};
use stripefold_coherence::Notifications;
use stripefold_protocol::metadata::RenameMode;
use stripefold_protocol::{Errno, Error, FileKind, InodeId, Name, Result};
use stripefold_sim::{ClusterOptions, SimulatedCluster};
use stripefold_sim_platform::World;

use crate::history::History;
use crate::kernel::KernelOptions;
use crate::requests::{Mount, Mutation, Thread};
use crate::system_calls::Path;

pub const LEASE_TERM: Duration = Duration::from_secs(2);
const RUN_DURATION: Duration = Duration::from_secs(40);
/// All threads change names at the start of each period, and the leases return in between.
const BURST_PERIOD: Duration = Duration::from_millis(2300);
const BURST_DURATION: Duration = Duration::from_millis(40);
const MOUNT_COUNT: usize = 3;
const THREADS_PER_MOUNT: u32 = 4;
const DIRECTORY_COUNT: usize = 2;
const NAMES_PER_DIRECTORY: usize = 4;
const INITIAL_MODE: u16 = 0o755;

#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub kernel: KernelOptions,
    pub is_split: bool,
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

type Target = Option<(InodeId, FileKind)>;

struct Workload {
    world: World,
    end_time: Duration,
    /// The target of each name. The lock lets one thread at a time change it or its inode.
    targets: Vec<tokio::sync::Mutex<Target>>,
    names: RefCell<History<usize, Option<InodeId>>>,
    modes: RefCell<History<InodeId, u16>>,
    directories: RefCell<Vec<InodeId>>,
    last_mode: Cell<u16>,
    statistics: RefCell<Statistics>,
}

impl Workload {
    async fn stat(&self, thread: &Thread, paths: &[Path], index: usize) -> Result<()> {
        let (start, request_count) = (self.world.now(), thread.request_count.get());
        let (dentry, found) = thread.stat(&paths[index]).await?;
        let span = start..self.world.now();
        self.names.borrow_mut().record_read(index, span.clone(), found.map(|(inode, _)| inode));
        found.iter().for_each(|(inode, mode)| {
            self.modes.borrow_mut().record_read(*inode, span.clone(), *mode)
        });
        let mut statistics = self.statistics.borrow_mut();
        statistics.stat_count += 1;
        statistics.cached_stat_count += u64::from(thread.request_count.get() == request_count);
        if self.world.generate_bool(0.05) {
            let sleep = self.world.sleep(2 * BURST_PERIOD);
            self.world.get_runtime().spawn(async move { drop((sleep.await, dentry)) });
        }
        Ok(())
    }

    async fn change(&self, thread: &Thread, paths: &[Path], index: usize) -> Result<()> {
        let Ok(mut target) = self.targets[index].try_lock() else { return Ok(()) };
        let (start, path) = (self.world.now(), &paths[index]);
        let other_index = self.world.generate_in_range(0..paths.len());
        match (*target, self.world.generate_in_range(0..5), self.targets[other_index].try_lock()) {
            (None, ..) => {
                let kind = *self.world.choose_item(&[FileKind::Regular, FileKind::Directory]);
                let inode = thread.change_name(path, Mutation::Make(kind)).await?.unwrap();
                *target = Some((inode, kind));
                self.modes.borrow_mut().record_write(inode, start..start, INITIAL_MODE);
                self.directories
                    .borrow_mut()
                    .extend((kind == FileKind::Directory).then_some(inode));
            }
            (Some((inode, _)), 0, _) => {
                let mode = self.last_mode.replace((self.last_mode.get() + 1) % INITIAL_MODE);
                thread.chmod(path, mode).await?;
                self.modes.borrow_mut().record_write(inode, start..self.world.now(), mode);
                return Ok(());
            }
            (Some((_, kind)), 2.., Ok(mut other)) => {
                let can_replace = other.is_none_or(|(_, other_kind)| {
                    other_kind == kind && self.world.generate_bool(0.5)
                });
                let mode = if can_replace { RenameMode::Replace } else { RenameMode::Exchange };
                thread.rename(path, &paths[other_index], mode).await?;
                *target = std::mem::replace(&mut *other, *target).filter(|_| !can_replace);
                self.record_target(other_index, start, *other);
            }
            (Some((_, kind)), ..) => {
                thread.change_name(path, Mutation::Remove(kind)).await?;
                *target = None;
            }
        }
        self.record_target(index, start, *target);
        Ok(())
    }

    fn record_target(&self, index: usize, start: Duration, target: Target) {
        self.names.borrow_mut().record_write(
            index,
            start..self.world.now(),
            target.map(|(inode, _)| inode),
        );
    }

    async fn run_thread(&self, thread: Thread, paths: &[Path]) {
        let world = &self.world;
        while world.now() < self.end_time {
            let (start, index) = (world.now(), world.generate_in_range(0..paths.len()));
            let phase = Duration::from_nanos_u128(start.as_nanos() % BURST_PERIOD.as_nanos());
            let is_burst = phase < BURST_DURATION;
            let result = match world.generate_in_range(0..12) {
                0 => thread.list_directory(&paths[index].0).await,
                1 => thread.fstat(&paths[index].0).await,
                2..6 if is_burst => self.change(&thread, paths, index).await,
                _ => self.stat(&thread, paths, index).await,
            };
            let duration = world.now() - start;
            // A call that cannot be answered for two name timeouts fails rather than hangs.
            let is_bounded_wait = |error: &Error| {
                error.to_errno() == Errno::Stale
                    && duration >= 2 * LEASE_TERM.min(thread.mount.kernel.get_max_name_timeout())
            };
            if let Err(error) = result {
                assert!(
                    is_bounded_wait(&error),
                    "[wrong error] {error} for name {index} after {duration:?}"
                );
            }
            let longest_call = self.statistics.borrow().longest_call;
            self.statistics.borrow_mut().longest_call = longest_call.max(duration);
            // Threads return shortly before a burst, when the names of the last term have timed out.
            let max_pause = if is_burst || phase > BURST_PERIOD - BURST_DURATION { 8 } else { 200 };
            let pause = world.generate_duration(Duration::ZERO..=Duration::from_millis(max_pause));
            world.sleep(pause.min(BURST_PERIOD - phase)).await;
        }
    }

    async fn inject_faults(&self, mounts: &[Mount], plan: Plan) {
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

    async fn reclaim_memory(&self, mounts: &[Mount]) {
        while self.world.now() < self.end_time {
            self.world
                .sleep(self.world.generate_duration(Duration::ZERO..=Duration::from_millis(50)))
                .await;
            for Mount { kernel, coherence, .. } in mounts {
                kernel
                    .reclaim_memory(0.01)
                    .into_iter()
                    .for_each(|(id, count)| coherence.forget_inode(id, count));
            }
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
    let (setup, mut directories, mut mounts) =
        (cluster.add_mount("setup").await, Vec::new(), Vec::new());
    for index in 0..DIRECTORY_COUNT {
        directories.push(setup.make_directory(InodeId::ROOT, index.to_string()).await.unwrap());
    }
    for index in 0..MOUNT_COUNT {
        mounts.push(Mount::start(&cluster, &format!("mount-{index}"), plan.kernel).await);
    }
    let name_count = DIRECTORY_COUNT * NAMES_PER_DIRECTORY;
    let workload = &Workload {
        world: world.clone(),
        end_time: world.now() + RUN_DURATION,
        targets: (0..name_count).map(|_| None.into()).collect(),
        names: History::new().into(),
        modes: History::new().into(),
        directories: RefCell::default(),
        last_mode: Cell::new(0),
        statistics: RefCell::default(),
    };
    (0..name_count).for_each(|index| workload.record_target(index, Duration::ZERO, None));
    let run_mount = async |mount: &Mount| {
        let create_path = |index: usize| {
            let directory = mount
                .kernel
                .get_inode(directories[index % DIRECTORY_COUNT].into(), FileKind::Directory);
            Path(directory, Name::new(index.to_string().as_bytes()).unwrap())
        };
        let paths: Vec<_> = (0..name_count).map(create_path).collect();
        let threads = (1..=THREADS_PER_MOUNT).map(|id| Thread::new(id, mount));
        join_all(threads.map(|thread| workload.run_thread(thread, &paths))).await;
    };
    let background = join(workload.inject_faults(&mounts, plan), workload.reclaim_memory(&mounts));
    join(join_all(mounts.iter().map(run_mount)), background).await;

    // Whoever has found a directory can close a file below it, which every later open has to find.
    let (mut names, directories) = (workload.names.borrow_mut(), workload.directories.borrow());
    names.end_writes_at_first_read(|inode| inode.is_some_and(|inode| directories.contains(&inode)));
    names.check_reads();
    workload.modes.borrow().check_reads();
    workload.statistics.take()
}
