//! Faults of processes, links and disks. Each function returns when its fault is undone.

use std::time::Duration;

use futures::future::join_all;
use stripefold_client::Inspector;
use stripefold_protocol::NodeKind;
use stripefold_sim_platform::{CrashKind, Machine};

use super::{FaultInjector, FaultKind, SECOND};
use crate::SimulatedNode;
use crate::clients::ClientMachine;

pub(super) const CRASH_KINDS: [CrashKind; 2] = [CrashKind::Kill, CrashKind::PowerLoss];

impl FaultInjector {
    pub(super) async fn inject_client_fault(&self, kind: FaultKind, client: &ClientMachine) {
        let _outage = client.outages.begin_outage(&self.world);
        match kind {
            FaultKind::ClientCrash => {
                client.machine.crash_with(*self.world.choose_item(&CRASH_KINDS))
            }
            FaultKind::ClientPause => self.pause_machine(&client.machine).await,
            FaultKind::ClientEviction => self.evict_client(client).await,
            _ => self.partition_machine(&client.machine, self.list_machines()).await,
        }
    }

    async fn evict_client(&self, client: &ClientMachine) {
        let Some(id) = client.mount.lock().as_ref().map(|mount| mount.client.get_id()) else {
            return;
        };
        let inspector =
            Inspector::new(self.cluster.get_admin(), self.cluster.get_settings().request_timeout);
        let delay = async {
            match self.world.generate_bool(0.5) {
                true => self.partition_machine(&client.machine, self.list_machines()).await,
                false => self.wait_during_fault().await,
            }
        };
        futures::future::join(delay, inspector.evict_client(id)).await;
        client.machine.crash_with(*self.world.choose_item(&CRASH_KINDS));
    }

    pub(super) async fn damage_client_disk(&self, client: &ClientMachine) {
        let (world, disk) = (&self.world, client.machine.get_disk());
        match world.generate_in_range(0..4) {
            0 => disk.set_failing(true),
            1 => disk.set_capacity(disk.get_used_bytes()),
            _ => (0..*world.choose_item(&[1, 40])).for_each(|_| _ = disk.flip_random_bit(|_| true)),
        }
        self.wait_during_fault().await;
        disk.set_failing(false);
        disk.set_capacity(1 << 40);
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

    /// Cuts a node off from other nodes and from clients.
    async fn partition_node(&self, node: &SimulatedNode) {
        if self.world.generate_bool(0.3) {
            self.world.get_network().isolate_machine(&node.machine);
            self.wait_during_fault().await;
            self.world.get_network().reconnect_machine(&node.machine);
        } else if node.kind == NodeKind::Storage || self.world.generate_bool(0.3) {
            self.partition_machine(&node.machine, self.list_machines()).await;
        } else {
            let peers = self.list_all_nodes().into_iter().map(|peer| peer.machine).collect();
            self.partition_machine(&node.machine, peers).await;
        }
    }

    /// Only after a pause does a deposed leader not know that its term has ended.
    async fn create_stale_leader(&self, node: &SimulatedNode, client: &ClientMachine) {
        let (network, _outage) =
            (self.world.get_network(), client.outages.begin_outage(&self.world));
        let mut others = self.list_machines();
        others.retain(|other| other.get_name() != client.machine.get_name());
        network.partition_machines(std::slice::from_ref(&node.machine), &others);
        node.machine.pause();
        client.machine.pause();
        self.world.sleep(SECOND).await;
        self.wait_during_fault().await;
        node.machine.resume();
        client.machine.resume();
        self.sleep_up_to(SECOND).await;
        network.reconnect_machine(&node.machine);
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

    pub(super) async fn inject_node_fault(&self, kind: FaultKind, node: &SimulatedNode) {
        let (world, disk) = (&self.world, node.machine.get_disk());
        match kind {
            FaultKind::Crash => self.crash_node(node).await,
            FaultKind::Pause => self.pause_machine(&node.machine).await,
            FaultKind::Partition => self.partition_node(node).await,
            FaultKind::StaleLeader => {
                let client = world.choose_item(&self.clients);
                self.run_exclusively(kind, &client.machine, self.create_stale_leader(node, client))
                    .await;
            }
            FaultKind::SilentDamage => self.damage_store_silently(node).await,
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

    pub(super) async fn inject_outage(&self, kind: FaultKind) {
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
        if matches!(kind, FaultKind::TotalPowerLoss | FaultKind::MajorOutage) {
            join_all(self.list_all_nodes().into_iter().map(inject_fault)).await;
        } else {
            self.inject_metadata_disk_faults(kind).await;
        }
        drop(outage);
        self.sleep_up_to(SECOND * 8).await;
    }
}
