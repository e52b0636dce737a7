//! Targets for frames, requests and responses.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use stripefold_erasure::FragmentBlocks;
use stripefold_platform::Network;
use stripefold_protocol::controller::{
    GetCapacity, GetClusterMap, GetClusterStatus, GetCompactClusterMap,
};
use stripefold_protocol::metadata::*;
use stripefold_protocol::{Error, Request, Role, Stripe, decode, encode};
use stripefold_rpc::RpcClient;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::Inputs;
use super::fixture::Fixture;

const GREETING_LENGTH: usize = 17;
const HEADER_LENGTH: usize = 19;
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(20);
const MAX_STREAM_SEED_LENGTH: usize = 512;
const MAX_SEEDS_PER_METHOD: usize = 64;
/// In the first byte of a request input: use the admin role, or leave a client's sequence alone.
const VARIANT_BIT: u8 = 0x80;

/// Returns the call id, method, message and payload of each whole frame. A response has no method.
fn split_frames(stream: &[u8]) -> Vec<(u64, u16, &[u8], &[u8])> {
    let mut rest = stream.get(GREETING_LENGTH..).unwrap_or_default();
    let read_frame = || {
        let mut header = rest.split_off(..HEADER_LENGTH)?;
        let (_kind, method, call_id) = (header.get_u8(), header.get_u16_le(), header.get_u64_le());
        let message = rest.split_off(..header.get_u32_le() as usize)?;
        Some((call_id, method, message, rest.split_off(..header.get_u32_le() as usize)?))
    };
    std::iter::from_fn(read_frame).collect()
}

/// An input is a byte that selects the receiver, and then the bytes of a connection.
pub fn collect_streams(fixture: &Fixture) -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for recording in fixture.recordings.lock().iter() {
        let node_index = find_node_index(fixture, &recording.address);
        for (selector, stream) in
            [(node_index, &recording.sent), (VARIANT_BIT, &recording.received)]
        {
            let bytes = stream.lock().clone().into_iter().take(MAX_STREAM_SEED_LENGTH);
            seeds.push([selector].into_iter().chain(bytes).collect());
        }
    }
    seeds
}

/// An input is the node's index, the method, the payload length, the message and the payload.
pub fn collect_requests(fixture: &Fixture, roles: &[Role]) -> Vec<Vec<u8>> {
    let mut seeds = BTreeMap::<u16, Vec<Vec<u8>>>::new();
    for recording in fixture.recordings.lock().iter().filter(|item| roles.contains(&item.role)) {
        let variant = if recording.role == Role::Admin { VARIANT_BIT } else { 0 };
        for (_, method, message, payload) in split_frames(&recording.sent.lock()) {
            let mut seed = vec![find_node_index(fixture, &recording.address) | variant];
            seed.put_u16_le(method);
            seed.put_u16_le(payload.len() as u16);
            seeds.entry(method).or_default().push([&seed, message, payload].concat());
        }
    }
    let select_seeds = |seeds: Vec<Vec<u8>>| {
        let step = seeds.len().div_ceil(MAX_SEEDS_PER_METHOD);
        seeds.into_iter().step_by(step)
    };
    seeds.into_values().flat_map(select_seeds).collect()
}

/// An input is the method and the message.
pub fn collect_responses(fixture: &Fixture) -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for recording in fixture.recordings.lock().iter() {
        let methods: BTreeMap<_, _> = (split_frames(&recording.sent.lock()).into_iter())
            .map(|(call_id, method, ..)| (call_id, method.to_le_bytes()))
            .collect();
        for (call_id, _, message, _) in split_frames(&recording.received.lock()) {
            seeds.extend(methods.get(&call_id).map(|method| [&method[..], message].concat()));
        }
    }
    seeds.retain(|seed| decode_response(seed));
    seeds
}

fn find_node_index(fixture: &Fixture, address: &str) -> u8 {
    let mut nodes = fixture.nodes.iter();
    nodes.position(|node| *node.get_address() == *address).expect("a node's address") as u8
}

/// Every other method number selects a stripe's description, followed by one of its fragments.
pub fn decode_response(mut input: &[u8]) -> bool {
    let Ok(method) = input.try_get_u16_le() else { return false };
    macro_rules! decode_as {
        ($($request:ty),*) => {$(
            if method == <$request>::METHOD {
                return decode::<Result<<$request as Request>::Response, Error>>(input).is_ok();
            }
        )*};
    }
    decode_as!(GetClusterMap, GetClusterStatus, OpenSession, RenewSessions, PollRevocations);
    decode_as!(LookupAndLease, GetInodesAndLease, ReportBlockedRevocation);
    decode_as!(RenewSessions, PollLeaders, GetCompactClusterMap, GetCapacity);
    decode_as!(AcquireLeases, Lookup, GetInodes, GetExtents, ReadDirectory, GetXattrs, Mutate);
    decode_as!(RequestLock, ReturnLocks, ClaimMappedRange, PollLockRecalls, AcknowledgeLockRecall);
    decode_as!(GetStripeStates, ScanInodes, GetShardStatistics);
    postcard::take_from_bytes::<(Stripe, u8)>(input).is_ok_and(|((stripe, index), payload)| {
        let blocks = FragmentBlocks::parse_whole(&stripe, index, Bytes::copy_from_slice(payload));
        blocks.is_ok_and(|blocks| blocks.verify().is_ok())
    })
}

