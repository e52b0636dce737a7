//! An operator who takes the first possible step that `stripefold status` names.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Cursor;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use stripefold_metadata::recovery::{
    Manifest, RecoveryOptions, RecoveryStep, accept_rollback, advise_recovery, cancel_repair,
    create_backup, repair_shards, restore_backup,
};
use stripefold_protocol::controller::{Administer, GetClusterStatus};
use stripefold_protocol::{Error, NodeKind, RaftGroupId, Result, Role};
use stripefold_rpc::ClusterClient;
use stripefold_sim_platform::{DiskSnapshot, Machine};

use super::SECOND;
use crate::{SimulatedCluster, SimulatedNode, erase_metadata_disks};

const MAX_STEP_COUNT: usize = 40;
const MAX_MISTAKE_COUNT: u64 = 4;

pub struct Operator {
    cluster: SimulatedCluster,
    machine: Machine,
    /// The files of the retained backups, oldest first.
    pub backups: Vec<Vec<u8>>,
    pub released_backups: Vec<Vec<u8>>,
    /// By node name, the disks that the operator can mount or repair.
    pub current_disks: BTreeMap<String, DiskSnapshot>,
    /// The names of the nodes that cannot be started.
    pub lost_machines: BTreeSet<String>,
    /// By the name of a moved node, the name that an old map has for it.
    pub previous_names: BTreeMap<String, String>,
    are_lost_machines_replaced: bool,
    /// Of a wrong command before a step, of a wrong file, and of an interruption.
    pub mistake_probability: f64,
    pub mistake_count: u64,
    /// Isolates nodes during commands, and tries a backup before a repair.
    pub has_faults: bool,
    /// Follows the advice to remove a storage node with `--accept-data-loss`.
    pub may_lose_stripes: bool,
    /// Advised commands that returned an error.
    pub failed_command_count: u64,
}

impl Operator {
    pub fn new(cluster: &SimulatedCluster) -> Self {
        Self {
            cluster: cluster.clone(),
            machine: cluster.add_machine("operator"),
            backups: Vec::new(),
            released_backups: Vec::new(),
            current_disks: BTreeMap::new(),
            lost_machines: BTreeSet::new(),
            previous_names: BTreeMap::new(),
            are_lost_machines_replaced: false,
            mistake_probability: 0.0,
            mistake_count: 0,
            has_faults: false,
            may_lose_stripes: false,
            failed_command_count: 0,
        }
    }

    /// Ends the previous command's process. The new one has no map.
    pub fn start_process(&self) -> ClusterClient {
        let platform = self.machine.start(Role::Admin);
        let config = self.cluster.get_admin().get_config().clone();
        ClusterClient::new(platform.runtime, platform.network, config)
    }

    /// Runs `stripefold status`, with `--backup` if there is one.
    pub async fn fetch_advice(&self) -> Vec<RecoveryStep> {
        let admin = self.start_process();
        let read_manifest =
            |file: &Vec<u8>| Manifest::read_from(&file[..], admin.get_config().cluster_id);
        let backup = self.backups.last().map(read_manifest).transpose().expect("a valid backup");
        let deadline = admin.get_runtime().now() + 5 * SECOND;
        let status = admin.call_leader(RaftGroupId::CONTROLLER, &GetClusterStatus, deadline).await;
        let advice = advise_recovery(&admin, status.as_ref().ok(), backup.as_ref()).await;
        tracing::info!(problems = ?status.map(|status| status.problems), ?advice, "status");
        advice.expect("[recovery] advice")
    }

