//! `stripefold wait`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use stripefold_protocol::Role;
use stripefold_protocol::controller::Health;

use crate::config::ClusterOptions;
use crate::status::{STATUS_ROLES, StatusReport, fetch_report};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Longer than the time for which a replica that is behind still counts as redundancy.
const STABLE_PERIOD: Duration = Duration::from_millis(2500);
/// The controller probes no node for a client, and takes 3 s to notice a silent one.
const CLIENT_STABLE_PERIOD: Duration = Duration::from_secs(6);

#[derive(clap::Args)]
pub struct WaitArguments {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// Also wait until the node with this name is up; can be repeated
    #[arg(long = "node", value_name = "NAME")]
    node_names: Vec<String>,
    /// Exit with 1 after this time, such as 10min [default: no limit]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
}

impl WaitArguments {
    pub fn run(self) -> Result<()> {
        self.cluster.run_with_client(STATUS_ROLES, async |cluster| {
            let role = self.cluster.load_credentials(STATUS_ROLES)?.get_identity().role;
            let period = if role == Role::Client { CLIENT_STABLE_PERIOD } else { STABLE_PERIOD };
            let style = ProgressStyle::with_template("{bar:20} {elapsed} {wide_msg}")?;
            let progress = ProgressBar::new(1).with_style(style);
            let (start, mut healthy_since, mut max_slot_count) = (Instant::now(), None, 1);
            loop {
                let report = fetch_report(&cluster).await;
                let problem = self.describe_problem(&report);
                if let Some(problem) = &problem {
                    healthy_since = None;
                    let has_expired = self.timeout.is_some_and(|limit| start.elapsed() >= limit);
                    ensure!(!has_expired, "timed out: {problem}");
                } else if healthy_since.get_or_insert_with(Instant::now).elapsed() >= period {
                    progress.finish_and_clear();
                    print_line!("health: ok");
                    return Ok(());
                }
                let slot_count = report.rebuild.incomplete_slot_count;
                max_slot_count = max_slot_count.max(slot_count);
                let is_blocked = slot_count == 0 && problem.is_some();
                progress.set_length(max_slot_count);
                progress.set_position(if is_blocked { 0 } else { max_slot_count - slot_count });
                progress.set_message(problem.unwrap_or_else(|| "confirming health ok".to_owned()));
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        })
    }

    fn describe_problem(&self, report: &StatusReport) -> Option<String> {
        if report.health != Health::Ok {
            let rebuild = (report.rebuild.incomplete_slot_count > 0).then_some(&report.rebuild);
            let prefix = rebuild.map(|rebuild| format!("{rebuild}; ")).unwrap_or_default();
            return Some((prefix + &report.problems.join("; ")).replace(char::is_control, "?"));
        }
        let is_up = |name: &str| {
            report.nodes.iter().any(|node| node.is_up && node.name.eq_ignore_ascii_case(name))
        };
        let absent_name = self.node_names.iter().find(|name| !is_up(name))?;
        Some(format!("no node named {absent_name:?} is up"))
    }
}
