//! Authentication and invalid input, on loopback sockets.

use std::net::TcpListener;

use bytes::{BufMut, Bytes};
use futures::future::join_all;
use stripefold_protocol::{Address, ClusterConfig, ClusterMap, Error, Request};
use stripefold_rpc::pki::{CertificateAuthority, Credentials};
use stripefold_rpc::{ClusterClient, MAX_FRAME_LENGTH, RpcClient, Server, TlsNetwork};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};

use super::*;

struct Fixture {
    runtime: Runtime,
    authority: CertificateAuthority,
    address: Address,
    server: Server,
    server_certificate_id: u64,
}

/// No other socket takes the port of a loopback address that only this test uses.
fn choose_address() -> String {
    let host = format!("127.1.{}.{}", rand::random::<u8>(), rand::random_range(1..255));
    TcpListener::bind((host, 0)).unwrap().local_addr().unwrap().to_string()
}

impl Fixture {
    async fn start(server_role: Role) -> Self {
        let runtime = Runtime::from_tokio(tokio::runtime::Handle::current());
        let authority = CertificateAuthority::generate(CLUSTER_ID).unwrap();
        let credentials = authority.issue(server_role, "server").unwrap();
        let server_certificate_id = credentials.get_identity().certificate_id;
        let network = TlsNetwork::create(&credentials).unwrap();
        let authority = CertificateAuthority::from_pem(&authority.to_pem()).unwrap();
        let address = choose_address();
        let router = create_router(&runtime);
        let server = Server::start(runtime.clone(), network, CLUSTER_ID, &address, router);
        let server = server.await.unwrap();
        Self { server, server_certificate_id, runtime, authority, address: address.into() }
    }

    fn issue_credentials(&self, role: Role) -> Credentials {
        self.authority.issue(role, "test").unwrap()
    }

    fn create_client(&self, credentials: &Credentials, cluster_id: ClusterId) -> RpcClient {
        RpcClient::new(self.runtime.clone(), TlsNetwork::create(credentials).unwrap(), cluster_id)
    }

    async fn call_echo(&self, client: &RpcClient) -> Result<u64, Error> {
        client.call(&self.address, &Echo(5), TIMEOUT).await
    }

    async fn assert_refused(&self, client: &RpcClient, expected_reason: &str) {
        let result = self.call_echo(client).await;
        let is_expected =
            matches!(&result, Err(Error::Unreachable(reason)) if reason.contains(expected_reason));
        assert!(is_expected, "expected {expected_reason:?}, got {result:?}");
    }
}

async fn wait_until_closed(mut reader: impl AsyncRead + Unpin) {
    let mut received = Vec::new();
    let read = tokio::time::timeout(TIMEOUT, reader.read_to_end(&mut received));
    drop(read.await.expect("the server closes the connection"));
}

