//! Generates a history, damages the cluster at random, and checks that the advice of
//! `stripefold status` recovers the newest surviving data.

mod history;
mod operator;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stripefold_protocol::{ErasureCode, InodeId, NodeKind, ShardId};
use stripefold_sim_platform::World;

use self::history::{EPOCH_COUNT, History};
pub use self::operator::Operator;
use crate::checks::{check_namespace, check_references, list_lost_files};
use crate::faults::REPAIR_TIMEOUT;
use crate::{ClusterOptions, FIRST_RECOVERY_FAULT_SEED, Report, SimulatedCluster, create_location};

const SECOND: Duration = Duration::from_secs(1);
/// The health can be `ok` for this long after a fault: a node is down after 3 s without a heartbeat.
const DETECTION_DELAY: Duration = Duration::from_secs(4);
/// From this seed on, the history also has added shards and accepted losses of stripes.
const FIRST_RECOVERY_LOSS_SEED: u64 = 2 * FIRST_RECOVERY_FAULT_SEED;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum NodeFault {
    Restarted,
    Stopped,
    EmptyDisk,
    OldDisk,
    CorruptStore,
    MissingLog,
}

fn generate_options(world: &World) -> ClusterOptions {
    let (metadata_node_count, replica_count) =
        *world.choose_item(&[(3, 3), (3, 3), (3, 3), (4, 3), (5, 5), (6, 3), (7, 3)]);
    let mut options =
        ClusterOptions { metadata_node_count, storage_node_count: 5, ..Default::default() };
    let settings = &mut options.settings;
    settings.erasure_code = Some(ErasureCode { data_count: 2, parity_count: 2 });
    settings.metadata_replica_count = Some(replica_count);
    settings.shard_count = Some(world.generate_in_range(2..=4));
    settings.node_out_timeout = SECOND * *world.choose_item(&[4, 20]);
    (settings.garbage_retention, settings.scrub_interval) = (2 * SECOND, 10 * SECOND);
    settings.request_timeout = 15 * SECOND;
    options
}

pub(crate) async fn check_random_state(world: &World, has_faults: bool) -> Report {
    let has_losses = world.get_seed() >= FIRST_RECOVERY_LOSS_SEED;
    let cluster = SimulatedCluster::start(world, generate_options(world)).await;
    let mut operator = Operator::new(&cluster);
    let mut history = History::generate(&cluster, &mut operator, has_losses).await;
    operator.has_faults = has_faults;
    if has_faults && world.generate_bool(0.3) {
        move_storage_nodes(&cluster, &mut operator).await;
    }
    if has_losses && world.generate_bool(0.4) {
        let inodes = accept_storage_loss(&cluster, &mut operator).await;
        history.forget_lost_files(&cluster, inodes).await;
    }
    let disk_epochs = damage_metadata_nodes(&cluster, &history, &mut operator);
    damage_storage_nodes(&cluster, &mut operator);
    let detection_time = world.now() + DETECTION_DELAY;
    world.sleep(world.generate_duration(Duration::ZERO..=10 * SECOND)).await;

    operator.mistake_probability = *world.choose_item(&[0.0, 0.3, 0.6]);
    let mut steps = operator.follow_advice().await;
    if world.now() < detection_time {
        world.sleep(detection_time - world.now()).await;
        steps.extend(operator.follow_advice().await);
    }
    // A stripe that the recovery has missed is deleted within this time.
    let settings = cluster.get_settings();
    world.sleep(settings.scrub_interval + settings.garbage_retention).await;
    let mount = cluster.add_mount("recovered").await;
    history.check_files(&mount, &compute_expected_epochs(&history, &disk_epochs)).await;
    let location = create_location(InodeId::ROOT, "after-recovery");
    mount.write_file(&location, &[1; 5000]).await.expect("[recovery] write");
    cluster.wait_until_ok("namespace", REPAIR_TIMEOUT, || check_namespace(&cluster, &mount)).await;
    cluster.wait_until_ok("references", REPAIR_TIMEOUT, || check_references(&cluster)).await;
    Report {
        trace_hash: world.get_trace_hash(),
        virtual_time: world.now(),
        step_count: steps.len() as u64,
        failed_step_count: operator.failed_command_count,
        fault_count: operator.mistake_count,
        ..Report::default()
    }
}

