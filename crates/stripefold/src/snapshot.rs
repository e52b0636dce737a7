//! `stripefold snapshot`: commands that take a path on a mount and need no credentials.

use std::ffi::{OsStr, OsString};
use std::io::{ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use stripefold_fuse::commands::{
    CommandChannel, CreateSnapshot, DeleteSnapshot, ListScheduleFailures, ListSnapshots,
    SetSnapshotSchedule,
};
use stripefold_protocol::metadata::{self, ScheduleFailure, SchedulePolicy, format_snapshot_time};
use stripefold_protocol::{InodeId, Name};
use stripefold_rpc::ClusterClient;

use crate::tree::create_progress_reporter;

const WARNING_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_WARNING_COUNT: usize = 10;

#[derive(clap::Subcommand)]
pub enum SnapshotCommand {
    /// Make a read-only copy of a directory without copying its data, and print the copy's path
    Create { path: PathBuf, name: OsString },
    /// List the snapshots and schedules of a directory and its subdirectories, removed ones too
    List {
        #[arg(default_value = ".")]
        path: PathBuf,
        #[arg(long)]
        json: bool,
    },
    /// Delete a snapshot
    Delete {
        /// The snapshot's path, or with NAME the path of its source
        path: PathBuf,
        name: Option<OsString>,
    },
    /// Make the cluster create the snapshots NAME-TIME of a directory, and delete the oldest
    Schedule {
        path: PathBuf,
        name: OsString,
        /// The interval, such as 15min or 1day
        #[arg(long, value_parser = humantime::parse_duration)]
        every: Duration,
        /// The number of snapshots to keep
        #[arg(long)]
        keep: u32,
    },
    /// Remove a schedule, and keep its snapshots
    Unschedule { path: PathBuf, name: OsString },
}

impl SnapshotCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Create { path, name } => {
                let path = create_snapshot(&path, &name)
                    .with_context(|| format!("cannot create snapshot {name:?} of {path:?}"))?;
                Ok(std::io::stdout().write_all(&[path.as_os_str().as_bytes(), b"\n"].concat())?)
            }
            Self::List { path, json } => list_snapshots(&path, json),
            Self::Delete { path, name } => delete_snapshot(&path, name.as_deref())
                .with_context(|| format!("cannot delete the snapshot at {path:?}")),
            Self::Schedule { path, name, every, keep } => set_schedule(
                &path,
                &name,
                Some(SchedulePolicy { interval: every, keep_count: keep }),
            ),
            Self::Unschedule { path, name } => set_schedule(&path, &name, None),
        }
    }
}

fn parse_name(name: &OsStr) -> Result<Name> {
    Name::new(name.as_bytes()).with_context(|| format!("{name:?} is not a valid file name"))
}

/// Returns the deepest existing directory of `path`, and the names that follow it.
fn split_removed_names(path: &Path) -> Result<(PathBuf, Vec<Name>)> {
    let path = std::path::absolute(path)?;
    for ancestor in path.ancestors() {
        match ancestor.canonicalize() {
            Ok(directory) if directory.is_dir() => {
                let names = path.strip_prefix(ancestor)?.iter().map(parse_name);
                return Ok((directory, names.collect::<Result<_>>()?));
            }
            Err(error)
                if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                return Err(error).with_context(|| format!("cannot resolve {ancestor:?}"));
            }
            _ => {}
        }
    }
    bail!("no directory of {path:?} exists")
}

fn join_names(directory: &Path, names: &[Name]) -> PathBuf {
    directory.iter().chain(names.iter().map(|name| OsStr::from_bytes(name.as_bytes()))).collect()
}

/// The local path of the file system's root. `names` lead from there to the canonical `directory`.
fn find_root_path(directory: &Path, names: &[Name]) -> PathBuf {
    let get_device = |path: &Path| path.metadata().ok().map(|metadata| metadata.dev());
    match directory.ancestors().nth(names.len()) {
        Some(root)
            if get_device(root) == get_device(directory)
                && join_names(root, names) == directory =>
        {
            root.into()
        }
        _ => {
            eprintln!(
                "This is a mount of a subdirectory. Paths are relative to the file system's root."
            );
            PathBuf::new()
        }
    }
}

/// Returns the snapshot's path.
pub fn create_snapshot(path: &Path, name: &OsStr) -> Result<PathBuf> {
    let (channel, directory) = (CommandChannel::open_directory(path)?, path.canonicalize()?);
    let command = CreateSnapshot(parse_name(name)?);
    let snapshot = channel.run_command(&command, create_progress_reporter("files"))?;
    Ok(join_names(&find_root_path(&directory, &snapshot.key.source), &snapshot.get_path()?))
}