    /// Returns the steps taken, once the cluster is healthy.
    pub async fn follow_advice(&mut self) -> Vec<RecoveryStep> {
        let mut steps = Vec::new();
        'status: while steps.len() < MAX_STEP_COUNT {
            let advice = self.fetch_advice().await;
            if advice.is_empty() {
                return steps;
            } else if self.should_make_mistake() {
                self.run_wrong_command().await;
                continue;
            }
            if self.has_faults && advice.contains(&RecoveryStep::RepairShards) {
                let result = create_backup(&self.start_process(), Vec::new()).await;
                assert!(result.is_err(), "[recovery] a backup was created before the repair");
            }
            for step in &advice {
                if self.take_step(step).await {
                    steps.push(step.clone());
                    self.cluster.get_world().sleep(3 * SECOND).await;
                    continue 'status;
                }
            }
            panic!("[recovery] no step of {advice:?} is possible after {steps:?}");
        }
        steps.dedup();
        panic!("[recovery] not healthy after {MAX_STEP_COUNT} steps: {steps:?}");
    }

    fn should_make_mistake(&mut self) -> bool {
        let should_make = self.mistake_count < MAX_MISTAKE_COUNT
            && self.cluster.get_world().generate_bool(self.mistake_probability);
        self.mistake_count += u64::from(should_make);
        should_make
    }

    fn find_nodes(&self, is_selected: impl Fn(&str) -> bool) -> Vec<SimulatedNode> {
        let nodes =
            [NodeKind::Metadata, NodeKind::Storage].map(|kind| self.cluster.get_nodes(kind));
        nodes.into_iter().flatten().filter(|node| is_selected(node.machine.get_name())).collect()
    }

    fn list_usable_nodes(&self) -> Vec<SimulatedNode> {
        self.find_nodes(|name| !self.lost_machines.contains(name))
    }

    /// Returns false if the step is impossible.
    async fn take_step(&mut self, step: &RecoveryStep) -> bool {
        let admin = &self.start_process();
        // A partition would make `--ignore-unreachable` give up a node that has data.
        let is_partition_safe = match step {
            RecoveryStep::AcceptRollback(options) | RecoveryStep::RestoreBackup(options) => {
                *options == RecoveryOptions::default()
            }
            step => *step == RecoveryStep::RepairShards,
        };
        let world = self.cluster.get_world().clone();
        if !(self.has_faults && is_partition_safe && self.should_make_mistake()) {
            return self.run_step(admin, step).await;
        }
        let mut nodes = self.list_usable_nodes();
        if world.generate_bool(0.3) {
            nodes.retain(|node| node.kind == NodeKind::Storage);
        } else {
            nodes = vec![world.choose_item(&nodes).clone()];
        }
        let isolate_nodes = async {
            let max_delay = *world.choose_item(&[SECOND / 10, SECOND, 8 * SECOND]);
            world.sleep(world.generate_duration(Duration::ZERO..=max_delay)).await;
            nodes.iter().for_each(|node| world.get_network().isolate_machine(&node.machine));
            world.sleep(world.generate_duration(SECOND..=15 * SECOND)).await;
            world.get_network().heal_partitions();
        };
        futures::join!(self.run_step(admin, step), isolate_nodes).0
    }

    async fn run_step(&mut self, admin: &ClusterClient, step: &RecoveryStep) -> bool {
        match step {
            RecoveryStep::StartNodes(names) => {
                let is_listed =
                    |name: &str| names.iter().any(|text| text.split(':').next() == Some(name));
                let is_named = |name: &str| {
                    is_listed(name)
                        || self.previous_names.get(name).is_some_and(|old| is_listed(old))
                };
                let mut nodes =
                    self.find_nodes(|name| is_named(name) && !self.lost_machines.contains(name));
                let is_possible = !nodes.is_empty();
                nodes.retain(|node| !node.machine.is_running());
                nodes.iter().for_each(SimulatedNode::start);
                return is_possible;
            }
            RecoveryStep::MountDisks(names) | RecoveryStep::RepairDisks(names) => {
                let nodes = self.find_nodes(|name| {
                    names.contains(name) && self.current_disks.contains_key(name)
                });
                for node in &nodes {
                    let disk = self.current_disks.remove(node.machine.get_name()).expect("a disk");
                    node.machine.kill();
                    node.machine.get_disk().restore_snapshot(&disk);
                    node.start();
                }
                return !nodes.is_empty();
            }
            RecoveryStep::EmptyMetadataDisks(names) => {
                erase_metadata_disks(&self.find_nodes(|name| names.contains(name)));
                self.list_usable_nodes().iter().for_each(SimulatedNode::start);
            }
            RecoveryStep::StartStorageNodes => {
                let mut nodes = self.list_usable_nodes();
                nodes.retain(|node| node.kind == NodeKind::Storage);
                nodes.iter().for_each(SimulatedNode::start);
            }
            RecoveryStep::ReplaceMetadataNodes => {
                let nodes = self.cluster.get_nodes(NodeKind::Metadata);
                nodes
                    .iter()
                    .for_each(|node| _ = self.lost_machines.remove(node.machine.get_name()));
                erase_metadata_disks(&nodes);
            }
            RecoveryStep::AddNodes if !self.are_lost_machines_replaced => {
                self.are_lost_machines_replaced = true;
                for node in self.find_nodes(|name| self.lost_machines.contains(name)) {
                    self.cluster.add_node(node.kind);
                }
            }
            RecoveryStep::AcceptRollback(options) => {
                self.run_command(accept_rollback(admin, *options)).await
            }
            RecoveryStep::RestoreBackup(options) if !self.backups.is_empty() => {
                let index = if self.should_make_mistake() { 0 } else { self.backups.len() - 1 };
                let file = self.backups[index].clone();
                let may_lose_stripes = self.may_lose_stripes && index == self.backups.len() - 1;
                let restore = async |options| {
                    restore_backup(admin, &Default::default(), Cursor::new(&file), options).await
                };
                self.run_command(async {
                    match restore(*options).await {
                        // The error names this flag for a backup with lost stripes. Those count as
                        // unavailable once a node that has replaced their holder is lost too.
                        Err(Error::Invalid(text) | Error::Unavailable(text))
                            if may_lose_stripes && text.contains("--accept-data-loss") =>
                        {
                            restore(RecoveryOptions { should_accept_data_loss: true, ..*options })
                                .await
                        }
                        result => result,
                    }
                })
                .await;
            }
            RecoveryStep::RepairShards => {
                self.run_command(repair_shards(admin, &Default::default(), |_| Ok(()))).await
            }
            RecoveryStep::AbandonStorageNode(id) if self.may_lose_stripes => {
                let cluster = self.cluster.clone();
                self.run_command(cluster.administer(Administer::AbandonNode(*id))).await
            }
            RecoveryStep::Wait => {}
            _ => return false,
        }
        true
    }

    /// An interruption follows a number of syncs, because a command waits for most of its time.
    async fn run_command<T>(&mut self, command: impl Future<Output = Result<T>>) {
        let (world, nodes) =
            (self.cluster.get_world().clone(), self.cluster.get_nodes(NodeKind::Metadata));
        let count_syncs =
            || nodes.iter().map(|node| node.machine.get_disk().get_sync_count()).sum::<u64>();
        let mut sync_limit = u64::MAX;
        if self.should_make_mistake() {
            sync_limit =
                count_syncs() + world.generate_in_range(1..*world.choose_item(&[8, 30, 100]));
        }
        let mut command = pin!(command);
        let result = std::future::poll_fn(|context| match count_syncs() < sync_limit {
            true => command.as_mut().poll(context).map(|result| Some(result.map(drop))),
            false => Poll::Ready(None),
        });
        let (result, node) = (result.await, world.choose_item(&nodes));
        if result.is_none() && node.machine.is_running() && world.generate_bool(0.3) {
            tracing::info!(name = node.machine.get_name(), "cutting the power");
            node.machine.cut_power();
            node.start();
        }
        tracing::info!(?result, "the advised command has ended");
        self.failed_command_count += u64::from(result.is_some_and(|result| result.is_err()));
    }

    async fn run_wrong_command(&self) {
        let (admin, world) = (&self.start_process(), self.cluster.get_world());
        let truncated_files = self.backups.last().map(|file| &file[..file.len() - 1]);
        let files =
            Vec::from_iter(self.released_backups.iter().map(Vec::as_slice).chain(truncated_files));
        if files.is_empty() || world.generate_bool(0.2) {
            let result = cancel_repair(admin).await;
            return tracing::info!(?result, "cancelled the repair");
        }
        let options = RecoveryOptions { should_ignore_unreachable: true, ..Default::default() };
        let result = restore_backup(
            admin,
            &Default::default(),
            Cursor::new(world.choose_item(&files)),
            options,
        )
        .await;
        let error =
            result.map(drop).expect_err("[recovery] a released or truncated backup was restored");
        tracing::info!(%error, "the wrong file was refused");
    }
}
