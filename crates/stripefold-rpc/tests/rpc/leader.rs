//! Leader routing against three replicas whose leadership the test controls.

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use stripefold_platform::NodePlatform;
use stripefold_protocol::compact_map::CompactMapUpdate;
use stripefold_protocol::controller::{ClusterMapUpdate, GetCompactClusterMap};
use stripefold_protocol::latency::{LatencyClass, NodeLatency, ReportLatencies};
use stripefold_protocol::{
    ClusterConfig, ClusterMap, Error, Membership, Node, NodeId, NodeKind, RaftGroupId, Settings,
};
use stripefold_rpc::{ClusterClient, Server};
use stripefold_sim_platform::{Machine, Simulation, World};

use super::*;

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// The leader sleeps, then returns its id.
#[derive(Serialize, Deserialize)]
struct GetLeader(Duration);
define_request!(903, GetLeader => NodeId, Role::ANY);

struct Fixture {
    world: World,
    machines: Vec<Machine>,
    client: ClusterClient,
    leader: Arc<Mutex<Option<NodeId>>>,
    refusal_count: Arc<AtomicU64>,
    sample_count: Arc<AtomicU64>,
    _servers: Vec<Server>,
}

fn create_map() -> ClusterMap {
    let create_node = |id: NodeId| Node {
        id,
        kind: NodeKind::Metadata,
        name: id.to_string(),
        address: format!("{id}:1").into(),
        failure_domain: id.to_string(),
        membership: Membership::In,
        is_up: true,
        used_percent: 0,
        version: 1,
    };
    let nodes = NODES.map(|id| (id, Arc::new(create_node(id)))).into();
    ClusterMap { version: 1, nodes, raft_groups: vec![NODES.to_vec()], ..ClusterMap::default() }
}

impl Fixture {
    async fn start(world: World) -> Self {
        let leader = Arc::new(Mutex::new(Some(NODES[1])));
        let refusal_count = Arc::new(AtomicU64::new(0));
        let sample_count = Arc::new(AtomicU64::new(0));
        let (mut machines, mut _servers, mut metadata_addresses) = (vec![], vec![], vec![]);
        for node in NODES {
            let machine = world.add_machine(&node.to_string());
            let NodePlatform { runtime, network, .. } = machine.start(Role::Node);
            let mut router = Router::new();
            router.route(|_, GetCompactClusterMap(request)| async move {
                let update = ClusterMapUpdate { changes: create_map() };
                match request.known_version {
                    0 => Ok(Some(Arc::new(CompactMapUpdate::from_update(update)))),
                    _ => std::future::pending().await,
                }
            });
            let (leader, refusals, clock) =
                (leader.clone(), refusal_count.clone(), runtime.clone());
            router.route(move |_, GetLeader(delay)| {
                let (leader, timer) = (*leader.lock(), clock.sleep(delay));
                refusals.fetch_add((leader != Some(node)).into(), Ordering::Relaxed);
                async move {
                    if leader != Some(node) {
                        return Err(Error::NotLeader { leader });
                    }
                    timer.await;
                    Ok(node)
                }
            });
            let (samples, clock) = (sample_count.clone(), runtime.clone());
            router.route(move |_, ReportLatencies(report)| {
                samples.fetch_add(report.len() as u64, Ordering::Relaxed);
                clock.sleep(Duration::from_millis(200)).map(|()| Ok(Duration::ZERO))
            });
            let address = format!("{node}:1");
            let server = Server::start(runtime, network, CLUSTER_ID, &address, router);
            _servers.push(server.await.unwrap());
            metadata_addresses.push(address.into());
            machines.push(machine);
        }
        let NodePlatform { runtime, network, .. } = world.add_machine("client").start(Role::Client);
        let settings = Settings::default();
        let config = ClusterConfig { cluster_id: CLUSTER_ID, metadata_addresses, settings };
        let client = ClusterClient::new(runtime, network, config);
        Self { world, machines, client, leader, refusal_count, sample_count, _servers }
    }

    async fn call_leader(&self, delay: Duration) -> Result<NodeId, Error> {
        let deadline = self.client.get_runtime().now() + Duration::from_secs(20);
        self.client.call_leader(RaftGroupId::CONTROLLER, &GetLeader(delay), deadline).await
    }
}

#[test]
fn new_leader_is_used_at_once_and_probes_do_not_grow_with_the_calls() {
    for (seed, fault) in
        (0..30).zip([Machine::kill, Machine::pause, Machine::cut_power].iter().cycle())
    {
        Simulation::new(seed).run(|world| async move {
            let fixture = Fixture::start(world).await;
            assert_eq!(fixture.call_leader(Duration::ZERO).await, Ok(NODES[1]));
            fault(&fixture.machines[1]);
            let new_leader = *fixture.world.choose_item(&[NODES[0], NODES[2]]);
            let election = async {
                fixture.world.sleep(Duration::from_millis(400)).await;
                *fixture.leader.lock() = None;
                fixture.world.sleep(Duration::from_millis(100)).await;
                *fixture.leader.lock() = Some(new_leader);
                fixture.world.now()
            };
            let calls = join_all((0..200).map(|_| fixture.call_leader(Duration::ZERO)));
            let (election_end, results) = futures::join!(election, calls);
            assert_eq!(results, vec![Ok(new_leader); 200]);
            let delay = fixture.world.now() - election_end;
            assert!(delay < Duration::from_millis(50), "seed {seed}: {delay:?}");
            assert!(fixture.refusal_count.load(Ordering::Relaxed) < 60);
        });
    }
}

#[test]
fn slow_leader_causes_no_probes() {
    Simulation::new(1).run(|world| async move {
        let fixture = Fixture::start(world).await;
        fixture.call_leader(Duration::ZERO).await.unwrap();
        fixture.refusal_count.store(0, Ordering::Relaxed);
        assert_eq!(fixture.call_leader(Duration::from_secs(15)).await, Ok(NODES[1]));
        assert_eq!(fixture.refusal_count.load(Ordering::Relaxed), 0);
    });
}

#[test]
fn call_without_a_leader_fails_at_its_deadline() {
    Simulation::new(1).run(|world| async move {
        let fixture = Fixture::start(world).await;
        *fixture.leader.lock() = None;
        let result = fixture.call_leader(Duration::ZERO).await;
        assert_eq!(result, Err(Error::NotLeader { leader: None }));
        assert_eq!(fixture.world.now().as_secs(), 20);
    });
}

#[test]
fn first_map_arrives_although_two_sources_are_silent() {
    for seed in 0..10 {
        Simulation::new(seed).run(|world| async move {
            let fixture = Fixture::start(world).await;
            fixture.machines[..2].iter().for_each(Machine::pause);
            assert_eq!(*fixture.client.wait_for_map_version(1).await, create_map());
            assert!(fixture.world.now() < Duration::from_millis(600));
        });
    }
}

#[test]
fn latencies_are_sampled_while_a_slow_controller_answers_a_report() {
    Simulation::new(0).run(async |world| {
        let fixture = Fixture::start(world).await;
        let Fixture { world, client, sample_count, .. } = &fixture;
        let _reports = client.get_runtime().spawn_scoped(client.clone().report_latencies());
        let (node, class, latency) = (NODES[0], LatencyClass::Mutation, Duration::from_secs(1));
        for _ in 0..100 {
            world.sleep(Duration::from_millis(30)).await;
            client.record_latency(NodeLatency { node, class, latency, is_congested: false });
        }
        world.sleep(Duration::from_secs(2)).await;
        assert_eq!(sample_count.load(Ordering::Relaxed), 100);
    });
}