/// Returns true if the first frame of the answer holds a successful result.
async fn send_bytes(
    fixture: &Fixture,
    network: &dyn Network,
    selector: u8,
    bytes: &[u8],
    should_greet: bool,
) -> bool {
    let node = &fixture.nodes[usize::from(selector & !VARIANT_BIT) % fixture.nodes.len()];
    let exchange = async {
        let mut connection = network.connect(&node.get_address()).await?;
        let (mut greeting, mut response) = ([0; GREETING_LENGTH], [0; HEADER_LENGTH + 1]);
        connection.reader.read_exact(&mut greeting).await?;
        let greeting = if should_greet { &greeting[..] } else { &[] };
        connection.writer.write_all(&[greeting, bytes].concat()).await?;
        connection.writer.flush().await?;
        connection.reader.read_exact(&mut response).await?;
        io::Result::Ok(response[HEADER_LENGTH] == 0)
    };
    let runtime = fixture.world.get_runtime();
    matches!(runtime.run_with_timeout(RESPONSE_TIMEOUT, exchange).await, Ok(Ok(true)))
}

pub async fn send_streams(fixture: &Fixture, inputs: Inputs<'_>) -> usize {
    let platform = fixture.cluster.add_machine("server").start(Role::Node);
    let (address, runtime) = ("server:1".into(), &platform.runtime);
    let mut listener = platform.network.listen("server:1").await.expect("the address is free");
    let cluster_id = fixture.cluster.get_admin().get_config().cluster_id;
    let mut success_count = 0;
    for input in inputs {
        let Some((&selector, bytes)) = input.split_first() else { continue };
        let has_succeeded = if selector & VARIANT_BIT == 0 {
            send_bytes(fixture, &*fixture.client_network, selector, bytes, false).await
        } else {
            let rpc = RpcClient::new(runtime.clone(), fixture.client_network.clone(), cluster_id);
            let request = GetClusterMap { known_version: 0, should_wait: false };
            let serve = runtime.run_with_timeout(RESPONSE_TIMEOUT, async {
                let mut connection = listener.accept().await?.handshake.await?;
                connection.writer.write_all(bytes).await?;
                connection.writer.flush().await.map(|()| connection)
            });
            futures::join!(rpc.call(&address, &request, RESPONSE_TIMEOUT), serve).0.is_ok()
        };
        success_count += usize::from(has_succeeded);
    }
    fixture.check_service().await;
    success_count
}

pub async fn send_client_requests(fixture: &Fixture, inputs: Inputs<'_>) -> usize {
    let success_count = send_requests(fixture, [&*fixture.client_network; 2], inputs).await;
    fixture.check_service().await;
    success_count
}

/// Nodes and administrators are trusted, so their requests can stop nodes. They must not panic.
pub async fn send_node_requests(fixture: &Fixture, inputs: Inputs<'_>) -> usize {
    let [node, admin] = [("peer", Role::Node), ("administrator", Role::Admin)]
        .map(|(name, role)| fixture.cluster.add_machine(name).start(role).network);
    send_requests(fixture, [&*node, &*admin], inputs).await
}

async fn send_requests(
    fixture: &Fixture,
    networks: [&dyn Network; 2],
    inputs: Inputs<'_>,
) -> usize {
    let mut success_count = 0;
    for (sequence, input) in (1000..).zip(inputs) {
        let Some((mut head, body)) = input.split_at_checked(5) else { continue };
        let (selector, method) = (head.get_u8(), head.get_u16_le());
        let is_variant = selector & VARIANT_BIT != 0;
        let (message, payload) = body.split_at(body.len().saturating_sub(head.get_u16_le().into()));
        // With a recorded sequence the shard would only repeat its stored result.
        let message = match decode::<Mutate>(message) {
            Ok(mutation) if method == Mutate::METHOD && !is_variant => {
                encode(&Mutate { sequence, completed_below: sequence, ..mutation })
            }
            _ => message.to_vec(),
        };
        let mut frame = vec![1];
        frame.put_u16_le(method);
        frame.put_u64_le(sequence);
        frame.put_u32_le(message.len() as u32);
        frame.put_u32_le(payload.len() as u32);
        let (frame, network) =
            ([&frame, &message, payload].concat(), networks[is_variant as usize]);
        success_count += usize::from(send_bytes(fixture, network, selector, &frame, true).await);
    }
    success_count
}