fn encode_header(kind: u8, method: u16, message_length: u32, payload_length: u32) -> Vec<u8> {
    let mut header = vec![kind];
    header.put_u16_le(method);
    header.put_u64_le(1);
    header.put_u32_le(message_length);
    header.put_u32_le(payload_length);
    header
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_calls_return_their_own_payloads() {
    let fixture = Fixture::start(Role::Node).await;
    let client = fixture.create_client(&fixture.issue_credentials(Role::Client), CLUSTER_ID);
    let tasks = (0..8).map(|task| {
        let (client, address) = (client.clone(), fixture.address.clone());
        tokio::spawn(async move {
            for length in (0..200).map(|_| rand::random_range(0..1 << rand::random_range(0..21))) {
                let payload = Bytes::from_iter((0..length).map(|index| (index / 7 + task) as u8));
                let parts = vec![payload.slice(..length / 2), payload.slice(length / 2..)];
                let request = Echo(length as u64);
                let response = client.call_with_payload(&address, &request, parts, TIMEOUT).await;
                assert!(response.unwrap() == (length as u64, payload));
            }
        })
    });
    join_all(tasks).await.into_iter().for_each(Result::unwrap);
}

#[tokio::test]
async fn oversized_request_is_refused_by_the_caller() {
    let fixture = Fixture::start(Role::Node).await;
    let client = fixture.create_client(&fixture.issue_credentials(Role::Client), CLUSTER_ID);
    for (length, is_accepted) in [(MAX_FRAME_LENGTH, false), (MAX_FRAME_LENGTH - 2, true)] {
        let payload = vec![Bytes::from(vec![0; length])];
        let result = client.call_with_payload(&fixture.address, &Echo(1), payload, TIMEOUT).await;
        assert_eq!(result.is_ok(), is_accepted);
    }
}

#[tokio::test]
async fn method_roles_are_enforced() {
    let fixture = Fixture::start(Role::Node).await;
    for role in [Role::Client, Role::Node, Role::Admin] {
        let credentials = fixture.issue_credentials(role);
        let client = fixture.create_client(&credentials, CLUSTER_ID);
        let result = client.call(&fixture.address, &IdentifyAdmin, TIMEOUT).await;
        match role {
            Role::Admin => assert_eq!(result, Ok(credentials.get_identity().certificate_id)),
            _ => assert!(matches!(result, Err(Error::Unauthorized(_))), "{result:?}"),
        }
    }
}

#[tokio::test]
async fn server_needs_the_node_role() {
    let fixture = Fixture::start(Role::Client).await;
    let client = fixture.create_client(&fixture.issue_credentials(Role::Client), CLUSTER_ID);
    fixture.assert_refused(&client, "invalid peer certificate").await;
}

#[tokio::test]
async fn other_cluster_and_other_authority_are_refused() {
    let fixture = Fixture::start(Role::Node).await;
    let credentials = fixture.issue_credentials(Role::Client);
    let client = fixture.create_client(&credentials, ClusterId(8));
    fixture.assert_refused(&client, "belongs to cluster 0000000000000007").await;

    // This client trusts the server, but its own certificate is from another authority.
    let foreign = CertificateAuthority::generate(CLUSTER_ID).unwrap().issue(Role::Admin, "test");
    let get_authority_block =
        |credentials: &Credentials| credentials.get_pem().split("-----").nth(6).unwrap().to_owned();
    let foreign = foreign.unwrap();
    let pem = foreign
        .get_pem()
        .replace(&get_authority_block(&foreign), &get_authority_block(&credentials));
    let client = fixture.create_client(&Credentials::from_pem(&pem).unwrap(), CLUSTER_ID);
    assert!(matches!(fixture.call_echo(&client).await, Err(Error::Unreachable(_))));
}

#[tokio::test]
async fn revocation_closes_open_connections_and_refuses_new_ones() {
    let fixture = Fixture::start(Role::Node).await;
    let credentials = fixture.issue_credentials(Role::Client);
    let client = fixture.create_client(&credentials, CLUSTER_ID);
    assert_eq!(fixture.call_echo(&client).await, Ok(5));
    fixture.server.set_revoked_certificates(&[credentials.get_identity().certificate_id]);
    fixture.assert_refused(&client, "").await;
    fixture.assert_refused(&client, "certificate of this process is revoked").await;
    let other = fixture.create_client(&fixture.issue_credentials(Role::Client), CLUSTER_ID);
    assert_eq!(fixture.call_echo(&other).await, Ok(5));
}

#[tokio::test]
async fn invalid_input_closes_only_its_own_connection() {
    let fixture = Fixture::start(Role::Node).await;
    let credentials = fixture.issue_credentials(Role::Client);
    let client = fixture.create_client(&credentials, CLUSTER_ID);
    assert_eq!(fixture.call_echo(&client).await, Ok(5));

    let mut plaintext = tokio::net::TcpStream::connect(&*fixture.address).await.unwrap();
    plaintext.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    wait_until_closed(plaintext).await;

    let after_greeting = |frame: Vec<u8>| {
        [&b"SFRP\x02\0\0\0"[..], &CLUSTER_ID.0.to_le_bytes(), &[0], &frame].concat()
    };
    let inputs = [
        vec![0xff; 64],
        [&b"SFRP\x01\0\0\0"[..], &CLUSTER_ID.0.to_le_bytes(), &[0]].concat(),
        [&b"SFRP\x63\0\0\0"[..], &CLUSTER_ID.0.to_le_bytes(), &[0]].concat(),
        after_greeting(encode_header(9, Echo::METHOD, 0, 0)),
        after_greeting(encode_header(2, Echo::METHOD, 0, 0)),
        after_greeting(encode_header(1, Echo::METHOD, u32::MAX, u32::MAX)),
        after_greeting(encode_header(1, Echo::METHOD, 1, MAX_FRAME_LENGTH as u32)),
        after_greeting([encode_header(1, Echo::METHOD, 2, 0), vec![0xff, 0xff]].concat()),
    ];
    for input in inputs {
        let network = TlsNetwork::create(&credentials).unwrap();
        let mut connection = network.connect(&fixture.address).await.unwrap();
        connection.writer.write_all(&input).await.unwrap();
        connection.writer.flush().await.unwrap();
        wait_until_closed(connection.reader).await;
        assert_eq!(fixture.call_echo(&client).await, Ok(5));
    }
}

#[tokio::test]
async fn revoking_a_server_closes_the_connections_of_sibling_clients() {
    let fixture = Fixture::start(Role::Node).await;
    let client = fixture.create_client(&fixture.issue_credentials(Role::Node), CLUSTER_ID);
    let sibling = client.create_sibling();
    assert_eq!(fixture.call_echo(&sibling).await, Ok(5));
    client.set_revoked_certificates(&[fixture.server_certificate_id]);
    let reason = format!("peer certificate {:016x} is revoked", fixture.server_certificate_id);
    fixture.assert_refused(&sibling, &reason).await;
}

#[tokio::test]
async fn peer_with_further_protocol_versions_is_served() {
    let fixture = Fixture::start(Role::Node).await;
    let network = TlsNetwork::create(&fixture.issue_credentials(Role::Client)).unwrap();
    let mut connection = network.connect(&fixture.address).await.unwrap();
    let (ping, pong_kind) = (encode_header(3, 0, 0, 0), vec![4]);
    let greeting =
        |versions: &[u8]| [b"SFRP", versions, &CLUSTER_ID.0.to_le_bytes(), &[0]].concat();
    connection.writer.write_all(&[greeting(&[1, 0, 6, 0]), ping].concat()).await.unwrap();
    connection.writer.flush().await.unwrap();
    let mut response = vec![0; 18];
    connection.reader.read_exact(&mut response).await.unwrap();
    assert_eq!(response, [greeting(&[5, 0, 1, 0]), pong_kind].concat());
}

fn create_cluster_client(
    fixture: &Fixture,
    network: Arc<dyn stripefold_platform::Network>,
    active_version: Option<u16>,
) -> ClusterClient {
    let config = ClusterConfig {
        cluster_id: CLUSTER_ID,
        metadata_addresses: Vec::new(),
        settings: Default::default(),
    };
    let cluster = ClusterClient::new(fixture.runtime.clone(), network, config);
    let mut map = ClusterMap { version: 2, ..ClusterMap::default() };
    map.policy.active_version = active_version;
    cluster.install_map(map);
    cluster
}

#[tokio::test]
async fn previous_release_is_refused_until_its_version_is_active() {
    let fixture = Fixture::start(Role::Node).await;
    let create_network = || TlsNetwork::create(&fixture.issue_credentials(Role::Node)).unwrap();
    for (active_version, is_served) in [(None, false), (Some(4), false), (Some(5), true)] {
        let (network, address) = (create_network(), choose_address());
        let cluster = create_cluster_client(&fixture, network.clone(), active_version);
        assert_eq!(fixture.call_echo(cluster.get_rpc()).await, Ok(5));

        let router = create_router(&fixture.runtime);
        let server = Server::start_in_cluster(&cluster, &*network, &address, router, 0);
        let _server = server.await.unwrap();
        let mut connection = create_network().connect(&address).await.unwrap();
        let greeting = [b"SFRP", &[4, 0, 1, 0][..], &CLUSTER_ID.0.to_le_bytes(), &[0]].concat();
        connection.writer.write_all(&[greeting, encode_header(3, 0, 0, 0)].concat()).await.unwrap();
        connection.writer.flush().await.unwrap();
        let result = connection.reader.read_exact(&mut [0; 18]).await;
        assert_eq!(result.is_ok(), is_served, "active version {active_version:?}");
    }
}

#[tokio::test]
async fn request_that_requires_the_active_version_is_refused_to_the_previous_release() {
    let fixture = Fixture::start(Role::Node).await;
    let create_network = || TlsNetwork::create(&fixture.issue_credentials(Role::Node)).unwrap();
    for (active_version, newest_version, value, is_refused) in
        [(5, 5, 1, false), (6, 5, 1, true), (6, 5, 0, false), (6, 6, 1, false)]
    {
        let (network, address) = (create_network(), choose_address());
        let cluster = create_cluster_client(&fixture, network.clone(), Some(active_version));
        let mut router = create_router(&fixture.runtime);
        router.require_active_version(&cluster, |Echo(value)| value == 1);
        let server = Server::start_in_cluster(&cluster, &*network, &address, router, 0);
        let _server = server.await.unwrap();
        let mut connection = create_network().connect(&address).await.unwrap();
        let versions = [5, 0, newest_version - 5, 0];
        let greeting = [b"SFRP", &versions[..], &CLUSTER_ID.0.to_le_bytes(), &[0]].concat();
        let request = [greeting, encode_header(1, Echo::METHOD, 1, 0), vec![value]].concat();
        connection.writer.write_all(&request).await.unwrap();
        connection.writer.flush().await.unwrap();
        let mut response = vec![0; request.len()];
        connection.reader.read_exact(&mut response).await.unwrap();
        // The first byte of the message tells `Ok` from `Err`.
        assert_eq!(
            response.last(),
            Some(&is_refused.into()),
            "{active_version} {newest_version} {value}"
        );
    }
}

#[tokio::test]
async fn kernel_discards_the_bytes_that_it_cannot_deliver() {
    let authority = CertificateAuthority::generate(CLUSTER_ID).unwrap();
    let network = TlsNetwork::create(&authority.issue(Role::Node, "node").unwrap()).unwrap();
    let address = choose_address();
    let mut listener = network.listen(&address).await.unwrap();
    let accept = async { listener.accept().await.unwrap().handshake.await };
    let (client, server) = futures::join!(network.connect(&address), accept);
    let (mut client, _server) = (client.unwrap(), server.unwrap());
    // The server's full receive buffer stands for a partition.
    let write = async { while client.writer.write_all(&[0; 4096]).await.is_ok() {} };
    let result = tokio::time::timeout(Duration::from_secs(60), write).await;
    assert!(result.is_ok(), "the kernel still tries to deliver the bytes");
}
