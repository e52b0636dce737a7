//! Ordering, limits and silent peers, in simulated time.

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{FuturesOrdered, FuturesUnordered};
use stripefold_platform::NodePlatform;
use stripefold_protocol::{Address, Error};
use stripefold_rpc::{RpcClient, Server};
use stripefold_sim_platform::{Machine, Simulation, World};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;

const NO_DELAY: Increment = Increment(Duration::ZERO);

struct Fixture {
    world: World,
    machine: Machine,
    address: Address,
    client: RpcClient,
}

fn simulate<F: Future<Output = ()>>(test: impl Fn(Fixture) -> F) {
    Simulation::new(1).run(|world| async move {
        let machine = world.add_machine("server");
        let NodePlatform { runtime, network, .. } = machine.start(Role::Node);
        let router = create_router(&runtime);
        let _server =
            Server::start(runtime, network, CLUSTER_ID, "server:1", router).await.unwrap();
        let NodePlatform { runtime, network, .. } = world.add_machine("client").start(Role::Client);
        let client = RpcClient::new(runtime, network, CLUSTER_ID);
        test(Fixture { world, machine, address: "server:1".into(), client }).await;
    });
}

#[test]
fn requests_start_in_call_order() {
    simulate(|Fixture { client, address, .. }| async move {
        let calls = (0..1000).map(|_| client.call(&address, &NO_DELAY, TIMEOUT));
        let counts: Vec<_> = FuturesOrdered::from_iter(calls).map(Result::unwrap).collect().await;
        assert_eq!(counts, Vec::from_iter(0..1000));
    });
}

#[test]
fn handler_completes_after_its_caller_has_left() {
    simulate(|Fixture { world, machine, client, address }| async move {
        let request = Increment(Duration::from_secs(1));
        let result = client.call(&address, &request, Duration::from_millis(100)).await;
        assert_eq!(result, Err(Error::Timeout));
        world.get_network().reset_connections(&machine);
        world.sleep(Duration::from_secs(2)).await;
        assert_eq!(client.call(&address, &NO_DELAY, TIMEOUT).await, Ok(1));
    });
}

#[test]
fn excess_long_polls_are_refused_without_blocking_the_connection() {
    simulate(|Fixture { world, client, address, .. }| async move {
        let long_poll = Increment(Duration::from_secs(10));
        let mut calls = FuturesUnordered::from_iter(
            (0..20_000).map(|_| client.call(&address, &long_poll, TIMEOUT)),
        );
        assert_eq!(calls.next().await, Some(Err(Error::Busy)));
        let payload = vec![Bytes::from_static(b"bulk")];
        client.call_with_payload(&address, &Echo(1), payload, TIMEOUT).await.unwrap();
        assert!(world.now() < Duration::from_secs(1));
        let success_count = calls.filter(|result| std::future::ready(result.is_ok())).count().await;
        assert!((10_000..20_000).contains(&success_count), "{success_count}");
    });
}

#[test]
fn bulk_requests_over_the_budget_wait() {
    simulate(|Fixture { world, client, address, .. }| async move {
        let (request, payload) = (Increment(Duration::from_secs(1)), Bytes::from(vec![0; 1 << 20]));
        let calls = (0..100)
            .map(|_| client.call_with_payload(&address, &request, vec![payload.clone()], TIMEOUT));
        assert_eq!(FuturesUnordered::from_iter(calls).map(Result::unwrap).count().await, 100);
        assert!(world.now() >= Duration::from_secs(2), "100 MiB were admitted at once");
    });
}

#[test]
fn server_is_not_silent_while_a_bulk_request_waits_for_the_budget() {
    simulate(|Fixture { client, address, .. }| async move {
        let (request, payload) =
            (Increment(Duration::from_secs(15)), Bytes::from(vec![0; 1 << 20]));
        let calls = (0..70)
            .map(|_| client.call_with_payload(&address, &request, vec![payload.clone()], TIMEOUT));
        assert_eq!(FuturesUnordered::from_iter(calls).map(Result::unwrap).count().await, 70);
    });
}

