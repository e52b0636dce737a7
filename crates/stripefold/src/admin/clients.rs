//! `stripefold admin list-clients`, `list-blockers`, `evict-client` and `top`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::io::IsTerminal;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use futures::{StreamExt, stream};
use serde::Serialize;
use stripefold_client::{Inspector, describe_blocker};
use stripefold_protocol::clients::*;
use stripefold_protocol::{ClientId, Error, FileKind, InodeId, Name, ShardId};
use stripefold_rpc::ClusterClient;

use super::certificate_index::read_index;
use crate::config::ClusterOptions;
use crate::status::{format_lowercase, write_table};

/// After this time a listing continues without the shards that have not answered.
const LISTING_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(100);
const CONCURRENT_PATH_COUNT: usize = 8;
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Subcommand)]
pub enum ClientCommand {
    /// Show each client that has a session, with its host, certificate, load, locks and leases
    ListClients {
        /// Print a JSON array
        #[arg(long)]
        json: bool,
    },
    /// Show the clients whose locks or leases can delay operations on a path
    ListBlockers {
        /// A path from the root of the file system, not from a mountpoint
        path: PathBuf,
    },
    /// Release a client's locks and refuse its writes at once; its unsaved data is lost
    EvictClient {
        /// An id from `list-clients`, or a host that has one client
        client: String,
        /// Evict an id that has no session, such as that of a disconnected client
        #[arg(long)]
        unlisted: bool,
    },
    /// Show the busiest clients and directories, repeatedly
    Top(TopArguments),
}

