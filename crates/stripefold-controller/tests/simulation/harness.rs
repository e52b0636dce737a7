//! A simulated cluster of metadata members and of storage nodes that only send heartbeats.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stripefold_controller::Member;
use stripefold_platform::NodePlatform;
use stripefold_protocol::controller::*;
use stripefold_protocol::history::{ExchangeProgress, Progress};
use stripefold_protocol::*;
use stripefold_raft::{GroupStore, MAX_COMMAND_LENGTH, StateMachine};
use stripefold_rpc::{ClusterClient, Router, Server};
use stripefold_sim_platform::{Machine, Simulation, World};

pub const NODE_OUT_TIMEOUT: Duration = Duration::from_secs(12);
pub const SECOND: Duration = Duration::from_secs(1);

/// A shard that stores the highest number that it was sent.
struct Register(u64);

impl StateMachine for Register {
    type Output = u64;

    fn load(_: RaftGroupId, _: u64, store: &GroupStore) -> Result<Self> {
        store.get(b"value")?.map_or(Ok(0), |value| decode(&value)).map(Self)
    }

    fn apply(&mut self, _: u64, command: &Bytes, store: &mut GroupStore) -> Result<u64> {
        self.0 = self.0.max(decode(command)?);
        store.put(&b"value"[..], encode(&self.0));
        Ok(self.0)
    }
}

#[derive(Serialize, Deserialize)]
struct RaiseRegister(ShardId, u64);
define_request!(100, RaiseRegister => u64, Role::ANY);

/// Makes the leader read the register this many times.
#[derive(Serialize, Deserialize)]
struct ReadRegister(ShardId, u32);
define_request!(101, ReadRegister => (), Role::ANY);

#[derive(Serialize, Deserialize)]
struct ProposeOversizedCommand(ShardId);
define_request!(102, ProposeOversizedCommand => u64, Role::ANY);

/// What a storage node would keep on its disk, and what it reports.
#[derive(Clone, Default)]
pub struct StorageState {
    pub id: NodeId,
    pub log_counter: u64,
    pub fragment_count: u64,
    pub damaged_fragment_count: u64,
    pub is_rebuild_stalled: bool,
    /// Requests to the node fail, while its heartbeats continue.
    pub is_unreachable: bool,
    pub verdict: Option<HeartbeatVerdict>,
}

pub struct StorageNode {
    pub machine: Machine,
    pub state: Arc<Mutex<StorageState>>,
}

impl StorageNode {
    pub fn get_id(&self) -> NodeId {
        self.state.lock().id
    }
}

pub struct Cluster {
    pub world: World,
    pub config: ClusterConfig,
    pub metadata: Vec<Machine>,
    pub storage: Vec<StorageNode>,
    pub admin_machine: Machine,
    pub admin: ClusterClient,
}

/// Runs `scenario` on a healthy cluster with several seeds.
pub fn run_scenario(metadata_count: usize, storage_count: usize, scenario: impl AsyncFn(Cluster)) {
    for seed in list_seeds(3) {
        Simulation::new(seed).run(async |world| {
            let mut cluster = Cluster::new(world, metadata_count);
            cluster.metadata.iter().for_each(|machine| cluster.start_metadata(machine));
            (0..storage_count).for_each(|_| cluster.add_storage());
            cluster.wait_until_settled(5 * SECOND).await;
            scenario(cluster).await;
        });
    }
}

