//! A leader with a scripted follower, because a simulated replica applies entries in no time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{ready, try_join_all};
use stripefold_protocol::{Address, ClusterId, Error, NodeId, RaftGroupId, Role, Settings};
use stripefold_rpc::{Router, RpcClient, Server};
use stripefold_sim_platform::Simulation;

use crate::RaftHost;
use crate::invalid_input_tests::Discard;
use crate::message::{
    Body, DeliverHeartbeatBatch, DeliverMessages, Envelope, Header, HeartbeatAnswer, Message,
    VoteKind,
};
use crate::witness::LogCounter;

const LEADER: NodeId = NodeId(1);
const FOLLOWER: NodeId = NodeId(2);
const ENTRY_COUNT: u64 = 5000;

fn answer_request<T, U>(
    request: Envelope<Vec<T>>,
    answer: impl Fn(T) -> Option<U>,
) -> Envelope<Vec<U>> {
    let sender_counter = LogCounter { incarnation: 0, at_start: 0, current: 0 };
    Envelope {
        header: Header {
            sender_delay: Default::default(),
            sender: FOLLOWER,
            receiver: LEADER,
            sender_counter,
            receiver_counter: None,
        },
        body: request.body.map(|items| items.into_iter().filter_map(answer).collect()),
    }
}

fn accept_message(message: Message) -> Option<Message> {
    let body = match message.body {
        Body::Append { run, .. } => Body::AppendAccepted { index: run.get_last_id().index },
        Body::RequestVote { kind, committed, .. } => {
            Body::AnswerVote { is_pre_vote: kind == VoteKind::PreVote, is_granted: true, committed }
        }
        _ => return None,
    };
    Some(Message { body, ..message })
}

#[test]
fn leadership_moves_only_after_the_follower_has_applied_its_backlog() {
    Simulation::new(1).run(async |world| {
        let unapplied_count = Arc::new(AtomicU64::new(ENTRY_COUNT));
        let (mut router, reported_count) = (Router::new(), unapplied_count.clone());
        router.route(|_, request: DeliverMessages| {
            ready(Ok(answer_request(request, accept_message)))
        });
        router.route(move |_, request: DeliverHeartbeatBatch| {
            let answer = HeartbeatAnswer::from_lease(
                Duration::ZERO,
                reported_count.load(Ordering::Relaxed),
                true,
            );
            let request =
                Envelope { header: request.header, body: request.body.map(|batch| batch.0) };
            ready(Ok(answer_request(request, |_| Some((answer, 1)))))
        });
        let (platform, address) =
            (world.add_machine("follower").start(Role::Node), Address::from("follower:7000"));
        let server =
            Server::start(platform.runtime, platform.network, ClusterId(1), &address, router);
        let _server = server.await.unwrap();

        let platform = world.add_machine("leader").start(Role::Node);
        let rpc = RpcClient::new(platform.runtime.clone(), platform.network.clone(), ClusterId(1));
        let host = RaftHost::open(platform, rpc, LEADER, &Settings::default()).await.unwrap();
        host.set_peers([(FOLLOWER, address)].into());
        let group = host.open_group::<Discard>(RaftGroupId(0), &[LEADER, FOLLOWER]).await.unwrap();
        host.activate().await.unwrap();
        world.sleep(Duration::from_secs(2)).await;
        let proposals = (0..ENTRY_COUNT).map(|_| group.propose(Bytes::from_static(b"x")));
        try_join_all(proposals).await.unwrap();

        assert_eq!(group.transfer_leadership(FOLLOWER), Err(Error::Busy));
        unapplied_count.store(0, Ordering::Relaxed);
        world.sleep(Duration::from_secs(1)).await;
        assert_eq!(group.transfer_leadership(FOLLOWER), Ok(()));
    });
}
