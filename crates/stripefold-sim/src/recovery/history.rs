//! A cluster's past in *epochs*. Each writes files, can take a backup, and copies the metadata disks.

use std::collections::{BTreeMap, BTreeSet};

use stripefold_metadata::recovery::{create_backup, release_backup};
use stripefold_protocol::controller::Administer;
use stripefold_protocol::{InodeId, NodeKind, ShardId};
use stripefold_sim_platform::DiskSnapshot;

use super::{Operator, SECOND};
use crate::checks::{check_purge, list_tree};
use crate::faults::REPAIR_TIMEOUT;
use crate::{SimulatedCluster, SimulatedMount, SimulatedNode, create_location, generate_content};

pub const EPOCH_COUNT: usize = 3;
const DIRECTORY_COUNT: usize = 6;
const FILE_LENGTH: usize = 3000;

pub struct DiskCopy {
    pub snapshot: DiskSnapshot,
    pub shards: Vec<ShardId>,
}

#[derive(Default)]
pub struct History {
    /// By epoch and node.
    pub disks: Vec<Vec<DiskCopy>>,
    pub newest_backup_epoch: Option<usize>,
    /// The epoch and inode of each file that is never deleted. Its index is the seed of its content.
    files: Vec<(usize, InodeId)>,
    filled_directories: BTreeSet<InodeId>,
    /// The files whose stripes are lost.
    lost_inodes: BTreeSet<InodeId>,
}

impl History {
    /// Gives the backups to `operator`.
    pub async fn generate(
        cluster: &SimulatedCluster,
        operator: &mut Operator,
        may_add_shards: bool,
    ) -> Self {
        let (world, mount) = (cluster.get_world(), cluster.add_mount("writer").await);
        let (mut history, mut directories, mut released_ids) =
            (Self::default(), Vec::new(), Vec::new());
        for index in 0..DIRECTORY_COUNT {
            directories
                .push(mount.make_directory(InodeId::ROOT, index.to_string()).await.expect("mkdir"));
        }
        for epoch in 0..EPOCH_COUNT {
            if may_add_shards && epoch > 0 && world.generate_bool(0.4) {
                add_shard(cluster).await;
                for index in directories.len()..directories.len() + DIRECTORY_COUNT {
                    let directory = mount.make_directory(InodeId::ROOT, index.to_string()).await;
                    directories.push(directory.expect("mkdir"));
                }
            }
            for directory in &directories {
                history.write_files(&mount, *directory, epoch).await;
            }
            if world.generate_bool(0.5) {
                // A backup also retains the unlinked files that are not purged yet.
                if !released_ids.is_empty() {
                    world.sleep(8 * SECOND).await;
                    wait_for_purge(cluster).await;
                }
                let mut file = Vec::new();
                let id = create_backup(cluster.get_admin(), &mut file).await.expect("backup").id;
                if epoch + 1 < EPOCH_COUNT && world.generate_bool(0.4) {
                    released_ids.push(id);
                    operator.released_backups.push(file);
                } else {
                    history.newest_backup_epoch = Some(epoch);
                    operator.backups.push(file);
                }
            }
            if world.generate_bool(0.5) {
                restart_random_node(cluster).await;
            }
            world.sleep(2 * SECOND).await;
            let nodes = cluster.get_nodes(NodeKind::Metadata);
            history.disks.push(nodes.iter().map(|node| copy_disk(cluster, node)).collect());
        }
        for id in released_ids {
            wait_for_purge(cluster).await;
            release_backup(cluster.get_admin(), id).await.expect("release");
        }
        if !operator.released_backups.is_empty() {
            world.sleep(10 * SECOND).await;
        }
        mount.machine.kill();
        history
    }

    /// The replaced file gives each backup stripes of its own.
    async fn write_files(&mut self, mount: &SimulatedMount, directory: InodeId, epoch: usize) {
        let content = generate_content(self.files.len() as u64, FILE_LENGTH);
        let replaced_location = create_location(directory, "replaced");
        if self.filled_directories.replace(directory).is_some() {
            mount.unlink(&replaced_location).await.expect("unlink");
        }
        mount.write_file(&replaced_location, &content).await.expect("write");
        let location = create_location(directory, epoch.to_string());
        self.files.push((epoch, mount.write_file(&location, &content).await.expect("write")));
    }

    /// Exempts those of `inodes` that are unreadable. A part of a lost stripe can be readable.
    pub async fn forget_lost_files(
        &mut self,
        cluster: &SimulatedCluster,
        inodes: BTreeSet<InodeId>,
    ) {
        let mount = cluster.add_mount("loss-reader").await;
        let reads = inodes
            .iter()
            .map(async |inode| mount.read_file(*inode).await.is_err().then_some(*inode));
        self.lost_inodes = futures::future::join_all(reads).await.into_iter().flatten().collect();
        mount.machine.kill();
    }

    /// Each shard must have the files up to its expected epoch, under any name.
    pub async fn check_files(
        &self,
        mount: &SimulatedMount,
        expected_epochs: &BTreeMap<ShardId, Option<usize>>,
    ) {
        let tree = list_tree(mount, InodeId::ROOT).await.expect("[recovery] listing");
        let named_inodes = BTreeSet::from_iter(tree.into_iter().map(|(_, entry)| entry.inode));
        for (&(epoch, inode), seed) in self.files.iter().zip(0..) {
            if Some(epoch) <= expected_epochs[&inode.get_shard()]
                && !self.lost_inodes.contains(&inode)
            {
                let is_named = named_inodes.contains(&inode);
                let expected = generate_content(seed, FILE_LENGTH);
                let is_intact = mount.read_file(inode).await.map(|content| content == expected);
                assert!(
                    is_named && is_intact == Ok(true),
                    "[recovery] inode {inode} of epoch {epoch} has is_named {is_named} and is_intact \
                     {is_intact:?}; expected epochs {expected_epochs:?}"
                );
            }
        }
    }
}

/// A released backup is refused only once its files are deleted.
async fn wait_for_purge(cluster: &SimulatedCluster) {
    cluster.wait_until_ok("purge", REPAIR_TIMEOUT, || check_purge(cluster)).await
}

async fn add_shard(cluster: &SimulatedCluster) {
    let shard_count = cluster.get_admin().get_map().shard_count + 1;
    cluster.administer(Administer::SetShardCount(shard_count)).await.expect("a new shard");
    cluster.get_world().sleep(10 * SECOND).await;
    cluster.wait_until_healthy(REPAIR_TIMEOUT).await;
}

/// An erased disk retires an identity that the earlier copies still have.
async fn restart_random_node(cluster: &SimulatedCluster) {
    let world = cluster.get_world();
    let kind = *world.choose_item(&[NodeKind::Metadata, NodeKind::Metadata, NodeKind::Storage]);
    let node = world.choose_item(&cluster.get_nodes(kind)).clone();
    node.machine.kill();
    if world.generate_bool(0.6) {
        node.machine.get_disk().wipe();
    }
    node.start();
    world.sleep(3 * SECOND).await;
    cluster.wait_until_healthy(REPAIR_TIMEOUT).await;
}

fn copy_disk(cluster: &SimulatedCluster, node: &SimulatedNode) -> DiskCopy {
    let (map, id) = (cluster.get_admin().get_map(), cluster.find_node_id(node).expect("a node id"));
    let shards = (0..map.shard_count).map(ShardId);
    DiskCopy {
        snapshot: node.machine.get_disk().create_snapshot(),
        shards: shards.filter(|shard| map.get_replicas((*shard).into()).contains(&id)).collect(),
    }
}
