//! Random requests and invalid records can stall a group, but must never cause a panic.

use std::time::Duration;

use bytes::Bytes;
use stripefold_disk::LogEvent;
use stripefold_protocol::{
    Address, ClusterId, Error, NodeId, RaftGroupId, Request, Result, Role, Settings, encode,
};
use stripefold_rpc::{Router, RpcClient, Server};
use stripefold_sim_platform::{Simulation, World};

use crate::entry::{EntryId, EntryRun, Payload};
use crate::log_record::{LogRecord, ReplayedLog};
use crate::message::{Body, Envelope, Header, Heartbeat, Message, SnapshotChunk, VoteKind};
use crate::packed_pairs::PackedPairs;
use crate::witness::LogCounter;
use crate::{GroupMembers, GroupStatus, GroupStore, MembershipChange, RaftHost, StateMachine};

const GROUP: RaftGroupId = RaftGroupId(0);

pub(crate) struct Discard;

impl StateMachine for Discard {
    type Output = ();

    fn load(_: RaftGroupId, _: u64, _: &GroupStore) -> Result<Self> {
        Ok(Self)
    }

    fn apply(&mut self, _: u64, _: &Bytes, _: &mut GroupStore) -> Result<()> {
        Ok(())
    }
}

/// The receiver is node 1.
pub(crate) fn create_request<T>(sender: NodeId, body: T) -> Envelope<T> {
    let sender_counter = LogCounter { incarnation: 0, at_start: 0, current: 0 };
    let header = Header {
        sender,
        receiver: NodeId(1),
        sender_counter,
        receiver_counter: None,
        sender_delay: Default::default(),
    };
    Envelope { header, body: Some(body) }
}

/// Draws values near the replica's state, so that they pass the first checks.
struct Generator<'a> {
    world: &'a World,
    status: GroupStatus,
}

impl Generator<'_> {
    fn generate_near(&self, value: u64) -> u64 {
        let offsets =
            [0, 1, u64::MAX, value.saturating_sub(1), value, value, value, value + 1, value + 2];
        *self.world.choose_item(&offsets)
    }

    fn generate_term(&self) -> u64 {
        self.generate_near(self.status.leadership.term)
    }

    fn generate_index(&self) -> u64 {
        self.generate_near(self.status.commit_index)
    }

    fn generate_id(&self) -> EntryId {
        EntryId { term: self.generate_term(), index: self.generate_index() }
    }

    fn generate_node(&self) -> NodeId {
        NodeId(self.world.generate_in_range(0..5))
    }

    fn generate_entry(&self) -> (u64, Payload) {
        let changes =
            [MembershipChange::AddLearner, MembershipChange::Promote, MembershipChange::Remove];
        let change = Payload::Membership(self.world.choose_item(&changes)(self.generate_node()));
        let payloads = [change, Payload::Command(Bytes::from_static(b"x"))];
        (self.generate_term(), self.world.choose_item(&payloads).clone())
    }

    fn generate_message(&self) -> Message {
        let world = self.world;
        let entries = (0..world.generate_in_range(0..3)).map(|_| self.generate_entry()).collect();
        let (index, id, committed) =
            (self.generate_index(), self.generate_id(), self.generate_id());
        let kind = *world.choose_item(&[VoteKind::PreVote, VoteKind::Vote, VoteKind::Transfer]);
        let (is_pre_vote, is_granted) = (world.generate_bool(0.5), world.generate_bool(0.8));
        let body = match world.generate_in_range(0..10) {
            0 => Body::AppendAccepted { index },
            1 => Body::AppendRejected { index, hint: id },
            2 => Body::RequestVote { kind, last: id, committed },
            3 => Body::TimeoutNow,
            4..7 => Body::AnswerVote { is_pre_vote, is_granted, committed },
            _ => Body::Append {
                run: EntryRun { previous: id, entries },
                commit_index: index,
                tickets: Vec::new(),
            },
        };
        Message { group: GROUP, term: self.generate_term(), body }
    }

    fn generate_chunk(&self) -> SnapshotChunk {
        let generate_nodes = |count| (0..count).map(|_| self.generate_node()).collect();
        SnapshotChunk {
            group: GROUP,
            term: self.generate_term(),
            transfer: 0,
            sequence: self.world.generate_in_range(0..2),
            applied: self.generate_id(),
            members: GroupMembers { voters: generate_nodes(3), learners: generate_nodes(1) },
            pairs: PackedPairs([[0; 8]].repeat(self.world.generate_in_range(0..3)).concat().into()),
            is_last: self.world.generate_bool(0.7),
        }
    }

    async fn send<T>(&self, rpc: &RpcClient, address: &Address, body: T)
    where
        Envelope<T>: Request,
    {
        let request = create_request(self.generate_node(), body);
        let timeout = Duration::from_micros(self.world.generate_in_range(1..2000));
        let _ = rpc.call(address, &request, timeout).await;
    }
}

/// Returns the final commit index.
async fn send_random_requests(world: World) -> u64 {
    let (machine, address) = (world.add_machine("node"), Address::from("node:7000"));
    let platform = machine.start(Role::Node);
    let (runtime, network) = (platform.runtime.clone(), platform.network.clone());
    let rpc = RpcClient::new(runtime.clone(), network.clone(), ClusterId(1));
    let host =
        RaftHost::open(platform, rpc.clone(), NodeId(1), &Settings::default()).await.unwrap();
    let founders = [NodeId(1), NodeId(2), NodeId(3)];
    let group = host
        .open_group::<Discard>(GROUP, &founders[..world.generate_in_range(0..4)])
        .await
        .unwrap();
    let mut router = Router::new();
    host.add_routes(&mut router);
    let _server = Server::start(runtime, network, ClusterId(1), &address, router).await.unwrap();
    host.activate().await.unwrap();
    for _ in 0..1500 {
        let generator = Generator { world: &world, status: group.get_status() };
        let (term, commit_index) = (generator.generate_term(), generator.generate_index());
        match world.generate_in_range(0..100) {
            0 => world.sleep(Duration::from_millis(600)).await,
            1..4 => generator.send(&rpc, &address, generator.generate_chunk()).await,
            4..8 => {
                generator
                    .send(&rpc, &address, vec![Heartbeat { group: GROUP, term, commit_index }])
                    .await
            }
            _ => generator.send(&rpc, &address, vec![generator.generate_message()]).await,
        }
    }
    assert_eq!(machine.get_exit_reason(), None);
    group.get_status().commit_index
}

#[test]
fn random_requests_cause_no_panic() {
    let commit_indexes = (0..100).map(|seed| Simulation::new(seed).run(send_random_requests));
    assert!(commit_indexes.sum::<u64>() > 1000, "too few requests passed validation");
}

#[test]
fn log_counter_that_cannot_be_incremented_is_corruption() {
    let record = LogRecord::Counters { own_counter: u64::MAX, witnessed: Vec::new() };
    let event = LogEvent::Record { position: Default::default(), payload: encode(&record).into() };
    assert!(matches!(ReplayedLog::default().replay_event(event), Err(Error::Corrupt(_))));
}
