//! A single follower that receives the requests of its peers from the test.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use stripefold_platform::{BoxFuture, Instant, Runtime, Scheduler};
use stripefold_protocol::{Address, ClusterId, NodeId, RaftGroupId, Role, Settings, Timestamp};
use stripefold_rpc::{Router, RpcClient, Server};
use stripefold_sim_platform::Simulation;

use crate::RaftHost;
use crate::entry::EntryId;
use crate::invalid_input_tests::{Discard, create_request};
use crate::message::{Body, Heartbeat, Message, VoteKind};

const GROUP: RaftGroupId = RaftGroupId(0);
const FOLLOWER: NodeId = NodeId(1);
const LEADER: NodeId = NodeId(2);
const RPC_TIMEOUT: Duration = Duration::from_secs(1);
/// Makes a loop that never yields fail the test instead of hanging it.
const MAX_READING_COUNT: u64 = 100_000;

/// Advances at each reading, because the simulated clock is constant within a poll.
struct AdvancingClock {
    runtime: Runtime,
    reading_count: AtomicU64,
}

impl Scheduler for AdvancingClock {
    fn now(&self) -> Instant {
        let reading_count = self.reading_count.fetch_add(1, Ordering::Relaxed);
        assert!(reading_count != MAX_READING_COUNT, "livelock: {reading_count} clock readings");
        self.runtime.now() + Duration::from_nanos(reading_count)
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }

    fn spawn_thread(&self, name: &str, task: BoxFuture<'static, ()>) {
        self.runtime.spawn_thread(name, task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.runtime.spawn(async { job() });
    }

    fn read_wall_clock(&self) -> Timestamp {
        self.runtime.read_wall_clock()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.runtime.sleep_until(deadline)
    }

    fn generate_u64(&self) -> u64 {
        self.runtime.generate_u64()
    }

    fn exit_process(&self, reason: &str) {
        self.runtime.exit_process(reason);
    }
}

#[test]
fn pre_vote_of_the_former_leader_is_granted_without_a_livelock() {
    Simulation::new(1).run(async |world| {
        let mut platform = world.add_machine("follower").start(Role::Node);
        let clock = AdvancingClock { runtime: platform.runtime, reading_count: 0.into() };
        platform.runtime = Runtime::new(Arc::new(clock));
        let (runtime, network) = (platform.runtime.clone(), platform.network.clone());
        let rpc = RpcClient::new(runtime.clone(), network.clone(), ClusterId(1));
        let host =
            RaftHost::open(platform, rpc.clone(), FOLLOWER, &Settings::default()).await.unwrap();
        let group = host.open_group::<Discard>(GROUP, &[LEADER, FOLLOWER]).await.unwrap();
        let (mut router, address) = (Router::new(), Address::from("follower:7000"));
        host.add_routes(&mut router);
        let _server =
            Server::start(runtime, network, ClusterId(1), &address, router).await.unwrap();
        host.activate().await.unwrap();

        let term = group.get_status().leadership.term + 1;
        let heartbeat = Heartbeat { group: GROUP, term, commit_index: 0 };
        rpc.call(&address, &create_request(LEADER, vec![heartbeat]), RPC_TIMEOUT).await.unwrap();
        assert_eq!(group.get_status().leadership.leader, Some(LEADER));

        let last = EntryId { term, index: group.get_status().commit_index + 1 };
        let committed = EntryId { term: 0, index: 0 };
        let body = Body::RequestVote { kind: VoteKind::PreVote, last, committed };
        let request = create_request(LEADER, vec![Message { group: GROUP, term: term + 1, body }]);
        let answers = rpc.call(&address, &request, RPC_TIMEOUT).await.unwrap().body.unwrap();
        let is_grant = |answer: &Message| {
            matches!(answer.body, Body::AnswerVote { is_pre_vote: true, is_granted: true, .. })
        };
        assert!(answers.iter().any(is_grant), "the pre-vote was deferred or refused");
    });
}

#[test]
fn only_the_congestion_of_the_leader_extends_a_followers_timeout() {
    const THIRD_NODE: NodeId = NodeId(3);
    for (congested_node, expected_leader) in [(LEADER, Some(LEADER)), (THIRD_NODE, None)] {
        Simulation::new(1).run(async move |world| {
            let (settings, platform) =
                (Settings::default(), world.add_machine("follower").start(Role::Node));
            let (runtime, network) = (platform.runtime.clone(), platform.network.clone());
            let rpc = RpcClient::new(runtime.clone(), network.clone(), ClusterId(1));
            let host = RaftHost::open(platform, rpc.clone(), FOLLOWER, &settings).await.unwrap();
            let voters = [LEADER, THIRD_NODE, FOLLOWER];
            let group = host.open_group::<Discard>(GROUP, &voters).await.unwrap();
            let (mut router, address) = (Router::new(), Address::from("follower:7000"));
            host.add_routes(&mut router);
            let _server =
                Server::start(runtime, network, ClusterId(1), &address, router).await.unwrap();
            // A refused connection would end the timeout at once.
            let peer_machine = world.add_machine("peer");
            world.get_network().isolate_machine(&peer_machine);
            host.set_peers([LEADER, THIRD_NODE].map(|id| (id, "peer:7000".into())).into());
            host.activate().await.unwrap();

            let term = group.get_status().leadership.term + 1;
            let heartbeat = Heartbeat { group: GROUP, term, commit_index: 0 };
            for (sender, heartbeats) in [(THIRD_NODE, Vec::new()), (LEADER, vec![heartbeat])] {
                let mut request = create_request(sender, heartbeats);
                if sender == congested_node {
                    request.header.sender_delay = Duration::from_millis(200);
                }
                rpc.call(&address, &request, RPC_TIMEOUT).await.unwrap();
            }
            world.sleep(2 * settings.election_timeout).await;
            assert_eq!(group.get_status().leadership.leader, expected_leader);
        });
    }
}