/// `STRIPEFOLD_SEEDS=40..900` selects other seeds.
pub fn list_seeds(default_count: u64) -> std::ops::Range<u64> {
    let Ok(range) = std::env::var("STRIPEFOLD_SEEDS") else { return 0..default_count };
    let (start, end) = range.split_once("..").expect("STRIPEFOLD_SEEDS is not START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

/// All nodes use the port of the first metadata address.
fn get_address(machine: &Machine, config: &ClusterConfig) -> Address {
    let (_, port) = config.metadata_addresses[0].split_once(':').unwrap();
    format!("{}:{port}", machine.get_name()).into()
}

fn list_addresses(machines: &[Machine], port: u16) -> Vec<Address> {
    machines.iter().map(|machine| format!("{}:{port}", machine.get_name()).into()).collect()
}

impl Cluster {
    /// Starts no node.
    pub fn new(world: World, metadata_count: usize) -> Self {
        let metadata: Vec<_> = (0..metadata_count)
            .map(|index| world.add_machine(&format!("metadata-{index}")))
            .collect();
        let config = ClusterConfig {
            cluster_id: ClusterId(1),
            metadata_addresses: list_addresses(&metadata, 7000),
            settings: Settings { node_out_timeout: NODE_OUT_TIMEOUT, ..Settings::default() },
        };
        let admin_machine = world.add_machine("admin");
        let platform = admin_machine.start(Role::Admin);
        let admin = ClusterClient::new(platform.runtime, platform.network, config.clone());
        Self { world, config, metadata, storage: Vec::new(), admin_machine, admin }
    }

    pub fn configure_node(&self, machine: &Machine) -> NodeConfig {
        let address = get_address(machine, &self.config);
        NodeConfig {
            name: machine.get_name().into(),
            listen_address: address.clone(),
            advertised_address: address,
            failure_domain: machine.get_name().into(),
            ..NodeConfig::default()
        }
    }

    pub fn start_metadata(&self, machine: &Machine) {
        self.start_configured_metadata(machine, self.configure_node(machine));
    }

    pub fn start_configured_metadata(&self, machine: &Machine, node: NodeConfig) {
        let (platform, config) = (machine.start(Role::Node), self.config.clone());
        let add_routes = |member: &Member<Register>, router: &mut Router| {
            let (member, reader) = (member.clone(), member.clone());
            router.route(move |_, ReadRegister(shard, count)| {
                let group = reader.get_shard(shard);
                async move {
                    let group = group?;
                    // Concurrent, because a round trip for each would limit the rate of the load.
                    let reads = (0..count).map(|_| group.confirm_leadership());
                    futures::future::try_join_all(reads).await.map(drop)
                }
            });
            let proposer = member.clone();
            router.route(move |_, ProposeOversizedCommand(shard)| {
                let (group, command) = (proposer.get_shard(shard), vec![0; MAX_COMMAND_LENGTH + 1]);
                async move { group?.propose(command.into()).await }
            });
            router.route(move |_, RaiseRegister(shard, value)| {
                let group = member.get_shard(shard);
                async move { group?.propose(encode(&value).into()).await }
            });
        };
        platform.runtime.clone().spawn(async move {
            let runtime = platform.runtime.clone();
            if let Err(error) = Member::start(platform, config, node, add_routes).await {
                runtime.exit_process(&error.to_string());
            }
        });
    }

    /// Restarts every process with another address.
    pub fn move_all_nodes(&mut self, port: u16) {
        self.config.metadata_addresses = list_addresses(&self.metadata, port);
        let storage_machines = self.storage.iter().map(|node| &node.machine);
        self.metadata.iter().chain(storage_machines).for_each(Machine::kill);
        self.admin_machine.kill();
        self.metadata.iter().for_each(|machine| self.start_metadata(machine));
        self.storage.iter().for_each(|node| self.start_storage(node));
        let platform = self.admin_machine.start(Role::Admin);
        self.admin = ClusterClient::new(platform.runtime, platform.network, self.config.clone());
    }

    pub fn add_metadata(&mut self) {
        let machine = self.world.add_machine(&format!("metadata-{}", self.metadata.len()));
        self.start_metadata(&machine);
        self.metadata.push(machine);
    }

    pub fn add_storage(&mut self) {
        let machine = self.world.add_machine(&format!("storage-{}", self.storage.len()));
        self.storage.push(StorageNode { machine, state: Arc::default() });
        self.start_with_empty_disk(self.storage.last().unwrap());
    }

    pub fn start_with_empty_disk(&self, node: &StorageNode) {
        let id = NodeId(self.world.get_runtime().generate_u64());
        *node.state.lock() = StorageState { id, ..StorageState::default() };
        self.start_storage(node);
    }

    pub fn start_storage(&self, node: &StorageNode) {
        self.start_configured_storage(node, self.configure_node(&node.machine));
    }

    pub fn start_configured_storage(&self, node: &StorageNode, config: NodeConfig) {
        let platform = node.machine.start(Role::Node);
        let task = run_storage(platform.clone(), self.config.clone(), config, node.state.clone());
        platform.runtime.spawn(task);
    }

    async fn call_leader<R: Request>(&self, group: RaftGroupId, request: R) -> Result<R::Response> {
        let deadline = self.admin.get_runtime().now() + 10 * SECOND;
        self.admin.call_leader(group, &request, deadline).await
    }

    pub async fn administer(&self, request: Administer) -> Result<()> {
        self.call_leader(RaftGroupId::CONTROLLER, request).await
    }

    pub async fn get_status(&self) -> Result<ClusterStatus> {
        self.call_leader(RaftGroupId::CONTROLLER, GetClusterStatus).await
    }

    /// The map of the version that the controller has now.
    pub async fn fetch_map(&self) -> Arc<ClusterMap> {
        self.admin.wait_for_map_version(self.get_status().await.unwrap().map_version).await
    }

    pub async fn find_id(&self, machine: &Machine) -> NodeId {
        let mut nodes = self.get_status().await.unwrap().nodes.into_iter().map(|entry| entry.node);
        nodes.find(|node| node.name == machine.get_name() && node.is_up).unwrap().id
    }

    pub async fn find_controller_leader(&self) -> &Machine {
        let map = self.fetch_map().await;
        let name = &map.nodes[&self.admin.get_leader_hint(RaftGroupId::CONTROLLER).unwrap()].name;
        self.metadata.iter().find(|machine| machine.get_name() == name).unwrap()
    }

    /// Checks that every shard holds `expected`, and raises it by one.
    pub async fn check_and_raise_shards(&self, expected: u64) {
        for shard in (0..self.admin.get_map().shard_count).map(ShardId) {
            self.check_and_raise_shard(shard, expected).await;
        }
    }

    pub async fn check_and_raise_shard(&self, shard: ShardId, expected: u64) {
        assert_eq!(self.call_leader(shard.into(), RaiseRegister(shard, 0)).await, Ok(expected));
        self.call_leader(shard.into(), RaiseRegister(shard, expected + 1)).await.unwrap();
    }

    pub async fn propose_oversized_command(&self, shard: ShardId) {
        // Finds the leader.
        self.read_shard(shard, 1).await;
        let result = self.call_leader(shard.into(), ProposeOversizedCommand(shard)).await;
        assert!(matches!(result, Err(Error::Invalid(_))), "{result:?}");
    }

    pub async fn read_shard(&self, shard: ShardId, read_count: u32) {
        self.call_leader(shard.into(), ReadRegister(shard, read_count)).await.unwrap();
    }

    pub async fn wait_for_status(
        &self,
        timeout: Duration,
        condition: impl Fn(&ClusterStatus) -> bool,
    ) -> ClusterStatus {
        let deadline = self.world.now() + timeout;
        loop {
            match self.get_status().await {
                Ok(status) if condition(&status) => return status,
                status => {
                    assert!(self.world.now() < deadline, "timeout of {timeout:?}: {status:?}")
                }
            }
            self.world.sleep(SECOND / 10).await;
        }
    }

    /// Waits for health `Ok` with no slot and no replica moving.
    pub async fn wait_until_settled(&self, timeout: Duration) -> ClusterStatus {
        self.wait_for_status(timeout, |status| {
            status.health == Health::Ok
                && status.incomplete_slot_count == 0
                && status
                    .warnings
                    .iter()
                    .all(|text| !text.contains("moving") && !text.contains("serve"))
        })
        .await
    }
}

pub fn list_live_nodes(status: &ClusterStatus, kind: NodeKind) -> Vec<&NodeStatus> {
    status.nodes.iter().filter(|entry| entry.node.kind == kind && entry.node.is_up).collect()
}

/// The difference between the highest and the lowest value of the live nodes.
pub fn compute_spread(
    status: &ClusterStatus,
    kind: NodeKind,
    value: fn(&NodeStatus) -> u32,
) -> u32 {
    let values = || list_live_nodes(status, kind).into_iter().map(value);
    values().max().unwrap() - values().min().unwrap()
}

pub fn count_assignments(status: &ClusterStatus, id: NodeId) -> u32 {
    status.nodes.iter().find(|entry| entry.node.id == id).map_or(0, |entry| entry.assignment_count)
}

async fn run_storage(
    platform: NodePlatform,
    config: ClusterConfig,
    node: NodeConfig,
    state: Arc<Mutex<StorageState>>,
) {
    let NodePlatform { runtime, network, .. } = platform;
    let (id, cluster) =
        (state.lock().id, ClusterClient::new(runtime.clone(), network.clone(), config));
    let mut router = Router::new();
    let report = ExchangeProgress { sender: id, progress: Progress::default() };
    let response = report.clone();
    router.route(move |_, _: ExchangeProgress| std::future::ready(Ok(response.clone())));
    let (identity, probed_state) = (cluster.identify_process(id), state.clone());
    router.route(move |_, _: ProbeNode| {
        let is_unreachable = probed_state.lock().is_unreachable;
        std::future::ready(if is_unreachable { Err(Error::Timeout) } else { Ok(identity) })
    });
    let server = Server::start_in_cluster(&cluster, &*network, &node.listen_address, router, 1);
    let _server = server.await.unwrap();
    let mut is_starting = true;
    loop {
        let StorageState { log_counter, fragment_count, is_rebuild_stalled, .. } = *state.lock();
        let map = cluster.get_map();
        let completed_slots = (map.placement_groups.iter())
            .filter_map(|group| {
                let slot =
                    group.slots.iter().position(|slot| slot.holder == id && !slot.is_complete)?;
                Some(SlotAssignment { group: group.id, slot: slot as u8, group_epoch: group.epoch })
            })
            .filter(|_| !is_rebuild_stalled && !is_starting)
            .collect();
        let heartbeat = StorageHeartbeat {
            node: id,
            name: node.name.clone(),
            address: node.advertised_address.clone(),
            failure_domain: node.failure_domain.clone(),
            process: cluster.describe_process(&node),
            founding_id: (!is_starting && map.version > 0).then_some(map.replica_plan.founding_id),
            witnessed_founding_ids: Default::default(),
            log_counter,
            is_starting,
            usage: StorageUsage {
                disk_bytes: 1 << 40,
                capacity_bytes: 1 << 40,
                available_bytes: 1 << 39,
                stored_bytes: fragment_count * 1000,
                fragment_count,
                damaged_fragment_count: state.lock().damaged_fragment_count,
                ..StorageUsage::default()
            },
            completed_slots,
            damaged_slots: Vec::new(),
        };
        let deadline = runtime.now() + SECOND;
        if let Ok(verdict) =
            cluster.call_leader(RaftGroupId::CONTROLLER, &heartbeat, deadline).await
        {
            is_starting &= !matches!(verdict, HeartbeatVerdict::Accepted { .. });
            state.lock().verdict = Some(verdict);
        } else {
            for address in &cluster.get_config().metadata_addresses {
                cluster.get_rpc().call(address, &report, SECOND / 10).await.ok();
            }
        }
        runtime.sleep_until(deadline).await;
    }
}
