//! A small cluster after a workload that uses most request types. Its state is the same in every
//! run, so the recorded sessions, inodes and stripes are valid inputs.

use std::sync::Arc;
use std::time::Duration;

use stripefold_client::Client;
use stripefold_platform::Network;
use stripefold_protocol::controller::{Administer, GetClusterStatus};
use stripefold_protocol::metadata::*;
use stripefold_protocol::*;
use stripefold_rpc::ClusterClient;
use stripefold_sim_platform::World;

use super::recorder::{Recordings, add_recorder};
use crate::{ClusterOptions, SimulatedCluster, SimulatedMount, SimulatedNode, create_location};

const TIMEOUT: Duration = Duration::from_secs(60);
pub const FILE_COUNT: usize = 6;

pub struct Fixture {
    pub world: World,
    pub cluster: SimulatedCluster,
    /// The metadata nodes, then the storage nodes.
    pub nodes: Vec<SimulatedNode>,
    pub mount: SimulatedMount,
    /// Has the certificate that owns the sessions of `mount`.
    pub client_network: Arc<dyn Network>,
    pub recordings: Recordings,
}

impl Fixture {
    pub async fn start(world: &World, metadata_node_count: usize) -> Self {
        let settings = Settings {
            inline_limit: bytesize::ByteSize::b(64),
            directory_split_entries: 4,
            garbage_retention: Duration::from_secs(1),
            ..ClusterOptions::default().settings
        };
        let options = ClusterOptions { metadata_node_count, storage_node_count: 3, settings };
        let cluster = SimulatedCluster::start(world, options).await;
        let nodes = [NodeKind::Metadata, NodeKind::Storage].map(|kind| cluster.get_nodes(kind));
        let (nodes, recordings) = (nodes.concat(), Recordings::default());
        let restart_node = |node: &SimulatedNode| {
            node.start_on(add_recorder(node.machine.start(Role::Node), Role::Node, &recordings));
        };
        nodes.iter().for_each(restart_node);
        cluster.wait_until_healthy(TIMEOUT).await;

        let config = cluster.get_admin().get_config().clone();
        let machine = cluster.add_machine("client");
        let platform = add_recorder(machine.start(Role::Client), Role::Client, &recordings);
        let client_network = platform.network.clone();
        let client = Client::connect(platform.runtime, platform.network, config.clone());
        let mount =
            SimulatedMount::new(world, &machine, client.await.expect("the client connects"), None);
        run_workload(&mount, &cluster.add_mount("other").await).await.expect("the workload runs");

        if metadata_node_count > 1 {
            // Empty disks cause snapshots and rebuilds.
            for node in [&nodes[1], &nodes[metadata_node_count]] {
                node.machine.kill();
                node.machine.get_disk().wipe();
                restart_node(node);
            }
            world.sleep(Duration::from_secs(4)).await;
            let platform = cluster.add_machine("operator").start(Role::Admin);
            let platform = add_recorder(platform, Role::Admin, &recordings);
            let admin = ClusterClient::new(platform.runtime, platform.network, config);
            send_admin_requests(&admin).await.expect("the requests succeed");
        }
        Self { world: world.clone(), cluster, nodes, mount, client_network, recordings }
    }

    /// # Panics
    /// If a node has exited, or if a new client cannot write and read a file.
    pub async fn check_service(&self) {
        self.mount.machine.kill();
        for node in &self.nodes {
            assert_eq!(node.machine.get_exit_reason(), None, "{}", node.machine.get_name());
        }
        let mount = self.cluster.add_mount("checker").await;
        let location = create_location(InodeId::ROOT, "written after all inputs");
        let inode = mount.write_file(&location, &[7; 5000]).await.expect("the write succeeds");
        assert_eq!(mount.read_file(inode).await.expect("the read succeeds"), vec![7; 5000]);
    }
}

async fn run_workload(mount: &SimulatedMount, other_mount: &SimulatedMount) -> Result<()> {
    let locate = |name: &str| create_location(InodeId::ROOT, name);
    let directory = mount.make_directory(InodeId::ROOT, "directory").await?;
    for index in 0..FILE_COUNT {
        mount.write_file(&locate(&index.to_string()), &vec![index as u8; 50 * index]).await?;
    }
    let inode = other_mount.write_file(&create_location(directory, "a"), &[1; 300]).await?;
    mount.lookup(&create_location(directory, "a")).await?;
    mount.read_file(inode).await?;
    mount.link(inode, &locate("link")).await?;
    mount.make_node(&locate("symlink"), FileKind::Symlink).await?;
    mount.rename(&create_location(directory, "a"), &locate("b"), RenameMode::Replace).await?;
    mount.list_directory(InodeId::ROOT).await?;
    mount.list_directory(InodeId::ROOT).await?;
    other_mount.write_file(&locate("garbage"), &[2; 300]).await?;
    mount.unlink(&locate("garbage")).await?;
    mount.remove_directory(&locate("directory")).await?;
    let inner = mount.make_directory(InodeId::ROOT, "inner").await?;
    // The recorded requests then include those of the operation log.
    mount.own_children(inner).await?;
    let job = mount.make_directory(inner, "job").await?;
    for index in 0..3 {
        let [source, target] =
            ["new", "old"].map(|name| create_location(job, format!("{name}-{index}")));
        let directory = mount.make_node(&source, FileKind::Directory).await?;
        let file = mount.write_file(&create_location(directory, "file"), b"logged").await?;
        mount.link(file, &create_location(directory, "link")).await?;
        mount.rename(&source, &target, RenameMode::Replace).await?;
        mount.unlink(&create_location(directory, "file")).await?;
    }
    mount.make_directory(InodeId::ROOT, "moved").await?;
    mount.rename(&locate("moved"), &create_location(inner, "m"), RenameMode::Replace).await?;

    let (client, file) = (&mount.client, mount.open_for_writing(inode).await?);
    client.set_xattr(inode, b"user.a", Some(b"value"), XattrCondition::None).await?;
    client.list_xattrs(inode).await?;
    let (class, mode) = (LockClass::Range, LockMode::Exclusive);
    let lock = FileLock { class, mode, owner: 1, pid: 1, start: 10, end: 20 };
    client.set_lock(file.handle, lock).await?;
    client.find_lock_conflict(file.handle, lock).await?;
    client.set_attributes(inode, Some(100), AttributeChanges::default()).await?;
    file.close().await?;
    mount.world.sleep(Duration::from_secs(3)).await;
    Ok(())
}

async fn send_admin_requests(admin: &ClusterClient) -> Result<()> {
    let (deadline, shard) = (admin.get_runtime().now() + TIMEOUT, ShardId(0));
    admin.call_leader(RaftGroupId::CONTROLLER, &GetClusterStatus, deadline).await?;
    admin
        .call_leader(RaftGroupId::CONTROLLER, &Administer::RevokeCertificate(999), deadline)
        .await?;
    admin.call_leader(shard, &ScanInodes { shard, after: None }, deadline).await?;
    admin.call_leader(shard, &GetShardStatistics { shard }, deadline).await.map(drop)
}
