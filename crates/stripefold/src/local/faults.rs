//! Injects seeded faults into a local cluster, within the limits of the promises.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use stripefold_history::{Entry, Outage, RecordWriter};
use stripefold_protocol::controller::Health;

use super::{LocalCluster, ProcessRole, ProcessStatus};
use crate::interrupt::check_interrupt;

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum FaultKind {
    Kill,
    Pause,
    /// Kill a node and delete its data directory
    DestroyDisk,
}

#[derive(clap::Args)]
pub struct FaultOptions {
    #[arg(long)]
    seed: u64,
    /// No round of faults starts after this time
    #[arg(long, default_value = "60s")]
    duration: humantime::Duration,
    /// The longest time for which all faults of a round are in force
    #[arg(long, default_value = "8s")]
    max_fault_duration: humantime::Duration,
    /// The faults to draw from; destroy-disk DELETES the data directories of nodes
    #[arg(long, value_delimiter = ',', default_value = "kill,pause")]
    kinds: Vec<FaultKind>,
    /// The record to create, for `history check`
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

struct Fault<'a> {
    kind: FaultKind,
    process: &'a ProcessStatus,
    /// Among the processes of its role.
    index: u32,
}

/// Up to two storage nodes, one metadata node of at least three, and one mount.
fn draw_faults<'a>(
    processes: &'a [ProcessStatus],
    kinds: &[FaultKind],
    random: &mut StdRng,
) -> Vec<Fault<'a>> {
    let mut faults = Vec::new();
    for role in [ProcessRole::Storage, ProcessRole::Metadata, ProcessRole::Mount] {
        let candidates: Vec<_> =
            processes.iter().filter(|process| process.role == role).zip(0..).collect();
        let count = match role {
            ProcessRole::Storage => {
                random.random_range(0..=2).min(candidates.len().saturating_sub(3))
            }
            ProcessRole::Metadata => (candidates.len() >= 3 && random.random_bool(0.7)).into(),
            ProcessRole::Mount => random.random_bool(0.25).into(),
        };
        for &(process, index) in candidates.choose_multiple(random, count) {
            let kind = kinds.choose(random).copied();
            let kind =
                kind.filter(|kind| (*kind, role) != (FaultKind::DestroyDisk, ProcessRole::Mount));
            faults.extend(kind.map(|kind| Fault { kind, process, index }));
        }
    }
    faults.shuffle(random);
    faults
}

impl Fault<'_> {
    fn inject(&self, cluster: &LocalCluster) -> Result<()> {
        if self.kind == FaultKind::Pause {
            return cluster.send_signal(&self.process.name, Signal::STOP);
        }
        cluster.kill_processes(&[&self.process.name])?;
        if self.kind == FaultKind::DestroyDisk {
            std::fs::remove_dir_all(&self.process.data_directory)?;
        }
        Ok(())
    }

    fn revert(&self, cluster: &LocalCluster) -> Result<()> {
        match self.kind {
            FaultKind::Pause => cluster.send_signal(&self.process.name, Signal::CONT),
            _ => cluster.start_process(&self.process.name),
        }
    }
}

/// A destroyed disk counts as a failure until its data is rebuilt.
fn wait_for_recovery(cluster: &LocalCluster) -> Result<()> {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    loop {
        check_interrupt()?;
        let status = cluster.get_status()?;
        let stopped = status.processes.iter().find(|process| process.pid.is_none());
        ensure!(stopped.is_none(), "a process is not running:\n{status}");
        if status.cluster.health == Health::Ok {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "not healthy after {RECOVERY_TIMEOUT:?}:\n{status}");
        std::thread::sleep(POLL_INTERVAL);
    }
}

impl FaultOptions {
    pub fn run(&self, cluster: &LocalCluster) -> Result<()> {
        let (start, processes) = (Instant::now(), cluster.list_processes()?);
        let record = RecordWriter::create(&self.output)?;
        let mut random = StdRng::seed_from_u64(self.seed);
        wait_for_recovery(cluster)?;
        loop {
            let faults = draw_faults(&processes, &self.kinds, &mut random);
            let hold_time = self.max_fault_duration.mul_f64(random.random());
            let names =
                faults.iter().map(|fault| format!("{:?} {}", fault.kind, fault.process.name));
            let description =
                format!("{} for {hold_time:.1?}", names.collect::<Vec<_>>().join(", "));
            if !faults.is_empty() {
                print_line!("{:.1?}: {description}", start.elapsed());
                let round_start = record.get_time();
                record.append_entry(&Entry::Fault(round_start, description))?;
                faults.iter().try_for_each(|fault| fault.inject(cluster))?;
                std::thread::sleep(hold_time);
                // Mounts come last, since one cannot start without the nodes.
                let (mounts, nodes): (Vec<_>, Vec<_>) =
                    faults.iter().partition(|fault| fault.process.role == ProcessRole::Mount);
                nodes.iter().chain(&mounts).try_for_each(|fault| fault.revert(cluster))?;
                for mount in mounts {
                    let outage = Outage {
                        client: Some(mount.index),
                        start: round_start,
                        end: record.get_time(),
                    };
                    record.append_entry(&Entry::Outage(outage))?;
                }
                wait_for_recovery(cluster)?;
            }
            if start.elapsed() >= *self.duration {
                return record.append_entry(&Entry::Finish(record.get_time()));
            }
            std::thread::sleep(self.max_fault_duration.mul_f64(random.random_range(0.0..0.25)));
        }
    }
}