/// Returns the newest epoch that each node's disk has, or that `operator` can put back.
fn damage_metadata_nodes(
    cluster: &SimulatedCluster,
    history: &History,
    operator: &mut Operator,
) -> Vec<Option<usize>> {
    use NodeFault::*;
    let (world, nodes) = (cluster.get_world(), cluster.get_nodes(NodeKind::Metadata));
    // With few kinds per state, all replicas of a group often have the same fault.
    let kinds = [
        Restarted,
        Stopped,
        EmptyDisk,
        EmptyDisk,
        OldDisk,
        OldDisk,
        OldDisk,
        CorruptStore,
        MissingLog,
    ];
    let kinds =
        Vec::from_iter((0..world.generate_in_range(1..=4)).map(|_| *world.choose_item(&kinds)));
    let fault_probability = *world.choose_item(&[0.5, 0.8, 1.0, 1.0]);
    let permanence_probability = *world.choose_item(&[0.3, 0.8, 1.0, 1.0]);
    let has_founding_marker = world.generate_bool(0.8);
    let mut disk_epochs = vec![Some(EPOCH_COUNT - 1); nodes.len()];
    for (index, node) in nodes.iter().enumerate().filter(|_| world.generate_bool(fault_probability))
    {
        let (fault, machine) = (*world.choose_item(&kinds), &node.machine);
        let (disk, name) = (machine.get_disk(), machine.get_name().to_owned());
        node.node_config.lock().is_cluster_founded = has_founding_marker;
        machine.kill();
        let (current_disk, mut epoch) = (disk.create_snapshot(), None);
        match fault {
            Restarted => epoch = disk_epochs[index],
            Stopped => {}
            EmptyDisk => disk.wipe(),
            OldDisk => {
                let old_epoch = *epoch.insert(world.generate_in_range(0..EPOCH_COUNT - 1));
                disk.restore_snapshot(&history.disks[old_epoch][index].snapshot);
            }
            CorruptStore => disk.corrupt_stores(),
            MissingLog => disk.remove_files(|name| name.contains("raft-log")),
        }
        // Without any disk or backup, only `stripefold init` remains.
        let is_last_source = epoch.is_none()
            && operator.backups.is_empty()
            && disk_epochs.iter().flatten().count() == 1;
        let is_permanent = world.generate_bool(permanence_probability) && !is_last_source;
        tracing::info!(name, ?fault, ?epoch, is_permanent, "damaging a metadata node");
        if is_permanent {
            disk_epochs[index] = epoch;
            operator.lost_machines.extend((fault == Stopped).then_some(name));
        } else if !matches!(fault, Restarted | Stopped) {
            operator.current_disks.insert(name, current_disk);
        }
        if fault != Stopped {
            node.start();
        }
    }
    disk_epochs
}

/// Puts each storage disk into a new machine, whose address no backup and no old disk has.
async fn move_storage_nodes(cluster: &SimulatedCluster, operator: &mut Operator) {
    for node in cluster.get_nodes(NodeKind::Storage) {
        cluster.move_node(&node);
        let successor = cluster.get_nodes(NodeKind::Storage).pop().expect("the successor");
        let name = node.machine.get_name().to_owned();
        operator.previous_names.insert(successor.machine.get_name().to_owned(), name.clone());
        operator.lost_machines.insert(name);
        cluster.get_world().sleep(3 * SECOND).await;
    }
    cluster.wait_until_healthy(REPAIR_TIMEOUT).await;
}

/// Replaces one storage node more than the code tolerates, and follows the advice. Returns the lost files.
async fn accept_storage_loss(
    cluster: &SimulatedCluster,
    operator: &mut Operator,
) -> BTreeSet<InodeId> {
    let mut nodes = cluster.get_nodes(NodeKind::Storage);
    nodes.retain(|node| !operator.lost_machines.contains(node.machine.get_name()));
    nodes.truncate(3);
    let ids = nodes.iter().map(|node| cluster.find_node_id(node).expect("a node id")).collect();
    let lost_inodes = list_lost_files(cluster, &ids).await.expect("[recovery] stripes");
    for node in &nodes {
        node.machine.kill();
        operator.lost_machines.insert(node.machine.get_name().to_owned());
        cluster.add_node(NodeKind::Storage);
    }
    cluster.get_world().sleep(cluster.get_settings().node_out_timeout + 5 * SECOND).await;
    operator.may_lose_stripes = true;
    operator.follow_advice().await;
    lost_inodes
}

/// Loses at most one node, and so no stripe.
fn damage_storage_nodes(cluster: &SimulatedCluster, operator: &mut Operator) {
    let (world, mut nodes) = (cluster.get_world(), cluster.get_nodes(NodeKind::Storage));
    nodes.retain(|node| !operator.lost_machines.contains(node.machine.get_name()));
    let fault_probability = *world.choose_item(&[0.0, 0.0, 0.5, 1.0]);
    let restart_probability = *world.choose_item(&[0.0, 0.5, 1.0]);
    for node in nodes.iter().filter(|_| world.generate_bool(fault_probability)) {
        node.machine.cut_power();
        if world.generate_bool(restart_probability) {
            node.start();
        }
    }
    if world.generate_bool(0.15) {
        let node = world.choose_item(&nodes);
        node.machine.kill();
        node.machine.get_disk().wipe();
        match world.generate_bool(0.5) {
            true => node.start(),
            false => _ = operator.lost_machines.insert(node.machine.get_name().to_owned()),
        }
    }
}

/// The newest backup is expected if a shard has no disk, or if it is newer than all disks.
fn compute_expected_epochs(
    history: &History,
    disk_epochs: &[Option<usize>],
) -> BTreeMap<ShardId, Option<usize>> {
    let all_shards = history.disks.iter().flatten().flat_map(|disk| &disk.shards);
    let mut epochs = BTreeMap::from_iter(all_shards.map(|shard| (*shard, None)));
    for (index, &epoch) in disk_epochs.iter().enumerate() {
        for shard in epoch.iter().flat_map(|epoch| &history.disks[*epoch][index].shards) {
            epochs.insert(*shard, epoch.max(epochs[shard]));
        }
    }
    let backup_epoch = history.newest_backup_epoch;
    if backup_epoch.is_some()
        && (epochs.values().any(Option::is_none)
            || epochs.values().all(|epoch| *epoch < backup_epoch))
    {
        epochs.values_mut().for_each(|epoch| *epoch = backup_epoch);
    }
    epochs
}
