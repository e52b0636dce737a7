//! Production metadata and storage nodes on simulated machines.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_client::Client;
use stripefold_platform::NodePlatform;
use stripefold_protocol::controller::{Administer, ClusterStatus, GetClusterStatus, Health};
use stripefold_protocol::*;
use stripefold_rpc::ClusterClient;
use stripefold_sim_platform::{Machine, World};

use crate::SimulatedMount;
use crate::kernel::KernelOptions;

const ADMIN_TIMEOUT: Duration = Duration::from_secs(10);
const STATUS_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub metadata_node_count: usize,
    pub storage_node_count: usize,
    pub settings: Settings,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        let settings = Settings {
            segment_size: bytesize::ByteSize::mib(2),
            // A mount that verifies its own files has to read them from the storage nodes.
            written_cache_size: bytesize::ByteSize(0),
            clone_cache_size: bytesize::ByteSize(0),
            // A scenario can rely on the fragments of a short file as soon as it is closed.
            inline_limit: bytesize::ByteSize::kib(1),
            ..Settings::default()
        };
        Self { metadata_node_count: 3, storage_node_count: 8, settings }
    }
}

/// A machine named `metadata-N` or `storage-N`. Nothing restarts it by itself.
#[derive(Clone)]
pub struct SimulatedNode {
    pub machine: Machine,
    pub kind: NodeKind,
    config: ClusterConfig,
    /// What the next start uses.
    pub node_config: Arc<Mutex<NodeConfig>>,
}

impl SimulatedNode {
    /// Starts the node's process on its existing disk, after killing the running one.
    pub fn start(&self) {
        self.start_on(self.machine.start(Role::Node));
    }

    /// Starts the node with another `cluster.toml`.
    pub fn start_with_settings(&self, settings: Settings) {
        Self { config: ClusterConfig { settings, ..self.config.clone() }, ..self.clone() }.start();
    }

    pub(crate) fn get_address(&self) -> Address {
        format_address(self.machine.get_name())
    }

    pub(crate) fn start_on(&self, platform: NodePlatform) {
        let (runtime, node) = (platform.runtime.clone(), self.clone());
        platform.runtime.clone().spawn(async move {
            if let Err(error) = node.run_process(platform).await {
                runtime.exit_process(&format!("cannot start: {error}"));
            }
        });
    }

    async fn run_process(self, platform: NodePlatform) -> Result<()> {
        let node = self.node_config.lock().clone();
        if self.kind == NodeKind::Metadata {
            let _node =
                stripefold_metadata::start_metadata_node(platform, self.config, node).await?;
            std::future::pending().await
        } else {
            let _node = stripefold_storage::start_storage_node(platform, self.config, node).await?;
            std::future::pending().await
        }
    }
}

fn format_address(name: &str) -> Address {
    format!("{name}:7000").into()
}

#[derive(Clone)]
pub struct SimulatedCluster {
    world: World,
    config: ClusterConfig,
    nodes: Arc<Mutex<Vec<SimulatedNode>>>,
    admin: ClusterClient,
    kernel_options: Option<KernelOptions>,
    /// Of new nodes.
    versions: ProtocolVersions,
}

impl SimulatedCluster {
    /// Founds a cluster and waits until its health is ok.
    pub async fn start(world: &World, options: ClusterOptions) -> Self {
        Self::start_with_versions(world, options, ProtocolVersions::default()).await
    }

    pub async fn start_with_versions(
        world: &World,
        options: ClusterOptions,
        versions: ProtocolVersions,
    ) -> Self {
        options.settings.validate().expect("valid settings");
        let metadata_addresses = (0..options.metadata_node_count)
            .map(|index| format_address(&format!("metadata-{index}")))
            .collect();
        let config = ClusterConfig {
            cluster_id: ClusterId(1),
            metadata_addresses,
            settings: options.settings,
        };
        let platform = world.add_machine("admin").start(Role::Admin);
        let admin = ClusterClient::new(platform.runtime, platform.network, config.clone());
        let cluster = Self {
            world: world.clone(),
            config,
            nodes: Arc::default(),
            kernel_options: None,
            admin,
            versions,
        };
        (0..options.metadata_node_count).for_each(|_| _ = cluster.add_node(NodeKind::Metadata));
        (0..options.storage_node_count).for_each(|_| _ = cluster.add_node(NodeKind::Storage));
        cluster.wait_until_healthy(Duration::from_secs(30)).await;
        cluster
    }

    /// Each mount of the result has the FUSE adapter and a kernel model, unless `kernel_options` is `None`.
    pub fn with_kernel(self, kernel_options: Option<KernelOptions>) -> Self {
        Self { kernel_options, ..self }
    }

    pub fn get_world(&self) -> &World {
        &self.world
    }

    pub fn get_settings(&self) -> &Settings {
        &self.config.settings
    }

    /// A client with an admin certificate, on a machine of its own.
    pub fn get_admin(&self) -> &ClusterClient {
        &self.admin
    }

    pub fn get_nodes(&self, kind: NodeKind) -> Vec<SimulatedNode> {
        self.nodes.lock().iter().filter(|node| node.kind == kind).cloned().collect()
    }