fn delete_snapshot(path: &Path, name: Option<&OsStr>) -> Result<()> {
    let (directory, removed_names) = split_removed_names(path)?;
    let command = DeleteSnapshot { removed_names, name: name.map(parse_name).transpose()? };
    CommandChannel::open_directory(&directory)?.run_command(&command, drop)
}

fn set_schedule(path: &Path, name: &OsStr, policy: Option<SchedulePolicy>) -> Result<()> {
    let (directory, removed_names) = split_removed_names(path)?;
    let command = SetSnapshotSchedule { removed_names, name: parse_name(name)?, policy };
    let result = CommandChannel::open_directory(&directory)?.run_command(&command, drop);
    result.with_context(|| format!("cannot change schedule {name:?} of {path:?}"))
}

fn list_snapshots(path: &Path, is_json: bool) -> Result<()> {
    let (directory, removed_names) = split_removed_names(path)?;
    let (removed_count, command) = (removed_names.len(), ListSnapshots { removed_names });
    let listing = CommandChannel::open_directory(&directory)?.run_command(&command, drop)?;
    let failures = CommandChannel::open_directory(&directory)?
        .run_command_if_supported(&ListScheduleFailures)?;
    let root = find_root_path(&directory, &listing.path[..listing.path.len() - removed_count]);
    let format_path = |names: &[Name]| join_names(&root, names).to_string_lossy().into_owned();
    let format_name = |name: &Name| String::from_utf8_lossy(name.as_bytes()).into_owned();

    let (mut snapshots, mut schedules) = (Vec::new(), Vec::new());
    for snapshot in &listing.snapshots {
        let time = format_snapshot_time(snapshot.time);
        let (name, path) = (format_name(&snapshot.key.name), format_path(&snapshot.get_path()?));
        if !is_json {
            let (name, size) = (name.escape_debug().to_string(), ByteSize(snapshot.byte_count));
            let (inode_count, path) = (snapshot.inode_count, path.escape_debug());
            print_line!("{name:<24} {time} {size:>10} {inode_count:>8} inodes  {path}");
        }
        snapshots.push(serde_json::json!({
            "name": name, "source": format_path(&snapshot.key.source), "path": path, "time": time,
            "uid": snapshot.creator_uid, "bytes": snapshot.byte_count, "inodes": snapshot.inode_count,
            "schedule": snapshot.schedule.as_ref().map(format_name),
        }));
    }
    for schedule in &listing.schedules {
        let (name, source) = (format_name(&schedule.key.name), format_path(&schedule.key.source));
        let SchedulePolicy { interval, keep_count } = schedule.policy;
        let failure = failures
            .iter()
            .flatten()
            .find(|failure| failure.key == schedule.key)
            .map(describe_failure);
        if !is_json {
            let interval = humantime::format_duration(interval);
            let suffix = failure.as_ref().map_or(String::new(), |failure| format!("; {failure}"));
            print_line!(
                "Schedule {name:?} of {source:?}: every {interval}, keep {keep_count}{suffix}"
            );
        }
        schedules.push(serde_json::json!({
            "name": name, "source": source, "uid": schedule.creator.uid,
            "interval_seconds": interval.as_secs(), "keep": keep_count, "failure": failure,
        }));
    }
    if is_json {
        print_line!("{:#}", serde_json::json!({ "snapshots": snapshots, "schedules": schedules }));
    }
    Ok(())
}

fn describe_failure(ScheduleFailure { time, error, .. }: &ScheduleFailure) -> String {
    format!("failed at {}: {error}", format_snapshot_time(*time))
}

/// For `status`, which reports an unavailable shard itself. A restricted certificate gets none.
pub(crate) async fn list_schedule_warnings(cluster: &ClusterClient) -> Vec<String> {
    if !cluster.get_map().is_version_active(3) {
        return Vec::new();
    }
    let request = metadata::ListScheduleFailures { after: None };
    let deadline = cluster.get_runtime().now() + WARNING_TIMEOUT;
    let reply = cluster.call_leader(InodeId::ROOT.get_shard(), &request, deadline).await;
    let create_warning = |(_, failure): (u64, ScheduleFailure)| {
        let name = OsStr::from_bytes(failure.key.name.as_bytes());
        let (source, failure) =
            (join_names(Path::new("/"), &failure.key.source), describe_failure(&failure));
        format!(
            "snapshot schedule {name:?} of {source:?} {failure}; see `stripefold snapshot list`"
        )
    };
    reply
        .into_iter()
        .flat_map(|page| page.value)
        .take(MAX_WARNING_COUNT)
        .map(create_warning)
        .collect()
}
