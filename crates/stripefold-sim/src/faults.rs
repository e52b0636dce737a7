//! The fault schedule.
//!
//! A faulty node holds a permit until its data is redundant again. The permits keep the cluster
//! within promises 1 and 4: two storage nodes and a minority of each metadata group.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stripefold_protocol::controller::Administer;
use stripefold_protocol::{Membership, NodeKind};
use stripefold_sim_platform::{CrashKind, Machine, World};
use tokio::sync::Semaphore;

use crate::availability::Outages;
use crate::clients::ClientMachine;
use crate::plan::wait_for_burst;
use crate::{SimulatedCluster, SimulatedNode};

pub(crate) const REPAIR_TIMEOUT: Duration = Duration::from_secs(180);
const SECOND: Duration = Duration::from_secs(1);
const CRASH_KINDS: [CrashKind; 2] = [CrashKind::Kill, CrashKind::PowerLoss];

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultKind {
    /// Kills a node or cuts its power, possibly in the middle of a disk operation.
    Crash,
    Pause,
    /// Cuts some or all links of a node, in one or both directions.
    Partition,
    DiskStall,
    /// One sync fails, or every disk operation does.
    FailedSync,
    BitFlips,
    FullDisk,
    Wipe,
    Rollback,
    /// Resets connections, which loses requests and replies.
    ConnectionReset,
    NetworkStalls,
    ClockJump,
    ClientCrash,
    ClientPause,
    ClientPartition,
    /// Adds shards, and adds, drains and removes nodes.
    Membership,
    /// Beyond promise 4: all nodes lose power at once.
    TotalPowerLoss,
    /// Beyond promise 4: any number of nodes stop or are cut off, but keep their disks.
    MajorOutage,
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
        let name = machine.get_name();
        if self.busy_machines.lock().insert(name.to_owned()) {
            tracing::info!(?kind, machine = name, "fault begins");
            self.fault_count.fetch_add(1, Relaxed);
            fault.await;
            tracing::info!(?kind, machine = name, "fault ends");
            self.busy_machines.lock().remove(name);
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
            FaultKind::ClientCrash | FaultKind::ClientPause | FaultKind::ClientPartition => {
                let client = world.choose_item(&self.clients);
                let fault = self.inject_client_fault(kind, client);
                return self.run_exclusively(kind, &client.machine, fault).await;
            }
            FaultKind::Membership => self.change_membership().await,
            FaultKind::TotalPowerLoss | FaultKind::MajorOutage => {
                return self.inject_outage(kind).await;
            }
            _ => {
                let is_metadata = kind != FaultKind::FullDisk && world.generate_bool(0.5);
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

    async fn inject_client_fault(&self, kind: FaultKind, client: &ClientMachine) {
        let _outage = client.outages.begin_outage(&self.world);
        match kind {
            FaultKind::ClientCrash => {
                client.machine.crash_with(*self.world.choose_item(&CRASH_KINDS))
            }
            FaultKind::ClientPause => self.pause_machine(&client.machine).await,
            _ => self.partition_machine(&client.machine, self.list_machines()).await,
        }
    }

    async fn pause_machine(&self, machine: &Machine) {
        machine.pause();
        self.wait_during_fault().await;
        machine.resume();
    }

    async fn partition_machine(&self, machine: &Machine, mut peers: Vec<Machine>) {
        let (world, network) = (&self.world, self.world.get_network());
        if world.generate_bool(0.4) {
            peers.retain(|_| world.generate_bool(0.5));
        }
        let directions =
            *world.choose_item(&[&[true, false][..], &[true, false], &[true], &[false]]);
        let mut links = Vec::new();
        for (peer, is_outgoing) in
            peers.iter().flat_map(|p| directions.iter().map(move |d| (p, *d)))
        {
            let (sender, receiver) = if is_outgoing { (machine, peer) } else { (peer, machine) };
            tracing::debug!(
                sender = sender.get_name(),
                receiver = receiver.get_name(),
                "blocking link"
            );
            network.block_link(sender, receiver);
            links.push((sender, receiver));
        }
        self.wait_during_fault().await;
        links.into_iter().for_each(|(sender, receiver)| network.unblock_link(sender, receiver));
    }

    /// Cuts a node off from the other nodes, and sometimes from all clients too. A leader that only
    /// the clients cannot reach is a fault of those clients.
    async fn partition_node(&self, node: &SimulatedNode) {
        if self.world.generate_bool(0.3) {
            self.world.get_network().isolate_machine(&node.machine);
            self.wait_during_fault().await;
            self.world.get_network().reconnect_machine(&node.machine);
        } else if node.kind == NodeKind::Storage {
            self.partition_machine(&node.machine, self.list_machines()).await;
        } else {
            let peers = self.list_all_nodes().into_iter().map(|peer| peer.machine).collect();
            self.partition_machine(&node.machine, peers).await;
        }
    }

    async fn crash_node(&self, node: &SimulatedNode) {
        let (machine, crash_kind) = (&node.machine, *self.world.choose_item(&CRASH_KINDS));
        for _ in 0..self.world.generate_in_range(0..3) {
            // A second iteration crashes the node during its recovery.
            if !machine.is_running() {
                node.start();
            }
            machine
                .get_disk()
                .crash_after_operations(self.world.generate_in_range(0..20), crash_kind);
            self.world.wait_until(SECOND, || !machine.is_running()).await;
        }
        machine.crash_with(crash_kind);
        self.wait_during_fault().await;
        node.start();
    }

    async fn inject_node_fault(&self, kind: FaultKind, node: &SimulatedNode) {
        let (world, disk) = (&self.world, node.machine.get_disk());
        match kind {
            FaultKind::Crash => self.crash_node(node).await,
            FaultKind::Pause => self.pause_machine(&node.machine).await,
            FaultKind::Partition => self.partition_node(node).await,
            FaultKind::DiskStall => {
                let duration = world.generate_duration(Duration::ZERO..=SECOND * 4);
                disk.stall_syncs(duration);
                world.sleep(duration).await;
            }
            FaultKind::FullDisk => {
                disk.set_capacity(disk.get_used_bytes());
                self.wait_during_fault().await;
                disk.set_capacity(1 << 40);
            }
            _ => return self.damage_disk(kind, node).await,
        }
        // A node counts as down until it has caught up.
        world.sleep(SECOND).await;
    }

    async fn damage_disk(&self, kind: FaultKind, node: &SimulatedNode) {
        let (world, machine, disk) = (&self.world, &node.machine, node.machine.get_disk());
        let _damage =
            (node.kind == NodeKind::Storage).then(|| self.storage_damage.begin_outage(world));
        match kind {
            FaultKind::FailedSync => {
                disk.set_failing(world.generate_bool(0.2));
                disk.fail_next_sync();
                world.wait_until(SECOND * 2, || !machine.is_running()).await;
                disk.cancel_faults();
                machine.crash_with(*world.choose_item(&CRASH_KINDS));
            }
            FaultKind::BitFlips => {
                for _ in 0..*world.choose_item(&[1, 5, 40]) {
                    let flip = disk.flip_random_bit(|_| true);
                    tracing::debug!(?flip, "flipped a bit");
                }
                // Nothing scrubs a Raft log, so a metadata node counts as faulty until the end.
                if node.kind == NodeKind::Metadata {
                    world.sleep(self.end.saturating_sub(world.now())).await;
                }
                self.wait_during_fault().await;
                // Only a start reads the identity file.
                machine.kill();
                if world.generate_bool(0.2) {
                    disk.corrupt_stores();
                }
            }
            FaultKind::Wipe => {
                machine.cut_power();
                disk.wipe();
            }
            _ => {
                let snapshot = disk.create_snapshot();
                self.sleep_up_to(SECOND * 4).await;
                machine.cut_power();
                disk.restore_snapshot(&snapshot);
                machine.cut_power();
            }
        }
        self.wait_during_fault().await;
        self.restart_damaged_node(kind, node).await;
        self.wait_until_repaired().await;
    }

    /// Acts as the operator, who replaces the disk if the node refuses to start on corrupt files.
    async fn restart_damaged_node(&self, kind: FaultKind, node: &SimulatedNode) {
        for attempt in 0..4 {
            if !node.machine.is_running() {
                if attempt == 3 && kind == FaultKind::BitFlips {
                    tracing::info!(machine = node.machine.get_name(), "replacing the disk");
                    node.machine.get_disk().wipe();
                }
                node.start();
            }
            self.world.sleep(SECOND).await;
        }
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

    async fn inject_outage(&self, kind: FaultKind) {
        // No disk is damaged at the same time, so promise 1 still holds.
        let _storage_permits = self.storage_permits.acquire_many(2).await;
        let _metadata_permits = self.metadata_permits.acquire_many(self.metadata_limit).await;
        if self.has_ended() {
            return;
        }
        let outage = self.cluster_outages.begin_outage(&self.world);
        let inject_fault = |node: SimulatedNode| async move {
            let fault = async {
                if kind == FaultKind::TotalPowerLoss {
                    node.machine.cut_power();
                    self.sleep_up_to(SECOND * 2).await;
                    return node.start();
                }
                match self.world.generate_in_range(0..8) {
                    0 | 1 => self.crash_node(&node).await,
                    2 => self.pause_machine(&node.machine).await,
                    3 | 4 => self.partition_machine(&node.machine, self.list_machines()).await,
                    5 => {
                        node.machine.cut_power();
                        self.sleep_up_to(self.cluster.get_settings().request_timeout * 3 / 2).await;
                        node.start();
                    }
                    _ => {}
                }
            };
            self.run_exclusively(kind, &node.machine, fault).await;
        };
        join_all(self.list_all_nodes().into_iter().map(inject_fault)).await;
        drop(outage);
        self.sleep_up_to(SECOND * 8).await;
    }

    async fn change_membership(&self) {
        let (cluster, world) = (&self.cluster, &self.world);
        let storage_nodes = self.list_nodes(&[NodeKind::Storage]);
        let width = cluster.get_settings().erasure_code.map_or(6, |code| code.get_width());
        let shard_count = cluster.get_admin().get_map().shard_count;
        let metadata_nodes = self.list_nodes(&[NodeKind::Metadata]);
        match world.generate_in_range(0..7) {
            // The founders stay, because a new client knows only their addresses.
            6 if metadata_nodes.len()
                > cluster.get_admin().get_config().metadata_addresses.len() =>
            {
                self.drain_node(&metadata_nodes[metadata_nodes.len() - 1]).await
            }
            0 if shard_count < 6 => {
                let result = cluster.administer(Administer::SetShardCount(shard_count + 1)).await;
                tracing::info!(?result, "added a shard");
            }
            1 if metadata_nodes.len() < 6 => {
                cluster.add_node(NodeKind::Metadata);
            }
            2 | 3 if storage_nodes.len() < width + 3 => {
                cluster.add_node(NodeKind::Storage);
            }
            4 | 5 if storage_nodes.len() > width => {
                self.drain_node(world.choose_item(&storage_nodes)).await
            }
            _ => {}
        }
    }

    async fn drain_node(&self, node: &SimulatedNode) {
        let (cluster, name) = (&self.cluster, node.machine.get_name());
        let Some(id) = cluster.find_node_id(node) else { return };
        if !self.busy_machines.lock().insert(name.to_owned()) {
            return;
        }
        tracing::info!(machine = name, "draining");
        self.removed_machines.lock().insert(name.to_owned());
        let remove_node = || async {
            let status = cluster.get_status().await?;
            let entry = status.nodes.iter().find(|entry| entry.node.id == id);
            if entry.is_some_and(|entry| entry.node.membership != Membership::Removed) {
                cluster.administer(Administer::DrainNode(id)).await?;
                anyhow::ensure!(entry.is_some_and(|e| e.assignment_count == 0), "{name} has slots");
                cluster.administer(Administer::RemoveNode(id)).await?;
            }
            Ok(())
        };
        cluster.wait_until_ok("drain", REPAIR_TIMEOUT, remove_node).await;
        tracing::info!(machine = name, "removed");
        node.machine.cut_power();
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
