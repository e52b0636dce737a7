//! `stripefold policy`.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::future::join_all;
use humantime::{format_duration, format_rfc3339_seconds};
use serde_json::{Value, json};
use stripefold_fuse::commands::{
    CommandChannel, MountCommand, RunPolicy, SetPolicy, ShowPolicy, SimulatePolicy,
};
use stripefold_protocol::metadata::{
    ExpiryReport, ListSuspendedPolicies, Policy, PolicyRule, PolicyStatus,
};
use stripefold_protocol::{Feature, ShardId, Timestamp};
use stripefold_rpc::ClusterClient;

use crate::snapshot::{MAX_WARNING_COUNT, WARNING_TIMEOUT};
use crate::tree::create_progress_reporter;

#[derive(clap::Subcommand)]
pub enum PolicyCommand {
    /// Make the cluster remove old files below a directory, or speed up the jobs in it; a rule that is not given stays
    #[command(group = clap::ArgGroup::new("rule").required(true).multiple(true))]
    Set {
        directory: PathBuf,
        /// Make each new subdirectory an owned tree, where only close and fsync wait for the cluster
        #[arg(long, group = "rule")]
        own_children: bool,
        /// Remove the files that were last modified longer ago, such as 30d
        #[arg(long, value_name = "AGE", group = "rule", value_parser = parse_age)]
        expire_after: Option<Duration>,
        /// Remove the files that were last read, changed or moved longer ago
        #[arg(long, value_name = "AGE", group = "rule", value_parser = parse_age)]
        expire_unused: Option<Duration>,
        /// Remove the least recently used files beyond this total size, such as 500GB
        #[arg(long, value_name = "SIZE", group = "rule", value_parser = parse_size)]
        max_bytes: Option<u64>,
        /// List what the policy would remove now, and change nothing
        #[arg(long)]
        dry_run: bool,
    },
    /// Show the policy of a directory and the result of its last pass
    Show {
        directory: PathBuf,
        /// Print one JSON object, or null without a policy
        #[arg(long)]
        json: bool,
    },
    /// Remove the policy of a directory, and keep its files
    Remove { directory: PathBuf },
    /// Run one pass of expiry now, and wait for its end
    Run {
        directory: PathBuf,
        /// List what you would remove under this policy, and change nothing
        #[arg(long)]
        dry_run: bool,
    },
}

fn parse_age(text: &str) -> Result<Duration> {
    let age = humantime::parse_duration(text)?;
    ensure!(!age.is_zero(), "an age of 0 would remove every file");
    Ok(age)
}

fn parse_size(text: &str) -> Result<u64> {
    let size: ByteSize = text.parse().map_err(anyhow::Error::msg)?;
    ensure!(size.as_u64() > 0, "a size of 0 would remove every file");
    Ok(size.as_u64())
}

impl PolicyCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Set {
                directory,
                own_children,
                expire_after,
                expire_unused,
                max_bytes,
                dry_run,
            } => {
                let rules = [
                    expire_after.map(PolicyRule::ExpireAfter),
                    expire_unused.map(PolicyRule::ExpireUnused),
                    max_bytes.map(PolicyRule::MaxBytes),
                    own_children.then_some(PolicyRule::OwnChildren),
                ];
                let rules = rules.into_iter().flatten().collect();
                if dry_run {
                    return simulate_policy(&directory, rules);
                }
                print_policy(&send_command(&directory, "set", &SetPolicy(rules))?)?;
                if let Some(status) = send_command(&directory, "show", &ShowPolicy)? {
                    print_clock_lag(status.clock_lag)?;
                }
            }
            Self::Show { directory, json } => {
                match send_command(&directory, "show", &ShowPolicy)? {
                    status if json => print_line!("{}", json!(status.map(convert_status))),
                    Some(status) => print_status(status)?,
                    None => print_line!("{directory:?} has no policy"),
                }
            }
            Self::Remove { directory } => {
                send_command(&directory, "remove", &SetPolicy(Vec::new()))?;
            }
            Self::Run { directory, dry_run: true } => simulate_policy(&directory, Vec::new())?,
            Self::Run { directory, dry_run: false } => {
                let report = send_command(&directory, "run", &RunPolicy)?;
                print_line!("Removed {}", format_report(&report));
            }
        }
        Ok(())
    }
}

