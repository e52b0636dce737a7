//! What a run costs: requests, log entries and CPU time, from the nodes' metrics.

use std::collections::BTreeMap;
use std::io::Write;
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::map_in_threads;

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(5);
/// `USER_HZ`, the unit of /proc/stat.
const CLOCK_TICKS_PER_SECOND: f64 = 100.0;
/// Raft's messages and the nodes' own periodic requests, which no client causes directly.
const INTERNAL_METHODS: [&str; 5] =
    ["Deliver", "Heartbeat", "ExchangeProgress", "FollowClusterMap", "ConfirmQuorum"];

pub type Counts = BTreeMap<String, f64>;

#[derive(Default, Serialize, Deserialize)]
pub struct Counters {
    /// By method.
    pub metadata_requests: Counts,
    pub storage_requests: Counts,
    /// Log entries, elections and started rebuilds of slots.
    pub events: Counts,
    /// By role.
    pub cpu_seconds: Counts,
}

impl Counters {
    pub fn scrape_nodes(addresses: &[String]) -> Result<Vec<Self>> {
        map_in_threads(addresses, |address| Self::scrape_node(address)).into_iter().collect()
    }

    /// Omits nodes that no longer answer, as after a run with faults.
    pub fn scrape_increase(addresses: &[String], initial_counters: Vec<Self>) -> Self {
        let mut increase = Self::default();
        let results = map_in_threads(addresses, |address| Self::scrape_node(address));
        for (result, initial) in results.into_iter().zip(initial_counters) {
            match result {
                Ok(counters) => {
                    increase.add_counters(counters, 1.0);
                    increase.add_counters(initial, -1.0);
                }
                Err(error) => eprintln!("the counts omit a node: {error:#}"),
            }
        }
        increase
    }

    fn scrape_node(address: &str) -> Result<Self> {
        let fetch_text = || {
            let socket_address = address.to_socket_addrs()?.next().context("no address")?;
            let mut stream = TcpStream::connect_timeout(&socket_address, SCRAPE_TIMEOUT)?;
            stream.set_read_timeout(Some(SCRAPE_TIMEOUT))?;
            stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
            anyhow::Ok(std::io::read_to_string(stream)?)
        };
        let text = fetch_text().with_context(|| format!("cannot read the metrics of {address}"))?;
        Ok(Self::parse_metrics(&text))
    }

    fn parse_metrics(text: &str) -> Self {
        let has_role =
            |role: &&str| text.contains(&format!("stripefold_build_info{{role=\"{role}\""));
        let role = ["metadata", "storage"].into_iter().find(has_role).unwrap_or("mount");
        let mut counters = Self::default();
        for (series, value) in text.lines().filter_map(|line| line.rsplit_once(' ')) {
            let (name, labels) = series.split_once('{').unwrap_or((series, ""));
            let method = labels.split('"').nth(1).unwrap_or_default();
            let (counts, key) = match name {
                _ if INTERNAL_METHODS.iter().any(|internal| method.contains(internal)) => continue,
                "stripefold_rpc_server_requests_total" if role == "metadata" => {
                    (&mut counters.metadata_requests, method)
                }
                "stripefold_rpc_server_requests_total" => (&mut counters.storage_requests, method),
                "stripefold_raft_proposals_total" => (&mut counters.events, "log entries"),
                "stripefold_raft_elections_won_total" => (&mut counters.events, "elections"),
                "stripefold_controller_slot_assignments_total" => {
                    (&mut counters.events, "slot assignments")
                }
                "process_cpu_seconds_total" => (&mut counters.cpu_seconds, role),
                _ => continue,
            };
            *counts.entry(key.to_owned()).or_default() += value.parse().unwrap_or(0.0);
        }
        counters
    }

    pub fn add_counters(&mut self, other: Self, factor: f64) {
        for (sums, counts) in [
            (&mut self.metadata_requests, other.metadata_requests),
            (&mut self.storage_requests, other.storage_requests),
            (&mut self.events, other.events),
            (&mut self.cpu_seconds, other.cpu_seconds),
        ] {
            for (key, count) in counts {
                *sums.entry(key).or_default() += factor * count;
            }
        }
    }
}

/// The time for which the cores of this machine have been busy, in any process.
pub fn read_machine_cpu_seconds() -> Result<f64> {
    let text = std::fs::read_to_string("/proc/stat").context("cannot read /proc/stat")?;
    let ticks = text.split_whitespace().skip(1).map_while(|field| field.parse::<f64>().ok());
    let [user, nice, system, _idle, _iowait, irq, softirq, ..] = ticks.collect::<Vec<_>>()[..]
    else {
        anyhow::bail!("/proc/stat has too few fields")
    };
    Ok((user + nice + system + irq + softirq) / CLOCK_TICKS_PER_SECOND)
}