#[derive(clap::Args)]
pub struct TopArguments {
    /// The duration of each sample, from 100ms to 10s
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// Exit after this many samples
    #[arg(long = "count", value_name = "COUNT")]
    sample_count: Option<u64>,
    /// The most rows of each table
    #[arg(long = "rows", value_name = "COUNT", default_value_t = 10)]
    row_count: usize,
    /// The order of the clients
    #[arg(long = "sort", value_name = "KEY", default_value = "requests")]
    sort_key: SortKey,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SortKey {
    Requests,
    Bytes,
}

/// The sum of a client's sessions.
#[derive(Serialize)]
struct ClientRow {
    id: String,
    host: String,
    process_id: u32,
    mountpoint: String,
    certificate_id: String,
    certificate_name: Option<String>,
    state: String,
    session_count: usize,
    requests_per_second: u64,
    received_bytes_per_second: u64,
    sent_bytes_per_second: u64,
    locked_file_count: u64,
    read_lease_count: u64,
    write_lease_count: u64,
}

type CertificateNames = HashMap<u64, String>;

impl ClientCommand {
    pub async fn run(self, cluster: &ClusterClient, options: &ClusterOptions) -> Result<()> {
        let read_names = || -> Result<CertificateNames> {
            let entries = read_index(&options.config_directory)?;
            Ok(entries.into_iter().map(|entry| (entry.id, entry.name)).collect())
        };
        match self {
            Self::ListClients { json } => {
                let rows = fetch_client_rows(cluster, &read_names()?).await;
                match json {
                    true => print_line!("{}", serde_json::to_string_pretty(&rows)?),
                    false => print_line!("{}", format_clients(&rows, rows.len())?),
                }
                Ok(())
            }
            Self::ListBlockers { path } => print_blockers(cluster, &path).await,
            Self::EvictClient { client, unlisted } => {
                evict_client(cluster, &client, unlisted).await
            }
            Self::Top(arguments) => arguments.print_samples(cluster, &read_names()?).await,
        }
    }
}

fn print_shard_errors(errors: &[(ShardId, Error)]) {
    for (shard, error) in errors {
        eprintln!("warning: shard {shard} did not answer: {error}");
    }
}

fn compute_rate(count: u64, duration: Duration) -> u64 {
    if duration.is_zero() { 0 } else { (count as f64 / duration.as_secs_f64()).round() as u64 }
}

async fn fetch_clients(cluster: &ClusterClient) -> BTreeMap<ClientId, Vec<SessionReport>> {
    let (clients, errors) = Inspector::new(cluster, LISTING_TIMEOUT).list_clients().await;
    print_shard_errors(&errors);
    clients
}

/// Sorted by host and mountpoint.
async fn fetch_client_rows(cluster: &ClusterClient, names: &CertificateNames) -> Vec<ClientRow> {
    let clients = fetch_clients(cluster).await;
    let mut rows =
        Vec::from_iter(clients.values().filter_map(|reports| sum_sessions(reports, names)));
    rows.sort_by_cached_key(|row| (row.host.clone(), row.mountpoint.clone()));
    rows
}

fn sum_sessions(reports: &[SessionReport], names: &CertificateNames) -> Option<ClientRow> {
    let statuses = || reports.iter().map(|report| &report.status);
    let latest = statuses().min_by_key(|status| (status.state, status.renewal_age))?;
    let traffic =
        if latest.state == SessionState::Active { latest.traffic } else { Traffic::default() };
    Some(ClientRow {
        id: latest.client.id.to_string(),
        host: latest.client.host.clone(),
        process_id: latest.client.process_id,
        mountpoint: latest.client.mountpoint.clone(),
        certificate_id: format!("{:016x}", latest.certificate_id),
        certificate_name: names.get(&latest.certificate_id).cloned(),
        state: format_lowercase(statuses().map(|status| status.state).max()?),
        session_count: reports.len(),
        requests_per_second: compute_rate(traffic.request_count, traffic.duration),
        received_bytes_per_second: compute_rate(traffic.received_bytes, traffic.duration),
        sent_bytes_per_second: compute_rate(traffic.sent_bytes, traffic.duration),
        locked_file_count: reports.iter().map(|report| report.locked_file_count).sum(),
        read_lease_count: reports.iter().map(|report| report.read_lease_count).sum(),
        write_lease_count: reports.iter().map(|report| report.write_lease_count).sum(),
    })
}

fn format_clients(rows: &[ClientRow], max_row_count: usize) -> Result<String> {
    let titles = [
        "CLIENT",
        "HOST",
        "PID",
        "CERTIFICATE",
        "STATE",
        "REQUESTS/S",
        "RECEIVED/S",
        "SENT/S",
        "LOCKS",
        "LEASES(R/W)",
        "MOUNTPOINT",
    ];
    let cells = rows.iter().take(max_row_count).map(|row| {
        [
            row.id.clone(),
            row.host.clone(),
            row.process_id.to_string(),
            row.certificate_name.as_ref().unwrap_or(&row.certificate_id).clone(),
            row.state.clone(),
            row.requests_per_second.to_string(),
            ByteSize(row.received_bytes_per_second).to_string(),
            ByteSize(row.sent_bytes_per_second).to_string(),
            row.locked_file_count.to_string(),
            format!("{}/{}", row.read_lease_count, row.write_lease_count),
            row.mountpoint.clone(),
        ]
    });
    let mut text = format!("{} clients", rows.len());
    write_table(&mut text, titles, cells)?;
    Ok(text)
}

/// Includes each directory on the path, since a lookup can wait in any of them.
async fn print_blockers(cluster: &ClusterClient, path: &Path) -> Result<()> {
    let inspector = Inspector::new(cluster, cluster.get_settings().request_timeout);
    ensure!(
        !path.components().any(|component| component == Component::ParentDir),
        "path {path:?} must not contain `..`"
    );
    let mut components = path.components().filter(|part| matches!(part, Component::Normal(_)));
    let (mut id, mut prefix, mut blocker_count) = (InodeId::ROOT, PathBuf::from("/"), 0);
    loop {
        let describe_failure = || format!("cannot read {prefix:?} in shard {}", id.get_shard());
        let inode = inspector.peek_inode(id).await.with_context(describe_failure)?;
        for blocker in inspector.list_blockers(&inode).await.with_context(describe_failure)? {
            print_line!("{prefix:?}: {}", describe_blocker(&blocker));
            blocker_count += 1;
        }
        let Some(component) = components.next() else { break };
        ensure!(inode.kind == FileKind::Directory, "{prefix:?} is not a directory");
        prefix.push(component);
        let name = Name::new(component.as_os_str().as_bytes())?;
        id = inspector.peek_entry(&inode, name).await?.with_context(|| {
            format!("{prefix:?} has no committed entry; give the path from the file system's root")
        })?;
    }
    if blocker_count == 0 {
        print_line!("No client blocks {prefix:?}");
    }
    Ok(())
}

async fn evict_client(cluster: &ClusterClient, id_or_host: &str, is_unlisted: bool) -> Result<()> {
    let mut clients = fetch_clients(cluster).await;
    let given_id = u64::from_str_radix(id_or_host, 16).ok().filter(|_| id_or_host.len() == 16);
    clients.retain(|id, reports| {
        given_id == Some(id.0) || reports[0].status.client.host.eq_ignore_ascii_case(id_or_host)
    });
    let id = match (Vec::from_iter(clients.keys()).as_slice(), given_id) {
        ([id], _) => **id,
        // A client that is disconnected has no session, but can return.
        ([], Some(id)) if is_unlisted => ClientId(id),
        ([], Some(_)) => bail!(
            "client {id_or_host} has no session; check the id with `admin list-clients`, or pass \
             --unlisted if the client is disconnected"
        ),
        ([], None) => {
            bail!("no client has the id or host {id_or_host:?}; see `admin list-clients`")
        }
        (ids, _) => {
            let ids = Vec::from_iter(ids.iter().map(ToString::to_string)).join(", ");
            bail!("host {id_or_host:?} has several clients; give one of the ids {ids}")
        }
    };
    ensure!(id != ClientId(0), "id {id} stands for sessions from before the upgrade, which expire");
    let errors =
        Inspector::new(cluster, cluster.get_settings().request_timeout).evict_client(id).await;
    print_shard_errors(&errors);
    ensure!(errors.is_empty(), "client {id} is not evicted in all shards; repeat the command");
    print_line!("Evicted client {id}");
    Ok(())
}

impl TopArguments {
    async fn print_samples(&self, cluster: &ClusterClient, names: &CertificateNames) -> Result<()> {
        ensure!(
            (MIN_SAMPLE_DURATION..=MAX_SAMPLE_DURATION).contains(&self.interval),
            "--interval is {:?}, but must be from {MIN_SAMPLE_DURATION:?} to {MAX_SAMPLE_DURATION:?}",
            self.interval
        );
        let should_clear = std::io::stdout().is_terminal() && self.sample_count.is_none();
        for _ in 0..self.sample_count.unwrap_or(u64::MAX) {
            let directories = self.sample_directories(cluster).await?;
            let mut rows = fetch_client_rows(cluster, names).await;
            rows.sort_by_key(|row| match self.sort_key {
                SortKey::Requests => Reverse(row.requests_per_second),
                SortKey::Bytes => {
                    Reverse(row.received_bytes_per_second.saturating_add(row.sent_bytes_per_second))
                }
            });
            let prefix = if should_clear { CLEAR_SCREEN } else { "" };
            print_line!("{prefix}{}\n{directories}\n", format_clients(&rows, self.row_count)?);
        }
        Ok(())
    }

    async fn sample_directories(&self, cluster: &ClusterClient) -> Result<String> {
        let inspector = Inspector::new(cluster, self.interval + LISTING_TIMEOUT);
        let (loads, errors) = inspector.sample_directory_load(self.interval).await;
        print_shard_errors(&errors);
        let inspector = Inspector::new(cluster, LISTING_TIMEOUT);
        let loads = stream::iter(select_busiest_directories(loads, self.row_count));
        let rows = loads.map(async |(directory, load)| {
            let format_rate = |count| compute_rate(count, self.interval).to_string();
            let path = inspector.describe_path(directory).await;
            [format_rate(load.read_count), format_rate(load.change_count), path]
        });
        let rows: Vec<_> = rows.buffered(CONCURRENT_PATH_COUNT).collect().await;
        let mut text = String::new();
        write_table(&mut text, ["READS/S", "CHANGES/S", "DIRECTORY"], rows.into_iter())?;
        Ok(text)
    }
}
