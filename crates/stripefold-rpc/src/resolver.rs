//! Host name lookups, cached so that a slow or failing resolver delays only a host's first connection.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

/// The time after a lookup in which no other starts for its host.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// The age of a running lookup at which callers use the previous result instead.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_RUNNING_LOOKUP_COUNT: usize = 256;

/// Blocks. The ports of the result are ignored.
type Lookup = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

#[derive(Default)]
struct Host {
    /// The result of the last successful lookup.
    addresses: Vec<SocketAddr>,
    last_error: String,
    /// Set while a lookup runs.
    start_time: Option<Instant>,
    end_time: Option<Instant>,
}

pub(crate) struct Resolver {
    lookup: Lookup,
    /// Has at most one entry per node and configured address.
    hosts: Mutex<FxHashMap<String, watch::Sender<Host>>>,
    permits: Arc<Semaphore>,
}

impl Default for Resolver {
    fn default() -> Self {
        Self::new(Arc::new(|name| Ok((name, 0).to_socket_addrs()?.collect())))
    }
}

impl Resolver {
    fn new(lookup: Lookup) -> Self {
        let permits = Arc::new(Semaphore::new(MAX_RUNNING_LOOKUP_COUNT));
        Self { lookup, hosts: Mutex::default(), permits }
    }

    /// Resolves `host:port`. A lookup outlasts a cancelled call, so the next call gets its result.
    pub async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = address.parse() {
            return Ok(vec![address]);
        }
        let (name, port) = (address.rsplit_once(':'))
            .and_then(|(name, port)| Some((name, port.parse().ok()?)))
            .ok_or_else(|| io::Error::other(format!("address {address:?} is not HOST:PORT")))?;
        let sender = self.hosts.lock().entry(name.to_owned()).or_default().clone();
        self.refresh_host(name, &sender);

        let mut receiver = sender.subscribe();
        let (start_time, is_known) = {
            let host = receiver.borrow();
            (host.start_time, !host.addresses.is_empty())
        };
        let lookup = async { drop(receiver.wait_for(|host| host.start_time.is_none()).await) };
        match start_time.filter(|_| is_known) {
            Some(time) => drop(tokio::time::timeout_at(time + REFRESH_TIMEOUT, lookup).await),
            None => lookup.await,
        }
        let host = sender.borrow();
        if host.addresses.is_empty() {
            return Err(io::Error::other(format!("cannot resolve {name}: {}", host.last_error)));
        }
        let mut addresses = host.addresses.clone();
        addresses.iter_mut().for_each(|address| address.set_port(port));
        Ok(addresses)
    }

    /// Starts a lookup, unless one is running or has just ended.
    fn refresh_host(&self, name: &str, sender: &watch::Sender<Host>) {
        let is_started = sender.send_if_modified(|host| {
            let is_due = host.start_time.is_none()
                && host.end_time.is_none_or(|time| time.elapsed() >= REFRESH_INTERVAL);
            if is_due {
                host.start_time = Some(Instant::now());
            }
            is_due
        });
        if !is_started {
            return;
        }
        let (name, sender) = (name.to_owned(), sender.clone());
        let (lookup, permits) = (self.lookup.clone(), self.permits.clone());
        tokio::spawn(async move {
            let _permit = permits.acquire().await;
            let result = run_lookup(lookup, name).await;
            sender.send_modify(|host| {
                match result {
                    Ok(addresses) => host.addresses = addresses,
                    Err(error) => host.last_error = error.to_string(),
                }
                (host.start_time, host.end_time) = (None, Some(Instant::now()));
            });
        });
    }
}

/// Uses a thread of its own, because slow lookups would occupy the pool that reads from disks.
async fn run_lookup(lookup: Lookup, name: String) -> io::Result<Vec<SocketAddr>> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let thread = std::thread::Builder::new().name("resolver".into());
    thread.spawn(move || drop(sender.send(lookup(&name))))?;
    receiver.await.map_err(io::Error::other)?
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn only_the_first_lookup_of_a_host_is_awaited() {
        // Each lookup blocks until the test sends its result.
        let (results, receiver) = channel::<io::Result<Vec<SocketAddr>>>();
        let receiver = Mutex::new(receiver);
        let resolver =
            Resolver::new(Arc::new(move |_| receiver.lock().recv().map_err(io::Error::other)?));
        let parse = |text: &str| vec![text.parse::<SocketAddr>().unwrap()];
        let resolve = async |address| resolver.resolve_address(address).await.unwrap();
        let get_host = || resolver.hosts.lock()["node"].clone();
        let expire_result = || get_host().send_modify(|host| host.end_time = None);
        let finish_lookup = async |result| {
            results.send(result).unwrap();
            get_host().subscribe().wait_for(|host| host.start_time.is_none()).await.unwrap();
        };

        assert!(resolver.resolve_address("node:1").now_or_never().is_none());
        finish_lookup(Ok(parse("127.0.0.2:0"))).await;
        assert_eq!(resolve("node:2").await, parse("127.0.0.2:2"));

        for (result, expected) in [
            (Err(io::Error::other("no answer")), "127.0.0.2:1"),
            (Ok(parse("127.0.0.3:0")), "127.0.0.3:1"),
        ] {
            expire_result();
            assert_eq!(resolve("node:1").await, parse("127.0.0.2:1"));
            finish_lookup(result).await;
            assert_eq!(resolve("node:1").await, parse(expected));
        }
    }

    #[tokio::test]
    async fn a_failed_first_lookup_names_the_host() {
        let resolver = Resolver::new(Arc::new(|_| Err(io::Error::other("no answer"))));
        let error = resolver.resolve_address("node:1").await.unwrap_err();
        assert_eq!(error.to_string(), "cannot resolve node: no answer");
    }
}
