//! Measures the memory, round trips and throughput of TLS connections on loopback:
//! `cargo run --release -p stripefold-rpc --example loopback`.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use stripefold_platform::{Network, Runtime};
use stripefold_protocol::{Address, ClusterId, Role, define_request};
use stripefold_rpc::pki::CertificateAuthority;
use stripefold_rpc::{Router, RpcClient, Server, TlsNetwork};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CLUSTER_ID: ClusterId = ClusterId(1);
/// Needs twice as many file descriptors.
const CONNECTION_COUNT: usize = 2000;
const TIMEOUT: Duration = Duration::from_secs(10);
const DURATION: Duration = Duration::from_secs(1);

/// Returns the length of its payload.
#[derive(Serialize, Deserialize)]
struct Measure;
define_request!(900, Measure => usize, Role::ANY);

fn create_tokio_runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is positive")
}

/// In KiB.
fn read_resident_length() -> Result<usize, Box<dyn Error>> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let mut fields = status.split_whitespace().skip_while(|field| *field != "VmRSS:");
    Ok(fields.nth(1).ok_or("no VmRSS")?.parse()?)
}

async fn run_caller(client: RpcClient, address: Address, payload: Bytes) -> Vec<Duration> {
    let (start, mut latencies) = (Instant::now(), Vec::new());
    while start.elapsed() < DURATION {
        let call_start = Instant::now();
        let call = client.call_with_payload(&address, &Measure, vec![payload.clone()], TIMEOUT);
        assert_eq!(call.await.expect("the call succeeds").0, payload.len());
        latencies.push(call_start.elapsed());
    }
    latencies
}

fn main() -> Result<(), Box<dyn Error>> {
    let credentials = CertificateAuthority::generate(CLUSTER_ID)?.issue(Role::Node, "example")?;
    let network: Arc<dyn Network> = TlsNetwork::create(&credentials)?;
    let address: Address =
        std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string().into();
    let (server_tokio, client_tokio) = (create_tokio_runtime()?, create_tokio_runtime()?);
    let mut router = Router::new();
    router.route_with_payload(|_, Measure, payload| async move { Ok((payload.len(), Vec::new())) });
    let runtime = Runtime::from_tokio(server_tokio.handle().clone());
    let _server = server_tokio.block_on(Server::start(
        runtime,
        network.clone(),
        CLUSTER_ID,
        &address,
        router,
    ))?;
    let runtime = Runtime::from_tokio(client_tokio.handle().clone());
    let create_client = || RpcClient::new(runtime.clone(), network.clone(), CLUSTER_ID);

    let (initial_length, clients) =
        (read_resident_length()?, [(); CONNECTION_COUNT].map(|()| create_client()));
    for client in &clients {
        let payload = vec![vec![7; 1 << 20].into()];
        client_tokio.block_on(client.call_with_payload(&address, &Measure, payload, TIMEOUT))?;
    }
    let length = (read_resident_length()? - initial_length) / CONNECTION_COUNT;
    println!("idle after a call of 1 MiB: {length} KiB per connection, for both ends");

    let client = &clients[0];

    for (caller_count, length, is_external) in
        [(1, 0, true), (1, 0, false), (64, 0, false), (64, 16 << 10, false), (8, 1 << 20, false)]
    {
        let run = || run_caller(client.clone(), address.clone(), vec![7; length].into());
        let cpu_start = read_cpu_time();
        // A FUSE thread is outside the runtime, like this one.
        let mut latencies = if is_external {
            client_tokio.block_on(run())
        } else {
            let tasks = (0..caller_count).map(|_| client_tokio.spawn(run()));
            client_tokio.block_on(futures::future::try_join_all(tasks))?.concat()
        };
        let (cpu_time, count) = (read_cpu_time() - cpu_start, latencies.len());
        latencies.sort();
        println!(
            "{caller_count} callers, external {is_external}, {length} bytes: {count} calls/s, \
             median {:.0?}, CPU of both ends {:.1?} per call",
            latencies[count / 2],
            cpu_time / count as u32
        );
    }
    Ok(())
}
