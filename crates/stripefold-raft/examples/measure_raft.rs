//! Measures commits, reads and idle CPU of three hosts with real TLS connections and disks.
//!
//! `cargo run --release -p stripefold-raft --example measure_raft -- DIRECTORY [GROUP_COUNT]`

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use rustix::time::{ClockId, clock_gettime};
use stripefold_disk::SystemDisk;
use stripefold_platform::{NodePlatform, Runtime};
use stripefold_protocol::{Address, ClusterId, NodeId, RaftGroupId, Result, Role, Settings};
use stripefold_raft::{Group, GroupStore, RaftHost, StateMachine};
use stripefold_rpc::pki::CertificateAuthority;
use stripefold_rpc::{Router, RpcClient, Server, TlsNetwork};

const CLUSTER_ID: ClusterId = ClusterId(1);
const NODE_IDS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const PHASE_DURATION: Duration = Duration::from_secs(2);

struct Register;

impl StateMachine for Register {
    type Output = ();

    fn load(_: RaftGroupId, _: u64, _: &GroupStore) -> Result<Self> {
        Ok(Self)
    }

    fn apply(&mut self, index: u64, command: &Bytes, store: &mut GroupStore) -> Result<()> {
        store.put_new(index.to_be_bytes().to_vec(), command.to_vec());
        Ok(())
    }
}

struct RunningNode {
    groups: Vec<Group<Register>>,
    _host: RaftHost,
    _server: Server,
}

async fn start_node(
    platform: NodePlatform,
    id: NodeId,
    addresses: BTreeMap<NodeId, Address>,
    settings: &Settings,
    group_count: u32,
) -> Result<RunningNode> {
    let NodePlatform { runtime, network, .. } = platform.clone();
    let rpc = RpcClient::new(runtime.clone(), network.clone(), CLUSTER_ID);
    let host = RaftHost::open(platform, rpc, id, settings).await?;
    let groups = (0..group_count).map(|group| host.open_group(RaftGroupId(group), &NODE_IDS));
    let groups = try_join_all(groups).await?;
    let mut router = Router::new();
    host.add_routes(&mut router);
    let server = Server::start(runtime, network, CLUSTER_ID, &addresses[&id], router).await?;
    host.set_peers(addresses);
    host.activate().await?;
    Ok(RunningNode { groups, _host: host, _server: server })
}

fn read_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}

async fn run_client(group: Group<Register>, is_write: bool) -> Result<Vec<Duration>> {
    let (mut latencies, end) = (Vec::new(), Instant::now() + PHASE_DURATION);
    while let start = Instant::now()
        && start < end
        && latencies.len() < 100_000
    {
        match is_write {
            true => group.propose(Bytes::from_static(&[7; 150])).await?,
            false => group.confirm_leadership().await?,
        }
        latencies.push(start.elapsed());
        tokio::task::coop::consume_budget().await;
    }
    Ok(latencies)
}

async fn measure_phases(groups: &[Group<Register>]) -> anyhow::Result<()> {
    let cpu_time = read_cpu_time();
    tokio::time::sleep(PHASE_DURATION).await;
    let idle_share = (read_cpu_time() - cpu_time).div_duration_f64(PHASE_DURATION);
    println!("  idle: {:.2}% of a core for all three nodes", idle_share * 100.0);
    for (name, is_write) in [("read", false), ("commit", true)] {
        for client_count in [1, 16, 1024] {
            let (start, cpu_time) = (Instant::now(), read_cpu_time());
            let clients = groups.iter().cycle().take(client_count);
            let tasks = clients.map(|group| tokio::spawn(run_client(group.clone(), is_write)));
            let mut latencies =
                try_join_all(tasks).await?.into_iter().collect::<Result<Vec<_>>>()?.concat();
            let (elapsed, cpu_time) = (start.elapsed(), read_cpu_time() - cpu_time);
            latencies.sort_unstable();
            let count = latencies.len();
            println!(
                "  {name}, {client_count} clients: {:.0}/s, p50 {:.1?}, p99 {:.1?}, CPU {:.1?} each",
                count as f64 / elapsed.as_secs_f64(),
                latencies[count / 2],
                latencies[count * 99 / 100],
                cpu_time / count as u32,
            );
        }
    }
    Ok(())
}

/// Each node has its own Tokio runtime, as it would in its own process.
fn measure_cluster(parent: &Path, settings: &Settings, group_count: u32) -> anyhow::Result<()> {
    let directory = tempfile::tempdir_in(parent)?;
    let credentials = CertificateAuthority::generate(CLUSTER_ID)?.issue(Role::Node, "node")?;
    let mut addresses = BTreeMap::new();
    for id in NODE_IDS {
        addresses.insert(id, TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string().into());
    }
    let mut nodes = Vec::new();
    for id in NODE_IDS {
        let tokio =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        let platform = NodePlatform {
            runtime: Runtime::from_tokio(tokio.handle().clone()),
            network: TlsNetwork::create(&credentials)?,
            disk: SystemDisk::open(directory.path().join(id.to_string()))?,
        };
        nodes.push((
            tokio.block_on(start_node(platform, id, addresses.clone(), settings, group_count))?,
            tokio,
        ));
    }
    let (leader, tokio) = &nodes[0];
    let deadline = Instant::now() + Duration::from_secs(30);
    while !leader.groups.iter().all(|group| group.get_status().leadership.is_serving) {
        ensure!(Instant::now() < deadline, "node 1 does not become the leader of all groups");
        for group in nodes[1..].iter().flat_map(|(node, _)| &node.groups) {
            let _ = group.transfer_leadership(NODE_IDS[0]);
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    std::thread::sleep(PHASE_DURATION);
    let result = tokio.block_on(measure_phases(&leader.groups));
    // The hosts' threads use the timers of the runtimes until they have stopped.
    nodes.into_iter().for_each(|(_, tokio)| std::mem::forget(tokio));
    result
}

fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let directory = arguments.next().context("usage: measure_raft DIRECTORY [GROUP_COUNT]")?;
    let group_count = arguments.next().map_or(Ok(1), |text| text.parse())?;
    for leader_lease_reads in [true, false] {
        println!("leader_lease_reads = {leader_lease_reads}");
        let settings = Settings { leader_lease_reads, ..Settings::default() };
        measure_cluster(directory.as_ref(), &settings, group_count)?;
    }
    Ok(())
}
