//! `stripefold status`.

use std::fmt;
use std::fs::File;
use std::io::IsTerminal;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use serde::Serialize;
use stripefold_controller::recovery::Survey;
use stripefold_metadata::recovery::{Manifest, advise_recovery};
use stripefold_protocol::controller::{ClusterStatus, GetClusterStatus, Health, NodeStatus};
use stripefold_protocol::usage::GetUsage;
use stripefold_protocol::{Error, InodeId, Membership, RaftGroupId, Role};
use stripefold_rpc::ClusterClient;

use crate::admin::certificate_index::find_expiry_warning;
use crate::config::ClusterOptions;

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const CONFIRMATION_DELAY: Duration = Duration::from_millis(500);
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";
pub(crate) const STATUS_ROLES: &[Role] = &[Role::Admin, Role::Client, Role::Node];

#[derive(clap::Args)]
pub struct StatusArguments {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// Print one JSON object per line
    #[arg(long)]
    json: bool,
    /// Update every second
    #[arg(long)]
    watch: bool,
    /// The newest backup, so that the next step of a recovery can take it into account
    #[arg(long, value_name = "FILE")]
    backup: Option<PathBuf>,
}

impl StatusArguments {
    pub fn run(self) -> Result<()> {
        self.cluster.run_with_client(STATUS_ROLES, async |cluster| {
            let should_clear = self.watch && std::io::stdout().is_terminal();
            let read_manifest = |path: &PathBuf| {
                let read =
                    || Manifest::read_from(File::open(path)?, cluster.get_config().cluster_id);
                read().with_context(|| format!("cannot read the backup {}", path.display()))
            };
            let backup = self.backup.as_ref().map(read_manifest).transpose()?;
            loop {
                let status = fetch_confirmed_status(&cluster).await;
                let (mut report, advice) = futures::join!(
                    build_report(&cluster, status.clone()),
                    advise_recovery(&cluster, status.as_ref().ok(), backup.as_ref())
                );
                report.next_steps = match advice {
                    Ok(steps) => steps.iter().map(ToString::to_string).collect(),
                    Err(_) => vec!["run `stripefold status` with the admin certificate".into()],
                };
                report.warnings.extend(crate::snapshot::list_schedule_warnings(&cluster).await);
                let revoked_ids = &cluster.get_map().revoked_certificates;
                report
                    .warnings
                    .extend(find_expiry_warning(&self.cluster.config_directory, revoked_ids));
                if report.health != Health::Unavailable {
                    report.file_bytes = fetch_file_bytes(&cluster).await;
                    report.warnings.extend(crate::policy::list_policy_warnings(&cluster).await);
                    // Fails for a restricted certificate, and before all nodes are upgraded.
                    let inspector = stripefold_client::Inspector::new(&cluster, WATCH_INTERVAL);
                    report
                        .warnings
                        .extend(inspector.describe_fenced_clients().await.unwrap_or_default());
                }
                match self.json {
                    true => print_line!("{}", serde_json::to_string(&report)?),
                    false => {
                        print_line!("{}{report}", if should_clear { CLEAR_SCREEN } else { "" })
                    }
                }
                if !self.watch {
                    ensure!(report.health != Health::Unavailable, "the cluster is unavailable");
                    return Ok(());
                }
                tokio::time::sleep(WATCH_INTERVAL).await;
            }
        })
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct StatusReport {
    pub health: Health,
    pub problems: Vec<String>,
    pub warnings: Vec<String>,
    /// Alternatives, of which the first possible one keeps the most data. Only `status` sets them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub next_steps: Vec<String>,
    /// Live fragments, parity included.
    pub stored_bytes: u64,
    /// The usage of the root directory. Only `status` sets it, and only with a certificate for that root.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub file_bytes: Option<u64>,
    pub available_bytes: u64,
    pub capacity_bytes: u64,
    pub fragment_count: u64,
    pub shard_count: u16,
    pub rebuild: RebuildReport,
    pub nodes: Vec<NodeReport>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct RebuildReport {
    pub incomplete_slot_count: u64,
    /// Since the storage processes started.
    pub rebuilt_bytes: u64,
    pub remaining_bytes: u64,
    pub bytes_per_second: u64,
    /// `None` without a rebuild, or while its rate is unknown.
    pub remaining_seconds: Option<u64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct NodeReport {
    pub name: String,
    pub id: String,
    pub role: String,
    pub address: String,
    pub failure_domain: String,
    /// `in`, `draining`, `out` or `removed`.
    pub membership: String,
    pub is_up: bool,
    pub stored_bytes: u64,
    /// Slots of a storage node, or Raft replicas of a metadata node.
    pub assignment_count: u32,
    pub leader_count: u32,
}

pub(crate) async fn fetch_status(cluster: &ClusterClient) -> Result<ClusterStatus, Error> {
    let deadline = cluster.get_runtime().now() + STATUS_TIMEOUT;
    cluster.call_leader(RaftGroupId::CONTROLLER, &GetClusterStatus, deadline).await
}

/// During a planned transfer of its leadership, a group has no leader for a moment.
async fn fetch_confirmed_status(cluster: &ClusterClient) -> Result<ClusterStatus, Error> {
    let status = fetch_status(cluster).await?;
    if status.health != Health::Unavailable {
        return Ok(status);
    }
    tokio::time::sleep(CONFIRMATION_DELAY).await;
    fetch_status(cluster).await
}

async fn fetch_file_bytes(cluster: &ClusterClient) -> Option<u64> {
    let request = GetUsage { shard: InodeId::ROOT.get_shard(), inodes: vec![InodeId::ROOT] };
    let deadline = cluster.get_runtime().now() + WATCH_INTERVAL;
    let usages = cluster.call_leader(request.shard, &request, deadline).await.ok()?.value;
    Some(usages.first()?.as_ref()?.to_usage().bytes)
}

pub async fn fetch_report(cluster: &ClusterClient) -> StatusReport {
    build_report(cluster, fetch_status(cluster).await).await
}

async fn build_report(
    cluster: &ClusterClient,
    status: Result<ClusterStatus, Error>,
) -> StatusReport {
    let mut report = match status {
        Ok(status) => StatusReport::from_status(status, cluster.get_map().shard_count),
        Err(error) => StatusReport::create_unavailable(format!("no controller: {error}")),
    };
    // Each node that is down would delay the survey.
    let are_all_up = report.nodes.iter().all(|node| node.is_up || node.role != "metadata");
    if report.health == Health::Unavailable || (report.health == Health::Degraded && are_all_up) {
        report.problems.extend(Survey::collect(cluster).await.list_problems());
    }
    report
}

pub(crate) fn format_lowercase(value: impl fmt::Debug) -> String {
    format!("{value:?}").to_lowercase()
}

fn create_empty_status() -> ClusterStatus {
    ClusterStatus {
        health: Health::Unavailable,
        problems: Vec::new(),
        warnings: Vec::new(),
        map_version: 0,
        usage: Default::default(),
        incomplete_slot_count: 0,
        rebuild_bytes_per_second: 0,
        nodes: Vec::new(),
    }
}

impl StatusReport {
    pub(crate) fn create_unavailable(problem: String) -> Self {
        let status = ClusterStatus { problems: vec![problem], ..create_empty_status() };
        Self::from_status(status, 0)
    }

    fn from_status(mut status: ClusterStatus, shard_count: u16) -> Self {
        status.nodes.retain(|status| {
            status.node.membership != Membership::Removed || status.assignment_count > 0
        });
        let mut nodes: Vec<_> = status.nodes.into_iter().map(NodeReport::from).collect();
        // Ordering by length first puts storage-2 before storage-10.
        nodes.sort_by_cached_key(|node| (node.role.clone(), node.name.len(), node.name.clone()));
        let (usage, rate) = (status.usage, status.rebuild_bytes_per_second);
        let is_estimable = status.incomplete_slot_count > 0 && rate > 0;
        Self {
            health: status.health,
            problems: status.problems,
            warnings: status.warnings,
            next_steps: Vec::new(),
            stored_bytes: usage.stored_bytes,
            file_bytes: None,
            available_bytes: usage.available_bytes,
            capacity_bytes: usage.capacity_bytes,
            fragment_count: usage.fragment_count,
            shard_count,
            rebuild: RebuildReport {
                incomplete_slot_count: status.incomplete_slot_count,
                rebuilt_bytes: usage.rebuilt_bytes,
                remaining_bytes: usage.rebuild_remaining_bytes,
                bytes_per_second: rate,
                remaining_seconds: is_estimable
                    .then(|| usage.rebuild_remaining_bytes.div_ceil(rate)),
            },
            nodes,
        }
    }

    /// Everything except the node table.
    pub(crate) fn write_summary(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(output, "health:   {}", format_lowercase(self.health))?;
        let (first_step, other_steps) = self.next_steps.split_at(self.next_steps.len().min(1));
        for (label, lines) in [
            ("problem:", &self.problems[..]),
            ("warning:", &self.warnings),
            ("next:", first_step),
            ("or else:", other_steps),
        ] {
            for line in lines {
                writeln!(output, "{label:10}{}", line.replace(char::is_control, "?"))?;
            }
        }
        if self.nodes.is_empty() {
            return Ok(());
        }
        let [stored, available, capacity] =
            [self.stored_bytes, self.available_bytes, self.capacity_bytes].map(ByteSize);
        writeln!(output, "capacity: {stored} stored, {available} of {capacity} available")?;
        if let Some(file_bytes) = self.file_bytes.filter(|bytes| *bytes > 0) {
            let ratio = self.stored_bytes as f64 / file_bytes as f64;
            writeln!(
                output,
                "files:    {}, {ratio:.2} stored bytes per byte",
                ByteSize(file_bytes)
            )?;
        }
        if self.rebuild.incomplete_slot_count > 0 {
            writeln!(output, "rebuild:  {}", self.rebuild)?;
        }
        Ok(())
    }
}

impl From<NodeStatus> for NodeReport {
    fn from(NodeStatus { node, usage, assignment_count, leader_count }: NodeStatus) -> Self {
        Self {
            name: node.name,
            id: node.id.to_string(),
            role: format_lowercase(node.kind),
            address: node.address.to_string(),
            failure_domain: node.failure_domain,
            membership: format_lowercase(node.membership),
            is_up: node.is_up,
            stored_bytes: usage.stored_bytes,
            assignment_count,
            leader_count,
        }
    }
}

impl fmt::Display for RebuildReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (remaining, rate) = (ByteSize(self.remaining_bytes), ByteSize(self.bytes_per_second));
        write!(output, "{} slots and {remaining} remaining", self.incomplete_slot_count)?;
        let Some(seconds) = self.remaining_seconds else { return Ok(()) };
        write!(
            output,
            ", {rate}/s, about {}",
            humantime::format_duration(Duration::from_secs(seconds))
        )
    }
}

impl fmt::Display for StatusReport {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_summary(output)?;
        let rows = self.nodes.iter().map(|node| {
            let (count, is_up) = (node.assignment_count, node.is_up);
            let load = match node.role.as_str() {
                "storage" => format!("{count} slots, {}", ByteSize(node.stored_bytes)),
                _ => format!("{count} replicas, {} leaders", node.leader_count),
            };
            let state = format!("{}, {}", if is_up { "up" } else { "down" }, node.membership);
            [&node.name, &node.id, &node.address, &node.failure_domain, &state, &load]
                .map(String::clone)
        });
        write_table(output, ["NAME", "ID", "ADDRESS", "DOMAIN", "STATE", "LOAD"], rows)
    }
}

/// Starts with an empty line. Writes nothing if there are no rows.
pub(crate) fn write_table<const WIDTH: usize>(
    output: &mut impl fmt::Write,
    titles: [&str; WIDTH],
    rows: impl Iterator<Item = [String; WIDTH]>,
) -> fmt::Result {
    let rows = rows.map(|row| row.map(|cell| cell.replace(char::is_control, "?")));
    let rows: Vec<_> = std::iter::once(titles.map(String::from)).chain(rows).collect();
    let widths: [usize; WIDTH] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    for row in rows.iter().filter(|_| rows.len() > 1) {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        write!(output, "\n{}", cells.collect::<String>().trim_end())?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use stripefold_protocol::controller::StorageUsage;

    use super::*;

    #[test]
    fn time_remaining_is_shown_once_the_rate_is_known() {
        for (rate, expected) in [
            (0, "3 slots and 900.0 MiB remaining"),
            (10 << 20, "3 slots and 900.0 MiB remaining, 10.0 MiB/s, about 1m 30s"),
        ] {
            let status = ClusterStatus {
                usage: StorageUsage { rebuild_remaining_bytes: 900 << 20, ..Default::default() },
                incomplete_slot_count: 3,
                rebuild_bytes_per_second: rate,
                ..create_empty_status()
            };
            assert_eq!(StatusReport::from_status(status, 2).rebuild.to_string(), expected);
        }
    }
}
