//! Runs Raft hosts on simulated machines.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use stripefold_platform::NodePlatform;
use stripefold_protocol::{Address, ClusterId, Error, NodeId, RaftGroupId, Result, Role, Settings};
use stripefold_raft::{Group, MembershipChange, RaftHost};
use stripefold_rpc::{Router, RpcClient, Server};
use stripefold_sim_platform::{Machine, World};

use crate::ledger::{History, Ledger, create_command};

pub const CLUSTER_ID: ClusterId = ClusterId(1);
pub const GROUP: RaftGroupId = RaftGroupId(0);
pub const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Process {
    host: Option<RaftHost>,
    groups: BTreeMap<RaftGroupId, Group<Ledger>>,
    damage: Option<Error>,
}

/// Nodes are identified by their index. The first three found the groups.
pub struct Cluster {
    pub world: World,
    pub machines: Vec<Machine>,
    pub group_ids: Vec<RaftGroupId>,
    /// For the nodes that start from now on.
    pub settings: Mutex<Settings>,
    processes: Vec<Mutex<Process>>,
    histories: Mutex<BTreeMap<RaftGroupId, History>>,
    next_command_id: AtomicU64,
}

pub fn get_node_id(index: usize) -> NodeId {
    NodeId(index as u64 + 1)
}

pub fn format_address(index: usize) -> Address {
    format!("node{index}:7000").into()
}

/// A small retention makes a few hundred commands enough for truncation and snapshots.
pub fn create_small_log_settings() -> Settings {
    Settings { raft_log_retention: bytesize::ByteSize::kib(32), ..Settings::default() }
}

impl Cluster {
    pub async fn start(
        world: World,
        node_count: usize,
        group_count: u32,
        settings: Settings,
    ) -> Arc<Self> {
        let cluster = Arc::new(Self {
            machines: (0..node_count)
                .map(|index| world.add_machine(&format!("node{index}")))
                .collect(),
            world,
            group_ids: (0..group_count).map(RaftGroupId).collect(),
            settings: Mutex::new(settings),
            processes: (0..node_count).map(|_| Mutex::default()).collect(),
            histories: Mutex::default(),
            next_command_id: AtomicU64::new(1),
        });
        (0..node_count).for_each(|index| cluster.start_node(index));
        for &group in &cluster.group_ids {
            cluster.wait_for_leader(group).await;
        }
        cluster
    }

    pub fn start_node(self: &Arc<Self>, index: usize) {
        let platform = self.machines[index].start(Role::Node);
        *self.processes[index].lock() = Process::default();
        let cluster = self.clone();
        let runtime = platform.runtime.clone();
        platform.runtime.clone().spawn(async move {
            match cluster.run_node(index, platform).await {
                Err(error @ Error::Corrupt(_)) => {
                    cluster.processes[index].lock().damage = Some(error)
                }
                Err(error) => runtime.exit_process(&error.to_string()),
            }
        });
    }

    async fn run_node(
        &self,
        index: usize,
        platform: NodePlatform,
    ) -> Result<std::convert::Infallible> {
        let NodePlatform { runtime, network, .. } = platform.clone();
        let rpc = RpcClient::new(runtime.clone(), network.clone(), CLUSTER_ID);
        let settings = self.settings.lock().clone();
        let host = RaftHost::open(platform, rpc, get_node_id(index), &settings).await?;
        let mut router = Router::new();
        host.add_routes(&mut router);
        for &id in &self.group_ids {
            let mut founders: Vec<_> = (0..self.machines.len().min(3)).map(get_node_id).collect();
            let rotation = id.0 as usize % founders.len();
            founders.rotate_left(rotation);
            let group = host.open_group(id, if index < 3 { &founders } else { &[] }).await?;
            self.processes[index].lock().groups.insert(id, group);
        }
        let indexes = 0..self.machines.len();
        host.set_peers(indexes.map(|index| (get_node_id(index), format_address(index))).collect());
        let _server =
            Server::start(runtime, network, CLUSTER_ID, &format_address(index), router).await?;
        host.activate().await?;
        self.processes[index].lock().host = Some(host.clone());
        Err(host.wait_for_damage().await)
    }

    pub fn find_host(&self, index: usize) -> Option<RaftHost> {
        self.processes[index].lock().host.clone()
    }

    pub fn get_damage(&self, index: usize) -> Option<Error> {
        self.processes[index].lock().damage.clone()
    }

    pub fn find_group(&self, index: usize, id: RaftGroupId) -> Option<Group<Ledger>> {
        let group = self.processes[index].lock().groups.get(&id).cloned();
        group.filter(|_| self.machines[index].is_running())
    }

    pub fn get_term(&self, index: usize, id: RaftGroupId) -> u64 {
        self.find_group(index, id).unwrap().get_status().leadership.term
    }

