//! `stripefold admin`.

mod backup;
pub mod certificate_index;
mod certificate_renewal;
pub mod certificates;
mod clients;
mod data_check;
mod fsck;
mod inspect;
mod link_check;
mod reader;
mod request_pool;
mod revocations;
mod tree_walk;
mod usage_check;

use std::collections::BTreeSet;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use certificate_index::read_index;
use certificates::{CertificateCommand, find_certificate};
use indicatif::{ProgressBar, ProgressStyle};
use reader::ClusterReader;
use revocations::{record_revocation, repeat_revocations};
use stripefold_metadata::recovery::{accept_rollback, cancel_repair, repair_shards};
use stripefold_protocol::controller::{Administer, GetClusterStatus, TrustReplica};
use stripefold_protocol::{Membership, Node, NodeId, RaftGroupId, Request, Role};
use stripefold_rpc::ClusterClient;
use stripefold_scratch::Scratch;

use crate::config::ClusterOptions;
use crate::status::fetch_status;

const REPAIR_INSTRUCTIONS: &str = "Stop all mounts and run `stripefold admin repair`";
/// The cluster has deleted that data without a record that a rolled-back state could have.
const DELETED_DATA_WARNING: &str = "Files whose data was overwritten or removed during the lost changes can be \
     unreadable. So can files that were moved by repacking under release 0.5.0. Only `stripefold admin fsck` \
     names those. The restore of a backup has no such loss";
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct AdminArguments {
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(subcommand)]
    command: AdminCommand,
}

#[derive(clap::Args)]
pub struct ScratchArguments {
    /// Local directory for temporary files, whose size grows with the number of files
    #[arg(long = "scratch-dir", value_name = "DIR", env = "TMPDIR", default_value = "/var/tmp")]
    scratch_directory: PathBuf,
}

impl ScratchArguments {
    fn open_directory(&self) -> Result<Scratch> {
        // A repair keeps several files open for each shard.
        crate::daemon::raise_open_file_limit()?;
        Ok(Scratch::open(&self.scratch_directory)
            .context("cannot use --scratch-dir")?
            .with_thread_pool())
    }

    fn open_recovery_directory(&self) -> Result<Scratch> {
        check_recovery_path(&self.scratch_directory).context("cannot use --scratch-dir")?;
        self.open_directory()
    }
}

/// A restore or repair stops the shards, and with them its own access to a file on a mount. The
/// source of a mount does not always name its cluster, so every Stripefold mount is refused.
fn check_recovery_path(path: &Path) -> Result<()> {
    let metadata = path.metadata().with_context(|| format!("cannot stat {}", path.display()))?;
    ensure!(
        inspect::find_mount_source(&metadata).is_none(),
        "{} is on a Stripefold mount, which a restore or repair cannot use; use a local disk",
        path.display()
    );
    Ok(())
}

#[derive(clap::Subcommand)]
enum AdminCommand {
    #[command(flatten)]
    Certificate(CertificateCommand),
    /// Let one replica's state replace the others in a Raft group in which no majority agrees
    TrustReplica {
        /// The group's number, from `stripefold status` or the log
        group: u32,
        /// Name or id
        node: String,
    },
    /// Continue from the best surviving metadata after a restore or a lost majority; later changes
    /// are lost, and mounts must be restarted
    AcceptRollback(backup::LossArguments),
    /// Back up or restore the metadata
    #[command(subcommand)]
    Backup(backup::BackupCommand),
    /// After accept-rollback or a restore, make the shards agree and name what is lost; mounts must
    /// be restarted
    Repair {
        /// Resume the shards after a repair that has failed before its first change
        #[arg(long)]
        cancel: bool,
        #[command(flatten)]
        scratch: ScratchArguments,
    },
    #[command(flatten)]
    Online(OnlineCommand),
}