    /// Starts a node on a new machine.
    pub fn add_node(&self, kind: NodeKind) -> SimulatedNode {
        let role = if kind == NodeKind::Metadata { "metadata" } else { "storage" };
        let machine = self.add_machine(&format!("{role}-{}", self.get_nodes(kind).len()));
        let name = machine.get_name();
        let node = NodeConfig {
            name: name.to_owned(),
            listen_address: format_address(name),
            advertised_address: format_address(name),
            failure_domain: name.to_owned(),
            versions: self.versions,
            ..NodeConfig::default()
        };
        let node = SimulatedNode {
            machine,
            kind,
            config: self.config.clone(),
            node_config: Arc::new(Mutex::new(node)),
        };
        self.nodes.lock().push(node.clone());
        tracing::info!(machine = node.machine.get_name(), "adding a node");
        node.start();
        node
    }

    /// Kills `node`, and starts a copy of its disk on a new machine.
    pub fn move_node(&self, node: &SimulatedNode) {
        let successor = self.add_node(node.kind);
        [node, &successor].iter().for_each(|node| node.machine.kill());
        successor.machine.get_disk().restore_snapshot(&node.machine.get_disk().create_snapshot());
        successor.start();
    }

    /// Adds a machine whose clock rate is off by up to 0.02%, as with an unadjusted oscillator.
    pub fn add_machine(&self, name: &str) -> Machine {
        let machine = self.world.add_machine(name);
        machine.set_clock_drift(self.world.generate_in_range(-200..=200));
        machine
    }

    /// Starts a client on a new machine.
    pub async fn add_mount(&self, name: &str) -> SimulatedMount {
        self.start_mount(&self.add_machine(name)).await.expect("the client connects")
    }

    /// Starts a client on `machine`, after killing its running process.
    pub async fn start_mount(&self, machine: &Machine) -> Result<SimulatedMount> {
        self.start_restricted_mount(machine, Scope::UNRESTRICTED).await
    }

    pub async fn start_restricted_mount(
        &self,
        machine: &Machine,
        scope: Scope,
    ) -> Result<SimulatedMount> {
        let identity = Peer::new(Role::Client, machine.get_certificate_id(), scope);
        self.start_mount_with_identity(machine, identity).await
    }

    pub async fn start_mount_with_identity(
        &self,
        machine: &Machine,
        identity: Peer,
    ) -> Result<SimulatedMount> {
        let platform = machine.start_with_identity(identity);
        let config = self.config.clone();
        let connection = async move {
            let has_disk_cache = config.settings.disk_cache_directory.is_some();
            let client = Client::connect(platform.runtime, platform.network, config).await?;
            if has_disk_cache && let Err(error) = client.open_disk_cache(platform.disk).await {
                tracing::info!(%error, "mounting without the disk cache");
            }
            Ok(client)
        };
        let client = machine.spawn(connection).await.unwrap_or(Err(Error::Timeout))?;
        Ok(SimulatedMount::new(&self.world, machine, client, self.kernel_options))
    }

    /// The current identity of `node` in the cluster map.
    pub fn find_node_id(&self, node: &SimulatedNode) -> Option<NodeId> {
        let map = self.admin.get_map();
        let entries = map.nodes.values().filter(|entry| entry.name == node.machine.get_name());
        entries.max_by_key(|entry| (entry.is_up, entry.version)).map(|entry| entry.id)
    }

    /// The node that last answered the admin client as the leader of `group`.
    pub fn find_leader(&self, group: impl Into<RaftGroupId>) -> Option<SimulatedNode> {
        let leader = self.admin.get_leader_hint(group.into())?;
        let name = self.admin.get_map().nodes.get(&leader)?.name.clone();
        self.nodes.lock().iter().find(|node| node.machine.get_name() == name).cloned()
    }

    /// Sends `request` to the leader of `group` as an administrator.
    pub async fn call_leader<R: Request>(
        &self,
        group: impl Into<RaftGroupId>,
        request: &R,
    ) -> Result<R::Response> {
        let deadline = self.admin.get_runtime().now() + ADMIN_TIMEOUT;
        self.admin.call_leader(group.into(), request, deadline).await
    }

    pub async fn administer(&self, command: Administer) -> Result<()> {
        self.call_leader(RaftGroupId::CONTROLLER, &command).await
    }

    pub async fn get_status(&self) -> Result<ClusterStatus> {
        self.call_leader(RaftGroupId::CONTROLLER, &GetClusterStatus).await
    }

    /// Repeats `check` until it succeeds.
    ///
    /// # Panics
    /// With `label` and the last error, if `check` does not succeed within `timeout`.
    pub async fn wait_until_ok<T, F: Future<Output = anyhow::Result<T>>>(
        &self,
        label: &str,
        timeout: Duration,
        mut check: impl FnMut() -> F,
    ) -> T {
        let (start, mut interval) = (self.world.now(), STATUS_INTERVAL);
        loop {
            match check().await {
                Ok(value) => return value,
                Err(error) if self.world.now() - start > timeout => {
                    panic!("[{label}] not reached within {timeout:?}: {error:#}")
                }
                Err(_) => self.world.sleep(interval).await,
            }
            interval = interval.mul_f64(1.2);
        }
    }

    /// # Panics
    /// If the health is not ok within `timeout`.
    pub async fn wait_until_healthy(&self, timeout: Duration) -> ClusterStatus {
        let check_health = || async {
            let status = self.get_status().await?;
            anyhow::ensure!(status.health == Health::Ok, "{:?}", status.problems);
            Ok(status)
        };
        self.wait_until_ok("health", timeout, check_health).await
    }
}
