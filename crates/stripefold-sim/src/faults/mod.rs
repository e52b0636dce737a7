//! The fault schedule.
//!
//! A faulty node holds a permit until its data is redundant again. The permits keep the cluster
//! within promises 1 and 4: two storage nodes and a minority of each metadata group.

mod machines;
mod membership;
mod metadata_disks;
mod silent_damage;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_protocol::NodeKind;
use stripefold_sim_platform::{Machine, World};
use tokio::sync::Semaphore;

use crate::availability::Outages;
use crate::clients::ClientMachine;
use crate::plan::wait_for_burst;
use crate::{SimulatedCluster, SimulatedNode};

pub(crate) const REPAIR_TIMEOUT: Duration = Duration::from_secs(180);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultKind {
    /// Kills a node or cuts its power, possibly in the middle of a disk operation.
    Crash,
    Pause,
    /// Cuts some or all links of a node, in one or both directions.
    Partition,
    /// A metadata node and a client pause together and resume cut off from the other nodes.
    StaleLeader,
    DiskStall,
    /// One sync fails, or every disk operation does.
    FailedSync,
    BitFlips,
    FullDisk,
    Wipe,
    Rollback,
    /// The store of a metadata node loses or changes keys without an error.
    SilentDamage,
    /// Resets connections, which loses requests and replies.
    ConnectionReset,
    NetworkStalls,
    ClockJump,
    ClientCrash,
    ClientPause,
    ClientPartition,
    /// An operator evicts a client, which can be partitioned and unaware of it. It then remounts.
    ClientEviction,
    /// The disk of a mount's cache is damaged, failing or full, which permits no error.
    ClientDisk,
    /// Adds shards, and adds, drains and removes nodes.
    Membership,
    /// Beyond promise 4: all nodes lose power at once.
    TotalPowerLoss,
    /// Beyond promise 4: any number of nodes stop or are cut off, but keep their disks.
    MajorOutage,
    /// Beyond promise 4: a rolled-back metadata node and outdated ones start before the others.
    RolledBackQuorum,
    /// Beyond promise 4: all metadata nodes start on old disks, and later on their own again.
    MetadataRestore,
    /// Beyond promise 4: all metadata nodes start on damaged disks, which are later repaired.
    MetadataDamage,
}

pub(crate) struct FaultInjector {
    cluster: SimulatedCluster,
    world: World,
    clients: Vec<ClientMachine>,
    cluster_outages: Outages,
    /// The time after which no fault starts.
    end: Duration,
    metadata_limit: u32,
    metadata_permits: Semaphore,
    storage_permits: Semaphore,
    /// Machines that have a fault or are being removed.
    busy_machines: Mutex<BTreeSet<String>>,
    removed_machines: Mutex<BTreeSet<String>>,
    silently_damaged_machines: Mutex<BTreeSet<String>>,
    /// The metadata nodes run on disks that will be exchanged for their own again.
    are_metadata_disks_changed: AtomicBool,
    /// Periods in which a storage node can lack fragments.
    pub storage_damage: Outages,
    pub fault_count: AtomicU64,
}

impl FaultInjector {
    pub fn new(
        cluster: &SimulatedCluster,
        clients: &[ClientMachine],
        cluster_outages: &Outages,
        duration: Duration,
    ) -> Arc<Self> {
        let metadata_limit =
            u32::from(cluster.get_settings().metadata_replica_count.unwrap_or(3) / 2);
        Arc::new(Self {
            cluster: cluster.clone(),
            world: cluster.get_world().clone(),
            clients: clients.to_vec(),
            cluster_outages: cluster_outages.clone(),
            end: cluster.get_world().now() + duration,
            metadata_limit,
            metadata_permits: Semaphore::new(metadata_limit as usize),
            storage_permits: Semaphore::new(2),
            busy_machines: Mutex::default(),
            removed_machines: Mutex::default(),
            silently_damaged_machines: Mutex::default(),
            are_metadata_disks_changed: AtomicBool::new(false),
            storage_damage: Outages::default(),
            fault_count: AtomicU64::new(0),
        })
    }

    pub fn has_ended(&self) -> bool {
        self.world.now() >= self.end
    }

    /// Injects overlapping faults until the end time, and waits until all are undone.
    pub async fn run_schedule(self: &Arc<Self>, kinds: &[FaultKind]) {
        let max_burst_count = *self.world.choose_item(&[2, 8]);
        let mut faults = Vec::new();
        while !self.has_ended() {
            let max_delay = Duration::from_millis(*self.world.choose_item(&[5, 20, 100]));
            wait_for_burst(
                &self.world,
                self.world.generate_in_range(1..=max_burst_count),
                max_delay,
            )
            .await;
            if !kinds.is_empty() {
                let (injector, kind) = (self.clone(), *self.world.choose_item(kinds));
                let fault = async move { injector.inject_fault(kind).await };
                faults.push(self.world.get_runtime().spawn_scoped(fault));
            }
        }
        for fault in faults {
            fault.await;
        }
    }

    async fn sleep_up_to(&self, max_duration: Duration) {
        self.world.sleep(self.world.generate_duration(Duration::ZERO..=max_duration)).await;
    }

    /// Faults are shorter and longer than the election timeout, lease term, session timeout and
    /// request timeout.
    async fn wait_during_fault(&self) {
        if self.world.generate_bool(0.04) {
            self.world.sleep(self.cluster.get_settings().request_timeout).await;
        }
        let max_milliseconds = *self.world.choose_item(&[100, 1000, 4000, 12_000]);
        self.sleep_up_to(Duration::from_millis(max_milliseconds)).await;
    }