    /// The nodes that consider themselves leader, by ascending term.
    pub fn list_leaders(&self, id: RaftGroupId) -> Vec<usize> {
        let get_serving_term = |index| {
            let leadership = self.find_group(index, id)?.get_status().leadership;
            leadership.is_serving.then_some((leadership.term, index))
        };
        let mut leaders: Vec<_> = (0..self.machines.len()).filter_map(get_serving_term).collect();
        leaders.sort();
        assert!(leaders.is_sorted_by(|left, right| left.0 < right.0), "two leaders in one term");
        leaders.into_iter().map(|(_, index)| index).collect()
    }

    pub async fn wait_for_leader(&self, id: RaftGroupId) -> usize {
        let has_leader = || !self.list_leaders(id).is_empty();
        assert!(
            self.world.wait_until(CONVERGENCE_TIMEOUT, has_leader).await,
            "group {id} has no leader"
        );
        *self.list_leaders(id).last().unwrap()
    }

    /// Runs `operation` in the process of a node, so that it pauses and ends with it.
    pub async fn run_on_group<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        index: usize,
        id: RaftGroupId,
        operation: impl FnOnce(Group<Ledger>) -> F + Send + 'static,
    ) -> Result<T> {
        let group = self.find_group(index, id).ok_or(Error::WrongNode)?;
        let task = self.machines[index].spawn(async move { operation(group).await });
        task.await.ok_or(Error::WrongNode)?
    }

    fn get_observed_length(&self, id: RaftGroupId) -> u64 {
        self.histories.lock().entry(id).or_default().observed_length
    }

    pub async fn write(&self, index: usize, id: RaftGroupId, length: usize) -> Result<()> {
        let command_id = self.next_command_id.fetch_add(1, Ordering::Relaxed);
        let length_at_start = self.get_observed_length(id);
        let command = create_command(command_id, length);
        let position = self.run_on_group(index, id, move |group| group.propose(command)).await?;
        self.histories.lock().entry(id).or_default().record_write(
            length_at_start,
            command_id,
            position,
        );
        Ok(())
    }

    pub async fn write_many(&self, id: RaftGroupId, count: usize, length: usize) {
        let leader = self.wait_for_leader(id).await;
        for _ in 0..count {
            self.write(leader, id, length).await.unwrap();
        }
    }

    pub async fn read(&self, index: usize, id: RaftGroupId) -> Result<()> {
        let length_at_start = self.get_observed_length(id);
        let read_length = |group: Group<Ledger>| async move {
            group.confirm_leadership().await?;
            Ok(group.read(|ledger, _, _| ledger.length))
        };
        let length = self.run_on_group(index, id, read_length).await?;
        self.histories.lock().entry(id).or_default().record_read(length_at_start, length);
        Ok(())
    }

    pub async fn change_membership(&self, id: RaftGroupId, change: MembershipChange) -> Result<()> {
        let leader = *self.list_leaders(id).last().ok_or(Error::Busy)?;
        self.run_on_group(
            leader,
            id,
            move |group| async move { group.change_membership(change).await },
        )
        .await
    }

    /// Deletes a replica and leaves an empty one.
    pub async fn recreate_replica(self: &Arc<Self>, index: usize, id: RaftGroupId) -> Result<()> {
        let host = self.find_host(index).ok_or(Error::WrongNode)?;
        let cluster = self.clone();
        let recreate = move |_| async move {
            host.remove_group(id).await?;
            let group = host.open_group(id, &[]).await?;
            cluster.processes[index].lock().groups.insert(id, group);
            Ok(())
        };
        self.run_on_group(index, id, recreate).await
    }

    /// Waits until all members hold the same ledger, and checks it against the history.
    pub async fn check_convergence(&self, id: RaftGroupId) {
        let mut replicas = Vec::new();
        let is_converged = || {
            let Some(&leader) = self.list_leaders(id).last() else { return false };
            let status = self.find_group(leader, id).unwrap().get_status();
            let members = (0..self.machines.len())
                .filter(|index| status.members.contains(get_node_id(*index)));
            replicas = members.map(|index| self.find_group(index, id)).collect();
            replicas.iter().all(|replica| {
                replica
                    .as_ref()
                    .is_some_and(|group| group.get_status().applied_index == status.commit_index)
            })
        };
        if !self.world.wait_until(CONVERGENCE_TIMEOUT, is_converged).await {
            let describe = |index| {
                (self.get_damage(index), self.find_group(index, id).map(|group| group.get_status()))
            };
            let states: Vec<_> = (0..self.machines.len()).map(describe).collect();
            panic!("group {id} does not converge: {states:?}");
        }
        let list_ids =
            |group: &Group<Ledger>| group.read(|ledger, store, _| ledger.list_ids(store));
        let ledgers: Vec<_> = replicas.iter().flatten().map(list_ids).collect();
        assert!(ledgers.iter().all(|ids| *ids == ledgers[0]), "replicas of group {id} differ");
        self.histories.lock().entry(id).or_default().check_ids(&ledgers[0]);
    }
}
