//! Tests on real TLS sockets and in the simulator.

mod flow_control;
mod leader;
mod tls;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use stripefold_platform::Runtime;
use stripefold_protocol::{ClusterId, Role, define_request};
use stripefold_rpc::Router;

const CLUSTER_ID: ClusterId = ClusterId(7);
const TIMEOUT: Duration = Duration::from_secs(60);

/// Returns its value and its payload.
#[derive(Serialize, Deserialize)]
struct Echo(u64);
define_request!(900, Echo => u64, Role::ANY);

/// Sleeps, then increments a counter. Returns the counter's previous value.
#[derive(Serialize, Deserialize)]
struct Increment(Duration);
define_request!(901, Increment => u64, Role::ANY);

/// Returns the caller's certificate id.
#[derive(Serialize, Deserialize)]
struct IdentifyAdmin;
define_request!(902, IdentifyAdmin => u64, Role::ADMIN);

/// Returns a payload of 1 MiB after a second.
#[derive(Serialize, Deserialize)]
struct ReadBlock;
define_request!(903, ReadBlock => (), Role::ANY);

fn create_router(runtime: &Runtime) -> Router {
    let mut router = Router::new();
    router.route_with_payload(|_, Echo(value), payload| async move { Ok((value, vec![payload])) });
    router.route(|peer, _: IdentifyAdmin| async move { Ok(peer.certificate_id) });
    let (read_runtime, block) = (runtime.clone(), bytes::Bytes::from(vec![0; 1 << 20]));
    router.route_with_payload(move |_, _: ReadBlock, _| {
        let block = block.clone();
        read_runtime.sleep(Duration::from_secs(1)).map(|()| Ok(((), vec![block])))
    });
    let (runtime, counter) = (runtime.clone(), Arc::new(AtomicU64::new(0)));
    router.route(move |_, Increment(delay)| {
        let (runtime, counter) = (runtime.clone(), counter.clone());
        async move {
            if !delay.is_zero() {
                runtime.sleep(delay).await;
            }
            Ok(counter.fetch_add(1, Ordering::Relaxed))
        }
    });
    router
}