    pub fn list_nodes(&self, kinds: &[NodeKind]) -> Vec<SimulatedNode> {
        let nodes = kinds.iter().flat_map(|kind| self.cluster.get_nodes(*kind));
        nodes
            .filter(|node| !self.removed_machines.lock().contains(node.machine.get_name()))
            .collect()
    }

    pub fn list_all_nodes(&self) -> Vec<SimulatedNode> {
        self.list_nodes(&[NodeKind::Metadata, NodeKind::Storage])
    }

    fn list_machines(&self) -> Vec<Machine> {
        let nodes = self.list_all_nodes().into_iter().map(|node| node.machine);
        nodes.chain(self.clients.iter().map(|client| client.machine.clone())).collect()
    }

    /// Runs `fault` unless `machine` has another one.
    async fn run_exclusively(
        &self,
        kind: FaultKind,
        machine: &Machine,
        fault: impl Future<Output = ()>,
    ) {
        self.run_exclusively_on_all(kind, &[machine], fault).await;
    }

    async fn run_exclusively_on_all(
        &self,
        kind: FaultKind,
        machines: &[&Machine],
        fault: impl Future<Output = ()>,
    ) {
        let names: BTreeSet<_> =
            machines.iter().map(|machine| machine.get_name().to_owned()).collect();
        if self.busy_machines.lock().is_disjoint(&names) {
            self.busy_machines.lock().extend(names.clone());
            tracing::info!(?kind, machines = ?names, "fault begins");
            self.fault_count.fetch_add(1, Relaxed);
            fault.await;
            tracing::info!(?kind, machines = ?names, "fault ends");
            self.busy_machines.lock().retain(|name| !names.contains(name));
        }
    }

    async fn inject_fault(&self, kind: FaultKind) {
        let (world, network) = (&self.world, self.world.get_network());
        let machine = world.choose_item(&self.list_machines()).clone();
        match kind {
            FaultKind::ConnectionReset => {
                tracing::info!(?kind, machine = machine.get_name(), "fault");
                for _ in 0..world.generate_in_range(1..5) {
                    network.reset_connection_after_writes(&machine, world.generate_in_range(0..10));
                    self.sleep_up_to(SECOND / 2).await;
                }
                network.reset_connections(&machine);
            }
            FaultKind::NetworkStalls => {
                tracing::info!(?kind, "fault");
                network.set_stalls(*world.choose_item(&[0.002, 0.05]), SECOND / 10);
                self.wait_during_fault().await;
                network.set_stalls(0.0, Duration::ZERO);
            }
            FaultKind::ClockJump => {
                machine.shift_wall_clock(world.generate_in_range(-3_600_000..=3_600_000));
            }
            FaultKind::ClientCrash
            | FaultKind::ClientPause
            | FaultKind::ClientPartition
            | FaultKind::ClientEviction => {
                let client = world.choose_item(&self.clients);
                let fault = self.inject_client_fault(kind, client);
                return self.run_exclusively(kind, &client.machine, fault).await;
            }
            FaultKind::ClientDisk => {
                let client = world.choose_item(&self.clients);
                let fault = self.damage_client_disk(client);
                return self.run_exclusively(kind, &client.machine, fault).await;
            }
            FaultKind::Membership => self.change_membership().await,
            FaultKind::TotalPowerLoss
            | FaultKind::MajorOutage
            | FaultKind::RolledBackQuorum
            | FaultKind::MetadataRestore
            | FaultKind::MetadataDamage => {
                return self.inject_outage(kind).await;
            }
            _ => {
                let is_metadata = matches!(kind, FaultKind::StaleLeader | FaultKind::SilentDamage)
                    || (kind != FaultKind::FullDisk && world.generate_bool(0.5));
                let (node_kind, permits) = match is_metadata {
                    true => (NodeKind::Metadata, &self.metadata_permits),
                    false => (NodeKind::Storage, &self.storage_permits),
                };
                if let Ok(_permit) = permits.try_acquire() {
                    let node = world.choose_item(&self.list_nodes(&[node_kind])).clone();
                    self.run_exclusively(kind, &node.machine, self.inject_node_fault(kind, &node))
                        .await;
                }
                return;
            }
        }
        self.fault_count.fetch_add(1, Relaxed);
    }

    /// Waits until the health is ok and every fragment is verified.
    pub async fn wait_until_repaired(&self) {
        let check_fragments = || async {
            self.cluster.wait_until_healthy(REPAIR_TIMEOUT).await;
            let audit = crate::checks::audit_fragments(&self.cluster).await?;
            anyhow::ensure!(
                audit.damaged_fragments.is_empty() && audit.unverified_count == 0,
                "{audit:?}"
            );
            Ok(())
        };
        self.cluster.wait_until_ok("repair", REPAIR_TIMEOUT, check_fragments).await;
    }

    /// # Panics
    /// If a node has exited without a fault.
    pub fn check_processes(&self) {
        for node in self.list_all_nodes().iter().filter(|node| !node.machine.is_running()) {
            let (name, reason) = (node.machine.get_name(), node.machine.get_exit_reason());
            assert!(self.busy_machines.lock().contains(name), "[exit] {name} exited: {reason:?}");
        }
    }
}