/// The commands that need a running cluster.
#[derive(clap::Subcommand)]
enum OnlineCommand {
    #[command(flatten)]
    Client(clients::ClientCommand),
    /// Check the namespace and every stripe, and name the files that cannot be read
    Fsck {
        /// Read only the first block of each fragment
        #[arg(long)]
        quick: bool,
        /// Read no file data, which the storage nodes verify once per scrub_interval
        #[arg(long, conflicts_with = "quick")]
        metadata_only: bool,
        #[command(flatten)]
        scratch: ScratchArguments,
    },
    /// Show a file's extents and where its fragments are
    Inspect {
        /// A path on a mount, or a path from the root of the file system
        path: PathBuf,
    },
    /// Show the certificates in certificates.txt with their expiry, state and scope
    ListCertificates,
    /// Close a certificate's connections and refuse it from now on
    RevokeCertificate {
        /// An id or a name from certificates.txt, or a credential file
        certificate: String,
        /// Revoke a certificate of role node, which disconnects every node that uses it
        #[arg(long)]
        force: bool,
        /// Revoke an id that certificates.txt does not list; a mistyped id then revokes nothing
        #[arg(long)]
        unlisted: bool,
    },
    /// Move all data or Raft replicas off a node
    Drain {
        /// Name or id
        node: String,
        /// Return when the node is empty
        #[arg(long)]
        wait: bool,
    },
    /// Cancel a drain
    Resume {
        /// Name or id
        node: String,
    },
    /// Start no rebuild while a node is down for a planned reboot
    Maintenance {
        /// Name or id, or a failure domain for all its nodes
        node: String,
        /// At most 24h; 0s ends the maintenance
        #[arg(long, default_value = "30min", value_parser = humantime::parse_duration)]
        duration: Duration,
    },
    /// Retire a node permanently; refused while it is the only source of some data
    Remove {
        /// Name or id
        node: String,
        /// Remove a dead storage node even so; fsck then names the files that are lost
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Add metadata shards
    AddShards {
        #[arg(value_parser = clap::value_parser!(u16).range(1..=1024))]
        count: u16,
    },
}

impl AdminArguments {
    pub fn run(self) -> Result<()> {
        // A restore and a repair report their waits and incomplete backups as warnings.
        let filter = "stripefold_metadata::recovery=warn,stripefold_controller::recovery=warn";
        let logger = tracing_subscriber::fmt().with_env_filter(filter);
        let logger = logger.with_writer(std::io::stderr).log_internal_errors(false);
        drop(logger.with_ansi(false).without_time().with_target(false).try_init());
        match self.command {
            AdminCommand::Certificate(command) => command.run(&self.cluster),
            // The disputed group can be the controller, so this does not ask for the status.
            AdminCommand::TrustReplica { group, node } => {
                self.cluster.run_with_client(Role::ADMIN, async |cluster| {
                    let timeout = cluster.get_settings().request_timeout;
                    let map = tokio::time::timeout(timeout, cluster.wait_for_map_version(1)).await;
                    let map = map.context("cannot reach a metadata node")?;
                    let node = find_node(map.nodes.values().map(|node| &**node), &node)?;
                    let group = RaftGroupId(group);
                    call_leader(&cluster, group, &TrustReplica { group, node }).await?;
                    print_line!("Raft group {group} continues with the state of node {node}");
                    Ok(())
                })
            }
            AdminCommand::AcceptRollback(losses) => {
                self.cluster.run_with_client(Role::ADMIN, async |cluster| {
                    let survivors = accept_rollback(&cluster, losses.into()).await?;
                    ensure!(!survivors.is_empty(), "every group has a leader; nothing was changed");
                    for survivor in survivors {
                        print_line!("{survivor}");
                    }
                    print_line!("{DELETED_DATA_WARNING}");
                    print_line!("{REPAIR_INSTRUCTIONS}");
                    repeat_revocations(&cluster, &self.cluster.config_directory).await
                })
            }
            AdminCommand::Backup(command) => self
                .cluster
                .run_with_client(Role::ADMIN, async |cluster| command.run(&cluster).await),
            AdminCommand::Repair { cancel, scratch } => {
                self.cluster.run_with_parallel_client(Role::ADMIN, async |cluster| {
                    if cancel {
                        return Ok(cancel_repair(&cluster).await?);
                    }
                    // The shards serve no client before the repair has ended.
                    repeat_revocations(&cluster, &self.cluster.config_directory).await?;
                    let mut finding_count = 0;
                    let print_finding = |finding| {
                        finding_count += 1;
                        Ok(writeln!(std::io::stdout(), "{finding}")?)
                    };
                    repair_shards(&cluster, &scratch.open_recovery_directory()?, print_finding)
                        .await
                        .context("cannot repair the shards")?;
                    print_line!("Repaired with {finding_count} findings; the data of the files is not checked yet");
                    print_line!("Wait for health ok, run `stripefold admin fsck`, and mount again");
                    Ok(())
                })
            }
            AdminCommand::Online(command) => {
                self.cluster.run_with_parallel_client(Role::ADMIN, async |cluster| {
                    command.run(&cluster, &self.cluster).await
                })
            }
        }
    }
}

impl OnlineCommand {
    async fn run(self, cluster: &ClusterClient, options: &ClusterOptions) -> Result<()> {
        let status = fetch_status(cluster).await.context("cannot reach the controller")?;
        let map = cluster.wait_for_map_version(status.map_version).await;
        let nodes = status.nodes.iter().map(|status| &status.node);
        let administer =
            async |change| call_leader(cluster, RaftGroupId::CONTROLLER, &change).await;
        match self {
            Self::Client(command) => command.run(cluster, options).await?,
            Self::Fsck { quick, metadata_only, scratch } => {
                let reader = ClusterReader::new(cluster, quick);
                fsck::check_cluster(&reader, &scratch.open_directory()?, !metadata_only).await?
            }
            Self::Inspect { path } => {
                inspect::inspect_path(&ClusterReader::new(cluster, false), &path).await?
            }
            Self::ListCertificates => {
                for entry in read_index(&options.config_directory)? {
                    print_line!("{}", entry.format_row(&map.revoked_certificates));
                }
            }
            Self::RevokeCertificate { certificate, force, unlisted } => {
                let (id, role) = find_certificate(options, &certificate)?;
                ensure!(
                    unlisted || role.is_some(),
                    "certificates.txt lists no certificate {id:016x}; check the id with `admin \
                     list-certificates`, or pass --unlisted if it was issued on another machine"
                );
                ensure!(
                    force || role != Some(Role::Node),
                    "certificate {id:016x} has role node; restart every node that uses it with \
                     another certificate, then pass --force"
                );
                administer(Administer::RevokeCertificate(id)).await?;
                print_line!("Revoked certificate {id:016x}");
                record_revocation(&options.config_directory, id);
            }
            Self::Drain { node, wait } => {
                let id = find_node(nodes, &node)?;
                administer(Administer::DrainNode(id)).await?;
                print_line!("Draining node {id}");
                if wait {
                    wait_until_drained(cluster, id).await?;
                    print_line!("Node {id} is empty");
                }
            }
            Self::Resume { node } => {
                let id = find_node(nodes, &node)?;
                administer(Administer::ResumeNode(id)).await?;
                print_line!("Resumed node {id}");
            }
            Self::Maintenance { node, duration } => {
                let nodes = find_domain_or_node(nodes, &node)?;
                let (node_count, text) = (nodes.len(), humantime::format_duration(duration));
                administer(Administer::SetMaintenance { nodes, duration }).await?;
                print_line!("Maintenance of {node_count} nodes ends in {text}");
            }
            Self::Remove { node, accept_data_loss } => {
                let id = find_node(nodes, &node)?;
                let remove =
                    if accept_data_loss { Administer::AbandonNode } else { Administer::RemoveNode };
                administer(remove(id)).await?;
                print_line!("Removed node {id}");
            }
            Self::AddShards { count } => {
                // `raft_groups` includes the controller and shards that do not serve yet.
                let shard_count = map.raft_groups.len().saturating_sub(1) as u16 + count;
                administer(Administer::SetShardCount(shard_count)).await?;
                print_line!("Raised the shard count to {shard_count}");
            }
        }
        Ok(())
    }
}

/// Waits for a silent owner of a tree to return or to lose its session.
async fn call_leader<R: Request>(
    cluster: &ClusterClient,
    group: impl Into<RaftGroupId>,
    request: &R,
) -> stripefold_protocol::Result<R::Response> {
    const BUSY_RETRY_DELAY: std::time::Duration = std::time::Duration::from_millis(500);
    let (group, runtime, settings) = (group.into(), cluster.get_runtime(), cluster.get_settings());
    let busy_deadline = runtime.now() + 2 * settings.session_timeout;
    loop {
        let deadline = runtime.now() + settings.request_timeout;
        match cluster.call_leader(group, request, deadline).await {
            Err(error)
                if error.to_errno() == stripefold_protocol::Errno::Busy
                    && runtime.now() < busy_deadline =>
            {
                runtime.sleep(BUSY_RETRY_DELAY).await
            }
            result => return result,
        }
    }
}

/// Drawn on standard error, and only if that is a terminal.
fn create_progress_bar(unit: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} {msg}, {eta} remaining");
    ProgressBar::new(length).with_style(style.expect("the template is valid")).with_message(unit)
}