#[test]
fn responses_to_admitted_requests_are_limited() {
    simulate(|Fixture { client, address, .. }| async move {
        let calls = (0..300).map(|_| client.call(&address, &ReadBlock, TIMEOUT));
        let results: Vec<_> = FuturesUnordered::from_iter(calls).collect().await;
        assert!(results.iter().all(|result| matches!(result, Ok(()) | Err(Error::Busy))));
        let success_count = results.iter().flatten().count();
        assert!((64..128).contains(&success_count), "{success_count} MiB were queued");
        assert_eq!(client.call(&address, &ReadBlock, TIMEOUT).await, Ok(()));
    });
}

#[test]
fn clients_that_stop_within_a_frame_release_the_budget() {
    simulate(|Fixture { world, client, address, .. }| async move {
        let network = world.add_machine("stopped").start(Role::Client).network;
        // A request header that announces a payload of 8 MiB less the budget's overhead.
        let payload_length: u32 = (8 << 20) - 2048;
        let header = [&[1][..], &[0; 14], &payload_length.to_le_bytes()].concat();
        let mut connections = Vec::new();
        for _ in 0..64 {
            let mut connection = network.connect(&address).await.unwrap();
            let mut greeting = [0; 17];
            connection.reader.read_exact(&mut greeting).await.unwrap();
            connection.writer.write_all(&[&greeting[..], &header].concat()).await.unwrap();
            connections.push(connection);
        }
        world.sleep(Duration::from_secs(1)).await;
        client.call_with_payload(&address, &Echo(1), vec!["bulk".into()], TIMEOUT).await.unwrap();
        assert_eq!(world.now().as_secs(), 15, "the call must wait for the end of those frames");
    });
}

#[test]
fn slow_call_succeeds_and_silent_peer_is_suspected() {
    simulate(|Fixture { world, machine, client, address }| async move {
        let slow_request = Increment(Duration::from_secs(30));
        let is_suspected = || client.is_suspected(&address);
        let (result, was_suspected) = futures::join!(
            client.call(&address, &slow_request, TIMEOUT),
            world.wait_until(Duration::from_secs(10), is_suspected)
        );
        assert_eq!((result, was_suspected), (Ok(0), false));

        machine.pause();
        let start = world.now();
        let (result, was_suspected) = futures::join!(
            client.call(&address, &NO_DELAY, TIMEOUT),
            world.wait_until(Duration::from_millis(300), is_suspected)
        );
        assert!(was_suspected && matches!(result, Err(Error::Unreachable(_))), "{result:?}");
        assert!(world.now() - start < Duration::from_secs(15));

        machine.resume();
        assert_eq!(client.call(&address, &Echo(3), TIMEOUT).await, Ok(3));
        assert!(!is_suspected());
    });
}

#[test]
fn idle_connection_is_silent_and_reopens() {
    simulate(|Fixture { world, machine, client, address }| async move {
        client.call(&address, &Echo(1), TIMEOUT).await.unwrap();
        let sent_bytes = world.get_network().get_sent_bytes(&machine);
        world.sleep(Duration::from_secs(300)).await;
        assert_eq!(world.get_network().get_sent_bytes(&machine), sent_bytes);
        assert_eq!(client.call(&address, &Echo(2), TIMEOUT).await, Ok(2));
        assert_eq!(world.get_network().get_sent_bytes(&machine), 2 * sent_bytes);
    });
}

#[test]
fn connection_without_a_greeting_is_closed() {
    simulate(|Fixture { world, address, .. }| async move {
        let network = world.add_machine("silent").start(Role::Client).network;
        let mut connection = network.connect(&address).await.unwrap();
        drop(connection.reader.read_to_end(&mut Vec::new()).await);
        assert_eq!(world.now().as_secs(), 5);
    });
}

#[test]
fn request_that_waits_through_a_long_pause_of_the_server_is_discarded() {
    for (pause_seconds, expected_count) in [(3, 2), (12, 1), (31, 1)] {
        simulate(move |Fixture { world, machine, client, address }| async move {
            assert_eq!(client.call(&address, &NO_DELAY, TIMEOUT).await, Ok(0));
            machine.pause();
            let pause = Duration::from_secs(pause_seconds);
            let (result, ()) =
                futures::join!(client.call(&address, &NO_DELAY, pause), world.sleep(pause));
            assert!(result.is_err());
            machine.resume();
            world.sleep(Duration::from_secs(2)).await;
            let count = client.call(&address, &NO_DELAY, TIMEOUT).await;
            assert_eq!(count, Ok(expected_count), "after a pause of {pause:?}");
        });
    }
}