/// Omits the shards that do not answer.
pub(crate) async fn list_policy_warnings(cluster: &ClusterClient) -> Vec<String> {
    let (map, deadline) = (cluster.get_map(), cluster.get_runtime().now() + WARNING_TIMEOUT);
    let list_policies =
        async |shard| cluster.call_leader(shard, &ListSuspendedPolicies { shard }, deadline).await;
    let shards = (0..map.shard_count).map(ShardId).filter(|_| map.supports(Feature::FileUses));
    let policies = join_all(shards.map(list_policies)).await.into_iter().flatten().flatten();
    let inspector = &stripefold_client::Inspector::new(cluster, WARNING_TIMEOUT);
    let describe_policy =
        async |(id, reason)| format!("policy of {}: {reason}", inspector.describe_path(id).await);
    join_all(policies.take(MAX_WARNING_COUNT).map(describe_policy)).await
}

fn send_command<C: MountCommand>(directory: &Path, verb: &str, command: &C) -> Result<C::Reply> {
    let channel = CommandChannel::open_directory(directory)?;
    let result = channel.run_command(command, create_progress_reporter("files"));
    result.with_context(|| format!("cannot {verb} the policy of {directory:?}"))
}

fn simulate_policy(directory: &Path, rules: Vec<PolicyRule>) -> Result<()> {
    let mut report = send_command(directory, "simulate", &SimulatePolicy(rules))?;
    report.paths.sort();
    for path in &report.paths {
        print_line!("{}", path.escape_ascii());
    }
    if let count @ 1.. = report.removed_count - report.paths.len() as u64 {
        print_line!("... and {count} more");
    }
    print_line!("Would remove {}", format_report(&report));
    Ok(())
}

fn format_report(report: &ExpiryReport) -> String {
    let ExpiryReport { file_count, removed_count, removed_bytes, busy_count, denied_count, .. } =
        report;
    let mut text = format!("{removed_count} of {file_count} files ({})", ByteSize(*removed_bytes));
    for (count, reason) in [(busy_count, "in use"), (denied_count, "for lack of permission")] {
        if *count > 0 {
            text += &format!("; skipped {count} {reason}");
        }
    }
    text
}

fn format_time(time: Timestamp) -> String {
    let age = Duration::from_nanos(time.0.clamp(0, u64::MAX.into()) as u64);
    format_rfc3339_seconds(SystemTime::UNIX_EPOCH + age).to_string()
}

fn print_policy(policy: &Policy) -> Result<()> {
    for rule in &policy.rules {
        match *rule {
            PolicyRule::ExpireAfter(age) => print_line!("Expire after:  {}", format_duration(age)),
            PolicyRule::ExpireUnused(age) => print_line!("Expire unused: {}", format_duration(age)),
            PolicyRule::MaxBytes(bytes) => print_line!("Max bytes:     {}", ByteSize(bytes)),
            PolicyRule::OwnChildren => print_line!("Own children:  yes"),
        }
    }
    if policy.has_expiry_rules() {
        print_line!("Runs as:       uid {}", policy.setter.uid);
    }
    Ok(())
}

fn print_status(PolicyStatus { policy, clock_lag, last_pass }: PolicyStatus) -> Result<()> {
    print_policy(&policy)?;
    if let Some((time, result)) = last_pass {
        let text = match result {
            Ok(report) => format!("removed {}", format_report(&report)),
            Err(error) => format!("failed: {error}"),
        };
        print_line!("Last pass:     {}, {text}", format_time(time));
    }
    print_clock_lag(clock_lag)
}

fn print_clock_lag(clock_lag: Duration) -> Result<()> {
    if let seconds @ 1.. = clock_lag.as_secs() {
        print_line!(
            "Expiry by age is suspended: its clock is late by {}, after an outage or a jump of the \
             cluster's clocks. If they are right, remove the policy and set it again.",
            format_duration(Duration::from_secs(seconds))
        );
    }
    Ok(())
}

fn convert_status(PolicyStatus { policy, clock_lag, last_pass }: PolicyStatus) -> Value {
    let last_pass = last_pass.map(|(time, result)| match result {
        Ok(report) => json!({
            "time": format_time(time),
            "files": report.file_count,
            "removed_files": report.removed_count,
            "removed_bytes": report.removed_bytes,
            "busy": report.busy_count,
            "denied": report.denied_count,
        }),
        Err(error) => json!({ "time": format_time(time), "error": error.to_string() }),
    });
    let mut object = json!({
        "uid": policy.setter.uid,
        "clock_lag_seconds": clock_lag.as_secs(),
        "last_pass": last_pass,
    });
    for rule in policy.rules {
        let (key, value) = match rule {
            PolicyRule::ExpireAfter(age) => ("expire_after_seconds", json!(age.as_secs_f64())),
            PolicyRule::ExpireUnused(age) => ("expire_unused_seconds", json!(age.as_secs_f64())),
            PolicyRule::MaxBytes(bytes) => ("max_bytes", json!(bytes)),
            PolicyRule::OwnChildren => ("own_children", json!(true)),
        };
        object[key] = value;
    }
    object
}