fn restart_progress_bar(progress: &ProgressBar, unit: &'static str, length: u64) {
    progress.reset();
    progress.set_message(unit);
    progress.set_length(length);
}

fn find_node<'a>(nodes: impl Iterator<Item = &'a Node>, name_or_id: &str) -> Result<NodeId> {
    let matches = nodes.filter(|node| {
        node.id.to_string().eq_ignore_ascii_case(name_or_id)
            || (node.name.eq_ignore_ascii_case(name_or_id)
                && node.membership != Membership::Removed)
    });
    match matches.map(|node| node.id).collect::<Vec<_>>()[..] {
        [id] => Ok(id),
        [] => bail!("no node has the name or id {name_or_id:?}; `stripefold status` lists them"),
        _ => bail!("several nodes are named {name_or_id:?}; use an id from `stripefold status`"),
    }
}

fn find_domain_or_node<'a>(
    nodes: impl Iterator<Item = &'a Node> + Clone,
    name: &str,
) -> Result<Vec<NodeId>> {
    let members = nodes.clone().filter(|node| {
        node.failure_domain.eq_ignore_ascii_case(name) && node.membership != Membership::Removed
    });
    let ids: Vec<_> = members.map(|node| node.id).collect();
    if ids.is_empty() { Ok(vec![find_node(nodes, name)?]) } else { Ok(ids) }
}

async fn wait_until_drained(cluster: &ClusterClient, id: NodeId) -> Result<()> {
    let progress = create_progress_bar("assignments moved", 0);
    let (mut initial_count, mut printed_warnings) = (0, BTreeSet::new());
    loop {
        let status = call_leader(cluster, RaftGroupId::CONTROLLER, &GetClusterStatus).await?;
        // A node that fails can stop the drain until it returns.
        for warning in status.warnings.iter().filter(|warning| warning.starts_with("draining ")) {
            if printed_warnings.insert(warning.clone()) {
                progress.suspend(|| eprintln!("warning: {warning}"));
            }
        }
        let status = status.nodes.into_iter().find(|status| status.node.id == id);
        let Some(status) = status.filter(|status| status.assignment_count > 0) else {
            progress.finish_and_clear();
            return Ok(());
        };
        if status.node.membership == Membership::In {
            bail!("the drain of node {id} was cancelled");
        }
        initial_count = initial_count.max(status.assignment_count);
        progress.set_length(initial_count.into());
        progress.set_position((initial_count - status.assignment_count).into());
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
